//! Directories and their entries.
//!
//! Each operation checks everything, then recalls, and only then changes anything.

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{
    Copied, Created, Entry, Error, Found, InodeInfo, Kind, LeaseMode, Listing, MAX_NAME_BYTES,
    MAX_TARGET_BYTES, Name, NewInode, Ownership, RenameMode, Reply, Requester, VolumeId, Want,
};

use super::calls::reply;
use super::grants::CallContext;
use super::journal::Gate;
use super::leases::Right;
use super::sessions::MAX_HOLDS;
use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Change, Detail, Link, Listed, Record, Tree};

const MAX_LINKS: u32 = i32::MAX as u32;
const MAX_LISTED: u32 = 4096;
const MAX_PREFETCHED: u32 = 256;
const MAX_RECALLED_AHEAD: usize = 64;
const DIRECTORY_SIZE: u64 = 4096;
const SET_GROUP_ID: u16 = 0o2000;

/// A directory, and a name in it.
type Path<'a> = (InodeId, &'a [u8]);

pub(super) fn entry(Listed { cookie, name, inode, kind }: Listed) -> Entry {
    Entry { name: name.to_vec(), inode, kind, cookie }
}

/// The checks and the calls that only read the tree.
impl Tree {
    pub(super) fn check_names(&self, inode: InodeId, names: &[(InodeId, Name)]) -> Result<Reply, Error> {
        let leads_there = |(parent, name): &(InodeId, Name)| {
            self.resolve(*parent, name).is_some_and(|entry| entry.inode == inode)
        };
        if names.iter().all(leads_there) { Ok(Reply::Done) } else { Err(Error::NotFound) }
    }

    pub(super) fn list(&self, directory: InodeId, after: u64, limit: u32) -> Result<Listing, Error> {
        self.directory(directory)?;
        let (parent, newest_cookie) = (self.parent(directory)?, self.newest_cookie(directory));
        let mut rest = self.listed_from(directory, after.saturating_add(1));
        let entries = rest.by_ref().take(limit.clamp(1, MAX_LISTED) as usize).map(entry).collect();
        Ok(Listing { parent, entries, is_last_page: rest.next().is_none(), newest_cookie })
    }

    /// The record of a live directory, or of one in a snapshot.
    pub(super) fn directory(&self, inode: InodeId) -> Result<&Record, Error> {
        let record = self.record(inode)?;
        if record.kind == Kind::Directory { Ok(record) } else { Err(Error::NotDirectory) }
    }

    /// The permission checks on taking `inode` out of `parent` that depend on which inode it is. A directory
    /// that `changes_parent` has its `..` rewritten, which needs permission to write it.
    fn check_may_take(
        &self,
        by: &Requester,
        approved: Option<Ownership>,
        parent: InodeId,
        inode: InodeId,
        changes_parent: bool,
    ) -> Result<(), Error> {
        let [parent, inode] = [parent, inode].map(|inode| {
            let Record { kind, uid, gid, permissions, .. } = self.inodes[&inode].record;
            Ownership { kind, uid, gid, permissions }
        });
        if approved == Some(inode) {
            Ok(())
        } else if !by.passes_sticky_bit(parent, inode) {
            Err(Error::Sticky)
        } else if changes_parent && inode.kind == Kind::Directory && !by.may_write(inode) {
            Err(Error::MayNotMove)
        } else {
            Ok(())
        }
    }

    fn check_replaceable(
        &self,
        by: &Requester,
        (inode, kind): (InodeId, Kind),
        as_directory: bool,
    ) -> Result<(), Error> {
        match (kind == Kind::Directory, as_directory) {
            (false, false) if by.expects_last_link && self.record(inode)?.links > 1 => Err(Error::Stale),
            (true, false) => Err(Error::IsDirectory),
            (false, true) => Err(Error::NotDirectory),
            (true, true) if self.listed_from(inode, 0).next().is_some() => Err(Error::NotEmpty),
            (true, true) if self.container_of(inode).is_some() => Err(Error::HasSnapshots),
            _ => Ok(()),
        }
    }

    /// Whether the entry leads to a linked inode of its kind. Only in a damaged log does it not.
    pub(super) fn is_intact(&self, inode: InodeId, kind: Kind) -> bool {
        self.record(inode).is_ok_and(|record| record.kind == kind && record.links > 0)
    }

