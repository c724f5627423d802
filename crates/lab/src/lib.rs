//! Whole clusters on one machine, and the faults to try them with.
//!
//! Each node is a process of its own, started from the production binary with production's flags. No
//! supervisor runs beside them: a [`Lab`] is only a handle on a directory, and any number may be open.

mod directory;
mod drive_faults;
mod etcd;
mod faults;
mod fuse;
mod kernel;
mod lab;
mod launch;
mod network;
mod node;
mod plan;
mod process;
mod scratch;
mod sockets;
mod upgrade;
mod wait;

use std::time::{Duration, Instant};

pub use directory::Directory;
pub use drive_faults::DriveFault;
pub use kernel::kernel_is_at_least;
pub use lab::Lab;
pub use network::{Cut, Drops, RELAY_MARK, isolate};
pub use node::{Kind, Node};
pub use plan::{Flag, Options, Plan};
pub use scratch::ScratchLab;
pub use wait::Goal;

/// Calls `done` until it returns true or an error, or `limit` has passed. Returns its last result.
pub fn poll(limit: Duration, mut done: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<bool> {
    let started = Instant::now();
    while !done()? {
        if started.elapsed() >= limit {
            return Ok(false);
        }
        std::thread::sleep(
            (started.elapsed() / 4).clamp(Duration::from_millis(1), Duration::from_millis(50)),
        );
    }
    Ok(true)
}
