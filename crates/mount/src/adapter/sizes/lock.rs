//! The kernel's inode lock, which the mount holds by leaving a request unanswered, and the answers that are given under it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_client::{Attributes, LeaseKeeper};
use rustix::io::{Errno, Result};

use super::{BRIEF_WAIT, POLL_INTERVAL, Sizes, pause, pause_for};
use crate::adapter::attributes::attr_reply;
use crate::fuse::abi::InHeader;
use crate::fuse::caller::AnsweredCall;
use crate::fuse::followed_nodes::{Answering, Claim};
use crate::fuse::own_calls::remembered_size;
use crate::fuse::settle::{Means, Settle};
use crate::kernel::sizes::{Caller, Holder, RememberedSize, Update};

/// Stands for an unanswered request whose caller has the inode lock. Drop it before a program's request is answered,
/// unless the answer is an update.
pub struct InodeLock {
    sizes: Arc<Sizes>,
    pub(super) node: u64,
    pub(super) request: u64,
    caller: Caller,
    settle: Option<Settle>,
    /// The request that has the lock, as the kernel knows it. A barrier has none.
    answering: Option<Answering>,
}

/// Keeps other hosts from writing until the kernel has acted on an answer, for which it zeroes part of a page. Drop it once
/// that answer has left.
pub struct Zeroing {
    lock: InodeLock,
    keeper: Option<LeaseKeeper>,
}

impl Sizes {
    /// For a request that the kernel makes only under the lock.
    pub fn held_by(self: &Arc<Self>, node: u64, request: InHeader) -> Result<InodeLock> {
        let mut lock = self.hold(node, request.unique, Caller::Thread(request.pid), None)?;
        lock.answering = Some(Answering::on_this_thread(request));
        Ok(lock)
    }

    /// Runs `change` once no [barrier](Holder::Barrier) is in the way. Fails if that lasts long: the kernel may be waiting for
    /// a write-back, which a truncate holds up.
    pub fn past_barrier<T>(
        &self,
        node: u64,
        limit: Duration,
        change: impl Fn(&mut RememberedSize) -> T,
    ) -> Result<Option<T>> {
        let mut waited = Duration::ZERO;
        loop {
            match self.change(node, |it| (!it.is_barred()).then(|| change(it))) {
                Some(None) if waited < limit => pause().map(|()| waited += POLL_INTERVAL)?,
                Some(None) => return Err(Errno::IO),
                outcome => return Ok(outcome.flatten()),
            }
        }
    }

    /// For a lock whose holder is waiting for a page read.
    pub(super) fn try_to_bar(self: &Arc<Self>, node: u64) -> Option<InodeLock> {
        self.bar(node).filter(|_| !self.queue.has_write(node))
    }

    /// Puts up a [barrier](Holder::Barrier), unless anything else is going on.
    pub(super) fn bar(self: &Arc<Self>, node: u64) -> Option<InodeLock> {
        let request = self.next_settle.fetch_add(2, Relaxed);
        let barrier = InodeLock {
            sizes: self.clone(),
            node,
            request,
            caller: Caller::Mount,
            settle: None,
            answering: None,
        };
        self.change(node, |it| it.try_to_bar(request))?.then_some(barrier)
    }

    /// Takes the lock with a settle. A pause of this whole process hardly counts towards `limit`.
    pub fn try_lock(self: &Arc<Self>, node: u64, limit: Duration) -> Result<Option<InodeLock>> {
        self.lock_while(node, |waited| waited < limit)
    }

    pub(super) fn lock_while(
        self: &Arc<Self>,
        node: u64,
        may_wait: impl Fn(Duration) -> bool,
    ) -> Result<Option<InodeLock>> {
        const STEP: Duration = Duration::from_millis(1);
        if self.is_quiescing.load(Relaxed) {
            return Ok(None);
        }
        let (have_writes_ended, mut waited) = (self.queue.watch(node), Duration::ZERO);
        let settle = self.settles.begin(node, Means::Chown)?;
        while !settle.await_request(STEP)? {
            waited += STEP;
            if !may_wait(waited) {
                return Ok(None);
            }
        }
        let lock = self.hold(node, self.next_settle.fetch_add(2, Relaxed), Caller::Mount, Some(settle))?;
        if have_writes_ended() {
            self.change(node, RememberedSize::forget_writes);
        }
        Ok(Some(lock))
    }

