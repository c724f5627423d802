//! Translates FUSE requests into calls of the client library.
//!
//! The kernel checks permissions (`default_permissions`), against attributes that it must fetch each
//! time: every timeout in a reply is zero. Files are opened for direct I/O, so that each read and write
//! comes here whatever size the kernel believes the file to have. Snapshots are the exception: see [`immutable`].

mod admission;
mod allocate;
mod attributes;
mod by_path;
mod copy;
mod cut_reads;
mod deleted;
mod discards;
mod gathered_reads;
mod grafts;
mod immutable;
mod inherited;
mod joined_reads;
mod joined_writes;
mod links;
mod lock_holders;
mod lock_ranges;
mod locks;
mod moves;
mod names;
mod old_names;
mod open;
mod outdated;
mod own_files;
mod owners;
mod page_reads;
mod parents;
mod permissions;
mod read;
#[allow(dead_code, reason = "the handover has no caller yet")]
mod recovery;
mod retried_opens;
#[allow(dead_code, reason = "nothing settles yet")]
mod settle;
mod sizes;
mod snapshots;
mod truncate;
mod write;
mod write_backs;
mod writes_in_flight;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use catena_client::{Caller, Client, Handle, InodeId, Kind, ZeroCopyBuffer};
use catena_recovery::RecoveryTable;
use catena_types::Moment;
use parking_lot::Mutex;
use rustix::io::{Errno, Result};
use zerocopy::{Immutable, IntoBytes};

use self::deleted::DeletedDirectories;
use self::links::LinkedNames;
use self::moves::Mover;
use self::own_files::OwnFiles;
use self::parents::LastDirectories;
use self::recovery::Leftovers;
use self::sizes::Sizes;
use self::snapshots::Permits;
use self::writes_in_flight::WritesInFlight;
use crate::calls::Call;
use crate::fuse::abi::{
    BatchForgetIn, CopyFileRangeIn, FlushIn, ForgetOne, GETATTR_FH, InHeader, Rename2In, TransferIn,
    WRITE_CACHE, WriteOut, opcode,
};
use crate::fuse::followed_nodes::FollowedNodes;
use crate::fuse::{Device, Inspections, MappedNodes, ReadAheadSetting, Request, Retrievals, processes};
use crate::kernel::access::Access;
use crate::kernel::approvals::Approvals;
use crate::kernel::baselines::Baselines;
use crate::kernel::discards::Discards;
use crate::kernel::files::Files;
use crate::kernel::kept_pages::{Check, KeptPages};
use crate::kernel::lease_waits::LeaseWaits;
use crate::kernel::lookup_runs::LookupRuns;
use crate::kernel::nodes::Nodes;
use crate::kernel::own_renames::OwnRenames;
use crate::kernel::read_buffers::DirectRead;
use crate::kernel::records::Records;
use crate::kernel::retries::Retries;
use crate::kernel::trails::Trails;
use crate::kernel::windows::ReadAheadWindows;
use crate::kernel::write_backs::WriteBacks;
use crate::memory::{Memory, ReadData};
use crate::split::SplitCalls;
use crate::syncs::Syncs;

/// Refuses a write or truncate that may rest on the kernel's stale size. Nothing has changed, and a second try works.
/// That is what `EINTR` means, and it is the one error after which Python, Go, Rust and SQLite try again by themselves.
const AMBIGUOUS: Errno = Errno::INTR;

/// Serves FUSE requests with one [`Client`], and tracks what the kernel has cached.
pub struct Adapter {
    pub client: Client,
    pub is_read_only: bool,
    /// If not, every change is durable when it returns.
    pub buffers_writes: Arc<AtomicBool>,
    /// `None` if the mount has no sync block.
    pub syncs: Option<Arc<Syncs>>,
    nodes: Arc<Nodes>,
    files: Arc<Files>,
    baselines: Arc<Baselines>,
    discards: Arc<Discards>,
    windows: ReadAheadWindows,
    approvals: Approvals,
    retries: Retries,
    linked_names: LinkedNames,
    own_renames: OwnRenames,
    deleted_directories: DeletedDirectories,
    awaited_roots: grafts::AwaitedRoots,
    lookup_runs: LookupRuns,
    trails: Trails,
    outdated_threads: outdated::OutdatedThreads,
    permits: Permits,
    inspections: Inspections,
    /// Bounds the threads that wait for the kernel's locks on directories.
    directory_waits: Inspections,
    mover: Arc<Mover>,
    last_directories: LastDirectories,
    lease_waits: LeaseWaits,
    pub write_backs: WriteBacks,
    pub writes_in_flight: WritesInFlight,
    kept_pages: KeptPages,
    own_files: OwnFiles,
    retrievals: Retrievals,
    pub split: SplitCalls,
    lock_waiters: AtomicUsize,
    records: Records,
    pub sizes: Arc<Sizes>,
    device: Arc<Device>,
    pub mapped: Arc<MappedNodes>,
    leftovers: Arc<Leftovers>,
}

