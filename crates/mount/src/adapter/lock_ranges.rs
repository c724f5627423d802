//! Corrects the range of an `fcntl` lock that counts from the end of the file. The kernel converts it by its remembered size, and its
//! request does not say so.

use std::io;

use catena_client::InodeId;
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, LOCK_FLOCK, LockIn};
use crate::fuse::caller;
use crate::fuse::caller_memory::CallerMemory;
use crate::fuse::compat::{RawCall, Width};

impl Adapter {
    pub(super) fn with_true_range(&self, node: u64, header: InHeader, mut request: LockIn) -> Result<LockIn> {
        if request.flags & LOCK_FLOCK != 0 {
            return Ok(request);
        }
        let look = move || match caller::raw_call(header.pid).filter(|call| call.number == libc::SYS_fcntl) {
            Some(call) => range_from_end(header.pid, call).ok(),
            None => Some(None),
        };
        match self.inspections.run(header, look) {
            Some(Some((start, length))) => {
                let size = self.client.size(InodeId(header.node)).errno()?;
                (request.lock.start, request.lock.end) = first_and_last(size, start, length)?;
            }
            Some(None) => {}
            None => self.check_unseen_range(node, header, request)?,
        }
        Ok(request)
    }

    /// The inspection has failed, so the range may count from the end. It is then right only if the kernel had the true size.
    fn check_unseen_range(&self, node: u64, header: InHeader, request: LockIn) -> Result<()> {
        let Some(remembered) = self.files.look(node, |file| file.size.clone()) else { return Ok(()) };
        // To count this range from the end, the caller would have had to know the remembered size, and to mean the whole file.
        let is_whole_file = (request.lock.start, request.lock.end) == (0, i64::MAX as u64)
            && !remembered.may_have_been(0, header.unique);
        if is_whole_file
            || remembered.was_surely(self.client.size(InodeId(header.node)).errno()?, header.unique)
        {
            Ok(())
        } else {
            Err(Errno::NOLCK)
        }
    }
}

/// The start and the length in the `struct flock` of the thread's `call`, if they count from the end of the file.
fn range_from_end(thread: u32, call: RawCall) -> io::Result<Option<(i64, i64)>> {
    let (memory, address, (offset, width)) =
        (CallerMemory::new(thread), call.arguments[2], call.lock_offsets());
    let whence = memory.array::<i16>(address, 2)?[1];
    if i32::from(whence) != libc::SEEK_END {
        return Ok(None);
    }
    let range = match width {
        Width::Bits32 => memory.array::<i32>(address + offset, 2)?.into_iter().map(i64::from).collect(),
        Width::Bits64 => memory.array::<i64>(address + offset, 2)?,
    };
    Ok(Some((range[0], range[1])))
}

/// A negative `length` ends before `start`, and zero has no end.
fn first_and_last(size: u64, start: i64, length: i64) -> Result<(u64, u64)> {
    let (start, length) = (i128::from(size) + i128::from(start), i128::from(length));
    let (first, last) = match length {
        0 => (start, i64::MAX.into()),
        1.. => (start, start + length - 1),
        _ => (start + length, start - 1),
    };
    if first.max(last) > i64::MAX.into() {
        return Err(Errno::OVERFLOW);
    }
    Ok((first.try_into().map_err(|_| Errno::INVAL)?, last as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_counts_from_the_size() {
        let found = [(0, 10), (-5, 0), (0, -10), (-101, 1), (i64::MAX, 1)]
            .map(|(start, length)| first_and_last(100, start, length));
        assert_eq!(
            found,
            [
                Ok((100, 109)),
                Ok((95, i64::MAX as u64)),
                Ok((90, 99)),
                Err(Errno::INVAL),
                Err(Errno::OVERFLOW)
            ]
        );
    }
}
