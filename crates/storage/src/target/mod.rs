//! One drive, and the replicas on it.

mod health;
mod inspect;
mod lineage;
mod lost_chunks;
mod maintenance;
mod meter;
pub(crate) mod orphans;
mod positions;
pub(crate) mod probe;
pub(crate) mod repair;
mod rest;
mod traffic;

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Event, Message, Renewal};
use catena_chunks::{Class, Drive, Error};
use catena_types::heartbeat::{FileSystem, Grant, TargetReport, low_space_bytes, reserve_bytes};
use catena_types::{Chain, ChainId, ChunkId, Moment, Payload, TargetId, Version};
use catena_wire::storage::MAX_TOGETHER;
use catena_wire::{ThreadPool, spawn_at_default_priority};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::Semaphore;

use self::health::RecentDamage;
use self::lineage::LineageGuard;
use self::lost_chunks::LostChunks;
use self::maintenance::Tombstones;
use self::meter::Meter;
use self::orphans::DamagedOrphans;
use self::positions::Positions;
use self::rest::Rest;
use crate::admission::Shares;
use crate::budget::Budget;
use crate::replica::ReplicaHandle;
use crate::replica::empty_stages::EmptyStages;
use crate::replica::inline_work;
use crate::replica::peers::Peers;

const MAX_QUEUED_INPUTS: usize = 16_384;
const INPUTS_BETWEEN_TICKS: usize = 1024;
/// More than a drive writes between two measurements of its space.
const MAX_BYTES_PER_TICK: u64 = 512 << 20;
/// With less to spare, something else on the file system could fill it between two ticks of a resting target.
const MIN_BYTES_TO_REST: u64 = 4 << 30;
/// A target whose thread has not ticked for this long counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(10);
const DISK_THREADS: usize = 64;
const COPY_THREADS: usize = 4;
/// Background work that has waited this long for an idle drive goes ahead anyway, so that it finishes.
const MAX_YIELD: Duration = Duration::from_millis(200);

/// Work for the target's own thread. That thread may wait for the drive, which the network's threads must not.
enum Input {
    Message(Arc<ReplicaHandle>, Box<Envelope>),
    NewChain(Arc<ReplicaHandle>),
    Wake,
}

impl Input {
    fn chain_of_deletion(&self) -> Option<ChainId> {
        let Self::Message(_, envelope) = self else { return None };
        matches!(&envelope.message, Message::Stage(stage) if stage.state.deleted).then_some(envelope.chain)
    }
}

/// One open drive: its replicas, and the threads, memory budgets and statistics that they share.
pub struct Target {
    pub id: TargetId,
    pub drive: Drive,
    /// Higher than that of any target that this process has started before.
    open_sequence: u32,
    pub opened: Moment,
    /// See [`TargetReport::was_granted`].
    was_granted: AtomicBool,
    pub peers: Arc<Peers>,
    pub meter: Meter,
    pub damage: RecentDamage,
    pub lost_chunks: LostChunks,
    damaged_orphans: DamagedOrphans,
    /// This drive's shares of the server's connection threads.
    pub shares: Shares,
    /// Held by the reader that is sending a hot chunk's bytes.
    pub hot_read_lock: parking_lot::FairMutex<()>,
    pub tombstones: Tombstones,
    pub empty_stages: EmptyStages,
    pub lineage_guard: LineageGuard,
    pub positions: Positions,
    /// The index has sectors that cannot be repaired. The drive keeps serving from its caches until the manager allows
    /// it to be reformatted.
    pub has_lost_index_sectors: AtomicBool,
    /// One pool for each class, so that writes which wait in the drive's queue cannot keep another class out of it.
    pub disk_workers: [Arc<ThreadPool>; Class::ALL.len()],
    /// Limits how many lane threads may stage writes on this drive themselves.
    pub inline_work_permits: Arc<Semaphore>,
    /// For copies and discards.
    pub background_workers: Arc<ThreadPool>,
    budgets: Vec<Budget>,
    write_memory_bytes: usize,
    replicas: RwLock<HashMap<ChainId, Arc<ReplicaHandle>>>,
    inputs: SyncSender<Input>,
    last_tick: Mutex<Instant>,
    rest: Rest,
    /// The capacity and the free bytes at the last tick. Asking a hung drive's file system could block the heartbeat.
    space: Mutex<(u64, u64)>,
    file_system: Mutex<Option<FileSystem>>,
    background_lock: Mutex<()>,
    /// See [`TargetReport::refused_chains`].
    pub refused_chains: Mutex<BTreeSet<ChainId>>,
    failure: OnceLock<String>,
    is_damaged: AtomicBool,
}

