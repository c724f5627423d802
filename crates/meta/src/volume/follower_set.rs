//! One file's [followers](super::followers), indexed by the size that each is known to have.
//!
//! Every append and every read of a tailed log asks for the smallest of those sizes, so that must not visit each follower.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::ClientId;
use catena_wire::meta::Serial;

use crate::work::count_step;

#[derive(Clone, Copy, Debug)]
struct Follower {
    /// The latest serial at the time when it last said that it follows.
    since: Serial,
    /// Its kernel has at least this size, or gets it before the `open` that made it a follower returns.
    size: u64,
    /// The file has been shortened since it was last told to fetch the size.
    was_cut: bool,
}

#[derive(Debug, Default)]
pub struct FollowerSet {
    clients: BTreeMap<ClientId, Follower>,
    /// Has each of `clients`, with its size.
    by_size: BTreeSet<(u64, ClientId)>,
}

impl FollowerSet {
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = ClientId> {
        self.clients.keys().copied().inspect(|_| count_step())
    }

    /// The latest serial at the time when the client last said that it follows.
    pub fn since(&self, client: ClientId) -> Option<Serial> {
        self.clients.get(&client).map(|follower| follower.since)
    }

    /// The followers that are not known to have `size`.
    pub fn behind(&self, size: u64) -> impl Iterator<Item = ClientId> {
        self.smallest_first().take_while(move |&(known, _)| known < size).map(|(_, client)| client)
    }

    /// The smallest size that the kernel of a follower other than `except` may have.
    pub fn least_size(&self, except: Option<ClientId>) -> Option<u64> {
        self.smallest_first().find(|&(_, client)| Some(client) != except).map(|(size, _)| size)
    }

    fn smallest_first(&self) -> impl Iterator<Item = (u64, ClientId)> {
        self.by_size.iter().copied().inspect(|_| count_step())
    }

    /// `size` counts only if the client was no follower before.
    pub fn add(&mut self, client: ClientId, since: Serial, size: u64) {
        let follower = self.clients.entry(client).or_insert(Follower { since, size, was_cut: false });
        follower.since = since;
        self.by_size.insert((follower.size, client));
    }

    pub fn remove(&mut self, client: ClientId) {
        if let Some(follower) = self.clients.remove(&client) {
            self.by_size.remove(&(follower.size, client));
        }
    }

    pub fn raise(&mut self, client: ClientId, size: u64) {
        if let Some(follower) = self.clients.get_mut(&client).filter(|it| it.size < size) {
            self.by_size.remove(&(std::mem::replace(&mut follower.size, size), client));
            self.by_size.insert((size, client));
        }
    }

    /// Any follower's kernel may adopt `size`. If the file `is_shorter` for it, each must be told so.
    pub fn cut(&mut self, size: u64, is_shorter: bool) {
        for follower in self.clients.values_mut() {
            (follower.size, follower.was_cut) = (follower.size.min(size), follower.was_cut || is_shorter);
        }
        self.by_size = self.clients.iter().map(|(&client, follower)| (follower.size, client)).collect();
    }

    /// For a follower that is about to fetch the size. Returns whether the file has been shortened since it last had to.
    pub fn take_cut(&mut self, client: ClientId) -> bool {
        self.clients.get_mut(&client).is_some_and(|follower| std::mem::take(&mut follower.was_cut))
    }
}
