//! Keeps the kernel's page cache, or any other cache above this client, current.
//!
//! **A file's pages are read only under a lease that keeps other hosts from writing, and that lease goes back only
//! after the pages have been written back and dropped.** So another host's write returns only when no page shows the
//! older bytes, and every store starts from a current page.
//!
//! The lease is `Cached` or `Owned`. Nobody is told of a store, so several hosts can modify their copies of one page
//! under cached leases. [`crate::write::stores`] has the rules that keep that right. [`State::want_for_pages`] only
//! chooses the lease that is likely to be faster.
//!
//! A drop waits in the kernel for the reads and write-backs of the file's pages, so none of them may wait for the drop:
//!
//! - A page read that has not finished when a drop begins starts again under the next lease. The drop goes around it.
//! - A write-back does not wait for ownership during a drop. It is answered first, and applied later.
//! - A [truncate](crate::write::truncates), which holds write-backs up, does not need the lease to go back.
//!
//! A lease can also be lost: it runs out, or meta revokes it. The pages are then *stale* until a drop in the background
//! has finished. The cache must keep programs from them if that drop is [overdue](Client::take_overdue_pages).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use catena_os::{Mutex, thread};
use catena_types::{InodeId, Moment};
use catena_wire::meta::{LeaseMode, Timestamp, Unsynced, Want};
use rustix::io::Errno;

use super::keeper::Keepers;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::handover::for_each_in_parallel;
use crate::inode::{Guard, Inode, State};
use crate::write::Truncates;
use crate::{Client, Error, Handle, Result, interrupt};

/// A file that is open for writing, and has changed within this time, is expected to be stored to.
const RECENTLY_MODIFIED_SECONDS: u64 = 30;
/// Once ownership has been refused, pages are read without it for this long. Each request ends other hosts' leases.
const OWNERSHIP_RETRY_PAUSE: Duration = Duration::from_secs(5);
/// How long page reads may still begin once their lease is wanted. A handover for each page would cost a hundred times
/// the page.
const TURN: Duration = Duration::from_millis(25);
/// How long a program is given to use a page that has just been read, and to ask for the next.
const PAUSE: Duration = Duration::from_millis(2);
/// The same for a program that has had to ask for a page again, and is waiting for a core.
const MAX_WAIT_FOR_USE: Duration = Duration::from_secs(1);
const MAX_RECENT_READS: usize = 64;
/// A drop may be waiting for a place in the kernel's queue, which waiting page reads can fill. So a read that has waited this
/// long for a drop is served under the lease that is still held, and the drop is repeated.
const MAX_WAIT_FOR_DROP: Duration = Duration::from_secs(20);
/// The longest that a lease waits for a page read's second attempt. It doubles with each further attempt.
const FIRST_MAX_AWAITED: Duration = Duration::from_secs(4);

/// What a drop does about modified pages that the kernel does not write back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StalledPages {
    /// It stops at the first.
    Await,
    /// It keeps programs from using them, which is costly, and drops the rest.
    GoAround,
}

/// What this client knows of one file's pages.
#[derive(Default)]
pub(crate) struct Pages {
    /// Pages may have been read since the last drop began.
    pub may_exist: bool,
    /// Every one of those reads has yet to give its pages, so nothing can have been stored to them.
    are_all_pending: bool,
    /// Counts the drops that have begun.
    drops: u64,
    /// When each page read in progress began, the oldest first.
    pub reads_began: Vec<Moment>,
    /// The page reads that have their lease, and when one last ended.
    readers: u32,
    last_read: Moment,
    /// Until then the pages are not dropped under a read in progress.
    readers_awaited_until: Moment,
    /// The threads and offsets of the latest reads.
    recent_reads: VecDeque<(u32, u64)>,
    /// See [`PageLease::record_user`].
    users: Vec<Box<dyn FnMut() -> bool + Send>>,
    /// The threads that are giving up the lease mode, and the time from which they admit no more page reads.
    leavers: u32,
    closes_at: Option<Moment>,
    /// Until then ownership is not asked for.
    unowned_until: Moment,
    /// The ownership is being turned into a cached lease, and the pages stay.
    pub are_staying: bool,
    pub truncates: Truncates,
    pub keepers: Keepers,
}

impl Pages {
    pub fn have_existed(&self) -> bool {
        self.may_exist || self.drops > 0
    }

