//! Opens the paths that a command is given, without letting another user choose where they lead.
//!
//! Root may be asked to work in a directory whose owner is hostile. She can put a symbolic link there, or in a snapshot
//! of it, and can move root's own links around in it. So a link is followed only if nobody but root and the caller could
//! have changed it, or any directory on the way to it.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, openat};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::show;

pub const NO_FOLLOW: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
const WRITABLE_BY_OTHERS: u32 = 0o022;
/// As in Linux.
const MAX_LINKS: u32 = 40;

/// Makes a path absolute, and follows every symbolic link but one at its end.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match path.parent().zip(path.file_name()) {
        Some((parent, name)) => Ok(resolve_all(parent)?.join(name)),
        None => resolve_all(&path),
    }
}

/// Opens a directory for reading.
pub fn open_directory(path: &Path) -> io::Result<OwnedFd> {
    let found = open_below(CWD, &resolve_all(&std::path::absolute(path)?)?)?;
    Ok(openat(found, ".", NO_FOLLOW, Mode::empty())?)
}

/// Opens a directory as a path only, and follows no symbolic link on the way.
pub fn open_below(start: impl AsFd, path: &Path) -> io::Result<OwnedFd> {
    let open =
        |parent: BorrowedFd, name: &OsStr| openat(parent, name, NO_FOLLOW | OFlags::PATH, Mode::empty());
    let first = open(start.as_fd(), OsStr::new(if path.is_absolute() { "/" } else { "." }))?;
    Ok(path.iter().try_fold(first, |parent, name| open(parent.as_fd(), name))?)
}

/// The result may gain a link at any time, so open it with [`open_below`].
fn resolve_all(absolute: &Path) -> io::Result<PathBuf> {
    let mut walk = Walk { reached: PathBuf::new(), is_trusted: true, links: 0 };
    walk.follow(absolute).map(|()| walk.reached)
}

struct Walk {
    reached: PathBuf,
    /// No other user could have changed anything that has been passed.
    is_trusted: bool,
    links: u32,
}

impl Walk {
    fn follow(&mut self, path: &Path) -> io::Result<()> {
        for component in path.components() {
            match component {
                Component::CurDir => {}
                Component::ParentDir => drop(self.reached.pop()),
                _ => self.enter(self.reached.join(component))?,
            }
        }
        Ok(())
    }

    fn enter(&mut self, path: PathBuf) -> io::Result<()> {
        let found = path.symlink_metadata()?;
        self.is_trusted &= is_closed_to_others(&found);
        if !found.is_symlink() {
            self.reached = path;
            return Ok(());
        }
        // Even in a sticky directory, a user can add one of root's links, by a hard link or from a directory of hers.
        if !self.is_trusted || self.reached.symlink_metadata()?.mode() & WRITABLE_BY_OTHERS != 0 {
            return Err(io::Error::other(format!(
                "{} is a symbolic link that another user could have put there; give the path that you mean without it",
                show(&path)
            )));
        }
        self.links += 1;
        if self.links > MAX_LINKS { Err(Errno::LOOP.into()) } else { self.follow(&fs::read_link(path)?) }
    }
}

/// Others may add entries to a sticky directory, but cannot move a directory there that is closed to them.
fn is_closed_to_others(found: &Metadata) -> bool {
    let is_closed =
        found.is_symlink() || found.mode() & WRITABLE_BY_OTHERS == 0 || found.mode() & Mode::SVTX.bits() != 0;
    is_closed && [0, geteuid().as_raw()].contains(&found.uid())
}
