//! Opening a drive of ten million whole chunks after a crash, and reading it beside a nearly empty one. The records
//! and addresses are real; the 40 TiB of bytes are holes in sparse files.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fs, io};

use catena_types::{BLOCK_BYTES, CHUNK_BYTES, ClientId, RequestId, Writer, checksum};
use rand::RngExt;
use rustix::fs::{Advice, fadvise};

use super::*;
use crate::Pinned;
use crate::data::{FILE_BYTES, FILE_STRIDE};
use crate::directory::{DATA_PREFIX, Directory, INDEX_FILE};
use crate::index::Index;
use crate::log::Position;
use crate::record::{Change, Checksum, Extent, Key, Record};

const CHUNKS: u64 = 10_000_000;
const FEW_CHUNKS: u64 = 1000;
const READS: u32 = 1000;
const READ_BYTES: u32 = 1 << 20;
const CHAINS: u64 = 50;
/// One chunk's worth of free space follows every so many chunks.
const CHUNKS_PER_GAP: u64 = 4;
const CHILD_DIRECTORY: &str = "CATENA_SCALE_DIRECTORY";

static ZEROS_CHECKSUM: LazyLock<u32> = LazyLock::new(|| checksum(&[0; BLOCK_BYTES as usize]));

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
        checksums: vec![Checksum(*ZEROS_CHECKSUM); (CHUNK_BYTES / BLOCK_BYTES) as usize],
    }
}

fn fill(path: &Path, chunks: u64) {
    fs::create_dir(path).unwrap();
    drop(open(path).unwrap());
    let directory = Directory::lock(Arc::new(HostDisk), path).unwrap();
    for file in 0..=record(chunks).extents[0].address / FILE_STRIDE {
        directory.create(&format!("{DATA_PREFIX}{file}")).unwrap().set_length(FILE_BYTES).unwrap();
    }
    let file = directory.open(INDEX_FILE).unwrap();
    let index = Index::open(file.clone(), 256 << 20).unwrap();
    for first in (0..chunks).step_by(100_000) {
        let change = |number| (key(number), Change::Replace(Some(Arc::new(record(number)))));
        let changes: Vec<_> = (first..chunks.min(first + 100_000)).map(change).collect();
        index.file(&changes, Position::default()).unwrap();
    }
    // Never closed, and out of the page cache, as after a power cut.
    std::mem::forget(index);
    fadvise(file.handle(), 0, None, Advice::DontNeed).unwrap();
    println!("{chunks} chunks: an index of {} MiB", file.handle().metadata().unwrap().blocks() >> 11);
}

/// Reads the same random chunks at each call, and returns the mean times to find one and to read it.
fn time_reads(drive: &Drive, chunks: u64) -> (Duration, Duration) {
    let (mut finding, mut reading, mut random) = (Duration::ZERO, Duration::ZERO, SmallRng::seed_from_u64(1));
    for (chain, chunk) in (0..READS).map(|_| key(random.random_range(0..chunks))) {
        let began = Instant::now();
        let pinned = find(drive, (chain, chunk));
        let found = Instant::now();
        pinned.read(0..READ_BYTES).unwrap();
        (finding, reading) = (finding + (found - began), reading + found.elapsed());
    }
    (finding / READS, reading / READS)
}

/// As a server does for each read.
fn find(drive: &Drive, (chain, chunk): Key) -> Pinned {
    let version = drive.state(chain, chunk).unwrap().unwrap().version;
    drive.pin(chain, chunk, version).unwrap().unwrap()
}

fn measure(path: &Path, chunks: u64) {
    let start = Instant::now();
    let drive =
        Drive::open(path, CLUSTER, Options { capacity_bytes: Some(u64::MAX / 2), ..Options::default() })
            .unwrap();
    println!("{chunks} chunks: opened in {:.1?}", start.elapsed());
    assert_eq!(drive.holdings().iter().map(|holding| holding.chunks).sum::<u64>(), chunks);
    println!("  finding a chunk, with the index on the device: {:.1?}", time_reads(&drive, chunks).0);

    io::copy(&mut fs::File::open(path.join(INDEX_FILE)).unwrap(), &mut io::sink()).unwrap();
    let (start, mut random) = (Instant::now(), SmallRng::seed_from_u64(0));
    (0..500_000).for_each(|_| drop(find(&drive, key(random.random_range(0..chunks)))));
    println!("  with the index in the page cache: {:.1?}", start.elapsed() / 500_000);
    println!("  reading and verifying 1 MiB of it from the page cache: {:.1?}", time_reads(&drive, chunks).1);

    for (chain, chunk) in (0..400).map(|_| key(random.random_range(0..chunks))) {
        drive.install(chain, chunk, None).unwrap();
    }
    let start = Instant::now();
    drive.engine.checkpoint_beyond(0).unwrap();
    println!("  checkpoint of 400 random changes: {:.1?}", start.elapsed());
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    let peak_mib = peak.unwrap().parse::<u64>().unwrap() >> 10;
    println!("  peak memory: {peak_mib} MiB");
    assert!(peak_mib < 256);
}

#[test]
#[ignore = "needs a release build, two minutes, and 12 GB in TMPDIR"]
fn ten_million_chunks() {
    if let Some(path) = env::var_os(CHILD_DIRECTORY).map(PathBuf::from) {
        return measure(&path, path.file_name().unwrap().to_str().unwrap().parse().unwrap());
    }
    let directory = tempfile::tempdir().unwrap();
    for chunks in [FEW_CHUNKS, CHUNKS] {
        let path = directory.path().join(chunks.to_string());
        fill(&path, chunks);
        // A process of its own, so that its peak memory is the drive's.
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["ten_million_chunks", "--ignored", "--nocapture"]).env(CHILD_DIRECTORY, path);
        assert!(child.status().unwrap().success());
    }
}
