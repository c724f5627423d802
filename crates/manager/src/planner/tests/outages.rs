//! Chains that lose all their members: what they wait for, and what the operator can bring them back from.

use std::collections::BTreeSet;

use catena_types::heartbeat::{BayInfo, Lineage, NewestVersions, Note, TargetReport};
use catena_types::{ChainId, ChainVersion, DriveAge, JoinStage, StagedVersions, Version};
use catena_wire::manager::{Admin, Resolution, Response, UnprovenChain};

use super::cluster::{Cluster, State};
use super::{ms, seconds};
use crate::planner::{Record, Settings};

const CHAIN: ChainId = ChainId(0);

fn with_members(servers: usize) -> (Cluster, [usize; 3]) {
    let cluster = Cluster::of(servers);
    let members = cluster.members(CHAIN).try_into().unwrap();
    (cluster, members)
}

fn reboot(cluster: &mut Cluster, index: usize) {
    cluster.nodes[index].heartbeat.targets.iter_mut().for_each(|drive| drive.continuity_token += 1);
    cluster.restart(index);
}

fn lose_writes(cluster: &mut Cluster, index: usize) {
    reboot(cluster, index);
    cluster.restart_with_old_drives(index);
}

/// Runs for longer than any chain waits for a lost member, and returns what the status then says of `CHAIN`.
#[track_caller]
fn assert_waits(cluster: &mut Cluster) -> UnprovenChain {
    for _ in 0..400 {
        cluster.run(ms(100));
        let chain = cluster.chain(CHAIN);
        let is_up =
            |index: &usize| cluster.nodes[*index].state == State::Running && cluster.holds_lease(*index);
        let has_member = chain.members.iter().any(|member| {
            let index = cluster.owner(member.target);
            is_up(&index) && cluster.nodes[index].heartbeat.targets.iter().any(|it| it.id == member.target)
        });
        assert!(chain.withholds_reads || !has_member, "it serves: {chain:?}");
    }
    let status = cluster.status();
    assert!(status.warnings.iter().any(|it| it.contains("`catena trust --drives-are-current`")));
    status.unproven.into_iter().find(|it| it.chain == CHAIN).expect("the status lists the chain")
}

fn order(cluster: &mut Cluster, order: &Admin) {
    cluster.until(seconds(5), |cluster| cluster.planner.admin(order, cluster.now) == Response::Done);
}

fn trust(cluster: &mut Cluster) {
    let unproven = cluster.status().unproven.iter().map(|it| it.chain).collect();
    order(cluster, &Admin::Trust(unproven));
}

/// The power fails, and all but the tail of `CHAIN` reboot.
fn two_return(servers: usize) -> (Cluster, [usize; 3]) {
    let (mut cluster, members) = with_members(servers);
    cluster.set(0..servers, State::Killed);
    (0..servers).filter(|&index| index != members[2]).for_each(|index| reboot(&mut cluster, index));
    (cluster, members)
}

/// The last two members of `CHAIN` die, and the head must commit a write without them.
fn heirs_dropped() -> (Cluster, [usize; 3]) {
    let (mut cluster, members) = with_members(3);
    cluster.set([members[1], members[2]], State::Killed);
    cluster.run(seconds(8));
    cluster.note(members[0], CHAIN, Note::BlockedByHeirs);
    cluster.until(ms(200), |cluster| cluster.heirs(CHAIN).is_empty());
    cluster.fail_over(true);
    cluster.set([members[0]], State::Killed);
    (cluster, members)
}

#[test]
fn two_unproven_holders_wait_for_the_third_until_it_returns_or_is_given_up() {
    let ends: [fn(&mut Cluster, usize); 4] = [
        reboot,
        Cluster::restart_with_empty_drives,
        |cluster, tail| assert_eq!(cluster.order(Admin::Forget, tail, None), Response::Done),
        |cluster, _| trust(cluster),
    ];
    for end in ends {
        let (mut cluster, [.., tail]) = two_return(6);
        assert_waits(&mut cluster);
        cluster.fail_over(true);
        assert_eq!(assert_waits(&mut cluster).waiting_for[0].server, format!("storage-{tail}"));
        end(&mut cluster, tail);
        cluster.until(seconds(4), |cluster| {
            cluster.takes_writes(CHAIN) && !cluster.chain(CHAIN).withholds_reads
        });
        assert_eq!(cluster.status().possibly_rolled_back, []);
    }
}

/// Runs for longer than it takes to declare deaths, and checks every status on the way.
#[track_caller]
fn assert_awaits(cluster: &mut Cluster, servers: &[usize]) {
    let end = cluster.now + seconds(8);
    cluster.until(seconds(9), |cluster| {
        let awaited = cluster.status().awaited_servers;
        assert!(servers.iter().all(|index| awaited.contains(&format!("storage-{index}"))), "{awaited:?}");
        cluster.now >= end
    });
}

