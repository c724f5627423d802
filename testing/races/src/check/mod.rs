//! Checks that a round's history is linearizable. Nothing here does any I/O.
//!
//! A history is linearizable exactly if each object's part of it is. So each call is cut into the steps that
//! it takes on the directory, and on one file's contents and attributes, and each of those is searched by
//! itself.
//!
//! Only a *frail* host, which faults may silence for longer than its lease, may get errors, except that any host's sync,
//! rename, link or writer's close may report that a frail host has lost writes, or had the file mapped, and reads may fail after such a rename or link. Its writes since the file's last sync are *optional*.
//! They must still take effect during their calls, so one
//! that lands late, over another host's write, is caught.
//!
//! A frail host may also lose its locks. No change that it makes under a lock may then take effect after another host has
//! been granted that lock. A change that fails takes effect before its call returns or never, and with `EINTR` never.
//!
//! A host that is frail only because it crashes is held to more: it keeps its locks, and its calls that change nothing never
//! fail, except reads of a file whose writes it may have lost. A change that fails there may have taken effect, but only
//! before the call returned.

mod attributes;
mod contents;
mod names;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use catena_client::{LockKind, RenameMode};
pub use catena_harness::linearizability::Verdict;
use catena_harness::linearizability::{Event, Model, judge};

use crate::history::{Answer, Call, Cell, Geometry, Opening, Request};

/// The calls are in the order in which they began.
pub fn check(geometry: Geometry, calls: &[Call]) -> Verdict {
    if let Some(index) = calls.iter().position(|call| !is_possible(call, calls)) {
        return Verdict::Wrong(vec![index]);
    }
    let inodes = BTreeSet::from_iter(calls.iter().filter_map(|call| call.inode));
    let listed = calls.iter().flat_map(|call| match &call.answer {
        Answer::Entries(entries) => &entries[..],
        _ => &[],
    });
    let seen = BTreeSet::from_iter(listed.map(|entry| entry.1).chain(inodes.iter().copied()));
    let steps_on_names = |call: &Call| match was_cut_short(call) {
        true => names::steps_if_done(call, &seen),
        false => names::steps(call),
    };
    let mut verdicts = vec![judge::<names::Names>(events(calls, steps_on_names))];
    for &inode in &inodes {
        let steps = |call: &Call| {
            let may_be_done = was_cut_short(call) || reports_lost_stores(call);
            let answer = if may_be_done { &Answer::Done } else { &call.answer };
            Vec::from_iter(attributes::step(call, answer).filter(|_| call.inode == Some(inode)))
        };
        let mut on_attributes = events(calls, steps);
        on_attributes.extend(events_of_failed_locks(calls, inode));
        verdicts.push(judge::<attributes::Attributes>(on_attributes));
        verdicts.push(contents::judge(events_of_contents(geometry, calls, inode)));
    }
    let gravity = |verdict: &Verdict| match verdict {
        Verdict::Explained => 0,
        Verdict::Undecided => 1,
        Verdict::Wrong(_) => 2,
    };
    verdicts.into_iter().max_by_key(gravity).expect("the directory was judged")
}

/// Whether a crash may have failed the call after it had taken effect.
fn was_cut_short(call: &Call) -> bool {
    call.may_crash && call.errno() == Some(libc::EIO) && !reports_lost_stores(call)
}

/// An unlock releases the lock and gives `EIO` if a crash has dropped changes to any file that its process has mapped. That
/// file may belong to another round.
fn reports_lost_stores(call: &Call) -> bool {
    call.only_crashes()
        && matches!(call.request, Request::Lock(LockKind::Unlock))
        && call.errno() == Some(libc::EIO)
}

/// Whether the call's host had begun a write to the file that it had not synced before the call. If a crash loses the
/// write, reads fail until the next `open`.
fn follows_unsynced_write(call: &Call, calls: &[Call]) -> bool {
    let is_own = |other: &&Call| other.host == call.host && other.inode == call.inode;
    let own = || calls.iter().filter(is_own);
    let is_synced = |write: &Call| {
        let mut later = own().filter(|it| it.thread == write.thread && it.time.start >= write.time.start);
        let word =
            later.find(|it| it.errno().is_some() || matches!(it.request, Request::Sync | Request::Close));
        word.is_some_and(|word| word.errno().is_none() && word.time.end < call.time.start)
    };
    own().any(|other| writes(other) && other.time.start <= call.time.end && !is_synced(other))
}

