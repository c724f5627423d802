//! Decides when a new chunk's write is late enough to be hedged on another chain. Nothing here does I/O or reads a
//! clock.

use catena_types::Moment;
use std::collections::VecDeque;
use std::time::Duration;
const PEERS_KEPT: usize = 32;
const PEERS_NEEDED: usize = 3;
/// Writes that ended this long before one began still count as its peers.
const MAX_PEER_AGE: Duration = Duration::from_secs(1);
const LAG_FACTOR: u32 = 3;
const LAG_SLACK: Duration = Duration::from_millis(30);
/// A write with no peers to compare it with is late after this long, multiplied by the number of writes in progress.
const LONE_LAG: Duration = Duration::from_millis(750);
const HEDGES_FOR_EACH_WRITE: f64 = 0.025;
const HEDGE_BURST: f64 = 4.0;
/// A write that takes this many times the threshold is hedged even if the hedge budget is used up.
const FORCED_HEDGE_FACTOR: u32 = 2;

/// Decides when a write is late, by comparing it with its *peers*: the writes that this client has recently finished.
/// When all writes are slow together, none is late.
#[derive(Default)]
pub struct Hedging {
    finished: VecDeque<Finished>,
    pub(super) under_way: usize,
    debt: f64,
}

/// What may explain a write's lag, other than its chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exemption {
    /// Nothing: the chain also looks unhealthy.
    None,
    /// The chain looks healthy, so the delay may be random.
    Chance,
    /// The same, and thousands of hosts may have begun to write with this one. Only its peers can show it to be late.
    Burst,
    /// The servers' links are saturated. Thousands of hosts may each be waiting for their only write, and second copies
    /// would delay them all.
    FullLinks,
}

struct Finished {
    bytes: usize,
    at: Moment,
    took: Duration,
}

impl Hedging {
    /// Records a successful write, as a peer for later writes. It also refills the hedge budget a little.
    pub fn note_finished(&mut self, bytes: usize, began: Moment, now: Moment) {
        if self.finished.len() == PEERS_KEPT {
            self.finished.pop_front();
        }
        self.finished.push_back(Finished { bytes, at: now, took: now - began });
        self.debt = (self.debt - HEDGES_FOR_EACH_WRITE).max(0.0);
    }

    /// Whether to send a second copy of a write that `began` then. A hedge is charged to the hedge budget, if that has
    /// room.
    pub fn should_hedge(&mut self, bytes: usize, began: Moment, now: Moment, exemption: Exemption) -> bool {
        let is_peer = |peer: &&Finished| peer.bytes >= bytes / 2 && began - peer.at <= MAX_PEER_AGE;
        let mut peers: Vec<_> = self.finished.iter().filter(is_peer).map(|peer| peer.took).collect();
        peers.sort_unstable();
        // The first writes of a burst to finish are its quickest, so they do not show the median yet.
        let lag = match peers.get(peers.len().max(self.under_way.min(PEERS_KEPT)) / 2) {
            Some(&median) if peers.len() >= PEERS_NEEDED => median * LAG_FACTOR + LAG_SLACK,
            _ if matches!(exemption, Exemption::Burst | Exemption::FullLinks) => return false,
            // Writes to several healthy chains that are all late are waiting for this host's own link.
            _ if exemption == Exemption::Chance && peers.is_empty() && self.under_way >= PEERS_NEEDED => {
                return false;
            }
            _ => (LONE_LAG * self.under_way.max(1) as u32)
                .max(*peers.last().unwrap_or(&Duration::ZERO) * LAG_FACTOR),
        };
        if now - began < lag {
            return false;
        }
        let is_affordable = exemption != Exemption::FullLinks && self.debt + 1.0 <= HEDGE_BURST;
        self.debt += f64::from(is_affordable);
        is_affordable || exemption == Exemption::None || now - began >= lag * FORCED_HEDGE_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use catena_types::CHUNK_BYTES;

    use super::*;

    const BYTES: usize = CHUNK_BYTES as usize;

    fn at(milliseconds: u64) -> Moment {
        Moment(Duration::from_millis(milliseconds))
    }

    fn after_peers_that_took(milliseconds: u64) -> Hedging {
        let mut hedging = Hedging::default();
        (0..8).for_each(|_| hedging.note_finished(BYTES, at(0), at(milliseconds)));
        hedging
    }

    #[test]
    fn a_write_lags_only_when_its_peers_are_quicker() {
        assert!(after_peers_that_took(20).should_hedge(BYTES, at(0), at(100), Exemption::Chance));
        assert!(!after_peers_that_took(2000).should_hedge(BYTES, at(0), at(4000), Exemption::Chance));
    }

    #[test]
    fn a_burst_that_is_slow_all_over_is_not_hedged() {
        let mut hedging = Hedging { under_way: 32, ..Hedging::default() };
        assert!(!hedging.should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
        (0..8).for_each(|_| hedging.note_finished(BYTES, at(0), at(500)));
        assert!(!hedging.should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
        hedging.under_way = 2;
        assert!(hedging.should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
    }

    #[test]
    fn a_few_writes_that_share_a_slow_link_are_not_hedged_before_or_after_the_first_ends() {
        let mut hedging = Hedging { under_way: 4, ..Hedging::default() };
        assert!(!hedging.should_hedge(BYTES, at(0), at(9000), Exemption::Chance));
        assert!(hedging.should_hedge(BYTES, at(0), at(9000), Exemption::None));
        hedging.note_finished(BYTES, at(0), at(10_000));
        hedging.under_way = 3;
        assert!(!hedging.should_hedge(BYTES, at(0), at(13_000), Exemption::Chance));
    }

    #[test]
    fn a_lone_write_is_hedged_unless_links_are_full() {
        assert!(Hedging::default().should_hedge(BYTES, at(0), at(5000), Exemption::Chance));
        assert!(!Hedging::default().should_hedge(BYTES, at(0), at(5000), Exemption::FullLinks));
    }

    #[test]
    fn small_writes_are_no_peers_for_a_large_one() {
        let mut hedging = Hedging::default();
        (0..8).for_each(|_| hedging.note_finished(100, at(0), at(1)));
        assert!(!hedging.should_hedge(BYTES, at(0), at(200), Exemption::Chance));
    }

    #[test]
    fn hedges_are_rationed_but_a_stalled_write_is_never_left_waiting() {
        let mut hedging = after_peers_that_took(20);
        let granted =
            (0..100).filter(|_| hedging.should_hedge(BYTES, at(0), at(100), Exemption::Chance)).count();
        assert_eq!(granted, HEDGE_BURST as usize);
        assert!(hedging.should_hedge(BYTES, at(0), at(1000), Exemption::Chance));
    }
}
