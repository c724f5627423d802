//! One thread writes, appends to and truncates a file, now through one host and now another, while all look
//! on.
//!
//! Every size and every read must be that of a state which the file could have had at the time. So truncated
//! bytes never return, and holes read as zeros. The action is near chunk boundaries, and each call keeps to
//! one chunk, so that it is atomic.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Workload, either, plain};
use crate::check::sequence::Sequence;
use crate::check::{Violation, each_path};
use crate::history::{Access, Call, Flush, History, Mapped, Mode, Reply, Request, Run, Stamp};
use crate::pattern::WORD;
use crate::recorder::{File, Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "resize", start, audit, check };

/// Nobody opens this to append, since the other hosts would then buffer no write to it.
const UNAPPENDED: &str = "resize/unappended";
const FILES: [(&str, Flush); 3] = [
    ("resize/appended", Flush::OnRequest),
    (UNAPPENDED, Flush::OnRequest),
    ("resize/synchronous", Flush::Always),
];
const WINDOW: u64 = 128 << 10;
const WINDOWS: [u64; 5] = [0, CHUNK - WINDOW, CHUNK, 2 * CHUNK - WINDOW, 2 * CHUNK];

fn start(recorder: &'static Recorder) -> Outcome {
    for (path, flush) in FILES {
        recorder.open(0, path, plain(Access::Create))?;
        recorder.spawn_once(move |random| keep_changing(recorder, path, flush, random));
        for host in recorder.hosts() {
            recorder.spawn(move |random| {
                let file = recorder.open(host, path, either(Access::Read, random))?;
                loop {
                    (0..20).try_for_each(|_| look(&file, random).inspect(|()| rest(random, 0..20)))?;
                    recorder.stat(host, path)?;
                    rest(random, 0..2000);
                }
            });
        }
        for host in recorder.mounts() {
            recorder.spawn(move |random| watch_mapping(recorder, host, path, random));
        }
    }
    Ok(())
}

/// A word at a time, since a mapping promises nothing about two.
fn watch_mapping(recorder: &Recorder, host: u16, path: &str, random: &mut Random) -> Outcome {
    let file =
        recorder.open(host, path, Mode { mapped: Mapped::ReopenedShrinking, ..plain(Access::Read) })?;
    loop {
        file.read(pick_window(random) + random.random_range(0..WINDOW / WORD) * WORD, WORD)?;
        rest(random, 0..200);
    }
}

fn keep_changing(recorder: &Recorder, path: &str, flush: Flush, random: &mut Random) -> Outcome {
    let mut open = |host, access| recorder.open(host, path, Mode { flush, ..either(access, random) });
    let both = |host| {
        Ok((
            open(host, Access::Update)?,
            (path != UNAPPENDED).then(|| open(host, Access::Append)).transpose()?,
        ))
    };
    let files = recorder.spared().into_iter().map(both).collect::<Outcome<Vec<_>>>()?;
    let mut size = 0;
    loop {
        let (file, appender) = files.choose(random).expect("some hosts are spared");
        for _ in 0..random.random_range(1..6) {
            size = match appender.as_ref().filter(|_| random.random_bool(0.3)) {
                Some(appender) => append(appender, size, recorder.stamp(), random)?,
                None => change(file, size, recorder.stamp(), random)?,
            };
        }
        // Without a look, the next host's change meets this one's while they are still on their way.
        if random.random() {
            continue;
        }
        look(&files.choose(random).expect("some hosts are spared").0, random)?;
        rest(random, 0..60);
    }
}

/// Returns the new size, as `change` does.
fn append(file: &File, size: u64, stamp: Stamp, random: &mut Random) -> Outcome<u64> {
    let length = (random.random_range(1..500) * WORD).min(CHUNK - size % CHUNK);
    file.extend(size, length, stamp)?;
    if random.random_bool(0.1) {
        file.sync(true)?;
    }
    Ok(size + length)
}

