//! Stops the processes whose lock has gone to another host. They may not know, and a lock on one file may guard any other.
//!
//! A lock's *holders* are the processes that have its descriptor. Until that descriptor has been closed:
//!
//! - No lock is granted through it.
//! - The locked file is changed only under a new lock, by holders and by other processes alike.
//! - If the lock was exclusive, its holders change no other file, and the stores to the files that they can map are dropped. Such a
//!   file is spared once its pages have gone, for as long as no holder takes a page fault, without which it can store nothing.
//! - A process that is too large or too blocked for a quick look is *unknown*. Only the files that its user has opened for writing
//!   wait for a whole look at it, and only their stores are dropped if that fails too.
//!
//! While the session of an exclusive lock has run out, its holders' changes and stores wait, whichever volume they are for.
//!
//! A call can wait through a whole partition, so it is checked after each wait for a lease, for meta or for a chain. The thread that serves it
//! knows its [`Caller`] for that, as it knows its [interrupt].

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use catena_os::collections::{HashMap, HashSet};
use catena_os::{Mutex, thread};
use catena_types::{InodeId, Moment};
use catena_wire::meta::VolumeId;

use crate::client::Core;
use crate::handle::locks::MAX_RELEASE_DELAY;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::recovery::{Saved, SavedLostLock, warn_if_unsaved};
use crate::session::Session;
use crate::{Client, Error, Handle, Result, interrupt};

/// The thread that has asked for a change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Caller {
    pub thread: u32,
    pub user: u32,
}

/// Looks at this host's processes. It may be slow, since it is asked only after a loss, or while a lock is in doubt. `None` means that it
/// cannot tell.
pub trait Inspector: Send + Sync {
    /// The handles of the caller's descriptors for `inode`.
    fn handles_of(&self, caller: Caller, inode: InodeId) -> Option<Vec<Handle>>;

    /// Whether `thread` belongs to the caller's process.
    fn has_thread(&self, caller: Caller, thread: u32) -> bool;

    /// The files that the caller has opened for writing, and still has open or mapped.
    fn files_of(&self, caller: Caller) -> Option<HashSet<InodeId>>;

    /// Takes a quick look at each process.
    fn holders_of(&self, inode: InodeId, handle: Handle) -> Option<Holders>;

    /// Takes a whole look at one that is [unknown](Holders::unknown).
    fn holder_in(&self, process: Caller, inode: InodeId, handle: Handle) -> Option<Holders>;

    /// How many page faults the thread's process has taken, in any memory.
    fn page_faults_of(&self, thread: u32) -> Option<u64>;
}

/// The processes that have one handle.
#[derive(Default)]
pub struct Holders {
    /// The files that they have opened for writing, and still have open or mapped.
    pub files: HashSet<InodeId>,
    /// A thread of each, with its [page faults](Inspector::page_faults_of) so far.
    pub page_faults: Vec<(u32, Option<u64>)>,
    /// The processes that may have it too.
    pub unknown: Vec<Caller>,
}

impl Holders {
    pub fn add(&mut self, more: Self) {
        self.files.extend(more.files);
        self.page_faults.extend(more.page_faults);
    }
}

/// The open handles that have lost a lock.
#[derive(Default)]
pub(crate) struct LostLocks {
    inspector: OnceLock<Box<dyn Inspector>>,
    /// Locked after an inode's state, never before.
    table: Mutex<HashMap<Handle, Arc<LostLock>>>,
}

struct LostLock {
    file: Arc<OpenFile>,
    was_exclusive: bool,
    /// As they were when that first mattered, which is before any of their page faults was answered.
    holders: Mutex<Holders>,
    /// Held during the search that fills in `holders`.
    has_searched: Mutex<bool>,
    /// Those of their files that have been without pages since then.
    emptied: Mutex<HashSet<InodeId>>,
    /// What they have opened for writing, or read pages of, since the loss.
    opened: Mutex<HashSet<InodeId>>,
    _saved: Option<Saved<SavedLostLock>>,
}

