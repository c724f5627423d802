//! The seeds from [`FIRST_AFTERMATH_SEED`] on: an outage, and a fault or a mistake that outlasts the storm.
//!
//! Drives that are full or hung stay so until every chain serves reads. The operator helps only where the documents
//! say that a chain needs it. In other seeds the operator tries to abandon every chain, which must succeed for exactly
//! those that have no copy left.

use std::time::Duration;

use catena_types::{Chain, ChainId, TargetId};
use catena_wire::manager::{Admin, Drives};

use super::Cluster;
use super::coverage::Path;
use super::server::{Bay, name_of};
use super::world::Node;

/// The seeds below this one have no `Aftermath`.
pub const FIRST_AFTERMATH_SEED: u64 = 2_000_000_000;

/// By this long after the storm every server has returned, and the manager knows which drives hang.
const SETTLED_AFTER: Duration = Duration::from_secs(8);

/// What outlasts the outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aftermath {
    /// All members of a chain but one are full.
    FullDrives,
    /// One member's drive hangs.
    HungDrive,
    /// The operator runs `catena abandon`, before `catena trust` and on every chain.
    Abandon,
}

impl Cluster {
    pub(super) fn begin_aftermath(&mut self, chain: &Chain, chosen: TargetId) {
        let members = chain.members.iter().map(|member| member.target);
        self.afflicted = match self.world.scenario.aftermath {
            Some(Aftermath::FullDrives) => {
                members.filter(|&it| it != chosen).map(|it| self.place_of(it)).collect()
            }
            Some(Aftermath::HungDrive) => vec![self.place_of(chosen)],
            Some(Aftermath::Abandon) | None => Vec::new(),
        };
    }

    /// Undoes whatever has cured the afflicted drives.
    pub(super) fn afflict(&mut self) {
        for &(server, bay) in &self.afflicted {
            let bay = &mut self.servers[server].bays[bay];
            match self.world.scenario.aftermath {
                Some(Aftermath::FullDrives) => bay.target.drive.is_full = true,
                _ => bay.is_hung = true,
            }
        }
    }

    pub(super) fn destroy_all_drives(&mut self) {
        for server in 0..self.servers.len() {
            self.crash(Node::Server(server), Duration::ZERO);
            for bay in 0..self.servers[server].bays.len() {
                self.destroy(self.servers[server].bays[bay].id());
                self.servers[server].bays[bay] = Bay::new(&mut self.world);
            }
        }
        for chain in Vec::from_iter(self.chains()) {
            self.destruction.endangered.insert(chain.id);
            self.give_up_files(chain.id);
        }
    }

    /// Returns what the aftermath still waits for, if anything.
    pub(super) fn follow_aftermath(&mut self) -> Option<String> {
        let aftermath = self.world.scenario.aftermath?;
        if self.world.now < self.storm_end + SETTLED_AFTER {
            return Some("the servers to return".to_owned());
        }
        if aftermath == Aftermath::Abandon {
            let orders = Vec::from_iter(self.chains().map(|chain| Admin::Abandon(vec![chain.id])));
            orders.iter().for_each(|order| self.order(order));
            return None;
        }
        let stuck = Vec::from_iter(self.chains().filter(|chain| {
            !self.afflicted.is_empty() && (chain.withholds_reads || chain.members.is_empty())
        }));
        let Some(first) = stuck.first() else {
            let path = if aftermath == Aftermath::FullDrives {
                Path::ServedBesideFull
            } else {
                Path::ServedBesideHung
            };
            self.world.coverage.add(path, !self.afflicted.is_empty());
            self.cure_afflicted();
            return None;
        };
        if aftermath == Aftermath::HungDrive {
            self.trust_without_hung_drive();
        } else if stuck.iter().any(|chain| self.has_full_replica_ahead(chain)) {
            self.cure_afflicted();
        }
        Some(format!("{first:?} to serve reads"))
    }

    /// A hung member may finish a write after `catena trust` has replaced it. It has no lease, so no client hears of that.
    pub(super) fn write_off_late_commits(&mut self, chain: ChainId) {
        let is_hung = self.world.scenario.aftermath == Some(Aftermath::HungDrive);
        if let Some(&last) = self.destruction.deposed_in.get(&chain).filter(|_| is_hung) {
            let seen = &self.world.seen;
            self.world.ledger.write_off(chain, |_, version| {
                version.chain <= last && !seen.contains_key(&(chain, version))
            });
        }
    }

    fn cure_afflicted(&mut self) {
        for (server, bay) in std::mem::take(&mut self.afflicted) {
            let bay = &mut self.servers[server].bays[bay];
            (bay.target.drive.is_full, bay.is_hung) = (false, false);
        }
    }

    fn order(&mut self, order: &Admin) {
        if let Some((planner, now)) = self.managers.iter_mut().find_map(|it| it.leading(&self.world)) {
            planner.admin(order, now);
        }
    }

    /// Such a chain waits for room.
    fn has_full_replica_ahead(&self, chain: &Chain) -> bool {
        let Some(member) = chain.tail().and_then(|tail| self.target(tail.target)) else { return false };
        let full = self.afflicted.iter().map(|&(server, bay)| &self.servers[server].bays[bay].target.drive);
        full.filter(|drive| chain.unreconciled.contains(&drive.id)).any(|drive| {
            drive.all_committed(chain.id).chain(drive.all_staged(chain.id)).any(|(chunk, copy)| {
                member
                    .drive
                    .committed((chain.id, chunk))
                    .is_none_or(|it| it.state.version < copy.state.version)
            })
        })
    }

    fn trust_without_hung_drive(&mut self) {
        let (server, bay) = self.afflicted[0];
        let hung = Drives { server: name_of(server), drive_number: Some(bay as u16) };
        let Some((planner, now)) = self.managers.iter_mut().find_map(|it| it.leading(&self.world)) else {
            return;
        };
        let unproven = planner.status(now).unproven.into_iter().filter(|it| it.waiting_for == [hung.clone()]);
        let chains = Vec::from_iter(unproven.map(|it| it.chain));
        self.destruction.trusted.extend(&chains);
        planner.admin(&Admin::Trust(chains), now);
    }
}
