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

#[test]
fn an_overloaded_servers_chains_are_left_only_while_others_are_free_of_it() {
    let cluster = cluster();
    let client = &cluster.client;
    let is_left = |&id: &ChainId| client.has_less_loaded_alternative(id);
    let all = client.choose_chains(20, &[]);
    cluster.world().link_queues.overloaded = vec![cluster.members[5].address];
    eventually(|| all.iter().any(is_left));
    let left = Vec::from_iter(all.iter().copied().filter(is_left));
    assert_eq!(uses(&cluster, &left), [4, 4, 4, 4, 4, 10]);
    assert_eq!(uses(&cluster, &client.choose_chains(10, &[]))[5], 0);
    // A stripe over the cluster keeps them, or a long checkpoint's layout would grow with every burst.
    assert!(left.iter().all(|&id| client.looks_healthy(id)));

    cluster.world().link_queues.overloaded = cluster.members[2..].iter().map(|it| it.address).collect();
    eventually(|| !all.iter().any(is_left));
    assert_eq!(client.choose_chains(20, &[]).len(), 20);
}

#[test]
fn a_write_may_be_part_of_a_burst_until_a_manager_has_said_otherwise_or_is_gone() {
    let (mut cluster, long) = (cluster(), Duration::from_secs(3600));
    eventually(|| cluster.client.may_be_saturated(Duration::ZERO));
    assert!(!cluster.client.may_be_saturated(long) && !cluster.client.is_saturated());
    cluster.world().link_queues.is_saturated = true;
    eventually(|| cluster.client.is_saturated() && cluster.client.may_be_saturated(long));
    cluster.manager = None;
    eventually(|| !cluster.client.is_saturated() && !cluster.client.may_be_saturated(Duration::ZERO));
}
