//! The drive's two background threads, and its dealings in space with the host file system.
//!
//! One thread makes lazy changes durable and takes checkpoints. The other frees retired space, allocates
//! ahead of writers, and gives back what has lain unused. Both all but sleep on an idle drive.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use catena_types::Patch;
use parking_lot::{Condvar, Mutex};

use crate::disk::reserve::index_reserve_bytes;
use crate::disk::runs::{Run, length};
use crate::disk::slack::{Priority, Usage, slack_bytes};
use crate::disk::space::{GRAIN_BYTES, Shortage};
use crate::disk::unless_full;
use crate::engine::Engine;
use crate::log::MIRROR_LAG;
use crate::record::Key;
use crate::{Error, Result};

/// How long a lazy change waits for a batch that would carry it for nothing.
const LAZY_DELAY: Duration = Duration::from_millis(50);
/// How often retired space is freed, while there is any.
const RECLAIM_INTERVAL: Duration = Duration::from_millis(125);
/// Spare space goes back to the host once a whole period has had no use for it.
const PERIOD: Duration = Duration::from_secs(2);
/// Allocating and punching shut writers out of the file, so they go in steps.
const STEP_BYTES: u64 = 64 << 20;
/// Drives that share a host all see the same room in it, so each takes only a share at a time.
const HOST_SHARES: u64 = 64;

#[derive(Default)]
pub struct Alarm {
    state: Mutex<AlarmState>,
    changed: Condvar,
}

#[derive(Default)]
struct AlarmState {
    rung: bool,
    stopped: bool,
}

impl Alarm {
    pub fn ring(&self) {
        if !std::mem::replace(&mut self.state.lock().rung, true) {
            self.changed.notify_one();
        }
    }

    fn stop(&self) {
        self.state.lock().stopped = true;
        self.changed.notify_one();
    }

    /// Waits for a ring or the timeout. Returns false once stopped.
    fn wait(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.rung && !state.stopped, timeout);
        state.rung = false;
        !state.stopped
    }

    /// Waits out the timeout, whatever rings. Returns false once stopped.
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
        maintenance.spawn("drive-log", keep_log)?;
        maintenance.spawn("drive-space", keep_space)?;
        Ok(maintenance)
    }

    fn spawn(&mut self, name: &str, work: fn(&Engine) -> Result<()>) -> Result<()> {
        let engine = self.engine.clone();
        self.threads
            .push(thread::Builder::new().name(name.into()).spawn(move || engine.vital(work(&engine)))?);
        Ok(())
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.engine.log_alarm.stop();
        self.engine.space_alarm.stop();
        // A thread's error is already the drive's failure.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn keep_log(engine: &Engine) -> Result<()> {
    let mut has_all_digests = engine.index.has_all_digests()?;
    while engine.log_alarm.wait(MIRROR_LAG / 2) {
        engine.log.sync_mirror()?;
        if !has_all_digests && engine.index_has_room(Priority::Write) {
            engine.between_checkpoints(|| engine.index.build_some_digests())?;
            has_all_digests = engine.index.has_all_digests()?;
        }
        let is_wanted = engine.is_checkpoint_wanted.swap(false, Ordering::Relaxed);
        engine.checkpoint_beyond(if is_wanted { 0 } else { engine.checkpoint_pages() })?;
        let ticket = engine.catalog.lock().submitted;
        if engine.log_alarm.sleep(LAZY_DELAY) && engine.catalog.lock().durable < ticket {
            engine.flush()?;
        }
    }
    engine.flush()
}

fn keep_space(engine: &Engine) -> Result<()> {
    let mut period_end = Instant::now() + PERIOD;
    let mut surplus = 0;
    let mut pause = Duration::ZERO;
    let mut is_log_reserved = false;
    while engine.space_alarm.wait(pause) {
        engine.health()?;
        let now = Instant::now();
        engine.reclaim();
        if now >= period_end {
            surplus = engine.space.lock().end_period();
            period_end = now + PERIOD;
            if engine.preallocates {
                is_log_reserved = is_log_reserved || engine.reserve_log()?;
                engine.reserve_index()?;
            }
        }
        let wanted = engine.space.lock().wanted_ahead();
        let busy = if wanted > 0 { engine.grow_ahead(wanted)? } else { engine.shrink(&mut surplus)? };
        pause = match busy {
            true => Duration::ZERO,
            false if engine.catalog.lock().has_retired() => RECLAIM_INTERVAL,
            false => PERIOD / 2,
        };
    }
    Ok(())
}

