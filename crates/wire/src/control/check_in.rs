//! Tells a leader and its standbys which of them this node can reach.
//!
//! A leader that reaches etcd keeps its term even if nobody else can reach it, and it cannot tell that from the
//! death of its users. So every node that depends on a leader *checks in* with all the *candidates*, the leader and
//! its standbys, a few times a second. Each check-in lists the candidates that answered the previous ones. The
//! election uses these lists to hand the term to a better connected standby (`catena_store::handover`).
//!
//! [`Contacts`] holds the rules, free of I/O. [`LeaderClient::check_in_for_ever`] drives it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use catena_types::Moment;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{Caller, LeaderClient, Service};
use crate::Endpoint;
use crate::coarse_timer::sleep_roughly;
use crate::manager::{self, Manager, ServiceKind};
use crate::meta::Meta;

/// A candidate that takes longer than this to answer a check-in counts as unreachable.
pub const CHECK_IN_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest retransmission timeout of our connections. A slower answer may have lost a packet.
const SLOW_ANSWER: Duration = Duration::from_millis(50);
/// A link counts as lossy if more of its last sixteen answers were slow. A busy processor may delay a few.
const SLOW_ANSWERS_TOLERATED: u32 = 2;
/// How long the first handshakes with new candidates may take. Slow answers do not count meanwhile.
const CONNECT_GRACE: Duration = Duration::from_secs(2);
/// The least pause after a failed check-in.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How often the manager is told of a candidate that stays unreachable.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a candidate must be unreachable before it is reported. A restart takes less.
const REPORT_AFTER: Duration = Duration::from_secs(3);
const META_DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// A meta server that the manager no longer lists may be running, but partitioned from the manager.
const META_REMEMBERED_FOR: Duration = Duration::from_secs(300);

/// Names one manager or meta process, by whatever address it is reached. Drawn at random when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CandidateId(pub u64);

/// A node's report to a leader or a standby (a *candidate*) of which candidates it can reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckIn {
    /// The candidates that answered the sender's latest check-ins.
    pub reaches: Vec<CandidateId>,
    /// The state of the sender's link to the candidate that receives this.
    pub link: LinkQuality,
}

/// How far a candidate can rely on what is missing from [`CheckIn::reaches`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkQuality {
    /// The sender has only just learnt of some candidate, and may still be connecting to it.
    New,
    /// Some candidate has only just answered again. The partition may have ended for the others too.
    Healing,
    /// Answers have been slow, so the fault may be in the sender's own link.
    Lossy,
    /// Answers have been prompt, so a missing candidate really is unreachable from the sender.
    Clean,
}

/// A candidate's answer to a [`CheckIn`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckInAck {
    /// The identity of the process that answers.
    pub candidate: CandidateId,
    /// When to check in again.
    #[serde(with = "catena_types::as_pair")]
    pub interval: Duration,
}

/// A service whose servers elect a leader.
pub trait Elected: Service {
    /// Names the service in reports of unreachable servers.
    const KIND: ServiceKind;

    /// Wraps a check-in in the service's request type.
    fn check_in(check_in: CheckIn) -> Self::Request;
    /// Unwraps the answer to a check-in, or gives `None` for any other response.
    fn check_in_ack(response: Self::Response) -> Option<CheckInAck>;
}

/// One node's record of which candidates answer it.
#[derive(Clone, Debug, Default)]
pub struct Contacts {
    links: BTreeMap<SocketAddr, Contact>,
    grace_ends_at: Moment,
    healed_at: Moment,
    /// As some candidate last gave it.
    interval: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Contact {
    /// Who answered the last check-in, if anyone did.
    candidate: Option<CandidateId>,
    /// One bit for each of the last check-ins.
    slow_answers: u16,
}

impl Contacts {
    /// Replaces the list of candidates. What is known of those that stay is kept.
    pub fn set_addresses(&mut self, addresses: &[SocketAddr], now: Moment) {
        let known = |address| self.links.get(address).copied().unwrap_or_default();
        self.links = addresses.iter().map(|address| (*address, known(address))).collect();
        self.grace_ends_at = now + CONNECT_GRACE;
    }

