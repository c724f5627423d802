//! When a leader hands its term to a standby that more of its users can reach. Free of I/O.
//!
//! Every node that depends on a leader (a *user*) checks in with the leader and its standbys, and says which of them
//! it can reach ([`catena_wire::CheckIn`]). Each of them keeps a [`CheckIns`] of those check-ins.
//!
//! 1. A standby counts the users that reach it but not the leader. If there are any, it writes that count to the
//!    store as its [`Bid`], again and again while it holds.
//! 2. The leader counts the users that reach it but not that standby. If the bid stays clearly higher, the leader ends
//!    its own validity and then names the standby as its successor, which acquires the next term at once.
//!
//! A user that is dead, or partitioned from all candidates, checks in with nobody and counts for nobody. So neither the
//! end of a large job nor a fault that hits all candidates alike causes a handover. None of this bears on safety: a
//! needless handover costs one failover.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::Moment;
use catena_types::sabotage::Bug;
use catena_wire::{CandidateId, CheckIn, CheckInAck, LinkQuality};

/// The time between one user's check-ins grows with the number of users, within these bounds.
const INTERVAL_PER_USER: Duration = Duration::from_micros(333);
const MIN_INTERVAL: Duration = Duration::from_millis(250);
pub(crate) const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the interval wherever every user must have had time to check in.
const SLACK: Duration = Duration::from_millis(250);
/// When a crowd starts together, the leader has far more to do for each newcomer than a standby has, and answers it later.
/// So a newcomer counts as stranded only after a time that grows with the crowd.
const MIN_CROWD: usize = 64;
const ARRIVAL_TIME_PER_USER: Duration = Duration::from_millis(5);
const MAX_ARRIVAL_TIME: Duration = Duration::from_secs(20);
/// Among thousands of clients a few are always missing some answer, and a handover stalls all the others. So fewer than one
/// in this many are believed only once they have not reached the leader for [`PATIENCE_OF_FEW`].
const FEW_ARE_ONE_IN: usize = 100;
/// At least two check-ins in a row. A longer time would not leave a handover within six seconds of a partition.
const PATIENCE_OF_FEW: Duration = Duration::from_secs(2);
const MAX_USERS: usize = 100_000;
const MAX_CANDIDATES_LISTED: usize = 1024;

/// A standby that has not repeated its bid for this long has withdrawn it.
const BID_LIFETIME: Duration = Duration::from_secs(1);
/// A leader that is outbid this soon after its election has been no improvement on its predecessor.
const SHORT_TERM: Duration = Duration::from_secs(3);
/// Each short term in a row doubles the time for which a bid must stand, up to this many times.
const MAX_DOUBLINGS: u32 = 6;

/// The bids that a leader's overload has caused outlast it by up to this long.
const OVERLOAD_AFTERMATH: Duration = Duration::from_secs(4);

/// How long a leader may need for a burst of requests from all of its users.
fn time_to_absorb(users: usize) -> Duration {
    MAX_ARRIVAL_TIME.min(ARRIVAL_TIME_PER_USER * users.saturating_sub(MIN_CROWD).min(MAX_USERS) as u32)
}

/// Whose check-in it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UserKind {
    /// A storage server, a manager or a meta server.
    Server,
    Client,
    /// A client with limited credentials. It is not trusted to move a leader by itself.
    Guest,
}

/// The latest check-in of each user with one candidate.
#[derive(Clone, Debug)]
pub struct CheckIns {
    candidate: CandidateId,
    users: BTreeMap<SocketAddr, User>,
    pruned_at: Moment,
}

#[derive(Clone, Debug)]
struct User {
    kind: UserKind,
    check_in: CheckIn,
    arrived_at: Moment,
    heard_at: Moment,
    /// For a client: when it last reached each candidate, within [`PATIENCE_OF_FEW`].
    lately_reached: BTreeMap<CandidateId, Moment>,
}

impl User {
    fn reaches(&self, candidate: CandidateId) -> bool {
        self.check_in.reaches.contains(&candidate)
    }
}

impl CheckIns {
    pub fn new(candidate: CandidateId) -> Self {
        Self { candidate, users: BTreeMap::new(), pruned_at: Moment::ZERO }
    }

