//! Checks that a round's history is linearizable. Nothing here does any I/O.
//!
//! A history is linearizable exactly if each object's part of it is. So each call is cut into the steps that
//! it takes on the directory, and on one file's contents and attributes, and each of those is searched by
//! itself.
//!
//! Only a *frail* host, which faults may silence for longer than its lease, may get errors. Its writes since
//! its descriptor's last sync are then *optional*. They must still take effect during their calls, so one
//! that lands late, over another host's write, is caught.

mod attributes;
mod contents;
mod names;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use catena_client::RenameMode;
pub use catena_harness::linearizability::Verdict;
use catena_harness::linearizability::{Event, Model, judge};

use crate::history::{Answer, Call, Geometry, Request};

/// The calls are in the order in which they began.
pub fn check(geometry: Geometry, calls: &[Call]) -> Verdict {
    if let Some(index) = calls.iter().position(|call| !is_possible(call)) {
        return Verdict::Wrong(vec![index]);
    }
    let mut verdicts = vec![judge::<names::Names>(events(calls, names::steps))];
    for inode in BTreeSet::from_iter(calls.iter().filter_map(|call| call.inode)) {
        let steps =
            |call: &Call| Vec::from_iter(attributes::step(call).filter(|_| call.inode == Some(inode)));
        verdicts.push(judge::<attributes::Attributes>(events(calls, steps)));
        verdicts.push(judge::<contents::Contents>(events_of_contents(geometry, calls, inode)));
    }
    let gravity = |verdict: &Verdict| match verdict {
        Verdict::Explained => 0,
        Verdict::Undecided => 1,
        Verdict::Wrong(_) => 2,
    };
    verdicts.into_iter().max_by_key(gravity).expect("the directory was judged")
}

/// Whether the call could have had its answer in any state at all.
fn is_possible(call: &Call) -> bool {
    let Some(errno) = call.errno() else { return true };
    match (&call.request, errno) {
        (_, libc::EIO | libc::ESTALE) => call.is_frail,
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
        let time = call.time.clone();
        steps(call).into_iter().map(move |step| Event {
            call: index,
            step,
            time: time.clone(),
            is_optional: false,
        })
    };
    calls.iter().enumerate().flat_map(of_call).collect()
}

fn events_of_contents(geometry: Geometry, calls: &[Call], inode: u64) -> Vec<Event<contents::Step>> {
    let on_file = Vec::from_iter(calls.iter().filter(|call| call.inode == Some(inode)));
    let doubts = Vec::from_iter(on_file.iter().filter_map(|call| doubt(call, &on_file)));
    let steps = |call: &Call| match call.inode == Some(inode) {
        true => contents::steps(call, geometry, doubt(call, &on_file).is_some()),
        false => Vec::new(),
    };
    let mut events = events(calls, steps);
    events.retain_mut(|event| {
        let call = &calls[event.call];
        if contents::Contents::only_looks(&event.step) {
            // Until they were lost, their own host could read the writes, and others could see their size.
            let sees_buffers = call.is_frail || matches!(call.answer, Answer::Status { .. });
            let overlaps =
                |doubt: &Range<Duration>| doubt.start <= call.time.end && call.time.start <= doubt.end;
            return !(sees_buffers && doubts.iter().any(overlaps));
        }
        event.is_optional = doubt(call, &on_file).is_some();
        if call.errno().is_some() {
            event.time.end = Duration::MAX;
        }
        true
    });
    contents::place_appends(&mut events);
    events
}

/// For a change that may have been lost: from when it was made until its thread was told so.
fn doubt(change: &Call, on_file: &[&Call]) -> Option<Range<Duration>> {
    use Request::{Allocate, Append, Close, Punch, Sync, Truncate, Write};
    let writes = |call: &Call| matches!(call.request, Write { .. } | Append { .. } | Punch(_));
    let resizes = matches!(change.request, Truncate(_) | Allocate(_));
    if !change.is_frail || !(writes(change) || (resizes && change.errno().is_some())) {
        return None;
    }
    let mut later =
        on_file.iter().filter(|call| call.thread == change.thread && call.time.start >= change.time.start);
    let word = later.find(|call| call.errno() == Some(libc::EIO) || matches!(call.request, Sync | Close))?;
    word.errno().map(|_| change.time.start..word.time.end)
}