#[test]
fn servers_that_miss_the_return_from_a_power_cut_are_awaited_at_every_moment_until_one_order() {
    for (servers, away) in [(3, 2), (8, 2), (8, 3), (8, 7)] {
        let (mut cluster, members) = with_members(servers);
        let others = (0..servers).filter(|index| !members.contains(index));
        let all = Vec::from_iter(members.into_iter().chain(others));
        let (away, back) = all.split_at(away);
        for has_new_manager in [true, false] {
            cluster.set(0..servers, State::Killed);
            if has_new_manager {
                cluster.fail_over(true);
            } else {
                cluster.run(seconds(2));
            }
            assert_awaits(&mut cluster, away);
            for &index in back {
                reboot(&mut cluster, index);
                assert_awaits(&mut cluster, away);
            }
            cluster.fail_over(true);
            assert_awaits(&mut cluster, away);
        }
        trust(&mut cluster);
        cluster.until(seconds(5), |cluster| cluster.status().awaited_servers.is_empty());
        cluster.fail_over(true);
        cluster.until(seconds(1), |cluster| cluster.status().awaited_servers.is_empty());
    }
}

#[test]
fn servers_that_die_while_the_others_keep_running_are_not_awaited() {
    for dead in 1..=3 {
        let (mut cluster, members) = with_members(6);
        cluster.set(members[..dead].iter().copied(), State::Killed);
        for _ in 0..2 {
            for _ in 0..100 {
                cluster.run(ms(100));
                assert_eq!(cluster.status().awaited_servers, [""; 0]);
            }
            cluster.fail_over(true);
            cluster.until(seconds(1), |cluster| cluster.status().awaited_servers.is_empty());
        }
    }
}

#[test]
fn a_lone_member_that_has_restarted_may_take_a_fence_only_if_it_has_provably_lost_nothing() {
    for is_proven in [true, false] {
        let (mut cluster, [head, ..]) = with_members(3);
        cluster.set(0..3, State::Killed);
        if !is_proven {
            reboot(&mut cluster, head);
            assert_waits(&mut cluster);
            trust(&mut cluster);
        }
        cluster.restart(head);
        cluster.until(seconds(20), |cluster| {
            let chain = cluster.chain(CHAIN);
            chain.members.len() == 1 && !chain.withholds_reads
        });
        for _ in 0..4 {
            cluster.note(head, CHAIN, Note::BlockedByHeirs);
            cluster.run(ms(300));
        }
        assert_eq!(cluster.chain(CHAIN).unreconciled.is_empty(), is_proven);
        (0..3).for_each(|index| reboot(&mut cluster, index));
        cluster.until(seconds(20), |cluster| cluster.all_take_writes());
        assert_eq!(cluster.status().possibly_rolled_back, []);
    }
}

/// All of `CHAIN` dies. The head restarts, and takes a fence alone.
fn fenced_alone() -> (Cluster, [usize; 3]) {
    let (mut cluster, members @ [head, ..]) = with_members(3);
    cluster.set(0..3, State::Killed);
    cluster.restart(head);
    cluster.until(seconds(20), |cluster| cluster.members(CHAIN) == [head]);
    while !cluster.chain(CHAIN).unreconciled.is_empty() {
        cluster.note(head, CHAIN, Note::BlockedByHeirs);
        cluster.run(ms(300));
    }
    (cluster, members)
}

#[test]
fn a_fence_on_a_lone_member_does_not_let_two_drives_outvote_the_third() {
    let (mut cluster, [head, middle, tail]) = fenced_alone();
    [head, middle].into_iter().for_each(|index| reboot(&mut cluster, index));
    cluster.run(seconds(1));
    assert_eq!(assert_waits(&mut cluster).waiting_for[0].server, format!("storage-{tail}"));
    cluster.nodes[tail].is_ahead = true;
    reboot(&mut cluster, tail);
    cluster.until(seconds(4), |cluster| cluster.takes_writes(CHAIN));
    assert_eq!(cluster.members(CHAIN)[0], tail);
}

#[test]
fn the_operator_can_trust_the_other_holders_if_a_lone_member_is_destroyed_after_a_fence() {
    let (mut cluster, [head, middle, tail]) = fenced_alone();
    cluster.restart_with_empty_drives(head);
    for index in [middle, tail] {
        // They had staged a write that had not reached the head's drive.
        cluster.nodes[index].highest = version(9);
        cluster.restart(index);
    }
    assert_waits(&mut cluster);
    trust(&mut cluster);
    cluster.until_replicated(seconds(10));
}

fn version(sequence: u64) -> Version {
    Version { chain: ChainVersion(1), sequence }
}

