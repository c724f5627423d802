//! Readers that draw samples independently, flat out or at a set rate.

use std::time::Duration;

use anyhow::Result;

use crate::config::{GIB, Method};
use crate::corpus::Corpus;
use crate::job::Job;
use crate::report::{Cost, Report};
use crate::sampler::Sampler;
use crate::stats::Stats;

pub fn run(job: &Job) -> Result<Report> {
    let (corpus, plan) = (Corpus::write(job)?, &job.plan);
    job.progress.phase("warming up");
    read(&corpus, &plan.methods, plan.readers, (plan.duration / 5).min(Duration::from_secs(5)))?;
    job.progress.phase("measuring");
    let (reads, cost) = Cost::of(job, || read(&corpus, &plan.methods, plan.readers, plan.duration))?;

    let mut report = Report::new(job, format!("{} readers, {}", job.ranks * plan.readers, corpus.describe()));
    let bytes = reads.totals().bytes;
    report.line("rate", format!("{:.2} GiB/s", reads.gibps())).cost(&cost, bytes);
    let fetched = cost.fetched_per_byte(bytes);
    report.line("fetched", format!("{fetched:.2} bytes for each byte used, whole machine"));
    report.field("fetched_per_byte", fetched).operation("read", reads);
    report_each_method(&corpus, plan.readers, &mut report)?;
    Ok(report)
}

/// For a mixed run, measures each of its methods alone. Nothing else of the job is running then, so the bytes that
/// the machine receives are those that the method made the file system fetch.
pub fn report_each_method(corpus: &Corpus, readers: usize, report: &mut Report) -> Result<()> {
    let (job, plan) = (corpus.job, &corpus.job.plan);
    if plan.methods.len() == 1 {
        return Ok(());
    }
    let mut figures = serde_json::Map::new();
    for &method in &plan.methods {
        job.progress.phase(format!("one kind of read alone: {}", method.name()));
        let (reads, cost) = Cost::of(job, || read(corpus, &[method], readers, plan.duration / 5))?;
        let (gibps, fetched) = (reads.gibps(), cost.fetched_per_byte(reads.totals().bytes));
        report.line(
            method.name(),
            format!("{gibps:.2} GiB/s alone, fetching {fetched:.2} bytes for each used"),
        );
        let figure = serde_json::json!({"gib_per_second": gibps, "fetched_per_byte": fetched});
        figures.insert(method.name().replace(' ', "_"), figure);
    }
    report.field("alone", figures);
    Ok(())
}

fn read(corpus: &Corpus, methods: &[Method], readers: usize, duration: Duration) -> Result<Stats> {
    let job = corpus.job;
    job.measure(&job.group, readers, |worker, meter| {
        let mut sampler = Sampler::new(corpus, worker.mount, methods);
        let (mut due, deadline) = (meter.start, meter.start + duration);
        while job.before(deadline)? {
            let bytes = sampler.read(meter)?;
            if let Some(gibps) = job.plan.options.gibps {
                due += Duration::from_secs_f64((bytes * worker.of) as f64 / (gibps * GIB as f64));
                job.sleep_until(due.min(deadline))?;
            }
        }
        Ok(())
    })
}
