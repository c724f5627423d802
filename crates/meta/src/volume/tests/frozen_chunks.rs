//! Meta's own writes and deletions, in files that snapshots hold.

use catena_types::{ChunkId, FormatLevel, Place};
use catena_wire::meta::RenameMode;

use super::namespace::rename as rename_as;
use super::snapshots::rename;
use super::*;
use crate::tree::Change;
use crate::volume::Work;
use crate::volume::garbage::ORPHAN_GRACE;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

/// A file of one chunk and ten bytes, its view in the snapshot "one", and its last chunk, which is on chain 1.
fn frozen_file(rig: &mut Rig) -> (InodeId, InodeId, ChunkId) {
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make_written("file", CHUNK + 10);
    let (directory, name, requester) = (ROOT, "one".into(), Requester::ROOT);
    rig.call(A, Operation::CreateSnapshot { directory, name, requester }).unwrap();
    let view =
        [".snapshots", "one", "file"].iter().fold(ROOT, |parent, name| rig.lookup(parent, name).unwrap());
    (inode, view, rig.volume.tree.inodes[&inode].layout.place(1).unwrap().chunk(inode, 1))
}

fn delete_snapshot(rig: &mut Rig) {
    let (directory, name, requester) = (ROOT, "one".into(), Requester::ROOT);
    rig.call(A, Operation::DeleteSnapshot { directory, name, requester }).unwrap();
    rig.pass(2 * TICK);
}

fn remove(rig: &mut Rig, name: &str) {
    rig.call(A, unlink(name)).unwrap();
    rig.pass(2 * ORPHAN_GRACE);
}

/// Checks that the only job copies `length` bytes of `frozen`, and returns the place of a copy.
fn copy_job(rig: &mut Rig, frozen: ChunkId, length: u32) -> Place {
    rig.pass(2 * TICK);
    let [Job { epoch, work, .. }] = &rig.jobs[..] else { panic!("{:?}", rig.jobs) };
    assert!(
        matches!(*work, Work::Copy { chunk, length: kept, .. } if (chunk, kept) == (frozen, length)),
        "{work:?}"
    );
    Place { generation: epoch.0, chain: ChainId(7) }
}

#[test]
fn a_truncated_frozen_chunk_is_copied_while_readers_wait_and_a_new_leader_copies_it_again() {
    let mut rig = Rig::new();
    let (inode, _, frozen) = frozen_file(&mut rig);
    rig.call(A, truncate(inode, CHUNK + 4)).unwrap();
    rig.send(A, acquire(inode, Want::Own));
    let abandoned = copy_job(&mut rig, frozen, 4);
    assert!(!rig.volume.is_garbage(abandoned.chain, abandoned.chunk(inode, 1)), "it may yet be bound");

    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    let append = rig.send(A, Operation::Append { inode, bytes: vec![1].into() });
    let copy = copy_job(&mut rig, frozen, 4);
    assert!(rig.volume.is_garbage(abandoned.chain, abandoned.chunk(inode, 1)));
    let read = rig.send(B, acquire(inode, Want::Read));
    assert_eq!(rig.wait(read, 4 * TICK), None);
    rig.finish(Ok([Run::single(1, copy)].into_iter().collect()));
    assert!(matches!(&rig.jobs[0].work, Work::Write { bound, .. } if bound.place(1) == Some(copy)));
    rig.finish(Ok(Layout::default()));
    assert_eq!(rig.answer(append), Some(Ok(Reply::Appended { offset: CHUNK + 4, is_announced: true })));
    assert_eq!(info(rig.answer(read).unwrap()).grant.unwrap().1.place(1), Some(copy));
    assert!(rig.garbage().is_empty() && !rig.volume.is_garbage(ChainId(1), frozen));

    delete_snapshot(&mut rig);
    assert_eq!((rig.garbage(), rig.volume.usage().retained_bytes), (vec![1], 0));
}

#[test]
fn after_a_lost_owner_a_frozen_last_chunk_is_fenced_and_not_trimmed() {
    let mut rig = Rig::new();
    let (inode, _, frozen) = frozen_file(&mut rig);
    assert!(rig.info(A, acquire(inode, Want::Own)).frozen_below > frozen.generation);
    rig.peer(A).behaviour = Behaviour::Silent;
    let read = rig.send(B, acquire(inode, Want::Read));
    assert_eq!(rig.wait(read, LEASE_EXPIRES_AFTER + 2 * TICK), None);
    assert!(matches!(&rig.jobs[0].work, Work::Repair { fence, trim: None } if fence.len() == 2));
    rig.finish(Ok(Layout::default()));
    assert_eq!(mode(&info(rig.answer(read).unwrap())), LeaseMode::Cached);
    rig.send(B, acquire(inode, Want::Own));
    copy_job(&mut rig, frozen, 10);
}

