//! Tells meta which chunks are short on the older copies, so that the bytes which they lack give an error and not zeros.
//!
//! It must come before the chains resume, because a waiting append would fill those bytes with zeros.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_types::{CHUNK_BYTES, ChainVersion, ChunkId, Feature, Version};
use catena_wire::LanePool;
use catena_wire::manager::{Status, UnavailableChain};
use catena_wire::meta::{self, VolumeId};
use catena_wire::storage::{Request, Response, Route};

use crate::cluster::{ATTEMPT_TIMEOUT, Cluster, TIMEOUT};

const CHUNKS_PER_REQUEST: usize = 1024;
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// Longer than a dead host's lease. A writer that waits for one of the chains never gives its lease up.
const RECALL_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub fn record(cluster: &Cluster, status: &Status, chains: &[&UnavailableChain]) -> Result<()> {
    ensure!(status.releases.format_level.allows(Feature::LostRanges), "the upgrade has not been finalised");
    let (lanes, mut short) = (LanePool::new(&cluster.endpoint), BTreeMap::<u16, Vec<_>>::new());
    for chain in chains {
        for (chunk, (_, length)) in newest_copies(&lanes, status, chain)? {
            if length < CHUNK_BYTES && !chunk.is_fence() {
                short.entry(VolumeId::of(chunk.inode).0).or_default().push((chunk, length));
            }
        }
    }
    // The record cannot be undone, so it must not be made if a member has returned meanwhile.
    let status = cluster.status()?;
    let is_down = |id| status.unavailable.iter().any(|it| it.chain == id && !it.older_copies.is_empty());
    ensure!(chains.iter().all(|it| is_down(it.chain)), "a chain has changed meanwhile");
    for (volume, chunks) in short {
        tell_meta(cluster, &status, volume, &chunks).with_context(|| format!("volume {volume}"))?;
    }
    Ok(())
}

/// The version and length of each chunk. A chain compares all the copies that it resumes from, and keeps the newest.
fn newest_copies(
    lanes: &LanePool,
    status: &Status,
    chain: &UnavailableChain,
) -> Result<BTreeMap<ChunkId, (Version, u32)>> {
    let mut newest = BTreeMap::new();
    for &target in &chain.older_copies {
        let (server, _) = status.drive(target).context("the status does not list a drive")?;
        let route = Route { chain: chain.chain, version: ChainVersion::default(), target };
        let mut next = Some(None);
        while let Some(after) = next {
            let mut lane = lanes.get(server.address, Instant::now() + PAGE_TIMEOUT)?;
            lane.send(&Request::InspectStored { route, after })?;
            let page = match lane.receive().with_context(|| format!("{} does not answer", server.name))? {
                Response::Inspected(page) => page,
                other => bail!("{} answered {other:?}", server.name),
            };
            lanes.put(lane);
            for copy in page.copies {
                let known = newest.entry(copy.chunk).or_insert((copy.version, copy.length));
                *known = (*known).max((copy.version, copy.length));
            }
            next = page.continue_after.map(Some);
        }
    }
    Ok(newest)
}

/// Repeats each request until the hosts have given up their leases on its files, or have had time to.
fn tell_meta(cluster: &Cluster, status: &Status, volume: u16, chunks: &[(ChunkId, u32)]) -> Result<()> {
    let leader = cluster.meta(status, volume.into())?;
    let (mut pages, mut deadline) = (Vec::from_iter(chunks.chunks(CHUNKS_PER_REQUEST)), None);
    loop {
        let is_last_attempt = deadline.is_some_and(|deadline| Instant::now() >= deadline);
        for page in std::mem::take(&mut pages) {
            let request = meta::Request::RecordShortChunks { chunks: page.into(), is_last_attempt };
            match leader.call_blocking(&request, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)? {
                Err(meta::Error::Busy) => pages.push(page),
                reply => drop(reply?),
            }
        }
        if pages.is_empty() || is_last_attempt {
            return Ok(());
        }
        deadline.get_or_insert(Instant::now() + RECALL_TIMEOUT);
        std::thread::sleep(RETRY_INTERVAL);
    }
}
