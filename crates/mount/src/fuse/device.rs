//! The connection to the kernel: one `readv` for each request, one `writev` for each reply.

use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::param::page_size;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::abi::capability::*;
use super::abi::{self, InitIn, InitOut, InvalInodeOut, OutHeader, RetrieveOut, StoreOut, opcode};
use super::slots::Slot;
use super::{Request, reply_memory};

/// The most data that one request holds.
pub const MAX_DATA_BYTES: usize = 16 << 20;
/// The kernel refuses to hand any request to a reader that has less room than this.
pub const MAX_REQUEST_BYTES: usize = MAX_DATA_BYTES + 4096;

/// The pages that a call can fill only in part: both ends of each segment of a vector.
pub const MAX_PARTIAL_PAGES: usize = 2 * libc::UIO_MAXIOV as usize;

const PAGE_LIMIT_SETTING: &str = "/proc/sys/fs/fuse/max_pages_limit";
/// The limit on kernels that have no such setting, and on those that cannot even negotiate.
const FIXED_PAGE_LIMIT: usize = 256;
const UNNEGOTIATED_PAGES: usize = 32;
/// Read-ahead, write-back and asynchronous requests in flight. Each may occupy a thread. Page faults wait for a drop, and
/// the drop for write-backs, so there must be room for more than the faults of a host's threads.
const MAX_BACKGROUND_REQUESTS: u16 = 1536;
/// Beyond this many, the kernel reads ahead only where a thread is waiting.
const CONGESTION_THRESHOLD: u16 = 256;

/// `FUSE_ATOMIC_O_TRUNC` is left out on purpose. Without it, the kernel follows an `OPEN` with a truncate, under its inode
/// lock. With it, the kernel zeroes its size some time after the reply, and so can undo a later write's.
///
/// So is `FUSE_AUTO_INVAL_DATA`. Leases keep the pages current, and a needless drop can discard the buffer of a `read`
/// into a mapping.
const WANTED: u64 = ASYNC_READ
    | ASYNC_DIO
    | BIG_WRITES
    | MAX_PAGES
    | PARALLEL_DIROPS
    | POSIX_LOCKS
    | FLOCK_LOCKS
    | CACHE_SYMLINKS
    | HANDLE_KILLPRIV_V2
    | INIT_EXT
    | DIRECT_IO_ALLOW_MMAP;

/// The inode of the machine's first PID namespace, which contains every thread.
const FIRST_PID_NAMESPACE: u64 = 0xEFFF_FFFC;

/// With `FUSE_ASYNC_READ`, read-ahead that waits for a drop can fill the kernel's queue, and so block that drop. The
/// mount then [makes it fail](crate::kernel::lease_waits), but can tell it from a page fault only by the caller's thread.
/// So where a caller can be outside the PID namespace, each thread waits for its own read-ahead, outside the queue.
fn wanted_capabilities() -> u64 {
    let sees_every_thread =
        rustix::fs::stat("/proc/self/ns/pid").is_ok_and(|it| it.st_ino == FIRST_PID_NAMESPACE);
    if sees_every_thread { WANTED } else { WANTED & !ASYNC_READ }
}

/// An open `/dev/fuse` whose protocol has been negotiated.
pub struct Device {
    descriptor: OwnedFd,
    negotiated: Negotiated,
    /// The notifications in progress that can wait in the kernel for a request.
    notifying: AtomicU64,
}

/// What was agreed with the kernel at mount time. The supervisor tells each serving process, of any later release too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Negotiated {
    minor: u32,
    /// The `FUSE_*` flags. A later release must not rely on one that is missing here.
    #[serde(default)]
    capabilities: u64,
    max_request_pages: usize,
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

