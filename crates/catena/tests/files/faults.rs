//! Servers and hosts that die, freeze, fill up or are cut off.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread::{sleep, spawn};
use std::time::Duration;

use catena_client::{
    Client, Config, KernelOffset, Kind as FileKind, Lock, LockFamily, LockKind, OpenOptions, ROOT,
    RenameMode, WriteKind, WriteOptions,
};
use catena_lab::{Cut, DriveFault, Flag, Kind, Options};

use crate::cluster::{
    CHUNK, CREATOR, Cluster, File, MIB, assert_same, errno, eventually, load, pattern, store,
};
use crate::leases::Chains;
use crate::sharing::{Register, Tail, record, while_watching};

#[test]
fn the_meta_leader_dying_or_freezing_causes_no_error_no_stale_answer_and_no_repeat() {
    let cluster = Cluster::up_for_faults();
    let clients = cluster.clients::<3>();
    let hot = [File::open(&clients[0], "hot"), File::open_to_read(&clients[1], "hot")];
    let logs = clients.each_ref().map(|client| File::open(client, "log"));
    let (register, mut tail) = (Register::new(0, 4096), Tail::new(File::open(&clients[2], "log")));
    register.advance(&hot[0]);
    let counts: [AtomicU32; 5] = Default::default();
    let append = |writer: usize| {
        let record = record(writer as u8, counts[writer].load(SeqCst));
        clients[writer].append(logs[writer].handle, &record).unwrap();
        counts[writer].fetch_add(1, SeqCst);
    };
    let publish = || {
        let bytes = pattern(counts[2].load(SeqCst).into(), 10_000);
        clients[0].mknod(ROOT, b"next", FileKind::File, 0, CREATOR).unwrap();
        store(&clients[0], "next", &bytes);
        clients[0].rename(ROOT, b"next", ROOT, b"latest", RenameMode::Replace).unwrap();
        assert_same(&load(&clients[1], "latest"), &bytes);
        counts[2].fetch_add(1, SeqCst);
    };
    let await_progress = || {
        let before = counts.each_ref().map(|count| count.load(SeqCst));
        eventually("every caller gets on", || {
            counts.iter().zip(before).all(|(count, before)| count.load(SeqCst) > before + 10)
        });
    };
    let callers: Vec<Box<dyn FnMut() + Send>> = vec![
        Box::new(|| append(0)),
        Box::new(|| append(1)),
        Box::new(publish),
        Box::new(|| (register.advance(&hot[0]), counts[3].fetch_add(1, SeqCst)).0),
        Box::new(|| (register.check(&hot[1]), counts[4].fetch_add(1, SeqCst)).0),
        Box::new(|| tail.catch_up()),
    ];
    while_watching(callers, || {
        for freezes in [false, true, false] {
            await_progress();
            let leader = cluster.leader(Kind::Meta).unwrap();
            if freezes { cluster.pause(leader) } else { cluster.kill(leader) }.unwrap();
            await_progress();
            if freezes { cluster.resume(leader) } else { cluster.start(leader) }.unwrap();
        }
    });
    tail.catch_up();
    assert_eq!(tail.counts[..2], [counts[0].load(SeqCst), counts[1].load(SeqCst)]);
}

#[test]
fn a_cached_file_is_found_opened_and_read_without_meta_and_an_owner_outlasts_a_restart() {
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients();
    store(&writer, "file", b"cached");
    let owned = File::open(&writer, "owned");
    owned.write(0, b"before, ");
    reader.lookup(ROOT, b"file").unwrap();
    cluster.kill(Kind::Meta.node(0)).unwrap();

    let inode = reader.lookup(ROOT, b"file").unwrap().inode;
    let handle = reader.open(inode, OpenOptions::default()).unwrap();
    assert_eq!(File { client: reader.clone(), inode, handle }.contents(), b"cached");
    owned.write(8, b"during");
    cluster.start(Kind::Meta.node(0)).unwrap();
    assert_eq!(load(&reader, "owned"), b"before, during");
}

