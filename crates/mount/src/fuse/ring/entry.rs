//! The memory in which a request arrives over io_uring, and from which its reply is taken.
//!
//! The kernel takes a reply from any process, but only from the addresses to which it gave the request. So each request
//! slot has an entry, which lies further on in the slots' file, and every process maps those at the same address.
//!
//! The next release reads this file, so neither its layout nor that address ever changes.

use std::io;
use std::os::fd::OwnedFd;
use std::ptr::with_exposed_provenance_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use rustix::io::Result;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use zerocopy::{FromBytes, IntoBytes};

use super::payloads::{self, BLOCK_BYTES, Block, HUGE_PAGE_BYTES, Payloads};
use crate::fuse::abi::{InHeader, OutHeader};
use crate::fuse::slots::{self, SLOT_COUNT, Slot};
use crate::fuse::{MAX_DATA_BYTES, wanted_pages};

/// Far from where the kernel puts programs, heaps and mappings.
const ADDRESS: usize = 0x2000_0000_0000;
const RECORD_BYTES: usize = 512;
/// A payload has this much in small pages, which it keeps. The rest is in huge pages.
const KEPT_BYTES: usize = 320 << 10;
/// Leaves room for a request's headers before its payload. See also [`catena_types::Buffer::skewed`].
const SKEW_BYTES: usize = 192;
const RECORDS_BYTES: usize = SLOT_COUNT * RECORD_BYTES;

static PAYLOADS: OnceLock<Payloads> = OnceLock::new();

/// `struct fuse_uring_req_header`, and then what a successor needs.
#[repr(C)]
struct Record {
    header: [AtomicU64; 16],
    first_argument: [AtomicU64; 16],
    _flags: AtomicU64,
    /// Zero if there is neither a request nor a reply.
    request: AtomicU64,
    payload_bytes: AtomicU32,
    _reserved: [AtomicU32; 3],
    /// The last request that was copied to the slot, and the last whose reply was complete.
    begun: AtomicU64,
    answered: AtomicU64,
    queue: AtomicU32,
    block: AtomicU32,
    /// The numbers in `/proc` of the process and the thread that last had the entry.
    owner: [AtomicU32; 2],
}

impl Record {
    fn at(index: usize) -> &'static Self {
        assert!(PAYLOADS.get().is_some() && index < SLOT_COUNT);
        // SAFETY: any bytes are a record, and it stays mapped.
        unsafe { &*with_exposed_provenance_mut(ADDRESS + index * RECORD_BYTES) }
    }
}

/// Whether a request that has been received may still wait for its reply.
pub fn is_unanswered(request: u64) -> bool {
    (0..SLOT_COUNT).any(|index| Record::at(index).request.load(Acquire) == request)
}

/// Turns the reply to a request into an error, unless it has been sent. The headers of both have its number in the same word,
/// which no reply changes, and the kernel fails a request whose reply has none.
pub fn spoil_reply(request: u64) {
    (0..SLOT_COUNT)
        .for_each(|index| _ = Record::at(index).header[1].compare_exchange(request, 0, Release, Acquire));
}

/// What an entry holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contents {
    Nothing,
    /// A whole request, on which nobody has acted.
    Request,
    /// Nothing of use, but the request in its slot is unanswered.
    Begun,
    /// A reply, which the kernel may have had already.
    Reply,
}

/// See the module's description.
pub struct Entry {
    index: usize,
    record: &'static Record,
    /// How much of its huge pages may be in memory.
    pub resident_bytes: usize,
}

fn load(words: &[AtomicU64; 16]) -> [u64; 16] {
    words.each_ref().map(|word| word.load(Acquire))
}

fn map_records(file: &OwnedFd) -> io::Result<()> {
    rustix::fs::ftruncate(file, payloads::FILE_BYTES as u64)?;
    let (start, access) = (with_exposed_provenance_mut(ADDRESS), ProtFlags::READ | ProtFlags::WRITE);
    let flags = MapFlags::SHARED | MapFlags::FIXED_NOREPLACE;
    // SAFETY: the mapping replaces no other.
    unsafe { mmap(start, RECORDS_BYTES, access, flags, file, slots::FILE_BYTES as u64) }?.expose_provenance();
    Ok(())
}

pub(super) fn check_addresses(file: &OwnedFd) -> io::Result<()> {
    map_records(file)?;
    // SAFETY: nothing uses the new mapping.
    Ok(unsafe { munmap(with_exposed_provenance_mut(ADDRESS), RECORDS_BYTES) }?)
}

fn payloads() -> &'static Payloads {
    PAYLOADS.get().expect("the entries have been mapped")
}

