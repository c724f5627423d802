//! A round against a cluster on other machines, whose faults somebody else injects.
//!
//! All the hosts run on this machine, so one monotonic clock times every call, whatever the wall clocks say.
//! Every error counts as a violation, so inject no faults into this machine. At the end its hosts are killed,
//! and new mounts make the audit.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use rand::{RngExt, SeedableRng};

use crate::helper::Helper;
use crate::history::{History, SECOND, Timeline, now};
use crate::python::{Contact, FIRST_PYTHON_HOST, PythonHosts};
use crate::recorder::Script;
use crate::report::Report;
use crate::round::{Load, Round, Stage};
use crate::{Random, run};

#[derive(Clone, Debug, clap::Args)]
pub struct RemoteConfig {
    /// A new directory, for the history, the mounts and their logs
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The addresses of all the managers
    #[arg(long, value_name = "IP:PORT,...")]
    managers: String,
    /// A client's credentials
    #[arg(long, value_name = "FILE")]
    credentials: PathBuf,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(2..=64))]
    mounts: u16,
    /// How long to record. Faults must be over by then
    #[arg(long, value_name = "N", default_value_t = 120)]
    seconds: u64,
    /// Fail if a call takes longer than this [default: only if one hangs]
    // Checks stalls as well as answers; the gain was not measured. No reason for the default is recorded. Set
    // it when you inject one fault at a time, as journal/separate-machines.md did with 3.
    #[arg(long, value_name = "N")]
    stall_seconds: Option<u32>,
    #[command(flatten)]
    load: Load,
}

/// `binary` is the `catena` under test. Fails if any promise was broken.
pub fn record_remote(config: &RemoteConfig, binary: &Path) -> Result<()> {
    let directory = &std::path::absolute(&config.directory)?;
    fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let contact = Contact { managers: config.managers.clone(), credentials: config.credentials.clone() };
    let python_hosts = PythonHosts::start(config.load.python.as_deref(), contact, directory, config.mounts)?;
    let mut stage =
        Hosts { config, binary, directory, mounts: Vec::new(), python_hosts, timeline: Timeline::default() };
    stage.restart()?;
    let mut random = Random::seed_from_u64(rand::random());
    let name = format!("remote-{:x}", random.random::<u32>());
    let roots = (0..config.mounts).map(|mount| stage.mount_point(mount).join(&name)).collect();
    let script = Script::new(roots, config.mounts, random.random(), &config.load);
    let length = Duration::from_secs(config.seconds);
    let round = Round { binary, directory, script, length, gibps: config.load.gibps };
    round.play(&mut stage)?;
    let mut report = Report::default();
    print!("{}", report.add(&History::load(directory)?, &round.script.chosen(), false));
    if report.violations == 0 {
        round.clear()?;
    }
    run::conclude(&report, false)
}

struct Hosts<'a> {
    config: &'a RemoteConfig,
    binary: &'a Path,
    directory: &'a Path,
    mounts: Vec<Helper>,
    python_hosts: PythonHosts,
    timeline: Timeline,
}

impl Hosts<'_> {
    fn mount_point(&self, mount: u16) -> PathBuf {
        self.directory.join(format!("mnt/{mount}"))
    }

    fn mount(&self, mount: u16) -> Result<Helper> {
        let point = self.mount_point(mount);
        fs::create_dir_all(&point)?;
        let point = point.canonicalize()?;
        let mut command = Command::new(self.binary);
        command.args(["mount", "--wait-seconds=300", "--managers", &self.config.managers, "--credentials"]);
        command.args([&self.config.credentials, &point]);
        let mut helper = Helper::spawn(&format!("mount-{mount}"), command, self.directory)?;
        let entry = format!(" {} ", point.display());
        helper.await_sign(|_| fs::read_to_string("/proc/mounts").is_ok_and(|all| all.contains(&entry)))?;
        Ok(helper)
    }

    fn unmount(&mut self) {
        self.mounts.clear();
        for mount in 0..self.config.mounts {
            // There is nothing to unmount the first time. If a dead mount stays, the new one says so.
            let _ = Command::new("umount")
                .arg("--lazy")
                .arg(self.mount_point(mount))
                .stderr(Stdio::null())
                .status();
        }
    }
}

impl Stage for Hosts<'_> {
    fn timeline(&mut self) -> &mut Timeline {
        &mut self.timeline
    }

    fn torment(&mut self, length: Duration) -> Result<()> {
        eprintln!("Recording for {} s. Inject the faults now.", length.as_secs());
        let limit = self.config.stall_seconds.map(|seconds| u64::from(seconds) * SECOND);
        self.timeline.begin("from outside".into(), 0, limit);
        std::thread::sleep(length);
        Ok(())
    }

    fn crash(&mut self) -> Result<()> {
        self.timeline.crash = now();
        for mount in 0..self.config.mounts {
            [mount, FIRST_PYTHON_HOST + mount]
                .into_iter()
                .for_each(|host| self.timeline.begin_hit(host, true));
        }
        let ended = self.mounts.iter_mut().map(Helper::check_running).chain([self.python_hosts.kill_all()]);
        self.timeline.mishaps.extend(ended.filter_map(Result::err).map(|error| format!("{error:#}")));
        self.mounts.clear();
        Ok(())
    }

    fn restart(&mut self) -> Result<()> {
        self.unmount();
        self.mounts = (0..self.config.mounts).map(|mount| self.mount(mount)).collect::<Result<_>>()?;
        (0..self.config.mounts).for_each(|mount| self.timeline.end_hit(mount, now()));
        Ok(())
    }
}

impl Drop for Hosts<'_> {
    fn drop(&mut self) {
        self.unmount();
    }
}