    /// What to send to the candidate at `address`.
    pub fn check_in(&self, address: SocketAddr, now: Moment) -> CheckIn {
        let link = match self.links.get(&address) {
            _ if now < self.grace_ends_at => LinkQuality::New,
            _ if now < self.healed_at => LinkQuality::Healing,
            Some(contact) if contact.slow_answers.count_ones() <= SLOW_ANSWERS_TOLERATED => {
                LinkQuality::Clean
            }
            _ => LinkQuality::Lossy,
        };
        CheckIn { reaches: self.links.values().filter_map(|contact| contact.candidate).collect(), link }
    }

    /// The time until the next check-in with a candidate. In a large cluster, thousands of nodes must not dial a dead
    /// candidate, or call an overloaded one, more often than they call one that answers.
    fn pause_after(&mut self, answer: Option<CheckInAck>) -> Duration {
        let Some(answer) = answer else { return self.interval.max(RETRY_INTERVAL) };
        self.interval = answer.interval;
        answer.interval
    }

    /// Records who answered a check-in that was sent at `sent`, if anyone did. Returns whether that differs from the
    /// previous check-in.
    pub fn note(
        &mut self,
        address: SocketAddr,
        answered: Option<CandidateId>,
        sent: Moment,
        now: Moment,
    ) -> bool {
        let Some(contact) = self.links.get_mut(&address) else { return false };
        // A refused connection fails quickly, so a candidate's restart does not make its link count as lossy.
        let is_slow = now - sent >= SLOW_ANSWER && sent >= self.grace_ends_at;
        contact.slow_answers = contact.slow_answers << 1 | u16::from(is_slow);
        if contact.candidate.is_none() && answered.is_some() && sent >= self.grace_ends_at {
            self.healed_at = now + CHECK_IN_TIMEOUT + self.interval.max(RETRY_INTERVAL);
        }
        std::mem::replace(&mut contact.candidate, answered) != answered
    }
}

impl<S: Elected> LeaderClient<S> {
    /// Checks in with each of the servers, and tells `managers` of any that stays unreachable, for the status.
    pub async fn check_in_for_ever(&self, managers: &LeaderClient<Manager>) -> Infallible {
        // A simulated store takes no bids.
        if super::simulated::network().is_some() {
            return std::future::pending().await;
        }
        let sorted_addresses = || {
            let mut addresses = self.addresses();
            addresses.sort();
            addresses
        };
        let group = CheckInGroup { contacts: Mutex::default(), changed: Notify::new(), managers };
        loop {
            let addresses = sorted_addresses();
            group.contacts.lock().set_addresses(&addresses, Moment::now());
            let check_ins = addresses.iter().map(|&address| group.check_in_with(self.caller(address)));
            let change = async {
                let mut changes = self.address_changes();
                while sorted_addresses() == addresses && changes.changed().await.is_ok() {}
            };
            tokio::select! {
                _ = join_all(check_ins), if !addresses.is_empty() => {}
                () = change => {}
            }
        }
    }
}

/// What the check-ins with one service's candidates share.
struct CheckInGroup<'a> {
    contacts: Mutex<Contacts>,
    /// Some candidate has become reachable or unreachable, and the others should hear of it at once.
    changed: Notify,
    managers: &'a LeaderClient<Manager>,
}

