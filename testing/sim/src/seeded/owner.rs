//! The owner of a file whose chunks are bound to chains late, by the production [`Race`] and [`Outbox`].
//!
//! It appends chunks, overwrites them, commits, and now and then gives the file up and takes it again. A seed
//! fails if, at a commit, the layout that meta then has does not lead to exactly what was written; if a copy
//! that lost is not reported; or if one is still on a chain at the end.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_client::binding::{Exemption, Hedging, MAX_COPIES_AT_ONCE, Outbox, Placed, Race, may_move};
use catena_types::{
    CHUNK_BYTES, ChainId, ChunkId, Epoch, Layout, Moment, Operation, Patch, Payload, Refusal, Run,
};
use catena_wire::meta::{AfterCommit, Commit};

use super::coverage::Path;
use super::meta::Meta;
use super::sender::{ChunkWrite, Purpose, Sender};
use super::world::{MANAGERS, Packet, Timer, World};
use crate::model::{CELL_BYTES, CELLS, Content, Ledger, Place, stamped};

const TICK: Duration = Duration::from_millis(40);
const MAX_CHUNKS: usize = 8;
const WHOLE_BYTES: u32 = CELLS * CELL_BYTES;

/// A client that owns one file and buffers its writes.
pub struct Owner {
    sender: Sender,
    meta: Meta,
    chains: Vec<ChainId>,
    epoch: Epoch,
    layout: Layout,
    /// What the commits so far have bound.
    published: Layout,
    /// Every write begins at the start of its chunk, so dirty bytes are just a length.
    outbox: Outbox<u32, Payload>,
    /// By index.
    races: BTreeMap<u64, Running>,
    hedging: Hedging,
    /// What each chunk should hold.
    written: Vec<Content>,
    last_stamp: u16,
    /// The commit that waits for the sends to end. Writes wait too.
    draining: Option<AfterCommit>,
    has_finished: bool,
}

struct Running {
    race: Race,
    payload: Payload,
    /// When the latest copy set out.
    began: Moment,
}

impl Owner {
    pub fn start(world: &mut World, client: usize, chains: usize) -> Self {
        let (sender, mut meta) = (Sender::new(client), Meta::new());
        world.boot(sender.routes.node());
        let (epoch, _, layout) = meta.grant();
        Self {
            sender,
            meta,
            chains: (0..chains as u32).map(ChainId).collect(),
            epoch,
            layout,
            published: Layout::default(),
            outbox: Outbox::default(),
            races: BTreeMap::new(),
            hedging: Hedging::default(),
            written: Vec::new(),
            last_stamp: 0,
            draining: None,
            has_finished: false,
        }
    }

    /// Whether everything is committed, and nothing else of the file is left on any chain.
    pub fn is_done(&self, ledger: &Ledger) -> bool {
        self.has_finished
            && self.sender.writes().next().is_none()
            && ledger.live(self.meta.inode).count() == self.written.len()
    }

    pub fn on_timer(&mut self, world: &mut World, timer: Timer) -> Result<(), String> {
        if let Timer::Wake(ticket) = timer {
            self.sender.wake(world, ticket);
            return Ok(());
        }
        world.set_timer(self.sender.routes.node(), TICK, Timer::Tick);
        if world.dice.percent(10) {
            let manager = world.dice.below(MANAGERS);
            self.sender.routes.ask_for_table(world, manager);
            self.collect(world)?;
        }
        Vec::from_iter(self.races.keys().copied()).into_iter().for_each(|index| self.watch(world, index));
        if self.draining.is_none() && !self.has_finished {
            self.act(world);
        }
        self.commit_if_drained(world)
    }

    pub fn on_packet(&mut self, world: &mut World, packet: Packet) -> Result<(), String> {
        match packet {
            Packet::Table(table) => self.sender.routes.learn_table(table),
            Packet::Reply(ticket, reply) => {
                if let Some((write, outcome)) = self.sender.take_reply(world, ticket, reply) {
                    self.take_outcome(world, &write, outcome)?;
                }
            }
            other => unreachable!("an owner is never sent {other:?}"),
        }
        self.commit_if_drained(world)
    }

