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
    // A page can also be written back before the other host's store, and then nothing collides.
    eventually(|| {
        let name = names.next().unwrap();
        let paths = [&here, &there].map(|path| path.with_extension(&name));
        fs::write(&paths[0], "....").unwrap();
        // Two hosts have one page at the same time only if the file has not changed for a while.
        open(&paths[0]).set_modified(std::time::UNIX_EPOCH).unwrap();
        let files = paths.each_ref().map(|path| open(path));
        let [Some(mut first), Some(mut second)] = files.each_ref().map(map) else { return true };
        // One store to each page changes nothing, so a merge would give "ab", which nobody wrote.
        first[..2].copy_from_slice(b"a.");
        second[..2].copy_from_slice(b".b");
        let errors = [(&first, &files[0]), (&second, &files[1])].map(|(map, file)| {
            [map.flush(), file.sync_all(), file.sync_all()].map(|sync| sync.err()?.raw_os_error())
        });
        let failed = [Some(libc::EIO); 3];
        let found = fs::read(&paths[1]).unwrap();
        assert_eq!(found, if errors[1] == failed { b"a..." } else { b".b.." }, "{errors:?}");
        // The host whose stores were kept reports the other's loss at most once, as it would any dropped write.
        let kept = errors.iter().find(|&syncs| *syncs != failed).expect("one host's stores are kept");
        let reports = Vec::from_iter(kept.iter().flatten().copied());
        let is_right = if errors.contains(&failed) {
            matches!(reports[..], [] | [libc::EIO])
        } else {
            errors == [[None; 3]; 2]
        };
        assert!(is_right, "{errors:?}");
        // Before Linux 6.16 a host has such a page only while it owns the file, so nothing can collide.
        errors.contains(&failed) || !catena_lab::kernel_is_at_least(6, 16)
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
