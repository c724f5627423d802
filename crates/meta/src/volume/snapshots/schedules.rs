//! Scheduled snapshots. The leader takes and deletes them itself, so no host has to be up.
//!
//! A *run* of a schedule takes one snapshot, deletes the oldest beyond the number to keep, and only then records the next
//! due time. Each step is an ordinary call without a session. A snapshot is named after the start of its interval, so a
//! new leader can repeat a run without taking a second one.
//!
//! Invariants:
//! - A run that cannot take its snapshot deletes none.
//! - Retention goes by count, so neither an outage nor a wrong clock can expire all of a schedule's snapshots.
//! - While a file is [left out](super::omissions), the last snapshot that has it stays, in addition to that count.
//! - So do the snapshots from before [an outage or a loss](super::outages), while that lasts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use catena_types::{ClientId, Feature, InodeId, Moment};
use catena_wire::meta::{
    Error, MAX_SCHEDULES_PER_DIRECTORY, MAX_SCHEDULES_PER_VOLUME, Operation, Reply, Requester, Response,
    Schedule, ScheduleInfo, Serial, Timestamp,
};

use super::barrier::BARRIER_TIMEOUT;
use crate::tree::{Change, Snapshot, StoredSchedule};
use crate::volume::waiters::Waiter;
use crate::volume::{Attempt, Volume};

/// A failed attempt may have held up writers for `BARRIER_TIMEOUT`, so attempts are far apart.
const RETRY_PAUSE: Duration = Duration::from_secs(300);
const HELD_UP: &str = "waits for hosts that do not answer; see 'catena status'";

/// A directory, and an interval in seconds.
type Key = (InodeId, u32);

/// The leader's work on schedules. None of it is stored.
#[derive(Debug, Default)]
pub struct Scheduler {
    run: Option<Run>,
    /// The schedules whose last run failed or is held up: why, and when to try again.
    failures: BTreeMap<Key, (String, Moment)>,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    key: Key,
    /// The start of the interval, in seconds since the Unix epoch.
    start: i64,
    has_snapshot: bool,
    /// When the call that has yet to be answered was made.
    called_at: Option<Moment>,
}

/// How the names of a schedule's snapshots begin.
fn prefix_of(interval_seconds: u32) -> String {
    format!("every-{}-", Schedule { interval_seconds, keep: 0 }.interval())
}

impl Scheduler {
    pub fn failing_count(&self) -> u64 {
        self.failures.len() as u64
    }
}

impl Volume {
    /// Describes one of the schedules that fail, if any does.
    pub fn check_schedules(&self) -> Result<(), String> {
        let Some(((directory, _), (reason, _))) = self.scheduler.failures.first_key_value() else {
            return Ok(());
        };
        let (failing, all) = (self.scheduler.failing_count(), self.tree.snapshots.schedules.len());
        Err(format!(
            "{failing} of {all} schedules fail, such as that of the directory with inode {directory}: {reason}"
        ))
    }

    /// Describes one of the schedules whose newest snapshot is incomplete, if there is any.
    pub fn check_scheduled_snapshots(&self) -> Result<(), String> {
        if self.tree.snapshots.omissions.is_empty() && self.unstored_omissions.is_empty() {
            return Ok(());
        }
        let Some(snapshot) =
            self.tree.snapshots.schedules.keys().find_map(|&key| self.incomplete_snapshot(key))
        else {
            return Ok(());
        };
        let path = self.settings.volume.list_path(&self.tree.path(snapshot.container, &snapshot.name));
        Err(format!(
            "{path} lacks writes that were dropped, are in doubt or are on a silent host; 'catena snapshot list' names the files"
        ))
    }

    fn incomplete_snapshot(&self, key: Key) -> Option<&Snapshot> {
        let (id, newest) = self.snapshots_of_schedule(key).last()?;
        self.omissions_of(id).map(|_| newest)
    }

    /// Oldest first, with their IDs.
    fn snapshots_of_schedule(
        &self,
        (directory, interval_seconds): Key,
    ) -> impl Iterator<Item = (u64, &Snapshot)> {
        let (container, prefix) = (self.tree.container_of(directory), prefix_of(interval_seconds));
        let all = container.into_iter().flat_map(|it| self.tree.snapshots.in_container(it));
        all.filter(move |(_, snapshot)| snapshot.name.starts_with(prefix.as_bytes()))
    }

