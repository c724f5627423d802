//! The seeds from [`FIRST_ROLLBACK_SEED`] on: every copy that has a chain's last writes is lost, at least for a time, and
//! the operator runs `catena trust --accept-data-loss`.
//!
//! Acknowledged writes may be lost in these seeds, but never silently. If a member serves without one, the chain's version
//! must announce a rollback that reaches back to before that write. Until the operator acts, the chain must not count as settled
//! beyond it.
//!
//! The volume is a model: its revision is the time in microseconds, and each write is a write epoch of its own. What meta
//! makes of a rollback has a simulation of its own.

use std::time::Duration;

use catena_types::heartbeat::Lineage;
use catena_types::{Chain, Version};
use catena_wire::manager::{Admin, Resolution};

use super::Cluster;
use super::coverage::Path;
use super::faults::{Cure, OPERATOR_DELAY};
use super::outages::{Outage, OutageStep};
use super::server::Bay;
use super::world::{Happening, Node};

/// The seeds below this one lose no acknowledged write that some holder has kept.
pub const FIRST_ROLLBACK_SEED: u64 = 4_000_000_000;
/// From here on the same seeds have settled files, and some drives reorder their writes.
pub const FIRST_SETTLING_SEED: u64 = 8_000_000_000;

/// Much shorter than a real drive's, as the runs are.
pub const SETTLING_TIME: Duration = Duration::from_millis(700);

/// Why one server's copies are behind, and what becomes of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OlderCopies {
    /// The server's drives go back in time. Otherwise it is down while the others go on.
    pub is_snapshot: bool,
    /// The other servers return after the operator's command. Otherwise their drives are destroyed.
    pub do_others_return: bool,
    /// Drives that go back in time do so for less than the settling time, and keep their records of their age. They can then
    /// mislead an operator who trusts them, but not the planner.
    pub reorders_writes: bool,
}

pub fn revision_at(time: Duration) -> u64 {
    time.as_micros() as u64
}

impl Cluster {
    fn older_copies(&self) -> Option<OlderCopies> {
        if let Some(Outage::OlderCopies(copies)) = self.world.scenario.outage { Some(copies) } else { None }
    }

    pub(super) fn leave_behind(&mut self, survivor: usize, copies: OlderCopies) {
        if copies.is_snapshot {
            self.servers[survivor]
                .bays
                .iter_mut()
                .for_each(|bay| bay.backup = Some(bay.target.drive.clone()));
        } else {
            self.keep_down(survivor);
        }
        let after = Duration::from_millis(self.world.dice.pick(&[300, 2500, 6000]));
        let after = if copies.is_snapshot && copies.reorders_writes {
            after.min(SETTLING_TIME * 9 / 10)
        } else {
            after
        };
        self.world.schedule(after, Happening::Cure(Cure::Outage(OutageStep::LoseNewerCopies { survivor })));
    }

    pub(super) fn lose_newer_copies(&mut self, survivor: usize) {
        let copies = self.older_copies().expect("the scenario has older copies");
        for server in 0..self.servers.len() {
            self.keep_down(server);
            for bay in 0..self.servers[server].bays.len() {
                if server == survivor || !copies.do_others_return {
                    self.destroy(self.servers[server].bays[bay].id());
                }
                let bay = &mut self.servers[server].bays[bay];
                if server != survivor && !copies.do_others_return {
                    *bay = Bay::new(&mut self.world);
                } else if let Some(mut copy) =
                    bay.backup.take().filter(|_| server == survivor && copies.is_snapshot)
                {
                    copy.crash(|| false);
                    if copies.reorders_writes {
                        copy.commit_sequence = bay.target.drive.commit_sequence;
                        (copy.age, copy.settled_age) =
                            (bay.target.drive.age.clone(), bay.target.drive.settled_age.clone());
                    }
                    (bay.target.drive, bay.continuity_token) = (copy, bay.continuity_token + 1);
                } else {
                    bay.continuity_token += u64::from(self.world.dice.percent(30));
                }
            }
            if server == survivor || !copies.do_others_return {
                self.bring_back(server);
            }
        }
        for chain in Vec::from_iter(self.chains()) {
            self.destruction.endangered.insert(chain.id);
            // `check_rollbacks` takes the place of the ledger's check of durability.
            self.world.ledger.write_off_for_good(chain.id);
            self.give_up_files(chain.id);
        }
    }

