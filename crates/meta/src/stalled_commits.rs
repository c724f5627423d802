//! Finds a leader whose link to the store carries its renewals, but is too narrow for its changes.
//!
//! Renewals and batches pass through one log in etcd. So if renewals keep succeeding while a batch waits, etcd itself is
//! not slow, and a standby may well do better.

use std::time::Duration;

use catena_types::Moment;
use tokio::time::sleep;

use crate::lineage::LineageGuard;
use crate::term::Term;

/// A stall is counted in steps, so that a pause of this process, or a lack of processor time, uses up few of them.
const STEP: Duration = Duration::from_millis(100);
const STEPS_OF_A_STALL: u32 = 50;

/// Returns once a batch has stalled, if the volume has a standby and `may_give_way`.
pub async fn watch_commits(
    term: &Term,
    guard: &LineageGuard<'_>,
    may_give_way: impl Fn() -> bool,
) -> anyhow::Result<()> {
    loop {
        let batch = until_a_batch_stalls(term).await;
        if may_give_way()
            && guard.status().await?.metas_of(term.volume.0.into()).len() > 1
            && term.batch_sent_at() == Some(batch)
        {
            return Ok(());
        }
    }
}

/// Returns when that batch was sent.
async fn until_a_batch_stalls(term: &Term) -> Moment {
    let (mut watched, mut steps) = (None, 0);
    loop {
        sleep(STEP).await;
        let batch = term.batch_sent_at().filter(|_| term.leader.is_valid(Moment::now()));
        steps =
            if std::mem::replace(&mut watched, batch) == batch { STEPS_OF_A_STALL.min(steps + 1) } else { 0 };
        if let Some(batch) = batch.filter(|_| steps == STEPS_OF_A_STALL) {
            return batch;
        }
    }
}
