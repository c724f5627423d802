//! Lets the kernel cache what is in snapshots: names, absent names, attributes, listings and pages.
//!
//! A view never changes, and its number is never used again. So its FUSE node is simply that number, and the mount
//! keeps no record of the node: only a merge of a chain invalidates anything, and nothing must be recovered after a crash.
//!
//! The entry `.snapshots/NAME` is in a live directory, so the kernel looks it up each time. If the name is used again,
//! it leads to other nodes.

use catena_client::{Attributes, Handle, InodeId};
use rustix::io::Result;
use rustix::param::page_size;

use super::attributes::attr;
use super::{Adapter, ToErrno, encode};
use crate::fuse::abi::{self, AttrOut, EntryOut, OpenOut};

/// A year. Any long time would do.
const CACHE_SECONDS: u64 = 365 * 24 * 3600;

pub fn attr_reply(attributes: Attributes) -> Vec<u8> {
    encode(AttrOut { attr_seconds: CACHE_SECONDS, attr: attr(attributes), ..AttrOut::default() })
}

/// Says that a view of a directory has no such name.
pub fn absent_reply() -> Vec<u8> {
    encode(EntryOut { entry_seconds: CACHE_SECONDS, ..EntryOut::default() })
}

pub fn opened_directory(Handle(handle): Handle) -> OpenOut {
    OpenOut { handle, open_flags: abi::FOPEN_CACHE_DIR | abi::FOPEN_KEEP_CACHE, ..OpenOut::default() }
}

impl Adapter {
    /// Answers a lookup that has found a view in `parent`.
    pub(super) fn view_entry_reply(&self, parent: InodeId, attributes: Attributes) -> Vec<u8> {
        encode(EntryOut {
            node: attributes.inode.0,
            entry_seconds: if self.client.is_immutable(parent) { CACHE_SECONDS } else { 0 },
            attr_seconds: CACHE_SECONDS,
            attr: attr(attributes),
            ..EntryOut::default()
        })
    }

    /// The flags with which to open a view of a file.
    ///
    /// Only a file of one page is read through the page cache. If the kernel has the first pages of a read and cannot get
    /// the rest, it returns a short count and no error, which the caller would take for the end of the file.
    pub(super) fn view_open_flags(&self, inode: InodeId) -> Result<u32> {
        let uses_pages = self.is_one_page_view(inode)?;
        let keep = if self.client.keep_view_pages(inode) { abi::FOPEN_KEEP_CACHE } else { 0 };
        Ok(keep | abi::FOPEN_NOFLUSH | if uses_pages { 0 } else { abi::FOPEN_DIRECT_IO })
    }

    pub(super) fn is_one_page_view(&self, inode: InodeId) -> Result<bool> {
        Ok(self.client.is_immutable(inode) && self.client.getattr(inode).errno()?.size <= page_size() as u64)
    }
}
