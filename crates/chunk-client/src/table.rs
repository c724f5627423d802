//! This client's copy of the chain table.
//!
//! It is only a hint: replicas refuse a stale version. So it is fetched whole once, then kept up by deltas
//! and by what refusals say, and a chain's version never goes back. With no manager it simply stays as it is.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{Chain, ChainId, TargetId};
use catena_wire::manager::{self, Manager, Request, Response, Space};
use catena_wire::{Leader, runtime};
use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::patience::TICK;
use crate::{Error, Patience};

const USUAL_INTERVAL: Duration = Duration::from_secs(1);
/// While some call is stuck.
const HURRIED_INTERVAL: Duration = Duration::from_millis(75);
/// While writes wait, for each chain in the cluster. A small cluster's checkpoint is short, and one drive is
/// much of it, so it needs news of a slow one soon. A large one has too many clients to tell that often.
const WATCHFUL_INTERVAL_PER_CHAIN: Duration = Duration::from_micros(50);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct View {
    pub chains: HashMap<ChainId, Arc<Chain>>,
    pub chain_count: u32,
    pub avoid: HashSet<TargetId>,
    /// How many members the median chain has.
    pub usual_copies: usize,
    pub space: Space,
    pub chains_received: u64,
    revision: u64,
    fetched: Option<Instant>,
    whole: bool,
    /// Why the last fetch failed, if it did.
    failure: Option<catena_wire::Error>,
}

impl View {
    fn learn(&mut self, chain: Chain) {
        if self.chains.get(&chain.id).is_none_or(|known| known.version < chain.version) {
            self.chains.insert(chain.id, chain.into());
        }
    }

    fn apply(&mut self, page: manager::Table) {
        self.chains_received += page.chains.len() as u64;
        if !page.chains.is_empty() {
            page.chains.into_iter().for_each(|chain| self.learn(chain));
            let mut copies: Vec<_> = self.chains.values().map(|chain| chain.members.len()).collect();
            let middle = (copies.len() - 1) / 2;
            self.usual_copies = *copies.select_nth_unstable(middle).1;
        }
        self.revision = page.revision;
        self.fetched = Some(Instant::now());
        self.chain_count = self.chain_count.max(page.chain_count);
        self.whole |= !page.more && page.chain_count > 0;
        self.avoid = page.avoid.into_iter().collect();
        self.space = page.space;
        self.failure = None;
    }
}

pub struct Table {
    follower: Arc<Follower>,
    task: AbortHandle,
}

struct Follower {
    manager: Leader<Manager>,
    view: RwLock<View>,
    hurry: Notify,
}

impl Table {
    pub fn follow(manager: Leader<Manager>) -> Self {
        let follower = Arc::new(Follower { manager, view: RwLock::default(), hurry: Notify::new() });
        Self { task: runtime().spawn(follower.clone().run()).abort_handle(), follower }
    }

    pub fn manager(&self) -> &Leader<Manager> {
        &self.follower.manager
    }

    pub fn view(&self) -> RwLockReadGuard<'_, View> {
        self.follower.view.read()
    }

    pub fn chain(&self, id: ChainId) -> Option<Arc<Chain>> {
        self.view().chains.get(&id).cloned()
    }

    pub fn learn(&self, chain: Chain) {
        self.follower.view.write().learn(chain);
    }

    /// Asks for the next delta early. However many ask, the manager sees one request at a time.
    pub fn hurry(&self) {
        self.follower.hurry.notify_one();
    }

    /// Keeps the targets to avoid up to date, for as long as it is called.
    pub fn watch(&self) {
        let view = self.view();
        if view.fetched.is_some_and(|at| at.elapsed() >= WATCHFUL_INTERVAL_PER_CHAIN * view.chain_count) {
            self.hurry();
        }
    }

    pub fn wait_until_whole(&self, patience: Patience<'_>) -> Result<(), Error> {
        self.wait_for("the cluster to form", patience, |view| view.whole.then_some(()))
    }

    pub fn wait_for_chain(&self, id: ChainId, patience: Patience<'_>) -> Result<Arc<Chain>, Error> {
        self.wait_for(format_args!("news of chain {id}"), patience, |view| view.chains.get(&id).cloned())
    }

    /// Sleeps for `pause`, or until the chain has a newer version.
    pub fn pause(&self, chain: &Chain, pause: Duration, patience: Patience<'_>) -> Result<(), Error> {
        let end = Instant::now() + pause;
        while Instant::now() < end && self.chain(chain.id).is_some_and(|now| now.version == chain.version) {
            self.hurry();
            patience.check(format_args!("chain {}", chain.id))?;
            std::thread::sleep(TICK.min(pause));
        }
        Ok(())
    }

    fn wait_for<T>(
        &self,
        awaited: impl std::fmt::Display,
        patience: Patience<'_>,
        find: impl Fn(&View) -> Option<T>,
    ) -> Result<T, Error> {
        loop {
            if let Some(found) = find(&self.view()) {
                return Ok(found);
            }
            let failure = self.view().failure.clone();
            match failure {
                // Once it has served, a client waits for the operator as it would for an outage.
                Some(failure) if failure.is_permanent() && !self.view().whole => {
                    return Err(Error::Manager(failure));
                }
                Some(failure) => patience.check(format_args!("the manager ({failure})"))?,
                None => patience.check(&awaited)?,
            }
            self.hurry();
            std::thread::sleep(TICK / 4);
        }
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Follower {
    async fn run(self: Arc<Self>) {
        loop {
            while self.fetch_page().await {}
            sleep(HURRIED_INTERVAL).await;
            // Clients that started together must not stay in step.
            let interval = USUAL_INTERVAL.mul_f64(rand::random_range(0.7..1.2));
            let _ = timeout(interval, self.hurry.notified()).await;
        }
    }

    /// Whether more pages are waiting.
    async fn fetch_page(&self) -> bool {
        let request = Request::Table { since: self.view.read().revision };
        match self.manager.call(&request, FETCH_TIMEOUT, Instant::now() + FETCH_TIMEOUT).await {
            Ok(Response::Table(page)) => {
                let more = page.more;
                self.view.write().apply(page);
                return more;
            }
            Ok(response) => tracing::debug!(?response, "the manager gave no chain table"),
            Err(error) => self.view.write().failure = Some(error),
        }
        false
    }
}
