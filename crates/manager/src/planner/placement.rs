//! Creates chains, and chooses the targets for their copies.
//!
//! One rule places new chains, spares and moves: take the target with the fewest chains for its size, among
//! those in a failure domain that the chain does not use yet. A large fleet is sampled, not searched. Ties
//! are broken by a hash, so that every target shares chains with many different servers. Only a repair puts
//! speed before balance, and takes the target with the least repair work. A target that the copy would leave
//! short of space is taken only for a chain that is down to one copy, or takes no writes. Other copies wait for room, so
//! that they do not make checkpoints fail.

use std::collections::BTreeSet;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, TargetId};

use super::fleet::Target;
use super::joins::JoinPlan;
use super::progress::Part;
use super::record::{ChainRecord, Membership};
use super::{Batch, Planner};

const SAMPLE_TARGETS: usize = 48;
/// Among this many servers a target shares chains with few, so a few equals are enough to choose from.
const MANY_SERVERS: usize = 500;
const TIES_AMONG_MANY_SERVERS: usize = 3;

/// Making a chain costs a few samples, so fewer go into a batch than it could hold.
const NEW_CHAINS_PER_BATCH: usize = 256;

/// The finalizer of SplitMix64, applied to `seed + (step + 1) * 0x9e3779b97f4a7c15`.
pub(super) fn mix(seed: u64, step: u64) -> u64 {
    let mut value = seed.wrapping_add(step.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Chains for each byte of the drive, as a fixed-point number that is precise enough for any real drive size.
fn fullness(target: &Target, extra: i32) -> i128 {
    (i128::from(target.usage.load + extra) << 80) / i128::from(target.record.capacity_bytes.max(1))
}

impl Planner {
    /// Makes the first chains, and more whenever the fleet has doubled or half of the chains are lost.
    pub(super) fn grow(&mut self, batch: &mut Batch) {
        let wanted = |targets: usize| {
            (targets * self.settings.chains_per_target).div_ceil(self.settings.copies.into())
        };
        let count = self.table.len();
        if count >= self.growing_to {
            let living = count - self.table.abandoned.len();
            if living * 2 > wanted(self.fleet.targets.len())
                || living > 0 && !self.has_finished_moves()
                || self.obstacle_to_growth().is_some()
            {
                return;
            }
            let wanted = wanted(self.usable_targets().count());
            self.growing_to = if living * 2 <= wanted { count + wanted - living } else { count };
        }
        for index in (count..self.growing_to).take(NEW_CHAINS_PER_BATCH) {
            let Some(chain) = self.new_chain(ChainId(index as u32)) else {
                self.growing_to = index;
                return;
            };
            self.propose(chain, batch);
        }
    }

    /// Whether rebalancing has finished. New chains wait for that: otherwise they would fill new servers with
    /// empty chains, and the existing data would stay where it is.
    fn has_finished_moves(&self) -> bool {
        self.now - self.last_chain_change.max(self.last_arrival) >= self.settings.lease * 5
            && self.fleet.targets.values().all(|target| target.usage.inbound.all == 0)
    }

    /// Why no chains can be made now, as the operator should read it.
    pub(super) fn obstacle_to_growth(&self) -> Option<String> {
        if let Some(reason) = self.wrong_store() {
            return Some(reason.into());
        }
        let is_first = self.table.len() == 0;
        let has_settled =
            self.now - self.last_arrival >= self.settings.lease && self.registrations.is_empty();
        let servers = self.fleet.servers.values().filter(|server| self.fleet.answers(server)).count();
        match self.settings.expect_servers.filter(|_| is_first) {
            Some(expected) if servers < expected => {
                return Some(format!("{servers} of {expected} servers are up"));
            }
            None if !has_settled => return Some("servers are still arriving".into()),
            _ => {}
        }
        let hosts = self.usable_targets().map(|target| self.fleet.host(target.record.id));
        let domains = hosts.map(|server| &server.record.domain).collect::<BTreeSet<_>>().len();
        if domains < usize::from(self.settings.copies) {
            Some(format!(
                "{} copies need as many failure domains, and {domains} are up",
                self.settings.copies
            ))
        } else {
            None
        }
    }

    fn usable_targets(&self) -> impl Iterator<Item = &Target> {
        self.fleet.targets.values().filter(|target| self.fleet.is_up(target) && self.is_eligible(target))
    }

    fn new_chain(&self, id: ChainId) -> Option<ChainRecord> {
        let mut chain = ChainRecord { id, min_copies: self.settings.min_copies, ..ChainRecord::default() };
        for _ in 0..self.settings.copies {
            let spare = self.pick_spare(&chain, None)?;
            chain.members.push(self.fleet.membership(spare.record.id));
        }
        // Heads order the writes and tails answer version queries, so both duties are shared out evenly.
        let usage = |membership: &Membership| &self.fleet.targets[&membership.target].usage;
        let copies = i32::from(self.settings.copies);
        chain.members.sort_by_key(|membership| usage(membership).heads * copies - usage(membership).load);
        chain.members[1..]
            .sort_by_key(|membership| usage(membership).load - usage(membership).tails * copies);
        Some(chain)
    }

    /// The best target for one more copy, among those that have the space and are within the join's limit.
    pub(super) fn pick_spare(&self, chain: &ChainRecord, join: Option<JoinPlan>) -> Option<&Target> {
        let bytes = join.and_then(|_| self.fleet.size_of(chain)).unwrap_or(0);
        let seed = mix(mix(chain.id.0.into(), chain.members.len() as u64), self.round);
        let is_repair = join.is_some() && chain.outgoing.is_none();
        let rank = |target: &Target| {
            // What is left of an interrupted join need not be copied again.
            let is_new = join.is_none() || target.report.chain_inventory(chain.id).is_none();
            // A rebuild lasts as long as its busiest drive.
            let traffic = if is_repair { target.usage.repair_bytes } else { 0 };
            (
                !self.is_eligible(target),
                !target.has_ample_room(chain.id, bytes),
                is_new,
                traffic,
                fullness(target, 1),
            )
        };
        let has_room = |target: &Target| {
            let needed = bytes.saturating_mul(1 + target.usage.inbound.copying as u64);
            join.is_none_or(|join| join.fits(target.usage.inbound) && target.report.free_bytes >= needed)
        };
        let may_fill = join.is_none()
            || chain.members.len() < 2
            || !chain.has_enough_to_write()
            || Bug::RepairTakesReserve.is_on();
        let is_fit = |target: &&Target| {
            has_room(target)
                && (may_fill || target.has_ample_room(chain.id, bytes))
                && self.can_join(chain, target)
        };

        let list = &self.fleet.target_list;
        let sample =
            (0..SAMPLE_TARGETS as u64).map(|step| &list[(mix(seed, step) % list.len() as u64) as usize]);
        let max_ties =
            if self.fleet.servers.len() < MANY_SERVERS { usize::MAX } else { TIES_AMONG_MANY_SERVERS };
        let best = |ids: &mut dyn Iterator<Item = &TargetId>| {
            // Whether a target is fit, and its overlap, cost far more to learn than its rank.
            let mut ranked =
                Vec::from_iter(ids.map(|id| &self.fleet.targets[id]).map(|target| (rank(target), target)));
            ranked.sort_unstable_by_key(|it| it.0);
            ranked.chunk_by(|one, other| one.0 == other.0).find_map(|equals| {
                let fit = equals.iter().map(|it| it.1).filter(is_fit).take(max_ties);
                fit.min_by_key(|target| (self.overlap(chain, target), mix(seed, target.record.id.0)))
            })
        };
        if list.len() <= SAMPLE_TARGETS {
            return best(&mut list.iter());
        }
        // A join that finds nothing is tried again with another sample. A new chain cannot wait for that.
        best(&mut { sample }).or_else(|| join.is_none().then(|| best(&mut list.iter())).flatten())
    }

    /// Tells of the chains that lack a copy for which not even the emptiest drive has room.
    pub(super) fn repair_room_warning(&self) -> Option<String> {
        let emptiest = self.usable_targets().max_by_key(|target| target.report.free_bytes)?;
        let waits = |chain: &&ChainRecord| {
            (2..usize::from(self.settings.copies)).contains(&chain.members.len())
                && chain.joiner.is_none()
                && !emptiest.has_ample_room(chain.id, self.fleet.size_of(chain).unwrap_or(0))
        };
        let waiting = self.table.unsettled_records().filter(waits).count();
        (waiting > 0).then(|| {
            format!("{waiting} chains wait for room before they are repaired: delete files, or add drives.")
        })
    }

    /// A score that grows with the number of chains that the target and the members already share with each
    /// other's servers.
    fn overlap(&self, chain: &ChainRecord, target: &Target) -> i32 {
        let address = self.fleet.host(target.record.id).record.address;
        let shared =
            |target: &Target, with| target.usage.partners.get(&with).map_or(0, |count| count * count);
        let both_ways = |membership: &Membership| {
            shared(target, membership.address) + shared(&self.fleet.targets[&membership.target], address)
        };
        chain.members.iter().map(both_ways).sum()
    }

    pub(super) fn can_join(&self, chain: &ChainRecord, target: &Target) -> bool {
        let id = target.record.id;
        let domain = &self.fleet.host(id).record.domain;
        let mut staying = chain.members.iter().filter(|membership| Some(membership.target) != chain.outgoing);
        // A server that comes back on a bad link would only hold writes up again, so it passes a trial first.
        let is_on_trial =
            self.suspects.has(Part::Link(target.record.server)) && !Bug::FaultyJoinerKept.is_on();
        self.fleet.is_up(target)
            && !(is_on_trial && chain.has_enough_to_write())
            && !chain.has_member(id)
            && (staying.all(|membership| self.fleet.host(membership.target).record.domain != *domain)
                || self.may_share_domain(chain, id))
            && self.is_acceptable_joiner(chain, target)
    }

    /// Whether some healthy target could join the chain in the place of `leaver`.
    pub(super) fn has_substitute(&self, chain: &ChainRecord, leaver: TargetId) -> bool {
        self.substitutes(chain, leaver).next().is_some()
    }

    pub(super) fn substitutes(&self, chain: &ChainRecord, leaver: TargetId) -> impl Iterator<Item = &Target> {
        let members =
            chain.members.iter().copied().filter(|membership| membership.target != leaver).collect();
        let rest = ChainRecord { members, ..chain.clone() };
        self.usable_targets().filter(move |target| !target.is_nearly_full() && self.can_join(&rest, target))
    }

    pub(super) fn shares_domain(&self, target: TargetId, members: &[Membership]) -> bool {
        let domain = &self.fleet.host(target).record.domain;
        members.iter().any(|membership| {
            membership.target != target && self.fleet.host(membership.target).record.domain == *domain
        })
    }

    pub(super) fn emptiest_target(&self) -> Option<TargetId> {
        let roomy = self.usable_targets().filter(|target| !target.is_nearly_full());
        roomy.min_by_key(|target| fullness(target, 1)).map(|target| target.record.id)
    }

    pub(super) fn fullest_member(&self, chain: &ChainRecord) -> Option<&Target> {
        chain
            .members
            .iter()
            .map(|membership| &self.fleet.targets[&membership.target])
            .max_by_key(|target| fullness(target, 0))
    }

    /// The moves that it would take to bring every usable target up to near its fair share.
    pub(super) fn moves_to_balance(&self) -> u32 {
        let load: i128 = self.usable_targets().map(|target| i128::from(target.usage.load)).sum();
        let capacity: i128 =
            self.usable_targets().map(|target| i128::from(target.record.capacity_bytes)).sum();
        let share = |target: &Target| load * i128::from(target.record.capacity_bytes) / capacity.max(1);
        self.usable_targets()
            .map(|target| (share(target) - 1 - i128::from(target.usage.load)).max(0) as u32)
            .sum()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_hash_is_splitmix64() {
        let from_zero = [0xe220_a839_7b1d_cdaf, 0x6e78_9e6a_a1b9_65f4, 0x06c4_5d18_8009_454f];
        assert_eq!([0, 1, 2].map(|step| super::mix(0, step)), from_zero);
        assert_eq!(super::mix(1_234_567, 0), 6_457_827_717_110_365_317);
    }
}
