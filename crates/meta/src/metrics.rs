//! A meta server's metrics. Only the leader describes the volume.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_monitor::{Encoder, Histogram, Labels, Timer};
use catena_os::clock;
use catena_wire::meta::{Error, Operation, Request, Response, Usage, VolumeId};

use crate::volume::Load;

const KINDS: [&str; 4] = ["lookup", "change", "commit", "append"];
const REASONS: [&str; 5] = ["busy", "quota", "full", "damaged", "revoked"];

/// Histograms and counters for the life of the process, across terms.
#[derive(Default)]
pub struct Metrics {
    pub commits: Arc<Histogram>,
    calls: [Histogram; KINDS.len()],
    refusals: [AtomicU64; REASONS.len()],
}

/// Derives calls a second from [`Metrics`], for the status page.
pub struct CallRate {
    window_start: Instant,
    calls_at_start: u64,
    per_second: u64,
}

impl CallRate {
    const WINDOW: Duration = Duration::from_secs(1);

    pub fn new() -> Self {
        Self { window_start: clock::now(), calls_at_start: 0, per_second: 0 }
    }

    /// The rate in the last complete window.
    pub fn sample(&mut self, metrics: &Metrics) -> u64 {
        let elapsed = clock::since(self.window_start);
        if elapsed >= Self::WINDOW {
            let calls: u64 = metrics.calls.iter().map(Histogram::count).sum();
            let per_second = ((calls - self.calls_at_start) as f64 / elapsed.as_secs_f64()).round() as u64;
            *self = Self { window_start: clock::now(), calls_at_start: calls, per_second };
        }
        self.per_second
    }
}

impl Metrics {
    /// Polls and locks wait on purpose, and are left out.
    pub fn time(&self, request: &Request) -> Option<Timer<'_>> {
        use Operation::*;
        let Request::Call(call) = request else { return None };
        let kind = match call.operation {
            Lock { .. }
            | TestLock { .. }
            | ReportMapping { .. }
            | ReportRefusedWrite { .. }
            | ReportRewrites { .. }
            | WatchRefusedWrite { .. }
            | Release
            | ReportSize { .. }
            | ConfirmLocks { .. }
            | ConfirmSize { .. }
            | ReportOpens { .. }
            | AnnounceSize { .. }
            | AwaitFollowers { .. }
            | AwaitFence { .. }
            | Leave => {
                return None;
            }
            Lookup { .. }
            | LookupWithPrefetch { .. }
            | Acquire { .. }
            | FollowSize { .. }
            | Open { .. }
            | List { .. }
            | ListViews { .. }
            | CheckNames { .. }
            | CheckLosses { .. }
            | ListLosses { .. }
            | GetXattr { .. }
            | ListXattrs { .. } => 0,
            Commit(_)
            | Propose { .. }
            | RequestQuota { .. }
            | Preallocate { .. }
            | Deallocate { .. }
            | Reserve { .. }
            | FinishWrite { .. }
            | Sync { .. }
            | CheckDoubts { .. }
            | SetAppender { .. }
            | SetWriter { .. }
            | ResumeWriting { .. } => 2,
            Append { .. }
            | OrderAppend { .. }
            | OrderDirectAppend { .. }
            | PlaceDirectAppend { .. }
            | AwaitAppends { .. } => 3,
            _ => 1,
        };
        Some(self.calls[kind].time())
    }

    /// Counts the refusals that indicate trouble. Ordinary errors, such as a missing name, are not counted.
    pub fn answered(&self, response: &Response) {
        let reason = match response {
            Err(Error::Busy) => 0,
            Err(Error::ByteQuota | Error::FileQuota) => 1,
            Err(Error::VolumeFull | Error::NoSpace) => 2,
            Err(Error::Damaged) => 3,
            Err(Error::Revoked | Error::SessionEnded) => 4,
            _ => return,
        };
        self.refusals[reason].fetch_add(1, Relaxed);
    }

    #[rustfmt::skip]
    pub fn measure(&self, VolumeId(volume): VolumeId, led: Option<(Usage, Load)>, encoder: &mut Encoder) {
        let labels: Labels = &[("volume", &volume)];
        encoder.gauge("catena_meta_leads", labels, led.is_some(), "1 if this server leads its volume, 0 if it is a standby.");
        encoder.histogram("catena_meta_commit_seconds", labels, &self.commits, "Time to commit a group of changes to the store.");
        for (kind, calls) in KINDS.iter().zip(&self.calls) {
            encoder.histogram("catena_meta_call_seconds", &[labels[0], ("kind", kind)], calls, "Time to answer a client's call, including waits for recalls.");
        }
        for (reason, count) in REASONS.iter().zip(&self.refusals) {
            encoder.counter("catena_meta_refusals_total", &[labels[0], ("reason", reason)], count.load(Relaxed), "Calls refused, by reason.");
        }
        if let Some((usage, load)) = led {
            measure_volume(usage, load, labels, encoder);
        }
    }
}

#[rustfmt::skip]
fn measure_volume(usage: Usage, load: Load, labels: Labels, encoder: &mut Encoder) {
    for (name, figure, help) in [
        ("catena_volume_bytes", usage.bytes, "Bytes in the volume's files, as du counts them."),
        ("catena_volume_retained_bytes", usage.retained_bytes, "The part of catena_volume_bytes that only snapshots keep."),
        ("catena_volume_snapshots", load.snapshots, "Snapshots, including those that are still being deleted."),
        ("catena_volume_preserved_versions", load.preserved_versions, "Old versions of inodes and entries that snapshots keep."),
        ("catena_volume_failing_schedules", load.failing_schedules, "Schedules whose last snapshot could not be taken."),
        ("catena_volume_files", usage.files, "Inodes of every kind."),
        ("catena_volume_garbage_chunks", usage.garbage_chunks, "Chunks that wait to be deleted."),
        ("catena_volume_sessions", usage.sessions, "Client sessions, including expired ones."),
        ("catena_volume_expired_sessions", load.expired_sessions, "Sessions whose clients have been silent past their leases."),
        ("catena_volume_leases", usage.holds, "Inodes that clients have cached or open, once for each client."),
        ("catena_volume_write_leases", load.write_leases, "Write leases on files, once for each client."),
        ("catena_volume_waiting_calls", load.waiting_calls, "Calls that wait for a lease, a lock or free space."),
    ] {
        encoder.gauge(name, labels, figure, help);
    }
    for (limit, used, max) in [
        ("byte_quota", usage.bytes, usage.quota.bytes),
        ("file_quota", usage.files, usage.quota.files),
        ("max_files", usage.files, Some(usage.max_files)),
        ("records", usage.record_bytes, Some(usage.max_record_bytes)),
        ("store", usage.store_bytes, Some(usage.max_store_bytes)),
    ] {
        let (Some(max), labels): (_, Labels) = (max, &[labels[0], ("limit", &limit)]) else { continue };
        encoder.gauge("catena_volume_limit", labels, max, "A quota or a capacity, in bytes or files.");
        encoder.gauge("catena_volume_limit_used", labels, used, "How much of the same catena_volume_limit is used.");
    }
}
