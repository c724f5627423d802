//! Taking and deleting snapshots: the barrier, the refusals, and work that is done in steps.

mod limits;
mod model;
mod schedules;

use super::*;
use crate::volume::Work;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

pub fn create_snapshot(directory: InodeId, name: &str) -> Operation {
    Operation::CreateSnapshot { directory, name: name.into(), requester: Requester::ROOT }
}

pub fn delete_snapshot(directory: InodeId, name: &str) -> Operation {
    Operation::DeleteSnapshot { directory, name: name.into(), requester: Requester::ROOT }
}

pub fn remove(parent: InodeId, name: &str, directory: bool) -> Operation {
    Operation::Remove {
        parent,
        name: name.into(),
        directory,
        renew_parent: false,
        requester: Requester::ROOT,
    }
}

pub fn rename((parent, name): (InodeId, &str), (new_parent, new_name): (InodeId, &str)) -> Operation {
    let (name, new_name, mode) = (name.into(), new_name.into(), RenameMode::Replace);
    Operation::Rename { parent, name, new_parent, new_name, mode, requester: Requester::ROOT }
}

impl Rig {
    pub fn with_snapshots() -> Self {
        let mut rig = Self::new();
        rig.volume.raise_format_level(FormatLevel::NEWEST);
        rig.settle();
        rig
    }

    pub fn root_of(&mut self, directory: InodeId, name: &str) -> InodeId {
        let container = self.lookup(directory, ".snapshots").unwrap();
        self.lookup(container, name).unwrap()
    }

    fn fail_over_and_rejoin(&mut self) {
        self.fail_over();
        [A, B, C].into_iter().for_each(|client| drop(self.rejoin(client, vec![])));
    }

    /// In small pages.
    fn list(&mut self, directory: InodeId) -> Vec<Entry> {
        let mut entries = Vec::<Entry>::new();
        loop {
            let after = entries.last().map_or(0, |entry| entry.cookie);
            let Ok(Reply::Listing(page)) = self.call(B, Operation::List { directory, after, limit: 2 })
            else {
                panic!("{directory} cannot be listed")
            };
            assert!(page.entries.iter().all(|entry| entry.cookie <= page.newest_cookie));
            entries.extend_from_slice(&page.entries);
            if page.is_last_page {
                return entries;
            }
        }
    }

    fn own_new(&mut self, client: ClientId, parent: InodeId, name: &str) -> InodeInfo {
        self.info(client, create(parent, name, NewInode { wants_ownership: true, ..new_inode(Kind::File) }))
    }

    pub fn size_in(&mut self, root: InodeId, name: &str) -> u64 {
        let view = self.lookup(root, name).unwrap();
        self.stat(view).size
    }
}

#[test]
fn a_snapshot_waits_for_buffered_writes_and_holds_up_only_its_own_tree() {
    let mut rig = Rig::with_snapshots();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    let (idle, outside) = (rig.make(tree, "idle", Kind::File), rig.make(ROOT, "outside", Kind::File));
    let owned = rig.own_new(B, tree, "buffered");
    rig.peer(B).behaviour = Behaviour::Manual;
    let snapshot = rig.send(A, create_snapshot(tree, "s"));
    let append = Operation::OrderAppend { inode: idle, bytes: vec![1].into(), oldest_pending: None };
    let held_up = [
        acquire(idle, Want::Own),
        truncate(idle, 0),
        append,
        create(tree, "new", new_inode(Kind::File)),
        rename((ROOT, "outside"), (tree, "outside")),
    ]
    .map(|operation| rig.send(C, operation));
    assert_eq!(rig.info(C, acquire(outside, Want::Own)).frozen_below, 0);
    rig.info(C, acquire(idle, Want::Read));
    rig.make(ROOT, "elsewhere", Kind::File);
    rig.pass(Duration::from_secs(1));
    assert!(held_up.iter().chain([&snapshot]).all(|ticket| !rig.replies.contains_key(ticket)));

    rig.call(B, commit(&owned, 7, AfterCommit::Release)).unwrap();
    assert_eq!(rig.answer(snapshot), Some(Ok(Reply::Done)));
    assert!(info(rig.wait(held_up[0], 2 * TICK).unwrap()).frozen_below > mode(&owned).epoch().unwrap().0);
    let root = rig.root_of(tree, "s");
    assert_eq!((rig.size_in(root, "buffered"), rig.list(root).len()), (7, 2));
}

