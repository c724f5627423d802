//! Processes that start again: unnoticed, all at once, twice over, or with the wrong drives.

use std::collections::BTreeSet;

use catena_types::heartbeat::Note;
use catena_types::{ChainId, ChainVersion, Version};
use catena_wire::manager::{Admin, Resolution, Response};

use super::cluster::{Cluster, State};
use super::{ms, seconds};

const CHAIN: ChainId = ChainId(0);

/// Three servers, of which the last two members of `CHAIN` have died. Returns its members as they were.
fn down_to_the_head() -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::of(3);
    let members: [usize; 3] = cluster.members(CHAIN).try_into().unwrap();
    cluster.set([members[1]], State::Killed);
    cluster.run(ms(300));
    cluster.set([members[2]], State::Killed);
    cluster.run(seconds(8));
    assert_eq!(cluster.members(CHAIN), [members[0]]);
    assert_eq!(cluster.heirs(CHAIN), BTreeSet::from([members[1], members[2]]));
    (cluster, members)
}

#[test]
fn a_server_that_restarts_unnoticed_leaves_its_chains_before_it_gets_a_lease() {
    let mut cluster = Cluster::of(6);
    let before = cluster.memberships(2);
    cluster.restart(2);
    cluster.until(ms(600), |cluster| cluster.holds_lease(2));
    assert_eq!(cluster.memberships(2), 0);
    cluster.until_replicated(seconds(1));
    assert_eq!(cluster.memberships(2), before);
}

#[test]
fn after_a_power_cut_the_holder_that_saw_most_takes_over() {
    let mut cluster = Cluster::of(6);
    let members = cluster.members(CHAIN);
    cluster.nodes[members[1]].highest = Version { chain: ChainVersion(1), sequence: 9 };
    cluster.fail_over(true);
    (0..6).for_each(|index| cluster.restart(index));
    cluster.until(ms(600), |cluster| cluster.members(CHAIN).len() == 1);
    assert_eq!(cluster.members(CHAIN), [members[1]]);
    assert_eq!(cluster.heirs(CHAIN), BTreeSet::from([members[0], members[2]]));
    cluster.until_replicated(seconds(1));
    assert!(cluster.heirs(CHAIN).is_empty());
}

#[test]
fn any_one_member_is_enough_even_if_it_restarts_before_the_others_are_missed() {
    for survivor in 0..3 {
        let mut cluster = Cluster::of(3);
        cluster.set(0..3, State::Killed);
        cluster.restart(survivor);
        cluster.until(seconds(8), |cluster| cluster.holds_lease(survivor));
        assert!(cluster.chains().iter().all(|chain| cluster.members(chain.id) == [survivor]));
    }
}

#[test]
fn a_member_evicted_while_writes_went_on_never_takes_over() {
    let mut cluster = Cluster::of(3);
    cluster.set([0], State::Killed);
    cluster.run(seconds(5));
    cluster.set(1..3, State::Killed);
    cluster.run(seconds(8));
    cluster.restart(0);
    cluster.run(seconds(30));
    assert_eq!(cluster.memberships(0), 0);
    assert_eq!(cluster.status().unavailable.len(), cluster.chains().len());
    assert!(matches!(cluster.order(Admin::Forget, 1, None), Response::Refused(_)));

    cluster.restart(1);
    cluster.until(seconds(4), |cluster| cluster.holds_lease(1) && all_serve_reads(cluster));
    assert_eq!(cluster.memberships(0), 0);
    assert_eq!(cluster.order(Admin::Forget, 2, None), Response::Done);
    cluster.until(seconds(1), |cluster| cluster.all_take_writes());
}

fn all_serve_reads(cluster: &Cluster) -> bool {
    cluster.chains().iter().all(|chain| !chain.members.is_empty() && !chain.withholds_reads)
}

