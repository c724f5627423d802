//! Binds a new chunk to a chain just before it is sent, and to another chain if the first is slow.
//!
//! A file's first chunks are striped over a list of the least loaded healthy chains, and the rest over the whole
//! cluster, which keeps its layout to two runs. While many chains are unhealthy, lists are used for the rest too.
//!
//! If a chunk's chain becomes unhealthy, refuses the chunk, or is much slower than other chains, the chunk is also
//! written to a second chain. The [`Race`] picks the winner, and the other copies are reported to meta as garbage. No
//! reader can see any copy before the owner commits its choice.
//!
//! Nobody has promised room for a second copy, so a nearly full cluster gets one only for a server that stays silent.
//!
//! A chunk is also redirected, with no second copy, if this client's writes are queueing on one of its chain's servers.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_os::thread::Scope;
use catena_os::{Mutex, thread};
use catena_types::{ChainId, ChunkId, Epoch, Moment, Operation, Patch, Payload, Place, Refusal, Run};
use rustix::io::Errno;

use super::behind::Sends;
use super::hedging::{Exemption, Hedging};
use super::race::{MAX_COPIES_AT_ONCE, Placed, Race};
use crate::chunk_io::ChunkIo;
use crate::{Error, Result};

const PAUSE_WITHOUT_CHAINS: Duration = Duration::from_millis(50);
/// The chunk was promised room, so it goes on trying other chains for this long after a round has found only full ones.
pub(super) const SEARCH_FOR_ROOM: Duration = Duration::from_secs(8);
pub(super) const PAUSE_WHEN_FULL: Duration = Duration::from_millis(250);
/// A busy host or cluster fits fewer rounds into the search, and must not give up with fewer chains tried.
const MIN_FULL_ROUNDS: usize = 6;

/// A write that has waited this long checks that its chain's servers are alive.
const SILENCE_AFTER: Duration = Duration::from_millis(100);
/// The same on a nearly full cluster. By then the manager has replaced a server that is dead.
const SILENCE_AFTER_WHEN_FULL: Duration = Duration::from_secs(6);
/// The cluster is nearly full below the greater of these bytes and this part of its capacity.
const NEARLY_FULL_BYTES: u64 = 1 << 30;
const NEARLY_FULL_DIVISOR: u64 = 100;

pub(super) struct NewChunk<'a> {
    pub chunk: ChunkId,
    pub epoch: Epoch,
    pub payload: Payload,
    pub sends: &'a Sends,
    /// How long to go on once a round has found only full chains.
    pub patience: Duration,
}

impl NewChunk<'_> {
    /// Stalls for as long as no chain takes writes, unless the chunk is leaving a full chain. It also stalls while the chains
    /// that are up are full, and others are down.
    pub(super) fn place(&self, io: &ChunkIo, hedging: &Mutex<Hedging>) -> Result<Placed> {
        let (mut earlier, mut full_since, mut full_rounds) = (None, None, 0);
        let index = self.chunk.index;
        let barred = &self.sends.losers_of(index);
        while !self.sends.cancelled.load(Ordering::Relaxed) && !io.is_stopped() {
            let error = if let Some(first) = self.first_place(io, barred) {
                let race = Race::begin(first, earlier.take());
                let chain = race.first_chain();
                let round =
                    Round { io, hedging, new: self, barred, race: Mutex::new(race), error: OnceLock::new() };
                hedging.lock().under_way += 1;
                thread::scope(|scope| round.run(scope, chain, 1));
                hedging.lock().under_way -= 1;
                if let Some(placed) = earlier.insert(round.race.into_inner()).placed() {
                    placed.losers.iter().for_each(|&chain| self.sends.record_loser(index, chain));
                    return Ok(placed);
                }
                round.error.into_inner()
            } else {
                barred.last().map(|&chain| {
                    catena_chunk_client::Error::Refused { chain, refusal: Refusal::NoSpace }.into()
                })
            };
            match error {
                Some(error)
                    if error.is_refusal(&Refusal::NoSpace)
                        && (Moment::now() - *full_since.get_or_insert_with(Moment::now) < self.patience
                            || full_rounds < MIN_FULL_ROUNDS) =>
                {
                    full_rounds += 1;
                    thread::sleep(PAUSE_WHEN_FULL)
                }
                // The room that the chunk was promised may be there.
                Some(error) if error.is_refusal(&Refusal::NoSpace) && io.chunks.has_chain_out_of_reach() => {
                    (full_since, full_rounds) = (None, 0)
                }
                Some(error) => return Err(error),
                None => {}
            }
            thread::sleep(PAUSE_WITHOUT_CHAINS);
        }
        Err(Error::io("the file's unsynced writes have been dropped"))
    }

    fn first_place(&self, io: &ChunkIo, barred: &[ChainId]) -> Option<Run> {
        if barred.is_empty() {
            return self.sends.striping.lock().choose(&io.chunks, self.chunk, self.payload.bytes().len());
        }
        let chain = io.chunks.choose_chains(1, barred).pop()?;
        Some(Run::single(self.chunk.index, Place { generation: self.chunk.generation, chain }))
    }
}

/// The threads that write one chunk, in one round of its race.
struct Round<'a> {
    io: &'a ChunkIo,
    hedging: &'a Mutex<Hedging>,
    new: &'a NewChunk<'a>,
    /// The chains on which the chunk has lost before.
    barred: &'a [ChainId],
    race: Mutex<Race>,
    /// The first error that a retry would not cure. It is returned only if no chain takes the chunk.
    error: OnceLock<Error>,
}

