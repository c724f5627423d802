//! The client's chunk layer: it finds a chunk's replicas, reads and writes them, and retries through their failures.
//!
//! Every call blocks, and does its I/O on the calling thread. Only handshakes, probes of quiet servers and
//! updates of the chain table run in the background. No call may be made from an asynchronous task.

mod backlog;
mod call;
mod counters;
mod deadline;
mod doubts;
mod error;
mod extensions;
mod inspect;
mod laggards;
mod link_permits;
mod list;
mod liveness;
mod load;
mod placement;
mod read;
mod relay;
pub mod simulated;
mod slow_links;
mod table;
mod together;
mod witnesses;
mod write;

use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use catena_types::{Chain, ChainId, ChunkId, Epoch, FormatLevel, InodeId, Operation, Payload, Version};
use catena_wire::manager::{Manager, Space};
use catena_wire::meta::{RelayedWrite, VolumeId};
use catena_wire::storage::{Response, Route};
use catena_wire::upgrade::{LevelFollower, Reporter};
use catena_wire::{Endpoint, LanePool, LeaderClient};
pub use counters::Counters;
pub use deadline::Deadline;
pub use doubts::Arbiter;
pub use error::Error;
pub use extensions::Extension;
pub use load::ReadWaits;
use parking_lot::{Mutex, RwLock};
pub use read::coalesce::coalescer;
pub use read::{Ahead, Outcome, Piece};
pub use relay::Relay;
pub use witnesses::WitnessCalls;

use crate::backlog::Backlog;
use crate::laggards::Laggards;
use crate::link_permits::LinkPermits;
use crate::liveness::Liveness;
use crate::load::Load;
use crate::slow_links::SlowLinks;
use crate::table::Table;
use crate::write::WritePermits;

/// Reads and writes chunks on a cluster's chains. Clones share all state, including the identity under which they
/// write.
#[derive(Clone)]
pub struct ChunkClient(Arc<Shared>);

struct Shared {
    /// For background tasks.
    itself: Weak<Self>,
    table: Table,
    lanes: LanePool,
    liveness: Liveness,
    load: Mutex<Load>,
    backlog: Mutex<Backlog>,
    slow_links: Mutex<SlowLinks>,
    recent: Mutex<read::Recent>,
    crowd: read::Crowd,
    /// Calls to `read` in progress.
    reads: AtomicUsize,
    coalesced_ranges: Mutex<read::CoalescedRanges>,
    write_permits: WritePermits,
    link_permits: LinkPermits,
    laggards: Mutex<Laggards>,
    relay_history: relay::RelayHistory,
    repairs: read::Repairs,
    cleared: RwLock<doubts::Cleared>,
    counters: Mutex<Counters>,
}

impl ChunkClient {
    /// Returns at once. The chain table is fetched in the background, and calls wait for it.
    pub fn new(endpoint: &Endpoint, managers: &[SocketAddr]) -> Self {
        Self::reporting_as(Reporter::Client, endpoint, managers)
    }

    /// As [`Self::new`], for a server that reports its release under its own name.
    pub fn reporting_as(reporter: Reporter, endpoint: &Endpoint, managers: &[SocketAddr]) -> Self {
        let lanes = LanePool::new(endpoint);
        let manager = LeaderClient::new(endpoint, managers);
        Self(Arc::new_cyclic(|itself| Shared {
            itself: itself.clone(),
            table: Table::follow(manager.clone(), reporter),
            liveness: Liveness::new(lanes.clone(), manager),
            lanes,
            load: Mutex::default(),
            backlog: Mutex::default(),
            slow_links: Mutex::default(),
            recent: Mutex::default(),
            crowd: read::Crowd::default(),
            reads: AtomicUsize::new(0),
            coalesced_ranges: Mutex::default(),
            write_permits: WritePermits::new(),
            link_permits: LinkPermits::default(),
            laggards: Mutex::default(),
            relay_history: relay::RelayHistory::default(),
            repairs: read::Repairs::default(),
            cleared: RwLock::default(),
            counters: Mutex::default(),
        }))
    }

    /// Waits until the cluster has formed and its whole table is here. Wrong credentials fail at once, and so does
    /// a release that is too old for the cluster.
    pub fn wait_for_table(&self, deadline: Deadline<'_>) -> Result<(), Error> {
        self.0.table.wait_until_whole(deadline)
    }

