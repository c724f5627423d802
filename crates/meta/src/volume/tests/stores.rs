//! Stores to mappings stay ahead of later writes, or their host is told that they have been overtaken.

use super::takeovers::open;
use super::*;
use crate::volume::LEASE_EXPIRES_AFTER;

const MOUNTS: [ClientId; 3] = [ClientId(MOUNT_BIT | 4), ClientId(MOUNT_BIT | 5), ClientId(MOUNT_BIT | 6)];

/// A file that the first mount has cached. Mounts do not poll, so they expire if enough time passes.
fn mapped() -> (Rig, InodeId) {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.peers.insert(MOUNTS[0], Peer::default());
    rig.join(MOUNTS[0], None, vec![]);
    rig.call(MOUNTS[0], acquire(inode, Want::Cache)).unwrap();
    (rig, inode)
}

fn with_stores(inode: InodeId) -> Vec<Claim> {
    vec![Claim { may_have_stores: true, ..open(inode, false) }]
}

fn truncate_under_pages(inode: InodeId, size: u64) -> Operation {
    let changes = AttributeChanges { size: Some(size), then_own: true, ..AttributeChanges::default() };
    Operation::SetAttributes { inode, changes }
}

#[test]
fn a_returning_mount_is_told_whether_another_client_may_have_written() {
    for want in [Want::Read, Want::Write] {
        let (mut rig, inode) = mapped();
        rig.pass(LEASE_EXPIRES_AFTER + TICK);
        rig.call(B, acquire(inode, want)).unwrap();
        rig.call(C, acquire(inode, Want::Cache)).unwrap();
        let overtaken = rig.rejoin(MOUNTS[0], with_stores(inode)).overtaken;
        assert_eq!(overtaken == [inode], want == Want::Write);
        let write = rig.send(B, acquire(inode, Want::Own));
        assert_eq!(rig.wait(write, 4 * TICK).is_some(), want == Want::Write);
    }
}

#[test]
fn readers_wait_for_the_stores_of_a_restarted_owner() {
    for claims_stores in [true, false] {
        let (mut rig, inode) = mapped();
        let owned = rig.info(MOUNTS[0], acquire(inode, Want::Map));
        let Operation::Commit(last) = commit(&owned, CHUNK, AfterCommit::Cache) else { unreachable!() };
        rig.call(
            MOUNTS[0],
            Operation::Commit(Commit { owes_stores: true, bound: Layout::default(), ..last }),
        )
        .unwrap();
        let claim = Claim { may_have_stores: claims_stores, ..open(inode, false) };
        assert_eq!(rig.take_over(MOUNTS[1], &MOUNTS[..1], vec![claim]).overtaken, []);
        let read = rig.send(B, acquire(inode, Want::Read));
        assert_eq!(rig.wait(read, 4 * TICK).is_none(), claims_stores);
    }
}

#[test]
fn a_mount_that_keeps_crashing_loses_its_stores_and_holds_up_no_writer() {
    let (mut rig, inode) = mapped();
    assert_eq!(rig.take_over(MOUNTS[1], &MOUNTS[..1], with_stores(inode)).overtaken, []);
    let write = rig.send(B, acquire(inode, Want::Own));
    assert!(rig.wait(write, 4 * TICK).is_none());
    assert_eq!(rig.take_over(MOUNTS[2], &MOUNTS[1..2], with_stores(inode)).overtaken, [inode]);
    assert!(rig.wait(write, 4 * TICK).is_some());
}

#[test]
fn a_new_leader_keeps_writers_from_the_stores_that_are_claimed_without_a_lease() {
    let (mut rig, inode) = mapped();
    rig.fail_over();
    assert_eq!(rig.rejoin(MOUNTS[0], with_stores(inode)).overtaken, []);
    [A, B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    let write = rig.send(B, acquire(inode, Want::Own));
    assert!(rig.wait(write, 4 * TICK).is_none());
}

#[test]
fn a_truncate_that_cannot_be_ordered_is_refused_and_keeps_others_out() {
    for is_rival_a_truncate in [false, true] {
        let (mut rig, inode) = mapped();
        for client in [A, B] {
            rig.call(client, acquire(inode, Want::Cache)).unwrap();
            rig.peer(client).behaviour = Behaviour::Manual;
        }
        let first = rig.send(A, truncate_under_pages(inode, 0));
        let rival = if is_rival_a_truncate {
            truncate_under_pages(inode, CHUNK)
        } else {
            acquire(inode, Want::WriteBack)
        };
        let second = rig.send(B, rival);
        let (client, refused) = if is_rival_a_truncate { (B, second) } else { (A, first) };
        assert_eq!(rig.wait(refused, 2 * TICK), Some(Err(Error::StoresInTheWay)));
        assert_eq!(rig.volume.leases.get(inode, client).unwrap().mode, LeaseMode::Cached);
        assert_eq!(rig.stat(inode).size, CHUNK);
    }
}

#[test]
fn an_owners_request_for_pages_does_not_wait_for_its_own_recall() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.call(A, acquire(inode, Want::WriteBack)).unwrap();
    rig.peer(A).behaviour = Behaviour::Manual;
    let rival = rig.send(B, acquire(inode, Want::Map));
    assert!(rig.wait(rival, 2 * TICK).is_none());
    for want in [Want::Cache, Want::Map] {
        let page_read = rig.send(A, acquire(inode, want));
        assert!(
            matches!(rig.wait(page_read, 2 * TICK), Some(Ok(Reply::InodeInfo(it))) if it.grant.is_none())
        );
    }
}

#[test]
fn a_failover_leaves_a_mount_its_turn_behind_another_hosts_write_back() {
    for has_had_a_lease in [true, false] {
        let (mut rig, inode) = mapped();
        let serial =
            if has_had_a_lease { rig.info(MOUNTS[0], acquire(inode, Want::Cache)).serial } else { Serial(0) };
        rig.volume.take_mode(inode, MOUNTS[0], false);
        rig.call(A, acquire(inode, Want::WriteBack)).unwrap();
        rig.fail_over();
        let overtaken = rig.rejoin(MOUNTS[0], vec![Claim { serial, ..with_stores(inode)[0] }]).overtaken;
        assert_eq!(overtaken.is_empty(), has_had_a_lease);
        let hold = rig.volume.hold_or_default(inode, MOUNTS[0]);
        assert_eq!(hold.mode == LeaseMode::Cached && hold.mode_recalled, has_had_a_lease);
    }
}
