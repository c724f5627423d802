//! `catena quota`: shows each volume's usage, and sets its limits.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use catena_wire::meta::{QuotaLimit, Reply, Request, Usage};
use serde::Serialize;

use crate::cluster::{ATTEMPT_TIMEOUT, Address, TIMEOUT, volumes};
use crate::terminal::{Output, bytes, table};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// The volume [default: show all, or set volume 0]
    #[arg(long, value_name = "N")]
    volume: Option<u32>,
    /// Limit the bytes in its files, as du counts them: 500G, 2T, or none
    // Both limits keep one team's volume from filling the cluster; the gain was not measured. A volume has
    // neither until the operator chooses one. Set them when teams share a cluster (docs/operations.md). See
    // journal/quotas.md.
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    bytes: Option<QuotaLimit>,
    /// Limit its files, directories and symbolic links: a number, or none
    #[arg(long, value_name = "N", value_parser = parse_files)]
    files: Option<QuotaLimit>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Row {
    volume: u32,
    #[serde(flatten)]
    usage: Usage,
    warnings: Vec<String>,
}

pub fn run(options: &Options) -> Result<()> {
    if let Some(directory) = options.address.mounted_directory() {
        bail!(
            "a quota belongs to a volume, so leave out {} and choose one with --volume. To limit a directory that is \
             not a volume, make one with `catena graft` and move the files there",
            directory.display()
        );
    }
    let cluster = options.address.connect()?;
    let status = cluster.status()?;
    let limits = Vec::from_iter(options.bytes.into_iter().chain(options.files));
    let (chosen, request) = match options.volume {
        None if limits.is_empty() => (volumes(&status)?, Request::Usage),
        Some(volume) if limits.is_empty() => (vec![volume], Request::Usage),
        volume => (vec![volume.unwrap_or(0)], Request::SetQuota(limits)),
    };
    let ask = |volume| {
        let reply =
            cluster.meta(&status, volume)?.call_blocking(&request, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT);
        match reply.with_context(|| format!("no meta server leads volume {volume}"))?? {
            Reply::Usage(usage) => Ok(Row { volume, usage, warnings: usage.warnings(volume) }),
            reply => bail!("the meta server answered {reply:?}"),
        }
    };
    let rows = chosen.into_iter().map(ask).collect::<Result<Vec<_>>>()?;
    let warnings = rows.iter().flat_map(|row| &row.warnings).map(|warning| format!("\nWarning: {warning}"));
    let text = render(rows.iter().map(|row| (row.volume, row.usage))) + &String::from_iter(warnings);
    options.output.report(&rows, text)
}

pub fn render(volumes: impl Iterator<Item = (u32, Usage)>) -> String {
    let rows = volumes.map(|(volume, usage)| {
        vec![
            volume.to_string(),
            bytes(usage.bytes),
            bytes(usage.retained_bytes),
            usage.quota.bytes.map_or("none".into(), bytes),
            usage.files.to_string(),
            usage.quota.files.map_or("none".into(), |files| files.to_string()),
            usage.free_files().to_string(),
            usage.sessions.to_string(),
        ]
    });
    table(&["VOLUME"], &["BYTES", "IN SNAPSHOTS", "QUOTA", "FILES", "QUOTA", "ROOM FOR", "CLIENTS"], rows)
}

fn parse_bytes(text: &str) -> Result<QuotaLimit, String> {
    Ok(QuotaLimit::Bytes((text != "none").then(|| catena_bench::parse_bytes(text)).transpose()?))
}

fn parse_files(text: &str) -> Result<QuotaLimit> {
    let files = (text != "none").then(|| text.parse()).transpose();
    Ok(QuotaLimit::Files(files.context("write a whole number, or none")?))
}