#[test]
fn chunks_and_fences_last_until_the_file_its_snapshot_and_its_restored_copy_are_all_gone() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut rig = Rig::new();
        let (inode, view, frozen) = frozen_file(&mut rig);
        let (parent, name) = (ROOT, "copy".into());
        let copy = rig.info(A, Operation::RestoreFile { view, parent, name, inode: new_inode(Kind::File) });
        assert_eq!(
            (copy.attributes.size, copy.origins.inode(copy.inode, frozen.generation)),
            (CHUNK + 10, inode)
        );
        let mut remain = [true; 3];
        for user in order {
            let chunks = [frozen, ChunkId::fence_of(inode)];
            assert!(
                rig.garbage().is_empty() && !chunks.iter().any(|&it| rig.volume.is_garbage(ChainId(1), it))
            );
            match user {
                0 => remove(&mut rig, "file"),
                1 => remove(&mut rig, "copy"),
                _ => delete_snapshot(&mut rig),
            }
            remain[user] = false;
            rig.fail_over();
            [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
            let retained_bytes = if remain == [false, false, true] { CHUNK + 10 } else { 0 };
            assert_eq!(rig.volume.usage().retained_bytes, retained_bytes, "{order:?}");
        }
        let page = rig.volume.garbage(Default::default(), usize::MAX);
        assert!(page.chunks.len() == 2 && page.chunks[1].2 == frozen, "{order:?}");
        assert!(rig.volume.is_garbage(ChainId(1), ChunkId::fence_of(inode)));
        assert_eq!((rig.volume.usage().bytes, &rig.volume.tree.frozen), (0, &Default::default()));
    }
}

#[test]
fn a_backup_counts_once_however_often_its_completion_is_sent() {
    let mut rig = Rig::new();
    frozen_file(&mut rig);
    for backup in 1..=2 {
        for is_complete in [false, false, true, true] {
            rig.ask(Request::KeepForBackup { is_complete, is_for_last_page: false }).unwrap();
        }
        rig.fail_over();
        rig.ask(Request::KeepForBackup { is_complete: true, is_for_last_page: false }).unwrap();
        assert_eq!(rig.volume.tree.backups.completed, backup);
    }
}

#[test]
fn a_replaced_chunk_is_kept_for_the_last_two_backups_and_only_while_the_file_has_its_copy() {
    for is_removed in [false, true] {
        let mut rig = Rig::new();
        let (inode, _, frozen) = frozen_file(&mut rig);
        let back_up = |rig: &mut Rig| {
            for is_complete in [false, true] {
                rig.ask(Request::KeepForBackup { is_complete, is_for_last_page: false }).unwrap();
            }
        };
        back_up(&mut rig);
        let owned = rig.info(A, acquire(inode, Want::Own));
        rig.call(A, commit(&owned, CHUNK + 20, AfterCommit::Release)).unwrap();
        delete_snapshot(&mut rig);
        for number in 0..2 {
            // Enough changes for the log to be rewritten.
            (0..50).for_each(|name| _ = rig.make(ROOT, &format!("{number}-{name}"), Kind::File));
            assert_eq!(rig.store.load().tree(), &rig.volume.tree);
            back_up(&mut rig);
            assert!(rig.garbage().is_empty() && !rig.volume.is_garbage(ChainId(1), frozen));
        }
        if is_removed {
            remove(&mut rig, "file")
        } else {
            back_up(&mut rig)
        }
        assert!(rig.volume.is_garbage(ChainId(1), frozen));
    }
}

/// Sparing these runs one at a time would move 10^11 of them, within one tick.
#[test]
fn a_fragmented_file_that_a_backup_names_is_replaced_in_linear_time() {
    const RUNS: u64 = 400_000;
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make_written("file", 10);
    let place = rig.volume.tree.inodes[&inode].layout.place(0).unwrap();
    let bound = (1..RUNS).map(|number| catena_types::Run::single(2 * number, place)).collect();
    rig.volume.change(Change::Layout { inode, unbound: 0..0, bound });
    for is_complete in [false, true] {
        rig.ask(Request::KeepForBackup { is_complete, is_for_last_page: false }).unwrap();
    }
    rig.make_written("draft", 10);
    rig.call(A, rename((ROOT, "draft"), (ROOT, "file"))).unwrap();
    let chunks = rig.volume.tree.inodes[&inode].layout.clone();
    // Processor time, which a busy machine does not stretch.
    let used = || {
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        Duration::from_nanos(counts.split(' ').next().unwrap().parse().unwrap())
    };
    let before = used();
    rig.volume.add_garbage(inode, chunks);
    let spent = used() - before;
    assert!(rig.garbage().is_empty(), "the backup's chunks are deleted");
    assert!(spent < Duration::from_secs(4), "a leader that is stuck for {spent:?} loses its term");
}

