//! Two servers that both reach the manager, but not each other.
//!
//! A complaint counts only if it lasts while both ends are sending heartbeats: a neighbour that is dead or
//! paused is a matter for its lease. The two are then kept apart in every chain, for three times as long each
//! time that it happens again. The end that leaves is the one at odds with more servers, so a server that is
//! deaf to all, or accuses all, removes only itself.
//!
//! A link that is merely full also makes silences, so a complaint must last longer if either end is slow to
//! reach the manager.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::{Heartbeat, Note, QUICK_HEARTBEAT};
use catena_types::{Moment, TargetId};

use super::Planner;
use super::record::{Seat, ServerId};

const FIRST_SEPARATION: Duration = Duration::from_secs(4);
const LONGEST_SEPARATION: Duration = Duration::from_secs(64);
/// A first message to a neighbour and its answer take two handshakes, which a link that drops packets may
/// make begin again several times.
const EXCESSES_FORGIVEN: u32 = 100;
const MOST_FORGIVEN: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Default)]
pub(super) struct Cuts {
    /// By accuser and accused.
    complaints: BTreeMap<(ServerId, ServerId), Complaint>,
    /// By the lower and the higher of the two servers.
    cuts: BTreeMap<(ServerId, ServerId), Cut>,
    blamed: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug)]
struct Complaint {
    first_at: Moment,
    last_at: Moment,
    /// The end to blame if nothing else tells them apart.
    suspect: ServerId,
}

#[derive(Clone, Copy, Debug)]
struct Cut {
    culprit: ServerId,
    separation: Duration,
    until: Moment,
    is_active: bool,
}

fn pair(one: ServerId, other: ServerId) -> (ServerId, ServerId) {
    (one.min(other), one.max(other))
}

impl Cuts {
    pub fn separate(&self, one: ServerId, other: ServerId) -> bool {
        self.culprit(one, other).is_some()
    }

    pub fn blames(&self, server: ServerId) -> bool {
        self.blamed.contains(&server)
    }

    /// Whether the server was at either end of a cut in the last minute.
    pub fn remembers(&self, server: ServerId) -> bool {
        self.cuts.keys().any(|&(low, high)| low == server || high == server)
    }

    /// The servers that this one is kept apart from.
    pub fn opponents(&self, server: ServerId) -> impl Iterator<Item = ServerId> {
        self.active()
            .filter_map(move |(low, high)| {
                [(low, high), (high, low)].into_iter().find(|ends| ends.0 == server)
            })
            .map(|(_, other)| other)
    }

    fn culprit(&self, one: ServerId, other: ServerId) -> Option<ServerId> {
        self.cuts.get(&pair(one, other)).filter(|cut| cut.is_active).map(|cut| cut.culprit)
    }

    fn active(&self) -> impl Iterator<Item = (ServerId, ServerId)> {
        self.cuts.iter().filter(|(_, cut)| cut.is_active).map(|(&ends, _)| ends)
    }

    fn open(&mut self, ends: (ServerId, ServerId), suspect: ServerId, now: Moment) {
        let (culprit, separation) = match self.cuts.get(&ends) {
            Some(earlier) => (earlier.culprit, LONGEST_SEPARATION.min(earlier.separation * 3)),
            None => (suspect, FIRST_SEPARATION),
        };
        self.cuts.insert(ends, Cut { culprit, separation, until: now + separation, is_active: true });
    }

    /// `looming` are the pairs with a complaint that has not yet lasted long enough to count.
    fn assign_blame(&mut self, looming: &BTreeSet<(ServerId, ServerId)>) {
        let mut quarrels: BTreeMap<ServerId, u32> = BTreeMap::new();
        for (low, high) in self.active().chain(looming.iter().copied()) {
            *quarrels.entry(low).or_default() += 1;
            *quarrels.entry(high).or_default() += 1;
        }
        self.blamed.clear();
        for (&(low, high), cut) in self.cuts.iter_mut().filter(|(_, cut)| cut.is_active) {
            if quarrels[&low] != quarrels[&high] {
                cut.culprit = if quarrels[&low] > quarrels[&high] { low } else { high };
            }
            self.blamed.insert(cut.culprit);
        }
    }
}

