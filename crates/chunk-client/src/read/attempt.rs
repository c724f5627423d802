//! One request for one piece to one replica.

use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::time::{Duration, Instant};

use catena_types::{Member, Refusal};
use catena_wire::storage::{Read, Request, Response};
use rustix::io::Errno;

use super::Outcome;
use super::ahead::{LongAnswer, Paused};
use super::body::{Body, Progress};
use super::unwanted::{Rest, Unwanted};
use crate::Shared;
use crate::call::Call;

/// A drive that refuses a read as busy is avoided as if it had kept that read waiting this long.
const BUSY_COUNTS_AS: Duration = Duration::from_millis(500);

/// How an attempt ended.
pub enum AttemptOutcome {
    Answered(Outcome),
    Refused(Refusal),
    Overloaded(u32),
    Crowded,
    /// The bytes failed their checksums.
    Mismatch,
    /// The lane failed, or the server's reply did not fit the request.
    Broken,
    /// The kernel could not store to the caller's memory, which is no fault of the replica's.
    BadDestination,
}

/// A read's share of a target's load, held for as long as the read lasts.
pub struct LoadGuard<'a> {
    pub shared: &'a Shared,
    pub member: Member,
    pub bytes: usize,
    /// The chunk has a home, and this is not it.
    pub is_fallback: bool,
}

impl Drop for LoadGuard<'_> {
    fn drop(&mut self) {
        self.shared.load.lock().end_read(self.member.target, self.bytes);
    }
}

/// One read request in progress, and the part of its answer that has arrived.
pub struct Attempt<'a> {
    load_guard: LoadGuard<'a>,
    pub read: Read,
    pub call: Call<'a>,
    body: Option<Body>,
    /// If the request was for more than this piece.
    long_answer: Option<LongAnswer>,
    /// An earlier piece has waited for the drive, so this one says nothing about its speed.
    is_continuation: bool,
    /// Time spent blocked on the replica, as opposed to copying bytes.
    pub waited: Duration,
    /// The value of `waited` when the answer began.
    waited_for_body_from: Option<Duration>,
    pub ready: bool,
}

impl<'a> Attempt<'a> {
    /// Sends the request. The server may refuse it if it has more readers than either limit.
    pub fn start(
        load_guard: LoadGuard<'a>,
        read: Read,
        max_readers: Option<u32>,
        max_fellow_readers: Option<u32>,
    ) -> io::Result<Self> {
        let request = match max_readers.or(max_fellow_readers.and(Some(u32::MAX))) {
            Some(max_readers) => Request::ReadUnlessOverloaded { read, max_readers, max_fellow_readers },
            None => Request::Read(read),
        };
        let mut call = Call::start(load_guard.shared, load_guard.member.address, request)?;
        // The first call only sends. The response is received by a later call.
        call.try_response().inspect_err(|_| call.request_probe())?;
        Ok(Self::new(load_guard, read, call))
    }

    fn new(load_guard: LoadGuard<'a>, read: Read, call: Call<'a>) -> Self {
        Self {
            load_guard,
            read,
            call,
            body: None,
            long_answer: None,
            is_continuation: false,
            waited: Duration::ZERO,
            waited_for_body_from: None,
            ready: false,
        }
    }

    /// Goes on with a request that was sent ahead, to receive `range` of its answer.
    pub fn resume(shared: &'a Shared, paused: Paused, range: Range<u32>) -> Self {
        let (Paused { member, is_fallback, call, mut answer }, bytes) = (paused, range.len());
        shared.load.lock().begin_read_at(member.target, bytes, Instant::now());
        let read = Read { offset: range.start, length: bytes as u32, ..answer.request };
        Self {
            body: answer.begin_piece(&read).and_then(|data| Body::new(&read, data, true)),
            is_continuation: answer.has_begun(),
            long_answer: Some(answer),
            ready: true,
            ..Self::new(LoadGuard { shared, member, bytes, is_fallback }, read, call.resume(shared))
        }
    }

