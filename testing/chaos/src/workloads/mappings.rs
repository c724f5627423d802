//! Every mount has a word of its own in each of two chunks. It changes those, and watches the others' through
//! a mapping.
//!
//! Each word must be a linearizable register, as in [`overwrite`]. So a mapping must be as current as a `read`, and a
//! store must not undo a neighbour's in the same page. Some mappings are never refreshed by an `open`. They are excused
//! only while their own host is hit, since nothing runs there that could drop a page. In [`CONTESTED`] all mounts store
//! to the same words. One file is watched with plain reads, which the mount's cache answers.

use std::ops::Range;

use rand::RngExt;

use super::{Workload, overwrite, plain};
use crate::CHUNK;
use crate::check::Violation;
use crate::history::{Access, Call, Flush, History, Mapped, Mode, Reply, Request, SECOND, Time, now};
use crate::pattern::WORD;
use crate::recorder::{Outcome, Recorder, mount_beside, rest};

pub const WORKLOAD: Workload = Workload { name: "mappings", start, audit, check };

const CONTESTED: &str = "mappings/contested";
/// With how each is changed, and how it is watched.
const FILES: [(&str, Mapped, Mapped); 5] = [
    ("mappings/stored", Mapped::ReopenedFixed, Mapped::ReopenedFixed),
    ("mappings/written", Mapped::No, Mapped::ReopenedFixed),
    ("mappings/kept", Mapped::No, Mapped::Kept),
    ("mappings/cached", Mapped::No, Mapped::No),
    (CONTESTED, Mapped::Kept, Mapped::Kept),
];
const PAGE: u64 = 4096;
/// A mount that has been frozen needs a moment to notice that its lease has ended.
const WAKE_UP_TIME: Time = 2 * SECOND;
/// Hosts take turns with the pages of a file that has changed this recently.
const TIME_OF_TURNS: Time = 30 * SECOND;
/// Each watcher's rest between reads. Only one that has rested for long can begin a read late in its mount's
/// pause, after another host has been given the file.
const RESTS_MS: [Range<u64>; 4] = [0..60, 5_000..20_000, 5_000..20_000, 5_000..20_000];

fn start(recorder: &'static Recorder) -> Outcome {
    for (index, (path, changed, watched)) in (0..).zip(FILES) {
        recorder.open(0, path, plain(Access::Create))?.truncate(2 * CHUNK)?;
        // A host that writes gives up its cached lease, and would then have nothing to go stale when it is
        // hit.
        for host in recorder.mounts().filter(|host| changed != Mapped::No || recorder.spared().contains(host))
        {
            recorder.spawn(move |random| {
                // A store includes its `msync`. A synced write cannot be excused as lost if no watcher ever
                // sees it. But a sync sets the file's time, and then the kernel drops the pages by itself at
                // the next `open`.
                let is_reopened = (changed, watched) == (Mapped::No, Mapped::ReopenedFixed);
                let flush = if is_reopened { Flush::OnRequest } else { Flush::Always };
                let mode = Mode { mapped: changed, flush, ..plain(Access::Update) };
                let file = recorder.open(host, path, mode)?;
                loop {
                    rest(random, 0..200);
                    if is_changing(recorder, index, host) {
                        file.write(word_of(path, host, changed, random.random()), WORD, recorder.stamp())?;
                    }
                }
            });
        }
        for (host, rest_ms) in recorder.mounts().flat_map(|host| RESTS_MS.map(|rest_ms| (host, rest_ms))) {
            recorder.spawn(move |random| {
                let file = recorder.open(host, path, Mode { mapped: watched, ..plain(Access::Read) })?;
                loop {
                    rest(random, rest_ms.clone());
                    // A host sees its own stores before the others can, and a fault may then drop them.
                    let other = mount_beside(recorder.any_spared(random));
                    let other =
                        if changed == Mapped::No { other } else { random.random_range(recorder.mounts()) };
                    let is_spared = recorder.spared().contains(&host);
                    let may_watch = if path == CONTESTED { is_spared } else { other != host };
                    if may_watch {
                        file.read(word_of(path, other, changed, random.random()), WORD)?;
                    }
                }
            });
        }
    }
    Ok(())
}

