//! Users of one mount are kept apart, by attributes that are never stale.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use catena_client::{Client, Config, ROOT};
use catena_lab::{Kind, Options, ScratchLab};
use catena_wire::meta::VolumeId;
use catena_wire::{Authority, DAY, Expiry, Role, Scope, Volumes};
use rustix::fs::{Gid, Mode, Timespec, Timestamps, UTIME_NOW, Uid, XattrFlags, fchmod, fchown, futimens};
use rustix::io::Errno;
use rustix::thread::{self, CapabilitySet, CapabilitySets};

use crate::page_cache::{map, peek};
use crate::{lab, lacks, open, shell};

pub const NOBODY: u32 = 65534;

fn nobody_can(script: &str, path: &Path) -> bool {
    shell(script, path).uid(NOBODY).gid(NOBODY).stderr(Stdio::null()).status().unwrap().success()
}

pub fn chmod(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

#[test]
fn a_chmod_on_one_host_binds_users_of_another_at_once() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    chmod(lab.directory().root(), 0o755);
    fs::write(&here, "").unwrap();
    for (mode, readable) in [(0o644, true), (0o600, false), (0o604, true)] {
        chmod(&there, mode);
        assert_eq!(nobody_can(r#"cat "$1""#, &here), readable, "mode {mode:o}");
        assert!(!nobody_can(r#"echo >>"$1""#, &here));
    }
}

/// Whether another user can read the file after each change of its mode, while this host writes it without pause. Each
/// write makes the kernel ignore the attributes that are on their way to it.
pub fn readable_amid_writes(file: &fs::File, here: &Path, there: &Path) -> [bool; 5] {
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    file.write_all_at(b"x", 0).unwrap();
                }
            });
        }
        let readable = [0o600, 0o644, 0o600, 0o604, 0o640].map(|mode| {
            chmod(there, mode);
            nobody_can(r#"cat "$1" >/dev/null"#, here)
        });
        is_done.store(true, Relaxed);
        readable
    })
}

#[test]
fn a_chmod_binds_another_host_that_maps_the_file_too_and_its_owner_keeps_one_set_of_pages() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    chmod(lab.directory().root(), 0o755);
    fs::write(&here, [0; 8192]).unwrap();
    let file = open(&here);
    let Some(mut older) = map(&file) else { return };
    older[5000] = 1;
    for _ in 0..4 {
        assert_eq!(readable_amid_writes(&file, &here, &there), [false, true, false, true, false]);
    }
    let newer = map(&open(&here)).unwrap();
    assert_eq!(peek(&newer, 5000), 1);
    older[5000] = 2;
    assert_eq!(peek(&newer, 5000), 2);
}

#[test]
fn a_chmod_binds_another_host_that_keeps_writing_the_file() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    chmod(lab.directory().root(), 0o755);
    let file = open(&here);
    assert_eq!(readable_amid_writes(&file, &here, &there), [false, true, false, true, false]);

    let linked = here.with_file_name("linked");
    fs::hard_link(&here, &linked).unwrap();
    fs::copy(&here, here.with_file_name("copied")).unwrap();
    fs::write(&linked, "through the new node").unwrap();
    assert_eq!(fs::metadata(&linked).unwrap().ino(), file.metadata().unwrap().ino());
    assert_eq!(std::io::read_to_string(&file).unwrap(), "through the new node");
}

/// No lookup refreshes the root's attributes in the kernel, so only the recall can.
#[test]
fn attributes_that_the_kernel_caches_are_taken_back_before_they_change() {
    let (_lab, here, there) = lab();
    let (here, there) = (here.parent().unwrap(), there.parent().unwrap());
    fs::metadata(here).unwrap();
    chmod(there, 0o750);
    assert_eq!(fs::metadata(here).unwrap().mode() & 0o777, 0o750);
}

#[test]
fn an_ordinary_users_change_clears_set_id_bits() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    chmod(lab.directory().root(), 0o755);
    fs::write(&here, "").unwrap();
    for change in [r#"echo >>"$1""#, r#": >"$1""#, r#"truncate -s 9 "$1""#, r#"fallocate -l 99 "$1""#] {
        chmod(&there, 0o6777);
        assert!(shell(change, &here).status().unwrap().success());
        assert_eq!(fs::metadata(&there).unwrap().mode() & 0o7777, 0o6777, "root keeps them: {change}");
        assert!(nobody_can(change, &here));
        assert_eq!(fs::metadata(&there).unwrap().mode() & 0o7777, 0o777, "{change}");
        chmod(&there, 0o2666);
        assert!(nobody_can(change, &here));
        assert_eq!(fs::metadata(&there).unwrap().mode() & 0o7777, 0o666, "not executable: {change}");
    }
}

