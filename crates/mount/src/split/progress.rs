//! Remembers how far each synchronous split call has been served, from one part to the next.
//!
//! All but the bytes that were read ahead is in the recovery table, so that a successor writes no part a second time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

use super::Part;
use super::callers::{CallId, WaitingCall};
use super::steps::StepReader;
use crate::fuse::abi::InHeader;
use crate::kernel::records::{Records, SPLIT_CALL, Saved};

/// One call, between two of its parts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    thread: u32,
    handle: u64,
    pub call: CallId,
    pub is_append: bool,
    /// The offsets at which the next part begins, up to which a write has been written, and at which the call ends.
    next: u64,
    pub written: u64,
    pub end: u64,
    /// The request whose answer takes the caller to `next`.
    answered: u64,
    /// An append was stored, and yet the kernel returns a short count. Its caller must not append the rest a second time.
    is_miscounted: bool,
    /// The file may have ended at `written`.
    pub is_at_end_of_file: bool,
    /// [`WaitingCall::digest_of_buffers`], when the call was first seen. Only release 0.3.0 reads it, after a rollback.
    buffers: u64,
}

impl Progress {
    pub fn written_to(self, written: u64, is_at_end_of_file: bool) -> Self {
        Self { written, is_at_end_of_file, ..self }
    }

    pub fn new(part: &Part, call: &WaitingCall) -> Self {
        let (thread, handle, next) = (part.header.pid, part.transfer.handle, part.transfer.offset);
        Self {
            thread,
            handle,
            call: call.id,
            is_append: call.is_append,
            next,
            written: next,
            end: call.bytes.end,
            answered: 0,
            is_miscounted: false,
            is_at_end_of_file: false,
            buffers: call.digest_of_buffers(),
        }
    }
}

/// The calls, by thread.
pub struct ProgressTable {
    calls: Mutex<HashMap<u32, Entry>>,
    /// Spares the other requests the lock.
    has_any: AtomicBool,
    /// The calls that an earlier process began to serve.
    inherited: Vec<CallId>,
    records: Records,
}

struct Entry {
    progress: Progress,
    reader: Option<StepReader>,
    saved: Saved,
}

impl ProgressTable {
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        let entry =
            |(progress, saved): (Progress, _)| (progress.thread, Entry { progress, reader: None, saved });
        let calls: HashMap<_, _> =
            records.inherit(SPLIT_CALL).map(|found| found.map(entry)).collect::<Result<_, _>>()?;
        Ok(Self {
            has_any: AtomicBool::new(!calls.is_empty()),
            inherited: calls.values().map(|entry| entry.progress.call).collect(),
            calls: Mutex::new(calls),
            records: records.clone(),
        })
    }

    /// The call whose next part would be like this request. That call may have ended early, and this be a new one.
    pub fn before(&self, part: &Part) -> Option<Progress> {
        let Range { start, end } = part.bytes();
        self.of_caller(part).filter(|progress| progress.next == start && end <= progress.end)
    }

    /// The call whose answer to this very request was decided, and may not have been sent.
    pub fn decided_for(&self, part: &Part) -> Option<Progress> {
        self.of_caller(part).filter(|progress| progress.answered == part.header.unique)
    }

    fn of_caller(&self, part: &Part) -> Option<Progress> {
        let progress = self.has_any.load(SeqCst).then(|| self.calls.lock())?.get(&part.header.pid)?.progress;
        (progress.handle == part.transfer.handle).then_some(progress)
    }

    pub fn is_inherited(&self, call: CallId) -> bool {
        self.inherited.contains(&call)
    }

    pub fn take_reader(&self, progress: &Progress) -> Option<StepReader> {
        self.calls.lock().get_mut(&progress.thread)?.reader.take()
    }

    /// Call before the answer to `part`, which takes the caller to `next`.
    pub fn advance(&self, progress: Progress, part: &Part, next: u64, reader: Option<StepReader>) {
        self.save(Progress { next, answered: part.header.unique, ..progress }, reader);
    }

    fn save(&self, progress: Progress, reader: Option<StepReader>) {
        self.change(|calls| {
            let earlier = calls.remove(&progress.thread);
            if earlier.is_none() && calls.len().is_power_of_two() {
                // A caller that is killed between two parts leaves its entry.
                calls.retain(|&thread, _| !is_gone(thread));
            }
            let mut saved = earlier.map(|entry| entry.saved).unwrap_or_default();
            self.records.save(&mut saved, SPLIT_CALL, &progress);
            calls.insert(progress.thread, Entry { progress, reader, saved });
        });
    }

    pub fn end(&self, progress: &Progress) {
        self.change(|calls| drop(calls.remove(&progress.thread)));
    }

    /// Call when a later part of a write fails, although its bytes may have been written.
    pub fn cut_short(&self, progress: Progress) {
        if progress.is_append && progress.written > progress.next {
            self.save(Progress { next: progress.end, answered: 0, is_miscounted: true, ..progress }, None);
        } else {
            self.end(&progress);
        }
    }

    /// Whether this is its thread's first write after an append that was [cut short](Self::cut_short).
    pub fn take_miscount(&self, write: &Part) -> bool {
        self.of_caller(write).filter(|it| it.is_miscounted).inspect(|it| self.end(it)).is_some()
    }

    pub(super) fn forget_if_finished(&self, request: InHeader) {
        let is_finished = |Entry { progress, .. }: &Entry| {
            progress.answered == request.unique && progress.next >= progress.end
        };
        if self.has_any.load(SeqCst) {
            self.change(|calls| {
                if calls.get(&request.pid).is_some_and(is_finished) {
                    calls.remove(&request.pid);
                }
            });
        }
    }

    pub(super) fn release(&self, handle: u64) {
        if self.has_any.load(SeqCst) {
            self.change(|calls| calls.retain(|_, entry| entry.progress.handle != handle));
        }
    }

    fn change(&self, change: impl FnOnce(&mut HashMap<u32, Entry>)) {
        let mut calls = self.calls.lock();
        change(&mut calls);
        self.has_any.store(!calls.is_empty(), SeqCst);
    }
}

fn is_gone(thread: u32) -> bool {
    Pid::from_raw(thread as i32).is_some_and(|thread| test_kill_process(thread) == Err(Errno::SRCH))
}
