//! Keeps a leader valid, and etcd's history short.
//!
//! Renewals have their own thread and connections, so that neither a large commit nor a busy runtime delays
//! them. One starts every interval whether or not the last has been answered, so a slow disk under etcd
//! costs nothing until a single write takes most of the validity.

use std::sync::Arc;
use std::time::Duration;

use catena_types::Moment;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::client::Client;
use super::messages::{self, Compact, Transaction, TransactionAnswer};
use crate::election::{LeaderLease, MAX_ROUND_TRIP, RENEWAL_INTERVAL};
use crate::leader::{LeaderState, Progress};

/// How long a replaced value is kept at least, for scans that are under way. A busy volume writes
/// gigabytes in a minute, and history counts against etcd's quota.
const HISTORY: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 5 });

/// Renews until the leader is deposed or dropped.
pub fn start(
    client: Client,
    renewal: impl Fn(Option<Moment>, Option<u64>) -> Transaction + Send + 'static,
    state: watch::Sender<LeaderState>,
    progress: Arc<Progress>,
) {
    let run = move || {
        catena_wire::raise_priority();
        match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(renew(&client, &renewal, &state, &progress)),
            Err(error) => tracing::error!(
                "giving up leadership, because the runtime for renewing it cannot be started: {error}"
            ),
        }
        state.send_replace(LeaderState::Deposed);
    };
    std::thread::Builder::new().name("renewal".into()).spawn(run).expect("the system is out of threads");
}

async fn renew(
    client: &Client,
    renewal: &impl Fn(Option<Moment>, Option<u64>) -> Transaction,
    state: &watch::Sender<LeaderState>,
    progress: &Progress,
) {
    let mut ticks = interval(RENEWAL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut attempts = JoinSet::new();
    let (mut unanswered, mut raft_term) = (0, None);
    let mut compactor = Compactor::default();
    let mut leader_lease = LeaderLease::default();
    leader_lease.heard(Moment::now());
    while !state.is_closed() && *state.borrow() != LeaderState::Deposed {
        tokio::select! {
            _ = ticks.tick() => {
                let sent = Moment::now();
                let renews_at = Some(sent).filter(|&now| leader_lease.may_renew(now) && !progress.is_stuck(now));
                let request = renewal(renews_at, raft_term);
                let member = client.preferred() + unanswered;
                let attempt = client.clone().attempt(member, messages::TRANSACTION, request, RENEWAL_INTERVAL);
                attempts.spawn(async move { (sent, renews_at, attempt.await) });
                unanswered += 1;
            }
            Some(Ok((sent, renews_at, outcome))) = attempts.join_next() => match outcome {
                Ok(TransactionAnswer { succeeded: true, header, .. }) => {
                    (unanswered, raft_term) = (0, Some(header.raft_term));
                    let now = Moment::now();
                    if now - sent <= MAX_ROUND_TRIP {
                        leader_lease.heard(now);
                    }
                    match renews_at {
                        Some(asked) => leader_lease.renewed(asked),
                        None if leader_lease.may_renew(now) && !progress.is_stuck(now) => ticks.reset_immediately(),
                        None => {}
                    }
                    state.send_modify(|state| publish(state, leader_lease));
                    compactor.saw(client, header.revision);
                }
                Ok(_) => return,
                Err(_) => {}
            },
        }
    }
}

fn publish(state: &mut LeaderState, leader_lease: LeaderLease) {
    if *state != LeaderState::Deposed {
        *state = LeaderState::Elected(leader_lease);
    }
}

/// Remembers a revision, and drops what came before it once it is [`HISTORY`] old.
#[derive(Default)]
struct Compactor {
    remembered: Option<(i64, Instant)>,
    /// Each compaction reads every key, and etcd would queue any number of them.
    running: Option<JoinHandle<()>>,
}

impl Compactor {
    fn saw(&mut self, client: &Client, revision: i64) {
        let is_idle = self.running.as_ref().is_none_or(JoinHandle::is_finished);
        if let Some((revision, _)) =
            self.remembered.take_if(|(_, since)| is_idle && since.elapsed() >= HISTORY)
        {
            // One try is enough: the next compaction covers this one.
            let compact = Compact { revision, physical: true };
            let attempt =
                client.clone().attempt::<_, ()>(client.preferred(), messages::COMPACT, compact, HISTORY / 4);
            self.running = Some(tokio::spawn(async { drop(attempt.await) }));
        }
        self.remembered.get_or_insert_with(|| (revision, Instant::now()));
    }
}
