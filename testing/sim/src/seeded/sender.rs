//! Sends any number of the owner's writes to their chains at once, and retries each until it has an answer.

use std::collections::BTreeMap;

use catena_chain::{Event, Ticket};
use catena_types::{ClientId, Epoch, Operation, Payload, Refusal, RequestId, Version, Write};

use super::client::MAX_BACKOFF;
use super::routes::Routes;
use super::world::{Timer, World};
use crate::model::{Place, Reply};

const OWNER: ClientId = ClientId(100);
const COLLECTOR: ClientId = ClientId(101);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
/// Why a write is sent, which decides how its refusals are handled.
pub enum Purpose {
    /// One of the copies in a race, which gives up on a chain that cannot take it.
    Copy,
    Overwrite,
    Collect,
}

/// The writes that are in flight, and the chain table by which they are routed.
pub struct Sender {
    pub routes: Routes,
    attempts: u64,
    deliveries: BTreeMap<Ticket, Delivery>,
}

/// One write to one chunk.
pub struct ChunkWrite {
    pub purpose: Purpose,
    pub place: Place,
    pub epoch: Epoch,
    pub operation: Operation,
    pub payload: Payload,
}

struct Delivery {
    write: ChunkWrite,
    sequence: u64,
    floor: Version,
    is_awaiting_reply: bool,
    is_in_doubt: bool,
}

impl Sender {
    pub fn new(client: usize) -> Self {
        Self { routes: Routes::new(client), attempts: 0, deliveries: BTreeMap::new() }
    }

    pub fn writes(&self) -> impl Iterator<Item = &ChunkWrite> {
        self.deliveries.values().map(|delivery| &delivery.write)
    }

    pub fn send(&mut self, world: &mut World, write: ChunkWrite) {
        let (sequence, floor) = (world.next_number(), Version::default());
        self.attempt(
            world,
            Delivery { write, sequence, floor, is_awaiting_reply: false, is_in_doubt: false },
        );
    }

    /// What is already in the network may still land.
    pub fn cancel(&mut self, is_unwanted: impl Fn(&ChunkWrite) -> bool) {
        self.deliveries.retain(|_, delivery| !is_unwanted(&delivery.write));
    }

    pub fn wake(&mut self, world: &mut World, ticket: Ticket) {
        if let Some(mut delivery) = self.deliveries.remove(&ticket) {
            delivery.is_in_doubt |= delivery.is_awaiting_reply;
            self.attempt(world, delivery);
        }
    }

    /// Returns a write that has finished, and its outcome.
    pub fn take_reply(
        &mut self,
        world: &mut World,
        ticket: Ticket,
        reply: Reply,
    ) -> Option<(ChunkWrite, Result<(), Refusal>)> {
        let mut delivery = self.deliveries.remove(&ticket)?;
        match reply {
            Err(Refusal::NewerChain(chain)) => {
                self.routes.learn(*chain);
                delivery.is_in_doubt = true;
            }
            Err(Refusal::Unavailable) => delivery.is_in_doubt = true,
            Err(Refusal::Forgotten { floor }) if !delivery.is_in_doubt => delivery.floor = floor,
            Err(Refusal::NoSpace | Refusal::TooFewCopies) if delivery.write.purpose != Purpose::Copy => {}
            reply => return Some((delivery.write, reply.map(drop))),
        }
        delivery.is_awaiting_reply = false;
        let (ticket, pause) = (self.next_ticket(), world.dice.up_to(MAX_BACKOFF));
        world.set_timer(self.routes.node(), pause, Timer::Wake(ticket));
        self.deliveries.insert(ticket, delivery);
        None
    }

    fn attempt(&mut self, world: &mut World, mut delivery: Delivery) {
        let ticket = self.next_ticket();
        let ChunkWrite { purpose, place: (chain, chunk), epoch, operation, ref payload } = delivery.write;
        if let Some(chain) = self.routes.chain(chain) {
            let client = if purpose == Purpose::Collect { COLLECTOR } else { OWNER };
            let request = RequestId { client, sequence: delivery.sequence };
            let write =
                Write { request, chunk, epoch, floor: delivery.floor, operation, part: Default::default() };
            let event =
                Event::Write { ticket, chain_version: chain.version, write, payload: payload.clone() };
            self.routes.request(world, chain.id, chain.members[0], event);
            delivery.is_awaiting_reply = true;
        }
        world.set_timer(self.routes.node(), world.timeout(), Timer::Wake(ticket));
        self.deliveries.insert(ticket, delivery);
    }

    fn next_ticket(&mut self) -> Ticket {
        self.attempts += 1;
        self.routes.ticket(self.attempts)
    }
}
