use super::*;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

#[test]
fn nothing_is_said_of_a_change_until_it_is_durable() {
    let mut rig = Rig::new();
    let (unused, bystander) = (rig.make(ROOT, "doomed", Kind::File), rig.make(ROOT, "bystander", Kind::File));
    let before = rig.stat(ROOT);
    rig.pass(TICK);
    rig.store_is_up = false;
    let changes = [rig.send(A, create(ROOT, "new", new_inode(Kind::File))), rig.send(A, unlink("doomed"))];
    rig.pass(2 * TICK);
    let lookup = |name: &str| Operation::Lookup { parent: ROOT, name: name.into(), want: Want::Name };
    let list = Operation::List { directory: ROOT, after: 0, limit: 9 };
    let again = create(ROOT, "new", new_inode(Kind::File));
    let reads = [lookup("new"), lookup("doomed"), acquire(unused, Want::Name), list, again]
        .map(|read| rig.send(B, read));
    assert!(changes.into_iter().chain(reads).all(|ticket| rig.answer(ticket).is_none()));

    assert_eq!(rig.lookup(ROOT, "bystander"), Ok(bystander));
    assert_eq!(rig.stat(ROOT), before, "a busy directory shows its durable attributes without waiting");
    rig.store_is_up = true;
    assert!(changes.into_iter().chain(reads).all(|ticket| rig.answer(ticket).is_some()));
}

#[test]
fn a_retry_takes_effect_once_through_a_new_leader() {
    let mut rig = Rig::new();
    let make = create(ROOT, "file", new_inode(Kind::File));
    let inode = rig.info(A, make.clone()).inode;
    let sequence = rig.peer(A).sequence;
    let away = Operation::Rename {
        parent: ROOT,
        name: "file".into(),
        new_parent: ROOT,
        new_name: "moved".into(),
        mode: RenameMode::Replace,
        requester: Requester::ROOT,
    };
    rig.call(B, away).unwrap();
    rig.fail_over();
    rig.rejoin(A, vec![]);
    let retry = rig.post_call(A, sequence, vec![], make);
    let retried = info(rig.answer(retry).unwrap());
    assert_eq!(
        (retried.inode, retried.names, rig.lookup(ROOT, "file")),
        (inode, false, Err(Error::NotFound))
    );
}

#[test]
fn a_delayed_copy_of_a_failed_call_fails_too() {
    let mut rig = Rig::new();
    assert_eq!(rig.call(A, unlink("file")), Err(Error::NotFound));
    let sequence = rig.peer(A).sequence;
    rig.make(ROOT, "file", Kind::File);
    let copy = rig.post_call(A, sequence, vec![], unlink("file"));
    assert_eq!(rig.wait(copy, TICK), Some(Err(Error::NotFound)));
}

#[test]
fn a_new_leader_waits_only_until_every_session_has_reclaimed() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.info(B, acquire(inode, Want::Read));
    rig.fail_over();
    [A, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    assert_eq!(
        mode(&rig.info(C, acquire(inode, Want::Read))),
        LeaseMode::Cached,
        "reading conflicts with nothing unknown"
    );
    let cut = rig.send(A, truncate(inode, 0));
    assert_eq!(rig.wait(cut, Duration::from_secs(5)), None);
    assert!(
        !rig.rejoin(
            B,
            vec![Claim {
                inode,
                serial: Serial(0),
                names: true,
                mode: LeaseMode::Cached,
                locked: false,
                is_appender: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
                may_have_stores: false,
                has_dropped_stores: false,
                executes: false
            }]
        )
        .expired
    );
    assert!(rig.answer(cut).is_some());
    assert_eq!(rig.notices(B).len(), 1);
}

#[test]
fn a_new_leader_does_not_wait_for_a_session_that_had_expired() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.peer(C).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    rig.fail_over();
    [A, B].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    rig.call(A, truncate(inode, 0)).unwrap();
}

#[test]
fn an_expiry_is_repeated_until_the_client_has_heard_of_it() {
    let mut rig = Rig::new();
    rig.peer(C).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    let Err(Error::Rejoin { floor }) = rig.call(C, Operation::Release) else { panic!() };
    rig.ask(Request::Join(Join {
        client: C,
        floor: Some(floor),
        claims: vec![],
        appends: Vec::new(),
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: FormatLevel::NEWEST,
    }))
    .unwrap();
    rig.fail_over();
    assert!(rig.rejoin(C, vec![]).expired);
}

#[test]
fn a_new_leader_keeps_an_unlinked_file_for_whoever_may_have_it_open() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.call(A, unlink("file")).unwrap();
    rig.fail_over();
    [A, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    rig.pass(Duration::from_secs(5));
    assert!(
        rig.rejoin(
            B,
            vec![Claim {
                inode,
                serial: Serial(0),
                names: false,
                mode: LeaseMode::Cached,
                locked: false,
                is_appender: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
                may_have_stores: false,
                has_dropped_stores: false,
                executes: false
            }]
        )
        .lost
        .is_empty()
    );
    assert!(matches!(rig.notices(B)[..], [Notice::Recall(Recall { unlinked: true, .. })]));
}

