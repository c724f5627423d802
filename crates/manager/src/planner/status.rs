//! Builds the status for operators and the chain table for clients. Nothing here changes a chain.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;

use catena_types::heartbeat::BayInfo;
use catena_types::sabotage::Bug;
use catena_types::{Chain, ChainId, Moment, TargetId};
use catena_wire::manager::{
    Activity, ActivityKind, ChainHealth, LinkQueues, PackedChain, ServerStatus, Space, Status, Table,
    TargetState, TargetStatus, UnavailableChain, UnprovenChain,
};

use super::Planner;
use super::fleet::{Server, Target};
use super::record::Intent;

/// Figures that take a pass over every target or chain, cached from their last periodic update.
#[derive(Clone, Debug, Default)]
pub(super) struct Overview {
    avoid: Vec<TargetId>,
    slow: Vec<TargetId>,
    full_chains: Box<[ChainId]>,
    link_queues: LinkQueues,
    space: Space,
    /// The most chains that each kind of work has had left since it began.
    peaks: BTreeMap<ActivityKind, u32>,
    /// Smoothed over a few seconds.
    copied_bytes_per_second: u64,
    has_work: bool,
    revision: u64,
}

#[derive(Clone, Copy, Default)]
struct Work {
    chains: u32,
    bytes: u64,
    /// Whether any of these chains has a joiner. If none has, the work is waiting for a server or for space.
    has_joiner: bool,
}

impl Planner {
    /// The chains that changed after revision `since`, with the latest advice.
    pub fn table(&self, since: u64) -> Table {
        Table {
            revision: self.table.revision(),
            has_more: false,
            chain_count: self.table.len() as u32,
            chains: self.table.changed_since(since).map(|record| PackedChain::new(&record.chain())).collect(),
            numbered: None,
            numbered_advice: None,
            avoid: self.overview.avoid.clone(),
            slow: self.overview.slow.clone(),
            space: self.overview.space,
            full_chains: self.overview.full_chains.clone(),
            link_queues: self.overview.link_queues.clone(),
        }
    }

    /// The chains that changed after revision `since`, each with the revision of its last change.
    pub fn changed_since(&self, since: u64) -> Vec<(u64, Chain)> {
        self.table.changed_since(since).map(|record| (record.revision, record.chain())).collect()
    }

    /// Clients' calls are stuck on these chains, so the next plan reviews them first.
    pub fn note_awaited(&mut self, ids: impl IntoIterator<Item = ChainId>) {
        let known = ids.into_iter().filter(|&id| self.table.get(id).is_some());
        self.awaited.extend(known.map(|id| (id, self.now)));
    }

    /// The cluster's status, without the parts that the planner does not know, such as the leader's address
    /// and the meta servers.
    pub fn status(&mut self, now: Moment) -> Status {
        self.advance(now);
        let (chains, unavailable) = self.health();
        Status {
            term: self.term,
            revision: self.table.revision(),
            copies: self.settings.copies,
            min_copies: self.settings.min_copies,
            space: self.space(),
            chains,
            unavailable,
            unproven: self.unproven().collect(),
            rolled_back: self.rolled_back().collect(),
            possibly_diverged: self.possibly_diverged().collect(),
            possibly_rolled_back: self.possibly_rolled_back().collect(),
            abandoned: self.table.abandoned.iter().copied().collect(),
            activities: self.work().into_iter().map(|(kind, work)| self.activity(kind, work)).collect(),
            servers: self
                .fleet
                .by_name
                .values()
                .map(|id| self.server_status(&self.fleet.servers[id]))
                .collect(),
            faulty_parts: self.faulty_parts().collect(),
            warnings: self.warnings(),
            releases: self.releases(),
            awaited_servers: self.awaited_servers(),
            ..Status::default()
        }
    }

    /// Those of `addresses` at which a storage server is up.
    pub fn up_among(&self, addresses: &HashSet<SocketAddr>) -> Vec<SocketAddr> {
        let up = self.fleet.servers.values().filter(|server| self.fleet.answers(server));
        up.map(|server| server.record.address).filter(|address| addresses.contains(address)).collect()
    }

