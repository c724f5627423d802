//! One served mapping in this process's address space.
//!
//! The program's addresses show the arena. The *original*, the FUSE mapping that the program asked for, waits untouched at
//! another address. It keeps the file open, and one `mremap` puts it in the arena's place.

use std::ffi::c_void;
use std::ops::Range;
use std::ptr::null_mut;

use catena_bypass::mappings::Ticket;
use catena_bypass::mappings::userfaults::UserFaults;
use rustix::io::{Errno, Result};
use rustix::mm::{self, Advice, MapFlags, MprotectFlags, MremapFlags, ProtFlags};
use rustix::param::page_size;

use super::link::Link;

pub struct Served {
    pub addresses: Range<u64>,
    pub original: u64,
    /// The secret of its link.
    pub link: u64,
    pub ticket: Ticket,
}

pub fn pointer(address: u64) -> *mut c_void {
    std::ptr::with_exposed_provenance_mut(address as usize)
}

fn length(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}

/// Addresses that nothing else will get, and that cannot be touched.
pub fn reserve(length: u64) -> Result<Range<u64>> {
    // SAFETY: the kernel chooses the address.
    let start =
        unsafe { mm::mmap_anonymous(null_mut(), length as usize, ProtFlags::empty(), MapFlags::PRIVATE)? };
    Ok(start.expose_provenance() as u64..start.addr() as u64 + length)
}

impl Served {
    /// Puts the arena at the addresses, which must be [reserved](reserve).
    pub fn attach(&self, link: &Link, position: u64) -> Result<()> {
        let (arena, faults) = link.arena.get().zip(link.faults.get()).ok_or(Errno::BADF)?;
        let (start, length) = (pointer(self.addresses.start), length(&self.addresses));
        // SAFETY: the program does not know these addresses yet.
        unsafe {
            // A userfaultfd refuses a shared mapping of a read-only descriptor. Unregistered, the arena would read as zeros:
            // under `mlockall` if it were readable now, and in a child if it were inherited.
            mm::mmap(
                start,
                length,
                ProtFlags::empty(),
                MapFlags::PRIVATE | MapFlags::FIXED,
                arena,
                position,
            )?;
            mm::madvise(start, length, Advice::LinuxDontFork)?;
            faults.register(&self.addresses)?;
            mm::mprotect(start, length, MprotectFlags::READ)
        }
    }

    /// For a mapping that the program never got.
    pub fn abandon(self) {
        // SAFETY: only the library knows these addresses.
        let _ = unsafe { mm::munmap(pointer(self.addresses.start), length(&self.addresses)) };
    }

    /// For a mapping that the program is unmapping.
    pub fn drop_original(self) {
        self.drop_original_of(&self.addresses);
    }

    fn original_of(&self, part: &Range<u64>) -> *mut c_void {
        pointer(self.original + (part.start - self.addresses.start))
    }

    fn drop_original_of(&self, part: &Range<u64>) {
        // SAFETY: only the library knows the original's addresses.
        let _ = unsafe { mm::munmap(self.original_of(part), length(part)) };
    }

    /// Puts the original in the arena's place, and lets the threads that wait for a page fault again.
    pub fn restore(self, faults: Option<&UserFaults>) {
        let Some(faults) = faults else { return self.move_original(&self.addresses) };
        self.restore_registered(faults, self.addresses.clone());
        faults.wake(&self.addresses);
    }

    /// Raw system calls may have split the mapping, or put something else in its place, which must not be overwritten.
    fn restore_registered(&self, faults: &UserFaults, part: Range<u64>) {
        let page = page_size() as u64;
        let middle = part.start + (part.end - part.start) / page / 2 * page;
        let has_an_end =
            || [part.start, part.end - page].iter().any(|&it| faults.is_registered(&(it..it + page)));
        if faults.is_registered(&part) {
            self.move_original(&part);
        } else if middle > part.start && has_an_end() {
            self.restore_registered(faults, part.start..middle);
            self.restore_registered(faults, middle..part.end);
        } else {
            self.drop_original_of(&part);
        }
    }

    /// In the child of a `fork`, which has the original and nothing at the addresses.
    pub fn restore_in_child(self) {
        let (start, flags) = (pointer(self.addresses.start), MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
        // SAFETY: this replaces nothing.
        match unsafe { mm::mmap_anonymous(start, length(&self.addresses), ProtFlags::empty(), flags) } {
            Err(Errno::EXIST) => self.drop_original(),
            _ => self.move_original(&self.addresses),
        }
    }

    fn move_original(&self, part: &Range<u64>) {
        let (start, length) = (pointer(part.start), length(part));
        // SAFETY: both show the same bytes of one file, and other threads see either the one or the other.
        unsafe {
            if mm::mremap_fixed(self.original_of(part), length, length, MremapFlags::MAYMOVE, start).is_err()
            {
                // The process is at the kernel's limit of mappings. A touch must fail rather than wait for ever.
                let _ = mm::mprotect(start, length, MprotectFlags::empty());
            }
        }
    }
}
