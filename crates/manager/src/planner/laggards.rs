//! Drives that are slower than their peers: avoided at once, demoted if it lasts, and let back once it ends.
//!
//! Speed is a *pace*, the time that a drive takes over each byte while it has work to do. Unlike the time
//! that a write takes, it does not grow with the queue, so a drive that is merely busy is not slow. And it
//! is relative, so nothing is slow when all are.
//!
//! Clients' writes can only raise a *doubt*. That takes a fraction of a second, and costs little if wrong:
//! clients put new chunks elsewhere. Verdicts come from probes, which are alike on every drive and need no
//! clients. The drive in doubt makes one after another, and so do a few of its peers, taken in turn.

use std::ops::Bound;
use std::time::Duration;

use catena_types::heartbeat::{Counters, PROBE_BYTES, Probe};
use catena_types::{Moment, TargetId};

use super::Planner;
use super::fleet::Target;

/// A drive is avoided at this many times its peers' pace, and demoted at the second.
const DOUBTFUL_SLOWNESS: u64 = 3;
const DEMOTED_SLOWNESS: u64 = 4;
/// Time for a sync, which a write costs whatever its size.
const WRITE_OVERHEAD_US: u64 = 1_000;
/// Any drive, or its server, falls this far behind once in a while.
const HARMLESS_LAG_US: u64 = 150_000;
/// Writes that share a sync end together, so every drive lags until then, by as much as its queue is deep.
/// A doubt takes this many times the worst lag that the median drive has lately had.
const LAG_OVER_USUAL: u64 = 3;
/// The worst lag fades over about this much work.
const WORST_LAG_MEMORY_US: u64 = 10_000_000;
/// Nobody minds a drive that takes less than this over a probe, whatever its peers do.
const HARMLESS_PROBE_US: u64 = 10_000;
/// A probe is excused this many times its wait for a processor: the threads ahead of it at the drive wait too.
const STARVATION_EXCUSE: u64 = 2;
/// A drive's usual pace is that of about this much of its latest work.
const REMEMBERED_US: u64 = 1_000_000;

const FEWEST_PEERS: usize = 2;
const PEERS_PROBED: usize = 3;
const PEER_PROBE_LIFE: Duration = Duration::from_secs(3);
const PEER_PROBE_TIMEOUT: Duration = Duration::from_secs(15);

const DEMOTE_AFTER: Duration = Duration::from_millis(2500);
/// Probes thin out as a doubt ages, to a tenth of its age apart, so that they do not wear a drive out.
const LONGEST_PROBE_PAUSE: Duration = Duration::from_secs(60);
/// The good probes in a row that end a demotion. Each relapse doubles them.
const PROOFS: u32 = 3;
const MOST_PROOFS: u32 = 96;
const RELAPSE_WITHIN: Duration = Duration::from_secs(900);

/// At most one target in this many is in doubt at a time, and one in the second is demoted.
const DOUBTED_ONE_IN: usize = 4;
const DEMOTED_ONE_IN: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Pace {
    counted: Option<Counters>,
    recent: Work,
    /// How far it has fallen behind a drive that is just fast enough to raise no doubt.
    lag_us: u64,
    worst_lag_us: u64,
    /// The number of the probe that it is to make, and when that was ordered.
    order: Option<(u64, Moment)>,
    /// The pace of the last probe that it made for comparison, and when that ended.
    yardstick: Option<(u64, Moment)>,
    doubt: Option<Doubt>,
    /// The proofs that ended its last demotion, and when.
    last_return: Option<(u32, Moment)>,
}

#[derive(Clone, Debug, Default)]
struct Doubt {
    since: Moment,
    next_probe: Moment,
    /// What the last probe that was slow showed.
    finding: Option<String>,
    has_lasted: bool,
    is_demoted: bool,
    good_probes: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Work {
    us: u64,
    bytes: u64,
}

impl Work {
    /// Microseconds for each MiB.
    fn pace(self) -> u64 {
        (self.us.saturating_mul(1 << 20) / self.bytes.max(1)).max(1)
    }

