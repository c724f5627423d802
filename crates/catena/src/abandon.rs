//! `catena abandon`: the way out when no holder of a chain will ever return.

use anyhow::{Result, bail};
use catena_wire::manager::Admin;

use crate::cluster::Address;
use crate::status;
use crate::terminal::{plural, say};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Do it. It cannot be undone: a drive that returns later has its copies of these chains erased
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let status = cluster.status()?;
    let chains: Vec<_> = status.unavailable.iter().map(|chain| chain.chain).collect();
    if chains.is_empty() {
        return say("Every chain has a copy that serves, so there is nothing to abandon.");
    }
    let count = plural(chains.len() as u64, "chain");
    say(status::losses(&cluster, &status))?;
    if !options.accept_data_loss {
        bail!(
            "nothing was changed. If none of those drives will return, add --accept-data-loss to abandon {count}"
        );
    }
    cluster.order(Admin::Abandon(chains))?;
    say(format!("Abandoned {count}. 'catena status --lost-files' lists the files to delete or restore."))
}
