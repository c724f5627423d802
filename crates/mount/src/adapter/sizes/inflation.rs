//! *Inflates* the remembered size of followed files, just before other hosts' writers stop waiting for this host. Every read
//! then reaches the mount, and waits until the host is back. If this process is not running, [the supervisor](super::supervisor) does it.
//!
//! An append would take the inflated size for its offset, check `RLIMIT_FSIZE` against it, and leave it in the file position.
//! Any descriptor that can write can append. So three rules keep that size from programs:
//!
//! 1. The mount holds the inode lock of each such file for as long as its size is inflated.
//! 2. A program's call that had the lock first [lowers](Sizes::deflate) the size before it is answered. If it is killed, it
//!    [keeps the lock](Sizes::keep_lock_from_limited_appends) from any process that the inflated size could kill.
//! 3. An append that comes at that size all the same is [refused](Adapter::refuse_inflated_append), if it would set the position.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catena_client::{Handle, InodeId, Interrupt};
use catena_types::Moment;
use rustix::io::Result;

use super::{BRIEF_WAIT, InodeLock, Sizes, pause_for};
use crate::adapter::{AMBIGUOUS, Adapter, ToErrno};
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::own_calls::remembered_size;
use crate::fuse::own_mount;
use crate::fuse::paused::LateSizes;
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::sizes::{Caller, RememberedSize, Step, Update};
use crate::split::Part;
use crate::workers::MAX_THREADS;

/// A small part of the time between the end of a session's pages and the end of its lease.
pub(super) const INFLATE_INTERVAL: Duration = Duration::from_millis(100);
/// After this many rounds, the inode lock is taken to belong to a call that waits for the cluster.
const ROUNDS_FOR_LOCK: u32 = 5;
/// The supervisor inflates the sizes if this process has not come round to them this long after it should have.
pub(super) const SUPERVISORS_DELAY: Duration = Duration::from_millis(500);
/// About a second. An update can be waiting for a page whose read waits for the call that wants the barrier.
const MAX_WAITS_FOR_BARRIER: u32 = 100;
/// Each lock takes one of the threads that serve requests.
const MAX_LOCKS: usize = MAX_THREADS / 4;

/// A thread that holds a node's inode lock, or waits for it.
struct LockHolder {
    /// The thread has a copy until it ends.
    has_lock: Arc<AtomicBool>,
    rounds: u32,
}

/// What one round of [`Sizes::inflate_if_cut_off`] leaves to the next.
#[derive(Default)]
pub(super) struct Inflations {
    holders: HashMap<u64, LockHolder>,
    late: LateSizes,
}

impl Sizes {
    pub(super) fn inflate(self: &Arc<Self>, inode: InodeId) {
        self.files.nodes().all(inode).into_iter().for_each(|node| self.inflate_while(node, || true));
    }

    /// A lowering that begins after `is_needed` has been asked makes it be asked again. The size would otherwise be inflated anew
    /// just after the inode lock had been given up.
    fn inflate_while(self: &Arc<Self>, node: u64, is_needed: impl Fn() -> bool) {
        loop {
            let inflated = self.look(node, |it| (it.inflated(), it.epoch()));
            // This fails only if the kernel does not have the node.
            if !is_needed() || self.try_to_raise(node, inflated, true, Duration::ZERO) != Ok(Step::FetchAgain)
            {
                return;
            }
        }
    }

    pub(super) fn inflate_if_cut_off(self: &Arc<Self>, Inflations { holders, late }: &mut Inflations) {
        holders.retain(|_, holder| Arc::strong_count(&holder.has_lock) > 1);
        let next_expiry = self.client.next_expiry_of_pages();
        let mut files = Vec::from_iter(self.client.files_that_may_miss_sizes());
        let next_expiry = next_expiry.filter(|_| files.is_empty()).unwrap_or_else(Moment::now);
        if self.client.has_answered_inherited_notices() {
            self.files.followed.note_awaited();
        }
        // A handover stops the sessions, but meta keeps their leases for the successor, which inherits the last deadline.
        if !self.client.is_stopped() {
            self.files.followed.set_deadline(next_expiry + SUPERVISORS_DELAY);
        }
        files.sort_by_cached_key(|&inode| !self.client.has_appender(inode));
        let mut left = Vec::new();
        for inode in files {
            for node in self.files.nodes().all(inode) {
                if holders.len() < MAX_LOCKS && self.client.is_open_for_writing(inode) {
                    holders.entry(node).or_insert_with(|| self.hold_until_back(node));
                }
                let is_due = holders.get_mut(&node).is_none_or(|holder| {
                    holder.rounds += 1;
                    holder.rounds > ROUNDS_FOR_LOCK || holder.has_lock.load(Relaxed)
                });
                if is_due {
                    self.inflate_while(node, || self.client.may_miss_sizes(inode));
                }
                let (is_inflated, update) = self.look(node, |it| (it.low() >= INFLATED_SIZE, it.update()));
                let awaits_core = || matches!(update, Update::Answered { caller: Caller::Thread(it), .. } if caller::is_runnable(it));
                left.extend((!is_inflated && (late.has(inode.0) || awaits_core())).then_some(inode.0));
            }
        }
        if let Ok(mount) = own_mount::number() {
            late.set(mount, left);
        }
    }

