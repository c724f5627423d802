//! The calls that take, test and drop `flock` and `fcntl` locks. Meta decides every conflict.
//!
//! Before a lock is dropped or weakened, this host's [stores](crate::write::stores) are published. [`crate::lost_locks`] has the rules for
//! a lock that has gone to another host.

use std::cell::LazyCell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use catena_os::collections::HashSet;
use catena_os::thread;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{self, LockKind, MappingReport, Operation, Reply, Serial};

use crate::client::Core;
use crate::handle::locks::{Holder, Lock, LockFamily, Ranges, Wanted};
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode};
use crate::{Client, Error, Handle, Result, interrupt};

/// How many callers keep asking for the same lock at once.
const MAX_ASKERS: usize = 16;
const POLLS_PER_INTERVAL: u32 = 256;

impl Client {
    /// Takes, changes or drops a lock. A conflict is `EAGAIN`, unless the caller will `wait`.
    pub fn lock(&self, handle: Handle, lock: Lock, wait: bool) -> Result<()> {
        self.lock_as(|| false, handle, lock, wait)
    }

    /// As [`Self::lock`], but fails with `EDEADLK` if processes wait for each other. `is_sole_thread` says whether
    /// the caller is known to be the only thread that could release the owner's locks. It is asked only after a second of waiting.
    pub fn lock_as(
        &self,
        is_sole_thread: impl FnOnce() -> bool,
        handle: Handle,
        lock: Lock,
        wait: bool,
    ) -> Result<()> {
        let (core, file) = (&self.core, self.core.handles.get(handle)?);
        core.has_used_locks.store(true, SeqCst);
        let granted_at = file.inode.state.lock().locks.granted_at(&lock);
        let held_since = file.inode.state.lock().locks.held_since;
        let drops =
            if self.may_give_up(handle, lock) { core.publish_stores(held_since)? } else { Vec::new() };
        if lock.kind != LockKind::Unlock {
            core.await_closes_of_lost_locks()?;
            core.announce_mapping(&file.inode, &lock)?;
        }
        let mut was_granted = false;
        self.ask_for_lock(is_sole_thread, &file, lock, wait, &mut was_granted).inspect_err(|_| {
            record_refusal(&file, &lock);
            if was_granted {
                PendingUnlocks::of_failed_request(&file.inode, &lock).finish(core, &file.inode);
            }
        })?;
        let is_callers =
            |(inode, at): &(Arc<Inode>, Moment)| *at > granted_at && crate::lost_locks::may_caller_map(inode);
        if lock.kind == LockKind::Unlock && drops.iter().any(is_callers) {
            return Err(Error::io(
                "the lock has been released, but stores to a mapping were lost while it was held",
            ));
        }
        Ok(())
    }

    /// Whether the request may drop or weaken a lock. The holder of a lost lock takes it for held, and must learn of its dropped stores.
    pub fn may_give_up(&self, handle: Handle, lock: Lock) -> bool {
        (lock.kind == LockKind::Unlock && self.core.lost_locks.contains(handle))
            || self
                .core
                .handles
                .get(handle)
                .is_ok_and(|file| file.inode.state.lock().locks.may_give_up(&lock))
    }

    /// Whether a close of the handle by this owner may drop a lock.
    pub fn may_close_unlock(&self, handle: Handle, lock_owner: u64) -> bool {
        self.core.has_used_locks.load(SeqCst)
            && self
                .core
                .handles
                .get(handle)
                .is_ok_and(|file| file.inode.state.lock().locks.may_close_unlock(handle, lock_owner))
    }

