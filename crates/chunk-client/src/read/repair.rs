//! Tells a replica that it sent bad bytes, after another has supplied good ones.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_wire::LanePool;
use catena_wire::storage::{Read, Request, Response};
use tokio::sync::Semaphore;

const AT_ONCE: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(10);

/// Limits how many of these notifications are in progress.
pub struct Repairs(Arc<Semaphore>);

impl Default for Repairs {
    fn default() -> Self {
        Self(Semaphore::new(AT_ONCE).into())
    }
}

impl Repairs {
    /// Sends a verifying read in the background. If too many are out, the damage is left for the next
    /// reader or the scrubber to find.
    pub fn request(&self, lanes: &LanePool, address: SocketAddr, read: Read) {
        let Ok(permit) = self.0.clone().try_acquire_owned() else { return };
        let lanes = lanes.clone();
        let _ = catena_wire::without_signals(|| {
            std::thread::Builder::new().name("repair".into()).spawn(move || {
                let _permit = permit;
                if let Err(error) = ask(&lanes, address, read) {
                    tracing::debug!(%error, %address, "cannot ask a replica to check its copy");
                }
            })
        });
    }
}

fn ask(lanes: &LanePool, address: SocketAddr, read: Read) -> io::Result<Response> {
    let mut lane = lanes.get(address, Instant::now() + TIMEOUT)?;
    lane.send(&Request::Read(read))?;
    lane.receive()
}
