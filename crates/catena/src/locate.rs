//! `catena locate`: where a file's chunks are. It takes no lease on them, so it disturbs no writer.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use catena_chunk_client::{ChunkClient, Deadline};
use catena_client::{Client, Config, ROOT};
use catena_types::{CHUNK_BYTES, Chain, ChainId, InodeId, Layout, TargetId};
use catena_wire::manager::{Status, TargetState};
use catena_wire::meta::{Reply, Request, VolumeId};
use serde::Serialize;

use crate::cluster::{ATTEMPT_TIMEOUT, Address, TIMEOUT};
use crate::terminal::{Output, bytes, plural, printable, table};

/// The text shows this many of a chain's chunks. The JSON has them all.
/// 64 TiB. A client can make up a layout with more chunks than there is memory to list.
const MAX_CHUNKS: u64 = 1 << 24;
const SHOWN_CHUNKS: usize = 4;

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// A file on one of this host's mounts, or else a path from the root of the file system
    file: PathBuf,
    /// Only the chunk that holds this byte
    #[arg(long, value_name = "BYTES", value_parser = catena_bench::parse_bytes)]
    offset: Option<u64>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Report {
    inode: InodeId,
    volume: VolumeId,
    size: u64,
    chunk_bytes: u32,
    /// The file's writers may have chunks that they have not published yet.
    is_being_written: bool,
    chains: Vec<ChainLocation>,
}

#[derive(Serialize)]
struct ChainLocation {
    chain: ChainId,
    /// Their indexes in the file.
    chunks: Vec<u64>,
    /// Head first.
    members: Vec<Replica>,
    joiner: Option<Replica>,
    is_abandoned: bool,
}

#[derive(Serialize)]
struct Replica {
    server: String,
    drive: u16,
    target: TargetId,
    state: TargetState,
}

pub fn run(options: &Options) -> Result<()> {
    let cannot = || format!("cannot locate {}", options.file.display());
    let cluster = options.address.connect()?;
    let (status, inode) = (cluster.status()?, find(options).with_context(cannot)?);
    let (volume, deadline) = (VolumeId::of(inode), Instant::now() + TIMEOUT);
    let reply = cluster.meta(&status, volume.0.into())?.call_blocking(
        &Request::Layout(inode),
        ATTEMPT_TIMEOUT,
        deadline,
    )?;
    let Reply::Layout { size, mut layout, is_being_written } = reply.with_context(cannot)? else {
        bail!("the meta server gave an answer that this command does not know; run the same version on both")
    };
    if let Some(index) = options.offset.map(|offset| offset / u64::from(CHUNK_BYTES)) {
        layout = layout.slice(index..index + 1);
    }
    if layout.chunk_count() > MAX_CHUNKS {
        bail!("{}: it has {} chunks; choose one with --offset", cannot(), layout.chunk_count());
    }
    let chunks = ChunkClient::new(&cluster.endpoint, &options.address.resolve()?.1);
    chunks.wait_for_table(Deadline::within(TIMEOUT))?;
    let chains = locations(&layout, &status, |id| chunks.chain(id).as_deref().cloned().unwrap_or_default());
    let report = Report { inode, volume, size, chunk_bytes: CHUNK_BYTES, is_being_written, chains };
    options.output.report(&report, render(&report, &options.file))
}

fn find(options: &Options) -> Result<InodeId> {
    if let Some(metadata) = options.file.metadata().ok().filter(|found| is_catena(found.dev())) {
        return Ok(InodeId(metadata.ino()));
    }
    let (credentials, managers) = options.address.resolve()?;
    let client = Client::connect(Config::new(credentials, managers))?;
    let mut names = options.file.components().filter(|part| *part != Component::RootDir);
    let found = names.try_fold(ROOT, |parent, name| {
        client.lookup(parent, name.as_os_str().as_bytes()).map(|attributes| attributes.inode)
    });
    client.shutdown()?;
    found.context("it is neither on a Catena mount of this host nor a path from Catena's root")
}

fn is_catena(device: u64) -> bool {
    let numbers = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mounts = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
    let mounts = String::from_utf8_lossy(&mounts);
    let has_type =
        |line: &str| catena_mount::FILE_SYSTEM_TYPES.iter().any(|kind| line.contains(&format!(" - {kind} ")));
    mounts.lines().any(|line| line.split(' ').nth(2) == Some(&numbers) && has_type(line))
}

/// In the order of their first chunks.
fn locations(layout: &Layout, status: &Status, chain_of: impl Fn(ChainId) -> Chain) -> Vec<ChainLocation> {
    let mut by_chain = BTreeMap::<_, Vec<_>>::new();
    layout.places().for_each(|(index, place)| by_chain.entry(place.chain).or_default().push(index));
    let replica = |id: TargetId| {
        let (server, target) = status.drive(id)?;
        Some(Replica {
            server: server.name.clone(),
            drive: target.drive_number,
            target: id,
            state: target.state,
        })
    };
    let mut locations = Vec::from_iter(by_chain.into_iter().map(|(id, chunks)| {
        let chain = chain_of(id);
        let members = chain.members.iter().filter_map(|member| replica(member.target)).collect();
        let joiner = chain.joiner.and_then(|joiner| replica(joiner.member.target));
        ChainLocation { chain: id, chunks, members, joiner, is_abandoned: chain.abandoned }
    }));
    locations.sort_by_key(|location| location.chunks[0]);
    locations
}

fn render(report: &Report, file: &Path) -> String {
    let Report { inode, volume, size, chains, .. } = report;
    let (name, size) = (printable(&file.to_string_lossy()), bytes(*size));
    let chunks = plural(chains.iter().map(|location| location.chunks.len() as u64).sum::<u64>(), "chunk");
    let count = plural(chains.len() as u64, "chain");
    let mut text = format!("{name}: inode {inode} in volume {}, {size}; {chunks} on {count}", volume.0);
    if report.is_being_written {
        text += "\nIt is being written, so it may have more chunks that are not yet published.";
    }
    if !chains.is_empty() {
        let rows = chains
            .iter()
            .map(|location| vec![location.chain.to_string(), copies(location), indexes(&location.chunks)]);
        text +=
            &format!("\n\n{}", table(&["CHAIN", "SERVER/DRIVE, HEAD FIRST", "CHUNKS OF 4 MiB"], &[], rows));
    }
    text
}

fn copies(location: &ChainLocation) -> String {
    let name = |replica: &Replica| match replica.state {
        TargetState::Up => format!("{}/{}", replica.server, replica.drive),
        state => format!("{}/{} ({state})", replica.server, replica.drive),
    };
    let joiner = location.joiner.iter().map(|replica| format!("{} (joining)", name(replica)));
    let names = Vec::from_iter(location.members.iter().map(name).chain(joiner));
    match names.is_empty() {
        true if location.is_abandoned => "ABANDONED: these chunks are lost".into(),
        true => "UNAVAILABLE: see catena status".into(),
        false => names.join(" > "),
    }
}

fn indexes(chunks: &[u64]) -> String {
    let shown = Vec::from_iter(chunks.iter().take(SHOWN_CHUNKS).map(u64::to_string)).join(", ");
    if chunks.len() > SHOWN_CHUNKS {
        format!("{shown} and {} more", chunks.len() - SHOWN_CHUNKS)
    } else {
        shown
    }
}
