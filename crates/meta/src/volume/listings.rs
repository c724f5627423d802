//! Makes a page of a listing once, although every host of a job asks for it.
//!
//! Invariant: each page that is kept is what [`Tree::list`] would give now.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use catena_types::InodeId;
use catena_wire::meta::{Error, Listing};

use crate::tree::{Change, Tree};
use crate::work::count_step;

/// Hosts that list a directory in step are within a few pages of each other.
pub const MAX_KEPT_PAGES: usize = 16;
/// A shorter page costs less than its call. Clients ask for no longer one.
pub const KEPT_PAGE_LENGTHS: RangeInclusive<usize> = 32..=1024;

/// A directory, the cookie after which a page begins, and the most entries that it may have.
type PageId = (InodeId, u64, u32);

/// The latest pages of live directories. The oldest is first.
#[derive(Debug, Default)]
pub struct Listings(VecDeque<(PageId, Arc<Listing>)>);

impl Listings {
    pub fn page(
        &mut self,
        tree: &Tree,
        directory: InodeId,
        after: u64,
        limit: u32,
    ) -> Result<Arc<Listing>, Error> {
        let id = (directory, after, limit);
        if let Some((_, page)) = self.0.iter().find(|(kept, _)| *kept == id) {
            return Ok(page.clone());
        }
        let page = Arc::new(tree.list(directory, after, limit)?);
        page.entries.iter().for_each(|_| count_step());
        if KEPT_PAGE_LENGTHS.contains(&page.entries.len()) && tree.inodes.contains_key(&directory) {
            if self.0.len() == MAX_KEPT_PAGES {
                self.0.pop_front();
            }
            self.0.push_back((id, page.clone()));
        }
        Ok(page)
    }

    /// Call for every change.
    pub fn forget_changed(&mut self, change: &Change) {
        match *change {
            Change::Entry { directory: changed, .. } | Change::Inode { inode: changed, .. } => {
                self.0.retain(|((directory, ..), _)| *directory != changed)
            }
            // Snapshots decide which entries are hidden.
            Change::Snapshot { .. } => self.0.clear(),
            _ => {}
        }
    }
}
