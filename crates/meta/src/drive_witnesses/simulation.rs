//! Runs the rules for witnesses against dying servers, emptied drives, failovers, and a store that goes back in time.
//!
//! The checks:
//! - No leader answers from a log that lacks a change that any leader has answered from.
//! - A store that has lost nothing is never refused.
//! - While servers or racks fail one at a time, no commit waits for more than 3 s.
//! - After any faults, commits resume if two servers are up and the operator dismisses the witnesses that the leader awaits.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::heartbeat::Lineage;
use catena_types::{Moment, TargetId};
use catena_wire::manager::TargetState;
use catena_wire::meta::{LogPosition, VolumeId};
use catena_wire::storage::{ABSENCE_HOLDS_FOR, ABSENT_AFTER};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::fleet::{Candidate, Fleet};
use super::roster::{Roster, Witness, excuses_absences, unheard_quorum};
use super::tracker::{Action, Need, Tracker};
use crate::witnesses::{History, Witnesses};

const STEP: Duration = Duration::from_millis(50);
const STEPS_PER_SECOND: u32 = 20;
const MAX_STALL: Duration = Duration::from_secs(3);

/// Ends a run.
#[derive(Debug, PartialEq)]
enum End {
    RightlyRefused,
    /// The store has lost a change that one witness of three may have had alone, and that drive has been emptied.
    Unknowable,
    Violation(&'static str),
}

#[derive(Clone, Default)]
struct Store {
    revision: u64,
    /// Differs after each election.
    term: u64,
    history: History,
    roster: Roster,
}

/// A server with one drive.
struct Server {
    target: TargetId,
    rack: usize,
    is_up: bool,
    was_up_at: Moment,
    /// After an absence: from when the latest position makes up for it.
    catches_up_from: Option<Moment>,
    positions: BTreeMap<u64, LogPosition>,
}

struct Leader {
    term: u64,
    revision: u64,
    witnesses: Witnesses,
    tracker: Tracker,
    /// Each request's drive and revision, and whether that was known to be the latest.
    asked: Vec<(TargetId, u64, bool)>,
    is_witnessed: bool,
}

struct World {
    random: StdRng,
    now: Moment,
    servers: Vec<Server>,
    store: Store,
    /// Each state of the store since it first named witnesses.
    copies: Vec<Store>,
    has_lost_writes: bool,
    /// The roster of the copy that the store has gone back to.
    restored_roster: Roster,
    may_have_restarted: bool,
    leader: Option<Leader>,
    frozen: Option<Leader>,
    /// The latest revision that a leader has answered from, and when one last answered.
    answered: (u64, Moment),
    /// The chance that a request is served in each step.
    promptness: f64,
}

impl World {
    fn new(seed: u64, servers: usize, racks: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let server = |index| Server {
            target: TargetId(random.random()),
            rack: index % racks,
            is_up: true,
            was_up_at: Moment::ZERO,
            catches_up_from: None,
            positions: BTreeMap::new(),
        };
        Self {
            servers: (0..servers).map(server).collect(),
            random,
            now: Moment::ZERO,
            store: Store::default(),
            copies: Vec::new(),
            has_lost_writes: false,
            restored_roster: Roster::default(),
            may_have_restarted: false,
            leader: None,
            frozen: None,
            answered: (0, Moment::ZERO),
            promptness: 1.0,
        }
    }

