//! Measures one drive: `throughput DIRECTORY THREADS CHUNK_KIB TOTAL_MIB`.
//!
//! It writes to fresh space, reads that back from the device, and writes again to recycled space. CPU is this
//! process's own.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use catena_chunks::{Drive, Options};
use catena_types::{Buffer, ChainId, ChunkId, ChunkState, ClusterId, Patch, Payload, Version};
use rustix::time::{ClockId, clock_gettime};

const CHAIN: ChainId = ChainId(0);

struct Load {
    threads: u64,
    chunks: u64,
    chunk_bytes: u32,
}

impl Load {
    /// Visits every chunk once, in a scattered order.
    fn run(&self, name: &str, work: impl Fn(ChunkId) + Sync) {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let (next, start, cpu_before) = (AtomicU64::new(0), Instant::now(), cpu());
        let worker = || {
            let turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            for turn in turns.take_while(|&turn| turn < self.chunks) {
                work(ChunkId { index: turn * 1_000_003 % self.chunks, ..ChunkId::default() });
            }
        };
        std::thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(worker))));
        let gib = self.chunks as f64 * f64::from(self.chunk_bytes) / f64::from(1 << 30);
        let (seconds, cpu) = (start.elapsed().as_secs_f64(), (cpu() - cpu_before).as_secs_f64());
        let rate = self.chunks as f64 / seconds;
        println!("{name:<16} {:8.2} GiB/s {rate:9.0} chunks/s {:7.3} CPU-s/GiB", gib / seconds, cpu / gib);
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, parent, threads, chunk_kib, total_mib] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: throughput DIRECTORY THREADS CHUNK_KIB TOTAL_MIB".into());
    };
    let chunk_bytes = chunk_kib.parse::<u32>()? << 10;
    let chunks = (total_mib.parse::<u64>()? << 20) / u64::from(chunk_bytes);
    let load = Load { threads: threads.parse()?, chunks, chunk_bytes };
    let directory = tempfile::tempdir_in(parent)?;
    let drive = Drive::open(directory.path(), ClusterId(0), Options::default())?;

    let mut bytes = Buffer::new(chunk_bytes as usize);
    rand::fill(&mut bytes[..]);
    let payload = Payload::checksummed(0, bytes.freeze());
    let write = |chunk| {
        let reservation = drive.reserve(CHAIN, chunk, Patch::replace(chunk_bytes)).unwrap();
        drive
            .stage(reservation, ChunkState { length: chunk_bytes, ..ChunkState::default() }, &payload)
            .unwrap();
        drive.commit(CHAIN, chunk, Version::default());
    };
    let read = |chunk| {
        let version = drive.state(CHAIN, chunk).unwrap().unwrap().version;
        let pinned = drive.pin(CHAIN, chunk, version).unwrap().unwrap();
        let mut reader = pinned.reader(0..chunk_bytes).unwrap();
        while reader.advance() {}
        reader.finish().repay();
    };

    load.run("write, fresh", write);
    load.run("read", read);
    drive.discard(CHAIN)?;
    std::thread::sleep(Duration::from_secs(1));
    load.run("write, recycled", write);
    Ok(())
}
