//! A replica's state, its place in the chain, and what a new chain version does to both.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use catena_types::heartbeat::{Note, ReplicaNote};
use catena_types::sabotage::Bug;
use catena_types::{
    Chain, ChainVersion, ChunkId, ChunkState, Member, Moment, Payload, Refusal, TargetId, Version,
};

use crate::earlier_writers::EarlierWriters;
use crate::head::QueuedWrite;
use crate::join::Join;
use crate::propagate::Pending;
use crate::read::Queries;
use crate::source::Fetch;
use crate::{Action, Envelope, Event, Index, Message, Ticket};

/// How often the driver must pass [`Event::Tick`] to a replica that is not idle.
pub const TICK: Duration = Duration::from_millis(50);

/// Messages from a chain version that has not arrived here yet wait for it, within these bounds.
const MAX_EARLY_MESSAGES: usize = 256;
const EARLY_WAIT: Duration = Duration::from_millis(500);

/// A successor is reported as silent after this many ticks. Counting ticks rather than time keeps a replica that was
/// itself paused from reporting its successor.
const SILENT_AFTER_TICKS: u32 = 26;

/// Sizes that the simulator shrinks, so that a handful of chunks and clients reach them. Every replica of
/// a chain must have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Limits {
    /// How many chunks a resync compares at a time.
    pub page_chunks: usize,
    /// How many clients' latest writes a chunk stores. Only these are recognised after all members have restarted, so
    /// the default exceeds the hosts of a large cluster. Each takes about 20 bytes in every later write of that chunk.
    pub remembered_writers: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { page_chunks: 256, remembered_writers: 4096 }
    }
}

/// The protocol state of one target in one chain. It changes only in [`Self::step`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub(crate) me: TargetId,
    pub(crate) limits: Limits,
    pub(crate) chain: Chain,
    pub(crate) lease_until: Moment,
    pub(crate) pending: BTreeMap<ChunkId, Pending>,
    pub(crate) queue: VecDeque<QueuedWrite>,
    /// Copies that are being written to the disk. They may finish after the join that fetched them has ended.
    pub(crate) installing: BTreeSet<ChunkId>,
    pub(crate) earlier_writers: EarlierWriters,
    pub(crate) per_version: PerVersion,
    early: Vec<(Moment, Envelope, Payload)>,
}

/// Everything that starts afresh with each chain version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct PerVersion {
    pub last_sequence: u64,
    pub settled_below: Version,
    /// Commits that overtook their stages.
    pub early_commits: BTreeSet<Version>,
    /// Versions that were reported as `NoSpace`, and so must not be taken should they come again.
    pub refused: BTreeSet<Version>,
    pub queries: Queries,
    pub join: Option<Join>,
    /// Ticks since the successor's last message, counted while writes are waiting for it.
    pub unanswered_ticks: u32,
    /// A request is waiting until the manager drops the chain's heirs.
    pub blocked_by_heirs: bool,
    /// The replica cannot continue at this chain version. It serves nothing, and reports that to the manager.
    pub broken: bool,
    /// It is broken because the members before it have lost a write, so those should leave and not this one.
    pub is_ahead: bool,
}

/// The inputs of one step, and the actions that it has produced so far.
pub(crate) struct Step<'a> {
    pub now: Moment,
    pub index: &'a mut dyn Index,
    pub actions: Vec<Action>,
}

impl Step<'_> {
    pub fn refuse(&mut self, ticket: Ticket, refusal: Refusal) {
        self.actions.push(Action::Refuse { ticket, refusal });
    }
}

impl Replica {
    /// `staged` is what the drive holds staged of this chain. The replica does nothing until it gets an
    /// [`Event::Chain`].
    pub fn new(me: TargetId, staged: impl IntoIterator<Item = (ChunkId, ChunkState)>) -> Self {
        Self {
            me,
            limits: Limits::default(),
            chain: Chain::default(),
            lease_until: Moment::ZERO,
            pending: staged.into_iter().map(|(chunk, state)| (chunk, Pending::recovered(state))).collect(),
            queue: VecDeque::new(),
            installing: BTreeSet::new(),
            earlier_writers: EarlierWriters::default(),
            per_version: PerVersion::default(),
            early: Vec::new(),
        }
    }

