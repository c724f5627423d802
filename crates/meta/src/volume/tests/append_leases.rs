//! Small writes at the end of a shared file, and the leases under which their writer gathers them.

use bytes::Bytes;
use catena_types::sabotage::Bug;

use super::appends::{order, rejoin_with, write_all};
use super::takeovers::open;
use super::writing::shared_file;
use super::*;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

fn shared_log() -> (Rig, InodeId) {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let (inode, _) = shared_file(&mut rig);
    (rig, inode)
}

fn write(inode: InodeId, offset: Option<u64>, byte: u8) -> Operation {
    Operation::OrderWrite { inode, offset, bytes: vec![byte].into(), oldest_pending: None }
}

/// What A must keep, and the lease that it has got.
fn order_write(
    rig: &mut Rig,
    inode: InodeId,
    offset: Option<u64>,
    byte: u8,
) -> (PendingAppend, Option<Serial>) {
    let (Ordered { serial, .. }, lease) = match rig.call(A, write(inode, offset, byte)) {
        Ok(Reply::Ordered(ordered)) => (ordered, None),
        Ok(Reply::OrderedAndLeased { ordered, lease }) => (ordered, Some(lease)),
        other => panic!("{other:?}"),
    };
    let (sequence, bytes) = (rig.peer(A).sequence, vec![byte].into());
    (PendingAppend { inode, sequence, serial, bytes, direct_length: None, offset }, lease)
}

/// A has ordered the bytes 1 and 2, and gathered a 3 under its lease.
fn gather(rig: &mut Rig, inode: InodeId, start: Option<u64>) -> Vec<PendingAppend> {
    let offset = |index| start.map(|start| start + index);
    let [(first, None), (second, Some(serial))] =
        [0, 1].map(|it| order_write(rig, inode, offset(it), it as u8 + 1))
    else {
        panic!("only a writer that is quicker than the drives gets a lease")
    };
    rig.peer(A).sequence += 1;
    let (sequence, bytes) = (rig.peer(A).sequence, vec![3].into());
    vec![
        first,
        second,
        PendingAppend { inode, sequence, serial, bytes, direct_length: None, offset: offset(2) },
    ]
}

fn give_back(leased: &PendingAppend) -> Operation {
    Operation::ReturnAppendLease { inode: leased.inode, lease: leased.serial, bytes: leased.bytes.clone() }
}

fn fails_with(bug: Bug, test: fn()) {
    let planted = move || {
        bug.plant();
        test();
    };
    assert!(std::thread::spawn(planted).join().is_err(), "{bug:?} went unnoticed");
}

#[test]
fn every_call_that_needs_the_end_waits_for_the_leased_record() {
    let calls: [fn(InodeId) -> Operation; 6] = [
        |inode| acquire(inode, Want::Status),
        |inode| Operation::Locate { inode, bytes: CHUNK..CHUNK + 9 },
        |inode| Operation::Sync { inode, known_loss: Serial(0), is_appender: false },
        |inode| Operation::SetWriter { inode, is_writer: true, report: 1, appends: Some(true) },
        |inode| write(inode, None, 4),
        |inode| truncate(inode, 0),
    ];
    for call in calls {
        let (mut rig, inode) = shared_log();
        let kept = gather(&mut rig, inode, None);
        let ticket = rig.send(B, call(inode));
        assert_eq!((write_all(&mut rig), rig.answer(ticket)), (vec![1, 2], None));
        assert!(rig.notices(A).iter().any(|notice| matches!(notice, Notice::RecallAppends { .. })));
        for _ in 0..2 {
            rig.call(A, give_back(&kept[2])).unwrap();
        }
        assert!(matches!(write_all(&mut rig)[..], [3] | [3, 4]));
        rig.answer(ticket).unwrap().unwrap();
    }
}

#[test]
fn a_reader_does_not_wait_for_a_lease_that_was_granted_after_it_arrived() {
    let (mut rig, inode) = shared_log();
    let kept = gather(&mut rig, inode, None);
    let look = rig.send(C, acquire(inode, Want::Status));
    rig.call(A, give_back(&kept[2])).unwrap();
    assert!(order_write(&mut rig, inode, None, 4).1.is_some());
    write_all(&mut rig);
    assert_eq!(info(rig.answer(look).unwrap()).attributes.size, CHUNK + 4);
}

#[test]
fn no_lease_is_granted_beside_another_writer() {
    let (mut rig, inode) = shared_log();
    rig.call(B, Operation::SetWriter { inode, is_writer: true, report: 1, appends: Some(false) }).unwrap();
    assert!((0..3).all(|byte| order_write(&mut rig, inode, None, byte).1.is_none()));
}

#[test]
fn no_append_returns_with_one_copy_until_every_host_has_rejoined() {
    let ways: [fn(&mut Rig, InodeId) -> bool; 3] = [
        |rig, inode| (0..2).any(|byte| order_write(rig, inode, None, byte).1.is_some()),
        |rig, inode| {
            let (length, oldest_pending) = (CHUNK, None);
            let large = Operation::OrderDirectAppend { inode, length, oldest_pending, caller_waits: false };
            matches!(rig.call(A, large).unwrap(), Reply::OrderedDirect { may_return: true, .. })
        },
        |rig, inode| {
            rig.volume.record_on_leaders_machine(A);
            let ticket = rig.send(A, write(inode, None, 1));
            rig.wait(ticket, 2 * TICK).is_some_and(|response| response.is_ok())
        },
    ];
    let with_one_copy = |others: &[ClientId]| {
        ways.map(|append| {
            let (mut rig, inode) = shared_log();
            let writers = [A, B].map(|client| (client, rig.info(client, acquire(inode, Want::Write))));
            rig.fail_over();
            for (client, info) in writers {
                rig.rejoin(
                    client,
                    vec![Claim { serial: info.serial, mode: mode(&info), ..open(inode, false) }],
                );
            }
            others.iter().for_each(|&client| _ = rig.rejoin(client, vec![]));
            append(&mut rig, inode)
        })
    };
    assert_eq!([with_one_copy(&[]), with_one_copy(&[C])], [[false; 3], [true; 3]]);
}