fn change(file: &File, size: u64, stamp: Stamp, random: &mut Random) -> Outcome<u64> {
    let window = pick_window(random);
    let offset = random.random_range(0..WINDOW / WORD) * WORD;
    let truncate = |size| file.truncate(size).map(|()| size);
    match random.random_range(0..20) {
        0 => truncate(0),
        1 => truncate(window),
        2..7 => truncate(window + offset),
        7 => file.sync(false).map(|()| size),
        _ => {
            let length = random.random_range(1..=(WINDOW - offset) / WORD) * WORD;
            file.write(window + offset, length, stamp).map(|()| size.max(window + offset + length))
        }
    }
}

fn look(file: &File, random: &mut Random) -> Outcome {
    if random.random_bool(0.3) { file.stat() } else { file.read(pick_window(random), WINDOW) }.map(drop)
}

fn pick_window(random: &mut Random) -> u64 {
    *WINDOWS.choose(random).expect("there are windows")
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    for (path, _) in FILES {
        let file = recorder.open(0, path, plain(Access::Read))?;
        file.stat()?;
        WINDOWS.iter().try_for_each(|window| file.read(*window, WINDOW).map(drop))?;
    }
    Ok(())
}

/// A file's bytes, from first to last.
#[derive(Clone, Default)]
struct Content(Vec<Run>);

impl Content {
    fn size(&self) -> u64 {
        self.0.iter().map(|run| run.length).sum()
    }

    fn part(&self, from: u64, to: u64) -> Self {
        let (mut part, mut position) = (Self::default(), 0);
        for run in &self.0 {
            part.push(run.stamp, (position + run.length).min(to).saturating_sub(position.max(from)));
            position += run.length;
        }
        part
    }

    fn push(&mut self, stamp: Stamp, length: u64) {
        match self.0.last_mut() {
            Some(last) if last.stamp == stamp => last.length += length,
            _ => self.0.extend((length > 0).then_some(Run { stamp, length })),
        }
    }

    fn resize(&mut self, size: u64) {
        *self = self.part(0, size);
        self.push(0, size - self.size());
    }

    fn apply(&mut self, change: &Call) {
        match change.request {
            Request::Truncate { size } => self.resize(size),
            Request::Write { offset, length, stamp } => {
                let tail = self.part(offset + length, u64::MAX);
                self.resize(offset);
                self.push(stamp, length);
                tail.0.iter().for_each(|run| self.push(run.stamp, run.length));
            }
            _ => {}
        }
    }

