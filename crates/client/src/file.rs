//! The calls that open, sync and close files.
//!
//! Opening a file needs no call to meta if this client has a hold on it. The hold keeps the file alive, whoever unlinks
//! it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use catena_os::Mutex;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{self, AfterCommit, Kind, NewInode, Operation, Reply, Serial, VolumeId, Want};
use rustix::io::Errno;

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::handover::for_each_in_parallel;
use crate::inode::{Guard, Inode, State};
use crate::locks::PendingUnlocks;
use crate::write::{Owner, unsynced_by};
use crate::{Attributes, Client, Creator, Error, Handle, OpenOptions, Result, interrupt};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Closing {
    Flush,
    KernelFlush,
    Release,
}

impl Client {
    /// Creates a file and opens it. If the name exists, opens that file instead, unless `options` are exclusive.
    pub fn create(
        &self,
        parent: InodeId,
        name: &[u8],
        creator: Creator,
        options: OpenOptions,
    ) -> Result<(Attributes, Handle)> {
        let session = self.core.session(VolumeId::of(parent))?;
        loop {
            match session.while_creating(|| self.open_new(parent, name, creator, options)) {
                Err(error) if error.is(meta::Error::Exists) && !options.exclusive => {}
                outcome => return outcome,
            }
            match self.open_by_name(parent, name, options) {
                Err(error) if error.is(meta::Error::NotFound) || error.is(meta::Error::Stale) => {}
                outcome => return outcome,
            }
        }
    }

    fn open_new(
        &self,
        parent: InodeId,
        name: &[u8],
        creator: Creator,
        options: OpenOptions,
    ) -> Result<(Attributes, Handle)> {
        let unsynced = unsynced_by(options.sync, options.append);
        let new = NewInode { wants_ownership: options.write, unsynced, ..creator.new_inode(Kind::File) };
        let (inode, attributes) = self.core.create(parent, name, new)?;
        if let Some(owner) = inode.state.lock().owner.as_mut().filter(|_| !options.sync) {
            owner.record_announced();
        }
        let handle = self.core.open(inode, Kind::File, OpenOptions { truncate: false, ..options });
        Ok((attributes, handle.map_err(Error::after_partial_change)?))
    }

    fn open_by_name(
        &self,
        parent: InodeId,
        name: &[u8],
        options: OpenOptions,
    ) -> Result<(Attributes, Handle)> {
        let (inode, mut attributes) = self.core.lookup(parent, name)?;
        let handle = self.core.open(inode, Kind::File, options)?;
        if options.truncate {
            (attributes.size, attributes.allocated_bytes) = (0, 0);
        }
        Ok((attributes, handle))
    }

    /// `ESTALE` means that the file vanished after its name was looked up: look it up again.
    pub fn open(&self, inode: InodeId, options: OpenOptions) -> Result<Handle> {
        let inode = self.core.inode(inode)?;
        let handle = self.core.open(inode.clone(), Kind::File, options)?;
        // The handle's writes follow no path. A truncate has made this check itself.
        if options.write && !options.truncate {
            inode.session.check_walk().inspect_err(|_| drop(self.release(handle)))?;
        }
        Ok(handle)
    }

