//! How long calls waited, for each kind of fault. A host's own time as a victim does not count.

use std::collections::BTreeMap;

use super::Violation;
use crate::faults::NAMING;
use crate::history::{Call, History, Request, SECOND, Time};

/// Whatever the faults, they are over well within this. A call that takes longer is taken to hang.
pub const HANG: Time = 90 * SECOND;
/// A call that makes `catena remount` give up must have been held up this shortly before.
const QUIESCING: Time = 10 * SECOND;
/// Longer than the upgrade itself may hold up a call meanwhile, which is 0.6 s at a time.
const HELD_UP: Time = 3 * SECOND;

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
/// The longest waits during one kind of fault.
pub struct Stats {
    pub faults: usize,
    #[serde(rename = "longest_read_ns")]
    pub longest_read: Time,
    #[serde(rename = "longest_ns")]
    pub longest: Time,
    #[serde(rename = "limit_ns")]
    pub limit: Option<Time>,
    /// The longest that the status took to name a partial failure.
    #[serde(rename = "named_after_ns")]
    pub named_after: Option<Time>,
}

#[derive(Default)]
/// One round's waits, and the calls that waited too long.
pub struct Stalls {
    pub by_kind: BTreeMap<String, Stats>,
    /// The worst call of each episode that passed its limit.
    pub too_long: Vec<Violation>,
    pub hung: Vec<Violation>,
    /// The longest wait in the episodes that have no limit, and its call.
    pub longest_unjudged: Option<(Time, Call)>,
}

impl Stats {
    pub fn add(&mut self, other: Stats) {
        *self = Self {
            faults: self.faults + other.faults,
            longest_read: self.longest_read.max(other.longest_read),
            longest: self.longest.max(other.longest),
            limit: other.limit,
            named_after: self.named_after.max(other.named_after),
        };
    }
}

pub fn measure(history: &History) -> Stalls {
    let timeline = &history.timeline;
    let mut stalls = Stalls::default();
    let mut waits = Vec::new();
    for call in history.calls.iter().filter(|call| !history.is_audit(call)) {
        let end = call.end.min(timeline.crash);
        let hits = timeline.hits_during(call.host, call.start, end).filter(|hit| hit.from < timeline.crash);
        let start = hits.map(|hit| hit.until).fold(call.start, Time::max);
        if end.saturating_sub(start) > HANG {
            stalls.hung.push(Violation::new("a call hung", [call]));
        }
        // Waiting for a lock is what the caller asked for.
        if !matches!(call.request, Request::Lock { wait: true, .. }) {
            waits.push((start, end, call));
        }
    }
    let ends = timeline.episodes.iter().skip(1).map(|next| next.start).chain([timeline.crash]);
    for (episode, over) in timeline.episodes.iter().zip(ends) {
        let within = waits
            .iter()
            .map(|&(start, end, call)| (end.min(over).saturating_sub(start.max(episode.start)), call));
        let longest_read = within.clone().filter(|(_, call)| reads(call)).map(|(wait, _)| wait).max();
        let Some((longest, worst)) = within.max_by_key(|(wait, _)| *wait) else { continue };
        let (faults, limit) = (episode.faults, episode.stall_limit);
        let stats = Stats {
            faults,
            longest_read: longest_read.unwrap_or(0),
            longest,
            limit,
            named_after: episode.named_after,
        };
        stalls.by_kind.entry(episode.kind.clone()).or_default().add(stats);
        if limit.is_none() && stalls.longest_unjudged.as_ref().is_none_or(|(wait, _)| longest > *wait) {
            stalls.longest_unjudged = Some((longest, worst.clone()));
        }
        if limit.is_some_and(|limit| longest > limit) {
            stalls.too_long.push(Violation::new("a call stalled for longer than is promised", [worst]));
        }
    }
    stalls
}

/// A sentence for each partial failure that the status named later than is promised.
pub fn named_late(history: &History) -> impl Iterator<Item = String> {
    history.timeline.episodes.iter().filter_map(|episode| {
        let late = episode.named_after.filter(|&after| after > NAMING)?;
        Some(format!("the status named '{}' only after {:.1} s", episode.kind, crate::report::seconds(late)))
    })
}

