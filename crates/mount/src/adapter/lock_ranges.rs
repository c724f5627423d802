//! Corrects the range of an `fcntl` lock that counts from the end of the file. The kernel converts it by its remembered size, and its
//! request does not say so.

use catena_client::InodeId;
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, LOCK_FLOCK, LockIn};
use crate::fuse::caller;
use crate::fuse::caller_memory::CallerMemory;

impl Adapter {
    pub(super) fn with_true_range(&self, header: InHeader, mut request: LockIn) -> Result<LockIn> {
        let look = move || {
            let [_, _, address, ..] = caller::arguments(header.pid, libc::SYS_fcntl)?;
            CallerMemory::new(header.pid).lock_from_end(address)
        };
        if request.flags & LOCK_FLOCK == 0
            && let Some((start, length)) = self.inspections.run(header, look)
        {
            let size = self.client.size(InodeId(header.node)).errno()?;
            (request.lock.start, request.lock.end) = first_and_last(size, start, length)?;
        }
        Ok(request)
    }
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
