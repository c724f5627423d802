//! What real traffic shows of a faulty part. A symptom only opens a suspicion, which trials then decide.
//!
//! | Part | Symptom, compared with the median part of its kind |
//! |---|---|
//! | Drive | Its writes fall behind. Or requests are waiting, and none finishes |
//! | Link | Its heartbeats are late. Or transfers to and from it are, with more neighbours than is usual |
//! | Path | Transfers between its ends are late, and no others are. See also `partitions` |
//! | Link or path | It loses packets. See `losses` |
//!
//! A drive's speed is measured as *service time*: the time that it takes for each byte while it has work to
//! do. Unlike a write's latency, that does not grow with the queue, so a drive that is merely busy does not
//! count as slow.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::heartbeat::{Counters, HEARTBEAT_INTERVAL, NetworkReport, PROBE_BYTES, Segments};

use super::Part;
use super::losses::{Flow, lossy_parts};
use super::trials::{AVOIDED_SLOWNESS, Work};
use crate::planner::Planner;
use crate::planner::fleet::{Server, Target};
use crate::planner::record::ServerId;

/// Time for a sync, which a write costs whatever its size.
const WRITE_OVERHEAD_US: u64 = 1_000;
/// Any drive, or its server, falls this far behind once in a while.
const HARMLESS_LAG_US: u64 = 150_000;
/// Writes that share a sync end together, so every drive lags until then, by as much as its queue is deep.
/// A suspicion takes this many times the worst lag that the median drive has lately had.
const LAG_OVER_MEDIAN: u64 = 3;
/// The worst lag fades over about this much work.
const WORST_LAG_MEMORY_US: u64 = 10_000_000;
/// A drive's service time is averaged over about this much of its latest work.
const REMEMBERED_US: u64 = 1_000_000;
/// Clients avoid at most one drive in this many for its lag.
const AVOIDED_ONE_IN: usize = 4;

/// A wait is a symptom beyond one of these, plus this many times the median wait.
const HARMLESS_DRIVE_WAIT_US: u64 = 500_000;
const HARMLESS_HEARTBEAT_WAIT_US: u64 = 100_000;
const WAIT_OVER_MEDIAN: u64 = 3;
/// Waits are weak evidence, so they put at most one part in this many on trial at a time, or two parts.
const TRIED_ONE_IN: usize = 32;

/// How a drive has kept up with its writes.
#[derive(Clone, Debug, Default)]
pub(in crate::planner) struct WriteLag {
    counted: Option<Counters>,
    recent: Work,
    /// How far it has fallen behind a drive that is just fast enough to raise no suspicion.
    lag_us: u64,
    worst_lag_us: u64,
}

/// What a server last said of its network traffic.
#[derive(Clone, Debug, Default)]
pub(in crate::planner) struct LinkReport {
    pub(super) moved_bytes: u64,
    pub queued_writes: u32,
    late: Vec<SocketAddr>,
    segments: Vec<(SocketAddr, Segments)>,
}

impl LinkReport {
    pub fn absorb(&mut self, report: &NetworkReport) {
        self.moved_bytes = report.moved_bytes;
        self.queued_writes = report.queued_writes;
        self.late.clone_from(&report.late);
        self.segments.clone_from(&report.segments);
    }
}

impl WriteLag {
    /// Takes in what the drive has done since the last call. Returns whether it has been writing.
    fn count(&mut self, counters: Counters, peer_service_time: Option<u64>) -> bool {
        let before = self.counted.replace(counters).unwrap_or(counters);
        let grown = |of: fn(&Counters) -> u64| of(&counters).saturating_sub(of(&before));
        let (us, bytes) = (grown(|it| it.busy_us), grown(|it| it.busy_bytes));
        if self.recent.us > REMEMBERED_US {
            self.recent = Work { us: self.recent.us / 2, bytes: self.recent.bytes / 2 };
        }
        self.recent.us = self.recent.us.saturating_add(us);
        self.recent.bytes = self.recent.bytes.saturating_add(bytes);
        let overhead_us = grown(|it| it.writes).saturating_mul(WRITE_OVERHEAD_US);
        let allowed_us = peer_service_time
            .map_or(0, |service_time| tolerance_us(service_time, bytes))
            .saturating_add(overhead_us);
        self.lag_us = self.lag_us.saturating_add(us).saturating_sub(allowed_us);
        let faded_us = self.worst_lag_us.saturating_mul(us) / WORST_LAG_MEMORY_US;
        self.worst_lag_us = self.worst_lag_us.saturating_sub(faded_us).max(self.lag_us);
        us > 0
    }
}

