//! Managers and meta servers that are started on an empty store, or on an old copy of their own.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use catena_lab::{Kind, Lab, Node};
use catena_wire::manager::{Manager, Request, Response};
use catena_wire::{LeaderClient, Role};

use crate::cluster::{Cluster, assert_same, eventually, load, pattern, store};
use crate::repair::copy_directory;

const META: Node = Kind::Meta.node(0);
const MANAGER: Node = Kind::Manager.node(0);

impl Cluster {
    /// Leaves the node dead.
    fn back_up(&self, node: Node, name: &str) -> PathBuf {
        self.kill(node).unwrap();
        let backup = self.directory().root().join(name);
        copy_directory(&self.directory().data(node), &backup);
        backup
    }

    fn restore(&self, node: Node, backup: &Path) {
        self.kill(node).unwrap();
        copy_directory(backup, &self.directory().data(node));
    }

    #[track_caller]
    pub fn assert_refuses_to_run(&self, node: Node, message: &str) {
        fs::remove_file(self.directory().log(node)).unwrap();
        // It may listen for a moment first.
        let _ = self.start(node);
        eventually("it has stopped", || self.process_id(node).is_none());
        let log = self.directory().log_tail(node);
        assert!(log.contains(message), "{log}");
    }

    fn noted_revision(&self) -> u64 {
        let manager =
            LeaderClient::<Manager>::new(&self.endpoint(Role::Client).unwrap(), &self.plan().managers());
        let limit = Duration::from_secs(60);
        match manager.call_blocking(&Request::Volume(0), limit, Instant::now() + limit).unwrap() {
            Response::Volume(lineage) => lineage.map_or(0, |lineage| lineage.revision),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_meta_server_refuses_a_store_that_is_empty_or_old() {
    let cluster = Cluster::up();
    let old = cluster.back_up(META, "old");
    cluster.start(META).unwrap();
    let (client, bytes) = (cluster.client(), pattern(1, 100_000));
    // The old copy holds at most the root, so it is short of these commits.
    (0..5).for_each(|name| store(&client, &name.to_string(), &bytes));
    client.shutdown().unwrap();
    eventually("the manager has heard of them", || cluster.noted_revision() >= 5);
    let current = cluster.back_up(META, "current");

    cluster.wipe(META).unwrap();
    cluster.assert_refuses_to_run(META, "store is empty");
    cluster.restore(META, &old);
    cluster.assert_refuses_to_run(META, "store is an old copy");
    cluster.restore(META, &current);
    cluster.start(META).unwrap();
    assert_same(&load(&cluster.client(), "0"), &bytes);
}

#[test]
fn a_manager_refuses_a_store_that_is_empty_or_old_whether_or_not_the_servers_restart() {
    let cluster = Cluster::up();
    let servers = cluster.plan().nodes(Kind::Storage);
    let old = cluster.back_up(MANAGER, "old");
    cluster.start(MANAGER).unwrap();
    let (client, bytes) = (cluster.client(), pattern(1, 100_000));
    cluster.restart(servers[0]).unwrap();
    store(&client, "file", &bytes);
    client.shutdown().unwrap();
    eventually("the drives have recorded the latest table", || {
        let revision = format!("revision {:016x}", cluster.status().unwrap().revision);
        let recorded = |server| fs::read_to_string(cluster.directory().drive(server, 0).join("lineage"));
        servers.iter().all(|&server| recorded(server).is_ok_and(|text| text.contains(&revision)))
    });
    let current = cluster.back_up(MANAGER, "current");

    for restarts in [false, true] {
        for &server in servers.iter().filter(|_| restarts) {
            cluster.kill(server).unwrap();
            cluster.start(server).unwrap();
        }
        cluster.wipe(MANAGER).unwrap();
        cluster.assert_refuses_to_run(MANAGER, "store has no chains");
        cluster.restore(MANAGER, &old);
        cluster.assert_refuses_to_run(MANAGER, "store is an old copy");
    }
    cluster.restore(MANAGER, &current);
    Lab::up(&cluster).unwrap();
    assert_same(&load(&cluster.client(), "file"), &bytes);
}