    pub fn are_given(&self) -> bool {
        self.may_exist && !self.are_all_pending
    }

    /// Whether the lease mode is about to be given up.
    pub fn are_leaving(&self) -> bool {
        self.leavers > 0
    }
}

/// The right to give the cache the pages of one read. Keep it until they have been given.
pub struct PageLease {
    core: Arc<Core>,
    file: Arc<OpenFile>,
    began: Moment,
    /// While it is held: [`Pages::drops`] and the time, when it was acquired.
    held: Option<(u64, Moment)>,
    max_awaited: Duration,
}

impl Client {
    /// Has `drop_pages` called when the [pages](PageLease) of a file must go, on a thread that holds no locks. It must
    /// return once they have gone, and must not wait for a page read that has yet to call [`PageLease::holds`]. Only the
    /// first callback is kept.
    pub fn on_stale_pages(&self, drop_pages: impl Fn(InodeId) + Send + Sync + 'static) {
        self.core.inodes.invalidator.set_callback(drop_pages);
    }

    /// Has `drop_others` called while the write-back of a range is left unanswered, and all other write-backs are answered. It
    /// must drop the pages outside that range, and return false if that stalls.
    pub fn on_held_write_back(
        &self,
        drop_others: impl Fn(InodeId, Range<u64>, StalledPages) -> bool + Send + Sync + 'static,
    ) {
        self.core.inodes.invalidator.drop_other_pages.get_or_init(|| Box::new(drop_others));
    }

    /// For a read whose bytes are kept as pages. The lease has yet to be acquired.
    pub fn page_lease(&self, handle: Handle) -> Result<PageLease> {
        let file = self.core.handles.get(handle)?;
        let began = Moment::now();
        file.inode.state.lock().pages.reads_began.push(began);
        Ok(PageLease { core: self.core.clone(), file, began, held: None, max_awaited: FIRST_MAX_AWAITED })
    }

    /// Has the file's pages dropped in the background. For pages that were read through an earlier client.
    pub fn drop_stale_pages(&self, inode: InodeId) {
        self.core.inodes.get(inode).inspect(|inode| inode.state.lock().record_mapped());
        self.core.inodes.invalidator.drop_pages(inode, true);
    }

    /// Whether a read of the file would wait for no other host, and for no drop.
    pub fn may_read_at_once(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| {
            let state = inode.state.lock();
            let has_lease = state.allows(Want::Read) && !state.is_mode_ending();
            // A request that was sent before the lease came now waits for that lease's recall.
            let awaits_meta = state.acquirers > 0 || state.locating_readers > 0;
            has_lease
                && !awaits_meta
                && !state.may_miss_stores()
                && !state.write_backs.has_unapplied_answers()
        })
    }

    /// Whether every page of the file is sure to be current.
    pub fn has_current_pages(&self, inode: InodeId) -> bool {
        let is_valid = self.core.inodes.get(inode).is_some_and(|inode| inode.session.is_valid());
        is_valid && !self.core.inodes.invalidator.is_stale(inode)
    }

    /// Whether pages that have outlived their lease are still being dropped.
    pub fn has_stale_pages(&self, inode: InodeId) -> bool {
        self.core.inodes.invalidator.is_stale(inode)
    }

    /// The files whose drop began because their session was running out, and has lasted for `limit`. Each drop is returned once.
    pub fn take_overdue_pages(&self, limit: Duration) -> Vec<InodeId> {
        self.core.inodes.invalidator.take_overdue(limit)
    }

    /// If not, the file's lease could go back without a drop.
    pub fn may_have_pages(&self, inode: InodeId) -> bool {
        // A drop takes the place of the flag under the inode's lock, so the flag must be read first.
        self.core.inodes.get(inode).is_none_or(|inode| inode.state.lock().pages.may_exist)
            || self.core.inodes.invalidator.is_dropping(inode)
    }

    /// The next time at which this client will have pages dropped, unless it hears from meta first.
    pub fn next_expiry_of_pages(&self) -> Option<Moment> {
        let (sessions, now) = (self.core.sessions.all(), Moment::now());
        sessions.iter().map(|session| session.pages_valid_until()).filter(|&until| until > now).min()
    }

    /// Has the pages of all open files written back and dropped.
    pub fn drop_open_pages(&self) -> Result<()> {
        self.core.drop_pages_of(|_| true)
    }

    /// Has all mapped pages written back and dropped, and lets no more be read. Call it before [`Self::shutdown`],
    /// while write-backs are still served.
    pub fn end_stores(&self) -> Result<()> {
        self.core.refuses_pages.store(true, SeqCst);
        self.drop_open_pages()
    }

    /// Waits until the pages that have outlived their lease, if any, have been dropped.
    pub fn await_current_pages(&self, inode: InodeId) -> Result<()> {
        let invalidator = &self.core.inodes.invalidator;
        while invalidator.is_stale(inode) {
            invalidator.wait_for_drop(inode)?;
        }
        Ok(())
    }
}

