//! Keeps on a drive the latest positions of the volumes' logs, which meta leaders send before they answer a client.
//!
//! Each of a volume's recent terms has a position of its own. A leader on an old copy of its store therefore cannot erase
//! the proof of that, however far it has come.
//!
//! With `Feature::NextGroups`, most positions come with the [`NextGroup`], of which only the newest leader's latest is kept, until a position shows
//! that the store has confirmed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_chunks::Drive;
use catena_types::heartbeat::{NextGroup, TermPosition};
use catena_types::{Feature, Moment, Refusal, TargetId};
use catena_wire::storage::{self, ABSENCE_HOLDS_FOR, ABSENT_AFTER, Response};
use parking_lot::Mutex;

use super::Target;
use crate::server::Server;

/// How long a position waits for a drive that is writing another.
const PATIENCE: Duration = Duration::from_millis(100);
/// Allows for clocks that drift, and for a position that was long on its way.
const MARGIN: Duration = Duration::from_secs(1);
const REFUSED: Response = Response::Refused(Refusal::Unavailable);

/// One drive's positions.
pub struct Positions {
    /// For each volume, the oldest term first. All are durable.
    latest: Mutex<BTreeMap<u16, Vec<TermPosition>>>,
    /// Each volume's latest group, with its slot on the drive.
    next_groups: Mutex<BTreeMap<u16, (NextGroup, bool)>>,
    /// Held across disk I/O, so a hung drive keeps only one thread.
    writing: Mutex<()>,
    attendance: Mutex<Attendance>,
}

/// Tells whether a leader may have counted this drive as absent. It errs towards yes.
#[derive(Default)]
struct Attendance {
    /// When the last heartbeat was sent that the manager has answered.
    heard_at: Option<Moment>,
    returned_at: Moment,
    /// The volumes whose latest position has arrived since then.
    caught_up: BTreeSet<u16>,
}

impl Attendance {
    fn is_present(&self, now: Moment) -> bool {
        self.heard_at.is_some_and(|at| now - at < ABSENT_AFTER - MARGIN)
    }

    fn note_grant(&mut self, asked: Moment, now: Moment) {
        if !self.is_present(now) {
            (self.returned_at, self.caught_up) = (now, BTreeSet::new());
        }
        self.heard_at = Some(asked);
    }

    /// A drive has missed nothing before its first position, because it was no witness.
    fn note_position(&mut self, volume: u16, is_first: bool, is_latest: bool, now: Moment) {
        if is_first || is_latest && now - self.returned_at >= ABSENCE_HOLDS_FOR + MARGIN {
            self.caught_up.insert(volume);
        }
    }

    fn has_missed_nothing(&self, volume: u16, now: Moment) -> bool {
        self.is_present(now) && self.caught_up.contains(&volume)
    }
}

impl Positions {
    pub fn load(drive: &Drive) -> Self {
        let (mut latest, mut next_groups) = (drive.positions(), BTreeMap::new());
        for (&volume, terms) in &mut latest {
            let lineage_id = terms.last().map(|it| it.lineage.lineage_id);
            let stored =
                [false, true].into_iter().filter_map(|slot| Some((drive.next_group(volume, slot)?, slot)));
            let newest = stored
                .inspect(|(group, _)| advance(terms, group.after))
                .max_by_key(|(group, _)| (Some(group.after.lineage.lineage_id) == lineage_id, rank(group)));
            next_groups.extend(newest.map(|newest| (volume, newest)));
        }
        let (writing, attendance) = Default::default();
        Self { latest: latest.into(), next_groups: next_groups.into(), writing, attendance }
    }

    /// The manager has answered the heartbeat that was sent at `asked`.
    pub fn note_grant(&self, asked: Moment) {
        self.attendance.lock().note_grant(asked, Moment::now());
    }

    /// It never waits for the drive.
    fn of(&self, volume: u16) -> Vec<TermPosition> {
        self.latest.lock().get(&volume).cloned().unwrap_or_default()
    }

    /// Returns whether the position is durable. It waits no longer than `patience` for another call to finish.
    fn record(&self, drive: &Drive, volume: u16, mut position: TermPosition, patience: Duration) -> bool {
        let Some(_writing) = self.writing.try_lock_for(patience) else { return false };
        let mut terms = self.of(volume);
        // An idle leader repeats its position, to see that the drive is there.
        if terms.contains(&position) {
            return true;
        }
        for earlier in terms.extract_if(.., |earlier| earlier.term_id == position.term_id) {
            position.lineage.revision = position.lineage.revision.max(earlier.lineage.revision);
        }
        terms.push(position);
        terms.drain(..terms.len().saturating_sub(Drive::MAX_POSITIONS));
        let outcome =
            drive.record_positions(volume, &terms).map(|()| self.latest.lock().insert(volume, terms));
        let is_passed = |(NextGroup { after, .. }, _): &(NextGroup, bool)| {
            after.term_id == position.term_id && after.lineage.revision < position.lineage.revision
        };
        if outcome.is_ok() && self.next_groups.lock().get(&volume).is_some_and(is_passed) {
            self.next_groups.lock().remove(&volume);
            let _ = drive.drop_next_groups(volume);
        }
        outcome.inspect_err(|error| tracing::debug!(%error, "cannot record a volume's position")).is_ok()
    }

