//! Every host overwrites and reads the same blocks and whole chunks, through descriptors that stay open.
//!
//! The edges of all calls cut a file into *cells*. Each cell must be a linearizable register, and no read may
//! show two writes side by side in one chunk where each should have hidden the other.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Workload, plain};
use crate::check::{Violation, each_path, register};
use crate::history::{Access, Call, Flush, History, Mapped, Mode, Reply, Request, SECOND, Stamp, now};
use crate::recorder::{Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "overwrite", start, audit, check };

const FILES: [&str; 2] = ["overwrite/0", "overwrite/1"];
const SIZE: u64 = 2 * CHUNK;
const BLOCK: u64 = 4096;
/// Among them one that is off the page boundaries, and one that lies in two chunks.
const BLOCKS: [u64; 5] = [0, CHUNK / 2 + 1000, CHUNK - 2 * BLOCK, CHUNK - BLOCK / 2, SIZE - BLOCK];

fn start(recorder: &'static Recorder) -> Outcome {
    for (index, path) in (0..).zip(FILES) {
        recorder.open(0, path, plain(Access::Create))?.truncate(SIZE)?;
        for (host, direct) in recorder.hosts().into_iter().flat_map(|host| [(host, false), (host, true)]) {
            recorder.spawn(move |random| {
                let file = recorder.open(host, path, Mode { direct, ..plain(Access::Update) })?;
                loop {
                    rest(random, 0..80);
                    let (may_read, may_write) = part(recorder, index, host);
                    let (offset, length) = pick_range(random);
                    match random.random_range(0..20) {
                        0 => file.sync(random.random())?,
                        1..8 if may_write => file.write(offset, length, recorder.stamp())?,
                        _ if may_read => _ = file.read(offset, length)?,
                        _ => {}
                    }
                }
            });
        }
    }
    Ok(())
}

/// Whether the host may now read and write. A file that is always contended would never be cached or owned.
fn part(recorder: &Recorder, file: u64, host: u16) -> (bool, bool) {
    let mut random = recorder.random_for(now() / (2 * SECOND) * 2 + file);
    let chosen = recorder.hosts().choose(&mut random) == Some(&host);
    match random.random_range(0..4) {
        0 => (true, true),
        1 => (true, chosen),
        2 => (true, false),
        _ => (chosen, chosen),
    }
}

fn pick_range(random: &mut Random) -> (u64, u64) {
    match random.random_range(0..40) {
        0 => (0, SIZE),
        1..4 => (random.random_range(0..2) * CHUNK, CHUNK),
        _ => (*BLOCKS.choose(random).expect("there are blocks"), BLOCK),
    }
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    for (host, path) in recorder.hosts().into_iter().flat_map(|host| FILES.map(|path| (host, path))) {
        recorder.open(host, path, plain(Access::Read))?.read(0, SIZE)?;
    }
    Ok(())
}

/// What a read saw: for each cell, where it begins and whose bytes it held.
type View = Vec<(u64, Stamp)>;

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    each_path(calls, |calls| {
        let edges = calls.iter().flat_map(|call| [range(call).start, range(call).end]);
        let edges: BTreeSet<u64> = edges.chain([CHUNK]).collect();
        let interrupted = calls.iter().filter(|call| was_interrupted(history, call));
        let interrupted =
            Vec::from_iter(interrupted.map(|&call| Call { reply: Reply::Done, ..call.clone() }));
        let writes = calls.iter().copied().chain(&interrupted);
        let writes: HashMap<Stamp, &Call> = writes.filter_map(|call| Some((stamp(call)?, call))).collect();
        let (mut violations, mut reads) = (Vec::new(), Vec::new());
        for read in calls.iter().filter(|call| matches!(call.reply, Reply::Runs(_))) {
            match view(read, &edges).and_then(|view| whole(read, view, &writes)) {
                Ok(view) => reads.push((*read, view)),
                Err(violation) => violations.push(violation),
            }
        }
        violations.extend(edges.iter().filter_map(|cell| check_cell(history, *cell, &writes, &reads)));
        violations
    })
}

/// Whether it is a write that failed only because its mount's serving process crashed. Such a write has taken effect
/// when it returns, or never does, so it cannot replace a later one. A store is left out, as its page outlives the crash.
fn was_interrupted(history: &History, call: &Call) -> bool {
    call.writes()
        && !call.answered()
        && history.timeline.crashed_during(call)
        && history.timeline.hits_during(call.host, call.start, call.end).next().is_none()
        && history.mode(call).is_some_and(|mode| mode.mapped == Mapped::No)
}

