//! A few replicas with drives in memory, and a network and disks that move only when a test says so.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use catena_chain::{Action, Envelope, Event, Index, Message, Replica, TICK, Ticket, Verdict};
use catena_types::heartbeat::Note;
use catena_types::*;

pub const CHUNK: ChunkId = chunk(0);

pub const fn chunk(index: u64) -> ChunkId {
    ChunkId { inode: InodeId(7), generation: 1, index }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Data(String),
    Written,
    Refused(Refusal),
}

pub fn data(text: &str) -> Option<Answer> {
    Some(Answer::Data(text.into()))
}

#[derive(Default)]
pub struct Drive {
    pub committed: BTreeMap<ChunkId, (ChunkState, Vec<u8>)>,
    pub staged: BTreeMap<ChunkId, (ChunkState, Vec<u8>)>,
    pub is_full: bool,
    pub is_stalled: bool,
    /// On its orphans, if they are damaged.
    pub verdict: Option<Verdict>,
    pub copies_received: usize,
    pub pages_listed: usize,
    work: VecDeque<Action>,
}

impl Index for Drive {
    fn state(&mut self, chunk: ChunkId) -> Option<ChunkState> {
        self.committed.get(&chunk).map(|(state, _)| state.clone())
    }

    fn list(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Version)> {
        self.pages_listed += 1;
        let later = self.committed.iter().filter(|(chunk, _)| Some(**chunk) > after);
        later.map(|(chunk, (state, _))| (*chunk, state.version)).take(limit).collect()
    }

    fn digests(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<RangeDigest> {
        let listing = self.committed.iter().map(|(chunk, (state, _))| (*chunk, state.version));
        let ranges = RangeDigest::of_listing(listing, RangeDigest::is_boundary);
        ranges.into_iter().filter(|range| Some(range.last) > after).take(limit).collect()
    }

    fn reserve(&mut self, _: ChunkId, patch: Patch) -> bool {
        !self.is_full || patch.length == 0
    }

    fn commit(&mut self, chunk: ChunkId, _: Version) {
        self.committed.insert(chunk, self.staged.remove(&chunk).unwrap());
    }
}

impl Drive {
    fn bytes(&self, chunk: ChunkId, version: Version) -> Vec<u8> {
        let mut versions = self.committed.get(&chunk).into_iter().chain(self.staged.get(&chunk));
        versions.find(|(state, _)| state.version == version).unwrap().1.clone()
    }

    fn work(&mut self) -> Option<Event> {
        Some(match if self.is_stalled { None } else { self.work.pop_front() }? {
            Action::Stage { chunk, state, patch, payload } => {
                let mut bytes =
                    self.committed.get(&chunk).map(|(_, bytes)| bytes.clone()).unwrap_or_default();
                bytes.truncate(patch.keep as usize);
                bytes.resize(state.length as usize, 0);
                bytes[patch.offset as usize..][..patch.length as usize].copy_from_slice(payload.bytes());
                self.staged.insert(chunk, (state, bytes));
                Event::Staged { chunk }
            }
            Action::Abort { chunk, .. } => {
                self.staged.remove(&chunk);
                Event::Aborted { chunk }
            }
            Action::CheckOrphan { chunk, .. } => match self.verdict {
                None | Some(Verdict::Commit) => Event::Staged { chunk },
                Some(Verdict::Wait) => Event::Undecided { chunk },
                Some(Verdict::Drop) => {
                    self.staged.remove(&chunk);
                    Event::Aborted { chunk }
                }
            },
            Action::Install { chunk, state, scope, payload } => {
                self.copies_received += 1;
                self.staged.remove(&chunk);
                let mut bytes = self.committed.remove(&chunk).unwrap_or_default().1;
                if let Some(state) = state {
                    bytes.resize(state.length as usize, 0);
                    for part in scope.unpack(&state, &payload) {
                        bytes[part.offset() as usize..][..part.bytes().len()].copy_from_slice(part.bytes());
                    }
                    self.committed.insert(chunk, (state, bytes));
                }
                Event::Installed { chunk, fitted: true }
            }
            other => unreachable!("{other:?} is not for the disk"),
        })
    }
}

pub struct Rig {
    now: Moment,
    pub chain: Chain,
    replicas: Vec<Replica>,
    pub drives: Vec<Drive>,
    pub network: VecDeque<(Envelope, Payload)>,
    /// Messages that it matches stay in the network.
    pub hold: fn(&Envelope) -> bool,
    answers: Vec<Option<Answer>>,
}

fn member(target: usize) -> Member {
    Member { target: TargetId(target as u64), address: ([127, 0, 0, 1], target as u16).into() }
}

impl Rig {
    /// Targets 0, 1 and 2 are head, middle and tail. Target 3 is a spare.
    pub fn new() -> Self {
        let mut rig = Self {
            now: Moment::ZERO,
            chain: Chain { min_copies: 2, ..Chain::default() },
            replicas: (0..4).map(|target| Replica::new(TargetId(target), [])).collect(),
            drives: (0..4).map(|_| Drive::default()).collect(),
            network: VecDeque::new(),
            hold: |_| false,
            answers: Vec::new(),
        };
        rig.publish(&[0, 1, 2], None, &[]);
        rig
    }

    pub fn publish(&mut self, members: &[usize], joiner: Option<(usize, JoinStage)>, heirs: &[usize]) {
        self.draft(members, joiner, heirs);
        (0..4).for_each(|target| self.grant(target));
    }

