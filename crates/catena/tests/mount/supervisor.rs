//! Calls in flight outlive the serving process, whether it crashes or is replaced by `catena remount`.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use catena_lab::{Kind, Lab, Node};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    MIB, await_call, eventually, exit_of, lab, lab_skipping_silent_witnesses, open, process_status, shell,
};

const BINARY: &str = env!("CARGO_BIN_EXE_catena");

fn mount() -> Node {
    Kind::Mount.node(0)
}

/// Starts a script, and returns once it waits in that system call.
fn blocked_in(call: libc::c_long, script: &str, path: &Path) -> Child {
    let child = shell(script, path).stderr(Stdio::null()).spawn().unwrap();
    await_call(&child, &format!("{call} "));
    child
}

/// Returns once the mount has received this many requests that it has not answered.
fn await_requests(lab: &Lab, count: usize) {
    let url = format!("/dev/tcp/{}", lab.plan().metrics_address(mount())).replace(':', "/");
    let script = format!(r#"exec 3<>{url}; printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3; timeout 5 cat <&3"#);
    let metrics = || Command::new("bash").args(["-c", &script]).output().unwrap().stdout;
    eventually(|| String::from_utf8_lossy(&metrics()).contains(&format!("\ncatena_mount_calls {count}\n")));
}

#[test]
fn after_a_crash_a_read_in_flight_is_repeated_and_a_write_in_flight_fails() {
    let (lab, here, there) = lab_skipping_silent_witnesses();
    fs::write(&there, vec![7; MIB]).unwrap();
    let servers = lab.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| lab.pause(server).unwrap());
    let read = r#"exec perl -e 'sysread(STDIN, $_, 1 << 20); exit($_ ne "\7" x (1 << 20))' <"$1""#;
    let mut reader = shell(read, &here).spawn().unwrap();
    await_call(&reader, &format!("{} 0x0 ", libc::SYS_read));
    let write = r#"exec perl -MFcntl -e 'sysopen(F, shift, O_WRONLY | O_CREAT | O_DSYNC); syswrite(F, "k"); exit $!' "$1""#;
    let mut writer = blocked_in(libc::SYS_write, write, &here.with_extension("written"));
    await_requests(&lab, 2);

    lab.crash(mount()).unwrap();
    lab.crash(mount()).unwrap();
    servers.iter().for_each(|&server| lab.resume(server).unwrap());
    assert!(exit_of(&mut reader).success());
    assert_eq!(exit_of(&mut writer).code(), Some(libc::EIO));
}

/// The dead process has a thread that cannot exit until its successor has read the page. On kernels that let a signal
/// end the drop, `testing/regressions/test_mount_hangs.py` reaches that state through a `stat`.
#[test]
fn a_crash_while_a_page_is_being_both_read_and_dropped_does_not_hang() {
    let (lab, here, there) = lab();
    fs::write(&there, vec![7; MIB]).unwrap();
    // SAFETY: the file's bytes and size never change.
    let map = unsafe { memmap2::MmapOptions::new().map_copy_read_only(&File::open(&here).unwrap()).unwrap() };
    let servers = lab.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| lab.pause(server).unwrap());
    // The thread is not scoped, so that a failure here does not wait for it.
    let reader = std::thread::spawn(move || (map[0], map));
    await_requests(&lab, 1);
    // Each successor begins by dropping the pages that it has inherited.
    for _ in 0..2 {
        lab.crash(mount()).unwrap();
        await_requests(&lab, 1);
    }
    servers.iter().for_each(|&server| lab.resume(server).unwrap());
    eventually(|| reader.is_finished());
    assert_eq!(reader.join().unwrap().0, 7);
}

#[test]
fn a_remount_keeps_writes_locks_and_waiters_and_a_refused_one_changes_nothing() {
    let (lab, here, there) = lab();
    let holder = open(&there);
    holder.lock().unwrap();
    let [mut waiter, mut signalled] =
        [(); 2].map(|()| blocked_in(libc::SYS_flock, r#"exec flock "$1" true"#, &here));
    let remount = |command: &mut Command, arguments: &[&str]| {
        let output = command.arg("remount").arg(here.parent().unwrap()).args(arguments).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let first = lab.process_id(mount());
    for (arguments, reason) in [
        (&["--binary=/bin/false"][..], "exit status: 1"),
        (&["--", "--read-only"], "read-only cannot change"),
        (&["--", "--cache-mib=many"], "invalid value 'many'"),
        (&["--", "--managers=127.0.0.1:1", "--credentials=/missing"], "/missing"),
    ] {
        let complaint = remount(&mut Command::new(BINARY), arguments);
        assert!(complaint.contains(reason), "{complaint}");
    }
    if rustix::process::geteuid().is_root() {
        let mut as_nobody = Command::new("setpriv");
        // The program may be in a directory that only root can search.
        as_nobody.args(["--reuid=65534", "/proc/self/fd/0"]).stdin(File::open(BINARY).unwrap());
        let complaint = remount(&mut as_nobody, &[]);
        assert!(complaint.contains("only root and the mount's owner"), "{complaint}");
        // Root in a container that shares the host's network can connect to the supervisor too.
        let mut contained = Command::new("unshare");
        contained.args(["--pid", "--fork", "--mount-proc", BINARY]);
        let complaint = remount(&mut contained, &["--binary=/bin/false"]);
        assert!(complaint.contains("may not inspect the mount's supervisor"), "{complaint}");
    }
    assert_eq!(lab.process_id(mount()), first);

    let mut file = open(&here.with_extension("written"));
    file.lock().unwrap();
    file.write_all(b"never synced").unwrap();
    lab.upgrade_mount(mount(), BINARY.as_ref()).unwrap();
    let second = lab.process_id(mount());
    assert!(second != first && process_status(second.unwrap(), "Threads:") > 1);
    file.write_all_at(b"later", 0).unwrap();
    file.sync_all().unwrap();
    assert_eq!(fs::read(there.with_extension("written")).unwrap(), b"later synced");
    assert!(matches!(open(&there.with_extension("written")).try_lock(), Err(TryLockError::WouldBlock)));

    kill_process(Pid::from_child(&signalled), Signal::TERM).unwrap();
    assert!(!exit_of(&mut signalled).success() && waiter.try_wait().unwrap().is_none());
    holder.unlock().unwrap();
    assert!(exit_of(&mut waiter).success());
}