    /// Reads the pieces in parallel, and gives an outcome for each, in order. Each is linearizable, and
    /// comes whole from one version. What an outcome does not report as filled may hold anything.
    pub fn read(&self, pieces: &mut [Piece<'_>], deadline: Deadline<'_>) -> Result<Vec<Outcome>, Error> {
        doubts::checked_read(&self.0, pieces, deadline, |pieces| read::read(&self.0, pieces, deadline))
    }

    /// Like [`Self::read`], for a chunk that may be changing under many readers. Callers that want the same range
    /// share fetches and a copy, at the price of copying it. The outcome is never `Unchanged`.
    pub fn read_coalesced(&self, piece: &mut Piece<'_>, deadline: Deadline<'_>) -> Result<Outcome, Error> {
        let [outcome] = doubts::checked_read(&self.0, std::slice::from_mut(piece), deadline, |pieces| {
            Ok([read::read_coalesced(&self.0, &mut pieces[0], deadline)?])
        })?;
        Ok(outcome)
    }

    /// How long this client's reads have waited for servers so far.
    pub fn read_waits(&self) -> ReadWaits {
        self.0.load.lock().read_waits
    }

    /// Applies an operation exactly once, however often it must be sent. The payload is a patch's bytes,
    /// checksummed at the patch's offset.
    ///
    /// After an error the write may yet take effect, but never after a later write to the same chunk by
    /// this client has been acknowledged.
    pub fn write(
        &self,
        chain: ChainId,
        chunk: ChunkId,
        epoch: Epoch,
        operation: Operation,
        payload: &Payload,
        deadline: Deadline<'_>,
    ) -> Result<Version, Error> {
        write::write(&self.0, write::Change { chain, chunk, epoch, operation, payload }, deadline)
    }

    /// Waits while the chain is known to have too few members for a write to the file. It sends no change.
    pub fn await_copies(&self, chain: ChainId, inode: InodeId, deadline: Deadline<'_>) -> Result<(), Error> {
        write::await_copies(&self.0, chain, VolumeId::of(inode), deadline)
    }

    /// Meta's side of [`Relay::pass_on`]. The caller must have checked that the client may write the chunk.
    pub fn deliver(
        &self,
        route: Route,
        write: Option<&RelayedWrite>,
        deadline: Deadline<'_>,
    ) -> Option<Response> {
        relay::deliver(&self.0, route, write, deadline)
    }

    /// Whether no member of the chain answers this client.
    pub fn is_out_of_reach(&self, chain: ChainId) -> bool {
        self.chain(chain).is_some_and(|chain| relay::is_out_of_reach(&self.0, &chain))
    }

    /// Succeeds whether or not the chunk exists. It obeys the file's fence, as any write does.
    pub fn delete(
        &self,
        chain: ChainId,
        chunk: ChunkId,
        epoch: Epoch,
        deadline: Deadline<'_>,
    ) -> Result<Version, Error> {
        self.write(chain, chunk, epoch, Operation::Delete, &Payload::default(), deadline)
    }

    /// Once this returns, no write to the file from below `epoch` can take effect on the chain.
    pub fn fence(
        &self,
        chain: ChainId,
        inode: InodeId,
        epoch: Epoch,
        deadline: Deadline<'_>,
    ) -> Result<Version, Error> {
        self.write(chain, ChunkId::fence_of(inode), epoch, Operation::Fence, &Payload::default(), deadline)
    }

    /// Up to `limit` of a chain's live chunks above `after`, in order, fences among them. Only the end
    /// gives an empty page. For servers and admins.
    pub fn list(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        limit: u32,
        deadline: Deadline<'_>,
    ) -> Result<Vec<ChunkId>, Error> {
        list::list(&self.0, chain, after, limit, deadline)
    }

    /// Up to `count` different chains for new data, best first, sharing as few targets as they can.
    ///
    /// It gives only chains that [look healthy](Self::looks_healthy) if there are any, and otherwise the
    /// least bad of those that take writes. It avoids the targets of `excluded` chains where it can, and
    /// never gives those chains themselves. It does not wait, so the answer may be empty.
    pub fn choose_chains(&self, count: usize, excluded: &[ChainId]) -> Vec<ChainId> {
        placement::choose(&self.0, count, excluded)
    }

    /// Whether some chain that may have room is down or silent. The manager counts that room as free.
    pub fn has_chain_out_of_reach(&self) -> bool {
        placement::has_chain_out_of_reach(&self.0)
    }

    /// A better chain for a new chunk, if this client's writes are piling up on one of the servers of `chain`.
    pub fn around_backlog(&self, chain: ChainId) -> Option<ChainId> {
        placement::around_backlog(&self.0, chain)
    }

    /// Whether the chain takes writes, and none of its targets is known to be silent, slow or full.
    pub fn looks_healthy(&self, chain: ChainId) -> bool {
        placement::looks_healthy(&self.0, chain)
    }

    /// Whether a server on the chain's write path has stopped answering. A write talks only to the head, so this call
    /// also starts probes of the other servers. Call it repeatedly while the write waits.
    pub fn has_gone_silent(&self, chain: ChainId) -> bool {
        placement::has_gone_silent(&self.0, chain)
    }

    /// Whether another chain has room and looks healthier. If none does, moving a slow write would only repeat it.
    pub fn has_better_alternative(&self, chain: ChainId) -> bool {
        placement::has_better_alternative(&self.0, chain)
    }

    /// Whether the chain has a member, but takes no writes until another copy has been made or compared.
    pub fn lacks_copies(&self, chain: ChainId) -> bool {
        self.chain(chain).is_some_and(|chain| !chain.members.is_empty() && !chain.takes_writes())
    }

    /// If `chain` [lacks copies](Self::lacks_copies), another that takes writes and is not `barred`.
    pub fn substitute_for(&self, chain: ChainId, barred: &[ChainId]) -> Option<ChainId> {
        let other = self.lacks_copies(chain).then(|| self.choose_chains(1, barred).pop())??;
        (other != chain && !self.lacks_copies(other) && !self.has_gone_silent(other)).then_some(other)
    }

    /// For how long this client has known the chain's present version.
    pub fn unchanged_for(&self, chain: ChainId) -> Duration {
        let learned_at = self.0.table.view().learned_at(chain);
        catena_types::Moment::now() - learned_at
    }

    /// Whether even pings have lately been slow, which means that links are saturated. A hedge would then delay
    /// everyone.
    pub fn links_are_full(&self) -> bool {
        self.0.liveness.probes_are_slow(Instant::now())
    }

    /// Whether the manager has found a queue of large writes at most servers.
    pub fn is_saturated(&self) -> bool {
        self.0.table.view().is_saturated()
    }

    /// As [`Self::is_saturated`], but also true until the manager can have noticed a burst that began `waited` ago.
    pub fn may_be_saturated(&self, waited: Duration) -> bool {
        self.0.table.view().may_be_saturated(waited)
    }

    /// Whether one of the chain's servers has a much longer queue than most, and some healthy chain has no such server.
    pub fn has_less_loaded_alternative(&self, chain: ChainId) -> bool {
        placement::has_less_loaded_alternative(&self.0, chain)
    }

    /// Whether the manager advises against one of the chain's targets. That advice rests on the drives' own reports,
    /// not on this client's measurements.
    pub fn is_avoided(&self, chain: ChainId) -> bool {
        self.0.table.chain(chain).is_some_and(|chain| placement::is_avoided(&self.0, &chain))
    }

    /// How long a write of this size has lately taken, at the median. `None` before the first write.
    pub fn median_write_time(&self, bytes: usize) -> Option<Duration> {
        self.0.load.lock().median_write_time(bytes)
    }

    /// The newest version of the chain that this client knows.
    pub fn chain(&self, id: ChainId) -> Option<Arc<Chain>> {
        self.0.table.chain(id)
    }

    /// The chains that the operator has declared lost, in order.
    pub fn abandoned_chains(&self) -> Vec<ChainId> {
        self.0.table.view().abandoned.iter().copied().collect()
    }

    /// The revision that this client's copy of the chain table has reached.
    pub fn table_revision(&self) -> u64 {
        self.0.table.view().revision
    }

    /// Chains are numbered from zero up to this.
    pub fn chain_count(&self) -> u32 {
        self.0.table.view().chain_count()
    }

    /// The cluster's capacity and free space, as the manager reported them about a second ago.
    pub fn space(&self) -> Space {
        self.0.table.view().space
    }

    /// The connection to the manager, for callers that have other requests for it.
    pub fn manager(&self) -> &LeaderClient<Manager> {
        self.0.table.manager()
    }

    /// The cluster's format level as of a few seconds ago, or the first level until the manager has answered.
    pub fn format_level(&self) -> FormatLevel {
        self.level_follower().level().unwrap_or_default()
    }

    /// What reports this process's release to the manager.
    pub fn level_follower(&self) -> &LevelFollower {
        self.0.table.level()
    }

    /// This client's totals since it started.
    pub fn counters(&self) -> Counters {
        let chains_received = self.0.table.view().chains_received;
        Counters { chains_received, ..*self.0.counters.lock() }
    }
}
