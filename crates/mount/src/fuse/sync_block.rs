//! The *sync block*: how a mount learns of `syncfs` and `sync`, and makes them wait, on a kernel that sends no `SYNCFS`.
//!
//! Both calls end by writing the dirty pages of a `fuseblk` mount's block device, and by waiting for them. Here that device
//! is a loop device of one page, and its backing file is the root of a second FUSE connection. So the page's write-back
//! arrives as a `WRITE`, and the call returns only once that has been answered. See journal/syncfs-through-the-loop-device.md.
//!
//! Invariant: while a serving process attends to the block, it is dirty, or is in a write-back whose save has not begun.
//! So it is dirtied again before each save, and any later call waits for a later save.
//!
//! It must be dirtied only once in each write-back. A caller that finds the page both dirty and in write-back waits with
//! the page locked, and a second attempt would wait for that caller. So the page holds a count, and the count in the last
//! `WRITE` is kept in shared memory: the page needs dirtying exactly when the two are equal, whichever process asks.
//!
//! Requests are read into that memory too, so that a successor finds one that a dead process has left unanswered. The
//! next release reads it, so its layout never changes.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::channel;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, memfd_create};
use rustix::io::Errno;
use rustix::param::page_size;
use zerocopy::IntoBytes;

use super::abi::{
    Attr, AttrOut, FOPEN_DIRECT_IO, InHeader, OpenOut, StatfsOut, TransferIn, WriteOut, opcode,
};
use super::block_mount::{LoopDevice, open_for_writing};
use super::own_calls::close_descriptors_except;
use super::probe::mount_lone_file;
use super::{Device, MAX_REQUEST_BYTES, Negotiated, Request, late_close};
use crate::kernel::nodes::ROOT_NODE;

/// Offsets in the shared memory. Each reader has a slot, of which only the start is ever used.
const LAST_COUNT: u64 = 0;
const TRIPWIRE: u64 = 8;
const SLOT_BYTES: u64 = 32 << 20;
const _: () = assert!(MAX_REQUEST_BYTES as u64 <= SLOT_BYTES);
/// A `WRITE` up to the end of its count.
const REQUEST_START_BYTES: usize = size_of::<InHeader>() + size_of::<TransferIn>() + size_of::<u64>();
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One process's access to the sync block.
pub struct SyncBlock {
    connection: Device,
    shared: File,
    loop_device: File,
    /// Has the three files queued, for [their order](late_close). It is also how they pass to another process.
    holder: OwnedFd,
    dirtying: Mutex<()>,
}

/// Who reads the connection.
#[derive(Clone, Copy)]
pub enum Role {
    Supervisor = 1,
    Serving = 2,
}

/// Receives the requests of the second connection, and answers all but the block's write-backs.
pub struct Reader {
    role: Role,
    slot: MmapMut,
}

/// A write-back of the block. `syncfs` and `sync` wait until it is answered.
#[must_use]
pub struct WriteBack {
    unique: u64,
    size: u32,
}

/// Answers for the block in the supervisor, without saving anything, while there is nothing to save: no process has served
/// yet, the serving process is of a release that buffers no writes here, or the mount has ended.
pub struct StandIn {
    pub block: Arc<SyncBlock>,
    duty: Arc<Mutex<Duty>>,
}

struct Duty {
    is_attended: bool,
    /// The mount's own connection.
    mount: Weak<Device>,
}

impl SyncBlock {
    fn new(connection: OwnedFd, shared: OwnedFd, loop_device: OwnedFd) -> io::Result<Self> {
        let later = late_close::queue(&[loop_device.as_fd()])?;
        Ok(Self {
            holder: late_close::queue(&[connection.as_fd(), shared.as_fd(), later.as_fd()])?,
            connection: Device::inherit(connection, Negotiated::default()),
            shared: shared.into(),
            loop_device: loop_device.into(),
            dirtying: Mutex::default(),
        })
    }

    /// `sent` is another process's [descriptor](Self::as_fd) of the block.
    pub fn inherit(sent: impl AsFd) -> io::Result<Self> {
        let [connection, shared, later] = late_close::peek(sent)?;
        let [loop_device] = late_close::peek(later)?;
        Self::new(connection, shared, loop_device)
    }

    /// Dirties the block, unless it is dirty or its write-back has yet to be received. Another thread must be reading the
    /// connection, unless a write-back is unanswered: a clean page may have left the cache.
    pub fn make_dirty(&self) -> io::Result<()> {
        let _alone = self.dirtying.lock();
        let count = read_word(&self.loop_device, 0)?;
        if count == read_word(&self.shared, LAST_COUNT)? {
            self.loop_device.write_all_at(&page_with(count.wrapping_add(1)), 0)?;
        }
        Ok(())
    }

    /// An error reaches only one of the callers that wait.
    pub fn answer(&self, WriteBack { unique, size }: WriteBack, outcome: rustix::io::Result<()>) {
        let written = WriteOut { size, _pad: 0 };
        self.connection.reply(unique, outcome.and(Ok(&[written.as_bytes()])));
    }

