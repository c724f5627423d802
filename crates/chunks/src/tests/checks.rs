//! The blocks' checks against the model, while a drive goes from CRCs to XXH3.

use std::os::unix::fs::FileExt;

use catena_types::BLOCK_BYTES;

use super::model::{Contents, Workload, follow};
use super::*;
use crate::{Error, PartialCopy, Pinned};

fn committed(drive: &Drive, workload: &Workload) -> Vec<Pinned> {
    let keys = workload.now().committed.keys().filter(|key| !workload.now().staged.contains_key(key));
    let pins = keys.map(|&(chain, chunk)| drive.pin_committed(chain, chunk).unwrap().unwrap());
    pins.filter(|pinned| pinned.length() > 0).collect()
}

fn first_chunk(drive: &Drive) -> Pinned {
    drive.pin_committed(CHAIN, chunk(0)).unwrap().unwrap()
}

#[test]
pub(super) fn chunks_have_crcs_until_the_level_is_recorded_and_the_scrub_then_converts_them() {
    for seed in 0..8 {
        let (directory, mut workload) = (scratch(), Workload::new(seed, 6));
        for kind in [CheckKind::Crc, CheckKind::Xxh3, CheckKind::Xxh3] {
            let drive = Drive::open(directory.path(), CLUSTER, Options::default()).unwrap();
            assert_eq!(&Contents::of(&drive).unwrap(), workload.now(), "seed {seed}");
            drive.record_format_level(level_with(kind)).unwrap();
            (0..40).for_each(|_| workload.step(&drive).unwrap());
            committed(&drive, &workload).iter().for_each(|pinned| pinned.scrub().unwrap());
            for pinned in committed(&drive, &workload) {
                assert_eq!(pinned.check(0).kind(), kind, "seed {seed}");
                assert!(
                    follow(&pinned, 0..u32::MAX).unwrap().bytes()
                        == &workload.now().committed[&pinned.key].bytes
                );
            }
        }
    }
}

#[test]
fn the_scrub_gives_no_new_check_to_a_corrupt_block() {
    let directory = scratch();
    let drive = open_with(directory.path(), CheckKind::Crc);
    write(&drive, 0, 1, Patch::replace(2 * BLOCK_BYTES)).unwrap();
    let file = std::fs::File::options().write(true).open(directory.path().join("data-0")).unwrap();
    file.write_all_at(b"damage", first_chunk(&drive).record.extents[0].address).unwrap();
    drive.record_format_level(FormatLevel::NEWEST).unwrap();
    assert_eq!(first_chunk(&drive).scrub(), Err(Error::Corrupt));
    assert_eq!(follow(&first_chunk(&drive), 0..1), None);
}

#[test]
pub(super) fn a_record_in_another_chunks_place_gives_no_bytes() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    write(&drive, 0, 1, Patch::replace(100)).unwrap();
    let misplaced = crate::record::Change::Replace(Some(first_chunk(&drive).record.clone()));
    drive.engine.lock_chunk((CHAIN, chunk(1)), |_| true).unwrap().unwrap().change_lazily(misplaced);
    assert_eq!(follow(&drive.pin_committed(CHAIN, chunk(1)).unwrap().unwrap(), 0..100), None);
}

#[test]
fn a_copy_with_lost_blocks_costs_no_good_block_whatever_kinds_of_check_meet() {
    use CheckKind::{Crc, Xxh3};
    let (length, block) = (3 * BLOCK_BYTES, BLOCK_BYTES as usize);
    for (held, now) in [(Crc, Crc), (Crc, Xxh3), (Xxh3, Xxh3)] {
        for sent in [Crc, Xxh3] {
            let directory = scratch();
            let drive = open_with(directory.path(), held);
            write(&drive, 0, 1, Patch::replace(length)).unwrap();
            drive.record_format_level(level_with(now)).unwrap();
            let (old, new) = (payload(1, 0, length), payload(2, 0, length));
            let bytes = [&new.bytes()[..block], &vec![0; 2 * block]].concat();
            let lost_blocks = vec![(1, old.check(sent, 1).unwrap()), (2, new.check(sent, 2).unwrap())];
            let copy = PartialCopy { payload: Payload::checksummed(0, bytes.into()), lost_blocks };
            let overwrites = vec![catena_types::Overwrite { base: version(1), range: 0..BLOCK_BYTES }];
            drive
                .install_with_losses(CHAIN, chunk(0), ChunkState { overwrites, ..state(2, length) }, &copy)
                .unwrap();
            let (found, lost) = first_chunk(&drive).read_intact(0..length);
            assert!(found[block..2 * block] == old.bytes()[block..2 * block], "{held:?} {now:?} {sent:?}");
            assert_eq!(lost, Vec::from_iter(std::iter::once(2 * block..3 * block)));
            assert!(now == Xxh3 || first_chunk(&drive).check(0).kind() == Crc);
        }
    }
}