    pub(super) fn update_advice(&mut self) {
        self.survey_if_due();
        // Once every chain has a drive that is nearly full, clients need to know which drives take nothing at all.
        let lacks_room =
            if self.survey.has_roomy_chain { Target::is_nearly_full } else { Target::is_down_to_reserve };
        let targets = self.fleet.targets.values().filter(|target| target.usage.memberships > 0);
        let slow = targets.clone().filter(|target| self.suspects.avoids(target));
        self.overview.slow = slow.map(|target| target.record.id).collect();
        let avoid = targets.filter(|target| {
            !self.fleet.is_presumed_up(target) || lacks_room(target) || self.suspects.avoids(target)
        });
        self.overview.avoid = avoid.map(|target| target.record.id).collect();
        let queues = self.living_servers().map(|server| (server.link.queued_writes, server.record.address));
        self.overview.link_queues = super::link_queues::compare(queues.collect());
        self.overview.space = self.space();
        let is_full = |&id: &ChainId| {
            let mut copies = self.table[id].record.compared().map(|target| &self.fleet.targets[&target]);
            copies.all(|target| target.refuses_writes_to(id))
        };
        self.overview.full_chains = self.table.waiting_for_room.iter().copied().filter(is_full).collect();
    }

    pub(super) fn update_progress(&mut self) {
        let rates = self.fleet.targets.values().map(|target| target.report.rates.copied_bytes);
        let (rate, before) = (rates.fold(0, u64::saturating_add), self.overview.copied_bytes_per_second);
        // An average that decayed towards zero would predict ever longer times for copying that has stopped.
        let is_start_or_end = before == 0 || rate == 0;
        self.overview.copied_bytes_per_second =
            if is_start_or_end { rate } else { before / 4 * 3 + rate / 4 };
        if self.overview.has_work || self.overview.revision != self.table.revision() {
            let peak = |kind, work: Work| {
                self.overview.peaks.get(&kind).map_or(work.chains, |&peak| work.chains.max(peak))
            };
            self.overview.peaks =
                self.work().into_iter().map(|(kind, work)| (kind, peak(kind, work))).collect();
            self.overview.has_work = !self.overview.peaks.is_empty();
            self.overview.revision = self.table.revision();
        }
    }

    fn health(&self) -> (ChainHealth, Vec<UnavailableChain>) {
        // Chains that are still to be made have no copies yet.
        let unmade = self.growing_to.saturating_sub(self.table.len()) as u32;
        let total = (self.table.len() - self.table.abandoned.len()) as u32 + unmade;
        let mut health = ChainHealth { total, unavailable: unmade, ..ChainHealth::default() };
        let (mut unavailable, mut copies) = (Vec::new(), self.copies_of_stranded_chains());
        let unusual = self.unusual_chains();
        health.healthy = (self.table.len() - unusual.len()) as u32;
        for chain in unusual.filter(|chain| !chain.abandoned) {
            let serving =
                chain.members.iter().filter(|&&membership| self.fleet.is_serving(membership)).count();
            if serving == 0 {
                health.unavailable += 1;
                let holders = chain.holders().filter(|&membership| !self.fleet.is_old_copy(membership));
                let waiting_for = holders.map(|membership| membership.target).collect();
                let older_copies = copies.remove(&chain.id).unwrap_or_default();
                unavailable.push(UnavailableChain { chain: chain.id, waiting_for, older_copies });
            } else if chain.withholds_reads && !Bug::OutageUnderstated.is_on() {
                health.unavailable += 1;
            } else if serving < usize::from(chain.min_copies) || !chain.unreconciled.is_empty() {
                health.read_only += 1;
            } else if serving < usize::from(self.settings.copies).max(chain.members.len()) {
                health.degraded += 1;
            } else {
                health.healthy += 1;
            }
        }
        (health, unavailable)
    }

    fn unproven(&self) -> impl Iterator<Item = UnprovenChain> {
        self.unusual_chains().filter_map(|chain| self.unproven_chain(chain))
    }

