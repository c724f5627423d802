//! A host that is a Python process, and makes its calls through the package.

use std::io::{BufRead, BufReader, Error, Result};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::{Context, ensure};
use catena_client::{LockKind, RenameMode};
use catena_harness::python::{self, Connection, Stat};
use catena_lab::Lab;
use catena_wire::Role;
use rustix::fs::FallocateFlags;
use serde_json::json;

use super::{File, Folder, Status};
use crate::history::{Opening, Request};

/// A running interpreter. It ends when this is dropped, which closes its standard input.
pub struct Interpreter {
    _process: Child,
    socket: PathBuf,
}

impl Interpreter {
    /// Returns once the package has connected to the lab.
    pub fn start(python: &Path, lab: &Lab, name: &str) -> anyhow::Result<Self> {
        let socket = lab.directory().root().join(format!("{name}.socket"));
        let managers = Vec::from_iter(lab.plan().managers().iter().map(ToString::to_string));
        let credentials = lab.credentials(Role::Client);
        let mut command = python::command(python, &socket, &managers.join(","), &credentials, json!({}));
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = spawned.with_context(|| format!("cannot run {}", python.display()))?;
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        let advice = format!("{name} did not start; check that {} has the package", python.display());
        ensure!(line.trim_end() == python::LISTENING, advice);
        let connection = Connection::new(&socket)?;
        // New files get mode 600, as on the other hosts.
        connection.call::<()>("umask", json!([0o066]))?;
        connection.call::<Stat>("stat", json!(["/"]))?;
        Ok(Self { _process: process, socket })
    }
}

/// Whether the package's interface has such a call.
pub fn supports(request: &Request) -> bool {
    use Request::*;
    match request {
        Open(_, opening) => opening.create || !opening.truncate,
        Rename(_, _, mode) => *mode != RenameMode::Exchange,
        Allocate(_) | Punch(_) | Chmod(_) | SetTag(_) | GetTag | Lock(_) | Link(_) | Peek(_) => false,
        Find(_)
        | Unlink(_)
        | List
        | Close
        | Sync
        | Write { .. }
        | Append { .. }
        | Read(_)
        | Stat
        | Truncate(_) => true,
    }
}

fn unsupported<T>() -> Result<T> {
    Err(Error::from_raw_os_error(libc::ENOTSUP))
}

fn status(Stat { inode, size, links, mode }: Stat) -> Status {
    Status { inode, size, links, permissions: (mode & 0o7777) as u16 }
}

/// A round's directory, reached through a Python process.
pub struct Directory {
    socket: PathBuf,
    connection: Connection,
    path: String,
}

impl Directory {
    pub fn enter(interpreter: &Interpreter, name: &str, new: bool) -> Result<Self> {
        let (socket, path) = (interpreter.socket.clone(), format!("/{name}"));
        let connection = Connection::new(&socket)?;
        if new {
            connection.call::<()>("mkdir", json!([path]))?;
        }
        Ok(Self { socket, connection, path })
    }

    fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }
}

impl Folder for Directory {
    fn open(&self, name: &str, opening: Opening) -> Result<Box<dyn File>> {
        let mode = match opening {
            Opening { create: true, exclusive: true, .. } => "x+b",
            Opening { create: true, truncate: true, .. } => "w+b",
            // The package's `pwrite` keeps to its offset in this mode too.
            Opening { create: true, .. } => "a+b",
            Opening { read_only: true, .. } => "rb",
            Opening { truncate: false, .. } => "r+b",
            _ => return unsupported(),
        };
        let connection = Connection::new(&self.socket)?;
        let inode = connection.call("open_inode", json!([self.path_of(name), mode, opening.sync]))?;
        Ok(Box::new(Descriptor { connection, inode }))
    }

    fn find(&self, name: &str) -> Result<Status> {
        self.connection.call("stat", json!([self.path_of(name)])).map(status)
    }

    fn unlink(&self, name: &str) -> Result<()> {
        self.connection.call("unlink", json!([self.path_of(name)]))
    }

    fn rename(&self, name: &str, new_name: &str, mode: RenameMode) -> Result<()> {
        let replace = match mode {
            RenameMode::Exchange => return unsupported(),
            mode => mode == RenameMode::Replace,
        };
        self.connection.call("rename", json!([self.path_of(name), self.path_of(new_name), replace]))
    }

    fn list(&self) -> Result<Vec<(String, u64)>> {
        self.connection.call("scan", json!([self.path]))
    }

    fn remove(&self) -> Result<()> {
        self.connection.call("rmdir", json!([self.path]))
    }
}

struct Descriptor {
    connection: Connection,
    inode: u64,
}

impl File for Descriptor {
    fn inode(&self) -> u64 {
        self.inode
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.connection.transfer("read", json!([offset, into.len()]), &[], into).map(|((), length)| length)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.connection.transfer("write", json!([offset]), bytes, &mut []).map(|(_count, _): (usize, _)| ())
    }

    fn append(&self, bytes: &[u8], _asks_where: bool) -> Result<Option<u64>> {
        self.connection.transfer("append", json!([]), bytes, &mut []).map(|(offset, _)| offset)
    }

    fn stat(&self) -> Result<Status> {
        self.connection.call("fstat", json!([])).map(status)
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.connection.call("truncate", json!([size]))
    }

    fn fallocate(&self, _: FallocateFlags, _: u64, _: u64) -> Result<()> {
        unsupported()
    }

    fn chmod(&self, _: u16) -> Result<()> {
        unsupported()
    }

    fn set_tag(&self, _: u8) -> Result<()> {
        unsupported()
    }

    fn tag(&self) -> Result<u8> {
        unsupported()
    }

    fn lock(&self, _: LockKind) -> Result<()> {
        unsupported()
    }

    fn link(&self, _: &str) -> Result<()> {
        unsupported()
    }

    fn sync(&self) -> Result<()> {
        self.connection.call("sync", json!([]))
    }

    fn close(self: Box<Self>) -> Result<()> {
        self.connection.call("close", json!([]))
    }
}
