//! Quotas, and the limits that keep a volume within its servers' memory and its store.
//!
//! An owner buffers writes, so a commit that was refused would lose writes that had returned. Instead an
//! owner has a *quota grant*: the allocated size up to which it may grow its file without asking. A write
//! beyond that asks first, and is refused before it is buffered. A commit is never refused for lack of quota.
//! The same grant covers [room](super::room) on the drives.
//!
//! Invariants:
//! - Stored bytes and granted bytes together stay within the quota. Only an earlier leader's grants, grants
//!   from before the quota was set, and writes in flight to shared files can take a volume over it.
//! - A call that frees space is never refused for lack of space. Truncating into a frozen chunk takes space, if a
//!   snapshot or another file keeps that chunk.
//! - No commit raises [`Volume::max_chunk_bytes`] once it is set, since a hostile client can commit whatever it likes.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::{CHUNK_BYTES, ClientId, Epoch, Feature, InodeId, Moment};
use catena_wire::meta::{Error, LeaseMode, Quota, QuotaLimit, RoomRequest, SHARED_IDLE, UNLIMITED, Usage};

use super::garbage::ORPHAN_GRACE;
use super::waiters::Waiter;
use super::writing::indexes;
use super::{Attempt, AttemptError, Settings, Volume};
use crate::tree::Change;

const CHUNK: u64 = CHUNK_BYTES as u64;
/// An owner gets an eighth more than it needs, within these bounds, so that it seldom has to ask.
const HEADROOM_BYTES: std::ops::RangeInclusive<u64> = 256 << 10..=64 << 20;
/// Headroom is at most the free quota divided by this, so that idle owners cannot tie up all that is left.
const HEADROOM_DIVISOR: u64 = 32;
/// How long after an unlink the file's space may take to be freed. Hosts hold a shared file until it has been idle for a while.
const UNLINK_FREES_WITHIN: Duration =
    SHARED_IDLE.saturating_add(ORPHAN_GRACE).saturating_add(Duration::from_secs(1));
/// A store that is full only of old revisions has been compacted within this time.
const STORE_COMPACTS_WITHIN: Duration = Duration::from_secs(30);
/// How long the writes that began before a quota was set may take to be committed.
const EARLIER_WRITES_WAIT: Duration = Duration::from_secs(60);
/// A volume's chunks may take this many times its quota: besides the files there are hedged writes, a lost writer's
/// chunks and garbage.
const CHUNK_BYTES_FACTOR: u64 = 3;
/// The same, while replaced chunks are kept for backups.
const CHUNK_BYTES_FACTOR_WITH_BACKUPS: u64 = 8;
const CHUNK_BYTES_MARGIN: u64 = 32 << 20;
/// A drive rounds the length of a file's last chunk up to this.
const DRIVE_UNIT_BYTES: u64 = 4 << 10;

/// What an owner whose file takes `needed` bytes gets in advance, out of `free`.
pub(super) fn headroom_bytes(needed: u64, free: u64) -> u64 {
    (needed / 8).clamp(*HEADROOM_BYTES.start(), *HEADROOM_BYTES.end()).min(free / HEADROOM_DIVISOR)
}

impl Settings {
    /// The log takes up to three times the records, and the store's history and free pages take more.
    fn max_record_bytes(&self) -> u64 {
        self.store_bytes / 5
    }

    /// Higher than the limit for creates, so that existing files can still be written after creates have
    /// stopped.
    fn max_record_bytes_for_writes(&self) -> u64 {
        self.store_bytes / 4
    }

    fn max_store_bytes(&self) -> u64 {
        self.store_bytes / 4 * 3
    }
}

/// The quota that has been granted but not yet used, and how full the store is.
#[derive(Debug, Default)]
pub struct QuotaLedger {
    /// How much each file may still grow, by its owner's quota grant or by its range leases.
    granted: BTreeMap<InodeId, u64>,
    /// How much each file may still grow by its [preallocation](super::preallocations).
    preallocated: BTreeMap<InodeId, u64>,
    preallocated_bytes: u64,
    /// The sum over all files of the greater of those two.
    granted_bytes: u64,
    store_bytes: u64,
    store_full_since: Option<Moment>,
    pub last_unlink: Moment,
    /// Since when `Tree::bytes_when_limited` has been waiting for earlier writes.
    awaits_writes_since: Option<Moment>,
}

impl QuotaLedger {
    pub fn set_grant(&mut self, inode: InodeId, bytes: u64) {
        self.set(inode, bytes, self.preallocated_to(inode));
    }

    pub fn set_preallocated(&mut self, inode: InodeId, bytes: u64) {
        self.set(inode, self.leased_to(inode), bytes);
    }