fn tolerance_us(peer_service_time: u64, bytes: u64) -> u64 {
    peer_service_time.saturating_mul(bytes).saturating_mul(AVOIDED_SLOWNESS) >> 20
}

/// The lower of the two middle values, so that one faulty part among few does not raise it.
pub(super) fn median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: Vec<u64> = values.collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// The parts whose waits are far longer than the median.
fn outliers(mut waits_us: Vec<(u64, Part)>, harmless_us: u64) -> Vec<(u64, Part)> {
    let median_us = median(waits_us.iter().map(|&(us, _)| us)).unwrap_or(0);
    waits_us.retain(|&(us, _)| us > median_us.saturating_mul(WAIT_OVER_MEDIAN).saturating_add(harmless_us));
    waits_us
}

impl Planner {
    pub(super) fn notice_symptoms(&mut self) {
        self.notice_lagging_drives();
        let wait = |target: &Target| (target.report.stalled_us, Part::Drive(target.record.id));
        let stuck_drives = outliers(self.trusted_drives().map(wait).collect(), HARMLESS_DRIVE_WAIT_US);
        self.put_on_trial(stuck_drives, self.fleet.targets.len());

        let wait = |server: &Server| {
            let overdue = (self.now - server.heard_at).saturating_sub(HEARTBEAT_INTERVAL);
            (overdue.max(server.delay).as_micros() as u64, Part::Link(server.record.id))
        };
        let late_links = outliers(self.living_servers().map(wait).collect(), HARMLESS_HEARTBEAT_WAIT_US);
        self.put_on_trial(late_links, self.fleet.servers.len());
        let by_address =
            self.living_servers().map(|server| (server.record.address, server.record.id)).collect();
        self.notice_late_transfers(&by_address);
        self.notice_losses(&by_address);
    }

    /// The drives that are up, and that clients are not told to avoid.
    pub(super) fn trusted_drives(&self) -> impl Iterator<Item = &Target> {
        self.fleet.targets.values().filter(|target| self.fleet.is_up(target) && !self.suspects.avoids(target))
    }

    pub(in crate::planner) fn living_servers(&self) -> impl Iterator<Item = &Server> {
        self.fleet.servers.values().filter(|server| server.has_reported && !server.dead)
    }

    fn may_be_suspected(&self, part: Part) -> bool {
        let is_cooling_down = self.suspects.cleared.get(&part).is_some_and(|it| self.now < it.cooldown_until);
        !self.suspects.has(part) && !is_cooling_down
    }

    /// Takes the parts with the highest scores first. `fleet_size` is the number of parts of their kind.
    fn put_on_trial(&mut self, mut scored: Vec<(u64, Part)>, fleet_size: usize) {
        scored.retain(|&(_, part)| self.may_be_suspected(part));
        scored.sort_unstable();
        while let Some((_, part)) = scored.pop()
            && self.count_like(part, |suspect| !suspect.is_avoided) < (fleet_size / TRIED_ONE_IN).max(2)
        {
            tracing::debug!(part = self.name(part), "calls wait on a part, which goes on trial");
            self.suspects.suspect(part, self.now);
        }
    }

