//! Outgoing lanes: opened on demand, kept while they are in use, closed when they are not.
//!
//! Handshakes run in the background, so whoever wants a lane can stop waiting for it at any moment. A lane
//! that nobody waited for joins the pool.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFlags, eventfd};
use tokio::sync::Semaphore;

use super::interfaces::Interfaces;
use super::{Lane, ready_within};
use crate::handshake::{self, Established, HANDSHAKE_TIMEOUT, Purpose};
use crate::{Endpoint, Error, runtime};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// With hundreds of servers, a host that reads little would otherwise need a handshake for most of its reads.
const LAST_LANE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_IDLE_PER_SERVER: usize = 128;
const MAX_HANDSHAKES_PER_SERVER: usize = 32;

/// A process's idle lanes to all servers, and the means to open more. Clones share the lanes.
#[derive(Clone)]
pub struct LanePool(Arc<Shared>);

struct Shared {
    endpoint: Endpoint,
    servers: Mutex<HashMap<SocketAddr, Lanes>>,
}

struct Lanes {
    /// Oldest first. The newest is used first, so that a surplus grows old and is closed.
    idle: VecDeque<(Instant, Lane)>,
    handshakes: Arc<Semaphore>,
    interfaces: Interfaces,
}

impl Default for Lanes {
    fn default() -> Self {
        Self {
            idle: VecDeque::new(),
            handshakes: Semaphore::new(MAX_HANDSHAKES_PER_SERVER).into(),
            interfaces: Interfaces::default(),
        }
    }
}

impl LanePool {
    /// An empty pool. A background task closes the lanes that stay idle.
    pub fn new(endpoint: &Endpoint) -> Self {
        let shared = Arc::new(Shared { endpoint: endpoint.clone(), servers: Mutex::default() });
        if catena_os::simulation::scheduler().is_none() {
            runtime().spawn(close_idle_lanes(Arc::downgrade(&shared)));
        }
        Self(shared)
    }

    /// An idle lane or a new one, with `deadline` set on it.
    pub fn get(&self, address: SocketAddr, deadline: Instant) -> Result<Lane, Error> {
        let mut lane = match self.take_idle(address) {
            Some(lane) => lane,
            None => self.open(address)?.wait(deadline).ok_or(Error::Timeout { address })??,
        };
        lane.set_deadline(deadline);
        Ok(lane)
    }

    /// The most recently used idle lane to a server, if any is still open. Never blocks.
    pub fn take_idle(&self, address: SocketAddr) -> Option<Lane> {
        loop {
            let (_, mut lane) = self.0.servers.lock().get_mut(&address)?.idle.pop_back()?;
            // A server sends nothing unasked, so there is something to read only if it closed the lane.
            if !lane.readable_within(Duration::ZERO) && lane.check_credentials().is_ok() {
                return Some(lane);
            }
        }
    }

    /// Starts to open a new lane, without blocking.
    pub fn open(&self, address: SocketAddr) -> Result<Opening, Error> {
        let done = eventfd(0, EventfdFlags::CLOEXEC).map_err(|error| unreachable(address, error))?;
        let handshake = Arc::new(PendingHandshake { pool: self.clone(), done, outcome: Mutex::new(None) });
        let (pool, wanted) = (self.clone(), Arc::downgrade(&handshake));
        runtime().spawn(async move {
            let Some(outcome) = pool.dial(address, &wanted).await else { return };
            match wanted.upgrade() {
                Some(handshake) => handshake.fill(outcome),
                None => outcome.into_iter().for_each(|lane| pool.put(lane)),
            }
        });
        Ok(Opening(handshake))
    }

    /// Takes back a lane whose last exchange was finished.
    pub fn put(&self, lane: Lane) {
        let mut servers = self.0.servers.lock();
        let idle = &mut servers.entry(lane.peer().address).or_default().idle;
        if idle.len() < MAX_IDLE_PER_SERVER {
            idle.push_back((Instant::now(), lane));
        }
    }

    /// Closes the idle lanes to a server that has stopped answering. They may be broken without showing an error.
    pub fn close_idle(&self, address: SocketAddr) {
        let _closed = self.0.servers.lock().get_mut(&address).map(|lanes| std::mem::take(&mut lanes.idle));
    }

