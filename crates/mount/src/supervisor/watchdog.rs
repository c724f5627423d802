//! Drops the mapped pages of a serving process that cannot do so itself, before other hosts may change their files.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use catena_types::Moment;

use crate::fuse::{Device, MappedNodes};

/// Watches over the pages of one serving process.
pub struct Watchdog {
    nodes: MappedNodes,
    device: Arc<Device>,
    /// The last deadline that was missed.
    missed: Moment,
}

impl Watchdog {
    /// `file` came with [`Report::Serving`](super::protocol::Report::Serving).
    pub fn new(file: OwnedFd, device: Arc<Device>) -> std::io::Result<Self> {
        Ok(Self { nodes: MappedNodes::open(file)?, device, missed: Moment::ZERO })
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
    }

    pub fn drop_pages(&self) {
        self.nodes.drop_pages(&self.device, |_| true);
    }
}