#[test]
fn a_file_that_a_rename_replaced_is_kept_for_the_last_two_backups_and_only_while_its_name_exists() {
    for is_removed in [false, true] {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(FormatLevel::NEWEST);
        let back_up = |rig: &mut Rig| {
            for is_complete in [false, true] {
                rig.ask(Request::KeepForBackup { is_complete, is_for_last_page: false }).unwrap();
            }
        };
        let save = |rig: &mut Rig| {
            let inode = rig.make_written("draft", 10);
            rig.call(A, rename((ROOT, "draft"), (ROOT, "file"))).unwrap();
            rig.volume.tree.inodes[&inode].layout.place(0).unwrap().chunk(inode, 0)
        };
        let backed_up = save(&mut rig);
        back_up(&mut rig);
        let [later, _] = [(); 2].map(|()| save(&mut rig));
        rig.volume.change(Change::Inode { inode: backed_up.inode, record: None });
        for number in 0..2 {
            // Enough changes for the log to be rewritten.
            (0..50).for_each(|name| _ = rig.make(ROOT, &format!("{number}-{name}"), Kind::File));
            assert_eq!(rig.store.load().tree(), &rig.volume.tree);
            back_up(&mut rig);
            assert!(
                rig.volume.tree.is_kept_for_backups(backed_up) && !rig.volume.tree.is_kept_for_backups(later)
            );
        }
        if is_removed {
            remove(&mut rig, "file")
        } else {
            back_up(&mut rig)
        }
        assert!(!rig.volume.tree.is_kept_for_backups(backed_up));
    }
}

#[test]
fn a_file_that_a_rename_replaced_is_kept_until_its_renamed_successor_is_removed() {
    for how in [RenameMode::Replace, RenameMode::Exchange] {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(FormatLevel::NEWEST);
        let inode = rig.make_written("latest", 10);
        let chunk = rig.volume.tree.inodes[&inode].layout.place(0).unwrap().chunk(inode, 0);
        rig.ask(Request::KeepForBackup { is_complete: false, is_for_last_page: false }).unwrap();
        ["draft", "other"].into_iter().for_each(|name| _ = rig.make_written(name, 10));
        rig.call(A, rename((ROOT, "draft"), (ROOT, "latest"))).unwrap();
        rig.volume.change(Change::Inode { inode, record: None });
        if how == RenameMode::Exchange {
            rig.call(A, rename_as((ROOT, "other"), (ROOT, "latest"), how)).unwrap();
            remove(&mut rig, "latest");
        } else {
            rig.call(A, rename((ROOT, "latest"), (ROOT, "other"))).unwrap();
        }
        assert!(rig.volume.tree.is_kept_for_backups(chunk));
        assert_eq!(rig.store.load().tree(), &rig.volume.tree);
        remove(&mut rig, "other");
        assert!(!rig.volume.tree.is_kept_for_backups(chunk));
        // A rotation moves each save aside, puts the next in its place, and deletes the old one.
        for number in 0..100 {
            rig.make_written("latest", 10);
            assert!(rig.volume.tree.is_kept_for_backups(chunk));
            rig.call(A, rename((ROOT, "latest"), (ROOT, &number.to_string()))).unwrap();
            remove(&mut rig, &number.to_string());
        }
        assert!(rig.volume.tree.displaced.len() < 100);
    }
}

#[test]
fn a_chunk_that_a_write_replaced_stays_kept_when_a_rename_replaces_its_file() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make_written("file", 10);
    let chunk = rig.volume.tree.inodes[&inode].layout.place(0).unwrap().chunk(inode, 0);
    rig.ask(Request::KeepForBackup { is_complete: false, is_for_last_page: false }).unwrap();
    let owned = rig.info(A, acquire(inode, Want::Own));
    rig.call(A, commit(&owned, 20, AfterCommit::Release)).unwrap();
    rig.make_written("draft", 10);
    rig.call(A, rename((ROOT, "draft"), (ROOT, "file"))).unwrap();
    rig.volume.keep_displaced(inode, (ROOT, b"a hard link that has been removed since"));
    rig.volume.change(Change::Inode { inode, record: None });
    assert!(rig.volume.tree.is_kept_for_backups(chunk));
}