impl PageLease {
    /// Call before each attempt at the read. Returns the file's size, which stays as it is unless this host changes it.
    pub fn acquire(&mut self) -> Result<u64> {
        let (core, inode) = (&self.core, &self.file.inode);
        // The holders of a lost lock must be inspected before they can store and unmap.
        if self.file.options.write {
            core.note_mappable(inode);
        }
        core.bars_stores(inode);
        let state = &mut inode.state.lock();
        let mut awaited = Duration::ZERO;
        if let Some((_, since)) = self.held.take() {
            state.pages.readers -= 1;
            awaited = self.max_awaited.min(2 * (Moment::now() - since));
            self.max_awaited = self.max_awaited.saturating_mul(2);
        }
        self.file.check_reads(state)?;
        core.lease_for_pages(inode, state).map_err(Error::for_open_file)?;
        while state.has_outdated_program() {
            core.await_outdated_programs(state)?;
            core.lease_for_pages(inode, state).map_err(Error::for_open_file)?;
        }
        core.check_mapping(state)?;
        state.record_mapped();
        if !state.may_have_stores() {
            core.lost_locks.record_emptied(inode.id);
        }
        let (pages, now) = (&mut state.pages, Moment::now());
        pages.are_all_pending |= !pages.may_exist;
        pages.may_exist = true;
        pages.readers += 1;
        pages.readers_awaited_until = pages.readers_awaited_until.max(now + awaited);
        self.held = Some((pages.drops, now));
        Ok(state.attributes.size)
    }

    /// Call with the bytes that were read, before they become pages that a program may store to.
    pub fn register_mapper(&self, bytes: &[u8]) -> Result<()> {
        self.core.register_mapper(&self.file.inode, bytes).map_err(Error::for_open_file)
    }

    /// Whether the bytes that were read since [`Self::acquire`] may become pages. If so, every drop that is needed for
    /// them has yet to begin. Otherwise the read must start again.
    pub fn holds(&self) -> bool {
        let pages = &mut self.file.inode.state.lock().pages;
        let is_undropped = self.held.is_some_and(|(drops, _)| drops == pages.drops);
        let holds = is_undropped && self.file.inode.session.allows_pages();
        pages.are_all_pending &= !holds;
        holds
    }

    /// Says which thread has asked for the pages at `offset`. If they are dropped before it runs, it asks again, and could do so
    /// for ever. So after a repeated read the next drop waits while `is_waiting_for_core`.
    pub fn record_user(
        &self,
        thread: u32,
        offset: u64,
        is_waiting_for_core: impl FnMut() -> bool + Send + 'static,
    ) {
        let pages = &mut self.file.inode.state.lock().pages;
        if pages.drops > 0 && !pages.recent_reads.contains(&(thread, offset)) {
            pages.recent_reads.truncate(MAX_RECENT_READS - 1);
            pages.recent_reads.push_front((thread, offset));
        } else if pages.drops > 0 && pages.users.len() < MAX_RECENT_READS {
            pages.users.push(Box::new(is_waiting_for_core));
        }
    }
}

impl Drop for PageLease {
    fn drop(&mut self) {
        let pages = &mut self.file.inode.state.lock().pages;
        pages.reads_began.iter().position(|&it| it == self.began).map(|it| pages.reads_began.remove(it));
        if self.held.is_some() {
            pages.readers -= 1;
            pages.last_read = Moment::now();
        }
    }
}

impl State {
    pub fn seconds_since_modified(&self) -> u64 {
        Timestamp::now().seconds.abs_diff(self.attributes.modified.seconds)
    }

