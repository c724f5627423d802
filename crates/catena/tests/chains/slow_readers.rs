//! A server lends its memory to the socket, so it must not reuse that memory while a reader has yet to take the bytes.

use std::time::Duration;

use catena_wire::Role;
use catena_wire::storage::Response;

use crate::cluster::{Cluster, chunk, read_replica, route, whole_chunk};

/// Small enough to wait in the socket whole, so that the server has finished sending.
const LENGTH: usize = 256 << 10;

#[test]
fn a_reader_that_pauses_for_longer_than_its_server_waits_still_gets_its_own_bytes() {
    let cluster = Cluster::up_without_cache();
    let (own, others) = (vec![1; LENGTH], vec![2; LENGTH]);
    cluster.store(chunk(0), &own);
    cluster.store(chunk(1), &others);
    let chain = cluster.chain();
    let route = route(&chain, chain.members[2]);
    let [mut paused, mut later @ ..] = [(); 9].map(|()| cluster.lane(Role::Client, chain.members[2]));
    // These make the connection's buffers grow.
    (0..20).for_each(|_| assert!(read_replica(&mut paused, route, chunk(0)).unwrap() == own));

    paused.send(&whole_chunk(route, chunk(0))).unwrap();
    assert!(matches!(paused.receive().unwrap(), Response::Data(data) if data.wants_ack));
    std::thread::sleep(Duration::from_millis(1500));
    // These send no receipts either, so each takes another of the server's free buffers.
    later.iter_mut().for_each(|lane| assert!(read_replica(lane, route, chunk(1)).unwrap() == others));
    let mut received = vec![0; LENGTH];
    paused.receive_bytes(&mut received).unwrap();
    assert!(received == own);
}
