//! The table of open handles.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use catena_os::collections::HashMap;
use catena_os::{Mutex, RwLock};
use catena_recovery::RecoveryTable;
use catena_types::InodeId;
use catena_wire::meta::{self, Kind, Serial};
use rustix::io::Errno;

use super::cursor::{DirectoryCursor, DirectoryEntry};
use super::errors::ErrorCounts;
use super::{Handle, OpenOptions};
use crate::execution::Build;
use crate::inode::{Guard, Inode, State};
use crate::recovery::{
    Saved, SavedAppender, SavedBuild, SavedError, SavedExecutor, SavedFollower, SavedHandle,
    SavedHandleLimit, SavedKnownLoss, SavedOpen, SavedRefusal, warn_if_unsaved,
};
use crate::{Error, Result};

/// Handle numbers are reserved in the recovery table this many at a time.
const RESERVED_NUMBERS: u64 = 1 << 20;

/// The record is absent if the recovery table had no room for it.
type Refusal = (Range<u64>, Option<Saved<SavedRefusal>>);

/// What one [`Handle`] refers to.
pub(crate) struct OpenFile {
    pub handle: Handle,
    pub inode: Arc<Inode>,
    pub options: OpenOptions,
    /// The user who opened it for writing, unless that was before this process began.
    pub opener: Option<u32>,
    /// The handle reports only the errors that the inode has gained since this snapshot.
    errors_at_open: ErrorCounts,
    /// The same for its appends, once a call through it has reported a [passing](super::errors) failure. A successor reports that again.
    errors_at_report: Mutex<Option<ErrorCounts>>,
    /// The latest loss of any host's writes that the handle need not report.
    pub known_loss: Mutex<Serial>,
    pub may_have_written: std::sync::atomic::AtomicBool,
    saved_known_loss: Mutex<Option<Saved<SavedKnownLoss>>>,
    appender: Mutex<Option<Saved<SavedAppender>>>,
    follower: Mutex<Option<Saved<SavedFollower>>>,
    executor: Mutex<Option<Saved<SavedExecutor>>>,
    build: Mutex<Option<Saved<SavedBuild>>>,
    request: Mutex<Option<Saved<SavedOpen>>>,
    is_closing: AtomicBool,
    /// While it had no lock, it has looked for other users of the file, and may have found some. Its program will not rebuild the file.
    pub may_have_met_users: AtomicBool,
    /// Once set, the handle may normally no longer change the file's size.
    first_write_error: OnceLock<Error>,
    /// The bytes of its last writes, if those found no room and its program has shown no sign of knowing.
    refused: Mutex<Option<Refusal>>,
    /// Whether meta watches the bytes of its latest refusal. `None` if it watches none of the handle's. Locked after the inode.
    pub is_refusal_watched: Mutex<Option<bool>>,
    cursor: Mutex<DirectoryCursor>,
    /// `None` once the handle has been released.
    saved: Mutex<Option<Saved<SavedHandle>>>,
}

impl OpenFile {
    fn new(inode: Arc<Inode>, saved: Saved<SavedHandle>, is_inherited: bool) -> Self {
        let SavedHandle { write, sync, errors_at_open, last_cookie, .. } = *saved;
        Self {
            handle: Handle(saved.number),
            inode,
            options: OpenOptions { write, sync, ..OpenOptions::default() },
            opener: crate::lost_locks::current_user(),
            errors_at_open,
            errors_at_report: Mutex::default(),
            known_loss: Mutex::default(),
            may_have_written: is_inherited.into(),
            saved_known_loss: Mutex::default(),
            appender: Mutex::default(),
            follower: Mutex::default(),
            executor: Mutex::default(),
            build: Mutex::default(),
            request: Mutex::default(),
            is_closing: AtomicBool::new(false),
            may_have_met_users: AtomicBool::new(is_inherited),
            first_write_error: saved
                .first_write_error
                .as_ref()
                .map(Error::from)
                .map(OnceLock::from)
                .unwrap_or_default(),
            refused: Mutex::default(),
            is_refusal_watched: Mutex::default(),
            cursor: Mutex::new(DirectoryCursor::new(last_cookie)),
            saved: Mutex::new(Some(saved)),
        }
    }

    /// Whether the handle was opened to append, or has appended.
    pub fn is_appender(&self) -> bool {
        self.appender.lock().is_some()
    }

    /// Whether the handle [follows](crate::following) its file's size.
    pub fn is_follower(&self) -> bool {
        self.follower.lock().is_some()
    }

