//! Reads. A clean chunk is answered at once. A dirty one waits for whichever comes first: the write's
//! acknowledgement, or the tail's answer to a query for the committed version.
//!
//! One query is in flight at a time and covers every waiting read, so the tail's work does not grow with
//! the number of readers. A read may use only the answer to a query that was sent after it arrived.

use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ChainVersion, ChunkId, ChunkState, Member, Moment, Refusal, Version};

use crate::replica::Step;
use crate::{Action, Message, Replica, Ticket};

const QUERY_RETRY: Duration = Duration::from_millis(100);
/// After this long a read is refused, so that the client tries another replica.
const MAX_WAIT: Duration = Duration::from_millis(500);
const CHUNKS_IN_A_QUERY: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct WaitingRead {
    ticket: Ticket,
    arrived: Moment,
    /// The last query sent before the read arrived. Only the answer to a later query may be used for the read.
    after: (ChainVersion, u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Queries {
    last_nonce: u64,
    unanswered_since: Option<Moment>,
}

impl Replica {
    pub(crate) fn read(
        &mut self,
        step: &mut Step,
        ticket: Ticket,
        chain_version: ChainVersion,
        chunk: ChunkId,
    ) {
        if let Err(refusal) = self.may_serve(step.now, chain_version) {
            return step.refuse(ticket, refusal);
        }
        let after = (self.chain.version, self.per_version.queries.last_nonce);
        let dirty = self.pending.get_mut(&chunk).filter(|pending| pending.is_dirty());
        let Some(pending) = dirty.filter(|_| !Bug::DirtyReadWithoutQuery.is_on()) else {
            let committed = step.index.state(chunk);
            return serve(step, ticket, chunk, committed.as_ref());
        };
        pending.readers.push(WaitingRead { ticket, arrived: step.now, after });
        self.per_version.blocked_by_heirs |= self.is_frozen();
        if self.per_version.queries.unanswered_since.is_none() {
            self.query(step);
        }
    }

    pub(crate) fn read_settled(
        &mut self,
        step: &mut Step,
        ticket: Ticket,
        chain_version: ChainVersion,
        chunk: ChunkId,
    ) {
        // Every acknowledgement passes this member, which commits first. Only an orphan may have lost that commit.
        let is_unacknowledged = self.pending.get(&chunk).is_some_and(|pending| !pending.is_orphan());
        match self.may_serve_settled(step.now, chain_version) {
            Err(refusal) => step.refuse(ticket, refusal),
            Ok(()) if !self.chain.withholds_reads && is_unacknowledged => {
                let committed = step.index.state(chunk);
                serve(step, ticket, chunk, committed.as_ref())
            }
            Ok(()) if !self.chain.withholds_reads => self.read(step, ticket, chain_version, chunk),
            Ok(()) if self.pending.contains_key(&chunk) => step.refuse(ticket, Refusal::Unavailable),
            Ok(()) => match step.index.state(chunk).filter(|state| !state.deleted) {
                // Only all the holders together can say that a chunk is lost.
                None => step.refuse(ticket, Refusal::Unavailable),
                committed => serve(step, ticket, chunk, committed.as_ref()),
            },
        }
    }

    /// The tail leaves out chunks that are dirty even there: a live joiner may have committed them, and
    /// may already be serving them as the tail of the next chain version.
    pub(crate) fn on_query(&mut self, step: &mut Step, asker: Member, nonce: u64, chunks: Vec<ChunkId>) {
        if self.may_serve(step.now, self.chain.version).is_err() {
            return;
        }
        let committed = chunks
            .into_iter()
            .filter(|chunk| !self.pending.get(chunk).is_some_and(|pending| pending.is_dirty()))
            .map(|chunk| (chunk, step.index.state(chunk).map(|state| state.version)))
            .collect();
        self.send(step, asker, Message::Answer { nonce, committed });
    }

    pub(crate) fn on_answer(
        &mut self,
        step: &mut Step,
        nonce: u64,
        committed: Vec<(ChunkId, Option<Version>)>,
    ) {
        let query = (self.chain.version, nonce);
        for (chunk, version) in committed {
            let Some(pending) = self.pending.get_mut(&chunk) else { continue };
            let may_use = |read: &mut WaitingRead| read.after < query || Bug::SharedStaleQuery.is_on();
            let readers = pending.readers.extract_if(.., may_use).collect();
            let staged = (version == Some(pending.state.version)).then(|| pending.state.clone());
            let state = staged.or_else(|| step.index.state(chunk));
            self.answer(step, chunk, readers, state.as_ref());
        }
        if nonce == self.per_version.queries.last_nonce {
            self.per_version.queries.unanswered_since = None;
            if self.pending.values().flat_map(|pending| &pending.readers).any(|read| read.after >= query) {
                self.query(step);
            }
        }
    }

    /// Answers reads that waited for a write that has just settled.
    pub(crate) fn release_readers(&self, step: &mut Step, chunk: ChunkId, readers: Vec<WaitingRead>) {
        if !readers.is_empty() {
            let committed = step.index.state(chunk);
            self.answer(step, chunk, readers, committed.as_ref());
        }
    }

    pub(crate) fn redirect_readers(&mut self, step: &mut Step) {
        for read in self.pending.values_mut().flat_map(|pending| pending.readers.drain(..)) {
            step.refuse(read.ticket, Refusal::NewerChain(Box::new(self.chain.clone())));
        }
    }

    pub(crate) fn tick_readers(&mut self, step: &mut Step) {
        let now = step.now;
        for pending in self.pending.values_mut() {
            for read in pending.readers.extract_if(.., |read| now - read.arrived >= MAX_WAIT) {
                step.refuse(read.ticket, Refusal::Unavailable);
            }
        }
        if self.per_version.queries.unanswered_since.is_none_or(|sent| now - sent >= QUERY_RETRY) {
            self.query(step);
        }
    }

    fn query(&mut self, step: &mut Step) {
        self.per_version.queries.unanswered_since = None;
        let Some(tail) = self.chain.tail().filter(|tail| tail.target != self.me) else { return };
        let wanted = self.pending.iter().filter(|(_, pending)| !pending.readers.is_empty());
        let chunks: Vec<_> = wanted.map(|(&chunk, _)| chunk).take(CHUNKS_IN_A_QUERY).collect();
        if !chunks.is_empty() {
            let nonce = self.per_version.queries.last_nonce + 1;
            self.per_version.queries = Queries { last_nonce: nonce, unanswered_since: Some(step.now) };
            self.send(step, tail, Message::Query { nonce, chunks });
        }
    }

    /// The lease is checked here, now that the version has been chosen.
    fn answer(&self, step: &mut Step, chunk: ChunkId, readers: Vec<WaitingRead>, state: Option<&ChunkState>) {
        for read in readers {
            match self.may_serve(step.now, self.chain.version) {
                Ok(()) => serve(step, read.ticket, chunk, state),
                Err(refusal) => step.refuse(read.ticket, refusal),
            }
        }
    }
}

fn serve(step: &mut Step, ticket: Ticket, chunk: ChunkId, state: Option<&ChunkState>) {
    match state.filter(|state| !state.deleted) {
        None => step.refuse(ticket, Refusal::Absent),
        Some(state) => step.actions.push(Action::Serve { ticket, chunk, version: state.version }),
    }
}
