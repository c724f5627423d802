//! Drives production replicas over a model drive, as the storage server drives them over a real one.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_chain::{Action, CopyScope, Envelope, Event, Index, Limits, Message, Replica, Ticket};
use catena_types::{
    ChainId, ChainVersion, ChunkId, ChunkState, Member, Moment, Patch, Payload, RangeDigest, Refusal, Version,
};

use super::drive::Work;
use super::{Content, Copy, Drive, Ledger, Place};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
/// A replica's successful answer to a read or a write.
pub enum Answer {
    Served(Version, Content),
    Written(Version),
}

/// A replica's answer to a client, or its refusal.
pub type Reply = Result<Answer, Refusal>;

#[derive(Debug)]
/// What a step of a [`Target`] asks its surroundings to do or to observe.
pub enum Output {
    Reply(Ticket, Reply),
    Send(Member, Box<Envelope>, Payload),
    /// The drive has a new job.
    Job(Place),
    /// The drive has committed a version.
    Committed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
/// A model drive with the production replicas that it stores.
pub struct Target {
    pub drive: Drive,
    pub replicas: BTreeMap<ChainId, Replica>,
    limits: Limits,
}

impl Target {
    pub fn new(drive: Drive, limits: Limits) -> Self {
        Self { drive, replicas: BTreeMap::new(), limits }
    }

    /// An error is a broken promise, or something that no real drive could do.
    pub fn step(
        &mut self,
        ledger: &mut Ledger,
        now: Moment,
        chain: ChainId,
        event: Event,
    ) -> Result<Vec<Output>, String> {
        let Self { drive, replicas, limits } = self;
        let id = drive.id;
        let replica = replicas.entry(chain).or_insert_with(|| {
            let staged = drive.all_staged(chain).map(|(chunk, copy)| (chunk, copy.state.clone()));
            Replica::new(id, staged).with_limits(*limits)
        });
        let mut view = View { chain, drive, ledger, outputs: Vec::new() };
        for action in replica.step(now, &mut view, event) {
            let output = view.perform(action);
            view.outputs.push(output);
        }
        view.outputs.into_iter().collect::<Result<_, _>>().map_err(|error| format!("{id} in {chain} {error}"))
    }

    /// Stores a chunk as if it had been written when the chain was new.
    pub fn preload(&mut self, ledger: &mut Ledger, place: Place) -> Result<(), String> {
        let state = ChunkState {
            version: Version { chain: ChainVersion(1), sequence: 0 },
            length: 2,
            ..ChunkState::default()
        };
        let copy = Arc::new(Copy { state, content: Content::default().patched(Patch::replace(2), &[1, 1]) });
        ledger.record_commit(place, &copy)?;
        self.drive.start(place, Work::Install(Some(copy)))?;
        self.drive.finish(place);
        Ok(())
    }

    /// Deletes the copy of `chain`, if the replica agrees that it has no part in it.
    pub fn discard(&mut self, chain: ChainId) -> bool {
        let id = self.drive.id;
        let is_needed = self.replicas.get(&chain).is_some_and(|replica| {
            let known = replica.chain();
            let is_joiner = known.joiner.is_some_and(|joiner| joiner.member.target == id);
            !replica.is_idle() || is_joiner || known.has_member(id) || known.heirs.contains(&id)
        });
        if !is_needed {
            self.replicas.remove(&chain);
            self.drive.discard(chain);
        }
        !is_needed
    }

    /// See [`Drive::crash`].
    pub fn crash(&mut self, survives: impl FnMut() -> bool) -> u64 {
        self.replicas.clear();
        self.drive.crash(survives)
    }
}

/// The drive as one replica sees it during one step.
struct View<'a> {
    chain: ChainId,
    drive: &'a mut Drive,
    ledger: &'a mut Ledger,
    outputs: Vec<Result<Output, String>>,
}

