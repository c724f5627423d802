//! Every decision of the manager, as a state machine with no I/O, clock or randomness.
//!
//! One planner lives for one term. Its driver passes it heartbeats and operators' orders, but only while the
//! leader lease is valid, and calls [`Planner::plan`] every few tens of milliseconds. A plan is a batch of
//! changes to [`Record`]s. The driver commits the batch to the store and calls [`Planner::committed`].
//! Heartbeats are answered meanwhile. If the commit is in doubt, the driver commits the same batch again or
//! drops the planner.
//!
//! The planner keeps no half-finished procedures. Each chain's next version follows from the chain's record
//! and from its targets' latest reports. Work can therefore be split over batches at any point, and a new
//! leader can continue it.
//!
//! # Map
//!
//! Three modules hold the cluster's state. Most of the others add methods to [`Planner`], one module for each
//! kind of decision.
//!
//! | Module | Contents |
//! |---|---|
//! | `record` | What is saved in the store: servers, targets, chains and volumes |
//! | `table` | The committed chains, in memory |
//! | `fleet` | The servers and targets, their latest reports, and failure detection |
//!
//! A heartbeat ([`Planner::heartbeat`]) passes through three modules:
//!
//! 1. `lineage` checks that this store is not empty, another cluster's or an old copy.
//! 2. `admission` identifies the process, and registers it if it is new or has restarted.
//! 3. `leases` records the server's report and answers with a grant.
//!
//! [`Planner::plan`] reviews each chain that an event has affected, and a slice of all the others. A review
//! (`Planner::review`) computes the chain's next version in five steps:
//!
//! 1. `membership` evicts failed members, or picks a replica to take over if all have failed.
//! 2. `absentees` checks replicas that return late from an outage for writes that the chain has lost.
//! 3. `joins` starts, promotes or drops a joiner, to repair the chain or to move a copy.
//! 4. `reconcile` decides when the chain may serve again after all its members were down.
//! 5. `reorder` changes the members' order, to spread heads and tails evenly.
//!
//! | Supporting module | Purpose |
//! |---|---|
//! | `placement` | Creates chains, and chooses the targets for new chains, spares and moves |
//! | `progress` | Detects drives, links and paths that are up but slow or stalled |
//! | `lost_blocks` | Keeps the other copies of a chain whose members lack a block, and tells the members of them |
//! | `disposal` | Decides when a copy may be discarded, or a damaged drive reformatted |
//! | `admin` | Checks and records operators' orders |
//! | `trust` | Brings a chain back, on the operator's order, from copies that may not be current |
//! | `promises` | Makes such an order wait while the chain's members may be serving without the manager |
//! | `departures` | Records until when each copy that has left its chain was current |
//! | `settled` | Records which writes a drive cannot have lost in a power cut |
//! | `rollbacks` | Records and announces that a chain has resumed from copies that may be behind |
//! | `upgrade` | Tracks the nodes' releases, and raises the format level |
//! | `status` | Builds the status, and the pages of the chain table that clients fetch |
//! | `unusual` | Finds the few chains that the status must look at |
//! | `standby` | Tracks heartbeats on a standby, so that it detects failures sooner once it leads |
//! | `rebuild` | Recreates lost records for `catena restore table` |
//!
//! # Invariants
//!
//! - No answer shows a change before the change is committed.
//! - A member leaves a chain only after its lease has expired or been handed back. From that decision on, no
//!   grant covers the member (`leases`). It may still serve on promises, but then no write bypasses it (`promises`).
//! - Once a server's incarnation is recorded, no earlier incarnation holds a lease (`admission`). The new one
//!   gets no lease while a chain still relies on what the old one held in memory.
//! - Every member and heir has all the data that any client has read or had acknowledged (`membership`,
//!   `joins`).
//! - After an outage of a whole chain, no holder discards a version that the others lack. Nothing is
//!   served until a holder that has kept its continuity token has been compared, or every holder has, or the operator
//!   says so (`reconcile`). A holder that returns late is compared before it is overwritten (`absentees`).
//! - A server that has seen a chain table which this store lacks gets no grant and no instructions
//!   (`lineage`).

