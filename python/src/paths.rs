//! Calls by path: what the kernel does above a mount. It walks names, follows links and checks permissions.
//!
//! Nothing is cached here; the client's leases make a walk free and keep it current. Every path, and every
//! link to an absolute path, starts at Catena's root.

use catena_client::{
    AttributeChanges, Attributes, Client, Creator, Handle, InodeId, Kind, NewTime, OpenOptions, ROOT,
    RenameMode, Requester, Result, Schedule, SnapshotInfo, Step, Walk, XattrMode,
};
use catena_types::Moment;
use catena_wire::meta::Copied;
use rustix::io::Errno;

use crate::backend::Backend;
use crate::identity::{Identity, READ, SEARCH, WRITE};
use crate::process::changing;
use crate::status::{Original, from_epoch_ns};

/// As in Linux.
const MAX_LINKS: usize = 40;

/// Makes one call, for one caller.
pub struct Paths<'a> {
    backend: &'a Backend,
    identity: Identity,
}

/// Where a path leads.
struct Entry {
    directory: Attributes,
    /// `.` or `..` if the path does not end in a name of its own.
    name: Vec<u8>,
    found: Option<Attributes>,
    /// From the root down to what was found, or else to the directory.
    ancestors: Vec<Attributes>,
    /// How many names of the path come after the last link that was followed.
    names_after_link: usize,
}

impl Entry {
    fn existing(&self) -> Result<Attributes> {
        self.found.ok_or(Errno::NOENT.into())
    }

    fn lies_in(&self, directory: &Attributes) -> bool {
        self.ancestors.iter().any(|ancestor| ancestor.inode == directory.inode)
    }

    fn is_dot(&self) -> bool {
        matches!(&self.name[..], b"." | b"..")
    }
}

#[derive(Clone, Copy)]
pub struct Opening {
    pub read: bool,
    /// The permissions for a new file, if one may be created.
    pub create: Option<u16>,
    pub options: OpenOptions,
}

impl<'a> Paths<'a> {
    /// Starts again whenever something that it has looked up turns out to have been deleted since, or [moved](Walk).
    pub fn run<T>(backend: &'a Backend, call: impl Fn(&Self) -> Result<T>) -> Result<T> {
        let paths = Self { backend, identity: Identity::current()? };
        let began = Moment::now();
        backend.watch_for_restore(|| {
            loop {
                match (Walk { began, steps: Vec::new() }).guard(|| call(&paths)) {
                    Err(error) if error.errno() == libc::ESTALE => {}
                    outcome => return outcome,
                }
            }
        })
    }

    pub fn stat(&self, path: &[u8], follow: bool) -> Result<Attributes> {
        self.backend.reader().getattr(self.walk(path, follow)?.existing()?.inode)
    }

    pub fn list(&self, path: &[u8]) -> Result<Vec<Vec<u8>>> {
        self.backend.reader().list(self.readable_directory(path)?)
    }

    /// As [`Self::list`], for a caller that will look at each entry of the directory that is returned.
    pub fn list_to_scan(&self, path: &[u8]) -> Result<(InodeId, Vec<Vec<u8>>)> {
        let (reader, directory) = (self.backend.reader(), self.readable_directory(path)?);
        let names = reader.list(directory)?;
        if !names.is_empty() {
            self.identity.check(&reader.getattr(directory)?, SEARCH)?;
        }
        Ok((directory, names))
    }

    pub fn open(&self, path: &[u8], opening: Opening) -> Result<(Attributes, Handle)> {
        let Opening { read, create, options } = opening;
        let entry = self.walk(path, !options.exclusive)?;
        let Some(file) = entry.found else {
            return self.create(&entry, create.ok_or(Errno::NOENT)?, options);
        };
        match file.kind {
            _ if options.exclusive => return Err(Errno::EXIST.into()),
            Kind::Directory if options.write => return Err(Errno::ISDIR.into()),
            Kind::File | Kind::Directory => {}
            _ => return Err(Errno::NXIO.into()),
        }
        self.identity.check(&file, (READ * u16::from(read)) | (WRITE * u16::from(options.write)))?;
        if options.truncate {
            clear_privileges(self.backend.client()?, file.inode)?;
        }
        let handle = if options.write || options.truncate {
            self.backend.client()?.open(file.inode, options)?
        } else {
            self.backend.reader().open_to_read(file.inode)?
        };
        Ok((file, handle))
    }

