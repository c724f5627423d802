//! The index: a B-tree (redb) with every chunk's record, the used space and each chain's totals, as of the last
//! checkpoint. [`backend`] puts checksums under the tree's pages, and [`digests`] summarises ranges of records for
//! resyncs. [`deferred`] keeps the tree working on a full file system.
//!
//! Each checkpoint is one transaction that also saves the tree's own allocator, so that opening after a
//! crash neither rebuilds that nor has a choice of commits to fall back on.
//!
//! The tree often writes a page where an earlier version of the same page was. If the disk loses that write, valid
//! sectors hold old records. So the index is [verified](Index::verify) before it is opened, and the backend checks the
//! pages that are written afterwards. If that fails, [`salvage`] finds the pages that can still be used.

mod backend;
mod deferred;
mod digests;
mod page_cache_share;
mod salvage;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use catena_types::{ChainId, Checks, ChunkId, ChunkState, InodeId, RangeDigest, Version};
use redb::{
    Database, DatabaseError, ReadTransaction, ReadableDatabase, ReadableTable, RepairSession, Table,
    TableDefinition, WriteTransaction,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::backend::ChecksummedFile;
pub use self::backend::KnownPages;
use self::deferred::DeferringFile;
use self::digests::Digests;
use crate::disk::DiskFile;
use crate::disk::runs::Run;
use crate::half_hashes::{decode_row, encode_row};
use crate::log::Position;
use crate::record::{Change, Entry, Inventory, Key, Record, StagedByChain, encode};
use crate::volume_bytes::VolumeBytes;
use crate::{Error, Result};

type StoredKey = (u32, u64, u64, u64);
type Records<'a> = Table<'a, StoredKey, &'static [u8]>;

const COMMITTED: TableDefinition<StoredKey, &[u8]> = TableDefinition::new("committed");
const STAGED: TableDefinition<StoredKey, &[u8]> = TableDefinition::new("staged");
/// From the start of each used run to its end. Runs that touch are joined, so a full drive has few.
const USED: TableDefinition<u64, u64> = TableDefinition::new("used");
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");

/// The progress that a repair reports once it has verified every page.
const VERIFIED_AT_PROGRESS: f64 = 0.6;

/// The index's one row about the whole drive. Every checkpoint rewrites it.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    /// The log's changes before this are in the index.
    pub checkpointed: Position,
    pub log_pages: u64,
    pub inventory: Inventory,
    /// What the log seals its batches with. Zero if the previous release wrote the summary last.
    pub log_secret: u64,
    /// `None` if the previous release wrote the summary last.
    pub volume_bytes: Option<VolumeBytes>,
    /// Empty if the previous release wrote the summary last.
    pub staged_versions: StagedByChain,
}

/// The open B-tree. Any thread may read it, but the caller must run only one change at a time.
pub struct Index {
    tree: Database,
    file: Arc<DeferringFile>,
    length: Arc<AtomicU64>,
    failure: Arc<OnceLock<Error>>,
    pub known_pages: Arc<KnownPages>,
    /// The chains whose logged changes could not be applied. None of their records may be read.
    outdated: BTreeSet<ChainId>,
}

impl Index {
    pub fn format(file: DiskFile, log_pages: u64) -> Result<()> {
        let summary = Summary {
            log_pages,
            log_secret: rand::random(),
            volume_bytes: Some(VolumeBytes::default()),
            ..Summary::default()
        };
        let index = Self::attach(DeferringFile::new(file), 0, Arc::default())?;
        index.transact(summary, |transaction, summary, digests| {
            apply(transaction, summary, digests, &[])?;
            digests.build_some()
        })?;
        if index.is_behind() { Err(Error::Failed("the file system is full".into())) } else { Ok(()) }
    }

