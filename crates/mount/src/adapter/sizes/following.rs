//! Keeps the remembered size of the files that are being read from falling behind other hosts' writes.
//!
//! The mount [follows](catena_client::Client::follow_size) those files, and another host's call waits for the raise,
//! unless the file [keeps growing](super::inflation). That call stops waiting when this host's session expires. So just before that, the sizes are *inflated*: every read then reaches the
//! mount, and waits until the host is back. If this process is not running then, [the supervisor](crate::fuse::followed_nodes)
//! inflates them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catena_client::{Handle, InodeId};
use catena_types::Moment;
use rustix::io::Result;

use super::{BRIEF_WAIT, Fetch, InodeLock, Sizes};
use crate::adapter::ToErrno;
use crate::fuse::caller;
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::sizes::RememberedSize;

const RESUME_INTERVAL: Duration = Duration::from_secs(1);
/// A small part of the time between the end of a session's pages and the end of its lease.
const INFLATE_INTERVAL: Duration = Duration::from_millis(100);
/// For all files together. The supervisor inflates the sizes soon after that.
const MAX_WAIT_FOR_LOCKS: Duration = Duration::from_millis(250);

/// Whether a handle that is opened with these flags follows its file.
pub fn follows(flags: i32) -> bool {
    matches!(flags & libc::O_ACCMODE, libc::O_RDONLY | libc::O_RDWR)
}

impl Sizes {
    pub(super) fn start_following(self: &Arc<Self>) -> std::io::Result<()> {
        let told = Arc::downgrade(self);
        self.client.on_new_size(move |inode, buffered_size| {
            let Some(sizes) = told.upgrade() else { return };
            let fetch = || match buffered_size() {
                Some(size) => Ok(size.max(sizes.client.published_attributes(inode)?.size)),
                None => sizes.client.size_to_follow(inode).map_or_else(|| sizes.client.size(inode), Ok),
            };
            if !sizes.inflate_if_growing(inode) && sizes.raise_all(inode, &fetch).is_err() {
                sizes.inflate(inode);
            }
        });
        let mut inherited = self.open_files().into_iter().filter(|&inode| self.client.is_following(inode));
        inherited.try_for_each(|inode| self.list(inode))?;
        self.repeat("resume-sizes", RESUME_INTERVAL, Self::resume)?;
        self.repeat("inflate-sizes", INFLATE_INTERVAL, Self::inflate_if_cut_off)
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
        if !self.client.follow_size_after(handle, || _ = self.inflate_if_growing(inode)).errno()? {
            return Ok(());
        }
        self.list(inode)?;
        if self.client.keeps_size_inflated(inode) { Ok(()) } else { self.catch_up(inode) }
    }

    /// Call once a handle of the file has been released.
    pub fn unfollow(&self, inode: InodeId, handle: Handle) {
        drop(self.exact_handles.lock().remove(&handle));
        for node in self.files.nodes().all(inode) {
            self.files.unlist_unless(node, || self.client.is_following(inode));
        }
    }

    fn list(&self, inode: InodeId) -> Result<()> {
        self.files.nodes().all(inode).into_iter().try_for_each(|node| self.files.list(node))
    }

    /// Records what the supervisor has inflated, for a successor that may not know its list.
    pub fn heed_supervisor(&self) {
        let nodes = self.open_files().into_iter().flat_map(|inode| self.files.nodes().all(inode));
        nodes.for_each(|node| _ = self.files.look(node, |_| ()));
    }

    pub(super) fn open_files(&self) -> BTreeSet<InodeId> {
        self.client.open_handles().into_iter().map(|(_, inode, _)| inode).collect()
    }

    /// Raises the remembered size to include every write that has returned.
    pub fn catch_up(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        self.raise_all(inode, &|| self.client.size(inode))
    }

    pub(super) fn raise_all(self: &Arc<Self>, inode: InodeId, fetch: Fetch) -> Result<()> {
        self.files.nodes().all(inode).into_iter().try_for_each(|node| self.raise(node, true, fetch))
    }

    fn inflate(self: &Arc<Self>, inode: InodeId) {
        self.inflate_while(inode, || true);
    }

