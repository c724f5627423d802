//! Keeps a leader valid, and etcd's history short.
//!
//! Renewals have their own thread and connections, so that neither a large commit nor a busy runtime delays
//! them. One starts every interval whether or not the last has been answered, so a slow disk under etcd
//! costs nothing until a single write takes most of the validity.

use std::time::Duration;

use catena_types::Moment;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::lane::Lane;
use super::messages::{self, Compact, Transaction, TransactionAnswer};
use crate::election::{RENEWAL_INTERVAL, Tenure};
use crate::leader::Standing;

/// How long a replaced value is kept at least, for scans that are under way. A busy volume writes
/// gigabytes in a minute, and history counts against etcd's quota.
const HISTORY: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 5 });

/// Renews until the leader is deposed or dropped.
pub fn start(
    lane: Lane,
    renewal: impl Fn(Option<Moment>) -> Transaction + Send + 'static,
    standing: watch::Sender<Standing>,
) {
    let run = move || {
        catena_wire::be_urgent();
        match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(renew(&lane, &renewal, &standing)),
            Err(error) => tracing::error!("cannot lead, for want of a runtime to renew on: {error}"),
        }
        standing.send_replace(Standing::Deposed);
    };
    std::thread::Builder::new().name("renewal".into()).spawn(run).expect("the system is out of threads");
}

async fn renew(
    lane: &Lane,
    renewal: &impl Fn(Option<Moment>) -> Transaction,
    standing: &watch::Sender<Standing>,
) {
    let mut ticks = interval(RENEWAL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut attempts = JoinSet::new();
    let mut unanswered = 0;
    let mut compactor = Compactor::default();
    let mut tenure = Tenure::default();
    tenure.heard(Moment::now());
    while !standing.is_closed() && *standing.borrow() != Standing::Deposed {
        tokio::select! {
            _ = ticks.tick() => {
                let renews_at = Some(Moment::now()).filter(|&now| tenure.may_renew(now));
                let request = renewal(renews_at);
                let member = lane.preferred() + unanswered;
                let attempt = lane.clone().attempt(member, messages::TRANSACTION, request, RENEWAL_INTERVAL);
                attempts.spawn(async move { (renews_at, attempt.await) });
                unanswered += 1;
            }
            Some(Ok((renews_at, outcome))) = attempts.join_next() => match outcome {
                Ok(TransactionAnswer { succeeded: true, header, .. }) => {
                    unanswered = 0;
                    tenure.heard(Moment::now());
                    match renews_at {
                        Some(asked) => tenure.renewed(asked),
                        None => ticks.reset_immediately(),
                    }
                    standing.send_modify(|standing| publish(standing, tenure));
                    compactor.saw(lane, header.revision);
                }
                Ok(_) => return,
                Err(_) => {}
            },
        }
    }
}

fn publish(standing: &mut Standing, tenure: Tenure) {
    if *standing != Standing::Deposed {
        *standing = Standing::Elected(tenure);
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
    fn saw(&mut self, lane: &Lane, revision: i64) {
        let is_idle = self.running.as_ref().is_none_or(JoinHandle::is_finished);
        if let Some((revision, _)) =
            self.remembered.take_if(|(_, since)| is_idle && since.elapsed() >= HISTORY)
        {
            // One try is enough: the next compaction covers this one.
            let compact = Compact { revision, physical: true };
            let attempt =
                lane.clone().attempt::<_, ()>(lane.preferred(), messages::COMPACT, compact, HISTORY / 4);
            self.running = Some(tokio::spawn(async { drop(attempt.await) }));
        }
        self.remembered.get_or_insert_with(|| (revision, Instant::now()));
    }
}
