//! The size that the kernel remembers for a file.

use std::cell::Cell;
use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use catena_client::{Attributes, InodeId, WriteKind};
use rustix::io::Result;

use super::Files;
use crate::fuse::abi::InHeader;
use crate::fuse::own_calls::InodeLock;
use crate::fuse::{caller, until_blocked, with_deadline};
use crate::kernel::file::{KernelFile, LastPart, MAX_WAKE_UP_DELAY, SavedFile};
use crate::kernel::refusals::WriteId;
use crate::kernel::sizes::AmbiguousWrite;

/// How long another host's call waits for a request that is being served here, which may be a truncate that waits for
/// that host.
const MAX_WAIT_FOR_REPLY: Duration = Duration::from_millis(20);

impl Files {
    /// Call before `size` is sent in a reply for which the kernel holds no inode lock.
    pub(super) fn report_size(&self, node: u64, file: &mut KernelFile, size: u64, fetched_after: Instant) {
        if file.is_outgrown(size, fetched_after) {
            self.device.drop_attributes(node);
        }
        file.record_reported_size(size, fetched_after);
    }

    /// Call before a file is opened. If the file is not yet open for writing, no write can be in flight, so old sizes
    /// are forgotten.
    pub fn prune_sizes(&self, node: u64, is_writable: impl FnOnce() -> bool) {
        let Some(KernelFile { min_size, .. }) = self.get(node) else { return };
        if !is_writable() {
            self.change(node, |file| file.sizes.prune(min_size.min(file.min_size)));
        }
    }

    /// Waits until a hidden caller's forced update can no longer undo a raise, if one has been made since. Returns whether it
    /// has waited. `take_lock` tries to get the kernel's inode lock.
    pub fn await_hidden_update(&self, node: u64, take_lock: impl FnOnce() -> Option<InodeLock>) -> bool {
        let is_in_doubt = |file: &KernelFile| {
            file.may_be_forced_unseen() && file.sizes.has_earlier_size_in(file.min_size..file.latest)
        };
        let Some(forced_at) = self.get(node).filter(is_in_doubt).and_then(|file| file.forced_at) else {
            return false;
        };
        match take_lock() {
            Some(_lock) => self.change(node, |file| file.forcing_thread = None),
            None => std::thread::sleep(MAX_WAKE_UP_DELAY.saturating_sub(forced_at.elapsed())),
        }
        true
    }

    pub fn may_have_had_size(&self, node: u64, size: u64) -> bool {
        self.table.lock().get(&node).is_none_or(|file| file.state().sizes.may_have_been(size))
    }

    /// What [`super::sizes::Sizes::check_write`] says, and whether the kernel is sure to keep the write's caller waiting.
    pub fn check_write(&self, node: u64, request: u64, write: &Range<u64>) -> (Option<u64>, bool) {
        let mut table = self.table.lock();
        let Some(file) = table.get_mut(&node) else { return (Some(write.start), false) };
        file.narrow(|KernelFile { sizes, refusals, latest_write, long_writes, .. }| {
            long_writes.has_come |= write.end - write.start >= self.device.min_part_bytes();
            *latest_write = request.max(*latest_write);
            let expected_size = sizes.check_write(write, self.device.min_part_bytes());
            let overtaken_size = refusals.was_possible_for(write.start, request).then_some(write.start);
            (overtaken_size.or(expected_size), sizes.is_extended_by(write.end))
        })
    }

    pub fn may_be_awaited_append(&self, node: u64, offset: u64) -> bool {
        self.table.lock().get(&node).is_none_or(|file| file.state().sizes.may_be_awaited_append(offset))
    }

    pub fn may_be_later_part(&self, node: u64, offset: u64) -> bool {
        let (table, min_bytes) = (self.table.lock(), self.device.min_part_bytes());
        table.get(&node).is_some_and(|file| file.state().sizes.may_be_later_part(offset, min_bytes))
    }

