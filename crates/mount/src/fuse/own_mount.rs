//! Reaches the root of the mount that this process serves, for its [own calls](super::own_calls).
//!
//! A descriptor that stayed open would keep the file system alive after `umount`, so the root is opened anew each time.
//! The mount point usually leads to it. If that has been covered, moved or detached, or is read-only, the kernel gives a
//! *private mount* of the same superblock instead, which no namespace contains and which ends with its last user.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, FsPickFlags, MountAttrFlags, fsconfig_create, fsconfig_reconfigure,
    fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, fspick,
};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};

use super::{Device, DeviceNumber};

/// A process serves one mount.
static SERVED: OnceLock<OwnMount> = OnceLock::new();

pub struct OwnMount {
    pub mount_point: PathBuf,
    pub number: DeviceNumber,
    pub device: Arc<Device>,
    pub is_read_only: bool,
}

/// Opens the root with `O_PATH`, on a writable mount. Sends no request, and works on a thread that has closed its
/// descriptors. A private mount waits for any `syncfs` in progress.
pub fn open_root() -> Result<OwnedFd> {
    let mount = SERVED.get().ok_or(Errno::NOTCONN)?;
    mount.open_mount_point().map_or_else(|| mount.mount_privately(), Ok)
}

/// As [`open_root`], but fails rather than make a private mount. So it never waits for a `syncfs`.
pub fn open_root_at_mount_point() -> Result<OwnedFd> {
    SERVED.get().ok_or(Errno::NOTCONN)?.open_mount_point().ok_or(Errno::XDEV)
}

/// The device number of the mount that this process serves.
pub fn number() -> Result<DeviceNumber> {
    SERVED.get().map(|mount| mount.number).ok_or(Errno::NOTCONN)
}

impl OwnMount {
    /// Makes this the mount that [`open_root`] opens.
    ///
    /// Own calls look like changes to the kernel, so a read-only mount gets a writable superblock. The mount point stays
    /// read-only, and the adapter refuses changes that come through any other mount.
    pub fn serve(self) -> Result<()> {
        let mount = SERVED.get_or_init(|| self);
        if mount.is_read_only {
            let flags = FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC;
            let root = mount.mount_privately()?;
            let superblock = fspick(&root, "", flags)?;
            fsconfig_set_flag(&superblock, "rw")?;
            fsconfig_reconfigure(&superblock)?;
        }
        Ok(())
    }

    fn open_mount_point(&self) -> Option<OwnedFd> {
        let open = || rustix::fs::open(&self.mount_point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
        (!self.is_read_only).then(open)?.filter(|found| self.contains(found))
    }

    /// The kernel finds an existing superblock by its block device, or since Linux 5.15 by its connection.
    fn mount_privately(&self) -> Result<OwnedFd> {
        let is_block = self.number.is_of_block_mount();
        let context = fsopen(if is_block { "fuseblk" } else { "fuse" }, FsOpenFlags::FSOPEN_CLOEXEC)?;
        if is_block {
            fsconfig_set_string(&context, "source", self.block_device())?;
            fsconfig_create(&context)?;
        } else {
            let process = pidfd_open(getpid(), PidfdFlags::empty())?;
            let connection = pidfd_getfd(process, self.device.as_fd().as_raw_fd(), PidfdGetfdFlags::empty())?;
            fsconfig_set_string(&context, "fd", connection.as_raw_fd().to_string())?;
            fsconfig_create(&context)?;
        }
        let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME)?;
        self.contains(&root).then_some(root).ok_or(Errno::XDEV)
    }

    fn block_device(&self) -> PathBuf {
        let DeviceNumber(major, minor) = self.number;
        // The minor number is not the loop device's own if the host allows partitions on those.
        let known = std::fs::read_link(format!("/sys/dev/block/{major}:{minor}")).unwrap_or_default();
        Path::new("/dev").join(known.file_name().unwrap_or(format!("loop{minor}").as_ref()))
    }

    fn contains(&self, file: &OwnedFd) -> bool {
        DeviceNumber::at(file, Path::new("")).is_ok_and(|found| found == self.number)
    }
}