/// A drive, and all that its target must read from it in order to start.
pub struct LoadedDrive {
    pub drive: Drive,
    lineage_guard: LineageGuard,
    positions: Positions,
    space: (u64, u64),
    lost_chunks: LostChunks,
    damaged_orphans: Vec<(ChainId, ChunkId, Version)>,
}

impl LoadedDrive {
    pub fn load(mut drive: Drive) -> Result<Self, Error> {
        let (lineage_guard, lost_chunks) = (LineageGuard::new(&drive), LostChunks::load(&drive));
        let damaged_orphans = drive.verify_staged()?;
        for &(chain, chunk, version) in &damaged_orphans {
            tracing::warn!(target = %drive.id(), %chain, %chunk, ?version, "a staged write is corrupt or unreadable");
            lost_chunks.record(chain, chunk, false);
        }
        let (positions, space) = (Positions::load(&drive), drive.space());
        Ok(Self { drive, lineage_guard, positions, space, lost_chunks, damaged_orphans })
    }
}

impl Target {
    /// It never waits for the drive.
    pub fn start(
        LoadedDrive { drive, lineage_guard, positions, space, lost_chunks, damaged_orphans }: LoadedDrive,
        open_sequence: u32,
        peers: Arc<Peers>,
        write_memory_bytes: usize,
    ) -> Arc<Self> {
        let (inputs, queue) = sync_channel(MAX_QUEUED_INPUTS);
        let target = Arc::new(Self {
            id: drive.id(),
            lineage_guard,
            positions,
            file_system: Mutex::default(),
            space: space.into(),
            lost_chunks,
            damaged_orphans: DamagedOrphans::new(damaged_orphans),
            has_lost_index_sectors: drive.is_salvaged().into(),
            drive,
            open_sequence,
            opened: Moment::now(),
            was_granted: AtomicBool::new(false),
            peers,
            meter: Meter::default(),
            damage: RecentDamage::default(),
            shares: Shares::default(),
            hot_read_lock: ().into(),
            tombstones: Tombstones::default(),
            empty_stages: EmptyStages::default(),
            disk_workers: Class::ALL.map(|_| ThreadPool::at_default_priority("disk", DISK_THREADS)),
            inline_work_permits: Semaphore::new(inline_work::THREADS_FOR_EACH_DRIVE).into(),
            background_workers: ThreadPool::at_default_priority("background", COPY_THREADS),
            budgets: Budget::for_each_hop(write_memory_bytes).into(),
            write_memory_bytes,
            replicas: RwLock::default(),
            inputs,
            last_tick: Instant::now().into(),
            rest: Rest::default(),
            background_lock: Mutex::default(),
            refused_chains: Mutex::default(),
            failure: OnceLock::new(),
            is_damaged: AtomicBool::new(false),
        });
        let (for_inputs, for_maintenance) = (target.clone(), target.clone());
        spawn_at_default_priority("target", move || for_inputs.process_inputs(&queue));
        spawn_at_default_priority("maintenance", move || maintenance::run(&for_maintenance));
        target
    }

    pub fn replica(&self, chain: ChainId) -> Option<Arc<ReplicaHandle>> {
        self.replicas.read().get(&chain).cloned()
    }

    pub fn replicas(&self) -> Vec<Arc<ReplicaHandle>> {
        self.replicas.read().values().cloned().collect()
    }

    pub fn budget(&self, hop: u8) -> &Budget {
        &self.budgets[usize::from(hop).min(self.budgets.len() - 1)]
    }

    /// Queues a message for the target's thread, or drops it if the queue is full. The protocol retries what is lost.
    pub fn post(&self, handle: Arc<ReplicaHandle>, envelope: Envelope) {
        let _ = self.inputs.try_send(Input::Message(handle, envelope.into()));
    }

    /// Has the target's thread pass a new chain version to the replica.
    pub fn announce_new_chain(&self, handle: Arc<ReplicaHandle>) {
        let _ = self.inputs.try_send(Input::NewChain(handle));
    }

    /// Makes the target tick at its full rate for a while.
    pub fn stay_awake(&self) {
        if self.rest.interrupt() {
            let _ = self.inputs.try_send(Input::Wake);
        }
    }

