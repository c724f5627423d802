//! Chooses chains for new data.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use catena_types::{Chain, ChainId, TargetId};

use crate::liveness::LivenessState;
use crate::{Shared, relay};

/// A large table is sampled. Each client draws its own sample, which also keeps them from herding.
const SAMPLE_FOR_EACH_CHAIN: usize = 8;
const MIN_SAMPLE: usize = 64;
/// For one chain that may be any. Every small file asks, and rating a chain takes microseconds.
const QUICK_SAMPLE: usize = 12;

/// From best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Healthy,
    Suspect,
    Full,
    Silent,
}

pub fn looks_healthy(shared: &Shared, id: ChainId) -> bool {
    let fitness = shared.table.chain(id).and_then(|chain| fitness(shared, &chain, Instant::now()));
    fitness == Some(Fitness::Healthy)
}

pub fn has_gone_silent(shared: &Shared, id: ChainId) -> bool {
    let (Some(chain), now) = (shared.table.chain(id), Instant::now()) else { return false };
    // Another copy would only take the same way through meta.
    let is_relayed = shared.relay_history.works() && relay::is_out_of_reach(shared, &chain);
    !is_relayed && chain.write_path().any(|member| shared.liveness.has_stopped(member.address, now))
}

pub fn is_avoided(shared: &Shared, chain: &Chain) -> bool {
    let view = shared.table.view();
    targets(chain).any(|id| view.avoid.contains(&id))
}

pub fn choose(shared: &Shared, count: usize, shunned: &[ChainId]) -> Vec<ChainId> {
    let least = if count == 1 && shunned.is_empty() { QUICK_SAMPLE } else { MIN_SAMPLE };
    let sample = count.saturating_mul(SAMPLE_FOR_EACH_CHAIN).max(least);
    let mut rated = rate_sample(shared, sample, shunned);
    if rated.iter().all(|(fitness, _)| *fitness != Fitness::Healthy) {
        rated = rate_sample(shared, usize::MAX, shunned);
    }
    let best = rated.iter().map(|(fitness, _)| *fitness).min();
    let candidates: Vec<_> = rated.into_iter().filter(|it| Some(it.0) == best).map(|it| it.1).collect();

    let shunned = shunned.iter().filter_map(|&id| shared.table.chain(id));
    let shunned: HashSet<_> = shunned.flat_map(|chain| targets(&chain).collect::<Vec<_>>()).collect();
    let load = shared.load.lock();
    let burden =
        |id| (id, u64::from(load.writes_in_progress(id)) + if shunned.contains(&id) { 1000 } else { 0 });
    let burdens = candidates.iter().flat_map(|chain| targets(chain)).map(burden).collect();
    drop(load);
    spread(candidates, burdens, count)
}

/// If a server of chain `id` has fallen behind, a healthy chain whose servers have not.
pub fn around_backlog(shared: &Shared, id: ChainId) -> Option<ChainId> {
    let is_behind = |chain: &Chain| {
        let backlog = shared.backlog.lock();
        chain.write_path().any(|member| backlog.is_behind(member.address))
    };
    shared.table.chain(id).filter(|chain| is_behind(chain))?;
    let mut rated = rate_sample(shared, QUICK_SAMPLE, &[]);
    rated.retain(|(fitness, chain)| *fitness == Fitness::Healthy && !is_behind(chain));
    let backlog = shared.backlog.lock();
    let writes =
        |chain: &Chain| chain.write_path().map(|member| backlog.writes_to(member.address)).sum::<u32>();
    rated.iter().map(|(_, chain)| chain).min_by_key(|chain| writes(chain)).map(|chain| chain.id)
}

fn targets(chain: &Chain) -> impl Iterator<Item = TargetId> {
    chain.write_path().map(|member| member.target)
}

/// Chains that take writes, in random order.
fn rate_sample(shared: &Shared, size: usize, shunned: &[ChainId]) -> Vec<(Fitness, Arc<Chain>)> {
    let (total, now) = (shared.table.view().chain_count() as usize, Instant::now());
    let sample = rand::seq::index::sample(&mut rand::rng(), total, size.min(total));
    let ids = sample.into_iter().map(|index| ChainId(index as u32)).filter(|id| !shunned.contains(id));
    let chains = ids.filter_map(|id| shared.table.chain(id));
    chains.filter_map(|chain| Some((fitness(shared, &chain, now)?, chain))).collect()
}

fn fitness(shared: &Shared, chain: &Chain, now: Instant) -> Option<Fitness> {
    // Heirs do not count against a chain here: it is a write that gets them dropped.
    if chain.members.len() < usize::from(chain.min_copies.max(1)) {
        return None;
    }
    if chain.write_path().any(|member| shared.liveness.state(member.address, now) >= LivenessState::Silent) {
        return Some(Fitness::Silent);
    }
    // New data on a chain that is short of a copy is less safe, and is more for its repair to copy.
    let is_short = chain.members.len() < shared.table.view().median_copies();
    let avoided = is_short || is_avoided(shared, chain);
    let load = shared.load.lock();
    Some(if load.is_full(chain.id, now) {
        Fitness::Full
    } else if avoided || !chain.takes_writes() || targets(chain).any(|id| load.writes_slowly(id, now)) {
        Fitness::Suspect
    } else {
        Fitness::Healthy
    })
}

/// Repeatedly takes the chain whose busiest target is least burdened, and among those the one whose servers have been
/// taken least often: a server's drives share its link.
fn spread(
    mut candidates: Vec<Arc<Chain>>,
    mut burdens: HashMap<TargetId, u64>,
    count: usize,
) -> Vec<ChainId> {
    let mut taken: HashMap<SocketAddr, u64> = HashMap::new();
    let next = || {
        let cost = |chain: &Chain| {
            let burdens = || targets(chain).map(|id| burdens[&id]);
            let servers_taken: u64 = chain.write_path().filter_map(|member| taken.get(&member.address)).sum();
            (burdens().max(), servers_taken + burdens().sum::<u64>())
        };
        let (index, _) = candidates.iter().enumerate().min_by_key(|(_, chain)| cost(chain))?;
        let chain = candidates.swap_remove(index);
        targets(&chain).for_each(|id| *burdens.entry(id).or_default() += 1);
        chain.write_path().for_each(|member| *taken.entry(member.address).or_default() += 1);
        Some(chain.id)
    };
    std::iter::from_fn(next).take(count).collect()
}