    fn work(&self) -> BTreeMap<ActivityKind, Work> {
        let mut work: BTreeMap<ActivityKind, Work> = BTreeMap::new();
        let copies = usize::from(self.settings.copies);
        for chain in self.unusual_chains().filter(|chain| !chain.members.is_empty()) {
            let is_draining = |target| self.fleet.targets[&target].record.intent == Intent::Drain;
            let (kind, missing) =
                match chain.members.iter().filter(|membership| is_draining(membership.target)).count() {
                    _ if chain.members.len() < copies => (ActivityKind::Repair, copies - chain.members.len()),
                    0 if chain.joiner.is_none() && chain.members.len() == copies => continue,
                    0 => (ActivityKind::Rebalance, 1),
                    draining => (ActivityKind::Drain, draining),
                };
            let copied = chain.joiner.and_then(|(membership, _)| {
                self.fleet.targets[&membership.target].report.chain_inventory(chain.id)
            });
            let bytes = self.fleet.size_of(chain).unwrap_or(0).saturating_mul(missing as u64);
            let work = work.entry(kind).or_default();
            work.chains += 1;
            work.has_joiner |= chain.joiner.is_some();
            work.bytes = work.bytes.saturating_add(
                bytes.saturating_sub(copied.map_or(0, |chain_inventory| chain_inventory.bytes)),
            );
        }
        // Moves are chosen as they start, so those still to come are taken to be like those under way.
        if let Some(moves) = work.get_mut(&ActivityKind::Rebalance) {
            let to_come = self.moves_to_balance();
            moves.bytes =
                (moves.bytes / u64::from(moves.chains)).saturating_mul(u64::from(moves.chains + to_come));
            moves.chains += to_come;
        }
        work
    }

    fn activity(&self, kind: ActivityKind, work: Work) -> Activity {
        let bytes_per_second = if work.has_joiner { self.overview.copied_bytes_per_second } else { 0 };
        Activity {
            kind,
            chains_done: self.overview.peaks.get(&kind).map_or(0, |peak| peak.saturating_sub(work.chains)),
            chains_left: work.chains,
            bytes_left: work.bytes,
            bytes_per_second,
            seconds_left: work.bytes.checked_div(bytes_per_second),
        }
    }

    fn server_status(&self, server: &Server) -> ServerStatus {
        let targets = server.targets.iter().map(|id| &self.fleet.targets[id]);
        let shown = targets.filter(|target| {
            target.usage.memberships > 0 || self.fleet.is_up(target) || !self.fleet.is_retired(target)
        });
        let mut targets: Vec<TargetStatus> = shown.map(|target| self.target_status(target)).collect();
        targets.sort_by_key(|target| target.drive_number);
        ServerStatus {
            name: server.record.name.clone(),
            domain: server.record.domain.clone(),
            address: server.record.address,
            up: self.fleet.answers(server),
            silent_ms: (self.now - server.heard_at).as_millis() as u64,
            targets,
        }
    }

    fn target_status(&self, target: &Target) -> TargetStatus {
        let (state, reason) = self.state_of(target);
        let inventory = target.report.inventory.iter().flat_map(BTreeMap::values);
        TargetStatus {
            id: target.record.id,
            drive_number: target.record.drive_number,
            state,
            reason,
            has_lost_blocks: target.report.has_lost_blocks && target.usage.memberships > 0,
            chains: target.usage.memberships as u32,
            heads: target.usage.heads as u32,
            joining: target.usage.inbound.all as u32,
            stored_bytes: inventory.map(|chain_inventory| chain_inventory.bytes).fold(0, u64::saturating_add),
            capacity_bytes: target.record.capacity_bytes,
            free_bytes: target.report.free_bytes,
            counters: target.report.counters,
            rates: target.report.rates,
            is_given_up: Some(target.is_given_up()),
        }
    }

