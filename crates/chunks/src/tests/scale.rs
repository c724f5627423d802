//! Opening a drive of ten million whole chunks after a crash, and reading it beside a nearly empty one. The records
//! and addresses are real, and so are the bytes of a thousand chunks. The rest of the 40 TiB are holes in sparse files.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fs, io};

use catena_types::{CHUNK_BYTES, ClientId, RequestId, Writer};
use rand::RngExt;
use rustix::fs::{Advice, fadvise};

use super::*;
use crate::Pinned;
use crate::disk::data::{FILE_BYTES, FILE_STRIDE};
use crate::disk::directory::{DATA_PREFIX, Directory, INDEX_FILE};
use crate::index::Index;
use crate::log::Position;
use crate::record::{Change, Extent, Key, Record};

const CHUNKS: u64 = 10_000_000;
/// On both drives, evenly spaced among the records.
const REAL_CHUNKS: u64 = 1000;
/// A sample of 1 to 8 MiB has about 2 MiB in each chunk that it touches.
const PIECE_BYTES: std::ops::Range<u32> = 1 << 20..3 << 20;
const READERS: [u64; 2] = [1, 8];
const ROUNDS: usize = 5;
/// Enough to bring in the tree's inner pages, and few of its leaves.
const EARLIER_READS: u64 = 100_000;
const CHAINS: u64 = 50;
/// One chunk's worth of free space follows every so many chunks.
const CHUNKS_PER_GAP: u64 = 4;
const CHILD_DIRECTORY: &str = "CATENA_SCALE_DIRECTORY";

static CONTENTS: LazyLock<Payload> = LazyLock::new(|| payload(0, 0, CHUNK_BYTES));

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
        checks: CONTENTS.checks(CheckKind::Xxh3, chunk(number)),
        half_hashes: Vec::new(),
    }
}

fn fill(path: &Path, chunks: u64) {
    fs::create_dir(path).unwrap();
    drop(open(path).unwrap());
    let directory = Directory::lock(Arc::new(RealDisk), path).unwrap();
    for file in 0..=record(chunks).extents[0].address / FILE_STRIDE {
        directory.create(&format!("{DATA_PREFIX}{file}")).unwrap().set_length(FILE_BYTES).unwrap();
    }
    for real in 0..REAL_CHUNKS {
        let address = record(real * (chunks / REAL_CHUNKS)).extents[0].address;
        let file = directory.open(&format!("{DATA_PREFIX}{}", address / FILE_STRIDE)).unwrap();
        file.write(address % FILE_STRIDE, CONTENTS.bytes()).and_then(|()| file.sync()).unwrap();
    }
    let file = directory.open(INDEX_FILE).unwrap();
    let index = Index::open(file.clone(), 256 << 20, Arc::default()).unwrap();
    for first in (0..chunks).step_by(100_000) {
        let change = |number| (key(number), Change::Replace(Some(Arc::new(record(number)))));
        let changes: Vec<_> = (first..chunks.min(first + 100_000)).map(change).collect();
        index.checkpoint(&changes, Position::default()).unwrap();
    }
    // Never closed, and out of the page cache, as after a power cut.
    std::mem::forget(index);
    uncache(path, "");
    println!("{chunks} chunks: an index of {} MiB", file.handle().metadata().unwrap().blocks() >> 11);
}

fn uncache(path: &Path, prefix: &str) {
    for entry in fs::read_dir(path).unwrap().map(io::Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            fadvise(fs::File::open(entry.path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
    }
}

/// Shares the numbers among threads, and returns how long they took.
fn time_threads(threads: u64, numbers: std::ops::Range<u64>, work: impl Fn(u64) + Sync) -> Duration {
    let (began, numbers) = (Instant::now(), parking_lot::Mutex::new(numbers));
    let next = || numbers.lock().next();
    std::thread::scope(|scope| {
        (0..threads).for_each(|_| drop(scope.spawn(|| std::iter::from_fn(next).for_each(&work))));
    });
    began.elapsed()
}

/// MiB/s from the device, for each number of readers. No chunk is read twice.
fn read_rates(path: &Path, chunks: u64, is_index_cached: bool) -> Vec<u64> {
    uncache(path, if is_index_cached { DATA_PREFIX } else { "" });
    let drive = open_unlimited(path);
    time_threads(16, 0..EARLIER_READS, |_| drop(find(&drive, key(rand::random_range(0..chunks)))));
    let length = |real| SmallRng::seed_from_u64(real).random_range(PIECE_BYTES);
    let share = REAL_CHUNKS / READERS.len() as u64;
    let rate = |(turn, readers): (u64, u64)| {
        let reals = turn * share..(turn + 1) * share;
        let took = time_threads(readers, reals.clone(), |real| {
            find(&drive, key(real * (chunks / REAL_CHUNKS))).read(0..length(real)).unwrap();
        });
        (reals.map(|real| f64::from(length(real))).sum::<f64>() / took.as_secs_f64()) as u64 >> 20
    };
    (0..).zip(READERS).map(rate).collect()
}

fn open_unlimited(path: &Path) -> Drive {
    Drive::open(path, CLUSTER, Options { capacity_bytes: Some(u64::MAX / 2), ..Options::default() }).unwrap()
}

fn cache_index(path: &Path) {
    io::copy(&mut fs::File::open(path.join(INDEX_FILE)).unwrap(), &mut io::sink()).unwrap();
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
    assert_eq!(drive.inventory().iter().map(|chain_inventory| chain_inventory.chunks).sum::<u64>(), chunks);
    let mut random = SmallRng::seed_from_u64(0);
    let mut time_finding = |count| {
        let start = Instant::now();
        (0..count).for_each(|_| drop(find(&drive, key(random.random_range(0..chunks)))));
        start.elapsed() / count
    };
    println!("  finding a chunk, with the index on the device: {:.1?}", time_finding(1000));
    cache_index(path);
    println!("  with the index in the page cache: {:.1?}", time_finding(500_000));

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

// Gives the figures in journal/chunk-index.md. Off for its time and space. Run it with `--ignored` after a
// change to the index.
#[test]
#[ignore = "needs a release build, five minutes, and 20 GB in TMPDIR"]
fn ten_million_chunks() {
    if let Some(path) = env::var_os(CHILD_DIRECTORY).map(PathBuf::from) {
        return measure(&path, path.file_name().unwrap().to_str().unwrap().parse().unwrap());
    }
    let directory = tempfile::tempdir().unwrap();
    let [few, many] = [REAL_CHUNKS, CHUNKS].map(|chunks| directory.path().join(chunks.to_string()));
    fill(&few, REAL_CHUNKS);
    fill(&many, CHUNKS);
    // Filling the page cache changes what a fresh page costs, so both drives are read in the same state.
    for is_cached in [false, true] {
        if is_cached {
            cache_index(&many);
        }
        println!("MiB/s with {READERS:?} readers, of few chunks and of many; index cached: {is_cached}");
        for _ in 0..ROUNDS {
            let cases = [(&few, REAL_CHUNKS), (&many, CHUNKS)];
            println!("  {:?}", cases.map(|(path, chunks)| read_rates(path, chunks, is_cached)));
        }
    }
    for path in [few, many] {
        uncache(&path, "");
        // A process of its own, so that its peak memory is the drive's.
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["ten_million_chunks", "--ignored", "--nocapture"]).env(CHILD_DIRECTORY, path);
        assert!(child.status().unwrap().success());
    }
}
