//! Announcements of a new size, and the clients that follow it.

use super::*;
use crate::volume::followers::ANNOUNCEMENT_DUE;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

/// A file that A owns and B follows. B leaves its notices to the test.
fn followed_file(rig: &mut Rig) -> InodeInfo {
    let owned = rig.make_owned(A, "file");
    rig.info(B, Operation::FollowSize { inode: owned.inode });
    rig.peer(B).behaviour = Behaviour::Manual;
    owned
}

pub(super) fn claim(inode: InodeId, mode: LeaseMode, follows: bool) -> Claim {
    Claim {
        inode,
        serial: Serial(0),
        names: false,
        mode,
        locked: false,
        is_appender: false,
        follows,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    }
}

fn confirm(rig: &mut Rig, client: ClientId, follows: bool) {
    let [Notice::SizeChanged { inode, serial, .. }] = rig.notices(client)[..] else {
        panic!("not told once")
    };
    rig.call(client, Operation::ConfirmSize { inode, query: serial, follows }).unwrap();
}

#[test]
fn a_new_follower_waits_until_the_writer_knows_of_it() {
    let mut rig = Rig::new();
    let InodeInfo { inode, is_followed, .. } = rig.make_owned(A, "file");
    assert!(!is_followed);
    rig.peer(A).behaviour = Behaviour::Manual;
    let following = rig.send(B, Operation::FollowSize { inode });
    let [query] = rig.notices(A)[..] else { panic!("the writer is not queried once") };
    assert!(rig.answer(following).is_none());
    rig.answer_notice(A, query);
    assert!(!info(rig.answer(following).unwrap()).is_followed);
    assert!(rig.info(A, acquire(inode, Want::Name)).is_followed);
    rig.info(C, Operation::FollowSize { inode });
    assert_eq!(rig.notices(A), []);
}

#[test]
fn an_announcement_waits_for_a_round_that_began_after_it() {
    let mut rig = Rig::new();
    let inode = followed_file(&mut rig).inode;
    let [first, second, third] =
        [A, A, C].map(|it| rig.send(it, Operation::AnnounceSize { inode, end: None }));
    assert!(rig.answer(first).is_none());
    confirm(&mut rig, B, true);
    assert!(info(rig.answer(first).unwrap()).is_followed);
    assert!(rig.answer(second).is_none() && rig.answer(third).is_none());
    confirm(&mut rig, B, false);
    assert!([second, third].into_iter().all(|it| !info(rig.answer(it).unwrap()).is_followed));
}

#[test]
fn a_follower_that_has_opened_the_file_again_outlasts_its_late_answer() {
    let mut rig = Rig::new();
    let inode = followed_file(&mut rig).inode;
    let announcement = rig.send(A, Operation::AnnounceSize { inode, end: None });
    rig.info(B, Operation::FollowSize { inode });
    confirm(&mut rig, B, false);
    assert!(info(rig.answer(announcement).unwrap()).is_followed);
}

#[test]
fn a_silent_follower_is_waited_for_until_it_expires() {
    let mut rig = Rig::new();
    let inode = followed_file(&mut rig).inode;
    rig.peer(B).behaviour = Behaviour::Silent;
    let announcement = rig.send(A, Operation::AnnounceSize { inode, end: None });
    assert!(rig.wait(announcement, LEASE_EXPIRES_AFTER / 2).is_none());
    assert!(!info(rig.wait(announcement, LEASE_EXPIRES_AFTER).unwrap()).is_followed);
}

#[test]
fn a_new_leader_announces_nothing_until_the_followers_have_claimed() {
    let mut rig = Rig::new();
    let owned = followed_file(&mut rig);
    let inode = owned.inode;
    let claim = |mode, follows| vec![claim(inode, mode, follows)];
    rig.fail_over();
    rig.rejoin(A, claim(mode(&owned), false));
    rig.rejoin(C, vec![]);
    let announcement = rig.send(A, Operation::AnnounceSize { inode, end: None });
    rig.rejoin(B, claim(LeaseMode::None, true));
    rig.peer(B).behaviour = Behaviour::Manual;
    assert!(rig.answer(announcement).is_none());
    confirm(&mut rig, B, true);
    assert!(rig.answer(announcement).is_some());
}

