//! Drops the mapped pages of a serving process that cannot do so itself, before other hosts may change their files.
//!
//! If that drop is slow or gives up, the users of those files are paused until a whole drop has succeeded. If it has only gone
//! around modified pages, no load can use those, but `sendfile` can. So the processes that have their files open are paused until
//! the pages have gone. A pause outlasts the [`Watchdog`] that began it, since a successor may have to answer the write-backs.
//!
//! The deadline and the pause have a [real-time priority](priority). The drop has not, so a shortage of cores makes it slow.

use std::collections::HashSet;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, LazyLock};

use catena_types::Moment;
use catena_wire::ThreadPool;

use super::process::POLL_INTERVAL;
use crate::fuse::paused::{self, MAX_UNPAUSED_DROP, Pause, Users};
use crate::fuse::priority;
use crate::fuse::{Device, DeviceNumber, MappedNodes, held_up_nodes, is_write_back_awaited, may_retry_drop};

/// Its thread stays, so that a restart needs no new one.
static WATCHER: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("watchdog", 1));
static DROPS: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("last-drop", usize::MAX));

/// Watches over the pages of one serving process, until it is dropped.
pub struct Watchdog {
    nodes: Arc<MappedNodes>,
    /// Each order to drop the pages is a channel, which is closed once that has been done.
    orders: Sender<Sender<()>>,
}

#[derive(Clone)]
struct Watched {
    nodes: Arc<MappedNodes>,
    device: Arc<Device>,
    number: DeviceNumber,
}

/// Why a drop has not ended yet.
enum Obstacle {
    /// It has given up, and will be tried again.
    TooManyPages,
    /// These nodes have only such pages left as wait for a request, and some of those are modified.
    ModifiedPages(HashSet<u64>),
}

impl Watchdog {
    /// `file` came with [`Report::Serving`](super::protocol::Report::Serving).
    pub fn new(file: OwnedFd, device: Arc<Device>, number: DeviceNumber) -> std::io::Result<Self> {
        let (nodes, (orders, received)) = (Arc::new(MappedNodes::open(file)?), channel());
        let watched = Watched { nodes: nodes.clone(), device, number };
        WATCHER.keep_threads(1);
        WATCHER.run(move || watched.watch(&received));
        Ok(Self { nodes, orders })
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.nodes.as_fd()
    }

    /// Returns once no program can use the pages.
    pub fn drop_pages(&self) {
        let (order, done) = channel();
        let _ = self.orders.send(order);
        let _ = done.recv();
    }
}

impl Watched {
    fn watch(&self, orders: &Receiver<Sender<()>>) {
        priority::run_first();
        DROPS.keep_threads(1);
        paused::keep_threads();
        let mut missed = Moment::ZERO;
        loop {
            match orders.recv_timeout(POLL_INTERVAL) {
                Ok(_order) => self.drop_pages(),
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => {
                    let (now, deadline) = (Moment::now(), self.nodes.deadline());
                    if now > deadline && std::mem::replace(&mut missed, deadline) != deadline {
                        tracing::warn!("the serving process is not running, so mapped pages are dropped");
                        self.drop_pages();
                    }
                }
            }
            self.nodes.paused_by_supervisor().store(paused::count(), Relaxed);
        }
    }

    fn drop_pages(&self) {
        let (watched, (report, obstacles), (keep, kept)) = (self.clone(), channel(), channel::<Pause>());
        DROPS.run(move || {
            priority::share_cores();
            watched.drop_every_page(&report);
            drop(kept);
        });
        let time_left = self.nodes.deadline().0.saturating_sub(Moment::now().0);
        // A node nearly always has its inode's number, but only the serving process knows.
        let users = match obstacles.recv_timeout(time_left + MAX_UNPAUSED_DROP) {
            Err(RecvTimeoutError::Disconnected) => return,
            Ok(Obstacle::ModifiedPages(nodes)) => Users::Holders(nodes),
            Ok(Obstacle::TooManyPages) | Err(RecvTimeoutError::Timeout) => {
                Users::AllMappers(self.nodes.all().map(|(node, _)| node).collect())
            }
        };
        let reason = "the serving process is not running, and the kernel still has pages that it could use";
        let _ = keep.send(Pause::begin(self.number, users, reason));
    }

    /// Returns once no call can use the pages. Each obstacle is reported before it is waited out.
    fn drop_every_page(&self, report: &Sender<Obstacle>) {
        while !self.nodes.drop_pages(&self.device, |_| true) {
            let _ = report.send(Obstacle::TooManyPages);
            std::thread::sleep(POLL_INTERVAL);
            while !may_retry_drop(&self.device) {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        let left = held_up_nodes();
        if !left.is_empty() && is_write_back_awaited(self.number) {
            let _ = report.send(Obstacle::ModifiedPages(left.clone()));
            self.await_write_backs(left);
        }
    }

    /// Either sign of the end can stay away. A whole drop also waits for pages that are being read, perhaps throughout an outage.
    /// And once a process serves, other programs may keep waiting for write-backs of their own.
    fn await_write_backs(&self, nodes: HashSet<u64>) {
        let (device, (dropping, dropped)) = (self.device.clone(), channel::<()>());
        DROPS.run(move || {
            priority::share_cores();
            nodes.into_iter().for_each(|node| device.drop_pages(node));
            drop(dropping);
        });
        // One look can miss a thread that is between two waits.
        let mut quiet_looks = 0;
        while quiet_looks < 2 && dropped.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            quiet_looks = if is_write_back_awaited(self.number) { 0 } else { quiet_looks + 1 };
        }
    }
}
