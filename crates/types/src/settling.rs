//! Works out a drive's *settled* age: what it held so long ago that no cache can still lose it.
//!
//! A drive that ignores flushes can keep a record of its [age](DriveAge) through a power cut, and lose the data that it
//! wrote a moment earlier. So it saves a second record, which lags. An unproven chain serves only what that one covers.

use std::collections::VecDeque;
use std::time::Duration;

use crate::sabotage::Bug;
use crate::{DriveAge, Moment};

/// Longer than Linux keeps a dirty page, in case a virtual drive's host ignores flushes.
pub const SETTLING_TIME: Duration = Duration::from_secs(35);
const SAMPLES: u32 = 7;

/// The ages that a drive has had during the last settling time, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Settling(VecDeque<(Moment, DriveAge)>);

impl Settling {
    /// Whether [`Self::observe`] has anything to do, if no chain has changed.
    pub fn is_due(&self, now: Moment, settling_time: Duration) -> bool {
        self.0.back().is_none_or(|(at, _)| now - *at >= settling_time / SAMPLES)
    }

    /// Takes the drive's present age, and returns a new settled one if there is one. Call it whenever a chain changes.
    pub fn observe(&mut self, now: Moment, age: DriveAge, settling_time: Duration) -> Option<DriveAge> {
        if Bug::SettledAtOnce.is_on() {
            return Some(age);
        }
        // A copy that has left its chain may be discarded and made again.
        for (_, sample) in &mut self.0 {
            sample.member_of.retain(|chain| age.member_of.contains(chain));
        }
        if self.is_due(now, settling_time) {
            self.0.push_back((now, age));
        }
        let settled = std::iter::from_fn(|| self.0.pop_front_if(|(at, _)| now - *at >= settling_time));
        settled.last().map(|(_, age)| age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ChainId;
    use crate::heartbeat::Lineage;

    #[test]
    fn an_age_settles_within_a_minute_but_only_for_chains_that_served_throughout() {
        let (mut settling, mut settled) = (Settling::default(), DriveAge::default());
        for second in 0..200 {
            let recorded_at = [(0, Lineage { lineage_id: 1, revision: second })].into_iter().collect();
            let member_of = if second == 100 { vec![ChainId(0)] } else { vec![ChainId(0), ChainId(1)] };
            let now = Moment(Duration::from_secs(second));
            settled =
                settling.observe(now, DriveAge { recorded_at, member_of }, SETTLING_TIME).unwrap_or(settled);
            assert!(second < 35 || (35..40).contains(&(second - settled.recorded_at.of(0))));
            assert_eq!(settled.member_of.contains(&ChainId(0)), second >= 35);
            assert_eq!(settled.member_of.contains(&ChainId(1)), (35..100).contains(&second) || second >= 140);
        }
    }
}
