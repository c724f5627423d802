//! `catena fsck` finds each kind of damage that is planted in a real cluster, and none in a busy one.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Deadline};
use catena_chunks::Drive;
use catena_client::{AttributeChanges, Client, InodeId, ROOT, Requester};
use catena_lab::{Goal, Kind, Options};
use catena_meta::check::Check;
use catena_meta::restore::Image;
use catena_types::{ChainId, ChunkId, Epoch, Operation, Patch, Payload};
use catena_wire::meta::{Meta, RenameMode, Reply, Request, VolumeId};
use catena_wire::{Caller, Role};
use serde_json::Value;

use crate::cluster::*;

const TIMEOUT: Duration = Duration::from_secs(90);

impl Cluster {
    /// Whether it passed, and each finding as its flaw, its path and how many of its copies are blamed.
    fn fsck(&self, options: &[&str]) -> (bool, Vec<String>) {
        let output = self.run("fsck", &[&["--json"], options].concat());
        let complaint = String::from_utf8_lossy(&output.stderr);
        let report: Value = serde_json::from_slice(&output.stdout).expect(&complaint);
        let findings = report["findings"].as_array().unwrap().iter().map(|finding| {
            let (flaw, path) = (finding["flaw"].as_str().unwrap(), finding["path"].as_str().unwrap_or("-"));
            format!("{flaw} {path} {}", finding["example"]["targets"].as_array().map_or(0, Vec::len))
        });
        (output.status.success(), findings.collect())
    }

    pub fn chunk_client(&self) -> ChunkClient {
        let chunks = ChunkClient::new(&self.endpoint(Role::Admin).unwrap(), &self.plan().managers());
        chunks.wait_for_table(Deadline::within(TIMEOUT)).unwrap();
        chunks
    }
}

/// Stores a file of one chunk.
fn plant(client: &Client, chunks: &ChunkClient, name: &str, bytes: &[u8]) -> (ChainId, ChunkId) {
    store(client, name, bytes);
    let inode = client.lookup(ROOT, name.as_bytes()).unwrap().inode;
    let find = |chain| {
        let listed = chunks.list(chain, None, 100, Deadline::within(TIMEOUT)).unwrap();
        Some((chain, listed.into_iter().find(|chunk| chunk.inode == inode)?))
    };
    (0..chunks.chain_count()).map(ChainId).find_map(find).unwrap()
}

fn create_chunk(chunks: &ChunkClient, chain: ChainId, chunk: ChunkId) {
    let (operation, payload) = (Operation::Patch { patch: Patch::EMPTY, create: true }, Payload::default());
    chunks.write(chain, chunk, Epoch(u64::MAX), operation, &payload, Deadline::within(TIMEOUT)).unwrap();
}

/// Gives one stopped server other bytes for the same version, with checksums that match them.
fn forge(cluster: &Cluster, (chain, chunk): (ChainId, ChunkId), bytes: Vec<u8>) {
    let id = cluster.endpoint(Role::Admin).unwrap().credentials.cluster();
    let drive =
        Drive::open(cluster.directory().drive(Kind::Storage.node(1), 0), id, Default::default()).unwrap();
    drive.staged().into_iter().for_each(|(chain, chunk, state)| drive.commit(chain, chunk, state.version));
    let state = drive.state(chain, chunk).unwrap().unwrap();
    drive.install(chain, chunk, Some((state, &Payload::checksummed(0, bytes.into())))).unwrap();
}

