//! Divides a server's connections and threads among limited credentials, so that no credentials file can take them all.
//!
//! One file may hold as many as are still free. So the first gets half at most, and a few hostile files together still
//! leave some for the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::{CredentialsId, Peer, Role};

/// The most descriptors that this process may have open now.
pub(crate) fn max_descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// How many of one resource each credentials file holds.
#[derive(Default)]
pub(crate) struct Shares {
    total: usize,
    held: BTreeMap<CredentialsId, usize>,
}

impl Shares {
    /// Counts one more for `id`, unless it has its share of `limit` already. A file that holds none always gets one.
    pub fn try_take(&mut self, id: CredentialsId, limit: usize) -> bool {
        let held = self.held.entry(id).or_default();
        let fits = *held == 0 || *held < limit.saturating_sub(self.total);
        *held += usize::from(fits);
        self.total += usize::from(fits);
        fits
    }

    pub fn give_back(&mut self, id: CredentialsId) {
        self.total -= 1;
        if let Some(held @ 2..) = self.held.remove(&id) {
            self.held.insert(id, held - 1);
        }
    }
}

/// Counts clients' control connections. They may take only a part of the process's descriptors, because a server with
/// none left can neither open a drive's files nor read the `server.pem` that revokes the culprit.
#[derive(Clone)]
pub(crate) struct ClientConnections {
    /// The part of the descriptors, in eighths.
    eighths: usize,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    all: usize,
    limited: Shares,
}

/// Counts a connection until it is dropped.
pub(crate) struct CountedConnection(Option<(ClientConnections, Option<CredentialsId>)>);

impl ClientConnections {
    /// A listener that serves lanes needs most of its descriptors for those. Any other leaves a tenth for handshakes, and
    /// the rest for the storage servers' connections.
    pub fn new(has_lanes: bool) -> Self {
        Self { eighths: if has_lanes { 1 } else { 6 }, counts: Arc::default() }
    }

    /// `None` if the peer has too many. Servers and admins are never refused.
    pub fn count(&self, peer: &Peer) -> Option<CountedConnection> {
        if peer.role != Role::Client {
            return Some(CountedConnection(None));
        }
        let (limit, limited) = (max_descriptors() / 8 * self.eighths, peer.limited_id());
        let mut counts = self.counts.lock();
        let fits = counts.all < limit && limited.is_none_or(|id| counts.limited.try_take(id, limit / 4 * 3));
        counts.all += usize::from(fits);
        fits.then(|| CountedConnection(Some((self.clone(), limited))))
    }
}

impl Drop for CountedConnection {
    fn drop(&mut self) {
        let Some((connections, limited)) = &self.0 else { return };
        let mut counts = connections.counts.lock();
        counts.all -= 1;
        if let Some(id) = *limited {
            counts.limited.give_back(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_credentials_file_gets_half_of_what_the_others_have_left() {
        let mut shares = Shares::default();
        let ids: [CredentialsId; 3] = ["1", "2", "3"].map(|id| id.repeat(16).parse().unwrap());
        let taken = ids.map(|id| (0..1000).take_while(|_| shares.try_take(id, 1000)).count());
        assert_eq!(taken, [500, 250, 125]);
        ids.into_iter().zip(taken).for_each(|(id, count)| (0..count).for_each(|_| shares.give_back(id)));
        assert!(shares.total == 0 && shares.held.is_empty());
    }
}
