//! Keeps the remembered size of the files that are being read in step with other hosts' writes and truncates.
//!
//! The mount [follows](catena_client::Client::follow_size) those files, and another host's call waits for the change. It stops
//! waiting when this host's session expires. So just before that, the sizes are [inflated](super::inflation).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catena_client::{Handle, InodeId, SizeNotice, in_parallel};
use catena_types::Moment;
use rustix::io::Result;

use super::inflation::{INFLATE_INTERVAL, SUPERVISORS_DELAY};
use super::{BRIEF_WAIT, Fetch, POLL_INTERVAL, Sizes};
use crate::adapter::ToErrno;
use crate::fuse::caller;
use crate::kernel::sizes::RememberedSize;

const RESUME_INTERVAL: Duration = Duration::from_secs(1);
/// Each file takes a few calls to meta, and its appends may be waiting.
const MAX_RESUMING_THREADS: usize = 32;
/// Most rounds find nothing to do, so a thread is started only for this many files.
const MIN_RESUMED_SHARE: usize = 1024;
/// A correction can need a lease or an inode lock that is free only once the other host's call has returned. It then finishes afterwards.
const MAX_WAIT_FOR_CORRECTION: Duration = Duration::from_millis(250);

/// A shortage of processor time hardly counts towards the limit.
fn await_correction(may_wait: impl Fn(Duration) -> bool) {
    let mut waited = Duration::ZERO;
    while waited < MAX_WAIT_FOR_CORRECTION && may_wait(waited) {
        std::thread::sleep(POLL_INTERVAL);
        waited += POLL_INTERVAL;
    }
}

/// Whether a handle that `thread` opens with these flags follows its file. The kernel goes by its own size for some reads, and
/// when it checks an append against `RLIMIT_FSIZE`.
pub fn must_follow(thread: u32, flags: i32) -> bool {
    matches!(flags & libc::O_ACCMODE, libc::O_RDONLY | libc::O_RDWR)
        || (flags & libc::O_APPEND != 0 && caller::has_file_size_limit(thread))
}

impl Sizes {
    pub(super) fn start_following(self: &Arc<Self>) -> std::io::Result<()> {
        if let Some(Moment(deadline)) = self.files.followed.deadline() {
            self.client.inherit_followed_until(Moment(deadline.saturating_sub(SUPERVISORS_DELAY)));
        }
        let told = Arc::downgrade(self);
        self.client.on_new_size(move |inode, notice| {
            told.upgrade().inspect(|sizes| sizes.answer_notice(inode, notice));
        });
        self.repeat("resume-sizes", RESUME_INTERVAL, Self::resume)?;
        self.repeat("inflate-sizes", INFLATE_INTERVAL, Self::inflate_if_cut_off)
    }

    /// Another host has changed the size, and its call waits for this.
    fn answer_notice(self: &Arc<Self>, inode: InodeId, notice: SizeNotice) {
        let (remembered, fetched) = (self.look(inode.0, RememberedSize::high), Cell::new(u64::MAX));
        let fetch = || match ((notice.published_size)(), (notice.buffered_size)()) {
            (Some(size), _) => Ok(size),
            (None, Some(size)) => Ok(size.max(self.client.published_attributes(inode)?.size)),
            (None, None) => self.client.size(inode).inspect(|&size| fetched.set(size)),
        };
        if self.raise_all(inode, &fetch).is_err() {
            return self.inflate(inode);
        }
        // The size may seem right, and a write or a raise from before the cut be about to make it too large.
        // A leader that is new, or of the previous release, does not say that the file was cut.
        if notice.was_cut || fetched.get() < remembered {
            self.lower_for_other_host(inode);
        }
        self.correct_owner.get().inspect(|correct| correct(inode));
    }

    fn lower_for_other_host(self: &Arc<Self>, inode: InodeId) {
        self.adjust_afresh(inode.0);
        let is_running = || self.adjusting.lock().contains_key(&inode.0);
        // A call of this host keeps the inode lock while it announces, and its round of notices begins only after this one.
        await_correction(|waited| is_running() && (waited < BRIEF_WAIT || !self.client.is_announcing(inode)));
    }

