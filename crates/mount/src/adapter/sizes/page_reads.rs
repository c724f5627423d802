//! Fits the remembered size to a read that fills the kernel's pages.
//!
//! The kernel crops write-backs at its own size, so that must not be too small. It fills a short answer up with zeros, and
//! `sendfile` gives those out as far as that size, so it must not be too large either.
//!
//! Whoever has the inode lock may be waiting for these very pages. So nothing here waits long: the read lets go of its lease
//! and its turn, and starts again.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use catena_client::Interrupt;
use rustix::io::{Errno, Result};

use super::{BRIEF_WAIT, InodeLock, POLL_INTERVAL, Sizes, is_inside_a_page, pause};
use crate::adapter::ToErrno;
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{AnsweredCall, is_runnable};
use crate::fuse::followed_nodes::{Answering, Claim};
use crate::fuse::own_calls::remembered_size;
use crate::fuse::paused::Pause;
use crate::kernel::lease_waits::may_be_one_folio;
use crate::kernel::sizes::{Caller, RememberedSize, Step, Update};
use crate::memory::ReadData;

/// After this many attempts, a holder of the inode lock that has made no request is taken to be waiting for the read.
const MAX_BLOCKED_ATTEMPTS: u32 = 25;
/// The same, about two seconds, for a fault inside the file that waits only for the mount.
const MAX_BLOCKED_ATTEMPTS_OF_FAULT: u32 = 1000;
/// How long a read that waits for the followers may hold up this host's truncate or punch. A dead follower has expired by then.
/// A living one is probably waiting for that very call. The count starts again after an outage of meta, which no failure would end.
const MAX_UPDATE_HELD_UP: Duration = Duration::from_secs(15);

/// One page read's attempts.
pub struct PageFit<'sizes> {
    sizes: &'sizes Arc<Sizes>,
    node: u64,
    bytes: Range<u64>,
    blocked_attempts: u32,
    max_blocked_attempts: u32,
    /// The kernel is about to zero the pages from here on.
    zeroed_from: Option<u64>,
    /// The last update that was in the way: its request, and its caller.
    watched: Option<(u64, AnsweredCall)>,
    /// The file's end, if the kernel's size lies past it, and the pause that keeps `sendfile` from the zeros in between.
    padded: Option<(u64, Pause)>,
    /// [`RememberedSize::inflations`] before the size was last compared with the file's end.
    inflations: u64,
}

impl<'sizes> PageFit<'sizes> {
    pub fn new(sizes: &'sizes Arc<Sizes>, node: u64, bytes: Range<u64>) -> Self {
        sizes.page_reads.lock().push((node, bytes.clone()));
        Self {
            sizes,
            node,
            bytes,
            blocked_attempts: 0,
            max_blocked_attempts: MAX_BLOCKED_ATTEMPTS,
            zeroed_from: None,
            watched: None,
            padded: None,
            inflations: 0,
        }
    }

    /// Call before each attempt, since that can wait for a process which the last one has paused.
    pub fn begin_attempt(&mut self) {
        self.padded = None;
    }

    /// Waits until other hosts' kernels have the size that these pages show, in a file of `size` bytes. Returns false if the read
    /// must start again, because its lease is wanted, perhaps by one of those hosts.
    pub fn await_followers(&self, size: u64) -> Result<bool> {
        let Self { sizes, node, .. } = *self;
        let (inode, end) = (sizes.inode(node), size.min(self.bytes.end));
        if !sizes.client.may_be_ahead_of_followers(inode, end) {
            return Ok(true);
        }
        let (interrupt, (finish, finished)) = (Interrupt::default(), sync_channel(1));
        let (client, guard) = (sizes.client.clone(), interrupt.clone());
        sizes
            .threads
            .run(move || _ = finish.send(guard.guard(|| client.await_followers(inode, end).errno())));
        let mut held_up = Duration::ZERO;
        let mut wait = || loop {
            if let Ok(outcome) = finished.recv_timeout(BRIEF_WAIT) {
                return outcome.map(|()| true);
            } else if sizes.client.are_pages_leaving(inode) {
                return Ok(false);
            }
            if !sizes.client.can_hear_followers(inode) {
                held_up = Duration::ZERO;
            } else if let Update::Answered { request, .. } = sizes.look(node, RememberedSize::update)
                && !sizes.await_update(node, request, BRIEF_WAIT)?
            {
                held_up += 2 * BRIEF_WAIT;
            }
            if held_up > MAX_UPDATE_HELD_UP {
                tracing::warn!(%inode, "a page read fails, because a truncate waits for it while it waits for another host");
                return Err(Errno::INTR);
            }
            pause()?;
        };
        let outcome = wait();
        interrupt.raise();
        outcome
    }

