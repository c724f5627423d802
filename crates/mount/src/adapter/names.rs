//! Directories and their entries.

use std::time::Instant;

use catena_client::{Attributes, Creator, Handle, InodeId, Kind, OpenOptions, RenameMode};
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::attributes::entry_reply;
use super::growth::follows;
use super::open::opened;
use super::zeroing::{Keeper, SizedCall};
use super::{Adapter, ToErrno, encode, immutable};
use crate::fuse::Arguments;
use crate::fuse::abi::{
    CreateIn, Dirent, InHeader, MkdirIn, MknodIn, OpenIn, OpenOut, Rename2In, TransferIn, opcode,
};
use crate::kernel::nodes::Dentry;

/// More entries than this in one reply would only be memory held.
const MAX_LISTING_BYTES: usize = 64 << 10;
pub(super) const STICKY: u16 = 0o1000;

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

    pub(super) fn lookup(
        &self,
        header: InHeader,
        parent: u64,
        name: &[u8],
        keeper: &mut Option<Keeper>,
    ) -> Result<Vec<u8>> {
        self.last_directories.take(header.pid);
        if let Some(reply) = self.lookup_for_move(header, parent, name)? {
            return Ok(reply);
        }
        let reply = self.entry(header, parent, name, |dentry| {
            let found = self.find_with_applied_mode(header, || self.client.lookup(dentry.parent, name));
            self.approvals.note_lookup(dentry, found.as_ref().ok());
            let is_last_link = |found: &Attributes| found.links == 1 && self.client.is_open(found.inode);
            self.approvals.note_links(dentry, found.as_ref().is_ok_and(is_last_link));
            let mut found = found?;
            self.note_symlink(header.pid, &found);
            *keeper = self.keep_last_page(&mut found, SizedCall::Stat);
            Ok(found)
        });
        match reply {
            Err(Errno::NOENT) if self.client.is_immutable(InodeId(header.node)) => {
                Ok(immutable::absent_reply())
            }
            reply => reply,
        }
    }

    /// If some lookups of a FIFO or a socket may be a rename's, returns work that waits until they cannot be. A rename
    /// holds the directory's lock from before its first lookup, so none is left once that lock has been free.
    pub(super) fn ruling_out_renames(&self, node: u64) -> Option<impl FnOnce() + use<>> {
        let (lookups, nodes, device) =
            (self.nodes.pipe_lookups(node)?, self.nodes.clone(), self.device.clone());
        Some(move || {
            if lookups.dentries.iter().all(|it| device.await_directory_lock(it.parent_node, &it.name)) {
                nodes.rule_out_renames(node, &lookups);
            }
        })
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

    pub(super) fn link(&self, header: InHeader, parent: u64, node: u64, name: &[u8]) -> Result<Vec<u8>> {
        self.write_back_stores(self.nodes.inode(node));
        self.entry(header, parent, name, |dentry| {
            self.client.link(self.nodes.inode(node), dentry.parent, name)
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
        let (dentry, fetched_after) = (self.nodes.dentry(parent, name), Instant::now());
        let found = find(&dentry).errno()?;
        // As for `GETATTR`.
        self.client.await_current_pages(found.inode).errno()?;
        Ok(self.reply_with_entry(header, &dentry, found, fetched_after))
    }

    fn reply_with_entry(
        &self,
        header: InHeader,
        dentry: &Dentry,
        attributes: Attributes,
        fetched_after: Instant,
    ) -> Vec<u8> {
        let Attributes { inode, kind, .. } = attributes;
        if self.client.is_immutable(inode) {
            return self.view_entry_reply(dentry.parent, attributes);
        }
        let thread = (header.opcode == opcode::LOOKUP).then_some(header.pid);
        if kind == Kind::Directory {
            if thread.is_some() {
                self.follow_move(header, inode, dentry);
            }
            let node = self.nodes.select_directory_node(inode, dentry, thread);
            self.nodes.note_owners(node, &attributes);
            return entry_reply(node, attributes);
        }
        // After an error the answer is no, which costs a second node and is always safe.
        let are_links = |dentries: &[Dentry]| {
            let names = Vec::from_iter(dentries.iter().map(|dentry| (dentry.parent, &*dentry.name)));
            self.client.has_names(inode, &names).unwrap_or(false)
        };
        let verified = self.nodes.verify(inode, dentry, are_links);
        let node = match kind {
            Kind::File => self.files.select_node(&attributes, fetched_after, header.uid, dentry, &verified),
            Kind::Fifo | Kind::Socket => {
                let node = self.nodes.select_pipe_node(inode, dentry, &verified, thread);
                // The lookup may hold the lock itself, so only a later `GETATTR` can wait for it.
                self.ruling_out_renames(node)
                    .into_iter()
                    .for_each(|work| self.directory_waits.start_for(header.uid, work));
                node
            }
            _ => self.nodes.select_node(inode, dentry, &verified, |_| true),
        };
        self.nodes.note_owners(node, &attributes);
        entry_reply(node, attributes)
    }

    /// The kernel has just found no such name, and checks no permission on a file that it takes for new.
    /// So if another host has created it meanwhile, it is opened here only if the caller plainly may;
    /// otherwise `ESTALE` makes the kernel start over, find the file and check for itself.
    pub(super) fn create(
        &self,
        header: InHeader,
        parent: u64,
        request: CreateIn,
        name: &[u8],
    ) -> Result<Vec<u8>> {
        let (dentry, options) = (self.nodes.dentry(parent, name), OpenOptions::from_flags(request.flags));
        let only_new = OpenOptions { exclusive: true, ..options };
        let fetched_after = Instant::now();
        let (mut attributes, open) = loop {
            match self.client.create(dentry.parent, name, creator(header, request.mode), only_new).errno() {
                Ok((attributes, handle)) => break (attributes, opened(handle)),
                Err(Errno::EXIST) if !options.exclusive => {}
                Err(errno) => return Err(errno),
            }
            match self.open_existing(header, request, name) {
                Ok(existing) => break existing.ok_or_else(|| self.retries.request(header.pid, None))?,
                Err(Errno::NOENT | Errno::STALE) => {}
                Err(errno) => return Err(errno),
            }
        };
        if follows(request.flags)
            && self.client.follow_size(Handle(open.handle)).is_ok()
            && let Ok(size) = self.client.size(attributes.inode)
        {
            attributes.size = size;
        }
        Ok([self.reply_with_entry(header, &dentry, attributes, fetched_after), encode(open)].concat())
    }

    fn open_existing(
        &self,
        header: InHeader,
        request: CreateIn,
        name: &[u8],
    ) -> Result<Option<(Attributes, OpenOut)>> {
        let mut attributes = self.client.lookup(InodeId(header.node), name).errno()?;
        let needed = if header.uid == attributes.uid { 0o600 } else { 0o066 };
        if attributes.kind != Kind::File || (header.uid != 0 && attributes.permissions & needed != needed) {
            return Ok(None);
        }
        // `fs.protected_regular` can forbid this even to root.
        if header.uid != attributes.uid
            && self.client.getattr(InodeId(header.node)).errno()?.permissions & STICKY != 0
        {
            return Ok(None);
        }
        let open =
            self.open(attributes.inode, OpenIn { flags: request.flags, open_flags: request.open_flags })?;
        if request.flags & libc::O_TRUNC != 0 {
            attributes.size = 0;
        }
        Ok(Some((attributes, open)))
    }

    pub(super) fn remove(&self, header: InHeader, parent: u64, name: &[u8], directory: bool) -> Result<()> {
        let dentry = self.nodes.dentry(parent, name);
        let removed = self.client.last_found(dentry.parent, name);
        self.approvals
            .request(header, &[&dentry], |by| self.client.remove_as(by, dentry.parent, name, directory))?;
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
        let find =
            |dentry: &Dentry| self.client.lookup(dentry.parent, &dentry.name).ok().map(|found| found.inode);
        let moved = find(&from);
        let other = if mode == RenameMode::Exchange {
            find(&to)
        } else {
            self.client.last_found(to.parent, &to.name)
        };
        let published = [moved, other.filter(|_| mode == RenameMode::Exchange)];
        published.into_iter().flatten().for_each(|inode| self.write_back_stores(inode));
        let rename = |by| self.client.rename_as(by, (from.parent, &from.name), (to.parent, &to.name), mode);
        self.approvals.request(header, &[&from, &to], rename)?;
        match other {
            Some(other) if mode == RenameMode::Exchange => self.nodes.note_move(other, &to, &from),
            Some(other) => self.nodes.note_removal(other, &to),
            None => {}
        }
        moved.into_iter().for_each(|moved| self.nodes.note_move(moved, &from, &to));
        Ok(Vec::new())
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