    /// A mapping shows zeros past the end of the file.
    fn shows(&self, look: &Call, is_mapped: bool) -> bool {
        match (&look.request, &look.reply) {
            (&Request::Read { offset, length }, Reply::Runs(runs)) => {
                self.part(offset, offset + length).0 == *runs
                    || is_mapped && offset >= self.size() && runs.iter().all(|run| run.stamp == 0)
            }
            (_, Reply::Found { size, .. }) => self.size() == *size,
            _ => false,
        }
    }
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    each_path(calls, |calls| {
        let is_change = |call: &&Call| call.writes() || matches!(call.request, Request::Truncate { .. });
        let changes: Vec<&Call> = calls.iter().copied().filter(is_change).collect();
        // Any part of what was unsynced may survive a crash, so there is then no one state to expect.
        let uncertain = changes.iter().any(|change| history.may_be_lost(change));
        let looks = calls.iter().filter(|call| matches!(call.request, Request::Read { .. } | Request::Stat));
        let looks = looks.filter(|look| look.answered() && !(uncertain && history.is_audit(look)));
        // A page cannot give an error, so on a host that has been lost it fails as it does past the end of the file.
        let is_mapped = |look: &Call| history.mode(look).is_some_and(|mode| mode.mapped != Mapped::No);
        let looks = looks.filter(|look| {
            let has_failed = is_mapped(look) && matches!(&look.reply, Reply::Runs(runs) if runs.is_empty());
            !has_failed
                || history.timeline.losses_during(look.host, history.opened(look), look.end).next().is_none()
        });
        // An owner's own readers see a write that is still being committed, and that the crash may then cut short. So the
        // audit need not agree with what they saw.
        let cut_short = changes.last().copied().filter(|last| last.writes() && !last.answered());
        let binds_audit = |look: &Call| {
            history.is_audit(look)
                || cut_short.is_none_or(|write| write.host != look.host || look.end < write.start)
        };
        let what = "a read or a size is not that of the file at any moment of the call";
        let sequence = Sequence::new(Content::default(), changes, Content::apply);
        let check = |is_meant: &dyn Fn(&Call) -> bool| {
            let looks = looks.clone().filter(|look| is_meant(look)).map(|look| (*look, ())).collect();
            sequence.check(looks, what, |content, look, ()| content.shows(look, is_mapped(look)))
        };
        Vec::from_iter(check(&|look| !history.is_audit(look)).or_else(|| check(&binds_audit)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, runs, write};
    use crate::history::{Kind, NEVER};

    fn reading(sketch: &Sketch, seen: &[(Stamp, u64)]) -> Sketch {
        sketch.and(1, "file", Request::Read { offset: 0, length: 64 }, Reply::Runs(runs(seen)))
    }

    fn sizing(sketch: &Sketch, size: u64) -> Sketch {
        sketch.and(2, "file", Request::Stat, Reply::Found { kind: Kind::File, size })
    }

    #[test]
    fn truncated_bytes_must_not_return() {
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "file");
        for change in [write(0, 32, 1), Request::Truncate { size: 8 }, write(24, 16, 2)] {
            sketch.through(file, change, Reply::Done);
        }
        assert_eq!(reading(&sketch, &[(1, 8), (0, 16), (2, 16)]).verdict(check), "");
        assert_ne!(reading(&sketch, &[(1, 24), (2, 16)]).verdict(check), "");
        assert_eq!(sizing(&sketch, 40).verdict(check), "");
        assert_ne!(sizing(&sketch, 8).verdict(check), "");
    }

    #[test]
    fn a_mapping_may_show_zeros_or_fail_only_past_the_end() {
        let verdict = |offset, seen: &[(Stamp, u64)]| {
            let mut sketch = Sketch::default();
            let file = sketch.open(0, "file");
            sketch.through(file, write(0, 32, 1), Reply::Done);
            let mode = Mode { mapped: Mapped::ReopenedShrinking, ..plain(Access::Read) };
            let mapping = sketch.call(1, "file", Request::Open(mode), Reply::Done).id;
            sketch.through(mapping, Request::Read { offset, length: WORD }, Reply::Runs(runs(seen)));
            sketch.verdict(check)
        };
        for seen in [&[(0, WORD)][..], &[]] {
            assert_eq!(verdict(32, seen), "");
            assert_ne!(verdict(24, seen), "");
        }
    }

    #[test]
    fn a_change_in_progress_is_seen_or_not_but_never_unseen() {
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "file");
        sketch.begin(file, write(0, 32, 1));
        assert_eq!(reading(&sizing(&sketch, 0), &[(1, 32)]).verdict(check), "");
        assert_ne!(reading(&sizing(&sketch, 32), &[]).verdict(check), "");
        assert_ne!(reading(&sketch, &[(0, 32)]).verdict(check), "");
    }

    #[test]
    fn only_the_audit_may_lack_an_unfinished_write_and_only_if_no_other_host_saw_it() {
        let mut sketch = Sketch::default();
        let file = sketch.open(2, "file");
        sketch.through(file, write(0, 32, 1), Reply::Failed(libc::ENOTCONN)).end = NEVER - 1;
        assert_eq!(sizing(&sizing(&sketch, 32).then(Sketch::crash), 0).verdict(check), "");
        assert_ne!(sizing(&reading(&sketch, &[(1, 32)]).then(Sketch::crash), 0).verdict(check), "");
        assert_ne!(sizing(&sizing(&sketch, 32), 0).verdict(check), "");
        assert_ne!(sizing(&sketch, 16).verdict(check), "");
    }

    #[test]
    fn what_was_synced_survives_the_crash() {
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "file");
        sketch.through(file, write(0, 32, 1), Reply::Done);
        assert_eq!(sizing(&sketch.then(Sketch::crash), 0).verdict(check), "");
        sketch.sync(file);
        assert_ne!(sizing(&sketch.then(Sketch::crash), 0).verdict(check), "");
    }
}
