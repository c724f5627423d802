//! `catena backup`: copies a running cluster's metadata into one file, by asking its leaders.

mod file;
pub mod restore;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use catena_wire::manager;
use catena_wire::meta::{BackupPage, Reply, Request};
use serde_json::json;

pub use self::file::Part;
use self::file::Writer;
use crate::cluster::{Address, Cluster};
use crate::terminal::{Output, Step, bytes, plural};

/// For one page, of up to 8 MiB.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// The file to write, outside the cluster. An existing file is replaced only once the backup is complete
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let cannot_write = || format!("cannot write {}", options.to.display());
    let mut file = Writer::create(&options.to).with_context(cannot_write)?;
    let step = Step::begin("Backing up");
    let (table, volumes) = read_table(&cluster)?;
    file.add(&table).with_context(cannot_write)?;
    for &volume in &volumes {
        step.report(format!("volume {volume}"));
        read_log(&cluster, volume, |page| file.add(&Part::Volume(volume, page)))
            .with_context(|| format!("cannot copy volume {volume}"))?;
    }
    let size = file.finish().with_context(cannot_write)?;
    step.end();
    let (count, to) = (plural(volumes.len() as u64, "volume"), options.to.display());
    let text = format!("Wrote the chain table and {count} to {to}: {}.", bytes(size));
    options.output.report(&json!({ "volumes": volumes, "bytes": size }), text)
}

/// Returns the manager's records, and the numbers of all volumes in order.
pub fn read_table(cluster: &Cluster) -> Result<(Part, Vec<u32>)> {
    let manager::Response::Backup { format, records, volumes } = cluster.ask(&manager::Request::Backup)?
    else {
        bail!("the manager gave an answer that this command does not know; run the same version on both")
    };
    Ok((Part::Table(format, records), volumes))
}

/// Reads to the end of the volume's log, so the pages together give the volume as it was when the last was
/// read.
pub fn read_log(
    cluster: &Cluster,
    volume: u32,
    mut take: impl FnMut(BackupPage) -> Result<()>,
) -> Result<()> {
    let (leader, mut next) = (cluster.meta(&cluster.status()?, volume)?, Some(0));
    while let Some(from) = next {
        let reply =
            leader.call_blocking(&Request::Backup { from }, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??;
        let Reply::Backup(page) = reply else { bail!("the meta server answered {reply:?}") };
        next = page.next;
        take(page)?;
    }
    Ok(())
}
