//! One thread creates, links, renames and removes a few names, through any host, while all look on.
//!
//! Every `stat`, and every name in or missing from a listing, must be right for some moment of the call. Each
//! change is durable when it returns, so the same holds after the crash.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Workload;
use crate::Random;
use crate::check::Violation;
use crate::check::sequence::Sequence;
use crate::history::{Call, History, Kind, Reply, Request};
use crate::recorder::{Outcome, Recorder, mount_beside, rest};

pub const WORKLOAD: Workload = Workload { name: "names", start, audit, check };

const DIRECTORIES: [&str; 2] = ["names/x", "names/y"];
const NAMES: [&str; 6] = ["names/x/a", "names/x/b", "names/x/c", "names/y/a", "names/y/b", "names/y/c"];

/// For each name, what it is, and a number that its hard links share.
#[derive(Clone, Default)]
struct Tree {
    entries: BTreeMap<String, (Kind, u64)>,
    made: u64,
}

impl Tree {
    fn apply(&mut self, path: &str, change: &Request) {
        let entry = self.entries.remove(path);
        match (change, entry) {
            (Request::Make(kind), _) => {
                self.made += 1;
                self.entries.insert(path.into(), (*kind, self.made));
            }
            (Request::Rename { to }, Some(entry)) => _ = self.entries.insert(to.clone(), entry),
            (Request::Link { to }, Some(entry)) => {
                self.entries.extend([(path.into(), entry), (to.clone(), entry)])
            }
            _ => {}
        }
    }

    /// A change that must succeed, and that changes something.
    fn propose(&self, path: &str, to: &str, random: &mut Random) -> Request {
        let Some(&(kind, identity)) = self.entries.get(path) else {
            let kinds = [Kind::File, Kind::File, Kind::Directory, Kind::Symlink];
            return Request::Make(*kinds.choose(random).expect("there are kinds"));
        };
        let is_directory = kind == Kind::Directory;
        match self.entries.get(to) {
            None if !is_directory && random.random() => Request::Link { to: to.into() },
            None => Request::Rename { to: to.into() },
            Some(&(victim, other)) if other != identity && is_directory == (victim == Kind::Directory) => {
                Request::Rename { to: to.into() }
            }
            Some(_) => Request::Remove(kind),
        }
    }

    fn shows(&self, look: &Call, path: &str) -> bool {
        let entry = self.entries.get(path);
        match &look.reply {
            Reply::Found { kind, .. } => entry.is_some_and(|entry| entry.0 == *kind),
            Reply::Names(names) => {
                entry.is_some() == names.iter().any(|name| path == format!("{}/{name}", look.path))
            }
            _ => entry.is_none(),
        }
    }
}

fn start(recorder: &'static Recorder) -> Outcome {
    DIRECTORIES.iter().try_for_each(|directory| recorder.make(0, directory, Kind::Directory).map(drop))?;
    recorder.spawn_once(|random| keep_changing(recorder, random));
    for host in recorder.hosts() {
        recorder.spawn(move |random| {
            rest(random, 0..30);
            look(recorder, host, pick_name(random), random)
        });
    }
    Ok(())
}

fn keep_changing(recorder: &Recorder, random: &mut Random) -> Outcome {
    let mut tree = Tree::default();
    loop {
        let (host, path, to) = (recorder.any_spared(random), pick_name(random), pick_name(random));
        let change = tree.propose(path, to, random);
        match &change {
            Request::Make(kind) => _ = recorder.make(host, path, *kind)?,
            Request::Remove(kind) => recorder.remove(host, path, *kind)?,
            Request::Link { to } => recorder.link(mount_beside(host), path, to)?,
            _ => recorder.rename(host, path, to)?,
        }
        tree.apply(path, &change);
        for path in [path, to] {
            look(recorder, recorder.any_spared(random), path, random)?;
        }
        rest(random, 0..40);
    }
}

fn look(recorder: &Recorder, host: u16, path: &str, random: &mut Random) -> Outcome {
    if random.random_bool(0.2) { recorder.list(host, parent(path)) } else { recorder.stat(host, path) }
        .map(drop)
}

fn pick_name(random: &mut Random) -> &'static str {
    NAMES.choose(random).expect("there are names")
}

fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    DIRECTORIES.iter().try_for_each(|directory| recorder.list(0, directory).map(drop))?;
    NAMES.iter().try_for_each(|path| recorder.stat(0, path).map(drop))
}

fn check(_: &History, calls: &[&Call]) -> Vec<Violation> {
    let (mut violations, mut changes, mut looks) = (Vec::new(), Vec::new(), Vec::new());
    for &call in calls {
        match call.request {
            Request::Stat | Request::List if !call.answered() => {}
            Request::Stat => looks.push((call, call.path.as_str())),
            Request::List => {
                looks.extend(NAMES.iter().filter(|path| parent(path) == call.path).map(|path| (call, *path)))
            }
            _ if call.reply == Reply::Taken => {
                violations.push(Violation::new("a free name was taken", [call]))
            }
            _ => changes.push(call),
        }
    }
    let sequence =
        Sequence::new(Tree::default(), changes, |tree, call| tree.apply(&call.path, &call.request));
    let what = "a name is not as it was at any moment of the call";
    violations.extend(sequence.check(looks, what, |tree, look, path| tree.shows(look, path)));
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;

    const FILE: Reply = Reply::Found { kind: Kind::File, size: 0 };

    fn renamed(reply: Reply) -> Sketch {
        let mut sketch = Sketch::default();
        sketch.call(0, NAMES[0], Request::Make(Kind::File), Reply::Done);
        sketch.call(0, NAMES[0], Request::Rename { to: NAMES[1].into() }, reply);
        sketch
    }

    fn seeing(sketch: &Sketch, name: usize, reply: Reply) -> Sketch {
        sketch.then(|sketch| _ = sketch.call(1, NAMES[name], Request::Stat, reply))
    }

    #[test]
    fn a_rename_that_returned_is_seen_by_stat_and_in_listings() {
        let sketch = renamed(Reply::Done);
        assert_eq!(seeing(&sketch, 1, FILE).verdict(check), "");
        assert_ne!(seeing(&sketch, 0, FILE).verdict(check), "");
        assert_ne!(seeing(&sketch, 1, Reply::Absent).verdict(check), "");
        let listing = |name: &str| {
            let names = Reply::Names(vec![name.into()]);
            sketch.then(|sketch| _ = sketch.call(1, DIRECTORIES[0], Request::List, names)).verdict(check)
        };
        assert_eq!(listing("b"), "");
        assert_ne!(listing("a"), "");
    }

    #[test]
    fn a_rename_that_was_cut_short_is_still_atomic() {
        let sketch = renamed(Reply::Silent);
        assert_eq!(seeing(&seeing(&sketch, 0, FILE), 1, FILE).verdict(check), "");
        assert_ne!(seeing(&seeing(&sketch, 1, FILE), 0, FILE).verdict(check), "");
        assert_ne!(seeing(&seeing(&sketch, 0, Reply::Absent), 1, Reply::Absent).verdict(check), "");
    }
}
