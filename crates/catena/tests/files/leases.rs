//! What a lease lets a host do by itself, and what others see meanwhile.

use std::collections::BTreeSet;
use std::process::{Child, Command, Stdio};

use catena_chunk_client::{ChunkClient, Deadline};
use catena_client::{
    Client, Interrupt, KernelOffset, Lock, LockFamily, LockKind, OpenOptions, ROOT, RenameMode, VolumeId,
    WriteKind, WriteOptions,
};
use catena_types::{ChainId, ChunkId, Epoch, InodeId};
use catena_wire::Role;

use crate::cluster::{
    CHUNK, CREATOR, Cluster, File, WRITE, assert_same, errno, eventually, load, pattern, store,
};
use crate::model::list;
use crate::sharing::while_watching;

/// Looks behind the file layer.
pub struct Chains(ChunkClient);

impl Chains {
    pub fn of(cluster: &Cluster) -> Self {
        let chunks = ChunkClient::new(&cluster.endpoint(Role::Admin).unwrap(), &cluster.plan().managers());
        chunks.wait_for_table(Deadline::default()).unwrap();
        Self(chunks)
    }

    pub fn members(&self, chain: ChainId) -> Vec<std::net::SocketAddr> {
        self.0.chain(chain).unwrap().members.iter().map(|member| member.address).collect()
    }

    pub fn delete(&self, chain: ChainId, chunk: ChunkId) {
        self.0.delete(chain, chunk, Epoch(u64::MAX), Deadline::default()).unwrap();
    }

    /// Counts a chunk once, although a slow write is hedged, and then lies on two chains for a while.
    pub fn count_chunks_of(&self, inode: InodeId) -> usize {
        BTreeSet::from_iter(self.chunks_of(inode).into_iter().map(|(_, chunk)| chunk)).len()
    }

    /// Deletes the file's chunk at `index`, and any hedged copy of it.
    fn lose(&self, inode: InodeId, index: u64) {
        let copies = Vec::from_iter(self.chunks_of(inode).into_iter().filter(|(_, it)| it.index == index));
        assert!(!copies.is_empty(), "no chain has chunk {index}");
        copies.into_iter().for_each(|(chain, chunk)| self.delete(chain, chunk));
    }

    pub fn chunks_of(&self, inode: InodeId) -> Vec<(ChainId, ChunkId)> {
        let on_chain = |chain| {
            let chunks = self.0.list(chain, None, 10_000, Deadline::default()).unwrap();
            chunks
                .into_iter()
                .filter(|chunk| chunk.inode == inode && !chunk.is_fence())
                .map(move |chunk| (chain, chunk))
        };
        (0..self.0.chain_count()).map(ChainId).flat_map(on_chain).collect()
    }
}

#[test]
fn stat_sees_buffered_writes_and_rename_and_time_make_them_durable() {
    let cluster = Cluster::up();
    let [writer, other] = cluster.clients();
    let (renamed, forgotten) = (File::open(&writer, "next"), File::open(&writer, "forgotten"));
    renamed.write(0, b"checkpoint");
    assert_eq!(other.getattr(renamed.inode).unwrap().size, 10);
    writer.rename(ROOT, b"next", ROOT, b"latest", RenameMode::Replace).unwrap();
    assert_eq!(Chains::of(&cluster).count_chunks_of(renamed.inode), 1);

    forgotten.write(0, b"never synced");
    eventually("the write is committed", || cluster.client().lookup(ROOT, b"forgotten").unwrap().size == 12);
    drop((writer, renamed, forgotten));
    assert_eq!(load(&other, "latest"), b"checkpoint");
    assert_eq!(load(&other, "forgotten"), b"never synced");
}

fn append_early(file: &File, bytes: &[u8]) -> catena_client::Result<()> {
    let kernel_offset = KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append };
    file.client.write_for_kernel(file.handle, kernel_offset, bytes, WriteOptions::default())
}

/// Runs `then` on the handle of a shared file of `CHUNK + 1` bytes, whose latest append has returned and will be lost.
fn after_a_lost_append(then: impl FnOnce(&Cluster, &File) + Send) {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [appender, first, second] = cluster.clients().map(|client| File::open(&client, "log"));
    appender.write(0, &pattern(1, CHUNK + 1));
    appender.sync();
    Chains::of(&cluster).lose(appender.inode, 1);
    // These two keep the file shared.
    let overwrite = |file: &File| file.write(0, b"taking turns");
    [&first, &second].into_iter().cycle().take(8).for_each(overwrite);
    while_watching(vec![Box::new(|| overwrite(&first)), Box::new(|| overwrite(&second))], || {
        // Beside other writers, an append returns early only if the drives are late.
        cluster.fail_together(&cluster.plan().nodes(catena_lab::Kind::Storage), true).unwrap();
        append_early(&appender, b"has no chunk to go in").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| then(&cluster, &appender));
            // Too short a time could only make this pass.
            std::thread::sleep(std::time::Duration::from_millis(300));
            cluster.end_faults().unwrap();
        });
    });
}

