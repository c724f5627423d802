//! The drive's two background threads, and how it takes space from the file system and gives it back.
//!
//! One thread makes lazy changes durable and takes checkpoints. The other frees the space of replaced versions,
//! preallocates ahead of writers, and punches holes where space has stayed unused. On an idle drive both wake only a
//! few times a second.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use catena_types::Patch;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::disk::preallocate::index_preallocation_bytes;
use crate::disk::runs::{Run, length};
use crate::disk::slack::{Priority, Usage, overdraft_bytes, slack_bytes};
use crate::disk::space::{GRAIN_BYTES, Shortage, Space};
use crate::disk::unless_full;
use crate::engine::Engine;
use crate::log::MIRROR_LAG;
use crate::record::Key;
use crate::{Error, Result};

/// How long a lazy change waits for another write's batch, before it gets a batch and a sync of its own.
const LAZY_DELAY: Duration = Duration::from_millis(50);
/// How often the space of replaced versions is freed, while there is any.
const RECLAIM_INTERVAL: Duration = Duration::from_millis(125);
/// Preallocated space goes back to the file system once it has been unneeded for this long.
const SHRINK_INTERVAL: Duration = Duration::from_secs(2);
/// Allocating and punching block writes to the file, so they go in steps.
const STEP_BYTES: u64 = 64 << 20;
/// Drives that share a file system all see the same free space, so each takes only this fraction (1/n) at a time.
const FILE_SYSTEM_SHARES: u64 = 64;

/// Wakes one background thread early, or tells it to stop.
#[derive(Default)]
pub struct Wakeup {
    state: Mutex<WakeupState>,
    changed: Condvar,
}

#[derive(Default)]
struct WakeupState {
    is_woken: bool,
    stopped: bool,
}

impl Wakeup {
    pub fn wake(&self) {
        if !std::mem::replace(&mut self.state.lock().is_woken, true) {
            self.changed.notify_one();
        }
    }

    fn stop(&self) {
        self.state.lock().stopped = true;
        self.changed.notify_one();
    }

    /// Waits for a wake-up or the timeout. Returns false once stopped.
    fn wait(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_woken && !state.stopped, timeout);
        state.is_woken = false;
        !state.stopped
    }

    /// Waits out the timeout, ignoring wake-ups. Returns false once stopped.
    fn sleep(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.stopped, timeout);
        !state.stopped
    }
}

