//! Joins: repair, draining and rebalancing.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::heartbeat::{BayInfo, Note, ReplicaNote};
use catena_types::{Chain, ChainId, ChainVersion, JoinStage};
use catena_wire::manager::{ActivityKind, Admin, Response, TargetState};

use super::cluster::{Cluster, State};
use super::{ms, seconds};
use crate::planner::Settings;

const CHAIN: ChainId = ChainId(0);

fn with_large_chains(servers: usize) -> Cluster {
    let mut cluster = Cluster::of(servers);
    cluster.chain_bytes = 1 << 30;
    cluster.run(seconds(2));
    cluster
}

fn stage(cluster: &Cluster) -> Option<JoinStage> {
    cluster.chain(CHAIN).joiner.map(|joiner| joiner.stage)
}

fn never_short(cluster: &Cluster) {
    assert!(cluster.chains().iter().all(|chain| chain.members.len() >= 3));
}

#[test]
fn a_dead_server_is_waited_for_and_then_rebuilt_across_the_fleet() {
    let mut cluster = with_large_chains(12);
    cluster.set([2], State::Killed);
    cluster.run(seconds(21));
    assert!(cluster.chains().iter().all(|chain| chain.joiner.is_none()));
    assert_eq!(cluster.status().activities[0].kind, ActivityKind::Repair);

    cluster.run(ms(1500));
    let joiners = cluster.chains().into_iter().filter_map(|chain| chain.joiner);
    let spares: BTreeSet<usize> = joiners.map(|joiner| cluster.owner(joiner.member.target)).collect();
    assert_eq!(spares.len(), 11);
    cluster.until_replicated(seconds(5));
}

#[test]
fn drives_that_are_slow_to_open_after_a_reboot_are_awaited_longer_but_not_for_ever() {
    let mut cluster = with_large_chains(12);
    let heartbeat = &mut cluster.nodes[2].heartbeat;
    let (directory, problem, damaged, newest) = Default::default();
    heartbeat.unusable = vec![BayInfo {
        number: 0,
        directory,
        problem,
        damaged,
        newest,
        is_unreadable: false,
        is_opening: true,
    }];
    heartbeat.targets.clear();
    cluster.restart(2);
    cluster.run(seconds(75));
    assert!(
        cluster.status().chains.degraded > 0 && cluster.chains().iter().all(|chain| chain.joiner.is_none())
    );
    cluster.until_replicated(seconds(20));
}

#[test]
fn a_repair_that_is_waiting_for_its_server_has_no_time_left() {
    let mut cluster = with_large_chains(6);
    cluster.set([2], State::Killed);
    for _ in 0..50 {
        cluster.nodes[0].heartbeat.targets[0].counters.copied_bytes += 1 << 20;
        cluster.run(ms(100));
    }
    assert!(cluster.drives(0)[0].rates.copied_bytes > 0);
    let activity = cluster.status().activities.remove(0);
    assert_eq!((activity.kind, activity.seconds_left), (ActivityKind::Repair, None));
}

#[test]
fn a_chain_that_cannot_take_writes_gets_a_spare_at_once() {
    let mut cluster = with_large_chains(6);
    cluster.set(0..2, State::Killed);
    cluster.until(seconds(3), |cluster| cluster.all_take_writes());
}

#[test]
fn empty_drives_are_filled_at_once_a_few_chains_at_a_time() {
    let mut cluster = with_large_chains(6);
    let before = cluster.memberships(2);
    cluster.restart_with_empty_drives(2);
    cluster.until(seconds(15), |cluster| {
        let mut copying = BTreeMap::new();
        for joiner in cluster.chains().iter().filter_map(|chain| chain.joiner) {
            *copying.entry(joiner.member.target).or_insert(0) +=
                u32::from(joiner.stage == JoinStage::Copying);
        }
        assert!(copying.values().all(|&count| count <= 4));
        cluster.status().is_fully_replicated()
            && cluster.drives(2).iter().map(|drive| drive.id).eq(cluster.nodes[2]
                .heartbeat
                .targets
                .iter()
                .map(|drive| drive.id))
    });
    assert_eq!(cluster.memberships(2), before);
}