fn may_report_a_loss(call: &Call, calls: &[Call]) -> bool {
    may_be_first_report(call, calls) || may_repeat_a_report(call, calls) || may_report_a_mapping(call, calls)
}

/// The renames and links that may have been refused by the end of the call, and may concern its file. A failed open does not
/// say which file it found.
fn refusals<'a>(call: &'a Call, calls: &'a [Call]) -> impl Iterator<Item = &'a Call> {
    let may_concern = |it: &&Call| match it.request {
        Request::Rename(..) => true,
        Request::Link(_) => {
            it.inode == call.inode || matches!(call.request, Request::Open(..) | Request::Rename(..))
        }
        _ => false,
    };
    let has_failed = |it: &&Call| matches!(it.errno(), Some(libc::EIO | libc::EINTR | libc::ESTALE));
    calls.iter().filter(may_concern).filter(has_failed).filter(|it| it.time.start <= call.time.end)
}

/// Whether the call may have found the file mapped by a host that had expired, and had it open for writing at a load.
fn may_report_a_mapping(call: &Call, calls: &[Call]) -> bool {
    let is_about = |it: &Call| it.inode == call.inode || matches!(call.request, Request::Rename(..));
    // A thread keeps its mapping until it closes the file, and the mount hears of that only afterwards.
    let was_open_for_writing = |peek: &Call| {
        let mut own = calls.iter().filter(|it| (&it.host, it.inode) == (&peek.host, peek.inode));
        own.any(|it| {
            matches!(it.request, Request::Open(_, opening) if !opening.read_only)
                && it.time.start <= call.time.end
        })
    };
    let peeks =
        calls.iter().filter(|it| matches!(it.request, Request::Peek(_)) && it.may_expire() && is_about(it));
    peeks.filter(|it| it.time.start <= call.time.end).any(was_open_for_writing)
}

/// Whether a load may fail inside the file. A crash alone is no reason for that.
fn may_page_fail(peek: &Call, calls: &[Call]) -> bool {
    peek.may_expire()
        || peek.is_frail && follows_unsynced_write(peek, calls)
        || may_be_unreadable(peek, calls)
}

/// Whether the call reads a file whose rename or link has been refused for a loss that may still be unreported.
fn may_be_unreadable(call: &Call, calls: &[Call]) -> bool {
    let is_lost = |it: &Call| may_be_first_report(it, calls) || may_report_a_mapping(it, calls);
    match call.request {
        Request::Open(_, opening) => opening.read_only && refusals(call, calls).any(is_lost),
        Request::Read(_) | Request::Peek(_) => refusals(call, calls)
            .any(|it| may_be_first_report(call, calls) || may_report_a_mapping(it, calls) && is_lost(call)),
        _ => false,
    }
}

/// Whether a frail host had begun to write or create the call's file, and has made a change to it that no sync had saved
/// or reported, and no truncate removed, before the call. For a host that is not frail, the change must be one that may be left unsynced. A rename
/// does not say which file it moves, nor a failed create which it made.
fn may_be_first_report(call: &Call, calls: &[Call]) -> bool {
    let creates = |other: &Call| matches!(other.request, Request::Open(_, opening) if opening.create);
    let is_nameless =
        |other: &Call| creates(other) && matches!(other.errno(), Some(libc::EIO | libc::ESTALE));
    let is_about = |other: &Call| other.inode == call.inode || matches!(call.request, Request::Rename(..));
    let is_settled = |change: &Call| {
        let between = |it: &&Call| change.time.end < it.time.start && it.time.end < call.time.start;
        calls.iter().filter(between).filter(|it| it.inode == change.inode).any(|it| {
            let is_saved = it.is_frail && change.errno().is_none() && it.errno().is_none();
            matches!(it.request, Request::Sync) && (!it.is_frail || is_saved)
                || opens_to_empty(it) && it.errno().is_none() && !it.is_frail
        })
    };
    let earlier = || calls.iter().filter(|other| other.is_frail && other.time.start <= call.time.end);
    let may_be_unsynced = |it: &Call| match it.request {
        _ if !call.is_frail && !call.meta_may_fail && is_beside_a_writer(it, calls) => false,
        // A new meta leader assumes that each writer of a log which does not return had appends pending.
        Request::Write { .. } | Request::Append { .. } => !is_synchronous(it, calls) || is_log(it, calls),
        _ => call.is_frail && it.request.changes_contents(),
    };
    let changes = || earlier().filter(|it| is_about(it) && (creates(it) || may_be_unsynced(it)));
    earlier().any(is_nameless)
        || changes().any(|it| creates(it) || writes(it)) && changes().any(|it| !is_settled(it))
}