    fn hold_until_back(self: &Arc<Self>, node: u64) -> LockHolder {
        let holder = LockHolder { has_lock: Arc::default(), rounds: 0 };
        let (sizes, inode, has_lock) = (self.clone(), self.inode(node), holder.has_lock.clone());
        self.threads.run(move || {
            let is_needed = || sizes.client.may_miss_sizes(inode) && !sizes.is_quiescing.load(Relaxed);
            // The call that has the lock may fail before it can lower the size.
            let must_lower = || sizes.may_be_inflated(node) && !sizes.is_quiescing.load(Relaxed);
            let Ok(Some(lock)) = sizes.lock_while(node, |_| is_needed() || must_lower()) else { return };
            // A successor does not know the size, and a write at any offset could otherwise pass for an append.
            let _ = lock.measure();
            has_lock.store(true, Relaxed);
            while is_needed() && sizes.client.is_open_for_writing(inode) {
                std::thread::sleep(INFLATE_INTERVAL);
            }
            if !sizes.client.may_miss_sizes(inode) {
                // If this fails, the next append or the next round of `resume` tries again.
                let _ = sizes.lower(lock, &|| sizes.size_if_heard(inode));
            }
        });
        holder
    }

    /// Call before a request is refused. Its caller may have the inode lock, for which an append may be waiting ahead of the mount.
    /// Under `RLIMIT_FSIZE` the kernel would give that append `SIGXFSZ`, so this then waits until the host is back.
    pub fn keep_lock_from_limited_appends(self: &Arc<Self>, request: InHeader, may_wait: &dyn Fn() -> bool) {
        let (node, inode) = (request.node, self.inode(request.node));
        let is_exposed = || self.look(node, |it| it.high() >= INFLATED_SIZE && !it.is_held());
        if matches!(request.opcode, opcode::READ | opcode::OPEN | opcode::SETLK | opcode::SETLKW)
            || !is_exposed()
            || !self.client.is_open_for_writing(inode)
            || !caller::is_limited_writer_blocked(request.pid)
        {
            return;
        }
        while self.client.may_miss_sizes(inode) && is_exposed() {
            if !may_wait() || self.is_quiescing.load(Relaxed) {
                return;
            }
            std::thread::sleep(BRIEF_WAIT);
        }
        Interrupt::default().guard(|| self.deflate(node, None));
    }

    pub(super) fn may_be_inflated(&self, node: u64) -> bool {
        self.look(node, RememberedSize::high) >= INFLATED_SIZE
    }

    /// Whether the size is inflated, although this host is back.
    fn must_deflate(&self, node: u64) -> bool {
        self.may_be_inflated(node)
            && !self.client.may_miss_sizes(self.inode(node))
            && !self.is_quiescing.load(Relaxed)
            && remembered_size(node).is_ok_and(|size| size >= INFLATED_SIZE)
    }

    /// Call before answering a request whose caller may have the inode lock, for which an append may be waiting. `lock` is for a
    /// caller that is known to have it.
    pub fn deflate(self: &Arc<Self>, node: u64, lock: Option<&InodeLock>) {
        if !self.must_deflate(node) {
            return;
        }
        let barrier = lock.is_none().then(|| self.bar_when_idle(node)).flatten();
        if let Some(lock) = lock.or(barrier.as_ref()) {
            // The call itself has succeeded, and the third rule remains.
            let _ = self.lower_by_stat(lock, &|| self.client.size(self.inode(node)));
        }
    }

    /// A host that is back raises its sizes at the same moment, and the supervisor's inflation leaves the last update unfinished.
    /// Either keeps a barrier from going up. A request that is known to have the lock lowers the size itself.
    fn bar_when_idle(self: &Arc<Self>, node: u64) -> Option<InodeLock> {
        for _ in 0..MAX_WAITS_FOR_BARRIER {
            if let barrier @ Some(_) = self.bar(node) {
                return barrier;
            }
            match self.look(node, |it| (it.is_held() && !it.is_barred(), it.update())) {
                (true, _) => return None,
                (_, Update::Answered { request, caller: Caller::Thread(_) }) => {
                    self.await_update(node, request, BRIEF_WAIT).ok()?;
                }
                _ => pause_for(BRIEF_WAIT).ok()?,
            }
            self.must_deflate(node).then_some(())?;
        }
        None
    }
}

impl Adapter {
    /// Waits until this host is back, and then fails an append that would leave the inflated size in its descriptor's position.
    /// The next plain `write` would go there. The append's repetition finds the true size.
    pub(in crate::adapter) fn refuse_inflated_append(&self, node: u64, part: &Part) -> Result<()> {
        let (header, inode) = (part.header, InodeId(part.header.node));
        if part.transfer.offset < INFLATED_SIZE
            || !self.sizes.look(node, |it| it.may_have_been(part.transfer.offset, header.unique))
        {
            return Ok(());
        }
        let look =
            move || caller::system_call(header.pid).filter(|_| !caller::is_io_uring_worker(header.pid));
        let sets_position = match self.inspections.run(header, look) {
            Some(SystemCall::Write(write)) => {
                write.offset.is_none() && (part.has_o_append() || write.flags & libc::RWF_APPEND != 0)
            }
            Some(SystemCall::IoSubmit { .. }) => false,
            _ => true,
        };
        while sets_position && self.client.may_miss_sizes(inode) {
            pause_for(BRIEF_WAIT)?;
        }
        if !sets_position || self.client.published_attributes(inode).errno()?.size >= INFLATED_SIZE {
            return Ok(());
        }
        self.sizes.deflate(node, None);
        // The repetition would fail too, so the program hears the true reason at once.
        self.client.check_may_append(Handle(part.transfer.handle)).errno().and(Err(AMBIGUOUS))
    }
}
