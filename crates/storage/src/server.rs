//! The process: its drives, and finding the replica that a message is for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catena_types::extension::Extensions;
use catena_types::{ChainId, ChainVersion, Moment, TargetId};
use catena_wire::conditions;
use catena_wire::manager::{Manager, Request, Response};
use catena_wire::{Endpoint, LeaderClient};
use parking_lot::Mutex;

use crate::Config;
use crate::admission::Admission;
use crate::bays::Bays;
use crate::congestion::Congestion;
use crate::heartbeat::HeartbeatTrigger;
use crate::metrics::Metrics;
use crate::replica::ReplicaHandle;
use crate::replica::peers::Peers;
use crate::target::Target;

const RECOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// How often the manager is asked whether a damaged drive may be reformatted.
const ASK_INTERVAL: Duration = Duration::from_secs(5);

/// The state that the request threads, the heartbeat and the drives' recovery share.
pub struct Server {
    pub config: Config,
    pub endpoint: Endpoint,
    pub heartbeat_trigger: HeartbeatTrigger,
    pub admission: Admission,
    /// How many readers are being sent bytes now. They share one link, whichever drives they read.
    pub readers: AtomicU32,
    pub metrics: Metrics,
    /// When the manager's last grant ends. Each replica checks its own lease.
    pub lease_until: Mutex<Moment>,
    /// As the latest grant lists them.
    pub overfull_volumes: Mutex<Vec<u16>>,
    /// For each volume of whose hosts' leases this server is a referee.
    pub extensions: Mutex<BTreeMap<u16, Extensions>>,
    pub congestion: Arc<Congestion>,
    pub peers: Arc<Peers>,
    pub bays: Arc<Bays>,
}

impl Server {
    pub fn open(config: Config, endpoint: Endpoint) -> anyhow::Result<Self> {
        let peers = Arc::new(Peers::new(&endpoint, Congestion::new(config.full_link_writes.into())));
        let bays = Bays::start(&config, endpoint.credentials.cluster(), peers.clone())?;
        Ok(Self {
            congestion: peers.congestion.clone(),
            peers,
            heartbeat_trigger: HeartbeatTrigger::default(),
            admission: Admission::default(),
            readers: 0.into(),
            metrics: Metrics::default(),
            lease_until: Mutex::default(),
            overfull_volumes: Mutex::default(),
            extensions: Mutex::default(),
            bays,
            config,
            endpoint,
        })
    }

    /// The open targets, each with its drive number.
    pub fn targets(&self) -> impl Iterator<Item = (u16, Arc<Target>)> {
        self.bays.targets().into_iter()
    }

    /// Whether any of its replicas is a member or the joiner of its chain.
    pub fn is_in_a_chain(&self) -> bool {
        self.targets().any(|(_, target)| {
            target.replicas().iter().map(|handle| handle.chain()).any(|chain| {
                chain.has_member(target.id)
                    || chain.joiner.is_some_and(|joiner| joiner.member.target == target.id)
            })
        })
    }

    pub fn lease_left(&self) -> Duration {
        *self.lease_until.lock() - Moment::now()
    }

    pub fn target(&self, id: TargetId) -> Option<Arc<Target>> {
        self.bays.target(id)
    }

    /// Finds a replica. If the sender knows a newer chain version than the replica does, triggers an early heartbeat.
    pub fn find(
        &self,
        target: TargetId,
        chain: ChainId,
        version: ChainVersion,
    ) -> Option<Arc<ReplicaHandle>> {
        let handle = self.target(target)?.replica(chain);
        if handle.as_ref().is_none_or(|handle| handle.chain().version < version) {
            self.heartbeat_trigger.send();
        }
        handle
    }

    /// Reopens drives that have failed. A drive whose index is damaged is reformatted as a new, empty target. That
    /// destroys its data, so it happens only if the manager allows it.
    pub fn recover_drives(&self) -> ! {
        let manager = LeaderClient::<Manager>::new(&self.endpoint, &self.config.managers);
        let mut ask_at = Instant::now();
        loop {
            if Instant::now() >= ask_at {
                ask_at = Instant::now() + ASK_INTERVAL;
                self.reformat_damaged_drives(&manager);
            }
            self.bays.reopen_failed(|target| may_reformat(&manager, target));
            self.raise_conditions();
            std::thread::sleep(RECOVERY_INTERVAL);
        }
    }

    /// Reports the troubles of drives that are still in service.
    fn raise_conditions(&self) {
        let working = || self.targets().filter(|(_, target)| !target.has_failed());
        let unsaved = working().find_map(|(_, target)| target.drive.unsaved_record());
        conditions::watch(
            "drive_records_unsaved",
            "a record that recovery needs cannot be saved",
            unsaved.map_or(Ok(()), Err),
        );
        let full = working().find(|(_, target)| target.drive.is_file_system_full());
        let full = full.map_or(Ok(()), |(number, _)| Err(format!("free some space on drive {number}")));
        conditions::watch("file_system_full", "another program has filled a drive's file system", full);
    }

    fn reformat_damaged_drives(&self, manager: &LeaderClient<Manager>) {
        for (_, target) in
            self.targets().filter(|(_, it)| it.has_lost_index_sectors.load(Relaxed) && !it.has_failed())
        {
            if may_reformat(manager, target.id) {
                target.drive.mark_damaged();
            }
        }
    }
}

fn may_reformat(manager: &LeaderClient<Manager>, target: TargetId) -> bool {
    let limit = Duration::from_secs(2);
    let answer = manager.call_blocking(&Request::AskToReformat(target), limit, Instant::now() + limit);
    matches!(answer, Ok(Response::Done))
}
