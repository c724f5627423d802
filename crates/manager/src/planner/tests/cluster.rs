//! A planner, its store, and servers that keep their side of the protocol but hold no data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use catena_types::heartbeat::{
    ChainInventory, Grant, HEARTBEAT_INTERVAL, Heartbeat, Lineage, Note, PROBE_BYTES, PROBE_TIMEOUT, Probe,
    ProbeSubject, ReplicaNote, TargetReport,
};
use catena_types::{Chain, ChainId, FormatLevel, Moment, Release, TargetId, Version};
use catena_wire::manager::{Admin, Drives, Response, Status, TargetStatus};

use super::{ms, seconds};
use crate::planner::{Change, Key, Planner, Record, Settings, TableRebuild};

const TICK: Duration = ms(10);
const BEAT_US: u64 = HEARTBEAT_INTERVAL.as_micros() as u64;

/// What moves between two heartbeats.
fn beat_bytes(mibps: u64) -> u64 {
    (mibps << 20) / 10
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Killed,
    /// Or partitioned: it sends nothing, but believes in its lease.
    Paused,
    /// Its heartbeats arrive, and their answers do not.
    Deaf,
}

#[derive(Clone)]
pub struct Node {
    pub heartbeat: Heartbeat,
    pub state: State,
    pub last_answer: Option<Response>,
    pub discarded: BTreeSet<(TargetId, ChainId)>,
    /// The newest version on its drives, for every chain.
    pub highest: Version,
    /// As an unreconciled replica it finds that it has more than the chain.
    pub is_ahead: bool,
    /// As a joiner it has no room for what it lacks.
    pub lacks_room: bool,
    /// The speed of each of its drives, which zero stalls.
    pub mibps: [u64; 4],
    /// What a network probe gets through its link.
    pub link_mibps: u64,
    /// What its link carries besides.
    pub traffic_mibps: u64,
    /// Its probes spend most of their time waiting for a processor.
    pub is_starved: bool,
    /// Whether clients keep its drives busy.
    pub is_writing: bool,
    /// Whether its stalled drives have work waiting even when they are joining nothing.
    pub is_hung: bool,
    /// Repeated until the chain changes.
    pub notes: Vec<(TargetId, ReplicaNote)>,
    held: BTreeSet<(TargetId, ChainId)>,
    /// With when it learnt of each.
    chains: BTreeMap<ChainId, (Chain, Moment)>,
    lease_until: Moment,
    withheld: Vec<(TargetId, ChainId)>,
    next_heartbeat: Moment,
    pub next_inventory: Moment,
}

pub struct Cluster {
    pub planner: Planner,
    pub nodes: Vec<Node>,
    pub now: Moment,
    pub commit_time: Duration,
    pub chain_bytes: u64,
    /// How long a joiner's copying pass takes.
    pub copy_time: Duration,
    pub manager_paused: bool,
    /// Pairs of nodes between which nothing passes.
    pub cuts: Vec<(usize, usize)>,
    pub largest_batch: usize,
    /// Real time spent in the planner: in all, and in the longest call.
    pub planner_time: (Duration, Duration),
    settings: Settings,
    term: u64,
    store: BTreeMap<Key, Record>,
    committed: BTreeMap<ChainId, Chain>,
    in_flight: Option<(Moment, Vec<Change>)>,
    owners: BTreeMap<TargetId, usize>,
    last_number: u64,
}

impl Cluster {
    /// Formed and fully replicated, with two drives to each server.
    pub fn of(servers: usize) -> Self {
        Self::with(servers, 2, Settings { rebuild_after: seconds(20), ..Settings::default() })
    }

    pub fn with(servers: usize, drives: u16, settings: Settings) -> Self {
        let mut cluster = Self::empty(Settings { expect_servers: Some(servers), ..settings });
        for index in 0..servers {
            cluster.add(&format!("rack-{index}"), drives);
        }
        cluster.until_replicated(seconds(30));
        cluster.run(ms(300));
        cluster
    }

