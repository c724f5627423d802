//! When stores to a mapping reach other hosts.
//!
//! The kernel reports no store, so any page of a file that is open for writing may be modified. Under either lease:
//!
//! - **A lock carries its holder's stores to the next holder.** Before a lock is given up, the stores to *every* file are
//!   put where other hosts' reads find them, since a lock on one file may guard another. Those to the holder's files are made durable.
//! - **No store replaces a later write.** Another host's write waits until the pages have been written back. If it has not
//!   waited, because this host was out of reach, the stores are *overtaken*. They are dropped, and the next sync fails.
//! - **Programs that share memory start afresh once stores to it are lost.** SQLite and LMDB never sync that file. Each user keeps a
//!   lock on a part of it, and the first user rebuilds it. So its locks and page reads fail until those users have closed it. Meta does
//!   the same for the users on other hosts.
//!
//! An owner that only readers are waiting for keeps its pages, since a `read` into a mapping would lose its bytes in a drop.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use catena_types::{InodeId, Moment};
use catena_wire::meta::{AfterCommit, LeaseMode, LockKind, MappingReport, Operation, Serial, Want};
use rustix::io::Errno;

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::recovery::{Saved, SavedMapping, SavedWriteBacks};
use crate::{Caller, Client, Error, Lock, LockFamily, Result};

/// What locks must know of one file's stores.
#[derive(Default)]
pub(crate) struct Stores {
    /// Pages have been read since the file was opened for writing.
    pub is_mapped: bool,
    /// Some have been written back since then.
    pub has_stored: bool,
    /// So many of its write-backs are durable, or recorded as dropped.
    durable_write_backs: u64,
    /// When the latest write-back arrived.
    pub written_back_at: Moment,
    /// The [tenure](crate::handle::locks::HeldLocks::tenure) in which meta was last told of the mapping.
    announced_in: Option<u64>,
    /// When the latest writes were dropped of which meta has been told.
    reported_drop: Option<Moment>,
    /// When the stores were dropped that meta was last told of, unless it has since heard that a sync has reported them.
    loss_at_meta: Option<Moment>,
    /// A call that changes `loss_at_meta` is in flight.
    is_updating_loss: bool,
    /// A predecessor has died with unsynced writes to the file.
    pub has_lost_predecessors_writes: bool,
    /// They may include stores, and meta has yet to be told. An owner does not announce the stores that it buffers.
    pub were_dropped_by_crash: bool,
    pub mapper: crate::mappers::Mapper,
    /// Some of the dropped stores found no room, so the file is [unreadable](crate::flaws).
    are_refused: bool,
    /// When the stores were dropped that meta was last told of as refused.
    refusal_at_meta: Option<Moment>,
    /// The latest threads to open the file for writing or to read its pages. They may have unmapped it by the time that they unlock.
    pub users: Vec<u32>,
}

impl Stores {
    const MAX_USERS: usize = 64;

    fn has_had_write_backs(&self) -> bool {
        self.written_back_at > Moment::ZERO
    }
}

impl State {
    pub fn record_user(&mut self, thread: u32) {
        let users = &mut self.stores.users;
        let is_new = users.extract_if(.., |other| *other == thread).count() == 0;
        users.insert(0, thread);
        users.truncate(Stores::MAX_USERS);
        if is_new && self.stores.is_mapped {
            self.save_mapping();
        }
    }

    pub fn record_mapped(&mut self) {
        if self.writable_opens > 0 && !std::mem::replace(&mut self.stores.is_mapped, true) {
            self.save_mapping();
        }
    }

    /// Call before stores are recorded as dropped. Programs that share memory have their own rule, and must read the file to rebuild it.
    pub fn note_cause_of_dropped_stores(&mut self, cause: &Error) {
        self.stores.are_refused =
            self.has_refused_stores() || cause.is_lack_of_room() && !self.is_shared_memory();
    }

    pub fn is_shared_memory(&self) -> bool {
        self.locks.has_locked_a_part() || self.stores.announced_in.is_some()
    }

    pub fn has_refused_stores(&self) -> bool {
        self.stores.are_refused && self.errors.has_unreported()
    }

