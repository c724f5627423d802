//! One term as leader: drives a [`Volume`] with the clock, the store and the worker.
//!
//! The volume is under one lock, which is never held across I/O. Requests do not wait for the lock. They are
//! queued in an [`Inbox`] that one task at a time serves, so the runtime's other threads stay free to keep
//! connections alive. One thread commits, so each group holds whatever arrived while the one before it was on
//! its way.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use catena_chunk_client::ChunkClient;
use catena_monitor::Histogram;
use catena_os::collections::HashMap;
use catena_os::{Condvar, Mutex, thread};
use catena_store::{Batch, Deposed, Leader};
use catena_types::Moment;
use catena_wire::meta::{Error, LogPosition, Request, Response, Timestamp, VolumeId};
use catena_wire::task::{sleep, timeout};
use catena_wire::{CredentialsId, Peer, Scope, task};
use tokio::sync::{Notify, oneshot, watch};

use crate::drive_witnesses::{Absences, Fleet, Interruption, Need, Recorder, Roster};
use crate::inbox::{Inbox, Turn};
use crate::log::Writer;
use crate::rollbacks::OwnVolume;
use crate::stalled_commits::CommitWatch;
use crate::tree::Tree;
use crate::volume::{Job, OnProgress, Output, Settings, Supply, TICK, Ticket, Time, Volume};
use crate::witnesses::{WITNESS_WAIT, Witnesses};
use crate::worker;

/// How long an answer waits for proof that this server still leads, before the client is sent elsewhere.
const VALIDITY_WAIT: Duration = Duration::from_millis(200);
/// A task that waits this long for a thread is starved. A renewal takes several tasks to reach the inbox, and more if its
/// client has given up and connects again.
const STARVED_AFTER: Duration = Duration::from_millis(300);
/// How often the thread that commits looks after the witnesses, while there is nothing to commit.
const IDLE_INTERVAL: Duration = Duration::from_millis(50);

/// A volume and its leader lease, shared by the tasks and threads of one term.
pub struct Term {
    pub leader: Leader,
    pub chunks: ChunkClient,
    pub volume: VolumeId,
    state: Mutex<State>,
    inbox: Mutex<Inbox<Queued>>,
    /// There is something to commit, or the term has ended.
    changed: Condvar,
    ended: AtomicBool,
    durable_revision: AtomicU64,
    commit_watch: CommitWatch,
    pub witnesses: Witnesses,
    pub absences: Arc<Absences>,
    /// The manager's latest list of drives, until the [`Recorder`] takes it.
    pub new_fleet: Mutex<Option<Fleet>>,
    /// The leader's [lapses](Leader::lapses) when the drives last vouched for its log. `None` until they have recorded
    /// what it has inherited.
    witnessed: watch::Sender<Option<u64>>,
    began: Moment,
    awaits_witnesses: AtomicBool,
    /// A witness has seen changes that this leader lacks.
    contradicted: Notify,
    pub inspections_wanted: Notify,
    pub chain_report_wanted: Notify,
    /// The manager has found that the volume's chunks take far more than its quota.
    pub is_overfull: AtomicBool,
}

struct State {
    volume: Volume,
    waiting: HashMap<Ticket, oneshot::Sender<Response>>,
    tickets: u64,
}

impl State {
    fn serve(&mut self, (input, sender): Queued) {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.waiting.insert(ticket, sender);
        let Some((scope, id, address, request)) = input else { return self.volume.barrier(ticket) };
        let joiner = if let Request::Join(join) = &request { Some(join.client) } else { None };
        self.volume.request_within(&scope, id, ticket, request, now());
        joiner.inspect(|&client| self.volume.record_address(&scope, client, address));
    }
}

/// A request with its sender, or `None` for a barrier.
type Input = Option<(Scope, CredentialsId, IpAddr, Request)>;
/// With the channel for its answer.
type Queued = (Input, oneshot::Sender<Response>);

fn now() -> Time {
    Time { moment: Moment::now(), wall: Timestamp::now() }
}

impl Term {
    pub fn new(
        leader: Leader,
        chunks: ChunkClient,
        settings: Settings,
        tree: Tree,
        log: Writer,
        witnesses: Witnesses,
        absences: Arc<Absences>,
    ) -> Arc<Self> {
        let awaits_witnesses = AtomicBool::new(!leader.saw_predecessor());
        let durable_revision = log.revision().into();
        let mut volume = Volume::new(settings, leader.term(), tree, log, now());
        volume.set_supply(Supply::Awaited);
        volume.learn_abandoned_chains(chunks.abandoned_chains());
        let working = leader.clone();
        volume.on_progress = OnProgress(Box::new(move || working.record_progress()));
        let state = Mutex::new(State { volume, waiting: HashMap::default(), tickets: 0 });
        Arc::new(Self {
            leader,
            chunks,
            volume: settings.volume,
            state,
            inbox: Mutex::default(),
            changed: Condvar::new(),
            ended: AtomicBool::new(false),
            durable_revision,
            commit_watch: CommitWatch::default(),
            witnesses,
            absences,
            new_fleet: Mutex::default(),
            witnessed: watch::Sender::new(None),
            began: Moment::now(),
            awaits_witnesses,
            contradicted: Notify::new(),
            inspections_wanted: Notify::new(),
            chain_report_wanted: Notify::new(),
            is_overfull: AtomicBool::new(false),
        })
    }