#[test]
fn the_join_of_another_writer_recalls_the_lease() {
    let (mut rig, inode) = shared_log();
    rig.peer(C).behaviour = Behaviour::Silent;
    rig.pass(2 * LEASE_EXPIRES_AFTER);
    [A, B, A, B].into_iter().for_each(|client| _ = rig.info(client, acquire(inode, Want::Write)));
    gather(&mut rig, inode, None);
    rig.rejoin(C, vec![Claim { writer_report: 1, ..open(inode, false) }]);
    assert!(rig.notices(A).iter().any(|notice| matches!(notice, Notice::RecallAppends { .. })));
}

#[test]
fn a_join_brings_the_leased_record_to_a_new_leader_or_after_a_silence() {
    for (start, has_new_leader) in [(None, true), (Some(CHUNK), true), (None, false)] {
        let (mut rig, inode) = shared_log();
        let kept = gather(&mut rig, inode, start);
        if has_new_leader {
            rig.fail_over();
            [B, C].into_iter().for_each(|client| rejoin_with(&mut rig, client, vec![]));
        } else {
            rig.peer(A).behaviour = Behaviour::Silent;
            rig.pass(2 * LEASE_EXPIRES_AFTER);
        }
        rejoin_with(&mut rig, A, kept);
        assert_eq!(write_all(&mut rig), [1, 2, 3]);
        assert_eq!(rig.volume.sync_state(inode).dropped, None);
    }
}

#[test]
fn a_silent_holder_that_is_overtaken_loses_its_record_for_good_and_that_is_reported() {
    for start in [None, Some(CHUNK)] {
        let (mut rig, inode) = shared_log();
        let kept = gather(&mut rig, inode, start);
        rig.peer(A).behaviour = Behaviour::Silent;
        let look = rig.send(C, acquire(inode, Want::Status));
        rig.pass(LEASE_EXPIRES_AFTER + TICK);
        write_all(&mut rig);
        assert_eq!(info(rig.answer(look).unwrap()).attributes.size, CHUNK + 2);
        let state = rig.volume.sync_state(inode);
        assert_eq!((state.dropped.is_some(), state.is_incomplete()), (true, start.is_some()));
        rig.fail_over();
        [B, C].into_iter().for_each(|client| rejoin_with(&mut rig, client, vec![]));
        let oldest_pending = kept[0].serial;
        rejoin_with(&mut rig, A, kept);
        assert_eq!(write_all(&mut rig), Bytes::new());
        assert_eq!(rig.call(A, Operation::AwaitAppends { inode, oldest_pending }), Err(Error::Revoked));
    }
}

#[test]
fn a_write_is_ordered_only_at_an_end_that_no_new_leader_can_move() {
    let (mut rig, inode) = shared_log();
    order(&mut rig, B, inode, 1);
    for offset in CHUNK - 1..=CHUNK + 2 {
        assert_eq!(rig.call(A, write(inode, Some(offset), 2)), Err(Error::NotAtEnd));
    }
    write_all(&mut rig);
    order_write(&mut rig, inode, Some(CHUNK + 1), 2);
    order(&mut rig, B, inode, 3);
    rig.store_is_up = false;
    write_all(&mut rig);
    let ticket = rig.send(A, write(inode, Some(CHUNK + 3), 4));
    assert_eq!(rig.answer(ticket), None);
    rig.store_is_up = true;
    assert!(matches!(rig.answer(ticket), Some(Ok(Reply::Ordered(_)))));
}

#[test]
fn a_new_leader_drops_a_write_that_would_move_up_and_does_not_take_the_file_for_a_log() {
    for returns in [true, false] {
        let (mut rig, inode) = shared_log();
        let kept = gather(&mut rig, inode, Some(CHUNK));
        rig.fail_over();
        [B, C].into_iter().for_each(|client| rejoin_with(&mut rig, client, vec![]));
        if returns {
            rejoin_with(&mut rig, A, kept[1..].to_vec());
        }
        rig.send(C, acquire(inode, Want::Status));
        rig.pass(LEASE_EXPIRES_AFTER + TICK);
        assert_eq!(write_all(&mut rig), Bytes::new());
        assert!(rig.volume.sync_state(inode).is_incomplete());
    }
}

#[test]
fn these_tests_catch_the_planted_bugs() {
    fails_with(Bug::SizeIgnoresAppendLease, every_call_that_needs_the_end_waits_for_the_leased_record);
    fails_with(
        Bug::LostAppendLeaseUnreported,
        a_silent_holder_that_is_overtaken_loses_its_record_for_good_and_that_is_reported,
    );
    fails_with(Bug::WriteOrderedBehindAppend, a_write_is_ordered_only_at_an_end_that_no_new_leader_can_move);
}
