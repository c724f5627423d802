//! Tells whether the caller of a write has been killed.
//!
//! A fatal signal stops the kernel from pinning a buffer's pages, and the kernel then sends the pages that it has. Nothing marks
//! such a request, and it can have any size. So every write asks, and the callers' `status` files stay open to make that quick.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::abi::InHeader;
use super::inspections::open_proc;
use super::{caller, processes, with_deadline};

const OPEN_FILES: usize = 16;
/// Enough for a `status` file, unless its thread is in hundreds of groups.
const STATUS_BYTES: usize = 4096;
/// A killed process that is waiting for nothing has normally ended within this time.
const EXIT_TIME: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The `status` files of recent callers, each with its thread.
#[derive(Default)]
pub struct Kills([Mutex<Option<(u32, File)>>; OPEN_FILES]);

impl Kills {
    /// False also for a thread that is gone, which may have left an asynchronous write for another thread to wait for.
    pub fn is_killed(&self, thread: u32) -> bool {
        self.look(thread) == Some(true)
    }

    /// A killed io_uring worker is gone at once, and nothing names its process. But that process stays until its `FLUSH` is answered,
    /// which waits for this write.
    pub fn is_writer_killed(&self, write: InHeader) -> bool {
        self.look(write.pid).unwrap_or_else(|| has_lingering_victim(write.uid))
    }

    /// `None` for a thread that is gone.
    fn look(&self, thread: u32) -> Option<bool> {
        let mut bytes = [0; STATUS_BYTES];
        Some(match self.read_status(thread, &mut bytes)? {
            STATUS_BYTES => shows_kill(thread, &caller::read_whole(thread, "status")?),
            length => shows_kill(thread, &String::from_utf8_lossy(&bytes[..length])),
        })
    }

    fn read_status(&self, thread: u32, into: &mut [u8]) -> Option<usize> {
        let place = &self.0[thread as usize % OPEN_FILES];
        let mut read = |file: File| Some((file.read_at(into, 0).ok()?, file));
        let kept = place.lock().take().filter(|&(owner, _)| owner == thread);
        // The file of a thread that has ended cannot be read, even if another thread has its number by now.
        let (length, file) =
            kept.and_then(|(_, file)| read(file)).or_else(|| read(open_proc(thread, "status").ok()?))?;
        *place.lock() = Some((thread, file));
        Some(length)
    }
}

fn field<'status>(status: &'status str, name: &str) -> &'status str {
    status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim()
}

/// A thread that has acted on a fatal signal shows no SIGKILL, but its process still shows the signal that was sent.
fn shows_kill(thread: u32, status: &str) -> bool {
    let may_be_exiting = field(status, "ShdPnd:").bytes().any(|digit| digit != b'0')
        || (!caller::shows_memory(status) && field(status, "Kthread:") != "1");
    caller::shows_sigkill(status)
        || (may_be_exiting && with_deadline(move || caller::has_taken_fatal_signal(thread)) == Some(true))
}

/// Whether one of the user's processes has been killed, and does not end.
fn has_lingering_victim(user: u32) -> bool {
    let is_victim = |&process: &u32| {
        let status = caller::read_whole(process, "status").unwrap_or_default();
        let has_ended = field(&status, "State:").starts_with('Z') && field(&status, "Threads:") == "1";
        field(&status, "Uid:").split_whitespace().any(|id| id.parse() == Ok(user))
            && !has_ended
            && shows_kill(process, &status)
    };
    let (mut victims, began) = (processes::numbers_in("/proc").unwrap_or_default(), Instant::now());
    loop {
        victims.retain(is_victim);
        if victims.is_empty() || began.elapsed() > EXIT_TIME {
            return !victims.is_empty();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
