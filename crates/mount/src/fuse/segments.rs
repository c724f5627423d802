//! The buffers of a caller's read or write: how the kernel divides them among requests, and what they hold.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use catena_types::xxh3::xxh3_64;
use rustix::io::{Errno, Result};
use rustix::param::page_size;
use zerocopy::IntoBytes;

use super::MAX_DATA_BYTES;

/// Addresses and lengths in a caller's memory. The caller controls them, so none is trusted.
pub struct Segments {
    thread: u32,
    segments: Vec<[u64; 2]>,
}

impl Segments {
    pub(super) fn new(thread: u32, segments: Vec<[u64; 2]>) -> Self {
        let mut all = Self { thread, segments };
        // The kernel's `MAX_RW_COUNT`.
        all.truncate(i32::MAX as u64 & !(page_size() as u64 - 1));
        all
    }

    pub fn truncate(&mut self, mut bytes: u64) {
        for [_, length] in &mut self.segments {
            *length = bytes.min(*length);
            bytes -= *length;
        }
    }

    pub fn length(&self) -> u64 {
        self.segments.iter().map(|[_, length]| length).sum()
    }

    /// A hash of the addresses and the lengths.
    pub fn digest(&self) -> u64 {
        xxh3_64(self.segments.as_bytes())
    }

    /// The bytes that each of the call's requests holds. The kernel ends one at `max_pages` pages or [`MAX_DATA_BYTES`].
    pub fn requests(&self, max_pages: usize) -> Vec<Range<u64>> {
        let (page, max_pages, max_bytes) = (page_size() as u64, max_pages as u64, MAX_DATA_BYTES as u64);
        let (mut requests, mut current, mut pages) = (Vec::new(), 0..0, 0);
        for &[mut address, mut length] in &self.segments {
            while length > 0 {
                let room = ((max_pages - pages) * page - address % page)
                    .min(current.start + max_bytes - current.end);
                let taken = length.min(room);
                pages += (address % page + taken).div_ceil(page);
                (address, length, current.end) =
                    (address.wrapping_add(taken), length - taken, current.end + taken);
                if pages == max_pages || current.end - current.start == max_bytes {
                    requests.push(current.clone());
                    (current.start, pages) = (current.end, 0);
                }
            }
        }
        requests.extend((!current.is_empty()).then_some(current));
        requests
    }

    /// Copies the bytes after the first `skipped`, up to the first address that the caller could not read itself. This waits
    /// for the caller's pages, so call it only in an inspection.
    pub fn copy(&self, skipped: u64, into: &mut [u8]) -> Result<usize> {
        let remote = Vec::from_iter(self.after(skipped).map(|[address, length]| libc::iovec {
            iov_base: std::ptr::without_provenance_mut(address as usize),
            iov_len: length as usize,
        }));
        let local = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
        // SAFETY: the kernel writes only to `into`, and checks the other addresses.
        let copied = unsafe {
            libc::process_vm_readv(self.thread as i32, &local, 1, remote.as_ptr(), remote.len() as _, 0)
        };
        usize::try_from(copied).or_else(|_| match std::io::Error::last_os_error().raw_os_error() {
            Some(libc::EFAULT) => Ok(0),
            _ => Err(Errno::IO),
        })
    }

    /// Replaces the bytes after the first `skipped`, through the caller's `/proc/PID/mem`. Call it only in an inspection.
    pub fn replace(&self, memory: &File, skipped: u64, mut bytes: &[u8]) -> std::io::Result<()> {
        self.after(skipped).try_for_each(|[address, length]| {
            let piece = bytes.split_off(..bytes.len().min(length as usize)).unwrap_or_default();
            memory.write_all_at(piece, address)
        })
    }

    fn after(&self, mut skipped: u64) -> impl Iterator<Item = [u64; 2]> {
        self.segments.iter().filter_map(move |&[address, length]| {
            let start = skipped.min(length);
            skipped -= start;
            (start < length).then_some([address.wrapping_add(start), length - start])
        })
    }
}
