//! Raises the remembered size of the files that are being read, when another host extends them, or this host does so
//! through another of their nodes.
//!
//! The kernel ends an asynchronous read, a copy or a mapping at that size without a request. So the mount
//! [follows](Client::follow_size) those files, and the other host's call waits for the raise. The sizes are also fetched
//! once a second, since nothing is announced by the previous release, or to a host that is cut off.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use catena_client::{Attributes, Client, Handle, InodeId};
use parking_lot::RwLock;
use rustix::io::Errno;

use super::ToErrno;
use crate::fuse::own_calls::{InodeLock, InodeLocks, remembered_size};
use crate::kernel::file::LastPart;
use crate::kernel::files::Files;

const INTERVAL: Duration = Duration::from_secs(1);
/// How long a raise waits for the kernel's inode lock while a write or a truncate is being served. That call may have the
/// lock, and be waiting for the host that waits for the raise.
const MAX_WAIT_FOR_CALL: Duration = Duration::from_millis(10);
const MAX_WAIT_FOR_LOCK: Duration = Duration::from_secs(1);

/// Follows the sizes of open files, until it is dropped.
pub struct Growth {
    client: Client,
    files: Arc<Files>,
    /// Shared while a size is raised. A handover takes it, since a successor must know every size.
    pub raising: RwLock<()>,
    /// Set while a handover keeps requests from being received, including the one that takes an inode lock.
    pub is_quiescing: AtomicBool,
    pub inode_locks: Arc<InodeLocks>,
}

/// Whether a handle that is opened with these flags follows its file.
pub fn follows(flags: i32) -> bool {
    matches!(flags & libc::O_ACCMODE, libc::O_RDONLY | libc::O_RDWR)
}

impl Growth {
    pub fn start(client: Client, files: Arc<Files>) -> std::io::Result<Arc<Self>> {
        let growth = Arc::new(Self {
            client,
            files,
            raising: RwLock::default(),
            is_quiescing: AtomicBool::new(false),
            inode_locks: Arc::default(),
        });
        let (told, weak): (Weak<Self>, _) = (Arc::downgrade(&growth), Arc::downgrade(&growth));
        growth.client.on_new_size(move |inode, buffered_size| {
            told.upgrade().iter().for_each(|growth| growth.raise_to_announced(inode, buffered_size))
        });
        let repeat = move || {
            let mut behind = BTreeSet::new();
            while weak.upgrade().inspect(|growth| behind = growth.poll_open_files(&behind)).is_some() {
                std::thread::sleep(INTERVAL);
            }
        };
        std::thread::Builder::new().name("growth".into()).spawn(repeat).map(|_| growth)
    }

    /// Follows the file through this handle from now on. A failure is made good by the next poll.
    pub fn follow(&self, inode: InodeId, handle: Handle) {
        if self.client.follow_size(handle).is_ok_and(|has_begun| has_begun) {
            self.catch_up(inode);
        }
    }

    /// Raises the remembered size to include every write that has returned.
    pub fn catch_up(&self, inode: InodeId) {
        self.raise(inode, None, true, || self.client.getattr(inode), || false);
    }

    /// Call before answering a call through `node` that may have extended the file. `getattr` must include that call.
    pub fn raise_aliases(
        &self,
        inode: InodeId,
        node: u64,
        getattr: impl Fn() -> catena_client::Result<Attributes>,
    ) {
        // A handle that begins to follow later catches up by itself.
        if self.files.has_aliases(inode, node) && self.client.is_following(inode) {
            self.raise(inode, Some(node), true, getattr, || false);
        }
    }

    fn raise_to_announced(&self, inode: InodeId, buffered_size: &dyn Fn() -> Option<u64>) {
        if let Some(size) = buffered_size() {
            let with_size =
                |published: Attributes| Attributes { size: published.size.max(size), ..published };
            let getattr = || self.client.published_attributes(inode).map(with_size);
            self.raise(inode, None, true, getattr, || buffered_size().is_none());
        }
        if buffered_size().is_none() {
            self.catch_up(inode);
        }
    }

    /// Call before a file is opened for writing, unless it is so already. The size that a hidden caller's truncate has left
    /// would otherwise stay possible, and a second truncate to it would be refused.
    pub fn repeat_doubtful_raise(&self, inode: InodeId, node: u64) {
        if self.files.await_hidden_update(node, || self.take_lock(node)) {
            self.catch_up(inode);
        }
    }