impl Engine {
    /// Sets `bytes` aside for a write.
    pub fn promise(&self, bytes: u64) -> Result<()> {
        if bytes == 0 {
            return Ok(());
        }
        if self.try_promise(bytes).is_ok() {
            return Ok(());
        }
        let _growing = self.growing.lock();
        loop {
            match self.try_promise(bytes) {
                Ok(()) => return Ok(()),
                Err(Shortage::Spare) if self.grow(bytes)? => {}
                Err(_) => break,
            }
        }
        self.reclaim();
        self.space.lock().promise(bytes, true).map_err(|_| Error::NoSpace)
    }

    fn try_promise(&self, bytes: u64) -> std::result::Result<(), Shortage> {
        let mut space = self.space.lock();
        space.promise(bytes, false)?;
        if space.wanted_ahead() > 0 {
            self.space_alarm.ring();
        }
        Ok(())
    }

    /// What the drive may still take from the host.
    pub fn host_bytes(&self) -> Result<u64> {
        let usage = self.measure()?;
        Ok(usage.host_available.saturating_sub(slack_bytes(usage.host_size)))
    }

    /// Looks at the host file system and the index's size, and remembers what it finds.
    pub fn measure(&self) -> Result<Usage> {
        let (host_size, host_available) = self.vital(self.directory.host_space())?;
        let index_bytes = self.vital(self.index.stored_bytes())?;
        let has_reserve = index_bytes >= index_reserve_bytes(self.index.length());
        let usage = Usage { host_size, host_available, index_bytes, has_reserve };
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
            // Only the estimate for the unfiled changes is in the way, and a checkpoint will replace it with their
            // real size. The caller may hold a replica's lock, so it must not wait for that.
            self.is_checkpoint_wanted.store(true, Ordering::Relaxed);
            self.log_alarm.ring();
        }
        Err(Error::NoSpace)
    }

    fn index_has_room(&self, priority: Priority) -> bool {
        let catalog = self.catalog.lock();
        let unfiled = catalog.submitted - catalog.filed;
        drop(catalog);
        self.space.lock().index_has_room(priority, unfiled)
    }

    pub fn reclaim(&self) {
        let runs = self.catalog.lock().reclaim();
        for run in runs {
            self.data.cache.forget(&run);
            self.space.lock().free(run);
        }
    }

    fn grow_ahead(&self, bytes: u64) -> Result<bool> {
        let growing = self.growing.lock();
        let grown = self.grow(bytes);
        parking_lot::MutexGuard::unlock_fair(growing);
        grown
    }

    /// Allocates up to `bytes` in the host, and says whether it got any. The caller holds `growing`.
    fn grow(&self, bytes: u64) -> Result<bool> {
        let grains = self.host_bytes()? / GRAIN_BYTES;
        let bytes = bytes.min(STEP_BYTES).min(grains.div_ceil(HOST_SHARES) * GRAIN_BYTES);
        let Some(run) = (bytes > 0).then(|| self.space.lock().take_hole(bytes)).flatten() else {
            return Ok(false);
        };
        let allocated = self.vital(self.data.allocate(&self.directory, &run))?;
        self.measure()?;
        if allocated {
            self.space.lock().add_spare(run);
        } else {
            // The host may have given a part before it ran out.
            self.give_back(run)?;
        }
        Ok(allocated)
    }

    /// Gives one run back to the host, and says whether there was one.
    fn shrink(&self, surplus: &mut u64) -> Result<bool> {
        let mut space = self.space.lock();
        let run = space.take_unswept().or_else(|| space.take_surplus(STEP_BYTES.min(*surplus)));
        drop(space);
        let Some(run) = run else { return Ok(false) };
        *surplus = surplus.saturating_sub(length(&run));
        self.give_back(run).map(|()| true)
    }

    fn give_back(&self, run: Run) -> Result<()> {
        // Splitting an extent can itself need space. The run is then allocated again, harmlessly, when it is next used.
        self.vital(unless_full(self.data.punch(&run)))?;
        self.space.lock().add_hole(run);
        Ok(())
    }
}
