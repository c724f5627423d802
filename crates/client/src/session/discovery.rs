//! Keeps a session's list of the volume's meta servers.
//!
//! The manager lists a meta server only while that server reports to it. A server that is restarting, or is partitioned
//! from the manager, may still become the next leader, and by then the manager may be down too. So an unlisted address
//! is kept for as long as its server answers, and for some minutes more.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use catena_os::{Mutex, clock};
use catena_types::Moment;
use catena_wire::LeaderClient;
use catena_wire::manager::{Manager, MetaServer, Request, Response};
use catena_wire::meta::{Meta, VolumeId};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

pub(super) struct Discovery {
    /// Two sets of connections to the same servers: the keep-alive thread's and the callers'.
    servers: [LeaderClient<Meta>; 2],
    known: Mutex<Known>,
}

struct Known {
    volume: VolumeId,
    /// When each address was last listed, or answering.
    seen: BTreeMap<SocketAddr, Moment>,
}

impl Discovery {
    pub fn new(volume: VolumeId, servers: [LeaderClient<Meta>; 2]) -> Self {
        let seen = servers[0].addresses().into_iter().map(|address| (address, Moment::now())).collect();
        Self { servers, known: Mutex::new(Known { volume, seen }) }
    }

    /// Changes nothing unless a manager answers.
    pub async fn refresh(&self, managers: &LeaderClient<Manager>) {
        let answer = managers.round(&Request::Metas, CALL_TIMEOUT, clock::now() + CALL_TIMEOUT).await;
        let Ok(Response::Metas(listed)) = answer else { return };
        let addresses = self.known.lock().update(&listed, &self.servers[0].connected(), Moment::now());
        for servers in &self.servers {
            servers.set_addresses(&addresses);
            servers.dial_all();
        }
    }
}

impl Known {
    /// Returns the addresses to use: first those that are `listed`, in the manager's order.
    fn update(&mut self, listed: &[MetaServer], connected: &[SocketAddr], now: Moment) -> Vec<SocketAddr> {
        let is_ours = |meta: &&MetaServer| meta.volume == u32::from(self.volume.0);
        let mut addresses = Vec::from_iter(listed.iter().filter(is_ours).map(|meta| meta.address));
        self.seen.extend(addresses.iter().chain(connected).map(|&address| (address, now)));
        // An address that is listed for another volume has been given to that volume's server.
        self.seen.retain(|address, &mut seen| {
            addresses.contains(address)
                || now - seen < REMEMBERED_FOR && listed.iter().all(|meta| meta.address != *address)
        });
        let unlisted = Vec::from_iter(self.seen.keys().filter(|address| !addresses.contains(address)));
        addresses.extend(unlisted);
        addresses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unlisted_server_is_kept_until_it_has_long_been_silent_or_serves_another_volume() {
        let [leader, standby] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let meta =
            |volume, address| MetaServer { volume, address, term: Some(1), usage: None, calls_per_second: 0 };
        let (both, only_leader) = ([meta(0, leader), meta(0, standby)], [meta(0, leader)]);
        let mut known = Known { volume: VolumeId(0), seen: BTreeMap::new() };
        let mut update = |listed: &[_], connected: &[_], seconds| {
            known.update(listed, connected, Moment::ZERO + Duration::from_secs(seconds))
        };
        update(&both, &[], 0);
        assert_eq!(update(&only_leader, &[], 60), [leader, standby]);
        assert_eq!(update(&only_leader, &[standby], 1000), [leader, standby]);
        assert_eq!(update(&only_leader, &[], 2000), [leader]);
        update(&both, &[], 2001);
        assert_eq!(update(&[meta(0, leader), meta(1, standby)], &[standby], 2002), [leader]);
    }
}