    pub fn empty(settings: Settings) -> Self {
        let now = Moment(seconds(1000));
        Self {
            planner: Planner::new(settings.clone(), 1, [], now),
            nodes: Vec::new(),
            now,
            commit_time: TICK,
            chain_bytes: 1 << 20,
            copy_time: seconds(1),
            manager_paused: false,
            cuts: Vec::new(),
            largest_batch: 0,
            planner_time: Default::default(),
            settings,
            term: 1,
            store: BTreeMap::new(),
            committed: BTreeMap::new(),
            in_flight: None,
            owners: BTreeMap::new(),
            last_number: 0,
        }
    }

    pub fn add(&mut self, domain: &str, drives: u16) -> usize {
        let index = self.nodes.len();
        let heartbeat = Heartbeat {
            server: format!("storage-{index}"),
            domain: domain.into(),
            address: ([10, 0, 0, 1], 7000 + index as u16).into(),
            incarnation: self.number(),
            replaces: None,
            applied: None,
            delay: Duration::ZERO,
            unusable: Vec::new(),
            release: Release::this(),
            format_level: FormatLevel::FIRST,
            is_stopping: false,
            volumes: Default::default(),
            network: Default::default(),
            probes: Vec::new(),
            targets: (0..drives).map(|drive_number| self.new_drive(index, drive_number)).collect(),
        };
        self.nodes.push(Node {
            heartbeat,
            state: State::Running,
            last_answer: None,
            discarded: BTreeSet::new(),
            highest: Version::default(),
            is_ahead: false,
            lacks_room: false,
            mibps: [100; 4],
            link_mibps: 100,
            traffic_mibps: 0,
            is_starved: false,
            is_writing: false,
            is_hung: false,
            notes: Vec::new(),
            held: BTreeSet::new(),
            chains: BTreeMap::new(),
            lease_until: Moment::ZERO,
            withheld: Vec::new(),
            next_heartbeat: self.now + TICK * (index as u32 % 10),
            next_inventory: Moment::ZERO,
        });
        index
    }

    fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn new_drive(&mut self, node: usize, drive_number: u16) -> TargetReport {
        let id = TargetId(self.number());
        self.owners.insert(id, node);
        TargetReport {
            id,
            drive_number,
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 39,
            open_sequence: 1,
            was_granted: Some(false),
            ..TargetReport::default()
        }
    }

    pub fn set(&mut self, nodes: impl IntoIterator<Item = usize>, state: State) {
        nodes.into_iter().for_each(|index| self.nodes[index].state = state);
    }

    pub fn restart(&mut self, index: usize) {
        let incarnation = self.number();
        let node = &mut self.nodes[index];
        node.heartbeat = Heartbeat { incarnation, replaces: None, applied: None, ..node.heartbeat.clone() };
        for drive in &mut node.heartbeat.targets {
            *drive = TargetReport {
                commit_sequence_at_open: drive.commit_sequence,
                failure: None,
                was_granted: Some(false),
                ..drive.clone()
            };
        }
        (node.state, node.lease_until) = (State::Running, Moment::ZERO);
        node.chains.clear();
    }

    pub fn restart_with_old_drives(&mut self, index: usize) {
        self.nodes[index].heartbeat.targets.iter_mut().for_each(|drive| drive.commit_sequence /= 2);
        self.restart(index);
    }

    pub fn restart_with_empty_drives(&mut self, index: usize) {
        let slots = 0..self.nodes[index].heartbeat.targets.len() as u16;
        self.nodes[index].heartbeat.targets =
            slots.map(|drive_number| self.new_drive(index, drive_number)).collect();
        self.nodes[index].held.clear();
        self.restart(index);
    }

    pub fn start_drive_over(&mut self, index: usize, drive_number: u16) {
        self.nodes[index].heartbeat.targets[usize::from(drive_number)] = self.new_drive(index, drive_number);
    }

