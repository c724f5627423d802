//! Keeps a chain that takes no writes from holding up the writes to all others.
//!
//! A new chunk is redirected from such a chain, but an overwrite must wait for it, and holds a sender thread and memory
//! meanwhile. So a chain that has finished no overwrite for a while counts as *stalled*: the threads that it holds are
//! replaced, further sends to it are parked without a thread, and its writers get no more memory once memory is short.

use std::time::Duration;

use catena_os::collections::HashMap;
use catena_types::{ChainId, Moment};

const STALLED_AFTER: Duration = Duration::from_secs(1);

/// The chains that have overwrites in progress.
pub(crate) struct Stalls<S>(HashMap<ChainId, Traffic<S>>);

struct Traffic<S> {
    running: usize,
    last_progress: Moment,
    parked: Vec<S>,
}

impl<S> Traffic<S> {
    fn is_stalled(&self, now: Moment) -> bool {
        now - self.last_progress >= STALLED_AFTER
    }
}

impl<S> Default for Stalls<S> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<S> Stalls<S> {
    /// Returns the send if it may go ahead, and then [`Self::end`] must follow. Otherwise parks it.
    pub fn begin(&mut self, chain: ChainId, send: S, now: Moment) -> Option<S> {
        let traffic =
            self.0.entry(chain).or_insert(Traffic { running: 0, last_progress: now, parked: Vec::new() });
        if traffic.is_stalled(now) {
            traffic.parked.push(send);
            return None;
        }
        traffic.running += 1;
        Some(send)
    }

    /// Returns the sends that may try again.
    pub fn end(&mut self, chain: ChainId, now: Moment) -> Vec<S> {
        let traffic = self.0.get_mut(&chain).expect("a send that ends has begun");
        (traffic.running, traffic.last_progress) = (traffic.running - 1, now);
        let parked = std::mem::take(&mut traffic.parked);
        if traffic.running == 0 {
            self.0.remove(&chain);
        }
        parked
    }

    pub fn is_stalled(&self, chain: ChainId, now: Moment) -> bool {
        self.0.get(&chain).is_some_and(|traffic| traffic.is_stalled(now))
    }

    /// How many senders the stalled chains hold.
    pub fn stuck(&self, now: Moment) -> usize {
        self.0.values().filter(|traffic| traffic.is_stalled(now)).map(|traffic| traffic.running).sum()
    }

    pub fn take_parked_if(&mut self, wanted: impl Fn(&S) -> bool) -> Vec<S> {
        let parked = self.0.values_mut().map(|traffic| &mut traffic.parked);
        parked.flat_map(|parked| parked.extract_if(.., |send| wanted(send))).collect()
    }
}