/// B has an unlinked file open, and is silent across `failovers` failovers, for longer than its lease each time.
fn silent_holder_of_an_unlinked_file(failovers: usize) -> (Rig, Claim) {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    let serial = rig.info(B, acquire(inode, Want::Read)).serial;
    rig.peer(B).behaviour = Behaviour::Manual;
    let unlinking = rig.send(A, unlink("file"));
    while rig.answer(unlinking).is_none() {
        for notice in rig.notices(B) {
            let Notice::Recall(Recall { inode, serial, names, mode, .. }) = notice else { continue };
            rig.release(
                B,
                Release {
                    inode,
                    serial,
                    names,
                    mode,
                    forget: false,
                    abandon: false,
                    follows: false,
                    writer_report: 0,
                    long_write_report: 0,
                },
            );
        }
    }
    for _ in 0..failovers {
        rig.fail_over();
        [A, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
        rig.pass(2 * LEASE_EXPIRES_AFTER);
    }
    (
        rig,
        Claim {
            inode,
            serial,
            names: false,
            mode: LeaseMode::None,
            locked: false,
            is_appender: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
            may_have_stores: false,
            has_dropped_stores: false,
            executes: false,
        },
    )
}

#[test]
fn an_unlinked_file_is_kept_for_a_host_that_is_silent_across_failovers() {
    for failovers in 1..=2 {
        let (mut rig, claim) = silent_holder_of_an_unlinked_file(failovers);
        assert_eq!(rig.garbage(), []);
        assert_eq!(rig.rejoin(B, vec![claim]).lost, []);
    }
}

#[test]
fn a_file_that_was_kept_for_a_silent_host_goes_when_the_host_does_not_claim_it_or_never_returns() {
    for returns in [true, false] {
        let (mut rig, _) = silent_holder_of_an_unlinked_file(1);
        rig.make_written("later", 2 * CHUNK);
        rig.call(A, unlink("later")).unwrap();
        rig.pass(Duration::from_secs(3));
        assert_eq!(rig.garbage(), [0, 1], "a file that is unlinked after the failover is not kept");
        if returns {
            rig.rejoin(B, vec![]);
        } else {
            rig.pass(crate::volume::sessions::SESSION_ENDS_AFTER);
        }
        rig.pass(Duration::from_secs(3));
        assert_eq!(rig.garbage(), [0, 1, 0]);
    }
}

#[test]
fn churn_does_not_grow_the_log_and_a_standby_that_fell_behind_recovers() {
    let mut rig = Rig::new();
    (0..20).for_each(|number| _ = rig.make_written(&number.to_string(), CHUNK));
    let mut standby = rig.store.load();
    for _ in 0..500 {
        rig.make(ROOT, "churn", Kind::File);
        rig.call(A, unlink("churn")).unwrap();
        rig.pass(4 * TICK);
        let Peer { joined, sequence, .. } = *rig.peer(A);
        let settled = Call {
            client: A,
            join_serial: joined,
            sequence,
            oldest_in_flight: sequence,
            releases: vec![],
            operation: Operation::Release,
            withdraw: false,
        };
        rig.ask(Request::Call(settled)).unwrap();
        assert!(rig.store.0.len() < 60, "{} segments", rig.store.0.len());
    }
    rig.store.follow(&mut standby);
    assert_eq!(standby.tree(), &rig.volume.tree);
}

#[test]
fn a_commit_larger_than_a_transaction_is_still_atomic() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    let (inode, epoch) = (owned.inode, mode(&owned).epoch().unwrap());
    let stripe = |index: u64| (0..4).map(|turn| ChainId((index * 4 + turn) as u32)).collect();
    let bound: Layout = (0..100_000)
        .map(|index| Run { indexes: index..index + 1, generation: epoch.0, stripe: stripe(index) })
        .collect();
    rig.send(
        A,
        Operation::Commit(Commit {
            inode,
            epoch,
            size: 9,
            gaps_end: 0,
            modified: None,
            bound: bound.clone(),
            discarded: vec![],
            after: AfterCommit::Keep,
            emptied: Vec::new(),
            has_only_appended: false,
            owes_stores: false,
        }),
    );
    let batches = rig.volume.seal();
    let (last, earlier) = batches.split_last().unwrap();
    assert!(!earlier.is_empty());
    earlier.iter().for_each(|batch| rig.store.apply(batch));

    let mut whole = Store(rig.store.0.clone());
    whole.apply(last);
    assert_eq!(whole.load().tree().inodes[&inode].layout, bound);
    rig.fail_over();
    rig.rejoin(B, vec![]);
    assert_eq!(rig.store.load().tree(), &rig.volume.tree);
    assert!(rig.volume.tree.inodes[&inode].layout.is_empty());
}

