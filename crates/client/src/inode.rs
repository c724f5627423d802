//! What this client has cached about one inode, and the leases that cover it.
//!
//! Nothing here does I/O. The invariants:
//!
//! - A lease is used only while the session is valid, and is dropped here *before* meta is told.
//! - `lease_generation` changes whenever a lease mode ends. If it is the same before and after a fetch, and the session
//!   is valid afterwards, the lease covered the whole fetch.
//! - A reply grants nothing unless its serial is higher than every serial seen for the inode.
//! - Unsynced writes are dropped only together with an entry in the inode's [`FileErrors`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catena_os::collections::HashSet;
use catena_os::{Condvar, Mutex, MutexGuard};
use catena_recovery::RecoveryTable;
use catena_types::{Epoch, InodeId, Layout, Moment};
use catena_wire::meta::{self, Claim, InodeInfo, Kind, LeaseMode, Name, Release, Serial, Timestamp, Want};

use crate::chunk_io::{FrozenChunks, StoredChunk};
use crate::data_cache::FileData;
use crate::execution::Execution;
use crate::following::Following;
use crate::handle::errors::{ErrorCounts, FileErrors};
use crate::handle::locks::HeldLocks;
use crate::lapses::Lapses;
use crate::late_grants::LateGrants;
use crate::names::checks::{Checks, Lookups};
use crate::names::prefetch::Prefetcher;
use crate::read::invalidator::Invalidator;
use crate::read::pages::Pages;
use crate::recovery::{InodeRecords, Saved, SavedLapsedSave};
use crate::session::Session;
use crate::write::stores::Stores;
use crate::write::{Appenders, Owner, PendingAppends, RangeLeases, Streams, WriteBacks, WriterReports};
use crate::{Result, interrupt};

/// Allows for a clock that runs slower than the leader's.
const DIRECTORY_LEASE: Duration = meta::DIRECTORY_LEASE.saturating_sub(Duration::from_millis(50));
const MAX_ABSENT_NAMES: usize = 256;

pub(crate) type Guard<'a> = MutexGuard<'a, State>;

pub(crate) struct Inode {
    pub id: InodeId,
    pub session: Arc<Session>,
    /// Never held across a transfer or a call.
    pub state: Mutex<State>,
    pub changed: Condvar,
    cached_at: Moment,
}

impl Inode {
    pub fn new(
        id: InodeId,
        session: Arc<Session>,
        invalidator: Arc<Invalidator>,
        recovery: RecoveryTable,
    ) -> Self {
        Self {
            id,
            session,
            state: Mutex::new(State::new(id, invalidator, recovery)),
            changed: Condvar::new(),
            cached_at: Moment::now(),
        }
    }

    /// A recall can name a new file before its creator has learned the number. So an inode that this client first heard of during
    /// a creating `open` keeps its hold until that call has ended. Otherwise meta could remove it before it has been opened.
    pub fn may_give_up_hold(&self, state: &State) -> bool {
        !state.is_in_use() && !self.session.is_creating_since(self.cached_at)
    }

    /// Locks the state, and fails if the handles that were open at `earlier` have failed since.
    pub fn check_writes_since(&self, earlier: &ErrorCounts) -> Result<()> {
        self.state.lock().errors.check_writes_since(earlier)
    }

    pub fn wait_while(&self, state: &mut Guard<'_>, blocked: impl Fn(&State) -> bool) -> Result<()> {
        while blocked(state) {
            self.session.check_alive()?;
            interrupt::wait(&self.changed, state)?;
        }
        Ok(())
    }
}

pub(crate) struct State {
    pub id: InodeId,
    pub invalidator: Arc<Invalidator>,
    /// The highest serial in any reply or recall for this inode.
    pub serial: Serial,
    /// Meta keeps the inode alive for this client.
    pub held: bool,
    /// Meta has described the inode to this process. A successor inherits a hold without that.
    is_described: bool,
    /// The sequence number of the session's latest call when a hold or a lease was last recalled or given up. The inode
    /// stays cached until all calls up to that number are over, so that `serial` can reject a late grant.
    pub remember_until: u64,
    /// Each field is exact only under the lease that covers it.
    pub attributes: meta::Attributes,
    /// A symlink's target.
    pub target: Option<Bytes>,
    /// Meta has said that this is a view in a snapshot.
    pub is_immutable: bool,
    pub unlinked: bool,
    /// Spares the inode one round of eviction.
    pub recently_used: bool,
    /// A background job is queued or running.
    pub has_task: bool,

