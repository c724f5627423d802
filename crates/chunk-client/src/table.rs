//! This client's copy of the chain table.
//!
//! The copy may be stale without harm, because replicas refuse requests that name an old version. It is fetched whole
//! once, and then updated from the manager's deltas and from replicas' refusals. A chain's version never goes back.
//! While no manager answers, the client keeps using the copy that it has.
//!
//! After a large failure the deltas of thousands of clients queue at the manager. So a call that is stuck does
//! not wait for them: the manager is asked for that one chain, and answers when it changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_os::collections::{HashMap, HashSet};
use catena_os::{clock, thread};
use catena_types::{Chain, ChainId, ChainVersion, FormatLevel, Moment, TargetId};
use catena_wire::LeaderClient;
use catena_wire::chain_table::{ChainTable, Row};
use catena_wire::manager::{
    self, CHAINS_WAIT, LinkQueues, MAX_CHAINS_ASKED, Manager, PackedChain, Request, Response, Space,
};
use catena_wire::task::{self, sleep, timeout};
use catena_wire::upgrade::{LevelFollower, Reporter};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::Notify;

use crate::deadline::{Backoff, TICK};
use crate::{Deadline, Error};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two fetches, which applies while calls are stuck.
const MIN_INTERVAL: Duration = Duration::from_millis(75);
/// While calls are slow, the table is refreshed at this interval times the number of chains. In a small cluster one
/// slow drive delays much of a checkpoint, so clients must learn of it soon. A large cluster has too many clients to
/// answer that often.
const REFRESH_INTERVAL_PER_CHAIN: Duration = Duration::from_micros(50);
/// By then a burst of writes has made the servers' heartbeats slow, and the manager has heard of their queues.
const QUEUES_SHOW_AFTER: Duration = Duration::from_millis(600);
const FETCH_BACKOFF: Backoff = Backoff::new(MIN_INTERVAL, DEFAULT_INTERVAL);
/// Enough that a newly stuck call never waits for requests that the manager is holding.
const MAX_CHAIN_REQUESTS: usize = CHAINS_WAIT.as_millis().div_ceil(MIN_INTERVAL.as_millis()) as usize;
const FETCH_TIMEOUT: Duration = Duration::from_secs(15);
/// Far more than any cluster has. It bounds what a page can make a client allocate.
const MAX_CHAINS: u32 = 1 << 24;

/// The chains as this client knows them, with the manager's advice on targets and its report of space.
#[derive(Default)]
pub struct View {
    chains: ChainTable,
    /// How many chains have each number of members.
    by_copies: BTreeMap<usize, usize>,
    /// When each chain's version was learned, unless it came with the first copy of the table.
    learned: HashMap<ChainId, Moment>,
    /// The version of each chain that has ever been rolled back.
    pub rolled_back: BTreeMap<ChainId, ChainVersion>,
    pub rollbacks_seen: u64,
    /// The chains whose chunks a rollback or a merge may have changed, until the caches have taken note.
    pub outdated: BTreeSet<ChainId>,
    pub abandoned: BTreeSet<ChainId>,
    /// The version of each chain that withholds reads.
    pub withholding: BTreeMap<ChainId, ChainVersion>,
    pub avoid: HashSet<TargetId>,
    pub slow: HashSet<TargetId>,
    pub full_chains: HashSet<ChainId>,
    link_queues: LinkQueues,
    pub space: Space,
    pub chains_received: u64,
    pub revision: u64,
    fetched: Option<Instant>,
    whole: bool,
    /// Why the last fetch failed, if it did.
    failure: Option<catena_wire::Error>,
}

impl View {
    pub fn chain_count(&self) -> u32 {
        self.chains.chain_count()
    }

    /// How many members the median chain has.
    pub fn median_copies(&self) -> usize {
        let (known, mut so_far) = (self.by_copies.values().sum::<usize>(), 0);
        let median = self.by_copies.iter().find(|&(_, chains)| {
            so_far += chains;
            2 * so_far >= known
        });
        median.map_or(0, |(&copies, _)| copies)
    }

    /// Whether several fetches in a row have gone unanswered.
    pub fn is_manager_away(&self) -> bool {
        self.fetched.is_none_or(|at| clock::since(at) >= 3 * DEFAULT_INTERVAL)
    }

    pub fn is_saturated(&self) -> bool {
        self.link_queues.is_saturated && !self.is_manager_away()
    }

    /// Whether a write that has `waited` so long may be part of a burst that saturates the cluster. That is assumed
    /// until the manager's advice is new enough to show the burst.
    pub fn may_be_saturated(&self, waited: Duration) -> bool {
        let is_too_old = self.fetched.is_some_and(|at| clock::since(at) + QUEUES_SHOW_AFTER > waited);
        (self.link_queues.is_saturated || is_too_old) && !self.is_manager_away()
    }

    pub fn is_overloaded(&self, server: SocketAddr) -> bool {
        self.link_queues.overloaded.contains(&server) && !self.is_manager_away()
    }

