//! A host's client dies or hands over, and a successor starts from the same recovery table.

use std::os::fd::OwnedFd;
use std::process::Command;

use catena_client::{
    AttributeChanges, Client, Config, Handle, InodeId, KernelOffset, Lock, LockFamily, LockKind, OpenOptions,
    ROOT, RecoveryTable, VolumeId, WriteKind, WriteOptions,
};
use catena_lab::Kind;

use crate::cluster::{
    CHUNK, CREATOR, Cluster, File, MIB, WRITE, assert_same, errno, eventually, load, pattern, store,
};

const EIO: Option<i32> = Some(libc::EIO);
const LOCK: Lock =
    Lock { family: LockFamily::Posix, kind: LockKind::Write, owner: 7, pid: 1, start: 0, end: 9 };

/// One host: the recovery table's file, and the client that is running now.
struct Host {
    config: Config,
    file: OwnedFd,
    table: RecoveryTable,
    client: Option<Client>,
}

impl std::ops::Deref for Host {
    type Target = Client;

    fn deref(&self) -> &Client {
        self.client.as_ref().unwrap()
    }
}

impl Host {
    fn new(config: Config) -> Self {
        let file = RecoveryTable::create_file().unwrap();
        let mut host = Self { config, file, table: RecoveryTable::default(), client: None };
        host.restart();
        host
    }

    /// Nothing that the client does from here on reaches the table, and it sends nothing more.
    fn kill(&mut self) {
        self.table.close();
        self.client = None;
    }

    fn restart(&mut self) {
        self.kill();
        self.table = RecoveryTable::open(self.file.try_clone().unwrap()).unwrap();
        self.client =
            Some(Client::connect(Config { recovery: self.table.clone(), ..self.config.clone() }).unwrap());
    }

    fn file(&self, name: &str) -> (InodeId, Handle) {
        let (attributes, handle) = self.create(ROOT, name.as_bytes(), CREATOR, WRITE).unwrap();
        (attributes.inode, handle)
    }

    fn written(&self, name: &str, bytes: &[u8]) -> (InodeId, Handle) {
        let (inode, handle) = self.file(name);
        self.write(handle, 0, bytes).unwrap();
        (inode, handle)
    }

    fn contents(&self, handle: Handle) -> Result<Vec<u8>, i32> {
        let mut bytes = vec![0; MIB];
        let length = self.read(handle, 0, &mut bytes).map_err(|error| error.errno())?;
        Ok(bytes[..length].to_vec())
    }

    /// As the kernel sends an append, which may return before it is durable.
    fn append_early(&self, handle: Handle, bytes: &[u8]) {
        let offset =
            KernelOffset { offset: 0, expected_size: Some(u64::MAX), write_kind: &|| WriteKind::Append };
        self.write_for_kernel(handle, offset, bytes, WriteOptions::default()).unwrap();
    }

    /// Up to `limit` names, and the offset after them.
    fn list(&self, directory: Handle, start: u64, limit: usize) -> (Vec<Vec<u8>>, u64) {
        let (mut names, mut offset) = (Vec::new(), start);
        let accept = |entry: catena_client::DirectoryEntry<'_>| {
            names.push(entry.name.to_vec());
            offset = entry.next_offset;
            names.len() < limit
        };
        self.readdir(directory, start, accept).unwrap();
        (names, offset)
    }

    /// A file that this host shares with `other`, which has written its first bytes.
    fn shared(&self, other: &Client, name: &str) -> (Handle, File) {
        let (handle, theirs) = (self.file(name).1, File::open(other, name));
        for _ in 0..3 {
            theirs.client.append(theirs.handle, b"x").unwrap();
            self.append(handle, b"x").unwrap();
        }
        self.fsync(handle).unwrap();
        (handle, theirs)
    }

    #[track_caller]
    fn assert_reports_loss(&self, handle: Handle) {
        let outcomes =
            [self.write(handle, 0, b"more"), self.flush(handle, 0), self.fsync(handle), self.fsync(handle)];
        assert_eq!(outcomes.map(errno), [EIO; 4]);
    }
}

