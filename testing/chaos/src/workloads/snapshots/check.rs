//! What must hold of snapshots.
//!
//! - There is one moment, within the command that created a snapshot, at which all its facts were true. So it
//!   has every change that returned earlier and none that began later, and it is atomic over the tree.
//! - Every read of a snapshot's file gives the same answer, on any host, and also after the snapshot has been deleted.
//! - A snapshot can be opened from its creation until its deletion, and at no other time.
//! - A file that cannot be found in a snapshot is a fact like any other. The caller may have its name from an earlier snapshot.
//! - Each fact that a read of the live tree shows was true during that read.
//! - A restored file has its snapshot's bytes, except where it has been written since.
//! - A restore leaves a file out only if a host that had it open for writing was lost or crashed before the snapshot was taken.

use std::collections::{BTreeMap, HashMap};

use super::facts::{self, Fact, Window, facts, is_change, name_made};
use super::{GRID, NAMES, RESTORED, SNAPSHOTS, TREE, length_of};
use crate::check::{Violation, group_by};
use crate::history::{Access, Call, History, Mapped, NEVER, Reply, Request, Run, Stamp};

/// One use of a snapshot's name.
#[derive(Clone, Copy)]
struct Snapshot<'a> {
    create: &'a Call,
    delete: Option<&'a Call>,
}

/// The calls that changed each file or directory, by its name in the tree.
type Changes<'a> = HashMap<&'a str, Vec<&'a Call>>;
/// The reads of each file or directory of one snapshot.
type Reads<'a> = BTreeMap<&'a str, Vec<&'a Call>>;

/// Splits a path in a snapshot into the snapshot's root and the rest.
fn split(path: &str) -> Option<(&str, &str)> {
    let inside = path.strip_prefix(SNAPSHOTS)?.strip_prefix('/')?;
    let (name, rest) = inside.split_once('/').unwrap_or((inside, ""));
    Some((&path[..SNAPSHOTS.len() + 1 + name.len()], rest))
}

/// The file of [`NAMES`] that the call has failed to find in a snapshot, by its name in the tree.
fn name_missed(call: &Call) -> Option<&str> {
    let (_, name) = split(&call.path)?;
    let is_missed = call.reply == Reply::Failed(libc::ENOENT) && call.handle.is_none();
    (is_missed && name.strip_prefix(NAMES)?.starts_with('/')).then_some(name)
}

fn in_tree(path: &str) -> Option<&str> {
    path.strip_prefix(TREE)?.strip_prefix('/').filter(|_| !path.starts_with(SNAPSHOTS))
}

fn snapshots<'a>(calls: impl Iterator<Item = &'a Call>) -> Vec<Snapshot<'a>> {
    let mut all: Vec<Snapshot<'_>> = Vec::new();
    for call in calls {
        match call.request {
            Request::CreateSnapshot => all.push(Snapshot { create: call, delete: None }),
            Request::DeleteSnapshot => {
                if let Some(last) = all.iter_mut().rfind(|snapshot| snapshot.create.path == call.path) {
                    last.delete.get_or_insert(call);
                }
            }
            _ => {}
        }
    }
    all
}

impl Snapshot<'_> {
    fn may_exist_during(&self, call: &Call) -> bool {
        self.create.start <= call.end && call.start <= self.delete.map_or(NEVER, Call::settled)
    }

    fn exists_throughout(&self, history: &History, call: &Call) -> bool {
        self.create.settled() < history.opened(call)
            && self.delete.is_none_or(|delete| call.end < delete.start)
    }
}

/// Whether the call failed in a snapshot that may not have existed for all of the time since the call's file was opened.
/// A file that was [not found](name_missed) in any other snapshot is left to [`check`].
pub fn is_excused_by_deletion(history: &History) -> impl Fn(&Call) -> bool {
    let all = snapshots(history.calls.iter());
    move |call| {
        let Some((root, _)) = split(&call.path) else { return false };
        let mut named = all.iter().filter(|snapshot| snapshot.create.path == root);
        matches!(call.reply, Reply::Failed(libc::ENOENT | libc::ESTALE | libc::EIO))
            && !matches!(call.request, Request::CreateSnapshot | Request::DeleteSnapshot)
            && (name_missed(call).is_some() || !named.any(|it| it.exists_throughout(history, call)))
    }
}

