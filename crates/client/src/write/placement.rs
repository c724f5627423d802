//! Binds a new chunk to a chain at the last moment, and to another if that one lags.
//!
//! A file's first chunks are dealt over a list of the least loaded healthy chains, and the rest over the whole cluster,
//! which keeps its layout to two runs. While many chains are unhealthy, lists serve for the rest too. A chunk whose chain
//! has turned bad, refuses it, or falls well behind the chunks sent
//! with it is written to a second chain too. The [`Race`] picks the winner, and the others are
//! reported to meta as garbage. Nobody can see any of the copies before the owner commits its choice.
//!
//! A chunk also leaves its stripe, with no second copy, if this client's writes are piling up on one of its chain's servers.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::thread::Scope;
use std::time::Duration;

use catena_chunk_client::ChunkClient;
use catena_types::{
    CHUNK_BYTES, ChainId, ChunkId, Epoch, Moment, Operation, Patch, Payload, Place, Refusal, Run, Stripe,
};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::owner::Sends;
use super::race::{MAX_COPIES_AT_ONCE, Placed, Race};
use crate::client::Core;
use crate::{Error, Result};

const STRIPE_WIDTH: usize = 64;
/// A list is drawn again once this many chunks have had to go around it.
const MAX_REDIRECTS: usize = 8;
/// The stripe over the cluster is allowed one more detour for this many chunks. Each adds about 20 bytes to the layout.
const CHUNKS_PER_REDIRECT: usize = 32;
/// With more detours than that, lists take this many chunks: few at first, since the trouble may pass, and then more.
const FALLBACK_CHUNKS: std::ops::RangeInclusive<usize> = 16..=1024;
/// A list that was drawn while few chains were healthy is drawn again after this many turns.
const MAX_NARROW_ROUNDS: usize = 4;
/// Only a file's first 64 GiB go around a backlog. Each such chunk adds to the layout, and meta limits a layout's size.
const BALANCED_CHUNKS: u64 = 1 << 14;

const PAUSE_WITHOUT_CHAINS: Duration = Duration::from_millis(50);

const PEERS_KEPT: usize = 32;
const PEERS_NEEDED: usize = 3;
/// Writes that ended this long before one began still count as its peers.
const MAX_PEER_AGE: Duration = Duration::from_secs(1);
const LAG_FACTOR: u32 = 3;
const LAG_SLACK: Duration = Duration::from_millis(30);
/// With no peers to compare it with, a write lags after this long for each that shares the way with it.
const LONE_LAG: Duration = Duration::from_millis(750);
/// A write that has waited this long checks that its chain's servers are alive.
const SILENCE_AFTER: Duration = Duration::from_millis(100);
const HEDGES_FOR_EACH_WRITE: f64 = 0.025;
const HEDGE_BURST: f64 = 4.0;
/// A write that lags this many times over is hedged whatever the budget says.
const HOPELESS_FACTOR: u32 = 2;

/// One file's current stripes.
#[derive(Default)]
pub(super) struct Striping {
    /// Of the chains that looked healthy when it was drawn.
    listed: Option<Stripe>,
    listed_usage: Usage,
    cluster_usage: Usage,
    /// How many chunks the last fallback to lists was for, and how many of them are still to come.
    fallback_chunks: usize,
    fallback_left: usize,
    /// Where the file's only chunk is to be tried first.
    pub proposed: Option<ChainId>,
}

/// The chunks that were offered to a stripe, and how many of them had to go around it.
#[derive(Default)]
struct Usage {
    chunks: usize,
    redirects: usize,
}

impl Striping {
    /// The run of one chunk that `index` should be, if any chain takes writes.
    fn choose(&mut self, chunks: &ChunkClient, chunk: ChunkId, length: usize) -> Option<Run> {
        // Most files end within their first chunk, and need no stripe.
        if chunk.index > 0 || length == CHUNK_BYTES as usize {
            let (stripe, usage) = self.stripe_for(chunks, chunk)?;
            usage.chunks += 1;
            if chunks.looks_healthy(stripe.chain(chunk.index)) {
                return Some(balanced(chunks, chunk, stripe));
            }
            usage.redirects += 1;
        }
        let chain = self.proposed.take().or_else(|| chunks.choose_chains(1, &[]).pop());
        chain.map(|chain| Run::single(chunk.index, Place { generation: chunk.generation, chain }))
    }

