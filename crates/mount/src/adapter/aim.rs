//! Whether a write belongs at its offset or at the end of the file.
//!
//! The kernel turns a write with `RWF_APPEND` into one at the size that it last saw, with no mark on it. Nor does it
//! mark `RWF_NOAPPEND`. Only the caller's own words tell. An append grows the file as the kernel knows it, and such a
//! write keeps its thread waiting, even an asynchronous one. So the arguments of `pwritev2` and `io_submit` are there to
//! be read. The answer is "unknown" if a ring's entry has been written over, or if the thread may have been let go
//! because its offset was [overtaken](super::sizes).

use catena_client::{Handle, InodeId, Meaning};

use super::Adapter;
use super::sizes::Sizes;
use crate::fuse::abi::{InHeader, TransferIn};
use crate::fuse::asked::{AskedWrite, CallerMemory};
use crate::fuse::caller::{self, SystemCall};

/// A write as the kernel sent it.
#[derive(Clone, Copy)]
pub struct Received<'request> {
    pub node: u64,
    pub header: InHeader,
    pub request: TransferIn,
    pub bytes: &'request [u8],
    pub is_overtaken: bool,
}

impl Adapter {
    pub(super) fn meaning(&self, write: Received) -> Meaning {
        let meaning = self.look_into(write);
        if meaning != Meaning::Unknown && write.request.flags & libc::O_APPEND == 0 {
            self.note_habit(
                InodeId(write.header.node),
                Handle(write.request.handle),
                meaning == Meaning::Append,
            );
        }
        meaning
    }

    fn look_into(&self, write: Received) -> Meaning {
        let (thread, is_appender) = (write.header.pid, write.request.flags & libc::O_APPEND != 0);
        let by_default = if is_appender { Meaning::Append } else { Meaning::Offset };
        let Some(call) = caller::system_call(thread) else { return by_default };
        if let SystemCall::Write(asked) = &call
            && self.is_contradicted(write, asked, is_appender)
        {
            return if is_appender { Meaning::Offset } else { Meaning::Append };
        }
        if !is_appender && self.may_be_let_go(write) {
            return let_go(write, call).unwrap_or(Meaning::Unknown);
        }
        let sizes = self.files.sizes(write.node);
        if is_appender || !sizes.may_have_reached(write.request.offset) {
            return by_default;
        }
        let (memory, unexplained) = (|| CallerMemory::open(thread).ok(), unexplained(write, sizes));
        let in_rings = |unexplained| {
            memory().and_then(|memory| Some(judge(write, &memory, &memory.in_rings()?, unexplained)))
        };
        match call {
            SystemCall::IoSubmit { list_address, count } => memory()
                .and_then(|memory| submitted(write, &memory, list_address, count))
                .unwrap_or(unexplained),
            _ if call == SystemCall::IoUringEnter || caller::works_for_ring(thread) => {
                in_rings(unexplained).unwrap_or(unexplained)
            }
            // A ring may also send a direct write from its own thread, on the way out of any other call.
            _ if write.request.flags & libc::O_DIRECT == 0 || unexplained == Meaning::Offset => by_default,
            SystemCall::Write(asked) if is_to(write.header, &asked) => by_default,
            // More likely it is left over from `io_submit`, in a process that happens to have a ring.
            _ if self.has_appended(InodeId(write.header.node), Handle(write.request.handle))
                == Some(false) =>
            {
                in_rings(by_default).unwrap_or(by_default)
            }
            _ => in_rings(unexplained).unwrap_or(by_default),
        }
    }

    /// A handle that has only ever made plain writes is believed, or hosts that extend a file and rewrite it would be refused.
    fn may_be_let_go(&self, Received { header, request, is_overtaken, .. }: Received) -> bool {
        let has_appended = || self.has_appended(InodeId(header.node), Handle(request.handle));
        is_overtaken && has_appended().unwrap_or(request.flags & libc::O_DIRECT != 0)
    }

    /// Whether the write is part of the call that its thread is in, and that has a flag against the descriptor's.
    fn is_contradicted(&self, write: Received, asked: &AskedWrite, is_appender: bool) -> bool {
        let (Received { header, request, .. }, thread) = (write, write.header.pid);
        let contrary = if is_appender { libc::RWF_NOAPPEND } else { libc::RWF_APPEND };
        if asked.flags & contrary == 0 || caller::works_for_ring(thread) || !is_to(header, asked) {
            return false;
        }
        // The request may be an asynchronous one, from before its thread began this call.
        let begins = CallerMemory::open(thread).and_then(|memory| memory.begins_with(asked, write.bytes));
        self.belongs_to_call(InodeId(header.node), request, begins.unwrap_or(true))
    }
}

fn is_to(header: InHeader, asked: &AskedWrite) -> bool {
    asked.descriptor.is_some_and(|descriptor| caller::is_open_on(header.pid, descriptor, header.node))
}

/// What to make of a write when nothing that its caller asked for fits it.
fn unexplained(write: Received, sizes: Sizes) -> Meaning {
    if sizes.may_have_been(write.request.offset) { Meaning::Unknown } else { Meaning::Offset }
}

/// The thread may be in any call by now, so only a write that fits says anything.
fn let_go(write: Received, call: SystemCall) -> Option<Meaning> {
    let memory = CallerMemory::open(write.header.pid).ok()?;
    let asked = match call {
        SystemCall::Write(asked)
            if is_to(write.header, &asked) && memory.begins_with(&asked, write.bytes).ok()? =>
        {
            return Some(Meaning::Offset);
        }
        SystemCall::IoSubmit { list_address, count } => memory.submitted(list_address, count).ok()?,
        _ => memory.in_rings()?,
    };
    Some(judge(write, &memory, &asked, Meaning::Unknown))
}

/// An append would be among these. Any other write may be left over from an earlier call.
fn submitted(write: Received, memory: &CallerMemory, list_address: u64, count: u64) -> Option<Meaning> {
    let asked = memory.submitted(list_address, count).ok()?;
    Some(judge(write, memory, &asked, Meaning::Offset))
}

fn judge(write: Received, memory: &CallerMemory, asked: &[AskedWrite], unexplained: Meaning) -> Meaning {
    let (offset, length) = (write.request.offset, write.bytes.len() as u64);
    let is_here = |asked| memory.is_to(asked, write.header.node);
    let is_same = |asked| {
        memory.length(asked) == Some(length) && memory.begins_with(asked, write.bytes).unwrap_or(false)
    };
    let covers = |asked: &AskedWrite, start| {
        start == offset
            || (start < offset && memory.length(asked).is_some_and(|length| offset - start < length))
    };
    let (mut appends, mut others) =
        (asked.iter().filter(|asked| is_append(asked)), asked.iter().filter(|asked| !is_append(asked)));
    let fits_other = others.any(|asked| {
        asked.offset.map_or_else(|| is_same(asked), |start| covers(asked, start)) && is_here(asked)
    });
    match (appends.clone().any(|asked| is_same(asked) && is_here(asked)), fits_other) {
        (true, false) => Meaning::Append,
        (false, true) => Meaning::Offset,
        (true, true) => Meaning::Unknown,
        // The pieces of an append that the kernel has cut up come in any order, so none can be put at the end.
        _ if appends.any(|asked| memory.length(asked) > Some(length) && is_here(asked)) => Meaning::Unknown,
        (false, false) => unexplained,
    }
}

fn is_append(asked: &AskedWrite) -> bool {
    asked.flags & libc::RWF_APPEND != 0
}
