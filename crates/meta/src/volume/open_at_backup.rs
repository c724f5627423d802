//! Tells a backup which files are being written, so that [a restore](crate::restore) can mark those that their writers went on with.
//!
//! Only the leader's memory says who has a file open, and who appends. It logs that before a backup reads its last page, so no `open` pays for it.

use std::collections::BTreeMap;

use catena_types::Feature;

use super::Volume;
use super::leases::Right;
use crate::tree::{Change, Purpose};

impl Volume {
    /// Call before a backup's last page, and when it is complete.
    pub(super) fn record_open_files(&mut self, is_complete: bool) {
        let mut open = BTreeMap::new();
        if !is_complete && self.tree.format_level.allows(Feature::WritersAtBackup) {
            // This shows that the list has been made, even if no file is open.
            open.insert(self.settings.volume.root(), Purpose::Log);
            // An owner steps down when it closes its file, but a shared lease lingers.
            let owned = self.tree.write_epochs.iter().filter(|(_, it)| it.owned).map(|(&inode, _)| inode);
            for inode in self.leases.open_for_writing().chain(owned) {
                let is_log = self.leases.holders_of(inode, Right::Appender).next().is_some();
                open.insert(inode, if is_log { Purpose::Log } else { Purpose::Save });
            }
        }
        let stored = &self.tree.open_at_backup;
        let closed = stored.keys().filter(|inode| !open.contains_key(inode)).map(|&inode| (inode, None));
        let opened = open.iter().filter(|&(inode, purpose)| stored.get(inode) != Some(purpose));
        for (inode, purpose) in Vec::from_iter(closed.chain(opened.map(|(&inode, &it)| (inode, Some(it))))) {
            self.change(Change::OpenAtBackup { inode, purpose });
        }
    }
}
