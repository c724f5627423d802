//! The hop whose [budget](crate::budget) holds each write that a replica has received from its predecessor.
//!
//! A replica moves up its chain when a predecessor leaves, and its writes keep the memory that they took further down.
//! So its place in the chain does not say which hop is later than theirs.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_types::Version;
use parking_lot::Mutex;

use crate::budget::RELAY_HOP;

/// How many payloads of each version each hop's budget holds. A resent write may be here twice.
#[derive(Clone, Default)]
pub struct HeldHops(Arc<Mutex<BTreeMap<(Version, u8), usize>>>);

/// Lives as long as a payload's memory.
pub struct HeldHop {
    all: HeldHops,
    key: (Version, u8),
}

impl HeldHops {
    pub fn hold(&self, version: Version, hop: u8) -> HeldHop {
        *self.0.lock().entry((version, hop)).or_default() += 1;
        HeldHop { all: self.clone(), key: (version, hop) }
    }

    /// The hop as which a write is sent to the successor, whose place in the chain is `place`.
    pub fn next_hop(&self, version: Version, place: u8) -> u8 {
        let held = self.0.lock().range((version, 0)..=(version, u8::MAX)).next_back().map(|(key, _)| key.1);
        held.map_or(place, |held| place.max(held.saturating_add(1))).min(RELAY_HOP - 1)
    }
}

impl Drop for HeldHop {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        match all.get_mut(&self.key) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(all.remove(&self.key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_goes_on_as_a_later_hop_than_the_one_that_holds_it() {
        let (hops, version) = (HeldHops::default(), Version::default());
        let (first, resent) = (hops.hold(version, 1), hops.hold(version, 1));
        drop(resent);
        assert_eq!([1, 2, 3].map(|place| hops.next_hop(version, place)), [2, 2, 3]);
        drop(first);
        assert_eq!(hops.next_hop(version, 1), 1);
    }
}
