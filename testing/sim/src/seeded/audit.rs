//! The checks that need to see the whole cluster: durability throughout, and recovery at the end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_manager::planner::{Key, Record};
use catena_types::heartbeat::Note;
use catena_types::{Chain, ChainId, ChainVersion, JoinStage, TargetId};

use super::Cluster;
use super::coverage::{Coverage, Path};
use super::scenario::Scenario;
use super::world::Node;
use crate::model::Target;

const MAX_STALL: Duration = Duration::from_secs(3);
const MAX_PARTIAL_STALL: Duration = Duration::from_secs(6);

/// What the faults have destroyed, and so what the protocol cannot be blamed for.
#[derive(Default)]
pub struct Destruction {
    targets: BTreeMap<TargetId, Destroyed>,
    /// Chains that may have no copy left.
    pub endangered: BTreeSet<ChainId>,
    /// Copies that the manager may not recognise. They may lack writes for as long as their chain has unreconciled
    /// replicas, unless they serve.
    pub rolled_back: BTreeSet<TargetId>,
    /// The chains that the operator has trusted after an outage.
    pub trusted: BTreeSet<ChainId>,
    /// For each of those that a copy took over from a member, the member's last chain version.
    pub deposed_in: BTreeMap<ChainId, ChainVersion>,
}

#[derive(Clone, Copy)]
enum Destroyed {
    /// The manager has admitted no process since this boot.
    After { boot: u64 },
    /// The manager has admitted a process. Memberships from before this drive incarnation have no data.
    Before { drive_incarnation: u32 },
}

impl Destruction {
    fn has_emptied(&self, target: TargetId, membership_incarnation: u32) -> bool {
        self.targets.get(&target).is_some_and(|destroyed| match *destroyed {
            Destroyed::After { .. } => true,
            Destroyed::Before { drive_incarnation } => membership_incarnation < drive_incarnation,
        })
    }
}

impl Cluster {
    pub(super) fn chain(&self, id: ChainId) -> Option<Chain> {
        let Some(Record::Chain(record)) = self.store.records.get(&Key::Chain(id)) else { return None };
        Some(record.chain())
    }

    pub(super) fn chains(&self) -> impl Iterator<Item = Chain> {
        (0..).map_while(|id| self.chain(ChainId(id)))
    }

    /// Zero while an earlier old copy is yet to be admitted, which will lower the commit sequence.
    pub(super) fn recorded_sequence(&self, target: TargetId) -> u64 {
        let is_pending = matches!(self.destruction.targets.get(&target), Some(Destroyed::After { .. }));
        match self.store.records.get(&Key::Target(target)) {
            Some(Record::Target(record)) if !is_pending => record.commit_sequence,
            _ => 0,
        }
    }

    pub(super) fn target(&self, id: TargetId) -> Option<&Target> {
        self.servers.iter().flat_map(|server| &server.bays).find(|bay| bay.id() == id).map(|bay| &bay.target)
    }

    /// The members and heirs that have not been destroyed.
    fn holders(&self, id: ChainId) -> impl Iterator<Item = TargetId> {
        let record = match self.store.records.get(&Key::Chain(id)) {
            Some(Record::Chain(record)) => Some(record),
            _ => None,
        };
        record.into_iter().flat_map(|record| {
            let intact = record.members.iter().chain(&record.heirs).filter(|membership| {
                let serves = record.members.contains(membership) && !record.withholds_reads;
                let is_exempt = self.destruction.rolled_back.contains(&membership.target)
                    && !record.unreconciled.is_empty()
                    && !serves;
                !is_exempt && !self.destruction.has_emptied(membership.target, membership.drive_incarnation)
            });
            intact.map(|membership| membership.target)
        })
    }

    pub(super) fn is_lost(&self, chain: &Chain) -> bool {
        let has_hope = !self.destruction.rolled_back.is_empty() && !chain.unreconciled.is_empty()
            || self.world.scenario.outage.is_some();
        self.holders(chain.id).next().is_none() && !has_hope || chain.abandoned
    }

