//! A healthy drive: contents, space, pins, concurrency, refusals and the throttle.

use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::UNIX_EPOCH;
use std::{fs, thread};

use catena_types::{BLOCK_BYTES, CHUNK_BYTES};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use super::model::{Contents, Workload, follow};
use super::power::{Event, Recorder};
use super::*;
use crate::{Error, THROTTLE_FILE};

fn open_with_capacity(path: &Path, bytes: u32) -> Drive {
    Drive::open(path, CLUSTER, Options { capacity_bytes: Some(bytes.into()), ..Options::default() }).unwrap()
}

fn used_bytes(drive: &Drive) -> u64 {
    drive.engine.flush().unwrap();
    drive.engine.reclaim();
    drive.space().0 - drive.space().1
}

#[test]
fn a_drive_that_is_rolled_back_in_place_by_one_commit_loses_its_continuity_token() {
    let (directory, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let options = Options { watermark_directory: Some(memory.path().into()), ..Options::default() };
    let open = || Drive::open(directory.path(), CLUSTER, options.clone()).unwrap();
    let first = open().continuity_token();
    let snapshot = ["log", "log-mirror", "index"]
        .map(|name| directory.path().join(name))
        .map(|path| (std::fs::read(&path).unwrap(), path));
    open().discard(CHAIN).unwrap();
    assert_eq!(open().continuity_token(), first);
    snapshot.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    assert_ne!(open().continuity_token(), first);
}

#[test]
fn a_drive_keeps_its_continuity_token_although_another_user_owns_its_identity_file() {
    let (directory, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    drop(Drive::open(directory.path(), CLUSTER, Options::default()).unwrap());
    let identity = fs::File::open(directory.path().join("identity")).unwrap();
    identity.set_permissions(fs::Permissions::from_mode(0o666)).unwrap();
    identity.set_modified(UNIX_EPOCH).unwrap();
    if let Err(error) = fchown(&identity, Some(rustix::process::geteuid().as_raw() + 1), None) {
        return eprintln!("skipped: only root can give a file away: {error}");
    }
    // Capabilities belong to a thread, so the other tests keep this one.
    let opening = thread::spawn(move || {
        let mut rights = capabilities(None).unwrap();
        rights.effective.remove(CapabilitySet::FOWNER);
        set_capabilities(None, rights).unwrap();
        let options = Options { watermark_directory: Some(memory.path().into()), ..Options::default() };
        [(); 2].map(|()| Drive::open(directory.path(), CLUSTER, options.clone()).unwrap().continuity_token())
    });
    let [first, second] = opening.join().unwrap();
    assert_eq!(first, second, "the drive is unproven after a restart");
    assert_ne!(identity.metadata().unwrap().mtime(), 0, "the drive's snapshots have its new token too");
}

#[test]
pub(super) fn the_drive_follows_the_model_and_leaks_no_space() {
    for directory in [tempfile::tempdir().unwrap(), scratch()] {
        let options = Options { capacity_bytes: Some(64 << 20), ..Options::default() };
        let mut workload = Workload::new(3, 5);
        let reopen = || {
            Drive::open_on(Arc::new(RealDisk), directory.path(), CLUSTER, &options, sizes(64))
                .map(at_tested_level)
                .unwrap()
        };
        for _ in 0..4 {
            let drive = reopen();
            for _ in 0..200 {
                assert_eq!(&Contents::of(&drive).unwrap(), workload.now());
                workload.step(&drive).unwrap();
                check_ranges(&drive, &mut workload);
            }
        }
        let drive = reopen();
        (0..2).for_each(|chain| drive.discard(ChainId(chain)).unwrap());
        assert_eq!(used_bytes(&drive), 0);
        drop(drive);
        assert_eq!(used_bytes(&reopen()), 0);
    }
}

fn check_ranges(drive: &Drive, workload: &mut Workload) {
    for ((chain, chunk), copy) in workload.now().staged.clone() {
        let pinned = drive.pin(chain, chunk, copy.state.version).unwrap().unwrap();
        let range = workload.position()..2 * workload.position();
        let read = pinned.read(range.clone()).unwrap();
        let (start, end) = (read.offset(), read.offset() + read.bytes().len() as u32);
        assert_eq!(read.bytes(), &copy.bytes[start as usize..end as usize]);
        let wanted = range.start..range.end.min(pinned.length());
        assert!(wanted.is_empty() || (start <= wanted.start && wanted.end <= end));
        assert!(end - start < wanted.len() as u32 + 2 * BLOCK_BYTES);
        assert_eq!(follow(&pinned, range), Some(read));
        assert_eq!(pinned.scrub(), Ok(()));
    }
}

#[test]
fn small_writes_small_chunks_and_gaps_cost_little() {
    let (directory, disk) = (scratch(), Arc::new(Recorder::default()));
    let options = Options { capacity_bytes: Some(16 << 20), ..Options::default() };
    let drive = Drive::open_on(disk.clone(), directory.path(), CLUSTER, &options, sizes(64)).unwrap();
    write(&drive, 0, 1, Patch::overwrite(0, 100)).unwrap();
    assert_eq!(used_bytes(&drive), 4096);
    write(&drive, 1, 2, Patch::overwrite(CHUNK_BYTES - BLOCK_BYTES, 100)).unwrap();
    assert_eq!(used_bytes(&drive), 8192);
    write(&drive, 2, 3, Patch::replace(CHUNK_BYTES)).unwrap();
    disk.events.lock().clear();
    write(&drive, 2, 4, Patch::overwrite(1 << 20, 1)).unwrap();
    let size = |event: &Event| {
        if let Event::Edit(_, power::Edit::Write(_, bytes)) = event { bytes.len() } else { 0 }
    };
    assert!(disk.events.lock().iter().map(size).sum::<usize>() < 2 * BLOCK_BYTES as usize);
    assert_eq!(used_bytes(&drive), 8192 + u64::from(CHUNK_BYTES));
}

#[test]
fn a_full_drive_refuses_bytes_but_still_truncates_and_deletes() {
    let directory = scratch();
    let drive = open_with_capacity(directory.path(), 2 * CHUNK_BYTES);
    write(&drive, 0, 1, Patch::replace(CHUNK_BYTES)).unwrap();
    let reservation = drive.reserve(CHAIN, chunk(1), Patch::replace(CHUNK_BYTES)).unwrap();
    assert_eq!(write(&drive, 2, 2, Patch::replace(1)), Err(Error::NoSpace));
    drop(reservation);
    write(&drive, 1, 2, Patch::replace(CHUNK_BYTES)).unwrap();
    assert_eq!(drive.space().1, 0);
    assert_eq!(drive.install(CHAIN, chunk(2), Some((state(3, 1), &payload(3, 0, 1)))), Err(Error::NoSpace));
    write(&drive, 0, 4, Patch { keep: CHUNK_BYTES - 5, offset: 0, length: 0 }).unwrap();
    write(&drive, 1, 5, Patch::EMPTY).unwrap();
    eventually("the space is free", || write(&drive, 2, 6, Patch::replace(CHUNK_BYTES)).is_ok());
    assert_eq!(drive.failure(), None);
}

#[test]
fn a_full_drive_can_be_overdrawn_a_little_and_for_one_chain() {
    let directory = scratch();
    let drive = open_with_capacity(directory.path(), 2 * CHUNK_BYTES);
    (0..2).for_each(|index| write(&drive, index, index + 1, Patch::replace(CHUNK_BYTES)).unwrap());
    let install = |length| drive.install(CHAIN, chunk(2), Some((state(3, length), &payload(3, 0, length))));
    assert_eq!(drive.overdrawing(ChainId(CHAIN.0 + 1), || install(100)), Err(Error::NoSpace));
    assert_eq!(drive.overdrawing(CHAIN, || install(CHUNK_BYTES)), Err(Error::NoSpace));
    assert_eq!(drive.overdrawing(CHAIN, || install(100)), Ok(()));
    assert_eq!(write(&drive, 3, 4, Patch::replace(1)), Err(Error::NoSpace));
    write(&drive, 0, 5, Patch::EMPTY).unwrap();
}

/// Makes writes without bytes until the drive refuses one, or they have taken several times its capacity.
fn fill_index(drive: &Drive, first: u64, patch: Patch) -> Result<()> {
    let request = catena_types::RequestId { client: catena_types::ClientId(u64::MAX), sequence: u64::MAX };
    let writers = vec![catena_types::Writer { request, version: version(1) }; 128];
    (first..first + 12_000).try_for_each(|index| {
        let state = ChunkState { writers: writers.clone(), ..state(index, patch.length_after(0)) };
        drive.stage(drive.reserve(CHAIN, chunk(index), patch)?, state, &Payload::default())?;
        drive.commit(CHAIN, chunk(index), version(index));
        Ok(())
    })
}

#[test]
fn writes_without_bytes_are_refused_when_the_index_is_full_and_the_drive_still_deletes_and_reopens() {
    let directory = scratch();
    let drive = open_with_capacity(directory.path(), 4 * CHUNK_BYTES);
    (0..4).for_each(|index| write(&drive, index, index + 1, Patch::replace(CHUNK_BYTES)).unwrap());
    let sparse = Patch { keep: 0, offset: CHUNK_BYTES, length: 0 };
    assert_eq!(fill_index(&drive, 100_000, sparse), Err(Error::NoSpace));
    assert_eq!(fill_index(&drive, 200_000, Patch::EMPTY), Err(Error::NoSpace));
    drop(drive);

    let drive = open_with_capacity(directory.path(), 4 * CHUNK_BYTES);
    let pinned = drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap();
    assert_eq!(pinned.read(0..CHUNK_BYTES), Ok(payload(1, 0, CHUNK_BYTES)));
    drop(pinned);
    (0..4).for_each(|index| write(&drive, index, 300_000 + index, Patch::EMPTY).unwrap());
    eventually("the space is free", || write(&drive, 5, 400_000, Patch::replace(CHUNK_BYTES)).is_ok());
    assert_eq!(drive.failure(), None);
}

#[test]
pub(super) fn a_pin_holds_its_bytes_through_later_versions_and_holds_nothing_else() {
    let directory = scratch();
    let drive = open_with_capacity(directory.path(), CHUNK_BYTES);
    let length = 4 * BLOCK_BYTES;
    write(&drive, 0, 1, Patch::replace(length)).unwrap();
    let pinned = drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap();
    for sequence in 2..20 {
        write(&drive, 0, sequence, Patch::overwrite(sequence as u32 % 4 * BLOCK_BYTES, BLOCK_BYTES)).unwrap();
        assert!(used_bytes(&drive) <= 2 * u64::from(length));
    }
    assert!(drive.pin(CHAIN, chunk(0), version(1)).unwrap().is_none());
    drive.discard(CHAIN).unwrap();
    assert_eq!(used_bytes(&drive), length.into());
    assert_eq!(pinned.read(0..length), Ok(payload(1, 0, length)));
    drop(pinned);
    assert_eq!(used_bytes(&drive), 0);
}

#[test]
fn space_goes_back_to_the_file_system_even_across_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let allocated = || fs::metadata(directory.path().join("data-0")).unwrap().blocks() * 512;
    let fill_and_discard = || {
        let drive = open(directory.path()).unwrap();
        (0..8).for_each(|index| write(&drive, index, 1, Patch::replace(CHUNK_BYTES)).unwrap());
        assert!(allocated() >= 32 << 20);
        drive.discard(CHAIN).unwrap();
        drive
    };
    let drive = fill_and_discard();
    eventually("space comes back", || allocated() < 2 << 20);
    drop(drive);
    drop(fill_and_discard());
    let _drive = open(directory.path()).unwrap();
    eventually("space comes back after a restart", || allocated() < 2 << 20);
}

#[test]
fn a_commit_becomes_durable_by_itself() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    drive
        .stage(drive.reserve(CHAIN, chunk(0), Patch::EMPTY).unwrap(), state(1, 0), &Payload::default())
        .unwrap();
    let commit_sequence = drive.commit_sequence();
    drive.commit(CHAIN, chunk(0), version(1));
    eventually("the commit is durable", || drive.commit_sequence() > commit_sequence);
}