/// Runs `work` on a thread of the user `nobody`, which keeps only `capabilities`.
fn as_nobody<T: Send>(capabilities: CapabilitySet, work: impl FnOnce() -> T + Send) -> T {
    let become_nobody = || {
        let (user, group) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
        thread::set_keep_capabilities(true)?;
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
        let inheritable = CapabilitySet::empty();
        thread::set_capabilities(
            None,
            CapabilitySets { effective: capabilities, permitted: capabilities, inheritable },
        )
    };
    std::thread::scope(|scope| scope.spawn(|| become_nobody().map(|()| work())).join().unwrap().unwrap())
}

#[test]
fn a_former_owner_cannot_change_what_another_host_has_given_away() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    chmod(lab.directory().root(), 0o755);
    fs::create_dir(&there).unwrap();
    fs::write(there.join("file"), "").unwrap();
    // A file, a directory, and the mount's root.
    for name in ["file/file", "file", ""] {
        let [here, there] = [&here, &there].map(|path| path.parent().unwrap().join(name));
        chown(&there, Some(NOBODY), Some(1)).unwrap();
        let held = fs::File::open(&here).unwrap();
        chown(&there, Some(1), None).unwrap();
        chmod(&there, 0o700);
        let time = |tv_nsec| Timespec { tv_sec: 0, tv_nsec };
        let set_times = |nanoseconds| {
            futimens(
                &held,
                &Timestamps { last_access: time(nanoseconds), last_modification: time(nanoseconds) },
            )
        };
        let outcomes = as_nobody(CapabilitySet::empty(), || {
            let chown = |user: Option<u32>, group: Option<u32>| {
                fchown(&held, user.map(Uid::from_raw), group.map(Gid::from_raw))
            };
            [
                fchmod(&held, Mode::all()),
                chown(Some(NOBODY), None),
                chown(None, Some(NOBODY)),
                set_times(0),
                set_times(UTIME_NOW),
            ]
        });
        assert_eq!(
            outcomes,
            [Errno::PERM, Errno::PERM, Errno::PERM, Errno::PERM, Errno::ACCESS].map(Err),
            "{name}"
        );
        let found = fs::metadata(&there).unwrap();
        assert_eq!((found.uid(), found.gid(), found.mode() & 0o7777), (1, 1, 0o700));
    }
}

#[test]
fn a_capability_still_stands_in_for_ownership() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    chmod(lab.directory().root(), 0o755);
    let held = open(&here);
    let try_chmod = || as_nobody(CapabilitySet::FOWNER, || fchmod(&held, Mode::RWXU));
    assert_eq!(try_chmod(), Ok(()));
    assert_eq!(as_nobody(CapabilitySet::CHOWN, || fchown(&held, Some(Uid::from_raw(1)), None)), Ok(()));
    chown(&there, Some(2), None).unwrap();
    assert_eq!(try_chmod(), Ok(()));
}

#[test]
fn each_write_clears_the_set_id_bits_that_another_host_has_set_since_the_last() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (_lab, here, there) = lab();
    let file = open(&here);
    for _ in 0..3 {
        chmod(&there, 0o6755);
        as_nobody(CapabilitySet::empty(), || file.write_all_at(b"program", 0).unwrap());
        assert_eq!(fs::metadata(&there).unwrap().mode() & 0o7777, 0o755);
    }
}

#[test]
fn clearing_set_id_bits_does_not_undo_another_hosts_chmod() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (_lab, here, there) = lab();
    let (file, is_done) = (open(&here), AtomicBool::new(false));
    let truncate = || {
        while !is_done.load(Relaxed) {
            file.set_len(0).unwrap();
        }
    };
    let undone = std::thread::scope(|scope| {
        scope.spawn(|| as_nobody(CapabilitySet::empty(), truncate));
        let is_undone = |_: &u32| {
            [0o4777, 0o700].into_iter().for_each(|mode| chmod(&there, mode));
            (0..3).any(|_| fs::metadata(&there).unwrap().mode() & 0o7777 != 0o700)
        };
        let undone = (0..500).find(is_undone);
        is_done.store(true, Relaxed);
        undone
    });
    assert_eq!(undone, None);
}

#[test]
fn extended_attributes_are_shared_and_access_control_lists_refused() {
    let (_lab, here, there) = lab();
    fs::write(&here, "").unwrap();
    rustix::fs::setxattr(&here, "user.origin", b"crawl", XattrFlags::CREATE).unwrap();
    assert_eq!(rustix::fs::setxattr(&there, "user.origin", b"", XattrFlags::CREATE), Err(Errno::EXIST));
    let mut bytes = [0; 12];
    assert_eq!(rustix::fs::getxattr_query(&there, "user.origin"), Ok(5));
    assert_eq!(rustix::fs::getxattr(&there, "user.origin", &mut bytes[..4]), Err(Errno::RANGE));
    assert_eq!(rustix::fs::listxattr(&there, &mut bytes), Ok(12));
    assert_eq!(&bytes, b"user.origin\0");
    assert_eq!(rustix::fs::getxattr(&here, "system.posix_acl_access", &mut bytes), Err(Errno::OPNOTSUPP));
}

