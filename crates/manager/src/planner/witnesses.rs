//! After an outage of a whole chain, no one drive's word is final.
//!
//! The holder that takes over may have been restored from a copy, taken too late for its mark to give it away.
//! So the other holders become *witnesses*, and join one by one without giving up any version that is newer than
//! the chain's. One that has such a version ends up with all that both had, and takes the chain over in turn.
//!
//! Until two holders agree, and every other that is up and able to join, the chain takes no writes. It serves reads only
//! while there is nobody to ask, since any one survivor must be enough, and takes a spare only after the wait for a lost member.
//! A survivor whose files are known to be copies does neither: its witnesses must return, be replaced or be forgotten.

use catena_types::TargetId;

use super::Planner;
use super::record::ChainRecord;

/// In leases. However soon chains are rebuilt, servers that went down together get this long to return.
const LEAST_WAIT: u32 = 5;

impl Planner {
    /// `successor` is about to become the only member.
    pub(super) fn note_suspicion(&self, chain: &mut ChainRecord, successor: TargetId) {
        let copied_in = self.fleet.targets[&successor].record.copied_in;
        let is_copy = chain.holders().any(|seat| seat.target == successor && seat.life < copied_in);
        chain.is_suspect |= is_copy;
    }

    /// Call it once the members and the joiner are settled.
    pub(super) fn settle_witnesses(&self, chain: &mut ChainRecord) {
        if chain.witnesses.is_empty() {
            chain.is_suspect = false;
            return;
        }
        let mut witnesses = std::mem::take(&mut chain.witnesses);
        witnesses.retain(|&seat| {
            let is_gone =
                self.fleet.is_void(seat) || self.fleet.is_retired(&self.fleet.targets[&seat.target]);
            !is_gone && !chain.has_member(seat.target)
        });
        chain.witnesses = witnesses;
        let has_waited = self.has_waited_for_witnesses(chain);
        let can_ask = chain.witnesses.iter().any(|seat| {
            let witness = &self.fleet.targets[&seat.target];
            if has_waited {
                self.can_join(chain, witness)
            } else {
                !self.is_down(witness) && (chain.members.len() < 2 || self.is_welcome(chain, witness))
            }
        });
        let enough = if has_waited { usize::from(chain.min_copies) } else { 2 };
        let is_whole = chain.members.len() >= usize::from(self.settings.copies);
        if is_whole || chain.members.len() >= enough && !can_ask {
            chain.witnesses.clear();
        }
        if chain.has_enough_to_write() {
            chain.heirs.clear();
        }
        chain.is_suspect &= !chain.witnesses.is_empty();
        chain.withholds_reads = !chain.witnesses.is_empty() && (can_ask || chain.is_suspect);
    }

    /// From now on the chain may take a spare.
    pub(super) fn has_waited_for_witnesses(&self, chain: &ChainRecord) -> bool {
        let wait = self.settings.rebuild_after.max(self.settings.lease * LEAST_WAIT);
        let since = self.table[chain.id].in_doubt_since;
        !chain.is_suspect && since.is_some_and(|since| self.now - since >= wait)
    }
}
