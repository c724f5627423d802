//! Where a simulator takes the place of etcd. The rules of [the election](crate::election) stay as they are.

use std::pin::Pin;

use catena_types::Moment;
use catena_wire::task::{self, JoinHandle, sleep, timeout};
use tokio::sync::watch;

use crate::election::{LeaderLease, MAX_ROUND_TRIP, RENEWAL_INTERVAL, Watch};
use crate::leader::LeaderState;
use crate::{Backend, Batch, Deposed, Entry, Leader};

/// It comes once the store can be reached.
pub type Answer<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// One role of a simulator's store, as the calling thread's machine sees it.
pub trait SimulatedRole: Sync {
    /// The revision of the renewal record, which is zero while no term is held.
    fn renewal_revision(&self) -> Answer<u64>;
    /// Begins the next term, unless the renewal record has changed.
    fn acquire(&self, renewal_revision: u64, min_term: u64) -> Answer<Option<u64>>;
    fn renew(&self, term: u64) -> Answer<Result<(), Deposed>>;
    fn resign(&self, term: u64) -> Answer<()>;
    fn commit(&self, term: u64, batch: Batch) -> Answer<Result<(), Deposed>>;
    fn read(&self, start: Vec<u8>, end: Option<Vec<u8>>) -> Answer<Vec<Entry>>;
}

pub(crate) type Role = &'static dyn SimulatedRole;

pub(crate) async fn campaign(role: Role, min_term: u64) -> Leader {
    let (mut watch, first_revision) = (Watch::default(), role.renewal_revision().await);
    loop {
        let revision = role.renewal_revision().await;
        let asked = Moment::now();
        if (watch.saw(revision, None, asked) || revision == 0)
            && let Some(term) = role.acquire(revision, min_term).await
        {
            let mut lease = LeaderLease::default();
            lease.renewed(asked);
            let state = watch::Sender::new(LeaderState::Elected(lease));
            let renewals = task::spawn(renew_for_ever(role, term, state.clone()));
            let mut leader =
                Leader::new(term, asked, state, Backend::Simulated(Committer { role, term, renewals }));
            leader.saw_predecessor = revision != first_revision;
            return leader;
        }
        sleep(RENEWAL_INTERVAL).await;
    }
}

async fn renew_for_ever(role: Role, term: u64, state: watch::Sender<LeaderState>) {
    loop {
        sleep(RENEWAL_INTERVAL).await;
        let asked = Moment::now();
        match timeout(MAX_ROUND_TRIP, role.renew(term)).await {
            Ok(Ok(())) => state.send_modify(|state| {
                if let LeaderState::Elected(lease) = state {
                    lease.renewed(asked);
                }
            }),
            Ok(Err(Deposed)) => return state.send_modify(|state| *state = LeaderState::Deposed),
            Err(_) => {}
        }
    }
}

pub(crate) struct Committer {
    role: Role,
    term: u64,
    renewals: JoinHandle<()>,
}

impl Committer {
    pub fn commit(&self, batch: Batch) -> Answer<Result<(), Deposed>> {
        self.role.commit(self.term, batch)
    }

    pub fn resign(&self) -> Answer<()> {
        self.role.resign(self.term)
    }
}

impl Drop for Committer {
    fn drop(&mut self) {
        self.renewals.abort();
    }
}

/// Its first page has the whole range.
pub(crate) struct Scan {
    pub role: Role,
    pub range: Option<(Vec<u8>, Option<Vec<u8>>)>,
}

impl Scan {
    pub async fn next_page(&mut self) -> Vec<Entry> {
        let Some((start, end)) = self.range.take() else { return Vec::new() };
        self.role.read(start, end).await
    }
}
