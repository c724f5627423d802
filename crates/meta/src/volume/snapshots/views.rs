//! What clients are told about the inodes in a snapshot.
//!
//! A view never changes, so its leases are never recalled and the leader keeps no hold for it. The exception is a
//! snapshot's root, whose name goes when the snapshot is deleted: it has an ordinary names lease.

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Error, InodeInfo, Kind, LeaseMode, Want};

use crate::volume::Volume;
use crate::volume::grants::{MAX_UNASKED_RUNS, attributes};

impl Volume {
    /// Answers a request for leases on an inode that is not live.
    pub(in crate::volume) fn describe_view(
        &mut self,
        client: ClientId,
        inode: InodeId,
        want: Want,
    ) -> Result<InodeInfo, Error> {
        let serial = self.next_serial();
        let view = self.tree.view(inode).ok_or(Error::Stale)?;
        match (want, view.record.kind) {
            (Want::Name | Want::Status, _) | (Want::Read, Kind::File) => {}
            (_, Kind::File) => return Err(Error::Immutable),
            (_, Kind::Directory) => return Err(Error::IsDirectory),
            _ => return Err(Error::Invalid),
        }
        let sends_layout = want == Want::Read || view.layout.runs().len() <= MAX_UNASKED_RUNS;
        let mut info = InodeInfo {
            inode,
            serial,
            attributes: attributes(view.record, view.layout.chunk_count(), 0),
            target: view.record.target(),
            names: true,
            grant: sends_layout.then(|| (LeaseMode::Cached, view.layout.clone())),
            quota_grant: 0,
            is_immutable: true,
            frozen_below: view.snapshot.frozen_below,
            origins: self.tree.origins_of_view(&view),
        };
        if inode == view.snapshot.root {
            info.names = self.hold(client, inode, serial, None);
        }
        Ok(info)
    }
}
