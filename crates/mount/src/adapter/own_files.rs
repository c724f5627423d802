//! The files that the mount opens through its own mount point, for two effects that no message to the kernel has:
//!
//! - `sync_file_range` has modified pages written back, and drops none.
//! - `splice` gets hold of the pages that are to be [kept](crate::kernel::kept_pages).
//!
//! Each file has a thread. A drop or a recall may be waiting for it, so its requests are answered at once, without the client.
//!
//! A file that may have [a lease](file_leases) is not opened. Finding that out takes tens of milliseconds, and a drop writes back
//! one page at a time. So the file stays open for a moment, in which nobody can take such a lease.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel, sync_channel};
use std::time::{Duration, Instant};

use catena_client::{InodeId, Kind};
use parking_lot::{Condvar, Mutex};
use rustix::io::{Errno, Result};
use rustix::pipe::{SpliceFlags, splice};

use super::{Adapter, encode};
use crate::fuse::abi::{self, Attr, AttrOut, OpenOut, opcode};
use crate::fuse::own_calls::{OpenRoot, close_descriptors_except, open_by_handle};
use crate::fuse::own_mount::{open_root, open_root_at_mount_point};
use crate::fuse::{Request, file_leases};
use crate::kernel::kept_pages::Pipe;
use crate::kernel::nodes::ROOT_NODE;

/// The client never gives out this one.
const HANDLE: u64 = u64::MAX;
/// The splices for each kind of [`Pin`] take only this share of the time, after a first burst. So ordinary stores cannot use up
/// the time for likely pins.
const TIME_SHARE: u32 = 20;
const BURST: Duration = Duration::from_millis(500);
/// A file is not used again after this long without a job, and its thread closes it after twice as long.
const MAX_IDLE: Duration = Duration::from_millis(500);
const MAX_IDLE_FILES: usize = 64;
/// Each write-back whose pages are being kept takes a second thread and a pipe, and polls. A thousand can come at once.
const MAX_KEEPING: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLLS: usize = 400;
const WRITE_AND_WAIT: u32 =
    libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;

/// The open files, and their threads.
#[derive(Default)]
pub struct OwnFiles {
    threads: Arc<Mutex<Vec<Opener>>>,
    idle: Mutex<Vec<OwnFile>>,
    /// For each kind of [`Pin`], when the splices so far will have had no more than their share of the time.
    paid_at: Mutex<[Option<Instant>; 3]>,
    /// How many write-backs' pages are being kept.
    keeping: Mutex<usize>,
    has_kept: Condvar,
    /// No request is received during a handover, so nothing may wait for a job then.
    pub is_quiescing: AtomicBool,
}

struct Opener {
    thread: u32,
    node: u64,
    /// Its `OPEN` has come here, so the mount point is not covered.
    has_opened: bool,
}

/// A file that a thread has open, or is opening. Dropping this makes the thread close it.
struct OwnFile {
    inode: InodeId,
    node: u64,
    pipe: Pipe,
    wanted: Sender<Job>,
    done: Receiver<Result<usize>>,
    used_at: Instant,
    has_written_back: bool,
    /// The likeliest so far. A buffer's pages come in one write-back after another.
    pin: Pin,
}

/// Whether a read has pinned the pages of a write-back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pin {
    /// Only by a read of another file system, into pages that the program had modified.
    Unlikely,
    Possible,
    Likely,
}

enum Job {
    WriteBack,
    Splice { offset: u64, length: usize },
}

impl OwnFiles {
    fn in_turn<T>(&self, keep: impl FnOnce() -> T) -> T {
        let mut keeping = self.keeping.lock();
        self.has_kept.wait_while(&mut keeping, |count| *count >= MAX_KEEPING);
        *keeping += 1;
        drop(keeping);
        let outcome = keep();
        *self.keeping.lock() -= 1;
        self.has_kept.notify_one();
        outcome
    }

    /// Waits for something that needs a further request to be received. Gives up at a handover.
    pub fn wait<T>(&self, answer: &Receiver<T>) -> Option<T> {
        self.wait_at_most(MAX_POLLS, answer)
    }

    fn wait_at_most<T>(&self, polls: usize, answer: &Receiver<T>) -> Option<T> {
        let polls = (0..polls).take_while(|_| !self.is_quiescing.load(Relaxed));
        polls
            .map(|_| answer.recv_timeout(POLL_INTERVAL))
            .find(|it| !matches!(it, Err(RecvTimeoutError::Timeout)))?
            .ok()
    }

