//! One round: load and faults, then the crash, then the audit. It leaves its history in a directory.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_lab::{Lab, poll};

use crate::Random;
use crate::check::stalls::HANG;
use crate::faults::{FAILOVER, Injector, Menu};
use crate::history::{self, NEVER, now};
use crate::recorder::{READY_FILE, SCRIPT_FILE, Script};

/// For what should take seconds, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(300);

pub struct Round<'a> {
    pub lab: &'a Arc<Lab>,
    pub binary: &'a Path,
    pub directory: &'a Path,
    pub script: Script,
    pub menu: &'a Menu,
    pub length: Duration,
    /// The main job's rate. Zero does without it.
    pub gibps: f64,
}

impl Round<'_> {
    /// What goes wrong in the cluster goes into the history. An error means that there is no history.
    pub fn play(&self, random: &mut Random) -> Result<()> {
        fs::create_dir_all(self.directory)?;
        fs::write(self.directory.join(SCRIPT_FILE), serde_json::to_vec_pretty(&self.script)?)?;
        for log in [history::CALLS_FILE, history::AUDIT_FILE] {
            fs::write(self.directory.join(log), "")?;
        }
        let mut injector = Injector::new(self.lab);
        injector.calm();
        // Even a round that went wrong is audited: the check needs it, and it may show what else is broken.
        let mut recorder = self.recorder("recorder", &[])?;
        let tormented = self.torment(&mut injector, &mut recorder, random);
        let crashed = injector.crash();
        drop(recorder);
        let audited = crashed
            .and_then(|()| injector.restart())
            .and_then(|()| self.recorder("audit", &["--audit"])?.finish());
        let mishaps = [tormented, audited].into_iter().filter_map(Result::err);
        injector.timeline.mishaps.extend(mishaps.map(|error| format!("{error:#}")));
        Ok(fs::write(
            self.directory.join(history::FAULTS_FILE),
            serde_json::to_vec_pretty(&injector.timeline)?,
        )?)
    }

    /// Deletes the round's files from the cluster, so that a long run needs no more space than a short one.
    pub fn clear(&self) -> Result<()> {
        let mut command = Command::new("rm");
        command.arg("-rf").arg(&self.script.roots[0]);
        Helper::spawn("rm", command, self.directory)?.finish()
    }

    fn torment(&self, injector: &mut Injector, recorder: &mut Helper, random: &mut Random) -> Result<()> {
        recorder.await_sign(|_| self.directory.join(READY_FILE).exists())?;
        let job = (self.gibps > 0.0).then(|| self.main_job()).transpose()?;
        let started = Instant::now();
        std::thread::sleep(Duration::from_secs(1));
        while started.elapsed() < self.length && !self.menu.is_empty() {
            injector.episode(self.menu.episode(random))?;
        }
        injector.calm();
        let calm = now();
        std::thread::sleep(self.length.saturating_sub(started.elapsed()).max(Duration::from_secs(1)));
        let job = job.map_or(Ok(()), Helper::finish);
        // The crash would end a call that hangs, and so hide it.
        poll(Duration::from_nanos(HANG + FAILOVER), || {
            let calls = history::load_calls(&self.directory.join(history::CALLS_FILE))?;
            Ok(calls.iter().all(|call| call.start > calm || call.end != NEVER))
        })?;
        recorder.check_running().and(job)
    }

    fn recorder(&self, name: &'static str, flags: &[&str]) -> Result<Helper> {
        let mut command = Command::new(self.binary);
        command.args(["lab", "record"]).arg(self.directory).args(flags);
        Helper::spawn(name, command, self.directory)
    }

    fn main_job(&self) -> Result<Helper> {
        let mut command = Command::new(self.binary);
        command.args(["bench", "train", "--data=256M", "--checkpoint-size=64M", "--hosts=2", "--timeline"]);
        command.args([format!("--gibps={}", self.gibps), format!("--seconds={}", self.length.as_secs())]);
        command.args(&self.script.roots[..usize::from(self.script.spared)]);
        let mut job = Helper::spawn("main-job", command, self.directory)?;
        job.await_sign(|output| output.contains("measuring"))?;
        Ok(job)
    }
}

/// A process that uses the mounts. It may be stuck in one beyond the reach of signals, so no wait is endless.
struct Helper {
    name: &'static str,
    child: Child,
    log: std::path::PathBuf,
}

impl Helper {
    fn spawn(name: &'static str, mut command: Command, directory: &Path) -> Result<Self> {
        let log = directory.join(format!("{name}.log"));
        let output = fs::File::create(&log)?;
        command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output);
        Ok(Self { name, child: command.spawn().with_context(|| format!("cannot start {name}"))?, log })
    }

    /// Until `seen` says so, given the output so far.
    fn await_sign(&mut self, seen: impl Fn(&str) -> bool) -> Result<()> {
        let started = poll(PATIENCE, || Ok(seen(&self.output()) || self.check_running().map(|()| false)?))?;
        ensure!(started, "{} does not get going:\n{}", self.name, self.output());
        Ok(())
    }

    fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("{} ended early, with {status}:\n{}", self.name, self.output()),
            None => Ok(()),
        }
    }

    fn finish(mut self) -> Result<()> {
        poll(PATIENCE, || Ok(self.child.try_wait()?.is_some()))?;
        let status = self.child.try_wait()?.with_context(|| format!("{} does not finish", self.name))?;
        ensure!(status.success(), "{} failed, with {status}:\n{}", self.name, self.output());
        Ok(())
    }

    fn output(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = poll(Duration::from_secs(10), || Ok(self.child.try_wait()?.is_some()));
    }
}