    fn stripe_for(&mut self, chunks: &ChunkClient, chunk: ChunkId) -> Option<(Stripe, &mut Usage)> {
        if self.cluster_usage.redirects >= MAX_REDIRECTS + self.cluster_usage.chunks / CHUNKS_PER_REDIRECT {
            self.fallback_chunks =
                (4 * self.fallback_chunks).clamp(*FALLBACK_CHUNKS.start(), *FALLBACK_CHUNKS.end());
            (self.fallback_left, self.cluster_usage) = (self.fallback_chunks, Usage::default());
        }
        if self.fallback_left > 0 {
            self.fallback_left -= 1;
        } else if chunk.index >= STRIPE_WIDTH as u64 {
            return Some((Stripe::of_cluster(chunks.chain_count(), chunk.inode)?, &mut self.cluster_usage));
        }
        self.redraw_if_worn(chunks);
        Some((self.listed.clone()?, &mut self.listed_usage))
    }

    fn redraw_if_worn(&mut self, chunks: &ChunkClient) {
        let (full_width, usage) = (STRIPE_WIDTH.min(chunks.chain_count() as usize), &self.listed_usage);
        let is_sound = |stripe: &Stripe| {
            usage.redirects < MAX_REDIRECTS
                && (stripe.width() >= full_width || usage.chunks < MAX_NARROW_ROUNDS * stripe.width())
        };
        if !self.listed.as_ref().is_some_and(is_sound) {
            let chains = chunks.choose_chains(STRIPE_WIDTH, &[]);
            (self.listed, self.listed_usage) =
                ((!chains.is_empty()).then(|| chains.into()), Usage::default());
        }
    }
}

/// The chunk's place in `stripe`, unless a server there holds up this client's writes and another chain avoids it.
fn balanced(chunks: &ChunkClient, chunk: ChunkId, stripe: Stripe) -> Run {
    let ChunkId { index, generation, .. } = chunk;
    match (index < BALANCED_CHUNKS).then(|| chunks.around_backlog(stripe.chain(index))).flatten() {
        Some(chain) => Run::single(index, Place { generation, chain }),
        None => Run { indexes: index..index + 1, generation, stripe },
    }
}

/// Decides when a write lags, by comparing it with those that this client has lately finished. When all
/// are slow together, none lags.
#[derive(Default)]
pub struct Hedging {
    finished: VecDeque<Finished>,
    under_way: usize,
    debt: f64,
}

/// What may explain a write's lag, other than its chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exemption {
    /// The chain is suspect for other reasons too.
    None,
    Chance,
    /// Thousands of hosts may each be waiting for their only write, and a second copy would delay them all.
    FullLinks,
}

struct Finished {
    bytes: usize,
    at: Moment,
    took: Duration,
}

impl Hedging {
    pub fn note_finished(&mut self, bytes: usize, began: Moment, now: Moment) {
        if self.finished.len() == PEERS_KEPT {
            self.finished.pop_front();
        }
        self.finished.push_back(Finished { bytes, at: now, took: now - began });
        self.debt = (self.debt - HEDGES_FOR_EACH_WRITE).max(0.0);
    }

