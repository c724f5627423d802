//! Reaches a service's leader when a late answer is worth much more than none.
//!
//! No attempt is given up for being slow: others are made beside it. There are two connections to each server,
//! because one that is losing packets holds back all that follows them.

use std::net::SocketAddr;
use std::time::Duration;

use catena_types::Moment;
use futures_util::future::select_ok;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Caller, Service};
use crate::{Endpoint, Error};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(60);

pub struct HedgedCaller<S> {
    /// The last winner comes first.
    runners: Vec<Caller<S>>,
}

impl<S: Service> HedgedCaller<S> {
    pub fn new(endpoint: &Endpoint, addresses: &[SocketAddr]) -> Self {
        let runners = addresses.iter().chain(addresses).map(|&address| Caller::new(endpoint, address));
        Self { runners: runners.inspect(Caller::dial).collect() }
    }

    /// Asks the last winner, and all the others too once it has failed or had its `head_start`. Returns the first
    /// response from a leader, and when its request was sent. The request may be handled more than once.
    pub async fn call(
        &mut self,
        request: &S::Request,
        head_start: Duration,
        limit: Duration,
    ) -> Result<(S::Response, Moment), Error> {
        if self.runners.is_empty() {
            return Err(self.no_leader());
        }
        let (deadline, has_failed) = (Instant::now() + limit, SetOnce::new());
        let run = async |place: usize| {
            if place > 0 {
                let _ = timeout(head_start, has_failed.wait()).await;
            }
            loop {
                let error = match self.ask(&self.runners[place], request, deadline).await {
                    Ok(answer) => return Ok((place, answer)),
                    Err(error) => error,
                };
                let _ = has_failed.set(());
                if error.is_permanent() || Instant::now() + 2 * PAUSE_AFTER_FAILURE >= deadline {
                    return Err(error);
                }
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        };
        // It gives the error that comes last, which is therefore permanent only if every server's was.
        let (winner, answer) = select_ok((0..self.runners.len()).map(|place| Box::pin(run(place)))).await?.0;
        self.runners.swap(0, winner);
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
        let mut addresses: Vec<_> = self.runners.iter().map(Caller::address).collect();
        addresses.sort();
        addresses.dedup();
        Error::NoLeader { addresses }
    }
}
