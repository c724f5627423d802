//! The kernel remembers a size for each file, which another host can change at any time.

use std::fs::{self, File, OpenOptions};
use std::io::{IoSlice, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use catena_lab::kernel_is_at_least;
use io_uring::{IoUring, opcode, squeue, types};
use rustix::fs::FallocateFlags;
use rustix::io::ReadWriteFlags;

use crate::{MIB, lab, lacks, open};

const AIO_READ: u16 = 0;
pub const AIO_WRITE: u16 = 1;

pub fn open_direct(path: &Path) -> File {
    OpenOptions::new().read(true).write(true).custom_flags(libc::O_DIRECT).open(path).unwrap()
}

/// The descriptor cannot read, so its host does not follow the size, and the kernel keeps an old one.
pub fn open_to_write(path: &Path, flags: i32) -> File {
    open_either_way(path, flags, false)
}

/// If the descriptor `may_read`, its host follows the size. The kernel then keeps an old one only if the file shrinks.
pub fn open_either_way(path: &Path, flags: i32, may_read: bool) -> File {
    let mut options = OpenOptions::new();
    options.read(may_read).write(true).create(true).truncate(false).custom_flags(flags).open(path).unwrap()
}

/// `pwritev2` with `RWF_APPEND`. Returns the length, or a negated error number.
pub fn flagged_append(file: &File, bytes: &[u8]) -> i64 {
    let vector = [IoSlice::new(&[]), IoSlice::new(bytes)];
    rustix::io::pwritev2(file, &vector, 0, ReadWriteFlags::APPEND)
        .map_or_else(|errno| -i64::from(errno.raw_os_error()), |length| length as i64)
}

/// Gives a call that will block the time to get there.
fn settle() {
    std::thread::sleep(std::time::Duration::from_millis(200));
}

/// One operation through `io_submit`. Returns its length, or a negated error number.
fn asynchronously(operation: u16, file: &File, buffer: *mut u8, length: u64, offset: u64) -> i64 {
    with_flags(0, operation, file, buffer, length, offset)
}

pub fn with_flags(flags: i32, operation: u16, file: &File, buffer: *mut u8, length: u64, offset: u64) -> i64 {
    let kind_and_file = u64::from(operation) | (file.as_raw_fd() as u64) << 32;
    let request: [u64; 8] = [0, (flags as u64) << 32, kind_and_file, buffer as u64, length, offset, 0, 0];
    let (mut context, mut event) = (0_u64, [0_i64; 4]);
    // SAFETY: the arrays have the layouts of `iocb` and `io_event`, and outlive the context. The kernel
    // checks `buffer`, which the callers do not touch meanwhile.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1_u64, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1_u64, &[request.as_ptr()]), 1);
        assert_eq!(libc::syscall(libc::SYS_io_getevents, context, 1_u64, 1_u64, &raw mut event, 0_u64), 1);
        libc::syscall(libc::SYS_io_destroy, context);
    }
    event[2]
}

/// As `asynchronously`, through a ring.
fn through(ring: &mut IoUring, operation: squeue::Entry) -> i32 {
    // SAFETY: the memory that these tests name is static, or does not exist.
    unsafe { ring.submission().push(&operation).unwrap() };
    ring.submit_and_wait(1).unwrap();
    ring.completion().next().unwrap().result()
}

#[test]
fn reads_and_appends_ignore_it_but_the_position_after_an_append_does_not() {
    let (_lab, here, there) = lab();
    let mut appender = open_to_write(&here, libc::O_APPEND);
    open(&there).write_all_at(b"theirs ", 0).unwrap();
    let mut bytes = [0; 20];
    assert_eq!(open_direct(&there).read_at(&mut bytes, 0).unwrap(), 7);
    appender.write_all(b"ours").unwrap();
    assert_eq!(appender.stream_position().unwrap(), 4);
    assert_eq!(appender.seek(SeekFrom::End(0)).unwrap(), 11);
    let mut follower = OpenOptions::new().read(true).append(true).open(&here).unwrap();
    open(&there).write_all_at(b" and", 11).unwrap();
    follower.write_all(b" more").unwrap();
    assert_eq!(follower.stream_position().unwrap(), 20);
    assert_eq!(follower.read_at(&mut bytes, 0).unwrap(), 20);
    assert_eq!(&bytes, b"theirs ours and more");
}

