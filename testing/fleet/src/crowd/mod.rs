//! `catena-test crowd`: the real managers and metas, for a cluster four times as large as real nodes fit on one machine.
//!
//! Storage servers (`server`) and clients (`client`) are stand-ins, hundreds to a process. Each has its own connections,
//! and sends the leaders what a real node would, but stores nothing and keeps no chain table.

mod client;
mod server;

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_harness::workers::Workers;
use catena_lab::{Goal, Kind, Lab, Options};
use catena_types::{ChainId, ChainVersion};
use catena_wire::{Credentials, Endpoint, Role, runtime};
use clap::value_parser;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::usage::processor_time;

const CLIENTS_IN_A_PROCESS: u32 = 500;
const STUCK_CALLS: usize = 500;
const MAX_FORMING: Duration = Duration::from_secs(300);
const MAX_CONNECTING: Duration = Duration::from_secs(60);
const MAX_STALL: Duration = Duration::from_secs(3);
/// Shorter than the lab's wait before a rebuild, which stand-ins cannot do.
const PHASE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// A new directory for the lab, best in memory (/dev/shm)
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// Storage servers
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub servers: u16,
    /// Drives in each server
    #[arg(long, value_name = "N", default_value_t = 24)]
    pub drives: u16,
    /// Servers in each failure domain
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u16).range(1..))]
    pub rack: u16,
    /// Clients
    #[arg(long, value_name = "N", default_value_t = 12_500)]
    pub clients: u32,
    /// Report times and lapsed leases, but fail only for errors: for machines too busy to keep time
    // As in `catena-test fleet`. Off because those are what the run measures. See journal/four-times-the-fleet.md.
    #[arg(long)]
    pub ignore_stalls: bool,
}

/// How a stand-in finds the cluster.
#[derive(Clone, Serialize, Deserialize)]
struct Access {
    credentials: PathBuf,
    managers: Vec<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
enum Order {
    StartRack {
        access: Access,
        rack: usize,
        addresses: Vec<SocketAddr>,
        drives: u16,
    },
    /// Answered once all have the whole table and a session.
    StartClients {
        access: Access,
        count: u32,
    },
    Report,
}

/// What a process's servers have seen.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    /// The longest time that one went without a lease, since the last report.
    longest_lapse: Duration,
    /// Some chains that they are members of.
    chains: Vec<(ChainId, ChainVersion)>,
}

/// `binary` is the `catena` under test.
pub fn run(config: &Config, binary: &Path) -> Result<()> {
    let &Config { ref directory, servers, drives, rack, .. } = config;
    ensure!(!Lab::exists(directory), "{} holds a lab already; choose a new directory", directory.display());
    ensure!(servers / rack >= 4, "three racks must outlive the fault; give at least four");
    let [servers, drives, rack, mounts] = [servers, drives, rack, 0].map(Some);
    let lab = Lab::create(
        directory,
        binary,
        &Options { servers, drives, rack, mounts, etcd: true, ..Options::default() },
    )?;
    play(config, &lab).and(lab.down())
}

fn play(config: &Config, lab: &Lab) -> Result<()> {
    let plan = lab.plan();
    lab.bring_up_etcd()?;
    [Kind::Manager, Kind::Meta]
        .into_iter()
        .flat_map(|kind| plan.nodes(kind))
        .try_for_each(|node| lab.start(node))?;
    let access = |role| Access { credentials: lab.credentials(role), managers: plan.managers() };
    let addresses = Vec::from_iter(plan.nodes(Kind::Storage).into_iter().map(|node| plan.address(node)));
    let racks = Vec::from_iter(addresses.chunks(config.rack.into()));
    let start_rack = |rack: usize| Order::StartRack {
        access: access(Role::Server),
        rack,
        addresses: racks[rack].into(),
        drives: config.drives,
    };
    let mut victims = start_workers(lab, "victims", 1)?;
    let mut clients = start_workers(lab, "clients", config.clients.div_ceil(CLIENTS_IN_A_PROCESS) as usize)?;
    let mut run =
        Run { lab, servers: start_workers(lab, "servers", racks.len() - 1)?, complaints: Vec::new() };

    run.phase("form", MAX_FORMING, |servers| {
        victims.order::<_, Report>(start_rack)?;
        servers.order::<_, Report>(|index| start_rack(index + 1))?;
        lab.wait(Goal::FullyReplicated, MAX_FORMING)
    })?;
    run.phase("connect", MAX_CONNECTING, |_| {
        let count = |index| CLIENTS_IN_A_PROCESS.min(config.clients - index as u32 * CLIENTS_IN_A_PROCESS);
        clients
            .order::<_, Report>(|index| Order::StartClients {
                access: access(Role::Client),
                count: count(index),
            })
            .map(drop)
    })?;
    run.wait("idle")?;
    let chains = victims.order::<_, Report>(|_| Order::Report)?.remove(0).chains;
    ensure!(!chains.is_empty(), "the rack is in no chain");
    run.phase("a rack", MAX_STALL, |_| {
        kill_process(Pid::from_raw(victims.process_ids()[0] as i32).context("no process")?, Signal::STOP)?;
        runtime().block_on(client::await_evictions(
            lab.endpoint(Role::Client)?,
            plan.managers(),
            chains,
            racks[0].into(),
        ));
        Ok(())
    })?;
    run.wait("afterwards")?;
    let status = lab.status()?;
    let terms = [Some(status.term), status.metas.iter().filter_map(|meta| meta.term).max()];
    run.complaints.extend((terms != [Some(1); 2]).then(|| "a leader has changed".into()));
    ensure!(config.ignore_stalls || run.complaints.is_empty(), "{}", run.complaints.join("; "));
    Ok(())
}