#[test]
fn a_replaced_chunk_is_kept_for_a_backup_from_before_the_upgrade_was_finalised() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel(3));
    let inode = rig.make_written("file", 10);
    let chunk = rig.volume.tree.inodes[&inode].layout.place(0).unwrap().chunk(inode, 0);
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let owned = rig.info(A, acquire(inode, Want::Own));
    rig.call(A, commit(&owned, 20, AfterCommit::Release)).unwrap();
    assert!(rig.garbage().is_empty() && rig.volume.tree.is_kept_for_backups(chunk));
}

#[test]
fn backups_that_keep_failing_do_not_take_a_volume_beyond_its_limit_on_chunks() {
    const SIZE: u64 = 16 * CHUNK;
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make_written("file", SIZE);
    rig.ask(Request::SetQuota(vec![QuotaLimit::Bytes(Some(SIZE))])).unwrap();
    let mut back_up_and_replace = |is_saved: bool| {
        for is_complete in [false, false].into_iter().chain(is_saved.then_some(true)) {
            rig.ask(Request::KeepForBackup { is_complete, is_for_last_page: false }).unwrap();
        }
        let owned = rig.info(A, acquire(inode, Want::Own));
        rig.call(A, commit(&owned, SIZE, AfterCommit::Release)).unwrap();
        rig.pass(TICK);
        let kept = rig.volume.tree.replaced.iter().map(|(first, row)| (row.end - first.index) * CHUNK);
        let (taken, limit) = (SIZE + kept.sum::<u64>(), rig.volume.usage().max_chunk_bytes.unwrap());
        assert!(taken <= limit, "the chunks take {taken} bytes, and may take {limit}");
        limit
    };
    let usual_limit = back_up_and_replace(true);
    (0..20).for_each(|_| _ = back_up_and_replace(false));
    assert_eq!((0..4).map(|_| back_up_and_replace(true)).last(), Some(usual_limit));
}

#[test]
fn a_tail_that_cannot_be_trimmed_stays_dirty_across_owners_and_leaders() {
    let mut rig = Rig::new();
    let (inode, ..) = frozen_file(&mut rig);
    rig.call(A, truncate(inode, CHUNK + 4)).unwrap();
    let end_job = |rig: &mut Rig, result| {
        rig.pass(2 * TICK);
        rig.finish(result);
    };
    let own = rig.send(A, acquire(inode, Want::Own));
    end_job(&mut rig, Err(JobError::Untrimmable));
    let owner = info(rig.wait(own, 4 * TICK).unwrap());
    assert!(owner.has_dirty_tail && matches!(mode(&owner), LeaseMode::Owned(_)));
    rig.call(A, commit(&owner, 10, AfterCommit::Release)).unwrap();

    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    let growth = rig.send(B, truncate(inode, 2 * CHUNK));
    end_job(&mut rig, Ok(Layout::default()));
    end_job(&mut rig, Err(JobError::Untrimmable));
    assert_eq!(rig.wait(growth, 4 * TICK), Some(Err(Error::Damaged)));

    let own = rig.send(B, acquire(inode, Want::Own));
    end_job(&mut rig, Ok(Layout::default()));
    let copy = Place { generation: rig.volume.jobs.generation_of_copy(inode).unwrap(), chain: ChainId(7) };
    end_job(&mut rig, Ok([Run::single(1, copy)].into_iter().collect()));
    assert!(!info(rig.wait(own, 4 * TICK).unwrap()).has_dirty_tail);
}

#[test]
fn a_copy_whose_chain_is_rolled_back_before_it_is_bound_is_in_doubt() {
    use catena_types::{ChainRollbacks, ChainVersion, Rollback};
    let mut rig = Rig::new();
    let (inode, _, frozen) = frozen_file(&mut rig);
    rig.call(A, truncate(inode, CHUNK + 4)).unwrap();
    rig.send(A, acquire(inode, Want::Own));
    let copy = copy_job(&mut rig, frozen, 4);
    let (chain, version) = (copy.chain, ChainVersion(1).next_rollback());
    let rollbacks = vec![Rollback { at: version, current_until: rig.volume.revision(), is_undone: false }];
    rig.volume.learn_rollbacks(vec![ChainRollbacks {
        chain,
        version,
        rollbacks,
        newer_copies_before: version,
    }]);
    rig.finish(Ok([Run::single(1, copy)].into_iter().collect()));
    let verdict =
        rig.volume.judge(DoubtQuery { chain, version, chunk: copy.chunk(inode, 1), is_exact: true });
    assert!(matches!(verdict, Ok(Verdict::InDoubt { .. })), "{verdict:?}");
}
