//! Recovery, group commit and checkpoints: the order in which things reach the disk.
//!
//! There is no thread for group commit. Whoever needs a change to be durable and finds the log idle
//! writes everything that is queued; the others wait, and one of them writes the next batch.
//!
//! The catalog's lock is never held across I/O.

use std::mem;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use catena_types::sabotage::Bug;
use catena_types::{ChainId, CheckKind, Feature, FormatLevel};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise};

use crate::catalog::{Catalog, Ticket};
use crate::disk::PAGE_BYTES;
use crate::disk::data::{Data, FILE_STRIDE, WriteMode};
use crate::disk::directory::{Directory, INDEX_FILE, LOG_FILE};
use crate::disk::runs::Run;
use crate::disk::space::{GRAIN_BYTES, Space};
use crate::index::{Index, KnownPages};
use crate::log::inline::{self, BatchData, PendingInline};
use crate::log::watermark::Watermark;
use crate::log::{Log, Position, Replay};
use crate::maintenance::Wakeup;
use crate::newest::NewestFile;
use crate::record::{Change, Entry, Key};
use crate::{Error, Options, Result};

/// The part of the log that no checkpoint has moved into the index yet.
struct Uncheckpointed {
    start: Position,
    end: Position,
    /// Its changes, except those that a running checkpoint has taken.
    changes: Vec<(Key, Change)>,
}

/// One drive's state, shared by [`crate::Drive`], its pins and reservations, and the background threads.
pub struct Engine {
    pub catalog: Mutex<Catalog>,
    pub space: Mutex<Space>,
    pub data: Data,
    pub index: Index,
    pub log: Log,
    newest: NewestFile,
    pending_inline: Mutex<PendingInline>,
    /// Held while space is allocated in the file system, or given back to it.
    pub growing: Mutex<()>,
    /// Held while freed space is on its way from the catalog to the allocator, so that a write which needs it waits for it.
    pub reclaiming: Mutex<()>,
    /// The chain of each call of [`crate::Drive::overdrawing`] that is running.
    pub overdrawing: Mutex<Vec<ChainId>>,
    pub log_wakeup: Wakeup,
    pub space_wakeup: Wakeup,
    /// Asks the log's background thread for a checkpoint, however few changes are waiting for one.
    pub is_checkpoint_wanted: AtomicBool,
    batch_written: Condvar,
    chunk_unlocked: Condvar,
    uncheckpointed: Mutex<Uncheckpointed>,
    /// Held during a checkpoint. It counts the changes that have been moved into the index.
    checkpoint_lock: Mutex<Ticket>,
    commit_sequence: AtomicU64,
    /// What the directory has recorded.
    pub format_level: AtomicU16,
    pub watermark: Option<Watermark>,
    pub preallocates: bool,
    /// How much of the ring, from its start, can be written on a full file system. All of it if nothing is preallocated.
    pub allocated_log_pages: AtomicU64,
    failure: OnceLock<Error>,
    /// Last, so that the lock outlasts the index's final writes.
    pub directory: Directory,
}

impl Engine {
    pub fn format(directory: &Directory, log_pages: u64) -> Result<()> {
        Log::format(&directory.create(LOG_FILE)?, log_pages)?;
        Index::format(directory.create(INDEX_FILE)?, log_pages)
    }

    pub fn recover(
        directory: Directory,
        options: &Options,
        index_cache_bytes: usize,
        known_pages: Arc<KnownPages>,
    ) -> Result<Self> {
        // A killed process may have left names that are visible but not yet durable.
        directory.sync()?;
        let (data, is_salvaged) = (Data::open(&directory, options)?, known_pages.is_partial);
        let index = Index::open(directory.open(INDEX_FILE)?, index_cache_bytes, known_pages)?;
        let Replayed { index, log, start, end, is_frozen } = match replay(&directory, &data, index, false) {
            Err(error) if is_salvaged => {
                tracing::warn!(%error, "the log cannot be moved into the damaged index, so the drive takes no more data");
                replay(
                    &directory,
                    &data,
                    Index::open_frozen(directory.open(INDEX_FILE)?, index_cache_bytes)?,
                    true,
                )?
            }
            replayed => replayed?,
        };
        let newest = NewestFile::open(&directory)?;
        newest.save(&index)?;
        let capacity = options.capacity_bytes.unwrap_or(directory.file_system_space()?.0);
        let space = if is_frozen {
            all_space_as_used(&data, capacity)?
        } else {
            load_space(&index, &data, capacity)?
        };
        let stored_pages = directory.open(LOG_FILE)?.stored_bytes()? / PAGE_BYTES as u64;
        let allocated_log_pages =
            if options.preallocate { stored_pages.min(log.pages()) } else { log.pages() };
        Ok(Self {
            allocated_log_pages: allocated_log_pages.into(),
            catalog: Catalog::new(index.summary()?, index.volume_bytes()?, index.staged()?).into(),
            space: space.into(),
            data,
            index,
            pending_inline: PendingInline::new(log.change_limit_bytes() / 2).into(),
            log,
            newest,
            growing: Mutex::default(),
            reclaiming: Mutex::default(),
            overdrawing: Mutex::default(),
            log_wakeup: Wakeup::default(),
            space_wakeup: Wakeup::default(),
            is_checkpoint_wanted: AtomicBool::new(false),
            batch_written: Condvar::new(),
            chunk_unlocked: Condvar::new(),
            uncheckpointed: Uncheckpointed { start, end, changes: Vec::new() }.into(),
            checkpoint_lock: Mutex::default(),
            commit_sequence: end.batches.into(),
            format_level: directory.format_level().0.into(),
            watermark: None,
            preallocates: options.preallocate,
            failure: OnceLock::new(),
            directory,
        })
    }

