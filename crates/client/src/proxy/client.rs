//! A loader process's end of the proxy. It uses a connection for each call in progress, and starts a proxy if none is
//! running.

use std::collections::HashMap;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::close_at_fork;
use catena_wire::meta::Serial;
use parking_lot::Mutex;
use rustix::io::Errno;

use super::borrowed::{Borrowed, Terms};
use super::copy::copy_non_temporal;
use super::message::{Channel, FileId, Reply, Request};
use super::window::{WINDOW_BYTES, Window};
use super::{Reader, check_same_user};
use crate::{Attributes, Error, Handle, ROOT, Result, interrupt};

/// A call fails once this many new connections in a row have broken without answering it. That a proxy is stopping is an
/// answer too, so a call outlasts any number of proxies that are terminated.
const MAX_BROKEN_CONNECTIONS: u32 = 12;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

type Starter = Box<dyn Fn(UnixListener) -> io::Result<()> + Send + Sync>;
/// Fills its first argument from its second.
type Copier = fn(&mut [u8], &[u8]);

/// Reads through the host's [proxy](crate::serve_proxy). Any number of threads may share it. Dropping it closes its
/// files.
pub struct ProxyClient {
    socket: PathBuf,
    start: Starter,
    /// `None` once it is closed. A connection keeps open the files that were opened through it, so all are kept.
    idle: Mutex<Option<Vec<Connection>>>,
    /// Each with its [known loss](crate::Client::known_loss).
    files: Mutex<HashMap<Handle, (FileId, Serial, Borrowed)>>,
}

struct Connection {
    channel: Channel,
    window: Option<Window>,
    /// The last call was interrupted, and its reply must be discarded.
    is_owed_reply: bool,
}

impl ProxyClient {
    /// Connects to the proxy at `socket`. Whenever none listens there, `start` is called to have
    /// [`serve_proxy`](super::serve_proxy) run on a listener. Fails with `ECONNREFUSED` if that cannot be done, and
    /// otherwise as the proxy's own [`Client::connect`](crate::Client::connect) did.
    pub fn connect(
        socket: PathBuf,
        start: impl Fn(UnixListener) -> io::Result<()> + Send + Sync + 'static,
    ) -> Result<Self> {
        let client =
            Self { socket, start: Box::new(start), idle: Some(Vec::new()).into(), files: Mutex::default() };
        client.call_once(&Request::Getattr(ROOT), &mut |_, _| Ok(()))?;
        Ok(client)
    }

    /// Closes every file. Later calls fail.
    pub fn close(&self) {
        self.idle.lock().take();
        self.files.lock().values_mut().for_each(|file| file.2 = Borrowed::default());
    }

    /// As [`Reader::read`], but the bytes bypass the processor's cache. That costs less CPU if the caller reads more
    /// than the cache holds before it uses any of it, and otherwise more.
    pub fn read_non_temporal(&self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.read_with(handle, offset, into, copy_non_temporal)
    }

    fn read_with(&self, handle: Handle, offset: u64, into: &mut [u8], copy: Copier) -> Result<usize> {
        if into.len() > WINDOW_BYTES {
            return Err(Errno::INVAL.into());
        }
        let (file, length) = (self.file(handle)?, into.len() as u32);
        let Err(ahead) = self.files.lock().get_mut(&handle).ok_or(Errno::BADF)?.2.read(offset, into) else {
            return Ok(into.len());
        };
        if ahead > 0 {
            match self.borrow(handle, &Request::Borrow { file, offset, length, ahead }, offset, into) {
                // The proxy is of the previous release.
                Err(error) if error.is_errno(Errno::OPNOTSUPP) => {}
                Ok(None) => {}
                Ok(Some(filled)) => return Ok(filled),
                Err(error) => return Err(error),
            }
        }
        let request = Request::Read { file, offset, length };
        self.call(&request, |reply, connection| {
            connection.copy_bytes(reply, into, copy).ok_or_else(unexpected_reply)
        })
    }

