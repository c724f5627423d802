//! One drive, and the replicas on it.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Event, TICK};
use catena_chunks::{Class, Drive, Error};
use catena_types::heartbeat::{Grant, TargetReport, low_space_bytes};
use catena_types::{Chain, ChainId, Moment, Payload, TargetId};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::Semaphore;

use crate::admission::Shares;
use crate::budget::Budget;
use crate::condition::{DamageClock, LostChunks};
use crate::errands;
use crate::lineage::Witness;
use crate::meter::Meter;
use crate::peers::Peers;
use crate::slot::Slot;
use crate::upkeep::{self, Tombstones};
use crate::workers::{self, Workers};

const MAIL: usize = 16_384;
const MAIL_BETWEEN_TICKS: usize = 1024;
const LONGEST_HOLD_UP: Duration = Duration::from_secs(10);
const DISK_THREADS: usize = 64;
const COPY_THREADS: usize = 4;
/// Background work that has waited this long for an idle drive goes ahead anyway, so that it finishes.
const LONGEST_YIELD: Duration = Duration::from_millis(200);

/// For the target's own thread, which may wait for the drive where the network's threads must not.
enum Mail {
    Message(Arc<Slot>, Box<Envelope>),
    NewChain(Arc<Slot>),
}

pub struct Target {
    pub id: TargetId,
    pub drive: Drive,
    /// Higher than that of any target that this process has started before.
    opening: u32,
    pub peers: Arc<Peers>,
    pub meter: Meter,
    pub damage_clock: DamageClock,
    pub lost_chunks: LostChunks,
    /// Of the server's connection threads.
    pub shares: Shares,
    /// Held by the reader that is sending a hot chunk's bytes.
    pub hot_turn: parking_lot::FairMutex<()>,
    pub tombstones: Tombstones,
    pub witness: Witness,
    /// Its index has sectors beyond repair. While it works from its caches it is better than nothing.
    pub is_worn: AtomicBool,
    /// One pool for each class, so that writes which wait in the drive's queue cannot keep another class out of it.
    pub disk_workers: [Workers; Class::ALL.len()],
    /// One for each lane's thread that may be staging a write itself.
    pub errand_turns: Arc<Semaphore>,
    /// For copies and discards.
    pub background_workers: Workers,
    budgets: Vec<Budget>,
    write_memory_bytes: usize,
    slots: RwLock<HashMap<ChainId, Arc<Slot>>>,
    mail: SyncSender<Mail>,
    last_tick: Mutex<Instant>,
    /// The capacity and the free bytes at the last tick. Asking a hung drive's file system could block the heartbeat.
    space: Mutex<(u64, u64)>,
    background_turn: Mutex<()>,
    /// See [`TargetReport::refused_chains`].
    pub refused_chains: Mutex<BTreeSet<ChainId>>,
    failure: OnceLock<String>,
    is_damaged: AtomicBool,
}

impl Target {
    pub fn start(drive: Drive, opening: u32, peers: Arc<Peers>, write_memory_bytes: usize) -> Arc<Self> {
        let (mail, mailbox) = sync_channel(MAIL);
        let target = Arc::new(Self {
            id: drive.id(),
            witness: Witness::new(&drive),
            space: drive.space().into(),
            drive,
            opening,
            peers,
            meter: Meter::default(),
            damage_clock: DamageClock::default(),
            lost_chunks: LostChunks::default(),
            shares: Shares::default(),
            hot_turn: ().into(),
            tombstones: Tombstones::default(),
            disk_workers: Class::ALL.map(|_| Workers::new("disk", DISK_THREADS)),
            errand_turns: Semaphore::new(errands::THREADS_FOR_EACH_DRIVE).into(),
            background_workers: Workers::new("background", COPY_THREADS),
            budgets: Budget::for_each_hop(write_memory_bytes).into(),
            write_memory_bytes,
            slots: RwLock::default(),
            mail,
            last_tick: Instant::now().into(),
            background_turn: Mutex::default(),
            refused_chains: Mutex::default(),
            failure: OnceLock::new(),
            is_worn: AtomicBool::new(false),
            is_damaged: AtomicBool::new(false),
        });
        let (for_mail, for_upkeep) = (target.clone(), target.clone());
        workers::spawn("target", move || for_mail.read_mail(&mailbox));
        workers::spawn("upkeep", move || upkeep::run(&for_upkeep));
        target
    }

    pub fn slot(&self, chain: ChainId) -> Option<Arc<Slot>> {
        self.slots.read().get(&chain).cloned()
    }

    pub fn slots(&self) -> Vec<Arc<Slot>> {
        self.slots.read().values().cloned().collect()
    }

    pub fn budget(&self, hop: u8) -> &Budget {
        &self.budgets[usize::from(hop).min(self.budgets.len() - 1)]
    }

    /// Drops the message if too many are waiting. The protocol repeats what matters.
    pub fn post(&self, slot: Arc<Slot>, envelope: Envelope) {
        let _ = self.mail.try_send(Mail::Message(slot, envelope.into()));
    }

