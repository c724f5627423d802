//! Prints the figures as they are measured, and checks them against the promises.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use catena_lab::Node;
use serde_json::{Value, json};

use crate::hosts::Stats;
use crate::usage::ResourceUsage;

const MAX_STALL: Duration = Duration::from_secs(3);
const MIB: f64 = (1 << 20) as f64;

const HEADINGS: [(&str, &str); 10] = [
    ("", "seconds"),
    ("", "reads"),
    ("", "writes"),
    ("longest", "read ms"),
    ("longest", "write ms"),
    ("machine", "cores"),
    ("manager", "cores"),
    ("manager", "MiB sent"),
    ("chains", "a client"),
    ("healthy", "evicted"),
];

/// The measurements of one phase of the run.
pub struct Phase {
    pub name: &'static str,
    pub took: Duration,
    pub stats: Stats,
    /// By the manager that leads at the end, to clients and servers alike.
    pub sent_bytes: u64,
    pub manager_time: Duration,
    pub machine_seconds: f64,
    pub healthy_evicted: Vec<Node>,
}

impl Phase {
    pub fn print_heading(printer: Printer) -> Result<()> {
        printer.remark(row("", HEADINGS.map(|(above, _)| above.into())))?;
        printer.remark(row("phase", HEADINGS.map(|(_, below)| below.into())))
    }

    pub fn print(&self, printer: Printer) -> Result<()> {
        let (stats, seconds) = (self.stats, self.took.as_secs_f64());
        let cells = [
            format!("{seconds:.1}"),
            stats.reads.to_string(),
            stats.writes.to_string(),
            stats.longest_read.as_millis().to_string(),
            stats.longest_write.as_millis().to_string(),
            format!("{:.1}", self.machine_seconds / seconds),
            format!("{:.2}", self.manager_time.as_secs_f64() / seconds),
            format!("{:.1}", self.sent_bytes as f64 / MIB),
            stats.most_chains.to_string(),
            self.healthy_evicted.len().to_string(),
        ];
        let figures = HEADINGS.iter().zip(&cells).map(|((above, below), cell)| {
            let key = format!("{above} {below}").trim().replace(' ', "_").to_lowercase();
            (key, cell.parse().unwrap_or(Value::Null))
        });
        let facts = figures.chain([("phase".into(), self.name.into())]).collect();
        printer.report(facts, row(self.name, cells))
    }

    /// The promises about time that it broke.
    pub fn complaints(&self) -> Vec<String> {
        let (name, stall) = (self.name, self.stats.longest_read.max(self.stats.longest_write));
        let stalled = (stall > MAX_STALL).then(|| format!("{name}: a call stalled for {stall:.1?}"));
        let evicted = &self.healthy_evicted;
        let evicted = (!evicted.is_empty()).then(|| format!("{name}: {evicted:?} left chains while healthy"));
        stalled.into_iter().chain(evicted).collect()
    }
}

/// `count` is how many nodes the measurement covers.
pub fn print_cost(printer: Printer, name: &str, usage: ResourceUsage, count: usize) -> Result<()> {
    let each = |total: u64| total as f64 / count as f64;
    let [memory_bytes, connections, threads] =
        [usage.memory_bytes, usage.connections, usage.threads].map(each);
    let facts = json!({ "cost_of": name, "memory_bytes": memory_bytes, "connections": connections, "threads": threads });
    printer.report(
        facts,
        format!(
            "{name:12}{:9.1} MiB{:8.0} connections{:6.0} threads",
            memory_bytes / MIB,
            connections,
            threads,
        ),
    )
}

fn row(name: &str, cells: [String; HEADINGS.len()]) -> String {
    cells.iter().fold(format!("{name:12}"), |row, cell| format!("{row}{cell:>9}"))
}

#[derive(Clone, Copy)]
/// Prints figures as text or as JSON.
pub struct Printer {
    pub json: bool,
}

impl Printer {
    pub fn report(self, facts: Value, text: String) -> Result<()> {
        Ok(writeln!(std::io::stdout(), "{}", if self.json { facts.to_string() } else { text })?)
    }

    /// For people only.
    pub fn remark(self, text: String) -> Result<()> {
        if self.json { Ok(()) } else { self.report(Value::Null, text) }
    }
}
