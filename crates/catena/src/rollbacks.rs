//! Lets a command wait until the volumes have learnt of the chains that were rolled back.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_chunk_client::ChunkClient;
use catena_types::ChunkId;
use catena_wire::meta::{DoubtQuery, Error, Request, VolumeId};

use crate::cluster::{Cluster, TIMEOUT};

/// Waits for the rollbacks that `chunks` has in its chain table.
pub fn await_volume(cluster: &Cluster, chunks: &ChunkClient, volume: VolumeId) -> Result<()> {
    let chains = chunks.rolled_back_chains();
    if chains.is_empty() {
        return Ok(());
    }
    let meta = cluster.meta(&cluster.status()?, volume.0.into())?;
    for (chain, version) in chains {
        let request = Request::Judge(DoubtQuery::new(chain, version, ChunkId::fence_of(volume.root())));
        let deadline = Instant::now() + TIMEOUT;
        while meta.call_blocking(&request, TIMEOUT / 4, deadline)? == Err(Error::Busy) {
            ensure!(Instant::now() < deadline, "its meta server gets no answer from a manager");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
    Ok(())
}