    /// Call before answering a sync or a close, after which a program may take a lease or unmount. A sync spares a file that
    /// other hosts or locks are using.
    pub fn close(&self, inode: InodeId, is_sync: bool) {
        let is_meant = |file: &mut OwnFile| file.inode == inode && !(is_sync && file.has_written_back);
        let closed = Vec::from_iter(self.idle.lock().extract_if(.., is_meant));
        closed.into_iter().for_each(|file| self.close_file(file));
    }

    fn close_file(&self, OwnFile { wanted, done, .. }: OwnFile) {
        drop(wanted);
        self.wait(&done);
    }

    fn write_back(&self, file: OwnFile) -> Option<OwnFile> {
        let _ = file.wanted.send(Job::WriteBack);
        self.wait_at_most(usize::MAX, &file.done)?.ok().map(|_| file)
    }

    fn take_idle(&self, node: u64) -> Option<OwnFile> {
        let mut idle = self.idle.lock();
        idle.retain(|file| file.used_at.elapsed() < MAX_IDLE);
        idle.iter().position(|file| file.node == node).map(|index| idle.swap_remove(index))
    }

    fn leave_idle(&self, file: OwnFile) {
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_FILES {
            idle.push(OwnFile { used_at: Instant::now(), ..file });
        }
    }

    fn open(&self, open_root: OpenRoot, inode: InodeId, node: u64) -> Option<OwnFile> {
        let (pipe, threads) = (Pipe::new().ok()?, self.threads.clone());
        let (writer, (starting, started)) = (pipe.writer.as_raw_fd(), sync_channel::<()>(0));
        let ((wanted, jobs), (finish, done)) = (channel::<Job>(), channel());
        let work = move || {
            let outcome = close_descriptors_except(Some(writer));
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            threads.lock().push(Opener { thread, node, has_opened: false });
            let may_have_lease = file_leases::may_have_lease(inode.0);
            drop(starting);
            let is_ours = || threads.lock().iter().any(|it| it.thread == thread && it.has_opened);
            let outcome = outcome.and_then(|()| {
                if may_have_lease {
                    return Err(Errno::WOULDBLOCK);
                }
                let file = open_by_handle(open_root, node, libc::O_RDONLY | libc::O_NONBLOCK)?;
                is_ours().then_some(()).ok_or(Errno::XDEV)?;
                while let Ok(job) = jobs.recv_timeout(2 * MAX_IDLE) {
                    let _ = finish.send(job.run(file.as_fd(), writer));
                }
                // A job may still be sent, and must not take this for its own result.
                Err(Errno::TIMEDOUT)
            });
            threads.lock().retain(|it| it.thread != thread);
            let _ = finish.send(outcome);
        };
        std::thread::Builder::new().name("splice".into()).spawn(work).ok()?;
        // The pipe must stay open until the thread has its own descriptor for it. The search for a lease is slow on a busy host,
        // but needs no request, so it does not count towards a job's time limit.
        let _ = started.recv();
        Some(OwnFile {
            inode,
            node,
            pipe,
            wanted,
            done,
            used_at: Instant::now(),
            has_written_back: false,
            pin: Pin::Unlikely,
        })
    }
}

impl Adapter {
    /// Has the kernel write back the file's modified pages, and waits for the answers. Returns false if that cannot be done.
    pub fn write_back_pages(&self, inode: InodeId) -> bool {
        let files = &self.own_files;
        let write_back = |node| {
            let file = files.take_idle(node).or_else(|| files.open(open_root, inode, node))?;
            files
                .write_back(file)
                .map(|file| files.leave_idle(OwnFile { has_written_back: true, pin: Pin::Likely, ..file }))
        };
        self.files.nodes_with_pages(inode).into_iter().try_for_each(write_back).is_some()
    }

    /// As [`Self::write_back_pages`], while a `syncfs` may be waiting for this. A private mount would wait for that call in turn.
    pub fn write_back_pages_for_sync(&self, inode: InodeId) -> bool {
        let files = &self.own_files;
        let write_back = |node| {
            let file = files.open(open_root_at_mount_point, inode, node)?;
            files.write_back(file).map(|file| files.close_file(file))
        };
        self.files.nodes_with_pages(inode).into_iter().try_for_each(write_back).is_some()
    }