#[test]
fn an_append_asked_of_one_call_goes_to_the_true_end() {
    let (_lab, here, there) = lab();
    for may_read in [false, true] {
        fs::write(&here, "").unwrap();
        let [near, far] = [&here, &there].map(|path| open_either_way(path, 0, may_read));
        let append = |file, bytes: &[u8]| assert_eq!(flagged_append(file, bytes), bytes.len() as i64);
        near.write_all_at(b"1", 0).unwrap();
        for (file, record) in [(&far, b"22"), (&near, b"33"), (&near, b"44"), (&far, b"55")] {
            append(file, record);
        }
        // The kernel cuts this one in two.
        let long = Vec::from_iter((0..17 * MIB).map(|index| (index % 251) as u8));
        append(&near, &long);
        append(&near, b"6");
        near.write_all_at(b"7", 1).unwrap();
        assert!(
            fs::read(&there).unwrap() == [b"172334455", &long[..], b"6"].concat(),
            "may read: {may_read}"
        );
    }
}

fn ring_write(file: &File, bytes: &'static [u8], offset: u64, flags: i32) -> squeue::Entry {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
    write.offset(offset).rw_flags(flags).build()
}

#[test]
fn so_does_an_asynchronous_one_while_a_plain_write_at_the_same_size_stays_in_place() {
    let (_lab, here, there) = lab();
    let has_rings =
        !lacks(IoUring::new(8).is_ok() && kernel_is_at_least(6, 10), "io_uring of Linux 6.10, in part");
    let ways = [(false, false), (true, false), (false, has_rings), (true, has_rings)];
    for ((is_direct, by_ring), may_read) in ways.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        fs::write(&here, "").unwrap();
        let flags = if is_direct { libc::O_DIRECT } else { 0 };
        let near = open_either_way(&here, flags, may_read);
        let far = open(&there);
        let mut ring = by_ring.then(|| IoUring::new(8).unwrap());
        let mut write = |bytes: &'static [u8], offset, flags| match &mut ring {
            Some(ring) => i64::from(through(ring, ring_write(&near, bytes, offset, flags))),
            None => {
                with_flags(flags, AIO_WRITE, &near, bytes.as_ptr().cast_mut(), bytes.len() as u64, offset)
            }
        };
        far.write_all_at(b"theirs", 0).unwrap();
        assert_eq!(write(b"T", 0, 0), 1);
        assert_eq!(write(b" ours", 0, libc::RWF_APPEND), 5);
        far.write_all_at(b" again", 11).unwrap();
        assert_eq!(write(b"!", 0, libc::RWF_APPEND), 1);
        let found = fs::read_to_string(&there).unwrap();
        assert_eq!(found, "Theirs ours again!", "direct: {is_direct}, by ring: {by_ring}");
    }
}

/// As `through`, but both entries of the ring are written over before the operation starts.
fn without_trace(ring: &mut IoUring, operation: squeue::Entry) -> i32 {
    let (gate, mut opener) = std::io::pipe().unwrap();
    let wait = opcode::PollAdd::new(types::Fd(gate.as_raw_fd()), libc::POLLIN as u32).build();
    let nothing = opcode::Nop::new().build();
    for batch in [[wait.flags(squeue::Flags::IO_LINK), operation.user_data(1)], [nothing.clone(), nothing]] {
        // SAFETY: as in `through`.
        unsafe { ring.submission().push_multiple(&batch).unwrap() };
        ring.submit().unwrap();
    }
    opener.write_all(b"x").unwrap();
    crate::eventually(|| ring.submit_and_wait(4).is_ok() && ring.completion().len() == 4);
    let results = Vec::from_iter(ring.completion());
    results.iter().find(|result| result.user_data() == 1).unwrap().result()
}

#[test]
fn a_rings_write_that_may_be_an_append_is_refused_rather_than_lose_anything() {
    let ring = IoUring::new(2);
    if lacks(ring.is_ok(), "io_uring") {
        return;
    }
    let (mut ring, (_lab, here, there)) = (ring.unwrap(), lab());
    let (near, far) = (open_to_write(&here, 0), open(&there));
    let mut write = |bytes, offset, flags| without_trace(&mut ring, ring_write(&near, bytes, offset, flags));
    // Slices of one file.
    far.write_all_at(b"33", 4).unwrap();
    assert_eq!([write(b"11", 0, 0), write(b"11", 0, 0), write(b"22", 2, 0)], [-libc::EINTR, 2, 2]);
    far.write_all_at(b"00", 6).unwrap();
    // The kernel's size is 6.
    assert_eq!([write(b"44", 0, libc::RWF_APPEND), write(b"44", 0, libc::RWF_APPEND)], [-libc::EINTR, 2]);
    far.write_all_at(b"55", 10).unwrap();
    assert_eq!([write(b"6", 10, 0), write(b"6", 10, 0)], [-libc::EINTR, 1]);
    assert_eq!(fs::read(&there).unwrap(), b"112233004465");
}

