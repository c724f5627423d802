//! Sends memory without copying it, by lending its pages to the socket through a pipe.
//!
//! The kernel reads those pages until the peer has received them. A sender that gave up earlier and reused
//! the memory would change bytes that are still on their way. So only memory that is not reused without a receipt is lent.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::{BorrowedFd, OwnedFd};

use parking_lot::Mutex;
use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};
use rustix::process::{Resource, getrlimit};

/// For less than this, a copy is cheaper than the extra system call.
pub const MIN_BYTES: usize = 128 << 10;
const PIPE_BYTES: usize = 1 << 20;
/// An ordinary user may have 64 MiB of pipes. Past that, every program of that user gets tiny ones.
const MAX_PIPES: usize = 24;
/// A pipe keeps three descriptors, which the program that loaded this library may need. So it gets one for so many of its limit.
const DESCRIPTORS_FOR_EACH_PIPE: u64 = 128;

/// A pipe is needed only during a call that never blocks, so a few serve any number of threads.
static PIPES: Mutex<Pipes> = Mutex::new(Pipes::of(0));

struct Pipes {
    /// A forked child must not use its parent's.
    process: u32,
    /// All empty.
    idle: Vec<Pipe>,
    /// Those that could not be made, or broke, count too, so that they are not tried for ever.
    made: usize,
}

struct Pipe {
    read_end: OwnedFd,
    write_end: OwnedFd,
    sink: File,
}

/// As a non-blocking `write`. `None` if the caller must copy instead.
pub fn try_send(socket: BorrowedFd<'_>, parts: &[IoSlice<'_>]) -> Option<io::Result<usize>> {
    let pipe = PIPES.lock().take(std::process::id())?;
    let lent = pipe.fill(parts).ok()?;
    let sent = splice(&pipe.read_end, None, socket, None, lent, SpliceFlags::NONBLOCK);
    if pipe.discard(lent - sent.unwrap_or(0)).is_ok() {
        PIPES.lock().idle.push(pipe);
    }
    Some(sent.map_err(Into::into))
}

fn max_pipes(max_descriptors: Option<u64>) -> usize {
    max_descriptors.map_or(MAX_PIPES, |limit| MAX_PIPES.min((limit / DESCRIPTORS_FOR_EACH_PIPE) as usize))
}

impl Pipes {
    const fn of(process: u32) -> Self {
        Self { process, idle: Vec::new(), made: 0 }
    }

    fn take(&mut self, process: u32) -> Option<Pipe> {
        if self.process != process {
            *self = Self::of(process);
        }
        if self.idle.is_empty() && self.made < max_pipes(getrlimit(Resource::Nofile).current) {
            self.made += 1;
            return Pipe::new().ok();
        }
        self.idle.pop()
    }
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (read_end, write_end) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        fcntl_setpipe_size(&write_end, PIPE_BYTES)?;
        Ok(Self { read_end, write_end, sink: File::options().write(true).open("/dev/null")? })
    }

    /// Takes as much as the pipe holds.
    fn fill(&self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let parts: Vec<_> = parts.iter().map(|part| IoSliceRaw::from_slice(part)).collect();
        // SAFETY: at a pipe's writing end `vmsplice` only reads the memory, and it pins the pages itself.
        Ok(unsafe { vmsplice(&self.write_end, &parts, SpliceFlags::NONBLOCK) }?)
    }

    fn discard(&self, mut bytes: usize) -> io::Result<()> {
        while bytes > 0 {
            bytes -= splice(&self.read_end, None, &self.sink, None, bytes, SpliceFlags::NONBLOCK)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_may_open_few_files_keeps_its_descriptors() {
        assert_eq!([Some(64), Some(1024), Some(1 << 20), None].map(max_pipes), [0, 8, MAX_PIPES, MAX_PIPES]);
    }

    #[test]
    fn pipes_are_few_however_many_threads_send_and_none_is_inherited() {
        let mut pipes = Pipes::of(1);
        pipes.idle = (0..10 * MAX_PIPES).filter_map(|_| pipes.take(1)).collect();
        assert!(pipes.idle.len() <= MAX_PIPES);
        pipes.take(2);
        assert!(pipes.idle.is_empty());
    }
}
