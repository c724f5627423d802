//! Mounting and unmounting. Only a mount of a snapshot can lack the privilege, and then goes through `fusermount3`.

use std::ffi::CString;
use std::fs::OpenOptions;
use std::io::{ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::process::{getegid, geteuid};
use serde::{Deserialize, Serialize};

use super::ReadAheadSetting;
use super::SharedMappings;
use super::block_mount::{self, LoopDevice, SyncPath, hold_until_exit};
use super::device::{Device, MAX_DATA_BYTES, raise_page_limit};
use super::sync_block::StandIn;

const DEVICE: &str = "/dev/fuse";
const HELPER: &str = "fusermount3";
const SOURCE: &str = "catena";
const PLAIN_TYPE: &str = "fuse.catena";
const BLOCK_TYPE: &str = "fuseblk.catena";
/// The types that a mount may have in the kernel's tables.
pub const FILE_SYSTEM_TYPES: [&str; 2] = [PLAIN_TYPE, BLOCK_TYPE];

/// The version of FUSE in Linux 6.9, whose shared mappings need no probe.
const SOUND_MAPPINGS_MINOR: u32 = 40;

/// The major and minor number that identify a mount on its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeviceNumber(pub u32, pub u32);

impl DeviceNumber {
    /// Only a mount of the type `fuseblk` has the number of a real device.
    pub fn is_of_block_mount(self) -> bool {
        self.0 != 0
    }

    /// As `/proc/locks` and `/proc/PID/maps` print it.
    pub(super) fn as_in_proc(self) -> String {
        format!("{:02x}:{:02x}", self.0, self.1)
    }

    /// `None` unless Catena is mounted there. Sends no request to the mount.
    pub fn of_mount_on(path: &Path) -> Option<Self> {
        let Self(major, minor) = Self::at(CWD, path).ok()?;
        let (mounts, numbers) = (std::fs::read("/proc/self/mountinfo").ok()?, format!("{major}:{minor}"));
        let has_type =
            |line: &str| FILE_SYSTEM_TYPES.iter().any(|kind| line.contains(&format!(" - {kind} ")));
        let is_it = |line: &str| line.split(' ').nth(2) == Some(&numbers) && has_type(line);
        String::from_utf8_lossy(&mounts).lines().any(is_it).then_some(Self(major, minor))
    }

    /// Sends no request to the mount.
    pub(super) fn at(directory: impl AsFd, path: &Path) -> std::io::Result<Self> {
        let root =
            statx(directory, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        Ok(Self(root.stx_dev_major, root.stx_dev_minor))
    }
}

/// A directory that is fit to mount on.
pub struct MountPoint {
    path: PathBuf,
    descriptor: OwnedFd,
    /// Or why the mount cannot have the type `fuseblk`.
    block_device: Result<LoopDevice>,
    sync_block: Option<StandIn>,
}

/// Unmounts when dropped.
pub struct Mounted {
    path: Option<PathBuf>,
    /// Tells this mount from a later one on the same path.
    device: Option<DeviceNumber>,
}

impl MountPoint {
    /// Finds what would stop a mount before anyone waits for the cluster, and clears away a dead one.
    pub fn prepare(path: &Path, syncs: SyncPath) -> Result<Self> {
        let descriptor = open_device()?;
        while path.metadata().is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::NOTCONN)) {
            tracing::info!("unmounting the dead mount on {}", path.display());
            unmount(path)?;
        }
        let path = path.canonicalize().with_context(|| format!("cannot mount on {}", path.display()))?;
        ensure!(!is_catena(&path), "Catena is already mounted on {}; unmount it first", path.display());
        ensure!(path.is_dir(), "cannot mount on {}: it is not a directory", path.display());
        let (block_device, sync_block) = match block_mount::prepare(syncs) {
            Ok((device, sync_block)) => (Ok(device), sync_block),
            Err(error) => (Err(error), None),
        };
        Ok(Self { path, descriptor, block_device, sync_block })
    }

    /// The kernel may have a lower limit than `max_request_bytes`.
    pub fn mount(
        self,
        read_only: bool,
        max_request_bytes: usize,
    ) -> Result<(Device, Mounted, Option<StandIn>)> {
        let page_limit = raise_page_limit().min(max_request_bytes / rustix::param::page_size());
        let options = format!("default_permissions,max_read={MAX_DATA_BYTES}");
        // A read-only mount has nothing to sync.
        let as_block = (!read_only).then(|| self.mount_as_block(&options));
        let mounted = match as_block {
            Some(Ok(())) => Ok(()),
            _ => self.mount_directly(PLAIN_TYPE, &options, read_only),
        };
        let descriptor = match mounted {
            Ok(()) => Ok(self.descriptor),
            Err(Errno::PERM | Errno::ACCESS) => mount_through_helper(&self.path, &options, read_only),
            Err(error) => Err(error.into()),
        };
        let descriptor = descriptor.with_context(|| format!("cannot mount on {}", self.path.display()))?;
        let mounted = Mounted { device: DeviceNumber::at(CWD, &self.path).ok(), path: Some(self.path) };
        let mut mappings = SharedMappings::Refused;
        let device = Device::negotiate(descriptor, page_limit, |minor| {
            mappings = match read_only || minor >= SOUND_MAPPINGS_MINOR {
                true => SharedMappings::Work,
                false => SharedMappings::of_this_kernel()
                    .inspect_err(|error| tracing::warn!("{error:#}"))
                    .unwrap_or(SharedMappings::Broken),
            };
            mappings == SharedMappings::Work
        })?;
        mappings.advice().inspect(|advice| tracing::warn!("{advice}"));
        let sync_block = self.sync_block.filter(|_| matches!(as_block, Some(Ok(()))));
        if let Some(Err(error)) = as_block {
            tracing::info!("the mount cannot have the type fuseblk: {error:#}");
        }
        Ok((device, mounted, sync_block))
    }

    fn mount_as_block(&self, options: &str) -> Result<()> {
        let device = self.block_device.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        let options = format!("{options},blksize={}", rustix::param::page_size());
        device.named(SOURCE, || self.mount_directly(BLOCK_TYPE, &options, false))
    }

    fn mount_directly(&self, kind: &str, options: &str, read_only: bool) -> rustix::io::Result<()> {
        let (descriptor, uid, gid) = (self.descriptor.as_raw_fd(), geteuid().as_raw(), getegid().as_raw());
        let data =
            format!("{options},allow_other,fd={descriptor},rootmode=40000,user_id={uid},group_id={gid}");
        let data = CString::new(data).map_err(|_| Errno::INVAL)?;
        let mut flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
        flags.set(MountFlags::RDONLY, read_only);
        rustix::mount::mount(SOURCE, &self.path, kind, flags, data.as_c_str())
    }
}

