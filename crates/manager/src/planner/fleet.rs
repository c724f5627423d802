//! The servers and targets: their records, their latest reports, and which of them count as dead.
//!
//! An expired lease makes an eviction safe, but the eviction may be needless, because the fault may be the
//! manager's. So a server's silence counts only while the manager itself was running. When many servers fall
//! silent together, evictions are postponed, unless all are in one failure domain: that costs a chain one member
//! at most. They are not cancelled, because most of a cluster can really fail. While no heartbeats arrive at all,
//! no server is declared dead.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::heartbeat::{
    BayInfo, ChainInventory, Counters, FileSystem, GrantId, NewestVersions, Note, Probe, ProbeSubject,
    ReplicaNote, TargetReport, low_space_bytes, reserve_bytes,
};
use catena_types::sabotage::Bug;
use catena_types::{ChainId, JoinStage, Moment, Release, StagedVersions, TargetId, Version};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tracing::{info, warn};

use super::leases::{Withheld, with_drift};
use super::progress::{LinkReport, WriteLag};
use super::record::{ChainRecord, Intent, Key, Membership, ServerId, ServerRecord, TargetRecord};
use super::standby::StandbyLiveness;

/// The size at which even an empty chain's repair is counted, so that such repairs are spread over the drives
/// too.
const MIN_REPAIR_BYTES: u64 = 256 << 10;

/// All storage servers and targets that are on record.
#[derive(Clone, Debug)]
pub(super) struct Fleet {
    /// Like `targets`, in the order of the keys. They are hashed because each review of a chain looks up dozens.
    pub servers: IndexMap<ServerId, Server, FxBuildHasher>,
    pub by_name: BTreeMap<String, ServerId>,
    pub targets: IndexMap<TargetId, Target, FxBuildHasher>,
    /// The keys of `targets`, to draw samples from.
    pub target_list: Vec<TargetId>,
    /// The server that last reported each damaged drive. A drive that cannot be opened is not recorded at its new server.
    pub damaged_at: BTreeMap<TargetId, ServerId>,
    /// The size at which each chain was added to `Usage::repair_bytes`, so that the same amount is subtracted
    /// later.
    counted_sizes: BTreeMap<ChainId, u64>,
    lease: Duration,
    now: Moment,
    /// A clock that stops while the manager is paused, starved of CPU, or without a valid leader lease.
    listening_time: Duration,
    /// Measured on `listening_time`.
    evictions_postponed_until: Duration,
    rates_measured_at: Moment,
}

#[derive(Clone, Debug)]
pub(super) struct Server {
    pub record: ServerRecord,
    pub targets: BTreeSet<TargetId>,
    /// The chains that have named one of its targets in this term.
    pub chains: BTreeSet<ChainId>,
    /// A heartbeat from the server has arrived in this term.
    pub has_reported: bool,
    pub heard_at: Moment,
    /// The fleet's `listening_time` at the last heartbeat.
    listening_time_at_heartbeat: Duration,
    /// Since when its heartbeats have come without a gap.
    pub steady_since: Moment,
    /// How late its heartbeats are, as the last one reported, but at most a lease.
    pub delay: Duration,
    pub link: LinkReport,
    /// The probes that the server is to run, by number, each with its latest result.
    pub probes: BTreeMap<u64, (ProbeSubject, Probe)>,
    pub dead: bool,
    /// It is dead, and known to have stopped rather than to be cut off.
    pub is_off: bool,
    /// When the server last returned after being declared dead.
    pub revived_at: Option<Moment>,
    pub admitted_at: Moment,
    /// No lease that it may hold, from this leader or an earlier one, lasts beyond this.
    pub lease_until: Moment,
    pub granted: Option<GrantId>,
    pub applied: Option<GrantId>,
    /// No chain counts on an earlier incarnation of it any more.
    pub has_current_memberships: bool,
    pub unusable: Vec<BayInfo>,
    /// Unknown until its first heartbeat in this term.
    pub release: Option<Release>,
    /// The process is about to exit, and should leave its chains before it does.
    pub is_stopping: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Target {
    pub record: TargetRecord,
    pub usage: Usage,
    pub report: Report,
    pub withheld: BTreeMap<ChainId, Withheld>,
    pub write_lag: WriteLag,
    /// The revision with which it last left a chain in this term.
    pub left_at: u64,
}

/// A target's share of the chains, counting the batch in flight.
#[derive(Clone, Debug, Default)]
pub(super) struct Usage {
    pub chains: BTreeSet<ChainId>,
    /// The number of chains that the target will be a member of once all repairs and moves are over.
    pub load: i32,
    pub memberships: i32,
    pub heads: i32,
    pub tails: i32,
    pub reordering: i32,
    /// The chains that are moving from it to another target.
    pub outgoing: i32,
    /// How many of its chains have a member on each other server.
    pub partners: BTreeMap<SocketAddr, i32>,
    /// What it has to read and write for the chains that have lost a member.
    pub repair_bytes: i128,
    pub inbound: Joins,
    pub outbound: Joins,
}

/// Counts of joins under way: all of them, and those in the copying stage.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Joins {
    pub all: i32,
    pub copying: i32,
}

