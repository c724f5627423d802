//! Raises the remembered size. Nothing else in the mount does.
//!
//! A raise would make the stores past the old end part of the file. They are gone by then: another host's growth has had all
//! pages dropped, and this host's [drops the last page](crate::kernel::files::Files::exposed_by) before it changes the file.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use rustix::io::{Errno, Result};

use super::seeks::MAX_WAIT_FOR_SEEKS;
use super::{BRIEF_WAIT, Fetch, Sizes, pause};
use crate::adapter::ToErrno;
use crate::fuse::own_calls::remembered_size;
use crate::kernel::file::is_inflation;
use crate::kernel::sizes::{RememberedSize, Step, Wanted};

/// How often a notification that has not returned is checked.
const CHECK_INTERVAL: Duration = Duration::from_micros(500);
/// A raise without the lock is as right as one with it, but more writes must then be inspected. This limit applies while the
/// mount serves no write that could be holding the lock.
pub(super) const MAX_WAIT_FOR_LOCK: Duration = Duration::from_millis(250);
/// About ten seconds. The kernel has a new node only once the caller of its `CREATE` has had a core.
const MAX_POLLS_FOR_NODE: u32 = 40_000;
/// About a second, after which a call counts as held up.
const QUICK_POLLS_FOR_UPDATE: u32 = 50;
/// A user can keep her truncate from a core for as long as she likes, and each call that waits for it takes a thread.
const MAX_HELD_UP: usize = 256;

impl Sizes {
    /// Returns once the kernel has at least the size that `fetch` gives. See [`Wanted`] for `is_urgent`.
    pub fn raise(self: &Arc<Self>, node: u64, is_urgent: bool, fetch: Fetch) -> Result<()> {
        self.raise_from(node, self.fetch(node, fetch)?, is_urgent, fetch)
    }

    /// Call before a raise to `size` that no later one would make up for. If the mount would skip it, because it believes that
    /// the kernel has that size already, this asks the kernel.
    pub(super) fn verify(&self, node: u64, size: u64) {
        if let Some(belief) = self.look(node, |it| it.unverified(size))
            && let Ok(found) = remembered_size(node)
            && self.change(node, |it| it.verify(belief, found)) == Some(false)
        {
            tracing::warn!(
                node,
                found,
                believed = belief.size,
                "the kernel has lost a size, which is raised again"
            );
        }
    }

    /// Returns the size, and the epoch before it.
    pub(super) fn fetch(&self, node: u64, fetch: Fetch) -> Result<(u64, u64)> {
        let epoch = self.look(node, RememberedSize::epoch);
        Ok((fetch().errno()?, epoch))
    }

    /// As [`Self::raise`], with the first fetch made.
    pub(super) fn raise_from(
        self: &Arc<Self>,
        node: u64,
        fetched: (u64, u64),
        is_urgent: bool,
        fetch: Fetch,
    ) -> Result<()> {
        self.raise_within(node, fetched, is_urgent, MAX_WAIT_FOR_LOCK, fetch)
    }

    pub(super) fn raise_within(
        self: &Arc<Self>,
        node: u64,
        mut fetched: (u64, u64),
        is_urgent: bool,
        max_wait_for_lock: Duration,
        fetch: Fetch,
    ) -> Result<()> {
        let (mut polls_for_node, mut polls_for_update) = (0..MAX_POLLS_FOR_NODE, 0..QUICK_POLLS_FOR_UPDATE);
        let mut held_up = None;
        loop {
            match self.try_to_raise(node, fetched, is_urgent, max_wait_for_lock) {
                Ok(Step::Done) => return Ok(()),
                Ok(Step::FetchAgain) => fetched = self.fetch(node, fetch)?,
                Err(Errno::NOENT) if !self.is_being_created(node) && polls_for_node.next().is_none() => {
                    return Err(Errno::IO);
                }
                Ok(Step::AwaitUpdate { request }) => {
                    while !self.await_slow_update(node, request)? {
                        if polls_for_update.next().is_none()
                            && held_up.is_none()
                            && !is_urgent
                            && Arc::strong_count(held_up.insert(self.held_up.clone())) > MAX_HELD_UP
                        {
                            return Err(Errno::IO);
                        }
                    }
                }
                Ok(_) | Err(Errno::NOENT) => pause()?,
                Err(errno) => return Err(errno),
            }
        }
    }

    /// Waits only briefly. Returns the step that it could not take, or [`Step::Done`].
    pub(super) fn try_to_raise(
        self: &Arc<Self>,
        node: u64,
        (size, epoch): (u64, u64),
        is_urgent: bool,
        max_wait_for_lock: Duration,
    ) -> Result<Step> {
        let is_writable = || self.client.is_open_for_writing(self.inode(node));
        let prefers_lock = !max_wait_for_lock.is_zero() && is_writable();
        let (mut wanted, mut _lock) = (Wanted { size, epoch, is_urgent, prefers_lock, measured: None }, None);
        let overtakes_seeks_at = LazyCell::new(|| Instant::now() + MAX_WAIT_FOR_SEEKS);
        loop {
            let changing = self.changing.read();
            let step = self.change(node, |it| it.pursue(wanted)).unwrap_or(Step::Done);
            let _changing = (step == Step::Raise).then_some(changing);
            match step {
                Step::AwaitUpdate { request } if self.await_update(node, request, BRIEF_WAIT)? => {}
                Step::TryLock => {
                    let limit = || if self.queue.has_write(node) { BRIEF_WAIT } else { max_wait_for_lock };
                    let may_wait = |waited| waited < limit() && !self.look(node, RememberedSize::is_held);
                    (_lock, wanted.prefers_lock) = (self.lock_while(node, may_wait).unwrap_or(None), false);
                }
                Step::AwaitSeek { request } => self.await_seek(node, request, *overtakes_seeks_at)?,
                Step::Measure => wanted.measured = Some(remembered_size(node).unwrap_or(0)),
                Step::Raise => {
                    let outcome = self.notify(node, size);
                    let is_writable = is_writable();
                    self.change(node, |it| it.end_raise(outcome.is_ok(), is_writable));
                    return outcome.map(|()| Step::Done);
                }
                step => return Ok(step),
            }
        }
    }

    /// The kernel sets the size, and then waits for the last page, whose read may be waiting for this raise.
    fn notify(&self, node: u64, size: u64) -> Result<()> {
        if is_inflation(size) {
            return self.device.raise_size(node, size);
        }
        let (device, (finish, finished)) = (self.device.clone(), sync_channel(1));
        self.threads.run(move || _ = finish.send(device.raise_size(node, size)));
        loop {
            match finished.recv_timeout(CHECK_INTERVAL) {
                Err(RecvTimeoutError::Timeout) if remembered_size(node).is_ok_and(|it| it >= size) => {
                    return Ok(());
                }
                Err(RecvTimeoutError::Timeout) => {}
                outcome => return outcome.unwrap_or(Err(Errno::IO)),
            }
        }
    }

    /// Makes the kernel's size differ from that of a `refused` write or truncate, so that its repetition shows what it is.
    /// If the file is no longer than that, the size is `invented`, until the next `stat`.
    pub fn move_past(self: &Arc<Self>, node: u64, refused: u64, invented: u64) -> Result<()> {
        self.raise(node, true, &|| self.client.size(self.inode(node)))?;
        if self.look(node, |it| it.may_be(refused)) {
            self.files.change(node, |file| file.refusals.invented_size = Some(invented));
            self.raise(node, true, &|| Ok(invented))?;
        }
        Ok(())
    }
}
