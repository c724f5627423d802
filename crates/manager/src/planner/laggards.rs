//! Targets whose drives are persistently slower than their peers'.
//!
//! Slow is relative: a target is compared with the median of the others that are writing, so nothing is
//! demoted when all are equally overloaded. Nor is one that is slow because it does far more work than they
//! do; its load would only follow its chains elsewhere.
//!
//! A demoted target takes no writes, so nothing shows that it has recovered. It is let back on trial, and
//! each relapse doubles the wait.

use std::time::Duration;

use catena_types::heartbeat::Counters;
use catena_types::{Moment, TargetId};

use super::Planner;

/// A laggard takes this many times as long over a write as its peers.
const SLOWNESS: u64 = 4;
/// Nobody minds a drive that takes less than this over a write, whatever its peers do.
const HARMLESS_WRITE_US: u64 = 10_000;
/// Nor one that keeps writers waiting for less of each second than this. A few unlucky writes are noise.
const HARMLESS_WAIT_US: u64 = 500_000;
/// What a write costs beyond its bytes, so that small and large ones can be compared.
const WRITE_OVERHEAD_BYTES: u64 = 256 << 10;
/// The surveys in a row that must find it slow.
const STRIKES: u32 = 3;
const FEWEST_PEERS: usize = 2;
/// A peer counts for this long after its last write. A stalled drive soon holds up every writer, and would
/// otherwise have nobody to be compared with.
const PEER_MEMORY: Duration = Duration::from_secs(60);
/// At most one target in this many is demoted at a time.
const BUDGET_DIVISOR: usize = 8;
const FIRST_DEMOTION: Duration = Duration::from_secs(30);
const LONGEST_DEMOTION: Duration = Duration::from_secs(960);

#[derive(Clone, Debug, Default)]
pub(super) struct Pace {
    strikes: u32,
    /// Why it is demoted, while it is.
    pub reason: Option<String>,
    /// The length and the end of its last demotion.
    last: Option<(Duration, Moment)>,
    /// Its latest second of writing.
    sample: Option<(Sample, Moment)>,
}

impl Pace {
    pub fn is_demoted(&self) -> bool {
        self.reason.is_some()
    }

    fn demote(&mut self, reason: String, now: Moment) {
        let recent = self.last.filter(|&(_, end)| now - end < LONGEST_DEMOTION);
        let length = recent.map_or(FIRST_DEMOTION, |(length, _)| LONGEST_DEMOTION.min(length * 2));
        *self = Self { strikes: 0, reason: Some(reason), last: Some((length, now + length)), sample: None };
    }
}

/// One second of a target that is writing.
#[derive(Clone, Copy, Debug)]
struct Sample {
    target: TargetId,
    us_per_mib: u64,
    us_per_write: u64,
    wait_us: u64,
    work_bytes: u64,
}

impl Sample {
    fn new(target: TargetId, rates: &Counters) -> Self {
        let written = rates.written_bytes.saturating_add(rates.writes.saturating_mul(WRITE_OVERHEAD_BYTES));
        Self {
            target,
            us_per_mib: rates.write_us.saturating_mul(1 << 20) / written.max(WRITE_OVERHEAD_BYTES),
            us_per_write: rates.write_us / rates.writes.max(1),
            wait_us: rates.write_us,
            work_bytes: written.saturating_add(rates.read_bytes).saturating_add(rates.copied_bytes),
        }
    }
}

/// The lower of the two middle values, so that one laggard among few does not raise it.
fn median(samples: &[Sample], of: fn(&Sample) -> u64) -> u64 {
    let mut values: Vec<u64> = samples.iter().map(of).collect();
    *values.select_nth_unstable((samples.len() - 1) / 2).1
}

impl Planner {
    pub(super) fn notice_laggards(&mut self) {
        let mut budget = (self.fleet.targets.len() / BUDGET_DIVISOR).max(1);
        for pace in self.fleet.targets.values_mut().map(|target| &mut target.pace) {
            pace.reason.take_if(|_| pace.last.is_some_and(|(_, end)| self.now >= end));
            budget = budget.saturating_sub(usize::from(pace.is_demoted()));
        }
        let writing = self.fleet.targets.values().filter(|target| {
            target.report.rates.write_us > 0 && self.fleet.is_up(target) && !target.pace.is_demoted()
        });
        let mut samples: Vec<Sample> =
            writing.map(|target| Sample::new(target.record.id, &target.report.rates)).collect();
        for &sample in &samples {
            self.fleet.target_mut(sample.target).pace.sample = Some((sample, self.now));
        }
        let remembered = self.fleet.targets.values().filter_map(|target| target.pace.sample);
        let peers: Vec<Sample> =
            remembered.filter(|&(_, at)| self.now - at < PEER_MEMORY).map(|(sample, _)| sample).collect();
        if peers.len() <= FEWEST_PEERS {
            return;
        }
        let usual_us = median(&peers, |sample| sample.us_per_mib).max(1);
        let usual_work = median(&peers, |sample| sample.work_bytes);

        samples.sort_by_key(|sample| std::cmp::Reverse(sample.us_per_mib));
        for sample in samples {
            let is_slow = sample.us_per_mib / usual_us >= SLOWNESS
                && sample.us_per_write >= HARMLESS_WRITE_US
                && sample.wait_us >= HARMLESS_WAIT_US
                && sample.work_bytes / 2 <= usual_work;
            let target = self.fleet.target_mut(sample.target);
            target.pace.strikes = if is_slow { STRIKES.min(target.pace.strikes + 1) } else { 0 };
            if target.pace.strikes == STRIKES && budget > 0 {
                budget -= 1;
                let reason = format!(
                    "writes took {} ms each, {} times as long for their size as on the median drive",
                    sample.us_per_write / 1000,
                    sample.us_per_mib / usual_us
                );
                tracing::warn!(target = %sample.target, reason, "a slow drive is demoted");
                target.pace.demote(reason, self.now);
                self.watched.extend(&target.usage.chains);
            }
        }
    }
}