    fn create(&self, entry: &Entry, permissions: u16, options: OpenOptions) -> Result<(Attributes, Handle)> {
        let (creator, only_new) =
            (self.creator(entry, permissions)?, OpenOptions { exclusive: true, ..options });
        match self.backend.client()?.create(entry.directory.inode, &entry.name, creator, only_new) {
            // Another host was first, and its file has permissions of its own.
            Err(error) if error.errno() == libc::EEXIST && !options.exclusive => Err(Errno::STALE.into()),
            outcome => outcome,
        }
    }

    pub fn truncate(&self, path: &[u8], size: u64) -> Result<()> {
        let (client, options) = (self.backend.client()?, OpenOptions::from_flags(libc::O_WRONLY));
        let (file, handle) = self.open(path, Opening { read: false, create: None, options })?;
        let changes = AttributeChanges { size: Some(size), ..Default::default() };
        let outcome = changing(|| {
            clear_privileges(client, file.inode)?;
            client.setattr(file.inode, Some(handle), changes)
        });
        outcome.and(client.release(handle))
    }

    pub fn mkdir(&self, path: &[u8], permissions: u16) -> Result<InodeId> {
        let entry = self.walk(path, false)?;
        let creator = self.creator(&entry, permissions & 0o1777)?;
        self.backend.client()?.mkdir(entry.directory.inode, &entry.name, creator).map(|made| made.inode)
    }

    pub fn symlink(&self, target: &[u8], path: &[u8]) -> Result<()> {
        let entry = self.walk(path, false)?;
        let creator = Creator { permissions: 0o777, ..self.creator(&entry, 0)? };
        self.backend.client()?.symlink(entry.directory.inode, &entry.name, target, creator).map(drop)
    }

    pub fn readlink(&self, path: &[u8]) -> Result<Vec<u8>> {
        self.backend.reader().readlink(self.walk(path, false)?.existing()?.inode)
    }

    /// The nearest `levels` directories of the path must not be links. Whoever can write in a tree could otherwise
    /// lead its removal into another tree.
    pub fn remove(
        &self,
        path: &[u8],
        is_directory: bool,
        levels: usize,
        copied: Option<Copied>,
    ) -> Result<()> {
        let entry = self.walk(path, false)?;
        if entry.names_after_link <= levels {
            return Err(Errno::NOTDIR.into());
        } else if entry.is_dot() {
            return Err(if is_directory { Errno::INVAL } else { Errno::ISDIR }.into());
        }
        self.identity.check_may_remove(&entry.directory, &entry.existing()?)?;
        let by = Requester { copied: copied.map(Box::new), ..self.identity.requester() };
        self.backend.client()?.remove_as(by, entry.directory.inode, &entry.name, is_directory)
    }

    pub fn rename(&self, source: &[u8], target: &[u8], mode: RenameMode) -> Result<()> {
        let (source, target) = (self.walk(source, false)?, self.walk(target, false)?);
        if source.is_dot() || target.is_dot() {
            return Err(Errno::BUSY.into());
        }
        let moved = source.existing()?;
        match target.found {
            Some(_) if mode == RenameMode::NoReplace => return Err(Errno::EXIST.into()),
            Some(same) if same.inode == moved.inode => return self.check_links(&moved, [&source, &target]),
            _ if target.lies_in(&moved) => return Err(Errno::INVAL.into()),
            Some(replaced) if source.lies_in(&replaced) => return Err(Errno::NOTEMPTY.into()),
            _ => self.identity.check_may_remove(&source.directory, &moved)?,
        }
        match &target.found {
            Some(replaced) => self.identity.check_may_remove(&target.directory, replaced)?,
            None => self.identity.check(&target.directory, WRITE | SEARCH)?,
        }
        let (from, to) = (source.directory.inode, target.directory.inode);
        if moved.kind == Kind::Directory && from != to {
            target.found.as_ref().map_or(Ok(()), check_is_directory)?;
            self.identity.check(&moved, WRITE)?;
        }
        self.backend.client()?.rename_as(
            self.identity.requester(),
            (from, &source.name),
            (to, &target.name),
            mode,
        )
    }

