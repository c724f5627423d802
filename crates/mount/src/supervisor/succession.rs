//! Replaces a supervisor that has been killed.
//!
//! The serving process holds everything that the supervisor does, so it goes on serving. It runs its own program as a new
//! supervisor, which adopts it. Both are then the same release, so the message here may change freely.
//!
//! The new supervisor is started through a process that exits at once. That makes it the child of systemd, which would
//! not otherwise learn how it ends.
//!
//! In a handover or a restart there is a time when no process serves. So the supervisor first starts a [`Standby`], from its
//! own program. A serving process and a standby may both try to replace it, and [a lock](lock) admits one supervisor.

use std::ffi::OsString;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FlockOperation, SeekFrom, fcntl_lock, seek, tell};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, PidfdFlags, fcntl_getlk, getpid, pidfd_open};
use serde::{Deserialize, Serialize};

use super::process::{POLL_INTERVAL, Process, Program, has_died};
use super::protocol::{Channel, MountOptions, MountState, NOTIFY_VARIABLE, ROLE_VARIABLE, SETTINGS_VARIABLE};
use crate::fuse::Negotiated;

/// Set in a new supervisor, and in the process that starts it. Their standard input is the channel to the serving process.
pub const STAGE_VARIABLE: &str = "CATENA_NEW_SUPERVISOR";
const STARTER: &str = "starter";
const SUPERVISOR: &str = "supervisor";
const STANDBY: &str = "standby";

/// What a new supervisor needs.
#[derive(Serialize, Deserialize)]
pub struct Succession {
    pub mount: MountState,
    pub options: MountOptions,
    pub negotiated: Negotiated,
    pub proc_id: Option<u32>,
    /// The text of the configuration file.
    #[serde(skip)]
    pub settings: String,
}

/// The descriptors that go with a [`Succession`].
pub struct Descriptors<File = OwnedFd> {
    pub table: File,
    pub device: File,
    pub slots: File,
    pub followed_nodes: File,
    pub mapped_nodes: Option<File>,
    pub read_ahead: Option<File>,
    pub sync_block: Option<File>,
    pub metrics_socket: Option<File>,
}

/// A supervisor that waits during a handover or a restart. It takes over if the supervisor and both serving processes have
/// died, and restarts the old program. Dropping it kills it.
pub struct Standby {
    child: Child,
    channel: Channel,
}

/// The second message to a standby. It carries the old program's file, the successor's pidfd, and any socket of the successor.
#[derive(Serialize, Deserialize)]
struct Handover {
    path: OsString,
    arguments: Vec<OsString>,
    settings: String,
    successor_proc_id: Option<u32>,
    /// How often [`lock`] had been taken.
    takeovers: u64,
}

impl Succession {
    /// Starts a supervisor for this process, and connects `channel` and standard input to it.
    pub fn start_supervisor(&self, descriptors: &Descriptors, channel: &Channel) -> Result<()> {
        let (process, (ours, theirs)) = (pidfd_open(getpid(), PidfdFlags::empty())?, Channel::pair()?);
        self.send(&ours, process.as_fd(), descriptors)?;
        let status = self.command(STARTER, theirs).status()?;
        ensure!(status.success(), "it ended with {status}");
        Ok(channel.redirect(&ours)?)
    }

    /// Call before `old` is ordered to hand over.
    pub fn start_standby(
        &self,
        descriptors: &Descriptors<BorrowedFd>,
        old: &Process,
        successor: &Process,
    ) -> Result<Standby> {
        let pidfds = old.pidfd.as_ref().zip(successor.pidfd.as_ref()).context("that needs Linux 5.3")?;
        let (channel, theirs) = Channel::pair()?;
        let standby = Standby { child: self.command(STANDBY, theirs).spawn()?, channel };
        self.send(&standby.channel, pidfds.0.as_fd(), descriptors)?;
        let Program { path, file, arguments, settings } = old.program.clone();
        let (successor_proc_id, takeovers) = (successor.proc_id, tell(descriptors.slots)?);
        let handover = Handover { path: path.into(), arguments, settings, successor_proc_id, takeovers };
        let sent = [file.as_fd(), pidfds.1.as_fd()].into_iter().chain(successor.socket());
        standby.channel.send(&handover, &Vec::from_iter(sent))?;
        Ok(standby)
    }

