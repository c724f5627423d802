//! Open files and their bytes.

use std::cell::{Cell, LazyCell};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{
    AppendPart, Handle, InodeId, KernelOffset, LeaseKeeper, OpenOptions, ReadKind, WriteKind, WriteOptions,
    ZeroCopyBuffer,
};
use rustix::io::{Errno, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::growth::follows;
use super::zeroing::is_inside_a_page;
use super::{AMBIGUOUS, Adapter, Answer, ToErrno, is_write_back};
use crate::calls::Call;
use crate::fuse::abi::{self, CopyFileRangeIn, FallocateIn, InHeader, OpenIn, OpenOut, TransferIn, WriteOut};
use crate::fuse::caller::SystemCall;
use crate::fuse::caller_memory::CallerMemory;
use crate::fuse::{Arguments, Request, caller};
use crate::kernel::kept_pages::Check;
use crate::kernel::lease_waits::may_be_one_folio;
use crate::kernel::read_buffers::BufferDropped;
use crate::kernel::refusals::WriteId;
use crate::kernel::write_kind::Received;
use crate::kernel::write_parts::PartOutcome;
use crate::memory::{Memory, ReadData};

/// After an early reply the writer's next request wakes another thread, which costs more than a small copy.
const MIN_EARLY_REPLY_BYTES: usize = 1 << 20;
/// No request is received during a handover, or while the receivers wait for memory.
const MAX_WAIT_FOR_QUEUE: Duration = Duration::from_secs(1);
const COPY_STEP_BYTES: u64 = 4 << 20;
/// A longer copy is answered short, so that its caller gets to see signals and to show progress.
const MAX_COPY_BYTES: u64 = 256 << 20;

/// Without `FOPEN_KEEP_CACHE`, the kernel drops the file's pages before the `open` returns.
///
/// `FOPEN_PARALLEL_DIRECT_WRITES` is left out on purpose. With it, `mmap` waits for the writes in progress while it holds
/// the lock that they need to pin their buffers.
pub fn opened(Handle(handle): Handle) -> OpenOut {
    OpenOut { handle, open_flags: abi::FOPEN_DIRECT_IO, _backing: 0 }
}

impl Adapter {
    /// Serves `OPEN`, which the kernel sends for an existing file after a lookup and a permission check.
    pub(super) fn open_found(&self, node: u64, header: InHeader, request: OpenIn) -> Result<OpenOut> {
        let inode = InodeId(header.node);
        // The kernel starts over, and its lookup gets either a new node or the node that has the pages.
        let is_retry = self.retries.take(header.pid, node) || self.nodes.may_have_failed_move(header.pid);
        if self.files.may_have_stale_permissions(node, header.uid) {
            return Err(self.retries.request(header.pid, None));
        }
        if !is_retry && let Some(successor) = self.files.transfer_dentry(inode, node, header.uid) {
            return Err(self.retries.request(header.pid, Some(successor)));
        }
        if OpenOptions::from_flags(request.flags).write && !self.client.is_open_for_writing(inode) {
            self.growth.repeat_doubtful_raise(inode, node);
        }
        self.files.prune_sizes(node, || self.client.is_open_for_writing(inode));
        let open = self.open(inode, request)?;
        if follows(request.flags) {
            self.growth.follow(inode, Handle(open.handle));
        }
        self.windows.prepare_open(Some(node));
        self.note_mapped(node);
        Ok(open)
    }

    pub(super) fn open(&self, inode: InodeId, request: OpenIn) -> Result<OpenOut> {
        let handle = self.client.open(inode, OpenOptions::from_flags(request.flags)).errno()?;
        if request.open_flags & abi::OPEN_KILL_SUIDGID != 0 {
            self.client
                .clear_set_id_bits(inode)
                .errno()
                .inspect_err(|_| drop(self.client.release(handle)))?;
        }
        self.files.await_strangers(inode);
        let mut open = opened(handle);
        if self.client.is_immutable(inode) {
            open.open_flags =
                self.view_open_flags(inode).inspect_err(|_| drop(self.client.release(handle)))?;
        } else if self.client.has_current_pages(inode) {
            open.open_flags |= abi::FOPEN_KEEP_CACHE;
        }
        Ok(open)
    }

    pub(super) fn release(&self, node: u64, handle: Handle) -> Result<()> {
        let (outcome, inode) = (self.client.release(handle).errno(), self.nodes.inode(node));
        if !self.client.is_open_for_writing(inode) {
            self.check_kept_pages(Check::ClosedFile(inode));
        }
        self.baselines.free_unless(inode, || self.client.is_open_for_writing(inode));
        self.mapped.remove_unless(&self.nodes.all(inode), || self.client.is_open(inode));
        outcome
    }

    /// Call for the node of an open file, if it may just have got pages or been opened.
    pub(super) fn note_mapped(&self, node: u64) {
        if let Some(size) = self.files.size_if_paged(node)
            && !self.client.is_immutable(self.nodes.inode(node))
        {
            self.mapped.add(node, size);
            if self.client.is_open_for_writing(self.nodes.inode(node)) {
                self.files.note_writable_pages(node);
            }
        }
    }

    pub(super) fn answer_read(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<Answer> {
        let (buffers, thread) = (&self.files.read_buffers, header.pid);
        let arrived_at = buffers.clock();
        if request.transfer_flags & abi::READ_LOCKOWNER == 0 {
            let filled = self.read(node, header, request, call, memory)?;
            return Ok(Answer::Read { filled, _permit: None, _pinned: None });
        }
        self.growth.follow(InodeId(header.node), Handle(request.handle));
        self.write_back_aliases(node, &request);
        let pinned = self.pinned_pages.begin_read(header, request.size as usize);
        let filled = self.read(node, header, request, call, memory)?;
        let bytes = request.offset..request.offset.saturating_add(filled.length() as u64);
        let find = move || CallerMemory::new(thread).mapped_buffer(header.node, bytes);
        let _permit = if caller::is_in_other_namespace(thread) {
            None
        } else {
            let inspect = || self.inspections.run(header, find);
            buffers.admit(thread, arrived_at, inspect).map_err(|BufferDropped| Errno::INTR)?
        };
        if !pinned.may_reply(&filled.parts) {
            return Err(Errno::INTR);
        }
        Ok(Answer::Read { filled, _permit, _pinned: Some(pinned) })
    }

    /// Call before a direct read.
    fn write_back_aliases(&self, node: u64, read: &TransferIn) {
        let (inode, bytes) =
            (self.nodes.inode(node), read.offset..read.offset.saturating_add(read.size.into()));
        self.files.write_back_aliases(inode, node, bytes, || self.client.is_open_for_writing(inode));
    }

    fn read(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<ReadData> {
        let (handle, length) = (Handle(request.handle), request.size as usize);
        let interrupt = call.interrupt.clone();
        let mut read = |read_kind| {
            let fill = || self.client.read_parts(handle, request.offset, length, read_kind).errno();
            memory.read(length, call, fill)
        };
        let (inode, bytes) =
            (self.nodes.inode(node), request.offset..request.offset.saturating_add(length as u64));
        if request.transfer_flags & abi::READ_LOCKOWNER != 0 {
            return read(if request.flags & libc::O_DIRECT == 0 {
                ReadKind::Buffered
            } else {
                ReadKind::Direct
            });
        }
        if self.is_one_page_view(inode)? {
            return read(ReadKind::PageCache);
        }
        let has_dropped = self.device.watch_drops(node);
        self.kept_pages.note_page_read(inode, node, bytes.clone());
        self.windows.note_page_read(node, bytes.clone());
        let mut lease = self.client.page_lease(handle, length).errno()?;
        let filled = loop {
            let mut wait = Some(self.lease_waits.begin(header, bytes.clone(), interrupt.clone()));
            let filled = self.files.read_pages(inode, node, bytes.clone(), &interrupt, || {
                let size = lease.acquire().errno()?;
                drop(wait.take());
                // Under this lease it asks meta nothing, and the size is raised below.
                self.client.follow_size(handle).errno()?;
                // Past the end, the remembered size is too large. Preparing would make the kernel ignore the short answer
                // that corrects it, and keep pages of zeros.
                if request.offset < size {
                    // `getattr` may ask meta, and so wait for a recall that waits for this read.
                    let fetch = || self.client.published_attributes(inode).errno();
                    self.files.prepare_for_pages(node, size, || lease.held_up(), fetch)?;
                }
                self.note_mapped(node);
                read(ReadKind::PageCache)
            })?;
            // Drops no longer go around this read, so one that begins after this check drops these pages too.
            if lease.holds() {
                break filled;
            }
        };
        if filled.length() < length {
            self.end_pages(node, header, &bytes, filled.length() as u64, has_dropped())?;
        }
        if self.client.is_open_for_writing(inode) {
            self.baselines.record(inode, node, request.offset, &filled.joined());
        }
        Ok(filled)
    }

    /// Call before a short answer to a page read, which tells the kernel where the file ends.
    ///
    /// The kernel ignores that if a drop or another short answer has overtaken the read, and keeps zeros up to its
    /// remembered size. So if that size may be too large, the read had better fail. The kernel repeats read-ahead by itself,
    /// but a page fault gives `SIGBUS`, which is right only past the end.
    fn end_pages(
        &self,
        node: u64,
        header: InHeader,
        bytes: &Range<u64>,
        length: u64,
        is_overtaken: bool,
    ) -> Result<()> {
        let (end, is_read_ahead) = (bytes.start + length, !may_be_one_folio(bytes));
        if self.files.may_be_longer_than(node, end) {
            let call = move || caller::system_call(header.pid);
            let must_fail = if length == 0 {
                // Read-ahead past the end must not overtake the read of the last page.
                !self.files.repeats_read_past_end(node, bytes) || is_read_ahead || is_overtaken
            } else {
                is_overtaken
                    && (is_read_ahead || self.inspections.run(header, call) == Some(SystemCall::Splice))
            };
            if must_fail {
                return Err(Errno::INTR);
            } else if length == 0 {
                self.device.count_as_drop(node);
            }
        } else if length == 0
            && (bytes.end - bytes.start > rustix::param::page_size() as u64
                || !self.files.repeats_read_past_end(node, bytes))
        {
            // The answer for the last page has been noted, but may not have reached the kernel.
            return Err(Errno::INTR);
        }
        self.files.note_end_of_pages(node, end, length > 0 && !is_overtaken);
        Ok(())
    }

    /// Call for each `WRITE` as soon as it has been received. If it fails, tell [`Self::write_parts`].
    pub fn receive_write(&self, Request { header, mut arguments }: Request) {
        if let Some(write) = arguments.take().ok().filter(|write| !is_write_back(write)) {
            let bytes = write.offset..write.offset.saturating_add(write.size.into());
            let may_go_on = u64::from(write.size) >= self.device.min_part_bytes();
            self.write_parts.receive(header.node, header.unique, bytes, may_go_on);
        }
    }

    /// Returns `None` if it has replied already, which lets the writer go on while its bytes are copied.
    pub(super) fn write(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        rest: &mut Arguments,
        zero_copy: Option<&ZeroCopyBuffer>,
        reply: &dyn Fn(WriteOut),
    ) -> Result<Option<WriteOut>> {
        let written = WriteOut { size: request.size, _pad: 0 };
        let (handle, bytes) = (Handle(request.handle), rest.bytes(request.size as usize)?);
        if request.offset > catena_types::MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        if request.transfer_flags & abi::WRITE_KILL_SUIDGID != 0 {
            self.client.clear_set_id_bits(InodeId(header.node)).errno()?;
        }
        let range = request.offset..request.offset.saturating_add(request.size.into());
        let (is_answered, is_ambiguous) = (Cell::new(false), Cell::new(false));
        let is_of_pages = is_write_back(&request);
        // The kernel sends no FSYNC after a direct write, and `pwritev2` can ask for one on any handle.
        let ends_with_sync = request.flags & libc::O_DSYNC != 0;
        let stored = Cell::new(PartOutcome::Written);
        let _long_append;
        if is_of_pages {
            self.write_back(node, handle, request.offset, bytes)?;
        } else {
            let accepted = || {
                let inode = InodeId(header.node);
                if !is_ambiguous.get()
                    && bytes.len() >= MIN_EARLY_REPLY_BYTES
                    && self.files.nodes_with_pages(inode).is_empty()
                    && !self.files.has_aliases(inode, node)
                {
                    self.files.note_write(node, header.unique, range.clone(), false);
                    self.write_parts.answer(node, header.unique, stored.get());
                    is_answered.set(true);
                    reply(written);
                }
            };
            let write_options = WriteOptions { accepted: Some(&accepted), zero_copy, ends_with_sync };
            let may_go_on = u64::from(request.size) >= self.device.min_part_bytes();
            _long_append = self.write_or_refuse(
                node,
                Received { header, request, bytes, may_go_on, max_pages: self.device.max_request_pages() },
                write_options,
                &is_ambiguous,
                &stored,
            )?;
        }
        if is_answered.get() {
            return Ok(None);
        }
        if ends_with_sync {
            self.client.sync_own_writes(handle).errno()?;
        }
        if !is_of_pages {
            self.files.note_write(node, header.unique, range, is_ambiguous.get());
            self.write_parts.answer(node, header.unique, stored.get());
        }
        Ok(Some(written))
    }

    /// Sets `is_ambiguous` if the write may be an append, and its caller could not be inspected, and `stored` to what
    /// its success means for the next part. Returns the result of `keep_append_whole`.
    fn write_or_refuse(
        &self,
        node: u64,
        write: Received,
        write_options: WriteOptions,
        is_ambiguous: &Cell<bool>,
        stored: &Cell<PartOutcome>,
    ) -> Result<Option<Arc<()>>> {
        let Received { header, request, bytes, may_go_on, .. } = write;
        let (handle, offset) = (Handle(request.handle), request.offset);
        let range = offset..offset.saturating_add(request.size.into());
        let (mut expected_size, caller_waits) = self.files.check_write(node, header.unique, &range);
        let is_near_size = expected_size.is_some();
        let found = LazyCell::new(|| {
            let fits_append = is_near_size && self.files.may_be_awaited_append(node, offset);
            write.write_kind(&self.inspections, caller_waits, fits_append)
        });
        let is_past_size = expected_size.is_some_and(|size| size != offset);
        let may_be_append = || expected_size.is_some() && *found != Some(WriteKind::Offset);
        // Another host's append can have made a size of a later part's offset.
        let may_be_later = is_past_size || (is_near_size && self.files.may_be_later_part(node, offset));
        let earlier_part = self.write_parts.await_turn(node, header.unique, may_be_later, may_be_append);
        if let Some(PartOutcome::Failed(errno)) = earlier_part
            && errno != AMBIGUOUS
        {
            return Err(errno);
        }
        let id = LazyCell::new(|| WriteId { offset, hash: xxh3_64(bytes) });
        let follows_refusal = earlier_part == Some(PartOutcome::Failed(AMBIGUOUS))
            || (self.files.may_continue_refusal(node, offset, || id.hash) && may_be_append());
        if is_past_size && !follows_refusal {
            if self.files.may_have_had_size(node, offset) {
                expected_size = Some(offset);
            } else if *found == Some(WriteKind::Append) {
                // Its earlier part has failed.
                return Err(Errno::IO);
            }
        }
        if expected_size == Some(offset) {
            stored.set(PartOutcome::WrittenAtSize);
        }
        // No append can begin at this offset.
        let is_unconfirmed_noappend = write.has_o_append()
            && expected_size.is_none_or(|size| size != offset && !follows_refusal)
            && found.is_none();
        if is_unconfirmed_noappend {
            self.confirm_noappend(node, header, *id)?;
        }
        let is_full = u64::from(request.size) >= self.device.full_part_bytes();
        let may_be_part =
            if write.has_o_append() { may_go_on } else { is_full && expected_size == Some(offset) };
        let keep_append_whole = || {
            let part = AppendPart { thread: header.pid, bytes: request.size.into(), is_full };
            let has_next_part = || write.has_o_append() || self.has_next_part(node, header);
            let call_bytes = || {
                write
                    .append_length(&self.inspections, caller_waits)
                    .or_else(|| (!has_next_part()).then_some(0))
            };
            if may_be_part { self.client.keep_append_whole(handle, part, call_bytes) } else { Ok(None) }
        };
        let write_kind = LazyCell::new(|| match *found {
            None if is_unconfirmed_noappend => WriteKind::Offset,
            None if write.has_o_append() && self.files.may_be_awaited_append(node, offset) => {
                WriteKind::Append
            }
            Some(WriteKind::Unknown) if expected_size.is_none() => WriteKind::Offset,
            None | Some(WriteKind::Unknown) => {
                is_ambiguous.set(true);
                let recognised = self.files.recognise_write(node, *id, expected_size == Some(offset));
                if recognised != WriteKind::Append && earlier_part != Some(PartOutcome::Appended) {
                    return recognised;
                }
                stored.set(PartOutcome::Appended);
                WriteKind::Append
            }
            Some(WriteKind::Offset) => {
                stored.set(PartOutcome::Written);
                WriteKind::Offset
            }
            Some(write_kind) => write_kind,
        });
        let expected_size = if write.has_o_append() { Some(offset) } else { expected_size };
        let kernel_offset = KernelOffset { offset, expected_size, write_kind: &|| *write_kind };
        let outcome = if follows_refusal {
            is_ambiguous.set(true);
            Err(Errno::AGAIN)
        } else {
            keep_append_whole().errno().and_then(|long_append| {
                self.client.write_for_kernel(handle, kernel_offset, bytes, write_options).errno()?;
                Ok(long_append)
            })
        };
        // If more parts may follow, the kernel's size must stay as it is, to show whether the call has ended.
        if is_ambiguous.get() && !(outcome.is_ok() && is_full && stored.get() == PartOutcome::WrittenAtSize) {
            self.files.end_change();
            // A caller that repeated an append that was cut short would store its earlier parts twice.
            let is_cut_short = outcome == Err(Errno::AGAIN)
                && (earlier_part == Some(PartOutcome::WrittenAtSize)
                    || self.growth.is_call_unfinished(InodeId(header.node), node, |part| part.end == offset));
            // With the true size in the kernel, the next append comes at another offset than a plain write.
            let fetch = || self.client.getattr(InodeId(header.node)).errno();
            // The error of this fetch must not hide what the write has done. `EINTR` would say that nothing has changed.
            let true_size = self.files.getattr(node, header.pid, fetch).map(|found| found.size);
            if outcome == Err(Errno::AGAIN) {
                let true_size = true_size.map_err(|errno| if is_cut_short { Errno::IO } else { errno })?;
                self.files.note_refused_write(node, header.unique, *id, range.end, true_size);
                return Err(if is_cut_short { Errno::IO } else { AMBIGUOUS });
            } else if outcome.is_ok() && true_size.is_err() {
                return Err(Errno::IO);
            }
        }
        outcome
    }

    /// For a hidden caller's write that seems to have `RWF_NOAPPEND`. It fails as on a kernel without the flag, unless it
    /// keeps its offset when it is repeated. io_uring repeats it by itself after that error, up to 128 times.
    fn confirm_noappend(&self, node: u64, header: InHeader, write: WriteId) -> Result<()> {
        if self.files.repeats_whole_write(node, write) {
            return Ok(());
        }
        // With the true size in the kernel, a repeated append would replace nothing. If the file ends at this offset, it
        // replaces nothing anyway, and with that size in the kernel the repeated write would be taken for an append.
        self.files.end_change();
        let fetch = || match self.client.getattr(InodeId(header.node)).errno()? {
            found if found.size == write.offset => Err(Errno::OPNOTSUPP),
            found => Ok(found),
        };
        match self.files.getattr(node, header.pid, fetch) {
            Ok(_) | Err(Errno::OPNOTSUPP) => {}
            Err(errno) => return Err(errno),
        }
        self.files.expect_repetition(node, write);
        Err(Errno::OPNOTSUPP)
    }

    fn has_next_part(&self, node: u64, header: InHeader) -> bool {
        let deadline = Instant::now() + MAX_WAIT_FOR_QUEUE;
        self.await_queue(InodeId(header.node), || Instant::now() < deadline);
        self.write_parts.has_next_part(node, header.unique)
    }

    pub(super) fn fallocate(
        &self,
        node: u64,
        header: InHeader,
        request: FallocateIn,
    ) -> Result<Option<LeaseKeeper>> {
        let handle = Handle(request.handle);
        if header.uid != 0 {
            self.client.clear_set_id_bits(InodeId(header.node)).errno()?;
        }
        let FallocateIn { offset, length, mode, .. } = request;
        let allocate = |keeper| self.client.fallocate_and_keep(handle, offset, length, mode, keeper).errno();
        let mut keeper = None;
        if request.mode & !libc::FALLOC_FL_KEEP_SIZE == 0 {
            allocate(None)?;
        } else {
            let zeroed = request.offset..request.offset.saturating_add(request.length);
            if is_inside_a_page(zeroed.start) || is_inside_a_page(zeroed.end) {
                keeper = Some(self.client.lease_keeper(InodeId(header.node)).errno()?);
            }
            self.files.change_bytes(InodeId(header.node), node, zeroed.clone(), || {
                // The range can have more pages than are dropped in the time that a write is given.
                self.files.drop_pages(InodeId(header.node));
                allocate(keeper.as_mut())
            })?;
            // The kernel is about to zero parts of pages by itself, which their baselines would not show.
            self.files.drop_pages(InodeId(header.node));
            self.kept_pages.note_punch(InodeId(header.node), zeroed);
        }
        if request.mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
            let inode = InodeId(header.node);
            self.files.grow(inode, node, request.offset.saturating_add(request.length));
            self.growth.raise_aliases(inode, node, || self.client.published_attributes(inode));
        }
        Ok(keeper)
    }

    /// `cp` copies this way. The kernel's own fallback would go through the page cache, in small pieces.
    pub(super) fn copy(
        &self,
        node: u64,
        header: InHeader,
        request: CopyFileRangeIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<WriteOut> {
        let target = self.nodes.inode(request.target_node);
        // The kernel misses this when it has two nodes for the file.
        if target.0 == header.node && request.source_offset.abs_diff(request.target_offset) < request.length {
            return Err(Errno::INVAL);
        }
        self.check_may_copy_into(target)?;
        if header.uid != 0 {
            self.client.clear_set_id_bits(target).errno()?;
        }
        self.growth.follow(InodeId(header.node), Handle(request.source));
        let (wanted, mut copied) = (request.length.min(MAX_COPY_BYTES), 0);
        while copied < wanted {
            let size = (wanted - copied).min(COPY_STEP_BYTES) as u32;
            let piece = TransferIn {
                handle: request.source,
                offset: request.source_offset + copied,
                size,
                transfer_flags: abi::READ_LOCKOWNER,
                // The source of a copy is seldom read again.
                flags: libc::O_DIRECT,
                ..TransferIn::default()
            };
            self.write_back_aliases(node, &piece);
            let step = self.read(node, header, piece, call, memory).and_then(|filled| {
                let buffer = &filled.joined();
                let write =
                    || self.client.write(Handle(request.target), request.target_offset + copied, buffer);
                if buffer.is_empty() {
                    Ok(0)
                } else {
                    call.interrupt.guard(write).errno().map(|()| buffer.len())
                }
            });
            match step {
                Ok(length) => copied += length as u64,
                Err(errno) if copied == 0 => return Err(errno),
                Err(_) => {}
            }
            // A source that keeps growing is not followed.
            if step != Ok(size as usize) {
                break;
            }
        }
        // The kernel has cut the copy at the source's remembered size, where it would end the next one too.
        if self.files.may_have_had_size(node, request.source_offset + copied) && target.0 != header.node {
            self.growth.catch_up(InodeId(header.node));
        }
        self.check_may_copy_into(target)?;
        if copied > 0 {
            self.files.note_growth(request.target_node, request.target_offset + copied);
            self.growth.raise_aliases(target, request.target_node, || self.client.getattr(target));
        }
        Ok(WriteOut { size: copied as u32, _pad: 0 })
    }

    /// After a copy the kernel discards the whole pages that it touched, with any stores to the rest of them. This error
    /// has it copy with ordinary writes instead. Unlike `ENOSYS`, it is not remembered for the next copy.
    fn check_may_copy_into(&self, target: InodeId) -> Result<()> {
        if self.files.nodes_with_pages(target).is_empty() { Ok(()) } else { Err(Errno::OPNOTSUPP) }
    }
}
