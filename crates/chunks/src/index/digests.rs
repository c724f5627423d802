//! Keeps a [`RangeDigest`] for each range of committed chunks, in the same transactions as the chunks' records.
//!
//! Invariant: each committed boundary that the build has reached has a row, which holds the sum since the chain's
//! previous row. An index that an earlier release wrote has no rows, or outdated ones. The *build* then recomputes them
//! in the background, a step at a time. Meanwhile its replicas are compared by listing, which is only slower.

use std::ops::Bound;

use catena_types::{ChainId, ChunkId, ChunkState, RangeDigest, Version};
use redb::{ReadTransaction, ReadableTable, Table, TableDefinition, TableError, WriteTransaction};
use serde::{Deserialize, Serialize};

use super::{COMMITTED, Records, StoredKey, chain_range, decode, get_state, key_of, stored};
use crate::Result;
use crate::log::Position;
use crate::record::{Key, encode};

const SUMS: TableDefinition<StoredKey, u128> = TableDefinition::new("digests");
const PROGRESS: TableDefinition<(), &[u8]> = TableDefinition::new("digests-progress");
/// A step of the build holds up checkpoints, so it is short.
const STEP_CHUNKS: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Built {
    Nothing,
    UpTo(Key),
    Everything,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    /// The rows are current only if the index has taken no more of the log since.
    checkpointed: Position,
    built: Built,
}

fn built(table: &impl ReadableTable<(), &'static [u8]>, checkpointed: Position) -> Result<Built> {
    let progress: Option<Progress> = table.get(())?.map(|row| decode(row.value())).transpose()?;
    Ok(progress
        .filter(|progress| progress.checkpointed == checkpointed)
        .map_or(Built::Nothing, |progress| progress.built))
}

fn built_as_of(transaction: &ReadTransaction, checkpointed: Position) -> Result<Built> {
    match transaction.open_table(PROGRESS) {
        Err(TableError::TableDoesNotExist(_)) => Ok(Built::Nothing),
        table => built(&table?, checkpointed),
    }
}

pub fn is_complete(transaction: &ReadTransaction, checkpointed: Position) -> Result<bool> {
    Ok(built_as_of(transaction, checkpointed)? == Built::Everything)
}

/// The digests, open for change.
pub struct Digests<'a> {
    transaction: &'a WriteTransaction,
    sums: Table<'a, StoredKey, u128>,
    built: Built,
}

impl<'a> Digests<'a> {
    /// `checkpointed` is how much of the log the index had before this transaction.
    pub fn open(transaction: &'a WriteTransaction, checkpointed: Position) -> Result<Self> {
        let built = built(&transaction.open_table(PROGRESS)?, checkpointed)?;
        if built == Built::Nothing {
            transaction.delete_table(SUMS)?;
        }
        Ok(Self { transaction, sums: transaction.open_table(SUMS)?, built })
    }

    pub fn close(self, checkpointed: Position) -> Result<()> {
        self.transaction
            .open_table(PROGRESS)?
            .insert((), &encode(&Progress { checkpointed, built: self.built })[..])?;
        Ok(())
    }

    /// Call it right after each change to `committed`.
    pub fn update(
        &mut self,
        committed: &Records<'_>,
        key: Key,
        [old, new]: [Option<Version>; 2],
    ) -> Result<()> {
        if old == new || Built::UpTo(key) > self.built {
            return Ok(());
        }
        let change = RangeDigest::term(key.1, new).wrapping_sub(RangeDigest::term(key.1, old));
        let is_boundary = RangeDigest::is_boundary(key.1);
        let moved = if is_boundary && old.is_none() {
            self.add_row(committed, key)?.wrapping_neg()
        } else if is_boundary && new.is_none() {
            self.sums.remove(stored(key))?.map_or(0, |sum| sum.value())
        } else {
            return self.add_to_first(Bound::Included(key), key.0, change);
        };
        // The range was split or joined, and the next row gives up or takes over what lies before this chunk.
        self.add_to_first(Bound::Excluded(key), key.0, change.wrapping_add(moved))
    }

