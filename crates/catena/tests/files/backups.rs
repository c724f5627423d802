//! Every etcd member loses its disk, long after the backup was taken.

use std::process::{Command, Output};
use std::time::Duration;

use catena_client::{AttributeChanges, Client, ROOT, Requester};
use catena_lab::{Goal, Kind, Node, Options};
use catena_wire::Role;

use crate::cluster::*;
use crate::leases::Chains;
use crate::model::list;

const NAMES: [&str; 5] = ["deleted", "grown", "kept", "shortened", "sparse"];
const SIZE: usize = 2 * CHUNK + 1000;

fn resize(client: &Client, name: &str, size: usize) {
    let inode = client.lookup(ROOT, name.as_bytes()).unwrap().inode;
    client.setattr(inode, None, AttributeChanges { size: Some(size as u64), ..Default::default() }).unwrap();
}

impl Cluster {
    fn backup(&self) -> String {
        self.directory().root().join("backup").display().to_string()
    }

    fn restore_part(&self, arguments: &[&str]) -> Output {
        let mut catena = Command::new(env!("CARGO_BIN_EXE_catena"));
        catena.arg("restore").args(arguments).args(["--from", &self.backup()]);
        catena.args(["--store", &self.etcd_location(0).to_string()]).output().unwrap()
    }

    fn restore_table(&self) -> Output {
        let (listen, credentials) = (self.plan().managers()[0].to_string(), self.credentials(Role::Server));
        self.restore_part(&["table", "--listen", &listen, "--credentials", credentials.to_str().unwrap()])
    }

    fn for_all(&self, kind: Kind, action: impl Fn(&catena_lab::Lab, Node) -> anyhow::Result<()>) {
        self.plan().nodes(kind).into_iter().for_each(|node| action(self, node).unwrap());
    }
}

#[test]
fn a_restore_keeps_what_is_still_there_gives_errors_for_what_is_not_and_reuses_nothing() {
    let cluster =
        Cluster::with(Options { servers: Some(4), drives: Some(1), etcd: true, ..Options::default() });
    let (client, chains, bytes) = (cluster.client(), Chains::of(&cluster), pattern(1, SIZE));
    let emptied = client.mkdir(ROOT, b"emptied", CREATOR).unwrap().inode;
    // With the directory's lease in hand, so that the client keeps a name filter of its names.
    let fill = |client: &Client, name: &[u8]| {
        client.getattr(emptied).unwrap();
        client.mkdir(emptied, name, CREATOR).unwrap();
    };
    fill(&client, b"old");
    NAMES.iter().for_each(|name| store(&client, name, &bytes));
    // This one has a fence and a short chunk already.
    resize(&client, "sparse", 100);
    resize(&client, "sparse", 5000);
    let [deleted, ..] = NAMES.map(|name| client.lookup(ROOT, name.as_bytes()).unwrap().inode);
    cluster.printed("backup", &["--to", &cluster.backup()]);

    // The backup's chains are now wrong: a member has left them, and misses a write.
    let (stale, restarted) = (Kind::Storage.node(0), Kind::Storage.node(1));
    cluster.kill(stale).unwrap();
    let mut kept = bytes.clone();
    kept.iter_mut().step_by(CHUNK).for_each(|byte| *byte ^= 1);
    let file = File::open(&client, "kept");
    (0..SIZE).step_by(CHUNK).for_each(|offset| file.write(offset, &kept[offset..=offset]));
    file.close();
    let file = File::open(&client, "grown");
    file.write(SIZE, b"added later");
    file.close();
    store(&client, "new", &pattern(2, 1000));
    let new = client.lookup(ROOT, b"new").unwrap().inode;
    resize(&client, "shortened", 2 * CHUNK + 10);
    resize(&client, "shortened", 2 * CHUNK + 20);
    client.unlink(ROOT, b"deleted").unwrap();
    client.rmdir(emptied, b"old").unwrap();
    fill(&client, b"after the backup");
    eventually("the deleted file has been collected", || chains.chunks_of(deleted).is_empty());
    let revision = cluster.status().unwrap().revision;

    [Kind::Meta, Kind::Manager]
        .into_iter()
        .for_each(|kind| cluster.for_all(kind, |lab, node| lab.kill(node)));
    cluster.for_all(Kind::Etcd, |lab, node| lab.wipe(node));
    cluster.restart(restarted).unwrap();
    cluster.start(stale).unwrap();
    cluster.start_etcd(&cluster.plan().nodes(Kind::Etcd)).unwrap();
    let table = cluster.restore_table();
    assert!(table.status.success(), "{table:?}");
    assert!(String::from_utf8_lossy(&cluster.restore_table().stderr).contains("--replace"));
    cluster.for_all(Kind::Manager, |lab, node| lab.start(node));
    let volume = cluster.restore_part(&["volume", cluster.directory().root().to_str().unwrap()]);
    assert_eq!(String::from_utf8_lossy(&volume.stdout), "/deleted\n/kept\n/shortened\n", "{volume:?}");
    cluster.for_all(Kind::Meta, |lab, node| lab.start(node));
    cluster.wait(Goal::FullyReplicated, Duration::from_secs(120)).unwrap();
    assert!(cluster.status().unwrap().revision > revision);

    assert_eq!(cluster.status().unwrap().releases.format_level, catena_types::FormatLevel::NEWEST);
    let file = File::open(&client, "kept");
    assert_eq!(file.try_read(0, 10), Err(libc::EIO), "it was overwritten after the backup");
    file.close();
    cluster.printed("accept", &["--path", "/kept"]);
    fill(&client, b"after the restore");
    assert_eq!(errno(client.lookup(emptied, b"old")), None);
    for client in [client, cluster.client()] {
        let names = Vec::from_iter(list(&client, ROOT, 100).into_iter().map(|(name, _)| name));
        assert_eq!(names[3..], NAMES.map(str::as_bytes));
        (0..10).for_each(|_| assert_same(&load(&client, "kept"), &kept));
        assert_same(&load(&client, "grown"), &bytes);
        assert_same(&load(&client, "sparse"), &[&bytes[..100], &[0; 4900]].concat());
        for name in ["deleted", "shortened"] {
            let file = File::open(&client, name);
            assert_eq!(file.try_read(2 * CHUNK + 500, 10), Err(libc::EIO), "{name}");
            file.close();
        }
    }

    let client = cluster.client();
    resize(&client, "grown", SIZE + 11);
    assert_same(&load(&client, "grown"), &[&bytes[..], &[0; 11]].concat());
    // Its chains have a fence from after the backup.
    let file = File::open(&client, "shortened");
    file.write(0, &kept[..2 * CHUNK]);
    assert_eq!(errno(client.flush(file.handle, 0)), Some(libc::EIO), "it still lacks its end");
    assert_same(&File::open(&cluster.client(), "shortened").read(0, 2 * CHUNK), &kept[..2 * CHUNK]);
    store(&client, "newer", b"newer");
    assert!(client.lookup(ROOT, b"newer").unwrap().inode > new);
    assert_eq!(chains.count_chunks_of(new), 1);
    assert!(cluster.printed("quota", &[]).contains("catena restore finish"));
}

