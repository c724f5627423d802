//! Finds the chunks that their chains hold intact, and that readers are refused all the same: those in doubt, and the short
//! chunks of dense files.
//!
//! A chunk is *short* if it lacks some of a dense file's bytes between two states of the volume, and those show that the file
//! was not written in between.

use std::collections::{BTreeMap, HashMap};

use catena_types::{CHUNK_BYTES, ChainId, ChunkId, Epoch, FilePart, InodeId, Place};
use catena_wire::meta::VolumeId;
use catena_wire::storage::ChunkCopy;

use crate::tree::{Inode, LastWrite, Tree};

/// What the volumes' first states say about the contents of chunks.
#[derive(Default)]
pub struct Contents {
    /// Only for the volumes that have doubts.
    trees: BTreeMap<VolumeId, Tree>,
    /// The size of each dense file that is not being written.
    dense: HashMap<InodeId, (u64, LastWrite)>,
}

impl Contents {
    pub fn add(&mut self, volume: VolumeId, tree: Tree) {
        let at_rest =
            tree.inodes.iter().filter_map(|(inode, file)| Some((inode, at_rest(&tree, inode, file)?)));
        self.dense.extend(at_rest);
        if tree.doubts.count() > 0 {
            self.trees.insert(volume, tree);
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

    pub fn looks_short(&self, copy: &ChunkCopy) -> bool {
        let part =
            self.dense.get(&copy.chunk.inode).map(|&(size, _)| FilePart::of(size, copy.chunk.index, true));
        part.is_some_and(|part| part.lacks_bytes(copy.length, CHUNK_BYTES))
    }

    /// For a chunk that looked short before the volume's state was `later`.
    pub fn is_short(
        &self,
        later: &Tree,
        chain: ChainId,
        ChunkId { inode, generation, index }: ChunkId,
    ) -> bool {
        later.inodes.get(&inode).is_some_and(|file| {
            at_rest(later, inode, file).as_ref() == self.dense.get(&inode)
                && file.layout.place(index) == Some(Place { generation, chain })
        })
    }
}

fn at_rest(tree: &Tree, inode: InodeId, file: &Inode) -> Option<(u64, LastWrite)> {
    let is_at_rest = file.last_write.is_dense() && !tree.write_epochs.contains_key(&inode);
    is_at_rest.then_some((file.record.size, file.last_write))
}
