//! The free space, its division among the volumes, and what repair leaves of it.

use std::panic::catch_unwind;

use catena_types::heartbeat::{FileSystem, TargetReport, low_space_bytes};
use catena_types::sabotage::Bug;
use catena_wire::manager::Response;
use catena_wire::room::RoomClaim;

use super::cluster::{Cluster, State};
use super::{ms, seconds};
use crate::planner::Settings;
use crate::planner::placement::mix;

const GIB: u64 = 1 << 30;

fn drives(cluster: &mut Cluster) -> impl Iterator<Item = &mut TargetReport> {
    cluster.nodes.iter_mut().flat_map(|node| &mut node.heartbeat.targets)
}

fn free_gib(cluster: &mut Cluster) -> u64 {
    cluster.run(ms(300));
    cluster.status().space.free_bytes / GIB
}

fn has_condition(cluster: &mut Cluster, name: &str) -> bool {
    cluster.run(ms(300));
    cluster.status().conditions().iter().any(|condition| condition.name == name)
}

#[test]
fn a_large_drive_adds_nothing_to_chains_whose_other_drives_are_full() {
    let mut cluster = Cluster::with(3, 1, Settings::default());
    drives(&mut cluster).skip(1).for_each(|drive| drive.free_bytes = 8 * GIB);
    assert_eq!(free_gib(&mut cluster), 6);
    assert!(has_condition(&mut cluster, "nearly_full"));
    drives(&mut cluster).last().unwrap().free_bytes = GIB;
    assert!(has_condition(&mut cluster, "full"));
}

#[test]
fn one_full_drive_among_many_takes_only_its_own_share() {
    let mut cluster = Cluster::of(12);
    let before = free_gib(&mut cluster);
    assert!((3950..4096).contains(&before), "{before}");
    drives(&mut cluster).last().unwrap().free_bytes = 0;
    assert!((before * 90 / 100..before * 97 / 100).contains(&free_gib(&mut cluster)));
}

#[test]
fn drives_in_one_file_system_share_its_free_space() {
    let mut cluster = Cluster::of(6);
    for (available_bytes, free) in [(31 * GIB, 9), (GIB / 2, 0)] {
        for drive in drives(&mut cluster) {
            drive.free_bytes = available_bytes;
            drive.file_system = Some(FileSystem { id: 1, available_bytes, wanted_bytes: 512 * GIB });
        }
        assert!(free_gib(&mut cluster).abs_diff(free) <= 2);
    }
    assert!(has_condition(&mut cluster, "full"));
}

#[test]
fn an_outage_does_not_make_the_cluster_full() {
    let mut cluster = Cluster::of(3);
    let before = free_gib(&mut cluster);
    cluster.set(0..3, State::Killed);
    cluster.run(seconds(30));
    assert!(free_gib(&mut cluster) >= before);
    assert_eq!(cluster.planner.claim_room(RoomClaim::default(), cluster.now), Response::NotYet);
}

/// Leaders promise all that they may, give some back, and miss some answers.
#[test]
fn volumes_never_promise_more_together_than_there_is() {
    let mut cluster = Cluster::of(3);
    let for_all = cluster.planner.survey.free_bytes / 3;
    let mut claims = [0, 1, 2, 3, 4].map(|volume| RoomClaim { volume, ..RoomClaim::default() });
    let mut most = 0;
    for random in (0..5000).map(|step| mix(7, step)) {
        let claim = &mut claims[random as usize % 5];
        match random / 5 % 16 {
            0 => claim.promised_bytes /= 2,
            1..6 => claim.promised_bytes = claim.promised_bytes.max(claim.limit_bytes),
            event => match cluster.planner.claim_room(*claim, cluster.now) {
                Response::Room(room) if event > 8 => claim.limit_bytes = room.limit_bytes,
                _ => {}
            },
        }
        most = claims.iter().map(|claim| claim.promised_bytes).sum::<u64>().max(most);
    }
    assert!((for_all / 10 * 9..=for_all).contains(&most), "{most} of {for_all} bytes were promised");
}

#[test]
fn a_wish_takes_room_from_other_volumes_only_if_it_fits_and_until_its_volume_is_forgotten() {
    let mut cluster = Cluster::of(3);
    let wished_bytes = cluster.planner.survey.free_bytes / 5 * 3;
    let available = |cluster: &mut Cluster, volume, wished_bytes| {
        let claim = RoomClaim { volume, wished_bytes, ..RoomClaim::default() };
        let Response::Room(room) = cluster.planner.claim_room(claim, cluster.now) else { panic!("no room") };
        room.available_bytes
    };
    let all = available(&mut cluster, 1, wished_bytes);
    assert_eq!(available(&mut cluster, 2, wished_bytes), all - wished_bytes);
    assert_eq!(available(&mut cluster, 3, 0), all - wished_bytes);
    cluster.run(seconds(31));
    assert!(available(&mut cluster, 3, 0) > all / 10 * 9);
}

