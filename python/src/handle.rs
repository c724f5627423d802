//! An open file. It has no position and no buffer: every call goes to the client.

use std::ffi::OsString;
use std::sync::Arc;

use catena_client::{AttributeChanges, InodeId, Result, Serial};
use catena_types::Buffer;
use pyo3::intern;
use pyo3::prelude::*;

use crate::backend::Backend;
use crate::batch::Memory;
use crate::call::{call, detached, os_error};
use crate::identity::{Identity, WRITE};
use crate::paths::clear_privileges;
use crate::process::changing;
use crate::sigterm;
use crate::status::Status;

#[pyclass(frozen, module = "catena._native")]
/// An open file, as the Python package holds it.
pub struct Handle {
    pub backend: Arc<Backend>,
    handle: catena_client::Handle,
    inode: InodeId,
    pub path: OsString,
}

#[pymethods]
impl Handle {
    #[getter]
    pub fn inode(&self) -> u64 {
        self.inode.0
    }

    #[getter]
    fn is_proxied(&self) -> bool {
        matches!(*self.backend, Backend::Proxy(_))
    }

    /// The latest loss of any host's writes that a sync need not report.
    fn known_loss(&self) -> PyResult<u64> {
        let loss = self.backend.reader().known_loss(self.handle);
        loss.map(|loss| loss.0).map_err(|error| os_error(&error, &self.path))
    }

    /// Returns the number of bytes, which is all of them.
    pub fn write(&self, python: Python<'_>, offset: u64, data: &Bound<'_, PyAny>) -> PyResult<usize> {
        let memory = Memory::of(data)?;
        let bytes = memory.bytes();
        if !bytes.is_empty() {
            self.change(python, || self.backend.client()?.write(self.handle, offset, bytes))?;
        }
        Ok(bytes.len())
    }

    /// Returns where the bytes went, and their number.
    pub fn append(&self, python: Python<'_>, data: &Bound<'_, PyAny>) -> PyResult<(u64, usize)> {
        let memory = Memory::of(data)?;
        let bytes = memory.bytes();
        Ok((self.change(python, || self.backend.client()?.append(self.handle, bytes))?, bytes.len()))
    }

    fn truncate(&self, python: Python<'_>, size: u64) -> PyResult<()> {
        let changes = AttributeChanges { size: Some(size), ..Default::default() };
        self.change(python, || {
            self.backend.client()?.setattr(self.inode, Some(self.handle), changes).map(drop)
        })
    }

    fn stat(&self, python: Python<'_>) -> PyResult<Status> {
        self.call(python, || self.backend.reader().getattr(self.inode)).map(Status)
    }

    /// Goes by the `_known_loss` of the Python `file`, which may have been opened before this handle, and updates it.
    ///
    /// No Python code may follow a failure, or a signal handler could raise in its place. So a handle that was opened only
    /// for this call is closed here.
    fn sync(&self, file: &Bound<'_, PyAny>, clears_loss: bool, then_close: bool) -> PyResult<()> {
        let outcome = self.sync_and_report(file, clears_loss);
        let closed = if then_close { self.close(file.py()) } else { Ok(()) };
        outcome.and(closed)
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        self.call(python, || self.backend.reader().release(self.handle))
    }
}

impl Handle {
    pub fn new(backend: Arc<Backend>, handle: catena_client::Handle, inode: InodeId, path: OsString) -> Self {
        Self { backend, handle, inode, path }
    }

    pub fn read(&self, offset: u64, into: &mut [u8], is_in_large_batch: bool) -> Result<usize> {
        match &*self.backend {
            Backend::Proxy(proxy) if is_in_large_batch => proxy.read_non_temporal(self.handle, offset, into),
            // Buffered writes are copied out while the file is locked, and `into` may be a mapping of this very file. Its
            // page fault would then wait for a recall that needs the lock.
            Backend::Own(client) if client.is_open_for_writing(self.inode) => {
                let mut copy = Buffer::new(into.len());
                let filled = client.read(self.handle, offset, &mut copy)?;
                into[..filled].copy_from_slice(&copy[..filled]);
                Ok(filled)
            }
            backend => backend.reader().read(self.handle, offset, into),
        }
    }

    /// A loss is cleared only after the handlers of the signals that came during the wait have run, since one may raise.
    fn sync_and_report(&self, file: &Bound<'_, PyAny>, clears_loss: bool) -> PyResult<()> {
        let python = file.py();
        let known_loss = Serial(file.getattr(intern!(python, "_known_loss"))?.extract()?);
        let Err(error) = detached(python, |_| {
            let client = self.backend.client()?;
            self.backend.watch_for_restore(|| {
                client.set_known_loss(self.handle, known_loss)?;
                client.fsync_and_keep_loss(self.handle)
            })
        })?
        else {
            return Ok(());
        };
        python.check_signals()?;
        call(python, &self.path, || {
            let client = self.backend.client()?;
            let check_may_write = || {
                let (user, file) = (Identity::current()?, client.getattr(self.inode)?);
                user.check(&file, WRITE).or_else(|_| user.check_owns(&file))
            };
            // It fails again. If Ctrl-C ends it first, the next sync reports the loss too.
            let _ = client.fsync_as(self.handle, || clears_loss && check_may_write().is_ok());
            Ok(())
        })?;
        if let Ok(known_loss) = self.known_loss() {
            file.setattr(intern!(python, "_known_loss"), known_loss)?;
        }
        Err(os_error(&error, &self.path))
    }

    fn call<T: Send>(&self, python: Python<'_>, work: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
        call(python, &self.path, || self.backend.watch_for_restore(work))
    }

    fn change<T: Send>(&self, python: Python<'_>, change: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
        sigterm::claim();
        self.call(python, || {
            changing(|| {
                clear_privileges(self.backend.client()?, self.inode)?;
                change()
            })
        })
    }
}