impl CheckInGroup<'_> {
    async fn check_in_with<S: Elected>(&self, caller: Caller<S>) -> Infallible {
        let answered_at = Mutex::new(Moment::now());
        let check_ins = async {
            loop {
                let check_in_ack = self.check_in_once(&caller).await;
                if check_in_ack.is_some() {
                    *answered_at.lock() = Moment::now();
                }
                let pause = self.contacts.lock().pause_after(check_in_ack);
                tokio::select! {
                    () = sleep_roughly(pause) => {}
                    () = self.changed.notified() => {}
                }
            }
        };
        let reports = async {
            let report = manager::Request::Unreachable(S::KIND, caller.address());
            loop {
                sleep_roughly(REPORT_INTERVAL).await;
                if Moment::now() - *answered_at.lock() > REPORT_AFTER {
                    let _ =
                        self.managers.round(&report, REPORT_INTERVAL, Instant::now() + REPORT_AFTER).await;
                }
            }
        };
        tokio::select! {
            biased;
            never = check_ins => never,
            never = reports => never,
        }
    }

    async fn check_in_once<S: Elected>(&self, caller: &Caller<S>) -> Option<CheckInAck> {
        let (address, sent) = (caller.address(), Moment::now());
        let request = S::check_in(self.contacts.lock().check_in(address, sent));
        let check_in_ack = caller.call(&request, CHECK_IN_TIMEOUT).await.ok().and_then(S::check_in_ack);
        if self.contacts.lock().note(
            address,
            check_in_ack.map(|check_in_ack| check_in_ack.candidate),
            sent,
            Moment::now(),
        ) {
            self.changed.notify_waiters();
        }
        check_in_ack
    }
}

/// Checks in with the meta servers of every volume. A meta leader needs the manager and the storage servers to
/// write appends, so they take part in its election as its clients do.
pub async fn check_in_with_metas(endpoint: &Endpoint, managers: &LeaderClient<Manager>) -> Infallible {
    let metas = LeaderClient::<Meta>::new(endpoint, &[]);
    let discovery = async {
        let mut listed_at = BTreeMap::new();
        loop {
            let deadline = Instant::now() + REPORT_AFTER;
            let answer = managers.round(&manager::Request::Metas, CHECK_IN_TIMEOUT, deadline).await;
            if let Ok(manager::Response::Metas(listed)) = answer {
                listed_at.extend(listed.iter().map(|meta| (meta.address, Moment::now())));
            }
            listed_at.retain(|_, &mut at| Moment::now() - at < META_REMEMBERED_FOR);
            metas.set_addresses(&Vec::from_iter(listed_at.keys().copied()));
            sleep_roughly(META_DISCOVERY_INTERVAL).await;
        }
    };
    tokio::select! {
        never = discovery => never,
        never = metas.check_in_for_ever(managers) => never,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(ms))
    }

    #[test]
    fn a_link_is_new_at_first_lossy_after_three_slow_answers_and_healing_after_a_partition() {
        let [one, other] = [1, 2].map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
        let (mut contacts, answer) = (Contacts::default(), Some(CandidateId(7)));
        contacts.set_addresses(&[one, other], at(0));
        assert!(
            contacts.note(one, answer, at(0), at(900)),
            "a slow first handshake is a change, and no loss"
        );
        assert_eq!(contacts.check_in(one, at(1000)).link, LinkQuality::New);
        contacts.note(other, None, at(2000), at(3000));
        let expected = CheckIn { reaches: vec![CandidateId(7)], link: LinkQuality::Clean };
        assert_eq!(contacts.check_in(one, at(3000)), expected);

        let mut link_after = |took_ms: &[u64]| {
            took_ms.iter().for_each(|ms| assert!(!contacts.note(one, answer, at(3000), at(3000 + ms))));
            contacts.check_in(one, at(4000)).link
        };
        assert_eq!(link_after(&[60, 60]), LinkQuality::Clean);
        assert_eq!(link_after(&[60]), LinkQuality::Lossy);
        assert_eq!(link_after(&[1; 13]), LinkQuality::Lossy);
        assert_eq!(link_after(&[1]), LinkQuality::Clean);

        contacts.note(other, Some(CandidateId(8)), at(5000), at(5001));
        assert_eq!(
            [6000, 6300].map(|ms| contacts.check_in(one, at(ms)).link),
            [LinkQuality::Healing, LinkQuality::Clean]
        );
    }

    #[test]
    fn a_candidate_that_fails_is_tried_no_more_often_than_one_that_answers() {
        let (mut contacts, interval) = (Contacts::default(), Duration::from_secs(1));
        let answers = [None, Some(CheckInAck { candidate: CandidateId(7), interval }), None];
        assert_eq!(answers.map(|answer| contacts.pause_after(answer)), [RETRY_INTERVAL, interval, interval]);
    }
}
