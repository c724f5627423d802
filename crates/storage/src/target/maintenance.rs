//! A target's slow tasks: scrubbing for corruption that nobody has read yet, and dropping old tombstones.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_chunks::{Error, ScrubPlace, Scrubbed};
use catena_types::{ChainId, ChunkId, ChunkState, Version};
use parking_lot::Mutex;

use crate::replica::ReplicaHandle;
use crate::target::{Target, involves};

/// How long a retry of a write to a deleted chunk is still recognised. A later retry could recreate a chunk that no
/// file refers to, which meta's sweep deletes.
const TOMBSTONE_LIFETIME: Duration = Duration::from_secs(600);
/// Tombstones beyond this limit, or from before a restart, are found again by the scrubber.
const MAX_TOMBSTONES: usize = 200_000;

const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(15);
/// The pause between scrubs, or ten times as long as the last one took if that is longer, up to a limit.
const MIN_PAUSE: Duration = Duration::from_secs(60);
const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);
const IDLE_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
const BUSY_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// However busy the drive is, a scrub is paced to end within this time.
const MAX_SCRUB_TIME: Duration = Duration::from_secs(14 * 24 * 3600);
/// Short of that limit, a drive with other work pauses this many times as long as a chunk's scrub took.
const BUSY_PAUSE_FACTOR: u32 = 50;
/// How soon a drive that has run out of other work is noticed.
const PAUSE_STEP: Duration = Duration::from_millis(250);
const PAGE_CHUNKS: usize = 256;
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// A drive's tombstones, oldest first, each waiting to be purged at the end of its lifetime.
#[derive(Default)]
pub struct Tombstones(Mutex<VecDeque<(Instant, ChainId, ChunkId, Version)>>);

impl Tombstones {
    pub fn record(&self, chain: ChainId, chunk: ChunkId, state: &ChunkState) {
        if state.deleted {
            let mut recorded = self.0.lock();
            if recorded.len() < MAX_TOMBSTONES {
                recorded.push_back((Instant::now(), chain, chunk, state.version));
            }
        }
    }

    fn next_expired(&self) -> Option<(Instant, ChainId, ChunkId, Version)> {
        self.0.lock().pop_front_if(|(recorded, ..)| recorded.elapsed() >= TOMBSTONE_LIFETIME)
    }
}

/// Saves the scrubber's position on the drive. A scrub takes days, so if each restart began it again, it might never
/// end.
struct ScrubCursor<'a> {
    target: &'a Target,
    saved: ScrubPlace,
    saved_at: Instant,
}

impl ScrubCursor<'_> {
    fn advance(&mut self, place: ScrubPlace) {
        if self.saved_at.elapsed() >= SAVE_INTERVAL {
            self.save(place);
        }
    }

    fn save(&mut self, place: ScrubPlace) {
        self.saved_at = Instant::now();
        // Lost index sectors are recorded only in memory. The position stays before them, so a restart finds them
        // again.
        if place != self.saved && !self.target.has_lost_index_sectors.load(Relaxed) {
            match self.target.drive.record_scrub_place(place) {
                Ok(()) => self.saved = place,
                Err(error) => tracing::debug!(%error, "cannot record the scrubber's place"),
            }
        }
    }
}

/// Returns when the target has failed.
pub fn run(target: &Target) {
    let (mut pause, mut place) = (FIRST_SCRUB_AFTER, target.drive.scrub_place());
    let mut cursor = ScrubCursor { target, saved: place, saved_at: Instant::now() };
    while sleep_and_maintain(target, pause).is_some() {
        let began = Instant::now();
        cursor.saved_at = began;
        scrub_drive(&mut cursor, place);
        if !target.has_failed() {
            place = ScrubPlace::START;
            cursor.save(place);
        }
        pause = (began.elapsed() * 10).clamp(MIN_PAUSE, MAX_PAUSE);
    }
}

fn scrub_drive(cursor: &mut ScrubCursor<'_>, from: ScrubPlace) {
    let (first_chain, after) = match from {
        ScrubPlace::Records(index_offset) => {
            scrub_records(cursor, index_offset);
            (ChainId(0), None)
        }
        ScrubPlace::Chunks(chain, chunk) => (chain, Some(chunk)),
    };
    let mut replicas = cursor.target.replicas();
    replicas.retain(|handle| !cursor.target.drive.lacks_records_of(handle.id));
    replicas.sort_by_key(|handle| handle.id);
    for handle in replicas.iter().filter(|handle| handle.id >= first_chain) {
        scrub_chain(cursor, handle, after.filter(|_| handle.id == first_chain));
    }
}