    /// Passes a grant's chains, leases and discard orders to the replicas. It never waits for the drive.
    pub fn apply(self: &Arc<Self>, grant: &Grant, asked: Moment) {
        // The manager does not wait to admit a drive that has failed.
        self.was_granted.fetch_or(!self.has_failed(), Relaxed);
        self.lineage_guard.observe(grant);
        self.lost_chunks.observe(self.id, grant);
        for chain in &grant.chains {
            let handle =
                if involves(chain, self.id) { self.replica_or_new(chain.id) } else { self.replica(chain.id) };
            handle.inspect(|handle| handle.with_lease(|lease, now| lease.hear(chain, now)));
        }
        let renewal = Renewal::of(grant, asked);
        for (&chain, handle) in self.replicas.read().iter() {
            let renewal =
                if grant.withheld.contains(&(self.id, chain)) { Renewal::WITHHELD } else { renewal };
            handle.with_lease(|lease, now| lease.renew(renewal, now));
        }
        for &(_, chain) in grant.discard.iter().filter(|(target, _)| *target == self.id) {
            self.replica_or_new(chain).inspect(ReplicaHandle::discard_soon);
        }
    }

    pub fn report(&self, drive_number: u16, with_inventory: bool, with_chains: bool) -> TargetReport {
        let (capacity_bytes, free_bytes) = *self.space.lock();
        let (mut notes, mut is_reconciling) = (Vec::new(), false);
        self.replicas.read().values().for_each(|handle| is_reconciling |= handle.report(&mut notes));
        let hot_files = with_inventory.then(|| self.meter.take_hot_files());
        let volume_bytes = with_inventory.then(|| self.volume_bytes_as_head());
        let with_inventory = with_inventory || is_reconciling;
        TargetReport {
            id: self.id,
            drive_number,
            open_sequence: self.open_sequence,
            commit_sequence: self.drive.commit_sequence(),
            commit_sequence_at_open: self.drive.commit_sequence_at_open(),
            continuity_token: self.drive.continuity_token(),
            lineage: self.lineage_guard.latest(),
            chains: with_chains.then(|| self.lineage_guard.chains()),
            capacity_bytes,
            free_bytes,
            is_file_system_full: self.drive.is_file_system_full(),
            refused_chains: self.refused_chains.lock().iter().copied().collect(),
            has_lost_blocks: self.lost_chunks.any(),
            failure: self.failure(),
            warning: self.warning(),
            counters: self.meter.counters(&self.drive),
            stalled_us: self.meter.stuck_for().max(self.drive.queue().stalled_for()).as_micros() as u64,
            inventory: with_inventory.then(|| self.drive.inventory()),
            newest_committed: if with_inventory { self.drive.newest_committed() } else { Vec::new() },
            hot_files,
            notes,
            has_damaged_index: self.has_lost_index_sectors.load(Relaxed) && !self.drive.is_salvaged(),
            damaged_chains: self.drive.damaged_chains().to_vec(),
            read_back: self.lost_chunks.read_back(),
            lost_chains: self.lost_chunks.chains(),
            volume_bytes,
            staged_versions: if with_inventory { self.drive.staged_versions() } else { Vec::new() },
            uncommitted: with_inventory.then(|| self.drive.uncommitted()),
            file_system: *self.file_system.lock(),
            is_draining: self.lineage_guard.is_draining().filter(|_| with_chains),
            was_granted: Some(self.was_granted.load(Relaxed)),
            age: (with_chains || !self.was_granted.load(Relaxed)).then(|| self.lineage_guard.age()),
            had_bare_crcs: self.drive.had_bare_crcs(),
            settled_age: (with_chains || !self.was_granted.load(Relaxed))
                .then(|| self.lineage_guard.settled_at_open.clone()),
        }
    }

    /// Only heads report, so that a chunk counts once however many drives have it.
    fn volume_bytes_as_head(&self) -> Vec<(u16, u64)> {
        let mut totals = std::collections::BTreeMap::<u16, u64>::new();
        for ((chain, volume), bytes) in self.drive.volume_bytes() {
            let head = self.replica(chain).and_then(|handle| handle.chain().head());
            if head.is_some_and(|head| head.target == self.id) {
                totals
                    .entry(volume)
                    .and_modify(|total| *total = total.saturating_add(bytes))
                    .or_insert(bytes);
            }
        }
        totals.into_iter().collect()
    }

