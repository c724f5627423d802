//! Follows the chain table, to see who leaves their chains and when the copies are back.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use catena_lab::Lab;
use catena_types::{Chain, ChainId};
use catena_wire::manager::{Manager, PackedChain, Request, Response};
use catena_wire::{LeaderClient, Role};

const COPIES: usize = 3;
const LIMIT: Duration = Duration::from_secs(30);

/// A copy of the chain table that is kept up to date, and the evictions that it has shown.
pub struct Watch {
    manager: LeaderClient<Manager>,
    revision: u64,
    chains: HashMap<ChainId, Chain>,
    /// Servers whose leaving has left some chain short. A copy that is merely moved leaves none short.
    pub evicted: BTreeSet<SocketAddr>,
}

impl Watch {
    pub fn new(lab: &Lab) -> Result<Self> {
        let manager = LeaderClient::new(&lab.endpoint(Role::Admin)?, &lab.plan().managers());
        let mut watch = Self { manager, revision: 0, chains: HashMap::new(), evicted: BTreeSet::new() };
        watch.catch_up()?;
        Ok(watch)
    }

    pub fn catch_up(&mut self) -> Result<()> {
        loop {
            let request = Request::Table { since: self.revision, known: None };
            let Response::Table(page) =
                self.manager.call_blocking(&request, LIMIT, Instant::now() + LIMIT)?
            else {
                anyhow::bail!("the manager gave no chain table");
            };
            self.revision = page.revision;
            page.chains.iter().filter_map(PackedChain::unpack).for_each(|chain| self.learn(chain));
            if !page.has_more {
                return Ok(());
            }
        }
    }

    pub fn chain_count(&self) -> usize {
        self.chains.len()
    }

    /// Whether every chain has all its copies, and none of them on these servers.
    pub fn is_fully_replicated_without(&self, dead: &BTreeSet<SocketAddr>) -> bool {
        let living =
            |chain: &Chain| chain.members.iter().filter(|member| !dead.contains(&member.address)).count();
        self.chains.values().all(|chain| living(chain) >= COPIES)
    }

    fn learn(&mut self, chain: Chain) {
        if let Some(before) = self.chains.get(&chain.id).filter(|_| chain.members.len() < COPIES) {
            let gone = before.members.iter().filter(|member| !chain.members.contains(member));
            self.evicted.extend(gone.map(|member| member.address));
        }
        self.chains.insert(chain.id, chain);
    }
}
