//! Refuses an asynchronous read that the kernel may have [cut](crate::kernel::least_sizes) at a size which the file has outgrown.
//!
//! Such a read would end where the file never did. It cannot be ended at the old size instead, because the mount knows neither
//! that size nor the bytes that the file had then. The error is `EAGAIN`, after which io_uring often repeats a read by itself.

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use catena_client::{Handle, InodeId};
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::own_calls::remembered_size;
use crate::kernel::file::KernelFile;
use crate::kernel::least_sizes::{LeastSizes, Reader, Since, Survey};
use crate::kernel::sizes::Shown;
use crate::split::Part;
use crate::split::callers::{is_synchronous, may_be_asynchronous};
use crate::split::steps::length_of;
use crate::split::surveys::{Undecided, process_group};

/// A size that the kernel has had, and the [epoch](crate::kernel::sizes::RememberedSize::epoch) before that.
#[derive(Clone, Copy)]
struct Measured {
    size: u64,
    epoch: u64,
}

/// Whether a request that has been `filled` so needs [`Adapter::refuse_if_cut`].
pub(super) fn may_be_cut(part: &Part, least_size: Option<u64>, filled: &[Bytes]) -> bool {
    least_size.is_some_and(|size| size <= part.bytes().end)
        && length_of(filled) == part.transfer.size as usize
}

impl Adapter {
    /// Call before the request's bytes are fetched, since later surveys replace those that count for it. `None` if it cannot be the last of a cut read.
    pub(super) fn least_size(&self, part: &Part) -> Option<u64> {
        let (Part { header, transfer }, limits) = (part, self.split.limits);
        if !limits.may_end_a_cut(part.bytes())
            || header.pid == 0
            || is_synchronous(part)
            || self.client.is_immutable(InodeId(header.node))
        {
            return None;
        }
        let reader = self.reader(header.pid, transfer.handle, transfer.flags);
        self.files.change(header.node, |file| {
            file.least_sizes.note_read(reader);
            file.least_sizes.for_read(reader, header.number())
        })
    }

    /// For a request that the file has filled to its end, which is no less than its [least size](Self::least_size). After a
    /// refusal the kernel has the file's size, so a repetition is refused only if the file has outgrown that too.
    pub(super) fn refuse_if_cut(&self, part: &Part) -> Result<()> {
        let (split, node, inode) = (&self.split, part.header.node, InodeId(part.header.node));
        let is_inherited = || self.look_at_least_sizes(node, |it| it.is_inherited(part.transfer.handle));
        if !(split.limits.has_length_of_a_cut(part.transfer.size)
            || split.queue.may_be_in_a_long_call(part, is_inherited))
            || self.client.size(inode).errno()? == part.bytes().end
            || !split.may_be_asynchronous(&self.inspections, *part)
        {
            return Ok(());
        }
        self.sizes.catch_up(inode)?;
        if self.needs_survey(node) {
            self.files.surveys.await_round(node);
        }
        Err(Errno::AGAIN)
    }

    /// Call last before a handle is given out.
    pub(super) fn note_opened(&self, node: u64, header: InHeader, Handle(handle): Handle, flags: i32) {
        if flags & libc::O_ACCMODE != libc::O_WRONLY && !self.client.is_immutable(self.nodes.inode(node)) {
            let reader = self.reader(header.pid, handle, flags);
            while self.with_size(node, self.measure(node), |sizes, size| sizes.open(reader, size))
                == Some(false)
            {}
        }
    }

    /// Call before a `stat` is answered.
    pub(super) fn note_stat(&self, node: u64, header: InHeader) {
        if self.needs_survey(node) {
            let (pid, request) = (header.pid, header.number());
            self.with_size(node, self.measure(node), |sizes, size| {
                sizes.note_call(pid, Since { request, size })
            });
        }
    }