/// Whether the call is a restore that has left out a file which its snapshot may hold without some host's writes.
pub fn is_excused_by_lost_writer(history: &History, call: &Call) -> bool {
    let is_left_out =
        matches!(call.request, Request::Restore { .. }) && call.reply == Reply::Failed(libc::ENODATA);
    let Some((root, name)) = split(&call.path).filter(|_| is_left_out) else { return false };
    let all = snapshots(history.calls.iter());
    let sources = all.iter().filter(|it| it.create.path == root && it.may_exist_during(call));
    let Some(taken) = sources.map(|it| it.create.settled().min(call.end)).max() else { return false };
    let may_write = |it: &&Call| {
        is_change(it) || matches!(it.request, Request::Open(mode) if mode.access != Access::Read)
    };
    let on_file = || history.calls.iter().filter(|it| in_tree(&it.path) == Some(name));
    // A `close` that succeeds leaves nothing to lose. But the kernel tells of a mapping's end only later.
    let is_unmapped = |it: &&Call| history.mode(it).is_some_and(|mode| mode.mapped == Mapped::No);
    let closes = on_file().filter(|it| it.request == Request::Close && it.answered()).filter(is_unmapped);
    let closed_at = HashMap::<_, _>::from_iter(closes.filter_map(|it| Some((it.handle?, it.end))));
    on_file().filter(may_write).any(|it| {
        let until = closed_at.get(&it.handle.unwrap_or(it.id)).map_or(taken, |&closed| closed.min(taken));
        let mut crashes = history.timeline.crashes_of(it.host);
        it.start <= taken
            && (history.timeline.losses_during(it.host, it.start, until).next().is_some()
                || crashes.any(|crash| crash.from <= until && it.start <= crash.until))
    })
}

pub fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let (all, changes) = (snapshots(calls.iter().copied()), changes(calls));
    let restored = Vec::from_iter(calls.iter().copied().filter(|call| call.path.starts_with(RESTORED)));
    let restored = group_by(&restored, |call| call.path.as_str());
    let mut reads = vec![Reads::new(); all.len()];
    let mut violations = Vec::from_iter(restored.values().filter_map(|calls| check_restored(calls)));
    for &call in calls.iter().filter(|call| call.answered()) {
        violations.extend(check_alone(call));
        if let Some(name) = in_tree(&call.path).filter(|name| shows_state(call) && !is_left_by_restore(name))
        {
            violations.extend(windows(history, &changes, name, call, call).err());
        }
        let Some((root, name)) = split(&call.path) else { continue };
        let opening = call.handle.and_then(|handle| history.call(handle)).unwrap_or(call);
        let named = || all.iter().enumerate().filter(|(_, snapshot)| snapshot.create.path == root);
        if call.reply == Reply::Absent {
            let existing = named().find(|(_, snapshot)| snapshot.exists_throughout(history, call));
            violations
                .extend(existing.map(|(_, it)| Violation::new("a snapshot is missing", [it.create, call])));
            continue;
        }
        // The first read of a restored file is a read of its snapshot.
        let read = match &call.request {
            Request::Restore { to } => restored.get(to.as_str()).and_then(|calls| reads_among(calls).next()),
            _ => Some(call).filter(|call| shows_state(call)),
        };
        match Vec::from_iter(named().filter(|(_, snapshot)| snapshot.may_exist_during(opening)))[..] {
            [] => {
                let delete =
                    named().filter_map(|(_, it)| it.delete).rfind(|delete| delete.end < opening.start);
                violations.push(Violation::new(
                    "a deleted snapshot was found",
                    delete.into_iter().chain([opening]),
                ));
            }
            [(index, _)] => reads[index].entry(name).or_default().extend(read),
            // The name was used again during the opening, so either snapshot's bytes are right.
            ref several => violations.extend(read.and_then(|read| {
                let verdicts =
                    several.iter().map(|(_, it)| windows(history, &changes, name, read, it.create).err());
                verdicts.collect::<Option<Vec<_>>>()?.pop()
            })),
        }
    }
    let misses = Vec::from_iter(calls.iter().copied().filter(|call| name_missed(call).is_some()));
    for (snapshot, reads) in all.iter().zip(&reads) {
        let own = misses.iter().copied().filter(|call| {
            split(&call.path).is_some_and(|(root, _)| root == snapshot.create.path)
                && snapshot.exists_throughout(history, call)
        });
        violations.extend(check_snapshot(history, &changes, snapshot.create, reads, own).err());
    }
    violations
}

/// A restore that is killed leaves its private directory behind, with contents that no recorded call has made.
fn is_left_by_restore(name: &str) -> bool {
    name.split('/').any(|part| part.starts_with(".catena-restore-"))
}

