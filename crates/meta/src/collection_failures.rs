//! Makes it known when the collector keeps failing on a chain or falls behind, since the space of deleted files then stays
//! in use.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use catena_chunk_client::Error;
use catena_os::Mutex;
use catena_types::ChainId;
use catena_wire::conditions::{self, Health};

const CONDITION: &str = "collection_fails";
/// Longer than a chain takes to get over the loss of a member.
const REPORT_AFTER: Duration = Duration::from_secs(10);
const LAGS: &str = "collection_lags";
/// Several times what the deletion of a checkpoint takes.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(15 * 60);
const SIGHTING_INTERVAL: Duration = Duration::from_secs(30);
const MAX_SIGHTINGS: usize = 4096;

/// Since when every request to each chain has failed.
#[derive(Default)]
pub struct CollectionFailures(Mutex<BTreeMap<ChainId, Instant>>);

impl CollectionFailures {
    /// Takes the outcome of a request that has ended at `now`.
    pub fn watch<T>(&self, chain: ChainId, outcome: Result<T, Error>, now: Instant) -> Option<T> {
        let mut failing = self.0.lock();
        match &outcome {
            Err(error) if now - *failing.entry(chain).or_insert(now) >= REPORT_AFTER => {
                let text = format_args!(
                    "cannot free the space of deleted files on chain {chain}, and keeps trying: {error}"
                );
                conditions::raise(CONDITION, Health::Warning, text);
            }
            Ok(_) if failing.remove(&chain).is_some() && failing.is_empty() => conditions::clear(CONDITION),
            _ => {}
        }
        outcome.ok()
    }

    pub fn has(&self, chain: ChainId) -> bool {
        self.0.lock().contains_key(&chain)
    }
}

impl Drop for CollectionFailures {
    fn drop(&mut self) {
        conditions::clear(CONDITION);
    }
}

/// Tells how long the oldest garbage has waited in this term. Garbage records are numbered in order, so this keeps the
/// newest record's number at earlier times.
#[derive(Default)]
pub struct BacklogAge(VecDeque<(u64, Instant)>);

impl BacklogAge {
    /// Takes the numbers of the oldest and the newest record, if there are any.
    pub fn watch(&mut self, numbers: Option<(u64, u64)>, now: Instant) {
        while self.0.pop_front_if(|(seen, _)| numbers.is_none_or(|(oldest, _)| *seen < oldest)).is_some() {}
        if self.0.len() < MAX_SIGHTINGS && self.0.back().is_none_or(|&(_, at)| now - at >= SIGHTING_INTERVAL)
        {
            self.0.extend(numbers.map(|(_, newest)| (newest, now)));
        }
        match self.0.front().map(|&(_, at)| now - at).filter(|&age| age >= MAX_BACKLOG_AGE) {
            Some(age) => {
                let minutes = age.as_secs() / 60;
                let text = format_args!(
                    "files that were deleted {minutes} minutes ago still take space: check for chains that take no writes, and for slow drives"
                );
                conditions::raise(LAGS, Health::Warning, text);
            }
            None => conditions::clear(LAGS),
        }
    }
}

impl Drop for BacklogAge {
    fn drop(&mut self) {
        conditions::clear(LAGS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_that_keeps_failing_is_reported_until_it_succeeds() {
        let (failures, began) = (CollectionFailures::default(), catena_os::clock::now());
        let is_raised_after = |chain, has_failed, elapsed| {
            let outcome = if has_failed { Err(Error::Abandoned(ChainId(chain))) } else { Ok(()) };
            failures.watch(ChainId(chain), outcome, began + elapsed);
            conditions::raised().iter().any(|it| it.name == CONDITION)
        };
        assert!(!is_raised_after(1, true, Duration::ZERO));
        assert!(is_raised_after(1, true, REPORT_AFTER) && is_raised_after(2, false, REPORT_AFTER));
        assert!(!is_raised_after(1, false, REPORT_AFTER));
    }

    #[test]
    fn a_backlog_is_reported_for_its_age_and_not_for_never_being_empty() {
        let (mut backlog, began) = (BacklogAge::default(), catena_os::clock::now());
        let mut is_raised_at = |minute: u64, oldest| {
            backlog.watch(Some((oldest, minute + 5)), began + Duration::from_secs(60 * minute));
            conditions::raised().iter().any(|it| it.name == LAGS)
        };
        assert!(!(0..60).any(|minute| is_raised_at(minute, minute)));
        assert_eq!((60..90).find(|&minute| is_raised_at(minute, 60)), Some(70));
        assert!(!is_raised_at(71, 71));
    }
}
