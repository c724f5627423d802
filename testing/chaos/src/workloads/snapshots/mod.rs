//! Several hosts change one tree in every way, mostly without syncing, while its snapshots are created, read on every
//! host, restored from and deleted. The snapshots' names are used again.
//!
//! The [`writers`] change the tree, and the actors here do the rest. [`mod@check`] says what must hold. The audit reads every
//! snapshot that is left, deletes them all, and requires that `fsck` finds no damage and that their space comes back.

mod check;
mod facts;
mod writers;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Mutex;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

pub use self::check::{is_excused_by_deletion, is_excused_by_lost_writer};
use super::{Workload, either, plain};
use crate::history::{Access, Call, Kind, Mapped, Mode, Reply, Stamp};
use crate::recorder::{File, Outcome, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "snapshots", start, audit, check: check::check };

const TREE: &str = "snapshots/tree";
const SNAPSHOTS: &str = "snapshots/tree/.snapshots";
/// Files are restored into this directory, which is outside the tree, and then written to.
const RESTORED: &str = "snapshots/restored";

/// One actor overwrites a word in the first of these and then in the second, as fast as it can.
const PAIR: [&str; 2] = ["first", "second"];
/// These are changed between the offsets of [`GRID`].
const LARGE: [&str; 4] = ["owned", "shared", "resized", "mapped"];
const LOGS: [&str; 2] = ["owned.log", "shared.log"];
/// A directory whose files hold the stamp that their names begin with, unless their names end in [`UNFINISHED`].
const NAMES: &str = "names";
const UNFINISHED: &str = ".new";

/// Every write, punch and truncation begins and ends at one of these offsets, so a check of these finds any that is missing.
const GRID: [u64; 12] = [
    0,
    8,
    4096,
    5000,
    300_000,
    CHUNK - 70_000,
    CHUNK - 8,
    CHUNK,
    CHUNK + 16,
    CHUNK + 4096,
    CHUNK + 100_000,
    CHUNK + 200_000,
];
/// A log is emptied when it is a little longer than a chunk, so one read of this length covers it.
const MAX_LOG: u64 = 2 * CHUNK;
/// How long the snapshots of each name last.
const LIFETIMES_MS: [Range<u64>; 3] = [0..1_500, 1_000..5_000, 10_000..60_000];

/// The paths of the snapshots that are worth trying to read. Each may be deleted, and created again, at any moment.
static CURRENT: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

fn start(recorder: &'static Recorder) -> Outcome {
    recorder.make(0, RESTORED, Kind::Directory)?;
    writers::start(recorder)?;
    for lifetime_ms in LIFETIMES_MS {
        recorder.spawn(move |random| {
            // After a failure nobody knows whether the name is taken, so the actor starts again with a new one.
            let path = format!("{SNAPSHOTS}/{}", recorder.stamp());
            current().insert(path.clone());
            let failure = create_and_delete(recorder, &path, &lifetime_ms, random);
            current().remove(&path);
            failure
        });
    }
    for host in recorder.mounts() {
        let mut kept = VecDeque::new();
        recorder.spawn(move |random| read_snapshot(recorder, host, &mut kept, random));
    }
    recorder.spawn(move |random| {
        rest(random, 500..2_500);
        read_tree(recorder, random.random_range(recorder.mounts()), TREE, random).map(drop)
    });
    recorder.spawn(move |random| restore_and_overwrite(recorder, random));
    Ok(())
}

fn current() -> std::sync::MutexGuard<'static, BTreeSet<String>> {
    CURRENT.lock().expect("a panic ends the process")
}

fn any_snapshot(random: &mut Random) -> Option<String> {
    current().iter().choose(random).cloned()
}

fn any_spared_mount(recorder: &Recorder, random: &mut Random) -> u16 {
    random.random_range(0..recorder.script().spared)
}

fn create_and_delete(
    recorder: &Recorder,
    path: &str,
    lifetime_ms: &Range<u64>,
    random: &mut Random,
) -> Outcome {
    loop {
        rest(random, 0..500);
        recorder.create_snapshot(random.random_range(recorder.mounts()), path)?;
        rest(random, lifetime_ms.clone());
        recorder.delete_snapshot(random.random_range(recorder.mounts()), path)?;
    }
}

/// Also reads again through a descriptor from some time ago, whose snapshot has often been deleted since.
fn read_snapshot<'a>(
    recorder: &'a Recorder,
    host: u16,
    kept: &mut VecDeque<(File<'a>, &'static str)>,
    random: &mut Random,
) -> Outcome {
    rest(random, 100..900);
    if kept.len() > 4
        && let Some((file, name)) = kept.pop_front()
    {
        // The check decides whether an error was allowed.
        _ = read_file(&file, name);
    }
    let Some(root) = any_snapshot(random) else { return Ok(()) };
    if recorder.stat(host, &root)? != Reply::Absent {
        kept.extend(read_tree(recorder, host, &root, random)?.into_iter().choose(random));
    }
    Ok(())
}

