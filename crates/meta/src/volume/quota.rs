//! Quotas, and the limits that keep a volume within its servers' memory and its store.
//!
//! An owner buffers writes, so a commit that was refused would lose writes that had returned. Instead an owner has
//! a *quota grant*: the allocated size up to which it may grow its file without asking. A write beyond that asks
//! first, and is refused before it is buffered. A commit is never refused for room.
//!
//! Invariants:
//! - What is stored and what is promised stay within the quota together. Only promises of an earlier leader or
//!   from before the quota, and writes in flight to shared files, can take a volume over it.
//! - Nothing that frees room is refused for want of it.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::{ClientId, Epoch, InodeId, Moment};
use catena_wire::meta::{Error, LeaseMode, Quota, QuotaLimit, UNLIMITED, Usage};

use super::garbage::ORPHAN_GRACE;
use super::writing::indexes;
use super::{Attempt, Halt, Settings, Volume};
use crate::tree::Change;

/// An owner gets an eighth more than it needs, within these bounds, so that it seldom has to ask.
const HEADROOM_BYTES: std::ops::RangeInclusive<u64> = 256 << 10..=64 << 20;
/// No headroom is more than this part of what is free, so that idle owners cannot hoard the last of it.
const HEADROOM_DIVISOR: u64 = 32;
/// How long after an unlink its room may take to come back.
const REAPING: Duration = ORPHAN_GRACE.saturating_add(Duration::from_millis(500));
/// A store that is only full of history has been compacted within this long.
const COMPACTION: Duration = Duration::from_secs(30);

impl Settings {
    /// The log takes up to three times the records, and the store's history and free pages take more.
    fn max_record_bytes(&self) -> u64 {
        self.store_bytes / 5
    }

    /// Files that exist may still be written for a good while after creates have stopped.
    fn max_record_bytes_for_writes(&self) -> u64 {
        self.store_bytes / 4
    }

    fn max_store_bytes(&self) -> u64 {
        self.store_bytes / 4 * 3
    }
}

#[derive(Debug, Default)]
pub struct QuotaLedger {
    /// How much each file may still grow, by its owner's quota grant or by its range leases.
    promised: BTreeMap<InodeId, u64>,
    promised_bytes: u64,
    store_bytes: u64,
    store_full_since: Option<Moment>,
    pub last_unlink: Moment,
}

impl QuotaLedger {
    pub fn promise(&mut self, inode: InodeId, bytes: u64) {
        let earlier =
            if bytes > 0 { self.promised.insert(inode, bytes) } else { self.promised.remove(&inode) };
        self.promised_bytes = self.promised_bytes - earlier.unwrap_or(0) + bytes;
    }

    pub fn promise_more(&mut self, inode: InodeId, bytes: u64) {
        self.promise(inode, self.promised_to(inode) + bytes);
    }

    /// The file has grown by this much, or no longer needs it.
    pub fn redeem(&mut self, inode: InodeId, bytes: u64) {
        self.promise(inode, self.promised_to(inode).saturating_sub(bytes));
    }

    fn promised_to(&self, inode: InodeId) -> u64 {
        self.promised.get(&inode).copied().unwrap_or(0)
    }
}

impl Volume {
    pub fn usage(&self) -> Usage {
        let totals = self.tree.totals;
        Usage {
            bytes: totals.allocated_bytes,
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
        }
    }

    /// Takes the store's own word for how much it holds. Only a rewrite can free any of it, so there must
    /// always be room for one.
    pub fn note_store_bytes(&mut self, bytes: u64) {
        let since = self.quota_ledger.store_full_since.unwrap_or(self.now.moment);
        self.quota_ledger.store_bytes = bytes;
        self.quota_ledger.store_full_since =
            (bytes + self.log.owed_bytes(&self.tree) >= self.settings.max_store_bytes()).then_some(since);
    }

    pub(super) fn set_limit(&mut self, limit: QuotaLimit) {
        self.change(Change::Quota(match limit {
            QuotaLimit::Bytes(bytes) => Quota { bytes, ..self.tree.quota },
            QuotaLimit::Files(files) => Quota { files, ..self.tree.quota },
        }));
    }

