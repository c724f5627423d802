//! Finds the call that a request is a part of, and copies from that call's buffers.
//!
//! Only the arguments of a system call in progress are used. An io_uring entry may describe another call by now, and
//! writing ahead from it could store bytes that nobody wrote.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use catena_types::xxh3::xxh3_64;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::{MAX_WAIT_FOR_CALLER, Part, PartLimits, SplitCalls};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::{CallerMemory, CallerWrite, Source};
use crate::fuse::segments::Segments;
use crate::fuse::{Inspections, ThreadState, is_linux_at_least, with_deadline};

/// Enough of a write's bytes to confirm which call it belongs to.
pub const SAMPLE_BYTES: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Tells a call from the same thread's other calls.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId(u64);

/// What a look at a request's caller has shown.
pub enum Seen {
    /// The request is its whole call, or the call cannot be seen.
    Whole,
    Waiting(WaitingCall),
    /// The request may be asynchronous, and the kernel has queued any further parts.
    Submitted,
    /// The same, but the caller is waiting for room in that queue.
    QueueFull,
    /// The same, but the caller is waiting for the next part's pages. A look ends with this only when its time is up.
    Pinning,
}

/// A synchronous call that has several parts.
#[derive(Clone)]
pub struct WaitingCall {
    pub id: CallId,
    /// Its offsets in the file, as the kernel has them.
    pub bytes: Range<u64>,
    pub is_append: bool,
    segments: Arc<Segments>,
}

impl WaitingCall {
    /// Copies what the call's buffers hold for `offset` and after. The count is short where the kernel would meet a bad
    /// address. This waits for the caller's pages, so call it only in an inspection.
    pub fn copy(&self, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.segments.copy(offset - self.bytes.start, into)
    }
}

impl SplitCalls {
    /// `sample` begins a write's bytes. `caller_waits` says that the kernel is sure to keep the caller until the answer.
    pub fn look(
        &self,
        inspections: &Inspections,
        part: Part,
        sample: &[u8],
        caller_waits: bool,
    ) -> Result<Seen> {
        let (thread, limits) = (part.header.pid, self.limits);
        if part.is_write() && part.has_o_append() && limits.is_full(part.transfer.size) {
            refuse_split_ring_append(inspections, part, sample)?;
        }
        if !caller_waits
            && !is_synchronous(&part)
            && !limits.is_full(part.transfer.size)
            && self.busy_threads.lock().contains(&thread)
            && is_runnable(thread)
        {
            // Finding that out again would delay each of its short requests by 20 ms.
            return Ok(Seen::Submitted);
        }
        // Any other request may be a part of an earlier, asynchronous call of its thread.
        if (is_synchronous(&part) || !limits.gathers(&part))
            && self.glance(&part, |call| limits.may_split(call, &part)) == Some(false)
        {
            return Ok(Seen::Whole);
        }
        let (began, sample) = (Instant::now(), Arc::<[u8]>::from(sample));
        loop {
            let (sample, may_wait) = (sample.clone(), began.elapsed() < MAX_WAIT_FOR_CALLER);
            match inspections.run(part.header, move || inspect(&part, &sample, limits, caller_waits)) {
                Some((_, Seen::Pinning)) if may_wait => {}
                Some((call, seen)) => {
                    self.note_activity(thread, call);
                    return Ok(seen);
                }
                // It may be in `execve`, where it cannot be inspected until this request has been answered.
                None if !may_be_waiting(thread) => {
                    return Ok(Seen::Submitted);
                }
                None if may_wait => {}
                None => break,
            }
            std::thread::sleep(POLL_INTERVAL.max(began.elapsed() / 20));
        }
        tracing::warn!(
            thread,
            "a call fails with EIO, because it may be split and its caller cannot be inspected"
        );
        Err(Errno::IO)
    }

    /// Whether the request's caller is still in that call. `None` if it cannot be inspected.
    pub fn is_in_call(&self, inspections: &Inspections, part: &Part, id: CallId) -> Option<bool> {
        let thread = part.header.pid;
        let is_it = move |call| identify(thread, call) == id;
        self.glance(part, is_it)
            .or_else(|| inspections.run(part.header, move || await_sleep(thread, || true).map(is_it)))
    }

    /// Judges the caller's system call on this thread, if that is safe and the caller soon sleeps.
    fn glance(&self, part: &Part, judge: impl FnOnce(SystemCall) -> bool) -> Option<bool> {
        let look = || match caller::system_call_if_prompt(part.header.pid) {
            Poll::Ready(Some(call)) if call != SystemCall::Computing => Some(judge(call)),
            _ => None,
        };
        if is_synchronous(part) {
            look()
        } else if part.is_write() {
            None
        } else {
            self.glances.run(part.header, look)?
        }
    }