/// The body of a successful reply.
pub enum Answer {
    Small(Vec<u8>),
    Read { filled: ReadData, _listed: Option<DirectRead> },
}

impl Answer {
    pub fn parts(&self) -> Vec<&[u8]> {
        match self {
            Self::Small(bytes) => vec![bytes],
            Self::Read { filled, .. } => filled.parts.iter().map(|part| &part[..]).collect(),
        }
    }
}

impl Adapter {
    /// Continues from what earlier processes left in `table`. Requests must be served soon after, because the pages
    /// that those processes filled are stale until they have been dropped.
    pub fn new(
        client: Client,
        device: Arc<Device>,
        read_ahead: Option<ReadAheadSetting>,
        mapping_copy_bytes: usize,
        table: &RecoveryTable,
        followed: FollowedNodes,
    ) -> anyhow::Result<Self> {
        let records = Records::open(table)?;
        let files = Arc::new(Files::restore(device.clone(), &records, followed)?);
        let (notified, holding, evicting) = (files.clone(), files.clone(), files.clone());
        client.inspect_with(lock_holders::ProcInspector::default());
        crate::kernel::page_reads::keep_threads_for_drops();
        client.on_stale_pages(move |inode| notified.drop_stale_pages(inode));
        client
            .on_held_write_back(move |inode, held, stalled| holding.drop_pages_outside(inode, held, stalled));
        let baselines =
            Baselines::restore(mapping_copy_bytes, &records, move |node| evicting.drop_all_pages(node))?;
        let adapter = Self {
            split: SplitCalls::restore(&device, &records)?,
            leftovers: Arc::new(Leftovers::new(client.clone(), files.clone(), device.clone())),
            sizes: Sizes::start(client.clone(), files.clone(), device.clone())?,
            mover: Arc::new(Mover::new(client.clone(), files.nodes())),
            device,
            mapped: Arc::new(MappedNodes::create()?),
            client,
            is_read_only: false,
            buffers_writes: Arc::new(true.into()),
            syncs: None,
            nodes: files.nodes(),
            files,
            baselines: Arc::new(baselines),
            discards: Arc::new(Discards::restore(&records)?),
            windows: ReadAheadWindows::restore(read_ahead, &records)?,
            approvals: Approvals::restore(&records)?,
            retries: Retries::default(),
            linked_names: LinkedNames::default(),
            own_renames: OwnRenames::default(),
            deleted_directories: DeletedDirectories::default(),
            awaited_roots: Default::default(),
            lookup_runs: LookupRuns::default(),
            trails: Trails::default(),
            outdated_threads: outdated::OutdatedThreads::restore(&records)?,
            permits: Permits::default(),
            inspections: Inspections::default(),
            directory_waits: Inspections::default(),
            last_directories: LastDirectories::default(),
            lease_waits: LeaseWaits::default(),
            write_backs: WriteBacks::default(),
            writes_in_flight: WritesInFlight::default(),
            kept_pages: KeptPages::default(),
            own_files: OwnFiles::default(),
            retrievals: Retrievals::default(),
            lock_waiters: AtomicUsize::new(0),
            records,
        };
        adapter.take_over().inspect_err(|_| table.close())?;
        Ok(adapter)
    }

    /// Makes `directory` the mount's root. Call it before the first request.
    pub fn set_root(&self, directory: InodeId) {
        self.nodes.set_root(directory);
    }

