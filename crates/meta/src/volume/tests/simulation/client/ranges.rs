//! A simulated client's range leases, and what its buffered writes promise.

use catena_types::Epoch;

use super::*;

/// Times are steps of the world.
#[derive(Debug, Default)]
pub struct Ranges {
    chunks: BTreeMap<(InodeId, u64), LeasedChunk>,
    /// The buffered writes that were published in the end, and when each returned.
    published: Vec<(InodeId, Range<u64>, u64)>,
    looks: Vec<Look>,
    truncated: BTreeSet<InodeId>,
}

#[derive(Debug)]
struct LeasedChunk {
    epoch: Epoch,
    /// The bytes, and when the write returned.
    written: Option<(Range<u64>, u64)>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Open,
    Sending,
    Publishing,
}

/// What an answer said of a file.
#[derive(Debug)]
struct Look {
    inode: InodeId,
    asked: u64,
    /// It had to show every write to these bytes.
    bytes: Range<u64>,
    size: u64,
    layout: Option<Layout>,
}

impl Ranges {
    pub fn holds(&self, inode: InodeId) -> bool {
        self.chunks.keys().any(|key| key.0 == inode)
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn lose(&mut self, inode: InodeId) {
        self.chunks.retain(|key, _| key.0 != inode);
    }

    pub fn note_answer(&mut self, operation: &Operation, response: &Response, asked: u64) {
        let (inode, bytes, size, layout) = match (operation, response) {
            (&Operation::Acquire { inode, want: Want::Status, .. }, Ok(Reply::InodeInfo(info))) => {
                (inode, 0..u64::MAX, info.attributes.size, None)
            }
            (Operation::Locate { inode, bytes }, Ok(Reply::InodeInfo(info))) => {
                (*inode, bytes.clone(), info.attributes.size, info.grant.clone().map(|grant| grant.1))
            }
            (&Operation::Append { inode, .. }, &Ok(Reply::Appended { offset, .. })) => {
                (inode, 0..u64::MAX, offset, None)
            }
            (Operation::SetAttributes { inode, changes }, _) if changes.size.is_some() => {
                self.truncated.insert(*inode);
                return;
            }
            _ => return,
        };
        self.looks.push(Look { inode, asked, bytes, size, layout });
    }

    /// For a client whose session is valid.
    pub fn check(&self, client: ClientId, tree: &Tree) {
        for (&(inode, index), _) in self.chunks.iter().filter(|(_, chunk)| chunk.stage != Stage::Publishing) {
            let holder = tree.range_leases_in(inode, index..index + 1).next().map(|lease| lease.1);
            assert_eq!(holder, Some(client), "chunk {index} of {inode} is buffered without a lease");
            assert_eq!(tree.inodes[&inode].layout.place(index), None, "a leased chunk was bound by another");
        }
    }
}

impl Client {
    /// Returns whether the write was dealt with under a range lease, or has asked for one.
    pub(super) fn write_leased(&mut self, writing: &Writing, epoch: Epoch, is_hole: bool) -> bool {
        let (inode, index) = (writing.inode, writing.bytes.start / CHUNK);
        match self.ranges.chunks.get_mut(&(inode, index)) {
            Some(chunk) if chunk.stage == Stage::Open && chunk.written.is_none() => {
                chunk.written = Some((writing.bytes.clone(), self.step));
            }
            Some(_) => self.publish(inode, index..index + 1),
            None if is_hole && self.random.random() => {
                self.writing = Some(writing.clone());
                let ahead = self.random.random_range(0..3);
                self.call(vec![], Operation::LeaseRange { inode, epoch, needed: index..index + 1, ahead });
            }
            None => return false,
        }
        true
    }

    pub(super) fn leased(&mut self, inode: InodeId, epoch: Epoch, response: Response, now: Moment) {
        let writing = self.writing.clone().unwrap();
        match response {
            Ok(Reply::Leased(leased)) if self.known[&inode].mode == writing.mode => {
                let open = || LeasedChunk { epoch, written: None, stage: Stage::Open };
                self.ranges.chunks.extend(leased.indexes.clone().map(|index| ((inode, index), open())));
                if !leased.indexes.is_empty() && now < self.valid_until {
                    self.write_leased(&writing, epoch, true);
                }
                self.end_write(false);
            }
            Ok(_) => self.end_write(true),
            Err(_) => self.end_write(false),
        }
    }