    /// Whether this client has the names lease.
    pub names: bool,
    /// The parents and names that are known to lead here. Empty without `names`.
    pub entries: Vec<(InodeId, Name)>,

    pub mode: LeaseMode,
    pub lease_generation: u64,
    /// A cache above this client may have pages of the file, whether it is open or not.
    pub pages: Pages,
    pub write_backs: WriteBacks,
    pub stores: Stores,
    pub following: Following,
    pub execution: Execution,
    /// Includes an owner's uncommitted chunks.
    pub layout: Layout,
    pub frozen: FrozenChunks,
    pub data: FileData,
    /// For a directory: when its mode ends by itself, and names that it is known to lack until then.
    expires: Moment,
    absent: HashSet<Name>,
    pub prefetcher: Prefetcher,
    pub checks: Checks,
    pub lookups: Lookups,
    /// Present exactly while the mode is `Owned`.
    pub owner: Option<Box<Owner>>,
    /// The epoch of an ownership that has ended here, while its final commit is in flight.
    pub committing_epoch: Option<Epoch>,
    /// The epoch of the last ownership that ended. A late grant of that epoch is ignored.
    pub ended_epoch: Epoch,
    pub lapses: Lapses,
    /// The file as it was when its write lease was last lost, in case a [write then fails](crate::failed_saves).
    pub lapsed_save: Option<Box<Saved<SavedLapsedSave>>>,
    /// A thread is giving up the lease mode. No other thread may start to use the mode, or to give it up.
    pub is_giving_up_mode: bool,
    /// Until then the mode is not given up under a read in progress, because one of them has had to start again.
    pub readers_awaited_until: Moment,
    pub late_grants: LateGrants,
    pub shared: SharedUse,
    /// They last while the file is open for writing, since a writer that pauses loses its lease mode.
    pub streams: Streams,
    /// The bytes that this client's latest adjoining punches have covered together.
    pub punched: std::ops::Range<u64>,
    /// Appends that have returned and may not be durable. They outlast any lease mode.
    pub pending_appends: PendingAppends,

    /// Calls in progress.
    pub readers: u32,
    /// The readers that are waiting for a layout from meta.
    pub locating_readers: u32,
    pub shared_writers: u32,
    pub acquirers: u32,
    /// An owner's writes that are asking meta whether they may be buffered.
    pub resuming_writers: u32,
    pub opening: u32,

    /// Both include calls to `open` in progress.
    pub opens: u32,
    pub writable_opens: u32,
    /// Those that may read too, as a writable mapping needs.
    pub mappable_opens: u32,
    pub appenders: Appenders,
    pub writer_reports: WriterReports,
    pub locks: HeldLocks,
    pub long_writes: crate::write::LongWrites,
    pub errors: FileErrors,
    /// When the mode was granted, meta knew of dropped writes that no sync had reported.
    pub has_dropped_writes_at_meta: bool,
    /// Meta has said that reads must fail. It does not say when that ends.
    pub may_be_unreadable: bool,
    /// Meta must hear of the writes among these bytes, because the file lacks some that were refused.
    pub refused_span: Option<(u64, u64)>,
    /// The same, for refused writes whose descriptors are still open.
    pub watched_span: Option<(u64, u64)>,
    pub rewrites: Option<Box<crate::rewrites::Rewrites>>,
    /// The latest dropped writes that a sync on any host has reported.
    pub reported_loss: Serial,
    /// What a successor would know of the unsynced writes, the errors and the locks.
    pub records: InodeRecords,
}

