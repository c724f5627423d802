//! The calls that open, sync and close files.
//!
//! Opening a file that this client holds costs no call. The hold keeps the file alive, whoever unlinks it.

use std::sync::Arc;

use catena_types::{InodeId, Moment};
use catena_wire::meta::{self, AfterCommit, Kind, NewInode, Want};
use rustix::io::Errno;

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::locks::Departure;
use crate::{Attributes, Client, Creator, Handle, OpenOptions, Result, interrupt};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Closing {
    Flush,
    KernelsFlush,
    Release,
}

impl Client {
    /// Unless `options` are exclusive, opens what is there already.
    pub fn create(
        &self,
        parent: InodeId,
        name: &[u8],
        creator: Creator,
        options: OpenOptions,
    ) -> Result<(Attributes, Handle)> {
        loop {
            let new = NewInode { wants_ownership: options.write, ..creator.new_inode(Kind::File) };
            match self.core.create(parent, name, new) {
                Ok((inode, attributes)) => {
                    let options = OpenOptions { truncate: false, ..options };
                    return Ok((attributes, self.core.open(inode, Kind::File, options)?));
                }
                Err(error) if error.is(meta::Error::Exists) && !options.exclusive => {}
                Err(error) => return Err(error),
            }
            match self.open_by_name(parent, name, options) {
                Err(error) if error.is(meta::Error::NotFound) || error.is(meta::Error::Stale) => {}
                outcome => return outcome,
            }
        }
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
        self.core.open(self.core.inode(inode)?, Kind::File, options)
    }

    pub fn is_open_for_writing(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().writable_opens > 0)
    }

    /// Makes every write to the file by this client durable. Fails if any was dropped while the handle was open, or
    /// earlier and no sync has reported it yet.
    pub fn fsync(&self, handle: Handle) -> Result<()> {
        let file = self.core.handles.get(handle)?;
        let mut state = file.lock_when_in_touch()?;
        self.core.sync(&file.inode, &mut state)?;
        let outcome = file.check_safe(&state);
        // A caller that is being killed will not see the error.
        if interrupt::check().is_ok() {
            state.faults.note_reported();
        }
        outcome
    }

    /// For each `close(2)`: as [`Client::fsync`] if the handle may write, except that an error is left for the next
    /// sync to report too. Drops `lock_owner`'s POSIX locks.
    pub fn flush(&self, handle: Handle, lock_owner: u64) -> Result<()> {
        self.flush_as(Closing::Flush, handle, lock_owner)
    }

    /// As [`Client::flush`], where the release will follow in the background. A new small file is then durable
    /// sooner, and leaves its commit to that.
    pub fn flush_for_kernel(&self, handle: Handle, lock_owner: u64) -> Result<()> {
        self.flush_as(Closing::KernelsFlush, handle, lock_owner)
    }

    fn flush_as(&self, closing: Closing, handle: Handle, lock_owner: u64) -> Result<()> {
        let file = self.core.handles.get(handle)?;
        let outcome = if file.options.write { self.core.close(&file, closing) } else { Ok(()) };
        Departure::of_process(&file.inode, lock_owner).finish(&file.inode);
        outcome
    }

    /// For the last close. The handle is gone whatever the outcome.
    pub fn release(&self, handle: Handle) -> Result<()> {
        let file = self.core.handles.remove(handle)?;
        // The caller's `close` has returned, and its next lock must not meet these.
        let departure = Departure::of_open_file(&file.inode, handle);
        let outcome = if file.options.write { self.core.close(&file, Closing::Release) } else { Ok(()) };
        departure.finish(&file.inode);
        let mut state = file.inode.state.lock();
        self.core.data.record_finished_runs(&mut state.data, Some(handle), Moment::now());
        state.note_closed(file.options);
        outcome
    }
}

impl State {
    fn note_closed(&mut self, options: OpenOptions) {
        self.opens -= 1;
        self.writable_opens -= u32::from(options.write);
    }
}

impl Core {
    pub fn open(self: &Arc<Self>, inode: Arc<Inode>, kind: Kind, options: OpenOptions) -> Result<Handle> {
        // Meta would refuse only the first write, and programs expect to hear now.
        if options.write && !self.endpoint.credentials.claims().scope.may_write(inode.session.volume) {
            return Err(meta::Error::ReadOnly.into());
        }
        let mut state = inode.state.lock();
        state.opens += 1;
        state.writable_opens += u32::from(options.write);
        state.opening += 1;
        let prepared = self.prepare_to_open(&inode, &mut state, kind, options);
        state.opening -= 1;
        if let Err(error) = prepared {
            state.note_closed(options);
            return Err(error);
        }
        let faults_at_open = state.faults.clone();
        drop(state);
        Ok(self.handles.insert(OpenFile::new(inode, options, faults_at_open)))
    }

    fn prepare_to_open(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        kind: Kind,
        options: OpenOptions,
    ) -> Result<()> {
        if !state.held || !inode.session.is_valid() {
            self.lease(inode, state, Want::Name)?;
        }
        match (kind, state.attributes.kind) {
            (wanted, found) if wanted == found => {}
            (Kind::Directory, _) => return Err(Errno::NOTDIR.into()),
            (_, Kind::Directory) => return Err(Errno::ISDIR.into()),
            // A kernel that lost a race to create the name must look again, and open this by itself.
            _ => return Err(Errno::STALE.into()),
        }
        if options.truncate {
            let changes = meta::AttributeChanges { size: Some(0), ..Default::default() };
            Guard::unlocked(state, || self.change_attributes(inode, changes))?;
        }
        Ok(())
    }

    /// The only writer steps down in the commit that publishes its writes, which saves meta a commit and
    /// the file's next reader a recall. If it goes on writing after all, it asks again.
    fn close(self: &Arc<Self>, file: &OpenFile, closing: Closing) -> Result<()> {
        let mut state = file.lock_when_in_touch()?;
        let steps_down =
            state.owner.as_ref().is_some_and(|owner| closing == Closing::Release || owner.has_changes());
        if steps_down && state.writable_opens == 1 {
            if closing == Closing::KernelsFlush && self.propose(&file.inode, &mut state)? {
                return file.check_safe(&state);
            }
            self.step_down(&file.inode, &mut state)?;
            self.await_appends(&file.inode, &mut state)?;
        } else {
            self.sync(&file.inode, &mut state)?;
        }
        file.check_safe(&state)
    }

    pub fn step_down(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        inode.wait_while(state, |state| state.surrendering)?;
        if state.owner.is_some() {
            self.surrender(inode, state, AfterCommit::Cache)?;
        }
        Ok(())
    }
}
