//! Finds the chunks that their chains hold intact, and that readers are refused all the same: those in doubt, and the short
//! chunks of dense files.
//!
//! A chunk is *short* if it lacks some of a dense file's bytes between two states of the volume, and those show that the chunk
//! was not cut and filled again in between. For a frozen chunk, the earlier state is enough.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use catena_types::{CHUNK_BYTES, ChainId, ChunkId, Epoch, FilePart, InodeId, Place, Run};
use catena_wire::meta::VolumeId;
use catena_wire::storage::ChunkCopy;

use crate::tree::{LastWrite, Tree, WritePattern};

/// What the volumes' first states say about the contents of chunks.
#[derive(Default)]
pub struct Contents {
    /// Only for the volumes that have doubts.
    trees: BTreeMap<VolumeId, Tree>,
    /// The size of each dense file. Its chunks hold every byte below that, even while it is being written.
    dense: HashMap<InodeId, (u64, LastWrite)>,
    /// By their creator: the frozen chunks of dense files, in snapshots or restored from them, each with the size of its file.
    frozen: HashMap<InodeId, Vec<(Run, u64)>>,
}

impl Contents {
    pub fn add(&mut self, volume: VolumeId, tree: Tree) {
        self.add_sizes(&tree);
        if tree.doubts.count() > 0 {
            self.trees.insert(volume, tree);
        }
    }

    /// Enough for finding short chunks.
    pub fn add_sizes(&mut self, tree: &Tree) {
        let dense = tree.inodes.iter().filter(|(_, file)| file.last_write.is_dense());
        self.dense.extend(dense.map(|(inode, file)| (inode, (file.record.size, file.last_write))));
        self.add_frozen(tree);
    }

    fn add_frozen(&mut self, tree: &Tree) {
        for (&(inode, last), version) in &tree.snapshots.versions {
            let snapshot = tree.snapshots.newest_holding(inode, ..=last).map(|id| &tree.snapshots.table[&id]);
            let is_dense = snapshot.is_some_and(|snapshot| tree.was_dense(inode, snapshot));
            for run in version.layout.runs().iter().filter(|_| is_dense) {
                let creator = version.origins.inode(inode, run.generation);
                self.frozen.entry(creator).or_default().push((run.clone(), version.record.size));
            }
        }
        for (&inode, origins) in &tree.frozen.origins {
            let Some(file) = tree.inodes.get(&inode) else { continue };
            for run in file.layout.runs() {
                let creator = origins.inode(inode, run.generation);
                if creator != inode {
                    self.frozen.entry(creator).or_default().push((run.clone(), file.dense_size()));
                }
            }
        }
    }

    /// For each volume that has doubts, when it noticed the last.
    pub fn last_noticed(&self) -> BTreeMap<VolumeId, Epoch> {
        self.trees.iter().map(|(&volume, tree)| (volume, tree.doubts.last_noticed())).collect()
    }

    pub fn has_doubts(&self, chain: ChainId) -> bool {
        self.trees.values().any(|tree| !tree.doubts.on(chain).is_empty())
    }

    /// A file that has been deleted, and only waits for its removal, needs no decision.
    pub fn is_in_doubt(&self, chain: ChainId, &ChunkCopy { chunk, version, length, .. }: &ChunkCopy) -> bool {
        self.trees.get(&VolumeId::of(chunk.inode)).is_some_and(|tree| {
            tree.verdict(chain, chunk).doubts(version.chain, length)
                && (!tree.orphans.contains(&chunk.inode) || tree.layouts_using(chunk.inode).nth(1).is_some())
        })
    }

    /// The bytes of a file that a chunk in doubt would hold if it were not short. They may be a gap, or lost appends.
    pub fn bytes_past_end(&self, &ChunkCopy { chunk, length, .. }: &ChunkCopy) -> Option<Range<u64>> {
        let expected = self.trees.get(&VolumeId::of(chunk.inode))?.published_length(chunk)?;
        let start = chunk.index * u64::from(CHUNK_BYTES);
        (length < expected).then(|| start + u64::from(length)..start + u64::from(expected))
    }

    pub fn looks_short(&self, copy: &ChunkCopy) -> bool {
        let part =
            self.dense.get(&copy.chunk.inode).map(|&(size, _)| FilePart::of(size, copy.chunk.index, true));
        part.is_some_and(|part| part.lacks_bytes(copy.length, CHUNK_BYTES))
    }

    pub fn is_short_and_frozen(&self, &ChunkCopy { chunk, length, .. }: &ChunkCopy) -> bool {
        self.frozen.get(&chunk.inode).into_iter().flatten().any(|(run, size)| {
            run.generation == chunk.generation
                && run.indexes.contains(&chunk.index)
                && FilePart::of(*size, chunk.index, true).lacks_bytes(length, CHUNK_BYTES)
        })
    }

    /// For a copy that looked short before the volume's state was `later`.
    pub fn is_short(&self, later: &Tree, chain: ChainId, copy: &ChunkCopy) -> bool {
        let ChunkId { inode, generation, index } = copy.chunk;
        later.inodes.get(&inode).is_some_and(|file| {
            self.can_judge(later, inode)
                && file.layout.place(index) == Some(Place { generation, chain })
                && FilePart::of(file.dense_size(), index, true).lacks_bytes(copy.length, CHUNK_BYTES)
        })
    }

    /// False if one of the file's chunks may have been cut and filled again since the first state. That takes a trim, which ends
    /// a write epoch.
    pub fn can_judge(&self, later: &Tree, inode: InodeId) -> bool {
        self.dense.get(&inode).zip(later.inodes.get(&inode)).is_none_or(|((_, first), file)| {
            first.revision() == file.last_write.revision()
                || file.last_write.pattern() == WritePattern::AppendOnly
        })
    }
}
