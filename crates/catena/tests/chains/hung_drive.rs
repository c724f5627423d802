//! A drive that hangs must not keep its readers waiting, since each of them holds one of its server's threads.

use std::time::Duration;

use catena_types::Refusal;
use catena_wire::storage::Response;
use catena_wire::{Lane, Role};

use crate::cluster::{Cluster, chunk, eventually, read_replica, route, whole_chunk};

static BYTES: [u8; 1 << 20] = [7; 1 << 20];
const READERS: usize = 100;
/// The reads that fit the device's queue stay there until the drive recovers.
const MAX_KEPT: usize = 64;

#[test]
fn a_hung_drive_refuses_most_of_its_readers_as_busy_and_serves_again_once_it_recovers() {
    let cluster = Cluster::up_without_cache();
    cluster.store(chunk(0), &BYTES);
    let chain = cluster.chain();
    let (tail, server) = (chain.members[2], cluster.node_of(chain.members[2]));
    let mut lanes: Vec<_> = (0..READERS).map(|_| cluster.lane(Role::Client, tail)).collect();
    let set_rate = |mibps| (0..2).for_each(|drive| cluster.slow(server, drive, mibps).unwrap());

    set_rate(Some(0));
    // A drive looks at its throttle ten times a second.
    std::thread::sleep(Duration::from_millis(300));
    lanes.iter_mut().for_each(|lane| lane.send(&whole_chunk(route(&chain, tail), chunk(0))).unwrap());
    let mut answers = Vec::<Response>::new();
    eventually("the readers are sent away", || {
        let answered = lanes.extract_if(.., |lane| lane.readable_within(Duration::ZERO));
        answers.extend(answered.map(|mut lane: Lane| lane.receive::<Response>().unwrap()));
        lanes.len() <= MAX_KEPT
    });
    assert!(answers.contains(&Response::Refused(Refusal::Busy)), "{answers:?}");

    set_rate(None);
    eventually("the drive serves again", || {
        let mut lane = cluster.lane(Role::Client, tail);
        read_replica(&mut lane, route(&cluster.chain(), tail), chunk(0)).is_ok_and(|bytes| bytes == BYTES)
    });
}
