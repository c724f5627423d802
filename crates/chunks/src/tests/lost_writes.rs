//! File contents that imitate the log, and a disk that loses one page of a write which it has flushed.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use catena_types::heartbeat::NewestVersions;
use catena_types::{StagedVersions, checksum};

use super::model::{Contents, Workload};
use super::power::{Edit, Event, Image, Recorder};
use super::*;
use crate::Error;
use crate::disk::PAGE_BYTES;
use crate::disk::directory::Directory;
use crate::disk::sector::{self, CONTENT_BYTES, SECTOR_BYTES};
use crate::index::Index;
use crate::log::inline::BatchData;
use crate::record::{Change, encode};

/// Long enough for 12 KiB of inline data in a batch.
const RING_PAGES: u64 = 32;
const FILE_BYTES: usize = 8192;
const PRECIOUS: u64 = 1000;

fn open_ring(disk: Arc<dyn Disk>, path: &Path) -> Result<Drive> {
    Drive::open_on(disk, path, CLUSTER, &Options::default(), sizes(RING_PAGES))
}

fn batch(number: u64, body: &[u8]) -> Vec<u8> {
    [&number.to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &checksum(body).to_le_bytes(), body]
        .concat()
}

/// A well-formed batch that deletes a chunk.
fn deleting_batch(number: u64) -> Vec<u8> {
    batch(number, &encode(&(BatchData::EMPTY, (CHAIN, chunk(PRECIOUS)), Change::Replace(None))))
}

/// Stores a small file that has `imitation` where the second page of its batch begins, if its bytes begin `skew` bytes
/// into the batch.
fn store_imitation(drive: &Drive, index: u64, imitation: &[u8], skew: usize) {
    let mut bytes = vec![0; FILE_BYTES];
    bytes[8 * CONTENT_BYTES - skew..][..imitation.len()].copy_from_slice(imitation);
    let copy = (state(1, FILE_BYTES as u32), &Payload::checksummed(0, bytes.into()));
    drive.install(CHAIN, chunk(index), Some(copy)).unwrap();
}

/// Tries each length that the batch's header and the address of the bytes may have. Every batch takes three pages.
fn store_imitations(drive: &Drive, imitation: impl Fn(u64) -> Vec<u8>) {
    for skew in 20..26 {
        store_imitation(drive, skew as u64, &imitation(drive.commit_sequence()), skew);
    }
}

fn image_of(events: &[Event]) -> Image {
    let mut image = Image::default();
    events.iter().for_each(|event| image.apply(event));
    image
}

fn contents_of(image: &Image) -> Result<Contents> {
    let directory = scratch();
    image.write_to(directory.path());
    Contents::of(&open(directory.path())?)
}

fn pages_that_begin_with(path: &Path, bytes: &[u8]) -> usize {
    fs::read(path.join("log")).unwrap().chunks(PAGE_BYTES).filter(|page| page.starts_with(bytes)).count()
}

#[test]
fn file_contents_that_imitate_a_later_batch_are_not_damage() {
    for imitation in [batch(u64::MAX, &[0xff; 4]), deleting_batch(9)] {
        let directory = scratch();
        let drive = open_ring(Arc::new(RealDisk), directory.path()).unwrap();
        store_imitations(&drive, |_| imitation.clone());
        let expected = Contents::of(&drive).unwrap();
        drop(drive);
        assert!(pages_that_begin_with(directory.path(), &imitation) > 0);
        assert_eq!(Contents::of(&open(directory.path()).unwrap()), Ok(expected));
    }
}

#[test]
fn file_contents_that_imitate_the_next_batch_are_never_replayed() {
    for is_restarted in [false, true] {
        let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
        let mut drive = open_ring(disk.clone(), directory.path()).unwrap();
        let small = |drive: &Drive, index| {
            drive.install(CHAIN, chunk(index), Some((state(1, 0), &Payload::default()))).unwrap()
        };
        small(&drive, PRECIOUS);
        // One batch of one page, six of three pages, and then only batches of one page. Each imitation has the number of
        // the batch that will begin at its page on the next lap.
        store_imitations(&drive, |number| deleting_batch(RING_PAGES + (3 * number - 1) - 12));
        if is_restarted {
            drop(drive);
            drive = open_ring(disk.clone(), directory.path()).unwrap();
        }
        let first = disk.events.lock().len();
        (100..100 + RING_PAGES).for_each(|index| small(&drive, index));
        drop(drive);
        let (events, mut random) = (disk.events.lock().clone(), SmallRng::seed_from_u64(0));
        let mut image = image_of(&events[..first]);
        for event in &events[first..] {
            image.apply(event);
            for image in [image.clone(), image.cut_power(0.0, &mut random), image.cut_power(0.5, &mut random)]
            {
                assert!(contents_of(&image).unwrap().committed.contains_key(&(CHAIN, chunk(PRECIOUS))));
            }
        }
    }
}

