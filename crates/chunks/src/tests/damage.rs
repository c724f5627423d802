//! Bits flipped, sectors zeroed and files lost: the answer is right, or it is an error.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use catena_types::{BLOCK_BYTES, Patch};
use rand::RngExt;

use super::model::{Contents, Workload, follow};
use super::power::{Image, Recorder};
use super::*;
use crate::disk::Mutation;
use crate::disk::sector::SECTOR_BYTES;
use crate::{Error, Pinned, Scrubbed};

fn flip(file: &File, offset: u64, bit: u8) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << bit], offset).unwrap();
}

fn writable(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

fn flip_in_chunk(pinned: &Pinned, offset: u32) {
    let extent = pinned.record.extents_in(offset..offset + 1).next().expect("it is not in a hole");
    flip(&writable(&pinned.engine.directory.path().join("data-0")), extent.address, 3);
}

/// A drive that was killed, with changes in both its index and its log, and one that was closed.
fn used_drives() -> ([Image; 2], Workload) {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive = Drive::open_on(disk.clone(), directory.path(), CLUSTER, &Options::default(), sizes(32))
        .map(at_tested_level)
        .unwrap();
    let mut workload = Workload::new(2, 12);
    (0..100).for_each(|_| workload.step(&drive).unwrap());
    drive.engine.checkpoint_beyond(0).unwrap();
    (0..5).for_each(|_| workload.step(&drive).unwrap());
    drive.engine.flush().unwrap();
    let image = || {
        let mut image = Image::default();
        disk.events.lock().iter().for_each(|event| image.apply(event));
        image
    };
    let killed = image();
    drop(drive);
    ([killed, image()], workload)
}

/// Whether the harm was noticed. If it was not, it must have changed nothing.
fn notices(image: &Image, expected: &Contents, harm: impl FnOnce(&Path)) -> bool {
    let directory = scratch();
    image.write_to(directory.path());
    harm(directory.path());
    match open(directory.path()).and_then(|drive| Contents::of(&drive)) {
        Ok(contents) => assert_eq!(&contents, expected),
        Err(Error::Damaged(_)) => return true,
        Err(error) => panic!("damage was reported as: {error}"),
    }
    false
}

#[test]
pub(super) fn a_bit_flipped_in_any_sector_of_the_index_or_log_is_harmless_or_reported() {
    let (images, mut workload) = used_drives();
    let expected = workload.now().clone();
    for (image, name) in
        images.iter().flat_map(|image| [(image, "index"), (image, "log"), (image, "identity")])
    {
        let directory = scratch();
        image.write_to(directory.path());
        let mut noticed = 0;
        let bytes = fs::read(directory.path().join(name)).unwrap();
        let sectors = (0..).step_by(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES));
        for (start, sector) in sectors.filter(|(_, sector)| **sector != [0; SECTOR_BYTES]) {
            let offset = start + workload.random.random_range(0..sector.len() as u64);
            let bit = workload.random.random_range(0..8);
            noticed +=
                usize::from(notices(image, &expected, |path| flip(&writable(&path.join(name)), offset, bit)));
        }
        assert_eq!(noticed == 0, name == "log", "only the log has a mirror; {noticed} flips hurt the {name}");
    }
}

#[test]
pub(super) fn a_file_that_is_missing_or_cut_short_is_damage() {
    let (images, workload) = used_drives();
    for image in &images {
        for name in ["index", "log", "identity", "data-0"] {
            assert!(
                notices(image, workload.now(), |path| fs::remove_file(path.join(name)).unwrap()),
                "{name}"
            );
            for length in [0, 20, 4608, 20_000] {
                let cut = |path: &Path| writable(&path.join(name)).set_len(length).unwrap();
                assert!(notices(image, workload.now(), cut), "{name} cut to {length}");
            }
        }
    }
}

#[test]
fn a_batch_lost_from_the_middle_of_the_log_is_damage() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    (1..4).for_each(|index| write(&drive, index, index, Patch::replace(10)).unwrap());
    drop(drive);
    for name in ["log", "log-mirror"] {
        writable(&directory.path().join(name)).write_all_at(&[0; 4096], 4096).unwrap();
    }
    assert!(matches!(open(directory.path()), Err(Error::Damaged(_))));
}

