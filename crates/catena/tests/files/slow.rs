//! A drive that stalls while its server stays up.

use catena_client::ROOT;
use catena_lab::{Kind, Options};
use catena_wire::manager::TargetState;

use crate::cluster::{CHUNK, Cluster, File, assert_same, eventually, load, pattern, store};
use crate::leases::Chains;

#[test]
fn a_stalled_drive_is_written_around_demoted_named_and_let_back() {
    let cluster = Cluster::with(Options { servers: Some(5), drives: Some(1), ..Options::default() });
    let (client, chains, server) = (cluster.client(), Chains::of(&cluster), Kind::Storage.node(0));
    let drive = || {
        let mut servers = cluster.status().unwrap().servers.into_iter();
        servers.find(|it| it.name == server.to_string()).unwrap().targets.remove(0)
    };
    let (mut old, new) = (pattern(1, 12 * CHUNK), pattern(2, 12 * CHUNK));
    store(&client, "old", &old);
    cluster.slow(server, 0, Some(0)).unwrap();

    // The throttle takes effect within a moment, so this goes on until a write has met it.
    let file = File::open(&client, "old");
    eventually("the drive is demoted", || {
        store(&client, "new", &new);
        for offset in (0..old.len()).step_by(CHUNK) {
            old[offset] ^= 1;
            file.write(offset, &old[offset..=offset]);
        }
        file.sync();
        drive().chains == 0
    });
    assert_eq!(drive().state, TargetState::Slow);
    assert!(drive().reason.unwrap().contains("demoted"));
    assert_same(&load(&cluster.client(), "old"), &old);

    cluster.slow(server, 0, None).unwrap();
    eventually("the drive is back", || drive().chains > 0 && cluster.status().unwrap().is_whole());
    assert_same(&load(&cluster.client(), "old"), &old);
    assert_same(&load(&cluster.client(), "new"), &new);
    let inode = client.lookup(ROOT, b"new").unwrap().inode;
    eventually("one copy of each chunk is left", || chains.chunks_of(inode).len() == 12);
}
