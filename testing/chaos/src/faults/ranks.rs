//! Faults that make a shared checkpoint fail: the cluster fills up, or its writers are killed inside a call.
//!
//! The recorded workloads allow no error on a healthy host, and share one process. So these faults come before they
//! start, and the *ranks*, the processes that each write one slice, are `dd`. Every call must end once its fault has, a
//! rank that succeeded must have lost nothing, and no write of a failed rank may spoil the next checkpoint.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_lab::{DriveFault, Goal, Kind, Lab, Node};
use rand::RngExt;
use rustix::process::Signal;

use super::Action;
use crate::Random;
use crate::check::stalls::HANG;
use crate::helper::Helper;

const CHECKPOINTS: usize = 2;
const RANKS_FOR_EACH_MOUNT: usize = 4;
/// Neighbouring slices share a chunk.
const SLICE_BYTES: usize = (10 << 20) + 4096;
/// Slow enough that the ranks are inside their calls when the fault comes.
const DRIVE_MIBPS: u32 = 30;
const FULL_FOR: Duration = Duration::from_secs(3);
/// Hosts must learn that there is room again, and a sync must report the writes that were dropped.
const ERRORS_END_WITHIN: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_nanos(HANG);

/// One file that all mounts write together.
pub struct Checkpoint<'a> {
    pub lab: &'a Lab,
    /// The round's, for the ranks' logs and the data that they copy.
    pub directory: &'a Path,
    pub random: Random,
}

struct Rank {
    number: usize,
    process: Helper,
}

impl Checkpoint<'_> {
    pub fn play(&mut self, action: Action) -> Result<()> {
        eprintln!("{} during shared checkpoints", action.name());
        for _ in 0..CHECKPOINTS {
            self.remove(self.path(0))?;
            let ranks = self.inflict(action);
            self.slow_drives(None)?;
            self.fill_drives(None)?;
            self.check(ranks?, true)?;
            self.lab.wait(Goal::FullyReplicated, PATIENCE)?;
            let ended = Instant::now();
            let mut is_whole = false;
            while !is_whole {
                let may_fail = ended.elapsed() < ERRORS_END_WITHIN;
                let ranks = self.start_ranks(action)?;
                is_whole = self.check(ranks, may_fail).context("in the next checkpoint")?;
            }
        }
        self.remove(self.path(0)).and(self.remove(self.source()))
    }

    /// Starts a checkpoint, and makes it fail. Returns every process that it has started.
    fn inflict(&mut self, action: Action) -> Result<Vec<Rank>> {
        self.slow_drives(Some(DRIVE_MIBPS))?;
        let mut ranks = self.start_ranks(action)?;
        self.rest(300);
        if action == Action::FullCluster {
            self.fill_drives(Some(&DriveFault::Full))?;
            sleep(FULL_FOR);
            return Ok(ranks);
        }
        self.slow_drives(Some(0))?;
        for victim in (0..ranks.len()).rev() {
            // As in a job that is restarted, the next process begins before its predecessor has gone.
            ranks.push(self.start_rank(victim, action)?);
            self.rest(300);
            ranks[victim].process.signal(Signal::KILL);
        }
        self.rest(400);
        Ok(ranks)
    }

    /// Each checkpoint has new data.
    fn start_ranks(&mut self, action: Action) -> Result<Vec<Rank>> {
        // The kernel lets one of a host's writes extend a file at a time, and a victim must be that one.
        let ranks =
            if action == Action::KillWriters { 1 } else { RANKS_FOR_EACH_MOUNT } * self.lab.mounts().len();
        let mut data = vec![0; ranks * SLICE_BYTES];
        self.random.fill(&mut data[..]);
        fs::write(self.source(), data)?;
        (0..ranks).map(|number| self.start_rank(number, action)).collect()
    }

    fn start_rank(&mut self, number: usize, action: Action) -> Result<Rank> {
        let (mut dd, offset) = (Command::new("dd"), number * SLICE_BYTES);
        dd.arg(format!("if={}", self.source().display())).arg(format!("of={}", self.path(number).display()));
        dd.args([format!("skip={offset}"), format!("seek={offset}"), format!("count={SLICE_BYTES}")]);
        dd.args(["iflag=skip_bytes,count_bytes", "oflag=seek_bytes", "conv=notrunc,fsync", "status=none"]);
        // A host buffers the longer calls, and writes the shorter ones through.
        dd.arg(if action == Action::KillWriters {
            "bs=300K"
        } else {
            ["bs=3M", "bs=4M", "bs=5M"][self.random.random_range(0..3)]
        });
        Ok(Rank { number, process: Helper::spawn(&format!("rank-{number}"), dd, self.directory)? })
    }

    /// Returns whether every rank has succeeded.
    fn check(&self, ranks: Vec<Rank>, may_fail: bool) -> Result<bool> {
        let (started, mut succeeded) = (ranks.len(), Vec::new());
        for Rank { number, mut process } in ranks {
            let status = process.await_end(PATIENCE)?;
            ensure!(status.success() || may_fail, "rank {number} failed:\n{}", process.output());
            succeeded.extend(status.success().then_some(number));
        }
        eprintln!("{} ranks wrote their slices", succeeded.len());
        for &number in &succeeded {
            let mut cmp = Command::new("cmp");
            cmp.args([
                format!("--ignore-initial={}", number * SLICE_BYTES),
                format!("--bytes={SLICE_BYTES}"),
            ]);
            cmp.arg(self.source()).arg(self.path(number + 1));
            self.run("cmp", cmp)
                .with_context(|| format!("rank {number} has synced its slice, and lost it"))?;
        }
        Ok(succeeded.len() == started)
    }

    fn rest(&mut self, max_ms: u64) {
        sleep(Duration::from_millis(self.random.random_range(0..max_ms)));
    }

    fn remove(&self, path: PathBuf) -> Result<()> {
        let mut rm = Command::new("rm");
        rm.arg("-f").arg(path);
        self.run("rm", rm)
    }

    fn slow_drives(&self, mibps: Option<u32>) -> Result<()> {
        self.for_each_drive(|server, drive| self.lab.slow(server, drive, mibps))
    }

    fn fill_drives(&self, fault: Option<&DriveFault>) -> Result<()> {
        self.for_each_drive(|server, drive| self.lab.drive_fault(server, drive, fault))
    }

    fn run(&self, name: &str, command: Command) -> Result<()> {
        Helper::spawn(name, command, self.directory)?.finish()
    }

    fn for_each_drive(&self, apply: impl Fn(Node, u16) -> Result<()>) -> Result<()> {
        let plan = self.lab.plan();
        let on_server = |server| (0..plan.drives).try_for_each(|drive| apply(server, drive));
        plan.nodes(Kind::Storage).into_iter().try_for_each(on_server)
    }

    fn source(&self) -> PathBuf {
        self.directory.join("checkpoint")
    }

    /// The file, on the rank's mount.
    fn path(&self, rank: usize) -> PathBuf {
        let mounts = self.lab.mounts();
        mounts[rank % mounts.len()].join("chaos-checkpoint")
    }
}
