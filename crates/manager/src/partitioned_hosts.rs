//! The hosts that cannot reach storage servers which the manager knows to be up. This only feeds the status.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use catena_types::Moment;
use catena_wire::REPORT_INTERVAL;
use catena_wire::manager::PartitionedHost;
use parking_lot::Mutex;

const REPORT_LIFETIME: Duration = REPORT_INTERVAL.saturating_mul(4);
/// A host's first reports may be about a server that has just died, or has just come back.
const BELIEVED_AFTER: Duration = Duration::from_millis(2500);
const MAX_HOSTS: usize = 100_000;

/// Each host's latest report.
#[derive(Default)]
pub struct PartitionedHosts(Mutex<BTreeMap<IpAddr, Report>>);

struct Report {
    first_heard: Moment,
    last_heard: Moment,
    host: PartitionedHost,
}

impl PartitionedHosts {
    /// Records a host's report. `servers` are the servers that it cannot reach although they are up.
    pub fn record(&self, address: IpAddr, servers: &[SocketAddr], now: Moment) {
        let mut reports = self.0.lock();
        let Some(&example) = servers.first().filter(|_| reports.len() < MAX_HOSTS) else { return };
        let earlier = reports.get(&address).filter(|report| now - report.last_heard < REPORT_LIFETIME);
        let first_heard = earlier.map_or(now, |report| report.first_heard);
        let host = PartitionedHost { address, servers: servers.len() as u32, example };
        reports.insert(address, Report { first_heard, last_heard: now, host });
    }

    /// Also forgets the reports that have not been repeated.
    pub fn current(&self, now: Moment) -> Vec<PartitionedHost> {
        let mut reports = self.0.lock();
        reports.retain(|_, report| now - report.last_heard < REPORT_LIFETIME);
        let believed = reports.values().filter(|it| it.last_heard - it.first_heard >= BELIEVED_AFTER);
        believed.map(|report| report.host).collect()
    }
}
