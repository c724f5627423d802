//! The timing rules of an election, free of I/O.
//!
//! The store holds a *renewal record* for each role, whose revision changes whenever the leader renews. A renewal
//! succeeds only while the leader's term is current. A standby acquires the next term by compare-and-swap on the
//! renewal record's revision.
//!
//! Why two leaders are never valid at once: the leader counts [`VALIDITY`] from when it *asked* to renew, which is
//! before the renewal record changed. A standby counts [`SILENCE`] from when it *saw* that renewal record, which is
//! after. Its compare-and-swap fails if there has been a later renewal, and renewals fail once it has succeeded. So it
//! is enough that no clock runs more than a seventh faster than another.
//!
//! A leader may hand out leases that outlast its term. It times them from its [anchor](LeaderLease::anchor), the moment
//! at which it asked for its last renewal. Each renewal record carries the leader's clock, and replaces only an earlier
//! one. So a standby can [bound the last anchor](Watch::last_anchor) on its own clock, even if it sees the last renewal
//! record seconds late.

use std::time::Duration;

use catena_types::Moment;
pub use catena_types::lease_times::{
    LEADER_RENEWAL_INTERVAL as RENEWAL_INTERVAL, LEADER_SILENCE as SILENCE, LEADER_VALIDITY as VALIDITY,
};
use catena_types::sabotage::Bug;

/// The most that the time between two reads adds to the observed silence. While the store is unreachable even a healthy
/// leader cannot renew, so that time must not count against it.
const MAX_COUNTED_GAP: Duration = Duration::from_millis(150);

/// A leader that has heard nothing from the store for this long stops renewing, and only asks whether it still leads.
/// Renewals that arrive but go unanswered would keep the standby out while the leader itself is not valid either.
const MAX_UNHEARD: Duration = Duration::from_millis(350);

/// An answer that takes longer leaves the leader invalid for part of the time, so it does not count as heard.
pub const MAX_ROUND_TRIP: Duration = VALIDITY.saturating_sub(RENEWAL_INTERVAL);

/// A leader whose work has made no progress for this long stops renewing, so that a standby can take over.
pub const MAX_STUCK: Duration = Duration::from_secs(4);

/// What a renewal writes. One term's renewal times are all from one clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RenewalTime {
    pub term: u64,
    pub asked: Moment,
}

/// The longest that a span measured on another machine's clock can be on this one's.
fn with_clock_drift(span: Duration) -> Duration {
    span.saturating_add(span / 7)
}

/// A leader's right to act.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaderLease {
    valid_until: Moment,
    heard_at: Moment,
}

impl LeaderLease {
    /// A renewal that was sent at `asked` has succeeded.
    pub fn renewed(&mut self, asked: Moment) {
        self.valid_until = self.valid_until.max(asked + VALIDITY);
    }

    /// An answer from the store has arrived within [`MAX_ROUND_TRIP`], and the term was still current in it.
    pub fn heard(&mut self, now: Moment) {
        self.heard_at = now;
    }

    pub fn may_renew(self, now: Moment) -> bool {
        now - self.heard_at < MAX_UNHEARD
    }

    pub fn is_valid(self, now: Moment) -> bool {
        now < self.valid_until
    }

    /// Whether a standby may have watched the last renewal for long enough to take over.
    pub fn has_lapsed(self, now: Moment) -> bool {
        self.valid_until > Moment::ZERO && now >= self.valid_until + SILENCE.saturating_sub(VALIDITY)
    }

    /// The moment from which a lease that is granted `now` must be timed. It is seldom over an interval ago.
    pub fn anchor(self, now: Moment) -> Moment {
        if Bug::LeaseOutrunsRenewals.is_on() {
            return now;
        }
        Moment(self.valid_until.0.saturating_sub(VALIDITY))
    }
}

/// A standby's view of the renewal record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Watch {
    last_read: Option<(u64, Moment)>,
    silence: Duration,
    /// The last renewal time seen, and a moment on this clock by which that renewal had been requested.
    last_renewal: Option<(RenewalTime, Moment)>,
}