    /// Ownership gives one host at a time the pages, so stores never need a merge. But programs also open files for
    /// writing that they only read, as `numpy.memmap` does, and thousands of hosts must be able to do that at once.
    fn want_for_pages(&self) -> Want {
        let expects_stores =
            self.seconds_since_modified() < RECENTLY_MODIFIED_SECONDS || self.locks.has_locked_a_part();
        if self.is_immutable {
            Want::Read
        } else if self.may_own_for_pages()
            && (expects_stores || !self.invalidator.are_write_backs_awaited())
            && !self.pages.keepers.is_any()
        {
            Want::Map
        } else {
            Want::Cache
        }
    }

    pub(super) fn may_own_for_pages(&self) -> bool {
        self.writable_opens > 0 && Moment::now() >= self.pages.unowned_until
    }

    /// Whether a sync of all files needs this one's pages dropped. A drop makes the page reads in progress start again,
    /// so needless ones could keep a read from ever finishing.
    pub fn needs_drop_to_sync(&self) -> bool {
        self.writable_opens > 0 && (!self.pages.are_all_pending || self.invalidator.is_dropping(self.id))
    }

    /// Begins a drop in the background, if there may be pages. `is_stale` says that their lease has ended or may have.
    pub fn drop_pages(&mut self, is_stale: bool) {
        if std::mem::take(&mut self.pages.may_exist) {
            self.pages.drops += 1;
            self.pages.users.clear();
            self.invalidator.drop_pages(self.id, is_stale);
        } else if is_stale && !self.is_directory() {
            self.invalidator.mark_stale(self.id);
        }
    }

    /// Whether no other host can have written the file since its pages were read.
    pub fn covers_pages(&self) -> bool {
        let has_lease = matches!(self.mode, LeaseMode::Cached | LeaseMode::Owned(_))
            || (self.pages.are_staying && self.committing_epoch.is_some());
        has_lease && !self.invalidator.is_stale(self.id)
    }
}

impl Core {
    /// For a sync of all files. A drop that is under way has to be waited for in any case.
    pub fn write_back_or_drop_pages(&self, write_back: impl Fn(InodeId) -> bool + Sync) -> Result<()> {
        let writable = self.handles.all().into_iter().filter(|file| file.options.write);
        let mut files = BTreeMap::from_iter(writable.map(|file| (file.inode.id, file.inode.clone())));
        files.retain(|&id, inode| {
            let state = inode.state.lock();
            state.pages.may_exist && state.needs_drop_to_sync() && !self.inodes.invalidator.is_dropping(id)
        });
        let kept = Mutex::new(BTreeSet::new());
        for_each_in_parallel(&Vec::from_iter(files.into_values()), |inode| {
            if write_back(inode.id) {
                kept.lock().insert(inode.id);
            }
            Ok(())
        })?;
        let kept = kept.into_inner();
        self.drop_pages_of(|state| state.needs_drop_to_sync() && !kept.contains(&state.id))
    }

    pub fn drop_pages_of(&self, is_wanted: impl Fn(&State) -> bool) -> Result<()> {
        let mut inodes = Vec::from_iter(self.handles.all().iter().map(|file| file.inode.clone()));
        inodes.retain(|inode| is_wanted(&inode.state.lock()));
        inodes.iter().for_each(|inode| inode.state.lock().drop_pages(false));
        for inode in inodes {
            // A later drop means that pages were read again, and so that this one has finished.
            let drops = inode.state.lock().pages.drops;
            while self.inodes.invalidator.is_dropping(inode.id) && inode.state.lock().pages.drops == drops {
                self.inodes.invalidator.wait_for_drop(inode.id)?;
            }
        }
        Ok(())
    }

    /// Returns once pages may be read.
    fn lease_for_pages(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        let invalidator = &self.inodes.invalidator;
        let drop_awaited_until = Moment::now() + MAX_WAIT_FOR_DROP;
        let is_closed = |state: &State| {
            let passes_drop = invalidator.is_dropping(inode.id) && Moment::now() >= drop_awaited_until;
            state.pages.truncates.is_any()
                || (!passes_drop && state.pages.closes_at.is_some_and(|at| Moment::now() >= at))
        };
        loop {
            inode.wait_while(state, is_closed)?;
            self.finish_write_backs(inode, state)?;
            let want = state.want_for_pages();
            if self.refuses_pages.load(SeqCst) {
                return Err(Error::stopped());
            } else if invalidator.is_dropping(inode.id) && Moment::now() < drop_awaited_until {
                Guard::unlocked(state, || invalidator.wait_for_drop(inode.id))?;
            } else if state.is_mode_ending() {
                inode.wait_while(state, State::is_mode_ending)?;
            } else if !state.allows(want) && state.pages.keepers.coming > 0 {
                // One keeper may begin, and wait for this read, while another is still coming.
                inode.session.check_alive()?;
                interrupt::wait(&inode.changed, state)?;
            } else if !state.allows(want) {
                state.pages.keepers.asking_reads += 1;
                let outcome = self.ask_for_pages(inode, state, want);
                state.pages.keepers.asking_reads -= 1;
                inode.changed.notify_all();
                outcome?;
            } else if !inode.session.allows_pages() {
                inode.wait_while(state, |_| !inode.session.allows_pages())?;
            } else if !is_closed(state) {
                state.write_backs.are_overtaken &= state.may_have_stores();
                state.write_backs.overtaken_after = state.serial;
                return Ok(());
            }
        }
    }

