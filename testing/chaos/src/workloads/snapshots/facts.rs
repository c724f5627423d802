//! Breaks what a read showed into *facts*, and finds from the history when each can have been true.
//!
//! A fact, such as "this word holds that write's bytes", is made true by some changes and false by others. It can be true from
//! the start of a change that makes it so, until the end of the first later change that certainly makes it false.

use std::collections::HashSet;

use super::{GRID, NAMES, TREE, stamp_in};
use crate::CHUNK;
use crate::history::{Access, Call, History, NEVER, Reply, Request, Rest, Run, Stamp, Time};
use crate::pattern::WORD;

/// One thing that a read showed.
#[derive(Debug)]
pub enum Fact {
    Word { offset: u64, stamp: Stamp },
    Size(u64),
    Record { record: Run, is_present: bool },
    Name { path: String, is_present: bool },
}

/// When a fact can have been true, with the changes that bound that time.
#[derive(Clone, Copy)]
pub struct Window<'a> {
    /// None if the fact was true from the beginning.
    pub opened_by: Option<&'a Call>,
    pub closed_by: Option<&'a Call>,
}

impl Window<'_> {
    pub fn from(&self) -> Time {
        self.opened_by.map_or(0, |change| change.start)
    }

    pub fn until(&self) -> Time {
        self.closed_by.map_or(NEVER, |change| change.end)
    }
}

pub fn is_change(call: &Call) -> bool {
    match call.request {
        Request::Open(mode) => mode.access == Access::Create,
        Request::Truncate { .. } | Request::Punch { .. } | Request::Remove(_) => true,
        Request::Link { .. } | Request::Rename { .. } | Request::Restore { .. } => true,
        _ => call.writes(),
    }
}

/// The name that the change makes, if any.
pub fn name_made(change: &Call) -> Option<&str> {
    match &change.request {
        Request::Link { to } | Request::Rename { to } | Request::Restore { to } => Some(to),
        Request::Open(_) => Some(&change.path),
        _ => None,
    }
}

/// What a reply says is there, and what it says is not, of all that the `changes` made. None if no state gives that reply.
pub fn facts(reply: &Reply, changes: &[&Call]) -> Option<Vec<Fact>> {
    match reply {
        Reply::Runs(runs) => Some(words(runs).chain([Fact::Size(size(runs))]).collect()),
        Reply::Records(records, rest @ (Rest::EndOfFile | Rest::More)) => {
            let present: HashSet<Stamp> = records.iter().map(|record| record.stamp).collect();
            let absent = changes.iter().filter_map(|change| match change.request {
                Request::Append { length, stamp }
                    if *rest == Rest::EndOfFile && !present.contains(&stamp) =>
                {
                    Some(Fact::Record { record: Run { stamp, length }, is_present: false })
                }
                _ => None,
            });
            let facts = records.iter().map(|&record| Fact::Record { record, is_present: true }).chain(absent);
            (present.len() == records.len()).then(|| facts.collect())
        }
        Reply::Names(names) => {
            // Other names are "." and "..", and those of a restore in progress.
            let ours = names.iter().filter(|name| name.split('.').next().and_then(stamp_in).is_some());
            let present: HashSet<String> = ours.map(|name| format!("{TREE}/{NAMES}/{name}")).collect();
            let made = changes.iter().filter_map(|change| name_made(change));
            let absent = made.filter(|path| !present.contains(*path)).map(|path| (path.into(), false));
            let all = absent.chain(present.iter().map(|path| (path.clone(), true)));
            Some(all.map(|(path, is_present)| Fact::Name { path, is_present }).collect())
        }
        _ => None,
    }
}

pub fn size(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.length).sum()
}

/// The first and last word of each run, and those at the grid's offsets.
fn words(runs: &[Run]) -> impl Iterator<Item = Fact> {
    let mut end = 0;
    runs.iter().flat_map(move |&Run { stamp, length }| {
        let range = end..end + length;
        end = range.end;
        let edges = [range.start, end.saturating_sub(WORD)];
        let offsets = GRID.into_iter().filter(move |offset| range.contains(offset)).chain(edges);
        offsets.map(move |offset| Fact::Word { offset, stamp })
    })
}

