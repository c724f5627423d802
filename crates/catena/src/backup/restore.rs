//! `catena restore`: puts the parts of a backup into stores, one at a time.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use catena_chunk_client::ChunkClient;
use catena_meta::restore::{Image, Restored};
use catena_store::{Location, Store};
use catena_wire::meta::{Request, VolumeId};
use catena_wire::{Credentials, Endpoint, runtime};
use serde_json::json;

use super::file::{self, Part};
use crate::cluster::{ATTEMPT_TIMEOUT, Address, TIMEOUT};
use crate::settings::Settings;
use crate::terminal::{Output, Step, plural, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Rebuild the managers' store, from a backup and the running storage servers. Do this before any volume
    Table {
        /// The backup
        #[arg(long, value_name = "FILE")]
        from: PathBuf,
        /// The cluster's server credentials
        #[arg(long, value_name = "FILE")]
        credentials: PathBuf,
        #[command(flatten)]
        config: catena_manager::restore::Config,
        #[command(flatten)]
        output: Output,
    },
    /// Restore a volume from a backup, and print the files that have lost bytes since. Stop its meta servers
    /// first
    Volume {
        #[command(flatten)]
        subject: Subject,
        /// The backup
        #[arg(long, value_name = "FILE", required_unless_present = "empty")]
        from: Option<PathBuf>,
        /// Start the volume again with no files, if it is in no backup
        #[arg(long, conflicts_with = "from")]
        empty: bool,
        /// The store that its meta servers will use [default: the configuration file's, if its meta server serves this volume]
        #[arg(long, value_name = "URL")]
        store: Option<Location>,
        /// Erase what the store holds of this volume
        #[arg(long)]
        replace: bool,
    },
    /// Let a restored volume delete the data that was written after its backup. Until then a later backup can
    /// still be restored
    Finish(Subject),
}

#[derive(clap::Args)]
pub struct Subject {
    #[command(flatten)]
    address: Address,
    /// The volume
    #[arg(long, value_name = "N", default_value_t = 0)]
    volume: u16,
    #[command(flatten)]
    output: Output,
}

pub fn run(command: Command, settings: &Settings) -> Result<()> {
    match command {
        Command::Table { from, credentials, config, output } => table(&from, &credentials, &config, output),
        Command::Volume { subject, from, store, replace, .. } => {
            let store = store.or_else(|| settings.store_of_volume(subject.volume)).with_context(|| {
                format!(
                    "nothing was changed: {} names no store for volume {}. Add --store with the one that its meta servers use",
                    settings.path.display(),
                    subject.volume
                )
            })?;
            volume(&subject, from.as_deref(), &store, replace)
        }
        Command::Finish(subject) => finish(&subject),
    }
}

fn table(
    from: &Path,
    credentials: &Path,
    config: &catena_manager::restore::Config,
    output: Output,
) -> Result<()> {
    let endpoint = Endpoint::new(Credentials::load(credentials)?);
    let mut table = None;
    file::read(from, |part| {
        if let Part::Table(format, records) = part {
            table = Some((format, records));
        }
        Ok(())
    })?;
    let (format, records) = table.context("the backup has no chain table")?;
    let step = Step::begin("Asking the storage servers for their chains");
    let (servers, chains) =
        runtime().block_on(catena_manager::restore::run(config, &endpoint, format, &records))?;
    step.end();
    let facts = json!({ "servers": servers, "chains": chains });
    let (servers, chains) = (plural(servers as u64, "server"), plural(chains as u64, "chain"));
    output.report(&facts, format!("Restored a table of {chains} on {servers}. Start the managers."))
}

fn volume(subject: &Subject, from: Option<&Path>, store: &Location, replace: bool) -> Result<()> {
    let (cluster, number) = (subject.address.connect()?, subject.volume);
    cluster.status().context("restoring a volume needs a running manager")?;
    let step = Step::begin(format!("Restoring volume {number}"));
    let image = from.map_or_else(|| Ok(Image::empty()), |from| read_image(from, number))?;
    let chunks = ChunkClient::new(&cluster.endpoint, &subject.address.resolve()?.1);
    let Restored { files, damaged } = runtime().block_on(async {
        image.restore(VolumeId(number), &Store::open(store, None)?, &chunks, replace).await
    })?;
    step.end();
    let damaged = Vec::from_iter(damaged.iter().map(|path| VolumeId(number).list_path(path)));
    if subject.output.json {
        return say(serde_json::to_string_pretty(&json!({ "files": files, "damaged": damaged }))?);
    }
    damaged.iter().try_for_each(say)?;
    eprintln!(
        "Volume {number} has {} again. Of those, {} (listed above) lost bytes or were overwritten after the backup, which now give EIO.\n\
         Start its meta servers. When you have checked the files, run 'catena restore finish --volume {number}'.",
        plural(files, "file"),
        damaged.len()
    );
    Ok(())
}

fn read_image(from: &Path, number: u16) -> Result<Image> {
    let mut image = Image::default();
    file::read(from, |part| match part {
        Part::Volume(volume, page) if volume == u32::from(number) => image.add(&page),
        _ => Ok(()),
    })?;
    Ok(image)
}

fn finish(subject: &Subject) -> Result<()> {
    let (cluster, volume) = (subject.address.connect()?, subject.volume);
    let leader = cluster.meta(&cluster.status()?, volume.into())?;
    leader.call_blocking(&Request::FinishRestore, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??;
    let text = format!("Volume {volume} will now delete the data that was written after its backup.");
    subject.output.report(&json!({ "volume": volume }), text)
}