    /// An unfinished probe is given the benefit of the doubt: it may be about to end.
    fn of(probe: Probe) -> Self {
        let pending = if probe.is_finished { 0 } else { PROBE_BYTES };
        Self { us: probe.took_us, bytes: probe.moved_bytes.saturating_add(pending.into()) }
    }
}

impl Pace {
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    pub fn is_demoted(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.is_demoted)
    }

    /// Why it is a laggard, if it has been one for long enough to say so.
    pub fn reason(&self) -> Option<String> {
        let doubt = self.doubt.as_ref().filter(|doubt| doubt.has_lasted)?;
        let consequence = if doubt.is_demoted { "demoted" } else { "given no new chunks" };
        Some(format!("{}; {consequence} until it recovers", doubt.finding.as_ref()?))
    }

    pub fn ordered_probe(&self) -> Option<u64> {
        self.order.map(|(number, _)| number)
    }

    /// Takes in what the drive has done since the last call. Returns whether it has been writing.
    fn count(&mut self, counters: Counters, usual_pace: Option<u64>) -> bool {
        let before = self.counted.replace(counters).unwrap_or(counters);
        let grown = |of: fn(&Counters) -> u64| of(&counters).saturating_sub(of(&before));
        let (us, bytes) = (grown(|it| it.busy_us), grown(|it| it.busy_bytes));
        if self.recent.us > REMEMBERED_US {
            self.recent = Work { us: self.recent.us / 2, bytes: self.recent.bytes / 2 };
        }
        self.recent.us = self.recent.us.saturating_add(us);
        self.recent.bytes = self.recent.bytes.saturating_add(bytes);
        let overhead_us = grown(|it| it.writes).saturating_mul(WRITE_OVERHEAD_US);
        let allowed_us = usual_pace.map_or(0, |pace| allowance_us(pace, bytes)).saturating_add(overhead_us);
        self.lag_us = self.lag_us.saturating_add(us).saturating_sub(allowed_us);
        let faded_us = self.worst_lag_us.saturating_mul(us) / WORST_LAG_MEMORY_US;
        self.worst_lag_us = self.worst_lag_us.saturating_sub(faded_us).max(self.lag_us);
        us > 0
    }

    fn proofs_needed(&self, doubt: &Doubt) -> u32 {
        match self.last_return.filter(|&(_, at)| doubt.since - at < RELAPSE_WITHIN) {
            _ if !doubt.is_demoted => 1,
            Some((proofs, _)) => MOST_PROOFS.min(2 * proofs),
            None => PROOFS,
        }
    }
}

fn allowance_us(usual_pace: u64, bytes: u64) -> u64 {
    usual_pace.saturating_mul(bytes).saturating_mul(DOUBTFUL_SLOWNESS) >> 20
}

/// The lower of the two middle values, so that one laggard among few does not raise it.
fn median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: Vec<u64> = values.collect();
    let middle = values.len().checked_sub(FEWEST_PEERS).map(|_| (values.len() - 1) / 2)?;
    Some(*values.select_nth_unstable(middle).1)
}

/// The state of the probe that the target was ordered to make, once it has begun.
fn ordered_probe(target: &Target) -> Option<Probe> {
    Some(target.report.probe).filter(|probe| target.pace.ordered_probe() == Some(probe.number))
}