    /// Returns `None` for the requests that take no reply, or have had theirs.
    pub fn answer(
        &self,
        mut request: Request,
        zero_copy: Option<&ZeroCopyBuffer>,
        call: &mut Call,
        memory: &Memory,
        reply_early: &dyn Fn(&[u8]),
    ) -> Result<Option<Answer>> {
        if request.header.opcode == opcode::NOTIFY_REPLY {
            return self.retrievals.deliver(request).map(|()| None);
        }
        if let Some(answer) = self.syncs.as_ref().and_then(|syncs| syncs.answer(&request)) {
            return answer.map(|answer| answer.map(Answer::Small));
        }
        if let Some(answer) = self.answer_for_own_file(&request).or_else(|| processes::answer_probe(&request))
        {
            return Ok(Some(Answer::Small(answer)));
        }
        if let Some(answer) = self.answer_own_call(request.header) {
            return answer.map(|answer| Some(Answer::Small(answer)));
        }
        if let Some(errno) = self.sizes.serve_supervisors_hold(&request) {
            return Err(errno);
        }
        let node = request.header.node;
        request.header.node = self.nodes.inode(node).0;
        self.end_retry_unless_walking(request.header);
        self.end_trail_after_walk(request.header);
        self.admit(node, &request)?;
        let (header, began) = (request.header, Moment::now());
        let reply_early = &|reply: &[u8]| {
            self.note_if_outdated(header, began, false);
            reply_early(reply)
        };
        let outcome = if admission::may_lead_to_change(&request)? {
            let caller = Caller { thread: header.pid, user: header.uid };
            let serve = || self.answer_admitted(node, request.clone(), zero_copy, call, memory, reply_early);
            let change = || self.client.change_as(caller, || self.change_by_path(&request, serve));
            self.guard_if_outdated(header, change)
        } else {
            self.answer_admitted(node, request, zero_copy, call, memory, reply_early)
        };
        if !matches!(outcome, Ok(None)) {
            let is_rename = matches!(header.opcode, opcode::RENAME | opcode::RENAME2);
            self.note_if_outdated(header, began, is_rename && matches!(outcome, Err(Errno::IO)));
        }
        outcome
    }

    fn answer_admitted(
        &self,
        node: u64,
        mut request: Request,
        zero_copy: Option<&ZeroCopyBuffer>,
        call: &mut Call,
        memory: &Memory,
        reply_early: &dyn Fn(&[u8]),
    ) -> Result<Option<Answer>> {
        self.check_xattr_change(&request)?;
        call.forcing = self.begin_forced_reply(node, &request);
        let (header, arguments) = (request.header, &mut request.arguments);
        let inode = InodeId(header.node);
        if matches!(header.opcode, opcode::FSYNC | opcode::FLUSH | opcode::RELEASE) {
            self.own_files.close(inode, header.opcode == opcode::FSYNC);
        }
        match header.opcode {
            opcode::FSYNC | opcode::FLUSH => {
                self.check_kept_pages(Check::File(inode));
                let handle = arguments.clone().take()?;
                self.await_survey(node, (header.opcode == opcode::FLUSH).then_some(handle));
            }
            opcode::RELEASE => {
                let handle: u64 = arguments.clone().take()?;
                self.discards.remove_if(node, |discard| discard.handle == handle);
                self.check_kept_pages(Check::File(inode));
            }
            _ => {}
        }
        Ok(Some(match header.opcode {
            opcode::READ => self.answer_read(node, header, arguments.take()?, call, memory)?,
            opcode::WRITE => {
                let transfer: TransferIn = arguments.take()?;
                let reply = || reply_early(WriteOut { size: transfer.size, _pad: 0 }.as_bytes());
                let bytes = arguments.bytes(transfer.size as usize)?;
                return self.write(node, header, transfer, bytes, zero_copy, &reply).map(|()| None);
            }
            opcode::COPY_FILE_RANGE => {
                let copy: CopyFileRangeIn = arguments.take()?;
                let _answering = self.discards.answering(copy.target_node, header.unique);
                reply_early(self.copy(node, header, copy, call, memory)?.as_bytes());
                return Ok(None);
            }
            opcode::FALLOCATE => {
                let _answering = self.discards.answering(node, header.unique);
                let _zeroing = self.fallocate(node, header, arguments.take()?)?;
                reply_early(&[]);
                return Ok(None);
            }
            opcode::LINK => {
                let linked = arguments.take()?;
                let lock = self.sizes.held_by(linked, header)?;
                reply_early(&self.link(header, node, linked, &lock, arguments.name()?)?);
                return Ok(None);
            }
            opcode::SETATTR => {
                self.own_renames.take_deferred_error(header.pid, node)?;
                let (answer, _zeroing) = self.setattr(node, header, arguments.take()?)?;
                reply_early(&answer);
                return Ok(None);
            }
            opcode::FSYNC => {
                let handle = *call.synced.insert(Handle(arguments.take()?));
                let outcome = self.client.fsync_as(handle, || self.may_clear_loss(node, header)).errno();
                self.sizes.deflate(node, None);
                match outcome {
                    // An `msync` has written its stores back by now, and `EINTR` would say that nothing has changed.
                    Err(Errno::INTR) => return Err(Errno::IO),
                    outcome => Answer::Small(encode(outcome?)),
                }
            }
            opcode::LOOKUP => Answer::Small(self.lookup(header, node, arguments.name()?)?),
            opcode::GETATTR if arguments.clone().take::<u32>()? & GETATTR_FH != 0 => {
                let outcome = self.getattr(node, header, GETATTR_FH).map(|answer| reply_early(&answer));
                self.sizes.change(node, |it| it.note_seek_answered(header.unique));
                return outcome.map(|()| None);
            }
            opcode::GETATTR => Answer::Small(self.getattr(node, header, arguments.take()?)?),
            opcode::MKDIR => Answer::Small(self.mkdir(header, node, arguments.take()?, arguments.name()?)?),
            opcode::RENAME => {
                let request = Rename2In { new_parent: arguments.take()?, ..Rename2In::default() };
                Answer::Small(self.rename(header, node, request, arguments)?)
            }
            opcode::RENAME2 => Answer::Small(self.rename(header, node, arguments.take()?, arguments)?),
            opcode::FORGET => {
                self.forget(node, arguments.take()?);
                return Ok(None);
            }
            opcode::BATCH_FORGET => {
                arguments.take::<BatchForgetIn>()?;
                while let Ok(ForgetOne { node, lookups }) = arguments.take() {
                    self.forget(node, lookups);
                }
                return Ok(None);
            }
            _ => Answer::Small(self.answer_small(node, request)?),
        }))
    }

