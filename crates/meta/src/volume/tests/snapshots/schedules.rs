//! Scheduled snapshots and their retention.

use catena_wire::meta::{MAX_OMISSIONS, Schedule, ScheduleInfo, Unsynced};

use super::*;
use crate::tree::Change;

const INTERVAL: Duration = Duration::from_secs(20);

fn schedule(directory: InodeId, keep: u32, requester: Requester) -> Operation {
    let schedule = Schedule { interval_seconds: INTERVAL.as_secs() as u32, keep };
    Operation::SetSchedule { directory, schedule, requester }
}

impl Rig {
    fn snapshot_names(&mut self, directory: InodeId) -> Vec<String> {
        let Ok(Reply::Snapshots(all)) = self.call(A, Operation::ListSnapshots { directory }) else {
            panic!()
        };
        all.into_iter()
            .map(|it| String::from_utf8(it.name).unwrap().replace("every-20s-1970-01-01T", ""))
            .collect()
    }

    fn schedules(&mut self, directory: InodeId) -> Vec<ScheduleInfo> {
        let Ok(Reply::Schedules(all)) = self.call(A, Operation::ListSchedules { directory }) else {
            panic!()
        };
        all
    }
}

#[test]
fn a_schedule_survives_failovers_and_deletes_only_its_own_oldest_snapshots() {
    let mut rig = Rig::with_snapshots();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.call(A, create_snapshot(tree, "manual")).unwrap();
    assert_eq!(rig.call(A, schedule(tree, 2, Requester::user(12345))).err(), Some(Error::MayNotSnapshot));
    assert_eq!(rig.call(A, schedule(tree, 1001, Requester::ROOT)).err(), Some(Error::BadSchedule));
    rig.call(A, schedule(tree, 2, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    assert_eq!(rig.snapshot_names(tree), ["manual", "000140Z"]);
    for _ in 0..3 {
        // The deletion has to recall this lease.
        let oldest = rig.volume.tree.snapshots.table.values().nth(1).unwrap().root;
        rig.info(B, acquire(oldest, Want::Name));
        rig.pass(INTERVAL);
        rig.fail_over_and_rejoin();
    }
    assert_eq!(rig.snapshot_names(tree), ["manual", "000220Z", "000240Z"]);
    rig.call(A, schedule(tree, 0, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL * 2);
    assert_eq!(rig.snapshot_names(tree), ["manual", "000220Z", "000240Z"]);
}

#[test]
fn a_failing_schedule_says_why_and_goes_with_its_directory() {
    let mut rig = Rig::with_snapshots();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.make(tree, ".snapshots", Kind::File);
    rig.call(A, schedule(tree, 1, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL);
    assert_eq!(rig.schedules(tree)[0].failure, Some(Error::SnapshotsNameTaken.to_string()));
    rig.call(A, remove(tree, ".snapshots", false)).unwrap();
    rig.call(A, remove(ROOT, "tree", true)).unwrap();
    rig.fail_over_and_rejoin();
    rig.pass(INTERVAL);
    assert!(rig.volume.tree.snapshots.schedules.is_empty());
}

#[test]
fn a_schedule_that_waits_for_silent_hosts_says_so_until_it_goes_on() {
    let mut rig = Rig::with_snapshots();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.call(A, schedule(tree, 1, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    let oldest = rig.volume.tree.snapshots.table.values().next().unwrap().root;
    rig.info(B, acquire(oldest, Want::Name));
    rig.fail_over();
    rig.pass(INTERVAL * 4);
    assert_eq!(rig.volume.scheduler.failing_count(), 1);
    rig.pass(Duration::from_secs(300));
    assert_eq!(rig.volume.scheduler.failing_count(), 0);
    assert!(rig.volume.tree.snapshots.schedules[&(tree, 20)].due > rig.now.wall.seconds - 20);
}

#[test]
fn a_schedule_leaves_a_cut_off_hosts_pending_appends_alone() {
    for fails_over in [false, true] {
        let mut rig = Rig::with_snapshots();
        let inode = rig.make_written("log", CHUNK);
        let order =
            Operation::OrderDirectAppend { inode, length: CHUNK, oldest_pending: None, caller_waits: false };
        assert!(matches!(rig.call(A, order), Ok(Reply::OrderedDirect { may_return: true, .. })));
        rig.peer(A).behaviour = Behaviour::Silent;
        if fails_over {
            rig.fail_over();
            [B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
        }
        rig.call(B, schedule(ROOT, 1, Requester::ROOT)).unwrap();
        rig.pass(LEASE_EXPIRES_AFTER + INTERVAL);
        assert_eq!(rig.volume.sync_state(inode).dropped, None, "{fails_over}");
        assert!(rig.volume.tree.early_appends.contains_key(&(inode, A)), "{fails_over}");
        assert!(rig.volume.check_scheduled_snapshots().is_err());
        assert_eq!(rig.volume.tree.snapshots.holding(inode, ..).count(), 0);
    }
}

#[test]
fn a_schedule_leaves_a_file_out_only_at_a_level_that_can_record_that() {
    for (level, snapshots) in [(6, 0), (7, 1), (8, 1)] {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(catena_types::FormatLevel(level));
        let tree = rig.make(ROOT, "tree", Kind::Directory);
        rig.info(A, create(tree, "log", NewInode { wants_ownership: true, ..new_inode(Kind::File) }));
        rig.peer(A).behaviour = Behaviour::Silent;
        rig.pass(LEASE_EXPIRES_AFTER + INTERVAL);
        rig.call(B, schedule(tree, 1, Requester::ROOT)).unwrap();
        rig.pass(INTERVAL * 2);
        assert_eq!(rig.volume.tree.snapshots.table.len(), snapshots, "level {level}");
        assert_eq!(rig.volume.scheduler.failing_count(), 1 - snapshots as u64, "level {level}");
        // The previous release's command cannot restore a snapshot that names such a file.
        for root in Vec::from_iter(rig.volume.tree.snapshots.table.values().map(|it| it.root)) {
            assert_eq!(rig.volume.tree.resolve(root, b"log").is_some(), level == 8, "level {level}");
        }
    }
}

#[test]
fn a_files_last_snapshot_stays_while_any_kept_one_has_left_it_out() {
    const KEEP: usize = 3;
    for is_emptied in [false, true] {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(catena_types::FormatLevel::NEWEST);
        let inode = rig.make_written("results", 10);
        rig.call(B, schedule(ROOT, KEEP as u32, Requester::ROOT)).unwrap();
        rig.pass(INTERVAL / 4);
        let holder = *rig.volume.tree.snapshots.table.keys().next().unwrap();
        rig.info(A, acquire(inode, Want::Own));
        rig.peer(A).behaviour = Behaviour::Silent;
        rig.pass(INTERVAL * 5);
        rig.call(B, if is_emptied { truncate(inode, 0) } else { unlink("results") }).unwrap();
        for run in 1..=KEEP {
            rig.pass(INTERVAL);
            assert_eq!(rig.volume.tree.snapshots.table.contains_key(&holder), run < KEEP, "after run {run}");
        }
    }
}

#[test]
fn a_files_last_snapshot_stays_however_many_other_files_are_incomplete() {
    for level in [7, 8] {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(catena_types::FormatLevel(level));
        for number in 0..=MAX_OMISSIONS {
            let log = rig.make(ROOT, &format!("log-{number}"), Kind::File);
            rig.volume.record_dropped(log, Unsynced::Appends);
        }
        let state = rig.make_written("state", 10);
        rig.call(B, schedule(ROOT, 2, Requester::ROOT)).unwrap();
        rig.pass(INTERVAL / 4);
        let whole = rig.snapshot_names(ROOT).remove(0);
        rig.volume.record_dropped(state, Unsynced::Writes);
        rig.pass(INTERVAL * 4);
        rig.fail_over_and_rejoin();
        rig.pass(INTERVAL);
        let names = rig.snapshot_names(ROOT);
        assert_eq!((&names[0], names.len()), (&whole, if level == 8 { 3 } else { 6 }));
        let name = rig.volume.tree.snapshots.table.values().last().unwrap().name.clone();
        let listed =
            rig.call(B, Operation::ListOmissions { directory: ROOT, name, requester: Requester::ROOT });
        assert!(matches!(listed, Ok(Reply::Omissions(files)) if files.len() == MAX_OMISSIONS));
    }
}

#[test]
fn the_last_snapshot_with_a_whole_file_of_that_name_stays_too() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(catena_types::FormatLevel::NEWEST);
    let run = rig.make(ROOT, "run", Kind::Directory);
    rig.make(run, "checkpoint", Kind::File);
    rig.call(B, schedule(ROOT, 2, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    let whole = rig.snapshot_names(ROOT).remove(0);
    rig.call(A, remove(run, "checkpoint", false)).unwrap();
    rig.info(A, create(run, "checkpoint", NewInode { wants_ownership: true, ..new_inode(Kind::File) }));
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(INTERVAL * 5);
    let names = Vec::from_iter(rig.volume.tree.snapshots.table.values().map(|it| &it.name));
    assert!(names[0].ends_with(whole.as_bytes()) && names.len() == 3, "{names:?}");
}

#[test]
fn the_last_snapshot_with_a_whole_file_of_that_name_stays_beside_more_files_than_are_listed() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(catena_types::FormatLevel::NEWEST);
    for number in 0..MAX_OMISSIONS {
        let log = rig.make(ROOT, &format!("log-{number}"), Kind::File);
        rig.volume.record_dropped(log, Unsynced::Appends);
    }
    rig.make(ROOT, "checkpoint", Kind::File);
    rig.call(B, schedule(ROOT, 2, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    let whole = rig.snapshot_names(ROOT).remove(0);
    rig.call(A, unlink("checkpoint")).unwrap();
    let short = rig.make(ROOT, "checkpoint", Kind::File);
    rig.volume.record_dropped(short, Unsynced::Writes);
    rig.pass(INTERVAL * 5);
    let names = rig.snapshot_names(ROOT);
    assert_eq!((&names[0], names.len()), (&whole, 3));
}

#[test]
fn a_schedule_keeps_its_oldest_snapshots_until_an_abandoned_chains_files_are_known() {
    let mut rig = Rig::with_snapshots();
    let owned = rig.make_owned(B, "file");
    rig.call(B, commit(&owned, 10, AfterCommit::Keep)).unwrap();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.call(A, schedule(tree, 1, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    let oldest = rig.snapshot_names(tree).remove(0);
    // The owner may have chunks there that it has yet to publish.
    rig.volume.learn_abandoned_chains(vec![catena_types::ChainId(999)]);
    rig.pass(INTERVAL * 3);
    let names = rig.snapshot_names(tree);
    assert_eq!((&names[0], names.len()), (&oldest, 2));
}

#[test]
fn a_failover_keeps_no_more_snapshots_for_an_old_loss_and_a_new_loss_does() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(catena_types::FormatLevel::NEWEST);
    let lose = |rig: &mut Rig, inode| {
        let run = rig.volume.tree.inodes[&inode].layout.runs()[0].clone();
        let chunk = catena_types::ChunkId { inode, generation: run.generation, index: 0 };
        let lost = catena_wire::meta::LostChunk { end: 1, is_partial: false };
        rig.volume.record_losses(vec![(chunk, Some(lost))]);
    };
    let files = ["first", "second"].map(|name| rig.make_written(name, 10));
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.call(A, schedule(tree, 1, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    for (file, kept) in files.into_iter().zip([2, 3]) {
        lose(&mut rig, file);
        for _ in 0..3 {
            rig.pass(INTERVAL * 2);
            assert_eq!(rig.snapshot_names(tree).len(), kept);
            rig.fail_over_and_rejoin();
        }
    }
}

#[test]
fn a_schedule_keeps_the_snapshots_from_before_an_outage_until_it_ends() {
    for down_chains in [Some(vec![7]), None] {
        let mut rig = Rig::with_snapshots();
        rig.call(A, schedule(ROOT, 2, Requester::ROOT)).unwrap();
        rig.pass(INTERVAL * 2 + INTERVAL / 4);
        let before = rig.snapshot_names(ROOT);
        rig.down_chains = down_chains;
        rig.pass(INTERVAL * 6);
        assert_eq!(rig.snapshot_names(ROOT).len(), 5);
        rig.fail_over_and_rejoin();
        rig.pass(INTERVAL);
        assert_eq!(rig.snapshot_names(ROOT)[..2], before);
        rig.down_chains = Some(Vec::new());
        rig.pass(INTERVAL);
        assert_eq!(rig.snapshot_names(ROOT).len(), 2);
    }
}

#[test]
fn a_schedule_keeps_the_snapshots_from_before_a_second_loss() {
    let mut rig = Rig::with_snapshots();
    let owned = rig.make_owned(B, "file");
    rig.call(B, commit(&owned, 10, AfterCommit::Keep)).unwrap();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.call(A, schedule(tree, 1, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    let (mut abandoned, mut needed) = (Vec::new(), Vec::new());
    for chain in [998, 999] {
        needed.extend(rig.snapshot_names(tree).pop());
        rig.down_chains = Some(vec![chain]);
        rig.pass(INTERVAL * 3);
        abandoned.push(catena_types::ChainId(chain));
        rig.volume.learn_abandoned_chains(abandoned.clone());
        rig.down_chains = Some(Vec::new());
        rig.pass(INTERVAL * 3);
    }
    let names = rig.snapshot_names(tree);
    assert!(needed.iter().all(|it| names.contains(it)), "{names:?} lacks one of {needed:?}");
    rig.pass(INTERVAL * 3);
    assert_eq!(rig.snapshot_names(tree).len(), names.len());
}

#[test]
fn a_schedule_deletes_nothing_during_a_restore() {
    let mut rig = Rig::with_snapshots();
    rig.call(A, schedule(ROOT, 1, Requester::ROOT)).unwrap();
    rig.pass(INTERVAL / 4);
    rig.volume.change(Change::SparedBelow(rig.volume.tree.next_number));
    rig.pass(INTERVAL * 3);
    assert_eq!(rig.snapshot_names(ROOT).len(), 4);
    rig.volume.change(Change::SparedBelow(0));
    rig.pass(INTERVAL);
    assert_eq!(rig.snapshot_names(ROOT).len(), 1);
}

#[test]
fn no_graft_gets_below_a_schedule() {
    let mut rig = Rig::with_snapshots();
    let [scheduled, other] = ["scheduled", "other"].map(|name| rig.make(ROOT, name, Kind::Directory));
    let inner = rig.make(scheduled, "inner", Kind::Directory);
    rig.call(A, schedule(scheduled, 1, Requester::ROOT)).unwrap();
    let graft =
        |parent| Operation::Graft { parent, name: "graft".into(), volume: VolumeId(1), needs_lock: false };
    assert_eq!(rig.call(A, graft(inner)), Err(Error::SnapshotCrossesVolumes));
    rig.call(A, graft(other)).unwrap();
    assert_eq!(rig.call(A, schedule(other, 1, Requester::ROOT)), Err(Error::SnapshotCrossesVolumes));
    let (outside, inside) = ((ROOT, "other"), (scheduled, "inner"));
    assert_eq!(rig.call(A, rename(outside, inside)), Err(Error::VolumeRoot));
    let mut exchange = rename(inside, outside);
    let Operation::Rename { mode, .. } = &mut exchange else { panic!() };
    *mode = RenameMode::Exchange;
    assert_eq!(rig.call(A, exchange), Err(Error::VolumeRoot));
    rig.call(A, schedule(scheduled, 0, Requester::ROOT)).unwrap();
    assert_eq!(rig.call(A, rename(outside, inside)), Err(Error::VolumeRoot));
    rig.call(
        A,
        Operation::Graft { parent: inner, name: "graft".into(), volume: VolumeId(2), needs_lock: false },
    )
    .unwrap();
}