mod absentees;
mod admin;
mod admission;
mod commit_sequences;
mod departures;
mod disposal;
mod domains;
mod fleet;
mod invariants;
mod joins;
mod leases;
mod lineage;
mod link_queues;
mod lost_blocks;
mod membership;
mod placement;
mod progress;
mod promises;
mod rebuild;
mod reconcile;
mod record;
mod reorder;
mod rollbacks;
mod room;
mod settled;
mod space;
mod standby;
mod status;
mod table;
#[cfg(test)]
mod tests;
mod trust;
mod unusual;
mod upgrade;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::Heartbeat;
use catena_types::{Chain, ChainId, Feature, Moment, TargetId};
use catena_wire::manager::{Resolution, Response};

use self::admission::Registration;
use self::fleet::Fleet;
use self::lineage::Lineages;
use self::progress::Suspects;
pub use self::rebuild::TableRebuild;
pub use self::record::{ChainRecord, Change, Key, Record, first_misfit};
use self::record::{Intent, ServerId};
pub use self::standby::StandbyLiveness;
use self::status::Overview;
use self::table::Table;
use self::trust::Trusted;
use self::upgrade::Upgrade;

/// No step adds records to a batch beyond this number, except to finish admitting one server. This bounds a
/// commit's size, and the time for which planning keeps heartbeats waiting.
const BATCH_RECORDS: usize = 2048;
/// Likewise for the records' bytes, some of which grow with the number of volumes. The rest of the store's limit is for
/// the keys and the last step.
const BATCH_BYTES: usize = catena_store::MAX_BATCH_BYTES / 2;
/// A batch would hold few chains if the review of each added this much.
const LARGE_REVIEW_BYTES: usize = 4096;
/// A rack's servers count as dead one after another, within about this time. Batches are short meanwhile, so that the
/// evictions that calls await neither queue behind a long commit nor are part of one.
const DEATHS_SPREAD: Duration = Duration::from_millis(200);
const SHORT_BATCH_RECORDS: usize = 256;
/// How long a chain keeps priority after a client asks for it. A client whose call is stuck asks again
/// within this span.
const AWAITED_FOR: Duration = Duration::from_secs(1);

/// The number of chains that one scan reviews for work that is not urgent.
const SCAN_CHAINS: usize = 1024;
/// With more targets, they are judged only at every second scan, and so on, which leaves time for heartbeats.
const TARGETS_JUDGED_PER_SCAN: usize = 4096;

/// The cluster's replication policy and timeouts. Every manager of a cluster must have the same settings.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The number of members in a fully replicated chain.
    pub copies: u8,
    /// The number of members that a chain needs in order to take writes.
    pub min_copies: u8,
    /// The first chains are created once this many servers are up. If `None`, they are created once servers
    /// stop arriving.
    pub expect_servers: Option<usize>,
    /// How long a chain waits for a lost member before it takes a spare.
    pub rebuild_after: Duration,
    /// The length of a storage server's lease. The timeouts for detecting failures are multiples of it.
    pub lease: Duration,
    /// How many chains a target is in on average when chains are created.
    pub chains_per_target: usize,
    /// How long after the last server's start chains may be reordered, so that a rolling restart can finish
    /// first.
    pub reorder_after: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            copies: 3,
            min_copies: 2,
            expect_servers: None,
            rebuild_after: Duration::from_secs(600),
            lease: catena_types::lease_times::STORAGE_LEASE,
            chains_per_target: 32,
            reorder_after: Duration::from_secs(10),
        }
    }
}

