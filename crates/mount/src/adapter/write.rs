//! Serves `WRITE`. [`crate::kernel::refusals`] decides where its bytes go.

use std::cell::{Cell, LazyCell};

use catena_client::{Handle, InodeId, KernelOffset, WriteKind, WriteOptions, ZeroCopyBuffer};
use catena_types::xxh3::xxh3_64;
use rustix::io::{Errno, Result};

use super::{AMBIGUOUS, Adapter, ToErrno, is_write_back};
use crate::fuse::abi::{self, InHeader, TransferIn};
use crate::fuse::caller;
use crate::fuse::own_calls::remembered_size;
use crate::kernel::least_sizes::Since;
use crate::kernel::refusals::{Place, Repetition, WriteId, decide};
use crate::kernel::sizes::Shown;
use crate::kernel::write_kind::Received;
use crate::split::Part;
use crate::split::steps::first_step;

/// After an early reply the writer's next request wakes another thread, which costs more than a small copy.
const MIN_EARLY_REPLY_BYTES: usize = 1 << 20;

/// Whether a write is a step of a split call, and if so its kind, if that is known already.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Joined {
    No,
    Yes(Option<WriteKind>),
}

impl Adapter {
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
        if is_write_back(&request) {
            let write_back = || self.write_back(node, Handle(request.handle), request.offset, bytes);
            return self.files.count_write_back(node, write_back).map(|()| reply());
        }
        self.write_joined(node, &Part { header, transfer: request }, bytes, zero_copy, Joined::No, reply)
    }

    /// As [`Self::write`], for a program's bytes that may have come in several requests.
    pub(super) fn write_joined(
        &self,
        node: u64,
        part: &Part,
        bytes: &[u8],
        zero_copy: Option<&ZeroCopyBuffer>,
        joined: Joined,
        reply: &dyn Fn(),
    ) -> Result<()> {
        let Part { header, transfer: request } = *part;
        let (inode, end) = (InodeId(header.node), part.bytes().end);
        self.refuse_inflated_append(node, part)?;
        let begun = self.sizes.past_barrier(node, std::time::Duration::MAX, |it| {
            (it.begin_write(header.unique, end), it.may_have_been(request.offset, header.unique))
        });
        let (caller_waits, is_at_size) = begun?.ok_or(Errno::STALE)?;
        let write =
            Received { header, request, bytes, caller_waits, max_pages: self.device.max_request_pages() };
        let (known_kind, is_answered) =
            (if let Joined::Yes(kind) = joined { kind } else { None }, Cell::new(false));
        let may_be_append =
            known_kind.map_or(is_at_size || write.has_o_append(), |kind| kind != WriteKind::Offset);
        let answer = |is_early: bool| {
            if !is_answered.replace(true) {
                self.files.change(node, |file| {
                    file.size.end_write(header.unique, end, joined == Joined::No);
                    if caller_waits {
                        file.least_sizes.note_call(header.pid, Since { request: header.number(), size: end });
                    }
                });
                if !is_early {
                    self.sizes.deflate(node, None);
                }
                reply();
            }
        };
        let in_place = Shown::Write { request: header.unique, end };
        let accepted = |followed_size| {
            if bytes.len() >= MIN_EARLY_REPLY_BYTES
                && self.files.nodes_with_pages(inode).is_empty()
                && !self.must_sync(Handle(request.handle))
                && self.sizes.may_answer_early(node, in_place, followed_size)
            {
                answer(true);
            }
        };
        let shown = Cell::new(in_place);
        // The kernel sends no FSYNC after a direct write, and `pwritev2` can ask for one on any handle.
        let options = WriteOptions {
            accepted: Some(&accepted),
            moved: Some(&|| shown.set(Shown::Append)),
            // This host's own notice has usually raised the size by then, which spares a fetch.
            announced: Some(&|end| shown.set(Shown::Size(end))),
            zero_copy,
            ends_with_sync: request.flags & libc::O_DSYNC != 0,
        };
        let changed = self.files.exposed_by(node, request.offset..if may_be_append { u64::MAX } else { end });
        self.files
            .change_bytes(inode, node, changed, || {
                self.store(node, write, may_be_append, known_kind, options)
            })
            .inspect_err(|&errno| {
                self.note_failed_write(node, header);
                self.sizes.deflate(node, None);
                if errno != AMBIGUOUS {
                    self.sizes.catch_up_soon(inode);
                }
            })?;
        if !is_answered.get() {
            self.sizes.show_written(node, shown.get());
            answer(false);
        }
        Ok(())
    }

    /// The error for a program's write. Programs that use io_uring repeat a write after `EAGAIN`, and seldom after `EINTR`.
    pub fn error_for_write(&self, write: &Part, errno: Errno) -> Errno {
        let thread = write.header.pid;
        let is_from_ring =
            || self.inspections.run(write.header, move || Some(caller::is_io_uring_worker(thread)));
        if errno == AMBIGUOUS && write.has_o_append() && is_from_ring() == Some(true) {
            Errno::AGAIN
        } else {
            errno
        }
    }

    pub(super) fn note_failed_write(&self, node: u64, header: InHeader) {
        self.files.change(node, |file| {
            file.size.fail_write(header.unique);
            file.least_sizes.forget_call(header.pid);
        });
    }

    fn store(
        &self,
        node: u64,
        write: Received,
        may_be_append: bool,
        known_kind: Option<WriteKind>,
        options: WriteOptions,
    ) -> Result<()> {
        let Received { header, request, bytes, .. } = write;
        let (handle, offset) = (Handle(request.handle), request.offset);
        if offset > catena_types::MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        if request.transfer_flags & abi::WRITE_KILL_SUIDGID != 0 {
            self.client.clear_set_id_bits(InodeId(header.node)).errno()?;
        }
        let kind = LazyCell::new(|| known_kind.unwrap_or_else(|| self.classify(node, write)));
        let position =
            KernelOffset { offset, expected_size: may_be_append.then_some(offset), write_kind: &|| *kind };
        match self.client.write_for_kernel(handle, position, bytes, options).errno() {
            Err(Errno::AGAIN) => return self.refuse(node, write).and(Err(AMBIGUOUS)),
            outcome => outcome?,
        }
        if options.ends_with_sync {
            self.client.sync_own_writes(handle).errno()?;
        }
        self.finish_inherited(handle)
    }

    /// Runs only if the kind makes a difference, since it may have to inspect the caller, and to ask the kernel for its size.
    fn classify(&self, node: u64, write: Received) -> WriteKind {
        let Received { header, request: TransferIn { offset, .. }, .. } = write;
        let seen = write.write_kind(&self.inspections);
        if !write.caller_waits && self.sizes.look(node, |it| it.may_be(offset)) {
            self.sizes.adjust_soon(node);
        }
        // A ring's entry may be another write's, so its append must also be where the kernel puts appends.
        let is_certain = || {
            offset == self.sizes.look(node, |it| it.high())
                || !(self.may_continue_append(node, offset)
                    || caller::is_io_uring_worker(header.pid)
                    || caller::waits_in_asynchronous_write(header.pid))
        };
        let place = match seen {
            WriteKind::Offset => return seen,
            WriteKind::Append if write.caller_waits && is_certain() => {
                return seen;
            }
            _ => self.place(node, offset, header.unique),
        };
        let id = identify(write);
        let repetition = self.files.change(node, |file| file.refusals.take(id)).unwrap_or(Repetition::None);
        if (place, seen) == (Place::AtPassedSize, WriteKind::Unknown) {
            self.sizes.forget_passed_soon(node);
        }
        decide(write.descriptor(), place, seen, repetition)
    }

    /// This may ask the kernel for its size.
    pub(super) fn place(&self, node: u64, offset: u64, request: u64) -> Place {
        let is_known = self.sizes.look(node, |it| it.is_exact() && it.may_be(offset));
        let size = if is_known { offset } else { remembered_size(node).unwrap_or(offset) };
        if size == offset {
            Place::AtSize
        } else if self.files.look(node, |file| file.size.has_passed(offset, request)) != Some(false) {
            Place::AtPassedSize
        } else if self.split.limits.holds_a_part(size..offset) {
            Place::PastSize
        } else {
            Place::Elsewhere
        }
    }

    fn refuse(&self, node: u64, write: Received) -> Result<()> {
        /// Odd and arbitrary, so that no plain write of the same bytes is likely to start there.
        const INVENTED_DISTANCE: u64 = 1021;
        let id = identify(write);
        self.files.change(node, |file| file.refusals.add(id));
        self.sizes.move_past(node, id.offset, id.offset + write.bytes.len() as u64 + INVENTED_DISTANCE)
    }

    pub(super) fn may_be_append(&self, node: u64, part: &Part) -> bool {
        part.has_o_append()
            || self.sizes.look(node, |it| it.may_have_been(part.transfer.offset, part.header.unique))
    }

    /// Whether the write begins at least a part's length past the kernel's size, as the later parts of an append do.
    pub(super) fn may_continue_append(&self, node: u64, offset: u64) -> bool {
        let limits = self.split.limits;
        limits.holds_a_part(0..offset)
            && self.sizes.look(node, |it| offset > it.high() && limits.holds_a_part(it.low()..offset))
    }

    /// A write that ends past this extends the kernel's size, so its caller waits for the answer.
    pub(super) fn highest_size(&self, node: u64) -> u64 {
        self.sizes.look(node, |it| it.highest())
    }

    pub(super) fn seen_kind(&self, node: u64, part: &Part, bytes: &[u8]) -> WriteKind {
        self.received(node, part, bytes).write_kind(&self.inspections)
    }

    pub(super) fn classify_joined(&self, node: u64, part: &Part, bytes: &[u8]) -> WriteKind {
        self.classify(node, self.received(node, part, bytes))
    }

    fn received<'bytes>(&self, node: u64, part: &Part, bytes: &'bytes [u8]) -> Received<'bytes> {
        let (caller_waits, max_pages) =
            (part.bytes().end > self.highest_size(node), self.device.max_request_pages());
        Received { header: part.header, request: part.transfer, bytes, caller_waits, max_pages }
    }
}

/// A long write is classified by its first step, so only that counts.
fn identify(Received { request: TransferIn { offset, .. }, bytes, .. }: Received) -> WriteId {
    let length = first_step(offset, bytes.len() as u64).map_or(0, |step| step.end as usize);
    WriteId { offset, hash: xxh3_64(&bytes[..length]) }
}
