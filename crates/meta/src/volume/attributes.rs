//! Permissions, owners, times, sizes and extended attributes.

use bytes::Bytes;
use catena_types::{InodeId, MAX_FILE_BYTES};
use catena_wire::meta::{AttributeChanges, Error, MAX_NAME_BYTES, Reply, SetTime, XattrMode};

use super::leases::Right;
use super::{Attempt, Volume};
use crate::tree::{Change, Tree};

/// Linux's limits on one value, and on the list of names.
const MAX_XATTR_VALUE_BYTES: usize = 64 << 10;
const MAX_XATTR_NAMES_BYTES: usize = 64 << 10;
const MAX_XATTR_TOTAL_BYTES: usize = 1 << 20;

impl Tree {
    pub(super) fn get_xattr(&self, inode: InodeId, name: &[u8]) -> Result<Reply, Error> {
        self.record(inode)?;
        let found = self.visible_xattrs(inode).find(|(other, _)| *other == name);
        found.map(|(_, value)| Reply::Bytes(value.clone())).ok_or(Error::NoXattr)
    }

    pub(super) fn list_xattrs(&self, inode: InodeId) -> Result<Reply, Error> {
        self.record(inode)?;
        Ok(Reply::Names(self.visible_xattrs(inode).map(|(name, _)| name.clone()).collect()))
    }
}

impl Volume {
    pub(super) fn set_attributes(&mut self, inode: InodeId, mut changes: AttributeChanges) -> Attempt {
        let record = &self.tree.inode(inode)?.record;
        if changes.if_owned_by.is_some_and(|owners| (owners.uid, owners.gid) != (record.uid, record.gid)) {
            return Err(Error::OwnersChanged.into());
        }
        if let Some(rule) = changes.clear_set_id {
            changes.permissions = rule.apply(record.kind, record.permissions);
        }
        if let Some(size) = changes.size {
            if size > MAX_FILE_BYTES {
                return Err(Error::FileTooLarge.into());
            }
            // An owner can only have made it longer still.
            if size <= self.tree.file(inode)?.record.size && changes.only_grow {
                changes.size = None;
            }
            self.check_quota_to_grow(inode, &(size..size))?;
        }
        let AttributeChanges { permissions, uid, gid, size, accessed, modified, .. } = changes;
        let contents = size.is_some() || modified.is_some();
        let names =
            permissions.is_some() || uid.is_some() || gid.is_some() || accessed.is_some() || !contents;
        let names = if names { self.recall(inode, &[Right::Names], None) } else { Ok(()) };
        let contents = if contents { self.quiesce(inode, None) } else { Ok(()) };
        // A directory's container shows its owners and its read bits.
        let container =
            self.tree.container_of(inode).filter(|_| permissions.is_some() || uid.or(gid).is_some());
        let container = container.map_or(Ok(()), |container| self.recall(container, &[Right::Names], None));
        contents.and(names).and(container)?;
        if let Some(size) = size {
            let (is_cut, preallocated) =
                (size <= self.tree.inodes[&inode].record.size, self.quota_ledger.preallocated_to(inode));
            self.give_up_known_stores(inode);
            self.resize(inode, size)?;
            if !changes.only_grow {
                self.cut_loss(inode, size);
            }
            if is_cut {
                self.reduce_preallocation(inode, &(size..u64::MAX), size, preallocated);
            }
        }
        let wall = self.now.wall;
        let time = |time| if let SetTime::To(time) = time { time } else { wall };
        self.update(inode, |record| {
            record.permissions = permissions.map_or(record.permissions, |permissions| permissions & 0o7777);
            record.uid = uid.unwrap_or(record.uid);
            record.gid = gid.unwrap_or(record.gid);
            record.size = size.unwrap_or(record.size);
            record.accessed = accessed.map_or(record.accessed, time);
            record.modified = modified.or(size.map(|_| SetTime::Now)).map_or(record.modified, time);
            record.changed = wall;
        });
        Ok(())
    }

    pub(super) fn remove_xattr(&mut self, inode: InodeId, name: &[u8]) -> Attempt {
        self.set_xattr(inode, name, None, XattrMode::Replace)
    }

    pub(super) fn set_xattr(
        &mut self,
        inode: InodeId,
        name: &[u8],
        value: Option<&Bytes>,
        how: XattrMode,
    ) -> Attempt {
        self.tree.inode(inode)?;
        match (how, self.tree.xattrs.contains_key(&(inode, name.to_vec()))) {
            (XattrMode::Create, true) => return Err(Error::Exists.into()),
            (XattrMode::Replace, false) => return Err(Error::NoXattr.into()),
            _ => value.map_or(Ok(()), |value| self.check_may_add_xattr(inode, name, value))?,
        }
        self.recall(inode, &[Right::Names], None)?;
        self.change(Change::Xattr { inode, name: name.to_vec(), value: value.cloned() });
        let (any, wall) = (self.tree.xattrs_of(inode).next().is_some(), self.now.wall);
        self.update(inode, |record| (record.has_xattrs, record.changed) = (any, wall));
        Ok(())
    }

    fn check_may_add_xattr(&self, inode: InodeId, name: &[u8], value: &Bytes) -> Attempt {
        if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(&0) {
            return Err(Error::Invalid.into());
        }
        let others = self.tree.xattrs_of(inode).filter(|(other, _)| *other != name);
        let (names, values) = others.fold((name.len() + 1, value.len()), |(names, values), (name, value)| {
            (names + name.len() + 1, values + value.len())
        });
        let fits = value.len() <= MAX_XATTR_VALUE_BYTES
            && names <= MAX_XATTR_NAMES_BYTES
            && values <= MAX_XATTR_TOTAL_BYTES;
        if fits { self.check_may_add_records() } else { Err(Error::NoSpace.into()) }
    }
}