#[test]
fn a_write_waits_for_a_drop_of_pages_that_takes_longer_than_a_lease() {
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients();
    store(&writer, "file", b"cached");
    let file = File::open(&reader, "file");
    reader.page_lease(file.handle).unwrap().acquire().unwrap();
    let (sender, dropped) = std::sync::mpsc::channel();
    reader.on_stale_pages(move |_| {
        std::thread::sleep(catena_wire::meta::SESSION_LEASE * 6 / 5);
        let _ = sender.send(());
    });
    store(&writer, "file", b"newer!");
    assert!(dropped.try_recv().is_ok(), "the write returned while the pages were stale");
}

/// A handover's last drop leaves out all other files.
#[test]
fn a_file_may_have_pages_from_a_page_read_until_the_end_of_their_drop() {
    let cluster = Cluster::up();
    let client = cluster.client();
    store(&client, "file", b"cached");
    let file = File::open(&client, "file");
    let (sender, drops) = std::sync::mpsc::channel();
    client.on_stale_pages(move |_| {
        // The drop ends once the test has dropped the sender.
        let (held, released) = std::sync::mpsc::channel::<()>();
        let _ = sender.send(held);
        let _ = released.recv();
    });
    for _ in 0..2 {
        assert!(!client.may_have_pages(file.inode));
        client.page_lease(file.handle).unwrap().acquire().unwrap();
        assert!(client.may_have_pages(file.inode));
        std::thread::scope(|scope| {
            scope.spawn(|| client.drop_open_pages().unwrap());
            let _held = drops.recv().unwrap();
            assert!(client.may_have_pages(file.inode));
        });
    }
}

/// Meta may give the file to another host as soon as the lease is over, and could not tell this one.
#[test]
fn pages_are_dropped_when_the_lease_runs_out_with_no_word_from_meta() {
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients();
    store(&writer, "file", b"cached");
    let file = File::open(&reader, "file");
    reader.page_lease(file.handle).unwrap().acquire().unwrap();
    assert_eq!(file.contents(), b"cached");
    let (sender, dropped) = std::sync::mpsc::channel();
    reader.on_stale_pages(move |inode| _ = sender.send(inode));
    cluster.kill(Kind::Meta.node(0)).unwrap();
    assert_eq!(dropped.recv_timeout(std::time::Duration::from_secs(60)), Ok(file.inode));
}

#[test]
fn a_checkpoint_goes_around_a_frozen_server_and_the_losing_copies_are_collected() {
    let cluster = Cluster::up_for_faults();
    let (client, chains) = (cluster.client(), Chains::of(&cluster));
    let bytes = pattern(1, 16 * CHUNK);
    store(&client, "warm", &bytes);
    cluster.pause(Kind::Storage.node(0)).unwrap();
    store(&client, "checkpoint", &bytes);
    assert_same(&load(&cluster.client(), "checkpoint"), &bytes);

    cluster.resume(Kind::Storage.node(0)).unwrap();
    let inode = client.lookup(ROOT, b"checkpoint").unwrap().inode;
    eventually("one copy of each chunk is left", || chains.chunks_of(inode).len() == 16);
}

#[test]
fn what_was_synced_closed_or_renamed_survives_the_death_of_everything() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let bytes = pattern(1, CHUNK + 77);
    let [synced, renamed] = ["synced", "temporary"].map(|name| File::open(&client, name));
    [&synced, &renamed].iter().for_each(|file| file.write(0, &bytes));
    synced.sync();
    store(&client, "closed", &bytes);
    client.rename(ROOT, b"temporary", ROOT, b"renamed", RenameMode::Replace).unwrap();

    drop((client, synced, renamed));
    cluster.plan().all_nodes().into_iter().for_each(|node| cluster.kill(node).unwrap());
    catena_lab::Lab::up(&cluster).unwrap();
    let client = cluster.client();
    ["synced", "closed", "renamed"].iter().for_each(|name| assert_same(&load(&client, name), &bytes));
}

