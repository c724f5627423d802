//! A whole small cluster as one value, and the moves that lead on from it.
//!
//! Reads are checked by version. A request takes no time between client and replica, which is the hardest
//! case: a read must give a committed version, and none older than any that was seen before it began.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use catena_chain::{Envelope, Event, Limits, Ticket};
use catena_types::heartbeat::Note;
use catena_types::{
    Chain, ChainId, ChainVersion, ChunkId, ClientId, Epoch, InodeId, JoinStage, Joiner, Member, Moment,
    Operation, Patch, Payload, Refusal, RequestId, TargetId, Version, Write,
};

use super::{Budget, Model, Scene, fingerprint};
use crate::model::{Answer, CELL_BYTES, CELLS, Drive, Ledger, Output, Place, Reply, Target, stamped};

const PLACE: Place = (ChainId(0), ChunkId { inode: InodeId(1), generation: 0, index: 0 });
const WRITE_TICKET: Ticket = Ticket(u64::MAX);
const TICK: Duration = Duration::from_millis(500);

/// Numbers name targets, but for `Deliver` and `Duplicate`, where they name messages.
#[derive(Clone, Copy, Debug)]
pub enum Move {
    Deliver(usize),
    Duplicate(usize),
    Sync(usize),
    Tick(usize),
    Read(usize),
    Write {
        target: usize,
        is_fully_replicated: bool,
    },
    Retry {
        target: usize,
        client: usize,
    },
    Fill(usize),
    /// A grant arrives, with the newest chain version.
    Learn(usize),
    /// A member's lease runs out, and a chain version without it follows.
    Evict(usize),
    /// Everything restarts, and `survivor` is back first. A bit of `synced` keeps a drive's unsynced work.
    PowerLoss {
        survivor: usize,
        synced: u8,
    },
    Join(usize),
    Promote,
    DropHeirs,
}

/// A shared part of a state, with its hash worked out once.
#[derive(Clone)]
struct Hashed<T>(u128, Rc<T>);

impl<T: Clone + Hash> Hashed<T> {
    fn new(value: T) -> Self {
        Self(fingerprint(&value), Rc::new(value))
    }

    fn change<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(Rc::make_mut(&mut self.1));
        self.0 = fingerprint(&self.1);
        result
    }
}

impl<T> Hash for Hashed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

#[derive(Clone, Hash)]
/// The whole cluster at one point of the search.
pub struct State {
    budget: Budget,
    /// The newest version, which targets learn in their own time.
    chain: Chain,
    targets: Vec<Hashed<Target>>,
    clocks: Vec<Moment>,
    /// In the order of their hashes.
    messages: Vec<Hashed<(Envelope, Payload)>>,
    ledger: Ledger,
    /// The one write of each client.
    patches: Vec<Patch>,
    /// The newest version that any client has read or written.
    seen: Version,
    /// For each waiting read, by ticket, what `seen` was when it began.
    reads: Vec<Option<Version>>,
}

pub fn member(target: usize) -> Member {
    Member { target: TargetId(target as u64), address: SocketAddr::from(([10, 0, 0, target as u8], 1)) }
}

impl State {
    /// The chain has settled after one write, so that joiners have something to lack.
    pub fn new(scene: &Scene) -> Self {
        let count = scene.members + scene.spares;
        let target = |index| Hashed::new(Target::new(Drive::new(member(index).target), Limits::default()));
        let members = (0..scene.members).map(member).collect();
        let mut state = Self {
            budget: Budget { writes: 1, ..Budget::NONE },
            chain: Chain { version: ChainVersion(1), members, min_copies: 2, ..Chain::default() },
            targets: (0..count).map(target).collect(),
            clocks: vec![Moment::ZERO; count],
            messages: Vec::new(),
            ledger: Ledger::default(),
            patches: Vec::new(),
            seen: Version::default(),
            reads: Vec::new(),
        };
        while let Some(choice) = state.moves().into_iter().find(|choice| !matches!(choice, Move::Read(_))) {
            // A planted bug that shows this early shows again in the search.
            let _ = state.make(choice);
        }
        Self { budget: scene.budget, ..state }
    }
}

impl Model for State {
    type Move = Move;