    /// `None` if this process cannot map the window, which a small read does not need.
    fn borrow(
        &self,
        handle: Handle,
        request: &Request,
        offset: u64,
        into: &mut [u8],
    ) -> Result<Option<usize>> {
        let asked_at = Moment::now();
        let mut take = |reply, connection: &mut Connection| {
            let Reply::Lent { length, microseconds, revocations: count } = reply else {
                return connection.copy_bytes(reply, into, <[u8]>::copy_from_slice);
            };
            let (window, lasts) = (connection.window()?, Duration::from_micros(microseconds));
            let terms = Terms { asked_at, lasts, revocations: window.revocations().clone(), count };
            let bytes = window.bytes().get(..length as usize)?;
            if let Some((.., borrowed)) = self.files.lock().get_mut(&handle) {
                borrowed.keep(offset, bytes, terms);
            }
            io::Read::read(&mut &*bytes, into).ok()
        };
        self.call(request, |reply, connection| Ok(take(reply, connection)))
    }

    /// A new proxy answers `ETIMEDOUT` if it cannot reach the cluster. For a process that has connected before, that is
    /// an outage to wait out, so this retries.
    fn call<T>(
        &self,
        request: &Request,
        mut take: impl FnMut(Reply, &mut Connection) -> Result<T>,
    ) -> Result<T> {
        loop {
            match self.call_once(request, &mut take) {
                Err(error) if error.is_errno(Errno::TIMEDOUT) => {
                    self.idle.lock().iter_mut().for_each(Vec::clear)
                }
                outcome => return outcome,
            }
            std::thread::sleep(interrupt::POLL_INTERVAL);
        }
    }

    /// Gets one answer from a proxy. `take` turns a successful reply into the result.
    fn call_once<T>(
        &self,
        request: &Request,
        take: &mut impl FnMut(Reply, &mut Connection) -> Result<T>,
    ) -> Result<T> {
        let mut broken = 0;
        loop {
            let idle = self.take_idle()?;
            let is_new = idle.is_none();
            let exchange = |mut connection: Connection| Ok((connection.exchange(request)?, connection));
            match idle.map_or_else(|| self.dial(), Ok).and_then(exchange) {
                // The proxy has shut its client down, and is about to exit.
                Ok((Some(Reply::Failed { errno, .. }), connection)) if errno == Error::stopped().errno() => {
                    if let Some(idle) = &mut *self.idle.lock() {
                        idle.push(connection);
                    }
                    broken = 0;
                    interrupt::check()?;
                    std::thread::sleep(RETRY_PAUSE);
                }
                Ok((reply, mut connection)) => {
                    let outcome = match reply {
                        None => Err(Errno::INTR.into()),
                        Some(Reply::Failed { errno, reason }) => {
                            Err(Error::new(Errno::from_raw_os_error(errno), reason))
                        }
                        Some(reply) => take(reply, &mut connection),
                    };
                    if let Some(idle) = &mut *self.idle.lock() {
                        idle.push(connection);
                    }
                    return outcome;
                }
                // Its proxy may have ended long ago.
                Err(_) if !is_new => {}
                Err(error) if broken + 1 >= MAX_BROKEN_CONNECTIONS => {
                    let reason =
                        format!("cannot use this host's read proxy at {}: {error}", self.socket.display());
                    return Err(Error::new(Errno::CONNREFUSED, reason));
                }
                Err(_) => {
                    broken += 1;
                    std::thread::sleep(RETRY_PAUSE * broken);
                }
            }
        }
    }

    fn take_idle(&self) -> Result<Option<Connection>> {
        let mut idle = self.idle.lock();
        let idle = idle.as_mut().ok_or_else(Error::stopped)?;
        let is_ready = |it: &Connection| !it.is_owed_reply || it.channel.is_readable_within(Duration::ZERO);
        Ok(idle.iter().rposition(is_ready).map(|position| idle.remove(position)))
    }

    fn dial(&self) -> io::Result<Connection> {
        let stream = UnixStream::connect(&self.socket).or_else(|_| self.start_proxy())?;
        check_same_user(&stream)?;
        close_at_fork(stream.as_fd());
        Ok(Connection { channel: Channel::new(stream), window: None, is_owed_reply: false })
    }