    /// Reads every page of the tree, and compares it with the checksum in its parent. Returns [`Error::Damaged`] if one
    /// differs or is missing.
    pub fn verify(file: &DiskFile) -> Result<Arc<KnownPages>> {
        Self::prepare(file)?;
        let _share = page_cache_share::PAGE_CACHE.take(file.stored_bytes()?.min(file.length()?));
        file.prefetch();
        // redb offers the check only as the first part of a repair, whose other parts would take twice as long again.
        let stop_when_verified = |repair: &mut RepairSession| {
            if repair.progress() >= VERIFIED_AT_PROGRESS {
                repair.abort();
            }
        };
        let known_pages = Arc::<KnownPages>::default();
        let outcome = Database::builder()
            .set_cache_size(0)
            .set_check_integrity_on_open(true)
            .set_repair_callback(stop_when_verified)
            .create_with_backend(Self::backend_for_checks(file, known_pages.clone())?);
        match outcome {
            Ok(_) | Err(DatabaseError::RepairAborted) => Ok(known_pages),
            Err(error) => Err(error.into()),
        }
    }

    /// Like [`Self::verify`], but goes on past the pages that fail. The index then refuses to read those, and all below them.
    pub fn salvage(file: &DiskFile) -> Result<Arc<KnownPages>> {
        Ok(salvage::intact_pages(&Self::backend_for_checks(file, Arc::default())?).into())
    }

    fn backend_for_checks(file: &DiskFile, known_pages: Arc<KnownPages>) -> Result<ChecksummedFile> {
        let (length, file) = (Arc::new(file.length()?.into()), DeferringFile::new(file.clone()));
        Ok(ChecksummedFile::new(file.into(), Arc::default(), length, known_pages).correcting_bits())
    }

    pub fn open(file: DiskFile, cache_bytes: usize, known_pages: Arc<KnownPages>) -> Result<Self> {
        Self::prepare(&file)?;
        Self::attach(DeferringFile::new(file), cache_bytes, known_pages)
    }

    /// Salvages the index, and keeps every change to it in memory. It is always [behind](Self::is_behind), so the log keeps
    /// all that it has.
    pub fn open_frozen(file: DiskFile, cache_bytes: usize) -> Result<Self> {
        let known_pages = Self::salvage(&file)?;
        let index = Self::attach(DeferringFile::frozen(file), cache_bytes, known_pages)?;
        if index.summary()?.log_secret == 0 {
            return Err(Error::Damaged("the index cannot store the log's secret".into()));
        }
        Ok(index)
    }

    fn prepare(file: &DiskFile) -> Result<()> {
        if file.length()? == 0 {
            return Err(Error::Damaged("the index is empty".into()));
        }
        // A killed process may have left a commit that is visible but not yet durable.
        Ok(file.sync()?)
    }

    fn attach(file: DeferringFile, cache_bytes: usize, known_pages: Arc<KnownPages>) -> Result<Self> {
        let (failure, length) = (Arc::default(), Arc::new(AtomicU64::new(file.file.length()?)));
        let file = Arc::new(file);
        let storage =
            ChecksummedFile::new(file.clone(), Arc::clone(&failure), length.clone(), known_pages.clone());
        let tree = Database::builder().set_cache_size(cache_bytes).create_with_backend(storage)?;
        Ok(Self { tree, file, length, failure, known_pages, outdated: BTreeSet::new() })
    }

    /// What the index takes in the file system. The file is sparse, so its length says little.
    pub fn stored_bytes(&self) -> std::io::Result<u64> {
        self.file.file.stored_bytes()
    }

    /// Whether the last transaction is only in memory, because the file system had no room for it.
    pub fn is_behind(&self) -> bool {
        self.file.is_behind()
    }

    /// Tries to make the last transaction durable, and returns whether it is. It must not run during another.
    pub fn catch_up(&self) -> std::io::Result<bool> {
        self.file.catch_up()
    }

    /// How much of its file the tree may write to without growing.
    pub fn length(&self) -> u64 {
        self.length.load(Relaxed)
    }

    /// The read, write or sync that failed first, if one has. The tree tells later calls only that something did.
    pub fn failure(&self) -> Option<Error> {
        self.failure.get().cloned()
    }

    pub fn summary(&self) -> Result<Summary> {
        // An older summary lacks its last map or some of the fields after that, and a zero byte stands for each.
        let table = self.tree.begin_read()?.open_table(SUMMARY)?;
        let summary = table.get(())?.map(|row| decode(&[row.value(), &[0; 4]].concat()));
        summary.unwrap_or_else(|| Err(Error::Damaged("the index has no summary".into())))
    }

