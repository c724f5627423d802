//! The stored digests of ranges against those computed from a listing.

use catena_types::RangeDigest;
use rand::RngExt;

use super::*;
use crate::record::{Change, Record};

const CHUNKS: u64 = 40_000;

/// Sets or removes committed records, with a bias towards the boundaries of ranges.
fn churn(drive: &Drive, random: &mut SmallRng, count: u64) {
    let boundaries = Vec::from_iter((0..CHUNKS).filter(|&index| RangeDigest::is_boundary(chunk(index))));
    for _ in 0..count {
        let index = match random.random_range(0..100) {
            0 => boundaries[random.random_range(0..boundaries.len())],
            _ => random.random_range(0..CHUNKS),
        };
        let key = (ChainId(random.random_range(1..3)), chunk(index));
        let record = Record { state: state(random.random(), 0), ..Record::default() };
        let change = Change::Replace(random.random_bool(0.7).then(|| record.into()));
        drive.engine.lock_chunk(key, |_| true).unwrap().unwrap().change_lazily(change);
    }
    drive.engine.flush().unwrap();
}

fn listing(drive: &Drive, chain: ChainId) -> Vec<(ChunkId, Version)> {
    let states = drive.list(chain, None, usize::MAX).unwrap();
    states.into_iter().map(|(chunk, state)| (chunk, state.version)).collect()
}

/// Whatever ranges the drive offers must be right, even while some changes are only in the log.
fn assert_true(drive: &Drive) {
    for chain in [1, 2].map(ChainId) {
        let listing = listing(drive, chain);
        for range in drive.digests(chain, Some(chunk(CHUNKS / 9)), usize::MAX).unwrap() {
            let start = listing.partition_point(|&(chunk, _)| Some(chunk) <= range.after);
            let inside = listing[start..].iter().take_while(|(chunk, _)| range.contains(*chunk));
            let terms = inside.map(|&(chunk, version)| RangeDigest::term(chunk, Some(version)));
            assert_eq!(terms.fold(0, u128::wrapping_add), range.sum);
        }
    }
}

fn assert_complete(drive: &Drive) {
    drive.engine.checkpoint_beyond(0).unwrap();
    for chain in [1, 2].map(ChainId) {
        let expected = RangeDigest::of_listing(listing(drive, chain), RangeDigest::is_boundary);
        assert!(expected.len() > 20);
        assert_eq!(drive.digests(chain, None, usize::MAX).unwrap(), expected);
    }
}

#[test]
fn digests_follow_every_change_and_are_rebuilt_for_an_index_that_lacks_them() {
    let (directory, random) = (scratch(), &mut SmallRng::seed_from_u64(1));
    let drive = open(directory.path()).unwrap();
    for count in [30_000, 3000, 3000] {
        churn(&drive, random, count);
        assert_true(&drive);
        assert_complete(&drive);
    }
    drive.engine.index.forget_digests();
    assert_eq!(drive.digests(CHAIN, None, 9), Ok(Vec::new()));
    drop(drive);

    let drive = open(directory.path()).unwrap();
    eventually("the digests are rebuilt", || {
        churn(&drive, random, 500);
        drive.engine.checkpoint_beyond(0).unwrap();
        assert_true(&drive);
        drive.engine.index.has_all_digests().unwrap()
    });
    assert_complete(&drive);
}
