//! Tells a volume of the chains that have been rolled back, and lets the leader's own reads and writes ask it about chunks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chunk_client::Arbiter;
use catena_types::Era;
use catena_wire::manager::{MAX_CHAINS_ASKED, Request, Response};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};
use tokio::time::sleep;

use crate::term::Term;

/// Calls on a chain that has just been rolled back wait for this.
const INTERVAL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns. It asks the manager only when the chain table shows a change.
pub async fn follow(term: &Arc<Term>, volume: VolumeId) {
    term.await_witnesses().await;
    loop {
        for chains in term.chunks.rolled_back_chains().chunks(MAX_CHAINS_ASKED) {
            let wanted = term.with_volume(|volume| {
                Vec::from_iter(chains.iter().filter(|it| volume.wants_rollbacks(it.0, it.1)).map(|it| it.0))
            });
            if wanted.is_empty() {
                continue;
            }
            let request = Request::Rollbacks(volume.0.into(), wanted);
            match term.chunks.manager().call(&request, TIMEOUT, Instant::now() + 2 * TIMEOUT).await {
                Ok(Response::Rollbacks(rollbacks)) => term.with_volume(|it| it.learn_rollbacks(rollbacks)),
                answer => tracing::warn!(?answer, "calls on rolled back chains wait until a manager answers"),
            }
        }
        sleep(INTERVAL).await;
    }
}

/// Asks the volume that this server leads.
pub struct OwnVolume<'a>(pub &'a Arc<Term>);

impl Arbiter for OwnVolume<'_> {
    fn judge(&self, query: DoubtQuery, _: &dyn Fn() -> bool) -> Option<Verdict> {
        self.0.with_volume(|volume| volume.judge(query)).ok().filter(|_| self.0.confirm())
    }

    /// No meta server outlives a restore of its volume.
    fn era(&self, _: VolumeId) -> Era {
        Era::default()
    }
}