    fn act(&mut self, world: &mut World) {
        if !world.is_stormy || world.dice.percent(3) {
            let keeps = world.is_stormy && world.dice.percent(50);
            self.draining = Some(if keeps { AfterCommit::Keep } else { AfterCommit::Release });
            self.outbox.make_all_due().into_iter().for_each(|index| self.advance(world, index));
        } else if world.dice.percent(if self.races.is_empty() { 10 } else { 30 }) {
            self.write(world);
        }
    }

    fn write(&mut self, world: &mut World) {
        let index = world.dice.below(MAX_CHUNKS.min(self.written.len() + 1));
        self.written.resize(self.written.len().max(index + 1), Content::default());
        let length = world.dice.pick(&[CELL_BYTES, 2 * CELL_BYTES, WHOLE_BYTES, WHOLE_BYTES]);
        self.last_stamp += 1;
        self.written[index] =
            self.written[index].overwritten(&stamped(Patch::replace(length), self.last_stamp));
        let index = index as u64;
        world.coverage.add(Path::OverwriteWaited, self.races.contains_key(&index));
        let buffer = self.outbox.buffers.entry(index).or_default();
        buffer.dirty = buffer.dirty.max(Some(length));
        buffer.is_due |= world.dice.percent(80);
        self.advance(world, index);
    }

    fn advance(&mut self, world: &mut World, index: u64) {
        let content = self.written[index as usize];
        let freeze = |length| content.payload(std::iter::once(0..length).collect());
        let Some(payload) = self.outbox.begin_send(index, freeze) else { return };
        let (place, length) = (self.layout.place(index), payload.bytes().len() as u32);
        let moves = place.is_some_and(|place| length == WHOLE_BYTES && may_move(place, self.epoch))
            && world.dice.percent(70);
        world.coverage.add(Path::ChunkMoved, moves);
        let Some(place) = place.filter(|_| !moves) else {
            return self.begin_round(world, index, payload, None);
        };
        let operation = Operation::Patch { patch: Patch::overwrite(0, length), create: false };
        let place = (place.chain, place.chunk(self.meta.inode, index));
        self.sender.send(
            world,
            ChunkWrite { purpose: Purpose::Overwrite, place, epoch: self.epoch, operation, payload },
        );
    }

    fn begin_round(&mut self, world: &mut World, index: u64, payload: Payload, earlier: Option<Race>) {
        let is_redirect = world.dice.percent(30);
        let stripe =
            if is_redirect { [world.dice.pick(&self.chains)].into() } else { self.chains.clone().into() };
        let race = Race::begin(Run { indexes: index..index + 1, generation: self.epoch.0, stripe }, earlier);
        let chain = race.first_chain();
        self.races.insert(index, Running { race, payload, began: Moment::ZERO });
        self.send_copy(world, index, chain);
    }

    /// Hedges a race that lags, and begins another round of one that every chain has refused.
    fn watch(&mut self, world: &mut World, index: u64) {
        let copies = self.sender.writes().filter(|write| is_copy_of(write, index)).count();
        let (now, began) = (world.clock(self.sender.routes.node()), self.races[&index].began);
        if copies == 0 {
            world.coverage.hit(Path::RaceRepeated);
            let Running { race, payload, .. } = self.races.remove(&index).expect("it is being watched");
            return self.begin_round(world, index, payload, Some(race));
        }
        // A real owner also hedges at once when the manager suspects a drive, which it may do wrongly.
        let has_turned_bad = world.dice.percent(5);
        if copies < MAX_COPIES_AT_ONCE
            && (has_turned_bad || self.hedging.should_hedge(0, began, now, Exemption::Chance))
        {
            self.try_another_chain(world, index);
        }
    }

    fn try_another_chain(&mut self, world: &mut World, index: u64) {
        let choose = |tried: &[ChainId]| Some(world.dice.pick(&self.chains)).filter(|it| !tried.contains(it));
        if let Some(chain) = self.races.get_mut(&index).and_then(|running| running.race.another_chain(choose))
        {
            self.send_copy(world, index, chain);
        }
    }

    fn send_copy(&mut self, world: &mut World, index: u64, chain: ChainId) {
        let running = self.races.get_mut(&index).expect("a copy is part of a race");
        running.began = world.clock(self.sender.routes.node());
        let (payload, epoch) = (running.payload.clone(), self.epoch);
        let operation =
            Operation::Patch { patch: Patch::replace(payload.bytes().len() as u32), create: true };
        let place = (chain, ChunkId { inode: self.meta.inode, generation: epoch.0, index });
        self.sender.send(world, ChunkWrite { purpose: Purpose::Copy, place, epoch, operation, payload });
    }

