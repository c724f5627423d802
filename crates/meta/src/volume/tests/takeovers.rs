//! A restarted mount takes over the session of its dead process. No test here waits for a lease to expire,
//! unless it says so.

use catena_wire::{Scope, Volumes};

use super::*;
use crate::volume::{LEASE_EXPIRES_AFTER, Work};

const SUCCESSOR: ClientId = ClientId(4);
const SECOND_SUCCESSOR: ClientId = ClientId(5);
const READER: Scope = Scope { read: Volumes::All, write: Volumes::NONE };
const LOCK: Lock = Lock { flock: true, owner: 1, kind: LockKind::Write, first: 0, last: u64::MAX, pid: 1 };
/// Long enough for an unlinked file that nobody holds to be removed.
const A_WHILE: Duration = Duration::from_secs(2);

fn first_join(client: ClientId, predecessors: &[ClientId]) -> Request {
    let (claims, appends, predecessors) = (Vec::new(), Vec::new(), predecessors.to_vec());
    Request::Join(Join {
        client,
        floor: None,
        claims,
        appends,
        is_last_page: true,
        predecessors,
        newest_level: FormatLevel::NEWEST,
    })
}

pub(super) fn open(inode: InodeId, locked: bool) -> Claim {
    Claim {
        inode,
        serial: Serial(0),
        names: false,
        mode: LeaseMode::None,
        locked,
        is_appender: false,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    }
}

fn lock(inode: InodeId) -> Operation {
    Operation::Lock { inode, lock: LOCK, wait: false, detect_deadlock: false }
}

impl Rig {
    /// Returns the floor at which the successor must send its claims.
    fn begin_takeover(&mut self, client: ClientId, predecessors: &[ClientId]) -> Serial {
        self.peer(A).behaviour = Behaviour::Silent;
        self.peers.insert(client, Peer::default());
        match self.ask(first_join(client, predecessors)) {
            Err(Error::Rejoin { floor }) => floor,
            other => panic!("the successor was not asked for its claims: {other:?}"),
        }
    }

    pub(super) fn take_over(
        &mut self,
        client: ClientId,
        predecessors: &[ClientId],
        claims: Vec<Claim>,
    ) -> Joined {
        let floor = self.begin_takeover(client, predecessors);
        self.join(client, Some(floor), claims)
    }

    /// Files that `A` has open and that `B` has unlinked.
    fn make_orphans<const COUNT: usize>(&mut self, names: [&str; COUNT]) -> [InodeId; COUNT] {
        let inodes = names.map(|name| self.make_written(name, 1));
        for (inode, name) in inodes.into_iter().zip(names) {
            let serial = Serial(u64::MAX);
            self.release(
                A,
                Release {
                    inode,
                    serial,
                    names: true,
                    mode: true,
                    forget: false,
                    abandon: false,
                    follows: false,
                    writer_report: 0,
                    long_write_report: 0,
                },
            );
            self.peer(A).behaviour = Behaviour::Manual;
            self.call(B, unlink(name)).unwrap();
        }
        inodes
    }

    fn fail_over_without_a(&mut self) {
        self.fail_over();
        [B, C].into_iter().for_each(|client| drop(self.rejoin(client, vec![])));
    }

    fn ask_as_guest(&mut self, request: Request) -> Response {
        self.tickets += 1;
        self.volume.request_within(&READER, credentials(1), Ticket(self.tickets), request, self.now);
        self.answer(Ticket(self.tickets)).unwrap()
    }
}

