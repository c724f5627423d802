//! A host that is a Python process: each call is sent to `python/host.py`, which makes it.
//!
//! The recorder's clock still times the call, so its interval grows by the trip and stays true. The package
//! has no `O_SYNC` or `O_DIRECT`: one becomes an `fsync` within the call, the other a batched read.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use rustix::fs::FlockOperation;
use rustix::io::{Errno, Result};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::LockStyle;
use super::host::{Descriptor, Host, Status, written};
use crate::history::{Flush, Kind, Mode, Reply};

pub struct Package {
    pub socket: PathBuf,
    /// The round's directory, as the package names it.
    pub root: String,
}

struct Connection {
    stream: UnixStream,
    reads_in_batches: bool,
}

impl Package {
    fn connect(&self, reads_in_batches: bool) -> Result<Connection> {
        let stream = UnixStream::connect(&self.socket).map_err(|_| Errno::NOTCONN)?;
        Ok(Connection { stream, reads_in_batches })
    }

    fn place(&self, path: &str) -> String {
        format!("{}/{path}", self.root)
    }

    fn call<T: DeserializeOwned>(&self, name: &str, arguments: Value) -> Result<T> {
        self.connect(false)?.call(name, arguments)
    }
}

impl Connection {
    fn call<T: DeserializeOwned>(&self, name: &str, arguments: Value) -> Result<T> {
        self.transfer(name, arguments, &[], &mut []).map(|(value, _)| value)
    }

    /// Gives the answer, and how many bytes came with it. A host that is gone is `ENOTCONN`, as a mount is.
    fn transfer<T: DeserializeOwned>(
        &self,
        name: &str,
        arguments: Value,
        sent: &[u8],
        received: &mut [u8],
    ) -> Result<(T, usize)> {
        let mut exchange = || -> io::Result<(i32, Value, usize)> {
            (&self.stream).write_all(format!("{}\n", json!([name, arguments, sent.len()])).as_bytes())?;
            (&self.stream).write_all(sent)?;
            let (mut reader, mut line) = (BufReader::new(&self.stream), String::new());
            reader.read_line(&mut line)?;
            let (errno, value, length) = serde_json::from_str(&line)?;
            reader.read_exact(&mut received[..length])?;
            Ok((errno, value, length))
        };
        match exchange().map_err(|_| Errno::NOTCONN)? {
            (0, value, length) => {
                Ok((serde_json::from_value(value).expect("the host keeps to its form"), length))
            }
            (errno, ..) => Err(Errno::from_raw_os_error(errno)),
        }
    }
}

impl Host for Package {
    fn open(&self, path: &str, mode: Mode) -> Result<Box<dyn Descriptor>> {
        let connection = self.connect(mode.direct)?;
        connection
            .call::<()>("open", json!([self.place(path), mode.access, mode.flush != Flush::OnRequest]))?;
        Ok(Box::new(connection))
    }

    fn lstat(&self, path: &str) -> Result<Status> {
        self.call("lstat", json!([self.place(path)]))
    }

    fn list(&self, path: &str) -> Result<Vec<String>> {
        self.call("list", json!([self.place(path)]))
    }

    fn make(&self, path: &str, kind: Kind) -> Result<()> {
        self.call("make", json!([self.place(path), kind]))
    }

    fn remove(&self, path: &str, kind: Kind) -> Result<()> {
        self.call("remove", json!([self.place(path), kind]))
    }

    fn link(&self, _: &str, _: &str) -> Result<()> {
        Err(Errno::NOTSUP)
    }

    fn rename(&self, path: &str, to: &str) -> Result<()> {
        self.call("rename", json!([self.place(path), self.place(to)]))
    }

    fn chmod(&self, path: &str, permissions: u32) -> Result<()> {
        self.call("chmod", json!([self.place(path), permissions]))
    }
}

impl Descriptor for Connection {
    fn write(&self, bytes: &[u8], offset: u64) -> Result<Reply> {
        self.transfer("write", json!([offset]), bytes, &mut []).map(|(count, _)| written(bytes, count))
    }

    fn append(&self, bytes: &[u8]) -> Result<Reply> {
        self.transfer("append", json!([]), bytes, &mut []).map(|(offset, _)| Reply::Landed(offset))
    }

    fn read(&self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        let arguments = json!([offset, bytes.len(), self.reads_in_batches]);
        self.transfer("read", arguments, &[], bytes).map(|((), count)| count)
    }

    fn stat(&self) -> Result<Status> {
        self.call("stat", json!([]))
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.call("truncate", json!([size]))
    }

    fn sync(&self, _: bool) -> Result<()> {
        self.call("sync", json!([]))
    }

    fn lock(&self, _: LockStyle, _: FlockOperation) -> Result<()> {
        Err(Errno::NOTSUP)
    }

    fn close(self: Box<Self>) -> Result<()> {
        self.call("close", json!([]))
    }
}
