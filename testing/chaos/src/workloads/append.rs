//! Every host appends records of 100 B to 1 MiB to two files, by `O_APPEND` or `RWF_APPEND`.
//!
//! All hosts tail one of the files. A read makes appends durable, as a sync does, so the other file is seldom
//! read or synced. Whenever a fault comes, some of its appends have therefore returned and are on no disk.
//!
//! A third file gets small records too, and every two seconds one of 1 to 16 MiB from all hosts at once.
//! Those go straight to the chains, so a fault finds records that are written behind others that are not. One
//! host tails it.
//!
//! The audit's reading of the file is the reference. It must hold each record once, whole, and in an order
//! that agrees with the clock. Every earlier reading must be a part of it, and must reach at least as far as
//! the appends that had returned, and as the readings that had.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use rand::RngExt;

use super::{Workload, either, plain};
use crate::check::{Violation, each_path};
use crate::faults::CLIENT_LEASE;
use crate::history::{Access, Call, History, NEVER, Reply, Request, Rest, Run, Stamp, Time};
use crate::pattern::MAX_RECORD;
use crate::recorder::{File, Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "append", start, audit, check };

const TAILED: &str = "append/tailed";
const UNWATCHED: &str = "append/unwatched";
const LARGE: &str = "append/large";
/// The longest record in the first two files.
const MAX_SMALL_RECORD: u64 = 1 << 20;
const LARGE_RECORD_INTERVAL: Duration = Duration::from_secs(2);

fn start(recorder: &'static Recorder) -> Outcome {
    let began = Instant::now();
    for (path, syncs, pause_ms) in [(TAILED, 0.1, 100), (UNWATCHED, 0.002, 20_000), (LARGE, 0.002, 500)] {
        recorder.open(0, path, plain(Access::Create))?;
        for host in recorder.hosts() {
            recorder.spawn(move |random| keep_appending(recorder, host, path, syncs, began, random));
            if path == LARGE && host != 0 {
                continue;
            }
            recorder.spawn(move |random| {
                let (file, mut offset) = (recorder.open(host, path, either(Access::Read, random))?, 0);
                loop {
                    offset = read_on(&file, path, offset)?;
                    if random.random_bool(0.3) {
                        file.stat()?;
                    }
                    rest(random, 0..pause_ms);
                }
            });
        }
    }
    Ok(())
}

/// Closes the file now and then, and so learns of any append that was dropped.
fn keep_appending(
    recorder: &Recorder,
    host: u16,
    path: &str,
    syncs: f64,
    began: Instant,
    random: &mut Random,
) -> Outcome {
    let by_flag = recorder.mounts().contains(&host) && random.random_bool(0.3);
    let file =
        recorder.open(host, path, either(if by_flag { Access::Update } else { Access::Append }, random))?;
    let mut last_interval = u128::MAX;
    for _ in 0..random.random_range(100..600) {
        let interval = began.elapsed().as_millis() / LARGE_RECORD_INTERVAL.as_millis();
        let is_large = path == LARGE && std::mem::replace(&mut last_interval, interval) < interval;
        file.append(if is_large { pick_large_length(random) } else { pick_length(random) })?;
        if random.random_bool(syncs) {
            file.sync(random.random())?;
        }
        rest(random, 0..60);
    }
    file.close()
}

fn pick_length(random: &mut Random) -> u64 {
    match random.random_range(0..200) {
        0 => MAX_SMALL_RECORD,
        1..3 => random.random_range(100..MAX_SMALL_RECORD),
        3..20 => random.random_range(100..64 << 10),
        20..40 => 100,
        _ => random.random_range(100..4096),
    }
}

fn pick_large_length(random: &mut Random) -> u64 {
    match random.random_range(0..20) {
        0 => MAX_RECORD,
        1..4 => random.random_range(CHUNK..MAX_RECORD),
        4..6 => MAX_SMALL_RECORD + 1,
        _ => random.random_range(MAX_SMALL_RECORD..CHUNK),
    }
}

/// Reads as far as there are whole records, and returns where that is.
fn read_on(file: &File, path: &str, mut offset: u64) -> Outcome<u64> {
    let length = if path == LARGE { MAX_RECORD } else { MAX_SMALL_RECORD };
    while let Reply::Records(records, rest) = file.scan(offset, length)? {
        offset += total(&records);
        if rest != Rest::More {
            break;
        }
    }
    Ok(offset)
}

