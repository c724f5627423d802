//! The seeds from [`FIRST_OUTAGE_SEED`] on: a storm with one outage in which drives lose data, and an operator who
//! does what the status asks.
//!
//! No chain may stay down in these seeds. A version may be lost only if every holder has lost it, or if it was never
//! acknowledged and the operator has trusted a copy that lacks it. All else must survive, on every member.

use std::time::Duration;

use catena_manager::planner::{ChainRecord, Key, Record};
use catena_types::{Chain, ChainId, TargetId};
use catena_wire::manager::{Admin, Drives, Resolution, Response};

use super::Cluster;
use super::coverage::Path;
use super::faults::{Cure, OPERATOR_DELAY};
use super::rollbacks::OlderCopies;
use super::server::{Bay, name_of};
use super::world::{Happening, MANAGERS, Node};

/// The seeds below this one have no `Outage`.
pub const FIRST_OUTAGE_SEED: u64 = 1_000_000_000;

/// Long enough for the servers that return first to be left alone with their chains.
const LATE: Duration = Duration::from_secs(8);

/// What happens once in the storm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// The power fails, and the drives of so many servers lose their last writes. Those servers return first.
    LostWrites { servers: usize },
    /// The power fails, and one server never returns.
    LostServer,
    /// Two members of a chain go down, and the third is destroyed a few seconds later.
    LastMemberDestroyed,
    /// The power fails, and every drive keeps its writes.
    PowerCut,
    /// Every drive is destroyed at once.
    AllDestroyed,
    /// A block goes bad on one member of a chain, and the others go down (`corruption`).
    CorruptBlock,
    /// One server falls behind, and then all the others are lost (`rollbacks`).
    OlderCopies(OlderCopies),
}

/// The stages of an [`Outage`].
#[derive(Clone, Copy, Debug)]
pub enum OutageStep {
    Begin,
    CutPower,
    RollBack { first: usize, servers: usize },
    Destroy { server: usize, bay: usize },
    LoseNewerCopies { survivor: usize },
}

impl Cluster {
    pub(super) fn advance_outage(&mut self, step: OutageStep) {
        self.world.trace(format_args!("FAULT {step:?}"));
        match step {
            OutageStep::Begin => self.begin_outage(),
            OutageStep::CutPower => self.lose_power(),
            OutageStep::LoseNewerCopies { survivor } => self.lose_newer_copies(survivor),
            OutageStep::RollBack { first, servers } => self.roll_back(first, servers),
            OutageStep::Destroy { server, bay } => {
                self.destroy(self.servers[server].bays[bay].id());
                self.crash(Node::Server(server), Duration::ZERO);
                self.servers[server].bays[bay] = Bay::new(&mut self.world);
                self.world.coverage.hit(Path::LastMemberDestroyed);
            }
        }
    }

    fn begin_outage(&mut self) {
        let chain = self.chain(self.files[0].chain).expect("the file's chain exists");
        let Some(member) = chain.members.get(self.world.dice.below(chain.members.len())) else { return };
        let (server, bay) = self.place_of(member.target);
        self.begin_aftermath(&chain, member.target);
        match self.world.scenario.outage.expect("the scenario has an outage") {
            Outage::PowerCut => self.then(Duration::from_millis(300), OutageStep::CutPower),
            Outage::AllDestroyed => self.destroy_all_drives(),
            Outage::LostWrites { servers } => {
                for Bay { target, backup, .. } in self.servers.iter_mut().flat_map(|it| &mut it.bays) {
                    *backup = Some(target.drive.clone());
                }
                // Too short for the manager to notice, or long enough.
                let span = Duration::from_millis(self.world.dice.pick(&[200, 600, 2500]));
                self.then(span, OutageStep::RollBack { first: server, servers });
            }
            Outage::LostServer => {
                self.lose_power();
                self.servers[server].is_retired = true;
                Vec::from_iter(self.servers[server].bays.iter().map(Bay::id))
                    .into_iter()
                    .for_each(|id| self.destroy(id));
            }
            Outage::LastMemberDestroyed => {
                self.leave_alone(&chain, member.target);
                self.then(LATE, OutageStep::Destroy { server, bay });
            }
            Outage::CorruptBlock if chain.members.len() > 1 => {
                self.corrupt_a_block(chain.id, server, bay);
                self.leave_alone(&chain, member.target);
            }
            Outage::CorruptBlock => {}
            Outage::OlderCopies(copies) => self.leave_behind(server, copies),
        }
    }

    fn leave_alone(&mut self, chain: &Chain, member: TargetId) {
        for other in chain.members.iter().filter(|other| other.target != member) {
            self.crash(Node::Server(self.place_of(other.target).0), LATE);
        }
    }

    fn then(&mut self, within: Duration, step: OutageStep) {
        let after = self.world.dice.up_to(within);
        self.world.schedule(after, Happening::Cure(Cure::Outage(step)));
    }

    pub(super) fn place_of(&self, target: TargetId) -> (usize, usize) {
        let mut servers = self.servers.iter().enumerate();
        let place =
            servers.find_map(|(at, it)| Some((at, it.bays.iter().position(|bay| bay.id() == target)?)));
        place.expect("no drive has been destroyed yet")
    }