    /// Whether the call of the node's latest write has more parts to come, as far as is known. The kernel's size is looked at
    /// only if `is_wanted`, and shows this only until the mount raises it.
    pub fn is_call_unfinished(
        &self,
        node: u64,
        is_wanted: impl FnOnce(LastPart) -> bool,
        remembered_size: impl FnOnce() -> Option<u64>,
    ) -> bool {
        let last_part = self.get(node).and_then(|file| file.long_writes.last_part);
        let Some(part) = last_part.filter(|&part| is_wanted(part)) else { return false };
        let is_call_unfinished =
            part.is_call_unfinished || remembered_size().is_some_and(|size| size < part.end);
        self.change(node, |file| {
            if file.long_writes.last_part == last_part {
                file.long_writes.last_part = Some(LastPart { is_call_unfinished, ..part });
            }
        });
        is_call_unfinished
    }

    pub fn note_failed_write(&self, node: u64, bytes: u64) {
        self.table.lock().entry(node).and_modify(|file| {
            file.narrow(|file| {
                file.long_writes.has_come |= bytes >= self.device.min_part_bytes();
                file.long_writes.last_part = None;
            });
            file.note_failed_write(node, &self.records);
        });
    }

    pub fn take_failed_part(&self, node: u64) -> bool {
        self.table.lock().get_mut(&node).is_some_and(|file| file.take_failed_part())
    }

    /// For a write whose caller could not be inspected: see [`super::refusals::Refusals::take`].
    pub fn recognise_write(&self, node: u64, write: WriteId, is_at_size: bool) -> WriteKind {
        let mut table = self.table.lock();
        let recognise = |file: &mut KernelFile| file.refusals.take(write, is_at_size);
        table.get_mut(&node).map_or(WriteKind::Unknown, |file| file.narrow(recognise))
    }

    pub fn expect_repetition(&self, node: u64, write: WriteId) {
        self.change(node, |file| file.refusals.add(write));
    }

    /// Whether `write` repeats a refused one at its offset, and cannot be a part of a long call.
    pub fn repeats_whole_write(&self, node: u64, write: WriteId) -> bool {
        self.recognise_write(node, write, false) == WriteKind::Repeated
            && self.get(node).is_some_and(|file| !file.long_writes.has_come)
    }

    /// Whether a write may be a late part of a refused call, and not that call's repetition.
    pub fn may_continue_refusal(&self, node: u64, offset: u64, hash: impl FnOnce() -> u64) -> bool {
        let refusals = self.table.lock().get(&node).map(|file| file.state().refusals.clone());
        refusals.is_some_and(|it| it.next_part == Some(offset) && !it.has(hash()))
    }

    /// Call once the kernel has been offered the true size.
    pub fn note_refused_write(&self, node: u64, request: u64, write: WriteId, end: u64, true_size: u64) {
        /// Odd and arbitrary, so that no plain write of the same bytes is likely to start there.
        const INVENTED_DISTANCE: u64 = 1021;
        let is_at_size = self.may_have_had_size(node, write.offset);
        self.change(node, |file| {
            file.refusals.add(write);
            file.refusals.next_part = (end - write.offset >= self.device.full_part_bytes()).then_some(end);
            file.note_request_at(write.offset, request);
            file.sizes.note_refusal(self.ambiguous_write(&(write.offset..end), file.min_size), end)
        });
        if is_at_size && true_size < write.offset {
            self.move_size_past(node, write.offset, end.saturating_add(INVENTED_DISTANCE), true_size);
        }
    }

    fn ambiguous_write(&self, write: &Range<u64>, raised_to: u64) -> AmbiguousWrite {
        let ends_call = write.end - write.start < self.device.min_part_bytes();
        AmbiguousWrite { offset: write.start, ends_call, raised_to }
    }

    /// Makes the kernel's size differ from `refused`, so that a second truncate to that length can only be an
    /// application's. The kernel's size can only be raised, so if the file is shorter the size is set to `refused + 1`
    /// until the next `stat`.
    pub fn prepare_to_retry_truncate(&self, node: u64, refused: u64, true_size: u64) {
        self.move_size_past(node, refused, true_size.max(refused.saturating_add(1)), true_size);
    }

    /// Raises the kernel's size to `size`, so that it is no longer `refused`.
    fn move_size_past(&self, node: u64, refused: u64, size: u64, true_size: u64) {
        let device = self.device.clone();
        let has_pages = self.get(node).is_some_and(|file| file.has_pages);
        self.change(node, |file| {
            file.record_reported_size(size, Instant::now());
            file.refusals.invented_size = (size > true_size).then_some(size);
        });
        // Both can wait for the write-back of a page, which the kernel holds up during a truncate.
        if with_deadline(move || device.raise_size(node, size)).is_some() {
            self.change(node, |file| file.sizes.rule_out(refused));
        }
        if has_pages {
            let device = self.device.clone();
            with_deadline(move || device.drop_pages(node));
        }
    }

