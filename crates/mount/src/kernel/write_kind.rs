//! Finds out from its caller whether a write belongs at its offset or at the end of the file.
//!
//! The kernel turns a write with `RWF_APPEND` into one at its [cached size](super::sizes), with no mark on it. Nor does
//! it mark `RWF_NOAPPEND`. A write that may be an append is refused if the file has another size, unless the caller's own
//! request is found in `/proc` and shows which kind it is. So a failure here can cost a retry, but never data.
//!
//! On a descriptor with `O_APPEND`, a write whose request is not found is taken for an append, unless there is a sign of
//! `RWF_NOAPPEND`. One sign is that its caller does not wait: the kernel makes every write that extends a file synchronous.
//! Another is an offset that the kernel's size had passed before the caller can have got the inode lock.

use std::task::Poll;

use catena_client::WriteKind;

use crate::fuse::Inspections;
use crate::fuse::abi::{InHeader, TransferIn};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::{CallerMemory, CallerWrite};

/// A write as the kernel sent it.
#[derive(Clone, Copy)]
pub struct Received<'request> {
    pub header: InHeader,
    pub request: TransferIn,
    pub bytes: &'request [u8],
    /// The kernel may have split the caller's write after this request.
    pub may_go_on: bool,
}

impl Received<'_> {
    /// `None` if the caller's request cannot be found, and [`WriteKind::Unknown`] if besides it may have `RWF_NOAPPEND`.
    /// `caller_waits` says that the kernel keeps the calling thread until this write is answered.
    ///
    /// Any other caller may be in `execve` or `exit` by now, waiting for this very write with a lock that `/proc`
    /// needs. So the thread that must answer the write does not even ask for such a caller's system call itself.
    pub fn write_kind(self, inspections: &Inspections, caller_waits: bool) -> Option<WriteKind> {
        let (Self { header, .. }, without_bytes) = (self, self.without_bytes());
        let may_look = caller_waits || caller::is_in_other_namespace(header.pid);
        let call = match may_look.then(|| caller::system_call_if_prompt(header.pid)) {
            Some(Poll::Ready(call)) => call,
            _ => inspections.run(header, move || caller::system_call(header.pid)),
        };
        let in_doubt = |is_so: bool| (is_so && self.has_o_append()).then_some(WriteKind::Unknown);
        let Some(call) = call else { return in_doubt(caller::is_gone(header.pid)) };
        // The usual cases, which need no copy of the bytes.
        if let SystemCall::Write(write) = call {
            if !self.is_append(&write) {
                let plain = move || {
                    without_bytes.classify_sync_write(&CallerMemory::new(header.pid), write, caller_waits)
                };
                match inspections.run(header, move || Some(plain())) {
                    Some(None) => {}
                    found => return found.flatten().or(in_doubt(true)),
                }
            } else if self.has_o_append() && caller_waits && !caller::is_io_uring_worker(header.pid) {
                return Some(WriteKind::Append);
            }
        }
        let bytes = self.bytes.to_vec();
        let find =
            move || Some(Received { bytes: &bytes, ..without_bytes }.find_in_memory(call, caller_waits));
        inspections
            .run(header, find)
            .unwrap_or(in_doubt(matches!(call, SystemCall::Write(write) if !self.is_append(&write))))
    }

    fn without_bytes(self) -> Received<'static> {
        Received { header: self.header, request: self.request, bytes: &[], may_go_on: self.may_go_on }
    }

    /// The length of the caller's synchronous append, or 0 if it is in another call. `None` if it cannot be inspected.
    pub fn append_length(self, inspections: &Inspections) -> Option<u64> {
        let (header, without_bytes) = (self.header, self.without_bytes());
        if caller::is_in_other_namespace(header.pid) {
            return None;
        }
        inspections.run(header, move || {
            let SystemCall::Write(write) = caller::system_call(header.pid)? else { return Some(0) };
            let is_this_append = without_bytes.is_append(&write)
                && caller::position_in(header.pid, write.descriptor?, header.node).is_some();
            if is_this_append { CallerMemory::new(header.pid).length(&write) } else { Some(0) }
        })
    }

    pub fn has_o_append(self) -> bool {
        self.request.flags & libc::O_APPEND != 0
    }

    fn is_append(self, write: &CallerWrite) -> bool {
        write.flags & libc::RWF_APPEND != 0 || (self.has_o_append() && write.flags & libc::RWF_NOAPPEND == 0)
    }

    fn find_in_memory(self, call: SystemCall, caller_waits: bool) -> Option<WriteKind> {
        let memory = CallerMemory::new(self.header.pid);
        let queue = match call {
            SystemCall::Write(write)
                if let found @ Some(_) = self.classify_sync_write(&memory, write, caller_waits) =>
            {
                return found;
            }
            SystemCall::IoSubmit { list_address, count } => memory.submitted(list_address, count).ok(),
            _ => memory.in_rings(),
        };
        self.classify_queued_write(&memory, queue.as_deref().unwrap_or_default()).or_else(|| {
            let is_in_doubt = self.has_o_append()
                && (self.shows_noappend(&memory, call, queue.as_deref().unwrap_or_default())
                    || !caller_waits && self.was_left_to_finish(&memory, call, queue.as_deref()));
            is_in_doubt.then_some(WriteKind::Unknown)
        })
    }

    /// Whether the caller uses `RWF_NOAPPEND` on this file.
    fn shows_noappend(self, memory: &CallerMemory, call: SystemCall, queue: &[CallerWrite]) -> bool {
        let is_noappend = |write: &CallerWrite| write.flags & libc::RWF_NOAPPEND != 0;
        matches!(call, SystemCall::Write(write) if is_noappend(&write))
            || queue.iter().any(|write| is_noappend(write) && memory.is_to(write, self.header.node))
    }

    /// For a write that has not been found: whether its thread has submitted it, and gone on to something else.
    fn was_left_to_finish(
        self,
        memory: &CallerMemory,
        call: SystemCall,
        queue: Option<&[CallerWrite]>,
    ) -> bool {
        // The parts of a long append are not found, and nor is a write whose entry in a ring has been reused.
        let may_wait = match (call, queue) {
            (SystemCall::IoSubmit { .. }, Some(writes)) => writes.iter().any(|write| {
                memory.length(write).is_some_and(|length| self.may_be_part(memory, write, length))
                    && memory.is_to(write, self.header.node)
            }),
            (_, Some(_)) => caller::may_await_answer(self.header.pid),
            _ => false,
        };
        // Nor is a synchronous write of a 32-bit process, or one through another file system.
        !may_wait && (call == SystemCall::IoDestroy || memory.may_have_asynchronous_writes())
    }

    /// Whether this request can be all or part of `write`, which has `length` bytes.
    fn may_be_part(self, memory: &CallerMemory, write: &CallerWrite, length: u64) -> bool {
        let Some(others) = length.checked_sub(self.bytes.len() as u64) else { return false };
        (self.may_go_on && others > 0)
            || [0, others].into_iter().any(|it| memory.holds(write, it, self.bytes))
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
            // The kernel sends the parts of a long call one after the other.
            let fits = (caller_waits && length > self.bytes.len() as u64)
                || self.may_be_part(memory, &write, length);
            return fits.then_some(WriteKind::Append);
        }
        let skipped = self.request.offset.checked_sub(write.offset.unwrap_or(position))?;
        (skipped < length).then_some(WriteKind::Offset)
    }

    /// A ring's entry can outlast its write or be reused before it, so only one with the very same bytes counts. The
    /// parts of a long append come in any order, so none of them can be put at the end.
    fn classify_queued_write(self, memory: &CallerMemory, queue: &[CallerWrite]) -> Option<WriteKind> {
        let fits = |write: &CallerWrite| {
            let skipped = match write.offset {
                Some(start) if !self.is_append(write) => self.request.offset.checked_sub(start),
                _ => (memory.length(write) == Some(self.bytes.len() as u64)).then_some(0),
            };
            skipped.is_some_and(|skipped| memory.holds(write, skipped, self.bytes))
                && memory.is_to(write, self.header.node)
        };
        let any_fits = |appends| queue.iter().any(|write| self.is_append(write) == appends && fits(write));
        match (any_fits(true), any_fits(false)) {
            (true, false) => Some(WriteKind::Append),
            (false, true) => Some(WriteKind::Offset),
            _ => None,
        }
    }
}
