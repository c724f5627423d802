//! Tells a server that this process has ended, even if it was killed.
//!
//! A *lifeline* is a connection that carries one request and then stays idle. The server handles the request when the stream
//! ends in order. Only the kernel ends it so, as it closes the descriptors of a process that has exited:
//!
//! - A living process resets the connection, and so does a kernel that gives up on it during a partition.
//! - The server sends nothing, because unread bytes would turn the kernel's close into a reset too.

use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::Service;
use super::frame::{Frame, Kind};
use crate::handshake::{self, Purpose, Stream};
use crate::{Backoff, Endpoint, runtime};

const FIRST_PROTOCOL_VERSION: u16 = 12;
const REDIAL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));

/// Keeps a lifeline open until it is dropped, which tells the server nothing.
pub struct Lifeline {
    task: AbortHandle,
    has_tried: watch::Receiver<bool>,
}

impl Lifeline {
    /// Begins to connect after `delay`. The server's answer to `last_request` is discarded.
    pub fn new<S: Service>(
        endpoint: &Endpoint,
        address: SocketAddr,
        last_request: &S::Request,
        delay: Duration,
    ) -> Self {
        let (endpoint, frame) = (endpoint.clone(), Frame::new(Kind::LastRequest, 0, last_request));
        let (tried, has_tried) = watch::channel(false);
        let task = runtime().spawn(async move {
            sleep(delay).await;
            let mut backoff = REDIAL_BACKOFF;
            loop {
                let connection = Connection::open(&endpoint, address, S::NAME, &frame).await;
                tried.send_replace(true);
                if let Some(mut connection) = connection {
                    let _ = connection.0.read_u8().await;
                }
                sleep(backoff.next_pause()).await;
            }
        });
        Self { task: task.abort_handle(), has_tried }
    }

    /// Waits until the request has been sent, or the first attempt has failed.
    pub async fn await_first_attempt(&mut self, limit: Duration) {
        let _ = timeout(limit, self.has_tried.wait_for(|&has_tried| has_tried)).await;
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Connection(Stream);

impl Connection {
    async fn open(endpoint: &Endpoint, address: SocketAddr, service: &str, frame: &Frame) -> Option<Self> {
        let purpose = Purpose::Control { service: service.into() };
        let established = handshake::dial(endpoint, address, purpose).await.ok()?;
        let mut connection = Self(established.stream);
        // An older server would close the connection, which would then be opened again and again.
        if established.peer.protocol_version >= FIRST_PROTOCOL_VERSION {
            frame.write_to(&mut connection.0).await.ok()?;
        }
        Some(connection)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let _ = SockRef::from(&self.0.get_ref().0.0).set_linger(Some(Duration::ZERO));
    }
}