/// Six servers lose power, and all return but the last two members of `CHAIN`. Returns its members as they
/// were.
fn head_returns_first(is_copy: bool) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::of(6);
    let members: [usize; 3] = cluster.members(CHAIN).try_into().unwrap();
    cluster.set(0..6, State::Killed);
    cluster.nodes[members[0]]
        .heartbeat
        .targets
        .iter_mut()
        .for_each(|drive| drive.continuity_token += u64::from(is_copy));
    (0..6).filter(|index| !members[1..].contains(index)).for_each(|index| cluster.restart(index));
    cluster.until(seconds(8), |cluster| cluster.members(CHAIN) == [members[0]]);
    cluster.run(seconds(15));
    assert!(cluster.chain(CHAIN).joiner.is_none() && !cluster.takes_writes(CHAIN));
    (cluster, members)
}

#[test]
fn a_lone_survivor_of_an_outage_serves_reads_and_takes_a_spare_only_after_the_wait() {
    let (mut cluster, _) = head_returns_first(false);
    assert!(!cluster.chain(CHAIN).withholds_reads);
    cluster.until(seconds(7), |cluster| cluster.takes_writes(CHAIN));
}

#[test]
fn an_unproven_survivor_serves_alone_only_once_the_operator_trusts_it() {
    let (mut cluster, [_, middle, tail]) = head_returns_first(true);
    cluster.restart_with_empty_drives(middle);
    cluster.fail_over(true);
    cluster.run(seconds(30));
    assert!(cluster.chain(CHAIN).withholds_reads && cluster.chain(CHAIN).joiner.is_none());
    assert_eq!(cluster.order(Admin::Forget, tail, None), Response::Done);
    cluster.run(seconds(30));
    assert!(cluster.chain(CHAIN).withholds_reads && cluster.chain(CHAIN).joiner.is_none());
    let unproven: Vec<_> = cluster.status().unproven.iter().map(|unproven| unproven.chain).collect();
    assert!(unproven.contains(&CHAIN));
    assert_eq!(cluster.planner.admin(&Admin::Trust(unproven), cluster.now), Response::NotYet);
    cluster.until(seconds(1), |cluster| cluster.takes_writes(CHAIN) && all_serve_reads(cluster));
}

#[test]
fn an_unreconciled_replica_that_has_more_takes_the_chain_over_and_nothing_is_served_meanwhile() {
    let (mut cluster, [head, middle, _]) = head_returns_first(false);
    cluster.nodes[middle].is_ahead = true;
    cluster.restart(middle);
    cluster.until(ms(600), |cluster| cluster.chain(CHAIN).joiner.is_some());
    cluster.until(seconds(1), |cluster| {
        assert!(cluster.chain(CHAIN).withholds_reads || cluster.members(CHAIN) == [middle, head]);
        cluster.takes_writes(CHAIN)
    });
}

#[test]
fn an_unreconciled_replica_that_is_up_but_cannot_join_does_not_hold_back_two_that_agree() {
    let (mut cluster, [head, middle, tail]) = head_returns_first(true);
    cluster.cuts = vec![(head, tail), (middle, tail)];
    cluster.restart(middle);
    cluster.run(ms(50));
    cluster.restart(tail);
    cluster.until(seconds(5), |cluster| cluster.takes_writes(CHAIN) && !cluster.chain(CHAIN).withholds_reads);
    assert_eq!(cluster.members(CHAIN)[..2], [head, middle]);
}

#[test]
fn an_heir_takes_over_from_the_last_member() {
    let (mut cluster, [head, middle, tail]) = down_to_the_head();
    cluster.set([head], State::Paused);
    cluster.restart(tail);
    cluster.until(seconds(4), |cluster| cluster.members(CHAIN) == [tail]);
    assert_eq!(cluster.heirs(CHAIN), BTreeSet::from([head, middle]));
}

#[test]
fn heirs_that_were_dropped_cannot() {
    let (mut cluster, [head, _, tail]) = down_to_the_head();
    cluster.note(head, CHAIN, Note::BlockedByHeirs);
    cluster.until(ms(200), |cluster| cluster.heirs(CHAIN).is_empty());
    cluster.set([head], State::Killed);
    cluster.restart(tail);
    cluster.run(seconds(10));
    assert_eq!(cluster.members(CHAIN), [head]);
}

