//! Buffers that receive requests.
//!
//! Each must have room for the largest write, but costs memory only as far as it has been touched. Touching fresh
//! memory is slow, so buffers are pooled, and the most recently used is reused first. A buffer that holds whole chunks
//! goes to the client as a zero-copy buffer, and returns to the pool when the chunks have been sent.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use catena_client::ZeroCopyBuffer;
use catena_types::Lendable;
use memmap2::{Advice, MmapMut, UncheckedAdvice};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

use crate::fuse::abi::{InHeader, TransferIn};
use crate::fuse::{MAX_DATA_BYTES, MAX_REQUEST_BYTES};

pub(super) const HEADER_BYTES: usize = size_of::<InHeader>() + size_of::<TransferIn>();
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The pool of idle buffers, bounded by their resident memory.
pub struct RequestBuffers {
    max_spare_bytes: usize,
    spare: Mutex<Vec<Region>>,
}

struct Region {
    map: MmapMut,
    /// Where a write's bytes begin, on a huge page. The kernel copies whole pages in one step and others in two,
    /// and a write of a round size then fills a round number of huge pages.
    start: usize,
    /// From `start` on.
    resident_bytes: usize,
}

impl Region {
    fn new() -> Result<Self> {
        let map = MmapMut::map_anon(MAX_REQUEST_BYTES + HUGE_PAGE_BYTES).map_err(|_| Errno::NOMEM)?;
        let address = map.as_ptr().addr();
        let start = (address + HEADER_BYTES).next_multiple_of(HUGE_PAGE_BYTES) - address;
        let _ = map.advise_range(Advice::HugePage, start, MAX_DATA_BYTES);
        // A page fault in the kernel's copy would fail the request if this process were being killed at that moment.
        let _ = map.advise_range(Advice::PopulateWrite, start, HUGE_PAGE_BYTES);
        Ok(Self { map, start, resident_bytes: HUGE_PAGE_BYTES })
    }

    fn request(&self) -> Range<usize> {
        self.start - HEADER_BYTES..self.start - HEADER_BYTES + MAX_REQUEST_BYTES
    }
}

/// Returns to its pool when dropped.
pub struct RequestBuffer {
    pool: Arc<RequestBuffers>,
    region: Option<Region>,
}

impl RequestBuffers {
    pub fn new(max_spare_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_spare_bytes, spare: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>) -> Result<RequestBuffer> {
        let spare = self.spare.lock().pop();
        Ok(RequestBuffer { pool: self.clone(), region: Some(spare.map_or_else(Region::new, Ok)?) })
    }
}

impl RequestBuffer {
    /// The most memory that touching `length` bytes can cost, but for the header's page.
    pub fn resident_for(length: usize) -> usize {
        length.saturating_sub(HEADER_BYTES).next_multiple_of(HUGE_PAGE_BYTES)
    }

    pub fn resident_bytes(&self) -> usize {
        self.region().resident_bytes
    }

    pub fn touched(&mut self, length: usize) {
        self.region_mut().resident_bytes = self.resident_bytes().max(Self::resident_for(length));
    }

    /// Gives the memory past `length` back to the system.
    pub fn shrink_to(&mut self, length: usize) {
        let (region, keep) = (self.region_mut(), Self::resident_for(length));
        if keep < region.resident_bytes {
            // SAFETY: the advice zeroes the range, and nothing else borrows the mapping.
            let _ = unsafe {
                region.map.unchecked_advise_range(
                    UncheckedAdvice::DontNeed,
                    region.start + keep,
                    region.resident_bytes - keep,
                )
            };
            region.resident_bytes = keep;
        }
    }

    /// Wraps the first `length` bytes. The buffer returns to its pool when the last reference to them is dropped.
    pub fn into_zero_copy(self, length: usize) -> ZeroCopyBuffer {
        ZeroCopyBuffer { memory_bytes: self.resident_bytes(), bytes: self.freeze_lendable().slice(..length) }
    }

    fn region(&self) -> &Region {
        self.region.as_ref().expect("present until dropped")
    }

    fn region_mut(&mut self) -> &mut Region {
        self.region.as_mut().expect("present until dropped")
    }
}

impl Deref for RequestBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.region().map[self.region().request()]
    }
}

impl AsRef<[u8]> for RequestBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for RequestBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        let request = self.region().request();
        &mut self.region_mut().map[request]
    }
}

impl Lendable for RequestBuffer {
    fn forfeit(mut self) {
        self.region = None;
    }
}

impl Drop for RequestBuffer {
    fn drop(&mut self) {
        let Some(region) = self.region.take() else { return };
        let mut spare = self.pool.spare.lock();
        let kept: usize = spare.iter().map(|region| region.resident_bytes).sum();
        if kept + region.resident_bytes <= self.pool.max_spare_bytes {
            spare.push(region);
        }
    }
}

#[cfg(test)]
mod tests {
    use catena_types::Loan;

    use super::*;

    #[test]
    fn a_buffer_that_a_socket_may_still_read_receives_no_other_request() {
        for is_repaid in [false, true] {
            let pool = RequestBuffers::new(usize::MAX);
            let request = pool.take().unwrap().into_zero_copy(1 << 20).bytes;
            let loan = Loan::of(&request.slice(HEADER_BYTES..)).unwrap();
            drop(request);
            assert!(pool.spare.lock().is_empty());
            if is_repaid {
                loan.repay()
            } else {
                drop(loan)
            }
            assert_eq!(pool.spare.lock().len(), usize::from(is_repaid));
        }
    }
}
