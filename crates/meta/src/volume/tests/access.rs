//! Guests that do not keep to the protocol. What they may ask is tested against real servers, in
//! `files/scopes.rs`.

use catena_wire::{Scope, Volumes};

use super::snapshots::{create_snapshot, delete_snapshot};
use super::*;
use crate::volume::LEASE_EXPIRES_AFTER;
use crate::volume::access::GUEST_TIMEOUT;

const READER: Scope = Scope { read: Volumes::All, write: Volumes::NONE };
const SECOND: Duration = Duration::from_secs(1);

impl Rig {
    fn post_as_guest(&mut self, request: Request) -> Option<Response> {
        self.tickets += 1;
        self.volume.request_within(&READER, credentials(1), Ticket(self.tickets), request, self.now);
        self.answer(Ticket(self.tickets))
    }

    /// Under the identity of the writer `A`.
    fn join_as_guest(&mut self, floor: Option<Serial>, last: bool) -> Response {
        self.post_as_guest(Request::Join(Join {
            client: A,
            floor,
            claims: vec![],
            appends: vec![],
            is_last_page: last,
            predecessors: Vec::new(),
            newest_level: FormatLevel::NEWEST,
        }))
        .unwrap()
    }

    fn call_as_guest(&mut self, joined: Serial, operation: Operation) -> Response {
        let call = Call {
            client: A,
            join_serial: joined,
            sequence: 1,
            oldest_in_flight: 0,
            releases: vec![],
            operation,
            withdraw: false,
        };
        self.post_as_guest(Request::Call(call)).unwrap()
    }

    /// How long a call waits while the guest does this every second.
    fn wait_beside(&mut self, ticket: Ticket, mut guest: impl FnMut(&mut Self)) -> Duration {
        let seconds = (1..60).find(|_| {
            guest(self);
            self.wait(ticket, SECOND).map(Result::unwrap).is_some()
        });
        SECOND * seconds.expect("the guest holds the writer up for ever")
    }
}

fn assert_is_one_lease_or_two(waited: Duration) {
    assert!(waited >= LEASE_EXPIRES_AFTER && waited <= 2 * LEASE_EXPIRES_AFTER + SECOND, "{waited:?}");
}

#[test]
fn a_guest_that_renews_its_session_and_ignores_recalls_expires() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    let Ok(Reply::Joined(Joined { join_serial: joined, .. })) = rig.join_as_guest(None, true) else {
        panic!()
    };
    assert_eq!(mode(&info(rig.call_as_guest(joined, acquire(inode, Want::Read)))), LeaseMode::Cached);
    let ticket = rig.send(B, acquire(inode, Want::Own));
    assert_is_one_lease_or_two(rig.wait_beside(ticket, |rig| {
        rig.post_as_guest(Request::Poll(Poll {
            client: A,
            join_serial: joined,
            received: Serial(u64::MAX),
            releases: Vec::new(),
        }));
        drop(rig.join_as_guest(Some(joined), true));
    }));
}

#[test]
fn so_does_one_that_never_finishes_reclaiming() {
    let mut rig = Rig::new();
    rig.make_written("file", 1);
    rig.join_as_guest(None, true).unwrap();
    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    let Err(Error::Rejoin { floor }) = rig.join_as_guest(None, false) else { panic!() };
    let ticket = rig.send(B, unlink("file"));
    assert_is_one_lease_or_two(rig.wait_beside(ticket, |rig| drop(rig.join_as_guest(Some(floor), false))));
}

#[test]
fn one_that_answers_is_renewed_for_ever() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    let Ok(Reply::Joined(Joined { join_serial: joined, .. })) = rig.join_as_guest(None, true) else {
        panic!()
    };
    rig.call_as_guest(joined, acquire(inode, Want::Read)).unwrap();
    let ticket = rig.send(B, acquire(inode, Want::Own));
    let serial = Serial(u64::MAX);
    let releases = vec![Release {
        inode,
        serial,
        names: false,
        mode: true,
        forget: false,
        abandon: false,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
    }];
    let call = Call {
        client: A,
        join_serial: joined,
        sequence: 2,
        oldest_in_flight: 0,
        releases,
        operation: Operation::Release,
        withdraw: false,
    };
    rig.post_as_guest(Request::Call(call));
    rig.answer(ticket).unwrap().unwrap();
    rig.pass(GUEST_TIMEOUT + SECOND);
    rig.join_as_guest(Some(joined), true).unwrap();
}

