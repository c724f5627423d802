//! A leader's decisions about its witnesses: whom to ask, when a position is safe, and when to replace one. No I/O.
//!
//! Work goes in numbered *rounds*, each with the log's revision at its start. An answer to one round counts for all the
//! rounds before it.
//!
//! Invariants:
//! - A position is recorded only once a write quorum of the current witnesses has it, and of the former ones if the roster
//!   has any. No time limit ends that wait.
//! - The former witnesses leave the roster only once a write quorum of them has a revision that came after the roster.
//!   They stay there if the current ones are lost and replaced meanwhile.
//! - A leader that has lapsed changes no witness until it has heard them, or it could drop those that would show it up.
//! - A silent drive counts towards a write quorum only if it is gone, and so can never be heard, or an operator has
//!   dismissed it. Two of three also count while both are absent, since they will then not vouch for the store.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{Moment, TargetId};
use catena_wire::manager::TargetState;

use super::fleet::{Candidate, Fleet};
use super::roster::{Roster, Witness, excuses_absences, unheard_quorum, write_quorum};

/// So many witnesses are asked at once, and the others only if one of those fails or is late.
const FIRST_ASKED: usize = 3;
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// Every witness is asked this often, so that a dead one is replaced before it is needed.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A witness that has owed an answer for this long is *silent*: it is replaced if possible, and reported if it is needed.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// A drive that the manager takes to be up, and that does not answer, is tried again after this long.
const SHUNNED_FOR: Duration = Duration::from_secs(5);
const MAX_DISMISSED: usize = 16;

/// What a round must achieve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The witnesses get the position with the next probe.
    Nothing,
    /// Enough witnesses have the position.
    Record,
    /// Besides, so many have answered that one of them would know of any other leader's last change.
    RecordAndHear,
}

impl Need {
    /// A new leader may have inherited a change that no witness has. One that has lapsed may have had a successor, which
    /// an old copy of the store does not show.
    pub fn before_answering(has_lapsed: bool) -> Self {
        match has_lapsed {
            false if Bug::InheritedChangeUnwitnessed.is_on() => Self::Nothing,
            true if Bug::LapseIgnored.is_on() => Self::Nothing,
            false => Self::Record,
            true => Self::RecordAndHear,
        }
    }
}

/// What the tracker's owner must do.
#[derive(Debug)]
pub enum Action {
    /// Have the drive record this revision, check its other positions, and call [`Tracker::answered`].
    Ask { target: TargetId, address: SocketAddr, revision: u64 },
    /// Store [`Tracker::roster`], before any further commit or call to the tracker.
    Save,
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    answered_round: u64,
    pending_round: Option<u64>,
    asked_at: Moment,
    /// When it was first asked after its last success.
    owes_since: Option<Moment>,
    has_failed: bool,
    has_missed_nothing: bool,
}

/// One term's view of its witnesses.
#[derive(Debug, Default)]
pub struct Tracker {
    roster: Roster,
    fleet: Option<Fleet>,
    dismissed: BTreeSet<TargetId>,
    progress: BTreeMap<TargetId, Progress>,
    now: Moment,
    revision: u64,
    round: u64,
    /// The last round that was [begun](Self::begin), and when.
    wanted: Option<(u64, Need, Moment)>,
    /// The last round in which everyone is asked.
    probe_round: u64,
    probe_at: Moment,
    review_at: Moment,
    /// The first round whose revision is known to have come after the roster.
    handover_round: Option<u64>,
    /// The next witnesses, and the round that all of them must answer before they are named.
    nominees: Option<(Vec<Witness>, u64)>,
}