#[test]
fn damage_found_while_running_fails_the_drive_and_it_can_start_over() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    (0..300).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    let id = drive.id();
    drop(drive);
    // With no cache, so that reads meet what is in the file.
    let drive = open_on(Arc::new(RealDisk), directory.path()).unwrap();
    let index = writable(&directory.path().join("index"));
    (0..index.metadata().unwrap().len()).step_by(SECTOR_BYTES).for_each(|offset| flip(&index, offset, 0));
    assert!(matches!(Contents::of(&drive), Err(Error::Damaged(_))));
    assert!(drive.is_damaged() && drive.failure().is_some());
    drop(drive);
    assert!(matches!(
        Drive::reformat(directory.path(), ClusterId(8), Options::default()),
        Err(Error::Refused(_))
    ));
    let drive = Drive::reformat(directory.path(), CLUSTER, Options::default()).unwrap();
    assert_ne!(drive.id(), id);
    assert_eq!((drive.commit_sequence(), Contents::of(&drive)), (0, Ok(Contents::default())));
}

#[test]
fn a_cache_may_hide_damage_to_the_index_but_gives_no_wrong_answer() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    (0..300).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    let expected = Contents::of(&drive);
    drop(drive);
    let drive = open(directory.path()).unwrap();
    let index = writable(&directory.path().join("index"));
    (0..index.metadata().unwrap().len()).step_by(SECTOR_BYTES).for_each(|offset| flip(&index, offset, 0));
    let found = Contents::of(&drive);
    assert!(found == expected || matches!(found, Err(Error::Damaged(_))) && drive.is_damaged());
}

#[test]
pub(super) fn a_flipped_bit_in_data_is_never_returned_and_can_be_repaired() {
    let directory = tempfile::tempdir().unwrap();
    let drive = open(directory.path()).unwrap();
    let length = 3 * BLOCK_BYTES + 5;
    write(&drive, 0, 1, Patch::replace(length)).unwrap();
    for offset in [0, BLOCK_BYTES - 1, 2 * BLOCK_BYTES + 77, length - 1] {
        let pinned = drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap();
        assert_eq!(pinned.scrub(), Ok(()));
        flip_in_chunk(&pinned, offset);
        assert_eq!(pinned.read(offset..offset + 1), Err(Error::Corrupt));
        assert_eq!(follow(&pinned, 0..length), None);
        assert_eq!(pinned.scrub(), Err(Error::Corrupt));
        assert!(pinned.read(BLOCK_BYTES..2 * BLOCK_BYTES).is_ok(), "other blocks are still served");
        drive.repair(&pinned, &payload(1, 0, length)).unwrap();
    }
    let pinned = drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap();
    assert_eq!(pinned.read(0..length), Ok(payload(1, 0, length)));
    write(&drive, 0, 2, Patch::replace(9)).unwrap();
    drive.repair(&pinned, &payload(1, 0, length)).unwrap();
    assert_eq!(drive.state(CHAIN, chunk(0)), Ok(Some(state(2, 9))), "a late repair must not undo a write");
}

fn write_losing_edges(drive: &Drive, index: u64, sequence: u64, patch: Patch) {
    let length = patch.length_after(drive.state(CHAIN, chunk(index)).unwrap().unwrap().length);
    let reservation = drive.reserve(CHAIN, chunk(index), patch).unwrap().losing_edges();
    drive
        .stage(reservation, state(sequence, length), &payload(sequence, patch.offset, patch.length))
        .unwrap();
    drive.commit(CHAIN, chunk(index), version(sequence));
}

#[test]
pub(super) fn a_patch_of_a_corrupt_block_is_staged_once_the_block_is_supplied() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    write(&drive, 0, 1, Patch::replace(1000)).unwrap();
    flip_in_chunk(&drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap(), 100);
    let mut reservation = drive.reserve(CHAIN, chunk(0), Patch::overwrite(1000, 10)).unwrap();
    for seed in [9, 1] {
        let base = reservation.read_edges().unwrap().expect("only the right bytes will do");
        reservation.supply_edges(&base, &payload(seed, 0, 1000));
    }
    drive.stage(reservation, state(2, 1010), &payload(2, 1000, 10)).unwrap();
    let read = drive.pin(CHAIN, chunk(0), version(2)).unwrap().unwrap().read(0..1010).unwrap();
    assert_eq!(read.bytes()[..], [&payload(1, 0, 1000).bytes()[..], payload(2, 1000, 10).bytes()].concat());
}

