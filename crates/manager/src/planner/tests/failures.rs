//! Servers, drives, links and managers that fail.

use catena_types::heartbeat::{Lineage, Note};
use catena_types::{ChainId, ChainVersion};
use catena_wire::manager::{Admin, TargetState};

use super::cluster::{Cluster, State};
use super::{ms, seconds};
use crate::planner::Settings;

const CHAIN: ChainId = ChainId(0);

fn versions(cluster: &Cluster) -> Vec<ChainVersion> {
    cluster.chains().iter().map(|chain| chain.version).collect()
}

#[test]
fn a_server_that_dies_freezes_or_hears_nothing_stalls_writes_for_under_three_seconds() {
    for state in [State::Killed, State::Paused, State::Deaf] {
        let mut cluster = Cluster::of(6);
        cluster.set([2], state);
        let stall = cluster.until(ms(2500), |cluster| cluster.all_take_writes());
        assert!(stall >= seconds(2), "{state:?} was evicted after {stall:?}");
        assert_eq!(cluster.memberships(2), 0);

        cluster.set([2], State::Running);
        cluster.until_replicated(seconds(2));
    }
}

#[test]
fn a_server_that_returns_while_its_eviction_is_being_committed_gets_no_lease_for_it() {
    let mut cluster = Cluster::of(6);
    cluster.set([2], State::Paused);
    cluster.run(ms(1900));
    cluster.commit_time = seconds(3);
    cluster.until(seconds(5), |cluster| cluster.is_committing());
    cluster.set([2], State::Running);
    cluster.run(seconds(1));
    assert!((0..6).all(|index| cluster.holds_lease(index)), "heartbeats wait for no commit");
    cluster.until(seconds(3), |cluster| cluster.memberships(2) == 0);
}

#[test]
fn a_live_member_leaves_within_two_heartbeats_by_handing_its_lease_back() {
    let mut cluster = Cluster::of(6);
    let members = cluster.members(CHAIN);
    cluster.note(members[1], CHAIN, Note::Broken);
    cluster.until(ms(350), |cluster| cluster.members(CHAIN) == [members[0], members[2]]);
    cluster.until_replicated(seconds(1));
    assert_eq!(cluster.members(CHAIN), [members[0], members[2], members[1]]);
}

#[test]
fn a_broken_member_never_outlives_a_dead_one() {
    let mut cluster = Cluster::of(3);
    let members = cluster.members(CHAIN);
    cluster.set([members[0], members[1]], State::Killed);
    cluster.note(members[2], CHAIN, Note::Broken);
    cluster.run(seconds(10));
    assert_eq!(cluster.members(CHAIN), members[..2]);
}

#[test]
fn a_failover_changes_no_chain_and_lets_no_lease_expire() {
    let mut cluster = Cluster::of(6);
    let before = versions(&cluster);
    cluster.manager_paused = true;
    cluster.run(seconds(1));
    cluster.manager_paused = false;
    cluster.fail_over(true);
    for _ in 0..500 {
        cluster.run(ms(10));
        assert!(cluster.all_take_writes());
    }
    assert_eq!(versions(&cluster), before);
}

#[test]
fn a_new_leader_waits_out_its_predecessors_leases() {
    let mut cluster = Cluster::of(6);
    cluster.set([2], State::Paused);
    cluster.fail_over(true);
    assert!(cluster.until(seconds(3), |cluster| cluster.memberships(2) == 0) >= ms(2100));
}

#[test]
fn a_server_learns_of_an_eviction_that_an_earlier_leader_made() {
    let mut cluster = Cluster::of(6);
    cluster.set([2], State::Paused);
    cluster.run(seconds(30));
    cluster.fail_over(true);
    cluster.set([2], State::Running);
    cluster.until(seconds(1), |cluster| cluster.holds_lease(2));
}

#[test]
fn a_manager_that_was_paused_or_partitioned_evicts_nobody() {
    let mut cluster = Cluster::of(6);
    let before = versions(&cluster);
    cluster.manager_paused = true;
    cluster.run(seconds(60));
    cluster.set(0..2, State::Paused);
    cluster.manager_paused = false;
    cluster.run(ms(800));
    cluster.set(0..2, State::Running);
    cluster.run(seconds(1));

    for outage in [seconds(3), seconds(60)] {
        cluster.set(0..6, State::Paused);
        cluster.run(outage);
        for index in 0..6 {
            cluster.set([index], State::Running);
            cluster.run(ms(200));
        }
        cluster.run(seconds(3));
    }
    assert_eq!(versions(&cluster), before);
    assert!(cluster.all_take_writes());
}