    /// A rename between hard links succeeds and does nothing. But two lookups also find one inode if another
    /// host has made this very move between them, and then the call must start again.
    fn check_links(&self, inode: &Attributes, entries: [&Entry; 2]) -> Result<()> {
        let names = entries.map(|entry| (entry.directory.inode, &entry.name[..]));
        let are_links = names[0] == names[1] || self.backend.client()?.has_names(inode.inode, &names)?;
        if are_links { Ok(()) } else { Err(Errno::STALE.into()) }
    }

    /// For a draft, which is no link and has no set-ID bits to clear.
    pub fn chgrp(&self, path: &[u8], gid: u32) -> Result<()> {
        let inode = self.walk(path, false)?.existing()?;
        self.identity.check_may_give_group(&inode, gid)?;
        let changes =
            AttributeChanges { gid: Some(gid), if_owned_by: Some(inode.owners()), ..Default::default() };
        self.backend.client()?.setattr(inode.inode, None, changes).map(drop)
    }

    pub fn chmod(&self, path: &[u8], permissions: u16) -> Result<()> {
        let inode = self.walk(path, true)?.existing()?;
        self.identity.check_owns(&inode)?;
        let permissions = Some(self.identity.grantable(permissions & 0o7777, inode.gid));
        let changes =
            AttributeChanges { permissions, if_owned_by: Some(inode.owners()), ..Default::default() };
        self.backend.client()?.setattr(inode.inode, None, changes).map(drop)
    }

    pub fn touch(&self, path: &[u8]) -> Result<()> {
        let (inode, now) = (self.walk(path, true)?.existing()?, Some(NewTime::Now));
        self.identity.check_owns(&inode).or_else(|_| self.identity.check(&inode, WRITE))?;
        let changes = AttributeChanges {
            accessed: now,
            modified: now,
            if_owned_by: Some(inode.owners()),
            ..Default::default()
        };
        self.backend.client()?.setattr(inode.inode, None, changes).map(drop)
    }

    pub fn create_snapshot(&self, path: &[u8], name: &[u8]) -> Result<()> {
        let (client, directory) = (self.backend.client()?, self.readable_directory(path)?);
        client.create_snapshot(self.identity.requester(), directory, name)?;
        client.check_snapshot(self.identity.requester(), directory, name)
    }

    pub fn delete_snapshot(&self, path: &[u8], name: &[u8]) -> Result<()> {
        self.backend.client()?.delete_snapshot(
            self.identity.requester(),
            self.readable_directory(path)?,
            name,
        )
    }

    pub fn list_snapshots(&self, path: &[u8]) -> Result<Vec<SnapshotInfo>> {
        self.backend.client()?.list_snapshots(self.readable_directory(path)?)
    }

    pub fn schedule_snapshots(&self, path: &[u8], schedule: Schedule) -> Result<()> {
        self.backend.client()?.set_schedule(
            self.identity.requester(),
            self.readable_directory(path)?,
            schedule,
        )
    }

    fn readable_directory(&self, path: &[u8]) -> Result<InodeId> {
        let directory = self.walk(path, true)?.existing()?;
        check_is_directory(&directory)?;
        self.identity.check(&directory, READ).map(|()| directory.inode)
    }

    fn creator(&self, entry: &Entry, permissions: u16) -> Result<Creator> {
        if entry.found.is_some() {
            return Err(Errno::EXIST.into());
        }
        self.identity.check(&entry.directory, WRITE | SEARCH)?;
        self.identity.creator(permissions)
    }