#[test]
pub(super) fn a_copy_with_lost_blocks_keeps_those_that_the_drive_already_has() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    let (length, block) = (3 * BLOCK_BYTES, BLOCK_BYTES as usize);
    write(&drive, 0, 1, Patch::replace(length)).unwrap();
    let (old, mut bytes) = (payload(1, 0, length), payload(2, 0, length).bytes().to_vec());
    bytes[block..].fill(0);
    let lost_blocks = vec![
        (1, old.check(CheckKind::Xxh3, 1).unwrap()),
        (2, payload(2, 0, length).check(CheckKind::Xxh3, 2).unwrap()),
    ];
    let copy = crate::PartialCopy { payload: Payload::checksummed(0, bytes.into()), lost_blocks };
    let overwrites = vec![catena_types::Overwrite { base: version(1), range: 0..BLOCK_BYTES }];
    drive.install_with_losses(CHAIN, chunk(0), ChunkState { overwrites, ..state(2, length) }, &copy).unwrap();
    drop(drive);
    let drive = open(directory.path()).unwrap();
    (1..9).for_each(|index| write(&drive, index, 1, Patch::replace(length)).unwrap());
    let (found, lost) = drive.pin(CHAIN, chunk(0), version(2)).unwrap().unwrap().read_intact(0..length);
    assert!(found[..block] == copy.payload.bytes()[..block]);
    assert!(found[block..2 * block] == old.bytes()[block..2 * block]);
    assert_eq!(lost, Vec::from_iter(std::iter::once(2 * block..3 * block)));
}

#[test]
pub(super) fn a_patch_does_not_launder_a_corrupt_block() {
    let cut = Patch { keep: 500, offset: 0, length: 0 };
    let patches =
        [Patch::overwrite(200, 10), Patch::overwrite(1000, 10), Patch::overwrite(2 * BLOCK_BYTES, 0), cut];
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    for (index, patch) in (0..).zip(patches) {
        write(&drive, index, 1, Patch::replace(1000)).unwrap();
        flip_in_chunk(&drive.pin(CHAIN, chunk(index), version(1)).unwrap().unwrap(), 100);
        let read = |sequence| drive.pin(CHAIN, chunk(index), version(sequence)).unwrap().unwrap().read(0..1);
        assert_eq!(write(&drive, index, 2, patch), Err(Error::Corrupt), "{patch:?}");
        write_losing_edges(&drive, index, 2, patch);
        assert_eq!(read(2), Err(Error::Corrupt), "{patch:?}");
        write_losing_edges(&drive, index, 3, Patch::overwrite(300, 1));
        assert_eq!(read(3), Err(Error::Corrupt), "{patch:?}, patched again");
        write(&drive, index, 4, Patch::overwrite(0, BLOCK_BYTES)).unwrap();
        assert_eq!(read(4), Ok(payload(4, 0, BLOCK_BYTES)));
    }
}

fn scrub_records(drive: &Drive) -> (u32, u32) {
    let (mut repaired, mut lost) = (0, 0);
    let count = |step: Scrubbed| {
        (repaired, lost) = (repaired + step.repaired_sectors, lost + step.lost_sectors);
        true
    };
    drive.scrub_records(0, count).unwrap();
    (repaired, lost)
}

