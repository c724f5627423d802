//! One file's [appends](super::appends) that meta has ordered and that may not be durable yet.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use bytes::Bytes;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{PendingAppend, Serial};

use crate::budget::Credit;
use crate::session::Ticket;

/// The records, by the serial that meta gave each.
#[derive(Default)]
pub(crate) struct PendingAppends(BTreeMap<Serial, Record>);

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
        self.0.is_empty()
    }

    /// When the oldest record was sent.
    pub fn since(&self) -> Option<Moment> {
        self.0.values().next().map(|record| record.ticket.sent)
    }

    /// The records as a new leader needs them.
    pub fn for_join(&self, inode: InodeId) -> impl Iterator<Item = PendingAppend> {
        self.0.iter().map(move |(&serial, record)| PendingAppend {
            inode,
            sequence: record.ticket.sequence,
            serial,
            bytes: if record.is_direct { Bytes::new() } else { record.bytes.clone() },
            direct_length: record.is_direct.then_some(record.bytes.len() as u64),
        })
    }

    pub fn forget(&mut self, serials: impl RangeBounds<Serial>) {
        self.0.extract_if(serials, |_, _| true).for_each(drop);
    }

    pub(super) fn has_direct(&self) -> bool {
        self.0.values().any(|record| record.is_direct)
    }

    pub(super) fn insert(&mut self, serial: Serial, record: Record) {
        self.0.insert(serial, record);
    }

    pub(super) fn newest(&self) -> Option<Serial> {
        self.0.keys().next_back().copied()
    }

    pub(super) fn oldest(&self) -> Option<Serial> {
        self.0.keys().next().copied()
    }
}
