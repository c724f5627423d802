//! Drives and links that slow down, stall and recover.

use catena_types::heartbeat::Segments;
use catena_wire::manager::TargetState;

use super::cluster::{Cluster, State};
use super::{ms, seconds};

fn writing(mut cluster: Cluster) -> Cluster {
    cluster.nodes.iter_mut().for_each(|node| node.is_writing = true);
    cluster.run(seconds(1));
    cluster
}

fn rest(cluster: &mut Cluster) {
    cluster.nodes.iter_mut().for_each(|node| node.is_writing = false);
}

fn avoided(cluster: &Cluster) -> usize {
    cluster.planner.table(0).avoid.len()
}

#[test]
fn stragglers_are_avoided_at_once_and_demoted_within_the_budget() {
    let mut cluster = writing(Cluster::with(12, 1, Default::default()));
    let before = cluster.chains();
    cluster.nodes[3].mibps[0] = 10;
    cluster.until(ms(600), |cluster| avoided(cluster) == 1);
    assert_eq!(cluster.chains(), before);
    cluster.until(seconds(4), |cluster| cluster.memberships(3) == 0);
    let straggler = cluster.drives(3).remove(0);
    assert_eq!(straggler.state, TargetState::Slow);
    assert!(straggler.reason.unwrap().starts_with("it moves 10.0 MiB/s, where its peers move 100.0 MiB/s"));

    cluster.nodes[4].mibps[0] = 10;
    cluster.run(seconds(10));
    assert!(cluster.drives(4).remove(0).reason.unwrap().contains("no new chunks"));
    assert!(cluster.memberships(4) > 0 && cluster.all_take_writes());
}

#[test]
fn a_demoted_drive_returns_when_it_has_recovered_and_not_before_and_later_each_time() {
    let mut cluster = writing(Cluster::of(6));
    let mut absences = Vec::new();
    for _ in 0..2 {
        cluster.nodes[3].mibps[0] = 10;
        cluster = writing(cluster);
        rest(&mut cluster);
        cluster.run(seconds(4));
        for _ in 0..40 {
            cluster.run(seconds(1));
            assert_eq!(cluster.drives(3)[0].chains, 0);
        }
        cluster.nodes[3].mibps[0] = 100;
        let recovered = cluster.now;
        cluster.until(seconds(15), |cluster| cluster.drives(3)[0].state == TargetState::Up);
        absences.push(cluster.now - recovered);
        cluster.until(seconds(60), |cluster| cluster.drives(3)[0].chains >= 24);
    }
    assert!(absences[1] > absences[0] + seconds(1), "{absences:?}");
}

#[test]
fn a_briefly_slow_drive_is_avoided_and_then_cleared() {
    let mut cluster = writing(Cluster::of(6));
    let before = cluster.chains();
    cluster.nodes[3].mibps[1] = 0;
    cluster.run(ms(1500));
    assert_eq!(avoided(&cluster), 1);
    cluster.nodes[3].mibps[1] = 100;
    cluster.until(seconds(2), |cluster| avoided(cluster) == 0);
    cluster.run(seconds(5));
    assert_eq!(cluster.chains(), before);
}

#[test]
fn a_drive_that_stalls_every_writer_is_compared_with_how_its_peers_last_did() {
    let mut cluster = writing(Cluster::of(6));
    rest(&mut cluster);
    (cluster.nodes[3].is_writing, cluster.nodes[3].mibps[1]) = (true, 0);
    cluster.until(seconds(5), |cluster| cluster.drives(3)[1].chains == 0);
    assert!(cluster.drives(3).remove(1).reason.unwrap().contains("moved nothing"));
    assert_eq!(cluster.drives(3)[0].chains, 32);
}

#[test]
fn a_straggler_stays_where_it_is_the_second_copy() {
    let mut cluster = writing(Cluster::with(6, 1, Default::default()));
    cluster.set([0], State::Killed);
    cluster.nodes[3].mibps[0] = 10;
    cluster.until(seconds(5), |cluster| cluster.drives(3)[0].state == TargetState::Slow);
    cluster.run(seconds(1));
    assert!(cluster.memberships(3) > 0 && cluster.chains().iter().all(|chain| chain.members.len() >= 2));
    assert!(cluster.planner.table(0).avoid.contains(&cluster.drives(3)[0].id));
}

