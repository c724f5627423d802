//! Every host publishes files under one name, by write, fsync or close, and rename; and opens that name.
//!
//! The name must be a linearizable register, written by the renames and read by the opens. Whatever was
//! opened must be whole, and must stay so for as long as it is open, though another host replaces or unlinks
//! it.

use std::collections::{HashMap, VecDeque};

use rand::RngExt;

use super::{Workload, either, plain};
use crate::check::{Violation, register};
use crate::history::{Access, Call, History, Kind, Mapped, Mode, Reply, Request, Run, Stamp};
use crate::pattern::WORD;
use crate::recorder::{File, Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "checkpoint", start, audit, check };

const LATEST: &str = "checkpoint/latest";
const LONGEST: u64 = 2 * CHUNK + (1 << 20);
/// With one more every second or so, each stays open for long enough to be collected if it were not.
const KEPT_OPEN: usize = 20;

fn start(recorder: &'static Recorder) -> Outcome {
    publish(recorder, 0, &mut recorder.random_for(0))?;
    for host in recorder.hosts() {
        recorder.spawn(move |random| {
            rest(random, 0..800);
            publish(recorder, host, random)
        });
        recorder.spawn(move |random| {
            rest(random, 0..100);
            read_whole(&recorder.open(host, LATEST, reading(random))?)
        });
        recorder.spawn(move |random| outlive_names(recorder, host, random));
    }
    Ok(())
}

/// A third of the readers map the file.
fn reading(random: &mut Random) -> Mode {
    let mapped = if random.random_ratio(1, 3) { Mapped::Reopened } else { Mapped::No };
    Mode { mapped, ..either(Access::Read, random) }
}

fn publish(recorder: &Recorder, host: u16, random: &mut Random) -> Outcome {
    let (path, file) = draft(recorder, host, random)?;
    if random.random() {
        file.sync(false)?;
        recorder.rename(host, &path, LATEST)
    } else {
        file.close()?;
        recorder.rename(host, &path, LATEST)
    }
}

fn draft<'a>(recorder: &'a Recorder, host: u16, random: &mut Random) -> Outcome<(String, File<'a>)> {
    let stamp = recorder.stamp();
    let path = format!("checkpoint/draft-{stamp}");
    let file = recorder.open(host, &path, either(Access::Create, random))?;
    let longest = if random.random_bool(0.1) { LONGEST } else { 200_000 };
    let (size, mut offset) = (random.random_range(1..=longest / WORD) * WORD, 0);
    while offset < size {
        let length = random.random_range(1..=longest / 2).min(size - offset);
        file.write(offset, length, stamp)?;
        offset += length;
    }
    Ok((path, file))
}

fn outlive_names(recorder: &Recorder, host: u16, random: &mut Random) -> Outcome {
    let spared = recorder.spared();
    let other = spared[usize::from(host + 1) % spared.len()];
    let mut kept = VecDeque::new();
    loop {
        if random.random() {
            kept.push_back(recorder.open(host, LATEST, reading(random))?);
        } else {
            let (path, file) = draft(recorder, other, random)?;
            file.close()?;
            kept.push_back(recorder.open(host, &path, reading(random))?);
            recorder.remove(other, &path, Kind::File)?;
        }
        rest(random, 0..2000);
        // Most are first read long after they lost their name, so no cache can answer for them.
        if random.random_bool(0.3) {
            read_whole(&kept[random.random_range(0..kept.len())])?;
        }
        if kept.len() > KEPT_OPEN {
            kept.pop_front().as_ref().map_or(Ok(()), read_whole)?;
        }
    }
}

fn read_whole(file: &File) -> Outcome {
    let Reply::Found { size, .. } = file.stat()? else { return Ok(()) };
    file.read(0, size.min(LONGEST) + WORD).map(drop)
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    recorder
        .hosts()
        .into_iter()
        .try_for_each(|host| read_whole(&recorder.open(host, LATEST, plain(Access::Read))?))
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let mut drafts: HashMap<&str, Run> = HashMap::new();
    let mut sizes: HashMap<Stamp, u64> = HashMap::new();
    for call in calls {
        if let Request::Write { offset, length, stamp } = call.request {
            drafts.insert(&call.path, Run { stamp, length: offset + length });
            sizes.insert(stamp, offset + length);
        }
    }
    let (mut violations, mut renames, mut opens) = (Vec::new(), Vec::new(), Vec::new());
    let mut first_reads: HashMap<u64, &Call> = HashMap::new();
    for &call in calls {
        let draft = drafts.get(call.path.as_str());
        if let (Request::Rename { .. }, Some(draft)) = (&call.request, draft) {
            renames.push((draft.stamp, call));
        }
        let (Reply::Runs(runs), Some(open)) = (&call.reply, call.handle.and_then(|id| history.call(id)))
        else {
            continue;
        };
        let first = *first_reads.entry(open.id).or_insert(call);
        match runs[..] {
            _ if first.reply != call.reply => {
                violations.push(Violation::new("an open file changed", [open, first, call]));
            }
            [run] if draft == Some(&run) => {}
            [run] if draft.is_none() && sizes.get(&run.stamp) == Some(&run.length) => {
                opens.push((run.stamp, open))
            }
            _ => violations.push(Violation::new("a published file is not whole", [open, call])),
        }
    }
    violations.extend(register::check(&renames, &opens, |_| false));
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, runs, write};

    const READ: Request = Request::Read { offset: 0, length: 99 };

    fn publish(sketch: &mut Sketch, stamp: Stamp) {
        let path = format!("draft-{stamp}");
        let file = sketch.open(0, &path);
        sketch.through(file, write(0, 8, stamp), Reply::Done);
        sketch.through(file, write(8, 24, stamp), Reply::Done);
        sketch.call(0, &path, Request::Rename { to: LATEST.into() }, Reply::Done);
    }

    #[test]
    fn an_open_gets_the_latest_file_whole() {
        let mut sketch = Sketch::default();
        (1..=2).for_each(|stamp| publish(&mut sketch, stamp));
        let verdict = |seen| sketch.and(1, LATEST, READ, Reply::Runs(runs(seen))).verdict(check);
        assert_eq!(verdict(&[(2, 32)]), "");
        assert!(verdict(&[(1, 32)]).contains("stale"));
        for broken in [&[][..], &[(2, 8)], &[(2, 8), (0, 24)], &[(0, 32)]] {
            assert!(verdict(broken).contains("not whole"));
        }
    }

    #[test]
    fn an_open_file_outlives_its_name() {
        let mut sketch = Sketch::default();
        publish(&mut sketch, 1);
        let file = sketch.open(1, LATEST);
        publish(&mut sketch, 2);
        let reading =
            |sketch: &Sketch, seen| sketch.then(|it| _ = it.through(file, READ, Reply::Runs(runs(seen))));
        assert_eq!(reading(&sketch, &[(1, 32)]).verdict(check), "");
        assert!(reading(&sketch, &[(2, 32)]).verdict(check).contains("not begun"));
        assert!(reading(&reading(&sketch, &[(1, 32)]), &[]).verdict(check).contains("changed"));
    }
}