    /// A lowering that begins after `is_needed` has been asked calls the inflation off.
    fn inflate_while(self: &Arc<Self>, inode: InodeId, is_needed: impl Fn() -> bool) {
        for node in self.files.nodes().all(inode) {
            let epoch = self.look(node, RememberedSize::epoch);
            if !is_needed() {
                return;
            }
            // This fails only if the kernel does not have the node.
            let _ = self.try_to_raise(node, (INFLATED_SIZE, epoch), true, Duration::ZERO);
        }
    }

    /// An append would take its position from the inflated size, so the `locks` of files that have an appender are held.
    fn inflate_if_cut_off(self: &Arc<Self>, (locks, searched): &mut (HashMap<u64, InodeLock>, Moment)) {
        self.files.followed.note_running();
        let began = Moment::now();
        let next_expiry = self.client.next_expiry_of_pages().unwrap_or_else(Moment::now);
        for (inode, has_appender) in self.client.files_that_may_miss_sizes() {
            let is_inflated = |node| self.look(node, RememberedSize::low) >= INFLATED_SIZE;
            let was_inflated = self.files.nodes().all(inode).into_iter().all(is_inflated);
            for node in self.files.nodes().all(inode) {
                // Only a write that is still in progress after the inflation lowers the size for the next.
                let is_in_time = || !self.may_be_inflated(node) && Moment::now() < began + MAX_WAIT_FOR_LOCKS;
                if has_appender
                    && !locks.contains_key(&node)
                    && (is_in_time() || !self.look(node, RememberedSize::is_held))
                    && let Ok(Some(lock)) =
                        self.lock_while(node, |waited| waited < BRIEF_WAIT || is_in_time())
                {
                    locks.insert(node, lock);
                }
            }
            // The host may have come back during the wait for the lock, and an append may have lowered the size again.
            self.inflate_while(inode, || !was_inflated || self.client.may_miss_sizes(inode));
        }
        self.files.followed.set_deadline(next_expiry + 5 * INFLATE_INTERVAL);
        for (node, lock) in locks.extract_if(|&node, _| !self.client.may_miss_sizes(self.inode(node))) {
            let (sizes, inode) = (self.clone(), self.inode(node));
            self.threads.run(move || _ = sizes.lower(lock, &|| sizes.size_if_heard(inode)));
        }
        if self.is_quiescing.load(Relaxed) {
            locks.clear();
        }
        // No signal ends a wait for the inode lock. An append that gets past it with a killed caller is refused.
        std::mem::take(&mut *self.awaited_by_the_killed.lock())
            .into_iter()
            .for_each(|inode| locks.retain(|&node, _| self.inode(node).0 != inode));
        if !locks.is_empty()
            && Moment::now() - *searched >= RESUME_INTERVAL
            && Arc::strong_count(&self.awaited_by_the_killed) == 1
        {
            *searched = Moment::now();
            let found = self.awaited_by_the_killed.clone();
            self.threads.run(move || {
                let inodes = caller::files_awaited_by_the_killed();
                *found.lock() = inodes;
            });
        }
    }

    /// Follows files again after an expiry or a takeover. Those that could not catch up stay `behind`.
    fn resume(self: &Arc<Self>, behind: &mut BTreeSet<InodeId>) {
        let were_behind = std::mem::take(behind);
        for inode in self.open_files() {
            self.inflate_again_soon(inode);
            let has_resumed = self.client.resume_following(inode).is_ok_and(|has_resumed| has_resumed);
            if (has_resumed || were_behind.contains(&inode))
                && self.raise_all(inode, &|| self.size_if_heard(inode)).is_err()
            {
                // A writer is silent. What it has not published may be lost, and a `stat` waits to find out.
                if self.raise_all(inode, &|| Ok(self.client.published_attributes(inode)?.size)).is_err() {
                    self.inflate(inode);
                }
                behind.insert(inode);
                continue;
            }
            for node in self.files.nodes().all(inode) {
                if self.look(node, RememberedSize::high) >= INFLATED_SIZE {
                    // The next round tries again.
                    let _ = self.try_to_lower(node, BRIEF_WAIT, &|| self.size_if_heard(inode));
                }
            }
        }
        self.files.followed.note_caught_up();
    }

    /// For a size that no program has asked for, and that therefore must not cost a silent writer its unsynced writes.
    pub fn size_if_heard(&self, inode: InodeId) -> catena_client::Result<u64> {
        self.client.getattr_if_heard(inode).map(|found| found.size)
    }
}
