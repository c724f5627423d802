//! Where the manager and the metas keep their state, and how each elects its leader.
//!
//! A [`Store`] is an etcd cluster, or a directory that one process has to itself. It holds any number of
//! [`Role`]s, each with keys of its own. Anyone may read a role's keys; only its [`Leader`] changes them.
//!
//! Invariants:
//! - At any instant, at most one leader of a role [is valid](Leader::is_valid).
//! - Terms rise. Once a leader has been elected, no batch of an earlier one is ever applied.
//! - A batch is applied whole, at most once, and never after a batch that was committed later.
//! - No read returns a value that fails its checksum.
//!
//! An unreachable store is no error: calls wait until it is back.
//!
//! ```no_run
//! # async fn lead() -> anyhow::Result<()> {
//! use catena_store::{Batch, Store};
//!
//! let role = Store::open(&"http://10.0.0.1:2379,http://10.0.0.2:2379".parse()?, None)?.role("manager");
//! let leader = role.campaign("10.0.0.7:7000").await;
//! let chains = role.load(b"chain/").await;
//! let mut batch = Batch::default();
//! batch.put(b"count", chains.len().to_string());
//! leader.commit(batch).await?;
//! # Ok(()) }
//! ```

mod batch;
mod checksum;
pub mod election;
mod embedded;
mod etcd;
pub mod handover;
mod journal;
mod leader;
mod location;
pub mod simulated;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS};
use catena_types::Moment;
use catena_wire::{CandidateId, CheckIn, CheckInAck, Peer};
pub use etcd::{
    ETCD_ALARM, ETCD_CONDITIONS, ETCD_FLAGS, ETCD_QUOTA_BYTES, ETCD_USERS, ETCD_VARIABLE, EtcdAdmin,
};
pub use leader::{Deposed, Leader, resign_on_sigterm};
pub use location::Location;

use crate::handover::UserKind;

const RESTORE_ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_AFTER_DAMAGE: Duration = Duration::from_secs(2);

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

/// A handle on an etcd cluster or an embedded database. Clones share it.
#[derive(Clone)]
pub struct Store(Backend<Arc<etcd::Cluster>, Arc<embedded::Directory>, Infallible>);

#[derive(Clone)]
enum Backend<Etcd, Embedded, Simulated> {
    Etcd(Etcd),
    Embedded(Embedded),
    Simulated(Simulated),
}

impl Store {
    /// Creates and locks an embedded store's directory. Connects to etcd only when there is something to
    /// ask, from `source_ip` if one is given.
    pub fn open(location: &Location, source_ip: Option<IpAddr>) -> anyhow::Result<Self> {
        Ok(Self(match location {
            Location::Etcd { endpoints, tls } => {
                Backend::Etcd(Arc::new(etcd::Cluster::new(endpoints, tls.as_deref(), source_ip)?))
            }
            Location::Embedded(path) => Backend::Embedded(Arc::new(embedded::Directory::open(path)?)),
        }))
    }

    /// The role called `name`, such as `manager` or `meta/0`. No role sees another's keys.
    pub fn role(&self, name: &str) -> Role {
        Role(match &self.0 {
            Backend::Etcd(cluster) => Backend::Etcd(Arc::new(etcd::Role::new(cluster, name))),
            Backend::Embedded(directory) => Backend::Embedded(directory.role(name)),
            Backend::Simulated(never) => match *never {},
        })
    }
}

/// One service that elects a leader, such as the manager or a volume's meta, and the keys that belong to it. Reads see
/// every batch committed before they began.
#[derive(Clone)]
pub struct Role(Backend<Arc<etcd::Role>, embedded::Role, simulated::Role>);

impl Role {
    /// A role in a simulator's store.
    pub fn simulated(role: &'static dyn simulated::SimulatedRole) -> Self {
        Self(Backend::Simulated(role))
    }

