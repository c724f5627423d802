//! The free space that a drive reports while it takes space from its file system, and gives it back.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use catena_types::CHUNK_BYTES;

use super::*;
use crate::disk::Mutation;

/// A file system that only this drive uses, and that is slow to punch holes.
#[derive(Debug, Default)]
struct SlowToPunch {
    allocated_bytes: AtomicU64,
    has_punched: AtomicBool,
}

impl Disk for SlowToPunch {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()> {
        match &mutation {
            Mutation::Allocate { range, .. } if path.ends_with("data-0") => {
                self.allocated_bytes.fetch_add(range.end - range.start, SeqCst);
            }
            Mutation::Punch { range, .. } if path.ends_with("data-0") => {
                std::thread::sleep(Duration::from_millis(300));
                self.allocated_bytes.fetch_sub(range.end - range.start, SeqCst);
                self.has_punched.store(true, SeqCst);
            }
            _ => {}
        }
        RealDisk.apply(path, mutation)
    }

    fn available_bytes(&self, _measured_bytes: u64) -> u64 {
        (2 << 30) - self.allocated_bytes.load(SeqCst)
    }
}

#[test]
fn space_stays_free_while_it_goes_back_to_the_file_system() {
    let (directory, disk) = (scratch(), Arc::<SlowToPunch>::default());
    let options = Options { capacity_bytes: Some(4 << 30), ..Options::default() };
    let drive = Drive::open_on(disk.clone(), directory.path(), CLUSTER, &options, sizes(LOG_PAGES));
    let drive = at_tested_level(drive.unwrap());
    let when_empty = drive.space().1;
    (0..8).for_each(|it| write(&drive, it % 4, 1 + it / 4, Patch::replace(CHUNK_BYTES)).unwrap());
    let least = when_empty - 4 * u64::from(CHUNK_BYTES) - (1 << 20);
    eventually("the first versions have been freed", || drive.space().1 >= least);
    eventually("their space has been punched", || {
        let free = drive.space().1;
        assert!(free >= least, "{} MiB are missing", (least - free) >> 20);
        disk.has_punched.load(SeqCst)
    });
}
