//! The mount's `read_ahead_kb` in `/sys`.

use std::fs::File;
use std::io::{Error, Result};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;

use super::DeviceNumber;

/// How much the kernel reads around a page fault, in the files that are opened from now on.
pub struct ReadAheadSetting(File);

impl From<OwnedFd> for ReadAheadSetting {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor.into())
    }
}

impl AsFd for ReadAheadSetting {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl ReadAheadSetting {
    /// Fails without root, or if `/sys` is read-only.
    pub(super) fn open(device @ DeviceNumber(major, minor): DeviceNumber) -> Result<Self> {
        let suffix = if device.is_of_block_mount() { "-fuseblk" } else { "" };
        let path = format!("/sys/class/bdi/{major}:{minor}{suffix}/read_ahead_kb");
        File::options().read(true).write(true).open(path).map(Self)
    }

    /// In bytes.
    pub fn get(&self) -> Result<u64> {
        let mut text = [0; 24];
        let length = self.0.read_at(&mut text, 0)?;
        let kib: u64 = String::from_utf8_lossy(&text[..length]).trim().parse().map_err(Error::other)?;
        Ok(kib << 10)
    }

    pub fn set(&self, bytes: u64) -> Result<()> {
        self.0.write_all_at((bytes >> 10).to_string().as_bytes(), 0)
    }
}
