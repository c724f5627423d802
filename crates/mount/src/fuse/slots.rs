//! Request slots: shared memory in which the kernel itself records each request that it hands out.
//!
//! A request that a process has read waits for its reply for ever, even if that process dies. So each thread reads with
//! `readv`, and its slot comes first. The request's header and arguments are then in the slot by the time the kernel
//! regards it as read, and a successor finds them there. Slots are never cleared: the successor asks the kernel which
//! of the requests are still unanswered.
//!
//! The next release reads this file, so its layout never changes.

use std::io;
use std::os::fd::OwnedFd;

use memmap2::MmapMut;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::{Errno, pread};
use zerocopy::IntoBytes;

use super::abi::opcode::*;
use super::abi::{InHeader, TransferIn};
use super::{Device, Request, caller};

pub const FILE_NAME: &str = "catena-requests";
/// One for each thread.
pub const SLOT_COUNT: usize = 4096;
/// Enough for the whole of every request that may be repeated. The longest has one name of 255 bytes.
const SLOT_BYTES: usize = 512;
/// The last byte of the header's padding, which the kernel zeroes.
const RECEIVED_MARK: usize = size_of::<InHeader>() - 1;
// The only `IOCTL` that changes anything must never be repeated, and is not, because no slot holds all of it.
const _: () = assert!(crate::snapshots::BUFFER_BYTES > SLOT_BYTES);

/// Holds the start of the last request that was received into it.
pub struct Slot {
    /// Its position in the file.
    pub index: usize,
    pub(super) bytes: &'static mut [u8],
}

/// Shows another thread the request that the kernel is putting into a slot.
pub struct SlotWatch {
    pub index: usize,
    address: usize,
    /// The number of the request that was in the slot before.
    earlier: u64,
}

impl SlotWatch {
    /// Gives `read` the start of a request that has come since the watch began. It may be incomplete, so it is only a hint.
    pub fn new_request<T>(&self, read: impl FnOnce(&Request) -> Option<T>) -> Option<T> {
        const BYTES: usize = size_of::<InHeader>() + size_of::<TransferIn>();
        // SAFETY: a slot is aligned and stays mapped, and only the kernel writes to it while it is watched.
        let start =
            unsafe { std::ptr::with_exposed_provenance::<[u64; BYTES / 8]>(self.address).read_volatile() };
        read(&Request::parse(start.as_bytes()).ok().filter(|request| request.header.unique != self.earlier)?)
    }
}

pub fn create_file() -> io::Result<OwnedFd> {
    let file = memfd_create(FILE_NAME, MemfdFlags::CLOEXEC)?;
    ftruncate(&file, (SLOT_COUNT * SLOT_BYTES) as u64)?;
    Ok(file)
}

/// Maps the file for the rest of this process's life.
pub fn open(file: &OwnedFd) -> io::Result<Vec<Slot>> {
    // SAFETY: the supervisor gives the file to one process at a time, and neither maps nor truncates it.
    let map = Box::leak(Box::new(unsafe { MmapMut::map_mut(file)? }));
    let mut slots = Vec::from_iter(
        map.chunks_exact_mut(SLOT_BYTES).enumerate().map(|(index, bytes)| Slot { index, bytes }),
    );
    // A page fault in the kernel's copy would fail the request if this process were being killed at that moment.
    for slot in &mut slots {
        slot.bytes[0] = std::hint::black_box(slot.bytes[0]);
    }
    Ok(slots)
}

/// Lets the callers go that are being killed, while no process serves. A change must wait for a successor, which makes
/// sure that it cannot take effect after its caller has gone. So must a close, which drops locks.
pub fn release_dying_callers(file: &OwnedFd, device: &Device) {
    let mut slots = vec![0; SLOT_COUNT * SLOT_BYTES];
    let length = pread(file, &mut slots[..], 0).unwrap_or(0);
    for Request { header, .. } in slots[..length].chunks_exact(SLOT_BYTES).flat_map(Request::parse) {
        let is_harmless = changes_nothing(header.opcode) && header.opcode != IOCTL
            || matches!(header.opcode, FSYNC | SYNCFS);
        if is_harmless && device.is_interrupted(header.unique) && caller::is_dying(header.pid) {
            device.reply(header.unique, Err(Errno::INTR));
        }
    }
}

fn changes_nothing(opcode: u32) -> bool {
    matches!(
        opcode,
        LOOKUP
            | GETATTR
            | READLINK
            | READ
            | READDIR
            | STATFS
            | GETXATTR
            | LISTXATTR
            | GETLK
            | FSYNCDIR
            | IOCTL
    )
}

impl Slot {
    pub fn watch(&self) -> SlotWatch {
        let earlier = Request::parse(self.bytes).map_or(0, |request| request.header.unique);
        SlotWatch { index: self.index, address: self.bytes.as_ptr().expose_provenance(), earlier }
    }

    /// Call once the whole request has been received.
    pub fn mark_received(&mut self) {
        self.bytes[RECEIVED_MARK] = 1;
    }

    /// Hides the request from a successor, which would answer it.
    pub fn clear(&mut self) {
        self.bytes[..RECEIVED_MARK].fill(0);
    }

    /// The start of a request that was not received in full. If a kill cut its copy short, the kernel has failed it.
    pub fn partly_received(&self) -> Option<Request<'_>> {
        Request::parse(self.bytes).ok().filter(|_| self.bytes[RECEIVED_MARK] == 0)
    }

    /// The start of the slot's request, if its caller still waits for a reply. See [`Device::reclaim`].
    pub fn reclaim(&self, device: &Device) -> Option<Request<'_>> {
        let request = Request::parse(self.bytes).ok()?;
        let takes_reply =
            !matches!(request.header.opcode, 0 | FORGET | BATCH_FORGET | INTERRUPT | NOTIFY_REPLY);
        (takes_reply && device.reclaim(request.header.unique)).then_some(request)
    }

    /// The whole request, if serving it a second time can do no harm.
    ///
    /// The first attempt at an `FSYNC` may have cleared the file's error, but its handle keeps that error, so the second
    /// attempt reports it too.
    pub fn repeatable_request(&self) -> Option<&[u8]> {
        let header = Request::parse(self.bytes).ok()?.header;
        let is_idempotent = matches!(
            header.opcode,
            OPEN | OPENDIR | FLUSH | FSYNC | SYNCFS | RELEASE | RELEASEDIR | SETLK | SETLKW
        );
        self.bytes.get(..header.length as usize).filter(|_| changes_nothing(header.opcode) || is_idempotent)
    }
}