#[test]
fn a_write_inside_the_size_that_the_followers_have_waits_for_none_of_them() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.info(B, Operation::FollowSize { inode });
    let is_told = |rig: &mut Rig, end| {
        rig.notices(B);
        rig.peer(B).behaviour = Behaviour::Manual;
        let announcement = rig.send(A, Operation::AnnounceSize { inode, end: Some(end) });
        let waits = rig.wait(announcement, 2 * TICK).is_none();
        if waits {
            confirm(rig, B, true);
        }
        rig.peer(B).behaviour = Behaviour::Cooperative;
        waits
    };
    assert!(!is_told(&mut rig, CHUNK));
    // Another client has extended the file, and has yet to announce that.
    rig.call(C, truncate(inode, 2 * CHUNK)).unwrap();
    assert_eq!([CHUNK + 1, 2 * CHUNK, 3 * CHUNK].map(|end| is_told(&mut rig, end)), [true, false, true]);
    rig.call(C, truncate(inode, 0)).unwrap();
    rig.call(C, truncate(inode, 2 * CHUNK)).unwrap();
    assert!(is_told(&mut rig, CHUNK));
}

#[test]
fn followers_hear_of_growth_that_nobody_announces() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.info(B, Operation::FollowSize { inode });
    rig.call(C, truncate(inode, 2 * CHUNK)).unwrap();
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.pass(2 * ANNOUNCEMENT_DUE);
    confirm(&mut rig, B, true);
    rig.pass(4 * ANNOUNCEMENT_DUE);
    assert_eq!(rig.notices(B), []);
}

#[test]
fn a_reader_of_a_new_size_waits_for_the_other_followers() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.info(B, Operation::FollowSize { inode });
    rig.call(A, truncate(inode, 2 * CHUNK)).unwrap();
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    let unconfirmed =
        |rig: &mut Rig| [B, C].map(|it| rig.info(it, acquire(inode, Want::Name)).unconfirmed_from);
    assert_eq!(unconfirmed(&mut rig), [None, Some(CHUNK)]);
    let [old, new] = [CHUNK, 3 * CHUNK].map(|size| rig.send(C, Operation::AwaitFollowers { inode, size }));
    assert!(rig.answer(old).is_some() && rig.answer(new).is_none());
    confirm(&mut rig, B, true);
    assert!(rig.answer(new).is_some());
    assert_eq!(unconfirmed(&mut rig), [None, None]);
}

#[test]
fn a_reader_does_not_wait_for_its_own_answer_to_a_notice() {
    for has_grown_again in [false, true] {
        let mut rig = Rig::new();
        let inode = rig.make_written("file", CHUNK);
        [A, B].into_iter().for_each(|it| _ = rig.info(it, Operation::FollowSize { inode }));
        rig.call(A, truncate(inode, 2 * CHUNK)).unwrap();
        let stop_answering = |peer: &mut Peer| (peer.notices, peer.behaviour) = (vec![], Behaviour::Manual);
        stop_answering(rig.peer(B));
        // This round leaves A out, and B's answer waits for B's page read.
        let announcement = rig.send(A, Operation::AnnounceSize { inode, end: None });
        if has_grown_again {
            rig.call(C, truncate(inode, 3 * CHUNK)).unwrap();
        }
        stop_answering(rig.peer(A));
        let reader = rig.send(B, Operation::AwaitFollowers { inode, size: 3 * CHUNK });
        assert!(rig.wait(reader, 3 * ANNOUNCEMENT_DUE).is_none());
        confirm(&mut rig, A, true);
        assert!(rig.wait(reader, ANNOUNCEMENT_DUE).is_some_and(|it| it.is_ok()));
        assert!(rig.answer(announcement).is_none());
        confirm(&mut rig, B, true);
        assert!(rig.answer(announcement).is_some());
    }
}

#[test]
fn a_snapshot_waits_until_its_own_caller_has_the_sizes_that_it_shows() {
    let mut rig = Rig::with_snapshots();
    let inode = rig.make_written("file", CHUNK);
    rig.info(B, Operation::FollowSize { inode });
    rig.call(A, truncate(inode, 2 * CHUNK)).unwrap();
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    let snapshot = rig.send(B, super::snapshots::create_snapshot(ROOT, "taken"));
    assert!(rig.wait(snapshot, Duration::from_secs(1)).is_none());
    confirm(&mut rig, B, true);
    assert!(rig.wait(snapshot, Duration::from_secs(1)).is_some_and(|it| it.is_ok()));
}

/// A log to which A is appending its second record. B follows it, and has been told of neither.
fn tailed_log(rig: &mut Rig) -> (InodeId, [Ticket; 2]) {
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make(ROOT, "log", Kind::File);
    rig.info(B, Operation::FollowSize { inode });
    let append = |rig: &mut Rig| rig.send(A, Operation::Append { inode, bytes: b"record".as_slice().into() });
    let first = append(rig);
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    let second = append(rig);
    rig.finish(Ok(bound_by(&rig.jobs[0])));
    (inode, [first, second])
}

