//! Recovery, group commit and checkpoints: the order in which things reach the disk.
//!
//! There is no thread for group commit. Whoever needs a change to be durable and finds the log idle
//! writes everything that is queued; the others wait, and one of them writes the next batch.
//!
//! The catalog's lock is never held across I/O.

use std::mem;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise};

use crate::catalog::{Catalog, Ticket};
use crate::disk::data::{Data, FILE_STRIDE, WriteMode};
use crate::disk::directory::{Directory, INDEX_FILE, LOG_FILE};
use crate::disk::runs::Run;
use crate::disk::space::Space;
use crate::index::Index;
use crate::log::inline::{BatchData, PendingInline};
use crate::log::watermark::Watermark;
use crate::log::{Log, Position, Replay};
use crate::maintenance::Alarm;
use crate::record::{Change, Entry, Key};
use crate::{Error, Options, Result};

/// The part of the log that the index lacks.
struct Unfiled {
    start: Position,
    end: Position,
    /// Those that no checkpoint has taken yet.
    changes: Vec<(Key, Change)>,
}

pub struct Engine {
    pub catalog: Mutex<Catalog>,
    pub space: Mutex<Space>,
    pub data: Data,
    pub index: Index,
    pub log: Log,
    pending_inline: Mutex<PendingInline>,
    /// Held while space is allocated in the host.
    pub growing: Mutex<()>,
    pub log_alarm: Alarm,
    pub space_alarm: Alarm,
    /// Asks the background for a checkpoint, however little of the log is unfiled.
    pub is_checkpoint_wanted: AtomicBool,
    batch_written: Condvar,
    chunk_unlocked: Condvar,
    unfiled: Mutex<Unfiled>,
    /// Held during a checkpoint. It counts the changes that have been filed.
    filing: Mutex<Ticket>,
    commit_sequence: AtomicU64,
    pub watermark: Option<Watermark>,
    pub preallocates: bool,
    failure: OnceLock<Error>,
    /// Last, so that the lock outlasts the index's final writes.
    pub directory: Directory,
}

impl Engine {
    pub fn format(directory: &Directory, log_pages: u64) -> Result<()> {
        Log::format(&directory.create(LOG_FILE)?, log_pages)?;
        Index::format(directory.create(INDEX_FILE)?, log_pages)
    }

    pub fn recover(directory: Directory, options: &Options, index_cache_bytes: usize) -> Result<Self> {
        // A killed process may have left names that are visible but not yet durable.
        directory.sync()?;
        let index = Index::open(directory.open(INDEX_FILE)?, index_cache_bytes)?;
        let summary = index.summary()?;
        let log = Log::open(&directory, summary.log_pages)?;
        let Replay { changes, pieces, end } = log.replay(summary.filed)?;
        let data = Data::open(&directory, options)?;
        if end != summary.filed {
            data.restore(&pieces)?;
            index.file(&changes, end)?;
        }
        let capacity = options.capacity_bytes.unwrap_or(directory.host_space()?.0);
        Ok(Self {
            catalog: Catalog::new(index.summary()?.inventory, index.staged()?).into(),
            space: load_space(&index, &data, capacity)?.into(),
            data,
            index,
            pending_inline: PendingInline::new(log.change_limit_bytes() / 2).into(),
            log,
            growing: Mutex::default(),
            log_alarm: Alarm::default(),
            space_alarm: Alarm::default(),
            is_checkpoint_wanted: AtomicBool::new(false),
            batch_written: Condvar::new(),
            chunk_unlocked: Condvar::new(),
            unfiled: Unfiled { start: end, end, changes: Vec::new() }.into(),
            filing: Mutex::default(),
            commit_sequence: end.batches.into(),
            watermark: None,
            preallocates: options.preallocate,
            failure: OnceLock::new(),
            directory,
        })
    }

    pub fn commit_sequence(&self) -> u64 {
        self.commit_sequence.load(Ordering::Acquire)
    }

