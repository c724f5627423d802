//! Asks the kernel whether part of a file is in the page cache.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// `cachestat(2)`, since Linux 6.5, has this number on every architecture that we run on.
const CACHESTAT: libc::c_long = 451;

/// False where the kernel cannot say.
pub fn is_cached(file: &File, range: Range<u64>) -> bool {
    let page_bytes = rustix::param::page_size() as u64;
    let pages = range.end.div_ceil(page_bytes) - range.start / page_bytes;
    let offset_and_length = [range.start, range.end - range.start];
    let mut page_counts = [0u64; 5];
    // SAFETY: the two arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
    let outcome = unsafe {
        libc::syscall(CACHESTAT, file.as_raw_fd(), &raw const offset_and_length, &raw mut page_counts, 0)
    };
    outcome == 0 && page_counts[0] >= pages
}