    /// Sets `was_granted` once meta has granted the lock, after which the call can still fail.
    fn ask_for_lock(
        &self,
        is_sole_thread: impl FnOnce() -> bool,
        file: &OpenFile,
        lock: Lock,
        wait: bool,
        was_granted: &mut bool,
    ) -> Result<()> {
        let (inode, handle) = (&file.inode, file.handle);
        let check = || self.core.check_may_lock(file, &lock);
        let (mut _turn, mut detect_deadlock) = (None, false);
        let mut is_plain_user = lock.kind == LockKind::Read && !file.may_have_met_users.load(SeqCst);
        let held_through = LazyCell::new(|| self.core.handles_of_owner(&lock));
        let is_sole_thread = LazyCell::new(is_sole_thread);
        loop {
            let request = Request::begin(inode, lock)?;
            let (closes, has_flock) = prepare_to_ask(inode, handle, &lock)?;
            let floor = inode.session.floor();
            let operation = Operation::Lock {
                inode: inode.id,
                lock: lock.into(),
                wait: wait && !has_flock,
                detect_deadlock,
            };
            match inode.session.call_checking(Vec::new(), operation, check).map(drop) {
                // Meta drops an `flock` lock whose conversion waits. Until then it is claimed, so that its loss is noticed.
                Err(error) if wait && has_flock && error.is(meta::Error::WouldBlock) => {
                    inode.state.lock().locks.before_asking(handle, &Lock { kind: LockKind::Unlock, ..lock })
                }
                Err(error) if wait && error.is(meta::Error::WouldBlock) => {
                    drop(request);
                    _turn = None;
                    detect_deadlock = lock.family == LockFamily::Posix && *is_sole_thread;
                    // Meta finds a deadlock only if all the holders in it keep asking.
                    if !detect_deadlock || held_through.is_empty() {
                        _turn = Turn::wait(inode, &lock)?;
                    }
                }
                Err(error) if error.is(meta::Error::StoresLost) && std::mem::take(&mut is_plain_user) => {
                    check()?;
                    self.core.report_mapping(inode, MappingReport::PlainUser)?;
                }
                Err(error) => return Err(error.for_open_file()),
                Ok(_) if lock.kind == LockKind::Unlock => return Ok(()),
                Ok(_) => {
                    *was_granted = true;
                    // If the session expired before this reply was read, the rejoin did not claim the lock, and another
                    // host may have it by now. The floor shows whether there was a rejoin, and then we ask again.
                    interrupt::shielded(|| inode.session.wait_until_valid())?;
                    let mut state = inode.state.lock();
                    if inode.session.floor() == floor && state.locks.closes(&lock) == closes {
                        state.locks.granted(handle, &lock);
                        file.may_have_met_users.store(false, SeqCst);
                        state.try_save_holder((lock.family, lock.owner))?;
                        let must_own = state.locks.has_locked_a_part()
                            && (state.owner.is_none() || state.pages.are_staying);
                        if must_own && state.may_have_modified_pages() {
                            drop(state);
                            interrupt::shielded(|| self.core.drop_pages_of(|other| other.id == inode.id))?;
                        }
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Returns a lock that conflicts with `lock`, if there is any.
    pub fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<Lock>> {
        let file = self.core.handles.get(handle)?;
        let reply = file.inode.session.call(Operation::TestLock { inode: file.inode.id, lock: lock.into() });
        if !matches!(reply, Ok(Reply::Conflict(None))) {
            record_refusal(&file, &lock);
        }
        match reply? {
            Reply::Conflict(conflict) => Ok(conflict.map(Lock::from)),
            _ => Err(Error::unexpected_reply()),
        }
    }

    /// For a caller that hears of a file's last close only after `close` has returned. Before a lock is said to be still
    /// held, `await_releases` is called. It returns true once every such close of the file has been announced, or false if
    /// it cannot wait for that now.
    pub fn on_awaited_releases(&self, await_releases: impl Fn(InodeId) -> bool + Send + Sync + 'static) {
        self.core.await_releases.get_or_init(|| Box::new(await_releases));
    }

    /// Says that [`Self::release`] is about to be called.
    pub fn announce_release(&self, handle: Handle) {
        let Ok(file) = self.core.handles.get(handle) else { return };
        self.core.record_closing(&file);
        if self.core.has_used_locks.load(SeqCst) {
            file.inode.state.lock().locks.record_releasing(handle);
        }
    }
}

impl Core {
    /// A program that takes a further lock relies on those that it has, as SQLite does before it makes its journal valid.
    fn check_may_lock(&self, file: &OpenFile, lock: &Lock) -> Result<()> {
        if lock.kind == LockKind::Unlock {
            return Ok(());
        }
        let state = file.inode.state.lock();
        let has_owner_lost = || state.locks.handles_used_by(lock).any(|it| self.lost_locks.contains(it));
        if self.lost_locks.contains(file.handle) || file.has_lost_file(&state) && has_owner_lost() {
            return Err(Error::io("this descriptor has lost a lock; open the file again to lock it"));
        }
        if state.stores.is_mapped && state.locks.handles_with_parts().any(|it| it == file.handle) {
            // Its next page fault would give `SIGBUS`.
            file.check_reads(&state)?;
        }
        self.check_mapping(&state)
    }

    /// Answers meta's query, once meta has the unlocks of every file whose last `close` may have returned.
    pub fn confirm_locks(&self, inode: &Inode, query: Serial) -> Result<()> {
        let asked = Moment::now();
        let mut state = inode.state.lock();
        inode.wait_while(&mut state, |state| state.locks.awaits_release(asked, Moment::now()))?;
        // During a handover nobody receives the closes. If it succeeds, meta asks the successor.
        while !self.await_releases(&mut state) {
            self.check_running()?;
            Guard::unlocked(&mut state, || thread::sleep(Duration::from_millis(5)));
        }
        let unlocking = state.locks.unlocking.clone();
        inode
            .wait_while(&mut state, |state| unlocking.iter().any(|it| state.locks.unlocking.contains(it)))?;
        drop(state);
        inode.session.call(Operation::ConfirmLocks { inode: inode.id, query }).map(drop)
    }

    /// Waits until the unlocks have begun for every last close that the kernel has queued. That takes only local steps.
    /// Returns false if the mount is not receiving requests, so that some may have been missed.
    pub fn await_releases(&self, state: &mut Guard<'_>) -> bool {
        let inode = state.id;
        let is_complete =
            Guard::unlocked(state, || self.await_releases.get().map_or(!self.is_mount, |wait| wait(inode)));
        while state.locks.is_releasing() && !self.is_stopping.load(SeqCst) {
            Guard::unlocked(state, || thread::sleep(Duration::from_millis(1)));
        }
        is_complete
    }

    /// The handles through which the lock's owner holds locks, on any file.
    fn handles_of_owner(&self, lock: &Lock) -> Vec<Handle> {
        let mut seen = HashSet::default();
        let files = self.handles.all().into_iter().filter(|file| seen.insert(file.inode.id));
        files.flat_map(|file| Vec::from_iter(file.inode.state.lock().locks.handles_of_owner(lock))).collect()
    }
}

/// A program that shares memory begins by trying or testing an exclusive lock, to learn whether it is the first user.
fn record_refusal(file: &OpenFile, lock: &Lock) {
    if lock.kind == LockKind::Write && !file.inode.state.lock().locks.is_used_by(file.handle) {
        file.may_have_met_users.store(true, SeqCst);
    }
}

/// Waits for the unlocks in flight, which could undo this lock or conflict with it. Returns the holder's count of
/// closes, and whether it is asking to change or renew an `flock` lock.
fn prepare_to_ask(inode: &Inode, handle: Handle, lock: &Lock) -> Result<(u64, bool)> {
    let mut state = inode.state.lock();
    let awaited = [&state.locks.unlocking[..], &[(lock.family, lock.owner)]].concat();
    inode.wait_while(&mut state, |state| {
        awaited.iter().any(|holder| state.locks.unlocking.contains(holder))
    })?;
    state.locks.before_asking(handle, lock);
    state.try_save_holder((lock.family, lock.owner))?;
    Ok((state.locks.closes(lock), lock.family == LockFamily::Flock && state.locks.is_holder(lock)))
}

/// One request to meta, until its outcome has been recorded. Meta may take two requests in either order, so a holder's
/// lock and unlock of the same bytes are sent one after the other. Otherwise the client could claim a lock that it lacks.
struct Request<'a>(&'a Inode);

impl<'a> Request<'a> {
    fn begin(inode: &'a Inode, lock: Lock) -> Result<Self> {
        let (request, own) = (Self(inode), thread::current_id());
        let mut state = inode.state.lock();
        state.locks.requests.push((own, lock));
        inode.wait_while(&mut state, |state| {
            let mut earlier = state.locks.requests.iter().take_while(|(thread, _)| *thread != own);
            earlier.any(|(_, other)| other.undoes(&lock))
        })?;
        Ok(request)
    }
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        let own = thread::current_id();
        self.0.state.lock().locks.requests.retain(|(thread, _)| *thread != own);
        self.0.changed.notify_all();
    }
}

/// The right to ask meta again for a lock that was not free. Thousands of callers may wait for one lock, and if all of
/// them kept asking, they would leave no time for the one that has got it.
struct Turn<'a> {
    inode: &'a Inode,
    wanted: Wanted,
}

impl<'a> Turn<'a> {
    /// Callers that want the same and hold nothing would all get the same answer, so only they take turns.
    fn wait(inode: &'a Inode, lock: &Lock) -> Result<Option<Self>> {
        let wanted = (lock.family, lock.kind == LockKind::Write, lock.start, lock.end);
        loop {
            interrupt::check()?;
            inode.session.check_alive()?;
            let mut state = inode.state.lock();
            if state.locks.is_holder(lock) {
                return Ok(None);
            }
            let askers = state.locks.askers.entry(wanted).or_default();
            if *askers < MAX_ASKERS {
                *askers += 1;
                return Ok(Some(Self { inode, wanted }));
            }
            drop(state);
            // A long queue polls no more often in all than a short one, or it would keep the inode locked.
            static SLEEPERS: AtomicU32 = AtomicU32::new(0);
            thread::sleep(
                interrupt::POLL_INTERVAL * (1 + SLEEPERS.fetch_add(1, SeqCst) / POLLS_PER_INTERVAL),
            );
            SLEEPERS.fetch_sub(1, SeqCst);
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let askers = &mut self.inode.state.lock().locks.askers;
        askers.entry(self.wanted).and_modify(|count| *count -= 1);
        askers.retain(|_, count| *count > 0);
    }
}

/// The unlocks that a close must send to meta. New lock requests on the file wait until they have been sent.
#[must_use]
pub(crate) struct PendingUnlocks(Vec<(Holder, Ranges)>);

impl PendingUnlocks {
    /// Closing any descriptor of a file drops all of the process's POSIX locks on it.
    pub fn of_process(inode: &Inode, owner: u64) -> Self {
        Self::begin(inode, |holder, _| holder == (LockFamily::Posix, owner))
    }

    /// The last close drops `flock` locks, and POSIX locks that belong to the open file and not to a process.
    pub fn of_open_file(inode: &Inode, closed: Handle) -> Self {
        Self::begin(inode, |_, handle| handle == closed)
    }

    /// The unlocks that a predecessor had begun, and those for the handles that it was releasing.
    pub fn of_predecessor(inode: &Inode, is_open: impl Fn(Handle) -> bool) -> Self {
        let locks = &mut inode.state.lock().locks;
        locks.close(|_, handle| !is_open(handle));
        Self(locks.unlocks_in_progress())
    }

    /// A caller that gets an error must not be left with the lock.
    fn of_failed_request(inode: &Inode, lock: &Lock) -> Self {
        let mut state = inode.state.lock();
        let unlock = state.locks.give_back(lock);
        state.save_all();
        Self(vec![unlock])
    }

    fn begin(inode: &Inode, is_meant: impl Fn(Holder, Handle) -> bool) -> Self {
        let mut state = inode.state.lock();
        let unlocks = state.locks.close(is_meant);
        if !unlocks.is_empty() {
            state.save_all();
        }
        Self(unlocks)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn finish(self, core: &Arc<Core>, inode: &Inode) {
        let held_since = inode.state.lock().locks.held_since;
        // This fails only if the client has stopped, and then no unlock is sent either.
        if !self.is_empty() && interrupt::shielded(|| core.publish_stores(held_since)).is_err() {
            return;
        }
        for (holder @ (family, owner), ranges) in self.0 {
            for (start, end) in ranges.into_iter().map(RangeInclusive::into_inner) {
                let lock = Lock { family, kind: LockKind::Unlock, owner, pid: 0, start, end }.into();
                // An unlock fails only if the lock is gone already, with the file or with the session.
                let _ = interrupt::shielded(|| {
                    inode.session.call(Operation::Lock {
                        inode: inode.id,
                        lock,
                        wait: false,
                        detect_deadlock: false,
                    })
                });
            }
            let mut state = inode.state.lock();
            let unlocking = &mut state.locks.unlocking;
            unlocking.iter().position(|left| *left == holder).map(|position| unlocking.swap_remove(position));
            // If this client has handed over meanwhile, its successor must send the unlock.
            if inode.session.check_alive().is_ok() {
                state.save_all();
            }
            inode.changed.notify_all();
        }
    }
}
