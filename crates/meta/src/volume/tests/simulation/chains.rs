//! Chains that never fail, and hold only the bytes that are not zero.

use catena_types::{ChunkId, ChunkState, Epoch, FilePart, Patch, Place};
use catena_wire::storage::{ChunkCopy, CopyCondition};

use super::*;
use crate::volume::Work;

#[derive(Clone, Debug)]
pub struct ChunkWrite {
    pub inode: InodeId,
    pub place: Place,
    pub epoch: Epoch,
    /// In the file.
    pub offset: u64,
    pub bytes: Vec<u8>,
    pub create: bool,
}

/// By offset in the file.
pub type Contents = BTreeMap<u64, u8>;

#[derive(Clone, Default)]
pub struct Chains {
    chunks: BTreeMap<(ChainId, ChunkId), Contents>,
    fences: BTreeMap<(ChainId, InodeId), Epoch>,
    /// Each chunk's length, and its last change in place.
    states: BTreeMap<(ChainId, ChunkId), ChunkState>,
    /// The durable size of each file, which stands for what its writers know.
    sizes: BTreeMap<InodeId, u64>,
}

impl Chains {
    /// Returns whether it landed.
    pub fn write(&mut self, write: &ChunkWrite) -> bool {
        let key = (write.place.chain, write.place.chunk(write.inode, write.offset / CHUNK));
        if self.is_fenced(key.0, write.inode, write.epoch) || !write.create && !self.chunks.contains_key(&key)
        {
            return false;
        }
        self.chunks.entry(key).or_default().extend((write.offset..).zip(write.bytes.iter().copied()));
        // An empty write stands for zeros that end with the byte at its offset.
        let offset = (write.offset % CHUNK) as u32 + u32::from(write.bytes.is_empty());
        self.record(key, Patch::overwrite(offset, write.bytes.len() as u32), write.epoch);
        true
    }

    fn record(&mut self, key: (ChainId, ChunkId), patch: Patch, epoch: Epoch) {
        let size = self.sizes.get(&key.1.inode).copied().filter(|_| self.states.contains_key(&key));
        let (part, state) =
            (FilePart::of(size.unwrap_or(0), key.1.index, false), self.states.entry(key).or_default());
        state.record_in_place_change(patch, part, epoch);
        state.length = patch.length_after(state.length);
    }

    pub fn learn_sizes(&mut self, tree: &Tree) {
        self.sizes = tree.inodes.iter().map(|(inode, file)| (inode, file.record.size)).collect();
    }

    pub fn stored(&self) -> impl Iterator<Item = (ChainId, ChunkId)> {
        self.chunks.keys().copied()
    }

    pub fn bytes_of(&self, key: &(ChainId, ChunkId)) -> Option<&Contents> {
        self.chunks.get(key)
    }

    /// A chunk that does not exist is described as empty.
    pub fn copy_of(&self, key: &(ChainId, ChunkId)) -> ChunkCopy {
        let state = self.states.get(key).cloned().unwrap_or_default();
        ChunkCopy {
            chunk: key.1,
            version: state.version,
            length: state.length,
            digest: 0,
            condition: CopyCondition::Intact,
            in_place_change: state.in_place_change(),
            fence: None,
            check_kind: Default::default(),
        }
    }

    /// Creates the write's chunk from a frozen one. Fails if that has been collected, as it may be once the writer
    /// has lost its lease.
    pub fn copy_and_write(&mut self, frozen: Place, write: &ChunkWrite) -> bool {
        let key = |place: Place| (place.chain, place.chunk(write.inode, write.offset / CHUNK));
        let Some(mut contents) = self.chunks.get(&key(frozen)).cloned() else { return false };
        self.write(write) && {
            self.record(
                key(write.place),
                Patch::overwrite(self.copy_of(&key(frozen)).length, 0),
                write.epoch,
            );
            contents.append(self.chunks.entry(key(write.place)).or_default());
            self.chunks.insert(key(write.place), contents).is_some()
        }
    }