/// The state that lasts for as long as a shared lease mode does.
#[derive(Default)]
pub(crate) struct SharedUse {
    pub last_used: Moment,
    /// Under this epoch, meta keeps appends from being overtaken by overwrites below this offset.
    pub overwritable: Option<(Epoch, u64)>,
    /// The session has expired under this mode, and other writers' may have too. Their late writes could replace the next
    /// one, so that asks meta first, which answers once they are back or have lost their leases.
    pub must_reserve: bool,
    /// In this epoch meta has granted a reservation, and so knows that this client may write in place. Without that, it would
    /// fence only the file's end if this host were lost.
    pub reserved_in: Option<Epoch>,
    /// The shared writers that are waiting for a reservation, and so have no bytes on their way.
    pub reserving_writers: u32,
    /// A write failed, and may still land.
    pub in_doubt: bool,
    /// Present from the first range lease on.
    pub ranges: Option<Box<RangeLeases>>,
}

impl State {
    fn new(id: InodeId, invalidator: Arc<Invalidator>, recovery: RecoveryTable) -> Self {
        let never = Timestamp::default();
        let attributes = meta::Attributes {
            kind: Kind::File,
            permissions: 0,
            uid: 0,
            gid: 0,
            links: 0,
            device: 0,
            size: 0,
            allocated_bytes: 0,
            gaps_end: 0,
            accessed: never,
            modified: never,
            changed: never,
            has_xattrs: false,
            preallocated_size: 0,
        };
        Self {
            id,
            invalidator,
            serial: Serial(0),
            held: false,
            is_described: false,
            remember_until: 0,
            attributes,
            target: None,
            is_immutable: false,
            unlinked: false,
            recently_used: true,
            has_task: false,
            names: false,
            entries: Vec::new(),
            mode: LeaseMode::None,
            lease_generation: 0,
            pages: Pages::default(),
            write_backs: WriteBacks::default(),
            stores: Stores::default(),
            following: Following::default(),
            execution: Execution::default(),
            layout: Layout::default(),
            frozen: FrozenChunks::default(),
            data: FileData::default(),
            expires: Moment::ZERO,
            absent: HashSet::default(),
            prefetcher: Prefetcher::default(),
            checks: Checks::default(),
            lookups: Lookups::default(),
            owner: None,
            committing_epoch: None,
            ended_epoch: Epoch(0),
            lapses: Lapses::default(),
            lapsed_save: None,
            is_giving_up_mode: false,
            readers_awaited_until: Moment::ZERO,
            late_grants: LateGrants::default(),
            shared: SharedUse::default(),
            streams: Streams::default(),
            punched: 0..0,
            pending_appends: PendingAppends::default(),
            readers: 0,
            locating_readers: 0,
            shared_writers: 0,
            acquirers: 0,
            resuming_writers: 0,
            opening: 0,
            opens: 0,
            writable_opens: 0,
            mappable_opens: 0,
            appenders: Appenders::default(),
            writer_reports: WriterReports::default(),
            locks: HeldLocks::default(),
            long_writes: Default::default(),
            errors: FileErrors::default(),
            has_dropped_writes_at_meta: false,
            may_be_unreadable: false,
            refused_span: None,
            watched_span: None,
            rewrites: None,
            reported_loss: Serial::default(),
            records: InodeRecords::new(recovery),
        }
    }

    pub fn is_directory(&self) -> bool {
        self.attributes.kind == Kind::Directory
    }

    /// The file's chunk at `index`, or `None` for a hole.
    pub fn locate(&self, index: u64) -> Option<StoredChunk> {
        Some(self.frozen.locate(self.id, index, self.layout.place(index)?))
    }

    /// Whether meta keeps nothing for this client about the inode, so that it needs no release and no claim. A
    /// directory may be a snapshot's root, which has a names lease.
    pub fn is_unknown_to_meta(&self) -> bool {
        self.is_immutable && !self.is_directory() && self.opens == 0 && !self.locks.holds_any()
    }

    pub fn is_shared(&self) -> bool {
        matches!(self.mode, LeaseMode::SharedRead | LeaseMode::SharedWrite(_))
    }

    /// The mode is about to end, and must not be used.
    pub fn is_mode_ending(&self) -> bool {
        self.is_giving_up_mode
            || self.owner.as_ref().is_some_and(|owner| owner.has_failed)
            || self.shared.ranges.as_ref().is_some_and(|ranges| ranges.has_failed)
    }

