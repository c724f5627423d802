//! Frees a frozen chunk when the last layout that names it goes.
//!
//! A chunk that only preserved versions name is *retained*, and counts towards the quota. Each of the three events that
//! can change who names a frozen chunk decides the chunk's fate in the same group of changes, so a new leader has
//! nothing to catch up on:
//!
//! | Event | The chunk |
//! |---|---|
//! | A live file lets go of it | stays if another live file names it, is retained if a version does, or is garbage |
//! | A version is dropped | is garbage unless another layout names it |
//! | A file is restored | is no longer retained |
//!
//! The counts of retained chunks serve only the quota. No decision to delete depends on them.

use std::collections::BTreeMap;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, InodeId, Layout, Origins};

use crate::tree::{Change, Retained, Tree};
use crate::volume::Volume;

/// A file's chunks, by the inode that created them.
pub(super) fn by_origin(inode: InodeId, origins: &Origins, chunks: &Layout) -> BTreeMap<InodeId, Layout> {
    let mut parts = BTreeMap::<_, Layout>::new();
    for run in chunks.runs() {
        parts.entry(origins.inode(inode, run.generation)).or_default().bind(run.clone());
    }
    parts
}

/// The chunks that none of `layouts` names.
fn unnamed<'tree>(mut chunks: Layout, mut layouts: impl Iterator<Item = &'tree Layout>) -> Layout {
    while !chunks.is_empty()
        && let Some(layout) = layouts.next()
    {
        chunks = chunks.without(layout);
    }
    chunks
}

/// The space that these chunks take in a file of this size.
fn measure(chunks: &Layout, size: u64) -> Retained {
    let offset = |index: u64| index.saturating_mul(CHUNK_BYTES.into()).min(size);
    let bytes = chunks.runs().iter().map(|run| offset(run.indexes.end) - offset(run.indexes.start)).sum();
    Retained { chunks: chunks.chunk_count(), bytes }
}

impl Tree {
    /// How much of a view's chunks is retained, because no live file names them.
    pub(super) fn retained_part(&self, origin: InodeId, chunks: Layout, size: u64) -> Retained {
        measure(&unnamed(chunks, self.files_using(origin).map(|(_, layout)| layout)), size)
    }
}

impl Volume {
    /// For chunks that the live file is about to let go of, if some may be frozen.
    pub(in crate::volume) fn discard_frozen(&mut self, inode: InodeId, chunks: &Layout) {
        self.preserve(inode);
        for (origin, chunks) in by_origin(inode, &self.tree.origins(inode), chunks) {
            let others = self.tree.files_using(origin).filter(|&(file, _)| file != inode);
            let mut rest = unnamed(chunks, others.map(|(_, layout)| layout));
            let mut retained = Retained::default();
            for version in self.tree.versions_using(origin).filter(|_| !Bug::SnapshotChunkFreed.is_on()) {
                let before = measure(&rest, version.record.size);
                rest = rest.without(&version.layout);
                retained = retained.plus(before.minus(measure(&rest, version.record.size)));
            }
            self.count_retained(origin, |counted| counted.plus(retained));
            self.add_garbage(origin, rest);
        }
    }

    /// Drops a version that no snapshot sees, and frees the chunks that only this version named.
    pub(super) fn drop_version(&mut self, inode: InodeId, last: u64) {
        let version = &self.tree.snapshots.versions[&(inode, last)];
        let (parts, size) = (by_origin(inode, &version.origins, &version.layout), version.record.size);
        self.change(Change::Version { inode, last, version: None });
        for (origin, chunks) in parts {
            let freed = unnamed(chunks, self.tree.layouts_using(origin));
            self.count_retained(origin, |counted| counted.minus(measure(&freed, size)));
            self.add_garbage(origin, freed);
        }
        self.forget_unused_origins(inode);
    }

    /// Removes a restored file's origins, once the file and all of its versions are gone.
    pub(in crate::volume) fn forget_unused_origins(&mut self, inode: InodeId) {
        if self.tree.frozen.origins.contains_key(&inode)
            && !self.tree.inodes.contains_key(&inode)
            && self.tree.snapshots.versions_of(inode).next().is_none()
        {
            self.change(Change::Origins { inode, origins: None });
        }
    }

    pub(super) fn count_retained(&mut self, origin: InodeId, edit: impl FnOnce(Retained) -> Retained) {
        let old = self.tree.frozen.retained.get(&origin).copied();
        let retained = Some(edit(old.unwrap_or_default())).filter(|retained| retained.chunks > 0);
        if retained != old {
            self.change(Change::Retained { origin, retained });
        }
    }
}