/// Stops the threads when it is dropped.
pub struct Maintenance {
    engine: Arc<Engine>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl Maintenance {
    pub fn start(engine: Arc<Engine>) -> Result<Self> {
        let mut maintenance = Self { engine, threads: Vec::new() };
        maintenance.spawn("drive-log", maintain_log)?;
        maintenance.spawn("drive-space", maintain_space)?;
        Ok(maintenance)
    }

    fn spawn(&mut self, name: &str, work: fn(&Engine) -> Result<()>) -> Result<()> {
        let engine = self.engine.clone();
        self.threads.push(
            thread::Builder::new().name(name.into()).spawn(move || engine.fail_on_error(work(&engine)))?,
        );
        Ok(())
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.engine.log_wakeup.stop();
        self.engine.space_wakeup.stop();
        // A thread's error is already the drive's failure.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn maintain_log(engine: &Engine) -> Result<()> {
    let mut has_all_digests = engine.index.has_all_digests()?;
    while engine.log_wakeup.wait(MIRROR_LAG / 2) {
        engine.log.sync_mirror()?;
        if !has_all_digests && engine.index_has_room(Priority::Write) {
            engine.between_checkpoints(|| engine.index.build_some_digests())?;
            has_all_digests = engine.index.has_all_digests()?;
        }
        let is_wanted = engine.is_checkpoint_wanted.swap(false, Ordering::Relaxed);
        engine.checkpoint_beyond(if is_wanted { 0 } else { engine.checkpoint_pages() })?;
        let ticket = engine.catalog.lock().submitted;
        if engine.log_wakeup.sleep(LAZY_DELAY) && engine.catalog.lock().durable < ticket {
            engine.flush()?;
        }
    }
    engine.flush()
}

fn maintain_space(engine: &Engine) -> Result<()> {
    let mut interval_end = Instant::now() + SHRINK_INTERVAL;
    let mut surplus = 0;
    let mut pause = Duration::ZERO;
    while engine.space_wakeup.wait(pause) {
        engine.health()?;
        let now = Instant::now();
        engine.reclaim();
        if now >= interval_end {
            surplus = engine.space.lock().end_interval();
            interval_end = now + SHRINK_INTERVAL;
            if engine.preallocates {
                engine.preallocate_index()?;
            }
        }
        let wanted = engine.space.lock().wanted_ahead();
        let busy = if wanted > 0 { engine.grow_ahead(wanted)? } else { engine.shrink(&mut surplus)? };
        pause = match busy {
            true => Duration::ZERO,
            false if engine.catalog.lock().has_pending_free() => RECLAIM_INTERVAL,
            false => SHRINK_INTERVAL / 2,
        };
    }
    Ok(())
}

impl Engine {
    /// Reserves `bytes` for a write, and first allocates them in the file system if necessary.
    pub fn reserve_space(&self, bytes: u64) -> Result<()> {
        if bytes == 0 {
            return Ok(());
        }
        if self.try_reserve_space(bytes).is_ok() {
            return Ok(());
        }
        self.space.lock().begin_waiting(bytes);
        let outcome = self.grow_and_reserve(bytes);
        self.space.lock().end_waiting(bytes);
        outcome
    }

    /// Each allocation waits for all the I/O to its file, and holds up new reads meanwhile. So one serves all the writes
    /// that are waiting.
    fn grow_and_reserve(&self, bytes: u64) -> Result<()> {
        let _growing = self.growing.lock();
        let wanted = || self.space.lock().wanted_now().max(bytes);
        loop {
            match self.try_reserve_space(bytes) {
                Ok(()) => return Ok(()),
                Err(Shortage::Preallocation) if self.grow(wanted())? => {}
                Err(_) => break,
            }
        }
        self.reclaim();
        self.space.lock().reserve_space(bytes, true).map_err(|_| Error::NoSpace)
    }

    /// Reserves space that [`Self::reserve_space`] has refused, from the slack.
    pub fn overdraw(&self, bytes: u64) -> Result<()> {
        let _growing = self.growing.lock();
        loop {
            let Usage { file_system_bytes: size, available_bytes, .. } = self.measure()?;
            let outcome = self.space.lock().overdraw(bytes);
            let spare = available_bytes.saturating_sub(slack_bytes(size) - overdraft_bytes(size));
            match outcome {
                Ok(()) => return Ok(()),
                Err(Shortage::Preallocation) if self.grow_within(spare, bytes)? => {}
                Err(_) => return Err(Error::NoSpace),
            }
        }
    }

    fn try_reserve_space(&self, bytes: u64) -> std::result::Result<(), Shortage> {
        let mut space = self.space.lock();
        space.reserve_space(bytes, false)?;
        if space.wanted_ahead() > 0 {
            self.space_wakeup.wake();
        }
        Ok(())
    }

    /// The allocator, with the file system's free space. While a run is being allocated or punched, a measurement would
    /// miss some part of it, so the last figure stands if that can explain the difference.
    pub fn measured_space(&self) -> MutexGuard<'_, Space> {
        let growing = self.growing.try_lock();
        let allocatable_bytes = self.allocatable_bytes().unwrap_or(0);
        let mut space = self.space.lock();
        let max_missed_bytes = if growing.is_some() { 0 } else { STEP_BYTES };
        let bytes =
            space.allocatable().clamp(allocatable_bytes, allocatable_bytes.saturating_add(max_missed_bytes));
        space.set_allocatable(bytes);
        space
    }

    /// What the drive may still take from the file system.
    fn allocatable_bytes(&self) -> Result<u64> {
        let usage = self.measure()?;
        Ok(usage.available_bytes.saturating_sub(slack_bytes(usage.file_system_bytes)))
    }

    /// Measures the file system and the index, and passes the result to the allocator.
    pub fn measure(&self) -> Result<Usage> {
        let (file_system_bytes, available_bytes) = self.fail_on_error(self.directory.file_system_space())?;
        let index_bytes = self.fail_on_error(self.index.stored_bytes())?;
        let wanted_bytes = if self.preallocates { index_preallocation_bytes(self.index.length()) } else { 0 };
        let index_shortage_bytes = wanted_bytes.saturating_sub(index_bytes);
        let is_log_preallocated = self.preallocates;
        let usage = Usage {
            file_system_bytes,
            available_bytes,
            index_bytes,
            index_shortage_bytes,
            is_log_preallocated,
        };
        self.space.lock().set_usage(usage);
        Ok(usage)
    }

    /// Refuses a patch whose record the index has no room for.
    pub fn admit_to_index(&self, key: Key, patch: Patch) -> Result<()> {
        if self.index_has_room(Priority::Write) {
            return Ok(());
        }
        let committed = self.entry(key)?.1.committed;
        let priority = Priority::of(patch, committed.as_deref());
        self.measure()?;
        if self.index_has_room(priority) {
            return Ok(());
        }
        if self.space.lock().index_has_room(priority, 0) {
            // Only the estimate for the changes that are still in the log is too large, and a checkpoint will replace
            // it with their real size. The caller may hold a replica's lock, so it must not wait for that.
            self.is_checkpoint_wanted.store(true, Ordering::Relaxed);
            self.log_wakeup.wake();
        }
        Err(Error::NoSpace)
    }

    pub fn index_has_room(&self, priority: Priority) -> bool {
        let catalog = self.catalog.lock();
        let uncheckpointed = catalog.submitted - catalog.checkpointed;
        drop(catalog);
        let log_pages = self.allocated_log_pages.load(Ordering::Relaxed);
        let fits_log =
            log_pages > 0 && (!self.index.is_behind() || priority.fits_log(self.free_log_pages(), log_pages));
        fits_log && self.space.lock().index_has_room(priority, uncheckpointed)
    }

    pub fn reclaim(&self) {
        let _reclaiming = self.reclaiming.lock();
        let runs = self.catalog.lock().reclaim();
        for run in runs {
            self.data.cache.forget(&run);
            self.space.lock().free(run);
        }
    }

    fn grow_ahead(&self, bytes: u64) -> Result<bool> {
        let growing = self.growing.lock();
        let grown = self.grow(bytes);
        MutexGuard::unlock_fair(growing);
        grown
    }

    /// Allocates up to `bytes` in the file system, and says whether it got any. The caller holds `growing`.
    fn grow(&self, bytes: u64) -> Result<bool> {
        self.grow_within(self.allocatable_bytes()?, bytes)
    }

    fn grow_within(&self, allocatable_bytes: u64, bytes: u64) -> Result<bool> {
        let grains = allocatable_bytes / GRAIN_BYTES;
        let bytes = bytes.min(STEP_BYTES).min(grains.div_ceil(FILE_SYSTEM_SHARES) * GRAIN_BYTES);
        let Some(run) = (bytes > 0).then(|| self.space.lock().take_hole(bytes)).flatten() else {
            return Ok(false);
        };
        let allocated = self.fail_on_error(self.data.allocate(&self.directory, &run))?;
        self.measure()?;
        if allocated {
            self.space.lock().add_preallocated(run);
        } else {
            // The file system may have allocated a part before it ran out.
            self.give_back(run)?;
        }
        Ok(allocated)
    }

    /// Gives one run back to the file system, and says whether there was one.
    fn shrink(&self, surplus: &mut u64) -> Result<bool> {
        // A write that needs this run waits for it, instead of finding no space.
        let growing = self.growing.lock();
        let mut space = self.space.lock();
        let run = space.take_unpunched().or_else(|| space.take_surplus(STEP_BYTES.min(*surplus)));
        drop(space);
        let Some(run) = run else { return Ok(false) };
        *surplus = surplus.saturating_sub(length(&run));
        self.give_back(run)?;
        MutexGuard::unlock_fair(growing);
        Ok(true)
    }

    fn give_back(&self, run: Run) -> Result<()> {
        // Splitting an extent can itself need space. The run is then allocated again, harmlessly, when it is next used.
        self.fail_on_error(unless_full(self.data.punch(&run)))?;
        self.space.lock().add_hole(run);
        Ok(())
    }
}
