//! Replaces `pread` and its relatives.

use core::ffi::c_int;

use catena_bypass::copy::around_cache;

use crate::c_library::Segment;
use crate::files::File;
use crate::next::replace;
use crate::slots::with_window;

/// The kernel shortens a longer call, to a length that depends on its page size.
const MAX_CALL_BYTES: u64 = (1 << 31) - (64 << 10);
const MAX_SEGMENTS: c_int = 1024;
/// A program that fills more than this in a row will not find it in its core's cache anyway.
const MAX_CACHED_BYTES: usize = 1 << 20;
const POSIX_FADV_WILLNEED: c_int = 3;

replace! {
    cancellable: true;
    fn [pread, pread64](descriptor: c_int, start: *mut u8, length: usize, offset: i64) -> isize {
        read_at(descriptor, &[Segment { start, length }], offset)
    }
    fn [__pread_chk, __pread64_chk](descriptor: c_int, start: *mut u8, length: usize, offset: i64, room: usize) -> isize {
        (length <= room).then(|| read_at(descriptor, &[Segment { start, length }], offset)).flatten()
    }
    fn [preadv, preadv64](descriptor: c_int, vector: *const Segment, count: c_int, offset: i64) -> isize {
        read_vector_at(descriptor, vector, count, offset)
    }
    fn [preadv2, preadv64v2](descriptor: c_int, vector: *const Segment, count: c_int, offset: i64, flags: c_int) -> isize {
        (flags == 0).then(|| read_vector_at(descriptor, vector, count, offset)).flatten()
    }
}

replace! {
    cancellable: false;
    fn [posix_fadvise, posix_fadvise64](descriptor: c_int, offset: i64, length: i64, advice: c_int) -> c_int {
        if advice == POSIX_FADV_WILLNEED {
            note_advice(descriptor, offset, length);
        }
        None
    }
}

/// The kernel gets the advice too, since the program may be about to map the range.
fn note_advice(descriptor: c_int, offset: i64, length: i64) -> Option<()> {
    let start = u64::try_from(offset).ok()?;
    let end = if length == 0 { u64::MAX } else { start + u64::try_from(length).ok()? };
    let file = File::on_catena(descriptor, end - start)?;
    with_window(file.device, |window, _| {
        window.advised = (file.inode, start..end);
        Some(())
    })
}

fn read_vector_at(descriptor: c_int, vector: *const Segment, count: c_int, offset: i64) -> Option<isize> {
    if !is_plausible(vector.addr()) || !vector.is_aligned() || !(1..=MAX_SEGMENTS).contains(&count) {
        return None;
    }
    // SAFETY: the program has given a vector of this length.
    read_at(descriptor, unsafe { core::slice::from_raw_parts(vector, count as usize) }, offset)
}

/// Leaves the results of a failed `malloc` or `mmap` to the kernel, which gives `EFAULT`.
fn is_plausible(address: usize) -> bool {
    address.cast_signed() >= 4096
}

fn read_at(descriptor: c_int, segments: &[Segment], offset: i64) -> Option<isize> {
    let add = |sum: u64, segment: &Segment| {
        sum.checked_add(segment.length as u64)
            .filter(|_| segment.length == 0 || is_plausible(segment.start.addr()))
    };
    let length = segments.iter().try_fold(0, add).filter(|length| (1..=MAX_CALL_BYTES).contains(length))?;
    let call = u64::try_from(offset).ok()?..offset.checked_add(length as i64)? as u64;
    let file = File::on_catena(descriptor, length).filter(File::has_mailbox)?;
    with_window(file.device, |window, now| {
        let (first, filled) = (segments[0].start.addr(), &mut window.destination);
        *filled = if filled.end == first { filled.start } else { first }..first + length as usize;
        // Without a version, `memmove` is the only one that glibc tunes for the processor.
        let copy = if filled.len() > MAX_CACHED_BYTES { around_cache } else { core::ptr::copy };
        window.read(file, call, now, scatter(segments, copy)).map(|count| count as isize)
    })
}

/// Returns a function that appends bytes to those in `segments`.
fn scatter(segments: &[Segment], copy: unsafe fn(*const u8, *mut u8, usize)) -> impl FnMut(*const u8, usize) {
    let (mut segments, mut current) = (segments.iter(), Segment { start: core::ptr::null_mut(), length: 0 });
    move |mut from: *const u8, mut left: usize| {
        while left > 0 {
            while current.length == 0 {
                current = *segments.next().expect("the segments are as long as the call");
            }
            let count = left.min(current.length);
            // SAFETY: the window has these bytes, and the program has given this segment to be filled.
            unsafe { copy(from, current.start, count) };
            current = Segment { start: current.start.wrapping_add(count), length: current.length - count };
            (from, left) = (from.wrapping_add(count), left - count);
        }
    }
}