    /// Waits for a handshake permit, then dials, unless nobody wants the lane any more.
    async fn dial(
        &self,
        address: SocketAddr,
        wanted: &Weak<PendingHandshake>,
    ) -> Option<Result<Lane, Error>> {
        let handshakes = self.0.servers.lock().entry(address).or_default().handshakes.clone();
        let Ok(_permit) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshakes.acquire()).await else {
            return Some(Err(Error::Timeout { address }));
        };
        wanted.upgrade()?;
        let established = self.dial_any_interface(address).await;
        let credentials = self.0.endpoint.credentials.clone();
        Some(
            established
                .and_then(|it| Lane::new(it, credentials).map_err(|error| unreachable(address, error))),
        )
    }

    async fn dial_any_interface(&self, server: SocketAddr) -> Result<Established, Error> {
        if let Some(established) = self.dial_extra_interface(server).await {
            return Ok(established);
        }
        let main = handshake::dial(&self.0.endpoint, server, self.purpose()).await?;
        // The first lane is often the only one, so it too must be able to use an extra interface.
        let has_changed = self.with_interfaces(server, |known| known.learn(&main.extra_ips, Instant::now()));
        Ok(if has_changed { self.dial_extra_interface(server).await.unwrap_or(main) } else { main })
    }

    /// `None` if it is the main interface's turn, or if the extra one cannot be reached.
    async fn dial_extra_interface(&self, server: SocketAddr) -> Option<Established> {
        let (index, ip) = self.with_interfaces(server, |known| known.choose(Instant::now()))?;
        let own = &self.0.endpoint;
        let endpoint = own.clone().with_source_ip(own.extra_ips.get(index).copied().or(own.source_ip));
        let outcome = handshake::dial(&endpoint, SocketAddr::new(ip, server.port()), self.purpose()).await;
        self.with_interfaces(server, |known| known.record_attempt(ip, outcome.is_ok(), Instant::now()));
        let mut established =
            outcome.inspect_err(|error| tracing::info!(%server, "avoiding an interface: {error}")).ok()?;
        crate::endpoint::close_when_silent(&established.stream.get_ref().0.0);
        established.peer.address = server;
        Some(established)
    }

    fn with_interfaces<T>(&self, server: SocketAddr, act: impl FnOnce(&mut Interfaces) -> T) -> T {
        act(&mut self.0.servers.lock().entry(server).or_default().interfaces)
    }

    fn purpose(&self) -> Purpose {
        Purpose::Lane { encrypt: self.0.endpoint.encrypt_bulk }
    }
}

fn unreachable(address: SocketAddr, reason: impl ToString) -> Error {
    Error::Unreachable { address, reason: reason.to_string() }
}

async fn close_idle_lanes(shared: Weak<Shared>) {
    loop {
        tokio::time::sleep(IDLE_TIMEOUT / 4).await;
        let Some(shared) = shared.upgrade() else { return };
        shared.servers.lock().retain(|_, lanes| {
            let last = lanes.idle.pop_back().filter(|(since, _)| since.elapsed() < LAST_LANE_TIMEOUT);
            lanes.idle.retain(|(since, _)| since.elapsed() < IDLE_TIMEOUT);
            lanes.idle.extend(last);
            !lanes.idle.is_empty() || Arc::strong_count(&lanes.handshakes) > 1
        });
    }
}

/// A lane whose handshake is under way. Its descriptor becomes readable when that has ended.
pub struct Opening(Arc<PendingHandshake>);

struct PendingHandshake {
    pool: LanePool,
    done: OwnedFd,
    outcome: Mutex<Option<Result<Lane, Error>>>,
}

impl PendingHandshake {
    fn fill(&self, outcome: Result<Lane, Error>) {
        *self.outcome.lock() = Some(outcome);
        let _ = rustix::io::write(&self.done, &1u64.to_ne_bytes());
    }
}

impl Drop for PendingHandshake {
    fn drop(&mut self) {
        if let Some(Ok(lane)) = self.outcome.get_mut().take() {
            self.pool.put(lane);
        }
    }
}

impl Opening {
    /// Gives the outcome once. Set the lane's deadline before using its blocking methods.
    pub fn try_finish(&self) -> Option<Result<Lane, Error>> {
        self.0.outcome.lock().take()
    }

    /// [`Self::try_finish`], after waiting until `deadline` at most.
    pub fn wait(&self, deadline: Instant) -> Option<Result<Lane, Error>> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            if ready_within(self.as_fd(), PollFlags::IN, left) {
                break;
            }
        }
        self.try_finish()
    }
}

impl AsFd for Opening {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.done.as_fd()
    }
}
