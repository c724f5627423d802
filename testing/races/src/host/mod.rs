//! The three ways to use a cluster, behind one interface.

mod library;
mod mounted;
mod package;

use std::io::Result;
use std::path::PathBuf;
use std::sync::Arc;

use catena_client::{Client, Interrupt, LockKind, RenameMode};
use catena_harness::mapping::Mapper;
pub use package::Interpreter;
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use crate::history::{Cell, Opening, Request};

const TAG: &str = "user.tag";

/// One participant in the races.
pub struct Host {
    pub name: String,
    pub access: Access,
    /// Faults may silence it for longer than its lease, or crash it.
    pub is_frail: bool,
    /// It is a frail mount whose serving process is killed. Its lease never runs out, unless it is also silenced.
    pub may_crash: bool,
    /// Besides its crashes, faults silence it for longer than its lease.
    pub is_also_silenced: bool,
    /// What cuts short the changes that a library host has in progress, as the death of their callers would.
    pub killer: Mutex<Interrupt>,
}

/// How a host reaches the cluster.
pub enum Access {
    Library(Client),
    Mount { root: PathBuf, mapper: Arc<Mapper> },
    Package(Interpreter),
}

impl Host {
    /// A directory in the root, which is made if it is to be `new`.
    pub fn folder(&self, name: &str, new: bool) -> Result<Box<dyn Folder>> {
        Ok(match &self.access {
            Access::Library(client) => Box::new(library::Directory::enter(client, name, new)?),
            Access::Mount { root, mapper } => {
                Box::new(mounted::Directory::enter(root.join(name), mapper.clone(), new)?)
            }
            Access::Package(interpreter) => Box::new(package::Directory::enter(interpreter, name, new)?),
        })
    }

    /// Whether this kind of host has such a call at all.
    pub fn supports(&self, request: &Request) -> bool {
        match self.access {
            Access::Library(_) => !matches!(request, Request::Peek(_)),
            Access::Mount { .. } => true,
            Access::Package(_) => package::supports(request),
        }
    }
}

/// The fields of a `stat` that are checked.
pub struct Status {
    pub inode: u64,
    pub size: u64,
    pub links: u32,
    pub permissions: u16,
}

/// A round's directory, as one host sees it.
pub trait Folder {
    fn open(&self, name: &str, opening: Opening) -> Result<Box<dyn File>>;
    fn find(&self, name: &str) -> Result<Status>;
    fn unlink(&self, name: &str) -> Result<()>;
    fn rename(&self, name: &str, new_name: &str, mode: RenameMode) -> Result<()>;
    fn list(&self) -> Result<Vec<(String, u64)>>;
    fn remove(&self) -> Result<()>;
}

/// A file that one thread has open.
pub trait File {
    fn inode(&self) -> u64;
    fn read(&self, offset: u64, into: &mut [u8]) -> Result<usize>;
    /// `None` if the page cannot be had, as it cannot past the end of the file.
    fn peek(&self, _offset: u64) -> Result<Option<Cell>> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn append(&self, bytes: &[u8], asks_where: bool) -> Result<Option<u64>>;
    fn stat(&self) -> Result<Status>;
    fn truncate(&self, size: u64) -> Result<()>;
    fn fallocate(&self, mode: FallocateFlags, offset: u64, length: u64) -> Result<()>;
    fn chmod(&self, permissions: u16) -> Result<()>;
    fn set_tag(&self, tag: u8) -> Result<()>;
    fn tag(&self) -> Result<u8>;
    /// Locks the whole file, for this descriptor, and does not wait.
    fn lock(&self, kind: LockKind) -> Result<()>;
    /// Gives it another name in the folder where it was opened.
    fn link(&self, name: &str) -> Result<()>;
    fn sync(&self) -> Result<()>;
    fn close(self: Box<Self>) -> Result<()>;
}
