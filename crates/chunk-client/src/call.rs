//! One request to one storage server, advanced without ever blocking, so that its owner can give it up at
//! any moment or run several on one thread. A call that is dropped unfinished closes its lane.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use catena_types::{Chain, ChainId, Member};
use catena_wire::storage::{Request, Response, Route};
use catena_wire::{Lane, Opening};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::deadline::TICK;
use crate::liveness::{LivenessState, QUIET};
use crate::{Deadline, Error, Shared};

/// After this long a lane to a server that is down is given up: should the network heal, a new lane will
/// notice long before TCP's retransmissions do.
const DEAD_LANE_AFTER: Duration = Duration::from_secs(1);
/// A call that makes no progress for this long is abandoned, even if the server answers pings.
const LOST_AFTER: Duration = Duration::from_secs(60);
/// After this long, the call may be waiting for a change to the chain, so the client asks the manager for the chain.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// A checkpoint's writes queue for a long time, dozens at once, so a call that is large or has waited long wakes less
/// often to check its deadline and its server.
const MAX_TICK: Duration = Duration::from_millis(40);
const LARGE_BYTES: usize = 1 << 20;

pub fn route(chain: &Chain, member: Member) -> Route {
    Route { chain: chain.id, version: chain.version, target: member.target }
}

enum Link {
    Opening(Opening),
    Open(Lane),
}

/// A request in progress, with the lane that carries it.
pub struct Call<'a> {
    shared: &'a Shared,
    address: SocketAddr,
    chain: Option<ChainId>,
    link: Link,
    /// `None` once it has been queued on the lane.
    request: Option<Request>,
    /// What is left to send after the request. `None` once everything has been sent.
    unsent: Option<&'a [u8]>,
    last_progress: Instant,
}

impl<'a> Call<'a> {
    pub fn start(
        shared: &'a Shared,
        address: SocketAddr,
        request: Request,
        bytes: &'a [u8],
    ) -> io::Result<Self> {
        let link = match shared.lanes.take_idle(address) {
            Some(lane) => Link::Open(lane),
            None => Link::Opening(shared.lanes.open(address)?),
        };
        let (chain, request, unsent) = (request.route().map(|route| route.chain), Some(request), Some(bytes));
        Ok(Self { shared, address, chain, link, request, unsent, last_progress: Instant::now() })
    }

    /// Whether the server can have seen any of the request.
    pub fn has_begun(&self) -> bool {
        self.request.is_none()
    }

    pub fn try_response(&mut self) -> io::Result<Option<Response>> {
        if let Link::Opening(opening) = &self.link
            && let Some(lane) = opening.try_finish()
        {
            self.link = Link::Open(lane?);
            self.last_progress = Instant::now();
        }
        let Link::Open(lane) = &mut self.link else { return Ok(None) };
        if let Some(request) = self.request.take() {
            lane.queue(&request)?;
        }
        if let Some(unsent) = &mut self.unsent {
            let before = unsent.len();
            let done = lane.try_lend(unsent)?;
            if unsent.len() < before {
                self.last_progress = Instant::now();
            }
            self.unsent.take_if(|_| done);
            return Ok(None);
        }
        let response = lane.try_receive()?;
        if response.is_some() {
            self.last_progress = Instant::now();
            self.shared.liveness.record_answer(self.address, self.last_progress);
        }
        Ok(response)
    }

    /// The bytes that follow the response.
    pub fn try_receive_bytes(&mut self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let Link::Open(lane) = &mut self.link else { return Ok(0) };
        let received = lane.try_receive_bytes(buffers)?;
        if received > 0 {
            self.last_progress = Instant::now();
        }
        Ok(received)
    }

    /// What to poll after a `try_` method has made no progress.
    pub fn interest(&self) -> PollFd<'_> {
        match &self.link {
            Link::Opening(opening) => PollFd::from_borrowed_fd(opening.as_fd(), PollFlags::IN),
            Link::Open(lane) if self.unsent.is_some() => PollFd::new(lane, PollFlags::OUT),
            Link::Open(lane) => PollFd::new(lane, PollFlags::IN),
        }
    }

    pub fn quiet_for(&self, now: Instant) -> Duration {
        now - self.last_progress
    }

    /// Returns the server's state, and has it probed if the call has made no progress lately. An error means that the
    /// call should be abandoned.
    pub fn check_server(&self, now: Instant) -> io::Result<LivenessState> {
        let quiet = self.quiet_for(now);
        if quiet < QUIET {
            return Ok(LivenessState::Answering);
        }
        self.shared.liveness.probe_if_quiet(self.address, now - QUIET, now);
        let state = self.shared.liveness.state(self.address, now);
        if let Some(chain) = self.chain.filter(|_| state >= LivenessState::Silent || quiet >= STUCK_AFTER) {
            self.shared.table.request_chain(chain);
        }
        if quiet >= if state == LivenessState::Down { DEAD_LANE_AFTER } else { LOST_AFTER } {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(state)
    }

    /// Starts a probe of the server, unless it has answered any call since this one last made progress.
    pub fn request_probe(&self) {
        self.shared.liveness.probe_if_quiet(self.address, self.last_progress, Instant::now());
    }

    /// For a call whose whole answer has been received.
    pub fn finish(self) {
        if let Link::Open(lane) = self.link {
            self.shared.lanes.put(lane);
        }
    }

    /// As [`Self::finish`], and tells the server that it may reuse the memory that it sent the answer from.
    pub fn finish_with_ack(mut self) {
        let Link::Open(lane) = &mut self.link else { return };
        if lane.queue(&Request::Ack).and_then(|()| lane.try_send(&mut &[][..])).is_ok_and(|is_sent| is_sent) {
            self.finish();
        }
    }

    /// Waits for the response alone, for as long as `is_wanted` holds.
    pub fn complete(
        mut self,
        deadline: Deadline<'_>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<CallOutcome, Error> {
        let began = Instant::now();
        let is_large = self.unsent.is_some_and(|bytes| bytes.len() >= LARGE_BYTES);
        let quickest_tick = if is_large { MAX_TICK } else { TICK };
        loop {
            match self.try_response() {
                Ok(Some(response)) => {
                    if !matches!(&response, Response::Data(data) if data.length > 0) {
                        self.finish();
                    }
                    return Ok(CallOutcome::Answered(response));
                }
                Ok(None) if is_wanted() && self.check_server(Instant::now()).is_ok() => {}
                _ => {
                    self.request_probe();
                    return Ok(if self.has_begun() { CallOutcome::Unanswered } else { CallOutcome::Unsent });
                }
            }
            deadline.check(format_args!("the storage server at {}", self.address))?;
            wait(&mut [self.interest()], (began.elapsed() / 3).clamp(quickest_tick, MAX_TICK));
        }
    }
}

/// How a call ended. An `Unanswered` request may have taken effect; an `Unsent` one cannot have.
pub enum CallOutcome {
    Answered(Response),
    Unanswered,
    Unsent,
}

/// Waits for any of the descriptors, but no longer than `limit`.
pub fn wait(interests: &mut [PollFd<'_>], limit: Duration) {
    let _ = poll(interests, Timespec::try_from(limit).ok().as_ref());
}