fn is_locked(other: &File, lock: Lock) -> bool {
    other.client.test_lock(other.handle, lock).unwrap().is_some()
}

fn unlink(client: &Client, name: &str) {
    client.unlink(ROOT, name.as_bytes()).unwrap();
}

#[test]
fn a_successor_keeps_what_was_promised_and_reports_what_was_lost() {
    let cluster = Cluster::with(catena_lab::Options {
        volumes: Some(2),
        servers: Some(3),
        drives: Some(1),
        ..Default::default()
    });
    let (host, other) = (&mut Host::new(cluster.config()), &cluster.client());
    listings_go_on(host, other);
    only_unsynced_writes_are_reported(host, other);
    unsynced_writes_to_shared_files_are_reported(host, other);
    an_interrupted_write_cannot_be_cleaned_up_over_a_later_one(host, other);
    a_handover_loses_nothing(host, other);
    every_volume_is_taken_over(&cluster, other);
    open_files_and_locks_survive(&cluster, host, other);
    a_lock_that_was_lost_while_no_process_ran_fails_its_holder(host, other);
}

fn listings_go_on(host: &mut Host, other: &Client) {
    ["a", "b", "c"].iter().for_each(|name| store(other, name, b""));
    let directory = host.opendir(ROOT).unwrap();
    let (first, offset) = host.list(directory, 0, 3);
    assert_eq!(first, [&b"."[..], b"..", b"a"]);
    unlink(other, "a");
    store(other, "a", b"");
    let released = host.opendir(ROOT).unwrap();
    host.release(released).unwrap();
    host.restart();
    assert_eq!(host.list(directory, offset, 9).0, [b"b", b"c"]);
    assert_eq!(Vec::from_iter(host.open_handles().iter().map(|open| open.0)), [directory]);
    assert!(host.opendir(ROOT).unwrap().0 > released.0, "a handle's number was reused");
}

fn only_unsynced_writes_are_reported(host: &mut Host, other: &Client) {
    let [synced, proposed, unsynced, closed] =
        ["synced", "proposed", "unsynced", "closed"].map(|name| host.written(name, b"old"));
    host.fsync(synced.1).unwrap();
    host.flush_for_kernel(proposed.1, 0).unwrap();
    host.fsync(unsynced.1).unwrap();
    host.write(unsynced.1, 3, b" and new").unwrap();
    let reader = host.open(unsynced.0, OpenOptions::default()).unwrap();
    assert_eq!(errno(host.write(synced.1, u64::MAX, b"x")), Some(libc::EFBIG));
    host.restart();
    host.restart();

    let truncation = AttributeChanges { size: Some(0), ..Default::default() };
    assert_eq!(errno(host.setattr(synced.0, Some(synced.1), truncation)), Some(libc::EFBIG));
    for (name, (_, handle)) in [("synced", synced), ("proposed", proposed)] {
        assert_eq!(load(other, name), b"old");
        host.write(handle, 0, b"new").unwrap();
        host.fsync(handle).unwrap();
    }
    assert_eq!(host.contents(reader).unwrap(), b"old");
    host.assert_reports_loss(unsynced.1);
    assert_eq!(errno(host.release(closed.1)), EIO);
    let reopened = host.open(unsynced.0, WRITE).unwrap();
    host.restart();

    host.assert_reports_loss(unsynced.1);
    host.fsync(reopened).unwrap();
    assert_eq!(errno(host.link(closed.0, ROOT, b"link")), EIO);
    assert_eq!(errno(host.fsync(host.open(closed.0, WRITE).unwrap())), EIO);
    host.link(closed.0, ROOT, b"link").unwrap();
}

