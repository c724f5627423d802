//! Finds the call that a request is a part of, and copies from that call's buffers.
//!
//! Only the arguments of a system call in progress are used. An io_uring entry may describe another call by now, and
//! writing ahead from it could store bytes that nobody wrote.

use std::cell::LazyCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use catena_types::xxh3::xxh3_64;
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::submission::{Activity, Submission};
use super::{MAX_WAIT_FOR_CALLER, Part, PartLimits, SplitCalls};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::{CallerMemory, CallerWrite, Source};
use crate::fuse::segments::Segments;
use crate::fuse::{Inspections, is_linux_at_least, open_proc, with_deadline};

/// Enough of a write's bytes to confirm which call it belongs to.
pub const SAMPLE_BYTES: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Tells a call from the same thread's other calls.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId(u64);

/// What a look at a request's caller has shown.
pub enum Seen {
    /// The request is its whole call.
    Whole,
    Waiting(WaitingCall),
    NotFound(Submission),
}

/// What is known of a request before the look. The default is for a read.
#[derive(Clone, Default)]
pub struct Hints {
    /// The first bytes of a write.
    pub sample: Arc<[u8]>,
    /// The kernel is sure to keep the caller until the answer.
    pub caller_waits: bool,
    pub may_be_append: bool,
}

/// A synchronous call that has several parts.
#[derive(Clone)]
pub struct WaitingCall {
    pub id: CallId,
    /// Its offsets in the file, as the kernel has them.
    pub bytes: Range<u64>,
    pub is_append: bool,
    /// Its one buffer's address is in a register. A vector is in memory, where the program may alter it during the call.
    pub has_fixed_buffer: bool,
    segments: Arc<Segments>,
}

impl WaitingCall {
    /// Copies what the call's buffers hold for `offset` and after. The count is short where the kernel would meet a bad
    /// address. This waits for the caller's pages, so call it only in an inspection.
    pub fn copy(&self, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.segments.copy(offset - self.bytes.start, into)
    }

    /// It changes if the program alters the call's vector, of which the kernel has its own copy.
    pub fn digest_of_buffers(&self) -> u64 {
        self.segments.digest()
    }

    /// Replaces what a read's buffers hold for `offset` and after. Call it only in an inspection.
    pub fn replace(&self, memory: &File, offset: u64, bytes: &[u8]) -> Option<()> {
        self.segments.replace(memory, offset - self.bytes.start, bytes).ok()
    }
}

impl SplitCalls {
    pub fn look(&self, inspections: &Inspections, part: Part, hints: &Hints) -> Seen {
        let limits = self.limits;
        if !hints.caller_waits && !limits.is_full(part.transfer.size) && self.is_busy(&part) {
            return Seen::NotFound(Submission::Busy);
        }
        // Any other request may be a part of an earlier, asynchronous call of its thread.
        if (is_synchronous(&part) || !limits.gathers(&part))
            && let Some(Some(seen)) = self.glance(&part, |call| limits.judge(call, &part, hints))
        {
            return seen;
        }
        if !part.is_write()
            && !is_synchronous(&part)
            && !limits.is_long(part.transfer.size)
            && let Some(Some(seen)) = self.glance(&part, |call| limits.judge_short_read(call, &part))
        {
            return seen;
        }
        self.inspect_patiently(inspections, part, hints)
    }

    /// False only if the read's caller is seen to be in a synchronous call that has made this request.
    pub fn may_be_asynchronous(&self, inspections: &Inspections, read: Part) -> bool {
        let has_rings = move || Some(CallerMemory::new(read.header.pid).may_have_asynchronous_writes());
        match self.inspect_patiently(inspections, read, &Hints::default()) {
            Seen::Whole | Seen::Waiting(_) => false,
            Seen::NotFound(Submission::Hidden) => inspections.run(read.header, has_rings) != Some(false),
            Seen::NotFound(_) => true,
        }
    }