    /// Adds or changes a schedule, or removes it if it keeps nothing. No snapshot goes until its next run.
    pub(in crate::volume) fn set_schedule(
        &mut self,
        directory: InodeId,
        new: Schedule,
        by: &Requester,
    ) -> Attempt {
        if !self.tree.format_level.allows(Feature::Snapshots) {
            return Err(Error::NotFinalised.into());
        }
        self.tree.check_may_snapshot(by, directory)?;
        self.drop_schedules_of_removed_directories();
        let (key, schedules) = ((directory, new.interval_seconds), &self.tree.snapshots.schedules);
        let old = schedules.get(&key).copied();
        let is_full = self.schedules_of(directory).count() >= MAX_SCHEDULES_PER_DIRECTORY
            || schedules.len() >= MAX_SCHEDULES_PER_VOLUME
            || by.uid != 0
                && !self.tree.owner_has_room(
                    directory,
                    schedules.keys().map(|key| key.0),
                    MAX_SCHEDULES_PER_VOLUME,
                );
        if !new.is_valid() {
            return Err(Error::BadSchedule.into());
        } else if old.is_none() && new.keep == 0 {
            return Err(Error::NoSchedule.into());
        } else if old.is_none() && is_full {
            return Err(Error::TooManySchedules.into());
        } else if old.is_none() && self.tree.has_graft_below(directory) {
            return Err(Error::SnapshotCrossesVolumes.into());
        }
        let due = old.map_or(self.now.wall.seconds, |old| old.due);
        self.store_schedule(key, (new.keep > 0).then_some(StoredSchedule { keep: new.keep, due }));
        Ok(())
    }

    pub(in crate::volume) fn list_schedules(&self, directory: InodeId) -> Response {
        self.tree.record(directory)?;
        let describe = |(key, &StoredSchedule { keep, due }): (&Key, &StoredSchedule)| ScheduleInfo {
            schedule: Schedule { interval_seconds: key.1, keep },
            due: Timestamp { seconds: due, nanoseconds: 0 },
            failure: self.scheduler.failures.get(key).map(|(reason, _)| reason.clone()),
            incomplete_snapshot: self.incomplete_snapshot(*key).map(|it| it.name.clone()),
        };
        Ok(Reply::Schedules(self.schedules_of(directory).map(describe).collect()))
    }

    /// Makes the next call of the present run, or of the run that is most overdue.
    pub(in crate::volume) fn tick_schedules(&mut self) {
        let Some(run) = self.scheduler.run.or_else(|| self.next_run()) else { return };
        if let Some(called_at) = run.called_at {
            // The call goes on. It may wait for minutes, as when a leader hears from no host and so expires none.
            let is_stored = self.tree.snapshots.schedules.contains_key(&run.key);
            if is_stored
                && self.now.moment - called_at > BARRIER_TIMEOUT
                && let Entry::Vacant(entry) = self.scheduler.failures.entry(run.key)
            {
                tracing::warn!(directory = %run.key.0, "a schedule {HELD_UP}");
                entry.insert((format!("it {HELD_UP}"), self.now.moment));
            }
            return;
        }
        self.scheduler.run = None;
        let Some(&StoredSchedule { keep, .. }) = self.tree.snapshots.schedules.get(&run.key) else { return };
        let operation = self.next_operation(run, keep);
        if run.has_snapshot && (operation.is_some() || self.outage.may_last()) && !self.check_chain_report() {
            self.scheduler.run = Some(run);
            return;
        }
        let Some(operation) = operation else {
            return self.store_schedule(
                run.key,
                Some(StoredSchedule { keep, due: run.start + i64::from(run.key.1) }),
            );
        };
        self.scheduler.run = Some(Run { called_at: Some(self.now.moment), ..run });
        let (since, arrived) = (self.now.moment, Serial(self.serial));
        let waiter = Waiter {
            client: ClientId(0),
            sequence: u64::MAX,
            operation,
            since,
            arrived,
            is_scheduled: true,
            has_dropped_pages: false,
            blocked: None,
            place: None,
        };
        self.attempt(waiter, None);
    }

