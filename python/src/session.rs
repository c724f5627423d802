//! One client of the cluster, and its calls by path.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use catena_client::{
    Client, Config, Error, InodeId, OpenOptions, RenameMode, Result, Schedule, SnapshotInfo,
    default_host_cache_mib,
};
use parking_lot::Mutex;
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;

use crate::backend::Backend;
use crate::batch::in_parallel;
use crate::call::{call, detached, instantiated, os_error};
use crate::handle::Handle;
use crate::paths::{Opening, Paths, copy_attributes, extended_attributes};
use crate::process::LocalClient;
use crate::status::{self, Original, Status};

/// Each `stat` of a name that is not cached is a round trip, and little else.
const STAT_THREADS: usize = 16;
/// Long enough for the next epoch's loaders to start.
const PROXY_IDLE_LIMIT: Duration = Duration::from_secs(10);
/// A proxy that has not reached the cluster stays this long, to tell the processes that wait for it.
const FAILED_PROXY_LIMIT: Duration = Duration::from_millis(250);
/// A host may run 64 processes that each have a client, but it has only one proxy.
const PROCESS_CACHE_MIB: usize = 16;
const PROXY_CACHE_MIB: usize = 1024;

#[derive(FromPyObject)]
pub struct Settings {
    managers: Vec<String>,
    credentials: PathBuf,
    encrypt_bulk: bool,
    write_behind_mib: Option<usize>,
    read_ahead_mib: Option<usize>,
    cache_mib: Option<usize>,
}

impl Settings {
    fn config(self, default_cache_mib: usize) -> PyResult<Config> {
        let parse = |address: &String| {
            address.parse::<SocketAddr>().map_err(|_| {
                PyValueError::new_err(format!("a manager's address is IP:PORT, which {address:?} is not"))
            })
        };
        let mut config =
            Config::new(self.credentials, self.managers.iter().map(parse).collect::<PyResult<_>>()?);
        config.ends_with_process = true;
        config.encrypt_bulk = self.encrypt_bulk;
        config.write_behind_mib = self.write_behind_mib.unwrap_or(config.write_behind_mib);
        config.read_ahead_mib = self.read_ahead_mib.unwrap_or(config.read_ahead_mib);
        config.cache_mib = Some(self.cache_mib.unwrap_or(default_cache_mib));
        Ok(config)
    }
}

/// Makes this process the read proxy, on the listener that is its standard input, until nobody uses it.
#[pyfunction]
pub fn serve_proxy(python: Python<'_>, settings: Settings, wait_seconds: u32) -> PyResult<()> {
    let cache_mib = PROXY_CACHE_MIB.min(default_host_cache_mib() as usize);
    let config = Config { wait_seconds, ..settings.config(cache_mib)? };
    let listener = std::io::stdin().as_fd().try_clone_to_owned()?;
    python.detach(|| {
        let client = Client::connect(config);
        let _leaves_at_exit = client.clone().map(LocalClient::new);
        let idle_limit = if client.is_ok() { PROXY_IDLE_LIMIT } else { FAILED_PROXY_LIMIT };
        Ok(catena_client::serve_proxy(listener.into(), client, idle_limit)?)
    })
}

#[pyclass(frozen, module = "catena._native")]
/// A connection to the cluster, as the Python package holds it.
pub struct Session {
    backend: Arc<Backend>,
    /// By source, the errors of renames that the program has yet to receive. A directory's rename reports a loss only once.
    unreported: Mutex<HashMap<OsString, Error>>,
}

impl From<Backend> for Session {
    fn from(backend: Backend) -> Self {
        Self { backend: backend.into(), unreported: Mutex::default() }
    }
}

#[pymethods]
impl Session {
    #[new]
    fn connect(python: Python<'_>, settings: Settings, wait_seconds: Option<u32>) -> PyResult<Self> {
        let config =
            Config { wait_seconds: wait_seconds.unwrap_or(u32::MAX), ..settings.config(PROCESS_CACHE_MIB)? };
        call(python, OsStr::new(""), || Ok(Backend::Own(LocalClient::new(Client::connect(config)?)).into()))
    }