    fn send(&self, channel: &Channel, pidfd: BorrowedFd, descriptors: &Descriptors<impl AsFd>) -> Result<()> {
        let Descriptors {
            table,
            device,
            slots,
            followed_nodes,
            mapped_nodes,
            read_ahead,
            sync_block,
            metrics_socket,
        } = descriptors;
        let files = [table, device, slots, followed_nodes]
            .into_iter()
            .chain(mapped_nodes)
            .chain(read_ahead)
            .chain(sync_block)
            .chain(metrics_socket);
        let sent = Vec::from_iter([pidfd].into_iter().chain(files.map(AsFd::as_fd)));
        Ok(channel
            .send(&(self, mapped_nodes.is_some(), read_ahead.is_some(), sync_block.is_some()), &sent)?)
    }

    fn command(&self, stage: &str, channel: OwnedFd) -> Command {
        let mut command = this_program();
        command.env(STAGE_VARIABLE, stage);
        command.stdin(channel).env_remove(ROLE_VARIABLE).env(SETTINGS_VARIABLE, &self.settings);
        command.envs(self.mount.notify_socket.iter().map(|socket| (NOTIFY_VARIABLE, socket)));
        command
    }

    /// Returns `None` if this process is not to be the supervisor. Otherwise it also returns what adopts the serving process.
    pub fn receive() -> Result<Option<(Self, Descriptors, impl FnOnce() -> Process)>> {
        let stage = std::env::var(STAGE_VARIABLE)?;
        if stage == STARTER {
            return Ok(this_program().env(STAGE_VARIABLE, SUPERVISOR).spawn().map(|_| None)?);
        }
        // The kernel has named this process after the link from which it was started.
        rustix::thread::set_name(c"catena")?;
        let channel = Channel::on_standard_input()?;
        let ((mut succession, has_mapped_nodes, has_read_ahead, has_sync_block), received): (
            (Self, bool, bool, bool),
            _,
        ) = channel.receive()?;
        let mut received = received.into_iter();
        let mut next = || received.next().context("too few descriptors have been sent");
        let pidfd = next()?;
        let mut descriptors = Descriptors {
            table: next()?,
            device: next()?,
            slots: next()?,
            followed_nodes: next()?,
            mapped_nodes: has_mapped_nodes.then(&mut next).transpose()?,
            read_ahead: has_read_ahead.then(&mut next).transpose()?,
            sync_block: has_sync_block.then(&mut next).transpose()?,
            metrics_socket: next().ok(),
        };
        succession.settings = std::env::var(SETTINGS_VARIABLE)?;
        let program = if stage == STANDBY {
            succession.stand_by(&channel, &pidfd, &descriptors.slots)?
        } else if lock(&descriptors.slots) {
            Some(Program { settings: succession.settings.clone(), ..Program::current()? })
        } else {
            None
        };
        let (proc_id, socket) = (succession.proc_id, descriptors.metrics_socket.take());
        let adopt = move |program| move || Process::adopt(program, pidfd, proc_id, channel, socket);
        Ok(program.map(|program| (succession, descriptors, adopt(program))))
    }

    /// Returns the program to restart, once this process has the lock and the successor has ended.
    fn stand_by(&self, channel: &Channel, old: &OwnedFd, slots: &OwnedFd) -> Result<Option<Program>> {
        let (Handover { path, arguments, settings, successor_proc_id, takeovers }, received) =
            channel.receive()?;
        let mut received = received.into_iter();
        let (file, successor) = received.next().zip(received.next()).context("descriptors are missing")?;
        // Nothing more is sent, so this returns when the supervisor has died.
        let _ = channel.receive::<()>();
        while !(has_died(old, self.proc_id) && has_died(&successor, successor_proc_id)) {
            if fcntl_getlk(slots, &Flock::from(FlockType::WriteLock))?.is_some() {
                return Ok(None);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        // A supervisor that has come and gone meanwhile may have left a serving process of which this one knows nothing.
        if tell(slots)? != takeovers || !lock(slots) || tell(slots)? != takeovers + 1 {
            return Ok(None);
        }
        let file = std::fs::File::from(file).into();
        let program = Program { path: path.into(), file, arguments, settings };
        let closed = Channel::on_standard_input()?;
        Process::adopt(program.clone(), successor, successor_proc_id, closed, received.next()).end();
        Ok(Some(program))
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Returns `false` if the mount has another new supervisor. The lock ends before a dying process's sockets are closed. It
/// also ends if this process closes any descriptor of the file.
///
/// The file's offset, which all of a mount's processes share and none uses otherwise, counts the takeovers.
fn lock(slots: &OwnedFd) -> bool {
    let outcome = fcntl_lock(slots, FlockOperation::NonBlockingLockExclusive);
    !matches!(outcome, Err(Errno::AGAIN | Errno::ACCESS)) && seek(slots, SeekFrom::Current(1)).is_ok()
}

pub fn this_program() -> Command {
    let (mut command, mut arguments) = (Command::new("/proc/self/exe"), std::env::args_os());
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command
}