impl Tracker {
    pub fn new(roster: Roster, revision: u64) -> Self {
        Self { roster, revision, ..Self::default() }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn set_fleet(&mut self, fleet: Fleet) {
        (self.fleet, self.review_at) = (Some(fleet), Moment::ZERO);
    }

    /// Takes the drives that an operator has lately told this server not to wait for.
    pub fn set_dismissed(&mut self, dismissed: BTreeSet<TargetId>) {
        self.dismissed = dismissed;
    }

    /// Starts a round for a revision that the store has confirmed.
    pub fn begin(&mut self, revision: u64, need: Need, now: Moment) {
        self.round += 1;
        if std::mem::replace(&mut self.revision, revision) < revision {
            self.handover_round.get_or_insert(self.round);
        }
        (self.wanted, self.now) = ((need != Need::Nothing).then_some((self.round, need, now)), now);
    }

    /// Whether the last round that was begun has met its need.
    pub fn is_done(&self) -> bool {
        let Some((round, _, began)) = self.wanted else { return true };
        let Roster { current, former, .. } = &self.roster;
        let is_recorded = current.iter().any(|it| self.has_answered(it, round))
            && self.has_quorum(current, round)
            && (self.has_quorum(former, round) || Bug::FormerWitnessesNotTold.is_on());
        is_recorded && self.unheard().is_empty()
            || Bug::WitnessesGivenUpOn.is_on() && self.now - began >= PROBE_INTERVAL
    }

    /// Ends the round if only witnesses that are long overdue hold it up. This breaks the first invariant, for tests.
    pub fn skip_silent(&mut self) {
        let Some((round, ..)) = self.wanted else { return };
        let is_overdue =
            |it| self.progress_of(it).owes_since.is_some_and(|since| self.now - since >= PROBE_INTERVAL);
        let current = &self.roster.current;
        if !current.is_empty() && current.iter().all(|it| self.has_answered(it, round) || is_overdue(it)) {
            self.wanted = None;
        }
    }

    /// Whether a change of witnesses waits for a commit, which may be empty.
    pub fn wants_commit(&self) -> bool {
        !self.roster.former.is_empty() && self.handover_round.is_none()
    }

    /// The silent witnesses, if they hold up the present round or would hold up the next.
    pub fn awaited(&self) -> Vec<Witness> {
        let is_late = self.wanted.is_some_and(|(_, _, began)| self.now - began >= SILENT_AFTER);
        let mut awaited = if is_late { self.unheard() } else { Vec::new() };
        for witnesses in [&self.roster.current, &self.roster.former] {
            let missing = witnesses.iter().filter(|it| self.is_silent(it) && !self.is_excused(it));
            let answering = witnesses.len() - missing.clone().count();
            let can_do_without =
                excuses_absences(witnesses) && answering > 0 && missing.clone().all(|it| self.is_absent(it));
            if answering < write_quorum(witnesses) && !can_do_without {
                awaited.extend(Vec::from_iter(missing.filter(|it| !names(&awaited, it.target)).cloned()));
            }
        }
        awaited
    }

    /// `answer` is `None` after a failure, and otherwise says whether the drive has missed nothing by an absence.
    pub fn answered(&mut self, target: TargetId, answer: Option<bool>) {
        let progress = self.progress.entry(target).or_default();
        (progress.has_failed, progress.has_missed_nothing) = (answer.is_none(), answer == Some(true));
        if let Some(round) = progress.pending_round.take().filter(|_| answer.is_some()) {
            (progress.answered_round, progress.owes_since) = (round, None);
        }
    }

    /// Call it after each other change, and several times a second. `may_have_lapsed` is about the time since the last
    /// [`Need::before_answering`].
    pub fn step(&mut self, now: Moment, may_have_lapsed: bool) -> Vec<Action> {
        self.now = now;
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.forget_strangers();
            self.nominate();
        }
        if now >= self.probe_at {
            self.probe();
        }
        let may_change =
            !may_have_lapsed && (self.unheard().is_empty() || Bug::UnheardWitnessesReplaced.is_on());
        let has_changed = may_change && (self.retire_former() | self.name_nominees() | self.drop_dismissed());
        let mut actions = self.ask();
        actions.extend(has_changed.then_some(Action::Save));
        actions
    }

    fn probe(&mut self) {
        self.round += 1;
        (self.probe_round, self.probe_at) = (self.round, self.now + PROBE_INTERVAL);
    }

