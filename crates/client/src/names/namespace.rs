//! Names: looking them up, making them and removing them.
//!
//! No change is ever applied to the cache. Meta recalls the leases that a change affects, even from the client that
//! makes it. That client only saves the recall's round trip, by releasing those leases along with the call.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{
    self, Created, InodeInfo, Kind, NewInode, Operation, Release, RenameMode, Reply, Requester, VolumeId,
    Want,
};
use rustix::io::Errno;

use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::session::Session;
use crate::{Attributes, Client, Creator, Error, Result};

/// What a name leads to, as far as its directory's volume knows.
#[derive(Clone, Copy, Debug)]
pub enum Entry<T = Attributes> {
    Inode(T),
    /// The root of another volume.
    Graft(VolumeId),
}

impl Client {
    /// Unless the file is open here, its size and times may be behind those of [`Client::getattr`].
    pub fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes> {
        match self.lookup_in_volume(parent, name)? {
            Entry::Inode(attributes) => Ok(attributes),
            Entry::Graft(volume) => self.getattr(volume.root()),
        }
    }

    /// As [`Self::lookup`], but waits for no other volume than the parent's.
    pub fn lookup_in_volume(&self, parent: InodeId, name: &[u8]) -> Result<Entry> {
        let (inode, attributes) = match self.core.lookup_in_volume(parent, name)? {
            Entry::Inode(found) => found,
            Entry::Graft(volume) => return Ok(Entry::Graft(volume)),
        };
        let state = inode.state.lock();
        let (is_immutable, is_open) = (state.is_immutable, state.opens > 0);
        drop(state);
        if is_immutable {
            self.core.learn_whether_immutable(parent)?;
        } else if attributes.kind == Kind::File && is_open {
            // The kernel truncates a file's mappings to whatever size it is told, so an open file's size must be exact.
            return Ok(Entry::Inode(Attributes::new(inode.id, &self.core.status(&inode)?)));
        }
        Ok(Entry::Inode(attributes))
    }