    fn inspect_patiently(&self, inspections: &Inspections, part: Part, hints: &Hints) -> Seen {
        let (thread, limits) = (part.header.pid, self.limits);
        let found = keep_trying(|| {
            let (hints, caller_waits) = (hints.clone(), hints.caller_waits);
            match inspections.run(part.header, move || inspect(&part, &hints, limits)) {
                Some((_, Seen::NotFound(Submission::Pinning))) => None,
                Some((call, seen)) => {
                    self.note_activity(thread, call);
                    Some(seen)
                }
                // In `execve` it cannot be inspected until this request has been answered.
                None if caller::has_left_program(thread) => Some(Seen::NotFound(Submission::Finished)),
                None if caller_waits || is_synchronous(&part) || may_be_waiting(thread) => None,
                None => Some(Seen::NotFound(Submission::Busy)),
            }
        });
        found.unwrap_or_else(|| {
            tracing::warn!(thread, "a call fails with EIO, because it may be split, and the rest of it can be neither seen nor awaited");
            Seen::NotFound(Submission::Pinning)
        })
    }

    /// Whether the caller is computing, as it was at the last look. Finding that out again would take 20 ms.
    pub fn is_busy(&self, part: &Part) -> bool {
        let thread = part.header.pid;
        !is_synchronous(part) && self.busy_threads.lock().contains(&thread) && caller::is_runnable(thread)
    }

    /// Whether the request's caller is still in that call. `None` if it cannot be inspected for a long time.
    pub fn is_in_call(&self, inspections: &Inspections, part: &Part, id: CallId) -> Option<bool> {
        let thread = part.header.pid;
        let is_it = move |call| Some(identify(thread, call)? == id);
        keep_trying(|| {
            let glanced = self.glance(part, is_it).flatten();
            glanced
                .or_else(|| inspections.run(part.header, move || is_it(await_sleep(thread, || true)?)))
                .or_else(|| caller::has_left_program(thread).then_some(false))
        })
    }

    /// Judges the caller's system call on this thread, if that is safe and the caller soon sleeps.
    fn glance<T>(&self, part: &Part, judge: impl FnOnce(SystemCall) -> T) -> Option<T> {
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

fn keep_trying<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    loop {
        let is_last = began.elapsed() >= MAX_WAIT_FOR_CALLER;
        match attempt() {
            None if !is_last => std::thread::sleep(POLL_INTERVAL.max(began.elapsed() / 20)),
            outcome => return outcome,
        }
    }
}

/// For an io_uring worker of an older kernel, which sends each part only after the answer to the one before. Its entry is too
/// uncertain to write ahead from, but it is reason enough to refuse a record that other hosts' appends could break.
/// Without its entry, so is a record that fills its request.
fn may_be_split_append(part: &Part, sample: &[u8], memory: &CallerMemory, limits: PartLimits) -> bool {
    let size = u64::from(part.transfer.size);
    let fits = |write: &CallerWrite| memory.is_to(write, part.header.node) && memory.holds(write, 0, sample);
    let is_split = |write| {
        Some(memory.length(&write).filter(|&length| length >= size)? > size && is_append(part, &write))
    };
    let fitting = memory.in_rings().unwrap_or_default().into_iter().filter(fits);
    let shown = fitting.filter_map(is_split).reduce(|all, it| all && it);
    shown.unwrap_or(part.has_o_append() && limits.is_full(part.transfer.size))
}

fn is_append(part: &Part, call: &CallerWrite) -> bool {
    part.is_write()
        && (call.flags & libc::RWF_APPEND != 0
            || (part.has_o_append() && call.flags & libc::RWF_NOAPPEND == 0))
}

/// For a thread that could not be inspected. It may enter `execve` during this look, and so make the last step wait.
fn may_be_waiting(thread: u32) -> bool {
    let may_await_answer =
        move || caller::waiting_function(thread).is_err() || caller::may_await_answer(thread);
    caller::is_runnable(thread) || with_deadline(may_await_answer) != Some(false)
}

/// Such a request's caller cannot be in `execve`, so its system call can be read without an inspection's thread. Older
/// kernels make a request asynchronous only with `O_DIRECT`.
pub fn is_synchronous(part: &Part) -> bool {
    !may_be_asynchronous(part.transfer.flags)
}

/// For the requests of a descriptor with these flags.
pub fn may_be_asynchronous(flags: i32) -> bool {
    static NEEDS_O_DIRECT: LazyLock<bool> = LazyLock::new(|| !is_linux_at_least((6, 13)));
    !*NEEDS_O_DIRECT || flags & libc::O_DIRECT != 0
}

impl PartLimits {
    /// Judges a synchronous request by its call's arguments alone, if those are enough.
    fn judge(self, call: SystemCall, part: &Part, hints: &Hints) -> Option<Seen> {
        // An io_uring worker shows the call of the thread that started it.
        let is_its_call = || match call {
            SystemCall::Write(CallerWrite { source: Source::Buffer { length, .. }, .. })
                if length == u64::from(part.transfer.size) =>
            {
                true
            }
            SystemCall::Write(_) | SystemCall::Splice => !caller::is_io_uring_worker(part.header.pid),
            _ => false,
        };
        if self.may_split(call, part) {
            None
        } else if !part.is_write() || is_its_call() {
            Some(Seen::Whole)
        } else {
            let needs_entry = hints.may_be_append && self.is_full(part.transfer.size);
            (!needs_entry).then_some(Seen::NotFound(Submission::Hidden))
        }
    }

