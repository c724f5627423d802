//! A manager process around the production planner and election rules, and the store that it talks to.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_manager::planner::{Change, Key, Planner, Record, StandbyLiveness, first_misfit};
use catena_store::election::{LeaderLease, RENEWAL_INTERVAL, RenewalTime, Watch};
use catena_store::handover::{Bid, BidTracker, CheckIns, Nomination, UserKind, Verdict};
use catena_types::Moment;
use catena_wire::CandidateId;
use catena_wire::manager::Response;

use super::coverage::Path;
use super::world::{Node, Packet, Timer, World, address_of};

const PLAN_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
/// A manager's request to the model store.
pub enum StoreRequest {
    Look,
    /// The answer brings the watch back, as a real campaign does not look again while it claims.
    AcquireTerm {
        renewal_revision: u64,
        watch: Watch,
        candidate: CandidateId,
    },
    Bid {
        term: u64,
        standby: CandidateId,
        stranded_users: u32,
    },
    Nominate(Nomination),
    /// Without a moment it only asks whether the term is current.
    Renew {
        term: u64,
        asked: Option<Moment>,
    },
    Commit {
        term: u64,
        serial: u64,
        changes: Vec<Change>,
    },
}

#[derive(Clone, Debug)]
/// The model store's answer to a manager.
pub enum StoreAnswer {
    Renewal(View),
    Elected { term: u64, records: Vec<Record>, watch: Watch },
    Renewed { term: u64, asked: Option<Moment>, bids: Vec<Bid> },
    Committed { term: u64, serial: u64 },
    Deposed { term: u64 },
    Noted,
}

/// What a standby reads about the current leader.
#[derive(Clone, Copy, Debug)]
pub struct View {
    term: u64,
    holder: Option<CandidateId>,
    renewal_revision: u64,
    renewal_time: Option<RenewalTime>,
    nomination: Option<Nomination>,
}

/// Linearizable and durable, as etcd is. Its failures are those of the network, and pauses.
#[derive(Default)]
pub struct Store {
    pub records: BTreeMap<Key, Record>,
    term: u64,
    renewal_revision: u64,
    renewal_time: Option<RenewalTime>,
    serial: u64,
    holder: Option<CandidateId>,
    bids: BTreeMap<CandidateId, Bid>,
    nomination: Option<Nomination>,
}

impl Store {
    /// Also returns the records that the request changed, as they were before.
    pub fn answer(
        &mut self,
        world: &mut World,
        request: StoreRequest,
    ) -> (StoreAnswer, Vec<(Key, Option<Record>)>) {
        let mut replaced = Vec::new();
        let answer = match request {
            StoreRequest::AcquireTerm { renewal_revision, watch, candidate }
                if renewal_revision == self.renewal_revision =>
            {
                self.holder = Some(candidate);
                self.bids.clear();
                world.coverage.add(Path::Failover, self.term > 0);
                (self.term, self.renewal_revision, self.renewal_time, self.serial) =
                    (self.term + 1, renewal_revision + 1, None, 0);
                StoreAnswer::Elected {
                    term: self.term,
                    records: self.records.values().cloned().collect(),
                    watch,
                }
            }
            StoreRequest::Bid { term, standby, stranded_users } if term == self.term => {
                self.bids.insert(standby, Bid { standby, stranded_users, revision: world.next_number() });
                StoreAnswer::Noted
            }
            StoreRequest::Nominate(nomination) if nomination.term == self.term => {
                self.nomination = Some(nomination);
                StoreAnswer::Noted
            }
            StoreRequest::Bid { .. } | StoreRequest::Nominate(_) => StoreAnswer::Noted,
            StoreRequest::Look | StoreRequest::AcquireTerm { .. } => {
                let Self { term, holder, renewal_revision, renewal_time, nomination, .. } = *self;
                StoreAnswer::Renewal(View { term, holder, renewal_revision, renewal_time, nomination })
            }
            StoreRequest::Renew { term, asked } if term == self.term => {
                let renewal_time = asked.map(|asked| RenewalTime { term, asked });
                if renewal_time > self.renewal_time {
                    (self.renewal_revision, self.renewal_time) = (self.renewal_revision + 1, renewal_time);
                }
                StoreAnswer::Renewed { term, asked, bids: self.bids.values().copied().collect() }
            }
            StoreRequest::Commit { term, serial, changes } if term == self.term => {
                if serial == self.serial + 1 {
                    self.serial = serial;
                    replaced = changes.into_iter().map(|change| (change.key, self.apply(change))).collect();
                    let misfit = first_misfit(&Vec::from_iter(self.records.values().cloned()));
                    assert_eq!(misfit, None, "the next leader would refuse this table as damaged");
                }
                StoreAnswer::Committed { term, serial }
            }
            StoreRequest::Renew { term, .. } => StoreAnswer::Deposed { term },
            StoreRequest::Commit { term, .. } => {
                world.coverage.hit(Path::FencedCommit);
                StoreAnswer::Deposed { term }
            }
        };
        (answer, replaced)
    }