#[test]
fn calls_that_name_the_wrong_version_or_length_change_nothing() {
    let directory = scratch();
    let drive = open_with_capacity(directory.path(), CHUNK_BYTES);
    let stage = |state, bytes| drive.stage(drive.reserve(CHAIN, chunk(0), Patch::replace(5))?, state, &bytes);
    write(&drive, 0, 1, Patch::replace(5)).unwrap();
    drive.purge(CHAIN, chunk(0), version(1));
    stage(state(2, 5), payload(2, 0, 5)).unwrap();
    let before = (Contents::of(&drive).unwrap(), used_bytes(&drive));
    assert_eq!((before.0.committed.len(), before.0.staged.len()), (1, 1));
    drive.commit(CHAIN, chunk(0), version(3));
    drive.abort(CHAIN, chunk(0), version(1)).unwrap();
    for (length, bytes) in [(6, payload(3, 0, 5)), (5, payload(3, 1, 5)), (5, payload(3, 0, 6))] {
        assert!(matches!(stage(state(3, length), bytes), Err(Error::Invalid(_))));
    }
    assert!(matches!(drive.reserve(CHAIN, chunk(0), Patch::overwrite(u32::MAX, 2)), Err(Error::Invalid(_))));
    assert_eq!((Contents::of(&drive).unwrap(), used_bytes(&drive)), before);
}

