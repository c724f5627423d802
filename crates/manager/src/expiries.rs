//! Tracks whose credentials are about to expire. Every node and every mount calls the manager each second, so
//! the status can list them all without any extra message.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use catena_types::Moment;
use catena_wire::{Expiry, Peer, RENEW, Role};
use parking_lot::Mutex;

/// A peer that has not called with those credentials for this long has renewed them, or has gone.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
const MAX_PEERS: usize = 16_384;
const NAMED_HOSTS: usize = 5;

#[derive(Default)]
pub struct Expiries(Mutex<BTreeMap<(Expiry, IpAddr, Role), Moment>>);

impl Expiries {
    pub fn record(&self, peer: Peer, now: Moment) {
        if !peer.expiry.is_near() {
            return;
        }
        let mut peers = self.0.lock();
        peers.insert((peer.expiry, peer.address.ip(), peer.role), now);
        if peers.len() > MAX_PEERS {
            peers.pop_last();
        }
    }

    /// One sentence for each role, with the most urgent hosts first.
    pub fn warnings(&self, now: Moment) -> Vec<String> {
        let mut peers = self.0.lock();
        peers.retain(|_, heard_at| now - *heard_at < REPORT_LIFETIME);
        let warning = |role| {
            let hosts: Vec<_> = peers.keys().filter(|peer| peer.2 == role).collect();
            let (expiry, ..) = hosts.first()?;
            let mut names: Vec<_> = hosts.iter().take(NAMED_HOSTS).map(|peer| peer.1.to_string()).collect();
            names.extend(
                (hosts.len() > NAMED_HOSTS).then(|| format!("and {} more", hosts.len() - NAMED_HOSTS)),
            );
            Some(format!("{role} credentials expire from {expiry} on {}; {RENEW}", names.join(", ")))
        };
        Role::ALL.into_iter().filter_map(warning).collect()
    }
}
