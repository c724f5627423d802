//! The drive against a reference model: in health, across crashes, and with bits flipped.

mod behaviour;
mod bursts;
mod caching;
mod checks;
mod crashes;
mod crcs;
mod damage;
mod digests;
mod free_space;
mod full;
mod lost_writes;
mod model;
#[cfg(debug_assertions)]
mod planted;
mod power;
mod same_checksums;
mod scale;
#[cfg(debug_assertions)]
mod small_appends;

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{
    ChainId, ChainVersion, CheckKind, ChunkId, ChunkState, ClusterId, FormatLevel, InodeId, Patch, Payload,
    Version,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::disk::{Disk, RealDisk};
use crate::drive::Sizes;
use crate::{Drive, Options, Result};

const CLUSTER: ClusterId = ClusterId(7);
const CHAIN: ChainId = ChainId(1);
/// So short that the ring wraps, and fills, every few changes.
const LOG_PAGES: u64 = 8;

thread_local! {
    /// The check that this test's drives write. See [`crcs`].
    static TESTED_KIND: Cell<CheckKind> = const { Cell::new(CheckKind::Xxh3) };
}

/// In memory where possible: the tests that use it simulate durability for themselves.
fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

fn sizes(log_pages: u64) -> Sizes {
    Sizes { log_pages, index_cache_bytes: 0 }
}

fn open(path: &Path) -> Result<Drive> {
    Drive::open(path, CLUSTER, Options::default()).map(at_tested_level)
}

fn open_with(path: &Path, kind: CheckKind) -> Drive {
    let drive = Drive::open(path, CLUSTER, Options::default()).unwrap();
    drive.record_format_level(level_with(kind)).unwrap();
    drive
}

fn level_with(kind: CheckKind) -> FormatLevel {
    if kind == CheckKind::Crc { FormatLevel(4) } else { FormatLevel::NEWEST }
}

/// It writes nothing, since the test may have made writes fail.
fn at_tested_level(drive: Drive) -> Drive {
    drive.engine.format_level.store(level_with(TESTED_KIND.get()).0, std::sync::atomic::Ordering::Relaxed);
    drive
}

fn open_with_faults(path: &Path) -> Result<Drive> {
    Drive::open(path, CLUSTER, Options { inject_faults: true, ..Options::default() }).map(at_tested_level)
}

/// Returns once the fault is in force.
fn inject(path: &Path, fault: &str) {
    std::fs::write(path.join(crate::FAULT_FILE), fault).unwrap();
    std::thread::sleep(Duration::from_millis(110));
}

fn open_on(disk: Arc<dyn Disk>, path: &Path) -> Result<Drive> {
    Drive::open_on(disk, path, CLUSTER, &Options::default(), sizes(LOG_PAGES)).map(at_tested_level)
}

fn chunk(index: u64) -> ChunkId {
    ChunkId { inode: InodeId(1), generation: 1, index }
}

fn version(sequence: u64) -> Version {
    Version { chain: ChainVersion(1), sequence }
}

fn state(sequence: u64, length: u32) -> ChunkState {
    ChunkState { version: version(sequence), length, ..ChunkState::default() }
}

/// Bytes that differ for each seed. Odd seeds are not aligned in memory.
fn payload(seed: u64, offset: u32, length: u32) -> Payload {
    let skip = seed as usize % 2;
    let mut buffer = catena_types::Buffer::new(skip + length as usize);
    SmallRng::seed_from_u64(seed).fill_bytes(&mut buffer[skip..]);
    Payload::checksummed(offset, buffer.freeze().slice(skip..))
}

/// Stages and commits a patch whose bytes come from its sequence number.
fn write(drive: &Drive, index: u64, sequence: u64, patch: Patch) -> Result<()> {
    let before = drive.state(CHAIN, chunk(index))?.map_or(0, |state| state.length);
    let reservation = drive.reserve(CHAIN, chunk(index), patch)?;
    let bytes = payload(sequence, patch.offset, patch.length);
    drive.stage(reservation, state(sequence, patch.length_after(before)), &bytes)?;
    drive.commit(CHAIN, chunk(index), version(sequence));
    Ok(())
}

fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