#[test]
pub(super) fn readers_see_whole_versions_in_order_while_writers_reuse_space() {
    const CHUNKS: u64 = 6;
    const WRITES: u64 = 400;
    let directory = scratch();
    let drive = &open_on(Arc::new(RealDisk), directory.path()).unwrap();
    let length = |sequence: u64| (sequence * 7919 % 70_000) as u32;
    let writing = &AtomicUsize::new(CHUNKS as usize);
    let writer = |index| {
        let result = (1..=WRITES).try_for_each(|sequence| {
            drive.engine.reclaim();
            write(drive, index, sequence, Patch::replace(length(sequence)))
        });
        writing.fetch_sub(1, Ordering::Relaxed);
        result.unwrap();
    };
    let reader = || {
        let mut seen = [0; CHUNKS as usize];
        for index in (0..CHUNKS).cycle().take_while(|_| writing.load(Ordering::Relaxed) > 0) {
            let sequence =
                drive.state(CHAIN, chunk(index)).unwrap().map_or(0, |state| state.version.sequence);
            assert!(sequence >= std::mem::replace(&mut seen[index as usize], sequence));
            if let Some(pinned) = drive.pin(CHAIN, chunk(index), version(sequence)).unwrap() {
                thread::yield_now();
                assert_eq!(pinned.read(0..CHUNK_BYTES), Ok(payload(sequence, 0, length(sequence))));
            }
        }
    };
    thread::scope(|scope| {
        (0..CHUNKS).for_each(|index| drop(scope.spawn(move || writer(index))));
        (0..2).for_each(|_| drop(scope.spawn(reader)));
    });
    assert_eq!(drive.inventory()[0].bytes, CHUNKS * u64::from(length(WRITES)));
}

