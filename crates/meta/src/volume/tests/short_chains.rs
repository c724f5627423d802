//! Files that are written while one of their chains lacks copies.

use catena_types::{ChunkId, FormatLevel, Place};

use super::*;
use crate::volume::{IfShort, LEASE_EXPIRES_AFTER, Work};

fn newest_rig() -> Rig {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    rig
}

/// Finishes the running job, which must copy this chunk's first bytes.
fn finish_copy(rig: &mut Rig, index: u64, bytes: u32) {
    let Job { epoch, work, .. } = rig.jobs[0].clone();
    assert!(
        matches!(work, Work::Copy { chunk, length, .. } if (chunk.index, length) == (index, bytes)),
        "{work:?}"
    );
    let place = Place { generation: epoch.0, chain: ChainId(7) };
    rig.finish(Ok(Layout::from_iter([Run::single(index, place)])));
}

#[test]
fn a_last_chunk_that_cannot_be_trimmed_moves_to_another_chain() {
    let mut rig = newest_rig();
    let inode = rig.make_written("file", 2 * CHUNK);
    rig.call(A, truncate(inode, CHUNK + 7)).unwrap();
    let write = rig.send(A, acquire(inode, Want::Write));
    assert_eq!(rig.wait(write, Duration::from_secs(1)), None);
    assert_eq!(rig.jobs[0].if_short, IfShort::Leave);
    rig.finish(Err(JobError::ShortChain));
    assert_eq!(rig.answer(write), None);
    finish_copy(&mut rig, 1, 7);
    let granted = info(rig.answer(write).unwrap());
    assert_eq!(granted.grant.unwrap().1.place(1).unwrap().chain, ChainId(7));
    assert_eq!((granted.frozen_below, rig.garbage()), (0, vec![1]));
}

#[test]
fn the_writer_after_a_fence_on_one_copy_finds_every_chunk_frozen() {
    let mut rig = newest_rig();
    let owned = rig.make_owned(A, "file");
    rig.call(A, commit(&owned, CHUNK + 7, AfterCommit::Keep)).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    let write = rig.send(B, acquire(owned.inode, Want::Write));
    assert_eq!(rig.wait(write, LEASE_EXPIRES_AFTER), None);
    rig.finish(Err(JobError::FencedOneCopy));
    assert_eq!(rig.jobs[0].if_short, IfShort::Fence);
    rig.finish(Err(JobError::FencedOneCopy));
    assert_eq!(rig.answer(write), None);
    finish_copy(&mut rig, 1, 7);
    let granted = info(rig.answer(write).unwrap());
    let (_, layout) = granted.grant.unwrap();
    assert_eq!([0, 1].map(|it| layout.place(it).unwrap().generation < granted.frozen_below), [true, false]);
}

#[test]
fn a_chunk_that_its_owner_has_moved_is_deleted_unless_a_backup_may_name_it() {
    for has_backup in [false, true] {
        let mut rig = newest_rig();
        let owned = rig.make_owned(A, "file");
        rig.call(A, commit(&owned, 7, AfterCommit::Keep)).unwrap();
        let (inode, old) = (owned.inode, rig.volume.tree.inodes[&owned.inode].layout.place(0).unwrap());
        if has_backup {
            rig.volume.keep_for_backup(false);
        }
        let Operation::Commit(mut moved) = commit(&owned, 9, AfterCommit::Release) else { unreachable!() };
        moved.bound = Layout::from_iter([Run::single(0, Place { chain: ChainId(7), ..old })]);
        moved.discarded = vec![(0, old.chain)];
        rig.call(A, Operation::Commit(moved)).unwrap();
        let chunk = ChunkId { inode, generation: old.generation, index: 0 };
        assert_eq!(
            (rig.garbage().is_empty(), rig.volume.is_garbage(old.chain, chunk)),
            (has_backup, !has_backup)
        );
        assert!(!rig.volume.is_garbage(ChainId(7), chunk));
    }
}
