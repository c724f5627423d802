//! The proxy itself. A connection has a thread only while its requests follow each other closely.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::time::Duration;

use catena_wire::{ThreadPool, runtime};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::message::{Channel, FileId, MAX_INLINE_BYTES, Reply, Request};
use super::window::Window;
use super::{Reader, check_same_user, cores};
use crate::{Attributes, Client, Error, Handle, Interrupt, Result};

/// How long a thread waits for a connection's next request.
const LINGER: Duration = Duration::from_millis(2);
const HANG_UP_POLL_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Serves the processes that connect to `listener`, until none has been connected for `idle_timeout`. If the proxy has
/// no `client`, it answers every request with the reason, and ends after `idle_timeout` however busy it is. Processes
/// that keep asking would otherwise keep a proxy that works from taking its place.
pub fn serve_proxy(listener: UnixListener, client: Result<Client>, idle_timeout: Duration) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let threads = ThreadPool::new("proxy", usize::MAX);
    let (proxy, began) = (Arc::new(Proxy { client, threads, files: Mutex::default() }), Instant::now());
    runtime().block_on(async {
        let (listener, mut connections) = (tokio::net::UnixListener::from_std(listener)?, JoinSet::new());
        for number in 0.. {
            tokio::select! {
                biased;
                () = sleep_until(began + idle_timeout), if proxy.client.is_err() => break,
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => _ = connections.spawn(Connection::run(proxy.clone(), number, stream)),
                    Err(_) => sleep(ACCEPT_RETRY_PAUSE).await,
                },
                Some(_) = connections.join_next() => {}
                () = sleep(idle_timeout), if connections.is_empty() => break,
            }
        }
        Ok(())
    })
}

struct Proxy {
    client: Result<Client>,
    /// One for each call in progress, so that calls which wait for one volume delay no others.
    threads: Arc<ThreadPool>,
    /// The open files, each with the number of the connection that opened it. Any connection may use a file, but it is
    /// closed when that connection ends.
    files: Mutex<HashMap<FileId, (Handle, u64)>>,
}

struct Connection {
    proxy: Arc<Proxy>,
    number: u64,
    channel: Channel,
    window: Option<Window>,
    /// The window's descriptor, until it goes out with the next reply.
    unsent: Option<OwnedFd>,
}

impl Connection {
    async fn run(proxy: Arc<Proxy>, number: u64, stream: tokio::net::UnixStream) -> io::Result<()> {
        let stream = stream.into_std()?;
        check_same_user(&stream)?;
        cores::add_those_of(&stream);
        stream.set_nonblocking(false)?;
        let mut connection =
            Self { proxy, number, channel: Channel::new(stream), window: None, unsent: None };
        loop {
            connection.await_request().await?;
            connection = connection.serve_on_a_thread().await?;
        }
    }

    /// Interrupts the call if its process has gone.
    async fn serve_on_a_thread(mut self) -> io::Result<Self> {
        let (socket, threads) = (self.channel.socket().as_raw_fd(), self.proxy.threads.clone());
        let (interrupt, (sender, mut served)) = (Interrupt::default(), oneshot::channel());
        let guard = interrupt.clone();
        threads.run(move || _ = sender.send((guard.guard(|| self.serve_requests()), self)));
        loop {
            if let Ok(served) = timeout(HANG_UP_POLL_INTERVAL, &mut served).await {
                let (outcome, connection) = served.map_err(io::Error::other)?;
                return outcome.map(|()| connection);
            }
            // SAFETY: the socket stays open until the connection has come back through `served`.
            let socket = unsafe { BorrowedFd::borrow_raw(socket) };
            if poll(&mut [PollFd::new(&socket, PollFlags::HUP)], Some(&Timespec::default())) == Ok(1) {
                interrupt.raise();
            }
        }
    }

    /// The socket is registered with the runtime only during this wait. Otherwise each request would also wake the
    /// runtime.
    async fn await_request(&self) -> io::Result<()> {
        // SAFETY: `self` keeps the socket open for longer than it is registered.
        let socket = unsafe { AsyncFd::register_with_interest(self.channel.socket(), Interest::READABLE)? };
        socket.readable().await.map(drop)
    }

    fn serve_requests(&mut self) -> io::Result<()> {
        loop {
            let reply = match self.channel.receive() {
                Ok(request) => self.answer(request).unwrap_or_else(Reply::from),
                Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                    Error::new(Errno::OPNOTSUPP, format!("the read proxy cannot serve this process: {error}"))
                        .into()
                }
                Err(error) => return Err(error),
            };
            let descriptor = self.unsent.take();
            self.channel.send(&reply, descriptor.as_ref().map(AsFd::as_fd))?;
            if !self.channel.is_readable_within(LINGER) {
                return Ok(());
            }
        }
    }

    fn answer(&mut self, request: Request) -> Result<Reply> {
        let client = &self.proxy.client.clone()?;
        Ok(match request {
            Request::Lookup { parent, name } => describe(client.lookup(parent, &name)?),
            Request::Getattr(inode) => describe(Reader::getattr(client, inode)?),
            Request::Readlink(inode) => Reply::Bytes(client.readlink(inode)?.into()),
            Request::List(directory) => Reply::Names(client.list(directory)?),
            Request::Open(file) => self.open(client, file).map(|_| Reply::Done)?,
            Request::OpenWithKnownLoss(file) => {
                Reply::KnownLoss(client.known_loss(self.open(client, file)?)?)
            }
            Request::Read { file, offset, length } => {
                let handle = self.open(client, file).map_err(Error::for_open_file)?;
                self.read(client, handle, offset, length as usize)?
            }
            Request::ForgetWindow => {
                self.window = None;
                Reply::Done
            }
            Request::Release(file) => {
                let open = self.proxy.files.lock().remove(&file);
                open.map_or(Ok(()), |(handle, _)| client.release(handle)).map(|()| Reply::Done)?
            }
        })
    }

    /// Opens the file unless it is open. A read finds it closed if an earlier proxy had opened it.
    fn open(&self, client: &Client, file: FileId) -> Result<Handle> {
        if let Some(&(handle, _)) = self.proxy.files.lock().get(&file) {
            return Ok(handle);
        }
        let opened = client.open_to_read(file.inode)?;
        let (handle, _) = *self.proxy.files.lock().entry(file).or_insert((opened, self.number));
        if handle != opened {
            client.release(opened)?;
        }
        Ok(handle)
    }

    fn read(&mut self, client: &Client, handle: Handle, offset: u64, length: usize) -> Result<Reply> {
        if length <= MAX_INLINE_BYTES {
            let mut bytes = vec![0; length];
            let filled = client.read(handle, offset, &mut bytes)?;
            bytes.truncate(filled);
            return Ok(Reply::Bytes(bytes.into()));
        }
        let window = match &mut self.window {
            Some(window) => window,
            none => {
                let (window, descriptor) = Window::create()?;
                self.unsent = Some(descriptor);
                none.insert(window)
            }
        };
        let into = window.bytes().get_mut(..length).ok_or(Errno::INVAL)?;
        Ok(Reply::InWindow(client.read(handle, offset, into)? as u32))
    }
}

fn describe(attributes: Attributes) -> Reply {
    Reply::Attributes(attributes.inode, attributes.into())
}

impl Drop for Connection {
    /// A process ends its connections only all together, or by dying.
    fn drop(&mut self) {
        let Ok(client) = &self.proxy.client else { return };
        let left_open = Vec::from_iter(self.proxy.files.lock().extract_if(|_, open| open.1 == self.number));
        left_open.into_iter().for_each(|(_, (handle, _))| drop(client.release(handle)));
    }
}