    fn keep_down(&mut self, server: usize) {
        self.servers[server].is_retired = true;
        self.crash(Node::Server(server), Duration::ZERO);
    }

    fn bring_back(&mut self, server: usize) {
        self.servers[server].is_retired = false;
        self.cure(Cure::Start(Node::Server(server)));
    }

    /// Brings every chain back from whatever is up, and abandons those of which nothing is left.
    pub(super) fn accept_data_loss(&mut self, copies: OlderCopies) {
        let is_late = self.world.now > self.storm_end + 2 * OPERATOR_DELAY;
        if copies.do_others_return && is_late {
            (0..self.servers.len()).for_each(|server| self.bring_back(server));
        }
        let leader = self.managers.iter_mut().find_map(|manager| manager.leading(&self.world));
        let Some((planner, now)) = leader.filter(|_| self.world.now > self.storm_end + OPERATOR_DELAY) else {
            return;
        };
        let status = planner.status(now);
        let unproven = Vec::from_iter(status.unproven.iter().map(|it| it.chain));
        for chain in status.unavailable.iter().filter(|it| !unproven.contains(&it.chain)) {
            let has_hope = copies.do_others_return || !chain.older_copies.is_empty();
            let order = if has_hope { Admin::TrustOlderCopies } else { Admin::Abandon };
            planner.admin(&order(vec![chain.chain]), now);
        }
        planner.admin(&Admin::TrustOlderCopies(unproven), now);
        let diverged = status.diverged();
        let resolution = self.world.dice.pick(&[Resolution::Merge, Resolution::Discard]);
        planner.admin(&Admin::Resolve(diverged.map(|chain| chain.chain).collect(), resolution), now);
    }

    /// Reports the volume's revision, and checks that no chain has lost a write silently.
    pub(super) fn check_rollbacks(&mut self) -> Result<(), String> {
        let Some(copies) = self.older_copies() else { return Ok(()) };
        let losses = Vec::from_iter(self.chains().map(|chain| (self.first_lost_write(&chain), chain)));
        let Some((planner, _)) = self.managers.iter_mut().find_map(|it| it.leading(&self.world)) else {
            return Ok(());
        };
        planner.record_volume(0, Lineage { lineage_id: 1, revision: revision_at(self.world.now) });
        for (loss, chain) in losses {
            if chain.withholds_reads {
                let settled = planner.settled(0, &[chain.id]).pop().filter(|it| it.1 == chain.version);
                let until = settled.map_or(0, |(.., until)| until);
                if let Some((at, version)) = loss.filter(|&(at, _)| until > at) {
                    return Err(format!("{chain:?} is settled until {until} without {version:?} of {at}"));
                }
                self.world.coverage.add(Path::ServedUnproven, loss.is_some() && until > 0);
                continue;
            } else if copies.is_snapshot && copies.reorders_writes {
                continue;
            }
            let known = planner.rollbacks(0, &[chain.id]).pop();
            let Some(known) = known.filter(|known| known.version == chain.version) else { continue };
            let announced = known.rollbacks.iter().filter(|it| Some(it.at) <= chain.version.last_rollback());
            let current_until = announced.clone().filter(|it| !it.is_undone).map(|it| it.current_until).min();
            if let Some((at, version)) = loss.filter(|&(at, _)| current_until.is_none_or(|until| until > at))
            {
                return Err(format!("{chain:?} lacks {version:?}, acknowledged at {at}, under {known:?}"));
            }
            self.world.coverage.add(Path::LossInDoubt, loss.is_some() && current_until > Some(0));
            self.world.coverage.add(Path::RollbackUndone, announced.clone().any(|it| it.is_undone));
        }
        Ok(())
    }

    /// The first acknowledged write that a member would now serve without, and the revision of its acknowledgement.
    fn first_lost_write(&self, chain: &Chain) -> Option<(u64, Version)> {
        let serving = chain.members.iter().filter_map(|member| {
            let (target, now) =
                (self.target(member.target)?, self.world.clock(Node::server_at(member.address)));
            target
                .replicas
                .get(&chain.id)?
                .may_serve_settled(now, chain.version)
                .is_ok()
                .then_some(&target.drive)
        });
        let lacking = serving.flat_map(|drive| self.world.ledger.newer_than(chain.id, drive));
        lacking
            .filter_map(|version| Some((*self.world.acknowledged_at.get(&(chain.id, version))?, version)))
            .min()
    }
}
