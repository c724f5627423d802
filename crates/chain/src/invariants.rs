//! What one replica can check of [the protocol's rules](crate). Test builds do so after every step.

use crate::Replica;
use crate::head::MAX_QUEUED_WRITES;

impl Replica {
    pub(crate) fn check_invariants(&self) {
        let is_joiner = self.chain.joiner.is_some_and(|joiner| joiner.member.target == self.me);
        assert!(self.per_version.join.is_none() || is_joiner, "only a joiner copies");
        assert!(self.queue.is_empty() || self.is_head(), "only the head orders writes");
        assert!(self.queue.len() <= MAX_QUEUED_WRITES, "the queue is bounded");
        for (chunk, pending) in &self.pending {
            assert!(
                pending.writer.is_none() || self.is_head(),
                "only the head answers the writer of {chunk}"
            );
            assert!(
                pending.readers.is_empty() || self.is_member(),
                "only a member answers a read of {chunk}"
            );
            assert!(!pending.has_passed_commit_early(), "a commit of {chunk} passes only durable copies");
        }
    }
}
