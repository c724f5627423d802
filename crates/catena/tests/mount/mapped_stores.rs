//! The kernel writes back whole pages. They must not replace bytes that the mapping did not store to.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::Barrier;

use rustix::fs::{FallocateFlags, fallocate};

use crate::page_cache::{map, peek};
use crate::{MIB, eventually, lab, open};

#[test]
fn hosts_fill_interleaved_records_of_one_mapped_file() {
    const RECORD_BYTES: usize = 1000;
    let (_lab, here, there) = lab();
    let old = |offset: usize| (offset % 251) as u8;
    let new = |offset: usize| (offset % 241) as u8;
    fs::write(&here, Vec::from_iter((0..MIB + 7).map(old))).unwrap();
    let (Some(first), Some(second)) = (map(&open(&here)), map(&open(&there))) else { return };
    let all_stored = &Barrier::new(2);
    std::thread::scope(|scope| {
        for (rank, mut map) in [first, second].into_iter().enumerate() {
            scope.spawn(move || {
                let offsets = (0..map.len()).filter(|offset| offset / RECORD_BYTES % 2 == rank);
                offsets.for_each(|offset| map[offset] = new(offset));
                all_stored.wait();
                map.flush().unwrap();
            });
        }
    });
    assert!(fs::read(&there).unwrap().into_iter().eq((0..MIB + 7).map(new)));
}

#[test]
fn a_store_keeps_another_hosts_write_to_its_page() {
    let (_lab, here, there) = lab();
    fs::write(&here, "....").unwrap();
    let Some(mut map) = map(&open(&here)) else { return };
    map[0] = b'a';
    open(&there).write_all_at(b"b", 1).unwrap();
    map.flush().unwrap();
    assert_eq!(fs::read(&there).unwrap(), b"ab..");
}

/// After another host's `chmod` the kernel takes the two descriptors for different files, with a set of pages each.
#[test]
fn two_nodes_of_one_file_keep_each_others_stores() {
    let (_lab, here, there) = lab();
    fs::write(&here, "....").unwrap();
    let older = open(&here);
    fs::set_permissions(&there, fs::Permissions::from_mode(0o660)).unwrap();
    let newer = open(&here);
    let (Some(mut first), Some(mut second)) = (map(&older), map(&newer)) else { return };
    // As the owner, this host has no reason to drop either set.
    older.write_all_at(b".", 3).unwrap();
    (first[0], second[1]) = (b'a', b'b');
    [first, second].iter().for_each(|map| map.flush().unwrap());
    assert_eq!(fs::read(&there).unwrap(), b"ab..");
}

#[test]
fn stores_that_cannot_be_merged_fail_every_sync_and_overwrite_nothing() {
    let (_lab, here, there) = lab();
    let mut names = (0..).map(|number: u32| number.to_string());
    // The page can also be written back before the other host's write, and then nothing collides.
    eventually(|| {
        let name = names.next().unwrap();
        let [here, there] = [&here, &there].map(|path| path.with_extension(&name));
        fs::write(&here, "....").unwrap();
        let file = open(&here);
        let Some(mut map) = map(&file) else { return true };
        // The second store changes nothing, so a merge would give "ab", which nobody wrote.
        map[..2].copy_from_slice(b"a.");
        open(&there).write_all_at(b"bb", 0).unwrap();
        let errors = [map.flush(), file.sync_all(), file.sync_all()].map(|sync| sync.err()?.raw_os_error());
        assert_eq!(fs::read(&there).unwrap(), b"bb..");
        assert!(errors == [Some(libc::EIO); 3] || errors == [None; 3], "{errors:?}");
        errors[0].is_some()
    });
}

#[test]
fn a_store_can_restore_a_byte_that_was_punched_out_of_its_page() {
    let (_lab, here, _) = lab();
    let file = open(&here);
    file.write_all_at(b"abcd", 0).unwrap();
    let Some(mut map) = map(&file) else { return };
    assert_eq!(peek(&map, 1), b'b');
    fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 1, 2).unwrap();
    map[1] = b'b';
    map.flush().unwrap();
    let mut bytes = [9; 4];
    File::open(&here).unwrap().read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!(&bytes, b"ab\0d");
}