    /// Lag is strong evidence, so clients avoid the drive without waiting for a trial. Peers are measured by
    /// their last work, however long ago: a stalled drive soon blocks every writer, and would then have no
    /// busy peer to be compared with.
    fn notice_lagging_drives(&mut self) {
        let peers = self.trusted_drives().map(|target| target.write_lag.recent).filter(|work| work.bytes > 0);
        let peer_service_time = median(peers.map(Work::service_time));
        let mut writing = Vec::new();
        for target in self.fleet.targets.values_mut() {
            if target.write_lag.count(target.report.counters, peer_service_time)
                && !self.suspects.avoids(target)
            {
                writing.push((target.write_lag.lag_us, Part::Drive(target.record.id)));
            }
        }
        let median_lag_us = median(self.trusted_drives().map(|target| target.write_lag.worst_lag_us));
        let Some((peer_service_time, median_lag_us)) = peer_service_time.zip(median_lag_us) else { return };
        // A write shows only when it is complete, so the largest must have had time to end.
        let bearable_us = tolerance_us(peer_service_time, PROBE_BYTES.into()).max(HARMLESS_LAG_US);
        writing
            .retain(|&(lag_us, _)| lag_us > bearable_us.max(median_lag_us.saturating_mul(LAG_OVER_MEDIAN)));
        writing.sort_unstable();
        let most = (self.fleet.targets.len() / AVOIDED_ONE_IN).max(1);
        while let Some((lag_us, part)) = writing.pop()
            && self.count_like(part, |suspect| suspect.is_avoided) < most
        {
            let lag = Duration::from_micros(lag_us);
            tracing::info!(part = self.name(part), ?lag, "a drive lags, and new chunks avoid it");
            self.suspects.suspect(part, self.now).is_avoided = true;
        }
    }

    /// Lossy parts bypass the limit on concurrent trials, because on full links healthy parts with long waits
    /// use it all up.
    fn notice_losses(&mut self, by_address: &BTreeMap<SocketAddr, ServerId>) {
        let flows = self.living_servers().flat_map(|server| {
            server.link.segments.iter().filter_map(|&(address, segments)| {
                Some(Flow { from: server.record.id, to: *by_address.get(&address)?, segments })
            })
        });
        let lossy = lossy_parts(flows.collect());
        let before = std::mem::take(&mut self.suspects.lossy);
        let losing_before = std::mem::take(&mut self.suspects.losing_since);
        for (part, loss) in lossy {
            let losing_since = losing_before.get(&part).copied().unwrap_or(self.now);
            self.suspects.losing_since.insert(part, losing_since);
            if !loss.is_suspected_after(self.now - losing_since) {
                continue;
            }
            let since = before.get(&part).map_or(self.now, |&(_, since)| since);
            self.suspects.lossy.insert(part, (loss, since));
            if self.may_be_suspected(part) {
                tracing::debug!(part = self.name(part), ?loss, "a part loses packets, and goes on trial");
                self.suspects.suspect(part, self.now);
            }
        }
    }

    /// A late transfer may be the fault of either end. The end that more neighbours are waiting for goes on
    /// trial.
    fn notice_late_transfers(&mut self, by_address: &BTreeMap<SocketAddr, ServerId>) {
        let late_paths = self.living_servers().flat_map(|server| {
            let neighbours = server.link.late.iter().filter_map(|address| by_address.get(address));
            neighbours.map(|&neighbour| (server.record.id, neighbour))
        });
        let late: BTreeSet<_> = late_paths.filter(|(one, other)| one != other).collect();
        let silent = self.suspects.silences.keys().copied().filter(|&(one, other)| {
            [one, other].iter().all(|id| self.fleet.servers.get(id).is_some_and(|server| !server.dead))
        });
        let silent: BTreeSet<_> = silent.collect();
        for pairs in [late, silent] {
            self.suspect_ends_of(
                pairs.into_iter().map(|(one, other)| (one.min(other), one.max(other))).collect(),
            );
        }
    }

    fn suspect_ends_of(&mut self, pairs: BTreeSet<(ServerId, ServerId)>) {
        let mut counts: BTreeMap<ServerId, u64> = BTreeMap::new();
        pairs
            .iter()
            .flat_map(|&(low, high)| [low, high])
            .for_each(|end| *counts.entry(end).or_default() += 1);
        let count_of = |server: &Server| counts.get(&server.record.id).copied().unwrap_or(0);
        let peers = median(self.living_servers().map(count_of)).unwrap_or(0);
        let (mut links, mut paths) = (BTreeSet::new(), Vec::new());
        for &(low, high) in &pairs {
            let most = counts[&low].max(counts[&high]);
            let ends = [low, high].into_iter().filter(|end| counts[end] == most && most >= 2 * peers);
            links.extend(ends.map(|end| (most, Part::Link(end))));
            paths.extend(
                (pairs.len() == 1 || most == 1 && peers == 0).then_some((most, Part::Path(low, high))),
            );
        }
        self.put_on_trial(Vec::from_iter(links), self.fleet.servers.len());
        self.put_on_trial(paths, self.fleet.servers.len());
    }
}
