//! Credentials that are renewed, and that expire, under a running cluster.

use std::time::Duration;

use catena_client::Client;
use catena_wire::{Authority, DAY, Expiry, Role};

use crate::cluster::{Cluster, File, assert_same, eventually, load, pattern, store};

impl Cluster {
    fn issue(&self, role: Role, lifetime: Duration) -> Expiry {
        let (authority, expiry) =
            (Authority::open(&self.directory().credentials()).unwrap(), Expiry::after(lifetime));
        authority.issue(role, expiry, &self.credentials(role)).unwrap();
        expiry
    }

    fn warns_of(&self, role: Role) -> bool {
        let warnings = self.status().unwrap().warnings;
        warnings.iter().any(|warning| warning.starts_with(&format!("{role} credentials expire")))
    }
}

#[test]
fn running_nodes_are_warned_of_and_take_up_new_credentials() {
    let cluster = Cluster::up();
    let (client, bytes) = (cluster.client(), pattern(1, 100_000));
    let revision = cluster.status().unwrap().revision;
    for (lifetime, is_near) in [(DAY, true), (DAY * 90, false)] {
        assert!([Role::Server, Role::Client].iter().all(|&role| cluster.warns_of(role) != is_near));
        cluster.issue(Role::Server, lifetime);
        cluster.issue(Role::Client, lifetime);
        eventually("the manager has seen the new credentials", || {
            store(&client, "file", &bytes);
            [Role::Server, Role::Client].iter().all(|&role| cluster.warns_of(role) == is_near)
        });
    }
    assert_eq!(cluster.status().unwrap().revision, revision, "no server lost its lease");
    assert_same(&load(&cluster.client(), "file"), &bytes);
}

#[test]
fn a_client_whose_credentials_expire_stalls_until_they_are_renewed_and_loses_nothing() {
    let cluster = Cluster::up();
    let (client, bytes) = (cluster.client(), pattern(1, 100_000));
    let file = File::open(&client, "file");
    file.write(0, &bytes[..1000]);
    let expiry = cluster.issue(Role::Client, Duration::from_secs(4));
    eventually("the client has taken them up", || cluster.warns_of(Role::Client));
    eventually("they have expired", || expiry.has_passed());
    // The connection that carries its calls is older, and would otherwise last as long as the first credentials.
    cluster.restart(catena_lab::Kind::Meta.node(0)).unwrap();

    let message = Client::connect(cluster.config()).err().unwrap().to_string();
    assert!(message.contains("expired at") && message.contains("catena credentials"), "{message}");
    let rest = bytes[1000..].to_vec();
    let closing = std::thread::spawn(move || {
        file.write(1000, &rest);
        file.close();
    });
    assert!(!catena_lab::poll(Duration::from_secs(1), || Ok(closing.is_finished())).unwrap());
    cluster.issue(Role::Client, DAY * 90);
    closing.join().unwrap();
    assert_same(&load(&cluster.client(), "file"), &bytes);
}
