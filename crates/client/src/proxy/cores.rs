//! Lets the proxy run on the cores of all its users. It starts with those of one loader, which may be bound to a single core.

use std::os::unix::net::UnixStream;

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Adds the cores of the process at the other end. A failure costs only speed.
pub(super) fn add_those_of(user: &UnixStream) -> Option<()> {
    static WIDENING: Mutex<()> = Mutex::new(());
    let theirs = sched_getaffinity(Some(Pid::from_raw(catena_wire::unix_peer(user).ok()?.pid)?)).ok()?;
    let _widening = WIDENING.lock();
    let ours = sched_getaffinity(Some(rustix::process::getpid())).ok()?;
    let mut all = ours;
    (0..CpuSet::MAX_CPU).filter(|&core| theirs.is_set(core)).for_each(|core| all.set(core));
    if all != ours {
        // The second pass finds the threads that were started during the first.
        threads().chain(threads()).for_each(|thread| _ = sched_setaffinity(Some(thread), &all));
    }
    Some(())
}

/// Lists the threads only once it is advanced.
fn threads() -> impl Iterator<Item = Pid> {
    let entries = std::iter::once("/proc/self/task").flat_map(std::fs::read_dir).flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}
