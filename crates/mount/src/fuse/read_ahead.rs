//! The mount's `read_ahead_kb` in `/sys`.

use std::fs::File;
use std::io::{Error, Result};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// How much the kernel reads around a page fault, in the files that are opened from now on.
pub struct ReadAheadSetting(File);

impl ReadAheadSetting {
    /// Fails without root, or if `/sys` is read-only. Sends no request to the mount.
    pub(super) fn open(mount_point: &Path) -> Result<Self> {
        let root = statx(CWD, mount_point, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        let path = format!("/sys/class/bdi/{}:{}/read_ahead_kb", root.stx_dev_major, root.stx_dev_minor);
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