    pub fn should_hedge(&mut self, bytes: usize, began: Moment, now: Moment, exemption: Exemption) -> bool {
        let is_peer = |peer: &&Finished| peer.bytes >= bytes / 2 && began - peer.at <= MAX_PEER_AGE;
        let mut peers: Vec<_> = self.finished.iter().filter(is_peer).map(|peer| peer.took).collect();
        peers.sort_unstable();
        // The first of a burst to finish are its quickest, and say nothing yet of the usual.
        let lag = match peers.get(peers.len().max(self.under_way.min(PEERS_KEPT)) / 2) {
            Some(&usual) if peers.len() >= PEERS_NEEDED => usual * LAG_FACTOR + LAG_SLACK,
            _ if exemption == Exemption::FullLinks => return false,
            // Writes to several healthy chains that are all late are waiting for this host's own link.
            _ if exemption == Exemption::Chance && peers.is_empty() && self.under_way >= PEERS_NEEDED => {
                return false;
            }
            _ => (LONE_LAG * self.under_way.max(1) as u32)
                .max(*peers.last().unwrap_or(&Duration::ZERO) * LAG_FACTOR),
        };
        if now - began < lag {
            return false;
        }
        let is_affordable = exemption != Exemption::FullLinks && self.debt + 1.0 <= HEDGE_BURST;
        self.debt += f64::from(is_affordable);
        is_affordable || exemption == Exemption::None || now - began >= lag * HOPELESS_FACTOR
    }
}

pub(super) struct NewChunk<'a> {
    pub chunk: ChunkId,
    pub epoch: Epoch,
    pub payload: Payload,
    pub sends: &'a Sends,
}

impl Core {
    /// Stalls for as long as no chain takes writes.
    pub(super) fn place(&self, new: &NewChunk<'_>) -> Result<Placed> {
        let mut earlier = None;
        while !new.sends.cancelled.load(Ordering::Relaxed) && !self.is_stopped() {
            let first = new.sends.striping.lock().choose(&self.chunks, new.chunk, new.payload.bytes().len());
            if let Some(first) = first {
                let race = Race::begin(first, earlier.take());
                let chain = race.first_chain();
                let round = Round { core: self, new, race: Mutex::new(race), error: OnceLock::new() };
                self.hedging.lock().under_way += 1;
                std::thread::scope(|scope| round.run(scope, chain, 1));
                self.hedging.lock().under_way -= 1;
                if let Some(placed) = earlier.insert(round.race.into_inner()).placed() {
                    return Ok(placed);
                }
                round.error.into_inner().map_or(Ok(()), Err)?;
            }
            std::thread::sleep(PAUSE_WITHOUT_CHAINS);
        }
        Err(Error::stopped())
    }
}

/// The threads that write one chunk, in one round of its race.
struct Round<'a> {
    core: &'a Core,
    new: &'a NewChunk<'a>,
    race: Mutex<Race>,
    /// The first failure that waiting would not cure. It counts only if no chain takes the chunk.
    error: OnceLock<Error>,
}