    pub fn number(&self) -> u64 {
        self.leader.term()
    }

    pub fn durable_revision(&self) -> u64 {
        self.durable_revision.load(Ordering::Relaxed)
    }

    pub fn position(&self) -> LogPosition {
        self.witnesses.position(self.durable_revision())
    }

    /// If the store may have been restarted, waits until the running clients have joined, and so have checked it.
    pub async fn await_witnesses(self: &Arc<Self>) {
        while self.awaits_witnesses.load(Ordering::Relaxed) {
            if Moment::now() - self.began >= WITNESS_WAIT
                || !self.with_volume(|volume| volume.awaits_claims())
            {
                self.awaits_witnesses.store(false, Ordering::Relaxed);
            } else {
                sleep(TICK).await;
            }
        }
    }

    /// Whether the drives have vouched for this leader's log since it last lapsed.
    pub fn is_witnessed(&self) -> bool {
        *self.witnessed.borrow() == Some(self.leader.lapses())
    }

    pub fn set_witnessed(&self, lapses: u64) {
        self.witnessed.send_if_modified(|witnessed| witnessed.replace(lapses) != Some(lapses));
    }

    fn may_answer(&self) -> bool {
        self.leader.is_valid(Moment::now()) && self.is_witnessed()
    }

    async fn until_it_may_answer(&self) -> Result<(), Deposed> {
        let mut witnessed = self.witnessed.subscribe();
        loop {
            self.leader.valid().await?;
            if self.is_witnessed() {
                return Ok(());
            }
            self.changed.notify_one();
            witnessed.changed().await.map_err(|_| Deposed)?;
        }
    }

    /// Stops serving at once, because a witness has seen changes that this leader lacks.
    pub fn contradict(&self) {
        self.end();
        self.contradicted.notify_one();
    }

    pub async fn until_contradicted(&self) {
        self.contradicted.notified().await;
    }

    /// The thread ends with the term.
    pub fn start_committing(self: &Arc<Self>, roster: Roster, commits: Arc<Histogram>) -> io::Result<()> {
        let term = self.clone();
        let commit = move || {
            if term.commit_for_ever(roster, &commits) == Err(Interruption::Contradicted) {
                term.contradict();
            }
        };
        thread::Builder::new().name("commit".into()).spawn(commit).map(drop)
    }

    /// Returns when the leader has been deposed.
    pub async fn run(self: &Arc<Self>) {
        tokio::select! {
            biased;
            () = self.leader.deposed() => {}
            () = self.tick_for_ever() => {}
            never = self.commit_watch.count_for_ever(&self.leader) => match never {},
            never = self.leader.renew_while_working(|| drop(self.state.lock())) => match never {},
        }
    }

    /// Fails every waiting request with `NotLeader`, so that its client looks for the next leader.
    pub fn end(&self) {
        let mut state = self.state.lock();
        self.ended.store(true, Ordering::Relaxed);
        state.waiting.clear();
        self.changed.notify_one();
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(Ordering::Relaxed)
    }

    pub async fn request(self: &Arc<Self>, sender: &Peer, request: Request) -> Response {
        self.ask(Some((sender.scope, sender.id, sender.address.ip(), request))).await
    }

    /// Waits until every change so far is durable, and this server has proved that it still leads.
    pub async fn barrier(self: &Arc<Self>) -> Response {
        self.ask(None).await
    }

    /// Blocks on a [`Self::barrier`], and returns whether it succeeded. For threads outside the runtime.
    pub fn confirm(self: &Arc<Self>) -> bool {
        task::block_on(self.barrier()).is_ok()
    }

    pub fn with_volume<T>(self: &Arc<Self>, action: impl FnOnce(&mut Volume) -> T) -> T {
        self.with_state(|state| action(&mut state.volume))
    }

    async fn ask(self: &Arc<Self>, input: Input) -> Response {
        let (sender, answer) = oneshot::channel();
        let is_being_served = {
            let mut inbox = self.inbox.lock();
            match input {
                Some((.., Request::Poll(_) | Request::Join(_))) => {
                    inbox.push_renewal((input, sender), Moment::now())
                }
                _ => inbox.push((input, sender)),
            }
            std::mem::replace(&mut inbox.is_being_served, true)
        };
        if !is_being_served {
            self.serve_inbox();
        }
        let response = answer.await.map_err(|_| Error::NotLeader)?;
        let leads =
            self.may_answer() || timeout(VALIDITY_WAIT, self.until_it_may_answer()).await == Ok(Ok(()));
        if leads { response } else { Err(Error::NotLeader) }
    }