    /// Call under the lease, before reading from a file of `size` bytes. Returns false if the read must start again.
    pub fn reach(&mut self, size: u64) -> Result<bool> {
        let Self { sizes, node, .. } = *self;
        self.zeroed_from = None;
        sizes.files.change(node, |file| file.paged_size = size);
        // `getattr` may ask meta, and so wait for a recall that waits for this read.
        let fetched =
            sizes.fetch(node, &|| Ok(sizes.client.published_attributes(sizes.inode(node))?.size))?;
        if sizes.try_to_raise(node, fetched, false, BRIEF_WAIT)? == Step::Done {
            return Ok(true);
        }
        // A truncate waits for the pages. One that extends the file may do so before it applies its size, to zero from the old.
        let is_answered = matches!(sizes.look(node, RememberedSize::update), Update::Answered { .. });
        let answered = sizes.look(node, RememberedSize::low);
        let remembered = remembered_size(node)?.min(answered);
        if is_answered && answered >= size.min(self.bytes.end) {
            self.zeroed_from = Some(remembered);
            return Ok(true);
        }
        let is_inside = self.bytes.start < remembered;
        // The file has grown since a truncate that could keep no lease, and the kernel would zero the new bytes.
        let would_be_zeroed = sizes.files.look(node, |file| {
            matches!(file.size.update(), Update::Answered { request, .. } if Some(request) == file.zeroing_request)
        });
        self.try_again(|_| is_inside && would_be_zeroed != Some(true))
    }

    /// Call under the lease, once the bytes have been read. Returns false if the read must start again.
    ///
    /// `pause_senders` is for a page that must be given although the kernel's size is too large. It succeeds only if no call can
    /// then take the page from the cache.
    pub fn end(&mut self, filled: &ReadData, pause_senders: impl FnOnce() -> Option<Pause>) -> Result<bool> {
        let Self { sizes, node, .. } = *self;
        let end = self.bytes.start + filled.length() as u64;
        if end < self.bytes.end {
            self.inflations = sizes.look(node, RememberedSize::inflations);
        }
        if let Some(from) = self.zeroed_from.filter(|&from| from < end)
            && filled.joined()[from.saturating_sub(self.bytes.start) as usize..].iter().any(|&byte| byte != 0)
        {
            return self.try_again(|_| false);
        }
        let may_be_longer = |it: &RememberedSize| it.high() > end || it.update() != Update::None;
        if end == self.bytes.end || !sizes.look(node, may_be_longer) || remembered_size(node)? <= end {
            return Ok(true);
        }
        if self.blocked_attempts > 0 {
            // An earlier update may have finished unnoticed.
            if let Update::Answered { request, caller } = sizes.look(node, RememberedSize::update)
                && !sizes.await_update(node, request, POLL_INTERVAL)?
                && let Caller::Thread(thread) = caller
                && self.needs_only_a_core(request, thread)
            {
                return pause().map(|()| false);
            }
            sizes.lower_without_lock(node);
        }
        let is_inside = end > self.bytes.start;
        // The mount's own lowering ends by itself. A program's answered call may be waiting for this page.
        let is_call = matches!(
            sizes.look(node, RememberedSize::update),
            Update::Answered { caller: Caller::Thread(_), .. }
        );
        let is_patient = is_inside && !is_call && may_be_one_folio(&self.bytes);
        self.max_blocked_attempts =
            if is_patient { MAX_BLOCKED_ATTEMPTS_OF_FAULT } else { MAX_BLOCKED_ATTEMPTS };
        self.try_again(|fit| {
            fit.padded = is_inside.then(pause_senders).flatten().map(|pause| (end, pause));
            fit.padded.is_some()
        })
    }

