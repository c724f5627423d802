//! Visits every order of promises, grants, changes and restarts, over the production [`Lease`].
//!
//! Data is reduced to one bit: whether a drive has missed a write. A write commits whenever it could, even on one copy.
//! No drive that has missed one may serve. A promise can only hold its giver back, so one drive's requests are enough to show a
//! flaw. That drive's clock is slow, and the others' are fast. Its requests arrive at once, which lets them bind for the shortest time.

use std::time::Duration;

use catena_chain::{Envelope, Lease, Renewal};
use catena_types::lease_times::with_drift;
use catena_types::{Chain, ChainVersion, JoinStage, Joiner, Member, Moment};

use super::state::member;
use super::{Explored, Model, fingerprint, search};

/// Two steps are less than a promise on the slow clock, and more on a fast one.
const STEP: Duration = Duration::from_millis(480);
/// A grant may be this short. It ends within a step, and lets the replica promise at once.
const GRANT: Duration = Duration::from_millis(400);
const ASKER: usize = 0;
const FIRST_STEP: u32 = 100;

/// A starting chain, and how often each kind of move may be made.
#[derive(Clone, Copy, Debug, Hash)]
pub struct LeaseScene {
    pub name: &'static str,
    members: usize,
    spares: usize,
    steps: u8,
    asks: u8,
    grants: u8,
    evictions: u8,
    joins: u8,
    restarts: u8,
}

const PAIR: LeaseScene = LeaseScene {
    name: "",
    members: 2,
    spares: 0,
    steps: 3,
    asks: 2,
    grants: 2,
    evictions: 1,
    joins: 0,
    restarts: 0,
};

/// Small enough for every test run.
pub const QUICK_LEASE_SCENES: &[LeaseScene] = &[
    LeaseScene { name: "promises race two evictions", members: 3, evictions: 2, ..PAIR },
    LeaseScene {
        name: "a spare replaces both members",
        spares: 1,
        steps: 1,
        grants: 3,
        evictions: 2,
        joins: 1,
        ..PAIR
    },
    LeaseScene { name: "a member restarts, and rejoins or takes over", joins: 1, restarts: 1, ..PAIR },
];

pub const THOROUGH_LEASE_SCENES: &[LeaseScene] = &[
    LeaseScene {
        name: "one of three restarts and is left alone",
        members: 3,
        steps: 2,
        grants: 3,
        evictions: 3,
        joins: 1,
        restarts: 1,
        ..PAIR
    },
    LeaseScene {
        name: "a spare joins a restarted member",
        spares: 1,
        asks: 1,
        grants: 4,
        evictions: 2,
        joins: 1,
        restarts: 1,
        ..PAIR
    },
];

impl LeaseScene {
    /// An error holds the broken rule and the moves that lead to it.
    pub fn explore(&self) -> Result<Explored, String> {
        search(State::new(*self))
    }
}

#[derive(Clone, Copy, Debug)]
enum Move {
    Step,
    Ask(usize),
    Deliver(usize),
    Grant(usize),
    Evict(usize),
    Join(usize),
    Promote,
    Restart(usize),
    TakeOver(usize),
}

#[derive(Clone, Hash)]
struct Drive {
    lease: Lease,
    has_missed_a_write: bool,
    /// The manager's last grant may still run.
    is_covered: bool,
    /// The manager's version at its last restart. Up to that one, its memberships are an earlier process's.
    restarted_in: ChainVersion,
    /// The manager's chain still has such a membership.
    is_replaced: bool,
}

#[derive(Clone, Hash)]
struct State {
    left: LeaseScene,
    steps: u32,
    chain: Chain,
    drives: Vec<Drive>,
    /// In the order of their hashes.
    messages: Vec<Envelope>,
}

impl State {
    fn new(scene: LeaseScene) -> Self {
        let drive = |at| Drive {
            lease: Lease::new(member(at).target, Moment::ZERO),
            has_missed_a_write: at >= scene.members,
            is_covered: false,
            restarted_in: ChainVersion(0),
            is_replaced: false,
        };
        let members = (0..scene.members).map(member).collect();
        let mut state = Self {
            left: scene,
            steps: FIRST_STEP,
            chain: Chain { version: ChainVersion(1), members, ..Chain::default() },
            drives: (0..scene.members + scene.spares).map(drive).collect(),
            messages: Vec::new(),
        };
        (0..scene.members).for_each(|at| state.grant(at));
        state.step();
        state
    }

    fn clock(&self, at: usize) -> Moment {
        Moment(if at == ASKER { STEP } else { with_drift(STEP) } * self.steps)
    }

    fn step(&mut self) {
        self.steps += 1;
        self.drives.iter_mut().for_each(|drive| drive.is_covered = false);
    }

    fn grant(&mut self, at: usize) {
        let (now, drive) = (self.clock(at), &mut self.drives[at]);
        drive.lease.hear(&self.chain, now);
        drive.lease.renew(Renewal { until: now + GRANT, allows_promises: true, restores: 0 }, now);
        drive.is_covered = true;
    }

    fn deliver(&mut self, envelope: &Envelope) {
        let (at, now) = (envelope.to.0 as usize, self.clock(envelope.to.0 as usize));
        self.messages.extend(self.drives[at].lease.receive(envelope, now).map(|(_, answer)| answer));
    }

    fn publish(&mut self) -> &mut Chain {
        self.chain.version.0 += 1;
        &mut self.chain
    }

    fn drive(&self, member: Member) -> &Drive {
        &self.drives[member.target.0 as usize]
    }

