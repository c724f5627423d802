use catena_types::{ChunkId, Era};
use catena_wire::meta::Unsynced;

use super::snapshots::rename;
use super::*;
use crate::volume::Work;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

const SIZE: u64 = 4096;
const CHAIN: ChainId = ChainId(7);

fn propose(rig: &mut Rig) -> (InodeInfo, Proposal) {
    let owned = rig.make_owned(A, "file");
    let (epoch, modified) = (mode(&owned).epoch().unwrap(), Timestamp { seconds: 9, nanoseconds: 0 });
    let proposal = Proposal { epoch, chain: CHAIN, size: SIZE, modified };
    rig.call(A, Operation::Propose { inode: owned.inode, proposal }).unwrap();
    (owned, proposal)
}

/// As from an owner whose later write has failed.
fn without_chunk(owned: &InodeInfo, then: AfterCommit) -> Operation {
    let Operation::Commit(commit) = commit(owned, SIZE, then) else { unreachable!() };
    Operation::Commit(Commit { size: 0, bound: Layout::default(), discarded: vec![(0, CHAIN)], ..commit })
}

#[test]
fn a_lost_owners_proposal_is_published_exactly_if_its_chunk_is_found_behind_a_fence() {
    for has_landed in [true, false] {
        let mut rig = Rig::new();
        let (InodeInfo { inode, .. }, proposal) = propose(&mut rig);
        rig.fail_over();
        [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
        let stat = rig.send(B, acquire(inode, Want::Status));
        assert_eq!(rig.wait(stat, LEASE_EXPIRES_AFTER + 2 * TICK), None);
        let Work::Repair { fence, trim } = &rig.jobs[0].work else { panic!("{:?}", rig.jobs) };
        assert_eq!((&fence[..], *trim), (&[CHAIN][..], Some((0, proposal.place(), SIZE as u32))));
        rig.finish(Ok(if has_landed { proposal.layout() } else { Layout::default() }));
        assert_eq!(info(rig.answer(stat).unwrap()).attributes.size, if has_landed { SIZE } else { 0 });
        let chunk = ChunkId { inode, generation: proposal.epoch.0, index: 0 };
        assert_eq!(rig.volume.is_garbage(CHAIN, chunk), !has_landed);
    }
}

#[test]
fn a_truncation_is_not_undone_by_an_earlier_proposal() {
    let mut rig = Rig::new();
    let (owned, proposal) = propose(&mut rig);
    rig.call(A, without_chunk(&owned, AfterCommit::Abandon)).unwrap();
    assert!(rig.garbage().is_empty(), "the close had returned");
    let truncation = rig.send(B, truncate(owned.inode, 0));
    assert_eq!(rig.answer(truncation), None);
    rig.finish(Ok(proposal.layout()));
    assert_eq!(info(rig.answer(truncation).unwrap()).attributes.size, 0);
    assert_eq!(rig.garbage(), [0]);
}

#[test]
fn only_a_commit_that_binds_the_first_chunk_takes_a_proposals_place() {
    let mut rig = Rig::new();
    let (owned, _) = propose(&mut rig);
    assert_eq!(rig.call(A, without_chunk(&owned, AfterCommit::Keep)), Err(Error::Revoked));
    rig.call(A, commit(&owned, SIZE + 1, AfterCommit::Cache)).unwrap();
    assert_eq!(rig.stat(owned.inode).size, SIZE + 1);
    assert!(rig.jobs.is_empty() && rig.volume.tree.write_epochs.is_empty());
}

#[test]
fn a_backup_has_a_file_that_is_only_proposed() {
    let mut rig = Rig::new();
    let (owned, proposal) = propose(&mut rig);
    let mut tree = rig.store.load().into_tree();
    crate::restore::begin_anew(&mut tree, Era::default().next().unwrap());
    let file = &tree.inodes[&owned.inode];
    assert_eq!((file.record.size, &file.layout), (SIZE, &proposal.layout()));
}

#[test]
fn a_directorys_rename_decides_the_proposals_below_it() {
    for has_landed in [true, false] {
        let mut rig = Rig::new();
        let draft = rig.make(ROOT, "draft", Kind::Directory);
        let new = NewInode { wants_ownership: true, ..new_inode(Kind::File) };
        let owned = rig.info(A, create(draft, "shard", new));
        let (inode, epoch) = (owned.inode, mode(&owned).epoch().unwrap());
        rig.call(
            A,
            Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false },
        )
        .unwrap();
        let proposal = Proposal { epoch, chain: CHAIN, size: SIZE, modified: Timestamp::default() };
        rig.call(A, Operation::Propose { inode, proposal }).unwrap();
        rig.peer(A).behaviour = Behaviour::Silent;
        let renaming = rig.send(B, rename((ROOT, "draft"), (ROOT, "final")));
        assert_eq!(rig.wait(renaming, LEASE_EXPIRES_AFTER + 2 * TICK), None);
        rig.finish(Ok(if has_landed { proposal.layout() } else { Layout::default() }));
        let outcome = rig.wait(renaming, 2 * TICK).unwrap();
        assert_eq!(outcome.err(), (!has_landed).then_some(Error::DroppedWrites));
    }
}