    pub fn commit_sequence(&self) -> u64 {
        self.commit_sequence.load(Ordering::Acquire)
    }

    /// The kind of check that a new chunk gets.
    pub fn check_kind(&self) -> CheckKind {
        CheckKind::at(FormatLevel(self.format_level.load(Ordering::Relaxed)))
    }

    pub fn allows(&self, feature: Feature) -> bool {
        FormatLevel(self.format_level.load(Ordering::Relaxed)).allows(feature)
    }

    pub fn health(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// If `result` is an error, fails the drive until it is opened again, and returns the drive's first failure.
    pub fn fail_on_error<T>(&self, result: std::result::Result<T, impl Into<Error>>) -> Result<T> {
        result.map_err(|error| {
            let first = self.failure.get_or_init(|| {
                let error = self.index.failure().unwrap_or_else(|| error.into());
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
            let checkpointed = catalog.checkpointed;
            let look_up = || self.index.committed(key)?.map(|record| self.data.validate(record)).transpose();
            let committed = MutexGuard::unlocked(&mut catalog, || self.fail_on_error(look_up()))?;
            // A change made during the lookup has a catalog entry, unless a checkpoint has removed that entry again.
            if catalog.checkpointed == checkpointed && catalog.catalog_entry(key).is_none() {
                return Ok((catalog, Entry { committed, staged: None }));
            }
        }
    }

    /// Waits for the chunk's other changes to end, then locks it if its entry is `wanted`.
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
        self.fail_on_error(self.data.write(runs, bytes, mode))?;
        self.pending_inline.lock().add(runs, bytes, self.allows(Feature::ShortAppends));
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
            if MutexGuard::unlocked(&mut catalog, || self.fail_on_error(self.write_batches(changes))).is_ok()
            {
                catalog.durable = last;
            }
            catalog.logging = false;
            self.batch_written.notify_all();
        }
        self.health()
    }

    /// Runs `work` while no checkpoint is running. An error fails the drive.
    pub fn between_checkpoints(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let _checkpoint_lock = self.checkpoint_lock.lock();
        self.fail_on_error(self.health().and_then(|()| work()))
    }

    /// Runs `work` while the index has all that the log holds, and neither is being written.
    pub fn with_log_checkpointed(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut catalog = self.catalog.lock();
        self.batch_written.wait_while(&mut catalog, |catalog| catalog.logging);
        catalog.logging = true;
        let checkpoint_and_work = || self.checkpoint_beyond(0).and_then(|()| self.between_checkpoints(work));
        let outcome = MutexGuard::unlocked(&mut catalog, checkpoint_and_work);
        catalog.logging = false;
        self.batch_written.notify_all();
        outcome
    }

    fn write_batches(&self, mut changes: Vec<(Key, Change)>) -> Result<()> {
        let mut batch_data = self.pending_inline.lock().take();
        if matches!(batch_data, BatchData::InDataFiles) {
            self.data.sync()?;
        }
        while !changes.is_empty() {
            self.make_room_in_log()?;
            let end = self.uncheckpointed.lock().end;
            let (count, end) = self.log.append(
                end,
                self.free_log_pages(),
                &mem::replace(&mut batch_data, BatchData::EMPTY),
                &changes,
            )?;
            let mut uncheckpointed = self.uncheckpointed.lock();
            uncheckpointed.changes.extend(changes.drain(..count));
            uncheckpointed.end = end;
            self.commit_sequence.store(end.batches, Ordering::Release);
        }
        self.watermark.iter().try_for_each(|watermark| watermark.save(self.commit_sequence()))?;
        if self.uncheckpointed_pages() > self.checkpoint_pages() {
            self.log_wakeup.wake();
        }
        Ok(())
    }

    /// If the file system has no room for the rest of the ring, the log goes back to the ring's start early. Nothing may be
    /// appended meanwhile.
    pub fn make_room_in_log(&self) -> Result<()> {
        let end = self.uncheckpointed.lock().end;
        let is_cramped = !self.preallocate_log(end.pages)?;
        if is_cramped && end.pages % self.log.pages() >= self.allocated_log_pages.load(Ordering::Relaxed) / 4
        {
            self.checkpoint_beyond(0)?;
            if self.uncheckpointed_pages() == 0 {
                self.uncheckpointed.lock().end = self.log.next_lap(end);
                self.checkpoint_beyond(0)?;
            }
        }
        self.checkpoint_beyond(self.log.pages() / 2)
    }

    /// How much the log can take before it needs a checkpoint, or more space in the file system.
    pub fn free_log_pages(&self) -> u64 {
        let Uncheckpointed { start, end, .. } = *self.uncheckpointed.lock();
        let (ring, allocated) = (self.log.pages(), self.allocated_log_pages.load(Ordering::Relaxed));
        let free = ring.saturating_sub(end.pages - start.pages);
        if allocated < ring { free.min(allocated.saturating_sub(end.pages % ring)) } else { free }
    }

    /// Checkpoints begin in the background at this many pages, well before writers must wait for one.
    pub fn checkpoint_pages(&self) -> u64 {
        self.log.pages() / 4
    }

    fn uncheckpointed_pages(&self) -> u64 {
        let uncheckpointed = self.uncheckpointed.lock();
        uncheckpointed.end.pages - uncheckpointed.start.pages
    }

    /// Takes a checkpoint if more than `pages` of the log are waiting for one. One that finds the file system full frees
    /// none of the log, and no other begins until it has been completed.
    pub fn checkpoint_beyond(&self, pages: u64) -> Result<()> {
        if self.uncheckpointed_pages() <= pages && !self.index.is_behind() {
            return Ok(());
        }
        let mut checkpointed = self.checkpoint_lock.lock();
        self.health()?;
        if self.index.is_behind() {
            if !self.fail_on_error(self.index.catch_up())? {
                return Ok(());
            }
            self.free_log_before(self.fail_on_error(self.index.summary())?.checkpointed)?;
        }
        if self.uncheckpointed_pages() > pages {
            let mut uncheckpointed = self.uncheckpointed.lock();
            let (changes, end) = (mem::take(&mut uncheckpointed.changes), uncheckpointed.end);
            drop(uncheckpointed);
            self.fail_on_error(self.data.sync())?;
            self.fail_on_error(self.index.checkpoint(&changes, end))?;
            if self.preallocates {
                self.fail_on_error(self.preallocate_index())?;
            }
            self.measure()?;
            if !self.index.is_behind() || Bug::LogFreedBeforeIndex.is_on() {
                self.free_log_before(end)?;
            }
            *checkpointed += changes.len() as u64;
            self.catalog.lock().mark_checkpointed(*checkpointed);
        }
        Ok(())
    }

    fn free_log_before(&self, checkpointed: Position) -> Result<()> {
        self.fail_on_error(self.log.sync_mirror_now())?;
        self.fail_on_error(self.newest.save(&self.index))?;
        self.uncheckpointed.lock().start = checkpointed;
        Ok(())
    }
}

/// An index that has taken in its log. The log must keep its part from `start` to `end`.
struct Replayed {
    index: Index,
    log: Log,
    start: Position,
    end: Position,
    is_frozen: bool,
}

fn replay(directory: &Directory, data: &Data, mut index: Index, is_frozen: bool) -> Result<Replayed> {
    let summary = index.summary()?;
    let log = Log::open(directory, summary.log_pages, index.log_secret()?)?;
    let Replay { changes, pieces, end } = log.replay(summary.checkpointed)?;
    if end != summary.checkpointed {
        data.restore(&inline::still_used(pieces, &changes))?;
    }
    if is_frozen {
        index.checkpoint_intact_chains(changes, end)?;
    } else if end != summary.checkpointed {
        index.checkpoint(&changes, end)?;
    }
    // A staged chunk's committed record may be on a damaged page.
    index.staged()?;
    let start = if index.is_behind() { summary.checkpointed } else { end };
    Ok(Replayed { index, log, start, end, is_frozen })
}

/// A frozen index does not know which space the log's changes have taken, so none may be reused or given back.
fn all_space_as_used(data: &Data, capacity: u64) -> Result<Space> {
    let mut space = Space::new(capacity);
    for (file, length) in data.file_lengths()? {
        let start = file * FILE_STRIDE;
        space.load(Some(start..start + length.next_multiple_of(GRAIN_BYTES)), |_| 0);
    }
    space.load(None, |_| 0);
    Ok(space)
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

    /// As [`Self::change_durably`] for each, with one sync for all.
    pub fn change_all_durably(changes: Vec<(Self, Change)>) -> Result<()> {
        let Some(engine) = changes.first().map(|(lock, _)| lock.engine) else { return Ok(()) };
        let submit = |(lock, change): &(Self, Change)| engine.catalog.lock().submit(lock.key, change.clone());
        let tickets = Vec::from_iter(changes.iter().map(submit));
        engine.flush()?;
        for ((mut lock, change), ticket) in changes.into_iter().zip(tickets) {
            lock.done = Some((change, ticket));
            drop(lock);
        }
        Ok(())
    }

    /// Queues the change without waiting for the log. The caller must flush it.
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
    /// again. Dropping those pages makes the next recovery read what the device really has.
    fn drop(&mut self) {
        if self.health().is_err() {
            for file in [INDEX_FILE, LOG_FILE].iter().filter_map(|name| self.directory.open(name).ok()) {
                let _ = fadvise(file.handle(), 0, None, Advice::DontNeed);
            }
        }
    }
}
