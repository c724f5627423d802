//! At each tick of the clock, every host tries to create the same name exclusively. Exactly one may win.
//!
//! A request that is retried across a failover is the danger: its sender must not lose to itself.

use std::time::Duration;

use super::Workload;
use crate::check::{Violation, each_path};
use crate::history::{Call, History, Kind, Reply, Request, SECOND, Time, now};
use crate::recorder::{Outcome, Recorder};

pub const WORKLOAD: Workload = Workload { name: "claims", start, audit, check };

const TICK: Time = SECOND / 10;

fn start(recorder: &'static Recorder) -> Outcome {
    for host in recorder.hosts() {
        recorder.spawn(move |_| {
            std::thread::sleep(Duration::from_nanos(TICK - now() % TICK));
            let tick = now() / TICK;
            let kind = [Kind::File, Kind::Directory, Kind::File, Kind::Symlink][tick as usize % 4];
            recorder.make(host, &format!("claims/{tick}"), kind).map(drop)
        });
    }
    Ok(())
}

fn audit(recorder: &Recorder, calls: &[&Call]) -> Outcome {
    let mut won = calls.iter().filter(|call| call.reply == Reply::Done);
    won.try_for_each(|call| recorder.stat(0, &call.path).map(drop))
}

fn check(_: &History, calls: &[&Call]) -> Vec<Violation> {
    each_path(calls, |calls| {
        let with = |reply: Reply| calls.iter().copied().filter(move |call| call.reply == reply);
        let may_have_won =
            |call: &&&Call| matches!(call.request, Request::Make(_)) && call.reply != Reply::Taken;
        let first_chance = calls.iter().filter(may_have_won).map(|call| call.start).min();
        let what = if with(Reply::Done).count() > 1 {
            "two exclusive creations of one name both succeeded"
        } else if with(Reply::Taken).any(|loser| first_chance.is_none_or(|start| loser.end < start)) {
            "an exclusive creation lost to nobody"
        } else if with(Reply::Absent).count() > 0 {
            "a name that was created is gone"
        } else {
            return Vec::new();
        };
        vec![Violation::new(what, calls.iter().copied())]
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;

    fn race(replies: &[Reply]) -> Sketch {
        let mut sketch = Sketch::default();
        for (host, reply) in (0..).zip(replies) {
            sketch.call(host, "name", Request::Make(Kind::File), reply.clone());
        }
        sketch
    }

    #[test]
    fn exactly_one_wins_and_the_name_stays() {
        assert_eq!(race(&[Reply::Done, Reply::Taken]).verdict(check), "");
        assert_eq!(race(&[Reply::Silent, Reply::Taken]).verdict(check), "");
        assert!(race(&[Reply::Done, Reply::Done]).verdict(check).contains("both"));
        assert!(race(&[Reply::Taken, Reply::Taken]).verdict(check).contains("nobody"));
        assert!(race(&[Reply::Taken, Reply::Done]).verdict(check).contains("nobody"));
        let gone = race(&[Reply::Done]).then(|it| _ = it.call(0, "name", Request::Stat, Reply::Absent));
        assert!(gone.verdict(check).contains("gone"));
    }
}
