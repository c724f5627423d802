//! Remembers the writes that were served, or failed, before the kernel was seen to have sent all their parts.
//!
//! The kernel sends the parts of a write under the inode lock, so no other write through the handle comes between them. One entry
//! for each handle is therefore enough. The entries are in the recovery table.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use super::Part;
use crate::kernel::records::{Records, Saved, UNFINISHED_WRITE};

/// What has become of a write's parts so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// They were written, and may have been an append.
    Stored,
    /// They gave `EINTR`, and changed nothing.
    Refused,
    Failed,
}

/// A write's last part so far.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastPart {
    handle: u64,
    thread: u32,
    request: u64,
    end: u64,
    fate: Fate,
}

struct Entry {
    last: LastPart,
    /// The fate is not known yet. If this process dies, it is [`Fate::Failed`].
    is_pending: bool,
    /// No request from this one on belongs to the write.
    next_call: u64,
    saved: Saved,
}

impl Entry {
    fn may_include(&self, part: &Part) -> bool {
        self.last.request < part.header.unique && part.header.unique < self.next_call
    }
}

/// The writes, by handle.
pub struct UnfinishedWrites {
    entries: Mutex<HashMap<u64, Entry>>,
    /// Spares the other writes the lock.
    has_any: AtomicBool,
    decided: Condvar,
    records: Records,
}

impl UnfinishedWrites {
    pub(super) fn restore(records: &Records) -> anyhow::Result<Self> {
        let entry = |(last, saved): (LastPart, _)| {
            (last.handle, Entry { last, is_pending: false, next_call: u64::MAX, saved })
        };
        let entries: HashMap<_, _> =
            records.inherit(UNFINISHED_WRITE).map(|found| found.map(entry)).collect::<Result<_, _>>()?;
        Ok(Self {
            has_any: AtomicBool::new(!entries.is_empty()),
            entries: Mutex::new(entries),
            decided: Condvar::new(),
            records: records.clone(),
        })
    }

    /// Notes that more parts may follow `last`. Without a `fate`, they wait until this is called again with one.
    pub fn note(&self, last: &Part, fate: Option<Fate>) {
        let (handle, request, mut entries) = (last.transfer.handle, last.header.unique, self.entries.lock());
        if entries.get(&handle).is_some_and(|entry| entry.last.request > request) {
            return;
        }
        let mut saved = entries.remove(&handle).map(|entry| entry.saved).unwrap_or_default();
        let (thread, end) = (last.header.pid, last.bytes().end);
        let last = LastPart { handle, thread, request, end, fate: fate.unwrap_or(Fate::Failed) };
        self.records.save(&mut saved, UNFINISHED_WRITE, &last);
        entries.insert(handle, Entry { last, is_pending: fate.is_none(), next_call: u64::MAX, saved });
        self.has_any.store(true, SeqCst);
        self.decided.notify_all();
    }

    /// Whether the request may be any later part of such a write.
    pub fn may_include(&self, part: &Part) -> bool {
        self.has_any.load(SeqCst)
            && self.entries.lock().get(&part.transfer.handle).is_some_and(|entry| entry.may_include(part))
    }

    /// The fate of the write whose next part would be like this request. Call it once no earlier part is unserved.
    pub fn take_fate_before(&self, part: &Part) -> Option<Fate> {
        let mut entries = self.has_any.load(SeqCst).then(|| self.entries.lock())?;
        loop {
            let entry = entries.get_mut(&part.transfer.handle).filter(|entry| entry.may_include(part))?;
            let follows = (entry.last.thread, entry.last.end) == (part.header.pid, part.transfer.offset);
            if !(follows && entry.is_pending) {
                // If this process dies now, its successor fails the request, and notes that.
                (entry.next_call, entry.saved) = (part.header.unique, Saved::default());
                return follows.then_some(entry.last.fate);
            }
            self.decided.wait(&mut entries);
        }
    }

    pub fn forget(&self, handle: u64) {
        if let Some(mut entries) = self.has_any.load(SeqCst).then(|| self.entries.lock()) {
            entries.remove(&handle);
            self.has_any.store(!entries.is_empty(), SeqCst);
            self.decided.notify_all();
        }
    }
}
