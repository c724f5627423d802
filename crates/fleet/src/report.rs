//! The figures, printed as they come, and the verdict on them.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use catena_lab::Node;

use crate::census::Census;
use crate::hosts::Tally;

const LONGEST_STALL: Duration = Duration::from_secs(3);
const MIB: f64 = (1 << 20) as f64;

pub struct Phase {
    pub name: &'static str,
    pub took: Duration,
    pub tally: Tally,
    /// By the manager that leads at the end, to clients and servers alike.
    pub sent_bytes: u64,
    pub manager_time: Duration,
    pub healthy_evicted: Vec<Node>,
}

impl Phase {
    pub fn print_heading() -> Result<()> {
        say(format!(
            "{:14}{:>8}{:>9}{:>8}{:>10}{:>10}{:>9}{:>9}{:>10}{:>9}",
            "", "", "", "", "longest", "longest", "manager", "manager", "chains to", "healthy"
        ))?;
        say(format!(
            "{:14}{:>8}{:>9}{:>8}{:>10}{:>10}{:>9}{:>9}{:>10}{:>9}",
            "phase",
            "seconds",
            "reads",
            "writes",
            "read, ms",
            "write, ms",
            "cores",
            "MiB sent",
            "a client",
            "evicted"
        ))
    }

    pub fn print(&self) -> Result<()> {
        let Self { name, took, tally, .. } = self;
        say(format!(
            "{name:14}{:8.1}{:9}{:8}{:10}{:10}{:9.2}{:9.1}{:10}{:9}",
            took.as_secs_f64(),
            tally.reads,
            tally.writes,
            tally.longest_read.as_millis(),
            tally.longest_write.as_millis(),
            self.manager_time.div_duration_f64(*took),
            self.sent_bytes as f64 / MIB,
            tally.most_chains,
            self.healthy_evicted.len(),
        ))
    }

    /// The promises about time that it broke.
    pub fn complaints(&self) -> Vec<String> {
        let (name, stall) = (self.name, self.tally.longest_read.max(self.tally.longest_write));
        let stalled = (stall > LONGEST_STALL).then(|| format!("{name}: a call stalled for {stall:.1?}"));
        let evicted = &self.healthy_evicted;
        let evicted = (!evicted.is_empty()).then(|| format!("{name}: {evicted:?} left chains while healthy"));
        stalled.into_iter().chain(evicted).collect()
    }
}

/// `count` is how many nodes the census covers.
pub fn print_cost(name: &str, census: Census, count: usize) -> Result<()> {
    let each = |total: u64| total as f64 / count as f64;
    say(format!(
        "{name:14}{:8.1} MiB{:8.0} connections{:6.0} threads",
        each(census.memory_bytes) / MIB,
        each(census.connections),
        each(census.threads),
    ))
}

pub fn say(line: impl std::fmt::Display) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{line}")?)
}