/// Reads the live tree or a snapshot of it, and returns the open files.
fn read_tree<'a>(
    recorder: &'a Recorder,
    host: u16,
    root: &str,
    random: &mut Random,
) -> Outcome<Vec<(File<'a>, &'static str)>> {
    let mut files = Vec::new();
    for name in PAIR.into_iter().chain(LARGE).chain(LOGS) {
        let is_mapped = root != TREE && !LOGS.contains(&name) && random.random_ratio(1, 8);
        let mapped = Mode { mapped: Mapped::Reopened, ..plain(Access::Read) };
        let mode = if is_mapped { mapped } else { either(Access::Read, random) };
        let file = recorder.open(host, &format!("{root}/{name}"), mode)?;
        read_file(&file, name)?;
        files.push((file, name));
    }
    let Reply::Names(names) = recorder.list(host, &format!("{root}/{NAMES}"))? else { return Ok(files) };
    // A live file could be gone before it is opened.
    for (name, stamp) in
        names.iter().filter_map(|name| Some((name, stamp_in(name)?))).filter(|_| root != TREE)
    {
        let file = recorder.open(host, &format!("{root}/{NAMES}/{name}"), either(Access::Read, random))?;
        file.compare(0, length_of(stamp) + 1, stamp)?;
    }
    Ok(files)
}

fn read_file(file: &File<'_>, name: &str) -> Outcome<Reply> {
    match name {
        _ if LOGS.contains(&name) => file.scan(0, MAX_LOG),
        _ if PAIR.contains(&name) => file.read(0, 4096),
        _ => file.read(0, GRID[GRID.len() - 1] + 4096),
    }
}

/// The stamp of the bytes of a finished file in [`NAMES`].
fn stamp_in(name: &str) -> Option<Stamp> {
    name.split('.').next().filter(|_| !name.ends_with(UNFINISHED))?.parse().ok()
}

fn length_of(stamp: Stamp) -> u64 {
    1 + stamp.wrapping_mul(7919) % 100_000
}

/// A range between two offsets of the grid, mostly between neighbouring ones.
fn any_range(random: &mut Random) -> Range<u64> {
    let first = random.random_range(0..GRID.len() - 1);
    let steps = *[1, 1, 1, 2, 3, GRID.len()].choose(random).expect("there are some");
    GRID[first]..GRID[(first + steps).min(GRID.len() - 1)]
}

/// The restored file often outlives its snapshot.
fn restore_and_overwrite(recorder: &Recorder, random: &mut Random) -> Outcome {
    rest(random, 0..500);
    let Some(root) = any_snapshot(random) else { return Ok(()) };
    let (name, path) =
        (LARGE[random.random_range(0..LARGE.len())], format!("{RESTORED}/{}", recorder.stamp()));
    let [writer, reader] = [(); 2].map(|()| any_spared_mount(recorder, random));
    recorder.restore(writer, &format!("{root}/{name}"), &path)?;
    let (file, range) = (recorder.open(writer, &path, plain(Access::Update))?, any_range(random));
    read_file(&file, name)?;
    file.write(range.start, range.end - range.start, recorder.stamp())?;
    rest(random, 0..3_000);
    read_file(&recorder.open(reader, &path, either(Access::Read, random))?, name)?;
    file.close()?;
    recorder.remove(writer, &path, Kind::File)
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    let random = &mut recorder.random_for(0);
    let mut roots = Vec::new();
    if recorder.stat(0, SNAPSHOTS)? != Reply::Absent {
        roots = entries(recorder, SNAPSHOTS)?;
    }
    roots.iter().try_for_each(|root| read_tree(recorder, 0, root, random).map(drop))?;
    recorder.inspect(TREE, "fsck", |_| true)?;
    roots.iter().try_for_each(|root| recorder.delete_snapshot(0, root))?;
    // A restored file keeps its snapshot's chunks.
    for directory in [RESTORED, &format!("{TREE}/{NAMES}")] {
        empty(recorder, directory)?;
    }
    recorder.inspect(TREE, "quota", |volumes| {
        volumes.as_array().is_some_and(|volumes| volumes.iter().all(|volume| volume["retained_bytes"] == 0))
    })?;
    read_tree(recorder, 1, TREE, random)?;
    recorder.inspect(TREE, "fsck", |_| true)
}

/// A restore that was cut short leaves a directory.
fn empty(recorder: &Recorder, directory: &str) -> Outcome {
    entries(recorder, directory)?.iter().try_for_each(|path| match recorder.stat(0, path)? {
        Reply::Found { kind: Kind::Directory, .. } => empty(recorder, path),
        _ => recorder.remove(0, path, Kind::File),
    })
}

fn entries(recorder: &Recorder, directory: &str) -> Outcome<Vec<String>> {
    let Reply::Names(names) = recorder.list(0, directory)? else { return Ok(Vec::new()) };
    Ok(names
        .iter()
        .filter(|name| *name != "." && *name != "..")
        .map(|name| format!("{directory}/{name}"))
        .collect())
}
