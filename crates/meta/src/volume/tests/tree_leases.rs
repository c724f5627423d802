//! What a tree lease costs the leader and the other clients. The simulator of files checks that it is never stale.

use super::*;
use crate::volume::LEASE_EXPIRES_AFTER;
use crate::volume::tree_leases::QUIET_TIME;

const SECOND: Duration = Duration::from_secs(1);

impl Rig {
    /// The root has a file and a directory with one more, and all are quiet.
    fn with_quiet_tree() -> (Self, [InodeId; 3]) {
        let mut rig = Self::new();
        rig.volume.raise_format_level(FormatLevel::NEWEST);
        let (file, directory) =
            (rig.make(ROOT, "file", Kind::File), rig.make(ROOT, "other", Kind::Directory));
        let nested = rig.make(directory, "nested", Kind::File);
        rig.pass(QUIET_TIME + SECOND);
        (rig, [file, directory, nested])
    }

    /// The inodes that the directory's first page covers.
    fn lease_page(&mut self, client: ClientId, directory: InodeId) -> Option<(Serial, Vec<InodeId>)> {
        let Reply::TreePage(page) = self.call(client, Operation::LeasePage { directory, from: 0 }).unwrap()
        else {
            return None;
        };
        let infos = TreeEntry::all(&page.entries).filter_map(|entry| entry.unwrap().1.link.info());
        Some((page.serial, infos.map(|info| info.inode).collect()))
    }
}

#[test]
fn readers_have_holds_only_on_what_changes() {
    let (mut rig, [file, directory, _]) = Rig::with_quiet_tree();
    let holds = rig.volume.leases.hold_count();
    for reader in [B, C] {
        assert_eq!(rig.lease_page(reader, ROOT).unwrap().1, [ROOT, file, directory]);
    }
    assert_eq!(rig.volume.leases.hold_count(), holds);
    rig.call(A, truncate(file, 1)).unwrap();
    assert_eq!(rig.volume.leases.hold_count(), holds + 2);
    assert!(
        matches!(rig.notices(B)[..], [Notice::Recall(Recall { inode, mode: true, .. })] if inode == file)
    );
}

#[test]
fn a_dead_reader_holds_up_a_create_for_a_second_and_nothing_in_other_directories() {
    let (mut rig, [file, _, nested]) = Rig::with_quiet_tree();
    rig.lease_page(B, ROOT).unwrap();
    rig.peer(B).behaviour = Behaviour::Silent;
    rig.call(A, truncate(nested, 1)).unwrap();
    rig.info(C, acquire(file, Want::Read));
    rig.call(C, Operation::Open { inode: file, purpose: Purpose::Execute }).unwrap();
    let ticket = rig.send(A, create(ROOT, "new", new_inode(Kind::File)));
    assert_eq!(rig.wait(ticket, DIRECTORY_LEASE), None);
    assert!(rig.wait(ticket, DIRECTORY_LEASE / 10).is_some());
    let ticket = rig.send(A, unlink("file"));
    assert_eq!(rig.wait(ticket, LEASE_EXPIRES_AFTER - 2 * SECOND), None);
    assert!(rig.wait(ticket, 2 * SECOND).is_some());
}

#[test]
fn readers_hear_of_the_holds_that_an_open_for_writing_gives_them() {
    let (mut rig, [file, ..]) = Rig::with_quiet_tree();
    rig.lease_page(B, ROOT).unwrap();
    rig.peer(B).behaviour = Behaviour::Manual;
    assert!(!rig.info(A, Operation::Open { inode: file, purpose: Purpose::Write }).is_covered);
    assert!(
        matches!(rig.notices(B)[..], [Notice::Recall(Recall { inode, mode: false, .. })] if inode == file)
    );
}

#[test]
fn nothing_is_covered_while_it_keeps_changing() {
    let (mut rig, [file, directory, _]) = Rig::with_quiet_tree();
    rig.call(A, truncate(file, 1)).unwrap();
    rig.make(directory, "new", Kind::File);
    assert_eq!(rig.lease_page(B, directory), None);
    assert_eq!(rig.lease_page(B, ROOT).unwrap().1, [ROOT]);
    rig.call(A, truncate(file, 2)).unwrap();
    assert_eq!(rig.notices(B), []);
}

#[test]
fn a_return_that_a_later_page_has_overtaken_ends_nothing() {
    let (mut rig, [file, ..]) = Rig::with_quiet_tree();
    for (serial, stays) in [true, false].map(|stays| (rig.lease_page(B, ROOT).unwrap().0, stays)) {
        rig.call(B, Operation::ReturnPages { directory: ROOT, serial }).unwrap();
        rig.pass(TICK);
        assert_eq!(rig.volume.tree_leases.is_covered(file), stays);
    }
}

#[test]
fn a_cluster_that_may_have_older_nodes_has_no_tree_leases() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel(4));
    rig.pass(QUIET_TIME + SECOND);
    assert_eq!(rig.lease_page(B, ROOT), None);
}