impl LostLocks {
    pub fn files_of(&self, caller: Caller) -> Option<HashSet<InodeId>> {
        self.inspector.get()?.files_of(caller)
    }

    pub fn contains(&self, handle: Handle) -> bool {
        self.table.lock().contains_key(&handle)
    }

    fn insert(&self, file: Arc<OpenFile>, was_exclusive: bool, _saved: Option<Saved<SavedLostLock>>) {
        let (holders, has_searched, emptied, opened) = Default::default();
        self.table.lock().insert(
            file.handle,
            Arc::new(LostLock { file, was_exclusive, holders, has_searched, emptied, opened, _saved }),
        );
    }

    /// Call when a file has no pages, and no write-backs.
    pub fn record_emptied(&self, inode: InodeId) {
        for lock in self.exclusive() {
            if lock.holders.lock().files.contains(&inode) {
                lock.emptied.lock().insert(inode);
            }
        }
    }

    fn have_taken_no_page_fault(&self, counts: &[(u32, Option<u64>)]) -> bool {
        let is_unchanged = |&(thread, count): &(u32, Option<u64>)| {
            count.is_some() && count == self.inspector.get().and_then(|it| it.page_faults_of(thread))
        };
        !counts.is_empty() && counts.iter().all(is_unchanged)
    }

    fn exclusive(&self) -> Vec<Arc<LostLock>> {
        self.table.lock().values().filter(|lock| lock.was_exclusive).cloned().collect()
    }
}

catena_os::per_thread! {
    static CHANGE: RefCell<Option<Rc<Change>>> = const { RefCell::new(None) };
}

/// The change that this thread is making.
struct Change {
    core: Arc<Core>,
    caller: Caller,
    /// The caller has passed the check for these.
    passed: RefCell<Hazards>,
    /// It changes a file whose lock was lost, and has a new lock on that file.
    is_under_new_lock: Cell<bool>,
}

/// What makes it necessary to inspect a caller.
#[derive(Default, PartialEq)]
struct Hazards {
    lost: Vec<Handle>,
    expired: Vec<VolumeId>,
}

impl Change {
    fn current() -> Option<Rc<Self>> {
        CHANGE.with_borrow(Clone::clone)
    }

    fn run<T>(core: &Arc<Core>, caller: Caller, is_under_new_lock: bool, work: impl FnOnce() -> T) -> T {
        let (passed, is_under_new_lock) = (RefCell::default(), Cell::new(is_under_new_lock));
        let outer =
            CHANGE.replace(Some(Rc::new(Self { core: core.clone(), caller, passed, is_under_new_lock })));
        let outcome = work();
        CHANGE.set(outer);
        outcome
    }

    /// Locks no inode.
    fn new_hazards(&self) -> Option<Hazards> {
        if !self.core.has_used_locks.load(SeqCst) || self.is_under_new_lock.get() {
            return None;
        }
        // A session becomes valid only after its losses have been recorded, so it is read first.
        let expired =
            self.core.sessions.all().iter().filter(|it| !it.is_valid()).map(|it| it.volume).collect();
        let lost = self.core.lost_locks.exclusive().iter().map(|lock| lock.file.handle).collect();
        Some(Hazards { lost, expired }).filter(|hazards| *hazards != *self.passed.borrow())
    }

    fn check(&self) -> Result<()> {
        while let Some(hazards) = self.new_hazards() {
            if let Some(lock) = self.core.lost_locks.exclusive().iter().find(|lock| self.may_have(&lock.file))
            {
                return Err(Error::io(format!(
                    "process {} has lost its lock on inode {}, and can change no file until it closes that descriptor",
                    self.caller.thread, lock.file.inode.id
                )));
            }
            for file in if hazards.expired.is_empty() { Vec::new() } else { self.core.handles.all() } {
                let is_in_doubt = hazards.expired.contains(&file.inode.session.volume)
                    && file.inode.state.lock().locks.is_exclusive_through(file.handle);
                if is_in_doubt && self.may_have(&file) {
                    file.inode.session.wait_until_valid()?;
                }
            }
            self.passed.replace(hazards);
        }
        Ok(())
    }