fn total(records: &[Run]) -> u64 {
    records.iter().map(|record| record.length).sum()
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    let read = |path| read_on(&recorder.open(0, path, plain(Access::Read))?, path, 0).map(drop);
    [TAILED, UNWATCHED, LARGE].into_iter().try_for_each(read)
}

/// The file as the audit found it.
#[derive(Default)]
struct Log<'a> {
    /// Each append, after the offset at which its record ends.
    records: Vec<(u64, &'a Call)>,
    offsets: HashMap<Stamp, u64>,
}

type Appends<'a> = HashMap<Stamp, (u64, &'a Call)>;

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    each_path(calls, |calls| check_file(history, calls))
}

fn check_file(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let appends = calls.iter().filter_map(|call| match call.request {
        Request::Append { length, stamp } => Some((stamp, (length, *call))),
        _ => None,
    });
    let appends: Appends = appends.collect();
    let (audit, earlier): (Vec<&Call>, Vec<&Call>) = calls.iter().partition(|call| history.is_audit(call));
    let log = match Log::read(&audit, &appends) {
        Ok(log) => log,
        Err(violation) => return vec![violation],
    };
    let missing = appends.iter().filter(|(stamp, _)| !log.offsets.contains_key(stamp));
    let missing: Vec<&Call> = missing.map(|(_, (_, call))| *call).collect();
    let lost = missing.iter().filter(|append| append.answered() && !history.may_be_lost(append));
    let lost =
        lost.min_by_key(|append| append.start).map(|append| Violation::new("a record was lost", [*append]));
    let sure: Vec<&Call> =
        earlier.iter().copied().filter(|look| !may_count(history, look, &missing)).collect();
    let known = log.known(&sure);
    let found = [
        lost,
        log.gap(&missing),
        log.disorder(),
        log.wrong_size(&sure),
        log.wrong_look(history, &earlier, &appends, &known),
    ];
    found.into_iter().flatten().collect()
}

/// Whether it is a size that may include a record which was then lost with its host.
fn may_count(history: &History, look: &Call, missing: &[&Call]) -> bool {
    let lingers = |append: &&Call| {
        let loss = history.timeline.losses_during(append.host, append.start, NEVER).next();
        append.start < look.end && loss.is_none_or(|hit| look.start < hit.until.saturating_add(CLIENT_LEASE))
    };
    look.request == Request::Stat && missing.iter().any(lingers)
}

/// An owner's own readers see a record that is still being committed, and so one whose append then fails with its host.
/// Once the append has failed, they see the record only if it is going to stay.
fn may_vanish(history: &History, append: &Call, look: &Call) -> bool {
    let timeline = &history.timeline;
    let was_cut_short = || {
        timeline.crashed_during(append)
            || timeline.losses_during(append.host, append.start, append.end).next().is_some()
    };
    history.may_be_lost(append) || !append.answered() && look.start <= append.end && was_cut_short()
}

impl<'a> Log<'a> {
    fn read(audit: &[&Call], appends: &Appends<'a>) -> Result<Self, Violation> {
        let (mut log, mut size) = (Self::default(), 0);
        for &scan in audit {
            let Reply::Records(records, rest) = &scan.reply else { continue };
            for record in records {
                let Some(&(_, append)) =
                    appends.get(&record.stamp).filter(|(length, _)| *length == record.length)
                else {
                    return Err(Violation::new("the file holds a record that nobody appended", [scan]));
                };
                if log.offsets.insert(record.stamp, size).is_some() {
                    return Err(Violation::new("a record is in the file twice", [append, scan]));
                }
                if matches!(append.reply, Reply::Landed(offset) if offset != size) {
                    return Err(Violation::new("a record is not where its append said", [append, scan]));
                }
                size += record.length;
                log.records.push((size, append));
            }
            if matches!(rest, Rest::Debris | Rest::Part(_)) {
                return Err(Violation::new("the file holds a hole, debris or part of a record", [scan]));
            }
        }
        Ok(log)
    }

    /// A host that is lost may take its last appends with it, but none from the middle.
    fn gap(&self, missing: &[&Call]) -> Option<Violation> {
        let last: HashMap<_, _> = self.records.iter().map(|(_, append)| (append.handle, *append)).collect();
        missing.iter().filter(|append| append.answered()).find_map(|&append| {
            let later = last.get(&append.handle).filter(|later| later.id > append.id)?;
            Some(Violation::new("a record is there without its writer's earlier one", [append, later]))
        })
    }

