//! The record of the range leases that a client holds on one file. [`super::ranges`] has the operations and their
//! invariants.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use catena_types::{Epoch, InodeId, Layout, Moment};
use catena_wire::meta::{Publication, Timestamp};

use super::behind::{Sends, WriteBehind};
use super::dirty::{Dirty, Outgoing};
use super::outbox::Outbox;
use crate::piece::Piece;

/// The chunks of one file that this client has leased, and the writes that it has buffered in them.
pub(crate) struct RangeLeases {
    pub(super) epoch: Epoch,
    pub(super) chunks: BTreeMap<u64, Written>,
    pub(super) outbox: Outbox<Dirty, Arc<Outgoing>>,
    pub(super) sends: Arc<Sends>,
    /// The chunks that have been sent and not yet published.
    pub(super) placed: Layout,
    /// The indexes of the publications in progress.
    pub(super) publishing: Vec<Range<u64>>,
    /// When the first lease was granted since all were last returned.
    pub held_since: Option<Moment>,
    pub has_failed: bool,
    pub(super) last_write: Timestamp,
}

/// What has been written to a leased chunk, as offsets in the file. Both are 0 until something has been.
#[derive(Clone, Copy, Default)]
pub(super) struct Written {
    pub(super) end: u64,
    pub(super) gaps_end: u64,
}

impl RangeLeases {
    pub(super) fn new(epoch: Epoch) -> Self {
        let (chunks, outbox, sends, placed, publishing) = Default::default();
        Self {
            epoch,
            chunks,
            outbox,
            sends,
            placed,
            publishing,
            held_since: None,
            has_failed: false,
            last_write: Timestamp::now(),
        }
    }

    pub(super) fn write_behind(&mut self) -> WriteBehind<'_> {
        WriteBehind {
            epoch: self.epoch,
            outbox: &mut self.outbox,
            sends: &self.sends,
            layout: &mut self.placed,
        }
    }

    pub fn indexes(&self) -> impl Iterator<Item = u64> {
        self.chunks.keys().copied()
    }

    /// Whether losing the mode now would drop writes, or leave it unknown whether they were published.
    pub fn has_writes_at_risk(&self) -> bool {
        let is_all_published = self.placed.is_empty() && self.outbox.is_drained();
        !is_all_published && !self.has_failed
    }

    pub(super) fn is_publishing(&self, indexes: &Range<u64>) -> bool {
        self.publishing.iter().any(|it| it.start < indexes.end && indexes.start < it.end)
    }

    /// `size` is the published size, as far as this client knows it.
    pub(super) fn record_written(&mut self, piece: Piece, size: u64) {
        self.last_write = Timestamp::now();
        let mut ends = self.chunks.range(piece.index.saturating_sub(1)..=piece.index).map(|(_, it)| it.end);
        let leaves_gap = piece.start() > size && ends.all(|end| piece.start() > end);
        let written = self.chunks.get_mut(&piece.index).expect("the chunk is leased");
        written.end = written.end.max(piece.start() + u64::from(piece.length));
        if leaves_gap {
            written.gaps_end = piece.start();
        }
    }

    /// Extends `indexes` to the chunks that should be returned with them. Adjacent written chunks past `size` are
    /// added, so that no hole is published before the new end. So are unwritten chunks that follow an unwritten chunk:
    /// they were leased ahead into another writer's slice.
    pub(super) fn widened(&self, Range { mut start, mut end }: Range<u64>, size: u64) -> Range<u64> {
        let written_end = |index: u64| self.chunks.get(&index).map(|written| written.end);
        let grows = |index: u64| written_end(index).is_some_and(|end| end > size);
        while start > 0 && grows(start) && grows(start - 1) {
            start -= 1;
        }
        while grows(end - 1) && grows(end) || [end - 1, end].map(written_end) == [Some(0); 2] {
            end += 1;
        }
        start..end
    }

    /// Gives up the leases within `indexes`, whose chunks have all been sent.
    pub(super) fn seal(&mut self, inode: InodeId, indexes: &Range<u64>) -> Publication {
        let (bound, discarded) = self.outbox.seal_within(indexes);
        let (mut returned, mut size, mut gaps_end) = (Vec::<Range<u64>>::new(), 0, 0);
        for (index, written) in self.chunks.extract_if(indexes.clone(), |_, _| true) {
            (size, gaps_end) = (size.max(written.end), gaps_end.max(written.gaps_end));
            match returned.last_mut() {
                Some(last) if last.end == index => last.end += 1,
                _ => returned.push(index..index + 1),
            }
        }
        self.held_since.take_if(|_| self.chunks.is_empty());
        Publication {
            inode,
            epoch: self.epoch,
            returned,
            bound,
            discarded,
            size,
            gaps_end,
            last_write: Some(self.last_write),
        }
    }
}

impl Drop for RangeLeases {
    fn drop(&mut self) {
        self.sends.cancelled.store(true, Ordering::Relaxed);
    }
}