impl Planner {
    pub(super) fn notice_laggards(&mut self) {
        self.raise_doubts();
        // No probe could ever clear a drive that has too few peers left.
        if self.trusted().filter(|target| !target.is_nearly_full()).take(FEWEST_PEERS).count() < FEWEST_PEERS
        {
            self.fleet.targets.values_mut().for_each(|target| target.pace = Pace::default());
        }
        self.collect_yardsticks();
        let doubted: Vec<TargetId> = self
            .working()
            .filter(|target| target.pace.is_in_doubt())
            .map(|target| target.record.id)
            .collect();
        let due = |id: &&TargetId| {
            self.fleet.targets[id].pace.doubt.as_ref().is_some_and(|doubt| self.now >= doubt.next_probe)
        };
        let due: Vec<TargetId> = doubted.iter().filter(due).copied().collect();
        if due.is_empty() {
            return;
        }
        self.order_yardsticks();
        let usual_pace = median(self.trusted().filter_map(|target| self.yardstick(target)));
        for id in due {
            self.order_probe(id);
            if let Some((probe, usual_pace)) = ordered_probe(&self.fleet.targets[&id]).zip(usual_pace) {
                self.judge_probe(id, probe, usual_pace);
            }
        }
    }

    fn working(&self) -> impl Iterator<Item = &Target> {
        self.fleet.targets.values().filter(|target| self.fleet.is_up(target))
    }

    fn trusted(&self) -> impl Iterator<Item = &Target> {
        self.working().filter(|target| !target.pace.is_in_doubt())
    }

    fn has_room(&self, one_in: usize, counts: fn(&Pace) -> bool) -> bool {
        let taken = self.working().filter(|target| counts(&target.pace)).count();
        taken < (self.fleet.targets.len() / one_in).max(1)
    }

    /// Peers count by their last work, however long ago: a stalled drive soon holds up every writer, and
    /// would otherwise have nobody to be compared with.
    fn raise_doubts(&mut self) {
        let peers = self.trusted().map(|target| target.pace.recent).filter(|work| work.bytes > 0);
        let usual_pace = median(peers.map(Work::pace));
        let mut writing = Vec::new();
        for target in self.fleet.targets.values_mut() {
            if target.pace.count(target.report.counters, usual_pace) && !target.pace.is_in_doubt() {
                writing.push((target.pace.lag_us, target.record.id));
            }
        }
        let usual_lag_us = median(self.trusted().map(|target| target.pace.worst_lag_us));
        let Some((usual_pace, usual_lag_us)) = usual_pace.zip(usual_lag_us) else { return };
        // A write shows only when it is complete, so the largest must have had time to end.
        let bearable_us = allowance_us(usual_pace, PROBE_BYTES.into()).max(HARMLESS_LAG_US);
        writing.retain(|&(lag_us, _)| lag_us > bearable_us.max(usual_lag_us.saturating_mul(LAG_OVER_USUAL)));
        writing.sort_unstable();
        while let Some((lag_us, id)) = writing.pop()
            && self.has_room(DOUBTED_ONE_IN, Pace::is_in_doubt)
        {
            tracing::info!(target = %id, lag_ms = lag_us / 1000, "a drive lags, and new chunks avoid it");
            let now = self.now;
            self.fleet.target_mut(id).pace.doubt =
                Some(Doubt { since: now, next_probe: now, ..Doubt::default() });
        }
    }

    fn order_probe(&mut self, id: TargetId) {
        // The number differs from those that earlier leaders gave.
        let order = (self.term << 40 | self.round, self.now);
        self.fleet.target_mut(id).pace.order.get_or_insert(order);
    }

    fn yardstick(&self, target: &Target) -> Option<u64> {
        target.pace.yardstick.filter(|&(_, at)| self.now - at < PEER_PROBE_LIFE).map(|(pace, _)| pace)
    }

    fn collect_yardsticks(&mut self) {
        for target in self.fleet.targets.values_mut().filter(|target| !target.pace.is_in_doubt()) {
            if let Some(probe) = ordered_probe(target).filter(|probe| probe.is_finished) {
                (target.pace.order, target.pace.yardstick) = (None, Some((Work::of(probe).pace(), self.now)));
            }
            target.pace.order.take_if(|(_, at)| self.now - *at >= PEER_PROBE_TIMEOUT);
        }
    }

