//! Directories and their entries.

use std::time::Instant;

use catena_client::{Attributes, Creator, Entry, Handle, InodeId, Kind, OpenOptions, RenameMode, Step};
use catena_types::Moment;
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::attributes::entry_reply;
use super::open::opened;
use super::sizes::{InodeLock, must_follow};
use super::{Adapter, ToErrno, encode, immutable};
use crate::fuse::Arguments;
use crate::fuse::abi::{
    CreateIn, Dirent, InHeader, MkdirIn, MknodIn, OpenOut, Rename2In, TransferIn, opcode,
};
use crate::kernel::lookup_runs::Earlier;
use crate::kernel::nodes::Dentry;

/// More entries than this in one reply would only be memory held.
const MAX_LISTING_BYTES: usize = 64 << 10;

/// The kernel has applied the umask to `mode`.
fn creator(header: InHeader, mode: u32) -> Creator {
    Creator { uid: header.uid, gid: header.gid, permissions: (mode & 0o7777) as u16 }
}

impl Adapter {
    pub(super) fn mknod(
        &self,
        header: InHeader,
        parent: u64,
        request: MknodIn,
        name: &[u8],
    ) -> Result<Vec<u8>> {
        let (kind, creator) =
            (Kind::of_mode(request.mode).ok_or(Errno::INVAL)?, creator(header, request.mode));
        self.entry(header, parent, name, |dentry| {
            self.client.mknod(dentry.parent, name, kind, request.device, creator)
        })
    }

    pub(super) fn lookup(&self, header: InHeader, parent: u64, name: &[u8]) -> Result<Vec<u8>> {
        self.last_directories.take(header.pid);
        self.own_renames.take_deferred_error(header.pid, parent)?;
        if let Some(reply) = self.lookup_for_move(header, parent, name)? {
            self.own_renames.forget(&self.nodes.dentry(parent, name));
            return Ok(reply);
        }
        let (dentry, began) = (&self.nodes.dentry(parent, name), Instant::now());
        let asked_at = Moment::now();
        let found = self.find(header, dentry);
        self.check_walk_against_restore(header, self.trails.call_began_by(header.pid))?;
        if let Ok(found) = &found {
            let step = Step { parent: dentry.parent, name: name.to_vec(), found: found.inode, asked_at };
            self.trails.record(header.pid, step, found.kind == Kind::Symlink);
        }
        self.approvals.note_lookup(dentry, found.as_ref().ok());
        let is_last_link = |found: &Attributes| found.links == 1 && self.client.is_open(found.inode);
        self.approvals.note_links(dentry, found.as_ref().is_ok_and(is_last_link));
        if let Some(reply) = self.lookup_of_old_name(header, dentry, began, found.as_ref().ok())? {
            return Ok(reply);
        }
        let found = match found.errno() {
            Err(Errno::NOENT) if self.client.is_immutable(dentry.parent) => {
                return Ok(immutable::absent_reply());
            }
            found => found?,
        };
        self.note_symlink(header.pid, &found);
        self.correct_links(dentry, &found);
        self.reply_with_entry(header, dentry, found, None)
    }

    fn find(&self, header: InHeader, dentry: &Dentry) -> catena_client::Result<Attributes> {
        let found = self.client.lookup_in_volume(dentry.parent, &dentry.name).and_then(|entry| match entry {
            Entry::Inode(found) => Ok(found),
            Entry::Graft(volume) => self.attributes_of_graft(header, volume.root()),
        });
        let found = match found {
            Err(error) if error.errno() == libc::ENOENT => self.found_earlier(header, dentry).ok_or(error),
            found => found,
        };
        match &found {
            Ok(found) => self.end_retry_after_lookup(header, dentry, found),
            Err(_) => self.retries.end(header.pid),
        }
        found
    }

    /// Whether the kernel could take a lookup of `inode` at `dentry` to show that a rename has nothing to do, although
    /// another host has just made that rename.
    fn may_hide_lost_rename(&self, header: InHeader, dentry: &Dentry, inode: InodeId) -> bool {
        match self.lookup_runs.note_lookup(header.pid, dentry, inode) {
            Earlier::No => false,
            Earlier::At(first) => {
                let names = [&first, dentry].map(|dentry| (dentry.parent, &*dentry.name));
                !self.client.has_names(inode, &names).unwrap_or(false)
            }
            Earlier::Unknown => self.nodes.has_had_other_name(inode, dentry) && self.may_be_renaming(header),
        }
    }

    pub(super) fn mkdir(
        &self,
        header: InHeader,
        parent: u64,
        request: MkdirIn,
        name: &[u8],
    ) -> Result<Vec<u8>> {
        self.entry(header, parent, name, |dentry| {
            self.client.mkdir(dentry.parent, name, creator(header, request.mode))
        })
    }

