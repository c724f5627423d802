//! Serves `syncfs` and `sync` through the [sync block](crate::fuse::sync_block), on a kernel that sends no `SYNCFS`.
//!
//! Invariant: writes are buffered only while the block is attended to and the [tripwire](crate::fuse::sync_errors) is set.
//! `syncfs` then either waits until they are saved, or fails.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::sync::mpsc::channel;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::buffering::Buffering;
use crate::fuse::abi::opcode;
use crate::fuse::sync_block::{Reader, Role, SyncBlock};
use crate::fuse::sync_errors::{Errand, HiddenFile};
use crate::fuse::{Device, DeviceNumber, Request, is_linux_at_least, processes};
use crate::kernel::nodes::ROOT_NODE;
use crate::kernel::write_backs::KEEPS_PAGES_IN_WRITE_BACK;
use crate::supervisor::protocol::{MountState, ROLE_VARIABLE, SETTINGS_VARIABLE};
use crate::supervisor::succession::this_program;
use crate::workers::Workers;

/// Set in a child that runs an [`Errand`], to its [`Orders`].
pub const ERRAND_VARIABLE: &str = "CATENA_SYNC_ERRAND";
/// A child that has not ended this long after the tripwire has arrived is waiting for its answer.
const MAX_TRIPWIRE_WAIT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_INTERVAL: Duration = Duration::from_secs(60);

/// The serving process's side of the sync block.
pub struct Syncs {
    pub block: SyncBlock,
    device: Arc<Device>,
    mount: MountState,
    /// The configuration file's text, for a child.
    settings: String,
    buffering: Buffering,
    workers: OnceLock<Arc<Workers>>,
    /// Held during a save.
    saving: Mutex<()>,
    /// What the last save that failed gave.
    errno: AtomicI32,
    /// The block no longer works.
    has_failed: Mutex<bool>,
    /// While a new mount is being prepared, the only other process that may enter it. A file that another opened meanwhile would
    /// never be buffered.
    sole_caller: Mutex<Option<u32>>,
    caller_changed: Condvar,
}

pub struct Start {
    /// No process has served the mount yet.
    pub is_first: bool,
    /// For tests on a kernel that cannot have one.
    pub needs_no_tripwire: bool,
}

#[derive(Serialize, Deserialize)]
struct Orders {
    errand: Errand,
    mount_point: Vec<u8>,
    number: DeviceNumber,
}

impl Syncs {
    /// Call before any request is served. From then on, `syncfs` waits for [`Self::serve_with`].
    pub fn start(
        block: SyncBlock,
        device: Arc<Device>,
        mount: MountState,
        settings: String,
        buffering: Buffering,
        Start { is_first, needs_no_tripwire }: Start,
    ) -> Result<Arc<Self>> {
        let reader = Reader::new(&block, Role::Serving)?;
        let syncs = Arc::new(Self {
            block,
            device,
            mount,
            settings,
            buffering,
            workers: OnceLock::new(),
            saving: Mutex::default(),
            errno: libc::EIO.into(),
            has_failed: false.into(),
            sole_caller: is_first.then(std::process::id).into(),
            caller_changed: Condvar::new(),
        });
        let attending = syncs.clone();
        std::thread::Builder::new().name("syncs".into()).spawn(move || attending.attend(reader))?;
        syncs.block.make_dirty().unwrap_or_else(|error| syncs.note_failure(&error));
        if !can_have_tripwire() {
            syncs.decide(needs_no_tripwire);
        } else if syncs.has_tripwire() {
            syncs.decide(true);
        }
        Ok(syncs)
    }

    /// The first process waits until the mount is prepared, so that its first writes are buffered.
    pub fn serve_with(self: &Arc<Self>, workers: Arc<Workers>) -> std::io::Result<()> {
        self.workers.get_or_init(|| workers);
        let is_first = self.sole_caller.lock().is_some();
        let sets_tripwire = can_have_tripwire() && !self.has_tripwire();
        if !sets_tripwire && !is_first {
            return Ok(());
        }
        let (syncs, (running, ended)) = (self.clone(), channel::<()>());
        let prepare = move || {
            let outcome = syncs.prepare(sets_tripwire);
            if let Err(error) = &outcome {
                tracing::warn!("cannot prepare the mount for syncfs: {error:#}");
            }
            if sets_tripwire {
                syncs.decide(outcome.is_ok());
            }
            drop(running);
        };
        std::thread::Builder::new().name("tripwire".into()).spawn(prepare)?;
        let _ = ended.recv_timeout(if is_first { MAX_TRIPWIRE_WAIT } else { Duration::ZERO });
        self.admit(None);
        Ok(())
    }

    /// `None` admits all callers, for good.
    fn admit(&self, caller: Option<u32>) {
        let mut sole_caller = self.sole_caller.lock();
        *sole_caller = sole_caller.and(caller);
        self.caller_changed.notify_all();
    }

    fn decide(&self, is_covered: bool) {
        let has_failed = self.has_failed.lock();
        self.buffering.decide(is_covered && !*has_failed);
    }

    fn has_tripwire(&self) -> bool {
        let unique = self.block.tripwire();
        unique != 0 && self.device.reclaim(unique)
    }