/// Restarts a server with drives that do not open, and returns their last reports.
fn restart_damaged(
    cluster: &mut Cluster,
    index: usize,
    newest: Option<Vec<NewestVersions>>,
) -> Vec<TargetReport> {
    let drives = std::mem::take(&mut cluster.nodes[index].heartbeat.targets);
    let bay = |(number, drive): (u16, &TargetReport)| BayInfo {
        number,
        directory: String::new(),
        problem: Some("damaged".into()),
        damaged: Some(drive.id),
        newest: newest.clone(),
        is_unreadable: false,
        is_opening: false,
    };
    cluster.nodes[index].heartbeat.unusable = (0..).zip(&drives).map(bay).collect();
    cluster.restart(index);
    drives
}

#[test]
fn a_damaged_drive_that_may_have_newer_writes_is_waited_for_until_the_operator_trusts_the_others() {
    let ahead = vec![NewestVersions { chain: CHAIN, highest: version(9), staged: StagedVersions::default() }];
    for (newest, warned) in [(None, vec![]), (Some(ahead), vec![CHAIN])] {
        let (mut cluster, [.., tail]) = two_return(3);
        restart_damaged(&mut cluster, tail, newest);
        assert_eq!(assert_waits(&mut cluster).waiting_for[0].server, format!("storage-{tail}"));
        cluster.fail_over(true);
        assert_waits(&mut cluster);
        trust(&mut cluster);
        cluster.until(seconds(8), |cluster| cluster.all_take_writes());
        assert_eq!(cluster.status().possibly_rolled_back, warned);
    }
}

#[test]
fn a_damaged_drive_with_a_write_that_was_overtaken_is_waited_for() {
    let staged = |sequences: &[u64]| StagedVersions::from_iter(sequences.iter().copied().map(version));
    for (on_middle, is_lost) in [([7, 9], true), ([7, 8], false)] {
        let (mut cluster, [head, middle, tail]) = two_return(3);
        cluster.nodes.iter_mut().for_each(|node| node.highest = version(9));
        for (index, sequences) in [(head, [7, 9]), (middle, on_middle)] {
            for drive in &mut cluster.nodes[index].heartbeat.targets {
                drive.staged_versions = vec![(CHAIN, staged(&sequences))];
            }
        }
        cluster.nodes[tail].is_ahead = is_lost;
        let newest = NewestVersions { chain: CHAIN, highest: version(9), staged: staged(&[7, 8, 9]) };
        restart_damaged(&mut cluster, tail, Some(vec![newest]));
        if is_lost {
            assert_waits(&mut cluster);
            trust(&mut cluster);
        }
        cluster.until(seconds(8), |cluster| cluster.all_take_writes());
        assert_eq!(cluster.status().possibly_rolled_back == [CHAIN], is_lost);
    }
}

#[test]
fn a_drive_that_is_too_damaged_to_open_is_not_waited_for_but_is_compared_if_it_opens_later() {
    for is_reformatted in [false, true] {
        let (mut cluster, [.., tail]) = two_return(3);
        let drives = restart_damaged(&mut cluster, tail, Some(Vec::new()));
        cluster.until(seconds(8), |cluster| cluster.all_take_writes());
        cluster.fail_over(true);
        cluster.run(seconds(5));
        let node = &mut cluster.nodes[tail];
        (node.heartbeat.targets, node.heartbeat.unusable) = (drives, Vec::new());
        if is_reformatted {
            cluster.restart_with_empty_drives(tail);
        } else {
            // It has only staged the write that the others have lost.
            (node.highest, node.is_ahead) = (Version { chain: ChainVersion(1), sequence: 9 }, true);
            reboot(&mut cluster, tail);
            cluster.until(seconds(5), |cluster| cluster.members(CHAIN) == [tail]);
            cluster.nodes[tail].is_ahead = false;
        }
        cluster.until_replicated(seconds(60));
        assert_eq!(cluster.status().possibly_rolled_back, []);
    }
}

#[test]
fn a_holder_that_has_kept_its_token_ends_the_wait_even_if_it_returns_second() {
    let (mut cluster, [head, middle, _]) = with_members(3);
    cluster.set(0..3, State::Killed);
    reboot(&mut cluster, head);
    assert_waits(&mut cluster);
    cluster.restart(middle);
    cluster.until(seconds(2), |cluster| cluster.takes_writes(CHAIN));
}

#[test]
fn a_token_that_was_kept_only_since_the_outage_proves_nothing() {
    let (mut cluster, [head, middle, _]) = two_return(3);
    assert_waits(&mut cluster);
    for restarted in [&[head][..], &[middle], &[head, middle]] {
        restarted.iter().for_each(|&index| cluster.restart(index));
        assert_waits(&mut cluster);
    }
}