    /// Whether a linked directory is `ancestor`, or lies below it.
    pub(super) fn is_within(&self, directory: InodeId, ancestor: InodeId) -> bool {
        let above = |inode: &InodeId| self.inodes.get(inode)?.record.position().map(|(parent, _)| parent);
        // In a damaged log, directories may form a cycle.
        std::iter::successors(Some(directory), above).take(self.inodes.len()).any(|inode| inode == ancestor)
    }

    fn find_checked(&self, (directory, name): Path) -> Result<Option<Listed<'_>>, Error> {
        if self.directory(directory)?.links == 0 {
            Err(Error::NotFound)
        } else if name.len() > MAX_NAME_BYTES {
            Err(Error::NameTooLong)
        } else if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0) {
            Err(Error::Invalid)
        } else {
            Ok(self.resolve(directory, name))
        }
    }

    fn check_vacant(&self, path: Path) -> Result<(), Error> {
        self.find_checked(path)?.map_or(Ok(()), |_| Err(Error::Exists))
    }
}

impl Volume {
    pub(super) fn create_root(&mut self) {
        let root = NewInode {
            kind: Kind::Directory,
            permissions: 0o755,
            uid: 0,
            gid: 0,
            device: 0,
            target: None,
            wants_ownership: false,
            renew_parent: false,
            unsynced: Default::default(),
        };
        let record = Some(self.new_record(&root));
        self.change(Change::Inode { inode: self.settings.volume.root(), record });
    }

    pub(super) fn lookup(
        &mut self,
        context: CallContext,
        parent: InodeId,
        name: &[u8],
        want: Want,
    ) -> Attempt<Reply> {
        if name == b"." || name == b".." {
            self.tree.directory(parent)?;
            let inode = if name == b".." { self.tree.parent(parent)? } else { parent };
            let mut info = self.acquire(context, inode, want)?;
            // No recall would tell that this entry has changed.
            info.names = false;
            return Ok(reply(info));
        }
        let inode = self.tree.find_checked((parent, name))?.ok_or(Error::NotFound)?.inode;
        if !self.is_local(inode) {
            return Ok(Reply::Volume(VolumeId::of(inode)));
        }
        self.acquire(context, inode, want).map(reply)
    }

    pub(super) fn lookup_with_prefetch(
        &mut self,
        context: CallContext,
        (parent, name): Path,
        expected: u64,
        ahead: u32,
        scan_cursor: Option<u64>,
    ) -> Attempt<Reply> {
        let (info, cookie) =
            match (self.lookup(context, parent, name, Want::Name)?, self.tree.resolve(parent, name)) {
                (Reply::InodeInfo(info), Some(entry)) => (info, entry.cookie),
                (reply, _) => return Ok(reply),
            };
        // A scan is only a guess, and thousands of clients may be making it at once, so it must not use up
        // the holds.
        let scan_cursor =
            scan_cursor.filter(|_| cookie != expected && self.leases.hold_count() < MAX_HOLDS / 2);
        let count = if cookie == expected || scan_cursor.is_some() { ahead.min(MAX_PREFETCHED) } else { 0 };
        let from = scan_cursor.unwrap_or(cookie + 1);
        let (following, end) = self.durable_entries(parent, from, count);
        let after = if scan_cursor.is_some() { cookie + 1 } else { end };
        let next = self.tree.listed_from(parent, after).next().map_or(0, |entry| entry.cookie);
        let describe = |(name, inode)| Ok((name, self.acquire(context, inode, Want::Name)?));
        let following = following.into_iter().map(describe).collect::<Attempt<_>>()?;
        Ok(Reply::Found(Box::new(Found {
            info: *info,
            following,
            next,
            scan_cursor: scan_cursor.and(Some(end)),
        })))
    }

    /// Of the next `count` entries, those whose inodes have no uncommitted changes, which would delay the
    /// reply. Also returns the cookie to go on from.
    fn durable_entries(&self, directory: InodeId, from: u64, count: u32) -> (Vec<(Name, InodeId)>, u64) {
        let is_durable = |inode| self.is_local(inode) && self.journal.gate_of_inode(inode) == Gate::default();
        let mut end = from;
        let entries = self.tree.listed_from(directory, from).take(count as usize);
        let settled = entries
            .inspect(|entry| end = entry.cookie + 1)
            .filter(|entry| is_durable(entry.inode) && self.tree.is_intact(entry.inode, entry.kind));
        (settled.map(|entry| (entry.name.to_vec(), entry.inode)).collect(), end)
    }

