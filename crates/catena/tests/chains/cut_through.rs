//! A large write's bytes pass down the chain before the head has them all, or has verified them.

use catena_types::{CHUNK_BYTES, CheckKind, ChunkId, Patch, Payload, Refusal};
use catena_wire::storage::{Request, Response};
use catena_wire::{Lane, Role};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, chunk, eventually, first_write, route};

const LAST: usize = CHUNK_BYTES as usize - 1;

fn bytes_read_by(process_id: u32) -> usize {
    let counts = std::fs::read_to_string(format!("/proc/{process_id}/io")).unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// Sends the head all but the last byte, and returns once some of them have reached the tail.
fn begin_write(cluster: &Cluster, id: ChunkId, bytes: &[u8]) -> Lane {
    let (payload, mut begun) = (Payload::checksummed(0, bytes.to_vec().into()), None);
    // A server cuts nothing through while its heartbeats are slow.
    eventually("the tail has bytes of an unfinished write", || {
        // This leaves each member an idle lane to the next.
        cluster.store(chunk(0), bytes);
        let chain = cluster.chain();
        let (head, tail) = (chain.members[0], chain.members[chain.members.len() - 1]);
        let tail = cluster.process_id(cluster.node_of(tail)).unwrap();
        let (before, lane) = (bytes_read_by(tail), begun.insert(cluster.lane(Role::Client, head)));
        let write = first_write(id, Patch::replace(CHUNK_BYTES));
        lane.queue(&Request::write(route(&chain, head), write, &payload, CheckKind::Xxh3)).unwrap();
        lane.send_bytes(&bytes[..LAST]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(300));
        bytes_read_by(tail) - before >= 256 << 10
    });
    begun.unwrap()
}

#[test]
fn bytes_that_went_ahead_count_only_if_the_whole_write_is_sound() {
    let (cluster, mut bytes) = (Cluster::up(), vec![0; CHUNK_BYTES as usize]);
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    let finish = |mut lane: Lane, last: u8| {
        lane.send_bytes(&[last]).unwrap();
        lane.receive::<Response>().unwrap()
    };

    drop(begin_write(&cluster, chunk(1), &bytes));
    let corrupt = finish(begin_write(&cluster, chunk(2), &bytes), !bytes[LAST]);
    assert_eq!(corrupt, Response::Refused(Refusal::Corrupt));
    let sound = finish(begin_write(&cluster, chunk(3), &bytes), bytes[LAST]);
    assert!(matches!(sound, Response::Written { .. }), "{sound:?}");

    assert_eq!([1, 2].map(|index| cluster.copies(chunk(index))), [[None, None, None], [None, None, None]]);
    cluster.assert_every_copy_holds([(chunk(3), bytes.clone())].into_iter());
}
