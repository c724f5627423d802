//! Finds the parts that are up but give their users too little progress, and keeps them out of the chains.
//!
//! A [`Part`] is a drive, a server's link, or the path between two servers. All three go through the same
//! stages:
//!
//! 1. **Suspicion** (`symptoms`, `partitions`, `losses`). Real traffic does worse on the part than on its
//!    peers. That is quick to detect and often wrong, so a suspicion costs little: at most, clients prefer
//!    other replicas.
//! 2. **Trials** (`trials`). The part moves a fixed amount of data, and so do some of its peers at the same moment.
//!    Nothing is slow when all are, and a part that is busy with other traffic is exempt.
//! 3. **A verdict**, once trials have failed for two seconds. The part is *excluded*: it leaves its chains,
//!    as a member or as a joiner (`membership`, `joins`). Spares replace it unless it recovers within
//!    [`REPLACE_AFTER`].
//! 4. **Readmission**, after several good trials in a row. Each relapse doubles their number.
//!
//! A verdict only says which replica *should* leave. `membership` still waits for the lease and keeps at
//! least one member, and the copy stays on the drive until the chain is fully replicated again. So a wrong
//! verdict costs time, and never data.

mod losses;
mod partitions;
mod symptoms;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{Moment, TargetId};
use catena_wire::manager::FaultyPart;

use self::losses::Loss;
use self::partitions::SilenceReport;
pub(super) use self::symptoms::{LinkReport, WriteLag};
use self::trials::{Outcome, Trial};
use super::Planner;
use super::fleet::Target;
use super::record::{Membership, ServerId};

/// How long a part must be under suspicion before a failed trial takes it out.
const VERDICT_AFTER: Duration = Duration::from_secs(2);
/// How long a link must be stalled, while others have room, before the limit on exclusions is raised for it.
const BEYOND_DOUBT_AFTER: Duration = Duration::from_secs(10);
/// A burst of writes makes healthy links and paths fail their trials, and each verdict restarts the writes of their chains.
/// So while congestion is widespread, only this many are excluded before they have failed for [`BEYOND_DOUBT_AFTER`].
const MAX_CONGESTED_LINKS_EXCLUDED: usize = 2;
const MAX_CONGESTED_PATHS_EXCLUDED: usize = 8;
/// Congestion is widespread once more than one server in this many has it, and for so long afterwards.
const WIDESPREAD_CONGESTION: (usize, Duration) = (16, Duration::from_secs(3));
const MIN_EXCLUSION: Duration = Duration::from_secs(4);
/// A dead server usually restarts with its data, so its chains wait minutes for it. A faulty part seldom
/// recovers.
const REPLACE_AFTER: Duration = Duration::from_secs(5);

/// The good trials in a row that end an exclusion.
const READMISSION_TRIALS: u32 = 3;
const MAX_READMISSION_TRIALS: u32 = 96;
const RELAPSE_WITHIN: Duration = Duration::from_secs(900);
const PAUSE_AFTER_GOOD_TRIAL: Duration = Duration::from_millis(500);
/// The pause after a failed trial is a tenth of the suspicion's age, up to this limit, so that probes do not
/// wear a drive out.
const MAX_TRIAL_PAUSE: Duration = Duration::from_secs(60);
/// A part that has been cleared is not tried again for at least this long, unless its symptoms are strong.
const MIN_COOLDOWN: Duration = Duration::from_secs(1);

/// Something that can hold calls up while every server still sends its heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Drive(TargetId),
    /// A server's connection to the network.
    Link(ServerId),
    /// The network between two servers, the lower one first.
    Path(ServerId, ServerId),
}

impl Part {
    fn path(one: ServerId, other: ServerId) -> Self {
        Self::Path(one.min(other), one.max(other))
    }
}