    /// Records a check-in. A guest's machine counts once, however many connections it opens.
    pub fn hear(
        &mut self,
        mut from: SocketAddr,
        kind: UserKind,
        check_in: CheckIn,
        now: Moment,
    ) -> CheckInAck {
        if kind == UserKind::Guest {
            from.set_port(0);
        }
        if now - self.pruned_at >= MAX_INTERVAL {
            let lifetime = self.lifetime();
            self.users.retain(|_, user| now - user.heard_at < lifetime);
            self.pruned_at = now;
        }
        let has_room = self.users.len() < MAX_USERS || self.users.contains_key(&from);
        if has_room && check_in.reaches.len() <= MAX_CANDIDATES_LISTED {
            let earlier = self.users.remove(&from).map(|user| (user.arrived_at, user.lately_reached));
            let (arrived_at, mut lately_reached) = earlier.unwrap_or((now, BTreeMap::new()));
            lately_reached.retain(|_, reached_at| now - *reached_at < PATIENCE_OF_FEW);
            if kind == UserKind::Client {
                lately_reached.extend(check_in.reaches.iter().map(|&candidate| (candidate, now)));
            }
            self.users.insert(from, User { kind, check_in, arrived_at, heard_at: now, lately_reached });
        }
        CheckInAck { candidate: self.candidate, interval: self.interval() }
    }

    /// For a standby: how many users reach it but not the leader, if that is evidence against the leader.
    ///
    /// A user whose own link loses packets misses now one candidate and now another. So one user is believed only if
    /// its link to this standby is clean. Half of all servers, or of all clients, are believed in any case. A few clients
    /// among many must have missed the leader for a while.
    pub fn bid(&self, leader: CandidateId, now: Moment) -> Option<u32> {
        let arrival_time = time_to_absorb(self.users.len());
        let is_stranded = |user: &&User| {
            matches!(user.check_in.link, LinkQuality::Lossy | LinkQuality::Clean)
                && !user.reaches(leader)
                && now - user.arrived_at >= arrival_time
        };
        let stranded = || self.users(now).filter(is_stranded);
        let are_few = stranded().count() * FEW_ARE_ONE_IN < self.users(now).count();
        let is_believed = |user: &User| {
            user.check_in.link == LinkQuality::Clean
                && user.kind != UserKind::Guest
                && !(are_few && user.lately_reached.contains_key(&leader))
        };
        let is_half_of = |servers: bool| {
            let is_of_class = |user: &&User| (user.kind == UserKind::Server) == servers;
            let count = stranded().filter(is_of_class).count();
            count > 1 && 2 * count >= self.users(now).filter(is_of_class).count()
        };
        (stranded().any(is_believed) || is_half_of(true) || is_half_of(false))
            .then(|| stranded().count() as u32)
    }

    /// For the leader: how many of its users would be left without a leader if `standby` took over. Users notice the
    /// end of a partition at different moments, so those that have just noticed it still count.
    fn left_behind_by(&self, standby: CandidateId, now: Moment) -> u32 {
        self.users(now)
            .filter(|user| !user.reaches(standby) || user.check_in.link == LinkQuality::Healing)
            .count() as u32
    }

    /// The users that have checked in lately, and that receive this candidate's answers.
    fn users(&self, now: Moment) -> impl Iterator<Item = &User> {
        let lifetime = self.lifetime();
        self.users.values().filter(move |user| now - user.heard_at < lifetime && user.reaches(self.candidate))
    }

    fn interval(&self) -> Duration {
        (INTERVAL_PER_USER * self.users.len() as u32).clamp(MIN_INTERVAL, MAX_INTERVAL)
    }

    fn lifetime(&self) -> Duration {
        2 * (self.interval() + SLACK)
    }
}

/// What a standby has written to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bid {
    pub standby: CandidateId,
    /// The users that reach the standby but not the leader.
    pub stranded_users: u32,
    /// Changes each time that the standby repeats the bid.
    pub revision: u64,
}

/// A leader's choice of its successor. The leader is no longer valid by the time that this is in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nomination {
    pub term: u64,
    pub successor: CandidateId,
}

impl Nomination {
    /// Whether `standby` may acquire the term after `current_term` without waiting for the leader's lease to end.
    pub fn admits(self, standby: CandidateId, current_term: u64) -> bool {
        self.successor == standby && (self.term == current_term || Bug::OldNominationAccepted.is_on())
    }
}

/// What a leader should do about the bids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Stay,
    /// A standby is ahead, but not yet for long enough. The users that seem dead may be alive, so the leader should
    /// neither evict nor expire them.
    Outbid,
    /// End this term's validity, and only then name the successor.
    HandOver(CandidateId),
}

/// A leader's view of the bids against it. It is kept across terms, so that repeated handovers back off.
#[derive(Clone, Debug, Default)]
pub struct BidTracker {
    term_began: Moment,
    short_terms: u32,
    overloaded_at: Option<Moment>,
    bidders: BTreeMap<CandidateId, Bidder>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Bidder {
    revision: u64,
    repeated_at: Moment,
    ahead_since: Option<Moment>,
}

impl BidTracker {
    pub fn begin_term(&mut self, now: Moment) {
        self.term_began = now;
        self.bidders.clear();
    }

