//! Carries out the rules of [`crate::handover`] on etcd: a standby's bids, and the leader's answer to them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use catena_types::Moment;
use catena_wire::CandidateId;
use tokio::sync::watch;

use super::messages::{Condition, KeyValue, Operation, Range, Transaction};
use super::{Holder, Role, TIMEOUT};
use crate::handover::{Bid, Nomination, Verdict};
use crate::leader::LeaderState;
use crate::prefix_end;

const READ_INTERVAL: Duration = Duration::from_millis(100);

impl Role {
    /// Bids against `leader`, if users reach this standby and not the leader.
    pub(super) async fn bid_against(&self, leader: &Holder) {
        let Some(candidate) = leader.candidate() else { return };
        let Some(stranded_users) = self.check_ins.lock().bid(candidate, Moment::now()) else { return };
        let key = [&self.bid_prefix[..], &self.candidate.0.to_be_bytes()].concat();
        self.put_while_led_by(leader, &key, &stranded_users.to_be_bytes()).await;
    }

    pub(super) fn bids(&self) -> Range {
        Range { end: prefix_end(&self.bid_prefix).expect("it ends in '/'"), ..Range::of(&self.bid_prefix) }
    }

    /// Reads the bids until the term is over, and ends the term for one that wins.
    pub(super) async fn answer_bids(
        self: Arc<Self>,
        holder: Holder,
        state: watch::Sender<LeaderState>,
        is_outbid: Arc<AtomicBool>,
    ) {
        self.bid_tracker.lock().begin_term(Moment::now());
        while !state.is_closed() && *state.borrow() != LeaderState::Deposed {
            let entries = self.read_newest(&self.bids(), TIMEOUT).await.entries;
            let bids: Vec<Bid> = entries.iter().filter_map(decode_bid).collect();
            let verdict = self.bid_tracker.lock().judge(&bids, &self.check_ins.lock(), Moment::now());
            is_outbid.store(verdict != Verdict::Stay, Ordering::Relaxed);
            if let Verdict::HandOver(successor) = verdict {
                let users = bids.iter().find(|bid| bid.standby == successor).map(|bid| bid.stranded_users);
                tracing::warn!(
                    users,
                    "handing over to a standby, as nodes that reach it cannot reach this leader"
                );
                // The successor does not wait for this leader's lease to end, so this leader's validity must end first.
                state.send_replace(LeaderState::Deposed);
                let nomination = [holder.term(), successor.0].map(u64::to_be_bytes).concat();
                return self.put_while_led_by(&holder, &self.nominee_key, &nomination).await;
            }
            let slept_at = Moment::now();
            tokio::time::sleep(READ_INTERVAL).await;
            if Moment::now() - slept_at >= 2 * READ_INTERVAL || catena_wire::has_backlog() {
                self.bid_tracker.lock().note_overload(Moment::now());
            }
        }
    }

    async fn put_while_led_by(&self, holder: &Holder, key: &[u8], value: &[u8]) {
        let put = Transaction {
            conditions: vec![Condition::value_is(&self.holder_key, &holder.0)],
            then: vec![Operation::put(key, value)],
            otherwise: Vec::new(),
        };
        self.transact(&put, TIMEOUT).await;
    }
}

pub(super) fn decode_nomination(bytes: &[u8]) -> Option<Nomination> {
    let (term, successor) = bytes.split_first_chunk()?;
    let successor = CandidateId(u64::from_be_bytes(successor.try_into().ok()?));
    Some(Nomination { term: u64::from_be_bytes(*term), successor })
}

fn decode_bid(entry: &KeyValue) -> Option<Bid> {
    Some(Bid {
        standby: CandidateId(u64::from_be_bytes(*entry.key.last_chunk()?)),
        stranded_users: u32::from_be_bytes(*entry.value.first_chunk()?),
        revision: entry.mod_revision as u64,
    })
}