/// The state of the leading manager during one term: the committed records, the servers' latest reports, and
/// the batch that is being committed. The module's documentation says how to drive it.
#[derive(Clone, Debug)]
pub struct Planner {
    settings: Settings,
    term: u64,
    now: Moment,
    fleet: Fleet,
    table: Table,
    lineages: Lineages,
    upgrade: Upgrade,
    /// Each chain, by the revision that it had when this term began.
    inherited_changes: Vec<(u64, ChainId)>,
    grant_serial: u64,
    registrations: BTreeMap<String, Registration>,
    orders: BTreeMap<TargetId, Intent>,
    /// Chains that the operator has asked to abandon.
    abandoning: BTreeSet<ChainId>,
    /// Chains on which the operator has run `catena trust`.
    trusting: BTreeMap<ChainId, Trusted>,
    /// Members that took over in this term with proof that they had lost nothing, so that the chain's unreconciled
    /// replicas have no acknowledged write that they lack.
    proven_successors: BTreeMap<ChainId, record::Membership>,
    /// What the operator has decided for chains that lost writes.
    resolving: BTreeMap<ChainId, Resolution>,
    skipped: BTreeMap<ChainId, Vec<(catena_types::Version, catena_types::Version)>>,
    departures: BTreeMap<TargetId, departures::Departures>,
    settled: BTreeMap<TargetId, departures::Departures>,
    rollbacks: BTreeMap<ChainId, rollbacks::Rollbacks>,
    /// What the review that is in progress has found.
    resumptions: Vec<rollbacks::Resumption>,
    /// Chains on which a restore has found chunks in doubt.
    announcing: BTreeSet<ChainId>,
    /// The drive that was last allowed to give up its copies, and when.
    last_reformat: Option<(TargetId, Moment)>,
    /// The chains whose members must read their chunks back, each with the damaged drive that waits for that.
    read_backs: BTreeMap<ChainId, TargetId>,
    suspects: Suspects,
    overview: Overview,
    survey: space::Survey,
    claims: room::Claims,
    /// Chains to review at the next plan, because an event has affected them or they are waiting for one.
    watched: BTreeSet<ChainId>,
    watch_cursor: ChainId,
    /// Chains that calls are stuck on, and when a client last said so.
    awaited: BTreeMap<ChainId, Moment>,
    scan_cursor: usize,
    scans: usize,
    commit_sequence_cursor: TargetId,
    /// The store has a [`Record::CommitSequences`].
    has_commit_sequences: bool,
    next_scan: Moment,
    next_maintenance: Moment,
    /// Varies the sample from which spares are picked.
    round: u64,
    /// The number of chains to reach, while they are being made.
    growing_to: usize,
    last_arrival: Moment,
    short_batches_until: Moment,
    last_chain_change: Moment,
    in_flight: Option<Batch>,
}

/// Changes to records that are committed together.
#[derive(Clone, Debug, Default)]
struct Batch {
    records: BTreeMap<Key, Option<Record>>,
    /// The heartbeats of the processes that it admits.
    admitted: Vec<(ServerId, Heartbeat)>,
    /// Servers that lose their name or a drive in this batch. They get no grants while it is being committed.
    displaced: BTreeSet<ServerId>,
    chain_count: u64,
    /// The encoded size of `records`.
    bytes: usize,
}

impl Batch {
    fn put(&mut self, record: Record) {
        self.take(record.key());
        self.bytes += record.bytes();
        self.records.insert(record.key(), Some(record));
    }

    fn take(&mut self, key: Key) -> Option<Record> {
        self.records.remove(&key).flatten().inspect(|record| self.bytes -= record.bytes())
    }

    fn has(&self, key: Key) -> bool {
        self.records.contains_key(&key)
    }

    fn is_full(&self) -> bool {
        self.records.len() >= BATCH_RECORDS || self.bytes >= BATCH_BYTES
    }
}

impl Planner {
    /// Starts a term from the store's records. `now` must be later than the end of every earlier leader
    /// lease.
    pub fn new(
        settings: Settings,
        term: u64,
        records: impl IntoIterator<Item = Record>,
        now: Moment,
    ) -> Self {
        let mut planner = Self {
            fleet: Fleet::new(settings.lease, now),
            settings,
            term,
            now,
            table: Table::default(),
            lineages: Lineages::default(),
            upgrade: Upgrade::new(now),
            inherited_changes: Vec::new(),
            grant_serial: 0,
            registrations: BTreeMap::new(),
            orders: BTreeMap::new(),
            abandoning: BTreeSet::new(),
            trusting: BTreeMap::new(),
            proven_successors: BTreeMap::new(),
            resolving: BTreeMap::new(),
            departures: BTreeMap::new(),
            settled: BTreeMap::new(),
            skipped: BTreeMap::new(),
            rollbacks: BTreeMap::new(),
            resumptions: Vec::new(),
            announcing: BTreeSet::new(),
            last_reformat: None,
            read_backs: BTreeMap::new(),
            suspects: Suspects::default(),
            overview: Overview::default(),
            survey: Default::default(),
            claims: Default::default(),
            watched: BTreeSet::new(),
            watch_cursor: ChainId::default(),
            awaited: BTreeMap::new(),
            scan_cursor: 0,
            scans: 0,
            commit_sequence_cursor: TargetId::default(),
            has_commit_sequences: false,
            next_scan: now,
            next_maintenance: now,
            round: 0,
            growing_to: 0,
            last_arrival: now,
            short_batches_until: now,
            last_chain_change: now,
            in_flight: None,
        };
        let mut records: Vec<Record> = records.into_iter().collect();
        records.sort_by_key(Record::key);
        for record in records {
            if let Record::Chain(chain) = &record {
                planner.fleet.account(None, chain);
            }
            planner.apply(record);
        }
        planner.fleet.sort();
        planner.inherited_changes = planner.table.changed_since(0).map(|it| (it.revision, it.id)).collect();
        planner.update_advice();
        planner
    }