/// The latest report on a target from its server's current incarnation.
#[derive(Clone, Debug, Default)]
pub(super) struct Report {
    pub commit_sequence: u64,
    pub free_bytes: u64,
    pub failure: Option<String>,
    pub is_file_system_full: bool,
    pub file_system: Option<FileSystem>,
    pub refused_chains: Vec<ChainId>,
    pub has_lost_blocks: bool,
    pub lost_chains: Vec<ChainId>,
    pub has_damaged_index: bool,
    pub had_bare_crcs: bool,
    pub damaged_chains: Vec<(ChainId, ChainId)>,
    pub read_back: Vec<ChainId>,
    pub warning: Option<String>,
    pub inventory: Option<BTreeMap<ChainId, ChainInventory>>,
    pub newest_committed: BTreeMap<ChainId, Version>,
    pub staged_versions: BTreeMap<ChainId, StagedVersions>,
    pub uncommitted: Option<Vec<(ChainId, Version)>>,
    pub notes: Vec<ReplicaNote>,
    pub counters: Counters,
    pub rates: Counters,
    pub stalled_us: u64,
    counters_at_measure: Option<Counters>,
}

impl Report {
    /// A delayed heartbeat cannot lower the commit sequence or undo a failure.
    pub fn absorb(&mut self, report: &TargetReport) {
        self.commit_sequence = self.commit_sequence.max(report.commit_sequence);
        self.free_bytes = report.free_bytes;
        self.file_system = report.file_system;
        self.counters = report.counters;
        self.is_file_system_full = report.is_file_system_full;
        self.refused_chains.clone_from(&report.refused_chains);
        self.has_lost_blocks = report.has_lost_blocks;
        self.lost_chains.clone_from(&report.lost_chains);
        self.has_damaged_index |= report.has_damaged_index;
        self.had_bare_crcs = report.had_bare_crcs;
        self.damaged_chains.clone_from(&report.damaged_chains);
        self.read_back.clone_from(&report.read_back);
        self.warning.clone_from(&report.warning);
        self.stalled_us = report.stalled_us;
        self.counters_at_measure.get_or_insert(report.counters);
        self.notes.clone_from(&report.notes);
        if self.failure.is_none() {
            self.failure.clone_from(&report.failure);
        }
        if let Some(inventory) = &report.inventory {
            refill(self.inventory.get_or_insert_default(), inventory.iter().map(|it| (it.chain, *it)));
            refill(&mut self.newest_committed, report.newest_committed.iter().copied());
            self.uncommitted.clone_from(&report.uncommitted);
            self.staged_versions = report.staged_versions.iter().cloned().collect();
        }
    }

