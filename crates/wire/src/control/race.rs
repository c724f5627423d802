//! Hedged calls to a service's leader, for requests such as heartbeats, where a late answer is better than none.
//!
//! A slow attempt is not abandoned: further attempts run beside it. There are two connections to each server, because
//! on a TCP connection a lost packet delays everything behind it.

use std::net::SocketAddr;
use std::time::Duration;

use catena_types::Moment;
use futures_util::future::select_ok;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Caller, Service};
use crate::{Endpoint, Error};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(60);

/// Calls a service's leader, and tries all its servers in parallel when the first attempt is late.
pub struct HedgedCaller<S> {
    /// The connection that answered last time comes first.
    callers: Vec<Caller<S>>,
}

impl<S: Service> HedgedCaller<S> {
    /// Starts to open two connections to each address.
    pub fn new(endpoint: &Endpoint, addresses: &[SocketAddr]) -> Self {
        let callers = addresses.iter().chain(addresses).map(|&address| Caller::new(endpoint, address));
        Self { callers: callers.inspect(Caller::dial).collect() }
    }

    /// Asks on the connection that answered last time, and on all the others once that attempt has failed or
    /// `head_start` has passed. Returns the first response from a leader, and when its request was sent. The request
    /// may be handled more than once.
    pub async fn call(
        &mut self,
        request: &S::Request,
        head_start: Duration,
        limit: Duration,
    ) -> Result<(S::Response, Moment), Error> {
        if self.callers.is_empty() {
            return Err(self.no_leader());
        }
        let (deadline, has_failed) = (Instant::now() + limit, SetOnce::new());
        let run = async |index: usize| {
            if index > 0 {
                let _ = timeout(head_start, has_failed.wait()).await;
            }
            loop {
                let error = match self.ask(&self.callers[index], request, deadline).await {
                    Ok(answer) => return Ok((index, answer)),
                    Err(error) => error,
                };
                let _ = has_failed.set(());
                if error.is_permanent() || Instant::now() + 2 * PAUSE_AFTER_FAILURE >= deadline {
                    return Err(error);
                }
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        };
        // `select_ok` gives the error that comes last, which is therefore permanent only if every server's was.
        let (winner, answer) = select_ok((0..self.callers.len()).map(|index| Box::pin(run(index)))).await?.0;
        self.callers.swap(0, winner);
        Ok(answer)
    }

    async fn ask(
        &self,
        caller: &Caller<S>,
        request: &S::Request,
        deadline: Instant,
    ) -> Result<(S::Response, Moment), Error> {
        let connected = timeout_at(deadline, caller.connected()).await;
        connected.map_err(|_| Error::Timeout { address: caller.address() })??;
        let sent = Moment::now();
        let response = caller.call(request, deadline - Instant::now()).await?;
        if S::is_not_leader(&response) { Err(self.no_leader()) } else { Ok((response, sent)) }
    }

    fn no_leader(&self) -> Error {
        let mut addresses: Vec<_> = self.callers.iter().map(Caller::address).collect();
        addresses.sort();
        addresses.dedup();
        Error::NoLeader { addresses }
    }
}
