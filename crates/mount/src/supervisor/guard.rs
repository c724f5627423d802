//! Ends the kernel's connection to a mount whose processes have all been killed, but cannot exit.
//!
//! The kernel fails a mount's calls once `/dev/fuse` has been closed. But a thread that raises a size or drops pages waits
//! in the kernel for a locked page, keeps the device open meanwhile, and cannot be killed. If the page waits for a request,
//! that never ends. So the *guard*, a process outside the mount's session that does not have the device, aborts the
//! connection. So does the next `catena mount` on that directory, in case the guard was killed too.
//!
//! Invariant: a connection is aborted only if `/proc` shows that a dead process has it open, and that no live one does.
//! Linux names a descriptor's connection there since 6.16. It does so by a number that passes to a later mount, while old
//! descriptors still show it. So only the mounting user's processes count, and a connection is known by its open directory.
//! On older kernels the guard goes by the file of request slots, which the same processes have open.
//!
//! The connection of a [sync block](crate::fuse::sync_block) needs no abort of its own: it ends when those threads exit.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, openat, statat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use super::protocol::{NOTIFY_VARIABLE, SETTINGS_VARIABLE};
use super::succession::this_program;
use crate::fuse::{DeviceNumber, is_linux_at_least, slots};

/// Set in a guard, to the number of its connection.
pub const GUARD_VARIABLE: &str = "CATENA_GUARD";
/// Set in a guard, to the inode number of the file of request slots.
const SLOTS_VARIABLE: &str = "CATENA_GUARD_SLOTS";
/// From this version on, `fdinfo` names a descriptor's connection.
const NAMES_CONNECTIONS: (u32, u32) = (6, 16);
/// Whoever kills the mount's processes by name should spare the guard.
const NAME: &CStr = c"fuse-guard";
const CONNECTIONS: &str = "/sys/fs/fuse/connections";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A new supervisor has this long to receive the device from a serving process that has died since sending it.
const PATIENCE: Duration = Duration::from_secs(2);

/// The kernel's connection to one mount.
pub struct Connection {
    number: u32,
    /// In the file system `fusectl`. It is empty once the mount has gone.
    directory: OwnedFd,
    /// The inode number of the file of request slots, if that stands for the connection.
    slots: Option<u64>,
}

/// Who has a connection open.
enum Holder {
    /// With the descriptor's link in `/proc`.
    Live(PathBuf),
    OnlyDead,
    Nobody,
}

