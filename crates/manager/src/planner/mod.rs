//! Every decision of the manager, as a state machine with no I/O, clock or randomness.
//!
//! One planner lives for one term. Its driver passes it heartbeats and orders, but only while its
//! leadership is provably valid, and calls [`Planner::plan`] every few tens of milliseconds. A plan is a
//! batch of changes to [`Record`]s. The driver commits it and calls [`Planner::committed`]; heartbeats are
//! answered meanwhile. If the outcome is in doubt it commits the same batch again, or drops the planner.
//!
//! The planner remembers no half-done procedures. Each chain's next version follows from its record and
//! from what its targets last said, so work may be split over batches anywhere, and a successor carries on.
//!
//! Invariants:
//! - No answer shows a change before it is committed.
//! - A member leaves a chain only after its lease has run out or been handed back, and from that decision
//!   on no lease covers it (`leases`).
//! - Once an incarnation is on record, no earlier one holds a lease (`admission`). It gets none itself
//!   while a chain still counts on what its predecessor held in memory.
//! - Every member and heir holds all that any client has seen or been promised (`membership`, `joins`).
//! - After an outage of a whole chain, no holder gives up a version that the others lack, and none serves alone
//!   unless something vouches for it (`unreconciled`). Nor is a holder that returns late overwritten unseen (`absentees`).
//! - No server that has seen a table which this store lacks is ever granted or told anything (`lineage`).

mod absentees;
mod admin;
mod admission;
mod fleet;
mod joins;
mod leases;
mod lineage;
mod membership;
mod placement;
mod progress;
mod rebuild;
mod reconcile;
mod record;
mod reorder;
mod standby;
mod status;
mod table;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::Heartbeat;
use catena_types::{Chain, ChainId, ChainVersion, Moment, TargetId};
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

/// No step adds to a batch beyond this, but for one server's admission. It bounds a commit's size, and the
/// time for which planning keeps heartbeats waiting.
const BATCH_RECORDS: usize = 2048;
/// A client whose call is stuck asks for its chain several times in this span.
const AWAITED_FOR: Duration = Duration::from_millis(500);

/// The chains that one sweep looks at for work that is not urgent.
const SWEEP_CHAINS: usize = 1024;

#[derive(Clone, Debug)]
pub struct Settings {
    pub copies: u8,
    pub min_copies: u8,
    /// Chains are first made once this many servers are up; without it, once arrivals have settled.
    pub expect_servers: Option<usize>,
    /// How long a chain waits for a lost member before it takes a spare.
    pub rebuild_after: Duration,
    /// Also the unit of every wait that concerns a failure.
    pub lease: Duration,
    pub chains_per_target: usize,
    /// How long after the last server's start chains may turn, so that a rolling restart can finish first.
    pub reorder_after: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            copies: 3,
            min_copies: 2,
            expect_servers: None,
            rebuild_after: Duration::from_secs(600),
            lease: Duration::from_secs(2),
            chains_per_target: 32,
            reorder_after: Duration::from_secs(10),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Planner {
    settings: Settings,
    term: u64,
    now: Moment,
    fleet: Fleet,
    table: Table,
    lineages: Lineages,
    /// The revision that this term began with.
    inherited_revision: u64,
    grant_serial: u64,
    registrations: BTreeMap<String, Registration>,
    orders: BTreeMap<TargetId, Intent>,
    /// Chains that the operator has asked to abandon.
    abandoning: BTreeSet<ChainId>,
    /// Chains whose lone holder the operator has vouched for.
    trusting: BTreeSet<ChainId>,
    /// What the operator has decided for chains that lost writes.
    resolving: BTreeMap<ChainId, Resolution>,
    /// The drive that was last allowed to give up its copies, and when.
    last_reformat: Option<(TargetId, Moment)>,
    suspects: Suspects,
    overview: Overview,
    /// Chains that something has happened to, or that wait for something to happen soon.
    watched: BTreeSet<ChainId>,
    watch_cursor: ChainId,
    /// Chains that calls are stuck on, and when a client last said so.
    awaited: BTreeMap<ChainId, Moment>,
    sweep_cursor: usize,
    commit_sequence_cursor: TargetId,
    next_sweep: Moment,
    next_survey: Moment,
    /// Varies the sample from which spares are picked.
    round: u64,
    /// The number of chains to reach, while they are being made.
    growing_to: usize,
    last_arrival: Moment,
    last_chain_change: Moment,
    in_flight: Option<Batch>,
}

#[derive(Clone, Debug, Default)]
struct Batch {
    records: BTreeMap<Key, Option<Record>>,
    /// The heartbeats of the processes that it admits.
    admitted: Vec<(ServerId, Heartbeat)>,
    /// Servers that lose their name or a drive by it, and so may be granted nothing meanwhile.
    displaced: BTreeSet<ServerId>,
    chain_count: u64,
}

impl Batch {
    fn put(&mut self, record: Record) {
        self.records.insert(record.key(), Some(record));
    }

