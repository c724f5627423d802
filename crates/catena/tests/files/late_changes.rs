//! A change whose caller has lost its lock, or has been killed, never lands over a later one.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use catena_client::{
    AttributeChanges, Client, Interrupt, KernelOffset, Lock, LockFamily, LockKind, ROOT, RenameMode, Result,
    WriteKind, WriteOptions,
};
use catena_lab::{Cut, Kind, Node};

use crate::cluster::{CHUNK, Cluster, File, MIB, assert_same, errno, eventually, pattern, store};
use crate::faults::{WHOLE_FILE, may_cut};

type Change = fn(&File) -> Result<()>;

const SIZE: usize = CHUNK + 100;
const OVERWRITE: Change = |file| file.client.write(file.handle, 0, b"late");
const EXTEND: Change = |file| file.client.write(file.handle, SIZE as u64, b"late");
const APPEND: Change = |file| file.client.append(file.handle, b"late").map(drop);
const LARGE_APPEND: Change = |file| file.client.append(file.handle, &pattern(9, MIB)).map(drop);
const QUICK_APPEND: Change = |file| {
    let at_end = KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append };
    file.client.write_for_kernel(file.handle, at_end, b"late", WriteOptions::default())
};
const TRUNCATE: Change = |file| {
    let changes = AttributeChanges { size: Some(0), ..Default::default() };
    file.client.setattr(file.inode, Some(file.handle), changes).map(drop)
};
const GROW: Change = |file| file.client.fallocate(file.handle, 0, 2 * SIZE as u64, 0);
const PUNCH: Change =
    |file| file.client.fallocate(file.handle, 0, 4, libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE);

/// A client that can be cut off by itself, and the node whose address it has.
fn lone_host(cluster: &Cluster) -> (Client, Node) {
    let node = Kind::Mount.node(0);
    (cluster.client_at(cluster.plan().address(node).ip()), node)
}

/// Writes a byte that stays the same. When hosts do so in turn, the file becomes shared and stays so.
fn touch(file: &File) {
    file.write(10, &[0]);
}

/// Nothing shows that a call has got as far as it can, or that a late packet has arrived. Too short a time could only
/// make a test pass.
fn settle(milliseconds: u64) {
    std::thread::sleep(Duration::from_millis(milliseconds));
}

/// Runs `test` while these hosts keep their shared leases in use.
fn while_sharing(files: &[&File], test: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = Stop(&is_over);
        for file in files {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    touch(file);
                    settle(50);
                }
            });
        }
        test();
    });
}

#[test]
fn no_change_of_a_partitioned_lock_holder_lands_under_the_next_holder() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up();
    let ((holder, node), [next, third]) = (lone_host(&cluster), cluster.clients());
    let changes = [OVERWRITE, EXTEND, APPEND, QUICK_APPEND, LARGE_APPEND, TRUNCATE, GROW, PUNCH];
    let files: [[File; 3]; 8] = std::array::from_fn(|number| {
        store(&next, &number.to_string(), &vec![0; SIZE]);
        [&holder, &next, &third].map(|client| File::open(client, &number.to_string()))
    });
    while_sharing(&Vec::from_iter(files.iter().flat_map(|hosts| &hosts[1..])), || {
        let old = Vec::from_iter(files.iter().map(|hosts| &hosts[0]));
        old.iter().for_each(|old| holder.lock(old.handle, WHOLE_FILE, false).unwrap());
        while_sharing(&old, || settle(500));
        cluster.cut_together(&[node]).unwrap();
        std::thread::scope(|scope| {
            let late = old.iter().zip(changes).map(|(old, change)| scope.spawn(move || errno(change(old))));
            let late = Vec::from_iter(late);
            for [_, new, _] in &files {
                next.lock(new.handle, WHOLE_FILE, true).unwrap();
                new.write(0, b"next");
                new.sync();
            }
            cluster.end_faults().unwrap();
            let outcomes = Vec::from_iter(late.into_iter().map(|call| call.join().unwrap()));
            assert_eq!(outcomes, [Some(libc::EIO); 8]);
        });
    });
    for [_, _, reader] in &files {
        assert_same(&reader.contents(), &[&b"next"[..], &vec![0; SIZE - 4]].concat());
    }
}