impl Device {
    /// Answers the kernel's first request. `page_limit` is what `raise_page_limit` gave before mounting.
    /// `may_share_mappings` is given the kernel's minor version, if that offers `MAP_SHARED`.
    pub(super) fn negotiate(
        descriptor: OwnedFd,
        page_limit: usize,
        may_share_mappings: impl FnOnce(u32) -> bool,
    ) -> anyhow::Result<Self> {
        let mut buffer = vec![0; MAX_REQUEST_BYTES];
        let length = retry_on_intr(|| rustix::io::read(&descriptor, &mut buffer[..]))
            .context("cannot read the kernel's first request")?;
        let Request { header, mut arguments } = Request::parse(&buffer[..length])?;
        let offer: InitIn = arguments.take()?;
        ensure!(
            header.opcode == opcode::INIT && offer.major == abi::MAJOR && offer.minor >= abi::MIN_MINOR,
            "this kernel speaks FUSE {}.{}; Catena needs Linux 3.15 or later",
            offer.major,
            offer.minor
        );
        let extended = u64::from(offer.flags) & INIT_EXT != 0;
        let high_flags: u32 = if extended { arguments.take()? } else { 0 };
        let mut agreed = (u64::from(high_flags) << 32 | u64::from(offer.flags)) & wanted_capabilities();
        if agreed & DIRECT_IO_ALLOW_MMAP != 0 && !may_share_mappings(offer.minor) {
            agreed &= !DIRECT_IO_ALLOW_MMAP;
        }
        let pages = if agreed & MAX_PAGES == 0 { UNNEGOTIATED_PAGES } else { page_limit.min(wanted_pages()) };
        let minor = abi::MINOR.min(offer.minor);
        let device =
            Self::inherit(descriptor, Negotiated { minor, capabilities: agreed, max_request_pages: pages });
        let answer = InitOut {
            major: abi::MAJOR,
            minor,
            max_readahead: offer.max_readahead,
            flags: agreed as u32,
            flags2: (agreed >> 32) as u32,
            max_background: MAX_BACKGROUND_REQUESTS,
            congestion_threshold: CONGESTION_THRESHOLD,
            max_write: MAX_DATA_BYTES as u32,
            time_granularity_ns: 1,
            max_pages: pages as u16,
            ..InitOut::default()
        };
        device.send(header.unique, 0, answer.as_bytes())?;
        Ok(device)
    }

    /// A device that another process has negotiated.
    pub fn inherit(descriptor: OwnedFd, negotiated: Negotiated) -> Self {
        Self { descriptor, negotiated, notifying: AtomicU64::new(0) }
    }

    pub(super) fn allows_shared_mappings(&self) -> bool {
        self.negotiated.capabilities & DIRECT_IO_ALLOW_MMAP != 0
    }

    pub fn negotiated(&self) -> Negotiated {
        self.negotiated
    }

    #[cfg(any(test, fuzzing))]
    pub fn null() -> std::io::Result<Self> {
        let negotiated = Negotiated { max_request_pages: wanted_pages(), ..Negotiated::default() };
        Ok(Self::inherit(std::fs::File::open("/dev/null")?.into(), negotiated))
    }

    pub fn max_request_pages(&self) -> usize {
        self.negotiated.max_request_pages
    }

    /// Waits for a request, and returns its length. Its start is left in `slot` as well as in `buffer`. Returns `None` if
    /// the wait was interrupted, and fails with `ENODEV` once the file system is unmounted.
    pub fn receive(&self, slot: &mut Slot, buffer: &mut [u8]) -> Result<Option<usize>> {
        let (start, rest) = buffer.split_at_mut(slot.bytes.len());
        match rustix::io::readv(&self.descriptor, &mut [IoSliceMut::new(slot.bytes), IoSliceMut::new(rest)]) {
            Ok(length) => {
                let in_slot = length.min(start.len());
                start[..in_slot].copy_from_slice(&slot.bytes[..in_slot]);
                Ok(Some(length))
            }
            Err(Errno::INTR | Errno::AGAIN | Errno::NOENT) => Ok(None),
            Err(Errno::CONNABORTED) => Err(Errno::NODEV),
            Err(error) => Err(error),
        }
    }

