//! What the run is doing, on standard error: a live line on a terminal, otherwise a line for each phase.

use std::io::{IsTerminal, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

pub struct Progress(Option<ProgressBar>);

impl Progress {
    pub fn new() -> Self {
        Self(std::io::stderr().is_terminal().then(|| {
            let style = ProgressStyle::with_template("{spinner} {msg}  {elapsed}  {binary_bytes_per_sec}");
            let line = ProgressBar::no_length().with_style(style.expect("the template is valid"));
            line.enable_steady_tick(Duration::from_millis(200));
            line
        }))
    }

    pub fn phase(&self, name: impl Into<String>) {
        match &self.0 {
            Some(line) => {
                line.reset();
                line.set_message(name.into());
            }
            None => self.note(&name.into()),
        }
    }

    /// Prints a line that stays.
    pub fn note(&self, text: &str) {
        match &self.0 {
            Some(line) => line.println(text),
            None => drop(writeln!(std::io::stderr(), "{text}")),
        }
    }

    pub fn moved(&self, bytes: usize) {
        if let Some(line) = &self.0 {
            line.inc(bytes as u64);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(line) = &self.0 {
            line.finish_and_clear();
        }
    }
}
