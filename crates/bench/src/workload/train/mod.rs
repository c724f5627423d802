//! The main job: hosts in lock step, whose simulated accelerators wait for the slowest batch of each step.
//!
//! The *demand* is the rate that accelerators would consume if they never waited; it sets how long a step
//! computes. Their *use* is the share of the time that they compute, and the result is what they consumed.
//! Short trials search for the highest demand with 90% use, and a run of the full length must confirm it.
//! A trial is that run in miniature: its checkpoints are smaller and closer together by the same factor.

pub mod batch_queue;
mod run;
mod search;

use anyhow::Result;
use serde_json::json;

use self::run::{Outcome, Training};
use self::search::{MIN_USE, Next, Search, lower_demand};
use crate::corpus::Corpus;
use crate::job::Job;
use crate::report::Report;
use crate::stats::Stats;

const TRIAL_SCALE: f64 = 0.25;
const MAX_CONFIRMATIONS: usize = 5;

pub fn run(job: &Job) -> Result<Report> {
    let options = &job.plan.options;
    let corpus = Corpus::write(job)?;
    let mut trainer = Trainer { job, training: Training::new(job, &corpus), history: Vec::new() };
    job.progress.phase("warming up");
    trainer.training.run(options.gibps.unwrap_or(f64::INFINITY), TRIAL_SCALE / 2.0)?;
    let mut peak = None;
    let outcome = match (options.gibps, options.percent_of_peak) {
        (Some(demand), _) => trainer.measure(demand)?,
        (None, Some(percent)) => {
            let gibps = *peak.insert(trainer.peak()?.gibps());
            trainer.measure(gibps * percent / 100.0)?
        }
        (None, None) => trainer.peak()?,
    };

    let hosts = job.ranks * job.plan.hosts;
    let mut report = Report::new(job, format!("{hosts} hosts in lock step, {}", corpus.describe()));
    report.field("runs", trainer.history);
    if let Some(peak) = peak {
        report.line("peak", format!("{peak:.2} GiB/s")).field("peak_gib_per_second", peak);
    }
    summarise(job, outcome, &mut report);
    if options.gibps.is_none() {
        super::read::report_each_method(&corpus, job.plan.hosts * options.loaders as usize, &mut report)?;
    }
    Ok(report)
}

struct Trainer<'job> {
    job: &'job Job,
    training: Training<'job>,
    /// Every run, so that the failed ones are on record too.
    history: Vec<serde_json::Value>,
}

impl Trainer<'_> {
    fn peak(&mut self) -> Result<Outcome> {
        self.job.progress.phase("reading flat out");
        let mut demand = self.training.run(f64::INFINITY, TRIAL_SCALE)?.gibps();
        let mut search = Search::default();
        let mut demand = loop {
            let trial = self.attempt("trying", demand, TRIAL_SCALE)?;
            match search.next(demand, trial.accelerator_use()) {
                Next::Try(next) => demand = next,
                Next::Confirm(found) => break found,
            }
        };
        for _ in 1..MAX_CONFIRMATIONS {
            let outcome = self.measure(demand)?;
            if outcome.accelerator_use() >= MIN_USE {
                return Ok(outcome);
            }
            demand = lower_demand(demand, outcome.accelerator_use());
        }
        self.measure(demand)
    }

    fn measure(&mut self, demand: f64) -> Result<Outcome> {
        self.attempt("measuring", demand, 1.0)
    }

    fn attempt(&mut self, verb: &str, demand: f64, scale: f64) -> Result<Outcome> {
        self.job.progress.phase(format!("{verb} a demand of {demand:.2} GiB/s"));
        let outcome = self.training.run(demand, scale)?;
        let (gibps, percent) = (outcome.gibps(), 100.0 * outcome.accelerator_use());
        self.job
            .progress
            .note(&format!("  {gibps:.2} of {demand:.2} GiB/s: accelerators {percent:.1}% busy"));
        self.history.push(json!({
            "seconds": outcome.steps.elapsed.as_secs_f64(),
            "demand_gib_per_second": demand,
            "gib_per_second": gibps,
            "accelerator_use_percent": percent,
        }));
        Ok(outcome)
    }
}

fn summarise(job: &Job, outcome: Outcome, report: &mut Report) {
    let (gibps, percent) = (outcome.gibps(), 100.0 * outcome.accelerator_use());
    let sustained = outcome.accelerator_use() >= MIN_USE;
    let verdict = if sustained { "" } else { ", BELOW the 90% that counts" };
    report.line("rate", format!("{gibps:.2} GiB/s with accelerators {percent:.1}% busy{verdict}"));
    report
        .field("gib_per_second", gibps)
        .field("accelerator_use_percent", percent)
        .field("sustained", sustained);
    outcome.checkpoints.summarise(job.plan.checkpoint_bytes, report);
    if let Some(gibps) = outcome.gibps_while_saving {
        report.line("meanwhile", format!("reads went on at {gibps:.2} GiB/s"));
        report.field("gib_per_second_during_checkpoints", gibps);
    }
    let reads = Stats::sum(outcome.reads.iter().cloned());
    report.cost(&outcome.cost, reads.totals().bytes).operation("read", reads);
    if job.plan.methods.len() > 1 {
        for (method, reads) in job.plan.methods.iter().zip(outcome.reads) {
            report.operation(method.name(), reads);
        }
    }
    report.operation("step stall", outcome.steps).operation("append", outcome.appends);
}