struct Run<'a> {
    lab: &'a Lab,
    /// Those that stay up.
    servers: Workers,
    complaints: Vec<String>,
}

impl Run<'_> {
    fn wait(&mut self, name: &str) -> Result<()> {
        self.phase(name, Duration::MAX, |_| {
            std::thread::sleep(PHASE);
            Ok(())
        })
    }

    fn phase(
        &mut self,
        name: &str,
        limit: Duration,
        act: impl FnOnce(&mut Workers) -> Result<()>,
    ) -> Result<()> {
        let processes = |kind| {
            Vec::from_iter(self.lab.plan().nodes(kind).into_iter().filter_map(|it| self.lab.process_id(it)))
        };
        let times = || [Kind::Manager, Kind::Meta].map(|kind| processor_time(&processes(kind)));
        let (began, before) = (Instant::now(), times());
        act(&mut self.servers)?;
        let (took, after) = (began.elapsed(), times());
        let [managers, metas] =
            [0, 1].map(|kind| after[kind].saturating_sub(before[kind]).div_duration_f64(took));
        let reports = self.servers.order::<_, Report>(|_| Order::Report)?;
        let lapse = reports.iter().map(|report| report.longest_lapse).max().unwrap_or_default();
        self.complaints.extend((took > limit).then(|| format!("{name} took {took:.1?}")));
        self.complaints
            .extend((!lapse.is_zero()).then(|| format!("{name}: a healthy server's lease lapsed")));
        let cores = format!("managers {managers:.1} cores, metas {metas:.1}");
        Ok(writeln!(
            std::io::stdout(),
            "{name:12}{took:>8.1?}; {cores}; longest time without a lease {lapse:.1?}"
        )?)
    }
}

fn start_workers(lab: &Lab, name: &str, count: usize) -> Result<Workers> {
    let program = std::env::current_exe()?;
    Workers::start((0..count).map(|index| {
        let mut command = Command::new(&program);
        command.arg("stand-ins");
        (command, lab.directory().logs().join(format!("{name}-{index}.log")))
    }))
}

/// A process of stand-ins. It takes one order from each line of its input, and returns at the end of that.
pub fn serve() -> Result<()> {
    rustix::process::setsid()?;
    let report = Arc::<Mutex<Report>>::default();
    let endpoint = |access: &Access| Credentials::load(&access.credentials).map(Endpoint::new);
    for line in std::io::stdin().lock().lines() {
        match serde_json::from_str(&line?)? {
            Order::StartRack { access, rack, addresses, drives } => {
                let endpoint = endpoint(&access)?;
                for address in addresses {
                    server::start(
                        &endpoint,
                        &access.managers,
                        server::first_heartbeat(address, rack, drives),
                        report.clone(),
                    )?;
                }
            }
            Order::StartClients { access, count } => {
                runtime().block_on(client::start(endpoint(&access)?, access.managers, count))
            }
            Order::Report => {}
        }
        let answer = serde_json::to_string(&*report.lock())?;
        report.lock().longest_lapse = Duration::ZERO;
        writeln!(std::io::stdout(), "{answer}")?;
    }
    Ok(())
}
