//! A kernel tells of a close late, and gives the next open file the closed one's name as a holder of locks.

use std::time::Duration;

use catena_client::{Lock, LockFamily, LockKind, OpenOptions};
use catena_lab::Kind;

use crate::cluster::{Cluster, File, errno, eventually};

fn range(start: u64, end: u64) -> Lock {
    Lock { family: LockFamily::Posix, kind: LockKind::Write, owner: 7, pid: 1, start, end }
}

fn is_taken(asker: &File, lock: Lock) -> bool {
    asker.client.test_lock(asker.handle, lock).unwrap().is_some()
}

#[test]
fn a_late_close_drops_its_own_ranges_and_no_others() {
    let cluster = Cluster::up();
    let [new, other] = cluster.clients().map(|client| File::open(&client, "file"));
    let (client, old) = (&new.client, File::open(&new.client, "file"));
    client.lock(old.handle, range(0, 29), false).unwrap();
    client.lock(new.handle, range(10, 19), false).unwrap();
    client.lock(new.handle, range(40, 49), false).unwrap();
    let taken = || [0, 10, 20, 30, 40].map(|start| is_taken(&other, range(start, start + 9)));
    old.close();
    assert_eq!(taken(), [false, true, false, false, true]);
    new.close();
    assert_eq!(taken(), [false; 5]);
}

/// The closed file has two holders. While meta is frozen only the first unlock can leave, so new locks that did not
/// wait would go out ahead of the second.
#[test]
fn a_close_does_not_undo_the_lock_that_follows_it() {
    let (cluster, meta) = (Cluster::up(), Kind::Meta.node(0));
    let [new, other] = cluster.clients().map(|client| File::open(&client, "file"));
    let (client, locks) = (
        &new.client,
        [LockFamily::Flock, LockFamily::Posix].map(|family| Lock { family, ..range(0, u64::MAX) }),
    );
    let old = client.open(new.inode, OpenOptions::default()).unwrap();
    locks.iter().for_each(|&lock| client.lock(old, lock, false).unwrap());
    // Nothing shows that a call has got as far as it can. Too short a time could only make this pass.
    let settle = || std::thread::sleep(Duration::from_millis(100));

    cluster.pause(meta).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| client.release(old).unwrap());
        eventually("the close has begun", || errno(client.flush(old, 0)) == Some(libc::EBADF));
        settle();
        locks.iter().for_each(|lock| drop(scope.spawn(|| client.lock(new.handle, *lock, true).unwrap())));
        settle();
        cluster.resume(meta).unwrap();
    });
    assert_eq!(locks.map(|lock| is_taken(&other, lock)), [true; 2], "two hosts can hold one lock");
}

/// While meta is frozen, both calls on a file begin before either is answered. Meta may then take them in any order.
#[test]
fn a_lock_that_another_thread_has_unlocked_is_not_missed_at_a_failover() {
    let cluster = Cluster::up_for_faults();
    let (meta, client) = (cluster.leader(Kind::Meta).unwrap(), cluster.client());
    let files = Vec::from_iter((0..16).map(|number| File::open(&client, &format!("file-{number}"))));

    cluster.pause(meta).unwrap();
    std::thread::scope(|scope| {
        for (number, file) in files.iter().enumerate() {
            for turn in 0..2 {
                let lock =
                    Lock { kind: [LockKind::Write, LockKind::Unlock][(number + turn) % 2], ..range(0, 9) };
                scope.spawn(move || file.client.lock(file.handle, lock, false).unwrap());
                // As above, too short a time could only make this pass.
                std::thread::sleep(Duration::from_millis(5));
            }
        }
        cluster.resume(meta).unwrap();
    });
    cluster.kill(meta).unwrap();
    for file in &files {
        assert!(!is_taken(file, range(10, 19)));
        assert_eq!(file.try_read(0, 1), Ok(Vec::new()));
    }
}
