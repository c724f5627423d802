//! More clients call than a server can serve at once.

use parking_lot::RwLock;

use super::*;

/// Each client's call occupies its thread for as long as the gate is locked.
#[derive(Default)]
struct Overloaded {
    gate: RwLock<()>,
    blocked: AtomicUsize,
}

impl Handler<Echo> for Overloaded {
    async fn call(self: Arc<Self>, peer: Peer, _: Ask) -> Answer {
        if peer.role == Role::Client {
            self.blocked.fetch_add(1, SeqCst);
            drop(self.gate.read());
        }
        Answer::Released
    }
}

#[test]
fn a_server_is_answered_while_clients_occupy_all_their_threads() {
    let (cluster, node) = (Cluster::new(), Arc::<Overloaded>::default());
    let listener = Listener::bind(&cluster.server, ([127, 0, 0, 1], 0).into()).unwrap();
    let server = listener.keeping_clients_apart().serve(node.clone()).unwrap();
    let heartbeats = Caller::<Echo>::new(&cluster.server, server.address());
    assert_eq!(heartbeats.call_blocking(&hello(), TIMEOUT), Ok(Answer::Released));

    let _gate = node.gate.write();
    let client = cluster.caller(server.address());
    runtime().spawn(async move { client.call(&hello(), TIMEOUT).await });
    eventually(|| node.blocked.load(SeqCst) == 1);
    let threads = crate::endpoint::clients_runtime();
    for _ in 0..threads.metrics().num_workers() {
        let node = node.clone();
        threads.spawn(async move {
            node.blocked.fetch_add(1, SeqCst);
            drop(node.gate.read());
        });
    }
    eventually(|| node.blocked.load(SeqCst) >= threads.metrics().num_workers());
    assert_eq!(heartbeats.call_blocking(&hello(), TIMEOUT), Ok(Answer::Released));
    assert_eq!(
        node.blocked.load(SeqCst),
        threads.metrics().num_workers(),
        "the client's call took another thread"
    );
}