    /// Replaces the default limits.
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// Handles one event, and returns the actions that the driver must perform.
    ///
    /// `now` must be read after the driver has locked the replica: the lease is checked at that moment, and the version
    /// that a read gets must still be current then.
    pub fn step(&mut self, now: Moment, index: &mut dyn Index, event: Event) -> Vec<Action> {
        let step = &mut Step { now, index, actions: Vec::new() };
        match event {
            Event::Chain(chain) => self.apply_chain(step, chain),
            Event::Lease { until } => self.lease_until = until,
            Event::Read { ticket, chain_version, chunk } => self.read(step, ticket, chain_version, chunk),
            Event::ReadSettled { ticket, chain_version, chunk } => {
                self.read_settled(step, ticket, chain_version, chunk)
            }
            Event::Write { ticket, chain_version, write, payload } => {
                self.write(step, chain_version, QueuedWrite { ticket, write, payload });
            }
            Event::Peer { envelope, payload } => self.receive(step, envelope, payload),
            Event::Staged { chunk } => self.staged(step, chunk),
            Event::Aborted { chunk } => self.aborted(step, chunk),
            Event::Undecided { chunk } => self.undecided(step, chunk),
            Event::Installed { chunk, fitted } => self.installed(step, chunk, fitted),
            Event::Tick => self.tick(step),
        }
        self.continue_join(step);
        if catena_types::checks_invariants() {
            self.check_invariants();
        }
        std::mem::take(&mut step.actions)
    }

    /// The newest version of the chain that the replica has applied.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Whether a tick would do nothing and no disk action is outstanding.
    pub fn is_idle(&self) -> bool {
        self.pending.values().all(|pending| pending.is_idle_orphan() && pending.readers.is_empty())
            && self.pending.values().all(|pending| pending.check_again_at.is_none())
            && self.installing.is_empty()
            && self.per_version.join.is_none()
            && self.early.is_empty()
    }

    /// Whether this replica may answer a client that knows `chain_version`.
    pub fn may_serve(&self, now: Moment, chain_version: ChainVersion) -> Result<(), Refusal> {
        self.may_serve_settled(now, chain_version)?;
        if self.chain.withholds_reads { Err(Refusal::Unavailable) } else { Ok(()) }
    }

    /// The same, for an [`Event::ReadSettled`].
    pub fn may_serve_settled(&self, now: Moment, chain_version: ChainVersion) -> Result<(), Refusal> {
        if chain_version < self.chain.version {
            return Err(Refusal::NewerChain(Box::new(self.chain.clone())));
        }
        let leased = now < self.lease_until || Bug::NoLeaseCheck.is_on();
        let current = chain_version == self.chain.version && leased;
        let is_fit = self.installing.is_empty() && !self.per_version.broken;
        if current && self.is_member() && is_fit { Ok(()) } else { Err(Refusal::Unavailable) }
    }

    /// What the next heartbeat should tell the manager.
    pub fn notes(&self) -> Vec<ReplicaNote> {
        let per_version = &self.per_version;
        let silent = self.successor().filter(|_| per_version.unanswered_ticks >= SILENT_AFTER_TICKS);
        let of_join = per_version.join.iter().filter(|_| !per_version.broken).flat_map(Join::notes);
        [
            per_version.blocked_by_heirs.then_some(Note::BlockedByHeirs),
            per_version.broken.then_some(Note::Broken),
            per_version.is_ahead.then_some(Note::Ahead),
            (self.chain.is_paused()
                && self.is_member()
                && self.pending.is_empty()
                && self.installing.is_empty())
            .then_some(Note::Quiesced),
            silent.map(|member| Note::Silent(member.target)),
        ]
        .into_iter()
        .flatten()
        .chain(of_join.copied())
        .map(|note| ReplicaNote { chain: self.chain.id, version: self.chain.version, note })
        .collect()
    }

    fn apply_chain(&mut self, step: &mut Step, chain: Chain) {
        if chain.version <= self.chain.version {
            return;
        }
        (self.chain, self.per_version) = (chain, PerVersion::default());
        if !self.is_head() {
            self.redirect_writers(step);
        }
        if !self.is_member() {
            // A joiner too: it may have missed versions in which it was not in the write path.
            self.redirect_readers(step);
            self.pending.values_mut().for_each(Pending::make_orphan);
        }
        if self.chain.joiner.is_some_and(|joiner| joiner.member.target == self.me) {
            let uncertain = self.pending.keys().filter(|_| !Bug::UncertainVersionKept.is_on());
            self.per_version.join = Some(Join::new(uncertain.chain(&self.installing).copied()));
        }
        self.roll_forward(step);
        self.admit(step);
        for (_, envelope, payload) in std::mem::take(&mut self.early) {
            self.receive(step, envelope, payload);
        }
    }