    /// Whether all of these names, each in its directory, lead to `inode` at one moment during the call. Separate
    /// lookups cannot tell hard links from a file that was renamed between them.
    pub fn has_names(&self, inode: InodeId, names: &[(InodeId, &[u8])]) -> Result<bool> {
        // The lookups take leases, so that the next call need not ask meta.
        for &(parent, name) in names {
            match self.core.lookup(parent, name) {
                Ok((found, _)) if found.id == inode => {}
                Err(error) if !error.is(meta::Error::NotFound) => return Err(error),
                _ => return Ok(false),
            }
        }
        let names = Vec::from_iter(names.iter().map(|&(parent, name)| (parent, name.to_vec())));
        let inode = self.core.inode(inode)?;
        let state = inode.state.lock();
        if names.iter().all(|name| state.entries.contains(name)) && inode.session.is_valid() {
            return Ok(true);
        }
        drop(state);
        match inode.session.call(Operation::CheckNames { inode: inode.id, names }) {
            Err(error) if error.is(meta::Error::NotFound) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// What a name last led to, if that is still cached. It never asks meta, and is only a hint.
    pub fn last_found(&self, parent: InodeId, name: &[u8]) -> Option<InodeId> {
        self.core.inodes.guess(parent, name).map(|inode| inode.id)
    }

    pub fn mkdir(&self, parent: InodeId, name: &[u8], creator: Creator) -> Result<Attributes> {
        self.mknod(parent, name, Kind::Directory, 0, creator)
    }

    pub fn mknod(
        &self,
        parent: InodeId,
        name: &[u8],
        kind: Kind,
        device: u32,
        creator: Creator,
    ) -> Result<Attributes> {
        let inode = NewInode { device, ..creator.new_inode(kind) };
        self.core.create(parent, name, inode).map(|(_, attributes)| attributes)
    }

    pub fn symlink(
        &self,
        parent: InodeId,
        name: &[u8],
        target: &[u8],
        creator: Creator,
    ) -> Result<Attributes> {
        let inode =
            NewInode { target: Some(Bytes::copy_from_slice(target)), ..creator.new_inode(Kind::Symlink) };
        self.core.create(parent, name, inode).map(|(_, attributes)| attributes)
    }

    /// Creates a file with the contents, times and extended attributes of `view`, a file in a snapshot of the same
    /// volume. No data is copied.
    pub fn restore_file(
        &self,
        view: InodeId,
        parent: InodeId,
        name: &[u8],
        creator: Creator,
    ) -> Result<Attributes> {
        check_same_volume(view, parent)?;
        let session = self.core.session(VolumeId::of(parent))?;
        let releases = Vec::from_iter(self.core.release_directory_early(parent));
        let inode = creator.new_inode(Kind::File);
        let operation = Operation::RestoreFile { view, parent, name: name.to_vec(), inode };
        Ok(self.core.follow(self.core.call_for_entry(&session, releases, operation, parent, name)?)?.1)
    }

    pub fn readlink(&self, inode: InodeId) -> Result<Vec<u8>> {
        let inode = self.core.inode(inode)?;
        let mut state = inode.state.lock();
        if state.target.is_none() {
            self.core.lease(&inode, &mut state, Want::Name)?;
        }
        state.target.as_deref().map(<[u8]>::to_vec).ok_or(Errno::INVAL.into())
    }

    /// Like [`Client::rename`], this first makes every client's writes to the file durable.
    pub fn link(&self, inode: InodeId, parent: InodeId, name: &[u8]) -> Result<Attributes> {
        check_same_volume(inode, parent)?;
        let target = self.core.inode(inode)?;
        self.core.prepare_to_publish(&target)?;
        let releases = self
            .core
            .release_early(&target, true, false)
            .into_iter()
            .chain(self.core.release_directory_early(parent));
        let operation = Operation::Link { inode, parent, name: name.to_vec() };
        let entry = self.core.call_for_entry(&target.session, releases.collect(), operation, parent, name)?;
        let found = self.core.follow(entry)?;
        // As in a lookup, the kernel adopts the size. The link has been made, so a failure here is not the call's.
        let is_followed = target.state.lock().following.handles > 0;
        Ok(is_followed.then(|| self.getattr(inode).ok()).flatten().unwrap_or(found.1))
    }

    pub fn unlink(&self, parent: InodeId, name: &[u8]) -> Result<()> {
        self.remove_as(Requester::ROOT, parent, name, false)
    }

    pub fn rmdir(&self, parent: InodeId, name: &[u8]) -> Result<()> {
        self.remove_as(Requester::ROOT, parent, name, true)
    }

    /// [`Client::rmdir`] if `directory`, else [`Client::unlink`], on behalf of a user.
    pub fn remove_as(&self, by: Requester, parent: InodeId, name: &[u8], directory: bool) -> Result<()> {
        let session = self.core.session(VolumeId::of(parent))?;
        self.core.check_may_take_name(parent, name, false)?;
        let check = self.core.check_of_locks(&[(parent, name)])?;
        let (target_release, parent_release) =
            (self.core.release_before_unlink(parent, name), self.core.release_directory_early(parent));
        // The kernel checks the directory's permissions again before the next removal.
        let operation = Operation::Remove {
            parent,
            name: name.to_vec(),
            directory,
            renew_parent: parent_release.is_some(),
            requester: by,
        };
        if let (Reply::InodeInfo(info), ticket) = session.call_checking(
            target_release.into_iter().chain(parent_release).collect(),
            operation,
            check,
        )? {
            let parent = self.core.inodes.get_or_insert(parent, &session);
            self.core.apply_info(&parent, &mut parent.state.lock(), &info, ticket.sent);
        }
        Ok(())
    }

    /// Every client's writes to the file, or to the files below the directory, are made durable first. So a crash never leaves
    /// a file that was published by rename with less than had been written to it.
    pub fn rename(
        &self,
        parent: InodeId,
        name: &[u8],
        new_parent: InodeId,
        new_name: &[u8],
        mode: RenameMode,
    ) -> Result<()> {
        self.rename_as(Requester::ROOT, (parent, name), (new_parent, new_name), mode)
    }

    /// [`Client::rename`] on behalf of a user.
    pub fn rename_as(
        &self,
        by: Requester,
        (parent, name): (InodeId, &[u8]),
        (new_parent, new_name): (InodeId, &[u8]),
        mode: RenameMode,
    ) -> Result<()> {
        let core = &self.core;
        core.check_may_take_name(parent, name, true)?;
        check_same_volume(parent, new_parent).map_err(|error| core.loss_in(parent, name).unwrap_or(error))?;
        let paths = [(parent, name), (new_parent, new_name)];
        let check = core.check_of_locks(&paths)?;
        let mut releases = Vec::from_iter(core.prepare_to_move(parent, name)?);
        releases.extend(match mode {
            RenameMode::Replace => core.release_before_unlink(new_parent, new_name),
            RenameMode::Exchange => core.prepare_to_move(new_parent, new_name)?,
            RenameMode::NoReplace => None,
        });
        releases.extend(
            [parent, new_parent].into_iter().filter_map(|parent| core.release_directory_early(parent)),
        );
        let (name, new_name) = (name.to_vec(), new_name.to_vec());
        let operation = Operation::Rename { parent, name, new_parent, new_name, mode, requester: by };
        let outcome = core.session(VolumeId::of(parent))?.call_checking(releases, operation, check);
        outcome.map(drop).inspect_err(|error| {
            let moved = paths.iter().take(if mode == RenameMode::Exchange { 2 } else { 1 });
            let moved = moved.filter(|_| error.is(meta::Error::DroppedWrites));
            for &(parent, name) in moved {
                core.lookup(parent, name).iter().for_each(|it| log_refusal(&it.0, name));
            }
        })
    }

    /// If the volume's leader is known to be out of reach, and `is_needed` says so, waits until a change could be sent to it.
    pub fn await_leader_if(&self, volume: VolumeId, is_needed: impl FnOnce() -> bool) -> Result<()> {
        let session = self.core.session(volume)?;
        if session.is_connected() || !is_needed() { Ok(()) } else { session.wait_until_connected() }
    }

    /// Makes the root of another volume appear under a new name, for good.
    pub fn graft(&self, parent: InodeId, name: &[u8], volume: VolumeId) -> Result<()> {
        let session = self.core.session(VolumeId::of(parent))?;
        session.call(Operation::Graft { parent, name: name.to_vec(), volume, needs_lock: false }).map(drop)
    }

    /// As [`Self::graft`], but fails unless this client still has a lock on the root of the parent's volume.
    pub fn graft_under_lock(&self, parent: InodeId, name: &[u8], volume: VolumeId) -> Result<()> {
        let session = self.core.session(VolumeId::of(parent))?;
        match session.call(Operation::Graft { parent, name: name.to_vec(), volume, needs_lock: true }) {
            Err(error) if error.is(meta::Error::Revoked) => {
                Err(Error::io("the lock went to another host while this one was silent"))
            }
            outcome => outcome.map(drop),
        }
    }
}

impl Creator {
    pub(crate) fn new_inode(self, kind: Kind) -> NewInode {
        let Self { uid, gid, permissions } = self;
        NewInode {
            kind,
            permissions,
            uid,
            gid,
            device: 0,
            target: None,
            wants_ownership: false,
            renew_parent: false,
            unsynced: Default::default(),
        }
    }
}

fn check_same_volume(one: InodeId, other: InodeId) -> Result<()> {
    if VolumeId::of(one) == VolumeId::of(other) { Ok(()) } else { Err(meta::Error::CrossVolume.into()) }
}

type Found = (Arc<Inode>, Attributes);

impl Core {
    pub fn lookup(self: &Arc<Self>, parent: InodeId, name: &[u8]) -> Result<Found> {
        self.follow(self.lookup_in_volume(parent, name)?)
    }

    fn lookup_in_volume(self: &Arc<Self>, parent: InodeId, name: &[u8]) -> Result<Entry<Found>> {
        if let Some(found) = self.lookup_cached(parent, name) {
            return Ok(Entry::Inode(found));
        }
        if let Some(volume) = self.inodes.graft(parent, name) {
            return Ok(Entry::Graft(volume));
        }
        let directory = self.inode(parent)?;
        let state = directory.state.lock();
        let is_ruled_out_by_filter = || {
            state.knows_contents()
                && self.inodes.name_filters.lock().lacks(&directory, state.lease_generation, name)
        };
        if (state.lacks(name) || is_ruled_out_by_filter()) && directory.session.is_valid() {
            return Err(meta::Error::NotFound.into());
        }
        let (lease_generation, is_immutable) = (state.lease_generation, state.is_immutable);
        let operation = if is_immutable {
            Operation::Lookup { parent, name: name.to_vec(), want: Want::Name }
        } else {
            state.prefetcher.lookup_operation(parent, name, Moment::now())
        };
        drop(state);
        if is_immutable && let Some(found) = self.lookup_in_pages(&directory, name)? {
            return Ok(Entry::Inode(found));
        }
        directory.state.lock().lookups.begin(Moment::now());
        let found = self.call_for_entry(&directory.session, Vec::new(), operation, parent, name);
        directory.state.lock().lookups.end();
        found.inspect_err(|error| {
            if error.is(meta::Error::NotFound) {
                directory.state.lock().record_absent(name, lease_generation);
            }
        })
    }

    fn lookup_cached(&self, parent: InodeId, name: &[u8]) -> Option<Found> {
        let inode = self.inodes.guess(parent, name)?;
        let mut state = inode.state.lock();
        state.recently_used = true;
        let is_leased = state.entries.iter().any(|entry| entry.0 == parent && entry.1 == name);
        let attributes = Attributes::new(inode.id, &state.attributes);
        (is_leased && inode.session.is_valid()).then(|| (inode.clone(), attributes))
    }

    fn follow(self: &Arc<Self>, entry: Entry<Found>) -> Result<Found> {
        let root = match entry {
            Entry::Inode(found) => return Ok(found),
            Entry::Graft(volume) => self.inode(volume.root())?,
        };
        let attributes = Attributes::new(root.id, &self.status(&root)?);
        Ok((root, attributes))
    }

    pub fn create(self: &Arc<Self>, parent: InodeId, name: &[u8], inode: NewInode) -> Result<Found> {
        let session = self.session(VolumeId::of(parent))?;
        let parent_release = self.release_directory_early(parent);
        // The lease lets a [filter](super::filter) answer the lookups before later creates.
        let was_checked = self.inodes.get(parent).is_some_and(|directory| {
            let checks = &mut directory.state.lock().checks;
            checks.record_create();
            checks.are_recent(Moment::now())
        });
        let renew_parent = parent_release.is_some() || was_checked;
        let inode = NewInode { renew_parent, ..inode };
        let operation = Operation::Create { parent, name: name.to_vec(), inode };
        self.follow(self.call_for_entry(&session, Vec::from_iter(parent_release), operation, parent, name)?)
    }

    /// Makes a call that finds or makes the entry `name` in `parent`.
    fn call_for_entry(
        self: &Arc<Self>,
        session: &Arc<Session>,
        releases: Vec<Release>,
        operation: Operation,
        parent: InodeId,
        name: &[u8],
    ) -> Result<Entry<Found>> {
        let (reply, ticket) = session.call_releasing(releases, operation)?;
        let apply_info = |name: &[u8], info: &InodeInfo| {
            let inode = self.inodes.get_or_insert(info.inode, session);
            let mut state = inode.state.lock();
            if self.apply_info(&inode, &mut state, info, ticket.sent)
                && info.names
                && !matches!(name, b"." | b"..")
            {
                self.inodes.add_entry(inode.id, &mut state, parent, name);
            }
            let attributes = Attributes::new(inode.id, &state.merged(info.attributes));
            drop(state);
            (inode, attributes)
        };
        match reply {
            Reply::InodeInfo(info) => Ok(Entry::Inode(apply_info(name, &info))),
            Reply::Found(found) => {
                found.following.iter().for_each(|(name, info)| drop(apply_info(name, info)));
                self.inode(parent)?.state.lock().prefetcher.record(&found, Moment::now());
                Ok(Entry::Inode(apply_info(name, &found.info)))
            }
            Reply::Created(created) => {
                self.apply_parent_info(
                    &self.inodes.get_or_insert(parent, session),
                    name,
                    &created,
                    ticket.sent,
                );
                Ok(Entry::Inode(apply_info(name, &created.info)))
            }
            Reply::Volume(volume) => {
                self.inodes.add_graft(parent, name, volume);
                Ok(Entry::Graft(volume))
            }
            _ => Err(Error::unexpected_reply()),
        }
    }

    fn apply_parent_info(&self, directory: &Arc<Inode>, name: &[u8], created: &Created, sent: Moment) {
        let mut state = directory.state.lock();
        let before = state.lease_generation;
        self.apply_info(directory, &mut state, &created.parent, sent);
        let lease_generation = (state.lease_generation != before).then_some(state.lease_generation);
        self.inodes.name_filters.lock().record(directory, lease_generation, name, created);
    }

    fn release_directory_early(&self, directory: InodeId) -> Option<Release> {
        self.release_early(&*self.inodes.get(directory)?, false, true)
    }

    /// Forgets an inode that is about to lose a name, so that its space can come back at once.
    fn release_before_unlink(&self, parent: InodeId, name: &[u8]) -> Option<Release> {
        let inode = self.inodes.guess(parent, name)?;
        let mut state = inode.state.lock();
        // Keep the hold if an error is unreported: only a holder is told that the last name has gone, which lets it
        // discard the error.
        if inode.may_give_up_hold(&state) && !state.has_error_to_report() {
            return Some(self.inodes.forget(&inode, &mut state));
        }
        drop(state);
        self.release_early(&inode, true, false)
    }

    /// Returns a check that fails once another host has been given a file that is locked now, and has one of these names.
    /// Fails at once if such a lock has been lost already.
    fn check_of_locks(
        self: &Arc<Self>,
        names: &[(InodeId, &[u8])],
    ) -> Result<impl Fn() -> Result<()> + use<>> {
        let mut locked = Vec::new();
        for &(parent, name) in names.iter().filter(|_| self.has_used_locks.load(SeqCst)) {
            // A client that has just lost a lock has lost its names leases too, so the name may not be cached.
            let inode = match self.lookup_in_volume(parent, name) {
                Ok(Entry::Inode((inode, _))) => inode,
                Ok(Entry::Graft(_)) => continue,
                Err(error) if error.is(meta::Error::NotFound) => continue,
                Err(error) => return Err(error),
            };
            let mut state = inode.state.lock();
            self.check_no_lost_lock(&mut state, None)?;
            if state.locks.holds_any() {
                locked.push((inode.clone(), state.errors.counts()));
            }
        }
        Ok(move || {
            locked.iter().try_for_each(|(inode, errors)| inode.state.lock().errors.check_reads_since(errors))
        })
    }

    /// Programs publish a finished file by giving it a new name. So this client's writes must be durable first, and
    /// none may have been dropped. Meta sees to the other clients' writes.
    fn prepare_to_publish(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<()> {
        let mut state = inode.state.lock();
        let errors = state.errors.counts();
        self.committing(inode, &mut state, Self::sync)?;
        self.end_rewritten_losses(inode, &mut state)?;
        state.errors.check_safe_since(&errors).inspect_err(|_| {
            // Meta refuses too, and makes the file unreadable.
            self.update_loss_at_meta(inode, &mut state);
            let _ = Guard::unlocked(&mut state, || check_losses(inode, &[]));
        })?;
        self.refuse_failed_save(inode, &mut state)
    }

    /// For a rename between volumes, which programs answer by copying. Returns the error that a rename within the volume would give
    /// for lost writes.
    fn loss_in(self: &Arc<Self>, parent: InodeId, name: &[u8]) -> Option<Error> {
        let Entry::Inode((inode, _)) = self.lookup_in_volume(parent, name).ok()? else { return None };
        if inode.state.lock().is_immutable {
            return None;
        }
        let check_at_meta =
            || check_losses(&inode, &[]).err().filter(|it| it.errno() == Errno::IO.raw_os_error());
        self.prepare_to_publish(&inode).err().or_else(check_at_meta).inspect(|_| log_refusal(&inode, name))
    }

    fn prepare_to_move(self: &Arc<Self>, parent: InodeId, name: &[u8]) -> Result<Option<Release>> {
        let Entry::Inode((inode, _)) = self.lookup_in_volume(parent, name)? else { return Ok(None) };
        let is_directory = inode.state.lock().is_directory();
        let outcome =
            if is_directory { self.check_own_losses_below(&inode) } else { self.prepare_to_publish(&inode) };
        outcome.inspect_err(|error| {
            if !error.is_errno(Errno::INTR) {
                log_refusal(&inode, name);
            }
        })?;
        Ok(self.release_early(&inode, true, is_directory))
    }

    /// Meta checks the losses that it knows of in the rename itself. This client may have one that a sync on another host has cleared.
    fn check_own_losses_below(self: &Arc<Self>, directory: &Inode) -> Result<()> {
        let mut failed = self.inodes.of(directory.session.volume);
        let mut saves = Vec::new();
        for inode in &failed {
            let state = &mut inode.state.lock();
            self.ask_if_renewed(inode, state)?;
            saves.extend(state.has_failed_save().then(|| inode.clone()));
        }
        failed.retain(|it| it.state.lock().has_error_to_report());
        failed.iter().for_each(|it| self.update_loss_at_meta(it, &mut it.state.lock()));
        let failed = Vec::from_iter(failed.iter().map(|it| it.id));
        // Every page is sent, so that a repeat finds nothing left to report.
        let pages = failed.chunks(meta::MAX_PAGE_ITEMS);
        Vec::from_iter(pages.map(|files| check_losses(directory, files)))
            .into_iter()
            .collect::<Result<()>>()?;
        self.refuse_failed_saves_below(directory, &saves)
    }
}

pub(crate) fn check_losses(moved: &Inode, failed: &[InodeId]) -> Result<()> {
    moved.session.call(Operation::CheckLosses { directory: moved.id, files: failed.to_vec() }).map(drop)
}

/// Names each file for which a rename has failed.
fn log_refusal(moved: &Inode, name: &[u8]) {
    let is_directory = moved.state.lock().is_directory();
    let paths = match is_directory.then(|| moved.session.call(Operation::ListLosses { directory: moved.id }))
    {
        None => vec![name.to_vec()],
        Some(Ok(Reply::Names(paths))) => paths,
        Some(_) => Vec::new(),
    };
    for path in paths {
        tracing::warn!(
            "a rename fails because {:?} has lost writes, or may have; delete that file, save it again, or accept it with 'sync FILE'",
            String::from_utf8_lossy(&path)
        );
    }
}