    fn handles(&self, inode: InodeId) -> Option<Vec<Handle>> {
        self.core.lost_locks.inspector.get()?.handles_of(self.caller, inode)
    }

    fn may_have(&self, file: &OpenFile) -> bool {
        self.handles(file.inode.id).is_none_or(|handles| handles.contains(&file.handle))
    }
}

/// The change that one thread is making, for the threads that make parts of it.
pub(crate) struct SharedChange(Option<(Arc<Core>, Caller, bool)>);

impl SharedChange {
    pub fn current() -> Self {
        Self(Change::current().map(|it| (it.core.clone(), it.caller, it.is_under_new_lock.get())))
    }

    /// Runs `part` for the change's caller.
    pub fn join<T>(&self, part: impl FnOnce() -> T) -> T {
        match &self.0 {
            Some((core, caller, is_under_new_lock)) if Change::current().is_none() => {
                Change::run(core, *caller, *is_under_new_lock, part)
            }
            _ => part(),
        }
    }
}

/// The user for whom this thread is making a change.
pub(crate) fn current_user() -> Option<u32> {
    Change::current().map(|change| change.caller.user)
}

/// Fails if this thread's caller has lost an exclusive lock. No inode may be locked.
pub(crate) fn check_caller() -> Result<()> {
    Change::current().map_or(Ok(()), |change| change.check())
}

/// Whether stores to the file may be those of this thread's caller. No inode may be locked.
pub(crate) fn may_caller_map(inode: &Inode) -> bool {
    Change::current().is_none_or(|change| {
        let (users, inspector) =
            (inode.state.lock().stores.users.clone(), change.core.lost_locks.inspector.get());
        let has_used =
            users.into_iter().any(|user| inspector.is_none_or(|it| it.has_thread(change.caller, user)));
        has_used
            || change.core.lost_locks.files_of(change.caller).is_none_or(|files| files.contains(&inode.id))
    })
}

/// As [`check_caller`]. Returns whether it has had to unlock the state, after which the lease must be checked again.
pub(crate) fn check_caller_unlocking(state: &mut Guard<'_>) -> Result<bool> {
    let change = Change::current().filter(|change| change.new_hazards().is_some());
    change.map_or(Ok(false), |change| Guard::unlocked(state, || change.check()).map(|()| true))
}

impl Client {
    /// Only the first inspector is kept.
    pub fn inspect_with(&self, inspector: impl Inspector + 'static) {
        self.core.lost_locks.inspector.get_or_init(|| Box::new(inspector));
    }

    /// Runs `change`. The changes that it makes on this thread fail with `EIO` if `caller` has lost an exclusive lock.
    pub fn change_as<T>(&self, caller: Caller, change: impl FnOnce() -> T) -> T {
        Change::run(&self.core, caller, false, change)
    }
}

impl Core {
    /// Meta has taken all of this client's locks on the inode.
    pub fn record_lost_locks(&self, state: &mut State) {
        let used =
            HashSet::<Handle>::from_iter(state.locks.handles().filter(|&it| state.locks.is_used_by(it)));
        for file in used.into_iter().flat_map(|handle| self.handles.get(handle)) {
            let (was_exclusive, mut saved) = (state.locks.is_exclusive_through(file.handle), None);
            warn_if_unsaved(Saved::set(
                &mut saved,
                &self.recovery,
                SavedLostLock { handle: file.handle.0, was_exclusive },
            ));
            self.lost_locks.insert(file, was_exclusive, saved);
        }
        state.locks.clear_held();
    }

    pub fn restore_lost_lock(&self, saved: Saved<SavedLostLock>) {
        if let Ok(file) = self.handles.get(Handle(saved.handle)) {
            self.has_used_locks.store(true, SeqCst);
            self.lost_locks.insert(file, saved.was_exclusive, Some(saved));
        }
    }

    /// For a handle's last close. Its holders' stores are dropped first.
    pub fn forget_lost_lock(self: &Arc<Self>, handle: Handle) {
        if self.lost_locks.contains(handle) {
            // This fails only if the client has stopped.
            let _ = interrupt::shielded(|| self.write_back_files(|_| true));
            let _ = interrupt::shielded(|| self.publish_stores(Moment::ZERO));
            self.lost_locks.table.lock().remove(&handle);
        }
    }

