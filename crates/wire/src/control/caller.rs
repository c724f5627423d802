//! The calling end of a control connection.
//!
//! A connection is opened on first use, and replaced on the first use after it fails. If the server is
//! silent after something was sent, the caller pings it, and if the silence lasts, fails the waiting calls.
//!
//! A silent connection is closed once a new handshake succeeds, or after `MAX_SILENT_WAIT`. The new handshake detects
//! the end of a partition at once, whereas TCP's retransmissions may have backed off for minutes. The old connection is
//! kept meanwhile because on a congested link it recovers, and a new handshake might never finish.

use std::collections::HashMap;
use std::io;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::frame::{Frame, FrameHeader, Kind, Outbox, OutboxWriter};
use super::{MAX_CALLS, Service, simulated};
use crate::coarse_timer::{TICK, sleep_roughly};
use crate::encoding::{DecodeError, decode};
use crate::endpoint::tune_for_control;
use crate::error::malformed;
use crate::handshake::{self, Purpose, Stream};
use crate::{Backoff, Endpoint, Error, Expiry, OLDEST_PROTOCOL_VERSION, runtime};

/// Silence is counted in timer ticks, not by the clock, so that a pause of this process is not taken for a silent
/// server.
const SILENT_TICKS_TO_GIVE_UP: u32 = 5;
/// A silent connection is closed after this long, which bounds how late a request can still be delivered.
const MAX_SILENT_WAIT: Duration = Duration::from_secs(10);
const SILENT: &str = "it has gone silent";
const REDIAL_INTERVAL: Duration = Duration::from_millis(25);
/// For a server that keeps closing handshakes, as it does when too many arrive at once.
const REDIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(3));
/// A busy server is silent too, and cannot finish a short handshake. Endless ones would keep it busy for good.
const SHORT_HANDSHAKES: usize = 2;

/// Talks to one server. Clones share the connection, which closes with the last of them.
pub struct Caller<S> {
    link: Arc<Link>,
    service: PhantomData<S>,
}

impl<S> Clone for Caller<S> {
    fn clone(&self) -> Self {
        Self { link: self.link.clone(), service: PhantomData }
    }
}

impl<S: Service> Caller<S> {
    /// Does not connect yet.
    pub fn new(endpoint: &Endpoint, address: SocketAddr) -> Self {
        let link = Link { endpoint: endpoint.clone(), address, current: Mutex::new(None) };
        Self { link: link.into(), service: PhantomData }
    }

    /// The server that this caller talks to.
    pub fn address(&self) -> SocketAddr {
        self.link.address
    }

    /// Makes one attempt. It fails early if the server goes silent for over a second, however long
    /// `limit` is, so a long poll may use a long one. Dropping the future abandons the call.
    pub async fn call(&self, request: &S::Request, limit: Duration) -> Result<S::Response, Error> {
        self.call_if_at_least(0, request, limit).await
    }

    /// As [`Self::call`], for a request with a field that must not be skipped. Fails with [`Error::Unsupported`], and
    /// sends nothing, if the server's protocol version is below `version`.
    pub async fn call_if_at_least(
        &self,
        version: u16,
        request: &S::Request,
        limit: Duration,
    ) -> Result<S::Response, Error> {
        let address = self.address();
        if let Some(network) = simulated::network() {
            return simulated::call::<S>(network, address, request, limit).await;
        }
        let exchange = async {
            let connection = self.responsive_connection().await?;
            let servers_version = connection.protocol_version().await?;
            if version > OLDEST_PROTOCOL_VERSION && servers_version < version {
                return Err(Error::Unsupported { address });
            }
            let downgraded = S::downgrade(request, servers_version);
            let request = downgraded.as_ref().unwrap_or(request);
            let call = connection.next_call.fetch_add(1, Relaxed);
            connection.call(call, Frame::new(Kind::Request, call, request).within(S::MAX_FRAME_BYTES)?).await
        };
        let body = timeout(limit, exchange).await;
        let body = body.map_err(|_| Error::Timeout { address })?.inspect_err(handshake::warn_if_permanent)?;
        let unreadable = |error: DecodeError| Error::Unreadable { address, reason: error.to_string() };
        decode(&body).map_err(unreadable).inspect_err(handshake::warn_if_permanent)
    }

