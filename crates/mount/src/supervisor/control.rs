//! The socket through which `catena remount` asks a supervisor to replace its serving process.
//!
//! The socket is in the abstract namespace, so it needs no directory and leaves no file behind. Anyone can bind a name
//! there. So the name is the mount's device number followed by a random part, which the caller finds in
//! `/proc/net/unix`, and each side checks the other's user.
//!
//! A remount makes the supervisor run any program, and the caller's user does not show that it may ask for that: root
//! in a container that shares the host's network can connect too. So the supervisor holds a *key*, an empty memory file
//! with the socket's name, and the caller must open it through `/proc/PID/fd` and send it along. The kernel allows that
//! only to a process that can see the supervisor, and has at least its privileges.
//!
//! Any user can have a mount of Catena's type, and root runs `catena remount --all` at every upgrade. So the caller
//! trusts nothing that it finds in `/proc` by its name alone, and takes no descriptor from a supervisor. Root in a container can
//! make a socket and a key of its own, so the caller prefers the key whose process holds the mount's `/dev/fuse`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{
    AtFlags, CWD, FileType, MemfdFlags, Mode, OFlags, StatxFlags, fcntl_get_seals, fstat, memfd_create, statx,
};
use rustix::io::Errno;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{Pid, geteuid};
use rustix::thread::capabilities;
use serde::{Deserialize, Serialize};

use super::process::is_readable;
use super::protocol::Channel;
use crate::fuse::{DeviceNumber, FILE_SYSTEM_TYPES, with_deadline};

const MAX_WAITING_CALLERS: i32 = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than all the limits on a remount's steps together. Without it, a stopped supervisor, which any user can have,
/// would hold up the installation of a package for ever.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(180);

/// A request to replace a mount's serving process. Later releases may add optional fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remount {
    /// The absolute path of the `catena` program to run.
    pub binary: PathBuf,
    /// Flags of `catena mount`, which override those that the mount has now.
    pub flags: Vec<String>,
}

/// Listens for callers.
pub struct Listener {
    socket: OwnedFd,
    key: OwnedFd,
}

/// Someone who is allowed to remount, and waits for the outcome.
pub struct Caller(Channel);

impl Listener {
    pub fn bind(device: DeviceNumber) -> Result<Self> {
        let name = format!("{}{:016x}", name_prefix(device), RandomState::new().hash_one(()));
        let socket = new_socket(SocketFlags::NONBLOCK)?;
        net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        net::listen(&socket, MAX_WAITING_CALLERS)?;
        Ok(Self { socket, key: memfd_create(name, MemfdFlags::CLOEXEC)? })
    }

    /// Returns a waiting caller's request. Turns away callers who are neither root nor the mount's owner, or lack the key.
    pub fn accept(&self) -> Option<(Caller, Remount)> {
        for _ in 0..MAX_WAITING_CALLERS {
            let caller = Caller(Channel(net::accept_with(&self.socket, SocketFlags::CLOEXEC).ok()?));
            let peer = catena_wire::unix_peer(&caller.0).ok()?;
            if peer.uid != 0 && peer.uid != geteuid().as_raw() {
                caller.answer(&Err(anyhow!("only root and the mount's owner may remount it")));
            } else if is_readable(&caller.0, REQUEST_TIMEOUT)
                && let Ok((request, descriptors)) = caller.0.receive()
            {
                if descriptors.iter().any(|descriptor| self.is_key(descriptor))
                    && has_our_capabilities(peer.pid)
                {
                    return Some((caller, request));
                }
                caller.answer(&Err(anyhow!(
                    "this process may not inspect the mount's supervisor; run it outside any container that the \
                     supervisor is not in, and with at least the supervisor's capabilities"
                )));
            }
        }
        None
    }

    fn is_key(&self, descriptor: &OwnedFd) -> bool {
        // Only a memory file has seals. Asking another file for its attributes could wait for that file's server.
        let identify =
            |file| fcntl_get_seals(file).and_then(|_| fstat(file)).map(|it| (it.st_dev, it.st_ino));
        identify(descriptor).is_ok_and(|found| identify(&self.key) == Ok(found))
    }
}

impl Caller {
    pub fn answer(self, outcome: &Result<()>) {
        // The caller may have gone, and the log says the same.
        let _ = self.0.send(&outcome.as_ref().map_err(|error| format!("{error:#}")), &[]);
    }
}