/// Whether a host that is not frail had the file open for writing all through a change, which could then not be buffered.
/// Writes that add up to a slice still could.
fn is_beside_a_writer(change: &Call, calls: &[Call]) -> bool {
    let on_file = || calls.iter().filter(|it| it.inode == change.inode);
    let is_closed = |open: &Call| {
        let own = on_file().filter(|it| (&it.host, it.thread) == (&open.host, open.thread));
        own.filter(|it| matches!(it.request, Request::Close))
            .any(|close| (open.time.end..=change.time.end).contains(&close.time.start))
    };
    let opens = on_file().filter(|it| matches!(it.request, Request::Open(_, opening) if !opening.read_only));
    let mut opens = opens.filter(|it| !it.is_frail && it.errno().is_none());
    !change.may_be_slice && opens.any(|open| open.time.end < change.time.start && !is_closed(open))
}

/// The calls that the call's thread has made through the descriptor, from this call back to the `open`.
fn through_descriptor<'a>(call: &'a Call, calls: &'a [Call]) -> impl Iterator<Item = &'a Call> {
    let is_own =
        |it: &&Call| (&it.host, it.thread) == (&call.host, call.thread) && it.time.start <= call.time.start;
    let opened_at = calls
        .iter()
        .filter(is_own)
        .rfind(|it| matches!(it.request, Request::Open(..)))
        .map(|it| it.time.start);
    calls.iter().filter(is_own).filter(move |it| Some(it.time.start) >= opened_at)
}

fn is_synchronous(call: &Call, calls: &[Call]) -> bool {
    through_descriptor(call, calls).any(|it| matches!(it.request, Request::Open(_, opening) if opening.sync))
}

fn is_writable(call: &Call, calls: &[Call]) -> bool {
    through_descriptor(call, calls)
        .any(|it| matches!(it.request, Request::Open(_, opening) if !opening.read_only))
}

fn is_log(call: &Call, calls: &[Call]) -> bool {
    calls.iter().any(|it| it.inode == call.inode && matches!(it.request, Request::Append { .. }))
}

/// A `Truncate(0)` need not empty the file, since the first cell may lie at any offset.
fn opens_to_empty(call: &Call) -> bool {
    matches!(call.request, Request::Open(_, Opening { truncate: true, .. }))
}

/// Whether the call is its descriptor's first sync or close since another one made the first report of a loss while it was open.
fn may_repeat_a_report(call: &Call, calls: &[Call]) -> bool {
    let on_file = || calls.iter().filter(|it| it.inode == call.inode);
    let is_own = |it: &&Call| (&it.host, it.thread) == (&call.host, call.thread);
    let own = on_file().filter(is_own).filter(|it| it.time.start < call.time.start);
    let checks = own.filter(|it| matches!(it.request, Request::Open(..) | Request::Sync));
    let Some(checked_at) = checks.map(|it| it.time.start).max() else { return false };
    let mut reports =
        on_file().filter(|it| !is_own(it) && matches!(it.request, Request::Sync) && it.errno().is_some());
    matches!(call.request, Request::Sync | Request::Close)
        && reports.any(|it| {
            it.time.end > checked_at && it.time.start < call.time.end && may_be_first_report(it, calls)
        })
}

/// Whether a sync on any host has said that a change which had returned is durable. It says nothing once another sync
/// may have reported the change's loss, or the file may have been emptied.
fn is_synced(change: &Call, on_file: &[&Call]) -> bool {
    let may_clear_error = |call: &Call| {
        opens_to_empty(call) || matches!(call.request, Request::Truncate(0)) || call.errno().is_some()
    };
    let later = || on_file.iter().filter(|call| call.time.end > change.time.start);
    let syncs =
        later().filter(|call| matches!(call.request, Request::Sync) && call.time.start > change.time.end);
    let mut syncs = syncs.filter(|sync| sync.errno().is_none());
    syncs.any(|sync| !later().any(|call| may_clear_error(call) && call.time.start < sync.time.end))
}

