//! Readers that draw samples independently, flat out or at a set rate.

use std::time::Duration;

use anyhow::Result;

use crate::config::GIB;
use crate::corpus::Corpus;
use crate::job::Job;
use crate::report::{Cost, Report};
use crate::tally::Tally;

pub fn run(job: &Job) -> Result<Report> {
    let corpus = Corpus::write(job)?;
    job.progress.phase("warming up");
    read(job, &corpus, (job.plan.duration / 5).min(Duration::from_secs(5)))?;
    job.progress.phase("measuring");
    let (reads, cost) = Cost::of(job, || read(job, &corpus, job.plan.duration))?;

    let mut report =
        Report::new(job, format!("{} readers, {}", job.ranks * job.plan.readers, corpus.describe()));
    report.line("rate", format!("{:.2} GiB/s", reads.gibps())).cost(&cost, reads.totals().bytes);
    report.operation("read", reads);
    Ok(report)
}

fn read(job: &Job, corpus: &Corpus, duration: Duration) -> Result<Tally> {
    job.measure(&job.group, job.plan.readers, |worker, meter| {
        let mut sampler = corpus.sampler(worker.mount);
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