    fn note_activity(&self, thread: u32, call: SystemCall) {
        const MAX_BUSY_THREADS: usize = 4096;
        let mut busy = self.busy_threads.lock();
        match call {
            SystemCall::Computing if busy.len() == MAX_BUSY_THREADS => busy.clear(),
            SystemCall::Computing => _ = busy.insert(thread),
            SystemCall::Read { .. } | SystemCall::Write(_) => _ = busy.remove(&thread),
            _ => {}
        }
    }
}

/// An io_uring worker of an older kernel sends each part only after the answer to the one before. Its entry is too uncertain
/// to write ahead from, but it is reason enough to refuse a record that other hosts' appends could break.
fn refuse_split_ring_append(inspections: &Inspections, part: Part, sample: &[u8]) -> Result<()> {
    let (thread, sample) = (part.header.pid, sample.to_vec());
    let is_split = move || {
        caller::is_io_uring_worker(thread).then(|| await_sleep(thread, || true))?;
        let memory = caller::waits_in_synchronous_request(thread).then(|| CallerMemory::new(thread))?;
        let fits =
            |write: &CallerWrite| memory.is_to(write, part.header.node) && memory.holds(write, 0, &sample);
        let lengths = memory.in_rings()?.into_iter().filter(fits).filter_map(|write| memory.length(&write));
        Some(lengths.filter(|&length| length >= part.transfer.size.into()).min()? > part.transfer.size.into())
    };
    if inspections.run(part.header, is_split) == Some(true) { Err(Errno::MSGSIZE) } else { Ok(()) }
}

fn is_runnable(thread: u32) -> bool {
    ThreadState::of(format!("/proc/{thread}").as_ref()) == ThreadState::Runnable
}

/// For a thread that could not be inspected. It may enter `execve` during this look, and so make the last step wait.
fn may_be_waiting(thread: u32) -> bool {
    !caller::is_between_programs(thread)
        && (is_runnable(thread) || with_deadline(move || caller::may_await_answer(thread)) != Some(false))
}

/// Such a request's caller cannot be in `execve`, so its system call can be read without an inspection's thread. Older
/// kernels make a request asynchronous only with `O_DIRECT`.
pub fn is_synchronous(part: &Part) -> bool {
    static NEEDS_O_DIRECT: LazyLock<bool> = LazyLock::new(|| !is_linux_at_least((6, 13)));
    *NEEDS_O_DIRECT && part.transfer.flags & libc::O_DIRECT == 0
}

impl PartLimits {
    /// Judges a synchronous request by its call's arguments alone.
    fn may_split(self, call: SystemCall, part: &Part) -> bool {
        let size = u64::from(part.transfer.size);
        match arguments_of(call).map(|arguments| arguments.source) {
            Some(Source::Buffer { length, .. }) => length > size,
            Some(Source::Vector { count, .. }) => {
                count.saturating_mul(2).saturating_add(size / self.page.bytes() as u64)
                    >= self.max_pages as u64
            }
            None => matches!(call, SystemCall::IoSubmit { .. }) && is_synchronous(part),
        }
    }
}

fn arguments_of(call: SystemCall) -> Option<CallerWrite> {
    match call {
        SystemCall::Write(write) => Some(write),
        SystemCall::Read { descriptor, offset, buffer } => {
            Some(CallerWrite { descriptor: Some(descriptor), offset, flags: 0, source: buffer })
        }
        _ => None,
    }
}

/// A thread that seems to compute can be one whose processor was taken from the machine on its way to sleep.
fn await_sleep(thread: u32, must_sleep: impl Fn() -> bool) -> Option<SystemCall> {
    const MAX_LOOKS: usize = 100;
    let mut looks = (0..MAX_LOOKS).map(|_| caller::system_call(thread));
    looks
        .find(|&call| call != Some(SystemCall::Computing) || !must_sleep())
        .unwrap_or(Some(SystemCall::Computing))
}

