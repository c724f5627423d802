//! Asks the kernel whether shared mappings of the mount's files work. Its version does not say, since vendors add features
//! and fixes to old ones.
//!
//! Linux 6.6 allowed such mappings, but until commit 9511176bbaee it treated them like private ones, and could not write their
//! stores back. The probe maps a file system of one file, which is attached nowhere. It stores nothing, because on such a
//! kernel that causes a warning, and some hosts are set to panic at one.

use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result, anyhow};
use memmap2::{Advice, Mmap, MmapOptions};
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, retry_on_intr};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::param::page_size;
use zerocopy::IntoBytes;

use super::abi::{FOPEN_DIRECT_IO, OpenOut, opcode};
use super::mount_point::open_device;
use super::own_calls::close_descriptors_except;
use super::{Device, MAX_REQUEST_BYTES, Request};

/// What a kernel does with `MAP_SHARED`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharedMappings {
    /// They work.
    Work,
    /// `mmap` gives `ENODEV`, as before Linux 6.6.
    Refused,
    /// Stores would be lost, so a writable mount has `mmap` give `ENODEV`.
    Broken,
}

impl SharedMappings {
    /// Needs the privileges of a mount.
    pub fn of_this_kernel() -> Result<Self> {
        // SAFETY: the mapping is never read.
        probe(|options, file| unsafe { options.map(file) }).context("cannot try a shared mapping")
    }

    /// What an operator should know, unless they work.
    pub fn advice(self) -> Option<String> {
        let cause = match self {
            Self::Work => return None,
            Self::Refused => "it needs Linux 6.6",
            Self::Broken => {
                "this kernel would lose its stores; install one with the stable updates of April 2024"
            }
        };
        Some(format!(
            "mmap with MAP_SHARED fails with ENODEV, because {cause}. MAP_PRIVATE works, which is numpy's mode \"c\""
        ))
    }
}

/// Mounts a file system whose root is a regular file, and attaches it nowhere. Returns its connection and its root.
pub(super) fn mount_lone_file() -> Result<(OwnedFd, OwnedFd)> {
    let (connection, context) = (open_device()?, mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?);
    let descriptor = connection.as_raw_fd().to_string();
    for (key, value) in [("fd", &*descriptor), ("rootmode", "100000"), ("user_id", "0"), ("group_id", "0")] {
        mount::fsconfig_set_string(&context, key, value)?;
    }
    mount::fsconfig_set_flag(&context, "allow_other")?;
    mount::fsconfig_create(&context)?;
    let root = mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME)?;
    Ok((connection, root))
}

fn probe(map: fn(&MmapOptions, &OwnedFd) -> std::io::Result<Mmap>) -> Result<SharedMappings> {
    let (connection, root) = mount_lone_file()?;
    let device = Device::negotiate(connection, 1, |_| true)?;
    if !device.allows_shared_mappings() {
        return Ok(SharedMappings::Refused);
    }
    let number = root.as_raw_fd();
    let caller = std::thread::Builder::new().name("probe".into()).spawn(move || {
        close_descriptors_except(Some(number))?;
        let file = rustix::fs::open(format!("/proc/thread-self/fd/{number}"), OFlags::RDWR, Mode::empty())?;
        has_own_operations(&map(MmapOptions::new().len(3 * page_size()), &file)?)
    })?;
    serve_until(device, || caller.is_finished())?;
    let works = caller.join().map_err(|_| anyhow!("the probe panicked"))??;
    Ok(if works { SharedMappings::Work } else { SharedMappings::Broken })
}

fn serve_until(device: Device, is_done: impl Fn() -> bool) -> Result<()> {
    let (mut buffer, opened) =
        (vec![0; MAX_REQUEST_BYTES], OpenOut { open_flags: FOPEN_DIRECT_IO, ..OpenOut::default() });
    while !is_done() {
        if !device.is_ready() {
            std::thread::sleep(std::time::Duration::from_millis(1));
            continue;
        }
        let length = retry_on_intr(|| rustix::io::read(&device, &mut buffer[..]))?;
        match Request::parse(&buffer[..length])?.header {
            open if open.opcode == opcode::OPEN => device.reply(open.unique, Ok(&[opened.as_bytes()])),
            other => device.reply(other.unique, Err(Errno::NOSYS)),
        }
    }
    Ok(())
}

/// FUSE's operations for mappings include `close`, and the kernel never merges the pieces of a mapping that has that.
fn has_own_operations(mapping: &Mmap) -> Result<bool> {
    for advice in [Advice::DontFork, Advice::DoFork] {
        mapping.advise_range(advice, page_size(), page_size())?;
    }
    let whole = format!("{:x}-{:x} ", mapping.as_ptr().addr(), mapping.as_ptr().addr() + mapping.len());
    Ok(!String::from_utf8_lossy(&std::fs::read("/proc/self/maps")?).contains(&whole))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuse::is_linux_at_least;

    /// A private mapping takes the path that a shared one takes on a broken kernel.
    #[test]
    fn the_probe_tells_a_shared_mapping_from_one_that_is_treated_as_private() {
        if !is_linux_at_least((6, 9)) || open_device().is_err() || crate::check_privileges().is_err() {
            return eprintln!("skipped: this test needs Linux 6.9, and the privileges of a mount");
        }
        assert_eq!(SharedMappings::of_this_kernel().unwrap(), SharedMappings::Work);
        // SAFETY: the mapping is never read.
        let found = probe(|options, file| unsafe { options.map_copy_read_only(file) });
        assert_eq!(found.unwrap(), SharedMappings::Broken);
    }
}