    fn step(&mut self) -> Result<(), End> {
        self.now = self.now + STEP;
        for server in self.servers.iter_mut().filter(|it| it.is_up) {
            if self.now - std::mem::replace(&mut server.was_up_at, self.now) >= ABSENT_AFTER {
                server.catches_up_from = Some(self.now + 2 * ABSENCE_HOLDS_FOR);
            }
        }
        let Some(mut leader) = self.leader.take() else { return self.campaign() };
        if self.random.random_ratio(1, 4) {
            leader.tracker.set_fleet(self.fleet());
        }
        self.serve_requests(&mut leader)?;
        for action in leader.tracker.step(self.now, false) {
            match action {
                Action::Ask { target, revision, .. } => {
                    leader.asked.push((target, revision, leader.is_witnessed))
                }
                Action::Save => self.write(|store| store.roster = leader.tracker.roster().clone()),
            }
        }
        if leader.tracker.is_done() {
            self.answer(leader.revision)?;
            leader.is_witnessed = true;
            if leader.tracker.wants_commit() || self.random.random_ratio(1, 5) {
                leader.revision += 1;
                self.write(|store| store.revision += 1);
                leader.tracker.begin(leader.revision, Need::Record, self.now);
            }
        }
        self.leader = Some(leader);
        Ok(())
    }

    fn campaign(&mut self) -> Result<(), End> {
        let Store { revision, history, roster, .. } = self.store.clone();
        let witnesses = history.begin_term(Lineage { lineage_id: 1, revision });
        if self.may_have_restarted {
            let named = roster.current.iter().filter_map(|it| self.reach(it.target));
            if named
                .flat_map(|index| self.servers[index].positions.values())
                .any(|&it| witnesses.is_lacking(it))
            {
                return Err(self.refusal());
            }
            if !unheard_quorum(&roster.current, |it| self.testimony(it.target), |it| self.is_gone(it))
                .is_empty()
            {
                return Ok(());
            }
        }
        self.may_have_restarted = false;
        let term = self.random.random();
        self.write(|store| (store.term, store.history) = (term, witnesses.history.clone()));
        let mut tracker = Tracker::new(roster, revision);
        tracker.begin(revision, Need::before_answering(false), self.now);
        self.leader =
            Some(Leader { term, revision, witnesses, tracker, asked: Vec::new(), is_witnessed: false });
        Ok(())
    }

    fn serve_requests(&mut self, leader: &mut Leader) -> Result<(), End> {
        let due = Vec::from_iter(leader.asked.extract_if(.., |_| self.random.random_bool(self.promptness)));
        for (target, revision, is_latest) in due {
            if let Some(index) = self.reach(target) {
                self.servers[index].catches_up_from.take_if(|from| is_latest && self.now >= *from);
                let (positions, position) =
                    (&mut self.servers[index].positions, leader.witnesses.position(revision));
                positions.insert(position.term_id, position);
                if positions.values().any(|&it| leader.witnesses.is_lacking(it)) {
                    return Err(self.refusal());
                }
            }
            leader.tracker.answered(target, self.testimony(target));
        }
        Ok(())
    }

    fn answer(&mut self, revision: u64) -> Result<(), End> {
        let (latest, _) = std::mem::replace(&mut self.answered, (revision, self.now));
        let Roster { current, .. } = &self.restored_roster;
        match revision < latest {
            true if excuses_absences(current) && current.iter().any(|it| self.is_gone(it)) => {
                Err(End::Unknowable)
            }
            true => Err(End::Violation("an old copy is served")),
            false => Ok(()),
        }
    }

    fn refusal(&self) -> End {
        if self.has_lost_writes { End::RightlyRefused } else { End::Violation("a sound store is refused") }
    }

    fn write(&mut self, change: impl FnOnce(&mut Store)) {
        change(&mut self.store);
        self.copies.extend((!self.store.roster.current.is_empty()).then(|| self.store.clone()));
    }

    fn reach(&self, target: TargetId) -> Option<usize> {
        self.servers.iter().position(|it| it.is_up && it.target == target)
    }

    fn is_gone(&self, witness: &Witness) -> bool {
        self.servers.iter().all(|it| it.target != witness.target)
    }

    fn testimony(&self, target: TargetId) -> Option<bool> {
        self.reach(target).map(|index| self.servers[index].catches_up_from.is_none())
    }

