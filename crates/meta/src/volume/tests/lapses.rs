//! What becomes of a silent writer's files.

use super::followers::claim;
use super::syncs::{expire, has_dropped_writes, rename, rig_that_stores_sync_states};
use super::*;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

/// A owns `job/draft` with nothing unsynced, and has no other lease for which a rename would wait.
fn synced_draft() -> (Rig, InodeId, Claim) {
    let mut rig = rig_that_stores_sync_states();
    let job = rig.info(B, create(ROOT, "job", new_inode(Kind::Directory))).inode;
    let info = rig.info(A, create(job, "draft", NewInode { wants_ownership: true, ..new_inode(Kind::File) }));
    rig.call(A, commit(&info, 10, AfterCommit::Keep)).unwrap();
    let changes = AttributeChanges { permissions: Some(0o600), ..Default::default() };
    let ticket = rig.send(B, Operation::SetAttributes { inode: info.inode, changes });
    rig.wait(ticket, 10 * TICK).unwrap().unwrap();
    (rig, job, claim(info.inode, mode(&info), false))
}

fn moves(job: InodeId) -> [Operation; 3] {
    let (name, requester) = ("draft".into(), Requester::ROOT);
    let remove = Operation::Remove { parent: job, name, directory: false, renew_parent: false, requester };
    [rename(job, "draft", job, "final"), rename(ROOT, "job", ROOT, "old"), remove]
}

#[test]
fn a_move_waits_for_a_silent_writer_and_stops_it_only_if_it_expires() {
    for (number, returns, fails_over) in
        (0..3).flat_map(|it| [(it, true, false), (it, false, false), (it, false, true)])
    {
        let (mut rig, job, claim) = synced_draft();
        rig.peer(A).behaviour = Behaviour::Silent;
        rig.pass(Duration::from_secs(3));
        let ticket = rig.send(B, moves(job)[number].clone());
        assert!(rig.wait(ticket, Duration::from_secs(1)).is_none(), "move {number} does not wait");
        if returns {
            rig.peer(A).behaviour = Behaviour::Cooperative;
        }
        rig.wait(ticket, if returns { 10 * TICK } else { LEASE_EXPIRES_AFTER }).unwrap().unwrap();
        if returns {
            assert!(number == 2 || rig.volume.leases.owner(claim.inode) == Some(A));
            continue;
        } else if fails_over {
            rig.fail_over();
        }
        let joined = rig.rejoin(A, vec![claim]);
        assert_eq!((joined.lost, joined.lapses), (vec![claim.inode], vec![]), "move {number}");
    }
}

#[test]
fn a_directorys_rename_syncs_the_log_of_a_writer_that_is_heard_while_it_waits() {
    let (mut rig, job, _) = synced_draft();
    let log = rig.info(C, create(job, "log", NewInode { wants_ownership: true, ..new_inode(Kind::File) }));
    let (inode, epoch, unsynced) = (log.inode, mode(&log).epoch().unwrap(), Unsynced::Appends);
    rig.call(C, Operation::ResumeWriting { inode, epoch, unsynced, is_overwrite: false }).unwrap();
    let draft = rig.lookup(job, "draft").unwrap();
    let epoch = rig.volume.tree.write_epochs[&draft].epoch;
    rig.call(
        A,
        Operation::ResumeWriting { inode: draft, epoch, unsynced: Unsynced::Writes, is_overwrite: false },
    )
    .unwrap();
    [A, C].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Silent);
    rig.pass(Duration::from_secs(3));
    let ticket = rig.send(B, rename(ROOT, "job", ROOT, "done"));
    for client in [C, A] {
        assert!(rig.wait(ticket, 10 * TICK).is_none());
        rig.peer(client).behaviour = Behaviour::Cooperative;
    }
    rig.wait(ticket, 10 * TICK).unwrap().unwrap();
    assert_eq!(rig.volume.leases.owner(inode), None, "the log has been neither synced nor reported");
}

#[test]
fn a_directorys_rename_fails_once_for_each_writer_whose_appends_are_lost() {
    for (is_read_before, is_read_after) in [(false, false), (false, true), (true, false)] {
        let mut rig = rig_that_stores_sync_states();
        let job = rig.info(B, create(ROOT, "job", new_inode(Kind::Directory))).inode;
        let inode = rig.info(B, create(job, "log", new_inode(Kind::File))).inode;
        for writer in [A, C] {
            own_and_buffer(&mut rig, writer, inode, 10, Unsynced::Appends);
            expire(&mut rig, writer);
            assert!(!is_read_before || has_dropped_writes(&mut rig, inode));
            let ticket = rig.send(B, rename(ROOT, "job", ROOT, "done"));
            assert_eq!(finish(&mut rig, ticket).err(), Some(Error::DroppedWrites), "{writer}");
            assert!(!is_read_after || has_dropped_writes(&mut rig, inode));
        }
        let ticket = rig.send(B, rename(ROOT, "job", ROOT, "done"));
        finish(&mut rig, ticket).unwrap();
    }
}

/// The client makes the log `size` bytes long, buffers more, and dies.
fn lose_tail(rig: &mut Rig, client: ClientId, inode: InodeId, size: u64, unsynced: Unsynced) {
    own_and_buffer(rig, client, inode, size, unsynced);
    expire(rig, client);
    assert!(has_dropped_writes(rig, inode));
}

fn own_and_buffer(rig: &mut Rig, client: ClientId, inode: InodeId, size: u64, unsynced: Unsynced) {
    let ticket = rig.send(client, acquire(inode, Want::Own));
    let info = info(finish(rig, ticket));
    rig.call(client, commit(&info, size, AfterCommit::Keep)).unwrap();
    let epoch = mode(&info).epoch().unwrap();
    rig.call(client, Operation::ResumeWriting { inode, epoch, unsynced, is_overwrite: false }).unwrap();
}

/// Lets the file's repairs succeed.
fn finish(rig: &mut Rig, ticket: Ticket) -> Response {
    for _ in 0..20 {
        while !rig.jobs.is_empty() {
            rig.finish(Ok(Layout::default()));
        }
        rig.pass(TICK);
    }
    rig.answer(ticket).expect("the call ends")
}

#[test]
fn a_truncate_ends_a_loss_only_if_it_cuts_off_every_lost_byte() {
    use Unsynced::{Appends, Writes};
    let cases = [
        (Appends, None, 10, false),
        (Appends, None, 5, false),
        (Appends, None, 11, true),
        (Writes, None, 10, true),
        (Appends, Some(Appends), 10, false),
        (Appends, Some(Appends), 20, true),
        (Appends, Some(Writes), 10, true),
        (Writes, Some(Appends), 10, true),
    ];
    for case @ (first, second, size, remains) in cases {
        let mut rig = rig_that_stores_sync_states();
        let inode = rig.make_written("log", 10);
        lose_tail(&mut rig, A, inode, 10, first);
        second.into_iter().for_each(|second| lose_tail(&mut rig, C, inode, 20, second));
        rig.fail_over();
        rig.rejoin(B, vec![]);
        expire(&mut rig, C);
        let ticket = rig.send(B, truncate(inode, size));
        finish(&mut rig, ticket).unwrap();
        assert_eq!(has_dropped_writes(&mut rig, inode), remains, "{case:?}");
        assert_eq!(
            rig.volume.renewed(inode),
            Serial::default(),
            "{case:?} voids losses that are reported late"
        );
    }
}