    pub fn learned_at(&self, id: ChainId) -> Moment {
        self.learned.get(&id).copied().unwrap_or(Moment::ZERO)
    }

    fn chain(&self, id: ChainId) -> Option<Arc<Chain>> {
        self.chains.chain(id)
    }

    /// Stores a chain if it is newer. A chain beyond the known count is ignored: a later page brings the count and the
    /// chain.
    fn store(&mut self, id: ChainId, row: Row) {
        if !self.chains.lacks(id, &row) {
            return;
        }
        *self.by_copies.entry(row.copies()).or_default() += 1;
        if row.version().last_rollback().is_some() {
            let known = self.rolled_back.insert(id, row.version());
            let has_leapt = row.version().outdates_caches_from(known.unwrap_or_default());
            self.rollbacks_seen += u64::from(has_leapt);
            self.outdated.extend(has_leapt.then_some(id));
        }
        self.abandoned.extend(row.is_abandoned().then_some(id));
        match row.withholds_reads() {
            true => self.withholding.insert(id, row.version()),
            false => self.withholding.remove(&id),
        };
        let replaced = self.chains.replace(id, row);
        if let Some(replaced) = &replaced {
            *self.by_copies.entry(replaced.copies()).or_default() -= 1;
        }
        if self.whole || replaced.is_some() {
            self.learned.insert(id, Moment::now());
        }
    }

    fn learn(&mut self, chain: Chain) {
        let (id, row) = (chain.id, self.chains.row_of(chain));
        self.store(id, row);
    }

    fn receive(&mut self, chains: Vec<PackedChain>) {
        self.chains_received += chains.len() as u64;
        chains.iter().filter_map(PackedChain::unpack).for_each(|chain| self.learn(chain));
    }

    fn next_request(&self) -> Request {
        Request::Table { since: self.revision, known: Some(self.chains.known_members()) }
    }

    /// Returns `None`, and stays at its revision, if the page is malformed.
    fn apply(&mut self, mut page: manager::Table) -> Option<()> {
        self.chains.grow(page.chain_count.min(MAX_CHAINS));
        if let Some(numbered) = &page.numbered {
            let rows = self.chains.decode(numbered)?;
            if let Some(advice) = &page.numbered_advice {
                page.avoid.extend(self.chains.decode_targets(&advice.avoid)?);
                page.slow.extend(self.chains.decode_targets(&advice.slow)?);
            }
            self.chains_received += rows.len() as u64;
            rows.into_iter().for_each(|(id, row)| self.store(id, row));
        }
        self.receive(page.chains);
        self.revision = page.revision;
        self.fetched = Some(clock::now());
        self.whole |= !page.has_more && page.chain_count > 0;
        self.avoid = page.avoid.into_iter().collect();
        self.slow = page.slow.into_iter().collect();
        self.full_chains = page.full_chains.iter().copied().collect();
        self.link_queues = page.link_queues;
        self.space = page.space;
        self.failure = None;
        Some(())
    }
}

/// The client's chain table, and the background task that keeps it current.
pub struct Table {
    follower: Arc<Follower>,
    task: task::JoinHandle<()>,
}

struct Follower {
    manager: LeaderClient<Manager>,
    level: LevelFollower,
    view: RwLock<View>,
    refresh: Notify,
    wanted: Mutex<Wanted>,
    is_wanted: Notify,
}

/// The chains that calls are stuck on.
#[derive(Default)]
struct Wanted {
    unasked: HashSet<ChainId>,
    /// Those for which the manager has a request.
    asked: HashSet<ChainId>,
}

impl Table {
    pub fn follow(manager: LeaderClient<Manager>, reporter: Reporter) -> Self {
        let (view, refresh, wanted, is_wanted) = Default::default();
        let follower = Arc::new(Follower {
            manager,
            level: LevelFollower::new(reporter),
            view,
            refresh,
            wanted,
            is_wanted,
        });
        Self { task: task::spawn(follower.clone().run()), follower }
    }

    pub fn take_outdated_chains(&self) -> BTreeSet<ChainId> {
        if self.view().outdated.is_empty() {
            return BTreeSet::new();
        }
        std::mem::take(&mut self.follower.view.write().outdated)
    }

    pub fn manager(&self) -> &LeaderClient<Manager> {
        &self.follower.manager
    }

    pub fn level(&self) -> &LevelFollower {
        &self.follower.level
    }

