//! Clients' holds on inodes, and the release and recall of the leases that they carry.
//!
//! Write modes mirror the tree's durable `writers`; all else here is rebuilt from claims after a failover.

use catena_types::{ClientId, Epoch, InodeId, Moment};
use catena_wire::meta::{DIRECTORY_LEASE, LeaseMode, Notice, Recall, Release, Serial, Timestamp};

use super::access::is_guest;
use super::holders::Rights;
use super::journal::Gate;
use super::queues::Reason;
use super::{Attempt, AttemptError, Volume};

/// Allows for a client whose clock runs slower than ours.
pub const DIRECTORY_LEASE_WAIT: std::time::Duration =
    std::time::Duration::from_millis(DIRECTORY_LEASE.as_millis() as u64 * 21 / 20);

/// One kind of lease, without its epoch. Conflicts and recalls are expressed in these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Names,
    Cached,
    SharedRead,
    SharedWrite,
    Owned,
    /// Comes with a `Cached` lease that was `Owned`, until the [stores](super::stores) of that time have been written back.
    Stores,
    /// The client has a descriptor that appends. This is never recalled.
    Appender,
    /// The client has the file open for writing. This is never recalled.
    Writer,
    /// The client is in a [long write](super::long_writes). This is never recalled.
    LongWrite,
}

impl Right {
    pub const MODES: &[Self] = &[Self::Cached, Self::SharedRead, Self::SharedWrite, Self::Owned];

    fn of(mode: LeaseMode) -> Option<Self> {
        match mode {
            LeaseMode::None => None,
            LeaseMode::Cached => Some(Self::Cached),
            LeaseMode::SharedRead => Some(Self::SharedRead),
            LeaseMode::SharedWrite(_) => Some(Self::SharedWrite),
            LeaseMode::Owned(_) => Some(Self::Owned),
        }
    }
}

/// The state of a hold's names lease.
#[derive(Clone, Copy, Debug, Default)]
pub struct Names {
    pub held: bool,
    pub granted: Serial,
    pub recalled: bool,
}

/// The record that one client knows one inode, with the client's leases on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hold {
    pub names: Names,
    pub mode: LeaseMode,
    pub mode_granted: Serial,
    pub mode_recalled: bool,
    /// That recall lets the owner keep `Cached`.
    pub may_stay_cached: bool,
    pub owes_stores: bool,
    /// The latest ownership that the reply to a truncate under modified pages has granted.
    pub epoch_of_truncate: Option<Epoch>,
    /// The serial of the last inode info sent. A release that has not seen that info cannot end the hold.
    pub described: Serial,
    /// When a directory's mode runs out.
    pub until: Moment,
    /// The query that the owner has yet to answer.
    pub query: Option<Serial>,
    pub is_appender: bool,
    /// The sequence number of the call that last set `is_appender`.
    pub appender_call: u64,
    pub is_writer: bool,
    /// The number of the report that last set `is_writer`.
    pub writer_report: u64,
    /// See [`Release::long_write_report`].
    pub long_write_report: u64,
    /// This leader has made the client the owner, and has allowed it no buffered write yet.
    pub is_new_owner: bool,
    /// Since its last commit, the owner has been allowed to buffer only writes within the file's size.
    pub only_overwrites: bool,
}

impl Hold {
    /// Keeps no lease but a write mode, or the mode that `may_have_stores`. Either goes to the first client that wants it.
    /// Notices are dropped with the expiry, so nothing is outstanding.
    pub fn expire(&mut self, may_have_stores: bool) {
        let mode = if self.mode.epoch().is_some() || may_have_stores { self.mode } else { LeaseMode::None };
        let mode_granted = if mode == LeaseMode::Cached { self.mode_granted } else { Serial::default() };
        let Self { owes_stores, is_new_owner, only_overwrites, .. } = *self;
        *self = Self { mode, mode_granted, owes_stores, is_new_owner, only_overwrites, ..Self::default() };
    }

    pub fn end_mode(&mut self) {
        (self.mode, self.mode_recalled, self.query) = (LeaseMode::None, false, None);
        self.owes_stores = false;
    }

    pub fn is_recalled(&self, right: Right) -> bool {
        if right == Right::Names { self.names.recalled } else { self.mode_recalled }
    }

    pub fn rights(&self) -> Rights {
        [
            self.names.held.then_some(Right::Names),
            Right::of(self.mode),
            (self.owes_stores && self.mode == LeaseMode::Cached).then_some(Right::Stores),
            self.is_appender.then_some(Right::Appender),
            self.is_writer.then_some(Right::Writer),
            self.is_in_long_write().then_some(Right::LongWrite),
        ]
    }
}

