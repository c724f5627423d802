//! `catena lost-writes`: lists the chains that lost committed writes, or may have, and records the operator's
//! decision.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use catena_types::ChainId;
use catena_wire::manager::{Admin, Resolution, RolledBackChain, Status};
use serde_json::json;

use crate::cluster::Address;
use crate::terminal::{Output, plural};

const CHECKS: &str = "Check that the drives honour flushes and were not restored from snapshots, and run \
    `catena fsck` to list the files in doubt. Then add --acknowledge";
const CHOICE: &str = "If the drives that you called current honour flushes and were not restored from snapshots, \
    the kept writes were never acknowledged: add --discard. Otherwise add --merge";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Only these chains
    #[arg(long, value_name = "NUMBER", value_delimiter = ',')]
    chains: Vec<u32>,
    /// Merge the preserved copy into the chain: each chunk gets its newest version. A chunk that was written
    /// after the outage keeps that write, and is accepted without the earlier writes that it lost
    #[arg(long, group = "resolution")]
    merge: bool,
    /// Discard the preserved copy, and keep the chains as they are. The lost writes can then never be
    /// recovered
    #[arg(long, group = "resolution")]
    discard: bool,
    /// Clear the alert for chains that have recovered their writes by themselves, or that only may have lost
    /// some
    #[arg(long, group = "resolution")]
    acknowledge: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let Status { rolled_back: mut chains, possibly_rolled_back: mut possible, possibly_diverged, .. } =
        cluster.status()?;
    let is_chosen = |chain: &ChainId| options.chains.is_empty() || options.chains.contains(&chain.0);
    chains.retain(|it| is_chosen(&it.chain));
    possible.retain(is_chosen);
    let kept = Vec::from_iter(possibly_diverged.into_iter().filter(|it| is_chosen(&it.chain)));
    let report = |resolved: bool, text: &str| {
        options
            .output
            .report(&json!({ "resolved": resolved, "chains": chains, "possibly_lost": possible, "possibly_diverged": kept }), text)
    };
    if chains.is_empty() && possible.is_empty() {
        return report(false, "No chain is known to have lost writes.");
    }
    let (resolution, outcome) = match options {
        Options { merge: true, .. } => {
            (Resolution::Merge, "being merged; `catena status` shows the progress")
        }
        Options { discard: true, .. } => (Resolution::Discard, "left as they are"),
        Options { acknowledge: true, .. } => (Resolution::Acknowledge, "acknowledged"),
        _ => {
            let lines = chains.iter().map(describe).chain(possible.iter().map(describe_possible));
            let lines = lines.chain(kept.iter().map(describe));
            report(false, &Vec::from_iter(lines).join("\n"))?;
            let advice = if kept.is_empty() { CHECKS } else { CHOICE };
            ensure!(!chains.is_empty(), "nothing was changed. {advice}");
            bail!(
                "nothing was changed. Stop the jobs that use these chains, then add --merge, --discard or --acknowledge"
            );
        }
    };
    // There is nothing to merge or discard on the other chains that only may have lost writes.
    let acknowledged = possible.iter().copied().filter(|_| options.acknowledge);
    let settled = BTreeSet::from_iter(chains.iter().chain(&kept).map(|it| it.chain).chain(acknowledged));
    ensure!(!settled.is_empty(), "no copy is waiting for a decision. {CHECKS}");
    cluster.order(Admin::Resolve(settled.iter().copied().collect(), resolution))?;
    report(true, &format!("{}: {outcome}.", plural(settled.len() as u64, "chain")))
}

fn describe_possible(chain: &ChainId) -> String {
    format!(
        "Chain {chain} MAY have lost writes. After an outage, it went on without some that only one drive had, or resumed from copies that may be behind."
    )
}

fn describe(RolledBackChain { chain, preserved_on }: &RolledBackChain) -> String {
    let drives = Vec::from_iter(preserved_on.iter().map(ToString::to_string)).join(" and ");
    if preserved_on.is_empty() {
        format!("Chain {chain} served old data for a time. No copy is waiting for a decision.")
    } else {
        format!("Chain {chain} lacks writes that are kept on {drives}.")
    }
}
