//! Finds out from its caller whether a write belongs at its offset or at the end of the file.
//!
//! The kernel turns a write with `RWF_APPEND` into one at its [cached size](super::sizes), with no mark on it. Nor does
//! it mark `RWF_NOAPPEND`. A write that may be an append is refused if the file has another size, unless the caller's own
//! request is found in `/proc` and shows which kind it is. So a failure here can cost a retry, but never data.
//!
//! A write whose request is not found goes by its descriptor if it must be a synchronous one, as that of `sendfile` is. That
//! does not hold for an io_uring entry that has been reused: even with `O_APPEND`, it may have had `RWF_NOAPPEND`.

use std::io::IoSlice;
use std::sync::LazyLock;
use std::task::Poll;

use catena_client::WriteKind;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::refusals::Descriptor;
use crate::fuse::Inspections;
use crate::fuse::abi::{InHeader, TransferIn};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::{CallerMemory, CallerWrite};
use crate::split::steps::first_step;

/// How often to look for the call of a thread that must be waiting, and yet seems to compute.
const MAX_LOOKS: usize = 100;
/// Enough of a long request to tell which of the caller's writes it belongs to.
const SAMPLE_BYTES: usize = 4096;

/// Linux has had the flag since 6.9.
static KERNEL_HAS_NOAPPEND: LazyLock<bool> = LazyLock::new(|| {
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    let write = |file| pwritev2(file, &[IoSlice::new(&[0])], 0, flags);
    memfd_create("probe", MemfdFlags::CLOEXEC).and_then(write) != Err(Errno::OPNOTSUPP)
});

/// A write as the kernel sent it.
#[derive(Clone, Copy)]
pub struct Received<'request> {
    pub header: InHeader,
    pub request: TransferIn,
    pub bytes: &'request [u8],
    /// The kernel is sure to keep the calling thread until this write is answered.
    pub caller_waits: bool,
    /// The most pages of the caller's memory that one request holds.
    pub max_pages: usize,
}

