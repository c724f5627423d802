//! Lets the witnesses and the store save a group at the same time, and not one after the other.
//!
//! A witness cannot be told a position before the store has it, or a healthy store would look like an old copy. So it gets the
//! last position that is durable, with the *next group* itself. If the store turns out to end at that position, nobody can tell
//! whether it has lost the group or never had it. The new leader commits the group, which is right in both cases. A store that
//! has lost more is behind the position, and is refused.
//!
//! Invariants:
//! - A group is committed again only if the store's last term is its own, so that no leader has gone on without it.
//! - A leader begins its term only if it has heard the witnesses since the store last restarted, or the last leader that began a
//!   term has used the store since then. Any other leader may have died before it committed the group.

use anyhow::Context;
use catena_os::Mutex;
use catena_store::{Batch, Role};
use catena_types::heartbeat::{NextGroup, TermPosition};

const BEGUN_TERM_KEY: &[u8] = b"begun-term";

/// `None` unless the group is a short one, and changes nothing else in the store.
pub fn encode(batches: &[Batch]) -> Option<Vec<u8>> {
    let [batch] = batches else { return None };
    let encoded = (batch.len() == 1).then(|| postcard::to_stdvec(batch).expect("a vector never fills up"));
    encoded.filter(|encoded| encoded.len() <= NextGroup::MAX_BYTES)
}

/// Part of the batch with which a term begins.
pub fn mark_begun(batch: &mut Batch, term: u64) {
    batch.put(BEGUN_TERM_KEY, term.to_be_bytes());
}

/// Whether the leader before the one of `term` was elected, and never began its term.
pub async fn follows_unbegun_term(role: &Role, term: u64) -> bool {
    role.get(BEGUN_TERM_KEY).await.is_some_and(|begun| begun != (term - 1).to_be_bytes())
}

/// The groups that this server has heard of since it last began a term.
#[derive(Default)]
pub struct HeardGroups(Mutex<Vec<NextGroup>>);

impl HeardGroups {
    /// Keeps the latest of each term.
    pub fn remember(&self, group: &NextGroup) {
        let (mut groups, TermPosition { term_id, lineage }) = (self.0.lock(), group.after);
        match groups.iter_mut().find(|it| it.after.term_id == term_id) {
            Some(known) if known.after.lineage.revision < lineage.revision => *known = group.clone(),
            Some(_) => {}
            None => groups.push(group.clone()),
        }
    }

    /// What to commit to a store whose log and list of terms both end at `end`.
    pub fn batch_after(&self, end: TermPosition) -> anyhow::Result<Option<Batch>> {
        let batch = self.0.lock().iter().find(|it| it.after == end).map(|it| postcard::from_bytes(&it.batch));
        batch.transpose().context("a witness has a damaged group of changes")
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
