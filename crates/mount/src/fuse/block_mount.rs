//! What a mount of the type `fuseblk` needs. Up to Linux 7.3 at least, it is the only type that can learn of `syncfs`.
//!
//! Such a mount names a block device. From Linux 6.18 the kernel sends it `SYNCFS`, and the device is empty. Before that,
//! the device holds the [sync block](super::sync_block).
//!
//! The type's other difference is a danger: whoever drops the last reference to the mount waits, unkillably, for the answer
//! to a `DESTROY` request. That must never be a process of the mount itself while it has `/dev/fuse` open, and the answer
//! must come even if no process serves.

use std::fs::File;
use std::io::Error;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};
use rustix::io::{Errno, FdFlags};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::sync_block::StandIn;
use super::{Device, MAX_REQUEST_BYTES, Request, is_linux_at_least, late_close};
use crate::kernel::nodes::ROOT_NODE;

const SENDS_SYNCFS: (u32, u32) = (6, 18);
const DESTROY_INTERVAL: Duration = Duration::from_millis(100);
/// From `linux/loop.h`.
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// `struct loop_config` in words of 32 bits, and the positions of the two fields that are not zero.
const CONFIG_WORDS: usize = 76;
const CONFIG_FD: usize = 0;
const CONFIG_FLAGS: usize = 15;
/// Another process may take the device that was found free.
const MAX_ATTEMPTS: usize = 100;

/// How a mount is to learn of `syncfs` and `sync`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SyncPath {
    None,
    Request,
    Block,
}

impl SyncPath {
    pub fn of_this_kernel() -> Self {
        if is_linux_at_least(SENDS_SYNCFS) { Self::Request } else { Self::Block }
    }
}

/// A loop device, which the kernel frees once it is neither open nor mounted.
pub(super) struct LoopDevice {
    path: PathBuf,
    file: File,
}

impl AsFd for LoopDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl LoopDevice {
    pub fn open(path: PathBuf) -> Result<Self> {
        Ok(Self { file: open_for_writing(&path)?, path })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn attach(backing: BorrowedFd) -> Result<Self> {
        let control = open_for_writing(Path::new("/dev/loop-control"))?;
        let mut config = [0; CONFIG_WORDS];
        (config[CONFIG_FD], config[CONFIG_FLAGS]) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
        for _ in 0..MAX_ATTEMPTS {
            // SAFETY: this request takes no argument.
            let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) };
            ensure!(number >= 0, "cannot get a loop device: {}", Error::last_os_error());
            let device = match Self::open(format!("/dev/loop{number}").into()) {
                // Another process has taken it, and the kernel is freeing it again.
                Err(error) if error.downcast_ref().and_then(Error::raw_os_error) == Some(libc::ENXIO) => {
                    continue;
                }
                opened => opened?,
            };
            // SAFETY: the kernel only reads a `struct loop_config`, which is as long as `config`.
            if unsafe { libc::ioctl(device.file.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr()) } == 0 {
                return Ok(device);
            }
            let error = Error::last_os_error();
            ensure!(
                error.raw_os_error() == Some(libc::EBUSY),
                "cannot set up {}: {error}",
                device.path.display()
            );
        }
        bail!("every loop device that the kernel offers is in use")
    }

    /// Runs `mount` where the relative path `name` leads to the device. The kernel's tables show a mount's source as it was
    /// given, and `mount -a` looks there for the name that /etc/fstab has.
    pub fn named(&self, name: &str, mount: impl FnOnce() -> rustix::io::Result<()> + Send) -> Result<()> {
        let directory =
            self.path.with_extension(format!("catena-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_nanos()));
        std::fs::DirBuilder::new()
            .mode(0o700)
            .create(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let in_directory = || {
            // SAFETY: only the working directory is unshared, and no descriptor.
            unsafe { unshare_unsafe(UnshareFlags::FS) }?;
            rustix::process::chdir(&directory)?;
            rustix::fs::symlink(&self.path, name)?;
            Ok(mount()?)
        };
        let outcome = std::thread::scope(|scope| {
            std::thread::Builder::new()
                .spawn_scoped(scope, in_directory)?
                .join()
                .expect("mounting does not panic")
        });
        let _ = std::fs::remove_dir_all(&directory);
        outcome
    }
}

pub(super) fn open_for_writing(path: &Path) -> Result<File> {
    let opened = File::options().read(true).write(true).open(path);
    opened.with_context(|| format!("cannot open {}", path.display()))
}

/// Call before the first serving process starts.
pub(super) fn prepare(path: SyncPath) -> Result<(LoopDevice, Option<StandIn>)> {
    let prepared = match path {
        SyncPath::None => bail!("--syncfs is false"),
        SyncPath::Request => {
            (LoopDevice::attach(memfd_create("catena", MemfdFlags::CLOEXEC)?.as_fd())?, None)
        }
        SyncPath::Block => StandIn::create().map(|(stand_in, device)| (device, Some(stand_in)))?,
    };
    hold_namespace().context("cannot keep the mount namespace")?;
    Ok(prepared)
}

/// The last process of a mount namespace otherwise unmounts before the kernel has closed its files. Every later process of
/// the mount inherits the socket.
fn hold_namespace() -> std::io::Result<()> {
    let holder = late_close::until_last_round(File::open("/proc/self/ns/mnt")?)?;
    rustix::io::fcntl_setfd(&holder, FdFlags::empty())?;
    std::mem::forget(holder);
    Ok(())
}

/// Answers `DESTROY` if no serving process does: it may be frozen, or be waiting for the cluster after a crash.
pub fn keep_answering_destroy(device: &Arc<Device>) -> std::io::Result<()> {
    let device = Arc::downgrade(device);
    let repeat = move || {
        let mut is_unmounted = false;
        while let Some(device) = device.upgrade() {
            if is_unmounted {
                refuse_requests(&device);
            }
            // The kernel stops finding the root just before it sends `DESTROY`. No file is open by then.
            is_unmounted = !device.has_node(ROOT_NODE);
            drop(device);
            std::thread::sleep(DESTROY_INTERVAL);
        }
    };
    std::thread::Builder::new().name("destroy".into()).spawn(repeat).map(drop)
}

fn refuse_requests(device: &Device) {
    device.resend_requests();
    while device.is_ready() {
        let mut buffer = vec![0; MAX_REQUEST_BYTES];
        let Ok(length) = rustix::io::read(device, &mut buffer[..]) else { return };
        if let Ok(request) = Request::parse(&buffer[..length]) {
            device.reply(request.header.unique, Err(Errno::NOTCONN));
        }
    }
}

/// Keeps the mount until this process has exited, and its other files have been closed.
pub(super) fn hold_until_exit(path: &Path) -> std::io::Result<()> {
    let root = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    late_close::until_last_round(root).map(std::mem::forget)
}
