//! Remembers where an asynchronous read was answered inside a chunk, although the kernel may not have sent all its parts.
//!
//! That happens when the kernel's queue is full, or the caller's pages are long overdue. A read that begins at such a *seam* may
//! be the next part. It fetches the bytes before the seam again with its own, and is refused if they have changed. So a file
//! that does not change gives no error. The seams are in the recovery table.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use catena_types::xxh3::xxh3_64;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Part;
use crate::kernel::records::{READ_SEAM, Records, Saved};

/// Most seams are where a call ended, and stay until their handle is released. Beyond this many for one thread, its oldest goes.
/// That is more than the kernel's queue holds, so its next part has been served by then.
const MAX_FOR_THREAD: usize = 2048;

/// The bytes of one chunk that a read has been given.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seam {
    handle: u64,
    thread: u32,
    /// The number of the request that ends with them.
    request: u64,
    pub bytes: Range<u64>,
    hash: u64,
}

impl Seam {
    pub fn has(&self, bytes: &[Bytes]) -> bool {
        xxh3_64(&bytes.concat()) == self.hash
    }

    fn precedes(&self, part: &Part) -> bool {
        (self.handle, self.thread, self.bytes.end)
            == (part.transfer.handle, part.header.pid, part.transfer.offset)
            && self.request < part.header.number()
    }
}

struct Entry {
    seam: Seam,
    /// The request that has met it.
    met_by: Option<u64>,
    _saved: Saved,
}

/// The seams, the oldest first.
pub struct Seams {
    entries: Mutex<VecDeque<Entry>>,
    /// Spares the other reads the lock.
    has_any: AtomicBool,
    records: Records,
}

impl Seams {
    pub(super) fn restore(records: &Records) -> anyhow::Result<Self> {
        let entry = |(seam, _saved)| Entry { seam, met_by: None, _saved };
        let entries: VecDeque<_> =
            records.inherit(READ_SEAM).map(|it| it.map(entry)).collect::<Result<_, _>>()?;
        Ok(Self {
            has_any: AtomicBool::new(!entries.is_empty()),
            entries: Mutex::new(entries),
            records: records.clone(),
        })
    }

    /// Call before any of `given` is sent. Those bytes end with the `last` part so far.
    pub fn note(&self, last: &Part, given: &[Bytes]) {
        let (given, end) = (given.concat(), last.bytes().end);
        let (handle, thread, request) = (last.transfer.handle, last.header.pid, last.header.number());
        let seam =
            Seam { handle, thread, request, bytes: end - given.len() as u64..end, hash: xxh3_64(&given) };
        let (mut _saved, mut entries) = (Saved::default(), self.entries.lock());
        // A predecessor's seam for this request may cover earlier parts too.
        if entries.iter().any(|it| it.seam.request == request) {
            return;
        }
        if entries.iter().filter(|it| it.seam.thread == thread).count() == MAX_FOR_THREAD {
            entries.iter().position(|it| it.seam.thread == thread).and_then(|oldest| entries.remove(oldest));
        }
        self.records.save(&mut _saved, READ_SEAM, &seam);
        entries.push_back(Entry { seam, met_by: None, _saved });
        self.has_any.store(true, SeqCst);
    }

    /// The latest seam at which this read begins.
    pub fn before(&self, part: &Part) -> Option<Seam> {
        let mut entries = self.has_any.load(SeqCst).then(|| self.entries.lock())?;
        let met = entries.iter_mut().filter(|it| it.seam.precedes(part));
        met.fold(None, |_, entry| {
            entry.met_by = Some(part.header.unique);
            Some(entry.seam.clone())
        })
    }

    pub(super) fn forget(&self, request: u64) {
        self.retain(|entry| entry.met_by != Some(request));
    }

    pub(super) fn release(&self, handle: u64) {
        self.retain(|entry| entry.seam.handle != handle);
    }

    fn retain(&self, stays: impl Fn(&Entry) -> bool) {
        if let Some(mut entries) = self.has_any.load(SeqCst).then(|| self.entries.lock()) {
            entries.retain(stays);
            self.has_any.store(!entries.is_empty(), SeqCst);
        }
    }
}
