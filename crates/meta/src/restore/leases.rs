//! Waits until no host and no replica can act on what it knew before a restore.
//!
//! Time alone does not show that. Hosts extend their leases through storage servers, and replicas that have lost the manager
//! serve on each other's promises.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use catena_chunk_client::{ChunkClient, Deadline};
use catena_types::extension::Token;
use catena_types::lease_times::{PROMISE_KEPT, STORAGE_LEASE_ENDS_AFTER};
use catena_types::{Era, Feature, Moment};
use catena_wire::manager::{Admin, Request, Response};
use catena_wire::meta::VolumeId;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until};

use super::format_level;
use crate::lineage::LineageGuard;

const REFEREES_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Returns once no host has a lease from before `era`. Call it when the volume has no meta server. The leases that those gave
/// last until `leases_end`.
pub async fn await_hosts(
    guard: &LineageGuard<'_>,
    chunks: &ChunkClient,
    era: Era,
    leases_end: Instant,
) -> Result<()> {
    let has_extensions = outlast_outages(guard).await?;
    // Only an answer from after the ordinary leases counts. The first round saves waiting for it.
    for at in [Instant::now(), leases_end] {
        sleep_until(at).await;
        if has_extensions {
            block_in_place(|| end_extensions(chunks, guard.volume, era))?;
        }
    }
    Ok(())
}

fn end_extensions(chunks: &ChunkClient, volume: VolumeId, era: Era) -> Result<()> {
    chunks.wait_for_table(Deadline::within(REFEREES_TIMEOUT))?;
    let (below, began) = (Token(era.first_epoch().0), Moment::now());
    while chunks.revoke_tokens(volume.0, below, began) < Some(below) {
        ensure!(
            Moment::now() - began < REFEREES_TIMEOUT,
            "nothing was changed: hosts may still have leases, as no member of the first two chains answers. Start those \
             storage servers first"
        );
        std::thread::sleep(RETRY_PAUSE);
    }
    Ok(())
}

/// Returns once every replica has heard what the manager knows now, or has stopped serving.
pub async fn await_replicas(guard: &LineageGuard<'_>) -> Result<()> {
    // By then each has heard it in a grant, or has no lease from the manager.
    sleep(STORAGE_LEASE_ENDS_AFTER).await;
    // One that has heard gives no promise to one that has not.
    reach_every_chain(guard)
        .await
        .context("the volume's old store is refused from now on, so repeat the restore")?;
    sleep(PROMISE_KEPT).await;
    Ok(())
}

/// Fails if some chain may be serving without the manager.
pub async fn reach_every_chain(guard: &LineageGuard<'_>) -> Result<()> {
    if outlast_outages(guard).await?
        && let Response::Refused(reason) = guard.ask(&Request::Admin(Admin::ReachEveryChain)).await?
    {
        bail!("the manager refuses: {reason}");
    }
    Ok(())
}

async fn outlast_outages(guard: &LineageGuard<'_>) -> Result<bool> {
    Ok(format_level(guard).await?.allows(Feature::LeasesThroughOutages))
}