    /// The time of the latest refusal, if meta knows of it. Meta then also knows when another host has ended it.
    pub fn refusal_at_meta(&self) -> Option<Moment> {
        self.stores.refusal_at_meta.filter(|&at| self.errors.dropped_at() == Some(at))
    }

    /// For a [refusal](Self::refusal_at_meta) that meta has since forgotten.
    pub fn end_refusal(&mut self, refusal: Moment) {
        self.stores.are_refused &= self.refusal_at_meta() != Some(refusal);
    }

    pub fn may_have_modified_pages(&self) -> bool {
        self.writable_opens > 0 && (self.pages.may_exist || self.invalidator.is_dropping(self.id))
    }

    pub fn may_have_stores(&self) -> bool {
        self.may_have_modified_pages() || !self.write_backs.is_empty()
    }

    /// Another host may have written the file since its pages were read.
    pub fn overtake_stores(&mut self) {
        if !self.write_backs.are_overtaken {
            self.write_backs.overtaken_after = self.serial;
        }
        self.write_backs.are_overtaken |= self.may_have_stores();
        self.drop_pages(true);
    }

    fn may_keep_pages_as_reader(&self) -> bool {
        self.allows(Want::Own)
            && !self.is_mode_ending()
            && self.pages.may_exist
            && !self.locks.has_locked_a_part()
            && !self.invalidator.is_dropping(self.id)
            && !(self.pages.are_leaving() || self.pages.keepers.is_any() || self.pages.truncates.is_any())
    }
}

impl Client {
    /// Call before `caller` gives up a lock on `locked`. The unlock then makes its stores durable, and waits for no other process's.
    pub fn write_back_stores_of(&self, caller: Caller, locked: InodeId) -> Result<()> {
        let files = std::cell::LazyCell::new(|| self.core.lost_locks.files_of(caller));
        self.core
            .write_back_files(|inode| inode == locked || files.as_ref().is_none_or(|it| it.contains(&inode)))
    }

    /// Has `write_back` called when a file's modified pages must be written back, on a thread that holds no locks. It must
    /// drop no page, and return once the write-backs have been answered. If it returns false, the pages are dropped instead.
    pub fn on_awaited_stores(&self, write_back: impl Fn(InodeId) -> bool + Send + Sync + 'static) {
        self.core.inodes.invalidator.write_back.get_or_init(|| Box::new(write_back));
    }

    /// For a kernel that takes a page for written as soon as it has queued a copy of it. `await_write_backs` is called
    /// after each drop, and must return once those copies have been answered.
    ///
    /// Nothing holds `munmap` up there, so the pages of a file that is open for writing are read only under ownership.
    pub fn on_early_ends_of_write_backs(&self, await_write_backs: impl Fn(InodeId) + Send + Sync + 'static) {
        self.core.inodes.invalidator.await_write_backs.get_or_init(|| Box::new(await_write_backs));
    }
}

impl Core {
    /// Returns once every store so far is seen by any host's next read, and those made `since` then are durable, unless they have been
    /// recorded as dropped. Gives each mapped file that has had any dropped, with the last time.
    pub fn publish_stores(self: &Arc<Self>, since: Moment) -> Result<Vec<(Arc<Inode>, Moment)>> {
        let mut drops = Vec::new();
        for inode in self.files_with_stores().values() {
            let dropped_at = match self.publish_stores_to(inode, since) {
                Err(error) if error.is_errno(Errno::INTR) || self.sessions.is_stopped() => return Err(error),
                // One file's failure, such as the end of its volume's session, must not keep the locks of all others.
                outcome => outcome.unwrap_or_else(|_| Some(Moment::now())),
            };
            drops.extend(dropped_at.map(|at| (inode.clone(), at)));
        }
        Ok(drops)
    }

    fn publish_stores_to(self: &Arc<Self>, inode: &Arc<Inode>, since: Moment) -> Result<Option<Moment>> {
        let state = &mut inode.state.lock();
        self.sync_stores(inode, state, since)?;
        let dropped_at = state
            .errors
            .dropped_at()
            .filter(|_| state.stores.is_mapped || state.stores.has_had_write_backs());
        let is_locked = state.locks.holds_any() || !state.locks.unlocking.is_empty();
        if is_locked
            && dropped_at > state.stores.reported_drop
            && Guard::unlocked(state, || self.report_mapping(inode, MappingReport::LostStores))?
        {
            state.stores.reported_drop = dropped_at;
        }
        Ok(dropped_at)
    }