    /// A session that can only read. If no proxy listens at `socket`, `command` starts one.
    #[staticmethod]
    fn through_proxy(python: Python<'_>, socket: PathBuf, command: Vec<OsString>) -> PyResult<Self> {
        call(python, OsStr::new(""), || Ok(Backend::proxy(socket, command)?.into()))
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        call(python, OsStr::new(""), || self.backend.close())
    }

    /// With the flags and the mode of `os.open`.
    fn open(&self, python: Python<'_>, path: OsString, flags: i32, permissions: u16) -> PyResult<Handle> {
        let opening = Opening {
            read: flags & libc::O_ACCMODE != libc::O_WRONLY,
            create: (flags & libc::O_CREAT != 0).then_some(permissions),
            options: OpenOptions::from_flags(flags),
        };
        let (file, handle) = self.by_path(python, &path, |paths, path| paths.open(path, opening))?;
        Ok(Handle::new(self.backend.clone(), handle, file.inode, path))
    }

    /// Opens for reading what an ancestor of this process had open, whatever has become of its name.
    fn reopen(&self, python: Python<'_>, path: OsString, inode: u64) -> PyResult<Handle> {
        let handle = call(python, &path, || self.backend.reader().open_to_read(InodeId(inode)))?;
        Ok(Handle::new(self.backend.clone(), handle, InodeId(inode), path))
    }

    fn stat(&self, python: Python<'_>, path: OsString, follow: bool) -> PyResult<Status> {
        self.by_path(python, &path, |paths, path| paths.stat(path, follow)).map(Status)
    }

    fn truncate(&self, python: Python<'_>, path: OsString, size: u64) -> PyResult<()> {
        crate::sigterm::claim();
        self.by_path(python, &path, |paths, path| paths.truncate(path, size))
    }

    fn names(&self, python: Python<'_>, path: OsString) -> PyResult<Vec<OsString>> {
        let names = self.by_path(python, &path, |paths, path| paths.list(path))?;
        Ok(names.into_iter().map(OsString::from_vec).collect())
    }

    /// Leaves out the names that vanish meanwhile. It keeps to the directory that it has listed, even if that is renamed.
    fn scan(&self, python: Python<'_>, path: OsString) -> PyResult<Vec<(OsString, Status)>> {
        let (directory, names) = self.by_path(python, &path, |paths, path| paths.list_to_scan(path))?;
        let mut entries: Vec<_> = names.into_iter().map(|name| (name, None)).collect();
        let stat = |(name, found): &mut (Vec<u8>, _)| {
            let reader = self.backend.reader();
            let outcome = match reader.lookup(directory, name).and_then(|entry| reader.getattr(entry.inode)) {
                // The entry has just been removed or replaced, or the directory has.
                Err(error) if error.errno() == libc::ESTALE => {
                    Paths::run(&self.backend, |paths| paths.stat(&[path.as_bytes(), name].join(&b'/'), false))
                }
                outcome => outcome,
            };
            match outcome {
                Err(error) if error.errno() == libc::ENOENT => Ok(()),
                outcome => outcome.map(|attributes| *found = Some(attributes)),
            }
        };
        detached(python, |interrupt| in_parallel(&mut entries, STAT_THREADS, interrupt, stat))?
            .map_err(|(_, error)| os_error(&error, &path))?;
        let named = |(name, found)| Option::map(found, |found| (OsString::from_vec(name), Status(found)));
        Ok(entries.into_iter().filter_map(named).collect())
    }

    /// Returns the new inode.
    fn mkdir(&self, python: Python<'_>, path: OsString, mode: u16) -> PyResult<u64> {
        self.by_path(python, &path, |paths, path| paths.mkdir(path, mode)).map(|inode| inode.0)
    }

    /// `path` is only for the error.
    fn extended_attributes(
        &self,
        python: Python<'_>,
        path: OsString,
        inode: u64,
    ) -> PyResult<Vec<(Vec<u8>, Vec<u8>)>> {
        call(python, &path, || extended_attributes(self.backend.client()?, InodeId(inode)))
    }

