//! Drops the mapped pages of a serving process that cannot do so itself, before other hosts may change their files.
//!
//! If that drop is slow or gives up, the users of those files are paused until a whole drop has succeeded. Such a pause outlasts the
//! [`Watchdog`] that began it, since the drop may need a successor to answer write-backs.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, LazyLock};

use catena_types::Moment;
use catena_wire::ThreadPool;

use super::process::POLL_INTERVAL;
use crate::fuse::paused::{self, MAX_UNPAUSED_DROP, Pause, Users};
use crate::fuse::{Device, DeviceNumber, MappedNodes, may_retry_drop};

static DROPS: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("watchdog", usize::MAX));

/// Watches over the pages of one serving process.
pub struct Watchdog {
    nodes: Arc<MappedNodes>,
    device: Arc<Device>,
    number: DeviceNumber,
    /// The last deadline that was missed.
    missed: Moment,
}

impl Watchdog {
    /// `file` came with [`Report::Serving`](super::protocol::Report::Serving).
    pub fn new(file: OwnedFd, device: Arc<Device>, number: DeviceNumber) -> std::io::Result<Self> {
        DROPS.keep_threads(1);
        paused::keep_threads();
        Ok(Self { nodes: Arc::new(MappedNodes::open(file)?), device, number, missed: Moment::ZERO })
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.nodes.as_fd()
    }

    /// Call several times a second.
    pub fn check(&mut self) {
        let (now, deadline) = (Moment::now(), self.nodes.deadline());
        if now > deadline && std::mem::replace(&mut self.missed, deadline) != deadline {
            tracing::warn!("the serving process is not running, so mapped pages are dropped");
            self.drop_pages();
        }
        self.nodes.paused_by_supervisor().store(paused::count(), Relaxed);
    }

    /// Returns once no program can use the pages.
    pub fn drop_pages(&self) {
        let (nodes, device) = (self.nodes.clone(), self.device.clone());
        let ((give_up, outcome), (keep, kept)) = (channel(), channel::<Pause>());
        DROPS.run(move || {
            while !nodes.drop_pages(&device, |_| true) {
                let _ = give_up.send(());
                std::thread::sleep(POLL_INTERVAL);
                while !may_retry_drop(&device) {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            drop(kept);
        });
        let time_left = self.nodes.deadline().0.saturating_sub(Moment::now().0);
        if outcome.recv_timeout(time_left + MAX_UNPAUSED_DROP) != Err(RecvTimeoutError::Disconnected) {
            // A node nearly always has its inode's number, but only the serving process knows.
            let users = Users::AllMappers(self.nodes.all().map(|(node, _)| node).collect());
            let reason =
                "the serving process is not running, and the kernel still has pages that it could use";
            let _ = keep.send(Pause::begin(self.number, users, reason));
        }
    }
}