#[test]
fn a_large_append_does_not_follow_one_that_is_lost() {
    after_a_lost_append(|cluster, appender| {
        // It too may return before the loss is known.
        assert!(matches!(errno(append_early(appender, &pattern(2, CHUNK))), None | Some(libc::EIO)));
        assert_eq!(errno(appender.client.fsync(appender.handle)), Some(libc::EIO));
        assert_eq!(cluster.client().getattr(appender.inode).unwrap().size, CHUNK as u64 + 1);
    });
}

#[test]
fn an_append_that_is_lost_after_it_has_returned_is_reported_before_its_writer_may_own_the_file() {
    after_a_lost_append(|_, appender| {
        // A write across the end needs ownership.
        let written = appender.client.write(appender.handle, CHUNK as u64, &pattern(2, CHUNK));
        assert_eq!(errno(written), Some(libc::EIO));
    });
}

#[test]
fn an_open_file_outlives_its_name_and_then_its_space_comes_back() {
    let cluster = Cluster::up();
    let ([reader, other], chains) = (cluster.clients(), Chains::of(&cluster));
    let bytes = pattern(1, CHUNK + 5);
    store(&other, "open", &bytes);
    store(&other, "closed", &bytes);
    let (file, closed) = (File::open(&reader, "open"), reader.lookup(ROOT, b"closed").unwrap().inode);
    other.unlink(ROOT, b"open").unwrap();
    other.unlink(ROOT, b"closed").unwrap();

    eventually("the closed file is collected", || chains.chunks_of(closed).is_empty());
    assert_same(&file.contents(), &bytes);
    assert_eq!(reader.getattr(file.inode).unwrap().links, 0);
    let inode = file.inode;
    file.close();
    eventually("the open file is collected too", || chains.chunks_of(inode).is_empty());
}

#[test]
fn a_hole_is_zeros_but_a_missing_chunk_is_an_error() {
    let cluster = Cluster::up();
    let (client, chains) = (cluster.client(), Chains::of(&cluster));
    let file = File::open(&client, "sparse");
    file.write(10 << 40, b"far");
    file.sync();
    assert_eq!(file.read((10 << 40) - 2, 10), b"\0\0far");
    assert_same(&file.read(5 << 40, CHUNK), &vec![0; CHUNK]);

    assert_eq!(chains.count_chunks_of(file.inode), 1, "a hole takes no chunks");
    chains.lose(file.inode, (10 << 40) / CHUNK as u64);
    assert_eq!(file.try_read(10 << 40, 3), Err(libc::EIO));
    file.write(10 << 40, b"F");
    assert_eq!(errno(client.fsync(file.handle)), Some(libc::EIO));
    assert_eq!(errno(client.write(file.handle, 0, b"sticky")), Some(libc::EIO));
    assert_eq!(errno(client.flush(file.handle, 0)), Some(libc::EIO));
}

#[test]
fn only_sequential_reads_are_read_ahead_and_a_write_ends_that() {
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients();
    let mut bytes = pattern(1, 3 * CHUNK);
    store(&writer, "file", &bytes);
    let file = File::open(&reader, "file");
    (0..20).for_each(|turn| drop(file.read(turn * 7 % 20 * 300_000, 100_000)));
    assert_eq!(reader.counters().read_bytes, 2_000_000);

    (0..80).for_each(|turn| {
        assert_same(&file.read(turn * 100_000, 100_000), &bytes[turn * 100_000..][..100_000])
    });
    assert!(reader.counters().reads < 20 + 60, "{:?}", reader.counters());
    bytes[8_000_000] ^= 1;
    store(&writer, "file", &bytes);
    assert_same(&file.read(8_000_000, 100_000), &bytes[8_000_000..8_100_000]);
}

#[test]
fn locks_hold_across_hosts_until_their_files_are_closed() {
    let cluster = Cluster::up();
    let [first, second] = cluster.clients().map(|client| File::open(&client, "file"));
    for family in [LockFamily::Posix, LockFamily::Flock] {
        let lock = Lock { family, kind: LockKind::Write, owner: 7, pid: 1, start: 0, end: u64::MAX };
        let holder = first.client.open(first.inode, WRITE).unwrap();
        first.client.lock(holder, lock, false).unwrap();
        assert_eq!(errno(second.client.lock(second.handle, lock, false)), Some(libc::EAGAIN));
        assert!(second.client.test_lock(second.handle, lock).unwrap().is_some());
        let interrupt = Interrupt::default();
        interrupt.raise();
        assert_eq!(
            errno(interrupt.guard(|| second.client.lock(second.handle, lock, true))),
            Some(libc::EINTR)
        );

        std::thread::scope(|scope| {
            scope.spawn(|| second.client.lock(second.handle, lock, true).unwrap());
            match family {
                LockFamily::Posix => first.client.flush(holder, lock.owner).unwrap(),
                LockFamily::Flock => first.client.release(holder).unwrap(),
            }
        });
    }
}

