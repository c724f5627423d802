//! A mount, through system calls.

use std::cell::OnceCell;
use std::fs;
use std::io::{Error, Result};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use catena_client::{LockKind, RenameMode};
use catena_harness::mapping::{Mapper, Mapping};
use rustix::fs::{AtFlags, CWD, FallocateFlags, Mode, OFlags, RenameFlags, StatxFlags, XattrFlags};

use super::{File, Folder, Status, TAG};
use crate::history::{Cell, Opening, PERMISSIONS};

/// A round's directory on a mount.
pub struct Directory {
    path: PathBuf,
    mapper: Arc<Mapper>,
}

struct Descriptor {
    directory: PathBuf,
    file: fs::File,
    inode: u64,
    mapper: Arc<Mapper>,
    mapping: OnceCell<Mapping>,
}

fn status(metadata: fs::Metadata) -> Status {
    let (links, permissions) = (metadata.nlink() as u32, metadata.mode() as u16 & 0o7777);
    Status { inode: metadata.ino(), size: metadata.size(), links, permissions }
}

fn checked(result: libc::c_int) -> Result<()> {
    if result < 0 { Err(Error::last_os_error()) } else { Ok(()) }
}

/// A call that is cut short would pass for two.
fn whole(written: usize, bytes: &[u8]) -> Result<()> {
    if written == bytes.len() { Ok(()) } else { Err(Error::from_raw_os_error(libc::EMSGSIZE)) }
}

impl Directory {
    pub fn enter(path: PathBuf, mapper: Arc<Mapper>, new: bool) -> Result<Self> {
        if new {
            fs::create_dir(&path)?;
        }
        Ok(Self { path, mapper })
    }
}

impl Folder for Directory {
    fn open(&self, name: &str, opening: Opening) -> Result<Box<dyn File>> {
        let mut flags = OFlags::CLOEXEC | if opening.read_only { OFlags::RDONLY } else { OFlags::RDWR };
        flags.set(OFlags::CREATE, opening.create);
        flags.set(OFlags::EXCL, opening.exclusive);
        flags.set(OFlags::TRUNC, opening.truncate);
        flags.set(OFlags::SYNC, opening.sync);
        let file = rustix::fs::open(self.path.join(name), flags, Mode::from_raw_mode(PERMISSIONS.into()))?;
        // A real `fstat` would refresh the size that the kernel remembers, and so hide what comes of a stale
        // one.
        let unasked = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let inode = rustix::fs::statx(&file, "", unasked, StatxFlags::INO)?.stx_ino;
        Ok(Box::new(Descriptor {
            directory: self.path.clone(),
            file: file.into(),
            inode,
            mapper: self.mapper.clone(),
            mapping: OnceCell::new(),
        }))
    }

    fn find(&self, name: &str) -> Result<Status> {
        fs::metadata(self.path.join(name)).map(status)
    }

    fn unlink(&self, name: &str) -> Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn rename(&self, name: &str, new_name: &str, mode: RenameMode) -> Result<()> {
        let flags = match mode {
            RenameMode::Replace => RenameFlags::empty(),
            RenameMode::NoReplace => RenameFlags::NOREPLACE,
            RenameMode::Exchange => RenameFlags::EXCHANGE,
        };
        Ok(rustix::fs::renameat_with(CWD, self.path.join(name), CWD, self.path.join(new_name), flags)?)
    }

    fn list(&self) -> Result<Vec<(String, u64)>> {
        let entry = |entry: fs::DirEntry| (entry.file_name().to_string_lossy().into_owned(), entry.ino());
        fs::read_dir(&self.path)?.map(|found| found.map(entry)).collect()
    }

    fn remove(&self) -> Result<()> {
        fs::remove_dir(&self.path)
    }
}

impl File for Descriptor {
    fn inode(&self) -> u64 {
        self.inode
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.file.read_at(into, offset)
    }

    fn peek(&self, offset: u64) -> Result<Option<Cell>> {
        if self.mapping.get().is_none() {
            let _ = self.mapping.set(self.mapper.map(&self.file, false)?);
        }
        let mut word = [0; size_of::<Cell>()];
        let mut load = || self.mapping.get().and_then(|mapping| mapping.load(offset, &mut word).ok());
        // A load past the remembered size fails without asking the mount, so only that is tried again after an `open`.
        let mut loaded = load();
        if loaded.is_none() {
            fs::File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?;
            loaded = load();
        }
        Ok(loaded.map(|()| Cell::from_le_bytes(word)))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        whole(rustix::io::pwrite(&self.file, bytes, offset)?, bytes)
    }

    fn append(&self, bytes: &[u8], _asks_where: bool) -> Result<Option<u64>> {
        rustix::fs::fcntl_setfl(&self.file, OFlags::APPEND)?;
        let written = rustix::io::write(&self.file, bytes);
        rustix::fs::fcntl_setfl(&self.file, OFlags::empty())?;
        whole(written?, bytes).map(|()| None)
    }

    fn stat(&self) -> Result<Status> {
        self.file.metadata().map(status)
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.file.set_len(size)
    }

    fn fallocate(&self, mode: FallocateFlags, offset: u64, length: u64) -> Result<()> {
        Ok(rustix::fs::fallocate(&self.file, mode, offset, length)?)
    }

    fn chmod(&self, permissions: u16) -> Result<()> {
        Ok(rustix::fs::fchmod(&self.file, Mode::from_raw_mode(permissions.into()))?)
    }

    fn set_tag(&self, tag: u8) -> Result<()> {
        Ok(rustix::fs::fsetxattr(&self.file, TAG, &[tag], XattrFlags::empty())?)
    }

    fn tag(&self) -> Result<u8> {
        let mut value = [0];
        rustix::fs::fgetxattr(&self.file, TAG, &mut value)?;
        Ok(value[0])
    }

    fn lock(&self, kind: LockKind) -> Result<()> {
        let kind = match kind {
            LockKind::Read => libc::F_RDLCK,
            LockKind::Write => libc::F_WRLCK,
            LockKind::Unlock => libc::F_UNLCK,
        };
        let lock = libc::flock { l_type: kind as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        // SAFETY: the command reads one `flock`, which outlives the call.
        checked(unsafe { libc::fcntl(self.file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock) })
    }

    fn link(&self, name: &str) -> Result<()> {
        Ok(rustix::fs::linkat(&self.file, "", CWD, self.directory.join(name), AtFlags::EMPTY_PATH)?)
    }

    fn sync(&self) -> Result<()> {
        self.file.sync_all()
    }

    fn close(self: Box<Self>) -> Result<()> {
        drop(self.mapping);
        // SAFETY: the descriptor is ours alone, and is not used again.
        checked(unsafe { libc::close(self.file.into_raw_fd()) })
    }
}
