//! `mmap`, `sendfile` and `splice` go through the kernel's page cache.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use catena_lab::{Kind, poll};
use memmap2::MmapMut;

use crate::{LIMIT, MIB, eventually, lab, lacks, open};

pub fn map(file: &File) -> Option<MmapMut> {
    // SAFETY: the tests change the file under the mapping on purpose, and look only through `peek`.
    let mapped = unsafe { MmapMut::map_mut(file) };
    let old_kernel = mapped.is_err() && !catena_lab::kernel_is_at_least(6, 6);
    let mapped = (!lacks(!old_kernel, "Linux 6.6")).then(|| mapped.unwrap())?;
    // Other tests fork, and a child's `exec` would write back the pages that this one means to leave dirty.
    mapped.advise(memmap2::Advice::DontFork).unwrap();
    Some(mapped)
}

pub fn peek(map: &MmapMut, offset: usize) -> u8 {
    // SAFETY: a reference is valid to read.
    unsafe { std::ptr::read_volatile(&map[offset]) }
}

#[test]
fn a_mapping_is_refreshed_by_a_recall_and_by_a_reopen() {
    let (_lab, here, there) = lab();
    fs::write(&there, [1; 8192]).unwrap();
    let Some(map) = map(&open(&here)) else { return };
    assert_eq!(peek(&map, 5000), 1);
    let writer = open(&there);
    writer.write_all_at(&[2], 5000).unwrap();
    eventually(|| peek(&map, 5000) == 2);
    for value in 3..20 {
        writer.write_all_at(&[value], 5000).unwrap();
        File::open(&here).unwrap();
        assert_eq!(peek(&map, 5000), value);
    }
}

#[test]
fn an_open_keeps_the_pages_of_an_unchanged_file() {
    let (_lab, here, there) = lab();
    fs::write(&there, [1; 8192]).unwrap();
    let Some(map) = map(&open(&here)) else { return };
    eventually(|| {
        assert_eq!(peek(&map, 0), 1);
        File::open(&here).unwrap();
        is_resident(&map, 0)
    });
}

fn is_resident(map: &MmapMut, page_offset: usize) -> bool {
    let (page, mut residence) = (map[page_offset..].as_ptr().cast_mut().cast(), 0);
    // SAFETY: one byte is written, for the one page.
    assert_eq!(unsafe { libc::mincore(page, 1, &raw mut residence) }, 0);
    residence & 1 == 1
}

/// The kernel drops pages in order, and waits for each that is being read.
#[test]
fn a_stalled_page_fault_does_not_keep_later_pages_past_the_lease() {
    let (lab, here, there) = lab();
    fs::write(&there, vec![1; 9 * MIB]).unwrap();
    let Some(map) = map(&open(&here)) else { return };
    assert_eq!(peek(&map, 8 * MIB), 1);
    let servers = [Kind::Meta, Kind::Storage].map(|kind| lab.plan().nodes(kind)).concat();
    servers.iter().for_each(|&server| lab.pause(server).unwrap());
    let is_dropped = std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(peek(&map, 0), 1));
        let is_dropped = poll(LIMIT, || Ok(!is_resident(&map, 8 * MIB)));
        servers.iter().for_each(|&server| lab.resume(server).unwrap());
        is_dropped
    });
    assert!(is_dropped.unwrap());
}

/// The time is set back, or the kernel would notice the change by itself.
#[test]
fn the_pages_of_a_closed_file_do_not_outlive_its_lease() {
    let (_lab, here, there) = lab();
    for contents in ["first", "again"] {
        let writer = open(&there);
        writer.write_all_at(contents.as_bytes(), 0).unwrap();
        writer.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        drop(writer);
        // This host gets a cached lease again only once the file has been quiet for a while.
        std::thread::sleep(Duration::from_millis(1500));
        assert_eq!(fs::read_to_string(&here).unwrap(), contents);
        assert_eq!(sent(&here), contents);
    }
}

fn sent(path: &Path) -> String {
    let (mut reader, writer) = std::io::pipe().unwrap();
    rustix::fs::sendfile(writer, File::open(path).unwrap(), None, 100).unwrap();
    let mut sent = String::new();
    reader.read_to_string(&mut sent).unwrap();
    sent
}

#[test]
fn a_mapping_is_refreshed_when_a_shared_lease_becomes_ownership() {
    let (_lab, here, there) = lab();
    fs::write(&here, [1; 8192]).unwrap();
    let (mut appender, other) = (File::options().read(true).append(true).open(&here).unwrap(), open(&there));
    let Some(map) = map(&open(&here)) else { return };
    // Taking turns makes the file shared.
    for _ in 0..5 {
        appender.write_all(&[0]).unwrap();
        other.write_all_at(&[0], 5000).unwrap();
    }
    std::thread::sleep(Duration::from_millis(100));
    assert_eq!(peek(&map, 0), 1);
    other.write_all_at(&[2], 0).unwrap();
    // A write across the end needs ownership.
    open(&here).write_all_at(&vec![0; 2 * MIB], 8192).unwrap();
    eventually(|| peek(&map, 0) == 2);
}

