//! `catena upgrade`: shows how far an upgrade has come, and finalises it.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use catena_lab::poll;
use catena_meta::check::{Depth, Flaw};
use catena_types::{Era, Feature};
use catena_wire::manager::{Admin, Request, Response};
use catena_wire::upgrade::{NodeKind, RELEASE_REPORT_LIFETIME, Releases};
use serde_json::json;

use crate::cluster::{Address, Cluster};
use crate::fsck;
use crate::terminal::{Output, Step, plural, table};

/// How long the meta leaders may take to learn of a new level.
const VOLUME_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the release that each server and each host runs
    Status(Options),
    /// Turn on the new release's stored formats and features. The previous release cannot run afterwards
    #[command(alias = "finalize")]
    Finalise(Options),
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    #[command(flatten)]
    output: Output,
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Status(options) => list(&options.address.connect()?, options.output),
        Command::Finalise(options) => finalise(&options.address, options.output),
    }
}

fn list(cluster: &Cluster, output: Output) -> Result<()> {
    let releases = cluster.status()?.releases;
    let rows = releases.nodes.iter().map(|node| {
        let release = node.release.as_ref().map_or_else(|| "unknown".into(), ToString::to_string);
        vec![node.kind.to_string(), node.name.clone(), if node.up { "up" } else { "down" }.into(), release]
    });
    let nodes = table(&["NODE", "NAME", "STATE", "RELEASE"], &[], rows);
    output.report(&releases, format!("{}\n\n{nodes}", describe(&releases).join("\n")))
}

fn finalise(address: &Address, output: Output) -> Result<()> {
    let cluster = &address.connect()?;
    let step = Step::begin("Checking every node's release");
    let releases = settled_releases(cluster)?;
    let (before, level) = (releases.format_level, releases.newest_level());
    let is_first_check = level.allows(Feature::ComparedCopies) && !before.allows(Feature::ComparedCopies);
    if releases.has_bare_crcs && is_first_check && releases.behind(level).next().is_none() {
        step.report("reading every copy, because some blocks have no hash".to_owned());
        cluster.order(Admin::Finalise(Feature::Xxh3Checks.level()))?;
        compare_copies(address, cluster).context(
            "the cluster stays at level 5 or 6, because some blocks are from a release that stored no hashes",
        )?;
    }
    cluster.order(Admin::Finalise(level))?;
    step.report(format!("waiting for every volume to take up level {level}"));
    let is_in_use = poll(VOLUME_TIMEOUT, || {
        Ok(cluster.status()?.volumes().values().all(|usage| usage.format_level >= level))
    })?;
    ensure!(
        is_in_use,
        "the cluster is at format level {level}, but some volume does not use it yet; check its meta servers"
    );
    step.end();
    if level.allows(Feature::RestoreRecords)
        && !before.allows(Feature::RestoreRecords)
        && let Err(error) = record_losses_of_restores(address, cluster)
    {
        eprintln!("Run `catena fsck`, or the status may omit files that a restore has lost: {error:#}");
    }
    let text = if level == before {
        format!(
            "Nothing to finalise: the cluster is at format level {level}, the highest that its servers know."
        )
    } else {
        format!(
            "The cluster is now at format level {level}. Releases that do not know it can no longer run here."
        )
    };
    output.report(&json!({ "format_level": level, "was": before }), text)
}

/// Reading a copy gives its blocks their hashes, by which a later pass compares the copies.
fn compare_copies(address: &Address, cluster: &Cluster) -> Result<()> {
    /// A drive learns of the level from its next heartbeat's reply, and leaves a chunk that is being written to the next
    /// pass. A small cluster is read sooner than either, so each further reading waits first.
    const PAUSES_S: [u64; 7] = [0, 1, 1, 2, 4, 8, 16];
    for (pause_s, depth) in PAUSES_S.into_iter().flat_map(|it| [(it, Depth::Data), (0, Depth::Indexes)]) {
        std::thread::sleep(Duration::from_secs(pause_s));
        let report = fsck::check(address, cluster, depth)?;
        ensure!(
            !report.findings.iter().any(|finding| matches!(finding.flaw, Flaw::Divergent | Flaw::Corrupt)),
            "some chunks are corrupt, or differ between their copies; replace the files that `catena fsck --data` lists, \
             and delete the snapshots that have them"
        );
        ensure!(
            report.unchecked.is_empty(),
            "some chains did not answer; try again once `catena status` is healthy"
        );
        if report.copies_with_crcs == 0 {
            return Ok(());
        }
    }
    bail!("some copies could not be given their hashes; see that the drives have free space, and try again")
}

/// A restore at a lower level could not record which chunks it found lost.
fn record_losses_of_restores(address: &Address, cluster: &Cluster) -> Result<()> {
    for volume in cluster.status()?.recorded_volumes {
        if let Response::Volume(Some(lineage)) = cluster.ask(&Request::Volume(volume))?
            && Era::of_revision(lineage.revision) > Era::default()
        {
            let report = fsck::check(address, cluster, Depth::Indexes)?;
            fsck::record_losses(cluster, &report, |_| false)?;
            ensure!(report.unchecked.is_empty(), "some chains did not answer");
            break;
        }
    }
    Ok(())
}

/// The manager lists a client for a few seconds after its last report, so this waits for those that have just been
/// upgraded to leave the list. It also waits for a new manager to hear from every node.
fn settled_releases(cluster: &Cluster) -> Result<Releases> {
    let mut releases = Releases::default();
    poll(RELEASE_REPORT_LIFETIME + Duration::from_secs(2), || {
        releases = cluster.status()?.releases;
        let mut behind = releases.behind(releases.newest_level()).peekable();
        let may_change = behind.peek().is_some()
            && behind.all(|node| node.kind == NodeKind::Client || node.release.is_none());
        Ok(!may_change)
    })?;
    Ok(releases)
}

/// The format level and whether an upgrade is unfinished, followed by a line for each release that is running.
pub fn describe(releases: &Releases) -> Vec<String> {
    let (level, newest) = (releases.format_level, releases.newest_level());
    let state = match releases.behind(newest).count() as u64 {
        _ if !releases.is_upgrade_unfinished() => String::new(),
        _ if newest == level => "; UPGRADE UNFINISHED: several releases are running".into(),
        0 => format!("; UPGRADE UNFINISHED: run `catena upgrade finalise` to reach level {newest}"),
        behind => format!("; UPGRADE UNFINISHED: level {newest} waits for {}", plural(behind, "node")),
    };
    let running = releases.running().into_iter().map(|(release, counts)| {
        let counts = counts.into_iter().map(|(kind, count)| plural(count, &kind.to_string()));
        format!("release {release}: {}", Vec::from_iter(counts).join(", "))
    });
    [format!("level {level}{state}")].into_iter().chain(running).collect()
}
