//! Shares out the duties of head and tail again, after restarts have left the returning servers at the ends.
//!
//! Members are in order of what they know, so they may change places only when all know the same. A chain *turns*
//! in two versions. Under the first its head holds new writes back. Once every member has said that nothing is
//! pending, the second puts them in any order. Nobody leaves, so the chain never has fewer copies, and reads go on
//! throughout.

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;

use super::Planner;
use super::membership::Outcome;
use super::record::{ChainRecord, Membership};

/// A turn costs writers a moment, so it must even out more than this share of a drive's chains.
const MIN_GAIN_DIVISOR: usize = 16;

impl Planner {
    /// Call it last. A turn begins only if `may_begin`, and is given up as soon as the chain has other business.
    pub(super) fn settle_reorder(&self, chain: &mut ChainRecord, outcome: Outcome, may_begin: bool) {
        let is_at_ease = !outcome.waiting
            && *chain == self.table[chain.id].record
            && chain.joiner.is_none()
            && chain.members.len() == usize::from(self.settings.copies)
            && chain.members.iter().all(|&membership| self.fleet.is_serving(membership));
        let is_drained = |&membership: &Membership| {
            self.fleet.has_noted(membership, chain, Note::Quiesced) || Bug::ReorderUnderWrites.is_on()
        };
        if !is_at_ease {
            chain.is_reordering = false;
        } else if !chain.is_reordering {
            chain.is_reordering = may_begin && self.is_calm(chain) && self.fairer_order(chain).is_some();
        } else if chain.members.iter().all(is_drained) {
            chain.members = self.fairer_order(chain).unwrap_or_else(|| chain.members.clone());
            chain.is_reordering = false;
        }
    }

    /// Each drive has one chain turning at a time, and none while another awaits a member that will change the shares.
    fn is_calm(&self, chain: &ChainRecord) -> bool {
        let mut usages = chain.members.iter().map(|membership| &self.fleet.targets[&membership.target].usage);
        // A server that has only just come back from a cut may not last, and its connections may still be dead.
        let returns =
            chain.members.iter().filter_map(|membership| self.fleet.host(membership.target).revived_at);
        self.now - returns.fold(self.last_arrival, Ord::max) >= self.settings.reorder_after
            && usages.all(|usage| {
                usage.reordering == 0 && usage.repair_bytes == 0 && usage.load == usage.memberships
            })
    }

    /// Every turn lowers the sum of the squares of all drives' excess duties, so none undoes another.
    fn fairer_order(&self, chain: &ChainRecord) -> Option<Vec<Membership>> {
        let (count, copies) = (chain.members.len(), i32::from(self.settings.copies));
        let usage = |place: usize| &self.fleet.targets[&chain.members[place].target].usage;
        let excess = |&(head, tail): &(usize, usize)| {
            let duties =
                usage(head).heads - i32::from(head == 0) + usage(tail).tails - i32::from(tail == count - 1);
            duties * copies - usage(head).memberships - usage(tail).memberships
        };
        let pairs = (0..count).flat_map(|head| (0..count).map(move |tail| (head, tail)));
        let (head, tail) = pairs.filter(|(head, tail)| head != tail).min_by_key(excess)?;
        let min_gain = (self.settings.chains_per_target / MIN_GAIN_DIVISOR) as i32;
        let middle = (0..count).filter(|place| ![head, tail].contains(place));
        let order = [head].into_iter().chain(middle).chain([tail]).map(|place| chain.members[place]);
        (excess(&(0, count - 1)) - excess(&(head, tail)) > min_gain * copies).then(|| order.collect())
    }
}
