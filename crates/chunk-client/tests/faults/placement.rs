use super::*;

/// Every set of three out of six servers.
fn cluster() -> Cluster {
    let chains = (0..6).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c])));
    Cluster::with_chains(6, &chains.collect::<Vec<_>>())
}

fn uses(cluster: &Cluster, chains: &[ChainId]) -> [usize; 6] {
    let has = |id: ChainId, target| cluster.client.chain(id).unwrap().has_member(TargetId(target));
    [0, 1, 2, 3, 4, 5].map(|target| chains.iter().filter(|&&id| has(id, target)).count())
}

#[test]
fn a_stripe_loads_all_targets_alike() {
    let cluster = cluster();
    assert_eq!(uses(&cluster, &cluster.client.choose_chains(8, &[])), [4; 6]);
    assert_eq!(cluster.client.choose_chains(1000, &[]).len(), 20);
}

#[test]
fn a_second_choice_shares_no_target_with_the_first() {
    let cluster = cluster();
    let first = cluster.client.choose_chains(1, &[])[0];
    assert_eq!(uses(&cluster, &[first, cluster.client.choose_chains(1, &[first])[0]]), [1; 6]);
}

#[test]
fn suspect_chains_are_a_last_resort_and_unwritable_ones_are_never_chosen() {
    let cluster = cluster();
    cluster.world().avoid = vec![TargetId(5)];
    eventually(|| uses(&cluster, &cluster.client.choose_chains(20, &[])) == [6, 6, 6, 6, 6, 0]);
    cluster.world().avoid = (0..6).map(TargetId).collect();
    cluster.change(CHAIN, &[0]);
    eventually(|| cluster.client.choose_chains(20, &[]).len() == 19);
    assert!(!cluster.client.choose_chains(20, &[]).contains(&CHAIN));
}

#[test]
fn new_data_keeps_off_a_chain_with_fewer_copies_than_most() {
    let cluster = cluster();
    cluster.change(CHAIN, &[0, 1]);
    eventually(|| !cluster.client.looks_healthy(CHAIN));
    assert_eq!(cluster.client.choose_chains(20, &[]).len(), 19);
}
