//! `catena bench`: workloads that measure a file system through POSIX calls alone.
//!
//! Every byte written is a function of the run, the file and the position (`pattern`), so every byte
//! read is checked, and a wrong one ends the run with an error. A run is a `job` of one or more ranks,
//! one on each machine; each rank spreads its threads over the mounts that it was given.

mod config;
mod corpus;
mod group;
mod job;
mod pattern;
mod progress;
mod report;
mod sampler;
mod stats;
mod workload;

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};

pub use config::{Config, bytes as parse_bytes};
pub use pattern::Pattern;
pub use progress::Observer;
pub use report::{Report, busy_seconds};

/// Runs the workload and prints its result. The first SIGINT or SIGTERM cleans up; a second does not wait.
pub fn run(config: Config) -> anyhow::Result<()> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let report = measure(&config, interrupted, None)?;
    let text = if config.json { report.json().to_string() } else { report.text(config.timeline) };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

/// Runs the workload, unless `stop` is set first. Every rank gets the report of the whole job.
pub fn measure(config: &Config, stop: Arc<AtomicBool>, observer: Option<Observer>) -> anyhow::Result<Report> {
    let job = job::Job::start(config, stop, observer)?;
    let report = workload::run(&job)?;
    job.finish()?;
    Ok(report)
}
