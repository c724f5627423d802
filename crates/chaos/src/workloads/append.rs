//! Every mount appends records of 100 B to 1 MiB to one file, and tails it.
//!
//! The audit's reading of the file is the reference. It must hold each record once, whole, and in an order that
//! agrees with the clock. Every earlier reading must be a part of it, and must reach at least as far as the
//! appends that had returned.

use std::collections::{HashMap, HashSet};

use rand::RngExt;

use super::{Workload, either, plain};
use crate::check::Violation;
use crate::history::{Access, Call, History, Reply, Request, Rest, Run, Stamp, Time};
use crate::pattern::LONGEST_RECORD;
use crate::recorder::{File, Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "append", start, audit, check };

const PATH: &str = "append/log";

fn start(recorder: &'static Recorder) -> Outcome {
    recorder.open(0, PATH, plain(Access::Create))?;
    for mount in recorder.mounts() {
        recorder.spawn(move |random| {
            let file = recorder.open(mount, PATH, either(Access::Append, random))?;
            loop {
                file.append(pick_length(random))?;
                if random.random_bool(0.1) {
                    file.sync(random.random())?;
                }
                rest(random, 0..60);
            }
        });
        recorder.spawn(move |random| {
            let (file, mut offset) = (recorder.open(mount, PATH, either(Access::Read, random))?, 0);
            loop {
                offset = read_on(&file, offset)?;
                if random.random_bool(0.3) {
                    file.stat()?;
                }
                rest(random, 0..100);
            }
        });
    }
    Ok(())
}

fn pick_length(random: &mut Random) -> u64 {
    match random.random_range(0..200) {
        0 => LONGEST_RECORD,
        1..3 => random.random_range(100..LONGEST_RECORD),
        3..20 => random.random_range(100..64 << 10),
        20..40 => 100,
        _ => random.random_range(100..4096),
    }
}

/// Reads as far as there are whole records, and returns where that is.
fn read_on(file: &File, mut offset: u64) -> Outcome<u64> {
    while let Reply::Records(records, rest) = file.scan(offset)? {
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
    read_on(&recorder.open(0, PATH, plain(Access::Read))?, 0).map(drop)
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
    let missing =
        appends.iter().filter(|(stamp, _)| !log.offsets.contains_key(stamp)).map(|(_, (_, call))| *call);
    let lost = missing.filter(|append| append.answered() && !history.may_be_lost(append));
    let lost =
        lost.min_by_key(|append| append.start).map(|append| Violation::new("a record was lost", [append]));
    [lost, log.disorder(), log.wrong_look(history, &earlier, &appends)].into_iter().flatten().collect()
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
                size += record.length;
                log.records.push((size, append));
            }
            if matches!(rest, Rest::Debris | Rest::Part(_)) {
                return Err(Violation::new("the file holds a hole, debris or part of a record", [scan]));
            }
        }
        Ok(log)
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

    fn wrong_look(&self, history: &History, calls: &[&Call], appends: &Appends) -> Option<Violation> {
        // For each record, the earliest time at which it or a later one was known to be there.
        let mut known: Vec<(Time, &Call)> =
            self.records.iter().map(|(_, call)| (call.settled(), *call)).collect();
        for index in (1..known.len()).rev() {
            known[index - 1] = std::cmp::min_by_key(known[index - 1], known[index], |(time, _)| *time);
        }
        let missed = |look: &Call, end: u64| {
            let (time, append) = known.get(self.records.partition_point(|(reach, _)| *reach <= end))?;
            (*time < look.start)
                .then(|| Violation::new("a reader missed a record that was appended", [*append, look]))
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
                        && append.is_some_and(|it| it.mount == look.mount && history.may_be_lost(it))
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
}