#[test]
fn a_restore_keeps_snapshots_frozen_names_their_lost_files_and_reuses_no_view() {
    let cluster =
        Cluster::with(Options { servers: Some(3), drives: Some(1), etcd: true, ..Options::default() });
    let (client, chains, bytes) = (cluster.client(), Chains::of(&cluster), pattern(1, 5000));
    let find = |client: &Client, path: &str| {
        path.split('/')
            .try_fold(ROOT, |parent, name| client.lookup(parent, name.as_bytes()).map(|it| it.inode))
    };
    let read = |client: &Client, path: &str| {
        let handle = client.open(find(client, path)?, Default::default())?;
        let mut found = vec![0; 2 * bytes.len()];
        client.read(handle, 0, &mut found).map(|length| found[..length].to_vec())
    };
    ["shared", "removed"].iter().for_each(|name| store(&client, name, &bytes));
    client.create_snapshot(Requester::ROOT, ROOT, b"kept").unwrap();
    store(&client, "lost", &bytes);
    client.create_snapshot(Requester::ROOT, ROOT, b"deleted").unwrap();
    let lost = find(&client, "lost").unwrap();
    [&b"removed"[..], b"lost"].iter().for_each(|name| client.unlink(ROOT, name).unwrap());
    cluster.printed("backup", &["--to", &cluster.backup()]);

    client.delete_snapshot(Requester::ROOT, ROOT, b"deleted").unwrap();
    client.create_snapshot(Requester::ROOT, ROOT, b"later").unwrap();
    let later = find(&client, ".snapshots/later/shared").unwrap();
    resize(&client, "shared", 10);
    client.shutdown().unwrap();
    eventually("the lost file has been collected", || chains.chunks_of(lost).is_empty());
    cluster.for_all(Kind::Meta, |lab, node| lab.kill(node));
    let volume = cluster.restore_part(&["volume", cluster.directory().root().to_str().unwrap(), "--replace"]);
    assert_eq!(String::from_utf8_lossy(&volume.stdout), "/.snapshots/deleted/lost\n", "{volume:?}");
    cluster.for_all(Kind::Meta, |lab, node| lab.start(node));

    let client = cluster.client();
    let file = File::open(&client, "shared");
    file.write(1, b"changed");
    file.close();
    assert_same(&load(&client, "shared"), &[&bytes[..1], b"changed", &bytes[8..]].concat());
    assert_same(&read(&client, ".snapshots/kept/shared").unwrap(), &bytes);
    assert_same(&read(&client, ".snapshots/kept/removed").unwrap(), &bytes);
    assert_eq!(errno(read(&client, ".snapshots/deleted/lost")), Some(libc::EIO));
    client.create_snapshot(Requester::ROOT, ROOT, b"later").unwrap();
    assert!(find(&client, ".snapshots/later").unwrap() > later);
    assert_eq!(errno(client.getattr(later)), Some(libc::ESTALE));
}
