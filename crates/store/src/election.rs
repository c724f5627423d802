//! The timing rules of an election, free of I/O.
//!
//! The store holds a *pulse* for each role, whose revision changes whenever the leader renews. A renewal
//! succeeds only while the leader's term is current. A standby claims the next term by compare-and-swap on
//! the pulse's revision.
//!
//! Why two leaders are never valid at once: the leader counts [`VALIDITY`] from when it *asked* to renew,
//! which is before the pulse changed. A standby counts [`SILENCE`] from when it *saw* that pulse, which is
//! after. The claim fails if there has been a later renewal, and renewals fail after the claim. So it is
//! enough that no clock runs more than a seventh faster than another.

use std::time::Duration;

use catena_types::Moment;

/// How often a leader renews, and a standby looks.
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// How long a leader may act after asking for a renewal that succeeded.
pub const VALIDITY: Duration = Duration::from_millis(700);

/// How long a standby must watch an unchanged pulse before it claims the next term.
pub const SILENCE: Duration = Duration::from_millis(800);

/// The most that the time between two looks counts for. While the store was away, the leader could not
/// renew however healthy it was, so that time is not held against it.
const LONGEST_COUNTED_GAP: Duration = Duration::from_millis(150);

/// A leader that has heard nothing from the store for this long stops renewing, and only asks whether it
/// still leads. Renewals that arrive but go unanswered would keep the standby out and make nobody valid.
const DEAFNESS: Duration = Duration::from_millis(350);

/// A leader's right to act.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenure {
    valid_until: Moment,
    heard_at: Moment,
}

impl Tenure {
    /// A renewal that was sent at `asked` has succeeded.
    pub fn renewed(&mut self, asked: Moment) {
        self.valid_until = self.valid_until.max(asked + VALIDITY);
    }

    /// An answer from the store has arrived, and the term was still current in it.
    pub fn heard(&mut self, now: Moment) {
        self.heard_at = now;
    }

    pub fn may_renew(self, now: Moment) -> bool {
        now - self.heard_at < DEAFNESS
    }

    pub fn is_valid(self, now: Moment) -> bool {
        now < self.valid_until
    }
}

/// A standby's view of the pulse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Watch {
    last_look: Option<(u64, Moment)>,
    silence: Duration,
}

impl Watch {
    /// Takes the pulse's revision from an answer that arrived at `now`. Returns whether the standby may
    /// claim the next term, on condition that the revision is still the same.
    pub fn saw(&mut self, pulse: u64, now: Moment) -> bool {
        self.silence = match self.last_look.replace((pulse, now)) {
            Some((last, then)) if last == pulse => self.silence + (now - then).min(LONGEST_COUNTED_GAP),
            _ => Duration::ZERO,
        };
        self.silence >= SILENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(ms))
    }

    #[test]
    fn a_standby_claims_only_after_the_leader_has_lapsed() {
        let (mut tenure, mut watch) = (Tenure::default(), Watch::default());
        tenure.renewed(at(0));
        let claim_ms = (0..).step_by(100).find(|&ms| watch.saw(7, at(ms))).unwrap();
        assert_eq!(claim_ms, 800);
        assert!(tenure.is_valid(at(699)) && !tenure.is_valid(at(700)));
    }

    #[test]
    fn a_renewal_starts_the_wait_again() {
        let mut watch = Watch::default();
        assert!((0..100).all(|look| !watch.saw(look / 8, at(look * 100))));
    }

    #[test]
    fn an_outage_of_the_store_is_not_held_against_the_leader() {
        let mut watch = Watch::default();
        assert!([0, 100, 60_000, 60_100, 60_200, 60_300].iter().all(|&ms| !watch.saw(7, at(ms))));
    }

    #[test]
    fn a_leader_that_hears_nothing_stops_renewing_until_it_does() {
        let mut tenure = Tenure::default();
        tenure.heard(at(1000));
        assert!(tenure.may_renew(at(1300)) && !tenure.may_renew(at(1400)));
        tenure.heard(at(60_000));
        assert!(tenure.may_renew(at(60_100)) && !tenure.is_valid(at(60_100)));
    }

    #[test]
    fn a_late_answer_to_an_old_renewal_shortens_nothing() {
        let mut tenure = Tenure::default();
        tenure.renewed(at(500));
        tenure.renewed(at(100));
        assert!(tenure.is_valid(at(1199)));
    }
}