    fn apply(&mut self, change: Change) -> Option<Record> {
        match change.record {
            Some(record) => self.records.insert(change.key, record),
            None => self.records.remove(&change.key),
        }
    }
}

struct Leadership {
    term: u64,
    leader_lease: LeaderLease,
    planner: Planner,
    /// The number of the last batch, which is `uncommitted` until the store has confirmed it.
    serial: u64,
    uncommitted: Option<Vec<Change>>,
}

/// A simulated manager process, which runs the production election rules and planner.
pub struct Manager {
    node: Node,
    watch: Watch,
    standby: StandbyLiveness,
    /// `None` until the process first needs it.
    check_ins: Option<CheckIns>,
    bid_tracker: BidTracker,
    leadership: Option<Leadership>,
    last_term: u64,
    store_due: Moment,
}

impl Manager {
    pub fn new(index: usize) -> Self {
        Self {
            node: Node::Manager(index),
            watch: Watch::default(),
            standby: StandbyLiveness::default(),
            check_ins: None,
            bid_tracker: BidTracker::default(),
            leadership: None,
            last_term: 0,
            store_due: Moment::ZERO,
        }
    }

    /// The planner and the time, if this manager may act.
    pub fn leading(&mut self, world: &World) -> Option<(&mut Planner, Moment)> {
        let now = world.clock(self.node);
        self.leadership
            .as_mut()
            .filter(|leadership| leadership.leader_lease.is_valid(now))
            .map(|leadership| (&mut leadership.planner, now))
    }

    pub fn tick(&mut self, world: &mut World) {
        world.set_timer(self.node, PLAN_INTERVAL, Timer::Tick);
        let now = world.clock(self.node);
        self.standby.listen(now);
        if now >= self.store_due {
            self.store_due = now + (RENEWAL_INTERVAL - PLAN_INTERVAL / 2);
            let renewal = self.leadership.as_ref().map(|leadership| StoreRequest::Renew {
                term: leadership.term,
                asked: leadership.leader_lease.may_renew(now).then_some(now),
            });
            self.ask(world, renewal.unwrap_or(StoreRequest::Look));
            self.send_batch(world);
        }
        self.plan(world);
    }

    pub fn on_packet(&mut self, world: &mut World, from: Node, packet: Packet) {
        match packet {
            Packet::Heartbeat(number, heartbeat) => {
                let now = world.clock(self.node);
                self.standby.hear(&heartbeat.server, now);
                let leadership =
                    self.leadership.as_mut().filter(|leadership| leadership.leader_lease.is_valid(now));
                let response = leadership.map(|leadership| {
                    leadership.planner.heartbeat(&heartbeat, now, leadership.leader_lease.anchor(now))
                });
                world.coverage.add(Path::ValidityExpired, response.is_none() && self.leadership.is_some());
                world.send(
                    self.node,
                    from,
                    Packet::HeartbeatAnswer(number, response.unwrap_or(Response::NotLeader)),
                );
            }
            Packet::CheckIn(sent, check_in) => {
                let (Node::Server(server), now) = (from, world.clock(self.node)) else {
                    unreachable!("only servers check in")
                };
                let check_in_ack =
                    self.check_ins(world).hear(address_of(server), UserKind::Server, check_in, now);
                world.send(self.node, from, Packet::CheckInAck(sent, check_in_ack));
            }
            Packet::TableSince(revision) => {
                if let Some(table) = self.leading(world).map(|(planner, _)| planner.table(revision)) {
                    world.send(self.node, from, Packet::Table(table));
                }
            }
            Packet::StoreAnswer(boot, answer) if boot == world.machine(self.node).boot => {
                self.take_answer(world, answer)
            }
            Packet::StoreAnswer(..) => {}
            other => unreachable!("a manager is never sent {other:?}"),
        }
    }