#[test]
fn a_joiner_is_promoted_only_by_a_live_pass_at_the_current_version() {
    let mut cluster = with_large_chains(3);
    cluster.copy_time = seconds(1000);
    let joiner = cluster.members(CHAIN)[0];
    cluster.set([joiner], State::Paused);
    cluster.run(seconds(10));
    cluster.set([joiner], State::Running);
    cluster.until(seconds(1), |cluster| stage(cluster) == Some(JoinStage::Copying));

    let Chain { version, joiner: Some(membership), .. } = *cluster.chain(CHAIN) else { unreachable!() };
    let late = ReplicaNote { chain: CHAIN, version: ChainVersion(version.0 - 1), note: Note::CaughtUp };
    cluster.nodes[joiner].notes.push((membership.member.target, late));
    cluster.note(cluster.members(CHAIN)[0], CHAIN, Note::CaughtUp);
    cluster.run(seconds(2));
    assert_eq!(cluster.chain(CHAIN).version, version);

    cluster.note(joiner, CHAIN, Note::CaughtUp);
    cluster.until(seconds(1), |cluster| stage(cluster) == Some(JoinStage::Live));
    cluster.set([joiner], State::Paused);
    cluster.until(ms(1200), |cluster| stage(cluster).is_none());
    assert_eq!(cluster.members(CHAIN).len(), 2);
}

#[test]
fn a_spare_makes_way_for_the_member_that_returns() {
    let mut cluster = with_large_chains(6);
    let before = cluster.memberships(2);
    cluster.copy_time = seconds(1000);
    cluster.set([2], State::Killed);
    cluster.run(seconds(30));
    cluster.restart(2);
    cluster.run(seconds(2));
    let to_returner =
        |chain: &&Chain| chain.joiner.is_some_and(|joiner| cluster.owner(joiner.member.target) == 2);
    assert_eq!(cluster.chains().iter().filter(to_returner).count(), 8);
    cluster.copy_time = ms(200);
    cluster.until_replicated(seconds(10));
    assert!(cluster.memberships(2) >= before - 6);
}

#[test]
fn a_copy_is_discarded_only_while_its_chain_has_all_the_others() {
    let mut cluster = Cluster::of(4);
    let copies = cluster.memberships(3);
    cluster.set([3], State::Killed);
    cluster
        .until(seconds(30), |cluster| cluster.memberships(3) == 0 && cluster.status().is_fully_replicated());
    assert_eq!(cluster.order(Admin::Drain, 3, None), Response::Done);
    cluster.set([0], State::Paused);
    cluster.run(seconds(3));
    cluster.restart(3);
    cluster.run(seconds(5));
    assert!(cluster.nodes[3].discarded.is_empty());

    cluster.set([0], State::Running);
    cluster.run(seconds(5));
    assert_eq!(cluster.nodes[3].discarded.len(), copies);
}

#[test]
fn draining_never_leaves_a_chain_short_and_survives_a_failover() {
    let mut cluster = with_large_chains(4);
    assert_eq!(cluster.order(Admin::Drain, 1, None), Response::Done);
    assert!(matches!(cluster.order(Admin::Drain, 2, None), Response::Refused(_)));
    assert!(matches!(cluster.order(Admin::Forget, 1, None), Response::Refused(_)));
    cluster.run(seconds(4));
    let activity = cluster.status().activities.remove(0);
    assert!(activity.kind == ActivityKind::Drain && activity.chains_done > 0 && activity.bytes_left > 0);

    cluster.fail_over(false);
    cluster.until(seconds(60), |cluster| {
        never_short(cluster);
        cluster.drives(1).iter().all(|drive| drive.state == TargetState::Drained)
    });
    cluster.set([1], State::Killed);
    cluster.run(seconds(3));
    assert_eq!(cluster.order(Admin::Forget, 1, None), Response::Done);
    cluster.until(seconds(5), |cluster| cluster.status().servers.len() == 3);
}

#[test]
fn one_drive_drains_onto_its_neighbour_and_fills_again_when_undrained() {
    let mut cluster = Cluster::of(3);
    assert_eq!(cluster.order(Admin::Drain, 1, Some(0)), Response::Done);
    cluster.until(seconds(10), |cluster| cluster.drives(1)[0].state == TargetState::Drained);
    assert_eq!(cluster.drives(1)[1].chains, 64);
    assert_eq!(cluster.order(Admin::Undrain, 1, Some(0)), Response::Done);
    cluster.until(seconds(10), |cluster| cluster.drives(1)[0].chains >= 30);
}

