//! What a standby hears while it waits, so that it need not listen all over again once it leads.
//!
//! A server that gets no grant asks every manager in turn. So soon after the old leader's last renewal,
//! a standby hears from every healthy server, and can count a server's silence as a leader does. This bears only on
//! whether an eviction is wise. Leases alone make it safe.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::Moment;

use super::admission::{MAX_NAME_BYTES, MAX_REGISTRATIONS};

/// After a longer gap the standby was paused or starved, and what it did not hear proves nothing.
const MAX_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub struct StandbyLiveness {
    /// Since when, and until when, it has been awake without a gap.
    awake: Option<(Moment, Moment)>,
    heard_at: BTreeMap<String, Moment>,
}

impl StandbyLiveness {
    /// To be called every few tens of milliseconds.
    pub fn listen(&mut self, now: Moment) {
        let unbroken = self.awake.filter(|&(_, until)| now - until <= MAX_GAP);
        self.awake = Some((unbroken.map_or(now, |(since, _)| since), now));
    }

    pub fn hear(&mut self, server: &str, now: Moment) {
        if self.heard_at.len() >= MAX_REGISTRATIONS {
            *self = Self::default();
        }
        if server.len() <= MAX_NAME_BYTES {
            self.heard_at.insert(server.into(), now);
        }
    }

    /// For how long a server has not called, though it had reason to from `since` on.
    pub(super) fn silence(&self, server: &str, since: Moment, now: Moment) -> Duration {
        let awake_since =
            self.awake.filter(|&(_, until)| now - until <= MAX_GAP).map_or(now, |(since, _)| since);
        now - self.heard_at.get(server).copied().unwrap_or(since).max(since).max(awake_since)
    }
}