#[test]
fn a_member_that_was_found_to_be_behind_proves_nothing_as_an_heir() {
    let (mut cluster, [head, middle, _]) = with_members(3);
    cluster.set(0..3, State::Killed);
    reboot(&mut cluster, head);
    assert_waits(&mut cluster);
    cluster.nodes[middle].is_ahead = true;
    cluster.restart(middle);
    cluster.until(seconds(2), |cluster| cluster.members(CHAIN) == [middle]);
    cluster.set([middle], State::Killed);
    cluster.until(seconds(8), |cluster| cluster.members(CHAIN) == [head]);
    assert_waits(&mut cluster);
}

#[test]
fn a_restored_table_still_waits_for_the_third_holder() {
    let (mut cluster, [.., tail]) = two_return(3);
    let backup = cluster.back_up();
    assert_waits(&mut cluster);
    let rebuild = cluster.rebuild(backup);
    cluster.restore(rebuild);
    assert_waits(&mut cluster);
    cluster.nodes[tail].is_ahead = true;
    reboot(&mut cluster, tail);
    cluster.until(seconds(4), |cluster| cluster.takes_writes(CHAIN));
    assert_eq!(cluster.members(CHAIN)[0], tail);
}

#[test]
fn a_fourth_holder_is_compared_too() {
    let (mut cluster, [head, ..]) = with_members(4);
    cluster.order(Admin::Drain, head, None);
    cluster.until(seconds(60), |cluster| cluster.members(CHAIN).len() == 4);
    let last = cluster.members(CHAIN)[3];
    cluster.fail_over(false);
    cluster.set(0..4, State::Killed);
    (0..4).filter(|&index| index != last).for_each(|index| reboot(&mut cluster, index));
    assert_waits(&mut cluster);
    reboot(&mut cluster, last);
    cluster.until_replicated(seconds(10));
}

#[test]
fn dropped_heirs_bring_the_chain_back_at_the_operators_word_and_cannot_be_abandoned() {
    let (mut cluster, [head, middle, tail]) = heirs_dropped();
    cluster.restart_with_empty_drives(head);
    [middle, tail].into_iter().for_each(|index| cluster.restart(index));
    assert!(assert_waits(&mut cluster).is_behind);
    assert!(matches!(cluster.planner.admin(&Admin::Abandon(vec![CHAIN]), cluster.now), Response::Refused(_)));
    trust(&mut cluster);
    cluster.until_replicated(seconds(10));
    assert_eq!(cluster.status().possibly_rolled_back, [CHAIN]);
}

#[test]
fn dropped_heirs_are_the_second_opinion_when_the_last_member_reboots() {
    let (mut cluster, members) = heirs_dropped();
    members.into_iter().for_each(|index| reboot(&mut cluster, index));
    cluster.until_replicated(seconds(5));
}

#[test]
fn the_other_holders_take_over_from_one_that_is_destroyed_before_it_has_served() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.set(0..3, State::Killed);
    reboot(&mut cluster, head);
    assert_waits(&mut cluster);
    cluster.note(head, CHAIN, Note::BlockedByHeirs);
    cluster.until(ms(200), |cluster| cluster.heirs(CHAIN).is_empty());
    cluster.restart_with_empty_drives(head);
    [middle, tail].into_iter().for_each(|index| reboot(&mut cluster, index));
    cluster.until_replicated(seconds(15));
}

#[test]
fn old_copies_bring_the_chain_back_at_the_operators_word_with_a_warning() {
    for returning in [1, 3] {
        let (mut cluster, members) = with_members(3);
        cluster.set(0..3, State::Killed);
        members[..returning].iter().for_each(|&index| lose_writes(&mut cluster, index));
        assert!(assert_waits(&mut cluster).is_behind);
        cluster.fail_over(true);
        assert_waits(&mut cluster);
        trust(&mut cluster);
        cluster
            .until(seconds(5), |it| it.members(CHAIN).len() == returning && !it.chain(CHAIN).withholds_reads);
        assert_eq!(cluster.status().possibly_rolled_back.len(), cluster.chains().len());
    }
}

#[test]
fn every_drive_of_a_large_cluster_that_loses_its_last_seconds_is_known_for_an_old_copy() {
    let (servers, drives) = (80, 4);
    let mut cluster =
        Cluster::with(servers, drives, Settings { chains_per_target: 1, ..Settings::default() });
    cluster.nodes[0].heartbeat.format_level = catena_types::FormatLevel::NEWEST;
    cluster.until(seconds(5), |it| it.planner.format_level() == catena_types::FormatLevel::NEWEST);
    let commit_sequences = |cluster: &Cluster| {
        Vec::from_iter(cluster.nodes.iter().flat_map(|it| &it.heartbeat.targets).map(|it| it.commit_sequence))
    };
    let kept = commit_sequences(&cluster);
    cluster.run(ms(1500));
    cluster.set(0..servers, State::Killed);
    cluster.fail_over(false);
    for (drive, sequence) in cluster.nodes.iter_mut().flat_map(|it| &mut it.heartbeat.targets).zip(kept) {
        drive.commit_sequence = sequence;
    }
    (0..servers).for_each(|index| reboot(&mut cluster, index));
    cluster.run(seconds(5));
    let is_old_copy = |record: &&Record| matches!(record, Record::Target(it) if it.trusted_from > 0);
    assert_eq!(cluster.back_up().iter().filter(is_old_copy).count(), servers * usize::from(drives));
}

