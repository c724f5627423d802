//! The sizes that the kernel may have had for a file, when it chose the offset of a write that is still to be served.
//!
//! An append holds the file's lock in the kernel from that choice until its answer. So once a write or a truncate has
//! been answered, no later append can have a smaller offset than its end. Other news of the size takes no lock, and
//! may have come before the choice or after.
//!
//! There is one exception. If such news raises the size just after the choice, an asynchronous append no longer seems to
//! grow the file, and the kernel lets go of it at once. So a size that news has [`Overtaken`] stays possible for a while.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// From the kernel's choice of an offset to the arrival of the write. It takes microseconds, unless a thread is held up.
const LONGEST_WAY_HERE: Duration = Duration::from_secs(2);

/// When each node and size was.
#[derive(Default)]
pub struct Overtaken {
    times: HashMap<(u64, u64), Instant>,
    pruned: Option<Instant>,
}

impl Overtaken {
    pub fn note(&mut self, node: u64, sizes: Sizes, news: u64) {
        if self.pruned.is_none_or(|pruned| pruned.elapsed() > LONGEST_WAY_HERE) {
            self.times.retain(|_, time| time.elapsed() < LONGEST_WAY_HERE);
            self.pruned = Some(Instant::now());
        }
        let passed =
            sizes.heard.into_iter().chain([sizes.lowest]).filter(|size| (sizes.lowest..news).contains(size));
        self.times.extend(passed.map(|size| ((node, size), Instant::now())));
    }

    pub fn lately(&self, node: u64, size: u64) -> Option<Instant> {
        self.times.get(&(node, size)).copied().filter(|time| time.elapsed() < LONGEST_WAY_HERE)
    }

    pub fn forget(&mut self, node: u64, size: u64) {
        self.times.remove(&(node, size));
    }
}

#[derive(Clone, Copy, Default)]
pub struct Sizes {
    lowest: u64,
    /// The newest first.
    heard: [u64; 4],
}

impl Sizes {
    pub fn only(size: u64) -> Self {
        Self { lowest: size, heard: [size; 4] }
    }

    pub fn hear(&mut self, size: u64) {
        let position = self.heard.iter().position(|&heard| heard == size).unwrap_or(self.heard.len() - 1);
        self.heard[..=position].rotate_right(1);
        self.heard[0] = size;
        self.lowest = self.lowest.min(size);
    }

    /// The kernel's size is at least this, and no write that it has yet to send was aimed before it was.
    pub fn settle(&mut self, size: u64) {
        self.lowest = self.lowest.max(size);
    }

    pub fn may_have_reached(self, offset: u64) -> bool {
        offset >= self.lowest
    }

    pub fn may_have_been(self, offset: u64) -> bool {
        offset == self.lowest || (offset > self.lowest && self.heard.contains(&offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_possible_until_a_write_has_passed_it() {
        let mut sizes = Sizes::only(10);
        [20, 30, 30, 30, 30, 5].into_iter().for_each(|size| sizes.hear(size));
        assert_eq!(
            [4, 5, 10, 20, 25, 30].map(|size| sizes.may_have_been(size)),
            [false, true, true, true, false, true]
        );
        sizes.settle(25);
        assert_eq!([20, 25, 26, 30].map(|size| sizes.may_have_been(size)), [false, true, false, true]);
    }
}