/// The `stat` raises the size under the inode lock, so no append can have the old size.
#[test]
fn a_write_at_a_size_that_a_stat_has_replaced_is_not_refused() {
    let ring = IoUring::new(2);
    if lacks(ring.is_ok(), "io_uring") {
        return;
    }
    let (mut ring, (_lab, here, there)) = (ring.unwrap(), lab());
    let (near, far) = (open_to_write(&here, 0), open(&there));
    near.write_all_at(b"11", 0).unwrap();
    far.write_all_at(b"22", 2).unwrap();
    near.metadata().unwrap();
    near.write_all_at(b"33", 4).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(2100));
    let mut write = |bytes, offset| without_trace(&mut ring, ring_write(&near, bytes, offset, 0));
    assert_eq!([write(b"4", 3), write(b"5", 2)], [1, 1]);
    assert_eq!(fs::read(&there).unwrap(), b"115433");
}

/// After another host's `chmod` the kernel has two nodes for the file, and a size for each.
#[test]
fn an_append_asked_of_one_call_ignores_the_size_of_either_node() {
    let (_lab, here, there) = lab();
    let older = open_to_write(&here, 0);
    fs::set_permissions(&there, fs::Permissions::from_mode(0o660)).unwrap();
    let newer = open_to_write(&here, 0);
    newer.write_all_at(b"1", 0).unwrap();
    for (file, record) in [(&older, b"22"), (&newer, b"33"), (&older, b"44")] {
        assert_eq!(flagged_append(file, record), 2);
    }
    assert_eq!(fs::read(&there).unwrap(), b"1223344");
}

#[test]
fn one_call_can_ask_not_to_append() {
    let (_lab, here, there) = lab();
    let appender = OpenOptions::new().append(true).create(true).open(&here).unwrap();
    (&appender).write_all(b"ours ").unwrap();
    let overwrite = |bytes: &[u8], offset| {
        let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
        rustix::io::pwritev2(&appender, &[IoSlice::new(bytes)], offset, flags)
    };
    if lacks(kernel_is_at_least(6, 9), "Linux 6.9") {
        return;
    }
    assert_eq!(overwrite(b"O", 0), Ok(1));
    open(&there).write_all_at(b"theirs", 5).unwrap();
    assert_eq!(overwrite(b"T", 5), Ok(1));
    assert_eq!(fs::read(&there).unwrap(), b"Ours Theirs");
}

#[test]
fn an_asynchronous_call_that_asks_not_to_append_is_not_appended() {
    if lacks(kernel_is_at_least(6, 9), "Linux 6.9") {
        return;
    }
    let (_lab, here, there) = lab();
    // Past the end, and at the size that the kernel remembers, where the request is that of an append.
    for offset in [20, 4] {
        fs::write(&here, "ours").unwrap();
        let (appender, mut bytes) = (OpenOptions::new().append(true).open(&here).unwrap(), *b"X");
        open(&there).write_all_at(b"theirs", 4).unwrap();
        let outcome = with_flags(libc::RWF_NOAPPEND, AIO_WRITE, &appender, bytes.as_mut_ptr(), 1, offset);
        let found = fs::read(&there).unwrap().iter().position(|&byte| byte == b'X');
        assert_eq!((outcome, found), (1, Some(offset as usize)));
    }
}

#[test]
fn an_asynchronous_read_sees_growth_after_a_stat() {
    let (_lab, here, there) = lab();
    fs::write(&here, "").unwrap();
    let file = open_direct(&here);
    fs::write(&there, [7; 4096]).unwrap();
    file.metadata().unwrap();
    let mut bytes = [0; 4096];
    assert_eq!(asynchronously(AIO_READ, &file, bytes.as_mut_ptr(), 4096, 0), 4096);
    assert_eq!(bytes, [7; 4096]);
}