#[test]
fn an_old_copy_is_compared_in_the_background_first_if_no_holder_is_proven() {
    let (mut cluster, [.., tail]) = two_return(3);
    assert_waits(&mut cluster);
    cluster.nodes[tail].is_ahead = true;
    lose_writes(&mut cluster, tail);
    cluster.until(seconds(1), |cluster| cluster.chain(CHAIN).joiner.is_some());
    assert_eq!(cluster.chain(CHAIN).joiner.unwrap().stage, JoinStage::Copying);
    cluster.until(seconds(5), |cluster| cluster.takes_writes(CHAIN));
    assert_eq!(cluster.members(CHAIN)[0], tail);
}

#[test]
fn a_copy_that_missed_writes_is_named_and_used_only_on_its_own_order() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.set([head], State::Killed);
    cluster.run(seconds(5));
    cluster.set([middle, tail], State::Killed);
    cluster.run(seconds(8));
    [middle, tail].into_iter().for_each(|index| cluster.restart_with_empty_drives(index));
    cluster.run(seconds(8));
    cluster.restart(head);
    cluster.run(seconds(15));
    order(&mut cluster, &Admin::Trust(vec![CHAIN]));
    cluster.run(seconds(15));
    let status = cluster.status();
    assert_eq!((cluster.memberships(head), status.unproven.len()), (0, 0));
    assert_eq!(cluster.owner(status.unavailable[0].older_copies[0]), head);
    order(&mut cluster, &Admin::TrustOlderCopies(status.unavailable.iter().map(|it| it.chain).collect()));
    cluster.until_replicated(seconds(15));
    assert!(cluster.status().possibly_rolled_back.contains(&CHAIN));
}

#[test]
fn one_command_brings_every_chain_back_if_a_drive_hangs_after_a_power_cut() {
    for has_the_newest_version in [false, true] {
        let mut cluster = Cluster::of(3);
        cluster.set(0..3, State::Killed);
        cluster.nodes[usize::from(!has_the_newest_version)].highest.sequence = 9;
        cluster.nodes[0].mibps = [0; 4];
        cluster.nodes[0].is_hung = true;
        (0..3).for_each(|index| reboot(&mut cluster, index));
        assert_eq!(assert_waits(&mut cluster).waiting_for[0].server, "storage-0");
        trust(&mut cluster);
        cluster.until(seconds(5), |cluster| cluster.all_take_writes());
    }
}

#[test]
fn heirs_that_have_lost_nothing_take_over_from_a_member_whose_drive_hangs() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.set([middle, tail], State::Killed);
    cluster.run(seconds(8));
    (cluster.nodes[head].mibps, cluster.nodes[head].is_hung) = ([0; 4], true);
    [middle, tail].into_iter().for_each(|index| cluster.restart(index));
    cluster.until(seconds(15), |cluster| cluster.all_take_writes() && cluster.memberships(head) == 0);
}

#[test]
fn a_member_whose_drive_hangs_keeps_its_heirs_although_a_request_waits_for_them() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.set([middle, tail], State::Killed);
    cluster.run(seconds(8));
    (cluster.nodes[head].mibps, cluster.nodes[head].is_hung) = ([0; 4], true);
    cluster.run(seconds(3));
    cluster.note(head, CHAIN, Note::BlockedByHeirs);
    cluster.run(seconds(1));
    [middle, tail].into_iter().for_each(|index| cluster.restart(index));
    cluster.until(seconds(15), |cluster| cluster.takes_writes(CHAIN) && cluster.memberships(head) == 0);
}

#[test]
fn a_former_holder_that_may_have_the_last_copy_cannot_be_forgotten() {
    let (mut cluster, members) = with_members(3);
    cluster.set(0..3, State::Killed);
    members.into_iter().for_each(|index| lose_writes(&mut cluster, index));
    assert_waits(&mut cluster);
    cluster.nodes[0].heartbeat.targets[0].failure = Some("its controller hangs".into());
    cluster.run(seconds(1));
    assert!(matches!(cluster.order(Admin::Forget, 0, Some(0)), Response::Refused(_)));
}

