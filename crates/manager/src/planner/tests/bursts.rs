//! Bursts of writes that saturate the network.

use super::cluster::{Cluster, State};
use super::{ms, seconds};

/// Whether the cluster counts as saturated, and the servers that count as overloaded.
fn advice_for(cluster: &mut Cluster, queues: [u32; 6]) -> (bool, Vec<usize>) {
    (cluster.nodes.iter_mut().zip(queues)).for_each(|(node, it)| node.heartbeat.network.queued_writes = it);
    cluster.run(ms(500));
    let advice = cluster.planner.table(0).link_queues;
    let is_overloaded = |&index: &usize| advice.overloaded.contains(&cluster.nodes[index].heartbeat.address);
    (advice.is_saturated, (0..6).filter(is_overloaded).collect())
}

#[test]
fn clients_learn_whether_most_servers_have_a_queue_and_which_have_the_long_ones() {
    let mut cluster = Cluster::of(6);
    assert_eq!(advice_for(&mut cluster, [0; 6]), (false, vec![]));
    assert_eq!(advice_for(&mut cluster, [5, 7, 8, 9, 12, 15]), (true, vec![]));
    assert_eq!(advice_for(&mut cluster, [1, 4, 4, 6, 14, 29]), (true, vec![4, 5]));
    assert_eq!(advice_for(&mut cluster, [0, 0, 1, 3, 12, 26]), (false, vec![4, 5]));
    cluster.set([5], State::Killed);
    cluster.run(seconds(3));
    assert_eq!(advice_for(&mut cluster, [0, 0, 0, 0, 0, 26]), (false, vec![]));
}

/// Sixty-four servers, of which the first `congested` have slow heartbeats.
fn with_congestion(congested: usize) -> Cluster {
    let mut cluster = Cluster::with(64, 1, Default::default());
    cluster.nodes[..congested].iter_mut().for_each(|node| node.heartbeat.delay = ms(200));
    cluster.run(seconds(1));
    cluster
}

fn demoted(cluster: &mut Cluster) -> usize {
    cluster.status().faulty_parts.iter().filter(|part| part.reason.contains("demoted")).count()
}

#[test]
fn few_paths_are_demoted_during_widespread_congestion_until_they_have_failed_for_long() {
    for (congested, is_limited) in [(0, false), (16, true)] {
        let mut cluster = with_congestion(congested);
        let pairs = cluster.chains().into_iter().map(|chain| cluster.members(chain.id));
        let mut free: Vec<usize> = (16..64).collect();
        let mut cuts = Vec::new();
        for members in pairs {
            if cuts.len() < 16 && members[..2].iter().all(|member| free.contains(member)) {
                free.retain(|node| !members[..2].contains(node));
                cuts.push((members[0], members[1]));
            }
        }
        cluster.cuts = cuts;
        cluster.run(seconds(8));
        assert_eq!(demoted(&mut cluster), if is_limited { 8 } else { 16 });
        cluster.until(seconds(5), |cluster| demoted(cluster) == 16);
    }
}

#[test]
fn few_links_are_demoted_during_widespread_congestion_until_they_have_failed_for_long() {
    for (congested, at_first) in [(4, 4), (8, 2)] {
        let mut cluster = with_congestion(congested);
        cluster.nodes[..4].iter_mut().for_each(|node| node.link_mibps = 1);
        cluster.run(seconds(8));
        assert_eq!(demoted(&mut cluster), at_first);
        cluster.until(seconds(15), |cluster| demoted(cluster) == 4);
    }
}
