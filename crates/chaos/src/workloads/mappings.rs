//! Every mount has a word of its own in each of two pages. It changes those, and watches the others' through a mapping.
//!
//! Each word must be a linearizable register, as in [`overwrite`](super::overwrite). So a mapping must be current after
//! an `open`, and a store must not undo a neighbour's in the same page. Mappings of the third file are never refreshed
//! by an `open`. They may lag by [`LAG_MAX`], not counting the time for which their host was hit.

use rand::RngExt;

use super::{Workload, overwrite, plain};
use crate::check::Violation;
use crate::history::{Access, Call, Flush, History, Mapped, Mode, Request, SECOND, Time, now};
use crate::pattern::WORD;
use crate::recorder::{Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "mappings", start, audit, check };

const LAGGING: &str = "mappings/lagging";
/// With how each is changed, and how it is watched.
const FILES: [(&str, Mapped, Mapped); 3] = [
    ("mappings/stored", Mapped::Reopened, Mapped::Reopened),
    ("mappings/written", Mapped::No, Mapped::Reopened),
    (LAGGING, Mapped::No, Mapped::Kept),
];
const PAGES: [u64; 2] = [0, CHUNK];
/// The documents say a little over a second. Dropping a page can also wait for a read that a fault has stalled.
const LAG_MAX: Time = 10 * SECOND;

fn start(recorder: &'static Recorder) -> Outcome {
    for (index, (path, changed, watched)) in (0..).zip(FILES) {
        recorder.open(0, path, plain(Access::Create))?.truncate(2 * CHUNK)?;
        for host in recorder.mounts() {
            recorder.spawn(move |random| {
                let mode = Mode { mapped: changed, flush: Flush::Always, ..plain(Access::Update) };
                let file = recorder.open(host, path, mode)?;
                loop {
                    rest(random, 0..200);
                    if is_changing(recorder, index, host) {
                        file.write(word_of(host, random), WORD, recorder.stamp())?;
                    }
                }
            });
            recorder.spawn(move |random| {
                let file = recorder.open(host, path, Mode { mapped: watched, ..plain(Access::Read) })?;
                loop {
                    rest(random, 0..60);
                    // A host sees its own stores before the others can.
                    let other = random.random_range(recorder.mounts());
                    if other != host {
                        file.read(word_of(other, random), WORD)?;
                    }
                }
            });
        }
    }
    Ok(())
}

/// All hosts, one, or none. Pages last only while nobody changes the file.
fn is_changing(recorder: &Recorder, file: u64, host: u16) -> bool {
    let mut random = recorder.random_for(now() / (3 * SECOND) * 3 + file);
    match random.random_range(0..4) {
        0 => true,
        1 => random.random_range(recorder.mounts()) == host,
        _ => false,
    }
}

fn word_of(host: u16, random: &mut Random) -> u64 {
    PAGES[random.random_range(0..PAGES.len())] + u64::from(host) * WORD
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    for (path, ..) in FILES {
        let file = recorder.open(0, path, plain(Access::Read))?;
        for page in PAGES {
            file.read(page, recorder.mounts().len() as u64 * WORD)?;
        }
    }
    Ok(())
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let backdated = |&call: &&Call| {
        let lags = call.path == LAGGING && matches!(call.request, Request::Read { .. });
        let start = if lags && !history.is_audit(call) { earliest(history, call) } else { call.start };
        Call { start, ..call.clone() }
    };
    let calls = Vec::from_iter(calls.iter().map(backdated));
    (overwrite::WORKLOAD.check)(history, &Vec::from_iter(&calls))
}

/// The earliest state that a lagging mapping may show.
fn earliest(history: &History, look: &Call) -> Time {
    let start = look.start.saturating_sub(LAG_MAX);
    let hits = history.timeline.hits_during(look.host, start, look.end);
    hits.map(|hit| hit.from.saturating_sub(LAG_MAX)).fold(start, Time::min)
}