#[test]
fn a_drive_that_the_backup_does_not_know_proves_nothing_after_a_reboot() {
    let (mut cluster, [head, ..]) = with_members(3);
    let mut backup = cluster.back_up();
    backup.retain(|record| !matches!(record, Record::Target(it) if cluster.owner(it.id) == head));
    reboot(&mut cluster, head);
    let rebuild = cluster.rebuild(backup);
    cluster.set((0..3).filter(|&index| index != head), State::Killed);
    cluster.restore(rebuild);
    cluster.until(seconds(10), |cluster| cluster.members(CHAIN) == [head]);
    assert_waits(&mut cluster);
}

#[test]
fn a_drive_that_was_reopened_while_the_table_was_lost_proves_nothing() {
    let (mut cluster, [head, ..]) = with_members(3);
    let backup = cluster.back_up();
    for drive in &mut cluster.nodes[head].heartbeat.targets {
        drive.open_sequence += 1;
        drive.continuity_token += 1;
        drive.commit_sequence_at_open = drive.commit_sequence;
        drive.was_granted = Some(false);
    }
    let rebuild = cluster.rebuild(backup);
    cluster.set((0..3).filter(|&index| index != head), State::Killed);
    cluster.restore(rebuild);
    cluster.until(seconds(10), |cluster| cluster.members(CHAIN) == [head]);
    assert_waits(&mut cluster);
}

#[test]
fn a_restore_does_not_forget_that_an_heir_has_rebooted() {
    // The heir is running, has restarted, or is down during the restore.
    for (is_backup_older, heir) in [true, false].into_iter().flat_map(|it| (0..3).map(move |heir| (it, heir)))
    {
        let (mut cluster, [head, middle, tail]) = with_members(3);
        let older = cluster.back_up();
        cluster.copy_time = seconds(1000);
        cluster.set([middle, tail], State::Killed);
        cluster.until(seconds(10), |cluster| cluster.members(CHAIN) == [head]);
        reboot(&mut cluster, middle);
        cluster.until(seconds(10), |cluster| cluster.holds_lease(middle));
        let backup = if is_backup_older { older } else { cluster.back_up() };
        match heir {
            1 => cluster.restart(middle),
            2 => cluster.set([middle], State::Killed),
            _ => {}
        }
        let rebuild = cluster.rebuild(backup);
        cluster.set([head], State::Killed);
        cluster.manager_paused = true;
        cluster.run(seconds(3));
        cluster.manager_paused = false;
        cluster.restore(rebuild);
        if heir == 2 {
            cluster.restart(middle);
        }
        cluster.until(seconds(10), |cluster| cluster.members(CHAIN) == [middle]);
        assert_waits(&mut cluster);
    }
}

#[test]
fn holders_that_have_no_room_are_compared_all_the_same_and_again_after_the_next_outage() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.nodes[head].highest.sequence = 9;
    for index in [middle, tail] {
        cluster.nodes[index].lacks_room = true;
        cluster.nodes[index].heartbeat.targets.iter_mut().for_each(|drive| drive.is_file_system_full = true);
    }
    for _ in 0..2 {
        cluster.set(0..3, State::Killed);
        [head, middle].into_iter().for_each(|index| reboot(&mut cluster, index));
        assert_waits(&mut cluster);
        cluster.fail_over(true);
        reboot(&mut cluster, tail);
        cluster.until(seconds(7), |cluster| !cluster.chain(CHAIN).withholds_reads);
        assert_eq!(cluster.members(CHAIN), [head]);
        cluster.until(seconds(1), |cluster| cluster.planner.table(0).full_chains.contains(&CHAIN));
    }
    // A member that has provably lost nothing needs no new comparison, and writes must go on failing.
    cluster.restart(head);
    cluster.run(seconds(10));
    cluster.until(seconds(1), |cluster| cluster.planner.table(0).full_chains.contains(&CHAIN));
    cluster.nodes.iter_mut().for_each(|node| node.lacks_room = false);
    cluster.until_replicated(seconds(10));
    cluster.until(seconds(1), |cluster| cluster.planner.table(0).full_chains.is_empty());
}

#[test]
fn the_operator_can_have_reads_served_without_a_full_holder_that_is_ahead() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.nodes[head].highest.sequence = 9;
    cluster.set(0..3, State::Killed);
    for index in [middle, tail] {
        let node = &mut cluster.nodes[index];
        (node.lacks_room, node.is_ahead) = (true, index == tail);
        node.heartbeat.targets.iter_mut().for_each(|drive| drive.is_file_system_full = true);
    }
    [head, middle, tail].into_iter().for_each(|index| reboot(&mut cluster, index));
    assert_eq!(assert_waits(&mut cluster).waiting_for[0].server, format!("storage-{tail}"));
    trust(&mut cluster);
    cluster.until(seconds(2), |cluster| !cluster.chain(CHAIN).withholds_reads);
}