/// What shows that a process is a mount's supervisor.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    /// It has the mount's `/dev/fuse`, which Linux shows from 6.16 on.
    ThisDevice,
    /// It has `/dev/fuse` open, and is in the caller's PID and user namespaces.
    SomeDeviceHere,
    /// It has `/dev/fuse` open, which containers normally cannot.
    SomeDevice,
    None,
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
        Self::with_bind_mounts().map(Self::in_order)
    }

    /// Root's come first, because a user can have many mounts, and keep the caller waiting for minutes at each.
    fn in_order(mut mounts: Vec<Self>) -> Vec<Self> {
        mounts.sort_by_key(|mount| (mount.owner != 0, mount.device));
        mounts.dedup_by_key(|mount| mount.device);
        mounts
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
        let table = fs::read("/proc/self/mountinfo").context("cannot read /proc/self/mountinfo")?;
        Ok(table.split(|byte| *byte == b'\n').filter_map(Self::parse).collect())
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let path = unescape(line.split(|byte| *byte == b' ').nth(4)?);
        let line = String::from_utf8_lossy(line);
        let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
        let (_, options) =
            FILE_SYSTEM_TYPES.iter().find_map(|kind| line.split_once(&format!(" - {kind} ")))?;
        // The mount's source comes first, and whoever mounted chose it.
        let (_, options) = options.rsplit_once(' ')?;
        let owner = options.split(',').find_map(|option| option.strip_prefix("user_id="))?.parse().ok()?;
        Some(Self { path, device: DeviceNumber(major.parse().ok()?, minor.parse().ok()?), owner })
    }

    /// Returns once the new process serves, with `true`. Returns `false` if no supervisor can be reached: the mount is
    /// dead, belongs to a release without one, or runs in another network namespace.
    pub fn remount(&self, request: &Remount) -> Result<bool> {
        self.remount_within(ANSWER_TIMEOUT, request)
    }

    fn remount_within(&self, limit: Duration, request: &Remount) -> Result<bool> {
        let Some((supervisor, key)) = self.connect(limit)? else { return Ok(false) };
        // A supervisor that refuses this user may have closed the socket already, after sending the reason.
        let _ = supervisor.send(request, key.as_ref().map(AsFd::as_fd).as_slice());
        ensure!(
            is_readable(&supervisor, limit),
            "its supervisor has not answered in {limit:?}; it may be stopped, or be waiting for the cluster after a \
             crash, and may still remount later"
        );
        let outcome: Result<(), String> =
            supervisor.receive_without_descriptors().context("the mount has stopped")?;
        outcome.map_err(anyhow::Error::msg)?;
        ensure!(key.is_some(), "another process has answered in place of its supervisor");
        Ok(true)
    }

    /// Also returns the supervisor's key, if this process can open it. The key is found first, because the supervisor
    /// waits only briefly for the request. Without a key, the supervisor still gives its reason for refusing.
    fn connect(&self, limit: Duration) -> Result<Option<(Channel, Option<OwnedFd>)>> {
        let (listeners, deadline) = (self.listeners()?, Instant::now() + limit);
        let with_keys =
            [Evidence::ThisDevice, Evidence::SomeDeviceHere, Evidence::SomeDevice, Evidence::None]
                .into_iter()
                .flat_map(|evidence| self.keys(&listeners, evidence))
                .map(|(name, key)| (name, Some(key)));
        for (name, key) in with_keys.chain(listeners.iter().map(|(name, _)| (name.clone(), None))) {
            // Any user can fill the socket's queue, so this waits for a place in it.
            let (socket, left) =
                (new_socket(SocketFlags::empty())?, deadline.saturating_duration_since(Instant::now()));
            set_socket_timeout(&socket, Timeout::Send, Some(left.max(Duration::from_micros(1))))?;
            match self.connect_to_owner(&socket, &name) {
                Ok(_) => return Ok(Some((Channel(socket), key))),
                Err(Errno::AGAIN) => {
                    bail!("its supervisor has accepted no connection in {limit:?}; it may be stopped")
                }
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// The name and the process of each socket that may be the supervisor's, and has room in its queue.
    fn listeners(&self) -> Result<Vec<(String, libc::pid_t)>> {
        let sockets = fs::read("/proc/net/unix").context("cannot read /proc/net/unix")?;
        let (sockets, prefix) = (String::from_utf8_lossy(&sockets), name_prefix(self.device));
        let names = sockets.lines().filter_map(|line| Some(line.split_once(" @")?.1));
        let mut listeners = Vec::new();
        for name in BTreeSet::from_iter(names.filter(|name| name.starts_with(&prefix))) {
            // Not blocking, so that another user's socket with a full queue cannot hold this up.
            if let Ok(process) = self.connect_to_owner(&new_socket(SocketFlags::NONBLOCK)?, name) {
                listeners.push((name.into(), process));
            }
        }
        Ok(listeners)
    }

    /// Returns the listening process. Fails if that is not the mount's owner's.
    fn connect_to_owner(&self, socket: &OwnedFd, name: &str) -> rustix::io::Result<libc::pid_t> {
        net::connect(socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        catena_wire::unix_peer(socket)
            .ok()
            .filter(|peer| peer.uid == self.owner)
            .map(|peer| peer.pid)
            .ok_or(Errno::PERM)
    }

    /// The keys that the mount's owner has made for this mount, in processes with this `evidence`, each with its socket's
    /// name. The processes of `listeners` are searched first. They are the wrong ones if `/proc` belongs to another PID
    /// namespace.
    fn keys(
        &self,
        listeners: &[(String, libc::pid_t)],
        evidence: Evidence,
    ) -> impl Iterator<Item = (String, OwnedFd)> {
        let likely = BTreeSet::from_iter(listeners.iter().map(|(_, process)| format!("/proc/{process}")));
        let processes = likely.into_iter().map(PathBuf::from).chain(entries("/proc".into()));
        processes.flat_map(move |process| {
            let links = entries(process.join("fd")).filter(|link| self.key_name(link).is_some());
            let mut keys = links.filter_map(|link| self.open_key(&link)).peekable();
            let is_wanted = keys.peek().is_some() && self.evidence_in(&process) == evidence;
            is_wanted.then_some(keys).into_iter().flatten()
        })
    }

    fn evidence_in(&self, process: &Path) -> Evidence {
        let DeviceNumber(major, minor) = self.device;
        let connection = format!("fuse_connection:\t{}", u64::from(major) << 20 | u64::from(minor));
        let devices = Vec::from_iter(entries(process.join("fd")).filter(|link| is_fuse_device(link)));
        if devices.is_empty() {
            return Evidence::None;
        }
        let notes = process.join("fdinfo");
        let names_this_mount = move |link: &PathBuf| {
            let text = link.file_name().and_then(|number| fs::read_to_string(notes.join(number)).ok());
            text.is_some_and(|text| text.lines().any(|line| line == connection))
        };
        // The descriptor may be another by now, which can take for ever to describe.
        match with_deadline(move || devices.iter().any(names_this_mount)) {
            Some(true) => Evidence::ThisDevice,
            _ if shares_namespaces(process) => Evidence::SomeDeviceHere,
            _ => Evidence::SomeDevice,
        }
    }

    /// The name in a link of `/proc/PID/fd`, if it looks like that of one of this mount's keys.
    fn key_name(&self, link: &Path) -> Option<String> {
        let target = fs::read_link(link).ok()?;
        let name = target.to_str()?.strip_prefix("/memfd:")?.strip_suffix(" (deleted)")?;
        name.starts_with(&name_prefix(self.device)).then(|| name.into())
    }

    /// With a bind mount in a namespace of her own, a user can give any file the path of a key. So the file is really
    /// opened only once it is known to be a memory file of the mount's owner.
    fn open_key(&self, link: &Path) -> Option<(String, OwnedFd)> {
        // This asks no file system's server, which might never answer.
        let describe = |file: &OwnedFd| {
            let found =
                statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::UID).ok()?;
            Some((DeviceNumber(found.stx_dev_major, found.stx_dev_minor), found.stx_uid))
        };
        let (memory_device, _) = describe(&memfd_create("sample", MemfdFlags::CLOEXEC).ok()?)?;
        let found = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        describe(&found).filter(|&found| found == (memory_device, self.owner))?;
        // The first link may lead to another file by now.
        let link = PathBuf::from(format!("/proc/self/fd/{}", found.as_raw_fd()));
        let name = self.key_name(&link)?;
        Some((name, fs::File::options().read(true).custom_flags(libc::O_NONBLOCK).open(link).ok()?.into()))
    }
}

fn entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// `CAP_SYS_PTRACE` alone would open the key. A caller that has no ID here, and yet sees this process, is in an outer PID
/// namespace, and so on the host of this container.
fn has_our_capabilities(caller: libc::pid_t) -> bool {
    let permitted = |process| capabilities(process).map(|sets| sets.permitted);
    Pid::from_raw(caller).is_none_or(|caller| {
        matches!((permitted(Some(caller)), permitted(None)), (Ok(theirs), Ok(ours)) if theirs.contains(ours))
    })
}

fn shares_namespaces(process: &Path) -> bool {
    ["ns/pid", "ns/user"].into_iter().all(|kind| {
        let [theirs, ours] = [process, Path::new("/proc/self")].map(|it| fs::read_link(it.join(kind)).ok());
        theirs == ours
    })
}

fn is_fuse_device(link: &Path) -> bool {
    const FUSE_DEVICE: (u32, u32) = (10, 229);
    statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).is_ok_and(|found| {
        let is_device = FileType::from_raw_mode(found.stx_mode.into()) == FileType::CharacterDevice;
        is_device && (found.stx_rdev_major, found.stx_rdev_minor) == FUSE_DEVICE
    })
}

fn name_prefix(DeviceNumber(major, minor): DeviceNumber) -> String {
    format!("catena-mount/{major}:{minor}/")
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
        let forged = RunningMount::parse(b"92 25 0:54 / /mnt rw - fuse.catena a,user_id=0,b rw,user_id=17");
        assert_eq!(forged.unwrap().owner, 17);
    }

    #[test]
    fn no_users_mount_is_remounted_before_roots() {
        let mount =
            |(minor, owner)| RunningMount { path: PathBuf::new(), device: DeviceNumber(0, minor), owner };
        let mounts = RunningMount::in_order([(52, 0), (51, 17), (52, 0)].map(mount).into());
        assert_eq!(Vec::from_iter(mounts.iter().map(|mount| mount.owner)), [0, 17]);
    }

    #[test]
    fn a_caller_needs_the_key_itself_and_not_a_file_of_that_name() {
        let device = DeviceNumber(u32::MAX, std::process::id());
        let listener = Listener::bind(device).unwrap();
        let mount = RunningMount { path: PathBuf::new(), device, owner: geteuid().as_raw() };
        // Supervisors of release 0.3.0 may still be running, so this text must stay a valid request.
        let request: serde_json::Value = r#"{"binary":"/bin/true","flags":["-v"]}"#.parse().unwrap();
        let is_accepted = |choose: fn(OwnedFd) -> Option<OwnedFd>| {
            let (supervisor, key) = mount.connect(ANSWER_TIMEOUT).unwrap().unwrap();
            supervisor.send(&request, choose(key.unwrap()).as_ref().map(AsFd::as_fd).as_slice()).unwrap();
            listener
                .accept()
                .inspect(|(_, got)| assert_eq!(serde_json::to_value(got).unwrap(), request))
                .is_some()
        };
        let forge = |key: OwnedFd| {
            let link = fs::read_link(format!("/proc/self/fd/{}", key.as_raw_fd())).unwrap();
            let name = link.to_str()?.strip_prefix("/memfd:")?.strip_suffix(" (deleted)")?;
            Some(memfd_create(name, MemfdFlags::CLOEXEC).unwrap())
        };
        assert_eq!([is_accepted(Some), is_accepted(|_| None), is_accepted(forge)], [true, false, false]);
    }

    #[test]
    fn a_supervisor_whose_queue_is_full_is_not_taken_for_dead() {
        let device = DeviceNumber(u32::MAX - 2, std::process::id());
        let listener = Listener::bind(device).unwrap();
        let address = net::getsockname(&listener.socket).unwrap();
        while net::connect(new_socket(SocketFlags::NONBLOCK).unwrap(), &address).is_ok() {}
        let mount = RunningMount { path: PathBuf::new(), device, owner: geteuid().as_raw() };
        let request = Remount { binary: "/bin/true".into(), flags: Vec::new() };
        let error = mount.remount_within(Duration::from_millis(10), &request).unwrap_err();
        assert!(error.to_string().contains("has accepted no connection"), "{error}");
    }

    #[test]
    fn the_supervisor_may_drop_a_connection_from_before_the_search_for_the_key() {
        let device = DeviceNumber(u32::MAX - 3, std::process::id());
        let listener = Listener::bind(device).unwrap();
        let mount = RunningMount { path: PathBuf::new(), device, owner: geteuid().as_raw() };
        let (supervisor, key) = mount.connect(ANSWER_TIMEOUT).unwrap().unwrap();
        drop(net::accept(&listener.socket).unwrap());
        let request = Remount { binary: "/bin/true".into(), flags: Vec::new() };
        supervisor.send(&request, &[key.unwrap().as_fd()]).unwrap();
        assert!(listener.accept().is_some());
    }

    #[test]
    fn a_supervisor_that_never_answers_does_not_hang_its_caller() {
        let device = DeviceNumber(u32::MAX - 1, std::process::id());
        let _stopped = Listener::bind(device).unwrap();
        let mount = RunningMount { path: PathBuf::new(), device, owner: geteuid().as_raw() };
        let request = Remount { binary: "/bin/true".into(), flags: Vec::new() };
        let error = mount.remount_within(Duration::from_millis(10), &request).unwrap_err();
        assert!(error.to_string().contains("has not answered"), "{error}");
    }
}
