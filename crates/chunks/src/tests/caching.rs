//! Reads through the cache, and the memory that they lend to sockets.

use std::io::{IoSlice, Read};
use std::{fs, thread};

use catena_types::{BLOCK_BYTES, CHUNK_BYTES};
use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

use super::model::follow;
use super::*;
use crate::{Cache, Pinned, READ_BUFFER_BYTES, THROTTLE_FILE};

const MIB: u32 = 1 << 20;

fn open_with_cache(directory: &Path, bytes: u32) -> (Drive, Cache) {
    let cache = Cache::new(bytes as usize);
    let options = Options { cache: cache.clone(), inject_faults: true, ..Options::default() };
    (Drive::open(directory, CLUSTER, options).unwrap(), cache)
}

fn pin(drive: &Drive, index: u64, sequence: u64) -> Pinned {
    drive.pin(CHAIN, chunk(index), version(sequence)).unwrap().unwrap()
}

fn reclaim(drive: &Drive) {
    drive.engine.flush().unwrap();
    drive.engine.reclaim();
}

#[test]
fn cached_reads_match_the_device_through_rewrites_truncations_and_reused_space() {
    let directory = scratch();
    let (drive, cache) = open_with_cache(directory.path(), 2 * MIB);
    for sequence in 1..300 {
        let (index, step) = (sequence % 3, sequence as u32);
        let patch = match sequence % 5 {
            0 => Patch { keep: step * 55_555 % 900_000, offset: 0, length: 0 },
            1 => Patch::overwrite(1_000_000, 0),
            _ => Patch::overwrite(step * 77_777 % 700_000, step * 33_333 % 300_000 + 1),
        };
        write(&drive, index, sequence, patch).unwrap();
        reclaim(&drive);
        let pinned = pin(&drive, index, sequence);
        for range in [step * 11_111 % 900_000..CHUNK_BYTES, 0..CHUNK_BYTES] {
            assert_eq!(
                follow(&pinned, range.clone()),
                Some(pinned.read(range).unwrap()),
                "version {sequence}"
            );
        }
    }
    let statistics = cache.statistics();
    assert!(
        statistics.hit_bytes > 0 && statistics.miss_bytes > 0 && statistics.used_bytes <= u64::from(2 * MIB)
    );
    drop(drive);
    assert_eq!(cache.statistics().used_bytes, 0);
}

#[test]
fn new_versions_of_a_hot_chunk_need_no_device_even_when_the_cache_is_full() {
    let directory = scratch();
    let (drive, cache) = open_with_cache(directory.path(), 3 * MIB);
    write(&drive, 1, 1, Patch::replace(3 * MIB)).unwrap();
    write(&drive, 0, 1, Patch::replace(MIB)).unwrap();
    follow(&pin(&drive, 1, 1), 0..CHUNK_BYTES).unwrap();
    (0..10).for_each(|_| drop(follow(&pin(&drive, 0, 1), 0..MIB)));
    let missed = cache.statistics().miss_bytes;
    for sequence in 2..20 {
        write(&drive, 0, sequence, Patch::replace(MIB)).unwrap();
        assert_eq!(follow(&pin(&drive, 0, sequence), 0..MIB), Some(payload(sequence, 0, MIB)));
        reclaim(&drive);
    }
    assert_eq!(cache.statistics().miss_bytes, missed);
}

#[test]
fn a_new_chunk_is_cached_at_its_home_and_leaves_when_it_is_replaced() {
    let directory = scratch();
    let (drive, cache) = open_with_cache(directory.path(), 8 * MIB);
    for (index, is_home) in [(0, false), (1, true)] {
        let reservation = drive.reserve(CHAIN, chunk(index), Patch::replace(MIB)).unwrap().at_home(is_home);
        drive.stage(reservation, state(1, MIB), &payload(1, 0, MIB)).unwrap();
    }
    assert_eq!(cache.statistics().used_bytes, u64::from(MIB));
    assert!(pin(&drive, 1, 1).reader(0..MIB).unwrap().is_cached());
    drive.abort(CHAIN, chunk(1), version(1)).unwrap();
    eventually("its memory is free", || cache.statistics().used_bytes == 0);
}

#[test]
fn concurrent_readers_of_a_block_cause_one_device_read() {
    let directory = scratch();
    write(&open(directory.path()).unwrap(), 0, 1, Patch::replace(MIB)).unwrap();
    fs::write(directory.path().join(THROTTLE_FILE), "20\n").unwrap();
    let (drive, cache) = open_with_cache(directory.path(), 2 * MIB);
    thread::scope(|scope| {
        (0..16).for_each(|_| drop(scope.spawn(|| follow(&pin(&drive, 0, 1), 0..MIB).unwrap())));
    });
    assert_eq!(cache.statistics().miss_bytes, u64::from(MIB));
}

/// A pipe borrows pages exactly as a socket does.
#[test]
fn pages_that_are_not_given_back_are_never_refilled() {
    for cache_bytes in [0, MIB] {
        let directory = scratch();
        let (drive, _) = open_with_cache(directory.path(), cache_bytes);
        write(&drive, 0, 1, Patch::replace(MIB)).unwrap();
        let (mut outlet, inlet) = std::io::pipe().unwrap();
        let pinned = pin(&drive, 0, 1);
        follow(&pinned, 0..MIB).unwrap();
        let reader = pinned.reader(0..MIB).unwrap();
        assert_eq!(reader.is_cached(), cache_bytes > 0);
        let first: IoSlice = reader.part().lendable[0];
        let block = [IoSliceRaw::from_slice(&first[..BLOCK_BYTES as usize])];
        // SAFETY: at a pipe's writing end `vmsplice` only reads the memory.
        let mut lent = vec![0; unsafe { vmsplice(&inlet, &block, SpliceFlags::NONBLOCK) }.unwrap()];
        drop(reader.finish());
        drop(pinned);
        for sequence in 2..6 {
            write(&drive, 0, sequence, Patch::replace(MIB)).unwrap();
            reclaim(&drive);
            follow(&pin(&drive, 0, sequence), 0..MIB).unwrap();
        }
        outlet.read_exact(&mut lent).unwrap();
        assert!(payload(1, 0, MIB).bytes().starts_with(&lent), "with a cache of {cache_bytes} bytes");
    }
}

#[test]
fn stalled_readers_hold_bounded_memory_and_stop_nobody() {
    let directory = scratch();
    let (drive, _) = open_with_cache(directory.path(), 0);
    write(&drive, 0, 1, Patch::replace(CHUNK_BYTES)).unwrap();
    let pinned = pin(&drive, 0, 1);
    let stalled: Vec<_> = (0..100).map(|_| pinned.reader(0..CHUNK_BYTES).unwrap()).collect();
    let lending = stalled.iter().filter(|reader| !reader.part().lendable.is_empty()).count();
    assert_eq!(lending, READ_BUFFER_BYTES / CHUNK_BYTES as usize);
    assert_eq!(follow(&pinned, 0..CHUNK_BYTES), Some(payload(1, 0, CHUNK_BYTES)));
    drop(stalled);
    assert!(!pinned.reader(0..CHUNK_BYTES).unwrap().part().lendable.is_empty());
}