    /// Call this before the first campaign. After all of etcd has restarted, it waits until every member has returned,
    /// and fails if one has writes that the others have lost. Once it has succeeded, it returns at once. It also starts
    /// to watch etcd's alarms.
    pub async fn check_members(&self) -> anyhow::Result<()> {
        match &self.0 {
            Backend::Etcd(role) => role.check_members().await,
            Backend::Embedded(_) | Backend::Simulated(_) => Ok(()),
        }
    }

    /// Stands by until this process leads, and returns a leader that was valid a moment ago. Every earlier leader's
    /// validity has ended by then. Other standbys learn `address`.
    pub async fn campaign(&self, address: &str) -> Leader {
        self.campaign_from(address, 0).await
    }

    /// As [`Self::campaign`], for a term that is at least `min_term`.
    pub async fn campaign_from(&self, address: &str, min_term: u64) -> Leader {
        let no_check = || async { Ok::<(), Infallible>(()) };
        let Ok(leader) = self.campaign_with_check(address, min_term, no_check).await;
        leader
    }

    /// Runs `check`, which looks outside the store for changes that the store has lost. A running leader has done that
    /// already, and ends it early.
    pub async fn check_for_loss<E>(&self, check: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        match &self.0 {
            Backend::Etcd(role) => role.check_for_loss(check).await,
            Backend::Embedded(_) | Backend::Simulated(_) => check.await,
        }
    }

    /// As [`Self::campaign_from`]. Just before it would take over, it [checks for a loss](Self::check_for_loss) if etcd
    /// may have restarted since this process last did so, or last saw a leader write.
    pub async fn campaign_with_check<E, F: Future<Output = Result<(), E>>>(
        &self,
        address: &str,
        min_term: u64,
        check: impl Fn() -> F,
    ) -> Result<Leader, E> {
        match &self.0 {
            Backend::Etcd(role) => role.campaign(address, min_term, check).await,
            Backend::Embedded(role) => Ok(role.campaign(min_term).await),
            Backend::Simulated(role) => Ok(simulated::campaign(*role, min_term).await),
        }
    }

    /// For a restore: becomes the leader, which fails if the role has a running leader.
    pub async fn take(&self, min_term: u64) -> anyhow::Result<Leader> {
        let elected =
            tokio::time::timeout(RESTORE_ELECTION_TIMEOUT, self.campaign_from("a restore", min_term)).await;
        elected.map_err(|_| anyhow::anyhow!("the store has a leader, or does not answer"))
    }

    /// Deletes every key, lowest first, even if its value is damaged.
    pub async fn clear(&self, leader: &Leader) -> Result<(), Deposed> {
        loop {
            let Ok(page) = self.scan_prefix(b"").next_stored_page().await else { continue };
            if page.is_empty() {
                return Ok(());
            }
            let mut batch = Batch::default();
            page.into_iter().take(MAX_BATCH_OPERATIONS).for_each(|(key, _)| batch.delete(key));
            leader.commit(batch).await?;
        }
    }

    /// Answers a user's check-in, whether this process leads or stands by. See [`handover`].
    pub fn check_in(&self, peer: &Peer, check_in: CheckIn) -> CheckInAck {
        let kind = match peer.role {
            catena_wire::Role::Server => UserKind::Server,
            _ if peer.scope.is_limited() => UserKind::Guest,
            _ => UserKind::Client,
        };
        match &self.0 {
            Backend::Etcd(role) => role.check_ins.lock().hear(peer.address, kind, check_in, Moment::now()),
            // There is no standby to hand over to.
            Backend::Embedded(_) | Backend::Simulated(_) => {
                CheckInAck { candidate: CandidateId(0), interval: handover::MAX_INTERVAL }
            }
        }
    }

    /// The address of the leader that a running [`Self::campaign`] last saw. A hint, for redirecting clients.
    pub fn leader_address(&self) -> Option<String> {
        match &self.0 {
            Backend::Etcd(role) => role.leader_address(),
            Backend::Embedded(_) | Backend::Simulated(_) => None,
        }
    }

    /// Reads the keys in `range`, in order, as they all were when the first page was read.
    pub fn scan(&self, range: Range<Vec<u8>>) -> Scan {
        self.scan_from(range.start, Some(range.end))
    }

