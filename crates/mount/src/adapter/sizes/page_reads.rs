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

use super::{BRIEF_WAIT, POLL_INTERVAL, Sizes, pause};
use crate::adapter::ToErrno;
use crate::fuse::caller::{AnsweredCall, is_runnable};
use crate::fuse::own_calls::remembered_size;
use crate::kernel::lease_waits::may_be_one_folio;
use crate::kernel::sizes::{Caller, RememberedSize, Step, Update};
use crate::memory::ReadData;

/// After this many attempts, a holder of the inode lock that has made no request is taken to be waiting for the read.
const MAX_BLOCKED_ATTEMPTS: u32 = 25;

/// One page read's attempts.
pub struct PageFit<'sizes> {
    sizes: &'sizes Arc<Sizes>,
    node: u64,
    bytes: Range<u64>,
    blocked_attempts: u32,
    /// The kernel is about to zero the pages from here on.
    zeroed_from: Option<u64>,
    /// The last update that was in the way: its request, and its caller.
    watched: Option<(u64, AnsweredCall)>,
}

impl<'sizes> PageFit<'sizes> {
    pub fn new(sizes: &'sizes Arc<Sizes>, node: u64, bytes: Range<u64>) -> Self {
        Self { sizes, node, bytes, blocked_attempts: 0, zeroed_from: None, watched: None }
    }

    /// Waits until other hosts' kernels have the size that these pages show, in a file of `size` bytes.
    ///
    /// Those hosts may be waiting for this one's lease, or for its truncate, either of which waits for these pages. The read then
    /// goes ahead: see `journal/bugs/growth-seen-on-one-host-is-missed-on-another.md`.
    pub fn await_followers(&self, size: u64) -> Result<()> {
        let Self { sizes, node, .. } = *self;
        let (inode, end) = (sizes.inode(node), size.min(self.bytes.end));
        if !sizes.client.may_be_ahead_of_followers(inode, end) {
            return Ok(());
        }
        let (interrupt, (finish, finished)) = (Interrupt::default(), sync_channel(1));
        let (client, guard) = (sizes.client.clone(), interrupt.clone());
        sizes
            .threads
            .run(move || _ = finish.send(guard.guard(|| client.await_followers(inode, end).errno())));
        let wait = || loop {
            if let Ok(outcome) = finished.recv_timeout(BRIEF_WAIT) {
                return outcome;
            }
            let may_hold_up_update = match sizes.look(node, RememberedSize::update) {
                Update::Answered { request, .. } => !sizes.await_update(node, request, BRIEF_WAIT)?,
                _ => false,
            };
            if may_hold_up_update || sizes.client.are_pages_leaving(inode) {
                return Ok(());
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
        self.try_again(|| is_inside && would_be_zeroed != Some(true))
    }

    /// Call under the lease, once the bytes have been read. Returns false if the read must start again.
    pub fn end(&mut self, filled: &ReadData, may_be_fault: impl FnOnce() -> bool) -> Result<bool> {
        let Self { sizes, node, .. } = *self;
        let length = filled.length() as u64;
        let end = self.bytes.start + length;
        if let Some(from) = self.zeroed_from.filter(|&from| from < end)
            && filled.joined()[from.saturating_sub(self.bytes.start) as usize..].iter().any(|&byte| byte != 0)
        {
            return self.try_again(|| false);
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
        self.try_again(|| length > 0 && may_be_fault())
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
    /// right. Only a fault inside the file `must_succeed`. Its page is right for a mapping, and the settle drops it. Until then
    /// `sendfile` can give out its zeros: see `journal/bugs/sendfile-gives-zeros-beside-a-fault-and-a-punch.md`.
    fn try_again(&mut self, must_succeed: impl FnOnce() -> bool) -> Result<bool> {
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
        if self.blocked_attempts < MAX_BLOCKED_ATTEMPTS {
            pause().map(|()| false)
        } else if may_be_one_folio(&self.bytes) && must_succeed() {
            // Otherwise the kernel might take the end of a short answer for its size.
            sizes.device.drop_attributes(node);
            Ok(true)
        } else {
            Err(Errno::INTR)
        }
    }
}
