//! Reads around a member whose database is damaged, and tells the operator which member that is.

use std::sync::{Arc, Weak};
use std::time::Duration;

use catena_wire::conditions::{self, Health};
use tokio::task::JoinSet;

use super::Role;
use super::client::Compacted;
use super::messages::{Range, RangeAnswer};
use crate::checksum;

const DAMAGED: &str = "etcd_member_damaged";
/// For a page of up to 8 MiB.
const TIME_LIMIT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Role {
    /// Replaces an answer that has a damaged value with another member's, if one has an intact answer. Fails if a member
    /// that may have one has compacted the revision meanwhile.
    pub(super) async fn mend(
        self: &Arc<Self>,
        range: &Range,
        answer: RangeAnswer,
    ) -> Result<RangeAnswer, Compacted> {
        if self.first_damaged(&answer).is_none() {
            return Ok(answer);
        }
        // All at once, because silent members would otherwise use up the few seconds for which the revision is kept.
        let reads = JoinSet::from_iter((0..self.client.urls().len()).map(|member| {
            let (client, range) = (self.client.clone(), range.clone());
            async move { (member, client.read_from(member, range, TIME_LIMIT).await) }
        }));
        let (mut intact, mut is_compacted) = (None, false);
        for (member, outcome) in reads.join_all().await {
            match outcome.as_ref().map(|own| self.first_damaged(own)) {
                Ok(None) => intact = outcome.ok(),
                Ok(Some(key)) if self.damaged_members.lock().insert(member) => {
                    tokio::spawn(report_while_damaged(Arc::downgrade(self), member, Range::of(key)));
                }
                Ok(Some(_)) => {}
                Err(status) => is_compacted |= status.message().contains("has been compacted"),
            }
        }
        intact.or((!is_compacted).then_some(answer)).ok_or(Compacted)
    }

    fn first_damaged<'a>(&self, answer: &'a RangeAnswer) -> Option<&'a [u8]> {
        let damaged = answer.entries.iter().find(|entry| {
            let key = entry.key.strip_prefix(self.data_prefix.as_slice());
            key.and_then(|key| checksum::verify(key, &entry.value)).is_none()
        });
        damaged.map(|entry| entry.key.as_slice())
    }
}

/// Ends once the member has been replaced, or the value has.
async fn report_while_damaged(role: Weak<Role>, member: usize, key: Range) {
    while let Some(role) = role.upgrade() {
        let url = role.client.urls()[member];
        let text = format!(
            "the database of etcd's member at {url} is damaged; see 'Replace a member of etcd' in recovery.md"
        );
        conditions::raise(DAMAGED, Health::Warning, text);
        tokio::time::sleep(CHECK_INTERVAL).await;
        let answer = role.client.read_from(member, key.clone(), TIME_LIMIT).await;
        if answer.is_ok_and(|answer| role.first_damaged(&answer).is_none()) {
            role.damaged_members.lock().remove(&member);
            return conditions::clear(DAMAGED);
        }
    }
}
