use super::*;
use crate::volume::calls::MAX_WAITING_CALLS;
use crate::volume::contention::CONFLICT_WINDOW;
use crate::volume::sessions::{LEASE_EXPIRES_AFTER, SESSION_ENDS_AFTER};

const SECOND: Duration = Duration::from_secs(1);

fn lock(inode: InodeId, kind: LockKind, bytes: (u64, u64), wait: bool) -> Operation {
    Operation::Lock {
        inode,
        lock: Lock { flock: false, owner: 1, kind, first: bytes.0, last: bytes.1, pid: 9 },
        wait,
        detect_deadlock: false,
    }
}

#[test]
fn opening_a_quiet_file_takes_one_lookup_and_no_commit() {
    let mut rig = Rig::new();
    rig.make_written("shard", 5 * CHUNK);
    let info = rig.info(B, Operation::Lookup { parent: ROOT, name: "shard".into(), want: Want::Name });
    rig.store_is_up = false;
    let again = rig.info(C, Operation::Lookup { parent: ROOT, name: "shard".into(), want: Want::Name });
    assert!(again.names && again.grant == info.grant && mode(&again) == LeaseMode::Cached);
    assert!(!rig.volume.wants_commit());
}

#[test]
fn a_change_waits_for_the_holder_and_later_readers_wait_behind_it() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.info(B, acquire(inode, Want::Read));
    rig.peer(B).behaviour = Behaviour::Manual;
    let cut = rig.send(A, truncate(inode, 0));
    let read = rig.send(C, acquire(inode, Want::Read));
    assert_eq!((rig.wait(cut, 30 * SECOND), rig.answer(read)), (None, None));
    let [recall] = rig.notices(B)[..] else { panic!("one recall is enough") };
    rig.answer_notice(B, recall);
    assert!(rig.answer(cut).is_some());
    assert_eq!(info(rig.answer(read).unwrap()).attributes.size, 0);
}

#[test]
fn a_release_does_not_end_a_grant_that_it_has_not_seen() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    let serial = rig.info(B, acquire(inode, Want::Read)).serial;
    rig.info(B, acquire(inode, Want::Read));
    rig.release(
        B,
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
    rig.call(A, truncate(inode, 0)).unwrap();
    assert_eq!(rig.notices(B).len(), 1);
}

#[test]
fn creates_in_one_directory_recall_each_watcher_once() {
    let mut rig = Rig::new();
    for number in 0..50 {
        assert!(rig.info(B, acquire(ROOT, Want::Status)).names);
        rig.make(ROOT, &number.to_string(), Kind::File);
    }
    assert_eq!(rig.notices(B).len(), 1);
}

#[test]
fn a_dead_client_holds_up_a_create_for_a_second_at_most() {
    let mut rig = Rig::new();
    assert_eq!(mode(&rig.info(B, acquire(ROOT, Want::Status))), LeaseMode::Cached);
    rig.peer(B).behaviour = Behaviour::Silent;
    let ticket = rig.send(A, create(ROOT, "file", new_inode(Kind::File)));
    assert_eq!(rig.wait(ticket, DIRECTORY_LEASE), None);
    assert!(rig.wait(ticket, DIRECTORY_LEASE / 10).is_some());
}

#[test]
fn stat_asks_the_owner_afresh_and_recalls_nothing() {
    let mut rig = Rig::new();
    let inode = rig.make_owned(A, "checkpoint").inode;
    rig.peer(A).behaviour = Behaviour::Manual;
    let early = rig.send(B, acquire(inode, Want::Status));
    rig.settle();
    let late = rig.send(C, acquire(inode, Want::Status));
    for (ticket, size) in [(early, 100), (late, 200)] {
        let [Notice::QuerySize { serial, .. }] = rig.notices(A)[..] else {
            panic!("one query, and no recall")
        };
        assert_eq!(rig.answer(ticket), None);
        rig.call(
            A,
            Operation::ReportSize { inode, query: serial, size_and_time: Some((size, Timestamp::default())) },
        )
        .unwrap();
        assert_eq!(info(rig.answer(ticket).unwrap()).attributes.size, size);
    }
}

