//! Mounts, seen from outside. This process never makes a system call on a mount: on a hung mount it could block for
//! ever, and not even exit.

use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::poll;
use crate::process::without_descriptors;

pub(crate) struct Mounted {
    pub path: PathBuf,
    /// The kernel's name for the connection to the daemon.
    connection: String,
}

/// Says what is missing for mounting, before anything is started.
pub(crate) fn check_available() -> Result<()> {
    fs::File::options().read(true).write(true).open("/dev/fuse").context(
        "mounting needs FUSE, but /dev/fuse cannot be opened. Load the module with 'modprobe fuse', or \
         start the container with '--privileged'; '--mounts 0' does without",
    )?;
    ensure!(rustix::process::geteuid().is_root(), "mounting needs root; '--mounts 0' does without");
    Ok(())
}

/// The FUSE mounts at or below `path`, dead ones too, the latest first.
pub(crate) fn mounted_under(path: &Path) -> Result<Vec<Mounted>> {
    let table = fs::read("/proc/self/mountinfo").context("cannot read /proc/self/mountinfo")?;
    let mounts = table.split(|byte| *byte == b'\n').rev().filter_map(parse);
    Ok(mounts.filter(|mounted| mounted.path.starts_with(path)).collect())
}

/// Whether a call to the mount succeeds in time.
pub(crate) fn answers(mount: &Path, limit: Duration) -> bool {
    let mut command = Command::new("stat");
    command.arg(mount).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    without_descriptors(move || {
        let Ok(mut probe) = command.spawn() else { return false };
        let _ = poll(limit, || Ok(probe.try_wait()?.is_some()));
        let _ = probe.kill();
        probe.try_wait().is_ok_and(|status| status.is_some_and(|status| status.success()))
    })
}

impl Mounted {
    /// Fails every call that waits for the daemon, and takes the mount away even from those who use it.
    pub fn remove(&self) -> Result<()> {
        let abort = format!("/sys/fs/fuse/connections/{}/abort", self.connection);
        // The number passes to another mount once this one has gone, but an open file stays with its connection.
        if let Ok(mut abort) = fs::File::options().write(true).open(abort)
            && self.is_mounted()?
        {
            let _ = abort.write_all(b"1");
        }
        if let Err(error) = unmount(&self.path, UnmountFlags::FORCE | UnmountFlags::DETACH) {
            ensure!(!self.is_mounted()?, "cannot unmount {}: {error}", self.path.display());
        }
        Ok(())
    }

    fn is_mounted(&self) -> Result<bool> {
        Ok(mounted_under(&self.path)?.iter().any(|other| other.connection == self.connection))
    }
}

fn parse(line: &[u8]) -> Option<Mounted> {
    let fields: Vec<_> = line.split(|byte| *byte == b' ').collect();
    let kind = fields.iter().skip_while(|field| **field != b"-").nth(1)?;
    let (major, minor) = str::from_utf8(fields.get(2)?).ok()?.split_once(':')?;
    let connection = (major.parse::<u32>().ok()? << 20 | minor.parse::<u32>().ok()?).to_string();
    let path = unescape(fields.get(4)?);
    matches!(kind.split(|byte| *byte == b'.').next()?, b"fuse" | b"fuseblk")
        .then_some(Mounted { path, connection })
}

/// The kernel writes white space and backslashes as a backslash and three octal digits.
fn unescape(mut field: &[u8]) -> PathBuf {
    let octal = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok();
    let mut bytes = Vec::new();
    while let Some((&first, rest)) = field.split_first() {
        let escaped = rest.get(..3).filter(|_| first == b'\\').and_then(octal);
        bytes.push(escaped.unwrap_or(first));
        field = if escaped.is_some() { &rest[3..] } else { rest };
    }
    OsString::from_vec(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fuse_mounts_are_found_and_their_paths_are_unescaped() {
        let mounted = parse(br"90 25 0:52 / /my\040lab/mnt/0 rw shared:7 - fuse.catena catena rw").unwrap();
        assert_eq!((mounted.path.to_str().unwrap(), &*mounted.connection), ("/my lab/mnt/0", "52"));
        assert!(parse(b"91 25 0:53 / /lab/mnt rw - tmpfs fuse rw").is_none());
        assert!(parse(b"").is_none());
    }
}
