//! The cache's decisions, driven by model readers with no servers and no clock.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::extent::Extent;
use super::*;
use crate::piece::CHUNK;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const READ_AHEAD_BYTES: usize = 64 << 20;

struct Host {
    cache: Arc<DataCache>,
    cache_bytes: usize,
    now: Moment,
    read_kind: ReadKind,
    has_spare_cores: bool,
    is_in_a_crowd: bool,
    /// New memory is never ready.
    is_growth_stuck: bool,
    used: u64,
    fetched: u64,
    /// Reads that had to fetch something themselves.
    misses: u64,
}

struct File {
    data: FileData,
    size: u64,
    lease_generation: u64,
}

fn file(size: u64) -> File {
    File { data: FileData::default(), size, lease_generation: 0 }
}

impl Host {
    fn new(cache_mib: usize) -> Self {
        let (cache_bytes, now, read_kind) = (cache_mib << 20, Moment::ZERO, ReadKind::Buffered);
        let cache = DataCache::new(READ_AHEAD_BYTES, cache_bytes);
        Self {
            cache,
            cache_bytes,
            now,
            read_kind,
            has_spare_cores: true,
            is_in_a_crowd: false,
            is_growth_stuck: false,
            used: 0,
            fetched: 0,
            misses: 0,
        }
    }

    /// Also checks that the extents hold exactly the read, and that the limits are kept.
    fn read(&mut self, file: &mut File, handle: u64, range: Range<u64>) {
        self.now = self.now + Duration::from_nanos(20_000 + range.end - range.start);
        let (lease, handle) = (file.data.lease_id(&self.cache, file.lease_generation), Handle(handle));
        let wanted = CachedRead { handle, range: range.clone(), read_kind: self.read_kind, is_copied: false };
        let read = Read::new(&wanted, file.size, self.now, self.has_spare_cores);
        let read = Read { is_in_a_crowd: self.is_in_a_crowd, ..read };
        let (plan, retention) = self.cache.plan(&mut file.data.pattern, lease, &wanted, &read);
        let (before, mut covered) = (self.fetched, range.start);
        for extent in &plan.sources {
            assert!(
                extent.range.contains(&covered) && (covered == range.start || covered == extent.range.start)
            );
            covered = extent.range.end;
            self.fetch(extent, file.size);
            self.cache.with(|store, _| store.record_read(lease, extent, &range, retention, self.now));
        }
        assert!(plan.sources.is_empty() || covered >= range.end);
        self.fetched += if plan.sources.is_empty() { range.end - range.start } else { 0 };
        self.misses += u64::from(self.fetched > before);
        self.used += range.end - range.start;
        plan.prefetches.iter().for_each(|extent| self.fetch(extent, file.size));
        if !self.is_growth_stuck {
            self.cache.with(|store, _| {
                std::mem::take(&mut store.growth).into_iter().for_each(|it| store.record_grown(it))
            });
        }
        let (kept, unread) = self.cache.used_bytes();
        assert!(kept <= self.cache_bytes && unread <= READ_AHEAD_BYTES);
    }

    fn fetch(&mut self, extent: &Extent, size: u64) {
        assert!(extent.range.end <= size && extent.range.start / CHUNK == (extent.range.end - 1) / CHUNK);
        self.fetched += if extent.begin_fetch() { extent.length() as u64 } else { 0 };
    }

    /// Opens the file, reads a range in calls of one size, and closes it.
    fn run(&mut self, file: &mut File, range: Range<u64>, call: u64) {
        let handle = self.used;
        for start in range.clone().step_by(call as usize) {
            self.read(file, handle, start..range.end.min(start + call));
        }
        self.cache.record_finished_runs(&mut file.data, Some(Handle(handle)), self.now);
    }

    /// Bytes fetched for each byte used, and misses, since the last call.
    fn take_figures(&mut self) -> (f64, u64) {
        let ratio = std::mem::take(&mut self.fetched) as f64 / std::mem::take(&mut self.used) as f64;
        (ratio, std::mem::take(&mut self.misses))
    }
}