fn inspect(part: &Part, sample: &[u8], limits: PartLimits, caller_waits: bool) -> Option<(SystemCall, Seen)> {
    let (thread, memory) = (part.header.pid, CallerMemory::new(part.header.pid));
    let call = await_sleep(thread, || caller_waits || !memory.may_have_asynchronous_writes())?;
    if matches!(call, SystemCall::IoSubmit { .. } | SystemCall::OnRing)
        && !is_synchronous(part)
        && let Some(seen) = unfinished_submission(part, caller_waits)
    {
        return Some((call, seen));
    }
    let candidates = match call {
        SystemCall::IoSubmit { list_address, count } if is_synchronous(part) => {
            memory.submitted_transfers(list_address, count, part.is_write()).unwrap_or_default()
        }
        SystemCall::Write(_) if !part.is_write() => Vec::new(),
        SystemCall::Read { .. } if part.is_write() => Vec::new(),
        _ => Vec::from_iter(arguments_of(call)),
    };
    let fitting = Vec::from_iter(candidates.iter().filter_map(|it| fit(part, sample, it, &memory, limits)));
    let seen = match <[_; 1]>::try_from(fitting) {
        Ok([(bytes, ..)]) if bytes == part.bytes() => Seen::Whole,
        Ok([(bytes, is_append, segments)]) if !caller::is_io_uring_worker(thread) => {
            Seen::Waiting(WaitingCall {
                id: identify(thread, call),
                bytes,
                is_append,
                segments: Arc::new(segments),
            })
        }
        _ if is_synchronous(part) => Seen::Whole,
        _ => Seen::Submitted,
    };
    Some((call, seen))
}

/// For a thread in a call that submits requests: what it waits for, if that can come between two parts.
fn unfinished_submission(part: &Part, caller_waits: bool) -> Option<Seen> {
    let function = || std::fs::read_to_string(format!("/proc/{}/wchan", part.header.pid)).unwrap_or_default();
    let first = function();
    let waits_in = |words: &[&str]| words.iter().any(|word| first.contains(word));
    // The function is "0" for a thread that has woken, but also if the kernel hides it.
    let has_woken = first == "0" && (is_runnable(part.header.pid) || function() != "0");
    let is_pinning = has_woken
        || waits_in(&["folio", "page", "userfault"])
        || (part.transfer.flags & libc::O_DIRECT != 0 && waits_in(&["request_wait_answer"]))
        || (caller_waits && waits_in(&["rwsem", "gup"]));
    if waits_in(&["fuse_get_req"]) { Some(Seen::QueueFull) } else { is_pinning.then_some(Seen::Pinning) }
}

/// If the kernel would make exactly this request for `call`: the call's offsets, whether it appends, and its buffers.
fn fit(
    part: &Part,
    sample: &[u8],
    call: &CallerWrite,
    memory: &CallerMemory,
    limits: PartLimits,
) -> Option<(Range<u64>, bool, Segments)> {
    let position = caller::position_in(part.header.pid, call.descriptor?, part.header.node)?;
    let is_append = part.is_write()
        && (call.flags & libc::RWF_APPEND != 0
            || (part.has_o_append() && call.flags & libc::RWF_NOAPPEND == 0));
    let start = if is_append { part.transfer.offset } else { call.offset.unwrap_or(position) };
    let in_call = part.bytes().start.checked_sub(start)?..part.bytes().end - start;
    let mut segments = memory.segments(call.source).ok()?;
    if part.is_write() && in_call.end < segments.length() {
        segments.truncate(max_file_bytes(part.header.pid)?.saturating_sub(start));
    }
    let requests = segments.requests(limits.max_pages);
    let fits =
        requests.contains(&in_call) && (requests.len() == 1 || memory.holds(call, in_call.start, sample));
    fits.then(|| (start..start.saturating_add(segments.length()), is_append, segments))
}

/// The kernel ends a write at its caller's `RLIMIT_FSIZE`.
fn max_file_bytes(thread: u32) -> Option<u64> {
    let limits = std::fs::read_to_string(format!("/proc/{thread}/limits")).ok()?;
    Some(limits.split_once("Max file size")?.1.split_whitespace().next()?.parse().unwrap_or(u64::MAX))
}

/// The thread's count of finished reads and writes tells a call from a repetition with the same arguments.
fn identify(thread: u32, call: SystemCall) -> CallId {
    let counters = std::fs::read_to_string(format!("/proc/{thread}/task/{thread}/io")).unwrap_or_default();
    let counts =
        counters.lines().filter_map(|line| line.strip_prefix("sysc")?.split_once(' ')?.1.parse::<u64>().ok());
    let [address, length] = match (call, arguments_of(call).map(|arguments| arguments.source)) {
        (_, Some(Source::Buffer { address, length: count } | Source::Vector { address, count }))
        | (SystemCall::IoSubmit { list_address: address, count }, _) => [address, count],
        _ => [0, 0],
    };
    let offset = arguments_of(call).and_then(|arguments| arguments.offset).unwrap_or(u64::MAX);
    CallId(xxh3_64([address, length, offset, counts.sum()].as_bytes()))
}