    /// The server's protocol version, once connected. The server may be replaced before the next call, so use
    /// [`Self::call_if_at_least`] where correctness depends on the version.
    pub async fn protocol_version(&self) -> Result<u16, Error> {
        if let Some(network) = simulated::network() {
            return network.connect(self.address()).await.map(|()| crate::PROTOCOL_VERSION);
        }
        self.connection().protocol_version().await
    }

    /// Waits until a request would be sent at once, and fails where [`Self::call`] would fail without sending one.
    pub async fn ready(&self) -> Result<(), Error> {
        if let Some(network) = simulated::network() {
            return network.connect(self.address()).await;
        }
        self.responsive_connection().await?.protocol_version().await.map(drop)
    }

    /// [`Self::call`] for plain threads. It must not be used in an asynchronous task.
    pub fn call_blocking(&self, request: &S::Request, limit: Duration) -> Result<S::Response, Error> {
        crate::task::block_on(self.call(request, limit))
    }

    /// Queues a message from any thread, without blocking; false if it was dropped for lack of room.
    ///
    /// Messages arrive at most once, and in order while one connection lasts. When it fails, those on
    /// their way may be lost, or arrive after later ones.
    pub fn send(&self, message: &S::Message) -> bool {
        self.send_all(std::iter::once(message))
    }

    /// As [`Self::send`] for each message, with one system call for all.
    pub fn send_all<'a>(&self, messages: impl Iterator<Item = &'a S::Message>) -> bool {
        let frames =
            messages.filter_map(|it| Frame::new(Kind::Message, 0, it).within(S::MAX_FRAME_BYTES).ok());
        let Some(frames) = frames.reduce(Frame::followed_by) else { return false };
        let connection = self.connection();
        connection.expect_traffic();
        connection.outbox.try_write(&frames) || connection.outbox.try_push(frames)
    }

    /// Opens the connection in the background, unless it is open.
    pub(super) fn dial(&self) {
        if simulated::network().is_none() {
            self.connection();
        }
    }

    /// Whether the connection is open, and has not gone silent.
    pub fn is_open(&self) -> bool {
        if let Some(network) = simulated::network() {
            return network.is_open(self.address());
        }
        let current = self.link.current.lock();
        current.as_ref().is_some_and(|(connection, _)| matches!(*connection.status.borrow(), Status::Open))
    }

    /// Waits until the connection is open. The attempt goes on in the background if this is dropped.
    pub(super) async fn connected(&self) -> Result<(), Error> {
        if let Some(network) = simulated::network() {
            return network.connect(self.address()).await;
        }
        self.close_if_credentials_renewed();
        let connection = self.connection();
        let mut status = connection.status.subscribe();
        match status.wait_for(|status| matches!(status, Status::Open | Status::Failed(_))).await.as_deref() {
            Ok(Status::Failed(error)) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    /// Closes a connection that was opened before the credentials were renewed, if no call is using it, so
    /// that the server sees the renewal.
    fn close_if_credentials_renewed(&self) {
        let expiry = self.link.endpoint.credentials.claims().expiry;
        // The link holds one reference, and the connection's task another. More are made only under the lock.
        let is_outdated = |(connection, _): &mut (Arc<Connection>, _)| {
            connection.expiry != expiry && Arc::strong_count(connection) <= 2
        };
        if let Some((_, task)) = self.link.current.lock().take_if(is_outdated) {
            task.abort();
        }
    }

    /// The current connection. If it has gone silent, waits briefly for it to recover or be replaced.
    async fn responsive_connection(&self) -> Result<Arc<Connection>, Error> {
        let connection = self.connection();
        if !matches!(*connection.status.borrow(), Status::Silent) {
            return Ok(connection);
        }
        let mut status = connection.status.subscribe();
        let change = status.wait_for(|status| !matches!(status, Status::Silent));
        if timeout(TICK * SILENT_TICKS_TO_GIVE_UP, change).await.is_err() {
            return Err(Error::Unreachable { address: self.address(), reason: SILENT.into() });
        }
        Ok(self.connection())
    }

    fn connection(&self) -> Arc<Connection> {
        let mut current = self.link.current.lock();
        let (mut dial_at, mut backoff) = (Instant::now(), REDIAL_BACKOFF);
        if let Some((connection, _)) = &*current {
            match connection.failure() {
                None => return connection.clone(),
                Some(Error::Busy { .. }) => {
                    backoff = connection.backoff;
                    dial_at += backoff.next_pause();
                }
                Some(_) => dial_at = dial_at.max(connection.dial_at + REDIAL_INTERVAL),
            }
        }
        let expiry = self.link.endpoint.credentials.claims().expiry;
        let (connection, outbox_writer) =
            Connection::new(self.address(), S::MAX_FRAME_BYTES, dial_at, backoff, expiry);
        let task =
            runtime().spawn(connection.clone().run(self.link.endpoint.clone(), S::NAME, outbox_writer));
        *current = Some((connection.clone(), task.abort_handle()));
        connection
    }
}

struct Link {
    endpoint: Endpoint,
    address: SocketAddr,
    current: Mutex<Option<(Arc<Connection>, AbortHandle)>>,
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some((_, task)) = self.current.get_mut() {
            task.abort();
        }
    }
}