    /// Waits for [`Self::forget_lost_lock`], which would drop the stores that are made under a new lock.
    pub fn await_closes_of_lost_locks(&self) -> Result<()> {
        while self.lost_locks.exclusive().iter().any(|lock| lock.file.is_closing()) {
            interrupt::check()?;
            thread::sleep(interrupt::POLL_INTERVAL / 10);
        }
        Ok(())
    }

    /// Call when a file is opened for writing, or a page is read through such a handle. No inode may be locked.
    pub fn note_mappable(&self, inode: &Inode) {
        let Some(change) = Change::current() else { return };
        inode.state.lock().record_user(change.caller.thread);
        for lock in self.lost_locks.exclusive().iter().filter(|lock| change.may_have(&lock.file)) {
            lock.opened.lock().insert(inode.id);
        }
    }

    /// Whether a store to the file may be that of a process that has lost an exclusive lock. A write-back does not tell whose it is.
    /// No inode may be locked.
    pub fn bars_stores(&self, inode: &Inode) -> bool {
        let bars = |lock: &Arc<LostLock>| {
            if !self.search_once(lock) || !self.complete_for(inode, &lock.file, &lock.holders) {
                return true;
            }
            let (holders, was_emptied) = (lock.holders.lock(), lock.emptied.lock().contains(&inode.id));
            let counts = holders.files.contains(&inode.id).then(|| holders.page_faults.clone());
            drop(holders);
            counts.is_some_and(|it| !(was_emptied && self.lost_locks.have_taken_no_page_fault(&it)))
                || lock.opened.lock().contains(&inode.id)
        };
        // Every lock's holders must be inspected, even if the first lock decides the answer.
        self.lost_locks.exclusive().into_iter().filter(bars).count() > 0
    }

    /// Returns false if the processes cannot be listed. The next call then tries again.
    fn search_once(&self, lock: &LostLock) -> bool {
        let has_searched = &mut *lock.has_searched.lock();
        if !*has_searched && let Some(found) = self.holders_of(&lock.file) {
            let holders = Vec::from_iter(found.page_faults.iter().map(|&(thread, _)| thread));
            tracing::warn!(
                inode = %lock.file.inode.id, ?holders, unknown = found.unknown.len(),
                "an exclusive lock has been lost, so stores to the files that its holders can write are dropped"
            );
            (*lock.holders.lock(), *has_searched) = (found, true);
        }
        *has_searched
    }

    fn holders_of(&self, lock: &OpenFile) -> Option<Holders> {
        self.lost_locks.inspector.get()?.holders_of(lock.inode.id, lock.handle)
    }

    /// Takes a whole look at each unknown process that could store to `inode`. Returns false if one stays unknown.
    fn complete_for(&self, inode: &Inode, lock: &OpenFile, holders: &Mutex<Holders>) -> bool {
        let mut unknown = holders.lock().unknown.clone();
        if unknown.is_empty() || inode.state.lock().writable_opens == 0 {
            return true;
        }
        let (openers, attributes) =
            (self.handles.openers_for_writing(inode.id), inode.state.lock().attributes);
        let may_write = |user| user == 0 || user == attributes.uid || attributes.permissions & 0o022 != 0;
        let may_have_opened = |user| openers.iter().any(|it| it.map_or(may_write(user), |it| it == user));
        // A program that has changed its user still has what it had opened.
        if !lock.opener.is_some_and(may_have_opened) {
            unknown.retain(|process| may_have_opened(process.user));
        }
        let look_at = |process: Caller| {
            // Another call may have looked meanwhile.
            if holders.lock().unknown.contains(&process) {
                let found =
                    self.lost_locks.inspector.get()?.holder_in(process, lock.inode.id, lock.handle)?;
                let mut holders = holders.lock();
                holders.unknown.retain(|&other| other != process);
                holders.add(found);
            }
            Some(())
        };
        let failed = unknown.into_iter().find(|&process| look_at(process).is_none());
        if let Some(Caller { thread, .. }) = failed {
            tracing::warn!(inode = %inode.id, "process {thread} cannot be inspected, so it counts as a lock's holder");
        }
        failed.is_none()
    }

