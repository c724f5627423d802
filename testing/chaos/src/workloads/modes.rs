//! One thread changes a file's mode, now through one host and now another, while all look on and some write.
//!
//! Every `stat` and `fstat` must give a mode that the file had at some moment of the call. The writes are
//! there because a kernel ignores what it is told about a file that is being written.

use rand::RngExt;

use super::{Workload, either, plain};
use crate::check::Violation;
use crate::check::sequence::Sequence;
use crate::history::{Access, Call, History, Reply, Request};
use crate::recorder::{Outcome, Recorder, rest};

pub const WORKLOAD: Workload = Workload { name: "modes", start, audit, check };

const PATH: &str = "modes/file";
/// The owner can always read and write.
const LEAST: u32 = 0o600;

fn start(recorder: &'static Recorder) -> Outcome {
    recorder.open(0, PATH, plain(Access::Create))?;
    recorder.chmod(0, PATH, LEAST)?;
    recorder.spawn_once(|random| {
        (1..).try_for_each(|step| {
            rest(random, 0..300);
            recorder.chmod(recorder.any_spared(random), PATH, LEAST + step % 0o200)?;
            recorder.permissions(recorder.any_spared(random), PATH).map(drop)
        })
    });
    for host in recorder.hosts() {
        recorder.spawn(move |random| {
            let file = recorder.open(host, PATH, either(Access::Read, random))?;
            (0..50).try_for_each(|_| {
                rest(random, 0..60);
                if random.random() { file.permissions() } else { recorder.permissions(host, PATH) }.map(drop)
            })
        });
        recorder.spawn(move |random| {
            rest(random, 0..4000);
            let file = recorder.open(host, PATH, either(Access::Update, random))?;
            (0..100).try_for_each(|_| file.write(0, 8, recorder.stamp()))
        });
    }
    Ok(())
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    recorder.permissions(0, PATH).map(drop)
}

fn check(_: &History, calls: &[&Call]) -> Vec<Violation> {
    let changes = calls.iter().copied().filter(|call| matches!(call.request, Request::ChangeMode { .. }));
    let sequence = Sequence::new(Reply::Absent, changes.collect(), |state, change| {
        if let Request::ChangeMode { permissions } = change.request {
            *state = Reply::Permissions(permissions);
        }
    });
    let looks = calls.iter().filter(|call| call.request == Request::Permissions && call.answered());
    let what = "a mode is not that of the file at any moment of the call";
    Vec::from_iter(
        sequence.check(looks.map(|look| (*look, ())).collect(), what, |state, look, ()| *state == look.reply),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;

    #[test]
    fn a_chmod_that_returned_is_seen() {
        let mut sketch = Sketch::default();
        for permissions in [0o644, 0o600] {
            sketch.call(0, PATH, Request::ChangeMode { permissions }, Reply::Done);
        }
        let verdict =
            |seen| sketch.and(1, PATH, Request::Permissions, Reply::Permissions(seen)).verdict(check);
        assert_eq!(verdict(0o600), "");
        assert_ne!(verdict(0o644), "");
    }
}