    pub(super) fn may_roll_back(&mut self, target: TargetId) -> bool {
        let is_allowed = self.destruction.rolled_back.is_empty() && self.may_destroy(&[target]);
        self.destruction.rolled_back.extend(is_allowed.then_some(target));
        is_allowed
    }

    /// Notes that `target` is destroyed, whatever that costs.
    pub(super) fn destroy(&mut self, target: TargetId) {
        let boot = self.world.next_number();
        self.destruction.targets.insert(target, Destroyed::After { boot });
    }

    /// Notes that `targets` are destroyed, unless that could cost a chain its last copy in a run that is not
    /// reckless. The manager may yet rely on one destroyed copy, not knowing better, so it takes one only.
    pub(super) fn may_destroy(&mut self, targets: &[TargetId]) -> bool {
        let is_endangered = |chain: &Chain| {
            let intact: Vec<_> = self.holders(chain.id).filter(|holder| !targets.contains(holder)).collect();
            let is_gone = |id| targets.contains(&id) || self.destruction.targets.contains_key(&id);
            let gone_joiners = usize::from(chain.live_joiner().is_some_and(|joiner| is_gone(joiner.target)));
            let gone = chain.members.len() + chain.heirs.len() - intact.len() + gone_joiners;
            let has_intact_member = intact.iter().any(|&holder| chain.has_member(holder));
            gone >= usize::from(chain.min_copies) || !has_intact_member
        };
        let endangered: Vec<_> = self.chains().filter(is_endangered).map(|chain| chain.id).collect();
        let is_allowed = endangered.is_empty() || self.world.scenario.is_reckless;
        if is_allowed {
            let boot = self.world.next_number();
            self.destruction.endangered.extend(endangered);
            self.destruction
                .targets
                .extend(targets.iter().map(|&target| (target, Destroyed::After { boot })));
        }
        is_allowed
    }

    pub(super) fn check_durability(&self, chain: ChainId) -> Result<(), String> {
        self.holders(chain).try_for_each(|holder| {
            let target = self.target(holder).expect("a target that is not destroyed is in some server");
            self.world.ledger.check_holder(chain, &target.drive)
        })
    }

    /// Nobody outside the chain would still answer a client as stale as itself, on the manager's lease.
    fn check_leases(&self, chain: &Chain) -> Result<(), String> {
        for (index, server) in self.servers.iter().enumerate() {
            let now = self.world.clock(Node::Server(index));
            for bay in server.bays.iter().filter(|bay| !chain.has_member(bay.id())) {
                if bay.serves(chain.id, now) && !bay.is_on_promises(chain.id, now) {
                    return Err(format!("{} still serves, and the chain has gone on as {chain:?}", bay.id()));
                }
            }
        }
        Ok(())
    }

    /// Returns the longest stall, if the run was one that promises a limit.
    pub(super) fn check_stalls(&self) -> Result<Duration, String> {
        let handovers = self.world.coverage.count(Path::Handover);
        if self.world.scenario.has_one_fault && handovers > 1 {
            return Err(format!(
                "{:?} made the managers trade places {handovers} times",
                self.world.scenario.faults
            ));
        }
        let stalls = self.clients.iter().map(|client| client.longest_stall);
        let limit = if self.world.scenario.lasting.is_some() { MAX_PARTIAL_STALL } else { MAX_STALL };
        match stalls.max().filter(|_| self.world.scenario.has_one_fault).unwrap_or_default() {
            stall if stall > limit => {
                let Scenario { faults, lasting, .. } = &self.world.scenario;
                let cause = lasting.map_or(format!("{faults:?}"), |lasting| format!("{lasting:?}"));
                Err(format!("{cause} stalled a client {stall:?}"))
            }
            stall => Ok(stall),
        }
    }

