//! Chooses chains for new data.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use catena_types::{Chain, ChainId, Member, TargetId};

use crate::liveness::LivenessState;
use crate::{Shared, relay};

/// A large table is sampled. Each client draws its own sample, so clients do not all choose the same chains.
const SAMPLE_FOR_EACH_CHAIN: usize = 8;
const MIN_SAMPLE: usize = 64;
/// The sample for choosing a single chain with none excluded. Every small file does so, and rating a chain takes
/// microseconds.
const QUICK_SAMPLE: usize = 12;

/// How suitable a chain is for new data, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rating {
    Healthy,
    Suspect,
    Full,
    Silent,
}

pub fn looks_healthy(shared: &Shared, id: ChainId) -> bool {
    let rating = shared.table.chain(id).and_then(|chain| rating(shared, &chain, Instant::now()));
    rating == Some(Rating::Healthy)
}

pub fn has_gone_silent(shared: &Shared, id: ChainId) -> bool {
    if let Some(chains) = crate::simulated::chains() {
        return chains.has_gone_silent(id);
    }
    let (Some(chain), now) = (shared.table.chain(id), Instant::now()) else { return false };
    // A hedge to another chain would only be relayed through meta too.
    let is_relayed = shared.relay_history.works() && relay::is_out_of_reach(shared, &chain);
    !is_relayed && chain.write_path().any(|member| shared.liveness.has_stopped(member.address, now))
}

pub fn is_avoided(shared: &Shared, chain: &Chain) -> bool {
    let view = shared.table.view();
    targets(chain).any(|id| view.avoid.contains(&id))
}

pub fn has_better_alternative(shared: &Shared, id: ChainId) -> bool {
    let rate = |id| shared.table.chain(id).and_then(|chain| rating(shared, &chain, Instant::now()));
    let best = choose(shared, 1, &[id]).pop().and_then(rate).filter(|&best| best < Rating::Full);
    best.is_some_and(|best| rate(id).is_none_or(|own| best < own))
}

pub fn has_less_loaded_alternative(shared: &Shared, id: ChainId) -> bool {
    let is_overloaded = |id| shared.table.chain(id).is_some_and(|chain| is_overloaded(shared, &chain));
    is_overloaded(id)
        && choose(shared, 1, &[id])
            .pop()
            .is_some_and(|other| !is_overloaded(other) && looks_healthy(shared, other))
}

fn is_overloaded(shared: &Shared, chain: &Chain) -> bool {
    let view = shared.table.view();
    chain.write_path().any(|member| view.is_overloaded(member.address))
}

/// Whether some chain that may have room takes no write from this client for now.
pub fn has_chain_out_of_reach(shared: &Shared) -> bool {
    let (total, now) = (shared.table.view().chain_count(), Instant::now());
    let mut chains = (0..total).filter_map(|id| shared.table.chain(ChainId(id)));
    chains.any(|chain| {
        rating(shared, &chain, now).is_none_or(|it| it == Rating::Silent)
            && !shared.load.lock().is_full(chain.id, now)
    })
}

pub fn choose(shared: &Shared, count: usize, excluded: &[ChainId]) -> Vec<ChainId> {
    let min_sample = if count == 1 && excluded.is_empty() { QUICK_SAMPLE } else { MIN_SAMPLE };
    let sample = count.saturating_mul(SAMPLE_FOR_EACH_CHAIN).max(min_sample);
    let mut rated = rate_sample(shared, sample, excluded);
    if rated.iter().all(|(rating, _)| *rating != Rating::Healthy) {
        rated = rate_sample(shared, usize::MAX, excluded);
    }
    let best = rated.iter().map(|(rating, _)| *rating).min();
    let candidates = rated.into_iter().filter(|it| Some(it.0) == best).map(|it| it.1);
    let (overloaded, mut candidates): (Vec<_>, Vec<_>) = candidates.partition(|it| is_overloaded(shared, it));
    candidates.extend(overloaded.into_iter().take(count.saturating_sub(candidates.len())));

    let excluded = excluded.iter().filter_map(|&id| shared.table.chain(id));
    let excluded = Vec::from_iter(excluded.flat_map(|chain| Vec::from_iter(chain.write_path())));
    let load = shared.load.lock();
    // What made the excluded chains late may be a drive, or the link that it shares with its server's other drives.
    let target_load = |member: Member| {
        let shared_parts =
            excluded.iter().map(|it| u64::from(it.address == member.address) + u64::from(*it == member));
        (member.target, u64::from(load.writes_in_progress(member.target)) + 1000 * shared_parts.sum::<u64>())
    };
    let loads = candidates.iter().flat_map(|chain| chain.write_path()).map(target_load).collect();
    drop(load);
    spread(candidates, loads, count)
}