#[test]
fn a_guest_that_knows_a_writers_identity_cannot_use_its_session() {
    let mut rig = Rig::new();
    let (owned, joined) = (rig.make_owned(A, "file"), rig.peer(A).joined);
    assert_eq!(rig.call_as_guest(joined, Operation::Leave), Err(Error::SessionEnded));
    rig.call(A, commit(&owned, 1, AfterCommit::Release)).unwrap();
}

#[test]
fn a_guest_may_list_and_read_snapshots_but_not_create_or_delete_them() {
    let mut rig = Rig::with_snapshots();
    rig.call(B, create_snapshot(ROOT, "s")).unwrap();
    let Ok(Reply::Joined(Joined { join_serial: joined, .. })) = rig.join_as_guest(None, true) else {
        panic!()
    };
    let listed = rig.call_as_guest(joined, Operation::ListSnapshots { directory: ROOT });
    let Ok(Reply::Snapshots(snapshots)) = listed else { panic!("{listed:?}") };
    assert!(info(rig.call_as_guest(joined, acquire(snapshots[0].root, Want::Status))).is_immutable);
    for operation in [create_snapshot(ROOT, "other"), delete_snapshot(ROOT, "s")] {
        assert_eq!(rig.call_as_guest(joined, operation), Err(Error::ReadOnly));
    }
}

#[test]
fn a_new_session_gets_no_lease_by_claiming_it() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    let join = |floor, claims| Join {
        client: A,
        floor,
        claims,
        appends: vec![],
        is_last_page: true,
        predecessors: vec![ClientId(77)],
        newest_level: FormatLevel::NEWEST,
    };
    let Some(Err(Error::Rejoin { floor })) = rig.post_as_guest(Request::Join(join(None, vec![]))) else {
        panic!()
    };
    let claim = Claim {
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
        executes: false,
    };
    let joined = rig.post_as_guest(Request::Join(join(Some(floor), vec![claim])));
    rig.call(B, acquire(inode, Want::Own)).unwrap();
    assert!(matches!(joined, Some(Ok(Reply::Joined(joined))) if joined.lost == [inode]));
}

#[test]
fn a_guest_cannot_starve_a_rename_by_holding_each_of_its_files_in_turn() {
    let mut rig = Rig::new();
    let mut files = [rig.make_written("new", 1), rig.make_written("old", 1)];
    let Ok(Reply::Joined(Joined { join_serial, .. })) = rig.join_as_guest(None, true) else { panic!() };
    rig.call_as_guest(join_serial, acquire(files[0], Want::Name)).unwrap();
    let (name, new_name, requester) = ("new".into(), "old".into(), Requester::ROOT);
    let mode = RenameMode::Replace;
    let rename =
        rig.send(B, Operation::Rename { parent: ROOT, name, new_parent: ROOT, new_name, mode, requester });
    let waited = rig.wait_beside(rename, |rig| {
        rig.post_as_guest(Request::Poll(Poll {
            client: A,
            join_serial,
            received: Serial(u64::MAX),
            releases: Vec::new(),
        }));
        rig.pass(2 * SECOND);
        drop(rig.call_as_guest(join_serial, acquire(files[1], Want::Name)));
        let (inode, serial) = (files[0], Serial(u64::MAX));
        rig.post_as_guest(Request::Call(Call {
            client: A,
            join_serial,
            sequence: 2,
            oldest_in_flight: 0,
            releases: vec![Release {
                inode,
                serial,
                names: true,
                mode: true,
                forget: false,
                abandon: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
            }],
            operation: Operation::Release,
            withdraw: false,
        }));
        files.reverse();
    });
    assert!(waited <= 2 * SECOND, "{waited:?}");
}

#[test]
fn a_guest_cannot_fill_metas_memory_with_the_errors_of_calls_that_it_never_acknowledges() {
    let mut rig = Rig::new();
    let Ok(Reply::Joined(Joined { join_serial, .. })) = rig.join_as_guest(None, true) else { panic!() };
    for sequence in 1..=1000 {
        let (operation, withdraw) = (acquire(InodeId(9999), Want::Status), sequence % 2 == 0);
        let call = Call {
            client: A,
            join_serial,
            sequence,
            oldest_in_flight: 0,
            releases: vec![],
            operation,
            withdraw,
        };
        assert!(rig.post_as_guest(Request::Call(call)).unwrap().is_err());
    }
    assert!(rig.volume.sessions.iter().all(|(_, session)| session.failed.len() < 100));
}