    /// The store has just replaced `before`. Returns whether a chain that holds a file has changed.
    pub(super) fn audit_change(&mut self, key: Key, before: Option<Record>) -> Result<bool, String> {
        match (self.store.records.get(&key), before) {
            (Some(Record::Target(record)), _) => {
                if let Some(destroyed) = self.destruction.targets.get_mut(&record.id)
                    && matches!(*destroyed, Destroyed::After { boot } if record.incarnation > boot)
                {
                    *destroyed = Destroyed::Before { drive_incarnation: record.drive_incarnation };
                }
                Ok(false)
            }
            (Some(Record::Chain(after)), Some(Record::Chain(before))) => {
                // A member that the operator has replaced may return with a write that it had committed alone.
                let has_dropped_a_commit = self.destruction.deposed_in.contains_key(&after.id)
                    && (before.has_lost_writes || self.world.ledger.has_written_off(after.id));
                if after.has_lost_writes && self.destruction.targets.is_empty() && !has_dropped_a_commit {
                    return Err(format!("no drive lost anything, but the manager says so: {after:?}"));
                }
                let is_unaware = self.world.scenario.outage.is_some()
                    && !after.members.is_empty()
                    && after
                        .members
                        .iter()
                        .all(|it| self.destruction.has_emptied(it.target, it.drive_incarnation));
                let has_current_memberships =
                    after.members.len() == 1 && !before.members.contains(&after.members[0]);
                let (record, before, after) = (before.clone(), before.chain(), after.chain());
                if is_unaware {
                    self.write_off_what_every_holder_lost(after.id);
                }
                if let [successor] = after.members[..]
                    && !before.has_member(successor.target)
                    && !before.heirs.contains(&successor.target)
                {
                    self.write_off_unacknowledged(&record, successor.target);
                }
                self.world.trace(format_args!("CHAIN {after:?}"));
                self.world.coverage.add(Path::Abandoned, after.abandoned && !before.abandoned);
                self.check_durability(after.id)?;
                self.check_leases(&after)?;
                if self.is_lost(&after) && !self.destruction.endangered.contains(&after.id) {
                    return Err(format!("the manager gave up every good copy: {after:?}"));
                }
                let holds_file = self.files.iter().any(|file| file.chain == after.id);
                if holds_file {
                    let is_cut_off = self.has_evicted_for_a_cut(&before, &after);
                    self.world.coverage.add(Path::CutOffEvicted, is_cut_off);
                    self.world.coverage.add(Path::SlowEvicted, self.has_evicted_a_straggler(&before, &after));
                    count_change(&mut self.world.coverage, &before, &after, has_current_memberships);
                }
                Ok(holds_file)
            }
            _ => Ok(false),
        }
    }

    fn has_evicted_a_straggler(&self, before: &Chain, after: &Chain) -> bool {
        let slow =
            self.servers.iter().flat_map(|server| &server.bays).filter(|bay| bay.is_slow || bay.is_hung);
        let mut gone = slow.filter(|bay| before.has_member(bay.id()) && !after.has_member(bay.id()));
        gone.any(|bay| bay.target.replicas.get(&before.id).is_some_and(|replica| replica.chain() == before))
    }

    fn has_evicted_for_a_cut(&self, before: &Chain, after: &Chain) -> bool {
        let replica = |id| self.target(id)?.replicas.get(&before.id);
        let notes = before
            .members
            .iter()
            .filter_map(|member| replica(member.target))
            .flat_map(|replica| replica.notes());
        notes.into_iter().any(|note| match note.note {
            Note::Silent(accused) => {
                !after.has_member(accused)
                    && replica(accused).is_some_and(|replica| replica.chain() == before)
            }
            _ => false,
        })
    }

    /// Whether `target` still takes itself for a member of a chain that has gone on without it.
    pub(super) fn is_unknowingly_evicted(&self, target: TargetId, chain: ChainId) -> bool {
        let replica = self.target(target).and_then(|target| target.replicas.get(&chain));
        replica.is_some_and(|replica| replica.chain().has_member(target))
            && self.holders(chain).all(|holder| holder != target)
    }

