//! The table of open handles.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;

use super::cursor::DirectoryCursor;
use super::errors::FileErrors;
use super::{Handle, OpenOptions};
use crate::inode::{Guard, Inode, State};
use crate::{Error, Result};

/// What one [`Handle`] refers to.
pub(crate) struct OpenFile {
    pub inode: Arc<Inode>,
    pub options: OpenOptions,
    /// The handle reports only the errors that the inode has gained since this snapshot.
    errors_at_open: FileErrors,
    /// Once set, the handle may no longer change the file's size.
    first_write_error: OnceLock<Error>,
    pub cursor: Mutex<DirectoryCursor>,
}

impl OpenFile {
    pub fn new(inode: Arc<Inode>, options: OpenOptions, errors_at_open: FileErrors) -> Self {
        Self { inode, options, errors_at_open, first_write_error: OnceLock::new(), cursor: Mutex::default() }
    }

    pub fn record_write_error(&self, error: &Error) {
        self.first_write_error.get_or_init(|| error.clone());
    }

    /// Locks the inode. If this client is a writer whose session has expired, first waits for the session to be
    /// renewed: the file may have gone to another host, and then the call must not report success.
    pub fn lock_in_valid_session(&self) -> Result<Guard<'_>> {
        let mut state = self.inode.state.lock();
        if state.mode.epoch().is_some() && !self.inode.session.is_valid() {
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

    pub fn check_writes(&self, state: &State) -> Result<()> {
        state.errors.check_writes_since(&self.errors_at_open)
    }

    /// For sync and close: also fails with an error that no sync has reported yet.
    pub fn check_safe(&self, state: &State) -> Result<()> {
        state.errors.check_safe_since(&self.errors_at_open)
    }

    /// Fails if a write through this handle has failed. See [`Client::setattr`](crate::Client::setattr).
    pub fn check_may_resize(&self) -> Result<()> {
        self.check_writes(&*self.lock_in_valid_session()?)?;
        match self.first_write_error.get() {
            // A caller that got `EINTR` would retry for ever.
            Some(error) if error.is_errno(Errno::INTR) => Err(Error::io("an earlier write did not finish")),
            refused => refused.cloned().map_or(Ok(()), Err),
        }
    }
}

/// Maps handles to open files.
#[derive(Default)]
pub(crate) struct HandleTable {
    /// The last number issued. Numbers are never reused.
    latest: AtomicU64,
    open: RwLock<HashMap<Handle, Arc<OpenFile>>>,
}

impl HandleTable {
    pub fn get(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.open.read().get(&handle).cloned().ok_or(Errno::BADF.into())
    }

    pub fn writable(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.get(handle).and_then(|file| if file.options.write { Ok(file) } else { Err(Errno::BADF.into()) })
    }

    pub fn all(&self) -> Vec<Arc<OpenFile>> {
        self.open.read().values().cloned().collect()
    }

    pub fn insert(&self, file: OpenFile) -> Handle {
        let handle = Handle(self.latest.fetch_add(1, Ordering::Relaxed) + 1);
        self.open.write().insert(handle, Arc::new(file));
        handle
    }

    pub fn remove(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.open.write().remove(&handle).ok_or(Errno::BADF.into())
    }
}