    /// Whether the drive has been salvaged, and would stop if it had to list the chain's chunks.
    pub fn lacks_records_of(&self, chain: ChainId) -> bool {
        self.damaged_chains.iter().any(|&(first, last)| (first..=last).contains(&chain))
    }

    /// Whether the drive's index has no known damage that may concern the chain.
    pub fn is_sound_for(&self, chain: ChainId) -> bool {
        !self.has_damaged_index && !self.lacks_records_of(chain)
    }

    pub fn chain_inventory(&self, chain: ChainId) -> Option<ChainInventory> {
        self.inventory.as_ref()?.get(&chain).copied()
    }
}

/// Allocates nothing if the chains are the same as before, as they nearly always are.
fn refill<T>(map: &mut BTreeMap<ChainId, T>, entries: impl Iterator<Item = (ChainId, T)> + Clone) {
    if map.keys().copied().eq(entries.clone().map(|(chain, _)| chain)) {
        map.values_mut().zip(entries).for_each(|(known, (_, reported))| *known = reported);
    } else {
        *map = entries.collect();
    }
}

impl Target {
    /// Whether the target has been forgotten or replaced, so that no chain needs its copies.
    pub fn is_given_up(&self) -> bool {
        self.record.intent == Intent::Forget
    }

    pub fn is_nearly_full(&self) -> bool {
        self.report.is_file_system_full
            || self.report.free_bytes < low_space_bytes(self.record.capacity_bytes)
    }

    /// Whether the drive refuses new chunks.
    pub fn is_down_to_reserve(&self) -> bool {
        self.report.is_file_system_full || self.report.free_bytes < reserve_bytes(self.record.capacity_bytes)
    }

    /// Writes to the chain fail for as long as this target is in it.
    pub fn refuses_writes_to(&self, chain: ChainId) -> bool {
        self.report.is_file_system_full
            || self.is_nearly_full() && self.report.refused_chains.contains(&chain)
    }

    /// Whether the drive is nearly full, and will still be after discarding the chains that it has left. It
    /// sheds one chain at a time, so that no more data moves than is needed.
    pub fn should_shed_a_chain(&self) -> bool {
        let will_have_bytes = || {
            let inventory = self.report.inventory.iter().flat_map(BTreeMap::values);
            let left =
                inventory.filter(|chain_inventory| !self.usage.chains.contains(&chain_inventory.chain));
            left.map(|chain_inventory| chain_inventory.bytes)
                .fold(self.report.free_bytes, u64::saturating_add)
        };
        self.is_nearly_full()
            && self.usage.outgoing == 0
            && will_have_bytes() < low_space_bytes(self.record.capacity_bytes)
    }

    /// Whether the drive could take `bytes` of the chain, besides the copies that it is receiving, and still
    /// have twice the free space at which it would shed a chain. The margin keeps chains from moving back and
    /// forth, and leaves room for checkpoints and logs.
    pub fn has_ample_room(&self, chain: ChainId, bytes: u64) -> bool {
        let missing = bytes.saturating_sub(
            self.report.chain_inventory(chain).map_or(0, |chain_inventory| chain_inventory.bytes),
        );
        let arriving = bytes.saturating_mul(self.usage.inbound.all as u64);
        let left = self.report.free_bytes.saturating_sub(missing).saturating_sub(arriving);
        left >= 2 * low_space_bytes(self.record.capacity_bytes) + reserve_bytes(self.record.capacity_bytes)
    }
}

impl Fleet {
    pub fn new(lease: Duration, now: Moment) -> Self {
        Self {
            servers: IndexMap::default(),
            by_name: BTreeMap::new(),
            targets: IndexMap::default(),
            target_list: Vec::new(),
            damaged_at: BTreeMap::new(),
            counted_sizes: BTreeMap::new(),
            lease,
            now,
            listening_time: Duration::ZERO,
            evictions_postponed_until: Duration::ZERO,
            rates_measured_at: now,
        }
    }

