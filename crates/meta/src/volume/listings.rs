//! Pages of directories, encoded once for all clients. After a checkpoint, thousands of them list one directory.

use std::collections::BTreeMap;

use catena_types::InodeId;
use catena_wire::meta::{Error, Serial, TreeEntry, TreePage};

use super::Volume;

const PAGE_ENTRIES: usize = 1024;
const MAX_KEPT_BYTES: usize = 256 << 20;
/// What a kept page costs beyond its entries.
const PAGE_OVERHEAD_BYTES: usize = 128;

/// Pages by their directory and where they start. They are all dropped when they outgrow their limit.
#[derive(Debug, Default)]
pub struct KeptPages {
    pages: BTreeMap<(InodeId, u64), TreePage>,
    bytes: usize,
}

impl KeptPages {
    pub fn get(&self, key: (InodeId, u64)) -> Option<TreePage> {
        self.pages.get(&key).cloned()
    }

    pub fn keep(&mut self, key: (InodeId, u64), page: TreePage) {
        if self.bytes > MAX_KEPT_BYTES {
            *self = Self::default();
        }
        self.bytes += page.entries.len() + PAGE_OVERHEAD_BYTES;
        self.pages.insert(key, page);
    }

    pub fn drop_all_of(&mut self, directory: InodeId) {
        for (_, page) in self.pages.extract_if((directory, 0)..=(directory, u64::MAX), |_, _| true) {
            self.bytes -= page.entries.len() + PAGE_OVERHEAD_BYTES;
        }
    }
}

impl Volume {
    /// Answers `ListPage`. A kept page is dropped when the directory's record or any of its entries changes.
    pub(super) fn list_page(&mut self, directory: InodeId, after: u64) -> Result<TreePage, Error> {
        self.tree.directory(directory)?;
        if let Some(page) = self.listings.get((directory, after)) {
            return Ok(page);
        }
        let (parent, newest_cookie) = (self.tree.parent(directory)?, self.tree.newest_cookie(directory));
        let (mut rest, mut entries) = (self.tree.listed_from(directory, after.saturating_add(1)), Vec::new());
        for entry in rest.by_ref().take(PAGE_ENTRIES) {
            TreeEntry::append(&mut entries, (entry.cookie, entry.name), (entry.inode, entry.kind), None);
        }
        let (entries, next) = (entries.into_boxed_slice().into(), rest.next().map(|entry| entry.cookie));
        let page = TreePage { serial: Serial::default(), parent, newest_cookie, entries, next };
        self.listings.keep((directory, after), page.clone());
        Ok(page)
    }
}