    fn order_yardsticks(&mut self) {
        let has_one = |target: &Target| target.pace.order.is_some() || self.yardstick(target).is_some();
        let wanted = PEERS_PROBED.saturating_sub(self.trusted().filter(|target| has_one(target)).count());
        let later = self.fleet.targets.range((Bound::Excluded(self.probe_cursor), Bound::Unbounded));
        let in_turn = later.chain(self.fleet.targets.range(..=self.probe_cursor)).map(|(_, target)| target);
        let able = in_turn.filter(|target| {
            self.fleet.is_up(target) && !target.pace.is_in_doubt() && !target.is_nearly_full()
        });
        let chosen = able.filter(|target| !has_one(target)).take(wanted).map(|target| target.record.id);
        for id in chosen.collect::<Vec<_>>() {
            self.probe_cursor = id;
            self.order_probe(id);
        }
    }

    fn judge_probe(&mut self, id: TargetId, probe: Probe, usual_pace: u64) {
        let excused_us = probe.starved_us.saturating_mul(STARVATION_EXCUSE);
        let probe = Probe { took_us: probe.took_us.saturating_sub(excused_us), ..probe };
        let slowness = Work::of(probe).pace() / usual_pace;
        let is_slow = slowness >= DOUBTFUL_SLOWNESS && probe.took_us >= HARMLESS_PROBE_US;
        let may_demote = slowness >= DEMOTED_SLOWNESS
            && !self.is_swamped_by_reads(&self.fleet.targets[&id], usual_pace)
            && self.has_room(DEMOTED_ONE_IN, Pace::is_demoted);
        let (now, Target { pace, usage, .. }) = (self.now, self.fleet.target_mut(id));
        let Some(mut doubt) = pace.doubt.take() else { return };
        if is_slow && (probe.is_finished || Duration::from_micros(probe.took_us) >= DEMOTE_AFTER) {
            doubt.finding = Some(describe(probe, usual_pace));
        }
        if is_slow && doubt.finding.is_some() && now - doubt.since >= DEMOTE_AFTER {
            doubt.has_lasted = true;
            if may_demote && !std::mem::replace(&mut doubt.is_demoted, true) {
                tracing::warn!(target = %id, reason = doubt.finding, "a slow drive is demoted");
                self.watched.extend(&usage.chains);
            }
        }
        if probe.is_finished {
            pace.order = None;
            doubt.good_probes = if is_slow { 0 } else { doubt.good_probes + 1 };
            let pause = if is_slow { (now - doubt.since) / 10 } else { Duration::from_millis(500) };
            doubt.next_probe = now + pause.min(LONGEST_PROBE_PAUSE);
        }
        if doubt.good_probes < pace.proofs_needed(&doubt) {
            pace.doubt = Some(doubt);
            return;
        }
        tracing::info!(target = %id, "a drive keeps up again");
        let last_return = if doubt.is_demoted { Some((doubt.good_probes, now)) } else { pace.last_return };
        *pace = Pace { last_return, ..Pace::default() };
    }

    /// A pace leaves out the reads that may have come from memory. If there are enough of them to explain
    /// it, the drive is not at fault, and its load would only follow its chains elsewhere.
    fn is_swamped_by_reads(&self, target: &Target, usual_pace: u64) -> bool {
        let reads = target.report.rates.read_bytes;
        let usual_reads = median(self.trusted().map(|peer| peer.report.rates.read_bytes)).unwrap_or(0);
        reads / 2 > usual_reads && usual_pace.saturating_mul(reads) >> 20 > 500_000
    }
}

fn describe(probe: Probe, usual_pace: u64) -> String {
    let mibps = |pace: u64| 1e6 / pace as f64;
    let usual = format!("where its peers move {:.1} MiB/s", mibps(usual_pace));
    if probe.moved_bytes == 0 {
        format!("it has moved nothing for {:.1} s, {usual}", probe.took_us as f64 / 1e6)
    } else {
        let work = Work { us: probe.took_us, bytes: probe.moved_bytes };
        format!("it moves {:.1} MiB/s, {usual}", mibps(work.pace()))
    }
}
