//! An operator's slips. Each gives one message that says what to do, and harms nothing.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use catena_lab::{Kind, Node};
use catena_store::{Batch, Location, Store};
use catena_wire::{Authority, Expiry, Role};
use serde_json::Value;

use crate::cluster::{Cluster, assert_same, load, pattern, store};

impl Cluster {
    /// Runs `catena` with this as its configuration file. Gives its output, and its complaint if it failed.
    fn attempt(&self, settings: &str, line: &str) -> (String, Option<String>) {
        let path = self.directory().root().join("catena.toml");
        fs::write(&path, settings).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_catena"));
        let output =
            command.current_dir(self.directory().root()).arg("--config").arg(path).args(line.split(' '));
        let output = output.env("CATENA_LOG", "error").output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (text(output.stdout), (!output.status.success()).then(|| text(output.stderr)))
    }

    #[track_caller]
    fn assert_complains(&self, settings: &str, line: &str, parts: &[&str]) {
        let complaint = self.attempt(settings, line).1.expect("it should have failed");
        assert!(
            complaint.lines().count() == 1 && parts.iter().all(|part| complaint.contains(part)),
            "{complaint}"
        );
    }

    fn settings(&self, managers: &str) -> String {
        let [admin, server, client] = Role::ALL.map(|role| self.credentials(role));
        format!(
            "managers = '{managers}'\ncredentials = {server:?}\n[admin]\ncredentials = {admin:?}\n\
             [mount]\ncredentials = {client:?}\nwait-seconds = 0\n"
        )
    }
}

/// Greets as a node of a later release would.
fn node_of_the_future() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        let greet =
            |mut socket: std::net::TcpStream| socket.write_all(b"CATENA\x03\xe7whatever").map(|()| socket);
        // They stay open, so that no reset overtakes a greeting.
        listener.incoming().flatten().map(greet).collect::<Vec<_>>()
    });
    address
}

#[test]
fn wrong_addresses_settings_credentials_and_protocols_are_each_explained() {
    let cluster = Cluster::up();
    let bytes = pattern(1, 100_000);
    store(&cluster.client(), "file", &bytes);
    fs::create_dir(cluster.directory().root().join("empty")).unwrap();
    let manager = cluster.plan().managers()[0].to_string();
    let good = cluster.settings(&manager);
    assert_eq!(cluster.attempt(&good, "status").1, None);

    let nobody = cluster.settings("127.0.0.1:1");
    cluster.assert_complains(
        &nobody,
        "mount empty",
        &["cannot reach 127.0.0.1:1", "check the `managers` setting"],
    );
    assert_eq!(cluster.attempt(&nobody, &format!("status --managers {manager}")).1, None);
    let meta = cluster.settings(&cluster.plan().address(Kind::Meta.node(0)).to_string());
    cluster.assert_complains(&meta, "status", &["the address of a meta server", "check the addresses"]);
    let storage = "storage --name extra --allow-system-disk --drive empty --listen";
    cluster.assert_complains(&good, &format!("{storage} 192.0.2.1:7002"), &["this machine's own addresses"]);
    cluster.assert_complains(&good, &format!("{storage} {manager}"), &["choose another port"]);

    cluster.assert_complains(
        &good,
        "storage --name extra",
        &["storage needs --listen", "under [storage] in"],
    );
    let bad = format!("{good}[manager]\ncopies = 9");
    cluster.assert_complains(&bad, "status", &["catena.toml, line 9: `copies` cannot be \"9\"", "1..=8"]);

    let future = cluster.settings(&node_of_the_future());
    for line in ["status", "mount empty"] {
        cluster.assert_complains(&future, line, &["protocol version 999", "install the same release"]);
    }

    let authority = Authority::open(&cluster.directory().credentials()).unwrap();
    authority
        .issue(Role::Client, Expiry::after(Duration::ZERO), &cluster.directory().root().join("old.pem"))
        .unwrap();
    cluster.assert_complains(
        &good,
        "mount --credentials old.pem empty",
        &["old.pem expired at", "issue new ones"],
    );
    let logged = cluster.attempt(&good, "mount --log-format json --credentials old.pem empty").1.unwrap();
    assert_eq!(serde_json::from_str::<Value>(&logged).unwrap()["level"], "ERROR");

    assert_same(&load(&cluster.client(), "file"), &bytes);
    assert_doctor_finds_one_wrong_manager_among_right_ones(&cluster, &manager);
}

fn assert_doctor_finds_one_wrong_manager_among_right_ones(cluster: &Cluster, manager: &str) {
    let problems = |managers: &str| {
        let (output, complaint) = cluster.attempt(&cluster.settings(managers), "doctor --json");
        assert!(output.contains("3 of 3 storage servers answered"), "{output}");
        let findings: Vec<Value> = serde_json::from_str(&output).unwrap();
        let problems: Vec<_> =
            findings.into_iter().filter(|finding| finding["verdict"] == "problem").collect();
        assert_eq!(problems.is_empty(), complaint.is_none());
        problems.iter().map(|problem| problem["detail"].to_string()).collect::<Vec<_>>()
    };
    assert_eq!(problems(manager), [""; 0]);
    let (of_the_lab, complaint) = cluster.attempt("", "doctor .");
    assert!(complaint.is_none() && of_the_lab.contains("3 of 3 storage servers answered"), "{complaint:?}");
    let found = problems(&format!("{manager},127.0.0.1:1"));
    assert!(found.len() == 1 && found[0].contains("cannot reach 127.0.0.1:1"), "{found:?}");
}

#[test]
fn a_store_in_another_format_is_refused_and_left_as_it_is() {
    let cluster = Cluster::up();
    let (client, bytes) = (cluster.client(), pattern(1, 100_000));
    store(&client, "file", &bytes);
    client.shutdown().unwrap();
    // Sets the first byte of the first value under `prefix`, and returns what it was and all else that is stored.
    let set_format = |node: Node, role, prefix: &[u8], format| {
        cluster.kill(node).unwrap();
        catena_wire::runtime().block_on(async {
            let role =
                Store::open(&Location::Embedded(cluster.directory().data(node)), None).unwrap().role(role);
            let ((key, mut value), mut batch) = (role.load(prefix).await.remove(0), Batch::default());
            let old = std::mem::replace(&mut value[0], format);
            batch.put(key.clone(), value);
            role.campaign("").await.commit(batch).await.unwrap();
            (old, role.load(b"").await.into_iter().filter(|entry| entry.0 != key).collect::<Vec<_>>())
        })
    };
    for (kind, role, prefix) in [(Kind::Meta, "meta/0", &b"log/"[..]), (Kind::Manager, "manager", b"format")]
    {
        let (true_format, before) = set_format(kind.node(0), role, prefix, 99);
        cluster.assert_refuses_to_run(kind.node(0), "format 99, and this release reads only");
        assert!(set_format(kind.node(0), role, prefix, true_format) == (99, before));
        cluster.start(kind.node(0)).unwrap();
    }
    assert_same(&load(&cluster.client(), "file"), &bytes);
}
