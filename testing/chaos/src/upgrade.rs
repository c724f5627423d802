//! One round in which the faults are the steps of a rolling upgrade: every node moves to the new binary, back to the
//! old one and forward again, and the upgrade is finalised. No host counts as hit, so no error is excused.
//! The old binary also leaves a snapshot and a backup, which must stay intact.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_lab::{Kind, Lab, Node, Options};

use crate::earlier_files::EarlierFiles;
use crate::faults::FAILOVER;
use crate::history::{History, Timeline, now};
use crate::python::{FIRST_PYTHON_HOST, PythonHosts};
use crate::recorder::Script;
use crate::report::{Report, seconds};
use crate::round::{Load, Round, Stage};
use crate::run;

/// The order that docs/operations.md gives.
const UPGRADE_ORDER: [Kind; 4] = [Kind::Manager, Kind::Meta, Kind::Storage, Kind::Mount];

#[derive(Clone, Debug, clap::Args)]
pub struct UpgradeConfig {
    /// A new directory for the lab
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The `catena` that the cluster starts with
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    #[arg(long, value_name = "N", default_value_t = 4)]
    servers: u16,
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..=64))]
    mounts: u16,
    /// How long the load runs. The round fails unless every step is over by then
    #[arg(long, value_name = "N", default_value_t = 100)]
    seconds: u64,
    #[command(flatten)]
    load: Load,
}

/// `binary` is the `catena` that the cluster is upgraded to. Fails if any promise was broken.
pub fn upgrade(config: &UpgradeConfig, binary: &Path) -> Result<()> {
    ensure!(!Lab::exists(&config.directory), "{} holds a lab already", config.directory.display());
    let old = config.from.canonicalize().with_context(|| format!("cannot find {}", config.from.display()))?;
    let (servers, mounts) = (Some(config.servers), Some(config.mounts));
    let options = Options { etcd: true, servers, mounts, cache_mib: Some(64), ..Options::default() };
    let lab = Lab::create(&config.directory, &old, &options)?;
    lab.up()?;
    let timeline = Timeline::default();
    let outcome = EarlierFiles::create(&lab, &old).and_then(|files| {
        let round = lab.directory().root().join("round");
        fs::create_dir(&round)?;
        let python_hosts =
            PythonHosts::start(config.load.python.as_deref(), run::contact(&lab), &round, config.mounts)?;
        let mut rollout =
            Rollout { lab: &lab, old: &old, new: binary, files: &files, python_hosts, timeline };
        run::conclude(&play(config, &round, &mut rollout)?, false)?;
        files.restore(binary)
    });
    lab.down()?;
    outcome
}

fn play(config: &UpgradeConfig, directory: &Path, rollout: &mut Rollout<'_>) -> Result<Report> {
    let roots = rollout.lab.mounts().iter().map(|mount| mount.join("upgrade")).collect();
    let script = Script::new(roots, config.mounts, rand::random(), &config.load);
    let length = Duration::from_secs(config.seconds);
    let round = Round { binary: rollout.new, directory, script, length, gibps: config.load.gibps };
    round.play(rollout)?;
    let mut report = Report::default();
    print!("{}", report.add(&History::load(directory)?, &round.script.chosen(), false));
    Ok(report)
}

struct Rollout<'a> {
    lab: &'a Lab,
    old: &'a Path,
    new: &'a Path,
    files: &'a EarlierFiles<'a>,
    /// They keep their release throughout, so it must be the new one.
    python_hosts: PythonHosts,
    timeline: Timeline,
}

