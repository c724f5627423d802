//! Asks the kernel whether part of a file is in the page cache.

use std::fs::File;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;

use rustix::fs::{Advice, fadvise};

/// `cachestat(2)`, since Linux 6.5, has this number on every architecture that we run on.
const CACHESTAT: libc::c_long = 451;

/// False where the kernel cannot say.
pub fn is_cached(file: &File, range: Range<u64>) -> bool {
    let page_bytes = rustix::param::page_size() as u64;
    let pages = range.end.div_ceil(page_bytes) - range.start / page_bytes;
    cached_pages(file, range).is_some_and(|cached| cached >= pages)
}

/// Drops what is cached of the range, and says whether it is then whole pages of which none is cached.
pub fn vacate(file: &File, range: Range<u64>) -> bool {
    let page_bytes = rustix::param::page_size() as u64;
    let _ = fadvise(file, range.start, NonZeroU64::new(range.end - range.start), Advice::DontNeed);
    (range.start | range.end).is_multiple_of(page_bytes) && cached_pages(file, range) == Some(0)
}

fn cached_pages(file: &File, range: Range<u64>) -> Option<u64> {
    let offset_and_length = [range.start, range.end - range.start];
    let mut page_counts = [0u64; 5];
    // SAFETY: the two arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
    let outcome = unsafe {
        libc::syscall(CACHESTAT, file.as_raw_fd(), &raw const offset_and_length, &raw mut page_counts, 0)
    };
    (outcome == 0).then_some(page_counts[0])
}
