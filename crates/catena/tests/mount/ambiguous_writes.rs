//! Writes and truncates whose requests look alike must never destroy another host's bytes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::FallocateFlags;

use crate::stale_size::{AIO_WRITE, flagged_append, open_either_way, open_to_write, with_flags};
use crate::{MIB, lab, open};

/// Runs `check` with one file's name on two mounts.
fn on_two_hosts(check: impl Fn(&Path, &Path)) {
    let (_lab, here, there) = lab();
    check(&here, &there);
}

#[test]
fn flagged_appends_from_two_hosts_all_land() {
    on_two_hosts(|here, there| {
        let (near, far) = (open_to_write(here, 0), open_to_write(there, 0));
        assert_eq!(flagged_append(&far, b"first,"), 6);
        assert_eq!(flagged_append(&near, b"second,"), 7);
        let record = |host, index| format!("{host}-{index},");
        std::thread::scope(|scope| {
            for (host, file) in [&near, &far].into_iter().enumerate() {
                scope.spawn(move || {
                    for index in 0..50 {
                        assert!(flagged_append(file, record(host, index).as_bytes()) > 0);
                    }
                });
            }
        });
        let found = fs::read_to_string(there).unwrap();
        assert!(found.starts_with("first,second,") && found.matches(',').count() == 102, "{found}");
        assert!((0..100).all(|index| found.contains(&record(index % 2, index / 2))), "{found}");
    });
}

#[test]
fn a_failed_asynchronous_write_changes_no_size_but_ftruncate_does() {
    on_two_hosts(|here, there| {
        let cases = [(false, &[7; 8192][..]), (true, &[7; 8192]), (false, b"ab")];
        for (may_read, (has_allocated, theirs)) in
            [false, true].into_iter().flat_map(|may_read| cases.map(|case| (may_read, case)))
        {
            fs::write(here, "short").unwrap();
            let file = open_either_way(here, libc::O_DIRECT, may_read);
            if has_allocated {
                rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 5).unwrap();
            }
            // The kernel asks the same before a real truncate.
            rustix::fs::getxattr(here, "security.capability", &mut [0; 20]).unwrap_err();
            fs::write(there, theirs).unwrap();
            let outcome = with_flags(0, AIO_WRITE, &file, std::ptr::null_mut(), 4096, MIB as u64);
            assert_eq!(outcome, -i64::from(libc::EFAULT));
            assert_eq!(fs::read(there).unwrap(), theirs, "allocated: {has_allocated}, may read: {may_read}");

            let last_seen = file.metadata().unwrap().len();
            open(there).set_len(if has_allocated { 1 } else { 9000 }).unwrap();
            // The standard library tries again after `EINTR`.
            file.set_len(last_seen).unwrap();
            assert_eq!(fs::metadata(there).unwrap().len(), last_seen);
        }
    });
}

/// The kernel cuts it in two, and the second part is not at any size that the file has had.
#[test]
fn no_part_of_a_long_asynchronous_append_overwrites_another_hosts_bytes() {
    on_two_hosts(|here, there| {
        fs::write(here, "").unwrap();
        let (near, theirs, mut ours) =
            (open_to_write(here, libc::O_DIRECT), vec![1; 18 * MIB], vec![2; 17 * MIB]);
        fs::write(there, &theirs).unwrap();
        let outcome = with_flags(libc::RWF_APPEND, AIO_WRITE, &near, ours.as_mut_ptr(), ours.len() as u64, 0);
        assert_eq!(outcome, ours.len() as i64);
        assert!(fs::read(there).unwrap() == [&theirs[..], &ours].concat());

        fs::write(here, "").unwrap();
        let near = open_either_way(here, libc::O_DIRECT, true);
        fs::write(there, &theirs).unwrap();
        with_flags(libc::RWF_APPEND, AIO_WRITE, &near, ours.as_mut_ptr(), ours.len() as u64, 0);
        assert!(fs::read(there).unwrap().starts_with(&theirs));
    });
}

/// The kernel sends the same request for each of these appends as for a write into a gap, or past the end.
#[test]
fn a_flagged_append_goes_to_the_true_end_of_a_file_that_has_a_gap_or_has_shrunk() {
    let changes: [fn(&File); 4] = [
        |far| far.write_all_at(b"slice", 20).unwrap(),
        |far| [(20, b"slice"), (4, &[0; 5])].iter().for_each(|(at, it)| far.write_all_at(*it, *at).unwrap()),
        |far| far.set_len(0).unwrap(),
        |far| far.set_len(3).unwrap(),
    ];
    on_two_hosts(|here, there| {
        let ways = [(false, false), (true, false), (false, true), (true, true)];
        for ((is_asynchronous, may_read), change) in
            ways.into_iter().flat_map(|way| changes.map(|change| (way, change)))
        {
            fs::write(here, "head").unwrap();
            let (near, mut record) = (open_either_way(here, libc::O_DIRECT, may_read), *b"rec");
            change(&open(there));
            let before = fs::read(there).unwrap();
            let mut append = || match is_asynchronous {
                true => with_flags(libc::RWF_APPEND, AIO_WRITE, &near, record.as_mut_ptr(), 3, 0),
                false => flagged_append(&near, &record),
            };
            let outcome = append();
            assert_eq!((outcome, fs::read(there).unwrap()), (3, [&before[..], b"rec"].concat()));
        }
    });
}

