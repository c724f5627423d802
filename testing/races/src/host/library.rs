//! A client in this process. No kernel queues its calls, so they overlap more than a mount's can.

use std::io::{Error, Result};

use catena_client::{
    AttributeChanges, Attributes, Client, Creator, Handle, InodeId, KernelOffset, Lock, LockFamily, LockKind,
    OpenOptions, ROOT, RenameMode, WriteKind, WriteOptions, XattrMode,
};
use rustix::fs::FallocateFlags;

use super::{File, Folder, Status, TAG};
use crate::history::{Opening, PERMISSIONS};

const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: PERMISSIONS };

#[derive(Clone)]
/// A round's directory, reached through the client library.
pub struct Directory {
    client: Client,
    name: String,
    inode: InodeId,
}

struct Descriptor {
    directory: Directory,
    inode: InodeId,
    handle: Handle,
}

fn errno(error: catena_client::Error) -> Error {
    Error::from_raw_os_error(error.errno())
}

fn status(Attributes { inode, size, links, permissions, .. }: Attributes) -> Status {
    Status { inode: inode.0, size, links, permissions }
}

impl Directory {
    pub fn enter(client: &Client, name: &str, new: bool) -> Result<Self> {
        let found = match new {
            true => client.mkdir(ROOT, name.as_bytes(), Creator { permissions: 0o700, ..CREATOR }),
            false => client.lookup(ROOT, name.as_bytes()),
        };
        Ok(Self { client: client.clone(), name: name.into(), inode: found.map_err(errno)?.inode })
    }

    /// Looks again if the file vanishes after its name was looked up, as a kernel does.
    fn by_name<T>(&self, name: &str, call: impl Fn(InodeId) -> catena_client::Result<T>) -> Result<T> {
        loop {
            match self.client.lookup(self.inode, name.as_bytes()).and_then(|found| call(found.inode)) {
                Err(error) if error.errno() == libc::ESTALE => {}
                outcome => return outcome.map_err(errno),
            }
        }
    }
}

impl Folder for Directory {
    fn open(&self, name: &str, opening: Opening) -> Result<Box<dyn File>> {
        let Opening { create, exclusive, truncate, sync, read_only } = opening;
        let options = OpenOptions { write: !read_only, truncate, exclusive, sync, ..OpenOptions::default() };
        let (inode, handle) = if create {
            let created = self.client.create(self.inode, name.as_bytes(), CREATOR, options);
            created.map(|(attributes, handle)| (attributes.inode, handle)).map_err(errno)?
        } else {
            self.by_name(name, |inode| Ok((inode, self.client.open(inode, options)?)))?
        };
        Ok(Box::new(Descriptor { directory: self.clone(), inode, handle }))
    }

    fn find(&self, name: &str) -> Result<Status> {
        self.by_name(name, |inode| self.client.getattr(inode)).map(status)
    }

    fn unlink(&self, name: &str) -> Result<()> {
        self.client.unlink(self.inode, name.as_bytes()).map_err(errno)
    }

    fn rename(&self, name: &str, new_name: &str, mode: RenameMode) -> Result<()> {
        self.client.rename(self.inode, name.as_bytes(), self.inode, new_name.as_bytes(), mode).map_err(errno)
    }

    fn list(&self) -> Result<Vec<(String, u64)>> {
        let (handle, mut entries) = (self.client.opendir(self.inode).map_err(errno)?, Vec::new());
        let listed = self.client.readdir(handle, 0, |entry| {
            entries.push((String::from_utf8_lossy(entry.name).into_owned(), entry.inode.0));
            true
        });
        entries.retain(|(name, _)| !name.starts_with('.'));
        self.client.release(handle).and(listed).map(|()| entries).map_err(errno)
    }

    fn remove(&self) -> Result<()> {
        self.client.rmdir(ROOT, self.name.as_bytes()).map_err(errno)
    }
}

impl Descriptor {
    fn client(&self) -> &Client {
        &self.directory.client
    }

    fn change(&self, changes: AttributeChanges) -> Result<()> {
        self.client().setattr(self.inode, Some(self.handle), changes).map(drop).map_err(errno)
    }
}

impl File for Descriptor {
    fn inode(&self) -> u64 {
        self.inode.0
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.client().read(self.handle, offset, into).map_err(errno)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.client().write(self.handle, offset, bytes).map_err(errno)
    }

    fn append(&self, bytes: &[u8], asks_where: bool) -> Result<Option<u64>> {
        if asks_where {
            return self.client().append(self.handle, bytes).map(Some).map_err(errno);
        }
        let kernel_offset =
            KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append };
        self.client()
            .write_for_kernel(self.handle, kernel_offset, bytes, WriteOptions::default())
            .map(|()| None)
            .map_err(errno)
    }

    fn stat(&self) -> Result<Status> {
        self.client().getattr(self.inode).map(status).map_err(errno)
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.change(AttributeChanges { size: Some(size), ..AttributeChanges::default() })
    }

    fn fallocate(&self, mode: FallocateFlags, offset: u64, length: u64) -> Result<()> {
        self.client().fallocate(self.handle, offset, length, mode.bits() as i32).map_err(errno)
    }

    fn chmod(&self, permissions: u16) -> Result<()> {
        self.change(AttributeChanges { permissions: Some(permissions), ..AttributeChanges::default() })
    }

    fn set_tag(&self, tag: u8) -> Result<()> {
        self.client().setxattr(self.inode, TAG.as_bytes(), &[tag], XattrMode::Any).map_err(errno)
    }

    fn tag(&self) -> Result<u8> {
        let value = self.client().getxattr(self.inode, TAG.as_bytes()).map_err(errno)?;
        Ok(value.first().copied().unwrap_or_default())
    }

    fn lock(&self, kind: LockKind) -> Result<()> {
        let (family, owner) = (LockFamily::Posix, self.handle.0);
        let lock = Lock { family, kind, owner, pid: 0, start: 0, end: u64::MAX };
        self.client().lock(self.handle, lock, false).map_err(errno)
    }

    fn link(&self, name: &str) -> Result<()> {
        self.client().link(self.inode, self.directory.inode, name.as_bytes()).map(drop).map_err(errno)
    }

    fn sync(&self) -> Result<()> {
        self.client().fsync(self.handle).map_err(errno)
    }

    fn close(self: Box<Self>) -> Result<()> {
        let flushed = self.client().flush_for_kernel(self.handle, 0);
        // As under a kernel, nobody waits for this or hears how it went.
        std::thread::spawn(move || self.client().release(self.handle));
        flushed.map_err(errno)
    }
}
