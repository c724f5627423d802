//! Lets a new process, the *successor*, go on where a client's process died or [handed over](crate::handover).
//!
//! Before a call returns, the client saves in the recovery table whatever a successor needs to keep that call's promise:
//!
//! | Record | What the successor does with it |
//! |---|---|
//! | [`SavedSession`] | Takes over the volume's session, so that nobody waits for the old one to expire. |
//! | [`SavedMetas`] | Joins although no manager answers, so that it keeps its locks. |
//! | [`SavedEra`] | Fails the handles that are open for writing, if the volume has been restored meanwhile. |
//! | [`SavedHandle`], [`SavedHandleLimit`] | Serves the same handles, claims their files, and reuses no number. |
//! | [`SavedOpen`] | Releases that handle, if the request was never answered. |
//! | [`SavedAppender`] | Claims the file as an appender. |
//! | [`SavedFollower`] | Goes on following the size of that handle's file. |
//! | [`SavedExecutor`] | Goes on keeping writers from that running program. |
//! | [`SavedBuild`] | Goes on keeping another build's pages from that running program. |
//! | [`SavedRefusal`] | Tells meta at that handle's `close` that its last write was refused. |
//! | [`SavedKnownLoss`] | Has that handle report the dropped writes that other handles have reported since. |
//! | [`SavedFile`] | Keeps the file's errors, and reports its unsynced writes as dropped. |
//! | [`SavedLog`] | Lets a log go on if those are only appends. |
//! | [`SavedTails`] | Ends that log's error if those appends are cut off. |
//! | [`SavedOvertaken`] | Goes on refusing all but appends through those handles. |
//! | [`SavedLapsedSave`] | Goes on refusing to publish that file, if a write has failed. |
//! | [`SavedWriteBacks`] | Tells meta that the file's unsynced writes, which may be stores, have been dropped. |
//! | [`SavedMapping`] | Reports the file's dropped stores at its users' unlocks. |
//! | [`SavedLock`] | Claims the locks, and finishes the unlocks that a close had begun. |
//! | [`SavedSharer`], [`SavedLostLock`] | Knows which locks are exclusive, and goes on stopping the holders of those that are lost. |
//!
//! Leases and cached data are not saved. The successor starts with none, and meta fences the files that the predecessor
//! was writing before it grants a lease on them.

mod inode;
mod records;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use catena_types::InodeId;
use catena_wire::meta::{Kind, VolumeId, Want};
pub(crate) use inode::InodeRecords;
pub(crate) use records::*;

use crate::client::Core;
use crate::inode::Inode;
use crate::locks::PendingUnlocks;
use crate::session::{Identity, Session};
use crate::write::record_dropped_stores;
use crate::{Client, Error, Handle, OpenOptions, Result};

impl Client {
    /// Every open handle, with its inode and its `write` and `sync` options. A predecessor may have died before it told
    /// its caller of a handle, and then the caller must release that handle.
    pub fn open_handles(&self) -> Vec<(Handle, InodeId, OpenOptions)> {
        self.core.handles.list()
    }

    /// For an open that a predecessor never answered. Releases the handle that it has made for that [request](OpenOptions::request), if any.
    pub fn undo_open(&self, request: u64) {
        for handle in self.core.handles.opened_for(request) {
            self.announce_release(handle);
            let client = self.clone();
            self.core.tasks.run(move || drop(client.release(handle)));
        }
    }

    /// Waits until meta has ended the predecessor's session on the inode's volume. A rename or another change that the
    /// predecessor had sent has then taken effect, or never will.
    pub fn await_takeover(&self, inode: InodeId) -> Result<()> {
        self.core.session(VolumeId::of(inode))?.wait_until_valid()
    }

    /// Call before reporting the failure of a write that was in progress when the predecessor died. Waits until the
    /// file has been fenced, so that the write cannot land after another host's later write.
    pub fn fail_interrupted_write(&self, handle: Handle) -> Result<()> {
        let file = self.core.handles.writable(handle)?;
        file.record_write_error(&Error::io("the mount's process died during a write"));
        self.core.lease(&file.inode, &mut file.inode.state.lock(), Want::Read).map_err(Error::for_open_file)
    }

    /// For the write-back of a mapping that was in progress when the predecessor died. The stores have returned long ago,
    /// and the kernel will not send them again, so they count as dropped writes.
    ///
    /// This asks for no lease, which would wait for a drop that needs the answer. Only an owner writes stores, and meta
    /// fences a dead owner's file before anyone uses it.
    pub fn fail_interrupted_write_back(&self, handle: Handle) -> Result<()> {
        let inode = &self.core.handles.writable(handle)?.inode;
        let error = Error::io("the mount's process died during the write-back of a mapping");
        let state = &mut inode.state.lock();
        self.core.record_write_back(inode, state);
        record_dropped_stores(inode, state, error);
        let (core, inode) = (self.core.clone(), inode.clone());
        self.core.tasks.run(move || core.update_loss_at_meta(&inode, &mut inode.state.lock()));
        Ok(())
    }
}