    pub(super) fn publish(&mut self, inode: InodeId, indexes: Range<u64>) {
        let chunks = self.ranges.chunks.range((inode, indexes.start)..(inode, indexes.end));
        for key in Vec::from_iter(chunks.filter(|(_, chunk)| chunk.stage == Stage::Open).map(|(key, _)| *key))
        {
            let chunk = self.ranges.chunks.get_mut(&key).unwrap();
            let Some((bytes, _)) = chunk.written.clone() else {
                self.give_back(key, None);
                continue;
            };
            chunk.stage = Stage::Sending;
            let (epoch, offset, bytes) = (chunk.epoch, bytes.start, vec![1; bytes.count()]);
            let place = Place { generation: epoch.0, chain: ChainId(self.random.random_range(0..4)) };
            let write = ChunkWrite { inode, place, epoch, offset, bytes, create: true };
            self.outbox.push(Event::WriteLeased(self.index, write));
        }
    }

    pub fn leased_chunk_written(&mut self, write: &ChunkWrite, landed: bool) {
        let key = (write.inode, write.offset / CHUNK);
        match self.ranges.chunks.get(&key) {
            Some(chunk) if chunk.epoch != write.epoch || chunk.stage != Stage::Sending => {}
            // The send may fail although the chunk lands.
            Some(_) if landed && !self.random.random_ratio(1, 20) => self.give_back(key, Some(write.place)),
            Some(_) => self.release(write.inode, false, true, false, true),
            None => {}
        }
    }

    fn give_back(&mut self, (inode, index): (InodeId, u64), place: Option<Place>) {
        let chunk = self.ranges.chunks.get_mut(&(inode, index)).unwrap();
        chunk.stage = Stage::Publishing;
        let (epoch, size) = (chunk.epoch, chunk.written.as_ref().map_or(0, |(bytes, _)| bytes.end));
        let bound = place.map(|place| Run::single(index, place)).into_iter().collect();
        let (returned, discarded) = (Vec::from_iter(std::iter::once(index..index + 1)), Vec::new());
        let gaps_end = chunk.written.as_ref().map_or(0, |(bytes, _)| bytes.start);
        let publication =
            Publication { inode, epoch, returned, bound, discarded, size, gaps_end, last_write: None };
        self.call(vec![], Operation::Publish(publication));
    }

    pub(super) fn published(&mut self, publication: &Publication, response: Response) {
        let (inode, index) = (publication.inode, publication.returned[0].start);
        let is_it =
            |chunk: &LeasedChunk| chunk.epoch == publication.epoch && chunk.stage == Stage::Publishing;
        if !self.ranges.chunks.get(&(inode, index)).is_some_and(is_it) {
            return;
        }
        if let Err(error) = response {
            assert_eq!(error, Error::Revoked);
            return self.release(inode, false, true, false, true);
        }
        let written = self.ranges.chunks.remove(&(inode, index)).unwrap().written;
        self.ranges.published.extend(written.map(|(bytes, returned)| (inode, bytes, returned)));
        if self.known[&inode].recalled && !self.is_pinned(inode) {
            self.release(inode, false, true, false, false);
        }
    }
}

/// Unless someone truncated the file, a buffered write is in every answer that was asked for after it
/// returned, and its bytes stay. One that its client reported as lost does not count.
pub fn check(clients: &[Client], tree: &Tree, chains: &Chains) {
    let all = || clients.iter().map(|client| &client.ranges);
    for (inode, bytes, returned) in all().flat_map(|ranges| &ranges.published) {
        if all().any(|ranges| ranges.truncated.contains(inode)) {
            continue;
        }
        let is_later = |look: &&Look| look.inode == *inode && look.asked > *returned;
        for look in all().flat_map(|ranges| &ranges.looks).filter(is_later) {
            assert!(look.size >= bytes.end.min(look.bytes.end), "{look:?} missed the growth to {bytes:?}");
            let is_hole = look.layout.as_ref().is_some_and(|it| it.place(bytes.start / CHUNK).is_none());
            assert!(!(is_hole && look.bytes.contains(&bytes.start)), "{look:?} missed a write to {bytes:?}");
        }
        let Some(file) = tree.inodes.get(inode) else { continue };
        let kept = chains.contents(*inode, &file.layout).range(bytes.clone()).count();
        assert!(file.record.size >= bytes.end && kept == bytes.clone().count(), "{inode} lost {bytes:?}");
    }
}
