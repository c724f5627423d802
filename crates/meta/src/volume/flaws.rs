//! What a file lacks beyond the mere fact of [dropped writes](super::syncs), and what follows from that.
//!
//! - A rename or a link that has been refused stays refused, and the file is then *unreadable*: programs such as `shutil.move` answer
//!   any failure of `rename` by copying. So is a file whose stores were refused for lack of room, since no call has told their program.
//!   Both end with the dropped writes.
//! - A save whose last write [was refused](super::refused_writes) is not published, because a library's last flush often has
//!   nobody to tell.
//! - A log that has lost only its tail keeps no directory from being renamed, nor its next writer from closing it.
//!
//! Invariant: once a rename has been refused, no live client has a lease that was granted without word of that.
//!
//! Without [`Feature::StoredFlaws`] all this is only in the leader's memory.

use catena_types::{Feature, InodeId};
use catena_wire::meta::{Serial, Unsynced};

use super::leases::Right;
use super::{Attempt, Volume};
use crate::tree::{Change, Flaw};

impl Volume {
    /// The most serious kind of write that the file has lost, and that no sync has reported.
    pub(super) fn unreported_loss(&self, inode: InodeId) -> Unsynced {
        match self.sync_state(inode).dropped {
            None => Unsynced::Nothing,
            Some(_) if self.lost_tail_start(inode).is_some() => Unsynced::Appends,
            Some(_) => Unsynced::Writes,
        }
    }

    /// If the file's unreported losses are all appends: an offset before which none of them began.
    pub(super) fn lost_tail_start(&self, inode: InodeId) -> Option<u64> {
        let (dropped, start) = match *self.flaw(inode)? {
            Flaw::LostTail { dropped } => (dropped, 0),
            Flaw::LostTailFrom { dropped, start } => (dropped, start),
            Flaw::Unreadable | Flaw::RefusedWrites(_) => return None,
        };
        (self.sync_state(inode).dropped == Some(dropped)).then_some(start)
    }

    /// Call before `dropped` becomes the file's latest loss. No lost append began before `tail_start`.
    pub(super) fn classify_loss(&mut self, inode: InodeId, lost: Unsynced, dropped: Serial, tail_start: u64) {
        if matches!(self.flaw(inode), None | Some(Flaw::LostTail { .. } | Flaw::LostTailFrom { .. })) {
            let start = self.lost_tail_start(inode).map_or(tail_start, |earlier| earlier.min(tail_start));
            let is_tail = lost.max(self.unreported_loss(inode)) == Unsynced::Appends;
            self.set_flaw(inode, is_tail.then_some(Flaw::LostTailFrom { dropped, start }));
        }
    }

    pub(super) fn is_unreadable(&self, inode: InodeId) -> bool {
        self.flaw(inode) == Some(&Flaw::Unreadable)
    }

    /// For a call that is about to refuse to publish the file. Succeeds once every later read of it fails.
    pub(super) fn make_unreadable(&mut self, inode: InodeId) -> Attempt {
        if self.is_unreadable(inode) {
            return Ok(());
        }
        // These leases have ended on their hosts already.
        let expired = self.expired_mappers(inode);
        self.recall_unless(inode, Right::MODES, |_, holder| expired.contains(&holder))?;
        self.set_unreadable(inode);
        Ok(())
    }

    /// Their host has the file to itself, and reports before it gives it up.
    pub(super) fn record_refused_stores(&mut self, inode: InodeId) {
        self.record_dropped_stores(inode);
        self.set_unreadable(inode);
    }

    /// Refused writes count as dropped from now on.
    fn set_unreadable(&mut self, inode: InodeId) {
        let refused_end = self.refused_span(inode).map(|(_, end)| end);
        if refused_end.is_some() || self.unreported_loss(inode) < Unsynced::Writes {
            self.record_missing(inode, 0..self.whole_file(inode).end.max(refused_end.unwrap_or(0)));
        }
        if self.tree.file(inode).is_ok() {
            self.set_flaw(inode, Some(Flaw::Unreadable));
        }
    }

    /// Moves the flaws that are only in memory into the tree, if the format level now allows that.
    pub(super) fn store_flaws(&mut self) {
        for (inode, flaw) in std::mem::take(&mut self.unstored_flaws) {
            self.set_flaw(inode, Some(flaw));
        }
    }

    pub(super) fn flaw(&self, inode: InodeId) -> Option<&Flaw> {
        self.tree.flaws.get(&inode).or_else(|| self.unstored_flaws.get(&inode))
    }

    pub(super) fn set_flaw(&mut self, inode: InodeId, flaw: Option<Flaw>) {
        match flaw {
            _ if flaw.as_ref() == self.flaw(inode) => {}
            _ if self.tree.format_level.allows(Feature::StoredFlaws) => {
                self.change(Change::Flaw { inode, flaw })
            }
            Some(flaw) => _ = self.unstored_flaws.insert(inode, flaw),
            None => _ = self.unstored_flaws.remove(&inode),
        }
    }
}
