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

use memmap2::MmapOptions;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::{Errno, pread};
use zerocopy::IntoBytes;

use super::abi::opcode::*;
use super::abi::{InHeader, TransferIn};
use super::reply_memory::unswappable_file;
use super::ring::{Contents, Entry, Ring};
use super::{Device, Request, caller};

/// One for each thread.
pub const SLOT_COUNT: usize = 4096;
/// Enough for the whole of every request that may be repeated. The longest has one name of 255 bytes.
const SLOT_BYTES: usize = 512;
/// With io_uring the file [goes on](super::ring::Entry).
pub(super) const FILE_BYTES: usize = SLOT_COUNT * SLOT_BYTES;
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
    let file =
        unswappable_file(FILE_BYTES).or_else(|_| memfd_create("catena-requests", MemfdFlags::CLOEXEC))?;
    ftruncate(&file, FILE_BYTES as u64)?;
    Ok(file)
}

/// Maps the file for the rest of this process's life.
pub fn open(file: &OwnedFd) -> io::Result<Vec<Slot>> {
    // SAFETY: the supervisor gives the file to one process at a time, and neither maps nor truncates the slots.
    let map = Box::leak(Box::new(unsafe { MmapOptions::new().len(FILE_BYTES).map_mut(file)? }));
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
    let mut slots = vec![0; FILE_BYTES];
    let length = pread(file, &mut slots[..], 0).unwrap_or(0);
    let is_harmless = |opcode| changes_nothing(opcode) && opcode != IOCTL || matches!(opcode, FSYNC | SYNCFS);
    if device.has_rings() {
        Entry::await_earlier_owners();
    }
    for (index, Request { header, .. }) in
        slots[..length].chunks_exact(SLOT_BYTES).flat_map(Request::parse).enumerate()
    {
        if device.has_rings() {
            let entry = Entry::at(index);
            let header = match entry.contents() {
                Contents::Request => entry.header(),
                Contents::Begun => header,
                Contents::Nothing | Contents::Reply => continue,
            };
            if is_harmless(header.opcode) && caller::is_dying(header.pid) {
                interrupt(entry, device);
            }
        } else if is_harmless(header.opcode)
            && device.is_interrupted(header.unique)
            && caller::is_dying(header.pid)
        {
            device.reply(header.unique, Err(Errno::INTR));
        }
    }
}

fn interrupt(mut entry: Entry, device: &Device) {
    let reply = move || {
        let mut ring = entry.adopt(entry.queue()).and_then(|()| Ring::new())?;
        entry.put_reply(Err(Errno::INTR));
        ring.commit(device, &mut entry);
        io::Result::Ok(())
    };
    std::thread::scope(|scope| drop(std::thread::Builder::new().spawn_scoped(scope, reply)));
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

    /// For a request that has come over io_uring.
    pub(super) fn record(&mut self, request: &[u8]) {
        let length = request.len().min(SLOT_BYTES);
        self.bytes[..length].copy_from_slice(&request[..length]);
    }

    /// The start of the slot's request.
    pub fn request(&self) -> Request<'_> {
        Request::parse(self.bytes).expect("a slot is longer than a header")
    }

    /// Whether its request came through the device, and still waits for a reply. See [`Device::reclaim`].
    pub fn reclaim(&self, device: &Device) -> bool {
        let InHeader { opcode, unique, .. } = self.request().header;
        !matches!(opcode, 0 | FORGET | BATCH_FORGET | INTERRUPT | NOTIFY_REPLY) && device.reclaim(unique)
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
