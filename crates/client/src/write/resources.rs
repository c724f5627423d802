//! The memory budgets, threads and statistics that the writes to all files share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use catena_os::Mutex;
use catena_types::{Epoch, Moment, Stripe};
use catena_wire::ThreadPool;

use super::behind::Sends;
use super::dirty::Outgoing;
use super::hedging::Hedging;
use super::stalls::Stalls;
use super::window::{WIDEST, Window};
use crate::budget::Budget;
use crate::chunk_io::StoredChunk;
use crate::inode::Inode;

/// A longer call is made as several, split at the boundaries of chunks.
pub(super) const MAX_STEP_BYTES: usize = 16 << 20;
/// The smallest write budget: enough for the longest step, and for a chunk that an earlier step left unfinished.
pub(super) const MIN_BUDGET_BYTES: usize = 2 * MAX_STEP_BYTES;
/// A write first takes enough for every chunk that it touches, and returns what it does not use.
const SMALL_WRITE_BUDGET_BYTES: usize = 16 << 20;
/// For the write-backs of mappings that are answered before they have been applied, although no drop waits for them.
const WRITE_BACK_BUDGET_BYTES: usize = 64 << 20;
pub(super) const SENDERS: usize = WIDEST;
/// Separate from the write budget, which a checkpoint keeps full.
const MAX_PENDING_APPEND_BYTES: usize = 32 << 20;
/// The memory for direct records whose calls have returned. More would only lengthen the wait of a `stat`, and the work
/// that is repeated after a failover.
const MAX_PENDING_DIRECT_BYTES: usize = 16 << 20;
/// Each direct append in progress needs a thread.
const APPEND_THREADS: usize = 256;

/// Only the write path can use these.
pub(crate) struct WriteResources {
    /// For write-behind: dirty bytes, and bytes that are being sent.
    pub(super) write_budget: Arc<Budget>,
    /// For small writes that find the write budget taken by a checkpoint.
    pub(super) small_write_budget: Arc<Budget>,
    pub(super) write_back_budget: Arc<Budget>,
    /// The buffered bytes that are on their way to the chains.
    pub(super) sending_bytes: AtomicUsize,
    pub(super) senders: Arc<ThreadPool>,
    /// Limits the `senders`. Locked before `overwrites`.
    pub(super) window: Mutex<Window>,
    /// Kept apart, so that a small write does not wait for a thread behind a checkpoint's chunks.
    pub(super) small_senders: Arc<ThreadPool>,
    pub(super) hedging: Mutex<Hedging>,
    /// Locked after an inode's state, never before.
    pub(super) overwrites: Mutex<Stalls<Send>>,

    pub(super) append_budget: Arc<Budget>,
    pub(super) direct_append_budget: Arc<Budget>,
    pub(super) appenders: Arc<ThreadPool>,
    /// The chains that direct appends offer to meta, and when they were chosen.
    pub(super) append_stripe: Mutex<Option<(Moment, Stripe)>>,
}

/// A sender thread's job: the buffered bytes of one chunk.
pub(super) struct Send {
    pub inode: Arc<Inode>,
    pub epoch: Epoch,
    pub index: u64,
    /// `None` for a hole.
    pub chunk: Option<StoredChunk>,
    /// Where the file ends, if that is in this chunk and a lost block has kept the rest from being trimmed.
    pub dirty_tail: Option<u32>,
    pub bytes: Arc<Outgoing>,
    pub sends: Arc<Sends>,
}

impl WriteResources {
    pub fn new(write_behind_bytes: usize) -> Self {
        Self {
            write_budget: Budget::new(write_behind_bytes.max(MIN_BUDGET_BYTES)),
            small_write_budget: Budget::new(SMALL_WRITE_BUDGET_BYTES),
            write_back_budget: Budget::new(WRITE_BACK_BUDGET_BYTES),
            sending_bytes: AtomicUsize::new(0),
            senders: ThreadPool::new("sender", SENDERS),
            window: Mutex::default(),
            small_senders: ThreadPool::new("sender", SENDERS),
            hedging: Mutex::default(),
            overwrites: Mutex::default(),
            append_budget: Budget::new(MAX_PENDING_APPEND_BYTES),
            direct_append_budget: Budget::new(MAX_PENDING_DIRECT_BYTES),
            appenders: ThreadPool::new("append", APPEND_THREADS),
            append_stripe: Mutex::default(),
        }
    }

    /// The memory that write-behind is using.
    pub fn write_behind_bytes(&self) -> usize {
        self.write_budget.used_bytes() + self.small_write_budget.used_bytes()
    }
}