    fn has(&self, key: Key) -> bool {
        self.records.contains_key(&key)
    }

    fn is_full(&self) -> bool {
        self.records.len() >= BATCH_RECORDS
    }
}

impl Planner {
    /// `now` must be later than the end of every earlier leader's validity.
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
            inherited_revision: 0,
            grant_serial: 0,
            registrations: BTreeMap::new(),
            orders: BTreeMap::new(),
            abandoning: BTreeSet::new(),
            trusting: BTreeSet::new(),
            resolving: BTreeMap::new(),
            last_reformat: None,
            suspects: Suspects::default(),
            overview: Overview::default(),
            watched: BTreeSet::new(),
            watch_cursor: ChainId::default(),
            awaited: BTreeMap::new(),
            sweep_cursor: 0,
            commit_sequence_cursor: TargetId::default(),
            next_sweep: now,
            next_survey: now,
            round: 0,
            growing_to: 0,
            last_arrival: now,
            last_chain_change: now,
            in_flight: None,
        };
        let mut records: Vec<Record> = records.into_iter().collect();
        records.sort_by_key(Record::key);
        for record in records {
            if let Record::Chain(chain) = &record {
                planner.fleet.account(None, chain);
            }
            planner.adopt(record);
        }
        planner.inherited_revision = planner.table.revision();
        planner.update_advice();
        planner
    }

    /// Shortens the waits that a new planner begins with, by what its process learnt as a standby. No earlier leader
    /// timed a lease from later than `anchor`.
    pub fn inherit(mut self, anchor: Moment, standby: &StandbyLiveness) -> Self {
        self.fleet.inherit(anchor, standby);
        self.update_advice();
        self
    }

    /// Answers with `Grant`, `NameInUse`, `NotYet` or `Refused`. `now` is read after the heartbeat arrived, and the
    /// lease ends no later than a whole one that began at `anchor`.
    pub fn heartbeat(&mut self, heartbeat: &Heartbeat, now: Moment, anchor: Moment) -> Response {
        self.advance(now);
        if let Err(reason) = self.check_lineage(heartbeat) {
            return Response::Refused(reason);
        }
        if heartbeat.applied.is_some_and(|applied| applied.term > self.term) {
            return Response::NotLeader;
        }
        match self.identify(heartbeat) {
            Ok(server) => self.renew(server, heartbeat, anchor),
            Err(answer) => answer,
        }
    }

    /// A standby reaches nodes that this manager does not, so silent servers get a few seconds more to be heard.
    pub fn postpone_evictions(&mut self, now: Moment) {
        self.advance(now);
        self.fleet.postpone_evictions();
    }

    /// The next changes to commit, all or none. There are none while an earlier batch is out.
    pub fn plan(&mut self, now: Moment) -> Option<Vec<Change>> {
        self.advance(now);
        if self.in_flight.is_some() || self.wrong_store().is_some() {
            return None;
        }
        self.round += 1;
        self.notice_deaths();
        self.weigh_complaints();

        let mut batch = Batch::default();
        self.admit_registrations(&mut batch);
        self.record_orders(&mut batch);
        self.record_volumes(&mut batch);
        self.review_awaited(&mut batch);
        self.review_watched(&mut batch);
        self.grow(&mut batch);
        if self.now >= self.next_sweep {
            self.next_sweep = self.now + self.settings.lease / 20;
            self.judge_progress();
            self.update_advice();
            self.sweep(&mut batch);
        }
        if self.now >= self.next_survey {
            self.next_survey = self.now + Duration::from_secs(1);
            self.survey(&mut batch);
        }
        self.begin_era(&mut batch);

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
            match record {
                Some(record) => self.adopt(record),
                None => self.fleet.remove(key),
            }
        }
        for (server, heartbeat) in batch.admitted {
            self.welcome(server, &heartbeat);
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

    fn adopt(&mut self, record: Record) {
        match record {
            Record::Server(record) => self.fleet.adopt_server(record),
            Record::Target(record) => self.fleet.adopt_target(record),
            Record::LineageId(lineage_id) => self.lineages.lineage_id = lineage_id,
            Record::Volume(volume, lineage) => _ = self.lineages.volumes.insert(volume, lineage),
            Record::Chain(record) => {
                self.fleet.publish(self.table.get(record.id).map(|entry| &entry.record), &record);
                self.watched.insert(record.id);
                self.last_chain_change = self.now;
                self.table.adopt(record, self.settings.copies, self.now);
            }
        }
    }

    fn notice_deaths(&mut self) {
        for server in self.fleet.judge(!self.registrations.is_empty()) {
            self.watch_server(server);
        }
    }

    fn watch_server(&mut self, server: ServerId) {
        for target in &self.fleet.servers[&server].targets {
            self.watched.extend(&self.fleet.targets[target].usage.chains);
        }
    }

    /// A dead rack takes several commits, and these go in the first.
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
        let in_turn = self.watched.range(self.watch_cursor..).chain(self.watched.range(..self.watch_cursor));
        for id in in_turn.copied().take(2 * BATCH_RECORDS).collect::<Vec<_>>() {
            if batch.is_full() {
                break;
            }
            self.watch_cursor = ChainId(id.0 + 1);
            if !batch.has(Key::Chain(id)) {
                self.review(id, None, batch);
            }
        }
    }

    /// Starts the repairs and moves that had to wait, those of the chains with the fewest copies first.
    fn sweep(&mut self, batch: &mut Batch) {
        let count = self.table.len();
        let window = (0..count.min(SWEEP_CHAINS)).map(|step| (self.sweep_cursor + step) % count);
        let mut window: Vec<ChainId> = window.map(|index| ChainId(index as u32)).collect();
        self.sweep_cursor = (self.sweep_cursor + window.len()) % count.max(1);
        // The largest next, so that the small ones can even out the spares' work.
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
        if self.abandoning.remove(&id) && self.hopeful_holder(&next).is_none() {
            let ChainRecord { version, revision, min_copies, .. } = next;
            next =
                ChainRecord { id, version, revision, min_copies, abandoned: true, ..ChainRecord::default() };
        }
        next.is_suspect &= !self.trusting.remove(&id);
        let outcome = self.settle_members(&mut next);
        self.settle_absentees(&mut next);
        self.settle_joiner(&mut next, outcome, emptiest);
        self.settle_reconciliation(&mut next);
        self.settle_reorder(&mut next, outcome, emptiest.is_some());

        if outcome.waiting
            || next.is_reordering
            || !next.unreconciled.is_empty()
            || self.lacks_urgent_joiner(&next)
        {
            self.watched.insert(id);
        } else {
            self.watched.remove(&id);
        }
        if next != self.table[id].record {
            self.propose(next, batch);
        }
    }

    fn propose(&mut self, mut next: ChainRecord, batch: &mut Batch) {
        assert!(next.members.len() <= 1 || next.heirs.is_empty(), "only a lone member has heirs: {next:?}");
        batch.chain_count += 1;
        next.version = ChainVersion(next.version.0 + 1);
        next.revision = self.table.revision() + batch.chain_count;
        self.fleet.account(self.table.get(next.id).map(|entry| &entry.record), &next);
        batch.put(Record::Chain(next));
    }

    /// Once a second, all that looks at every target.
    fn survey(&mut self, batch: &mut Batch) {
        self.fleet.measure_rates();
        self.update_progress();
        self.record_commit_sequences(batch);
        self.drop_unused_records(batch);
    }
}
