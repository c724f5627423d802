//! Two servers that both reach the manager, but not each other.
//!
//! A replica complains when its successor has answered nothing for over a second. The complaint counts only while both
//! ends are sending heartbeats: a neighbour that is dead or paused is a matter for its lease. It puts the path between
//! them under suspicion. If both servers reach the manager quickly, nothing else explains the silence, and the verdict
//! follows in a fraction of a second. A full link also makes silences, so there only a trial decides.
//!
//! The end that leaves is the one at odds with more servers, so a server that is deaf to all, or accuses all, removes
//! only itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::{Heartbeat, Note, PROBE_TIMEOUT, QUICK_HEARTBEAT};
use catena_types::{Moment, TargetId};

use super::{Part, Verdict};
use crate::planner::Planner;
use crate::planner::record::{Membership, ServerId};

/// A complaint must last this many times as long as the slower end's heartbeats are late.
const EXCESSES_FORGIVEN: u32 = 100;
/// For so long after a path is readmitted, its connections may still be waiting to retransmit.
const RECENTLY_PARTITIONED: Duration = Duration::from_secs(64);

#[derive(Clone, Copy, Debug)]
pub(super) struct Complaint {
    first_at: Moment,
    last_at: Moment,
    /// The end to blame if nothing else tells them apart.
    suspect: ServerId,
}

impl Planner {
    pub(in crate::planner) fn hear_complaints(&mut self, reporter: ServerId, heartbeat: &Heartbeat) {
        let mut standing = BTreeMap::new();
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
                standing.insert(reported, if chain.has_member(report.id) { reported } else { reporter });
            }
        }
        let complaints = &mut self.suspects.complaints;
        let own = (reporter, ServerId(0))..=(reporter, ServerId(u32::MAX));
        complaints.extract_if(own, |(_, reported), _| !standing.contains_key(reported)).for_each(drop);
        for (reported, suspect) in standing.into_iter().filter(|&(reported, _)| reported != reporter) {
            let complaint = Complaint { first_at: self.now, last_at: self.now, suspect };
            complaints.entry((reporter, reported)).or_insert(complaint).last_at = self.now;
        }
    }

    pub(in crate::planner) fn weigh_complaints(&mut self) {
        let (now, lease) = (self.now, self.settings.lease);
        self.suspects.complaints.retain(|_, complaint| now - complaint.last_at < lease);
        let mut disputed = BTreeSet::new();
        for ((reporter, reported), complaint) in self.suspects.complaints.clone() {
            let Some(lasted) = self.time_both_up(reporter, reported, &complaint) else { continue };
            let path = Part::path(reporter, reported);
            disputed.insert(path);
            // One who is already at odds with another gets no benefit of the doubt.
            let is_at_odds = self.suspects.blames(reporter) || self.suspects.blames(reported);
            let benefit = if is_at_odds { Duration::ZERO } else { lease / 7 };
            let is_proven = lasted >= benefit + self.tolerance(reporter).max(self.tolerance(reported))
                && !self.is_congested(reporter)
                && !self.is_congested(reported);
            let mut suspect = std::mem::take(self.suspects.suspect(path, now));
            suspect.culprit.get_or_insert(complaint.suspect);
            if is_proven && suspect.verdict.is_none() {
                suspect.finding = Some("no message gets through".into());
                self.pass_verdict(path, &mut suspect, Verdict::Stalled);
            }
            self.suspects.open.insert(path, suspect);
        }
        self.assign_blame(disputed);
    }

    fn tolerance(&self, server: ServerId) -> Duration {
        let excess = self.fleet.servers[&server].delay.saturating_sub(QUICK_HEARTBEAT);
        excess * EXCESSES_FORGIVEN
    }

    /// Its heartbeats are so late that silence proves nothing.
    pub(super) fn is_congested(&self, server: ServerId) -> bool {
        self.tolerance(server) > PROBE_TIMEOUT
    }

    /// For how long the complaint was repeated while both ends sent heartbeats without a gap.
    fn time_both_up(
        &self,
        reporter: ServerId,
        reported: ServerId,
        complaint: &Complaint,
    ) -> Option<Duration> {
        let (reporter, reported) = (self.fleet.servers.get(&reporter)?, self.fleet.servers.get(&reported)?);
        let from = complaint.first_at.max(reporter.steady_since).max(reported.steady_since);
        let until = complaint.last_at.min(reported.heard_at);
        (until > from).then(|| until - from)
    }

    /// `disputed` are the paths with a standing complaint.
    fn assign_blame(&mut self, mut disputed: BTreeSet<Part>) {
        let suspects = &mut self.suspects;
        disputed.extend(suspects.open.iter().filter(|(_, it)| it.verdict.is_some()).map(|(&part, _)| part));
        let mut quarrels: BTreeMap<ServerId, (bool, u32)> = BTreeMap::new();
        for part in disputed {
            let Part::Path(low, high) = part else { continue };
            for end in [low, high] {
                let has_bad_link = suspects.open.get(&Part::Link(end)).is_some_and(|link| link.is_avoided);
                quarrels.entry(end).or_insert((has_bad_link, 0)).1 += 1;
            }
        }
        suspects.blamed.clear();
        for (&part, path) in suspects.open.iter_mut().filter(|(_, it)| it.verdict.is_some()) {
            let Part::Path(low, high) = part else { continue };
            if quarrels[&low] != quarrels[&high] {
                path.culprit = Some(if quarrels[&low] > quarrels[&high] { low } else { high });
            }
            suspects.blamed.extend(path.culprit);
        }
    }

    /// One of these members that must leave because of a faulty path between it and another.
    pub(in crate::planner) fn partitioned_among(&self, members: &[Membership]) -> Option<Membership> {
        let server = |membership: &Membership| self.fleet.targets[&membership.target].record.server;
        let is_culprit = |membership: &&Membership| {
            members.iter().any(|other| {
                self.suspects.culprit(server(membership), server(other)) == Some(server(membership))
            })
        };
        members.iter().find(is_culprit).copied()
    }

    /// The servers that this one is kept apart from.
    pub(in crate::planner) fn opponents(&self, server: ServerId) -> impl Iterator<Item = ServerId> {
        self.fleet.servers.keys().copied().filter(move |&other| self.suspects.separate(server, other))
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
