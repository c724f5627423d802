//! A serving process as its supervisor sees it: starting it, and learning that it has ended.
//!
//! `waitpid` cannot tell that a serving process has ended. One of its threads may be in the kernel, dropping a page
//! whose read the process had received and never answered. That thread exits only once the successor has answered the
//! read. So the supervisor looks in `/proc`, and goes on as soon as no thread can run the program any more.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Access, MemfdFlags};
use rustix::net::Shutdown;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::protocol::{Channel, NOTIFY_VARIABLE, Order, RESTART, ROLE_VARIABLE, Report, SETTINGS_VARIABLE};
use super::succession::STAGE_VARIABLE;

/// How long a signal or a death without a closed channel may go unnoticed.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// What a serving process is started from.
#[derive(Clone)]
pub struct Program {
    pub path: PathBuf,
    /// Kept open, so that a restart runs the same release even if a package has replaced the file.
    pub file: Arc<File>,
    /// Without the program's name.
    pub arguments: Vec<OsString>,
    /// The configuration file's text. A restart uses it, as the file may have been edited since.
    pub settings: String,
}

impl Program {
    /// The supervisor's own binary and arguments.
    pub fn current() -> Result<Self> {
        let program = Self::open(Path::new("/proc/self/exe"), std::env::args_os().skip(1).collect())?;
        Ok(Self { path: std::env::current_exe()?, ..program })
    }

    pub fn open(path: &Path, arguments: Vec<OsString>) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let file = detach_from_fuse(file).with_context(|| format!("cannot copy {}", path.display()))?;
        Ok(Self { path: path.into(), file: Arc::new(file), arguments, settings: String::new() })
    }

    /// The protocol version in the program's `--version`, which is the only place where every release tells it.
    pub fn protocol_version(&self, limit: Duration) -> Result<u16> {
        let mut command = Command::new(path_of(&self.file));
        command.arg0(&self.path).arg("--version").env_remove(STAGE_VARIABLE).env_remove(NOTIFY_VARIABLE);
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        if !child.stdout.as_ref().is_some_and(|output| is_readable(output, limit)) {
            child.kill()?;
        }
        let text = String::from_utf8(child.wait_with_output()?.stdout)?;
        let version = text.split_whitespace().skip_while(|word| *word != "protocol").nth(1);
        Ok(version.context("it names no protocol")?.parse()?)
    }
}

/// Copies a program into memory if it is stored on a FUSE mount. That may be the mount which the program is to serve, and
/// its page faults would then wait for itself.
fn detach_from_fuse(mut program: File) -> std::io::Result<File> {
    if rustix::fs::fstatfs(&program)?.f_type != libc::FUSE_SUPER_MAGIC {
        return Ok(program);
    }
    rustix::fs::access(path_of(&program), Access::EXEC_OK)?;
    let mut copy = File::from(rustix::fs::memfd_create("catena", MemfdFlags::CLOEXEC)?);
    std::io::copy(&mut program, &mut copy)?;
    // A file that is open for writing cannot be run.
    File::open(path_of(&copy))
}

fn path_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// What a serving process has done.
#[derive(Debug)]
pub enum Event {
    Reported(Report),
    /// It has exited or been killed.
    Ended,
}

/// A serving process. Dropping it kills it.
pub struct Process {
    pub program: Program,
    /// Known once it has reported [`Report::Prepared`].
    pub proc_id: Option<u32>,
    /// From the same report.
    pub lists_followed_nodes: bool,
    pub attends_to_sync_block: bool,
    /// The file that came with [`Report::Serving`].
    pub mapped_nodes: Option<OwnedFd>,
    /// `None` for a process that was adopted.
    child: Option<Child>,
    /// `None` before Linux 5.3.
    pub pidfd: Option<Arc<OwnedFd>>,
    has_ended: bool,
    channel: Channel,
    /// The reason from [`Report::Failed`].
    failure: Option<String>,
    /// The sockets that it listens on. A thread that cannot exit would keep them open, and their ports from the successor.
    sockets: Vec<OwnedFd>,
}

/// How a serving process ended.
pub struct Ending {
    /// Unknown if the process cannot be waited for yet, and `/proc` does not say.
    pub status: Option<ExitStatus>,
    pub failure: Option<String>,
}