/// A request that has kept the block in which it arrived.
struct KeptRequest {
    block: Block,
    start: usize,
    length: usize,
}

impl AsRef<[u8]> for KeptRequest {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the block is at its home, and nothing else uses it.
        unsafe {
            std::slice::from_raw_parts(
                with_exposed_provenance_mut(self.block.home() + self.start),
                self.length,
            )
        }
    }
}

impl Drop for KeptRequest {
    fn drop(&mut self) {
        payloads().give_back(self.block);
    }
}

impl Entry {
    /// Maps the entries for the rest of this process's life.
    pub fn map_all(file: &OwnedFd) -> io::Result<()> {
        let file = map_records(file).and_then(|()| file.try_clone())?;
        PAYLOADS.get_or_init(|| Payloads::new(file));
        Ok(())
    }

    /// For a serving process that starts. It keeps up to `max_spare_bytes` of the memory that writes give back.
    pub fn take_over_all(max_spare_bytes: usize) {
        Self::await_earlier_owners();
        let inherited = (0..SLOT_COUNT).map(Self::at).filter(|entry| entry.contents() != Contents::Nothing);
        payloads().take_over(&Vec::from_iter(inherited.map(|entry| entry.block().number)), max_spare_bytes);
    }

    /// Waits until no thread of a process that was killed can still receive a request into an entry.
    pub fn await_earlier_owners() {
        // The thread of a request that was begun may be stuck in the kernel, but it has no entry on offer.
        for entry in (0..SLOT_COUNT).map(Self::at) {
            let owner = &entry.record.owner;
            let [process, thread] = owner.each_ref().map(|number| number.load(Acquire));
            while thread != 0
                && entry.contents() != Contents::Begun
                && std::fs::exists(format!("/proc/{process}/task/{thread}")).unwrap_or(false)
            {
                std::thread::sleep(Duration::from_millis(1));
            }
            owner[1].store(0, Release);
        }
    }

    /// Drop it before another thread gets the slot.
    pub fn of(slot: &Slot) -> Self {
        Self::at(slot.index)
    }

    pub(in crate::fuse) fn at(index: usize) -> Self {
        Self { index, record: Record::at(index), resident_bytes: 0 }
    }

    pub fn contents(&self) -> Contents {
        match self.request_number() {
            0 => Contents::Nothing,
            request if request == self.record.answered.load(Acquire) => Contents::Reply,
            request if request == self.record.begun.load(Acquire) => Contents::Begun,
            _ => Contents::Request,
        }
    }

    pub fn queue(&self) -> usize {
        self.record.queue.load(Acquire) as usize
    }

    pub(super) fn request_number(&self) -> u64 {
        self.record.request.load(Acquire)
    }

    /// Call on the thread that is to offer the entry.
    pub fn adopt(&mut self, queue: usize) -> io::Result<()> {
        let path = std::fs::read_link("/proc/thread-self")?;
        let numbers = path.iter().filter_map(|name| name.to_str()?.parse().ok());
        self.record.owner.iter().zip(numbers).for_each(|(word, number)| word.store(number, Release));
        self.record.queue.store(queue as u32, Release);
        if self.contents() == Contents::Nothing {
            self.set_block(payloads().map_empty(self.address())?);
        } else {
            payloads().map(self.block().number, self.address())?;
            self.resident_bytes = MAX_DATA_BYTES;
        }
        // A page fault in the kernel's copy would fail the request if this process were being killed at that moment.
        // SAFETY: the memory is this entry's, and no request uses this byte yet.
        unsafe { with_exposed_provenance_mut::<u8>(self.payload() - 1).write_volatile(0) };
        Ok(())
    }

    fn block(&self) -> Block {
        Block { number: self.record.block.load(Acquire) as usize, resident_bytes: self.resident_bytes }
    }

    fn set_block(&mut self, block: Block) {
        self.record.block.store(block.number as u32, Release);
        self.resident_bytes = block.resident_bytes;
    }

    /// Lets the `request` that [`Self::begin`] has returned outlast its reply.
    ///
    /// # Safety
    ///
    /// Unless this returns `None`, `request` must not be used again.
    pub unsafe fn keep(&mut self, request: *const [u8]) -> Option<Bytes> {
        let (block, start) = (self.block(), request.addr() - self.address());
        self.set_block(payloads().exchange(block, self.address())?);
        Some(Bytes::from_owner(KeptRequest { block, start, length: request.len() }))
    }

    /// The header of the request that it holds.
    pub fn header(&self) -> InHeader {
        InHeader::read_from_prefix(load(&self.record.header).as_bytes()).expect("it fits").0
    }

