//! A host that is a Python process, and makes its calls through the package.
//!
//! `O_SYNC` becomes an `fsync` within the call, and `O_DIRECT` a batched read.

use std::io;
use std::path::PathBuf;

use catena_harness::python::{Connection, Stat};
use rustix::fs::FlockOperation;
use rustix::io::{Errno, Result};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::LockStyle;
use super::host::{Descriptor, Host, Status, written};
use crate::history::{Access, Flush, Kind, Mode, Reply};

/// A host that makes its calls through a Python process.
pub struct Package {
    pub socket: PathBuf,
    /// The round's directory, as the package names it.
    pub root: String,
}

struct File {
    connection: Connection,
    reads_in_batches: bool,
}

fn errno(error: io::Error) -> Errno {
    Errno::from_io_error(&error).expect("a connection fails only with an errno")
}

fn status(stat: Stat) -> Status {
    Status(stat.mode, stat.size)
}

impl Package {
    fn place(&self, path: &str) -> String {
        format!("{}/{path}", self.root)
    }

    fn call<T: DeserializeOwned>(&self, name: &str, arguments: Value) -> Result<T> {
        Connection::new(&self.socket).and_then(|connection| connection.call(name, arguments)).map_err(errno)
    }
}

impl Host for Package {
    fn open(&self, path: &str, mode: Mode) -> Result<Box<dyn Descriptor>> {
        let modes: &[&str] = match mode.access {
            Access::Create => &["x+b", "r+b"],
            Access::Read => &["rb"],
            Access::Append => &["ab"],
            Access::Update => &["r+b"],
        };
        let connection = Connection::new(&self.socket).map_err(errno)?;
        let arguments = json!([self.place(path), modes, mode.flush != Flush::OnRequest]);
        connection.call::<()>("open", arguments).map_err(errno)?;
        Ok(Box::new(File { connection, reads_in_batches: mode.direct }))
    }

    fn lstat(&self, path: &str) -> Result<Status> {
        self.call("lstat", json!([self.place(path)])).map(status)
    }

    fn list(&self, path: &str) -> Result<Vec<String>> {
        self.call("listdir", json!([self.place(path)]))
    }

    fn make(&self, path: &str, kind: Kind) -> Result<()> {
        let name = match kind {
            Kind::File => "mknod",
            Kind::Directory => "mkdir",
            Kind::Symlink => "symlink",
        };
        self.call(name, json!([self.place(path)]))
    }

    fn remove(&self, path: &str, kind: Kind) -> Result<()> {
        self.call(if kind == Kind::Directory { "rmdir" } else { "unlink" }, json!([self.place(path)]))
    }

    fn link(&self, _: &str, _: &str) -> Result<()> {
        Err(Errno::NOTSUP)
    }

    fn rename(&self, path: &str, to: &str) -> Result<()> {
        self.call("rename", json!([self.place(path), self.place(to), true]))
    }

    fn chmod(&self, path: &str, permissions: u32) -> Result<()> {
        self.call("chmod", json!([self.place(path), permissions]))
    }
}

impl Descriptor for File {
    fn write(&self, bytes: &[u8], offset: u64) -> Result<Reply> {
        let (count, _) = self.connection.transfer("write", json!([offset]), bytes, &mut []).map_err(errno)?;
        Ok(written(bytes, count))
    }

    fn append(&self, bytes: &[u8]) -> Result<Reply> {
        let (offset, _) = self.connection.transfer("append", json!([]), bytes, &mut []).map_err(errno)?;
        Ok(Reply::Landed(offset))
    }

    fn read(&self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        let name = if self.reads_in_batches { "read_batch" } else { "read" };
        let ((), count) =
            self.connection.transfer(name, json!([offset, bytes.len()]), &[], bytes).map_err(errno)?;
        Ok(count)
    }

    fn stat(&self) -> Result<Status> {
        self.connection.call("fstat", json!([])).map(status).map_err(errno)
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.connection.call("truncate", json!([size])).map_err(errno)
    }

    fn punch(&self, _: u64, _: u64) -> Result<()> {
        Err(Errno::NOTSUP)
    }

    fn sync(&self, _: bool) -> Result<()> {
        self.connection.call("sync", json!([])).map_err(errno)
    }

    fn lock(&self, _: LockStyle, _: FlockOperation) -> Result<()> {
        Err(Errno::NOTSUP)
    }

    fn close(self: Box<Self>) -> Result<()> {
        self.connection.call("close", json!([])).map_err(errno)
    }
}
