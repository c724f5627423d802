//! Writes that may be appends at a stale size. Each may replace only zeros, whatever happens while it waits.

use std::sync::Barrier;
use std::thread::{scope, sleep};
use std::time::Duration;

use catena_client::{Aim, Meaning, Shortcuts};
use catena_lab::{Kind, Options};

use crate::cluster::{Cluster, File, errno};

fn cluster() -> Cluster {
    Cluster::with(Options { servers: Some(1), drives: Some(1), ..Options::default() })
}

/// Returns the error number, if the write was refused.
fn write_ambiguously(file: &File, offset: u64, bytes: &[u8]) -> Option<i32> {
    let aim = Aim { offset, expected_size: Some(offset), meaning: &|| Meaning::Unknown };
    errno(file.client.write_for_kernel(file.handle, aim, bytes, Shortcuts::default()))
}

#[test]
fn of_two_hosts_that_find_the_same_zeros_only_one_replaces_them() {
    let cluster = cluster();
    let files = cluster.clients::<2>().map(|client| File::open(&client, "file"));
    files[0].write(0, &[0; 100]);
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
fn one_that_waits_to_cross_the_end_does_not_overwrite_an_append_made_meanwhile() {
    let cluster = cluster();
    let file = File::open(&cluster.client(), "file");
    file.write(0, &[0; 10]);
    file.close();
    let file = File::open(&cluster.client(), "file");
    file.write(0, b"a");
    file.sync();
    file.write(10, &[0]);
    let meta = Kind::Meta.node(0);
    cluster.pause(meta).unwrap();
    let outcome = scope(|scope| {
        // The commit waits for meta, and the crossing write waits for the commit.
        scope.spawn(|| file.sync());
        sleep(Duration::from_millis(300));
        let crossing = scope.spawn(|| write_ambiguously(&file, 8, b"12345678"));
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
