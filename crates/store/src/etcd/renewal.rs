//! Keeps a leader valid.
//!
//! Renewals have their own thread and connections, so that neither a large commit nor a busy runtime delays
//! them. One starts every interval whether or not the last has been answered, so a slow disk under etcd
//! costs nothing until a single write takes most of the validity.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use catena_types::Moment;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use super::client::Client;
use super::messages::{self, Transaction, TransactionAnswer};
use super::upkeep::Compactor;
use crate::election::{LeaderLease, MAX_ROUND_TRIP, RENEWAL_INTERVAL};
use crate::leader::{LeaderState, Progress};

/// Renews until the leader is deposed or dropped.
pub fn start(
    client: Client,
    renewal: impl Fn(Option<Moment>, Option<u64>) -> Transaction + Send + 'static,
    state: watch::Sender<LeaderState>,
    progress: Arc<Progress>,
    lapses: Arc<AtomicU64>,
) {
    let run = move || {
        catena_wire::raise_priority();
        match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(renew(&client, &renewal, &state, &progress, &lapses)),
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
    lapses: &AtomicU64,
) {
    let mut ticks = interval(RENEWAL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut attempts = JoinSet::new();
    let (mut unanswered, mut raft_term, mut revision) = (0, None, 0);
    // Since the last renewal. etcd cannot restart without an election, or else it has gone back in time.
    let mut may_have_restarted = false;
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
                    may_have_restarted |= raft_term != Some(header.raft_term) || header.revision < revision;
                    (unanswered, raft_term, revision) = (0, Some(header.raft_term), header.revision);
                    let now = Moment::now();
                    if now - sent <= MAX_ROUND_TRIP {
                        leader_lease.heard(now);
                    }
                    match renews_at {
                        Some(asked) => {
                            let is_lapse = std::mem::take(&mut may_have_restarted) && leader_lease.has_lapsed(now);
                            lapses.fetch_add(is_lapse.into(), Ordering::Relaxed);
                            leader_lease.renewed(asked);
                        }
                        None if leader_lease.may_renew(now) && !progress.is_stuck(now) => ticks.reset_immediately(),
                        None => {}
                    }
                    state.send_modify(|state| publish(state, leader_lease));
                    compactor.saw(client, header.revision);
                }
                Ok(_) => return,
                // The client has logged it, and the next attempt is on its way.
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
