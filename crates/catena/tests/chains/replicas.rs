//! Any replica answers a read, but only while it is sure to be one.

use catena_chunk_client::{ChunkClient, Deadline};
use catena_lab::{Cut, Kind, Node};
use catena_types::{Epoch, Operation, Patch, Payload, Refusal};
use catena_wire::Role;
use catena_wire::storage::Response;

use crate::cluster::{
    Cluster, TIMEOUT, chunk, eventually, read_replica, report, route, whole_chunk, write_head,
};
use crate::workload::{connect, read_bytes};

#[test]
fn a_replica_cut_off_from_the_managers_refuses_a_client_that_is_as_stale() {
    let Some(cluster) = Cluster::up_for_cuts() else { return };
    for position in 0..3 {
        cluster.store(chunk(0), b"old");
        let old = cluster.chain();
        let (member, server) = (old.members[position], cluster.node_of(old.members[position]));
        let mut lane = cluster.lane(Role::Client, member);
        assert_eq!(read_replica(&mut lane, route(&old, member), chunk(0)).unwrap(), b"old");

        cluster
            .managers()
            .into_iter()
            .for_each(|manager| cluster.cut(Cut::between(server, manager)).unwrap());
        eventually("the chain goes on without it", || !cluster.chain().has_member(member.target));
        // From the first moment at which the chain can take a write without it.
        assert_eq!(read_replica(&mut lane, route(&old, member), chunk(0)), Err(Refusal::Unavailable));
        cluster.store(chunk(0), b"new");
        assert_eq!(read_replica(&mut lane, route(&old, member), chunk(0)), Err(Refusal::Unavailable));
        if position == 0 {
            assert_eq!(write_head(&mut lane, &old, chunk(0), b"lost"), Err(Refusal::Unavailable));
        }

        cluster.heal(server, None).unwrap();
        cluster.settle();
        assert_eq!(cluster.copies(chunk(0)), vec![Some(b"new".to_vec()); 3]);
    }
}

#[test]
fn a_replica_that_wakes_up_deposed_refuses_the_reads_that_were_waiting() {
    let cluster = Cluster::up();
    cluster.store(chunk(0), b"old");
    let old = cluster.chain();
    let (tail, server) = (old.members[2], cluster.node_of(old.members[2]));
    let mut lanes: Vec<_> = (0..16).map(|_| cluster.lane(Role::Client, tail)).collect();
    for lane in &mut lanes {
        assert_eq!(read_replica(lane, route(&old, tail), chunk(0)).unwrap(), b"old");
    }

    cluster.pause(server).unwrap();
    eventually("the chain goes on without it", || !cluster.chain().has_member(tail.target));
    cluster.store(chunk(0), b"new");
    lanes.iter_mut().for_each(|lane| lane.send(&whole_chunk(route(&old, tail), chunk(0))).unwrap());
    cluster.resume(server).unwrap();
    for mut lane in lanes {
        let response = lane.receive().unwrap();
        assert!(
            matches!(response, Response::Refused(Refusal::Unavailable | Refusal::NewerChain(_))),
            "{response:?}"
        );
    }
}

#[test]
fn reads_of_one_clean_chunk_spread_over_its_three_replicas() {
    const READERS: u64 = 6;
    // Enough to outlast the half second for which a client rightly avoids a server that was starved of CPU.
    const READS: u64 = 120_000;
    let cluster = Cluster::up();
    let bytes = vec![7; 64 << 10];
    cluster.store(chunk(0), &bytes);
    std::thread::scope(|scope| {
        for _ in 0..READERS {
            scope.spawn(|| {
                let client = connect(&cluster);
                for _ in 0..READS / READERS {
                    assert!(read_bytes(&client, chunk(0), 0..bytes.len()).unwrap() == bytes);
                }
            });
        }
    });

    let (chain, mut served) = (cluster.chain(), Vec::new());
    eventually("the servers have reported every read", || {
        let targets: Vec<_> =
            cluster.status().unwrap().servers.into_iter().flat_map(|server| server.targets).collect();
        let counters = |id| targets.iter().find(|target| target.id == id).unwrap().counters;
        served = chain.members.iter().map(|member| counters(member.target).reads).collect();
        served.iter().sum::<u64>() >= READS
    });
    report(format!("head, middle and tail served {served:?} of {READS} reads"));
    assert!(served.iter().all(|reads| (READS / 4..=READS * 5 / 12).contains(reads)), "{served:?}");
}

#[test]
fn a_writer_cut_off_from_the_head_alone_gets_through_by_another_member() {
    let Some(cluster) = Cluster::up_for_cuts() else { return };
    cluster.settle();
    let (chain, plan) = (cluster.chain(), cluster.plan());
    // The writer borrows the address of an idle server, because a cut needs a node at each end.
    let is_outside = |node: &Node| chain.members.iter().all(|member| cluster.node_of(*member) != *node);
    let host = plan.nodes(Kind::Storage).into_iter().find(is_outside).unwrap();
    let endpoint = cluster.endpoint(Role::Client).unwrap().with_source_ip(Some(plan.address(host).ip()));
    let client = ChunkClient::new(&endpoint, &plan.managers());
    cluster.cut(Cut::between(cluster.node_of(chain.members[0]), host)).unwrap();

    let bytes = vec![7; 1 << 20];
    let operation = Operation::Patch { patch: Patch::replace(1 << 20), create: true };
    let payload = Payload::checksummed(0, bytes.clone().into());
    client.write(chain.id, chunk(0), Epoch(1), operation, &payload, Deadline::within(TIMEOUT)).unwrap();
    assert_eq!(cluster.chain(), chain, "the head was not removed");
    assert_eq!(cluster.copies(chunk(0)), vec![Some(bytes); 3]);
}
