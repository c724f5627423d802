//! The kernel checks a rename or a removal against what its lookups found. Another host can change that before meta acts.

use std::fs::{self, File};
use std::io::{Result, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::sync::Barrier;
use std::time::Duration;

use catena_lab::{Kind, ScratchLab};

use crate::permissions::{NOBODY, chmod};
use crate::{lab_skipping_silent_witnesses, lacks};

const TEAM: u32 = 4242;

/// Runs `calls` on a thread that the kernel takes for `NOBODY`, with `TEAM` as a supplementary group.
fn as_nobody<T: Send>(calls: impl FnOnce() -> T + Send) -> T {
    let change_and_call = || {
        // SAFETY: `setgroups` reads one ID from an array that outlives it. Raw system calls change only this thread.
        unsafe {
            libc::syscall(libc::SYS_setgroups, 1, [TEAM].as_ptr());
            libc::syscall(libc::SYS_setfsgid, NOBODY);
            libc::syscall(libc::SYS_setfsuid, NOBODY);
        }
        calls()
    };
    std::thread::scope(|scope| scope.spawn(change_and_call).join().unwrap())
}

/// Has `NOBODY` write a new file and rename it. `meanwhile` runs after the kernel's checks, while the rename waits for
/// the file's bytes to reach storage servers that are paused.
fn rename_while(lab: &ScratchLab, from: &Path, to: &Path, meanwhile: impl FnOnce() + Send) -> Result<()> {
    let (servers, written) = (lab.plan().nodes(Kind::Storage), Barrier::new(2));
    servers.iter().for_each(|&server| lab.pause(server).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            written.wait();
            std::thread::sleep(Duration::from_millis(300));
            meanwhile();
            servers.iter().for_each(|&server| lab.resume(server).unwrap());
        });
        as_nobody(|| {
            let file = File::create(from).and_then(|mut file| file.write_all(b"buffered").map(|()| file));
            written.wait();
            file.and_then(|_open| fs::rename(from, to))
        })
    })
}

#[test]
fn a_rename_is_checked_against_what_it_really_moves_and_replaces() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab_skipping_silent_witnesses();
    chmod(lab.directory().root(), 0o755);
    for (name, mode) in [("", 0o777), ("sticky", 0o1777), ("open", 0o777), ("team", 0o770)] {
        fs::create_dir(there.join(name)).unwrap();
        chmod(&there.join(name), mode);
    }

    let create = || drop(File::create_new(there.join("sticky/model")).unwrap());
    let replaced = rename_while(&lab, &here.join("sticky/mine"), &here.join("sticky/model"), create);
    assert_eq!(replaced.map_err(|error| error.raw_os_error()), Err(Some(libc::EPERM)));
    assert_eq!(fs::metadata(there.join("sticky/model")).unwrap().uid(), 0);

    let swap = || {
        fs::remove_file(there.join("source")).unwrap();
        fs::create_dir(there.join("source")).unwrap();
    };
    let moved = rename_while(&lab, &here.join("source"), &here.join("open/taken"), swap);
    assert_eq!(moved.map_err(|error| error.raw_os_error()), Err(Some(libc::EACCES)));

    // FUSE does not tell the mount of supplementary groups, but they count.
    chown(there.join("team"), None, Some(TEAM)).unwrap();
    as_nobody(|| fs::rename(here.join("team"), here.join("open/team"))).unwrap();
    as_nobody(|| fs::remove_file(here.join("sticky/mine"))).unwrap();
}