    /// Stops the target for good if the drive reported an error. Call it only where no error is expected.
    pub fn check<T>(&self, outcome: Result<T, Error>) -> Option<T> {
        outcome.map_err(|error| self.fail(error.to_string())).ok()
    }

    pub fn fail(&self, reason: String) {
        self.is_damaged.fetch_or(self.drive.is_damaged(), Relaxed);
        if self.failure.set(reason.clone()).is_ok() {
            tracing::error!(target = %self.id, %reason, "the drive has stopped");
            self.stay_awake();
        }
    }

    pub fn is_hung(&self) -> bool {
        self.last_tick.lock().elapsed() >= HUNG_AFTER
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.get().cloned()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// While clients are active, chunks are verified one at a time, in the gaps between their requests.
    /// Hold the result until that I/O has been issued.
    pub fn yield_to_clients(&self) -> Option<MutexGuard<'_, ()>> {
        let permit = self.meter.has_active_clients().then(|| self.background_lock.lock())?;
        let began = Instant::now();
        loop {
            std::thread::sleep(Duration::from_millis(1));
            if self.drive.queue_depth() == 0 || began.elapsed() >= MAX_YIELD {
                return Some(permit);
            }
        }
    }

    fn replica_or_new(self: &Arc<Self>, chain: ChainId) -> Option<Arc<ReplicaHandle>> {
        let mut replicas = self.replicas.write();
        let new = || ReplicaHandle::new(self.clone(), chain, self.write_memory_bytes / 8);
        (!self.has_failed()).then(|| replicas.entry(chain).or_insert_with(new).clone())
    }

    /// Whether the drive takes no new chunks. Unless the last measurement was far from that, it measures afresh.
    pub fn is_down_to_reserve(&self) -> bool {
        let (capacity_bytes, free_bytes) = *self.space.lock();
        let reserve = reserve_bytes(capacity_bytes);
        free_bytes < reserve + MAX_BYTES_PER_TICK && self.drive.space().1 < reserve
    }

    fn measure_space(&self) {
        let (capacity_bytes, free_bytes) = self.drive.space();
        *self.space.lock() = (capacity_bytes, free_bytes);
        *self.file_system.lock() = self.drive.file_system();
        if free_bytes >= low_space_bytes(capacity_bytes) {
            self.refused_chains.lock().clear();
        }
        if free_bytes < low_space_bytes(capacity_bytes) + MIN_BYTES_TO_REST {
            self.stay_awake();
        }
    }

    fn process_inputs(&self, queue: &Receiver<Input>) {
        let mut tick_at = Instant::now();
        while !self.has_failed() {
            let first = queue.recv_timeout(tick_at.saturating_duration_since(Instant::now()));
            // Ticks measure a neighbour's silence, so the messages that are already queued are handled first.
            let mut inputs = first.into_iter().chain(queue.try_iter()).take(INPUTS_BETWEEN_TICKS).peekable();
            let mut handle_input = |input| match input {
                Input::Message(handle, envelope) => {
                    handle.step(Event::Peer { envelope: *envelope, payload: Payload::default() })
                }
                Input::NewChain(handle) => handle.step(Event::Tick),
                Input::Wake => tick_at = Instant::now(),
            };
            while let Some(first) = inputs.next() {
                let Some(chain) = first.chain_of_deletion() else {
                    handle_input(first);
                    continue;
                };
                let more =
                    std::iter::from_fn(|| inputs.next_if(|next| next.chain_of_deletion() == Some(chain)));
                self.peers.gathering(|| {
                    [first].into_iter().chain(more).take(MAX_TOGETHER).for_each(&mut handle_input)
                });
            }
            if Instant::now() >= tick_at {
                self.replicas()
                    .iter()
                    .filter(|handle| handle.is_busy())
                    .for_each(|handle| handle.step(Event::Tick));
                self.drive.failure().into_iter().for_each(|reason| self.fail(reason));
                self.measure_space();
                *self.last_tick.lock() = Instant::now();
                tick_at = Instant::now() + self.rest.tick();
            }
        }
        // The handles and their target refer to each other. Break the cycle, so that the drive is closed.
        self.replicas.write().clear();
    }
}

/// Whether the target is a member, an heir or the joiner of the chain.
pub fn involves(chain: &Chain, target: TargetId) -> bool {
    chain.has_member(target)
        || chain.heirs.contains(&target)
        || chain.joiner.is_some_and(|joiner| joiner.member.target == target)
}
