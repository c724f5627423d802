//! How long a call may stall.

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use catena_os::clock;
use catena_types::{ChunkId, FilePart, Moment};
pub(crate) use catena_wire::Backoff;

use crate::{Arbiter, Error, Relay};

/// How often a waiting call checks its deadline and its servers.
pub(crate) const TICK: Duration = Duration::from_millis(10);

/// When a call gives up: at a fixed time, or when it is cancelled. It also says what a write may do while it waits.
#[derive(Clone, Copy)]
pub struct Deadline<'a> {
    at: Instant,
    pub(crate) cancelled: &'a dyn Fn() -> bool,
    pub(crate) was_leased_at: &'a dyn Fn(Moment) -> bool,
    pub(crate) waits_for_copies: bool,
    pub(crate) accepts_one_copy: bool,
    pub(crate) relay: Option<&'a dyn Relay>,
    pub(crate) part: FilePart,
    pub(crate) arbiter: Option<&'a dyn Arbiter>,
    /// Gets a read's checksum mismatches, which are then neither logged nor counted.
    pub(crate) on_mismatch: Option<&'a dyn Fn(ChunkId, SocketAddr)>,
}

impl Default for Deadline<'_> {
    /// Ten minutes: enough to restart a whole cluster.
    fn default() -> Self {
        Self::within(Duration::from_secs(600))
    }
}

impl<'a> Deadline<'a> {
    /// Ends the call with [`Error::TimedOut`] if it is still waiting at that time.
    pub fn until(at: Instant) -> Self {
        Self {
            at,
            cancelled: &|| false,
            was_leased_at: &|_| true,
            waits_for_copies: true,
            accepts_one_copy: false,
            relay: None,
            part: FilePart::default(),
            arbiter: None,
            on_mismatch: None,
        }
    }

    /// Like [`Self::until`], counted from now.
    pub fn within(limit: Duration) -> Self {
        Self::until(clock::now() + limit)
    }

    /// Ends the call with [`Error::Cancelled`] once `cancelled` is true. It is asked on the calling thread,
    /// at least every 40 ms, and only when the call has to wait.
    pub fn unless(self, cancelled: &'a dyn Fn() -> bool) -> Self {
        Self { cancelled, ..self }
    }

    /// Makes a write wait, rather than use a chain version that it learned when it may have lost its lease. The chain may
    /// by then have been brought back from copies that lack the file's fence. Older versions have the fence, or are refused.
    pub fn under_lease(self, was_leased_at: &'a dyn Fn(Moment) -> bool) -> Self {
        Self { was_leased_at, ..self }
    }

    /// Lets a write fail with `TooFewCopies`, for a caller that can put the data on another chain.
    pub fn without_waiting_for_copies(self) -> Self {
        Self { waits_for_copies: false, ..self }
    }

    /// Lets a fence go to a chain that has too few copies for any other write. That costs the chain its heirs.
    pub fn accepting_one_copy(self) -> Self {
        Self { accepts_one_copy: true, ..self }
    }

    /// Lets a write go through `relay` while no member of its chain answers.
    pub fn relaying_through(self, relay: &'a dyn Relay) -> Self {
        Self { relay: Some(relay), ..self }
    }

    /// Tells the chain what a patch's chunk holds of its file. The patch is refused if it would hide a loss.
    pub fn within_file(self, part: FilePart) -> Self {
        Self { part, ..self }
    }

    /// Makes a patch or a read fail with [`Error::InDoubt`] if `arbiter` says that its chunk is in doubt.
    pub fn judged_by(self, arbiter: &'a dyn Arbiter) -> Self {
        Self { arbiter: Some(arbiter), ..self }
    }

    pub(crate) fn check(&self, awaited: impl Display) -> Result<(), Error> {
        if (self.cancelled)() {
            Err(Error::Cancelled)
        } else if clock::now() >= self.at {
            Err(Error::TimedOut(awaited.to_string()))
        } else {
            Ok(())
        }
    }
}