#[test]
fn a_release_that_is_retried_through_a_new_leader_does_not_end_a_later_grant() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    let old = rig.info(A, acquire(inode, Want::Read)).serial;
    let owned = rig.info(A, acquire(inode, Want::Write));
    rig.fail_over();
    rig.rejoin(
        A,
        vec![Claim {
            inode,
            serial: owned.serial,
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
    rig.release(
        A,
        Release {
            inode,
            serial: old,
            names: true,
            mode: true,
            forget: true,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        },
    );
    rig.call(A, commit(&owned, 20, AfterCommit::Keep)).unwrap();
}

#[test]
fn a_hold_that_its_client_never_heard_of_does_not_keep_an_unlinked_file() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.call(A, unlink("file")).unwrap();
    rig.send(B, acquire(inode, Want::Name));
    rig.pass(Duration::from_secs(8));
    assert_eq!(rig.garbage(), [0]);
}

#[test]
fn a_returning_session_is_awaited_until_it_has_heard_that_its_leases_are_void() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.peer(C).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    rig.rejoin(C, vec![]);
    rig.store_is_up = false;
    let serial = rig.info(C, acquire(inode, Want::Read)).serial;
    rig.fail_over();

    [A, B].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    let Err(Error::Rejoin { floor }) = rig.call(C, Operation::Release) else { panic!() };
    let claims = vec![Claim {
        inode,
        serial,
        names: true,
        mode: LeaseMode::Cached,
        locked: false,
        is_appender: false,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    }];
    rig.post(Request::Join(Join {
        client: C,
        floor: Some(floor),
        claims,
        appends: Vec::new(),
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: FormatLevel::NEWEST,
    }));
    let cut = rig.send(A, truncate(inode, 0));
    assert_eq!(rig.wait(cut, Duration::from_secs(1)), None);
    rig.peer(C).joined = floor;
    rig.send(C, Operation::Release);
    assert!(rig.answer(cut).is_some());
}

#[test]
fn a_grant_of_ownership_that_was_lost_with_the_leader_is_recalled() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    let serial = rig.info(A, acquire(inode, Want::Read)).serial;
    rig.info(A, acquire(inode, Want::Write));
    rig.fail_over();
    rig.rejoin(
        A,
        vec![Claim {
            inode,
            serial,
            names: true,
            mode: LeaseMode::Cached,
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
    assert!(matches!(rig.notices(A)[..], [Notice::Recall(Recall { mode: true, .. })]));
}

#[test]
fn gaps_are_stored_only_from_format_level_2_on() {
    let mut rig = Rig::new();
    let [lost, kept, shortened, removed] = ["a", "b", "c", "d"].map(|name| rig.make(ROOT, name, Kind::File));
    let fail_over = |rig: &mut Rig| {
        rig.fail_over();
        [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    };
    rig.call(A, truncate(lost, 100)).unwrap();
    assert_eq!(rig.stat(lost).gaps_end, 100);
    assert!(rig.store.load().tree().gap_ends.is_empty());
    fail_over(&mut rig);

    rig.call(A, truncate(kept, 200)).unwrap();
    rig.volume.raise_format_level(catena_types::FormatLevel(2));
    for (inode, size) in [(shortened, 300), (shortened, 30), (removed, 400)] {
        rig.call(A, truncate(inode, size)).unwrap();
    }
    rig.call(A, unlink("d")).unwrap();
    fail_over(&mut rig);
    rig.pass(2 * LEASE_EXPIRES_AFTER);
    assert_eq!([lost, kept, shortened].map(|inode| rig.stat(inode).gaps_end), [0, 200, 30]);

    let (mut rewrite, mut copy) = (crate::tree::Rewrite::default(), crate::tree::Tree::default());
    rewrite.step(&rig.volume.tree).into_iter().for_each(|change| copy.apply(change));
    assert_eq!(copy.format_level, rig.volume.tree.format_level);
    assert_eq!(copy.gap_ends, [(kept, 200), (shortened, 30)].into());
}

/// A has been silent for most of a lease.
fn rig_with_a_silent_client() -> Rig {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(Duration::from_secs(9));
    rig
}

fn fail_over_without_a(rig: &mut Rig) {
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
}

#[test]
fn a_new_leader_continues_to_count_a_silence_but_leaves_time_to_reconnect() {
    let mut rig = rig_with_a_silent_client();
    fail_over_without_a(&mut rig);
    for is_expired in [false, true] {
        rig.pass(Duration::from_secs(2));
        assert_eq!(rig.volume.tree.is_expired(A), is_expired);
    }
}

#[test]
fn a_lease_is_renewed_only_once_no_later_leader_can_count_its_silence() {
    let mut rig = rig_with_a_silent_client();
    rig.store_is_up = false;
    let join_serial = rig.peer(A).joined;
    let poll = rig.post(Request::Poll(Poll {
        client: A,
        join_serial,
        received: Serial::default(),
        releases: Vec::new(),
    }));
    assert_eq!(rig.wait(poll, Duration::from_secs(1)), None);
    rig.store_is_up = true;
    assert!(matches!(rig.wait(poll, TICK), Some(Ok(Reply::Notices { .. }))));
    fail_over_without_a(&mut rig);
    rig.pass(Duration::from_secs(8));
    assert!(!rig.volume.tree.is_expired(A));
}
