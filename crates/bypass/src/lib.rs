//! The messages between the preloaded library and the mount.
//!
//! Each is an `ioctl` on the program's own descriptor, which the mount answers by changing the message in place. The kernel
//! thus vouches that the program has the file open, and the library needs no socket, path or descriptor of its own.
//!
//! For each `ioctl` the kernel allocates 64 KiB or more in one piece, and may have to compact memory for that. So frequent messages
//! go through a [mailbox](MAILBOX_BYTES).
//!
//! A library and a mount can be of any two releases. So a message never changes once it has been released: add another number.
//! After any error, the library leaves the call to FUSE.

pub mod copy;
pub mod mappings;

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use rustix::ioctl::{Ioctl, IoctlOutput, Opcode, opcode};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const GROUP: u8 = 0xCA;
/// The commands for snapshots have the numbers below this.
const FIRST_NUMBER: u8 = 0x80;

/// A request, and then its answer. Serving one twice must do no harm, since a mount's successor repeats it.
pub trait Message: Sized + FromBytes + IntoBytes + Immutable {
    const NUMBER: u8;
    const COMMAND: u32 = opcode::read_write::<Self>(GROUP, FIRST_NUMBER + Self::NUMBER);

    /// Asks the mount that serves `file`.
    fn ask(self, file: BorrowedFd<'_>) -> rustix::io::Result<Self> {
        let mut message = self;
        // SAFETY: the command says that the kernel reads and writes one message, of which any bytes are valid.
        unsafe { rustix::ioctl::ioctl(file, Exchange(&mut message)) }?;
        Ok(message)
    }
}

/// Whether the command is that of a [`Message`], of any release.
pub fn is_command(command: u32) -> bool {
    let [number, group, ..] = command.to_le_bytes();
    group == GROUP && number >= FIRST_NUMBER
}

/// Asks whether the file is Catena's.
#[derive(Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Greeting {
    pub answer: [u8; 8],
}

impl Greeting {
    pub const ANSWER: [u8; 8] = *b"catenafs";
}

impl Message for Greeting {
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
/// the file, at the offset that is the name of the mailbox's window. The mount gives the answer, or nothing if it has no such window.
pub const MAILBOX_BYTES: usize = 248;
/// The names of windows.
pub const WINDOW_NAMES: Range<u64> = 0x7C << 56..0x7F << 56;

/// Asks for a window and a mailbox, whose descriptors the mount sends in turn to `socket`.
/// That must be one of a pair of datagram sockets.
#[derive(Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct OpenWindow {
    pub socket: i64,
    /// The answer: a secret name.
    pub window: u64,
}

impl Message for OpenWindow {
    const NUMBER: u8 = 1;
}

/// Asks for a *loan* of the bytes at `offset`, and perhaps of more. Gives `EBUSY` if the file may be changing.
#[derive(Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Fill {
    pub offset: u64,
    /// The bytes that the program's call wants. The mount learns from these how far to read ahead.
    pub call_start: u64,
    pub call_end: u64,
    /// Where the last call ended that the previous loan served.
    pub used_to: u64,
    /// 1 if the same call has asked before.
    pub is_continued: u64,
    pub loan: Loan,
}

impl Message for Fill {
    const NUMBER: u8 = 2;
}

/// What a window holds. The bytes may be used for the call that asked, and for other calls that begin within `nanoseconds` of
/// its asking, if the window still has this `number` after they have been copied.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Loan {
    pub number: u64,
    /// Loans from one window that agree in this are of one version of one file.
    pub lease: u64,
    pub start: u64,
    pub end: u64,
    pub file_size: u64,
    pub nanoseconds: u64,
}

struct Exchange<'message, M>(&'message mut M);

// SAFETY: the pointer is to the message, whose size is in the command.
unsafe impl<M: Message> Ioctl for Exchange<'_, M> {
    type Output = ();
    const IS_MUTATING: bool = true;

    fn opcode(&self) -> Opcode {
        M::COMMAND
    }

    fn as_ptr(&mut self) -> *mut std::ffi::c_void {
        std::ptr::from_mut(self.0).cast()
    }

    unsafe fn output_from_ptr(_: IoctlOutput, _: *mut std::ffi::c_void) -> rustix::io::Result<()> {
        Ok(())
    }
}
