//! A storage server: its targets, and the heartbeat that gets them their chains and leases.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_chain::{Envelope, Event, Lease, Message, Renewal, TICK};
use catena_types::heartbeat::{
    Counters, Grant, GrantId, HEARTBEAT_INTERVAL, Heartbeat, PROBE_BYTES, Probe, ProbeSubject, TargetReport,
};
use catena_types::lease_times::PROMISE_INTERVAL;
use catena_types::{Chain, ChainId, DriveAge, Member, Moment, Refusal, Release, Settling, TargetId};
use catena_wire::manager::Response;

use super::check_ins::CheckIns;
use super::coverage::Path;
use super::partial::PROBE_US;
use super::partial::network_report;
use super::rollbacks::revision_at;
use super::routes::client_of;
use super::world::{MANAGERS, Node, Packet, Timer, World, address_of};
use crate::model::{Answer, Drive, Output, Target};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(400);
const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);
const CAPACITY_BYTES: u64 = 1 << 40;
/// How late a server on a bad link finds its heartbeats to be.
const BAD_LINK_DELAY: Duration = Duration::from_millis(150);
const SLOWNESS: u32 = 20;

/// One of a server's drives, with the faults that affect it.
pub struct Bay {
    pub target: Target,
    /// Each replica's lease, and the manager's last renewal of it.
    leases: BTreeMap<ChainId, (Lease, Renewal)>,
    /// Until the next restart.
    pub has_failed: bool,
    /// An earlier state of the drive, for a careless operator to put back.
    pub backup: Option<Drive>,
    pub is_slow: bool,
    /// Its jobs wait until it recovers.
    pub is_hung: bool,
    stalled_us: u64,
    /// The continuity token, which changes when its machine restarts or an old copy of the drive is put back.
    pub continuity_token: u64,
    commit_sequence_at_open: u64,
    counters: Counters,
    settling: Settling,
}

impl Bay {
    pub fn new(world: &mut World) -> Self {
        let drive = Drive::new(TargetId(world.next_number()));
        Self {
            target: Target::new(drive, world.scenario.limits),
            leases: BTreeMap::new(),
            has_failed: false,
            backup: None,
            settling: Settling::default(),
            is_slow: false,
            is_hung: false,
            stalled_us: 0,
            continuity_token: 0,
            commit_sequence_at_open: 0,
            counters: Counters::default(),
        }
    }

    pub fn id(&self) -> TargetId {
        self.target.drive.id
    }

    /// Whether it would answer a client that knows the same version.
    pub fn serves(&self, chain: ChainId, now: Moment) -> bool {
        self.target.replicas.get(&chain).is_some_and(|it| it.may_serve(now, it.chain().version).is_ok())
    }

    pub fn is_on_promises(&self, chain: ChainId, now: Moment) -> bool {
        self.leases.get(&chain).is_some_and(|(lease, renewal)| {
            renewal.allows_promises && (now >= renewal.until || lease.until() < renewal.until)
        })
    }

    pub fn crash(&mut self, world: &mut World) {
        self.leases.clear();
        let survival_percent = world.dice.pick(&[0, 50, 100]);
        self.settling = Settling::default();
        let lost = self.target.crash(|| world.dice.percent(survival_percent));
        world.coverage.add(Path::UnsyncedLost, lost);
    }

    pub fn slowness(&self) -> u32 {
        if self.is_slow { SLOWNESS } else { 1 }
    }

    /// Simulated chunks are too few and too small to give a drive a service time, so it reports a steady
    /// load.
    fn count_load(&mut self) {
        let busy_us = HEARTBEAT_INTERVAL.as_micros() as u64;
        self.stalled_us = if self.is_hung { self.stalled_us + busy_us } else { 0 };
        if self.is_hung {
            return;
        }
        self.counters.busy_us += busy_us;
        self.counters.busy_bytes += busy_us * u64::from(PROBE_BYTES / self.slowness()) / PROBE_US;
    }

