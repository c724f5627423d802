//! Tells a volume of the chains that have been rolled back, inspects and surveys chunks on them for it, and lets the leader's own reads and writes ask it about chunks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catena_chunk_client::{Arbiter, Deadline, Error, Outcome, Piece};
use catena_os::{clock, thread};
use catena_types::{ChainId, ChainVersion, ChunkId, Era};
use catena_wire::manager::{MAX_CHAINS_ASKED, Request, Response};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};
use catena_wire::storage::ChunkCopy;
use catena_wire::task::sleep;
use tokio::sync::oneshot;

use crate::term::Term;
use crate::tree::AwaitedMerge;
use crate::volume::Volume;
use crate::worker::in_parallel;

/// Calls on a chain that has just been rolled back wait for this.
const INTERVAL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(2);
/// For one page of a chain's chunks.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
const INSPECTING_THREADS: usize = 32;

/// Never returns.
pub async fn follow(term: &Arc<Term>, volume: VolumeId) {
    term.await_witnesses().await;
    tokio::join!(learn_for_ever(term, volume), inspect_for_ever(term), survey_for_ever(term, volume));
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
        let term = term.clone();
        // If no thread can be had, the waiting calls ask again.
        on_thread(move || inspect(&term)).await;
    }
}

/// `None` if no thread can be had.
async fn on_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (done, ended) = oneshot::channel();
    _ = thread::Builder::new().name("inspect".into()).spawn(move || drop(done.send(work())));
    ended.await.ok()
}

/// Looks at each chain that had copies away at a restore, whenever its version changes. Only a restore adds such a chain.
async fn survey_for_ever(term: &Arc<Term>, volume: VolumeId) {
    let mut reviewed = BTreeMap::new();
    while term.with_volume(|volume| !volume.awaited_merges().is_empty()) {
        let mut due = term.chunks.rolled_back_chains();
        term.with_volume(|volume| {
            due.retain(|(chain, version)| {
                volume.awaited_merges().contains_key(chain) && reviewed.get(chain) < Some(version)
            })
        });
        if !due.is_empty() {
            let term = term.clone();
            let review = move |&(chain, _): &_| Some((chain, review_merges(&term, volume, chain)?));
            let done = on_thread(move || in_parallel(&due, INSPECTING_THREADS, review)).await;
            reviewed.extend(done.into_iter().flatten().flatten());
        }
        sleep(INTERVAL).await;
    }
}

/// Surveys the chain if it has merged a copy, and stops watching it if none is left. Returns the version that this has dealt with.
fn review_merges(term: &Arc<Term>, volume: VolumeId, id: ChainId) -> Option<ChainVersion> {
    let merge = term.with_volume(|volume| volume.awaited_merges().get(&id).cloned())?;
    let chain = term.chunks.chain(id)?;
    if chain.version.outdates_caches_from(merge.surveyed) && !chain.abandoned {
        // A chain that is down would hold up the others' surveys.
        let changed = chain.members.first().and_then(|_| survey(term, volume, id, &merge).ok())?;
        term.with_volume(|volume| volume.end_merge_survey(id, chain.version, &changed, false));
    }
    let request = Request::Rollbacks(volume.0.into(), vec![id]);
    let Ok(Response::Rollbacks(told)) =
        term.chunks.manager().call_blocking(&request, TIMEOUT, clock::now() + TIMEOUT)
    else {
        return None;
    };
    let has_all = told
        .first()
        .is_some_and(|it| it.version == chain.version && it.newer_copies_before == ChainVersion::default());
    if chain.abandoned || has_all && chain.unreconciled.is_empty() {
        term.with_volume(|volume| volume.end_merge_survey(id, chain.version, &[], true));
    }
    Some(chain.version)
}

/// The volume's restored chunks on the chain that have been changed in place since the backup.
fn survey(
    term: &Term,
    volume: VolumeId,
    chain: ChainId,
    merge: &AwaitedMerge,
) -> Result<Vec<ChunkCopy>, Error> {
    let (mut after, mut changed) = (Some(ChunkId { inode: volume.root(), ..ChunkId::default() }), Vec::new());
    while after.is_some_and(|chunk| chunk.inode <= volume.last_inode())
        && let Some((_, page)) =
            term.chunks.inspect(chain, after, false, Deadline::within(SURVEY_TIMEOUT))?.pop()
    {
        after = page.continue_after;
        changed.extend(page.copies.into_iter().filter(|copy| merge.has_changed(copy)));
    }
    Ok(changed)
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