#[test]
fn an_old_copy_is_neither_member_nor_heir_even_to_the_next_leader() {
    let (mut cluster, [head, middle, tail]) = down_to_the_head();
    cluster.fail_over(true);
    cluster.restart_with_old_drives(head);
    cluster.restart_with_old_drives(tail);
    cluster.run(seconds(5));
    // A second start from the same drives no longer looks like a step back.
    cluster.fail_over(true);
    cluster.restart(head);
    cluster.run(seconds(5));
    assert_eq!((cluster.members(CHAIN), cluster.heirs(CHAIN)), (vec![], BTreeSet::from([middle])));

    cluster.restart(middle);
    cluster.until_replicated(seconds(5));
    assert_eq!(cluster.members(CHAIN)[0], middle);
}

#[test]
fn delayed_heartbeats_of_dead_processes_change_nothing() {
    let mut cluster = Cluster::of(6);
    let first = cluster.compose(2);
    cluster.restart(2);
    let mut never_admitted = cluster.compose(2);
    never_admitted.replaces = Some(first.incarnation);
    cluster.restart(2);
    cluster.run(seconds(3));
    let before = cluster.chains();

    for _ in 0..30 {
        assert!(matches!(cluster.planner.heartbeat(&first, cluster.now, cluster.now), Response::Refused(_)));
        assert!(matches!(
            cluster.planner.heartbeat(&never_admitted, cluster.now, cluster.now),
            Response::NameInUse(_)
        ));
        cluster.run(ms(100));
    }
    assert_eq!(cluster.chains(), before);
}

#[test]
fn a_second_process_gets_a_name_only_once_the_first_has_lost_its_lease() {
    let mut cluster = Cluster::of(6);
    let before = cluster.chains();
    let impostor = cluster.add("rack-2", 2);
    cluster.nodes[impostor].heartbeat.server = "storage-2".into();
    cluster.run(seconds(5));
    assert!(matches!(cluster.nodes[impostor].last_answer, Some(Response::Refused(_))));
    assert_eq!(cluster.chains(), before);

    cluster.set([2], State::Paused);
    cluster.until(seconds(3), |cluster| cluster.holds_lease(impostor));
    cluster.set([2], State::Running);
    cluster.run(seconds(5));
    assert!(!cluster.holds_lease(2) && cluster.status().is_fully_replicated());
}

#[test]
fn a_copy_of_a_drive_that_is_in_use_is_refused() {
    let mut cluster = Cluster::of(6);
    let before = cluster.chains();
    let clone = cluster.add("rack-6", 1);
    cluster.nodes[clone].heartbeat.targets[0] = cluster.nodes[2].heartbeat.targets[0].clone();
    cluster.run(seconds(5));
    assert!(matches!(cluster.nodes[clone].last_answer, Some(Response::Refused(_))));
    assert_eq!(cluster.chains(), before);
}

#[test]
fn a_manager_with_an_empty_store_does_not_form_a_new_cluster_over_old_data() {
    let mut cluster = Cluster::of(3);
    cluster.lose_the_store();
    (0..3).for_each(|index| cluster.restart(index));
    cluster.run(seconds(10));
    assert!(cluster.chains().is_empty() && cluster.nodes.iter().all(|node| node.discarded.is_empty()));
    assert!(cluster.status().warnings[0].contains("--store"));
    assert_eq!(cluster.planner.recall_volume(0), Response::NotYet);
}

#[test]
fn one_straggling_heartbeat_does_not_make_a_wiped_server_an_impostor() {
    let mut cluster = Cluster::of(6);
    let mut straggler = cluster.compose(2);
    cluster.restart_with_empty_drives(2);
    for _ in 0..2 {
        cluster.run(ms(1300));
        cluster.planner.heartbeat(&straggler, cluster.now, cluster.now);
        straggler.applied.as_mut().unwrap().serial += 1;
        cluster.run(ms(150));
        assert_eq!(cluster.nodes[2].last_answer, Some(Response::NotYet));
    }
    cluster.until_replicated(seconds(10));
}