    pub fn inherit(&mut self, anchor: Moment, standby: &StandbyLiveness) {
        // Advance the clock, so that silence from before this term can be subtracted from it.
        self.listening_time += self.lease;
        for server in self.servers.values_mut() {
            let silence = standby.silence(&server.record.name, anchor, self.now);
            server.listening_time_at_heartbeat = self.listening_time - silence.min(self.lease);
            server.lease_until = server.lease_until.min(anchor + with_drift(self.lease));
        }
    }

    pub fn server_mut(&mut self, id: ServerId) -> &mut Server {
        self.servers.get_mut(&id).expect("the server is on record")
    }

    pub fn target_mut(&mut self, id: TargetId) -> &mut Target {
        self.targets.get_mut(&id).expect("the target is on record")
    }

    pub fn host(&self, target: TargetId) -> &Server {
        &self.servers[&self.targets[&target].record.server]
    }

    /// Whether the server's current incarnation has this drive.
    pub fn is_present(&self, target: &Target) -> bool {
        target.record.incarnation == self.servers[&target.record.server].record.incarnation
    }

    /// Whether a heartbeat has arrived from the server within half a lease.
    pub fn answers(&self, server: &Server) -> bool {
        server.has_reported && self.now - server.heard_at <= self.lease / 2
    }

    pub fn is_up(&self, target: &Target) -> bool {
        let server = &self.servers[&target.record.server];
        target.record.incarnation == server.record.incarnation
            && target.report.failure.is_none()
            && self.answers(server)
    }

    /// Unlike [`Self::is_up`], true of a target that this manager has had no chance to hear from.
    pub fn is_presumed_up(&self, target: &Target) -> bool {
        self.is_present(target)
            && target.report.failure.is_none()
            && !self.is_silent(&self.servers[&target.record.server])
    }

    /// The membership's target is up, and has not restarted since it took the membership.
    pub fn is_serving(&self, membership: Membership) -> bool {
        let target = &self.targets[&membership.target];
        membership.drive_incarnation == target.record.drive_incarnation && self.is_up(target)
    }

    /// The target has since turned out to be an old copy of the one that took the membership.
    pub fn is_old_copy(&self, membership: Membership) -> bool {
        membership.drive_incarnation < self.targets[&membership.target].record.trusted_from
    }

    /// The drive that is in a missing one's bay. The two may only have changed places.
    pub fn replacement(&self, target: &Target) -> Option<&Target> {
        if self.is_present(target) {
            return None;
        }
        let siblings = self.servers[&target.record.server].targets.iter().map(|id| &self.targets[id]);
        siblings
            .filter(|other| self.is_present(other))
            .find(|other| other.record.drive_number == target.record.drive_number)
    }

    /// Whether the target has been given up, or is too damaged to open, so that it is not expected back. A damaged drive
    /// may open after all.
    pub fn is_retired(&self, target: &Target) -> bool {
        target.is_given_up() || self.damaged_bay(target).is_some()
    }

    /// Whether the target is so damaged that no part of it can be opened.
    pub fn is_unreadable(&self, target: &Target) -> bool {
        self.damaged_bay(target).is_some_and(|bay| bay.is_unreadable)
    }

    /// Whether the target's server is back, and is still opening drives, of which this may be one.
    pub fn may_be_opening(&self, target: &Target) -> bool {
        let server = &self.servers[&target.record.server];
        !self.is_present(target) && !server.dead && server.unusable.iter().any(|bay| bay.is_opening)
    }

    fn damaged_bay(&self, target: &Target) -> Option<&BayInfo> {
        let mut bays = self.servers.get(self.damaged_at.get(&target.record.id)?)?.unusable.iter();
        bays.find(|bay| bay.damaged == Some(target.record.id)).filter(|_| !self.is_up(target))
    }

