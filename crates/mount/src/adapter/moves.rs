//! Makes the kernel move its record of a directory that another host has moved, so that `..` leads to the new parent.
//!
//! Only a lookup in the new parent can do that. But each path that starts in the directory begins with a `GETATTR` for
//! it, and the kernel reads `..` after the reply. So before replying, a thread of the mount makes that lookup itself.
//! If it fails, [`super::parents`] refuses the path.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use catena_client::{Attributes, Client, InodeId, Kind, VolumeId};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};

use super::attributes::entry_reply;
use super::{Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::own_calls::close_descriptors_except;
use crate::fuse::own_mount::open_root;
use crate::kernel::nodes::{Dentry, MAX_MOVE_DEPTH, Nodes, ROOT_NODE};

/// The kernel gives `ESTALE` if a rename on this host holds a lock that the move needs.
const MAX_ATTEMPTS: usize = 50;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(2);

/// Makes one move at a time.
pub struct Mover {
    client: Client,
    nodes: Arc<Nodes>,
    turn: Mutex<()>,
    current: Mutex<Option<Move>>,
}

/// What the mover's thread is doing.
struct Move {
    thread: u32,
    node: u64,
    parent: InodeId,
    name: Vec<u8>,
    /// The dentry for which the node has been returned.
    returned_for: Option<Dentry>,
}

/// A directory's parent. A removed directory has none.
enum Place {
    /// The kernel needs no correction.
    Known(Option<InodeId>),
    /// The kernel has another parent.
    Moved(InodeId),
}

impl Mover {
    pub fn new(client: Client, nodes: Arc<Nodes>) -> Self {
        Self { client, nodes, turn: Mutex::default(), current: Mutex::default() }
    }

    /// The directory's node, if this lookup is the one that moves it.
    fn take_lookup(&self, header: InHeader, parent_node: u64, name: &[u8]) -> Option<u64> {
        let mut current = self.current.lock();
        let is_meant =
            |it: &&mut Move| (it.thread, it.parent.0, &*it.name) == (header.pid, header.node, name);
        let current = current.as_mut().filter(is_meant)?;
        current.returned_for = Some(self.nodes.dentry(parent_node, name));
        Some(current.node)
    }

    fn is_own(&self, thread: u32) -> bool {
        self.current.lock().as_ref().is_some_and(|current| current.thread == thread)
    }

    fn place(&self, node: u64) -> Result<Place> {
        let Some(known) = self.nodes.parent_node(node).map(|it| self.nodes.inode(it)) else {
            return Ok(Place::Known(None));
        };
        let inode = self.nodes.inode(node);
        // The name is usually cached, which `..` never is.
        if VolumeId::of(inode) != VolumeId::of(known) || self.known_name(node, known)?.is_some() {
            return Ok(Place::Known(Some(known)));
        }
        Ok(match self.find(inode, b"..")?.filter(|&found| found != inode) {
            Some(found) if found != known => Place::Moved(found),
            found => Place::Known(found),
        })
    }

    /// The name of `node`, if that is still its name in `parent`.
    fn known_name(&self, node: u64, parent: InodeId) -> Result<Option<Vec<u8>>> {
        let Some(dentry) = self.nodes.first_dentry(node).filter(|it| it.parent == parent) else {
            return Ok(None);
        };
        Ok((self.find(parent, &dentry.name)? == Some(self.nodes.inode(node))).then(|| dentry.name.into()))
    }

    fn find(&self, directory: InodeId, name: &[u8]) -> Result<Option<InodeId>> {
        match self.client.lookup(directory, name).errno() {
            Err(Errno::NOENT | Errno::STALE) => Ok(None),
            found => found.map(|found| Some(found.inode)),
        }
    }

    fn listed_name(&self, inode: InodeId, parent: InodeId) -> Result<Vec<u8>> {
        let (handle, mut name) = (self.client.opendir(parent).errno()?, None);
        let listed = self.client.readdir(handle, 0, |entry| {
            if entry.inode == inode {
                name = Some(entry.name.to_vec());
            }
            name.is_none()
        });
        listed.and(self.client.release(handle)).errno()?;
        name.ok_or(Errno::STALE)
    }

    /// The directory's parent, and its name there.
    fn place_of(&self, inode: InodeId) -> Result<(InodeId, Vec<u8>)> {
        for node in self.nodes.all(inode) {
            if let Some(parent) = self.nodes.first_dentry(node).map(|dentry| dentry.parent)
                && let Some(name) = self.known_name(node, parent)?
            {
                return Ok((parent, name));
            }
        }
        // A directory may have been moved out of the mount's reach.
        let parent = self.find(inode, b"..")?.filter(|&it| it != inode).ok_or(Errno::XDEV)?;
        Ok((parent, self.listed_name(inode, parent)?))
    }

    /// The names that lead from a directory up to the mount's root.
    fn names_above(&self, mut inode: InodeId) -> Result<Vec<Vec<u8>>> {
        let mut names = Vec::new();
        while inode != self.nodes.inode(ROOT_NODE) {
            if names.len() == MAX_MOVE_DEPTH {
                return Err(Errno::LOOP);
            }
            let (parent, name) = self.place_of(inode)?;
            names.push(name);
            inode = parent;
        }
        Ok(names)
    }

    fn open(&self, names: &[Vec<u8>]) -> Result<OwnedFd> {
        names.iter().rev().try_fold(open_root()?, |directory, name| open_child(&directory, name))
    }

    /// Returns the parent. Fails with `ESTALE` if another attempt may work.
    fn attempt(&self, node: u64) -> Result<Option<InodeId>> {
        let parent = match self.place(node)? {
            Place::Known(parent) => return Ok(parent),
            Place::Moved(parent) => parent,
        };
        // If the new name has a node of its own by now, processes may be using that. The old node then gets a name that
        // does not exist, which is enough for `..`.
        let is_name_taken = self.nodes.has_other_node_in(node, parent);
        let name = if is_name_taken {
            format!(".catena-moved-{node:x}").into()
        } else {
            self.listed_name(self.nodes.inode(node), parent)?
        };
        let names = self.names_above(parent)?;
        let dentry = without_descriptors(|| self.look_up(node, parent, &names, name, is_name_taken))?;
        // Saving the node can need the recovery table's descriptor.
        self.nodes.end_move(node, dentry, !is_name_taken);
        Ok(Some(parent))
    }

    /// Has the kernel find `node` as `name` in `parent`, which `names` lead to. Returns the node's new dentry.
    fn look_up(
        &self,
        node: u64,
        parent: InodeId,
        names: &[Vec<u8>],
        name: Vec<u8>,
        is_name_taken: bool,
    ) -> Result<Dentry> {
        let thread = rustix::thread::gettid().as_raw_pid() as u32;
        *self.current.lock() = Some(Move { thread, node, parent, name: name.clone(), returned_for: None });
        let moved = self.open(names).and_then(|directory| open_child(&directory, &name).map(|_| directory));
        let Move { returned_for, .. } = self.current.lock().take().expect("it was just set");
        let directory = moved.map_err(|errno| if errno == Errno::NOENT { Errno::STALE } else { errno })?;
        let dentry = returned_for.ok_or(Errno::XDEV)?;
        if is_name_taken {
            // The kernel drops the name, so that `getcwd` fails instead of showing it.
            let _ = open_child(&directory, &name);
        }
        Ok(dentry)
    }

    /// Returns `None` if it is worth trying again later, and otherwise the parent, if the kernel knows it now.
    fn run(&self, node: u64) -> Option<Option<InodeId>> {
        let _turn = self.turn.lock();
        for _ in 0..MAX_ATTEMPTS {
            match self.attempt(node) {
                Err(Errno::STALE) => std::thread::sleep(ATTEMPT_INTERVAL),
                Err(errno) => {
                    tracing::info!(
                        "the kernel keeps the old parent of a directory that another host moved: {errno}"
                    );
                    return Some(None);
                }
                Ok(parent) => return Some(parent),
            }
        }
        None
    }
}

/// Runs `work` on a thread that does not share this process's descriptors.
fn without_descriptors<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let run = || close_descriptors_except(None).and_then(|()| work());
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("move".into()).spawn_scoped(scope, run);
        thread.map_err(|_| Errno::STALE)?.join().expect("a lookup does not panic")
    })
}