#[test]
fn locks_and_open_files_survive_a_crash_or_a_failover_at_each_step_of_a_takeover() {
    for failover_at in 0..4 {
        let mut rig = Rig::new();
        let [kept, closed] = rig.make_orphans(["kept", "closed"]);
        let locked = rig.make_written("locked", 1);
        rig.call(A, lock(locked)).unwrap();
        let step = |rig: &mut Rig, step| {
            if step == failover_at {
                rig.fail_over_without_a();
            }
            rig.pass(A_WHILE);
            assert_eq!(rig.call(B, lock(locked)), Err(Error::WouldBlock));
        };
        step(&mut rig, 0);
        rig.begin_takeover(SUCCESSOR, &[A]);
        step(&mut rig, 1);
        rig.begin_takeover(SECOND_SUCCESSOR, &[A, SUCCESSOR]);
        step(&mut rig, 2);
        let joined =
            rig.take_over(SECOND_SUCCESSOR, &[A, SUCCESSOR], vec![open(kept, false), open(locked, true)]);
        assert_eq!(joined.lost, []);
        rig.pass(A_WHILE);

        assert_eq!([kept, closed].map(|inode| rig.volume.tree.inode(inode).is_ok()), [true, false]);
        assert_eq!(rig.call(A, unlink("locked")), Err(Error::SessionEnded));
        let unlock = Operation::Lock {
            inode: locked,
            lock: Lock { kind: LockKind::Unlock, ..LOCK },
            wait: false,
            detect_deadlock: false,
        };
        rig.call(SECOND_SUCCESSOR, unlock).unwrap();
        rig.call(B, lock(locked)).unwrap();
    }
}

#[test]
fn a_takeover_that_was_not_durable_is_made_again_by_the_next_leader() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    rig.call(A, lock(inode)).unwrap();
    (rig.peer(A).behaviour, rig.store_is_up) = (Behaviour::Silent, false);
    let ticket = rig.post(first_join(SUCCESSOR, &[A]));
    assert_eq!(rig.answer(ticket), None);
    rig.fail_over_without_a();
    assert_eq!(rig.take_over(SUCCESSOR, &[A], vec![open(inode, true)]).lost, []);
    // An unlink must wait for every session that may have a lease from the last leader.
    rig.call(B, unlink("file")).unwrap();
}

#[test]
fn a_file_that_the_predecessor_was_writing_is_fenced_before_anyone_writes_again() {
    for is_shared in [false, true] {
        let mut rig = Rig::new();
        let inode = rig.make_written("file", CHUNK);
        let writers: &[_] = if is_shared { &[A, B, A, B] } else { &[A] };
        let modes =
            Vec::from_iter(writers.iter().map(|&it| mode(&rig.info(it, acquire(inode, Want::Write)))));
        let last = *modes.last().unwrap();
        assert_eq!(matches!(last, LeaseMode::SharedWrite(_)), is_shared);
        rig.take_over(SUCCESSOR, &[A], vec![open(inode, false)]);

        let ticket = rig.send(SUCCESSOR, acquire(inode, Want::Write));
        assert_eq!(rig.wait(ticket, 4 * TICK), None);
        let Job { epoch, work: Work::Repair { fence, .. }, .. } = &rig.jobs[0] else { panic!("no repair") };
        assert!(Some(*epoch) > last.epoch() && *fence == [ChainId(0)]);
        rig.finish(Ok(Layout::default()));
        assert!(mode(&info(rig.answer(ticket).unwrap())).epoch() > last.epoch());
    }
}

#[test]
fn a_call_that_was_waiting_when_its_sender_died_never_takes_effect() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    rig.call(B, lock(inode)).unwrap();
    let ticket = rig.send(A, Operation::Lock { inode, lock: LOCK, wait: true, detect_deadlock: false });
    rig.take_over(SUCCESSOR, &[A], vec![]);
    assert_eq!(rig.answer(ticket), Some(Err(Error::SessionEnded)));
    rig.call(
        B,
        Operation::Lock {
            inode,
            lock: Lock { kind: LockKind::Unlock, ..LOCK },
            wait: false,
            detect_deadlock: false,
        },
    )
    .unwrap();
    rig.call(C, lock(inode)).unwrap();
}

#[test]
fn the_successor_of_an_expired_session_learns_which_locks_were_taken() {
    let mut rig = Rig::new();
    let [taken, kept] = ["taken", "kept"].map(|name| rig.make_written(name, 1));
    [taken, kept].into_iter().for_each(|inode| drop(rig.call(A, lock(inode)).unwrap()));
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    rig.call(B, lock(taken)).unwrap();
    let joined = rig.take_over(SUCCESSOR, &[A], vec![open(taken, true), open(kept, true)]);
    assert_eq!((joined.lost, joined.unlocked), (vec![taken], vec![taken]));
    assert_eq!(rig.call(B, lock(kept)), Err(Error::WouldBlock));
}

