//! Scenarios, played against stand-in servers. All along, `cluster` checks that no replica holds a lease
//! for a chain that has gone on without it.

mod bursts;
mod cluster;
mod failures;
mod outages;
mod placement;
#[cfg(debug_assertions)]
mod promises;
mod repair;
mod restarts;
mod restores;
mod space;
mod stragglers;
mod upgrades;

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
