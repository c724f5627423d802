//! One run of the training job at a fixed demand, with checkpoints and appends beside it.
//!
//! The accelerators keep a clock of their own. A step starts when the last one has ended and every host's
//! batch has arrived, and lasts exactly its computing time. So they wait only for the file system, never
//! for this program's sleeps and barriers, and ranks need only agree on stalls, not on the time of day.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::batch_queue::BatchQueue;
use crate::config::{GIB, Sizes};
use crate::corpus::Corpus;
use crate::job::Job;
use crate::report::Cost;
use crate::sampler::Sampler;
use crate::stats::{Meter, Stats, gibps};
use crate::workload::append::Log;
use crate::workload::checkpoint::{Series, Times};

/// Fewer steps than this say little about a slow file system, however long they take.
const MIN_STEPS: usize = 4;

pub struct Training<'job> {
    job: &'job Job,
    corpus: &'job Corpus<'job>,
    series: Series<'job>,
    runs: usize,
}

pub struct Outcome {
    /// Each step's stall, and the bytes that all hosts consumed in it.
    pub steps: Stats,
    computing: Duration,
    /// One for each of the plan's methods.
    pub reads: Vec<Stats>,
    pub appends: Stats,
    pub checkpoints: Times,
    pub gibps_while_saving: Option<f64>,
    pub cost: Cost,
}

impl Outcome {
    pub fn gibps(&self) -> f64 {
        self.steps.gibps()
    }

    pub fn accelerator_use(&self) -> f64 {
        self.computing.div_duration_f64(self.steps.elapsed)
    }
}

#[derive(Clone, Copy)]
struct Step {
    stall: Duration,
    bytes: u64,
    start: Instant,
}

impl<'job> Training<'job> {
    pub fn new(job: &'job Job, corpus: &'job Corpus<'job>) -> Self {
        Self { job, corpus, series: Series::new(job, &job.background_group, job.plan.hosts), runs: 0 }
    }

    /// Runs for `scale` times the planned length.
    pub fn run(&mut self, demand_gibps: f64, scale: f64) -> Result<Outcome> {
        let (job, corpus, plan) = (self.job, self.corpus, &self.job.plan);
        let duration = plan.duration.mul_f64(scale);
        let step_bytes = (job.ranks * plan.hosts) as f64 * plan.options.batch as f64 * plan.sizes.mean();
        let compute = Duration::from_secs_f64(step_bytes / (demand_gibps * GIB as f64));
        self.runs += 1;
        let log = Log::create(job, format!("log-{}", self.runs), plan.hosts, Sizes::RECORDS)?;
        let queues: Vec<BatchQueue> = (0..plan.hosts).map(|_| BatchQueue::new(job)).collect();
        let saving = AtomicBool::new(true);

        let train = || {
            job.both(|| take_steps(job, &queues, compute, duration, &saving), || load(job, corpus, &queues))
        };
        let save = || checkpoint(job, &mut self.series, scale).inspect(|_| saving.store(false, SeqCst));
        let append = || log.append(duration, Duration::from_secs_f64(plan.options.append_every));
        let beside = || job.both(save, append);
        let (((steps, reads), ((checkpoints, saves), appended)), cost) =
            Cost::of(job, || job.both(train, beside))?;

        let appends = log.seal(appended)?;
        log.verify()?;
        Ok(Outcome {
            computing: compute * steps.len() as u32,
            gibps_while_saving: gibps_during(&steps, &saves),
            steps: stats(job, &steps, compute)?,
            reads: job.group.combine(reads, merge_each)?,
            appends,
            checkpoints,
            cost,
        })
    }
}

