//! Asks other servers for [promises](catena_chain::Lease) while the manager's grants are late. Otherwise the thread sleeps,
//! and nothing is sent.

use std::collections::HashMap;

use catena_types::lease_times::{ASKS_PEERS_WITH_LEFT, PROMISE_INTERVAL};

use crate::server::Server;

pub fn run(server: &Server) -> ! {
    loop {
        let quiet_for = server.lease_left().saturating_sub(ASKS_PEERS_WITH_LEFT);
        if quiet_for.is_zero() {
            ask_peers(server);
        }
        std::thread::sleep(if quiet_for.is_zero() { PROMISE_INTERVAL } else { quiet_for });
    }
}

/// Each server gets the requests for all the chains that it shares with this one in one write.
fn ask_peers(server: &Server) {
    let mut requests = HashMap::<_, Vec<_>>::new();
    for (_, target) in server.targets().filter(|(_, target)| !target.has_failed()) {
        for handle in target.replicas() {
            for (peer, request) in handle.with_lease(|lease, now| lease.tick(now)) {
                requests.entry(peer.address).or_default().push(request);
            }
        }
    }
    for (address, requests) in requests {
        server.peers.caller(address).send_all(requests.iter());
    }
}
