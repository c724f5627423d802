//! Asks a volume's witnesses for their positions, before a server campaigns on a store that may have restarted.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_chunk_client::ChunkClient;
use catena_types::heartbeat::TermPosition;
use catena_types::{Moment, TargetId};
use catena_wire::manager::ServerStatus;
use catena_wire::meta::LogPosition;
use catena_wire::storage::{Positions, Request, WITNESSES};
use catena_wire::task;
use catena_wire::task::{sleep, timeout};

use super::fleet::{Fleet, witness};
use super::roster::{Witness, unheard_quorum};
use super::{Absences, Roster};
use crate::OnDrop;
use crate::lineage::LineageGuard;
use crate::log::has_reached;

/// The wait for answers starts short, so that a dead witness delays a failover only a little.
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What is needed to hear the witnesses. `remember` gets every position that they have.
pub struct Hearing<'a, F> {
    pub guard: &'a LineageGuard<'a>,
    pub chunks: &'a ChunkClient,
    pub absences: &'a Absences,
    pub remember: F,
}

impl<F: Fn(LogPosition)> Hearing<'_, F> {
    /// Returns once one of the drives that it has heard must have the last position, however long that takes.
    pub async fn hear_enough(&self) -> anyhow::Result<()> {
        let _end = OnDrop(|| self.absences.report(Vec::new(), true));
        let (mut limit, mut fleet) = (FIRST_TIMEOUT, None);
        loop {
            let roster = Roster::load(self.guard.role).await?;
            let awaited = if roster.current.is_empty() {
                self.ask_every_server(limit).await?
            } else {
                self.ask_named(&roster, fleet.as_ref(), limit).await?
            };
            if awaited.is_empty() {
                return Ok(());
            }
            if limit > FIRST_TIMEOUT {
                self.absences.report(awaited, true);
            }
            sleep(RETRY_PAUSE.max(limit / 4)).await;
            // A server may have come back at another address.
            if let Ok(status) = timeout(limit, self.guard.status()).await {
                fleet = Fleet::of(&*status?, Moment::ZERO, self.guard.volume);
            }
            limit = MAX_TIMEOUT.min(2 * limit);
        }
    }

    /// Returns the witnesses that are still needed.
    async fn ask_named(
        &self,
        roster: &Roster,
        fleet: Option<&Fleet>,
        limit: Duration,
    ) -> anyhow::Result<Vec<Witness>> {
        let latest = |named: &Witness| {
            fleet.and_then(|it| it.get(named.target)).map_or(named, |it| &it.witness).clone()
        };
        let volume = self.guard.volume.0;
        let request = move |target| Request::DrivePositions { volume, target };
        let answers = self.ask(roster.current.iter().map(latest).collect(), request, limit).await?;
        let lineage_id = self.guard.lineage_id().await?;
        let lineages = answers.iter().flat_map(|(_, it)| &it.terms).map(|it| it.lineage);
        let latest = lineages.filter(|it| Some(it.lineage_id) == lineage_id).map(|it| it.revision).max();
        if !has_reached(self.guard.role, latest.unwrap_or(0)).await {
            // The store will be refused, whatever the others know.
            return Ok(Vec::new());
        }
        // Each had a position when it was named, so one that has none has lost its record, as an emptied drive has.
        let (blank, heard): (Vec<_>, Vec<_>) = answers.iter().partition(|(_, it)| it.terms.is_empty());
        let mut heard = BTreeMap::from_iter(heard.iter().map(|(target, it)| (*target, it.is_complete)));
        heard.extend(self.absences.dismissed().into_iter().map(|target| (target, true)));
        Ok(unheard_quorum(
            &roster.current,
            |it| heard.get(&it.target).copied(),
            |it| {
                blank.iter().any(|(target, _)| *target == it.target)
                    || fleet.is_some_and(|fleet| fleet.get(it.target).is_none())
            },
        ))
    }

    /// For a store below the level of [named witnesses](catena_types::Feature::NamedWitnesses). Nothing says which servers
    /// matter, and a large cluster always has dead ones. So only those count that are up, or that chains wait for too.
    async fn ask_every_server(&self, limit: Duration) -> anyhow::Result<Vec<Witness>> {
        let (status, volume) = (self.guard.status().await?, self.guard.volume.0);
        let stand_in = |server: &ServerStatus| Some(witness(server, server.targets.first()?.id, None));
        let everyone = status.servers.iter().filter_map(stand_in).collect();
        let answers = self.ask(everyone, move |_| Request::Positions(volume), limit).await?;
        let dismissed = self.absences.dismissed();
        let awaited = Vec::from_iter(status.servers.iter().filter_map(|server| {
            let witness = stand_in(server).filter(|it| !dismissed.contains(&it.target))?;
            let is_expected = status.awaited_servers.contains(&server.name);
            let answer = answers.iter().find(|(target, _)| *target == witness.target);
            answer
                .map_or(server.up || is_expected, |(_, it)| is_expected && !it.is_complete)
                .then_some(witness)
        }));
        Ok(if awaited.len() >= WITNESSES { awaited } else { Vec::new() })
    }

    async fn ask(
        &self,
        witnesses: Vec<Witness>,
        request: impl Fn(TargetId) -> Request + Send + 'static,
        limit: Duration,
    ) -> anyhow::Result<Vec<(TargetId, Positions)>> {
        let chunks = self.chunks.clone();
        let ask_all = move || {
            let mut calls = chunks.witness_calls();
            witnesses.iter().for_each(|it| calls.start(it.target, it.address, request(it.target)));
            calls.answers_within(limit)
        };
        let answers = task::spawn_blocking(ask_all).await?;
        for &TermPosition { term_id, lineage } in answers.iter().flat_map(|(_, it)| &it.terms) {
            (self.remember)(LogPosition { lineage, term_id });
        }
        Ok(answers)
    }
}
