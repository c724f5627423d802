//! The process: its drives, and finding the replica that a message is for.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use catena_chunks::{Drive, Error, Options};
use catena_types::{ChainId, ChainVersion, Moment, TargetId};
use catena_wire::manager::{Manager, Request, Response};
use catena_wire::{Endpoint, Leader};
use parking_lot::{Mutex, RwLock};

use crate::Config;
use crate::admission::Admission;
use crate::congestion::Congestion;
use crate::heartbeat::Nudge;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::slot::Slot;
use crate::target::Target;

/// Long enough for the manager to have taken a failed target out of its chains.
const REFORMAT_AFTER: Duration = Duration::from_secs(5);

pub struct Server {
    pub config: Config,
    pub endpoint: Endpoint,
    pub nudge: Nudge,
    pub admission: Admission,
    /// Those that bytes are being sent to. They share one link, whichever drives they read.
    pub readers: AtomicU32,
    pub metrics: Metrics,
    /// Each replica has a copy of its own, and goes by that.
    pub lease_until: Mutex<Moment>,
    pub congestion: Congestion,
    pub peers: Arc<Peers>,
    /// One for each drive.
    bays: Vec<RwLock<Bay>>,
}

enum Bay {
    InUse(Arc<Target>),
    /// The drive waits to be started over.
    Damaged,
    /// The drive could not be opened. Its data may be whole, so it is left alone.
    Failed,
}

impl Bay {
    fn target(&self) -> Option<&Arc<Target>> {
        if let Self::InUse(target) = self { Some(target) } else { None }
    }

    fn is_damaged(&self) -> bool {
        matches!(self, Self::Damaged) || self.target().is_some_and(|target| target.is_damaged())
    }
}

impl Server {
    pub fn open(config: Config, endpoint: Endpoint) -> anyhow::Result<Self> {
        let bays = config.drives.iter().map(|_| RwLock::new(Bay::Failed)).collect();
        let server = Self {
            peers: Peers::new(&endpoint).into(),
            nudge: Nudge::default(),
            admission: Admission::default(),
            readers: 0.into(),
            metrics: Metrics::default(),
            lease_until: Mutex::default(),
            congestion: Congestion::default(),
            bays,
            config,
            endpoint,
        };
        let opened: Vec<_> = std::thread::scope(|scope| {
            let open = |directory: &Path| {
                Drive::open(directory, server.endpoint.credentials.cluster(), server.options())
            };
            let opening: Vec<_> =
                server.config.drives.iter().map(|directory| scope.spawn(move || open(directory))).collect();
            opening.into_iter().map(|thread| thread.join().expect("opening a drive does not panic")).collect()
        });
        for (bay, drive) in opened.into_iter().enumerate() {
            let directory = server.config.drives[bay].display();
            match drive {
                Err(error @ (Error::Damaged(_) | Error::Failed(_))) => {
                    tracing::error!(%directory, %error, "serving without this drive");
                    if matches!(error, Error::Damaged(_)) {
                        *server.bays[bay].write() = Bay::Damaged;
                    }
                }
                drive => {
                    server.insert(bay, drive.with_context(|| format!("cannot use the drive {directory}"))?)
                }
            }
        }
        let has_hope = server.bays.iter().any(|bay| !matches!(*bay.read(), Bay::Failed));
        ensure!(has_hope, "no drive can be opened; the lines above say why");
        Ok(server)
    }

    /// With the position of each one's drive.
    pub fn targets(&self) -> impl Iterator<Item = (u16, Arc<Target>)> + '_ {
        (0..).zip(&self.bays).filter_map(|(position, bay)| Some((position, bay.read().target()?.clone())))
    }

    pub fn lease_left(&self) -> Duration {
        *self.lease_until.lock() - Moment::now()
    }

    pub fn target(&self, id: TargetId) -> Option<Arc<Target>> {
        self.bays.iter().find_map(|bay| bay.read().target().filter(|target| target.id == id).cloned())
    }

    /// A sender that knows a newer chain version than the replica does brings the next heartbeat forward.
    pub fn find(&self, target: TargetId, chain: ChainId, version: ChainVersion) -> Option<Arc<Slot>> {
        let slot = self.target(target)?.slot(chain);
        if slot.as_ref().is_none_or(|slot| slot.chain().version < version) {
            self.nudge.send();
        }
        slot
    }

    /// A drive whose index is damaged cannot say what it holds, so it starts over as a new, empty target
    /// and is filled again. That destroys its data, and so waits until no chain is short of a holder.
    pub fn replace_damaged_drives(&self) -> ! {
        let manager = Leader::<Manager>::new(&self.endpoint, &self.config.managers);
        loop {
            for (_, target) in self.targets().filter(|(_, it)| it.is_worn.load(Relaxed) && !it.has_failed()) {
                if matches!(ask(&manager, &Request::Condemn(target.id)), Some(Response::Done)) {
                    target.drive.condemn();
                }
            }
            let damaged: Vec<_> =
                (0..self.bays.len()).filter(|&bay| self.bays[bay].read().is_damaged()).collect();
            std::thread::sleep(REFORMAT_AFTER);
            if !damaged.is_empty() && every_chain_is_served(&manager) {
                damaged.into_iter().for_each(|bay| self.reformat(bay));
            }
        }
    }

    fn reformat(&self, bay: usize) {
        let old = std::mem::replace(&mut *self.bays[bay].write(), Bay::Damaged);
        // Closing a drive waits for the disk, and the heartbeat must not wait for this lock meanwhile.
        drop(old);
        let directory = &self.config.drives[bay];
        // This fails, and is tried again, until the old target's last thread has let go of the drive.
        match Drive::reformat(directory, self.endpoint.credentials.cluster(), self.options()) {
            Ok(drive) => self.insert(bay, drive),
            Err(error) => {
                tracing::warn!(directory = %directory.display(), %error, "cannot start the drive over yet")
            }
        }
    }

    fn insert(&self, bay: usize, drive: Drive) {
        tracing::info!(directory = %self.config.drives[bay].display(), target = %drive.id(), "opened a drive");
        let write_memory_bytes = (self.config.write_memory_mib as usize) << 20;
        *self.bays[bay].write() = Bay::InUse(Target::start(drive, self.peers.clone(), write_memory_bytes));
    }

    fn options(&self) -> Options {
        let capacity_bytes = self.config.drive_gib.map(|gib| (gib * f64::from(1 << 30)) as u64);
        Options {
            capacity_bytes,
            tally_directory: Some(self.config.run_dir.clone()),
            inject_faults: self.config.inject_faults,
        }
    }
}

fn ask(manager: &Leader<Manager>, request: &Request) -> Option<Response> {
    let limit = Duration::from_secs(2);
    manager.call_blocking(request, limit, Instant::now() + limit).ok()
}

fn every_chain_is_served(manager: &Leader<Manager>) -> bool {
    let status = ask(manager, &Request::Status);
    matches!(status, Some(Response::Status(status)) if status.unavailable.is_empty() && status.unproven.is_empty())
}
