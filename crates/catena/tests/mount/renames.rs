//! The kernel answers a `rename` by itself if both names lead to one inode.

use std::ffi::CString;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Barrier;

use io_uring::{IoUring, opcode, types};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::page_cache::{map, peek};
use crate::{lab, lacks, open};

#[test]
fn of_two_hosts_that_make_the_same_move_only_one_succeeds_but_between_hard_links_nothing_happens() {
    let (_lab, here, there) = lab();
    let start = Barrier::new(2);
    for round in 0..200 {
        let name = |path: &Path, end| path.with_extension(format!("{round}-{end}"));
        if round % 2 == 0 { fs::write(name(&here, "a"), "") } else { fs::create_dir(name(&here, "a")) }
            .unwrap();
        let claim = |path, is_late| {
            start.wait();
            // Sweeps one host's two lookups across the other's move.
            std::thread::sleep(std::time::Duration::from_micros(if is_late { 5 * round } else { 0 }));
            fs::rename(name(path, "a"), name(path, "b")).is_ok()
        };
        let won = std::thread::scope(|scope| {
            let other = scope.spawn(|| claim(&there, true));
            [claim(&here, false), other.join().unwrap()]
        });
        assert_ne!(won[0], won[1], "in round {round}");
    }
    fs::write(&here, "kept").unwrap();
    let link = here.with_extension("link");
    fs::hard_link(&here, &link).unwrap();
    fs::rename(&here, &link).unwrap();
    assert_eq!([&here, &link].map(|path| fs::read_to_string(path).unwrap()), ["kept", "kept"]);
    a_directory_that_has_just_moved_stays_known_through_a_rename_inside_it(here.parent().unwrap());
}

fn a_directory_that_has_just_moved_stays_known_through_a_rename_inside_it(parent: &Path) {
    fs::create_dir(parent.join("old")).unwrap();
    fs::write(parent.join("old/a"), "").unwrap();
    let [base, moved] = [parent, &parent.join("old")].map(|path| fs::File::open(path).unwrap());
    rustix::fs::renameat(&base, "old", &base, "new").unwrap();
    rustix::fs::renameat(&base, "new/a", &base, "new/b").unwrap();
    let known_as = fs::read_link(format!("/proc/self/fd/{}", moved.as_raw_fd())).unwrap();
    assert_eq!(known_as.file_name().unwrap(), "new");
}

/// A worker thread of the kernel makes the call, so `/proc` shows nothing of it.
fn rename_by_ring(ring: &mut IoUring, from: &Path, to: &Path) -> i32 {
    let [from, to] = [from, to].map(|path| CString::new(path.as_os_str().as_bytes()).unwrap());
    let here = types::Fd(libc::AT_FDCWD);
    // SAFETY: both paths outlive the operation, which is waited for.
    unsafe { ring.submission().push(&opcode::RenameAt::new(here, from.as_ptr(), here, to.as_ptr()).build()) }
        .unwrap();
    ring.submit_and_wait(1).unwrap();
    ring.completion().next().unwrap().result()
}

#[test]
fn of_two_hosts_that_make_the_same_move_through_io_uring_only_one_succeeds() {
    const JOBS: usize = 300;
    if lacks(IoUring::new(2).is_ok(), "io_uring") {
        return;
    }
    let (_lab, here, there) = lab();
    let name = |path: &Path, job, end| path.with_extension(format!("{job}-{end}"));
    for job in 0..JOBS {
        let path = name(&here, job, "todo");
        match job % 3 {
            0 => fs::write(path, ""),
            1 => fs::create_dir(path),
            _ => std::os::unix::fs::symlink("nowhere", path),
        }
        .unwrap();
    }
    let start = Barrier::new(2);
    let claim_all = |path, lag_us| {
        let mut ring = IoUring::new(2).unwrap();
        let claim = |job| {
            start.wait();
            std::thread::sleep(std::time::Duration::from_micros(lag_us * job as u64));
            rename_by_ring(&mut ring, &name(path, job, "todo"), &name(path, job, "taken"))
        };
        Vec::from_iter((0..JOBS).map(claim))
    };
    let [ours, theirs] = std::thread::scope(|scope| {
        let other = scope.spawn(|| claim_all(&there, 2));
        [claim_all(&here, 0), other.join().unwrap()]
    });
    let not_won_once = Vec::from_iter(
        (0..JOBS)
            .filter(|&job| ![[0, -libc::ENOENT], [-libc::ENOENT, 0]].contains(&[ours[job], theirs[job]])),
    );
    assert_eq!(not_won_once, [0; 0]);
}