    /// Call last before the read is answered with `filled`. Returns false if it must start again, because the supervisor has begun
    /// to inflate the size since [`Self::end`] found that right. The kernel would take the zeros after a last page's end for data.
    pub fn claim(&self, request: InHeader, filled: &ReadData) -> bool {
        let claim = || Some((Claim::LastPage, Answering::on_this_thread(request)));
        let is_unchanged = |it: &mut RememberedSize| (it.inflations() == self.inflations).then_some(());
        self.bytes.start + filled.length() as u64 >= self.bytes.end
            || self.sizes.files.claim_answer(self.node, claim(), is_unchanged) != Some(None)
    }

    /// Whether the caller of an update may still be in that call, but waits for no page. It is safe to wait for such a thread.
    fn needs_only_a_core(&mut self, request: u64, thread: u32) -> bool {
        let Self { sizes, node, .. } = *self;
        if sizes.look(node, RememberedSize::is_held) || !is_runnable(thread) {
            return false;
        }
        // It takes many attempts to see that a thread runs its own code again.
        self.watched.take_if(|(watched, _)| *watched != request);
        let (_, call) = self.watched.get_or_insert_with(|| (request, AnsweredCall::of(thread)));
        let has_returned = call.has_returned();
        if has_returned {
            sizes.change(node, |it| it.finish(request));
        }
        !has_returned
    }

    /// If the read is in the way of the settle, it fails: the kernel repeats read-ahead by itself, and past the end `SIGBUS` is
    /// right. Only a fault inside the file `must_succeed`. Its page is right for a mapping.
    fn try_again(&mut self, must_succeed: impl FnOnce(&mut Self) -> bool) -> Result<bool> {
        let Self { sizes, node, .. } = *self;
        sizes.adjust_soon(node);
        std::thread::sleep(Duration::from_millis(1));
        // A holder whose settle has been answered waits for the kernel, and so perhaps for this page.
        let is_working = |it: &RememberedSize| {
            it.is_held() && !matches!(it.update(), Update::Answered { caller: Caller::Mount, .. })
        };
        let is_served = sizes.look(node, is_working)
            || sizes.queue.has_write(node) && !sizes.look(node, RememberedSize::is_held);
        self.blocked_attempts += u32::from(!is_served && sizes.settles.is_blocked(node));
        if self.blocked_attempts < self.max_blocked_attempts {
            pause().map(|()| false)
        } else if may_be_one_folio(&self.bytes) && must_succeed(self) {
            // Otherwise the kernel might take the end of a short answer for its size.
            sizes.device.drop_attributes(node);
            Ok(true)
        } else {
            Err(Errno::INTR)
        }
    }
}

impl Drop for PageFit<'_> {
    fn drop(&mut self) {
        if let Some((end, pause)) = self.padded.take() {
            let (files, node) = (self.sizes.files.clone(), self.node);
            // The drop waits for the answer, and then comes after the call that was waiting for the page.
            self.sizes.threads.run(move || {
                while files.drop_for_change(vec![node], &(end..end + 1)).is_err() {
                    std::thread::sleep(BRIEF_WAIT);
                }
                drop(pause);
            });
        }
        let mut reads = self.sizes.page_reads.lock();
        let own = reads.iter().position(|(node, bytes)| (*node, bytes) == (self.node, &self.bytes));
        own.map(|index| reads.swap_remove(index));
    }
}

impl Sizes {
    /// Whether the kernel, if it were told that `zeroed` has been zeroed, would keep the inode lock while it waits for a read of
    /// the file's last page, which needs that lock to lower the size. That read could only fail or give zeros, so the
    /// zeroing must fail instead. It leaves the file at least `min_size` bytes long.
    pub fn would_block_last_page(
        &self,
        lock: &InodeLock,
        zeroed: &Range<u64>,
        min_size: u64,
    ) -> Result<bool> {
        let (node, page) = (lock.node, rustix::param::page_size() as u64);
        let is_being_read = |wanted: &Range<u64>| {
            let reads = self.page_reads.lock();
            reads
                .iter()
                .any(|(other, bytes)| *other == node && bytes.start < wanted.end && wanted.start < bytes.end)
        };
        if !is_being_read(zeroed) {
            return Ok(false);
        }
        lock.measure()?;
        // `getattr` could wait for a recall, which waits for the caller's keeper.
        let size = self.client.published_attributes(self.inode(node)).errno()?.size.max(min_size);
        Ok(size < self.look(node, RememberedSize::high)
            && is_inside_a_page(size)
            && (zeroed.start / page..zeroed.end.div_ceil(page)).contains(&(size / page))
            && is_being_read(&(size..size + 1)))
    }
}
