//! Serves incoming lanes from a bounded number of plain threads.
//!
//! Idle lanes are parked in an epoll set, on which the idle threads wait. The thread that wakes serves the
//! request itself, and stays with the lane for as long as more follow: no request is ever handed over.
//!
//! Parked lanes may take only a part of the process's descriptors, since a drive that cannot open a file fails.
//! Beyond that, those that have been parked longest are closed, and their owners open others when they need to.
//!
//! A lane has a thread from the first byte of a request, for as long as its peer cares to take. So limited credentials
//! have threads of their own, and each file a [share](crate::shares) of those. A lane whose file has used up its share
//! stays parked, until one of that file's threads is free.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::Lane;
use crate::encoding::DecodeError;
use crate::shares::{Shares, max_descriptors};
use crate::{CredentialsId, Role};

/// How long a thread waits for a lane's next request before it parks the lane.
const LINGER: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_THREAD_LIFETIME: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// Parked lanes are known by their descriptors, and none has this number.
const STOP: u64 = u64::MAX;

/// The serving side of lanes. It is called on a thread that has the lane to itself.
pub trait LaneHandler: Send + Sync + 'static {
    /// Serves one request, from its first header to the end of its answer, and may block to do so. The
    /// lane's deadline is 30 s away. An error closes the lane. It must check the peer's role and scope itself.
    fn serve(&self, lane: &mut Lane) -> io::Result<()>;
}

/// Dropping it closes the parked lanes, and the others after their current request.
pub struct LaneServer {
    for_servers: Arc<LaneThreads>,
    for_limited: Arc<LaneThreads>,
    for_others: Arc<LaneThreads>,
}

impl LaneServer {
    pub fn start(handler: Arc<dyn LaneHandler>, max_threads: usize) -> io::Result<Self> {
        let start = |divisor| LaneThreads::new(handler.clone(), max_threads, divisor);
        Ok(Self { for_servers: start(8)?, for_limited: start(8)?, for_others: start(2)? })
    }

    pub fn add(&self, lane: Lane) -> io::Result<()> {
        let threads = match lane.peer() {
            peer if peer.role == Role::Server => &self.for_servers,
            peer if peer.scope.is_limited() => &self.for_limited,
            _ => &self.for_others,
        };
        threads.park(lane)?;
        threads.keep_one_waiting();
        Ok(())
    }
}

impl Drop for LaneServer {
    fn drop(&mut self) {
        self.for_servers.stop();
        self.for_limited.stop();
        self.for_others.stop();
    }
}

/// The threads that serve one class of peer, and the lanes that are parked for them.
struct LaneThreads {
    handler: Arc<dyn LaneHandler>,
    max_threads: usize,
    /// The parked lanes may take the process's descriptors divided by this.
    descriptors_divisor: usize,
    epoll: OwnedFd,
    stop: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    parked: HashMap<u64, (Instant, Lane)>,
    /// The keys of the parked lanes that have a request, and wait for a thread of their credentials' share. Each is
    /// under the time at which it was parked.
    queued: BTreeMap<CredentialsId, BTreeSet<(Instant, u64)>>,
    /// The threads that each limited credentials file has.
    shares: Shares,
    threads: usize,
    /// Threads that have no lane.
    waiting: usize,
    stopped: bool,
}

impl State {
    /// Takes out the eighth of the lanes that have been parked longest.
    fn take_oldest(&mut self) -> Vec<Lane> {
        let mut by_age: Vec<_> = self.parked.iter().map(|(&key, &(since, _))| (since, key)).collect();
        by_age.sort_unstable();
        by_age.truncate(by_age.len().div_ceil(8));
        by_age.iter().filter_map(|&(_, key)| self.unpark(key)).collect()
    }

    fn unpark(&mut self, key: u64) -> Option<Lane> {
        let (since, lane) = self.parked.remove(&key)?;
        if let Some(queued) = self.queued.get_mut(&lane.peer.id) {
            queued.remove(&(since, key));
        }
        self.queued.retain(|_, queued| !queued.is_empty());
        Some(lane)
    }

    /// Takes a parked lane on which a request has arrived, or queues it if its credentials have their share of threads.
    fn take_or_queue(&mut self, key: u64, max_threads: usize) -> Option<Lane> {
        let (since, lane) = self.parked.get(&key)?;
        // Lanes that have a thread take descriptors too.
        let limit = || max_threads.min(max_descriptors() / 8);
        match lane.peer.limited_id() {
            Some(id) if !self.shares.try_take(id, limit()) => {
                self.queued.entry(id).or_default().insert((*since, key));
                None
            }
            _ => self.unpark(key),
        }
    }