#[test]
fn a_barrier_lets_no_reader_overtake_a_change_that_has_recalled_the_files_leases() {
    let append = |inode| Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None };
    let changes: [fn(InodeId) -> Operation; 3] = [|it| acquire(it, Want::Own), |it| truncate(it, 5), append];
    for change in changes {
        let mut rig = Rig::with_snapshots();
        let (file, owned) = (rig.make(ROOT, "file", Kind::File), rig.make_owned(B, "buffered"));
        rig.info(B, acquire(file, Want::Read));
        rig.peer(B).behaviour = Behaviour::Manual;
        let (change, read) = (rig.send(A, change(file)), rig.send(C, acquire(file, Want::Read)));
        let recalls = rig.notices(B);
        let snapshot = rig.send(A, create_snapshot(ROOT, "s"));
        assert_eq!(rig.wait(read, 4 * TICK), None);
        recalls.into_iter().for_each(|recall| rig.answer_notice(B, recall));
        assert_eq!(rig.wait(read, 4 * TICK), None);

        rig.peer(C).behaviour = Behaviour::Manual;
        rig.call(B, commit(&owned, 7, AfterCommit::Release)).unwrap();
        assert_eq!(rig.answer(snapshot), Some(Ok(Reply::Done)));
        rig.wait(change, 2 * TICK).unwrap().unwrap();
    }
}

#[test]
fn a_snapshot_holds_appends_that_have_returned() {
    let mut rig = Rig::with_snapshots();
    let inode = rig.make(ROOT, "log", Kind::File);
    rig.call(B, Operation::OrderAppend { inode, bytes: vec![1; 5].into(), oldest_pending: None }).unwrap();
    let snapshot = rig.send(A, create_snapshot(ROOT, "s"));
    assert_eq!(rig.wait(snapshot, 4 * TICK), None);
    rig.finish(Ok(striped(0..1, rig.jobs[0].epoch.0)));
    assert_eq!(rig.wait(snapshot, 2 * TICK), Some(Ok(Reply::Done)));
    let root = rig.root_of(ROOT, "s");
    assert_eq!(rig.size_in(root, "log"), 5);
}

#[test]
fn a_lost_writer_is_fenced_first_and_a_stalled_fence_fails_the_snapshot_but_frees_the_tree() {
    let mut rig = Rig::with_snapshots();
    let owned = rig.make_owned(B, "file");
    rig.call(B, commit(&owned, CHUNK, AfterCommit::Keep)).unwrap();
    rig.peer(B).behaviour = Behaviour::Silent;
    let snapshot = rig.send(A, create_snapshot(ROOT, "s"));
    let held_up = rig.send(C, create(ROOT, "new", new_inode(Kind::File)));
    assert_eq!(rig.wait(snapshot, LEASE_EXPIRES_AFTER + 4 * TICK), None);
    assert!(matches!(rig.jobs[0].work, Work::Repair { .. }));
    assert_eq!(rig.wait(snapshot, Duration::from_secs(20)), Some(Err(Error::SnapshotTimedOut)));
    rig.answer(held_up).unwrap().unwrap();
    assert_eq!(rig.lookup(ROOT, ".snapshots"), Err(Error::NotFound));
    rig.finish(Ok(Layout::default()));
    rig.call(A, create_snapshot(ROOT, "s")).unwrap();
}