    fn report(&self, drive_number: usize, with_inventory: bool) -> TargetReport {
        let drive = &self.target.drive;
        let is_reconciling =
            self.target.replicas.values().any(|replica| !replica.chain().unreconciled.is_empty());
        let with_inventory = with_inventory || is_reconciling;
        TargetReport {
            newest_committed: if with_inventory { drive.newest_committed() } else { Vec::new() },
            chains: None,
            id: drive.id,
            drive_number: drive_number as u16,
            open_sequence: 0,
            was_granted: None,
            is_draining: None,
            age: Some(drive.age.clone()),
            settled_age: Some(drive.settled_age.clone()),
            commit_sequence: drive.commit_sequence,
            commit_sequence_at_open: self.commit_sequence_at_open,
            continuity_token: self.continuity_token,
            lineage: None,
            capacity_bytes: CAPACITY_BYTES,
            free_bytes: if drive.is_full { 0 } else { CAPACITY_BYTES / 2 },
            failure: self.has_failed.then(|| "a sync failed".to_owned()),
            is_file_system_full: drive.is_full,
            file_system: None,
            refused_chains: Vec::new(),
            has_lost_blocks: drive.lost().next().is_some(),
            volume_bytes: None,
            staged_versions: Vec::new(),
            uncommitted: None,
            lost_chains: drive.lost().map(|(chain, _)| chain).collect(),
            has_damaged_index: false,
            had_bare_crcs: false,
            damaged_chains: Vec::new(),
            read_back: Vec::new(),
            warning: None,
            inventory: with_inventory.then(|| drive.inventory()),
            hot_files: None,
            notes: self.target.replicas.values().flat_map(|replica| replica.notes()).collect(),
            counters: self.counters,
            stalled_us: self.stalled_us,
        }
    }
}

/// What a crash loses, apart from the replicas.
#[derive(Default)]
struct Memory {
    incarnation: u64,
    replaces: Option<u64>,
    applied: Option<GrantId>,
    manager: usize,
    /// The heartbeat in flight, and when it was sent.
    asking: Option<(u64, Moment)>,
    heartbeat_due: Moment,
    started: Moment,
    promises_due: Moment,
    inventory_due: Moment,
    moved_bytes: u64,
    probes: BTreeMap<u64, (ProbeSubject, Probe)>,
    check_ins: CheckIns,
}

/// A simulated storage server process and its drives.
pub struct Server {
    index: usize,
    pub bays: Vec<Bay>,
    /// It will never start again.
    pub is_retired: bool,
    /// The chains in which a drive has changed since they were last audited.
    pub changed: Vec<ChainId>,
    /// Where the last grant said that lost blocks may be found.
    pub other_copies: Vec<(ChainId, Member)>,
    memory: Memory,
}

pub fn name_of(server: usize) -> String {
    format!("storage-{server}")
}

impl Server {
    pub fn new(world: &mut World, index: usize) -> Self {
        let bays = (0..world.scenario.drives_per_server).map(|_| Bay::new(world)).collect();
        Self {
            index,
            bays,
            is_retired: false,
            changed: Vec::new(),
            other_copies: Vec::new(),
            memory: Memory::default(),
        }
    }

    pub fn node(&self) -> Node {
        Node::Server(self.index)
    }

    pub fn start(&mut self, world: &mut World) {
        if self.is_retired || world.machine(self.node()).boot != 0 {
            return;
        }
        let (incarnation, manager) = (world.boot(self.node()), world.dice.below(MANAGERS));
        self.memory = Memory { incarnation, manager, started: world.clock(self.node()), ..Memory::default() };
        for bay in &mut self.bays {
            let drive = &bay.target.drive;
            (bay.has_failed, bay.commit_sequence_at_open) = (false, drive.commit_sequence);
            let staged = drive
                .inventory()
                .iter()
                .map(|chain_inventory| drive.all_staged(chain_inventory.chain).count() as u64)
                .sum::<u64>();
            world.coverage.add(Path::OrphanRecovered, staged);
        }
    }

    pub fn crash(&mut self, world: &mut World) {
        world.machine(self.node()).boot = 0;
        self.bays.iter_mut().for_each(|bay| bay.crash(world));
    }

    pub fn on_packet(&mut self, world: &mut World, from: Node, packet: Packet) -> Result<(), String> {
        match packet {
            Packet::Peer(envelope, payload) => match self.bay_with(envelope.to, envelope.chain) {
                Some(bay) if envelope.message.is_for_lease() => {
                    let receive = |lease: &mut Lease, now| Vec::from_iter(lease.receive(&envelope, now));
                    let has_changed = self.with_lease(world, bay, envelope.chain, receive)?;
                    world.coverage.add(Path::VersionFromPeer, has_changed);
                    Ok(())
                }
                Some(bay) => self.step(world, bay, envelope.chain, Event::Peer { envelope, payload }),
                None => Ok(()),
            },
            Packet::Request(
                target,
                chain,
                event @ (Event::Read { ticket, .. } | Event::Write { ticket, .. }),
            ) => {
                if let Some(bay) = self.bay_with(target, chain) {
                    return self.step(world, bay, chain, event);
                }
                world.send(self.node(), client_of(ticket), Packet::Reply(ticket, Err(Refusal::Unavailable)));
                Ok(())
            }
            Packet::HeartbeatAnswer(number, response) => {
                match self.memory.asking.take_if(|asking| asking.0 == number) {
                    Some((_, asked)) => self.take_answer(world, response, asked),
                    None => Ok(()),
                }
            }
            Packet::CheckInAck(sent, check_in_ack) => {
                self.memory.check_ins.take_check_in_ack(from, sent, check_in_ack, world.clock(self.node()));
                Ok(())
            }
            other => unreachable!("a server is never sent {other:?}"),
        }
    }

