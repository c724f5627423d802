//! A manager process around the production planner and election rules, and the store that it talks to.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_manager::planner::{Change, Key, Planner, Record, Vigil, first_misfit};
use catena_store::election::{RENEWAL_INTERVAL, Stamp, Tenure, Watch};
use catena_store::handover::{Bid, Census, Contest, Nomination, UserKind, Verdict};
use catena_types::Moment;
use catena_wire::CandidateId;
use catena_wire::manager::Response;

use super::coverage::Path;
use super::world::{Node, Packet, Timer, World, address_of};

const PLAN_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub enum StoreRequest {
    Look,
    /// The answer brings the watch back, as a real campaign does not look again while it claims.
    Claim {
        pulse: u64,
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
pub enum StoreAnswer {
    Pulse(View),
    Elected { term: u64, records: Vec<Record>, watch: Watch },
    Renewed { term: u64, asked: Option<Moment>, bids: Vec<Bid> },
    Committed { term: u64, serial: u64 },
    Deposed { term: u64 },
    Noted,
}

/// What a standby reads of the office.
#[derive(Clone, Copy, Debug)]
pub struct View {
    term: u64,
    holder: Option<CandidateId>,
    pulse: u64,
    stamp: Option<Stamp>,
    nomination: Option<Nomination>,
}

/// Linearizable and durable, as etcd is. Its failures are those of the network, and pauses.
#[derive(Default)]
pub struct Store {
    pub records: BTreeMap<Key, Record>,
    term: u64,
    pulse: u64,
    stamp: Option<Stamp>,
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
            StoreRequest::Claim { pulse, watch, candidate } if pulse == self.pulse => {
                self.holder = Some(candidate);
                self.bids.clear();
                world.coverage.add(Path::Failover, self.term > 0);
                (self.term, self.pulse, self.stamp, self.serial) = (self.term + 1, pulse + 1, None, 0);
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
            StoreRequest::Look | StoreRequest::Claim { .. } => {
                let Self { term, holder, pulse, stamp, nomination, .. } = *self;
                StoreAnswer::Pulse(View { term, holder, pulse, stamp, nomination })
            }
            StoreRequest::Renew { term, asked } if term == self.term => {
                let stamp = asked.map(|asked| Stamp { term, asked });
                if stamp > self.stamp {
                    (self.pulse, self.stamp) = (self.pulse + 1, stamp);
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

struct Office {
    term: u64,
    tenure: Tenure,
    planner: Planner,
    /// The number of the last batch, which is `uncommitted` until the store has confirmed it.
    serial: u64,
    uncommitted: Option<Vec<Change>>,
}

pub struct Manager {
    node: Node,
    watch: Watch,
    vigil: Vigil,
    /// Nothing until the process first needs it.
    census: Option<Census>,
    contest: Contest,
    office: Option<Office>,
    last_term: u64,
    store_due: Moment,
}

impl Manager {
    pub fn new(index: usize) -> Self {
        Self {
            node: Node::Manager(index),
            watch: Watch::default(),
            vigil: Vigil::default(),
            census: None,
            contest: Contest::default(),
            office: None,
            last_term: 0,
            store_due: Moment::ZERO,
        }
    }

    /// The planner and the time, if this manager may act.
    pub fn leading(&mut self, world: &World) -> Option<(&mut Planner, Moment)> {
        let now = world.clock(self.node);
        self.office
            .as_mut()
            .filter(|office| office.tenure.is_valid(now))
            .map(|office| (&mut office.planner, now))
    }

    pub fn tick(&mut self, world: &mut World) {
        world.set_timer(self.node, PLAN_INTERVAL, Timer::Tick);
        let now = world.clock(self.node);
        self.vigil.listen(now);
        if now >= self.store_due {
            self.store_due = now + (RENEWAL_INTERVAL - PLAN_INTERVAL / 2);
            let renewal = self.office.as_ref().map(|office| StoreRequest::Renew {
                term: office.term,
                asked: office.tenure.may_renew(now).then_some(now),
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
                self.vigil.hear(&heartbeat.server, now);
                let office = self.office.as_mut().filter(|office| office.tenure.is_valid(now));
                let response =
                    office.map(|office| office.planner.heartbeat(&heartbeat, now, office.tenure.anchor(now)));
                world.coverage.add(Path::ValidityLapsed, response.is_none() && self.office.is_some());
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
                let receipt = self.census(world).hear(address_of(server), UserKind::Server, check_in, now);
                world.send(self.node, from, Packet::Receipt(sent, receipt));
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
        match (answer, &mut self.office) {
            (StoreAnswer::Pulse(view), None) => self.stand_by(world, view, now),
            (StoreAnswer::Elected { term, records, watch }, _) if term > self.last_term => {
                let mut tenure = Tenure::default();
                tenure.heard(now);
                let planner = Planner::new(world.scenario.settings.clone(), term, records, now)
                    .inherit(watch.last_anchor(now), &self.vigil);
                self.office = Some(Office { term, tenure, planner, serial: 0, uncommitted: None });
                (self.last_term, self.store_due) = (term, Moment::ZERO);
                self.contest.begin_term(now);
            }
            (StoreAnswer::Renewed { term, asked, bids }, Some(office)) if term == office.term => {
                office.tenure.heard(now);
                asked.into_iter().for_each(|asked| office.tenure.renewed(asked));
                self.answer_bids(world, term, &bids, now);
            }
            (StoreAnswer::Committed { term, serial }, Some(office))
                if (term, serial) == (office.term, office.serial) && office.uncommitted.is_some() =>
            {
                office.uncommitted = None;
                office.planner.committed(now);
                self.plan(world);
            }
            (StoreAnswer::Deposed { term }, Some(office)) if term == office.term => self.office = None,
            _ => {}
        }
    }

    fn candidate(&self, world: &mut World) -> CandidateId {
        CandidateId(world.machine(self.node).boot)
    }

    fn census(&mut self, world: &mut World) -> &mut Census {
        let candidate = self.candidate(world);
        self.census.get_or_insert_with(|| Census::new(candidate))
    }

    fn stand_by(&mut self, world: &mut World, view: View, now: Moment) {
        let (View { term, pulse, .. }, candidate) = (view, self.candidate(world));
        let is_nominated = view.nomination.is_some_and(|nomination| nomination.admits(candidate, term));
        if self.watch.saw(pulse, view.stamp, now) || is_nominated || pulse == 0 {
            self.ask(world, StoreRequest::Claim { pulse, watch: self.watch, candidate });
        } else if let Some(stranded_users) =
            view.holder.and_then(|holder| self.census(world).bid(holder, now))
        {
            self.ask(world, StoreRequest::Bid { term, standby: candidate, stranded_users });
        }
    }

    fn answer_bids(&mut self, world: &mut World, term: u64, bids: &[Bid], now: Moment) {
        let Some(census) = &self.census else { return };
        match self.contest.judge(bids, census, now) {
            Verdict::Stay => {}
            Verdict::Outbid => _ = self.leading(world).map(|(planner, now)| planner.doubt_silence(now)),
            Verdict::HandOver(successor) => {
                world.coverage.hit(Path::Handover);
                self.office = None;
                self.ask(world, StoreRequest::Nominate(Nomination { term, successor }));
            }
        }
    }

    fn plan(&mut self, world: &mut World) {
        let changes = self.leading(world).and_then(|(planner, now)| planner.plan(now));
        if let (Some(changes), Some(office)) = (changes, &mut self.office) {
            office.serial += 1;
            office.uncommitted = Some(changes);
            self.send_batch(world);
        }
    }

    fn send_batch(&self, world: &mut World) {
        if let Some(Office { term, serial, uncommitted: Some(changes), .. }) = &self.office {
            self.ask(world, StoreRequest::Commit { term: *term, serial: *serial, changes: changes.clone() });
        }
    }

    fn ask(&self, world: &mut World, request: StoreRequest) {
        let boot = world.machine(self.node).boot;
        world.send(self.node, Node::Store, Packet::StoreRequest(boot, request));
    }
}