#[test]
fn directories_that_are_not_ours_to_use_are_refused() {
    let refusal = |result: Result<Drive>| match result {
        Err(Error::Refused(message)) => message,
        other => panic!("expected a refusal, got {:?}", other.err()),
    };
    let directory = scratch();
    let path = directory.path();
    assert!(refusal(open(&path.join("missing"))).contains("create the directory"));
    for name in ["thesis.tex", "log", "identity.pub"] {
        fs::write(path.join(name), "years of work").unwrap();
        assert!(refusal(open(path)).contains(name));
        assert!(refusal(Drive::reformat(path, CLUSTER, Options::default())).contains(name));
        assert!(refusal(open(&path.join(name))).contains("not a directory"));
        fs::remove_file(path.join(name)).unwrap();
    }
    fs::create_dir(path.join("lost+found")).unwrap();
    fs::write(path.join(THROTTLE_FILE), "100").unwrap();
    let drive = open(path).unwrap();
    assert!(refusal(open(path)).contains("locked"));
    drop(drive);
    assert!(refusal(Drive::open(path, ClusterId(8), Options::default())).contains("belongs to cluster"));
}

#[test]
fn the_throttle_stalls_data_but_not_lookups_and_shares_its_rate() {
    let directory = scratch();
    write(&open(directory.path()).unwrap(), 0, 1, Patch::replace(CHUNK_BYTES)).unwrap();
    fs::write(directory.path().join(THROTTLE_FILE), "0\n").unwrap();
    write(&open(directory.path()).unwrap(), 1, 1, Patch::replace(CHUNK_BYTES))
        .expect("it takes a flag to stall a drive");
    let drive = open_with_faults(directory.path()).unwrap();
    let pinned = drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap();
    let released = thread::scope(|scope| {
        scope.spawn(|| follow(&pinned, 0..CHUNK_BYTES).unwrap());
        scope.spawn(|| pinned.scrub().unwrap());
        scope.spawn(|| write(&drive, 0, 2, Patch::replace(CHUNK_BYTES)).unwrap());
        eventually("all three wait", || drive.queue_depth() == 3);
        assert_eq!(drive.state(CHAIN, chunk(0)), Ok(Some(state(1, CHUNK_BYTES))));
        let released = Instant::now();
        fs::write(directory.path().join(THROTTLE_FILE), "48\n").unwrap();
        released
    });
    assert!(released.elapsed() >= Duration::from_millis(240), "12 MiB cannot pass sooner at 48 MiB/s");
    assert_eq!(drive.queue_depth(), 0);
}

