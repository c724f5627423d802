//! Many entries of a live directory that nobody is changing, which a client gets under its *tree lease*.
//!
//! The lease *covers* an inode as a hold with a names lease and `Cached` would. It ends for one inode with any
//! [`Recall`](super::Recall) of it, or with an [`InodeInfo`] that is not [covered](InodeInfo::is_covered). It ends for all
//! when the client next joins. On a directory, `Cached` lasts for as long as polls renew it.

use bytes::Bytes;
use catena_types::InodeId;
use serde::{Deserialize, Serialize};

use super::{Entry, InodeInfo, Kind, PagedView, Serial};

/// Consecutive entries of one directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreePage {
    /// Stands for the serial of each entry's information.
    pub serial: Serial,
    /// What `..` names.
    pub parent: InodeId,
    /// As in a [`Listing`](super::Listing).
    pub newest_cookie: u64,
    /// One [`TreeEntry`] after another. The first page begins with `.`.
    pub entries: Bytes,
    /// Where the next page starts, or `None` if this is the last.
    pub next: Option<u64>,
}

/// One entry of a [`TreePage`]: its cookie in 8 bytes, the type bits of its mode in one, and then a [`PagedView`].
#[derive(Clone, Copy, Debug)]
pub struct TreeEntry<'page> {
    /// As in an [`Entry`]. It is zero for `.`.
    pub cookie: u64,
    /// The inode's file type.
    pub kind: Kind,
    /// The name and the inode, with the inode's information if the lease covers it.
    pub link: PagedView<'page>,
}

const KIND_SHIFT: u32 = 12;

impl<'page> TreeEntry<'page> {
    /// Adds an entry to the end of `entries`.
    pub fn append(
        entries: &mut Vec<u8>,
        (cookie, name): (u64, &[u8]),
        (inode, kind): (InodeId, Kind),
        info: Option<&InodeInfo>,
    ) {
        entries.extend(cookie.to_le_bytes());
        entries.push((kind.mode_bits() >> KIND_SHIFT) as u8);
        PagedView::append(entries, name, inode, info);
    }

    /// The entries of a page, or of its rest, each with its offset in `entries`. A damaged entry is `None`, and the last.
    pub fn all(entries: &'page [u8]) -> impl Iterator<Item = Option<(u32, Self)>> {
        let mut rest = entries;
        std::iter::from_fn(move || {
            let offset = (entries.len() - rest.len()) as u32;
            (!rest.is_empty()).then(|| {
                let (cookie, after) = std::mem::take(&mut rest).split_first_chunk()?;
                let (&kind, after) = after.split_first()?;
                let kind = Kind::of_mode(u32::from(kind) << KIND_SHIFT)?;
                let link;
                (link, rest) = PagedView::split_first(after)?;
                Some((offset, Self { cookie: u64::from_le_bytes(*cookie), kind, link }))
            })
        })
    }
}

impl From<TreeEntry<'_>> for Entry {
    fn from(TreeEntry { cookie, kind, link }: TreeEntry<'_>) -> Self {
        Self { name: link.name.to_vec(), inode: link.inode, kind, cookie }
    }
}