    /// Sums some more of an index that had no digests.
    pub fn build_some(&mut self) -> Result<()> {
        let start = match self.built {
            Built::Nothing => Bound::Unbounded,
            Built::UpTo(key) => Bound::Excluded(stored(key)),
            Built::Everything => return Ok(()),
        };
        let committed = self.transaction.open_table(COMMITTED)?;
        let rows = committed.range((start, Bound::Unbounded))?.take(STEP_CHUNKS);
        let keys: Vec<Key> = rows.map(|row| Ok(key_of(row?.0.value()))).collect::<Result<_>>()?;
        for &key in keys.iter().filter(|key| RangeDigest::is_boundary(key.1)) {
            self.add_row(&committed, key)?;
        }
        self.built = keys.get(STEP_CHUNKS - 1).map_or(Built::Everything, |&key| Built::UpTo(key));
        Ok(())
    }

    /// Returns the new row's sum.
    fn add_row(&mut self, committed: &Records<'_>, key: Key) -> Result<u128> {
        let start = chain_range(key.0, previous_row(&self.sums, key)?).0.map(stored);
        let mut sum = 0u128;
        for row in committed.range((start, Bound::Included(stored(key))))? {
            let (chunk, record) = row?;
            let version = decode::<ChunkState>(record.value())?.version;
            sum = sum.wrapping_add(RangeDigest::term(key_of(chunk.value()).1, Some(version)));
        }
        self.sums.insert(stored(key), sum)?;
        Ok(sum)
    }

    fn add_to_first(&mut self, start: Bound<Key>, chain: ChainId, change: u128) -> Result<()> {
        let row = self.sums.range((start.map(stored), chain_range(chain, None).1.map(stored)))?.next();
        let row = row.transpose()?.map(|(key, sum)| (key.value(), sum.value()));
        if let Some((key, sum)) = row {
            self.sums.insert(key, sum.wrapping_add(change))?;
        }
        Ok(())
    }
}

fn previous_row(sums: &impl ReadableTable<StoredKey, u128>, key: Key) -> Result<Option<ChunkId>> {
    let row = sums.range(stored((key.0, ChunkId::default()))..stored(key))?.next_back().transpose()?;
    Ok(row.map(|(key, _)| key_of(key.value()).1))
}

/// The first `limit` ranges that end above `after`, with the `uncheckpointed` versions applied.
pub fn read(
    transaction: &ReadTransaction,
    checkpointed: Position,
    (chain, after): (ChainId, Option<ChunkId>),
    limit: usize,
    uncheckpointed: &[(ChunkId, Option<Version>)],
) -> Result<Vec<RangeDigest>> {
    if built_as_of(transaction, checkpointed)? == Built::Nothing {
        return Ok(Vec::new());
    }
    let (sums, committed) = (transaction.open_table(SUMS)?, transaction.open_table(COMMITTED)?);
    let ((start, end), mut ranges) = (chain_range(chain, after), Vec::<RangeDigest>::new());
    for row in sums.range((start.map(stored), end.map(stored)))?.take(limit) {
        let (key, sum) = row.map(|(key, sum)| (key_of(key.value()), sum.value()))?;
        let after = ranges.last().map_or_else(|| previous_row(&sums, key), |range| Ok(Some(range.last)))?;
        ranges.push(RangeDigest { after, last: key.1, sum });
    }
    for &(chunk, version) in uncheckpointed {
        let position = ranges.partition_point(|range| range.last < chunk);
        if let Some(range) = ranges.get_mut(position).filter(|range| range.contains(chunk)) {
            let old = get_state(&committed, (chain, chunk))?.map(|state| state.version);
            let change = RangeDigest::term(chunk, version).wrapping_sub(RangeDigest::term(chunk, old));
            range.sum = range.sum.wrapping_add(change);
        }
    }
    Ok(ranges)
}

/// Makes the index look as if an earlier release had written it.
#[cfg(test)]
pub fn forget(transaction: &WriteTransaction) {
    transaction.delete_table(PROGRESS).unwrap();
}