#[test]
fn added_servers_get_their_share_of_the_old_chains_and_then_all_is_still() {
    let mut cluster = with_large_chains(4);
    let old_chains = cluster.chains().len();
    for index in 4..9 {
        cluster.add(&format!("rack-{index}"), 2);
    }
    cluster.run(seconds(2));
    assert_eq!(cluster.status().activities[0].kind, ActivityKind::Rebalance);
    let share = old_chains * 3 / 9;
    cluster.until(seconds(60), |cluster| {
        never_short(cluster);
        assert_eq!(cluster.chains().len(), old_chains);
        (0..9).all(|index| cluster.memberships(index).abs_diff(share) <= 4)
    });

    cluster.run(seconds(20));
    let settled = cluster.chains();
    assert_eq!(settled.len(), 9 * 2 * 32 / 3);
    cluster.run(seconds(30));
    assert_eq!(cluster.chains(), settled);
}

#[test]
fn a_former_member_whose_failure_domain_is_taken_is_not_waited_for() {
    let mut cluster = Cluster::with(3, 1, Settings::default());
    cluster.set([1, 2], State::Killed);
    cluster.add("rack-1", 1);
    cluster.until(seconds(10), |cluster| cluster.all_take_writes());
    assert_eq!(cluster.order(Admin::Forget, 2, None), Response::Done);
    cluster.add("rack-3", 1);
    cluster.until_replicated(seconds(15));
}

#[test]
fn a_drive_that_starts_over_in_a_running_server_leaves_no_stale_target() {
    let mut cluster = Cluster::of(3);
    cluster.nodes[0].heartbeat.targets[0].failure = Some("its index is damaged".into());
    cluster.run(seconds(1));
    cluster.start_drive_over(0, 0);
    cluster.run(ms(300));
    cluster.fail_over(true);
    cluster.run(seconds(15));
    let shown: Vec<_> = cluster.drives(0).iter().map(|drive| drive.id).collect();
    assert!(shown.iter().eq(cluster.nodes[0].heartbeat.targets.iter().map(|drive| &drive.id)));
    cluster.until_replicated(seconds(1));
}

#[test]
fn drives_that_find_damage_together_give_up_their_copies_one_at_a_time() {
    let mut cluster = Cluster::with(3, 1, Settings::default());
    let allowed = |cluster: &mut Cluster, index: usize| {
        let id = cluster.nodes[index].heartbeat.targets[0].id;
        cluster.planner.allow_reformat(id, cluster.now) == Response::Done
    };
    assert_eq!([0, 1, 2].map(|index| allowed(&mut cluster, index)), [true, false, false]);
    cluster.nodes[0].heartbeat.targets[0].failure = Some("condemned".into());
    cluster.run(seconds(30));
    assert!(!allowed(&mut cluster, 1));
    cluster.start_drive_over(0, 0);
    cluster.until_replicated(seconds(60));
    assert!(allowed(&mut cluster, 1));
}

#[test]
fn heads_even_out_after_a_rolling_restart_and_no_chain_is_ever_short_for_it() {
    let mut cluster = Cluster::of(6);
    for index in 0..6 {
        cluster.restart(index);
        cluster.run(ms(300));
        cluster.until_replicated(seconds(5));
    }
    let spread = |cluster: &mut Cluster| {
        let heads =
            (0..6).flat_map(|index| cluster.drives(index)).map(|drive| drive.heads).collect::<Vec<_>>();
        heads.iter().max().unwrap() - heads.iter().min().unwrap()
    };
    assert!(spread(&mut cluster) > 20);
    cluster.until(seconds(30), |cluster| {
        assert!(cluster.chains().iter().all(|chain| chain.members.len() == 3));
        spread(cluster) <= 5
    });
    cluster.run(seconds(10));
    let settled = cluster.chains();
    cluster.run(seconds(20));
    assert_eq!(cluster.chains(), settled);
}

/// Runs for 30 s, in which the first drive's free space is what its chains and `other_bytes` leave of 1 TiB.
fn run_with_space(cluster: &mut Cluster, other_bytes: u64, check: impl Fn(&Cluster)) {
    for _ in 0..300 {
        let held_bytes = cluster.nodes[0].copies_on(0) * cluster.chain_bytes;
        cluster.nodes[0].heartbeat.targets[0].free_bytes =
            (1u64 << 40).saturating_sub(other_bytes + held_bytes);
        cluster.run(ms(100));
        check(cluster);
    }
}

