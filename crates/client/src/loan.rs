//! Lends an inode's attributes to a kernel, which otherwise asks again for every part of every path.
//!
//! A loan is made only under rights that cover every attribute, and lives in the inode's state beside them.
//! Whatever ends a right drops the loan, which takes the attributes back *before* meta hears of it. A loan
//! also runs out by itself, well before the rights can. Nothing is lent of a file that is open here.

use std::sync::Arc;
use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::meta::Mode;

use crate::{Attributes, Client};

/// Long enough to walk a path. Each lookup lends afresh, so more would save little.
const TERM: Duration = Duration::from_millis(20);
/// A kernel starts the term when it takes the answer in, which is given this long to happen.
const DELIVERY: Duration = Duration::from_millis(200);
const DELIVERY_POLL: Duration = Duration::from_millis(1);

pub(crate) type TakeBack = Arc<dyn Fn(InodeId) -> bool + Send + Sync>;

pub(crate) struct Loan {
    inode: InodeId,
    renewed: Moment,
    take_back: TakeBack,
}

impl Drop for Loan {
    fn drop(&mut self) {
        // A borrower that does not know the inode has either evicted it, or has yet to read our answer.
        while !(self.take_back)(self.inode) && Moment::now() - self.renewed < DELIVERY {
            std::thread::sleep(DELIVERY_POLL);
        }
    }
}

impl Client {
    /// `take_back` voids an inode's lent attributes, those in answers still on their way too, and returns
    /// whether the borrower knew the inode. It runs under locks, so it must not wait for any call to this
    /// client. Only the first callback is kept.
    pub fn on_stale_attributes(&self, take_back: impl Fn(InodeId) -> bool + Send + Sync + 'static) {
        self.core.take_back.get_or_init(|| Arc::new(take_back));
    }

    /// For how long attributes that a call has just returned may stand in for [`Client::getattr`].
    pub fn lend(&self, attributes: &Attributes) -> Duration {
        let (Some(take_back), Some(inode)) =
            (self.core.take_back.get(), self.core.cache.get(attributes.inode))
        else {
            return Duration::ZERO;
        };
        let mut state = inode.state.lock();
        let now = Moment::now();
        let end = now + DELIVERY + TERM;
        let is_covered = state.names
            && state.mode == Mode::Cached
            && state.knows_contents_at(end)
            && inode.session.is_valid_at(end);
        if !is_covered || state.is_in_use() || Attributes::new(inode.id, &state.attributes) != *attributes {
            return Duration::ZERO;
        }
        let new = || Loan { inode: inode.id, renewed: now, take_back: take_back.clone() };
        state.loan.get_or_insert_with(new).renewed = now;
        TERM
    }
}
