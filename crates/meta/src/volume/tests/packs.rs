//! A volume whose log has packs: its limits, the pace of its rewrites, and its sweep.

use super::*;
use crate::log::Extent;
use crate::tree::Change;
use crate::volume::Packing;

#[test]
fn a_volume_that_has_outgrown_its_store_removes_files_but_rewrites_nothing_while_no_pack_can_be_made() {
    let mut rig = Rig::with(Settings { store_bytes: 5000, log_tail_bytes: 100, ..Settings::default() });
    let try_create =
        |rig: &mut Rig, number: u32| rig.call(A, create(ROOT, &number.to_string(), new_inode(Kind::File)));
    let refused = (0..100).find(|&number| try_create(&mut rig, number) == Err(Error::VolumeFull)).unwrap();
    rig.volume.record_packing(Packing::Working, Extent::default());
    (refused..100).for_each(|number| drop(try_create(&mut rig, number).unwrap()));

    rig.volume.record_packing(Packing::Stuck, Extent::default());
    let needed_from = rig.store.load().needed_from();
    (0..50).for_each(|number| drop(rig.call(A, unlink(&number.to_string())).unwrap()));
    assert_eq!(rig.store.load().needed_from(), needed_from);

    for number in 50..100 {
        rig.volume.record_packing(Packing::Working, rig.volume.log.progress().end);
        rig.call(A, unlink(&number.to_string())).unwrap();
    }
    assert!(rig.store.load().needed_from() > needed_from);
}

#[test]
fn the_sweep_takes_only_the_copies_that_this_leader_knows_to_be_unused() {
    let mut rig = Rig::new();
    let is_garbage = |rig: &Rig, generation| {
        rig.volume.is_garbage(
            ChainId(0),
            catena_types::ChunkId { inode: VolumeId(0).log_inode(), generation, index: 0 },
        )
    };
    assert!(!is_garbage(&rig, 1), "the records have not been read");
    rig.volume.inherit_pack_copies([(2, 100)].into());
    let own = rig.volume.reserve_pack_copies(&[ChainId(0)], 100).unwrap()[0].generation;
    assert_eq!([1, 2, own, own + 1].map(|it| is_garbage(&rig, it)), [true, false, false, false]);
    rig.volume.change(Change::SparedBelow(3));
    assert!(!is_garbage(&rig, 1), "a restore is unfinished");
}
