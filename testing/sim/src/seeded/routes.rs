//! What a client knows of the chains. It learns late, from refusals and from an occasional look at the table.

use std::collections::BTreeMap;

use catena_chain::{Event, Ticket};
use catena_types::{Chain, ChainId, Member};
use catena_wire::manager::{PackedChain, Table};

use super::world::{Node, Packet, World};

/// One client's cached chain table.
pub struct Routes {
    client: usize,
    chains: BTreeMap<ChainId, Chain>,
    revision: u64,
}

pub fn client_of(ticket: Ticket) -> Node {
    Node::Client((ticket.0 >> 32) as usize)
}

impl Routes {
    pub fn new(client: usize) -> Self {
        Self { client, chains: BTreeMap::new(), revision: 0 }
    }

    pub fn node(&self) -> Node {
        Node::Client(self.client)
    }

    pub fn ticket(&self, attempt: u64) -> Ticket {
        Ticket((self.client as u64) << 32 | attempt)
    }

    pub fn ask_for_table(&self, world: &mut World, manager: usize) {
        world.send(self.node(), Node::Manager(manager), Packet::TableSince(self.revision));
    }

    pub fn learn_table(&mut self, table: Table) {
        self.revision = self.revision.max(table.revision);
        table.chains.iter().filter_map(PackedChain::unpack).for_each(|chain| self.learn(chain));
    }

    pub fn learn(&mut self, chain: Chain) {
        if self.chains.get(&chain.id).is_none_or(|known| known.version < chain.version) {
            self.chains.insert(chain.id, chain);
        }
    }

    /// Nothing for a chain with no member to ask.
    pub fn chain(&self, id: ChainId) -> Option<&Chain> {
        self.chains.get(&id).filter(|chain| !chain.members.is_empty())
    }

    pub fn request(&self, world: &mut World, chain: ChainId, to: Member, event: Event) {
        world.send(self.node(), Node::server_at(to.address), Packet::Request(to.target, chain, event));
    }
}