/// For a change under a lock that its host has lost: by when another host had been granted that lock.
fn lock_passed_on(change: &Call, calls: &[Call]) -> Option<Duration> {
    if !change.may_expire() || !change.request.changes_contents() {
        return None;
    }
    let granted = calls.iter().filter(|call| call.inode == change.inode && call.errno().is_none());
    let locks = granted
        .filter_map(|call| if let Request::Lock(kind) = call.request { Some((call, kind)) } else { None });
    let own = || locks.clone().filter(|(call, _)| call.thread == change.thread);
    let (held, kind) =
        own().rfind(|(call, _)| call.time.start < change.time.start).filter(|it| it.1 != LockKind::Unlock)?;
    let until = own()
        .map(|(call, _)| call.time.start)
        .find(|&start| start > change.time.start)
        .unwrap_or(Duration::MAX);
    let conflicts = |other| other != LockKind::Unlock && [kind, other].contains(&LockKind::Write);
    let rivals = locks.clone().filter(|&(call, other)| call.host != change.host && conflicts(other));
    rivals
        .map(|(call, _)| &call.time)
        .filter(|time| held.time.end < time.start && time.end < until)
        .map(|time| time.end)
        .min()
}

fn writes(call: &Call) -> bool {
    matches!(call.request, Request::Write { .. } | Request::Append { .. } | Request::Punch(_))
}

fn survives_a_crash(request: &Request) -> bool {
    use Request::{Find, GetTag, List, Lock, Open, Peek, Read, Stat};
    matches!(request, Find(_) | List | Read(_) | Peek(_) | Stat | GetTag | Lock(_))
        || matches!(request, Open(_, opening) if !opening.create)
}

/// Whether the call could have had its answer in any state at all.
fn is_possible(call: &Call, calls: &[Call]) -> bool {
    let Some(errno) = call.errno() else {
        return lock_passed_on(call, calls).is_none_or(|passed| call.time.start <= passed);
    };
    match (&call.request, errno) {
        (Request::Sync | Request::Rename(..) | Request::Link(_), libc::EIO)
            if may_report_a_loss(call, calls) =>
        {
            true
        }
        (Request::Close, libc::EIO) if is_writable(call, calls) && may_report_a_loss(call, calls) => true,
        (_, libc::EIO) if may_be_unreadable(call, calls) => true,
        _ if reports_lost_stores(call) => true,
        (Request::Read(_), libc::EIO) if call.only_crashes() => follows_unsynced_write(call, calls),
        (request, libc::EIO | libc::ESTALE) if call.only_crashes() => !survives_a_crash(request),
        (_, libc::EIO | libc::ESTALE) => call.is_frail,
        (_, libc::EINTR) => call.was_killed,
        (Request::Open(_, opening), libc::ENOENT) => !opening.create,
        (Request::Open(_, opening), libc::EEXIST) => opening.exclusive,
        (Request::Find(_) | Request::Unlink(_) | Request::Rename(..) | Request::Link(_), libc::ENOENT) => {
            true
        }
        (Request::Link(_) | Request::Rename(_, _, RenameMode::NoReplace), libc::EEXIST) => true,
        (Request::GetTag, libc::ENODATA) | (Request::Lock(_), libc::EAGAIN) => true,
        _ => false,
    }
}

fn events<Step>(calls: &[Call], steps: impl Fn(&Call) -> Vec<Step>) -> Vec<Event<Step>> {
    let of_call = |(index, call): (usize, &Call)| {
        let (time, is_optional) = (call.time.clone(), was_cut_short(call));
        steps(call).into_iter().map(move |step| Event { call: index, step, time: time.clone(), is_optional })
    };
    calls.iter().enumerate().flat_map(of_call).collect()
}

/// Meta may have granted a lock to a host that then expired before it heard so. The lock is gone once the call has failed.
/// A call that outlasts a lease may instead ask again, and be granted the lock a second time.
fn events_of_failed_locks(calls: &[Call], inode: u64) -> Vec<Event<attributes::Step>> {
    let mut events = Vec::new();
    for (index, call) in calls.iter().enumerate() {
        if let Request::Lock(LockKind::Read | LockKind::Write) = call.request
            && call.inode == Some(inode)
            && call.may_expire()
            && let outlasts_lease = call.time.end - call.time.start >= catena_wire::meta::SESSION_LEASE
            && (call.errno() == Some(libc::EIO) || call.errno().is_none() && outlasts_lease)
            && let Some(grant) = attributes::step(call, &Answer::Done)
        {
            let after = call.time.end + Duration::from_nanos(1);
            let release = attributes::Step::Unlock { thread: call.thread };
            events.push(Event { call: index, step: grant, time: call.time.clone(), is_optional: true });
            if call.errno().is_some() {
                events.push(Event { call: index, step: release, time: after..after, is_optional: false });
            }
        }
    }
    events
}