    /// Returns whether the handle executed its file without a claim until now.
    pub fn take_build(&self) -> bool {
        self.build.lock().take().is_some()
    }

    /// Returns whether the handle [executed](crate::execution) its file until now.
    pub fn take_executor(&self) -> bool {
        self.executor.lock().take().is_some()
    }

    /// Returns whether this is the first call.
    pub fn record_closing(&self) -> bool {
        !self.is_closing.swap(true, SeqCst)
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(SeqCst)
    }

    /// Whether the file has had dropped writes while this handle was open.
    pub fn has_seen_dropped_writes(&self, state: &State) -> bool {
        state.errors.has_dropped_since(&self.errors_at_open)
    }

    /// Whether the handle has failed, but had not while the file's errors were `earlier`.
    pub fn was_first_failed_after(&self, earlier: &ErrorCounts, state: &State) -> bool {
        self.errors_at_open == *earlier && self.check_writes(state).is_err()
    }

    pub fn record_write_error(&self, error: &Error) {
        if self.first_write_error.set(error.clone()).is_ok() {
            warn_if_unsaved(self.save(|saved| saved.first_write_error = Some(SavedError::from(error))));
        }
    }

    /// The bytes of the last writes, if those were refused.
    pub fn refusal(&self) -> Option<Range<u64>> {
        self.refused.lock().as_ref().map(|(bytes, _)| bytes.clone())
    }

    /// Call once meta knows of it, and for each later write, truncate or sync, which shows that the refused write was not the last call of a save.
    pub fn forget_refusal(&self) {
        *self.refused.lock() = None;
    }

    /// As [`Client::readdir`](crate::Client::readdir).
    pub fn list(&self, offset: u64, accept: impl FnMut(DirectoryEntry<'_>) -> bool) -> Result<()> {
        let mut cursor = self.cursor.lock();
        let outcome = cursor.read(&self.inode.session, self.inode.id, offset, accept);
        self.save(|saved| saved.last_cookie = cursor.last_cookie()).and(outcome)
    }

    fn save(&self, edit: impl FnOnce(&mut SavedHandle)) -> Result<()> {
        self.saved.lock().as_mut().map_or(Ok(()), |saved| saved.update(edit))
    }

    /// Locks the inode. If this client is a writer or has a lock, first waits until its session is valid: the file
    /// or the lock may have gone to another host, and then the call must not report success.
    pub fn lock_in_valid_session(&self) -> Result<Guard<'_>> {
        let mut state = self.inode.state.lock();
        if !self.inode.session.is_valid() && (state.mode.epoch().is_some() || state.locks.holds_any()) {
            Guard::unlocked(&mut state, || self.inode.session.wait_until_valid())?;
        }
        Ok(state)
    }

    /// A writer whose writes were dropped gets an error, so that it does not mistake the file's older bytes for what it
    /// wrote.
    pub fn check_reads(&self, state: &State) -> Result<()> {
        if self.options.write && state.errors.has_failed_since(&self.errors_at_open) {
            return Err(Error::io("writes to this file were lost; open it again to read what is left"));
        }
        state.errors.check_reads_since(&self.errors_at_open)
    }

    /// Whether the file, or a lock on it, has gone to another host while this handle was open.
    pub fn has_lost_file(&self, state: &State) -> bool {
        state.errors.check_reads_since(&self.errors_at_open).is_err()
    }

    pub fn check_writes(&self, state: &State) -> Result<()> {
        state.errors.check_writes_since(&self.errors_at_open)
    }

    /// As [`Self::check_writes`], for a change that could replace or cut another client's bytes.
    pub fn check_overwrites(&self, state: &State) -> Result<()> {
        self.check_writes(state)?;
        if state.lapses.may_only_append(self.handle) { Err(meta::Error::Revoked.into()) } else { Ok(()) }
    }

    /// Call when a write or a sync fails with the inode's latest error.
    pub fn record_report(&self, state: &State) {
        if self.check_writes(state).is_err() {
            *self.errors_at_report.lock() = state.errors.is_latest_passing().then(|| state.errors.counts());
        }
    }

    /// A job cannot open its log again, so appends go on once it has been told of a passing failure. They replace nothing, and its syncs
    /// and its close still fail.
    pub fn check_appends(&self, state: &State) -> Result<()> {
        state.errors.check_writes_since(&self.errors_at_report.lock().unwrap_or(self.errors_at_open))
    }