fn unsynced_writes_to_shared_files_are_reported(host: &mut Host, other: &Client) {
    let writes: [fn(&Host, Handle); 3] = [
        |host, handle| host.append_early(handle, b"small"),
        |host, handle| host.append_early(handle, &pattern(1, 15 * MIB)),
        |host, handle| host.write(handle, 8 * CHUNK as u64, &pattern(2, 3 * MIB)).unwrap(),
    ];
    for (index, write) in writes.iter().enumerate() {
        let (handle, theirs) = host.shared(other, &format!("shared{index}"));
        write(host, handle);
        host.fsync(handle).unwrap();
        host.restart();
        host.fsync(handle).unwrap();

        let (handle, theirs_too) = host.shared(other, &format!("lost{index}"));
        write(host, handle);
        host.restart();
        // The write may have become durable just before the crash. Then, and only then, no error is due.
        if host.fsync(handle).is_ok() {
            assert_same(&theirs_too.contents(), &theirs.contents());
        } else {
            host.assert_reports_loss(handle);
        }
        theirs_too.client.append(theirs_too.handle, b"end").unwrap();
        assert!(theirs_too.contents().ends_with(b"end"));
    }
}

/// The kernel follows a failed write with a truncate to the size that it knew, which would cut off another host's bytes.
fn an_interrupted_write_cannot_be_cleaned_up_over_a_later_one(host: &mut Host, other: &Client) {
    let (inode, handle) = host.written("interrupted", b"old");
    host.fsync(handle).unwrap();
    host.restart();
    host.fail_interrupted_write(handle).unwrap();
    let theirs = File::open(other, "interrupted");
    other.append(theirs.handle, b" and theirs").unwrap();
    let clean_up = AttributeChanges { size: Some(3), ..Default::default() };
    for _ in 0..2 {
        assert_eq!(errno(host.setattr(inode, Some(handle), clean_up)), EIO);
        host.restart();
    }
    assert_eq!(host.contents(handle).unwrap(), b"old and theirs");
}

fn a_handover_loses_nothing(host: &mut Host, other: &Client) {
    let bytes = pattern(3, 3 * CHUNK + 5);
    let checkpoint = host.written("checkpoint", &bytes[..CHUNK + 1]).1;
    let (log, theirs) = host.shared(other, "log");
    host.lock(checkpoint, LOCK, false).unwrap();
    drop(host.flush_for_handover().unwrap());
    let _guard = host.flush_for_handover().unwrap();
    host.write(checkpoint, CHUNK as u64 + 1, &bytes[CHUNK + 1..3 * CHUNK]).unwrap();
    host.append_early(log, b"last");
    host.hand_over().unwrap();
    host.restart();

    host.write(checkpoint, 3 * CHUNK as u64, &bytes[3 * CHUNK..]).unwrap();
    [checkpoint, log].iter().for_each(|&handle| host.fsync(handle).unwrap());
    assert_same(&load(other, "checkpoint"), &bytes);
    assert_eq!(theirs.contents(), b"xxxxxxlast");
    assert!(is_locked(&File::open(other, "checkpoint"), LOCK));
}

fn open_files_and_locks_survive(cluster: &Cluster, host: &mut Host, other: &Client) {
    let [unlinked, locked] = ["unlinked", "locked"].map(|name| host.written(name, b"kept").1);
    [unlinked, locked].iter().for_each(|&handle| host.fsync(handle).unwrap());
    let (theirs, second) = (File::open(other, "locked"), Lock { start: 20, end: 29, ..LOCK });
    let second_handle = host.open(theirs.inode, WRITE).unwrap();
    host.lock(locked, LOCK, false).unwrap();
    host.lock(second_handle, second, false).unwrap();
    unlink(other, "unlinked");
    host.kill();
    let meta = Kind::Meta.node(0);
    cluster.kill(meta).unwrap();
    cluster.start(meta).unwrap();
    host.restart();
    host.restart();
    host.await_takeover(ROOT).unwrap();

    // An unlinked file that nobody holds is deleted after a second.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    assert_eq!([unlinked, locked].map(|handle| host.contents(handle).unwrap()), [b"kept"; 2]);
    assert_eq!([LOCK, second].map(|lock| is_locked(&theirs, lock)), [true, true]);
    host.release(second_handle).unwrap();
    assert_eq!([LOCK, second].map(|lock| is_locked(&theirs, lock)), [true, false]);

    // The process dies during a close, before meta has dropped the lock.
    cluster.kill(meta).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| host.release(locked));
        eventually("the close has begun", || host.open_handles().iter().all(|open| open.0 != locked));
        host.table.close();
        host.hand_over().unwrap();
    });
    cluster.start(meta).unwrap();
    host.restart();
    eventually("the successor has dropped the lock", || !is_locked(&theirs, LOCK));
}

