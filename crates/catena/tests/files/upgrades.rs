//! A cluster that was created before format levels is finalised, and then meets a level that this release does not know.

use std::path::Path;

use catena_chunks::Drive;
use catena_lab::{Kind, Node, Options, ScratchLab};
use catena_manager::planner::Record;
use catena_store::{Batch, Location, Store};
use catena_types::FormatLevel;
use catena_wire::{Role, runtime};

use crate::cluster::{Cluster, File, eventually};
use crate::layouts::info_of;

const MANAGER: Node = Kind::Manager.node(0);
const META: Node = Kind::Meta.node(0);
const STORAGE: Node = Kind::Storage.node(0);

/// The manager must be down.
fn put_record(root: &Path, key: &str, record: &Record) {
    runtime().block_on(async {
        let store = Store::open(&Location::Embedded(root.join(format!("data/{MANAGER}"))), None).unwrap();
        let mut batch = Batch::default();
        batch.put(format!("record/{key}"), postcard::to_stdvec(record).unwrap());
        store.role("manager").campaign("a test").await.commit(batch).await.unwrap();
    });
}

/// Leaves a gap in a new file and restarts meta. Returns where meta then says that the gap ends.
fn gap_end_after_restart(cluster: &Cluster, name: &str) -> u64 {
    let [one, other] = cluster.clients();
    let file = File::open(&one, name);
    file.write(5000, b"after the gap");
    file.close();
    one.shutdown().unwrap();
    cluster.restart(META).unwrap();
    let file = File::open(&other, name);
    let inode = file.inode;
    file.close();
    other.shutdown().unwrap();
    info_of(cluster, inode).attributes.gaps_end
}

fn finalise(cluster: &Cluster) -> Result<(), String> {
    let mut catena = std::process::Command::new(env!("CARGO_BIN_EXE_catena"));
    let output = catena.args(["upgrade", "finalise"]).arg(cluster.directory().root()).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn a_new_format_stays_off_until_the_upgrade_is_finalised_and_an_unknown_level_is_refused() {
    let options = Options { servers: Some(3), drives: Some(1), mounts: Some(0), ..Options::default() };
    let lab = ScratchLab::up_from(env!("CARGO_BIN_EXE_catena"), &options, |root| {
        // This is how earlier releases began a store.
        put_record(root, "founding", &Record::LineageId(7));
        Ok(())
    });
    let cluster = Cluster(lab.unwrap());
    assert_eq!(gap_end_after_restart(&cluster, "before"), 0);
    assert!(cluster.printed("status", &[]).contains("level 1; UPGRADE UNFINISHED"));

    cluster.kill(STORAGE).unwrap();
    eventually("it counts as down", || cluster.status().unwrap().servers.iter().any(|server| !server.up));
    assert!(finalise(&cluster).unwrap_err().contains("storage-0 is down"));
    cluster.upgrade(STORAGE, env!("CARGO_BIN_EXE_catena").as_ref()).unwrap();
    finalise(&cluster).unwrap();
    assert_eq!(gap_end_after_restart(&cluster, "after"), 5000);
    assert!(!cluster.printed("status", &[]).contains("UNFINISHED"));

    let unknown = FormatLevel(FormatLevel::NEWEST.0 + 1);
    let directory = cluster.directory().drive(STORAGE, 0);
    eventually("the drive has recorded the level", || directory.join("format-level").exists());
    cluster.kill(STORAGE).unwrap();
    let id = cluster.endpoint(Role::Server).unwrap().credentials.cluster();
    let drive = Drive::open(&directory, id, Default::default()).unwrap();
    assert_eq!(drive.format_level(), FormatLevel::NEWEST);
    drive.record_format_level(unknown).unwrap();
    drop(drive);
    cluster.assert_refuses_to_run(STORAGE, "is too old");
    cluster.kill(MANAGER).unwrap();
    put_record(cluster.directory().root(), "format-level", &Record::FormatLevel(unknown));
    cluster.assert_refuses_to_run(MANAGER, "is too old");
}
