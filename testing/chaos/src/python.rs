//! Hosts that use the Python package. Each mount is paired with one, which is killed and frozen with it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use catena_harness::python;
use rustix::process::Signal;
use serde_json::json;

use crate::helper::Helper;

/// Mounts are numbered from zero, and their Python hosts from here.
pub const FIRST_PYTHON_HOST: u16 = 1000;

pub fn socket(round: &Path, mount: u16) -> PathBuf {
    round.join(format!("python-{mount}.socket"))
}

/// How a client finds the cluster.
#[derive(Clone)]
pub struct Contact {
    pub managers: String,
    pub credentials: PathBuf,
}

/// The running Python hosts. Without an interpreter there are none, and the methods do nothing.
pub struct PythonHosts {
    interpreter: Option<PathBuf>,
    contact: Contact,
    round: PathBuf,
    running: Vec<Option<Helper>>,
}

impl PythonHosts {
    pub fn start(interpreter: Option<&Path>, contact: Contact, round: &Path, mounts: u16) -> Result<Self> {
        let count = if interpreter.is_some() { mounts } else { 0 };
        let (interpreter, running) = (interpreter.map(Into::into), (0..count).map(|_| None).collect());
        let mut python_hosts = Self { interpreter, contact, round: round.into(), running };
        (0..count).try_for_each(|mount| python_hosts.revive(mount))?;
        Ok(python_hosts)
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
        let mut python_host = Helper::spawn(&format!("python-{mount}"), command, &self.round)?;
        python_host.await_sign(|output| output.contains(python::LISTENING))?;
        self.running[usize::from(mount)] = Some(python_host);
        Ok(())
    }

    pub fn signal(&self, mount: u16, signal: Signal) {
        self.running
            .get(usize::from(mount))
            .into_iter()
            .flatten()
            .for_each(|python_host| python_host.signal(signal));
    }

    /// An error if it had ended by itself.
    pub fn kill(&mut self, mount: u16) -> Result<()> {
        let python_host = self.running.get_mut(usize::from(mount)).and_then(Option::take);
        python_host.map_or(Ok(()), |mut python_host| python_host.check_running())
    }

    pub fn kill_all(&mut self) -> Result<()> {
        let outcomes: Vec<_> = (0..self.running.len() as u16).map(|mount| self.kill(mount)).collect();
        outcomes.into_iter().collect()
    }
}
