//! A sync, a rename or a link covers every host's writes to the file, or it fails.

use std::time::Duration;

use catena_chunk_client::Deadline;
use catena_client::{
    AttributeChanges, Client, Creator, Handle, KernelOffset, OpenOptions, ROOT, RenameMode, Result,
    WriteKind, WriteOptions,
};
use catena_lab::Kind;
use catena_types::{ChainId, ChunkId};

use crate::cluster::{CHUNK, Cluster, File, MIB, WRITE, assert_same, errno, load, pattern, store};

const EIO: Option<i32> = Some(libc::EIO);

fn sync(client: &Client, name: &str) -> Result<()> {
    let handle = client.open(client.lookup(ROOT, name.as_bytes())?.inode, OpenOptions::default())?;
    client.fsync(handle).and(client.release(handle))
}

fn rename(client: &Client, name: &str) -> Result<()> {
    client.rename(ROOT, name.as_bytes(), ROOT, format!("{name}.done").as_bytes(), RenameMode::Replace)
}

fn link(client: &Client, name: &str) -> Result<()> {
    let inode = client.lookup(ROOT, name.as_bytes())?.inode;
    client.link(inode, ROOT, format!("{name}.link").as_bytes()).map(drop)
}

/// Leaves `bytes` in the writer's memory, as a slice of a file that `other` writes too.
fn write_slice(writer: &Client, other: &Client, name: &str, bytes: &[u8]) -> File {
    let first = File::open(other, name);
    first.write(0, b"first");
    let slice = File::open(writer, name);
    slice.write(CHUNK, bytes);
    first
}

/// The writer dies with a slice in its memory. Meta recalls the range leases of a writer that is alone, so `other` keeps
/// writing until then.
fn lose_slice(writer: Client, other: &Client, name: &str) {
    let (first, bytes) = (File::open(other, name), pattern(1, 3 * MIB));
    first.write(0, b"first");
    first.sync();
    let slice = File::open(&writer, name);
    std::thread::scope(|scope| {
        let dying = scope.spawn(move || {
            slice.write(CHUNK, &bytes);
            drop((writer, slice));
        });
        while !dying.is_finished() {
            first.write(0, b"first");
        }
    });
}

#[test]
fn a_sync_a_rename_and_a_link_make_another_hosts_writes_durable() {
    let cluster = Cluster::up();
    let [writer, other] = cluster.clients();
    let bytes = pattern(1, 3 * MIB);
    for (name, publish) in [("synced", sync as fn(&_, &_) -> _), ("renamed", rename), ("linked", link)] {
        File::open(&writer, name).write(0, &bytes);
        publish(&other, name).unwrap();
        let name = format!("slice-{name}");
        write_slice(&writer, &other, &name, &bytes);
        publish(&other, &name).unwrap();
    }
    drop(writer);
    for name in ["synced", "renamed.done", "linked.link"] {
        assert_same(&load(&other, name), &bytes);
        assert_same(load(&other, &format!("slice-{name}")).get(CHUNK..).unwrap_or_default(), &bytes);
    }
}

#[test]
fn a_sync_waits_for_another_hosts_appends() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [writer, other] = cluster.clients().map(|client| File::open(&client, "log"));
    let append = |file: &File| {
        let at_end = KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append };
        file.client.write_for_kernel(file.handle, at_end, b"record", WriteOptions::default()).unwrap();
    };
    // Taking turns makes the file shared.
    [&writer, &other].repeat(4).into_iter().for_each(append);
    other.sync();
    let servers = cluster.plan().nodes(Kind::Storage);
    cluster.fail_together(&servers, true).unwrap();
    append(&writer);
    let has_returned = std::thread::scope(|scope| {
        let sync = scope.spawn(|| other.sync());
        // Too short a time could only make this pass.
        std::thread::sleep(Duration::from_millis(500));
        let has_returned = sync.is_finished();
        cluster.end_faults().unwrap();
        has_returned
    });
    assert!(!has_returned, "the sync returned while no drive could have the record");
}

#[test]
fn a_dead_hosts_unsynced_writes_fail_renames_and_links_until_a_sync_has_reported_them() {
    let cluster = Cluster::up();
    let [writer, other] = cluster.clients();
    store(&other, "emptied", b"old");
    let [synced, resumed, emptied] = ["synced", "resumed", "emptied"].map(|name| File::open(&writer, name));
    for file in [&synced, &resumed] {
        file.write(0, b"synced");
        file.sync();
    }
    [&resumed, &emptied].iter().for_each(|file| file.write(6, b" and lost"));
    let emptied_inode = emptied.inode;
    // A host that lived on would soon publish its writes by itself.
    drop((writer, synced, resumed, emptied));
    lose_slice(cluster.client(), &other, "slice");

    // Another call finds the loss first, and the leader that knew of it dies.
    assert_eq!(load(&other, "resumed"), b"synced");
    cluster.kill(Kind::Meta.node(0)).unwrap();
    cluster.start(Kind::Meta.node(0)).unwrap();
    for name in ["resumed", "slice"] {
        let calls = [rename, link, sync, sync, link, rename].map(|call| errno(call(&other, name)));
        assert_eq!(calls, [EIO, EIO, EIO, None, None, None], "{name}");
    }
    other.setattr(emptied_inode, None, AttributeChanges { size: Some(0), ..Default::default() }).unwrap();
    for name in ["synced", "emptied"] {
        assert_eq!([sync, rename].map(|call| errno(call(&other, name))), [None, None], "{name}");
    }
}