#[test]
fn the_scrubber_repairs_a_log_and_an_index_whose_damage_the_caches_hide() {
    let (directory, crashed) = (scratch(), scratch());
    let drive = open(directory.path()).unwrap();
    (0..300).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    drive.engine.checkpoint_beyond(0).unwrap();
    (0..9).for_each(|index| write(&drive, index, 2, Patch::replace(20)).unwrap());
    drive.engine.flush().unwrap();
    let expected = Contents::of(&drive);
    assert_eq!(scrub_records(&drive), (0, 0));

    for (name, bits) in [("index", 1), ("log", 8)] {
        let file = writable(&directory.path().join(name));
        let offsets = (100..file.metadata().unwrap().len().min(2 << 20)).step_by(5 * SECTOR_BYTES);
        offsets.for_each(|offset| (0..bits).for_each(|bit| flip(&file, offset, bit)));
    }
    assert!(matches!(scrub_records(&drive), (1.., 0)));
    assert_eq!(scrub_records(&drive), (0, 0));
    for name in ["identity", "index", "log", "data-0"] {
        fs::copy(directory.path().join(name), crashed.path().join(name)).unwrap();
    }
    assert_eq!(Contents::of(&open(crashed.path()).unwrap()), expected);

    let index = writable(&directory.path().join("index"));
    (0..2).for_each(|bit| flip(&index, 5000, bit));
    assert_eq!(scrub_records(&drive), (0, 1));
}

#[test]
fn the_scrubber_finds_zeroed_sectors_of_the_index() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    (0..300).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    drive.engine.checkpoint_beyond(0).unwrap();
    assert_eq!(scrub_records(&drive), (0, 0));

    // Every other sector, so that some of them are in pages that are in use.
    let index = writable(&directory.path().join("index"));
    for offset in (4096..index.metadata().unwrap().len()).step_by(2 * SECTOR_BYTES) {
        index.write_all_at(&[0; SECTOR_BYTES], offset).unwrap();
    }
    assert_ne!(scrub_records(&drive), (0, 0), "the scrubber accepts the zeroed sectors");
}

#[test]
fn the_scrubber_finds_nothing_in_records_that_are_being_written() {
    let directory = tempfile::tempdir().unwrap();
    let drive = open_on(Arc::new(RealDisk), directory.path()).unwrap();
    std::thread::scope(|scope| {
        let writer =
            scope.spawn(|| (0..30).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap()));
        while !writer.is_finished() {
            assert_eq!(scrub_records(&drive), (0, 0));
        }
    });
}

#[test]
fn any_one_unreadable_page_of_the_log_loses_nothing_and_bad_pages_in_both_copies_are_damage() {
    let ([killed, _], workload) = used_drives();
    let mut refusals = 0;
    for start in (0..32 * 4096).step_by(4096) {
        let directory = scratch();
        let reopen = |harm: &dyn Fn(&Path)| {
            killed.write_to(directory.path());
            harm(directory.path());
            let fault = format!("unreadable log {start} {}", start + 4096);
            fs::write(directory.path().join(crate::FAULT_FILE), fault).unwrap();
            open_with_faults(directory.path()).and_then(|drive| Contents::of(&drive))
        };
        assert_eq!(reopen(&|_| ()).as_ref(), Ok(workload.now()), "the page at {start}");
        match reopen(&|path| flip(&writable(&path.join("log-mirror")), start + 3, 0)) {
            Err(Error::Damaged(_)) => refusals += 1,
            contents => assert_eq!(contents.as_ref(), Ok(workload.now())),
        }
    }
    assert!(refusals > 1);
}

#[test]
fn a_last_batch_lost_from_both_copies_of_the_log_costs_the_drive_its_proof_of_being_current() {
    let (directory, watermarks) = (scratch(), scratch());
    let options = Options {
        inject_faults: true,
        watermark_directory: Some(watermarks.path().into()),
        ..Options::default()
    };
    let open = || Drive::open(directory.path(), CLUSTER, options.clone()).unwrap();
    let drive = open();
    write(&drive, 0, 1, Patch::replace(10)).unwrap();
    drive.engine.flush().unwrap();
    let (continuity_token, last) = (drive.continuity_token(), drive.commit_sequence() - 1);
    drop(drive);
    // A power cut can leave the mirror behind the log.
    writable(&directory.path().join("log-mirror")).write_all_at(&[0; 2 * 4096], last * 4096).unwrap();
    inject(directory.path(), &format!("unreadable log {} {}", last * 4096, u64::MAX));
    assert_ne!(open().continuity_token(), continuity_token);
}