    /// Keeps the pages of which `written` is being written back, and which the kernel therefore cannot drop.
    pub(super) fn keep_pages(&self, node: u64, offset: u64, written: &[u8], pin: Pin) -> Option<()> {
        self.own_files.in_turn(|| self.splice_pages(node, offset, written, pin))
    }

    fn splice_pages(&self, node: u64, offset: u64, written: &[u8], pin: Pin) -> Option<()> {
        let (files, inode, began) = (&self.own_files, self.nodes.inode(node), Instant::now());
        let open_file = files.take_idle(node);
        let pin = open_file.as_ref().map_or(pin, |file| pin.max(file.pin));
        let is_out_of_time =
            files.paid_at.lock()[pin as usize].is_some_and(|at| at > began + BURST * TIME_SHARE);
        if is_out_of_time || files.is_quiescing.load(Relaxed) {
            open_file.into_iter().for_each(|file| files.leave_idle(file));
            return None;
        }
        let file = OwnFile { pin, ..open_file.or_else(|| files.open(open_root, inode, node))? };
        let _ = file.wanted.send(Job::Splice { offset, length: written.len() });
        let outcome = files.wait(&file.done);
        let is_kept = outcome == Some(Ok(written.len()))
            && self.kept_pages.keep(inode, node, offset, written, &file.pipe).is_some();
        if is_kept {
            files.leave_idle(file);
        } else {
            tracing::debug!("cannot keep the pages of a write-back: {outcome:?}");
        }
        let paid_at = &mut files.paid_at.lock()[pin as usize];
        // On a busy host one open could use up the burst, and the rest of a read's buffer would not be kept.
        let took = if pin == Pin::Likely { began.elapsed().min(BURST / 8) } else { began.elapsed() };
        *paid_at = Some(paid_at.unwrap_or(began).max(began) + took * TIME_SHARE);
        is_kept.then_some(())
    }

    /// `None` unless the request is part of opening or closing such a file.
    pub(super) fn answer_for_own_file(&self, Request { header, arguments }: &Request) -> Option<Vec<u8>> {
        if !matches!(header.opcode, opcode::GETATTR | opcode::OPEN) {
            let is_release = header.opcode == opcode::RELEASE && arguments.clone().take() == Ok(HANDLE);
            return is_release.then(Vec::new);
        }
        let mut threads = self.own_files.threads.lock();
        let opener = threads
            .iter_mut()
            .find(|it| it.thread == header.pid && [it.node, ROOT_NODE].contains(&header.node))?;
        opener.has_opened |= header.opcode == opcode::OPEN;
        drop(threads);
        Some(self.answer_own_open(*header))
    }

    /// Answers the `OPEN` of one of the mount's own threads, or a `GETATTR` before it.
    pub(super) fn answer_own_open(&self, header: abi::InHeader) -> Vec<u8> {
        if header.opcode == opcode::OPEN {
            // A flush would wait for the write-back.
            let open_flags = abi::FOPEN_KEEP_CACHE | abi::FOPEN_NOFLUSH;
            return encode(OpenOut { handle: HANDLE, open_flags, _backing: 0 });
        }
        // The kernel now uses nothing of the reply but its kind, and root needs no permission.
        self.device.drop_attributes(header.node);
        let kind = if header.node == ROOT_NODE { Kind::Directory } else { Kind::File };
        encode(AttrOut { attr: Attr { mode: kind.mode_bits(), ..Attr::default() }, ..AttrOut::default() })
    }
}

impl Job {
    fn run(self, file: BorrowedFd, pipe: RawFd) -> Result<usize> {
        match self {
            Self::WriteBack => {
                // SAFETY: the call takes no pointer.
                let status = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, WRITE_AND_WAIT) };
                if status == 0 { Ok(0) } else { Err(Errno::IO) }
            }
            Self::Splice { mut offset, length } => {
                // SAFETY: the descriptor is in this thread's own table, and stays open until the thread ends.
                let pipe = unsafe { BorrowedFd::borrow_raw(pipe) };
                splice(file, Some(&mut offset), pipe, None, length, SpliceFlags::NONBLOCK)
            }
        }
    }
}
