//! Questions about inodes, files and sessions that the durable state answers by itself.

use catena_types::{CHUNK_BYTES, ClientId, InodeId, Layout, Place};
use catena_wire::encoding;
use catena_wire::meta::{Error, Kind, MAX_LAYOUT_BYTES, Proposal};

use super::{HeldLock, Inode, SessionState, Taint, Tree};
use crate::work::count_step;

/// For writes that have been accepted. Their writer measures the layout by itself, and so not exactly as meta does.
const MAX_COMMITTED_LAYOUT_BYTES: usize = MAX_LAYOUT_BYTES + MAX_LAYOUT_BYTES / 8;
/// Bounds the memory that one file's writers can make meta and every reader use. Owners stop at [`Layout::MAX_RUNS`]. The
/// rest is for the writes that they have accepted by then, each of which can split a run.
const MAX_RUNS: usize = Layout::MAX_RUNS + Layout::MAX_RUNS / 8;

/// At least the bytes that the layout takes in a message. It is far quicker than encoding the layout.
fn most_encoded_bytes(layout: &Layout) -> usize {
    layout.runs().iter().map(|run| 40 + 5 * run.stripe.stored_length()).sum()
}

/// The form in which a layout is sent to a client.
pub fn for_message(layout: &Layout) -> Layout {
    if most_encoded_bytes(layout) > MAX_LAYOUT_BYTES / 256 { layout.compacted() } else { layout.clone() }
}

impl Tree {
    pub fn inode(&self, inode: InodeId) -> Result<&Inode, Error> {
        self.inodes.get(&inode).ok_or(Error::Stale)
    }

    pub fn file(&self, inode: InodeId) -> Result<&Inode, Error> {
        let file = self.inode(inode)?;
        match file.record.kind {
            Kind::File => Ok(file),
            Kind::Directory => Err(Error::IsDirectory),
            _ => Err(Error::Invalid),
        }
    }

    pub fn is_directory(&self, inode: InodeId) -> bool {
        self.inode(inode).is_ok_and(|inode| inode.record.kind == Kind::Directory)
    }

    pub fn is_expired(&self, client: ClientId) -> bool {
        count_step();
        matches!(self.sessions.get(&client), Some(SessionState::Expired { .. }))
    }

    /// In seconds.
    pub fn stored_silence(&self, client: ClientId) -> u32 {
        self.silences.get(&client).copied().unwrap_or(0)
    }

    pub fn taint(&self, inode: InodeId) -> Taint {
        self.write_epochs.get(&inode).map_or(Taint::Clean, |write_epoch| write_epoch.taint)
    }

    /// Whether a client has a write lease on the file, or the leader is ordering appends to it.
    pub fn is_being_written(&self, inode: InodeId) -> bool {
        let write_epoch = self.write_epochs.get(&inode);
        write_epoch
            .is_some_and(|write_epoch| write_epoch.sequenced || self.writers_of(inode).next().is_some())
    }

    /// The chunk inside which a file of this size ends.
    pub fn boundary(&self, inode: InodeId, size: u64) -> Option<(u64, Place)> {
        let index = size / u64::from(CHUNK_BYTES);
        let place = self.inodes[&inode].layout.place(index)?;
        (!size.is_multiple_of(CHUNK_BYTES.into())).then_some((index, place))
    }

    pub fn check_may_add_runs(&self, inode: InodeId, bound: &Layout) -> Result<(), Error> {
        match self.file(inode)?.layout.runs().len() {
            _ if bound.is_empty() => Ok(()),
            runs if runs > MAX_RUNS => Err(Error::FileTooLarge),
            _ => self.check_layout_within(inode, bound, MAX_COMMITTED_LAYOUT_BYTES),
        }
    }

    /// Refuses to add chunks to a file if its layout, with `bound`, might no longer fit in a message.
    pub fn check_layout_fits(&self, inode: InodeId, bound: &Layout) -> Result<(), Error> {
        self.check_layout_within(inode, bound, MAX_LAYOUT_BYTES)
    }

    fn check_layout_within(&self, inode: InodeId, bound: &Layout, max_bytes: usize) -> Result<(), Error> {
        let layout = &self.file(inode)?.layout;
        let fits = most_encoded_bytes(layout) + most_encoded_bytes(bound) <= max_bytes
            || encoding::encode(&for_message(layout)).len() + encoding::encode(bound).len() <= max_bytes;
        if fits { Ok(()) } else { Err(Error::FileTooLarge) }
    }

    pub fn is_end_overwritable(&self, inode: InodeId) -> bool {
        self.overwritable.get(&inode).is_some_and(|&below| self.inodes[&inode].record.size < below)
    }

    pub fn is_leased(&self, inode: InodeId, index: u64) -> bool {
        self.range_leases_in(inode, index..index + 1).next().is_some()
    }

    /// The index of the first chunk that is not wholly below the file's size.
    pub fn end_index(&self, inode: InodeId) -> u64 {
        self.inodes[&inode].record.size / u64::from(CHUNK_BYTES)
    }

    pub fn names_chunk(&self, inode: InodeId, index: u64, place: Place) -> bool {
        let proposed = self.proposals.get(&inode).filter(|_| index == 0).map(Proposal::place);
        [self.inodes[&inode].layout.place(index), proposed].contains(&Some(place))
    }

    pub fn locks(&self, inode: InodeId) -> &[HeldLock] {
        self.locks.get(&inode).map_or(&[], Vec::as_slice)
    }

    pub fn has_locks(&self, inode: InodeId, client: ClientId) -> bool {
        self.locks(inode).iter().any(|held| held.client == client)
    }
}