#[test]
fn a_stalled_snapshot_holds_up_only_the_snapshots_of_trees_that_overlap_its_own() {
    let mut rig = Rig::with_snapshots();
    let [stalled, other] = ["stalled", "other"].map(|name| rig.make(ROOT, name, Kind::Directory));
    let file = rig.make(stalled, "file", Kind::File);
    rig.info(B, acquire(file, Want::Own));
    rig.peer(B).behaviour = Behaviour::Manual;
    let [first, around] = [stalled, ROOT].map(|directory| rig.send(A, create_snapshot(directory, "s")));
    let beside = rig.send(C, create_snapshot(other, "s"));
    assert_eq!(rig.wait(beside, Duration::from_secs(1)), Some(Ok(Reply::Done)));
    let held_up = rig.send(C, create(stalled, "new", new_inode(Kind::File)));
    assert_eq!([first, around, held_up].map(|call| rig.answer(call)), [None, None, None]);
    rig.make(other, "new", Kind::File);

    for notice in rig.notices(B) {
        rig.answer_notice(B, notice);
    }
    assert_eq!(
        [first, around].map(|call| rig.wait(call, Duration::from_secs(1))),
        [const { Some(Ok(Reply::Done)) }; 2]
    );
}

#[test]
fn a_snapshot_trims_all_truncated_files_but_not_all_at_once() {
    let (mut rig, files) = (Rig::with_snapshots(), 600);
    for number in 0..files {
        let inode = rig.make_written(&format!("file-{number}"), 100);
        rig.call(A, truncate(inode, 50)).unwrap();
    }
    let (snapshot, mut trimmed) = (rig.send(B, create_snapshot(ROOT, "v1")), 0);
    while rig.wait(snapshot, TICK).map(Result::unwrap).is_none() {
        assert!(rig.jobs.len() < files / 2, "{} jobs at once", rig.jobs.len());
        if !rig.jobs.is_empty() {
            rig.finish(Ok(Layout::default()));
            trimmed += 1;
        }
    }
    assert_eq!(trimmed, files);
}

#[test]
fn a_barrier_ends_with_the_session_that_began_it() {
    let mut rig = Rig::with_snapshots();
    rig.make_owned(B, "file");
    rig.peer(B).behaviour = Behaviour::Manual;
    rig.send(A, create_snapshot(ROOT, "s"));
    let held_up = rig.send(C, create(ROOT, "new", new_inode(Kind::File)));
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.call(A, Operation::Leave).unwrap();
    rig.wait(held_up, 2 * TICK).unwrap().unwrap();
}

#[test]
fn nobody_learns_of_a_snapshot_before_it_is_durable() {
    let mut rig = Rig::with_snapshots();
    rig.call(A, create_snapshot(ROOT, "first")).unwrap();
    let container = rig.lookup(ROOT, ".snapshots").unwrap();
    rig.store_is_up = false;
    rig.send(A, create_snapshot(ROOT, "second"));
    rig.pass(4 * TICK);
    let lookup =
        rig.send(B, Operation::Lookup { parent: container, name: "second".into(), want: Want::Name });
    assert_eq!(rig.answer(lookup), None);
    rig.store_is_up = true;
    assert!(info(rig.answer(lookup).unwrap()).is_immutable);
}

