//! The files of a cluster of one drive, one manager and one meta server, and a backup of it.
//!
//! The archive has no credentials, since they would expire. The test issues new ones for the recorded cluster's ID.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use catena_client::{AttributeChanges, Client, ROOT, RenameMode, XattrMode};
use catena_lab::{Goal, Kind, Options, ScratchLab};
use catena_types::{ClusterId, FormatLevel};
use catena_wire::{Authority, DAY, Expiry, Role};

use super::recorded;
use crate::cluster::*;
use crate::model::list;

/// The file that holds the cluster's ID.
const ID: &str = "cluster-id";
/// The same files are written into each. The servers restart in between, so that the first are in the drive's index
/// and the second only in its log.
const DIRECTORIES: [&[u8]; 2] = [b"before", b"after"];
const QUOTA_FILES: &str = "12345";

fn options() -> Options {
    Options { servers: Some(1), drives: Some(1), mounts: Some(0), ..Options::default() }
}

/// Every block differs from the others, and yet compresses well.
fn bytes(length: usize) -> Vec<u8> {
    Vec::from_iter((0..length).map(|offset| ((offset % 251) + offset / 32_768) as u8))
}

/// Each file's name, and the offset and length of each write to it. The recording depends on these and on `check`,
/// so change them only when you record a release.
const FILES: [(&str, &[(usize, usize)]); 5] = [
    ("empty", &[]),
    ("large", &[(0, CHUNK + 1000)]),
    ("overwritten", &[(0, 200_000), (40_000, 100), (199_000, 5000)]),
    ("small", &[(0, 1000)]),
    ("sparse", &[(10, 100), (2 * CHUNK + 7, 50_000)]),
];

fn fill(client: &Client, name: &[u8]) {
    let directory = client.mkdir(ROOT, name, CREATOR).unwrap().inode;
    for (name, writes) in FILES.into_iter().chain([("deleted", FILES[3].1), ("truncated", FILES[2].1)]) {
        let file = File::open(client, name);
        for &(offset, length) in writes {
            file.write(offset, &bytes(length));
            file.sync();
        }
        file.close();
        client.rename(ROOT, name.as_bytes(), directory, name.as_bytes(), RenameMode::NoReplace).unwrap();
    }
    let inode = |name: &[u8]| client.lookup(directory, name).unwrap().inode;
    let changes = AttributeChanges { size: Some(500), permissions: Some(0o600), ..Default::default() };
    client.setattr(inode(b"truncated"), None, changes).unwrap();
    client.setxattr(inode(b"small"), b"user.colour", b"green", XattrMode::Any).unwrap();
    client.link(inode(b"small"), directory, b"link").unwrap();
    client.symlink(directory, b"symlink", b"large", CREATOR).unwrap();
    client.unlink(directory, b"deleted").unwrap();
}

fn check_directory(client: &Client, name: &[u8]) {
    let directory = client.lookup(ROOT, name).unwrap().inode;
    let find = |name: &str| client.lookup(directory, name.as_bytes()).unwrap();
    let contents = |name| {
        let inode = find(name).inode;
        let file =
            File { client: client.clone(), inode, handle: client.open(inode, Default::default()).unwrap() };
        let contents = file.contents();
        file.close();
        contents
    };
    for (name, writes) in FILES {
        let mut expected = Vec::new();
        for &(offset, length) in writes {
            expected.resize(expected.len().max(offset + length), 0);
            expected[offset..][..length].copy_from_slice(&bytes(length));
        }
        assert_same(&contents(name), &expected);
    }
    assert_same(&contents("truncated"), &bytes(500));
    assert_eq!(find("truncated").permissions, 0o600);
    assert_eq!((find("link").inode, find("link").links), (find("small").inode, 2));
    assert_eq!(client.getxattr(find("small").inode, b"user.colour").unwrap(), b"green");
    assert_eq!(client.readlink(find("symlink").inode).unwrap(), b"large");
    // Besides the files: `.`, `..`, `truncated`, `link` and `symlink`.
    assert_eq!(list(client, directory, 100).len(), FILES.len() + 5);
}

fn check(cluster: &Cluster) {
    let client = cluster.client();
    DIRECTORIES.into_iter().for_each(|name| check_directory(&client, name));
    assert!(cluster.printed("quota", &["--json"]).contains(QUOTA_FILES));
    store(&client, "new", &pattern(1, 100_000));
    assert_same(&load(&client, "new"), &pattern(1, 100_000));
}

fn tar(level: FormatLevel, directory: &Path, operation: &str, names: &[&str]) {
    let mut tar = Command::new("tar");
    tar.args([operation, "--gzip", "--sparse", "--no-same-owner", "--numeric-owner", "--file"])
        .arg(recorded(&format!("cluster-level-{level}.tar.gz")));
    assert!(tar.args(names).current_dir(directory).status().unwrap().success());
}

