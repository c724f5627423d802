//! How a host keeps its leases while it cannot reach meta. Free of I/O.
//!
//! A host cannot tell a dead meta leader from one that is about to give its files away. So both go through the *referees*,
//! which are the members of the cluster's first two chains. Each answer to a poll has a *token*. A host that shows its
//! token to **every** referee may rely on its leases for a few seconds more. Before meta expires a host, it needs the word
//! of **one** referee that the host's token is revoked there, and that its last extension has ended.
//!
//! Referees store nothing, and a chain's members change. Two rules make up for that:
//!
//! - A referee gives its word only once it has been a member for so long that every running extension needed it.
//! - Meta asks after the host's ordinary lease has ended, so that the lease has a gap. After a gap a host accepts only the
//!   chain versions that it knew before, whose members include the one that will refuse it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::lease_times::{EXTENSION, MAX_EXTENDED, REFEREE_AFTER, with_drift};
use crate::sabotage::Bug;
use crate::{ChainId, ChainVersion, Moment};

const MAX_REVOCATIONS: usize = 64;

/// Rises whenever a host falls silent, and with each leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub u64);

/// The versions of the referees' chains.
pub type Referees = Vec<(ChainId, ChainVersion)>;

/// What one referee remembers of one volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Extensions {
    /// When the latest extension ends.
    end: Moment,
    /// Lower tokens are revoked, and have no extension left.
    ended_below: Token,
    /// Later revocations, each with the end of the last extension before it.
    ending: VecDeque<(Token, Moment)>,
}

impl Extensions {
    /// Returns whether the host may extend its leases.
    pub fn extend(&mut self, token: Token, now: Moment) -> bool {
        let is_granted = token >= self.revoked_below() || Bug::RevokedTokenExtended.is_on();
        if is_granted && !Bug::LastExtensionNotAwaited.is_on() {
            self.end = now + with_drift(EXTENSION);
        }
        is_granted
    }

    /// Refuses lower tokens from now on. Returns the token below which all extensions have ended, if this referee can tell.
    pub fn revoke(&mut self, below: Token, member_since: Moment, now: Moment) -> Option<Token> {
        if below > self.revoked_below() {
            self.ending.truncate(MAX_REVOCATIONS);
            self.ending.push_back((below, self.end));
        }
        while let Some((below, _)) = self.ending.pop_front_if(|(_, end)| *end <= now) {
            self.ended_below = below;
        }
        (now - member_since >= REFEREE_AFTER || Bug::NewRefereeBelieved.is_on()).then_some(self.ended_below)
    }

    fn revoked_below(&self) -> Token {
        self.ending.back().map_or(self.ended_below, |&(below, _)| below)
    }
}

/// A host's grounds for extending its leases.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Extender {
    pub token: Token,
    /// When the poll that brought the token was sent.
    polled: Moment,
    /// As they were known at a time when the lease was running.
    referees: Referees,
}

impl Extender {
    /// `referees` must be from before the poll.
    pub fn new(token: Token, polled: Moment, referees: Referees) -> Self {
        Self { token, polled, referees }
    }

    /// In the end meta closes a silent session without asking any referee.
    pub fn may_ask(&self, now: Moment) -> bool {
        now - self.polled < MAX_EXTENDED
    }

    /// All members of these versions have granted a request that began at `asked`. `is_leased` says whether the lease was
    /// still running after the last answer. Returns when the extension ends, if it counts.
    pub fn accept(&mut self, referees: Referees, asked: Moment, is_leased: bool) -> Option<Moment> {
        (is_leased || referees == self.referees || Bug::NewRefereesAfterGap.is_on()).then(|| {
            self.referees = referees;
            asked + EXTENSION
        })
    }
}
