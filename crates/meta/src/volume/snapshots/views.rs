//! What clients are told about the inodes in a snapshot.
//!
//! A view never changes, so its leases are never recalled and the leader keeps no hold for it. The exception is a
//! snapshot's root, whose name goes when the snapshot is deleted: it has an ordinary names lease.

use std::collections::BTreeMap;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Error, InodeInfo, Kind, LeaseMode, PagedView, Serial, ViewPage, Want};

use crate::volume::Volume;
use crate::volume::grants::{MAX_UNASKED_RUNS, attributes, pairs};

/// A page ends with the entry that takes it past this size. That keeps it out of the connections' budget for large frames.
const PAGE_BYTES: usize = 56 << 10;
const MAX_KEPT_BYTES: usize = 256 << 20;
/// What a kept page costs beyond its entries.
const PAGE_OVERHEAD_BYTES: usize = 128;

/// The pages that have been encoded, by directory and first cookie. They are all dropped when they outgrow their limit.
#[derive(Debug, Default)]
pub struct ViewPages {
    pages: BTreeMap<(InodeId, u64), ViewPage>,
    bytes: usize,
}

impl ViewPages {
    fn insert(&mut self, key: (InodeId, u64), page: ViewPage) {
        if self.bytes > MAX_KEPT_BYTES {
            *self = Self::default();
        }
        self.bytes += page.entries.len() + PAGE_OVERHEAD_BYTES;
        self.pages.insert(key, page);
    }
}

impl Volume {
    /// Answers `ListViews`.
    pub(in crate::volume) fn list_views(&mut self, directory: InodeId, from: u64) -> Result<ViewPage, Error> {
        if self.tree.view(directory).ok_or(Error::Stale)?.record.kind != Kind::Directory {
            return Err(Error::NotDirectory);
        }
        if let Some(page) = self.view_pages.pages.get(&(directory, from)) {
            return Ok(page.clone());
        }
        let (mut entries, mut next) = (Vec::new(), None);
        for entry in self.tree.listed_from(directory, from) {
            if entries.len() >= PAGE_BYTES {
                next = Some(entry.cookie);
                break;
            }
            PagedView::append(&mut entries, entry.name, &self.view_info(entry.inode, Want::Name, Serial(0))?);
        }
        let page = ViewPage { entries: entries.into_boxed_slice().into(), next };
        self.view_pages.insert((directory, from), page.clone());
        Ok(page)
    }

    /// Answers a request for leases on an inode that is not live.
    pub(in crate::volume) fn describe_view(
        &mut self,
        client: ClientId,
        inode: InodeId,
        want: Want,
    ) -> Result<InodeInfo, Error> {
        let serial = self.next_serial();
        let mut info = self.view_info(inode, want, serial)?;
        if self.tree.view(inode).is_some_and(|view| inode == view.snapshot.root) {
            info.names = self.hold(client, inode, serial, None);
        }
        Ok(info)
    }

    fn view_info(&self, inode: InodeId, want: Want, serial: Serial) -> Result<InodeInfo, Error> {
        let view = self.tree.view(inode).ok_or(Error::Stale)?;
        match (want, view.record.kind) {
            (Want::Read | Want::Cache, _) if view.is_left_out() => return Err(Error::Damaged),
            (Want::Name | Want::Status, _) | (Want::Read | Want::Cache, Kind::File) => {}
            (_, Kind::File) => return Err(Error::Immutable),
            (_, Kind::Directory) => return Err(Error::IsDirectory),
            _ => return Err(Error::Invalid),
        }
        let sends_layout =
            matches!(want, Want::Read | Want::Cache) || view.layout.runs().len() <= MAX_UNASKED_RUNS;
        Ok(InodeInfo {
            inode,
            serial,
            attributes: attributes(view.record, view.layout.chunk_count(), 0),
            target: view.record.target(),
            names: true,
            grant: (sends_layout && !view.is_left_out())
                .then(|| (LeaseMode::Cached, self.layout_to_send(inode, view.layout))),
            quota_grant: 0,
            is_immutable: true,
            frozen_below: view.snapshot.frozen_below,
            origins: self.tree.origins_of_view(&view),
            lost: pairs(view.record.lost()),
            has_dropped_writes: false,
            is_unreadable: false,
            refused_span: None,
            watched_span: None,
            renewed: Serial::default(),
            reported_loss: Default::default(),
            is_followed: false,
            is_dense: self.tree.is_dense_view(&view),
            has_dirty_tail: false,
            has_passed_no_stores: false,
            is_executed: false,
            rewritten_size: 0,
            unconfirmed_from: None,
            only_appended_since: None,
            last_write: None,
            unsynced: Default::default(),
        })
    }
}
