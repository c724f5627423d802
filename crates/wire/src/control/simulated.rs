//! Where a simulator takes the place of the control connections.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::BoxFuture;

use super::Service;
use crate::encoding::{decode, encode};
use crate::{Error, task};

/// A simulator's network, as the calling thread's machine sees it.
pub trait SimulatedNetwork: Sync {
    /// Whether the server runs, and packets pass in both directions.
    fn is_open(&self, server: SocketAddr) -> bool;
    /// Ends when a connection is open, or the attempt has failed.
    fn connect(&self, server: SocketAddr) -> BoxFuture<'static, Result<(), Error>>;
    /// Carries an encoded request and its answer.
    fn call(&self, server: SocketAddr, request: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, Error>>;
}

#[inline(always)]
pub(super) fn network() -> Option<&'static dyn SimulatedNetwork> {
    catena_os::simulation::model()
}

pub(super) fn call<S: Service>(
    network: &'static dyn SimulatedNetwork,
    address: SocketAddr,
    request: &S::Request,
    limit: Duration,
) -> BoxFuture<'static, Result<S::Response, Error>> {
    let answer = task::timeout(limit, network.call(address, encode(request)));
    Box::pin(async move {
        let answer = answer.await.map_err(|_| Error::Timeout { address })??;
        decode(&answer).map_err(|error| Error::Unreadable { address, reason: error.to_string() })
    })
}
