//! Keeps a [`Lifeline`] to the session's leader, so that a killed program does not pass for a host that is cut off.

use std::net::SocketAddr;
use std::time::Duration;

use catena_types::ClientId;
use catena_wire::meta::{Meta, Request};
use catena_wire::{Backoff, Endpoint, Lifeline, task};

/// The first calls wait for the lifeline, for well under a lease.
const MAX_FIRST_WAIT: Duration = Duration::from_secs(3);
/// A new leader has more urgent work than a handshake with each client.
const DELAY_AFTER_FAILOVER: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(2));

pub(super) struct SessionLifeline {
    endpoint: Endpoint,
    current: Option<((SocketAddr, ClientId), Lifeline)>,
}

impl SessionLifeline {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), current: None }
    }

    /// Call whenever `leader` has renewed the session.
    pub fn follow(&mut self, leader: SocketAddr, client: ClientId) {
        if self.current.as_ref().is_some_and(|(target, _)| *target == (leader, client)) {
            return;
        }
        let (is_first, mut backoff) = (self.current.is_none(), DELAY_AFTER_FAILOVER);
        let delay = if is_first { Duration::ZERO } else { backoff.next_pause() };
        let mut lifeline =
            Lifeline::new::<Meta>(&self.endpoint, leader, &Request::ProcessEnded(client), delay);
        if is_first {
            task::block_on(lifeline.await_first_attempt(MAX_FIRST_WAIT));
        }
        self.current = Some(((leader, client), lifeline));
    }
}
