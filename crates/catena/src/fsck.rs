//! `catena fsck`: runs the [check](catena_meta::check), and explains its findings.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use catena_chunk_client::{ChunkClient, Deadline};
use catena_meta::check::{Check, Depth, Finding, Flaw, Report};
use catena_meta::restore::Image;
use catena_types::{CHUNK_BYTES, InodeId};
use catena_wire::manager::Status;
use catena_wire::meta::{MAX_PAGE_ITEMS, Request, VolumeId};

use crate::backup::{read_log, read_table};
use crate::cluster::{Address, Cluster, TIMEOUT};
use crate::rollbacks;
use crate::status::render::{drive_name, list};
use crate::terminal::{Output, Step, plural, printable};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Also read every byte of every copy from its drive, in the gaps between clients' requests. Servers
    /// repair what they can, as their scrubbers would
    // Finds corrupt blocks, which the indexes do not show; neither gain nor cost was measured. No reason for
    // the default is recorded, but it can take hours on large drives. Turn it on when you suspect corruption.
    // journal/fsck.md covers the command but not this flag; see docs/monitoring.md.
    #[arg(long)]
    data: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let report = check(&options.address, &cluster, if options.data { Depth::Data } else { Depth::Indexes })?;
    if let Err(error) = record_losses(&cluster, &report, |_| false) {
        eprintln!("`catena status` may not agree with these findings: {error:#}");
    }
    // The status only supplies the drives' names, so the findings are printed even without it.
    let status = cluster.status().unwrap_or_default();
    options.output.report(&report, render(&report, &status, options.data))?;
    ensure!(!report.findings.iter().any(|finding| finding.flaw.is_damage()), "damage was found");
    ensure!(
        report.unchecked.is_empty(),
        "the check is incomplete; run it again once `catena status` is healthy"
    );
    Ok(())
}

/// Runs the check, and shows its progress.
pub fn check(address: &Address, cluster: &Cluster, depth: Depth) -> Result<Report> {
    let step = Step::begin("Checking");
    let chunks = ChunkClient::new(&cluster.endpoint, &address.resolve()?.1);
    let volumes = Vec::from_iter(read_table(cluster)?.1.into_iter().map(|volume| VolumeId(volume as u16)));
    chunks.wait_for_table(Deadline::within(TIMEOUT))?;
    let load = |volume: VolumeId| {
        let mut image = Image::default();
        let read = rollbacks::await_volume(cluster, &chunks, volume)
            .and_then(|()| read_log(cluster, volume.0.into(), |page| image.add(&page)));
        read.map(|()| image).with_context(|| format!("cannot read volume {}", volume.0))
    };
    let progress = |text| step.report(text);
    let check = Check { volumes: &volumes, load: &load, chunks: &chunks, depth, progress: &progress };
    let report = check.run()?;
    step.end();
    Ok(report)
}

/// Tells the volumes which of their chunks are missing, so that the status agrees with the check. A chunk that is in doubt
/// counts only if its file is being accepted.
pub fn record_losses(
    cluster: &Cluster,
    report: &Report,
    is_accepted: impl Fn(InodeId) -> bool,
) -> Result<()> {
    for (volume, losses) in &report.losses {
        let accepted = losses.in_doubt.iter().filter(|(chunk, _)| is_accepted(chunk.inode));
        let rows = Vec::from_iter(
            accepted.map(|(&chunk, &lost)| (chunk, Some(lost))).chain(losses.changes.iter().copied()),
        );
        for page in rows.chunks(MAX_PAGE_ITEMS) {
            let send = || -> Result<_> {
                let meta = cluster.meta(&cluster.status()?, volume.0.into())?;
                Ok(meta.call_blocking(
                    &Request::RecordLosses(page.into()),
                    TIMEOUT,
                    Instant::now() + TIMEOUT,
                )??)
            };
            send().with_context(|| format!("cannot record the lost chunks of volume {}", volume.0))?;
        }
    }
    Ok(())
}

fn render(report: &Report, status: &Status, read_data: bool) -> String {
    let Report { inodes, chunks, copies, findings, unchecked, .. } = report;
    let by_flaw = findings.chunk_by(|one, next| one.flaw == next.flaw);
    let mut sections = Vec::from_iter(by_flaw.map(|findings| {
        list(
            explanation(findings[0].flaw),
            findings.iter().map(|finding| describe(finding, status)).collect(),
        )
    }));
    let unchecked = Vec::from_iter(unchecked.iter().map(|(chain, reason)| format!("{chain}: {reason}")));
    sections.extend((!unchecked.is_empty()).then(|| list("Chains that could not be checked", unchecked)));
    let depth = if read_data { "every byte" } else { "versions and checksums; --data reads every byte" };
    let verdict =
        if findings.iter().any(|finding| finding.flaw.is_damage()) { "" } else { " No damage was found." };
    let (inodes, chunks) = (plural(*inodes, "inode"), plural(*chunks, "chunk"));
    sections.push(format!("Checked {inodes}, and {chunks} in {copies} copies ({depth}).{verdict}"));
    sections.join("\n\n")
}

fn explanation(flaw: Flaw) -> &'static str {
    match flaw {
        Flaw::Missing => "MISSING: these chunks, or their ends, are lost and give EIO. Replace the files",
        Flaw::Corrupt => "CORRUPT: a block is bad in every copy, so it gives EIO. Replace the files",
        Flaw::InDoubt => {
            "IN DOUBT: these chunks may hold other bytes than were last written, so they give EIO. Replace the files, or see `catena accept`"
        }
        Flaw::Divergent => {
            "DIVERGENT: the copies differ, so readers may get different bytes. Replace the files, and drain the drives named"
        }
        Flaw::Dangling => {
            "DANGLING: these names lead to no inode, or to the wrong one. Take a backup, and report it"
        }
        Flaw::Unreachable => "UNREACHABLE: no path leads to these inodes. Take a backup, and report it",
        Flaw::LinkCount => {
            "LINK COUNT: these inodes' counts do not match their names. Take a backup before removing any name, and report it"
        }
        Flaw::Stray => {
            "STRAY: chunks of inodes that were never created. They take space, and nothing will delete them"
        }
        Flaw::Orphaned => {
            "Orphaned chunks, which no file refers to. This is harmless: meta's next sweep deletes them"
        }
        Flaw::Repaired => "Copies that were corrupt, and have been repaired. Watch those drives",
    }
}

/// One line that names the file, and where its first flawed chunk is.
pub fn describe(finding: &Finding, status: &Status) -> String {
    let name = finding.path.as_deref().map_or_else(|| format!("inode {}", finding.inode), printable);
    let Some(site) = &finding.example else { return name };
    let (count, offset) =
        (plural(finding.chunks, "chunk"), site.chunk.index.saturating_mul(CHUNK_BYTES.into()));
    let drives = site.targets.iter().map(|&target| format!(", {}", drive_name(status, target)));
    let others = match &finding.other_paths[..] {
        [] => String::new(),
        [other] => format!("; also in {}", printable(other)),
        [other, rest @ ..] => {
            format!("; also in {} and {} more, which --json lists", printable(other), rest.len())
        }
    };
    format!("{name}: {count}, as at byte {offset} on {}{}{others}", site.chain, String::from_iter(drives))
}