    fn write_back_stores(&self, state: &mut Guard<'_>) -> Result<()> {
        let inode = state.id;
        if state.may_have_modified_pages()
            && !Guard::unlocked(state, || self.inodes.invalidator.write_back(inode))
        {
            Guard::unlocked(state, || self.drop_pages_of(|other| other.id == inode))?;
        }
        Ok(())
    }

    /// [`Self::publish_stores`] leaves an owner's stores in the kernel, and this host may own any file by then.
    pub fn write_back_files(&self, is_wanted: impl Fn(InodeId) -> bool) -> Result<()> {
        for inode in self.files_with_stores().values() {
            if inode.state.lock().may_have_modified_pages() && is_wanted(inode.id) {
                self.write_back_stores(&mut inode.state.lock())?;
            }
        }
        Ok(())
    }

    fn files_with_stores(&self) -> BTreeMap<InodeId, Arc<Inode>> {
        let writable = self.handles.all().into_iter().filter(|file| file.options.write);
        let mut files = BTreeMap::from_iter(writable.map(|file| (file.inode.id, file.inode.clone())));
        self.written_back
            .lock()
            .retain(|&id, inode| inode.upgrade().map(|it| _ = files.entry(id).or_insert(it)).is_some());
        files
    }

    pub fn record_write_back(&self, inode: &Arc<Inode>, state: &mut State) {
        state.stores.written_back_at = Moment::now();
        state.stores.has_stored = state.writable_opens > 0;
        state.stores.mapper.record_write_back();
        if self.has_used_locks.load(SeqCst) {
            self.written_back.lock().insert(inode.id, Arc::downgrade(inode));
        }
    }

    /// Call after a release. An unlock must still report a closed file's dropped stores.
    pub fn forget_write_backs(&self, state: &mut State) {
        if state.writable_opens == 0 && state.errors.dropped_at().is_none() {
            (state.records.mapping, state.records.write_backs) = (None, None);
            if state.stores.has_had_write_backs() {
                self.written_back.lock().remove(&state.id);
            }
        }
    }

    /// Adopts a predecessor's record, once errors, handles and locks have been restored. The file's dropped writes count as stores.
    pub fn restore_mapping(&self, saved: Saved<SavedMapping>) {
        let Some(inode) = self.inodes.get(saved.inode) else { return };
        let state = &mut *inode.state.lock();
        state.stores.users.clone_from(&saved.users);
        state.records.mapping = Some(Box::new(saved));
        if state.writable_opens > 0 {
            state.stores.mapper.record_inherited();
        }
        if state.errors.has_unreported() {
            self.record_write_back(&inode, state);
            // If the predecessor has told meta of the loss, meta must hear of the sync that reports it.
            state.stores.loss_at_meta = state.errors.dropped_at();
        }
        self.forget_write_backs(state);
    }

    /// Adopts a predecessor's record, after [`Self::restore_mapping`].
    pub fn restore_write_backs(&self, saved: Saved<SavedWriteBacks>) {
        let Some(inode) = self.inodes.get(saved.0) else { return };
        let state = &mut *inode.state.lock();
        state.stores.were_dropped_by_crash = state.stores.has_lost_predecessors_writes;
        state.records.write_backs = Some(saved).filter(|_| state.records.mapping.is_some());
    }

    fn sync_stores(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>, since: Moment) -> Result<()> {
        // Another host's read of an owned file recalls it, and so finds its stores.
        if state.owner.is_none() || state.pages.are_staying {
            self.write_back_stores(state)?;
            inode.await_write_backs(state)?;
        }
        let latest = state.write_backs.latest();
        // Earlier stores may be waiting for a chain that is down, which must not hold up unrelated locks.
        if state.stores.durable_write_backs < latest && state.stores.written_back_at >= since {
            inode.await_write_backs(state)?;
            // One that is still queued has not been answered, so the sync may miss it.
            let are_all_applied = state.write_backs.is_empty();
            self.committing(inode, state, Self::sync)?;
            if are_all_applied {
                state.stores.durable_write_backs = state.stores.durable_write_backs.max(latest);
            }
        }
        Ok(())
    }