    /// The number of the request that was last kept as the [tripwire](super::sync_errors), or zero.
    pub fn tripwire(&self) -> u64 {
        read_word(&self.shared, TRIPWIRE).unwrap_or(0)
    }

    pub fn record_tripwire(&self, unique: u64) -> io::Result<()> {
        self.shared.write_all_at(unique.as_bytes(), TRIPWIRE)
    }

    /// Whether a request has come within `limit`, or the connection has ended.
    fn await_request(&self, limit: Duration) -> bool {
        let limit = limit.try_into().expect("a short time");
        poll(&mut [PollFd::new(&self.connection, PollFlags::IN)], Some(&limit)).is_ok_and(|ready| ready > 0)
    }

    /// Serves the request in a slot, unless it has been answered.
    fn serve_slot(&self, role: Role) -> io::Result<Option<WriteBack>> {
        let mut start = [0; REQUEST_START_BYTES];
        self.shared.read_exact_at(&mut start, role as u64 * SLOT_BYTES)?;
        let Request { header, mut arguments } = Request::parse(&start)?;
        if matches!(header.opcode, 0 | opcode::FORGET | opcode::BATCH_FORGET | opcode::INTERRUPT)
            || !self.connection.reclaim(header.unique)
        {
            return Ok(None);
        }
        let TransferIn { offset, size, .. } = arguments.take()?;
        match header.opcode {
            opcode::WRITE => {
                if offset == 0 {
                    self.shared.write_all_at(arguments.bytes(size_of::<u64>())?, LAST_COUNT)?;
                }
                return Ok(Some(WriteBack { unique: header.unique, size }));
            }
            opcode::READ => {
                let page = page_with(read_word(&self.shared, LAST_COUNT)?);
                let rest = page.get(offset as usize..).unwrap_or_default();
                self.connection.reply(header.unique, Ok(&[&rest[..rest.len().min(size as usize)]]));
            }
            _ => describe_file(&self.connection, header),
        }
        Ok(None)
    }
}

impl AsFd for SyncBlock {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.holder.as_fd()
    }
}

impl Reader {
    pub fn new(block: &SyncBlock, role: Role) -> io::Result<Self> {
        let mut options = MmapOptions::new();
        options.offset(role as u64 * SLOT_BYTES).len(MAX_REQUEST_BYTES);
        // SAFETY: the file is never truncated, and one process at a time has each role. Others only read the slot.
        let mut slot = unsafe { options.map_mut(&block.shared) }?;
        // A page fault in the kernel's copy would fail the request if this process were being killed at that moment.
        for offset in [0, page_size()] {
            slot[offset] = std::hint::black_box(slot[offset]);
        }
        Ok(Self { role, slot })
    }