enum Status {
    Dialing,
    Open,
    /// The server has stopped answering, and no new connection has succeeded yet.
    Silent,
    Failed(Error),
}

type Answer = Result<Vec<u8>, Error>;

struct Connection {
    address: SocketAddr,
    max_frame_bytes: usize,
    dial_at: Instant,
    backoff: Backoff,
    /// The expiry of the credentials with which this process opened the connection.
    expiry: Expiry,
    status: watch::Sender<Status>,
    /// The server's, set before the status becomes `Open`.
    protocol_version: AtomicU16,
    outbox: Outbox,
    permits: Semaphore,
    next_call: AtomicU64,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Answer>>>,
    /// Something was sent, or a call was waiting, since bytes last arrived from the server.
    expects_traffic: AtomicBool,
    has_received: AtomicBool,
    wake_watchdog: Notify,
}

/// Forgets a call when its future is dropped.
struct Waiting<'a>(&'a Connection, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Connection {
    fn new(
        address: SocketAddr,
        max_frame_bytes: usize,
        dial_at: Instant,
        backoff: Backoff,
        expiry: Expiry,
    ) -> (Arc<Self>, OutboxWriter) {
        let (outbox, outbox_writer) = Outbox::new(max_frame_bytes);
        let connection = Self {
            address,
            max_frame_bytes,
            dial_at,
            backoff,
            expiry,
            status: watch::Sender::new(Status::Dialing),
            protocol_version: AtomicU16::new(0),
            outbox,
            permits: Semaphore::new(MAX_CALLS),
            next_call: AtomicU64::new(0),
            waiting: Mutex::default(),
            expects_traffic: AtomicBool::new(false),
            has_received: AtomicBool::new(false),
            wake_watchdog: Notify::new(),
        };
        (connection.into(), outbox_writer)
    }

    fn failure(&self) -> Option<Error> {
        match &*self.status.borrow() {
            Status::Failed(error) => Some(error.clone()),
            _ => None,
        }
    }

    /// Waits for the handshake.
    async fn protocol_version(&self) -> Result<u16, Error> {
        let _ = self.status.subscribe().wait_for(|status| !matches!(status, Status::Dialing)).await;
        self.failure().map_or_else(|| Ok(self.protocol_version.load(Relaxed)), Err)
    }

    fn expect_traffic(&self) {
        if !self.expects_traffic.swap(true, Relaxed) {
            self.wake_watchdog.notify_one();
        }
    }

    async fn call(&self, call: u64, frame: Frame) -> Answer {
        let _permit = self.permits.acquire().await;
        let (answer, answered) = oneshot::channel();
        self.waiting.lock().insert(call, answer);
        let _waiting = Waiting(self, call);
        // A failure is published before the waiting calls are failed, so this call meets one or the other.
        if let Some(error) = self.failure() {
            return Err(error);
        }
        self.expect_traffic();
        if !self.outbox.try_write(&frame) {
            self.outbox.push(frame).await;
        }
        answered.await.expect("a waiting call is always answered")
    }

    async fn run(self: Arc<Self>, endpoint: Endpoint, service: &'static str, outbox_writer: OutboxWriter) {
        if self.dial_at > Instant::now() {
            sleep_until(self.dial_at).await;
        }
        let purpose = Purpose::Control { service: service.into() };
        let error = match handshake::dial(&endpoint, self.address, purpose).await {
            Ok(established) => {
                self.protocol_version.store(established.peer.protocol_version, Relaxed);
                self.status.send_replace(Status::Open);
                let exchange = self.exchange_frames(established.stream, outbox_writer, &endpoint, service);
                let reason = tokio::select! {
                    reason = exchange => reason,
                    () = endpoint.credentials.until_refused(&established.peer) => {
                        "its credentials have been revoked".into()
                    }
                };
                Error::Lost { address: self.address, reason }
            }
            Err(error) => error,
        };
        tracing::debug!(service, %error, "a control connection ended");
        self.status.send_replace(Status::Failed(error.clone()));
        self.fail_calls(&error);
    }