/// An owner's answer to a query.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub inode: InodeId,
    pub query: Serial,
    pub status: Option<(u64, Timestamp)>,
}

impl Volume {
    /// Makes the hold if need be. Wakes the inode's waiters if the edit may let one through.
    pub(super) fn edit_hold(&mut self, inode: InodeId, client: ClientId, edit: impl FnOnce(&mut Hold)) {
        let (before, after) = self.leases.edit(inode, client, edit);
        if before.is_none() {
            self.session(client).held.insert(inode);
        }
        let changes = before.unwrap_or_default().into_iter().zip(after);
        for (lost, gained) in changes.filter(|(lost, gained)| lost != gained) {
            if let Some(right) = lost {
                self.wake_after_loss(inode, right, client);
            }
            if gained == Some(Right::SharedRead) {
                self.shared.entry(inode).or_default();
            }
        }
    }

    /// Wakes the inode's waiters only if at most one holder of the right is left, or `client` is waiting
    /// itself. One holder may remain because that holder may be a waiter.
    fn wake_after_loss(&mut self, inode: InodeId, right: Right, client: ClientId) {
        if self.waiters.clients_on(inode).next().is_none() {
            return;
        }
        let left = Vec::from_iter(self.leases.holders_of(inode, right).take(2));
        if left.len() < 2 || self.waiters.has_call_on(inode, client) {
            self.waiters.wake(inode);
            self.waiters.rouse(client, |queued_on, _| queued_on == inode);
        }
        if let [last] = left[..] {
            self.waiters.rouse(last, |queued_on, _| queued_on == inode);
        }
    }

    pub(super) fn release(&mut self, client: ClientId, release: Release) {
        let Release { inode, serial, names, mode, forget, abandon, follows, writer_report, .. } = release;
        let Some(&hold) = self.leases.get(inode, client) else { return };
        if follows {
            self.add_follower(inode, client);
        }
        self.record_writer(client, inode, true, writer_report);
        self.record_long_write(client, inode, release.long_write_report);
        if (names || forget) && hold.names.granted <= serial {
            self.edit_hold(inode, client, |hold| hold.names = Names::default());
        }
        if (mode || forget) && hold.mode_granted <= serial {
            self.take_mode(inode, client, abandon);
        } else if abandon && hold.mode.epoch().is_some() {
            // A second grant of this ownership has overtaken the release. The next release will not mention the loss.
            if mode && matches!(hold.mode, LeaseMode::Owned(epoch) if epoch.0 <= serial.0) {
                self.record_dropped(inode, self.unsynced_of(inode, client));
            }
            self.suspect(inode);
        }
        if forget && hold.described.max(hold.mode_granted) <= serial {
            self.forget(inode, client);
        }
    }

    pub(super) fn take_mode(&mut self, inode: InodeId, client: ClientId, abandoned: bool) {
        self.remove_writer(inode, client, abandoned);
        self.record_lapse(inode, client);
        self.edit_hold(inode, client, Hold::end_mode);
    }

    /// Takes everything from a client that cannot be asked.
    pub(super) fn evict(&mut self, inode: InodeId, client: ClientId) {
        self.take_mode(inode, client, true);
        self.forget(inode, client);
    }

    /// Ends a hold that has no write mode.
    pub(super) fn forget(&mut self, inode: InodeId, client: ClientId) {
        assert!(!self.tree.writers.contains(&(inode, client)), "{client} still writes inode {inode}");
        self.edit_hold(inode, client, |hold| *hold = Hold::default());
        self.leases.remove(inode, client);
        self.lapses.record_hold_ended(inode, client);
        self.drop_from_followers(inode, client);
        self.drop_from_execution(inode, client);
        self.session(client).held.remove(&inode);
        self.queue_if_unused(inode);
    }

    /// Succeeds once nobody holds any of `rights`, except that `spared` may keep `Cached`.
    pub(super) fn recall(&mut self, inode: InodeId, rights: &[Right], spared: Option<ClientId>) -> Attempt {
        self.recall_unless(inode, rights, |right, client| right == Right::Cached && spared == Some(client))
    }

