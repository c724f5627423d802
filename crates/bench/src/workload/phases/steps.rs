//! A fixed number of training steps, with a shared log beside them.
//!
//! As in `train`, the accelerators keep a clock of their own, so they wait only for the file system. The phase
//! ends when the last step can start, and nothing is read that is not used.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::outcome::{Outcome, Start, Step};
use crate::config::{GIB, Sizes};
use crate::corpus::Corpus;
use crate::job::Job;
use crate::sampler::Sampler;
use crate::stats::{Meter, Stats};
use crate::workload::append::Log;
use crate::workload::train::batch_queue::BatchQueue;

/// The accelerators' use is counted between the first step and the last.
const MIN_STEPS: u64 = 2;

pub fn train(job: &Job, corpus: &Corpus, name: &'static str) -> Result<Outcome> {
    let plan = &job.plan;
    let log_name = job.group.combine(format!("log-{:016x}", rand::random::<u64>()), |first, _| first)?;
    let log = Log::create(job, log_name, plan.hosts, Sizes::RECORDS)?;
    let done = AtomicBool::new(false);
    let start = Start::together(&job.group)?;

    let train = || read_and_step(job, corpus, name, start).inspect(|_| done.store(true, SeqCst));
    let append =
        || log.append_while(|_| !done.load(SeqCst), Duration::from_secs_f64(plan.options.append_every));
    let train_and_seal = || {
        let (mut outcome, appended) = job.both(train, append)?;
        outcome.operations.push(("append", log.seal(appended)?));
        Ok(outcome)
    };
    let follow = || if job.rank < plan.options.tailers as usize { log.follow() } else { Ok(()) };
    Ok(job.both(train_and_seal, follow)?.0)
}

fn read_and_step(job: &Job, corpus: &Corpus, name: &'static str, start: Start) -> Result<Outcome> {
    let plan = &job.plan;
    let demand_gibps = plan.options.gibps.expect("a plan that trains has a demand");
    let step_bytes = (job.ranks * plan.hosts) as f64 * plan.options.batch as f64 * plan.sizes.mean();
    let compute = Duration::from_secs_f64(step_bytes / (demand_gibps * GIB as f64));
    let count = (plan.duration.div_duration_f64(compute).ceil() as u64).max(MIN_STEPS);
    let queues: Vec<_> = (0..plan.hosts).map(|_| BatchQueue::ending_after(job, count)).collect();

    let (steps, reads) = job.both(
        || take_steps(job, &queues, start.instant, compute, count),
        || load(job, corpus, &queues, start.instant),
    )?;

    let hosts = reads.iter().map(|methods| Stats::sum(methods.iter().cloned())).collect();
    let mut outcome = Outcome::gather(job, &job.group, name, start, "read", hosts)?;
    for (index, method) in plan.methods.iter().enumerate().filter(|_| plan.methods.len() > 1) {
        let mine = Stats::sum(reads.iter().map(|methods| methods[index].clone()));
        outcome.operations.push((method.name(), job.group.combine(mine, Stats::merge)?));
    }
    let computing = compute.as_secs_f64() * (count - 1) as f64;
    let stalled: f64 = steps[1..].iter().map(|step| step.stall_seconds).sum();
    outcome.accelerator_use = Some(computing / (computing + stalled));
    outcome.steps = steps;
    Ok(outcome)
}

/// Returns the reads of each host, by method.
fn load(job: &Job, corpus: &Corpus, queues: &[BatchQueue], start: Instant) -> Result<Vec<Vec<Stats>>> {
    let methods = &job.plan.methods;
    job.threads(queues.len(), |host| {
        let loaders: Vec<Vec<Stats>> = job.threads(job.plan.options.loaders as usize, |_| {
            let mut meters: Vec<Meter> = methods.iter().map(|_| job.meter(start)).collect();
            queues[host]
                .load(Sampler::new(corpus, job.worker(host, queues.len()).mount, methods), &mut meters)?;
            Ok(meters.into_iter().map(Meter::finish).collect())
        })?;
        let of_method = |index: usize| Stats::sum(loaders.iter().map(|loader| loader[index].clone()));
        Ok((0..methods.len()).map(of_method).collect())
    })
}

fn take_steps(
    job: &Job,
    queues: &[BatchQueue],
    start: Instant,
    compute: Duration,
    count: u64,
) -> Result<Vec<Step>> {
    let (mut free, mut steps) = (start, Vec::new());
    for _ in 0..count {
        job.sleep_until(free)?;
        let mut latest = (Duration::ZERO, 0);
        for (host, queue) in queues.iter().enumerate() {
            let stall =
                queue.take()?.ready.map_or(Duration::ZERO, |ready| ready.saturating_duration_since(free));
            latest = latest.max((stall, job.worker(host, queues.len()).number));
        }
        let (stall, host) = job.group.combine(latest, Ord::max)?;
        steps.push(Step {
            start_seconds: (free + stall - start).as_secs_f64(),
            stall_seconds: stall.as_secs_f64(),
            last_host: (!stall.is_zero()).then_some(host),
        });
        free += stall + compute;
    }
    Ok(steps)
}