impl Fact {
    fn is_true_at_first(&self) -> bool {
        match self {
            Self::Word { stamp: zero, .. } | Self::Size(zero) => *zero == 0,
            Self::Record { is_present, .. } | Self::Name { is_present, .. } => !is_present,
        }
    }

    /// Whether the change can make the fact true, or does make it false. None if it has no effect on the fact.
    fn after(&self, change: &Call) -> Option<bool> {
        match (self, &change.request) {
            (&Self::Word { offset: word, stamp: seen }, &Request::Write { offset, length, stamp }) => {
                (offset..offset + length).contains(&word).then_some(stamp == seen)
            }
            (&Self::Word { offset: word, stamp }, &Request::Punch { offset, length }) => {
                (offset..offset + length).contains(&word).then_some(stamp == 0)
            }
            (&Self::Word { offset, stamp }, &Request::Truncate { size }) => {
                (offset >= size).then_some(stamp == 0)
            }
            (&Self::Size(seen), &Request::Truncate { size }) => Some(size == seen),
            (&Self::Size(seen), &Request::Write { offset, length, .. }) => {
                (offset + length >= seen).then_some(offset + length == seen)
            }
            (&Self::Record { record, is_present }, &Request::Append { length, stamp }) => {
                (record == Run { stamp, length }).then_some(is_present)
            }
            (Self::Record { is_present, .. }, Request::Truncate { .. }) => Some(!is_present),
            (Self::Name { path, is_present }, _) if name_made(change) == Some(path) => Some(*is_present),
            (Self::Name { path, is_present }, Request::Remove(_) | Request::Rename { .. }) => {
                (change.path == *path).then_some(!is_present)
            }
            _ => None,
        }
    }

    /// A write is atomic only within each chunk, so a size can end between the two parts of one.
    fn is_midway_through(&self, change: &Call) -> bool {
        matches!((self, &change.request), (Self::Size(CHUNK), &Request::Write { offset, length, .. })
            if offset < CHUNK && CHUNK < offset + length)
    }

    /// Each time in which the fact can have been true, of those that overlap the call `during`. If there is none, the error
    /// has the change that ended the last one before.
    pub fn windows<'a>(
        &self,
        history: &History,
        changes: &[&'a Call],
        during: &Call,
    ) -> Result<Vec<Window<'a>>, Option<&'a Call>> {
        let begun = || changes.iter().copied().filter(|change| change.start <= during.settled());
        let undoing = begun().filter(|change| self.after(change) == Some(false));
        let undoing = Vec::from_iter(undoing.filter(|change| is_certain(history, change, during.settled())));
        let last_undone = undoing
            .iter()
            .copied()
            .filter(|change| change.end < during.start)
            .max_by_key(|change| change.start);
        let making =
            begun().filter(|change| self.after(change) == Some(true) || self.is_midway_through(change));
        let settled = |change: Option<&Call>| change.map_or(0, Call::settled);
        let windows = making
            .map(Some)
            .chain(self.is_true_at_first().then_some(None))
            .filter(|&making| last_undone.is_none_or(|undone| undone.start <= settled(making)))
            .map(|opened_by| {
                let later = undoing.iter().copied().filter(|change| change.start > settled(opened_by));
                Window { opened_by, closed_by: later.min_by_key(|change| change.end) }
            });
        Some(Vec::from_iter(windows)).filter(|windows| !windows.is_empty()).ok_or(last_undone)
    }
}

/// Whether the change succeeded, and no failure of its own host up to the time `until` can have dropped it.
fn is_certain(history: &History, change: &Call, until: Time) -> bool {
    let timeline = &history.timeline;
    let host_failed = || {
        timeline.losses_during(change.host, history.opened(change), until).next().is_some()
            || timeline
                .crashes_of(change.host)
                .any(|crash| change.start <= crash.until && crash.from <= until)
    };
    change.answered() && !(history.may_be_lost(change) && host_failed())
}