    pub fn note_forced_update(&self, node: u64, request: u64, attributes: &Attributes) {
        self.change(node, |file| {
            file.forcing_request = request;
            file.set_latest(attributes.size);
            file.sizes.replace(attributes.size);
            (file.min_size_before_growth, file.may_exceed_latest, file.lowered_to) = (None, false, None);
        });
    }

    /// `write` is where the kernel believes that the bytes of this `request` went.
    pub fn note_write(&self, node: u64, request: u64, write: Range<u64>, is_ambiguous: bool) {
        self.change(node, |file| {
            (file.written_at, file.refusals.next_part) = (Some(Instant::now()), None);
            // A forced update waits for every write that can change the kernel's size.
            if request < file.forcing_request {
                return;
            }
            if !write.is_empty() {
                file.note_request_at(write.start, request);
            }
            let (min_size, end) = (file.min_size, write.end);
            let may_go_on =
                end - write.start >= self.device.min_part_bytes() && file.sizes.may_have_been(write.start);
            if !file.sizes.may_be_late(&write, min_size) {
                file.min_size = min_size.max(end);
            }
            file.latest = file.latest.max(end);
            let ambiguous = is_ambiguous.then(|| self.ambiguous_write(&write, file.min_size));
            file.sizes.note_write(write, min_size, ambiguous);
            let part = LastPart { end, answered_at: Instant::now(), is_call_unfinished: false };
            file.long_writes.last_part = may_go_on.then_some(part);
            if may_go_on {
                file.sizes.expect_next_part(end);
            }
        });
    }

    /// For a call other than a write that makes the kernel's size at least `end`.
    pub fn note_growth(&self, node: u64, end: u64) {
        self.change(node, |file| {
            file.min_size_before_growth =
                file.min_size_before_growth.or((file.min_size < end).then_some(file.min_size));
        });
        self.note_write(node, u64::MAX, end..end, false);
    }

    /// Call before answering a `fallocate` that makes the file at least `end` bytes long. The last page is dropped, since
    /// the kernel will no longer zero the stores past its old size.
    pub fn grow(&self, inode: InodeId, node: u64, end: u64) {
        let old = self.get(node).map_or(end, |file| file.min_size);
        self.note_growth(node, end);
        if old < end {
            self.change_bytes(inode, node, old..end, || self.raise_before_answer(node, end));
        }
    }

    /// Call before the node's size is raised to `size`, which would make the stores past its old size part of the file.
    pub fn drop_last_page(&self, node: u64, size: u64) {
        if let Some(file) = self.get(node).filter(|file| file.has_pages && file.min_size < size) {
            self.drop_around_reads(vec![node], &(file.min_size..size));
        }
    }

    /// If the answer to a `fallocate` or a `SETATTR` raises the kernel's size, newer kernels zero the last page from the
    /// old size on. A page read that is in flight may just have put another host's bytes there. So this raises the size
    /// first, to what the answer will give.
    pub fn raise_before_answer(&self, node: u64, size: u64) {
        let device = self.device.clone();
        until_blocked(move || device.raise_size(node, size));
    }

    pub fn may_be_shorter_than(&self, node: u64, size: u64) -> bool {
        self.table.lock().get(&node).is_some_and(|file| file.state().min_size < size)
    }

    pub fn was_told_more_than(&self, node: u64, size: u64) -> bool {
        let is_longer = |file: &KernelFile| size < file.latest || file.sizes.is_being_raised_past(size);
        self.table.lock().get(&node).is_some_and(|file| is_longer(file.state()))
    }

    pub fn has_shrunk(&self, node: u64) -> bool {
        self.table.lock().get(&node).is_some_and(|file| file.state().has_shrunk)
    }

    pub fn may_be_longer_than(&self, node: u64, size: u64) -> bool {
        self.get(node).is_some_and(|file| file.may_exceed_latest || size < file.latest)
    }