    /// For a thread that has finished with a lane of these credentials: their next queued lane, if there is one.
    fn take_queued(&mut self, id: CredentialsId) -> Option<Lane> {
        let Some(&(_, key)) = self.queued.get(&id).and_then(BTreeSet::first) else {
            self.shares.give_back(id);
            return None;
        };
        self.unpark(key)
    }
}

impl LaneThreads {
    fn new(
        handler: Arc<dyn LaneHandler>,
        max_threads: usize,
        descriptors_divisor: usize,
    ) -> io::Result<Arc<Self>> {
        let (epoll, stop) = (epoll::create(CreateFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        epoll::add(&epoll, &stop, EventData::new_u64(STOP), EventFlags::IN)?;
        Ok(Arc::new(Self { handler, max_threads, descriptors_divisor, epoll, stop, state: Mutex::default() }))
    }

    fn stop(&self) {
        let mut state = self.state.lock();
        state.stopped = true;
        state.parked.clear();
        state.queued.clear();
        let _ = rustix::io::write(&self.stop, &1u64.to_ne_bytes());
    }

    fn park(&self, lane: Lane) -> io::Result<()> {
        let (key, max_parked) =
            (lane.as_fd().as_raw_fd() as u64, max_descriptors() / self.descriptors_divisor);
        let mut state = self.state.lock();
        if !state.stopped {
            epoll::add(&self.epoll, &lane, EventData::new_u64(key), EventFlags::IN | EventFlags::ONESHOT)?;
            state.parked.insert(key, (Instant::now(), lane));
        }
        let _closed_without_the_lock = (state.parked.len() > max_parked).then(|| state.take_oldest());
        drop(state);
        Ok(())
    }

    fn keep_one_waiting(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.waiting > 0 || state.threads >= self.max_threads {
            return;
        }
        state.threads += 1;
        state.waiting += 1;
        drop(state);
        let threads = self.clone();
        if let Err(error) = std::thread::Builder::new().name("lane".into()).spawn(move || threads.work()) {
            tracing::warn!(%error, "cannot start a thread to serve lanes");
            let mut state = self.state.lock();
            state.threads -= 1;
            state.waiting -= 1;
        }
    }

    fn work(self: Arc<Self>) {
        crate::priority::reset_priority();
        while let Some(lane) = self.next_lane() {
            self.keep_one_waiting();
            let mut next = Some(lane);
            while let Some(lane) = next {
                let peer = lane.peer();
                let _ = epoll::delete(&self.epoll, &lane);
                if let Err(error) = self.serve(lane) {
                    tracing::debug!(peer = %peer.address, %error, "closed a lane");
                }
                next = peer.limited_id().and_then(|id| self.state.lock().take_queued(id));
            }
            self.state.lock().waiting += 1;
        }
    }

    /// Waits for a request on a parked lane. `None` if this thread is no longer needed.
    fn next_lane(&self) -> Option<Lane> {
        loop {
            let mut events = [MaybeUninit::uninit()];
            let woken = epoll::wait(&self.epoll, &mut events, Some(&IDLE_THREAD_LIFETIME));
            let key = woken.ok().and_then(|(events, _)| Some(events.first()?.data.u64()));
            let mut state = self.state.lock();
            if let Some(lane) = key.and_then(|key| state.take_or_queue(key, self.max_threads)) {
                state.waiting -= 1;
                return Some(lane);
            }
            if state.stopped || state.waiting > 1 {
                state.waiting -= 1;
                state.threads -= 1;
                return None;
            }
        }
    }

    fn serve(&self, mut lane: Lane) -> io::Result<()> {
        loop {
            lane.check_credentials()?;
            lane.set_deadline(Instant::now() + REQUEST_TIMEOUT);
            if let Err(error) = self.handler.serve(&mut lane) {
                if let Some(DecodeError::Unsupported(_)) =
                    error.get_ref().and_then(|cause| cause.downcast_ref())
                {
                    let _ = lane.refuse_as_unsupported();
                }
                return Err(error);
            }
            let more = lane.transport.holds_received_bytes()
                || (self.can_linger(&lane) && lane.readable_within(LINGER) && !self.state.lock().stopped);
            if !more {
                return self.park(lane);
            }
        }
    }

    /// With no thread to spare, a lane is parked after each request, so that lanes are served in the order of arrival.
    fn can_linger(&self, lane: &Lane) -> bool {
        let state = self.state.lock();
        state.waiting > 0 && !state.queued.contains_key(&lane.peer.id)
    }
}
