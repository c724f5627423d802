//! The host's cache of file data: what it shares, and that it is never stale.

use catena_client::{AttributeChanges, Client, Config, ReadKind};
use catena_lab::{Cut, Kind};

use crate::cluster::{CHUNK, Cluster, File, MIB, assert_same, pattern, store};

fn caching_client(config: Config) -> Client {
    Client::connect(Config { cache_mib: Some(64), ..config }).unwrap()
}

/// Reads as a mount does.
fn read_in_calls(file: &File, call_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    loop {
        let parts = file.client.read_parts(file.handle, bytes.len() as u64, call_bytes, ReadKind::Buffered);
        let before = bytes.len();
        parts.unwrap().iter().for_each(|part| bytes.extend_from_slice(part));
        if bytes.len() - before < call_bytes {
            return bytes;
        }
    }
}

#[test]
fn a_hosts_readers_fetch_a_file_once_until_somebody_changes_it() {
    let cluster = Cluster::up();
    let (writer, reader) = (cluster.client(), caching_client(cluster.config()));
    let mut bytes = pattern(1, 3 * CHUNK + 12_345);
    store(&writer, "file", &bytes);
    std::thread::scope(|scope| {
        for call_bytes in [4096, 5000, 100_000, 128 << 10, MIB, 5 * MIB] {
            let (file, bytes) = (File::open(&reader, "file"), &bytes);
            scope.spawn(move || assert_same(&read_in_calls(&file, call_bytes), bytes));
        }
    });
    assert_eq!(reader.counters().read_bytes, bytes.len() as u64);

    let (here, there) = (File::open(&reader, "file"), File::open(&writer, "file"));
    for (changer, offset) in [(&here, 7), (&there, CHUNK - 1)] {
        changer.write(offset, b"new");
        bytes[offset..][..3].copy_from_slice(b"new");
        assert_same(&read_in_calls(&here, 100_000), &bytes);
    }
}

#[test]
fn a_truncate_ends_what_was_cached_even_if_the_size_comes_back() {
    let cluster = Cluster::up();
    let (writer, reader) = (cluster.client(), caching_client(cluster.config()));
    for (name, changer) in [("here", &reader), ("there", &writer)] {
        store(&writer, name, &pattern(1, MIB));
        let file = File::open(&reader, name);
        assert_same(&read_in_calls(&file, MIB), &pattern(1, MIB));
        assert!(reader.health().cached_bytes >= MIB);
        for size in [0, MIB as u64] {
            changer
                .setattr(file.inode, None, AttributeChanges { size: Some(size), ..Default::default() })
                .unwrap();
        }
        assert_eq!(reader.health().cached_bytes, 0);
        assert_same(&read_in_calls(&file, MIB), &vec![0; MIB]);
        reader.release(file.handle).unwrap();
        writer.unlink(catena_client::ROOT, name.as_bytes()).unwrap();
    }
}

#[test]
fn a_host_that_missed_its_recall_does_not_answer_from_its_cache() {
    if !crate::faults::may_cut() {
        return;
    }
    let cluster = Cluster::up();
    // The reader shares a storage server's address, so that it can be cut off from meta.
    let neighbour = Kind::Storage.node(0);
    let source_ip = Some(cluster.plan().address(neighbour).ip());
    let reader = caching_client(Config { source_ip, ..cluster.config() });
    let writer = cluster.client();
    store(&writer, "file", b"old");
    let file = File::open(&reader, "file");
    assert_eq!(file.read(0, 3), b"old");
    assert!(reader.health().cached_bytes > 0);

    cluster.cut(Cut::between(neighbour, Kind::Meta.node(0))).unwrap();
    File::open(&writer, "file").write(0, b"new");
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(file.read(0, 3), b"new"));
        std::thread::sleep(std::time::Duration::from_millis(200));
        cluster.heal(neighbour, None).unwrap();
    });
}