    /// Waits briefly for a write-back. Those that any process has left unanswered come first, so the last one must have
    /// been answered.
    pub fn next(&mut self, block: &SyncBlock, limit: Duration) -> io::Result<Option<WriteBack>> {
        for role in [Role::Supervisor, Role::Serving] {
            if let Some(left) = block.serve_slot(role)? {
                return Ok(Some(left));
            }
        }
        if !block.await_request(limit) {
            return Ok(None);
        }
        match rustix::io::read(&block.connection, &mut self.slot[..]) {
            Ok(_) => block.serve_slot(self.role),
            Err(Errno::INTR | Errno::AGAIN | Errno::NOENT) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

impl StandIn {
    /// Makes the block, which is clean, and a loop device to mount.
    pub(super) fn create() -> Result<(Self, LoopDevice)> {
        let (connection, root) = mount_lone_file()?;
        let connection = Device::negotiate(connection, 1, |_| false)?;
        fcntl_setfl(&connection, OFlags::NONBLOCK)?;
        let device = attach_loop_device(&connection, root)?;
        let shared = File::from(memfd_create("catena-sync-block", MemfdFlags::CLOEXEC)?);
        shared.set_len((Role::Serving as u64 + 1) * SLOT_BYTES)?;
        let (connection, loop_device) =
            (connection.as_fd().try_clone_to_owned()?, device.as_fd().try_clone_to_owned()?);
        Ok((Self::start(SyncBlock::new(connection, shared.into(), loop_device)?, None)?, device))
    }

    /// `attended` is the mount's connection, if a serving process attends to the block already.
    pub fn start(block: SyncBlock, attended: Option<&Arc<Device>>) -> io::Result<Self> {
        let duty =
            Duty { is_attended: attended.is_some(), mount: attended.map(Arc::downgrade).unwrap_or_default() };
        let (reader, block, duty) =
            (Reader::new(&block, Role::Supervisor)?, Arc::new(block), Arc::new(Mutex::new(duty)));
        let (watched, known) = (Arc::downgrade(&block), duty.clone());
        std::thread::Builder::new()
            .name("sync-block".into())
            .spawn(move || stand_in(reader, &watched, &known))?;
        Ok(Self { block, duty })
    }

    /// Call before a process is told to serve `mount`.
    pub fn set_attended(&self, is_attended: bool, mount: &Arc<Device>) {
        *self.duty.lock() = Duty { is_attended, mount: Arc::downgrade(mount) };
    }

    /// Leaves the block clean, or else the kernel would log its write-back as a failure. Call once all writes are saved.
    pub fn retire(self) {
        self.duty.lock().is_attended = false;
        let number = self.block.loop_device.as_raw_fd();
        // If this process is killed meanwhile, the waiting thread must not keep the connection open.
        let clean = move || {
            close_descriptors_except(Some(number))?;
            // SAFETY: the descriptor has just been kept, in this thread's own table.
            rustix::fs::fdatasync(unsafe { BorrowedFd::borrow_raw(number) })
        };
        let _ = std::thread::Builder::new().spawn(clean).map(|thread| thread.join());
    }
}

fn stand_in(mut reader: Reader, block: &Weak<SyncBlock>, duty: &Mutex<Duty>) {
    let mut had_ended = false;
    while let Some(block) = block.upgrade() {
        let duty = duty.lock();
        let has_ended = duty.is_attended
            && duty.mount.upgrade().is_none_or(|mount| mount.has_ended() || !mount.has_node(ROOT_NODE));
        // One interval lets the kernel finish failing the connection's requests, among them the tripwire.
        let stands_in = !duty.is_attended || (had_ended && has_ended);
        had_ended = has_ended;
        if stands_in {
            match reader.next(&block, Duration::ZERO) {
                Ok(write_back) => write_back.into_iter().for_each(|it| block.answer(it, Ok(()))),
                Err(_) => return,
            }
            drop(duty);
            block.await_request(POLL_INTERVAL);
        } else {
            drop((duty, block));
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// A thread with descriptors of its own makes the calls that wait for `connection`, since one that kept the connection open
/// could never exit if this process were killed meanwhile.
fn attach_loop_device(connection: &Device, root: OwnedFd) -> Result<LoopDevice> {
    let (number, (sender, attached), (_is_open, await_open)) = (root.as_raw_fd(), channel(), channel::<()>());
    let attach = move || {
        close_descriptors_except(Some(number))?;
        let file = open_for_writing(format!("/proc/thread-self/fd/{number}").as_ref())?;
        // The loop device takes the size that the kernel remembers.
        file.metadata()?;
        let device = LoopDevice::attach(file.as_fd())?;
        drop(file);
        let _ = sender.send(device.path().to_owned());
        // The kernel detaches the device when its last descriptor is closed.
        let _ = await_open.recv();
        anyhow::Ok(())
    };
    let caller = std::thread::Builder::new().name("sync-block".into()).spawn(attach)?;
    let (mut buffer, zeros) = (vec![0; MAX_REQUEST_BYTES], page_with(0));
    while !caller.is_finished() {
        if let Ok(path) = attached.try_recv() {
            return LoopDevice::open(path);
        }
        let Ok(length) = rustix::io::read(connection, &mut buffer[..]) else {
            std::thread::sleep(Duration::from_millis(1));
            continue;
        };
        let Request { header, mut arguments } = Request::parse(&buffer[..length])?;
        if header.opcode == opcode::READ {
            let size = arguments.take::<TransferIn>()?.size as usize;
            connection.reply(header.unique, Ok(&[&zeros[..size.min(zeros.len())]]));
        } else {
            describe_file(connection, header);
        }
    }
    caller.join().map_err(|_| anyhow!("the thread that attaches the loop device has panicked"))??;
    None.context("the loop device was not attached")
}

/// Answers any request about the backing file but a read or a write.
fn describe_file(connection: &Device, request: InHeader) {
    let (size, mode) = (page_size() as u64, libc::S_IFREG | 0o600);
    let attr = Attr { inode: ROOT_NODE, size, mode, links: 1, ..Attr::default() };
    let reply = |body: &[u8]| connection.reply(request.unique, Ok(&[body]));
    match request.opcode {
        opcode::GETATTR => reply(AttrOut { attr_seconds: u32::MAX.into(), attr, _nanoseconds: 0 }.as_bytes()),
        opcode::OPEN => reply(OpenOut { open_flags: FOPEN_DIRECT_IO, ..OpenOut::default() }.as_bytes()),
        opcode::STATFS => reply(StatfsOut::default().as_bytes()),
        _ => connection.reply(request.unique, Err(Errno::NOSYS)),
    }
}

fn page_with(count: u64) -> Vec<u8> {
    let mut page = count.as_bytes().to_vec();
    page.resize(page_size(), 0);
    page
}

fn read_word(file: &File, offset: u64) -> io::Result<u64> {
    let mut word = 0_u64;
    file.read_exact_at(word.as_mut_bytes(), offset).map(|()| word)
}
