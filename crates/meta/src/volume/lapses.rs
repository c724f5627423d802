//! Tells a returning session what has become of the files whose write leases were taken from it.
//!
//! Even a `stat` takes an expired session's write lease. If the client had nothing unsynced, its descriptors need fail only
//! where they could destroy what another client has written since.
//!
//! A call that moves or removes a file, or moves a directory above it, takes the write leases of its silent writers first. The
//! job would otherwise finish that file, and then publish whatever its successor has put under the old name.
//!
//! None of this is stored. A later leader says nothing about such a file, which the client takes for rewritten.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ClientId, Epoch, InodeId};
use catena_wire::meta::{Claim, Lapse, Timestamp};

use super::{Attempt, Volume};
use crate::tree::{FIRST_CLIENT, LAST_CLIENT};

/// The write leases that were taken from expired sessions. An entry ends with its hold, or when the file is superseded.
#[derive(Debug, Default)]
pub struct Lapses(BTreeMap<(InodeId, ClientId), TakenLease>);

/// The time of the last change is there because a writer can put the modification time back.
type SizeAndTimes = (u64, Timestamp, Timestamp);

#[derive(Debug)]
struct TakenLease {
    epoch: Epoch,
    size_and_times: SizeAndTimes,
}

impl Lapses {
    pub fn record_hold_ended(&mut self, inode: InodeId, client: ClientId) {
        self.0.remove(&(inode, client));
    }

    /// For a file that is truncated, renamed or removed, as a job's successor would do.
    pub fn record_superseded(&mut self, inode: InodeId) {
        self.0.extract_if((inode, FIRST_CLIENT)..=(inode, LAST_CLIENT), |_, _| true).for_each(drop);
    }
}

impl Volume {
    /// The files that a silent client may go on writing when it returns.
    pub(super) fn files_of_silent_writers(&self) -> BTreeSet<InodeId> {
        let writers = self.tree.writers.iter().chain(self.lapses.0.keys());
        writers.filter(|&&(_, client)| !self.is_heard(client)).map(|&(file, _)| file).collect()
    }

    /// The last step before the `moved` files get other paths, and `removed` loses a name. Waits until each silent writer is heard, or
    /// has forfeited its lease. A writer keeps a lease that has unsynced writes or stores, unless the file is left with no name.
    pub(super) fn stop_silent_writers(
        &mut self,
        caller: ClientId,
        moved: &[InodeId],
        removed: Option<InodeId>,
    ) -> Attempt {
        let mut are_stopped = true;
        for &file in moved.iter().chain(&removed) {
            let is_deleted =
                Some(file) == removed && self.tree.file(file).is_ok_and(|it| it.record.links == 1);
            let must_stop = |&writer: &ClientId| {
                let is_at_risk = || {
                    self.may_have_unsynced_writes(file, writer)
                        || self.tree.proposals.contains_key(&file)
                        || self.tree.mappers.contains_key(&(file, writer))
                };
                writer != caller && !self.is_heard(writer) && (is_deleted || !is_at_risk())
            };
            for writer in Vec::from_iter(self.tree.writers_of(file).filter(must_stop)) {
                are_stopped &= self.take_mode_if_forfeited(file, writer);
            }
        }
        if !are_stopped {
            return Err(self.wait_for_time());
        }
        moved.iter().chain(&removed).for_each(|&file| self.lapses.record_superseded(file));
        Ok(())
    }

    /// For a client that has just been removed as a writer, and whose hold still shows its mode.
    pub(super) fn record_lapse(&mut self, inode: InodeId, client: ClientId) {
        if self.tree.is_expired(client)
            && let Some(epoch) = self.hold_or_default(inode, client).mode.epoch()
            && let Some(size_and_times) = self.size_and_times(inode)
        {
            self.lapses.0.insert((inode, client), TakenLease { epoch, size_and_times });
        }
    }

    pub(super) fn lapse_of(&self, client: ClientId, claim: &Claim) -> Option<Lapse> {
        let inode = claim.inode;
        let taken = self.lapses.0.get(&(inode, client)).filter(|it| claim.mode.epoch() == Some(it.epoch))?;
        // A present writer's changes may not have reached this leader yet.
        let has_writer = self.tree.writers_of(inode).next().is_some();
        let is_written = has_writer || self.size_and_times(inode) != Some(taken.size_and_times);
        Some(Lapse { inode, is_written })
    }

    /// `None` for a file that has no name.
    fn size_and_times(&self, inode: InodeId) -> Option<SizeAndTimes> {
        let file = self.tree.file(inode).ok().filter(|file| file.record.links > 0)?;
        Some((file.record.size, file.record.modified, file.record.changed))
    }
}
