//! Replaces a mount's serving process, by a crash or by a planned upgrade, while the mount's supervisor runs on.
//!
//! Each such fault is a series of replacements at random moments. The series runs on a thread of its own, because an
//! upgrade can wait for the end of another fault.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_lab::{Lab, Node};
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, getsid, kill_process};

use super::{Action, Fault};
use crate::Random;
use crate::history::{ProcessCrash, Time, now};

/// For a process to start or to exit, on a machine that may be very busy.
const TIMEOUT: Duration = Duration::from_secs(60);

/// One fault's replacements, and the record of them.
pub struct Series {
    lab: Arc<Lab>,
    binary: PathBuf,
    mount: Node,
    random: Random,
    signal: Signal,
    /// No other fault overlaps with this one.
    is_alone: bool,
    pub crashes: Vec<ProcessCrash>,
    pub upgrades: usize,
    pub refused_upgrades: Vec<(u16, Range<Time>)>,
    pub notes: Vec<(Time, String)>,
}

impl Series {
    pub fn new(lab: Arc<Lab>, binary: PathBuf, fault: &Fault, is_alone: bool) -> Self {
        let (mount, random) = (fault.node, Random::seed_from_u64(fault.seed));
        let signal = if fault.action == Action::Abort { Signal::ABORT } else { Signal::KILL };
        Self {
            lab,
            binary,
            mount,
            random,
            signal,
            is_alone,
            crashes: Vec::new(),
            upgrades: 0,
            refused_upgrades: Vec::new(),
            notes: Vec::new(),
        }
    }

    pub fn play(&mut self, fault: &Fault) -> Result<()> {
        if fault.action == Action::CrashInFailover {
            self.rest(2_000);
            return self.crash("crash");
        }
        let started = Instant::now();
        loop {
            match (fault.action, self.random.random_range(0..4)) {
                (Action::Upgrade, _) => self.upgrade()?,
                (Action::Abort, _) => self.crash("abort")?,
                (_, 0) => self.crash_twice()?,
                (_, 1) => self.crash_during_upgrade()?,
                _ => self.crash("crash")?,
            }
            // Each stall must end before the next begins, or one call could wait through the whole series.
            sleep(Duration::from_secs(1));
            self.rest(1_000);
            if started.elapsed() > fault.length {
                return Ok(());
            }
        }
    }

    fn upgrade(&mut self) -> Result<()> {
        self.note("upgrade");
        let (began, mut attempt_began) = (Instant::now(), now());
        while let Err(error) = self.lab.upgrade_mount(self.mount, &self.binary) {
            // Another fault can hold a call up for longer than `catena remount` waits. It then changes nothing. The
            // check looks for that call in the history.
            let is_held_up = !self.is_alone && error.to_string().contains("calls in flight did not finish");
            if !is_held_up || began.elapsed() > TIMEOUT {
                return Err(error);
            }
            self.refused_upgrades.push((self.mount.index, attempt_began..now()));
            self.note("repeated upgrade");
            attempt_began = now();
        }
        self.upgrades += 1;
        Ok(())
    }

    fn crash(&mut self, what: &str) -> Result<()> {
        let mut victims = Vec::new();
        await_condition(|| {
            victims = self.serving_processes()?;
            Ok(!victims.is_empty())
        })
        .context("the supervisor starts no serving process")?;
        self.kill(&victims, what)
    }

    /// The second process dies while it starts, while it recovers, or just afterwards.
    fn crash_twice(&mut self) -> Result<()> {
        self.crash("crash")?;
        self.rest_briefly();
        self.crash("second crash")
    }

    /// Kills the old process, the new one, or both. The upgrade may therefore fail.
    fn crash_during_upgrade(&mut self) -> Result<()> {
        self.note("upgrade");
        let (lab, mount, binary) = (self.lab.clone(), self.mount, self.binary.clone());
        let upgrade = std::thread::spawn(move || lab.upgrade_mount(mount, &binary));
        await_condition(|| Ok(upgrade.is_finished() || self.serving_processes()?.len() > 1))?;
        self.rest_briefly();
        let mut victims = self.serving_processes()?;
        if victims.len() > 1 && self.random.random_ratio(2, 3) {
            victims.remove(self.random.random_range(0..victims.len()));
        }
        self.kill(&victims, if upgrade.is_finished() { "crash" } else { "crash during the upgrade" })?;
        _ = upgrade.join().expect("an upgrade does not panic");
        Ok(())
    }

    /// A process can take requests from the kernel until its last thread has exited, so the crash lasts until then.
    fn kill(&mut self, victims: &[Pid], what: &str) -> Result<()> {
        if victims.is_empty() {
            return Ok(());
        }
        self.note(what);
        let from = now();
        // One that has just exited by itself needs no signal.
        victims.iter().for_each(|victim| _ = kill_process(*victim, self.signal));
        let exited = await_condition(|| Ok(!victims.iter().any(|victim| is_running(*victim))));
        self.crashes.push(ProcessCrash { host: self.mount.index, from, until: now() });
        exited.context("a serving process does not exit after its signal")
    }

    /// The supervisor's children. Unlike `Lab::crash`, this finds one that has not yet taken over.
    fn serving_processes(&self) -> Result<Vec<Pid>> {
        let find_supervisor = || getsid(Some(Pid::from_raw(self.lab.process_id(self.mount)? as i32)?)).ok();
        // The first attempt fails if the serving process exits in the middle of it.
        let supervisor = find_supervisor().or_else(find_supervisor).context("the supervisor has exited")?;
        let threads = fs::read_dir(format!("/proc/{supervisor}/task"))?.flatten();
        let lists = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
        let children = Vec::from_iter(lists).join(" ");
        let children = children.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?));
        Ok(children.filter(|child| is_running(*child)).collect())
    }

    fn rest(&mut self, max_ms: u64) {
        sleep(Duration::from_micros(self.random.random_range(0..max_ms * 1000)));
    }

    /// Up to 0.4 s, and usually much less.
    fn rest_briefly(&mut self) {
        sleep(Duration::from_micros(self.random.random_range(0..74_u64).pow(3)));
    }

    fn note(&mut self, what: &str) {
        self.notes.push((now(), format!("{what} of {}", self.mount)));
    }
}

/// Whether any of the process's threads has yet to exit.
fn is_running(process: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let mut states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    states.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, fields)| !fields.starts_with(['Z', 'X'])))
}

/// Polls every millisecond, since a recovery takes only tens of them.
fn await_condition(mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let started = Instant::now();
    while !holds()? {
        ensure!(started.elapsed() < TIMEOUT, "no change in {TIMEOUT:?}");
        sleep(Duration::from_millis(1));
    }
    Ok(())
}