    /// Restarts `to` with a drive that `from` goes on reporting.
    pub fn move_drive(&mut self, from: usize, drive_number: usize, to: usize) {
        let drive = self.nodes[from].heartbeat.targets[drive_number].clone();
        self.owners.insert(drive.id, to);
        let targets = &mut self.nodes[to].heartbeat.targets;
        targets.push(TargetReport { drive_number: targets.len() as u16, ..drive });
        self.restart(to);
    }

    /// The leader dies. A commit that it had begun lands or not.
    pub fn fail_over(&mut self, commit_lands: bool) {
        if let Some((_, changes)) = self.in_flight.take().filter(|_| commit_lands) {
            self.apply(changes);
        }
        self.term += 1;
        self.planner = Planner::new(self.settings.clone(), self.term, self.store.values().cloned(), self.now);
    }

    pub fn lose_the_store(&mut self) {
        self.store.clear();
        self.committed.clear();
        self.fail_over(false);
    }

    pub fn back_up(&self) -> Vec<Record> {
        self.store.values().cloned().collect()
    }

    /// What the running servers would say to a restore.
    pub fn rebuild(&mut self, backup: Vec<Record>) -> TableRebuild {
        let mut rebuild = TableRebuild::new(backup);
        for index in 0..self.nodes.len() {
            self.nodes[index].next_inventory = Moment::ZERO;
            let (mut heartbeat, node) = (self.compose(index), &self.nodes[index]);
            for drive in &mut heartbeat.targets {
                drive.lineage =
                    heartbeat.applied.map(|grant| Lineage { lineage_id: 0, revision: grant.table });
                drive.chains = Some(node.chains.values().map(|(chain, _)| chain.clone()).collect());
            }
            if node.state == State::Running {
                rebuild.hear(&heartbeat);
            }
        }
        rebuild
    }

    /// The checks go on across it: no version falls, and no member leaves under a lease.
    pub fn restore(&mut self, rebuild: TableRebuild) {
        let (era, records) = rebuild.into_records().unwrap();
        self.store.clear();
        self.apply(
            records.into_iter().map(|record| Change { key: record.key(), record: Some(record) }).collect(),
        );
        self.term = era.first_term();
        self.fail_over(false);
    }

