//! Lowers the remembered size, after another host has shortened the file. No notification does that, so it takes a
//! [settle](crate::fuse::settle).

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use catena_client::{Attributes, Interrupt, LeaseKeeper};
use rustix::io::{Errno, Result};

use super::raise::MAX_WAIT_FOR_LOCK;
use super::{BRIEF_WAIT, Fetch, InodeLock, Sizes, is_inside_a_page, pause};
use crate::adapter::ToErrno;
use crate::adapter::attributes::attr_reply;
use crate::fuse::own_calls::remembered_size;
use crate::fuse::settle::{MAX_STATS, Means, Settle};
use crate::kernel::access::{Access, KernelAccess};
use crate::kernel::file::KernelFile;
use crate::kernel::nodes::Nodes;
use crate::kernel::sizes::{Caller, RememberedSize};

/// How many `statx` calls of one lowering may wait for a page at once.
const MAX_REPEATS: u32 = 4;

/// What a lowering needs until the kernel has applied it.
struct Lowering {
    found: Attributes,
    correction: Correction,
    keeper: Option<LeaseKeeper>,
}

/// The answer carries the owners and the mode too, so it must not cross a [correction](crate::kernel::access) of those.
struct Correction {
    nodes: Arc<Nodes>,
    node: u64,
    applied: Option<Access>,
}

impl Drop for Correction {
    fn drop(&mut self) {
        self.nodes.access(self.node, |kernel| kernel.end_correction(self.applied));
    }
}

impl Sizes {
    /// Returns whether the kernel's size is now no larger than the file's. It cannot be lowered unless the inode lock is free
    /// within `limit`. If it is lowered, this waits for the file's page reads.
    pub(super) fn try_to_lower(self: &Arc<Self>, node: u64, limit: Duration, fetch: Fetch) -> Result<bool> {
        if self.client.may_miss_sizes(self.inode(node)) {
            return Ok(false);
        }
        let Some(lock) = self.try_lock(node, limit)? else { return Ok(false) };
        self.lower(lock, fetch).map(|()| true)
    }

    pub(super) fn lower(self: &Arc<Self>, lock: InodeLock, fetch: Fetch) -> Result<()> {
        let Some(mut lowering) = self.find_smaller(&lock, fetch, false)? else { return Ok(()) };
        let size = lock.resize(lowering.found.size);
        let _changing = self.changing.read();
        lock.apply(Attributes { size, ..lowering.found })?;
        lowering.correction.applied.replace(Access::of(&lowering.found));
        Ok(())
    }

    /// The same under the lock of an `lseek`. Fails with `EIO` if the kernel keeps ignoring the size.
    pub(super) fn lower_by_stat(self: &Arc<Self>, lock: &InodeLock, fetch: Fetch) -> Result<()> {
        self.lower_by_stats(lock, fetch, false)
    }

    /// `is_kept` says that the caller keeps the lease.
    fn lower_by_stats(self: &Arc<Self>, lock: &InodeLock, fetch: Fetch, is_kept: bool) -> Result<()> {
        let node = lock.node;
        for _ in 0..MAX_STATS {
            let settle = self.settles.begin(node, Means::Stat)?;
            while self.client.may_miss_sizes(self.inode(node)) || !settle.await_request(BRIEF_WAIT)? {
                pause()?;
            }
            let Some(mut lowering) = self.find_smaller(lock, fetch, is_kept)? else { return Ok(()) };
            let found = lowering.found;
            let size = lock.answer_as(Caller::Mount, Some(found.size)).unwrap_or(found.size);
            let outcome =
                self.apply_by_stat(node, settle, Attributes { size, ..found }, lowering.keeper.take());
            self.change(node, |it| {
                match outcome {
                    Ok(remembered) => it.measure(remembered),
                    Err(_) => it.doubt(),
                }
                it.finish(lock.request);
            });
            if outcome? == size {
                return Ok(());
            }
        }
        tracing::warn!("lseek fails with EIO, because the kernel keeps ignoring the file's new size");
        Err(Errno::IO)
    }

    /// Call before a punch. Once answered, it keeps the inode lock while it waits for its pages, and a read of the file's last
    /// page would wait for that lock.
    pub fn lower_before_punch(self: &Arc<Self>, lock: &InodeLock) -> Result<()> {
        let inode = self.inode(lock.node);
        let fetch = || self.client.size(inode);
        if self.client.is_following(inode) && fetch().errno()? < self.look(lock.node, RememberedSize::high) {
            self.lower_by_stat(lock, &fetch)?;
        }
        Ok(())
    }

    /// Call after the punch has changed the file, since another host's truncate may have come just before. `is_kept` says that
    /// the punch keeps the lease. A recall may then be waiting, so nothing here may ask meta or need a second keeper.
    pub fn lower_after_punch(self: &Arc<Self>, lock: &InodeLock, is_kept: bool) -> Result<()> {
        let inode = self.inode(lock.node);
        let fetch = || Ok(self.client.published_attributes(inode)?.size);
        let high = self.look(lock.node, RememberedSize::high);
        match self.client.followed_size(inode) {
            Some(size) if size < high && is_kept => self.lower_by_stats(lock, &fetch, true),
            Some(size) if size < high => self.lower_before_punch(lock),
            _ => Ok(()),
        }
    }

