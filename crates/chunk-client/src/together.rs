//! Deletes, fences and lists on many chains with one request to each drive. For meta only.
//!
//! Each call makes one attempt, and waits for no failover. Its caller repeats what is left with the calls for one chain,
//! which have the retries and the errors.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use catena_types::{
    Chain, ChainId, ChunkId, Epoch, Feature, InodeRanges, Member, Operation, Refusal, Version, Write,
};
use catena_wire::storage::{MAX_TOGETHER, Request, Response};

use crate::call::{Call, CallOutcome, route};
use crate::liveness::LivenessState;
use crate::{ChunkClient, Deadline};

impl ChunkClient {
    /// Divides items into groups that can share a request, because one drive heads their chains. Each drive's first
    /// group comes before any drive's second.
    pub fn group_by_drive<T: Copy>(&self, items: &[T], chain_of: impl Fn(T) -> ChainId) -> Vec<Vec<T>> {
        let mut drives = BTreeMap::<_, Vec<T>>::new();
        for &item in items {
            let head = self.chain(chain_of(item)).and_then(|chain| chain.head());
            drives.entry(head.map(|head| head.target)).or_default().push(item);
        }
        drives.values_mut().for_each(|items| items.sort_by_key(|&item| chain_of(item)));
        let mut groups =
            Vec::from_iter(drives.values().flat_map(|items| items.chunks(MAX_TOGETHER).enumerate()));
        groups.sort_by_key(|&(round, _)| round);
        groups.into_iter().map(|(_, group)| group.to_vec()).collect()
    }

    /// Applies a deletion or a fence to each chunk of a [group](Self::group_by_drive), and says for each whether that is
    /// done. The others may yet take effect, as after an error of [`Self::write`].
    pub fn try_write_each(
        &self,
        chunks: &[(ChainId, ChunkId)],
        epoch: Epoch,
        operation: Operation,
        deadline: Deadline<'_>,
    ) -> Vec<bool> {
        let (mut head, mut permits) = (None, Vec::new());
        let prepare = |(position, &(id, chunk)): (usize, &(ChainId, ChunkId))| {
            let (chain, head) = self.chain_headed_by(&mut head, id).filter(|it| it.0.takes_writes())?;
            let permit = self.0.write_permits.try_take(id, chunk)?;
            let floor = permit.newest_seen.max(Version { chain: chain.version, sequence: 0 });
            let write =
                Write { request: permit.request, chunk, epoch, floor, operation, part: deadline.part };
            permits.push(permit);
            Some((position, (route(&chain, head), write)))
        };
        let (positions, writes): (Vec<_>, Vec<_>) = chunks.iter().enumerate().filter_map(prepare).unzip();
        let mut is_done = vec![false; chunks.len()];
        if let Some(head) = head.filter(|_| !writes.is_empty())
            && let Some(Response::EachWritten(outcomes)) =
                self.attempt(head, Request::WriteEach(writes), deadline)
        {
            for (position, version) in self.successes(positions, outcomes) {
                self.0.write_permits.record_version(chunks[position].0, version);
                is_done[position] = true;
            }
        }
        is_done
    }

    /// For each chain of a [group](Self::group_by_drive), the first `limit` chunks of `inodes` above the given chunk, or
    /// `None` if that failed.
    pub fn try_list_each(
        &self,
        cursors: &[(ChainId, Option<ChunkId>)],
        inodes: &InodeRanges,
        limit: u32,
        deadline: Deadline<'_>,
    ) -> Vec<Option<Vec<ChunkId>>> {
        let mut head = None;
        let prepare = |(position, &(id, after)): (usize, &(ChainId, Option<ChunkId>))| {
            let (chain, head) = self.chain_headed_by(&mut head, id)?;
            Some((position, (route(&chain, head), after)))
        };
        let (positions, chains): (Vec<_>, Vec<_>) = cursors.iter().enumerate().filter_map(prepare).unzip();
        let (request, mut pages) =
            (Request::ListEach { chains, inodes: inodes.clone(), limit }, vec![None; cursors.len()]);
        if let Some(Response::EachListed(outcomes)) =
            head.and_then(|head| self.attempt(head, request, deadline))
        {
            self.successes(positions, outcomes).for_each(|(position, page)| pages[position] = Some(page));
        }
        pages
    }

    /// The first chain decides the head. The others may have changed since they were grouped.
    fn chain_headed_by(&self, wanted: &mut Option<Member>, id: ChainId) -> Option<(Arc<Chain>, Member)> {
        let is_supported = self.format_level().allows(Feature::RequestsForManyChains)
            && crate::simulated::chains().is_none();
        let chain = self.chain(id).filter(|_| is_supported)?;
        let head = chain.head().filter(|head| head == wanted.get_or_insert(*head))?;
        Some((chain, head))
    }

    fn attempt(&self, head: Member, request: Request, deadline: Deadline<'_>) -> Option<Response> {
        let is_up = || self.0.liveness.state(head.address, Instant::now()) != LivenessState::Down;
        let call = is_up().then(|| Call::start(&self.0, head.address, request))?.ok()?;
        match call.complete(deadline, is_up) {
            Ok(CallOutcome::Answered(response)) => Some(response),
            _ => None,
        }
    }

    fn successes<T>(
        &self,
        positions: Vec<usize>,
        outcomes: Vec<Result<T, Refusal>>,
    ) -> impl Iterator<Item = (usize, T)> {
        positions.into_iter().zip(outcomes).filter_map(|(position, outcome)| {
            if let Err(Refusal::NewerChain(newer)) = &outcome {
                self.0.table.learn(Chain::clone(newer));
            }
            Some((position, outcome.ok()?))
        })
    }
}
