//! Compares a restored tree with the chains.
//!
//! A chunk that has been deleted needs no help: reading it is an error. But a chunk that has been
//! *shortened*, by a truncation after the backup, would read as zeros, just as the end of a sparse chunk
//! does. The two differ in that a chunk is shortened only behind a new fence.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use catena_chunk_client::{ChunkClient, Deadline, Error, Outcome, Piece};
use catena_types::{
    CHUNK_BYTES, ChainId, ChunkId, Epoch, InodeId, Layout, Operation, Patch, Payload, Place, Refusal, Run,
};
use catena_wire::meta::{Name, VolumeId};
use catena_wire::storage::MAX_LISTED;

use crate::check::Expected;
use crate::tree::{Change, Tree};
use crate::worker::in_parallel;

const THREADS: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(30);
/// A generation that no chunk has, so that reading a chunk bound to it is an error.
const LOST_GENERATION: u64 = 0;

/// Returns the paths of the files, live or in snapshots, that have lost bytes. Those now read as an error. `epoch` is the
/// last that was used before the backup began.
pub fn find_damage(
    tree: &mut Tree,
    volume: VolumeId,
    epoch: Epoch,
    chunks: &ChunkClient,
) -> Result<Vec<Name>> {
    chunks.wait_for_table(Deadline::within(TIMEOUT))?;
    let search = DamageSearch { tree, volume, epoch, chunks, expected: Expected::of(tree) };
    let chains = Vec::from_iter((0..chunks.chain_count()).map(ChainId));
    let shortened = in_parallel(&chains, THREADS, |&chain| search.search(chain)).into_iter();
    let shortened = shortened.collect::<Result<Vec<_>, _>>();
    let shortened =
        shortened.context("every chain must serve, or be abandoned: see 'catena status'")?.concat();

    let missing = search.expected.unseen().into_iter().map(|(_, chunk)| chunk);
    let damaged = BTreeSet::from_iter(missing.chain(shortened.iter().map(|&(_, chunk)| chunk)));
    let paths = tree.paths_naming(&damaged).map(|(path, _)| path).collect();
    for (chain, ChunkId { inode, index, .. }) in shortened {
        let bound = Layout::from_iter([Run::single(index, Place { generation: LOST_GENERATION, chain })]);
        tree.apply(Change::Layout { inode, unbound: 0..0, bound });
    }
    Ok(paths)
}

struct DamageSearch<'a> {
    tree: &'a Tree,
    volume: VolumeId,
    epoch: Epoch,
    chunks: &'a ChunkClient,
    expected: Expected,
}

impl DamageSearch<'_> {
    /// Notes the chain's chunks as seen, and returns those that have been shortened.
    fn search(&self, chain: ChainId) -> Result<Vec<(ChainId, ChunkId)>, Error> {
        let mut after = Some(ChunkId { inode: self.volume.root(), ..ChunkId::default() });
        let (mut of_file, mut shortened) = (Vec::<ChunkId>::new(), Vec::new());
        while after.is_some_and(|chunk| chunk.inode <= self.volume.last_inode()) {
            let page = self.chunks.list(chain, after, MAX_LISTED, Deadline::within(TIMEOUT))?;
            after = page.last().copied();
            for chunk in page {
                if of_file.first().is_some_and(|first| first.inode != chunk.inode) {
                    of_file.clear();
                }
                // A fence comes after its file's chunks.
                if self.expected.see(chain, chunk) {
                    of_file.extend(self.could_be_shortened(chunk).then_some(chunk));
                } else if chunk.is_fence()
                    && !of_file.is_empty()
                    && self.was_fenced_since(chain, chunk.inode)?
                {
                    for &chunk in &of_file {
                        shortened.extend(self.is_short(chain, chunk)?.then_some((chain, chunk)));
                    }
                }
            }
        }
        Ok(shortened)
    }

    /// Nobody changes a frozen chunk. Any other chunk that a layout names belongs to a live file.
    fn could_be_shortened(&self, chunk: ChunkId) -> bool {
        let place = self.tree.inodes.get(&chunk.inode).and_then(|file| file.layout.place(chunk.index));
        place.is_some_and(|place| place.generation == chunk.generation)
            && chunk.generation >= self.tree.frozen_below(chunk.inode)
    }

    /// A write to a chunk that cannot exist changes nothing, and is refused for the fence before anything
    /// else.
    fn was_fenced_since(&self, chain: ChainId, inode: InodeId) -> Result<bool, Error> {
        let chunk = ChunkId { inode, generation: LOST_GENERATION, index: 0 };
        let operation = Operation::Patch { patch: Patch::EMPTY, create: false };
        let deadline = Deadline::within(TIMEOUT);
        match self.chunks.write(chain, chunk, self.epoch, operation, &Payload::default(), deadline) {
            Err(Error::Refused { refusal: Refusal::Fenced, .. }) => Ok(true),
            Err(Error::Refused { refusal: Refusal::Absent, .. }) | Ok(_) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn is_short(&self, chain: ChainId, chunk: ChunkId) -> Result<bool, Error> {
        let rest = self.tree.inodes[&chunk.inode].record.size - chunk.index * u64::from(CHUNK_BYTES);
        let (last, mut byte) = (rest.min(CHUNK_BYTES.into()) as u32 - 1, [0]);
        match self.chunks.read(&mut [Piece::new(chain, chunk, last, &mut byte)], Deadline::within(TIMEOUT)) {
            Ok(outcomes) => Ok(matches!(outcomes[..], [Outcome::Filled { bytes: 0, .. }])),
            // Reading it is an error already.
            Err(Error::Corrupt { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
