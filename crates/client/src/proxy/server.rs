//! The proxy itself. A connection has a thread only while its requests follow each other closely.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::time::Duration;

use catena_wire::runtime;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::message::{Channel, FileId, MAX_INLINE_BYTES, Reply, Request};
use super::window::Window;
use super::{Reader, check_same_user};
use crate::{Attributes, Client, Error, Handle, Result};

/// How long a thread waits for a connection's next request.
const LINGER: Duration = Duration::from_millis(2);
/// After this many requests, a connection goes to the back of the queue for threads.
const MAX_REQUESTS_IN_A_ROW: usize = 64;
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Serves the processes that connect to `listener`, until none has been connected for `idle_timeout`. If the proxy has
/// no `client`, it answers every request with the reason, and ends after `idle_timeout` however busy it is. Processes
/// that keep asking would otherwise keep a proxy that works from taking its place.
pub fn serve_proxy(listener: UnixListener, client: Result<Client>, idle_timeout: Duration) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let (proxy, began) = (Arc::new(Proxy { client, files: Mutex::default() }), Instant::now());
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
        stream.set_nonblocking(false)?;
        let mut connection =
            Self { proxy, number, channel: Channel::new(stream), window: None, unsent: None };
        loop {
            connection.await_request().await?;
            connection = spawn_blocking(|| connection.serve_requests()).await??;
        }
    }

    /// The socket is registered with the runtime only during this wait. Otherwise each request would also wake the
    /// runtime.
    async fn await_request(&self) -> io::Result<()> {
        // SAFETY: `self` keeps the socket open for longer than it is registered.
        let socket = unsafe { AsyncFd::register_with_interest(self.channel.socket(), Interest::READABLE)? };
        socket.readable().await.map(drop)
    }

    fn serve_requests(mut self) -> io::Result<Self> {
        for _ in 0..MAX_REQUESTS_IN_A_ROW {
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
                break;
            }
        }
        Ok(self)
    }

    fn answer(&mut self, request: Request) -> Result<Reply> {
        let client = &self.proxy.client.clone()?;
        Ok(match request {
            Request::Lookup { parent, name } => describe(client.lookup(parent, &name)?),
            Request::Getattr(inode) => describe(client.getattr(inode)?),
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
