//! A set of files, and how to find their chunks in a chain's index without reading all of it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{ChunkId, InodeId};

/// Most files have few chunks on any one chain, so a search starts with a short page.
const FIRST_PAGE: u32 = 8;

/// Ranges of inodes, each as its first and its last, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeRanges(Vec<(InodeId, InodeId)>);

impl FromIterator<RangeInclusive<InodeId>> for InodeRanges {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<InodeId>>>(ranges: I) -> Self {
        Self(ranges.into_iter().map(RangeInclusive::into_inner).collect())
    }
}

impl InodeRanges {
    /// The first `limit` chunks of these files above `after`. `list` gives up to so many of a chain's chunks above
    /// some chunk, and none only at the end.
    pub fn chunks<E>(
        &self,
        mut after: Option<ChunkId>,
        limit: u32,
        mut list: impl FnMut(Option<ChunkId>, u32) -> Result<Vec<ChunkId>, E>,
    ) -> Result<Vec<ChunkId>, E> {
        let (mut found, mut page_chunks) = (Vec::new(), FIRST_PAGE);
        while found.len() < limit as usize
            && let Some(inode) = self.start_of_range_reaching(after.unwrap_or_default().inode)
        {
            // No chunk has generation zero.
            let page = list(after.max(Some(ChunkId { inode, generation: 0, index: 0 })), page_chunks)?;
            let Some(&last) = page.last() else { break };
            after = Some(last);
            page_chunks = if self.contains(last.inode) { limit.min(4 * page_chunks) } else { FIRST_PAGE };
            found.extend(page.into_iter().filter(|chunk| self.contains(chunk.inode)));
        }
        found.truncate(limit as usize);
        Ok(found)
    }

    fn contains(&self, inode: InodeId) -> bool {
        self.start_of_range_reaching(inode).is_some_and(|first| first <= inode)
    }

    fn start_of_range_reaching(&self, inode: InodeId) -> Option<InodeId> {
        self.0.get(self.0.partition_point(|&(_, last)| last < inode)).map(|&(first, _)| first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_give_every_chunk_of_the_files_once_and_skip_the_rest_of_the_index() {
        let of_file =
            |inode| (0..50).map(move |index| ChunkId { inode: InodeId(inode), generation: 1, index });
        let index = Vec::from_iter((1..1000).flat_map(of_file));
        let ranges = [(5, 5), (700, 702), (2000, 2000)].map(|(first, last)| InodeId(first)..=InodeId(last));
        let (inodes, mut found, mut read) = (InodeRanges::from_iter(ranges), Vec::new(), 0);
        let mut list = |after, limit| {
            read += limit;
            Ok::<_, ()>(index.iter().copied().filter(|&it| Some(it) > after).take(limit as usize).collect())
        };
        let lengths = [(); 4].map(|()| {
            let page = inodes.chunks(found.last().copied(), 60, &mut list).unwrap();
            found.extend(&page);
            page.len()
        });
        assert_eq!(lengths, [60, 60, 60, 20]);
        assert!(found.into_iter().eq([5, 700, 701, 702].into_iter().flat_map(of_file)) && read < 500);
    }
}
