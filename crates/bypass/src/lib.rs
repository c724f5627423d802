//! The messages between the preloaded library and the mount.
//!
//! Each is a FUSE request on the program's own descriptor. The kernel thus vouches that the program has the file open, and the
//! library needs no socket, path or descriptor of its own.
//!
//! Rare messages are `ioctl`s, which the mount answers by changing the message in place. For each `ioctl` the kernel allocates
//! 64 KiB or more in one piece, and may have to compact memory for that. So frequent messages go through a
//! [mailbox](MAILBOX_BYTES).
//!
//! A library and a mount can be of any two releases. So a message never changes once it has been released: add another number.
//! After any error, the library leaves the call to FUSE.

#![cfg_attr(not(test), no_std)]

pub mod copy;

use core::ops::Range;
use core::sync::atomic::AtomicU64;
use core::time::Duration;

const GROUP: u8 = 0xCA;
/// The commands for snapshots have the numbers below this.
const FIRST_NUMBER: u8 = 0x80;
/// `_IOC_READ | _IOC_WRITE`, in its place.
const BOTH_WAYS: u32 = 3 << 30;

/// A request, and then its answer. Serving one twice must do no harm, since a mount's successor repeats it.
///
/// # Safety
///
/// The type must consist of `u64`s alone.
pub unsafe trait Message: Copy + Default {
    const NUMBER: u8;
    const COMMAND: u32 =
        BOTH_WAYS | u32::from_le_bytes([FIRST_NUMBER + Self::NUMBER, GROUP, size_of::<Self>() as u8, 0]);

    fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: the type has no padding, and any bytes are valid for it.
        unsafe { core::slice::from_raw_parts_mut(core::ptr::from_mut(self).cast(), size_of::<Self>()) }
    }

    /// The message with which `bytes` begin.
    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut message = Self::default();
        message.bytes().copy_from_slice(bytes.get(..size_of::<Self>())?);
        Some(message)
    }
}

/// Whether the command is that of a [`Message`], of any release.
pub fn is_command(command: u32) -> bool {
    let [number, group, ..] = command.to_le_bytes();
    group == GROUP && number >= FIRST_NUMBER
}

/// Asks whether the file is Catena's.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Greeting {
    pub answer: u64,
}

impl Greeting {
    pub const ANSWER: u64 = u64::from_le_bytes(*b"catenafs");
}

// SAFETY: it has only words.
unsafe impl Message for Greeting {
    const NUMBER: u8 = 0;
}

/// A *window* is shared memory that the mount fills, and the library may only read. Its bytes are followed by [`WindowWords`].
/// It takes memory only as far as it has been filled.
pub const WINDOW_BYTES: usize = 8 << 20;
pub const WINDOW_FILE_BYTES: usize = WINDOW_BYTES + size_of::<WindowWords>();

/// What the mount says about a window's present [loan](Fill), which can grow after it has been made.
#[repr(C)]
pub struct WindowWords {
    /// The loan's number, or zero once it has been revoked.
    pub number: AtomicU64,
    /// The loan's [end](Loan::end) so far.
    pub end: AtomicU64,
    /// 1 while the mount is adding the rest of the call.
    pub is_growing: AtomicU64,
}

/// No loan is longer. A process that has died revokes none, so its successor waits this long before it ends any lease.
pub const MAX_LOAN: Duration = Duration::from_millis(20);

/// A *mailbox* is shared memory in which the library puts a command, as a word, and a message. It then reads that many bytes of
/// the file, at the offset that is the name of the mailbox's window. The mount gives the answer, or nothing if that user has no
/// such window.
pub const MAILBOX_BYTES: usize = 248;
/// The names of windows.
pub const WINDOW_NAMES: Range<u64> = 0x7C << 56..0x7F << 56;

/// Asks for a window and a mailbox, whose descriptors the mount sends in turn to `socket`.
/// That must be one of a pair of datagram sockets.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct OpenWindow {
    pub socket: u64,
    /// The answer: a random name.
    pub window: u64,
}

// SAFETY: it has only words.
unsafe impl Message for OpenWindow {
    const NUMBER: u8 = 1;
}

/// Asks for a *loan* of the bytes at `offset`, and perhaps of more. Gives `EBUSY` if the file may be changing.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Fill {
    pub offset: u64,
    /// The bytes that the program's call wants. The mount learns from these how far to read ahead.
    pub call_start: u64,
    pub call_end: u64,
    /// The end of the range that the program has said it will read, if the call begins inside that. Otherwise zero.
    pub advised_end: u64,
    /// Where the last call ended that the previous loan served.
    pub used_to: u64,
    /// 1 if the same call has asked before.
    pub is_continued: u64,
    pub loan: Loan,
}

// SAFETY: it has only words.
unsafe impl Message for Fill {
    const NUMBER: u8 = 2;
}

/// What a window holds. The bytes may be used for the call that asked, and for other calls that begin within `nanoseconds` of
/// its asking, if the window still has this `number` after they have been copied.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Loan {
    /// Never zero.
    pub number: u64,
    /// Loans from one window that agree in this are of one version of one file.
    pub lease: u64,
    pub start: u64,
    pub end: u64,
    pub file_size: u64,
    pub nanoseconds: u64,
}

/// Says that the thread is about to open a *twin* of this read-only descriptor, with [`TWIN_FLAGS`]. A twin is only for mapping,
/// and the kernel keeps the file's pages when it is mapped. The `open` has given a twin if its descriptor cannot seek.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct AnnounceTwin {
    _unused: u64,
}

// SAFETY: it has only words.
unsafe impl Message for AnnounceTwin {
    const NUMBER: u8 = 8;
}

/// `O_RDONLY | O_APPEND | O_NONBLOCK | O_ASYNC`, of which the last three mean nothing for reading a regular file.
pub const TWIN_FLAGS: u32 = 0o26000;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_commands_never_change() {
        assert_eq!(
            [Greeting::COMMAND, OpenWindow::COMMAND, Fill::COMMAND, AnnounceTwin::COMMAND],
            [0xC008_CA80, 0xC010_CA81, 0xC060_CA82, 0xC008_CA88]
        );
    }
}
