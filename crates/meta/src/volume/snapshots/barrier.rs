//! Brings a tree to rest, so that a snapshot of it can be taken in one attempt.
//!
//! A barrier has two stages. First it walks the tree to find the members, a step at each attempt so that the volume goes
//! on serving. Calls that would change the tree's entries wait from then on, which keeps the result exact. Then it
//! recalls the leases on the members that are being written, and repairs them. Calls that would start to write a member
//! wait from then on, so they cannot starve the snapshot. Nothing outside the tree waits. A call that had blocked a member
//! keeps it blocked, so the readers behind that call wait too.
//!
//! This is the one case in which a waiting call holds something. It cannot deadlock, because no client needs a new
//! lease or entry in order to answer a recall. A barrier is not stored: after a failover, the retried call begins again.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use catena_types::{ClientId, Feature, InodeId, Moment};
use catena_wire::meta::{Error, Kind, MAX_OMISSIONS, Name, Operation, VolumeId, Want};

use super::changed_entries;
use crate::tree::{MemberSet, Omissions, Taint};
use crate::volume::waiters::Waiter;
use crate::volume::{Attempt, AttemptError, Volume};

/// Long enough to outwait a dead writer's session and repair its files. After that the snapshot fails, so that one
/// unavailable chain does not hold up all of the tree's writers.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(30);
/// Finding a directory's first entry costs about as much as reading this many.
const DIRECTORY_COST: usize = 4;
/// Every file that was last truncated needs a repair. The volume's other jobs must not queue behind all of those.
const MAX_REPAIRS_AT_ONCE: usize = 256;
/// A barrier that has waited this long for its members no longer holds up the snapshots of other trees.
const STALLED_AFTER: Duration = Duration::from_millis(500);
/// Each change to an entry is checked against every barrier.
const MAX_BARRIERS: usize = 64;

/// After this, the members that may be damaged count as such, so that a chain which is down does not prevent the snapshot.
const INSPECTIONS_TIMEOUT: Duration = Duration::from_secs(5);
/// So do more than this many, since each attempt goes through them all.
const MAX_INSPECTED_FILES: usize = 10_000;

/// The most paths that a walk keeps. Finding another takes a second walk, during which the volume answers nobody.
const MAX_PATHS: usize = 64 * MAX_OMISSIONS;

/// The client and the sequence number of a call that creates a snapshot.
type CallId = (ClientId, u64);

/// Barriers take turns, unless they have stalled. No barrier's tree lies within another's.
#[derive(Debug, Default)]
pub struct Barriers {
    current: BTreeMap<CallId, Barrier>,
    /// The next barrier begins later than this, so that the calls which waited for the last one get their turn.
    last_ended: Moment,
}

#[derive(Debug)]
struct Barrier {
    root: InodeId,
    began: Moment,
    /// When the walk last made a step.
    walked: Moment,
    members: MemberSet,
    /// The directories that have yet to be read, each with the cookie to go on from.
    unread: Vec<(InodeId, u64)>,
    has_recalled_readers: bool,
    /// Of the members that may turn out to be incomplete. Files do not know their parents.
    paths: BTreeMap<InodeId, Name>,
    /// The members that may lack bytes, or have chunks in doubt.
    suspects: Vec<InodeId>,
}

impl Barrier {
    fn new(root: InodeId, began: Moment) -> Self {
        let mut members = MemberSet::default();
        members.insert(root);
        Self {
            root,
            began,
            walked: began,
            members,
            unread: vec![(root, 0)],
            has_recalled_readers: false,
            paths: BTreeMap::new(),
            suspects: Vec::new(),
        }
    }

    fn walk_one_step(&mut self, volume: &Volume) -> Result<(), Error> {
        let (tree, budget, mut cost) = (&volume.tree, volume.settings.snapshot_step_entries, 0);
        let has_damage = tree.doubts.count() > 0 || volume.may_have_lost_files();
        while let Some((directory, first)) = self.unread.pop_if(|_| cost < budget) {
            cost += DIRECTORY_COST;
            for (cookie, link) in tree.entries_from(directory, first).filter(|(_, it)| !tree.is_hidden(it)) {
                if VolumeId::of(link.inode) != VolumeId::of(directory) {
                    return Err(Error::SnapshotCrossesVolumes);
                }
                self.members.insert(link.inode);
                let is_suspect = has_damage && volume.may_be_bad(link.inode);
                self.suspects.extend(is_suspect.then_some(link.inode));
                let is_at_risk = is_suspect
                    || tree.flaws.contains_key(&link.inode)
                    || tree.write_epochs.contains_key(&link.inode)
                    || tree.sync_states.contains_key(&link.inode);
                if is_at_risk && self.paths.len() < MAX_PATHS {
                    self.paths
                        .insert(link.inode, tree.relative_to(self.root, tree.path(directory, &link.name)));
                }
                self.unread.extend((link.kind == Kind::Directory).then_some((link.inode, 0)));
                cost += 1;
                if cost >= budget {
                    self.unread.push((directory, cookie + 1));
                    break;
                }
            }
        }
        Ok(())
    }