    pub fn on_timer(&mut self, world: &mut World, timer: Timer) -> Result<(), String> {
        let (Timer::Land(target, place) | Timer::Finish(target, place)) = timer else {
            return self.tick(world);
        };
        let Some(bay) = self.bay_with(target, place.0) else { return Ok(()) };
        if self.bays[bay].is_hung {
            world.set_timer(self.node(), TICK, timer);
            return Ok(());
        }
        let drive = &mut self.bays[bay].target.drive;
        if matches!(timer, Timer::Land(..)) {
            drive.land(place);
            self.changed.push(place.0);
            let lag = world.lag(world.scenario.disk_lag / 8);
            world.set_timer(self.node(), lag, Timer::Finish(target, place));
            return Ok(());
        }
        let event = drive.finish(place).expect("a job ends once");
        world.coverage.add(Path::Abort, matches!(event, Event::Aborted { .. }));
        self.step(world, bay, place.0, event)
    }

    fn bay_with(&self, target: TargetId, chain: ChainId) -> Option<usize> {
        self.bays.iter().position(|bay| bay.id() == target && bay.target.replicas.contains_key(&chain))
    }

    fn tick(&mut self, world: &mut World) -> Result<(), String> {
        world.set_timer(self.node(), TICK, Timer::Tick);
        for bay in 0..self.bays.len() {
            let busy = self.bays[bay].target.replicas.iter().filter(|(_, replica)| !replica.is_idle());
            for chain in busy.map(|(&chain, _)| chain).collect::<Vec<_>>() {
                self.step(world, bay, chain, Event::Tick)?;
            }
        }
        if world.clock(self.node()) >= self.memory.promises_due {
            self.memory.promises_due = world.clock(self.node()) + (PROMISE_INTERVAL - TICK / 2);
            for bay in 0..self.bays.len() {
                for chain in Vec::from_iter(self.bays[bay].leases.keys().copied()) {
                    self.with_lease(world, bay, chain, Lease::tick)?;
                }
            }
        }
        let mut probes = std::mem::take(&mut self.memory.probes);
        for (subject, probe) in probes.values_mut().filter(|(_, probe)| !probe.is_finished) {
            self.advance_probe(world, *subject, probe, TICK.as_micros() as u64);
        }
        self.memory.probes = probes;
        let node = self.node();
        self.memory.check_ins.tick(world, node);
        let (now, memory) = (world.clock(self.node()), &mut self.memory);
        if memory.asking.take_if(|(_, asked)| now - *asked >= HEARTBEAT_TIMEOUT).is_some() {
            memory.manager += 1;
        }
        if memory.asking.is_none() && now >= memory.heartbeat_due {
            self.send_heartbeat(world, now);
        }
        Ok(())
    }

    fn send_heartbeat(&mut self, world: &mut World, now: Moment) {
        let (node, memory) = (self.node(), &mut self.memory);
        let with_inventory = memory.applied.is_none() || now >= memory.inventory_due;
        if with_inventory {
            memory.inventory_due = now + INVENTORY_INTERVAL;
        }
        self.bays.iter_mut().for_each(Bay::count_load);
        let network = network_report(world, self.index, memory.moved_bytes);
        memory.moved_bytes = network.moved_bytes;
        let heartbeat = Heartbeat {
            server: name_of(self.index),
            domain: name_of(self.index),
            address: address_of(self.index),
            incarnation: memory.incarnation,
            replaces: memory.replaces,
            applied: memory.applied,
            delay: if world.has_bad_link(node) { BAD_LINK_DELAY } else { Duration::ZERO },
            unusable: Vec::new(),
            release: Release::this(),
            format_level: world.scenario.format_level,
            is_stopping: false,
            volumes: Default::default(),
            network,
            probes: memory.probes.values().map(|&(_, probe)| probe).collect(),
            targets: self
                .bays
                .iter()
                .enumerate()
                .map(|(drive_number, bay)| bay.report(drive_number, with_inventory))
                .collect(),
        };
        let number = world.next_number();
        memory.asking = Some((number, now));
        // Ticks come by true time, which a slow clock must not turn into every third tick.
        memory.heartbeat_due = now + (HEARTBEAT_INTERVAL - TICK / 2);
        world.send(node, Node::Manager(memory.manager % MANAGERS), Packet::Heartbeat(number, heartbeat));
    }