    /// Shortens a new planner's initial waits, using the heartbeats that this process saw as a standby. No
    /// earlier leader may have timed a lease from later than `anchor`.
    pub fn inherit(mut self, anchor: Moment, standby: &StandbyLiveness) -> Self {
        self.fleet.inherit(anchor, standby);
        self.update_advice();
        self
    }

    /// Answers a heartbeat with `Grant`, `NameInUse`, `NotYet`, `NotLeader`, `FormatLevel` or `Refused`. `now`
    /// must be read after the heartbeat arrived. The granted lease ends no later than a full lease that began at
    /// `anchor`.
    pub fn heartbeat(&mut self, heartbeat: &Heartbeat, now: Moment, anchor: Moment) -> Response {
        self.advance(now);
        if let Err(reason) = self.check_lineage(heartbeat) {
            return Response::Refused(reason);
        }
        if heartbeat.applied.is_some_and(|applied| applied.term > self.term) {
            return Response::NotLeader;
        }
        match self.check_release(heartbeat).and_then(|()| self.identify(heartbeat)) {
            Ok(server) => self.renew(server, heartbeat, anchor),
            Err(answer) => answer,
        }
    }

    /// Gives silent servers a few seconds longer before they count as dead. The driver calls this when a
    /// standby reaches nodes that this manager does not.
    pub fn postpone_evictions(&mut self, now: Moment) {
        self.advance(now);
        self.fleet.postpone_evictions();
    }

    /// The next changes, to be committed atomically. Returns `None` if there are none, or if an earlier batch
    /// is still being committed.
    pub fn plan(&mut self, now: Moment) -> Option<Vec<Change>> {
        self.advance(now);
        if self.in_flight.is_some() || self.wrong_store().is_some() {
            return None;
        }
        self.round += 1;
        self.notice_deaths();
        self.evaluate_silences();

        let mut batch = Batch::default();
        self.admit_registrations(&mut batch);
        self.record_orders(&mut batch);
        self.record_volumes(&mut batch);
        self.record_preallocations(&mut batch);
        self.record_format_level(&mut batch);
        self.review_awaited(&mut batch);
        self.review_watched(&mut batch);
        self.grow(&mut batch);
        if self.now >= self.next_scan {
            self.next_scan = self.now + self.settings.lease / 20;
            self.scans += 1;
            if self.scans.is_multiple_of(1 + self.fleet.targets.len() / TARGETS_JUDGED_PER_SCAN) {
                self.evaluate_suspects();
                self.update_advice();
            }
            if self.now >= self.short_batches_until {
                self.scan(&mut batch);
            }
        }
        if self.now >= self.next_maintenance {
            self.next_maintenance = self.now + Duration::from_secs(1);
            self.maintain(&mut batch);
        }
        self.begin_era(&mut batch);
        if catena_types::checks_invariants() {
            self.check_invariants(&batch);
        }

        let changes: Vec<Change> =
            batch.records.iter().map(|(&key, record)| Change { key, record: record.clone() }).collect();
        (!changes.is_empty()).then(|| {
            self.in_flight = Some(batch);
            changes
        })
    }

