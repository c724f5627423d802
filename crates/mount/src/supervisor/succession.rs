//! Replaces a supervisor that has been killed.
//!
//! The serving process holds everything that the supervisor does, so it goes on serving. It runs its own program as a new
//! supervisor, which adopts it. Both are then the same release, so the message here may change freely.
//!
//! The new supervisor is started through a process that exits at once. That makes it the child of systemd, which would
//! not otherwise learn how it ends.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use serde::{Deserialize, Serialize};

use super::protocol::{Channel, MountOptions, MountState, NOTIFY_VARIABLE, ROLE_VARIABLE, SETTINGS_VARIABLE};
use crate::fuse::Negotiated;

/// Set in a new supervisor, and in the process that starts it. Their standard input is the channel to the serving process.
pub const STAGE_VARIABLE: &str = "CATENA_NEW_SUPERVISOR";
const STARTER: &str = "starter";
const SUPERVISOR: &str = "supervisor";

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
pub struct Descriptors {
    pub table: OwnedFd,
    pub device: OwnedFd,
    pub slots: OwnedFd,
    pub mapped_nodes: OwnedFd,
    pub read_ahead: Option<OwnedFd>,
    pub metrics_socket: Option<OwnedFd>,
}

impl Succession {
    /// Starts a supervisor for this process, and connects `channel` and standard input to it.
    pub fn start_supervisor(&self, descriptors: &Descriptors, channel: &Channel) -> Result<()> {
        let Descriptors { table, device, slots, mapped_nodes, read_ahead, metrics_socket } = descriptors;
        let (process, (ours, theirs)) = (pidfd_open(getpid(), PidfdFlags::empty())?, Channel::pair()?);
        let sent = [&process, table, device, slots, mapped_nodes]
            .into_iter()
            .chain(read_ahead)
            .chain(metrics_socket);
        ours.send(&(self, read_ahead.is_some()), &Vec::from_iter(sent.map(AsFd::as_fd)))?;
        let mut command = this_program(STARTER);
        command.stdin(theirs).env_remove(ROLE_VARIABLE).env(SETTINGS_VARIABLE, &self.settings);
        command.envs(self.mount.notify_socket.iter().map(|socket| (NOTIFY_VARIABLE, socket)));
        let status = command.status()?;
        ensure!(status.success(), "it ended with {status}");
        Ok(channel.redirect(&ours)?)
    }

    /// In a new supervisor, also returns the channel to the serving process and that process's pidfd. Returns `None` in
    /// the process that starts the supervisor.
    pub fn receive() -> Result<Option<(Self, Descriptors, Channel, OwnedFd)>> {
        if std::env::var(STAGE_VARIABLE)? == STARTER {
            return Ok(this_program(SUPERVISOR).spawn().map(|_| None)?);
        }
        // The kernel has named this process after the link from which it was started.
        rustix::thread::set_name(c"catena")?;
        let channel = Channel::on_standard_input()?;
        let ((succession, has_read_ahead), received): ((Self, bool), _) = channel.receive()?;
        let mut received = received.into_iter();
        let mut next = || received.next().context("the serving process has sent too few descriptors");
        let process = next()?;
        let descriptors = Descriptors {
            table: next()?,
            device: next()?,
            slots: next()?,
            mapped_nodes: next()?,
            read_ahead: has_read_ahead.then(&mut next).transpose()?,
            metrics_socket: next().ok(),
        };
        let settings = std::env::var(SETTINGS_VARIABLE)?;
        Ok(Some((Self { settings, ..succession }, descriptors, channel, process)))
    }
}

fn this_program(stage: &str) -> Command {
    let (mut command, mut arguments) = (Command::new("/proc/self/exe"), std::env::args_os());
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).env(STAGE_VARIABLE, stage);
    command
}