    /// The chain's newest versions on a target that is too damaged to open or to compare, if its server can still read that.
    pub fn newest_on_damaged(&self, target: &Target, chain: ChainId) -> Option<NewestVersions> {
        if target.report.lacks_records_of(chain) {
            let highest =
                target.report.inventory.as_ref()?.get(&chain).map(|it| it.highest).unwrap_or_default();
            let staged = target.report.staged_versions.get(&chain).cloned().unwrap_or_default();
            return Some(NewestVersions { chain, highest, staged });
        }
        let newest = self.damaged_bay(target)?.newest.as_ref()?;
        Some(newest.iter().find(|it| it.chain == chain).cloned().unwrap_or_default())
    }

    pub fn membership(&self, target: TargetId) -> Membership {
        Membership {
            target,
            address: self.host(target).record.address,
            drive_incarnation: self.targets[&target].record.drive_incarnation,
        }
    }

    pub fn has_noted(&self, membership: Membership, chain: &ChainRecord, note: Note) -> bool {
        let target = &self.targets[&membership.target];
        let is_current =
            |noted: &ReplicaNote| noted.version == chain.version || Bug::LateReportBelieved.is_on();
        let mut notes =
            target.report.notes.iter().filter(|noted| (noted.chain, noted.note) == (chain.id, note));
        membership.drive_incarnation == target.record.drive_incarnation && notes.any(is_current)
    }

    pub fn listen_until(&mut self, now: Moment) {
        self.listening_time += (now - self.now).min(self.lease / 8);
        self.now = now;
    }

    /// Records that the server is alive. Returns whether it had been declared dead.
    pub fn record_heartbeat(&mut self, id: ServerId) -> bool {
        let (now, listening_time, gap) = (self.now, self.listening_time, self.lease / 5);
        let server = self.server_mut(id);
        if !server.has_reported || now - server.heard_at > gap + 2 * server.delay {
            server.steady_since = now;
        }
        server.has_reported = true;
        server.is_off = false;
        server.heard_at = now;
        server.listening_time_at_heartbeat = listening_time;
        if server.dead {
            info!(server = server.record.name, "a server is back");
            server.revived_at = Some(now);
        }
        std::mem::take(&mut server.dead)
    }

    fn is_silent(&self, server: &Server) -> bool {
        self.listening_time - server.listening_time_at_heartbeat > self.lease / 2
    }

    pub fn are_evictions_postponed(&self) -> bool {
        self.listening_time < self.evictions_postponed_until
    }

    pub fn postpone_evictions(&mut self) {
        self.evictions_postponed_until = self.listening_time + self.lease / 2;
    }

    /// Returns the servers that count as dead from now on.
    ///
    /// `has_registrations` says that a process is waiting to be admitted. That shows that the manager is
    /// reachable, and the process may be waiting for its silent predecessor to be declared dead.
    pub fn declare_deaths(&mut self, has_registrations: bool) -> Vec<ServerId> {
        let (now, listening_time, lease) = (self.now, self.listening_time, self.lease);
        let silence = |server: &Server| listening_time - server.listening_time_at_heartbeat;
        let living = || self.servers.values().filter(|server| !server.dead);
        let (count, silent) = (living().count(), living().filter(|&server| self.is_silent(server)).count());
        let domains = living().filter(|&server| self.is_silent(server)).map(|server| &server.record.domain);
        let is_one_domain = silent < count && BTreeSet::from_iter(domains).len() == 1;
        if silent > (count / 2).min((count / 4).max(3)) && !is_one_domain {
            self.postpone_evictions();
        }
        if silent == count && count > 1 && !has_registrations {
            // This manager may be the one that is partitioned, and evictions could revive no chain anyway.
            for server in self.servers.values_mut() {
                server.listening_time_at_heartbeat =
                    server.listening_time_at_heartbeat.max(listening_time.saturating_sub(lease * 3 / 4));
            }
        }
        let timeout = if self.are_evictions_postponed() { lease * 5 / 2 } else { lease * 3 / 4 };

        let mut died = Vec::new();
        for server in self.servers.values_mut() {
            if !server.dead && silence(server) > timeout && now >= server.lease_until {
                warn!(server = server.record.name, silent = ?now - server.heard_at, "a server counts as dead");
                server.dead = true;
                died.push(server.record.id);
            }
        }
        died
    }

