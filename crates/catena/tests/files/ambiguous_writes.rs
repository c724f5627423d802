//! Writes that may be appends at a stale size. Each is made only if the file has the expected size, whatever happens while it waits.

use std::sync::Barrier;
use std::thread::{scope, sleep};
use std::time::Duration;

use catena_client::{KernelOffset, WriteKind, WriteOptions};
use catena_lab::{Kind, Options};

use crate::cluster::{Cluster, File, errno};

fn cluster() -> Cluster {
    Cluster::with(Options { servers: Some(1), drives: Some(1), ..Options::default() })
}

/// Returns the error number, if the write was refused.
pub fn write_ambiguously(file: &File, offset: u64, bytes: &[u8]) -> Option<i32> {
    write_at_size(file, offset, offset, bytes)
}

fn write_at_size(file: &File, size: u64, offset: u64, bytes: &[u8]) -> Option<i32> {
    let kernel_offset =
        KernelOffset { offset, expected_size: Some(size), write_kind: &|| WriteKind::Unknown };
    errno(file.client.write_for_kernel(file.handle, kernel_offset, bytes, WriteOptions::default()))
}

#[test]
fn of_two_hosts_that_find_the_same_end_only_one_writes_there() {
    let cluster = cluster();
    let files = cluster.clients::<2>().map(|client| File::open(&client, "file"));
    let start = &Barrier::new(2);
    for offset in 0..20 {
        let outcomes = scope(|scope| {
            let racers = files.each_ref().map(|file| {
                scope.spawn(move || {
                    start.wait();
                    write_ambiguously(file, offset, b"x")
                })
            });
            racers.map(|racer| racer.join().unwrap())
        });
        assert!(outcomes.contains(&None) && outcomes.contains(&Some(libc::EAGAIN)), "{outcomes:?}");
    }
}

#[test]
fn zeros_that_another_host_wrote_are_not_replaced() {
    let cluster = cluster();
    let [one, other] = cluster.clients::<2>().map(|client| File::open(&client, "file"));
    let record = *b"\0\0\0\0\0\0\0\0record";
    other.client.append(other.handle, &record).unwrap();
    assert_eq!(write_ambiguously(&one, 0, b"mine"), Some(libc::EAGAIN));
    assert_eq!(one.read(0, 100), record);

    other.write(100, &[0; 10]);
    assert_eq!(write_ambiguously(&one, 14, b"into the gap"), Some(libc::EAGAIN));
    assert_eq!(write_ambiguously(&one, 98, b"out of it"), Some(libc::EAGAIN));
}

#[test]
fn one_that_waits_to_cross_the_end_does_not_overwrite_an_append_made_meanwhile() {
    let cluster = cluster();
    let file = File::open(&cluster.client(), "file");
    file.write(0, &[0]);
    file.client.fallocate(file.handle, 0, 11, 0).unwrap();
    file.close();
    let file = File::open(&cluster.client(), "file");
    file.write(0, b"a");
    file.sync();
    file.write(1, b"b");
    let meta = Kind::Meta.node(0);
    cluster.pause(meta).unwrap();
    let outcome = scope(|scope| {
        // The commit waits for meta, and the crossing write waits for the commit.
        scope.spawn(|| file.sync());
        sleep(Duration::from_millis(300));
        let crossing = scope.spawn(|| write_at_size(&file, 11, 8, b"12345678"));
        sleep(Duration::from_millis(200));
        let append = scope.spawn(|| file.client.append(file.handle, b"record").unwrap());
        sleep(Duration::from_millis(100));
        cluster.resume(meta).unwrap();
        (crossing.join().unwrap(), append.join().unwrap())
    });
    // On a busy machine the append may come second.
    assert!(matches!(outcome, (Some(libc::EAGAIN), 11) | (None, 16)), "{outcome:?}");
    assert_eq!(file.read(outcome.1 as usize, 10), b"record");
}
