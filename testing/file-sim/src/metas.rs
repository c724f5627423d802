//! The volume's meta servers: all of the production process but its listener and its link to etcd.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_chunk_client::ChunkClient;
use catena_meta::decisions::Volume;
use catena_meta::{Leadership, Settings};
use catena_store::Role;
use catena_wire::upgrade::Reporter;
use catena_wire::{Endpoint, task};
use tokio::sync::oneshot;

use crate::dice::pick;
use crate::models::network::address_of;
use crate::models::store::Etcd;
use crate::scheduler::{self, Node};
use crate::world::{CREDENTIALS, world};

pub const COUNT: usize = 2;

/// Dropping the sender stops the server.
pub type Metas = BTreeMap<Node, (Arc<Leadership>, oneshot::Sender<()>)>;

pub fn server(node: Node) -> Option<Arc<Leadership>> {
    world().metas.borrow().get(&node).map(|(server, _)| server.clone())
}

/// Looks at the volume of the server that holds the term, if it can do so without changing the run.
pub fn peek_at_leader<T>(look: impl FnOnce(&Volume) -> T) -> Option<T> {
    let leader = world().store.borrow().leader.filter(|leader| !leader.is_dead())?;
    server(leader.node)?.peek_at_volume(look)
}

pub fn start(number: usize) {
    let process = Node::Meta(number).process();
    scheduler::spawn(process, "meta", move || {
        let (address, credentials) = (address_of(process.node), CREDENTIALS[1].clone());
        let (endpoint, managers) = (Endpoint::new(credentials.clone()), [address_of(Node::Simulator)]);
        let chunks = ChunkClient::reporting_as(Reporter::Meta(address, 0), &endpoint, &managers);
        // A small slack has the log rewritten and trimmed all the time.
        let settings = Settings { log_slack_bytes: pick(&[1000, 100_000]), ..Settings::default() };
        let server =
            Arc::new(Leadership::new(address, credentials, Role::simulated(&Etcd), chunks, settings));
        if process.is_dead() {
            return;
        }
        let (stop, stopped) = oneshot::channel();
        world().metas.borrow_mut().insert(process.node, (server.clone(), stop));
        task::block_on(async {
            tokio::select! {
                biased;
                _ = stopped => {}
                outcome = server.run() => violation!("{:?} has exited: {outcome:?}", process.node),
            }
        });
    });
}

pub fn kill(number: usize) {
    Node::Meta(number).end_process();
    let server = world().metas.borrow_mut().remove(&Node::Meta(number));
    drop(server);
}