#[test]
fn an_append_waits_for_the_followers_and_for_no_later_commit() {
    let mut rig = Rig::new();
    let (_, [first, second]) = tailed_log(&mut rig);
    assert!(rig.answer(first).is_none());
    rig.store_is_up = false;
    rig.finish(Ok(Layout::default()));
    let [Notice::SizeChanged { inode, serial: query, published_size: Some(6), .. }] = rig.notices(B)[..]
    else {
        panic!("not told of the first record")
    };
    rig.call(B, Operation::ConfirmSize { inode, query, follows: true }).unwrap();
    assert_eq!(rig.answer(first), Some(Ok(Reply::Appended { offset: 0, is_announced: true })));
    assert_eq!(rig.notices(B), []);
    rig.store_is_up = true;
    assert!(rig.answer(second).is_none());
    confirm(&mut rig, B, true);
    assert_eq!(rig.answer(second), Some(Ok(Reply::Appended { offset: 6, is_announced: true })));
}

#[test]
fn a_follower_is_given_no_size_that_an_unsaved_truncate_has_removed() {
    let mut rig = Rig::new();
    let (inode, _) = tailed_log(&mut rig);
    rig.finish(Ok(Layout::default()));
    rig.store_is_up = false;
    rig.send(C, truncate(inode, 8));
    confirm(&mut rig, B, true);
    assert_eq!((rig.volume.tree.inodes[&inode].record.size, rig.notices(B)), (8, vec![]));
    rig.store_is_up = true;
    assert!(matches!(rig.notices(B)[..], [Notice::SizeChanged { published_size: Some(8), .. }]));
}

#[test]
fn a_killed_appender_waits_for_no_follower() {
    let mut rig = Rig::new();
    let (inode, _) = tailed_log(&mut rig);
    let Peer { joined: join_serial, sequence, .. } = *rig.peer(A);
    let (operation, releases) = (Operation::Append { inode, bytes: b"record".as_slice().into() }, Vec::new());
    let call = Call {
        client: A,
        join_serial,
        sequence: sequence - 1,
        oldest_in_flight: 0,
        releases,
        operation,
        withdraw: true,
    };
    assert_eq!(rig.ask(Request::Call(call)), Ok(Reply::Appended { offset: 0, is_announced: false }));
}

#[test]
fn a_reader_is_told_that_a_log_has_only_grown_until_a_writer_may_overwrite_it() {
    let mut rig = Rig::new();
    let (inode, _) = tailed_log(&mut rig);
    rig.finish(Ok(Layout::default()));
    let locate = |rig: &mut Rig| rig.info(C, Operation::Locate { inode, bytes: 0..CHUNK });
    let located = locate(&mut rig);
    assert!(located.only_appended_since.is_some_and(|since| since < located.serial));
    let epoch = mode(&rig.info(A, acquire(inode, Want::Write))).epoch().unwrap();
    rig.call(A, Operation::Reserve { inode, epoch, bytes: 0..1 }).unwrap();
    assert_eq!(locate(&mut rig).only_appended_since, None);
}

#[test]
fn a_reader_waits_for_an_owner_that_follows() {
    let mut rig = Rig::new();
    let inode = rig.make_owned(B, "file").inode;
    rig.info(B, Operation::FollowSize { inode });
    let owned = rig.info(B, acquire(inode, Want::Own));
    rig.call(B, commit(&owned, CHUNK, AfterCommit::Keep)).unwrap();
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    let reader = rig.send(C, Operation::AwaitFollowers { inode, size: CHUNK });
    assert!(rig.answer(reader).is_none());
    confirm(&mut rig, B, true);
    assert!(rig.answer(reader).is_some());
}

#[test]
fn a_follower_is_told_once_that_the_file_was_cut() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 2 * CHUNK);
    rig.info(B, Operation::FollowSize { inode });
    rig.call(A, truncate(inode, CHUNK)).unwrap();
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    for expected in [true, false] {
        rig.send(A, Operation::AnnounceSize { inode, end: None });
        let notices = rig.notices(B);
        let [Notice::SizeChanged { serial, was_cut, .. }] = notices[..] else { panic!("{notices:?}") };
        assert_eq!(was_cut, expected);
        rig.call(B, Operation::ConfirmSize { inode, query: serial, follows: true }).unwrap();
    }
}
