//! Attributes, plain and extended, and the file system's own.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use catena_client::{AttributeChanges, Attributes, Handle, InodeId, NewTime, SetIdRule, XattrMode};
use rustix::io::{Errno, Result};

use super::sizes::Zeroing;
use super::{Adapter, ToErrno, encode};
use crate::fuse::Arguments;
use crate::fuse::abi::{Attr, AttrOut, EntryOut, InHeader, SetattrIn, SetxattrIn, StatfsOut, XattrSize, set};

/// Programs size their buffers by this. Larger saves calls on streams, but Python reads a whole buffer
/// for each small record.
const PREFERRED_IO_BYTES: u32 = 128 << 10;
const STATFS_BLOCK_BYTES: u32 = 4096;
const MAX_NAME_BYTES: u32 = 255;
const NANOSECONDS: i128 = 1_000_000_000;

/// Inode numbers are never reused, so the generation stays zero.
pub fn entry_reply(node: u64, attributes: Attributes) -> Vec<u8> {
    encode(EntryOut { node, attr: attr(attributes), ..EntryOut::default() })
}

pub fn attr_reply(attributes: Attributes) -> Vec<u8> {
    encode(AttrOut { attr: attr(attributes), ..AttrOut::default() })
}

pub fn attr(attributes: Attributes) -> Attr {
    let [(atime, atime_ns), (mtime, mtime_ns), (ctime, ctime_ns)] =
        [attributes.accessed, attributes.modified, attributes.changed].map(split_time);
    Attr {
        inode: attributes.inode.0,
        size: attributes.size,
        blocks: attributes.allocated_bytes.div_ceil(512),
        atime,
        mtime,
        ctime,
        atime_ns,
        mtime_ns,
        ctime_ns,
        mode: attributes.kind.mode_bits() | u32::from(attributes.permissions),
        links: attributes.links,
        uid: attributes.uid,
        gid: attributes.gid,
        device: attributes.device,
        block_size: PREFERRED_IO_BYTES,
        _flags: 0,
    }
}

fn split_time(time: SystemTime) -> (i64, u32) {
    let since_epoch = match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as i128,
        Err(before) => -(before.duration().as_nanos() as i128),
    };
    (since_epoch.div_euclid(NANOSECONDS) as i64, since_epoch.rem_euclid(NANOSECONDS) as u32)
}

pub fn join_time(seconds: i64, nanoseconds: u32) -> Option<SystemTime> {
    let whole = Duration::from_secs(seconds.unsigned_abs());
    let time = if seconds < 0 { UNIX_EPOCH.checked_sub(whole) } else { UNIX_EPOCH.checked_add(whole) };
    time?.checked_add(Duration::from_nanos(nanoseconds.into()))
}

impl Adapter {
    pub(super) fn setattr(
        &self,
        node: u64,
        header: InHeader,
        request: SetattrIn,
    ) -> Result<(Vec<u8>, Zeroing)> {
        let has = |bit| request.valid & bit != 0;
        let time = |given, now, seconds, nanoseconds| match (has(given), has(now)) {
            (_, true) => Ok(Some(NewTime::Now)),
            (true, _) => {
                join_time(seconds, nanoseconds).map(|time| Some(NewTime::At(time))).ok_or(Errno::INVAL)
            }
            _ => Ok(None),
        };
        let changes = AttributeChanges {
            permissions: has(set::MODE).then_some((request.mode & 0o7777) as u16),
            uid: has(set::UID).then_some(request.uid),
            gid: has(set::GID).then_some(request.gid),
            size: has(set::SIZE).then_some(request.size),
            accessed: time(set::ATIME, set::ATIME_NOW, request.atime, request.atime_ns)?,
            modified: time(set::MTIME, set::MTIME_NOW, request.mtime, request.mtime_ns)?,
            clear_set_id: (has(set::KILL_SUIDGID) && !has(set::MODE)).then_some(if has(set::SIZE) {
                SetIdRule::Write
            } else {
                SetIdRule::Chown
            }),
            if_owned_by: None,
        };
        let handle = has(set::HANDLE).then_some(Handle(request.handle));
        self.files.change(node, |file| {
            file.has_waiting_truncate = has(set::SIZE);
            file.lowering.take_if(|_| has(set::SIZE)).inspect(|lowering| lowering.raise());
        });
        let lock = self.sizes.held_by(node, header);
        self.files.change(node, |file| file.has_waiting_truncate = false);
        let lock = lock?;
        let (attributes, keeper) = if has(set::SIZE) {
            if request.size < self.sizes.look(node, |it| it.high()) {
                lock.look_for_writes(|may_wait| self.retrievals.await_queue(&self.device, node, may_wait));
            }
            self.truncate(node, header, &lock, handle, changes)?
        } else {
            lock.measure()?;
            let changed = match self.change_if_permitted(node, header, changes) {
                Err(Errno::STALE) => self.change_deleted(node, header, changes),
                changed => changed,
            };
            self.sizes.deflate(node, Some(&lock));
            (lock.keep_size(changed?), None)
        };
        self.files.read_buffers.note_truncate(attributes.inode, attributes.size);
        self.kept_pages.note_truncate(attributes.inode, attributes.size);
        self.nodes.replace_owners(node, &attributes);
        Ok((attr_reply(attributes), lock.zeroing(keeper)))
    }