fn scrub_records(cursor: &mut ScrubCursor<'_>, from: u64) {
    let (target, mut began) = (cursor.target, Instant::now());
    target.check(target.drive.scrub_records(from, |Scrubbed { bytes, index_offset, repaired_sectors, lost_sectors }| {
        if repaired_sectors + lost_sectors > 0 {
            tracing::warn!(target = %target.id, repaired_sectors, lost_sectors, "found damage in the index or the log");
            target.meter.count(|counters| counters.repaired_chunks += u64::from(repaired_sectors));
        }
        target.has_lost_index_sectors.fetch_or(lost_sectors > 0, Relaxed);
        let goes_on = throttle(target, bytes, began, began.elapsed()).is_some();
        cursor.advance(ScrubPlace::Records(index_offset));
        began = Instant::now();
        goes_on
    }));
}

fn scrub_chain(
    cursor: &mut ScrubCursor<'_>,
    handle: &ReplicaHandle,
    mut after: Option<ChunkId>,
) -> Option<()> {
    let target = &handle.target;
    while handle.chain().has_member(target.id) && !target.has_failed() {
        let page = target.check(target.drive.list(handle.id, after, PAGE_CHUNKS))?;
        after = Some(page.last()?.0);
        for (chunk, state) in page {
            target.tombstones.record(handle.id, chunk, &state);
            if state.length > 0 {
                scrub_chunk(handle, chunk, &state)?;
            }
            cursor.advance(ScrubPlace::Chunks(handle.id, chunk));
        }
    }
    Some(())
}

fn scrub_chunk(handle: &ReplicaHandle, chunk: ChunkId, state: &ChunkState) -> Option<()> {
    let target = &handle.target;
    // A rebuild lasts as long as its busiest drive, so only a scrub that is overdue may add to that.
    let due = Instant::now();
    while has_repairs_to_do(target) && due.elapsed() < max_interval(target, state.length) {
        sleep_and_maintain(target, PAUSE_STEP)?;
    }
    let permit = target.yield_to_clients();
    let Some(pinned) = handle.pin(chunk, state.version) else { return Some(()) };
    let began = Instant::now();
    let outcome = pinned.scrub();
    let took = began.elapsed();
    drop(permit);
    match outcome {
        Err(Error::Corrupt) => drop(handle.repair(chunk, &pinned)),
        outcome => target.check(outcome)?,
    }
    drop(pinned);
    target.meter.count(|counters| counters.scrubbed_bytes += u64::from(state.length));
    throttle(target, state.length, began, took)
}

/// Pauses after scrubbing `bytes`, to keep to the scrub's rate. Returns `None` if the target has failed.
fn throttle(target: &Target, bytes: u32, began: Instant, took: Duration) -> Option<()> {
    while let Some(left) = interval(target, bytes, took).checked_sub(began.elapsed()) {
        sleep_and_maintain(target, left.min(PAUSE_STEP))?;
    }
    Some(())
}

/// The time from the start of one chunk's scrub, which lasted `took`, to the start of the next.
fn interval(target: &Target, bytes: u32, took: Duration) -> Duration {
    let at = |bytes_per_second: f64| Duration::from_secs_f64(f64::from(bytes) / bytes_per_second);
    let preferred = if target.meter.has_active_clients() {
        at(BUSY_BYTES_PER_SECOND).max(took * BUSY_PAUSE_FACTOR)
    } else {
        at(IDLE_BYTES_PER_SECOND)
    };
    preferred.min(max_interval(target, bytes))
}

/// The share of [`MAX_SCRUB_TIME`] that so many bytes may take.
fn max_interval(target: &Target, bytes: u32) -> Duration {
    let (capacity, free) = target.drive.space();
    MAX_SCRUB_TIME.mul_f64((f64::from(bytes) / capacity.saturating_sub(free).max(1) as f64).min(1.0))
}

/// Whether one of the target's chains has a joiner, or is shorter than another and so will soon have one.
fn has_repairs_to_do(target: &Target) -> bool {
    let chains = target.replicas().into_iter().map(|handle| handle.chain());
    let chains: Vec<_> = chains.filter(|chain| involves(chain, target.id)).collect();
    chains.iter().any(|chain| chain.joiner.is_some() || chain.members.len() != chains[0].members.len())
}

/// Sleeps for `span`. Meanwhile it purges tombstones, rechecks lost chunks and saves the lineage. Returns `None` if the
/// target has failed.
fn sleep_and_maintain(target: &Target, span: Duration) -> Option<()> {
    let until = Instant::now() + span;
    while !target.has_failed() {
        target.lineage_guard.record(&target.drive);
        target.recheck_lost_chunks();
        while let Some((_, chain, chunk, version)) = target.tombstones.next_expired() {
            target.drive.purge(chain, chunk, version);
        }
        let Some(left) = until.checked_duration_since(Instant::now()) else { return Some(()) };
        std::thread::sleep(left.min(Duration::from_secs(1)));
    }
    None
}
