//! Controls the size that the kernel remembers for each file. [`crate::kernel::sizes`] decides, and these modules act.
//!
//! - Too small a size ends `sendfile`, asynchronous reads and mappings without a request. So it is [raised](raise) before
//!   the call that extended the file returns: see [`following`]. It is also raised before a reply shows that
//!   the file is longer: see [`showing`].
//! - Too large a size misleads `FIONREAD` and the check of an append against `RLIMIT_FSIZE`, which send no request either.
//!   So a follower [lowers](lower) it before another host's truncate returns. That needs the inode lock, and may come late.
//!   So a page read, `lseek`, a lock or a `stat` that meets too large a size lowers it too.

mod creation;
mod following;
mod inflation;
mod lock;
mod lower;
mod page_reads;
mod raise;
mod seeks;
mod showing;
mod supervisor;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_client::{Attributes, Client, InodeId, Interrupt};
use catena_wire::ThreadPool;
use parking_lot::{Mutex, RwLock};
use rustix::io::{Errno, Result};

pub use self::following::must_follow;
pub use self::lock::{InodeLock, Zeroing};
pub use self::page_reads::PageFit;
use super::ToErrno;
use crate::fuse::Device;
use crate::fuse::abi::InHeader;
use crate::fuse::followed_nodes::{Answering, Claim};
use crate::fuse::own_calls::remembered_size;
use crate::fuse::queue::Queue;
use crate::fuse::settle::Settles;
use crate::kernel::files::Files;
use crate::kernel::sizes::{Caller, RememberedSize, Update};
use crate::workers::MAX_THREADS;

const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// How long a call that can do without the inode lock waits for it. Its own caller may be the one that has the lock.
const BRIEF_WAIT: Duration = Duration::from_millis(10);

pub struct Sizes {
    client: Client,
    files: Arc<Files>,
    device: Arc<Device>,
    pub settles: Arc<Settles>,
    pub queue: Queue,
    /// Called before another host's change to a followed file returns.
    pub correct_owner: OnceLock<Box<dyn Fn(InodeId) + Send + Sync>>,
    threads: Arc<ThreadPool>,
    /// Shared while the mount changes a size of its own accord. A handover takes it, since a successor must know every size.
    pub changing: RwLock<()>,
    /// Set while a handover keeps requests from being received, including those of settles.
    pub is_quiescing: AtomicBool,
    /// The nodes that are being [adjusted](Self::adjust_soon), and whether each must be adjusted once more.
    adjusting: Mutex<HashMap<u64, bool>>,
    /// The nodes whose passed sizes are being [forgotten](Self::forget_passed_soon).
    forgetting: Mutex<HashSet<u64>>,
    /// The files that are [catching up](Self::catch_up_soon), and whether each must fetch its size once more.
    catching_up: Mutex<HashMap<InodeId, bool>>,
    /// Each call that waits long for an update has a copy.
    held_up: Arc<()>,
    /// The nodes whose [slow update](Self::await_slow_update) some call is watching.
    watched: Mutex<HashSet<u64>>,
    /// The node and the bytes of each [page read](PageFit) that is being served.
    page_reads: Mutex<Vec<(u64, Range<u64>)>>,
    /// Stands for the request of the next settle. It is odd, and the kernel's numbers are even.
    next_settle: AtomicU64,
}

impl Sizes {
    /// Follows the sizes of open files, until the result is dropped.
    pub fn start(client: Client, files: Arc<Files>, device: Arc<Device>) -> std::io::Result<Arc<Self>> {
        let (settles, queue, changing, is_quiescing, adjusting, forgetting, held_up, watched) =
            Default::default();
        let (next_settle, threads) = (AtomicU64::new(1), ThreadPool::new("sizes", MAX_THREADS));
        let sizes = Arc::new(Self {
            client,
            files,
            device,
            settles,
            queue,
            correct_owner: OnceLock::new(),
            threads,
            changing,
            is_quiescing,
            adjusting,
            forgetting,
            catching_up: Mutex::default(),
            held_up,
            watched,
            page_reads: Mutex::default(),
            next_settle,
        });
        sizes.start_following().map(|()| sizes)
    }