/// Why a part is excluded from its chains, from better to worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    /// Writes still get through, so it stays in a chain that would otherwise have too few copies.
    Slow,
    /// It moves less than one chunk in two seconds, or loses so many packets that any transfer may take that
    /// long. Its chains cannot write with it, so it leaves them all.
    Stalled,
}

/// The parts that are under suspicion, and those that recently were.
#[derive(Clone, Debug, Default)]
pub(super) struct Suspects {
    open: BTreeMap<Part, Suspect>,
    cleared: BTreeMap<Part, Cleared>,
    /// By reporting server and reported server.
    silences: BTreeMap<(ServerId, ServerId), SilenceReport>,
    /// The servers that leave chains because of a faulty path.
    blamed: BTreeSet<ServerId>,
    /// Since when each part has lost clearly more packets than its peers, without a break.
    losing_since: BTreeMap<Part, Moment>,
    /// Those of them that are suspected for it at the moment, and since when they have been without a break.
    lossy: BTreeMap<Part, (Loss, Moment)>,
    last_probe: u64,
    congestion_is_widespread_until: Moment,
}

#[derive(Clone, Debug, Default)]
struct Suspect {
    since: Moment,
    /// Clients are told to prefer other replicas.
    is_avoided: bool,
    trial: Option<Trial>,
    next_trial: Moment,
    failed_trials: u32,
    /// Since the last one that failed.
    good_trials: u32,
    /// What the last failed trial showed, for the operator.
    finding: Option<String>,
    has_stalled: bool,
    /// The part has failed for long enough to appear in the status, even if the limit on exclusions keeps it
    /// in its chains.
    has_lasted: bool,
    verdict: Option<Verdict>,
    excluded_at: Moment,
    /// Of a path: the end that leaves the chains which the two share.
    blamed_end: Option<ServerId>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cleared {
    cooldown_until: Moment,
    /// The good trials that ended its last exclusion, and when.
    readmission: Option<(u32, Moment)>,
}

impl Suspects {
    /// It is under suspicion, with or without a verdict.
    pub fn has(&self, part: Part) -> bool {
        self.open.contains_key(&part)
    }

    /// The worse of the verdicts on a drive and on its server's link.
    pub fn verdict_on(&self, target: &Target) -> Option<Verdict> {
        self.about(target).filter_map(|suspect| suspect.verdict).max()
    }

    pub fn avoids(&self, target: &Target) -> bool {
        self.about(target).any(|suspect| suspect.is_avoided)
    }

    /// Whether the path between the two servers is excluded, so that they must not share a chain.
    pub fn are_partitioned(&self, one: ServerId, other: ServerId) -> bool {
        self.blamed_end(one, other).is_some()
    }

    pub fn blames(&self, server: ServerId) -> bool {
        self.blamed.contains(&server)
    }

    fn about(&self, target: &Target) -> impl Iterator<Item = &Suspect> {
        let parts = [Part::Drive(target.record.id), Part::Link(target.record.server)];
        parts.into_iter().filter_map(|part| self.open.get(&part))
    }

    fn blamed_end(&self, one: ServerId, other: ServerId) -> Option<ServerId> {
        self.open.get(&Part::path(one, other)).filter(|path| path.verdict.is_some())?.blamed_end
    }

    fn suspect(&mut self, part: Part, now: Moment) -> &mut Suspect {
        self.open.entry(part).or_insert_with(|| Suspect { since: now, next_trial: now, ..Suspect::default() })
    }

