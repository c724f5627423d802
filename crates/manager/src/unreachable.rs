//! The managers and meta servers that other nodes report as unreachable. This only feeds the status.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use catena_types::Moment;
use catena_wire::manager::{ServiceKind, Unreachable};
use parking_lot::Mutex;

/// Nodes repeat a report every [`catena_wire::REPORT_INTERVAL`].
const REPORT_LIFETIME: Duration = catena_wire::REPORT_INTERVAL.saturating_mul(3);
const MAX_REPORTS: usize = 100_000;

/// When each machine last said that it cannot reach a server.
#[derive(Default)]
pub struct Reports(Mutex<BTreeMap<(ServiceKind, SocketAddr, IpAddr), Moment>>);

impl Reports {
    pub fn record(&self, service: ServiceKind, server: SocketAddr, from: IpAddr, now: Moment) {
        let mut reports = self.0.lock();
        if reports.len() < MAX_REPORTS {
            reports.insert((service, server, from), now);
        }
    }

    /// Also forgets the reports that have not been repeated.
    pub fn current(&self, now: Moment) -> Vec<Unreachable> {
        let mut reports = self.0.lock();
        reports.retain(|_, &mut heard_at| now - heard_at < REPORT_LIFETIME);
        let mut servers: Vec<Unreachable> = Vec::new();
        for &(service, address, example) in reports.keys() {
            match servers.last_mut().filter(|last| (last.service, last.address) == (service, address)) {
                Some(last) => last.machines += 1,
                None => servers.push(Unreachable { service, address, machines: 1, example }),
            }
        }
        servers
    }
}
