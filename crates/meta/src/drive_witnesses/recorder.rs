//! Carries out a [`Tracker`]'s decisions with the drives, the store and the manager.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_chunk_client::WitnessCalls;
use catena_os::clock;
use catena_store::Deposed;
use catena_types::heartbeat::TermPosition;
use catena_types::{Feature, Moment};
use catena_wire::manager::{Status, TargetState};
use catena_wire::meta::LogPosition;
use catena_wire::storage::Request;
use catena_wire::task::sleep;

use super::roster::Witness;
use super::tracker::{Action, Need, Tracker};
use super::{Fleet, Roster};
use crate::lineage::LineageGuard;
use crate::term::Term;

const MAX_POLL_WAIT: Duration = Duration::from_millis(5);
/// The manager is asked for its drives this often while witnesses are awaited, and otherwise less often the more it has.
const MIN_FLEET_INTERVAL: Duration = Duration::from_millis(500);
const FLEET_INTERVAL_PER_DRIVE: Duration = Duration::from_millis(10);

/// Why a term's commits have stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    Ended,
    /// A witness has a position that this leader lacks.
    Contradicted,
}

impl From<Deposed> for Interruption {
    fn from(_: Deposed) -> Self {
        Self::Ended
    }
}

/// Records one term's positions. It belongs to the thread that commits.
pub struct Recorder<'a> {
    term: &'a Term,
    tracker: Tracker,
    calls: WitnessCalls<'a>,
    /// Whether the store has the roster. Below the level for that, the roster lasts only as long as the term.
    is_stored: bool,
    /// The leader's lapses when the last round began that was meant to vouch for its log.
    lapses: u64,
}

impl<'a> Recorder<'a> {
    pub fn new(term: &'a Term, roster: Roster) -> Self {
        let (is_stored, calls) = (!roster.current.is_empty(), term.chunks.witness_calls());
        Self { term, tracker: Tracker::new(roster, term.durable_revision()), calls, is_stored, lapses: 0 }
    }

    /// Gives the witnesses the log's durable position, and waits until `need` is met and the leader may answer.
    pub fn record(&mut self, need: Need) -> Result<(), Interruption> {
        self.tracker.begin(self.term.durable_revision(), need, Moment::now());
        self.tend()
    }

    /// Looks after the witnesses. It waits only if a round is unfinished, or the leader has lapsed.
    pub fn tend(&mut self) -> Result<(), Interruption> {
        self.step()?;
        while !self.tracker.is_done() {
            self.calls.wait(MAX_POLL_WAIT);
            self.step()?;
        }
        self.term.set_witnessed(self.lapses);
        Ok(())
    }

    /// Whether a change of witnesses waits for a commit, which may be empty.
    pub fn wants_commit(&self) -> bool {
        self.tracker.wants_commit()
    }

    /// Takes the answers that have arrived, and sends what is due.
    fn step(&mut self) -> Result<(), Interruption> {
        let term = self.term;
        if term.has_ended() {
            return Err(Interruption::Ended);
        }
        self.take_answers()?;
        if let Some(fleet) = term.new_fleet.lock().take() {
            self.tracker.set_fleet(fleet);
        }
        self.tracker.set_dismissed(term.absences.dismissed());
        let mut must_save = !self.is_stored && !self.tracker.roster().current.is_empty();
        let now = Moment::now();
        let (is_valid, lapses) = (term.leader.is_valid(now), term.leader.lapses());
        if std::mem::replace(&mut self.lapses, lapses) != lapses {
            self.tracker.begin(term.durable_revision(), Need::before_answering(true), now);
        }
        for action in self.tracker.step(now, !is_valid) {
            match action {
                Action::Ask { target, address, revision } => {
                    let LogPosition { lineage, term_id } = term.witnesses.position(revision);
                    let (volume, position) = (term.volume.0, TermPosition { term_id, lineage });
                    self.calls.start(
                        target,
                        address,
                        Request::RecordPosition {
                            volume,
                            position,
                            target: Some(target),
                            is_latest: is_valid && term.is_witnessed(),
                        },
                    );
                }
                Action::Save => must_save = true,
            }
        }
        if must_save && (self.is_stored || term.chunks.format_level().allows(Feature::NamedWitnesses)) {
            self.save()?;
        }
        if term.absences.skips_silent.load(Ordering::Relaxed) {
            self.tracker.skip_silent();
        }
        term.absences.report(self.tracker.awaited(), !term.is_witnessed());
        Ok(())
    }

    fn take_answers(&mut self) -> Result<(), Interruption> {
        for (target, answer) in self.calls.take_answers() {
            let mut positions = answer.iter().flat_map(|answer| &answer.terms);
            let is_lacking = |&TermPosition { term_id, lineage }| {
                self.term.witnesses.is_lacking(LogPosition { lineage, term_id })
            };
            if positions.any(is_lacking) {
                return Err(Interruption::Contradicted);
            }
            if answer.is_some() {
                self.term.absences.note_answer(target);
            }
            self.tracker.answered(target, answer.map(|it| it.is_complete));
        }
        Ok(())
    }

    fn save(&mut self) -> Result<(), Deposed> {
        let roster = self.tracker.roster();
        self.term.leader.commit_blocking(roster.to_batch())?;
        self.is_stored = true;
        if roster.former.is_empty() {
            let names = Vec::from_iter(roster.current.iter().map(|it| &*it.name)).join(", ");
            tracing::info!(volume = self.term.volume.0, "the witnesses are {names}");
        }
        Ok(())
    }
}

impl Drop for Recorder<'_> {
    fn drop(&mut self) {
        self.term.absences.report(Vec::new(), false);
    }
}

/// Keeps the term's recorder informed of the manager's drives. Returns if `may_give_way`, and a standby might reach
/// witnesses that this leader cannot.
pub async fn watch_fleet(
    term: &Arc<Term>,
    guard: &LineageGuard<'_>,
    may_give_way: impl Fn() -> bool,
) -> anyhow::Result<()> {
    // Seen once, it may only mean that the servers have just returned.
    let mut seemed_cut_off = false;
    loop {
        let (asked, status) = (Moment::now(), guard.status().await?);
        *term.new_fleet.lock() = Fleet::of(&status, asked, term.volume);
        let seems_cut_off = are_mostly_up(&term.absences.awaited(), &status);
        let has_standby = status.metas_of(term.volume.0.into()).len() > 1;
        if std::mem::replace(&mut seemed_cut_off, seems_cut_off)
            && seems_cut_off
            && has_standby
            && may_give_way()
        {
            return Ok(());
        }
        let due = clock::now() + FLEET_INTERVAL_PER_DRIVE * status.targets().count() as u32;
        sleep(MIN_FLEET_INTERVAL).await;
        while clock::now() < due && term.is_witnessed() && term.absences.awaited().is_empty() {
            sleep(MIN_FLEET_INTERVAL).await;
        }
    }
}

fn are_mostly_up(witnesses: &[Witness], status: &Status) -> bool {
    let is_up =
        |it: &&Witness| status.drive(it.target).is_some_and(|(_, drive)| drive.state == TargetState::Up);
    2 * witnesses.iter().filter(is_up).count() > witnesses.len()
}
