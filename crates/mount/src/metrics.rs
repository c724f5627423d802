//! A mount's metrics: the latency and errors that applications see, and the client's counters. There are thousands
//! of mounts, so requests are grouped into a few kinds to limit the number of time series.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_client::Client;
use catena_monitor::{Encoder, Histogram};
use rustix::io::Errno;

use crate::calls::Calls;
use crate::fuse::abi::opcode::*;
use crate::fuse::{MappedNodes, paused};

const KINDS: [&str; 5] = ["read", "write", "sync", "lookup", "change"];
/// Other errors, such as a missing name, are ordinary answers.
const ERRORS: [(Errno, &str); 3] = [(Errno::IO, "EIO"), (Errno::NOSPC, "ENOSPC"), (Errno::DQUOT, "EDQUOT")];

#[derive(Default)]
pub struct Metrics {
    calls: [Histogram; KINDS.len()],
    errors: [AtomicU64; ERRORS.len()],
    pub lacks_syncfs: AtomicBool,
    /// It has the supervisor's count of paused processes.
    pub mapped: OnceLock<Arc<MappedNodes>>,
}

/// The request's index in `KINDS`. `None` for requests that wait on purpose, or that no application waits for.
pub fn kind_of(opcode: u32) -> Option<usize> {
    match opcode {
        SETLKW | INTERRUPT | FORGET | BATCH_FORGET | RELEASE | RELEASEDIR => None,
        READ => Some(0),
        WRITE | COPY_FILE_RANGE | FALLOCATE => Some(1),
        FSYNC | SYNCFS | FLUSH => Some(2),
        CREATE | MKNOD | MKDIR | SYMLINK | LINK | UNLINK | RMDIR | RENAME | RENAME2 => Some(4),
        SETATTR | SETXATTR | REMOVEXATTR | SETLK => Some(4),
        _ => Some(3),
    }
}

impl Metrics {
    pub fn served(&self, opcode: u32, took: Duration) {
        kind_of(opcode).into_iter().for_each(|kind| self.calls[kind].record(took));
    }

    pub fn failed(&self, errno: Errno) {
        if let Some(position) = ERRORS.iter().position(|(counted, _)| *counted == errno) {
            self.errors[position].fetch_add(1, Relaxed);
        }
    }
}

#[rustfmt::skip]
pub fn measure(calls: &Calls, client: &Client, encoder: &mut Encoder) {
    for (kind, histogram) in KINDS.iter().zip(&calls.metrics.calls) {
        encoder.histogram("catena_mount_call_seconds", &[("kind", kind)], histogram, "The kernel's requests, once they end.");
    }
    for ((_, errno), count) in ERRORS.iter().zip(&calls.metrics.errors) {
        encoder.counter("catena_mount_errors_total", &[("errno", errno)], count.load(Relaxed), "Errors given to applications.");
    }
    let ((in_progress, longest), health, counters) = (calls.in_progress(), client.health(), client.counters());
    encoder.gauge("catena_mount_calls", &[], in_progress, "Requests in progress.");
    encoder.gauge("catena_mount_oldest_call_seconds", &[], longest, "How long the oldest of them has taken so far.");
    encoder.gauge("catena_mount_has_leases", &[], health.has_leases, "Its session with every volume is valid.");
    encoder.gauge("catena_mount_lacks_syncfs", &[], calls.metrics.lacks_syncfs.load(Relaxed), "syncfs does not reach the mount, and no setting accepts that, so it buffers no writes.");
    encoder.gauge("catena_mount_write_behind_bytes", &[], health.write_behind_bytes, "Written, and not yet on the chains.");
    encoder.gauge("catena_mount_cached_bytes", &[], health.cached_bytes, "File data that has been read and kept.");
    encoder.gauge("catena_mount_read_ahead_bytes", &[], health.read_ahead_bytes, "Fetched ahead, and not yet read.");
    crate::bypass::tally::measure(encoder);
    let paused = paused::count() + calls.metrics.mapped.get().map_or(0, |it| it.paused_by_supervisor().load(Relaxed));
    for (name, count, help) in [
        ("catena_mount_paused_processes_total", paused, "Processes that were paused, so that they could not use stale pages."),
        ("catena_mount_read_bytes_total", counters.read_bytes, "Read from the chains."),
        ("catena_mount_written_bytes_total", counters.written_bytes, "Written to the chains."),
        ("catena_mount_chunk_reads_total", counters.reads, "Pieces of chunks read."),
        ("catena_mount_hedges_total", counters.hedges, "Reads sent to a second replica as the first was late."),
        ("catena_mount_hedges_won_total", counters.hedges_won, "Those that the second answered first."),
        ("catena_mount_read_retries_total", counters.failed_read_attempts, "Reads that a replica refused or lost."),
        ("catena_mount_write_retries_total", counters.write_retries, "Writes that were sent again."),
        ("catena_mount_checksum_mismatches_total", counters.checksum_mismatches, "Bad bytes that were caught."),
    ] {
        encoder.counter(name, &[], count, help);
    }
}
