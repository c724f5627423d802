//! A Python process that uses the package. Each call goes over a Unix socket to `package.py`, which makes it.
//!
//! Calls are timed on this side, so their intervals grow by the trip and still contain the real call.

use std::io::{BufRead, BufReader, Error, Read, Result, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use catena_client::{LockKind, RenameMode};
use catena_lab::Lab;
use catena_wire::Role;
use rustix::fs::FallocateFlags;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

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
        let mut command = Command::new(python);
        command.args(["-I", "-c", include_str!("package.py")]).arg(&socket);
        command
            .env("CATENA_MANAGERS", managers.join(","))
            .env("CATENA_CREDENTIALS", lab.credentials(Role::Client));
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = spawned.with_context(|| format!("cannot run {}", python.display()))?;
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        ensure!(line == "ready\n", "{name} did not start; check that {} has the package", python.display());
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

fn status((inode, size, links, permissions): (u64, u64, u32, u16)) -> Status {
    Status { inode, size, links, permissions }
}

struct Connection(UnixStream);

impl Connection {
    fn call<T: DeserializeOwned>(&self, name: &str, arguments: Value) -> Result<T> {
        self.transfer(name, arguments, &[], &mut []).map(|(value, _)| value)
    }

    /// Returns the answer, and how many bytes came with it.
    fn transfer<T: DeserializeOwned>(
        &self,
        name: &str,
        arguments: Value,
        sent: &[u8],
        received: &mut [u8],
    ) -> Result<(T, usize)> {
        let request = format!("{}\n", json!([name, arguments, sent.len()]));
        (&self.0).write_all(&[request.as_bytes(), sent].concat())?;
        let (mut reader, mut line) = (BufReader::new(&self.0), String::new());
        reader.read_line(&mut line)?;
        let (errno, value, length): (i32, Value, usize) = serde_json::from_str(&line)?;
        reader.read_exact(&mut received[..length])?;
        if errno == 0 {
            Ok((serde_json::from_value(value)?, length))
        } else {
            Err(Error::from_raw_os_error(errno))
        }
    }
}

pub struct Directory {
    socket: PathBuf,
    connection: Connection,
    path: String,
}

impl Directory {
    pub fn enter(interpreter: &Interpreter, name: &str, new: bool) -> Result<Self> {
        let (socket, path) = (interpreter.socket.clone(), format!("/{name}"));
        let connection = Connection(UnixStream::connect(&socket)?);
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
            Opening { truncate: false, .. } => "r+b",
            _ => return unsupported(),
        };
        let connection = Connection(UnixStream::connect(&self.socket)?);
        let inode = connection.call("open", json!([self.path_of(name), mode, opening.sync]))?;
        Ok(Box::new(Descriptor { connection, inode }))
    }

    fn find(&self, name: &str) -> Result<Status> {
        self.connection.call("find", json!([self.path_of(name)])).map(status)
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
        self.connection.call("list", json!([self.path]))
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
        self.connection.transfer("write", json!([offset]), bytes, &mut []).map(|((), _)| ())
    }

    fn append(&self, bytes: &[u8], _asks_where: bool) -> Result<Option<u64>> {
        self.connection.transfer("append", json!([]), bytes, &mut []).map(|(offset, _)| offset)
    }

    fn stat(&self) -> Result<Status> {
        self.connection.call("stat", json!([])).map(status)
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