#[test]
fn a_partitioned_lock_holder_neither_removes_nor_replaces_the_next_holders_file() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up();
    let ((holder, node), [next]) = (lone_host(&cluster), cluster.clients());
    let names = ["removed", "replaced", "moved"];
    let changes: [fn(&Client) -> Result<()>; 3] = [
        |client| client.unlink(ROOT, b"removed"),
        |client| client.rename(ROOT, b"draft", ROOT, b"replaced", RenameMode::Replace),
        |client| client.rename(ROOT, b"moved", ROOT, b"elsewhere", RenameMode::Replace),
    ];
    store(&holder, "draft", b"late");
    let files = names.map(|name| {
        store(&next, name, b"old!");
        [&holder, &next].map(|client| File::open(client, name))
    });
    files.iter().for_each(|[old, _]| holder.lock(old.handle, WHOLE_FILE, false).unwrap());
    cluster.cut_together(&[node]).unwrap();
    std::thread::scope(|scope| {
        let holder = &holder;
        let late = changes.map(|change| scope.spawn(move || errno(change(holder))));
        for [_, new] in &files {
            next.lock(new.handle, WHOLE_FILE, true).unwrap();
            new.write(0, b"next");
            new.sync();
        }
        cluster.end_faults().unwrap();
        assert_eq!(late.map(|call| call.join().unwrap()), [Some(libc::EIO); 3]);
    });
    // The holder has no lease on the names now.
    assert_eq!(changes.map(|change| errno(change(&holder))), [Some(libc::EIO); 3]);
    // A lock that another program on its host gets admits only the changes through its own handle.
    next.lock(files[0][1].handle, Lock { kind: LockKind::Unlock, ..WHOLE_FILE }, false).unwrap();
    let neighbour = File::open(&holder, names[0]);
    let changes = AttributeChanges { size: Some(1), ..Default::default() };
    let truncate = || errno(holder.setattr(neighbour.inode, None, changes).map(drop));
    std::thread::scope(|scope| {
        let waiting = scope.spawn(truncate);
        settle(300);
        holder.lock(neighbour.handle, Lock { owner: 99, ..WHOLE_FILE }, true).unwrap();
        assert_eq!([waiting.join().unwrap(), truncate()], [Some(libc::EIO); 2]);
    });
    neighbour.write(0, b"next");
    names.iter().for_each(|name| assert_eq!(File::open(&next, name).contents(), b"next"));
}

#[test]
fn a_killed_writers_overwrite_does_not_land_over_a_later_write_of_any_host() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up();
    let ((host, node), [next, third]) = (lone_host(&cluster), cluster.clients());
    store(&next, "file", &vec![0; SIZE]);
    let [old, new, other] = [&host, &next, &third].map(|client| File::open(client, "file"));
    let record = Lock { family: LockFamily::Posix, end: 3, ..WHOLE_FILE };
    let cuts = cluster.plan().nodes(Kind::Storage).into_iter().map(|server| Cut::between(node, server));
    while_sharing(&[&new, &other], || {
        host.lock(old.handle, record, false).unwrap();
        while_sharing(&[&old], || settle(500));
        cluster.cut_all(&Vec::from_iter(cuts)).unwrap();
        let killed = Interrupt::default();
        let outcome = std::thread::scope(|scope| {
            let write = scope.spawn(|| killed.guard(|| errno(OVERWRITE(&old))));
            settle(30);
            killed.raise();
            write.join().unwrap()
        });
        host.lock(old.handle, Lock { kind: LockKind::Unlock, ..record }, false).unwrap();
        next.lock(new.handle, record, true).unwrap();
        new.write(0, b"next");
        new.sync();
        cluster.end_faults().unwrap();
        settle(2000);
        assert_eq!(other.read(0, 4), b"next", "the killed call gave {outcome:?}");
    });
}

/// The killed write makes its host give the lease back. The leader saves that, and dies before it has answered.
#[test]
fn a_write_that_is_killed_at_a_failover_does_not_fail_its_hosts_other_descriptors() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up_for_faults();
    let ((host, node), [next, third]) = (lone_host(&cluster), cluster.clients());
    store(&next, "file", &vec![0; SIZE]);
    let [old, bystander, new, other] = [&host, &host, &next, &third].map(|client| File::open(client, "file"));
    let meta = cluster.leader(Kind::Meta).unwrap();
    let cuts = cluster.plan().nodes(Kind::Storage).into_iter().map(|server| Cut::between(node, server));
    let cuts = Vec::from_iter(cuts.chain([Cut { one_way: true, ..Cut::between(meta, node) }]));
    while_sharing(&[&new, &other], || {
        while_sharing(&[&old], || settle(500));
        cluster.cut_all(&cuts).unwrap();
        let killed = Interrupt::default();
        std::thread::scope(|scope| {
            scope.spawn(|| killed.guard(|| OVERWRITE(&old)));
            settle(30);
            killed.raise();
            settle(700);
            cluster.kill(meta).unwrap();
        });
        cluster.end_faults().unwrap();
    });
    bystander.write(0, b"next");
    bystander.sync();
    assert_eq!(other.read(0, 4), b"next");
}