    /// Call before another host's write returns, and before a close or a sync through the `own` handle. The file may be finished
    /// then, and be read at once. A survey delays the call, so other readers than those with `O_DIRECT` get theirs just after.
    pub fn await_survey(&self, node: u64, own: Option<u64>) {
        if self.look_at_least_sizes(node, |it| it.has_direct_reader_besides(own))
            && self.needs_survey(node)
            && self.files.surveys.is_within_share()
        {
            self.files.surveys.await_round(node);
        }
    }

    /// Never returns.
    pub fn keep_surveying(&self) {
        self.files.surveys.run(|nodes| {
            self.survey(&nodes);
            nodes.into_iter().filter(|&node| self.needs_survey(node)).collect()
        })
    }

    fn survey(&self, nodes: &HashSet<u64>) -> Option<()> {
        let groups = |file: &KernelFile| file.least_sizes.to_survey(file.size.high()).map(<[_]>::to_vec);
        let prepare = |&node| Some((node, self.files.look(node, groups)??, self.measure(node)));
        let files = Vec::from_iter(nodes.iter().filter_map(prepare));
        let all_groups =
            HashSet::from_iter(files.first().and(Some(&files))?.iter().flat_map(|it| it.1.clone()));
        let publish = |undecided: &Undecided| {
            // A thread that was found elsewhere may have left requests in the kernel's queue.
            let may_wait = || !self.sizes.is_quiescing.load(Relaxed);
            files.iter().find(|it| self.retrievals.await_queue(&self.device, it.0, may_wait))?;
            let request = may_wait().then(|| self.split.queue.last_request())?;
            for (node, groups, measured) in &files {
                let (groups, undecided) = (groups.clone(), undecided.of_groups(groups));
                self.with_size(*node, *measured, |sizes, size| {
                    sizes.add_survey(Survey { since: Since { request, size }, groups, undecided });
                });
            }
            Some(())
        };
        let mut undecided = Undecided::among(&all_groups)?;
        publish(&undecided)?;
        undecided.watch().then(|| publish(&undecided))?
    }

    fn needs_survey(&self, node: u64) -> bool {
        self.files.look(node, |file| file.least_sizes.to_survey(file.size.high()).is_some()) == Some(true)
    }

    fn look_at_least_sizes(&self, node: u64, look: impl FnOnce(&LeastSizes) -> bool) -> bool {
        self.files.look(node, |file| look(&file.least_sizes)) == Some(true)
    }

    /// A handle whose reads are all synchronous needs no surveys, until `fcntl` gives it `O_DIRECT`.
    fn reader(&self, thread: u32, handle: u64, flags: i32) -> Reader {
        let (is_direct, shortest_cut) = (flags & libc::O_DIRECT != 0, self.split.limits.shortest_cut());
        let group = (thread != 0 && may_be_asynchronous(flags)).then(|| process_group(thread)).flatten();
        Reader { handle, thread, group, is_direct, shortest_cut }
    }

    /// The kernel counts a write only once its caller has woken, so it may have to be asked.
    fn measure(&self, node: u64) -> Measured {
        let (epoch, low, may_have_less) = self
            .sizes
            .look(node, |it| (it.epoch(), it.low(), !it.is_exact() || it.may_miss(Shown::Size(it.low()))));
        let size = if !may_have_less {
            low
        } else if self.sizes.look(node, |it| it.high()) > self.split.limits.shortest_cut() {
            remembered_size(node).unwrap_or(0)
        } else {
            0
        };
        Measured { size, epoch }
    }

    /// Calls `note`, and returns true, unless the size may have been lowered since it was measured.
    fn with_size(
        &self,
        node: u64,
        measured: Measured,
        note: impl FnOnce(&mut LeastSizes, u64),
    ) -> Option<bool> {
        self.files.change(node, |file| {
            let (size, holds) = (measured.size.min(file.size_limit()), measured.epoch == file.size.epoch());
            holds.then(|| note(&mut file.least_sizes, size)).is_some()
        })
    }
}