    /// Sizes come from clients, so a sum may wrap. It is right again once those files have gone.
    fn set(&mut self, inode: InodeId, leased: u64, preallocated: u64) {
        self.granted_bytes =
            self.granted_bytes.wrapping_sub(self.granted_to(inode)).wrapping_add(leased.max(preallocated));
        self.preallocated_bytes =
            self.preallocated_bytes.wrapping_sub(self.preallocated_to(inode)).wrapping_add(preallocated);
        for (table, bytes) in [(&mut self.granted, leased), (&mut self.preallocated, preallocated)] {
            _ = if bytes > 0 { table.insert(inode, bytes) } else { table.remove(&inode) };
        }
    }

    pub fn add_grant(&mut self, inode: InodeId, bytes: u64) {
        self.set_grant(inode, self.leased_to(inode) + bytes);
    }

    /// Reduces a file's grant, because the file has grown by this much or no longer needs it.
    pub fn reduce_grant(&mut self, inode: InodeId, bytes: u64) {
        self.set_grant(inode, self.leased_to(inode).saturating_sub(bytes));
    }

    fn leased_to(&self, inode: InodeId) -> u64 {
        self.granted.get(&inode).copied().unwrap_or(0)
    }

    pub fn preallocated_to(&self, inode: InodeId) -> u64 {
        self.preallocated.get(&inode).copied().unwrap_or(0)
    }

    pub fn preallocated_bytes(&self) -> u64 {
        self.preallocated_bytes
    }

    pub fn granted_to(&self, inode: InodeId) -> u64 {
        self.leased_to(inode).max(self.preallocated_to(inode))
    }
}

impl Volume {
    /// The volume's size, counts and limits.
    pub fn usage(&self) -> Usage {
        let totals = self.tree.totals;
        Usage {
            format_level: self.tree.format_level,
            bytes: totals.used_bytes().saturating_add(self.quota_ledger.preallocated_bytes),
            files: self.tree.inodes.len() as u64,
            quota: self.tree.quota,
            max_files: self.settings.max_inodes,
            record_bytes: totals.record_bytes,
            max_record_bytes: self.settings.max_record_bytes(),
            log_bytes: self.log.stored_bytes(),
            store_bytes: self.quota_ledger.store_bytes,
            max_store_bytes: self.settings.max_store_bytes(),
            sessions: self.sessions.count() as u64,
            holds: self.leases.hold_count() as u64,
            garbage_chunks: totals.garbage_chunks,
            is_restoring: self.tree.spared_below > 0,
            retained_bytes: totals.retained_bytes,
            max_chunk_bytes: self.max_chunk_bytes(),
            expired_sessions: self.expired_sessions().count() as u64,
            abandoned_chains: Some(self.abandoned.chains.len() as u64),
            has_lost_files: self.has_lost_files(),
            chains_in_doubt: self.tree.doubts.count(),
        }
    }

    /// See [`Usage::max_chunk_bytes`]. An unfinished restore keeps any amount of chunks.
    pub(super) fn max_chunk_bytes(&self) -> Option<u64> {
        let tree = &self.tree;
        let bytes = tree.quota.bytes.filter(|_| tree.spared_below == 0)?.max(tree.bytes_when_limited?);
        let with_backups = CHUNK_BYTES_FACTOR_WITH_BACKUPS + tree.backups.copies_for_failures();
        let factor = if tree.replaced.is_empty() { CHUNK_BYTES_FACTOR } else { with_backups };
        let rounding = (tree.inodes.len() + tree.snapshots.versions.len()) as u64 * DRIVE_UNIT_BYTES;
        Some(bytes.saturating_add(rounding).saturating_mul(factor).saturating_add(CHUNK_BYTES_MARGIN))
    }

    /// Records what the volume holds under a new quota, once the writers that did not know of it have had time to commit.
    pub(super) fn tick_quota(&mut self) {
        let tree = &self.tree;
        if tree.quota.bytes.is_none()
            || tree.bytes_when_limited.is_some()
            || !tree.format_level.allows(Feature::ChunkLimits)
        {
            return;
        }
        let since = *self.quota_ledger.awaits_writes_since.get_or_insert(self.now.moment);
        if self.now.moment - since >= EARLIER_WRITES_WAIT
            || !tree.write_epochs.keys().any(|&inode| tree.is_being_written(inode))
        {
            self.change(Change::BytesWhenLimited(Some(self.tree.totals.used_bytes())));
        }
    }