    pub(super) fn link(
        &self,
        header: InHeader,
        parent: u64,
        node: u64,
        lock: &InodeLock,
        name: &[u8],
    ) -> Result<Vec<u8>> {
        lock.measure()?;
        self.write_back_stores(self.nodes.inode(node));
        self.entry(header, parent, name, |dentry| {
            let linked = self.client.link(self.nodes.inode(node), dentry.parent, name);
            self.sizes.deflate(node, Some(lock));
            linked.map(|found| lock.keep_size(found))
        })
    }

    pub(super) fn symlink(
        &self,
        header: InHeader,
        parent: u64,
        name: &[u8],
        target: &[u8],
    ) -> Result<Vec<u8>> {
        self.entry(header, parent, name, |dentry| {
            self.client.symlink(dentry.parent, name, target, creator(header, 0o777))
        })
    }

    /// Builds the entry reply for `name` in the node `parent`, from the attributes that `find` returns.
    fn entry(
        &self,
        header: InHeader,
        parent: u64,
        name: &[u8],
        find: impl FnOnce(&Dentry) -> catena_client::Result<Attributes>,
    ) -> Result<Vec<u8>> {
        let dentry = self.nodes.dentry(parent, name);
        let found = find(&dentry).errno()?;
        self.reply_with_entry(header, &dentry, found, None)
    }

    /// `follower` is the handle of a `CREATE`, if that follows the size.
    fn reply_with_entry(
        &self,
        header: InHeader,
        dentry: &Dentry,
        mut attributes: Attributes,
        follower: Option<Handle>,
    ) -> Result<Vec<u8>> {
        let Attributes { inode, kind, .. } = attributes;
        self.own_renames.note_entry(dentry);
        if self.client.is_immutable(inode) {
            return Ok(self.view_entry_reply(dentry.parent, attributes));
        }
        let thread = (header.opcode == opcode::LOOKUP).then_some(header.pid);
        let node = match kind {
            Kind::Directory => {
                if let Some(thread) = thread {
                    self.nodes.follow_move(inode, dentry, thread, || self.may_be_renaming(header));
                }
                self.nodes.select_directory_node(&attributes, dentry, thread)
            }
            _ if thread.is_some() && self.may_hide_lost_rename(header, dentry, inode) => {
                self.nodes.stand_in()
            }
            Kind::File if thread.is_some() => {
                if attributes.links > 1 {
                    self.sizes.avoid_voiding(inode);
                }
                self.sizes.select_found(dentry, &mut attributes)?
            }
            Kind::File if header.opcode == opcode::LINK => self.files.select_node(&mut attributes, dentry),
            Kind::File => {
                let latest_size =
                    || self.client.follow_size(follower?).and_then(|_| self.client.size(inode)).ok();
                // `EINTR` would say that nothing has changed.
                self.sizes
                    .select_created(header, dentry, &mut attributes, latest_size)
                    .map_err(|_| Errno::IO)?
            }
            _ => self.nodes.select_node(&attributes, dentry),
        };
        match header.opcode {
            opcode::LINK => self.nodes.replace_owners(node, &attributes),
            _ => self.apply_owners(node, header, &attributes),
        }
        Ok(entry_reply(node, attributes))
    }

    /// The kernel has just found no such name. It checks no permission on a file that it takes for new, and applies the
    /// reply without the file's lock. So if another host has created the file meanwhile, the kernel must
    /// [start again](crate::kernel::retries), and find it.
    pub(super) fn create(
        &self,
        header: InHeader,
        parent: u64,
        request: CreateIn,
        name: &[u8],
    ) -> Result<Vec<u8>> {
        let (dentry, options) = (self.nodes.dentry(parent, name), self.open_options(header, request.flags));
        let only_new = OpenOptions { exclusive: true, ..options };
        let (attributes, open) = loop {
            match self.client.create(dentry.parent, name, creator(header, request.mode), only_new).errno() {
                Ok((attributes, handle)) => break (attributes, opened(handle)),
                Err(Errno::EXIST) if !options.exclusive => {}
                Err(errno) => return Err(errno),
            }
            match self.client.lookup_in_volume(dentry.parent, name).errno() {
                Ok(entry) => {
                    if let Entry::Inode(found) = entry
                        && found.kind == Kind::File
                    {
                        self.expect_retry(header, dentry, found.inode);
                    }
                    return Err(Errno::STALE);
                }
                Err(Errno::NOENT | Errno::STALE) => {}
                Err(errno) => return Err(errno),
            }
        };
        let (node, handle) = (attributes.inode.0, Handle(open.handle));
        let entry = self
            .reply_with_entry(
                header,
                &dentry,
                attributes,
                must_follow(header.pid, request.flags).then_some(handle),
            )
            .and_then(|entry| self.list_if_readable(node, handle, request.flags).map(|()| entry))
            .inspect_err(|_| drop(self.client.release(handle)))?;
        self.note_opened(node, header, handle, request.flags);
        Ok([entry, encode(open)].concat())
    }

