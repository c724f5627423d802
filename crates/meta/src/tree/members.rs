//! Which inodes a snapshot holds, and the numbers under which it shows them.
//!
//! A snapshot reserves one inode number for each of its *members*, and gives them out in the members' order. So a
//! compressed bitmap of the members is all that is needed to get from a member to its *view*, and back. The bitmap is
//! stored in pages, so that a rewrite of the log can copy it a piece at a time.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use catena_types::InodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize, de};

/// A page covers about a million numbers, and takes at most 128 KiB.
const PAGE_SHIFT: u32 = 20;

/// The number of the page that covers an inode.
pub fn page_of(inode: InodeId) -> u64 {
    inode.0 >> PAGE_SHIFT
}

fn offset_of(inode: InodeId) -> u32 {
    (inode.0 % (1 << PAGE_SHIFT)) as u32
}

fn inode_at(page: u64, offset: u32) -> InodeId {
    InodeId(page << PAGE_SHIFT | u64::from(offset))
}

/// The members of a snapshot that has not been taken yet.
#[derive(Debug, Default)]
pub struct MemberSet(BTreeMap<u64, RoaringBitmap>);

impl MemberSet {
    pub fn insert(&mut self, inode: InodeId) {
        self.0.entry(page_of(inode)).or_default().insert(offset_of(inode));
    }

    pub fn remove(&mut self, inode: InodeId) {
        if let Entry::Occupied(mut page) = self.0.entry(page_of(inode)) {
            page.get_mut().remove(offset_of(inode));
            if page.get().is_empty() {
                page.remove();
            }
        }
    }

    pub fn contains(&self, inode: InodeId) -> bool {
        self.0.get(&page_of(inode)).is_some_and(|offsets| offsets.contains(offset_of(inode)))
    }

    pub fn count(&self) -> u64 {
        self.0.values().map(RoaringBitmap::len).sum()
    }

    /// The numbered pages of a snapshot whose views begin at `first_view`.
    pub fn into_pages(self, mut first_view: InodeId) -> impl Iterator<Item = (u64, MemberPage)> {
        self.0.into_iter().map(move |(number, offsets)| {
            let page = MemberPage { first_view, offsets };
            first_view.0 += page.offsets.len();
            (number, page)
        })
    }
}

/// Those of a snapshot's members that one page covers. A stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberPage {
    /// The view of the page's lowest member.
    pub first_view: InodeId,
    #[serde(serialize_with = "serialize_bitmap", deserialize_with = "deserialize_bitmap")]
    offsets: RoaringBitmap,
}

impl MemberPage {
    /// For an inode that this page covers.
    pub fn contains(&self, inode: InodeId) -> bool {
        self.offsets.contains(offset_of(inode))
    }

    /// For an inode that this page covers.
    pub fn view_of(&self, inode: InodeId) -> Option<InodeId> {
        self.contains(inode).then(|| InodeId(self.first_view.0 + self.offsets.rank(offset_of(inode)) - 1))
    }

    /// The member behind a view, if this page, which has the number `page`, holds it.
    pub fn member_of(&self, page: u64, view: InodeId) -> Option<InodeId> {
        let rank = u32::try_from(view.0.checked_sub(self.first_view.0)?).ok()?;
        self.offsets.select(rank).map(|offset| inode_at(page, offset))
    }

    /// In order, from `first` on. This page has the number `page`, and does not lie before `first`.
    pub fn members_from(&self, page: u64, first: InodeId) -> impl Iterator<Item = InodeId> {
        let first = if page == page_of(first) { offset_of(first) } else { 0 };
        self.offsets.range(first..).map(move |offset| inode_at(page, offset))
    }

    pub fn stored_bytes(&self) -> usize {
        self.offsets.serialized_size()
    }
}

/// Uses the portable format that all Roaring libraries share.
fn serialize_bitmap<S: serde::Serializer>(bitmap: &RoaringBitmap, serializer: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::with_capacity(bitmap.serialized_size());
    bitmap.serialize_into(&mut bytes).expect("a vector never fills up");
    serializer.serialize_bytes(&bytes)
}

fn deserialize_bitmap<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<RoaringBitmap, D::Error> {
    RoaringBitmap::deserialize_from(&*bytes::Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
}