    fn fail_calls(&self, error: &Error) {
        for (_, answer) in self.waiting.lock().drain() {
            let _ = answer.send(Err(error.clone()));
        }
    }

    /// Returns why the connection ended.
    async fn exchange_frames(
        &self,
        stream: Stream,
        outbox_writer: OutboxWriter,
        endpoint: &Endpoint,
        service: &str,
    ) -> String {
        // Closing discards what is unsent, so that a healed network does not deliver it minutes later.
        let _ = SockRef::from(&stream.get_ref().0.0).set_linger(Some(Duration::ZERO));
        tune_for_control(&stream.get_ref().0.0);
        let (reader, writer) = tokio::io::split(stream);
        let outcome = tokio::select! {
            biased;
            outcome = outbox_writer.write_to(writer) => outcome,
            outcome = self.read(reader) => outcome,
            () = self.wait_until_dead(endpoint, service) => Err(io::Error::other(SILENT)),
        };
        match outcome {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => error.to_string(),
            _ => "it closed the connection".into(),
        }
    }

    async fn read(&self, mut stream: ReadHalf<Stream>) -> io::Result<()> {
        loop {
            let header = FrameHeader::read(&mut stream, self.max_frame_bytes).await?;
            let mut body = vec![0; header.length];
            self.has_received.store(true, Relaxed);
            for part in body.chunks_mut(64 << 10) {
                stream.read_exact(part).await?;
                self.has_received.store(true, Relaxed);
            }
            let answer = match header.kind {
                Kind::Pong => continue,
                Kind::Response => Ok(body),
                Kind::Busy => Err(Error::Busy { address: self.address }),
                Kind::Unsupported => Err(Error::Unsupported { address: self.address }),
                Kind::TooLarge => {
                    let bytes = decode(&body)?;
                    Err(Error::TooLarge { bytes, limit: self.max_frame_bytes })
                }
                kind => return Err(malformed(format!("it sent a {kind:?} frame"))),
            };
            if let Some(waiting) = self.waiting.lock().remove(&header.call) {
                let _ = waiting.send(answer);
            }
        }
    }

    /// Returns once the connection is not worth keeping.
    async fn wait_until_dead(&self, endpoint: &Endpoint, service: &str) {
        let silence = Error::Lost { address: self.address, reason: SILENT.into() };
        loop {
            self.wait_for_silence().await;
            self.status.send_replace(Status::Silent);
            let recovery = async {
                while !self.has_received.load(Relaxed) {
                    self.fail_calls(&silence);
                    sleep(TICK).await;
                }
            };
            let replacement = async |time_limit, attempts| {
                let dial =
                    || handshake::dial(endpoint, self.address, Purpose::Control { service: service.into() });
                for _ in 0..attempts {
                    if matches!(timeout(time_limit, dial()).await, Ok(Ok(_))) {
                        return true;
                    }
                    sleep(REDIAL_INTERVAL).await;
                }
                false
            };
            tokio::select! {
                () = recovery => self.status.send_replace(Status::Open),
                // A slow link needs a long timeout for the handshake. Short attempts run beside it, because a handshake
                // that was lost in a partition would delay noticing that the partition has ended.
                _ = timeout(MAX_SILENT_WAIT, replacement(MAX_SILENT_WAIT, usize::MAX)) => return,
                true = replacement(2 * TICK, SHORT_HANDSHAKES) => return,
            };
        }
    }

    /// Returns once the server has been silent for too long. An idle connection costs no wake-ups.
    async fn wait_for_silence(&self) {
        let mut silent_ticks = 0;
        while silent_ticks < SILENT_TICKS_TO_GIVE_UP {
            while !self.expects_traffic.load(Relaxed) && self.waiting.lock().is_empty() {
                self.wake_watchdog.notified().await;
            }
            sleep_roughly(TICK).await;
            if self.has_received.swap(false, Relaxed) {
                silent_ticks = 0;
                self.expects_traffic.store(false, Relaxed);
                continue;
            }
            silent_ticks += 1;
            // A long poll that has just followed an answer is given one more tick, in which it normally ends.
            if self.expects_traffic.swap(true, Relaxed) {
                self.outbox.try_push(Frame::signal(Kind::Ping));
            }
        }
    }
}
