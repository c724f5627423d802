//! Drives that stall while their servers stay up.

use std::thread::sleep;
use std::time::Duration;

use catena_client::{Client, Config, KernelOffset, ROOT, WriteKind, WriteOptions};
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
    eventually("the drive is back", || drive().chains > 0 && cluster.status().unwrap().is_fully_replicated());
    assert_same(&load(&cluster.client(), "old"), &old);
    assert_same(&load(&cluster.client(), "new"), &new);
    let inode = client.lookup(ROOT, b"new").unwrap().inode;
    eventually("one copy of each chunk is left", || chains.chunks_of(inode).len() == 12);
}

#[test]
fn appends_and_small_writes_return_while_a_checkpoint_is_stuck_on_slow_chains() {
    let cluster = Cluster::up();
    let host = Client::connect(Config { write_behind_mib: 32, ..cluster.config() }).unwrap();
    let logs = [&host, &cluster.client()].map(|client| File::open(client, "log"));
    let append = |number: u8| {
        let file = &logs[usize::from(number % 2)];
        let kernel_offset =
            KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append };
        file.client.write_for_kernel(file.handle, kernel_offset, &[number], WriteOptions::default()).unwrap();
    };
    let bytes = pattern(3, 12 * CHUNK);
    let [checkpoint, small] = ["checkpoint", "small"].map(|name| File::open(&host, name));
    let servers = cluster.plan().nodes(Kind::Storage);
    let set_rate = |mibps| servers.iter().for_each(|&server| cluster.slow(server, 0, mibps).unwrap());
    // Taking turns makes the file shared, and keeps it so until the throttle has taken effect.
    (0..10).for_each(append);
    assert_eq!(logs[0].size(), 10);
    set_rate(Some(0));
    for number in 10..20 {
        sleep(Duration::from_millis(30));
        append(number);
    }

    std::thread::scope(|scope| {
        scope.spawn(|| {
            (0..12).for_each(|index| checkpoint.write(index * CHUNK, &bytes[index * CHUNK..][..CHUNK]))
        });
        append(20);
        // Longer than meta waits for a chain that takes no writes.
        sleep(Duration::from_secs(6));
        let calls = [scope.spawn(|| append(21)), scope.spawn(|| small.write(0, b"small"))];
        let _ = catena_lab::poll(Duration::from_secs(20), || Ok(calls.iter().all(|it| it.is_finished())));
        let returned = calls.each_ref().map(|call| call.is_finished());
        set_rate(None);
        assert_eq!(returned, [true; 2]);
    });
    assert_eq!(logs[0].contents(), Vec::from_iter(0..22));
    [checkpoint, small].into_iter().for_each(File::close);
    assert_same(&load(&logs[1].client, "checkpoint"), &bytes);
    assert_eq!(load(&logs[1].client, "small"), b"small");
}