    /// For sync and close: also fails with an error that no sync has reported yet.
    pub fn check_safe(&self, state: &State) -> Result<()> {
        state.errors.check_safe_since(&self.errors_at_open)
    }

    /// Fails if a write through this handle has failed, unless it was only refused for lack of space. See [`Client::setattr`](crate::Client::setattr).
    pub fn check_may_resize(&self) -> Result<()> {
        self.check_writes(&*self.lock_in_valid_session()?)?;
        self.may_have_written.store(true, SeqCst);
        match self.first_write_error.get() {
            // A caller that got `EINTR` would retry for ever.
            Some(error) if error.is_errno(Errno::INTR) => Err(Error::io("an earlier write did not finish")),
            Some(error) if error.is_lack_of_room() => {
                self.forget_refusal();
                Ok(())
            }
            refused => refused.cloned().map_or(Ok(()), Err),
        }
    }
}

/// Maps handles to open files.
pub(crate) struct HandleTable {
    recovery: RecoveryTable,
    numbers: Mutex<Numbers>,
    open: RwLock<HashMap<Handle, Arc<OpenFile>>>,
}

/// Numbers are never reused, even by a successor.
#[derive(Default)]
struct Numbers {
    latest: u64,
    limit: Option<Saved<SavedHandleLimit>>,
}

impl HandleTable {
    pub fn new(recovery: RecoveryTable) -> Self {
        Self { recovery, numbers: Mutex::default(), open: RwLock::default() }
    }

    pub fn get(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.open.read().get(&handle).cloned().ok_or(Errno::BADF.into())
    }

    pub fn writable(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.get(handle).and_then(|file| if file.options.write { Ok(file) } else { Err(Errno::BADF.into()) })
    }

    pub fn all(&self) -> Vec<Arc<OpenFile>> {
        self.open.read().values().cloned().collect()
    }

    /// The [opener](OpenFile::opener) of each handle that can write `inode`. This visits all handles.
    pub fn openers_for_writing(&self, inode: InodeId) -> Vec<Option<u32>> {
        let writes = |file: &&Arc<OpenFile>| file.options.write && file.inode.id == inode;
        self.open.read().values().filter(writes).map(|file| file.opener).collect()
    }

    /// Each open handle, with its inode and its options.
    pub fn list(&self) -> Vec<(Handle, InodeId, OpenOptions)> {
        self.open.read().iter().map(|(&handle, file)| (handle, file.inode.id, file.options)).collect()
    }

    pub fn insert(
        &self,
        inode: Arc<Inode>,
        kind: Kind,
        options: OpenOptions,
        errors_at_open: ErrorCounts,
    ) -> Result<Handle> {
        let saved = SavedHandle {
            number: self.next_number()?,
            inode: inode.id,
            is_directory: kind == Kind::Directory,
            write: options.write,
            sync: options.sync,
            errors_at_open,
            first_write_error: None,
            last_cookie: None,
        };
        // This comes first, so that no crash leaves a handle without it.
        let save = |request| Saved::insert(&self.recovery, SavedOpen { handle: saved.number, request });
        let request = Mutex::new(options.request.map(save).transpose()?);
        let file = OpenFile::new(inode, Saved::insert(&self.recovery, saved)?, false);
        let options = OpenOptions { write_only: options.write_only, ..file.options };
        Ok(self.add(OpenFile { request, options, ..file }))
    }

    /// Adds the open file that a record describes.
    pub fn restore(&self, inode: Arc<Inode>, saved: Saved<SavedHandle>) -> Handle {
        self.add(OpenFile::new(inode, saved, true))
    }

    fn add(&self, file: OpenFile) -> Handle {
        let handle = file.handle;
        self.open.write().insert(handle, Arc::new(file));
        handle
    }

    pub fn restore_open(&self, saved: Saved<SavedOpen>) {
        if let Ok(file) = self.get(Handle(saved.handle)) {
            *file.request.lock() = Some(saved);
        }
    }

    pub fn opened_for(&self, request: u64) -> Vec<Handle> {
        let is_meant =
            |file: &&Arc<OpenFile>| file.request.lock().as_ref().is_some_and(|it| it.request == request);
        self.open.read().values().filter(is_meant).map(|file| file.handle).collect()
    }

    /// Goes on numbering above the numbers that a predecessor had reserved.
    pub fn restore_limit(&self, limit: Saved<SavedHandleLimit>) {
        *self.numbers.lock() = Numbers { latest: limit.0, limit: Some(limit) };
    }

