//! A lane breaks or falls silent while both ends stay up, so that no new chain comes to the rescue.

use std::os::fd::OwnedFd;
use std::time::Duration;

use catena_types::{CheckKind, Patch, Payload};
use catena_wire::Role;
use catena_wire::storage::{Request, Response};
use rustix::net::connect_unspec;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::cluster::{Cluster, chunk, eventually, first_write, route, write_head};

const BYTES: [u8; 16 << 10] = [7; 16 << 10];

/// A copy of the process's socket in which a write waits to be read.
fn socket_with_write(process_id: u32) -> Option<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(process_id as i32)?, PidfdFlags::empty()).unwrap();
    let entries = std::fs::read_dir(format!("/proc/{process_id}/fd")).unwrap().flatten();
    entries
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .filter_map(|number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok())
        .filter(|socket| rustix::net::getpeername(socket).is_ok())
        .find(|socket| rustix::io::ioctl_fionread(socket).is_ok_and(|unread| unread >= BYTES.len() as u64))
}

#[test]
fn a_small_write_that_is_lost_on_its_way_from_the_head_is_sent_again() {
    let Some(cluster) = Cluster::up_for_cuts() else { return };
    // This leaves the head an idle lane, on which its receiving thread sends the next write itself.
    cluster.store(chunk(0), &BYTES);
    let chain = cluster.chain();
    let (mut lane, middle) =
        (cluster.lane(Role::Client, chain.members[0]), cluster.node_of(chain.members[1]));
    let (process_id, mut socket) = (cluster.process_id(middle).unwrap(), None);

    cluster.pause(middle).unwrap();
    std::thread::scope(|scope| {
        let write = scope.spawn(|| write_head(&mut lane, &chain, chunk(1), &BYTES));
        eventually("the write has reached the middle's machine", || {
            socket = socket_with_write(process_id);
            socket.is_some() || write.is_finished()
        });
        socket.into_iter().for_each(|socket| connect_unspec(socket).unwrap());
        cluster.resume(middle).unwrap();
        // On a starved machine the pause can outlast the lease, and then the chain may turn the write away.
        assert!(write.join().unwrap().is_ok() || cluster.chain().version > chain.version, "the head gave up");
    });
}

#[test]
fn a_write_whose_sender_pauses_is_kept_while_nobody_waits_for_its_memory() {
    let cluster = Cluster::up();
    cluster.store(chunk(0), &BYTES);
    let chain = cluster.chain();
    let (route, mut lane) = (route(&chain, chain.members[0]), cluster.lane(Role::Client, chain.members[0]));
    let write = first_write(chunk(1), Patch::replace(BYTES.len() as u32));
    let payload = Payload::checksummed(0, BYTES.to_vec().into());
    lane.queue(&Request::write(route, write, &payload, CheckKind::Xxh3)).unwrap();
    lane.send_bytes(&BYTES[..100]).unwrap();
    // As after a few losses in a row.
    assert!(!lane.readable_within(Duration::from_secs(2)), "the server closed the lane");
    lane.send_bytes(&BYTES[100..]).unwrap();
    lane.receive::<Response>().unwrap();
}