/// A sentence for each refused upgrade during which the history shows no call that was held up on that mount. Reads and
/// waits for locks do not count, because an upgrade must not wait for them.
pub fn refused_without_cause(history: &History) -> impl Iterator<Item = String> {
    history.timeline.refused_upgrades.iter().filter_map(|(host, attempt)| {
        let from = attempt.start.max(attempt.end.saturating_sub(QUIESCING));
        let is_held_up = |call: &Call| {
            let is_awaited = !reads(call) && !matches!(call.request, Request::Lock { wait: true, .. });
            let overlap = call.end.min(attempt.end).saturating_sub(call.start.max(from));
            call.host == *host && is_awaited && overlap >= HELD_UP
        };
        let at = crate::report::seconds(attempt.end.saturating_sub(history.timeline.origin()));
        let has_cause = history.calls.iter().any(is_held_up);
        (!has_cause).then(|| {
            format!("at {at:.1} s mount-{host} refused an upgrade, but none of its calls was held up")
        })
    })
}

fn reads(call: &Call) -> bool {
    matches!(call.request, Request::Read { .. } | Request::Compare { .. } | Request::Scan { .. })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;
    use crate::history::{Episode, Hit, NEVER, Reply};

    fn stalls(end: Time, victim: u16) -> Stalls {
        let mut sketch = Sketch::default();
        sketch.call(0, "file", Request::Stat, Reply::Done).end = end;
        let mut history = sketch.history();
        let episode = Episode {
            start: 0,
            kind: "kill".into(),
            faults: 1,
            stall_limit: Some(3 * SECOND),
            named_after: None,
        };
        history.timeline.episodes.push(episode);
        history.timeline.hits.push(Hit {
            host: victim,
            from: 0,
            until: 9 * SECOND,
            killed: false,
            is_silence: true,
        });
        history.timeline.crash = 2 * HANG;
        measure(&history)
    }

    #[test]
    fn a_long_call_is_a_violation_unless_its_own_mount_was_the_victim() {
        assert!(stalls(2 * SECOND, 1).too_long.is_empty());
        assert_eq!(stalls(4 * SECOND, 1).too_long.len(), 1);
        assert!(stalls(4 * SECOND, 0).too_long.is_empty());
        assert!(stalls(4 * SECOND, 1).by_kind["kill"].longest > 3 * SECOND);
    }

    #[test]
    fn a_partial_failure_must_be_named_within_ten_seconds() {
        let mut history = Sketch::default().history();
        for named_after in [None, Some(9 * SECOND), Some(11 * SECOND)] {
            let episode =
                Episode { start: 0, kind: "strand".into(), faults: 1, stall_limit: None, named_after };
            history.timeline.episodes.push(episode);
        }
        assert_eq!(Vec::from_iter(named_late(&history)), ["the status named 'strand' only after 11.0 s"]);
    }

    #[test]
    fn an_upgrade_may_be_refused_only_for_a_call_that_was_held_up_on_its_mount() {
        let is_accepted = |host, request, seconds: std::ops::Range<Time>| {
            let mut sketch = Sketch::default();
            let call = sketch.call(host, "file", request, Reply::Done);
            (call.start, call.end) = (seconds.start * SECOND, seconds.end * SECOND);
            let mut history = sketch.history();
            history.timeline.refused_upgrades.push((2, 5 * SECOND..20 * SECOND));
            refused_without_cause(&history).next().is_none()
        };
        assert!(is_accepted(2, Request::Stat, 9..21));
        assert!(!is_accepted(3, Request::Stat, 9..21));
        assert!(!is_accepted(2, Request::Stat, 12..13));
        assert!(!is_accepted(2, Request::Stat, 1..11));
        assert!(!is_accepted(2, Request::Read { offset: 0, length: 8 }, 9..21));
        assert!(!is_accepted(2, Request::Lock { shared: false, wait: true }, 9..21));
    }

    #[test]
    fn a_call_that_never_returns_hangs_even_on_a_victim() {
        assert!(stalls(4 * SECOND, 0).hung.is_empty());
        assert_eq!(stalls(NEVER, 0).hung.len(), 1);
    }
}