#[test]
fn a_manager_that_heard_no_server_gives_all_of_them_time_to_reconnect() {
    let mut cluster = Cluster::of(6);
    let before = versions(&cluster);
    cluster.set(0..6, State::Paused);
    cluster.run(seconds(60));
    assert!(cluster.status().warnings[0].contains("hears no storage server"));
    cluster.set(0..2, State::Running);
    cluster.run(seconds(3));
    cluster.set(2..6, State::Running);
    cluster.run(seconds(3));
    assert_eq!(versions(&cluster), before);
}

#[test]
fn most_of_a_small_cluster_can_really_die() {
    let mut cluster = Cluster::of(6);
    let before = versions(&cluster);
    cluster.set(0..4, State::Killed);
    cluster.run(seconds(4));
    assert_eq!((versions(&cluster), cluster.status().warnings.len()), (before, 1));

    let has_survivor = |id: &ChainId| cluster.members(*id).iter().any(|&index| index >= 4);
    let saved: Vec<ChainId> = cluster.chains().iter().map(|chain| chain.id).filter(has_survivor).collect();
    cluster.until(seconds(3), |cluster| saved.iter().all(|&id| cluster.takes_writes(id)));
    assert_eq!(cluster.status().unavailable.len(), cluster.chains().len() - saved.len());
}

#[test]
fn a_failed_drive_takes_out_only_its_own_target_and_is_rebuilt_at_once() {
    let mut cluster = Cluster::of(6);
    let other_chains = cluster.drives(2)[1].chains;
    cluster.nodes[2].heartbeat.targets[0].failure = Some("fsync failed".into());
    cluster.until(ms(400), |cluster| cluster.drives(2)[0].chains == 0);
    cluster.until_replicated(seconds(2));
    let drives = cluster.drives(2);
    assert_eq!((drives[0].state, drives[0].reason.as_deref()), (TargetState::Failed, Some("fsync failed")));
    assert!(drives[1].chains >= other_chains);
}

#[test]
fn a_partition_between_two_neighbours_costs_one_of_them_the_chains_that_they_share() {
    let mut cluster = Cluster::of(6);
    let before: Vec<usize> = (0..6).map(|index| cluster.memberships(index)).collect();
    cluster.cuts = vec![(1, 2)];
    cluster.until(ms(1500), |cluster| cluster.all_take_writes());
    let losers: Vec<usize> = (0..6).filter(|&index| cluster.memberships(index) < before[index]).collect();
    assert!(losers == [1] || losers == [2], "{losers:?}");
    assert_eq!(cluster.drives(losers[0])[0].state, TargetState::Partitioned);

    let mut stalls = 0;
    for _ in 0..600 {
        cluster.run(ms(100));
        stalls += u32::from(cluster.until(seconds(3), |cluster| cluster.all_take_writes()) > ms(500));
    }
    assert!(stalls <= 3, "it came back {stalls} times in a minute");
    cluster.cuts.clear();
    cluster.until_replicated(seconds(70));
}

#[test]
fn on_a_full_link_a_long_silence_evicts_nobody_and_a_real_partition_does_within_three_seconds() {
    for slow in [1, 2] {
        let mut cluster = Cluster::of(6);
        let before = versions(&cluster);
        cluster.nodes[slow].heartbeat.delay = ms(250);
        // Clients' traffic leaves nothing for a probe.
        (cluster.nodes[slow].link_mibps, cluster.nodes[slow].traffic_mibps) = (0, 100);
        let chain =
            cluster.chains().into_iter().find(|chain| cluster.members(chain.id)[..2] == [1, 2]).unwrap();
        cluster.note(1, chain.id, Note::Silent(chain.members[1].target));
        cluster.run(seconds(30));
        assert_eq!(versions(&cluster), before);
        cluster.cuts = vec![(1, 2)];
        cluster.until(seconds(3), |cluster| cluster.all_take_writes());
    }
}

#[test]
fn a_server_partitioned_from_all_others_evicts_only_itself() {
    for only_accuses in [false, true] {
        let mut cluster = Cluster::of(6);
        let before: Vec<usize> = (0..6).map(|index| cluster.memberships(index)).collect();
        if only_accuses {
            for chain in cluster.chains() {
                if cluster.members(chain.id)[0] == 5 {
                    cluster.note(5, chain.id, Note::Silent(chain.members[1].target));
                }
            }
        } else {
            cluster.cuts = (0..5).map(|other| (other, 5)).collect();
        }
        cluster.run(seconds(2));
        assert!(cluster.all_take_writes());
        assert_eq!(cluster.memberships(5), 0);
        assert!((0..5).all(|index| cluster.memberships(index) == before[index]));
    }
}