#[test]
fn a_failed_asynchronous_write_does_not_truncate_to_it() {
    let (_lab, here, there) = lab();
    fs::write(&here, "short").unwrap();
    let file = open_to_write(&here, libc::O_DIRECT);
    fs::write(&there, [7; 8192]).unwrap();
    assert_eq!(asynchronously(AIO_WRITE, &file, std::ptr::null_mut(), 4096, 4096), -i64::from(libc::EFAULT));
    assert_eq!(fs::read(&there).unwrap(), [7; 8192]);
    file.set_len(5).unwrap();
    assert_eq!(fs::read(&there).unwrap(), [7; 5]);
}

#[test]
fn nor_does_one_that_came_through_a_ring() {
    let ring = IoUring::new(2);
    if lacks(ring.is_ok(), "io_uring") {
        return;
    }
    let (mut ring, (_lab, here, there)) = (ring.unwrap(), lab());
    fs::write(&here, "short").unwrap();
    let file = open_to_write(&here, libc::O_DIRECT);
    let descriptor = types::Fd(file.as_raw_fd());
    let bad_write = opcode::Write::new(descriptor, std::ptr::null(), 4096).offset(4096).build();
    for has_allocated in [false, true] {
        if has_allocated {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 5).unwrap();
        }
        fs::write(&there, [7; 8192]).unwrap();
        assert_eq!(through(&mut ring, bad_write.clone()), -libc::EFAULT);
        assert_eq!(fs::read(&there).unwrap(), [7; 8192], "allocated: {has_allocated}");
        if has_allocated {
            file.set_len(5).unwrap();
        } else if lacks(kernel_is_at_least(6, 9), "Linux 6.9") {
            return;
        } else {
            assert_eq!(through(&mut ring, opcode::Ftruncate::new(descriptor, 5).build()), 0);
        }
        assert_eq!(fs::read(&there).unwrap(), [7; 5]);
    }
}

/// During a truncate, some kernels give `stat` the size that they remember if that is smaller than our answer.
#[test]
fn a_stat_during_this_hosts_truncate_does_not_give_the_size_last_seen() {
    let (lab, here, there) = lab();
    let (near, far) = (open_to_write(&here, 0), open(&there));
    near.set_len(100).unwrap();
    assert_eq!(near.metadata().unwrap().len(), 100);
    far.set_len(200).unwrap();
    let meta = lab.plan().nodes(catena_lab::Kind::Meta)[0];
    lab.pause(meta).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| near.set_len(300).unwrap());
        settle();
        let size = scope.spawn(|| near.metadata().unwrap().len());
        settle();
        lab.resume(meta).unwrap();
        assert!(matches!(size.join().unwrap(), 200 | 300));
    });
}

/// The call that makes the kernel prefer its own size begins only after `stat` has asked.
#[test]
fn a_stat_overtaken_by_this_hosts_fallocate_does_not_give_the_size_last_seen() {
    let (lab, here, there) = lab();
    let (near, far) = (open_to_write(&here, 0), open(&there));
    near.set_len(100).unwrap();
    far.set_len(200).unwrap();
    let meta = lab.plan().nodes(catena_lab::Kind::Meta)[0];
    lab.pause(meta).unwrap();
    std::thread::scope(|scope| {
        let size = scope.spawn(|| near.metadata().unwrap().len());
        settle();
        scope.spawn(|| rustix::fs::fallocate(&near, FallocateFlags::empty(), 0, 300).unwrap());
        settle();
        lab.resume(meta).unwrap();
        assert!(matches!(size.join().unwrap(), 200 | 300));
    });
}

#[test]
fn raising_it_leaves_cached_pages_right() {
    let (_lab, here, there) = lab();
    let (near, far) = (open(&here), open(&there));
    let mut expected = Vec::new();
    for (value, added) in (1..).zip([1, 100, 3995, 1, 5000]) {
        far.write_all_at(&vec![value; added], expected.len() as u64).unwrap();
        expected.resize(expected.len() + added, value);
        assert_eq!(near.metadata().unwrap().len(), expected.len() as u64);
        let (mut from, into) = std::io::pipe().unwrap();
        assert_eq!(rustix::fs::sendfile(into, &near, Some(&mut 0), 1 << 16), Ok(expected.len()));
        let mut cached = Vec::new();
        from.read_to_end(&mut cached).unwrap();
        assert_eq!(cached, expected);
    }
}