/// The previous release may have left such a page just after the last batch.
#[test]
fn a_page_that_has_the_next_number_and_no_changes_is_the_end_of_the_log() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    drive.install(CHAIN, chunk(0), Some((state(1, 0), &Payload::default()))).unwrap();
    let expected = Contents::of(&drive);
    drop(drive);
    let mut sectors = Vec::new();
    sector::encode((PAGE_BYTES / SECTOR_BYTES) as u64, &batch(1, &[0xff; 4]), &mut sectors);
    let log = File::options().write(true).open(directory.path().join("log")).unwrap();
    log.write_all_at(&sectors, PAGE_BYTES as u64).unwrap();
    assert_eq!(Contents::of(&open(directory.path()).unwrap()), expected);
}

/// Every way of leaving one page out of the writes to `name` from event `first` on.
fn without_one_page(events: &[Event], first: usize, name: &str, page_bytes: usize) -> Vec<Vec<Event>> {
    let mut variants = Vec::new();
    for (at, event) in events.iter().enumerate().skip(first) {
        let Event::Edit(file, Edit::Write(offset, bytes)) = event else { continue };
        for start in (0..bytes.len()).step_by(page_bytes).filter(|_| file == name) {
            let parts = [0..start, bytes.len().min(start + page_bytes)..bytes.len()]
                .map(|part| Event::Edit(file.clone(), Edit::Write(offset + part.start, bytes.slice(part))));
            variants.push([&events[..at], &parts, &events[at + 1..]].concat());
        }
    }
    variants
}

#[test]
fn any_one_lost_page_of_the_log_loses_nothing() {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive = open_ring(disk.clone(), directory.path()).unwrap();
    (0..3).for_each(|_| store_imitations(&drive, |number| deleting_batch(number + 11)));
    let (expected, events) = (Contents::of(&drive), disk.events.lock().clone());
    let variants = without_one_page(&events, 0, "log", PAGE_BYTES);
    assert!(variants.len() > 50);
    variants.iter().for_each(|events| assert_eq!(contents_of(&image_of(events)), expected));
}

/// The mirror is synced late, so a power cut can take the same page from it too.
#[test]
fn a_page_lost_from_both_copies_of_the_log_is_damage_if_a_batch_follows() {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive = open_ring(disk.clone(), directory.path()).unwrap();
    (0..3).for_each(|_| store_imitations(&drive, |number| deleting_batch(number + 11)));
    drive.engine.checkpoint_beyond(0).unwrap();
    let first = disk.events.lock().len();
    store_imitation(&drive, 0, &[1], 0);
    let last = disk.events.lock().len();
    store_imitation(&drive, 1, &[1], 0);
    let mut events = disk.events.lock().clone();
    let mut later = events.split_off(last);
    let is_mirror = |event: &mut Event| matches!(event, Event::Edit(name, _) if name == "log-mirror");
    events.extract_if(first.., is_mirror).for_each(drop);
    later.extract_if(.., is_mirror).for_each(drop);
    let variants = without_one_page(&events, first, "log", PAGE_BYTES);
    assert!(variants.len() >= 3);
    for events in variants {
        let found = contents_of(&image_of(&[events, later.clone()].concat()));
        assert!(found == Contents::of(&drive) || matches!(found, Err(Error::Damaged(_))), "{found:?}");
    }
}

#[test]
pub(super) fn a_zeroed_sector_of_the_log_loses_nothing() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    (1..4).for_each(|index| write(&drive, index, index, Patch::replace(10)).unwrap());
    let expected = Contents::of(&drive);
    drop(drive);
    for sector in 0..64 {
        let copy = scratch();
        for name in ["identity", "index", "log", "log-mirror", "data-0"] {
            fs::copy(directory.path().join(name), copy.path().join(name)).unwrap();
        }
        let log = File::options().write(true).open(copy.path().join("log")).unwrap();
        log.write_all_at(&[0; SECTOR_BYTES], sector * SECTOR_BYTES as u64).unwrap();
        assert_eq!(open(copy.path()).and_then(|drive| Contents::of(&drive)), expected, "sector {sector}");
    }
}

