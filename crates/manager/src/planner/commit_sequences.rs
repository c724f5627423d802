//! Saves the commit sequences that drives report, so that a drive which comes back from a power cut with fewer commits is known
//! for an old copy.
//!
//! Invariant: each round saves every drive's latest sequence. A few go into their targets' records, and the rest share one record,
//! because a write for each of thousands of drives would take the store too long.

use catena_types::{Feature, TargetId};

use super::fleet::Report;
use super::record::{Key, Record, TargetRecord};
use super::{Batch, Planner};

/// The most targets' records that one round rewrites.
const MAX_REWRITTEN: usize = 128;
/// The most sequences in the shared record, which must fit into a full batch. Any further ones wait for their turn.
const MAX_SHARING: usize = 1 << 14;

impl Planner {
    /// Call once a second.
    pub(super) fn record_commit_sequences(&mut self, batch: &mut Batch) {
        let targets = &self.fleet.targets;
        let (earlier, later) =
            targets.as_slice().split_at(targets.partition_point(|&id, _| id <= self.commit_sequence_cursor));
        let round_robin = later.values().chain(earlier.values());
        let mut unsaved = round_robin.filter(|it| it.report.commit_sequence > it.record.commit_sequence);
        for target in unsaved.by_ref().take(MAX_REWRITTEN) {
            self.commit_sequence_cursor = target.record.id;
            if !batch.has(Key::Target(target.record.id)) {
                let Report { commit_sequence, free_bytes, .. } = target.report;
                batch.put(Record::Target(TargetRecord {
                    commit_sequence,
                    free_bytes,
                    ..target.record.clone()
                }));
            }
        }
        let rest = unsaved.map(|it| (it.record.id, it.record.drive_incarnation, it.report.commit_sequence));
        let rest = Vec::from_iter(rest.take(MAX_SHARING));
        if !rest.is_empty() && self.upgrade.level.allows(Feature::CommitSequencesTogether) {
            batch.put(Record::CommitSequences(rest));
        } else if self.has_commit_sequences {
            batch.records.insert(Key::CommitSequences, None);
        }
    }

    /// A drive that has been opened again since may count from a lower number.
    pub(super) fn apply_commit_sequences(&mut self, all: Vec<(TargetId, u32, u64)>) {
        self.has_commit_sequences = true;
        for (id, drive_incarnation, sequence) in all {
            if let Some(target) = self.fleet.targets.get_mut(&id)
                && target.record.drive_incarnation == drive_incarnation
            {
                target.report.commit_sequence = target.report.commit_sequence.max(sequence);
            }
        }
    }
}