    pub(super) fn create(
        &mut self,
        client: ClientId,
        parent: InodeId,
        name: &[u8],
        new: &NewInode,
    ) -> Attempt<InodeId> {
        self.tree.check_vacant((parent, name))?;
        match &new.target {
            target if target.is_some() != (new.kind == Kind::Symlink) => return Err(Error::Invalid.into()),
            Some(target) if target.is_empty() => return Err(Error::NotFound.into()),
            Some(target) if target.len() > MAX_TARGET_BYTES => return Err(Error::NameTooLong.into()),
            _ => self.check_may_add_file()?,
        }
        if new.wants_ownership {
            self.check_room_for_new_file()?;
        }
        self.recall_for(&[parent], &[])?;

        let mut record = self.new_record(new);
        let directory = &self.tree.inodes[&parent].record;
        if directory.permissions & SET_GROUP_ID != 0 {
            record.gid = directory.gid;
            record.permissions |= if new.kind == Kind::Directory { SET_GROUP_ID } else { 0 };
        }
        if new.kind == Kind::Directory {
            record.detail = position((parent, name));
        }
        let number = self.next_number();
        let inode = self.settings.volume.inode(number);
        self.change(Change::Inode { inode, record: Some(record) });
        self.set_entry((parent, name), Some((inode, new.kind)));
        if new.wants_ownership && new.kind == Kind::File {
            let epoch = self.own(inode, client, new.unsynced);
            self.edit_hold(inode, client, |hold| hold.mode = LeaseMode::Owned(epoch));
        }
        Ok(inode)
    }

    /// Adds a lease on the parent to a create's answer, unless by the time of a retry the parent has gone.
    pub(super) fn with_parent(
        &mut self,
        context: CallContext,
        (parent, name): Path,
        info: InodeInfo,
    ) -> Reply {
        let entries = || self.tree.entries_from(parent, 0).rev();
        let newest = entries().next().map_or(0, |(cookie, _)| cookie);
        let newest_other = entries().find(|(_, link)| *link.name != *name).map(|(cookie, _)| cookie);
        match self.acquire(context, parent, Want::Name) {
            Ok(parent) => Reply::Created(Box::new(Created {
                info,
                parent,
                newest_cookie: newest,
                newest_other_cookie: newest_other,
            })),
            Err(_) => reply(info),
        }
    }

    pub(super) fn link(&mut self, waiter: &Waiter, inode: InodeId, parent: InodeId, name: &[u8]) -> Attempt {
        if !self.is_local(inode) || !self.is_local(parent) {
            return Err(Error::CrossVolume.into());
        }
        self.tree.check_vacant((parent, name))?;
        let Record { kind, links, .. } = self.tree.inode(inode)?.record;
        match links {
            _ if kind == Kind::Directory => return Err(Error::NotPermitted.into()),
            0 => return Err(Error::NotFound.into()),
            MAX_LINKS => return Err(Error::TooManyLinks.into()),
            _ => self.check_may_add_records()?,
        }
        self.recall_for(&[parent], &[inode])?;
        self.sync_to_publish(waiter, inode)?;
        self.set_entry((parent, name), Some((inode, kind)));
        let wall = self.now.wall;
        self.update(inode, |record| (record.links, record.changed) = (links + 1, wall));
        Ok(())
    }

    pub(super) fn has_locked_root(&self, client: ClientId) -> bool {
        self.tree.locks(self.settings.volume.root()).iter().any(|held| held.client == client)
    }

    pub(super) fn graft(&mut self, parent: InodeId, name: &[u8], volume: VolumeId) -> Attempt {
        self.tree.check_vacant((parent, name))?;
        // A volume is grafted only into a volume with a lower number, so grafts cannot form a cycle.
        if volume <= self.settings.volume {
            return Err(Error::Invalid.into());
        }
        self.tree.check_ungrafted(volume)?;
        self.tree.check_unscheduled(parent)?;
        self.recall_for(&[parent], &[])?;
        self.set_entry((parent, name), Some((volume.root(), Kind::Directory)));
        Ok(())
    }

