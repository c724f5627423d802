//! Splits one large read across threads, while the client has idle cores.
//!
//! When bytes come from the servers' memory, a read takes as long as one thread needs to copy and check them. So a
//! large read on a quiet client is split into parts, which several threads fetch at once. If the parts of a piece are
//! not all of one version, or any part is late or fails, the read is made again in the ordinary way.

use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use catena_types::BLOCK_BYTES;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use super::fetch::report_mismatch;
use super::{Outcome, Piece, fetch_all};
use crate::{Deadline, Shared};

const PARTS: usize = 4;
const MIN_PART_BYTES: usize = 512 << 10;
/// A reader gets help if there are this many cores for each read in progress.
const CORES_FOR_EACH_READ: usize = 8;
const MAX_READS: usize = 3;
const MAX_WAIT: Duration = Duration::from_millis(100);

static MAX_HELPED: LazyLock<usize> =
    LazyLock::new(|| MAX_READS.min(catena_types::core_count() / CORES_FOR_EACH_READ));

static HELPERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let pool =
        ThreadPoolBuilder::new().num_threads(*MAX_HELPED * PARTS).start_handler(|_| catena_types::unpin());
    catena_wire::without_signals(|| pool.thread_name(|_| "parallel-read".into()).build()).ok()
});

/// `reads` counts those in progress, this one included.
pub fn try_read(
    shared: &Shared,
    pieces: &mut [Piece<'_>],
    reads: usize,
    deadline: Deadline<'_>,
) -> Option<Vec<Outcome>> {
    let bytes: usize = pieces.iter().map(|piece| piece.into.len()).sum();
    let is_plain =
        pieces.len() <= PARTS && pieces.iter().all(|piece| piece.known.is_none() && !piece.was_asked_ahead());
    if reads > *MAX_HELPED || bytes < 2 * MIN_PART_BYTES || !is_plain || !shared.load.lock().reads_are_quick()
    {
        return None;
    }
    let part_bytes = MIN_PART_BYTES.max(bytes / PARTS);
    let mut parts: Vec<Vec<_>> = pieces.iter_mut().map(|piece| split(piece, part_bytes)).collect();
    let (mismatched, mismatches) = mpsc::channel();
    let on_mismatch = |chunk, address| _ = mismatched.send((chunk, address));
    let fetch = |(part, outcome): &mut (Piece<'_>, Option<Outcome>)| {
        let mut brief = Deadline::within(MAX_WAIT);
        brief.on_mismatch = Some(&on_mismatch);
        let outcomes = fetch_all(shared, std::slice::from_mut(part), &[false], brief);
        *outcome = outcomes.ok().and_then(|mut outcomes| outcomes.pop());
    };
    HELPERS.as_ref()?.in_place_scope(|scope| {
        let mut parts = parts.iter_mut().flatten();
        let own = parts.next();
        parts.for_each(|part| scope.spawn(|_| fetch(part)));
        own.map(fetch);
    });
    // The caller of a cancelled read may have emptied its destination, and only this thread can ask about that.
    for (chunk, address) in mismatches.try_iter().filter(|_| !(deadline.cancelled)()) {
        report_mismatch(shared, chunk, address);
    }
    parts.iter().map(|parts| parts.iter().map(|(_, outcome)| *outcome).reduce(join)?).collect()
}

/// Splits at block boundaries, so that no block is sent twice.
fn split<'a>(piece: &'a mut Piece<'_>, part_bytes: usize) -> Vec<(Piece<'a>, Option<Outcome>)> {
    let (mut offset, mut rest) = (piece.offset as usize, &mut *piece.into);
    let mut parts = Vec::new();
    for left in (1..=((rest.len() + part_bytes / 2) / part_bytes).max(1)).rev() {
        let end = (offset + rest.len() / left).next_multiple_of(BLOCK_BYTES as usize);
        let (into, after) = rest.split_at_mut((end - offset).min(rest.len()));
        parts.push((Piece::new(piece.chain, piece.chunk, offset as u32, into), None));
        (offset, rest) = (end, after);
    }
    parts
}

fn join(first: Option<Outcome>, next: Option<Outcome>) -> Option<Outcome> {
    match (first?, next?) {
        (
            Outcome::Filled { version, bytes, chunk_length },
            Outcome::Filled { version: same, bytes: more, .. },
        ) => (version == same).then_some(Outcome::Filled { version, bytes: bytes + more, chunk_length }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use catena_types::{ChainId, ChainVersion, ChunkId, Version};

    use super::*;

    #[test]
    fn parts_cover_the_piece_and_meet_at_block_boundaries() {
        for (offset, length) in [(0, 4 << 20), (12_345, 3_000_001), (4_000_000, 7), (99, 0)] {
            let mut bytes = vec![0; length];
            let mut piece = Piece::new(ChainId(0), ChunkId::default(), offset, &mut bytes);
            let mut reached = offset;
            for (part, _) in split(&mut piece, MIN_PART_BYTES) {
                assert!(part.offset == reached && (reached == offset || reached % BLOCK_BYTES == 0));
                reached += part.into.len() as u32;
            }
            assert_eq!(reached, offset + length as u32);
        }
    }

    #[test]
    fn parts_of_different_versions_are_never_joined() {
        let filled = |sequence, bytes| {
            Some(Outcome::Filled {
                version: Version { chain: ChainVersion(1), sequence },
                bytes,
                chunk_length: 9,
            })
        };
        assert_eq!(join(filled(1, 5), filled(1, 4)), filled(1, 9));
        assert_eq!(join(filled(1, 5), filled(2, 4)), None);
        assert_eq!(join(filled(1, 5), Some(Outcome::Absent)), None);
        assert_eq!(join(None, filled(1, 4)), None);
    }
}