#[test]
fn nothing_is_demoted_when_all_slow_down_even_if_only_one_is_writing() {
    for writers in [6, 1] {
        let mut cluster = writing(Cluster::of(6));
        let before = cluster.chains();
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            (node.mibps, node.is_writing) = ([5; 4], index < writers);
        }
        cluster.run(seconds(20));
        assert_eq!(cluster.chains(), before);
    }
}

#[test]
fn a_server_that_is_starved_of_processor_time_keeps_its_chains() {
    let mut cluster = writing(Cluster::of(6));
    let before = cluster.chains();
    (cluster.nodes[3].mibps, cluster.nodes[3].is_starved) = ([10; 4], true);
    cluster.run(seconds(20));
    assert_eq!(cluster.chains(), before);
    cluster.nodes[3].is_starved = false;
    cluster.until(seconds(5), |cluster| cluster.chains() != before);
}

#[test]
fn a_demoted_drive_is_replaced_without_the_wait_for_a_dead_one() {
    let mut cluster = writing(Cluster::with(6, 1, Default::default()));
    cluster.nodes[3].mibps[0] = 10;
    cluster.until(seconds(4), |cluster| cluster.memberships(3) == 0);
    cluster.until_replicated(seconds(10));
    assert_eq!(cluster.memberships(3), 0);
}

#[test]
fn a_hung_drive_leaves_a_chain_of_two_if_there_is_somewhere_to_rebuild() {
    for (servers, has_room) in [(6, true), (3, false)] {
        let mut cluster = writing(Cluster::with(servers, 1, Default::default()));
        cluster.set([0], State::Killed);
        cluster.run(seconds(4));
        cluster.nodes[1].mibps[0] = 0;
        cluster.run(seconds(4));
        assert!(cluster.all_take_writes());
        assert_eq!(cluster.memberships(1) == 0, has_room);
        assert!(cluster.status().warnings[0].contains("drive 0 of storage-1"));
        assert_eq!(cluster.nodes[1].discarded.len(), 0);
    }
}

#[test]
fn drives_that_hang_for_long_leave_their_chains_however_many_they_are() {
    let mut cluster = writing(Cluster::with(8, 1, Default::default()));
    (0..3).for_each(|index| (cluster.nodes[index].mibps[0], cluster.nodes[index].is_hung) = (0, true));
    let is_left_only_alone = |cluster: &mut Cluster| {
        let mut chains = cluster.chains().into_iter().map(|chain| cluster.members(chain.id));
        chains.all(|members| members.iter().all(|&it| it >= 3) || members.iter().all(|&it| it < 3))
    };
    cluster.until(seconds(15), is_left_only_alone);
}

#[test]
fn a_hung_replacement_drive_makes_way_for_spares() {
    let mut cluster = Cluster::with(6, 1, Default::default());
    cluster.nodes[0].mibps[0] = 0;
    cluster.restart_with_empty_drives(0);
    cluster.run(seconds(1));
    cluster.until_replicated(seconds(10));
    assert_eq!(cluster.memberships(0), 0);
}

#[test]
fn a_server_on_a_bad_link_leaves_once_is_replaced_and_returns_only_when_the_link_is_good() {
    let mut cluster = Cluster::with(6, 2, Default::default());
    (cluster.nodes[3].link_mibps, cluster.nodes[3].heartbeat.delay) = (1, ms(200));
    cluster.until(seconds(1), |cluster| cluster.planner.table(0).slow.len() == 2);
    cluster.until(seconds(3), |cluster| cluster.memberships(3) == 0);
    assert!(cluster.status().warnings[0].contains("link of storage-3"));
    // With no traffic on the link, its heartbeats are quick again.
    cluster.nodes[3].heartbeat.delay = ms(1);
    cluster.until_replicated(seconds(15));
    cluster.run(seconds(60));
    assert!(cluster.memberships(3) == 0 && cluster.chains().iter().all(|chain| chain.joiner.is_none()));
    // Nor does it return when the other links are so full that probes over them are just as slow.
    cluster.nodes.iter_mut().for_each(|node| node.link_mibps = 1);
    cluster.run(seconds(60));
    assert_eq!(cluster.memberships(3), 0);
    cluster.nodes.iter_mut().for_each(|node| node.link_mibps = 100);
    cluster.until(seconds(20), |cluster| cluster.memberships(3) > 0);
}