    fn take_answer(&mut self, world: &mut World, answer: StoreAnswer) {
        let now = world.clock(self.node);
        match (answer, &mut self.leadership) {
            (StoreAnswer::Renewal(view), None) => self.stand_by(world, view, now),
            (StoreAnswer::Elected { term, records, watch }, _) if term > self.last_term => {
                let mut leader_lease = LeaderLease::default();
                leader_lease.heard(now);
                let planner = Planner::new(world.scenario.settings.clone(), term, records, now)
                    .inherit(watch.last_anchor(now), &self.standby);
                self.leadership =
                    Some(Leadership { term, leader_lease, planner, serial: 0, uncommitted: None });
                (self.last_term, self.store_due) = (term, Moment::ZERO);
                self.bid_tracker.begin_term(now);
            }
            (StoreAnswer::Renewed { term, asked, bids }, Some(leadership)) if term == leadership.term => {
                leadership.leader_lease.heard(now);
                asked.into_iter().for_each(|asked| leadership.leader_lease.renewed(asked));
                self.answer_bids(world, term, &bids, now);
            }
            (StoreAnswer::Committed { term, serial }, Some(leadership))
                if (term, serial) == (leadership.term, leadership.serial)
                    && leadership.uncommitted.is_some() =>
            {
                leadership.uncommitted = None;
                leadership.planner.committed(now);
                self.plan(world);
            }
            (StoreAnswer::Deposed { term }, Some(leadership)) if term == leadership.term => {
                self.leadership = None
            }
            _ => {}
        }
    }

    fn candidate(&self, world: &mut World) -> CandidateId {
        CandidateId(world.machine(self.node).boot)
    }

    fn check_ins(&mut self, world: &mut World) -> &mut CheckIns {
        let candidate = self.candidate(world);
        self.check_ins.get_or_insert_with(|| CheckIns::new(candidate))
    }

    fn stand_by(&mut self, world: &mut World, view: View, now: Moment) {
        let (View { term, renewal_revision, .. }, candidate) = (view, self.candidate(world));
        let is_nominated = view.nomination.is_some_and(|nomination| nomination.admits(candidate, term));
        if self.watch.saw(renewal_revision, view.renewal_time, now) || is_nominated || renewal_revision == 0 {
            self.ask(world, StoreRequest::AcquireTerm { renewal_revision, watch: self.watch, candidate });
        } else if let Some(stranded_users) =
            view.holder.and_then(|holder| self.check_ins(world).bid(holder, now))
        {
            self.ask(world, StoreRequest::Bid { term, standby: candidate, stranded_users });
        }
    }

    fn answer_bids(&mut self, world: &mut World, term: u64, bids: &[Bid], now: Moment) {
        let Some(check_ins) = &self.check_ins else { return };
        match self.bid_tracker.judge(bids, check_ins, now) {
            Verdict::Stay => {}
            Verdict::Outbid => _ = self.leading(world).map(|(planner, now)| planner.postpone_evictions(now)),
            Verdict::HandOver(successor) => {
                world.coverage.hit(Path::Handover);
                self.leadership = None;
                self.ask(world, StoreRequest::Nominate(Nomination { term, successor }));
            }
        }
    }

    fn plan(&mut self, world: &mut World) {
        let changes = self.leading(world).and_then(|(planner, now)| planner.plan(now));
        if let (Some(changes), Some(leadership)) = (changes, &mut self.leadership) {
            leadership.serial += 1;
            leadership.uncommitted = Some(changes);
            self.send_batch(world);
        }
    }

    fn send_batch(&self, world: &mut World) {
        if let Some(Leadership { term, serial, uncommitted: Some(changes), .. }) = &self.leadership {
            self.ask(world, StoreRequest::Commit { term: *term, serial: *serial, changes: changes.clone() });
        }
    }

    fn ask(&self, world: &mut World, request: StoreRequest) {
        let boot = world.machine(self.node).boot;
        world.send(self.node, Node::Store, Packet::StoreRequest(boot, request));
    }
}
