//! A file system that another program has filled, while the log or the index lacks preallocated space.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand::RngExt;

use super::model::{Contents, Workload};
use super::power::{Image, Recorder};
use super::*;
use crate::Error;
use crate::disk::Mutation;

const RING_PAGES: u64 = 2048;

#[derive(Debug, Default)]
struct Filling {
    recorder: Recorder,
    /// It reports no free space.
    looks_full: AtomicBool,
    refuses_index: AtomicBool,
    refuses_longer_log: AtomicBool,
}

impl Disk for Filling {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()> {
        let is_log_cramped = path.ends_with("log") && self.refuses_longer_log.load(Relaxed);
        let is_refused = match &mutation {
            Mutation::Write { offset: 1.., .. } if path.ends_with("index") => {
                self.refuses_index.load(Relaxed)
            }
            Mutation::Write { file, offset, .. } => {
                is_log_cramped && *offset >= file.metadata()?.blocks() * 512
            }
            Mutation::Reserve { .. } => is_log_cramped,
            _ => false,
        };
        if is_refused { Err(io::ErrorKind::StorageFull.into()) } else { self.recorder.apply(path, mutation) }
    }

    fn available_bytes(&self, measured_bytes: u64) -> u64 {
        if self.looks_full.load(Relaxed) { 0 } else { measured_bytes }
    }
}

fn open_preallocated(disk: &Arc<Filling>, path: &Path, log_pages: u64) -> Drive {
    let options = Options { preallocate: true, ..Options::default() };
    at_tested_level(Drive::open_on(disk.clone(), path, CLUSTER, &options, sizes(log_pages)).unwrap())
}

fn stored_bytes(path: &Path) -> u64 {
    std::fs::read_dir(path).unwrap().map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum()
}

#[test]
fn an_empty_drive_takes_under_a_mib_and_preallocates_more_as_it_is_used() {
    let directory = scratch();
    let drive = open_preallocated(&Arc::default(), directory.path(), RING_PAGES);
    assert!(stored_bytes(directory.path()) < 1 << 20, "{} bytes", stored_bytes(directory.path()));
    (1..600).for_each(|sequence| write(&drive, 0, sequence, Patch::EMPTY).unwrap());
    assert!(stored_bytes(directory.path()) >= 24 << 20);
}

#[test]
fn a_log_that_cannot_grow_takes_any_number_of_fences() {
    let (directory, disk) = (scratch(), Arc::<Filling>::default());
    let drive = open_preallocated(&disk, directory.path(), RING_PAGES);
    [&disk.looks_full, &disk.refuses_longer_log].iter().for_each(|flag| flag.store(true, Relaxed));
    (1..=500).for_each(|sequence| write(&drive, sequence % 50, sequence, Patch::EMPTY).unwrap());
    drop(drive);
    assert_eq!(Drive::newest_versions(directory.path()).unwrap()[0].highest, version(500));
    let drive = open_preallocated(&disk, directory.path(), RING_PAGES);
    assert_eq!(drive.state(CHAIN, chunk(0)), Ok(Some(state(500, 0))));
}

#[test]
pub(super) fn a_drive_whose_index_has_no_room_opens_and_takes_fences_and_then_deletions() {
    let (directory, disk) = (scratch(), Arc::<Filling>::default());
    let reopen = || open_preallocated(&disk, directory.path(), 256);
    let drive = reopen();
    (0..2).for_each(|index| write(&drive, index, 1, Patch::replace(100)).unwrap());
    [&disk.looks_full, &disk.refuses_index].iter().for_each(|flag| flag.store(true, Relaxed));
    drop(drive);

    let drive = reopen();
    assert!(drive.engine.index.is_behind());
    assert_eq!(write(&drive, 0, 2, Patch::replace(100)), Err(Error::NoSpace));
    write(&drive, 0, 3, Patch::overwrite(0, 0)).unwrap();
    let fences = (4..2000).take_while(|&index| write(&drive, index, index, Patch::EMPTY).is_ok()).count();
    assert!((100..256).contains(&fences), "{fences} fences");
    assert_eq!(drive.failure(), None);
    drive
        .scrub_records(0, |step| (step.lost_sectors, step.repaired_sectors) == (0, 0) || panic!("{step:?}"))
        .unwrap();
    let contents = Contents::of(&drive).unwrap();
    drop(drive);

    let drive = reopen();
    assert_eq!(Contents::of(&drive).unwrap(), contents);
    write(&drive, 1, 2000, Patch::EMPTY).unwrap();
    [&disk.looks_full, &disk.refuses_index].iter().for_each(|flag| flag.store(false, Relaxed));
    eventually("the drive takes bytes", || write(&drive, 0, 2001, Patch::replace(100)).is_ok());
}

/// The log may be unable to grow, and the index loses and regains its room at random.
#[test]
pub(super) fn a_power_cut_on_a_full_file_system_loses_nothing() {
    let mut cuts_while_behind = 0;
    for seed in 0..6 {
        let (directory, disk) = (scratch(), Arc::<Filling>::default());
        let log_pages = if seed % 2 == 0 { 64 } else { 256 };
        let drive = open_preallocated(&disk, directory.path(), log_pages);
        disk.refuses_longer_log.store(true, Relaxed);
        let (mut workload, mut random) = (Workload::new(seed, 4), SmallRng::seed_from_u64(seed));
        let (mut image, mut applied, mut fences) = (Image::default(), 0, 0);
        for round in 0..8 {
            drive.engine.checkpoint_beyond(u64::MAX).unwrap();
            (0..random.random_range(1..15)).for_each(|_| workload.step(&drive).unwrap());
            disk.refuses_index.store(round % 4 != 0, Relaxed);
            // On a chain that the model does not list.
            let fence =
                |index| drive.install(ChainId(9), chunk(index), Some((state(1, 0), &Payload::default())));
            fences += (fences..).take(random.random_range(0..120)).take_while(|&it| fence(it).is_ok()).count()
                as u64;
            assert_eq!(drive.failure(), None);
            cuts_while_behind += usize::from(drive.engine.index.is_behind());

            let events = disk.recorder.events.lock()[applied..].to_vec();
            events.iter().for_each(|event| image.apply(event));
            applied += events.len();
            let (copy, still_full) =
                (scratch(), Filling { refuses_index: true.into(), ..Filling::default() });
            image.cut_power(0.5, &mut random).write_to(copy.path());
            let recovered = open_preallocated(&still_full.into(), copy.path(), log_pages);
            let mut found = Contents::of(&recovered).unwrap();
            found.inventory.remove(&ChainId(9));
            assert!(workload.history[workload.promised..].contains(&found), "seed {seed}, round {round}");
            assert_eq!(recovered.list(ChainId(9), None, usize::MAX).unwrap().len() as u64, fences);
            // Or a checkpoint that is running could fall behind in the next round.
            disk.refuses_index.store(false, Relaxed);
            drive.engine.between_checkpoints(|| Ok(())).unwrap();
        }
    }
    assert!(cuts_while_behind > 10);
}

/// Without it the drive could not show that the manager's store is an old copy.
#[test]
fn a_drive_records_its_first_lineage_on_a_full_file_system() {
    let directory = scratch();
    let drive = open_with_faults(directory.path()).unwrap();
    assert_eq!(drive.lineage(), None);
    inject(directory.path(), "full");
    let lineage = catena_types::heartbeat::Lineage { lineage_id: 1, revision: 2 };
    drive.record_lineage(lineage).unwrap();
    assert_eq!(drive.lineage(), Some(lineage));
}
