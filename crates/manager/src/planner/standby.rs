//! Tracks heartbeats on a standby, so that failure detection need not start from zero once the standby leads.
//!
//! A server that gets no grant asks every manager in turn. Soon after the old leader's last renewal, a
//! standby therefore gets heartbeats from every healthy server, and can measure a server's silence as a
//! leader does. This affects only how soon a server is evicted. Leases alone make the eviction safe.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::Moment;
use catena_types::heartbeat::MAX_NAME_BYTES;

use super::admission::MAX_REGISTRATIONS;

/// After a longer gap the standby was paused or starved of CPU, so missing heartbeats prove nothing.
const MAX_GAP: Duration = Duration::from_millis(250);
const REPEATED_WITHIN: Duration = Duration::from_secs(1);

/// When a standby last had a heartbeat from each server. [`Planner::inherit`](super::Planner::inherit) takes
/// it over at the start of a term.
#[derive(Clone, Debug, Default)]
pub struct StandbyLiveness {
    /// Since when, and until when, this process has been running without a gap.
    awake: Option<(Moment, Moment)>,
    heard_at: BTreeMap<String, Moment>,
}

impl StandbyLiveness {
    /// Records that this process is running. Call it every few tens of milliseconds.
    pub fn listen(&mut self, now: Moment) {
        let unbroken = self.awake.filter(|&(_, until)| now - until <= MAX_GAP);
        self.awake = Some((unbroken.map_or(now, |(since, _)| since), now));
    }

    /// Records a heartbeat from the named server. Returns whether it closely follows another.
    pub fn hear(&mut self, server: &str, now: Moment) -> bool {
        if self.heard_at.len() >= MAX_REGISTRATIONS {
            *self = Self::default();
        }
        server.len() <= MAX_NAME_BYTES
            && self
                .heard_at
                .insert(server.into(), now)
                .is_some_and(|earlier| now - earlier <= REPEATED_WITHIN)
    }

    /// How long a server has been silent, counting from no earlier than `since`, when it had reason to call
    /// this standby.
    pub(super) fn silence(&self, server: &str, since: Moment, now: Moment) -> Duration {
        let awake_since =
            self.awake.filter(|&(_, until)| now - until <= MAX_GAP).map_or(now, |(since, _)| since);
        now - self.heard_at.get(server).copied().unwrap_or(since).max(since).max(awake_since)
    }
}
