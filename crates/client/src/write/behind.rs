//! The parts of a file's write-behind state that an owner and a holder of range leases have in common.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use catena_os::Mutex;
use catena_types::{ChainId, Epoch, Layout};

use super::dirty::{Dirty, Outgoing, View};
use super::outbox::{ChunkBuffer, Outbox};
use super::striping::Striping;

/// A file's buffered writes, whichever right they are made under.
pub(super) struct WriteBehind<'state> {
    pub epoch: Epoch,
    pub outbox: &'state mut Outbox<Dirty, Arc<Outgoing>>,
    pub sends: &'state Arc<Sends>,
    /// Has the chunks that were sent, committed or not.
    pub layout: &'state mut Layout,
}

/// What a file's sends share without the inode's lock.
#[derive(Default)]
pub(super) struct Sends {
    pub cancelled: AtomicBool,
    pub striping: Mutex<Striping>,
    /// By index, the chains whose copies were given up in this epoch. Meta may delete those at any time, so the chunk must
    /// never go there again.
    losers: Mutex<BTreeMap<u64, Vec<ChainId>>>,
}

impl Sends {
    pub fn record_loser(&self, index: u64, chain: ChainId) {
        self.losers.lock().entry(index).or_default().push(chain);
    }

    pub fn losers_of(&self, index: u64) -> Vec<ChainId> {
        self.losers.lock().get(&index).cloned().unwrap_or_default()
    }
}

impl ChunkBuffer<Dirty, Arc<Outgoing>> {
    /// Oldest first.
    pub(super) fn views(&self) -> impl Iterator<Item = View<'_>> {
        self.sending.iter().map(|outgoing| outgoing.view()).chain(self.dirty.iter().map(Dirty::view))
    }
}
