//! Serves `WRITE`. [`crate::kernel::refusals`] decides where its bytes go.

use std::cell::{Cell, LazyCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{AppendPart, Handle, InodeId, KernelOffset, WriteKind, WriteOptions, ZeroCopyBuffer};
use catena_types::xxh3::xxh3_64;
use rustix::io::{Errno, Result};

use super::{AMBIGUOUS, Adapter, ToErrno, is_write_back};
use crate::fuse::Request;
use crate::fuse::abi::{self, InHeader, TransferIn};
use crate::fuse::own_calls::remembered_size;
use crate::kernel::refusals::{Place, Repetition, WriteId, decide};
use crate::kernel::write_kind::Received;
use crate::kernel::write_parts::PartOutcome;

/// After an early reply the writer's next request wakes another thread, which costs more than a small copy.
const MIN_EARLY_REPLY_BYTES: usize = 1 << 20;
/// No request is received during a handover, or while the receivers wait for memory.
const MAX_WAIT_FOR_QUEUE: Duration = Duration::from_secs(1);

impl Adapter {
    /// Call for each `WRITE` as soon as it has been received. If it fails, tell [`Self::write_parts`].
    pub fn receive_write(&self, Request { header, mut arguments }: Request) {
        if let Some(write) = arguments.take().ok().filter(|write| !is_write_back(write)) {
            let bytes = write.offset..write.offset.saturating_add(write.size.into());
            let may_go_on = u64::from(write.size) >= self.device.min_part_bytes();
            self.write_parts.receive(header.node, header.unique, bytes, may_go_on);
        }
    }

    /// Calls `reply` if it succeeds. It may do so early, which lets the writer go on while its bytes are copied.
    pub(super) fn write(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        bytes: &[u8],
        zero_copy: Option<&ZeroCopyBuffer>,
        reply: &dyn Fn(),
    ) -> Result<()> {
        let (inode, end) = (InodeId(header.node), request.offset.saturating_add(request.size.into()));
        if is_write_back(&request) {
            let write_back = || self.write_back(node, Handle(request.handle), request.offset, bytes);
            return self.files.count_write_back(node, write_back).map(|()| reply());
        }
        let begun = self.sizes.past_barrier(node, std::time::Duration::MAX, |it| {
            (it.begin_write(header.unique, end), it.may_have_been(request.offset, header.unique))
        });
        let (caller_waits, is_at_size) = begun?.ok_or(Errno::STALE)?;
        let may_go_on = u64::from(request.size) >= self.device.min_part_bytes();
        let write = Received {
            header,
            request,
            bytes,
            caller_waits,
            may_go_on,
            max_pages: self.device.max_request_pages(),
        };
        let (may_be_append, is_answered) = (is_at_size || write.has_o_append(), Cell::new(false));
        let answer = || {
            if !is_answered.replace(true) {
                self.sizes.change(node, |it| it.end_write(header.unique, end, !may_go_on));
                self.write_parts.answer(node, header.unique, PartOutcome::Written);
                reply();
            }
        };
        let accepted = || {
            if bytes.len() >= MIN_EARLY_REPLY_BYTES && self.files.nodes_with_pages(inode).is_empty() {
                answer();
            }
        };
        // The kernel sends no FSYNC after a direct write, and `pwritev2` can ask for one on any handle.
        let options = WriteOptions {
            accepted: Some(&accepted),
            zero_copy,
            ends_with_sync: request.flags & libc::O_DSYNC != 0,
        };
        let changed = self.files.exposed_by(node, request.offset..if may_be_append { u64::MAX } else { end });
        self.files
            .change_bytes(inode, node, changed, || self.store(node, write, may_be_append, options))
            .map(|_long_append| answer())
            .inspect_err(|_| _ = self.sizes.change(node, |it| it.fail_write(header.unique)))
    }

    fn store(
        &self,
        node: u64,
        write: Received,
        may_be_append: bool,
        options: WriteOptions,
    ) -> Result<Option<Arc<()>>> {
        let Received { header, request, bytes, .. } = write;
        let (handle, offset) = (Handle(request.handle), request.offset);
        if offset > catena_types::MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        if request.transfer_flags & abi::WRITE_KILL_SUIDGID != 0 {
            self.client.clear_set_id_bits(InodeId(header.node)).errno()?;
        }
        let is_later_part = self.await_earlier_part(node, write)?;
        let may_be_append = may_be_append || is_later_part;
        let kind = LazyCell::new(|| {
            match is_later_part && write.write_kind(&self.inspections) == WriteKind::Append {
                true => WriteKind::Append,
                false => self.classify(node, write),
            }
        });
        let long_append = self.keep_parts_together(node, write, may_be_append)?;
        let position =
            KernelOffset { offset, expected_size: may_be_append.then_some(offset), write_kind: &|| *kind };
        match self.client.write_for_kernel(handle, position, bytes, options).errno() {
            Err(Errno::AGAIN) => return self.refuse(node, write).and(Err(AMBIGUOUS)),
            outcome => outcome?,
        }
        if options.ends_with_sync {
            self.client.sync_own_writes(handle).errno()?;
        }
        Ok(long_append)
    }

    /// Runs only if the kind makes a difference, since it may have to inspect the caller, and to ask the kernel for its size.
    fn classify(&self, node: u64, write: Received) -> WriteKind {
        let Received { header, request: TransferIn { offset, .. }, .. } = write;
        let seen = write.write_kind(&self.inspections);
        let (is_exact, may_be_at_size) = self.sizes.look(node, |it| (it.is_exact(), it.may_be(offset)));
        if !write.caller_waits && may_be_at_size {
            self.sizes.adjust_soon(node);
        }
        let is_at_size = match seen {
            WriteKind::Offset => return seen,
            WriteKind::Append if write.caller_waits => return seen,
            _ => (is_exact && may_be_at_size) || remembered_size(node).ok().is_none_or(|size| size == offset),
        };
        let id = identify(write);
        let found = self
            .files
            .change(node, |file| (file.size.has_passed(offset, header.unique), file.refusals.take(id)));
        let (has_passed, repetition) = found.unwrap_or((true, Repetition::None));
        let place = match (is_at_size, has_passed) {
            (true, _) => Place::AtSize,
            (false, true) => Place::AtPassedSize,
            (false, false) => Place::Elsewhere,
        };
        decide(place, seen, repetition)
    }

    fn refuse(&self, node: u64, write: Received) -> Result<()> {
        /// Odd and arbitrary, so that no plain write of the same bytes is likely to start there.
        const INVENTED_DISTANCE: u64 = 1021;
        let id = identify(write);
        self.files.change(node, |file| file.refusals.add(id));
        self.sizes.move_past(node, id.offset, id.offset + write.bytes.len() as u64 + INVENTED_DISTANCE)
    }

    /// Returns whether the write may continue a long one.
    fn await_earlier_part(&self, node: u64, write: Received) -> Result<bool> {
        let offset = write.request.offset;
        let may_be_later = offset >= self.device.min_part_bytes();
        let may_be_part = || write.write_kind(&self.inspections) == WriteKind::Append;
        match self.write_parts.await_turn(node, write.header.unique, may_be_later, may_be_part) {
            Some(PartOutcome::Failed(errno)) => Err(errno),
            Some(PartOutcome::Written) => Ok(true),
            None => Ok(may_be_later && self.sizes.look(node, |it| it.may_be(offset))),
        }
    }

    fn keep_parts_together(
        &self,
        node: u64,
        write: Received,
        may_be_append: bool,
    ) -> Result<Option<Arc<()>>> {
        let Received { header, request, .. } = write;
        let is_full = u64::from(request.size) >= self.device.full_part_bytes();
        if !(if write.has_o_append() { write.may_go_on } else { is_full && may_be_append }) {
            return Ok(None);
        }
        let part = AppendPart { thread: header.pid, bytes: request.size.into(), is_full };
        let has_next_part = || write.has_o_append() || self.has_next_part(node, header);
        let call_bytes =
            || write.append_length(&self.inspections).or_else(|| (!has_next_part()).then_some(0));
        self.client.keep_append_whole(Handle(request.handle), part, call_bytes).errno()
    }

    fn has_next_part(&self, node: u64, header: InHeader) -> bool {
        let deadline = Instant::now() + MAX_WAIT_FOR_QUEUE;
        self.await_queue(InodeId(header.node), || Instant::now() < deadline);
        self.write_parts.has_next_part(node, header.unique)
    }
}

fn identify(write: Received) -> WriteId {
    WriteId { offset: write.request.offset, hash: xxh3_64(write.bytes) }
}