/// If a server of chain `id` has fallen behind with this client's writes or with everyone's, a healthy chain whose servers have not.
pub fn around_backlog(shared: &Shared, id: ChainId) -> Option<ChainId> {
    let is_behind = |chain: &Chain| {
        is_overloaded(shared, chain)
            || chain.write_path().any(|member| shared.backlog.lock().is_behind(member.address))
    };
    shared.table.chain(id).filter(|chain| is_behind(chain))?;
    let mut rated = rate_sample(shared, QUICK_SAMPLE, &[]);
    rated.retain(|(rating, chain)| *rating == Rating::Healthy && !is_behind(chain));
    let backlog = shared.backlog.lock();
    let writes =
        |chain: &Chain| chain.write_path().map(|member| backlog.writes_to(member.address)).sum::<u32>();
    rated.iter().map(|(_, chain)| chain).min_by_key(|chain| writes(chain)).map(|chain| chain.id)
}

fn targets(chain: &Chain) -> impl Iterator<Item = TargetId> {
    chain.write_path().map(|member| member.target)
}

/// Chains that take writes, in random order.
fn rate_sample(shared: &Shared, size: usize, excluded: &[ChainId]) -> Vec<(Rating, Arc<Chain>)> {
    let (total, now) = (shared.table.view().chain_count() as usize, Instant::now());
    let sample = rand::seq::index::sample(&mut catena_os::rng(), total, size.min(total));
    let ids = sample.into_iter().map(|index| ChainId(index as u32)).filter(|id| !excluded.contains(id));
    let chains = ids.filter_map(|id| shared.table.chain(id));
    chains.filter_map(|chain| Some((rating(shared, &chain, now)?, chain))).collect()
}

fn rating(shared: &Shared, chain: &Chain, now: Instant) -> Option<Rating> {
    // Heirs do not count against a chain here, because the manager drops them only once a request is blocked by them.
    if chain.members.len() < usize::from(chain.min_copies.max(1)) {
        return None;
    }
    let is_silent = |member: Member| shared.liveness.state(member.address, now) >= LivenessState::Silent;
    if !chain.unreconciled.is_empty() || chain.write_path().any(is_silent) {
        return Some(Rating::Silent);
    }
    // New data on a chain that is short of a copy is less safe, and is more for its repair to copy.
    let is_short = chain.members.len() < shared.table.view().median_copies();
    let lags = chain.write_path().any(|it| {
        shared.laggards.lock().contains(it.address, now) || shared.slow_links.lock().is_slow(it.address, now)
    });
    let avoided = is_short || lags || is_avoided(shared, chain);
    let load = shared.load.lock();
    Some(if load.is_full(chain.id, now) {
        Rating::Full
    } else if avoided || !chain.takes_writes() || targets(chain).any(|id| load.writes_slowly(id, now)) {
        Rating::Suspect
    } else {
        Rating::Healthy
    })
}

/// Repeatedly takes the chain whose busiest target is least loaded, and among those the one whose servers have been
/// taken least often: a server's drives share its link.
fn spread(candidates: Vec<Arc<Chain>>, loads: HashMap<TargetId, u64>, count: usize) -> Vec<ChainId> {
    // A file's first chunk waits for this, and each candidate is weighed `count` times. So members are looked up only once.
    let loads: HashMap<_, _> = loads.into_iter().map(|(id, load)| (id, Cell::new(load))).collect();
    let servers = candidates.iter().flat_map(|chain| chain.write_path());
    let taken: HashMap<_, _> = servers.map(|member| (member.address, Cell::new(0))).collect();
    let counts_of = |chain: &Arc<Chain>| {
        (chain.id, Vec::from_iter(chain.write_path().map(|it| [&loads[&it.target], &taken[&it.address]])))
    };
    let mut candidates = Vec::from_iter(candidates.iter().map(counts_of));
    let next = || {
        let cost = |counts: &[[&Cell<u64>; 2]]| {
            let sum: u64 = counts.as_flattened().iter().map(|count| count.get()).sum();
            (counts.iter().map(|[load, _]| load.get()).max(), sum)
        };
        let (index, _) = candidates.iter().enumerate().min_by_key(|(_, (_, counts))| cost(counts))?;
        let (id, counts) = candidates.swap_remove(index);
        counts.as_flattened().iter().for_each(|count| count.update(|it| it + 1));
        Some(id)
    };
    std::iter::from_fn(next).take(count).collect()
}