#[test]
fn a_nearly_full_drive_hands_over_as_few_chains_as_will_do_and_takes_none_back() {
    let mut cluster = with_large_chains(6);
    cluster.chain_bytes = 8 << 30;
    cluster.run(seconds(2));
    let before = cluster.nodes[0].copies_on(0);
    // It has 1 GiB free and needs 20.5, which takes three chains.
    let other_bytes = (1023 << 30) - before * cluster.chain_bytes;
    run_with_space(&mut cluster, other_bytes, never_short);
    assert_eq!(cluster.nodes[0].copies_on(0), before - 3);

    let settled = cluster.chains();
    run_with_space(&mut cluster, other_bytes, |cluster| assert_eq!(cluster.chains(), settled));
}

#[test]
fn a_full_drive_leaves_only_the_chain_whose_write_it_refused_and_only_if_another_has_room() {
    let mut cluster = with_large_chains(6);
    let (before, head) = (cluster.chains(), cluster.chain(CHAIN).members[0].target);
    let set_space = |cluster: &mut Cluster, free_bytes| {
        let drives = cluster.nodes.iter_mut().flat_map(|node| &mut node.heartbeat.targets);
        drives.filter(|drive| drive.id != head).for_each(|drive| drive.free_bytes = free_bytes);
    };
    set_space(&mut cluster, 30 << 30);
    cluster.run(ms(200));
    let mut drives = cluster.nodes.iter_mut().flat_map(|node| &mut node.heartbeat.targets);
    let full = drives.find(|drive| drive.id == head).unwrap();
    (full.free_bytes, full.refused_chains) = (0, vec![CHAIN]);
    cluster.run(seconds(5));
    assert_eq!(cluster.chains(), before, "the others would be nearly full themselves");

    set_space(&mut cluster, 500 << 30);
    cluster
        .until(seconds(1), |cluster| !cluster.chain(CHAIN).has_member(head) && cluster.takes_writes(CHAIN));
    cluster.until(seconds(5), |cluster| {
        assert!(cluster.chains().iter().all(|chain| chain.id == CHAIN || chain.members.len() >= 3));
        cluster.chain(CHAIN).members.len() == 3
    });
    assert!(!cluster.chain(CHAIN).has_member(head));
}

#[test]
fn a_move_within_a_server_never_leaves_a_chain_writing_to_that_server_alone() {
    for members_at_the_failure in [3, 4] {
        let mut cluster = Cluster::of(3);
        cluster.chain_bytes = 1 << 30;
        cluster.order(Admin::Drain, 0, Some(0));
        cluster.until(seconds(60), |cluster| {
            let chains = cluster.chains();
            chains
                .iter()
                .any(|chain| chain.write_path().count() == 4 && chain.members.len() == members_at_the_failure)
        });
        cluster.fail_over(false);
        cluster.set([1, 2], State::Killed);
        for _ in 0..150 {
            cluster.run(ms(100));
            assert!(
                cluster
                    .chains()
                    .iter()
                    .all(|chain| !cluster.takes_writes(chain.id) || cluster.members(chain.id) != [0, 0])
            );
        }
        [1, 2].into_iter().for_each(|index| cluster.restart(index));
        cluster.until_replicated(seconds(60));
    }
}

#[test]
fn a_stopped_drive_is_reformatted_beside_one_copy_only_once_that_has_been_read_back_intact() {
    let mut cluster = Cluster::with(3, 1, Settings::default());
    let id = cluster.nodes[1].heartbeat.targets[0].id;
    let is_allowed = |cluster: &mut Cluster| {
        cluster.run(seconds(8));
        cluster.planner.allow_reformat(id, cluster.now) == Response::Done
    };
    cluster.set([0], State::Killed);
    cluster.nodes[1].heartbeat.targets[0].failure = Some("damaged".into());
    assert!(!is_allowed(&mut cluster) && !is_allowed(&mut cluster));
    let Some(Response::Grant(grant)) = cluster.nodes[2].last_answer.clone() else {
        panic!("it has no grant")
    };
    let survivor = &mut cluster.nodes[2].heartbeat.targets[0];
    survivor.read_back = grant.read_back.iter().map(|&(_, chain)| chain).collect();
    survivor.lost_chains = survivor.read_back[..1].to_vec();
    assert!(!is_allowed(&mut cluster));
    cluster.nodes[2].heartbeat.targets[0].lost_chains.clear();
    assert!(is_allowed(&mut cluster));
}