    /// Makes a new chain version that no replica has heard of yet.
    pub fn draft(&mut self, members: &[usize], joiner: Option<(usize, JoinStage)>, heirs: &[usize]) {
        self.chain.version.0 += 1;
        self.chain.members = members.iter().copied().map(member).collect();
        self.chain.joiner = joiner.map(|(target, stage)| Joiner { member: member(target), stage });
        self.chain.heirs = heirs.iter().map(|&target| member(target).target).collect();
    }

    pub fn grant(&mut self, target: usize) {
        self.step(target, Event::Chain(self.chain.clone()));
        self.step(target, Event::Lease { until: self.now + Duration::from_secs(2) });
    }

    pub fn restart(&mut self, target: usize) {
        let drive = &mut self.drives[target];
        drive.work.clear();
        let staged = drive.staged.iter().map(|(chunk, (state, _))| (*chunk, state.clone()));
        self.replicas[target] = Replica::new(member(target).target, staged);
    }

    pub fn notes(&self, target: usize) -> Vec<Note> {
        self.replicas[target].notes().iter().map(|note| note.note).collect()
    }

    pub fn submit(
        &mut self,
        (client, sequence): (u64, u64),
        chunk: ChunkId,
        operation: Operation,
        text: &str,
    ) -> Ticket {
        let request = RequestId { client: ClientId(client), sequence };
        self.submit_write(
            Write {
                request,
                chunk,
                epoch: Epoch(1),
                floor: Version::default(),
                operation,
                part: Default::default(),
            },
            text,
        )
    }

    pub fn submit_write(&mut self, write: Write, text: &str) -> Ticket {
        let offset = if let Operation::Patch { patch, .. } = write.operation { patch.offset } else { 0 };
        let payload = Payload::checksummed(offset, text.as_bytes().to_vec().into());
        let (ticket, head) = (self.ticket(), self.chain.members[0].target.0 as usize);
        self.step(head, Event::Write { ticket, chain_version: self.chain.version, write, payload });
        self.run();
        ticket
    }

    pub fn put(&mut self, request: (u64, u64), chunk: ChunkId, text: &str) -> Ticket {
        let patch = Patch::replace(text.len() as u32);
        self.submit(request, chunk, Operation::Patch { patch, create: true }, text)
    }

    pub fn patch(&mut self, request: (u64, u64), offset: u32, text: &str) -> Ticket {
        let patch = Patch::overwrite(offset, text.len() as u32);
        self.submit(request, CHUNK, Operation::Patch { patch, create: false }, text)
    }

    /// Asks with whichever chain version the replica itself has.
    pub fn start_read(&mut self, target: usize, chunk: ChunkId) -> Ticket {
        let (ticket, chain_version) = (self.ticket(), self.replicas[target].chain().version);
        self.step(target, Event::Read { ticket, chain_version, chunk });
        self.run();
        ticket
    }

    pub fn read_settled(&mut self, target: usize) -> Option<Answer> {
        let (ticket, chain_version) = (self.ticket(), self.replicas[target].chain().version);
        self.step(target, Event::ReadSettled { ticket, chain_version, chunk: CHUNK });
        self.run();
        self.answer(ticket)
    }

    pub fn read(&mut self, target: usize) -> Option<Answer> {
        let ticket = self.start_read(target, CHUNK);
        self.answer(ticket)
    }

    pub fn answer(&self, ticket: Ticket) -> Option<Answer> {
        self.answers[ticket.0 as usize].clone()
    }

    pub fn pass(&mut self, span: Duration) {
        for _ in 0..span.div_duration_f32(TICK) as u32 {
            self.now = self.now + TICK;
            (0..4).for_each(|target| self.step(target, Event::Tick));
            self.run();
        }
    }

    pub fn release(&mut self) {
        self.hold = |_| false;
        self.run();
    }

    /// Runs disks and network until nothing more can move.
    pub fn run(&mut self) {
        loop {
            if let Some((target, event)) =
                (0..4).find_map(|target| Some((target, self.drives[target].work()?)))
            {
                self.step(target, event);
            } else if let Some(next) = self.network.iter().position(|(envelope, _)| !(self.hold)(envelope)) {
                let (envelope, payload) = self.network.remove(next).unwrap();
                self.step(envelope.to.0 as usize, Event::Peer { envelope, payload });
            } else {
                return;
            }
        }
    }

    pub fn count_held(&self, kind: fn(&Message) -> bool) -> usize {
        self.network.iter().filter(|(envelope, _)| kind(&envelope.message)).count()
    }

    fn ticket(&mut self) -> Ticket {
        self.answers.push(None);
        Ticket(self.answers.len() as u64 - 1)
    }

    fn step(&mut self, target: usize, event: Event) {
        let drive = &mut self.drives[target];
        for action in self.replicas[target].step(self.now, drive, event) {
            let mut answer =
                |ticket: Ticket, answer| assert_eq!(self.answers[ticket.0 as usize].replace(answer), None);
            match action {
                Action::Serve { ticket, chunk, version } => {
                    answer(ticket, Answer::Data(String::from_utf8(drive.bytes(chunk, version)).unwrap()));
                }
                Action::Written { ticket, .. } => answer(ticket, Answer::Written),
                Action::Refuse { ticket, refusal } => answer(ticket, Answer::Refused(refusal)),
                Action::Send { envelope, payload, .. } => self.network.push_back((envelope, payload)),
                Action::SendCopy { envelope, chunk, version, .. } => {
                    let bytes = drive.bytes(chunk, version);
                    let copied = envelope.copied_ranges().into_iter().flatten().map(|at| bytes[at as usize]);
                    self.network.push_back((envelope, Payload::checksummed(0, copied.collect())));
                }
                for_disk => drive.work.push_back(for_disk),
            }
        }
    }
}