#[test]
fn a_guest_takes_over_no_writer_and_cannot_prolong_a_failover() {
    let mut rig = Rig::new();
    assert!(matches!(rig.ask_as_guest(first_join(SUCCESSOR, &[A, B])), Err(Error::Rejoin { .. })));
    rig.make_written("file", 1);

    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    let (ticket, mut guest) = (rig.send(B, unlink("file")), SUCCESSOR);
    let seconds = (1..60).find(|_| {
        let next = ClientId(guest.0 + 1);
        if matches!(rig.ask_as_guest(first_join(next, &[guest])), Err(Error::Rejoin { .. })) {
            guest = next;
        }
        rig.wait(ticket, Duration::from_secs(1)).is_some()
    });
    assert!(guest != SUCCESSOR && seconds.is_some_and(|seconds| seconds <= 22), "{seconds:?}");
}

#[test]
fn the_successor_of_an_ended_session_has_no_locks_but_holds_its_open_files() {
    let mut rig = Rig::new();
    let [file, locked] = ["file", "locked"].map(|name| rig.make_written(name, 1));
    rig.call(A, lock(locked)).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.call(A, Operation::Leave).unwrap();
    let joined = rig.take_over(SUCCESSOR, &[A], vec![open(file, false), open(locked, true)]);
    assert_eq!(joined.unlocked, [locked]);
    rig.call(B, unlink("file")).unwrap();
    rig.pass(A_WHILE);
    assert!(rig.volume.tree.inode(file).is_ok());
}

/// After a rollback the successor is of a release that cannot read a `SizeChanged`.
#[test]
fn a_successor_is_told_only_of_the_sizes_that_it_claims_to_follow() {
    let mut rig = Rig::new();
    let files = ["followed", "open", "closed"].map(|name| rig.make_written(name, 1));
    for inode in files {
        rig.info(A, Operation::FollowSize { inode });
    }
    let floor = rig.begin_takeover(SUCCESSOR, &[A]);
    let announcements = files.map(|inode| rig.send(B, Operation::AnnounceSize { inode, end: None }));
    let claims = vec![Claim { follows: true, ..open(files[0], false) }, open(files[1], false)];
    rig.join(SUCCESSOR, Some(floor), claims);
    rig.peer(SUCCESSOR).behaviour = Behaviour::Manual;
    rig.poll(SUCCESSOR);
    rig.pass(2 * TICK);
    rig.poll(SUCCESSOR);
    let notices = rig.notices(SUCCESSOR);
    assert!(matches!(notices[..], [Notice::SizeChanged { inode, .. }] if inode == files[0]), "{notices:?}");
    assert_eq!(announcements.map(|ticket| rig.answer(ticket).is_some()), [false, true, true]);
}

#[test]
fn successors_that_die_before_they_answer_hold_up_an_announcement_for_no_longer_than_a_dead_host() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    rig.info(A, Operation::FollowSize { inode });
    let announcement = rig.send(B, Operation::AnnounceSize { inode, end: None });
    let mut predecessor = A;
    // Together they live for two leases.
    for successor in (SUCCESSOR.0..).take(20).map(ClientId) {
        rig.take_over(successor, &[predecessor], vec![Claim { follows: true, ..open(inode, false) }]);
        if rig.wait(announcement, LEASE_EXPIRES_AFTER / 10).is_some() {
            return;
        }
        predecessor = successor;
    }
    panic!("the announcement still waits");
}

#[test]
fn a_mount_that_is_heard_only_between_failures_does_not_hold_up_a_truncate_for_ever() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 10);
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    let truncating = rig.send(B, truncate(inode, 0));
    let mut predecessor = A;
    for successor in (10..16).map(ClientId) {
        rig.pass(LEASE_EXPIRES_AFTER - A_WHILE);
        rig.begin_takeover(successor, &[predecessor]);
        rig.peer(successor).behaviour = Behaviour::Silent;
        predecessor = successor;
    }
    assert!(rig.answer(truncating).is_some(), "the truncate is still waiting");
}
