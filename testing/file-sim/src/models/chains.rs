//! Chains that lose nothing of a file, and store only the bytes that are not zero.
//!
//! A write takes effect once and obeys its file's fence. If its sender gives up, freezes or dies, it may land much later.
//! A chain that is down to one copy takes only fences, and answers no write that was under way until it has its copies again.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use catena_chunk_client::simulated::{Attempt, Pause, SimulatedChains, SimulatedWrite};
use catena_chunk_client::{Error, Outcome, Piece};
use catena_os::thread::sleep;
use catena_types::heartbeat::TermPosition;
use catena_types::{
    Chain, ChainId, ChainVersion, ChunkId, ChunkState, Epoch, Operation, Patch, Refusal, TargetId, Version,
};
use catena_wire::storage::{Positions, Request, Response};

use super::network::{Cut, cut_of};
use crate::dice::{micros, millis, one_in, pick};
use crate::faults::Point;
use crate::scheduler::{self, Node, Process, Signal};
use crate::world::{mishap, scenario, world};

/// How often a call that waits checks its deadline.
const TICK: Duration = Duration::from_millis(40);

pub type Stored = (ChainId, ChunkId);

#[derive(Clone, Default)]
pub struct Chunk {
    pub state: ChunkState,
    pub bytes: BTreeMap<u32, u8>,
    /// The range and the write epoch of each patch, the oldest first.
    patches: Vec<(Range<u32>, Epoch)>,
}

#[derive(Default)]
pub struct Chains {
    /// With the fences.
    pub chunks: BTreeMap<Stored, Chunk>,
    pub down: BTreeSet<ChainId>,
    /// How many of the next writes end with an error that leaves their outcome open.
    pub indeterminate: usize,
    pub jammed_until: Duration,
    pub writes_in_flight: usize,
    /// The files whose latest fence on a chain was taken by one copy, and so may be lost.
    pub lone_fences: BTreeSet<Stored>,
    deleted: BTreeSet<Stored>,
    sequence: u64,
    /// When each process sent the latest of its writes that a chunk has taken.
    latest: BTreeMap<(Stored, Process), Duration>,
    positions: BTreeMap<TargetId, BTreeMap<u64, TermPosition>>,
}

/// The bytes that are not zero, with their positions.
pub fn nonzero(bytes: &[u8]) -> impl Iterator<Item = (usize, u8)> {
    const ZEROS: &[u8] = &[0; 1024];
    let pages = bytes.chunks(ZEROS.len()).enumerate().filter(|(_, page)| *page != ZEROS);
    pages.flat_map(|(index, page)| (index * ZEROS.len()..).zip(page.iter().copied())).filter(|it| it.1 != 0)
}

impl Chains {
    fn apply(&mut self, chain: ChainId, write: &SimulatedWrite) -> Result<Version, Refusal> {
        let &SimulatedWrite { chunk: id, epoch, operation, part, .. } = write;
        let state_of = |id| self.chunks.get(&(chain, id)).map(|chunk| &chunk.state);
        let is_fenced = state_of(ChunkId::fence_of(id.inode)).is_some_and(|fence| epoch < fence.fence);
        let length = state_of(id).map(|state| state.length);
        self.sequence += 1;
        let version = Version { chain: ChainVersion(1), sequence: self.sequence };
        match operation {
            Operation::Fence => {
                if takes_writes(chain) {
                    self.lone_fences.remove(&(chain, id));
                } else if !is_fenced {
                    self.lone_fences.insert((chain, id));
                }
                let fence = &mut self.chunks.entry((chain, id)).or_default().state.fence;
                *fence = epoch.max(*fence);
            }
            _ if is_fenced => return Err(Refusal::Fenced),
            Operation::Delete => self.deleted.extend(self.chunks.remove(&(chain, id)).map(|_| (chain, id))),
            Operation::Patch { patch, create } => {
                if length.is_none() && !create
                    || part.lacks_bytes(length.unwrap_or(0), patch.offset.min(patch.keep))
                {
                    return Err(Refusal::Absent);
                }
                self.chunks.entry((chain, id)).or_default().patch(patch, write, version);
            }
        }
        Ok(version)
    }
}