#[test]
fn a_drive_from_under_another_chain_table_is_refused_and_stops_nobody_else() {
    let mut cluster = Cluster::of(6);
    let (before, stray) = (cluster.chains(), cluster.add("rack-6", 1));
    let lineage = catena_types::heartbeat::Lineage { lineage_id: 7, revision: u64::MAX };
    cluster.nodes[stray].heartbeat.targets[0].lineage = Some(lineage);
    cluster.run(seconds(5));
    assert!(matches!(cluster.nodes[stray].last_answer, Some(Response::Refused(_))));
    assert!(cluster.planner.wrong_store().is_none() && cluster.chains() == before);
}

#[test]
fn an_unreconciled_replica_of_an_earlier_outage_is_no_second_opinion_in_the_next() {
    let (mut cluster, [head, middle, tail]) = head_returns_first(true);
    [middle, tail].into_iter().for_each(|index| cluster.restart(index));
    cluster.until(seconds(2), |cluster| cluster.members(CHAIN).len() == 2);
    let [first, second] = cluster.members(CHAIN).try_into().unwrap();
    let third = head + middle + tail - first - second;
    cluster.set([first, second, third], State::Killed);
    cluster.nodes[second].heartbeat.targets.iter_mut().for_each(|drive| drive.continuity_token += 1);
    [second, third].into_iter().for_each(|index| cluster.restart(index));
    cluster.run(seconds(15));
    assert!(cluster.chain(CHAIN).withholds_reads && !cluster.takes_writes(CHAIN));
    cluster.restart(first);
    cluster.until_replicated(seconds(5));
}

#[test]
fn a_copy_with_lost_writes_is_kept_though_its_chain_was_rebuilt_until_the_operator_decides() {
    for resolution in [Resolution::Merge, Resolution::Discard] {
        let (mut cluster, [_, middle, tail]) = head_returns_first(false);
        let kept =
            cluster.chain(CHAIN).unreconciled.iter().copied().find(|&it| cluster.owner(it) == tail).unwrap();
        cluster.restart(middle);
        cluster.until(seconds(60), |cluster| cluster.members(CHAIN).len() == 3);
        let lost = Version { chain: ChainVersion(1), sequence: 9 };
        cluster.nodes.iter_mut().for_each(|node| node.highest = Version { chain: ChainVersion(9), ..lost });
        cluster.run(seconds(2));
        let node = &mut cluster.nodes[tail];
        (node.highest, node.is_ahead) = (lost, true);
        let drive = node.heartbeat.targets.iter_mut().find(|drive| drive.id == kept).unwrap();
        drive.newest_committed = vec![(CHAIN, lost)];
        cluster.restart(tail);
        cluster.run(seconds(30));
        assert_eq!(cluster.status().rolled_back[0].preserved_on.len(), 1);
        assert!(cluster.takes_writes(CHAIN) && !cluster.chain(CHAIN).has_member(kept));
        assert!(!cluster.nodes[tail].discarded.contains(&(kept, CHAIN)));

        assert_eq!(
            cluster.planner.admin(&Admin::Resolve(vec![CHAIN], resolution), cluster.now),
            Response::NotYet
        );
        cluster.until(seconds(5), |cluster| match resolution {
            Resolution::Merge => cluster.members(CHAIN) == [tail],
            _ => cluster.nodes[tail].discarded.contains(&(kept, CHAIN)),
        });
        cluster.until_replicated(seconds(30));
        assert!(cluster.takes_writes(CHAIN) && cluster.status().rolled_back.is_empty());
    }
}

#[test]
fn an_absentee_of_an_earlier_outage_is_no_second_opinion_in_the_next() {
    let (mut cluster, [head, middle, tail]) = head_returns_first(false);
    cluster.restart(middle);
    cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
    cluster.set([head, middle], State::Killed);
    // The head has lost all that was written since the first outage, so the chain looks as if it had been
    // idle.
    cluster.nodes[head].heartbeat.targets.iter_mut().for_each(|drive| drive.continuity_token += 1);
    cluster.restart(head);
    cluster.until(seconds(8), |cluster| cluster.members(CHAIN) == [head]);
    cluster.nodes[tail].highest = Version { chain: ChainVersion(1), sequence: 9 };
    cluster.restart(tail);
    cluster.run(seconds(60));
    assert!(cluster.chain(CHAIN).withholds_reads && cluster.members(CHAIN) == [head]);
    cluster.restart(middle);
    cluster.until_replicated(seconds(30));
}

