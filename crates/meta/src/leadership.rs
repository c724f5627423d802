//! A meta server's main loop: follow the log, win an election, lead until deposed, and start again.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use catena_chunk_client::ChunkClient;
use catena_monitor::Encoder;
use catena_os::{Mutex, clock};
use catena_store::{Leader, Role};
use catena_types::Era;
use catena_types::heartbeat::Lineage;
use catena_wire::manager::{self, ANNOUNCE_INTERVAL, MetaServer};
use catena_wire::meta::{BackupPage, Error, LogPosition, Meta, Reply, Request, Response};
use catena_wire::task::{self, sleep, timeout};
use catena_wire::upgrade::LevelFollower;
use catena_wire::{Credentials, Handler, Peer, conditions};
use tokio::sync::watch;

use crate::drive_witnesses::{Absences, Hearing, Roster, watch_fleet};
use crate::encoded_pages::EncodedPages;
use crate::lineage::LineageGuard;
use crate::log::{Page, Reader, SLACK_BYTES, read_page};
use crate::metrics::{CallRate, Metrics};
use crate::relay::Relay;
use crate::term::Term;
use crate::volume::Settings;
use crate::witnesses::{PositionSigner, Witnesses};
use crate::{OnDrop, collector};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
/// How long a standby holds a poll, in case it is about to lead. If thousands of clients were refused at
/// once, their retries would delay its election.
const ELECTION_WAIT: Duration = Duration::from_millis(200);
const USAGE_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const SCHEDULE_FAILS: &str = "snapshot_schedule_fails";
const SNAPSHOT_INCOMPLETE: &str = "snapshot_incomplete";
const UNANNOUNCED: &str = "meta_refused";
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(300);
/// A leader that cannot reach its witnesses stays out of the election for this long.
const GIVE_WAY_FOR: Duration = Duration::from_secs(1);
/// The standby may do no better, so a server gives way at most this often.
const GIVE_WAY_INTERVAL: Duration = Duration::from_secs(20);

/// One meta server: it stands by or leads, and passes requests to the current term.
pub struct Leadership {
    address: SocketAddr,
    role: Role,
    chunks: ChunkClient,
    settings: Settings,
    term: watch::Sender<Option<Arc<Term>>>,
    signer: PositionSigner,
    /// Where this server's last term ended, as it is a witness too, and what the drives have had since.
    seen: Mutex<Vec<LogPosition>>,
    pub absences: Arc<Absences>,
    gave_way_at: Mutex<Option<Instant>>,
    is_new_process: AtomicBool,
    was_answered: AtomicBool,
    relay: Relay,
    pages: EncodedPages,
    metrics: Metrics,
}

impl Leadership {
    pub fn new(
        address: SocketAddr,
        credentials: Credentials,
        role: Role,
        chunks: ChunkClient,
        settings: Settings,
    ) -> Self {
        let (term, relay) = (watch::Sender::new(None), Relay::new(settings.volume));
        Self {
            address,
            role,
            chunks,
            settings,
            term,
            signer: PositionSigner::new(credentials),
            seen: Mutex::default(),
            absences: Absences::new(settings.volume).into(),
            gave_way_at: Mutex::default(),
            is_new_process: AtomicBool::new(true),
            was_answered: AtomicBool::new(false),
            relay,
            pages: EncodedPages::default(),
            metrics: Metrics::default(),
        }
    }

    pub fn measure(&self, encoder: &mut Encoder) {
        let term = self.term.borrow().clone();
        let led = term.map(|term| term.with_volume(|volume| (volume.usage(), volume.load())));
        self.metrics.measure(self.settings.volume, led, encoder);
    }

    /// The handle of the current term, if this server leads.
    pub fn leader(&self) -> Option<Leader> {
        self.term.borrow().as_ref().map(|term| term.leader.clone())
    }

    pub fn level_follower(&self) -> &LevelFollower {
        self.chunks.level_follower()
    }

    /// Fails if this release is too old for the cluster. It waits for a manager.
    async fn report_release(&self, is_loading: bool) -> anyhow::Result<()> {
        let follower = self.level_follower();
        follower.set_loading(is_loading);
        match self.lineage_guard().ask(&follower.request()).await? {
            manager::Response::FormatLevel(level) => follower.learn(level.check_known()?),
            other => anyhow::bail!("told of this server's release, the manager answered {other:?}"),
        }
        Ok(())
    }

