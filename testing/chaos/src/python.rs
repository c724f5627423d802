//! Hosts that use the Python package. Each mount has one for a *twin*, which is killed and frozen with it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use catena_harness::python;
use rustix::process::Signal;
use serde_json::json;

use crate::helper::Helper;

/// Mounts are numbered from zero, and their twins from here.
pub const FIRST_TWIN: u16 = 1000;

pub fn socket(round: &Path, mount: u16) -> PathBuf {
    round.join(format!("python-{mount}.socket"))
}

/// How a client finds the cluster.
#[derive(Clone)]
pub struct Contact {
    pub managers: String,
    pub credentials: PathBuf,
}

/// Without an interpreter there are none, and nothing here does anything.
pub struct Twins {
    interpreter: Option<PathBuf>,
    contact: Contact,
    round: PathBuf,
    running: Vec<Option<Helper>>,
}

impl Twins {
    pub fn start(interpreter: Option<&Path>, contact: Contact, round: &Path, mounts: u16) -> Result<Self> {
        let count = if interpreter.is_some() { mounts } else { 0 };
        let (interpreter, running) = (interpreter.map(Into::into), (0..count).map(|_| None).collect());
        let mut twins = Self { interpreter, contact, round: round.into(), running };
        (0..count).try_for_each(|mount| twins.revive(mount))?;
        Ok(twins)
    }

    /// Returns once it takes calls, which needs nothing of the cluster.
    pub fn revive(&mut self, mount: u16) -> Result<()> {
        let Some(interpreter) = &self.interpreter else { return Ok(()) };
        let socket = socket(&self.round, mount);
        // Only one that was killed has left its socket.
        let _ = std::fs::remove_file(&socket);
        let Contact { managers, credentials } = &self.contact;
        let command =
            python::command(interpreter, &socket, managers, credentials, json!({ "wait_seconds": 300 }));
        let mut twin = Helper::spawn(&format!("python-{mount}"), command, &self.round)?;
        twin.await_sign(|output| output.contains(python::LISTENING))?;
        self.running[usize::from(mount)] = Some(twin);
        Ok(())
    }

    pub fn signal(&self, mount: u16, signal: Signal) {
        self.running.get(usize::from(mount)).into_iter().flatten().for_each(|twin| twin.signal(signal));
    }

    /// An error if it had ended by itself.
    pub fn kill(&mut self, mount: u16) -> Result<()> {
        let twin = self.running.get_mut(usize::from(mount)).and_then(Option::take);
        twin.map_or(Ok(()), |mut twin| twin.check_running())
    }

    pub fn kill_all(&mut self) -> Result<()> {
        let outcomes: Vec<_> = (0..self.running.len() as u16).map(|mount| self.kill(mount)).collect();
        outcomes.into_iter().collect()
    }
}