    /// Records the size that the store reports. Only a rewrite of the log can free space there, so the store
    /// counts as full once it has no room for a rewrite.
    pub fn record_store_bytes(&mut self, bytes: u64) {
        let since = self.quota_ledger.store_full_since.unwrap_or(self.now.moment);
        self.quota_ledger.store_bytes = bytes;
        self.quota_ledger.store_full_since = (bytes + self.log.rewrite_bytes_left(&self.tree)
            >= self.settings.max_store_bytes())
        .then_some(since);
    }

    pub(super) fn set_limit(&mut self, limit: QuotaLimit) {
        if let QuotaLimit::Bytes(Some(bytes)) = limit
            && self.tree.quota.bytes.is_none_or(|earlier| bytes < earlier)
        {
            self.quota_ledger.awaits_writes_since = None;
            if self.tree.bytes_when_limited.is_some() {
                self.change(Change::BytesWhenLimited(None));
            }
        }
        self.change(Change::Quota(match limit {
            QuotaLimit::Bytes(bytes) => Quota { bytes, ..self.tree.quota },
            QuotaLimit::Files(files) => Quota { files, ..self.tree.quota },
        }));
    }

    /// Turns a refusal for lack of quota or capacity into a wait, while a file that was unlinked before the
    /// call may yet free some.
    pub(super) fn wait_if_space_is_coming(&self, error: AttemptError, asked: Moment) -> AttemptError {
        let is_coming = self.may_unlink_free_space(asked);
        match error {
            AttemptError::Fail(Error::ByteQuota | Error::FileQuota | Error::VolumeFull) if is_coming => {
                self.wait_for_time()
            }
            error => error,
        }
    }

    pub(super) fn may_unlink_free_space(&self, asked: Moment) -> bool {
        !self.tree.orphans.is_empty()
            && self.now.moment < self.quota_ledger.last_unlink.min(asked) + UNLINK_FREES_WITHIN
    }

    pub(super) fn check_may_add_file(&self) -> Attempt {
        let files = self.tree.inodes.len() as u64;
        if self.tree.quota.files.is_some_and(|quota| files >= quota) {
            Err(Error::FileQuota.into())
        } else if files >= self.settings.max_inodes {
            Err(Error::VolumeFull.into())
        } else {
            self.check_may_add_records()
        }
    }

    pub(super) fn check_may_add_records(&self) -> Attempt {
        if self.tree.totals.record_bytes >= self.settings.max_record_bytes() {
            return Err(Error::VolumeFull.into());
        }
        match self.quota_ledger.store_full_since {
            None => Ok(()),
            Some(since) if self.now.moment - since < STORE_COMPACTS_WITHIN => Err(self.wait_for_time()),
            Some(_) => Err(Error::VolumeFull.into()),
        }
    }

    /// Checks the quota for a change that meta makes or orders itself. The change binds the chunks under
    /// `written`, and grows the file to at least `written.end`.
    pub(super) fn check_quota_to_grow(
        &self,
        inode: InodeId,
        written: &std::ops::Range<u64>,
    ) -> Result<(), Error> {
        let Some(free) = self.free_bytes() else { return Ok(()) };
        let file = &self.tree.inodes[&inode];
        let needed = if written.is_empty() { 0..0 } else { indexes(written) };
        let holes = needed.end - needed.start - file.layout.slice(needed).chunk_count();
        let growth =
            file.allocated_bytes_with(holes, file.record.size.max(written.end)) - file.allocated_bytes();
        let preallocated = self.quota_ledger.granted_to(inode) - self.quota_ledger.leased_to(inode);
        if growth <= free.saturating_add(preallocated) { Ok(()) } else { Err(self.refusal_of_bytes()) }
    }

    /// Checks that the quota has room for this many more bytes.
    pub(super) fn check_quota_for(&self, bytes: u64) -> Result<(), Error> {
        if self.free_bytes().is_none_or(|free| bytes <= free) { Ok(()) } else { Err(self.refusal_of_bytes()) }
    }

    /// Checks the quota for the copy that a repair will make, if a file of this size ends inside a frozen chunk.
    pub(super) fn check_quota_to_copy(&self, inode: InodeId, size: u64) -> Result<(), Error> {
        let is_copied = self.tree.has_frozen_chunk(inode, size / CHUNK..size.div_ceil(CHUNK))
            && self.tree.may_keep_replaced_chunks(inode);
        self.check_quota_for(if is_copied { size % CHUNK } else { 0 })
    }

