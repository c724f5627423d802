//! Logs whose changes decode, and make no sense together.

use catena_wire::meta::{Lock, LockKind};

use super::snapshots::{create_snapshot, delete_snapshot, remove, rename};
use super::*;
use crate::tree::{Change, Detail, HeldLock, Record, WriteEpoch};
use crate::volume::garbage::ORPHAN_GRACE;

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

#[test]
fn a_directory_entry_that_leads_to_nothing_gives_an_error_and_spares_its_neighbours() {
    let mut rig = Rig::new();
    let [_, inode] = ["neighbour", "file"].map(|name| rig.make(ROOT, name, Kind::File));
    fail_over_after(&mut rig, vec![Change::Inode { inode, record: None }]);
    assert_eq!(rig.lookup(ROOT, "file"), Err(Error::Stale));
    assert_eq!(rig.call(A, unlink("file")), Err(Error::Damaged));
    assert!(rig.call(A, look_ahead(ROOT, "neighbour")).is_ok());
}

fn look_ahead(parent: InodeId, name: &str) -> Operation {
    Operation::LookupWithPrefetch {
        parent,
        name: name.into(),
        expected_cookie: 0,
        ahead: 9,
        scan_cursor: Some(0),
    }
}

/// `/top/middle/bottom/file`, with a snapshot of `top`.
fn nested_directories() -> Rig {
    let mut rig = Rig::with_snapshots();
    rig.make_written("file", 10);
    let top = rig.make(ROOT, "top", Kind::Directory);
    let bottom =
        ["middle", "bottom"].iter().fold(top, |parent, name| rig.make(parent, name, Kind::Directory));
    rig.call(A, rename((ROOT, "file"), (bottom, "file"))).unwrap();
    rig.call(A, create_snapshot(top, "old")).unwrap();
    rig
}

/// Changes, each of which damages one inode or one entry.
fn flaws(rig: &Rig) -> Vec<Change> {
    let (tree, mut flaws) = (&rig.volume.tree, Vec::new());
    for (inode, stored) in tree.inodes.iter() {
        let record = || stored.record.clone();
        let within = |parent| Some(Box::new(Detail::Position { parent, name: "name".into() }));
        let records = [
            Record { links: 0, ..record() },
            Record { links: 1, ..record() },
            Record { kind: Kind::File, ..record() },
            Record { kind: Kind::Directory, ..record() },
            Record { detail: None, ..record() },
            Record { detail: within(inode), ..record() },
            Record { detail: within(NOTHING), ..record() },
        ];
        flaws.extend(
            records.map(Some).into_iter().chain([None]).map(|record| Change::Inode { inode, record }),
        );
    }
    flaws.extend(tree.entries.keys().map(|&(directory, cookie)| Change::Entry {
        directory,
        cookie,
        link: None,
    }));
    flaws
}

#[test]
fn no_flaw_in_one_inode_or_entry_stops_the_leader() {
    let intact = nested_directories();
    let mut calls = vec![];
    for (&(parent, _), link) in &intact.volume.tree.entries {
        let (name, inode) = (str::from_utf8(&link.name).unwrap(), link.inode);
        calls.extend([
            look_ahead(parent, name),
            acquire(inode, Want::Own),
            create(inode, "new", new_inode(Kind::Directory)),
            create_snapshot(inode, "new"),
            delete_snapshot(inode, "old"),
            rename((parent, name), (ROOT, "moved")),
            rename((ROOT, "top"), (inode, "moved")),
            remove(parent, name, link.kind == Kind::Directory),
        ]);
    }
    for (flaw, call) in flaws(&intact).iter().flat_map(|flaw| calls.iter().map(move |call| (flaw, call))) {
        let mut rig = nested_directories();
        fail_over_after(&mut rig, vec![flaw.clone()]);
        rig.pass(2 * ORPHAN_GRACE);
        rig.ask(Request::FilesOnChains { chains: vec![ChainId(0)], after: None }).unwrap();
        let ticket = rig.send(A, call.clone());
        assert!(rig.wait(ticket, ORPHAN_GRACE).is_some(), "{call:?} waits after {flaw:?}");
        rig.pass(2 * ORPHAN_GRACE);
    }
}
