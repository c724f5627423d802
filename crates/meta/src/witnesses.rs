//! Checks a volume's store against the positions that running clients and [drives](crate::drive_witnesses) have seen.
//!
//! The manager and most drives learn of a volume's revision a second or two late, but a client learns of it with each
//! reply. A client may join late, when new changes have taken an old copy past the revision that the client saw. So
//! revisions alone prove nothing, and the store keeps the revision at which each recent term began.
//!
//! Invariants:
//! - A term is in the stored [`History`] before any reply names it.
//! - A store that a witness has shown to be an old copy is marked, so that no later leader serves from it.
//! - A client is a witness only of a position that a server has signed, so it cannot stop a volume by making one up.

use std::time::Duration;

use anyhow::Context;
use catena_os::Mutex;
use catena_store::{Batch, Deposed, Leader, Role};
use catena_types::heartbeat::Lineage;
use catena_wire::meta::LogPosition;
use catena_wire::{Credentials, CredentialsId, Signature};
use serde::{Deserialize, Serialize};

const HISTORY_KEY: &[u8] = b"history";
const MAX_TERMS: usize = 256;

/// How long a leader that cannot tell whether its store has been restarted waits for the clients of its stored sessions,
/// before it answers a call or deletes a chunk. A client that is running finds a new leader within this time.
pub const WITNESS_WAIT: Duration = Duration::from_secs(3);

/// What a store remembers of its volume's leaders. A restore erases it. This is a stored format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Each recent term's [`LogPosition::term_id`], and the revision at which it began. Oldest first.
    terms: Vec<(u64, u64)>,
    pub is_old_copy: bool,
}

impl History {
    pub async fn load(role: &Role) -> anyhow::Result<Self> {
        let stored = role.get(HISTORY_KEY).await.map(|bytes| postcard::from_bytes(&bytes));
        Ok(stored.transpose().context("the volume's list of terms is damaged")?.unwrap_or_default())
    }

    pub async fn save(&self, leader: &Leader) -> Result<(), Deposed> {
        let mut batch = Batch::default();
        batch.put(HISTORY_KEY, postcard::to_stdvec(self).expect("a vector never fills up"));
        leader.commit(batch).await
    }

    /// Adds a term that begins on a store with this lineage.
    pub fn begin_term(mut self, lineage: Lineage) -> Witnesses {
        let term_id = catena_os::random();
        self.terms.push((term_id, lineage.revision));
        self.terms.drain(..self.terms.len().saturating_sub(MAX_TERMS));
        Witnesses { history: self, lineage_id: lineage.lineage_id, term_id }
    }
}

/// One term's means of checking its store, and of naming its own positions.
#[derive(Debug)]
pub struct Witnesses {
    pub history: History,
    lineage_id: u64,
    term_id: u64,
}

impl Witnesses {
    pub fn position(&self, revision: u64) -> LogPosition {
        LogPosition { lineage: Lineage { lineage_id: self.lineage_id, revision }, term_id: self.term_id }
    }

    /// Whether the store lacked `seen` when this term began. That is so for an old copy, and for a leader that has a
    /// successor. A position from before the history, as from before a restore, shows nothing.
    pub fn is_lacking(&self, seen: LogPosition) -> bool {
        let terms = &self.history.terms;
        let next_term =
            terms.iter().position(|&(id, _)| id == seen.term_id).map_or(0, |position| position + 1);
        seen.lineage.lineage_id == self.lineage_id
            && terms.get(next_term).is_some_and(|&(_, began_at)| began_at < seen.lineage.revision)
    }
}

/// Signs positions with the server's credentials. A key in the store would not do, since an old copy may lack it.
pub struct PositionSigner {
    credentials: Credentials,
    /// Most replies have the same position as the one before, and the credentials have not been renewed since.
    last: Mutex<Option<((LogPosition, CredentialsId), Signature)>>,
}

impl PositionSigner {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, last: Mutex::default() }
    }

    pub fn sign(&self, position: LogPosition) -> Option<Signature> {
        let (mut last, wanted) = (self.last.lock(), (position, self.credentials.claims().id));
        if last.as_ref().is_none_or(|(signed, _)| *signed != wanted) {
            *last = self.credentials.sign(&statement(position)).map(|signature| (wanted, signature));
        }
        last.as_ref().map(|(_, signature)| signature.clone())
    }

    pub fn is_genuine(&self, position: LogPosition, signature: &Signature) -> bool {
        self.credentials.is_signed_by_a_server(&statement(position), signature)
    }
}

/// Other releases check signatures of these bytes.
fn statement(LogPosition { lineage, term_id }: LogPosition) -> Vec<u8> {
    format!("log {} reached {} in term {term_id}", lineage.lineage_id, lineage.revision).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(history: &History, revision: u64) -> Witnesses {
        history.clone().begin_term(Lineage { lineage_id: 1, revision })
    }

    #[test]
    fn a_late_witness_shows_a_loss_however_far_the_old_copy_has_come_since() {
        let first = begin(&History::default(), 0);
        let lost_term = begin(&first.history, 20);
        let later = begin(&begin(&first.history, 10).history, 500);
        assert!(!later.is_lacking(first.position(10)) && !later.is_lacking(later.position(600)));
        assert!(later.is_lacking(first.position(11)) && later.is_lacking(lost_term.position(20)));
    }

    #[test]
    fn a_position_from_before_the_history_or_from_another_store_shows_nothing() {
        let first = begin(&History::default(), 0);
        let last = (1..=2 * MAX_TERMS as u64)
            .fold(begin(&first.history, 5), |term, at| begin(&term.history, 5 + at));
        assert!(!last.is_lacking(first.position(5)) && last.history.terms.len() == MAX_TERMS);
        assert!(!begin(&History::default(), 1 << 46).is_lacking(last.position(1000)));
        assert!(
            !History::default()
                .begin_term(Lineage { lineage_id: 2, revision: 0 })
                .is_lacking(last.position(1000))
        );
    }
}