    /// For a copy that the caller has just made. `path` is only for the error.
    fn copy_attributes(
        &self,
        python: Python<'_>,
        path: OsString,
        inode: u64,
        original: Original,
    ) -> PyResult<()> {
        call(python, &path, || copy_attributes(self.backend.client()?, &original, InodeId(inode)))
    }

    /// With `copied`, a `stat_result`, it gives `EBUSY` if the name leads to anything else by now.
    #[pyo3(signature = (path, is_directory, levels, copied = None))]
    fn remove(
        &self,
        python: Python<'_>,
        path: OsString,
        is_directory: bool,
        levels: usize,
        copied: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let copied = copied.map(status::as_copied).transpose()?;
        self.by_path(python, &path, |paths, path| paths.remove(path, is_directory, levels, copied))
    }

    fn rename(&self, python: Python<'_>, source: OsString, target: OsString, replace: bool) -> PyResult<()> {
        let mode = if replace { RenameMode::Replace } else { RenameMode::NoReplace };
        let outcome = self.by_path(python, &source, |paths, from| {
            let earlier = self.unreported.lock().get(&source).cloned();
            earlier.map_or_else(|| paths.rename(from, target.as_bytes(), mode), Err).inspect_err(|error| {
                if error.errno() == libc::EIO {
                    self.unreported.lock().insert(source.clone(), error.clone());
                }
            })
        });
        let outcome = outcome.map_err(|error| instantiated(python, error));
        if outcome.as_ref().is_err_and(|error| error.is_instance_of::<PyOSError>(python)) {
            python.check_signals()?;
            self.unreported.lock().remove(&source);
        }
        outcome
    }

    fn symlink(&self, python: Python<'_>, target: OsString, path: OsString) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| paths.symlink(target.as_bytes(), path))
    }

    fn readlink(&self, python: Python<'_>, path: OsString) -> PyResult<OsString> {
        self.by_path(python, &path, |paths, path| paths.readlink(path)).map(OsString::from_vec)
    }

    fn chgrp(&self, python: Python<'_>, path: OsString, gid: u32) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| paths.chgrp(path, gid))
    }

    fn chmod(&self, python: Python<'_>, path: OsString, mode: u16) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| paths.chmod(path, mode))
    }

    fn touch(&self, python: Python<'_>, path: OsString) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| paths.touch(path))
    }

    fn create_snapshot(&self, python: Python<'_>, path: OsString, name: OsString) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| paths.create_snapshot(path, name.as_bytes()))
    }

    fn delete_snapshot(&self, python: Python<'_>, path: OsString, name: OsString) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| paths.delete_snapshot(path, name.as_bytes()))
    }

    /// The fields of each `Snapshot`.
    fn list_snapshots(&self, python: Python<'_>, path: OsString) -> PyResult<Vec<(OsString, f64, u64, u64)>> {
        let fields = |SnapshotInfo { name, root, created, inodes, .. }| {
            let created = created.seconds as f64 + f64::from(created.nanoseconds) / 1e9;
            (OsString::from_vec(name), created, inodes, root.0)
        };
        Ok(self
            .by_path(python, &path, |paths, path| paths.list_snapshots(path))?
            .into_iter()
            .map(fields)
            .collect())
    }

    fn schedule_snapshots(
        &self,
        python: Python<'_>,
        path: OsString,
        interval_seconds: u32,
        keep: u32,
    ) -> PyResult<()> {
        self.by_path(python, &path, |paths, path| {
            paths.schedule_snapshots(path, Schedule { interval_seconds, keep })
        })
    }
}

impl Session {
    fn by_path<T: Send>(
        &self,
        python: Python<'_>,
        path: &OsStr,
        work: impl Fn(&Paths<'_>, &[u8]) -> Result<T> + Sync,
    ) -> PyResult<T> {
        call(python, path, || Paths::run(&self.backend, |paths| work(paths, path.as_bytes())))
    }
}