    fn state_of(&self, target: &Target) -> (TargetState, Option<String>) {
        let is_draining = target.record.intent != Intent::Serve;
        let is_in_use = || {
            let mut committed =
                self.fleet.host(target.record.id).chains.iter().map(|&id| &self.table[id].record);
            committed.any(|chain| chain.targets().any(|other| other == target.record.id))
        };
        // Until the drive has heard that it has left, a rebuild of the table would make it a member again.
        let is_unaware = self.fleet.is_up(target)
            && self.fleet.host(target.record.id).applied.is_some_and(|grant| grant.table < target.left_at);
        if is_draining && target.usage.chains.is_empty() && !is_in_use() && !is_unaware {
            (TargetState::Drained, target.report.failure.clone())
        } else if let Some(failure) = &target.report.failure {
            (TargetState::Failed, Some(failure.clone()))
        } else if !self.fleet.is_present(target) {
            (TargetState::Down, Some("its server started without this drive".into()))
        } else if !self.fleet.is_up(target) {
            (TargetState::Down, None)
        } else if let Some(reason) = self.slowness_of(target) {
            (TargetState::Slow, Some(reason))
        } else if self.suspects.blames(target.record.server) {
            let partitioned_from =
                self.partitioned_from(target.record.server).filter_map(|id| self.fleet.servers.get(&id));
            let names: Vec<&str> = partitioned_from.map(|server| server.record.name.as_str()).collect();
            (
                TargetState::Partitioned,
                Some(format!("nothing gets through between it and {}", names.join(", "))),
            )
        } else {
            (if is_draining { TargetState::Draining } else { TargetState::Up }, target.report.warning.clone())
        }
    }

    /// Servers can change their domains after their chains were placed. A chain with an extra member is being moved.
    fn shared_domain_warning(&self) -> Option<String> {
        let settled = self.table.records().filter(|it| it.members.len() <= usize::from(self.settings.copies));
        let count = settled
            .filter(|chain| {
                chain.members.iter().skip(1).any(|it| self.shares_domain(it.target, &chain.members))
            })
            .count();
        (count > 0).then(|| {
            format!(
                "{count} chains have several copies in one failure domain, which one failure can take together. They move \
                 once another domain has room: check each server's `domain`, or add servers."
            )
        })
    }

    fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::from_iter(self.rollback_warning());
        warnings.extend(self.possible_rollback_warning());
        warnings.extend(self.silent_chains_warning());
        if self.table.len() == 0 {
            warnings.extend(
                self.obstacle_to_growth().map(|reason| format!("The cluster has not formed: {reason}.")),
            );
        }
        for server in self.fleet.servers.values().filter(|server| self.fleet.answers(server)) {
            warnings.extend(server.unusable.iter().map(|BayInfo { number, directory, problem, .. }| {
                let problem = problem.as_deref().unwrap_or_default();
                format!("{} cannot use drive {number}, at {directory}: {problem}", server.record.name)
            }));
        }
        let reconciling =
            self.table.unsettled_records().filter(|chain| !chain.unreconciled.is_empty()).count();
        if reconciling > 0 {
            warnings.push(format!(
                "{reconciling} chains lost all their members at once, and wait to compare their copies. Start the \
                 servers that are down, or `catena forget` those that will not return."
            ));
        }
        let unproven = self.unproven().count();
        if unproven > 0 {
            warnings.push(format!(
                "{unproven} chains serve nothing, as no drive that is up can prove that it has their last writes. \
                 `catena trust` lists the drives that they wait for. If those will not return, run \
                 `catena trust --drives-are-current`."
            ));
        }
        warnings.extend(self.repair_room_warning());
        warnings.extend(self.shared_domain_warning());
        warnings.extend(super::domains::warnings(self.fleet.servers.values().map(|server| &server.record)));
        warnings.extend(self.faulty_parts().map(|part| format!("Faulty: {}: {}.", part.name, part.reason)));
        if self.fleet.are_evictions_postponed()
            && !self.fleet.servers.values().any(|server| self.fleet.answers(server))
        {
            warnings.push(
                "This manager hears no storage server: either all are down, or it is partitioned from them."
                    .into(),
            );
        } else if self.fleet.are_evictions_postponed() {
            warnings.push("Many servers fell silent at once, so evictions wait a few seconds longer.".into());
        }
        warnings
    }
}
