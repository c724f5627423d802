//! Finds out, for the status, whether a volume still has a file with data on an abandoned chain.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use catena_os::clock;
use catena_types::ChainId;
use catena_wire::task::sleep;

use crate::term::Term;

const INTERVAL: Duration = Duration::from_secs(1);
/// A search leaves the volume to its clients for this many times as long as a page took.
const PAUSE_FACTOR: u32 = 10;
/// A search that finds nothing is repeated, because it may have missed a file that was being renamed.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_secs(10);

pub async fn watch_for_ever(term: &Arc<Term>) -> Infallible {
    let (mut searched, mut repeat_at) = (Vec::new(), clock::now());
    term.await_witnesses().await;
    loop {
        let chains = term.chunks.abandoned_chains();
        if !chains.is_empty() && (chains != searched || clock::now() >= repeat_at) {
            let work = search(term, &chains).await;
            (searched, repeat_at) = (chains, clock::now() + MIN_REPEAT_INTERVAL + work * PAUSE_FACTOR.pow(2));
        }
        sleep(INTERVAL).await;
    }
}

/// Stays on a page for as long as it has such a file. Returns the time that one visit to every page took.
async fn search(term: &Arc<Term>, chains: &[ChainId]) -> Duration {
    let (mut from, mut work) = (None, Duration::ZERO);
    loop {
        let began = clock::now();
        let (is_found, next) = term.with_volume(|volume| volume.search_abandoned_chains(chains, from));
        let took = clock::since(began).min(INTERVAL);
        sleep(took * PAUSE_FACTOR).await;
        match next {
            _ if is_found => sleep(INTERVAL).await,
            Some(_) => (from, work) = (next, work + took),
            None => return work,
        }
    }
}