    fn take_answer(&mut self, world: &mut World, response: Response, asked: Moment) -> Result<(), String> {
        match response {
            Response::Grant(grant) => {
                self.memory.applied = Some(grant.id);
                self.other_copies.clone_from(&grant.other_copies);
                let known = std::mem::take(&mut self.memory.probes);
                for &(number, subject) in &grant.probes {
                    let new = (subject, Probe { number, ..Probe::default() });
                    self.memory.probes.insert(number, known.get(&number).copied().unwrap_or(new));
                }
                world.coverage.add(Path::LeaseHandedBack, !grant.withheld.is_empty());
                return (0..self.bays.len()).try_for_each(|bay| self.apply(world, bay, &grant, asked));
            }
            Response::NameInUse(incarnation) if self.memory.applied.is_none() => {
                self.memory.replaces = Some(incarnation)
            }
            Response::NotLeader => self.memory.manager += 1,
            Response::NotYet => {}
            other => return Err(format!("the manager answered {} with {other:?}", name_of(self.index))),
        }
        self.memory.heartbeat_due = Moment::ZERO;
        Ok(())
    }

    fn apply(&mut self, world: &mut World, bay: usize, grant: &Grant, asked: Moment) -> Result<(), String> {
        let id = self.bays[bay].id();
        if self.bays[bay].has_failed {
            return Ok(());
        }
        for chain in &grant.chains {
            if names(chain, id) || self.bays[bay].leases.contains_key(&chain.id) {
                self.with_lease(world, bay, chain.id, |lease, now| {
                    lease.hear(chain, now);
                    Vec::new()
                })?;
                let applied = self.bays[bay].leases[&chain.id].0.chain().version;
                world.coverage.add(Path::VersionDeferred, applied < chain.version);
            }
        }
        for chain in Vec::from_iter(self.bays[bay].leases.keys().copied()) {
            let is_withheld = grant.withheld.contains(&(id, chain));
            let renewal = if is_withheld { Renewal::WITHHELD } else { Renewal::of(grant, asked) };
            self.bays[bay].leases.entry(chain).and_modify(|(_, last)| *last = renewal);
            self.with_lease(world, bay, chain, |lease, now| {
                lease.renew(renewal, now);
                Vec::new()
            })?;
        }
        let Bay { target: Target { drive, replicas, .. }, settling, .. } = &mut self.bays[bay];
        drive.age = DriveAge::of(id, &grant.volumes, replicas.values().map(|replica| replica.chain()));
        if let Some(settled) =
            settling.observe(Moment(world.now), drive.age.clone(), super::rollbacks::SETTLING_TIME)
        {
            drive.settled_age = settled;
        }
        for &(_, chain) in grant.discard.iter().filter(|(target, _)| *target == id) {
            if self.bays[bay].target.discard(chain) {
                world.coverage.hit(Path::Discard);
                self.bays[bay].leases.remove(&chain);
            }
            self.changed.push(chain);
        }
        Ok(())
    }

    /// Changes a replica's lease, sends the messages that result, and passes the lease on to the replica. Returns whether
    /// the chain's version has changed.
    fn with_lease(
        &mut self,
        world: &mut World,
        bay: usize,
        id: ChainId,
        change: impl FnOnce(&mut Lease, Moment) -> Vec<(Member, Envelope)>,
    ) -> Result<bool, String> {
        let (node, target, started) = (self.node(), self.bays[bay].id(), self.memory.started);
        let new = || (Lease::new(target, started), Renewal::WITHHELD);
        let (lease, _) = self.bays[bay].leases.entry(id).or_insert_with(new);
        let before = (lease.chain().version, lease.until());
        for (to, envelope) in change(lease, world.clock(node)) {
            world.send(node, Node::server_at(to.address), Packet::Peer(envelope, Default::default()));
        }
        let (chain, until) = (lease.chain().clone(), lease.until());
        if chain.version > before.0 {
            self.step(world, bay, id, Event::Chain(Chain::clone(&chain)))?;
        }
        if (chain.version, until) != before {
            self.step(world, bay, id, Event::Lease { until })?;
            self.changed.extend(self.bays[bay].is_on_promises(id, world.clock(node)).then_some(id));
        }
        Ok(chain.version > before.0)
    }