#[test]
fn no_write_is_told_to_wait_for_withheld_room_that_it_could_not_have() {
    let mut cluster = Cluster::of(3);
    let preallocated_bytes = cluster.planner.survey.free_bytes;
    cluster
        .planner
        .claim_room(RoomClaim { volume: 1, preallocated_bytes, ..RoomClaim::default() }, cluster.now);
    let claim = RoomClaim { has_unknown_promises: true, ..RoomClaim::default() };
    let Response::Room(room) = cluster.planner.claim_room(claim, cluster.now) else { panic!("no room") };
    assert_eq!((room.available_bytes, room.withheld_bytes), (0, 0));
}

#[test]
fn the_margin_leaves_out_what_another_volume_has_preallocated_or_promised() {
    let mut cluster = Cluster::of(3);
    let free = cluster.planner.survey.free_bytes;
    for (preallocated_bytes, promised_bytes) in [(free, 0), (0, free)] {
        let claim = RoomClaim { volume: 1, preallocated_bytes, promised_bytes, ..RoomClaim::default() };
        cluster.planner.claim_room(claim, cluster.now);
        let answer = cluster.planner.claim_room(RoomClaim::default(), cluster.now);
        assert!(matches!(answer, Response::Room(room) if room.margin_bytes == room.contested_margin_bytes));
    }
}

/// Five servers have drives that are 90% full, and one stays down.
#[test]
fn repair_leaves_room_for_checkpoints() {
    let mut cluster = Cluster::with(5, 1, Settings { rebuild_after: seconds(5), ..Settings::default() });
    cluster.chain_bytes = 10 * GIB;
    let at_first = Vec::from_iter(cluster.nodes.iter().map(|node| node.copies_on(0)));
    let mut least = u64::MAX;
    for step in 0..1200 {
        for (node, at_first) in cluster.nodes.iter_mut().zip(&at_first) {
            let free_bytes = (at_first + 10).saturating_sub(node.copies_on(0)) * 10 * GIB;
            node.heartbeat.targets[0].free_bytes = free_bytes;
            least = least.min(free_bytes);
        }
        cluster.set((step == 50).then_some(0), State::Killed);
        cluster.run(ms(50));
    }
    assert!((low_space_bytes(1 << 40)..60 * GIB).contains(&least), "a drive had {} GiB left", least / GIB);
    assert!(cluster.status().chains.degraded > 0 && free_gib(&mut cluster) > 30);
    assert!(cluster.status().warnings.iter().any(|warning| warning.contains("wait for room")));
    drives(&mut cluster).for_each(|drive| drive.free_bytes = 500 * GIB);
    cluster.until_replicated(seconds(60));
}

#[test]
fn a_chain_with_one_copy_may_take_the_reserve() {
    let mut cluster = Cluster::with(5, 1, Settings { rebuild_after: seconds(5), ..Settings::default() });
    cluster.chain_bytes = GIB;
    drives(&mut cluster).for_each(|drive| drive.free_bytes = 10 * GIB);
    cluster.run(seconds(2));
    cluster.set(0..2, State::Killed);
    cluster.run(seconds(60));
    assert!(cluster.all_take_writes());
    assert!(cluster.status().chains.degraded > 0);
}

#[test]
fn a_chain_that_withholds_reads_is_unavailable() {
    let mut cluster = Cluster::of(3);
    cluster.set(0..3, State::Killed);
    cluster.run(seconds(10));
    drives(&mut cluster).for_each(|drive| drive.continuity_token += 1);
    cluster.restart(0);
    cluster.run(seconds(20));
    let status = cluster.status();
    assert!(!status.unproven.is_empty());
    assert_eq!((status.chains.read_only, status.chains.unavailable), (0, status.chains.total));
    assert_eq!(status.conditions()[0].name, "chains_unavailable");
}

#[test]
#[cfg(debug_assertions)]
fn planted_bugs_are_caught() {
    let cases: [(Bug, fn()); 4] = [
        (Bug::FreeSpaceSummed, a_large_drive_adds_nothing_to_chains_whose_other_drives_are_full),
        (Bug::RoomOfferedTwice, volumes_never_promise_more_together_than_there_is),
        (Bug::RepairTakesReserve, repair_leaves_room_for_checkpoints),
        (Bug::OutageUnderstated, a_chain_that_withholds_reads_is_unavailable),
    ];
    for (bug, test) in cases {
        bug.plant();
        assert!(catch_unwind(test).is_err(), "{bug:?} goes unnoticed");
    }
}