    pub fn is_committing(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Makes a node's replica of a chain say something about the current version.
    pub fn note(&mut self, index: usize, id: ChainId, note: Note) {
        let note = ReplicaNote { chain: id, version: self.committed[&id].version, note };
        let chain = &self.committed[&id];
        let mut memberships = chain.members.iter().copied().chain(chain.joiner.map(|joiner| joiner.member));
        let target = memberships
            .find(|member| self.owners[&member.target] == index)
            .expect("the node is in the chain")
            .target;
        self.nodes[index].notes.push((target, note));
    }

    pub fn order(&mut self, order: fn(Drives) -> Admin, index: usize, drive_number: Option<u16>) -> Response {
        let order = order(Drives { server: format!("storage-{index}"), drive_number });
        loop {
            match self.planner.admin(&order, self.now) {
                Response::NotYet => self.run(TICK),
                answer => return answer,
            }
        }
    }

    pub fn status(&mut self) -> Status {
        self.planner.status(self.now)
    }

    pub fn drives(&mut self, index: usize) -> Vec<TargetStatus> {
        let server =
            self.status().servers.into_iter().find(|server| server.name == format!("storage-{index}"));
        server.map(|server| server.targets).unwrap_or_default()
    }

    pub fn chains(&self) -> Vec<Chain> {
        self.committed.values().cloned().collect()
    }

    pub fn chain(&self, id: ChainId) -> &Chain {
        &self.committed[&id]
    }

    pub fn owner(&self, target: TargetId) -> usize {
        self.owners[&target]
    }

    /// The nodes of a chain's members, head first.
    pub fn members(&self, id: ChainId) -> Vec<usize> {
        self.committed[&id].members.iter().map(|member| self.owner(member.target)).collect()
    }

    pub fn heirs(&self, id: ChainId) -> BTreeSet<usize> {
        self.committed[&id].heirs.iter().map(|&target| self.owner(target)).collect()
    }

    pub fn memberships(&self, index: usize) -> usize {
        self.committed.keys().filter(|&&id| self.members(id).contains(&index)).count()
    }

    pub fn holds_lease(&self, index: usize) -> bool {
        self.now < self.nodes[index].lease_until
    }

    /// Every member knows the committed version and holds a lease, and there are enough of them.
    pub fn takes_writes(&self, id: ChainId) -> bool {
        let chain = &self.committed[&id];
        let is_ready = |target: TargetId| {
            let node = &self.nodes[self.owner(target)];
            node.state == State::Running
                && node.covers(target, id, self.now)
                && node.chains.get(&id).is_some_and(|(known, _)| known == chain)
        };
        let path: Vec<usize> = chain.write_path().map(|member| self.owner(member.target)).collect();
        chain.takes_writes()
            && chain.write_path().all(|member| is_ready(member.target))
            && !path.windows(2).any(|hop| self.is_partitioned(hop[0], hop[1]))
    }

    pub fn all_take_writes(&self) -> bool {
        self.committed.keys().all(|&id| self.takes_writes(id))
    }

    fn is_partitioned(&self, one: usize, other: usize) -> bool {
        self.cuts.contains(&(one, other)) || self.cuts.contains(&(other, one))
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.tick();
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "still waiting after {limit:?}: {:?}", self.status().chains);
            self.tick();
        }
        self.now - start
    }

    #[track_caller]
    pub fn until_replicated(&mut self, limit: Duration) -> Duration {
        self.until(limit, |cluster| {
            cluster.committed.values().all(|chain| chain.joiner.is_none())
                && cluster.all_take_writes()
                && cluster.status().is_fully_replicated()
        })
    }

    fn timed<T>(&mut self, call: impl FnOnce(&mut Planner, Moment) -> T) -> T {
        let start = Instant::now();
        let result = call(&mut self.planner, self.now);
        self.planner_time = (self.planner_time.0 + start.elapsed(), self.planner_time.1.max(start.elapsed()));
        result
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        if self.manager_paused {
            return;
        }
        for index in 0..self.nodes.len() {
            let node = &self.nodes[index];
            if matches!(node.state, State::Running | State::Deaf) && self.now >= node.next_heartbeat {
                self.beat(index);
            }
        }
        if let Some((_, changes)) = self.in_flight.take_if(|(done_at, _)| self.now >= *done_at) {
            self.apply(changes);
            self.timed(Planner::committed);
        }
        if let Some(changes) = self.timed(Planner::plan) {
            assert!(
                crate::leadership::encode(&changes).has_room_for(0, 0),
                "the store would refuse the batch"
            );
            self.largest_batch = self.largest_batch.max(changes.len());
            self.in_flight = Some((self.now + self.commit_time, changes));
        }
    }

    fn apply(&mut self, changes: Vec<Change>) {
        for Change { key, record } in changes {
            if let Some(Record::Chain(record)) = &record {
                let chain = record.chain();
                if let Some(before) = self.committed.get(&chain.id) {
                    assert!(chain.version > before.version);
                    let leavers = before.members.iter().filter(|member| !chain.has_member(member.target));
                    leavers.for_each(|member| self.check_lease(self.owner(member.target), &chain));
                }
                self.committed.insert(chain.id, chain);
            }
            match record {
                Some(record) => self.store.insert(key, record),
                None => self.store.remove(&key),
            };
        }
    }

    fn check_lease(&self, index: usize, committed: &Chain) {
        let node = &self.nodes[index];
        let Some((known, _)) = node.chains.get(&committed.id).filter(|_| node.state != State::Killed) else {
            return;
        };
        for member in known.members.iter().filter(|member| node.has_drive(member.target)) {
            assert!(
                committed.has_member(member.target) || !node.covers(member.target, known.id, self.now),
                "{} still has a lease under {known:?}, after {committed:?}",
                member.target
            );
        }
    }

    fn beat(&mut self, index: usize) {
        let heartbeat = self.compose(index);
        let answer = self.timed(|planner, now| planner.heartbeat(&heartbeat, now, now));
        let node = &mut self.nodes[index];
        node.next_heartbeat = self.now + HEARTBEAT_INTERVAL;
        if node.state == State::Deaf {
            return;
        }
        match &answer {
            Response::NameInUse(incumbent) => node.heartbeat.replaces = Some(*incumbent),
            Response::Grant(grant) => {
                let has_expired = self.now >= node.lease_until || !node.withheld.is_empty();
                node.apply(grant, self.now);
                assert!(
                    grant.chains.iter().all(|chain| *chain == self.committed[&chain.id]),
                    "not committed"
                );
                if has_expired {
                    self.committed.values().for_each(|chain| self.check_lease(index, chain));
                }
            }
            _ => {}
        }
        self.nodes[index].last_answer = Some(answer);
    }

    pub fn compose(&mut self, index: usize) -> Heartbeat {
        let node = &mut self.nodes[index];
        let is_reconciling = node.chains.values().any(|(chain, _)| !chain.unreconciled.is_empty());
        let with_inventory =
            node.heartbeat.applied.is_none() || self.now >= node.next_inventory || is_reconciling;
        if with_inventory {
            node.next_inventory = self.now + seconds(1);
        }
        for drive in &mut node.heartbeat.targets {
            drive.commit_sequence += u64::from(node.heartbeat.applied.is_some());
        }
        self.work(index);
        let node = &self.nodes[index];
        let mut heartbeat = node.heartbeat.clone();
        let notes = self.notes(index);
        for drive in &mut heartbeat.targets {
            drive.notes =
                notes.iter().filter(|(target, _)| *target == drive.id).map(|&(_, note)| note).collect();
            let held = node.held.range((drive.id, ChainId(0))..=(drive.id, ChainId(u32::MAX)));
            let chain_inventory = |&(_, chain): &_| ChainInventory {
                chain,
                chunks: 1,
                bytes: self.chain_bytes,
                highest: node.highest,
            };
            drive.inventory = with_inventory.then(|| held.map(chain_inventory).collect());
        }
        heartbeat
    }

    /// What a node's drives and link do between two heartbeats.
    fn work(&mut self, index: usize) {
        let orders = match &self.nodes[index].last_answer {
            Some(Response::Grant(grant)) => &grant.probes[..],
            _ => &[],
        };
        let probes =
            orders.iter().map(|&(number, subject)| self.advance_probe(index, number, subject)).collect();
        let is_joiner = |chain: &Chain, id| chain.joiner.is_some_and(|joiner| joiner.member.target == id);
        let node = &mut self.nodes[index];
        node.heartbeat.probes = probes;
        node.heartbeat.network.moved_bytes += beat_bytes(node.traffic_mibps);
        for drive in &mut node.heartbeat.targets {
            let mibps = node.mibps[usize::from(drive.drive_number) % 4];
            if node.is_writing {
                drive.counters.busy_us += BEAT_US;
                drive.counters.busy_bytes += beat_bytes(mibps);
            }
            let is_stuck = mibps == 0
                && (node.is_hung || node.chains.values().any(|(chain, _)| is_joiner(chain, drive.id)));
            drive.stalled_us = if is_stuck { drive.stalled_us + BEAT_US } else { 0 };
        }
    }

    fn advance_probe(&self, index: usize, number: u64, subject: ProbeSubject) -> Probe {
        let node = &self.nodes[index];
        let known = node.heartbeat.probes.iter().copied().find(|probe| probe.number == number);
        let mut probe = known.unwrap_or(Probe { number, ..Probe::default() });
        if probe.is_finished {
            return probe;
        }
        probe.elapsed_us += BEAT_US;
        match subject {
            ProbeSubject::Drive(id) => {
                probe.moved_bytes += beat_bytes(node.speed_of(id));
                probe.run_queue_us = if node.is_starved { probe.elapsed_us * 3 / 5 } else { 0 };
            }
            ProbeSubject::Neighbour(address) | ProbeSubject::Connection(address) => {
                let other = usize::from(address.port() - 7000);
                if self.nodes[other].state == State::Running && !self.is_partitioned(index, other) {
                    probe.has_connected = true;
                    probe.moved_bytes += beat_bytes(node.link_mibps.min(self.nodes[other].link_mibps));
                }
                probe.is_finished = Duration::from_micros(probe.elapsed_us) >= PROBE_TIMEOUT
                    || probe.has_connected && matches!(subject, ProbeSubject::Connection(_));
            }
        }
        Probe { is_finished: probe.is_finished || probe.moved_bytes >= PROBE_BYTES.into(), ..probe }
    }

    fn notes(&self, index: usize) -> Vec<(TargetId, ReplicaNote)> {
        let node = &self.nodes[index];
        let mut notes = node.notes.clone();
        for (chain, since) in node.chains.values() {
            let note = |note| ReplicaNote { chain: chain.id, version: chain.version, note };
            if let Some((joiner, tail)) = chain.joiner.zip(chain.tail())
                && node.has_drive(joiner.member.target)
                && node.speed_of(joiner.member.target) > 0
                && self.nodes[self.owner(tail.target)].speed_of(tail.target) > 0
                && self.nodes[self.owner(tail.target)].state == State::Running
                && !self.is_partitioned(index, self.owner(tail.target))
                && (joiner.stage.is_live() || self.now - *since >= self.copy_time)
            {
                let is_ahead = node.is_ahead && chain.unreconciled.contains(&joiner.member.target);
                let outcome = if is_ahead { Note::Ahead } else { Note::CaughtUp };
                let outcome = Some(outcome).filter(|_| !(is_ahead && node.lacks_room));
                let noted = outcome.into_iter().chain(node.lacks_room.then_some(Note::Broken));
                notes.extend(noted.map(|it| (joiner.member.target, note(it))));
            }
            let memberships =
                chain.members.iter().filter(|member| chain.is_paused() && node.has_drive(member.target));
            notes.extend(memberships.map(|member| (member.target, note(Note::Quiesced))));
            if self.cuts.is_empty() || self.now - *since < ms(500) {
                continue;
            }
            for (from, to) in chain.write_path().zip(chain.write_path().skip(1)) {
                if node.has_drive(from.target) && self.is_partitioned(index, self.owner(to.target)) {
                    notes.push((from.target, note(Note::Silent(to.target))));
                }
            }
        }
        notes
    }
}