    fn good_trials_needed(&self, part: Part, suspect: &Suspect) -> u32 {
        let readmission = self.cleared.get(&part).and_then(|cleared| cleared.readmission);
        match readmission {
            _ if suspect.verdict.is_none() => 1,
            Some((trials, _)) => MAX_READMISSION_TRIALS.min(2 * trials),
            None => READMISSION_TRIALS,
        }
    }
}

impl Planner {
    /// Takes every suspicion one step further.
    pub(super) fn evaluate_suspects(&mut self) {
        self.forget_old_suspicions();
        self.notice_widespread_congestion();
        self.notice_symptoms();
        for part in Vec::from_iter(self.suspects.open.keys().copied()) {
            let mut suspect = self.suspects.open.remove(&part).expect("it was just listed");
            self.try_suspect(part, &mut suspect);
            let has_served = suspect.verdict.is_none() || self.now - suspect.excluded_at >= MIN_EXCLUSION;
            let is_proven = suspect.good_trials >= self.suspects.good_trials_needed(part, &suspect)
                || suspect.verdict.is_some() && Bug::ReadmittedWithoutTrial.is_on();
            if has_served && is_proven {
                self.clear(part, suspect);
            } else {
                self.suspects.open.insert(part, suspect);
            }
        }
    }

    fn notice_widespread_congestion(&mut self) {
        let (one_in, remembered_for) = WIDESPREAD_CONGESTION;
        let congested = self.living_servers().filter(|server| self.is_congested(server.record.id)).count();
        if congested > self.fleet.servers.len() / one_in {
            self.suspects.congestion_is_widespread_until = self.now + remembered_for;
        }
    }

    /// Whether a verdict on a network part must wait, since the load may be all that is wrong with it.
    fn may_be_overloaded(&self, part: Part, suspect: &Suspect, verdict: Verdict) -> bool {
        let limit = match part {
            Part::Drive(_) => return false,
            Part::Link(_) => MAX_CONGESTED_LINKS_EXCLUDED,
            Part::Path(..) => MAX_CONGESTED_PATHS_EXCLUDED,
        };
        !catena_types::trial::on("olddemote") && self.now < self.suspects.congestion_is_widespread_until
            && self.now - suspect.since < BEYOND_DOUBT_AFTER
            && self.count_like(part, |other| other.verdict >= Some(verdict)) >= limit
    }

    /// A restart explains why a server's heartbeats were late. A path to a dead server cannot be tried, and
    /// must not count against its other end for ever.
    pub(super) fn forget_old_suspicions(&mut self) {
        let is_gone = |part: &Part, suspect: &mut Suspect| match *part {
            Part::Drive(id) => !self.fleet.targets.contains_key(&id),
            Part::Link(id) => self
                .fleet
                .servers
                .get(&id)
                .is_none_or(|it| it.admitted_at > suspect.since && suspect.verdict.is_none()),
            Part::Path(low, high) => {
                [low, high].iter().any(|id| self.fleet.servers.get(id).is_none_or(|it| it.dead))
            }
        };
        let gone: Vec<_> = self.suspects.open.extract_if(.., is_gone).collect();
        gone.into_iter().for_each(|(_, suspect)| self.end_trial(suspect.trial));
        self.suspects.cleared.retain(|_, cleared| {
            cleared.readmission.take_if(|(_, at)| self.now - *at >= RELAPSE_WITHIN);
            cleared.readmission.is_some() || self.now < cleared.cooldown_until
        });
    }

    fn try_suspect(&mut self, part: Part, suspect: &mut Suspect) {
        let Some(trial) = &suspect.trial else {
            suspect.trial = (self.now >= suspect.next_trial).then(|| self.begin_trial(part)).flatten();
            return;
        };
        let (outcome, is_over) = self.assess(part, trial);
        if is_over {
            self.log_trial(part, trial, &outcome);
        }
        let mut pause = PAUSE_AFTER_GOOD_TRIAL;
        match outcome {
            Outcome::Undecided if !self.is_in_service(part) => pause = Duration::ZERO,
            Outcome::Undecided => pause = pause.max((self.now - suspect.since) / 10),
            Outcome::Good => suspect.good_trials += 1,
            Outcome::Exempt => suspect.good_trials += u32::from(suspect.verdict.is_none()),
            Outcome::Bad(failure) => {
                self.take_failure(part, suspect, failure);
                if is_over {
                    (suspect.failed_trials, suspect.good_trials) = (suspect.failed_trials + 1, 0);
                }
                pause = if suspect.has_lasted { (self.now - suspect.since) / 10 } else { Duration::ZERO };
            }
        }
        if is_over {
            suspect.next_trial = self.now + pause.min(MAX_TRIAL_PAUSE);
            self.end_trial(suspect.trial.take());
        }
    }

