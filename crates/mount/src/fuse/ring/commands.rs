//! One thread's io_uring, through which it offers an entry to the kernel.
//!
//! Invariant: the kernel touches the entry only inside [`Ring::commit`] and [`Ring::receive`], and as the thread exits.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use io_uring::types::Fd;
use io_uring::{EnterFlags, IoUring, opcode, squeue};
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::Entry;
use crate::fuse::Device;

const REGISTER: u32 = 1;
const COMMIT_AND_FETCH: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(1);

/// Use it on one thread, which must exit after dropping it: only that takes back an offered entry.
pub struct Ring {
    ring: IoUring<squeue::Entry128>,
    wakeups: OwnedFd,
}

impl Ring {
    pub fn new() -> io::Result<Self> {
        let ring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag().build(2)?;
        let wakeups = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        ring.submitter().register_eventfd(wakeups.as_raw_fd())?;
        // The entry of a dead thread would stay on offer for some milliseconds, and fail a call with `ECANCELED`. But if a
        // thread polls a ring, the kernel cancels all its commands at the very start of its exit.
        let endless_poll = opcode::PollAdd::new(Fd(ring.as_raw_fd()), libc::POLLPRI as u32).build();
        let mut ring = Self { ring, wakeups };
        ring.submit(&endless_poll.into());
        Ok(ring)
    }

    /// Offers a new entry. It gets none of the requests that are waiting already.
    pub fn register(&mut self, device: &Device, entry: &mut Entry) {
        let parts = entry.parts();
        let command = command(device, REGISTER, entry).addr(Some(parts.as_ptr().expose_provenance() as u64));
        // SAFETY: a submission entry is 32 words of any value. The seventh is its length, which the crate cannot set.
        let command = unsafe {
            let mut words: [u32; 32] = std::mem::transmute(command.build());
            words[6] = parts.len() as u32;
            std::mem::transmute::<[u32; 32], squeue::Entry128>(words)
        };
        self.submit(&command);
    }

    /// Sends the entry's reply and offers it again. If a request is waiting, the entry has that when this returns.
    pub fn commit(&mut self, device: &Device, entry: &mut Entry) {
        self.submit(&command(device, COMMIT_AND_FETCH, entry).build());
        entry.forget_reply();
    }

    /// Whether there may be a request to receive. Other threads can tell by polling [`Self::descriptor`].
    pub fn is_ready(&mut self) -> bool {
        self.ring.submission().taskrun() || self.has_completed()
    }

    /// Whether the last command has failed, or has fetched a request that was waiting.
    pub fn has_completed(&mut self) -> bool {
        !self.ring.completion().is_empty()
    }

    pub fn descriptor(&self) -> RawFd {
        self.ring.as_raw_fd()
    }

    /// Returns whether it has become ready within `limit`.
    pub fn wait(&mut self, limit: Option<Duration>) -> bool {
        let limit = limit.and_then(|limit| limit.try_into().ok());
        while !self.is_ready() {
            let _ = rustix::io::read(&self.wakeups, &mut [0; 8]);
            if !self.is_ready()
                && poll(&mut [PollFd::new(&self.wakeups, PollFlags::IN)], limit.as_ref()) == Ok(0)
            {
                return false;
            }
        }
        true
    }

    /// Has the kernel put its request into the entry. Fails with `EAGAIN` if there is none, with `ENOENT` if the last reply had
    /// been sent before, so that the entry is not on offer, and with `ENODEV` once the file system is unmounted.
    pub fn receive(&mut self, _entry: &mut Entry) -> Result<()> {
        if !self.has_completed() {
            self.enter(0, EnterFlags::GETEVENTS);
        }
        match -self.ring.completion().next().ok_or(Errno::AGAIN)?.result() {
            0 => Ok(()),
            libc::ENOTCONN | libc::ECONNABORTED => Err(Errno::NODEV),
            errno => Err(Errno::from_raw_os_error(errno)),
        }
    }

    fn submit(&mut self, command: &squeue::Entry128) {
        // SAFETY: an entry stays mapped, and the kernel reads any other memory of the command before this returns.
        unsafe { self.ring.submission().push(command) }.expect("each command is submitted at once");
        while !self.enter(1, EnterFlags::empty()) {
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    /// False if the kernel is short of memory.
    fn enter(&self, commands: u32, flags: EnterFlags) -> bool {
        // SAFETY: the call takes no pointer.
        let outcome =
            unsafe { self.ring.submitter().enter::<libc::sigset_t>(commands, 0, flags.bits(), None) };
        outcome.is_ok_and(|submitted| submitted == commands as usize)
    }
}

fn command(device: &Device, operation: u32, entry: &Entry) -> opcode::UringCmd80 {
    let mut arguments = [0; 80];
    // A `struct fuse_uring_cmd_req`.
    arguments[8..16].copy_from_slice(entry.request_number().as_bytes());
    arguments[16..18].copy_from_slice((entry.queue() as u16).as_bytes());
    opcode::UringCmd80::new(Fd(device.as_fd().as_raw_fd()), operation).cmd(arguments)
}
