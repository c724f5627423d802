//! How long a recall waits for the grant that it has overtaken.
//!
//! Meta holds a grant back until the file's changes are durable, but sends the recall at once. A grant that arrives after its
//! recall has been answered is void, and the call asks again. The recall cannot wait without limit: if the grant was lost, meta
//! keeps the new request waiting for that recall. So only after a grant has come too late does the next recall wait longer.

use std::time::Duration;

use catena_types::Moment;
use catena_wire::meta::Serial;

/// The longest wait for a call's second grant. It doubles with each further one.
const FIRST_MAX_PATIENCE: Duration = Duration::from_secs(4);

/// What one file's recalls have learned of its grants.
#[derive(Default)]
pub(crate) struct LateGrants {
    /// The last recall that stopped waiting, and when it had begun to.
    overtaker: (Serial, Moment),
    patience: Duration,
}

impl LateGrants {
    /// Zero unless the last grant came too late.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    pub fn record_vain_wait(&mut self, recall: Serial, began: Moment) {
        self.overtaker = (recall, began);
    }

    pub fn record_arrival(&mut self, grant: Serial, now: Moment) {
        let (recall, began) = self.overtaker;
        let lateness = if grant < recall { now - began } else { Duration::ZERO };
        self.patience = (2 * lateness).min(FIRST_MAX_PATIENCE.max(2 * self.patience));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_grows_with_each_late_grant_and_ends_with_a_timely_one() {
        let mut grants = LateGrants::default();
        grants.record_vain_wait(Serial(5), Moment::ZERO);
        let seconds = [(1, 1), (2, 60), (3, 60), (6, 60)].map(|(serial, arrived)| {
            grants.record_arrival(Serial(serial), Moment(Duration::from_secs(arrived)));
            grants.patience().as_secs()
        });
        assert_eq!(seconds, [2, 4, 8, 0]);
    }
}