#[test]
fn in_a_crowd_a_load_is_read_far_ahead_and_a_header_or_a_slice_is_not() {
    let unread_mib = |is_in_a_crowd, range| {
        let mut host = Host { is_in_a_crowd, ..Host::new(0) };
        host.run(&mut file(1 << 30), range, CHUNK);
        (host.fetched - host.used) >> 20
    };
    assert!(unread_mib(true, 0..2 * CHUNK) << 20 > READ_AHEAD_BYTES as u64 / 2);
    for range in [0..CHUNK, 10 * CHUNK..14 * CHUNK] {
        assert_eq!(unread_mib(true, range.clone()), unread_mib(false, range));
    }
}

#[test]
fn samples_of_any_size_are_read_ahead_with_little_waste() {
    for (sample, call, has_spare_cores) in [
        (MIB..8 * MIB, 32 * KIB..256 * KIB, true),
        (MIB..8 * MIB, 32 * KIB..256 * KIB, false),
        (MIB..8 * MIB, MIB..MIB + 1, true),
        (400 * KIB..900 * KIB, 4 * KIB..8 * KIB, true),
        (20 * MIB..21 * MIB, 64 * KIB..65 * KIB, true),
        (20 * MIB..21 * MIB, 64 * KIB..65 * KIB, false),
    ] {
        let (mut host, mut random) = (Host::new(0), SmallRng::seed_from_u64(1));
        host.has_spare_cores = has_spare_cores;
        let mut shards = Vec::from_iter((0..50).map(|_| file(1 << 40)));
        for number in 0..400 {
            let start = random.random_range(0..1 << 39);
            let range = start..start + random.random_range(sample.clone());
            host.run(&mut shards[number % 50], range, random.random_range(call.clone()));
        }
        let calls = host.used / call.end;
        let (ratio, misses) = host.take_figures();
        assert!(
            ratio < 1.25 && misses < calls * 3 / 4,
            "{sample:?} in {call:?}: {ratio}, {misses} of {calls}"
        );
    }
}

#[test]
fn random_reads_fetch_nothing_extra_even_beside_a_stream() {
    let (mut host, mut random, mut shard) = (Host::new(0), SmallRng::seed_from_u64(1), file(1 << 40));
    for step in 0..2000 {
        let start = random.random_range(1 << 30..1 << 39);
        host.read(&mut shard, 1, start..start + random.random_range(32 * KIB..8 * MIB));
        host.read(&mut shard, 1, step * 64 * KIB..(step + 1) * 64 * KIB);
    }
    assert!(host.fetched <= host.used + 16 * MIB && host.misses < 2020, "{:?}", host.take_figures());
}

#[test]
fn a_stream_that_arrives_out_of_order_is_fetched_once() {
    let (mut host, mut shard) = (Host::new(0), file(256 * MIB));
    for index in (0..2048).map(|turn| turn ^ 1) {
        host.read(&mut shard, 1, index * 128 * KIB..(index + 1) * 128 * KIB);
    }
    let (ratio, misses) = host.take_figures();
    assert!(ratio < 1.02 && misses < 100, "{ratio}, {misses}");
}

#[test]
fn reads_with_any_constant_stride_are_read_ahead() {
    for (length, stride) in
        [(100_000, 100_012), (4096, 8192), (4096, 1 << 20), (4096, -4096), (100_000, -300_000)]
    {
        let (mut host, mut shard) = (Host::new(0), file(1 << 40));
        for start in (0..20_000).map(|step| (1u64 << 39).strict_add_signed(step * stride)) {
            host.read(&mut shard, 1, start..start + length);
        }
        // Servers send whole blocks of 32 KiB.
        let unavoidable = 20_000 * stride.unsigned_abs().min(length.max(32 * KIB) + 12);
        assert!(
            host.fetched < unavoidable + 20 * MIB && host.misses < 100,
            "{stride}: {:?}",
            host.take_figures()
        );
    }
}

