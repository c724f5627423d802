//! A disk that loses writes of blocks that all have the same checksum.

use std::fs::File;
use std::os::unix::fs::FileExt;

use catena_types::{BLOCK_BYTES, checksum};

use super::*;
use crate::half_hashes::{decode_row, encode_change, encode_row, push_change};
use crate::record::{Change, Key, Record, encode};
use crate::{Error, PartialCopy, Pinned};

/// More than one key of the log has room for.
const BLOCKS: u32 = 8;
const LENGTH: u32 = BLOCKS * BLOCK_BYTES;
const LOST: u32 = 6 * BLOCK_BYTES;

/// Records of 4 KiB that end with their own checksum.
fn sealed(byte: u8, offset: u32, length: u32) -> Payload {
    let record = [&[byte; 4092][..], &checksum(&[byte; 4092]).to_le_bytes()].concat();
    Payload::checksummed(offset, record.repeat(length as usize / record.len()).into())
}

fn stage(drive: &Drive, sequence: u64, patch: Patch) -> Result<()> {
    let before = drive.state(CHAIN, chunk(0))?.map_or(0, |state| state.length);
    let bytes = sealed(sequence as u8, patch.offset, patch.length);
    drive.stage(drive.reserve(CHAIN, chunk(0), patch)?, state(sequence, patch.length_after(before)), &bytes)
}

fn store(drive: &Drive, sequence: u64, patch: Patch) -> Pinned {
    stage(drive, sequence, patch).unwrap();
    drive.commit(CHAIN, chunk(0), version(sequence));
    committed(drive)
}

fn committed(drive: &Drive) -> Pinned {
    drive.pin_committed(CHAIN, chunk(0)).unwrap().unwrap()
}

/// Puts another record in the place of the one at `offset`.
fn replace_record(pinned: &Pinned, offset: u32, byte: u8) {
    let address = pinned.record.extents_in(offset..offset + 1).next().unwrap().address;
    let file = File::options().write(true).open(pinned.engine.directory.path().join("data-0")).unwrap();
    file.write_all_at(sealed(byte, 0, 4096).bytes(), address).unwrap();
}

/// The offsets of the bad blocks, on which the drive and a client must agree.
fn bad_blocks(pinned: &Pinned) -> Vec<u32> {
    let is_bad = |&offset: &u32| {
        let reader = pinned.reader(offset..offset + 1).unwrap();
        let sent = Payload::verify(chunk(0), offset, reader.part().copied.to_vec().into(), &reader.checks());
        assert_eq!(sent.clone().ok(), pinned.read(offset..offset + 1).ok());
        sent.is_err()
    };
    (0..pinned.length()).step_by(BLOCK_BYTES as usize).filter(is_bad).collect()
}

#[test]
fn only_the_block_that_the_disk_has_lost_is_corrupt_whatever_was_written_around_it() {
    for kind in [CheckKind::Crc, CheckKind::Xxh3] {
        let cut = Patch { keep: LOST + 8192, offset: 0, length: 0 };
        let grow = Patch::overwrite(LENGTH + 2 * BLOCK_BYTES, 4096);
        for patch in
            [Patch::replace(LENGTH), Patch::overwrite(0, 4096), Patch::overwrite(LOST, 4096), cut, grow]
        {
            let directory = scratch();
            let mut drive = open_with(directory.path(), kind);
            store(&drive, 1, Patch::replace(LENGTH));
            drive.engine.checkpoint_beyond(0).unwrap();
            assert_eq!(bad_blocks(&store(&drive, 2, patch)), []);
            // Else recovery would take a small write from the log again.
            write(&drive, 1, 3, Patch::replace(LENGTH)).unwrap();
            replace_record(&committed(&drive), LOST + 4096, 9);
            for source in ["memory", "log", "index"] {
                assert_eq!(
                    bad_blocks(&committed(&drive)),
                    [LOST],
                    "{patch:?}, with the record from the {source}"
                );
                drop(drive);
                drive = open_with(directory.path(), kind);
            }
            assert!(matches!(stage(&drive, 4, Patch::overwrite(LOST, 4096)), Err(Error::Corrupt)));
        }
    }
}