    /// Stands by or leads, until the server must exit.
    pub async fn run(self: &Arc<Self>) -> anyhow::Result<()> {
        let announcer = task::spawn(self.clone().announce());
        let _stop = OnDrop(|| announcer.abort());
        loop {
            self.lead_one_term().await?;
        }
    }

    async fn lead_one_term(&self) -> anyhow::Result<()> {
        let lineage_guard = self.lineage_guard();
        let Some((leader, reader, lineage_id)) = self.stand_by(&lineage_guard).await? else { return Ok(()) };
        let witnesses =
            lineage_guard.history().await?.begin_term(Lineage { lineage_id, revision: reader.revision() });
        if self.seen.lock().iter().any(|&seen| witnesses.is_lacking(seen)) {
            return self.refuse_store(&leader, &witnesses).await;
        }
        let Ok(()) = witnesses.history.save(&leader).await else { return Ok(()) };
        let roster = Roster::load(&self.role).await?;
        let (tree, log) = reader.into_writer(SLACK_BYTES);
        let volume = self.settings.volume.0;
        tracing::info!(volume, term = leader.term(), inodes = tree.inodes.len(), "leading");
        let term = Term::new(
            leader,
            self.chunks.clone(),
            self.settings,
            tree,
            log,
            witnesses,
            self.absences.clone(),
        );
        self.term.send_replace(Some(term.clone()));
        let _end = OnDrop(|| {
            self.term.send_replace(None);
            term.end();
            *self.seen.lock() = vec![term.position()];
        });
        term.start_committing(roster, self.metrics.commits.clone())?;
        let collect_and_follow = async {
            term.await_witnesses().await;
            collector::start(&term, self.settings.volume)?;
            lineage_guard.follow(lineage_id, || term.durable_revision()).await
        };
        let may_give_way = || self.gave_way_at.lock().is_none_or(|at| clock::since(at) >= GIVE_WAY_INTERVAL);
        let is_contradicted = tokio::select! {
            biased;
            () = term.run() => false,
            () = self.watch_usage(&term) => false,
            never = crate::room_claims::renew_for_ever(&term, self.chunks.manager()) => match never {},
            never = crate::abandoned_files::watch_for_ever(&term) => match never {},
            never = crate::chain_reports::answer_for_ever(&term) => match never {},
            () = crate::rollbacks::follow(&term, self.settings.volume) => false,
            () = term.until_contradicted() => true,
            outcome = watch_fleet(&term, &lineage_guard, may_give_way) => {
                outcome?;
                self.give_way(&term).await;
                false
            }
            outcome = collect_and_follow => outcome.map(|()| true)?,
        };
        if is_contradicted {
            term.end();
            self.refuse_store(&term.leader, &term.witnesses).await?;
        }
        tracing::warn!(volume, "another server leads the volume now");
        Ok(())
    }

    async fn give_way(&self, term: &Term) {
        tracing::warn!("giving way to a standby, because this leader cannot reach the volume's witnesses");
        *self.gave_way_at.lock() = Some(clock::now());
        term.end();
        self.term.send_replace(None);
        // If the store does not answer, the term runs out by itself.
        if timeout(GIVE_WAY_FOR, term.leader.resign()).await.is_ok() {
            sleep(GIVE_WAY_FOR).await;
        }
    }

    /// A witness has seen changes that this leader lacks. If a successor made them, the commit fails, and all is well.
    /// Otherwise the store is an old copy.
    async fn refuse_store(&self, leader: &Leader, witnesses: &Witnesses) -> anyhow::Result<()> {
        let mut history = witnesses.history.clone();
        history.is_old_copy = true;
        history.save(leader).await.map_or(Ok(()), |()| Err(self.lineage_guard().old_copy()))
    }

