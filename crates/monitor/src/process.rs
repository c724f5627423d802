//! The metrics that every kind of node has.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use catena_wire::Expiry;
use rustix::time::{ClockId, clock_gettime};

use crate::{Encoder, Identity};

pub struct Process {
    identity: Identity,
    started: Duration,
}

impl Process {
    pub fn new(identity: Identity) -> Self {
        Self { identity, started: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default() }
    }

    pub fn measure(&self, encoder: &mut Encoder) {
        let Identity { role, credentials, etcd_certificate } = &self.identity;
        let (version, protocol) = (env!("CARGO_PKG_VERSION"), catena_wire::PROTOCOL_VERSION);
        let labels: crate::Labels = &[("role", role), ("version", &version), ("protocol", &protocol)];
        encoder.gauge("catena_node_info", labels, true, "What kind of node this is, and its release.");

        let etcd = etcd_certificate.as_ref().and_then(|path| Expiry::in_file(path).ok());
        for (of, expiry) in [("cluster", Some(credentials.claims().expiry)), ("etcd", etcd)] {
            let Some(left) = expiry.map(Expiry::left) else { continue };
            encoder.gauge("catena_credentials_left_seconds", &[("of", &of)], left, "Until they expire.");
        }

        let busy = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        encoder.counter("process_cpu_seconds_total", &[], busy, "Processor time, the kernel's included.");
        encoder.gauge("process_start_time_seconds", &[], self.started, "When it started, since 1970.");
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let field = |name| status.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
        if let (Some(resident_kib), Some(threads)) = (field("\nVmRSS:"), field("\nThreads:")) {
            encoder.gauge("process_resident_memory_bytes", &[], resident_kib << 10, "Memory in use.");
            encoder.gauge("process_threads", &[], threads, "Threads.");
        }
    }
}