#[test]
fn a_mapping_is_refreshed_while_the_file_stays_shared() {
    let (_lab, here, there) = lab();
    fs::write(&here, [1; 16384]).unwrap();
    let (file, other) = (open(&here), open(&there));
    let Some(map) = map(&file) else { return };
    let take_turns = || [&file, &other].map(|file| file.write_all_at(&[0], 10_000).unwrap());
    for value in 2..5 {
        other.write_all_at(&[value], 0).unwrap();
        eventually(|| {
            take_turns();
            peek(&map, 0) == value
        });
    }
}

/// Setting a file's times hands its lease back, so the next writer has nothing to recall.
#[test]
fn a_mapping_is_refreshed_when_its_host_gives_the_lease_up_unasked() {
    let (_lab, here, there) = lab();
    fs::write(&there, [1; 8192]).unwrap();
    let (file, other) = (open(&here), open(&there));
    let Some(map) = map(&file) else { return };
    assert_eq!(peek(&map, 0), 1);
    // The file is then contended, so meta grants no lease with its answer.
    other.write_all_at(&[2], 0).unwrap();
    eventually(|| peek(&map, 0) == 2);
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    other.write_all_at(&[3], 0).unwrap();
    eventually(|| peek(&map, 0) == 3);
}

#[test]
fn stores_are_visible_here_at_once_and_elsewhere_after_msync_or_munmap() {
    let (_lab, here, there) = lab();
    fs::write(&here, [1; 5000]).unwrap();
    let (file, other) = (open(&here), open(&there));
    let Some(mut map) = map(&file) else { return };
    let byte = |file: &File| {
        let mut byte = [0];
        file.read_exact_at(&mut byte, 4999).map(|()| byte[0]).unwrap()
    };
    map[4999] = 2;
    assert_eq!(byte(&file), 2);
    map[4999] = 3;
    map.flush().unwrap();
    assert_eq!(byte(&other), 3);
    map[4999] = 4;
    drop(map);
    assert_eq!((byte(&other), other.metadata().unwrap().len()), (4, 5000));
}

#[test]
fn dirty_pages_do_not_undo_another_hosts_truncate() {
    let (_lab, here, there) = lab();
    fs::write(&here, vec![1; MIB]).unwrap();
    let Some(mut map) = map(&open(&here)) else { return };
    map.fill(2);
    open(&there).set_len(100).unwrap();
    drop(map);
    assert_eq!(fs::read(&there).unwrap().len(), 100);
}

#[test]
fn sendfile_is_fresh_after_a_reopen() {
    let (_lab, here, there) = lab();
    for contents in ["first", "again", "and longer"] {
        open(&there).write_all_at(contents.as_bytes(), 0).unwrap();
        assert_eq!(sent(&here), contents);
    }
}

#[test]
fn copy_file_range_copies_the_latest_bytes() {
    let (_lab, here, there) = lab();
    let bytes: Vec<u8> = (0..9 * MIB + 1).map(|index| (index % 251) as u8).collect();
    fs::write(&there, &bytes).unwrap();
    fs::copy(&here, here.with_extension("copy")).unwrap();
    assert!(fs::read(there.with_extension("copy")).unwrap() == bytes);
}

/// After another host's `chmod` the kernel takes the two descriptors for different files.
#[test]
fn copy_file_range_refuses_ranges_of_one_file_that_overlap() {
    let (_lab, here, there) = lab();
    fs::write(&here, "abcd").unwrap();
    let older = open(&here);
    fs::set_permissions(&there, fs::Permissions::from_mode(0o660)).unwrap();
    let copy = |mut to| rustix::fs::copy_file_range(&older, Some(&mut 0), open(&here), Some(&mut to), 4);
    assert_eq!([copy(3), copy(4)], [Err(rustix::io::Errno::INVAL), Ok(4)]);
    assert_eq!(fs::read(&there).unwrap(), b"abcdabcd");
}

#[test]
fn a_truncating_open_of_a_running_program_fails_and_changes_nothing() {
    use rustix::fs::{Mode, OFlags};
    let (_lab, here, there) = lab();
    // A child of another test could inherit a descriptor of ours, and hold the file open for writing.
    assert!(std::process::Command::new("cp").arg("/bin/sleep").arg(&here).status().unwrap().success());
    let mut program = std::process::Command::new(&here).arg("60").spawn().unwrap();
    let outcome = rustix::fs::open(&here, OFlags::RDONLY | OFlags::TRUNC, Mode::empty()).map(drop);
    program.kill().unwrap();
    program.wait().unwrap();
    assert_eq!(outcome, Err(rustix::io::Errno::TXTBSY));
    assert!(std::fs::read(there).unwrap() == std::fs::read("/bin/sleep").unwrap());
}
