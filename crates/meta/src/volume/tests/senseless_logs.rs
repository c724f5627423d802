//! Logs whose changes decode, and make no sense together.

use catena_wire::meta::{Lock, LockKind};

use super::*;
use crate::tree::{Change, HeldLock, WriteEpoch};

const NOTHING: InodeId = InodeId(9999);

/// Stores `changes`, and elects a new leader.
fn fail_over_after(rig: &mut Rig, changes: Vec<Change>) {
    changes.into_iter().for_each(|change| rig.volume.change(change));
    rig.volume.seal().iter().for_each(|batch| rig.store.apply(batch));
    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    rig.pass(2 * TICK);
}

#[test]
fn a_new_leader_drops_the_writers_and_locks_that_refer_to_nothing_and_fences_their_files() {
    let mut rig = Rig::new();
    let [inode, other] = ["file", "other"].map(|name| rig.make_written(name, 10));
    let (stranger, write_epoch) = (ClientId(77), Some(WriteEpoch { sequenced: true, ..Default::default() }));
    let lock = Lock { flock: true, owner: 1, kind: LockKind::Write, first: 0, last: u64::MAX, pid: 1 };
    let changes = vec![
        Change::Writer { inode, client: B, present: true },
        Change::WriteEpoch { inode: other, write_epoch },
        Change::Writer { inode: other, client: stranger, present: true },
        Change::Reservation { inode: other, start: 20, reservation: Some((30, stranger)) },
        Change::RangeLease { inode, start: 2, lease: Some((3, C)) },
        Change::WriteEpoch { inode: NOTHING, write_epoch },
        Change::Writer { inode: NOTHING, client: A, present: true },
        Change::Appending { inode: NOTHING, from: Some(Serial(1)) },
        Change::Locks { inode, locks: vec![HeldLock { client: stranger, lock }] },
    ];
    fail_over_after(&mut rig, changes);
    for inode in [inode, other] {
        let owned = rig.send(C, acquire(inode, Want::Own));
        assert_eq!(rig.wait(owned, 2 * TICK), None);
        rig.finish(Ok(Layout::default()));
        assert_eq!(info(rig.answer(owned).unwrap()).attributes.size, 10);
    }
    assert!(
        rig.store.load().tree().removal_of_senseless_rows().is_empty() && rig.volume.tree.locks.is_empty()
    );
}

// Known issue: senseless-log-stops-each-meta-leader
#[test]
#[should_panic(expected = "the inode exists")]
fn a_directory_entry_that_leads_to_nothing_does_not_stop_the_leader() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    fail_over_after(&mut rig, vec![Change::Inode { inode, record: None }]);
    let _ = rig.lookup(ROOT, "file");
    let _ = rig.call(A, unlink("file"));
}