#[test]
fn a_mapped_file_keeps_one_set_of_pages_through_hard_links_and_renames_by_any_host() {
    let (_lab, here, there) = lab();
    fs::write(&here, [0; 8192]).unwrap();
    let first = open(&here);
    let Some(mut older) = map(&first) else { return };
    let mut value = 0;
    let mut check_shared = |name: &str| {
        let file = open(&here.with_file_name(name));
        assert_eq!(file.metadata().unwrap().ino(), first.metadata().unwrap().ino());
        let newer = map(&file).unwrap();
        value += 2;
        peek(&newer, 5000);
        older[5000] = value;
        assert_eq!(peek(&newer, 5000), value, "a store, through {name}");
        file.write_all_at(&[value + 1], 5000).unwrap();
        assert_eq!(peek(&older, 5000), value + 1, "a write, through {name}");
    };
    fs::hard_link(&there, there.with_file_name("link")).unwrap();
    check_shared("link");
    fs::rename(&here, here.with_file_name("moved-here")).unwrap();
    check_shared("moved-here");
    fs::rename(there.with_file_name("moved-here"), there.with_file_name("moved-there")).unwrap();
    ["moved-there", "link", "moved-there"].into_iter().for_each(&mut check_shared);
    fs::remove_file(there.with_file_name("link")).unwrap();
    check_shared("moved-there");

    // A file that is mapped only after it was opened under both names has two sets of pages.
    fs::write(&here, [0; 8192]).unwrap();
    let before = open(&here);
    fs::rename(&there, there.with_file_name("late")).unwrap();
    let (after, mut mapping) = (open(&here.with_file_name("late")), map(&before).unwrap());
    // The first write changes the lease, which drops all pages anyway.
    for value in 1..10 {
        mapping[5000] = value;
        after.write_all_at(&[value], 5001).unwrap();
        assert_eq!([peek(&mapping, 5000), peek(&mapping, 5001)], [value; 2]);
    }
}

/// The mount has the kernel repeat an `open` to give it the node with the pages, and the kernel repeats only once.
#[test]
fn an_open_of_mapped_files_that_another_host_keeps_exchanging_never_fails() {
    let (_lab, here, there) = lab();
    let paths = [here.clone(), here.with_file_name("other")];
    paths.iter().for_each(|path| fs::write(path, [7; 4096]).unwrap());
    let mappings = paths.each_ref().map(|path| map(&open(path)));
    mappings.iter().flatten().for_each(|mapping| assert_eq!(peek(mapping, 0), 7));
    let exchange = || renameat_with(CWD, &there, CWD, there.with_file_name("other"), RenameFlags::EXCHANGE);
    // A long path leaves time for an exchange between the first attempt and the second.
    fs::create_dir(here.with_file_name("d")).unwrap();
    let long_way = |path: &Path| here.with_file_name("d/../".repeat(20)).join(path.file_name().unwrap());
    std::thread::scope(|scope| {
        let exchanger = scope.spawn(|| (0..500).try_for_each(|_| exchange()).unwrap());
        while !exchanger.is_finished() {
            paths.iter().for_each(|path| drop(fs::File::open(long_way(path)).unwrap()));
        }
    });
}