#[test]
fn a_plain_write_at_the_old_end_of_a_file_that_has_shrunk_stays_in_place() {
    on_two_hosts(|here, there| {
        fs::write(here, "head").unwrap();
        let near = open(here);
        open(there).set_len(1).unwrap();
        assert_eq!(rustix::io::pwrite(&near, b"x", 4), Ok(1));
        assert_eq!(fs::read(there).unwrap(), b"h\0\0\0x");
        assert_eq!(near.metadata().unwrap().len(), 5);
    });
}

#[test]
fn a_long_append_through_a_descriptor_that_may_read_is_whole() {
    on_two_hosts(|here, there| {
        for has_shrunk in [false, true] {
            fs::write(here, if has_shrunk { "a longer record" } else { "" }).unwrap();
            let (near, mut ours) = (open_either_way(here, libc::O_DIRECT, true), vec![2; 17 * MIB]);
            fs::write(there, "theirs").unwrap();
            let outcome =
                with_flags(libc::RWF_APPEND, AIO_WRITE, &near, ours.as_mut_ptr(), ours.len() as u64, 0);
            assert_eq!(outcome, ours.len() as i64);
            assert!(fs::read(there).unwrap() == [b"theirs", &ours[..]].concat(), "{outcome}");
        }
    });
}

/// These calls do not try again, as many C programs would not.
#[test]
fn ordinary_writers_meet_no_refusal() {
    let check = |here: &Path, there: &Path, may_read: bool| {
        let write = |file: &File, value, offset: usize| {
            assert_eq!(rustix::io::pwrite(file, &[value; 1000], offset as u64), Ok(1000));
        };
        let ranks = [here, there].map(|path| open_either_way(path, 0, may_read));
        for value in [1, 2] {
            for step in 0..4 {
                write(&ranks[1], value, 10 * MIB + step * 1000);
                write(&ranks[0], value, step * 1000);
            }
        }
        let mut found = [0; 4000];
        for offset in [0, 10 * MIB as u64] {
            File::open(here).unwrap().read_exact_at(&mut found, offset).unwrap();
            assert_eq!(found, [2; 4000]);
        }
        ranks.iter().for_each(|rank| rustix::fs::ftruncate(rank, 20 * MIB as u64).unwrap());
    };
    on_two_hosts(|here, there| {
        check(here, there, false);
        check(&here.with_extension("followed"), &there.with_extension("followed"), true);
        // A checkpoint replaces another of the same size.
        for _ in 0..2 {
            rustix::fs::ftruncate(File::create(here.with_extension("new")).unwrap(), 5000).unwrap();
        }
        // The kernel reports a close late, so the earlier descriptor can seem to be open still.
        let _earlier = open(&here.with_extension("new"));
        rustix::fs::ftruncate(File::create(here.with_extension("new")).unwrap(), 5000).unwrap();
    });
}

/// The mount does not read the arguments of 32-bit system calls, so it asks for the call again.
#[cfg(target_arch = "x86_64")]
#[test]
fn a_32_bit_append_overwrites_nothing() {
    use std::os::fd::AsRawFd;

    const PWRITEV2: i32 = 379;
    if crate::lacks(Path::new("/proc/sys/abi/vsyscall32").exists(), "a kernel that runs 32-bit programs") {
        return;
    }
    let (_lab, here, there) = lab();
    let near = open_to_write(&here, 0);
    fs::write(&there, "theirs ").unwrap();
    // SAFETY: the new page holds one 32-bit `iovec` and the four bytes that it names, which the kernel only reads.
    // `rbx` and `rbp` are restored, and the other registers that the call may change are declared.
    let append = || unsafe {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_32BIT;
        let page = libc::mmap(std::ptr::null_mut(), 4096, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
        assert_ne!(page, libc::MAP_FAILED);
        page.cast::<[u32; 3]>().write([page as u32 + 8, 4, u32::from_ne_bytes(*b"ours")]);
        let mut outcome = PWRITEV2;
        std::arch::asm!(
            "push rbx", "push rbp", "mov ebx, r8d", "mov ebp, r9d", "int 0x80", "pop rbp", "pop rbx",
            inout("eax") outcome, inout("r8") near.as_raw_fd() => _, in("ecx") page as u32, in("edx") 1,
            in("esi") 0, in("edi") 0, inout("r9") libc::RWF_APPEND => _, out("r10") _, out("r11") _,
        );
        i64::from(outcome)
    };
    assert_eq!(append(), 4);
    assert_eq!(fs::read(&there).unwrap(), b"theirs ours");
}