impl Node {
    /// How many chains have data on one of its drives.
    pub fn copies_on(&self, drive_number: usize) -> u64 {
        self.held.iter().filter(|(target, _)| *target == self.heartbeat.targets[drive_number].id).count()
            as u64
    }

    fn has_drive(&self, target: TargetId) -> bool {
        self.heartbeat.targets.iter().any(|drive| drive.id == target && drive.failure.is_none())
    }

    fn speed_of(&self, target: TargetId) -> u64 {
        let drive = self.heartbeat.targets.iter().find(|drive| drive.id == target);
        drive.map_or(100, |drive| self.mibps[usize::from(drive.drive_number) % 4])
    }

    fn covers(&self, target: TargetId, chain: ChainId, now: Moment) -> bool {
        now < self.lease_until && !self.withheld.contains(&(target, chain))
    }

    fn apply(&mut self, grant: &Grant, now: Moment) {
        for chain in &grant.chains {
            for member in chain.write_path() {
                if self.has_drive(member.target) {
                    self.held.insert((member.target, chain.id));
                }
            }
            self.chains.insert(chain.id, (chain.clone(), now));
        }
        for copy in &grant.discard {
            self.held.remove(copy);
            self.discarded.insert(*copy);
        }
        self.withheld.clone_from(&grant.withheld);
        // Its clock is as slow as the manager allows for.
        self.lease_until = now + grant.lease * 21 / 20;
        self.heartbeat.applied = Some(grant.id);
        self.heartbeat.targets.iter_mut().for_each(|drive| drive.was_granted = Some(true));
    }
}
