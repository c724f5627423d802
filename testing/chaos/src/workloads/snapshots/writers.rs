//! The actors that change the tree. They keep their descriptors open and seldom sync, so that most snapshots meet
//! buffered writes.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::RngExt;

use super::{GRID, LARGE, LOGS, NAMES, PAIR, TREE, UNFINISHED, any_range, any_snapshot, any_spared_mount};
use super::{length_of, stamp_in};
use crate::history::{Access, Flush, Kind, Mapped, Mode, Reply};
use crate::pattern::WORD;
use crate::recorder::{File, Outcome, Recorder, rest};
use crate::workloads::{either, plain};
use crate::{CHUNK, Random};

pub fn start(recorder: &'static Recorder) -> Outcome {
    recorder.make(0, TREE, Kind::Directory)?;
    recorder.make(0, &format!("{TREE}/{NAMES}"), Kind::Directory)?;
    for name in PAIR.into_iter().chain(LARGE).chain(LOGS) {
        let file = open(recorder, 0, name, plain(Access::Create))?;
        if LARGE.contains(&name) {
            file.write(0, GRID[GRID.len() - 1], recorder.stamp())?;
        }
        file.close()?;
    }
    let any_mount = |random: &mut Random| random.random_range(recorder.mounts());
    let ([owned, shared, resized, mapped], [owned_log, shared_log]) = (LARGE, LOGS);
    let [owned_bytes, shared_bytes] = [(); 2].map(|()| &*Box::leak(Box::new(AtomicU64::new(0))));
    recorder.spawn(move |random| write_pair(recorder, random));
    recorder.spawn(move |random| overwrite(recorder, any_mount(random), owned, 60, random));
    recorder.spawn(move |random| resize(recorder, any_mount(random), resized, random));
    recorder.spawn(move |random| store(recorder, any_mount(random), mapped, random));
    recorder.spawn(move |random| append(recorder, any_mount(random), owned_log, owned_bytes, random));
    for host in recorder.mounts() {
        recorder.spawn(move |random| overwrite(recorder, host, shared, 400, random));
        recorder.spawn(move |random| append(recorder, host, shared_log, shared_bytes, random));
    }
    let mut finished = VecDeque::new();
    recorder.spawn(move |random| change_names(recorder, any_mount(random), &mut finished, random));
    Ok(())
}

fn open<'a>(recorder: &'a Recorder, host: u16, name: &str, mode: Mode) -> Outcome<File<'a>> {
    recorder.open(host, &format!("{TREE}/{name}"), mode)
}

/// The two files are usually written on different hosts.
fn write_pair(recorder: &Recorder, random: &mut Random) -> Outcome {
    let [first, second] =
        PAIR.map(|name| open(recorder, random.random_range(recorder.mounts()), name, plain(Access::Update)));
    let files = [first?, second?];
    for file in files.iter().cycle().take(600) {
        rest(random, 0..10);
        file.write(0, WORD, recorder.stamp())?;
    }
    Ok(())
}

fn overwrite(recorder: &Recorder, host: u16, name: &str, max_rest_ms: u64, random: &mut Random) -> Outcome {
    let file = open(recorder, host, name, either(Access::Update, random))?;
    for _ in 0..40 {
        rest(random, 0..max_rest_ms);
        let range = any_range(random);
        match random.random_range(0..8) {
            0 => file.punch(range.start, range.end - range.start)?,
            _ => file.write(range.start, range.end - range.start, recorder.stamp())?,
        }
    }
    Ok(())
}

/// This actor alone changes the file's size, so after a `stat` it knows where an append lands.
fn resize(recorder: &Recorder, host: u16, name: &str, random: &mut Random) -> Outcome {
    let file = open(recorder, host, name, plain(Access::Update))?;
    for _ in 0..10 {
        rest(random, 0..200);
        let range = any_range(random);
        match random.random_range(0..4) {
            0 => file.truncate(range.start)?,
            1 => file.truncate(range.end)?,
            2 => file.write(range.start, range.end - range.start, recorder.stamp())?,
            _ if recorder.spared().contains(&host) => {
                let Reply::Found { size, .. } = file.stat()? else { continue };
                if let Some(end) = GRID.iter().find(|&&end| end > size) {
                    file.extend(size, end - size, recorder.stamp())?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// A store includes its `msync`.
fn store(recorder: &Recorder, host: u16, name: &str, random: &mut Random) -> Outcome {
    let mode = Mode { mapped: Mapped::Reopened, flush: Flush::Always, ..plain(Access::Update) };
    let file = open(recorder, host, name, mode)?;
    for _ in 0..10 {
        rest(random, 0..300);
        let range = any_range(random);
        if range.end - range.start <= 100_000 {
            file.write(range.start, range.end - range.start, recorder.stamp())?;
        }
    }
    Ok(())
}

/// `bytes` counts what all actors have appended since the log was last emptied.
fn append(recorder: &Recorder, host: u16, name: &str, bytes: &AtomicU64, random: &mut Random) -> Outcome {
    let file = open(recorder, host, name, plain(Access::Append))?;
    for _ in 0..40 {
        rest(random, 0..150);
        if bytes.load(Ordering::Relaxed) > CHUNK + CHUNK / 4 {
            open(recorder, host, name, plain(Access::Update))?.truncate(0)?;
            bytes.store(0, Ordering::Relaxed);
        }
        let lengths = if random.random_ratio(1, 25) { 520_000..700_000 } else { 16..3_000 };
        let length = random.random_range(lengths);
        bytes.fetch_add(length, Ordering::Relaxed);
        file.append(length)?;
    }
    Ok(())
}

/// Makes a file, or links or restores one, and removes the oldest. No name is used twice.
fn change_names(
    recorder: &Recorder,
    host: u16,
    finished: &mut VecDeque<String>,
    random: &mut Random,
) -> Outcome {
    rest(random, 0..200);
    let path = |name: &str| format!("{TREE}/{NAMES}/{name}");
    if finished.len() > 4
        && let Some(oldest) = finished.pop_front()
    {
        recorder.remove(host, &path(&oldest), Kind::File)?;
    }
    let stamp = recorder.stamp();
    let another_name = |name: &str| Some(format!("{}.{stamp}", stamp_in(name)?));
    let name = match (random.random_range(0..6), finished.back(), any_snapshot(random)) {
        (0, Some(newest), _) => {
            let Some(name) = another_name(newest) else { return Ok(()) };
            recorder.link(host, &path(newest), &path(&name)).map(|()| name)?
        }
        (1, _, Some(root)) => {
            let Reply::Names(names) = recorder.list(host, &format!("{root}/{NAMES}"))? else { return Ok(()) };
            let Some((old, name)) = names.iter().rev().find_map(|old| Some((old, another_name(old)?))) else {
                return Ok(());
            };
            let host = any_spared_mount(recorder, random);
            recorder.restore(host, &format!("{root}/{NAMES}/{old}"), &path(&name)).map(|()| name)?
        }
        _ => {
            let unfinished = path(&format!("{stamp}{UNFINISHED}"));
            let file = recorder.open(host, &unfinished, plain(Access::Create))?;
            file.write(0, length_of(stamp), stamp)?;
            file.close()?;
            recorder.rename(host, &unfinished, &path(&stamp.to_string())).map(|()| stamp.to_string())?
        }
    };
    finished.push_back(name);
    Ok(())
}