impl Planner {
    pub(super) fn hear_complaints(&mut self, accuser: ServerId, heartbeat: &Heartbeat) {
        self.fleet.server_mut(accuser).delay = heartbeat.delay.min(self.settings.lease);
        let mut standing = BTreeMap::new();
        for (report, note) in
            heartbeat.targets.iter().flat_map(|report| report.notes.iter().map(move |note| (report, note)))
        {
            let (Note::Silent(neighbour), Some(entry)) = (note.note, self.table.get(note.chain)) else {
                continue;
            };
            let chain = &entry.record;
            let is_serving = |target: TargetId| {
                chain.members_and_joiner().any(|seat| seat.target == target && self.fleet.is_serving(seat))
            };
            if chain.version == note.version && is_serving(report.id) && is_serving(neighbour) {
                let accused = self.fleet.host(neighbour).record.id;
                // A joiner is no copy to rely on, so it is the cheaper end to lose.
                standing.insert(accused, if chain.has_member(report.id) { accused } else { accuser });
            }
        }
        let complaints = &mut self.cuts.complaints;
        let own = (accuser, ServerId(0))..=(accuser, ServerId(u32::MAX));
        complaints.extract_if(own, |(_, accused), _| !standing.contains_key(accused)).for_each(drop);
        for (accused, suspect) in standing.into_iter().filter(|&(accused, _)| accused != accuser) {
            let complaint = Complaint { first_at: self.now, last_at: self.now, suspect };
            complaints.entry((accuser, accused)).or_insert(complaint).last_at = self.now;
        }
    }

    pub(super) fn notice_cuts(&mut self) {
        let (now, lease) = (self.now, self.settings.lease);
        self.cuts.complaints.retain(|_, complaint| now - complaint.last_at < lease);
        self.cuts.cuts.retain(|_, cut| {
            cut.is_active = now < cut.until;
            now < cut.until + LONGEST_SEPARATION
        });

        let (mut looming, mut proven) = (BTreeSet::new(), BTreeMap::new());
        for (&(accuser, accused), complaint) in &self.cuts.complaints {
            let Some(lasted) = self.time_both_up(accuser, accused, complaint) else { continue };
            if self.cuts.separate(accuser, accused) {
                continue;
            }
            // One who is already at odds with another gets no benefit of the doubt.
            let is_at_odds = self.cuts.blames(accuser) || self.cuts.blames(accused);
            let benefit = if is_at_odds { Duration::ZERO } else { lease / 7 };
            if lasted >= benefit + self.allowance(accuser).max(self.allowance(accused)) {
                proven.insert(pair(accuser, accused), complaint.suspect);
            } else {
                looming.insert(pair(accuser, accused));
            }
        }
        for ((low, high), suspect) in proven {
            let [one, other] = [low, high].map(|id| &self.fleet.servers[&id].record.name);
            let delays = [low, high].map(|id| self.fleet.servers[&id].delay);
            tracing::warn!(one, other, ?delays, "two servers cannot reach each other");
            self.cuts.open((low, high), suspect, now);
            looming.remove(&(low, high));
            self.watched
                .extend(self.fleet.servers[&low].chains.intersection(&self.fleet.servers[&high].chains));
        }
        self.cuts.assign_blame(&looming);
    }

    fn allowance(&self, server: ServerId) -> Duration {
        let excess = self.fleet.servers[&server].delay.saturating_sub(QUICK_HEARTBEAT);
        (excess * EXCESSES_FORGIVEN).min(MOST_FORGIVEN)
    }

    /// For how long the complaint was repeated while both ends sent heartbeats without a gap.
    fn time_both_up(&self, accuser: ServerId, accused: ServerId, complaint: &Complaint) -> Option<Duration> {
        let (accuser, accused) = (self.fleet.servers.get(&accuser)?, self.fleet.servers.get(&accused)?);
        let from = complaint.first_at.max(accuser.steady_since).max(accused.steady_since);
        let until = complaint.last_at.min(accused.heard_at);
        (until > from).then(|| until - from)
    }

    /// One of these members that must leave because of a cut between it and another.
    pub(super) fn cut_off_among(&self, members: &[Seat]) -> Option<Seat> {
        let server = |seat: &Seat| self.fleet.targets[&seat.target].record.server;
        let is_culprit = |seat: &&Seat| {
            members.iter().any(|other| self.cuts.culprit(server(seat), server(other)) == Some(server(seat)))
        };
        members.iter().filter(|_| !self.cuts.blamed.is_empty()).find(is_culprit).copied()
    }
}
