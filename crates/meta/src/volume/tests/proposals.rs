use catena_types::{ChunkId, Era};
use catena_wire::meta::{SetTime, Unsynced};

use super::*;
use crate::volume::Work;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

const SIZE: u64 = 4096;
const CHAIN: ChainId = ChainId(7);

fn propose(rig: &mut Rig) -> (InodeInfo, Proposal) {
    let owned = rig.make_owned(A, "file");
    let (epoch, modified) = (mode(&owned).epoch().unwrap(), Timestamp { seconds: 9, nanoseconds: 0 });
    let proposal = Proposal { epoch, chain: CHAIN, size: SIZE, modified };
    rig.call(A, Operation::Propose { inode: owned.inode, proposal, changes: None }).unwrap();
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
fn a_lost_owners_last_extension_counts_only_if_the_chunk_reaches_it() {
    for has_landed in [true, false] {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(FormatLevel::NEWEST);
        let (owned, proposal) = propose(&mut rig);
        let (inode, epoch) = (owned.inode, proposal.epoch);
        rig.call(A, commit(&owned, SIZE, AfterCommit::Keep)).unwrap();
        for size in [SIZE + 1, SIZE + 2] {
            rig.call(A, Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Appends }).unwrap();
            rig.call(A, Operation::Propose { inode, proposal: Proposal { size, ..proposal }, changes: None })
                .unwrap();
        }
        assert_eq!(rig.call(A, commit(&owned, SIZE + 1, AfterCommit::Keep)), Err(Error::Revoked));
        rig.peer(A).behaviour = Behaviour::Silent;
        let stat = rig.send(B, acquire(inode, Want::Status));
        assert_eq!(rig.wait(stat, LEASE_EXPIRES_AFTER + 2 * TICK), None);
        assert!(matches!(rig.jobs[0], Job { checks_length: true, dense_size: 0, .. }));
        rig.finish(Ok(if has_landed { proposal.layout() } else { Layout::default() }));
        assert_eq!(info(rig.answer(stat).unwrap()).attributes.size, SIZE + 1 + u64::from(has_landed));
        let (is_reported, is_trimmed_later) = (
            rig.volume.sync_state(inode).dropped.is_some(),
            rig.volume.tree.write_epochs.contains_key(&inode),
        );
        assert_eq!([is_reported, is_trimmed_later], [!has_landed; 2]);
    }
}

fn confirmation(owned: &InodeInfo, proposal: Proposal) -> Commit {
    let Operation::Commit(commit) = commit(owned, SIZE, AfterCommit::Cache) else { unreachable!() };
    let (modified, bound) = (Some(proposal.modified), proposal.layout());
    Commit { modified, bound, gaps_end: 0, has_only_appended: true, ..commit }
}

#[test]
fn a_confirmation_waits_for_no_commit_and_a_leader_that_lacks_it_publishes_the_same() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let (owned @ InodeInfo { inode, .. }, proposal) = propose(&mut rig);
    rig.store_is_up = false;
    rig.call(A, Operation::Commit(confirmation(&owned, proposal))).unwrap();
    assert!(rig.volume.may_defer_commit());
    let confirmed = rig.volume.tree.inodes[&inode].record.clone();
    let stat = rig.send(B, acquire(inode, Want::Status));
    assert!(rig.answer(stat).is_none() && !rig.volume.may_defer_commit());

    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    let stat = rig.send(B, acquire(inode, Want::Status));
    rig.pass(4 * TICK);
    rig.finish(Ok(proposal.layout()));
    assert!(!info(rig.answer(stat).unwrap()).has_dropped_writes);
    assert_eq!(rig.volume.tree.inodes[&inode].record, confirmed);
}

#[test]
fn a_claim_of_the_lease_that_a_lost_confirmation_left_needs_no_repair() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let (owned @ InodeInfo { inode, serial, .. }, proposal) = propose(&mut rig);
    rig.store_is_up = false;
    rig.call(A, Operation::Commit(confirmation(&owned, proposal))).unwrap();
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
        may_have_stores: false,
        executes: false,
    };
    assert_eq!(rig.rejoin(A, vec![claim]).lost, []);
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    assert_eq!(rig.info(B, acquire(inode, Want::Read)).grant, Some((LeaseMode::Cached, proposal.layout())));
}

#[test]
fn a_commit_that_says_more_than_its_proposal_waits_for_the_store() {
    for case in 0..4 {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(FormatLevel::NEWEST);
        let (owned @ InodeInfo { inode, .. }, proposal @ Proposal { epoch, .. }) = propose(&mut rig);
        let mut commit = confirmation(&owned, proposal);
        match case {
            0 => commit.size += 1,
            1 => commit.modified = Some(Timestamp::default()),
            2 => commit.bound = Proposal { chain: ChainId(8), ..proposal }.layout(),
            _ => {
                _ = rig
                    .call(A, Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes })
                    .unwrap()
            }
        }
        rig.store_is_up = false;
        let call = rig.send(A, Operation::Commit(commit));
        assert_eq!(rig.answer(call), None, "case {case}");
    }
}

#[test]
fn a_proposal_sets_attributes_unless_another_host_has_them_cached() {
    let mut rig = Rig::new();
    let owned @ InodeInfo { inode, .. } = rig.make_owned(A, "file");
    let (epoch, modified) = (mode(&owned).epoch().unwrap(), Timestamp { seconds: 9, nanoseconds: 0 });
    let (proposal, time) =
        (Proposal { epoch, chain: CHAIN, size: SIZE, modified }, Some(SetTime::To(modified)));
    let changes = Some(AttributeChanges { accessed: time, modified: time, ..Default::default() });
    rig.info(B, acquire(inode, Want::Name));
    assert_eq!(rig.call(A, Operation::Propose { inode, proposal, changes }), Err(Error::Recalled));
    assert!(rig.volume.tree.proposals.is_empty());
    assert_eq!(rig.info(A, Operation::Propose { inode, proposal, changes }).attributes.accessed, modified);
}
