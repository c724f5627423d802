//! Opening a drive of ten million whole chunks after a crash. Their records and addresses are real; the
//! 40 TiB of bytes are holes in sparse files.

use std::process::Command;
use std::{env, fs};

use catena_types::{BLOCK_BYTES, CHUNK_BYTES, ClientId, RequestId, Writer};
use rand::RngExt;

use super::*;
use crate::data::{FILE_BYTES, FILE_STRIDE};
use crate::directory::{DATA_PREFIX, Directory, INDEX_FILE};
use crate::index::Index;
use crate::log::Position;
use crate::record::{Change, Checksum, Extent, Key, Record};

const CHUNKS: u64 = 10_000_000;
const CHAINS: u64 = 50;
/// One chunk's worth of free space follows every so many chunks.
const CHUNKS_PER_GAP: u64 = 4;
const CHILD_DIRECTORY: &str = "CATENA_SCALE_DIRECTORY";

fn key(number: u64) -> Key {
    (ChainId((number % CHAINS) as u32), chunk(number))
}

fn record(number: u64) -> Record {
    let linear = (number + number / CHUNKS_PER_GAP) * u64::from(CHUNK_BYTES);
    let address = linear / FILE_BYTES * FILE_STRIDE + linear % FILE_BYTES;
    let request = RequestId { client: ClientId(u64::MAX - number), sequence: number };
    Record {
        state: ChunkState { writers: vec![Writer { request, version: version(1) }], ..state(1, CHUNK_BYTES) },
        extents: vec![Extent { offset: 0, length: CHUNK_BYTES, address }],
        checksums: vec![Checksum(number as u32); (CHUNK_BYTES / BLOCK_BYTES) as usize],
    }
}

fn fill(path: &Path) {
    drop(open(path).unwrap());
    let directory = Directory::lock(Arc::new(HostDisk), path).unwrap();
    for file in 0..=record(CHUNKS).extents[0].address / FILE_STRIDE {
        directory.create(&format!("{DATA_PREFIX}{file}")).unwrap().set_length(FILE_BYTES).unwrap();
    }
    let index = Index::open(directory.open(INDEX_FILE).unwrap(), 256 << 20).unwrap();
    for first in (0..CHUNKS).step_by(100_000) {
        let change = |number| (key(number), Change::Replace(Some(Arc::new(record(number)))));
        index.file(&(first..first + 100_000).map(change).collect::<Vec<_>>(), Position::default()).unwrap();
    }
    // Never closed, as in a crash.
    std::mem::forget(index);
    println!(
        "index: {} MiB",
        std::os::unix::fs::MetadataExt::blocks(&path.join(INDEX_FILE).metadata().unwrap()) >> 11
    );
}

fn measure(path: &Path) {
    let start = Instant::now();
    let drive = Drive::open(path, CLUSTER, Options { capacity_bytes: Some(u64::MAX / 2) }).unwrap();
    println!("opened in {:?}", start.elapsed());
    assert_eq!(drive.holdings().iter().map(|holding| holding.chunks).sum::<u64>(), CHUNKS);
    let (start, mut random) = (Instant::now(), SmallRng::seed_from_u64(0));
    for (chain, chunk) in (0..500_000).map(|_| key(random.random_range(0..CHUNKS))) {
        let version = drive.state(chain, chunk).unwrap().unwrap().version;
        assert_eq!(drive.pin(chain, chunk, version).unwrap().unwrap().length(), CHUNK_BYTES);
    }
    println!("state and pin of a random chunk: {:?}", start.elapsed() / 500_000);
    for (chain, chunk) in (0..400).map(|_| key(random.random_range(0..CHUNKS))) {
        drive.install(chain, chunk, None).unwrap();
    }
    let start = Instant::now();
    drive.engine.checkpoint_beyond(0).unwrap();
    println!("checkpoint of 400 random changes: {:?}", start.elapsed());
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    let peak_mib = peak.unwrap().parse::<u64>().unwrap() >> 10;
    println!("peak memory: {peak_mib} MiB");
    assert!(peak_mib < 256);
}

#[test]
#[ignore = "needs a release build, a minute, and 10 GB in TMPDIR"]
fn ten_million_chunks() {
    if let Some(path) = env::var_os(CHILD_DIRECTORY) {
        return measure(path.as_ref());
    }
    let directory = tempfile::tempdir().unwrap();
    fill(directory.path());
    // A process of its own, so that its peak memory is the drive's.
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["ten_million_chunks", "--ignored", "--nocapture"]).env(CHILD_DIRECTORY, directory.path());
    assert!(child.status().unwrap().success());
}