#[test]
fn a_link_that_is_full_or_as_slow_as_all_the_others_keeps_its_chains() {
    for (slow_links, traffic_mibps) in [(3..4, 90), (0..6, 0)] {
        let mut cluster = Cluster::of(6);
        let before = cluster.chains();
        cluster.nodes[3].heartbeat.delay = ms(200);
        for node in &mut cluster.nodes[slow_links] {
            (node.link_mibps, node.traffic_mibps) = (1, traffic_mibps);
        }
        cluster.run(seconds(20));
        assert_eq!(cluster.chains(), before);
    }
}

#[test]
fn links_that_stall_for_long_beside_free_ones_leave_their_chains_however_many_they_are() {
    let mut cluster = Cluster::with(12, 1, Default::default());
    for node in &mut cluster.nodes[..5] {
        (node.link_mibps, node.heartbeat.delay) = (1, ms(200));
    }
    let gone = |cluster: &Cluster| (0..5).filter(|&index| cluster.memberships(index) == 0).count();
    cluster.run(seconds(9));
    assert!(gone(&cluster) <= 2);
    cluster.until(seconds(30), |cluster| gone(cluster) == 5);
    cluster.until_replicated(seconds(30));
}

#[test]
fn many_slow_links_keep_their_chains_if_the_others_are_saturated_too() {
    let mut cluster = Cluster::with(12, 1, Default::default());
    cluster.nodes.iter_mut().for_each(|node| node.link_mibps = 8);
    for node in &mut cluster.nodes[..5] {
        (node.link_mibps, node.heartbeat.delay) = (1, ms(200));
    }
    cluster.run(seconds(60));
    assert!((0..5).filter(|&index| cluster.memberships(index) == 0).count() <= 2);
}

/// Every link is saturated, and each server reports that it sends `percent(from, to)` of its segments again.
fn saturate(cluster: &mut Cluster, percent: impl Fn(usize, usize) -> u32) {
    let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.heartbeat.address).enumerate());
    for (from, node) in cluster.nodes.iter_mut().enumerate() {
        (node.link_mibps, node.traffic_mibps) = (1, if from == 3 { 10 } else { 20 });
        let segments = |&(to, address)| (address, Segments { sent: 100, resent: percent(from, to) });
        node.heartbeat.network.segments = addresses.iter().map(segments).collect();
    }
}

fn chains_with_all_of(cluster: &Cluster, nodes: &[usize]) -> usize {
    let has_all = |members: Vec<usize>| nodes.iter().all(|node| members.contains(node));
    cluster.chains().iter().filter(|chain| has_all(cluster.members(chain.id))).count()
}

#[test]
fn a_link_or_path_that_drops_packets_is_found_although_saturated_ones_drop_many_too() {
    for ends in [&[3][..], &[3, 4]] {
        let mut cluster = Cluster::of(8);
        // It loses 30% of what congestion leaves.
        saturate(
            &mut cluster,
            |from, to| if ends.iter().all(|end| [from, to].contains(end)) { 44 } else { 20 },
        );
        cluster.until(seconds(30), |cluster| chains_with_all_of(cluster, ends) == 0);
    }
}

#[test]
fn a_saturated_link_keeps_its_chains_if_it_loses_a_little_more_than_its_peers_or_not_for_long() {
    let mut cluster = Cluster::of(8);
    let before = cluster.chains();
    for (percent, span) in [(34, 30), (55, 7), (20, 1), (55, 7)] {
        saturate(&mut cluster, |from, to| if [from, to].contains(&3) { percent } else { 20 });
        cluster.run(seconds(span));
    }
    assert_eq!(cluster.chains(), before);
}

// Known issue: some-partial-faults-stall-without-limit
#[test]
#[should_panic(expected = "still waiting")]
fn a_link_that_drops_a_sixth_of_its_packets_among_saturated_ones_is_found() {
    let mut cluster = Cluster::of(8);
    saturate(&mut cluster, |from, to| if [from, to].contains(&3) { 33 } else { 20 });
    cluster.until(seconds(60), |cluster| cluster.memberships(3) == 0);
}
