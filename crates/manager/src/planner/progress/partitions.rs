//! Detects partitions between two storage servers that both reach the manager.
//!
//! A replica reports its successor when that has answered nothing for over a second. The report counts only
//! while both ends are sending heartbeats, because lease expiry already handles a neighbour that is dead or
//! paused. It puts the path between the two under suspicion. If both servers reach the manager quickly,
//! nothing else explains the silence, and the verdict follows in a fraction of a second. A full link also
//! causes silences, so on a congested server only a trial decides.
//!
//! The end with more faulty paths leaves the shared chains. So a server that can reach no other, or that
//! reports all others, removes only itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::{Heartbeat, Note, PROBE_TIMEOUT, QUICK_HEARTBEAT};
use catena_types::{Moment, TargetId};

use super::{Part, Verdict};
use crate::planner::Planner;
use crate::planner::record::{Membership, ServerId};

/// A report must persist for this many times the extra delay of the slower end's heartbeats.
const DELAY_TOLERANCE_FACTOR: u32 = 100;
/// For so long after a path is readmitted, its connections may still be waiting to retransmit.
const RECENTLY_PARTITIONED: Duration = Duration::from_secs(64);

/// One server's repeated report that a neighbour does not answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct SilenceReport {
    first_at: Moment,
    last_at: Moment,
    /// The end to blame if nothing else tells them apart.
    suspect: ServerId,
}

impl Planner {
    pub(in crate::planner) fn record_silences(&mut self, reporter: ServerId, heartbeat: &Heartbeat) {
        let mut current = BTreeMap::new();
        for (report, note) in
            heartbeat.targets.iter().flat_map(|report| report.notes.iter().map(move |note| (report, note)))
        {
            let (Note::Silent(neighbour), Some(entry)) = (note.note, self.table.get(note.chain)) else {
                continue;
            };
            let chain = &entry.record;
            let is_serving = |target: TargetId| {
                chain
                    .members_and_joiner()
                    .any(|membership| membership.target == target && self.fleet.is_serving(membership))
            };
            if chain.version == note.version && is_serving(report.id) && is_serving(neighbour) {
                let reported = self.fleet.host(neighbour).record.id;
                // A joiner is no copy to rely on, so it is the cheaper end to lose.
                current.insert(reported, if chain.has_member(report.id) { reported } else { reporter });
            }
        }
        let silences = &mut self.suspects.silences;
        let own = (reporter, ServerId(0))..=(reporter, ServerId(u32::MAX));
        silences.extract_if(own, |(_, reported), _| !current.contains_key(reported)).for_each(drop);
        for (reported, suspect) in current.into_iter().filter(|&(reported, _)| reported != reporter) {
            let silence = SilenceReport { first_at: self.now, last_at: self.now, suspect };
            silences.entry((reporter, reported)).or_insert(silence).last_at = self.now;
        }
    }

    pub(in crate::planner) fn evaluate_silences(&mut self) {
        let (now, lease) = (self.now, self.settings.lease);
        self.suspects.silences.retain(|_, silence| now - silence.last_at < lease);
        let mut disputed = BTreeSet::new();
        for ((reporter, reported), silence) in self.suspects.silences.clone() {
            let Some(lasted) = self.time_both_up(reporter, reported, &silence) else { continue };
            let path = Part::path(reporter, reported);
            disputed.insert(path);
            // A server that is already blamed for another path gets no grace period.
            let is_already_blamed = self.suspects.blames(reporter) || self.suspects.blames(reported);
            let grace = if is_already_blamed { Duration::ZERO } else { lease / 7 };
            let is_proven = lasted >= grace + self.tolerance(reporter).max(self.tolerance(reported))
                && !self.is_congested(reporter)
                && !self.is_congested(reported);
            let mut suspect = std::mem::take(self.suspects.suspect(path, now));
            suspect.blamed_end.get_or_insert(silence.suspect);
            if is_proven
                && suspect.verdict.is_none()
                && !self.may_be_overloaded(path, &suspect, Verdict::Stalled)
            {
                suspect.finding = Some("no message gets through".into());
                self.pass_verdict(path, &mut suspect, Verdict::Stalled);
            }
            self.suspects.open.insert(path, suspect);
        }
        self.assign_blame(disputed);
    }

