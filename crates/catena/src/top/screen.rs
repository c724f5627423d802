//! The terminal, taken over for as long as a [`Screen`] lives, and then left as it was found.

use std::io::{Write, stdin, stdout};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::termios::{LocalModes, OptionalActions, Termios, tcgetattr, tcgetwinsize, tcsetattr};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Escape sequences that switch to the alternate screen and hide the cursor, and that undo this.
const ENTER: &str = "\x1b[?1049h\x1b[?25l";
const LEAVE: &str = "\x1b[?25h\x1b[?1049l";
const CONTROL_C: u8 = 3;
const WAIT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

pub struct Screen {
    found: Termios,
    is_signalled: Arc<AtomicBool>,
    /// With the size that they were drawn at.
    shown: (Vec<String>, (usize, usize)),
}

pub enum Input {
    Nothing,
    Key(u8),
    Quit,
}

impl Screen {
    pub fn open() -> Result<Self> {
        let screen =
            Self { found: tcgetattr(stdin())?, is_signalled: Arc::default(), shown: Default::default() };
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, screen.is_signalled.clone())?;
        }
        let mut modes = screen.found.clone();
        modes.local_modes -= LocalModes::ICANON | LocalModes::ECHO | LocalModes::ISIG;
        tcsetattr(stdin(), OptionalActions::Now, &modes)?;
        send(ENTER)?;
        Ok(screen)
    }

    /// Columns and lines.
    pub fn size(&self) -> (usize, usize) {
        let size = tcgetwinsize(stdout()).ok().filter(|size| size.ws_col > 0 && size.ws_row > 0);
        size.map_or((80, 24), |size| (size.ws_col.into(), size.ws_row.into()))
    }

    /// Writes over what is there, since clearing it first would flicker.
    pub fn draw(&mut self, lines: Vec<String>) -> Result<()> {
        let wanted = (lines, self.size());
        if wanted != self.shown {
            let lines = (1..).zip(&wanted.0).map(|(number, line)| format!("\x1b[{number}H\x1b[K{line}"));
            send(&String::from_iter(lines))?;
            self.shown = wanted;
        }
        Ok(())
    }

    /// Waits a moment for a key.
    pub fn wait(&self) -> Result<Input> {
        let (input, mut key) = (stdin(), [0]);
        let is_ready = poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&WAIT)) == Ok(1);
        let has_ended = is_ready && rustix::io::read(&input, &mut key)? == 0;
        Ok(match key {
            _ if has_ended || self.is_signalled.load(Relaxed) => Input::Quit,
            [b'q' | CONTROL_C] => Input::Quit,
            [key] if is_ready => Input::Key(key),
            _ => Input::Nothing,
        })
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        let _ = send(LEAVE);
        let _ = tcsetattr(stdin(), OptionalActions::Flush, &self.found);
    }
}

fn send(text: &str) -> std::io::Result<()> {
    stdout().write_all(text.as_bytes()).and_then(|()| stdout().flush())
}