/// Whether it is a store to a mapping whose host was lost before `msync` had succeeded. The host saw the store at once.
fn is_unsynced_store(history: &History, write: &Call) -> bool {
    !write.answered()
        && is_mapped(history, write)
        && history.timeline.losses_during(write.host, history.opened(write), write.end).next().is_some()
}

/// Whether it is a write that asked for no sync, and whose host was lost before it had returned. It may have been in the buffer already.
fn is_cut_off_write(history: &History, write: &Call) -> bool {
    !write.answered()
        && history.mode(write).is_some_and(|mode| mode.flush == Flush::OnRequest)
        && history.timeline.losses_during(write.host, write.start, write.end).next().is_some()
}

fn is_mapped(history: &History, call: &Call) -> bool {
    history.mode(call).is_some_and(|mode| mode.mapped != Mapped::No)
}

fn view(read: &Call, edges: &BTreeSet<u64>) -> Result<View, Violation> {
    let Reply::Runs(runs) = &read.reply else { return Ok(View::new()) };
    if runs.iter().map(|run| run.length).sum::<u64>() != range(read).end - range(read).start {
        return Err(Violation::new("a read was short", [read]));
    }
    let (mut view, mut position) = (View::new(), range(read).start);
    for run in runs {
        if !edges.contains(&position) {
            return Err(Violation::new("a read was torn where no write begins or ends", [read]));
        }
        view.extend(edges.range(position..position + run.length).map(|cell| (*cell, run.stamp)));
        position += run.length;
    }
    Ok(view)
}

fn whole(read: &Call, view: View, writes: &HashMap<Stamp, &Call>) -> Result<View, Violation> {
    let covers =
        |stamp: Stamp, cell: u64| writes.get(&stamp).is_none_or(|write| range(write).contains(&cell));
    for (&(here, one), &(there, other)) in
        view.iter().flat_map(|one| view.iter().map(move |other| (one, other)))
    {
        if one != other && here / CHUNK == there / CHUNK && covers(one, there) && covers(other, here) {
            let both = [one, other].into_iter().filter_map(|stamp| writes.get(&stamp).copied());
            return Err(Violation::new("a read was torn between two writes", both.chain([read])));
        }
    }
    Ok(view)
}

fn check_cell(
    history: &History,
    cell: u64,
    writes: &HashMap<Stamp, &Call>,
    reads: &[(&Call, View)],
) -> Option<Violation> {
    let seen = |(read, view): &(_, View)| Some((view.iter().find(|(start, _)| *start == cell)?.1, *read));
    let mut reads: Vec<(Stamp, &Call)> = reads.iter().filter_map(seen).collect();
    let is_foreign =
        |(stamp, read): &&(Stamp, &Call)| writes.get(stamp).is_some_and(|write| write.host != read.host);
    let published: HashSet<Stamp> = reads.iter().filter(is_foreign).map(|(stamp, _)| *stamp).collect();
    // A write that never left a host which was then lost may as well never have been made.
    let may_be_lost = |write: &Call| {
        history.may_be_lost(write)
            || is_unsynced_store(history, write)
            || is_cut_off_write(history, write)
            || history.call(write.id).is_some_and(|call| was_interrupted(history, call))
    };
    let is_void = |stamp: &Stamp| {
        !published.contains(stamp) && writes.get(stamp).is_some_and(|write| may_be_lost(write))
    };
    let kept = writes.iter().filter(|(stamp, write)| range(write).contains(&cell) && !is_void(stamp));
    let kept = Vec::from_iter(kept.map(|(stamp, write)| (*stamp, *write)));
    // Its own host may read such a write, but only until another has replaced it.
    for (stamp, read) in reads.extract_if(.., |(stamp, _)| is_void(stamp)) {
        let lost = writes[&stamp];
        let between = kept.iter().find(|(_, write)| lost.end < write.start && write.settled() < read.start);
        if let Some(&(_, later)) = between {
            return Some(Violation::new("a stale read found a write that was lost", [lost, later, read]));
        }
    }
    register::check(&kept, &reads, |call| is_mapped(history, call))
}

fn range(call: &Call) -> Range<u64> {
    match call.request {
        Request::Write { offset, length, .. } | Request::Read { offset, length } => offset..offset + length,
        _ => 0..0,
    }
}

