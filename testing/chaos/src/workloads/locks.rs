//! Every mount takes `flock` and `fcntl` locks on the same files. An exclusive holder is always alone.
//!
//! A lock is held from when it is granted until its release is asked for, or its host is hit. A crash of the serving
//! process must not release it. Each holder reads the file before it releases the lock, and if that read succeeds, the
//! lock was held until then, whatever happened to its host.

use rand::RngExt;

use super::{Workload, plain};
use crate::check::{Violation, each_path, group_by};
use crate::history::{Access, Call, History, NEVER, Reply, Request, Time};
use crate::pattern::WORD;
use crate::recorder::{LockStyle, Outcome, Recorder, rest};

pub const WORKLOAD: Workload = Workload { name: "locks", start, audit, check };

/// With whether the mounts that faults can hit always hold the lock for long, so that a fault usually finds it held.
const FILES: [(&str, LockStyle, bool); 4] = [
    ("locks/flock", LockStyle::Flock, false),
    ("locks/fcntl", LockStyle::Fcntl, false),
    ("locks/long-flock", LockStyle::Flock, true),
    ("locks/long-fcntl", LockStyle::Fcntl, true),
];

fn start(recorder: &'static Recorder) -> Outcome {
    for (host, (path, style, is_long)) in recorder.mounts().flat_map(|host| FILES.map(|file| (host, file))) {
        let usual_ms = if is_long && !recorder.spared().contains(&host) { 1500 } else { 30 };
        recorder.spawn(move |random| {
            let file = recorder.open(host, path, plain(Access::Create))?;
            loop {
                rest(random, 0..100);
                if file.lock(style, random.random_bool(0.3), random.random())? == Reply::Done {
                    // Now and then for longer than a failover takes.
                    let longest = if random.random_bool(0.01) { 4000 } else { usual_ms };
                    rest(random, 0..longest);
                    file.read(0, WORD)?;
                    if random.random_bool(0.1) {
                        return file.close();
                    }
                    file.unlock(style)?;
                }
            }
        });
    }
    Ok(())
}

/// The holders died in the crash, so their locks must come free.
fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    FILES.iter().try_for_each(|(path, style, _)| {
        recorder.open(0, path, plain(Access::Update))?.lock(*style, false, true).map(drop)
    })
}

struct Hold<'a> {
    lock: &'a Call,
    release: Option<&'a Call>,
    until: Time,
    shared: bool,
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    each_path(calls, |calls| {
        let mut holds: Vec<Hold> =
            group_by(calls, |call| call.handle).values().flat_map(|calls| holds(history, calls)).collect();
        holds.sort_by_key(|hold| hold.lock.end);
        let mut current: Vec<&Hold> = Vec::new();
        for hold in holds.iter().filter(|hold| hold.lock.end < hold.until) {
            current.retain(|other| other.until > hold.lock.end);
            if let Some(other) = current.iter().find(|other| !(other.shared && hold.shared)) {
                let calls = [other.lock, hold.lock].into_iter().chain(other.release);
                return vec![Violation::new("two hosts held conflicting locks at once", calls)];
            }
            current.push(hold);
        }
        Vec::new()
    })
}

/// `calls` are those of one descriptor, whose next call after a lock and its read always releases it.
fn holds<'a>(history: &History, calls: &[&'a Call]) -> Vec<Hold<'a>> {
    let hold = |(index, &lock): (usize, &&'a Call)| {
        let (Request::Lock { shared, .. }, Reply::Done) = (&lock.request, &lock.reply) else { return None };
        let read = calls.get(index + 1).filter(|call| matches!(call.request, Request::Read { .. }));
        let release = calls.get(index + 1 + usize::from(read.is_some())).copied();
        let proven = read.filter(|read| read.answered()).map_or(0, |read| read.start);
        let released = release.map_or(NEVER, |release| release.start);
        let hits = history.timeline.losses_during(lock.host, lock.start, released);
        Some(Hold {
            lock,
            release,
            until: hits.map(|hit| hit.from).fold(released, Time::min).max(proven),
            shared: *shared,
        })
    };
    calls.iter().enumerate().filter_map(hold).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;

    #[test]
    fn a_lock_excludes_until_it_is_released_or_its_host_is_lost() {
        let lock = |shared| Request::Lock { shared, wait: true };
        let mut sketch = Sketch::default();
        let file = sketch.open(0, "file");
        sketch.through(file, lock(true), Reply::Done);
        let verdict =
            |sketch: &Sketch, shared| sketch.and(1, "file", lock(shared), Reply::Done).verdict(check);
        assert_eq!(verdict(&sketch, true), "");
        assert_ne!(verdict(&sketch, false), "");
        assert_ne!(verdict(&sketch.then(|it| it.hit(2)), false), "");
        assert_eq!(verdict(&sketch.then(|it| it.hit(0)), false), "");
        assert_ne!(verdict(&sketch.then(|it| it.crash_process(0)), false), "");
        let taken = sketch.then(|it| it.hit(0)).and(1, "file", lock(false), Reply::Done);
        let reading = |reply| {
            taken
                .then(|it| _ = it.through(file, Request::Read { offset: 0, length: WORD }, reply))
                .verdict(check)
        };
        assert_eq!(reading(Reply::Failed(libc::EIO)), "");
        assert_ne!(reading(Reply::Runs(Vec::new())), "");
        assert_eq!(verdict(&sketch.then(|it| _ = it.through(file, Request::Unlock, Reply::Done)), false), "");
    }
}