#[test]
fn each_kind_of_damage_to_chunks_is_found_and_named() {
    let cluster = Cluster::up();
    let (client, chunks) = (cluster.client(), cluster.chunk_client());
    let bytes = |seed| pattern(seed, MIB / 8);
    let [missing, _, forged, _, sound] =
        [(1, "missing"), (2, "rotten"), (3, "forged"), (4, "bruised"), (5, "sound")]
            .map(|(seed, name)| plant(&client, &chunks, name, &bytes(seed)));
    client.shutdown().unwrap();
    assert_eq!(cluster.fsck(&["--data"]), (true, vec![]));

    // The scrubber and the sweep are after these two as well, and may get there first.
    eventually("it finds what is harmless", || {
        create_chunk(&chunks, sound.0, ChunkId { index: 9, ..sound.1 });
        cluster.flip(0, &bytes(4));
        cluster.fsck(&["--data"]) == (true, vec!["orphaned /sound 0".into(), "repaired /bruised 1".into()])
    });
    let delete =
        |chain, chunk| chunks.delete(chain, chunk, Epoch(u64::MAX), Deadline::within(TIMEOUT)).unwrap();
    delete(sound.0, ChunkId { index: 9, ..sound.1 });

    delete(missing.0, missing.1);
    create_chunk(&chunks, sound.0, ChunkId { inode: InodeId(1 << 30), ..sound.1 });
    cluster.down().unwrap();
    (0..3).for_each(|server| cluster.flip(server, &bytes(2)));
    forge(&cluster, forged, bytes(6));
    cluster.up().unwrap();
    cluster.wait(Goal::FullyReplicated, TIMEOUT).unwrap();
    let expected = ["missing /missing 0", "corrupt /rotten 3", "divergent /forged 1", "stray - 0"];
    assert_eq!(cluster.fsck(&["--data"]), (false, expected.map(String::from).into()));
    let text = String::from_utf8(cluster.run("fsck", &[]).stdout).unwrap();
    assert!(text.contains("/forged: 1 chunk") && text.contains("storage-1 drive 0"), "{text}");

    cluster.plan().nodes(Kind::Storage).into_iter().for_each(|server| cluster.kill(server).unwrap());
    assert_eq!(cluster.fsck(&[]), (false, vec![]), "a chunk that cannot be asked for is not missing");
}

#[test]
fn chunks_that_only_snapshots_and_restored_files_use_are_expected_and_named_by_their_paths() {
    let cluster = Cluster::up();
    let (client, chunks) = (cluster.client(), cluster.chunk_client());
    let [removed, overwritten] = ["removed", "overwritten"].map(|name| plant(&client, &chunks, name, b"old"));
    [b"one", b"two"].iter().for_each(|name| client.create_snapshot(Requester::ROOT, ROOT, *name).unwrap());
    client.unlink(ROOT, b"removed").unwrap();
    store(&client, "overwritten", b"new");
    let view = [".snapshots", "one", "removed"]
        .iter()
        .fold(ROOT, |parent, name| client.lookup(parent, name.as_bytes()).unwrap().inode);
    client.restore_file(view, ROOT, b"restored", CREATOR).unwrap();
    client.shutdown().unwrap();
    assert_eq!(cluster.fsck(&[]), (true, vec![]));
    let located: Value =
        serde_json::from_str(&cluster.printed("locate", &["/.snapshots/two/overwritten", "--json"])).unwrap();
    assert_eq!(located["chains"][0]["chain"], overwritten.0.0);

    for (chain, chunk) in [removed, overwritten] {
        chunks.delete(chain, chunk, Epoch(u64::MAX), Deadline::within(TIMEOUT)).unwrap();
    }
    let report: Value = serde_json::from_slice(&cluster.run("fsck", &["--json"]).stdout).unwrap();
    let findings = report["findings"].as_array().unwrap().iter();
    let found =
        Vec::from_iter(findings.map(|it| format!("{} {} {}", it["flaw"], it["path"], it["other_paths"])));
    let expected = [
        r#""missing" "/restored" ["/.snapshots/two/removed","/.snapshots/one/removed"]"#,
        r#""missing" "/.snapshots/two/overwritten" ["/.snapshots/one/overwritten"]"#,
    ];
    assert_eq!(found, expected);
}

/// Creates, overwrites, truncates, links, replaces and removes, so that every kind of suspect keeps arising.
fn churn(client: &Client, worker: u64, is_over: &AtomicBool) {
    let [draft, published, link] = ["draft", "published", "link"].map(|name| format!("{name}-{worker}"));
    let (hot, bytes) = (File::open(client, "hot"), pattern(worker, 4096));
    while !is_over.load(Relaxed) {
        let file = File::open(client, &draft);
        (0..4).for_each(|index| file.write(index * CHUNK, &bytes));
        file.sync();
        (0..4).for_each(|index| hot.write(index * CHUNK, &bytes));
        client.setattr(file.inode, None, AttributeChanges { size: Some(100), ..Default::default() }).unwrap();
        client.link(file.inode, ROOT, link.as_bytes()).unwrap();
        client.rename(ROOT, draft.as_bytes(), ROOT, published.as_bytes(), RenameMode::Replace).unwrap();
        client.unlink(ROOT, link.as_bytes()).unwrap();
        file.close();
    }
}

