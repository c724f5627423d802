//! `catena abandon`: declares chains lost when none of their holders will ever return.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use catena_wire::manager::Admin;
use serde_json::json;

use crate::cluster::Address;
use crate::status;
use crate::terminal::{Output, plural};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Abandon the chains. This cannot be undone: if a drive returns later, its copies of these chains are
    /// erased
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let mut status = cluster.status()?;
    let unproven = BTreeSet::from_iter(status.unproven.iter().map(|chain| chain.chain));
    status.unavailable.retain(|chain| !unproven.contains(&chain.chain));
    let chains: Vec<_> = status.unavailable.iter().map(|chain| chain.chain).collect();
    let files = status::files_at_risk(&cluster, &status);
    let report = |abandoned: bool, text: &str| {
        options
            .output
            .report(&json!({ "abandoned": abandoned, "chains": status.unavailable, "files": files }), text)
    };
    let spared = format!(
        "Not abandoning {} of which a drive that is up has a copy: see `catena trust`.",
        plural(unproven.len() as u64, "chain")
    );
    if chains.is_empty() && !unproven.is_empty() {
        report(false, &spared)?;
        bail!("nothing was changed");
    }
    if chains.is_empty() {
        return report(false, "Every chain has a copy that serves, so there is nothing to abandon.");
    }
    let count = plural(chains.len() as u64, "chain");
    let mut losses = status::losses(&status, &files);
    let erased = status.unavailable.iter().filter(|chain| !chain.older_copies.is_empty()).count();
    if erased > 0 {
        losses += &format!(
            "\nAbandoning ERASES the older copies of {}. `catena trust --accept-data-loss` keeps what those have.",
            plural(erased as u64, "chain")
        );
    }
    if !unproven.is_empty() {
        losses += &format!("\n{spared}");
    }
    if !options.accept_data_loss {
        report(false, &losses)?;
        bail!(
            "nothing was changed. If none of those drives will return, add --accept-data-loss to abandon {count}"
        );
    }
    cluster.order(Admin::Abandon(chains))?;
    let next = "'catena status --lost-files' lists the files to delete or restore.";
    report(true, &format!("{losses}\nAbandoned {count}. {next}"))
}
