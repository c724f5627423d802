//! `catena lost-writes`: lists the chains that served without writes they had committed, and settles them.

use anyhow::{Result, bail};
use catena_wire::manager::{Admin, Resolution, RolledBackChain};
use serde_json::json;

use crate::cluster::Address;
use crate::terminal::{Output, plural};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Only these chains
    #[arg(long, value_name = "NUMBER", value_delimiter = ',')]
    chains: Vec<u32>,
    /// Give each chunk its newest version. A chunk that was written after the outage keeps that write
    #[arg(long, group = "resolution")]
    merge: bool,
    /// Keep the chains as they are. The lost writes are then gone for good
    #[arg(long, group = "resolution")]
    discard: bool,
    /// End the alert for chains that have got their writes back by themselves
    #[arg(long, group = "resolution")]
    acknowledge: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let mut chains = cluster.status()?.rolled_back;
    chains.retain(|it| options.chains.is_empty() || options.chains.contains(&it.chain.0));
    let report = |resolved: bool, text: &str| {
        options.output.report(&json!({ "resolved": resolved, "chains": chains }), text)
    };
    if chains.is_empty() {
        return report(false, "No chain is known to have lost writes.");
    }
    let (resolution, outcome) = match options {
        Options { merge: true, .. } => {
            (Resolution::Merge, "being merged; `catena status` shows the progress")
        }
        Options { discard: true, .. } => (Resolution::Discard, "left as they are"),
        Options { acknowledge: true, .. } => (Resolution::Acknowledge, "acknowledged"),
        _ => {
            report(false, &Vec::from_iter(chains.iter().map(describe)).join("\n"))?;
            bail!(
                "nothing was changed. Stop the jobs that use these chains, then add --merge, --discard or --acknowledge"
            );
        }
    };
    cluster.order(Admin::Resolve(chains.iter().map(|it| it.chain).collect(), resolution))?;
    report(true, &format!("{}: {outcome}.", plural(chains.len() as u64, "chain")))
}

fn describe(RolledBackChain { chain, kept_on }: &RolledBackChain) -> String {
    let drives = Vec::from_iter(kept_on.iter().map(ToString::to_string)).join(" and ");
    if kept_on.is_empty() {
        format!("Chain {chain} served old data for a time. No copy is waiting for a decision.")
    } else {
        format!("Chain {chain} lacks writes that are kept on {drives}.")
    }
}
