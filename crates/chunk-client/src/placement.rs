//! Chooses chains for new data.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use catena_types::{Chain, ChainId, TargetId};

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

pub fn choose(shared: &Shared, count: usize, excluded: &[ChainId]) -> Vec<ChainId> {
    let min_sample = if count == 1 && excluded.is_empty() { QUICK_SAMPLE } else { MIN_SAMPLE };
    let sample = count.saturating_mul(SAMPLE_FOR_EACH_CHAIN).max(min_sample);
    let mut rated = rate_sample(shared, sample, excluded);
    if rated.iter().all(|(rating, _)| *rating != Rating::Healthy) {
        rated = rate_sample(shared, usize::MAX, excluded);
    }
    let best = rated.iter().map(|(rating, _)| *rating).min();
    let candidates: Vec<_> = rated.into_iter().filter(|it| Some(it.0) == best).map(|it| it.1).collect();

    let excluded = excluded.iter().filter_map(|&id| shared.table.chain(id));
    let excluded: HashSet<_> = excluded.flat_map(|chain| targets(&chain).collect::<Vec<_>>()).collect();
    let load = shared.load.lock();
    let target_load =
        |id| (id, u64::from(load.writes_in_progress(id)) + if excluded.contains(&id) { 1000 } else { 0 });
    let loads = candidates.iter().flat_map(|chain| targets(chain)).map(target_load).collect();
    drop(load);
    spread(candidates, loads, count)
}

/// If a server of chain `id` has fallen behind, a healthy chain whose servers have not.
pub fn around_backlog(shared: &Shared, id: ChainId) -> Option<ChainId> {
    let is_behind = |chain: &Chain| {
        let backlog = shared.backlog.lock();
        chain.write_path().any(|member| backlog.is_behind(member.address))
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
    let sample = rand::seq::index::sample(&mut rand::rng(), total, size.min(total));
    let ids = sample.into_iter().map(|index| ChainId(index as u32)).filter(|id| !excluded.contains(id));
    let chains = ids.filter_map(|id| shared.table.chain(id));
    chains.filter_map(|chain| Some((rating(shared, &chain, now)?, chain))).collect()
}

fn rating(shared: &Shared, chain: &Chain, now: Instant) -> Option<Rating> {
    // Heirs do not count against a chain here, because the manager drops them only once a request is blocked by them.
    if chain.members.len() < usize::from(chain.min_copies.max(1)) {
        return None;
    }
    if chain.write_path().any(|member| shared.liveness.state(member.address, now) >= LivenessState::Silent) {
        return Some(Rating::Silent);
    }
    // New data on a chain that is short of a copy is less safe, and is more for its repair to copy.
    let is_short = chain.members.len() < shared.table.view().median_copies();
    let avoided = is_short || is_avoided(shared, chain);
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
fn spread(mut candidates: Vec<Arc<Chain>>, mut loads: HashMap<TargetId, u64>, count: usize) -> Vec<ChainId> {
    let mut taken: HashMap<SocketAddr, u64> = HashMap::new();
    let next = || {
        let cost = |chain: &Chain| {
            let loads = || targets(chain).map(|id| loads[&id]);
            let servers_taken: u64 = chain.write_path().filter_map(|member| taken.get(&member.address)).sum();
            (loads().max(), servers_taken + loads().sum::<u64>())
        };
        let (index, _) = candidates.iter().enumerate().min_by_key(|(_, chain)| cost(chain))?;
        let chain = candidates.swap_remove(index);
        targets(&chain).for_each(|id| *loads.entry(id).or_default() += 1);
        chain.write_path().for_each(|member| *taken.entry(member.address).or_default() += 1);
        Some(chain.id)
    };
    std::iter::from_fn(next).take(count).collect()
}
