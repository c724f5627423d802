//! Keeps stores to mappings ahead of the writes that were made after them.
//!
//! A mount's kernel may have modified pages under a cached or owned lease, and the mount finds them only when it gives that
//! lease up. So a request to write them back goes ahead of the calls that wait, and a mount that can no longer use its
//! lease *keeps writers out* with a cached lease that is recalled already. Its answer to that recall brings the stores.
//!
//! Invariants:
//! - Between a store and its write-back no other client writes, except to write back stores of its own. If that cannot be
//!   vouched for, the mount's next join is told so, and it drops the stores.
//! - A truncate under modified pages never waits for its own host, whose kernel holds those pages until the answer.

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Claim, Error, InodeInfo, LeaseMode, MOUNT_BIT, Reply, Serial, Want};

use super::access::is_guest;
use super::leases::{Hold, Right};
use super::waiters::Waiter;
use super::{Attempt, AttemptError, Volume};

impl Volume {
    /// Whether the client tells this leader of its stores and its executions.
    pub(super) fn claims_uses(&self, client: ClientId) -> bool {
        !is_guest(client) && self.sessions.get(&client).is_some_and(|it| it.newest_level.is_some())
    }

    pub(super) fn hold_or_default(&self, inode: InodeId, client: ClientId) -> Hold {
        self.leases.get(inode, client).copied().unwrap_or_default()
    }

    /// Whether the client's kernel may have modified pages under its present lease.
    pub(super) fn may_have_stores(&self, inode: InodeId, client: ClientId) -> bool {
        client.0 & MOUNT_BIT != 0
            && !is_guest(client)
            && self.tree.file(inode).is_ok()
            && matches!(self.hold_or_default(inode, client).mode, LeaseMode::Cached | LeaseMode::Owned(_))
    }

    /// The expired sessions that keep a cached lease only as proof that nobody has written since their stores.
    pub(super) fn expired_mappers(&self, inode: InodeId) -> Vec<ClientId> {
        self.leases.holders_of(inode, Right::Cached).filter(|&it| self.tree.is_expired(it)).collect()
    }

    /// For a client that has no lease mode, while no other client can have written since it had one.
    fn keep_writers_out(&mut self, inode: InodeId, client: ClientId, and_readers: bool) {
        if !self.tree.is_being_written(inode) {
            self.keep_new_writers_out(inode, client, and_readers);
        }
    }

    fn keep_new_writers_out(&mut self, inode: InodeId, client: ClientId, and_readers: bool) {
        if self.tree.file(inode).is_ok() && !is_guest(client) {
            self.edit_hold(inode, client, |hold| {
                (hold.mode, hold.owes_stores) = (LeaseMode::Cached, and_readers)
            });
            self.send_recall(inode, client, false, true);
        }
    }

    /// Ends the predecessor's session. Until the successor has sent its claims, it has a cached lease on each file that may
    /// have stores. A lease that was itself inherited does not count, or a mount that keeps crashing would hold up the
    /// file's writers for ever.
    pub(super) fn end_session_keeping_stores(&mut self, predecessor: ClientId, successor: ClientId) {
        let is_unclaimed = !self.claims_uses(predecessor) && !self.tree.is_expired(predecessor);
        self.session(successor).has_unclaimed_predecessor |= is_unclaimed;
        let held = self.session(predecessor).held.clone().into_iter();
        let with_stores = held.filter(|&inode| self.may_have_stores(inode, predecessor));
        let holds =
            Vec::from_iter(with_stores.map(|inode| (inode, self.hold_or_default(inode, predecessor))));
        self.pass_on_mappings(predecessor, Some(successor));
        self.end_session(predecessor);
        for (inode, old) in holds {
            let was_owner = old.mode.epoch().is_some();
            if was_owner || old.mode_granted > Serial::default() {
                self.edit_hold(inode, successor, |hold| {
                    (hold.mode, hold.owes_stores) = (LeaseMode::Cached, was_owner || old.owes_stores)
                });
            }
        }
    }

    /// Call once the claim's leases have been restored. `kept` is the hold from before that, and `has_read_leases` says that
    /// this leader has awaited the claim.
    pub(super) fn reclaim_stores(
        &mut self,
        client: ClientId,
        claim: Claim,
        kept: Hold,
        has_read_leases: bool,
    ) {
        let has_mode = self.hold_or_default(claim.inode, client).mode != LeaseMode::None;
        if !claim.may_have_stores || has_mode {
            return;
        }
        // A session that has never expired gives its lease up only with a request to write back, which only other such requests
        // go ahead of. Pages that it has inherited, and has had no lease for, can be older.
        let has_kept_its_turn = has_read_leases && claim.serial > Serial::default();
        if has_kept_its_turn && self.tree.write_epochs.get(&claim.inode).is_some_and(|it| it.owned) {
            self.keep_new_writers_out(claim.inode, client, true);
        } else if has_read_leases || kept.mode == LeaseMode::Cached {
            self.keep_writers_out(claim.inode, client, kept.owes_stores);
        }
    }