/// All hosts, one, or none. Pages last only while nobody changes the file.
fn is_changing(recorder: &Recorder, file: u64, host: u16) -> bool {
    let mut random = recorder.random_for(now() / (3 * SECOND) * FILES.len() as u64 + file);
    match random.random_range(0..4) {
        0 => true,
        1 => random.random_range(recorder.mounts()) == host,
        _ => false,
    }
}

/// Stores share a page. Writes do not, because a host's own write would refresh its view of that page.
fn word_of(path: &str, host: u16, changed: Mapped, is_second: bool) -> u64 {
    let host = if path == CONTESTED { 0 } else { host };
    u64::from(is_second) * CHUNK + u64::from(host) * if changed == Mapped::No { PAGE } else { WORD }
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    for (path, changed, _) in FILES {
        let file = recorder.open(0, path, plain(Access::Read))?;
        for (host, is_second) in recorder.mounts().flat_map(|host| [(host, false), (host, true)]) {
            file.read(word_of(path, host, changed, is_second), WORD)?;
        }
    }
    Ok(())
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let backdated = |&call: &&Call| {
        let is_kept = history.mode(call).is_some_and(|mode| mode.mapped == Mapped::Kept);
        let is_load = is_kept && matches!(call.request, Request::Read { .. });
        let start = if is_load { earliest(history, call) } else { call.start };
        Call { start, ..call.clone() }
    };
    let calls = Vec::from_iter(calls.iter().map(backdated));
    (overwrite::WORKLOAD.check)(history, &Vec::from_iter(&calls))
}

/// The earliest state that a kept mapping may show. One whose mount was killed keeps its pages for ever.
fn earliest(history: &History, look: &Call) -> Time {
    let hits = history.timeline.hits_during(look.host, history.opened(look), look.end);
    let hits = hits.filter(|hit| hit.killed || hit.until.saturating_add(WAKE_UP_TIME) >= look.start);
    hits.map(|hit| hit.from).fold(look.start, Time::min)
}

/// Whether the call reports the one refused merge that this workload can meet: two hosts' first stores to the same word of a file
/// that has long been unchanged. The other store must have succeeded.
pub fn is_excused_by_collision(history: &History, call: &Call) -> bool {
    let word = |call: &Call| match call.request {
        Request::Write { offset, .. } if call.path == CONTESTED => Some(offset),
        _ => None,
    };
    let stores = || history.calls.iter().filter(|call| word(call).is_some());
    let collides = |loser: &Call, winner: &Call| {
        let first = loser.start.min(winner.start);
        let is_recent =
            |store: &Call| store.answered() && store.end < first && first < store.start + TIME_OF_TURNS;
        (winner.answered() && winner.host != loser.host && word(winner) == word(loser))
            && (winner.start < loser.end && loser.start < winner.end)
            && !stores().any(is_recent)
    };
    let is_reported = |store: &&Call| {
        store.id == call.id
            || (call.request == Request::Close && store.handle == call.handle && !store.answered())
    };
    call.reply == Reply::Failed(libc::EIO)
        && call.path == CONTESTED
        && stores().filter(is_reported).any(|loser| stores().any(|winner| collides(loser, winner)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, write};

    #[test]
    fn only_simultaneous_stores_to_one_word_of_an_unchanged_file_may_collide() {
        let is_excused = |has_changed, rival_host, rival_word, is_simultaneous| {
            let mut sketch = Sketch::default();
            let [own, rival] = [0, rival_host].map(|host| sketch.open_to_write(host, CONTESTED));
            if has_changed {
                sketch.through(own, write(CHUNK, WORD, 1), Reply::Done);
            }
            if is_simultaneous {
                sketch.begin(rival, write(rival_word, WORD, 2));
            }
            let failed = [write(0, WORD, 3), Request::Close]
                .map(|request| sketch.through(own, request, Reply::Failed(libc::EIO)).clone());
            sketch.through(rival, write(rival_word, WORD, 4), Reply::Done);
            failed.map(|call| is_excused_by_collision(&sketch.history(), &call))
        };
        assert_eq!(is_excused(false, 1, 0, true), [true; 2]);
        assert_eq!(is_excused(true, 1, 0, true), [false; 2]);
        assert_eq!(is_excused(false, 0, 0, true), [false; 2]);
        assert_eq!(is_excused(false, 1, CHUNK, true), [false; 2]);
        assert_eq!(is_excused(false, 1, 0, false), [false; 2]);
    }
}
