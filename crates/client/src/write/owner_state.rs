//! The state that a client keeps for a file while it owns it. [`super::owner`] has the operations and their invariants.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use catena_types::{Epoch, InodeId, Layout, Moment};
use catena_wire::meta::{self, AfterCommit, Commit, Unsynced};

use super::behind::Sends;
use super::dirty::{Dirty, Outgoing};
use super::outbox::Outbox;

/// One ownership of one file. Dropping it cancels the sends in progress.
pub(crate) struct Owner {
    pub epoch: Epoch,
    pub since: Moment,
    /// The allocated size up to which the owner may grow the file without asking meta.
    pub quota_grant: u64,
    /// A thread is asking meta for a new grant, and the others wait for it.
    pub(super) is_asking_for_quota: bool,
    /// What overwrites have taken of the grant since the last commit. They need room on the drives, but no quota.
    pub(super) overwritten_bytes: u64,
    /// The length of the last write that was buffered, or `u64::MAX` before the first.
    pub(super) last_write_bytes: u64,
    /// The file's chunks, including those that are only buffered. The allocated size does not tell, since it stops at the
    /// size, and shared writes leave chunks bound past the end.
    pub(super) chunks: u64,
    /// So many more are known to leave a long layout within [`meta::MAX_LAYOUT_BYTES`].
    pub(super) chunks_that_fit: usize,
    /// See [`meta::InodeInfo::has_dirty_tail`].
    pub(super) has_dirty_tail: bool,
    /// Frozen chunks that no commit has replaced yet. Their copies need quota, since snapshots keep the originals.
    pub(super) copied_bytes: u64,
    pub(super) sends: Arc<Sends>,
    pub(super) outbox: Outbox<Dirty, Arc<Outgoing>>,
    /// When writing began, since the last commit.
    pub unsynced_since: Option<Moment>,
    /// What meta knows may be buffered. Nothing more is, so that meta can tell what is dropped if this host is lost.
    pub(super) may_buffer: Unsynced,
    /// Meta knows that those writes may lie past the size of the last commit.
    pub(super) may_grow: bool,
    /// The file is longer than at the last commit.
    pub(super) has_longer_file: bool,
    /// Since when meta may think that something is buffered.
    pub may_buffer_since: Option<Moment>,
    /// The size or the allocated size has grown since the last commit.
    pub(super) has_grown: bool,
    /// Counts the commits and proposals, each of which ends `may_buffer_since`.
    pub(super) seals: u64,
    /// Counts changes to the file, and how many of them a commit or a [proposal](super::proposal) has made durable.
    pub(super) changes: u64,
    pub(super) durable_changes: u64,
    /// A thread is preparing or making a commit or a [merge](super::merge).
    pub(super) is_committing: bool,
    /// New writes wait, so that the sends in progress can finish.
    pub(super) is_draining: bool,
    pub has_failed: bool,
    /// A truncate took the file ahead of the calls that were waiting, which may bring other hosts' stores.
    pub has_gone_ahead: bool,
    /// Rises before and after each patch that punches a hole. Such a patch bypasses the outbox, and so does not wait
    /// for readers.
    pub(super) punches: u64,
    /// The chunks that a punch has emptied, and that nothing has been written to since.
    pub(super) emptied: Layout,
    /// A write or a punch has changed bytes that the file had already.
    pub(super) has_overwritten: bool,
    /// The sizes, inside a chunk, to which meta may [truncate the file](super::durable_eof) if this host is lost. There
    /// are two while a commit is in flight.
    pub(super) durable_eofs: Vec<u64>,
}

impl Owner {
    pub fn new(epoch: Epoch, info: &meta::InodeInfo) -> Self {
        Self {
            epoch,
            since: Moment::now(),
            quota_grant: info.quota_grant,
            chunks: info.grant.as_ref().map_or(0, |(_, layout)| layout.chunk_count()),
            has_dirty_tail: info.has_dirty_tail,
            chunks_that_fit: 0,
            copied_bytes: 0,
            is_asking_for_quota: false,
            overwritten_bytes: 0,
            last_write_bytes: u64::MAX,
            sends: Arc::default(),
            outbox: Outbox::default(),
            unsynced_since: None,
            may_buffer: Unsynced::Nothing,
            may_grow: false,
            has_longer_file: false,
            may_buffer_since: None,
            has_grown: false,
            seals: 0,
            changes: 0,
            durable_changes: 0,
            is_committing: false,
            is_draining: false,
            has_failed: false,
            has_gone_ahead: false,
            punches: 0,
            emptied: Layout::default(),
            has_overwritten: false,
            durable_eofs: Vec::new(),
        }
    }

    pub fn has_changes(&self) -> bool {
        self.unsynced_since.is_some()
    }

    /// Whether the file was acquired for its [pages](crate::read::pages), and nothing has been written since.
    pub fn has_only_read(&self) -> bool {
        self.changes == 0 && self.seals == 0 && self.may_buffer_since.is_none()
    }

    /// Whether meta has yet to be told that every write is durable.
    pub fn needs_commit(&self) -> bool {
        self.has_changes() || self.may_buffer_since.is_some()
    }

    /// For a call that tells meta of writes to come. Whether or not it is answered, a commit must take that back.
    pub fn record_announced(&mut self) {
        self.may_buffer_since.get_or_insert_with(Moment::now);
    }

    /// For a commit or a proposal, from which meta concludes that there are no other writes.
    pub(super) fn stop_buffering(&mut self) {
        (self.may_buffer, self.may_buffer_since, self.seals) = (Unsynced::Nothing, None, self.seals + 1);
        self.may_grow = false;
    }

    /// Whether losing the file now would drop writes, or leave it unknown whether they were committed.
    pub fn has_writes_at_risk(&self) -> bool {
        self.durable_changes < self.changes && !self.has_failed
    }

    pub(super) fn seal(
        &mut self,
        inode: InodeId,
        attributes: &meta::Attributes,
        then: AfterCommit,
    ) -> Commit {
        self.stop_buffering();
        let epoch = self.epoch;
        let (bound, mut discarded) = self.outbox.seal();
        if self.has_failed {
            discarded.extend(bound.places().map(|(index, place)| (index, place.chain)));
            // A commit never lowers the size.
            let (size, bound) = (0, Layout::default());
            return Commit {
                inode,
                epoch,
                size,
                gaps_end: 0,
                modified: None,
                bound,
                discarded,
                after: AfterCommit::Abandon,
                emptied: Vec::new(),
                has_only_appended: false,
                owes_stores: false,
            };
        }
        (self.has_grown, self.has_longer_file) = (false, false);
        let modified = self.unsynced_since.take().map(|_| attributes.modified);
        let emptied = self.emptied.runs().iter().filter(|_| then != AfterCommit::Keep);
        let emptied = Vec::from_iter(emptied.map(|run| (run.indexes.start, run.indexes.end)));
        Commit {
            inode,
            epoch,
            size: attributes.size,
            gaps_end: attributes.gaps_end,
            modified,
            bound,
            discarded,
            after: then,
            emptied,
            has_only_appended: !self.has_overwritten,
            owes_stores: false,
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.sends.cancelled.store(true, Ordering::Relaxed);
    }
}