    /// No keeper may begin meanwhile, since meta could answer only after the kept lease has gone back.
    pub(super) fn ask_for_pages(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        want: Want,
    ) -> Result<()> {
        match self.ask_for_lease(inode, state, want, Unsynced::Nothing) {
            // An owner needs the file's last chunk trimmed, and a reader must not fail if there is no room for that.
            Err(error) if want == Want::Map && is_for_lack_of_room(&error) => {
                state.pages.unowned_until = Moment::now() + OWNERSHIP_RETRY_PAUSE
            }
            outcome => outcome?,
        }
        Ok(())
    }

    /// Has the pages written back and dropped, and then runs `give_up_mode`. Calls other than page reads go on under
    /// the lease until then.
    pub fn after_dropping_pages<T>(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        give_up_mode: impl FnOnce(&mut Guard<'_>) -> Result<T>,
    ) -> Result<T> {
        self.while_leaving(inode, state, |state| {
            self.await_drop(inode, state)?;
            self.apply_write_backs(inode, state)?;
            give_up_mode(state)
        })
    }

    /// While `leave` runs, no keeper begins, and an owner answers no write-back that it has yet to apply.
    pub fn while_leaving<T>(
        &self,
        inode: &Inode,
        state: &mut Guard<'_>,
        leave: impl FnOnce(&mut Guard<'_>) -> T,
    ) -> T {
        state.pages.leavers += 1;
        let outcome = leave(state);
        state.pages.leavers -= 1;
        if state.pages.leavers == 0 {
            state.pages.closes_at = None;
            inode.changed.notify_all();
        }
        outcome
    }

    /// Returns once the kernel has no page of the file, however long that takes.
    fn await_drop(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        let invalidator = &self.inodes.invalidator;
        loop {
            end_page_reads(state)?;
            state.drop_pages(false);
            inode.changed.notify_all();
            while invalidator.is_dropping(inode.id) {
                inode.session.check_alive()?;
                Guard::unlocked(state, || invalidator.wait_for_drop(inode.id))?;
            }
            if !state.pages.may_exist {
                return Ok(());
            }
        }
    }
}

fn is_for_lack_of_room(error: &Error) -> bool {
    error.is_errno(Errno::NOSPC) || error.is_errno(Errno::DQUOT)
}

/// Lets a stream of page reads go on for a turn, so that a program that uses a mapping makes progress however often
/// other hosts write.
fn end_page_reads(state: &mut Guard<'_>) -> Result<()> {
    let began = Moment::now();
    state.pages.closes_at.get_or_insert(began + TURN);
    let is_in_use = |pages: &Pages| {
        let now = Moment::now();
        // A page read can wait for the answer to a truncate.
        let is_awaited = now < pages.readers_awaited_until.max(began + 2 * TURN) && pages.keepers.coming == 0;
        pages.may_exist && (now < pages.last_read + PAUSE || pages.readers > 0 && is_awaited)
    };
    while is_in_use(&state.pages) {
        interrupt::check()?;
        Guard::unlocked(state, || thread::sleep(PAUSE / 2));
    }
    state.pages.closes_at = Some(Moment::ZERO);
    let mut users = std::mem::take(&mut state.pages.users);
    while !users.is_empty() && Moment::now() < began + MAX_WAIT_FOR_USE {
        interrupt::check()?;
        Guard::unlocked(state, || {
            users.retain_mut(|is_waiting_for_core| is_waiting_for_core());
            thread::sleep(if users.is_empty() { Duration::ZERO } else { PAUSE / 2 });
        });
    }
    Ok(())
}
