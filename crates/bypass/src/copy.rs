//! The copy by which bytes enter and leave a window.
//!
//! A busy host's reads are limited by its memory's bandwidth. An ordinary copy crosses the memory bus three times, because the
//! processor reads each line of the destination before it writes it. Non-temporal stores save that read.

/// As `memcpy`, but does not fetch the destination into the processor's cache.
///
/// # Safety
///
/// As for [`core::ptr::copy_nonoverlapping`].
#[cfg(target_arch = "x86_64")]
pub unsafe fn around_cache(from: *const u8, to: *mut u8, length: usize) {
    use core::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    const LINE_BYTES: usize = 64;
    let start = to.align_offset(LINE_BYTES).min(length);
    let end = start + (length - start) / LINE_BYTES * LINE_BYTES;
    // SAFETY: all accesses lie within the two ranges, the stores are aligned, and the fence follows them.
    unsafe {
        from.copy_to_nonoverlapping(to, start);
        for line in (start..end).step_by(LINE_BYTES) {
            let (from, to) = (from.add(line).cast::<__m128i>(), to.add(line).cast::<__m128i>());
            let parts = [0, 1, 2, 3].map(|index| _mm_loadu_si128(from.add(index)));
            parts.into_iter().enumerate().for_each(|(index, part)| _mm_stream_si128(to.add(index), part));
        }
        _mm_sfence();
        from.add(end).copy_to_nonoverlapping(to.add(end), length - end);
    }
}

// ARM's cores notice a run of whole lines by themselves.
#[cfg(not(target_arch = "x86_64"))]
pub use core::ptr::copy as around_cache;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_copies_exactly_its_range_at_any_alignment() {
        let source = Vec::from_iter((0..1000).map(|index| (1 + index % 251) as u8));
        for (start, length) in (0..130).flat_map(|start| [0, 1, 63, 64, 65, 128, 700].map(|it| (start, it))) {
            let (from, mut found, mut expected) = (&source[start / 2..][..length], [0; 1000], [0; 1000]);
            expected[start..][..length].copy_from_slice(from);
            // SAFETY: both ranges lie within their arrays.
            unsafe { around_cache(from.as_ptr(), found[start..].as_mut_ptr(), length) };
            assert_eq!(found, expected);
        }
    }
}
