//! Buffers that receive requests.
//!
//! Each must have room for the largest write, but costs memory only as far as it has been touched.
//! Touching fresh memory is slow, so a few are kept, and the last one used is the next.

use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut, UncheckedAdvice};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

use crate::fuse::MOST_REQUEST_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const SPARE_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Inboxes {
    spare: Mutex<Vec<Region>>,
}

struct Region {
    map: MmapMut,
    resident_bytes: usize,
}

/// Returns to its pool when dropped.
pub struct Inbox<'pool> {
    pool: &'pool Inboxes,
    region: Option<Region>,
}

impl Inboxes {
    pub fn take(&self) -> Result<Inbox<'_>> {
        let spare = self.spare.lock().pop();
        let region = match spare {
            Some(region) => region,
            None => {
                let map =
                    MmapMut::map_anon(Inbox::resident_for(MOST_REQUEST_BYTES)).map_err(|_| Errno::NOMEM)?;
                let _ = map.advise(Advice::HugePage);
                Region { map, resident_bytes: HUGE_PAGE_BYTES }
            }
        };
        Ok(Inbox { pool: self, region: Some(region) })
    }
}

impl Inbox<'_> {
    /// The most memory that touching `length` bytes can cost.
    pub fn resident_for(length: usize) -> usize {
        length.next_multiple_of(HUGE_PAGE_BYTES)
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
                    keep,
                    region.resident_bytes - keep,
                )
            };
            region.resident_bytes = keep;
        }
    }

    fn region(&self) -> &Region {
        self.region.as_ref().expect("present until dropped")
    }

    fn region_mut(&mut self) -> &mut Region {
        self.region.as_mut().expect("present until dropped")
    }
}

impl Deref for Inbox<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.region().map
    }
}

impl DerefMut for Inbox<'_> {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.region_mut().map
    }
}

impl Drop for Inbox<'_> {
    fn drop(&mut self) {
        let mut spare = self.pool.spare.lock();
        let kept: usize = spare.iter().map(|region| region.resident_bytes).sum();
        if kept + self.resident_bytes() <= SPARE_BYTES {
            spare.extend(self.region.take());
        }
    }
}