    /// Serves `syncfs` and `sync`.
    pub fn sync_all(&self) -> Result<()> {
        self.sync_all_with(|_| false)
    }

    /// See [`Client::sync_all_with`].
    pub fn sync_all_with(&self, write_back: impl Fn(InodeId) -> bool + Sync) -> Result<()> {
        self.check_kept_pages(Check::All);
        self.client.sync_all_with(write_back).errno()
    }

    /// Call before any request is refused with `errno`. Returns the error to send.
    pub fn prepare_refusal(&self, request: InHeader, errno: Errno, may_wait: &dyn Fn() -> bool) -> Errno {
        self.end_retry_at_refusal(request);
        if errno == Errno::STALE {
            self.trails.record_new_walk(request.pid);
        }
        self.sizes.keep_lock_from_limited_appends(request, may_wait);
        self.deleted_directories.translate(request.node, errno)
    }

    /// Waits until a change that a dead process was serving can no longer take effect, so that it cannot overtake what
    /// its caller does after the error.
    pub fn fence_inherited(&self, Request { header, mut arguments }: Request) -> Result<()> {
        let written = match header.opcode {
            opcode::WRITE if is_write_back(&arguments.clone().take()?) => {
                return self.client.fail_interrupted_write_back(Handle(arguments.take()?)).errno();
            }
            opcode::WRITE | opcode::FALLOCATE => arguments.take()?,
            opcode::COPY_FILE_RANGE => arguments.take::<CopyFileRangeIn>()?.target,
            _ => return self.client.await_takeover(self.nodes.inode(header.node)).errno(),
        };
        self.client.fail_interrupted_write(Handle(written)).errno()
    }

    fn forget(&self, node: u64, lookups: u64) {
        let inode = self.nodes.inode(node);
        self.files.forget(node, lookups);
        self.windows.forget(node);
        self.deleted_directories.forget(node);
        self.leftovers.release_handles(inode);
    }

    fn getattr(&self, node: u64, header: InHeader, flags: u32) -> Result<Vec<u8>> {
        let (client, inode, began) = (&self.client, InodeId(header.node), Moment::now());
        let was_just_found = self.nodes.note_getattr(inode, node, header.pid);
        self.own_renames.take_deferred_error(header.pid, node)?;
        self.check_parent(node, header)?;
        self.hold_back_rename(header)?;
        let found = if flags & GETATTR_FH == 0 {
            self.attributes_if_only_checked(header).map_or_else(|| self.sizes.stat(node), Ok)
        } else {
            self.sizes.seek(node, header)
        };
        self.check_walk_against_restore(header, began)?;
        let found = match found {
            Err(Errno::STALE) if !was_just_found => return self.getattr_of_deleted(node, header),
            found => found?,
        };
        let parent = if was_just_found { None } else { self.correct_parent(node, header, &found)? };
        // A request that names a handle is for the size alone.
        if flags & GETATTR_FH == 0 {
            self.apply_access(node, header, &found)?;
        } else {
            self.nodes.access(node, |kernel| kernel.note_reply(Access::of(&found)));
        }
        if found.kind == Kind::Directory {
            self.lookup_runs.begin(header.pid);
            self.trails.record_directory_check(header.pid, inode, began);
        }
        self.note_stat(node, header);
        self.end_retry_after_getattr(header, &found);
        self.last_directories.note_getattr(header.pid, node, &found, parent);
        self.sizes.void_unless_same(node, found.size);
        Ok(if client.is_immutable(inode) {
            immutable::attr_reply(found)
        } else {
            attributes::attr_reply(found)
        })
    }