    /// Like [`Self::scan`], for the keys that start with `prefix`.
    pub fn scan_prefix(&self, prefix: &[u8]) -> Scan {
        self.scan_from(prefix.to_vec(), prefix_end(prefix))
    }

    /// All the keys that start with `prefix`, in order, as they were at one instant.
    pub async fn load(&self, prefix: &[u8]) -> Vec<Entry> {
        loop {
            if let Ok(entries) = self.scan_prefix(prefix).collect().await {
                return entries;
            }
        }
    }

    /// Like [`Self::load`], for a range that is known to be small.
    pub async fn load_range(&self, range: Range<Vec<u8>>) -> Vec<Entry> {
        loop {
            if let Ok(entries) = self.scan(range.clone()).collect().await {
                return entries;
            }
        }
    }

    pub async fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.load_range(key.to_vec()..key_after(key)).await.pop().map(|(_, value)| value)
    }

    pub async fn first_key(&self, range: Range<Vec<u8>>) -> Option<Vec<u8>> {
        loop {
            let mut scan = self.scan(range.clone());
            match &mut scan.0 {
                Backend::Etcd(scan) => scan.limit_page(1),
                Backend::Embedded(scan) => scan.limit_page(1),
                Backend::Simulated(_) => {}
            }
            if let Ok(page) = scan.next_stored_page().await {
                return page.into_iter().next().map(|(key, _)| key);
            }
        }
    }

    /// What counts against etcd's quota and cannot be reused: every role's keys, and their history. `None` if the
    /// member that was asked does not answer, or the store is embedded.
    pub async fn store_bytes(&self) -> Option<u64> {
        match &self.0 {
            Backend::Etcd(role) => role.store_bytes().await,
            Backend::Embedded(_) | Backend::Simulated(_) => None,
        }
    }

    fn scan_from(&self, start: Vec<u8>, end: Option<Vec<u8>>) -> Scan {
        Scan(match &self.0 {
            Backend::Etcd(role) => Backend::Etcd(etcd::Scan::new(role.clone(), &start, end.as_deref())),
            Backend::Embedded(role) => Backend::Embedded(role.scan(start, end)),
            &Backend::Simulated(role) => {
                Backend::Simulated(simulated::Scan { role, range: Some((start, end)) })
            }
        })
    }
}

/// A read in progress.
pub struct Scan(Backend<etcd::Scan, embedded::Scan, simulated::Scan>);

impl Scan {
    /// The next keys, or `None` after the last. A page is never empty.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Entry>>, Expired> {
        let mut page = self.next_stored_page().await?;
        for (key, stored) in &mut page {
            let Some(start) = checksum::verify(key, stored) else {
                tracing::error!(
                    "the store has no intact copy of {}, so this process waits. Start any member of etcd that is down. If \
                     none is, restore a backup with --replace: see 'Restore a backup' in recovery.md",
                    key.escape_ascii()
                );
                tokio::time::sleep(PAUSE_AFTER_DAMAGE).await;
                return Err(Expired);
            };
            stored.drain(..start);
        }
        Ok((!page.is_empty()).then_some(page))
    }

    async fn next_stored_page(&mut self) -> Result<Vec<Entry>, Expired> {
        match &mut self.0 {
            Backend::Etcd(scan) => scan.next_page().await,
            Backend::Embedded(scan) => scan.next_page().await,
            Backend::Simulated(scan) => Ok(scan.next_page().await),
        }
    }

    async fn collect(mut self) -> Result<Vec<Entry>, Expired> {
        let mut entries = Vec::new();
        while let Some(page) = self.next_page().await? {
            entries.extend(page);
        }
        Ok(entries)
    }
}

/// The snapshot that a scan reads from is gone: the scan took over five seconds while its role was being written to, an
/// embedded store's disk failed under it, or a value had no intact copy. Start it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store no longer has the revision that the scan began at")]
pub struct Expired;

/// The first key above all those that start with `prefix`, if there is one.
fn prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

fn key_after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
