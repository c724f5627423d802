//! Someone has a copy of `server.pem`, and the operator revokes it.

use tempfile::TempDir;

use super::*;

/// The directory of an authority, and the thief's endpoint.
fn steal_server_credentials() -> (TempDir, Endpoint) {
    let directory = tempfile::tempdir().unwrap();
    Authority::create_cluster(directory.path()).unwrap();
    let copy = directory.path().join("stolen.pem");
    std::fs::copy(Role::Server.file_in(directory.path()), &copy).unwrap();
    (directory, Endpoint::new(Credentials::load(&copy).unwrap()))
}

/// Also issues the role's file again, and waits until `holder` has reloaded it.
fn revoke(directory: &TempDir, thief: &Endpoint, holder: &Endpoint) {
    let (mut authority, old) = (Authority::open(directory.path()).unwrap(), holder.credentials.claims());
    authority.revoke(directory.path(), &[thief.credentials.claims().id]).unwrap();
    authority.issue(old.role, old.expiry, &old.role.file_in(directory.path())).unwrap();
    eventually(|| holder.credentials.claims().id != old.id);
}

fn load(directory: &TempDir, role: Role) -> Endpoint {
    Endpoint::new(Credentials::load(&role.file_in(directory.path())).unwrap())
}

/// Checks that a call in progress, an idle lane and new connections are all lost by `revoke`.
fn assert_disconnects(cluster: &Cluster, address: SocketAddr, node: &Node, revoke: impl FnOnce()) {
    let (caller, pool) = (cluster.caller(address), LanePool::new(&cluster.client));
    pool.put(pool.get(address, soon()).unwrap());
    std::thread::scope(|scope| {
        let call = scope.spawn(|| caller.call_blocking(&Ask::WaitForRelease, TIMEOUT));
        eventually(|| node.waiting.load(SeqCst) == 1);
        revoke();
        let outcome = call.join().unwrap();
        assert!(matches!(outcome, Err(Error::Lost { .. })), "{outcome:?}");
    });
    let echo = |mut lane: Lane| lane.send(&0_usize).and_then(|()| lane.receive::<Role>());
    assert!(!pool.get(address, soon()).is_ok_and(|lane| echo(lane).is_ok()));
    let refusal = caller.call_blocking(&hello(), TIMEOUT).unwrap_err().to_string();
    assert!(refusal.contains("have been revoked"), "{refusal}");
}

#[test]
fn a_server_refuses_a_revoked_server_even_on_open_connections() {
    let (directory, thief) = steal_server_credentials();
    let cluster = Cluster { server: load(&directory, Role::Server), client: thief };
    let (server, node) = cluster.start();
    let revoke = || revoke(&directory, &cluster.client, &cluster.server);
    assert_disconnects(&cluster, server.address(), &node, revoke);
    for role in Role::ALL {
        Cluster { server: cluster.server.clone(), client: load(&directory, role) }
            .assert_serves(server.address());
    }
}

#[test]
fn a_client_with_a_renewed_file_refuses_a_revoked_server_even_on_open_connections() {
    let (directory, thief) = steal_server_credentials();
    let cluster = Cluster { server: thief, client: load(&directory, Role::Client) };
    let (server, node) = cluster.start();
    let revoke = || revoke(&directory, &cluster.server, &cluster.client);
    assert_disconnects(&cluster, server.address(), &node, revoke);
}

#[test]
fn a_revoked_servers_signature_does_not_count() {
    let (directory, thief) = steal_server_credentials();
    let (server, signature) = (load(&directory, Role::Server), thief.credentials.sign(b"made up").unwrap());
    assert!(server.credentials.is_signed_by_a_server(b"made up", &signature));
    revoke(&directory, &thief, &server);
    assert!(!server.credentials.is_signed_by_a_server(b"made up", &signature));
}