impl Mounted {
    /// What another process has mounted.
    pub fn inherit(path: PathBuf, device: DeviceNumber) -> Self {
        Self { path: Some(path), device: Some(device) }
    }

    pub fn path(&self) -> &Path {
        self.path.as_deref().expect("only `forget` removes the path")
    }

    pub fn device_number(&self) -> std::io::Result<DeviceNumber> {
        self.device.map_or_else(|| DeviceNumber::at(CWD, self.path()), Ok)
    }

    pub fn read_ahead_setting(&self) -> Option<ReadAheadSetting> {
        let complain = |error: &std::io::Error| {
            tracing::info!(
                "page faults in all files will read the same amount, as read_ahead_kb cannot be set: {error}"
            )
        };
        self.device_number().and_then(ReadAheadSetting::open).inspect_err(complain).ok()
    }

    /// Someone else has unmounted it, and another file system may be there by now.
    pub fn forget(mut self) {
        self.path = None;
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        let Some(path) = self.path.as_deref().filter(|path| is_catena(path)) else { return };
        if self.device.zip(DeviceNumber::at(CWD, path).ok()).is_some_and(|(own, found)| own != found) {
            return;
        }
        if is_mounted_as(path, BLOCK_TYPE) {
            // There may be no serving process to answer the kernel.
            let _ = hold_until_exit(path);
        }
        if let Err(error) = unmount(path) {
            tracing::warn!("{error:#}");
        }
    }
}