#[test]
fn a_probe_is_counted_and_leaves_nothing_behind() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    write(&drive, 0, 1, Patch::replace(CHUNK_BYTES)).unwrap();
    let (inventory, moved) = (drive.inventory(), drive.moved_bytes());
    drive.probe(CHUNK_BYTES).unwrap();
    assert_eq!(drive.moved_bytes() - moved, u64::from(CHUNK_BYTES));
    drop(drive);
    let drive = open(directory.path()).unwrap();
    assert_eq!(drive.inventory(), inventory);
    drive.pin(CHAIN, chunk(0), version(1)).unwrap().unwrap().scrub().unwrap();
}

#[test]
fn a_drive_of_a_later_format_is_refused_and_never_taken_for_damaged() {
    let directory = scratch();
    drop(open(directory.path()).unwrap());
    let body = "catena-drive 63\nlaid out in a new way\n";
    let identity = format!("{body}checksum {:08x}\n", catena_types::checksum(body.as_bytes()));
    fs::write(directory.path().join("identity"), &identity).unwrap();
    for outcome in [open(directory.path()), Drive::reformat(directory.path(), CLUSTER, Options::default())] {
        assert!(matches!(outcome, Err(Error::Refused(message)) if message.contains("drive format 99")));
    }
    assert_eq!(fs::read_to_string(directory.path().join("identity")).unwrap(), identity);
}

#[test]
fn buffered_and_direct_writes_share_reused_space() {
    let directory = tempfile::tempdir().unwrap();
    let drive = open_with_capacity(directory.path(), 6 * CHUNK_BYTES);
    thread::scope(|scope| {
        for index in 0..4 {
            let drive = &drive;
            scope.spawn(move || {
                for sequence in 1..12 {
                    let is_buffered = u64::is_multiple_of(index + sequence, 2);
                    let length = if is_buffered {
                        16_000 - 1000 * sequence as u32
                    } else {
                        CHUNK_BYTES / sequence as u32 - 5000 * index as u32
                    };
                    let reservation = drive.reserve(CHAIN, chunk(index), Patch::replace(length)).unwrap();
                    let bytes = payload(100 * index + sequence, 0, length);
                    drive.stage(reservation, state(sequence, length), &bytes).unwrap();
                    let pinned = drive.pin(CHAIN, chunk(index), version(sequence)).unwrap().unwrap();
                    assert_eq!((pinned.read(0..length), pinned.scrub()), (Ok(bytes), Ok(())));
                    drop(pinned);
                    drive.abort(CHAIN, chunk(index), version(sequence)).unwrap();
                }
            });
        }
    });
}

#[test]
fn each_volumes_bytes_are_kept_across_a_restart_and_counted_for_an_index_that_lacks_them() {
    let directory = scratch();
    let mut drive = open(directory.path()).unwrap();
    for (index, sequence, length) in [(0, 1, CHUNK_BYTES), (1, 2, CHUNK_BYTES), (1, 3, 1), (2, 4, 0)] {
        write(&drive, index, sequence, Patch::replace(length)).unwrap();
    }
    let fence = ChunkId::fence_of(chunk(0).inode);
    drive.stage(drive.reserve(CHAIN, fence, Patch::EMPTY).unwrap(), state(5, 0), &payload(0, 0, 0)).unwrap();
    drive.commit(CHAIN, fence, version(5));
    drive.engine.checkpoint_beyond(0).unwrap();
    let expected = [((CHAIN, 0), u64::from(CHUNK_BYTES) + 2 * 4096)];
    for is_from_the_previous_release in [false, true] {
        assert_eq!(drive.volume_bytes(), expected);
        if is_from_the_previous_release {
            drive.engine.index.forget_volume_bytes();
        }
        drop(drive);
        drive = open(directory.path()).unwrap();
    }
    assert_eq!(drive.volume_bytes(), expected);
    drive.discard(CHAIN).unwrap();
    assert_eq!(drive.volume_bytes(), []);
}

#[test]
fn empty_versions_are_staged_durably_in_one_batch_of_the_log() {
    let directory = scratch();
    let drive = open(directory.path()).unwrap();
    let empty =
        |(index, number)| (drive.reserve(CHAIN, chunk(index), Patch::EMPTY).unwrap(), state(number, 0));
    let before = drive.commit_sequence();
    drive.stage_empty((0..20).map(|index| empty((index, index + 1))).collect()).unwrap();
    assert_eq!((drive.commit_sequence(), drive.staged().len()), (before + 1, 20));
    drive.stage_empty([(0, 21), (0, 22)].map(empty).into()).unwrap();
    assert_eq!(drive.staged()[0].2.version, version(22));
}
