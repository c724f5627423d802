//! Changes that are committed together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The most keys that one batch changes. etcd applies nothing else meanwhile, not even a leader's
/// renewal, so the largest batch must take a small part of [`crate::election::VALIDITY`].
pub const MAX_BATCH_OPERATIONS: usize = 4096;

/// The most bytes of keys and values in one batch.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

/// Puts and deletes. The last change to a key replaces earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    bytes: usize,
}

impl Batch {
    pub fn put(&mut self, key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) {
        self.change(key.into(), Some(value.into()));
    }

    pub fn delete(&mut self, key: impl Into<Vec<u8>>) {
        self.change(key.into(), None);
    }

    /// Adds the changes of a `later` batch.
    pub fn append(&mut self, later: Self) {
        later.changes.into_iter().for_each(|(key, value)| self.change(key, value));
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the batch would be within the limits after this many more operations and bytes.
    pub fn has_room_for(&self, operations: usize, bytes: usize) -> bool {
        self.len() + operations <= MAX_BATCH_OPERATIONS && self.bytes + bytes <= MAX_BATCH_BYTES
    }

    /// Each key with its new value, or `None` if it is deleted.
    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.changes.iter().map(|(key, value)| (key.as_slice(), value.as_deref()))
    }

    /// The checksums do not count against the limits, which leave the stores room for them.
    pub(crate) fn add_checksums(&mut self) {
        for (key, value) in &mut self.changes {
            value.iter_mut().for_each(|value| *value = crate::checksum::add(key, value));
        }
    }

    fn change(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        let key_bytes = key.len();
        let size = |value: &Option<Vec<u8>>| key_bytes + value.as_ref().map_or(0, Vec::len);
        self.bytes += size(&value);
        self.bytes -= self.changes.insert(key, value).as_ref().map_or(0, size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_change_no_longer_counts() {
        let mut batch = Batch::default();
        batch.put(b"key", vec![0; MAX_BATCH_BYTES]);
        assert!(!batch.has_room_for(0, 0));
        batch.delete(b"key");
        assert_eq!((batch.len(), batch.bytes()), (1, 3));
        assert!(batch.has_room_for(MAX_BATCH_OPERATIONS - 1, 0));
        assert!(!batch.has_room_for(MAX_BATCH_OPERATIONS, 0));
    }
}