    /// Meanwhile it does not count as load, since its target would seem to have stopped answering.
    pub fn pause(self) -> Box<Paused> {
        let LoadGuard { member, is_fallback, .. } = self.load_guard;
        let answer = self.long_answer.unwrap_or_else(|| LongAnswer::new(self.read));
        Paused { member, is_fallback, call: self.call.pause(), answer }.into()
    }

    pub fn member(&self) -> Member {
        self.load_guard.member
    }

    /// How long the network has held up an answer that has begun to arrive.
    pub fn held_up_for(&self) -> Duration {
        self.waited_for_body_from.map_or(Duration::ZERO, |from| self.waited - from)
    }

    /// Whether its bytes are arriving at a rate that will bring the rest within `limit`.
    pub fn will_end_within(&self, limit: Duration, now: Instant) -> bool {
        let (received, left) = self.body.as_ref().map_or((0, 0), Body::progress);
        self.call.quiet_for(now) < limit / 2 && self.held_up_for() * (left as u32) < limit * received as u32
    }

    pub fn uses_destination(&self) -> bool {
        self.body.as_ref().is_some_and(Body::uses_destination)
    }

    pub fn advance(&mut self, destination: &mut [u8], destination_is_free: bool) -> Option<AttemptOutcome> {
        self.try_advance(destination, destination_is_free).unwrap_or_else(|error| {
            let is_ours = Errno::from_io_error(&error) == Some(Errno::FAULT);
            Some(if is_ours { AttemptOutcome::BadDestination } else { AttemptOutcome::Broken })
        })
    }

    fn try_advance(&mut self, destination: &mut [u8], is_free: bool) -> io::Result<Option<AttemptOutcome>> {
        if !self.call.has_begun() {
            // A handshake says nothing about the drive.
            self.waited = Duration::ZERO;
        }
        if self.body.is_none() {
            match self.call.try_response()? {
                None => return Ok(None),
                Some(Response::Data(mut data)) => {
                    if let Some(answer) = &mut self.long_answer {
                        answer.begin(data)?;
                        data = answer.begin_piece(&self.read).expect("its header has arrived");
                    }
                    (self.body, self.waited_for_body_from) =
                        (Body::new(&self.read, data, is_free), Some(self.waited))
                }
                Some(response) => return Ok(Some(self.without_bytes(response))),
            }
        }
        let Some(body) = &mut self.body else { return Ok(Some(AttemptOutcome::Broken)) };
        let source = |buffers: &mut [IoSliceMut<'_>]| match &mut self.long_answer {
            Some(answer) => answer.try_receive(&mut self.call, buffers),
            None => self.call.try_receive_bytes(buffers),
        };
        Ok(match body.receive(destination, source)? {
            Progress::Blocked => None,
            Progress::Complete => Some(AttemptOutcome::Answered(body.deliver(destination))),
            Progress::Mismatch => Some(AttemptOutcome::Mismatch),
        })
    }

    fn without_bytes(&self, response: Response) -> AttemptOutcome {
        match response {
            Response::Unchanged if self.read.cached_version.is_some() => {
                AttemptOutcome::Answered(Outcome::Unchanged)
            }
            Response::Refused(Refusal::Absent) => AttemptOutcome::Answered(Outcome::Absent),
            Response::Refused(refusal) => AttemptOutcome::Refused(refusal),
            Response::Overloaded(readers) => AttemptOutcome::Overloaded(readers),
            Response::Crowded => AttemptOutcome::Crowded,
            _ => AttemptOutcome::Broken,
        }
    }

