//! A table that is lost, and made anew from a backup that the cluster has long outgrown.

use std::collections::BTreeSet;

use catena_types::{Chain, ChainId, Era, TargetId};
use catena_wire::manager::{Admin, Response, TargetState};

use super::cluster::{Cluster, State};
use super::seconds;

fn members(cluster: &Cluster) -> Vec<Vec<TargetId>> {
    let of = |chain: &Chain| chain.members.iter().map(|member| member.target).collect();
    cluster.chains().iter().map(of).collect()
}

#[test]
fn the_drives_have_the_last_word_on_members_and_on_chains_that_the_backup_lacks() {
    let mut cluster = Cluster::of(4);
    let (backup, first) = (cluster.back_up(), members(&cluster));
    (4..12).for_each(|index| _ = cluster.add(&format!("rack-{index}"), 2));
    cluster.order(Admin::Drain, 0, None);
    cluster.until(seconds(600), |cluster| cluster.memberships(0) == 0);
    cluster.run(seconds(120));
    let latest = members(&cluster);
    assert!(latest.len() > first.len());

    let rebuild = cluster.rebuild(backup);
    assert_eq!(rebuild.missing(), BTreeSet::new());
    cluster.restore(rebuild);
    assert_eq!(members(&cluster), latest);
    cluster.until_replicated(seconds(1));
}

#[test]
fn a_joiner_is_not_kept_and_a_silent_server_is_named_though_the_backup_never_knew_it() {
    let mut cluster = Cluster::of(3);
    let backup = cluster.back_up();
    let new = cluster.add("rack-3", 2);
    cluster.until(seconds(60), |cluster| cluster.memberships(new) > 0);
    cluster.copy_time = seconds(1000);
    cluster.restart_with_empty_drives(0);
    cluster.run(seconds(30));
    assert!(cluster.chains().iter().any(|chain| chain.joiner.is_some()));

    cluster.set([1, new], State::Paused);
    let missing = cluster.rebuild(backup.clone()).missing();
    assert_eq!(missing, ["10.0.0.1:7003", "storage-1"].map(String::from).into());
    cluster.set([1, new], State::Running);
    let (latest, rebuild) = (members(&cluster), cluster.rebuild(backup));
    cluster.restore(rebuild);
    assert_eq!(members(&cluster), latest);
    cluster.copy_time = seconds(1);
    cluster.until_replicated(seconds(120));
}

#[test]
fn restoring_one_backup_twice_or_after_a_volume_never_repeats_an_era() {
    let mut cluster = Cluster::of(3);
    let (backup, mut last) = (cluster.back_up(), Era::default());
    for _ in 0..2 {
        let wanted = last.next().unwrap();
        cluster
            .until(seconds(1), |it| it.planner.admin(&Admin::AdvanceEra(wanted), it.now) == Response::Done);
        cluster.run(seconds(1));
        let rebuild = cluster.rebuild(backup.clone());
        cluster.restore(rebuild);
        cluster.until_replicated(seconds(1));
        last = cluster.planner.era();
        assert!(last > wanted && cluster.chain(ChainId(1)).version.0 >= last.first_revision());
    }
}

#[test]
fn drives_that_may_have_gone_on_without_an_evicted_member_are_named() {
    let mut cluster = Cluster::of(3);
    let backup = cluster.back_up();
    cluster.set([0], State::Killed);
    cluster.run(seconds(5));
    cluster.set([0], State::Running);
    let mut missing_without_a_drive_of = |index: usize| {
        cluster.nodes[index].heartbeat.targets.pop();
        cluster.restart(index);
        cluster.rebuild(backup.clone()).missing()
    };
    assert_eq!(missing_without_a_drive_of(1), ["storage-1".to_owned()].into());
    assert_eq!(missing_without_a_drive_of(2), ["storage-1", "storage-2"].map(String::from).into());
}

#[test]
fn a_chain_with_writes_from_a_version_that_no_drive_remembers_is_compared_before_it_serves() {
    let mut cluster = Cluster::of(3);
    cluster.nodes[1].highest.chain.0 = 1000;
    cluster.restart(1);
    let backup = cluster.back_up();
    let rebuild = cluster.rebuild(backup);
    cluster.manager_paused = true;
    cluster.run(seconds(3));
    cluster.manager_paused = false;
    cluster.restore(rebuild);
    assert!(cluster.chains().iter().all(|chain| chain.withholds_reads && cluster.members(chain.id) == [1]));
    cluster.until_replicated(seconds(5));
}

#[test]
fn a_drive_moves_while_its_old_server_runs_and_a_restore_leaves_it_there() {
    let mut cluster = Cluster::of(4);
    cluster.nodes[3].heartbeat.targets[1].failure = Some("it was pulled".into());
    cluster.run(seconds(1));
    cluster.move_drive(3, 1, 0);
    cluster.until_replicated(seconds(30));
    assert!(cluster.holds_lease(0) && cluster.holds_lease(3) && cluster.drives(0).len() == 3);
    let backup = cluster.back_up();
    let rebuild = cluster.rebuild(backup);
    cluster.restore(rebuild);
    cluster.run(seconds(5));
    assert!(cluster.holds_lease(0) && cluster.holds_lease(3) && cluster.drives(0).len() == 3);
}

#[test]
fn a_drive_that_has_had_a_grant_stays_a_member() {
    let mut cluster = Cluster::of(3);
    let backup = cluster.back_up();
    cluster.nodes[0].heartbeat.targets.iter_mut().for_each(|drive| drive.continuity_token += 1);
    cluster.restart(0);
    cluster.run(seconds(30));
    let (latest, rebuild) = (members(&cluster), cluster.rebuild(backup));
    cluster.restore(rebuild);
    let restored = cluster.chains();
    cluster.run(seconds(5));
    assert_eq!((members(&cluster), cluster.chains()), (latest, restored));
}

#[test]
fn a_server_that_was_rebuilt_elsewhere_before_a_restore_can_be_drained_and_discards_its_copies() {
    let mut cluster = Cluster::of(4);
    cluster.set([3], State::Killed);
    cluster.order(Admin::Drain, 3, None);
    cluster.run(seconds(5));
    cluster.until_replicated(seconds(600));
    let (backup, latest) = (cluster.back_up(), members(&cluster));
    cluster.restart(3);
    let rebuild = cluster.rebuild(backup);
    cluster.restore(rebuild);
    cluster.until(seconds(30), |it| it.drives(3).iter().all(|drive| drive.state == TargetState::Drained));
    cluster.until(seconds(30), |it| it.drives(3).iter().all(|drive| drive.stored_bytes == 0));
    assert_eq!(members(&cluster), latest);
}
