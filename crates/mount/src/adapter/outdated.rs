//! Remembers which threads have [waited through a restore](OutdatedThread). A later serving process does not inherit them.

use std::collections::HashMap;

use catena_client::OutdatedThread;
use catena_types::Moment;
use parking_lot::RwLock;
use rustix::io::Result;

use super::Adapter;
use crate::fuse::abi::{InHeader, opcode::*};
use crate::fuse::processes;

/// Each by its ID, with a time at which it was alive. Only the calls that wait when a restore ends add to this.
#[derive(Default)]
pub struct OutdatedThreads(RwLock<HashMap<u32, (OutdatedThread, Moment)>>);

impl Adapter {
    /// Call before the request is answered. Its call had begun by `began`.
    pub(super) fn note_if_outdated(&self, header: InHeader, began: Moment, is_refused_rename: bool) {
        let Some(thread) = self.client.outdated_by_call(began) else { return };
        if matches!(header.opcode, RELEASE | RELEASEDIR | FORGET | BATCH_FORGET) {
            // No thread waits for these.
            return;
        }
        let mut threads = self.outdated_threads.0.write();
        let of_this_call = threads.remove(&header.pid).filter(|&(_, alive_at)| alive_at >= began);
        let thread = of_this_call.map_or(thread, |(known, _)| known);
        if is_refused_rename {
            thread.record_refused_rename();
        }
        threads.insert(header.pid, (thread, Moment::now()));
    }

    /// Runs `serve` for a request that may lead to a change.
    pub(super) fn guard_if_outdated<T>(
        &self,
        header: InHeader,
        serve: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let threads = &self.outdated_threads.0;
        let found = threads.read().get(&header.pid).cloned();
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
        thread.guard(serve)
    }
}
