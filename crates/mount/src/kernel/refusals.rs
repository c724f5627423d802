//! The writes that were refused because they may have been appends, so that each can be recognised when it comes again.
//!
//! After a refusal the kernel's size is changed. A plain write then comes again at the same offset, and an append at the
//! new size. That is the file's true size, unless the file is too short for that: the kernel's size can only be raised,
//! so it is then given an *invented size*, which the file has never had.
//!
//! A successor process starts with no refusals, which costs a writer one more.

use std::collections::VecDeque;
use std::sync::Arc;

use catena_client::WriteKind;

/// Several times the asynchronous writes that the kernel sends at once.
const MAX_REFUSALS: usize = 1024;

/// A write's offset, and the hash of its bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WriteId {
    pub offset: u64,
    pub hash: u64,
}

/// The refused writes of one FUSE node.
#[derive(Clone, Default)]
pub struct Refusals {
    /// The oldest first. Shared, because every request copies its node's record.
    writes: Option<Arc<VecDeque<WriteId>>>,
    pub invented_size: Option<u64>,
    /// Where the next part of the latest write would begin, if that write was refused and filled its request.
    pub next_part: Option<u64>,
    /// Earlier sizes that a write at that offset has ruled out, each with the number of its request. An append that the
    /// kernel sent before that write can still be waiting for a thread.
    ruled_out: Option<Arc<VecDeque<(u64, u64)>>>,
}

impl Refusals {
    pub fn add(&mut self, write: WriteId) {
        push(&mut self.writes, write);
    }

    /// Whether a write with this hash has been refused.
    pub fn has(&self, hash: u64) -> bool {
        self.writes.iter().flat_map(|all| all.iter()).any(|refused| refused.hash == hash)
    }

    pub fn note_ruled_out(&mut self, size: u64, request: u64) {
        push(&mut self.ruled_out, (size, request));
    }

    /// Whether `size` was ruled out only by a write that the kernel sent after `request`.
    pub fn was_possible_for(&self, size: u64, request: u64) -> bool {
        self.ruled_out.iter().flat_map(|all| all.iter()).any(|&(it, by)| it == size && request < by)
    }

    /// Says what `write` is, and forgets the refusal that it repeats. `is_at_size` says that the kernel may have had its
    /// offset as the size.
    pub fn take(&mut self, write: WriteId, is_at_size: bool) -> WriteKind {
        let Some(writes) = &mut self.writes else { return WriteKind::Unknown };
        let is_repeated =
            |refused: &WriteId| refused.hash == write.hash && (refused.offset == write.offset) != is_at_size;
        match writes.iter().position(is_repeated).and_then(|index| Arc::make_mut(writes).remove(index)) {
            Some(_) if !is_at_size => WriteKind::Repeated,
            Some(_) if self.invented_size == Some(write.offset) => WriteKind::Append,
            _ => WriteKind::Unknown,
        }
    }
}

fn push<T: Clone>(queue: &mut Option<Arc<VecDeque<T>>>, item: T) {
    let queue = Arc::make_mut(queue.get_or_insert_default());
    queue.drain(..(queue.len() + 1).saturating_sub(MAX_REFUSALS));
    queue.push_back(item);
}