    fn fleet(&self) -> Fleet {
        let candidates = self.servers.iter().zip(1..).map(|(server, port)| Candidate {
            witness: Witness {
                target: server.target,
                address: SocketAddr::from(([127, 0, 0, 1], port)),
                name: String::new(),
            },
            domain: server.rack.to_string(),
            state: if server.is_up { TargetState::Up } else { TargetState::Down },
            absent_until: if self.now - server.was_up_at >= ABSENT_AFTER {
                self.now + ABSENCE_HOLDS_FOR
            } else {
                Moment::ZERO
            },
        });
        Fleet::new(candidates.collect(), VolumeId(0))
    }

    fn inject_fault(&mut self) {
        let index = self.random.random_range(..self.servers.len());
        match self.random.random_range(0..12) {
            0..3 => self.servers[index].is_up ^= true,
            3..6 => self.reboot_servers(),
            6 => self.empty_drive(index),
            7 => self.leader = None,
            8 => (self.leader, self.may_have_restarted) = (None, true),
            9 => self.frozen = self.leader.take(),
            10 => self.thaw(),
            _ => self.promptness = self.random.random_range(0.05..1.0),
        }
    }

    fn empty_drive(&mut self, index: usize) {
        (self.servers[index].target, self.servers[index].positions) =
            (TargetId(self.random.random()), BTreeMap::new())
    }

    fn reboot_servers(&mut self) {
        self.servers.iter_mut().for_each(|server| server.is_up = self.random.random_ratio(2, 3));
    }

    /// A frozen leader goes on if the store is as it left it.
    fn thaw(&mut self) {
        let Store { term, revision, roster, .. } = &self.store;
        let is_current =
            |it: &Leader| (it.term, it.revision, it.tracker.roster()) == (*term, *revision, roster);
        if let Some(mut leader) = self.frozen.take().filter(is_current) {
            leader.tracker.begin(leader.revision, Need::before_answering(true), self.now);
            leader.is_witnessed = false;
            self.leader = Some(leader);
        }
    }

    fn roll_back(&mut self) {
        let max_lost = 1 << self.random.random_range(0..6);
        let lost = self.random.random_range(1..=max_lost);
        if let Some(copy) = self.copies.iter().nth_back(lost) {
            (self.store, self.has_lost_writes) = (copy.clone(), true);
            self.restored_roster = copy.roster.clone();
        }
        (self.leader, self.may_have_restarted) = (None, true);
        // The worst case is that exactly those servers stay away which could show the loss.
        let Store { revision, history, .. } = self.store.clone();
        let (next, is_worst) =
            (history.begin_term(Lineage { lineage_id: 1, revision }), self.random.random_ratio(3, 4));
        for server in &mut self.servers {
            server.is_up = !is_worst || !server.positions.values().any(|&it| next.is_lacking(it));
        }
        self.thaw();
    }

    fn run_with_faults(&mut self, steps: u32) -> Result<(), End> {
        (0..steps).try_for_each(|_| {
            if self.random.random_ratio(1, STEPS_PER_SECOND) {
                self.inject_fault();
            }
            self.step()
        })
    }

    /// Aims at the moment after a change of witnesses.
    fn run_until_witnesses_change(&mut self) -> Result<(), End> {
        let before = self.store.roster.current.clone();
        (0..10 * STEPS_PER_SECOND)
            .try_for_each(|_| self.run_with_faults((self.store.roster.current == before).into()))
    }

    fn run_with_an_operator(&mut self, seconds: u32) -> Result<(), End> {
        let mut dismissed = BTreeSet::new();
        (0..seconds * STEPS_PER_SECOND).try_for_each(|_| {
            if let Some(Leader { tracker, .. }) = &mut self.leader {
                dismissed.extend(tracker.awaited().iter().map(|it| it.target));
                tracker.set_dismissed(dismissed.clone());
            }
            self.step()
        })
    }