    /// Loads the volume before it campaigns, so that a standby that is ready wins over one that is not.
    /// Returns `None` if it was deposed as soon as it was elected.
    async fn stand_by(
        &self,
        lineage_guard: &LineageGuard<'_>,
    ) -> anyhow::Result<Option<(Leader, Reader, u64)>> {
        let (mut reader, began) = (Reader::default(), clock::now());
        self.role.check_members().await?;
        // Before the log is read, since the formats of a higher level would look like damage.
        self.report_release(true).await?;
        let lineage_id = lineage_guard.check(&mut reader).await?;
        // A volume that is new has nothing to lose yet.
        let hear_drives =
            |is_new: bool| async move { if is_new { Ok(()) } else { self.hear_drives(lineage_guard).await } };
        if self.is_new_process.swap(false, Ordering::Relaxed) {
            self.role.check_for_loss(hear_drives(lineage_id.is_none())).await?;
        }
        self.report_release(false).await?;
        tracing::info!(volume = self.settings.volume.0, took = ?clock::since(began), "loaded; standing by");
        // A new volume starts in the current era, because an earlier volume with this number may have been
        // lost, and a restored manager would not know of it.
        let era = if reader.revision() == 0 { lineage_guard.era().await? } else { Era::default() };
        let address = self.address.to_string();
        let follow = async {
            loop {
                sleep(FOLLOW_INTERVAL).await;
                if let Err(error) = reader.catch_up(&self.role).await {
                    return error;
                }
            }
        };
        let leader = tokio::select! {
            biased;
            leader = self.role.campaign_with_check(&address, era.first_term(), || hear_drives(false)) => leader?,
            error = follow => return Err(error),
        };
        leader.use_format_level(self.chunks.format_level());
        reader.catch_up(&self.role).await?;
        if let Err(error) = lineage_guard.check_again(&reader).await {
            // A successor may have trimmed the log.
            return if leader.valid().await.is_ok() { Err(error) } else { Ok(None) };
        }
        let lineage_id = if lineage_id.is_some() {
            lineage_id
        } else {
            lineage_guard.establish(&leader, reader.revision()).await?
        };
        reader.begin_in(era);
        Ok(lineage_id.map(|lineage_id| (leader, reader, lineage_id)))
    }

    async fn hear_drives(&self, lineage_guard: &LineageGuard<'_>) -> anyhow::Result<()> {
        let remember = |position| {
            let mut seen = self.seen.lock();
            if !seen.contains(&position) {
                seen.push(position);
            }
        };
        Hearing { guard: lineage_guard, chunks: &self.chunks, absences: &self.absences, remember }
            .hear_enough()
            .await
    }

    /// Tells the volume how full its store is, and warns of a limit that is near or a schedule that fails.
    async fn watch_usage(&self, term: &Arc<Term>) {
        let mut warning_due = clock::now();
        let _clear = OnDrop(|| [SCHEDULE_FAILS, SNAPSHOT_INCOMPLETE].into_iter().for_each(conditions::clear));
        loop {
            if let Some(bytes) = self.role.store_bytes().await {
                term.with_volume(|volume| volume.record_store_bytes(bytes));
            }
            let schedules = term.with_volume(|volume| volume.check_schedules());
            conditions::watch(SCHEDULE_FAILS, "scheduled snapshots are not being taken", schedules);
            let snapshots = term.with_volume(|volume| volume.check_scheduled_snapshots());
            conditions::watch(SNAPSHOT_INCOMPLETE, "a schedule's newest snapshot is incomplete", snapshots);
            if clock::now() >= warning_due {
                for warning in
                    term.with_volume(|volume| volume.usage()).warnings(self.settings.volume.0.into())
                {
                    tracing::warn!("{warning}");
                    warning_due = clock::now() + WARNING_INTERVAL;
                }
            }
            sleep(USAGE_INTERVAL).await;
        }
    }

    async fn back_up(&self, term: &Arc<Term>, from: u64) -> Response {
        let epoch = term.with_volume(|volume| volume.latest_epoch());
        term.barrier().await?;
        let lineage_id = term.position().lineage.lineage_id;
        let Page { segments, next } = read_page(&self.role, from).await;
        let segments = segments.into_iter().map(Into::into).collect();
        Ok(Reply::Backup(BackupPage { lineage_id, epoch, segments, next }))
    }