    pub fn health(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Any error that passes through here fails the drive for good.
    pub fn vital<T>(&self, result: std::result::Result<T, impl Into<Error>>) -> Result<T> {
        result.map_err(|error| {
            let first = self.failure.get_or_init(|| {
                let error = self.index.write_failure().unwrap_or_else(|| error.into());
                tracing::error!(drive = %self.directory.path().display(), "{error}");
                error
            });
            first.clone()
        })
    }

    /// A chunk's entry, with the lock under which it is current.
    pub fn entry(&self, key: Key) -> Result<(MutexGuard<'_, Catalog>, Entry)> {
        self.health()?;
        let mut catalog = self.catalog.lock();
        loop {
            if let Some(entry) = catalog.catalog_entry(key).map(|catalog_entry| catalog_entry.entry.clone()) {
                return Ok((catalog, entry));
            }
            let filed = catalog.filed;
            let look_up = || self.index.committed(key)?.map(|record| self.data.validate(record)).transpose();
            let committed = MutexGuard::unlocked(&mut catalog, || self.vital(look_up()))?;
            // A change made meanwhile has a slot, unless a checkpoint has taken it away again.
            if catalog.filed == filed && catalog.catalog_entry(key).is_none() {
                return Ok((catalog, Entry { committed, staged: None }));
            }
        }
    }

    /// Waits for the chunk's other changes to end, then claims it if its entry is `wanted`.
    pub fn lock_chunk(&self, key: Key, wanted: impl FnOnce(&Entry) -> bool) -> Result<Option<ChunkLock<'_>>> {
        loop {
            let (mut catalog, entry) = self.entry(key)?;
            if catalog.catalog_entry(key).is_some_and(|catalog_entry| catalog_entry.is_locked) {
                self.chunk_unlocked.wait(&mut catalog);
                continue;
            }
            return Ok(wanted(&entry).then(|| {
                catalog.lock_chunk(key, entry.clone());
                ChunkLock { engine: self, key, entry, done: None }
            }));
        }
    }

    /// Spreads `bytes` over `runs`. They are durable once any change that is submitted later is.
    pub fn write(&self, runs: &[Run], bytes: &[u8], mode: WriteMode) -> Result<()> {
        self.vital(self.data.write(runs, bytes, mode))?;
        self.pending_inline.lock().add(runs, bytes);
        Ok(())
    }

    /// Returns once every change made so far is durable.
    pub fn flush(&self) -> Result<()> {
        let mut catalog = self.catalog.lock();
        let ticket = catalog.submitted;
        while catalog.durable < ticket {
            self.health()?;
            if catalog.logging {
                self.batch_written.wait(&mut catalog);
                continue;
            }
            catalog.logging = true;
            let (changes, last) = (mem::take(&mut catalog.queue), catalog.submitted);
            if MutexGuard::unlocked(&mut catalog, || self.vital(self.write_batches(changes))).is_ok() {
                catalog.durable = last;
            }
            catalog.logging = false;
            self.batch_written.notify_all();
        }
        self.health()
    }

    pub fn between_checkpoints(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let _filing = self.filing.lock();
        self.vital(self.health().and_then(|()| work()))
    }

    /// Runs `work` while the index has all that the log holds, and neither is being written.
    pub fn with_log_filed(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut catalog = self.catalog.lock();
        self.batch_written.wait_while(&mut catalog, |catalog| catalog.logging);
        catalog.logging = true;
        let filed_work = || self.checkpoint_beyond(0).and_then(|()| self.between_checkpoints(work));
        let outcome = MutexGuard::unlocked(&mut catalog, filed_work);
        catalog.logging = false;
        self.batch_written.notify_all();
        outcome
    }