    /// Whether the kernel supports [`Self::reclaim`].
    pub fn can_reclaim(&self) -> bool {
        self.negotiated.minor >= abi::RECLAIM_MINOR
    }

    /// Returns whether a request that was received earlier, by any process, still waits for its reply. If its caller has
    /// had a signal, the kernel sends the `INTERRUPT` again.
    ///
    /// This answers the request's `INTERRUPT` with `EAGAIN`. The kernel gives `ENOENT` if it has no such request, and
    /// `EINVAL` if the request has not been interrupted.
    pub fn reclaim(&self, unique: u64) -> bool {
        let outcome = self.send(unique | abi::INTERRUPT_BIT, -libc::EAGAIN, &[]);
        matches!(outcome, Ok(()) | Err(Errno::INVAL))
    }

    /// Whether such a request still waits, and its caller has had a signal.
    pub fn is_interrupted(&self, unique: u64) -> bool {
        self.send(unique | abi::INTERRUPT_BIT, -libc::EAGAIN, &[]).is_ok()
    }

    /// Whether `receive` would return at once.
    pub fn is_ready(&self) -> bool {
        let mut wanted = [PollFd::new(&self.descriptor, PollFlags::IN)];
        poll(&mut wanted, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    /// Whether the connection has been aborted, or its file system unmounted.
    pub fn has_ended(&self) -> bool {
        let mut wanted = [PollFd::new(&self.descriptor, PollFlags::empty())];
        poll(&mut wanted, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    /// The answer may be in any number of consecutive parts.
    pub fn reply(&self, unique: u64, answer: Result<&[&[u8]]>) {
        let error = answer.err().map_or(0, |errno| -errno.raw_os_error());
        match self.send_parts(unique, error, answer.unwrap_or_default()) {
            // Nobody waits for the answer any more.
            Ok(()) | Err(Errno::NOENT | Errno::NODEV) => {}
            Err(error) => tracing::warn!("the kernel refused a reply: {error}"),
        }
    }

    /// Drops a file's cached pages. This waits for their reads and write-back, which are requests to
    /// this process, so the caller must hold nothing that a request could need.
    pub fn drop_pages(&self, node: u64) {
        self.drop_some_pages(node, 0..u64::MAX);
    }

    /// As [`Self::drop_pages`], for the pages that touch `bytes`, which must not be empty.
    pub fn drop_some_pages(&self, node: u64, bytes: Range<u64>) {
        // A length of zero reaches to the end of the file.
        let length = if bytes.end > i64::MAX as u64 { 0 } else { bytes.end - bytes.start };
        let pages = InvalInodeOut { node, offset: bytes.start as i64, length: length as i64 };
        self.invalidate(pages);
    }

    /// Makes the kernel ignore the attributes in the replies that it has yet to act on. This waits for nothing.
    pub fn drop_attributes(&self, node: u64) {
        self.invalidate(InvalInodeOut { node, offset: -1, length: 0 });
    }

    fn invalidate(&self, message: InvalInodeOut) {
        // It fails only if the kernel does not have the file, and then it has no pages of it either.
        let _ = self.notify(|| self.send(0, abi::NOTIFY_INVAL_INODE, message.as_bytes()));
    }

    fn notify<T>(&self, send: impl FnOnce() -> T) -> T {
        self.notifying.fetch_add(1, SeqCst);
        let outcome = send();
        self.notifying.fetch_sub(1, SeqCst);
        outcome
    }

    /// How many threads of this process may be waiting in the kernel for a request to be served.
    pub fn notifications(&self) -> u64 {
        self.notifying.load(SeqCst)
    }

    /// Makes the kernel's cached size of a file at least `size`. Only `FUSE_NOTIFY_STORE` does so whatever else is in
    /// progress. It offers the file's last byte for the page cache, and the kernel applies the size before it copies
    /// the byte. The byte is given a null address, so the copy fails and no page changes. Like `drop_pages`, this may
    /// wait for a locked page. Fails with `ENOENT` if the kernel does not have the node.
    pub fn raise_size(&self, node: u64, size: u64) -> Result<()> {
        let Some(offset) = size.checked_sub(1) else { return Ok(()) };
        let length = (size_of::<OutHeader>() + size_of::<StoreOut>() + 1) as u32;
        let header = OutHeader { length, error: abi::NOTIFY_STORE, unique: 0 };
        let message = [header.as_bytes(), StoreOut { node, offset, size: 1, _pad: 0 }.as_bytes()].concat();
        let parts = [(message.as_ptr(), message.len()), (std::ptr::null(), 1)]
            .map(|(start, iov_len)| libc::iovec { iov_base: start.cast_mut().cast(), iov_len });
        // SAFETY: the kernel only reads through these pointers, and answers the null one with EFAULT.
        self.notify(|| unsafe { libc::writev(self.descriptor.as_raw_fd(), parts.as_ptr(), 2) });
        match Errno::from_io_error(&std::io::Error::last_os_error()) {
            Some(Errno::FAULT) => Ok(()),
            errno => Err(errno.unwrap_or(Errno::IO)),
        }
    }

    /// Has the kernel send cached bytes in a request with the number `unique`. This waits for no page.
    pub fn retrieve(&self, unique: u64, node: u64, offset: u64, size: u32) -> Result<()> {
        self.send(0, abi::NOTIFY_RETRIEVE, RetrieveOut { unique, node, offset, size, _pad: 0 }.as_bytes())
    }

    /// Has the kernel queue again all requests that have been received and not answered. That needs Linux 6.9.
    pub(super) fn resend_requests(&self) {
        let _ = self.send(0, abi::NOTIFY_RESEND, &[]);
    }

    /// Whether the kernel has the node in its inode cache. Storing no bytes changes nothing.
    pub fn has_node(&self, node: u64) -> bool {
        let nothing = StoreOut { node, offset: 0, size: 0, _pad: 0 };
        self.send(0, abi::NOTIFY_STORE, nothing.as_bytes()) != Err(Errno::NOENT)
    }

    fn send(&self, unique: u64, error: i32, body: &[u8]) -> Result<()> {
        self.send_parts(unique, error, &[body])
    }

    fn send_parts(&self, unique: u64, error: i32, parts: &[&[u8]]) -> Result<()> {
        if parts.len() >= libc::UIO_MAXIOV as usize {
            return self.send(unique, error, &parts.concat());
        }
        let length = size_of::<OutHeader>() + parts.iter().map(|part| part.len()).sum::<usize>();
        let header = OutHeader { length: length as u32, error, unique };
        // If the header cannot be read, the request stays on the kernel's list.
        let copies = Vec::from_iter(parts.iter().map(|part| reply_memory::copy_if_private(part)));
        let parts = parts.iter().zip(&copies).map(|(&part, copy)| copy.as_deref().unwrap_or(part));
        let slices = Vec::from_iter([header.as_bytes()].into_iter().chain(parts).map(IoSlice::new));
        rustix::io::writev(&self.descriptor, &slices).map(drop)
    }
}

pub fn is_linux_at_least(version: (u32, u32)) -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let mut numbers = release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse().ok());
    numbers.next().zip(numbers.next()) >= Some(version)
}

/// The `fs.fuse.max_pages_limit` at which any read or write of 16 MiB arrives as one request.
pub fn wanted_pages() -> usize {
    MAX_DATA_BYTES / page_size() + MAX_PARTIAL_PAGES
}

/// Returns how many pages a request of the next mount may have, having raised that if it is allowed.
pub(super) fn raise_page_limit() -> usize {
    let limit = std::fs::read_to_string(PAGE_LIMIT_SETTING).ok().and_then(|text| text.trim().parse().ok());
    match limit {
        Some(low) if low < wanted_pages() => {
            std::fs::write(PAGE_LIMIT_SETTING, wanted_pages().to_string()).map_or(low, |()| wanted_pages())
        }
        limit => limit.unwrap_or(FIXED_PAGE_LIMIT),
    }
}
