//! A server's part as a [referee](catena_types::extension) of hosts' leases. It touches no drive.

use catena_types::extension::Token;
use catena_types::{Moment, Refusal};
use catena_wire::storage::{Response, Route};

use crate::server::Server;

impl Server {
    /// Any client may ask, since a path may lead through any volume. No request delays the end of a revoked token.
    pub(super) fn extend_leases(&self, route: Route, volume: u16, token: Token) -> Response {
        let extend = |_| self.extensions.lock().entry(volume).or_default().extend(token, Moment::now());
        self.member_since(route).map(extend).map_or_else(Response::Refused, Response::Extended)
    }

    pub(super) fn revoke_tokens(&self, route: Route, volume: u16, below: Token) -> Response {
        // The answer is about a moment up to which this server was a member.
        let (mut volumes, now) = (self.extensions.lock(), Moment::now());
        let revoke =
            |since| volumes.entry(volume).or_default().revoke(below, since, now).ok_or(Refusal::Unavailable);
        self.member_since(route).and_then(revoke).map_or_else(Response::Refused, Response::ExtensionsEnded)
    }

    fn member_since(&self, route: Route) -> Result<Moment, Refusal> {
        let handle = self.route(route).ok_or(Refusal::Unavailable)?;
        let since = handle.with_lease(|lease, now| lease.member_since(route.version, now))?;
        if handle.target.has_failed() { Err(Refusal::Unavailable) } else { Ok(since) }
    }
}