    fn ask(&mut self) -> Vec<Action> {
        let wanted = self.wanted.filter(|_| !self.is_done());
        let (round, is_late) =
            wanted.map_or((0, false), |(round, _, began)| (round, self.now - began >= HEDGE_AFTER));
        let is_engaged = |it: &&Witness| {
            let Progress { answered_round, pending_round, has_failed, .. } = self.progress_of(it);
            !has_failed && pending_round.unwrap_or(answered_round) >= round
        };
        let mut engaged = self.roster.current.iter().filter(is_engaged).count();
        let mut asked = BTreeMap::new();
        for witness in self.everyone() {
            let progress = self.progress_of(witness);
            let is_needed = progress.answered_round < round
                && (engaged < FIRST_ASKED || is_late || !self.roster.former.is_empty());
            let is_free = progress.pending_round.is_none()
                && (!progress.has_failed || self.now - progress.asked_at >= RETRY_PAUSE);
            if is_free && (is_needed || progress.answered_round < self.probe_round) {
                engaged += usize::from(!progress.has_failed);
                let latest = self.candidate(witness.target).map_or(witness, |it| &it.witness);
                asked.insert(witness.target, latest.address);
            }
        }
        for &target in asked.keys() {
            let progress = self.progress.entry(target).or_default();
            (progress.pending_round, progress.asked_at) = (Some(self.round), self.now);
            progress.owes_since.get_or_insert(self.now);
        }
        let revision = self.revision;
        asked.into_iter().map(|(target, address)| Action::Ask { target, address, revision }).collect()
    }

    /// Looks for better witnesses than the current ones.
    fn nominate(&mut self) {
        let (Some(fleet), current) = (&self.fleet, &self.roster.current) else { return };
        let is_eligible = |Candidate { witness, state, .. }: &Candidate| match state {
            TargetState::Draining | TargetState::Drained => false,
            _ if names(current, witness.target) => !self.is_silent(witness) || Bug::SilentWitnessKept.is_on(),
            TargetState::Up => !self.is_silent(witness) && !self.progress_of(witness).has_failed,
            _ => false,
        };
        let best = fleet.choose(current, is_eligible);
        // The loss of a lone witness would stop the volume, even after the others have returned.
        let min_size = current.iter().filter(|it| !self.is_excused(it)).count().clamp(1, 2);
        if best == *current || best.len() < min_size {
            self.nominees = None;
        } else if self.nominees.as_ref().is_none_or(|(nominees, _)| *nominees != best) {
            self.probe();
            self.nominees = Some((best, self.round));
        }
    }

    /// Changes the witnesses only when the change can be completed at once, because commits wait for it.
    ///
    /// An earlier change must have ended, unless its witnesses have been lost since. They may then never let the commit
    /// pass that would end it. They are owed no commit themselves, so the nominees take their place in that change.
    fn name_nominees(&mut self) -> bool {
        let are_lost = self.are_lost(&self.roster.current) && !Bug::LostNomineesKept.is_on();
        let is_ready = self.nominees.as_ref().is_some_and(|(nominees, round)| {
            (self.roster.former.is_empty() || are_lost)
                && nominees.iter().all(|it| self.has_answered(it, *round))
                && self.has_quorum(&self.roster.current, *round)
        });
        let Some((nominees, _)) = self.nominees.take_if(|_| is_ready) else { return false };
        let Roster { current, former, dismissed } = &mut self.roster;
        let replaced = std::mem::replace(current, nominees);
        dismissed.extend(replaced.iter().filter(|it| self.dismissed.contains(&it.target)).cloned());
        if former.is_empty() {
            *former = replaced;
        }
        dismissed.drain(..dismissed.len().saturating_sub(MAX_DISMISSED));
        self.handover_round = Bug::WitnessesChangedWithoutCommit.is_on().then_some(self.round);
        true
    }

    fn retire_former(&mut self) -> bool {
        let is_told = self.handover_round.is_some_and(|round| self.has_quorum(&self.roster.former, round));
        is_told && !std::mem::take(&mut self.roster.former).is_empty()
    }