#[test]
fn a_guest_cannot_hold_up_a_growing_write_by_succeeding_itself() {
    let mut rig = Rig::new();
    let inode = rig.make_owned(B, "file").inode;
    let Ok(Reply::Joined(Joined { join_serial, .. })) = rig.join_as_guest(None, true) else { panic!() };
    let (operation, releases) = (Operation::FollowSize { inode }, vec![]);
    let call = Call {
        client: A,
        join_serial,
        sequence: 1,
        oldest_in_flight: 0,
        releases,
        operation,
        withdraw: false,
    };
    rig.post_as_guest(Request::Call(call));
    let (announcement, mut guest) = (rig.send(B, Operation::AnnounceSize { inode, end: None }), A);
    let waited = rig.wait_beside(announcement, |rig| {
        let successor = ClientId(guest.0 + 1000);
        let answer = rig.post_as_guest(Request::Join(Join {
            client: successor,
            floor: None,
            claims: vec![],
            appends: vec![],
            is_last_page: false,
            predecessors: vec![guest],
            newest_level: FormatLevel::NEWEST,
        }));
        if answer != Some(Err(Error::Busy)) {
            guest = successor;
        }
    });
    assert_is_one_lease_or_two(waited);
}

#[test]
fn a_guest_cannot_stop_an_owner_from_buffering_by_claiming_to_append() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(B, "file");
    let (inode, epoch) = (owned.inode, mode(&owned).epoch().unwrap());
    let claim = Claim {
        inode,
        serial: Serial(0),
        names: false,
        mode: LeaseMode::None,
        locked: false,
        is_appender: true,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    };
    let join = |floor| {
        Request::Join(Join {
            client: A,
            floor,
            claims: vec![claim],
            appends: vec![],
            is_last_page: true,
            predecessors: vec![ClientId(77)],
            newest_level: FormatLevel::NEWEST,
        })
    };
    let Some(Err(Error::Rejoin { floor })) = rig.post_as_guest(join(None)) else { panic!() };
    rig.post_as_guest(join(Some(floor))).unwrap().unwrap();
    let resume = Operation::ResumeWriting {
        inode,
        epoch,
        unsynced: catena_wire::meta::Unsynced::Writes,
        is_overwrite: false,
    };
    assert_eq!(rig.call(B, resume), Ok(Reply::Done));
}

fn successor(client: ClientId, predecessor: ClientId) -> Join {
    Join {
        client,
        floor: None,
        claims: vec![],
        appends: vec![],
        is_last_page: false,
        predecessors: vec![predecessor],
        newest_level: FormatLevel::NEWEST,
    }
}

/// Returns the join serial of a guest that follows the file.
fn follow_as_guest(rig: &mut Rig, inode: InodeId) -> Serial {
    let Ok(Reply::Joined(Joined { join_serial, .. })) = rig.join_as_guest(None, true) else { panic!() };
    rig.call_as_guest(join_serial, Operation::FollowSize { inode }).unwrap();
    join_serial
}

#[test]
fn a_guest_cannot_hold_up_a_change_of_size_by_following_anew() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 1);
    let join_serial = follow_as_guest(&mut rig, inode);
    let announcement = rig.send(B, Operation::AnnounceSize { inode, end: None });
    let waited = rig.wait_beside(announcement, |rig| {
        let serial = Serial(u64::MAX);
        rig.post_as_guest(Request::Poll(Poll {
            client: A,
            join_serial,
            received: serial,
            releases: Vec::new(),
        }));
        let (names, mode, forget, abandon, follows) = (true, true, true, false, false);
        rig.post_as_guest(Request::Call(Call {
            client: A,
            join_serial,
            sequence: 2,
            oldest_in_flight: 0,
            releases: vec![Release {
                inode,
                serial,
                names,
                mode,
                forget,
                abandon,
                follows,
                writer_report: 0,
                long_write_report: 0,
            }],
            operation: Operation::FollowSize { inode },
            withdraw: false,
        }));
    });
    assert_eq!(waited, SECOND);
    rig.call_as_guest(join_serial, Operation::Leave).unwrap();
    assert!(rig.volume.followers.is_empty());
}