#[test]
fn the_scrubber_rewrites_unreadable_pages_of_the_log_and_the_drive_carries_on() {
    let directory = scratch();
    let drive = open_with_faults(directory.path()).unwrap();
    (0..9).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    let expected = Contents::of(&drive);
    inject(directory.path(), "unreadable log 4096 8192");
    assert_eq!([scrub_records(&drive), scrub_records(&drive)], [(8, 0), (0, 0)]);
    inject(directory.path(), "unreadable index 8192 8193");
    assert_eq!(scrub_records(&drive), (0, 8));
    assert!(drive.read_errors() > 0 && drive.failure().is_none());
    inject(directory.path(), "");
    drop(drive);
    assert_eq!(Contents::of(&open(directory.path()).unwrap()), expected);
}

#[test]
fn a_log_without_pages_is_damage() {
    let directory = scratch();
    let opened = Drive::open_on(Arc::new(RealDisk), directory.path(), CLUSTER, &Options::default(), sizes(0));
    assert!(matches!(opened, Err(Error::Damaged(_))));
}

/// A record that ends with its own checksum adds nothing to the checksum of its block, whatever it holds.
#[test]
pub(super) fn a_copy_with_a_lost_block_does_not_keep_an_old_block_that_only_has_the_same_checksum() {
    let sealed = |byte| {
        let record = vec![byte; BLOCK_BYTES as usize - 4];
        Payload::checksummed(0, [&record[..], &catena_types::checksum(&record).to_le_bytes()].concat().into())
    };
    let crc = |byte| sealed(byte).checks(CheckKind::Crc, chunk(0)).get(chunk(0), 0, 0).unwrap();
    assert_eq!(crc(1), crc(2));
    let directory = scratch();
    let drive = open_with(directory.path(), CheckKind::Crc);
    drive.install(CHAIN, chunk(0), Some((state(1, BLOCK_BYTES), &sealed(1)))).unwrap();
    let payload = Payload::checksummed(0, vec![0; BLOCK_BYTES as usize].into());
    let copy = crate::PartialCopy { payload, lost_blocks: vec![(0, crc(2))] };
    drive.install_with_losses(CHAIN, chunk(0), state(2, BLOCK_BYTES), &copy).unwrap();
    let read = drive.pin(CHAIN, chunk(0), version(2)).unwrap().unwrap().read(0..1);
    assert!(read == Err(Error::Corrupt), "the old version's bytes are served");
}

#[test]
fn the_scrubber_finds_a_zeroed_page_of_an_index_that_has_not_been_written_since_it_was_opened() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    (0..300).for_each(|index| write(&drive, index, 1, Patch::replace(10)).unwrap());
    drive.engine.checkpoint_beyond(0).unwrap();
    drop(drive);
    drop(open(directory.path()).unwrap());
    let drive = open(directory.path()).unwrap();
    assert_eq!(scrub_records(&drive), (0, 0));
    let index = writable(&directory.path().join("index"));
    let hole = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(&index, hole, 0, index.metadata().unwrap().len()).unwrap();
    assert!(matches!(scrub_records(&drive), (0, 10..)));
}

/// A full file system that has taken back the space of every deleted chunk.
#[derive(Debug)]
struct FullBeyond(u64);

impl Disk for FullBeyond {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> std::io::Result<()> {
        match mutation {
            Mutation::Write { offset, bytes, .. }
                if path.ends_with("data-0") && offset + bytes.len() as u64 > self.0 =>
            {
                Err(std::io::ErrorKind::StorageFull.into())
            }
            _ => RealDisk.apply(path, mutation),
        }
    }
}

#[test]
fn recovery_needs_no_space_for_small_chunks_that_have_been_deleted() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    write(&drive, 0, 1, Patch::replace(12_000)).unwrap();
    write(&drive, 0, 2, Patch { keep: 5000, offset: 0, length: 0 }).unwrap();
    let end = drive.pin(CHAIN, chunk(0), version(2)).unwrap().unwrap().record.runs().last().unwrap().end;
    for index in 1..9 {
        write(&drive, index, 1, Patch::replace(12_000)).unwrap();
        drive.install(CHAIN, chunk(index), None).unwrap();
    }
    let expected = Contents::of(&drive);
    drop(drive);
    // The inline data that is still in use must come from the log.
    writable(&directory.path().join("data-0")).write_all_at(&vec![0; end as usize], 0).unwrap();
    let reopened = open_on(Arc::new(FullBeyond(end)), directory.path());
    assert_eq!(reopened.and_then(|drive| Contents::of(&drive)), expected);
}
