//! What a plan shows of [the planner's invariants](super#invariants). Test builds check every plan.

use std::collections::BTreeSet;

use catena_types::JoinStage;

use super::record::{ChainRecord, Record};
use super::{Batch, Planner};

impl Planner {
    pub(super) fn check_invariants(&self, batch: &Batch) {
        for record in batch.records.values().flatten() {
            let Record::Chain(next) = record else { continue };
            let holders = || next.members.iter().chain(next.joiner.as_ref().map(|(joiner, _)| joiner));
            let targets = BTreeSet::from_iter(holders().map(|holder| holder.target));
            assert_eq!(targets.len(), holders().count(), "a drive has one place in a chain: {next:?}");
            assert!(next.revision > self.table.revision(), "no answer has shown the change yet: {next:?}");
            self.table.get(next.id).inspect(|before| self.check_change(&before.record, next));
        }
    }

    fn check_change(&self, before: &ChainRecord, next: &ChainRecord) {
        assert!(next.version > before.version, "versions rise: {before:?} to {next:?}");
        assert!(
            !before.abandoned || next.abandoned && next.members.is_empty(),
            "abandoned for good: {next:?}"
        );
        // Otherwise one replica has taken over from all the members.
        if next.members.iter().any(|member| before.members.contains(member)) {
            for &member in next.members.iter().filter(|member| !before.members.contains(member)) {
                let stage = before.joiner.filter(|&(joiner, _)| joiner == member).map(|(_, stage)| stage);
                let is_complete = matches!(stage, Some(JoinStage::Live | JoinStage::Prevailing));
                assert!(is_complete, "a new member has all the data: {next:?}");
            }
        }
        for &member in
            before.members.iter().filter(|member| !next.members.contains(member) && !next.abandoned)
        {
            assert!(self.has_lease_ended(next.id, member), "{member:?} leaves under its lease: {next:?}");
        }
    }
}