    fn run_without_stalls(&mut self, seconds: u32) -> Result<(), End> {
        (0..seconds * STEPS_PER_SECOND).try_for_each(|_| {
            self.step()?;
            if self.now - self.answered.1 > MAX_STALL { Err(End::Violation("calls stall")) } else { Ok(()) }
        })
    }
}

/// Any faults, then a power cut in which the store loses writes, then more faults.
fn lose_writes(seed: u64) -> Result<(), End> {
    let mut world = World::new(seed, 1 + seed as usize % 11, 1 + seed as usize % 7);
    let steps = world.random.random_range(0..20 * STEPS_PER_SECOND);
    world.run_with_faults(steps)?;
    if seed.is_multiple_of(3) {
        // Long enough for the servers that are down to count as absent.
        (0..6 * STEPS_PER_SECOND).try_for_each(|_| world.step())?;
    }
    if seed.is_multiple_of(2) {
        world.run_until_witnesses_change()?;
        world.run_with_faults(steps % 8)?;
    }
    world.roll_back();
    world.run_with_faults(5 * STEPS_PER_SECOND)
}

/// Each rack fails and returns. Then servers die for good until two are left. etcd's leader and meta's fail with each.
fn fail_one_at_a_time(seed: u64) -> Result<(), End> {
    let racks = 3 + seed as usize % 4;
    let mut world = World::new(seed, racks + seed as usize % 7, racks);
    world.run_without_stalls(2)?;
    for rack in 0..racks {
        for is_up in [false, true] {
            world.servers.iter_mut().filter(|it| it.rack == rack).for_each(|it| it.is_up = is_up);
            (world.leader, world.may_have_restarted) = (None, true);
            world.run_without_stalls(4)?;
        }
    }
    (2..world.servers.len()).rev().try_for_each(|index| {
        (world.servers[index].is_up, world.leader, world.may_have_restarted) = (false, None, true);
        world.run_without_stalls(4)
    })
}

/// Any faults, then most servers die for good or have their drives emptied, and the operator does as the status says.
fn lose_servers(seed: u64) -> Result<(), End> {
    let mut world = World::new(seed, 3 + seed as usize % 9, 1 + seed as usize % 7);
    let steps = world.random.random_range(0..20 * STEPS_PER_SECOND);
    world.run_with_faults(steps)?;
    world.run_until_witnesses_change()?;
    world.run_with_faults(steps % 4)?;
    for index in 0..world.servers.len() {
        world.servers[index].is_up = index < 2 || world.random.random();
        if world.random.random_ratio(2, 3) {
            world.empty_drive(index);
        }
    }
    (world.may_have_restarted, world.promptness) = (false, 1.0);
    world.run_with_an_operator(15)?;
    world.run_without_stalls(1)
}

fn first_violation(seeds: u64) -> Option<(u64, End)> {
    let run = |seed: u64| match seed {
        _ if seed.is_multiple_of(101) => fail_one_at_a_time(seed),
        _ if seed.is_multiple_of(5) => lose_servers(seed).and_then(|()| lose_writes(seed)),
        _ => lose_writes(seed),
    };
    (0..seeds).find_map(|seed| Some((seed, run(seed).err().filter(|end| matches!(end, End::Violation(_)))?)))
}

#[test]
fn no_old_copy_is_served_and_no_single_failure_stalls_calls() {
    let seeds = std::env::var("SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    assert_eq!(first_violation(seeds), None);
    assert!((0..100).filter(|&seed| lose_writes(seed) == Err(End::RightlyRefused)).count() > 50);
}

/// A release build has no way to plant a bug.
#[cfg(debug_assertions)]
#[test]
fn some_seed_catches_each_planted_bug() {
    for &bug in catena_types::sabotage::Bug::FOR_WITNESS_SIMULATION {
        let search = move || {
            bug.plant();
            first_violation(10_000)
        };
        let (seed, violation) =
            std::thread::spawn(search).join().unwrap().unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
        println!("{bug:?}: seed {seed}: {violation:?}");
    }
}