    /// Fetches the attributes for a `GETATTR`. Call [`Self::void_unless_same`] before they are sent.
    ///
    /// While a thread truncates or allocates, some kernels give `stat` the smaller of the reply's size and their own. Such a
    /// call can begin after the reply has left, so the kernel must have at least that size by then.
    pub fn stat(self: &Arc<Self>, node: u64) -> Result<Attributes> {
        let inode = self.inode(node);
        // A voided reply would void that of an `lseek`'s settle too.
        let is_settling =
            |it: &RememberedSize| matches!(it.update(), Update::Answered { caller: Caller::Mount, .. });
        while self.look(node, |it| it.is_resizing() || is_settling(it)) {
            pause()?;
        }
        let (high, epoch) = self.look(node, |it| (it.high(), it.epoch()));
        let may_have_stores = self.client.may_have_stores(inode);
        let found = self.client.getattr(inode).errno()?;
        if found.size < high && !self.try_to_lower(node, BRIEF_WAIT, &|| self.client.size(inode))? {
            self.adjust_soon(node);
        }
        // If a truncate comes between, the raise is to a later size. The reply must then have that size too.
        let latest = Cell::new(found);
        if self.may_have_less(node, found.size) {
            let fetch = || self.client.getattr(inode).inspect(|&it| latest.set(it)).map(|it| it.size);
            self.raise_from(node, (found.size, epoch), false, &fetch)?;
        }
        let mut found = latest.get();
        if may_have_stores {
            // `tar --sparse` takes a file with no blocks for one hole, and does not read it.
            found.allocated_bytes = found.allocated_bytes.max(found.size);
        }
        self.client.await_followers(inode, found.size).errno()?;
        Ok(found)
    }

    /// Whether a `stat` could get less than `size` from the kernel. A truncate's size counts only once its caller has woken
    /// up and applied it.
    fn may_have_less(&self, node: u64, size: u64) -> bool {
        self.look(node, |it| it.low() < size)
            || (self.look(node, |it| it.depends_on_answer(size))
                && !remembered_size(node).is_ok_and(|remembered| remembered >= size))
    }

    /// Fetches the attributes for the `GETATTR` of an `lseek`, which then uses the kernel's size.
    pub fn seek(self: &Arc<Self>, node: u64, request: InHeader) -> Result<Attributes> {
        let (inode, lock) = (self.inode(node), self.held_by(node, request)?);
        let fetch = || self.client.size(inode);
        loop {
            let epoch = self.look(node, RememberedSize::epoch);
            let found = self.client.getattr(inode).errno()?;
            self.client.await_followers(inode, found.size).errno()?;
            self.raise_from(node, (found.size, epoch), true, &fetch)?;
            if self.look(node, RememberedSize::high) > found.size {
                self.lower_by_stat(&lock, &fetch)?;
            }
            self.pin_for_seek(node, request, found.size)?;
            let end =
                |it: &mut RememberedSize| it.end_seek(request.unique, request.pid, found.size).then_some(());
            if self.files.claim_answer(node, Some((Claim::Seek, Answering::on_this_thread(request))), end)
                != Some(None)
            {
                return Ok(found);
            }
            pause()?;
        }
    }

    /// Gives the kernel the file's true size, however long that takes. The caller must not have the inode lock.
    pub fn make_exact(self: &Arc<Self>, node: u64) -> Result<()> {
        let fetch = || self.client.size(self.inode(node));
        let (high, epoch) = self.look(node, |it| (it.high(), it.epoch()));
        let size = fetch().errno()?;
        while size < high && !self.try_to_lower(node, BRIEF_WAIT, &fetch)? {
            pause()?;
        }
        self.raise_from(node, (size, epoch), false, &fetch)
    }

    /// Call last before `size` is sent in the reply to a `GETATTR`.
    pub fn void_unless_same(&self, node: u64, size: u64) {
        if self.files.look(node, |file| file.must_void(size)) == Some(true) {
            self.device.drop_attributes(node);
        }
    }

    /// Call before a lookup is answered whose count of links the kernel should get.
    pub fn avoid_voiding(self: &Arc<Self>, inode: InodeId) {
        for node in self.files.nodes().all(inode) {
            if self.files.look(node, |file| file.size.must_void(file.size.low(), file.has_pages))
                == Some(true)
                && let Ok(Some(lock)) = self.try_lock(node, BRIEF_WAIT)
            {
                let _ = lock.measure();
            }
        }
    }

    fn inode(&self, node: u64) -> InodeId {
        self.files.nodes().inode(node)
    }

    /// Gives the default for a node that is no regular file, or has been forgotten.
    pub fn look<T: Default>(&self, node: u64, look: impl FnOnce(&RememberedSize) -> T) -> T {
        self.files.look(node, |file| look(&file.size)).unwrap_or_default()
    }

    pub fn change<T>(&self, node: u64, change: impl FnOnce(&mut RememberedSize) -> T) -> Option<T> {
        self.files.change(node, |file| change(&mut file.size))
    }
}

/// Fetches a file's size.
type Fetch<'fetch> = &'fetch dyn Fn() -> catena_client::Result<u64>;

/// One round of a wait that ends if the caller is killed.
fn pause() -> Result<()> {
    pause_for(POLL_INTERVAL)
}

fn pause_for(interval: Duration) -> Result<()> {
    std::thread::sleep(interval);
    if Interrupt::current().is_raised() { Err(Errno::INTR) } else { Ok(()) }
}

pub fn is_inside_a_page(offset: u64) -> bool {
    !offset.is_multiple_of(rustix::param::page_size() as u64)
}
