//! The workloads. Each runs the same code on every rank, so all ranks reach their barriers in the same order.

mod append;
mod checkpoint;
mod hot;
mod metadata;
mod phases;
mod read;
mod train;

use crate::config::Workload;
use crate::job::Job;
use crate::report::Report;

pub fn run(job: &Job) -> anyhow::Result<Report> {
    match job.plan.workload {
        Workload::Train => train::run(job),
        Workload::Read => read::run(job),
        Workload::Checkpoint => checkpoint::run(job),
        Workload::Hot => hot::run(job),
        Workload::Append => append::run(job),
        Workload::Metadata => metadata::run(job),
        Workload::Phases => phases::run(job),
    }
}