    pub fn is_open(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().opens > 0)
    }

    pub fn is_open_for_writing(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().writable_opens > 0)
    }

    pub fn is_writable(&self, handle: Handle) -> bool {
        self.core.handles.get(handle).is_ok_and(|file| file.options.write)
    }

    /// Whether a change through the handle may return before it is durable.
    pub fn is_buffered(&self, handle: Handle) -> bool {
        self.core.handles.get(handle).is_ok_and(|file| !file.options.sync)
    }

    /// Makes all of this client's writes and mapped stores durable. Fails for as long as a file has dropped writes that no sync of that
    /// file has reported.
    pub fn sync_all(&self) -> Result<()> {
        self.sync_all_with(|_| false)
    }

    /// As [`Client::sync_all`], but drops no page of a file whose stores `write_back` has had [written back](Client::on_awaited_stores).
    pub fn sync_all_with(&self, write_back: impl Fn(InodeId) -> bool + Sync) -> Result<()> {
        let core = &self.core;
        core.write_back_or_drop_pages(write_back)?;
        // As at a `close`, a handle vouches for its writes even after another host has recalled the lease.
        let writers = core.handles.all().into_iter().filter(|file| file.may_have_written.load(Relaxed));
        let written =
            Mutex::new(BTreeMap::from_iter(writers.map(|file| (file.inode.id, file.inode.clone()))));
        core.for_each_written(|inode| {
            let state = &mut inode.state.lock();
            if state.mode.epoch().is_some() {
                written.lock().insert(inode.id, inode.clone());
            }
            core.committing(inode, state, Core::sync)
        })?;
        let written = Vec::from_iter(written.into_inner().into_values());
        for_each_in_parallel(&written, |inode| {
            let state = &mut inode.state.lock();
            core.end_rewritten_losses(inode, state)?;
            core.check_not_in_doubt(inode, state)
        })?;
        core.check_no_error_to_report()
    }

    /// Makes every write to the file that has returned durable, whichever client made it. Fails if this client dropped a
    /// write while the handle was open, or if any client has dropped one and no sync had reported that when the handle was opened.
    /// Another client's loss fails one sync of each handle.
    pub fn fsync(&self, handle: Handle) -> Result<()> {
        self.sync_file(handle, true, |_| true)
    }

    /// As [`Client::fsync`], for a user. A loss stays on the file unless the handle can write or `may_write` says that the
    /// user could, since a reader's sync would otherwise hide it from the writer's rename. `may_write` is asked only if there is a loss.
    pub fn fsync_as(&self, handle: Handle, may_write: impl FnOnce() -> bool) -> Result<()> {
        let is_writable = self.core.handles.get(handle)?.options.write;
        self.sync_file(handle, true, |at_stake| {
            is_writable || at_stake.is_some_and(|state| Guard::unlocked(state, may_write))
        })
    }

    /// As [`Client::fsync`], but the next sync reports the same loss.
    pub fn fsync_and_keep_loss(&self, handle: Handle) -> Result<()> {
        let known_loss = self.known_loss(handle)?;
        self.sync_file(handle, true, |_| false).and(self.set_known_loss(handle, known_loss))
    }

    /// Call once the failure of the handle's sync has reached the program. Until then a successor reports the same loss,
    /// because it may have to serve that sync again.
    pub fn confirm_report(&self, handle: Handle) {
        self.core.handles.get(handle).iter().for_each(|file| self.core.handles.save_known_loss(file));
    }

    /// The latest loss of any client's writes that the handle's syncs need not report.
    pub fn known_loss(&self, handle: Handle) -> Result<Serial> {
        Ok(*self.core.handles.get(handle)?.known_loss.lock())
    }

    /// For a handle that stands in for an older one, perhaps of another client, and must report what that one would.
    pub fn set_known_loss(&self, handle: Handle, loss: Serial) -> Result<()> {
        *self.core.handles.get(handle)?.known_loss.lock() = loss;
        Ok(())
    }

    /// Ends a write that must be durable when it returns. As [`Client::fsync`], but for this client's writes only.
    pub fn sync_own_writes(&self, handle: Handle) -> Result<()> {
        self.sync_file(handle, false, |_| true).map_err(Error::after_partial_change)
    }

    /// `clears_loss` is given the file's state if there is a loss, and may unlock it.
    fn sync_file(
        &self,
        handle: Handle,
        covers_others: bool,
        clears_loss: impl FnOnce(Option<&mut Guard<'_>>) -> bool,
    ) -> Result<()> {
        let file = self.core.handles.get(handle)?;
        let (inode, state) = (&file.inode, &mut file.lock_in_valid_session()?);
        self.core.committing(inode, state, Core::sync_and_tell_meta)?;
        if file.check_writes(state).is_ok() {
            self.core.end_rewritten_losses(inode, state)?;
        }
        file.forget_refusal();
        let is_failed_save = covers_others && self.core.is_failed_save(inode, state)?;
        self.core.update_loss_at_meta(inode, state);
        // Meta knows of this client's dropped writes too, and they must be reported only once.
        let dropped = if covers_others || state.errors.has_unreported() {
            sync_at_meta(&file, state, false)
        } else {
            Ok(None)
        };
        let has_loss = matches!(dropped, Ok(Some(_))) || state.errors.has_unreported() || is_failed_save;
        let clears_loss = clears_loss(has_loss.then_some(&mut *state));
        let outcome = file.check_safe(state);
        // A caller that is being killed will not see the error.
        if clears_loss && interrupt::check().is_ok() {
            state.errors.record_reported();
            state.lapsed_save.take_if(|_| is_failed_save);
            file.record_report(state);
            state.save();
            if let Ok(Some(serial)) = dropped {
                let operation = Operation::ClearDroppedWrites { inode: inode.id, serial };
                // If this fails, the next sync reports the error again.
                let cleared = Guard::unlocked(state, || inode.session.call(operation));
                if !cleared.is_err_and(|error| error.is_errno(Errno::INTR)) {
                    state.reported_loss = state.reported_loss.max(serial);
                    *file.known_loss.lock() = serial;
                }
            }
        } else if let (Ok(Some(serial)), Ok(())) = (&dropped, interrupt::check()) {
            *file.known_loss.lock() = *serial;
        }
        self.core.update_loss_at_meta(inode, state);
        outcome?;
        if is_failed_save {
            return Err(crate::failed_saves::refusal());
        }
        dropped?.map_or(Ok(()), |_| Err(meta::Error::DroppedWrites))?;
        self.core.check_chunks(inode, state, !covers_others)
    }

    /// For each `close(2)`: as [`Client::fsync`] if the handle has changed the file, except that an error is left for the next sync to
    /// report too, and that another host's loss of a log's tail does not count. Drops `lock_owner`'s POSIX locks.
    pub fn flush(&self, handle: Handle, lock_owner: u64) -> Result<()> {
        self.flush_as(Closing::Flush, handle, lock_owner)
    }

    /// As [`Client::flush`], for a caller that will send the release in the background. A new small file is then made
    /// durable by a proposal, which is quicker, and the release commits it.
    pub fn flush_for_kernel(&self, handle: Handle, lock_owner: u64) -> Result<()> {
        let outcome = self.flush_as(Closing::KernelFlush, handle, lock_owner);
        self.core.handles.get(handle)?.inode.state.lock().locks.record_flushed(handle, Moment::now());
        outcome
    }

    fn flush_as(&self, closing: Closing, handle: Handle, lock_owner: u64) -> Result<()> {
        let file = self.core.handles.get(handle)?;
        let outcome = if file.options.write { self.core.close(&file, closing) } else { Ok(()) };
        let (inode, unlocks) = (file.inode.clone(), PendingUnlocks::of_process(&file.inode, lock_owner));
        if unlocks.is_empty() {
            return outcome;
        }
        let core = self.core.clone();
        outcome.and(self.core.on_sync_thread(move || {
            unlocks.finish(&core, &inode);
            Ok(())
        }))
    }

    /// For the last close. The handle is gone whatever the outcome.
    pub fn release(&self, handle: Handle) -> Result<()> {
        self.release_as(handle, || ())
    }

    /// As [`Client::release`]. If the handle has locks, they stay until `before_unlock` has returned.
    pub fn release_as(&self, handle: Handle, before_unlock: impl FnOnce()) -> Result<()> {
        let file = self.core.handles.remove(handle)?;
        self.core.record_closing(&file);
        // The caller's `close` has returned already, so its next lock request must wait for these unlocks and not
        // conflict with them.
        let unlocks = PendingUnlocks::of_open_file(&file.inode, handle);
        let outcome = if file.options.write { self.core.close(&file, Closing::Release) } else { Ok(()) };
        self.core.forget_lost_lock(handle);
        if !unlocks.is_empty() {
            before_unlock();
        }
        unlocks.finish(&self.core, &file.inode);
        let mut state = file.inode.state.lock();
        self.core.data.record_finished_runs(&mut state.data, Some(handle), Moment::now());
        state.record_closed(file.options);
        self.core.forget_write_backs(&mut state);
        state.execution.closing_writers -= u32::from(file.options.write);
        self.core.inodes.watch(&file.inode, &state);
        if file.options.write {
            file.inode.changed.notify_all();
            file.inode.withdraw_as_writer(&mut state);
        }
        self.core.withdraw_mapper(&file.inode, &mut state);
        outcome
    }
}