#[test]
fn overwrites_that_wait_for_dead_chains_hold_up_no_other_file() {
    // With one copy, a server takes all of its chains with it.
    let flags = vec![Flag { kind: Kind::Manager, argument: "--copies=1".into() }];
    let cluster = Cluster::with(Options { servers: Some(3), drives: Some(1), flags, ..Options::default() });
    let client = Client::connect(Config { write_behind_mib: 32, ..cluster.config() }).unwrap();
    let (chains, stuck) = (Chains::of(&cluster), File::open(&client, "stuck"));
    (0..900).for_each(|index| stuck.write(index * CHUNK, b"old"));
    stuck.sync();
    let chunks = chains.chunks_of(stuck.inode);
    let held_by = |server| {
        let address = cluster.plan().address(server);
        let held = chunks.iter().filter(|&&(chain, _)| chains.members(chain) == [address]);
        (server, Vec::from_iter(held))
    };
    // New chunks go around a disk that lags, so only the fullest server is sure to have a third of them.
    let servers = cluster.plan().nodes(Kind::Storage).into_iter();
    let (victim, doomed) = servers.map(held_by).max_by_key(|(_, held)| held.len()).unwrap();
    let (patch, healthy) = (pattern(1, MIB / 4), pattern(2, 12 * CHUNK));
    let ends: Vec<_> = doomed.iter().map(|(_, chunk)| (chunk.index as usize + 1) * CHUNK).collect();

    cluster.kill(victim).unwrap();
    // These take every sender, and all the memory that a write of one chunk does not need.
    ends[..112].iter().for_each(|end| stuck.write(end - patch.len(), &patch));
    let more = spawn(move || {
        ends[112..].iter().for_each(|end| stuck.write(end - patch.len(), &patch));
        stuck.sync();
        ends.iter().for_each(|end| assert_same(&stuck.read(end - patch.len(), patch.len()), &patch));
    });
    let other = spawn(move || {
        store(&client, "healthy", &healthy);
        assert_same(&load(&client, "healthy"), &healthy);
    });
    eventually("the healthy file is written", || other.is_finished());
    cluster.start(victim).unwrap();
    [other, more].into_iter().for_each(|thread| thread.join().unwrap());
}

#[test]
fn more_stuck_files_than_threads_hold_up_no_other_files_sync() {
    let flags = vec![Flag { kind: Kind::Manager, argument: "--copies=1".into() }];
    let cluster = Cluster::with(Options { servers: Some(3), drives: Some(1), flags, ..Options::default() });
    let [client, other] = cluster.clients();
    let files = Vec::from_iter((0..180).map(|number| File::open(&client, &number.to_string())));
    files.iter().for_each(|file| file.write(0, b"old"));
    files.iter().for_each(File::sync);
    // A third of them are on its chains.
    cluster.kill(Kind::Storage.node(0)).unwrap();
    files.iter().for_each(|file| file.write(0, b"new"));
    // Nobody syncs any of them, so background chores do, this one in a later round than the others.
    std::thread::sleep(std::time::Duration::from_millis(600));
    File::open(&client, "healthy").write(0, b"unsynced");
    eventually("the healthy file is committed", || {
        cluster.client().lookup(ROOT, b"healthy").unwrap().size == 8
    });
    assert_eq!(load(&other, "healthy"), b"unsynced");
}

#[test]
fn appends_return_while_no_disk_answers_and_keep_their_order_through_a_new_leader() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let files = cluster.clients::<2>().map(|client| File::open(&client, "log"));
    let append = |number: u8| {
        let (file, kernel_offset) = (
            &files[usize::from(number % 2)],
            KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append },
        );
        file.client.write_for_kernel(file.handle, kernel_offset, &[number], WriteOptions::default()).unwrap();
    };
    // Taking turns makes the file shared.
    (0..10).for_each(append);
    let (servers, meta) = (cluster.plan().nodes(Kind::Storage), Kind::Meta.node(0));
    servers.iter().for_each(|&server| cluster.pause(server).unwrap());
    (10..100).for_each(append);
    cluster.kill(meta).unwrap();
    servers.iter().for_each(|&server| cluster.resume(server).unwrap());
    cluster.start(meta).unwrap();
    assert_eq!(files[0].contents(), Vec::from_iter(0..100));
    files.iter().for_each(File::sync);
}

