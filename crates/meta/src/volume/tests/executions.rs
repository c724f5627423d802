//! Executing a file and writing it exclude each other.

use super::takeovers::open;
use super::*;

fn program(rig: &mut Rig) -> InodeId {
    rig.info(A, create(ROOT, "program", NewInode { permissions: 0o755, ..new_inode(Kind::File) })).inode
}

#[test]
fn only_a_files_first_executor_has_its_holders_queried() {
    let mut rig = Rig::new();
    let inode = program(&mut rig);
    assert!(!rig.info(A, acquire(inode, Want::Name)).is_executed);
    for (client, queries) in [(B, 1), (C, 0)] {
        assert!(rig.info(client, Operation::Open { inode, purpose: Purpose::Execute }).is_executed);
        assert_eq!(rig.notices(A).len(), queries);
    }
    // Both say that their programs have ended.
    assert!(!rig.info(A, Operation::Open { inode, purpose: Purpose::Write }).is_executed);
}

#[test]
fn a_late_report_does_not_end_the_next_execution() {
    let mut rig = Rig::new();
    let inode = program(&mut rig);
    rig.call(B, Operation::Open { inode, purpose: Purpose::Execute }).unwrap();
    rig.notices(B);
    rig.peer(B).behaviour = Behaviour::Manual;
    let write = rig.send(A, truncate(inode, 0));
    let [Notice::QueryOpens { serial: query, .. }] = rig.notices(B)[..] else { panic!("no query") };
    rig.call(B, Operation::Open { inode, purpose: Purpose::Execute }).unwrap();
    rig.call(B, Operation::ReportOpens { inode, query, is_open: false }).unwrap();
    assert_eq!(rig.answer(write), Some(Err(Error::TextBusy)));
}

#[test]
fn a_new_leader_lets_nobody_write_a_program_before_it_has_every_claim() {
    let mut rig = Rig::new();
    let (inode, plain) = (program(&mut rig), rig.make_written("plain", 1));
    rig.fail_over();
    [A, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    assert!(!rig.info(A, acquire(plain, Want::Name)).is_executed);
    assert!(rig.info(A, acquire(inode, Want::Name)).is_executed);
    let write = rig.send(A, Operation::Open { inode, purpose: Purpose::Write });
    assert!(rig.wait(write, 4 * TICK).is_none());
    rig.rejoin(B, vec![Claim { executes: true, ..open(inode, false) }]);
    assert!(matches!(rig.notices(B)[..], [Notice::QueryOpens { purpose: Purpose::Execute, .. }]));
}