/// The size of one of the tree's pages in the file.
const INDEX_PAGE_BYTES: usize = 9 * SECTOR_BYTES;

/// Overwrites a few of many chunks, so that the tree writes leaves where their earlier versions were.
fn overwrite_and_checkpoint(drive: &Drive, sequence: u64) {
    (0..200).step_by(50).for_each(|index| write(drive, index, sequence, Patch::replace(10)).unwrap());
    drive.engine.flush().unwrap();
    drive.engine.checkpoint_beyond(0).unwrap();
}

fn drive_with_many_chunks(disk: Arc<dyn Disk>, path: &Path) -> Drive {
    let drive = Drive::open_on(disk, path, CLUSTER, &Options::default(), sizes(256)).unwrap();
    (0..200).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    (2..8).for_each(|sequence| overwrite_and_checkpoint(&drive, sequence));
    drive
}

#[test]
fn any_one_lost_page_of_a_checkpoint_is_harmless_or_damage() {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive = drive_with_many_chunks(disk.clone(), directory.path());
    for sequence in 8..11 {
        let first = disk.events.lock().len();
        overwrite_and_checkpoint(&drive, sequence);
        let (expected, events) = (Contents::of(&drive), disk.events.lock().clone());
        let variants = without_one_page(&events, first, "index", INDEX_PAGE_BYTES);
        assert!(variants.len() > 8);
        for events in variants {
            let found = contents_of(&image_of(&events));
            assert!(found == expected || matches!(found, Err(Error::Damaged(_))), "old data");
        }
    }
}

/// The page cache hides a lost write until the page is read from the device again.
#[test]
fn a_lost_page_of_the_index_that_shows_while_the_drive_is_open_is_harmless_or_damage() {
    for lost in 0.. {
        let directory = scratch();
        let drive = drive_with_many_chunks(Arc::new(RealDisk), directory.path());
        let path = directory.path().join("index");
        let before = fs::read(&path).unwrap();
        overwrite_and_checkpoint(&drive, 8);
        let (expected, after) = (Contents::of(&drive), fs::read(&path).unwrap());
        let pages = before.chunks(INDEX_PAGE_BYTES).zip(after.chunks(INDEX_PAGE_BYTES));
        let mut changed = (0..).step_by(INDEX_PAGE_BYTES).zip(pages).filter(|(_, (old, new))| old != new);
        let Some((offset, (old, _))) = changed.nth(lost) else { return assert!(lost > 8) };
        File::options().write(true).open(&path).unwrap().write_all_at(old, offset).unwrap();
        let found = Contents::of(&drive);
        assert!(found == expected || matches!(found, Err(Error::Damaged(_))), "old data");
    }
}

/// The tree tells only the first call why it has failed, and that call's thread may be slow to say so.
#[test]
fn a_corrupt_index_is_damage_also_to_a_call_that_meets_it_second() {
    let directory = scratch();
    let drive = drive_with_many_chunks(Arc::new(RealDisk), directory.path());
    let file = File::options().write(true).open(directory.path().join("index")).unwrap();
    let pages = vec![1; file.metadata().unwrap().len() as usize - INDEX_PAGE_BYTES];
    file.write_all_at(&pages, INDEX_PAGE_BYTES as u64).unwrap();
    assert!(drive.engine.index.list(CHAIN, None, 1).is_err());
    let found = drive.list(CHAIN, None, 1);
    assert!(matches!(found, Err(Error::Damaged(_))), "{found:?}");
}