pub fn may_cut() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        assert!(std::env::var_os("CI").is_none(), "cutting hosts off takes root");
        eprintln!("SKIPPED: cutting hosts off takes root");
    }
    is_root
}

#[test]
fn a_read_that_outlasts_its_lease_is_redone() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::skipping_silent_witnesses(3);
    // The reader shares the meta server's address, so it can be cut off from the chains alone.
    let neighbour = Kind::Meta.node(0);
    let (reader, writer) = (cluster.client_at(cluster.plan().address(neighbour).ip()), cluster.client());
    store(&writer, "file", b"old");
    let file = File::open(&reader, "file");
    assert_eq!(file.contents(), b"old");
    for server in cluster.plan().nodes(Kind::Storage) {
        cluster.cut(Cut::between(neighbour, server)).unwrap();
    }
    std::thread::scope(|scope| {
        // Cut to the size that it began with, this would be "lon", which the file never held.
        scope.spawn(|| assert_eq!(file.read(0, 100), b"longer"));
        eventually("the read is stalled", || {
            reader.counters().hedges + reader.counters().failed_read_attempts > 0
        });
        store(&writer, "file", b"longer");
        cluster.heal(neighbour, None).unwrap();
    });
}

#[test]
fn a_host_that_reaches_only_meta_holds_nobody_up_loses_nothing_and_is_named() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up();
    // The host takes the address that a mount would have.
    let neighbour = Kind::Mount.node(0);
    let address = cluster.plan().address(neighbour).ip();
    let (cut_off, healthy) = (cluster.client_at(address), cluster.client());
    let (mut patched, large) = (pattern(1, MIB), pattern(2, CHUNK + MIB));
    store(&healthy, "patched", &patched);
    let logs = [&cut_off, &healthy].map(|client| File::open(client, "log"));
    let append =
        |host: usize, bytes: &[u8]| [&cut_off, &healthy][host].append(logs[host].handle, bytes).unwrap();
    let servers = cluster.plan().nodes(Kind::Storage);
    cluster.cut_all(&Vec::from_iter(servers.iter().map(|&server| Cut::between(neighbour, server)))).unwrap();

    // Appends in turn make the file shared, so the large record is its own host's to write.
    let records = [&b"a"[..], b"b", b"c", b"d", &large, b"e"];
    records.iter().enumerate().for_each(|(turn, record)| _ = append(turn % 2, record));
    assert_same(&logs[1].contents(), &records.concat());

    // Buffered writes: new chunks, and overwrites so scattered that their flush must read what lies between them.
    let [new, scattered] = ["new", "patched"].map(|name| File::open(&cut_off, name));
    new.write(0, &large);
    for offset in (0..8).map(|step| step * 100_000) {
        scattered.write(offset, b"patch");
        patched[offset..][..5].copy_from_slice(b"patch");
    }
    assert_same(&load(&healthy, "new"), &large);
    assert_same(&load(&healthy, "patched"), &patched);
    eventually("the status names the host", || {
        new.write(0, b"again");
        new.sync();
        let named = format!("The host at {address} cannot reach");
        cluster.status().unwrap().warnings.iter().any(|warning| warning.contains(&named))
    });
}

