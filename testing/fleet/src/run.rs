//! Runs the phases of a fleet test, in order.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_lab::{Kind, Lab, Node, Options};
use serde_json::json;

use crate::Config;
use crate::clients::Clients;
use crate::host::CHUNKS_IN_A_SHARD;
use crate::hosts::{Order, Stats};
use crate::report::{Phase, Printer, print_cost};
use crate::usage::{ResourceUsage, processor_time};
use crate::watch::Watch;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPAIR: Duration = Duration::from_secs(300);
/// Enough random reads for a client to have met 86% of the servers. It meets more as it works.
const READS_TO_MEET_A_SERVER: u32 = 2;

/// `binary` is the `catena` under test. Fails on any error or wrong byte, a stall beyond 3 s, or a healthy server's eviction.
pub fn run(config: &Config, binary: &Path) -> Result<()> {
    let directory = &config.directory;
    ensure!(!Lab::exists(directory), "{} holds a lab already; choose a new directory", directory.display());
    ensure!(config.servers / config.rack >= 5, "three racks must outlive the faults; give at least five");
    let options = Options {
        servers: Some(config.servers),
        drives: Some(config.drives),
        rack: Some(config.rack),
        mounts: Some(0),
        etcd: true,
        // Thousands of drives share one disk.
        flags: vec!["storage=--no-preallocate".parse()?],
        ..Options::default()
    };
    let lab = Lab::create(directory, binary, &options)?;
    let began = Instant::now();
    lab.up()?;
    let outcome = Run::new(config, &lab, began).and_then(Run::play);
    outcome.and(lab.down())
}

struct Run<'a> {
    config: &'a Config,
    lab: &'a Lab,
    printer: Printer,
    clients: Clients,
    watch: Watch,
    dead: BTreeSet<SocketAddr>,
    complaints: Vec<String>,
}

/// The leading manager's totals.
struct Reading {
    leader: Node,
    sent_bytes: u64,
}

impl<'a> Run<'a> {
    fn new(config: &'a Config, lab: &'a Lab, began: Instant) -> Result<Self> {
        let (ready, watch) = (began.elapsed(), Watch::new(lab)?);
        let (servers, drives, chains) = (config.servers, config.drives, watch.chain_count());
        let printer = Printer { json: config.json };
        let facts = json!({ "servers": servers, "drives": drives, "chains": chains, "ready_seconds": ready.as_secs_f64() });
        printer.report(
            facts,
            format!("{servers} servers of {drives} drives, {chains} chains: ready in {ready:.1?}"),
        )?;
        let clients = Clients::start(lab, config.clients)?;
        Ok(Self { config, lab, printer, clients, watch, dead: BTreeSet::new(), complaints: Vec::new() })
    }

    fn play(mut self) -> Result<()> {
        Phase::print_heading(self.printer)?;
        self.warm_up()?;
        self.phase("idle", |run| run.ride_out(&[]))?;
        let every = |in_a_minute| Duration::from_secs(60) / in_a_minute;
        let work =
            Order::Work { read_every: every(self.config.reads), write_every: every(self.config.writes) };
        self.phase("steady", |run| run.clients.order(&work).and_then(|_| run.ride_out(&[])))?;
        let costs = self.costs()?;

        let servers = self.lab.plan().nodes(Kind::Storage);
        let (rack, others) = servers.split_at(self.config.rack.into());
        self.phase("a server", |run| run.ride_out(&others[..1]))?;
        self.phase("a rack", |run| run.ride_out(rack))?;
        self.phase("the manager", |run| run.ride_out(&[run.lab.leader(Kind::Manager)?]))?;
        self.phase("audit", |run| run.clients.order(&Order::Audit))?;

        costs
            .into_iter()
            .try_for_each(|(name, usage, count)| print_cost(self.printer, name, usage, count))?;
        ensure!(self.config.ignore_stalls || self.complaints.is_empty(), "{}", self.complaints.join("; "));
        self.printer.remark("Every byte was right.".into())
    }

    fn warm_up(&mut self) -> Result<()> {
        let &Config { servers, drives, clients, .. } = self.config;
        let shards = (u64::from(servers) * u64::from(drives)).div_ceil(CHUNKS_IN_A_SHARD) as u32;
        let reads = u32::from(servers) * READS_TO_MEET_A_SERVER;
        self.phase("connect", |run| run.clients.connect(run.lab))?;
        self.phase("first writes", |run| run.clients.order(&Order::Write { shards, clients }))?;
        self.phase("first reads", |run| run.clients.order(&Order::Meet { shards, reads }))
    }

    /// Fails the victims together. Waits for the length of a phase, and until their copies have been rebuilt.
    fn ride_out(&mut self, victims: &[Node]) -> Result<Stats> {
        let (plan, began) = (self.lab.plan(), Instant::now());
        self.dead.extend(victims.iter().map(|victim| plan.address(*victim)));
        self.lab.fail_together(victims, self.config.freeze)?;
        while began.elapsed().as_secs() < self.config.seconds
            || !self.watch.is_fully_replicated_without(&self.dead)
        {
            ensure!(began.elapsed() < MAX_REPAIR, "the copies were not rebuilt in {MAX_REPAIR:?}");
            std::thread::sleep(WATCH_INTERVAL);
            self.watch.catch_up()?;
        }
        self.clients.order(&Order::Report)
    }

    fn phase(&mut self, name: &'static str, act: impl FnOnce(&mut Self) -> Result<Stats>) -> Result<()> {
        let managers = self.lab.plan().nodes(Kind::Manager);
        let time_of = |run: &Self, manager: Node| processor_time(&run.process_ids(&[manager]));
        let before = self.reading()?;
        let times_before: Vec<_> = managers.iter().map(|manager| time_of(self, *manager)).collect();
        let (began, machine_before) = (Instant::now(), catena_bench::busy_seconds());
        let stats = act(self)?;
        let (took, machine_seconds) = (began.elapsed(), catena_bench::busy_seconds() - machine_before);
        let after = self.reading()?;

        self.watch.catch_up()?;
        let evicted = std::mem::take(&mut self.watch.evicted);
        let plan = self.lab.plan();
        let phase = Phase {
            name,
            took,
            stats,
            sent_bytes: after.sent_bytes - if after.leader == before.leader { before.sent_bytes } else { 0 },
            manager_time: time_of(self, after.leader) - times_before[usize::from(after.leader.index)],
            machine_seconds,
            healthy_evicted: evicted.difference(&self.dead).filter_map(|at| plan.node_at(*at)).collect(),
        };
        self.complaints.extend(phase.complaints());
        phase.print(self.printer)
    }

    fn reading(&self) -> Result<Reading> {
        Ok(Reading { leader: self.lab.leader(Kind::Manager)?, sent_bytes: self.lab.status()?.sent_bytes })
    }

    fn costs(&self) -> Result<[(&'static str, ResourceUsage, usize); 4]> {
        let of = |nodes: &[Node]| ResourceUsage::of(&self.process_ids(nodes));
        let servers = self.lab.plan().nodes(Kind::Storage);
        Ok([
            ("each client", ResourceUsage::of(&self.clients.process_ids()), self.config.clients as usize),
            ("each server", of(&servers), servers.len()),
            ("the manager", of(&[self.lab.leader(Kind::Manager)?]), 1),
            ("meta", of(&[self.lab.leader(Kind::Meta)?]), 1),
        ])
    }

    fn process_ids(&self, nodes: &[Node]) -> Vec<u32> {
        nodes.iter().filter_map(|node| self.lab.process_id(*node)).collect()
    }
}
