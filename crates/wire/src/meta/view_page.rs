//! Many entries of a directory in a snapshot, each with all that an `open` needs.
//!
//! The entries stay encoded inside the message. So meta encodes a page once for all clients, and a client decodes only
//! the entries that it uses.

use bytes::Bytes;
use catena_types::InodeId;
use serde::{Deserialize, Serialize};

use super::InodeInfo;
use crate::encoding;

/// Consecutive entries of one directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewPage {
    /// One [`PagedView`] after another.
    pub entries: Bytes,
    /// Where the next page starts, or `None` if this is the last.
    pub next: Option<u64>,
}

/// One entry of a [`ViewPage`]: the inode's number in 8 bytes, then the name and the encoded [`InodeInfo`], each after
/// its length in 4 bytes. Numbers are little-endian.
#[derive(Clone, Copy, Debug)]
pub struct PagedView<'page> {
    /// The view that the entry leads to.
    pub inode: InodeId,
    /// The entry's name.
    pub name: &'page [u8],
    info: &'page [u8],
}

impl<'page> PagedView<'page> {
    /// Adds an entry to the end of `entries`.
    pub fn append(entries: &mut Vec<u8>, name: &[u8], info: &InodeInfo) {
        entries.extend(info.inode.0.to_le_bytes());
        for field in [name, &encoding::encode(info)] {
            entries.extend((field.len() as u32).to_le_bytes());
            entries.extend(field);
        }
    }

    /// The first entry and the bytes after it, or `None` if `entries` does not start with a whole entry.
    pub fn split_first(entries: &'page [u8]) -> Option<(Self, &'page [u8])> {
        let field = |bytes: &'page [u8]| {
            let (length, rest) = bytes.split_first_chunk()?;
            rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        };
        let (inode, rest) = entries.split_first_chunk()?;
        let (name, rest) = field(rest)?;
        let (info, rest) = field(rest)?;
        Some((Self { inode: InodeId(u64::from_le_bytes(*inode)), name, info }, rest))
    }

    /// What a lookup would answer, except that the serial means nothing. `None` if it cannot be decoded.
    pub fn info(&self) -> Option<InodeInfo> {
        encoding::decode(self.info).ok()
    }
}
