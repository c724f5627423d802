//! Shares the server's connection threads among its drives, so that a hung drive cannot take them all.
//!
//! A request is served on its connection's thread, which can block on the drive in many places: the index, the
//! replica's lock, the write budget, the I/O queue, the device. So a request must be [`Admitted`] before it
//! touches the drive at all, and is otherwise refused as busy.
//!
//! Each kind of request to each drive has its own [`Share`], which may grow to a quarter of the threads that are still
//! free. (Network switches divide their buffers this way, and call it a dynamic threshold.) One busy drive can use many
//! threads, but several blocked drives together always leave some free, and a share that holds few always gets more.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use catena_chunks::Class;

use crate::budget::HOPS;

/// The threads that all drives share. They are started only when they are needed.
pub const THREADS: usize = 4096;
const FREE_FOR_EACH_HELD: usize = 4;

/// The server's count of the threads that are serving requests to drives.
#[derive(Default)]
pub struct Admission {
    held: AtomicUsize,
}

/// The threads that one kind of request to one drive is holding.
#[derive(Default)]
pub struct Share(AtomicUsize);

/// One drive's shares.
#[derive(Default)]
pub struct Shares {
    pub reads: Share,
    /// Small and large. A write waits for the next hop of its chain, so hops must not be able to crowd each other out.
    writes: [[Share; 2]; HOPS],
}

/// Counts the calling thread towards a share until it is dropped.
#[must_use]
pub struct Admitted<'a> {
    admission: &'a Admission,
    share: &'a Share,
}

impl Admission {
    /// Never waits.
    pub fn admit<'a>(&'a self, share: &'a Share) -> Option<Admitted<'a>> {
        let free = THREADS.saturating_sub(self.held.fetch_add(1, Relaxed));
        let held = share.0.fetch_add(1, Relaxed);
        Some(Admitted { admission: self, share }).filter(|_| held * FREE_FOR_EACH_HELD < free)
    }
}

impl Share {
    pub fn held(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Shares {
    pub fn for_write(&self, hop: u8, class: Class) -> &Share {
        &self.writes[usize::from(hop).min(HOPS - 1)][usize::from(class != Class::SmallWrite)]
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.share.0.fetch_sub(1, Relaxed);
        self.admission.held.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_drives_leave_threads_for_the_others_and_give_theirs_back() {
        let (admission, shares) = (Admission::default(), [(); 9].map(|()| Share::default()));
        let fill = |share| Vec::from_iter(std::iter::from_fn(|| admission.admit(share)));
        let blocked: Vec<_> = shares[..8].iter().map(fill).collect();
        assert!(fill(&shares[8]).len() >= 128);
        drop(blocked);
        assert_eq!(fill(&shares[8]).len(), THREADS.div_ceil(5));
    }
}
