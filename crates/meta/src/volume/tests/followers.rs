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
    let (inode, serial) = (owned.inode, Serial(0));
    let claim = |mode, follows| {
        vec![Claim {
            inode,
            serial,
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
        }]
    };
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