    /// Whether the walk is over, and has found the inode.
    fn covers(&self, inode: InodeId) -> bool {
        self.unread.is_empty() && self.members.contains(inode)
    }
}

fn call_of(waiter: &Waiter) -> CallId {
    (waiter.client, waiter.sequence)
}

impl Volume {
    fn may_begin_barrier(&self, root: InodeId) -> bool {
        let (Barriers { current, last_ended }, now) = (&self.barriers, self.now.moment);
        let may_pass = |other: &Barrier| {
            other.unread.is_empty()
                && now - other.walked >= STALLED_AFTER
                && !self.is_linked_within(root, other.root)
                && !self.is_linked_within(other.root, root)
        };
        now > *last_ended && current.len() < MAX_BARRIERS && current.values().all(may_pass)
    }

    fn is_linked_within(&self, directory: InodeId, root: InodeId) -> bool {
        self.tree.inode(directory).is_ok_and(|it| it.record.links > 0) && self.tree.is_within(directory, root)
    }

    /// Succeeds once the call has the barrier, and the barrier has found all of its members. Returns their number.
    pub(super) fn find_members(&mut self, waiter: &Waiter, root: InodeId) -> Attempt<u64> {
        let (call, now) = (call_of(waiter), self.now.moment);
        if !self.barriers.current.contains_key(&call) && self.may_begin_barrier(root) {
            self.barriers.current.insert(call, Barrier::new(root, now));
        }
        let Some(barrier) = self.barriers.current.get_mut(&call).filter(|it| it.root == root) else {
            return Err(self.wait_for_time());
        };
        if now - barrier.began >= BARRIER_TIMEOUT {
            return Err(Error::SnapshotTimedOut.into());
        }
        if !barrier.unread.is_empty() {
            barrier.walked = now;
        }
        let mut barrier = self.barriers.current.remove(&call).expect("it was just found");
        let members =
            barrier.walk_one_step(self).map(|()| barrier.unread.is_empty().then(|| barrier.members.count()));
        self.barriers.current.insert(call, barrier);
        members?.ok_or_else(|| self.wait_for_time())
    }

    /// The members that lack bytes or have chunks in doubt, and so will give errors in the snapshot too.
    pub(super) fn find_damaged_members(&mut self, waiter: &Waiter) -> Attempt<Vec<InodeId>> {
        let barrier = &self.barriers.current[&call_of(waiter)];
        let (suspects, is_late) =
            (barrier.suspects.clone(), self.now.moment - barrier.walked >= INSPECTIONS_TIMEOUT);
        if suspects.len() > MAX_INSPECTED_FILES {
            return Ok(suspects);
        }
        self.bad_files(waiter, &suspects, true).or_else(|wait| if is_late { Ok(suspects) } else { Err(wait) })
    }

    /// Succeeds once no member has a write epoch or an unwritten append, but for those that are `left_out`. Recalls all their
    /// writers at once.
    pub(super) fn quiesce_members(&mut self, waiter: &Waiter, left_out: &BTreeSet<InodeId>) -> Attempt {
        let call = call_of(waiter);
        let appended = self.tree.appending.keys().filter(|&&inode| self.backlogs.is_pending(inode));
        let written =
            self.tree.write_epochs.keys().chain(appended).copied().filter(|it| !left_out.contains(it));
        let is_in_use =
            |&inode: &InodeId| self.tree.is_being_written(inode) || self.backlogs.is_pending(inode);
        let (in_use, mut unrepaired): (Vec<_>, Vec<_>) =
            written.filter(|&inode| self.barriers.current[&call].covers(inode)).partition(is_in_use);
        let mut result =
            if unrepaired.len() > MAX_REPAIRS_AT_ONCE { Err(self.wait_for_time()) } else { Ok(()) };
        // All at once, or a slow reader would delay each group of repairs. The barrier withholds new leases.
        if self.barriers.current.get_mut(&call).is_some_and(|it| !replace(&mut it.has_recalled_readers, true))
        {
            unrepaired.iter().for_each(|&inode| _ = self.recall_modes(inode, &self.expired_mappers(inode)));
        }
        unrepaired.truncate(MAX_REPAIRS_AT_ONCE);
        for inode in unrepaired.into_iter().chain(in_use) {
            match self.quiesce_to_repair(inode).and_then(|()| self.repair(inode, Taint::DirtyTail)) {
                Ok(()) if !self.tree.write_epochs.contains_key(&inode) => {}
                Ok(()) => result = Err(AttemptError::Wait(inode)),
                // The call parks on the last file, whose recall went out last, so that it is seldom woken in vain.
                Err(wait @ (AttemptError::Wait(_) | AttemptError::Queue(..))) => result = Err(wait),
                Err(failure) => return Err(failure),
            }
        }
        result.and_then(|()| self.await_members_followers(waiter, left_out))
    }