    /// The batch that [`Self::plan`] last returned is durable.
    pub fn committed(&mut self, now: Moment) {
        self.advance(now);
        let batch = self.in_flight.take().expect("a batch was planned");
        for (key, record) in batch.records {
            match (record, key) {
                (Some(record), _) => self.apply(record),
                (None, Key::Skipped(chain)) => _ = self.skipped.remove(&chain),
                (None, Key::Departures(target)) => _ = self.departures.remove(&target),
                (None, Key::Settled(target)) => _ = self.settled.remove(&target),
                (None, Key::CommitSequences) => self.has_commit_sequences = false,
                (None, _) => self.fleet.remove(key),
            }
        }
        self.fleet.sort();
        for (server, heartbeat) in batch.admitted {
            self.finish_admission(server, &heartbeat);
        }
        self.forget_old_suspicions();
    }

    /// A chain's committed version.
    pub fn chain(&self, id: ChainId) -> Option<Chain> {
        self.table.get(id).map(|entry| entry.record.chain())
    }

    fn advance(&mut self, now: Moment) {
        self.now = self.now.max(now);
        self.fleet.listen_until(self.now);
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Server(record) => self.fleet.apply_server(record),
            Record::Target(record) => self.fleet.apply_target(record),
            Record::LineageId(lineage_id) => self.lineages.lineage_id = lineage_id,
            Record::Volume(volume, lineage) => _ = self.lineages.volumes.insert(volume, lineage),
            Record::ForgottenVolumes(volumes) => self.lineages.forgotten = volumes,
            Record::FormatLevel(level) => self.upgrade.level = level,
            Record::Departures(target, departures) => _ = self.departures.insert(target, departures),
            Record::Settled(target, moments) => _ = self.settled.insert(target, moments),
            Record::CommitSequences(all) => self.apply_commit_sequences(all),
            Record::Skipped(chain, runs) => _ = self.skipped.insert(chain, runs),
            Record::Rollbacks(chain, rollbacks) => _ = self.rollbacks.insert(chain, rollbacks),
            Record::Preallocated(volume, bytes) => self.claims.apply_stored(volume, bytes, self.now),
            Record::Chain(record) => {
                self.fleet.publish(self.table.get(record.id).map(|entry| &entry.record), &record);
                self.watched.insert(record.id);
                self.last_chain_change = self.now;
                self.table.apply(record, self.settings.copies, self.now);
            }
        }
    }

    fn notice_deaths(&mut self) {
        for server in self.fleet.declare_deaths(!self.registrations.is_empty()) {
            self.short_batches_until = self.now + DEATHS_SPREAD;
            self.watch_server(server);
        }
    }

    fn watch_server(&mut self, server: ServerId) {
        for target in &self.fleet.servers[&server].targets {
            self.watched.extend(&self.fleet.targets[target].usage.chains);
        }
    }

    /// Reviews first the chains that clients are stuck on, because evicting a whole rack takes several
    /// commits.
    fn review_awaited(&mut self, batch: &mut Batch) {
        self.awaited.retain(|_, asked_at| self.now - *asked_at < AWAITED_FOR);
        let urgent = self.awaited.keys().filter(|id| self.watched.contains(id));
        for id in urgent.copied().take(BATCH_RECORDS / 2).collect::<Vec<_>>() {
            if !batch.is_full() && !batch.has(Key::Chain(id)) {
                self.review(id, None, batch);
            }
        }
    }

    fn review_watched(&mut self, batch: &mut Batch) {
        let round_robin =
            self.watched.range(self.watch_cursor..).chain(self.watched.range(..self.watch_cursor));
        for id in round_robin.copied().take(2 * BATCH_RECORDS).collect::<Vec<_>>() {
            if batch.is_full()
                || self.now < self.short_batches_until && batch.records.len() >= SHORT_BATCH_RECORDS
            {
                break;
            }
            self.watch_cursor = ChainId(id.0 + 1);
            if !batch.has(Key::Chain(id)) {
                let before = batch.bytes;
                self.review(id, None, batch);
                if batch.bytes > before + LARGE_REVIEW_BYTES {
                    self.review_chains_of_leavers(id, batch);
                }
            }
        }
    }

    /// A drive's record of its departures grows with the number of volumes. If it leaves all its chains in one batch, that
    /// record is written once, and not once for each chain.
    fn review_chains_of_leavers(&mut self, left: ChainId, batch: &mut Batch) {
        let members = self.table[left].record.members.iter().map(|it| it.target);
        let leavers = members.filter(|&target| batch.has(Key::Departures(target)));
        for id in Vec::from_iter(leavers.flat_map(|it| &self.fleet.targets[&it].usage.chains).copied()) {
            if self.watched.contains(&id) && !batch.is_full() && !batch.has(Key::Chain(id)) {
                self.review(id, None, batch);
            }
        }
    }

    /// Reviews the next slice of the table, to start the repairs and moves that had to wait. The chains with
    /// the fewest copies go first.
    fn scan(&mut self, batch: &mut Batch) {
        let count = self.table.len();
        let window = (0..count.min(SCAN_CHAINS)).map(|step| (self.scan_cursor + step) % count);
        let mut window: Vec<ChainId> = window.map(|index| ChainId(index as u32)).collect();
        self.scan_cursor = (self.scan_cursor + window.len()) % count.max(1);
        // Among those, the largest go first, so that the small ones can even out the spares' work.
        window.sort_by_cached_key(|&id| {
            let chain = &self.table[id].record;
            (chain.members.len(), Reverse(chain.former.first().and_then(|_| self.fleet.size_of(chain))))
        });
        let emptiest = self.emptiest_target();
        for id in window {
            if !batch.is_full() && !batch.has(Key::Chain(id)) {
                self.review(id, emptiest, batch);
            }
        }
    }

    /// Works out one chain's next version, if it needs one. Given the emptiest target, it also rebalances.
    fn review(&mut self, id: ChainId, emptiest: Option<TargetId>, batch: &mut Batch) {
        let mut next = self.table[id].record.clone();
        if self.abandoning.remove(&id) && self.check_lost(&next).is_ok() && self.have_promises_ended(&next) {
            let ChainRecord { version, revision, min_copies, .. } = next;
            next =
                ChainRecord { id, version, revision, min_copies, abandoned: true, ..ChainRecord::default() };
        }
        let outcome = self.review_members(&mut next);
        self.review_absentees(&mut next);
        // Such a copy must not join first, and so take the older copies' dropped writes.
        if self.superseding_copy(&next).is_none() {
            self.review_joiner(&mut next, outcome, emptiest);
        }
        self.review_reconciliation(&mut next);
        self.let_missing_copy_prevail(&mut next);
        self.review_min_copies(&mut next);
        next.prune_former_holders(next.members.iter().any(|&member| self.fleet.is_serving(member)));
        self.review_reorder(&mut next, outcome, emptiest.is_some());

        if outcome.waiting
            || next.is_reordering
            || !next.unreconciled.is_empty()
            || self.lacks_urgent_joiner(&next)
        {
            self.watched.insert(id);
        } else {
            self.watched.remove(&id);
        }
        if next != self.table[id].record || !self.resumptions.is_empty() || self.announcing.contains(&id) {
            self.propose(next, batch);
        }
    }

    fn propose(&mut self, mut next: ChainRecord, batch: &mut Batch) {
        assert!(next.members.len() <= 1 || next.heirs.is_empty(), "only a lone member has heirs: {next:?}");
        batch.chain_count += 1;
        if let Some(before) = self.table.get(next.id)
            && self.upgrade.level.allows(Feature::DatedFormerHolders)
        {
            next.date_former_holders(&before.record);
        }
        self.record_leavers(&next, batch);
        self.record_skipped(&next, batch);
        next.version = self.record_rollbacks(&next, batch);
        next.revision = self.table.revision() + batch.chain_count;
        self.fleet.account(self.table.get(next.id).map(|entry| &entry.record), &next);
        batch.put(Record::Chain(next));
    }

    /// The periodic tasks that visit every target. They run once a second.
    fn maintain(&mut self, batch: &mut Batch) {
        self.fleet.measure_rates();
        self.upgrade.forget_silent_nodes(self.now);
        self.update_progress();
        self.end_read_backs();
        self.record_commit_sequences(batch);
        self.drop_unused_records(batch);
    }
}
