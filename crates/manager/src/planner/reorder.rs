//! Spreads heads and tails evenly again. A restarted replica rejoins as the tail, so heads accumulate on the
//! servers that stayed up.
//!
//! Each member has every write that its successors have, so members may change places only when no write is
//! in flight. A reorder therefore takes two chain versions. Under the first, the head holds new writes back.
//! Once every member has reported that nothing is pending, the second version sets the new order. No member
//! leaves, so the chain never has fewer copies, and reads continue throughout.

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;

use super::Planner;
use super::membership::Outcome;
use super::record::{ChainRecord, Membership};

/// A reorder pauses writes briefly, so it must correct an imbalance of more than `chains_per_target` divided
/// by this.
const MIN_GAIN_DIVISOR: usize = 16;

impl Planner {
    /// The last step of a review. A reorder begins only if `may_begin`, and is cancelled as soon as the chain
    /// needs any other change.
    pub(super) fn review_reorder(&self, chain: &mut ChainRecord, outcome: Outcome, may_begin: bool) {
        let is_unchanged = !outcome.waiting
            && *chain == self.table[chain.id].record
            && chain.joiner.is_none()
            && chain.members.len() == usize::from(self.settings.copies)
            && chain.members.iter().all(|&membership| self.fleet.is_serving(membership));
        let is_quiesced = |&membership: &Membership| {
            self.fleet.has_noted(membership, chain, Note::Quiesced) || Bug::ReorderUnderWrites.is_on()
        };
        if !is_unchanged {
            chain.is_reordering = false;
        } else if !chain.is_reordering {
            chain.is_reordering = may_begin && self.is_stable(chain) && self.fairer_order(chain).is_some();
        } else if chain.members.iter().all(is_quiesced) {
            chain.members = self.fairer_order(chain).unwrap_or_else(|| chain.members.clone());
            chain.is_reordering = false;
        }
    }

    /// A drive is in one reorder at a time, and in none while a repair or a move is about to change its share
    /// of heads and tails.
    fn is_stable(&self, chain: &ChainRecord) -> bool {
        let mut usages = chain.members.iter().map(|membership| &self.fleet.targets[&membership.target].usage);
        // A server that has only just returned from a partition may fail again, and its connections may still
        // be dead.
        let returns =
            chain.members.iter().filter_map(|membership| self.fleet.host(membership.target).revived_at);
        self.now - returns.fold(self.last_arrival, Ord::max) >= self.settings.reorder_after
            && usages.all(|usage| {
                usage.reordering == 0 && usage.repair_bytes == 0 && usage.load == usage.memberships
            })
    }

    /// A better order, if one is worth the pause. Every reorder lowers the sum of the squares of all drives'
    /// excess heads and tails, so none undoes another.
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
