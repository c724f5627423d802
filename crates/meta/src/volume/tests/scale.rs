//! Measures a large volume, without a network or a store. To run it:
//!
//! `FILES=10000000 cargo test --release -p catena-meta scale -- --ignored --nocapture`

use std::time::Instant;

use super::snapshots::{create_snapshot, delete_snapshot};
use super::*;

const FILES_PER_GROUP: u64 = 50;

fn resident_bytes() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// Creates, writes and forgets files, each in two calls.
fn add_files(rig: &mut Rig, numbers: std::ops::Range<u64>) {
    let (joined, settled) = (rig.peer(A).joined, 2 * numbers.start);
    let call = |sequence, operation| {
        Request::Call(Call {
            client: A,
            join_serial: joined,
            sequence,
            oldest_in_flight: settled,
            releases: vec![],
            operation,
            withdraw: false,
        })
    };
    let new = NewInode { wants_ownership: true, ..new_inode(Kind::File) };
    let creates = numbers.clone().map(|number| {
        rig.post(call(2 * number, create(ROOT, &format!("shard-{number:010}.tar"), new.clone())))
    });
    for (number, ticket) in numbers.zip(creates.collect::<Vec<_>>()) {
        let InodeInfo { inode, serial, .. } =
            *match rig.replies.remove(&ticket).or_else(|| rig.answer(ticket)) {
                Some(Ok(Reply::InodeInfo(info))) => {
                    rig.post(call(2 * number + 1, commit(&info, 100_000, AfterCommit::Cache)));
                    info
                }
                other => panic!("{other:?}"),
            };
        rig.release(
            A,
            Release {
                inode,
                serial,
                names: true,
                mode: true,
                forget: true,
                abandon: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
            },
        );
    }
    rig.settle();
    rig.replies.clear();
}

// Gives figures for journal/meta-log.md. Off because it is a measurement. Run it with `--ignored` to repeat
// them.
#[test]
#[ignore = "a measurement"]
fn a_large_volume() {
    let files: u64 = std::env::var("FILES").map_or(1_000_000, |text| text.parse().unwrap());
    let mut rig = Rig::with(Settings { max_inodes: u64::MAX, ..Settings::default() });
    let began = Instant::now();
    (0..files)
        .step_by(FILES_PER_GROUP as usize)
        .for_each(|first| add_files(&mut rig, first..first + FILES_PER_GROUP));
    println!("{:.0} files created and closed a second", files as f64 / began.elapsed().as_secs_f64());
    let stored: usize = rig.store.0.values().map(Vec::len).sum();
    println!("log: {} B a file, in {} keys", stored as u64 / files, rig.store.0.len());

    let (before, began) = (resident_bytes(), Instant::now());
    let standby = rig.store.load();
    println!("load: {:.1?}; memory: {} B a file", began.elapsed(), (resident_bytes() - before) / files);
    let began = Instant::now();
    let (tree, log) = standby.into_writer(SLACK_BYTES);
    let successor = Volume::new(Settings::default(), 2, tree, log, rig.now);
    println!("takeover: {:.1?}", began.elapsed());
    assert!(successor.tree == rig.volume.tree);

    let began = Instant::now();
    for number in 0..1_000_000 {
        let name = format!("shard-{:010}.tar", number * 7_919_113 % files).into();
        let ticket = rig.send(B, Operation::Lookup { parent: ROOT, name, want: Want::Read });
        let Some(Output::Reply(answered, response)) = rig.volume.take_outputs().pop() else { panic!() };
        assert!(answered == ticket && mode(&info(response)) == LeaseMode::Cached);
    }
    println!("{:.0} shuffled opens a second", 1e6 / began.elapsed().as_secs_f64());
}

/// Ticks until `is_over`, and prints how long that would take a real leader, and its longest step.
fn time_ticks(rig: &mut Rig, what: &str, is_over: impl Fn(&Rig) -> bool) {
    let (mut ticks, mut longest, mut total) = (0, Duration::ZERO, Duration::ZERO);
    while !is_over(rig) {
        let began = Instant::now();
        rig.now = later(rig.now, TICK);
        rig.volume.tick(rig.now);
        let step = began.elapsed();
        (ticks, longest, total) = (ticks + 1, longest.max(step), total + step.max(TICK));
        rig.settle();
    }
    println!("{what}: {total:.0?} in {ticks} ticks, of which the longest took {longest:.1?}");
}

// Gives figures for journal/snapshots-in-meta.md. Off because it is a measurement. Run it with `--ignored` to
// repeat them.
#[test]
#[ignore = "a measurement"]
fn snapshots_of_a_large_volume() {
    let files: u64 = std::env::var("FILES").map_or(1_000_000, |text| text.parse().unwrap());
    let mut rig = Rig::with_snapshots();
    (0..files)
        .step_by(FILES_PER_GROUP as usize)
        .for_each(|first| add_files(&mut rig, first..first + FILES_PER_GROUP));
    let record_bytes = rig.volume.tree.totals.record_bytes;
    let steps = rig.volume.settings.snapshot_step_entries;
    for (name, step) in [("first", steps), ("second", usize::MAX), ("third", steps)] {
        rig.volume.settings.snapshot_step_entries = step;
        rig.pass(TICK);
        let began = Instant::now();
        let ticket = rig.send(B, create_snapshot(ROOT, name));
        println!("first step of {step} entries: {:.1?}", began.elapsed());
        rig.settle();
        time_ticks(&mut rig, "create", |rig| rig.replies.contains_key(&ticket));
    }
    println!("{} B a snapshot", (rig.volume.tree.totals.record_bytes - record_bytes) / 3);

    rig.peer(A).sequence = 2 * files;
    let (parent, began) = (rig.root_of(ROOT, "first"), Instant::now());
    for number in 0..1_000_000 {
        let name = format!("shard-{:010}.tar", number * 7_919_113 % files).into();
        rig.send(B, Operation::Lookup { parent, name, want: Want::Read });
        let Some(Output::Reply(_, response)) = rig.volume.take_outputs().pop() else { panic!() };
        assert!(info(response).is_immutable);
    }
    println!("{:.0} shuffled opens a second in a snapshot", 1e6 / began.elapsed().as_secs_f64());
    for name in ["first", "second", "third"] {
        rig.call(B, delete_snapshot(ROOT, name)).unwrap();
        time_ticks(&mut rig, "delete", |rig| rig.volume.tree.snapshots.first_deleted().is_none());
    }
}

/// The worst case: the file is older than every snapshot and in none, so each change looks at all of them.
// Gives figures for journal/snapshots-in-meta.md. Off because it is a measurement. Run it with `--ignored` to
// repeat them.
#[test]
#[ignore = "a measurement"]
fn snapshots_of_another_tree() {
    let mut rig = Rig::with_snapshots();
    let (inode, tree) = (rig.make(ROOT, "file", Kind::File), rig.make(ROOT, "tree", Kind::Directory));
    for taken in 0..=1000 {
        if [0, 100, 1000].contains(&taken) {
            let began = Instant::now();
            (0..10_000).for_each(|size| rig.volume.update(inode, |record| record.size = size));
            println!("{taken} snapshots: {:.1?} a change", began.elapsed() / 10_000);
        }
        rig.call(A, create_snapshot(tree, &taken.to_string())).unwrap();
    }
}