    /// Returns the kernel's size once it has acted on the answer. It may be waiting for a write-back, which a truncate holds up
    /// that waits for this. Then only the `keeper` stays to the end, and the truncate leaves it the lease.
    fn apply_by_stat(
        &self,
        node: u64,
        settle: Settle,
        answer: Attributes,
        keeper: Option<LeaseKeeper>,
    ) -> Result<u64> {
        let (keeper, (finish, finished)) = (Arc::new(keeper), channel());
        let apply = |settle: Settle| {
            let (keeper, finish) = (keeper.clone(), finish.clone());
            self.threads.run(move || {
                let outcome = settle.apply(attr_reply(answer));
                drop(keeper);
                let _ = finish.send(outcome);
            });
        };
        apply(settle);
        let mut running = 1;
        while running > 0 {
            if let Ok(outcome) = finished.recv_timeout(BRIEF_WAIT) {
                outcome.map(|()| running -= 1)?;
            } else if remembered_size(node)? <= answer.size {
                if self.files.look(node, |file| file.has_waiting_truncate) == Some(true) {
                    return Ok(answer.size);
                }
            } else if keeper.is_some() && running < MAX_REPEATS && self.settles.is_blocked(node) {
                // Behind a barrier, a write that was answered earlier can make the size larger again. The kernel would then wait for
                // a page whose read waits for this size. Under the keeper the answer is still right.
                let again = self.settles.begin(node, Means::Stat)?;
                if again.await_request(MAX_WAIT_FOR_LOCK)? {
                    apply(again);
                    running += 1;
                }
            }
        }
        remembered_size(node)
    }

    /// If the file is no shorter than the kernel believes, this raises the size instead.
    fn find_smaller(
        self: &Arc<Self>,
        lock: &InodeLock,
        fetch: Fetch,
        is_kept: bool,
    ) -> Result<Option<Lowering>> {
        let (node, inode) = (lock.node, self.inode(lock.node));
        if !is_kept {
            self.client.resume_following(inode).errno()?;
        }
        lock.measure()?;
        lock.begin_resize();
        let remembered = self.look(node, RememberedSize::high_once_raised);
        let (mut size, mut keeper) = (fetch().errno()?, None);
        if size < remembered {
            let nodes = self.files.nodes();
            while nodes.access(node, KernelAccess::begin_correction) == Some(false) {
                pause()?;
            }
            let correction = Correction { nodes, node, applied: None };
            let heard = (!is_kept).then(|| self.client.getattr_if_heard(inode).ok()).flatten();
            let found = heard.map_or_else(|| self.client.published_attributes(inode), Ok).errno()?;
            // The kernel is about to zero part of a page, which the write-back of a stale page would take for stores.
            self.client.await_current_pages(inode).errno()?;
            if !is_kept && lock.needs_keeper(is_inside_a_page(size)) {
                let keeper = keeper.insert(self.client.lease_keeper(inode).errno()?);
                size = loop {
                    match self.client.keep_lease_for_size(keeper).errno()? {
                        Some(size) => break size,
                        // Other hosts' stores come first, and the fetch waits for them.
                        None => pause().and_then(|()| fetch().errno()).map(drop)?,
                    }
                };
                // A larger size that was promised meanwhile has been cut since, and the last page's read would fail.
                lock.begin_resize();
            }
            if size < remembered {
                // Behind a barrier, the kernel may have less than `remembered`.
                self.raise(node, true, &|| Ok(size))?;
                return Ok(Some(Lowering { found: Attributes { size, ..found }, correction, keeper }));
            }
        }
        self.raise(node, true, &|| Ok(size)).map(|()| None)
    }

    /// Has another thread lower the size, for a page read that the holder of the inode lock may be waiting for.
    pub(super) fn lower_without_lock(self: &Arc<Self>, node: u64) {
        let Some(barrier) = self.try_to_bar(node) else { return };
        let (sizes, inode) = (self.clone(), self.inode(node));
        let begin = |file: &mut KernelFile| {
            (!file.has_waiting_truncate).then(|| file.lowering.insert(Interrupt::default()).clone())
        };
        let Some(interrupt) = self.files.change(node, begin).flatten() else { return };
        let lower = move || sizes.lower_by_stat(&barrier, &|| sizes.client.size(inode));
        self.threads.run(move || _ = interrupt.guard(lower));
    }

    /// Has another thread make the node's size exact, once the inode lock is free.
    pub fn adjust_soon(self: &Arc<Self>, node: u64) {
        self.start_adjusting(node, false);
    }

    /// As [`Self::adjust_soon`], but an adjustment that is in progress does not count. It may have fetched its size already.
    pub(super) fn adjust_afresh(self: &Arc<Self>, node: u64) {
        self.start_adjusting(node, true);
    }

    fn start_adjusting(self: &Arc<Self>, node: u64, is_afresh: bool) {
        match self.adjusting.lock().entry(node) {
            Entry::Occupied(mut running) => return *running.get_mut() |= is_afresh,
            Entry::Vacant(place) => place.insert(true),
        };
        let (sizes, inode) = (self.clone(), self.inode(node));
        let is_due = move |sizes: &Self| {
            let mut nodes = sizes.adjusting.lock();
            nodes.remove(&node) == Some(true) && nodes.insert(node, false).is_none()
        };
        self.threads.run(move || {
            let fetch = || sizes.size_if_heard(inode);
            while is_due(&sizes) {
                while sizes.try_to_lower(node, Duration::MAX, &fetch) == Ok(false) {
                    std::thread::sleep(BRIEF_WAIT);
                }
            }
        });
    }
}
