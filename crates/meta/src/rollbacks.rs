//! Tells a volume of the chains that have been rolled back, inspects chunks on them for it, and lets the leader's own reads and writes ask it about chunks.

use std::sync::Arc;
use std::time::Duration;

use catena_chunk_client::{Arbiter, Deadline, Error, Outcome, Piece};
use catena_os::{clock, thread};
use catena_types::Era;
use catena_wire::manager::{MAX_CHAINS_ASKED, Request, Response};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};
use catena_wire::task::sleep;
use tokio::sync::oneshot;

use crate::term::Term;
use crate::volume::Volume;
use crate::worker::in_parallel;

/// Calls on a chain that has just been rolled back wait for this.
const INTERVAL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(2);
const INSPECTING_THREADS: usize = 32;

/// Never returns.
pub async fn follow(term: &Arc<Term>, volume: VolumeId) {
    term.await_witnesses().await;
    tokio::join!(learn_for_ever(term, volume), inspect_for_ever(term));
}

/// Asks the manager only when the chain table shows a change.
async fn learn_for_ever(term: &Arc<Term>, volume: VolumeId) {
    loop {
        for chains in term.chunks.rolled_back_chains().chunks(MAX_CHAINS_ASKED) {
            let wanted = term.with_volume(|volume| {
                Vec::from_iter(chains.iter().filter(|it| volume.wants_rollbacks(it.0, it.1)).map(|it| it.0))
            });
            if wanted.is_empty() {
                continue;
            }
            let request = Request::Rollbacks(volume.0.into(), wanted);
            match term.chunks.manager().call(&request, TIMEOUT, clock::now() + 2 * TIMEOUT).await {
                Ok(Response::Rollbacks(rollbacks)) => term.with_volume(|it| it.learn_rollbacks(rollbacks)),
                answer => tracing::warn!(?answer, "calls on rolled back chains wait until a manager answers"),
            }
        }
        sleep(INTERVAL).await;
    }
}

async fn inspect_for_ever(term: &Arc<Term>) {
    loop {
        term.inspections_wanted.notified().await;
        let (term, (done, ended)) = (term.clone(), oneshot::channel());
        let work = move || {
            inspect(&term);
            _ = done.send(());
        };
        // If no thread can be had, the waiting calls ask again.
        _ = thread::Builder::new().name("inspect".into()).spawn(work);
        _ = ended.await;
    }
}

/// Finds out which of the chunks that syncs and renames wait for are in doubt or missing. A chain that does not answer is left for the next time.
fn inspect(term: &Arc<Term>) {
    let ((began, sites), arbiter) = (term.with_volume(Volume::begin_inspections), OwnVolume(term));
    let inspect = |&site @ (chain, chunk): &_| {
        let deadline = Deadline::within(TIMEOUT).judged_by(&arbiter);
        match term.chunks.read(&mut [Piece::new(chain, chunk, 0, &mut [])], deadline).as_deref() {
            Ok(&[Outcome::Filled { chunk_length, .. }]) => Some((site, Some(chunk_length))),
            Ok(_) => Some((site, Some(0))),
            Err(Error::InDoubt { .. } | Error::Corrupt { .. } | Error::Abandoned(_)) => Some((site, None)),
            Err(_) => None,
        }
    };
    let by_chain = Vec::from_iter(sites.chunk_by(|one, next| one.0 == next.0));
    let found =
        in_parallel(&by_chain, INSPECTING_THREADS, |sites| Vec::from_iter(sites.iter().map_while(inspect)));
    term.with_volume(|volume| volume.end_inspections(began, found.into_iter().flatten()));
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