    /// Returns whether the group is durable. A deposed leader's must not take the place of its successor's.
    fn record_next_group(&self, drive: &Drive, volume: u16, group: NextGroup) -> bool {
        let Some(_writing) = self.writing.try_lock_for(PATIENCE) else { return false };
        let kept = self.next_groups.lock().get(&volume).cloned();
        let is_newest = kept.as_ref().is_none_or(|(kept, _)| {
            kept.after.lineage.lineage_id != group.after.lineage.lineage_id || rank(kept) < rank(&group)
        });
        let slot = kept.is_some_and(|(_, slot)| !slot);
        let is_durable = is_newest
            && drive.format_level().allows(Feature::NextGroups)
            && group.batch.len() <= NextGroup::MAX_BYTES
            && self.of(volume).iter().any(|it| it.term_id == group.after.term_id)
            && drive.record_next_group(volume, slot, &group).is_ok();
        if is_durable {
            advance(self.latest.lock().entry(volume).or_default(), group.after);
            self.next_groups.lock().insert(volume, (group, slot));
        }
        is_durable
    }

    fn answer(&self, volume: u16, next_group: Option<NextGroup>) -> Response {
        let is_complete = self.attendance.lock().has_missed_nothing(volume, Moment::now());
        Response::Positions(storage::Positions { terms: self.of(volume), is_complete, next_group })
    }
}

fn rank(group: &NextGroup) -> (u64, u64) {
    (group.term, group.after.lineage.revision)
}

fn advance(terms: &mut [TermPosition], to: TermPosition) {
    for position in terms.iter_mut().filter(|it| it.term_id == to.term_id) {
        position.lineage.revision = position.lineage.revision.max(to.lineage.revision);
    }
}

impl Server {
    /// Answers [`storage::Request::RecordNextGroup`].
    pub fn record_next_group(&self, volume: u16, target: TargetId, group: NextGroup) -> Response {
        self.target(target)
            .filter(|it| !it.has_failed() && it.positions.record_next_group(&it.drive, volume, group))
            .map_or(REFUSED, |it| it.positions.answer(volume, None))
    }

    /// Answers [`storage::Request::RecordPosition`].
    pub fn record_position(
        &self,
        volume: u16,
        position: TermPosition,
        named: Option<TargetId>,
        is_latest: bool,
    ) -> Response {
        let record = |target: &Target| {
            let (positions, arrived) = (&target.positions, Moment::now());
            let is_first = positions.of(volume).is_empty();
            let is_durable = positions.record(&target.drive, volume, position, PATIENCE);
            if is_durable {
                positions.attendance.lock().note_position(volume, is_first, is_latest, arrived);
            }
            is_durable
        };
        let mut targets = self.targets().map(|(_, it)| it).filter(|it| named.is_none_or(|id| it.id == id));
        if !targets.any(|it| !it.has_failed() && record(&it)) {
            return REFUSED;
        }
        named.map_or(Response::PositionRecorded, |target| self.drive_positions(volume, target))
    }

    /// Answers [`storage::Request::DrivePositions`].
    pub fn drive_positions(&self, volume: u16, target: TargetId) -> Response {
        let Some(target) = self.target(target) else { return REFUSED };
        let next_group = target.positions.next_groups.lock().get(&volume).map(|(group, _)| group.clone());
        target.positions.answer(volume, next_group)
    }

    /// Answers [`storage::Request::Positions`].
    pub fn positions(&self, volume: u16) -> Response {
        let is_complete = self.bays.unusable().is_empty();
        let terms = self.targets().flat_map(|(_, target)| target.positions.of(volume)).collect();
        Response::Positions(storage::Positions { terms, is_complete, next_group: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drive_admits_an_absence_until_it_has_a_position_from_after_any_leader_relied_on_it() {
        let (mut attendance, at) = (Attendance::default(), |seconds| Moment(Duration::from_secs(seconds)));
        attendance.note_grant(at(10), at(10));
        attendance.note_position(0, true, false, at(10));
        attendance.note_grant(at(13), at(13));
        assert!(attendance.has_missed_nothing(0, at(14)) && !attendance.has_missed_nothing(1, at(14)));
        assert!(!attendance.has_missed_nothing(0, at(13) + ABSENT_AFTER));

        // It was frozen while the grant was on its way.
        attendance.note_grant(at(14), at(20));
        attendance.note_grant(at(20), at(20));
        attendance.note_position(0, false, true, at(20) + ABSENCE_HOLDS_FOR);
        attendance.note_position(0, false, false, at(23));
        assert!(!attendance.has_missed_nothing(0, at(23)));
        attendance.note_position(0, false, true, at(23));
        assert!(attendance.has_missed_nothing(0, at(23)));
    }
}