    pub fn view(&self) -> RwLockReadGuard<'_, View> {
        self.follower.view.read()
    }

    pub fn chain(&self, id: ChainId) -> Option<Arc<Chain>> {
        self.view().chain(id)
    }

    pub fn learn(&self, chain: Chain) {
        self.follower.view.write().learn(chain);
    }

    /// Asks the manager for a chain that a call is stuck on. Concurrent callers share one request.
    pub fn request_chain(&self, id: ChainId) {
        let mut wanted = self.follower.wanted.lock();
        if wanted.unasked.len() < MAX_CHAINS_ASKED && !wanted.asked.contains(&id) && wanted.unasked.insert(id)
        {
            self.follower.is_wanted.notify_one();
        }
        drop(wanted);
        self.refresh_soon();
    }

    /// Triggers an early refresh of the table, and so of the targets to avoid, unless it was fetched very recently.
    pub fn refresh_soon(&self) {
        let view = self.view();
        if view.fetched.is_some_and(|at| clock::since(at) >= REFRESH_INTERVAL_PER_CHAIN * view.chain_count())
        {
            self.follower.refresh.notify_one();
        }
    }

    pub fn wait_until_whole(&self, deadline: Deadline<'_>) -> Result<(), Error> {
        let level = self
            .wait_for("the cluster to form", deadline, |view| self.level().level().filter(|_| view.whole))?;
        Ok(FormatLevel::check_known(level).map(drop)?)
    }

    pub fn wait_for_chain(&self, id: ChainId, deadline: Deadline<'_>) -> Result<Arc<Chain>, Error> {
        self.wait_for(format_args!("the manager to send chain {id}"), deadline, |view| view.chain(id))
    }

    /// Sleeps for `pause`, or until the chain has a newer version.
    pub fn pause(&self, chain: &Chain, pause: Duration, deadline: Deadline<'_>) -> Result<(), Error> {
        let end = clock::now() + pause;
        while clock::now() < end && self.chain(chain.id).is_some_and(|now| now.version == chain.version) {
            self.request_chain(chain.id);
            deadline.check(format_args!("chain {}", chain.id))?;
            thread::sleep(TICK.min(pause));
        }
        Ok(())
    }

    fn wait_for<T>(
        &self,
        awaited: impl std::fmt::Display,
        deadline: Deadline<'_>,
        find: impl Fn(&View) -> Option<T>,
    ) -> Result<T, Error> {
        let mut backoff = Backoff::new(TICK, 4 * TICK);
        loop {
            if let Some(found) = find(&self.view()) {
                return Ok(found);
            }
            let failure = self.view().failure.clone();
            match failure {
                // A client that has had the whole table treats even a permanent error as an outage, and waits for the
                // operator.
                Some(failure) if failure.is_permanent() && !self.view().whole => {
                    return Err(Error::Manager(failure));
                }
                Some(failure) => deadline.check(format_args!("the manager ({failure})"))?,
                None => deadline.check(&awaited)?,
            }
            self.follower.refresh.notify_one();
            thread::sleep(backoff.next_pause());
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
        tokio::join!(
            self.follow_changes(),
            self.clone().fetch_wanted(),
            self.level.report_for_ever(&self.manager),
            self.manager.check_in_for_ever(&self.manager)
        );
    }

    async fn fetch_wanted(self: Arc<Self>) {
        let mut requests = VecDeque::new();
        loop {
            self.is_wanted.notified().await;
            if requests.len() >= MAX_CHAIN_REQUESTS
                && let Some(oldest) = requests.pop_front()
            {
                let _ = oldest.await;
            }
            requests.push_back(task::spawn(self.clone().fetch_unasked()));
            sleep(MIN_INTERVAL).await;
        }
    }

    async fn fetch_unasked(self: Arc<Self>) {
        let ids = {
            let Wanted { unasked, asked } = &mut *self.wanted.lock();
            asked.extend(&*unasked);
            std::mem::take(unasked)
        };
        if ids.is_empty() {
            return;
        }
        let version = |id| self.view.read().chains.row(id).map(Row::version).unwrap_or_default();
        let request = Request::NewerChains(ids.iter().map(|&id| (id, version(id))).collect());
        if let Ok(Response::Chains(chains)) = self.ask(&request).await {
            self.view.write().receive(chains);
        }
        self.wanted.lock().asked.retain(|id| !ids.contains(id));
    }

    async fn ask(&self, request: &Request) -> Result<Response, catena_wire::Error> {
        self.manager.round(request, FETCH_TIMEOUT, clock::now() + FETCH_TIMEOUT).await
    }

    async fn follow_changes(&self) {
        let mut backoff = FETCH_BACKOFF;
        loop {
            let asked = clock::now();
            while self.fetch_page().await {}
            if self.view.read().fetched >= Some(asked) {
                backoff = FETCH_BACKOFF;
            }
            sleep(backoff.next_pause().max(MIN_INTERVAL)).await;
            // Clients that started together must not stay in step.
            let interval = DEFAULT_INTERVAL.mul_f64(catena_os::random_range(0.7..1.2));
            let _ = timeout(interval, self.refresh.notified()).await;
        }
    }

    /// Whether more pages are waiting.
    async fn fetch_page(&self) -> bool {
        let request = self.view.read().next_request();
        match self.ask(&request).await {
            Ok(Response::Table(page)) => {
                let more = page.has_more;
                match self.view.write().apply(*page) {
                    Some(()) => return more,
                    None => tracing::warn!("the manager sent a malformed page of the chain table"),
                }
            }
            Ok(response) => tracing::debug!(?response, "the manager gave no chain table"),
            Err(error) => self.view.write().failure = Some(error),
        }
        false
    }
}
