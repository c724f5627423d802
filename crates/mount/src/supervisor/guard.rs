//! Ends the kernel's connection to a mount whose processes have all been killed, but cannot exit.
//!
//! The kernel fails a mount's calls once `/dev/fuse` has been closed. But a thread that raises a size or drops pages waits
//! in the kernel for a locked page, keeps the device open meanwhile, and cannot be killed. If the page waits for a request,
//! that never ends. So the *guard*, a process outside the mount's session that does not have the device, aborts the
//! connection. So does the next `catena mount` on that directory, in case the guard was killed too.
//!
//! Invariant: a connection is aborted only if `/proc` shows that a dead process has it open, and that no live one does.
//! Linux names a descriptor's connection there since 6.16.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use super::process::is_exiting;
use super::protocol::{NOTIFY_VARIABLE, SETTINGS_VARIABLE};
use super::succession::this_program;
use crate::fuse::DeviceNumber;

/// Set in a guard, to the number of its connection.
pub const GUARD_VARIABLE: &str = "CATENA_GUARD";
/// Whoever kills the mount's processes by name should spare the guard.
const NAME: &CStr = c"fuse-guard";
const CONNECTIONS: &str = "/sys/fs/fuse/connections";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A new supervisor has this long to receive the device from a serving process that has died since sending it.
const PATIENCE: Duration = Duration::from_secs(2);

/// The kernel's connection to one mount, by its number.
#[derive(Clone, Copy)]
pub struct Connection(u32);

/// Who has a connection open.
enum Holder {
    /// With the descriptor's file in `fdinfo`.
    Live(PathBuf),
    OnlyDead,
    Nobody,
}

impl Connection {
    pub fn of(DeviceNumber(major, minor): DeviceNumber) -> Self {
        Self(major << 20 | minor)
    }

    /// The guard is no child of this process, and lasts for as long as the mount.
    pub fn start_guard(self, settings: &str) -> io::Result<()> {
        let mut command = this_program();
        command.arg0(NAME.to_string_lossy().as_ref());
        command.env(GUARD_VARIABLE, self.0.to_string()).env(SETTINGS_VARIABLE, settings);
        command.env_remove(NOTIFY_VARIABLE).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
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
    pub fn abort_if_abandoned(self) -> Result<bool> {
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

    fn abort(self) -> io::Result<()> {
        let name = format!("{}/abort", self.0);
        // Containers seldom have that file system mounted.
        let in_own_mount = |_| {
            let file_system = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
            fsconfig_create(&file_system)?;
            let root = fsmount(&file_system, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
            openat(root, &name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).map(File::from)
        };
        let opened = File::options().write(true).open(Path::new(CONNECTIONS).join(&name));
        opened.or_else(in_own_mount)?.write_all(b"1")
    }

    fn holder(self) -> io::Result<Holder> {
        let mut found = Holder::Nobody;
        for process in fs::read_dir("/proc")? {
            let process = process?;
            let Some(id) = process.file_name().to_str().and_then(|name| name.parse().ok()) else { continue };
            if !is_exiting(id) {
                if let Some(descriptor) = self.descriptor_in(&process.path()) {
                    return Ok(Holder::Live(descriptor));
                }
            } else if entries(&process.path().join("task")).any(|it| self.descriptor_in(&it).is_some()) {
                found = Holder::OnlyDead;
            }
        }
        Ok(found)
    }

    /// `thread` is a directory in `/proc`. Reading the `fdinfo` of any other kind of file could block.
    fn descriptor_in(self, thread: &Path) -> Option<PathBuf> {
        let is_device = |link: &PathBuf| fs::read_link(link).is_ok_and(|it| it == Path::new("/dev/fuse"));
        let devices = entries(&thread.join("fd")).filter(is_device);
        devices.filter_map(|it| Some(thread.join("fdinfo").join(it.file_name()?))).find(|it| self.is_in(it))
    }

    fn is_in(self, fdinfo: &Path) -> bool {
        let text = fs::read_to_string(fdinfo).unwrap_or_default();
        text.lines()
            .any(|line| line.strip_prefix("fuse_connection:").map(str::trim) == Some(&self.0.to_string()))
    }
}

/// The whole life of a guard. `number` is the value of [`GUARD_VARIABLE`].
pub fn run(number: &str) -> Result<()> {
    rustix::thread::set_name(NAME)?;
    std::env::set_current_dir("/")?;
    let connection = Connection(number.parse()?);
    loop {
        match connection.holder()? {
            // A process that is killed loses this file with its main thread.
            Holder::Live(descriptor) => {
                while connection.is_in(&descriptor) {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            Holder::OnlyDead if !connection.abort_if_abandoned()? => {}
            _ => return Ok(()),
        }
    }
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}
