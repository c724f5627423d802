//! Memory that a socket may send from without copying it.
//!
//! The kernel reads lent pages until the peer has received them, which can be long after the sender has given up. So:
//!
//! - A [`Loan`] can be taken only of memory whose owner is [`Lendable`], and keeps that memory alive.
//! - If a loan is dropped without being repaid, the owner gives its pages up, and does not reuse them.
//!
//! A path that forgets a receipt therefore costs page faults, and never sends wrong bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;

/// All lendable memory, by its first address. [`Bytes`] hides its owner, so a loan finds that here.
static REGIONS: Mutex<BTreeMap<usize, Region>> = Mutex::new(BTreeMap::new());

struct Region {
    end: usize,
    is_forfeited: bool,
}

/// An owner of memory that can leave its pages to the kernel.
pub trait Lendable: AsRef<[u8]> + Send + Sized + 'static {
    /// False if [`Self::forfeit`] would not work for this value.
    fn has_own_pages(&self) -> bool {
        true
    }

    /// Frees the memory so that this process never changes its pages again.
    fn forfeit(self);

    /// Shares the bytes, as [`Bytes::from_owner`] does, and allows loans of any part of them.
    fn freeze_lendable(self) -> Bytes {
        Bytes::from_owner(Lender::new(self))
    }
}

/// Lists its owner's memory as lendable, until it is dropped.
pub(crate) struct Lender<T: Lendable>(Option<T>);

impl<T: Lendable> Lender<T> {
    pub fn new(owner: T) -> Self {
        if let Some(Range { start, end }) = lendable_addresses(&owner) {
            REGIONS.lock().insert(start, Region { end, is_forfeited: false });
        }
        Self(Some(owner))
    }
}

fn lendable_addresses(owner: &impl Lendable) -> Option<Range<usize>> {
    let Range { start, end } = owner.as_ref().as_ptr_range();
    (owner.has_own_pages() && start < end).then(|| start.addr()..end.addr())
}

impl<T: Lendable> AsRef<[u8]> for Lender<T> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref().expect("present until dropped").as_ref()
    }
}

impl<T: Lendable> Drop for Lender<T> {
    fn drop(&mut self) {
        let owner = self.0.take().expect("present until dropped");
        let region = lendable_addresses(&owner).and_then(|addresses| REGIONS.lock().remove(&addresses.start));
        if region.is_some_and(|region| region.is_forfeited) {
            owner.forfeit();
        }
    }
}

/// The right to give a socket the pages of one owner.
pub struct Loan {
    addresses: Range<usize>,
    is_repaid: bool,
    _keeps_alive: Bytes,
}

impl Loan {
    /// `None` if the bytes must be copied.
    pub fn of(bytes: &Bytes) -> Option<Self> {
        let (address, regions) = (bytes.as_ptr().addr(), REGIONS.lock());
        let addresses = regions.range(..=address).next_back().map(|(&start, region)| start..region.end)?;
        (addresses.contains(&address) && !bytes.is_empty()).then(|| Self {
            addresses,
            is_repaid: false,
            _keeps_alive: bytes.clone(),
        })
    }

    pub fn covers(&self, bytes: &[u8]) -> bool {
        self.addresses.contains(&bytes.as_ptr().addr())
    }

    /// Call once the peer has read all that it was sent.
    pub fn repay(mut self) {
        self.is_repaid = true;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if !self.is_repaid {
            REGIONS.lock().get_mut(&self.addresses.start).expect("the loan keeps it alive").is_forfeited =
                true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    struct Owner(Vec<u8>, Sender<()>);

    impl AsRef<[u8]> for Owner {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    impl Lendable for Owner {
        fn forfeit(self) {
            self.1.send(()).unwrap();
        }
    }

    #[test]
    fn memory_is_reused_only_if_every_loan_of_it_was_repaid() {
        for repays_both in [false, true] {
            let (forfeit, forfeits) = channel();
            let bytes = Owner(vec![7; 100], forfeit).freeze_lendable();
            let [first, second] = [0..50, 99..100].map(|part| Loan::of(&bytes.slice(part)).unwrap());
            drop(bytes);
            if repays_both {
                first.repay()
            } else {
                drop(first)
            }
            second.repay();
            assert_eq!(forfeits.iter().count(), usize::from(!repays_both));
        }
    }

    #[test]
    fn memory_from_the_allocator_is_never_lent() {
        assert!(Loan::of(&vec![7; 4 << 20].into()).is_none());
        assert!(Loan::of(&crate::Buffer::new(128 << 10).freeze_lendable()).is_none());
    }
}