#[test]
fn small_files_read_in_small_calls_take_one_fetch_each() {
    let mut host = Host::new(0);
    (0..500).map(|number| 50_000 + number * 300).for_each(|size| host.run(&mut file(size), 0..size, 4 * KIB));
    let (ratio, misses) = host.take_figures();
    assert!(ratio < 1.01 && misses < 530, "{ratio}, {misses}");
}

#[test]
fn ranks_share_a_file_that_is_larger_than_the_cache() {
    let (mut host, mut weights) = (Host::new(64), file(1024 * MIB));
    for step in 0..1024 + 7 * 3 {
        for rank in 0..8 {
            if let Some(index) = u64::checked_sub(step, rank * 3).filter(|&index| index < 1024) {
                host.read(&mut weights, rank, index * MIB..(index + 1) * MIB);
            }
        }
    }
    assert_eq!(host.fetched, weights.size);
}

#[test]
fn a_scan_leaves_reused_files_in_the_cache() {
    let (mut host, mut small, mut corpus) = (Host::new(64), file(8 * MIB), file(1 << 40));
    for _ in 0..2 {
        host.run(&mut small, 0..8 * MIB, MIB);
        host.now = host.now + Duration::from_secs(2);
    }
    host.run(&mut corpus, 0..40_000 * MIB, 4 * MIB);
    host.take_figures();
    host.run(&mut small, 0..8 * MIB, MIB);
    assert_eq!(host.fetched, 0);
}

#[test]
fn only_a_file_that_is_loaded_again_makes_its_reader_wait_for_new_memory() {
    let (mut host, mut weights) = (Host { is_growth_stuck: true, ..Host::new(1024) }, file(512 * MIB));
    let kept_mib = [(); 2].map(|()| {
        host.run(&mut weights, 0..512 * MIB, 4 * MIB);
        host.cache.used_bytes().0 >> 20
    });
    assert_eq!(kept_mib, [64, 512]);
}

#[test]
fn direct_reads_are_not_kept() {
    let (mut host, mut shard) = (Host { read_kind: ReadKind::Direct, ..Host::new(64) }, file(32 * MIB));
    host.run(&mut shard, 0..32 * MIB, 100_000);
    assert_eq!((host.fetched, host.cache.used_bytes()), (shard.size, (0, 0)));
}

#[test]
fn nothing_outlasts_its_lease() {
    let (mut host, mut shard) = (Host::new(64), file(32 * MIB));
    host.run(&mut shard, 0..MIB, MIB);
    shard.lease_generation += 1;
    host.run(&mut shard, 0..MIB, MIB);
    assert_eq!(host.misses, 2);
    host.run(&mut shard, MIB..8 * MIB, 64 * KIB);
    shard.data.clear();
    assert_eq!(host.cache.used_bytes(), (0, 0));
}

#[test]
fn overlapping_reads_of_every_size_are_covered_exactly() {
    let (mut host, mut random, mut shard) = (Host::new(8), SmallRng::seed_from_u64(1), file(20_000_123));
    for _ in 0..2000 {
        let (start, call) = (random.random_range(0..shard.size), 1 << random.random_range(0..23));
        let end = shard.size.min(start + call * random.random_range(1..20));
        host.run(&mut shard, start..end, call + random.random_range(0..call));
    }
}

#[test]
fn a_sample_that_overlaps_a_finished_one_does_not_flush_the_cache() {
    let (mut host, mut kept, mut shard) = (Host::new(8), file(8 * MIB), file(1 << 40));
    host.run(&mut kept, 0..8 * MIB, 256 * KIB);
    host.run(&mut shard, 101 * MIB..102 * MIB, 256 * KIB);
    host.run(&mut shard, 100 * MIB..120 * MIB, 256 * KIB);
    host.take_figures();
    host.run(&mut kept, 0..8 * MIB, 256 * KIB);
    let (fetched, _) = host.take_figures();
    assert!(fetched < 0.25, "{fetched} of the kept file was fetched again");
}