#[test]
fn an_unreconciled_replica_in_the_members_failure_domain_is_enough_once_no_other_is_to_be_expected() {
    for is_third_wiped in [true, false] {
        let mut cluster = Cluster::of(6);
        let [head, middle, tail] = cluster.members(CHAIN).try_into().unwrap();
        cluster.set([head, middle, tail], State::Killed);
        for index in [head, middle] {
            cluster.nodes[index].heartbeat.domain = "shared".into();
            cluster.nodes[index].heartbeat.targets.iter_mut().for_each(|drive| drive.continuity_token += 1);
            cluster.restart(index);
        }
        cluster.run(seconds(15));
        assert!(cluster.chain(CHAIN).withholds_reads && !cluster.takes_writes(CHAIN));
        if is_third_wiped {
            cluster.restart_with_empty_drives(tail);
        } else {
            cluster.run(seconds(60));
            assert!(cluster.chain(CHAIN).withholds_reads && !cluster.takes_writes(CHAIN));
            assert_eq!(cluster.order(Admin::Forget, tail, None), Response::Done);
        }
        cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
    }
}

#[test]
fn dropping_what_only_an_absentee_had_staged_leaves_a_warning_until_it_is_acknowledged() {
    let (mut cluster, [_, middle, tail]) = head_returns_first(false);
    cluster.restart(middle);
    cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
    let staged = Version { chain: ChainVersion(1), sequence: 9 };
    cluster.nodes.iter_mut().for_each(|node| node.highest = Version { chain: ChainVersion(9), ..staged });
    cluster.run(seconds(2));
    assert_eq!(cluster.status().possibly_rolled_back, []);
    cluster.nodes[tail].highest = staged;
    cluster.restart(tail);
    cluster.until_replicated(seconds(30));
    cluster.fail_over(true);
    cluster.run(seconds(5));
    let status = cluster.status();
    assert!(status.possibly_rolled_back.contains(&CHAIN) && status.rolled_back.is_empty());
    assert!(status.warnings.iter().any(|it| it.contains("MAY have been lost") && it.contains("(c0")));

    cluster.planner.admin(&Admin::Resolve(status.possibly_rolled_back, Resolution::Acknowledge), cluster.now);
    cluster.until(seconds(1), |cluster| cluster.status().warnings.is_empty());
}

#[test]
fn an_absentees_staged_write_is_not_merged_beneath_a_later_one_that_a_lone_member_has_not_reported() {
    for is_on_heir in [true, false] {
        let (mut cluster, [head, middle, tail]) = head_returns_first(false);
        cluster.restart(middle);
        cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
        let staged = Version { chain: ChainVersion(1), sequence: 9 };
        let later = Version { chain: ChainVersion(9), ..staged };
        if is_on_heir {
            cluster.nodes[middle].highest = later;
            cluster.run(seconds(2));
        }
        cluster.set([middle], State::Killed);
        cluster.until(seconds(8), |cluster| !cluster.heirs(CHAIN).is_empty());
        if !is_on_heir {
            cluster.nodes[head].highest = later;
            cluster.nodes[head].next_inventory = cluster.now + seconds(1);
        }
        (cluster.nodes[tail].highest, cluster.nodes[tail].is_ahead) = (staged, true);
        cluster.restart(tail);
        cluster.until(seconds(5), |cluster| {
            let chain = cluster.chain(CHAIN);
            assert!(chain.joiner.is_none_or(|it| !chain.unreconciled.contains(&it.member.target)));
            chain.members.len() == 2
        });
        assert!(cluster.status().possibly_rolled_back.contains(&CHAIN));
    }
}