    fn moves(&self) -> Vec<Move> {
        let budget = self.budget;
        let mut moves: Vec<_> =
            (0..self.targets.len()).filter(|&at| self.is_behind(at)).map(Move::Learn).collect();
        let mut offer = |is_possible: bool, choice| moves.extend(is_possible.then_some(choice));
        for index in 0..self.messages.len() {
            offer(true, Move::Deliver(index));
            offer(budget.duplicates > 0, Move::Duplicate(index));
        }
        for (at, Hashed(_, target)) in self.targets.iter().enumerate() {
            let (id, replica) = (target.drive.id, target.replicas.get(&PLACE.0));
            let is_head = replica.is_some_and(|replica| replica.chain().head() == Some(member(at)));
            let is_member = self.chain.has_member(id);
            offer(target.drive.jobs().next().is_some(), Move::Sync(at));
            offer(replica.is_some_and(|replica| replica.chain().has_member(id)), Move::Read(at));
            offer(budget.ticks > 0 && replica.is_some_and(|replica| !replica.is_idle()), Move::Tick(at));
            for is_fully_replicated in [false, true] {
                offer(budget.writes > 0 && is_head, Move::Write { target: at, is_fully_replicated });
            }
            for client in 1..self.patches.len() {
                offer(budget.retries > 0 && is_head, Move::Retry { target: at, client });
            }
            offer(budget.full_drives > 0, Move::Fill(at));
            offer(budget.evictions > 0 && is_member && self.chain.members.len() > 1, Move::Evict(at));
            offer(budget.joins > 0 && !is_member && self.chain.joiner.is_none(), Move::Join(at));
            let may_survive = budget.power_losses > 0 && self.holders().any(|holder| holder == id);
            for synced in (0..1 << self.targets.len()).filter(|_| may_survive) {
                offer(true, Move::PowerLoss { survivor: at, synced });
            }
        }
        offer(self.is_noted(Note::CaughtUp), Move::Promote);
        offer(self.is_noted(Note::BlockedByHeirs), Move::DropHeirs);
        moves
    }

    fn describe(&self, choice: Move) -> String {
        match choice {
            Move::Deliver(index) => format!("Deliver {:?}", self.messages[index].1.0),
            Move::Duplicate(index) => format!("Duplicate {:?}", self.messages[index].1.0),
            _ => format!("{choice:?}"),
        }
    }

    fn make(&mut self, choice: Move) -> Result<(), String> {
        self.spend(choice);
        match choice {
            Move::Deliver(index) | Move::Duplicate(index) => {
                let (envelope, payload) = (*self.messages[index].1).clone();
                if matches!(choice, Move::Deliver(_)) {
                    self.messages.remove(index);
                }
                self.step(envelope.to.0 as usize, Event::Peer { envelope, payload })?;
            }
            Move::Sync(at) => {
                let event = self.targets[at].change(|target| target.drive.finish(PLACE));
                self.step(at, event.expect("there is a job"))?;
            }
            Move::Tick(at) => {
                self.clocks[at] = self.clocks[at] + TICK;
                self.step(at, Event::Tick)?;
            }
            Move::Read(at) => self.read(at)?,
            Move::Write { target, is_fully_replicated } => {
                let partial = Patch::overwrite(self.patches.len() as u32 % CELLS * CELL_BYTES, CELL_BYTES);
                self.patches.push(if is_fully_replicated { Patch::replace(CELL_BYTES) } else { partial });
                self.write(target, self.patches.len() - 1)?;
            }
            Move::Retry { target, client } => self.write(target, client)?,
            Move::Fill(at) => self.targets[at].change(|target| target.drive.is_full = true),
            Move::Learn(at) => {
                self.step(at, Event::Chain(self.chain.clone()))?;
                self.step(at, Event::Lease { until: Moment(Duration::MAX) })?;
            }
            Move::Evict(at) => self.evict(at)?,
            Move::PowerLoss { survivor, synced } => self.lose_power(survivor, synced),
            Move::Join(at) => {
                self.publish().joiner = Some(Joiner { member: member(at), stage: JoinStage::Live })
            }
            Move::Promote => {
                let chain = self.publish();
                chain.members.extend(chain.joiner.take().map(|joiner| joiner.member));
                chain.heirs.clear();
            }
            Move::DropHeirs => self.publish().heirs.clear(),
        }
        self.drop_stale_messages();
        self.holders()
            .try_for_each(|id| self.ledger.check_holder(PLACE.0, &self.targets[id.0 as usize].1.drive))
    }
}

impl State {
    fn spend(&mut self, choice: Move) {
        let budget = &mut self.budget;
        *match choice {
            Move::Duplicate(_) => &mut budget.duplicates,
            Move::Tick(_) => &mut budget.ticks,
            Move::Write { .. } => &mut budget.writes,
            Move::Retry { .. } => &mut budget.retries,
            Move::Fill(_) => &mut budget.full_drives,
            Move::Evict(_) => &mut budget.evictions,
            Move::PowerLoss { .. } => &mut budget.power_losses,
            Move::Join(_) => &mut budget.joins,
            _ => return,
        } -= 1;
    }

