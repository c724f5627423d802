//! What a mount of the type `fuseblk` needs. It is the only type to which the kernel passes `syncfs` on.
//!
//! Such a mount names a block device, which the kernel never reads. Its other difference is a danger: whoever drops the
//! last reference to the mount waits, unkillably, for the answer to a `DESTROY` request. That must never be a process of
//! the mount itself while it has `/dev/fuse` open.

use std::fs::File;
use std::io::Error;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};

const MIN_KERNEL: (u32, u32) = (6, 18);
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

/// An empty loop device, which the kernel frees once it is neither open nor mounted.
pub(super) struct LoopDevice {
    pub path: PathBuf,
    _open: File,
}

impl LoopDevice {
    pub fn new() -> Result<Self> {
        let open = |path: &Path| {
            let opened = File::options().read(true).write(true).open(path);
            opened.with_context(|| {
                format!("--syncfs needs root and a loop device: cannot open {}", path.display())
            })
        };
        let (control, empty) =
            (open(Path::new("/dev/loop-control"))?, memfd_create("catena", MemfdFlags::CLOEXEC)?);
        let mut config = [0; CONFIG_WORDS];
        (config[CONFIG_FD], config[CONFIG_FLAGS]) = (empty.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
        for _ in 0..MAX_ATTEMPTS {
            // SAFETY: this request takes no argument.
            let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) };
            ensure!(number >= 0, "cannot get a loop device: {}", Error::last_os_error());
            let path = PathBuf::from(format!("/dev/loop{number}"));
            let device = open(&path)?;
            // SAFETY: the kernel only reads a `struct loop_config`, which is as long as `config`.
            if unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr()) } == 0 {
                return Ok(Self { path, _open: device });
            }
            let error = Error::last_os_error();
            ensure!(error.raw_os_error() == Some(libc::EBUSY), "cannot set up {}: {error}", path.display());
        }
        bail!("every loop device that the kernel offers is in use")
    }
}

/// For the supervisor and for each serving process.
pub fn prepare_for_syncfs() -> Result<()> {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    ensure!(
        super::is_linux_at_least(MIN_KERNEL),
        "--syncfs needs Linux 6.18 or later, and this is {release}"
    );
    // The last process of a mount namespace otherwise unmounts before the kernel has closed its files.
    hold_until_exit(Path::new("/proc/self/ns/mnt")).context("cannot open the mount namespace")
}

/// What an exiting process's descriptors keep mounted is unmounted after all of them have been closed.
pub(super) fn hold_until_exit(path: &Path) -> rustix::io::Result<()> {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).map(std::mem::forget)
}
