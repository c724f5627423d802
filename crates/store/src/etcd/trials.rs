//! Moves the term to a standby if the leader's link to etcd carries its renewals, but is too narrow for its commits.
//!
//! 1. A leader whose commit is late says so in the store, with the commit's size.
//! 2. Each standby then sends etcd as many bytes, in a transaction that stores nothing, and writes how long that took.
//! 3. The leader hands over once its commit has taken several times as long as such a *trial*.
//!
//! If etcd itself is slow, or every link is narrow, so is the trial, and the leader stays to finish its commit.

use std::sync::Arc;
use std::time::Duration;

use catena_types::Moment;
use catena_wire::CandidateId;
use parking_lot::Mutex;

use super::client::Client;
use super::messages::{self, Condition, KeyValue, Operation, Transaction, TransactionAnswer};
use super::{Holder, Role, TIMEOUT};
use crate::batch::MAX_BATCH_BYTES;

const LATE_AFTER: Duration = Duration::from_secs(1);
/// A smaller commit is hardly larger than a renewal, so its link cannot be what delays it.
const MIN_BYTES: usize = 16 << 10;
const MIN_SPEEDUP: u32 = 4;
/// A commit that an election in etcd has held up is sent again within this time.
const MIN_WAIT_AFTER_NOTICE: Duration = Duration::from_secs(1);

/// A commit, as the leader describes it to the standbys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateCommit {
    pub term: u64,
    pub number: u64,
    pub bytes: u64,
}

impl LateCommit {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let [term, number, bytes] = bytes.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
        Some(Self { term, number, bytes })
    }
}

/// The leader's commit in progress, if there is one.
pub type SharedFlight = Arc<Mutex<Option<Flight>>>;

#[derive(Clone, Copy, Debug)]
pub struct Flight {
    commit: LateCommit,
    began: Moment,
    /// When the store took the notice that it is late.
    announced: Option<Moment>,
}

/// A standby's result. It follows a bid of no users, which an earlier release ignores.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub standby: CandidateId,
    number: u64,
    took: Duration,
}

impl Trial {
    pub fn decode(bid: &KeyValue) -> Option<Self> {
        let [number, took_us] =
            bid.value.get(size_of::<u32>()..)?.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
        let standby = CandidateId(u64::from_be_bytes(*bid.key.last_chunk()?));
        Some(Self { standby, number, took: Duration::from_micros(took_us) })
    }
}

impl Flight {
    pub fn new(commit: LateCommit, began: Moment) -> Self {
        Self { commit, began, announced: None }
    }

    fn needs_notice(&self, now: Moment) -> bool {
        self.announced.is_none() && self.commit.bytes >= MIN_BYTES as u64 && now - self.began >= LATE_AFTER
    }

    pub fn is_beaten_by(&self, trial: &Trial, now: Moment) -> bool {
        let limit = MIN_WAIT_AFTER_NOTICE.max(trial.took.saturating_mul(MIN_SPEEDUP));
        trial.number == self.commit.number && self.announced.is_some_and(|announced| now - announced >= limit)
    }
}

impl Role {
    /// For the leader.
    pub(super) async fn announce_if_late(&self, holder: &Holder, flight: &SharedFlight) {
        let Some(Flight { commit, .. }) = flight.lock().filter(|it| it.needs_notice(Moment::now())) else {
            return;
        };
        let notice = [commit.term, commit.number, commit.bytes].map(u64::to_be_bytes).concat();
        self.put_while_led_by(holder, &self.late_commit_key, &notice).await;
        if let Some(flight) = flight.lock().as_mut().filter(|it| it.commit == commit) {
            flight.announced = Some(Moment::now());
        }
    }

    /// For a standby. The trial has connections of its own, so that it does not hold up an election.
    pub(super) async fn run_trial(self: Arc<Self>, leader: Holder, commit: LateCommit) {
        let filler = vec![0; MAX_BATCH_BYTES.min(commit.bytes as usize)];
        let trial = Transaction {
            conditions: vec![Condition::value_is(&self.holder_key, b"never")],
            then: vec![Operation::put(&self.late_commit_key, &filler)],
            otherwise: Vec::new(),
        };
        let (client, began) = (Client::new(&self.cluster), Moment::now());
        let attempt = client.attempt(self.client.preferred(), messages::TRANSACTION, trial, TIMEOUT);
        if let Ok(TransactionAnswer { .. }) = attempt.await {
            let result = [commit.number, (Moment::now() - began).as_micros() as u64].map(u64::to_be_bytes);
            self.put_bid(&leader, &[&0u32.to_be_bytes(), result.as_flattened()].concat()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_yields_only_to_a_much_faster_trial_of_the_commit_that_is_still_late() {
        let at = |ms| Moment(Duration::from_millis(ms));
        let trial = |number, ms| Trial { standby: CandidateId(1), number, took: Duration::from_millis(ms) };
        let commit = LateCommit { term: 1, number: 7, bytes: 1 << 20 };
        let mut flight = Flight::new(commit, at(0));
        assert!(!flight.needs_notice(at(900)) && flight.needs_notice(at(1000)));
        assert!(!Flight::new(LateCommit { bytes: 100, ..commit }, at(0)).needs_notice(at(9000)));

        // The notice has had to wait for etcd, so the time before it says nothing about the link.
        flight.announced = Some(at(9000));
        assert!(
            !flight.is_beaten_by(&trial(7, 50), at(9500)) && flight.is_beaten_by(&trial(7, 50), at(10_000))
        );
        assert!(
            !flight.is_beaten_by(&trial(7, 900), at(12_000))
                && !flight.is_beaten_by(&trial(6, 50), at(12_000))
        );
    }
}
