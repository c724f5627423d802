//! Calls that must end: slow work is not started again for ever, and a failed write blocks nobody.

use std::thread::{JoinHandle, sleep, spawn};
use std::time::{Duration, Instant};

use catena_client::{AttributeChanges, Client, Config, NewTime};
use catena_lab::Kind;

use crate::cluster::*;
use crate::sharing::while_watching;

/// A call on a thread of its own, so that the test fails if the call hangs.
struct Call<T>(JoinHandle<T>);

impl<T: Send + 'static> Call<T> {
    fn start(file: &File, call: impl FnOnce(&File) -> T + Send + 'static) -> Self {
        let file = File { client: file.client.clone(), ..*file };
        Self(spawn(move || call(&file)))
    }

    fn outcome(self, what: &str) -> T {
        eventually(&format!("{what} returns"), || self.0.is_finished());
        self.0.join().unwrap()
    }
}

fn throttle(cluster: &Cluster, mibps: Option<u32>) {
    for server in cluster.plan().nodes(Kind::Storage) {
        cluster.slow(server, 0, mibps).unwrap();
    }
}

fn every_100_ms<'a>(mut work: impl FnMut() + Send + 'a) -> Box<dyn FnMut() + Send + 'a> {
    Box::new(move || {
        work();
        sleep(Duration::from_millis(100));
    })
}

fn touch(file: &File) {
    let changes = AttributeChanges { modified: Some(NewTime::Now), ..Default::default() };
    file.client.setattr(file.inode, None, changes).unwrap();
}

/// Reads until the drives' throttle has made one read take this long.
fn read_slowly(file: &File, length: usize, expected: &[u8], slow: Duration) {
    eventually("a read is slow", || {
        let began = Instant::now();
        assert_same(&Call::start(file, move |file| file.read(0, length)).outcome("the read"), expected);
        began.elapsed() > slow
    });
}

/// A cluster in which nothing is cached, with a file that has these bytes.
fn slow_file<const HOSTS: usize>(bytes: &[u8], mibps: u32) -> (Cluster, [File; HOSTS]) {
    let cluster = Cluster::up_without_cache();
    store(&cluster.client(), "file", bytes);
    let config = || Config { read_ahead_mib: 0, ..cluster.config() };
    let files = [(); HOSTS].map(|()| File::open(&Client::connect(config()).unwrap(), "file"));
    throttle(&cluster, Some(mibps));
    (cluster, files)
}

#[test]
fn a_slow_read_of_a_file_that_is_being_appended_to_returns() {
    let bytes = pattern(1, 3 * CHUNK);
    let (_cluster, [reader, appender, follower]) = slow_file(&bytes, 2);
    let append = || _ = appender.client.append(appender.handle, b"line\n").unwrap();
    let follow = || _ = follower.read(follower.size() - 1, 10);
    for _ in 0..3 {
        append();
        follow();
    }
    while_watching(vec![every_100_ms(append), every_100_ms(follow)], || {
        read_slowly(&reader, 2 * CHUNK, &bytes[..2 * CHUNK], Duration::from_millis(1500));
    });
}

#[test]
fn a_slow_read_returns_while_its_lease_keeps_ending() {
    let bytes = pattern(1, CHUNK + 7);
    let (_cluster, [reader, one, other]) = slow_file(&bytes, 6);
    let read = |length: usize| {
        read_slowly(&reader, length, &bytes[..length.min(bytes.len())], Duration::from_millis(300));
    };
    while_watching(vec![every_100_ms(|| touch(&one))], || read(CHUNK));

    // A read past the end of a shared file asks meta for the size after the bytes have arrived, when the lease has
    // been recalled.
    let overwrite = || [&one, &other].repeat(2).into_iter().for_each(|file| file.write(0, &bytes[..1]));
    overwrite();
    while_watching(vec![every_100_ms(overwrite), every_100_ms(|| touch(&one))], || read(2 * CHUNK));

    let append_on_the_same_host = || {
        let file = File::open(&reader.client, "file");
        file.client.append(file.handle, b"line\n").unwrap();
        file.close();
    };
    while_watching(vec![every_100_ms(append_on_the_same_host)], || read(CHUNK));
}
