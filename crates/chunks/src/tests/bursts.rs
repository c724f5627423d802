//! How a drive takes space from its file system when many writes arrive at once.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use catena_types::CHUNK_BYTES;

use super::*;
use crate::disk::Mutation;

/// A large file system, which counts the allocations for chunks.
#[derive(Debug, Default)]
struct CountingAllocations(AtomicU64);

impl Disk for CountingAllocations {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()> {
        if matches!(mutation, Mutation::Allocate { .. }) && path.ends_with("data-0") {
            self.0.fetch_add(1, SeqCst);
            return Ok(());
        }
        RealDisk.apply(path, mutation)
    }

    fn available_bytes(&self, _measured_bytes: u64) -> u64 {
        1 << 40
    }
}

#[test]
fn one_allocation_serves_all_the_writes_that_wait_for_it() {
    const WRITES: u64 = 12;
    let (directory, disk) = (scratch(), Arc::<CountingAllocations>::default());
    let options = Options { capacity_bytes: Some(WRITES * u64::from(CHUNK_BYTES)), ..Options::default() };
    let drive = &Drive::open_on(disk.clone(), directory.path(), CLUSTER, &options, sizes(LOG_PAGES)).unwrap();
    let growing = drive.engine.growing.lock();
    let reservations = std::thread::scope(|scope| {
        let reserve = |index| drive.reserve(CHAIN, chunk(index), Patch::replace(CHUNK_BYTES));
        let writers = Vec::from_iter((0..WRITES).map(|index| scope.spawn(move || reserve(index))));
        let growing = growing;
        eventually("all the writes are waiting", || {
            drive.engine.space.lock().wanted_now() == WRITES * u64::from(CHUNK_BYTES)
        });
        drop(growing);
        Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap()))
    });
    assert!(reservations.iter().all(Result::is_ok));
    assert_eq!(disk.0.load(SeqCst), 1);
}