#[test]
fn a_silent_owner_loses_only_the_file_that_another_host_wanted() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up_for_faults();
    // The host shares its address with a server that the cluster can spare, and is cut off with it.
    let neighbour = Kind::Storage.node(5);
    let (silent, other) = (cluster.client_at(cluster.plan().address(neighbour).ip()), cluster.client());
    store(&other, "read", b"old");
    store(&other, "deleted", b"old");
    let [wanted, unwanted, read, deleted] =
        ["wanted", "unwanted", "read", "deleted"].map(|name| File::open(&silent, name));
    wanted.write(0, &pattern(1, CHUNK));
    wanted.sync();
    assert_eq!(read.contents(), b"old");
    // Its `close` returns, but the release that would commit it never comes.
    let closed = File::open(&silent, "closed");
    closed.write(0, b"only proposed");
    silent.flush_for_kernel(closed.handle, 0).unwrap();
    // Writes across an end that another host, a commit, or a proposal made durable. The punch sends them, and commits nothing.
    store(&other, "stored", b"old");
    let crossed = ["stored", "synced", "proposed"].map(|name| (name, File::open(&silent, name)));
    crossed[1..].iter().for_each(|(_, file)| file.write(0, b"old"));
    crossed[1].1.sync();
    silent.flush_for_kernel(crossed[2].1.handle, 0).unwrap();
    for (_, file) in &crossed {
        file.write(1, b"verwritten");
        silent.fallocate(file.handle, 99, 1, libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE).unwrap();
        assert_eq!(file.contents(), b"overwritten");
    }

    // An owner asks meta before its first write after a sync.
    wanted.write(0, &pattern(1, 1));
    unwanted.write(0, b"o");
    cluster.cut(Cut::off(neighbour)).unwrap();
    wanted.write(0, &pattern(2, CHUNK));
    unwanted.write(0, b"only stalled");
    let rival = File::open(&other, "wanted");
    rival.write(0, &pattern(3, CHUNK));
    // Its close saves its own bytes. It may report the silent host's, although it has written over them.
    assert!(matches!(errno(other.release(rival.handle)), None | Some(libc::EIO)));
    store(&other, "read", b"new");
    assert_eq!(load(&other, "closed"), b"only proposed");
    let found = crossed.each_ref().map(|(name, _)| String::from_utf8(load(&other, name)).unwrap());
    assert!(found.iter().all(|text| text == "old" || text == "overwritten"), "{found:?}");
    other.unlink(ROOT, b"deleted").unwrap();
    let chains = Chains::of(&cluster);
    // A file that nobody has open is removed after a second.
    sleep(Duration::from_secs(3));
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(read.contents(), b"new"));
        scope.spawn(|| assert_eq!(errno(silent.write(wanted.handle, 0, b"late")), Some(libc::EIO)));
        cluster.heal(neighbour, None).unwrap();
    });
    assert_eq!(errno(silent.fsync(wanted.handle)), Some(libc::EIO));
    assert_eq!(wanted.try_read(0, 1), Err(libc::EIO));
    assert_eq!(deleted.contents(), b"old");
    assert_eq!(silent.getattr(deleted.inode).unwrap().links, 0);
    let inode = deleted.inode;
    deleted.close();
    eventually("the deleted file is collected", || chains.chunks_of(inode).is_empty());
    unwanted.close();
    assert_eq!(load(&other, "unwanted"), b"only stalled");
    [&other, &silent].iter().for_each(|client| assert_same(&load(client, "wanted"), &pattern(3, CHUNK)));
}

#[test]
fn full_drives_are_reported_lose_nothing_synced_and_can_be_emptied() {
    let options = Options { servers: Some(1), drives: Some(1), drive_gib: Some(1), ..Options::default() };
    let cluster = Cluster::with(options);
    let client = cluster.client();
    let (file, bytes) = (File::open(&client, "large"), pattern(1, CHUNK));
    file.write(0, &bytes);
    file.sync();
    // Another program takes the room that the owner has kept.
    cluster.drive_fault(Kind::Storage.node(0), 0, Some(&DriveFault::Full)).unwrap();
    file.write(CHUNK, &bytes);
    assert_eq!(errno(client.fsync(file.handle)), Some(libc::ENOSPC));
    assert_eq!(errno(client.write(file.handle, 0, b"sticky")), Some(libc::ENOSPC));
    assert_eq!(file.try_read(CHUNK, CHUNK).err(), Some(libc::EIO));
    assert_eq!(errno(client.flush(file.handle, 0)), Some(libc::ENOSPC));

    let other = cluster.client();
    let survivor = File::open(&other, "large");
    assert!(survivor.size() >= CHUNK);
    (0..survivor.size()).step_by(CHUNK).for_each(|offset| assert_same(&survivor.read(offset, CHUNK), &bytes));
    survivor.close();
    assert_eq!(errno(client.release(file.handle)), Some(libc::ENOSPC));
    client.unlink(ROOT, b"large").unwrap();
    let chains = Chains::of(&cluster);
    eventually("the space comes back", || chains.chunks_of(file.inode).is_empty());
    cluster.drive_fault(Kind::Storage.node(0), 0, None).unwrap();
    eventually("the cluster has room", || cluster.now().space.free_bytes > 0);
    store(&client, "again", &pattern(2, 8 * CHUNK));
}