    /// A file that is open for writing is left out unless it is mapped, so that writers do not poll meta.
    ///
    /// No program has asked for these sizes, so they must not cost a silent writer its unsynced writes. Returns the files
    /// that could not catch up, which the next poll gets as `were_behind`.
    fn poll_open_files(&self, were_behind: &BTreeSet<InodeId>) -> BTreeSet<InodeId> {
        let mut behind = BTreeSet::new();
        let mut is_writable = BTreeMap::<InodeId, bool>::new();
        for (_, inode, options) in self.client.open_handles() {
            *is_writable.entry(inode).or_default() |= options.write;
        }
        for (inode, is_writable) in is_writable {
            if self.client.resume_following(inode).is_ok_and(|has_resumed| has_resumed)
                || self.files.may_have_lost_raise(inode)
                || were_behind.contains(&inode)
            {
                let has_failed = Cell::new(false);
                let getattr = || self.client.getattr_if_heard(inode).inspect_err(|_| has_failed.set(true));
                self.raise(inode, None, true, getattr, || false);
                if !has_failed.get() {
                    continue;
                }
                behind.insert(inode);
            }
            if behind.contains(&inode) || !is_writable || !self.files.nodes_with_pages(inode).is_empty() {
                self.raise(inode, None, false, || self.client.published_attributes(inode), || false);
            }
        }
        behind
    }

    /// Raises the remembered size to what `getattr` gives. `is_current` says that it includes the announced writes.
    /// `is_outdated` can call the raise off at the last moment. `extended` is the node through which this host is
    /// extending the file. That call has the node's inode lock, and its answer raises the node's size.
    fn raise(
        &self,
        inode: InodeId,
        extended: Option<u64>,
        is_current: bool,
        getattr: impl Fn() -> catena_client::Result<Attributes>,
        is_outdated: impl Fn() -> bool,
    ) {
        if self.files.nodes_to_raise(inode, u64::MAX).is_empty() || self.client.is_immutable(inode) {
            return;
        }
        let (fetched_after, is_meant) = (Instant::now(), |&node: &u64| Some(node) != extended);
        let Ok(found) = getattr() else { return };
        let (checked_at, mut short) = (Instant::now(), Vec::new());
        if is_current {
            self.files.void_smaller_sizes(inode, found.size, fetched_after);
            let remembered = |node| is_meant(&node).then(|| self.remembered_size(inode, node))?;
            short = self.files.check_min_sizes(inode, found.size, remembered);
        }
        let mut nodes = BTreeSet::from_iter(self.files.nodes_to_raise(inode, found.size));
        nodes.extend(&short);
        for node in nodes.into_iter().filter(is_meant) {
            // Another host's call has had the pages dropped already.
            if extended.is_some() {
                self.files.drop_last_page(node, found.size);
            }
            let _raising = self.raising.read();
            let fetch = || getattr().errno();
            let take_lock = || {
                let lock = self.exclude_writes(inode, node);
                if is_outdated() { Err(Errno::STALE) } else { Ok(lock) }
            };
            let short_at = short.contains(&node).then_some(checked_at);
            let _ = self.files.raise_for_other_host(node, short_at, fetch, take_lock);
        }
    }

    pub fn take_lock(&self, node: u64) -> Option<InodeLock> {
        let may_wait = |waited| {
            let limit = if self.files.is_resizing(node) { MAX_WAIT_FOR_CALL } else { MAX_WAIT_FOR_LOCK };
            waited < limit && !self.is_quiescing.load(Relaxed)
        };
        self.inode_locks.take(node, may_wait)
    }

    /// Without the lock, a later write at the old size is [ambiguous](crate::kernel::sizes).
    fn exclude_writes(&self, inode: InodeId, node: u64) -> Option<InodeLock> {
        let lock = self.client.is_open_for_writing(inode).then(|| self.take_lock(node))?;
        if lock.is_none() {
            // The raise is about to hide the answer. A call that has only just been answered may be about to end.
            self.is_call_unfinished(inode, node, |part| part.answered_at.elapsed() >= MAX_WAIT_FOR_LOCK);
        }
        lock
    }

    /// `None` also during a handover, which would leave the mount's own requests waiting.
    pub fn remembered_size(&self, _inode: InodeId, node: u64) -> Option<u64> {
        (!self.is_quiescing.load(Relaxed)).then(|| remembered_size(node))?
    }

    /// See [`Files::is_call_unfinished`].
    pub fn is_call_unfinished(
        &self,
        _inode: InodeId,
        node: u64,
        is_wanted: impl FnOnce(LastPart) -> bool,
    ) -> bool {
        let size = || remembered_size(node);
        self.files.is_call_unfinished(node, is_wanted, size)
    }
}
