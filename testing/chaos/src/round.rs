//! One round: load and faults, then a crash of everything, then the audit. It saves its history in a
//! directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use catena_lab::poll;
use clap::builder::PossibleValuesParser;

use crate::check::stalls::HANG;
use crate::faults::FAILOVER;
use crate::helper::Helper;
use crate::history::{self, NEVER, Timeline, now};
use crate::recorder::{READY, Reader, SCRIPT_FILE, Script};
use crate::workloads;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Record only these [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',',
          value_parser = PossibleValuesParser::new(workloads::ALL.iter().map(|workload| workload.name)))]
    pub workloads: Vec<String>,
    /// A Python that has Catena's package. Beside each mount, a process of it then uses the same files
    // Checks the Python package too; the gain was not measured. No reason for the default is recorded, but it
    // needs an interpreter with the package installed. Give it after a change to the package or the client.
    // See journal/chaos.md.
    #[arg(long, value_name = "PROGRAM")]
    pub python: Option<PathBuf>,
    /// The rate at which the main job reads meanwhile; 0 does without it
    #[arg(long, value_name = "N", default_value_t = 0.1)]
    pub gibps: f64,
}

/// Where a round runs: its hosts, and the faults that are injected into them and their cluster.
pub trait Stage {
    fn timeline(&mut self) -> &mut Timeline;
    /// Returns after at least that long, with every fault over.
    fn torment(&mut self, length: Duration) -> Result<()>;
    /// Kills every host, at least.
    fn crash(&mut self) -> Result<()>;
    /// Returns once the mounts work again.
    fn restart(&mut self) -> Result<()>;
}

/// The parameters of one round.
pub struct Round<'a> {
    pub binary: &'a Path,
    pub directory: &'a Path,
    pub script: Script,
    pub length: Duration,
    /// The main job's rate. Zero does without it.
    pub gibps: f64,
}

impl Round<'_> {
    /// What goes wrong in the cluster goes into the history. An error means that there is no history.
    pub fn play(&self, stage: &mut impl Stage) -> Result<()> {
        fs::write(self.directory.join(SCRIPT_FILE), serde_json::to_vec_pretty(&self.script)?)?;
        for log in [history::CALLS_FILE, history::AUDIT_FILE] {
            fs::write(self.directory.join(log), "")?;
        }
        stage.timeline().calm();
        // Even a round that went wrong is audited: the check needs it, and it may show what else is broken.
        let mut callers = Vec::new();
        let tormented = self.torment(stage, &mut callers);
        let crashed = stage.crash();
        drop(callers);
        let audited = crashed.and_then(|()| stage.restart()).and_then(|()| self.recorder("audit")?.finish());
        let mishaps = [tormented, audited].into_iter().filter_map(Result::err);
        stage.timeline().mishaps.extend(mishaps.map(|error| format!("{error:#}")));
        Ok(fs::write(
            self.directory.join(history::FAULTS_FILE),
            serde_json::to_vec_pretty(stage.timeline())?,
        )?)
    }

    /// Deletes the round's files from the cluster, so that a long run needs no more space than a short one.
    pub fn clear(&self) -> Result<()> {
        let mut command = Command::new("rm");
        command.arg("-rf").arg(&self.script.roots[0]);
        Helper::spawn("rm", command, self.directory)?.finish()
    }

    fn torment(&self, stage: &mut impl Stage, callers: &mut Vec<Helper>) -> Result<()> {
        for part in ["files", "locks"] {
            let mut recorder = self.recorder(part)?;
            recorder.await_sign(|output| output.contains(READY))?;
            callers.push(recorder);
        }
        for reader in Reader::all(&self.script) {
            callers.push(reader.spawn(self.directory)?);
        }
        let job = (self.gibps > 0.0).then(|| self.main_job()).transpose()?;
        stage.torment(self.length)?;
        let calm = now();
        std::thread::sleep(Duration::from_secs(1));
        let job = job.map_or(Ok(()), Helper::finish);
        // The crash would end a call that hangs, and so hide it.
        poll(Duration::from_nanos(HANG + FAILOVER), || {
            let calls = history::load_calls(&self.directory.join(history::CALLS_FILE))?;
            Ok(calls.iter().all(|call| call.start > calm || call.end != NEVER))
        })?;
        callers.iter_mut().try_for_each(Helper::check_running).and(job)
    }

    fn recorder(&self, part: &str) -> Result<Helper> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("record").arg(self.directory).arg(part);
        Helper::spawn(&format!("recorder-{part}"), command, self.directory)
    }

    fn main_job(&self) -> Result<Helper> {
        let mut command = Command::new(self.binary);
        command.args(["bench", "train", "--data=256M", "--checkpoint-size=64M", "--hosts=2", "--timeline"]);
        command.arg("--access=direct");
        command.args([format!("--gibps={}", self.gibps), format!("--seconds={}", self.length.as_secs())]);
        command.args(&self.script.roots[..usize::from(self.script.spared)]);
        let mut job = Helper::spawn("main-job", command, self.directory)?;
        job.await_sign(|output| output.contains("measuring"))?;
        Ok(job)
    }
}
