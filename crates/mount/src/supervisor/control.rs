//! The socket through which `catena remount` asks a supervisor to replace its serving process.
//!
//! The socket is in the abstract namespace, so it needs no directory and leaves no file behind. Anyone can bind a name
//! there. So the name is the mount's device number followed by a random part, which the caller finds in
//! `/proc/net/unix`, and each side checks the other's user.

use std::ffi::OsString;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::process::is_readable;
use super::protocol::Channel;
use crate::fuse::{DeviceNumber, FILE_SYSTEM_TYPE};

const MAX_WAITING_CALLERS: i32 = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// A request to replace a mount's serving process. Later releases may add optional fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remount {
    /// The absolute path of the `catena` program to run.
    pub binary: PathBuf,
    /// Flags of `catena mount`, which override those that the mount has now.
    pub flags: Vec<String>,
}

/// Listens for callers.
pub struct Listener(OwnedFd);

/// Someone who is allowed to remount, and waits for the outcome.
pub struct Caller(Channel);

impl Listener {
    pub fn bind(device: DeviceNumber) -> Result<Self> {
        let name = format!("{}{:016x}", name_prefix(device), RandomState::new().hash_one(()));
        let socket = new_socket(SocketFlags::NONBLOCK)?;
        net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        net::listen(&socket, MAX_WAITING_CALLERS)?;
        Ok(Self(socket))
    }

    /// Returns a waiting caller's request, and turns away callers who are neither root nor the mount's owner.
    pub fn accept(&self) -> Option<(Caller, Remount)> {
        for _ in 0..MAX_WAITING_CALLERS {
            let caller = Caller(Channel(net::accept_with(&self.0, SocketFlags::CLOEXEC).ok()?));
            let user = peer_user(&caller.0).ok()?;
            if user != 0 && user != geteuid().as_raw() {
                caller.answer(&Err(anyhow!("only root and the mount's owner may remount it")));
            } else if is_readable(&caller.0, REQUEST_TIMEOUT) {
                return caller.0.receive().ok().map(|(request, _)| (caller, request));
            }
        }
        None
    }
}

impl Caller {
    pub fn answer(self, outcome: &Result<()>) {
        // The caller may have gone, and the log says the same.
        let _ = self.0.send(&outcome.as_ref().map_err(|error| format!("{error:#}")), &[]);
    }
}

/// A Catena mount on this host, seen from another process.
pub struct RunningMount {
    /// One of the places where it is mounted.
    pub path: PathBuf,
    device: DeviceNumber,
    owner: u32,
}

impl RunningMount {
    /// The mounts in this mount namespace. One that has bind mounts is listed once.
    pub fn all() -> Result<Vec<Self>> {
        let mut mounts = Self::with_bind_mounts()?;
        mounts.sort_by_key(|mount| mount.device);
        mounts.dedup_by_key(|mount| mount.device);
        Ok(mounts)
    }

    /// The mount on `path`. Sends no request to the mount if `path` is absolute and has no symbolic links.
    pub fn at(path: &Path) -> Result<Self> {
        let find = |path: &Path| Ok(Self::with_bind_mounts()?.into_iter().rfind(|mount| mount.path == path));
        let found = match find(&std::path::absolute(path)?)? {
            None => path.canonicalize().map_or(anyhow::Ok(None), |path| find(&path))?,
            found => found,
        };
        found.with_context(|| format!("Catena is not mounted on {}", path.display()))
    }

    fn with_bind_mounts() -> Result<Vec<Self>> {
        let table = std::fs::read("/proc/self/mountinfo").context("cannot read /proc/self/mountinfo")?;
        Ok(table.split(|byte| *byte == b'\n').filter_map(Self::parse).collect())
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let path = unescape(line.split(|byte| *byte == b' ').nth(4)?);
        let line = String::from_utf8_lossy(line);
        let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
        let (_, options) = line.split_once(&format!(" - {FILE_SYSTEM_TYPE} "))?;
        let owner = options.split(',').find_map(|option| option.strip_prefix("user_id="))?.parse().ok()?;
        Some(Self { path, device: DeviceNumber(major.parse().ok()?, minor.parse().ok()?), owner })
    }

    /// Returns once the new process serves, with `true`. Returns `false` if no supervisor can be reached: the mount is
    /// dead, belongs to a release without one, or runs in another network namespace.
    pub fn remount(&self, request: &Remount) -> Result<bool> {
        let Some(supervisor) = self.connect()? else { return Ok(false) };
        // A supervisor that refuses this user may have closed the socket already, after sending the reason.
        let _ = supervisor.send(request, &[]);
        let (outcome, _) = supervisor.receive::<Result<(), String>>().context("the mount has stopped")?;
        outcome.map(|()| true).map_err(anyhow::Error::msg)
    }

    fn connect(&self) -> Result<Option<Channel>> {
        let sockets = std::fs::read("/proc/net/unix").context("cannot read /proc/net/unix")?;
        let (sockets, prefix) = (String::from_utf8_lossy(&sockets), name_prefix(self.device));
        let names = sockets.lines().filter_map(|line| Some(line.split_once(" @")?.1));
        for name in names.filter(|name| name.starts_with(&prefix)) {
            // Not blocking, so that another user's socket with a full queue cannot hold this up.
            let socket = new_socket(SocketFlags::NONBLOCK)?;
            if net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?).is_ok()
                && peer_user(&socket)? == self.owner
            {
                rustix::io::ioctl_fionbio(&socket, false)?;
                return Ok(Some(Channel(socket)));
            }
        }
        Ok(None)
    }
}

fn name_prefix(DeviceNumber(major, minor): DeviceNumber) -> String {
    format!("catena-mount/{major}:{minor}/")
}

/// Rustix cannot return the credentials of a peer outside this PID namespace, whose process ID is zero.
fn peer_user(socket: impl AsFd) -> std::io::Result<u32> {
    let (mut peer, socket) =
        (libc::ucred { pid: 0, uid: u32::MAX, gid: u32::MAX }, socket.as_fd().as_raw_fd());
    let mut length = size_of_val(&peer) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `peer`.
    match unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &raw mut length)
    } {
        0 => Ok(peer.uid),
        _ => Err(std::io::Error::last_os_error()),
    }
}

fn new_socket(flags: SocketFlags) -> rustix::io::Result<OwnedFd> {
    net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC | flags, None)
}

/// In `mountinfo`, white space and backslashes are a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|byte| *byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |value, digit| value << 3 | digit & 7));
        bytes.extend_from_slice(rest);
    }
    OsString::from_vec(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_catena_mounts_are_found_with_their_owners() {
        let line = br"90 25 0:52 / /my\040data rw shared:7 - fuse.catena catena rw,user_id=17,group_id=0";
        let mount = RunningMount::parse(line).unwrap();
        assert_eq!(
            (mount.path.to_str(), mount.device, mount.owner),
            (Some("/my data"), DeviceNumber(0, 52), 17)
        );
        assert!(RunningMount::parse(b"91 25 0:53 / /mnt rw - fuse.sshfs host rw,user_id=0").is_none());
    }
}
