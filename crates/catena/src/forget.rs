//! `catena forget`: stops waiting for a server, a drive or a client host that is gone, or for a volume that was started by mistake.

use anyhow::{Context, Result};
use catena_wire::manager::{Admin, Drives};
use catena_wire::meta::VolumeId;
use serde_json::json;

use crate::cluster::{Address, Cluster};
use crate::graft::check_ungrafted;
use crate::silent_hosts;
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// The server's name, as in `catena status`
    server: Option<String>,
    /// Only this drive of the server, counting from 0
    #[arg(long, value_name = "N")]
    drive: Option<u16>,
    /// Leave this volume, which is grafted nowhere, out of the status and of backups until a meta server runs for it again
    #[arg(long, value_name = "N", conflicts_with_all = ["server", "drive"], value_parser = clap::value_parser!(u16).range(1..))]
    volume: Option<u16>,
    /// Declare this silent client host dead, as `catena status` names it. The deleted files that are kept for it are freed.
    /// If it returns, its open files give EIO, and its unsynced writes and its locks are lost
    #[arg(long, value_name = "HOST", conflicts_with_all = ["server", "drive", "volume"])]
    host: Option<String>,
    #[command(flatten)]
    output: Output,
}

pub fn run(Options { mut address, server, drive, volume, host, output }: Options) -> Result<()> {
    if let Some(volume) = volume {
        return forget_volume(&address.connect()?, volume, output);
    } else if let Some(host) = host {
        return silent_hosts::forget(&address.connect()?, &host, output);
    }
    let server = server
        .or_else(|| address.take_lone_argument())
        .context("name a server, or a volume with --volume, or a client host with --host")?;
    forget_drives(&address.connect()?, &Drives { server, drive_number: drive }, output)
}

fn forget_drives(cluster: &Cluster, drives: &Drives, output: Output) -> Result<()> {
    cluster.order(Admin::Forget(drives.clone()))?;
    let text = if cluster.status().is_ok_and(|status| !status.unproven.is_empty()) {
        format!(
            "{drives} is forgotten. A chain that is left with one copy after a power cut serves nothing until you \
             vouch for that copy: if 'catena status' still lists chains that wait, run 'catena trust'."
        )
    } else {
        format!("{drives} is forgotten, and its chains are being rebuilt.")
    };
    output
        .report(&json!({ "server": drives.server, "drive": drives.drive_number, "state": "forgotten" }), text)
}

fn forget_volume(cluster: &Cluster, volume: u16, output: Output) -> Result<()> {
    check_ungrafted(cluster, &cluster.status()?, VolumeId(volume))?;
    cluster.order(Admin::ForgetVolume(volume.into()))?;
    let text =
        format!("Volume {volume} is forgotten until a meta server runs for it again. Nothing was deleted.");
    output.report(&json!({ "volume": volume, "state": "forgotten" }), text)
}
