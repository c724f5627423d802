//! Replaces `read` and its relatives.

use std::ffi::{c_int, c_void};

use catena_bypass::copy::around_cache;
use libc::{iovec, off_t, size_t, ssize_t};
use rustix::fs::{SeekFrom, seek, tell};

use crate::files::File;
use crate::next::replace;
use crate::slots::with_window;

/// The kernel shortens a longer call, to a length that depends on its page size.
const MAX_CALL_BYTES: u64 = (1 << 31) - (64 << 10);
/// A program that fills more than this in a row will not find it in its core's cache anyway.
const MAX_CACHED_BYTES: usize = 1 << 20;

replace! {
    fn [read](descriptor: c_int, into: *mut c_void, length: size_t) -> ssize_t {
        read_into(descriptor, &[buffer(into, length)], None)
    }
    fn [pread, pread64](descriptor: c_int, into: *mut c_void, length: size_t, offset: off_t) -> ssize_t {
        read_into(descriptor, &[buffer(into, length)], Some(offset))
    }
    fn [__read_chk](descriptor: c_int, into: *mut c_void, length: size_t, room: size_t) -> ssize_t {
        (length <= room).then(|| read_into(descriptor, &[buffer(into, length)], None)).flatten()
    }
    fn [__pread_chk, __pread64_chk](descriptor: c_int, into: *mut c_void, length: size_t, offset: off_t, room: size_t) -> ssize_t {
        (length <= room).then(|| read_into(descriptor, &[buffer(into, length)], Some(offset))).flatten()
    }
    fn [readv](descriptor: c_int, vector: *const iovec, count: c_int) -> ssize_t {
        read_vector(descriptor, vector, count, None)
    }
    fn [preadv, preadv64](descriptor: c_int, vector: *const iovec, count: c_int, offset: off_t) -> ssize_t {
        read_vector(descriptor, vector, count, Some(offset))
    }
    fn [preadv2, preadv64v2](descriptor: c_int, vector: *const iovec, count: c_int, offset: off_t, flags: c_int) -> ssize_t {
        (flags == 0).then(|| read_vector(descriptor, vector, count, (offset != -1).then_some(offset))).flatten()
    }
}

fn buffer(iov_base: *mut c_void, iov_len: size_t) -> iovec {
    iovec { iov_base, iov_len }
}

fn read_vector(
    descriptor: c_int,
    vector: *const iovec,
    count: c_int,
    offset: Option<off_t>,
) -> Option<ssize_t> {
    if !is_plausible(vector.addr()) || !vector.is_aligned() || !(1..=libc::UIO_MAXIOV).contains(&count) {
        return None;
    }
    // SAFETY: the program has given a vector of this length.
    read_into(descriptor, unsafe { std::slice::from_raw_parts(vector, count as usize) }, offset)
}

/// Leaves the results of a failed `malloc` or `mmap` to the kernel, which gives `EFAULT`.
fn is_plausible(address: usize) -> bool {
    address.cast_signed() >= 4096
}

fn read_into(descriptor: c_int, buffers: &[iovec], offset: Option<off_t>) -> Option<ssize_t> {
    let add = |sum: u64, buffer: &iovec| {
        sum.checked_add(buffer.iov_len as u64)
            .filter(|_| buffer.iov_len == 0 || is_plausible(buffer.iov_base.addr()))
    };
    let length = buffers.iter().try_fold(0, add).filter(|length| (1..=MAX_CALL_BYTES).contains(length))?;
    // The kernel answers all reads of a snapshot's file of one page by itself, and so would swallow a message.
    let file = File::on_catena(descriptor, length)
        .filter(|file| file.remembered_size > rustix::param::page_size() as u64)?;
    match offset {
        Some(offset) => Some(read_at(file, buffers, offset.try_into().ok()?, length)? as ssize_t),
        None => read_at_position(file, buffers, length),
    }
}

fn read_at(file: File, buffers: &[iovec], offset: u64, length: u64) -> Option<u64> {
    let call = offset..Some(offset + length).filter(|&end| i64::try_from(end).is_ok())?;
    with_window(file.device, |window, now| {
        let (first, filled) = (buffers[0].iov_base.addr(), &mut window.destination);
        *filled = if filled.end == first { filled.start } else { first }..first + length as usize;
        let copy = if filled.len() > MAX_CACHED_BYTES { around_cache } else { std::ptr::copy_nonoverlapping };
        window.read(file, call, now, scatter(buffers, copy))
    })
}

/// Returns a function that appends bytes to those in `buffers`.
fn scatter(buffers: &[iovec], copy: unsafe fn(*const u8, *mut u8, usize)) -> impl FnMut(*const u8, usize) {
    let (mut buffers, mut current) = (buffers.iter(), buffer(std::ptr::null_mut(), 0));
    move |mut from: *const u8, mut left: usize| {
        while left > 0 {
            while current.iov_len == 0 {
                current = *buffers.next().expect("the buffers are as long as the call");
            }
            let count = left.min(current.iov_len);
            // SAFETY: the window has these bytes, and the program has given this buffer to be filled.
            unsafe { copy(from, current.iov_base.cast(), count) };
            current = buffer(current.iov_base.wrapping_byte_add(count), current.iov_len - count);
            (from, left) = (from.wrapping_add(count), left - count);
        }
    }
}

/// The position stays in the kernel, where other threads and processes may share it. It moves only once the bytes are here, by a
/// relative seek. That is atomic, so no two readers get the same bytes.
fn read_at_position(file: File, buffers: &[iovec], length: u64) -> Option<ssize_t> {
    let position = tell(file.descriptor).ok()?;
    let count = read_at(file, buffers, position, length)?;
    let claimed = seek(file.descriptor, SeekFrom::Current(count as i64)).ok()? - count;
    Some(if claimed == position || count == 0 {
        count as ssize_t
    } else {
        read_claimed(file, buffers, claimed, count)
    })
}

/// Another reader has moved the position meanwhile, so this call's bytes are other than those that it has copied.
fn read_claimed(file: File, buffers: &[iovec], offset: u64, claimed: u64) -> ssize_t {
    use std::os::fd::AsRawFd;
    let descriptor = file.descriptor.as_raw_fd();
    let count = read_at(file, buffers, offset, claimed).map_or_else(
        // SAFETY: these are the buffers of the program's call.
        || unsafe {
            libc::syscall(libc::SYS_preadv, descriptor, buffers.as_ptr(), buffers.len(), offset, 0_u64)
        },
        u64::cast_signed,
    );
    let count = count.min(claimed as i64);
    let _ = seek(file.descriptor, SeekFrom::Current(count.max(0) - claimed as i64));
    count as ssize_t
}