    /// Call before asking for a lock. Tells meta if the locks that this client has may be those of a program that shares memory.
    pub fn announce_mapping(&self, inode: &Inode, lock: &Lock) -> Result<()> {
        let state = &mut inode.state.lock();
        let tenure = Some(state.locks.tenure);
        if lock.family == LockFamily::Posix
            && (lock.kind == LockKind::Write || state.locks.may_give_up(lock))
            && state.stores.is_mapped
            && state.stores.announced_in != tenure
            && state.locks.handles_with_parts().next().is_some()
            && Guard::unlocked(state, || self.report_mapping(inode, MappingReport::Mapped))?
        {
            state.stores.announced_in = tenure;
        }
        Ok(())
    }

    /// Tells meta of dropped stores that no sync has reported, so that other hosts' syncs and renames report them. A sync must
    /// call this before it asks meta, or the loss could arrive after the sync had cleared it, and be reported twice.
    pub fn update_loss_at_meta(&self, inode: &Inode, state: &mut Guard<'_>) {
        while inode.wait_while(state, |state| state.stores.is_updating_loss).is_ok() {
            let is_unreported = state.stores.has_had_write_backs() && state.errors.has_unreported();
            let loss = state.errors.dropped_at().filter(|_| is_unreported);
            if loss == state.stores.loss_at_meta {
                return;
            }
            state.stores.are_refused &= is_unreported;
            let is_refusal = state.stores.are_refused && self.stores_flaws();
            let report = match is_unreported {
                true if is_refusal => MappingReport::RefusedStores,
                true => MappingReport::UnreportedLoss,
                false => MappingReport::ReportedLoss,
            };
            state.stores.is_updating_loss = true;
            let lost_after = state.errors.lost_after();
            let outcome = Guard::unlocked(state, || self.report_on_stores(inode, report, lost_after));
            state.stores.is_updating_loss = false;
            inode.changed.notify_all();
            if outcome != Ok(true) {
                return;
            }
            (state.stores.loss_at_meta, state.stores.refusal_at_meta) = (loss, loss.filter(|_| is_refusal));
        }
    }

    /// Returns false if the format level does not allow the report yet.
    pub fn report_mapping(&self, inode: &Inode, report: MappingReport) -> Result<bool> {
        self.report_on_stores(inode, report, None)
    }

    fn report_on_stores(
        &self,
        inode: &Inode,
        report: MappingReport,
        lost_after: Option<Serial>,
    ) -> Result<bool> {
        // The level comes with the table.
        inode.session.wait_for_table()?;
        let is_allowed = self.io.chunks.format_level().allows(report.feature());
        if is_allowed {
            inode.session.call(Operation::ReportMapping { inode: inode.id, report, lost_after })?;
        }
        Ok(is_allowed)
    }

    /// Fails while a descriptor that has lost stores to the file keeps a lock on a part of it.
    pub fn check_mapping(&self, state: &State) -> Result<()> {
        if !state.stores.is_mapped || state.errors.latest().is_none() {
            return Ok(());
        }
        let mut files = state.locks.handles_with_parts().flat_map(|handle| self.handles.get(handle));
        if files.any(|file| file.options.write && file.has_seen_dropped_writes(state)) {
            return Err(Error::from(catena_wire::meta::Error::StoresLost));
        }
        Ok(())
    }

    /// Answers a reader's recall by turning the ownership into a cached lease. Returns false if the pages must go instead.
    pub fn share_pages(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> bool {
        if state.pages.are_staying || !state.may_keep_pages_as_reader() {
            return false;
        }
        state.pages.are_staying = true;
        let is_written_back = state.writable_opens == 0
            || Guard::unlocked(state, || self.inodes.invalidator.write_back(inode.id));
        let is_shared = is_written_back
            && state.may_keep_pages_as_reader()
            && self
                .while_leaving(inode, state, |state| {
                    self.apply_write_backs(inode, state)?;
                    self.give_up_mode_at_once(inode, state, AfterCommit::Cache)
                })
                .is_ok();
        state.pages.are_staying = false;
        is_shared && state.mode == LeaseMode::Cached
    }
}