impl Watch {
    /// Takes the renewal record's revision and renewal time from an answer that arrived at `now`. Returns whether the
    /// standby may acquire the next term, on condition that the revision is still the same.
    pub fn saw(&mut self, renewal_revision: u64, renewal_time: Option<RenewalTime>, now: Moment) -> bool {
        self.last_renewal =
            renewal_time.map(|renewal_time| (renewal_time, self.bound_request_time(renewal_time, now)));
        self.silence = match self.last_read.replace((renewal_revision, now)) {
            Some((last, then)) if last == renewal_revision => {
                self.silence + (now - then).min(MAX_COUNTED_GAP)
            }
            _ => Duration::ZERO,
        };
        self.silence >= SILENCE
    }

    /// An upper bound, on this clock, for when the renewal was requested: no later than now, and no later than the
    /// previous renewal's bound plus the time between the two on the leader's clock.
    fn bound_request_time(&self, renewal_time: RenewalTime, now: Moment) -> Moment {
        match (self.last_renewal, self.last_read) {
            (Some((earlier, by)), _) if earlier == renewal_time => by,
            (Some((earlier, by)), Some((_, read_at)))
                if earlier.term == renewal_time.term && earlier < renewal_time =>
            {
                // Never before the last read, so that a clock that once stood still leaves no lasting error.
                (by + with_clock_drift(renewal_time.asked - earlier.asked).min(now - by)).max(read_at)
            }
            _ => now,
        }
    }

    /// An upper bound for every earlier leader's anchor. Call it at `now`, after acquiring the term on the last renewal
    /// record that was seen.
    pub fn last_anchor(&self, now: Moment) -> Moment {
        self.last_renewal.map_or(now, |(_, by)| by)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(ms))
    }

    #[test]
    fn a_standby_takes_over_only_after_the_leader_lease_has_ended() {
        let (mut leader_lease, mut watch) = (LeaderLease::default(), Watch::default());
        leader_lease.renewed(at(0));
        let acquire_ms = (0..).step_by(100).find(|&ms| watch.saw(7, None, at(ms))).unwrap();
        assert_eq!(acquire_ms, 800);
        assert!(leader_lease.is_valid(at(699)) && !leader_lease.is_valid(at(700)));
    }

    #[test]
    fn a_renewal_starts_the_wait_again() {
        let mut watch = Watch::default();
        assert!((0..100).all(|read_election| !watch.saw(read_election / 8, None, at(read_election * 100))));
    }

    #[test]
    fn an_outage_of_the_store_is_not_held_against_the_leader() {
        let mut watch = Watch::default();
        assert!([0, 100, 60_000, 60_100, 60_200, 60_300].iter().all(|&ms| !watch.saw(7, None, at(ms))));
    }

    #[test]
    fn a_leader_that_hears_nothing_stops_renewing_until_it_does() {
        let mut leader_lease = LeaderLease::default();
        leader_lease.heard(at(1000));
        assert!(leader_lease.may_renew(at(1300)) && !leader_lease.may_renew(at(1400)));
        leader_lease.heard(at(60_000));
        assert!(leader_lease.may_renew(at(60_100)) && !leader_lease.is_valid(at(60_100)));
    }

    #[test]
    fn a_renewal_that_is_seen_late_is_dated_by_the_leaders_clock() {
        let (mut leader_lease, mut watch) = (LeaderLease::default(), Watch::default());
        let renewal_time = |term, ms| Some(RenewalTime { term, asked: at(ms) });
        watch.saw(1, renewal_time(1, 50_000), at(10));
        watch.saw(2, renewal_time(1, 50_070), at(900));
        leader_lease.renewed(at(50_070));
        assert_eq!([50_100, 50_600].map(|ms| leader_lease.anchor(at(ms))), [at(50_070); 2]);
        assert_eq!(watch.last_anchor(at(1700)), at(90));

        watch.saw(3, renewal_time(2, 50_080), at(1800));
        assert_eq!(watch.last_anchor(at(2600)), at(1800));
        watch.saw(4, None, at(1900));
        assert_eq!(watch.last_anchor(at(2700)), at(2700));
    }

    #[test]
    fn a_late_answer_to_an_old_renewal_shortens_nothing() {
        let mut leader_lease = LeaderLease::default();
        leader_lease.renewed(at(500));
        leader_lease.renewed(at(100));
        assert!(leader_lease.is_valid(at(1199)));
    }
}