/// Returns a guest whose session has expired.
fn expired_guest(rig: &mut Rig) -> ClientId {
    rig.post_as_guest(Request::Join(successor(ClientId(50), ClientId(51))));
    rig.pass(LEASE_EXPIRES_AFTER + SECOND);
    assert_eq!(rig.volume.load().expired_sessions, 1);
    ClientId(50)
}

#[test]
fn a_guest_cannot_hold_up_a_growing_write_by_leaving_its_notice_to_an_expired_session() {
    let mut rig = Rig::new();
    let (inode, expired) = (rig.make_written("file", 1), expired_guest(&mut rig));
    follow_as_guest(&mut rig, inode);
    let announcement = rig.send(B, Operation::AnnounceSize { inode, end: Some(2) });
    rig.post_as_guest(Request::Join(successor(expired, A)));
    assert_is_one_lease_or_two(rig.wait_beside(announcement, |_| ()));
}

#[test]
fn a_guest_cannot_stop_a_volume_after_a_failover_by_leaving_its_claims_to_an_expired_session() {
    let mut rig = Rig::new();
    rig.make_written("file", 1);
    let expired = expired_guest(&mut rig);
    rig.join_as_guest(None, true).unwrap();
    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    rig.post_as_guest(Request::Join(successor(expired, A)));
    let ticket = rig.send(B, unlink("file"));
    assert_is_one_lease_or_two(rig.wait_beside(ticket, |_| ()));
}

#[test]
fn a_guest_cannot_fail_a_snapshot_by_caching_its_truncated_files_anew() {
    let mut rig = Rig::with_snapshots();
    let Ok(Reply::Joined(Joined { join_serial, .. })) = rig.join_as_guest(None, true) else { panic!() };
    let files = Vec::from_iter((0..20).map(|number| {
        let inode = rig.make_written(&format!("file-{number}"), 100);
        rig.call(A, truncate(inode, 50)).unwrap();
        rig.call_as_guest(join_serial, acquire(inode, Want::Read)).unwrap();
        inode
    }));
    let (snapshot, mut sequence) = (rig.send(B, create_snapshot(ROOT, "s")), 1);
    let waited = rig.wait_beside(snapshot, |rig| {
        let serial = Serial(u64::MAX);
        rig.post_as_guest(Request::Poll(Poll {
            client: A,
            join_serial,
            received: serial,
            releases: Vec::new(),
        }));
        rig.pass(2 * SECOND);
        for &inode in &files {
            let (names, mode, forget, abandon, follows) = (true, true, false, false, false);
            let release = Release {
                inode,
                serial,
                names,
                mode,
                forget,
                abandon,
                follows,
                writer_report: 0,
                long_write_report: 0,
            };
            // The call that waits has the release unblock the file.
            for (releases, operation) in [
                (vec![], acquire(inode, Want::Read)),
                (vec![release], Operation::Release),
                (vec![], acquire(inode, Want::Status)),
            ] {
                sequence += 1;
                let (client, oldest_in_flight, withdraw) = (A, 0, false);
                let call =
                    Call { client, join_serial, sequence, oldest_in_flight, releases, operation, withdraw };
                rig.post_as_guest(Request::Call(call));
            }
        }
        while !rig.jobs.is_empty() {
            rig.finish(Ok(Layout::default()));
        }
    });
    assert!(waited <= 3 * SECOND, "{waited:?}");
}

#[test]
fn a_slow_reader_of_many_truncated_files_delays_a_snapshot_only_once() {
    let mut rig = Rig::with_snapshots();
    for number in 0..2000 {
        let inode = rig.make_written(&format!("file-{number}"), 100);
        rig.call(A, truncate(inode, 50)).unwrap();
    }
    rig.peer(A).behaviour = Behaviour::Manual;
    let snapshot = rig.send(B, create_snapshot(ROOT, "s"));
    let waited = rig.wait_beside(snapshot, |rig| {
        rig.pass(3 * SECOND);
        rig.notices(A).into_iter().for_each(|notice| rig.answer_notice(A, notice));
        for _ in 0..20 {
            while !rig.jobs.is_empty() {
                rig.finish(Ok(Layout::default()));
            }
            rig.pass(TICK);
        }
    });
    assert_eq!(waited, SECOND);
}
