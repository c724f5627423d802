//! Which bytes a file lacks because a descriptor was closed just after a refused write. Such a file *ends short*.
//!
//! Meta does not see writes, and a neighbour's slice or older contents may stand where the bytes belong. So each range stays on
//! record until a client says that it has written there, or a truncate cuts it off. Every grant tells its client where to look.
//!
//! The bytes may also be written while the refused descriptor is still open. So the leader *watches* them from the refusal on, and the
//! `close` records only what is left. A leader that has not watched them records them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use catena_types::{ClientId, InodeId};

use super::byte_ranges::{Ranges, with, within_limit, without};
use super::leases::Right;
use super::{Attempt, Volume};
use crate::tree::Flaw;

/// Each grant and each report visits all of its file's.
const MAX_WATCHES_OF_FILE: usize = 64;
const MAX_WATCHES: usize = 1 << 16;

/// By file, client and handle.
pub type Watches = BTreeMap<(InodeId, ClientId, u64), Watch>;

/// An open descriptor's last refused writes.
#[derive(Debug)]
pub struct Watch {
    refused: Range<u64>,
    missing: Ranges,
}

fn watches_of(inode: InodeId) -> std::ops::RangeInclusive<(InodeId, ClientId, u64)> {
    (inode, ClientId(0), 0)..=(inode, ClientId(u64::MAX), u64::MAX)
}

impl Volume {
    /// Replaces the handle's earlier watch. Other writers learn of the bytes from their next grant.
    pub(super) fn watch_refused_write(
        &mut self,
        inode: InodeId,
        client: ClientId,
        handle: u64,
        bytes: Range<u64>,
    ) {
        let known = self.watched_span(inode);
        let is_over = |&(_, other, its_handle): &(InodeId, ClientId, u64), _: &mut Watch| {
            (other, its_handle) == (client, handle) || self.leases.get(inode, other).is_none()
        };
        self.watches.extract_if(watches_of(inode), is_over).for_each(drop);
        if self.watches.len() >= MAX_WATCHES {
            self.watches.clear();
        }
        if bytes.is_empty() || self.watches.range(watches_of(inode)).count() >= MAX_WATCHES_OF_FILE {
            return;
        }
        if known.is_none_or(|(start, end)| bytes.start < start || end < bytes.end) {
            let writers = self.tree.writers_of(inode).filter(|&it| it != client && !self.tree.is_expired(it));
            Vec::from_iter(writers)
                .into_iter()
                .for_each(|writer| self.send_recall(inode, writer, false, true));
        }
        let missing = vec![(bytes.start, bytes.end)];
        self.watches.insert((inode, client, handle), Watch { refused: bytes, missing });
    }

    /// A descriptor is being closed whose last write was refused. `handle` is given if the latest refusal has been watched.
    pub(super) fn close_refused(
        &mut self,
        inode: InodeId,
        client: ClientId,
        handle: Option<u64>,
        bytes: Range<u64>,
    ) -> Attempt {
        let key = handle.map(|handle| (inode, client, handle));
        let watch = key.and_then(|key| self.watches.get(&key)).filter(|watch| watch.refused == bytes);
        let Some(missing) = watch.map(|watch| watch.missing.clone()) else {
            self.record_refused_write(inode, bytes);
            return Ok(());
        };
        // The recalled writers would not report the writes that follow this `close`.
        let is_recalled = |&it: &ClientId| {
            it != client
                && self.is_heard(it)
                && self.leases.get(inode, it).is_some_and(|hold| hold.mode_recalled)
        };
        let recalled = BTreeSet::from_iter(self.tree.writers_of(inode).filter(is_recalled));
        if !recalled.is_empty() {
            self.recall_unless(inode, &[Right::SharedWrite], |_, writer| !recalled.contains(&writer))?;
        }
        key.and_then(|key| self.watches.remove(&key));
        missing.into_iter().for_each(|(start, end)| self.record_refused_write(inode, start..end));
        Ok(())
    }

    fn record_refused_write(&mut self, inode: InodeId, bytes: Range<u64>) {
        if self.tree.file(inode).is_err() || bytes.is_empty() {
            return;
        }
        match self.sync_state(inode).dropped.filter(|_| self.is_unreadable(inode)) {
            Some(dropped) => self.extend_loss(inode, bytes, dropped),
            None => self.set_refused(inode, with(self.refused(inode), bytes)),
        }
    }

    /// For bytes that have been written durably, or cut off.
    pub(super) fn forget_refused_writes(&mut self, inode: InodeId, bytes: Range<u64>) {
        for (_, watch) in self.watches.range_mut(watches_of(inode)).filter(|_| !bytes.is_empty()) {
            watch.missing = within_limit(without(&watch.missing, bytes.clone()));
        }
        if self.ends_short(inode) && !bytes.is_empty() {
            self.set_refused(inode, without(self.refused(inode), bytes));
        }
    }

    /// Whether a refused last write has not been made good since.
    pub(super) fn ends_short(&self, inode: InodeId) -> bool {
        !self.refused(inode).is_empty()
    }

    /// From the first missing byte to the end of the last.
    pub(super) fn refused_span(&self, inode: InodeId) -> Option<(u64, u64)> {
        let ranges = self.refused(inode);
        Some((ranges.first()?.0, ranges.last()?.1))
    }

    /// As [`Self::refused_span`], for the bytes that are watched.
    pub(super) fn watched_span(&self, inode: InodeId) -> Option<(u64, u64)> {
        let watches = self.watches.range(watches_of(inode));
        let open = watches.filter(|&(&(_, client, _), _)| self.leases.get(inode, client).is_some());
        let spans = open.filter_map(|(_, it)| Some((it.missing.first()?.0, it.missing.last()?.1)));
        spans.reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)))
    }

    pub(super) fn files_that_end_short(&self) -> impl Iterator<Item = InodeId> {
        self.tree.flaws.keys().chain(self.unstored_flaws.keys()).copied().filter(|&it| self.ends_short(it))
    }

    fn refused(&self, inode: InodeId) -> &[(u64, u64)] {
        if let Some(Flaw::RefusedWrites(ranges)) = self.flaw(inode) { ranges } else { &[] }
    }

    fn set_refused(&mut self, inode: InodeId, ranges: Ranges) {
        self.set_flaw(inode, (!ranges.is_empty()).then(|| Flaw::RefusedWrites(within_limit(ranges))));
    }
}