impl View<'_> {
    fn perform(&mut self, action: Action) -> Result<Output, String> {
        match action {
            Action::Serve { ticket, chunk, version } => {
                Ok(Output::Reply(ticket, Ok(Answer::Served(version, self.read(chunk, version)?))))
            }
            Action::Written { ticket, version } => Ok(Output::Reply(ticket, Ok(Answer::Written(version)))),
            Action::Refuse { ticket, refusal } => Ok(Output::Reply(ticket, Err(refusal))),
            Action::Send { to, envelope, payload } => Ok(Output::Send(to, envelope.into(), payload)),
            Action::SendCopy { to, mut envelope, chunk, version, .. } => {
                let payload = self.read(chunk, version)?.payload(envelope.copied_ranges());
                if let Some(is_found) = self.drive.corrupt.get_mut(&(self.chain, chunk))
                    && let Message::Copy { scope: CopyScope::Whole { lost_blocks, .. }, .. } =
                        &mut envelope.message
                {
                    *is_found = true;
                    lost_blocks.push(0);
                }
                Ok(Output::Send(to, envelope.into(), payload))
            }
            Action::Stage { chunk, state, patch, payload } => {
                let before = self.drive.committed((self.chain, chunk)).map(|copy| copy.content);
                let content = before.unwrap_or_default().patched(patch, payload.bytes());
                self.start(chunk, Work::Stage(Arc::new(Copy { state, content })))
            }
            Action::Abort { chunk, .. } => self.start(chunk, Work::Abort),
            Action::CheckOrphan { chunk, .. } => self.start(chunk, Work::Check),
            Action::Install { chunk, state, scope, payload } => {
                self.drive.corrupt.remove(&(self.chain, chunk));
                if matches!(&scope, CopyScope::Whole { lost_blocks, .. } if !lost_blocks.is_empty()) {
                    self.drive.corrupt.insert((self.chain, chunk), true);
                }
                let base = self.drive.committed((self.chain, chunk)).filter(|_| scope != CopyScope::WHOLE);
                let base = base.map(|copy| copy.content).unwrap_or_default();
                let copy = state.map(|state| {
                    let content = scope.unpack(&state, &payload).iter().fold(base, Content::overwritten);
                    Arc::new(Copy { state, content })
                });
                self.start(chunk, Work::Install(copy))
            }
        }
    }

    fn read(&self, chunk: ChunkId, version: Version) -> Result<Content, String> {
        let copy = self.drive.find((self.chain, chunk), version);
        let copy = copy.ok_or_else(|| format!("read {version:?} of {chunk}, which it does not hold"))?;
        self.ledger.check_committed((self.chain, chunk), copy)?;
        Ok(copy.content)
    }

    fn start(&mut self, chunk: ChunkId, work: Work) -> Result<Output, String> {
        self.drive.start((self.chain, chunk), work)?;
        Ok(Output::Job((self.chain, chunk)))
    }
}

impl Index for View<'_> {
    fn state(&mut self, chunk: ChunkId) -> Option<ChunkState> {
        self.drive.committed((self.chain, chunk)).map(|copy| copy.state.clone())
    }

    fn list(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Version)> {
        let rest = self.drive.all_committed(self.chain).filter(|(chunk, _)| Some(*chunk) > after);
        rest.map(|(chunk, copy)| (chunk, copy.state.version)).take(limit).collect()
    }

    /// The simulated chains are tiny, so two chunks in three end a range.
    fn digests(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<RangeDigest> {
        let ranges = RangeDigest::of_listing(self.list(None, usize::MAX), |chunk| chunk.index % 3 != 2);
        ranges.into_iter().filter(|range| Some(range.last) > after).take(limit).collect()
    }

    fn reserve(&mut self, _: ChunkId, patch: Patch) -> bool {
        !self.drive.is_full || patch.length == 0
    }

    fn commit(&mut self, chunk: ChunkId, version: Version) {
        let place = (self.chain, chunk);
        let recorded =
            self.drive.commit(place, version).and_then(|copy| self.ledger.record_commit(place, &copy));
        self.outputs.push(recorded.map(|()| Output::Committed));
    }
}