    fn take_outcome(
        &mut self,
        world: &mut World,
        write: &ChunkWrite,
        outcome: Result<(), Refusal>,
    ) -> Result<(), String> {
        let (chain, ChunkId { index, .. }) = write.place;
        match (write.purpose, outcome) {
            (Purpose::Copy, Ok(())) => self.win(world, index, chain),
            (Purpose::Copy, Err(_)) => self.try_another_chain(world, index),
            (Purpose::Overwrite, Ok(())) => self.end_send(world, index, None),
            (Purpose::Overwrite, Err(refusal)) => {
                return Err(format!("an overwrite of {:?} was refused with {refusal:?}", write.place));
            }
            (Purpose::Collect, Ok(())) => {
                let was_listed = self.meta.collected(write.place);
                world.coverage.hit(if was_listed { Path::Collected } else { Path::Swept });
            }
            (Purpose::Collect, Err(_)) => {}
        }
        Ok(())
    }

    fn win(&mut self, world: &mut World, index: u64, chain: ChainId) {
        let Running { mut race, began, .. } = self.races.remove(&index).expect("a copy is part of a race");
        self.hedging.note_finished(0, began, world.clock(self.sender.routes.node()));
        self.sender.cancel(|write| is_copy_of(write, index));
        world.coverage.hit(if chain == race.first_chain() { Path::FirstCopyWon } else { Path::HedgeWon });
        race.acknowledged(chain);
        self.end_send(world, index, race.placed());
    }

    fn end_send(&mut self, world: &mut World, index: u64, placed: Option<Placed>) {
        self.outbox.end_send(index, placed, &mut self.layout);
        self.advance(world, index);
    }

    fn commit_if_drained(&mut self, world: &mut World) -> Result<(), String> {
        let Some(then) = self.draining.take_if(|_| self.outbox.is_drained()) else { return Ok(()) };
        let (bound, discarded) = self.outbox.seal();
        let (inode, size) = (self.meta.inode, self.written.len() as u64 * u64::from(CHUNK_BYTES));
        self.published.overlay(&bound);
        let commit = Commit {
            inode,
            epoch: self.epoch,
            size,
            gaps_end: 0,
            modified: None,
            bound,
            discarded,
            after: then,
            emptied: Vec::new(),
            has_only_appended: false,
            owes_stores: false,
        };
        world.trace(format_args!("{commit:?}"));
        world.coverage.hit(Path::OwnerCommit);
        self.meta.commit(commit);
        if then == AfterCommit::Release {
            let granted_size;
            (self.epoch, granted_size, self.layout) = self.meta.grant();
            if granted_size != size || !self.layout.places().eq(self.published.places()) {
                return Err(format!(
                    "meta has {:?} for a file committed as {:?}",
                    self.layout, self.published
                ));
            }
            self.has_finished = !world.is_stormy;
        }
        self.check_published(&world.ledger)
    }

    /// As another host would find the file if the owner were lost at this instant.
    fn check_published(&self, ledger: &Ledger) -> Result<(), String> {
        for (index, written) in (0..).zip(&self.written) {
            let place = self.published_place(index);
            let found = place.and_then(|place| ledger.content(place));
            if found != Some(*written) {
                return Err(format!(
                    "chunk {index} was committed as {written:?}, but {place:?} has {found:?}"
                ));
            }
        }
        Ok(())
    }

    fn published_place(&self, index: u64) -> Option<Place> {
        self.published.place(index).map(|place| (place.chain, place.chunk(self.meta.inode, index)))
    }

    fn collect(&mut self, world: &mut World) -> Result<(), String> {
        for place in self.meta.garbage(&world.ledger)? {
            if self.published_place(place.1.index) == Some(place) {
                return Err(format!("{place:?} is part of the file, and was taken for garbage"));
            }
            if !self.sender.writes().any(|write| write.purpose == Purpose::Collect && write.place == place) {
                let (epoch, operation, payload) = (Epoch(u64::MAX), Operation::Delete, Payload::default());
                self.sender
                    .send(world, ChunkWrite { purpose: Purpose::Collect, place, epoch, operation, payload });
            }
        }
        Ok(())
    }
}

fn is_copy_of(write: &ChunkWrite, index: u64) -> bool {
    write.purpose == Purpose::Copy && write.place.1.index == index
}
