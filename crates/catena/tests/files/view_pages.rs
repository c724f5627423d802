//! A client fetches the directories of a snapshot in pages, and then needs meta for none of their entries.

use catena_client::{Creator, OpenOptions, ROOT, Requester};

use crate::cluster::{Cluster, errno, store};

#[test]
fn a_few_lookups_bring_every_entry_of_a_directory_in_a_snapshot() {
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients();
    // Long targets make these fill three pages.
    let links = Vec::from_iter((0..40u8).map(|number| (format!("link{number}"), vec![b'0' + number; 4000])));
    for (name, target) in &links {
        writer
            .symlink(ROOT, name.as_bytes(), target, Creator { uid: 0, gid: 0, permissions: 0o777 })
            .unwrap();
    }
    store(&writer, "file", b"old");
    writer.create_snapshot(Requester::ROOT, ROOT, b"s").unwrap();
    store(&writer, "file", b"newer");
    let root = reader.lookup(reader.lookup(ROOT, b".snapshots").unwrap().inode, b"s").unwrap().inode;
    for number in 0..8 {
        assert_eq!(errno(reader.lookup(root, &[b'a' + number])), Some(libc::ENOENT));
    }
    let handle = reader.open(reader.lookup(root, b"file").unwrap().inode, OpenOptions::default()).unwrap();
    let mut bytes = [0; 8];
    assert_eq!((reader.read(handle, 0, &mut bytes).unwrap(), &bytes[..3]), (3, &b"old"[..]));
    let by_number = writer.lookup(root, b"link20").unwrap();

    // From here on, meta would answer every question about the snapshot with `ESTALE`.
    writer.delete_snapshot(Requester::ROOT, ROOT, b"s").unwrap();
    assert_eq!(errno(cluster.client().getattr(by_number.inode)), Some(libc::ESTALE));
    assert_eq!(reader.getattr(by_number.inode).unwrap(), by_number);
    for (name, target) in links.iter().rev() {
        assert_eq!(&reader.readlink(reader.lookup(root, name.as_bytes()).unwrap().inode).unwrap(), target);
    }
    assert_eq!(errno(reader.lookup(root, b"absent")), Some(libc::ENOENT));
}