    pub fn remove(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        let file = self.open.write().remove(&handle).ok_or(Errno::BADF)?;
        *file.saved.lock() = None;
        let mut state = file.inode.state.lock();
        if file.appender.lock().take().is_some() {
            state.appenders.record_closed();
        }
        if file.follower.lock().take().is_some() {
            state.following.record_closed();
        }
        drop(state);
        Ok(file)
    }

    /// Returns false if there is no room for the record.
    pub fn record_appender(&self, file: &OpenFile) -> bool {
        warn_if_unsaved(Saved::set(&mut file.appender.lock(), &self.recovery, SavedAppender(file.handle.0)));
        file.is_appender()
    }

    pub fn restore_appender(&self, saved: Saved<SavedAppender>) {
        if let Ok(file) = self.get(Handle(saved.0)) {
            *file.appender.lock() = Some(saved);
            file.inode.state.lock().appenders.restore();
        }
    }

    /// Call with the inode locked. Returns whether the handle is open, and has only now become a follower.
    pub fn record_follower(&self, file: &OpenFile) -> bool {
        if file.is_follower() || file.saved.lock().is_none() {
            return false;
        }
        warn_if_unsaved(Saved::set(&mut file.follower.lock(), &self.recovery, SavedFollower(file.handle.0)));
        file.is_follower()
    }

    pub fn restore_follower(&self, saved: Saved<SavedFollower>) {
        if let Ok(file) = self.get(Handle(saved.0)) {
            *file.follower.lock() = Some(saved);
            file.inode.state.lock().following.handles += 1;
        }
    }

    pub fn record_executor(&self, file: &OpenFile) -> Result<()> {
        Saved::set(&mut file.executor.lock(), &self.recovery, SavedExecutor(file.handle.0))
    }

    pub fn record_build(&self, file: &OpenFile, build: Build) -> Result<()> {
        Saved::set(&mut file.build.lock(), &self.recovery, SavedBuild { handle: file.handle.0, build })
    }

    pub fn restore_build(&self, saved: Saved<SavedBuild>) {
        if let Ok(file) = self.get(Handle(saved.handle)) {
            file.inode.state.lock().execution.add_unclaimed(saved.build);
            *file.build.lock() = Some(saved);
        }
    }

    pub fn restore_executor(&self, saved: Saved<SavedExecutor>) {
        if let Ok(file) = self.get(Handle(saved.0)) {
            *file.executor.lock() = Some(saved);
            file.inode.state.lock().execution.handles += 1;
        }
    }

    /// Call only once the handle's last report has reached its caller. After a crash the successor serves an unanswered
    /// sync again, and must then report the same loss.
    pub fn save_known_loss(&self, file: &OpenFile) {
        let saved = SavedKnownLoss { handle: file.handle.0, loss: *file.known_loss.lock() };
        if saved.loss > Serial::default() {
            warn_if_unsaved(Saved::set(&mut file.saved_known_loss.lock(), &self.recovery, saved));
        }
    }

    /// Returns the bytes of all the handle's last refused writes.
    pub fn record_refusal(&self, file: &OpenFile, bytes: Range<u64>) -> Range<u64> {
        let mut refused = file.refused.lock();
        let (all, record) = refused.get_or_insert((bytes.clone(), None));
        *all = all.start.min(bytes.start)..all.end.max(bytes.end);
        let saved = SavedRefusal { handle: file.handle.0, start: all.start, end: all.end };
        warn_if_unsaved(Saved::set(record, &self.recovery, saved));
        all.clone()
    }

    pub fn restore_refusal(&self, saved: Saved<SavedRefusal>) {
        if let Ok(file) = self.get(Handle(saved.handle)) {
            *file.refused.lock() = Some((saved.start..saved.end, Some(saved)));
        }
    }

    pub fn restore_known_loss(&self, saved: Saved<SavedKnownLoss>) {
        if let Ok(file) = self.get(Handle(saved.handle)) {
            *file.known_loss.lock() = saved.loss;
            *file.saved_known_loss.lock() = Some(saved);
        }
    }

    /// No open handle has a higher number.
    pub fn newest(&self) -> Handle {
        Handle(self.numbers.lock().latest)
    }

    fn next_number(&self) -> Result<u64> {
        let Numbers { latest, limit } = &mut *self.numbers.lock();
        if limit.as_ref().is_none_or(|limit| limit.0 == *latest) {
            Saved::set(limit, &self.recovery, SavedHandleLimit(*latest + RESERVED_NUMBERS))?;
        }
        *latest += 1;
        Ok(*latest)
    }
}
