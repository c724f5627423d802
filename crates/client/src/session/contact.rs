//! Releases the killed caller of a change that meta does not answer.
//!
//! The change must not land after its process has gone, when a scheduler may have started a successor on any host. Meta makes
//! such a change only shortly after it gave a stamp that a poll has echoed. From the kill on, each poll also withdraws the
//! call. So after [`ABANDON_AFTER`], no stamp that was echoed without the withdrawal is of use any more.

use std::collections::BTreeSet;
use std::time::Duration;

use catena_os::Mutex;
use catena_types::lease_times::ABANDON_AFTER;
use catena_wire::meta::{MAX_PAGE_ITEMS, Poll, Serial};
use catena_wire::task::sleep;

use crate::interrupt;

/// A healthy leader answers within this time, which spares the call an unknown outcome.
const PATIENCE: Duration = Duration::from_millis(500);

/// What one session's polls carry for that purpose.
#[derive(Default)]
pub(super) struct Contact(Mutex<State>);

#[derive(Default)]
struct State {
    joined: Serial,
    /// The last stamp, and the join under which it came. A leader of the previous release gives none.
    stamp: Option<(Serial, u64)>,
    /// The abandoned calls that no answered poll has listed.
    abandoned: BTreeSet<u64>,
}

impl Contact {
    /// Call before any call is sent under this join.
    pub fn record_join(&self, serial: Serial) {
        self.0.lock().joined = serial;
    }

    pub fn complete(&self, poll: Poll) -> Poll {
        let state = self.0.lock();
        let echo =
            state.stamp.filter(|&(joined, _)| joined == poll.join_serial).map_or(0, |(_, stamp)| stamp);
        Poll { echo: Some(echo), abandoned: Vec::from_iter(state.abandoned.iter().copied()), ..poll }
    }

    pub fn record_answer(&self, poll: &Poll, stamp: Option<u64>) {
        let mut state = self.0.lock();
        state.stamp = stamp.map(|stamp| (poll.join_serial, stamp));
        poll.abandoned.iter().take(MAX_PAGE_ITEMS).for_each(|sequence| _ = state.abandoned.remove(sequence));
    }

    /// Returns only if the caller has been killed, once its call can no longer overtake a later one. Every copy of the call
    /// that is sent after `withdraw` must be a withdrawal.
    pub async fn await_abandonment(&self, sequence: u64, withdraw: impl FnOnce()) {
        sleep(PATIENCE).await;
        while !interrupt::is_killed() {
            sleep(PATIENCE).await;
        }
        withdraw();
        self.0.lock().abandoned.insert(sequence);
        let sent_under = self.0.lock().joined;
        sleep(ABANDON_AFTER).await;
        while self.0.lock().stamp.is_none_or(|(joined, _)| joined < sent_under) {
            sleep(interrupt::POLL_INTERVAL).await;
        }
    }
}
