//! What every host of every rank did in one phase.
//!
//! Each rank counts from its own release by the barrier, so the ranks' clocks need not agree.

use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use indicatif::HumanBytes;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::group::Group;
use crate::job::Job;
use crate::report::operations_json;
use crate::stats::{Stats, gibps};

/// When a phase began.
#[derive(Clone, Copy)]
pub struct Start {
    pub instant: Instant,
    unix_seconds: f64,
}

impl Start {
    pub fn together(group: &Group) -> Result<Self> {
        group.barrier()?;
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Ok(Self { instant: Instant::now(), unix_seconds })
    }
}

#[derive(Serialize, Deserialize)]
struct Host {
    rank: usize,
    /// When it had read its last sample, or synced or restored its part.
    finished_seconds: f64,
    bytes: u64,
    /// The time in reads or writes, added up over its threads.
    in_calls_seconds: f64,
    longest_call_seconds: f64,
}

/// One step of all the accelerators.
#[derive(Clone, Copy, Serialize)]
pub struct Step {
    pub start_seconds: f64,
    pub stall_seconds: f64,
    /// The host whose batch came last, if the step stalled.
    pub last_host: Option<usize>,
}

pub struct Outcome {
    pub name: &'static str,
    start: Start,
    pub elapsed: Duration,
    hosts: Vec<Host>,
    /// The first has the phase's bytes.
    pub operations: Vec<(&'static str, Stats)>,
    /// Empty unless the phase trains.
    pub steps: Vec<Step>,
    /// The share of the time after the first batch in which the accelerators computed.
    pub accelerator_use: Option<f64>,
}

impl Outcome {
    /// Waits for all ranks. `hosts` has the calls of each host of this one.
    pub fn gather(
        job: &Job,
        group: &Group,
        name: &'static str,
        start: Start,
        operation: &'static str,
        hosts: Vec<Stats>,
    ) -> Result<Self> {
        let elapsed = group.combine(start.instant.elapsed(), Duration::max)?;
        let host = |calls: &Stats| Host {
            rank: job.rank,
            finished_seconds: calls.elapsed.as_secs_f64(),
            bytes: calls.totals().bytes,
            in_calls_seconds: calls.waited().as_secs_f64(),
            longest_call_seconds: calls.totals().longest.as_secs_f64(),
        };
        let each = group.concatenate(hosts.iter().map(host).collect())?;
        let operations = vec![(operation, group.combine(Stats::sum(hosts), Stats::merge)?)];
        Ok(Self { name, start, elapsed, hosts: each, operations, steps: Vec::new(), accelerator_use: None })
    }

    fn bytes(&self) -> u64 {
        self.operations[0].1.totals().bytes
    }

    pub fn summary(&self) -> String {
        let mut finishes: Vec<f64> = self.hosts.iter().map(|host| host.finished_seconds).collect();
        finishes.sort_by(f64::total_cmp);
        let [half, most, all] =
            [50, 90, 100].map(|percent| finishes[(finishes.len() * percent).div_ceil(100) - 1]);
        let (seconds, rate) = (self.elapsed.as_secs_f64(), gibps(self.bytes(), self.elapsed));
        let busy = self.accelerator_use.map(|share| format!("; accelerators {:.1}% busy", 100.0 * share));
        format!(
            "{} in {seconds:.1} s, {rate:.3} GiB/s; 50%, 90% and all hosts by {half:.1}, {most:.1} and {all:.1} s{}",
            HumanBytes(self.bytes()),
            busy.unwrap_or_default()
        )
    }

    pub fn json(&self, job: &Job) -> Value {
        let trains = !self.steps.is_empty();
        json!({
            "name": self.name,
            "started_unix_seconds": self.start.unix_seconds,
            "seconds": self.elapsed.as_secs_f64(),
            "bytes": self.bytes(),
            "threads_per_host": if trains { job.plan.options.loaders } else { 1 },
            "demand_gib_per_second": job.plan.options.gibps.filter(|_| trains),
            "accelerator_use_percent": self.accelerator_use.map(|share| 100.0 * share),
            "hosts": self.hosts,
            "steps": self.steps,
            "operations": operations_json(&self.operations),
        })
    }
}
