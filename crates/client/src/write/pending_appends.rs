//! One file's [appends](super::appends) that meta has ordered and that may not be durable yet.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{PendingAppend, Serial};

use crate::budget::Credit;
use crate::session::Ticket;

/// The records, by the serial that meta gave each.
#[derive(Default)]
pub(crate) struct PendingAppends {
    records: BTreeMap<Serial, Record>,
    /// Shared with the calls that have named one of `records` as the oldest.
    keeper: Option<Arc<LostRecords>>,
    /// The keepers of earlier losses, for as long as such a call is unanswered.
    earlier_keepers: Vec<Weak<LostRecords>>,
}

type LostRecords = OnceLock<BTreeMap<Serial, Record>>;

/// The pending records that a new append must follow.
///
/// Meta refuses the append if one of them is lost, but remembers a loss only while the lost record's call is in flight,
/// and a new leader learns of it only from a join. So lost records are kept until this is dropped, which must be after
/// meta has answered the append.
pub(super) struct EarlierAppends {
    pub oldest: Option<Serial>,
    _keeper: Arc<LostRecords>,
}

#[derive(Clone)]
pub(super) struct Record {
    pub bytes: Bytes,
    /// This host writes the record to the chains, and meta needs only its length.
    pub is_direct: bool,
    pub ticket: Arc<Ticket>,
    pub _credit: Option<Arc<Credit>>,
}

impl PendingAppends {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// When the oldest record was sent.
    pub fn since(&self) -> Option<Moment> {
        self.records.values().next().map(|record| record.ticket.sent)
    }

    /// The records as a new leader needs them.
    pub fn for_join(&self, inode: InodeId) -> Vec<PendingAppend> {
        let keepers = Vec::from_iter(self.earlier_keepers.iter().filter_map(Weak::upgrade));
        let lost = keepers.iter().filter_map(|keeper| keeper.get()).flatten();
        let for_join = |(&serial, record): (&Serial, &Record)| PendingAppend {
            inode,
            sequence: record.ticket.sequence,
            serial,
            bytes: if record.is_direct { Bytes::new() } else { record.bytes.clone() },
            direct_length: record.is_direct.then_some(record.bytes.len() as u64),
        };
        lost.chain(&self.records).map(for_join).collect()
    }

    /// Whether a join would list lost records. A new leader would then drop every later record too.
    pub(super) fn keeps_lost_records(&self) -> bool {
        self.earlier_keepers.iter().any(|keeper| keeper.strong_count() > 0)
    }

    pub(super) fn for_append(&mut self) -> EarlierAppends {
        EarlierAppends { oldest: self.oldest(), _keeper: self.keeper.get_or_insert_default().clone() }
    }

    /// Forgets all records, because one has been lost. The appends that are on their way [keep them](EarlierAppends).
    pub(super) fn lose(&mut self) {
        let keeper = self.keeper.take().unwrap_or_default();
        keeper.get_or_init(|| std::mem::take(&mut self.records));
        self.earlier_keepers.retain(|keeper| keeper.strong_count() > 0);
        self.earlier_keepers.push(Arc::downgrade(&keeper));
    }

    pub fn forget(&mut self, serials: impl RangeBounds<Serial>) {
        self.records.extract_if(serials, |_, _| true).for_each(drop);
    }

    pub(super) fn has_direct(&self) -> bool {
        self.records.values().any(|record| record.is_direct)
    }

    pub(super) fn insert(&mut self, serial: Serial, record: Record) {
        self.records.insert(serial, record);
    }

    pub(super) fn newest(&self) -> Option<Serial> {
        self.records.keys().next_back().copied()
    }

    pub(super) fn oldest(&self) -> Option<Serial> {
        self.records.keys().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_records_hold_up_new_appends_only_while_an_earlier_one_is_unanswered() {
        let mut pending = PendingAppends::default();
        let unanswered = pending.for_append();
        assert!(!pending.keeps_lost_records());
        pending.lose();
        assert!(pending.keeps_lost_records());
        drop(unanswered);
        assert!(!pending.keeps_lost_records());
    }
}
