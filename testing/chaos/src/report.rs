//! Summarises the results of one or more rounds as text.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use crate::check::stalls::{self, Stats};
use crate::check::{self, Violation};
use crate::faults::FAILOVER;
use crate::history::{Call, History, NEVER, Reply, SECOND, Time, Timeline};
use crate::python::FIRST_PYTHON_HOST;
use crate::workloads::Workload;

/// Of each kind of violation, in each round.
const EXAMPLES: usize = 3;
/// The start and the end of three faults.
const NOTES_OF_AN_EPISODE: usize = 6;
const MAX_REPLY: usize = 300;

#[derive(Default, serde::Serialize)]
/// The totals of the rounds that have been checked so far.
pub struct Report {
    answered: BTreeMap<&'static str, usize>,
    excused_errors: usize,
    stalls: BTreeMap<String, Stats>,
    /// The longest wait that no limit applied to, and the faults that it overlapped.
    #[serde(skip)]
    longest_unjudged: (Time, Vec<String>),
    process_crashes: usize,
    upgrades: usize,
    rounds: usize,
    pub violations: usize,
}

impl Report {
    /// Judges a round, and returns its counterexamples: nothing if all is well.
    pub fn add(&mut self, history: &History, workloads: &[&'static Workload], ignore_stalls: bool) -> String {
        let mut mishaps = history.timeline.mishaps.clone();
        for workload in workloads {
            let calls = workload.calls_among(&history.calls);
            let answered = calls.iter().filter(|call| call.answered());
            *self.answered.entry(workload.name).or_default() += answered.clone().count();
            if !answered.clone().any(|call| history.is_audit(call)) {
                mishaps.push(format!("the workload '{}' was not audited", workload.name));
            }
        }
        let failed = history.calls.iter().filter(|call| !call.answered());
        self.excused_errors += failed.filter(|call| call.end < history.timeline.crash).count();
        let stalls = stalls::measure(history);
        let mut violations = check::answers(history, workloads.iter().copied());
        violations.extend(stalls.hung);
        violations.extend(stalls.too_long.into_iter().filter(|_| !ignore_stalls));
        mishaps.extend(stalls::refused_without_cause(history));
        mishaps.extend(stalls::named_late(history).filter(|_| !ignore_stalls));
        stalls.by_kind.into_iter().for_each(|(kind, stats)| self.stalls.entry(kind).or_default().add(stats));
        if let Some((wait, call)) =
            stalls.longest_unjudged.filter(|(wait, _)| *wait > self.longest_unjudged.0)
        {
            self.longest_unjudged = (wait, story(&[call], &history.timeline));
        }
        self.process_crashes += history.timeline.process_crashes.len();
        self.upgrades += history.timeline.upgrades;
        self.rounds += 1;
        self.violations += violations.len() + mishaps.len();
        let mishaps = mishaps.iter().map(|mishap| format!("VIOLATION: {mishap}\n"));
        mishaps.chain([counterexamples(&violations, &history.timeline)]).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "{:<36}{:>6}{:>15}{:>15}{:>8}{:>13}",
            "Fault", "Count", "Longest read", "Longest call", "Limit", "Named after"
        )?;
        for (kind, stats) in &self.stalls {
            let limit = stats.limit.map_or("-".into(), |limit| format!("{} s", limit / SECOND));
            let (read, call) = (seconds(stats.longest_read), seconds(stats.longest));
            let named = stats.named_after.map_or("-".into(), |after| format!("{:.1} s", seconds(after)));
            writeln!(out, "{kind:<36}{:>6}{read:>13.2} s{call:>13.2} s{limit:>8}{named:>13}", stats.faults)?;
        }
        if self.longest_unjudged.0 > FAILOVER {
            writeln!(out, "The longest call with no limit:\n{}", self.longest_unjudged.1.join("\n"))?;
        }
        let each: Vec<_> = self.answered.iter().map(|(name, count)| format!("{name} {count}")).collect();
        writeln!(out, "Calls checked: {} ({})", self.answered.values().sum::<usize>(), each.join(", "))?;
        writeln!(
            out,
            "Calls that failed: {} (allowed only on a host that was hit or crashed, or in a deleted snapshot)",
            self.excused_errors
        )?;
        let faults: usize = self.stalls.values().map(|stats| stats.faults).sum();
        writeln!(out, "Faults: {faults}; crashes of everything: {}", self.rounds)?;
        writeln!(
            out,
            "Crashes of a serving process: {}; upgrades of a mount: {}",
            self.process_crashes, self.upgrades
        )?;
        write!(out, "Violations: {}", self.violations)
    }
}

fn counterexamples(violations: &[Violation], timeline: &Timeline) -> String {
    let mut kinds: BTreeMap<&str, Vec<&Violation>> = BTreeMap::new();
    violations.iter().for_each(|violation| kinds.entry(violation.what).or_default().push(violation));
    let mut text = String::new();
    for (what, all) in kinds {
        for (index, violation) in all.iter().enumerate().take(EXAMPLES) {
            let _ = writeln!(text, "VIOLATION: {what} ({} of {})", index + 1, all.len());
            text.extend(story(&violation.calls, timeline).into_iter().map(|line| line + "\n"));
        }
    }
    text
}

/// The calls, among the last few things that were done to the cluster before the last of them ended.
fn story(calls: &[Call], timeline: &Timeline) -> Vec<String> {
    let since = |time: Time| seconds(time.saturating_sub(timeline.origin()));
    let end = calls.iter().map(|call| call.end).max().unwrap_or(NEVER);
    let notes = timeline.notes.iter().filter(|(time, _)| *time < end).rev().take(NOTES_OF_AN_EPISODE);
    let mut lines: Vec<_> = notes.map(|(time, note)| (*time, format!("-- {note}"))).collect();
    for call in calls {
        let end = if call.end == NEVER { "never".into() } else { format!("{:.6}", since(call.end)) };
        let (id, host, path, request) = (call.id, host_name(call.host), &call.path, &call.request);
        lines.push((
            call.start,
            format!("to {end}  #{id} {host} {path} {request:?} -> {}", describe(&call.reply)),
        ));
    }
    lines.sort();
    lines.into_iter().map(|(time, line)| format!("  {:11.6} {line}", since(time))).collect()
}

fn host_name(host: u16) -> String {
    host.checked_sub(FIRST_PYTHON_HOST)
        .map_or_else(|| format!("mount-{host}"), |mount| format!("python-{mount}"))
}

fn describe(reply: &Reply) -> String {
    let text = match reply {
        Reply::Failed(errno) => std::io::Error::from_raw_os_error(*errno).to_string(),
        Reply::Records(records, rest) => {
            format!("{} records, the last {:?}, then {rest:?}", records.len(), records.last())
        }
        _ => format!("{reply:?}"),
    };
    text.chars().take(MAX_REPLY).collect()
}

pub fn seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}
