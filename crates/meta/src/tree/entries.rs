//! The table of directory entries. A directory's cookies rise, and a B-tree that is filled in order stays half empty. So the
//! entries are kept in sorted pages, which fill up.

use std::collections::BTreeMap;
use std::ops::{Bound, Index, RangeBounds};

use catena_types::InodeId;

use super::Link;

const PAGE_ENTRIES: usize = 64;
/// A page grows and shrinks by this many.
const PAGE_STEP: usize = 8;

/// A directory and a cookie.
type Key = (InodeId, u64);
type Page = Vec<(Key, Link)>;

/// An ordered map from directory and cookie to entry.
#[derive(Clone, Debug, Default)]
pub struct Entries {
    /// No page is empty. Each has the entries from its key up to the next page's.
    pages: BTreeMap<Key, Page>,
}

fn position(page: &Page, key: &Key) -> Result<usize, usize> {
    page.binary_search_by_key(key, |&(key, _)| key)
}

impl Entries {
    pub fn get(&self, key: &Key) -> Option<&Link> {
        let (_, page) = self.pages.range(..=key).next_back()?;
        Some(&page[position(page, key).ok()?].1)
    }

    pub fn insert(&mut self, key: Key, link: Link) -> Option<Link> {
        let Some((_, page)) = self.pages.range_mut(..=key).next_back() else {
            self.pages.insert(Key::default(), vec![(key, link)]);
            return None;
        };
        let position = match position(page, &key) {
            Ok(position) => return Some(std::mem::replace(&mut page[position].1, link)),
            Err(position) => position,
        };
        if page.len() == PAGE_ENTRIES {
            // The directory's next entries will follow this one, so those before it stay together.
            let later = page.split_off(position.max(PAGE_ENTRIES / 2));
            page.shrink_to_fit();
            let Some(&(first, _)) = later.first() else {
                self.pages.insert(key, vec![(key, link)]);
                return None;
            };
            self.pages.insert(first, later);
            return self.insert(key, link);
        }
        if page.len() == page.capacity() {
            page.reserve_exact(PAGE_STEP - page.len() % PAGE_STEP);
        }
        page.insert(position, (key, link));
        None
    }

    pub fn remove(&mut self, key: &Key) -> Option<Link> {
        let (&first, page) = self.pages.range_mut(..=key).next_back()?;
        let (_, link) = page.remove(position(page, key).ok()?);
        if page.is_empty() {
            self.pages.remove(&first);
        } else if page.capacity() - page.len() > PAGE_STEP {
            page.shrink_to_fit();
        }
        Some(link)
    }

    pub fn range(&self, keys: impl RangeBounds<Key>) -> impl DoubleEndedIterator<Item = (&Key, &Link)> {
        let (start, end) = (keys.start_bound().cloned(), keys.end_bound().cloned());
        let first_page = match start {
            Bound::Included(key) | Bound::Excluded(key) => self.pages.range(..=key).next_back(),
            Bound::Unbounded => None,
        };
        let pages = self.pages.range((first_page.map_or(start, |(&key, _)| Bound::Included(key)), end));
        pages.flat_map(move |(_, page)| {
            let page = &page[..page.partition_point(|(key, _)| (Bound::Unbounded, end).contains(key))];
            let page = &page[page.partition_point(|(key, _)| !(start, Bound::Unbounded).contains(key))..];
            page.iter().map(|(key, link)| (key, link))
        })
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&Key, &Link)> {
        self.range(..)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &Key> {
        self.iter().map(|(key, _)| key)
    }
}

impl Index<&Key> for Entries {
    type Output = Link;

    fn index(&self, key: &Key) -> &Link {
        self.get(key).expect("the entry exists")
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Entries {}

#[cfg(test)]
mod tests {
    use catena_wire::meta::Kind;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn link(number: u64) -> Link {
        Link { name: Box::default(), inode: InodeId(number), kind: Kind::File }
    }

    #[test]
    fn it_behaves_like_a_map() {
        let (mut random, mut table, mut model) =
            (StdRng::seed_from_u64(1), Entries::default(), BTreeMap::new());
        for step in 0..24_000 {
            let mut draw = || (InodeId(random.random_range(0..4)), random.random_range(0..150));
            let (key, other) = (draw(), draw());
            assert_eq!(table.get(&key), model.get(&key));
            // It fills and empties three times.
            if step % 8000 < 2000 {
                assert_eq!(table.insert(key, link(step)), model.insert(key, link(step)));
            } else {
                assert_eq!(table.remove(&key), model.remove(&key));
            }
            let (low, high) = (key.min(other), key.max(other));
            assert!(table.range(low..high).eq(model.range(low..high)));
            assert!(table.range(low..=high).rev().eq(model.range(low..=high).rev()));
            let after = (Bound::Excluded(other), Bound::Unbounded);
            assert_eq!(table.range(after).next(), model.range(after).next());
        }
    }

    #[test]
    fn directories_that_grow_side_by_side_fill_their_pages() {
        let mut table = Entries::default();
        (0..64_000).for_each(|cookie| _ = table.insert((InodeId(cookie % 10), cookie), link(cookie)));
        assert!(table.pages.len() < 1050 && table.pages.values().map(Vec::capacity).sum::<usize>() < 65_000);
    }
}