    fn take_failure(&mut self, part: Part, suspect: &mut Suspect, failure: trials::Failure) {
        suspect.is_avoided = true;
        if failure.finding.is_some() {
            (suspect.finding, suspect.has_stalled, suspect.good_trials) =
                (failure.finding, failure.is_stalled, 0);
        }
        // Bad luck, or a server that was frozen for a moment, can fail one network trial. A second shows that
        // it lasts.
        let is_repeated = match part {
            Part::Drive(_) => true,
            Part::Path(..) if failure.is_unreachable => true,
            Part::Link(_) | Part::Path(..) => suspect.failed_trials > 0,
        };
        if suspect.finding.is_none() || !is_repeated || self.now - suspect.since < VERDICT_AFTER {
            return;
        }
        suspect.has_lasted = true;
        let verdict = if suspect.has_stalled { Verdict::Stalled } else { Verdict::Slow };
        let is_beyond_doubt = failure.have_peers_room && self.now - suspect.since >= BEYOND_DOUBT_AFTER;
        if failure.may_exclude
            && Some(verdict) > suspect.verdict
            && self.may_exclude_another(part, verdict, is_beyond_doubt)
            && !self.may_be_overloaded(part, suspect, verdict)
        {
            self.pass_verdict(part, suspect, verdict);
        }
    }

    fn pass_verdict(&mut self, part: Part, suspect: &mut Suspect, verdict: Verdict) {
        if catena_types::trial::on("nodemote") {
            return;
        }
        if suspect.verdict.replace(verdict).is_none() {
            (suspect.excluded_at, suspect.has_lasted, suspect.good_trials) = (self.now, true, 0);
            tracing::warn!(part = self.name(part), reason = suspect.finding, "a faulty part is demoted");
        }
        match part {
            Part::Drive(id) => self.watched.extend(&self.fleet.targets[&id].usage.chains),
            Part::Link(id) => self.watch_server(id),
            Part::Path(low, high) => {
                suspect.blamed_end.get_or_insert(high);
                let [low, high] = [low, high].map(|id| &self.fleet.servers[&id].chains);
                self.watched.extend(low.intersection(high));
            }
        }
    }

    /// Limits the number of excluded parts. When many parts fail together the cause is more likely a shared
    /// one, such as a congested switch, and rebuilding them all would add to the load. A drive that has
    /// finished nothing for many seconds, while its peers work, is beyond that doubt. So is a link that has
    /// been stalled for as long, while the links that it is compared with have room.
    fn may_exclude_another(&self, part: Part, verdict: Verdict, is_beyond_doubt: bool) -> bool {
        let (drives, links) = (self.fleet.targets.len(), self.fleet.servers.len());
        let limit = match (part, verdict) {
            (Part::Drive(_), Verdict::Slow) => (drives / 8).max(1),
            (Part::Drive(id), Verdict::Stalled) if self.has_hung_for_long(&self.fleet.targets[&id]) => {
                return true;
            }
            (Part::Drive(_), Verdict::Stalled) => (drives / 4).max(2),
            (Part::Link(_), Verdict::Slow) => (links / 16).max(1),
            (Part::Link(_), Verdict::Stalled) if is_beyond_doubt => (links / 2).max(2),
            (Part::Link(_), Verdict::Stalled) => (links / 16).max(2),
            (Part::Path(..), _) => return true,
        };
        self.count_like(part, |suspect| suspect.verdict >= Some(verdict)) < limit
    }

