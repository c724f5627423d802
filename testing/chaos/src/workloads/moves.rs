//! Each mount that faults can hit creates a new name exclusively and renames it, again and again, so that a fault often
//! finds one of those calls in progress. Another mount then looks for both names.
//!
//! A call that succeeded took effect, and one that failed took effect once or not at all. A call that was repeated would
//! lose to itself, with `EEXIST` or `ENOENT`.

use super::Workload;
use crate::check::{Violation, group_by};
use crate::history::{Call, History, Kind, Reply, Request};
use crate::recorder::{Outcome, Recorder, rest};

pub const WORKLOAD: Workload = Workload { name: "moves", start, audit, check };

const MOVED: &str = ".moved";

fn start(recorder: &'static Recorder) -> Outcome {
    for host in recorder.mounts().filter(|host| !recorder.spared().contains(host)) {
        recorder.spawn(move |random| {
            rest(random, 0..30);
            let old = format!("moves/{}", recorder.stamp());
            let new = format!("{old}{MOVED}");
            recorder.make(host, &old, Kind::File)?;
            // The check finds the answer in the log.
            _ = recorder.rename(host, &old, &new);
            [old, new].iter().try_for_each(|path| recorder.stat(0, path).map(drop))
        });
    }
    Ok(())
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    recorder.stat(0, WORKLOAD.name).map(drop)
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let moves = group_by(calls, |call| call.path.trim_end_matches(MOVED));
    let wrong = moves.values().filter(|calls| !is_right(history, calls));
    let what = "a creation or a rename did not take effect exactly once";
    wrong.map(|calls| Violation::new(what, calls.iter().copied())).collect()
}

fn is_right(history: &History, calls: &[&Call]) -> bool {
    let exists = |look: &Call| look.reply != Reply::Absent;
    match calls {
        [make, ..] if matches!(make.request, Request::Make(_)) && make.reply == Reply::Taken => false,
        [_, rename, old, new] if old.answered() && new.answered() => match (exists(old), exists(new)) {
            (false, true) => true,
            (true, false) => !rename.answered(),
            // A lost host's rename can still arrive between the two looks.
            (true, true) => {
                !rename.answered()
                    && history.timeline.losses_during(rename.host, rename.start, rename.end).next().is_some()
            }
            (false, false) => false,
        },
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;

    fn is_accepted(reply: Reply, found: [bool; 2]) -> bool {
        let mut sketch = Sketch::default();
        sketch.call(2, "a", Request::Make(Kind::File), Reply::Done);
        sketch.call(2, "a", Request::Rename { to: "a.moved".into() }, reply);
        for (path, found) in ["a", "a.moved"].into_iter().zip(found) {
            let reply = if found { Reply::Found { kind: Kind::File, size: 0 } } else { Reply::Absent };
            sketch.call(0, path, Request::Stat, reply);
        }
        sketch.verdict(check).is_empty()
    }

    #[test]
    fn a_rename_leaves_one_name_and_only_a_failed_one_may_leave_the_old() {
        let outcomes = [[false, true], [true, false], [true, true], [false, false]];
        assert_eq!(outcomes.map(|found| is_accepted(Reply::Done, found)), [true, false, false, false]);
        let failed = outcomes.map(|found| is_accepted(Reply::Failed(libc::EIO), found));
        assert_eq!(failed, [true, true, false, false]);
    }
}
