//! Lets the mounts of a host agree on who resumes a process that several of them have stopped.
//!
//! Stops are not counted: one `SIGCONT` ends them all, and discards every `SIGSTOP` that is still pending. So each process that has sent
//! `SIGSTOP`, a *stopper*, keeps a shared lock on a file in the stopped process's `/proc`, and only the last one sends `SIGCONT`.
//! No call here waits, and the kernel drops the locks of a stopper that dies. Only root and the process's own user can open that file.
//!
//! A stopper that leaves locks [`RESUMING`] before it looks for others, and one that joins locks [`STOPPING`] before it looks for that
//! lock. So either the first sends no `SIGCONT`, or the second knows that one may be coming.

use std::fs::File;
use std::os::fd::AsRawFd;

/// The bytes that are locked.
const STOPPING: i64 = 0;
const RESUMING: i64 = 1;

/// One process's stoppers. If its file cannot be opened or locked, there seem to be no others.
pub struct Stoppers(Option<File>);

impl Stoppers {
    pub fn of(process: u32) -> Self {
        Self(File::open(format!("/proc/{process}/personality")).ok())
    }

    /// Call before the first `SIGSTOP`.
    pub fn join(&self) {
        self.lock(libc::F_OFD_SETLK, libc::F_RDLCK, STOPPING);
    }

    /// Returns whether this was the last stopper. It must then send `SIGCONT` before it drops this.
    pub fn leave(&self) -> bool {
        self.lock(libc::F_OFD_SETLK, libc::F_RDLCK, RESUMING);
        self.lock(libc::F_OFD_SETLK, libc::F_UNLCK, STOPPING);
        !self.is_locked_by_another(STOPPING)
    }

    pub fn has_others(&self) -> bool {
        self.is_locked_by_another(STOPPING) || self.is_another_resuming()
    }

    pub fn is_another_resuming(&self) -> bool {
        self.is_locked_by_another(RESUMING)
    }

    fn is_locked_by_another(&self, byte: i64) -> bool {
        self.lock(libc::F_OFD_GETLK, libc::F_WRLCK, byte) == Some(libc::F_RDLCK)
    }

    /// Returns the kind of lock that the kernel answers with.
    fn lock(&self, command: i32, kind: i32, byte: i64) -> Option<i32> {
        let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
        let mut lock = libc::flock { l_type, l_whence, l_start: byte, l_len: 1, l_pid: 0 };
        // SAFETY: each of the commands that are given takes a `flock`, which outlives the call.
        let status = unsafe { libc::fcntl(self.0.as_ref()?.as_raw_fd(), command, &raw mut lock) };
        (status == 0).then_some(lock.l_type.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_stopper_resumes_and_a_newcomer_sees_that() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let [first, second, newcomer] = [child.id(); 3].map(Stoppers::of);
        child.kill().unwrap();
        child.wait().unwrap();
        first.join();
        assert!(!first.has_others() && second.has_others() && !second.is_another_resuming());
        second.join();
        assert!(!first.leave());
        assert!(second.leave());
        newcomer.join();
        assert!(newcomer.is_another_resuming());
    }
}
