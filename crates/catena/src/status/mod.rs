//! `catena status`: the manager's view of a cluster, and what it means for files.

mod render;

use anyhow::Result;
use catena_wire::manager::Status;
pub use render::progress;
use serde::Serialize;

use crate::cluster::{Address, Cluster};
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// List every drive, in place of every server
    #[arg(long)]
    drives: bool,
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    health: Health,
    #[serde(flatten)]
    status: Status,
    /// Only while some chain serves nothing.
    files_at_risk: Option<FilesAtRisk>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Health {
    Forming,
    Healthy,
    Degraded,
    Unavailable,
}

/// The files with data on chains that serve nothing.
#[derive(Serialize)]
#[serde(untagged)]
enum FilesAtRisk {
    Known { count: u64, paths: Vec<String> },
    Unknown { reason: String },
}

pub fn run(options: &Options) -> Result<()> {
    let report = Report::gather(&options.address.connect()?)?;
    say(if options.json {
        serde_json::to_string_pretty(&report)?
    } else {
        render::report(&report, options.drives)
    })
}

impl Report {
    fn gather(cluster: &Cluster) -> Result<Self> {
        let status = cluster.status()?;
        let health = match status.chains {
            chains if chains.total == 0 => Health::Forming,
            chains if chains.unavailable > 0 => Health::Unavailable,
            _ if status.is_whole() => Health::Healthy,
            _ => Health::Degraded,
        };
        let files_at_risk = (health == Health::Unavailable).then(|| {
            files_at_risk(cluster, &status)
                .unwrap_or_else(|error| FilesAtRisk::Unknown { reason: format!("{error:#}") })
        });
        Ok(Self { health, status, files_at_risk })
    }
}

fn files_at_risk(cluster: &Cluster, status: &Status) -> Result<FilesAtRisk> {
    anyhow::ensure!(
        status.metas.is_empty(),
        "{:?} cannot ask a meta server yet",
        cluster.endpoint.credentials
    );
    Ok(FilesAtRisk::Known { count: 0, paths: Vec::new() })
}
