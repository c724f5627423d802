//! The hosts whose sessions have expired: `catena status` lists them, and `catena forget --host` declares one dead.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_wire::manager::Status;
use catena_wire::meta::{Error, Reply, Request, SilentSession};
use serde::Serialize;
use serde_json::json;

use crate::cluster::{ATTEMPT_TIMEOUT, Cluster, TIMEOUT, volumes};
use crate::status::render::list;
use crate::terminal::{Output, bytes, plural, printable, span};

/// A session's locks outlast its lease by 17 s at most, while its last writes may land.
const LATE_WRITES_TIMEOUT: Duration = Duration::from_secs(30);

/// All the expired sessions that came from one address.
#[derive(Serialize)]
pub struct SilentHost {
    /// The IP address, or the ID of a session whose address is not known.
    host: String,
    silent_seconds: u64,
    /// The deleted files that are kept in case it has them open.
    kept_files: u64,
    kept_bytes: u64,
}

fn host_of(session: &SilentSession) -> String {
    session.address.map_or_else(|| session.client.to_string(), |address| address.to_canonical().to_string())
}

fn sessions_of(
    cluster: &Cluster,
    status: &Status,
    volume: u32,
    limit: Duration,
) -> Result<Vec<SilentSession>> {
    let (leader, deadline) = (cluster.meta(status, volume)?, Instant::now() + limit);
    match leader.call_blocking(&Request::SilentSessions, ATTEMPT_TIMEOUT, deadline)?? {
        Reply::SilentSessions(sessions) => Ok(sessions),
        other => bail!("the meta server answered {other:?}"),
    }
}

/// Those that keep the most come first.
fn by_host(sessions: impl IntoIterator<Item = SilentSession>) -> Vec<SilentHost> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    sessions.into_iter().for_each(|session| groups.entry(host_of(&session)).or_default().push(session));
    let mut hosts = Vec::from_iter(groups.into_iter().map(|(host, sessions)| SilentHost {
        host,
        silent_seconds: sessions.iter().map(|it| it.silent_seconds).min().unwrap_or(0),
        kept_files: sessions.iter().map(|it| it.kept_files).sum(),
        kept_bytes: sessions.iter().map(|it| it.kept_bytes).fold(0, u64::saturating_add),
    }));
    hosts.sort_by_key(|host| std::cmp::Reverse(host.kept_bytes));
    hosts
}

/// Leaves out the volumes that do not answer, which the status reports anyway.
pub fn fetch(cluster: &Cluster, status: &Status) -> Vec<SilentHost> {
    let leaders = status.metas.iter().filter(|meta| meta.usage.is_some_and(|it| it.expired_sessions > 0));
    by_host(
        leaders.flat_map(|meta| {
            sessions_of(cluster, status, meta.volume, 2 * ATTEMPT_TIMEOUT).unwrap_or_default()
        }),
    )
}

/// Empty unless a host keeps files.
pub fn render(hosts: &[SilentHost]) -> String {
    let describe = |host: &SilentHost| {
        let (files, silence) = (plural(host.kept_files, "deleted file"), span(host.silent_seconds));
        format!("{}: silent for {silence}, keeps {files} of {}", host.host, bytes(host.kept_bytes))
    };
    list(
        "Silent hosts that may have deleted files open. If one is dead, `catena forget --host HOST` frees them",
        hosts.iter().filter(|host| host.kept_files > 0).map(describe).collect(),
    )
}

/// Ends the host's expired sessions in every volume. Its sessions that are being renewed are left alone.
pub fn forget(cluster: &Cluster, host: &str, output: Output) -> Result<()> {
    let (status, mut own) = (cluster.status()?, Vec::new());
    for volume in volumes(&status)? {
        let all = sessions_of(cluster, &status, volume, TIMEOUT).with_context(|| {
            format!("nothing was changed: cannot list the silent hosts of volume {volume}")
        })?;
        own.extend(all.into_iter().filter(|it| host_of(it) == host).map(|session| (volume, session)));
    }
    ensure!(
        !own.is_empty(),
        "nothing was changed: no host {} has been silent past its lease. `catena status --json` lists those that have",
        printable(host)
    );
    for (volume, session) in &own {
        end(cluster, &status, *volume, session)
            .with_context(|| format!("cannot end the host's session with volume {volume}"))?;
    }
    let ended = by_host(own.into_iter().map(|(_, session)| session)).remove(0);
    let text = format!(
        "{host} is forgotten, and no longer keeps {} of {}. If it returns, its open files give EIO.",
        plural(ended.kept_files, "deleted file"),
        bytes(ended.kept_bytes)
    );
    output.report(&json!({ "host": ended, "state": "forgotten" }), text)
}

fn end(cluster: &Cluster, status: &Status, volume: u32, session: &SilentSession) -> Result<()> {
    let (leader, began) = (cluster.meta(status, volume)?, Instant::now());
    let request = Request::EndSilentSession(session.client);
    loop {
        match leader.call_blocking(&request, TIMEOUT, Instant::now() + TIMEOUT)? {
            Ok(_) => return Ok(()),
            Err(Error::Busy) if began.elapsed() < LATE_WRITES_TIMEOUT => {
                std::thread::sleep(Duration::from_millis(250))
            }
            Err(Error::Invalid) => bail!("the host has returned"),
            Err(error) => return Err(error.into()),
        }
    }
}