/// Each page of a checkpoint is lost in turn, and lands on another page. That one may hide it from the tree's own check.
#[test]
fn a_salvaged_index_gives_no_old_record_after_a_misdirected_write() {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive = drive_with_many_chunks(disk.clone(), directory.path());
    let index = || fs::read(directory.path().join("index")).unwrap();
    let before = index();
    overwrite_and_checkpoint(&drive, 8);
    let (after, image) = (index(), image_of(&disk.events.lock()));
    let page = |number: usize| number * INDEX_PAGE_BYTES..(number + 1) * INDEX_PAGE_BYTES;
    let pages = 1..before.len().min(after.len()) / INDEX_PAGE_BYTES;
    let written = Vec::from_iter(pages.filter(|&it| after[page(it)].iter().any(|&byte| byte != 0)));
    let mut served_despite_damage = 0;
    for &lost in written.iter().filter(|&&it| before[page(it)] != after[page(it)]) {
        for &hit in written.iter().filter(|&&it| it != lost) {
            let (copy, mut harmed) = (scratch(), after.clone());
            harmed[page(lost)].copy_from_slice(&before[page(lost)]);
            harmed[page(hit)].copy_from_slice(&after[page(lost)]);
            image.write_to(copy.path());
            fs::write(copy.path().join("index"), harmed).unwrap();
            let options = Options { salvage: true, ..Options::default() };
            let Ok(salvaged) = Drive::open(copy.path(), CLUSTER, options) else { continue };
            for number in [150, 100, 50, 0] {
                let Ok(found) = salvaged.state(CHAIN, chunk(number)) else {
                    assert!(salvaged.lacks_records_of(CHAIN));
                    break;
                };
                assert_eq!(Ok(found), drive.state(CHAIN, chunk(number)), "page {lost} landed on {hit}");
                served_despite_damage += usize::from(salvaged.is_salvaged());
            }
        }
    }
    assert!(served_despite_damage > 0);
}

#[test]
fn verifying_the_index_reports_corrupt_sectors_and_zeroed_ones() {
    let directory = scratch();
    drop(drive_with_many_chunks(Arc::new(RealDisk), directory.path()));
    let file = Directory::lock(Arc::new(RealDisk), directory.path()).unwrap().open("index").unwrap();
    assert_eq!(Index::verify(&file).map(drop), Ok(()));
    let fill = |byte| {
        let pages = vec![byte; file.length().unwrap() as usize - INDEX_PAGE_BYTES];
        file.write(INDEX_PAGE_BYTES as u64, &pages).unwrap();
        Index::verify(&file)
    };
    assert!(matches!(fill(1), Err(Error::Damaged(_))));
    assert!(matches!(fill(0), Err(Error::Damaged(_))));
}

/// The drive may have the last copy of its chunks, and the scrubber corrects such bits.
#[test]
fn one_flipped_bit_in_a_sector_does_not_stop_the_verification_of_the_index() {
    let directory = scratch();
    drop(drive_with_many_chunks(Arc::new(RealDisk), directory.path()));
    let path = directory.path().join("index");
    let mut index = fs::read(&path).unwrap();
    let written = index.chunks_mut(INDEX_PAGE_BYTES).filter(|page| page.iter().any(|&byte| byte != 0));
    written.for_each(|page| page[1] ^= 1);
    fs::write(&path, index).unwrap();
    let file = Directory::lock(Arc::new(RealDisk), directory.path()).unwrap().open("index").unwrap();
    assert_eq!(Index::verify(&file).map(drop), Ok(()));
}

/// The page cache hides a lost page, so the drive goes on through more laps of the log and more checkpoints. The power
/// fails at several later moments.
#[test]
pub(super) fn any_one_flushed_page_lost_under_a_mixed_workload_gives_the_right_data_or_damage() {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive = open_ring(disk.clone(), directory.path()).map(at_tested_level).unwrap();
    let (mut workload, mut random) = (Workload::new(3, 12), SmallRng::seed_from_u64(3));
    let (mut starts, mut damaged, mut whole) = (vec![disk.events.lock().len(); 2], 0, 0);
    for round in 0..8 {
        (0..6).for_each(|_| workload.step(&drive).unwrap());
        let imitation = deleting_batch(drive.commit_sequence() + 1 + round);
        store_imitation(&drive, PRECIOUS, &imitation, 20 + round as usize % 6);
        drive.engine.flush().unwrap();
        let (expected, events) = (Contents::of(&drive), disk.events.lock().clone());
        let first = starts[starts.len() - 2];
        starts.push(events.len());
        for name in ["index", "log", "log-mirror"] {
            for events in without_one_page(&events, first, name, PAGE_BYTES) {
                let copy = scratch();
                image_of(&events).cut_power(0.5, &mut random).write_to(copy.path());
                match open(copy.path()).and_then(|copy| Ok((copy.commit_sequence(), Contents::of(&copy)?))) {
                    Err(Error::Damaged(_)) => damaged += 1,
                    Ok((_, found)) if Ok(&found) == expected.as_ref() => whole += 1,
                    // The last batch is in neither copy of the log, which no drive can tell from a torn one. After a power
                    // cut it serves nothing until it has been compared with the other replicas.
                    Ok((sequence, _)) if name == "log" && sequence + 1 == drive.commit_sequence() => {}
                    _ => panic!("old data after round {round}, with a page of the {name} lost"),
                }
            }
        }
    }
    assert!(damaged > 0 && whole > 0);
}

