//! Meta's part in the [extension of hosts' leases](catena_types::extension): it hands out tokens, and has a silent host's
//! revoked before its session expires.
//!
//! Invariants:
//! - A silent session expires only on a referee's answer to a request from after its ordinary lease had ended.
//! - No token is handed out before the format level that makes later leaders obey this is durable.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::extension::Token;
use catena_types::lease_times::{REVOKED_AFTER, UNEXTENDED_LEASE_ENDS_AFTER};
use catena_types::sabotage::Bug;
use catena_types::{ClientId, Feature, Moment};

use super::Volume;
use super::journal::Gate;

/// The tokens of one term.
#[derive(Debug, Default)]
pub struct Tokens {
    /// The driver carries out revocations.
    has_referees: bool,
    /// The term's first token, and the gate behind which the format level is durable.
    first: Option<(Token, Gate)>,
    current: Token,
    /// For each silent session, a token above any that it has, and its silence at the last tick.
    silent: BTreeMap<ClientId, (Token, Duration)>,
    /// The latest answer of a referee, and when it was asked for.
    ended_below: (Token, Moment),
}

impl Volume {
    /// The driver must then carry out each [`Self::wanted_revocation`].
    pub fn use_referees(&mut self) {
        self.tokens.has_referees = true;
    }

    /// The token below which the referees should refuse all. That includes earlier leaders' in any case, because the store
    /// may have lost a session that had only just begun.
    pub fn wanted_revocation(&self) -> Option<Token> {
        let Tokens { first, silent, ended_below, .. } = &self.tokens;
        let is_due = |first: &Token| ended_below.0 < *first && self.ticked - self.began >= REVOKED_AFTER;
        let of_silent = silent.values().filter(|(_, silence)| *silence >= REVOKED_AFTER);
        of_silent.map(|&(below, _)| below).chain(first.map(|(first, _)| first).filter(is_due)).max()
    }

    /// Takes a referee's answer to a request that began at `asked`.
    pub fn extensions_ended(&mut self, below: Token, asked: Moment) {
        self.tokens.ended_below = (below, asked);
    }

    /// For the answers to polls.
    pub(super) fn token(&self) -> Option<Token> {
        self.tokens.first.filter(|&(_, gate)| gate <= self.durable_at_tick).map(|_| self.tokens.current)
    }

    /// The client is about to get the current token, so its next silence needs a later one.
    pub(super) fn end_silence(&mut self, client: ClientId) {
        self.tokens.silent.remove(&client);
    }

    /// Call it at each tick, with the sessions that have been silent for some seconds.
    pub(super) fn note_silences(&mut self, silences: &[(ClientId, Duration)]) {
        if !self.tokens.has_referees || !self.tree.format_level.allows(Feature::LeasesThroughOutages) {
            return;
        }
        if self.tokens.first.is_none() {
            self.tokens.first = Some((self.next_token(), self.journal.gate()));
        }
        let earlier = std::mem::take(&mut self.tokens.silent);
        for &(client, silence) in silences {
            if !self.tree.is_expired(client) {
                let below = earlier.get(&client).map_or_else(|| self.next_token(), |&(below, _)| below);
                self.tokens.silent.insert(client, (below, silence));
            }
        }
    }

    /// For a silent session.
    pub(super) fn may_have_extended(&self, client: ClientId) -> bool {
        let (ended_below, asked) = self.tokens.ended_below;
        self.tokens.silent.get(&client).is_some_and(|&(below, silence)| {
            let had_gap = silence >= UNEXTENDED_LEASE_ENDS_AFTER + (self.now.moment - asked);
            let has_ended = below <= ended_below && (had_gap || Bug::EarlyRefereeBelieved.is_on());
            !has_ended && !Bug::ExpiryWithoutReferee.is_on()
        })
    }

    /// How many sessions would have expired a while ago, if a referee had answered.
    pub fn sessions_awaiting_referees(&self) -> usize {
        let overdue = self.tokens.silent.iter().filter(|(_, it)| it.1 >= 2 * UNEXTENDED_LEASE_ENDS_AFTER);
        overdue.filter(|&(&client, _)| self.may_have_extended(client)).count()
    }

    fn next_token(&mut self) -> Token {
        self.tokens.current = Token(self.next_serial().0);
        self.tokens.current
    }
}