    pub fn apply(self: &Arc<Self>, grant: &Grant, lease_until: Moment) {
        self.witness.see(grant);
        for chain in &grant.chains {
            let slot = if names(chain, self.id) { self.slot_or_new(chain.id) } else { self.slot(chain.id) };
            if let Some(slot) = slot.filter(|slot| slot.offer_chain(chain)) {
                let _ = self.mail.try_send(Mail::NewChain(slot));
            }
        }
        for (&chain, slot) in self.slots.read().iter() {
            let is_withheld = grant.withheld.contains(&(self.id, chain));
            slot.offer_lease(if is_withheld { Moment::ZERO } else { lease_until });
        }
        for &(_, chain) in grant.discard.iter().filter(|(target, _)| *target == self.id) {
            self.slot_or_new(chain).inspect(Slot::discard_soon);
        }
    }

    pub fn report(&self, slot: u16, with_holdings: bool, with_chains: bool) -> TargetReport {
        let (capacity_bytes, free_bytes) = *self.space.lock();
        let slots = self.slots();
        let notes = slots.iter().flat_map(|slot| slot.notes()).collect();
        let hot_files = with_holdings.then(|| self.meter.take_hot_files());
        let with_holdings = with_holdings || slots.iter().any(|slot| !slot.chain().witnesses.is_empty());
        TargetReport {
            id: self.id,
            slot,
            opening: self.opening,
            mark: self.drive.mark(),
            mark_at_open: self.drive.mark_at_open(),
            stamp: self.drive.stamp(),
            lineage: self.witness.latest(),
            chains: with_chains.then(|| self.witness.chains()),
            capacity_bytes,
            free_bytes,
            is_host_full: self.drive.is_host_full(),
            refused_chains: self.refused_chains.lock().iter().copied().collect(),
            has_lost_blocks: self.lost_chunks.any(),
            failure: self.failure(),
            warning: self.warning(),
            counters: self.meter.counters(&self.drive),
            stuck_us: self.meter.stuck_for().max(self.drive.queue().stalled_for()).as_micros() as u64,
            holdings: with_holdings.then(|| self.drive.holdings()),
            newest_committed: if with_holdings { self.drive.newest_committed() } else { Vec::new() },
            hot_files,
            notes,
        }
    }

    /// Stops the target for good if the drive reported an error. Call it only where no error is expected.
    pub fn check<T>(&self, outcome: Result<T, Error>) -> Option<T> {
        outcome.map_err(|error| self.fail(error.to_string())).ok()
    }

    pub fn fail(&self, reason: String) {
        self.is_damaged.fetch_or(self.drive.is_damaged(), Relaxed);
        if self.failure.set(reason.clone()).is_ok() {
            tracing::error!(target = %self.id, %reason, "the drive has stopped");
        }
    }

    pub fn is_hung(&self) -> bool {
        self.last_tick.lock().elapsed() >= LONGEST_HOLD_UP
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

    /// While clients are active, background I/O goes one at a time, in the gaps between their requests.
    /// Hold the result until that I/O has been issued.
    pub fn yield_to_clients(&self) -> Option<MutexGuard<'_, ()>> {
        let turn = self.meter.has_active_clients().then(|| self.background_turn.lock())?;
        let began = Instant::now();
        loop {
            std::thread::sleep(Duration::from_millis(1));
            if self.drive.queue_depth() == 0 || began.elapsed() >= LONGEST_YIELD {
                return Some(turn);
            }
        }
    }

    fn slot_or_new(self: &Arc<Self>, chain: ChainId) -> Option<Arc<Slot>> {
        let mut slots = self.slots.write();
        let new = || Slot::new(self.clone(), chain, self.write_memory_bytes / 8);
        (!self.has_failed()).then(|| slots.entry(chain).or_insert_with(new).clone())
    }

    fn measure_space(&self) {
        let (capacity_bytes, free_bytes) = self.drive.space();
        *self.space.lock() = (capacity_bytes, free_bytes);
        if free_bytes >= low_space_bytes(capacity_bytes) {
            self.refused_chains.lock().clear();
        }
    }

    fn read_mail(&self, mailbox: &Receiver<Mail>) {
        let mut tick_at = Instant::now();
        while !self.has_failed() {
            let first = mailbox.recv_timeout(tick_at.saturating_duration_since(Instant::now()));
            // Ticks count a neighbour's silence, so they wait until what it has said has been read.
            for mail in first.into_iter().chain(mailbox.try_iter()).take(MAIL_BETWEEN_TICKS) {
                match mail {
                    Mail::Message(slot, envelope) => {
                        slot.step(Event::Peer { envelope: *envelope, payload: Payload::default() })
                    }
                    Mail::NewChain(slot) => slot.step(Event::Tick),
                }
            }
            if Instant::now() >= tick_at {
                self.slots().iter().filter(|slot| slot.is_busy()).for_each(|slot| slot.step(Event::Tick));
                self.drive.failure().into_iter().for_each(|reason| self.fail(reason));
                self.measure_space();
                *self.last_tick.lock() = Instant::now();
                tick_at = Instant::now() + TICK;
            }
        }
        // Slots and their target own each other.
        self.slots.write().clear();
    }
}

pub fn names(chain: &Chain, target: TargetId) -> bool {
    chain.has_member(target)
        || chain.heirs.contains(&target)
        || chain.joiner.is_some_and(|joiner| joiner.member.target == target)
}