    /// A dismissed drive is of no more interest once it has answered, or is gone.
    fn drop_dismissed(&mut self) -> bool {
        let mut dismissed = std::mem::take(&mut self.roster.dismissed);
        let count = dismissed.len();
        dismissed.retain(|it| {
            let has_returned = self.has_answered(it, 1) && self.progress_of(it).owes_since.is_none();
            !has_returned && !self.is_gone(it)
        });
        self.roster.dismissed = dismissed;
        self.roster.dismissed.len() < count
    }

    /// Forgets the failures of drives that are no longer asked, so that they can be nominated again.
    fn forget_strangers(&mut self) {
        let mut progress = std::mem::take(&mut self.progress);
        progress.retain(|&target, progress| {
            let is_up = self.candidate(target).is_some_and(|it| it.state == TargetState::Up);
            progress.pending_round.is_some()
                || self.everyone().any(|it| it.target == target)
                || is_up && self.now - progress.asked_at < SHUNNED_FOR
        });
        self.progress = progress;
    }

    fn everyone(&self) -> impl Iterator<Item = &Witness> {
        let Roster { current, former, dismissed } = &self.roster;
        current.iter().chain(former).chain(dismissed).chain(self.nominees.iter().flat_map(|(it, _)| it))
    }

    fn has_quorum(&self, witnesses: &[Witness], round: u64) -> bool {
        let counted = witnesses.iter().filter(|it| self.has_answered(it, round) || self.is_excused(it));
        counted.count() + usize::from(Bug::TooFewWitnessesRecord.is_on()) >= write_quorum(witnesses)
            || excuses_absences(witnesses)
                && witnesses.iter().any(|it| self.has_answered(it, round))
                && witnesses.iter().all(|it| self.has_answered(it, round) || self.is_absent(it))
    }

    /// Whether so many are excused that they make a write quorum by themselves.
    fn are_lost(&self, witnesses: &[Witness]) -> bool {
        witnesses.iter().filter(|it| self.is_excused(it)).count() >= write_quorum(witnesses)
    }

    fn unheard(&self) -> Vec<Witness> {
        let Some((round, Need::RecordAndHear, _)) = self.wanted else { return Vec::new() };
        let heard = |it: &Witness| {
            let answer = self.has_answered(it, round).then(|| self.progress_of(it).has_missed_nothing);
            answer.or(self.dismissed.contains(&it.target).then_some(true))
        };
        let of = |witnesses| unheard_quorum(witnesses, heard, |it| self.is_gone(it));
        let unheard = of(&self.roster.current);
        if unheard.is_empty() { of(&self.roster.former) } else { unheard }
    }

    fn has_answered(&self, witness: &Witness, round: u64) -> bool {
        self.progress_of(witness).answered_round >= round
    }

    fn is_silent(&self, witness: &Witness) -> bool {
        self.progress_of(witness).owes_since.is_some_and(|since| self.now - since >= SILENT_AFTER)
    }

    fn is_excused(&self, witness: &Witness) -> bool {
        self.is_silent(witness) && (self.is_gone(witness) || self.dismissed.contains(&witness.target))
    }

    fn is_absent(&self, witness: &Witness) -> bool {
        self.is_silent(witness) && self.candidate(witness.target).is_some_and(|it| self.now < it.absent_until)
    }

    fn is_gone(&self, witness: &Witness) -> bool {
        let is_away =
            |it: &Candidate| it.state == TargetState::Down && Bug::AbsentWitnessTakenForGone.is_on();
        self.fleet.is_some() && self.candidate(witness.target).is_none_or(is_away)
    }

    fn candidate(&self, target: TargetId) -> Option<&Candidate> {
        self.fleet.as_ref()?.get(target)
    }

    fn progress_of(&self, witness: &Witness) -> Progress {
        self.progress.get(&witness.target).copied().unwrap_or_default()
    }
}

fn names(witnesses: &[Witness], target: TargetId) -> bool {
    witnesses.iter().any(|it| it.target == target)
}