fn shows_state(call: &Call) -> bool {
    matches!(call.reply, Reply::Runs(_) | Reply::Records(..) | Reply::Names(_))
}

fn reads_among<'a>(calls: &[&'a Call]) -> impl Iterator<Item = &'a Call> {
    calls.iter().copied().filter(|call| shows_state(call))
}

fn changes<'a>(calls: &[&'a Call]) -> Changes<'a> {
    let mut changes = Changes::new();
    for &call in calls.iter().filter(|call| is_change(call)) {
        let Some(name) = in_tree(name_made(call).unwrap_or(&call.path)) else { continue };
        changes.entry(if name.starts_with(NAMES) { NAMES } else { name }).or_default().push(call);
    }
    changes
}

/// The answers that can be judged without any other call.
fn check_alone(call: &Call) -> Option<Violation> {
    match (&call.request, &call.reply) {
        (&Request::Compare { stamp, .. }, &Reply::Matched { right, read })
            if [right, read] != [length_of(stamp); 2] =>
        {
            Some(Violation::new("a finished file in a snapshot has wrong bytes", [call]))
        }
        (_, Reply::Unmet(_)) => {
            Some(Violation::new("fsck failed, or the space of snapshots did not come back", [call]))
        }
        _ => None,
    }
}

/// For each fact that `read` shows, the whole time in which it can have been true. Each must overlap the call `during`.
fn windows<'a>(
    history: &History,
    changes: &Changes<'a>,
    name: &str,
    read: &Call,
    during: &Call,
) -> Result<Vec<Window<'a>>, Violation> {
    let changes = changes.get(name).map_or(&[][..], Vec::as_slice);
    let what = match during.request {
        Request::CreateSnapshot => "a snapshot shows what its tree did not hold while it was taken",
        _ => "a live file or directory shows what it did not hold during the read",
    };
    let facts = match name_missed(read) {
        Some(name) => vec![Fact::Name { path: format!("{TREE}/{name}"), is_present: false }],
        None => facts(&read.reply, changes).ok_or_else(|| Violation::new(what, [during, read]))?,
    };
    let whole = |windows: Vec<Window<'a>>| Window {
        opened_by: windows.iter().min_by_key(|window| window.from()).and_then(|window| window.opened_by),
        closed_by: windows.iter().max_by_key(|window| window.until()).and_then(|window| window.closed_by),
    };
    // A log has thousands of records, and another record's append has no effect on one.
    let (appends, others): (Vec<&Call>, Vec<&Call>) = changes.iter().partition(|it| appended(it).is_some());
    let appends = group_by(&appends, appended);
    let windows = facts.iter().map(|fact| {
        let Fact::Record { record, .. } = fact else { return fact.windows(history, changes, during) };
        let own = appends.get(&Some(record.stamp)).map_or(&[][..], Vec::as_slice);
        fact.windows(history, &[own, &others].concat(), during)
    });
    windows
        .map(|windows| windows.map(whole))
        .collect::<Result<_, _>>()
        .map_err(|undone| Violation::new(what, undone.into_iter().chain([during, read])))
}

fn appended(change: &Call) -> Option<Stamp> {
    let Request::Append { stamp, .. } = change.request else { return None };
    Some(stamp)
}

fn check_snapshot<'a>(
    history: &History,
    changes: &Changes<'_>,
    create: &Call,
    reads: &Reads<'a>,
    misses: impl Iterator<Item = &'a Call>,
) -> Result<(), Violation> {
    let mut all = Vec::new();
    for (miss, name) in misses.filter_map(|call| Some((call, name_missed(call)?))) {
        let lists_it = |listing: &&Call| matches!(&listing.reply, Reply::Names(names) if names.iter().any(|it| *it == name[NAMES.len() + 1..]));
        let listing = reads.get(NAMES).into_iter().flatten().copied().find(lists_it);
        if listing.is_some() || reads.contains_key(name) {
            return Err(Violation::new("a snapshot changed", [create, miss].into_iter().chain(listing)));
        }
        all.extend(windows(history, changes, NAMES, miss, create)?.into_iter().map(|window| (window, miss)));
    }
    for (name, reads) in reads {
        let Some(&first) = reads.first() else { continue };
        if let Some(other) = reads.iter().find(|other| other.reply != first.reply) {
            return Err(Violation::new("a snapshot changed", [create, first, other]));
        }
        all.extend(windows(history, changes, name, first, create)?.into_iter().map(|window| (window, first)));
    }
    let newest = all.iter().max_by_key(|(window, _)| window.from());
    match newest.zip(all.iter().min_by_key(|(window, _)| window.until())) {
        Some(((has, one), (lacks, other))) if lacks.until() < has.from() => Err(Violation::new(
            "a snapshot has a change, and lacks an earlier one",
            [create, one, other].into_iter().chain(has.opened_by).chain(lacks.closed_by),
        )),
        _ => Ok(()),
    }
}