fn a_lock_that_was_lost_while_no_process_ran_fails_its_holder(host: &mut Host, other: &Client) {
    let [taken, kept] = ["taken", "kept"].map(|name| host.file(name).1);
    [taken, kept].iter().for_each(|&handle| host.lock(handle, LOCK, false).unwrap());
    host.kill();
    let theirs = File::open(other, "taken");
    other.lock(theirs.handle, LOCK, true).unwrap();
    let truncation = AttributeChanges { size: Some(0), ..Default::default() };
    for round in 0..2 {
        host.restart();
        // The first call may begin before the successor has heard of the loss.
        match round {
            0 => assert_eq!(errno(host.setattr(theirs.inode, Some(taken), truncation)), EIO),
            _ => assert_eq!(errno(host.fallocate(taken, 0, 1, 0)), EIO),
        }
        assert_eq!((errno(host.write(taken, 0, b"x")), host.contents(taken).err()), (EIO, EIO));
        host.contents(kept).unwrap();
        assert!(is_locked(&File::open(other, "kept"), LOCK));
    }
}

/// The host may only read the root volume, and writes in another.
fn every_volume_is_taken_over(cluster: &Cluster, other: &Client) {
    let credentials = cluster.directory().root().join("limited.pem");
    let mut issue = Command::new(env!("CARGO_BIN_EXE_catena"));
    issue.args(["credentials", "issue"]).arg(cluster.directory().credentials());
    issue.args(["client", "--read=all", "--write=1", "--out"]).arg(&credentials);
    assert!(issue.output().unwrap().status.success());
    store(other, "read", b"kept");
    let mut host = Host::new(Config { credentials, ..cluster.config() });
    let read = host.open(host.lookup(ROOT, b"read").unwrap().inode, OpenOptions::default()).unwrap();
    let (file, written) = host.create(VolumeId(1).root(), b"written", CREATOR, WRITE).unwrap();
    host.lock(written, LOCK, false).unwrap();
    unlink(other, "read");
    host.restart();

    assert_eq!(host.contents(read).unwrap(), b"kept");
    let theirs = other.open(file.inode, WRITE).unwrap();
    assert!(other.test_lock(theirs, LOCK).unwrap().is_some());
    // A lock that the old session still had would stay in the way.
    host.release(written).unwrap();
    other.lock(theirs, LOCK, false).unwrap();
    host.shutdown().unwrap();
}

#[test]
fn a_sync_that_is_served_again_reports_its_loss_although_another_has_succeeded_meanwhile() {
    let cluster = Cluster::up();
    let (mut host, mut writer) = (Host::new(cluster.config()), Host::new(cluster.config()));
    store(&host, "file", b"header");
    let handle = File::open_to_read(&host, "file").handle;
    writer.written("file", b"lost");
    writer.restart();
    // The process dies before it has answered the first of these.
    assert_eq!([(); 2].map(|()| errno(host.fsync(handle))), [EIO, None]);
    host.restart();
    assert_eq!(errno(host.fsync(handle)), EIO);
    host.confirm_report(handle);
    host.restart();
    assert_eq!(errno(host.fsync(handle)), None);
}