    /// For requests whose answer is always a few bytes.
    fn answer_small(&self, node: u64, Request { header, mut arguments }: Request) -> Result<Vec<u8>> {
        let (client, inode, arguments) = (&self.client, InodeId(header.node), &mut arguments);
        match header.opcode {
            opcode::MKNOD => self.mknod(header, node, arguments.take()?, arguments.name()?),
            opcode::SYMLINK => self.symlink(header, node, arguments.name()?, arguments.name()?),
            opcode::READLINK => client.readlink(inode).errno(),
            opcode::UNLINK => self.remove(header, node, arguments.name()?, false).map(encode),
            opcode::RMDIR => self.remove(header, node, arguments.name()?, true).map(encode),
            opcode::OPENDIR => self.opendir(inode),
            opcode::READDIR => self.readdir(arguments.take()?),
            // Every change to a directory was durable when it returned.
            opcode::FSYNCDIR => Ok(Vec::new()),

            opcode::STATFS => {
                self.own_renames.take_deferred_error(header.pid, node).and_then(|()| self.statfs(inode))
            }
            opcode::GETXATTR => self.getxattr(header, arguments.take()?, arguments.name()?),
            opcode::LISTXATTR => self.listxattr(header, arguments.take()?),
            opcode::SETXATTR | opcode::REMOVEXATTR => {
                let outcome = match header.opcode {
                    opcode::SETXATTR => self.setxattr(header, arguments),
                    _ => self.removexattr(inode, arguments.name()?),
                };
                self.sizes.deflate(node, None);
                outcome
            }

            opcode::CREATE => self
                .create(header, node, arguments.take()?, arguments.name()?)
                .inspect(|_| self.windows.prepare_open(None)),
            opcode::OPEN => self.open_found(node, header, arguments.take()?).map(encode),
            opcode::SYNCFS => self.sync_all().map(encode),
            // Errors from RELEASE reach nobody, so `close` commits here.
            opcode::FLUSH => {
                let FlushIn { handle, lock_owner, .. } = arguments.take()?;
                client.flush_for_kernel(Handle(handle), lock_owner).errno().map(encode)
            }
            opcode::RELEASE | opcode::RELEASEDIR => self.release(node, Handle(arguments.take()?)).map(encode),

            opcode::GETLK => {
                self.test_lock(self.with_true_range(node, header, arguments.take()?)?).map(encode)
            }
            opcode::SETLK => self
                .lock(node, header.pid, self.with_true_range(node, header, arguments.take()?)?)
                .map(encode),
            opcode::SETLKW => self
                .await_lock(node, header.pid, self.with_true_range(node, header, arguments.take()?)?)
                .map(encode),
            opcode::IOCTL => self.ioctl(header, arguments),
            // The kernel falls back on something else, and does not ask again.
            _ => Err(Errno::NOSYS),
        }
    }
}

pub fn is_write_back(write: &TransferIn) -> bool {
    write.transfer_flags & WRITE_CACHE != 0
}

fn encode(value: impl IntoBytes + Immutable) -> Vec<u8> {
    value.as_bytes().to_vec()
}

pub(crate) trait ToErrno<T> {
    /// Applications get only a number, so the reason for a serious failure goes to the log.
    fn errno(self) -> Result<T>;
}

impl<T> ToErrno<T> for catena_client::Result<T> {
    fn errno(self) -> Result<T> {
        self.map_err(|error| {
            let errno = Errno::from_raw_os_error(error.errno());
            if errno == Errno::IO {
                tracing::warn!("a call fails with EIO: {error}");
            } else if matches!(errno, Errno::DQUOT | Errno::NOSPC) && is_warning_due() {
                tracing::warn!("calls are refused: {error}");
            }
            errno
        })
    }
}

/// Limits the rate of warnings, because a program that meets a quota may go on trying.
fn is_warning_due() -> bool {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock();
    let is_time = last.is_none_or(|last| last.elapsed() >= Duration::from_secs(10));
    if is_time {
        *last = Some(Instant::now());
    }
    is_time
}
