//! The few calls on a userfaultfd that served mappings need. None of them allocates, or goes through a function that the
//! library intercepts. Addresses are those of the process that made the descriptor.

use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::ioctl::opcode;

const GROUP: u8 = 0xAA;
const NEW: u32 = opcode::none(GROUP, 0) as _;
const API: u32 = opcode::read_write::<[u64; 3]>(GROUP, 0x3F) as _;
const REGISTER: u32 = opcode::read_write::<[u64; 4]>(GROUP, 0) as _;
const WAKE: u32 = opcode::read::<[u64; 2]>(GROUP, 2) as _;
const COPY: u32 = opcode::read_write::<[u64; 5]>(GROUP, 3) as _;
const CONTINUE: u32 = opcode::read_write::<[u64; 4]>(GROUP, 7) as _;

const FEATURE_MINOR_SHMEM: u64 = 1 << 10;
const MODE_MISSING_AND_MINOR: u64 = 1 | 4;
const CONTINUE_DONT_WAKE: u64 = 1;
const COPY_WRITE_PROTECTED: u64 = 2;
const EVENT_PAGE_FAULT: u8 = 0x12;

/// A userfaultfd that also reports the faults of system calls.
pub struct UserFaults(pub OwnedFd);

fn checked(result: i32) -> Result<i32> {
    match result {
        ..0 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(result),
    }
}

impl UserFaults {
    /// Needs Linux 5.14, and `CAP_SYS_PTRACE`, access to `/dev/userfaultfd` or `vm.unprivileged_userfaultfd`.
    pub fn new() -> Result<Self> {
        let flags = libc::O_CLOEXEC | libc::O_NONBLOCK;
        let through_device = |_| {
            let device =
                rustix::fs::open(c"/dev/userfaultfd", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
            // SAFETY: this takes no pointer.
            checked(unsafe { libc::ioctl(device.as_raw_fd(), NEW as _, flags) })
        };
        // SAFETY: this takes no pointer.
        let made = checked(unsafe { libc::syscall(libc::SYS_userfaultfd, flags) } as i32);
        // SAFETY: the descriptor is new.
        let faults = Self(unsafe { OwnedFd::from_raw_fd(made.or_else(through_device)?) });
        faults.call(API, &mut [GROUP.into(), FEATURE_MINOR_SHMEM, 0]).map(|()| faults)
    }

    fn call(&self, command: u32, words: &mut [u64]) -> Result<()> {
        // SAFETY: each caller passes as many words as its command names.
        checked(unsafe { libc::ioctl(self.0.as_raw_fd(), command as _, words.as_mut_ptr()) }).map(drop)
    }

    /// From now on a page appears there only through [`Self::show`].
    pub fn register(&self, range: &Range<u64>) -> Result<()> {
        self.call(REGISTER, &mut [range.start, range.end - range.start, MODE_MISSING_AND_MINOR, 0])
    }

    /// Whether the range lies within one registered mapping. The kernel looks for that before it refuses this copy's mode.
    pub fn is_registered(&self, range: &Range<u64>) -> bool {
        let copy = &mut [range.start, range.start, range.end - range.start, COPY_WRITE_PROTECTED, 0];
        self.call(COPY, copy) == Err(Errno::INVAL)
    }

    /// The address of a fault that has not been reported yet.
    pub fn next(&self) -> Result<Option<u64>> {
        let mut message = [[0; 8]; 4];
        match rustix::io::read(&self.0, message.as_flattened_mut()) {
            Ok(32) if message[0][0] == EVENT_PAGE_FAULT => Ok(Some(u64::from_ne_bytes(message[2]))),
            Err(Errno::AGAIN | Errno::INTR) => Ok(None),
            other => Err(other.err().unwrap_or(Errno::PROTO)),
        }
    }

    /// Maps the pages that the file behind `range` has, and wakes nobody.
    pub fn show(&self, Range { mut start, end }: Range<u64>) -> Result<()> {
        while start < end {
            let words = &mut [start, end - start, CONTINUE_DONT_WAKE, 0];
            match self.call(CONTINUE, words) {
                Err(Errno::AGAIN) if words[3] as i64 > 0 => start += words[3],
                Err(Errno::EXIST) => start += rustix::param::page_size() as u64,
                outcome => return outcome,
            }
        }
        Ok(())
    }

    /// Has the threads that wait in `range` try again.
    pub fn wake(&self, range: &Range<u64>) {
        let _ = self.call(WAKE, &mut [range.start, range.end - range.start]);
    }
}

impl AsFd for UserFaults {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl From<OwnedFd> for UserFaults {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor)
    }
}
