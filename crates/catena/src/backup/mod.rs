//! `catena backup`: copies a running cluster's metadata into one file, by asking its leaders. It can also copy
//! a store that the servers refuse, which is then the latest backup that there is.

mod file;
pub mod restore;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use catena_store::{Location, Store};
use catena_wire::meta::{BackupPage, Reply, Request, VolumeId};
use catena_wire::{manager, runtime};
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
    /// Read this store, which the servers refuse as an old copy, and not the running cluster
    // A restore then loses only what that store lacks; the gain was not measured. Off because a backup
    // normally reads the running cluster. Give it when the servers refuse a store that is newer than the last
    // backup. See journal/bugs/old-copy-of-etcd-was-served.md.
    #[arg(long, value_name = "URL")]
    from_store: Option<Location>,
    /// With --from-store, the volumes to copy [default: 0]
    #[arg(long, value_name = "N,...", value_delimiter = ',', requires = "from_store")]
    volumes: Option<Vec<u16>>,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cannot_write = || format!("cannot write {}", options.to.display());
    let mut file = Writer::create(&options.to).with_context(cannot_write)?;
    let step = Step::begin("Backing up");
    let mut has_table = false;
    let mut add = |part: Part| {
        has_table |= matches!(part, Part::Table(..));
        file.add(&part).with_context(cannot_write)
    };
    let mut cluster = None;
    let volumes = match &options.from_store {
        Some(store) => {
            runtime().block_on(copy_store(store, options.volumes.as_deref().unwrap_or(&[0]), add))?
        }
        None => copy_cluster(cluster.insert(options.address.connect()?), &step, &mut add)?,
    };
    let size = file.finish().with_context(cannot_write)?;
    if let Some(cluster) = cluster {
        // The backup is good either way. A volume that is not told keeps an older backup's chunks for longer.
        volumes.iter().for_each(|&volume| drop(keep_chunks(&cluster, volume, true)));
    }
    step.end();
    let (count, to) = (plural(volumes.len() as u64, "volume"), options.to.display());
    let text = format!(
        "Wrote {}{count} to {to}: {}.",
        if has_table { "the chain table and " } else { "" },
        bytes(size)
    );
    options.output.report(&json!({ "volumes": volumes, "bytes": size }), text)
}

/// Returns the numbers of the volumes.
fn copy_cluster(cluster: &Cluster, step: &Step, mut add: impl FnMut(Part) -> Result<()>) -> Result<Vec<u32>> {
    let (table, volumes) = read_table(cluster)?;
    add(table)?;
    for &volume in &volumes {
        step.report(format!("volume {volume}"));
        keep_chunks(cluster, volume, false)
            .and_then(|()| read_pages(cluster, volume, true, |page| add(Part::Volume(volume, page))))
            .and_then(|()| keep_chunks(cluster, volume, false))
            .with_context(|| format!("cannot copy volume {volume}"))?;
    }
    Ok(volumes)
}

/// Asks the volume to keep the chunks that the backup names, when writes replace them.
fn keep_chunks(cluster: &Cluster, volume: u32, is_complete: bool) -> Result<()> {
    let leader = cluster.meta(&cluster.status()?, volume)?;
    let request = Request::KeepForBackup { is_complete, is_for_last_page: false };
    leader.call_blocking(&request, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??;
    Ok(())
}

/// Copies the chain table too, if the store has it.
async fn copy_store(
    location: &Location,
    volumes: &[u16],
    mut add: impl FnMut(Part) -> Result<()>,
) -> Result<Vec<u32>> {
    let store = Store::open(location, None)?;
    if let Some((format, records)) = catena_manager::restore::read_store(&store).await {
        add(Part::Table(format, records))?;
    }
    for &volume in volumes {
        catena_meta::restore::read_store(&store, VolumeId(volume), |page| {
            add(Part::Volume(volume.into(), page))
        })
        .await
        .with_context(|| format!("cannot copy volume {volume}"))?;
    }
    Ok(volumes.iter().map(|&volume| volume.into()).collect())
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
pub fn read_log(cluster: &Cluster, volume: u32, take: impl FnMut(BackupPage) -> Result<()>) -> Result<()> {
    read_pages(cluster, volume, false, take)
}

/// With `wants_open_files`, the leader logs which files are being written, and the last page is then read again.
fn read_pages(
    cluster: &Cluster,
    volume: u32,
    mut wants_open_files: bool,
    mut take: impl FnMut(BackupPage) -> Result<()>,
) -> Result<()> {
    let (leader, mut next) = (cluster.meta(&cluster.status()?, volume)?, Some(0));
    while let Some(from) = next {
        let reply =
            leader.call_blocking(&Request::Backup { from }, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??;
        let Reply::Backup(page) = reply else { bail!("the meta server answered {reply:?}") };
        if page.next.is_none() && std::mem::take(&mut wants_open_files) {
            let request = Request::KeepForBackup { is_complete: false, is_for_last_page: true };
            leader.call_blocking(&request, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??;
            continue;
        }
        next = page.next;
        take(page)?;
    }
    Ok(())
}