    /// Of the processes that find no proxy, the first to get the lock starts one. The rest queue at its listener.
    fn start_proxy(&self) -> io::Result<UnixStream> {
        self.socket.parent().map_or(Ok(()), ensure_private_directory)?;
        let lock = File::options()
            .append(true)
            .create(true)
            .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32)
            .open(self.socket.with_extension("start"))?;
        close_at_fork(lock.as_fd());
        lock.lock()?;
        match UnixStream::connect(&self.socket) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => std::fs::remove_file(&self.socket)?,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            outcome => return outcome,
        }
        let listener = UnixListener::bind(&self.socket)?;
        close_at_fork(listener.as_fd());
        let stream = UnixStream::connect(&self.socket)?;
        (self.start)(listener).map(|()| stream)
    }

    fn file(&self, handle: Handle) -> Result<FileId> {
        self.files.lock().get(&handle).map(|&(file, ..)| file).ok_or(Errno::BADF.into())
    }

    fn attributes(&self, request: &Request) -> Result<Attributes> {
        self.call(request, |reply, _| match reply {
            Reply::Attributes(inode, attributes) => Ok(Attributes::new(inode, &attributes)),
            _ => Err(unexpected_reply()),
        })
    }
}

impl Connection {
    /// Call for a reply that uses the window.
    fn window(&mut self) -> Option<&mut Window> {
        self.map_any_window();
        if self.window.is_none() {
            let _ = self.exchange(&Request::ForgetWindow);
        }
        self.window.as_mut()
    }

    fn map_any_window(&mut self) {
        if let Some(descriptor) = self.channel.take_descriptor() {
            self.window = Window::map(&descriptor).ok();
        }
    }

    fn copy_bytes(&mut self, reply: Reply, into: &mut [u8], copy: Copier) -> Option<usize> {
        self.map_any_window();
        let bytes = match &reply {
            Reply::Bytes(bytes) => &bytes[..],
            &Reply::InWindow(length) => self.window()?.bytes().get(..length as usize)?,
            _ => return None,
        };
        copy(into.get_mut(..bytes.len())?, bytes);
        Some(bytes.len())
    }

    /// `None` if the caller was interrupted.
    fn exchange(&mut self, request: &Request) -> io::Result<Option<Reply>> {
        if std::mem::replace(&mut self.is_owed_reply, true) {
            self.channel.receive::<Reply>()?;
        }
        self.channel.send(request, None)?;
        while !self.channel.is_readable_within(interrupt::POLL_INTERVAL) {
            if interrupt::check().is_err() {
                return Ok(None);
            }
        }
        self.is_owed_reply = false;
        self.channel.receive().map(Some)
    }
}

impl Reader for ProxyClient {
    fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes> {
        self.attributes(&Request::Lookup { parent, name: name.to_vec() })
    }

    fn getattr(&self, inode: InodeId) -> Result<Attributes> {
        self.attributes(&Request::Getattr(inode))
    }

    fn readlink(&self, inode: InodeId) -> Result<Vec<u8>> {
        self.call(&Request::Readlink(inode), |reply, _| match reply {
            Reply::Bytes(target) => Ok(target.into()),
            _ => Err(unexpected_reply()),
        })
    }

    fn list(&self, directory: InodeId) -> Result<Vec<Vec<u8>>> {
        self.call(&Request::List(directory), |reply, _| match reply {
            Reply::Names(names) => Ok(names),
            _ => Err(unexpected_reply()),
        })
    }

    fn open_to_read(&self, inode: InodeId) -> Result<Handle> {
        let file = FileId { token: rand::random(), inode };
        let known_loss = self.call(&Request::OpenWithKnownLoss(file), |reply, _| match reply {
            Reply::KnownLoss(loss) => Ok(loss),
            _ => Err(unexpected_reply()),
        })?;
        self.files.lock().insert(Handle(file.token), (file, known_loss, Borrowed::default()));
        Ok(Handle(file.token))
    }

    fn known_loss(&self, handle: Handle) -> Result<Serial> {
        self.files.lock().get(&handle).map(|&(_, loss, _)| loss).ok_or(Errno::BADF.into())
    }

    /// Fails with `EINVAL` above 16 MiB.
    fn read(&self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.read_with(handle, offset, into, <[u8]>::copy_from_slice)
    }

    fn release(&self, handle: Handle) -> Result<()> {
        let (file, ..) = self.files.lock().remove(&handle).ok_or(Errno::BADF)?;
        self.call(&Request::Release(file), |_, _| Ok(()))
    }
}

/// A cleaner of `/tmp` may have removed the directory, and another user may have made it again.
fn ensure_private_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let found = directory.symlink_metadata()?;
    if found.is_dir() && found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0 {
        Ok(())
    } else {
        Err(io::Error::new(ErrorKind::PermissionDenied, "another user could replace the socket"))
    }
}

fn unexpected_reply() -> Error {
    Error::io("cannot receive the reply of this host's read proxy; check the limits on open files and memory")
}