    /// Counts the suspects of the same kind as `part`, leaving out those that are down anyway.
    fn count_like(&self, part: Part, counts: impl Fn(&Suspect) -> bool) -> usize {
        let alike =
            self.suspects.open.iter().filter(|(other, _)| discriminant(*other) == discriminant(&part));
        alike.filter(|&(&other, suspect)| counts(suspect) && self.is_in_service(other)).count()
    }

    fn is_in_service(&self, part: Part) -> bool {
        let is_alive = |id| !self.fleet.servers[&id].dead;
        match part {
            Part::Drive(id) => self.fleet.is_up(&self.fleet.targets[&id]),
            Part::Link(id) => is_alive(id),
            Part::Path(low, high) => is_alive(low) && is_alive(high),
        }
    }

    fn clear(&mut self, part: Part, suspect: Suspect) {
        if suspect.has_lasted {
            tracing::info!(part = self.name(part), "a part keeps up with its peers again");
        }
        let cleared = self.suspects.cleared.entry(part).or_default();
        if suspect.verdict.is_some() {
            cleared.readmission = Some((suspect.good_trials, self.now));
        }
        // Trials on full links are long, and take bandwidth from clients.
        cleared.cooldown_until = self.now + (self.now - suspect.since).clamp(MIN_COOLDOWN, VERDICT_AFTER);
        self.end_trial(suspect.trial);
        if let Part::Drive(id) = part {
            self.fleet.target_mut(id).write_lag = WriteLag::default();
        }
    }

    /// Whether a chain should stop counting on this target, as it or its path to a member has been faulty for
    /// too long.
    pub(super) fn is_due_for_replacement(&self, target: &Target, members: &[Membership]) -> bool {
        let path = |membership: &Membership| {
            Part::path(target.record.server, self.fleet.targets[&membership.target].record.server)
        };
        let paths = members.iter().filter_map(|membership| self.suspects.open.get(&path(membership)));
        let is_due =
            |suspect: &Suspect| suspect.verdict.is_some() && self.now - suspect.excluded_at >= REPLACE_AFTER;
        self.suspects.about(target).chain(paths).any(is_due) && !Bug::FaultyPartAwaited.is_on()
    }

    /// Why a target is slow, once it has been slow for long enough to appear in the status.
    pub(super) fn slowness_of(&self, target: &Target) -> Option<String> {
        let reason = |part| self.suspects.open.get(&part)?.reason();
        let of_link = || {
            reason(Part::Link(target.record.server)).map(|it| format!("its server's link is faulty: {it}"))
        };
        reason(Part::Drive(target.record.id)).or_else(of_link)
    }

    /// The faulty parts that appear in the status. A bad link is listed even while its server counts as dead.
    pub(super) fn faulty_parts(&self) -> impl Iterator<Item = FaultyPart> {
        let is_shown = |part| matches!(part, Part::Link(_)) || self.is_in_service(part);
        let shown = self.suspects.open.iter().filter(move |&(&part, _)| is_shown(part));
        shown.filter_map(|(&part, suspect)| {
            Some(FaultyPart { reason: suspect.reason()?, name: self.name(part) })
        })
    }

    fn name(&self, part: Part) -> String {
        let server = |id| &self.fleet.servers[&id].record.name;
        match part {
            Part::Drive(id) => {
                let record = &self.fleet.targets[&id].record;
                format!("drive {} of {}", record.drive_number, server(record.server))
            }
            Part::Link(id) => format!("the network link of {}", server(id)),
            Part::Path(low, high) => format!("the network between {} and {}", server(low), server(high)),
        }
    }
}

impl Suspect {
    fn reason(&self) -> Option<String> {
        let finding = self.finding.as_ref().filter(|_| self.has_lasted)?;
        let consequence = if self.verdict.is_some() { "demoted" } else { "given no new chunks" };
        Some(format!("{finding}; {consequence} until it recovers"))
    }
}