#[test]
fn a_silent_owner_keeps_a_file_that_nobody_wants() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(60 * SECOND);
    let joined = rig.rejoin(
        A,
        vec![Claim {
            inode: owned.inode,
            serial: Serial(0),
            names: true,
            mode: mode(&owned),
            locked: false,
            is_appender: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
            may_have_stores: false,
            has_dropped_stores: false,
            executes: false,
        }],
    );
    assert!(joined.expired && joined.lost.is_empty());
    rig.call(A, commit(&owned, 10, AfterCommit::Cache)).unwrap();
}

#[test]
fn after_a_leader_was_partitioned_the_first_client_back_takes_nothing_from_the_living() {
    let mut rig = Rig::new();
    let [of_living, of_dead] = [(A, "living"), (C, "dead")].map(|(owner, name)| rig.make_owned(owner, name));
    [A, B, C].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Silent);
    rig.pass(60 * SECOND);
    assert_eq!(rig.volume.load().expired_sessions, 0);

    rig.peer(B).behaviour = Behaviour::Cooperative;
    [of_living, of_dead].iter().for_each(|owned| _ = rig.send(B, acquire(owned.inode, Want::Own)));
    rig.pass(2 * SECOND);
    assert_eq!(rig.volume.load().expired_sessions, 0);
    rig.peer(A).behaviour = Behaviour::Manual;
    rig.pass(2 * SECOND);
    assert_eq!([A, C].map(|client| rig.volume.tree.is_expired(client)), [false, true]);
}

#[test]
fn once_all_sessions_have_expired_the_first_client_back_leaves_the_others_time_to_return() {
    for (silence, has_failover) in
        [(320 * SECOND, false), (320 * SECOND, true), (2 * SESSION_ENDS_AFTER, false)]
    {
        let mut rig = Rig::new();
        let owned = rig.make_owned(A, "file");
        [A, B, C].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Silent);
        rig.pass(silence);
        assert!([A, B, C].into_iter().all(|client| rig.volume.tree.is_expired(client)));
        if has_failover {
            rig.fail_over();
        }

        rig.rejoin(B, Vec::new());
        rig.send(B, acquire(owned.inode, Want::Own));
        rig.pass(2 * SECOND);
        assert!(rig.volume.tree.writers.contains(&(owned.inode, A)));
        rig.pass(2 * SECOND);
        assert!(!rig.volume.tree.writers.contains(&(owned.inode, A)));
    }
}

#[test]
fn the_only_session_has_time_to_return_although_a_new_client_is_heard_just_before_it_would_expire() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    [B, C].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Silent);
    rig.pass(2 * LEASE_EXPIRES_AFTER);
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER - SECOND);

    rig.rejoin(B, Vec::new());
    rig.send(B, acquire(owned.inode, Want::Own));
    rig.pass(2 * SECOND);
    assert!(rig.volume.tree.writers.contains(&(owned.inode, A)));
    rig.pass(2 * SECOND);
    assert!(!rig.volume.tree.writers.contains(&(owned.inode, A)));
}

#[test]
fn shared_writers_that_fall_silent_together_lose_nothing_until_one_has_been_back_for_a_while() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    let mut granted = rig.info(A, acquire(inode, Want::Write));
    for _ in 0..2 {
        rig.info(B, acquire(inode, Want::Write));
        granted = rig.info(A, acquire(inode, Want::Write));
    }
    let writers = |rig: &Rig| Vec::from_iter(rig.volume.tree.writers_of(inode));
    assert_eq!(writers(&rig), [A, B]);
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(SECOND);
    rig.peer(B).behaviour = Behaviour::Silent;
    rig.pass(60 * SECOND);
    assert_eq!(writers(&rig), [A, B]);

    let claim = Claim {
        inode,
        serial: Serial(0),
        names: false,
        mode: mode(&granted),
        locked: false,
        is_appender: false,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    };
    assert!(rig.rejoin(A, vec![claim]).lost.is_empty());
    rig.send(A, acquire(inode, Want::WriteSlice));
    rig.pass(2 * SECOND);
    assert_eq!(writers(&rig), [A, B]);
    rig.pass(2 * SECOND);
    assert!(!writers(&rig).contains(&B));
}

