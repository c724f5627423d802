//! Finds out from its caller whether a write belongs at its offset or at the end of the file.
//!
//! The kernel turns a write with `RWF_APPEND` into one at its [cached size](super::sizes), with no mark on it. Nor does
//! it mark `RWF_NOAPPEND`. A write that may be an append is refused if the file has another size, unless the caller's own
//! request is found in `/proc` and shows which kind it is. So a failure here can cost a retry, but never data.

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
}

impl Received<'_> {
    /// `None` if the caller's request cannot be found. `caller_waits` says that the kernel keeps the calling thread until
    /// this write is answered.
    ///
    /// Any other caller may be in `execve` or `exit` by now, waiting for this very write with a lock that `/proc`
    /// needs. So the thread that must answer the write does not even ask for such a caller's system call itself.
    pub fn write_kind(self, inspections: &Inspections, caller_waits: bool) -> Option<WriteKind> {
        let Self { header, request, .. } = self;
        let may_look = caller_waits || caller::is_in_other_namespace(header.pid);
        let call = match may_look.then(|| caller::system_call_if_prompt(header.pid)) {
            Some(Poll::Ready(call)) => call?,
            _ => inspections.run(header, move || caller::system_call(header.pid))?,
        };
        if let SystemCall::Write(write) = call {
            if self.has_o_append() && write.flags & libc::RWF_NOAPPEND == 0 {
                return Some(WriteKind::Append);
            }
            // The usual case, which needs no copy of the bytes.
            let plain = move || {
                Some(
                    Received { header, request, bytes: &[] }
                        .classify_sync_write(&CallerMemory::new(header.pid), write),
                )
            };
            if !self.is_append(&write)
                && let found @ Some(_) = inspections.run(header, plain)?
            {
                return found;
            }
        }
        let bytes = self.bytes.to_vec();
        inspections.run(header, move || Received { header, request, bytes: &bytes }.find_in_memory(call))
    }

    /// The length of the caller's synchronous append, if that is more than this request holds.
    pub fn longer_append(self, inspections: &Inspections) -> Option<u64> {
        let Self { header, request, .. } = self;
        let length = inspections.run(header, move || {
            let SystemCall::Write(write) = caller::system_call(header.pid)? else { return Some(0) };
            let is_this_append = Received { header, request, bytes: &[] }.is_append(&write)
                && caller::position_in(header.pid, write.descriptor?, header.node).is_some();
            if is_this_append { CallerMemory::new(header.pid).length(&write) } else { Some(0) }
        });
        length.filter(|&length| length > request.size.into())
    }

    pub fn has_o_append(self) -> bool {
        self.request.flags & libc::O_APPEND != 0
    }

    fn is_append(self, write: &CallerWrite) -> bool {
        write.flags & libc::RWF_APPEND != 0 || (self.has_o_append() && write.flags & libc::RWF_NOAPPEND == 0)
    }

    fn find_in_memory(self, call: SystemCall) -> Option<WriteKind> {
        let memory = CallerMemory::new(self.header.pid);
        match call {
            SystemCall::Write(write) if let Some(write_kind) = self.classify_sync_write(&memory, write) => {
                Some(write_kind)
            }
            SystemCall::IoSubmit { list_address, count } => {
                self.classify_queued_write(&memory, &memory.submitted(list_address, count).ok()?)
            }
            _ => self.classify_queued_write(&memory, &memory.in_rings()?),
        }
    }

    /// The thread is in a synchronous write. This request may still be an asynchronous one that it made earlier.
    fn classify_sync_write(self, memory: &CallerMemory, write: CallerWrite) -> Option<WriteKind> {
        let thread = self.header.pid;
        let position = caller::position_in(thread, write.descriptor?, self.header.node)?;
        let length = memory.length(&write).filter(|_| !caller::is_io_uring_worker(thread))?;
        if self.is_append(&write) {
            // The kernel sends the parts of a long call one after the other.
            let fits = length > self.bytes.len() as u64 || memory.holds(&write, 0, self.bytes);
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