    /// `follow` is about a link at the very end. Trailing slashes mean nothing, as everywhere in fsspec.
    fn walk(&self, path: &[u8], follow: bool) -> Result<Entry> {
        if path.contains(&0) {
            return Err(Errno::INVAL.into());
        }
        let mut ancestors = vec![self.backend.reader().getattr(ROOT)?];
        let (mut ahead, mut links): (Vec<_>, _) = (names_backwards(path).collect(), 0);
        let mut names_after_link = usize::MAX;
        loop {
            let name = ahead.pop().unwrap_or_else(|| b".".into());
            let directory = *ancestors.last().expect("the root stays");
            check_is_directory(&directory)?;
            self.identity.check(&directory, SEARCH)?;
            let found = self.step(&mut ancestors, &name)?;
            match found {
                Some(link) if link.kind == Kind::Symlink && (follow || !ahead.is_empty()) => {
                    links += 1;
                    names_after_link = names_after_link.min(ahead.len());
                    if links > MAX_LINKS {
                        return Err(Errno::LOOP.into());
                    }
                    let target = self.backend.reader().readlink(link.inode)?;
                    ancestors.truncate(if target.starts_with(b"/") { 1 } else { ancestors.len() - 1 });
                    ahead.extend(names_backwards(&target));
                }
                _ if ahead.is_empty() => {
                    return Ok(Entry { directory, name, found, ancestors, names_after_link });
                }
                Some(_) => {}
                None => return Err(Errno::NOENT.into()),
            }
        }
    }

    /// Leaves what it finds as the last of the `ancestors`.
    fn step(&self, ancestors: &mut Vec<Attributes>, name: &[u8]) -> Result<Option<Attributes>> {
        match name {
            b"." => {}
            b".." => ancestors.truncate((ancestors.len() - 1).max(1)),
            _ => {
                let (parent, asked_at) = (ancestors[ancestors.len() - 1].inode, Moment::now());
                let found = match self.backend.reader().lookup(parent, name) {
                    Err(error) if error.errno() == libc::ENOENT => return Ok(None),
                    found => found?,
                };
                Walk::record(Step { parent, name: name.to_vec(), found: found.inode, asked_at });
                ancestors.push(found);
            }
        }
        Ok(ancestors.last().copied())
    }
}

/// Before a change to a file's bytes.
pub fn clear_privileges(client: &Client, inode: InodeId) -> Result<()> {
    if client.has_set_id_bits(inode)? && !Identity::current()?.keeps_privileges() {
        client.clear_set_id_bits(inode)?;
    }
    Ok(())
}

/// Each name with its value.
pub fn extended_attributes(client: &Client, inode: InodeId) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let with_value = |name: Vec<u8>| match client.getxattr(inode, &name) {
        Err(error) if error.errno() == libc::ENODATA => None,
        value => Some(value.map(|value| (name, value))),
    };
    client.listxattr(inode)?.into_iter().filter_map(with_value).collect()
}

/// Ends the copy that a move between volumes makes. It takes an inode, because whoever may write in the copy's
/// directory could put another file under its name, and so become that file's owner.
pub fn copy_attributes(client: &Client, original: &Original, copy: InodeId) -> Result<()> {
    let (identity, made, source) = (Identity::current()?, client.getattr(copy)?, InodeId(original.st_ino));
    let uid = if identity.may_give_away() { original.st_uid } else { made.uid };
    let gid = identity.check_may_give_group(&made, original.st_gid).map_or(made.gid, |()| original.st_gid);
    for (name, value) in extended_attributes(client, source)? {
        // As in a restore from a snapshot, the others stay only with the owner.
        if uid == original.st_uid || name.starts_with(b"user.") {
            client.setxattr(copy, &name, &value, XattrMode::Any)?;
        }
    }
    // As with `chown`, a file that changes hands loses its set-ID bits.
    let changes_hands = made.kind == Kind::File && (made.uid, made.gid) != (original.st_uid, original.st_gid);
    let permissions = original.st_mode & if changes_hands { 0o1777 } else { 0o7777 };
    let changes = AttributeChanges {
        permissions: Some(identity.grantable(permissions as u16, gid)),
        uid: Some(uid),
        gid: Some(gid),
        accessed: Some(NewTime::At(from_epoch_ns(original.st_atime_ns))),
        modified: Some(NewTime::At(from_epoch_ns(original.st_mtime_ns))),
        if_owned_by: Some(made.owners()),
        ..Default::default()
    };
    client.setattr(copy, None, changes).map(drop)
}

fn names_backwards(path: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec)
}

fn check_is_directory(inode: &Attributes) -> Result<()> {
    if inode.kind == Kind::Directory { Ok(()) } else { Err(Errno::NOTDIR.into()) }
}