    /// Spares most short reads an inspection, although each may be a part of an asynchronous vector of tiny segments.
    fn judge_short_read(self, call: SystemCall, part: &Part) -> Option<Seen> {
        let (thread, Range { start, end }) = (part.header.pid, part.bytes());
        let has_submitted = match call {
            SystemCall::Read { offset: Some(offset), buffer: Source::Buffer { length, .. }, .. }
                if (offset, length) == (start, end - start) =>
            {
                return Some(Seen::Whole);
            }
            _ if self.may_split(call, part) => false,
            SystemCall::IoSubmit(_) | SystemCall::OnRing => Activity::of(thread, true) == Activity::Asleep,
            _ => !caller::is_io_uring_worker(thread) || Activity::of(thread, true) == Activity::Asleep,
        };
        has_submitted.then_some(Seen::NotFound(Submission::Finished))
    }

    fn may_split(self, call: SystemCall, part: &Part) -> bool {
        let size = u64::from(part.transfer.size);
        match arguments_of(call).map(|arguments| arguments.source) {
            Some(Source::Buffer { length, .. }) => length > size,
            Some(Source::Vector { count, .. }) => {
                count.saturating_mul(2).saturating_add(size / self.page.bytes() as u64)
                    >= self.max_pages as u64
            }
            None => matches!(call, SystemCall::IoSubmit(_)) && is_synchronous(part),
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

fn inspect(part: &Part, hints: &Hints, limits: PartLimits) -> Option<(SystemCall, Seen)> {
    let (thread, memory) = (part.header.pid, CallerMemory::new(part.header.pid));
    let call = await_sleep(thread, || hints.caller_waits || !memory.may_have_asynchronous_writes())?;
    let (is_worker, is_direct) =
        (caller::is_io_uring_worker(thread), part.transfer.flags & libc::O_DIRECT != 0);
    let submits = is_worker || matches!(call, SystemCall::IoSubmit(_) | SystemCall::OnRing);
    let activity = LazyCell::new(|| match call {
        _ if is_synchronous(part) => Activity::AwaitsAnswer { is_transfer: true },
        SystemCall::Computing => Activity::Computing,
        _ => Activity::of(thread, submits && is_direct),
    });
    let transfers = || *activity == Activity::AwaitsAnswer { is_transfer: true };
    let candidates = match call {
        _ if is_worker => Vec::new(),
        SystemCall::IoSubmit(call) if !is_direct && transfers() => {
            memory.submitted(call, part.is_write()).unwrap_or_default()
        }
        SystemCall::Write(_) if !part.is_write() => Vec::new(),
        SystemCall::Read { .. } if part.is_write() => Vec::new(),
        _ => Vec::from_iter(arguments_of(call)),
    };
    let is_its_request = || {
        is_synchronous(part) || (hints.caller_waits && transfers()) || !memory.may_have_asynchronous_writes()
    };
    let fitting = candidates.iter().filter_map(|candidate| {
        // Another thread may have closed or replaced the descriptor, and the call then goes on without it.
        let position = caller::position_in(thread, candidate.descriptor?, part.header.node);
        (position.is_some() || (!submits && is_its_request())).then_some(())?;
        fit(part, &hints.sample, candidate, position, &memory, limits)
    });
    let seen = match <[_; 1]>::try_from(Vec::from_iter(fitting)) {
        Ok([(bytes, ..)]) if bytes == part.bytes() => Seen::Whole,
        Ok([(bytes, is_append, segments)]) => Seen::Waiting(WaitingCall {
            id: identify(thread, call)?,
            bytes,
            is_append,
            has_fixed_buffer: matches!(call, SystemCall::Read { buffer: Source::Buffer { .. }, .. }),
            segments: Arc::new(segments),
        }),
        _ if is_worker
            && hints.may_be_append
            && !is_direct
            && transfers()
            && may_be_split_append(part, &hints.sample, &memory, limits) =>
        {
            Seen::NotFound(Submission::AppendsPartByPart)
        }
        _ => Seen::NotFound(activity.submission(submits, hints.caller_waits)),
    };
    Some((call, seen))
}

/// If the kernel would make exactly this request for `call`: the call's offsets, whether it appends, and its buffers.
fn fit(
    part: &Part,
    sample: &[u8],
    call: &CallerWrite,
    position: Option<u64>,
    memory: &CallerMemory,
    limits: PartLimits,
) -> Option<(Range<u64>, bool, Segments)> {
    let (is_append, mut segments) = (is_append(part, call), memory.segments(call.source).ok()?);
    let start_by_bytes = || {
        let mut requests = segments.requests(limits.max_pages);
        requests.retain(|it| {
            it.end - it.start == u64::from(part.transfer.size) && memory.holds(call, it.start, sample)
        });
        let [request] = <[_; 1]>::try_from(requests).ok()?;
        part.transfer.offset.checked_sub(request.start)
    };
    let start =
        if is_append { part.transfer.offset } else { call.offset.or(position).or_else(start_by_bytes)? };
    let in_call = part.bytes().start.checked_sub(start)?..part.bytes().end - start;
    if part.is_write() && in_call.end < segments.length() {
        segments.truncate(max_file_bytes(part.header.pid)?.saturating_sub(start));
    }
    let requests = segments.requests(limits.max_pages);
    let fits =
        requests.contains(&in_call) && (requests.len() == 1 || memory.holds(call, in_call.start, sample));
    fits.then(|| (start..start.saturating_add(segments.length()), is_append, segments))
}

/// The kernel ends a write at its caller's `RLIMIT_FSIZE`.
pub fn max_file_bytes(thread: u32) -> Option<u64> {
    let limits = open_proc(thread, "limits").and_then(io::read_to_string).ok()?;
    Some(limits.split_once("Max file size")?.1.split_whitespace().next()?.parse().unwrap_or(u64::MAX))
}

/// The thread's count of finished reads and writes tells a call from a repetition with the same arguments.
fn identify(thread: u32, call: SystemCall) -> Option<CallId> {
    let counters = match open_proc(thread, &format!("task/{thread}/io")).and_then(io::read_to_string) {
        // A kernel can be built without them.
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        counters => counters.ok()?,
    };
    let counts =
        counters.lines().filter_map(|line| line.strip_prefix("sysc")?.split_once(' ')?.1.parse::<u64>().ok());
    let [address, length] = match (call, arguments_of(call).map(|arguments| arguments.source)) {
        (_, Some(Source::Buffer { address, length: count } | Source::Vector { address, count, .. })) => {
            [address, count]
        }
        (SystemCall::IoSubmit(call), _) => [call.list_address, call.count],
        _ => [0, 0],
    };
    let offset = arguments_of(call).and_then(|arguments| arguments.offset).unwrap_or(u64::MAX);
    Some(CallId(xxh3_64([address, length, offset, counts.sum()].as_bytes())))
}