#[test]
fn a_deletion_recalls_the_snapshots_name_even_across_a_failover() {
    let mut rig = Rig::with_snapshots();
    rig.call(A, create_snapshot(ROOT, "s")).unwrap();
    let inode = rig.root_of(ROOT, "s");
    let serial = rig.info(B, acquire(inode, Want::Name)).serial;
    rig.fail_over();
    let claim = Claim {
        inode,
        serial,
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
    assert_eq!(rig.rejoin(B, vec![claim]).lost, []);
    [A, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    rig.peer(B).behaviour = Behaviour::Manual;
    let deletion = rig.send(A, delete_snapshot(ROOT, "s"));
    assert_eq!(rig.wait(deletion, Duration::from_secs(2)), None);
    rig.notices(B).into_iter().for_each(|notice| rig.answer_notice(B, notice));
    assert_eq!(rig.wait(deletion, TICK), Some(Ok(Reply::Done)));
    rig.call(A, create_snapshot(ROOT, "s")).unwrap();
    assert_eq!(rig.call(B, acquire(inode, Want::Name)), Err(Error::Stale));
}

#[test]
fn ordinary_calls_change_neither_a_snapshot_nor_its_container() {
    let mut rig = Rig::with_snapshots();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    rig.make(tree, "file", Kind::File);
    let before = rig.stat(tree);
    rig.call(A, create_snapshot(tree, "s")).unwrap();
    assert_eq!((rig.stat(tree), rig.list(tree).len()), (before, 1));
    let (container, root) = (rig.lookup(tree, ".snapshots").unwrap(), rig.root_of(tree, "s"));
    let inode = rig.lookup(root, "file").unwrap();
    let changes = AttributeChanges { permissions: Some(0o777), ..Default::default() };
    for operation in [
        acquire(inode, Want::Write),
        truncate(inode, 0),
        Operation::SetAttributes { inode: container, changes },
        Operation::Append { inode, bytes: vec![1].into() },
        Operation::RemoveXattr { inode, name: "user.a".into() },
        Operation::Link { inode, parent: tree, name: "link".into() },
        create(root, "new", new_inode(Kind::File)),
        create(container, "new", new_inode(Kind::Directory)),
        remove(root, "file", false),
        remove(container, "s", true),
        remove(tree, ".snapshots", true),
        rename((tree, ".snapshots"), (tree, "other")),
        rename((tree, "file"), (root, "file")),
        create_snapshot(root, "s"),
        create_snapshot(container, "s"),
    ] {
        assert_eq!(rig.call(A, operation.clone()), Err(Error::Immutable), "{operation:?}");
    }
    let lock = Lock { flock: true, owner: 1, kind: LockKind::Read, first: 0, last: u64::MAX, pid: 1 };
    rig.call(A, Operation::Lock { inode, lock, wait: false, detect_deadlock: false }).unwrap();
    rig.call(A, remove(tree, "file", false)).unwrap();
    assert_eq!(rig.call(A, remove(ROOT, "tree", true)), Err(Error::HasSnapshots));
    rig.call(A, delete_snapshot(tree, "s")).unwrap();
    rig.call(A, remove(ROOT, "tree", true)).unwrap();
    rig.pass(Duration::from_secs(2));
    assert_eq!((rig.volume.tree.inodes.len(), rig.volume.tree.locks.len()), (1, 0));
}

#[test]
fn each_refusal_has_its_own_error() {
    let mut rig = Rig::new();
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    assert_eq!(rig.call(A, create_snapshot(tree, "s")), Err(Error::NotFinalised));
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let by = |uid| Operation::CreateSnapshot {
        directory: tree,
        name: "s".into(),
        requester: Requester::user(uid),
    };
    let stranger = Requester::user(6);
    let taken = rig.make(ROOT, "taken", Kind::Directory);
    let file = rig.make(taken, ".snapshots", Kind::File);
    rig.call(
        A,
        Operation::Graft { parent: taken, name: "graft".into(), volume: VolumeId(1), needs_lock: false },
    )
    .unwrap();
    rig.call(A, by(5)).unwrap();
    let bad_names = ["", "..", "a/b", "a\n", &"a".repeat(256)].map(|name| create_snapshot(tree, name));
    for (operation, error) in
        bad_names.map(|operation| (operation, Error::BadSnapshotName)).into_iter().chain([
            (by(6), Error::MayNotSnapshot),
            (
                Operation::DeleteSnapshot { directory: tree, name: "s".into(), requester: stranger },
                Error::MayNotSnapshot,
            ),
            (by(5), Error::SnapshotExists),
            (delete_snapshot(tree, "other"), Error::NoSnapshot),
            (create_snapshot(file, "s"), Error::NotDirectory),
            (create_snapshot(taken, "s"), Error::SnapshotsNameTaken),
            (create_snapshot(ROOT, "s"), Error::SnapshotCrossesVolumes),
        ])
    {
        assert_eq!(rig.call(A, operation), Err(error));
    }
    assert_eq!(rig.list(taken).len(), 2);
    (1..MAX_SNAPSHOTS_PER_DIRECTORY)
        .for_each(|number| _ = rig.call(A, create_snapshot(tree, &number.to_string())).unwrap());
    assert_eq!(rig.call(A, create_snapshot(tree, "more")), Err(Error::TooManySnapshots));
}

#[test]
fn a_client_that_knows_nothing_of_snapshots_is_refused_once_they_are_allowed() {
    let (mut rig, old) = (Rig::new(), ClientId(9));
    let (claims, appends, predecessors, newest_level) = Default::default();
    let join =
        Join { client: old, floor: None, claims, appends, is_last_page: true, predecessors, newest_level };
    let Ok(Reply::Joined(joined)) = rig.ask(Request::Join(join)) else { panic!() };
    rig.peers.insert(old, Peer { joined: joined.join_serial, ..Peer::default() });
    let inode = rig.make_written("file", 1);
    rig.info(old, acquire(inode, Want::Name));
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    assert_eq!(rig.call(old, acquire(inode, Want::Own)), Err(Error::Forbidden));
}

#[test]
fn a_large_tree_is_walked_and_deleted_in_steps_and_a_new_leader_finishes_the_deletion() {
    let (mut rig, files) = (Rig::with_snapshots(), 120);
    rig.volume.settings.snapshot_step_entries = files / 6;
    let tree = rig.make(ROOT, "tree", Kind::Directory);
    (0..files).for_each(|number| _ = rig.make(tree, &number.to_string(), Kind::File));
    for name in ["deleted", "kept"] {
        let snapshot = rig.send(A, create_snapshot(tree, name));
        assert_eq!(rig.wait(snapshot, TICK), None);
        rig.wait(snapshot, 8 * TICK).unwrap().unwrap();
        let removed = (usize::from(name == "kept")..files).step_by(2);
        removed.for_each(|number| _ = rig.call(A, remove(tree, &number.to_string(), false)).unwrap());
    }
    rig.call(A, delete_snapshot(tree, "deleted")).unwrap();
    rig.pass(TICK);
    assert!((files / 2 + 1..files).contains(&rig.volume.tree.snapshots.entries.len()));
    rig.fail_over_and_rejoin();
    rig.pass(Duration::from_secs(10));
    let (root, snapshots) = (rig.root_of(tree, "kept"), &rig.volume.tree.snapshots);
    assert_eq!((snapshots.table.len(), snapshots.entries.len()), (1, files / 2));
    assert_eq!(snapshots.versions.len(), files / 2 + 1);
    assert_eq!(rig.list(root).len(), files / 2);
}

#[test]
fn a_volume_that_is_full_of_records_refuses_to_add_versions_but_lets_files_and_snapshots_go() {
    let mut rig = Rig::with_snapshots();
    let held = rig.make(ROOT, "held", Kind::File);
    rig.call(A, create_snapshot(ROOT, "s")).unwrap();
    let newer = rig.make(ROOT, "newer", Kind::File);
    rig.volume.settings.store_bytes = 100;
    rig.pass(Duration::from_secs(2));
    let changes = AttributeChanges { permissions: Some(0), ..Default::default() };
    for refused in [Operation::SetAttributes { inode: held, changes }, create_snapshot(ROOT, "more")] {
        assert_eq!(rig.call(A, refused), Err(Error::VolumeFull));
    }
    for allowed in
        [Operation::SetAttributes { inode: newer, changes }, unlink("held"), delete_snapshot(ROOT, "s")]
    {
        rig.call(A, allowed).unwrap();
    }
}

#[test]
fn one_user_cannot_take_all_of_a_volumes_schedules() {
    let mut rig = Rig::with_snapshots();
    let mut names = 0..;
    let mut take_all_as = |uid| {
        let is_added = |name: &u32| {
            let requester = Requester { uid, has_cap_fowner: false, ..Requester::ROOT };
            let new = NewInode { uid, ..new_inode(Kind::Directory) };
            let directory = rig.info(A, create(ROOT, &name.to_string(), new)).inode;
            let schedule = Schedule { interval_seconds: 86_400, keep: 1 };
            rig.call(A, Operation::SetSchedule { directory, schedule, requester }).is_ok()
        };
        names.by_ref().take_while(is_added).count()
    };
    assert_eq!([7, 8, 0].map(&mut take_all_as), [480, 240, 304]);
}

#[test]
fn a_client_that_would_read_lost_bytes_as_zeros_is_refused_once_they_can_be_stored() {
    let mut rig = Rig::with_snapshots();
    let inode = rig.make_written("file", 1);
    rig.volume.session(B).newest_level = Some(FormatLevel(3));
    assert_eq!(rig.call(B, acquire(inode, Want::Read)), Err(Error::Forbidden));
}
