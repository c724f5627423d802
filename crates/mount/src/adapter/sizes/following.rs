//! Keeps the remembered size of the files that are being read from falling behind other hosts' writes.
//!
//! The mount [follows](catena_client::Client::follow_size) those files, and another host's call waits for the raise. It stops
//! waiting when this host's session expires. So just before that, the sizes are *inflated*: every read then reaches the
//! mount, and waits until the host is back.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catena_client::{Handle, InodeId};
use rustix::io::Result;

use super::{BRIEF_WAIT, Fetch, InodeLock, Sizes};
use crate::adapter::ToErrno;
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::sizes::RememberedSize;

const RESUME_INTERVAL: Duration = Duration::from_secs(1);
/// A small part of the time between the end of a session's pages and the end of its lease.
const INFLATE_INTERVAL: Duration = Duration::from_millis(100);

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
                None => sizes.client.size(inode),
            };
            if sizes.raise_all(inode, &fetch).is_err() {
                sizes.inflate(inode);
            }
        });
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
        if self.client.follow_size(handle).errno()? { self.catch_up(inode) } else { Ok(()) }
    }

    /// Raises the remembered size to include every write that has returned.
    pub fn catch_up(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        self.raise_all(inode, &|| self.client.size(inode))
    }

    pub(super) fn raise_all(self: &Arc<Self>, inode: InodeId, fetch: Fetch) -> Result<()> {
        self.files.nodes().all(inode).into_iter().try_for_each(|node| self.raise(node, true, fetch))
    }

    fn inflate(self: &Arc<Self>, inode: InodeId) {
        for node in self.files.nodes().all(inode) {
            let epoch = self.look(node, RememberedSize::epoch);
            // This fails only if the kernel does not have the node.
            let _ = self.try_to_raise(node, (INFLATED_SIZE, epoch), true, Duration::ZERO);
        }
    }

    /// An append would take its position from the inflated size, so the `locks` of files that have an appender are held.
    fn inflate_if_cut_off(self: &Arc<Self>, locks: &mut HashMap<u64, InodeLock>) {
        for (inode, has_appender) in self.client.files_that_may_miss_sizes() {
            for node in self.files.nodes().all(inode) {
                if has_appender
                    && !self.look(node, RememberedSize::is_held)
                    && let Ok(Some(lock)) = self.try_lock(node, BRIEF_WAIT)
                {
                    locks.insert(node, lock);
                }
            }
            self.inflate(inode);
        }
        for (node, lock) in locks.extract_if(|&node, _| !self.client.may_miss_sizes(self.inode(node))) {
            let (sizes, inode) = (self.clone(), self.inode(node));
            self.threads.run(move || _ = sizes.lower(lock, &|| sizes.size_if_heard(inode)));
        }
        if self.is_quiescing.load(Relaxed) {
            locks.clear();
        }
    }

    /// Follows files again after an expiry or a takeover. Those that could not catch up stay `behind`.
    fn resume(self: &Arc<Self>, behind: &mut BTreeSet<InodeId>) {
        let were_behind = std::mem::take(behind);
        for inode in BTreeSet::from_iter(self.client.open_handles().into_iter().map(|(_, inode, _)| inode)) {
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
    }

    /// For a size that no program has asked for, and that therefore must not cost a silent writer its unsynced writes.
    pub(super) fn size_if_heard(&self, inode: InodeId) -> catena_client::Result<u64> {
        self.client.getattr_if_heard(inode).map(|found| found.size)
    }
}
