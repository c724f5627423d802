//! Which replica a chunk is usually read from.
//!
//! If every replica served every chunk, each would cache it, and the servers' memory would hold a third as
//! much. So all clients prefer the same one, the chunk's [home](ChunkId::home). A hot chunk has none: it is worth three
//! places in memory, and needs all three servers.

use std::ops::Range;

use catena_types::ChunkId;

const REMEMBERED_READS: usize = 32;
/// With three, merely popular chunks were cached three times, which cost 3 points of hit rate under Zipf 0.99.
const HOT_READS: usize = 6;

/// This client's latest reads.
#[derive(Default)]
pub struct Recent {
    reads: [Option<(ChunkId, Range<u32>)>; REMEMBERED_READS],
    next: usize,
}

impl Recent {
    /// Records a read, and returns whether its bytes are hot. A chunk that is being read part by part is not.
    pub fn record(&mut self, chunk: ChunkId, range: Range<u32>) -> bool {
        let overlaps = |(other, part): &&(ChunkId, Range<u32>)| {
            *other == chunk && part.start < range.end && range.start < part.end
        };
        let earlier = self.reads.iter().flatten().filter(overlaps).count();
        self.reads[self.next] = Some((chunk, range));
        self.next = (self.next + 1) % REMEMBERED_READS;
        earlier + 1 >= HOT_READS
    }
}

#[cfg(test)]
mod tests {
    use catena_types::TargetId;

    use super::*;

    fn chunk(index: u64) -> ChunkId {
        ChunkId { index, ..ChunkId::default() }
    }

    #[test]
    fn homes_are_even_and_survive_a_change_of_members() {
        let members = [TargetId(1), TargetId(2), TargetId(3)];
        let homes: Vec<_> = (0..3000).map(|index| chunk(index).home(members).unwrap()).collect();
        for member in members {
            assert!((900..1100).contains(&homes.iter().filter(|home| **home == member).count()));
        }
        for (index, before) in (0..).zip(homes).filter(|(_, before)| *before != members[0]) {
            assert_eq!(chunk(index).home([members[2], members[1]]), Some(before));
        }
    }

    #[test]
    fn a_chunk_is_hot_only_while_it_is_read_often() {
        let mut recent = Recent::default();
        let mut read = |index| recent.record(chunk(index), 0..9);
        assert!((1..HOT_READS as u64).all(|other| !read(7) && !read(10 + other)));
        assert!(read(7));
        assert!((100..200).all(|index| !recent.record(chunk(index), 0..9)));
        assert!((0..9).all(|part| !recent.record(chunk(7), part..part + 1)));
    }
}