    fn prepare(&self, sets_tripwire: bool) -> Result<()> {
        let mut child = self.child(Errand::Prepare { sets_tripwire })?.spawn()?;
        self.admit(Some(child.id()));
        let mut arrived = None;
        while child.try_wait()?.is_none() {
            // A vendor's kernel may have the write-backs of Linux 6.16.
            if self.has_tripwire() && arrived.get_or_insert_with(Instant::now).elapsed() > MAX_TRIPWIRE_WAIT {
                self.device.reply(self.block.tripwire(), Err(Errno::IO));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        check(&child.wait_with_output()?)?;
        // The child has only queued it.
        let began = Instant::now();
        while sets_tripwire && !self.has_tripwire() {
            ensure!(began.elapsed() < MAX_TRIPWIRE_WAIT, "the kernel keeps no write-back pending");
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits for the save in progress. None begins until the guard is dropped.
    pub fn stop_saving(&self, limit: Duration) -> Option<MutexGuard<'_, ()>> {
        self.saving.try_lock_for(limit)
    }

    /// `None` for a request that is the adapter's. The tripwire gets no reply.
    pub fn answer(&self, request: &Request) -> Option<rustix::io::Result<Option<Vec<u8>>>> {
        // Every path begins with this request.
        if request.header.opcode == opcode::GETATTR && request.header.node == ROOT_NODE {
            let thread = request.header.pid;
            let must_wait = |sole: &mut Option<u32>| {
                sole.is_some_and(|it| it != thread) && !processes::are_siblings(std::process::id(), thread)
            };
            self.caller_changed.wait_while(&mut self.sole_caller.lock(), must_wait);
        }
        match HiddenFile::written_by(request.header) {
            Some(HiddenFile::Failing) => Some(Err(Errno::from_raw_os_error(self.errno.load(SeqCst)))),
            Some(HiddenFile::Tripwire) => {
                Some(self.block.record_tripwire(request.header.unique).map(|()| None).map_err(|_| Errno::IO))
            }
            None if request.header.opcode == opcode::SYNCFS => Some(Err(Errno::NOSYS)),
            None => HiddenFile::answer(request).map(|answer| Ok(Some(answer))),
        }
    }

    fn attend(&self, mut reader: Reader) {
        loop {
            let write_back = match reader.next(&self.block, IDLE_INTERVAL) {
                Ok(Some(write_back)) => write_back,
                Ok(None) => continue,
                Err(error) => {
                    self.note_failure(&error);
                    let _ = self.save();
                    return;
                }
            };
            self.block.make_dirty().unwrap_or_else(|error| self.note_failure(&error));
            let Some(outcome) = self.save() else { return };
            self.block.answer(write_back, outcome);
        }
    }

    /// The block's connection has been aborted, or its device made read-only.
    fn note_failure(&self, error: &std::io::Error) {
        tracing::error!("syncfs no longer reaches the mount, until it is mounted again: {error}");
        *self.has_failed.lock() = true;
        self.decide(false);
    }

    /// Returns the block's answer, or `None` if the mount is stopping. The supervisor then answers, once this process has
    /// saved everything or the tripwire has failed.
    fn save(&self) -> Option<rustix::io::Result<()>> {
        let (workers, _saving) = (self.workers.wait(), self.saving.lock());
        // The kernel's flusher writes the block too, about every 35 s, and a drop would lose the bytes of a read into a mapping.
        let outcome = workers.adapter.sync_all_with(|inode| workers.write_back_for_sync(inode));
        if workers.is_stopped() || self.device.has_ended() {
            return None;
        }
        Some(outcome.or_else(|errno| self.report(errno)))
    }

    /// Fails only if the error must go through the block instead.
    fn report(&self, errno: Errno) -> rustix::io::Result<()> {
        self.errno.store(errno.raw_os_error(), SeqCst);
        let reported = self.child(Errand::ReportFailure).and_then(|mut child| check(&child.output()?));
        reported.map_err(|error| {
            tracing::warn!("if several calls of syncfs are waiting, only one learns of the error: {error:#}");
            errno
        })
    }

    fn child(&self, errand: Errand) -> Result<std::process::Command> {
        let orders =
            Orders { errand, mount_point: self.mount.path.clone(), number: self.mount.device_number };
        let mut command = this_program();
        command.env(ERRAND_VARIABLE, serde_json::to_string(&orders)?).env(SETTINGS_VARIABLE, &self.settings);
        command.env_remove(ROLE_VARIABLE).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
        Ok(command)
    }
}

fn can_have_tripwire() -> bool {
    !is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK)
}

fn check(child: &std::process::Output) -> Result<()> {
    ensure!(child.status.success(), "{}: {}", child.status, String::from_utf8_lossy(&child.stderr).trim());
    Ok(())
}

/// The whole life of a child. `orders` is the value of [`ERRAND_VARIABLE`].
pub fn run_errand(orders: &str) -> Result<()> {
    let Orders { errand, mount_point, number } = serde_json::from_str(orders).context(ERRAND_VARIABLE)?;
    errand.run(Path::new(OsStr::from_bytes(&mount_point)), number)
}