impl Chunk {
    /// The write epoch of a byte that is not zero.
    pub fn epoch_of(&self, at: u32) -> Epoch {
        self.patches.iter().rfind(|(range, _)| range.contains(&at)).expect("the byte has been written").1
    }

    fn patch(&mut self, patch: Patch, write: &SimulatedWrite, version: Version) {
        self.state.record_in_place_change(patch, write.part, write.epoch);
        (self.state.length, self.state.version) = (patch.length_after(self.state.length), version);
        self.patches.push((patch.offset..patch.offset + patch.length, write.epoch));
        self.bytes.split_off(&patch.keep);
        self.bytes.extract_if(patch.offset..patch.offset + patch.length, |_, _| true).for_each(drop);
        self.bytes.extend(nonzero(write.payload.bytes()).map(|(at, byte)| (patch.offset + at as u32, byte)));
    }

    fn read(&self, piece: &mut Piece<'_>) -> Outcome {
        let ChunkState { version, length, .. } = self.state;
        if piece.known == Some(version) {
            return Outcome::Unchanged;
        }
        let bytes = piece.into.len().min(length.saturating_sub(piece.offset) as usize);
        piece.into[..bytes].fill(0);
        for (at, &byte) in self.bytes.range(piece.offset..piece.offset + bytes as u32) {
            piece.into[(at - piece.offset) as usize] = byte;
        }
        Outcome::Filled { version, bytes, chunk_length: length }
    }
}

pub fn is_reachable(from: Node, chain: ChainId) -> bool {
    cut_of(from) != Some(Cut::Everything) && !world().chains.borrow().down.contains(&chain)
}

fn takes_writes(chain: ChainId) -> bool {
    world().manager.borrow().chain(chain).takes_writes()
}

/// Meta may repeat a deletion at any time, so an owner must not use the chunk's identifier on that chain again.
fn check_not_deleted(chain: ChainId, &SimulatedWrite { chunk, epoch, .. }: &SimulatedWrite) {
    let world = world();
    let store = world.store.borrow();
    let tree = store.durable.tree();
    let is_owner = tree.write_epochs.get(&chunk.inode).is_some_and(|it| it.owned && it.epoch == epoch)
        && tree.is_being_written(chunk.inode);
    ensure!(
        !is_owner || !world.chains.borrow().deleted.contains(&(chain, chunk)),
        "{chunk} is written where it was deleted"
    );
}

pub fn transit(usual_us: usize) -> Duration {
    if mishap(scenario().slowness) { millis(1, 300) } else { micros(20, usual_us) }
}

/// Makes a round trip that changes nothing.
fn ask<T>(chain: ChainId, pause: Pause<'_>, look: impl FnOnce(&Chains) -> T) -> Result<T, Error> {
    let caller = scheduler::process();
    world().ambush.pass(Point::Read, caller);
    sleep(transit(scenario().message_us));
    while caller.is_dead() || !is_reachable(caller.node, chain) {
        pause(TICK)?;
    }
    let answer = look(&world().chains.borrow());
    sleep(transit(scenario().message_us));
    Ok(answer)
}

/// A write on its way.
#[derive(Default)]
struct Flight {
    outcome: Cell<Option<Result<Version, Refusal>>>,
    is_abandoned: Cell<bool>,
    accepts_one_copy: bool,
    answered: Signal,
}

impl Flight {
    fn run(&self, sender: Process, sent: Duration, chain: ChainId, write: &SimulatedWrite) {
        let world = world();
        let is_blocked =
            || !is_reachable(sender.node, chain) || !self.accepts_one_copy && !takes_writes(chain);
        sleep(transit(scenario().write_us));
        let jam = world.chains.borrow().jammed_until.saturating_sub(scheduler::now());
        if !jam.is_zero() {
            sleep(jam + transit(scenario().write_us));
        }
        let is_still_with_sender = !one_in(3);
        while is_blocked() || is_still_with_sender && sender.node.is_frozen() {
            sleep(millis(1, 200));
        }
        if (self.is_abandoned.get() || sender.is_dead()) && mishap(2) {
            sleep(millis(1, pick(&[100, 3000, 20_000])));
        }
        let outcome = {
            let chains = &mut *world.chains.borrow_mut();
            chains.writes_in_flight -= 1;
            let latest = chains.latest.entry(((chain, write.chunk), sender)).or_default();
            if self.is_abandoned.get() && *latest > sent {
                return;
            }
            *latest = sent.max(*latest);
            chains.apply(chain, write)
        };
        let SimulatedWrite { chunk, epoch, operation, .. } = write;
        trace!("chain {chain} gets from {:?}: {chunk} {epoch:?} {operation:?}: {outcome:?}", sender.node);
        crate::durable::check_chunks();
        sleep(transit(scenario().message_us));
        while is_blocked() {
            sleep(millis(1, 200));
        }
        self.outcome.set(Some(outcome));
        self.answered.raise();
    }
}