    /// Returns what the cluster is still waiting for, if anything. Call it only once the storm is over.
    pub(super) fn obstacle_to_recovery(&mut self) -> Option<String> {
        let (lost, chains): (Vec<_>, Vec<_>) = self.chains().partition(|chain| self.is_lost(chain));
        for file in self.files.iter_mut().filter(|file| lost.iter().any(|chain| chain.id == file.chain)) {
            self.world.coverage.add(Path::ChainLost, !std::mem::replace(&mut file.is_lost, true));
        }
        if let Some(chain) = chains.iter().find(|chain| !self.is_fully_replicated(chain)) {
            return Some(format!("{chain:?} to be fully replicated"));
        }
        self.clients.iter_mut().for_each(|client| client.wind_down(&self.world));
        if let Some(client) = self.clients.iter().position(|client| !client.is_done()) {
            return Some(format!("client {client} to finish"));
        }
        if self.owner.as_ref().is_some_and(|owner| !owner.is_done(&self.world.ledger)) {
            return Some("the owner to commit, and its losers to be collected".to_owned());
        }
        chains
            .iter()
            .find(|chain| !self.has_settled(chain))
            .map(|chain| format!("the copies of {chain:?} to agree"))
    }

    fn is_fully_replicated(&self, chain: &Chain) -> bool {
        let is_current = |id| {
            let replica = self.target(id).and_then(|target| target.replicas.get(&chain.id));
            replica.is_some_and(|replica| replica.chain() == chain)
        };
        chain.members.len() == usize::from(self.world.scenario.settings.copies)
            && chain.joiner.is_none()
            && chain.members.iter().all(|member| is_current(member.target))
    }

    /// Every member holds the newest version of each chunk, and nothing else. If an outage has cost the chain its last
    /// versions, the members must agree on one of those or on the one before.
    fn has_settled(&self, chain: &Chain) -> bool {
        let ledger = &self.world.ledger;
        let has_lost_versions = self.world.scenario.outage.is_some() && ledger.has_written_off(chain.id);
        let targets = Vec::from_iter(chain.members.iter().filter_map(|member| self.target(member.target)));
        targets.iter().all(|target| {
            target.replicas[&chain.id].is_idle()
                && target.drive.all_staged(chain.id).next().is_none()
                && if has_lost_versions {
                    ledger.is_matched_by(chain.id, &target.drive)
                        && target.drive.all_committed(chain.id).eq(targets[0].drive.all_committed(chain.id))
                } else {
                    target.drive.all_committed(chain.id).eq(ledger.newest(chain.id))
                }
        })
    }
}

fn count_change(coverage: &mut Coverage, before: &Chain, after: &Chain, has_current_memberships: bool) {
    for (position, _) in
        before.members.iter().enumerate().filter(|(_, member)| !after.has_member(member.target))
    {
        let is_tail = position + 1 == before.members.len();
        coverage.hit(if position == 0 {
            Path::HeadEvicted
        } else if is_tail {
            Path::TailEvicted
        } else {
            Path::MiddleEvicted
        });
    }
    let was_heir = after.head().is_some_and(|head| before.heirs.contains(&head.target));
    let is_promotion = after.members.len() > before.members.len();
    let begins_copying =
        before.joiner.is_none() && after.joiner.is_some_and(|joiner| joiner.stage == JoinStage::Copying);
    coverage.add(Path::HeirTookOver, has_current_memberships && was_heir);
    coverage.add(Path::RestartedTookOver, has_current_memberships && !was_heir);
    coverage.add(Path::Heirs, before.heirs.is_empty() && !after.heirs.is_empty());
    coverage.add(Path::HeirsDropped, !before.heirs.is_empty() && after.heirs.is_empty() && !is_promotion);
    coverage
        .add(Path::Next, before.is_reordering && before.head() != after.head() && after.members.len() > 2);
    coverage.add(Path::Promotion, is_promotion);
    coverage.add(Path::Move, after.members.len() > 3);
    coverage.add(Path::BackgroundJoin, begins_copying);
    coverage.add(Path::JoinerDropped, before.joiner.is_some() && after.joiner.is_none() && !is_promotion);
}