    pub(super) fn remove(
        &mut self,
        client: ClientId,
        (parent, name): Path,
        directory: bool,
        by: &Requester,
    ) -> Attempt {
        let victim = self.movable((parent, name))?.ok_or(Error::NotFound)?;
        self.tree.check_may_take(by, by.approved[0], parent, victim.0, false)?;
        self.tree.check_replaceable(by, victim, directory)?;
        if self.leases.holders_of(victim.0, Right::Names).next().is_some() {
            self.recall_ahead(client, parent, victim.0);
        }
        self.recall_for(&[parent], &[victim.0])?;
        if let Some(copied) = &by.copied {
            self.check_unchanged(victim, copied)?;
        }
        self.stop_silent_writers(client, &[], Some(victim.0))?;
        self.set_entry((parent, name), None);
        self.drop_link(victim.0);
        Ok(())
    }

    fn check_unchanged(&mut self, (inode, kind): (InodeId, Kind), copied: &Copied) -> Attempt {
        if kind == Kind::File {
            // Its writers may have changes that they have not published.
            self.quiesce(inode, None)?;
        }
        let Record { permissions, size, modified, changed, .. } = self.tree.inodes[&inode].record;
        let changed = copied.changed.and(Some(changed));
        let contents = (kind != Kind::Directory).then_some((size, modified));
        if *copied == (Copied { inode, permissions, contents, changed }) {
            Ok(())
        } else {
            Err(Error::Changed.into())
        }
    }

    /// If `directory` is being emptied from its oldest entry on, as by `rm -r`, recalls the next files' names
    /// from all but the `remover`. Their removals then wait for no other host. A wrong guess only costs the
    /// holders a lookup.
    fn recall_ahead(&mut self, remover: ClientId, directory: InodeId, victim: InodeId) {
        let modified = self.tree.inodes[&directory].record.modified;
        let mut entries = self.tree.entries_from(directory, 0).map(|(_, link)| link);
        if self.now.wall.seconds.abs_diff(modified.seconds) > 1
            || entries.next().is_none_or(|it| it.inode != victim)
        {
            return;
        }
        let files = entries.take(MAX_RECALLED_AHEAD).filter(|link| link.kind != Kind::Directory);
        let holds = files.flat_map(|link| {
            self.leases.holders_of(link.inode, Right::Names).map(|holder| (link.inode, holder))
        });
        let holds = Vec::from_iter(holds.filter(|&(_, holder)| holder != remover).take(MAX_RECALLED_AHEAD));
        holds.into_iter().for_each(|(inode, holder)| self.send_recall(inode, holder, true, false));
    }

    pub(super) fn rename(
        &mut self,
        waiter: &Waiter,
        from: Path,
        to: Path,
        how: RenameMode,
        by: &Requester,
    ) -> Attempt {
        if !self.is_local(from.0) || !self.is_local(to.0) {
            return Err(Error::CrossVolume.into());
        }
        let moved = self.movable(from)?.ok_or(Error::NotFound)?;
        let other = self.movable(to)?;
        match (how, other) {
            (RenameMode::NoReplace, Some(_)) => return Err(Error::Exists.into()),
            (RenameMode::Exchange, None) => return Err(Error::NotFound.into()),
            (_, Some(other)) if other == moved => return Ok(()),
            _ if self.tree.is_within(to.0, moved.0) => return Err(Error::Invalid.into()),
            (RenameMode::Exchange, Some(other)) if self.tree.is_within(from.0, other.0) => {
                return Err(Error::Invalid.into());
            }
            _ => {}
        }
        self.tree.check_moves_no_graft(moved.0)?;
        if let Some((other, _)) = other.filter(|_| how == RenameMode::Exchange) {
            self.tree.check_moves_no_graft(other)?;
        }
        let changes_parent = from.0 != to.0;
        self.tree.check_may_take(by, by.approved[0], from.0, moved.0, changes_parent)?;
        if let Some((other, _)) = other {
            let changes_parent = changes_parent && how == RenameMode::Exchange;
            self.tree.check_may_take(by, by.approved[1], to.0, other, changes_parent)?;
        }
        match (how, other) {
            (RenameMode::Replace, Some(other)) => {
                self.tree.check_replaceable(by, other, moved.1 == Kind::Directory)?
            }
            (_, None) if to.1.len() > from.1.len() => self.check_may_add_records()?,
            _ => {}
        }
        let inodes: Vec<_> = [Some(moved), other].into_iter().flatten().map(|(inode, _)| inode).collect();
        self.recall_for(&[from.0, to.0], &inodes)?;
        self.sync_to_publish(waiter, moved.0)?;
        if let Some((other, _)) = other.filter(|_| how == RenameMode::Exchange) {
            self.sync_to_publish(waiter, other)?;
        }
        let (moving, replaced) = inodes.split_at(if how == RenameMode::Exchange { inodes.len() } else { 1 });
        let below = self.sync_below(waiter, moving, &[])?;
        self.stop_silent_writers(waiter.client, &[moving, &below].concat(), replaced.first().copied())?;

        self.set_entry(from, other.filter(|_| how == RenameMode::Exchange));
        self.set_entry(to, Some(moved));
        self.moved_to(moved.0, to);
        self.follow_displaced(from, to, how);
        match other {
            Some((other, _)) if how == RenameMode::Exchange => self.moved_to(other, from),
            Some((other, _)) => {
                self.keep_displaced(other, to);
                self.drop_link(other);
            }
            None => {}
        }
        Ok(())
    }

