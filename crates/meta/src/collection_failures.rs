//! Makes it known when the collector keeps failing on a chain, since the space of deleted files then stays in use.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use catena_chunk_client::Error;
use catena_os::Mutex;
use catena_types::ChainId;
use catena_wire::conditions::{self, Health};

const CONDITION: &str = "collection_fails";
/// Longer than a chain takes to get over the loss of a member.
const REPORT_AFTER: Duration = Duration::from_secs(10);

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

#[cfg(test)]
mod tests {
    use catena_os::clock;

    use super::*;

    #[test]
    fn a_chain_that_keeps_failing_is_reported_until_it_succeeds() {
        let (failures, began) = (CollectionFailures::default(), clock::now());
        let is_raised_after = |chain, has_failed, elapsed| {
            let outcome = if has_failed { Err(Error::Abandoned(ChainId(chain))) } else { Ok(()) };
            failures.watch(ChainId(chain), outcome, began + elapsed);
            conditions::raised().iter().any(|it| it.name == CONDITION)
        };
        assert!(!is_raised_after(1, true, Duration::ZERO));
        assert!(is_raised_after(1, true, REPORT_AFTER) && is_raised_after(2, false, REPORT_AFTER));
        assert!(!is_raised_after(1, false, REPORT_AFTER));
    }
}