pub struct Servers;

impl SimulatedChains for Servers {
    fn read(&self, chain: &Chain, piece: &mut Piece<'_>, pause: Pause<'_>) -> Attempt<Outcome> {
        let stored = (chain.id, piece.chunk);
        ask(chain.id, pause, |chains| {
            Ok(chains.chunks.get(&stored).map_or(Outcome::Absent, |it| it.read(piece)))
        })
    }

    fn write(
        &self,
        known @ &Chain { id: chain, version, .. }: &Chain,
        write: SimulatedWrite,
        pause: Pause<'_>,
    ) -> Attempt<Version> {
        let current = world().manager.borrow().chain(chain);
        if current.version > version && is_reachable(scheduler::process().node, chain) {
            return Ok(Err(Refusal::NewerChain(Box::new(current))));
        }
        let flight = Rc::new(Flight { accepts_one_copy: !known.takes_writes(), ..Flight::default() });
        let (sender, sent) = (scheduler::process(), scheduler::now());
        let chunk = write.chunk;
        if !sender.is_dead() {
            check_not_deleted(chain, &write);
            world().ambush.pass(Point::Write, sender);
            world().chains.borrow_mut().writes_in_flight += 1;
            let flight = flight.clone();
            scheduler::spawn(Node::Simulator.process(), "write", move || {
                flight.run(sender, sent, chain, &write)
            });
        }
        if world().chains.borrow().indeterminate > 0 && mishap(2) {
            world().chains.borrow_mut().indeterminate -= 1;
            if let Node::Host(host) = sender.node {
                crate::hosts::with(host, |host| host.is_troubled = true);
            }
            flight.is_abandoned.set(true);
            return Err(Error::Indeterminate { chunk });
        }
        loop {
            flight.answered.wait(TICK);
            if let Some(outcome) = flight.outcome.take() {
                return Ok(outcome);
            }
            pause(Duration::ZERO).inspect_err(|_| flight.is_abandoned.set(true))?;
        }
    }

    fn list(
        &self,
        chain: &Chain,
        after: Option<ChunkId>,
        limit: u32,
        pause: Pause<'_>,
    ) -> Attempt<Vec<ChunkId>> {
        ask(chain.id, pause, |chains| {
            let listed = chains.chunks.keys().filter(|&&(id, chunk)| id == chain.id && Some(chunk) > after);
            Ok(listed.map(|&(_, chunk)| chunk).take(limit.max(1) as usize).collect())
        })
    }

    fn has_gone_silent(&self, chain: ChainId) -> bool {
        !is_reachable(scheduler::process().node, chain)
    }

    fn ask_members(&self, requests: Vec<Request>) -> Vec<Response> {
        panic!("the model of the storage servers has no answer to {requests:?}")
    }

    /// The witnesses always answer. They have a simulation of their own, in `catena-meta`.
    fn answer(&self, request: Request) -> Response {
        let world = world();
        let chains = &mut *world.chains.borrow_mut();
        let positions = &mut chains.positions;
        let target = match request {
            Request::RecordPosition { position, target: Some(target), .. } => {
                positions.entry(target).or_default().insert(position.term_id, position);
                Some(target)
            }
            Request::DrivePositions { target, .. } => Some(target),
            Request::Positions(_) => None,
            other => panic!("the model of the storage servers has no answer to {other:?}"),
        };
        let asked = positions.iter().filter(|(drive, _)| target.is_none_or(|target| target == **drive));
        let terms = asked.flat_map(|(_, terms)| terms.values().copied()).collect();
        Response::Positions(Positions { terms, is_complete: true, next_group: None })
    }
}
