//! Finds the leader among a service's servers, and keeps calling it until it fails.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_os::{Mutex, clock};
use tokio::sync::watch;

use super::{Caller, Service};
use crate::task::{self, sleep, timeout};
use crate::{Endpoint, Error};

/// How long an attempt waits for a connection to open. A frozen server accepts and then says nothing. A slow handshake
/// continues in the background, and is ready for a later attempt.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(150);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(40);

/// Calls whichever of a service's servers leads. Clones share what they learn.
pub struct LeaderClient<S> {
    endpoint: Endpoint,
    /// The one to try next comes first.
    candidates: Arc<Mutex<Vec<Caller<S>>>>,
    addresses_set: watch::Sender<()>,
}

impl<S> Clone for LeaderClient<S> {
    fn clone(&self) -> Self {
        Self {
            endpoint: self.endpoint.clone(),
            candidates: self.candidates.clone(),
            addresses_set: self.addresses_set.clone(),
        }
    }
}

impl<S: Service> LeaderClient<S> {
    /// Does not connect yet. The servers are first tried in the order given.
    pub fn new(endpoint: &Endpoint, addresses: &[SocketAddr]) -> Self {
        let leader = Self {
            endpoint: endpoint.clone(),
            candidates: Arc::default(),
            addresses_set: watch::Sender::default(),
        };
        leader.set_addresses(addresses);
        leader
    }

    /// Replaces the list of servers. Those that stay keep their connections and their order.
    pub fn set_addresses(&self, addresses: &[SocketAddr]) {
        let mut candidates = self.candidates.lock();
        candidates.retain(|caller| addresses.contains(&caller.address()));
        for &address in addresses {
            if candidates.iter().all(|caller| caller.address() != address) {
                candidates.push(Caller::new(&self.endpoint, address));
            }
        }
        drop(candidates);
        self.addresses_set.send_replace(());
    }

    /// Changes at each [`Self::set_addresses`].
    pub(super) fn address_changes(&self) -> watch::Receiver<()> {
        self.addresses_set.subscribe()
    }

    /// Connects to every server in advance. Otherwise a new leader would begin with a handshake for each client.
    pub fn dial_all(&self) {
        self.candidates.lock().iter().for_each(Caller::dial);
    }

    /// The connection to one server, whether or not it leads.
    pub fn caller(&self, address: SocketAddr) -> Caller<S> {
        let known = self.candidates.lock().iter().find(|caller| caller.address() == address).cloned();
        known.unwrap_or_else(|| Caller::new(&self.endpoint, address))
    }

    /// All the servers, the presumed leader first.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.candidates.lock().iter().map(Caller::address).collect()
    }

    /// The servers to which a connection is open, and has not gone silent.
    pub fn connected(&self) -> Vec<SocketAddr> {
        self.candidates.lock().iter().filter(|caller| caller.is_open()).map(Caller::address).collect()
    }

    /// Tries the servers in turn, each for at most `attempt`, until one gives a response that is not
    /// [`Service::is_not_leader`]. The request may be handled more than once. It gives up at `deadline`,
    /// or as soon as every server has failed permanently. Dropping the future abandons the call.
    pub async fn call(
        &self,
        request: &S::Request,
        attempt: Duration,
        deadline: Instant,
    ) -> Result<S::Response, Error> {
        let mut earlier = None;
        loop {
            match self.round(request, attempt, deadline).await {
                // A round that the deadline cut short says less about what is wrong than a whole one did.
                Err(error) if !error.is_permanent() && clock::now() >= deadline => {
                    return Err(earlier.unwrap_or(error));
                }
                Err(error) if !error.is_permanent() && clock::now() + PAUSE_BETWEEN_ROUNDS < deadline => {
                    earlier = Some(error);
                    sleep(PAUSE_BETWEEN_ROUNDS).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// [`Self::call`] for plain threads. It must not be used in an asynchronous task.
    pub fn call_blocking(
        &self,
        request: &S::Request,
        attempt: Duration,
        deadline: Instant,
    ) -> Result<S::Response, Error> {
        task::block_on(self.call(request, attempt, deadline))
    }

    /// Tries each server once, and moves those that fail to the back. The error is permanent only if every server's
    /// was.
    ///
    /// For callers that come in thousands and can wait: asking again at once would overload a standby as it takes over.
    pub async fn round(
        &self,
        request: &S::Request,
        attempt: Duration,
        deadline: Instant,
    ) -> Result<S::Response, Error> {
        let mut tried = Vec::new();
        let mut errors = Vec::new();
        while let Some(caller) = self.next_after(&tried) {
            tried.push(caller.address());
            let Some(left) = deadline.checked_duration_since(clock::now()) else { break };
            match self.ask(&caller, request, attempt.min(left)).await {
                Ok(response) => return Ok(response),
                Err(error @ Error::TooLarge { .. }) => return Err(error),
                Err(error) => errors.push(error),
            }
            self.candidates.lock().sort_by_key(|other| other.address() == caller.address());
        }
        let least_severe = errors.into_iter().min_by_key(|error| match error {
            Error::NoLeader { .. } => 0,
            error => 1 + u8::from(error.is_permanent()),
        });
        Err(least_severe.unwrap_or_else(|| self.no_leader()))
    }

    async fn ask(
        &self,
        caller: &Caller<S>,
        request: &S::Request,
        attempt: Duration,
    ) -> Result<S::Response, Error> {
        let connected = timeout(CONNECT_TIMEOUT.min(attempt), caller.connected()).await;
        connected.map_err(|_| Error::Timeout { address: caller.address() })??;
        let response = caller.call(request, attempt).await?;
        if S::is_not_leader(&response) { Err(self.no_leader()) } else { Ok(response) }
    }

    fn next_after(&self, tried: &[SocketAddr]) -> Option<Caller<S>> {
        self.candidates.lock().iter().find(|caller| !tried.contains(&caller.address())).cloned()
    }

    fn no_leader(&self) -> Error {
        Error::NoLeader { addresses: self.addresses() }
    }
}