    pub fn measure_rates(&mut self) {
        let span_ms = (self.now - self.rates_measured_at).as_millis().max(1) as u64;
        self.rates_measured_at = self.now;
        for report in self.targets.values_mut().map(|target| &mut target.report) {
            if let Some(before) = &mut report.counters_at_measure {
                report.rates = rates(std::mem::replace(before, report.counters), report.counters, span_ms);
            }
        }
    }

    pub fn apply_server(&mut self, record: ServerRecord) {
        self.by_name.insert(record.name.clone(), record.id);
        let before = self.servers.swap_remove(&record.id);
        let (targets, chains, dead) =
            before.map(|server| (server.targets, server.chains, server.dead)).unwrap_or_default();
        let server = Server {
            record,
            targets,
            chains,
            has_reported: false,
            heard_at: self.now,
            listening_time_at_heartbeat: self.listening_time,
            steady_since: self.now,
            delay: Duration::ZERO,
            link: LinkReport::default(),
            probes: BTreeMap::new(),
            dead,
            is_off: false,
            revived_at: None,
            admitted_at: self.now,
            // An earlier leader may have granted one at the last instant of its term.
            lease_until: if Bug::InheritedLeasesIgnored.is_on() {
                self.now
            } else {
                self.now + with_drift(self.lease)
            },
            granted: None,
            applied: None,
            has_current_memberships: false,
            unusable: Vec::new(),
            release: None,
            is_stopping: false,
        };
        self.servers.insert(server.record.id, server);
    }

    pub fn apply_target(&mut self, record: TargetRecord) {
        let (id, server) = (record.id, record.server);
        if let Some(target) = self.targets.get_mut(&id)
            && target.record.drive_incarnation == record.drive_incarnation
        {
            target.record = record;
            self.server_mut(server).targets.insert(id);
            return;
        }
        let target = match self.targets.swap_remove(&id) {
            Some(before) => {
                self.server_mut(before.record.server).targets.remove(&id);
                self.server_mut(server).chains.extend(&before.usage.chains);
                Target { record, report: Report::default(), withheld: BTreeMap::new(), ..before }
            }
            None => {
                self.target_list.push(id);
                let report = Report { free_bytes: record.free_bytes, ..Report::default() };
                let (usage, withheld, write_lag, left_at) = Default::default();
                Target { record, usage, report, withheld, write_lag, left_at }
            }
        };
        self.server_mut(server).targets.insert(id);
        self.targets.insert(id, target);
    }

    /// Call after applying or removing records.
    pub fn sort(&mut self) {
        if !self.servers.keys().is_sorted() || !self.targets.keys().is_sorted() {
            self.servers.sort_unstable_keys();
            self.targets.sort_by_cached_key(|&id, _| id);
        }
    }

    pub fn remove(&mut self, key: Key) {
        match key {
            Key::Server(id) => {
                self.servers.swap_remove(&id);
                self.by_name.retain(|_, server| *server != id);
            }
            Key::Target(id) => {
                let target = self.targets.swap_remove(&id).expect("the target is on record");
                self.server_mut(target.record.server).targets.remove(&id);
                self.target_list.retain(|&other| other != id);
            }
            _ => unreachable!("{key:?} never goes away"),
        }
    }

    /// Updates the targets' usage for a chain version that has been decided, but perhaps not yet committed.
    pub fn account(&mut self, before: Option<&ChainRecord>, after: &ChainRecord) {
        if let Some(before) = before {
            before.targets().for_each(|target| _ = self.usage(target).chains.remove(&before.id));
            self.count(before, -1);
        }
        after.targets().for_each(|target| _ = self.usage(target).chains.insert(after.id));
        self.count(after, 1);
    }