/// Whether no other client has unsynced writes to the file, and meta has no loss for the handle to report.
fn needs_no_sync_at_meta(file: &OpenFile, state: &State) -> bool {
    let has_no_other_writer =
        state.knows_contents() && !state.is_mode_ending() && file.inode.session.is_valid();
    let may_have_loss = state.has_dropped_writes_at_meta || state.reported_loss > *file.known_loss.lock();
    has_no_other_writer && !may_have_loss || state.is_immutable || state.is_directory()
}

/// Waits for other clients' writes to the file. Returns the serial of a loss that this handle must report, if there is one.
fn sync_at_meta(file: &OpenFile, state: &mut Guard<'_>, is_for_close: bool) -> Result<Option<Serial>> {
    let inode = &file.inode;
    // While a handle appends, other hosts can lose only a log's tail, which no `close` reports.
    let known_loss =
        if is_for_close && file.is_appender() { Serial(u64::MAX) } else { *file.known_loss.lock() };
    // Meta learns of this client's own loss when the mode has been given up.
    inode.wait_while(state, State::is_mode_ending)?;
    // Other hosts may have stores beside a cached lease.
    let is_writing =
        state.stores.has_stored || state.owner.as_ref().is_some_and(|owner| !owner.has_only_read());
    // A new file is empty, and has no bytes to which a store could be missing.
    let is_new = state.owner.is_some() && state.attributes.size == 0;
    let may_miss_stores =
        !is_for_close && !is_writing && !is_new && !state.is_immutable && !state.is_directory();
    if needs_no_sync_at_meta(file, state) && !may_miss_stores {
        return Ok(None);
    }
    let lease_generation = state.lease_generation;
    let has_written = !state.stores.has_stored && (!is_for_close || file.may_have_written.load(Relaxed));
    let operation = Operation::Sync {
        inode: inode.id,
        known_loss,
        is_appender: false,
        is_for_close,
        is_writing,
        has_written,
    };
    match Guard::unlocked(state, || inode.session.call(operation)) {
        Ok(Reply::DroppedWrites(serial)) => Ok(Some(serial)),
        Ok(_) => {
            // Otherwise the answer says nothing about the other handles.
            if state.lease_generation == lease_generation
                && known_loss <= state.reported_loss
                && !is_for_close
            {
                state.has_dropped_writes_at_meta = false;
            }
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

impl State {
    pub fn record_opened(&mut self, options: OpenOptions) {
        self.opens += 1;
        self.writable_opens += u32::from(options.write);
        self.mappable_opens += u32::from(options.write && !options.write_only);
    }

    fn record_closed(&mut self, options: OpenOptions) {
        self.opens -= 1;
        self.writable_opens -= u32::from(options.write);
        self.mappable_opens -= u32::from(options.write && !options.write_only);
        if self.writable_opens == 0 {
            self.streams = Default::default();
            (self.stores.is_mapped, self.stores.has_stored) = (false, false);
            self.stores.mapper.record_last_close();
            self.lapses.record_last_close();
            if !self.has_failed_save() {
                self.lapsed_save = None;
            }
        }
    }
}

impl Core {
    pub fn open(self: &Arc<Self>, inode: Arc<Inode>, kind: Kind, options: OpenOptions) -> Result<Handle> {
        // Meta would refuse only the first write, but programs expect `open` to fail.
        if options.write && !self.endpoint.credentials.claims().scope.may_write(inode.session.volume) {
            return Err(meta::Error::ReadOnly.into());
        }
        if options.write {
            self.note_mappable(&inode);
        }
        let mut state = inode.state.lock();
        state.record_opened(options);
        state.opening += 1;
        let prepared = self.prepare_to_open(&inode, &mut state, kind, options);
        state.opening -= 1;
        // The handle's record refers to the inode's errors, so those must be saved first.
        let errors_at_open = prepared.and_then(|()| state.try_save()).map(|()| state.errors.counts());
        let known_loss = state.reported_loss;
        drop(state);
        let handle = errors_at_open
            .and_then(|errors| self.handles.insert(inode.clone(), kind, options, errors))
            .inspect_err(|_| inode.state.lock().record_closed(options))?;
        let file = self.handles.get(handle)?;
        *file.known_loss.lock() = known_loss;
        self.handles.save_known_loss(&file);
        if options.write {
            let mut state = inode.state.lock();
            let mut outcome = inode.become_writer(&mut state);
            if options.append {
                outcome = outcome.and_then(|()| self.become_appender(&file, &mut state));
            }
            drop(state);
            outcome.inspect_err(|_| self.abandon_open(&file))?;
        }
        Ok(handle)
    }

    fn abandon_open(&self, file: &OpenFile) {
        let _ = self.handles.remove(file.handle);
        let mut state = file.inode.state.lock();
        state.record_closed(file.options);
        self.inodes.watch(&file.inode, &state);
    }

    fn prepare_to_open(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        kind: Kind,
        options: OpenOptions,
    ) -> Result<()> {
        if !state.allows(Want::Name) || !inode.session.is_valid() {
            self.lease(inode, state, Want::Name)?;
        }
        match (kind, state.attributes.kind) {
            (wanted, found) if wanted == found => {}
            (Kind::Directory, _) => return Err(Errno::NOTDIR.into()),
            (_, Kind::Directory) => return Err(Errno::ISDIR.into()),
            // Another host created a symlink or a special file under this name first. The kernel must look the name up
            // again.
            _ => return Err(Errno::STALE.into()),
        }
        if options.write && state.is_immutable {
            return Err(meta::Error::Immutable.into());
        }
        // Meta refuses this for a file that a snapshot has left out. `cp` empties its destination before its first read.
        if kind == Kind::File && state.is_immutable && state.attributes.changed == Default::default() {
            self.lease(inode, state, Want::Read)?;
        }
        if options.write {
            self.check_not_executed(inode, state)?;
        }
        if options.truncate {
            let changes = meta::AttributeChanges { size: Some(0), ..Default::default() };
            Guard::unlocked(state, || self.change_attributes(inode, None, changes))?;
        }
        Ok(())
    }

    fn close(self: &Arc<Self>, file: &OpenFile, closing: Closing) -> Result<()> {
        let state = &mut file.lock_in_valid_session()?;
        if state.writable_opens == 1 {
            state.writer_reports.record_closed();
        }
        let vouches_for_writes = file.may_have_written.load(Relaxed) || state.mode.epoch().is_some();
        // A release after the kernel's flush has nobody to tell.
        let is_unseen = closing == Closing::Release && self.is_mount;
        let covers_others = vouches_for_writes && !is_unseen && !needs_no_sync_at_meta(file, state);
        self.committing(&file.inode, state, move |core, inode, state| {
            core.sync_to_close(inode, state, closing)
        })?;
        self.report_refused_write(file, state)?;
        if file.check_writes(state).is_ok() {
            self.end_rewritten_losses(&file.inode, state)?;
        }
        self.update_loss_at_meta(&file.inode, state);
        file.check_safe(state)?;
        if covers_others && sync_at_meta(file, state, true)?.is_some() {
            return Err(meta::Error::DroppedWrites.into());
        }
        if vouches_for_writes { self.check_not_in_doubt(&file.inode, state) } else { Ok(()) }
    }

    /// If this is the file's only writable handle, the commit that publishes its writes also gives up ownership. That
    /// saves meta a commit, and the file's next reader a recall. A later write acquires ownership again.
    fn sync_to_close(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        closing: Closing,
    ) -> Result<()> {
        inode.await_write_backs(state)?;
        // A mapping may outlive a flush, and would lose its pages with the ownership.
        let is_done = |owner: &Owner| owner.has_changes() && !state.pages.may_exist;
        let steps_down =
            state.owner.as_ref().is_some_and(|owner| closing == Closing::Release || is_done(owner));
        if !steps_down || state.writable_opens != 1 {
            return self.sync(inode, state);
        }
        if closing == Closing::KernelFlush && self.propose(inode, state)? {
            return Ok(());
        }
        self.step_down(inode, state)?;
        self.await_appends(inode, state)
    }

    /// If this client owns the file, commits its writes and keeps only a cached lease.
    pub fn step_down(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        inode.wait_while(state, |state| state.is_giving_up_mode)?;
        if state.owner.is_some() {
            self.give_up_mode(inode, state, AfterCommit::Cache)?;
        }
        Ok(())
    }
}
