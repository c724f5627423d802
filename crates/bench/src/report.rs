//! A workload's result, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde_json::{Map, Value, json};

use crate::config::GIB;
use crate::job::Job;
use crate::stats::{Stats, gibps};

/// The throughput and latencies of one run, over all its ranks.
pub struct Report {
    title: String,
    lines: Vec<(&'static str, String)>,
    fields: Map<String, Value>,
    operations: Vec<(&'static str, Stats)>,
}

impl Report {
    pub(crate) fn new(job: &Job, shape: String) -> Self {
        let workload = format!("{:?}", job.plan.workload).to_lowercase();
        let mounts = job.ranks * job.directories.len();
        let title = format!("{workload}: {shape}, on {mounts} mount{}", if mounts == 1 { "" } else { "s" });
        let mut report = Self { title, lines: Vec::new(), fields: Map::new(), operations: Vec::new() };
        report.field("workload", workload).field("ranks", job.ranks).field("mounts", mounts);
        report.field("description", shape);
        report
    }

    /// Adds a line for people.
    pub(crate) fn line(&mut self, label: &'static str, text: String) -> &mut Self {
        self.lines.push((label, text));
        self
    }

    /// Adds a field for programs.
    pub(crate) fn field(&mut self, key: &str, value: impl Into<Value>) -> &mut Self {
        self.fields.insert(key.to_owned(), value.into());
        self
    }

    /// Adds a row to the table. The first one's figures also stand at the top of the JSON.
    pub(crate) fn operation(&mut self, name: &'static str, stats: Stats) -> &mut Self {
        self.operations.push((name, stats));
        self
    }

    pub(crate) fn cost(&mut self, cost: &Cost, bytes: u64) -> &mut Self {
        let per_gib = cost.cpu_seconds / (bytes as f64 / GIB as f64);
        self.field("started_unix_seconds", cost.started_unix_seconds).field("cpu_seconds_per_gib", per_gib);
        self.line("processor", format!("{per_gib:.2} CPU-s for each GiB, whole machine"))
    }

    pub fn json(&self) -> Value {
        let mut object = self.operations.first().map(|(_, stats)| summary(stats)).unwrap_or_default();
        object.extend(self.fields.clone());
        object.insert("operations".into(), operations_json(&self.operations));
        object.into()
    }

    pub fn text(&self, with_timeline: bool) -> String {
        let mut text = format!("{}\n\n", self.title);
        for (label, line) in &self.lines {
            let _ = writeln!(text, "  {label:<16}{line}");
        }
        let headings = ["count", "per second", "GiB/s", "p50 ms", "p99 ms", "p99.9 ms", "longest ms"];
        text += &row("", headings.map(String::from));
        for (name, stats) in &self.operations {
            let totals = stats.totals();
            let rates = [
                totals.operations.to_string(),
                format!("{:.1}", stats.per_second()),
                if totals.bytes == 0 { "-".into() } else { format!("{:.3}", stats.gibps()) },
            ];
            let waits =
                [50.0, 99.0, 99.9, 100.0].map(|percent| format!("{:.2}", ms(stats.percentile(percent))));
            text += &row(name, rates.into_iter().chain(waits));
        }
        for (name, stats) in self.operations.iter().filter(|_| with_timeline) {
            text += "\n";
            text += &row(name, ["second", "count", "GiB/s", "longest ms"].map(String::from));
            for (second, totals) in stats.timeline.iter().enumerate() {
                let (rate, longest) = (gibps(totals.bytes, Duration::from_secs(1)), ms(totals.longest));
                let counts = [second.to_string(), totals.operations.to_string()];
                text += &row("", counts.into_iter().chain([format!("{rate:.3}"), format!("{longest:.2}")]));
            }
        }
        text + "\n\n  Every byte read was verified."
    }
}

fn row(name: &str, cells: impl IntoIterator<Item = String>) -> String {
    cells.into_iter().fold(format!("\n  {name:<14}"), |row, cell| format!("{row}{cell:>12}"))
}

fn ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

/// The figures and the timeline of each kind of operation.
pub(crate) fn operations_json(operations: &[(&str, Stats)]) -> Value {
    let operations = operations.iter().map(|(name, stats)| {
        let mut operation = summary(stats);
        operation.insert("timeline".into(), timeline(stats));
        (name.replace(' ', "_"), Value::Object(operation))
    });
    Value::Object(operations.collect())
}

fn summary(stats: &Stats) -> Map<String, Value> {
    let totals = stats.totals();
    let fields = [
        ("count", json!(totals.operations)),
        ("bytes", json!(totals.bytes)),
        ("seconds", json!(stats.elapsed.as_secs_f64())),
        ("per_second", json!(stats.per_second())),
        ("gib_per_second", json!(stats.gibps())),
        ("p50_ms", json!(ms(stats.percentile(50.0)))),
        ("p99_ms", json!(ms(stats.percentile(99.0)))),
        ("p999_ms", json!(ms(stats.percentile(99.9)))),
        ("longest_ms", json!(ms(totals.longest))),
    ];
    fields.into_iter().map(|(key, value)| (key.to_owned(), value)).collect()
}

fn timeline(stats: &Stats) -> Value {
    let seconds = stats.timeline.iter();
    seconds
        .map(|second| json!({"count": second.operations, "bytes": second.bytes, "longest_ms": ms(second.longest)}))
        .collect()
}

/// When something ran, and how busy the ranks' machines were with it and with everything else.
#[derive(Default)]
pub struct Cost {
    pub started_unix_seconds: f64,
    pub cpu_seconds: f64,
    /// Received over IP, with headers.
    pub received_bytes: u64,
}

impl Cost {
    pub(crate) fn of<T>(job: &Job, work: impl FnOnce() -> Result<T>) -> Result<(T, Self)> {
        let started_unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let before = (busy_seconds(), received_bytes());
        let result = work()?;
        // Ranks that share a machine count it once.
        let machine = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let used = (busy_seconds() - before.0, received_bytes().saturating_sub(before.1));
        let machines = BTreeMap::from_iter(job.group.concatenate(vec![(machine, used)])?);
        let cpu_seconds = machines.values().map(|used| used.0).sum();
        let received_bytes = machines.values().map(|used| used.1).sum();
        Ok((result, Self { started_unix_seconds, cpu_seconds, received_bytes }))
    }

    /// Above 1 if the file system fetched bytes that nobody used, and below 1 if the host's caches served some.
    pub(crate) fn fetched_per_byte(&self, used_bytes: u64) -> f64 {
        self.received_bytes as f64 / used_bytes.max(1) as f64
    }
}

/// The bytes that this network namespace has received over IPv4 and IPv6 since it was made.
fn received_bytes() -> u64 {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let (ipv4, ipv6) = (read("/proc/net/netstat"), read("/proc/net/snmp6"));
    // One line names the counters, and the next has their values.
    let mut lines = ipv4.lines().filter(|line| line.starts_with("IpExt:")).map(str::split_whitespace);
    let ipv4 = lines.next().zip(lines.next()).into_iter().flat_map(|(names, values)| names.zip(values));
    let counters = ipv4.chain(ipv6.lines().filter_map(|line| line.split_once(char::is_whitespace)));
    let octets = counters.filter(|(name, _)| ["InOctets", "Ip6InOctets"].contains(name));
    octets.filter_map(|(_, value)| value.trim().parse::<u64>().ok()).sum()
}

/// The processor time that this machine has spent since it started.
pub fn busy_seconds() -> f64 {
    const USER_NICE_SYSTEM_IRQ_SOFTIRQ: [usize; 5] = [1, 2, 3, 6, 7];
    let statistics = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = |column: usize| statistics.split_whitespace().nth(column)?.parse::<f64>().ok();
    let busy: f64 = USER_NICE_SYSTEM_IRQ_SOFTIRQ.into_iter().filter_map(ticks).sum();
    busy / rustix::param::clock_ticks_per_second() as f64
}