    /// A call may have waited for a recall, while its schedule was stopped or told to keep more.
    pub(in crate::volume) fn check_still_scheduled(&self, operation: &Operation) -> Result<(), Error> {
        let run = self.scheduler.run.ok_or(Error::NoSchedule)?;
        let keep = self.tree.snapshots.schedules.get(&run.key).ok_or(Error::NoSchedule)?.keep;
        if self.next_operation(run, keep).as_ref() == Some(operation) {
            Ok(())
        } else {
            Err(Error::NoSnapshot)
        }
    }

    /// Takes the answer to the call that [`Self::tick_schedules`] made.
    pub(in crate::volume) fn answer_scheduler(&mut self, response: Response) {
        let Some(run) = self.scheduler.run.take() else { return };
        match response {
            Ok(_) | Err(Error::SnapshotExists | Error::NoSnapshot) => {
                self.scheduler.run = Some(Run { has_snapshot: true, called_at: None, ..run });
            }
            // The directory has been removed.
            Err(Error::Stale | Error::NotFound) => self.store_schedule(run.key, None),
            Err(error) if self.tree.snapshots.schedules.contains_key(&run.key) => {
                tracing::warn!(directory = %run.key.0, "a scheduled snapshot has failed, and will be retried: {error}");
                self.scheduler.failures.insert(run.key, (error.to_string(), self.now.moment + RETRY_PAUSE));
            }
            Err(_) => {}
        }
    }

    fn next_run(&self) -> Option<Run> {
        let now = self.now.wall.seconds;
        let is_ready = |&(key, schedule): &(&Key, &StoredSchedule)| {
            // A due time over an hour too far ahead was set by a clock that was wrong.
            let is_due = schedule.due <= now || schedule.due > now + i64::from(key.1) + 3600;
            is_due && self.scheduler.failures.get(key).is_none_or(|&(_, retry)| retry <= self.now.moment)
        };
        let (&key, _) = self.tree.snapshots.schedules.iter().filter(is_ready).min_by_key(|(_, it)| it.due)?;
        Some(Run { key, start: now - now.rem_euclid(key.1.into()), has_snapshot: false, called_at: None })
    }

    /// `None` once the run is complete.
    fn next_operation(&self, run: Run, keep: u32) -> Option<Operation> {
        let ((directory, interval_seconds), requester) = (run.key, Requester::ROOT);
        if !run.has_snapshot {
            let start = Timestamp { seconds: run.start, nanoseconds: 0 }.to_string().replace(':', "");
            return Some(Operation::CreateSnapshot {
                directory,
                name: (prefix_of(interval_seconds) + &start).into(),
                requester,
            });
        }
        let own = Vec::from_iter(self.snapshots_of_schedule(run.key).map(|(id, _)| id));
        let oldest = *self.expired_snapshots(&own, keep as usize).first()?;
        Some(Operation::DeleteSnapshot {
            directory,
            name: self.tree.snapshots.table[&oldest].name.clone(),
            requester,
        })
    }

    /// They would otherwise count against the volume's limit until their next run, and no command can name them.
    fn drop_schedules_of_removed_directories(&mut self) {
        let is_removed = |(directory, _): &Key| !self.tree.record(*directory).is_ok_and(|it| it.links > 0);
        let removed = Vec::from_iter(self.tree.snapshots.schedules.keys().copied().filter(is_removed));
        removed.into_iter().for_each(|key| self.store_schedule(key, None));
    }

    fn schedules_of(&self, directory: InodeId) -> impl Iterator<Item = (&Key, &StoredSchedule)> {
        self.tree.snapshots.schedules.range((directory, 0)..=(directory, u32::MAX))
    }

    fn store_schedule(&mut self, key @ (directory, interval_seconds): Key, schedule: Option<StoredSchedule>) {
        self.scheduler.failures.remove(&key);
        self.change(Change::Schedule { directory, interval_seconds, schedule });
    }
}