#[test]
fn writes_deletes_and_a_repair_raise_no_alarm() {
    let cluster = Cluster::with(Options { servers: Some(4), drives: Some(1), ..Options::default() });
    let (is_over, mut verdicts) = (AtomicBool::new(false), Vec::new());
    std::thread::scope(|scope| {
        for (worker, client) in (0..).zip(cluster.clients::<2>()) {
            let is_over = &is_over;
            scope.spawn(move || churn(&client, worker, is_over));
        }
        let checks = scope.spawn(|| {
            let mut check = |options| verdicts.push(cluster.fsck(options));
            check(&[]);
            cluster.wipe(Kind::Storage.node(0)).unwrap();
            cluster.start(Kind::Storage.node(0)).unwrap();
            (0..4).for_each(|round| check(if round % 2 == 0 { &[] } else { &["--data"] }));
        });
        let outcome = checks.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    // A write that was sent to a second chain, around the dead server, can leave a true orphan.
    let is_calm = |(passed, findings): &(bool, Vec<String>)| {
        *passed && findings.iter().all(|it| it.starts_with("orphaned"))
    };
    assert!(verdicts.iter().all(is_calm) && verdicts[0].1.is_empty(), "{verdicts:?}");
}

fn read_log(cluster: &Cluster) -> anyhow::Result<Image> {
    let meta =
        Caller::<Meta>::new(&cluster.endpoint(Role::Admin)?, cluster.plan().address(Kind::Meta.node(0)));
    let (mut image, mut next) = (Image::default(), Some(0));
    while let Some(from) = next {
        let Reply::Backup(page) = meta.call_blocking(&Request::Backup { from }, TIMEOUT)?? else {
            panic!("no page")
        };
        image.add(&page)?;
        next = page.next;
    }
    Ok(image)
}

/// Chance seldom puts a file's whole death between two of the check's steps.
#[test]
fn files_that_come_and_go_between_its_steps_raise_no_alarm() {
    let cluster = Cluster::up();
    let (client, chunks, bytes) = (cluster.client(), cluster.chunk_client(), pattern(1, 100));
    let remove = |name: &str, (chain, chunk)| {
        client.unlink(ROOT, name.as_bytes()).unwrap();
        eventually("its chunk is collected", || {
            let versions = chunks.versions(chain, chunk, Deadline::within(TIMEOUT)).unwrap();
            let meta = cluster.status().unwrap().volumes()[&0];
            versions.iter().all(|(_, version)| version.is_none()) && meta.garbage_chunks == 0
        });
    };
    let (doomed, brief) = (plant(&client, &chunks, "doomed", &bytes), OnceCell::new());
    let load = |_| match brief.get() {
        None => read_log(&cluster).inspect(|_| {
            remove("doomed", doomed);
            store(&client, "newborn", &bytes);
            brief.get_or_init(|| plant(&client, &chunks, "brief", &bytes));
        }),
        Some(&brief) => {
            remove("brief", brief);
            read_log(&cluster)
        }
    };
    let check = Check {
        volumes: &[VolumeId(0)],
        load: &load,
        chunks: &chunks,
        depth: catena_meta::check::Depth::Indexes,
        progress: &drop,
    };
    let report = check.run().unwrap();
    assert!(report.findings.is_empty() && report.chunks == 2, "{report:?}");
}

#[test]
fn a_file_with_many_chunks_on_each_chain_is_collected_and_its_remaining_chunks_are_spared() {
    let cluster = Cluster::up();
    let (client, chunks) = (cluster.client(), cluster.chunk_client());
    chunks.wait_for_table(Deadline::within(TIMEOUT)).unwrap();
    let file = File::open(&client, "sparse");
    (0..6 * chunks.chain_count() as usize).for_each(|index| file.write(index * CHUNK, b"x"));
    file.close();
    let inode = client.lookup(ROOT, b"sparse").unwrap().inode;
    let size = Some(3 * CHUNK as u64);
    client.setattr(inode, None, catena_client::AttributeChanges { size, ..Default::default() }).unwrap();
    let list = |chain| chunks.list(ChainId(chain), None, 1000, Deadline::within(TIMEOUT)).unwrap();
    eventually("the truncated chunks are deleted", || {
        (0..chunks.chain_count()).flat_map(list).filter(|chunk| !chunk.is_fence()).count() == 3
            && cluster.status().unwrap().volumes()[&0].garbage_chunks == 0
    });
    assert_eq!(File::open(&cluster.client(), "sparse").read(2 * CHUNK, 1), b"x");
}