    fn roll_back(&mut self, first: usize, count: usize) {
        let losers = Vec::from_iter((first..first + count).map(|server| server % self.servers.len()));
        let bays = losers
            .iter()
            .flat_map(|&server| (0..self.servers[server].bays.len()).map(move |bay| (server, bay)));
        let copies = Vec::from_iter(
            bays.filter_map(|(server, bay)| Some((server, bay, self.recent_copy(server, bay)?))),
        );
        self.lose_power();
        (0..MANAGERS).for_each(|manager| self.crash(Node::Manager(manager), Duration::ZERO));
        let late = self.world.now + self.world.dice.pick(&[Duration::ZERO, LATE, LATE]);
        for other in (0..self.servers.len()).filter(|other| !losers.contains(other)) {
            (0..MANAGERS)
                .for_each(|it| self.world.link(Node::Server(other), Node::Manager(it)).cut_until = late);
        }
        for (server, bay, copy) in copies {
            self.destroy(copy.id);
            self.destruction.rolled_back.insert(copy.id);
            let bay = &mut self.servers[server].bays[bay];
            (bay.target.drive, bay.continuity_token) = (copy, bay.continuity_token + 1);
        }
        for chain in Vec::from_iter(self.chains()) {
            self.write_off_what_every_holder_lost(chain.id);
        }
        self.world.coverage.hit(Path::SeveralRolledBack);
    }

    /// Call it for each version of the chain that was decided before the manager knew of the outage.
    pub(super) fn write_off_what_every_holder_lost(&mut self, chain: ChainId) {
        let Some(Record::Chain(record)) = self.store.records.get(&Key::Chain(chain)) else { return };
        let holders = Vec::from_iter(record.members.iter().chain(&record.heirs).map(|it| it.target));
        if !holders.iter().all(|holder| self.destruction.rolled_back.contains(holder)) {
            return;
        }
        let bays = self.servers.iter().flat_map(|server| &server.bays);
        let drives =
            Vec::from_iter(bays.filter(|bay| holders.contains(&bay.id())).map(|bay| &bay.target.drive));
        let lost = self.world.ledger.write_off(chain, |place, version| {
            drives.iter().all(|drive| drive.committed(place).is_none_or(|copy| copy.state.version < version))
        });
        self.world.coverage.add(Path::LostEverywhere, !lost.is_empty());
        if !lost.is_empty() {
            self.give_up_files(chain);
        }
    }

    /// A copy that was no holder has taken the chain over. It may lack what the last member committed alone.
    pub(super) fn write_off_unacknowledged(&mut self, before: &ChainRecord, successor: TargetId) {
        let (chain, is_trusted) = (before.id, self.destruction.trusted.contains(&before.id));
        if !(is_trusted || before.is_suspect && before.chain().unreconciled.contains(&successor)) {
            return;
        }
        self.destruction.deposed_in.extend(is_trusted.then_some((chain, before.version)));
        let mut bays = self.servers.iter().flat_map(|server| &server.bays);
        let Some(drive) = bays.find(|bay| bay.id() == successor).map(|bay| &bay.target.drive) else { return };
        let seen = &self.world.seen;
        let lost = self.world.ledger.write_off(chain, |place, version| {
            drive.find(place, version).is_none()
                && seen.get(&(chain, version)).is_none_or(|&is_acknowledged| is_trusted && !is_acknowledged)
        });
        if lost.iter().any(|&version| seen.contains_key(&(chain, version))) {
            self.give_up_files(chain);
        }
        self.world.coverage.hit(if is_trusted {
            Path::FormerHolderTrusted
        } else {
            Path::UncomparedTookOver
        });
    }

    /// Their history is checked only up to here.
    pub(super) fn give_up_files(&mut self, chain: ChainId) {
        self.files.iter_mut().filter(|file| file.chain == chain).for_each(|file| file.is_lost = true);
    }

    /// Forgets a server that will not return, or trusts the chains that wait for no other. A chain that waits for a
    /// drive which is back gets no help.
    pub(super) fn follow_the_status(&mut self) {
        let gone = self.servers.iter().position(|server| server.is_retired).map(name_of);
        let leader = self.managers.iter_mut().find_map(|manager| manager.leading(&self.world));
        let Some((planner, now)) = leader.filter(|_| self.world.now > self.storm_end + OPERATOR_DELAY) else {
            return;
        };
        let status = planner.status(now);
        if let Some(server) = gone.clone().filter(|_| self.world.scenario.forgets)
            && planner.admin(&Admin::Forget(Drives { server, drive_number: None }), now) == Response::NotYet
        {
            return self.world.coverage.hit(Path::ServerForgotten);
        }
        let stuck = status.unproven.iter().filter(|chain| {
            status.faulty_parts.iter().all(|part| gone.as_ref().is_some_and(|it| part.name.contains(it)))
                && chain.waiting_for.iter().all(|drive| Some(&drive.server) == gone.as_ref())
        });
        let stuck = Vec::from_iter(stuck.map(|chain| chain.chain));
        self.world.coverage.add(Path::Trusted, !stuck.is_empty());
        self.destruction.trusted.extend(&stuck);
        planner.admin(&Admin::Trust(stuck), now);
        let diverged = status.diverged();
        planner.admin(&Admin::Resolve(diverged.map(|chain| chain.chain).collect(), Resolution::Discard), now);
    }
}