#[test]
fn a_write_that_a_dead_heir_never_reported_does_not_replace_an_absentees_merged_one() {
    for is_second_outage in [false, true] {
        let (mut cluster, [head, middle, tail]) = head_returns_first(false);
        cluster.restart(middle);
        cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
        cluster.set([middle], State::Killed);
        if is_second_outage {
            cluster.set([head], State::Killed);
            cluster.restart(head);
        }
        cluster.until(seconds(8), |cluster| !cluster.heirs(CHAIN).is_empty());
        let staged = Version { chain: ChainVersion(1), sequence: 9 };
        (cluster.nodes[tail].highest, cluster.nodes[tail].is_ahead) = (staged, true);
        cluster.restart(tail);
        cluster.until(seconds(5), |cluster| cluster.members(CHAIN) == [tail]);
        cluster.until(seconds(5), |cluster| cluster.takes_writes(CHAIN));

        cluster.nodes[middle].highest = Version { chain: ChainVersion(9), ..staged };
        cluster.restart(middle);
        cluster.until(seconds(30), |cluster| {
            assert_eq!(cluster.chain(CHAIN).unreconciled, [], "the heir's write is merged");
            cluster.members(CHAIN).len() == 3
        });
    }
}

#[test]
fn an_heir_that_was_never_compared_does_not_replace_an_absentees_merged_write() {
    for (is_trusted, is_committed) in [(true, false), (true, true), (false, false)] {
        let (mut cluster, [head, middle, tail]) = head_returns_first(false);
        cluster.restart(middle);
        cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
        cluster.set([head, middle], State::Killed);
        let drives = cluster.nodes[head].heartbeat.targets.iter_mut();
        drives.for_each(|drive| drive.continuity_token += u64::from(is_trusted));
        cluster.restart(head);
        cluster.until(seconds(8), |cluster| cluster.members(CHAIN) == [head]);
        let heir = cluster.chain(CHAIN).unreconciled[0];
        if is_trusted {
            cluster.planner.admin(&Admin::Trust(vec![CHAIN]), cluster.now);
        } else {
            // A new manager does not know that the member was proven.
            cluster.fail_over(true);
        }
        let staged = Version { chain: ChainVersion(1), sequence: 9 };
        (cluster.nodes[tail].highest, cluster.nodes[tail].is_ahead) = (staged, true);
        cluster.restart(tail);
        cluster.until(seconds(15), |cluster| cluster.members(CHAIN) == [tail]);
        cluster.nodes[head].highest = staged;
        cluster.until(seconds(5), |cluster| cluster.takes_writes(CHAIN));

        let later = Version { chain: ChainVersion(9), ..staged };
        cluster.nodes[middle].highest = later;
        let drive = cluster.nodes[middle].heartbeat.targets.iter_mut().find(|it| it.id == heir).unwrap();
        drive.newest_committed = Vec::from_iter(is_committed.then_some((CHAIN, later)));
        cluster.restart(middle);
        cluster.until(seconds(60), |cluster| {
            assert_eq!(cluster.chain(CHAIN).unreconciled, [], "the heir's write is merged");
            cluster.members(CHAIN).len() == 3
        });
        let status = cluster.status();
        if is_committed {
            assert_eq!(status.rolled_back[0].preserved_on.len(), 1);
            assert!(!cluster.nodes[middle].discarded.contains(&(heir, CHAIN)));
        } else {
            assert!(status.possibly_rolled_back.contains(&CHAIN));
        }
    }
}

#[test]
fn servers_that_all_return_on_new_addresses_are_admitted() {
    let mut cluster = Cluster::of(3);
    for index in 0..3 {
        cluster.nodes[index].heartbeat.address.set_ip([10, 0, 0, 2].into());
        cluster.restart(index);
    }
    cluster.until(seconds(15), |cluster| (0..3).all(|index| cluster.holds_lease(index)));
    cluster.until_replicated(seconds(10));
}

#[test]
fn servers_that_are_stopping_leave_their_chains_at_once_but_only_while_two_copies_stay() {
    let mut cluster = Cluster::of(4);
    cluster.nodes[0].heartbeat.is_stopping = true;
    cluster.until(ms(500), |cluster| cluster.memberships(0) == 0 && cluster.all_take_writes());
    cluster.nodes[1].heartbeat.is_stopping = true;
    cluster.run(seconds(2));
    assert_eq!(cluster.memberships(0), 0, "it must not rejoin before it has restarted");
    assert!(cluster.memberships(1) > 0 && cluster.all_take_writes());

    for index in [0, 1] {
        cluster.nodes[index].heartbeat.is_stopping = false;
        cluster.restart(index);
    }
    cluster.until_replicated(seconds(60));
}