impl Received<'_> {
    /// A caller that does not wait may be in `execve` or `exit` by now, waiting for this very write with a lock that `/proc`
    /// needs. So the thread that must answer the write does not even ask for such a caller's system call itself.
    pub fn write_kind(self, inspections: &Inspections) -> WriteKind {
        self.inspect(inspections).unwrap_or(WriteKind::Unknown)
    }

    fn inspect(self, inspections: &Inspections) -> Option<WriteKind> {
        let (Self { header, caller_waits, .. }, without_bytes) = (self, self.without_bytes());
        if self.descriptor() == Descriptor::OnlyAppends {
            return Some(WriteKind::Append);
        }
        let call = match caller_waits.then(|| caller::system_call_if_prompt(header.pid)) {
            Some(Poll::Ready(call)) if call != Some(SystemCall::Computing) => call?,
            _ => inspections.run(header, move || find_call(header.pid, caller_waits))?,
        };
        // The usual cases, which need no copy of the bytes.
        if let SystemCall::Write(write) = call {
            if !self.is_append(&write) {
                let plain = move || {
                    without_bytes.classify_sync_write(&CallerMemory::new(header.pid), write, caller_waits)
                };
                match inspections.run(header, move || Some(plain())) {
                    Some(None) => {}
                    found => return found.flatten(),
                }
            } else if self.has_o_append() && caller_waits && !caller::is_io_uring_worker(header.pid) {
                return Some(WriteKind::Append);
            }
        }
        let bytes = self.bytes.to_vec();
        let find = move || Received { bytes: &bytes, ..without_bytes }.find_in_memory(call, caller_waits);
        inspections.run(header, find)
    }

    fn without_bytes(self) -> Received<'static> {
        let Self { header, request, caller_waits, max_pages, .. } = self;
        Received { header, request, bytes: &[], caller_waits, max_pages }
    }

    pub fn has_o_append(self) -> bool {
        self.request.flags & libc::O_APPEND != 0
    }

    pub fn descriptor(self) -> Descriptor {
        match self.has_o_append() {
            false => Descriptor::Plain,
            true if *KERNEL_HAS_NOAPPEND => Descriptor::Appends,
            true => Descriptor::OnlyAppends,
        }
    }

    fn is_append(self, write: &CallerWrite) -> bool {
        write.flags & libc::RWF_APPEND != 0 || (self.has_o_append() && write.flags & libc::RWF_NOAPPEND == 0)
    }

    fn find_in_memory(self, call: SystemCall, caller_waits: bool) -> Option<WriteKind> {
        let memory = CallerMemory::new(self.header.pid);
        if let SystemCall::Write(write) = call
            && let found @ Some(_) = self.classify_sync_write(&memory, write, caller_waits)
        {
            return found;
        }
        let (thread, queue) = (self.header.pid, self.queue(&memory, call, caller_waits));
        (!caller::is_io_uring_worker(thread))
            .then(|| self.classify_unseen_call(&memory, call))
            .flatten()
            .or_else(|| self.classify_queued_write(&memory, &queue))
    }

    /// The asynchronous writes among which this request may be.
    fn queue(self, memory: &CallerMemory, call: SystemCall, caller_waits: bool) -> Vec<CallerWrite> {
        match call {
            _ if caller::is_io_uring_worker(self.header.pid) => memory.in_rings(),
            SystemCall::IoSubmit(call) => memory.submitted(call, true).ok(),
            // A ring's write with `O_DIRECT` needs no worker.
            _ if caller_waits || caller::waits_in_asynchronous_write(self.header.pid) => memory.in_rings(),
            // The request may come from an `io_submit` that has returned, and an old entry may name the same buffer. An
            // append's entry would fit at any offset.
            _ if memory.may_use_io_submit() => {
                memory.in_rings().map(|all| all.into_iter().filter(|write| !self.is_append(write)).collect())
            }
            _ => memory.in_rings(),
        }
        .unwrap_or_default()
    }

    /// For the synchronous writes that are not found: those of `sendfile` and `splice`, of a core dump,
    /// and those that come through another file system.
    ///
    /// A thread can make a ring's write on its way out of any call, and a ring need not show in its mappings. But only a
    /// write with `O_DIRECT` is made without a worker.
    fn classify_unseen_call(self, memory: &CallerMemory, call: SystemCall) -> Option<WriteKind> {
        let thread = self.header.pid;
        let is_append = match call {
            SystemCall::Write(write) => self.is_append(&write),
            SystemCall::Splice | SystemCall::Other if caller::may_await_answer(thread) => self.has_o_append(),
            _ => return None,
        };
        let is_synchronous = (self.caller_waits && caller::waits_in_synchronous_request(thread))
            || (self.request.flags & libc::O_DIRECT == 0 && !memory.may_use_io_submit());
        is_synchronous.then_some(if is_append { WriteKind::Append } else { WriteKind::Offset })
    }

    /// Whether this request is all of `write`, one of the parts into which the kernel splits it, or its first step.
    fn is_part_of(self, memory: &CallerMemory, write: &CallerWrite) -> bool {
        let sample = &self.bytes[..self.bytes.len().min(SAMPLE_BYTES)];
        let Ok(segments) = memory.segments(write.source) else { return false };
        segments
            .requests(self.max_pages)
            .into_iter()
            .chain(first_step(self.request.offset, segments.length()))
            .any(|part| {
                part.end - part.start == self.bytes.len() as u64
                    && [sample, self.bytes].into_iter().all(|bytes| memory.holds(write, part.start, bytes))
            })
    }

    /// The thread is in a synchronous write. Unless `caller_waits`, this request may still be an asynchronous one that it
    /// made earlier.
    fn classify_sync_write(
        self,
        memory: &CallerMemory,
        write: CallerWrite,
        caller_waits: bool,
    ) -> Option<WriteKind> {
        let thread = self.header.pid;
        let position = caller::position_in(thread, write.descriptor?, self.header.node)?;
        let length = memory.length(&write).filter(|_| !caller::is_io_uring_worker(thread))?;
        if self.is_append(&write) {
            let fits = (caller_waits && length > self.bytes.len() as u64) || self.is_part_of(memory, &write);
            return fits.then_some(WriteKind::Append);
        }
        let skipped = self.request.offset.checked_sub(write.offset.unwrap_or(position))?;
        (skipped < length).then_some(WriteKind::Offset)
    }

    /// A ring's entry can outlast its write or be reused before it, so only one with the very same bytes counts.
    fn classify_queued_write(self, memory: &CallerMemory, queue: &[CallerWrite]) -> Option<WriteKind> {
        let fits = |write: &CallerWrite| {
            let has_bytes = match write.offset {
                Some(start) if !self.is_append(write) => {
                    let skipped = self.request.offset.checked_sub(start);
                    skipped.is_some_and(|skipped| memory.holds(write, skipped, self.bytes))
                }
                _ => self.is_part_of(memory, write),
            };
            has_bytes && memory.is_to(write, self.header.node)
        };
        let any_fits = |appends| queue.iter().any(|write| self.is_append(write) == appends && fits(write));
        match (any_fits(true), any_fits(false)) {
            (true, false) => Some(WriteKind::Append),
            (false, true) => Some(WriteKind::Offset),
            _ => None,
        }
    }
}

/// As [`caller::system_call`]. A thread that can only be on its way to sleep gets more time.
fn find_call(thread: u32, caller_waits: bool) -> Option<SystemCall> {
    let must_sleep = || caller_waits || !CallerMemory::new(thread).may_have_asynchronous_writes();
    let mut looks = (0..MAX_LOOKS).map(|_| caller::system_call(thread));
    let computing = Some(SystemCall::Computing);
    looks.find(|&call| call != computing || !must_sleep()).unwrap_or(computing)
}
