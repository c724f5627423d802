//! Visits every order of a silent host's extensions, meta's revocations and changes of the referees, over the production
//! [`catena_types::extension`]. The host must have no lease once meta has expired it.

use std::time::Duration;

use catena_chain::{Lease, Renewal};
use catena_types::extension::{Extender, Extensions, Token};
use catena_types::lease_times::{SESSION_LEASE_USED, UNEXTENDED_LEASE_ENDS_AFTER, with_drift};
use catena_types::{Chain, ChainVersion, Member, Moment};

use super::state::member;
use super::{Explored, Model, search};

/// On the host's clock, which is slow. Two steps are less than an extension there, and more on the other clocks.
const STEP: Duration = Duration::from_millis(2900);
const LAST_POLL: u32 = 10;
const LAST_STEP: u32 = LAST_POLL + 8;
const TOKEN: Token = Token(1);

/// An error holds the moves that lead to a lease which meta has given away.
pub fn explore_extensions() -> Result<Explored, String> {
    let chain = Chain { version: ChainVersion(1), members: vec![member(0), member(1)], ..Chain::default() };
    let polled = Moment(STEP * LAST_POLL);
    let mut state = State {
        steps: 0,
        left: Left { rounds: 2, revocations: 2, restarts: 2 },
        referees: [0, 1].map(|at| (Lease::new(member(at).target, Moment::ZERO), Extensions::default())),
        extender: Extender::new(TOKEN, polled, vec![(chain.id, chain.version)]),
        chain,
        leased_until: polled + SESSION_LEASE_USED,
        round: None,
        is_expired: false,
    };
    state.grant();
    search(State { steps: LAST_POLL + 2, ..state })
}

#[derive(Clone, Copy, Debug)]
enum Move {
    Step,
    BeginRound,
    /// The host's request reaches the next member. The round ends with the last.
    Extend,
    Revoke(usize),
    /// A member loses its memory, and is evicted.
    Restart(usize),
    Rejoin(usize),
}

#[derive(Clone, Copy, Hash)]
struct Left {
    rounds: u8,
    revocations: u8,
    restarts: u8,
}

#[derive(Clone, Hash)]
struct Round {
    asked: Moment,
    version: ChainVersion,
    unasked: Vec<Member>,
}

#[derive(Clone, Hash)]
struct State {
    steps: u32,
    left: Left,
    chain: Chain,
    referees: [(Lease, Extensions); 2],
    extender: Extender,
    leased_until: Moment,
    round: Option<Round>,
    is_expired: bool,
}

impl State {
    fn now(&self) -> Moment {
        Moment(with_drift(STEP) * self.steps)
    }

    fn hosts_now(&self) -> Moment {
        Moment(STEP * self.steps)
    }

    fn is_leased(&self) -> bool {
        self.hosts_now() < self.leased_until
    }

    fn grant(&mut self) {
        let now = self.now();
        for (lease, _) in &mut self.referees {
            lease.hear(&self.chain, now);
            lease.renew(Renewal { until: Moment(Duration::MAX / 2), ..Renewal::default() }, now);
        }
    }

    fn extend(&mut self) -> Option<()> {
        let (now, is_leased, mut round) = (self.now(), self.is_leased(), self.round.take()?);
        let (lease, extensions) = &mut self.referees[round.unasked.pop()?.target.0 as usize];
        lease.member_since(round.version, now).ok().filter(|_| extensions.extend(TOKEN, now))?;
        if round.unasked.is_empty() {
            let until = self.extender.accept(vec![(self.chain.id, round.version)], round.asked, is_leased)?;
            self.leased_until = self.leased_until.max(until);
        } else {
            self.round = Some(round);
        }
        Some(())
    }

    fn revoke(&mut self, at: usize) {
        let (now, below) = (self.now(), Token(TOKEN.0 + 1));
        let (lease, extensions) = &mut self.referees[at];
        let since = lease.member_since(self.chain.version, now).ok();
        let has_ended = since.and_then(|since| extensions.revoke(below, since, now)) == Some(below);
        self.is_expired |=
            has_ended && with_drift(STEP) * (self.steps - LAST_POLL) >= UNEXTENDED_LEASE_ENDS_AFTER;
    }
}

impl Model for State {
    type Move = Move;

    fn moves(&self) -> Vec<Move> {
        let (mut moves, left) = (Vec::new(), self.left);
        let mut offer = |is_possible: bool, choice| moves.extend(is_possible.then_some(choice));
        offer(self.steps < LAST_STEP, Move::Step);
        offer(self.round.is_none() && left.rounds > 0, Move::BeginRound);
        offer(self.round.is_some(), Move::Extend);
        for at in 0..self.referees.len() {
            let is_member = self.chain.members.contains(&member(at));
            offer(is_member && left.revocations > 0, Move::Revoke(at));
            offer(is_member && left.restarts > 0 && self.chain.members.len() > 1, Move::Restart(at));
            offer(!is_member, Move::Rejoin(at));
        }
        moves
    }

    fn describe(&self, choice: Move) -> String {
        format!("{choice:?}")
    }

    fn make(&mut self, choice: Move) -> Result<(), String> {
        match choice {
            Move::Step => self.steps += 1,
            Move::BeginRound => {
                let (version, unasked) = (self.chain.version, self.chain.members.clone());
                self.round = Some(Round { asked: self.hosts_now(), version, unasked });
                self.left.rounds -= 1;
            }
            Move::Extend => _ = self.extend(),
            Move::Revoke(at) => {
                self.revoke(at);
                self.left.revocations -= 1;
            }
            Move::Restart(at) => {
                self.referees[at] = (Lease::new(member(at).target, Moment::ZERO), Extensions::default());
                self.chain.members.retain(|&other| other != member(at));
                self.chain.version.0 += 1;
                self.left.restarts -= 1;
            }
            Move::Rejoin(at) => {
                self.chain.members.push(member(at));
                self.chain.version.0 += 1;
            }
        }
        self.grant();
        if self.is_expired && self.is_leased() { Err("an expired host has a lease".into()) } else { Ok(()) }
    }
}