#[test]
fn a_listing_of_many_pages_has_each_entry_once() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let names = Vec::from_iter((0..2500).map(|number| format!("{number:04}").into_bytes()));
    std::thread::scope(|scope| {
        for names in names.chunks(100) {
            scope.spawn(|| names.iter().for_each(|name| _ = client.mkdir(ROOT, name, CREATOR).unwrap()));
        }
    });
    let mut listed = Vec::from_iter(list(&client, ROOT, 77).into_iter().map(|(name, _)| name));
    listed.sort();
    assert_eq!(listed, [vec![b".".to_vec(), b"..".to_vec()], names].concat());
}

struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_grafted_volume_is_a_directory_that_renames_cannot_leave() {
    let cluster = Cluster::up();
    let (managers, store) = (cluster.plan().managers()[0], cluster.directory().root().join("volume-1"));
    let mut meta = Command::new(env!("CARGO_BIN_EXE_catena"));
    meta.args(["meta", "--volume", "1", "--managers", &managers.to_string()]).stderr(Stdio::null());
    meta.args(["--listen", &format!("{}:{}", managers.ip(), managers.port() + 1), "--store"]).arg(store);
    let _meta = Killed(meta.arg("--credentials").arg(cluster.credentials(Role::Server)).spawn().unwrap());

    let [writer, reader] = cluster.clients();
    let mut graft = Command::new(env!("CARGO_BIN_EXE_catena"));
    graft.arg("graft").arg(cluster.directory().root()).args(["--volume", "1", "--at", "/other"]);
    eventually("volume 1 has a leader, and is grafted", || graft.output().unwrap().status.success());
    let root = writer.lookup(ROOT, b"other").unwrap().inode;
    let (file, handle) = writer.create(root, b"file", CREATOR, WRITE).unwrap();
    writer.write(handle, 0, b"elsewhere").unwrap();
    assert_eq!(VolumeId::of(file.inode), VolumeId(1));
    assert_eq!(errno(writer.rename(root, b"file", ROOT, b"file", RenameMode::Replace)), Some(libc::EXDEV));

    let inode = reader.lookup(reader.lookup(ROOT, b"other").unwrap().inode, b"file").unwrap().inode;
    let handle = reader.open(inode, OpenOptions::default()).unwrap();
    assert_eq!(File { client: reader, inode, handle }.contents(), b"elsewhere");
}

#[test]
fn killing_a_process_that_punches_a_hole_loses_nobodys_writes() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let (writer, puncher) = (File::open(&client, "file"), File::open(&client, "file"));
    let bytes = pattern(1, CHUNK);
    writer.write(0, &bytes);
    let punch =
        || client.fallocate(puncher.handle, 0, 9, libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE);
    // Now the chunk is on its chain but unpublished, and the next punch has only its own patch to wait for.
    punch().unwrap();
    let killed = Interrupt::default();
    killed.raise();
    assert_eq!(errno(killed.guard(punch)), Some(libc::EINTR));
    // Whoever shares the descriptor would retry `EINTR` for ever.
    let resize = catena_client::AttributeChanges { size: Some(0), ..Default::default() };
    assert_eq!(errno(client.setattr(puncher.inode, Some(puncher.handle), resize)), Some(libc::EIO));
    writer.close();
    assert_same(&load(&cluster.client(), "file"), &[&[0; 9], &bytes[9..]].concat());
}

#[test]
fn names_that_were_fetched_ahead_or_known_to_be_absent_are_never_stale() {
    let cluster = Cluster::up();
    let [filler, walker] = cluster.clients();
    let directory = filler.mkdir(ROOT, b"many", CREATOR).unwrap().inode;
    let name = |number: usize| number.to_string().into_bytes();
    let find =
        |client: &Client, number| client.lookup(directory, &name(number)).map(|found| found.inode).ok();
    let create = |client: &Client, number| {
        client.getattr(directory).unwrap();
        assert_eq!(find(client, number), None);
        client.mkdir(directory, &name(number), CREATOR).unwrap().inode
    };
    let made = Vec::from_iter((0..40).map(|number| create(&filler, number)));
    let theirs = create(&walker, 100);
    // Long enough that the directory is leased again.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    create(&filler, 40);
    assert_eq!(find(&filler, 100), Some(theirs));

    (0..20).for_each(|number| assert_eq!(find(&walker, number), Some(made[number])));
    for number in 20..39 {
        filler.rename(directory, &name(number + 1), directory, &name(number), RenameMode::Replace).unwrap();
        assert_eq!([number, number + 1].map(|number| find(&walker, number)), [Some(made[number + 1]), None]);
    }
}

#[test]
fn a_punch_refuses_the_lease_keeper_of_another_file() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let (punched, other) = (File::open(&client, "punched"), File::open(&client, "other"));
    punched.write(0, b"kept");
    let mut keeper = client.lease_keeper(other.inode).unwrap();
    let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    let outcome = client.fallocate_and_keep(punched.handle, 1, 2, mode, Some(&mut keeper));
    assert_eq!(errno(outcome), Some(libc::EBADF));
    assert_eq!(punched.read(0, 4), b"kept");
}