#[test]
fn a_silence_report_about_a_neighbour_that_was_only_paused_evicts_nobody() {
    let mut cluster = Cluster::of(6);
    let before = versions(&cluster);
    for pause in [ms(800), ms(1400)] {
        cluster.set([2], State::Paused);
        cluster.run(ms(500));
        cluster.cuts = vec![(1, 2), (3, 2)];
        cluster.run(pause - ms(500));
        cluster.set([2], State::Running);
        cluster.run(ms(200));
        cluster.cuts.clear();
        cluster.run(seconds(3));
    }
    assert_eq!(versions(&cluster), before);
}

#[test]
fn any_mixture_of_faults_keeps_the_lease_invariant_and_ends_fully_replicated() {
    for seed in 0..40_u64 {
        let mut state = seed;
        let mut draw = |below: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) % below
        };
        let settings = crate::planner::Settings {
            rebuild_after: seconds(4),
            chains_per_target: 6,
            ..Default::default()
        };
        let mut cluster = Cluster::with(5, 2, settings);
        cluster.chain_bytes = 1 << (20 + draw(2) * 10);
        for _ in 0..60 {
            let index = draw(5) as usize;
            match (draw(12), cluster.nodes[index].state) {
                (0, _) => cluster.set([index], State::Killed),
                (1, State::Running) => cluster.set([index], State::Paused),
                (2, State::Running) => cluster.set([index], State::Deaf),
                (3, _) => cluster.fail_over(draw(2) == 0),
                (4, _) => cluster.commit_time = ms(10 << draw(8)),
                (5, _) => cluster.cuts = vec![(index, draw(5) as usize)],
                (6, _) => cluster.nodes[index].heartbeat.targets[0].failure = Some("failed".into()),
                (7, _) | (_, State::Killed) => cluster.restart(index),
                _ => cluster.set([index], State::Running),
            }
            cluster.run(ms(draw(1500)));
        }
        (cluster.cuts, cluster.commit_time) = (Vec::new(), ms(10));
        (0..5).for_each(|index| cluster.restart(index));
        cluster.until_replicated(seconds(120));
    }
}

#[test]
fn one_of_three_failure_domains_is_evicted_as_soon_as_one_server_would_be() {
    let mut cluster = Cluster::empty(Settings { expect_servers: Some(12), ..Settings::default() });
    (0..12).for_each(|index| _ = cluster.add(&format!("rack-{}", index / 4), 1));
    cluster.until_replicated(seconds(30));
    cluster.set(0..4, State::Killed);
    cluster.until(ms(2500), |cluster| cluster.all_take_writes());
}

#[test]
fn a_member_that_has_a_write_which_the_head_has_lost_stays_and_the_head_leaves() {
    let (mut cluster, id) = (Cluster::of(3), ChainId(0));
    let members = cluster.members(id);
    [Note::Broken, Note::Ahead].into_iter().for_each(|note| cluster.note(members[1], id, note));
    cluster.until(seconds(3), |cluster| cluster.members(id) != members);
    assert_eq!(cluster.members(id), members[1..]);
}

#[test]
fn the_loss_of_a_rack_under_many_volumes_is_committed_in_batches_that_the_store_takes() {
    let mut cluster = Cluster::empty(Settings { expect_servers: Some(60), ..Settings::default() });
    (0..60).for_each(|index| _ = cluster.add(&format!("rack-{}", index / 20), 4));
    cluster.until_replicated(seconds(60));
    cluster.planner.upgrade.level = catena_types::FormatLevel::NEWEST;
    for volume in 0..8000 {
        cluster.planner.record_volume(volume, Lineage { lineage_id: 1, revision: 1 << 40 });
    }
    cluster.run(ms(100));
    // A slow store gathers the evictions into one batch.
    cluster.commit_time = ms(300);
    cluster.set(0..20, State::Killed);
    cluster.until(seconds(10), |cluster| (0..20).all(|index| cluster.memberships(index) == 0));
}

#[test]
fn a_draining_server_returns_to_the_chains_in_which_nothing_can_replace_it() {
    let mut cluster = Cluster::of(4);
    cluster.set([0], State::Killed);
    cluster.run(seconds(5));
    cluster.order(Admin::Drain, 1, None);
    let held = cluster.memberships(1);
    cluster.set([1], State::Killed);
    cluster.run(seconds(15));
    cluster.restart(1);
    cluster.until(seconds(60), |cluster| cluster.memberships(1) >= held);
}
