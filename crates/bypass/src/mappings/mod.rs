//! What the library and the mount agree on for *served mappings*: read-only mappings whose faults go around FUSE.
//!
//! A process has one *link* to each mount whose files it maps. The link is a [userfaultfd](userfaults), a socket, the
//! *arena* and the [`Board`]. The arena is a sparse file in memory that only the mount can write. Each served mapping shows
//! its own range of the arena, which the mount fills as the process faults, and empties to take the pages back.
//!
//! The mount sends the arena and the board over the socket. Any later byte there means that it has revoked a mapping.

pub mod userfaults;

use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::io::{Errno, Result};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// A process's further mappings go through FUSE.
pub const SLOTS: usize = 256;

/// Asks for a link, whose socket the mount sends to `socket`. That must be one of a pair of datagram sockets.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct OpenLink {
    pub faults: i32,
    pub socket: i32,
    /// The answer: the link's secret.
    pub link: u64,
}

impl crate::Message for OpenLink {
    const NUMBER: u8 = 16;
}

/// The next descriptor that has been sent to `socket`.
pub fn receive(socket: BorrowedFd) -> Option<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut rights, flags).ok()?;
    let RecvAncillaryMessage::ScmRights(mut descriptors) = rights.drain().next()? else { return None };
    descriptors.next()
}

/// Asks the mount to serve a mapping. It comes back with the last two fields set.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Offer {
    pub address: u64,
    /// Whole pages.
    pub length: u64,
    /// In the file.
    pub offset: u64,
    pub ticket: Ticket,
    /// The link's secret.
    pub link: u64,
    /// Where the mapping begins in the arena. Zero if it is refused.
    pub position: u64,
    /// This many of the process's next mappings are not worth offering.
    pub skip: u64,
}

impl crate::Message for Offer {
    const NUMBER: u8 = 17;
}

/// Names a mapping on its board.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Ticket {
    pub slot: u64,
    /// From one, and never reused.
    pub number: u64,
}

const REVOKED: u64 = 1 << 15;
const SHOWING: u64 = REVOKED - 1;
const NUMBER_SHIFT: u32 = 16;

/// A word of shared memory for each slot: its mapping's number, whether that is revoked, and how many threads of the mount are
/// showing pages in it.
///
/// Pages are shown by address. The count keeps an address from passing to another mapping meanwhile, which would get unfilled
/// pages. A process that scribbles on its board harms only itself.
pub struct Board(NonNull<[AtomicU64; SLOTS]>);

// SAFETY: the memory is used only through atomics.
unsafe impl Send for Board {}
// SAFETY: as above.
unsafe impl Sync for Board {}

impl Board {
    pub const BYTES: usize = size_of::<[AtomicU64; SLOTS]>();

    /// `file` must be sealed against shrinking.
    pub fn map(file: BorrowedFd) -> Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address.
        let words = unsafe { mmap(std::ptr::null_mut(), Self::BYTES, access, MapFlags::SHARED, file, 0)? };
        NonNull::new(words.cast()).map(Self).ok_or(Errno::NOMEM)
    }

    fn word(&self, ticket: Ticket) -> &AtomicU64 {
        // SAFETY: the mapping lives as long as `self`.
        unsafe { &self.0.as_ref()[ticket.slot as usize % SLOTS] }
    }

    fn change(&self, ticket: Ticket, change: impl Fn(u64) -> Option<u64>) -> bool {
        let change = |word| change(word).filter(|_| word >> NUMBER_SHIFT == ticket.number);
        self.word(ticket).fetch_update(SeqCst, SeqCst, change).is_ok()
    }

    pub fn open(&self, ticket: Ticket) {
        self.word(ticket).store(ticket.number << NUMBER_SHIFT, SeqCst);
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.word(ticket).load(SeqCst) >> NUMBER_SHIFT == ticket.number
    }

    /// Fails while pages are being shown.
    pub fn try_close(&self, ticket: Ticket) -> bool {
        self.change(ticket, |word| (word & SHOWING == 0).then_some(0)) || !self.is_open(ticket)
    }

    pub fn revoke(&self, ticket: Ticket) {
        self.change(ticket, |word| Some(word | REVOKED));
    }

    pub fn is_revoked(&self, ticket: Ticket) -> bool {
        self.word(ticket).load(SeqCst) & REVOKED != 0
    }

    /// Runs `show` unless the mapping has been closed, and keeps it open meanwhile.
    pub fn while_open<T>(&self, ticket: Ticket, show: impl FnOnce() -> T) -> Option<T> {
        let outcome = self.change(ticket, |word| word.checked_add(1)).then(show)?;
        self.change(ticket, |word| word.checked_sub(1));
        Some(outcome)
    }
}

impl Drop for Board {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the words any more.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), Self::BYTES) };
    }
}
