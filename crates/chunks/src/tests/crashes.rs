//! A crash after every single write, sync and rename, and a second one at every step of the recovery.

use std::sync::Arc;

use catena_types::{ChainId, TargetId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::model::{Contents, Workload};
use super::power::{Event, Image, Recorder};
use super::{CLUSTER, LOG_PAGES, at_tested_level, chunk, open_on, payload, scratch, sizes, state};
use crate::{Drive, Error, Options};

/// The tests' default log is too short for inline data.
const CARRYING_LOG_PAGES: u64 = 72;

/// What a drive must be after a crash.
#[derive(Clone, Copy)]
struct Expected<'a> {
    /// `None` if the drive had not yet finished formatting.
    id: Option<TargetId>,
    commit_sequence: u64,
    one_of: &'a [Contents],
}

struct Recovered {
    id: TargetId,
    commit_sequence: u64,
    contents: Contents,
    /// All that opening it did to the disk.
    events: Vec<Event>,
}

fn recover(image: &Image, expected: Expected<'_>, label: &str) -> Recovered {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    image.write_to(directory.path());
    let drive = open_on(disk.clone(), directory.path()).unwrap_or_else(|error| panic!("{label}: {error}"));
    let events = disk.events.lock().clone();
    // Filling the free space shows whether any of it is in fact used.
    let (filler, length) = (ChainId(99), 512 << 10);
    drive.install(filler, chunk(0), Some((state(1, length), &payload(0, 0, length)))).unwrap();
    for index in 1..8 {
        drive.install(filler, chunk(index), Some((state(1, 4096), &payload(0, 0, 4096)))).unwrap();
    }
    drive.discard(filler).unwrap();
    let contents = Contents::of(&drive).unwrap_or_else(|error| panic!("{label}: {error}"));
    assert!(
        expected.one_of.contains(&contents),
        "{label}: found {contents:?}, expected {:?}",
        expected.one_of
    );
    assert!(expected.id.is_none_or(|id| id == drive.id()), "{label}: the drive changed its identity");
    assert!(drive.commit_sequence_at_open() >= expected.commit_sequence, "{label}: the mark went back");
    Recovered { id: drive.id(), commit_sequence: drive.commit_sequence_at_open(), contents, events }
}

fn crash_during_recovery(mut image: Image, expected: Expected<'_>, random: &mut SmallRng, label: &str) {
    let first = recover(&image, expected, label);
    for (step, event) in first.events.iter().enumerate() {
        image.apply(event);
        recover(
            &image.cut_power(0.5, random),
            expected,
            &format!("{label}, then at step {step} of recovery"),
        );
    }
    let shown =
        Expected { id: Some(first.id), commit_sequence: first.commit_sequence, one_of: &[first.contents] };
    recover(&image.cut_power(0.0, random), shown, &format!("{label}, then just after recovery"));
}

/// Returns the number of points at which it crashed.
fn crash_everywhere(seed: u64, steps: usize, log_pages: u64) -> usize {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let drive =
        Drive::open_on(disk.clone(), directory.path(), CLUSTER, &Options::default(), sizes(log_pages))
            .map(at_tested_level)
            .unwrap();
    let (id, mut workload) = (drive.id(), Workload::new(seed, 3));
    // After each call: the events so far, the commit sequence, and the changes promised and made.
    let mut returns = vec![(disk.events.lock().len(), 0, 0, 0)];
    for _ in 0..steps {
        workload.step(&drive).unwrap();
        let commit_sequence = drive.commit_sequence();
        returns.push((
            disk.events.lock().len(),
            commit_sequence,
            workload.promised,
            workload.history.len() - 1,
        ));
    }
    drop(drive);
    let (mut image, mut random) = (Image::default(), SmallRng::seed_from_u64(seed));
    let events = disk.events.lock().clone();
    for (done, event) in (1..).zip(&events) {
        image.apply(event);
        let last = returns.iter().rfind(|returned| returned.0 <= done);
        let (_, commit_sequence, promised, _) = last.copied().unwrap_or_default();
        let made =
            returns.iter().find(|returned| returned.0 >= done).unwrap_or(&returns[steps]).3.max(promised);
        let expected =
            Expected { id: last.map(|_| id), commit_sequence, one_of: &workload.history[promised..=made] };
        let label = format!("seed {seed}, crash after event {done}");
        for survival in [0.0, 0.5, 0.9] {
            recover(&image.cut_power(survival, &mut random), expected, &label);
        }
        match random.random_range(0..40) {
            0 => crash_during_recovery(image.cut_power(0.5, &mut random), expected, &mut random, &label),
            // Only the process dies, so the recovery sees writes that the power cut will take away.
            1 => crash_during_recovery(image.clone(), expected, &mut random, &label),
            _ => drop(recover(&image, expected, &label)),
        }
    }
    events.len()
}

#[test]
pub(super) fn a_crash_at_any_point_keeps_what_was_promised() {
    assert!(crash_everywhere(0, 50, LOG_PAGES) > 200);
}

#[test]
pub(super) fn a_crash_at_any_point_keeps_inline_writes() {
    assert!(crash_everywhere(1, 40, CARRYING_LOG_PAGES) > 100);
}

// Tries far more crashes: 60,894 points when it was recorded. Off for its time. Run it with `--ignored` after
// a change to the log or to recovery. See journal/chunk-engine.md.
#[test]
#[ignore = "takes minutes"]
fn many_more_crashes() {
    let points: usize = std::thread::scope(|scope| {
        let run =
            |seed| crash_everywhere(seed, 200, LOG_PAGES) + crash_everywhere(seed, 200, CARRYING_LOG_PAGES);
        let campaign = move |first| (first..first + 4).map(run).sum::<usize>();
        let threads: Vec<_> = (0..8).map(|thread| scope.spawn(move || campaign(1 + 4 * thread))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    println!("crashed at {points} points");
}

#[test]
pub(super) fn any_failed_write_or_sync_stops_the_drive_and_loses_nothing() {
    for fail_after in 0..120 {
        let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
        let drive = open_on(disk.clone(), directory.path()).unwrap();
        let events = disk.events.lock();
        *disk.fail_at.lock() = Some(events.len() + fail_after);
        drop(events);
        let mut workload = Workload::new(1, 3);
        let error =
            (0..10_000).find_map(|_| workload.step(&drive).err()).expect("the failure went unnoticed");
        assert!(matches!(error, Error::Failed(_)), "{error}");
        assert!(drive.failure().is_some_and(|failure| failure.contains("injected")), "{:?}", drive.failure());
        assert_eq!(drive.install(ChainId(0), chunk(0), None), Err(error));
        let (id, commit_sequence) = (Some(drive.id()), drive.commit_sequence());
        drop(drive);
        let mut image = Image::default();
        disk.events.lock().iter().for_each(|event| image.apply(event));
        let expected = Expected { id, commit_sequence, one_of: &workload.history[workload.promised..] };
        recover(&image.cut_power(0.5, &mut workload.random), expected, &format!("failure {fail_after}"));
    }
}