    pub(super) fn remove(&self, header: InHeader, parent: u64, name: &[u8], directory: bool) -> Result<()> {
        let dentry = self.nodes.dentry(parent, name);
        let removed = self.client.last_found(dentry.parent, name);
        self.doubt_links(&dentry);
        let outcome = self
            .approvals
            .request(header, &[&dentry], |by| self.client.remove_as(by, dentry.parent, name, directory));
        removed.into_iter().for_each(|removed| self.sizes.deflate(removed.0, None));
        outcome?;
        removed.into_iter().for_each(|removed| self.nodes.note_removal(removed, &dentry));
        Ok(())
    }

    pub(super) fn rename(
        &self,
        header: InHeader,
        parent: u64,
        request: Rename2In,
        names: &mut Arguments,
    ) -> Result<Vec<u8>> {
        let mode = match request.flags {
            0 => RenameMode::Replace,
            libc::RENAME_NOREPLACE => RenameMode::NoReplace,
            libc::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return Err(Errno::INVAL),
        };
        let (from, to) =
            (self.nodes.dentry(parent, names.name()?), self.nodes.dentry(request.new_parent, names.name()?));
        let mut directories = Vec::new();
        let mut find = |dentry| {
            let Dentry { parent, name, .. }: &Dentry = dentry;
            let Ok(Entry::Inode(found)) = self.client.lookup_in_volume(*parent, name) else { return None };
            let is_moved = |&node: &u64| {
                found.kind == Kind::Directory
                    && self.nodes.first_dentry(node).is_some_and(|it| it.parent_node == dentry.parent_node)
            };
            directories
                .extend(self.nodes.all(found.inode).into_iter().find(is_moved).map(|node| (dentry, node)));
            Some(found.inode)
        };
        let moved = find(&from);
        let other = if mode == RenameMode::Exchange {
            find(&to)
        } else {
            self.client.last_found(to.parent, &to.name)
        };
        let published = [moved, other.filter(|_| mode == RenameMode::Exchange)];
        published.into_iter().flatten().for_each(|inode| self.write_back_stores(inode));
        let rename = |by| self.client.rename_as(by, (from.parent, &from.name), (to.parent, &to.name), mode);
        self.doubt_links(&to);
        self.own_renames.forget(&to);
        let outcome = self.own_renames.run(&directories, || {
            self.approvals.request(header, &[&from, &to], rename)?;
            match other {
                Some(other) if mode == RenameMode::Exchange => self.nodes.note_move(other, &to, &from),
                Some(other) => self.nodes.note_removal(other, &to),
                None => {}
            }
            moved.into_iter().for_each(|moved| self.nodes.note_move(moved, &from, &to));
            Result::Ok(())
        });
        if mode == RenameMode::Exchange {
            [&from, &to].into_iter().for_each(|dentry| self.own_renames.note_entry(dentry));
        }
        moved.into_iter().chain(other).for_each(|locked| self.sizes.deflate(locked.0, None));
        outcome.map(|()| Vec::new())
    }

    /// A rename or a link makes the file's writes durable, and the stores to its mappings are among them. Only a drop
    /// makes the kernel write pages back.
    fn write_back_stores(&self, inode: InodeId) {
        if self.client.is_open_for_writing(inode) {
            self.files.drop_pages(inode);
        }
    }

    pub(super) fn opendir(&self, inode: InodeId) -> Result<Vec<u8>> {
        let handle = self.client.opendir(inode).errno()?;
        if self.client.is_immutable(inode) {
            return Ok(encode(immutable::opened_directory(handle)));
        }
        Ok(encode(OpenOut { handle: handle.0, ..OpenOut::default() }))
    }

    pub(super) fn readdir(&self, request: TransferIn) -> Result<Vec<u8>> {
        let (mut listing, capacity) = (Vec::new(), MAX_LISTING_BYTES.min(request.size as usize));
        let listed = self.client.readdir(Handle(request.handle), request.offset, |entry| {
            let end = (listing.len() + size_of::<Dirent>() + entry.name.len()).next_multiple_of(8);
            if end <= capacity {
                let (name_length, kind) = (entry.name.len() as u32, entry.kind.mode_bits() >> 12);
                let dirent =
                    Dirent { inode: entry.inode.0, next_offset: entry.next_offset, name_length, kind };
                listing.extend_from_slice(dirent.as_bytes());
                listing.extend_from_slice(entry.name);
                listing.resize(end, 0);
            }
            end <= capacity
        });
        listed.errno().map(|()| listing)
    }
}
