//! Drops the mapped pages and inflates the remembered sizes for a serving process that cannot do so itself, before other
//! hosts may change those files.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use catena_types::Moment;

use super::appenders;
use super::process::POLL_INTERVAL;
use crate::bypass::mappings::Arenas;
use crate::fuse::followed_nodes::FollowedNodes;
use crate::fuse::{Device, DeviceNumber, MappedNodes};

/// Watches over the nodes that a serving process has listed.
pub struct Watchdog {
    nodes: Arc<MappedNodes>,
    arenas: Option<Arenas>,
    device: Arc<Device>,
    /// The last deadline that was missed.
    missed: Moment,
    /// Dropping these ends the threads that inflate sizes and hold up appends.
    _threads: [Sender<()>; 2],
}

impl Watchdog {
    /// `file` and `arenas` came with [`Report::Serving`](super::protocol::Report::Serving).
    pub fn new(
        file: OwnedFd,
        arenas: Option<OwnedFd>,
        device: Arc<Device>,
        number: DeviceNumber,
    ) -> std::io::Result<Self> {
        let nodes = Arc::new(MappedNodes::open(file)?);
        let followed = FollowedNodes::open(nodes.as_fd())?;
        let hold = move |_| appenders::hold_if_silent(&followed, number);
        let _threads = [
            keep_inflating(nodes.clone(), device.clone())?,
            repeat("find-appenders", appenders::SEARCH_INTERVAL, hold)?,
        ];
        Ok(Self { nodes, arenas: arenas.map(Arenas), device, missed: Moment::ZERO, _threads })
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.nodes.as_fd()
    }

    pub fn arenas(&self) -> Option<BorrowedFd<'_>> {
        self.arenas.as_ref().map(AsFd::as_fd)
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
        self.arenas.iter().for_each(Arenas::remove_all);
        self.nodes.drop_pages(&self.device, |_| true);
    }
}

fn keep_inflating(mapped: Arc<MappedNodes>, device: Arc<Device>) -> std::io::Result<Sender<()>> {
    let nodes = FollowedNodes::open(mapped.as_fd())?;
    repeat("inflate-sizes", POLL_INTERVAL, move |is_first| {
        if let count @ 1.. = nodes.inflate_if_due(&device, is_first, || mapped.drop_pages(&device, |_| true))
        {
            tracing::warn!("the serving process is not running, so reads of {count} files now wait for it");
        }
    })
}

/// Runs `work` on a thread until the result is dropped. Its argument is true the first time.
fn repeat(
    name: &str,
    interval: Duration,
    work: impl Fn(bool) + Send + 'static,
) -> std::io::Result<Sender<()>> {
    let (running, ended) = channel();
    let repeat = move || {
        work(true);
        while ended.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
            work(false);
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(repeat).map(|_| running)
}
