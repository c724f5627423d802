//! Short appends, which share the earlier units of their block with the version before them.

use catena_types::{BLOCK_BYTES, Gate};

use super::*;
use crate::Cache;

const LINE_BYTES: u32 = 200;

fn line(number: u32) -> Patch {
    Patch::overwrite(number * LINE_BYTES, LINE_BYTES)
}

fn open_with_cache(path: &Path) -> Drive {
    let options = Options { cache: Cache::new(16 << 20), ..Options::default() };
    at_tested_level(Drive::open(path, CLUSTER, options).unwrap())
}

#[test]
fn a_log_writes_about_a_unit_for_each_line_and_ends_up_in_whole_blocks() {
    let _open = Gate::ShortAppends.open_in_test();
    const LINES: u32 = 1000;
    let directory = scratch();
    let drive = open_with_cache(directory.path());
    let mut expected = Vec::new();
    for number in 0..LINES {
        let sequence = u64::from(number) + 1;
        write(&drive, 0, sequence, line(number)).unwrap();
        expected.extend_from_slice(payload(sequence, 0, LINE_BYTES).bytes());
    }
    drive.engine.data.sync().unwrap();
    assert!(drive.moved_bytes() < u64::from(LINES) * 4800, "{} bytes were written", drive.moved_bytes());

    drop(drive);
    let drive = open(directory.path()).unwrap();
    let pinned = drive.pin_committed(CHAIN, chunk(0)).unwrap().unwrap();
    assert!(*pinned.read(0..pinned.length()).unwrap().bytes() == expected);
    let blocks = pinned.length() / BLOCK_BYTES;
    assert!(pinned.record.extents_in(0..blocks * BLOCK_BYTES).count() <= blocks as usize);
}

#[test]
fn the_cache_tells_apart_two_appends_to_the_same_version() {
    let _open = Gate::ShortAppends.open_in_test();
    let directory = scratch();
    let drive = open_with_cache(directory.path());
    write(&drive, 0, 1, Patch::replace(50 * LINE_BYTES)).unwrap();
    let (patch, block) = (line(50), 0..51 * LINE_BYTES);
    let rivals = [2, 3].map(|sequence| {
        let reservation = drive.reserve(CHAIN, chunk(0), patch).unwrap();
        let bytes = payload(sequence, patch.offset, patch.length);
        drive.stage(reservation, state(sequence, block.end), &bytes).unwrap();
        drive.pin(CHAIN, chunk(0), version(sequence)).unwrap().unwrap()
    });
    for pinned in rivals {
        let cached = drive.engine.data.cached_block(chunk(0), &pinned.record, block.clone());
        assert_eq!(cached, Some(pinned.read(block.clone()).unwrap()));
    }
}