    pub fn allows(&self, want: Want) -> bool {
        match want {
            Want::Name => self.held && self.is_described,
            Want::Status | Want::StatusIfHeard => self.names && self.knows_contents(),
            Want::WriteBack => self.owner.is_some(),
            _ if self.owns_only_for_stores() => false,
            Want::Read => self.mode != LeaseMode::None,
            Want::Write | Want::WriteSlice => self.mode.epoch().is_some(),
            Want::Own | Want::Map => self.owner.is_some(),
            Want::Cache => self.mode == LeaseMode::Cached || self.owner.is_some(),
        }
    }

    /// Whether the size and the modification time are exact.
    pub fn knows_contents(&self) -> bool {
        match self.mode {
            LeaseMode::Cached => !self.is_directory() || self.is_immutable || Moment::now() < self.expires,
            LeaseMode::Owned(_) => true,
            LeaseMode::None | LeaseMode::SharedRead | LeaseMode::SharedWrite(_) => false,
        }
    }

    /// Whether a write that has returned would be lost, or might be, if the file's write lease ended now.
    pub fn has_buffered_writes_at_risk(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.has_writes_at_risk())
            || self.shared.ranges.as_ref().is_some_and(|ranges| ranges.has_writes_at_risk())
    }

    pub fn is_in_use(&self) -> bool {
        self.opens > 0
            || self.mode.epoch().is_some()
            || self.is_giving_up_mode
            || !self.pending_appends.is_empty()
            || !self.write_backs.is_empty()
    }

    /// The latest failure has dropped writes that had already returned.
    pub fn record_dropped_writes(&mut self) {
        self.errors.record_dropped_writes(self.serial);
    }

    /// Whether the inode must stay in the cache, even without a hold, for a later sync to report dropped writes.
    pub fn has_error_to_report(&self) -> bool {
        self.errors.has_unreported() && !self.unlinked
    }

    /// Whether a background task may fall due.
    pub fn needs_watching(&self) -> bool {
        self.is_shared()
            || self.owner.is_some()
            || self.is_giving_up_mode
            || !self.pending_appends.is_empty()
            || !self.write_backs.is_empty()
            || (self.unlinked && self.held)
            || self.appenders.must_withdraw()
            || self.must_withdraw_as_writer()
    }

    pub fn lacks(&self, name: &[u8]) -> bool {
        self.absent.contains(name) && self.knows_contents()
    }

    /// For a directory whose lease has run out. Returns whether that lease had covered the absence of any name.
    pub fn take_absent_names(&mut self) -> bool {
        !std::mem::take(&mut self.absent).is_empty()
    }

    /// Records that a lookup in this directory, begun during `lease_generation`, did not find `name`.
    pub fn record_absent(&mut self, name: &[u8], lease_generation: u64) {
        self.checks.record_miss();
        if self.lease_generation == lease_generation
            && self.knows_contents()
            && self.absent.len() < MAX_ABSENT_NAMES
        {
            self.absent.insert(name.to_vec());
        }
    }

    /// Applies meta's reply to a call that was `sent` at that moment. Returns false, and changes nothing, if a newer
    /// reply, a recall or a rejoin has overtaken it.
    pub fn apply_info(&mut self, info: &InodeInfo, sent: Moment, floor: Serial) -> bool {
        if info.serial <= self.serial || info.serial < floor {
            self.following.note_confirmations(info, self.owner.is_some());
            return false;
        }
        self.serial = info.serial;
        self.adopt(info, sent);
        true
    }

    /// Takes the attributes and the rights in `info`, which the caller knows to be current.
    pub fn adopt(&mut self, info: &InodeInfo, sent: Moment) {
        (self.held, self.is_described) = (true, true);
        self.is_immutable = info.is_immutable;
        self.recently_used = true;
        self.names |= info.names;
        self.following.adopt(info, self.owner.is_some() || self.committing_epoch.is_some());
        self.execution.adopt(info);
        self.reported_loss = self.reported_loss.max(info.reported_loss);
        self.may_be_unreadable = info.is_unreadable;
        (self.refused_span, self.watched_span) = (info.refused_span, info.watched_span);
        if self.errors.record_renewal(info.renewed, info.serial) {
            self.save();
        }
        self.unlinked |= info.attributes.links == 0;
        self.target.clone_from(&info.target);
        self.attributes = self.merged(info.attributes);
        if let Some((mode, layout)) = &info.grant {
            self.apply_grant(*mode, layout, info, sent);
        }
    }

    /// Meta's attributes, with this client's size and times where its lease makes those more recent.
    pub fn merged(&self, theirs: meta::Attributes) -> meta::Attributes {
        let ours = &self.attributes;
        if self.is_directory() || !(self.knows_contents() || self.committing_epoch.is_some()) {
            return theirs;
        }
        let (size, allocated_bytes, modified) = (ours.size, ours.allocated_bytes, ours.modified);
        meta::Attributes {
            size,
            allocated_bytes,
            gaps_end: ours.gaps_end,
            modified,
            changed: ours.changed.max(theirs.changed),
            ..theirs
        }
    }

    fn apply_grant(&mut self, mode: LeaseMode, layout: &Layout, info: &InodeInfo, sent: Moment) {
        let stays_shared =
            self.is_shared() && matches!(mode, LeaseMode::SharedRead | LeaseMode::SharedWrite(_));
        // Ignoring a grant is always safe. An owner's own state is newer than any reply.
        if self.is_giving_up_mode
            || self.pages.truncates.is_at_meta
            || self.owner.is_some()
            || mode == LeaseMode::Owned(self.ended_epoch)
            || ((self.shared_writers > 0 || self.shared.ranges.is_some()) && mode != self.mode)
        {
            return;
        }
        if stays_shared {
            self.layout.overlay(layout);
        } else {
            if self.mode == LeaseMode::Cached && matches!(mode, LeaseMode::Owned(_)) {
                // No other host could write in between, so the pages stay.
                self.leave_mode();
            } else if mode != self.mode || self.is_directory() {
                self.end_mode();
            }
            self.layout = layout.clone();
            self.shared.last_used = Moment::now();
        }
        self.mode = mode;
        self.frozen = FrozenChunks::of(info);
        self.has_dropped_writes_at_meta = info.has_dropped_writes;
        self.attributes = info.attributes;
        self.expires = sent + DIRECTORY_LEASE;
        if let LeaseMode::Owned(epoch) = mode {
            self.owner = Some(Box::new(Owner::new(epoch, info)));
            self.record_durable_eof();
        }
    }

    /// Any [pages](crate::read::pages) that are left become stale. Returns the layout that the mode covered.
    pub fn end_mode(&mut self) -> Layout {
        self.drop_pages(true);
        self.write_backs.uncover();
        self.leave_mode()
    }

    /// As [`Self::end_mode`], if no other host can write before the next mode begins.
    pub fn leave_mode(&mut self) -> Layout {
        if let Some(owner) = self.owner.take() {
            self.ended_epoch = owner.epoch;
        }
        self.mode = LeaseMode::None;
        self.lease_generation += 1;
        self.data.clear();
        self.absent = HashSet::default();
        self.shared = SharedUse::default();
        std::mem::take(&mut self.layout)
    }

    /// A release that gives up nothing. The caller sets the flags that it needs.
    pub fn release(&self, inode: InodeId) -> Release {
        self.release_as(inode, true)
    }

    /// As [`Self::release`], and says whether the file is open for writing only if `reports_writer`.
    pub fn release_as(&self, inode: InodeId, reports_writer: bool) -> Release {
        let (serial, follows) = (self.serial, self.following.handles > 0);
        let writer_report = if reports_writer { self.writer_report() } else { 0 };
        Release {
            inode,
            serial,
            names: false,
            mode: false,
            forget: false,
            abandon: false,
            follows,
            writer_report,
            long_write_report: self.long_writes.report,
        }
    }

    /// The release of a write mode under which a write may still land. It makes meta fence the file.
    pub fn abandoning_release(&self, inode: InodeId) -> Release {
        Release { mode: true, abandon: true, ..self.release(inode) }
    }

    /// What to reclaim from a new leader. What is not claimed is given up.
    pub fn claim(&mut self, inode: InodeId) -> Option<Claim> {
        if self.is_unknown_to_meta() {
            return None;
        }
        if self.is_directory() {
            self.end_mode();
        }
        if self.committing_epoch.is_some() {
            // The new leader will not know of a `Cached` lease that the commit may have left.
            self.lease_generation += 1;
        }
        let mode = self.committing_epoch.map_or(self.mode, LeaseMode::Owned);
        let is_wanted = self.opens > 0 || self.names || mode != LeaseMode::None || self.may_have_stores();
        let is_wanted = is_wanted || self.stores.were_dropped_by_crash;
        self.held &= is_wanted;
        if !is_wanted {
            self.execution.record_hold_ended();
        }
        is_wanted.then(|| Claim {
            inode,
            serial: self.serial,
            names: self.names,
            mode,
            locked: self.locks.holds_any(),
            is_appender: self.appenders.is_claimed(),
            follows: self.following.handles > 0,
            writer_report: self.writer_report(),
            long_write_report: self.long_writes.report,
            may_have_stores: self.may_have_stores() && !self.write_backs.are_overtaken,
            executes: self.execution.is_claimed(),
            has_dropped_stores: self.stores.were_dropped_by_crash,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn new_state() -> State {
        State::new(InodeId(7), Arc::default(), RecoveryTable::default())
    }

    fn info(serial: u64, size: u64, mode: Option<LeaseMode>) -> InodeInfo {
        InodeInfo {
            inode: InodeId(7),
            serial: Serial(serial),
            attributes: meta::Attributes { size, links: 1, ..new_state().attributes },
            target: None,
            names: true,
            grant: mode.map(|mode| (mode, Layout::default())),
            quota_grant: meta::UNLIMITED,
            is_immutable: false,
            frozen_below: 0,
            origins: Default::default(),
            lost: Vec::new(),
            has_dropped_writes: false,
            is_unreadable: false,
            refused_span: None,
            watched_span: None,
            reported_loss: Serial::default(),
            unsynced: Default::default(),
            is_followed: false,
            is_dense: false,
            has_dirty_tail: false,
            has_passed_no_stores: false,
            is_executed: false,
            rewritten_size: 0,
            unconfirmed_from: None,
            only_appended_since: None,
            renewed: Serial::default(),
            last_write: None,
        }
    }

    fn apply_info(state: &mut State, info: InodeInfo) -> bool {
        state.apply_info(&info, Moment::now(), Serial(0))
    }

    #[test]
    fn a_grant_that_its_recall_overtook_grants_nothing() {
        let mut state = new_state();
        state.serial = Serial(6);
        assert!(!apply_info(&mut state, info(5, 0, Some(LeaseMode::Cached))));
        assert!(!state.allows(Want::Read) && !state.names && !state.held);
    }

    #[test]
    fn a_reply_that_a_recall_overtook_still_tells_of_a_follower() {
        let mut state = new_state();
        state.serial = Serial(6);
        apply_info(&mut state, InodeInfo { is_followed: true, ..info(5, 0, None) });
        assert!(state.must_announce(u64::MAX));
    }

    #[test]
    fn a_grant_from_before_the_last_join_grants_nothing() {
        assert!(!new_state().apply_info(&info(5, 0, Some(LeaseMode::Cached)), Moment::now(), Serial(6)));
    }

    #[test]
    fn an_owner_keeps_its_own_size_and_never_returns_to_an_ended_epoch() {
        let mut state = new_state();
        let owned = Some(LeaseMode::Owned(Epoch(3)));
        apply_info(&mut state, info(1, 0, owned));
        state.attributes.size = 100;
        apply_info(&mut state, info(2, 0, owned));
        apply_info(&mut state, info(3, 0, None));
        assert_eq!(state.attributes.size, 100);
        state.end_mode();
        apply_info(&mut state, info(4, 0, owned));
        assert!(!state.allows(Want::Write));
    }

    #[test]
    fn a_name_is_absent_only_under_the_lease_that_covered_its_lookup() {
        let mut state = new_state();
        let mut directory = info(1, 0, Some(LeaseMode::Cached));
        directory.attributes.kind = Kind::Directory;
        apply_info(&mut state, directory.clone());
        let lease_generation = state.lease_generation;
        state.record_absent(b"a", lease_generation);
        assert!(state.lacks(b"a"));
        apply_info(&mut state, InodeInfo { serial: Serial(2), ..directory });
        state.record_absent(b"b", lease_generation);
        assert!(!state.lacks(b"a") && !state.lacks(b"b"));
    }
}
