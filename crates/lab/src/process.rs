//! Processes that outlive the command that started them.
//!
//! Process ids are reused, so after a crash or a reboot a saved id may belong to an unrelated process. So a process is
//! known by its id, the tick at which it started, and the boot.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, getpgid, kill_process, kill_process_group, setsid, waitpid};
use serde::{Deserialize, Serialize};

use crate::poll;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Process {
    pub id: u32,
    start_tick: u64,
    boot: String,
}

struct Stat {
    state: char,
    session: u32,
    threads: u64,
    start_tick: u64,
}

impl Process {
    /// Starts `command` in a session of its own, with its output appended to `log`.
    pub fn spawn(mut command: Command, log: &Path) -> Result<Self> {
        // SAFETY: `setsid` is a single system call, which is safe between fork and exec.
        unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
        let log = log.to_owned();
        let id = without_descriptors(move || {
            let log = fs::File::options().create(true).append(true).open(log)?;
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            let child = command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()));
            anyhow::Ok(child?.id())
        })?;
        let stat = stat(format!("/proc/{id}")).context("cannot find the new process; is /proc mounted?")?;
        Ok(Self { id, start_tick: stat.start_tick, boot: boot() })
    }

    /// The process with this ID, if it is in the session that this process leads or has led. An ID is not reused while its
    /// session has members.
    pub fn member(&self, id: u32) -> Option<Self> {
        let is_reused = stat(format!("/proc/{}", self.id)).is_some_and(|it| it.start_tick != self.start_tick);
        if is_reused || boot() != self.boot {
            return None;
        }
        let stat = stat(format!("/proc/{id}")).filter(|stat| stat.session == self.id)?;
        Some(Self { id, start_tick: stat.start_tick, boot: boot() })
    }

    /// Whether any of its threads is left, and so may still hold its ports and locks.
    pub fn is_alive(&self) -> bool {
        let stat = stat(format!("/proc/{}", self.id));
        let Some(stat) = stat.filter(|stat| stat.start_tick == self.start_tick && boot() == self.boot) else {
            return false;
        };
        let ended = matches!(stat.state, 'Z' | 'X') && stat.threads <= 1;
        if ended {
            // This fails unless we are its parent, as a test is.
            let _ = waitpid(self.pid(), WaitOptions::NOHANG);
        }
        !ended
    }

    /// Whether it has been killed, or has begun to exit. With much memory or a slow disk that takes a while.
    pub fn is_dying(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id)).unwrap_or_default();
        let field = |name: &str| status.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
        let pending = field("ShdPnd:").and_then(|signals| u64::from_str_radix(signals, 16).ok());
        pending.is_some_and(|signals| signals & (1 << (libc::SIGKILL - 1)) != 0)
            || field("State:").is_none_or(|state| state.starts_with(['Z', 'X']))
    }

    /// Whether it has no thread left that could still do anything but finish a system call.
    pub fn is_stopped(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.id)).into_iter().flatten().flatten();
        threads.filter_map(|thread| stat(thread.path())).all(|stat| !matches!(stat.state, 'R' | 'S'))
    }

    /// Signals its process group, which has a mount's serving processes too. Does nothing to a process
    /// that has ended.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        self.send(signal, |pid, signal| kill_process_group(getpgid(Some(pid))?, signal))
    }

    /// Signals this process alone.
    pub fn signal_alone(&self, signal: Signal) -> Result<()> {
        self.send(signal, kill_process)
    }

    fn send(&self, signal: Signal, kill: fn(Pid, Signal) -> rustix::io::Result<()>) -> Result<()> {
        let Some(pid) = self.pid().filter(|_| self.is_alive()) else { return Ok(()) };
        match kill(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {}", self.id)),
        }
    }

    fn pid(&self) -> Option<Pid> {
        Pid::from_raw(i32::try_from(self.id).ok()?)
    }
}

/// Whether all of them ended in time.
pub(crate) fn await_exit(processes: &[Process], limit: Duration) -> bool {
    poll(limit, || Ok(!processes.iter().any(Process::is_alive))).unwrap_or(false)
}

/// Runs `work` on a thread that has no descriptors but the standard three, so that its children inherit none.
///
/// Marking them close-on-exec would not be enough. Closing the copy of a file on a FUSE mount flushes it, so a caller
/// with a file open on a paused mount could never start another process. Even unsharing the descriptor table copies and
/// closes its first 64 entries, so that is done once, when the first process is started and no mount is up yet.
pub(crate) fn without_descriptors<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static SPAWNER: LazyLock<SyncSender<Box<dyn FnOnce() + Send>>> = LazyLock::new(|| {
        let (spawner, jobs) = sync_channel(0);
        std::thread::spawn(move || {
            // SAFETY: only this new thread's private copy of the table loses the descriptors, and the callers'
            // work uses none but those that it opens and closes itself. Before Linux 5.9 the call just fails.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
            jobs.into_iter().for_each(|job| drop(std::thread::spawn(job)));
        });
        spawner
    });
    let (finish, outcome) = sync_channel(1);
    SPAWNER.send(Box::new(move || drop(finish.send(work())))).expect("the spawner thread never ends");
    outcome.recv().expect("starting a process does not panic")
}

/// Looks on the PATH, and where Debian keeps the administrator's programs.
pub(crate) fn find_program(name: &str) -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let directories = std::env::split_paths(&path).chain(["/usr/bin", "/usr/sbin"].map(PathBuf::from));
    directories.map(|directory| directory.join(name)).find(|program| program.is_file())
}

fn boot() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().into()
}

fn stat(directory: impl AsRef<Path>) -> Option<Stat> {
    let text = fs::read_to_string(directory.as_ref().join("stat")).ok()?;
    // The program's name comes first, in parentheses, and may hold anything.
    let fields: Vec<_> = text.rsplit_once(')')?.1.split_whitespace().collect();
    Some(Stat {
        state: fields.first()?.chars().next()?,
        session: fields.get(3)?.parse().ok()?,
        threads: fields.get(17)?.parse().ok()?,
        start_tick: fields.get(19)?.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn sleeper() -> Process {
        let mut command = Command::new("sleep");
        command.arg("100");
        Process::spawn(command, Path::new("/dev/null")).unwrap()
    }

    #[test]
    fn an_unrelated_process_with_the_same_id_is_left_alone() {
        let unrelated = sleeper();
        let earlier = Process { start_tick: unrelated.start_tick - 1, ..unrelated.clone() };
        let before_reboot = Process { boot: "another".into(), ..unrelated.clone() };
        for stale in [earlier, before_reboot] {
            assert!(!stale.is_alive());
            stale.signal(Signal::KILL).unwrap();
        }
        unrelated.signal(Signal::STOP).unwrap();
        assert!(poll(TIMEOUT, || Ok(unrelated.is_stopped())).unwrap());
        assert!(unrelated.is_alive() && !unrelated.is_dying());
        unrelated.signal(Signal::KILL).unwrap();
        assert!(unrelated.is_dying());
        assert!(await_exit(&[unrelated], TIMEOUT));
    }
}