impl Round<'_> {
    /// Tries one chain after another, as the `rank`th of the copies in flight.
    fn run<'scope>(&'scope self, scope: Scope<'scope, '_>, first: ChainId, rank: usize) {
        let has_hedged = Cell::new(rank == MAX_COPIES_AT_ONCE);
        let mut next = Some(first);
        while let Some(chain) = next.filter(|_| !self.is_over()) {
            let (began, was_avoided) = (Moment::now(), self.io.chunks.is_avoided(chain));
            let became_unhealthy =
                || !was_avoided && self.io.chunks.is_avoided(chain) && !self.io.chunks.links_are_full();
            let is_late = || match self.is_cluster_nearly_full() {
                true => self.is_silent(chain, began, SILENCE_AFTER_WHEN_FULL),
                false => {
                    became_unhealthy() || self.is_queued_needlessly(chain, began) || self.lags(chain, began)
                }
            };
            let while_waiting = || {
                if !has_hedged.get() && !self.is_over() && is_late() {
                    catena_types::t!(self.new.chunk, chain, "c-hedge {}", if became_unhealthy() { "avoided" } else if self.is_queued_needlessly(chain, began) { "moved" } else if self.is_silent(chain, began, SILENCE_AFTER) { "silent" } else { "lag" });
                    has_hedged.set(self.hedge(scope, rank + 1));
                }
                self.is_over()
            };
            match self.write(chain, &while_waiting) {
                Ok(()) => {
                    self.hedging.lock().note_finished(self.new.payload.bytes().len(), began, Moment::now());
                    self.race.lock().acknowledged(chain);
                }
                Err(error) if error.is_errno(Errno::INTR) || error.is_refusal(&Refusal::TooFewCopies) => {}
                Err(error) => drop(self.error.set(error)),
            }
            next = self.another_chain();
        }
    }

    fn is_over(&self) -> bool {
        self.race.lock().is_won() || self.is_cancelled()
    }

    fn is_cancelled(&self) -> bool {
        self.new.sends.cancelled.load(Ordering::Relaxed)
    }

    fn is_cluster_nearly_full(&self) -> bool {
        let space = self.io.chunks.space();
        space.capacity_bytes > 0
            && space.free_bytes < NEARLY_FULL_BYTES.max(space.capacity_bytes / NEARLY_FULL_DIVISOR)
    }

    fn is_silent(&self, chain: ChainId, began: Moment, after: Duration) -> bool {
        Moment::now() - began >= after && self.io.chunks.has_gone_silent(chain)
    }

    /// At the end of a burst, the slowest servers still have queues while the others are idle.
    fn is_queued_needlessly(&self, chain: ChainId, began: Moment) -> bool {
        !catena_types::trial::on("nomove") && !self.io.chunks.may_be_saturated(Moment::now() - began)
            && self.io.chunks.has_less_loaded_alternative(chain)
    }

    fn lags(&self, chain: ChainId, began: Moment) -> bool {
        let (chunks, now) = (&self.io.chunks, Moment::now());
        // Every chain is late then, and pings get lost. The manager still evicts a server that has stopped.
        if chunks.is_saturated() && catena_types::trial::on("forced") {
            return self.hedging.lock().should_hedge(self.new.payload.bytes().len(), began, now, Exemption::FullLinks);
        }
        if chunks.is_saturated() || catena_types::trial::on("nolag") {
            return false;
        }
        // With deep queues the other writes are slow too, so the manager would evict a dead server before this write
        // counted as late.
        if self.is_silent(chain, began, SILENCE_AFTER) {
            return true;
        }
        let exemption = match chunks {
            chunks if chunks.links_are_full() => Exemption::FullLinks,
            chunks if !chunks.looks_healthy(chain) => Exemption::None,
            chunks if chunks.may_be_saturated(now - began) => Exemption::Burst,
            _ => Exemption::Chance,
        };
        self.hedging.lock().should_hedge(self.new.payload.bytes().len(), began, now, exemption)
    }

    /// Returns whether another copy is now on its way.
    fn hedge<'scope>(&'scope self, scope: Scope<'scope, '_>, rank: usize) -> bool {
        self.another_chain().is_some_and(|chain| {
            tracing::debug!(chunk = %self.new.chunk, %chain, "hedging a write that lags");
            let thread = thread::Builder::new().name("hedge".into());
            catena_wire::without_signals(|| thread.spawn_scoped(scope, move || self.run(scope, chain, rank)))
                .is_ok()
        })
    }

    fn another_chain(&self) -> Option<ChainId> {
        let choose =
            |tried: &[ChainId]| self.io.chunks.choose_chains(1, &[tried, self.barred].concat()).pop();
        if self.is_cancelled() { None } else { self.race.lock().another_chain(choose) }
    }

    fn write(&self, chain: ChainId, cancelled: &dyn Fn() -> bool) -> Result<()> {
        let NewChunk { chunk, epoch, payload, .. } = self.new;
        let patch = Patch { keep: 0, offset: payload.offset(), length: payload.bytes().len() as u32 };
        let operation = Operation::Patch { patch, create: true };
        self.io.interruptibly_unless(cancelled, |deadline| {
            self.io
                .chunks
                .write(chain, *chunk, *epoch, operation, payload, deadline.without_waiting_for_copies())
                .map(drop)
        })
    }
}