#[test]
fn a_dead_hosts_unsynced_chunks_are_freed_although_their_server_was_frozen_during_the_sweep() {
    let cluster = Cluster::skipping_silent_witnesses(1);
    let (chains, other, server) = (Chains::of(&cluster), cluster.client(), Kind::Storage.node(0));
    // Lets the first sweep of the whole volume pass. The next is five minutes later.
    sleep(Duration::from_secs(24));
    let file = File::open(&cluster.client(), "unsynced");
    let inode = file.inode;
    file.write(0, &pattern(1, 4 * CHUNK));
    // A write that was still on its way could land after the sweep.
    eventually("every chunk is stored", || chains.count_chunks_of(inode) == 4);
    drop(file);

    cluster.pause(server).unwrap();
    other.unlink(ROOT, b"unsynced").unwrap();
    sleep(Duration::from_secs(8));
    cluster.resume(server).unwrap();
    eventually("the space comes back", || chains.chunks_of(inode).is_empty());
}

pub const WHOLE_FILE: Lock =
    Lock { family: LockFamily::Flock, kind: LockKind::Write, owner: 7, pid: 1, start: 0, end: u64::MAX };

#[test]
fn a_lock_outlasts_a_close_whose_answer_died_with_the_leader() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up_for_faults();
    let (meta, neighbour) = (cluster.leader(Kind::Meta).unwrap(), Kind::Storage.node(0));
    let (holder, other) = (cluster.client_at(cluster.plan().address(neighbour).ip()), cluster.client());
    let written = File::open(&holder, "file");
    let (inode, handle) = (written.inode, holder.open(written.inode, OpenOptions::default()).unwrap());
    let locked = File { client: holder.clone(), inode, handle };
    holder.lock(handle, WHOLE_FILE, false).unwrap();
    written.write(0, b"guarded");

    cluster.cut(Cut { one_way: true, ..Cut::between(meta, neighbour) }).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| written.close());
        eventually("the commit is durable", || {
            // A new host has nothing cached, and its lookup asks no owner.
            let observer = cluster.client();
            let size = observer.lookup(ROOT, b"file").unwrap().size;
            observer.shutdown().unwrap();
            size > 0
        });
        cluster.kill(meta).unwrap();
    });
    assert_eq!(locked.try_read(0, 100), Ok(b"guarded".to_vec()));
    assert_eq!(errno(other.lock(File::open(&other, "file").handle, WHOLE_FILE, false)), Some(libc::EAGAIN));
}

#[test]
fn a_lock_that_was_granted_unheard_and_then_taken_is_not_believed() {
    if !may_cut() {
        return;
    }
    let cluster = Cluster::up();
    let (meta, neighbour) = (Kind::Meta.node(0), Kind::Storage.node(0));
    let silent = File::open(&cluster.client_at(cluster.plan().address(neighbour).ip()), "file");
    let other = File::open(&cluster.client(), "file");

    cluster.cut(Cut { one_way: true, ..Cut::between(meta, neighbour) }).unwrap();
    std::thread::scope(|scope| {
        let asking = scope.spawn(|| errno(silent.client.lock(silent.handle, WHOLE_FILE, false)));
        eventually("it is granted", || other.client.test_lock(other.handle, WHOLE_FILE).unwrap().is_some());
        other.client.lock(other.handle, WHOLE_FILE, true).unwrap();
        cluster.heal(meta, None).unwrap();
        assert_eq!(asking.join().unwrap(), Some(libc::EAGAIN), "two hosts hold one lock");
    });
}