impl Round<'_> {
    /// Tries one chain after another, as the `rank`th of the copies in flight.
    fn run<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, first: ChainId, rank: usize) {
        let has_hedged = Cell::new(rank == MAX_COPIES_AT_ONCE);
        let mut next = Some(first);
        while let Some(chain) = next.filter(|_| !self.is_over()) {
            let (began, was_avoided) = (Moment::now(), self.core.chunks.is_avoided(chain));
            let has_turned_bad =
                || !was_avoided && self.core.chunks.is_avoided(chain) && !self.core.chunks.links_are_full();
            let while_waiting = || {
                if !has_hedged.get() && !self.is_over() && (has_turned_bad() || self.lags(chain, began)) {
                    has_hedged.set(self.hedge(scope, rank + 1));
                }
                self.is_over()
            };
            match self.write(chain, &while_waiting) {
                Ok(()) => {
                    self.core.hedging.lock().note_finished(
                        self.new.payload.bytes().len(),
                        began,
                        Moment::now(),
                    );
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

    fn lags(&self, chain: ChainId, began: Moment) -> bool {
        // Behind deep queues its peers are slow too, and the eviction would come before the write lagged.
        if Moment::now() - began >= SILENCE_AFTER && self.core.chunks.has_gone_silent(chain) {
            return true;
        }
        let exemption = match &self.core.chunks {
            chunks if chunks.links_are_full() => Exemption::FullLinks,
            chunks if chunks.looks_healthy(chain) => Exemption::Chance,
            _ => Exemption::None,
        };
        self.core.hedging.lock().should_hedge(self.new.payload.bytes().len(), began, Moment::now(), exemption)
    }

    /// Returns whether another copy is now on its way.
    fn hedge<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, rank: usize) -> bool {
        self.another_chain().is_some_and(|chain| {
            tracing::debug!(chunk = %self.new.chunk, %chain, "hedging a write that lags");
            let thread = std::thread::Builder::new().name("hedge".into());
            thread.spawn_scoped(scope, move || self.run(scope, chain, rank)).is_ok()
        })
    }

    fn another_chain(&self) -> Option<ChainId> {
        let choose = |tried: &[ChainId]| self.core.chunks.choose_chains(1, tried).first().copied();
        if self.is_cancelled() { None } else { self.race.lock().another_chain(choose) }
    }

    fn write(&self, chain: ChainId, cancelled: &dyn Fn() -> bool) -> Result<()> {
        let NewChunk { chunk, epoch, payload, .. } = self.new;
        let patch = Patch { keep: 0, offset: payload.offset(), length: payload.bytes().len() as u32 };
        let operation = Operation::Patch { patch, create: true };
        self.core.interruptibly_unless(cancelled, |deadline| {
            self.core
                .chunks
                .write(chain, *chunk, *epoch, operation, payload, deadline.without_waiting_for_copies())
                .map(drop)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = CHUNK_BYTES as usize;

    fn at(milliseconds: u64) -> Moment {
        Moment(Duration::from_millis(milliseconds))
    }

    fn after_peers_that_took(milliseconds: u64) -> Hedging {
        let mut hedging = Hedging::default();
        (0..8).for_each(|_| hedging.note_finished(BYTES, at(0), at(milliseconds)));
        hedging
    }

    #[test]
    fn a_write_lags_only_when_its_peers_are_quicker() {
        assert!(after_peers_that_took(20).should_hedge(BYTES, at(0), at(100), Exemption::Chance));
        assert!(!after_peers_that_took(2000).should_hedge(BYTES, at(0), at(4000), Exemption::Chance));
    }

    #[test]
    fn a_burst_that_is_slow_all_over_is_not_hedged() {
        let mut hedging = Hedging { under_way: 32, ..Hedging::default() };
        assert!(!hedging.should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
        (0..8).for_each(|_| hedging.note_finished(BYTES, at(0), at(500)));
        assert!(!hedging.should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
        hedging.under_way = 2;
        assert!(hedging.should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
    }

    #[test]
    fn a_few_writes_that_share_a_slow_link_are_not_hedged_before_or_after_the_first_ends() {
        let mut hedging = Hedging { under_way: 4, ..Hedging::default() };
        assert!(!hedging.should_hedge(BYTES, at(0), at(9000), Exemption::Chance));
        assert!(hedging.should_hedge(BYTES, at(0), at(9000), Exemption::None));
        hedging.note_finished(BYTES, at(0), at(10_000));
        hedging.under_way = 3;
        assert!(!hedging.should_hedge(BYTES, at(0), at(13_000), Exemption::Chance));
    }

    #[test]
    fn a_lone_write_is_hedged_unless_links_are_full() {
        assert!(Hedging::default().should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
        assert!(!Hedging::default().should_hedge(BYTES, at(0), at(5000), Exemption::FullLinks));
    }

    #[test]
    fn small_writes_are_no_peers_for_a_large_one() {
        let mut hedging = Hedging::default();
        (0..8).for_each(|_| hedging.note_finished(100, at(0), at(1)));
        assert!(!hedging.should_hedge(BYTES, at(0), at(200), Exemption::Chance));
    }

    #[test]
    fn hedges_are_rationed_but_a_stalled_write_is_never_left_waiting() {
        let mut hedging = after_peers_that_took(20);
        let granted =
            (0..100).filter(|_| hedging.should_hedge(BYTES, at(0), at(100), Exemption::Chance)).count();
        assert_eq!(granted, HEDGE_BURST as usize);
        assert!(hedging.should_hedge(BYTES, at(0), at(1000), Exemption::Chance));
    }
}
