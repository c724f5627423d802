//! `catena drain` and `catena forget`: taking drives out of a cluster.

use std::time::Duration;

use anyhow::Result;
use catena_wire::manager::{Admin, Drives, Status, TargetState};
use serde_json::json;

use crate::cluster::{Address, Cluster};
use crate::status;
use crate::terminal::{Output, Step};

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Selection {
    #[command(flatten)]
    address: Address,
    /// The server's name, as in `catena status`
    server: String,
    /// Only this one of its drives, counting from 0
    #[arg(long, value_name = "N")]
    drive: Option<u16>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    selection: Selection,
    /// Show progress, and return once it is safe to remove
    #[arg(long)]
    wait: bool,
    /// Put it back into use
    #[arg(long, conflicts_with = "wait")]
    undo: bool,
}

impl Selection {
    fn drives(&self) -> Drives {
        Drives { server: self.server.clone(), slot: self.drive }
    }

    fn report(&self, state: &str, text: String) -> Result<()> {
        self.output.report(&json!({ "server": self.server, "drive": self.drive, "state": state }), text)
    }
}

pub fn drain(drain: &Drain) -> Result<()> {
    let (cluster, drives) = (drain.selection.address.connect()?, drain.selection.drives());
    if drain.undo {
        cluster.order(Admin::Undrain(drives.clone()))?;
        return drain.selection.report("in_use", format!("{drives} is back in use."));
    }
    cluster.order(Admin::Drain(drives.clone()))?;
    if !drain.wait {
        return drain.selection.report(
            "draining",
            format!("Draining {drives}. It is safe to remove once 'catena status' calls it drained."),
        );
    }
    await_drained(&cluster, &drives);
    drain.selection.report("drained", format!("{drives} is drained, and safe to remove."))
}

pub fn forget(selection: &Selection) -> Result<()> {
    selection.address.connect()?.order(Admin::Forget(selection.drives()))?;
    selection.report(
        "forgotten",
        format!("{} is forgotten, and its chains are being rebuilt.", selection.drives()),
    )
}

fn await_drained(cluster: &Cluster, drives: &Drives) {
    let step = Step::begin(format!("Draining {drives}"));
    loop {
        match cluster.status() {
            Ok(status) if is_drained(&status, drives) => return step.end(),
            Ok(status) => step.report(status::progress(&status)),
            // The order is durable, and the next manager will carry on with it.
            Err(error) => step.report(format!("{error:#}")),
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}

fn is_drained(status: &Status, drives: &Drives) -> bool {
    let servers = status.servers.iter().filter(|server| server.name == drives.server);
    let mut targets = servers.flat_map(|server| &server.targets);
    targets.all(|target| {
        drives.slot.is_some_and(|slot| slot != target.slot) || target.state == TargetState::Drained
    })
}