    /// Records that the leader is behind with its work, so that users may take it for unreachable.
    pub fn note_overload(&mut self, now: Moment) {
        self.overloaded_at = Some(now);
    }

    /// Takes all the bids of this term, as the store has just given them.
    pub fn judge(&mut self, bids: &[Bid], check_ins: &CheckIns, now: Moment) -> Verdict {
        let mut leading = None;
        for bid in bids.iter().filter(|_| !Bug::BidsIgnored.is_on()) {
            let bidder = self.bidders.entry(bid.standby).or_default();
            let is_repeated = std::mem::replace(&mut bidder.revision, bid.revision) != bid.revision;
            if is_repeated {
                bidder.repeated_at = now;
            }
            let is_ahead = now - bidder.repeated_at < BID_LIFETIME && is_clearly_better(bid, check_ins, now);
            bidder.ahead_since = is_ahead.then(|| bidder.ahead_since.unwrap_or(now));
            let rank = |since| (is_repeated, bid.stranded_users, since, bid.standby);
            leading = leading.max(bidder.ahead_since.map(rank));
        }
        let Some((is_repeated, stranded, ahead_since, standby)) = leading else { return Verdict::Stay };

        // The crowd would follow a handover, and overload the successor too. But an overload that lasts may be the fault of
        // this machine.
        let is_overloaded = self.overloaded_at.is_some_and(|at| now - at < OVERLOAD_AFTERMATH);
        if is_overloaded && now - ahead_since < time_to_absorb(check_ins.users.len().max(stranded as usize)) {
            return Verdict::Outbid;
        }

        // Within one interval the users that the standby would leave behind have said so too.
        let is_short = ahead_since - self.term_began < SHORT_TERM;
        let doublings = if is_short { self.short_terms.min(MAX_DOUBLINGS) } else { 0 };
        if !is_repeated || now - ahead_since < (check_ins.interval() + SLACK) * (1 << doublings) {
            return Verdict::Outbid;
        }
        self.short_terms = if is_short { self.short_terms + 1 } else { 0 };
        Verdict::HandOver(standby)
    }
}

fn is_clearly_better(bid: &Bid, check_ins: &CheckIns, now: Moment) -> bool {
    let left_behind = u64::from(check_ins.left_behind_by(bid.standby, now));
    2 * u64::from(bid.stranded_users) > 3 * left_behind || Bug::OwnUsersUncounted.is_on()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: CandidateId = CandidateId(1);
    const STANDBY: CandidateId = CandidateId(2);

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(ms))
    }

    /// One user for each entry, which lists the candidates that it reaches.
    fn check_ins(
        of: CandidateId,
        users: &[&[CandidateId]],
        kind: UserKind,
        link: LinkQuality,
        ms: u64,
    ) -> CheckIns {
        let mut check_ins = CheckIns::new(of);
        for (index, reaches) in users.iter().enumerate() {
            let from = SocketAddr::from(([10, 0, 0, index as u8], 1));
            check_ins.hear(from, kind, CheckIn { reaches: reaches.to_vec(), link }, at(ms));
        }
        check_ins
    }

    /// How long the leader holds out against a bid that is repeated from `from_ms` on.
    fn holds_out_ms(
        bid_tracker: &mut BidTracker,
        stranded_users: u32,
        left_behind: usize,
        from_ms: u64,
    ) -> Option<u64> {
        (0..60_000).step_by(100).find(|waited| {
            let ms = from_ms + waited;
            let users = vec![&[LEADER][..]; left_behind];
            let check_ins = check_ins(LEADER, &users, UserKind::Client, LinkQuality::Clean, ms);
            let bid = Bid { standby: STANDBY, stranded_users, revision: ms + 1 };
            bid_tracker.judge(&[bid], &check_ins, at(ms)) == Verdict::HandOver(STANDBY)
        })
    }

    #[test]
    fn one_user_is_believed_only_over_a_clean_link_and_half_of_them_over_any() {
        use {LinkQuality::*, UserKind::*};
        let (stranded, served): (&[_], &[_]) = (&[STANDBY], &[LEADER, STANDBY]);
        let bid = |users: &[_], kind, link| check_ins(STANDBY, users, kind, link, 0).bid(LEADER, at(100));
        assert_eq!(bid(&[served, served], Client, Clean), None);
        assert_eq!(bid(&[stranded, served, served], Client, Clean), Some(1));
        assert_eq!(bid(&[stranded, served, served], Server, Lossy), None);
        assert_eq!(bid(&[stranded, served, served], Guest, Clean), None);
        assert_eq!(bid(&[stranded, stranded, served], Server, Lossy), Some(2));
        assert_eq!(bid(&[stranded, stranded], Client, New), None);
        assert_eq!(bid(&[stranded, stranded], Client, Healing), None);
    }

    #[test]
    fn users_that_have_died_or_do_not_hear_the_standby_count_for_nothing() {
        let bid = |reaches: &[_], ms| {
            check_ins(STANDBY, &[reaches], UserKind::Server, LinkQuality::Clean, 0).bid(LEADER, at(ms))
        };
        assert_eq!([bid(&[STANDBY], 0), bid(&[STANDBY], 1000), bid(&[], 0)], [Some(1), None, None]);
    }

    #[test]
    fn a_crowd_that_has_just_arrived_is_stranded_only_if_that_lasts() {
        let mut check_ins = CheckIns::new(STANDBY);
        let first_bid = (0..60).find(|second| {
            for port in 0..3000 {
                let check_in = CheckIn { reaches: vec![STANDBY], link: LinkQuality::Clean };
                check_ins.hear(([10, 0, 0, 1], port).into(), UserKind::Client, check_in, at(second * 1000));
            }
            check_ins.bid(LEADER, at(second * 1000)).is_some()
        });
        assert_eq!(first_bid, Some(15));
    }

    #[test]
    fn a_few_clients_among_thousands_are_stranded_only_if_that_lasts() {
        let seconds_until_bid = |stranded: u16, kind| {
            let mut check_ins = CheckIns::new(STANDBY);
            let first_bid = (0..40).find(|&second| {
                for port in 0..3000 {
                    let is_stranded = port < stranded && second >= 20;
                    let reaches = if is_stranded { vec![STANDBY] } else { vec![LEADER, STANDBY] };
                    let check_in = CheckIn { reaches, link: LinkQuality::Clean };
                    check_ins.hear(([10, 0, 0, 1], port).into(), kind, check_in, at(second * 1000));
                }
                check_ins.bid(LEADER, at(second * 1000)).is_some()
            });
            first_bid.map(|second| second - 20)
        };
        let cases = [(3, UserKind::Client), (30, UserKind::Client), (1, UserKind::Server)];
        assert_eq!(cases.map(|(stranded, kind)| seconds_until_bid(stranded, kind)), [1, 0, 0].map(Some));
    }

    #[test]
    fn a_leader_yields_only_to_a_clearly_higher_bid() {
        let outcome =
            |stranded, left_behind| holds_out_ms(&mut BidTracker::default(), stranded, left_behind, 0);
        assert_eq!([outcome(1, 0), outcome(4, 2)], [Some(500); 2]);
        assert_eq!([outcome(1, 1), outcome(3, 2), outcome(2, 4)], [None; 3]);
    }

    #[test]
    fn a_bid_that_is_not_repeated_moves_nothing() {
        let (mut bid_tracker, check_ins) = (BidTracker::default(), CheckIns::new(LEADER));
        let bid = Bid { standby: STANDBY, stranded_users: 9, revision: 7 };
        let verdicts = [0, 900, 1000].map(|ms| bid_tracker.judge(&[bid], &check_ins, at(ms)));
        assert_eq!(verdicts, [Verdict::Outbid, Verdict::Outbid, Verdict::Stay]);
    }

    #[test]
    fn each_short_term_doubles_the_wait_and_a_long_one_ends_that() {
        let mut bid_tracker = BidTracker::default();
        let waits = [0, 0, 0, 0, 5000, 0].into_iter().enumerate().map(|(term, outbid_after_ms)| {
            let began_ms = term as u64 * 100_000;
            bid_tracker.begin_term(at(began_ms));
            holds_out_ms(&mut bid_tracker, 6, 0, began_ms + outbid_after_ms).unwrap()
        });
        assert_eq!(waits.collect::<Vec<_>>(), [500, 1000, 2000, 4000, 500, 500]);
    }

    #[test]
    fn a_leader_that_a_crowd_overloads_hands_over_only_if_that_lasts() {
        let holds_out_seconds = |stranded_users, overloaded_for| {
            let mut bid_tracker = BidTracker::default();
            (0..60).find(|&second| {
                if second < overloaded_for {
                    bid_tracker.note_overload(at(second * 1000));
                }
                let bid = Bid { standby: STANDBY, stranded_users, revision: second + 1 };
                bid_tracker.judge(&[bid], &CheckIns::new(LEADER), at(second * 1000))
                    == Verdict::HandOver(STANDBY)
            })
        };
        let cases = [(3000, 0), (10, 60), (3000, 2), (3000, 60)];
        assert_eq!(cases.map(|(users, seconds)| holds_out_seconds(users, seconds)), [1, 1, 5, 15].map(Some));
    }
}
