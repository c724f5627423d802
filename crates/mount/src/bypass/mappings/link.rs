//! The mount's end of a [link](catena_bypass::mappings) to one process. Nothing that the process does is trusted, and nothing
//! here waits for it.

use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_bypass::mappings::userfaults::UserFaults;
use catena_bypass::mappings::{Board, SLOTS};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::io::{Errno, Result};
use rustix::net::{AddressFamily, SendFlags, Shutdown, SocketFlags, SocketType, send, shutdown, socketpair};

use super::arenas::{ARENA_BYTES, Arena, Arenas};
use super::frames::FRAME;
use super::mapping::Mapping;
use super::runs::Habits;
use crate::bypass::descriptors::send_over;

pub struct Link {
    pub process: Arc<Process>,
    mappings: Mutex<Vec<Arc<Mapping>>>,
}

/// What a link's mappings share.
pub struct Process {
    pub faults: UserFaults,
    pub arena: Arena,
    pub board: Board,
    pub habits: Mutex<Habits>,
    /// Its end tells the library that no thread here can show a page any more.
    socket: OwnedFd,
    unused_from: AtomicU64,
}

impl Process {
    pub fn take_positions(&self, length: u64) -> Option<Range<u64>> {
        let advance = |start: u64| start.checked_add(length).filter(|&end| end <= ARENA_BYTES);
        self.unused_from.fetch_update(Relaxed, Relaxed, advance).ok().map(|start| start..start + length)
    }

    /// Has the library look for revoked mappings. If the socket is full, it is going to anyway.
    pub fn ring(&self) {
        let _ = send(&self.socket, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    }

    fn has_hung_up(&self) -> bool {
        let mut socket = [PollFd::new(&self.socket, PollFlags::HUP)];
        poll(&mut socket, Some(&Timespec::default())) == Ok(1)
    }
}

impl Link {
    /// Sends the process its arena and its board.
    pub fn open(
        arenas: &Arenas,
        secret: u64,
        exchange: impl FnOnce(OwnedFd) -> Option<OwnedFd>,
    ) -> Result<Self> {
        let (socket, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        // Closing a descriptor that the process had sent could wait.
        shutdown(&socket, Shutdown::Read)?;
        let faults = exchange(theirs).ok_or(Errno::BADF)?;
        let file = memfd_create("catena-board", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, Board::BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let (board, (arena, read_only)) = (Board::map(file.as_fd())?, arenas.add(secret)?);
        [read_only, file]
            .iter()
            .try_for_each(|it| send_over(&socket, it.as_fd()))
            .inspect_err(|_| arenas.remove(secret))?;
        let (faults, habits, unused_from) = (UserFaults(faults), Mutex::default(), FRAME.into());
        let process = Arc::new(Process { faults, arena, board, habits, socket, unused_from });
        Ok(Self { process, mappings: Mutex::default() })
    }

    /// Returns false if the process has too many. An offer that is served twice makes two, of which the later is used.
    pub fn add(&self, mapping: Arc<Mapping>) -> bool {
        let mut mappings = self.mappings.lock();
        (mappings.len() < SLOTS).then(|| mappings.push(mapping)).is_some()
    }

    pub fn mapping_at(&self, address: u64) -> Option<Arc<Mapping>> {
        self.mappings.lock().iter().rfind(|it| it.addresses.contains(&address) && it.is_open()).cloned()
    }

    pub fn mappings(&self) -> Vec<Arc<Mapping>> {
        self.mappings.lock().clone()
    }

    /// Frees the mappings that the process has closed. It sends no message for that.
    pub fn free_closed(&self) {
        let closed = Vec::from_iter(self.mappings.lock().extract_if(.., |it| !it.is_open()));
        for mapping in closed {
            mapping.revoke();
            // The library cannot do this if the program has closed its descriptors.
            self.process.faults.wake(&mapping.addresses);
        }
    }

    /// Returns whether the link is still needed. If the program has closed the library's descriptors, the last userfaultfd is
    /// ours. Without it a mapping would show zeros, so it stays until the library has replaced them all.
    pub fn tend(&self) -> bool {
        self.free_closed();
        if !self.process.has_hung_up() && !self.process.arena.is_removed() {
            return true;
        }
        let mappings = self.mappings();
        mappings.iter().for_each(|it| it.revoke());
        mappings.iter().any(|it| self.process.faults.is_registered(&it.addresses))
    }
}
