//! Keeping a lease while the kernel zeroes part of a page. These tests play the kernel, so they decide the order of events.

use std::sync::{Arc, Mutex};
use std::thread::{scope, sleep};
use std::time::Duration;

use catena_client::{AttributeChanges, LeaseKeeper, ReadKind};
use catena_lab::Kind;

use crate::cluster::{Cluster, File, eventually, store};

/// Nothing shows that a call has got as far as it can. Too short a time could only make a test pass.
fn settle() {
    sleep(Duration::from_millis(500));
}

/// Returns the keeper, and the size under its lease if it has begun.
fn keep(file: &File) -> (LeaseKeeper, Option<u64>) {
    let mut keeper = file.client.lease_keeper(file.inode).unwrap();
    let size = file.client.keep_lease_for_size(&mut keeper).unwrap();
    (keeper, size)
}

#[test]
fn a_truncate_under_modified_pages_keeps_its_lease_though_a_recall_has_begun() {
    let cluster = Cluster::up();
    let [ours, theirs] = cluster.clients().map(|client| File::open(&client, "file"));
    ours.write(0, &[1; 100]);
    ours.sync();
    let write_backs = Arc::new(Mutex::new(()));
    let awaited = write_backs.clone();
    ours.client.on_stale_pages(move |_| drop(awaited.lock()));
    ours.client.page_lease(ours.handle).unwrap().acquire().unwrap();

    scope(|scope| {
        let (keeper, write) = ours.client.while_truncating(ours.inode, || {
            // No drop finishes until the truncate has been answered.
            let _held_back = write_backs.lock().unwrap();
            let changes = AttributeChanges { size: Some(32), ..Default::default() };
            ours.client.setattr(ours.inode, Some(ours.handle), changes).unwrap();
            let write = scope.spawn(|| theirs.write(64, b"later"));
            settle();
            let (keeper, size) = keep(&ours);
            assert_eq!(size, Some(32));
            (keeper, write)
        });
        sleep(Duration::from_secs(6));
        let is_early = write.is_finished();
        drop(keeper);
        assert!(!is_early, "the write did not wait for the keeper");
    });
    assert_eq!(ours.contents(), [&[1; 32][..], &[0; 32], b"later"].concat());
}

#[test]
fn no_lease_is_kept_during_a_page_read_that_has_had_to_ask_meta_again() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [reader, writer] = cluster.clients();
    store(&writer, "file", b"old");
    let file = File::open_to_read(&reader, "file");
    // This ends the reader's lease.
    store(&writer, "file", b"new");
    writer.shutdown().unwrap();
    assert!(!reader.may_read_at_once(file.inode));

    let servers = cluster.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| cluster.pause(server).unwrap());
    scope(|scope| {
        let read = scope.spawn(|| reader.read_parts(file.handle, 0, 3, ReadKind::PageCache).unwrap());
        eventually("the read has a lease", || reader.may_read_at_once(file.inode));
        let keeper = scope.spawn(|| keep(&file).1);
        settle();
        let was_kept = keeper.is_finished();
        servers.iter().for_each(|&server| cluster.resume(server).unwrap());
        assert!(!was_kept, "a keeper began during the read");
        assert_eq!(read.join().unwrap().concat(), b"new");
        assert_eq!(keeper.join().unwrap(), Some(3));
    });
}
