//! Gets hold of the pages that are to be [kept](crate::kernel::kept_pages).
//!
//! A thread of the mount opens the file through the mount point, and splices the pages into a pipe. A drop may be waiting for
//! that, so the thread's requests are answered at once, and without the client.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use catena_client::Kind;
use parking_lot::Mutex;
use rustix::io::{Errno, Result};
use rustix::pipe::{SpliceFlags, splice};

use super::{Adapter, encode};
use crate::fuse::Request;
use crate::fuse::abi::{self, Attr, AttrOut, OpenOut, opcode};
use crate::fuse::own_calls::{close_descriptors_except, open_by_handle};
use crate::kernel::kept_pages::Pipe;
use crate::kernel::nodes::ROOT_NODE;

/// The client never gives out this one.
const HANDLE: u64 = u64::MAX;
/// A drop writes back one page at a time. Splices take only this share of the time, after a first burst.
const TIME_SHARE: u32 = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLLS: u32 = 400;

/// The splices in progress.
#[derive(Default)]
pub struct Splices {
    threads: Arc<Mutex<Vec<Splicer>>>,
    /// When the splices so far will have had no more than their share of the time.
    paid_at: Mutex<Option<Instant>>,
    /// No request is received during a handover, so nothing may wait for a splice then.
    pub is_quiescing: AtomicBool,
}

struct Splicer {
    thread: u32,
    node: u64,
    /// Its `OPEN` has come here, so the mount point is not covered.
    has_opened: bool,
}

impl Splices {
    /// Waits for something that needs a further request to be received. Gives up at a handover.
    pub fn wait<T>(&self, answer: Receiver<T>) -> Option<T> {
        let mut polls = (0..MAX_POLLS).take_while(|_| !self.is_quiescing.load(Relaxed));
        polls.find_map(|_| answer.recv_timeout(POLL_INTERVAL).ok())
    }
}

impl Adapter {
    /// Call only for pages that are being written back, which the kernel cannot drop.
    pub(super) fn splice_pages(
        &self,
        node: u64,
        offset: u64,
        length: usize,
        burst: Duration,
    ) -> Option<Pipe> {
        let (mount_point, began) = (self.mover.mount_point.get()?.clone(), Instant::now());
        let is_paused = self.splices.paid_at.lock().is_some_and(|at| at > began + burst * TIME_SHARE);
        // Only root may open a file handle.
        if is_paused || self.splices.is_quiescing.load(Relaxed) || !rustix::process::geteuid().is_root() {
            return None;
        }
        let (pipe, threads) = (Pipe::new().ok()?, self.splices.threads.clone());
        let (writer, (copying, copied), (finish, finished)) =
            (pipe.writer.as_raw_fd(), sync_channel::<()>(0), sync_channel(1));
        let work = move || {
            close_descriptors_except(Some(writer))?;
            drop(copying);
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            threads.lock().push(Splicer { thread, node, has_opened: false });
            let outcome = splice_into(writer, &mount_point, node, offset, length);
            let is_ours = threads.lock().extract_if(.., |it| it.thread == thread).any(|it| it.has_opened);
            outcome.and_then(|spliced| (is_ours && spliced == length).then_some(()).ok_or(Errno::XDEV))
        };
        std::thread::Builder::new().name("splice".into()).spawn(move || finish.send(work())).ok()?;
        // The pipe must stay open until the thread has its own descriptor for it.
        let _ = copied.recv();
        let outcome = self.splices.wait(finished);
        let paid_at = &mut *self.splices.paid_at.lock();
        *paid_at = Some(paid_at.unwrap_or(began).max(began) + began.elapsed() * TIME_SHARE);
        outcome?
            .inspect_err(|errno| tracing::debug!("cannot keep the pages of a write-back: {errno}"))
            .ok()?;
        Some(pipe)
    }

    /// `None` unless the request is part of a splice.
    pub(super) fn answer_splice(&self, Request { header, arguments }: &Request) -> Option<Vec<u8>> {
        if !matches!(header.opcode, opcode::GETATTR | opcode::OPEN) {
            let is_release = header.opcode == opcode::RELEASE && arguments.clone().take() == Ok(HANDLE);
            return is_release.then(Vec::new);
        }
        let mut threads = self.splices.threads.lock();
        let splicer = threads
            .iter_mut()
            .find(|it| it.thread == header.pid && [it.node, ROOT_NODE].contains(&header.node))?;
        if header.opcode == opcode::OPEN {
            splicer.has_opened = true;
            // A flush would wait for the write-back.
            let open_flags = abi::FOPEN_KEEP_CACHE | abi::FOPEN_NOFLUSH;
            return Some(encode(OpenOut { handle: HANDLE, open_flags, _backing: 0 }));
        }
        drop(threads);
        // The kernel now uses nothing of the reply but its kind, and root needs no permission.
        self.device.drop_attributes(header.node);
        let kind = if header.node == ROOT_NODE { Kind::Directory } else { Kind::File };
        Some(encode(AttrOut {
            attr: Attr { mode: kind.mode_bits(), ..Attr::default() },
            ..AttrOut::default()
        }))
    }
}

fn splice_into(pipe: RawFd, mount_point: &Path, node: u64, mut offset: u64, length: usize) -> Result<usize> {
    let file = open_by_handle(mount_point, node, libc::O_RDONLY | libc::O_NONBLOCK)?;
    // SAFETY: the descriptor is in this thread's own table, and stays open until the thread ends.
    let pipe = unsafe { BorrowedFd::borrow_raw(pipe) };
    splice(file, Some(&mut offset), pipe, None, length, SpliceFlags::NONBLOCK)
}
