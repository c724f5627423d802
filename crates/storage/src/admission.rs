//! Shares the server's connection threads among its drives, so that a hung drive cannot take them all.
//!
//! A request is served on its connection's thread, which can block on the drive in many places: the index, the
//! replica's lock, the write budget, the I/O queue, the device. So a request must be [`Admitted`] before it
//! touches the drive at all, and is otherwise refused as busy.
//!
//! Each kind of request to each drive has its own [`Share`], which may grow to a quarter of the threads that are still
//! free. (Network switches divide their buffers this way, and call it a dynamic threshold.) One busy drive can use many
//! threads, but several blocked drives together always leave some free, and a share that holds few always gets more.
//!
//! Each set of limited credentials is counted apart in every share, so a client that reads slowly on purpose uses up
//! only its own threads. Over all shares, one set may hold as many threads as are still free, which is half at most.
//! Unlimited credentials are counted together, as they can destroy any volume anyway.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use catena_chunks::Class;
use catena_wire::{CredentialsId, Peer};
use parking_lot::Mutex;

use crate::budget::HOPS;

/// The threads that all drives share. They are started only when they are needed.
pub const THREADS: usize = 4096;
const FREE_FOR_EACH_HELD: usize = 4;

/// The server's count of the threads that are serving requests to drives.
#[derive(Default)]
pub struct Admission {
    all: Share,
}

/// The threads that one kind of request to one drive is holding.
#[derive(Default)]
pub struct Share {
    unlimited: AtomicUsize,
    limited: AtomicUsize,
    /// Divides `limited` among the sets of credentials that hold any threads.
    each_limited: Mutex<BTreeMap<CredentialsId, usize>>,
}

/// One drive's shares.
#[derive(Default)]
pub struct Shares {
    pub reads: Share,
    /// Small and large. A write waits for the next hop of its chain, so hops must not be able to starve each other.
    writes: [[Share; 2]; HOPS],
}

/// Counts the calling thread towards a share until it is dropped.
#[must_use]
pub struct Admitted<'a> {
    admission: &'a Admission,
    share: &'a Share,
    limited: Option<CredentialsId>,
}

impl Admission {
    /// Counts the calling thread towards `share`, or returns `None` if the share is full. It never waits.
    pub fn admit<'a>(&'a self, share: &'a Share, sender: &Peer) -> Option<Admitted<'a>> {
        self.admit_as(share, sender.limited_id())
    }

    fn admit_as<'a>(&'a self, share: &'a Share, limited: Option<CredentialsId>) -> Option<Admitted<'a>> {
        let free = THREADS.saturating_sub(self.all.held());
        let (held_in_all, held_in_share) = (self.all.add(limited), share.add(limited));
        let fits = held_in_share * FREE_FOR_EACH_HELD < free && (limited.is_none() || held_in_all < free);
        Some(Admitted { admission: self, share, limited }).filter(|_| fits)
    }
}

impl Share {
    pub fn held(&self) -> usize {
        self.unlimited.load(Relaxed) + self.limited.load(Relaxed)
    }

    /// Returns how many threads these limited credentials, or else all unlimited ones, held before.
    fn add(&self, limited: Option<CredentialsId>) -> usize {
        let Some(id) = limited else { return self.unlimited.fetch_add(1, Relaxed) };
        self.limited.fetch_add(1, Relaxed);
        let mut each_limited = self.each_limited.lock();
        let held = each_limited.entry(id).or_default();
        std::mem::replace(held, *held + 1)
    }

    fn remove(&self, limited: Option<CredentialsId>) {
        let Some(id) = limited else {
            self.unlimited.fetch_sub(1, Relaxed);
            return;
        };
        self.limited.fetch_sub(1, Relaxed);
        let mut each_limited = self.each_limited.lock();
        if let Some(held @ 2..) = each_limited.remove(&id) {
            each_limited.insert(id, held - 1);
        }
    }
}

impl Shares {
    pub fn for_write(&self, hop: u8, class: Class) -> &Share {
        &self.writes[usize::from(hop).min(HOPS - 1)][usize::from(class != Class::SmallWrite)]
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.share.remove(self.limited);
        self.admission.all.remove(self.limited);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_drives_leave_threads_for_the_others_and_give_theirs_back() {
        let (admission, shares) = (Admission::default(), [(); 9].map(|()| Share::default()));
        let fill = |share| Vec::from_iter(std::iter::from_fn(|| admission.admit_as(share, None)));
        let blocked: Vec<_> = shares[..8].iter().map(fill).collect();
        assert!(fill(&shares[8]).len() >= 128);
        drop(blocked);
        assert_eq!(fill(&shares[8]).len(), THREADS.div_ceil(5));
    }

    #[test]
    fn limited_credentials_leave_threads_in_every_share_that_they_fill() {
        let (admission, shares) = (Admission::default(), [(); 12].map(|()| Share::default()));
        let fill = |share, limited| Vec::from_iter(std::iter::from_fn(|| admission.admit_as(share, limited)));
        let [hostile, other] = ["1", "2"].map(|id| Some(id.repeat(16).parse().unwrap()));
        let blocked = fill(&shares[0], hostile);
        assert!(fill(&shares[0], other).len() >= 128 && fill(&shares[0], None).len() >= 256);
        drop(blocked);
        assert!(shares[0].each_limited.lock().is_empty());

        let _blocked: Vec<_> = shares.iter().map(|share| fill(share, hostile)).collect();
        for share in &shares {
            assert!(fill(share, other).len() >= 128 && fill(share, None).len() >= 256);
        }
    }
}