#[test]
fn the_writer_of_a_slice_keeps_its_shared_lease_for_a_while_beside_an_idle_writer() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.info(B, acquire(inode, Want::Name));
    rig.call(B, Operation::SetWriter { inode, is_writer: true, report: 1 }).unwrap();
    rig.info(A, acquire(inode, Want::WriteSlice));
    rig.pass(5 * SECOND);
    assert!(matches!(mode(&rig.info(A, acquire(inode, Want::WriteSlice))), LeaseMode::SharedWrite(_)));
    rig.pass(SECOND);
    assert!(rig.volume.tree.writers.contains(&(inode, A)));
    rig.pass(2 * SECOND);
    assert!(!rig.volume.tree.writers.contains(&(inode, A)));
}

#[test]
fn a_shared_writer_has_time_to_return_although_another_was_back_just_before_it_expired() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    for client in [A, B, A, B, A] {
        rig.info(client, acquire(inode, Want::Write));
    }
    [A, B].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Silent);
    rig.pass(LEASE_EXPIRES_AFTER - SECOND);
    rig.peer(A).behaviour = Behaviour::Manual;
    rig.pass(2 * SECOND);
    assert!(rig.volume.tree.is_expired(B) && rig.volume.tree.writers.contains(&(inode, B)));

    // No call of the other completes while the expired writer could still overwrite it.
    rig.pass(3 * SECOND / 2);
    let sync = rig.send(A, Operation::FinishWrite { inode, reserved: None });
    assert!(rig.answer(sync).is_none() && rig.volume.tree.writers.contains(&(inode, B)));
    rig.pass(5 * SECOND / 2);
    assert!(!rig.volume.tree.writers.contains(&(inode, B)));
}

#[test]
fn a_session_that_never_returns_ends() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.peer(A).behaviour = Behaviour::Manual;
    rig.release(
        A,
        Release {
            inode,
            serial: Serial(u64::MAX),
            names: true,
            mode: true,
            forget: false,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        },
    );
    rig.call(B, unlink("file")).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(SESSION_ENDS_AFTER - SECOND);
    assert!(rig.garbage().is_empty(), "it still has the file open");
    rig.pass(3 * SECOND);
    assert_eq!((rig.garbage(), rig.call(A, Operation::Release)), (vec![0], Err(Error::SessionEnded)));
}

#[test]
fn a_leader_that_stood_still_blames_no_client() {
    let mut rig = Rig::new();
    rig.now = later(rig.now, 60 * SECOND);
    rig.volume.tick(rig.now);
    rig.call(A, Operation::Release).unwrap();
}

#[test]
fn a_leader_that_keeps_stalling_still_lets_a_silent_session_expire() {
    let mut rig = Rig::new();
    rig.peer(A).behaviour = Behaviour::Silent;
    for _ in 0..4 {
        assert!(!rig.volume.tree.is_expired(A), "the stalls are counted as its silence");
        rig.now = later(rig.now, 2 * SECOND);
        rig.volume.tick(rig.now);
        rig.pass(3 * SECOND);
    }
    assert_eq!([A, B, C].map(|client| rig.volume.tree.is_expired(client)), [true, false, false]);
}

#[test]
fn a_contended_file_becomes_shared_and_is_unshared_later() {
    let mut rig = Rig::new();
    let inode = rig.make_owned(A, "file").inode;
    assert!(matches!(mode(&rig.info(B, acquire(inode, Want::Write))), LeaseMode::Owned(_)));
    let shared = rig.info(A, acquire(inode, Want::Write));
    assert!(matches!(mode(&shared), LeaseMode::SharedWrite(_)));
    assert_eq!(mode(&rig.info(C, acquire(inode, Want::Read))), LeaseMode::SharedRead);

    rig.release(
        A,
        Release {
            inode,
            serial: shared.serial,
            names: false,
            mode: true,
            forget: false,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        },
    );
    rig.pass(CONFLICT_WINDOW + SECOND);
    assert_eq!(mode(&rig.info(C, acquire(inode, Want::Read))), LeaseMode::Cached);
    assert!(rig.volume.shared.is_empty() && rig.volume.tree.write_epochs.is_empty());
}