    /// Notes a page read that lies past the end of the file. Returns whether an earlier one covered its start.
    pub fn repeats_read_past_end(&self, node: u64, bytes: &Range<u64>) -> bool {
        const MAX_READS: usize = 64;
        let note = |KernelFile { reads_past_end: reads, .. }: &mut KernelFile| {
            let is_repeated = reads.iter().any(|read| read.contains(&bytes.start));
            if !is_repeated {
                reads.truncate(MAX_READS - 1);
                reads.insert(0, bytes.clone());
            }
            is_repeated
        };
        self.table.lock().get_mut(&node).is_none_or(|file| file.narrow(note))
    }

    /// The kernel takes a short answer to a read of pages for the end of the file. `is_exact` says that `end` is the
    /// file's size, and that no drop will make the kernel ignore it.
    pub fn note_end_of_pages(&self, node: u64, end: u64, is_exact: bool) {
        self.change(node, |file| {
            file.note_end_of_pages(end);
            if is_exact {
                (file.may_exceed_latest, file.reads_past_end) = (false, Vec::new());
            }
        });
    }

    /// Call before the kernel is given pages of a file of `size` bytes. The kernel crops write-backs at its own size,
    /// and takes a page past that size for the end of the file.
    ///
    /// The result of `held_up` is kept while this waits for a forced update.
    pub fn prepare_for_pages<T>(
        &self,
        node: u64,
        size: u64,
        held_up: impl FnOnce() -> T,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<()> {
        if self.may_be_shorter_than(node, size) {
            // A reply that is still on its way may have the smaller size, for which the kernel would zero part of a page.
            // Otherwise there must be no drop: it makes the kernel ignore a short answer to this very read.
            self.change(node, |file| {
                if std::mem::take(&mut file.may_fall_below_latest) || file.latest < size {
                    self.device.drop_attributes(node);
                }
            });
            let held_up = held_up();
            let before = self.after_forced_update(node, Duration::MAX);
            drop(held_up);
            self.raise_to_true_size(node, before, None, fetch, drop)?;
        }
        Ok(())
    }

    /// As [`Self::getattr`], outside a `GETATTR`.
    fn raise_to_true_size(
        &self,
        node: u64,
        before: Option<KernelFile>,
        short_at: Option<Instant>,
        fetch: impl FnOnce() -> Result<Attributes>,
        raised: impl FnOnce(u64),
    ) -> Result<()> {
        // The kernel sets the size, and then waits for the last page, which may be one that the caller is reading.
        let device = self.device.clone();
        let raise = |size| {
            if until_blocked(move || device.raise_size(node, size)) {
                raised(size);
            }
        };
        self.fetch_and_raise(node, 0, before, short_at, fetch, raise).map(drop)
    }

    /// Call before the size is raised for another host, even if the kernel has it already. A raise that changes nothing
    /// does not make the kernel ignore a smaller size in an earlier reply, or in one that is still being prepared.
    pub fn void_smaller_sizes(&self, inode: InodeId, size: u64, fetched_after: Instant) {
        let mut table = self.table.lock();
        for node in self.nodes.all(inode) {
            let record = |file: &mut KernelFile| file.record_followed_size(size, fetched_after);
            if table.get_mut(&node).is_some_and(|file| file.narrow(record)) {
                self.device.drop_attributes(node);
            }
        }
    }

    /// Raises the size while another host may be waiting. If a forced update is slow, its older size can undo this, and
    /// [`Self::take_overtaken_update`] says so afterwards. `take_lock` tries to get the kernel's inode lock, and fails
    /// if the size is not to be raised after all. `short_at` is when [`Self::check_min_sizes`] found the node too short:
    /// this host's writes since then do not make the raise needless.
    pub fn raise_for_other_host(
        &self,
        node: u64,
        short_at: Option<Instant>,
        fetch: impl FnOnce() -> Result<Attributes>,
        take_lock: impl FnOnce() -> Result<Option<InodeLock>>,
    ) -> Result<()> {
        // The kernel may have yet to act on the reply that gives it the node.
        let deadline = Instant::now() + MAX_WAIT_FOR_REPLY;
        while !self.device.has_node(node) {
            if Instant::now() > deadline {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        self.after_forced_update(node, MAX_WAIT_FOR_REPLY);
        let before = self.table.lock().get_mut(&node).map(|file| {
            file.narrow(|file| file.is_update_overtaken |= file.is_being_forced());
            file.state().clone()
        });
        let (locked, forcing) = (Cell::new(None), before.clone().unwrap_or_default());
        // The lock comes last, so that no write waits on its account for meta, or for another thread to get a core.
        let fetch_and_lock = || {
            let attributes = fetch()?;
            if self.get(node).is_some_and(|it| it.min_size < attributes.size || it.is_written_since(short_at))
                && forcing.forcing_thread.is_none_or(|it| self.await_progress(it, forcing.forcing_user))
                && let Some(lock) = take_lock()?
            {
                // The caller of a forced update keeps the lock until it has applied the reply.
                self.change(node, |file| (file.forcing_thread, file.long_writes.last_part) = (None, None));
                locked.set(self.get(node).map(|file| (file.sizes.at_lock(), lock)));
            }
            Ok(attributes)
        };
        self.raise_to_true_size(node, before, short_at, fetch_and_lock, |size| {
            if let Some((at_lock, _lock)) = locked.take() {
                self.change(node, |file| file.sizes.note_locked_raise(at_lock, size));
            }
        })
    }

    /// Whether a [resizing call](SavedFile) is being served.
    pub fn is_resizing(&self, node: u64) -> bool {
        self.table.lock().get(&node).is_some_and(|file| file.is_resizing())
    }

    /// Call after a forced update has been answered. If this returns true, the size must be raised again.
    pub fn take_overtaken_update(&self, node: u64) -> bool {
        let take = |file: &mut KernelFile| {
            let is_overtaken = file.is_update_overtaken;
            file.is_update_overtaken &= file.is_being_forced();
            is_overtaken
        };
        self.table.lock().get_mut(&node).is_some_and(|file| file.narrow(take))
    }

    /// The nodes whose remembered size may be below `size`, now or after a forced update that is in progress.
    pub fn nodes_to_raise(&self, inode: InodeId, size: u64) -> Vec<u64> {
        let (table, mut nodes) = (self.table.lock(), self.nodes.all(inode));
        let is_wanted = |file: &KernelFile| file.min_size < size || file.is_being_forced();
        nodes.retain(|node| table.get(node).is_some_and(|file| is_wanted(file.state())));
        nodes
    }

    /// The kernel counts a write only when its caller next runs, which another host's write must not depend on. So this
    /// lowers the bound of each node that has been written, and whose size is still below `size`. Returns the nodes that
    /// may be too short, since the next write can lift their bounds again.
    pub fn check_min_sizes(
        &self,
        inode: InodeId,
        size: u64,
        remembered_size: impl Fn(u64) -> Option<u64>,
    ) -> Vec<u64> {
        let is_short = |&node: &u64| {
            let Some(file) = self.get(node) else { return false };
            if file.written_at.is_some()
                && file.min_size >= size
                && let Some(remembered) = remembered_size(node).filter(|&it| it < size)
            {
                self.change(node, |file| file.min_size = file.min_size.min(remembered));
                return true;
            }
            file.min_size < size
        };
        self.nodes.all(inode).into_iter().filter(is_short).collect()
    }

    /// Serves and answers a [resizing call](SavedFile): one whose reply can change the kernel's size.
    pub fn resize<T>(&self, node: u64, serve_and_answer: impl FnOnce() -> T) -> T {
        self.table.lock().entry(node).and_modify(|file| file.begin_resizing());
        let outcome = serve_and_answer();
        self.table.lock().entry(node).and_modify(|file| file.end_resizing(node, &self.records));
        outcome
    }

    /// Serves and answers a call whose attributes the kernel applies however late they arrive.
    pub fn force_update<T>(
        &self,
        node: u64,
        request: InHeader,
        serve_and_answer: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.change(node, |file| file.forced_updates_begun += 1);
        let outcome = serve_and_answer();
        self.change(node, |file| {
            file.forced_updates_answered += 1;
            file.forced_at = Some(Instant::now());
            // An error carries no size.
            if outcome.is_ok() {
                (file.forcing_thread, file.forcing_user) = (Some(request.pid), request.uid);
                file.may_undo_raise = false;
            }
        });
        self.update_forced.notify_all();
        outcome
    }

    /// Call during a forced update whose caller may not write the file. Returns false if the node is no regular file.
    pub fn note_stranger(&self, node: u64) -> bool {
        self.table
            .lock()
            .get_mut(&node)
            .map(|it| it.narrow(|file| file.is_forced_by_stranger = true))
            .is_some()
    }

    /// Call once the file is open, and before it is followed. Other hosts then never wait for such a caller.
    pub fn await_strangers(&self, inode: InodeId) {
        for node in self.nodes.all(inode) {
            if self.table.lock().get(&node).is_some_and(|file| file.state().is_forced_by_stranger)
                && let Some(before) = self.after_forced_update(node, Duration::MAX)
                && before.forcing_thread.is_none_or(|it| self.await_progress(it, before.forcing_user))
            {
                self.change(node, |file| {
                    file.is_forced_by_stranger = false;
                    file.forcing_thread.take_if(|_| file.forced_at == before.forced_at);
                });
            }
        }
    }

    /// Fetches the attributes for `thread`'s `GETATTR`, and raises the kernel's size to theirs.
    pub fn getattr(
        &self,
        node: u64,
        thread: u32,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<Attributes> {
        let before = self.after_forced_update(node, Duration::MAX);
        self.fetch_and_raise(node, thread, before, None, fetch, |size| self.device.raise_size(node, size))
    }

    pub(in crate::kernel) fn fetch_and_raise(
        &self,
        node: u64,
        thread: u32,
        before: Option<KernelFile>,
        short_at: Option<Instant>,
        fetch: impl FnOnce() -> Result<Attributes>,
        raise_size: impl FnOnce(u64),
    ) -> Result<Attributes> {
        let Some(before) = before else { return fetch() };
        let fetched_after = Instant::now();
        let attributes = fetch()?;
        let size = attributes.size;
        self.change(node, |file| {
            file.sizes.record_unlocked_reply(size, fetched_after);
            file.sizes.begin_raise(size);
        });
        let now = self.get(node).unwrap_or_else(|| before.clone());
        let min_size = before.min_size.max(now.min_size).min(now.min_size_before_growth.unwrap_or(u64::MAX));
        if min_size < size || now.is_written_since(short_at) {
            let is_applied = before
                .forcing_thread
                .filter(|&forcing_thread| forcing_thread != thread && now.forcing_thread.is_some())
                .is_none_or(|forcing_thread| self.await_progress(forcing_thread, before.forcing_user));
            // That update would undo this raise, so the next answer must raise the size again.
            let is_lasting = is_applied && !now.may_be_forced_unseen();
            raise_size(size);
            self.change(node, |file| {
                file.may_undo_raise = !is_applied;
                if is_lasting
                    && file.shrinks == before.shrinks
                    && file.forced_updates_begun == before.forced_updates_answered
                {
                    (file.min_size, file.forcing_thread) = (file.min_size.max(size), None);
                    file.min_size_before_growth.take_if(|_| file.min_size == size);
                }
            });
        }
        self.change(node, |file| {
            file.may_fall_below_latest |= file.shrinks != before.shrinks;
            self.report_size(node, file, size, fetched_after);
            file.sizes.end_raise(size);
        });
        Ok(attributes)
    }

    /// Returns false if too many threads wait for `user`'s already. She can keep them from a core for as long as she likes.
    pub(super) fn await_progress(&self, thread: u32, user: u32) -> bool {
        let wait = move || {
            caller::await_progress(thread);
            Some(())
        };
        !caller::is_runnable(thread) || self.waits_for_callers.run_for(user, wait).is_some()
    }

    /// Whether the caller of a forced update, which has not been waited for, may have lowered the remembered size again.
    pub fn may_have_lost_raise(&self, inode: InodeId) -> bool {
        let table = self.table.lock();
        self.nodes.all(inode).iter().any(|node| table.get(node).is_some_and(|it| it.state().may_undo_raise))
    }

    /// Waits for the forced updates that are in progress, whose sizes may be long out of date, and returns the node's
    /// state. Later ones fetch a newer size, so they are not waited for.
    fn after_forced_update(&self, node: u64, max_wait: Duration) -> Option<KernelFile> {
        let mut table = self.table.lock();
        let begun = table.get(&node)?.state().forced_updates_begun;
        let is_unanswered = |table: &mut HashMap<u64, Box<SavedFile>>| {
            table.get(&node).is_some_and(|it| it.state().forced_updates_answered < begun)
        };
        self.update_forced.wait_while_for(&mut table, is_unanswered, max_wait);
        table.get(&node).map(|file| file.state().clone())
    }
}