fn stamp(call: &Call) -> Option<Stamp> {
    if let Request::Write { stamp, .. } = call.request { Some(stamp) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, runs, write};

    fn seeing(sketch: &Sketch, host: u16, seen: &[(Stamp, u64)]) -> Sketch {
        sketch.and(host, "file", Request::Read { offset: 0, length: 32 }, Reply::Runs(runs(seen)))
    }

    fn written_once() -> (Sketch, u64) {
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "file");
        sketch.through(file, write(0, 32, 1), Reply::Done);
        sketch.sync(file);
        (sketch, file)
    }

    #[test]
    fn stale_short_torn_and_invented_reads_are_found() {
        let (mut sketch, file) = written_once();
        sketch.through(file, write(8, 8, 2), Reply::Done);
        sketch.begin(file, write(0, 32, 3));
        let verdict = |seen| seeing(&sketch, 1, seen).verdict(check);
        assert_eq!(verdict(&[(1, 8), (2, 8), (1, 16)]), "");
        assert_eq!(verdict(&[(3, 32)]), "");
        assert!(verdict(&[(1, 32)]).contains("stale"));
        assert!(verdict(&[(0, 32)]).contains("stale"));
        assert!(verdict(&[(3, 16)]).contains("short"));
        assert!(verdict(&[(3, 8), (2, 8), (1, 16)]).contains("torn between"));
        assert!(verdict(&[(3, 24), (1, 8)]).contains("torn where"));
        assert!(verdict(&[(9, 32)]).contains("nobody wrote"));
    }

    #[test]
    fn a_write_is_lost_only_if_it_was_unsynced_and_unseen_and_its_own_host_was_hit() {
        let (mut sketch, file) = written_once();
        sketch.through(file, write(0, 32, 2), Reply::Done);
        let loses =
            |sketch: &Sketch, victim| seeing(&sketch.then(|it| it.hit(victim)), 1, &[(1, 32)]).verdict(check);
        assert_eq!(loses(&seeing(&sketch, 0, &[(2, 32)]), 0), "");
        assert!(loses(&sketch, 2).contains("stale"));
        assert!(loses(&sketch.then(|it| it.sync(file)), 0).contains("stale"));
        assert!(loses(&seeing(&sketch, 1, &[(2, 32)]), 0).contains("stale"));
    }

    #[test]
    fn a_store_that_only_its_own_host_saw_is_lost_if_that_host_is_hit_before_the_sync_ends() {
        let verdict = |mapped, reply, witness, victim| {
            let (mut sketch, _) = written_once();
            let mode = Mode { mapped, flush: Flush::Always, ..plain(Access::Update) };
            let file = sketch.call(0, "file", Request::Open(mode), Reply::Done).id;
            sketch.through(file, write(0, 32, 2), reply).end += 30;
            let sketch = seeing(&sketch, witness, &[(2, 32)]).then(|it| it.hit(victim));
            seeing(&sketch, 1, &[(1, 32)]).verdict(check)
        };
        let failed = || Reply::Failed(libc::ECONNABORTED);
        assert_eq!(verdict(Mapped::Kept, failed(), 0, 0), "");
        assert!(verdict(Mapped::Kept, Reply::Done, 0, 0).contains("stale"));
        assert!(verdict(Mapped::Kept, failed(), 1, 0).contains("stale"));
        assert!(verdict(Mapped::Kept, failed(), 0, 2).contains("stale"));
        assert!(verdict(Mapped::No, failed(), 0, 0).contains("stale"));
    }

    #[test]
    fn a_write_that_only_its_own_host_saw_is_lost_if_that_host_is_hit_before_it_returns() {
        let verdict = |duration, witness, victim| {
            let (mut sketch, file) = written_once();
            sketch.through(file, write(0, 32, 2), Reply::Failed(libc::ECONNABORTED)).end += duration;
            let sketch = seeing(&sketch, witness, &[(2, 32)]).then(|it| it.hit(victim));
            seeing(&sketch, 1, &[(1, 32)]).verdict(check)
        };
        assert_eq!(verdict(30, 0, 0), "");
        assert!(verdict(0, 0, 0).contains("stale"));
        assert!(verdict(30, 1, 0).contains("stale"));
        assert!(verdict(30, 0, 2).contains("stale"));
    }

    /// Hosts 0 and 1 begin to store 2 and 3 over 1. Each look is a host and the value that it then sees. A look at 0
    /// stands for the end of host 0's `msync`. Host 1's never ends.
    fn during_stores(stores: Mapped, loads: Mapped, looks: &[(u16, Stamp)]) -> &'static str {
        let (mut sketch, _) = written_once();
        let mut open = |host, mapped| {
            let mode = Mode { mapped, flush: Flush::Always, ..plain(Access::Update) };
            sketch.call(host, "file", Request::Open(mode), Reply::Done).id
        };
        let (writers, readers) =
            ([0, 1].map(|host| open(host, stores)), [0, 1, 2].map(|host| open(host, loads)));
        sketch.begin(writers[1], write(0, 32, 3));
        let during = looks.iter().take_while(|(_, stamp)| *stamp != 0).count();
        sketch.through(writers[0], write(0, 32, 2), Reply::Done).end += 10 * during as u64 + 1;
        for &(host, stamp) in looks.iter().filter(|(_, stamp)| *stamp != 0) {
            let read = Request::Read { offset: 0, length: 32 };
            sketch.through(readers[usize::from(host)], read, Reply::Runs(runs(&[(stamp, 32)])));
        }
        sketch.verdict(check)
    }

    #[test]
    fn other_hosts_may_miss_a_store_that_its_own_host_has_loaded_until_its_sync_ends() {
        for looks in [
            &[(0, 2), (1, 1), (0, 0), (1, 2)][..],
            &[(0, 2), (2, 1), (0, 2), (2, 2)],
            // Both hosts have modified their own pages, which are written back in either order.
            &[(0, 2), (1, 3), (0, 2), (2, 1), (0, 0), (1, 2)],
            &[(0, 2), (1, 3), (0, 2), (2, 1), (0, 0), (0, 3)],
        ] {
            assert_eq!(during_stores(Mapped::Kept, Mapped::Kept, looks), "", "{looks:?}");
            assert!(during_stores(Mapped::No, Mapped::Kept, looks).contains("stale"), "{looks:?}");
            assert!(during_stores(Mapped::Kept, Mapped::No, looks).contains("stale"), "{looks:?}");
        }
    }

    #[test]
    fn no_host_may_miss_a_store_that_is_synced_or_that_it_has_seen_or_that_has_left_its_host() {
        for looks in [
            &[(0, 2), (0, 0), (1, 1)][..],
            &[(0, 2), (0, 1)],
            &[(0, 2), (1, 2), (2, 1)],
            &[(0, 2), (1, 2), (1, 1)],
            // Hosts must also agree on the order of the stores.
            &[(0, 2), (0, 3), (0, 2)],
            &[(0, 2), (0, 3), (2, 2)],
            &[(0, 2), (0, 3), (0, 0), (2, 2)],
            &[(0, 2), (1, 3), (0, 3), (1, 2)],
        ] {
            assert!(during_stores(Mapped::Kept, Mapped::Kept, looks).contains("stale"), "{looks:?}");
        }
    }

    #[test]
    fn a_crash_loses_no_write_silently_and_an_interrupted_write_cannot_land_late() {
        let (mut sketch, file) = written_once();
        let unreported = sketch.then(|it| {
            it.through(file, write(0, 32, 2), Reply::Done);
            it.crash_process(0);
            it.sync(file);
        });
        assert!(seeing(&unreported.then(Sketch::crash), 1, &[(1, 32)]).verdict(check).contains("stale"));
        sketch.through(file, write(0, 32, 2), Reply::Failed(libc::EIO)).end += 8;
        sketch.crash_process(0);
        assert_eq!(seeing(&sketch, 1, &[(1, 32)]).verdict(check), "");
        assert_eq!(seeing(&sketch, 1, &[(2, 32)]).verdict(check), "");
        let rewritten = sketch.and(1, "file", write(0, 32, 3), Reply::Done);
        assert!(seeing(&rewritten, 2, &[(2, 32)]).verdict(check).contains("stale"));
    }

    #[test]
    fn a_woken_host_must_not_read_its_old_buffer() {
        let (mut sketch, file) = written_once();
        sketch.through(file, write(0, 32, 2), Reply::Done);
        sketch.hit(0);
        assert_eq!(seeing(&sketch, 0, &[(2, 32)]).verdict(check), "");
        let rewritten = sketch.and(1, "file", write(0, 32, 3), Reply::Done);
        assert!(seeing(&rewritten, 0, &[(2, 32)]).verdict(check).contains("stale"));
    }

    #[test]
    fn a_woken_host_must_not_flush_over_newer_data() {
        let (mut sketch, file) = written_once();
        sketch.through(file, write(0, 32, 2), Reply::Done);
        sketch.hit(0);
        let rewritten = sketch.and(1, "file", write(0, 32, 3), Reply::Done);
        assert!(seeing(&rewritten, 2, &[(2, 32)]).verdict(check).contains("stale"));
    }
}
