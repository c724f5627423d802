//! Chooses the chain on which each of a file's new chunks is tried first. [`super::placement`] describes the policy.

use catena_chunk_client::ChunkClient;
use catena_types::{CHUNK_BYTES, ChainId, ChunkId, Place, Run, Stripe};
pub(super) const STRIPE_WIDTH: usize = 64;
/// A new list of chains is chosen once this many chunks have been redirected from the old list.
const MAX_REDIRECTS: usize = 8;
/// The stripe over the cluster is allowed one more redirect for this many chunks. Each adds about 20 bytes to the
/// layout.
const CHUNKS_PER_REDIRECT: usize = 32;
/// After more redirects than that, this many chunks are striped over lists: few at first, since the chains may recover,
/// and then more.
const FALLBACK_CHUNKS: std::ops::RangeInclusive<usize> = 16..=1024;
/// A list that was chosen while few chains were healthy is replaced after this many rounds.
const MAX_NARROW_ROUNDS: usize = 4;
/// Only a file's first 64 GiB are redirected from busy servers. Each redirect adds to the layout, and meta limits a
/// layout's size.
const BALANCED_CHUNKS: u64 = 1 << 14;

/// One file's current stripes.
#[derive(Default)]
pub(super) struct Striping {
    /// A stripe over a list of the chains that looked healthy when it was chosen.
    listed: Option<Stripe>,
    listed_usage: Usage,
    cluster_usage: Usage,
    /// How many chunks the last fallback to lists was for, and how many of them are still to come.
    fallback_chunks: usize,
    fallback_left: usize,
    /// Where the file's only chunk is to be tried first.
    pub proposed: Option<ChainId>,
}

/// How many chunks a stripe was asked to place, and how many of them were redirected.
#[derive(Default)]
struct Usage {
    chunks: usize,
    redirects: usize,
}

impl Striping {
    /// The chunk's preferred place, as a run of one chunk. `None` if no chain takes writes.
    pub fn choose(&mut self, chunks: &ChunkClient, chunk: ChunkId, length: usize) -> Option<Run> {
        // Most files end within their first chunk, and need no stripe.
        if chunk.index > 0 || length == CHUNK_BYTES as usize {
            let (stripe, usage) = self.stripe_for(chunks, chunk)?;
            usage.chunks += 1;
            if chunks.looks_healthy(stripe.chain(chunk.index)) {
                return Some(balanced(chunks, chunk, stripe));
            }
            usage.redirects += 1;
        }
        let chain = self.proposed.take().or_else(|| chunks.choose_chains(1, &[]).pop());
        chain.map(|chain| Run::single(chunk.index, Place { generation: chunk.generation, chain }))
    }

    fn stripe_for(&mut self, chunks: &ChunkClient, chunk: ChunkId) -> Option<(Stripe, &mut Usage)> {
        if self.cluster_usage.redirects >= MAX_REDIRECTS + self.cluster_usage.chunks / CHUNKS_PER_REDIRECT {
            self.fallback_chunks =
                (4 * self.fallback_chunks).clamp(*FALLBACK_CHUNKS.start(), *FALLBACK_CHUNKS.end());
            (self.fallback_left, self.cluster_usage) = (self.fallback_chunks, Usage::default());
        }
        if self.fallback_left > 0 {
            self.fallback_left -= 1;
        } else if chunk.index >= STRIPE_WIDTH as u64 {
            return Some((Stripe::of_cluster(chunks.chain_count(), chunk.inode)?, &mut self.cluster_usage));
        }
        self.refresh_list(chunks);
        Some((self.listed.clone()?, &mut self.listed_usage))
    }

    fn refresh_list(&mut self, chunks: &ChunkClient) {
        let (full_width, usage) = (STRIPE_WIDTH.min(chunks.chain_count() as usize), &self.listed_usage);
        let is_usable = |stripe: &Stripe| {
            usage.redirects < MAX_REDIRECTS
                && (stripe.width() >= full_width || usage.chunks < MAX_NARROW_ROUNDS * stripe.width())
        };
        if !self.listed.as_ref().is_some_and(is_usable) {
            let chains = chunks.choose_chains(STRIPE_WIDTH, &[]);
            (self.listed, self.listed_usage) =
                ((!chains.is_empty()).then(|| chains.into()), Usage::default());
        }
    }
}

/// The chunk's place in `stripe`, unless a server there holds up this client's writes and another chain avoids it.
fn balanced(chunks: &ChunkClient, chunk: ChunkId, stripe: Stripe) -> Run {
    let ChunkId { index, generation, .. } = chunk;
    match (index < BALANCED_CHUNKS).then(|| chunks.around_backlog(stripe.chain(index))).flatten() {
        Some(chain) => Run::single(index, Place { generation, chain }),
        None => Run { indexes: index..index + 1, generation, stripe },
    }
}