    fn lineage_guard(&self) -> LineageGuard<'_> {
        LineageGuard {
            volume: self.settings.volume,
            role: &self.role,
            manager: self.chunks.manager(),
            was_answered: &self.was_answered,
        }
    }

    /// Tells the manager where this server is, and whether it leads.
    async fn announce(self: Arc<Self>) {
        let (mut changes, mut call_rate) = (self.term.subscribe(), CallRate::new());
        let mut has_failed = false;
        loop {
            let term = changes.borrow_and_update().clone();
            let usage = term.as_ref().map(|term| term.with_volume(|volume| volume.usage()));
            let (volume, number) = (self.settings.volume.0.into(), term.as_ref().map(|term| term.number()));
            let calls_per_second = call_rate.sample(&self.metrics);
            let server = MetaServer { volume, address: self.address, term: number, usage, calls_per_second };
            let request = manager::Request::AnnounceMeta(server);
            let deadline = clock::now() + 4 * ANNOUNCE_TIMEOUT;
            let answer = self.chunks.manager().call(&request, ANNOUNCE_TIMEOUT, deadline).await;
            let had_failed = std::mem::replace(&mut has_failed, answer.is_err());
            match answer {
                Ok(manager::Response::Refused(reason)) => {
                    let text = format_args!(
                        "clients cannot find this server, because the manager refuses it: {reason}"
                    );
                    conditions::raise(UNANNOUNCED, conditions::Health::Warning, text);
                }
                Ok(answer) => {
                    conditions::clear(UNANNOUNCED);
                    term.inspect(|it| {
                        it.is_overfull.store(answer == manager::Response::Overfull, Ordering::Relaxed)
                    });
                }
                Err(_) if had_failed => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot announce this server to a manager; still trying")
                }
            }
            let _ = timeout(ANNOUNCE_INTERVAL, changes.changed()).await;
        }
    }
}

/// Every member of the cluster may use the file system, as far as its scope allows.
impl Handler<Meta> for Leadership {
    async fn call(self: Arc<Self>, peer: Peer, request: Request) -> Response {
        if let Request::CheckIn(check_in) = request {
            return Ok(Reply::CheckInAck(self.role.check_in(&peer, check_in)));
        }
        let is_for_admins = matches!(
            request,
            Request::SetQuota(_)
                | Request::Backup { .. }
                | Request::KeepForBackup { .. }
                | Request::FinishRestore
                | Request::Grafts
                | Request::RecordLosses(_)
                | Request::Accept { .. }
                | Request::AwaitedWitnesses { .. }
                | Request::Layout(_)
                | Request::SilentSessions
                | Request::EndSilentSession(_)
        );
        let is_for_status_page = matches!(request, Request::Paths { .. });
        if is_for_admins && peer.role != catena_wire::Role::Admin
            || is_for_status_page && peer.role == catena_wire::Role::Client
        {
            return Err(Error::NeedsAdmin);
        }
        if let Request::AwaitedWitnesses { dismiss } = request {
            let awaited = self.absences.awaited();
            self.absences.dismiss(if dismiss { &awaited } else { &[] });
            return Ok(Reply::Witnesses(awaited.into_iter().map(|it| it.name).collect()));
        }
        if matches!(request, Request::Poll(_)) && self.term.borrow().is_none() {
            let _ = timeout(ELECTION_WAIT, self.term.subscribe().wait_for(Option::is_some)).await;
        }
        let term = self.term.borrow().clone().ok_or(Error::NotLeader)?;
        let (request, is_witness) = match request {
            Request::JoinAsWitness { seen: Some(seen), signature, .. } if term.witnesses.is_lacking(seen) => {
                // A client that cannot prove what it has seen only gets no session.
                if signature.is_some_and(|signature| self.signer.is_genuine(seen, &signature)) {
                    term.contradict();
                }
                return Err(Error::NotLeader);
            }
            Request::JoinAsWitness { join, .. } => (Request::Join(join), true),
            Request::CallAsWitness(call) => (Request::Call(call), true),
            request => (request, false),
        };
        if !matches!(request, Request::Join(_) | Request::Poll(_)) {
            term.await_witnesses().await;
        }
        let _timer = self.metrics.time(&request);
        let response = match request {
            Request::Backup { from } => self.back_up(&term, from).await,
            Request::Relay { route, write } => {
                self.relay.pass_on(term.clone(), &peer.scope, route, write).await
            }
            Request::RelayRead { chain, chunk, range } => {
                self.relay.read(term.clone(), &peer.scope, chain, chunk, range).await
            }
            request => term.request(&peer, request).await,
        };
        self.metrics.answered(&response);
        match response {
            Ok(reply) if is_witness => {
                let (position, reply) = (term.position(), self.pages.encode(reply));
                Ok(Reply::Positioned { position, reply, signature: self.signer.sign(position) })
            }
            response => response,
        }
    }
}