    pub(super) fn statfs(&self, inode: InodeId) -> Result<Vec<u8>> {
        let usage = self.client.statfs(inode).errno()?;
        let free_blocks = usage.free_bytes / u64::from(STATFS_BLOCK_BYTES);
        Ok(encode(StatfsOut {
            blocks: usage.capacity_bytes / u64::from(STATFS_BLOCK_BYTES),
            free_blocks,
            available_blocks: free_blocks,
            files: usage.files + usage.free_files,
            free_files: usage.free_files,
            block_size: STATFS_BLOCK_BYTES,
            name_length: MAX_NAME_BYTES,
            fragment_size: STATFS_BLOCK_BYTES,
            ..StatfsOut::default()
        }))
    }

    pub(super) fn getxattr(&self, header: InHeader, capacity: XattrSize, name: &[u8]) -> Result<Vec<u8>> {
        // The kernel asks for this before a truncate or a chown, and takes only ENODATA for "none".
        if name == FILE_CAPABILITIES {
            return Err(Errno::NODATA);
        }
        fit(self.client.getxattr(InodeId(header.node), supported(name)?).errno()?, capacity)
    }

    /// The kernel keeps the values of trusted attributes from ordinary users, but leaves their names to us.
    pub(super) fn listxattr(&self, header: InHeader, capacity: XattrSize) -> Result<Vec<u8>> {
        let mut names = self.client.listxattr(InodeId(header.node)).errno()?;
        names.retain(|name| header.uid == 0 || !name.starts_with(b"trusted."));
        fit(names.into_iter().flat_map(|name| name.into_iter().chain([0])).collect(), capacity)
    }

    pub(super) fn setxattr(&self, header: InHeader, arguments: &mut Arguments) -> Result<Vec<u8>> {
        let request: SetxattrIn = arguments.take()?;
        let (name, value) = (arguments.name()?, arguments.bytes(request.size as usize)?);
        if name == crate::snapshots::PERMIT_XATTR {
            return self.permits.grant(header, value).map(encode);
        }
        let mode = match request.flags {
            0 => XattrMode::Any,
            libc::XATTR_CREATE => XattrMode::Create,
            libc::XATTR_REPLACE => XattrMode::Replace,
            _ => return Err(Errno::INVAL),
        };
        self.client.setxattr(InodeId(header.node), supported(name)?, value, mode).errno().map(encode)
    }

    pub(super) fn removexattr(&self, inode: InodeId, name: &[u8]) -> Result<Vec<u8>> {
        self.client.removexattr(inode, supported(name)?).errno().map(encode)
    }
}

const FILE_CAPABILITIES: &[u8] = b"security.capability";

/// Access control lists and file capabilities would be stored but have no effect, so they are refused.
/// The kernel checks no permission on a name outside its own namespaces, so those are too.
fn supported(name: &[u8]) -> Result<&[u8]> {
    let known = [&b"user."[..], b"trusted.", b"security."].iter().any(|prefix| name.starts_with(prefix));
    if known && name != FILE_CAPABILITIES { Ok(name) } else { Err(Errno::OPNOTSUPP) }
}

/// Returns the value if it fits. A capacity of zero asks for its length instead.
fn fit(value: Vec<u8>, capacity: XattrSize) -> Result<Vec<u8>> {
    match capacity.size as usize {
        0 => Ok(encode(XattrSize { size: value.len() as u32, ..capacity })),
        size if size < value.len() => Err(Errno::RANGE),
        _ => Ok(value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_survive_on_both_sides_of_the_epoch() {
        for time in [(0, 0), (-1, 1), (-1, 999_999_999), (1 << 33, 5), (i64::MIN, 0), (i64::MAX, 0)] {
            assert_eq!(join_time(time.0, time.1).map(split_time), Some(time));
        }
    }
}