fn open_child(directory: &OwnedFd, name: &[u8]) -> Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    // `EINTR` means that this host is renaming the directory.
    rustix::fs::openat(directory, OsStr::from_bytes(name), flags, Mode::empty())
        .map_err(|errno| if errno == Errno::INTR { Errno::STALE } else { errno })
}

impl Adapter {
    /// Call before `GETATTR` is answered with `found`, unless its thread has just looked the node up. Returns the
    /// directory's parent, if it has had to be checked and the kernel knows it.
    pub(super) fn correct_parent(
        &self,
        node: u64,
        header: InHeader,
        found: &Attributes,
    ) -> Result<Option<InodeId>> {
        let is_linked_directory = found.kind == Kind::Directory && found.links > 0;
        // A move changes the directory's `ctime`.
        if !is_linked_directory
            || self.mover.is_own(header.pid)
            || !self.nodes.may_have_moved(node, found.changed)
        {
            return Ok(None);
        }
        let mover = self.mover.clone();
        let outcome = match mover.place(node)? {
            // The caller may hold a lock that the move needs.
            Place::Moved(_) => self.directory_waits.run_for(header.uid, move || mover.run(node)),
            Place::Known(parent) => Some(parent),
        };
        if outcome.is_some() {
            self.nodes.note_place_checked(node, Some(found.changed));
        }
        Ok(outcome.flatten())
    }

    /// The reply to a lookup, if it is the one that moves a directory.
    pub(super) fn lookup_for_move(
        &self,
        header: InHeader,
        parent: u64,
        name: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let Some(node) = self.mover.take_lookup(header, parent, name) else { return Ok(None) };
        let attributes = self.client.getattr(self.nodes.inode(node)).errno()?;
        self.nodes.begin_move(node).ok_or(Errno::NOENT)?;
        self.apply_owners(node, header, &attributes);
        Ok(Some(entry_reply(node, attributes)))
    }

    /// Whether the directory `node` is now in another directory than the kernel believes.
    pub(super) fn has_left(&self, node: u64) -> Result<bool> {
        Ok(matches!(self.mover.place(node)?, Place::Moved(_)))
    }
}
