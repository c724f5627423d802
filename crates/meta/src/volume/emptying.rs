//! Recognises a directory that is being emptied, as by `rm -r`, and recalls the names of its next files ahead of their removal.
//!
//! Each host gets those recalls in one message, and answers them in one call. The removals then wait for no other host.
//! The further the directory has been emptied, the more is recalled. A wrong guess only costs the holders a lookup.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::{ClientId, InodeId, Moment};
use catena_wire::meta::Kind;

use super::Volume;
use super::leases::Right;

const MAX_PAUSE: Duration = Duration::from_secs(2);
const FILES_AHEAD_PER_REMOVAL: usize = 64;
/// These bound the time for which one removal keeps the volume's lock.
const MAX_FILES_AHEAD: usize = 32_768;
const MAX_RECALLS_AHEAD: usize = 32_768;

/// The directories in which entries have lately been removed.
#[derive(Debug, Default)]
pub struct Emptying(BTreeMap<InodeId, Removals>);

/// The removals in one directory, each soon after the one before.
#[derive(Debug, Default)]
struct Removals {
    count: usize,
    latest: Moment,
    /// Nothing more is recalled ahead before `count` has reached this.
    next_recall_at: usize,
}

impl Emptying {
    pub fn record_removal(&mut self, directory: InodeId, now: Moment) {
        let removals = self.0.entry(directory).or_default();
        (removals.count, removals.latest) = (removals.count + 1, now);
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, removals| now - removals.latest < MAX_PAUSE);
    }
}

impl Volume {
    /// For a removal that must recall the names of its `victim`. Spares the `remover`, which releases each name with its call.
    pub(super) fn recall_ahead(&mut self, remover: ClientId, directory: InodeId, victim: InodeId) {
        let Some(removals) = self.emptying.0.get_mut(&directory).filter(|it| it.count >= it.next_recall_at)
        else {
            return;
        };
        let oldest = |count: usize| {
            self.tree.entries_from(directory, 0).map(|(_, link)| link).take(count.min(MAX_FILES_AHEAD))
        };
        // Several threads remove only roughly in order.
        if oldest(removals.count.min(4 * FILES_AHEAD_PER_REMOVAL)).all(|link| link.inode != victim) {
            return;
        }
        let (mut recalls, mut files) = (Vec::new(), 0);
        for link in oldest(1 + removals.count * FILES_AHEAD_PER_REMOVAL) {
            if recalls.len() >= MAX_RECALLS_AHEAD {
                break;
            }
            let holders = self.leases.holders_of(link.inode, Right::Names);
            let holders = holders.filter(|&holder| holder != remover && link.kind != Kind::Directory);
            recalls.extend(holders.map(|holder| (link.inode, holder)));
            files += 1;
        }
        removals.next_recall_at = removals.count + 1 + files / 2;
        recalls.iter().for_each(|&(inode, holder)| self.queue_recall_before_removal(inode, holder));
        BTreeSet::from_iter(recalls.into_iter().map(|(_, holder)| holder))
            .into_iter()
            .for_each(|holder| self.flush_poll(holder));
    }
}
