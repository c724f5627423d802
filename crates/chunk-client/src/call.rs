//! One request to one storage server, advanced without ever blocking, so that its owner can give it up at
//! any moment or run several on one thread. A call that is dropped unfinished closes its lane.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catena_types::{Chain, ChainId, Member};
use catena_wire::storage::{Request, Response, Route};
use catena_wire::{Lane, Opening};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::deadline::TICK;
use crate::link_permits::Progress;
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
    unsent: Option<Bytes>,
    last_progress: Instant,
    began: Instant,
    is_large: bool,
    /// Since when every check has found the request waiting for the network.
    held_up_since: Option<Instant>,
}

/// A [`Call`] that has no bytes to send, and borrows nothing.
pub struct PausedCall {
    address: SocketAddr,
    chain: Option<ChainId>,
    link: Link,
    request: Option<Request>,
    is_sent: bool,
}

impl PausedCall {
    /// The pause does not count as the server's silence.
    pub fn resume(self, shared: &Shared) -> Call<'_> {
        let (Self { address, chain, link, request, is_sent }, began) = (self, Instant::now());
        let unsent = (!is_sent).then(Default::default);
        Call {
            shared,
            address,
            chain,
            link,
            request,
            unsent,
            last_progress: began,
            began,
            is_large: false,
            held_up_since: None,
        }
    }
}

impl<'a> Call<'a> {
    pub fn start(shared: &'a Shared, address: SocketAddr, request: Request) -> io::Result<Self> {
        Self::start_with(shared, address, request, Bytes::new())
    }

    /// For a request that `bytes` follow.
    pub fn start_with(
        shared: &'a Shared,
        address: SocketAddr,
        request: Request,
        bytes: Bytes,
    ) -> io::Result<Self> {
        let link = match shared.lanes.take_idle(address) {
            Some(lane) => Link::Open(lane),
            None => Link::Opening(shared.lanes.open(address)?),
        };
        let (began, is_large) = (Instant::now(), bytes.len() >= LARGE_BYTES);
        let (chain, request, unsent) = (request.route().map(|route| route.chain), Some(request), Some(bytes));
        Ok(Self {
            shared,
            address,
            chain,
            link,
            request,
            unsent,
            last_progress: began,
            began,
            is_large,
            held_up_since: None,
        })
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
            self.shared.liveness.record_handshake(self.began, self.last_progress);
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

    /// As [`Self::try_receive_bytes`], for up to so many bytes that nobody wants.
    pub fn try_discard(&mut self, bytes: usize) -> io::Result<usize> {
        let Link::Open(lane) = &mut self.link else { return Ok(0) };
        lane.try_discard(bytes)
    }

    /// For a read.
    pub fn pause(self) -> PausedCall {
        let Self { address, chain, link, request, unsent, .. } = self;
        PausedCall { address, chain, link, request, is_sent: unsent.is_none() }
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

    /// As [`Self::finish`], and tells a server that `wants_ack` that it may reuse the memory that it sent the answer from.
    pub fn finish_read(mut self, wants_ack: bool) {
        let Link::Open(lane) = &mut self.link else { return };
        if !wants_ack
            || lane
                .queue(&Request::Ack)
                .and_then(|()| lane.try_send(&mut &[][..]))
                .is_ok_and(|is_sent| is_sent)
        {
            self.finish();
        }
    }

    /// Waits for the response alone, for as long as `is_wanted` holds.
    pub fn complete(
        mut self,
        deadline: Deadline<'_>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<CallOutcome, Error> {
        loop {
            if let Some(outcome) = self.try_complete(&is_wanted) {
                return Ok(self.end(outcome));
            }
            wait_for_any([&self], MAX_TICK, deadline)?;
        }
    }

    /// One step of [`Self::complete`]. The outcome must be passed to [`Self::end`].
    pub fn try_complete(&mut self, is_wanted: impl Fn() -> bool) -> Option<CallOutcome> {
        match self.try_response() {
            Ok(Some(response)) => Some(CallOutcome::Answered(response)),
            Ok(None) if is_wanted() && self.check_server(Instant::now()).is_ok() => None,
            _ if self.has_begun() => Some(CallOutcome::Unanswered),
            _ => Some(CallOutcome::Unsent),
        }
    }

    /// Keeps the lane if it is fit for another request, and has a server that did not answer probed.
    pub fn end(self, outcome: CallOutcome) -> CallOutcome {
        match &outcome {
            CallOutcome::Answered(Response::Data(data)) if data.length > 0 => {}
            CallOutcome::Answered(_) => self.finish(),
            CallOutcome::Unanswered | CallOutcome::Unsent => self.request_probe(),
        }
        outcome
    }

    /// For a request that another has made needless. Its remaining bytes are not sent.
    pub fn abort(self) {
        if let Link::Open(lane) = self.link {
            lane.abort();
        }
    }

    pub fn age(&self, now: Instant) -> Duration {
        now - self.began
    }

    pub fn progress(&self) -> Progress {
        match &self.link {
            Link::Open(lane) if self.unsent.is_none() && lane.has_delivered_all() => Progress::Arrived,
            Link::Open(lane) if !lane.waits_for_network() => Progress::HeldBack,
            _ => Progress::OnNetwork,
        }
    }

    /// How long the network has kept the request from its server, without a break. A server that is slow to read or to
    /// answer does not count. Call it at every step.
    pub fn held_up_for(&mut self, now: Instant) -> Duration {
        let is_held_up = self.age(now) >= QUIET && self.progress() == Progress::OnNetwork;
        self.held_up_since = self.held_up_since.or(Some(now)).filter(|_| is_held_up);
        self.held_up_since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// Waits until one of the calls can go on, or is due to check its deadline and its server.
pub fn wait_for_any<'c, 'a: 'c>(
    calls: impl IntoIterator<Item = &'c Call<'a>>,
    max_tick: Duration,
    deadline: Deadline<'_>,
) -> Result<(), Error> {
    let (mut interests, mut tick) = (Vec::new(), MAX_TICK.min(max_tick));
    for call in calls {
        deadline.check(format_args!("the storage server at {}", call.address))?;
        interests.push(call.interest());
        if !call.is_large {
            tick = tick.min(TICK.max(call.began.elapsed() / 3));
        }
    }
    wait(&mut interests, tick);
    Ok(())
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
