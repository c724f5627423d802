//! `catena status`: the manager's view of a cluster, and the files that its failures affect.

pub mod render;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use catena_monitor::{HotFile, Names};
use catena_types::ChainId;
use catena_wire::conditions::Condition;
use catena_wire::manager::{ANNOUNCE_INTERVAL, Health, Status};
use catena_wire::meta::{Reply, Request, VolumeId};
use catena_wire::runtime;
pub use render::{drive_name, losses, progress, verdict};
use serde::Serialize;

use crate::cluster::{ATTEMPT_TIMEOUT, Address, Cluster, TIMEOUT, volumes};
use crate::silent_hosts::{self, SilentHost};
use crate::terminal::{Output, Step};

/// How long `--wait` must see a healthy cluster. It is longer than a lease, since a server that has only just
/// stopped still looks healthy.
const HEALTHY_FOR: Duration = Duration::from_secs(3);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
const NAMING_TIMEOUT: Duration = Duration::from_secs(2);
/// Files at risk beyond these are only counted.
const MAX_PATHS: usize = 100_000;

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 if every call is served, 1 if no manager answers, 5 if the cluster is full, \
                        6 if data is lost or in doubt, and 7 if some calls wait."
)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// List every server, however many there are
    #[arg(long, conflicts_with = "drives")]
    servers: bool,
    /// List every drive
    #[arg(long)]
    drives: bool,
    /// First wait until every chain has all its copies, a meta server leads each volume and none is still loading,
    /// as after a restart
    #[arg(long)]
    wait: bool,
    /// Print only the paths of the files that had data on abandoned chains, one on each line
    #[arg(long, conflicts_with = "drives")]
    lost_files: bool,
    /// Also exit with status 3 for a warning, and 4 if some data is short of copies
    #[arg(long)]
    strict: bool,
    #[command(flatten)]
    output: Output,
}

/// What `catena status` and `catena top` show. It is also their JSON output.
#[derive(Serialize)]
pub struct Report {
    pub health: Health,
    /// The worst first.
    pub conditions: Vec<Condition>,
    #[serde(flatten)]
    pub status: Status,
    pub hot_files: Vec<HotFile>,
    /// Only while some chain serves nothing.
    files_at_risk: Option<FilesAtRisk>,
    /// Only while some chain waits for `catena trust`: the files that wait with it.
    waiting_files: Option<FilesAtRisk>,
    silent_hosts: Vec<SilentHost>,
}

/// The files with data on chains that serve nothing.
#[derive(Serialize)]
#[serde(untagged)]
pub enum FilesAtRisk {
    Known { count: u64, paths: Vec<String> },
    Unknown { reason: String },
}

pub fn run(options: &Options) -> Result<ExitCode> {
    let cluster = options.address.connect()?;
    if options.wait {
        await_health(&cluster);
    }
    if options.lost_files {
        let status = cluster.status()?;
        let print = |path: String| options.output.report(&path, &path);
        return search(&cluster, &status, Sought::All(&status.abandoned), Duration::MAX, print)
            .map(|()| ExitCode::SUCCESS);
    }
    let mut report = Report::fetch(&cluster, &Names::new(cluster.endpoint.clone()))?;
    report.files_at_risk =
        (!report.status.unavailable.is_empty()).then(|| files_at_risk(&cluster, &report.status));
    let unproven = Vec::from_iter(report.status.unproven.iter().map(|chain| chain.chain));
    report.waiting_files =
        (!unproven.is_empty()).then(|| gather(&cluster, &report.status, Sought::Unsettled(&unproven)));
    report.silent_hosts = silent_hosts::fetch(&cluster, &report.status);
    options.output.report(&report, render::report(&report, options))?;
    let is_failure = options.strict || report.health.affects_applications();
    Ok(if is_failure { exit_status(report.health).into() } else { ExitCode::SUCCESS })
}

fn exit_status(health: Health) -> u8 {
    match health {
        Health::Healthy => 0,
        Health::Warning => 3,
        Health::Degraded => 4,
        Health::Full => 5,
        Health::DataLost => 6,
        Health::ReadOnly | Health::Unavailable | Health::Forming => 7,
    }
}

