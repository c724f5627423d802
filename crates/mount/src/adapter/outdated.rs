//! Remembers which threads have [waited through a restore](OutdatedThread), also for the next serving process.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use catena_client::{InodeId, OutdatedThread};
use catena_types::Moment;
use catena_wire::meta::VolumeId;
use parking_lot::RwLock;
use rustix::io::Result;
use serde::{Deserialize, Serialize};

use super::Adapter;
use super::by_path::MAX_WAIT_IN_KERNEL;
use crate::fuse::abi::{InHeader, opcode::*};
use crate::fuse::processes;
use crate::kernel::records::{OUTDATED_THREAD, Records, Saved};

/// Only the calls that wait when a restore ends add to this.
pub struct OutdatedThreads {
    by_id: RwLock<HashMap<u32, Entry>>,
    /// By inode, the time during which requests on it waited through the last restore.
    waits: RwLock<HashMap<InodeId, Range<Moment>>>,
}

struct Entry {
    thread: OutdatedThread,
    alive_at: Moment,
    saved: Saved,
}

#[derive(Serialize, Deserialize)]
struct SavedThread {
    id: u32,
    waited_from: Duration,
    alive_at: Duration,
    volumes: Vec<u16>,
    may_be_copying: bool,
}

impl OutdatedThreads {
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        let mut by_id = HashMap::new();
        for found in records.inherit(OUTDATED_THREAD) {
            let (SavedThread { id, waited_from, alive_at, volumes, may_be_copying }, saved) = found?;
            let volumes = volumes.into_iter().map(VolumeId).collect();
            let thread = OutdatedThread::inherited(Moment(waited_from), volumes, may_be_copying);
            by_id.insert(id, Entry { thread, alive_at: Moment(alive_at), saved });
        }
        Ok(Self { by_id: by_id.into(), waits: RwLock::default() })
    }
}

impl Adapter {
    /// Call before the request is answered. Its call had begun by `began`.
    pub(super) fn note_if_outdated(&self, header: InHeader, began: Moment, is_refused_rename: bool) {
        let Some(thread) = self.client.outdated_by_call(began) else { return };
        if matches!(header.opcode, RELEASE | RELEASEDIR | FORGET | BATCH_FORGET) {
            // No thread waits for these.
            return;
        }
        let (mut threads, now) = (self.outdated_threads.by_id.write(), Moment::now());
        let of_this_call = threads.remove(&header.pid).filter(|known| known.alive_at >= began);
        let mut entry = of_this_call.unwrap_or(Entry { thread, alive_at: now, saved: Saved::default() });
        entry.alive_at = now;
        if is_refused_rename {
            entry.thread.record_refused_rename();
        }
        self.save_outdated(header.pid, &mut entry);
        threads.insert(header.pid, entry);
        let mut waits = self.outdated_threads.waits.write();
        let wait = waits.entry(InodeId(header.node)).or_insert(began..now);
        *wait = if began <= wait.end { wait.start.min(began) } else { began }..now;
    }

    /// Call when an `OPEN` or a `CREATE` arrives. With `O_CREAT` the caller may have waited in the kernel for the directory's lock,
    /// between two checks of that directory. Two calls can make those checks too, so a request on the directory, which may have had
    /// the lock, must have waited from the first until just now.
    pub(super) fn note_if_outdated_behind_lock(&self, header: InHeader) {
        let waits = &self.outdated_threads.waits;
        if waits.read().is_empty() {
            return;
        }
        let Some((directory, checked_at)) = self.trails.repeated_check(header.pid) else { return };
        let Some(wait) = waits.read().get(&directory).cloned() else { return };
        if wait.start < checked_at + MAX_WAIT_IN_KERNEL && Moment::now() < wait.end + MAX_WAIT_IN_KERNEL {
            self.note_if_outdated(header, checked_at, false);
        }
    }

    fn save_outdated(&self, id: u32, Entry { thread, alive_at, saved }: &mut Entry) {
        let value = SavedThread {
            id,
            waited_from: thread.waited_from.0,
            alive_at: alive_at.0,
            volumes: self.client.volumes_that_outdate(thread).iter().map(|volume| volume.0).collect(),
            may_be_copying: thread.may_be_copying(),
        };
        self.records.save(saved, OUTDATED_THREAD, &value);
    }

    /// Runs `serve` for a request that may lead to a change.
    pub(super) fn guard_if_outdated<T>(
        &self,
        header: InHeader,
        serve: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let threads = &self.outdated_threads.by_id;
        let found = threads.read().get(&header.pid).map(|it| (it.thread.clone(), it.alive_at));
        let Some((thread, alive_at)) = found else { return serve() };
        // The ID may have passed to another thread. If that cannot be told, the old one is assumed.
        let may_destroy = matches!(
            header.opcode,
            CREATE
                | MKNOD
                | MKDIR
                | SYMLINK
                | LINK
                | UNLINK
                | RMDIR
                | RENAME
                | RENAME2
                | SETATTR
                | FALLOCATE
                | OPEN
                | IOCTL
        );
        if may_destroy
            && self
                .inspections
                .run(header, move || processes::started_at(header.pid))
                .is_some_and(|it| it > alive_at)
        {
            threads.write().remove(&header.pid);
            return serve();
        }
        let could_be_copying = thread.may_be_copying();
        let outcome = thread.guard(serve);
        if thread.may_be_copying() != could_be_copying
            && let Some(entry) = threads.write().get_mut(&header.pid)
        {
            self.save_outdated(header.pid, entry);
        }
        outcome
    }
}
