//! Compares a restored tree with the chains.
//!
//! A chunk that has been deleted needs no help: reading it is an error. But a chunk that has been
//! *shortened*, by a truncation after the backup, would read as zeros, just as the end of a sparse chunk
//! does. The two differ in that a chunk is shortened only behind a new fence. The file's record then lists the bytes
//! that the chunk lacks, and the rest of the chunk stays readable.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use catena_chunk_client::{ChunkClient, Deadline, Error, Outcome, Piece};
use catena_types::{
    CHUNK_BYTES, ChainId, ChunkId, Epoch, Feature, InodeId, Layout, Operation, Patch, Payload, Place,
    Refusal, Run,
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

    let mut damaged = BTreeSet::from_iter(search.expected.unseen().into_iter().map(|(_, chunk)| chunk));
    damaged.extend(shortened.iter().map(|it| it.chunk));
    damaged.extend(tree.chunks_with_lost_bytes().into_iter().map(|(_, chunk)| chunk));
    let paths = tree.paths_naming(&damaged).map(|(path, _)| path).collect();
    shortened.into_iter().for_each(|shortened| record_loss(tree, shortened));
    Ok(paths)
}

/// A chunk that lacks some of its file's bytes.
#[derive(Clone)]
struct Shortened {
    chain: ChainId,
    chunk: ChunkId,
    lost: Range<u64>,
}

fn record_loss(tree: &mut Tree, Shortened { chain, chunk: ChunkId { inode, index, .. }, lost }: Shortened) {
    if tree.format_level.allows(Feature::LostRanges) {
        let mut record = tree.inodes[&inode].record.clone();
        record.set_detail(true, [record.lost(), vec![lost]].concat());
        tree.apply(Change::Inode { inode, record: Some(record) });
    } else {
        let bound = Layout::from_iter([Run::single(index, Place { generation: LOST_GENERATION, chain })]);
        tree.apply(Change::Layout { inode, unbound: 0..0, bound });
    }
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
    fn search(&self, chain: ChainId) -> Result<Vec<Shortened>, Error> {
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
                        let lost = self.lost_bytes(chain, chunk)?;
                        shortened.extend(lost.map(|lost| Shortened { chain, chunk, lost }));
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

    /// The bytes of the file that belong in the chunk, and are past its end.
    fn lost_bytes(&self, chain: ChainId, chunk: ChunkId) -> Result<Option<Range<u64>>, Error> {
        let start = chunk.index * u64::from(CHUNK_BYTES);
        let length = (self.tree.inodes[&chunk.inode].record.size - start).min(CHUNK_BYTES.into()) as u32;
        if self.has_byte(chain, chunk, length - 1)? {
            return Ok(None);
        }
        // Reading the whole chunk would fail if one block were corrupt.
        let (mut low, mut high) = (0, length - 1);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if self.has_byte(chain, chunk, middle)? { (middle + 1, high) } else { (low, middle) };
        }
        Ok(Some(start + u64::from(low)..start + u64::from(length)))
    }

    fn has_byte(&self, chain: ChainId, chunk: ChunkId, offset: u32) -> Result<bool, Error> {
        match self.chunks.read(&mut [Piece::new(chain, chunk, offset, &mut [0])], Deadline::within(TIMEOUT)) {
            Ok(outcomes) => Ok(!matches!(outcomes[..], [Outcome::Filled { bytes: 0, .. }])),
            // Reading it is an error already.
            Err(Error::Corrupt { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }
}