    /// Call when a chain's new version has been committed. Grants now carry that version, so the leases of
    /// the members that left need not be withheld any longer.
    pub fn publish(&mut self, before: Option<&ChainRecord>, after: &ChainRecord) {
        for membership in before.iter().flat_map(|before| &before.members) {
            if !after.members.contains(membership) {
                let target = self.target_mut(membership.target);
                target.withheld.remove(&after.id);
                target.left_at = target.left_at.max(after.revision);
            }
        }
        for target in after.targets() {
            self.server_mut(self.targets[&target].record.server).chains.insert(after.id);
        }
    }

    fn usage(&mut self, target: TargetId) -> &mut Usage {
        &mut self.target_mut(target).usage
    }

    fn count(&mut self, chain: &ChainRecord, sign: i32) {
        let expected = chain
            .members_and_joiner()
            .map(|membership| membership.target)
            .chain(chain.former.iter().copied());
        for target in expected.filter(|&target| Some(target) != chain.outgoing).collect::<BTreeSet<_>>() {
            self.usage(target).load += sign;
        }
        for membership in &chain.members {
            let usage = self.usage(membership.target);
            usage.memberships += sign;
            usage.outgoing += sign * i32::from(chain.outgoing == Some(membership.target));
            usage.reordering += sign * i32::from(chain.is_reordering);
        }
        for (membership, other) in chain
            .members
            .iter()
            .flat_map(|membership| chain.members.iter().map(move |other| (membership, other)))
        {
            if membership != other {
                *self.usage(membership.target).partners.entry(other.address).or_default() += sign;
            }
        }
        if !chain.former.is_empty() {
            self.count_repair(chain, sign);
        }
        let (Some(head), Some(tail)) = (chain.members.first(), chain.members.last()) else { return };
        self.usage(head.target).heads += sign;
        self.usage(tail.target).tails += sign;
        if let Some((joiner, stage)) = chain.joiner {
            let count = |joins: &mut Joins| {
                joins.all += sign;
                joins.copying += sign * i32::from(stage == JoinStage::Copying);
            };
            count(&mut self.usage(joiner.target).inbound);
            count(&mut self.usage(tail.target).outbound);
        }
    }

    fn count_repair(&mut self, chain: &ChainRecord, sign: i32) {
        let bytes = self.counted_sizes.remove(&chain.id).unwrap_or_else(|| {
            let bytes = self.size_of(chain).unwrap_or(0).max(MIN_REPAIR_BYTES);
            *self.counted_sizes.entry(chain.id).or_insert(bytes)
        });
        let bytes = i128::from(bytes) * i128::from(sign);
        for membership in &chain.members {
            self.usage(membership.target).repair_bytes += bytes / chain.members.len() as i128;
        }
        if let Some((joiner, _)) = chain.joiner {
            self.usage(joiner.target).repair_bytes += bytes;
        }
    }

    /// The chain's size a few seconds ago. It is unknown until a member has reported its inventory in this
    /// term.
    pub fn size_of(&self, chain: &ChainRecord) -> Option<u64> {
        let inventory = chain
            .members
            .iter()
            .filter_map(|membership| self.targets[&membership.target].report.inventory.as_ref());
        inventory
            .map(|inventory| inventory.get(&chain.id).map_or(0, |chain_inventory| chain_inventory.bytes))
            .max()
    }
}

/// Rounds to the nearest whole number, since one request in 1,003 ms would otherwise show as none.
fn rates(before: Counters, after: Counters, span_ms: u64) -> Counters {
    let rate = |count: u64| count.saturating_mul(1000).saturating_add(span_ms / 2) / span_ms;
    after.zip(before, |after, before| rate(after.saturating_sub(before)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_request_shows_in_the_rates() {
        assert_eq!(rates(Counters::default(), Counters { reads: 1, ..Counters::default() }, 1003).reads, 1);
    }
}
