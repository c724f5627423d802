//! A manager that never fails, of a cluster that is never full.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use catena_types::heartbeat::Lineage;
use catena_types::{Chain, ChainId, ChainVersion, Era, Member, TargetId};
use catena_wire::manager::{
    ChainHealth, MetaServer, PackedChain, Request, Response, ServerStatus, Space, Status, Table, TargetState,
    TargetStatus,
};
use catena_wire::room::Room;

use crate::world::{scenario, world};

const FREE_BYTES: u64 = 1 << 50;

#[derive(Default)]
pub struct Manager {
    metas: BTreeMap<SocketAddr, MetaServer>,
    lineage: Option<Lineage>,
    /// The chains that have had a new version.
    changed: BTreeMap<ChainId, Chain>,
    changes: u64,
}

impl Manager {
    pub fn chain(&self, id: ChainId) -> Chain {
        self.changed.get(&id).cloned().unwrap_or_else(|| healthy_chain(id))
    }

    /// Gives the chain a new version, which is healthy but for what `harm` does to it.
    pub fn publish(&mut self, id: ChainId, harm: impl FnOnce(&mut Chain)) {
        self.changes += 1;
        let mut chain = Chain { version: ChainVersion(1 + self.changes), ..healthy_chain(id) };
        harm(&mut chain);
        self.changed.insert(id, chain);
    }

    fn packed(&self, id: ChainId) -> PackedChain {
        PackedChain::new(&self.chain(id))
    }
}

pub fn answer(request: Request) -> Response {
    let world = world();
    let manager = &mut *world.manager.borrow_mut();
    match request {
        Request::Table { since, .. } => Response::Table(Box::new(Table {
            revision: 1 + manager.changes,
            chain_count: scenario().chains as u32,
            chains: chain_ids().filter(|_| since <= manager.changes).map(|id| manager.packed(id)).collect(),
            space: Space { capacity_bytes: FREE_BYTES, free_bytes: FREE_BYTES },
            ..Table::default()
        })),
        Request::NewerChains(known) => {
            Response::Chains(known.into_iter().map(|(id, _)| manager.packed(id)).collect())
        }
        Request::AnnounceMeta(meta) => {
            manager.metas.insert(meta.address, MetaServer { usage: None, ..meta });
            Response::Done
        }
        Request::Metas => {
            let mut metas = Vec::from_iter(manager.metas.values().copied());
            metas.sort_by_key(|meta| std::cmp::Reverse(meta.term));
            Response::Metas(metas)
        }
        Request::Status => Response::Status(Box::new(Status {
            chains: ChainHealth { total: scenario().chains as u32, ..ChainHealth::default() },
            servers: (0..drive_count()).map(server).collect(),
            ..Status::default()
        })),
        Request::Volume(_) => Response::Volume(manager.lineage),
        Request::RecordVolume(_, new)
            if manager.lineage.is_some_and(|known| known.revision > new.revision) =>
        {
            Response::Volume(manager.lineage)
        }
        Request::RecordVolume(_, new) => {
            manager.lineage = Some(new);
            Response::Done
        }
        Request::Era => Response::Era(Era::default()),
        Request::ReportRelease(_) => Response::FormatLevel(scenario().format_level),
        Request::ClaimRoom(_) => {
            Response::Room(Room { limit_bytes: FREE_BYTES, available_bytes: FREE_BYTES, ..Room::default() })
        }
        other => panic!("the model of the manager has no answer to {other:?}"),
    }
}

pub fn chain_ids() -> impl Iterator<Item = ChainId> {
    (0..scenario().chains as u32).map(ChainId)
}

fn drive_count() -> usize {
    scenario().chains.max(5)
}

fn drives_of(chain: ChainId) -> [usize; 3] {
    [0, 1, 2].map(|position| (chain.0 as usize + position) % drive_count())
}

fn member(drive: usize) -> Member {
    Member { target: TargetId(1 + drive as u64), address: ([127, 0, 3, drive as u8], 1).into() }
}

fn healthy_chain(id: ChainId) -> Chain {
    let members = drives_of(id).map(member).into();
    Chain { id, version: ChainVersion(1), members, min_copies: 2, ..Chain::default() }
}

fn server(drive: usize) -> ServerStatus {
    let Member { target: id, address } = member(drive);
    let target = TargetStatus {
        id,
        drive_number: 0,
        state: TargetState::Up,
        reason: None,
        has_lost_blocks: false,
        is_given_up: Some(false),
        chains: 0,
        heads: 0,
        joining: 0,
        stored_bytes: 0,
        capacity_bytes: FREE_BYTES,
        free_bytes: FREE_BYTES,
        counters: Default::default(),
        rates: Default::default(),
    };
    let name = drive.to_string();
    ServerStatus { domain: name.clone(), name, address, up: true, silent_ms: 0, targets: vec![target] }
}