    /// Succeeds once nobody holds any of `rights`, except where `may_keep` allows it.
    pub(super) fn recall_unless(
        &mut self,
        inode: InodeId,
        rights: &[Right],
        may_keep: impl Fn(Right, ClientId) -> bool,
    ) -> Attempt {
        let (mut outcome, is_for_readers) = (Ok(()), !rights.contains(&Right::Cached));
        for &right in rights {
            let must_go = |&client: &ClientId| !may_keep(right, client);
            for client in Vec::from_iter(self.leases.unrecalled_holders_of(inode, right).filter(must_go)) {
                self.take(inode, right, client, is_for_readers);
            }
            // Each holder is recalled once, so an attempt looks no further than the first that keeps it waiting.
            let right_clear = loop {
                let holder = self.leases.holders_of(inode, right).find(must_go);
                match holder {
                    Some(client) if self.take(inode, right, client, is_for_readers) => {}
                    Some(_) => break false,
                    None => break !self.may_be_unreclaimed(inode, right),
                }
            };
            if right == Right::Names || right == Right::Cached && self.tree.is_directory(inode) {
                self.contention.record_need(inode, right);
            }
            if !right_clear && right == Right::Names {
                self.contention.withhold_names(inode, self.now.moment);
            } else if !right_clear {
                self.waiters.block(inode);
            }
            if !right_clear && outcome.is_ok() {
                outcome = Err(AttemptError::Queue(inode, Reason::Recall(right)));
            }
        }
        outcome
    }

    /// Returns whether the right is gone. Otherwise it has been recalled.
    fn take(&mut self, inode: InodeId, right: Right, client: ClientId, is_for_readers: bool) -> bool {
        let run_out = self.tree.is_directory(inode)
            && self.leases.get(inode, client).is_some_and(|hold| hold.until <= self.now.moment);
        // An expired session has no names leases left.
        if right != Right::Names && run_out {
            self.take_mode(inode, client, true);
            return true;
        } else if right != Right::Names && self.tree.is_expired(client) {
            return self.take_mode_if_forfeited(inode, client);
        }
        let may_stay_cached = is_for_readers && right == Right::Owned;
        self.notify_of_recall(inode, client, right == Right::Names, right != Right::Names, may_stay_cached);
        false
    }

    pub(super) fn send_recall(&mut self, inode: InodeId, client: ClientId, names: bool, mode: bool) {
        self.notify_of_recall(inode, client, names, mode, false);
    }

    fn notify_of_recall(
        &mut self,
        inode: InodeId,
        client: ClientId,
        names: bool,
        mode: bool,
        may_stay_cached: bool,
    ) {
        let hold = *self.leases.get(inode, client).expect("only holders are recalled");
        let (names, mode) = (names && !hold.names.recalled, mode && !hold.mode_recalled);
        if !names && !mode {
            return;
        }
        self.edit_hold(inode, client, |hold| {
            hold.names.recalled |= names;
            if mode {
                (hold.mode_recalled, hold.may_stay_cached) = (true, may_stay_cached);
            }
        });
        if is_guest(client) {
            let now = self.now.moment;
            let rights = [names.then_some(true), mode.then_some(false)].into_iter().flatten();
            self.session(client).recalled.extend(rights.map(|right| ((inode, right), now)));
        }
        // If the recall could overtake a grant of ownership, two rivals might never get to write.
        let owned = mode && matches!(hold.mode, LeaseMode::Owned(_));
        let gate = if owned { self.journal.gate_of_inode(inode) } else { Gate::default() };
        let serial = self.next_serial();
        let recall = Recall { inode, serial, names, mode, unlinked: false, may_stay_cached };
        self.notify(client, gate, Notice::Recall(recall));
    }

    pub(super) fn tell_unlinked(&mut self, inode: InodeId, client: ClientId) {
        let recall = Recall {
            inode,
            serial: self.next_serial(),
            names: false,
            mode: false,
            unlinked: true,
            may_stay_cached: false,
        };
        self.notify(client, Gate::default(), Notice::Recall(recall));
    }

    /// Whether a session that has not come back since the failover may hold the right.
    pub(super) fn may_be_unreclaimed(&self, inode: InodeId, right: Right) -> bool {
        if !self.sessions.is_any_unreclaimed() || inode >= self.first_own_inode {
            return false;
        }
        match right {
            Right::Cached if self.tree.is_directory(inode) => {
                self.now.moment - self.began < DIRECTORY_LEASE_WAIT
            }
            Right::Cached => !self.tree.is_being_written(inode),
            Right::SharedRead => !self.tree.is_directory(inode),
            Right::Names | Right::LongWrite | Right::Writer => true,
            Right::SharedWrite | Right::Owned | Right::Stores | Right::Appender => false,
        }
    }
}