#[test]
fn a_drive_without_its_index_tells_its_newest_versions_or_nothing() {
    let directory = scratch();
    let (path, idle) = (directory.path(), ChainId(9));
    let drive = open_on(Arc::new(RealDisk), path).unwrap();
    drive.install(idle, chunk(0), Some((state(7, 0), &Payload::default()))).unwrap();
    let early = fs::read(path.join("newest")).unwrap();
    let (last, patch) = (5 * LOG_PAGES, Patch { offset: 0, length: 10, ..Patch::EMPTY });
    (1..last).for_each(|sequence| write(&drive, 0, sequence, patch).unwrap());
    let reservation = drive.reserve(CHAIN, chunk(0), patch).unwrap();
    drive.stage(reservation, state(last, 10), &payload(last, 0, 10)).unwrap();
    let staged = StagedVersions::from_iter((1..=last).map(version));
    assert_eq!(drive.staged_versions(), [(CHAIN, staged.clone())]);
    drop(drive);
    fs::write(path.join("index"), b"").unwrap();
    let newest = vec![
        NewestVersions { chain: CHAIN, highest: version(last), staged },
        NewestVersions { chain: idle, highest: version(7), staged: StagedVersions::default() },
    ];
    assert_eq!(Drive::newest_versions(path), Some(newest));
    fs::write(path.join("newest"), early).unwrap();
    assert_eq!(Drive::newest_versions(path), None, "the file is older than the log's ring");
    fs::remove_file(path.join("newest")).unwrap();
    assert_eq!(Drive::newest_versions(path), None, "the previous release wrote no such file");
}

#[test]
fn a_drive_remembers_that_a_write_overtook_another() {
    let (directory, patch) = (scratch(), Patch { offset: 0, length: 10, ..Patch::EMPTY });
    let drive = open_on(Arc::new(RealDisk), directory.path()).unwrap();
    [1, 3].into_iter().for_each(|sequence| write(&drive, sequence, sequence, patch).unwrap());
    drop(drive);
    let drive = open_on(Arc::new(RealDisk), directory.path()).unwrap();
    assert_eq!(drive.staged_versions(), [(CHAIN, [1, 3].map(version).into_iter().collect())]);
}

#[test]
fn a_drive_without_its_index_tells_nothing_if_the_previous_release_has_reused_its_log() {
    let (directory, patch) = (scratch(), Patch { offset: 0, length: 10, ..Patch::EMPTY });
    let path = directory.path();
    let write_all = |sequences: std::ops::Range<u64>| {
        let drive = open_on(Arc::new(RealDisk), path).unwrap();
        sequences.into_iter().for_each(|sequence| write(&drive, 0, sequence, patch).unwrap());
    };
    write_all(1..3);
    let ignored = ["newest", "log-mirror"].map(|name| (path.join(name), fs::read(path.join(name)).unwrap()));
    // The previous release seals no batch with the secret that `newest` has.
    fs::remove_dir_all(path).and_then(|()| fs::create_dir(path)).unwrap();
    write_all(1..5 * LOG_PAGES);
    ignored.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::write(path.join("index"), b"").unwrap();
    assert_eq!(Drive::newest_versions(path), None);
}

#[test]
fn a_mirror_that_the_previous_release_left_when_it_reformatted_the_drive_is_not_replayed() {
    let (directory, patch) = (scratch(), Patch { offset: 0, length: 10, ..Patch::EMPTY });
    let (path, open) = (directory.path(), || open_on(Arc::new(RealDisk), directory.path()).unwrap());
    write(&open(), 0, 1, patch).unwrap();
    let mirror = fs::read(path.join("log-mirror")).unwrap();
    fs::remove_dir_all(path).and_then(|()| fs::create_dir(path)).unwrap();
    drop(open());
    fs::write(path.join("log-mirror"), mirror).unwrap();
    assert_eq!(open().inventory(), []);
}