#[test]
fn the_last_writer_of_a_shared_file_comes_to_own_it() {
    let mut rig = Rig::new();
    let inode = rig.make_owned(A, "file").inode;
    rig.info(B, acquire(inode, Want::Write));
    rig.info(A, acquire(inode, Want::Write));
    rig.pass(CONFLICT_WINDOW + SECOND);
    assert!(matches!(mode(&rig.info(A, acquire(inode, Want::Write))), LeaseMode::Owned(_)));
}

#[test]
fn an_open_file_outlives_its_name_and_a_late_open_still_finds_it() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 2 * CHUNK);
    rig.call(A, unlink("file")).unwrap();
    rig.pass(SECOND / 2);
    let opened = rig.info(B, acquire(inode, Want::Read));
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.pass(30 * SECOND);
    assert!(opened.attributes.links == 0 && rig.garbage().is_empty());
    rig.release(
        B,
        Release {
            inode,
            serial: opened.serial,
            names: true,
            mode: true,
            forget: true,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        },
    );
    rig.pass(2 * SECOND);
    assert_eq!((rig.garbage(), rig.call(B, acquire(inode, Want::Read))), (vec![0, 1], Err(Error::Stale)));
}

#[test]
fn byte_range_locks_split_merge_and_wait() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    rig.call(A, lock(inode, LockKind::Write, (0, u64::MAX), false)).unwrap();
    rig.call(A, lock(inode, LockKind::Read, (10, 19), false)).unwrap();
    rig.call(B, lock(inode, LockKind::Read, (10, 19), false)).unwrap();
    assert_eq!(rig.call(B, lock(inode, LockKind::Read, (10, 20), false)), Err(Error::WouldBlock));
    let waiting = rig.send(A, lock(inode, LockKind::Write, (10, 19), true));
    assert_eq!(rig.wait(waiting, SECOND / 2), None);
    rig.call(B, lock(inode, LockKind::Unlock, (0, u64::MAX), false)).unwrap();
    assert_eq!((rig.answer(waiting), rig.volume.tree.locks[&inode].len()), (Some(Ok(Reply::Done)), 1));

    let whole = Lock { flock: true, owner: 1, kind: LockKind::Write, first: 0, last: u64::MAX, pid: 9 };
    rig.call(B, Operation::Lock { inode, lock: whole, wait: false, detect_deadlock: false }).unwrap();
    let test = Operation::TestLock { inode, lock: whole };
    assert_eq!(rig.call(C, test), Ok(Reply::Conflict(Some(Lock { pid: 0, ..whole }))));
}

#[test]
fn a_lock_outlives_the_leader_but_not_its_holders_lease() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    rig.call(A, lock(inode, LockKind::Write, (0, 9), false)).unwrap();
    rig.fail_over();
    rig.rejoin(B, vec![]);
    rig.pass(SESSION_LEASE);
    assert_eq!(rig.call(B, lock(inode, LockKind::Write, (0, 9), false)), Err(Error::WouldBlock));
    rig.pass(LEASE_EXPIRES_AFTER - SESSION_LEASE);
    rig.call(B, lock(inode, LockKind::Write, (0, 9), false)).unwrap();
    assert_eq!(
        rig.rejoin(
            A,
            vec![Claim {
                inode,
                serial: Serial(0),
                names: false,
                mode: LeaseMode::None,
                locked: true,
                is_appender: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
                may_have_stores: false,
                has_dropped_stores: false,
                executes: false
            }]
        )
        .lost,
        [inode]
    );
}

#[test]
fn waiting_calls_never_keep_out_the_commit_that_would_end_their_wait() {
    let mut rig = Rig::new();
    let (ours, theirs) = (rig.make_owned(A, "ours"), rig.make_owned(B, "theirs"));
    rig.peer(B).behaviour = Behaviour::Manual;
    let calls: Vec<_> = (0..5000).map(|_| rig.send(A, truncate(theirs.inode, 0))).collect();
    rig.settle();
    let (waiting, turned_away) = calls.split_at(MAX_WAITING_CALLS);
    assert!(turned_away.iter().all(|call| rig.replies[call] == Err(Error::Busy)));

    assert_eq!(rig.call(A, commit(&ours, 10, AfterCommit::Release)), Ok(Reply::Done));
    rig.call(B, commit(&theirs, 10, AfterCommit::Release)).unwrap();
    assert!(waiting.iter().all(|&call| rig.answer(call).is_some_and(|response| response.is_ok())));
    let sequence = rig.peer(A).sequence - 1;
    let retry = rig.post_call(A, sequence, vec![], truncate(theirs.inode, 0));
    assert!(rig.answer(retry).unwrap().is_ok());
}

