//! Makes an owner's small writes durable soon, so that the last lines of a dead host's log survive.
//!
//! A sync holds new writes back until the chains have answered, which on a full link would stall a job at every line. So
//! this commits the file as it was when its sends began, and the writer goes on buffering.

use std::sync::Arc;

use catena_types::{Feature, Moment};
use catena_wire::meta::AfterCommit;

use super::Owner;
use super::owner::send_commit;
use super::send::SMALL_WRITE_BYTES;
use crate::Result;
use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::CHUNK;

impl Core {
    /// Whether the owner has written only a little since its last commit, and can send all of that at once.
    pub fn may_commit_small_writes(&self, owner: &Owner) -> bool {
        (1..CHUNK).contains(&owner.unsynced_bytes)
            && owner.last_write_bytes <= SMALL_WRITE_BYTES as u64
            && !(owner.is_committing || owner.has_failed)
            && owner
                .outbox
                .buffers
                .values()
                .all(|it| it.dirty.is_none() || it.sending.is_none() && it.readers == 0)
            && self.io.chunks.format_level().allows(Feature::QuickLogs)
    }

    /// Call only if [`Self::may_commit_small_writes`].
    pub fn commit_small_writes(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        self.send_all(inode, state);
        let (attributes, began) = (state.attributes, Moment::now());
        let owner = state.owner.as_mut().expect("the caller owns the file");
        let (epoch, changes, bytes, outdated) =
            (owner.epoch, owner.changes, owner.unsynced_bytes, owner.durable_eofs.len());
        let sends = Vec::from_iter(owner.outbox.buffers.values().filter_map(|buffer| buffer.sending.clone()));
        owner.durable_eofs.extend(Some(attributes.size).filter(|size| !size.is_multiple_of(CHUNK)));
        owner.is_committing = true;
        let is_sending = |state: &State| {
            let mut current =
                state.owner.iter().flat_map(|owner| owner.outbox.buffers.values()).flat_map(|it| &it.sending);
            current.any(|send| sends.iter().any(|ours| Arc::ptr_eq(ours, send)))
        };
        let outcome = inode.wait_while(state, is_sending);
        match state.owner_at(epoch).filter(|owner| outcome.is_ok() && !owner.has_failed) {
            None => {}
            Some(owner) => {
                let commit = owner.seal_part(inode.id, &attributes, AfterCommit::KeepBuffering);
                (owner.unsynced_since, owner.unsynced_bytes) = (Some(began), owner.unsynced_bytes - bytes);
                match (send_commit(inode, state, commit), state.owner_at(epoch)) {
                    (Err(error), _) => self.fail_owner(inode, state, epoch, error),
                    (Ok(()), Some(owner)) => {
                        owner.durable_eofs.drain(..outdated);
                        owner.durable_changes = changes;
                    }
                    (Ok(()), None) => {}
                }
            }
        }
        state.owner_at(epoch).into_iter().for_each(|owner| owner.is_committing = false);
        inode.changed.notify_all();
        outcome
    }
}