fn load(job: &Job, corpus: &Corpus, queues: &[BatchQueue]) -> Result<Vec<Stats>> {
    let (start, methods) = (Instant::now(), &job.plan.methods);
    let all_stats = job.threads(queues.len() * job.plan.options.loaders as usize, |loader| {
        let host = loader % queues.len();
        let mut meters: Vec<Meter> = methods.iter().map(|_| job.meter(start)).collect();
        queues[host]
            .load(Sampler::new(corpus, job.worker(host, queues.len()).mount, methods), &mut meters)?;
        Ok(meters.into_iter().map(Meter::finish).collect())
    })?;
    Ok(all_stats.into_iter().reduce(merge_each).unwrap_or_default())
}

fn merge_each(one: Vec<Stats>, other: Vec<Stats>) -> Vec<Stats> {
    one.into_iter().zip(other).map(|(one, other)| one.merge(other)).collect()
}

/// Steps until the time is up and no checkpoint is under way. The wait for the first batch does not count.
fn take_steps(
    job: &Job,
    queues: &[BatchQueue],
    compute: Duration,
    duration: Duration,
    saving: &AtomicBool,
) -> Result<Vec<Step>> {
    let began = Instant::now();
    let mut free = began + step(job, queues, began, false)?.0.stall + compute;
    let mut steps = Vec::new();
    loop {
        job.sleep_until(free)?;
        let more = free < began + duration || saving.load(SeqCst) || steps.len() < MIN_STEPS;
        let (step, more) = step(job, queues, free, more)?;
        free = step.start + compute;
        steps.push(step);
        if !more {
            queues.iter().for_each(BatchQueue::close);
            return Ok(steps);
        }
    }
}

/// Takes a batch on every host of every rank, for accelerators that have been `free` since then. Also
/// tells whether any rank wants `more` steps.
fn step(job: &Job, queues: &[BatchQueue], free: Instant, more: bool) -> Result<(Step, bool)> {
    let batches = queues.iter().map(BatchQueue::take).collect::<Result<Vec<_>>>()?;
    let ready = batches.iter().filter_map(|batch| batch.ready).fold(free, Instant::max);
    let mine = (ready - free, batches.iter().map(|batch| batch.bytes).sum::<u64>(), more);
    let (stall, bytes, more) =
        job.group.combine(mine, |one, other| (one.0.max(other.0), one.1 + other.1, one.2 || other.2))?;
    Ok((Step { stall, bytes, start: free + stall }, more))
}

/// Saves checkpoints on schedule, the first a fifth of the way into the run or into the interval.
fn checkpoint(job: &Job, series: &mut Series, scale: f64) -> Result<(Times, Vec<Range<Instant>>)> {
    let bytes = (job.plan.checkpoint_bytes as f64 * scale) as u64;
    let interval = Duration::from_secs_f64(job.plan.options.checkpoint_every * scale);
    let (start, duration) = (Instant::now(), job.plan.duration.mul_f64(scale));
    let (mut times, mut saves) = (Times::default(), Vec::new());
    let mut due = start + interval.min(duration) / 5;
    while bytes > 0 && !job.background_group.any(due.max(Instant::now()) >= start + duration)? {
        job.sleep_until(due)?;
        saves.push(series.save(bytes, &mut times)?);
        series.restore_and_prune(&mut times)?;
        due += interval;
    }
    Ok((times, saves))
}

fn gibps_during(steps: &[Step], spans: &[Range<Instant>]) -> Option<f64> {
    let during = steps.iter().filter(|step| spans.iter().any(|span| span.contains(&step.start)));
    let elapsed = spans.iter().map(|span| span.end - span.start).sum();
    (!spans.is_empty()).then(|| gibps(during.map(|step| step.bytes).sum(), elapsed))
}

/// The same on every rank, so that all choose the same next demand in the search.
fn stats(job: &Job, steps: &[Step], compute: Duration) -> Result<Stats> {
    let mut meter = job.meter(Instant::now());
    let mut elapsed = Duration::ZERO;
    for step in steps {
        elapsed += step.stall + compute;
        meter.record(elapsed, step.stall, step.bytes as usize)?;
    }
    let mut stats = meter.finish();
    stats.elapsed = elapsed;
    Ok(stats)
}
