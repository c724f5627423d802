//! `catena graft`: attaches another volume as a directory in the namespace.

use std::os::unix::ffi::OsStrExt;
use std::path::{Component, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_client::{Client, Config, Lock, LockFamily, LockKind, ROOT};
use catena_wire::manager::Status;
use catena_wire::meta::{Name, Reply, Request, VolumeId};

use crate::cluster::{ATTEMPT_TIMEOUT, Address, Cluster, volumes};
use crate::terminal::Output;

/// A new volume answers only once it has witnesses.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Graft {
    #[command(flatten)]
    cluster: Address,
    /// The volume to attach, whose meta servers must be running. Its number must be higher than that of the
    /// parent directory's volume
    #[arg(long, value_name = "N")]
    volume: u16,
    /// Its path from the root of the file system. The name must be new, and can never be changed
    #[arg(long, value_name = "PATH")]
    at: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(graft: &Graft) -> Result<()> {
    let Graft { cluster, volume, at, output } = graft;
    let connected = cluster.connect()?;
    let status = connected.status()?;
    ensure!(
        status.metas.iter().any(|meta| meta.volume == u32::from(*volume) && meta.term.is_some()),
        "no meta server leads volume {volume}: start `catena meta --volume {volume}` first"
    );
    // A lock would wait for ever for a volume that is down, but this fails.
    check_ungrafted(&connected, &status, VolumeId(*volume))?;
    let (credentials, managers) = cluster.resolve()?;
    let client = Client::connect(Config::new(credentials, managers))?;
    let outcome = exclude_other_grafts(&client, &status, *volume)
        .and_then(|()| check_ungrafted(&connected, &connected.status()?, VolumeId(*volume)))
        .and_then(|()| attach(&client, graft).with_context(|| format!("cannot graft at {}", at.display())));
    client.shutdown()?;
    outcome?;
    output.report(
        &serde_json::json!({ "volume": volume, "at": at.to_string_lossy() }),
        format!("Volume {volume} is at {}.", at.display()),
    )
}

/// No transaction spans volumes, so commands that graft one volume take turns. Each locks a byte of the root directory, where
/// no mount takes a lock, in every volume that could take the graft. Meta grafts only for the holder of its own lock. So once a
/// command has held all the locks together, an earlier one has either grafted or never will, however long it was frozen.
fn exclude_other_grafts(client: &Client, status: &Status, volume: u16) -> Result<()> {
    let byte = u64::from(volume);
    let lock =
        Lock { family: LockFamily::Posix, kind: LockKind::Write, owner: 0, pid: 0, start: byte, end: byte };
    let lock_all = || -> Result<()> {
        let lower = volumes(status)?.into_iter().filter(|&it| it < u32::from(volume));
        let roots: Vec<_> =
            lower.map(|it| client.opendir(VolumeId(it as u16).root())).collect::<Result<_, _>>()?;
        // The second round fails if a lock was lost during the first.
        Ok(roots.iter().chain(&roots).try_for_each(|&root| client.lock(root, lock, true))?)
    };
    lock_all().context("nothing was changed: cannot lock the volumes' root directories")
}

/// Asks every volume in which `volume` could be grafted.
pub fn check_ungrafted(cluster: &Cluster, status: &Status, volume: VolumeId) -> Result<()> {
    for around in volumes(status)?.into_iter().filter(|&it| it < u32::from(volume.0)) {
        if let Some((_, path)) =
            grafts_in(cluster, status, around)?.iter().find(|(grafted, _)| *grafted == volume)
        {
            bail!(
                "nothing was changed: volume {} is grafted at {}",
                volume.0,
                VolumeId(around as u16).show_path(path)
            );
        }
    }
    Ok(())
}

/// The volumes that are grafted in `around`, each with its path there.
pub fn grafts_in(cluster: &Cluster, status: &Status, around: u32) -> Result<Vec<(VolumeId, Name)>> {
    let ask = || -> Result<_> {
        let leader = cluster.meta(status, around)?;
        Ok(leader.call_blocking(&Request::Grafts, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??)
    };
    let reply =
        ask().with_context(|| format!("nothing was changed: cannot ask volume {around} for its grafts"))?;
    let Reply::Grafts(grafts) = reply else { bail!("the meta server answered {reply:?}") };
    Ok(grafts)
}

fn attach(client: &Client, graft: &Graft) -> Result<()> {
    let mut names = graft.at.components().filter(|part| *part != Component::RootDir);
    let Some(Component::Normal(last)) = names.next_back() else { bail!("the path must end in a new name") };
    let (mut parent, mut path) = (ROOT, PathBuf::from("/"));
    let mut directories = vec![(parent, path.clone())];
    for name in names {
        parent = client.lookup(parent, name.as_os_str().as_bytes())?.inode;
        path.push(name);
        directories.push((parent, path.clone()));
    }
    let around = VolumeId::of(parent).0;
    ensure!(graft.volume > around, "the parent directory is in volume {around}, so --volume must be higher");
    client.graft_under_lock(parent, last.as_bytes(), VolumeId(graft.volume)).map_err(|error| {
        let has_schedule = |directory| client.list_schedules(directory).is_ok_and(|all| !all.is_empty());
        match directories.iter().find(|&&(it, _)| VolumeId::of(it).0 == around && has_schedule(it)) {
            Some((_, path)) if error.errno() == rustix::io::Errno::XDEV.raw_os_error() => anyhow!(
                "that would end the snapshot schedule of {}, because a snapshot cannot cross volumes. Graft elsewhere, or \
                 replace that schedule with one for each directory below it",
                path.display()
            ),
            _ => error.into(),
        }
    })
}
