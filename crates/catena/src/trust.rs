//! `catena trust`: lets unproven chains serve from their only surviving replica, at the risk of losing
//! writes.

use anyhow::{Result, bail};
use catena_wire::manager::Admin;
use serde_json::json;

use crate::cluster::Address;
use crate::terminal::{Output, plural};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Trust the drives. If one was restored from a snapshot or ignored a flush, the acknowledged writes that
    /// it lacks are lost
    #[arg(long)]
    drives_are_current: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let unproven = cluster.status()?.unproven;
    let report = |trusted: bool, text: &str| {
        options.output.report(&json!({ "trusted": trusted, "chains": unproven }), text)
    };
    if unproven.is_empty() {
        return report(false, "No chain is waiting for a second holder, so there is nothing to decide.");
    }
    let count = plural(unproven.len() as u64, "chain");
    let mut drives: Vec<_> = unproven.iter().map(|chain| chain.survivor.to_string()).collect();
    drives.sort();
    drives.dedup();
    let survivors = format!("All that is left of {count} is on {}.", drives.join(", "));
    if !options.drives_are_current {
        report(false, &survivors)?;
        bail!(
            "nothing was changed. If no other holder will return, and none of those drives was restored from a copy, \
             add --drives-are-current"
        );
    }
    cluster.order(Admin::Trust(unproven.iter().map(|chain| chain.chain).collect()))?;
    report(true, &format!("{survivors}\nThose copies serve again."))
}
