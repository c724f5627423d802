//! Finds the few chains that the status must look at, without visiting the others.
//!
//! Heartbeats wait while a status is built. With a quarter of a million chains, visiting all would cost servers their leases.

use std::collections::BTreeSet;

use catena_types::TargetId;

use super::Planner;
use super::record::{ChainRecord, Intent};

impl Planner {
    /// In order, every chain but those that are [settled](ChainRecord::is_settled) and whose members all serve and will stay.
    pub(super) fn unusual_chains(&self) -> impl ExactSizeIterator<Item = &ChainRecord> {
        let is_well = |&(id, drive_incarnation): &(TargetId, u32)| {
            let record = &self.fleet.targets[&id].record;
            self.is_usable(id)
                && record.intent == Intent::Serve
                && drive_incarnation == record.drive_incarnation
                && drive_incarnation >= record.unproven_in.max(record.trusted_from)
        };
        let affected =
            self.table.by_member.iter().filter(|(member, _)| !is_well(member)).flat_map(|(_, ids)| ids);
        let ids = BTreeSet::from_iter(affected.chain(&self.table.unsettled).copied());
        ids.into_iter().map(|id| &self.table[id].record)
    }
}
