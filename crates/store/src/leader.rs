//! The handle of an elected leader.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use catena_types::{Feature, FormatLevel, Moment};
use catena_wire::task;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Mutex, watch};

use crate::election::{LeaderLease, MAX_STUCK, RENEWAL_INTERVAL, SILENCE};
use crate::{Backend, Batch, embedded, etcd, simulated};

/// The term is over, for good. Forget all that was loaded under it, and campaign again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this process no longer leads")]
pub struct Deposed;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LeaderState {
    Elected(LeaderLease),
    /// The store is locked by this process, so there can be no rival.
    Exclusive,
    Deposed,
}

impl LeaderState {
    fn is_valid(self, now: Moment) -> bool {
        match self {
            Self::Elected(leader_lease) => leader_lease.is_valid(now),
            Self::Exclusive => true,
            Self::Deposed => false,
        }
    }
}

/// When the leader's work last made progress. Renewals have their own thread, and would otherwise outlive a hang.
#[derive(Default)]
pub(crate) struct Progress {
    last: parking_lot::Mutex<Option<Moment>>,
    paused_until: parking_lot::Mutex<Moment>,
}

impl Progress {
    pub fn is_stuck(&self, now: Moment) -> bool {
        self.last.lock().is_some_and(|last| now - last >= MAX_STUCK) || now < *self.paused_until.lock()
    }
}

pub(crate) type Committer = Backend<etcd::Committer, embedded::Committer, simulated::Committer>;

/// This process's leadership for one term. It is renewed by a thread of its own until the last clone is dropped.
///
/// Its validity expires while the store is unreachable. Unless it is deposed meanwhile it then becomes valid again, and
/// nobody else has written: what it holds in memory is still right.
#[derive(Clone)]
pub struct Leader {
    term: u64,
    inherited_anchor: Moment,
    state: watch::Receiver<LeaderState>,
    state_sender: watch::Sender<LeaderState>,
    committer: Arc<Mutex<Committer>>,
    adds_checksums: Arc<AtomicBool>,
    pub(crate) outbid: Arc<AtomicBool>,
    pub(crate) saw_predecessor: bool,
    pub(crate) lapses: Arc<AtomicU64>,
    pub(crate) progress: Arc<Progress>,
}

impl Leader {
    pub(crate) fn new(
        term: u64,
        inherited_anchor: Moment,
        state_sender: watch::Sender<LeaderState>,
        committer: Committer,
    ) -> Self {
        Self {
            term,
            inherited_anchor,
            state: state_sender.subscribe(),
            state_sender,
            committer: Arc::new(Mutex::new(committer)),
            adds_checksums: Arc::default(),
            outbid: Arc::default(),
            saw_predecessor: false,
            lapses: Arc::default(),
            progress: Arc::default(),
        }
    }

    /// Above that of every earlier leader of the role. The first is 1.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Whether nobody else can have been elected by `now`. Cheap. To answer from memory, work the answer
    /// out first, then read the clock, then ask this.
    pub fn is_valid(&self, now: Moment) -> bool {
        self.state.borrow().is_valid(now)
    }

    /// If it is valid, the moment from which a lease that it grants `now` must be timed.
    pub fn anchor(&self, now: Moment) -> Option<Moment> {
        match *self.state.borrow() {
            state if !state.is_valid(now) => None,
            LeaderState::Elected(leader_lease) => Some(leader_lease.anchor(now)),
            _ => Some(now),
        }
    }

    /// No earlier leader timed a lease from later than this.
    pub fn inherited_anchor(&self) -> Moment {
        self.inherited_anchor
    }

    /// Whether this process saw an earlier leader write while it stood by, and etcd has had no election of its own since.
    /// If not, the store may have been restarted or replaced since that leader last used it.
    pub fn saw_predecessor(&self) -> bool {
        self.saw_predecessor
    }

    /// How often the term has gone unrenewed for so long that a standby could have taken over, while etcd may have
    /// restarted. An old copy would not show that successor. Ask this after [`Self::is_valid`].
    pub fn lapses(&self) -> u64 {
        self.lapses.load(Ordering::Relaxed)
    }

    /// Whether this leader is about to [hand over](crate::handover) to a standby that more users reach. Meanwhile a
    /// user's silence is no sign of its death.
    pub fn is_outbid(&self) -> bool {
        self.outbid.load(Ordering::Relaxed)
    }

    /// From now on, the term is renewed only while this future is polled and `step` returns. `step` should take the
    /// locks that every request needs.
    pub async fn renew_while_working(&self, step: impl Fn()) -> Infallible {
        loop {
            self.record_progress();
            task::sleep(RENEWAL_INTERVAL).await;
            step();
        }
    }

    /// For work that keeps those locks for long, and is not stuck.
    pub fn record_progress(&self) {
        *self.progress.last.lock() = Some(Moment::now());
    }