#[test]
fn calls_that_wait_for_one_file_or_many_leave_a_place_for_a_stat() {
    for stalled_files in [1, 1000] {
        let mut rig = Rig::new();
        let files =
            Vec::from_iter((0..=stalled_files).map(|number| rig.make_owned(B, &number.to_string()).inode));
        let (&other, stalled) = files.split_first().unwrap();
        rig.peer(B).behaviour = Behaviour::Manual;
        for &inode in stalled.iter().cycle().take(1000) {
            rig.send(A, acquire(inode, Want::Read));
        }
        let stat = rig.send(A, acquire(other, Want::Status));
        let is_query = |notice: &Notice| matches!(notice, Notice::QuerySize { .. });
        let query = rig.notices(B).into_iter().find(is_query).unwrap();
        rig.answer_notice(B, query);
        assert_eq!(info(rig.answer(stat).unwrap()).inode, other);
    }
}

#[test]
fn a_directorys_lease_is_withheld_for_as_long_again_as_it_was_busy() {
    let mut rig = Rig::new();
    let is_leased = |rig: &mut Rig| mode(&rig.info(B, acquire(ROOT, Want::Status))) == LeaseMode::Cached;
    for busy_ticks in [2, 20] {
        for tick in 0..=busy_ticks {
            assert_eq!(is_leased(&mut rig), tick == 0);
            rig.make(ROOT, &format!("{busy_ticks}-{tick}"), Kind::File);
            rig.pass(TICK);
        }
        rig.pass(TICK * (busy_ticks - 2));
        assert!(!is_leased(&mut rig));
        rig.pass(TICK * 2);
        assert!(is_leased(&mut rig));
        rig.pass(2 * DIRECTORY_LEASE);
    }
}

#[test]
fn a_directory_that_changes_now_and_then_is_leased_in_between() {
    let mut rig = Rig::new();
    for number in 0..10 {
        rig.make(ROOT, &number.to_string(), Kind::File);
        rig.pass(3 * TICK);
        assert_eq!(mode(&rig.info(B, acquire(ROOT, Want::Status))), LeaseMode::Cached);
        rig.pass(10 * TICK);
    }
}

#[test]
fn a_sweep_brings_every_entry_once_and_gives_way_to_a_walk_in_order() {
    let mut rig = Rig::new();
    let files = Vec::from_iter((0..5).map(|number| rig.make(ROOT, &number.to_string(), Kind::File)));
    let mut walk = |name: &str, expected, scan_cursor| {
        let operation = Operation::LookupWithPrefetch {
            parent: ROOT,
            name: name.into(),
            expected_cookie: expected,
            ahead: 2,
            scan_cursor,
        };
        let Ok(Reply::Found(found)) = rig.call(B, operation) else { panic!("{name} is found") };
        (Vec::from_iter(found.following.iter().map(|(_, info)| info.inode)), found.next, found.scan_cursor)
    };
    let (mut swept, mut scan_cursor, mut next) = (Vec::new(), Some(0), 0);
    for _ in 0..4 {
        let inodes;
        (inodes, next, scan_cursor) = walk("1", 0, scan_cursor);
        swept.extend(inodes);
    }
    assert_eq!(swept, files);
    assert_eq!(walk("2", next, Some(0)), (files[3..].to_vec(), 0, None));
}

#[test]
fn a_truncate_under_undropped_pages_gets_the_file_ahead_of_the_writer_that_recalled_it() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    let inode = owned.inode;
    rig.peer(A).behaviour = Behaviour::Manual;
    let write = rig.send(B, acquire(inode, Want::Own));
    let [recall] = rig.notices(A)[..] else { panic!("the owner is not recalled once") };
    rig.call(A, commit(&owned, CHUNK, AfterCommit::Cache)).unwrap();
    let changes = AttributeChanges { size: Some(0), then_own: true, ..AttributeChanges::default() };
    let truncate = rig.send(A, Operation::SetAttributes { inode, changes });
    rig.answer_notice(A, recall);
    assert!(matches!(mode(&info(rig.answer(truncate).unwrap())), LeaseMode::Owned(_)));
    assert!(rig.answer(write).is_none());
}

