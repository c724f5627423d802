//! What the recorder needs of a host, be it a mount or a process with the Python package.

use rustix::fs::FlockOperation;
use rustix::io::Result;

use super::LockStyle;
use crate::history::{Kind, Mode, Reply};

/// Paths start at the round's directory.
pub trait Host: Send + Sync {
    fn open(&self, path: &str, mode: Mode) -> Result<Box<dyn Descriptor>>;
    fn lstat(&self, path: &str) -> Result<Status>;
    fn list(&self, path: &str) -> Result<Vec<String>>;
    fn make(&self, path: &str, kind: Kind) -> Result<()>;
    fn remove(&self, path: &str, kind: Kind) -> Result<()>;
    fn link(&self, path: &str, to: &str) -> Result<()>;
    fn rename(&self, path: &str, to: &str) -> Result<()>;
    fn chmod(&self, path: &str, permissions: u32) -> Result<()>;
}

/// A file that a [`Host`] has open.
pub trait Descriptor: Send {
    fn write(&self, bytes: &[u8], offset: u64) -> Result<Reply>;
    fn append(&self, bytes: &[u8]) -> Result<Reply>;
    fn read(&self, bytes: &mut [u8], offset: u64) -> Result<usize>;
    fn stat(&self) -> Result<Status>;
    fn truncate(&self, size: u64) -> Result<()>;
    fn punch(&self, offset: u64, length: u64) -> Result<()>;
    fn sync(&self, data_only: bool) -> Result<()>;
    fn lock(&self, style: LockStyle, operation: FlockOperation) -> Result<()>;
    fn close(self: Box<Self>) -> Result<()>;
}

/// `st_mode` and `st_size`.
pub struct Status(pub u32, pub u64);

pub fn written(bytes: &[u8], count: usize) -> Reply {
    if count == bytes.len() { Reply::Done } else { Reply::ShortWrite(count as u64) }
}