/// Whether this process may use FUSE, and if not, what to do.
pub fn check_device() -> Result<()> {
    open_device().map(drop)
}

pub(super) fn open_device() -> Result<OwnedFd> {
    let opened = OpenOptions::new().read(true).write(true).open(DEVICE);
    opened.map(OwnedFd::from).map_err(|error| {
        let advice = match Errno::from_io_error(&error) {
            Some(Errno::ACCESS) => "run as root, or have root run `chmod 666 /dev/fuse`",
            Some(Errno::PERM) => "start the container with `--device /dev/fuse --cap-add SYS_ADMIN`",
            _ => {
                "load FUSE with `modprobe fuse`, or start the container with \
                 `--device /dev/fuse --cap-add SYS_ADMIN`"
            }
        };
        anyhow!("cannot open {DEVICE}: {error}; {advice}")
    })
}

fn is_catena(path: &Path) -> bool {
    FILE_SYSTEM_TYPES.iter().any(|kind| is_mounted_as(path, kind))
}

fn is_mounted_as(path: &Path, kind: &str) -> bool {
    let escaped = path.to_string_lossy().replace('\\', "\\134").replace(' ', "\\040");
    let mounts = std::fs::read("/proc/self/mounts").unwrap_or_default();
    String::from_utf8_lossy(&mounts).contains(&format!(" {escaped} {kind} "))
}

/// Detaches at once; files that are still open keep the connection until they are closed.
fn unmount(path: &Path) -> Result<()> {
    match rustix::mount::unmount(path, UnmountFlags::DETACH) {
        Err(Errno::PERM) => run_helper(Command::new(HELPER).args(["-u", "-z", "--"]).arg(path)),
        outcome => Ok(outcome?),
    }
    .with_context(|| format!("cannot unmount {}", path.display()))
}

fn mount_through_helper(path: &Path, options: &str, read_only: bool) -> Result<OwnedFd> {
    let mut options = format!("{options},fsname=catena,subtype=catena,noatime");
    options += if read_only { ",ro" } else { "" };
    let settings = std::fs::read_to_string("/etc/fuse.conf").unwrap_or_default();
    if settings.lines().any(|line| line.trim() == "user_allow_other") {
        options += ",allow_other";
    } else {
        tracing::info!("only this user can use the mount, as /etc/fuse.conf lacks user_allow_other");
    }
    // The helper sends the device back over the socket that the variable names: here, its standard input.
    let (ours, theirs) = UnixStream::pair()?;
    let mut command = Command::new(HELPER);
    command.args(["-o", &options, "--"]).arg(path).env("_FUSE_COMMFD", "0").stdin(OwnedFd::from(theirs));
    run_helper(&mut command)
        .context("this process may not mount by itself (in a container, that takes `--cap-add SYS_ADMIN`)")?;
    drop(command);
    receive_descriptor(&ours)
}

fn run_helper(command: &mut Command) -> Result<()> {
    match command.stdout(Stdio::null()).output() {
        Ok(output) if output.status.success() => Ok(()),
        Ok(output) => bail!("{}", String::from_utf8_lossy(&output.stderr).trim()),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            bail!("{HELPER} is missing; install it with `apt-get install fuse3`, or run as root")
        }
        Err(error) => bail!("cannot run {HELPER}: {error}"),
    }
}

fn receive_descriptor(socket: &UnixStream) -> Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    descriptor.with_context(|| format!("{HELPER} did not hand over {DEVICE}"))
}
