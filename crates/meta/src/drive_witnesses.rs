//! Hears the drives on which earlier leaders have recorded the position of the volume's log.
//!
//! A leader records each position on two or three servers before it releases the replies. Nothing says which, so every
//! server is asked: by a new process, before a takeover if etcd may have restarted, and in each term until all have answered.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::bail;
use catena_chunk_client::ChunkClient;
use catena_types::heartbeat::TermPosition;
use catena_wire::manager::{Request, Response, ServerStatus, Status};
use catena_wire::meta::LogPosition;
use catena_wire::storage::WITNESSES;
use tokio::time::sleep;

use crate::lineage::{LineageGuard, UNKNOWN_ANSWER};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// For servers that the manager does not hear either, and for the last one. A failover would otherwise wait for the dead.
const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
const STARTING_INTERVAL: Duration = Duration::from_millis(200);
const LEADING_INTERVAL: Duration = Duration::from_secs(1);
/// While a leader waits for servers, it asks the manager for their addresses once in so many rounds.
const ROUNDS_PER_STATUS: usize = 30;
/// How long members of chains get to answer if the manager does not wait for them. It may have heard them last just
/// before they lost power, or first just before they are asked.
const GRACE: Duration = Duration::from_secs(5);

/// One round of questions to all storage servers, and the repeats for those that do not answer.
pub struct DriveWitnesses<'a> {
    guard: &'a LineageGuard<'a>,
    chunks: &'a ChunkClient,
    /// The servers that have answered for all their drives.
    heard: BTreeSet<SocketAddr>,
    /// Those that have answered at all.
    reached: BTreeSet<SocketAddr>,
}

impl<'a> DriveWitnesses<'a> {
    pub fn new(guard: &'a LineageGuard<'a>, chunks: &'a ChunkClient) -> Self {
        Self { guard, chunks, heard: BTreeSet::new(), reached: BTreeSet::new() }
    }

    /// Passes on the positions that the servers have. If every witness may be among servers that have yet to return from a
    /// power cut, it waits for them, for as long as their chains do.
    pub async fn hear_before_campaign(mut self, remember: impl Fn(LogPosition)) -> anyhow::Result<()> {
        let (began, mut has_warned) = (Instant::now(), false);
        let mut last_awaited = began;
        loop {
            let status = self.status().await?;
            self.ask(&status, SHORT_TIMEOUT).await?.into_iter().for_each(&remember);
            let silent = self.silent(&status);
            if silent.len() >= WITNESSES
                && status.servers.iter().any(|it| it.up && silent.contains(&it.address))
            {
                self.ask(&status, ANSWER_TIMEOUT).await?.into_iter().for_each(&remember);
            }
            if self.awaited(&status, false) >= WITNESSES {
                last_awaited = Instant::now();
            }
            let silent = self.awaited(&status, last_awaited.elapsed() < GRACE);
            if silent < WITNESSES {
                return Ok(());
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    silent,
                    "waiting for storage servers, which may know of changes that the store has lost; start them, or \
                     see `catena trust`"
                );
            }
            sleep(STARTING_INTERVAL.max(began.elapsed() / 10).min(LEADING_INTERVAL)).await;
        }
    }

    /// Returns if a server, however late it comes, has a position for which `is_lacking` holds.
    pub async fn until_contradicted(
        mut self,
        is_lacking: impl Fn(LogPosition) -> bool,
    ) -> anyhow::Result<()> {
        loop {
            let status = self.status().await?;
            for _ in 0..ROUNDS_PER_STATUS {
                if self.ask(&status, ANSWER_TIMEOUT).await?.into_iter().any(&is_lacking) {
                    return Ok(());
                }
                if self.silent(&status).is_empty() {
                    return std::future::pending().await;
                }
                sleep(LEADING_INTERVAL).await;
            }
        }
    }

    async fn status(&self) -> anyhow::Result<Box<Status>> {
        let Response::Status(status) = self.guard.ask(&Request::Status).await? else { bail!(UNKNOWN_ANSWER) };
        Ok(status)
    }

    fn silent(&self, status: &Status) -> Vec<SocketAddr> {
        status.servers.iter().map(|server| server.address).filter(|it| !self.heard.contains(it)).collect()
    }

    /// How many of the silent servers the manager waits for, and with `has_grace` also the members that have not been
    /// reached. A large cluster always has others: servers that died long ago, or have a drive that did.
    fn awaited(&self, status: &Status, has_grace: bool) -> usize {
        let is_late = |server: &ServerStatus| {
            !self.reached.contains(&server.address) && server.targets.iter().any(|it| it.chains > 0)
        };
        let silent = status.servers.iter().filter(|server| !self.heard.contains(&server.address));
        silent.filter(|it| status.awaited_servers.contains(&it.name) || has_grace && is_late(it)).count()
    }

    async fn ask(&mut self, status: &Status, limit: Duration) -> anyhow::Result<Vec<LogPosition>> {
        let (chunks, volume, servers) = (self.chunks.clone(), self.guard.volume.0, self.silent(status));
        let answers = tokio::task::spawn_blocking(move || chunks.positions(volume, &servers, limit)).await?;
        self.reached.extend(answers.iter().map(|(address, _)| *address));
        self.heard.extend(answers.iter().filter(|(_, it)| it.is_complete).map(|(address, _)| *address));
        let positions = answers.into_iter().flat_map(|(_, answer)| answer.terms);
        Ok(positions.map(|TermPosition { term_id, lineage }| LogPosition { lineage, term_id }).collect())
    }
}
