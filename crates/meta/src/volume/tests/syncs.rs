//! What a sync learns of other clients' writes.

use super::writing::shared_file;
use super::*;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

fn has_dropped_writes(rig: &mut Rig, inode: InodeId) -> bool {
    matches!(rig.call(B, Operation::Sync { inode }).unwrap(), Reply::DroppedWrites(_))
}

fn expire(rig: &mut Rig, client: ClientId) {
    rig.peer(client).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
}

#[test]
fn before_the_format_allows_it_nothing_is_stored_and_a_new_leader_trusts_no_owner() {
    let mut rig = Rig::new();
    let [early, late] = ["early", "late"].map(|name| rig.make_owned(A, name));
    rig.call(A, commit(&early, 10, AfterCommit::Keep)).unwrap();
    assert!(!has_dropped_writes(&mut rig, early.inode));
    assert!(rig.store.load().tree().sync_states.is_empty());
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    expire(&mut rig, A);
    assert!(has_dropped_writes(&mut rig, early.inode) && has_dropped_writes(&mut rig, late.inode));
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    rig.settle();
    assert_eq!(rig.store.load().tree().sync_states.len(), 2);
}

#[test]
fn a_writer_that_is_lost_with_the_leader_may_have_lost_appends() {
    let mut rig = Rig::new();
    let (inode, _) = shared_file(&mut rig);
    rig.call(A, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None }).unwrap();
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    expire(&mut rig, A);
    assert!(has_dropped_writes(&mut rig, inode));
}

#[test]
fn a_report_clears_only_the_loss_that_it_saw() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", CHUNK);
    let drop_append_of = |rig: &mut Rig, client| {
        rig.call(client, Operation::OrderDirectAppend { inode, length: CHUNK, oldest_pending: None })
            .unwrap();
        expire(rig, client);
        let Ok(Reply::DroppedWrites(serial)) = rig.call(B, Operation::Sync { inode }) else {
            panic!("no loss")
        };
        serial
    };
    let [first, second] = [A, C].map(|client| drop_append_of(&mut rig, client));
    for (serial, remains) in [(first, true), (second, false)] {
        rig.call(B, Operation::ClearDroppedWrites { inode, serial }).unwrap();
        assert_eq!(has_dropped_writes(&mut rig, inode), remains);
    }
}