    fn tolerance(&self, server: ServerId) -> Duration {
        let excess = self.fleet.servers[&server].delay.saturating_sub(QUICK_HEARTBEAT);
        excess * DELAY_TOLERANCE_FACTOR
    }

    /// Whether the server's heartbeats are so late that its silence towards a neighbour proves nothing.
    pub(super) fn is_congested(&self, server: ServerId) -> bool {
        self.tolerance(server) > PROBE_TIMEOUT
    }

    /// For how long the report was repeated while both ends sent heartbeats without a gap.
    fn time_both_up(
        &self,
        reporter: ServerId,
        reported: ServerId,
        silence: &SilenceReport,
    ) -> Option<Duration> {
        let (reporter, reported) = (self.fleet.servers.get(&reporter)?, self.fleet.servers.get(&reported)?);
        let from = silence.first_at.max(reporter.steady_since).max(reported.steady_since);
        let until = silence.last_at.min(reported.heard_at);
        (until > from).then(|| until - from)
    }

    /// Chooses the end of each faulty path that must leave. `disputed` are the paths with a current report of
    /// silence.
    fn assign_blame(&mut self, mut disputed: BTreeSet<Part>) {
        let suspects = &mut self.suspects;
        disputed.extend(suspects.open.iter().filter(|(_, it)| it.verdict.is_some()).map(|(&part, _)| part));
        let mut fault_counts: BTreeMap<ServerId, (bool, u32)> = BTreeMap::new();
        for part in disputed {
            let Part::Path(low, high) = part else { continue };
            for end in [low, high] {
                let has_bad_link = suspects.open.get(&Part::Link(end)).is_some_and(|link| link.is_avoided);
                fault_counts.entry(end).or_insert((has_bad_link, 0)).1 += 1;
            }
        }
        suspects.blamed.clear();
        for (&part, path) in suspects.open.iter_mut().filter(|(_, it)| it.verdict.is_some()) {
            let Part::Path(low, high) = part else { continue };
            if fault_counts[&low] != fault_counts[&high] {
                path.blamed_end = Some(if fault_counts[&low] > fault_counts[&high] { low } else { high });
            }
            suspects.blamed.extend(path.blamed_end);
        }
    }

    /// One of these members that must leave because of a faulty path between it and another.
    pub(in crate::planner) fn partitioned_among(&self, members: &[Membership]) -> Option<Membership> {
        let server = |membership: &Membership| self.fleet.targets[&membership.target].record.server;
        let is_blamed = |membership: &&Membership| {
            members.iter().any(|other| {
                self.suspects.blamed_end(server(membership), server(other)) == Some(server(membership))
            })
        };
        members.iter().find(is_blamed).copied()
    }

    /// The servers to which this one has an excluded path.
    pub(in crate::planner) fn partitioned_from(&self, server: ServerId) -> impl Iterator<Item = ServerId> {
        self.fleet.servers.keys().copied().filter(move |&other| self.suspects.are_partitioned(server, other))
    }

    /// Whether the server is at either end of a faulty path, or was in the last minute.
    pub(in crate::planner) fn was_partitioned(&self, server: ServerId) -> bool {
        let is_end = |part: &Part| matches!(*part, Part::Path(low, high) if low == server || high == server);
        let is_recent = |(_, at): (u32, Moment)| self.now - at < RECENTLY_PARTITIONED;
        self.suspects.open.iter().any(|(part, path)| is_end(part) && path.verdict.is_some())
            || self
                .suspects
                .cleared
                .iter()
                .any(|(part, it)| is_end(part) && it.readmission.is_some_and(is_recent))
    }
}