fn await_health(cluster: &Cluster) {
    let step = Step::begin("Waiting until the cluster is healthy");
    let mut since = Instant::now();
    while since.elapsed() < HEALTHY_FOR {
        let status = cluster.status();
        step.report(status.as_ref().map_or_else(|error| format!("{error:#}"), progress));
        if !status.is_ok_and(|status| {
            status.is_fully_replicated()
                && volumes(&status).is_ok_and(|volumes| volumes.iter().all(|&it| is_led(&status, it)))
                && !status.releases.nodes.iter().any(|node| node.up && node.is_loading)
        }) {
            since = Instant::now();
        }
        std::thread::sleep(Duration::from_millis(250));
    }
    step.end();
}

fn is_led(status: &Status, volume: u32) -> bool {
    status.metas.iter().any(|meta| meta.volume == volume && meta.term.is_some())
}

impl Report {
    pub fn fetch(cluster: &Cluster, names: &Names) -> Result<Self> {
        let mut status = cluster.status()?;
        // A manager that has only just taken over has yet to hear from the meta servers.
        if !status.leaderless_volumes().is_empty() {
            std::thread::sleep(2 * ANNOUNCE_INTERVAL);
            status = cluster.status()?;
        }
        runtime().block_on(names.learn(&status, NAMING_TIMEOUT));
        let (health, conditions) = (status.health(), status.conditions());
        Ok(Self {
            health,
            conditions,
            hot_files: names.hot_files(&status),
            status,
            files_at_risk: None,
            waiting_files: None,
            silent_hosts: Vec::new(),
        })
    }
}

pub fn files_at_risk(cluster: &Cluster, status: &Status) -> FilesAtRisk {
    let chains: Vec<_> = status.unavailable.iter().map(|chain| chain.chain).collect();
    gather(cluster, status, Sought::All(&chains))
}

/// Which of the files with data on some chains a search is for.
#[derive(Clone, Copy)]
enum Sought<'a> {
    All(&'a [ChainId]),
    /// Those that the chains do not serve while they are unproven.
    Unsettled(&'a [ChainId]),
}

fn gather(cluster: &Cluster, status: &Status, sought: Sought) -> FilesAtRisk {
    let (mut count, mut paths) = (0, Vec::new());
    let outcome = search(cluster, status, sought, SEARCH_TIMEOUT, |path| {
        count += 1;
        paths.extend((paths.len() < MAX_PATHS).then_some(path));
        Ok(())
    });
    match outcome {
        Ok(()) => FilesAtRisk::Known { count, paths },
        Err(error) => FilesAtRisk::Unknown { reason: format!("{error:#}") },
    }
}

/// Searches the namespace of every volume.
fn search(
    cluster: &Cluster,
    status: &Status,
    sought: Sought,
    limit: Duration,
    mut found: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    let (Sought::All(chains) | Sought::Unsettled(chains)) = sought;
    if chains.is_empty() {
        return Ok(());
    }
    let began = Instant::now();
    let leaders = volumes(status)?.into_iter().map(|volume| Ok((volume, cluster.meta(status, volume)?)));
    for (volume, leader) in leaders.collect::<Result<Vec<_>>>()? {
        let mut page = Some(None);
        while let Some(after) = page {
            ensure!(began.elapsed() < limit, "the search takes more than {} s", limit.as_secs());
            let (request, timeout) = match sought {
                Sought::All(_) => (Request::FilesOnChains { chains: chains.into(), after }, TIMEOUT),
                // After a power cut meta may be waiting too, and the operator needs the rest of the status.
                Sought::Unsettled(_) => {
                    (Request::UnsettledFiles { chains: chains.into(), after }, NAMING_TIMEOUT)
                }
            };
            let reply = leader.call_blocking(&request, ATTEMPT_TIMEOUT, Instant::now() + timeout)??;
            let Reply::FilesOnChains { paths, next } = reply else { bail!("the meta answered {reply:?}") };
            paths.iter().try_for_each(|path| found(VolumeId(volume as u16).list_path(path)))?;
            page = next.map(Some);
        }
    }
    Ok(())
}