impl Stage for Rollout<'_> {
    fn timeline(&mut self) -> &mut Timeline {
        &mut self.timeline
    }

    fn torment(&mut self, length: Duration) -> Result<()> {
        let started = Instant::now();
        sleep(Duration::from_secs(3));
        let nodes = UPGRADE_ORDER.map(|kind| self.lab.plan().nodes(kind)).concat();
        nodes.iter().try_for_each(|&node| self.step("upgrade", node, self.new))?;
        self.files.change_and_compare("upgraded")?;
        nodes.iter().rev().try_for_each(|&node| self.step("roll back", node, self.old))?;
        self.files.change_and_compare("rolled-back")?;
        let (&last, others) = nodes.split_last().context("the lab has no nodes")?;
        others.iter().try_for_each(|&node| self.step("upgrade", node, self.new))?;
        self.finish_with(last)?;
        self.files.change_and_compare("finalised")?;
        self.timeline.calm();
        sleep(length.checked_sub(started.elapsed()).context("the load ended first; raise --seconds")?);
        Ok(())
    }

    fn crash(&mut self) -> Result<()> {
        self.timeline.crash = now();
        let hosts = (0..self.lab.plan().mounts).flat_map(|mount| [mount, FIRST_PYTHON_HOST + mount]);
        hosts.for_each(|host| self.timeline.begin_hit(host, true));
        let nodes = self.lab.plan().all_nodes();
        self.lab.fail_together(&nodes, false)?;
        self.timeline.mishaps.extend(self.python_hosts.kill_all().err().map(|error| format!("{error:#}")));
        nodes.into_iter().try_for_each(|node| self.lab.kill(node))
    }

    fn restart(&mut self) -> Result<()> {
        let outcome = self.lab.up();
        (0..self.lab.plan().mounts).for_each(|mount| self.timeline.end_hit(mount, now()));
        outcome
    }
}

impl Rollout<'_> {
    fn step(&mut self, verb: &str, node: Node, binary: &Path) -> Result<()> {
        self.begin(format!("{verb} {}", node.kind.name()), format!("{verb} {node}"));
        self.lab.upgrade(node, binary).with_context(|| format!("cannot {verb} {node}"))?;
        // Upgrading a mount takes only a moment, and each mix of releases should see some calls.
        sleep(Duration::from_millis(300));
        self.lab.plan().all_nodes().into_iter().try_for_each(|node| self.lab.check_alive(node))
    }

    /// Upgrades the last node and finalises. If that raises the format level, it must be refused before that node's
    /// upgrade, and each kind of node must refuse the old binary afterwards.
    fn finish_with(&mut self, last: Node) -> Result<()> {
        let releases = self.lab.status()?.releases;
        let raises_level = releases.newest_level() > releases.format_level;
        ensure!(
            !raises_level || self.finalise().is_err(),
            "finalising succeeds though {last} is not upgraded"
        );
        self.step("upgrade", last, self.new)?;
        self.finalise()?;
        ensure!(
            !self.lab.status()?.releases.is_upgrade_unfinished() || !raises_level,
            "the upgrade is still unfinished"
        );
        for node in UPGRADE_ORDER.map(|kind| kind.node(0)).into_iter().filter(|_| raises_level) {
            self.begin("roll back too late".into(), format!("roll back {node}, which must be refused"));
            let refusal = self.lab.upgrade(node, self.old).err().map(|error| format!("{error:#}"));
            ensure!(
                refusal.as_ref().is_some_and(|refusal| refusal.contains("too old")),
                "{node} did not refuse the old binary as too old: {refusal:?}"
            );
        }
        Ok(())
    }

    fn finalise(&mut self) -> Result<()> {
        self.begin("finalise".into(), "finalise".into());
        let mut command = Command::new(self.new);
        let output = command.args(["upgrade", "finalise"]).arg(self.lab.directory().root()).output()?;
        let said =
            String::from_utf8_lossy(if output.status.success() { &output.stdout } else { &output.stderr });
        eprint!("{said}");
        ensure!(output.status.success(), "{said}");
        Ok(())
    }

    fn begin(&mut self, kind: String, note: String) {
        self.timeline.begin(kind, 1, Some(FAILOVER));
        eprintln!("{:9.3}  {note}", seconds(now() - self.timeline.origin()));
        self.timeline.notes.push((now(), note));
    }
}
