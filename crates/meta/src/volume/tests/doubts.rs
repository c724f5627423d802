use catena_types::{ChainRollbacks, ChainVersion, Rollback};

use super::writing::shared_file;
use super::*;
use crate::restore::STORAGE_LEASE_ENDS_AFTER;
use crate::volume::leases::Right;

/// Writes a file, and rolls its chain back to before that.
fn lose_a_file(rig: &mut Rig) -> DoubtQuery {
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make_written("file", 4096);
    let place = rig.volume.tree.inodes[&inode].layout.place(0).unwrap();
    let query = DoubtQuery::new(place.chain, ChainVersion(1).next_rollback(), place.chunk(inode, 0));
    tell(rig, query, false);
    query
}

fn tell(rig: &mut Rig, DoubtQuery { chain, version, .. }: DoubtQuery, is_undone: bool) {
    let rollbacks = vec![Rollback { at: version.last_rollback().unwrap(), current_until: 0, is_undone }];
    rig.volume.learn_rollbacks(vec![ChainRollbacks {
        chain,
        version,
        rollbacks,
        newer_copies_before: version,
    }]);
    rig.settle();
}

#[test]
fn no_leader_clears_a_read_from_before_a_merge() {
    let mut rig = Rig::new();
    let before = lose_a_file(&mut rig);
    assert!(matches!(rig.volume.judge(before), Ok(Verdict::InDoubt { .. })));
    let after = DoubtQuery { version: ChainVersion(before.version.0 + 1), ..before };
    tell(&mut rig, after, true);
    for _ in 0..2 {
        assert_eq!(rig.volume.judge(before), Ok(Verdict::Outdated));
        assert_eq!(rig.volume.judge(after), Ok(Verdict::ChainIsClear));
        assert_ne!(rig.volume.judge(DoubtQuery { is_exact: false, ..before }), Ok(Verdict::Outdated));
        rig.pass(2 * STORAGE_LEASE_ENDS_AFTER);
        assert_eq!(rig.volume.tree.doubts.count(), 0);
        rig.fail_over();
    }
}

#[test]
fn a_cache_that_was_filled_before_the_replicas_knew_of_a_rollback_is_recalled() {
    let mut rig = Rig::new();
    let inode = lose_a_file(&mut rig).chunk.inode;
    for stays in [false, true] {
        assert_eq!(mode(&rig.info(B, acquire(inode, Want::Cache))), LeaseMode::Cached);
        rig.pass(STORAGE_LEASE_ENDS_AFTER + 2 * TICK);
        assert_eq!(rig.volume.leases.holders_of(inode, Right::Cached).any(|it| it == B), stays);
    }
}

#[test]
fn a_chunk_that_is_being_created_for_writers_who_have_left_is_in_doubt() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let (inode, epoch) = shared_file(&mut rig);
    rig.send(A, Operation::Reserve { inode, epoch, bytes: CHUNK..CHUNK + 1 });
    rig.settle();
    [A, B].into_iter().for_each(|client| rig.volume.take_mode(inode, client, false));
    let created = striped(1..2, epoch.0);
    let place = created.place(1).unwrap();
    let query = DoubtQuery::new(place.chain, ChainVersion(1).next_rollback(), place.chunk(inode, 1));
    tell(&mut rig, query, false);
    rig.pass(2 * STORAGE_LEASE_ENDS_AFTER);
    rig.finish(Ok(created));
    assert!(matches!(rig.volume.judge(query), Ok(Verdict::InDoubt { .. })));
}

#[test]
fn a_search_that_has_missed_a_file_on_an_abandoned_chain_does_not_end_the_checks() {
    let mut rig = Rig::new();
    let chains = striped(0..1, 1).chains();
    rig.volume.learn_abandoned_chains(chains.clone());
    rig.pass(2 * TICK);
    assert!(!rig.volume.may_have_lost_files());
    let inode = rig.make_written("file", 4096);
    assert_eq!(rig.volume.tree.inodes[&inode].layout.chains(), chains);
    // The last page of a search that had passed the file before it got its chunk.
    assert_eq!(rig.volume.search_abandoned_chains(&[ChainId(u32::MAX)], None), (false, None));
    rig.pass(2 * TICK);
    assert!(rig.volume.may_have_lost_files());
    rig.volume.truncate(inode, 0);
    rig.pass(2 * TICK);
    assert!(!rig.volume.may_have_lost_files());
}