/// The mount has all of these cached or buffered, on root's account, when another user asks.
#[test]
fn what_one_user_has_brought_into_the_mount_is_closed_to_another() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, _) = lab();
    chmod(lab.directory().root(), 0o755);
    let root = here.parent().unwrap();
    let prepare = r#"cd "$1" && mkdir -m 700 private && mkdir -m 1777 sticky && echo secret >private/file &&
        echo secret >sticky/file && chmod 600 sticky/file && echo x >public && cat private/* sticky/* >/dev/null"#;
    assert!(shell(prepare, root).status().unwrap().success());
    let unsynced = open(&root.join("sticky/file"));
    unsynced.write_all_at(b"buffered", 0).unwrap();
    rustix::fs::setxattr(root.join("public"), "trusted.secret", b"", XattrFlags::CREATE).unwrap();

    let list_attributes =
        format!(r#"perl -e '$f = "public"; exit !syscall({}, $f, 0, 0)'"#, libc::SYS_listxattr);
    assert!(shell(&format!(r#"cd "$1" && {list_attributes}"#), root).status().unwrap().success());
    for attempt in [
        "ls private",
        "stat private/file",
        "cat private/file",
        "cat sticky/file",
        "cp sticky/file sticky/copy",
        "echo >>sticky/file",
        ": >sticky/file",
        "truncate -s 0 public",
        "touch public",
        "chmod 666 sticky/file",
        "chown nobody sticky/file",
        "rm -f sticky/file",
        "mv sticky/file sticky/taken",
        "echo >sticky/own && mv -f sticky/own sticky/file",
        "mkdir new",
        &list_attributes,
    ] {
        assert!(!nobody_can(&format!(r#"cd "$1" && {attempt}"#), root), "{attempt}");
    }
    // A hole must not show what the mount's buffers last held.
    let hole = r#"cd "$1/sticky" && truncate -s 8 hole && printf x >>hole && cmp -n 8 hole /dev/zero"#;
    assert!(nobody_can(hole, root));
    assert_eq!(fs::read(root.join("sticky/file")).unwrap(), b"buffered");
}

#[test]
fn a_mount_with_limited_credentials_gives_the_usual_errors() {
    let options = Options { servers: Some(3), drives: Some(1), volumes: Some(3), ..Options::default() };
    let lab = ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &options).unwrap();
    let client = Client::connect(Config::new(lab.credentials(Role::Client), lab.plan().managers())).unwrap();
    for volume in [1, 2] {
        client.graft(ROOT, format!("volume-{volume}").as_bytes(), VolumeId(volume)).unwrap();
    }
    client.shutdown().unwrap();
    let [free, limited] = [0, 1].map(|index| lab.directory().mount(index));
    ["file", "volume-1/file", "volume-2/file"]
        .iter()
        .for_each(|name| fs::write(free.join(name), "old").unwrap());
    let remount = |read: &str, write: Volumes| {
        let (scope, authority) =
            (Scope { read: read.parse().unwrap(), write }, lab.directory().credentials());
        let path = lab.credentials(Role::Client);
        Authority::open(&authority).unwrap().issue_within(scope, Expiry::after(DAY * 90), &path).unwrap();
        lab.restart(Kind::Mount.node(1)).unwrap();
        crate::eventually(|| limited.join("volume-1").exists());
    };
    let refusal = |name| Errno::from_io_error(&fs::write(limited.join(name), "new").unwrap_err()).unwrap();

    remount("1", "2".parse().unwrap());
    assert!(
        shell(r#"cd "$1" && df . >/dev/null && [ "$(ls -l | grep -c ^d)$(ls | wc -l)" = 22 ]"#, &limited)
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(
        ["file", "new", "volume-1/file", "volume-1/new"].map(refusal),
        [Errno::ACCESS, Errno::ACCESS, Errno::ROFS, Errno::ROFS]
    );
    fs::copy(limited.join("volume-1/file"), limited.join("volume-2/copy")).unwrap();
    assert_eq!(fs::read(free.join("volume-2/copy")).unwrap(), b"old");

    remount("0,1", Volumes::NONE);
    assert!(rustix::fs::statvfs(&limited).unwrap().f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY));
    assert!(limited.join("volume-2").is_dir());
    assert_eq!(
        Errno::from_io_error(&fs::read(limited.join("volume-2/file")).unwrap_err()),
        Some(Errno::ACCESS)
    );
    for contents in ["newer", "newest"] {
        fs::write(free.join("file"), contents).unwrap();
        assert_eq!(fs::read_to_string(limited.join("file")).unwrap(), contents);
    }
}