    /// Runs `correct` on another thread, for another host's call that must not wait long.
    pub fn correct_for_other_host(&self, correct: impl FnOnce() + Send + 'static) {
        let running = Arc::new(());
        let watched = Arc::downgrade(&running);
        self.threads.run(move || {
            correct();
            drop(running);
        });
        await_correction(|_| watched.strong_count() > 0);
    }

    fn repeat<State: Default + 'static>(
        self: &Arc<Self>,
        name: &str,
        interval: Duration,
        work: fn(&Arc<Self>, &mut State),
    ) -> std::io::Result<()> {
        let weak = Arc::downgrade(self);
        let repeat = move || {
            let mut state = State::default();
            while weak.upgrade().inspect(|sizes| work(sizes, &mut state)).is_some() {
                std::thread::sleep(interval);
            }
        };
        std::thread::Builder::new().name(name.into()).spawn(repeat).map(drop)
    }

    /// Follows the file through this handle from now on.
    pub fn follow(self: &Arc<Self>, inode: InodeId, handle: Handle) -> Result<()> {
        if self.client.follow_size(handle).errno()? { self.catch_up(inode) } else { Ok(()) }
    }

    /// Raises the remembered size to include every write that has returned.
    pub fn catch_up(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        self.raise_all(inode, &|| self.client.size(inode))
    }

    pub(super) fn raise_all(self: &Arc<Self>, inode: InodeId, fetch: Fetch) -> Result<()> {
        self.files.nodes().all(inode).into_iter().try_for_each(|node| {
            let fetched = self.fetch(node, fetch)?;
            self.verify(node, fetched.0);
            self.raise_from(node, fetched, true, fetch)
        })
    }

    /// Follows files again after an expiry or a takeover. Those that could not catch up stay `behind`.
    fn resume(self: &Arc<Self>, behind: &mut BTreeSet<InodeId>) {
        let open = BTreeSet::from_iter(self.client.open_handles().into_iter().map(|(_, inode, _)| inode));
        let open = Vec::from_iter(open);
        let shares =
            Vec::from_iter(open.chunks(open.len().div_ceil(MAX_RESUMING_THREADS).max(MIN_RESUMED_SHARE)));
        let is_left = |inode: &InodeId| !self.resume_file(*inode, behind.contains(inode));
        let left = in_parallel(&shares, |share| Vec::from_iter(share.iter().copied().filter(is_left)));
        *behind = left.into_iter().flatten().collect();
        self.files.followed.note_caught_up();
    }

    /// Returns whether the file has caught up.
    fn resume_file(self: &Arc<Self>, inode: InodeId, was_behind: bool) -> bool {
        let has_resumed = self.client.resume_following(inode).is_ok_and(|has_resumed| has_resumed);
        let (nodes, fetched) = (self.files.nodes().all(inode), Cell::new(u64::MAX));
        let fetch = || self.size_if_heard(inode).inspect(|&size| fetched.set(size));
        let mut remembered = None;
        if has_resumed || was_behind {
            let distrust = |&node| self.change(node, RememberedSize::distrust_fetches);
            remembered = nodes.iter().filter_map(distrust).max();
            if self.raise_all(inode, &fetch).is_err() {
                // A writer is silent. What it has not published may be lost, and a read must wait to find out.
                self.inflate(inode);
                return false;
            }
        }
        let (was_cut, mut has_caught_up) = (Some(fetched.get()) < remembered, true);
        for node in nodes {
            // If a lowering fails, the next round tries again.
            if self.may_be_inflated(node) {
                let _ = self.try_to_lower(node, BRIEF_WAIT, &fetch);
            } else if was_cut {
                has_caught_up &= self.try_to_lower(node, BRIEF_WAIT, &fetch) == Ok(true);
            }
        }
        has_caught_up
    }

    /// For a size that no program has asked for, and that therefore must not cost a silent writer its unsynced writes.
    pub(super) fn size_if_heard(&self, inode: InodeId) -> catena_client::Result<u64> {
        match self.client.getattr_if_heard(inode) {
            // No other host buffers writes to a file that has an appender, so a silent one hides no growth.
            Err(_) if self.client.has_appender(inode) => self.client.published_attributes(inode),
            found => found,
        }
        .map(|found| found.size)
    }
}
