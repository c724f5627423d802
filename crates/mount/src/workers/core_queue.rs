//! What the mount knows of the kernel's queue for one core: which entries are on offer, and whether a request may be stranded.
//!
//! A request that finds no entry on offer waits in the kernel, and only a reply on the same queue fetches it. A new entry does
//! not. So the queue is *in doubt* from when a request may have found no entry, until a reply has fetched nothing.
//!
//! Invariant: no request waits in a queue that is not in doubt and has an idle entry.

use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// With two, one stays on offer while a thread is started, so a lone caller causes no doubt.
const SPARE_ENTRIES: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_micros(50);

/// See the module's description.
#[derive(Default)]
#[repr(align(128))]
pub struct CoreQueue(Mutex<State>);

#[derive(Default)]
struct State {
    offers: Vec<Offer>,
    /// Threads that have yet to make their first offer.
    starting: usize,
    /// Orders the offers and the doubts.
    clock: u64,
    doubted_at: Option<u64>,
    /// The number of the latest request that a reply has fetched. They are fetched in order.
    fetched: u64,
}

/// An entry, from just before it is offered until its request has been noted.
struct Offer {
    id: OfferId,
    /// Its ring, while its thread waits.
    ring: Option<RawFd>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct OfferId(u64);

impl Offer {
    fn is_idle(&self) -> bool {
        self.ring.is_some_and(|ring| {
            // SAFETY: a thread ends its offer before it closes its ring.
            let ring = unsafe { BorrowedFd::borrow_raw(ring) };
            poll(&mut [PollFd::new(&ring, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
        })
    }
}

impl State {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn has_idle_entry(&self) -> bool {
        self.offers.iter().any(Offer::is_idle)
    }
}

impl CoreQueue {
    /// Returns whether a thread is to be started. If so, call [`Self::end_starting`] once it has made an offer, or has failed.
    pub fn reserve_thread(&self) -> bool {
        let mut state = self.0.lock();
        let is_needed = state.offers.len() + state.starting < SPARE_ENTRIES;
        state.starting += usize::from(is_needed);
        is_needed
    }

    pub fn end_starting(&self) {
        self.0.lock().starting -= 1;
    }

    /// Call before an entry is registered or committed.
    pub fn begin_offer(&self) -> OfferId {
        let mut state = self.0.lock();
        let id = OfferId(state.tick());
        state.offers.push(Offer { id, ring: None });
        id
    }

    /// Call with the ring before the thread waits, and without before it receives.
    pub fn set_waiting(&self, id: OfferId, ring: Option<RawFd>) {
        self.0.lock().offers.iter_mut().filter(|offer| offer.id == id).for_each(|offer| offer.ring = ring);
    }

    pub fn end_offer(&self, id: OfferId) {
        self.0.lock().offers.retain(|offer| offer.id != id);
    }

    /// If enough others are waiting, returns true, and the thread no longer counts as waiting.
    pub fn try_to_retire(&self, id: OfferId) -> bool {
        let mut state = self.0.lock();
        let is_surplus = state.offers.iter().filter(|offer| offer.ring.is_some()).count() > SPARE_ENTRIES;
        state
            .offers
            .iter_mut()
            .filter(|offer| is_surplus && offer.id == id)
            .for_each(|offer| offer.ring = None);
        is_surplus
    }

    /// Returns whether that has put the queue in doubt.
    pub fn note_registration(&self) -> bool {
        let mut state = self.0.lock();
        (state.doubted_at.is_some() || !state.has_idle_entry()) && {
            let now = state.tick();
            state.doubted_at.replace(now).is_none()
        }
    }

    /// Call after a commit. More requests may be waiting behind one that it has `fetched`.
    pub fn note_commit(&self, OfferId(began): OfferId, fetched: Option<u64>) {
        let mut state = self.0.lock();
        state.fetched = state.fetched.max(fetched.unwrap_or(0));
        state.doubted_at =
            if fetched.is_some() { Some(state.tick()) } else { state.doubted_at.filter(|&at| at > began) };
    }

    /// For a core that is offline.
    pub fn dismiss_doubt(&self) {
        self.0.lock().doubted_at = None;
    }

    pub fn is_in_doubt(&self) -> bool {
        self.0.lock().doubted_at.is_some()
    }

    /// Whether a request may be waiting although an entry is free for it.
    pub fn may_strand_requests(&self) -> bool {
        let state = self.0.lock();
        state.doubted_at.is_some() && state.has_idle_entry()
    }

    /// Waits until every request that the kernel has queued so far has been noted. Returns false once `may_wait` does. A
    /// flooded queue never empties, so `later_request` may give the number of a request that was made after all those.
    pub fn await_queued(
        &self,
        mut later_request: impl FnMut() -> Option<u64>,
        may_wait: impl Fn() -> bool,
    ) -> bool {
        let mut awaited: Option<Vec<OfferId>> = None;
        loop {
            let later_request = later_request();
            let state = self.0.lock();
            let busy = Vec::from_iter(state.offers.iter().filter(|it| !it.is_idle()).map(|it| it.id));
            let is_empty = state.doubted_at.is_none() && busy.len() < state.offers.len();
            match &mut awaited {
                Some(awaited) => awaited.retain(|id| busy.contains(id)),
                None if is_empty || later_request.is_some_and(|later| state.fetched >= later) => {
                    awaited = Some(busy)
                }
                None => {}
            }
            drop(state);
            let has_all = awaited.as_ref().is_some_and(Vec::is_empty);
            if has_all || !may_wait() {
                return has_all;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