    /// Serves one batch of requests, and leaves the rest to a new task.
    fn serve_inbox(self: &Arc<Self>) {
        self.with_state(|state| {
            // Taken under the lock, so that no tick misses a renewal that is neither in the inbox nor served.
            let Turn { renewals, others } = self.inbox.lock().take_turn();
            for (arrived, renewal) in renewals.into_iter().filter(|_| !self.has_ended()) {
                state.volume.set_unread_since(Some(arrived));
                state.serve(renewal);
            }
            state.volume.set_unread_since(self.inbox.lock().unread_since());
            others.into_iter().filter(|_| !self.has_ended()).for_each(|other| state.serve(other));
        });
        let mut inbox = self.inbox.lock();
        inbox.is_being_served = !inbox.is_empty();
        if inbox.is_being_served {
            let term = self.clone();
            task::spawn(async move { term.serve_inbox() });
        }
    }

    /// Runs `action` under the lock. Then sends the replies and starts the jobs that the volume has released, and wakes
    /// [`Self::commit_for_ever`] if there are changes to save.
    fn with_state<T>(self: &Arc<Self>, action: impl FnOnce(&mut State) -> T) -> T {
        let (mut replies, mut jobs) = (Vec::new(), Vec::new());
        let mut state = self.state.lock();
        state.volume.set_unread_since(self.inbox.lock().unread_since());
        let result = action(&mut state);
        for output in state.volume.take_outputs() {
            match output {
                Output::Reply(ticket, response) => {
                    replies.extend(state.waiting.remove(&ticket).zip(Some(response)))
                }
                Output::Job(job) => jobs.push(job),
            }
        }
        if state.volume.wants_inspections() {
            self.inspections_wanted.notify_one();
        }
        if state.volume.wants_chain_report() {
            self.chain_report_wanted.notify_one();
        }
        let wants_commit = state.volume.wants_commit();
        drop(state);

        if wants_commit {
            self.changed.notify_one();
        }
        replies.into_iter().for_each(|(sender, response)| drop(sender.send(response)));
        jobs.into_iter().for_each(|job| self.start(job));
        result
    }

    /// A job needs no proof of leadership: whatever a deposed leader writes, its successor fences or ignores.
    fn start(self: &Arc<Self>, job: Job) {
        let term = self.clone();
        task::spawn_blocking(move || {
            let result = worker::perform(&term.chunks, &OwnVolume(&term), &job, &|| term.has_ended());
            if !term.has_ended() {
                term.with_volume(|volume| volume.finished(job.inode, result, now()));
            }
        });
    }

    /// Saves the volume's changes in the store, a group at a time. A reply is held until the changes that it depends on
    /// are saved: `Volume::committed` releases it, and [`Self::with_state`] sends it. Before that, drives record the
    /// log's position, so that they can show if the store loses the changes.
    fn commit_for_ever(self: &Arc<Self>, roster: Roster, commits: &Histogram) -> Result<(), Interruption> {
        let mut drives = Recorder::new(self, roster);
        drives.record(Need::before_answering(false))?;
        loop {
            let Some((batches, revision, need)) = self.next_group(drives.wants_commit()) else {
                drives.tend()?;
                continue;
            };
            self.leader.use_format_level(self.chunks.format_level());
            let _timer = commits.time();
            batches
                .into_iter()
                .try_for_each(|batch| self.commit_watch.time(|| self.leader.commit_blocking(batch)))?;
            self.durable_revision.store(revision, Ordering::Relaxed);
            drives.record(need)?;
            self.with_volume(Volume::committed);
        }
    }

    /// Waits a moment for changes to commit, and seals them. If the witnesses want a commit, it seals even none.
    fn next_group(&self, is_wanted: bool) -> Option<(Vec<Batch>, u64, Need)> {
        let mut state = self.state.lock();
        if !is_wanted && !state.volume.wants_commit() {
            self.changed.wait_for(&mut state, IDLE_INTERVAL);
        }
        let volume = &mut state.volume;
        let batches = (!self.has_ended() && (is_wanted || volume.wants_commit())).then(|| volume.seal())?;
        Some((
            batches,
            volume.revision(),
            if is_wanted || volume.needs_witnesses() { Need::Record } else { Need::Nothing },
        ))
    }

    /// There are no ticks while the leader may not answer, so that no session expires because the volume has
    /// no leader.
    async fn tick_for_ever(self: &Arc<Self>) {
        let mut was_starved = false;
        while self.until_it_may_answer().await.is_ok() {
            self.with_volume(|volume| {
                if was_starved {
                    volume.record_starvation();
                }
                if self.leader.is_outbid() {
                    volume.postpone_expiry(Moment::now());
                }
                volume.raise_format_level(self.chunks.format_level());
                volume.learn_abandoned_chains(self.chunks.abandoned_chains());
                volume.tick(now());
            });
            let due = Moment::now() + TICK;
            sleep(TICK).await;
            was_starved = Moment::now() - due >= STARVED_AFTER;
        }
    }
}