    /// Has another thread hold the lock until the writes in flight have ended. No append can then be at a passed size. If they
    /// take long, those sizes stay, and the next write that meets one asks again.
    pub fn forget_passed_soon(self: &Arc<Self>, node: u64) {
        const MAX_WAIT: Duration = Duration::from_millis(250);
        if !self.forgetting.lock().insert(node) {
            return;
        }
        let sizes = self.clone();
        self.threads.run(move || {
            let have_writes_ended = sizes.queue.watch(node);
            if let Ok(Some(_lock)) = sizes.try_lock(node, MAX_WAIT) {
                let began = Instant::now();
                while sizes.queue.has_write(node) && began.elapsed() < MAX_WAIT {
                    std::thread::sleep(POLL_INTERVAL);
                }
                if have_writes_ended() {
                    sizes.change(node, RememberedSize::forget_writes);
                }
            }
            sizes.forgetting.lock().remove(&node);
        });
    }

    fn hold(
        self: &Arc<Self>,
        node: u64,
        request: u64,
        caller: Caller,
        settle: Option<Settle>,
    ) -> Result<InodeLock> {
        const MAX_WAIT_FOR_BARRIER: Duration = Duration::from_secs(30);
        self.past_barrier(node, MAX_WAIT_FOR_BARRIER, |it| it.hold(Holder::Other { request }))?;
        let answering = settle.as_ref().and_then(Settle::answering);
        Ok(InodeLock { sizes: self.clone(), node, request, caller, settle, answering })
    }

    /// Returns whether the kernel has finished acting on the answer to `request`, within about `limit`.
    ///
    /// The next holder of the lock proves that. But a call that gets the lock ahead of the settle may not show that it has it,
    /// and may be waiting for whoever waits here. So the answered thread is watched too.
    pub(super) fn await_update(self: &Arc<Self>, node: u64, request: u64, limit: Duration) -> Result<bool> {
        let caller = || match self.look(node, RememberedSize::update) {
            Update::Answered { request: answered, caller } if answered == request => Some(caller),
            _ => None,
        };
        let (began, mut call) = (Instant::now(), None);
        while let Some(found) = caller() {
            if began.elapsed() >= limit {
                return Ok(false);
            } else if let Caller::Thread(thread) = found
                // The answer has left.
                && !self.look(node, RememberedSize::is_held)
            {
                let call = call.get_or_insert_with(|| AnsweredCall::of(thread));
                let is_awaited = || caller().is_some() && !call.has_returned();
                if !is_awaited()
                    || self
                        .lock_while(node, |it| it < BRIEF_WAIT && is_awaited())
                        .is_ok_and(|it| it.is_some())
                {
                    self.change(node, |it| it.finish(request));
                    break;
                }
            }
            pause()?;
        }
        Ok(true)
    }

    /// One round of a long wait for an update. Watching takes a settle's thread and much polling, and hundreds of calls may be
    /// waiting. So one of them watches, and the others sleep.
    pub(super) fn await_slow_update(self: &Arc<Self>, node: u64, request: u64) -> Result<bool> {
        const ROUND: Duration = Duration::from_millis(20);
        if !self.watched.lock().insert(node) {
            return pause_for(ROUND).and_then(|()| self.await_update(node, request, Duration::ZERO));
        }
        let outcome = self.await_update(node, request, ROUND);
        self.watched.lock().remove(&node);
        outcome
    }

    /// Call once a file is open, and before it is followed. See [`KernelFile::must_precede_open`].
    ///
    /// [`KernelFile::must_precede_open`]: crate::kernel::file::KernelFile::must_precede_open
    pub fn admit_open(self: &Arc<Self>, node: u64) -> Result<()> {
        if let Some((true, update)) =
            self.files.look(node, |file| (file.must_precede_open, file.size.update()))
        {
            if let Update::Answered { request, .. } = update {
                self.await_update(node, request, Duration::MAX)?;
            }
            self.files.change(node, |file| {
                file.must_precede_open = file.size.is_held() || file.size.update() != Update::None
            });
        }
        Ok(())
    }
}

impl InodeLock {
    /// The update under this lock will be the answer to `request`.
    pub(super) fn stand_in_for(&mut self, request: InHeader) {
        (self.caller, self.answering) =
            (Caller::Thread(request.pid), Some(Answering::on_this_thread(request)));
    }

    /// Asks the kernel for its size, unless that is known.
    pub fn measure(&self) -> Result<()> {
        if self.sizes.look(self.node, |it| !it.is_exact()) {
            let size = remembered_size(self.node)?;
            self.sizes.change(self.node, |it| it.measure(size));
        }
        Ok(())
    }

