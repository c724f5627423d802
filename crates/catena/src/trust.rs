//! `catena trust`: lets chains serve from the copies that are up, at the risk of losing the writes that only other
//! drives have.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use catena_chunk_client::{ChunkClient, Deadline};
use catena_wire::manager::{Admin, MetaServer, Status, UnavailableChain, UnprovenChain};
use catena_wire::meta::VolumeId;
use serde_json::json;

use crate::cluster::{Address, Cluster, TIMEOUT};
use crate::terminal::{Output, plural};
use crate::{rollbacks, status};

const IN_DOUBT: &str = " Files that may have lost writes give EIO. `catena accept` lists them.";
const STILL_WAITING: &str = "\nCalls on a volume that waits are still not served. If its drives will not return, and etcd has \
    lost nothing, run `catena trust --drives-are-current` next. Files in doubt stay in doubt.";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Trust the drives. If those of a chain were all restored from snapshots or ignored a flush, the acknowledged
    /// writes that they lack are lost
    // Lets chains serve without waiting for their missing drives; the gain was not measured. Off because only
    // an operator can say that the drives lost no writes. Give it when the status asks, after the checks in
    // docs/recovery.md. See journal/rolled-back-drives.md.
    #[arg(long)]
    drives_are_current: bool,
    /// Use whatever copies are up, even drives that left their chain while it went on taking writes. Those writes are
    /// lost, and the files that may have had any give EIO until they are replaced or accepted
    // Brings a chain back from any copy; the gain was not measured. Off because it loses acknowledged writes.
    // Give it only if no better copy will return. See journal/bugs/chain-lost-with-its-last-member.md.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let status = cluster.status()?;
    let unproven = &status.unproven;
    let unproven_ids = BTreeSet::from_iter(unproven.iter().map(|chain| chain.chain));
    let older = status
        .unavailable
        .iter()
        .filter(|it| !it.older_copies.is_empty() && !unproven_ids.contains(&it.chain));
    let older = Vec::from_iter(older);
    // A leader knows that its store is current, and needs witnesses only for later changes. A server that has yet to lead
    // does not, and no file would be in doubt for what its store has lost.
    let dismisses =
        |meta: &MetaServer| options.drives_are_current || options.accept_data_loss && meta.term.is_some();
    let awaited = crate::witnesses::awaited(&cluster, &status, dismisses);
    let is_ordered = awaited.iter().any(|volume| volume.is_dismissed);
    let is_any_waiting = awaited.iter().any(|volume| !volume.is_dismissed);
    let volumes = Vec::from_iter(awaited.into_iter().map(|volume| volume.sentence));
    let report = |trusted: bool, text: &str| {
        options.output.report(
            &json!({ "trusted": trusted, "chains": unproven, "older": older, "volumes": volumes }),
            text,
        )
    };
    if unproven.is_empty() && (older.is_empty() || !options.accept_data_loss) && !volumes.is_empty() {
        report(is_ordered, &[describe_older(&status, &older), volumes.clone()].concat().join("\n"))?;
        anyhow::ensure!(
            is_ordered,
            "nothing was changed. If those drives will not return, add --drives-are-current"
        );
        return Ok(());
    }
    if unproven.is_empty() && older.is_empty() {
        return report(
            false,
            "No chain is waiting for a drive to be trusted, so there is nothing to decide.",
        );
    }
    let findings =
        [describe_unproven(unproven), describe_older(&status, &older), volumes.clone()].concat().join("\n");
    let trusts_holders = options.drives_are_current && !unproven.is_empty();
    if !trusts_holders && !options.accept_data_loss {
        report(false, &findings)?;
        let flag = if unproven.is_empty() { "--accept-data-loss" } else { "--drives-are-current" };
        bail!("nothing was changed. If no drive with later writes will return, add {flag}");
    }
    let mut count = unproven.len();
    let order = if options.drives_are_current { Admin::Trust } else { Admin::TrustOlderCopies };
    cluster.order(order(unproven_ids.into_iter().collect()))?;
    if options.accept_data_loss && !older.is_empty() {
        cluster.order(Admin::TrustOlderCopies(older.iter().map(|chain| chain.chain).collect()))?;
        count += older.len();
    }
    let next = if await_doubts(options, &cluster, &status) { IN_DOUBT } else { "" };
    let waiting = if is_any_waiting { STILL_WAITING } else { "" };
    report(true, &format!("{findings}\nBrought {} back.{next}{waiting}", plural(count as u64, "chain")))
}

/// Returns whether files may be in doubt. A file that is written before its volume learns of a rollback is in doubt too, so
/// this waits for the volumes that serve. The others learn of it when they start.
fn await_doubts(options: &Options, cluster: &Cluster, status: &Status) -> bool {
    let Ok((_, managers)) = options.address.resolve() else { return true };
    let chunks = ChunkClient::new(&cluster.endpoint, &managers);
    if chunks.wait_for_table(Deadline::within(TIMEOUT)).is_err() {
        return true;
    }
    for meta in status.metas.iter().filter(|meta| meta.term.is_some()) {
        if let Err(error) = rollbacks::await_volume(cluster, &chunks, VolumeId(meta.volume as u16)) {
            tracing::warn!("volume {} has yet to learn of the change: {error:#}", meta.volume);
        }
    }
    !chunks.rolled_back_chains().is_empty()
}

fn describe_unproven(chains: &[UnprovenChain]) -> Vec<String> {
    let count = |count: usize| plural(count as u64, "chain");
    let survivors = names(chains.iter().map(|chain| chain.survivor.to_string()));
    let awaited = names(chains.iter().flat_map(|chain| &chain.waiting_for).map(ToString::to_string));
    let behind = chains.iter().filter(|chain| chain.is_behind).count();
    let lines = [
        (!chains.is_empty()).then(|| format!("{} would serve from {survivors}.", count(chains.len()))),
        (!awaited.is_empty()).then(|| format!("Later writes may be on {awaited}.")),
        (behind > 0).then(|| {
            format!(
                "The last writes to {} may be missing: the drives that are up have lost writes, or left the chain \
                 while a write was unfinished.",
                count(behind)
            )
        }),
    ];
    lines.into_iter().flatten().collect()
}

fn describe_older(status: &Status, chains: &[&UnavailableChain]) -> Vec<String> {
    let drives =
        chains.iter().flat_map(|chain| &chain.older_copies).map(|&id| status::drive_name(status, id));
    let line = format!(
        "All that is left of {} is older copies, on {}. They lack whatever was written after they left, and only \
         --accept-data-loss uses them.",
        plural(chains.len() as u64, "chain"),
        names(drives)
    );
    Vec::from_iter((!chains.is_empty()).then_some(line))
}

fn names(drives: impl Iterator<Item = String>) -> String {
    Vec::from_iter(BTreeSet::from_iter(drives)).join(", ")
}