    fn new_record(&self, new: &NewInode) -> Record {
        let directory = new.kind == Kind::Directory;
        let target_bytes = new.target.as_ref().map_or(0, |target| target.len() as u64);
        Record {
            kind: new.kind,
            permissions: new.permissions & 0o7777,
            uid: new.uid,
            gid: new.gid,
            links: if directory { 2 } else { 1 },
            device: new.device,
            size: if directory { DIRECTORY_SIZE } else { target_bytes },
            accessed: self.now.wall,
            modified: self.now.wall,
            changed: self.now.wall,
            has_xattrs: false,
            detail: new.target.clone().map(|target| Box::new(Detail::Target(target))),
        }
    }

    fn is_local(&self, inode: InodeId) -> bool {
        VolumeId::of(inode) == self.settings.volume
    }

    fn movable(&self, path: Path) -> Result<Option<(InodeId, Kind)>, Error> {
        match self.tree.find_checked(path)? {
            Some(entry) if !self.is_local(entry.inode) => Err(Error::VolumeRoot),
            Some(entry) if !self.tree.is_intact(entry.inode, entry.kind) => Err(Error::Damaged),
            found => Ok(found.map(|entry| (entry.inode, entry.kind))),
        }
    }

    /// Recalls, all at once, what covers the entries of `directories` and the names of `inodes`.
    pub(super) fn recall_for(&mut self, directories: &[InodeId], inodes: &[InodeId]) -> Attempt {
        let mut result = Ok(());
        for &inode in directories.iter().chain(inodes) {
            if self.tree.is_directory(inode) {
                let recalled = self.recall(inode, &[Right::Cached], None);
                // A client that fills a directory alone returns its lease with each change, so that lease
                // need not be withheld.
                if recalled.is_err() || !self.may_cache(inode) {
                    self.contention.withhold_cache(inode, self.now.moment);
                }
                result = result.and(recalled);
            }
        }
        for &inode in inodes {
            result = result.and(self.recall(inode, &[Right::Names], None));
        }
        result
    }

    /// A name that is replaced keeps its cookie, so that a listing in progress meets it exactly once.
    pub(super) fn set_entry(&mut self, (directory, name): Path, target: Option<(InodeId, Kind)>) {
        let old = self.tree.find(directory, name).map(|(cookie, link)| (cookie, link.kind));
        let cookie = old.map_or_else(|| self.next_number(), |(cookie, _)| cookie);
        let link = target.map(|(inode, kind)| Link { name: name.into(), inode, kind });
        link.iter().for_each(|link| self.show_to_searches(directory, link));
        self.change(Change::Entry { directory, cookie, link });

        let count = |kind| u32::from(kind == Some(Kind::Directory));
        let (gained, lost) = (count(target.map(|(_, kind)| kind)), count(old.map(|(_, kind)| kind)));
        let wall = self.now.wall;
        self.update(directory, |record| {
            (record.links, record.modified, record.changed) = (record.links + gained - lost, wall, wall);
        });
    }

    fn moved_to(&mut self, inode: InodeId, path: Path) {
        let wall = self.now.wall;
        self.update(inode, |record| {
            record.changed = wall;
            if record.kind == Kind::Directory {
                record.detail = position(path);
            }
        });
    }

    pub(super) fn drop_link(&mut self, inode: InodeId) {
        let wall = self.now.wall;
        self.update(inode, |record| {
            record.links = if record.kind == Kind::Directory { 0 } else { record.links - 1 };
            record.changed = wall;
        });
        if self.tree.orphans.contains(&inode) {
            self.orphaned(inode);
        }
    }
}

pub(super) fn position((parent, name): Path) -> Option<Box<Detail>> {
    Some(Box::new(Detail::Position { parent, name: name.to_vec() }))
}