    fn step(&mut self, world: &mut World, bay: usize, chain: ChainId, event: Event) -> Result<(), String> {
        let disk_lag = world.scenario.disk_lag * self.bays[bay].slowness();
        let is_on_promises = self.bays[bay].is_on_promises(chain, world.clock(self.node()));
        let (node, target) = (self.node(), &mut self.bays[bay].target);
        let (now, is_write) = (world.clock(node), matches!(event, Event::Write { .. }));
        for output in target.step(&mut world.ledger, now, chain, event)? {
            match output {
                Output::Reply(ticket, reply) => {
                    let is_staged = |version| {
                        target.drive.all_staged(chain).any(|(_, copy)| copy.state.version == version)
                    };
                    match reply {
                        Ok(Answer::Served(version, _)) => {
                            world.coverage.add(Path::ServedStaged, is_staged(version))
                        }
                        Ok(Answer::Written(_)) => world.coverage.add(Path::RetryRecognised, is_write),
                        // The refusal does not say which deletion it shows.
                        Err(Refusal::Absent) => {
                            for (_, copy) in
                                target.drive.all_committed(chain).filter(|(_, copy)| copy.state.deleted)
                            {
                                world.seen.entry((chain, copy.state.version)).or_default();
                            }
                        }
                        Err(Refusal::Unavailable) if world.forbids_refusals => {
                            return Err(format!(
                                "{} refuses a request, and only the managers have failed",
                                target.drive.id
                            ));
                        }
                        Err(_) => {}
                    }
                    if let Ok(Answer::Served(version, _) | Answer::Written(version)) = reply {
                        world.coverage.add(Path::ServedOnPromises, is_on_promises);
                        // Like a write that was only read, a fence on one copy goes if the operator trusts another.
                        let is_alone = target.replicas[&chain].chain().members.len() == 1;
                        let mut fences =
                            target.drive.all_committed(chain).filter(|(chunk, _)| chunk.is_fence());
                        let is_lone_fence = is_alone
                            && fences.any(|(chunk, _)| world.ledger.is_committed((chain, chunk), version));
                        *world.seen.entry((chain, version)).or_default() |=
                            matches!(reply, Ok(Answer::Written(_))) && !is_lone_fence;
                        world.ledger.reinstate(chain, version);
                    }
                    if let Ok(Answer::Written(version)) = reply {
                        world.acknowledged_at.entry((chain, version)).or_insert(revision_at(world.now));
                    }
                    world.send(node, client_of(ticket), Packet::Reply(ticket, reply));
                }
                Output::Send(to, envelope, payload) => {
                    path_of(&envelope).into_iter().for_each(|path| world.coverage.hit(path));
                    world.send(node, Node::server_at(to.address), Packet::Peer(*envelope, payload));
                }
                Output::Job(place) => {
                    let lag = world.lag(disk_lag);
                    world.set_timer(node, lag, Timer::Land(target.drive.id, place));
                }
                Output::Committed => self.changed.push(chain),
            }
        }
        Ok(())
    }
}

fn names(chain: &Chain, target: TargetId) -> bool {
    let is_joiner = chain.joiner.is_some_and(|joiner| joiner.member.target == target);
    is_joiner || chain.has_member(target) || chain.heirs.contains(&target)
}

fn path_of(envelope: &Envelope) -> Option<Path> {
    match &envelope.message {
        Message::Stage(stage) if stage.state.version.chain < envelope.version => Some(Path::RollForward),
        Message::Missing { .. } => Some(Path::Resend),
        Message::Query { .. } => Some(Path::Query),
        Message::List { after: Some(_), .. } => Some(Path::LaterPage),
        Message::Fetch { urgent: true, .. } => Some(Path::UrgentCopy),
        Message::Behind { .. } => Some(Path::UnreconciledAhead),
        Message::Confirm { .. } => Some(Path::OrphanConfirmed),
        Message::Copy { scope: catena_chain::CopyScope::Since(_), .. } => Some(Path::ChangesCopied),
        Message::Copy { state: Some(_), .. } => Some(Path::Copy),
        Message::Copy { state: None, .. } => Some(Path::ExtraRemoved),
        _ => None,
    }
}