    /// Records how the replica did, and keeps the lane if it is fit for another request. Returns what is left of a request
    /// that was sent ahead.
    pub fn end(mut self, result: &AttemptOutcome) -> Option<Box<Paused>> {
        let LoadGuard { shared, member, bytes, is_fallback } = self.load_guard;
        match (result, &self.body) {
            (AttemptOutcome::Answered(_), Some(body)) => {
                shared.crowd.observe(self.read.chunk.inode, body.fellow_readers(), self.held_up_for());
                if !self.is_continuation {
                    let (queue, now) = (body.queue_depth(), Instant::now());
                    let mut load = shared.load.lock();
                    load.read_answered(member.target, bytes, self.waited, queue, now);
                    load.record_cache_hit(is_fallback, body.was_cached());
                }
                if self.long_answer.as_mut().is_some_and(|it| it.end_piece(body.partly_wanted_block())) {
                    return Some(self.pause());
                }
                self.call.finish_read(body.wants_ack());
            }
            (AttemptOutcome::Refused(Refusal::Busy), _) => {
                shared.load.lock().read_overtaken(member.target, bytes, BUSY_COUNTS_AS, Instant::now());
                self.call.finish();
            }
            (
                AttemptOutcome::Answered(_)
                | AttemptOutcome::Refused(_)
                | AttemptOutcome::Overloaded(_)
                | AttemptOutcome::Crowded,
                _,
            ) => self.call.finish(),
            (AttemptOutcome::Mismatch | AttemptOutcome::BadDestination, _) => {}
            (AttemptOutcome::Broken, _) => self.call.request_probe(),
        }
        None
    }

    /// Ends an attempt that a later one has beaten.
    pub fn overtaken(self) {
        let LoadGuard { shared, member, bytes, .. } = self.load_guard;
        // An attempt that is still in its handshake loses to any open lane, so that does not count against its server.
        // A handshake that never ends is detected later: once the hedges have run out, a read waits on it long enough
        // to have the server probed.
        if self.call.has_begun() {
            shared.load.lock().read_overtaken(member.target, bytes, self.waited, Instant::now());
            self.call.request_probe();
        }
        self.discard();
    }

    pub fn discard(self) {
        let rest = match (&self.long_answer, &self.body) {
            (Some(answer), _) => answer.rest(),
            (None, body) => {
                body.as_ref().map(|body| Rest { bytes: body.progress().1, wants_ack: body.wants_ack() })
            }
        };
        Unwanted { call: self.call.pause(), rest }.discard(self.load_guard.shared);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use catena_types::{Chain, ChunkId, TargetId};
    use catena_wire::{Credentials, Endpoint};

    use super::*;
    use crate::ChunkClient;
    use crate::call::route;
    use crate::liveness::LivenessState;

    #[test]
    fn losing_a_race_during_the_handshake_counts_against_neither_the_drive_nor_the_server() {
        let [_, _, credentials] = Credentials::ephemeral();
        let client = ChunkClient::new(&Endpoint::new(credentials), &[]);
        let (shared, mute) = (&*client.0, TcpListener::bind("127.0.0.1:0").unwrap());
        let member = Member { target: TargetId(1), address: mute.local_addr().unwrap() };
        let (bytes, now) = (4096, Instant::now());
        let choose = |targets: &[TargetId]| shared.load.lock().begin_read(targets, None, bytes, now).unwrap();

        // Twice, because a single lost race is ignored anyway.
        for _ in 0..2 {
            choose(&[member.target]);
            let (route, chunk) = (route(&Chain::default(), member), ChunkId::default());
            let read = Read {
                route,
                chunk,
                offset: 0,
                length: bytes as u32,
                cached_version: None,
                verify: false,
                is_hot: false,
                is_settled: false,
            };
            let load_guard = LoadGuard { shared, member, bytes, is_fallback: false };
            Attempt {
                waited: Duration::from_secs(1),
                ..Attempt::start(load_guard, read, None, None).unwrap()
            }
            .overtaken();
        }
        assert_eq!(shared.liveness.state(member.address, Instant::now()), LivenessState::Answering);
        let targets = [TargetId(2), member.target];
        assert_eq!([choose(&targets), choose(&targets)], targets);
    }
}
