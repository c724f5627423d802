//! A Python process that makes file system calls for a harness, through Catena's package.
//!
//! Each call goes over a Unix socket to `host.py`, whose methods name the calls. The harness times a call on
//! its own side, so the recorded interval grows by the round trip and still contains the real call.

use std::io::{BufRead, BufReader, Error, Read, Result, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// The line that the process prints once its socket accepts connections. It connects to the cluster after
/// that.
pub const LISTENING: &str = "listening";

/// The command that starts a host. `options` are keywords for `catena.Client`. The host ends with its
/// standard input.
pub fn command(
    interpreter: &Path,
    socket: &Path,
    managers: &str,
    credentials: &Path,
    options: Value,
) -> Command {
    let mut command = Command::new(interpreter);
    command.args(["-I", "-c", include_str!("host.py")]).arg(socket).arg(options.to_string());
    command.env("CATENA_MANAGERS", managers).env("CATENA_CREDENTIALS", credentials);
    command
}

/// The answer to `stat`, `lstat` and `fstat`.
#[derive(Deserialize)]
pub struct Stat {
    pub inode: u64,
    pub size: u64,
    pub links: u32,
    /// The file's type and permissions.
    pub mode: u32,
}

/// A connection to a host. It has one thread there, and at most one open file.
///
/// A call fails with the errno that the package raised. If the host is gone it fails with `ENOTCONN`, as on a
/// mount.
pub struct Connection(UnixStream);

impl Connection {
    pub fn new(socket: &Path) -> Result<Self> {
        UnixStream::connect(socket).map(Self).map_err(host_is_gone)
    }

    /// Makes a call that carries no file data.
    pub fn call<T: DeserializeOwned>(&self, name: &str, arguments: Value) -> Result<T> {
        self.transfer(name, arguments, &[], &mut []).map(|(value, _)| value)
    }

    /// Returns the answer, and how many bytes came with it.
    pub fn transfer<T: DeserializeOwned>(
        &self,
        name: &str,
        arguments: Value,
        sent: &[u8],
        received: &mut [u8],
    ) -> Result<(T, usize)> {
        let request = format!("{}\n", json!([name, arguments, sent.len()]));
        match self.exchange(&[request.as_bytes(), sent].concat(), received).map_err(host_is_gone)? {
            (0, value, length) => {
                Ok((serde_json::from_value(value).expect("host.py answers as documented"), length))
            }
            (errno, ..) => Err(Error::from_raw_os_error(errno)),
        }
    }

    fn exchange(&self, request: &[u8], received: &mut [u8]) -> Result<(i32, Value, usize)> {
        (&self.0).write_all(request)?;
        let (mut reader, mut line) = (BufReader::new(&self.0), String::new());
        reader.read_line(&mut line)?;
        let (errno, value, length) = serde_json::from_str(&line)?;
        reader.read_exact(&mut received[..length])?;
        Ok((errno, value, length))
    }
}

fn host_is_gone(_: Error) -> Error {
    Error::from_raw_os_error(libc::ENOTCONN)
}
