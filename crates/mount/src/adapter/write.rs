//! Serves `WRITE`.

use std::cell::{Cell, LazyCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{AppendPart, Handle, InodeId, KernelOffset, WriteKind, WriteOptions, ZeroCopyBuffer};
use catena_types::xxh3::xxh3_64;
use rustix::io::{Errno, Result};

use super::{AMBIGUOUS, Adapter, ToErrno, is_write_back};
use crate::fuse::abi::{self, InHeader, TransferIn, WriteOut};
use crate::fuse::{Arguments, Request};
use crate::kernel::refusals::WriteId;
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
}