impl Process {
    /// Must be called on the main thread, because the process is killed if the thread that started it ends before it serves.
    pub fn start(program: Program, role: &str) -> Result<Self> {
        let (channel, theirs) = Channel::pair()?;
        let mut command = Command::new(path_of(&program.file));
        command.arg0(&program.path).args(&program.arguments).stdin(theirs);
        command.env(ROLE_VARIABLE, role).env_remove(NOTIFY_VARIABLE);
        command.env_remove(STAGE_VARIABLE).env_remove(SETTINGS_VARIABLE);
        command.envs((role == RESTART).then_some((SETTINGS_VARIABLE, &program.settings)));
        let child = command.spawn().with_context(|| format!("cannot run {}", program.path.display()))?;
        Ok(Self {
            program,
            proc_id: None,
            lists_followed_nodes: false,
            attends_to_sync_block: false,
            mapped_nodes: None,
            pidfd: pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).ok().map(Arc::new),
            child: Some(child),
            has_ended: false,
            channel,
            failure: None,
            sockets: Vec::new(),
        })
    }

    /// A process whose supervisor has died.
    pub fn adopt(
        program: Program,
        pidfd: OwnedFd,
        proc_id: Option<u32>,
        channel: Channel,
        socket: Option<OwnedFd>,
    ) -> Self {
        Self {
            program,
            proc_id,
            lists_followed_nodes: false,
            attends_to_sync_block: true,
            mapped_nodes: None,
            child: None,
            pidfd: Some(Arc::new(pidfd)),
            has_ended: false,
            channel,
            failure: None,
            sockets: Vec::from_iter(socket),
        }
    }

    /// The socket on which it serves its metrics.
    pub fn socket(&self) -> Option<BorrowedFd<'_>> {
        self.sockets.first().map(AsFd::as_fd)
    }

    /// If the process has died, the order is lost, and [`Self::next_event`] tells of the death.
    pub fn order(&self, order: Order, descriptors: &[BorrowedFd]) {
        if let Err(error) = self.channel.send(&order, descriptors) {
            tracing::debug!("cannot send {order:?} to the serving process: {error}");
        }
    }

    /// Whether [`Self::next_event`] would return an event at once.
    pub fn has_event(&self) -> bool {
        self.is_dying() || is_readable(&self.channel, Duration::ZERO)
    }

    /// Waits briefly. Returns `None` if nothing has happened.
    pub fn next_event(&mut self) -> Option<Event> {
        // In this order, so that no report is overlooked that the process sent before it died.
        let is_dying = self.is_dying();
        if !is_readable(&self.channel, if is_dying { Duration::ZERO } else { POLL_INTERVAL }) {
            return is_dying.then_some(Event::Ended);
        }
        match self.channel.receive() {
            Ok((Report::Failed { reason }, _)) => {
                self.failure = Some(reason);
                None
            }
            Ok((report @ Report::Serving {}, mut descriptors)) => {
                self.mapped_nodes = descriptors.pop();
                Some(Event::Reported(report))
            }
            Ok((report, descriptors)) => {
                self.sockets.extend(descriptors);
                Some(Event::Reported(report))
            }
            Err(_) => Some(Event::Ended),
        }
    }

    /// Kills the process if it is alive. Returns once it can no longer receive a request or change the recovery table.
    pub fn end(&mut self) -> Ending {
        Ending { status: self.kill(), failure: self.failure.take() }
    }

    fn kill(&mut self) -> Option<ExitStatus> {
        if std::mem::replace(&mut self.has_ended, true) {
            return None;
        }
        let mut child = self.child.take();
        child.iter_mut().for_each(|child| _ = child.kill());
        self.pidfd.iter().for_each(|pidfd| _ = pidfd_send_signal(pidfd, Signal::KILL));
        self.sockets.drain(..).for_each(|socket| _ = rustix::net::shutdown(socket, Shutdown::Both));
        loop {
            if let Some(outcome) = child.as_mut().and_then(|child| child.try_wait().transpose()) {
                return outcome.ok();
            }
            if child.is_none() && self.pidfd.as_ref().is_none_or(|pidfd| is_readable(pidfd, Duration::ZERO)) {
                return None;
            }
            if let Some(leader) = self.leader().filter(|leader| leader.is_exiting && self.is_inert()) {
                let _ = std::thread::Builder::new()
                    .name("reap".into())
                    .spawn(move || child.map(|mut it| it.wait()));
                return leader.status;
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
    }

    /// Whether [`Self::end`] has been called.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// The main thread exits only with the whole process.
    fn is_dying(&self) -> bool {
        self.has_ended() || self.leader().is_some_and(|leader| leader.is_exiting)
    }

    fn leader(&self) -> Option<Thread> {
        self.proc_id.and_then(Thread::leader)
    }

    /// Whether each thread of a killed process is exiting, or is blocked in the kernel and will exit when it wakes.
    fn is_inert(&self) -> bool {
        let Some(Ok(threads)) = self.proc_id.map(|id| fs::read_dir(format!("/proc/{id}/task"))) else {
            return false;
        };
        let mut threads = threads.flatten().filter_map(|thread| Thread::read(&thread.path()));
        threads.all(|thread| thread.is_exiting || thread.is_blocked)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Ending {
    /// Whether the process was killed from outside, as by the OOM killer, rather than failing by itself.
    pub fn was_killed(&self) -> bool {
        self.failure.is_none() && self.status.and_then(|status| status.signal()) == Some(libc::SIGKILL)
    }
}

impl std::fmt::Display for Ending {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (&self.failure, self.status) {
            (Some(failure), _) => formatter.write_str(failure),
            (None, Some(status)) => write!(formatter, "the serving process ended with {status}"),
            (None, None) => formatter.write_str("the serving process ended"),
        }
    }
}

/// A thread's `stat` file in `/proc`.
struct Thread {
    is_exiting: bool,
    is_blocked: bool,
    status: Option<ExitStatus>,
}

impl Thread {
    fn leader(proc_id: u32) -> Option<Self> {
        Self::read(Path::new(&format!("/proc/{proc_id}/task/{proc_id}")))
    }

    fn read(directory: &Path) -> Option<Self> {
        let text = fs::read_to_string(directory.join("stat")).ok()?;
        let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
        let flags: u32 = fields.get(6)?.parse().ok()?;
        Some(Self {
            is_exiting: flags & libc::PF_EXITING as u32 != 0,
            is_blocked: fields[0] == "D",
            status: fields.get(49).and_then(|status| status.parse().ok()).map(ExitStatus::from_raw),
        })
    }
}

/// Whether a process has exited or is exiting.
pub fn has_died(pidfd: &OwnedFd, proc_id: Option<u32>) -> bool {
    proc_id.and_then(Thread::leader).is_some_and(|leader| leader.is_exiting)
        || is_readable(pidfd, Duration::ZERO)
}

pub fn is_readable(socket: &impl AsFd, limit: Duration) -> bool {
    let limit = limit.try_into().expect("a short time");
    poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&limit)).is_ok_and(|ready| ready > 0)
}