#[test]
fn an_owner_clears_a_loss_by_emptying_a_file_that_is_empty_already() {
    let cluster = Cluster::up();
    let [writer, other] = cluster.clients();
    File::open(&writer, "file").write(0, b"lost");
    drop(writer);
    let file = File::open(&other, "file");
    other.fallocate(file.handle, 100, 1, libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE).unwrap();
    other.setattr(file.inode, None, AttributeChanges { size: Some(0), ..Default::default() }).unwrap();
    rename(&other, "file").unwrap();
}

#[test]
fn every_descriptor_that_is_open_reports_a_dead_hosts_writes_once() {
    let cluster = Cluster::up();
    let [writer, first, second, later] = cluster.clients();
    store(&first, "checkpoint", b"header");
    let open = [&first, &first, &second].map(|client| File::open(client, "checkpoint"));
    // Beside these descriptors only a slice is buffered.
    File::open(&writer, "checkpoint").write(CHUNK, &pattern(1, 3 * MIB));
    drop(writer);

    // These hosts then have leases, under which they sync and open without asking meta.
    [&second, &later].iter().for_each(|client| assert_eq!(load(client, "checkpoint"), b"header"));
    assert_eq!(errno(sync(&first, "checkpoint")), EIO);
    assert_eq!([&later, &first, &second].map(|client| errno(sync(client, "checkpoint"))), [None; 3]);
    for file in &open {
        assert_eq!([(); 2].map(|()| errno(file.client.fsync(file.handle))), [EIO, None]);
        file.write(0, b"goes on");
        file.sync();
    }
    rename(&second, "checkpoint").unwrap();
}

fn open_to_append(client: &Client, name: &str) -> Handle {
    let creator = Creator { uid: 0, gid: 0, permissions: 0o644 };
    client.create(ROOT, name.as_bytes(), creator, OpenOptions { append: true, ..WRITE }).unwrap().1
}

#[test]
fn an_appenders_sync_reports_appends_that_were_lost_before_its_open() {
    let cluster = Cluster::up();
    let [dying, other] = cluster.clients();
    let names = ["created", "acquired", "resumed", "overwritten"];
    store(&other, "acquired", b"old");
    for name in names {
        let log = open_to_append(&dying, name);
        dying.append(log, b"record").unwrap();
        match name {
            "resumed" => dying.fsync(log).and_then(|()| dying.append(log, b"record").map(drop)).unwrap(),
            "overwritten" => dying.write(log, 0, b"R").unwrap(),
            _ => {}
        }
    }
    drop(dying);
    for name in names {
        let log = open_to_append(&other, name);
        other.append(log, b"next").unwrap();
        let outcomes = [
            other.fsync(log),
            other.fsync(log),
            link(&other, name),
            sync(&other, name),
            rename(&other, name),
        ];
        assert_eq!(outcomes.map(errno), [EIO, None, None, None, None], "{name}");
        other.fsync(log).unwrap();
    }
}

#[test]
fn a_host_that_dies_beside_an_appender_has_lost_no_write() {
    let cluster = Cluster::up();
    let [dying, other] = cluster.clients();
    let large = pattern(1, 3 * MIB);
    let write = |handle, offset, kind, bytes: &[u8]| {
        let position = KernelOffset { offset, expected_size: Some(offset), write_kind: &|| kind };
        dying.write_for_kernel(handle, position, bytes, WriteOptions::default()).unwrap();
    };
    let early = open_to_append(&dying, "buffered before the open");
    dying.append(early, b"record").unwrap();
    let names = ["buffered before the open", "owned", "ambiguous", "shared", "slice"];
    let logs = names.map(|name| open_to_append(&other, name));
    dying.append(open_to_append(&dying, "owned"), b"record").unwrap();
    write(File::open(&dying, "ambiguous").handle, 0, WriteKind::Unknown, b"record");
    let (shared, slice) = (open_to_append(&dying, "shared"), File::open(&dying, "slice"));
    for _ in 0..4 {
        dying.append(shared, b".").and(other.append(logs[3], b".")).unwrap();
    }
    other.append(logs[4], b"first").unwrap();
    slice.write(CHUNK, &large);
    write(shared, 0, WriteKind::Append, &large);
    drop((dying, slice));
    for (name, log) in names.into_iter().zip(logs) {
        assert_eq!([other.fsync(log), sync(&other, name)].map(errno), [None, None], "{name}");
        let last = if matches!(name, "shared" | "slice") { &large[..] } else { b"record" };
        assert!(load(&other, name).ends_with(last), "{name}");
    }
}