    /// Finds out whether a truncate can overtake a write. If so, later writes must raise the size themselves for a while.
    /// `await_queue` waits, while its argument allows, until the kernel has handed out the requests that it has queued.
    pub fn look_for_writes(&self, await_queue: impl FnOnce(&dyn Fn() -> bool) -> bool) {
        let (queue, began) = (&self.sizes.queue, Instant::now());
        let (have_writes_ended, may_wait) = (queue.watch(self.node), || began.elapsed() < BRIEF_WAIT);
        if await_queue(&may_wait) && may_wait() {
            while queue.has_write(self.node) && may_wait() {
                std::thread::sleep(POLL_INTERVAL);
            }
            if have_writes_ended() {
                self.sizes.change(self.node, RememberedSize::note_no_writes);
            }
        }
    }

    /// See [`RememberedSize::begin_resize`].
    pub fn begin_resize(&self) -> bool {
        self.sizes.change(self.node, RememberedSize::begin_resize) == Some(true)
    }

    /// Returns `found` with the size that the kernel has already, which must have been [measured](Self::measure). The kernel
    /// then touches no page.
    pub fn keep_size(&self, found: Attributes) -> Attributes {
        Attributes { size: self.decide(self.caller, None, self.answering).unwrap_or(found.size), ..found }
    }

    /// Returns the size for the answer. `fetched` must be from after [`Self::begin_resize`].
    pub fn resize(&self, fetched: u64) -> u64 {
        self.decide(self.caller, Some(fetched), self.answering).unwrap_or(fetched)
    }

    /// For an answer that has no size, and makes the kernel zero a range of pages.
    pub fn punch(&self) {
        self.answer_as(self.caller, None);
    }

    /// `None` if the node is no regular file.
    pub(super) fn answer_as(&self, caller: Caller, fetched: Option<u64>) -> Option<u64> {
        self.decide(caller, fetched, None)
    }

    /// The answer to `update` is one whose size the kernel always applies.
    fn decide(&self, caller: Caller, fetched: Option<u64>, update: Option<Answering>) -> Option<u64> {
        let claim = update.map(|answering| (Claim::Update, answering));
        loop {
            match self
                .sizes
                .files
                .claim_answer(self.node, claim, |it| it.answer(self.request, caller, fetched))?
            {
                None => std::thread::sleep(POLL_INTERVAL),
                size => return size,
            }
        }
    }

    /// Whether the kernel could zero or discard a page that is read after the answer, so that a [`LeaseKeeper`] is needed.
    /// `is_inside_a_page` says whether the zeros begin or end there.
    pub fn needs_keeper(&self, is_inside_a_page: bool) -> bool {
        let has_pages = self.sizes.files.change(self.node, |file| {
            file.must_precede_open |= is_inside_a_page;
            file.zeroing_request = is_inside_a_page.then_some(self.request);
            file.has_pages
        });
        (is_inside_a_page || has_pages == Some(true))
            && self.sizes.client.is_following(self.sizes.inode(self.node))
    }

    pub fn zeroing(self, keeper: Option<LeaseKeeper>) -> Zeroing {
        if self.sizes.look(self.node, |it| !matches!(it.update(), Update::Answered { .. })) {
            self.sizes.change(self.node, |it| it.release(self.request));
        }
        Zeroing { lock: self, keeper }
    }

    /// Answers the mount's own settle, and returns once the kernel has applied `attributes`.
    pub fn apply(mut self, attributes: Attributes) -> Result<()> {
        let settle = self.settle.take().ok_or(Errno::INVAL)?;
        self.sizes.change(self.node, |it| it.release(self.request));
        let outcome = settle.apply(attr_reply(attributes));
        self.sizes.change(self.node, |it| it.finish(self.request));
        outcome
    }
}

impl Drop for InodeLock {
    fn drop(&mut self) {
        self.sizes.change(self.node, |it| it.release(self.request));
    }
}

impl Drop for Zeroing {
    fn drop(&mut self) {
        let Some(keeper) = self.keeper.take() else { return };
        let (sizes, node, request) = (self.lock.sizes.clone(), self.lock.node, self.lock.request);
        // Nothing interrupts this wait, so it cannot fail.
        self.lock.sizes.threads.run(move || drop((sizes.await_update(node, request, Duration::MAX), keeper)));
    }
}
