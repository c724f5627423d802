//! Chains that never fail, and hold only the bytes that are not zero.

use catena_types::{ChunkId, Epoch, Place};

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

#[derive(Default)]
pub struct Chains {
    chunks: BTreeMap<(ChainId, ChunkId), Contents>,
    fences: BTreeMap<(ChainId, InodeId), Epoch>,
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
        true
    }

    /// Creates the write's chunk from a frozen one. Fails if that has been collected, as it may be once the writer
    /// has lost its lease.
    pub fn copy_and_write(&mut self, frozen: Place, write: &ChunkWrite) -> bool {
        let key = |place: Place| (place.chain, place.chunk(write.inode, write.offset / CHUNK));
        let Some(mut contents) = self.chunks.get(&key(frozen)).cloned() else { return false };
        self.write(write) && {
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