impl Core {
    /// Restores what predecessors have left in the recovery table. The sessions start last, because each claims the open
    /// files and the locks as soon as it joins.
    pub fn recover(self: &Arc<Self>) -> Result<()> {
        let mut eras = Saved::<SavedEra>::inherit(&self.recovery)?;
        let mut metas = Saved::<SavedMetas>::inherit(&self.recovery)?;
        for saved in Saved::<SavedSession>::inherit(&self.recovery)? {
            let era = eras.extract_if(.., |era| era.volume == saved.volume).next();
            let mut identity = Identity::succeeding(&self.recovery, saved, self.is_mount);
            identity.era = era;
            identity.metas = metas.extract_if(.., |metas| metas.volume == identity.volume.0).last();
            self.sessions.get_or_start(identity.volume, || Ok(Session::new(identity).into()))?;
        }
        Saved::inherit(&self.recovery)?.into_iter().for_each(|limit| self.handles.restore_limit(limit));
        let logs = Saved::<SavedLog>::inherit(&self.recovery)?.into_iter();
        let mut logs = BTreeMap::from_iter(logs.map(|log| (log.inode, log)));
        let tails = Saved::<SavedTails>::inherit(&self.recovery)?.into_iter();
        let mut tails = BTreeMap::from_iter(tails.map(|tails| (tails.log.inode, tails)));
        for saved in Saved::<SavedFile>::inherit(&self.recovery)? {
            let (log, tails) = (logs.remove(&saved.inode), tails.remove(&saved.inode));
            self.restored_inode(saved.inode)?.state.lock().restore_file(saved, log, tails);
        }
        for saved in Saved::inherit(&self.recovery)? {
            self.restore_handle(saved)?;
        }
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_appender(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_follower(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_known_loss(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_refusal(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_executor(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_build(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.handles.restore_open(saved));
        for saved in Saved::<SavedOvertaken>::inherit(&self.recovery)? {
            if let Some(inode) = self.inodes.get(saved.inode) {
                inode.state.lock().lapses.restore(saved);
            }
        }
        for saved in Saved::<SavedLapsedSave>::inherit(&self.recovery)? {
            let inode = self.restored_inode(saved.inode)?;
            inode.state.lock().lapsed_save = Some(Box::new(saved));
        }
        self.restore_locks()?;
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.restore_mapping(saved));
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.restore_write_backs(saved));
        self.sessions.all().iter().try_for_each(|session| self.keep_alive(session))
    }

    /// As [`Self::inode`], but starts no session.
    fn restored_inode(&self, id: InodeId) -> Result<Arc<Inode>> {
        let volume = VolumeId::of(id);
        let new = || Ok(Session::new(Identity::new(&self.recovery, volume, self.is_mount)).into());
        Ok(self.inodes.get_or_insert(id, &self.sessions.get_or_start(volume, new)?))
    }

    fn restore_handle(&self, saved: Saved<SavedHandle>) -> Result<()> {
        let inode = self.restored_inode(saved.inode)?;
        let mut state = inode.state.lock();
        state.record_opened(OpenOptions { write: saved.write, ..OpenOptions::default() });
        state.attributes.kind = if saved.is_directory { Kind::Directory } else { Kind::File };
        // Nothing relies on the hold until the session is valid, and the join reports it if the inode is gone.
        state.held = true;
        if saved.write && self.is_mount {
            // The join must claim the stores that the kernel may have, and no recall may be answered without them.
            self.inodes.invalidator.awaits_callback.store(true, SeqCst);
            state.pages.may_exist = true;
        }
        drop(state);
        self.handles.restore(inode, saved);
        Ok(())
    }

    fn restore_locks(self: &Arc<Self>) -> Result<()> {
        let mut locked = BTreeMap::new();
        for saved in Saved::<SavedLock>::inherit(&self.recovery)? {
            let inode = self.restored_inode(saved.inode)?;
            inode.state.lock().restore_lock(saved);
            self.has_used_locks.store(true, SeqCst);
            locked.insert(inode.id, inode);
        }
        for saved in Saved::<SavedSharer>::inherit(&self.recovery)? {
            if let Some(inode) = locked.get(&saved.inode) {
                inode.state.lock().restore_sharer(saved);
            }
        }
        Saved::inherit(&self.recovery)?.into_iter().for_each(|saved| self.restore_lost_lock(saved));
        for inode in locked.into_values() {
            let unlocks = PendingUnlocks::of_predecessor(&inode, |handle| self.handles.get(handle).is_ok());
            if !unlocks.is_empty() {
                let core = self.clone();
                self.tasks.run(move || unlocks.finish(&core, &inode));
            }
        }
        Ok(())
    }
}