    /// Answers [`Operation::RequestQuota`](catena_wire::meta::Operation::RequestQuota), for which both the quota and the
    /// drives must have room.
    pub(super) fn request_grant(
        &mut self,
        waiter: &Waiter,
        (inode, epoch): (InodeId, Epoch),
        (allocated_bytes, copied_bytes): (u64, u64),
        room: Option<RoomRequest>,
    ) -> Attempt<u64> {
        let room = room.ok_or(Error::Invalid)?;
        let uncounted = if self.tree.may_keep_replaced_chunks(inode) { 0 } else { copied_bytes };
        let by_quota =
            self.request_quota(waiter.client, inode, epoch, allocated_bytes.saturating_sub(uncounted))?;
        let max_headroom = by_quota.saturating_add(uncounted).saturating_sub(allocated_bytes);
        Ok(allocated_bytes + self.request_room(inode, room, (allocated_bytes, max_headroom), waiter.since)?)
    }

    /// Sets quota aside for an allocated size of at least `needed`, and returns the size that it is enough for.
    fn request_quota(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
        needed: u64,
    ) -> Result<u64, Error> {
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::Owned(epoch)) {
            return Err(Error::Recalled);
        }
        let granted = self.quota_ledger.granted_to(inode);
        let wanted = needed.saturating_sub(self.tree.file(inode)?.allocated_bytes());
        match self.free_bytes() {
            Some(free) if wanted.saturating_sub(granted) > free => return Err(self.refusal_of_bytes()),
            Some(_) => self.quota_ledger.set_grant(inode, wanted.max(granted)),
            None => {}
        }
        self.top_up_quota(inode, needed);
        Ok(self.tree.inodes[&inode].allocated_bytes().saturating_add(self.owners_quota(inode)))
    }

    /// Returns the grant of a new owner.
    pub(super) fn first_quota_grant(&mut self, inode: InodeId) -> u64 {
        self.top_up_quota(inode, 0);
        self.hold_idle_room(inode, 0);
        self.quota_grant(inode)
    }

    /// For an owner that is about to buffer writes.
    pub(super) fn top_up_grant_to_buffer(&mut self, inode: InodeId) {
        self.top_up_room(inode, self.tree.inodes[&inode].allocated_bytes(), self.owners_quota(inode));
    }

    /// Adds what headroom can be spared above an allocated size of `needed`.
    fn top_up_quota(&mut self, inode: InodeId, needed: u64) {
        if let Some(free) = self.free_bytes() {
            let (allocated, granted) =
                (self.tree.inodes[&inode].allocated_bytes(), self.quota_ledger.granted_to(inode));
            let needed = needed.max(allocated);
            let wanted = (needed - allocated).saturating_add(headroom_bytes(needed, free));
            self.quota_ledger.set_grant(inode, wanted.max(granted));
        }
    }

    /// The allocated size up to which the file's owner may write without asking.
    pub(super) fn quota_grant(&self, inode: InodeId) -> u64 {
        let granted = self.owners_quota(inode).min(self.owners_room(inode));
        self.tree.inode(inode).map_or(UNLIMITED, |file| file.allocated_bytes().saturating_add(granted))
    }

    fn owners_quota(&self, inode: InodeId) -> u64 {
        self.free_bytes().map_or(UNLIMITED, |_| self.quota_ledger.granted_to(inode))
    }

    /// The most that one range lease may set aside. Near the quota, or on a nearly full cluster, that is less than a chunk, and shared
    /// writes are then counted one by one.
    pub(super) fn spare_bytes(&self) -> u64 {
        self.free_bytes().unwrap_or(UNLIMITED).min(self.free_room()) / HEADROOM_DIVISOR
    }

    /// The quota that is neither used nor granted, or `None` if there is no limit.
    fn free_bytes(&self) -> Option<u64> {
        if self.is_too_full_for_layouts() {
            return Some(0);
        }
        let taken = self.tree.totals.used_bytes().saturating_add(self.quota_ledger.granted_bytes);
        self.tree.quota.bytes.map(|quota| quota.saturating_sub(taken))
    }

    pub(super) fn is_too_full_for_layouts(&self) -> bool {
        self.tree.totals.record_bytes >= self.settings.max_record_bytes_for_writes()
    }

    /// Halfway from the limit for creates to that for writes, so that versions alone never stop writes.
    pub(super) fn is_too_full_for_versions(&self) -> bool {
        self.tree.totals.record_bytes
            >= self.settings.max_record_bytes().midpoint(self.settings.max_record_bytes_for_writes())
    }

    fn refusal_of_bytes(&self) -> Error {
        if self.is_too_full_for_layouts() { Error::VolumeFull } else { Error::ByteQuota }
    }

    /// Parks a call until the next tick, at which it is attempted again. No file has inode
    /// number 0, so nothing wakes the call sooner.
    pub(super) fn wait_for_time(&self) -> AttemptError {
        AttemptError::Wait(self.settings.volume.inode(0))
    }
}
