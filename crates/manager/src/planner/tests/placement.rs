//! How a cluster forms, and what it costs at full size.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::{Chain, TargetId};

use super::cluster::{Cluster, State};
use super::{ms, seconds};
use crate::planner::Settings;

/// The fewest and the most chains in which a target has some position.
fn spread(chains: &[Chain], positions: &[usize]) -> (u32, u32) {
    let mut counts: BTreeMap<TargetId, u32> = BTreeMap::new();
    for (position, member) in chains.iter().flat_map(|chain| chain.members.iter().enumerate()) {
        *counts.entry(member.target).or_default() += u32::from(positions.contains(&position));
    }
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn in_racks(servers: usize, rack_size: usize, drives: u16) -> Cluster {
    let mut cluster = Cluster::empty(Settings { expect_servers: Some(servers), ..Settings::default() });
    for index in 0..servers {
        cluster.add(&format!("rack-{}", index / rack_size), drives);
    }
    cluster.until(seconds(30), |cluster| {
        cluster.planner.table(u64::MAX).chain_count as usize >= servers * usize::from(drives) * 32 / 3
    });
    cluster.run(seconds(2));
    cluster
}

#[test]
fn chains_span_racks_and_share_out_copies_heads_tails_and_partners() {
    for (servers, rack_size, drives) in [(3, 1, 1), (6, 1, 2), (24, 4, 4)] {
        let cluster = in_racks(servers, rack_size, drives);
        let chains = cluster.chains();
        let mut partners = vec![BTreeSet::new(); servers];
        for chain in &chains {
            let members = cluster.members(chain.id);
            assert_eq!(members.iter().map(|index| index / rack_size).collect::<BTreeSet<_>>().len(), 3);
            members.iter().for_each(|&index| partners[index].extend(members.iter().copied()));
            assert_eq!(chain.version.0, 1, "nothing needed moving");
        }
        assert!(partners.iter().all(|partners| partners.len() == servers - rack_size + 1));
        for (positions, least, most) in [(&[0, 1, 2][..], 31, 33), (&[0], 9, 12), (&[2], 9, 12)] {
            let found = spread(&chains, positions);
            assert!(found.0 >= least && found.1 <= most, "{found:?} at {positions:?} with {servers} servers");
        }
    }
}

#[test]
fn a_chain_that_a_call_is_stuck_on_is_changed_in_the_first_of_several_commits() {
    let mut cluster = in_racks(6, 2, 36);
    let is_hit = |cluster: &Cluster, id| cluster.members(id).iter().any(|&index| index < 2);
    let before = cluster.chains();
    let stuck: Vec<_> = before.iter().map(|chain| chain.id).step_by(20).collect();
    cluster.set(0..2, State::Killed);
    cluster.until(seconds(3), |cluster| {
        cluster.planner.note_awaited(stuck.iter().copied());
        !is_hit(cluster, stuck[0])
    });
    assert!(stuck.iter().all(|&id| !is_hit(&cluster, id)));
    assert!(before.iter().any(|chain| is_hit(&cluster, chain.id)), "one commit was enough for all");
}

#[test]
fn the_first_commit_after_a_death_is_short() {
    let mut cluster = in_racks(6, 2, 36);
    let before = cluster.planner.table(u64::MAX).revision;
    cluster.set(0..2, State::Killed);
    cluster.until(seconds(3), |cluster| cluster.planner.table(u64::MAX).revision > before);
    assert_eq!(cluster.planner.changed_since(before).len(), crate::planner::SHORT_BATCH_RECORDS);
}

#[test]
fn a_status_looks_only_at_the_chains_of_a_silent_server_and_counts_all() {
    let mut cluster = Cluster::of(12);
    assert_eq!(cluster.planner.unusual_chains().len(), 0);
    cluster.set([2], State::Killed);
    cluster.until(seconds(2), |cluster| cluster.status().chains.degraded > 0);
    let (hit, chains) = (cluster.memberships(2), cluster.status().chains);
    assert_eq!(cluster.planner.unusual_chains().len(), hit);
    assert_eq!((chains.degraded, chains.healthy), (hit as u32, chains.total - hit as u32));
}

#[test]
fn a_cluster_forms_once_it_has_enough_domains_and_arrivals_have_settled() {
    let mut cluster = Cluster::empty(Settings::default());
    for domain in ["a", "a", "b"] {
        cluster.add(domain, 1);
    }
    cluster.run(seconds(10));
    assert!(cluster.status().warnings[0].contains("failure domains"));
    for domain in ["c", "d", "e"] {
        cluster.add(domain, 1);
        cluster.run(seconds(1));
        assert!(cluster.chains().is_empty());
    }
    cluster.until_replicated(seconds(2));
    assert_eq!(cluster.chains().len(), 64);
}

#[test]
fn the_spellings_of_one_rack_are_one_failure_domain() {
    let mut cluster = Cluster::empty(Settings::default());
    for domain in ["rack-1", "rack-1 ", "Rack-1"] {
        cluster.add(domain, 1);
    }
    cluster.run(seconds(10));
    assert!(cluster.status().warnings[0].contains("and 1 are up"));
    for domain in ["rack-2", "rack-3", "RACK_01"] {
        cluster.add(domain, 1);
    }
    cluster.until_replicated(seconds(20));
    cluster.restart(2);
    cluster.until_replicated(seconds(20));
    for chain in cluster.chains() {
        let members = cluster.members(chain.id);
        assert!(members.contains(&3) && members.contains(&4), "{members:?}");
    }
}

#[test]
fn spellings_that_an_earlier_release_recorded_keep_their_copies_and_are_reported() {
    const SPELLINGS: [&str; 3] = ["rack-1", "rack-1 ", "Rack-1"];
    let mut cluster = Cluster::of(3);
    for (number, domain) in SPELLINGS.into_iter().enumerate() {
        cluster.nodes[number].heartbeat.domain = domain.into();
        let name = &cluster.nodes[number].heartbeat.server;
        cluster
            .planner
            .fleet
            .servers
            .values_mut()
            .find(|it| it.record.name == *name)
            .unwrap()
            .record
            .domain = domain.into();
    }
    for number in 0..SPELLINGS.len() {
        cluster.restart(number);
        cluster.until_replicated(seconds(20));
    }
    let status = cluster.status();
    assert_eq!(Vec::from_iter(status.servers.iter().map(|it| it.domain.as_str())), SPELLINGS);
    assert!(
        status.warnings.iter().any(|it| it.contains("its servers the same `domain`")),
        "{:?}",
        status.warnings
    );
}

#[test]
fn a_single_copy_needs_no_heirs() {
    let mut cluster = Cluster::with(1, 2, Settings { copies: 1, min_copies: 1, ..Settings::default() });
    cluster.restart(0);
    cluster.until_replicated(seconds(1));
}

#[test]
fn a_client_follows_the_table_by_its_changes_across_a_failover() {
    let mut cluster = Cluster::of(6);
    let whole = cluster.planner.table(0);
    assert_eq!((whole.chains.len(), whole.chain_count, whole.has_more), (128, 128, false));
    // 4 TiB, less the drives' reserves and the cluster's margin.
    assert_eq!(whole.space.capacity_bytes >> 30, 4089);
    cluster.set([2], State::Killed);
    cluster.run(seconds(3));
    assert_eq!(cluster.planner.table(0).avoid, []);
    cluster.fail_over(true);
    let delta = cluster.planner.table(whole.revision);
    assert_eq!(delta.space, whole.space, "a new leader knows the free space before it hears from anyone");
    assert_eq!(delta.chains.len(), 64);
    assert!(cluster.planner.table(delta.revision).chains.is_empty());
}

/// `cargo test --release -p catena-manager full_size -- --ignored --nocapture`
// Gives the figures in journal/placement-and-repair.md. Off because it is a measurement. Run it with
// `--ignored` after a change to the planner.
#[test]
#[ignore = "a measurement"]
fn full_size() {
    fn report(cluster: &mut Cluster, what: &str, span: Duration) {
        let (busy, longest) = std::mem::take(&mut cluster.planner_time);
        let share = 100.0 * busy.as_secs_f64() / span.as_secs_f64();
        let batch = std::mem::take(&mut cluster.largest_batch);
        println!("{what}: {span:?}, {share:.1}% of a core, longest call {longest:?}, largest batch {batch}");
    }
    let mut cluster = in_racks(240, 20, 12);
    let formed_in = cluster.now.0 - seconds(1002);
    report(&mut cluster, "forming", formed_in);
    let chains = cluster.chains();
    let spreads = [&[0, 1, 2][..], &[0], &[2]].map(|positions| spread(&chains, positions));
    println!("{} chains; copies, heads and tails of a target: {spreads:?}", chains.len());

    cluster.chain_bytes = 1 << 36;
    cluster.run(seconds(10));
    report(&mut cluster, "idle", seconds(10));
    for (what, victims) in [("a server dies", 0..1), ("a rack dies", 20..40)] {
        cluster.set(victims, State::Killed);
        cluster.run(ms(2000));
        let stall = ms(2000) + cluster.until(seconds(1), |cluster| cluster.all_take_writes());
        report(&mut cluster, what, stall);
    }
    let start = std::time::Instant::now();
    cluster.status();
    let status_time = start.elapsed();
    cluster.fail_over(true);
    println!("status takes {status_time:?}, and loading the records {:?}", start.elapsed() - status_time);
    cluster.run(seconds(5));
    assert!(cluster.all_take_writes());
    report(&mut cluster, "after a failover", seconds(5));
}

#[test]
fn any_servers_chains_are_shared_evenly_with_the_other_drives() {
    let cluster = Cluster::of(24);
    let mut shared = std::collections::BTreeMap::new();
    for chain in cluster.chains() {
        for (member, other) in
            chain.members.iter().flat_map(|one| chain.members.iter().map(move |other| (one, other)))
        {
            *shared.entry((member.target, other.address)).or_insert(0) += u32::from(member != other);
        }
    }
    assert!(shared.values().all(|&chains| chains <= 4), "the mean is 2.8");
}
