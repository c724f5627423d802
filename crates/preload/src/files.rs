//! Tells Catena's files from all others, at little cost to the others. Whatever is remembered here is a hint, and can only
//! send a call to FUSE or to a mount that refuses it.

use core::ffi::{c_int, c_void};
use core::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use rustix::fd::{AsRawFd, BorrowedFd};

use catena_bypass::{Greeting, Message, WINDOW_NAMES};
use rustix::fs::{AtFlags, FileType, OFlags, StatxFlags, fcntl_getfl, statx};
use rustix::io::{Errno, Result};
use rustix::ioctl::{Ioctl, IoctlOutput, Opcode};

use crate::c_library;

/// After a look has found another kind of descriptor, this many small calls with its number go to the kernel without one.
const SKIPPED_CALLS: u8 = 31;
/// A look costs under a hundredth of moving this much.
const LARGE_CALL_BYTES: u64 = 128 << 10;
/// What is known of a device is forgotten after about 17 s. Its number can be used again, and its mount upgraded.
const AGE_SHIFT: u32 = 34;
/// A mount has no device, or a loop device if it is to get `syncfs`.
const FUSE_MAJORS: [u32; 2] = [0, 7];
const MAX_PAGE_BYTES: u64 = 64 << 10;

static SKIPS: [AtomicU8; 1024] = [const { AtomicU8::new(0) }; _];
/// Each has a device's number, the time at which it was asked, and in its lowest bit whether it is Catena's.
static DEVICES: [AtomicU64; 256] = [const { AtomicU64::new(0) }; _];

/// A descriptor of a file on one of Catena's mounts, during the call that was given it.
#[derive(Clone, Copy)]
pub struct File<'call> {
    pub descriptor: BorrowedFd<'call>,
    pub device: u32,
    pub inode: u64,
    /// It may be out of date.
    pub remembered_size: u64,
}

impl File<'_> {
    /// For a call that moves or maps `bytes`.
    pub fn on_catena(number: c_int, bytes: u64) -> Option<Self> {
        let skips = &SKIPS[usize::try_from(number).ok()? % SKIPS.len()];
        if bytes < LARGE_CALL_BYTES
            && let Some(left) = skips.load(Relaxed).checked_sub(1)
        {
            skips.store(left, Relaxed);
            return None;
        }
        // SAFETY: the number is not negative, and the kernel refuses it if it is not open.
        let found = Self::look(unsafe { BorrowedFd::borrow_raw(number) }).filter(File::is_on_catena);
        if found.is_none() {
            skips.store(SKIPPED_CALLS, Relaxed);
        }
        found
    }

    /// Sends an `ioctl` to the mount.
    pub fn ask<M: Message>(self, mut message: M) -> Result<M> {
        // SAFETY: the command says that the kernel reads and writes one message, of which any bytes are valid.
        unsafe { rustix::ioctl::ioctl(self.descriptor, Exchange(&mut message)) }?;
        Ok(message)
    }

    /// Whether a read at a window's name can only be a message. The kernel answers all reads of a snapshot's file of one page
    /// by itself.
    pub fn has_mailbox(&self) -> bool {
        (MAX_PAGE_BYTES + 1..WINDOW_NAMES.start).contains(&self.remembered_size)
    }

    pub fn is_only_for_reading(self) -> bool {
        fcntl_getfl(self.descriptor).is_ok_and(|flags| !flags.intersects(OFlags::ACCMODE | OFlags::PATH))
    }

    /// Leaves the next few small calls to FUSE.
    pub fn skip(self) {
        SKIPS[self.descriptor.as_raw_fd() as usize % SKIPS.len()].store(SKIPPED_CALLS, Relaxed);
    }

    /// Sends no request to any file system.
    fn look(descriptor: BorrowedFd<'_>) -> Option<File<'_>> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let status = statx(descriptor, c"", flags, StatxFlags::empty()).ok()?;
        let may_be_fuse = FUSE_MAJORS.contains(&status.stx_dev_major)
            && FileType::from_raw_mode(status.stx_mode.into()).is_file();
        let (device, inode, remembered_size) =
            (status.stx_dev_major << 20 | status.stx_dev_minor, status.stx_ino, status.stx_size);
        may_be_fuse.then_some(File { descriptor, device, inode, remembered_size })
    }

    fn is_on_catena(&self) -> bool {
        let known = &DEVICES[self.device as usize % DEVICES.len()];
        let key = u64::from(self.device) << 32 | (c_library::now() >> AGE_SHIFT) << 1;
        if known.load(Relaxed) & !1 != key {
            let is_catena = match self.ask(Greeting::default()) {
                // That says nothing of the device.
                Err(Errno::BADF) => return false,
                greeting => greeting.is_ok_and(|it| it.answer == Greeting::ANSWER),
            };
            known.store(key | u64::from(is_catena), Relaxed);
        }
        known.load(Relaxed) == key | 1
    }
}

struct Exchange<'message, M>(&'message mut M);

// SAFETY: the pointer is to the message, whose size is in the command.
unsafe impl<M: Message> Ioctl for Exchange<'_, M> {
    type Output = ();
    const IS_MUTATING: bool = true;

    fn opcode(&self) -> Opcode {
        M::COMMAND
    }

    fn as_ptr(&mut self) -> *mut c_void {
        core::ptr::from_mut(self.0).cast()
    }

    unsafe fn output_from_ptr(_: IoctlOutput, _: *mut c_void) -> Result<()> {
        Ok(())
    }
}