    fn write_batches(&self, mut changes: Vec<(Key, Change)>) -> Result<()> {
        let mut batch_data = self.pending_inline.lock().take();
        if matches!(batch_data, BatchData::Synced) {
            self.data.sync()?;
        }
        while !changes.is_empty() {
            self.checkpoint_beyond(self.log.pages() / 2)?;
            let end = self.unfiled.lock().end;
            let (count, end) =
                self.log.append(end, &mem::replace(&mut batch_data, BatchData::EMPTY), &changes)?;
            let mut unfiled = self.unfiled.lock();
            unfiled.changes.extend(changes.drain(..count));
            unfiled.end = end;
            self.commit_sequence.store(end.batches, Ordering::Release);
        }
        self.watermark.iter().try_for_each(|watermark| watermark.note(self.commit_sequence()))?;
        if self.unfiled_pages() > self.checkpoint_pages() {
            self.log_alarm.ring();
        }
        Ok(())
    }

    /// Checkpoints begin in the background at this many pages, well before writers must wait for one.
    pub fn checkpoint_pages(&self) -> u64 {
        self.log.pages() / 4
    }

    fn unfiled_pages(&self) -> u64 {
        let unfiled = self.unfiled.lock();
        unfiled.end.pages - unfiled.start.pages
    }

    /// Files the log into the index if more than `pages` of it are unfiled.
    pub fn checkpoint_beyond(&self, pages: u64) -> Result<()> {
        if self.unfiled_pages() <= pages {
            return Ok(());
        }
        let mut filed = self.filing.lock();
        self.health()?;
        if self.unfiled_pages() > pages {
            let mut unfiled = self.unfiled.lock();
            let (changes, end) = (mem::take(&mut unfiled.changes), unfiled.end);
            drop(unfiled);
            self.vital(self.data.sync())?;
            self.vital(self.index.file(&changes, end))?;
            if self.preallocates {
                self.vital(self.reserve_index())?;
            }
            self.measure()?;
            self.unfiled.lock().start = end;
            *filed += changes.len() as u64;
            self.catalog.lock().mark_filed(*filed);
        }
        Ok(())
    }
}

fn load_space(index: &Index, data: &Data, capacity: u64) -> Result<Space> {
    let lengths = data.file_lengths()?;
    let file_length = |file| lengths.get(&file).copied().unwrap_or(0);
    let mut space = Space::new(capacity);
    index.for_each_used(|run| {
        let file = run.start / FILE_STRIDE;
        if run.end % FILE_STRIDE > file_length(file) {
            return Err(Error::Damaged(format!("data file {file} is missing or has been cut short")));
        }
        space.load(Some(run), file_length);
        Ok(())
    })?;
    space.load(None, file_length);
    Ok(space)
}

/// The sole right to change one chunk. Dropping it publishes the change, if one was made.
pub struct ChunkLock<'a> {
    engine: &'a Engine,
    key: Key,
    pub entry: Entry,
    done: Option<(Change, Ticket)>,
}

impl ChunkLock<'_> {
    pub fn change_durably(mut self, change: Change) -> Result<()> {
        let ticket = self.engine.catalog.lock().submit(self.key, change.clone());
        self.engine.flush()?;
        self.done = Some((change, ticket));
        Ok(())
    }

    /// The caller sees to the flush.
    pub fn change_lazily(mut self, change: Change) {
        let ticket = self.engine.catalog.lock().submit(self.key, change.clone());
        self.done = Some((change, ticket));
    }
}

impl Drop for ChunkLock<'_> {
    fn drop(&mut self) {
        let mut catalog = self.engine.catalog.lock();
        match &self.done {
            Some((change, ticket)) => catalog.publish(self.key, change, *ticket),
            None => catalog.release(self.key),
        }
        self.engine.chunk_unlocked.notify_all();
    }
}

impl Drop for Engine {
    /// After a failed sync the page cache may hold bytes that never reached the device, and that it will not write
    /// again. The next opening must not believe them.
    fn drop(&mut self) {
        if self.health().is_err() {
            for file in [INDEX_FILE, LOG_FILE].iter().filter_map(|name| self.directory.open(name).ok()) {
                let _ = fadvise(file.handle(), 0, None, Advice::DontNeed);
            }
        }
    }
}
