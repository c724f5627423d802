//! A storage server's metrics. A drive is named by its number, which outlives the targets in it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_chunks::Class;
use catena_monitor::{Encoder, Histogram, Labels};
use catena_types::Refusal;

use crate::server::Server;
use crate::target::Target;

const REASONS: [&str; 7] =
    ["stale_chain", "unavailable", "no_space", "corrupt", "forbidden", "busy", "other"];

/// What is counted for the server as a whole.
#[derive(Default)]
pub struct Metrics {
    pub writes: Histogram,
    pub heartbeats: Histogram,
    refusals: [AtomicU64; REASONS.len()],
}

impl Metrics {
    pub fn refused(&self, refusal: &Refusal) {
        let reason = match refusal {
            Refusal::NewerChain(_) => 0,
            Refusal::Unavailable | Refusal::TooFewCopies => 1,
            Refusal::NoSpace => 2,
            Refusal::Corrupt => 3,
            Refusal::Forbidden => 4,
            Refusal::Busy => 5,
            Refusal::Absent | Refusal::Fenced | Refusal::Forgotten { .. } | Refusal::Invalid => 6,
        };
        self.refusals[reason].fetch_add(1, Relaxed);
    }
}

#[rustfmt::skip]
pub fn measure(server: &Server, encoder: &mut Encoder) {
    let Metrics { writes, heartbeats, refusals } = &server.metrics;
    encoder.gauge("catena_storage_info", &[("server", &server.config.name)], true, "The server's name in the cluster.");
    encoder.gauge("catena_storage_lease_left_seconds", &[], server.lease_left(), "Time left on the server's lease. At zero the server serves nothing.");
    encoder.gauge("catena_storage_readers", &[], server.readers.load(Relaxed), "Readers that bytes are being sent to.");
    encoder.histogram("catena_storage_write_seconds", &[], writes, "Clients' writes, until the whole chain has them.");
    encoder.histogram("catena_storage_heartbeat_seconds", &[], heartbeats, "From asking for the lease to getting it.");
    for (reason, count) in REASONS.iter().zip(refusals) {
        encoder.counter("catena_storage_refusals_total", &[("reason", reason)], count.load(Relaxed), "Requests refused.");
    }
    let cache = server.bays.cache().statistics();
    encoder.gauge("catena_storage_cache_capacity_bytes", &[], cache.capacity_bytes, "The most memory that cached chunks may take.");
    encoder.gauge("catena_storage_cache_used_bytes", &[], cache.used_bytes, "The memory that cached chunks take.");
    encoder.counter("catena_storage_cache_hit_bytes_total", &[], cache.hit_bytes, "Sent to readers from the cache.");
    encoder.counter("catena_storage_cache_miss_bytes_total", &[], cache.miss_bytes, "Sent to readers from the drives.");
    encoder.counter("catena_storage_cache_admitted_bytes_total", &[], cache.admitted_bytes, "Copied into the cache.");
    let targets = server.bays.targets();
    targets.iter().for_each(|(drive, target)| measure_drive(target, &[("drive", drive)], encoder));
    let open = targets.iter().map(|(drive, target)| (*drive, !target.has_failed()));
    for (drive, works) in BTreeMap::from_iter(open.chain(server.bays.unusable().iter().map(|bay| (bay.number, false)))) {
        encoder.gauge("catena_drive_works", &[("drive", &drive)], works, "The drive is open, and has not failed.");
    }
}

#[rustfmt::skip]
fn measure_drive(target: &Target, labels: Labels, encoder: &mut Encoder) {
    let Target { drive, meter, .. } = target;
    encoder.gauge("catena_drive_has_read_errors", labels, target.has_recent_read_errors(), "The drive has media errors, and damage was last found within an hour.");
    let (counters, (capacity, free)) = (meter.counters(drive), drive.space());
    encoder.gauge("catena_drive_capacity_bytes", labels, capacity, "The drive's capacity.");
    encoder.gauge("catena_drive_free_bytes", labels, free, "Space that is free for chunks.");
    encoder.gauge("catena_drive_file_system_full", labels, drive.is_file_system_full(), "Something else has filled the drive's file system.");
    encoder.gauge("catena_drive_requests", labels, meter.requests(), "Reads and writes in progress.");
    encoder.gauge("catena_drive_oldest_wait_seconds", labels, drive.queue().oldest_wait(), "The age of the drive's oldest unfinished transfer.");
    for class in Class::ALL {
        let name = class.name();
        let labels = [labels, &[("class", &name)]].concat();
        encoder.gauge("catena_drive_waiting", &labels, drive.queue().waiting(class), "Transfers that are queued for the device.");
    }
    encoder.histogram("catena_drive_read_seconds", labels, &meter.reads, "Reads, until the last byte is sent.");
    encoder.histogram("catena_drive_write_seconds", labels, &meter.writes, "Writes, until this copy is durable.");
    for (name, count, help) in [
        ("catena_drive_read_bytes_total", counters.read_bytes, "Sent to readers."),
        ("catena_drive_written_bytes_total", counters.written_bytes, "Written as a member of a chain."),
        ("catena_drive_dirty_reads_total", counters.dirty_reads, "Reads that had to wait because a write to the chunk was committing."),
        ("catena_drive_copied_bytes_total", counters.copied_bytes, "Received in repairs and moves."),
        ("catena_drive_scrubbed_bytes_total", counters.scrubbed_bytes, "Verified by the scrubber."),
        ("catena_drive_read_errors_total", drive.read_errors(), "Reads that the device failed."),
        ("catena_drive_repaired_total", counters.repaired_chunks, "Corrupt chunks and sectors that were repaired."),
        ("catena_drive_unrepairable_total", meter.unrepairable.load(Relaxed), "Times that a block was corrupt in every copy."),
    ] {
        encoder.counter(name, labels, count, help);
    }
}