#[test]
fn an_old_copy_that_is_ahead_does_not_hide_that_the_chain_may_have_lost_writes() {
    let (mut cluster, [head, middle, tail]) = with_members(3);
    cluster.run(seconds(3));
    cluster.set(0..3, State::Killed);
    reboot(&mut cluster, head);
    for index in [middle, tail] {
        lose_writes(&mut cluster, index);
        cluster.nodes[index].is_ahead = true;
    }
    cluster.until(seconds(10), |cluster| [[middle], [tail]].iter().any(|it| cluster.members(CHAIN) == it));
    cluster.nodes.iter_mut().for_each(|node| node.is_ahead = false);
    cluster.until_replicated(seconds(60));
    assert!(cluster.status().possibly_rolled_back.contains(&CHAIN));
}

fn two_return_at_the_newest_level() -> (Cluster, [usize; 3]) {
    let (mut cluster, members) = with_members(3);
    let finalise = Admin::Finalise(catena_types::FormatLevel::NEWEST);
    cluster.until(seconds(60), |cluster| cluster.planner.admin(&finalise, cluster.now) == Response::Done);
    cluster.set(members, State::Killed);
    members[..2].iter().for_each(|&index| reboot(&mut cluster, index));
    (cluster, members)
}

/// The chain is trusted without its tail, which alone has a write that a later one had overtaken.
fn trusted_without_an_overtaken_write() -> (Cluster, [usize; 3]) {
    trust_without_an_overtaken_write(two_return(3))
}

fn trust_without_an_overtaken_write(
    (mut cluster, [head, middle, tail]): (Cluster, [usize; 3]),
) -> (Cluster, [usize; 3]) {
    for (index, sequences) in [(head, &[7, 9][..]), (middle, &[7, 9]), (tail, &[7, 8, 9])] {
        cluster.nodes[index].highest = version(9);
        for drive in &mut cluster.nodes[index].heartbeat.targets {
            drive.staged_versions = vec![(CHAIN, sequences.iter().copied().map(version).collect())];
        }
    }
    assert_waits(&mut cluster);
    trust(&mut cluster);
    cluster.until(seconds(8), |cluster| cluster.all_take_writes());
    (cluster, [head, middle, tail])
}

#[test]
fn a_late_holder_that_has_committed_an_overtaken_write_is_kept_after_the_members_have_forgotten_the_gap() {
    for uncommitted in [vec![], vec![(CHAIN, version(8))]] {
        let (cluster, members) = two_return_at_the_newest_level();
        let holder = cluster.chain(CHAIN).tail().unwrap().target;
        let (mut cluster, [head, middle, tail]) = trust_without_an_overtaken_write((cluster, members));
        for index in [head, middle] {
            cluster.nodes[index].highest = version(10);
            cluster.nodes[index].heartbeat.targets.iter_mut().for_each(|drive| drive.staged_versions.clear());
        }
        cluster.fail_over(true);
        cluster.run(seconds(8));
        let is_committed = uncommitted.is_empty();
        cluster.nodes[tail]
            .heartbeat
            .targets
            .iter_mut()
            .for_each(|it| it.uncommitted = Some(uncommitted.clone()));
        reboot(&mut cluster, tail);
        cluster.run(seconds(15));
        assert!(!cluster.chain(CHAIN).has_member(holder));
        let status = cluster.status();
        assert_eq!(status.rolled_back.iter().any(|it| !it.preserved_on.is_empty()), is_committed);
        assert!(is_committed || status.possibly_rolled_back.contains(&CHAIN), "nothing warns of the write");
    }
}

#[test]
fn a_late_holder_with_a_write_that_it_has_only_staged_is_kept_although_the_chain_has_been_written() {
    for (is_overtaken, resolution) in [(true, Resolution::Merge), (false, Resolution::Discard)] {
        let (mut cluster, [head, middle, tail]) = two_return_at_the_newest_level();
        let holder = cluster.chain(CHAIN).tail().unwrap().target;
        if is_overtaken {
            (cluster, _) = trust_without_an_overtaken_write((cluster, [head, middle, tail]));
        } else {
            cluster.nodes[tail].highest = version(9);
            assert_waits(&mut cluster);
            trust(&mut cluster);
            cluster.until(seconds(8), |cluster| cluster.all_take_writes());
        }
        [head, middle].into_iter().for_each(|index| cluster.nodes[index].highest = version(10));
        cluster.run(seconds(2));
        reboot(&mut cluster, tail);
        cluster.run(seconds(60));
        assert!(!cluster.chain(CHAIN).has_member(holder), "its copy is overwritten");
        assert!(!cluster.nodes[tail].discarded.contains(&(holder, CHAIN)));
        let status = cluster.status();
        assert!(status.possibly_diverged.iter().any(|it| it.chain == CHAIN) && status.rolled_back.is_empty());

        cluster.nodes[tail].is_ahead = true;
        order(&mut cluster, &Admin::Resolve(vec![CHAIN], resolution));
        cluster.until(seconds(8), |cluster| match resolution {
            Resolution::Merge => cluster.chain(CHAIN).head().is_some_and(|it| it.target == holder),
            _ => cluster.nodes[tail].discarded.contains(&(holder, CHAIN)),
        });
    }
}