#[test]
pub(super) fn a_staged_write_that_the_disk_has_lost_is_found_when_the_drive_is_opened() {
    for kind in [CheckKind::Crc, CheckKind::Xxh3] {
        let directory = scratch();
        let drive = open_with(directory.path(), kind);
        stage(&drive, 1, Patch::replace(LENGTH)).unwrap();
        replace_record(&drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap(), LOST, 9);
        drop(drive);
        assert_eq!(
            open_with(directory.path(), kind).verify_staged().unwrap(),
            [(CHAIN, chunk(0), version(1))]
        );
    }
}

#[test]
fn a_block_that_a_repair_has_left_in_place_is_good_only_once_its_own_bytes_are_back() {
    for kind in [CheckKind::Crc, CheckKind::Xxh3] {
        let directory = scratch();
        let drive = open_with(directory.path(), kind);
        let pinned = store(&drive, 1, Patch::replace(LENGTH));
        replace_record(&pinned, LOST, 9);
        let payload = Payload::checksummed(0, pinned.read_intact(0..LENGTH).0.into());
        let lost_blocks = vec![(LOST / BLOCK_BYTES, pinned.check(LOST / BLOCK_BYTES))];
        drive.repair_with_losses(&pinned, &PartialCopy { payload, lost_blocks }).unwrap();
        assert_eq!(bad_blocks(&committed(&drive)), [LOST]);
        replace_record(&committed(&drive), LOST, 1);
        assert_eq!(committed(&drive).read(0..LENGTH), Ok(sealed(1, 0, LENGTH)));
    }
}

#[test]
fn a_joiners_block_that_may_be_of_a_dropped_write_is_kept_and_never_served() {
    let directory = scratch();
    let drive = open_with(directory.path(), CheckKind::Crc);
    let place = |pinned: &Pinned| Vec::from_iter(pinned.record.extents_in(LOST..LOST + BLOCK_BYTES));
    let held = store(&drive, 2, Patch::replace(LENGTH));
    let wanted = catena_types::Check::Crc { crc: held.check(0).crc().unwrap(), half_hash: 0 };
    let mut bytes = sealed(1, 0, LENGTH).bytes().to_vec();
    wanted.fill_lost(&mut bytes[LOST as usize..][..BLOCK_BYTES as usize]);
    let lost_blocks = vec![(LOST / BLOCK_BYTES, wanted)];
    let copy = PartialCopy { payload: Payload::checksummed(0, bytes.into()), lost_blocks };
    let later = ChunkState {
        version: Version { chain: ChainVersion(2), sequence: 1 },
        overwrites: vec![catena_types::Overwrite { base: version(1), range: 0..1 }],
        ..state(0, LENGTH)
    };
    drive.install_with_losses(CHAIN, chunk(0), later, &copy).unwrap();
    assert_eq!(bad_blocks(&committed(&drive)), [LOST]);
    assert_eq!(place(&committed(&drive)), place(&held));
}

#[test]
fn the_first_releases_skip_the_hashes_and_their_records_allow_any_bytes() {
    let directory = scratch();
    let drive = open_with(directory.path(), CheckKind::Crc);
    let record = store(&drive, 1, Patch::replace(LENGTH)).record.clone();
    let bare = Record { half_hashes: Vec::new(), ..Record::clone(&record) };
    assert_eq!(postcard::take_from_bytes::<Record>(&encode_row(&record)).unwrap().0, bare);
    assert_eq!(*decode_row(&encode(&bare)).unwrap(), bare);
    assert!(!bare.check(chunk(0), 0).fails_half_hash(b"any bytes"));

    let (mut body, mut changes) = (Vec::new(), Vec::new());
    encode_change(&mut body, &((CHAIN, chunk(0)), Change::Stage(record.clone())));
    let mut rest = &body[..];
    while !rest.is_empty() {
        let change: (Key, Change);
        (change, rest) = postcard::take_from_bytes(rest).unwrap();
        match &change {
            (_, Change::Stage(staged)) => assert_eq!(**staged, bare),
            ((chain, _), other) => assert!(*chain != CHAIN && matches!(other, Change::ForgetChain)),
        }
        push_change(&mut changes, change);
    }
    assert!(matches!(&changes[..], [(_, Change::Stage(staged))] if *staged == record));
}
