//! No error reaches an application, unless its own host was hit; and a failed write-back is sticky.

use std::collections::HashMap;

use super::Violation;
use crate::history::{Call, History, Reply, Request};

/// How a host says that it was lost. Any other error, such as `ENOENT`, is a claim about the files.
const HOST_LOST: [i32; 3] = [libc::EIO, libc::ENOTCONN, libc::ECONNABORTED];

pub fn check(history: &History) -> Vec<Violation> {
    let unexcused = history.calls.iter().filter(|call| !is_excused(history, call));
    let errors = unexcused.map(|call| Violation::new("an error reached an application", [call]));
    errors.chain(forgotten_failures(history)).collect()
}

fn is_excused(history: &History, call: &Call) -> bool {
    let was_hit = || history.timeline.hits_during(call.host, history.opened(call), call.end).next().is_some();
    match call.reply {
        Reply::Failed(errno) => HOST_LOST.contains(&errno) && was_hit(),
        Reply::ShortWrite(_) => was_hit(),
        _ => true,
    }
}

fn forgotten_failures(history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    // For each descriptor, its last unsynced write, and the sync that then failed.
    let mut debts: HashMap<u64, (&Call, Option<&Call>)> = HashMap::new();
    for call in &history.calls {
        let syncs = matches!(call.request, Request::Sync { .. } | Request::Close);
        let Some(handle) = call.handle.filter(|_| syncs || call.writes()) else { continue };
        match (debts.get_mut(&handle), call.answered()) {
            (Some(&mut (write, Some(failure))), true) => {
                violations.push(Violation::new("a failed write-back was forgotten", [write, failure, call]));
            }
            (Some((_, failure)), false) if syncs => *failure = Some(call),
            (_, true) if syncs => _ = debts.remove(&handle),
            (_, true) => _ = debts.insert(handle, (call, None)),
            (_, false) => {}
        }
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, write};

    const EIO: Reply = Reply::Failed(libc::EIO);

    fn verdict(sketch: &Sketch) -> Vec<&'static str> {
        check(&sketch.history()).iter().map(|violation| violation.what).collect()
    }

    #[test]
    fn only_a_mount_that_was_hit_may_fail_and_only_through_what_it_had_open() {
        let mut sketch = Sketch::default();
        let old = sketch.open(1, "file");
        sketch.hit(1);
        sketch.through(old, Request::Stat, EIO);
        assert!(verdict(&sketch).is_empty());
        let (new, bystander) = (sketch.open(1, "file"), sketch.open(0, "file"));
        sketch.through(new, Request::Stat, EIO);
        sketch.through(bystander, Request::Stat, EIO);
        sketch.through(old, Request::Stat, Reply::Failed(libc::ENOENT));
        assert_eq!(verdict(&sketch), ["an error reached an application"; 3]);
    }

    #[test]
    fn close_must_repeat_the_failure_of_fsync() {
        for (reply, expected) in [(EIO, &[][..]), (Reply::Done, &["a failed write-back was forgotten"])] {
            let mut sketch = Sketch::default();
            let file = sketch.open(0, "file");
            sketch.through(file, write(0, 8, 1), Reply::Done);
            sketch.hit(0);
            sketch.through(file, Request::Sync { data_only: false }, EIO);
            sketch.through(file, Request::Close, reply);
            assert_eq!(verdict(&sketch), expected);
        }
    }
}