    fn receive(&mut self, step: &mut Step, envelope: Envelope, payload: Payload) {
        if envelope.version > self.chain.version && self.early.len() < MAX_EARLY_MESSAGES {
            return self.early.push((step.now, envelope, payload));
        }
        if envelope.version != self.chain.version {
            return;
        }
        let sender = |role: Option<Member>| role.filter(|member| member.target == envelope.from);
        let predecessor = sender(self.predecessor());
        let from_successor = sender(self.successor()).is_some();
        let from_tail = sender(self.chain.tail()).is_some();
        let is_tail = self.chain.tail().is_some_and(|tail| tail.target == self.me);
        let member = self.chain.members.iter().copied().find(|member| member.target == envelope.from);
        let joiner = sender(self.chain.joiner.map(|joiner| joiner.member));
        if from_successor {
            self.per_version.unanswered_ticks = 0;
        }
        if let (Some(member), Some(join)) = (member, &mut self.per_version.join) {
            join.record_message_from(member, from_tail);
        }
        match envelope.message {
            Message::Stage(stage) if predecessor.is_some() => self.on_stage(step, stage, payload),
            Message::Commit { chunk, version } if predecessor.is_some() => {
                self.on_commit(step, chunk, version)
            }
            Message::Probe { chunk, version, commit } if predecessor.is_some() => {
                self.on_probe(step, chunk, version, commit);
            }
            Message::Ack { chunk, version } if from_successor => self.on_ack(step, chunk, version),
            Message::NoSpace { chunk, version } if from_successor => self.on_no_space(step, chunk, version),
            Message::Missing { chunk, version } if from_successor => self.on_missing(step, chunk, version),
            Message::Query { nonce, chunks } if is_tail && let Some(asker) = member => {
                self.on_query(step, asker, nonce, chunks);
            }
            Message::Answer { nonce, committed } if from_tail => self.on_answer(step, nonce, committed),
            Message::List { nonce, after, with_digests } if is_tail && let Some(joiner) = joiner => {
                self.on_list(step, joiner, nonce, after, with_digests);
            }
            Message::Fetch { nonce, chunk, have, orphan, urgent }
                if let Some(joiner) =
                    joiner.filter(|_| self.sources().iter().any(|it| it.target == self.me)) =>
            {
                self.on_fetch(step, joiner, Fetch { nonce, chunk, have, orphan, urgent });
            }
            Message::Page { nonce, chunks, is_last, digests } if from_tail => {
                self.on_page(step, nonce, chunks, is_last, &digests)
            }
            Message::Confirm { nonce, chunk } if member.is_some() => self.on_confirm(step, nonce, chunk),
            Message::Behind { nonce, chunk } if member.is_some() => self.on_behind(nonce, chunk),
            Message::Keep { nonce, chunk } if member.is_some() => self.on_keep(step, nonce, chunk),
            Message::Copy { nonce, chunk, state, scope } if member.is_some() => {
                self.on_copy(step, nonce, chunk, state, scope, payload)
            }
            _ => {}
        }
    }

    fn tick(&mut self, step: &mut Step) {
        self.early.retain(|(arrived, ..)| step.now - *arrived < EARLY_WAIT);
        self.probe_overdue(step);
        self.repeat_orphan_checks(step);
        self.tick_readers(step);
        self.count_source_silence();
    }

    pub(crate) fn is_member(&self) -> bool {
        self.chain.has_member(self.me)
    }

    pub(crate) fn is_head(&self) -> bool {
        self.chain.head().is_some_and(|head| head.target == self.me)
    }

    /// Nothing may commit, or be passed on, while the chain has heirs.
    pub(crate) fn is_frozen(&self) -> bool {
        !self.chain.heirs.is_empty() && !Bug::CommitDespiteHeirs.is_on()
    }

    pub(crate) fn predecessor(&self) -> Option<Member> {
        let mut pairs = self.chain.write_path().zip(self.chain.write_path().skip(1));
        pairs.find(|(_, next)| next.target == self.me).map(|(previous, _)| previous)
    }

    pub(crate) fn successor(&self) -> Option<Member> {
        self.chain.write_path().skip_while(|member| member.target != self.me).nth(1)
    }

    pub(crate) fn envelope(&self, to: Member, message: Message) -> Envelope {
        Envelope { chain: self.chain.id, version: self.chain.version, from: self.me, to: to.target, message }
    }

    /// Sends a message with no payload, if there is anyone to send it to.
    pub(crate) fn send(&self, step: &mut Step, to: impl Into<Option<Member>>, message: Message) {
        if let Some(to) = to.into() {
            let envelope = self.envelope(to, message);
            step.actions.push(Action::Send { to, envelope, payload: Payload::default() });
        }
    }
}