    /// The summary's secret, which is first drawn and stored if there is none.
    pub fn log_secret(&self) -> Result<u64> {
        let mut summary = self.summary()?;
        if summary.log_secret == 0 {
            summary.log_secret = rand::random_range(1..=u64::MAX);
            self.transact(summary, |_, _, _| Ok(()))?;
        }
        Ok(self.summary()?.log_secret)
    }

    /// The summary's totals. If it has none, they are first counted from the records, and stored.
    pub fn volume_bytes(&self) -> Result<VolumeBytes> {
        let summary = self.summary()?;
        if summary.volume_bytes.is_none() {
            let mut totals = VolumeBytes::default();
            for row in self.tree.begin_read()?.open_table(COMMITTED)?.iter()? {
                let (key, record) = row?;
                totals.add(key_of(key.value()), &decode(record.value())?);
            }
            self.transact(Summary { volume_bytes: Some(totals), ..summary }, |_, _, _| Ok(()))?;
        }
        Ok(self.summary()?.volume_bytes.unwrap_or_default())
    }

    /// Whether some committed block has only a CRC. It reads every record if none has.
    pub fn has_bare_crcs(&self) -> Result<bool> {
        for row in self.tree.begin_read()?.open_table(COMMITTED)?.iter()? {
            let record = decode_row(row?.1.value())?;
            if matches!(&record.checks, Checks::Crc(crcs) if crcs.len() > record.half_hashes.len()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[cfg(test)]
    pub fn forget_volume_bytes(&self) {
        self.transact(Summary { volume_bytes: None, ..self.summary().unwrap() }, |_, _, _| Ok(())).unwrap();
    }

    /// The first `limit` ranges that end above `after`. `uncheckpointed` are the chain's versions that override the
    /// index's.
    pub fn digests(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        limit: usize,
        uncheckpointed: &[(ChunkId, Option<Version>)],
    ) -> Result<Vec<RangeDigest>> {
        let transaction = self.begin_reading(chain)?;
        digests::read(
            &transaction,
            checkpointed_position(&transaction)?,
            (chain, after),
            limit,
            uncheckpointed,
        )
    }

    pub fn has_all_digests(&self) -> Result<bool> {
        let transaction = self.tree.begin_read()?;
        digests::is_complete(&transaction, checkpointed_position(&transaction)?)
    }

    /// Computes one step of the missing digests. It must not run during a checkpoint.
    pub fn build_some_digests(&self) -> Result<()> {
        self.transact(self.summary()?, |_, _, digests| digests.build_some())
    }

    #[cfg(test)]
    pub fn forget_digests(&self) {
        let transaction = self.tree.begin_write().unwrap();
        digests::forget(&transaction);
        transaction.commit().unwrap();
    }

    fn begin_reading(&self, chain: ChainId) -> Result<ReadTransaction> {
        if self.outdated.contains(&chain) {
            return Err(Error::Damaged(format!(
                "the log changes a damaged part of the index, in chain {chain}"
            )));
        }
        Ok(self.tree.begin_read()?)
    }

    pub fn committed(&self, key: Key) -> Result<Option<Arc<Record>>> {
        get(&self.begin_reading(key.0)?.open_table(COMMITTED)?, key)
    }

    pub fn state(&self, key: Key) -> Result<Option<ChunkState>> {
        get_state(&self.begin_reading(key.0)?.open_table(COMMITTED)?, key)
    }

    pub fn list(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        limit: usize,
    ) -> Result<Vec<(ChunkId, ChunkState)>> {
        let table = self.begin_reading(chain)?.open_table(COMMITTED)?;
        let (start, end) = chain_range(chain, after);
        let rows = table.range((start.map(stored), end.map(stored)))?.take(limit);
        rows.map(|row| {
            let (key, record) = row?;
            Ok((key_of(key.value()).1, decode(record.value())?))
        })
        .collect()
    }

    /// Every chunk that has a staged version.
    pub fn staged(&self) -> Result<Vec<(Key, Entry)>> {
        let current = self.staged_records()?.into_iter().filter(|(key, _)| !self.outdated.contains(&key.0));
        current
            .map(|(key, record)| Ok((key, Entry { committed: self.committed(key)?, staged: Some(record) })))
            .collect()
    }

    fn staged_records(&self) -> Result<Vec<(Key, Arc<Record>)>> {
        let table = self.tree.begin_read()?.open_table(STAGED)?;
        let records = table.iter()?.map(|row| {
            let (key, record) = row?;
            Ok((key_of(key.value()), decode_row(record.value())?))
        });
        records.collect()
    }

    pub fn for_each_used(&self, mut visit: impl FnMut(Run) -> Result<()>) -> Result<()> {
        let table = self.tree.begin_read()?.open_table(USED)?;
        table.iter()?.try_for_each(|row| {
            let (start, end) = row?;
            visit(start.value()..end.value())
        })
    }

    /// Durably applies the log's changes from the last checkpoint up to `end`.
    pub fn checkpoint(&self, changes: &[(Key, Change)], end: Position) -> Result<()> {
        self.transact(self.summary()?, |transaction, summary, digests| {
            summary.checkpointed = end;
            apply(transaction, summary, digests, changes)
        })
    }

    /// As [`Self::checkpoint`], for a [frozen](Self::open_frozen) index. It leaves out the chains that have damaged pages, and
    /// does not keep track of the used space. The totals still show how far those chains had come.
    pub fn checkpoint_intact_chains(&mut self, changes: Vec<(Key, Change)>, end: Position) -> Result<()> {
        let staged = self.staged_records()?.into_iter().map(|((chain, _), _)| chain);
        let changed = changes.iter().map(|&((chain, _), _)| chain).chain(staged);
        self.outdated = changed.filter(|&chain| self.known_pages.may_lack(chain)).collect();
        let (left_out, intact): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|(key, _)| self.outdated.contains(&key.0));
        self.transact(self.summary()?, |transaction, summary, digests| {
            summary.checkpointed = end;
            for ((chain, _), change) in left_out {
                summary.staged_versions.account(chain, &change);
                let staged = Entry::default().after(&change).records().next().cloned();
                summary.inventory.account(chain, &Entry::default(), &Entry { committed: None, staged });
            }
            apply_to_records(transaction, summary, digests, &intact).map(drop)
        })
    }

    fn transact(
        &self,
        mut summary: Summary,
        change: impl FnOnce(&WriteTransaction, &mut Summary, &mut Digests<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut transaction = self.tree.begin_write()?;
        transaction.set_quick_repair(true);
        let mut digests = Digests::open(&transaction, summary.checkpointed)?;
        change(&transaction, &mut summary, &mut digests)?;
        digests.close(summary.checkpointed)?;
        transaction.open_table(SUMMARY)?.insert((), &encode(&summary)[..])?;
        Ok(transaction.commit()?)
    }
}

/// Decodes only the start of the summary.
fn checkpointed_position(transaction: &ReadTransaction) -> Result<Position> {
    let summary = transaction.open_table(SUMMARY)?.get(())?.map(|row| decode(row.value()));
    summary.unwrap_or_else(|| Err(Error::Damaged("the index has no summary".into())))
}

fn apply(
    transaction: &WriteTransaction,
    summary: &mut Summary,
    digests: &mut Digests<'_>,
    changes: &[(Key, Change)],
) -> Result<()> {
    let outcomes = apply_to_records(transaction, summary, digests, changes)?;
    let mut used = transaction.open_table(USED)?;
    // What one chunk freed another may have taken, so all freeing comes first.
    let mut freed = outcomes.values().flat_map(|(before, after)| before.runs_beyond(after));
    freed.try_for_each(|run| mark_free(&mut used, run))?;
    let mut taken = outcomes.values().flat_map(|(before, after)| after.runs_beyond(before));
    taken.try_for_each(|run| mark_used(&mut used, run))
}

/// Goes through the changes in memory first, so that the tree sees only the outcome for each chunk. Returns each chunk's entry
/// before and after.
fn apply_to_records(
    transaction: &WriteTransaction,
    Summary { inventory, volume_bytes, staged_versions, .. }: &mut Summary,
    digests: &mut Digests<'_>,
    changes: &[(Key, Change)],
) -> Result<BTreeMap<Key, (Entry, Entry)>> {
    let (mut committed, mut staged) = (transaction.open_table(COMMITTED)?, transaction.open_table(STAGED)?);
    let mut outcomes = BTreeMap::<Key, (Entry, Entry)>::new();
    for &(key, ref change) in changes {
        staged_versions.account(key.0, change);
        if matches!(change, Change::ForgetChain) {
            inventory.forget(key.0);
            continue;
        }
        let (first, before) = match outcomes.remove(&key) {
            Some(outcome) => outcome,
            None => {
                let entry = Entry { committed: get(&committed, key)?, staged: get(&staged, key)? };
                (entry.clone(), entry)
            }
        };
        let after = before.after(change);
        inventory.account(key.0, &before, &after);
        volume_bytes.iter_mut().for_each(|totals| totals.account(key, &before, &after));
        outcomes.insert(key, (first, after));
    }
    for (&key, (before, after)) in &outcomes {
        put(&mut committed, key, &before.committed, &after.committed)?;
        let versions =
            [before, after].map(|entry| entry.committed.as_ref().map(|record| record.state.version));
        digests.update(&committed, key, versions)?;
        put(&mut staged, key, &before.staged, &after.staged)?;
    }
    Ok(outcomes)
}

fn get(table: &impl ReadableTable<StoredKey, &'static [u8]>, key: Key) -> Result<Option<Arc<Record>>> {
    table.get(stored(key))?.map(|row| decode_row(row.value())).transpose()
}

/// Decodes only the start of the record.
fn get_state(table: &impl ReadableTable<StoredKey, &'static [u8]>, key: Key) -> Result<Option<ChunkState>> {
    table.get(stored(key))?.map(|row| decode(row.value())).transpose()
}

fn put(
    table: &mut Records<'_>,
    key: Key,
    before: &Option<Arc<Record>>,
    after: &Option<Arc<Record>>,
) -> Result<()> {
    match after {
        _ if before == after => None,
        Some(record) => table.insert(stored(key), &encode_row(record)[..])?,
        None => table.remove(stored(key))?,
    };
    Ok(())
}

fn used_before(used: &Table<'_, u64, u64>, address: u64) -> Result<Option<Run>> {
    Ok(used.range(..address)?.next_back().transpose()?.map(|(start, end)| start.value()..end.value()))
}

fn mark_used(used: &mut Table<'_, u64, u64>, run: Run) -> Result<()> {
    let start = match used_before(used, run.end)? {
        Some(before) if before.end > run.start => {
            return Err(Error::Damaged(format!("{run:?} is used twice")));
        }
        Some(before) if before.end == run.start => before.start,
        _ => run.start,
    };
    let end = used.remove(run.end)?.map_or(run.end, |end| end.value());
    used.insert(start, end)?;
    Ok(())
}

fn mark_free(used: &mut Table<'_, u64, u64>, run: Run) -> Result<()> {
    let around =
        used_before(used, run.end)?.filter(|around| around.start <= run.start && around.end >= run.end);
    let around = around.ok_or_else(|| Error::Damaged(format!("{run:?} is freed twice")))?;
    used.remove(around.start)?;
    for rest in [around.start..run.start, run.end..around.end].into_iter().filter(|rest| !rest.is_empty()) {
        used.insert(rest.start, rest.end)?;
    }
    Ok(())
}

/// The keys of a chain that follow `after`.
pub fn chain_range(chain: ChainId, after: Option<ChunkId>) -> (Bound<Key>, Bound<Key>) {
    let start =
        after.map_or(Bound::Included((chain, ChunkId::default())), |after| Bound::Excluded((chain, after)));
    (start, Bound::Included(key_of((chain.0, u64::MAX, u64::MAX, u64::MAX))))
}

fn stored((chain, chunk): Key) -> StoredKey {
    (chain.0, chunk.inode.0, chunk.generation, chunk.index)
}

fn key_of((chain, inode, generation, index): StoredKey) -> Key {
    (ChainId(chain), ChunkId { inode: InodeId(inode), generation, index })
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(postcard::take_from_bytes(bytes)?.0)
}