impl Connection {
    /// `None` if this process could not abort it.
    pub fn open(DeviceNumber(major, minor): DeviceNumber) -> Option<Self> {
        let (number, flags) = (major << 20 | minor, OFlags::PATH | OFlags::CLOEXEC);
        // Containers seldom have that file system mounted.
        let in_own_mount = || {
            let file_system = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
            fsconfig_create(&file_system)?;
            let root = fsmount(&file_system, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
            openat(root, number.to_string(), flags, Mode::empty())
        };
        let in_usual_place = |_| openat(CWD, format!("{CONNECTIONS}/{number}"), flags, Mode::empty());
        Some(Self { number, directory: in_own_mount().or_else(in_usual_place).ok()?, slots: None })
    }

    /// The guard is no child of this process, and lasts for as long as the mount.
    pub fn start_guard(self, settings: &str, slots: &OwnedFd) -> io::Result<()> {
        let mut command = this_program();
        command.arg0(NAME.to_string_lossy().as_ref());
        command.env(GUARD_VARIABLE, self.number.to_string()).env(SETTINGS_VARIABLE, settings);
        command.env(SLOTS_VARIABLE, rustix::fs::fstat(slots)?.st_ino.to_string());
        command.env_remove(NOTIFY_VARIABLE).stdin(self.directory).stdout(Stdio::null()).stderr(Stdio::null());
        let detach = || {
            rustix::process::setsid()?;
            // SAFETY: this process has one thread, and both processes only exit or go on to `exec`.
            match unsafe { libc::fork() } {
                -1 => Err(io::Error::last_os_error()),
                0 => Ok(()),
                _ => signal_hook::low_level::exit(0),
            }
        };
        // SAFETY: `detach` makes only system calls, which is safe between fork and exec.
        unsafe { command.pre_exec(detach) }.spawn()?.wait().map(drop)
    }

    /// Returns whether the mount's processes have died and left the connection open, which this ends.
    pub fn abort_if_abandoned(&self) -> Result<bool> {
        let mut waited = Duration::ZERO;
        while matches!(self.holder()?, Holder::OnlyDead) {
            if waited >= PATIENCE {
                self.abort().context("the mount's processes cannot exit; run `umount -f` on it")?;
                return Ok(true);
            }
            std::thread::sleep(POLL_INTERVAL);
            waited += POLL_INTERVAL;
        }
        Ok(false)
    }

    fn abort(&self) -> io::Result<()> {
        let file = openat(&self.directory, "abort", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
        File::from(file).write_all(b"1")
    }

    /// Who has mounted, unless the mount has gone.
    fn user(&self) -> Option<u32> {
        statat(&self.directory, "abort", AtFlags::empty()).ok().map(|file| file.st_uid)
    }

    fn holder(&self) -> io::Result<Holder> {
        let mut found = Holder::Nobody;
        let Some(user) = self.user() else { return Ok(found) };
        for process in fs::read_dir("/proc")? {
            let process = process?.path();
            if !fs::metadata(&process).is_ok_and(|it| it.uid() == user) {
                continue;
            }
            // A process that is killed loses this directory's entries with its main thread.
            if entries(&process.join("fd")).next().is_some() {
                if let Some(descriptor) = self.descriptor_in(&process) {
                    return Ok(Holder::Live(descriptor));
                }
            } else if entries(&process.join("task")).any(|it| self.descriptor_in(&it).is_some()) {
                found = Holder::OnlyDead;
            }
        }
        Ok(found)
    }

    /// `thread` is a directory in `/proc`.
    fn descriptor_in(&self, thread: &Path) -> Option<PathBuf> {
        entries(&thread.join("fd")).find(|link| self.is_in(link))
    }

    /// A look at any other kind of file could block.
    fn is_in(&self, link: &Path) -> bool {
        let target = fs::read_link(link).unwrap_or_default();
        if let Some(inode) = self.slots {
            return target == Path::new(&format!("/memfd:{} (deleted)", slots::FILE_NAME))
                && fs::metadata(link).is_ok_and(|file| file.ino() == inode);
        }
        let fdinfo = link.file_name().map(|number| link.with_file_name("../fdinfo").join(number));
        let text =
            fdinfo.filter(|_| target == Path::new("/dev/fuse")).and_then(|it| fs::read_to_string(it).ok());
        let text = text.unwrap_or_default();
        text.lines().any(|line| {
            line.strip_prefix("fuse_connection:").map(str::trim) == Some(&self.number.to_string())
        })
    }
}

/// The whole life of a guard. `number` is the value of [`GUARD_VARIABLE`], and standard input is the connection's directory.
pub fn run(number: &str) -> Result<()> {
    rustix::thread::set_name(NAME)?;
    std::env::set_current_dir("/")?;
    let slots = std::env::var(SLOTS_VARIABLE).ok().filter(|_| !is_linux_at_least(NAMES_CONNECTIONS));
    let connection = Connection {
        number: number.parse()?,
        directory: io::stdin().as_fd().try_clone_to_owned()?,
        slots: slots.map(|inode| inode.parse()).transpose()?,
    };
    let mut unseen_for = Duration::ZERO;
    loop {
        match connection.holder()? {
            Holder::Live(descriptor) => {
                unseen_for = Duration::ZERO;
                while connection.is_in(&descriptor) && connection.user().is_some() {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            Holder::OnlyDead if !connection.abort_if_abandoned()? => {}
            // One search can miss a device that is passing from one process to another.
            Holder::Nobody if unseen_for < PATIENCE && connection.user().is_some() => {
                std::thread::sleep(POLL_INTERVAL);
                unseen_for += POLL_INTERVAL;
            }
            _ => return Ok(()),
        }
    }
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}
