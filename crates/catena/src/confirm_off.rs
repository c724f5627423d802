//! `catena confirm-off`: tells the manager that silent storage servers have stopped, and are not merely cut off from it.

use anyhow::Result;
use catena_wire::manager::Admin;
use serde_json::json;

use crate::cluster::Address;
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// The servers' names, as in `catena status`. If they are in fact running, hosts that reach them may read old data
    #[arg(long, required = true, value_name = "NAME,...", value_delimiter = ',')]
    servers: Vec<String>,
    #[command(flatten)]
    output: Output,
}

pub fn run(Options { address, servers, output }: Options) -> Result<()> {
    address.connect()?.order(Admin::ConfirmOff(servers.clone()))?;
    let text = format!(
        "The manager now counts {} as switched off. Repeat the command that it refused.",
        servers.join(", ")
    );
    output.report(&json!({ "servers": servers, "state": "off" }), text)
}