    fn read(&mut self, at: usize) -> Result<(), String> {
        let before = (self.budget.dirty_reads == 0).then(|| self.clone());
        let ticket = self.reads.len();
        self.reads.push(Some(self.seen));
        let chain_version = self.known_version(at);
        self.step(at, Event::Read { ticket: Ticket(ticket as u64), chain_version, chunk: PLACE.1 })?;
        match before {
            _ if self.reads[ticket].is_none() => self.reads.truncate(ticket),
            Some(before) => *self = before,
            None => self.budget.dirty_reads -= 1,
        }
        Ok(())
    }

    fn write(&mut self, at: usize, client: usize) -> Result<(), String> {
        let patch = self.patches[client];
        let write = Write {
            request: RequestId { client: ClientId(client as u64), sequence: 1 },
            chunk: PLACE.1,
            epoch: Epoch(1),
            floor: Version::default(),
            operation: Operation::Patch { patch, create: true },
            part: Default::default(),
        };
        let (chain_version, payload) = (self.known_version(at), stamped(patch, client as u16 + 1));
        self.step(at, Event::Write { ticket: WRITE_TICKET, chain_version, write, payload })
    }

    fn evict(&mut self, at: usize) -> Result<(), String> {
        let chain = self.publish();
        chain.members.retain(|&other| other != member(at));
        if chain.members.len() == 1 {
            chain.heirs.push(member(at).target);
        }
        self.step(at, Event::Lease { until: Moment::ZERO })
    }

    fn lose_power(&mut self, survivor: usize, synced: u8) {
        for (at, target) in self.targets.iter_mut().enumerate() {
            target.change(|target| target.crash(|| synced & 1 << at != 0));
        }
        self.reads.clear();
        // They are all of versions that no replica will ever be at again.
        self.messages.clear();
        let mut heirs: Vec<_> = self.holders().filter(|&holder| holder != member(survivor).target).collect();
        heirs.sort();
        let chain = self.publish();
        (chain.members, chain.joiner, chain.heirs) = (vec![member(survivor)], None, heirs);
    }

    fn step(&mut self, at: usize, event: Event) -> Result<(), String> {
        let (ledger, now) = (&mut self.ledger, self.clocks[at]);
        for output in self.targets[at].change(|target| target.step(ledger, now, PLACE.0, event))? {
            match output {
                Output::Reply(ticket, reply) => self.judge(ticket, reply)?,
                Output::Send(_, envelope, payload) => {
                    let message = Hashed::new((*envelope, payload));
                    let position = self.messages.partition_point(|other| other.0 < message.0);
                    self.messages.insert(position, message);
                }
                Output::Job(_) | Output::Committed => {}
            }
        }
        Ok(())
    }

    fn judge(&mut self, ticket: Ticket, reply: Reply) -> Result<(), String> {
        let floor = self.reads.get_mut(ticket.0 as usize).and_then(Option::take).unwrap_or_default();
        match reply {
            Ok(Answer::Served(version, _) | Answer::Written(version)) => {
                if !self.ledger.is_committed(PLACE, version) {
                    return Err(format!("a client was told of {version:?}, which is not committed"));
                }
                if version < floor {
                    return Err(format!("a read gave {version:?} after {floor:?} had been seen"));
                }
                self.seen = self.seen.max(version);
                Ok(())
            }
            Err(Refusal::Absent) => Err("the chunk has vanished".to_owned()),
            Err(_) => Ok(()),
        }
    }

    /// Their receivers would ignore them, so they only tell equal states apart.
    fn drop_stale_messages(&mut self) {
        let mut messages = std::mem::take(&mut self.messages);
        messages
            .retain(|Hashed(_, message)| message.0.version >= self.known_version(message.0.to.0 as usize));
        self.messages = messages;
    }

    fn publish(&mut self) -> &mut Chain {
        self.chain.version.0 += 1;
        &mut self.chain
    }

    fn holders(&self) -> impl Iterator<Item = TargetId> {
        self.chain.members.iter().map(|member| member.target).chain(self.chain.heirs.iter().copied())
    }

    fn known_version(&self, at: usize) -> ChainVersion {
        self.targets[at].1.replicas.get(&PLACE.0).map_or(ChainVersion(0), |replica| replica.chain().version)
    }

    fn is_behind(&self, at: usize) -> bool {
        self.known_version(at) < self.chain.version
    }

    fn is_noted(&self, wanted: Note) -> bool {
        let replicas = self.targets.iter().flat_map(|target| target.1.replicas.values());
        replicas
            .flat_map(|replica| replica.notes())
            .any(|note| note.note == wanted && note.version == self.chain.version)
    }
}