    /// Puts off a refusal for want of room while a file that was unlinked before the call may yet give some back.
    pub(super) fn await_room(&self, halt: Halt, asked: Moment) -> Halt {
        let is_coming = !self.tree.orphans.is_empty()
            && self.now.moment < self.quota_ledger.last_unlink.min(asked) + REAPING;
        match halt {
            Halt::Fail(Error::ByteQuota | Error::FileQuota | Error::VolumeFull) if is_coming => {
                self.wait_for_time()
            }
            halt => halt,
        }
    }

    pub(super) fn check_room_for_file(&self) -> Attempt {
        let files = self.tree.inodes.len() as u64;
        if self.tree.quota.files.is_some_and(|quota| files >= quota) {
            Err(Error::FileQuota.into())
        } else if files >= self.settings.max_inodes {
            Err(Error::VolumeFull.into())
        } else {
            self.check_room_for_records()
        }
    }

    pub(super) fn check_room_for_records(&self) -> Attempt {
        if self.tree.totals.record_bytes >= self.settings.max_record_bytes() {
            return Err(Error::VolumeFull.into());
        }
        match self.quota_ledger.store_full_since {
            None => Ok(()),
            Some(since) if self.now.moment - since < COMPACTION => Err(self.wait_for_time()),
            Some(_) => Err(Error::VolumeFull.into()),
        }
    }

    /// For a change that meta makes or orders itself: it gives `written` chunks, and the file at least this size.
    pub(super) fn check_room_to_grow(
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
        if growth <= free { Ok(()) } else { Err(self.refusal_of_bytes()) }
    }

    /// Raises an owner's quota grant to at least `needed`.
    pub(super) fn request_quota(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
        needed: u64,
    ) -> Result<u64, Error> {
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::Owned(epoch)) {
            return Err(Error::Recalled);
        }
        let promised = self.quota_ledger.promised_to(inode);
        let wanted = needed.saturating_sub(self.tree.file(inode)?.allocated_bytes());
        match self.free_bytes() {
            Some(free) if wanted.saturating_sub(promised) > free => return Err(self.refusal_of_bytes()),
            Some(_) => self.quota_ledger.promise(inode, wanted.max(promised)),
            None => {}
        }
        Ok(self.top_up_quota_grant(inode, needed))
    }

    /// Adds what headroom can be spared above an allocated size of `needed`.
    pub(super) fn top_up_quota_grant(&mut self, inode: InodeId, needed: u64) -> u64 {
        if let Some(free) = self.free_bytes() {
            let (allocated, promised) =
                (self.tree.inodes[&inode].allocated_bytes(), self.quota_ledger.promised_to(inode));
            let needed = needed.max(allocated);
            let headroom = (needed / 8).clamp(*HEADROOM_BYTES.start(), *HEADROOM_BYTES.end());
            let wanted = (needed - allocated).saturating_add(headroom.min(free / HEADROOM_DIVISOR));
            self.quota_ledger.promise(inode, wanted.max(promised));
        }
        self.quota_grant(inode)
    }

    pub(super) fn quota_grant(&self, inode: InodeId) -> u64 {
        match (self.free_bytes(), self.tree.inode(inode)) {
            (Some(_), Ok(file)) => {
                file.allocated_bytes().saturating_add(self.quota_ledger.promised_to(inode))
            }
            _ => UNLIMITED,
        }
    }

    /// The most that one range lease may set aside. Near the quota that is less than a chunk, and shared writes are then
    /// counted one by one.
    pub(super) fn spare_bytes(&self) -> u64 {
        self.free_bytes().map_or(UNLIMITED, |free| free / HEADROOM_DIVISOR)
    }

    /// Neither stored nor promised. Nothing, if there is no limit.
    fn free_bytes(&self) -> Option<u64> {
        if self.has_no_room_for_layouts() {
            return Some(0);
        }
        let taken = self.tree.totals.allocated_bytes.saturating_add(self.quota_ledger.promised_bytes);
        self.tree.quota.bytes.map(|quota| quota.saturating_sub(taken))
    }

    fn has_no_room_for_layouts(&self) -> bool {
        self.tree.totals.record_bytes >= self.settings.max_record_bytes_for_writes()
    }

    fn refusal_of_bytes(&self) -> Error {
        if self.has_no_room_for_layouts() { Error::VolumeFull } else { Error::ByteQuota }
    }

    /// Every waiting call is attempted again at each tick. No file has this number, so nothing wakes it sooner.
    fn wait_for_time(&self) -> Halt {
        Halt::Wait(self.settings.volume.inode(0))
    }
}
