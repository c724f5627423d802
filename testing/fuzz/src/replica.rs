//! A chain of three and a joiner, under hostile writes, reads and messages from peers. The drives keep no
//! bytes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use catena_chain::{Action, Envelope, Event, Index, Limits, Message, Replica, Ticket};
use catena_types::*;
use serde::Deserialize;

use crate::source::Source;

const TARGETS: u8 = 4;
const MAX_PAYLOAD_BYTES: u32 = 1 << 17;

#[derive(Deserialize)]
enum Step {
    Write(Write),
    Create(ChunkId, u32),
    Read(u8, ChunkId),
    Forge(u8, u8, Message),
    Deliver(u8),
    Lose,
    Work(u8),
    Settle,
    Tick,
    Fill(u8),
    /// The joiner advances a stage, or else the head leaves and begins to join again.
    NextVersion,
}

#[derive(Default)]
struct Drive {
    committed: BTreeMap<ChunkId, ChunkState>,
    staged: BTreeMap<ChunkId, ChunkState>,
    work: VecDeque<Action>,
    is_full: bool,
}

impl Index for Drive {
    fn state(&mut self, chunk: ChunkId) -> Option<ChunkState> {
        self.committed.get(&chunk).cloned()
    }

    fn list(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Version)> {
        let later = self.committed.iter().filter(|(chunk, _)| Some(**chunk) > after);
        later.map(|(chunk, state)| (*chunk, state.version)).take(limit).collect()
    }

    fn reserve(&mut self, _: ChunkId, _: Patch) -> bool {
        !self.is_full
    }

    fn commit(&mut self, chunk: ChunkId, _: Version) {
        self.committed.extend(self.staged.remove_entry(&chunk));
    }
}

struct Rig<'a> {
    source: Source<'a>,
    chain: Chain,
    targets: Vec<(Replica, Drive)>,
    network: VecDeque<(Envelope, Payload)>,
    now: Moment,
    tickets: u64,
}

pub fn run(input: &[u8]) {
    let member = |target: u8| Member { target: TargetId(target.into()), address: ([127, 0, 0, 1], 1).into() };
    let chain = Chain { members: (0..TARGETS).map(member).collect(), min_copies: 2, ..Chain::default() };
    let limits = Limits { page_chunks: 2, remembered_writers: 2 };
    let start = |member: &Member| (Replica::new(member.target, []).with_limits(limits), Drive::default());
    let (targets, network) = (chain.members.iter().map(start).collect(), VecDeque::new());
    let mut rig = Rig { source: Source::new(input), chain, targets, network, now: Moment::ZERO, tickets: 0 };
    rig.take(Step::NextVersion);
    while let Some(step) = rig.source.next() {
        rig.take(step);
    }
}

fn zeros(offset: u32, length: u32) -> Payload {
    Payload::checksummed(offset, vec![0; length.min(MAX_PAYLOAD_BYTES) as usize].into())
}

/// As long as the storage server would have taken from the lane.
fn payload_for(envelope: &Envelope) -> Payload {
    match &envelope.message {
        Message::Stage(stage) => zeros(stage.patch.offset, stage.patch.length),
        _ => zeros(0, envelope.copied_ranges().iter().map(|range| range.len() as u32).sum()),
    }
}

impl Rig<'_> {
    fn take(&mut self, step: Step) {
        self.tickets += 1;
        let (ticket, chain_version) = (Ticket(self.tickets), self.chain.version);
        match step {
            Step::Write(write) => {
                let patch =
                    if let Operation::Patch { patch, .. } = write.operation { patch } else { Patch::EMPTY };
                let payload = zeros(patch.offset, patch.length);
                self.step(
                    self.chain.members[0].target.0 as u8,
                    Event::Write { ticket, chain_version, write, payload },
                );
            }
            Step::Create(chunk, offset) => {
                let request = RequestId { client: ClientId(self.tickets % 3), sequence: self.tickets };
                let operation = Operation::Patch { patch: Patch::overwrite(offset, 8), create: true };
                self.take(Step::Write(Write {
                    request,
                    chunk,
                    epoch: Epoch(1),
                    floor: Version::default(),
                    operation,
                    part: Default::default(),
                }));
            }
            Step::Read(target, chunk) => self.step(target, Event::Read { ticket, chain_version, chunk }),
            Step::Forge(from, to, message) => {
                let [from, to] = [from, to].map(|target| TargetId((target % TARGETS).into()));
                let envelope = Envelope { chain: self.chain.id, version: chain_version, from, to, message };
                self.step(to.0 as u8, Event::Peer { payload: payload_for(&envelope), envelope });
            }
            Step::Deliver(which) => {
                if let Some((envelope, payload)) = self.network.remove(usize::from(which % 4)) {
                    self.step(envelope.to.0 as u8, Event::Peer { envelope, payload });
                }
            }
            Step::Lose => drop(self.network.pop_front()),
            Step::Work(target) => self.work(target),
            Step::Settle => (0..4 * TARGETS).for_each(|turn| {
                self.work(turn);
                self.take(Step::Deliver(0));
            }),
            Step::Tick => {
                self.now = self.now + Duration::from_millis(200);
                (0..TARGETS).for_each(|target| self.step(target, Event::Tick));
            }
            Step::Fill(target) => self.targets[usize::from(target % TARGETS)].1.is_full ^= true,
            Step::NextVersion => self.publish(),
        }
    }

    fn publish(&mut self) {
        let chain = &mut self.chain;
        chain.version.0 += 1;
        match chain.joiner.take() {
            None => {
                chain.joiner = Some(Joiner { member: chain.members.remove(0), stage: JoinStage::Copying })
            }
            Some(Joiner { member, stage: JoinStage::Copying }) => {
                chain.joiner = Some(Joiner { member, stage: JoinStage::Live });
            }
            Some(Joiner { member, .. }) => chain.members.push(member),
        }
        self.source.learn("ChainVersion", chain.version.0);
        for target in 0..TARGETS {
            self.step(target, Event::Chain(self.chain.clone()));
            self.step(target, Event::Lease { until: self.now + Duration::from_secs(10) });
        }
    }

    fn work(&mut self, target: u8) {
        let drive = &mut self.targets[usize::from(target % TARGETS)].1;
        let event = match drive.work.pop_front() {
            Some(Action::Stage { chunk, state, .. }) => {
                drive.staged.insert(chunk, state);
                Event::Staged { chunk }
            }
            Some(Action::CheckOrphan { chunk, .. }) => Event::Staged { chunk },
            Some(Action::Abort { chunk, .. }) => {
                drive.staged.remove(&chunk);
                Event::Aborted { chunk }
            }
            Some(Action::Install { chunk, state, scope, payload }) => {
                drop((drive.staged.remove(&chunk), drive.committed.remove(&chunk)));
                state.iter().for_each(|state| drop(scope.unpack(state, &payload)));
                drive.committed.extend(state.map(|state| (chunk, state)));
                Event::Installed { chunk, fitted: true }
            }
            _ => return,
        };
        self.step(target, event);
    }

    fn step(&mut self, target: u8, event: Event) {
        let (replica, drive) = &mut self.targets[usize::from(target % TARGETS)];
        for action in replica.step(self.now, drive, event) {
            match action {
                Action::Send { envelope, payload, .. } => self.network.push_back((envelope, payload)),
                Action::SendCopy { envelope, .. } => {
                    self.network.push_back((envelope.clone(), payload_for(&envelope)))
                }
                Action::Serve { .. } | Action::Written { .. } | Action::Refuse { .. } => {}
                for_disk => drive.work.push_back(for_disk),
            }
        }
    }
}