    /// Lets a standby take over. If none does, this leader becomes valid again after the `pause`.
    pub fn pause_renewals(&self, pause: std::time::Duration) {
        *self.progress.paused_until.lock() = Moment::now() + pause;
    }

    pub fn is_deposed(&self) -> bool {
        *self.state.borrow() == LeaderState::Deposed
    }

    /// Waits until the leader is valid.
    pub async fn valid(&self) -> Result<(), Deposed> {
        let settled = |state: &LeaderState| *state == LeaderState::Deposed || state.is_valid(Moment::now());
        match self.state.clone().wait_for(settled).await {
            Ok(state) if *state != LeaderState::Deposed => Ok(()),
            _ => Err(Deposed),
        }
    }

    /// Waits until the term is known to be over.
    pub async fn deposed(&self) {
        let _ = self.state.clone().wait_for(|state| *state == LeaderState::Deposed).await;
    }

    /// Lets the later commits use the stored formats of `level`.
    pub fn use_format_level(&self, level: FormatLevel) {
        self.adds_checksums.fetch_or(level.allows(Feature::StoreChecksums), Ordering::Relaxed);
    }

    /// Applies `batch` atomically and durably, waiting for as long as the store is unreachable. It needs no validity:
    /// the store itself checks the term. Commits run one at a time, in the order of their calls.
    ///
    /// After [`Deposed`] the batch may or may not have been applied; the next leader reads which. Dropping
    /// the future does not stop a commit that has begun.
    ///
    /// # Panics
    /// If the batch is over [its limits](Batch::has_room_for).
    pub async fn commit(&self, batch: Batch) -> Result<(), Deposed> {
        let mut committer = self.committer.clone().lock_owned().await;
        let batch = self.admit(batch)?;
        let state_sender = self.state_sender.clone();
        let commit = task::spawn_beside(async move {
            let outcome = match &mut *committer {
                Backend::Etcd(committer) => committer.commit(&batch).await,
                Backend::Embedded(committer) => committer.commit(batch).await,
                Backend::Simulated(committer) => committer.commit(batch).await,
            };
            if outcome.is_err() {
                state_sender.send_replace(LeaderState::Deposed);
            }
            outcome
        });
        commit.await.unwrap_or(Err(Deposed))
    }

    /// As [`Self::commit`], for a plain thread. It does the work itself, which saves three switches between threads for
    /// each commit.
    pub fn commit_blocking(&self, batch: Batch) -> Result<(), Deposed> {
        let mut committer = task::block_on(self.committer.lock());
        let batch = self.admit(batch)?;
        let outcome = match &mut *committer {
            Backend::Etcd(committer) => task::block_on(committer.commit(&batch)),
            Backend::Embedded(committer) => committer.commit_blocking(batch),
            Backend::Simulated(committer) => task::block_on(committer.commit(batch)),
        };
        outcome.inspect_err(|_| _ = self.state_sender.send_replace(LeaderState::Deposed))
    }

    fn admit(&self, mut batch: Batch) -> Result<Batch, Deposed> {
        assert!(batch.has_room_for(0, 0), "{} changes in {} bytes are too many", batch.len(), batch.bytes());
        if self.adds_checksums.load(Ordering::Relaxed) {
            batch.add_checksums();
        }
        if self.is_deposed() { Err(Deposed) } else { Ok(batch) }
    }

    /// Ends the term, so that a standby takes over without waiting for this leader's lease to end. Like any other call
    /// it waits while the store is unreachable.
    pub async fn resign(&self) {
        self.state_sender.send_replace(LeaderState::Deposed);
        match &mut *self.committer.lock().await {
            Backend::Etcd(committer) => committer.resign().await,
            Backend::Embedded(committer) => committer.resign(),
            Backend::Simulated(committer) => committer.resign().await,
        }
    }
}

/// Runs a server's `terms` until they fail or the process gets SIGTERM. It then drops them, so that the server cannot
/// be elected again, and resigns as the `current` leader, if there is one.
pub async fn resign_on_sigterm(
    terms: impl Future<Output = anyhow::Result<()>>,
    current: impl FnOnce() -> Option<Leader>,
) -> anyhow::Result<()> {
    let mut sigterm = signal(SignalKind::terminate())?;
    let leader = tokio::select! {
        outcome = terms => return outcome,
        leader = async { sigterm.recv().await; current() } => leader,
    };
    tracing::info!(leads = leader.is_some(), "stopping on SIGTERM");
    if let Some(leader) = leader
        && tokio::time::timeout(SILENCE, leader.resign()).await.is_err()
    {
        tracing::warn!(
            "the store has not confirmed the resignation, so a standby takes over only once the term runs out"
        );
    }
    Ok(())
}
