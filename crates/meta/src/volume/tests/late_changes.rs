//! A change whose caller is gone comes before every later call, or never takes effect.

use super::appends::rejoin_with;
use super::writing::{append, repair, shared_file};
use super::*;
use crate::volume::sessions::{LEASE_EXPIRES_AFTER, MAX_LOCK_DELAY, RECONNECTION_TIME};

fn lock(inode: InodeId) -> Operation {
    let lock = Lock { flock: true, owner: 1, kind: LockKind::Write, first: 0, last: u64::MAX, pid: 1 };
    Operation::Lock { inode, lock, wait: false, detect_deadlock: false }
}

impl Rig {
    /// Withdraws the client's latest call.
    fn withdraw(&mut self, client: ClientId, operation: Operation) -> Option<Response> {
        let Peer { joined: join_serial, sequence, .. } = *self.peer(client);
        let (oldest_in_flight, releases) = Default::default();
        let call =
            Call { client, join_serial, sequence, oldest_in_flight, releases, operation, withdraw: true };
        let ticket = self.post(Request::Call(call));
        self.wait(ticket, TICK)
    }
}

#[test]
fn a_lost_holders_lock_passes_on_only_once_nobody_can_write_before_the_fence() {
    for fails_over in [false, true] {
        let mut rig = Rig::new();
        let (inode, epoch) = shared_file(&mut rig);
        rig.call(A, lock(inode)).unwrap();
        rig.peer(A).behaviour = Behaviour::Silent;
        if fails_over {
            rig.fail_over();
            let mode = LeaseMode::SharedWrite(epoch);
            rig.rejoin(
                B,
                vec![Claim {
                    inode,
                    serial: Serial(0),
                    names: false,
                    mode,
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
            rig.rejoin(C, vec![]);
        }
        rig.peer(B).behaviour = Behaviour::Manual;
        rig.pass(LEASE_EXPIRES_AFTER + TICK);
        let asking = rig.send(C, lock(inode));
        assert_eq!(rig.wait(asking, 2 * TICK), None, "B can still write without asking");
        rig.notices(B).into_iter().for_each(|notice| rig.answer_notice(B, notice));
        assert_eq!(rig.answer(asking), Some(Ok(Reply::Done)));
        let write = rig.send(C, acquire(inode, Want::Write));
        assert_eq!((repair(&mut rig).0, rig.answer(write)), (vec![ChainId(0)], None));
    }
}

/// A and B share the first file. A has a lock on the second, and has just expired. B has been silent for `silence`.
fn expire_a_lock_holder(rig: &mut Rig, silence: Duration) -> (InodeId, InodeId) {
    let locked = rig.make_written("lock", 10);
    let (shared, _) = shared_file(rig);
    rig.call(A, lock(locked)).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.pass(LEASE_EXPIRES_AFTER - silence);
    rig.peer(B).behaviour = Behaviour::Silent;
    rig.pass(silence + TICK);
    assert!(rig.volume.tree.is_expired(A));
    (shared, locked)
}

#[test]
fn a_lost_holders_lock_waits_until_nobody_can_write_its_other_shared_files_before_the_fence() {
    let mut rig = Rig::new();
    let (shared, locked) = expire_a_lock_holder(&mut rig, Duration::from_secs(4));
    assert_eq!(rig.call(C, lock(locked)), Err(Error::WouldBlock), "B may return at any time");
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.pass(RECONNECTION_TIME / 2);
    assert_eq!(rig.call(C, lock(locked)), Err(Error::WouldBlock), "A has time to return");
    assert!(rig.volume.tree.writers.contains(&(shared, A)));
    rig.pass(RECONNECTION_TIME);
    assert!(!rig.volume.tree.writers.contains(&(shared, A)));
    assert_eq!(rig.call(C, lock(locked)), Err(Error::WouldBlock), "B can still write without asking");
    rig.notices(B).into_iter().for_each(|notice| rig.answer_notice(B, notice));
    assert_eq!(rig.call(C, lock(locked)), Ok(Reply::Done));
}

#[test]
fn a_lost_holders_lock_waits_only_so_long_for_a_writer_that_keeps_its_lease() {
    let mut rig = Rig::new();
    let (_, locked) = expire_a_lock_holder(&mut rig, Duration::ZERO);
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.pass(MAX_LOCK_DELAY / 2);
    assert_eq!(rig.call(C, lock(locked)), Err(Error::WouldBlock));
    rig.pass(MAX_LOCK_DELAY / 2);
    assert_eq!(rig.call(C, lock(locked)), Ok(Reply::Done));
}

#[test]
fn shared_writers_that_have_all_expired_keep_their_leases_when_a_lock_passes_on() {
    let mut rig = Rig::new();
    let (shared, locked) = expire_a_lock_holder(&mut rig, LEASE_EXPIRES_AFTER - Duration::from_secs(1));
    rig.pass(Duration::from_secs(2));
    assert_eq!(rig.call(C, lock(locked)), Ok(Reply::Done));
    rig.pass(MAX_LOCK_DELAY);
    assert_eq!(Vec::from_iter(rig.volume.tree.writers_of(shared)), [A, B]);
}

#[test]
fn an_expired_writer_is_fenced_at_once_if_others_write_without_asking() {
    let mut rig = Rig::new();
    let (inode, epoch) = shared_file(&mut rig);
    rig.peer(A).behaviour = Behaviour::Silent;
    for _ in 0..=LEASE_EXPIRES_AFTER.as_secs() {
        [B, C].into_iter().for_each(|client| _ = rig.send(client, acquire(inode, Want::Write)));
        rig.pass(Duration::from_secs(1));
    }
    let mode = LeaseMode::SharedWrite(epoch);
    let claim = Claim {
        inode,
        serial: Serial(0),
        names: false,
        mode,
        locked: false,
        is_appender: false,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    };
    assert_eq!(rig.rejoin(A, vec![claim]).lost, [inode]);
}

#[test]
fn a_withdrawn_call_never_takes_effect_unless_it_has_already() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.info(B, acquire(inode, Want::Read));
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.send(A, truncate(inode, 0));
    assert_eq!(rig.withdraw(A, truncate(inode, 0)), Some(Err(Error::Withdrawn)));
    rig.notices(B).into_iter().for_each(|notice| rig.answer_notice(B, notice));
    let sequence = rig.peer(A).sequence;
    let delayed = rig.post_call(A, sequence, vec![], truncate(inode, 0));
    assert_eq!(rig.wait(delayed, TICK), Some(Err(Error::Withdrawn)));
    assert_eq!(rig.stat(inode).size, 10);

    rig.call(A, truncate(inode, 5)).unwrap();
    assert_eq!(info(rig.withdraw(A, truncate(inode, 5)).unwrap()).attributes.size, 5);
}

#[test]
fn a_withdrawn_large_append_holds_nobody_up_and_does_not_return_with_a_new_leader() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", CHUNK);
    let order =
        Operation::OrderDirectAppend { inode, length: CHUNK, oldest_pending: None, caller_waits: false };
    let Ok(Reply::OrderedDirect { ordered, .. }) = rig.call(A, order.clone()) else { panic!("not ordered") };
    let (sequence, serial) = (rig.peer(A).sequence, ordered.serial);
    assert_eq!(rig.withdraw(A, order), Some(Err(Error::Withdrawn)));
    assert_eq!(rig.stat(inode).size, CHUNK);

    rig.fail_over();
    let kept =
        PendingAppend { inode, sequence, serial, bytes: Default::default(), direct_length: Some(CHUNK) };
    rejoin_with(&mut rig, A, vec![kept]);
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    assert_eq!(rig.stat(inode).size, CHUNK);
}

#[test]
fn the_size_waits_for_an_append_whose_caller_is_gone() {
    let departures: [fn(&mut Rig, InodeId); 3] = [
        |rig, inode| assert_eq!(rig.withdraw(A, append(inode, 4)), Some(Err(Error::Unfinished))),
        |rig, _| {
            rig.peer(A).behaviour = Behaviour::Silent;
            rig.call(A, Operation::Leave).unwrap();
        },
        |rig, _| {
            rig.peer(A).behaviour = Behaviour::Silent;
            rig.pass(LEASE_EXPIRES_AFTER + TICK);
        },
    ];
    for depart in departures {
        let mut rig = Rig::new();
        let inode = rig.make_written("log", 10);
        rig.send(A, append(inode, 4));
        rig.pass(2 * TICK);
        depart(&mut rig, inode);
        let stat = rig.send(B, acquire(inode, Want::Status));
        assert_eq!(rig.wait(stat, 2 * TICK), None);
        rig.finish(Ok(Layout::default()));
        assert_eq!(info(rig.answer(stat).unwrap()).attributes.size, 14);
    }
}

#[test]
fn the_retry_of_a_create_whose_file_has_gone_does_not_invite_another() {
    let mut rig = Rig::new();
    rig.make(ROOT, "job", Kind::File);
    let sequence = rig.peer(A).sequence;
    rig.call(B, unlink("job")).unwrap();
    rig.pass(Duration::from_secs(3));
    let retry = rig.post_call(A, sequence, vec![], create(ROOT, "job", new_inode(Kind::File)));
    assert_eq!(rig.answer(retry).unwrap(), Err(Error::Revoked));
}

#[test]
fn the_retry_of_a_truncate_whose_file_has_gone_does_not_invite_another() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "job", Kind::File);
    let changes = AttributeChanges { size: Some(0), ..Default::default() };
    rig.call(A, Operation::SetAttributes { inode, changes }).unwrap();
    let sequence = rig.peer(A).sequence;
    rig.call(B, unlink("job")).unwrap();
    rig.pass(Duration::from_secs(3));
    let retry = rig.post_call(A, sequence, vec![], Operation::SetAttributes { inode, changes });
    assert_eq!(rig.answer(retry).unwrap(), Err(Error::Revoked));
}