#[test]
fn an_owner_that_left_no_write_unsynced_leaves_no_error() {
    let cluster = Cluster::up();
    let [dying, other] = cluster.clients();
    let names = ["synchronous", "stored", "punched"];
    names.iter().for_each(|name| store(&other, name, b"synced"));
    let [synchronous, stored, punched] = names.map(|name| File::open(&dying, name));
    let at_start = KernelOffset { offset: 0, expected_size: None, write_kind: &|| WriteKind::Offset };
    let before_its_sync = WriteOptions { ends_with_sync: true, ..WriteOptions::default() };
    dying.write_for_kernel(synchronous.handle, at_start, b"S", before_its_sync).unwrap();
    dying.write_back(stored.handle, 0, 1, Box::new(|_, _| Ok(()))).unwrap();
    // A punch past the end takes the file and, like one that is in progress, commits nothing.
    dying.fallocate(punched.handle, 100, 1, libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE).unwrap();
    File::open(&dying, "created");
    drop((dying, synchronous, stored, punched));
    let later = cluster.client();
    for name in names.into_iter().chain(["created"]) {
        load(&later, name);
        assert_eq!([sync, rename].map(|call| errno(call(&later, name))), [None, None], "{name}");
    }
}

/// Its commit would make the write ask again, and a thread that keeps syncing would starve it.
#[test]
fn a_sync_with_nothing_to_save_commits_nothing_while_a_write_asks_meta() {
    let cluster = Cluster::up();
    let file = File::open(&cluster.client(), "journal");
    file.write(0, b"first");
    file.sync();
    cluster.pause(Kind::Meta.node(0)).unwrap();
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| file.write(5, b"second"));
        // Too short a time could only make this pass.
        std::thread::sleep(Duration::from_millis(300));
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let file = &file;
        scope.spawn(move || {
            file.sync();
            sender.send(())
        });
        let outcome = receiver.recv_timeout(Duration::from_secs(8));
        cluster.resume(Kind::Meta.node(0)).unwrap();
        outcome
    });
    assert!(outcome.is_ok(), "the sync waited for meta");
}

#[test]
fn a_sync_of_all_files_drops_pages_only_once_a_read_has_given_some() {
    let cluster = Cluster::up();
    let [client] = cluster.clients();
    let file = File::open(&client, "file");
    client.on_stale_pages(|_| ());
    let mut lease = client.page_lease(file.handle).unwrap();
    for _ in 0..2 {
        lease.acquire().unwrap();
        client.sync_all().unwrap();
        assert!(lease.holds(), "the read must start again, although there was no page to write back");
        client.sync_all().unwrap();
        assert!(!lease.holds(), "the pages were not dropped");
    }
}

/// The overwrite lies in a chunk that exists, so only the rule for a first write in place makes its client tell meta.
#[test]
fn a_dead_appender_has_one_chain_fenced_and_a_dead_overwriter_all() {
    let cluster = Cluster::up();
    let ([dying, other], chunks) = (cluster.clients(), cluster.chunk_client());
    let logs = ["appended", "overwritten"].map(|name| {
        let file = File::open(&other, name);
        (0..6).for_each(|index| file.write(index * CHUNK, b"x"));
        let inode = file.inode;
        file.close();
        (inode, open_to_append(&other, name), open_to_append(&dying, name))
    });
    logs.iter().for_each(|log| _ = dying.append(log.2, b"first").unwrap());
    dying.write(logs[1].2, 0, b"y").unwrap();
    drop(dying);
    // An overwrite that grows the file needs the dead host's lease.
    logs.iter().for_each(|log| other.write(log.1, 5 * CHUNK as u64 + 1, b"first, second").unwrap());

    let deadline = || Deadline::within(Duration::from_secs(90));
    chunks.wait_for_table(deadline()).unwrap();
    let list = |chain| chunks.list(ChainId(chain), None, 1000, deadline()).unwrap();
    let stored = Vec::from_iter((0..chunks.chain_count()).map(list));
    let [appended, overwritten] = logs.map(|(inode, ..)| {
        let chains_with = |is_fence| {
            let is_meant = |chunk: &ChunkId| chunk.inode == inode && chunk.is_fence() == is_fence;
            stored.iter().filter(|chain| chain.iter().any(is_meant)).count()
        };
        (chains_with(true), chains_with(false))
    });
    assert!(appended.0 <= 1 && appended.1 > 1, "{appended:?} chains have fences, and chunks");
    assert!(overwritten.0 > 1, "{overwritten:?} chains have fences, and chunks");
}