    /// A snapshot shows its files' sizes, so it waits for their followers as a `stat` does. The barrier keeps those sizes still.
    /// Its caller is waited for too, since the reply gives that host no size to raise its own to.
    fn await_members_followers(&mut self, waiter: &Waiter, left_out: &BTreeSet<InodeId>) -> Attempt {
        let barrier = &self.barriers.current[&call_of(waiter)];
        let is_taken = |inode: &InodeId| barrier.covers(*inode) && !left_out.contains(inode);
        let mut is_any_behind = false;
        for inode in Vec::from_iter(self.followers.keys().copied().filter(is_taken)) {
            is_any_behind |= self.await_followers(waiter, inode, u64::MAX, None).is_err();
        }
        // Parked on a file, the call could keep a follower from fetching its size.
        if is_any_behind { Err(self.wait_for_time()) } else { Ok(()) }
    }

    /// The files on which [`Self::quiesce_members`] would take a write lease or appends from a session that has expired, and may
    /// yet return. Even with every write synced, that would drop the stores to its mappings, and fail its descriptors.
    pub(super) fn members_with_expired_writers(&self, waiter: &Waiter) -> BTreeSet<InodeId> {
        let is_at_risk = |&&(inode, client): &&(InodeId, ClientId)| {
            self.tree.is_expired(client) && self.barriers.current[&call_of(waiter)].covers(inode)
        };
        let appenders = self.tree.early_appends.keys().filter(is_at_risk).filter(|&&(inode, client)| {
            self.backlogs.is_pending(inode) && self.may_have_early_appends(inode, client)
        });
        self.tree.writers.iter().filter(is_at_risk).chain(appenders).map(|&(inode, _)| inode).collect()
    }

    /// For the call that has the barrier, in the attempt that ends the call.
    pub(super) fn take_members(
        &mut self,
        waiter: &Waiter,
        left_out: &BTreeSet<InodeId>,
        damaged: Vec<InodeId>,
    ) -> (MemberSet, Omissions) {
        let barrier = self.barriers.current.get_mut(&call_of(waiter)).expect("the call has the barrier");
        let (root, mut members, paths) = (barrier.root, take(&mut barrier.members), take(&mut barrier.paths));
        // Their bytes may be zeros, which must not be read through a snapshot either.
        let unreadable = self.files_with_dropped_writes().filter(|&it| {
            members.contains(it)
                && self.is_unreadable(it)
                && self.tree.format_level.allows(Feature::StoredFlaws)
        });
        let left_out = &BTreeSet::from_iter(unreadable.chain(left_out.iter().copied()));
        left_out.iter().for_each(|&file| members.remove(file));
        let damaged =
            damaged.into_iter().chain(self.files_that_end_short()).chain(self.files_with_stores_in_doubt());
        let flawed =
            self.files_with_dropped_writes().chain(damaged).filter(|&it| members.contains(it)).collect();
        (members, self.describe_omissions(root, (left_out, flawed), paths))
    }

    /// Ends the barrier if it belongs to this call, which is being answered.
    pub(in crate::volume) fn end_barrier(&mut self, waiter: &Waiter) {
        if self.barriers.current.remove(&call_of(waiter)).is_some() {
            self.barriers.last_ended = self.now.moment;
            self.waiters.wake_all();
        }
    }

    /// Makes an operation wait if it would change the entries of a tree that has a barrier, or the size of a member.
    pub(in crate::volume) fn pass_barrier(&self, operation: &Operation) -> Attempt {
        let is_within =
            |parent| self.barriers.current.values().any(|it| self.is_linked_within(parent, it.root));
        match *operation {
            // It keeps its place among the file's calls.
            Operation::SetAttributes { inode, changes }
                if changes.size.is_some() && self.is_behind_barrier(inode) =>
            {
                Err(AttemptError::Wait(inode))
            }
            _ if changed_entries(operation).any(|(parent, _)| is_within(parent)) => Err(self.wait_for_time()),
            _ => Ok(()),
        }
    }

    /// Whether new write leases and appends on the file must wait for a snapshot.
    pub(in crate::volume) fn is_behind_barrier(&self, inode: InodeId) -> bool {
        self.barriers.current.values().any(|barrier| barrier.covers(inode))
    }

    /// Whether a new lease must wait for a snapshot. A reader waits only until its own file is at rest, since a repair
    /// needs a moment without readers.
    pub(in crate::volume) fn barrier_withholds(&self, inode: InodeId, want: Want) -> bool {
        self.is_behind_barrier(inode)
            && (!matches!(want, Want::Read | Want::Cache) || self.tree.write_epochs.contains_key(&inode))
    }
}
