//! The file system in memory that holds a serving process's arenas. It is mounted nowhere.
//!
//! It is a tmpfs of its own so that it has huge pages, whatever the host's settings. A memfd would not. The supervisor has it too,
//! and empties it if the serving process is frozen or dead.

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{AtFlags, Dir, FallocateFlags, Mode, OFlags, fallocate, fstat, ftruncate, openat, unlinkat};
use rustix::io::Result;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
};
use rustix::param::page_size;

/// No part of an arena is used twice, so bytes that arrive late reach no other mapping.
pub const ARENA_BYTES: u64 = 1 << 62;

/// The file system's root.
pub struct Arenas(pub OwnedFd);

/// One link's arena.
pub struct Arena(pub OwnedFd);

impl Arenas {
    pub fn create() -> Result<Self> {
        let file_system = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(&file_system, "size", "0")?;
        // With larger pages, a huge one is far larger than a frame. Without any, mappings are only slower.
        if page_size() == 4096 {
            let _ = fsconfig_set_string(&file_system, "huge", "always");
        }
        fsconfig_create(&file_system)?;
        fsmount(&file_system, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME).map(Self)
    }

    /// Also returns a descriptor for the linked process, with which it can only read.
    pub fn add(&self, link: u64) -> Result<(Arena, OwnedFd)> {
        let open =
            |flags| openat(&self.0, link.to_string(), flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        let file = open(OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)?;
        let theirs = ftruncate(&file, ARENA_BYTES).and_then(|()| open(OFlags::RDONLY));
        Ok((Arena(file), theirs.inspect_err(|_| self.remove(link))?))
    }

    pub fn remove(&self, link: u64) {
        self.remove_file(link.to_string().as_bytes());
    }

    /// Takes every page away from every process, for good.
    pub fn remove_all(&self) {
        let listing =
            openat(&self.0, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new);
        for entry in Vec::from_iter(listing.into_iter().flatten().flatten()) {
            self.remove_file(entry.file_name().to_bytes());
        }
    }

    /// The name goes first, for the sake of [`Arena::is_removed`].
    fn remove_file(&self, name: &[u8]) {
        if let Ok(file) = openat(&self.0, name, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()) {
            let _ = unlinkat(&self.0, name, AtFlags::empty());
            Arena(file).empty(0..ARENA_BYTES);
        }
    }
}

impl AsFd for Arenas {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Arena {
    /// Frees the pages, and unmaps them from every process, even a stopped one.
    pub fn empty(&self, range: Range<u64>) {
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::io::retry_on_intr(|| fallocate(&self.0, mode, range.start, range.end - range.start))
            .expect("tmpfs can always punch a hole in a file that has no seals");
    }

    /// If not, nothing that was written before this call has been taken away yet, and all of it will be in a removal.
    pub fn is_removed(&self) -> bool {
        !fstat(&self.0).is_ok_and(|file| file.st_nlink > 0)
    }
}