fn events_of_contents(geometry: Geometry, calls: &[Call], inode: u64) -> Vec<Event<contents::Step>> {
    let on_file = Vec::from_iter(calls.iter().filter(|call| call.inode == Some(inode)));
    let doubts = Vec::from_iter(on_file.iter().filter_map(|call| Some((call, doubt(call, &on_file)?))));
    let is_in_doubt = |cell: Cell| {
        doubts.iter().any(|(change, _)| match &change.request {
            Request::Write { cells, .. } | Request::Append { cells, .. } => cells.contains(&cell),
            _ => false,
        })
    };
    let steps = |call: &Call| match (&call.request, &call.answer) {
        _ if call.inode != Some(inode) || call.errno() == Some(libc::EINTR) => Vec::new(),
        // A page that fails for no other reason must lie past the end of the file.
        (&Request::Peek(at), Answer::Cells(cells)) if cells.is_empty() && !may_page_fail(call, calls) => {
            vec![contents::Step::Peek(at, 0)]
        }
        _ => contents::steps(call, geometry, doubt(call, &on_file).is_some()),
    };
    // Until changes were lost, their own host could see them. So only what none of them explains is checked.
    let certain_steps = |call: &Call| {
        let overlaps = |doubt: &Range<Duration>| doubt.start <= call.time.end && call.time.start <= doubt.end;
        if !call.is_frail || !doubts.iter().any(|(_, doubt)| overlaps(doubt)) {
            return steps(call);
        }
        let (looks, mut kept): (Vec<_>, Vec<_>) =
            steps(call).into_iter().partition(contents::Contents::only_looks);
        let doubtful = || doubts.iter().map(|(change, _)| &change.request);
        let may_be_cut = doubtful().any(|request| matches!(request, Request::Truncate(_)));
        let may_be_punched =
            |at| doubtful().any(|request| matches!(request, Request::Punch(hole) if hole.contains(&at)));
        let is_explained =
            |at, cell| if cell == 0 { may_be_cut || may_be_punched(at) } else { is_in_doubt(cell) };
        let seen = looks.iter().flat_map(contents::Step::cells).filter(|&(at, cell)| !is_explained(at, cell));
        kept.extend(seen.map(|(at, cell)| contents::Step::Peek(at, cell)));
        let sizes = looks.iter().filter_map(contents::Step::end_of_file).filter(|_| !may_be_cut);
        kept.extend(sizes.map(contents::Step::SizeAtMost));
        kept
    };
    let mut events = events(calls, certain_steps);
    events.retain_mut(|event| {
        let call = &calls[event.call];
        if contents::Contents::only_looks(&event.step) {
            return true;
        }
        event.is_optional = doubt(call, &on_file).is_some();
        event.time.end = event.time.end.min(lock_passed_on(call, calls).unwrap_or(Duration::MAX));
        event.time.start <= event.time.end
    });
    events
}

/// For a change that may have been lost: from when it was made until its thread was told so.
fn doubt(change: &Call, on_file: &[&Call]) -> Option<Range<Duration>> {
    use Request::{Allocate, Close, Sync, Truncate};
    let resizes = matches!(change.request, Truncate(_) | Allocate(_));
    if !change.is_frail
        || !(writes(change) || (resizes && change.errno().is_some()))
        || is_synced(change, on_file)
    {
        return None;
    }
    let later =
        on_file.iter().filter(|call| call.thread == change.thread && call.time.start >= change.time.start);
    // Once a write has failed, so does every truncate through its descriptor. That says nothing about later writes.
    let earlier = on_file.iter().filter(|it| it.thread == change.thread && it.time.start < change.time.start);
    let mut since_open = earlier.rev().take_while(|it| !matches!(it.request, Request::Open(..)));
    let follows_failure = writes(change) && since_open.any(|it| writes(it) && it.errno() == Some(libc::EIO));
    let tells = |call: &Call| {
        call.errno() == Some(libc::EIO) && !(follows_failure && matches!(call.request, Truncate(_)))
    };
    let mut words = later.filter(|call| tells(call) || matches!(call.request, Sync | Close));
    let word = words.next().filter(|word| word.errno().is_some())?;
    // A kill drops nothing. The change may stay buffered, and be lost only later.
    match words.find(|next| word.was_killed && !next.was_killed) {
        Some(next) if next.errno().is_some() => Some(change.time.start..next.time.end),
        Some(_) if change.errno().is_none() => None,
        _ => Some(change.time.start..word.time.end),
    }
}
