//! A process that the conductor starts. It may be stuck in a mount where no signal can end it, so every wait
//! has a timeout.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use catena_lab::poll;
use rustix::process::{Pid, Signal, kill_process};

/// For what should take seconds, on a machine that may be very busy.
const TIMEOUT: Duration = Duration::from_secs(300);

/// Killed when it is dropped.
pub struct Helper {
    name: String,
    child: Child,
    log: PathBuf,
    /// What earlier processes of its name left in the log.
    earlier_bytes: usize,
}

impl Helper {
    pub fn spawn(name: &str, mut command: Command, directory: &Path) -> Result<Self> {
        let log = directory.join(format!("{name}.log"));
        let output = fs::File::options().create(true).append(true).open(&log)?;
        let earlier_bytes = output.metadata()?.len() as usize;
        command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output);
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name: name.into(), child, log, earlier_bytes })
    }

    pub fn signal(&self, signal: Signal) {
        // One that has ended is found by `check_running`.
        let _ = kill_process(Pid::from_child(&self.child), signal);
    }

    /// Until `seen` says so, given the output so far.
    pub fn await_sign(&mut self, seen: impl Fn(&str) -> bool) -> Result<()> {
        let started = poll(TIMEOUT, || Ok(seen(&self.output()) || self.check_running().map(|()| false)?))?;
        ensure!(started, "{} does not get going:\n{}", self.name, self.output());
        Ok(())
    }

    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("{} ended early, with {status}:\n{}", self.name, self.output()),
            None => Ok(()),
        }
    }

    pub fn finish(mut self) -> Result<()> {
        let status = self.await_end(TIMEOUT)?;
        ensure!(status.success(), "{} failed, with {status}:\n{}", self.name, self.output());
        Ok(())
    }

    pub fn await_end(&mut self, limit: Duration) -> Result<ExitStatus> {
        poll(limit, || Ok(self.child.try_wait()?.is_some()))?;
        self.child.try_wait()?.with_context(|| format!("{} does not finish", self.name))
    }

    pub fn output(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        String::from_utf8_lossy(log.get(self.earlier_bytes..).unwrap_or_default()).into()
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = poll(Duration::from_secs(10), || Ok(self.child.try_wait()?.is_some()));
    }
}
