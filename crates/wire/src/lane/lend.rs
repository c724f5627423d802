//! Sends memory without copying it, by lending its pages to the socket through a pipe.
//!
//! The kernel reads those pages until the peer has received them. A sender that gives up earlier and reuses
//! the memory may so change bytes that are still on their way, and only the peer's checksums will tell.

use std::fs::File;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};

/// For less than this, a copy is cheaper than the extra system call.
pub const LEAST_BYTES: usize = 128 << 10;
const PIPE_BYTES: usize = 1 << 20;

thread_local! {
    /// Empty between calls, so it can serve any lane. There is none where pipes are rationed.
    static PIPE: std::cell::RefCell<Option<Pipe>> = Pipe::new().ok().into();
}

struct Pipe {
    outlet: OwnedFd,
    inlet: OwnedFd,
    sink: File,
}

/// As a non-blocking `write`. Nothing, if this thread must copy instead.
pub fn try_send(socket: BorrowedFd<'_>, bytes: &[u8]) -> Option<io::Result<usize>> {
    PIPE.with_borrow_mut(|slot| {
        let pipe = slot.take()?;
        let lent = pipe.fill(&bytes[..bytes.len().min(PIPE_BYTES)]).ok()?;
        let sent = splice(&pipe.outlet, None, socket, None, lent, SpliceFlags::NONBLOCK);
        *slot = pipe.discard(lent - sent.unwrap_or(0)).ok().map(|()| pipe);
        Some(sent.map_err(Into::into))
    })
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (outlet, inlet) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        fcntl_setpipe_size(&inlet, PIPE_BYTES)?;
        Ok(Self { outlet, inlet, sink: File::options().write(true).open("/dev/null")? })
    }

    fn fill(&self, bytes: &[u8]) -> io::Result<usize> {
        // SAFETY: at a pipe's writing end `vmsplice` only reads the memory, and it pins the pages itself.
        Ok(unsafe { vmsplice(&self.inlet, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::NONBLOCK) }?)
    }

    fn discard(&self, mut bytes: usize) -> io::Result<()> {
        while bytes > 0 {
            bytes -= splice(&self.outlet, None, &self.sink, None, bytes, SpliceFlags::NONBLOCK)?;
        }
        Ok(())
    }
}