    fn disorder(&self) -> Option<Violation> {
        let mut latest = self.records.first()?.1;
        for &(_, append) in &self.records {
            if append.settled() < latest.start {
                return Some(Violation::new(
                    "a record lies after one that was appended later",
                    [append, latest],
                ));
            }
            latest = if append.start > latest.start { append } else { latest };
        }
        None
    }

    /// The record that ends there.
    fn ending_at(&self, offset: u64) -> Option<usize> {
        self.records.binary_search_by_key(&offset, |(end, _)| *end).ok()
    }

    fn wrong_size(&self, looks: &[&Call]) -> Option<Violation> {
        let is_possible = |size: u64| size.is_multiple_of(CHUNK) || self.ending_at(size).is_some();
        let wrong =
            looks.iter().find(|look| matches!(look.reply, Reply::Found { size, .. } if !is_possible(size)));
        wrong.map(|look| Violation::new("a size is not the end of any record", [*look]))
    }

    /// For each record, the earliest time at which it or a later one was known to be there, and how.
    fn known(&self, looks: &[&'a Call]) -> Vec<(Time, &'a Call)> {
        let mut known: Vec<_> = self.records.iter().map(|(_, call)| (call.settled(), *call)).collect();
        let earliest = |one, other| std::cmp::min_by_key(one, other, |(time, _): &(Time, &Call)| *time);
        for &look in looks {
            let reach = match &look.reply {
                Reply::Found { size, .. } => Some(*size),
                Reply::Records(records, _) => {
                    records.last().and_then(|last| Some(self.offsets.get(&last.stamp)? + last.length))
                }
                _ => None,
            };
            if let Some(index) = reach.and_then(|reach| self.ending_at(reach)) {
                known[index] = earliest(known[index], (look.end, look));
            }
        }
        for index in (1..known.len()).rev() {
            known[index - 1] = earliest(known[index - 1], known[index]);
        }
        known
    }

    fn wrong_look(
        &self,
        history: &History,
        calls: &[&Call],
        appends: &Appends,
        known: &[(Time, &Call)],
    ) -> Option<Violation> {
        let missed = |look: &Call, end: u64| {
            let (time, proof) = known.get(self.records.partition_point(|(reach, _)| *reach <= end))?;
            (*time < look.start)
                .then(|| Violation::new("a reader missed a record that was there", [*proof, look]))
        };
        // Descriptors that saw a record which was then lost with their own host, and so lost their place.
        let mut astray = HashSet::new();
        calls.iter().find_map(|&look| match (&look.request, &look.reply) {
            _ if astray.contains(&look.handle) => None,
            (_, Reply::Found { size, .. }) => missed(look, *size),
            (&Request::Scan { offset }, Reply::Records(records, rest)) => {
                let mut end = offset;
                for record in records {
                    let found = self.offsets.get(&record.stamp);
                    let append = appends.get(&record.stamp).map(|(_, append)| *append);
                    if found.is_none()
                        && append.is_some_and(|it| it.host == look.host && may_vanish(history, it, look))
                    {
                        astray.insert(look.handle);
                        return None;
                    }
                    if found != Some(&end) {
                        let what = "a reader saw a record that later moved or vanished";
                        return Some(Violation::new(what, append.into_iter().chain([look])));
                    }
                    end += record.length;
                }
                match rest {
                    Rest::More => None,
                    Rest::EndOfFile => missed(look, end),
                    // An append is atomic only within each chunk.
                    Rest::Part(bytes) if (end + bytes).is_multiple_of(CHUNK) => missed(look, end),
                    _ => Some(Violation::new("a reader saw a hole, debris or part of a record", [look])),
                }
            }
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, runs};
    use crate::history::Kind;

    /// Records 1 and 2 are synced, and 3 is not.
    fn appended() -> Sketch {
        let mut sketch = Sketch::default();
        for stamp in 1..=3 {
            let file = sketch.open(stamp as u16 - 1, "log");
            sketch.through(file, Request::Append { length: 100, stamp }, Reply::Done);
            if stamp < 3 {
                sketch.sync(file);
            }
        }
        sketch
    }

    fn scanning(sketch: &Sketch, stamps: &[Stamp], rest: Rest) -> Sketch {
        let records = runs(&stamps.iter().map(|stamp| (*stamp, 100)).collect::<Vec<_>>());
        sketch.and(0, "log", Request::Scan { offset: 0 }, Reply::Records(records, rest))
    }

    fn audited(sketch: &Sketch, stamps: &[Stamp], rest: Rest) -> &'static str {
        scanning(&sketch.then(Sketch::crash), stamps, rest).verdict(check)
    }

    #[test]
    fn the_file_holds_each_record_once_whole_and_in_order() {
        let verdict = |stamps| audited(&appended(), stamps, Rest::EndOfFile);
        assert_eq!(verdict(&[1, 2, 3]), "");
        assert_eq!(verdict(&[1, 2]), "");
        assert!(verdict(&[1, 3]).contains("lost"));
        assert!(verdict(&[1, 2, 2, 3]).contains("twice"));
        assert!(verdict(&[2, 1, 3]).contains("appended later"));
        assert!(verdict(&[1, 2, 9]).contains("nobody"));
        assert!(audited(&appended(), &[1, 2], Rest::Debris).contains("debris"));
        assert!(audited(&appended(), &[1, 2], Rest::Part(7)).contains("debris"));
    }

    #[test]
    fn a_tailing_reader_sees_all_that_was_appended_and_nothing_else() {
        let verdict =
            |stamps, rest| audited(&scanning(&appended(), stamps, rest), &[1, 2, 3], Rest::EndOfFile);
        assert_eq!(verdict(&[1, 2, 3], Rest::EndOfFile), "");
        assert!(verdict(&[1, 2], Rest::EndOfFile).contains("missed"));
        assert!(verdict(&[1, 3], Rest::More).contains("moved"));
        assert!(verdict(&[1], Rest::Debris).contains("hole"));
        assert!(verdict(&[1, 2, 3], Rest::Part(50)).contains("part of"));
        let seen = scanning(&appended(), &[1, 2, 3], Rest::EndOfFile);
        assert!(audited(&seen, &[1, 2], Rest::EndOfFile).contains("vanished"));
        let small = appended().and(0, "log", Request::Stat, Reply::Found { kind: Kind::File, size: 200 });
        assert!(audited(&small, &[1, 2, 3], Rest::EndOfFile).contains("missed"));
    }

    #[test]
    fn what_was_seen_is_never_unseen_and_sizes_and_offsets_are_those_of_records() {
        let sizing = |sketch: &Sketch, size| {
            sketch.and(0, "log", Request::Stat, Reply::Found { kind: Kind::File, size })
        };
        let mut sketch = appended();
        let file = sketch.open(1, "log");
        sketch.begin(file, Request::Append { length: 100, stamp: 4 });
        let verdict = |sketch: &Sketch| audited(sketch, &[1, 2, 3, 4], Rest::EndOfFile);
        assert_eq!(verdict(&sizing(&sizing(&sketch, 300), 400)), "");
        assert!(verdict(&sizing(&sizing(&sketch, 400), 300)).contains("missed"));
        assert!(verdict(&sizing(&scanning(&sketch, &[1, 2, 3, 4], Rest::More), 300)).contains("missed"));
        assert!(verdict(&sizing(&sketch, 350)).contains("not the end"));
        let landing = |offset| {
            appended().and(1, "log", Request::Append { length: 100, stamp: 4 }, Reply::Landed(offset))
        };
        assert_eq!(verdict(&landing(300)), "");
        assert!(verdict(&landing(200)).contains("not where"));
    }

    #[test]
    fn only_its_own_host_may_see_a_record_whose_append_then_fails_with_that_host() {
        for (writer, expected) in [(0, ""), (1, "a reader saw a record that later moved or vanished")] {
            let mut sketch = Sketch::default();
            let file = sketch.open(writer, "log");
            sketch.through(file, Request::Append { length: 100, stamp: 1 }, Reply::Failed(libc::EIO)).end =
                NEVER - 1;
            assert_eq!(audited(&scanning(&sketch, &[1], Rest::EndOfFile), &[], Rest::EndOfFile), expected);
        }
    }

    #[test]
    fn a_record_that_is_seen_after_its_append_has_failed_must_stay() {
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "log");
        sketch.through(file, Request::Append { length: 100, stamp: 1 }, Reply::Failed(libc::EIO)).end += 10;
        sketch.hit(0);
        let seen = scanning(&sketch, &[1], Rest::EndOfFile);
        assert_eq!(audited(&seen, &[1], Rest::EndOfFile), "");
        assert!(audited(&seen, &[], Rest::EndOfFile).contains("vanished"));
    }

    #[test]
    fn a_lost_host_loses_only_its_last_records() {
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "log");
        (1..=2)
            .for_each(|stamp| _ = sketch.through(file, Request::Append { length: 100, stamp }, Reply::Done));
        assert_eq!(audited(&sketch, &[1], Rest::EndOfFile), "");
        assert!(audited(&sketch, &[2], Rest::EndOfFile).contains("earlier one"));
    }
}