/// One actor reads the file, writes to it once, and reads it again.
fn check_restored(calls: &[&Call]) -> Option<Violation> {
    let [before, after] = Vec::from_iter(reads_among(calls))[..] else { return None };
    let write = calls.iter().find(|call| call.writes())?;
    let (Reply::Runs(old), &Request::Write { offset, length, stamp }, Reply::Runs(new)) =
        (&before.reply, &write.request, &after.reply)
    else {
        return None;
    };
    let expected = |word| if (offset..offset + length).contains(&word) { stamp } else { stamp_at(old, word) };
    let starts = new.iter().scan(0, |end, run| Some(std::mem::replace(end, *end + run.length)));
    let is_right = facts::size(new) == facts::size(old).max(offset + length)
        && starts.chain(GRID).all(|word| stamp_at(new, word) == expected(word));
    (!is_right).then(|| Violation::new("a restored file has wrong bytes", [before, write, after]))
}

/// Zero past the end.
fn stamp_at(runs: &[Run], offset: u64) -> Stamp {
    let mut end = 0;
    let holds_offset = |run: &&Run| {
        end += run.length;
        offset < end
    };
    runs.iter().find(holds_offset).map_or(0, |run| run.stamp)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::errors;
    use crate::check::sketch::{Sketch, runs, write};
    use crate::history::{Kind, Mode};

    const ROOT: &str = "snapshots/tree/.snapshots/a";
    const READ: Request = Request::Read { offset: 0, length: 4096 };

    fn write_pair(sketch: &mut Sketch, stamp: Stamp) {
        for name in ["first", "second"] {
            let file = sketch.open_to_write(1, &format!("{TREE}/{name}"));
            sketch.through(file, write(0, 8, stamp), Reply::Done);
        }
    }

    fn showing(sketch: &Sketch, name: &str, stamp: Stamp) -> Sketch {
        sketch.and(0, &format!("{ROOT}/{name}"), READ, Reply::Runs(runs(&[(stamp, 8)])))
    }

    /// Stamps 1 and 2 are written before the command, 3 during it, and 4 after it.
    fn taken() -> Sketch {
        let mut sketch = Sketch::default();
        [1, 2].into_iter().for_each(|stamp| write_pair(&mut sketch, stamp));
        sketch.call(0, ROOT, Request::CreateSnapshot, Reply::Done).end += 40;
        [3, 4].into_iter().for_each(|stamp| write_pair(&mut sketch, stamp));
        sketch
    }

    #[test]
    fn a_snapshot_shows_one_moment_of_its_command_for_ever() {
        let verdict =
            |(first, second)| showing(&showing(&taken(), "first", first), "second", second).verdict(check);
        assert_eq!([(2, 2), (3, 2), (3, 3)].map(verdict), [""; 3]);
        assert!([(1, 2), (4, 3), (9, 2)].map(verdict).iter().all(|what| what.contains("did not hold")));
        assert_eq!(verdict((2, 3)), "a snapshot has a change, and lacks an earlier one");
        assert_eq!(showing(&showing(&taken(), "first", 2), "first", 3).verdict(check), "a snapshot changed");
    }

    #[test]
    fn only_a_deleted_snapshot_may_fail_and_it_cannot_be_opened_again() {
        let mut sketch = taken();
        let file = sketch.open(0, &format!("{ROOT}/first"));
        let fails = |sketch: &Sketch| sketch.then(|it| _ = it.through(file, READ, Reply::Failed(libc::EIO)));
        assert_eq!(errors::check(&fails(&sketch).history()).len(), 1);
        sketch.call(0, ROOT, Request::DeleteSnapshot, Reply::Done);
        assert_eq!(showing(&sketch, "first", 2).verdict(check), "a deleted snapshot was found");
        sketch.call(0, ROOT, Request::CreateSnapshot, Reply::Done);
        assert!(errors::check(&fails(&sketch).history()).is_empty());
        assert_eq!(showing(&sketch, "first", 4).verdict(check), "");
        sketch.through(file, READ, Reply::Runs(runs(&[(4, 8)])));
        assert!(sketch.verdict(check).contains("did not hold"));
    }

    #[test]
    fn a_listed_file_may_be_missing_only_from_a_later_snapshot_that_lacks_it() {
        let (live, listed) = (format!("{TREE}/{NAMES}/7"), format!("{ROOT}/{NAMES}/7"));
        let remove = |it: &mut Sketch| _ = it.call(1, &live, Request::Remove(Kind::File), Reply::Done);
        let list = |it: &mut Sketch| {
            it.call(0, &format!("{ROOT}/{NAMES}"), Request::List, Reply::Names(vec!["7".into()]));
        };
        let create = |it: &mut Sketch| _ = it.call(0, ROOT, Request::CreateSnapshot, Reply::Done);
        let create_during_removal = |it: &mut Sketch| {
            it.call(0, ROOT, Request::CreateSnapshot, Reply::Done).end += 10;
            remove(it);
        };
        let verdict = |sketch: &Sketch, errno| {
            let open = Request::Open(Mode::default());
            let failed = sketch.then(|it| _ = it.call(0, &listed, open, Reply::Failed(errno)));
            errors::check(&failed.history()).first().map_or(failed.verdict(check), |it| it.what)
        };

        let mut sketch = Sketch::default();
        sketch.call(1, &format!("{TREE}/{NAMES}/7.new"), Request::Rename { to: live.clone() }, Reply::Done);
        let mut sketch = sketch.then(create).then(list);
        assert_eq!(verdict(&sketch.then(remove), libc::ENOENT), "a snapshot changed");
        sketch.call(0, ROOT, Request::DeleteSnapshot, Reply::Done);
        assert_eq!(verdict(&sketch.then(remove).then(create), libc::ENOENT), "");
        assert_eq!(verdict(&sketch.then(remove).then(create), libc::EIO), "an error reached an application");
        assert!(verdict(&sketch.then(create).then(remove), libc::ENOENT).contains("did not hold"));
        let either = sketch.then(create_during_removal);
        assert_eq!(verdict(&either, libc::ENOENT), "");
        assert_eq!(verdict(&either.then(list), libc::ENOENT), "a snapshot changed");
        assert_eq!(verdict(&either.then(|it| it.open(1, &listed)), libc::ENOENT), "a snapshot changed");
    }

    #[test]
    fn a_restore_may_leave_out_only_a_file_whose_writer_was_lost_before_the_snapshot() {
        let is_excused = |sketch: &Sketch, name: &str, errno| {
            let (path, restore) = (format!("{ROOT}/{name}"), Request::Restore { to: "copy".into() });
            errors::check(&sketch.and(0, &path, restore, Reply::Failed(errno)).history()).is_empty()
        };
        let create = |it: &mut Sketch| _ = it.call(0, ROOT, Request::CreateSnapshot, Reply::Done);
        let mut sketch = Sketch::default();
        sketch.open_to_write(1, &format!("{TREE}/written"));
        sketch.open(1, &format!("{TREE}/read"));
        let closed = sketch.open_to_write(1, &format!("{TREE}/closed"));
        sketch.through(closed, write(0, 8, 1), Reply::Done);
        sketch.through(closed, Request::Close, Reply::Done);
        for lost in [sketch.then(|it| it.hit(1)), sketch.then(|it| it.crash_process(1))] {
            assert!(is_excused(&lost.then(create), "written", libc::ENODATA));
            assert!(!is_excused(&lost.then(create), "written", libc::EIO));
            assert!(!is_excused(&lost.then(create), "read", libc::ENODATA));
            assert!(!is_excused(&lost.then(create), "closed", libc::ENODATA));
        }
        assert!(!is_excused(&sketch.then(|it| it.hit(2)).then(create), "written", libc::ENODATA));
        assert!(!is_excused(&sketch.then(create).then(|it| it.hit(1)), "written", libc::ENODATA));
    }

    #[test]
    fn only_a_restores_private_directory_may_hold_names_that_no_call_has_made() {
        for (directory, violations) in [("names/.catena-restore-1f", 0), ("names", 1)] {
            let names = Reply::Names(vec!["0".into()]);
            let history =
                Sketch::default().and(0, &format!("{TREE}/{directory}"), Request::List, names).history();
            assert_eq!(check(&history, &Vec::from_iter(&history.calls)).len(), violations);
        }
    }
}
