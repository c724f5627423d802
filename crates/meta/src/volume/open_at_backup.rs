//! Tells a backup which files are being written, so that [a restore](crate::restore) can mark those that their writers went on with.
//!
//! Only the leader's memory says who has a file open, and who appends. It logs that before a backup reads its last page, so no `open` pays for it.
//! While a host has yet to tell this leader of its files, the list says that it is partial.

use std::collections::BTreeMap;

use catena_types::{ClientId, Feature};

use super::Volume;
use super::leases::Right;
use crate::tree::{Change, Purpose};

impl Volume {
    /// Call before a session expires. Its holds then lose their marks, but its programs may go on writing when it returns.
    pub(super) fn remember_open_files(&mut self, client: ClientId) {
        let Some(session) = self.sessions.get(&client).filter(|it| it.joining.is_none()) else { return };
        let open = session.held.iter().filter_map(|&inode| {
            let hold = self.leases.get(inode, client)?;
            let is_open = hold.is_writer || hold.is_appender || hold.rights().contains(&Some(Right::Owned));
            is_open.then_some((inode, if hold.is_appender { Purpose::Log } else { Purpose::Save }))
        });
        let open = open.collect();
        self.session(client).open_at_expiry = Some(open);
    }

    /// Call before a backup's last page, and when it is complete.
    pub(super) fn record_open_files(&mut self, is_complete: bool) {
        let mut open = BTreeMap::new();
        if !is_complete && self.tree.format_level.allows(Feature::WritersAtBackup) {
            let away = || self.sessions.iter().map(|it| it.1).filter(|session| session.joining.is_some());
            if away().all(|session| session.open_at_expiry.is_some()) {
                // This shows that the list is whole, even if no file is open.
                open.insert(self.settings.volume.root(), Purpose::Log);
            }
            let of_expired = away().flat_map(|session| session.open_at_expiry.iter().flatten().copied());
            open.extend(of_expired.filter(|&(inode, _)| self.tree.file(inode).is_ok()));
            // An owner steps down when it closes its file, but a shared lease lingers.
            let owned = self.tree.write_epochs.iter().filter(|(_, it)| it.owned).map(|(&inode, _)| inode);
            for inode in self.leases.open_for_writing().chain(owned) {
                let is_log = self.leases.holders_of(inode, Right::Appender).next().is_some();
                let purpose = open.entry(inode).or_insert(Purpose::Save);
                *purpose = if is_log { Purpose::Log } else { *purpose };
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