    pub fn perform(&mut self, job: &Job) -> Option<Layout> {
        let Job { inode, epoch, .. } = *job;
        match &job.work {
            Work::Write { offset, records, holes, bound, planned, .. } => {
                let bytes = (*offset..).zip(records.concat()).map(|(offset, byte)| (offset, vec![byte]));
                let mut created = Layout::default();
                for (offset, bytes) in holes.iter().map(|index| (index * CHUNK, vec![])).chain(bytes) {
                    let index = offset / CHUNK;
                    let create = bound.place(index).is_none();
                    if create {
                        created.overlay(&striped(index..index + 1, epoch.0));
                        created.overlay(&planned.slice(index..index + 1));
                    }
                    let place = bound.place(index).or(created.place(index))?;
                    self.write(&ChunkWrite { inode, place, epoch, offset, bytes, create }).then_some(())?;
                }
                Some(created)
            }
            &Work::Copy { chain, chunk, length } => {
                let copy = striped(chunk.index..chunk.index + 1, epoch.0);
                let place = copy.place(chunk.index)?;
                if let Some(mut bytes) = self.chunks.get(&(chain, chunk)).cloned() {
                    bytes.retain(|&offset, _| offset < chunk.index * CHUNK + u64::from(length));
                    let patch = Patch::replace(self.copy_of(&(chain, chunk)).length.min(length));
                    self.record((place.chain, place.chunk(inode, chunk.index)), patch, epoch);
                    self.chunks.insert((place.chain, place.chunk(inode, chunk.index)), bytes);
                }
                Some(copy)
            }
            Work::Repair { fence, trim } => {
                for &chain in fence {
                    let fence = self.fences.entry((chain, inode)).or_default();
                    *fence = epoch.max(*fence);
                }
                if let Some((index, place, keep)) =
                    trim.filter(|trim| !self.is_fenced(trim.1.chain, inode, epoch))
                    && let Some(chunk) = self.chunks.get_mut(&(place.chain, place.chunk(inode, index)))
                {
                    chunk.retain(|&offset, _| offset < index * CHUNK + u64::from(keep));
                    self.record(
                        (place.chain, place.chunk(inode, index)),
                        Patch { keep, ..Patch::EMPTY },
                        epoch,
                    );
                    return Some(Layout::from_iter([Run::single(index, place)]));
                }
                Some(Layout::default())
            }
        }
    }

    pub fn delete(&mut self, unused: impl Fn(ChainId, ChunkId) -> bool) {
        self.chunks.retain(|&(chain, chunk), _| !unused(chain, chunk));
        self.fences.retain(|&(chain, inode), _| !unused(chain, ChunkId::fence_of(inode)));
    }

    /// Everything in the layout's chunks, past the size too.
    pub fn contents(&self, inode: InodeId, layout: &Layout) -> Contents {
        let chunk = |(index, place): (u64, Place)| {
            self.chunks.get(&(place.chain, place.chunk(inode, index))).expect("a bound chunk exists")
        };
        layout.places().flat_map(chunk).map(|(offset, byte)| (*offset, *byte)).collect()
    }

    pub fn check(&self, tree: &Tree) {
        for (inode, proposal) in &tree.proposals {
            let file = &tree.inodes[inode];
            assert!(
                file.layout.is_empty() && tree.write_epochs[inode].epoch == proposal.epoch,
                "{inode} went on undecided"
            );
        }
        for (inode, file) in tree.inodes.iter() {
            for (index, place) in file.layout.places() {
                let chunk =
                    self.chunks.get(&(place.chain, place.chunk(inode, index))).expect("a bound chunk exists");
                let debris = chunk.range(file.record.size..).next().is_some();
                assert!(!debris || tree.write_epochs.contains_key(&inode), "{inode} has bytes past its end");
            }
        }
    }

    /// Whether a chunk is left that no layout names, and no writer could still have named.
    pub fn has_unreferenced_chunks(&self, tree: &Tree) -> bool {
        self.chunks.keys().any(|&(chain, ChunkId { inode, generation, index })| {
            let place = tree.inodes.get(&inode).and_then(|file| file.layout.place(index));
            let proposed = tree.proposals.get(&inode).map(Proposal::place);
            ![place, proposed].contains(&Some(Place { generation, chain }))
                && tree.writers_of(inode).next().is_none()
        })
    }

    fn is_fenced(&self, chain: ChainId, inode: InodeId, epoch: Epoch) -> bool {
        self.fences.get(&(chain, inode)).is_some_and(|&fence| epoch < fence)
    }
}
