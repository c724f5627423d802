//! Locks hold across hosts, and waiting for one holds up nobody else.

use std::fs::{self, File, TryLockError};
use std::os::fd::AsRawFd;

use catena_lab::Kind;
use rustix::process::{Pid, Signal, kill_process};

use crate::{await_call, eventually, exit_of, lab, open, process_status, shell};

fn range_lock(file: &File, command: i32, kind: i32, start: i64, length: i64) -> Option<libc::flock> {
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: length, l_pid: 0 };
    // SAFETY: the lock commands take a pointer to this structure.
    (unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } == 0).then_some(lock)
}

#[test]
fn ranges_conflict_across_hosts_until_their_file_is_closed() {
    let (_lab, here, there) = lab();
    let (ours, theirs) = (open(&here), open(&there));
    assert!(range_lock(&ours, libc::F_SETLK, libc::F_WRLCK, 10, 0).is_some());
    assert!(range_lock(&theirs, libc::F_SETLK, libc::F_RDLCK, 1 << 40, 1).is_none());
    assert!(range_lock(&theirs, libc::F_SETLK, libc::F_WRLCK, 0, 10).is_some());
    let holder = range_lock(&theirs, libc::F_GETLK, libc::F_RDLCK, 0, 0).unwrap();
    assert_eq!((i32::from(holder.l_type), holder.l_start, holder.l_len), (libc::F_WRLCK, 10, 0));
    theirs.try_lock().expect("flock and fcntl locks are independent");
    drop(ours);
    assert!(range_lock(&theirs, libc::F_SETLK, libc::F_WRLCK, 0, 0).is_some());
}

#[test]
fn a_lock_on_an_open_file_description_ends_with_it() {
    let (_lab, here, there) = lab();
    let (ours, theirs) = (open(&here), open(&there));
    assert!(range_lock(&ours, libc::F_OFD_SETLK, libc::F_WRLCK, 0, 0).is_some());
    drop(open(&here));
    assert!(range_lock(&theirs, libc::F_OFD_SETLK, libc::F_WRLCK, 0, 0).is_none());
    drop(ours);
    eventually(|| range_lock(&theirs, libc::F_OFD_SETLK, libc::F_WRLCK, 0, 0).is_some());
}

#[test]
fn hundreds_of_waiters_starve_nobody_and_all_get_their_turn() {
    const WAITERS: usize = 200;
    let (lab, here, there) = lab();
    let holder = open(&there);
    holder.lock().unwrap();
    assert!(matches!(open(&here).try_lock_shared(), Err(TryLockError::WouldBlock)));
    let waiters: Vec<_> =
        (0..WAITERS).map(|_| open(&here)).map(|file| std::thread::spawn(move || file.lock())).collect();
    eventually(|| process_status(lab.process_id(Kind::Mount.node(0)).unwrap(), "Threads:") > WAITERS);
    fs::write(here.with_extension("other"), "served").unwrap();
    assert!(!waiters.iter().any(|waiter| waiter.is_finished()));
    drop(holder);
    eventually(|| waiters.iter().all(|waiter| waiter.is_finished()));
    waiters.into_iter().for_each(|waiter| waiter.join().unwrap().unwrap());
}

#[test]
fn a_signal_ends_a_wait_and_leaves_no_lock() {
    let (_lab, here, there) = lab();
    let holder = open(&there);
    holder.lock().unwrap();
    let mut timed =
        shell(r#"exec flock --timeout 0.2 --conflict-exit-code 9 "$1" true"#, &here).spawn().unwrap();
    assert_eq!(exit_of(&mut timed).code(), Some(9));
    let mut killed = shell(r#"exec flock "$1" true"#, &here).spawn().unwrap();
    await_call(&killed, &format!("{} ", libc::SYS_flock));
    kill_process(Pid::from_child(&killed), Signal::TERM).unwrap();
    assert!(!exit_of(&mut killed).success());
    holder.unlock().unwrap();
    holder.try_lock().unwrap();
}