#[test]
fn a_killed_append_comes_before_later_calls_or_never_lands() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up();
    let ((host, node), next) = (lone_host(&cluster), cluster.client());
    for (number, append) in [APPEND, QUICK_APPEND, LARGE_APPEND].into_iter().enumerate() {
        store(&next, &number.to_string(), &vec![0; SIZE]);
        let [old, new] = [&host, &next].map(|client| File::open(client, &number.to_string()));
        while_sharing(&[&old, &new], || settle(500));
        cluster.cut_all(&[Cut::between(node, Kind::Meta.node(0))]).unwrap();
        let killed = Interrupt::default();
        let (outcome, size) = std::thread::scope(|scope| {
            let job = scope.spawn(|| (killed.guard(|| errno(append(&old))), new.size()));
            settle(100);
            killed.raise();
            settle(400);
            cluster.end_faults().unwrap();
            job.join().unwrap()
        });
        eventually("the host reaches meta", || host.statfs(old.inode).is_ok());
        settle(1000);
        assert_eq!(new.size(), size, "append {number} landed after it gave {outcome:?}");
        assert!(outcome != Some(libc::EINTR) || size == SIZE, "append {number} gave EINTR and took effect");
    }
}

#[test]
fn a_large_append_that_is_killed_on_its_way_to_the_chains_is_withdrawn() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [old, new] = cluster.clients().map(|client| File::open(&client, "log"));
    old.write(0, &vec![0; SIZE]);
    while_sharing(&[&old, &new], || settle(500));
    cluster.fail_together(&cluster.plan().nodes(Kind::Storage), true).unwrap();
    let killed = Interrupt::default();
    std::thread::scope(|scope| {
        let append = scope.spawn(|| killed.guard(|| errno(LARGE_APPEND(&old))));
        settle(200);
        killed.raise();
        assert_eq!(append.join().unwrap(), Some(libc::EINTR));
    });
    cluster.end_faults().unwrap();
    [&new, &old].iter().for_each(|file| APPEND(file).unwrap());
    [&new, &old].iter().for_each(|file| file.sync());
    assert_same(&new.read(SIZE, MIB), b"latelate");
}

/// The kernel writes no page back during a truncate, so the stores in those pages would land over the other host's write.
#[test]
fn a_truncate_just_after_a_punch_keeps_other_writers_out_until_the_pages_have_been_dropped() {
    let cluster = Cluster::up();
    let [mapper, writer] = cluster.clients();
    store(&mapper, "file", &pattern(1, 2 * CHUNK));
    let (theirs, ours) = (File::open(&writer, "file"), File::open(&mapper, "file"));
    let (finish_drop, until_finished) = std::sync::mpsc::channel::<()>();
    let until_finished = std::sync::Mutex::new(until_finished);
    mapper.on_stale_pages(move |_| _ = until_finished.lock().unwrap().recv());
    mapper.page_lease(ours.handle).unwrap().acquire().unwrap();
    let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    mapper.fallocate(ours.handle, CHUNK as u64, CHUNK as u64, punch).unwrap();

    let shorten = AttributeChanges { size: Some(2 * CHUNK as u64 - 1), ..Default::default() };
    std::thread::scope(|scope| {
        let write = mapper.while_truncating(ours.inode, || {
            let write = scope.spawn(|| theirs.write(0, b"later"));
            settle(200);
            mapper.setattr(ours.inode, Some(ours.handle), shorten).unwrap();
            settle(200);
            write
        });
        let is_early = write.is_finished();
        drop(finish_drop);
        assert!(!is_early, "the write returned while the pages were still there");
    });
    assert_eq!(ours.read(0, 5), b"later");
    assert_eq!(ours.read(CHUNK, 5), [0; 5]);
    assert_eq!(mapper.getattr(ours.inode).unwrap().allocated_bytes, CHUNK as u64);
}