#[test]
fn a_truncate_is_told_whether_it_has_gone_ahead_of_another_hosts_stores() {
    for want in [Want::Own, Want::WriteBack] {
        let mut rig = Rig::new();
        let inode = rig.make_written("file", CHUNK);
        rig.call(C, acquire(inode, Want::Cache)).unwrap();
        rig.peer(C).behaviour = Behaviour::Manual;
        let changes = AttributeChanges { size: Some(CHUNK), then_own: true, ..AttributeChanges::default() };
        let truncate = rig.send(A, Operation::SetAttributes { inode, changes });
        rig.send(B, acquire(inode, want));
        rig.peer(A).behaviour = Behaviour::Manual;
        rig.notices(C).into_iter().for_each(|recall| rig.answer_notice(C, recall));
        let info = info(rig.answer(truncate).unwrap());
        assert!(matches!(mode(&info), LeaseMode::Owned(_)));
        assert_eq!(info.has_passed_no_stores, want == Want::Own);
    }
}

#[test]
fn a_host_with_stores_does_not_wait_for_its_own_ownership_whose_grant_it_has_missed() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.call(A, acquire(inode, Want::Cache)).unwrap();
    // A later reply overtakes this one, so the client goes on under its cached lease.
    rig.call(A, acquire(inode, Want::Map)).unwrap();
    rig.peer(A).behaviour = Behaviour::Manual;
    let read = rig.send(B, acquire(inode, Want::Read));
    let [recall] = rig.notices(A)[..] else { panic!("the owner is not recalled once") };
    let check = || Operation::CheckReadersWait { inode, has_dropped_pages: false };
    assert!(matches!(rig.call(A, check()), Ok(Reply::StillRead)), "nothing holds the reader back yet");

    let write_back = rig.send(A, acquire(inode, Want::WriteBack));
    assert!(matches!(rig.call(A, check()), Ok(Reply::Done)));
    rig.answer_notice(A, recall);
    assert!(matches!(mode(&info(rig.answer(write_back).unwrap())), LeaseMode::Owned(_)));
    assert!(rig.answer(read).is_none());
}

/// Processes that each hold the first byte of a file that has this many other locks, and wait for the next one's.
fn close_ring_of_waits(processes: u64, other_locks: u64) -> Option<Response> {
    let mut rig = Rig::new();
    let byte = |owner, first| Lock { flock: false, owner, kind: LockKind::Write, first, last: first, pid: 9 };
    let files = Vec::from_iter((0..processes).map(|owner| {
        let inode = rig.make(ROOT, &owner.to_string(), Kind::File);
        let locks = (1..=other_locks).map(|it| byte(processes, 2 * it)).chain([byte(owner, 0)]);
        rig.volume.set_locks(inode, locks.map(|lock| crate::tree::HeldLock { client: A, lock }).collect());
        inode
    }));
    let waits = Vec::from_iter((0..processes).map(|owner| {
        let (inode, lock) =
            (files[((owner + 1) % processes) as usize], Lock { last: u64::MAX, ..byte(owner, 0) });
        rig.send(A, Operation::Lock { inode, lock, wait: true, detect_deadlock: true })
    }));
    rig.answer(*waits.last().unwrap())
}

#[test]
fn a_search_for_a_deadlock_reads_only_so_many_locks() {
    assert_eq!(close_ring_of_waits(200, 0), Some(Err(Error::Deadlock)));
    assert_eq!(close_ring_of_waits(10, 16_000), Some(Err(Error::Deadlock)));
    assert_eq!(close_ring_of_waits(20, 16_000), None);
}

#[test]
fn a_graft_that_needs_a_lock_is_made_only_for_the_holder() {
    let mut rig = Rig::new();
    let graft =
        || Operation::Graft { parent: ROOT, name: "data".into(), volume: VolumeId(2), needs_lock: true };
    rig.call(B, lock(ROOT, LockKind::Write, (2, 2), false)).unwrap();
    assert_eq!(rig.call(A, graft()), Err(Error::Revoked));
    rig.call(B, graft()).unwrap();
}