    /// Call before each attempt at a truncate under modified pages.
    ///
    /// Another host's stores would have to land after the truncate, and before this host reads the page that its kernel is
    /// about to zero. But this host must keep the file until the kernel has done that. So such a truncate is refused.
    pub(super) fn admit_truncate(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        let client = waiter.client;
        if !self.claims_uses(client) {
            return Ok(());
        }
        // The caller has ignored any grant that crossed its release.
        if self.hold_or_default(inode, client).mode != LeaseMode::None {
            self.take_mode(inode, client, false);
        }
        let is_second = self.waiters.truncate_under_pages(inode).is_some_and(|first| first.client != client);
        let meets_stores = self.waiters.all_with_stores(inode).any(|other| other != client);
        // That is the lease which a second truncate has got back. Whichever of the two has no stores will go the usual way.
        let has_rival = self.leases.holders_of(inode, Right::Stores).next().is_some();
        if is_second || has_rival || (meets_stores && self.changes_size(waiter)) {
            return Err(Error::StoresInTheWay.into());
        }
        Ok(())
    }

    /// The reply to a truncate under modified pages that has taken effect.
    pub(super) fn own_after_truncate(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt<InodeInfo> {
        // An earlier reply was lost, so the caller cannot answer the recall of what that reply granted.
        if self.claims_uses(waiter.client) && self.hold_or_default(inode, waiter.client).mode_recalled {
            self.take_mode(inode, waiter.client, false);
        }
        let info = match self.acquire(waiter.context(), inode, Want::WriteBack) {
            // The change has been made, so the call must not fail for want of ownership.
            Err(AttemptError::Fail(_)) => {
                self.restore_lease_of_truncate(waiter);
                self.acquire(waiter.context(), inode, Want::Status)
            }
            outcome => outcome,
        }?;
        self.edit_hold(inode, waiter.client, |hold| hold.epoch_of_truncate = hold.mode.epoch());
        Ok(InodeInfo {
            has_passed_no_stores: self.waiters.all_with_stores(inode).all(|it| it == waiter.client),
            ..info
        })
    }

    /// Whether the answer to a recall may be waiting for this request of the same client, because a truncate waits for its
    /// page reads. One of those may have asked before another call got the ownership, and is then told to use that.
    pub(super) fn may_hold_up_own_recall(&self, inode: InodeId, client: ClientId, want: Want) -> bool {
        let hold = self.hold_or_default(inode, client);
        let (true, LeaseMode::Owned(epoch)) = (hold.mode_recalled, hold.mode) else { return false };
        match want {
            Want::Cache | Want::Map => true,
            Want::Read | Want::WriteBack => hold.epoch_of_truncate == Some(epoch),
            _ => false,
        }
    }

    fn changes_size(&self, waiter: &Waiter) -> bool {
        let differs = |(inode, size)| self.tree.file(inode).is_ok_and(|file| Some(file.record.size) != size);
        waiter.truncate_under_pages().is_some_and(differs)
    }

    /// Call for each call that fails. A truncate under modified pages has released the lease that covered them.
    pub(super) fn restore_lease_of_truncate(&mut self, waiter: &Waiter) {
        if let Some((inode, _)) = waiter.truncate_under_pages()
            && self.leases.get(inode, waiter.client).is_some_and(|hold| hold.mode == LeaseMode::None)
            && !self.tree.is_expired(waiter.client)
        {
            self.keep_writers_out(inode, waiter.client, true);
        }
    }

    /// Answers [`CheckReadersWait`](catena_wire::meta::Operation::CheckReadersWait).
    pub(super) fn check_readers_wait(
        &mut self,
        client: ClientId,
        inode: InodeId,
        has_dropped_pages: bool,
    ) -> Reply {
        if has_dropped_pages {
            self.waiters.note_dropped_pages(inode, client);
        }
        if !self.do_readers_wait(client, inode) {
            Reply::StillRead
        } else if self.has_other_mapper(client, inode) {
            Reply::StillMapped
        } else {
            Reply::Done
        }
    }

    /// Whether nobody can read the file before `client` has had the ownership that it wants for its stores. New readers
    /// queue behind that request, so only the holders of leases matter, and a truncate that is about to get its lease back.
    fn do_readers_wait(&self, client: ClientId, inode: InodeId) -> bool {
        let storing = self.waiters.with_stores(inode);
        let is_unused = |&right: &Right| {
            // The client may have missed its grant of ownership, and so still be under its cached lease.
            let is_stopped = |holder| {
                (right == Right::Cached && storing.contains(&holder))
                    || (right == Right::Owned && holder == client)
            };
            !self.may_be_unreclaimed(inode, right) && self.leases.holders_of(inode, right).all(is_stopped)
        };
        let will_be_refused =
            |truncate: &Waiter| self.claims_uses(truncate.client) && self.changes_size(truncate);
        storing.contains(&client)
            && Right::MODES.iter().all(is_unused)
            && !self.waiters.truncate_under_pages(inode).is_some_and(will_be_refused)
    }

    /// Whether a client other than `client` may still have pages of the file under a cached lease.
    fn has_other_mapper(&self, client: ClientId, inode: InodeId) -> bool {
        let waiting = self.waiters.on(inode).unwrap_or_default();
        let has_dropped = |holder| waiting.iter().any(|it| it.client == holder && it.has_dropped_pages);
        self.leases.holders_of(inode, Right::Cached).any(|holder| holder != client && !has_dropped(holder))
    }
}