    /// Call before stores are applied. Waits while they may be those of a process whose exclusive lock on another volume is in doubt.
    /// Fails if that lock turns out to be lost.
    pub fn await_locks_in_doubt(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        let is_in_doubt = |session: &Session| session.volume != inode.session.volume && !session.is_valid();
        if !self.has_used_locks.load(SeqCst) || !self.sessions.all().iter().any(|it| is_in_doubt(it)) {
            return Ok(());
        }
        let users = state.stores.users.clone();
        let may_guard = |lock: &OpenFile| {
            let is_exclusive = lock.inode.state.lock().locks.is_exclusive_through(lock.handle);
            is_exclusive && {
                // A holder may have unmapped and closed the file by now.
                let Some(holders) = self.holders_of(lock).map(Mutex::new) else { return true };
                let is_unknown = !self.complete_for(inode, lock, &holders);
                let (holders, inspector) = (holders.lock(), self.lost_locks.inspector.get());
                let has_used = |&(thread, _): &(u32, Option<u64>)| {
                    let caller = Caller { thread, user: 0 };
                    users.iter().any(|&user| inspector.is_none_or(|it| it.has_thread(caller, user)))
                };
                is_unknown || holders.files.contains(&inode.id) || holders.page_faults.iter().any(has_used)
            }
        };
        for lock in self.handles.all() {
            let session = &lock.inode.session;
            if is_in_doubt(session) && Guard::unlocked(state, || may_guard(&lock)) {
                inode.wait_while(state, |_| is_in_doubt(session) && session.check_alive().is_ok())?;
                if is_in_doubt(session) || self.lost_locks.contains(lock.handle) {
                    return Err(Error::io("these stores may have been made under a lock that is lost"));
                }
            }
        }
        Ok(())
    }

    /// Call before any change to a file's bytes or names. If this host has lost a lock on that file, the caller may be a child of the
    /// holder that lacks its descriptor. So the change needs a new lock, on `handle` or on another of the caller's descriptors.
    pub fn check_no_lost_lock(&self, state: &mut Guard<'_>, handle: Option<Handle>) -> Result<()> {
        let inode = state.id;
        if !self.has_lost_lock(state)
            && !self.lost_locks.exclusive().iter().any(|it| it.file.inode.id == inode)
        {
            return Ok(());
        }
        let change = Change::current();
        let has_lock = handle.is_some_and(|handle| state.locks.is_used_by(handle)) || {
            let own = Guard::unlocked(state, || change.as_ref()?.handles(inode));
            own.into_iter().flatten().any(|handle| state.locks.is_used_by(handle))
        };
        if has_lock {
            change.inspect(|change| change.is_under_new_lock.set(true));
            return Ok(());
        }
        // The holder may have closed the file already, which the kernel reports late.
        let first_seen = Moment::now();
        while self.has_lost_lock(state) && Moment::now() - first_seen <= MAX_RELEASE_DELAY {
            Guard::unlocked(state, || thread::sleep(interrupt::POLL_INTERVAL));
        }
        if self.has_lost_lock(state) {
            self.await_releases(state);
        }
        if self.has_lost_lock(state) {
            return Err(Error::io(
                "a lock on this file was lost; close its descriptor, or lock the file again",
            ));
        }
        Ok(())
    }

    /// Whether a holder that has lost its lock on the file has yet to close it.
    pub fn has_lost_lock(&self, state: &State) -> bool {
        // A handle that has lost its file has also lost its locks on it.
        let has_lost_file = |handle| self.handles.get(handle).is_ok_and(|file| file.has_lost_file(state));
        let has_lost_lock = |&handle: &Handle| state.locks.handles().any(|other| other == handle);
        self.lost_locks.table.lock().keys().any(has_lost_lock)
            || !state.locks.holds_any() && state.locks.handles().any(has_lost_file)
    }
}
