//! A snapshot gives a user neither more space nor more privileges than the user had.

use super::*;

#[test]
fn meta_copies_a_frozen_last_chunk_only_if_the_quota_has_room() {
    let mut rig = Rig::with_snapshots();
    let inode = rig.make_written("file", CHUNK + 100);
    rig.call(A, create_snapshot(ROOT, "s")).unwrap();
    rig.ask(Request::SetQuota(vec![QuotaLimit::Bytes(Some(CHUNK + 110))])).unwrap();
    for operation in [truncate(inode, CHUNK + 99), Operation::Append { inode, bytes: vec![1].into() }] {
        assert_eq!(rig.call(A, operation), Err(Error::ByteQuota));
    }
    rig.call(A, truncate(inode, CHUNK)).unwrap();
    rig.call(A, truncate(inode, 0)).unwrap();
}

#[test]
fn a_file_that_another_user_restores_loses_its_privileged_xattrs() {
    let mut rig = Rig::with_snapshots();
    let inode = rig.make_written("file", 1);
    for name in ["security.label", "trusted.a", "user.a"] {
        let (name, value, mode) = (name.into(), vec![1].into(), XattrMode::Any);
        rig.call(A, Operation::SetXattr { inode, name, value, mode }).unwrap();
    }
    rig.call(A, create_snapshot(ROOT, "s")).unwrap();
    let root = rig.root_of(ROOT, "s");
    let (view, owner) = (rig.lookup(root, "file").unwrap(), rig.stat(inode).uid);
    for (uid, kept) in [(0, 3), (owner, 3), (owner + 1, 1)] {
        let (name, inode) = (uid.to_string().into(), NewInode { uid, ..new_inode(Kind::File) });
        let restored = rig.info(A, Operation::RestoreFile { view, parent: ROOT, name, inode }).inode;
        assert_eq!(rig.volume.tree.xattrs_of(restored).count(), kept, "restored by user {uid}");
    }
}
