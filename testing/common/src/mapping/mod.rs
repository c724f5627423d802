//! Mappings for programs that test several mounts at once.
//!
//! `mmap` and page faults can wait for a mount while they hold their process's memory lock. That would stop the threads
//! which use other mounts, and any that the mount itself is waiting for. So each mount's mappings live in a
//! process of their own, which is sent the open file and then serves each mapping over a socket.

mod region;

use std::io::{Error, IoSlice, IoSliceMut, Read, Result, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::mpsc::{self, Sender};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};

use self::region::Region;

const LOAD: u64 = 0;
const STORE: u64 = 1;

/// The process that holds one mount's mappings.
pub struct Mapper {
    process: Child,
    control: UnixStream,
}

/// The first 4 GiB of a file. Where a page cannot be had it gives `EFAULT`, and never `SIGBUS`.
pub struct Mapping(UnixStream);

impl Mapper {
    /// Runs this program again, as `catena-test mapper`.
    ///
    /// Call this before opening files on a mount, since the new process would close them.
    pub fn start() -> Result<Self> {
        let (control, theirs) = UnixStream::pair()?;
        let process =
            Command::new(std::env::current_exe()?).arg("mapper").stdin(OwnedFd::from(theirs)).spawn()?;
        Ok(Self { process, control })
    }

    pub fn map(&self, file: impl AsFd, is_writable: bool) -> Result<Mapping> {
        let (ours, theirs) = UnixStream::pair()?;
        let descriptors = [theirs.as_fd(), file.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(&descriptors));
        let flag = [u8::from(is_writable)];
        let mut send =
            || rustix::net::sendmsg(&self.control, &[IoSlice::new(&flag)], &mut rights, SendFlags::empty());
        rustix::io::retry_on_intr(&mut send)?;
        drop(theirs);
        receive_outcome(&ours).map(|()| Mapping(ours))
    }
}

impl Drop for Mapper {
    fn drop(&mut self) {
        // It is not waited for, because it may be stuck in a mount.
        let _ = self.process.kill();
    }
}

impl Mapping {
    /// Reads the mapped bytes.
    pub fn load(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        send(&self.0, &[LOAD, offset, into.len() as u64])?;
        receive_outcome(&self.0)?;
        (&self.0).read_exact(into)
    }

    /// Stores to the mapping, and calls `msync`.
    pub fn store(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        send(&self.0, &[STORE, offset, bytes.len() as u64])?;
        (&self.0).write_all(bytes)?;
        receive_outcome(&self.0)
    }
}

impl Drop for Mapping {
    /// Returns once the file is unmapped.
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Write).and_then(|()| receive(&self.0));
    }
}

/// The work of a [`Mapper`]'s process. Ends with its standard input.
///
/// Threads are used again. Starting one changes the address space several times, and each change can wait for another
/// mapping's page fault. All those waits would count as time that the mount took to open the file.
pub fn serve_mappings() -> Result<()> {
    let (resting, idle_threads) = mpsc::channel();
    loop {
        let (mut space, mut flag) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))], [0]);
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let into = &mut [IoSliceMut::new(&mut flag)];
        rustix::net::recvmsg(std::io::stdin(), into, &mut rights, RecvFlags::empty())?;
        let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = rights.drain().next() else {
            return Ok(());
        };
        let (Some(socket), Some(file)) = (descriptors.next(), descriptors.next()) else {
            return Err(Error::other("too many open files"));
        };
        let thread = idle_threads.try_recv().unwrap_or_else(|_| start_thread(resting.clone()));
        thread.send((socket, file, flag == [1])).map_err(Error::other)?;
    }
}

/// The socket on which to serve a mapping, its file, and whether it is writable.
type Job = (OwnedFd, OwnedFd, bool);

/// After each job, the thread tells `resting` where to send it the next.
fn start_thread(resting: Sender<Sender<Job>>) -> Sender<Job> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let own = sender.clone();
    std::thread::spawn(move || {
        for (socket, file, is_writable) in jobs {
            let _ = serve(&socket.into(), file, is_writable);
            let _ = resting.send(own.clone());
        }
    });
    sender
}

/// Ends with an error when the other side closes the socket.
fn serve(mut socket: &UnixStream, file: OwnedFd, is_writable: bool) -> Result<()> {
    let region = Region::new(&file, is_writable);
    send_outcome(socket, &region)?;
    let region = region?;
    loop {
        let (operation, offset, length) = (receive(socket)?, receive(socket)?, receive(socket)?);
        let mut bytes = vec![0; length as usize];
        if operation == STORE {
            socket.read_exact(&mut bytes)?;
            send_outcome(socket, &region.store(offset, &bytes))?;
        } else {
            let outcome = region.load(offset, &mut bytes);
            send_outcome(socket, &outcome)?;
            socket.write_all(if outcome.is_ok() { &bytes } else { &[] })?;
        }
    }
}

fn send(mut socket: &UnixStream, numbers: &[u64]) -> Result<()> {
    socket.write_all(&Vec::from_iter(numbers.iter().flat_map(|number| number.to_le_bytes())))
}

fn receive(mut socket: &UnixStream) -> Result<u64> {
    let mut number = [0; 8];
    socket.read_exact(&mut number).map(|()| u64::from_le_bytes(number))
}

fn send_outcome<T>(socket: &UnixStream, outcome: &Result<T>) -> Result<()> {
    let errno = outcome.as_ref().err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO));
    send(socket, &[errno as u64])
}

fn receive_outcome(socket: &UnixStream) -> Result<()> {
    match receive(socket)? {
        0 => Ok(()),
        errno => Err(Error::from_raw_os_error(errno as i32)),
    }
}