#[test]
fn a_late_holder_with_a_write_that_was_overtaken_is_compared_before_it_is_overwritten() {
    let (mut cluster, [.., tail]) = trusted_without_an_overtaken_write();
    reboot(&mut cluster, tail);
    cluster.until(seconds(8), |cluster| cluster.chain(CHAIN).joiner.is_some());
    assert_eq!(cluster.chain(CHAIN).unreconciled.len(), 1, "it joins as an ordinary spare");
}

#[test]
fn an_unproven_chain_waits_for_a_holder_whose_bay_another_holder_has_taken() {
    let mut cluster = Cluster::with(3, 1, Settings::default());
    cluster.set(0..3, State::Killed);
    let moved = cluster.nodes[2].heartbeat.targets.remove(0);
    cluster.move_drive(1, 0, 2);
    [0, 2].into_iter().for_each(|index| reboot(&mut cluster, index));
    assert_waits(&mut cluster);
    assert_eq!(cluster.chain(CHAIN).unreconciled, [moved.id]);
}

#[test]
fn a_former_holder_that_was_resynced_earlier_is_no_old_copy() {
    let (mut cluster, [first, resynced, last]) = with_members(3);
    let finalise = Admin::Finalise(catena_types::FormatLevel::NEWEST);
    cluster.until(seconds(60), |cluster| cluster.planner.admin(&finalise, cluster.now) == Response::Done);
    lose_writes(&mut cluster, resynced);
    cluster.run(seconds(5));
    cluster.until_replicated(seconds(120));
    for server in [first, resynced] {
        cluster.set([server], State::Killed);
        cluster.run(seconds(8));
    }
    cluster.note(last, CHAIN, Note::BlockedByHeirs);
    cluster.until(ms(200), |cluster| cluster.heirs(CHAIN).is_empty());
    cluster.fail_over(true);
    let record = &cluster.planner.table[CHAIN].record;
    let stored = BTreeSet::from_iter(record.former_holders().map(|target| {
        let incarnation = cluster.planner.fleet.targets[&target].record.drive_incarnation;
        assert_eq!(record.incarnation_of_former_holder(target), incarnation);
        incarnation
    }));
    assert!(stored.last() > Some(&0), "the resynced drive is no former holder");
    reboot(&mut cluster, last);
    assert_waits(&mut cluster);
    reboot(&mut cluster, resynced);
    cluster.until(seconds(60), |cluster| cluster.takes_writes(CHAIN));
    assert_eq!(cluster.chain(CHAIN).version.last_rollback(), None);
}

#[cfg(debug_assertions)]
#[test]
fn an_unproven_chain_is_settled_as_far_as_its_best_member_that_is_no_old_copy() {
    let _open = catena_types::Gate::SettledFiles.open_in_test();
    let age = |revision| {
        let recorded_at = [(0, Lineage { lineage_id: 1, revision })].into_iter().collect();
        Some(DriveAge { recorded_at, member_of: vec![CHAIN] })
    };
    let save = |cluster: &mut Cluster, server: usize, settled| {
        for drive in &mut cluster.nodes[server].heartbeat.targets {
            (drive.age, drive.settled_age) = (age(900), age(settled));
        }
    };
    let settled = |cluster: &Cluster| cluster.planner.settled(0, &[CHAIN])[0].2;
    for (restart, expected) in [(reboot as fn(&mut Cluster, usize), 200), (lose_writes, 100)] {
        let (mut cluster, [head, middle, tail]) = with_members(3);
        let finalise = Admin::Finalise(catena_types::FormatLevel::NEWEST);
        cluster.until(seconds(60), |cluster| cluster.planner.admin(&finalise, cluster.now) == Response::Done);
        cluster.set(0..3, State::Killed);
        save(&mut cluster, head, 100);
        save(&mut cluster, middle, 200);
        reboot(&mut cluster, head);
        restart(&mut cluster, middle);
        assert_waits(&mut cluster);
        cluster.fail_over(true);
        assert_eq!(settled(&cluster), expected);

        // What a drive saves after the power cut says nothing of the writes that it lost then.
        save(&mut cluster, head, 800);
        reboot(&mut cluster, head);
        assert_waits(&mut cluster);
        assert_eq!(settled(&cluster), expected);
        reboot(&mut cluster, tail);
        cluster.until(seconds(60), |cluster| cluster.takes_writes(CHAIN));
        assert_eq!(settled(&cluster), 0);
    }
}