pub fn record() {
    let cluster = Cluster::with(options());
    let root = cluster.directory().root();
    cluster.printed("quota", &["--files", QUOTA_FILES]);
    fill(&cluster.client(), DIRECTORIES[0]);
    cluster.roll(Duration::from_secs(60), |_, _, _| {}).unwrap();
    fill(&cluster.client(), DIRECTORIES[1]);
    cluster.printed("backup", &["--to", root.join("backup").to_str().unwrap()]);
    // This kills the servers, so the recording also needs their logs to be replayed.
    cluster.down().unwrap();
    let id = Authority::open(&cluster.directory().credentials()).unwrap().cluster();
    fs::write(root.join(ID), id.0.to_string()).unwrap();
    tar(FormatLevel::NEWEST, root, "--create", &[ID, "backup", "data"]);
}

fn unpack(level: FormatLevel, root: &Path) -> anyhow::Result<()> {
    tar(level, root, "--extract", &[]);
    let (id, credentials) = (fs::read_to_string(root.join(ID))?.parse()?, root.join("credentials"));
    let authority = Authority::create(&credentials, Some(ClusterId(id)))?;
    Ok(Role::ALL
        .iter()
        .try_for_each(|&role| authority.issue(role, Expiry::after(DAY), &role.file_in(&credentials)))?)
}

fn restore(cluster: &Cluster, kind: Kind, arguments: &[&str]) {
    let node = kind.node(0);
    let mut catena = Command::new(env!("CARGO_BIN_EXE_catena"));
    catena
        .arg("restore")
        .args(arguments)
        .args(["--from", "backup", "--store"])
        .arg(cluster.directory().data(node));
    let output = catena.current_dir(cluster.directory().root()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    cluster.start(node).unwrap();
}

#[test]
fn the_drive_stores_and_backup_of_level_1_are_read_correctly() {
    start_and_restore(FormatLevel(1));
}

#[test]
fn the_drive_stores_and_backup_of_level_2_are_read_correctly() {
    start_and_restore(FormatLevel(2));
}

#[test]
fn the_drive_stores_and_backup_of_level_3_are_read_correctly() {
    start_and_restore(FormatLevel(3));
}

#[test]
fn the_drive_stores_and_backup_of_level_4_are_read_correctly() {
    start_and_restore(FormatLevel(4));
}

#[test]
fn the_drive_stores_and_backup_of_level_5_are_read_correctly() {
    start_and_restore(FormatLevel(5));
}

#[test]
fn the_drive_stores_and_backup_of_level_6_are_read_correctly() {
    start_and_restore(FormatLevel(6));
}

#[test]
fn the_drive_stores_and_backup_of_level_7_are_read_correctly() {
    start_and_restore(FormatLevel(7));
}

/// Level 1 has no hashes, so only a comparison of the copies could show a lost write. The recording has one copy, so a
/// corrupt block stands for that.
#[test]
fn blocks_without_hashes_are_all_read_before_finalising() {
    for is_damaged in [false, true] {
        let unpack = |root: &Path| {
            unpack(FormatLevel(1), root)?;
            let path = root.join("data/storage-0/drive-0/data-0");
            let mut data = fs::read(&path)?;
            data[CHUNK / 2] ^= u8::from(is_damaged);
            Ok(fs::write(path, data)?)
        };
        let cluster = Cluster(ScratchLab::up_from(env!("CARGO_BIN_EXE_catena"), &options(), unpack).unwrap());
        let mut catena = Command::new(env!("CARGO_BIN_EXE_catena"));
        let output = catena.args(["upgrade", "finalise"]).arg(cluster.directory().root()).output().unwrap();
        let is_refused = String::from_utf8_lossy(&output.stderr).contains("some chunks are corrupt");
        assert_eq!((is_refused, output.status.success()), (is_damaged, !is_damaged), "{output:?}");
        let level = if is_damaged { FormatLevel(5) } else { FormatLevel::NEWEST };
        assert_eq!(cluster.status().unwrap().releases.format_level, level);
        if !is_damaged {
            check(&cluster);
        }
    }
}

fn start_and_restore(level: FormatLevel) {
    let unpack = |root: &Path| unpack(level, root);
    let cluster = Cluster(ScratchLab::up_from(env!("CARGO_BIN_EXE_catena"), &options(), unpack).unwrap());
    check(&cluster);
    cluster.printed("fsck", &[]);

    [Kind::Meta, Kind::Manager].into_iter().for_each(|kind| cluster.wipe(kind.node(0)).unwrap());
    let listen = cluster.plan().managers()[0].to_string();
    restore(
        &cluster,
        Kind::Manager,
        &["table", "--listen", &listen, "--credentials", "credentials/server.pem"],
    );
    restore(&cluster, Kind::Meta, &["volume", "."]);
    cluster.wait(Goal::FullyReplicated, Duration::from_secs(120)).unwrap();
    assert_eq!(errno(cluster.client().lookup(ROOT, b"new")), Some(libc::ENOENT));
    check(&cluster);
}