    fn serves(&self, at: usize) -> bool {
        let lease = &self.drives[at].lease;
        lease.chain().has_member(member(at).target) && self.clock(at) < lease.until()
    }

    fn commit_writes(&mut self) {
        for at in 0..self.drives.len() {
            let chain = self.drives[at].lease.chain().clone();
            if self.serves(at)
                && chain.head() == Some(member(at))
                && chain.write_path().all(|peer| self.drive(peer).lease.chain().version == chain.version)
            {
                for (other, drive) in self.drives.iter_mut().enumerate() {
                    drive.has_missed_a_write |= chain.write_path().all(|peer| peer != member(other));
                }
            }
        }
    }

    fn check(&self, at: usize) -> Result<(), String> {
        let Drive { lease, has_missed_a_write, restarted_in, .. } = &self.drives[at];
        if *has_missed_a_write && self.serves(at) {
            Err(format!("drive {at} serves although it has missed a write"))
        } else if lease.chain().version <= *restarted_in && lease.chain().has_member(member(at).target) {
            Err(format!("drive {at} has taken up a membership from before its restart"))
        } else {
            Ok(())
        }
    }

    fn budget(&mut self, choice: Move) -> Option<&mut u8> {
        let left = &mut self.left;
        match choice {
            Move::Step => Some(&mut left.steps),
            Move::Ask(_) => Some(&mut left.asks),
            Move::Grant(_) => Some(&mut left.grants),
            Move::Evict(_) => Some(&mut left.evictions),
            Move::Join(_) => Some(&mut left.joins),
            Move::Restart(_) => Some(&mut left.restarts),
            Move::Deliver(_) | Move::Promote | Move::TakeOver(_) => None,
        }
    }
}

impl Model for State {
    type Move = Move;

    fn moves(&self) -> Vec<Move> {
        let (left, chain) = (self.left, &self.chain);
        let mut moves = Vec::from_iter((0..self.messages.len()).map(Move::Deliver));
        let mut offer = |is_possible: bool, choice| moves.extend(is_possible.then_some(choice));
        let is_steady = chain.write_path().all(|it| !self.drive(it).is_replaced);
        for (at, drive) in self.drives.iter().enumerate() {
            let is_member = chain.members.contains(&member(at));
            let has_intact_peer =
                chain.members.iter().any(|&it| it != member(at) && !self.drive(it).is_replaced);
            let have_leases_ended = chain.members.iter().all(|&it| !self.drive(it).is_covered);
            let is_peer = self.drives[ASKER].lease.chain().write_path().any(|peer| peer == member(at));
            offer(left.asks > 0 && at != ASKER && is_peer, Move::Ask(at));
            offer(left.grants > 0 && !drive.is_replaced, Move::Grant(at));
            offer(left.evictions > 0 && is_member && has_intact_peer && !drive.is_covered, Move::Evict(at));
            offer(left.joins > 0 && !is_member && chain.joiner.is_none() && is_steady, Move::Join(at));
            offer(left.restarts > 0 && is_member, Move::Restart(at));
            offer(drive.is_replaced && have_leases_ended, Move::TakeOver(at));
        }
        let mut ends = chain.tail().into_iter().chain(chain.live_joiner());
        let has_caught_up = ends.all(|it| self.drive(it).lease.chain().version == chain.version);
        offer(chain.joiner.is_some() && is_steady && has_caught_up, Move::Promote);
        offer(left.steps > 0, Move::Step);
        moves
    }

    fn describe(&self, choice: Move) -> String {
        match choice {
            Move::Deliver(index) => format!("Deliver {:?}", self.messages[index]),
            _ => format!("{choice:?}"),
        }
    }

    fn make(&mut self, choice: Move) -> Result<(), String> {
        self.budget(choice).into_iter().for_each(|left| *left -= 1);
        match choice {
            Move::Step => self.step(),
            Move::Ask(to) => {
                let now = self.clock(ASKER);
                let requests = self.drives[ASKER].lease.tick(now).into_iter();
                requests.filter(|(peer, _)| *peer == member(to)).for_each(|(_, it)| self.deliver(&it));
            }
            Move::Deliver(index) => {
                let envelope = self.messages.remove(index);
                self.deliver(&envelope);
            }
            Move::Grant(at) => self.grant(at),
            Move::Evict(at) => self.publish().members.retain(|&other| other != member(at)),
            Move::Join(at) => {
                self.publish().joiner = Some(Joiner { member: member(at), stage: JoinStage::Live })
            }
            Move::Promote => {
                let is_tail_behind =
                    self.chain.tail().is_some_and(|tail| self.drive(tail).has_missed_a_write);
                let joiner = self.publish().joiner.take().expect("there is a joiner").member;
                self.chain.members.push(joiner);
                self.drives[joiner.target.0 as usize].has_missed_a_write = is_tail_behind;
            }
            Move::Restart(at) => {
                let (lease, restarted_in) =
                    (Lease::new(member(at).target, self.clock(at)), self.chain.version);
                self.drives[at] =
                    Drive { lease, restarted_in, is_covered: false, is_replaced: true, ..self.drives[at] };
            }
            Move::TakeOver(at) => {
                let chain = self.publish();
                (chain.members, chain.joiner) = (vec![member(at)], None);
                self.drives[at].is_replaced = false;
            }
        }
        for (at, drive) in self.drives.iter_mut().enumerate() {
            drive.is_replaced &= self.chain.members.contains(&member(at));
        }
        self.messages.sort_by_cached_key(fingerprint);
        self.commit_writes();
        (0..self.drives.len()).try_for_each(|at| self.check(at))
    }
}