    /// Returns its request as the device would have given it, with the start in `slot` too.
    ///
    /// # Safety
    ///
    /// The bytes must not be used after the entry has been committed, nor after any reply but a write's has been put into it.
    pub unsafe fn begin(&mut self, slot: &mut Slot) -> &'static [u8] {
        let (header, payload_bytes) = (self.header(), self.record.payload_bytes.load(Acquire) as usize);
        let (length, headers_bytes) = (header.length as usize, header.length as usize - payload_bytes);
        self.touch(payload_bytes);
        // SAFETY: the memory is this entry's.
        let bytes = unsafe {
            std::slice::from_raw_parts_mut(
                with_exposed_provenance_mut(self.payload() - headers_bytes),
                length,
            )
        };
        let (start, argument) = bytes[..headers_bytes].split_at_mut(size_of::<InHeader>());
        start.copy_from_slice(header.as_bytes());
        argument.copy_from_slice(&load(&self.record.first_argument).as_bytes()[..argument.len()]);
        slot.record(bytes);
        self.record.begun.store(self.request_number(), Release);
        bytes
    }

    /// Where a reply of this length will be.
    ///
    /// # Safety
    ///
    /// The request's bytes must be out of use, and these must not be used after the entry has been committed.
    pub unsafe fn reply_room(&mut self, length: usize) -> &'static mut [u8] {
        assert!(length <= MAX_DATA_BYTES);
        self.touch(length);
        // SAFETY: the memory is this entry's.
        unsafe { std::slice::from_raw_parts_mut(with_exposed_provenance_mut(self.payload()), length) }
    }

    pub fn put_reply(&mut self, answer: Result<&[&[u8]]>) {
        let filled = answer.unwrap_or_default().iter().fold(0, |filled, part| {
            if part.as_ptr().addr() != self.payload() {
                // SAFETY: whoever took the request has promised not to use it after the reply.
                (unsafe { self.reply_room(filled + part.len()) })[filled..].copy_from_slice(part);
            }
            filled + part.len()
        });
        let (error, unique) = (answer.err().map_or(0, |errno| -errno.raw_os_error()), self.request_number());
        let is_spoilt = self.record.header[1].load(Acquire) != unique;
        let length = (size_of::<OutHeader>() + filled) as i32;
        self.record.header[0]
            .store(zerocopy::transmute!([length, if is_spoilt { -libc::EIO } else { error }]), Release);
        if is_spoilt {
            self.record.header[1].store(unique, Release);
        }
        self.record.payload_bytes.store(filled as u32, Release);
        self.record.answered.store(unique, Release);
    }

    pub(super) fn forget_reply(&mut self) {
        if self.contents() == Contents::Reply {
            self.record.request.store(0, Release);
        }
    }

    /// Frees the huge pages that no request needs.
    pub fn shrink(&mut self) {
        let before = std::mem::take(&mut self.resident_bytes);
        if self.contents() != Contents::Nothing {
            self.touch(self.record.payload_bytes.load(Acquire) as usize);
        }
        if before > self.resident_bytes {
            payloads().discard(self.block().number, HUGE_PAGE_BYTES + self.resident_bytes..BLOCK_BYTES);
        }
    }

    /// For a request whose bytes have been copied.
    pub fn discard_payload(&mut self) {
        self.record.payload_bytes.store(0, Release);
        self.shrink();
    }

    /// Frees all of its payload.
    pub fn free(self) {
        payloads().free(self.block().number);
    }

    /// The kernel wants room for as many whole pages as a request can have, but uses no more than [`MAX_DATA_BYTES`].
    pub(super) fn parts(&self) -> [libc::iovec; 2] {
        let payload_bytes = wanted_pages() * rustix::param::page_size();
        [(ADDRESS + self.index * RECORD_BYTES, size_of::<Record>()), (self.payload(), payload_bytes)]
            .map(|(address, iov_len)| libc::iovec { iov_base: with_exposed_provenance_mut(address), iov_len })
    }

    fn touch(&mut self, payload_bytes: usize) {
        let in_huge_pages = (SKEW_BYTES + payload_bytes).saturating_sub(KEPT_BYTES);
        self.resident_bytes = self.resident_bytes.max(in_huge_pages.next_multiple_of(HUGE_PAGE_BYTES));
    }

    fn address(&self) -> usize {
        ADDRESS + RECORDS_BYTES + self.index * BLOCK_BYTES
    }

    fn payload(&self) -> usize {
        self.address() + HUGE_PAGE_BYTES - KEPT_BYTES + SKEW_BYTES
    }
}
