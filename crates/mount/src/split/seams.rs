//! Remembers where an asynchronous read was answered inside a chunk, although the kernel may not have sent all its parts.
//!
//! That happens when the kernel's queue is full, the caller's pages are long overdue, or it never sleeps. A read that begins at such a *seam* may
//! be the next part. It fetches the bytes before the seam again with its own, and is refused if they have changed. So a file
//! that does not change gives no error. The seams are in the recovery table.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use catena_types::xxh3::xxh3_64;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Part;
use crate::fuse::abi::InHeader;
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
}

struct Entry {
    seam: Seam,
    /// The request that has met it.
    met_by: Option<u64>,
    _saved: Saved,
}

/// Each thread's seams, the oldest first.
pub struct Seams {
    by_thread: Mutex<HashMap<u32, VecDeque<Entry>>>,
    /// Spares the other reads the lock.
    has_any: AtomicBool,
    records: Records,
}

impl Seams {
    pub(super) fn restore(records: &Records) -> anyhow::Result<Self> {
        let mut by_thread = HashMap::<_, VecDeque<_>>::new();
        for found in records.inherit::<Seam>(READ_SEAM) {
            let (seam, _saved) = found?;
            by_thread.entry(seam.thread).or_default().push_back(Entry { seam, met_by: None, _saved });
        }
        let has_any = AtomicBool::new(!by_thread.is_empty());
        Ok(Self { by_thread: Mutex::new(by_thread), has_any, records: records.clone() })
    }

    /// Call before any of `given` is sent. Those bytes end with the `last` part so far.
    pub fn note(&self, last: &Part, given: &[Bytes]) {
        let (given, end) = (given.concat(), last.bytes().end);
        let (handle, thread, request) = (last.transfer.handle, last.header.pid, last.header.number());
        let seam =
            Seam { handle, thread, request, bytes: end - given.len() as u64..end, hash: xxh3_64(&given) };
        let (mut _saved, mut by_thread) = (Saved::default(), self.by_thread.lock());
        let entries = by_thread.entry(thread).or_default();
        // A predecessor's seam for this request may cover earlier parts too.
        if entries.iter().any(|it| it.seam.request == request) {
            return;
        }
        entries.drain(..(entries.len() + 1).saturating_sub(MAX_FOR_THREAD));
        self.records.save(&mut _saved, READ_SEAM, &seam);
        entries.push_back(Entry { seam, met_by: None, _saved });
        self.has_any.store(true, SeqCst);
    }

    /// The latest seam at which this read begins.
    pub fn before(&self, part: &Part) -> Option<Seam> {
        let mut by_thread = self.has_any.load(SeqCst).then(|| self.by_thread.lock())?;
        let is_met = |Entry { seam, .. }: &&mut Entry| {
            (seam.handle, seam.bytes.end) == (part.transfer.handle, part.transfer.offset)
                && seam.request < part.header.number()
        };
        by_thread.get_mut(&part.header.pid)?.iter_mut().filter(is_met).fold(None, |_, entry| {
            entry.met_by = Some(part.header.unique);
            Some(entry.seam.clone())
        })
    }

    pub(super) fn forget(&self, request: InHeader) {
        self.change(|by_thread| {
            let Some(entries) = by_thread.get_mut(&request.pid) else { return };
            entries.retain(|entry| entry.met_by != Some(request.unique));
            if entries.is_empty() {
                by_thread.remove(&request.pid);
            }
        });
    }

    pub(super) fn release(&self, handle: u64) {
        self.change(|by_thread| {
            by_thread.retain(|_, entries| {
                entries.retain(|entry| entry.seam.handle != handle);
                !entries.is_empty()
            });
        });
    }

    fn change(&self, change: impl FnOnce(&mut HashMap<u32, VecDeque<Entry>>)) {
        if let Some(mut by_thread) = self.has_any.load(SeqCst).then(|| self.by_thread.lock()) {
            change(&mut by_thread);
            self.has_any.store(!by_thread.is_empty(), SeqCst);
        }
    }
}
