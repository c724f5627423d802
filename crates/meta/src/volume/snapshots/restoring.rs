//! Restores one file from a snapshot, without copying its data.
//!
//! The new file names the view's chunks, and its origins say which inodes created them. Those chunks are frozen for
//! every file that names them, so the restored file and the original can both be written without affecting each other.

use std::collections::BTreeSet;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Error, Kind, NewInode};

use super::space::by_origin;
use crate::tree::{Change, LastWrite, Record, WritePattern};
use crate::volume::{Attempt, Volume};

impl Volume {
    /// The new file has the view's contents, times and extended attributes, and the owner and permissions in `new`.
    pub(in crate::volume) fn restore_file(
        &mut self,
        client: ClientId,
        view: InodeId,
        (parent, name): (InodeId, &[u8]),
        new: &NewInode,
    ) -> Attempt<InodeId> {
        self.tree.record(view)?;
        let source = self.tree.view(view).filter(|it| it.record.kind == Kind::File).ok_or(Error::Invalid)?;
        if new.kind != Kind::File || new.wants_ownership {
            return Err(Error::Invalid.into());
        } else if source.is_left_out() {
            return Err(Error::Damaged.into());
        }
        let (old, layout) = (source.record.clone(), source.layout.clone());
        let is_dense = self.tree.is_dense_view(&source);
        let is_short = self.is_short_member(source.snapshot_id, source.member);
        let mut origins = self.tree.origins_of_view(&source);
        let parts = by_origin(view, &origins, &layout).into_iter();
        let retained = Vec::from_iter(
            parts.map(|(origin, chunks)| (origin, self.tree.retained_part(origin, chunks, old.size))),
        );
        // Without this, the list would grow each time that a restored file is itself restored.
        let used = BTreeSet::from_iter(retained.iter().map(|&(origin, _)| origin));
        origins.0.retain(|origin| used.contains(&origin.inode));
        let allocated_bytes =
            layout.chunk_count().saturating_mul(catena_types::CHUNK_BYTES.into()).min(old.size);
        self.check_quota_for(allocated_bytes.saturating_sub(retained.iter().map(|(_, it)| it.bytes).sum()))?;
        // Any reader may restore the file and then rewrite it, and must not get labels that only root can set.
        let keeps_all_xattrs = new.uid == 0 || new.uid == old.uid;
        let kept = self.tree.visible_xattrs(view).filter(|it| keeps_all_xattrs || it.0.starts_with(b"user."));
        let xattrs = Vec::from_iter(kept.map(|(name, value)| (name.clone(), value.clone())));

        let inode = self.create(client, parent, name, new)?;
        let (Record { size, accessed, modified, detail, .. }, has_xattrs) = (old, !xattrs.is_empty());
        self.update(inode, |record| {
            *record = Record { size, accessed, modified, has_xattrs, detail, ..*record }
        });
        if !layout.is_empty() {
            self.note_if_abandoned(inode, &layout);
            self.change(Change::Origins { inode, origins: Some(origins) });
            self.change(Change::Layout { inode, unbound: 0..0, bound: layout });
        }
        if is_dense {
            self.change(Change::LastWrite { inode, last_write: LastWrite::new(0, WritePattern::Dense) });
        }
        for (name, value) in xattrs {
            self.change(Change::Xattr { inode, name, value: Some(value) });
        }
        for (origin, part) in retained {
            self.count_retained(origin, |counted| counted.minus(part));
        }
        if is_short {
            self.record_dropped_stores(inode);
        }
        Ok(inode)
    }
}
