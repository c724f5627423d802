//! Keeps a close or an unlock behind the asynchronous writes that its process has submitted.
//!
//! An exit does not wait for an io_uring's requests, so their bytes could land over those of the process's successor. But it does
//! wait for each `FLUSH`. That and a `WRITE` both carry a *lock owner*, which identifies the process's table of descriptors.
//!
//! A process with no descriptor on the mount sends no `FLUSH`, although its ring can write to a registered file. Its lock may be
//! its parent's, or a mapping's. So every unlock also waits for the *orphans*: the writes of threads that have exited.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use catena_client::{Caller, Handle, InodeId};
use parking_lot::{Condvar, Mutex};
use rustix::io::Result;

use super::{Adapter, ToErrno, is_write_back, locks};
use crate::calls::Call;
use crate::fuse::abi::{FlushIn, InHeader, LockIn, TransferIn, opcode};
use crate::fuse::{Request, caller, processes};

/// A killed process's writes are cancelled after this long. They then end once they can no longer land.
const CANCEL_AFTER: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The programs' writes that have been received and have not ended, by the number of their request.
#[derive(Default)]
pub struct WritesInFlight {
    writes: Mutex<HashMap<u64, Write>>,
    ended: Condvar,
}

#[derive(Clone, Copy)]
struct Write {
    request: u64,
    thread: u32,
    handle: u64,
    lock_owner: u64,
}

impl WritesInFlight {
    pub fn receive(&self, request: &Request) {
        let InHeader { opcode, unique, pid: thread, .. } = request.header;
        if opcode == opcode::WRITE
            && let Ok(write @ TransferIn { handle, lock_owner, .. }) = request.arguments.clone().take()
            && !is_write_back(&write)
        {
            self.writes.lock().insert(unique, Write { request: unique, thread, handle, lock_owner });
        }
    }

    pub fn end(&self, request: InHeader) {
        if request.opcode == opcode::WRITE && self.writes.lock().remove(&request.unique).is_some() {
            self.ended.notify_all();
        }
    }

    /// Returns whether there were any. A write in which another thread is waiting is concurrent with the call of `thread`, and
    /// is not awaited.
    fn await_all(&self, thread: u32, call: &Call, is_meant: impl Fn(&Write) -> bool) -> bool {
        let mut awaited = Vec::from_iter(self.writes.lock().values().copied());
        awaited.retain(is_meant);
        let is_concurrent = |write: &Write| {
            write.thread != thread
                && caller::waits_in_synchronous_request(write.thread)
                && !caller::is_io_uring_worker(write.thread)
        };
        let began = Instant::now();
        for write in &awaited {
            while !is_concurrent(write) && !self.has_ended_soon(write) {
                if call.interrupt.is_raised() && began.elapsed() > CANCEL_AFTER && caller::is_dying(thread) {
                    awaited.iter().for_each(|write| call.cancel_other(write.request));
                }
            }
        }
        !awaited.is_empty()
    }

    /// Returns whether there were any. None is cancelled, because its process may have outlived its thread.
    pub(super) fn await_orphans(&self) -> bool {
        let mut writes = Vec::from_iter(self.writes.lock().values().copied());
        writes.sort_unstable_by_key(|write| write.thread);
        let mut has_waited = false;
        for writes in writes.chunk_by(|one, other| one.thread == other.thread) {
            while has_left_writes(writes[0].thread) {
                has_waited = true;
                if writes.iter().all(|write| self.has_ended_soon(write)) {
                    break;
                }
            }
        }
        has_waited
    }

    fn has_ended_soon(&self, write: &Write) -> bool {
        let goes_on = |writes: &mut HashMap<u64, Write>| writes.contains_key(&write.request);
        !self.ended.wait_while_for(&mut self.writes.lock(), goes_on, POLL_INTERVAL).timed_out()
    }
}

/// Whether the thread has exited, or is exiting and is not seen to wait for its writes itself.
fn has_left_writes(thread: u32) -> bool {
    processes::try_is_exiting(thread) != Some(false)
        && !caller::is_kernel_thread(thread)
        && !caller::waits_in_synchronous_request(thread)
        && !caller::waiting_function(thread).is_ok_and(|function| function.contains("exit_aio"))
}

impl Adapter {
    /// Call before serving any request. A close waits for its process's writes through that descriptor. An exit, or a call that gives
    /// up a lock, waits for those to every file, since a lock on one file may guard another. No signal ends the wait. The process's stores are written
    /// back before an unlock too.
    ///
    /// `await_receivers` must return once every request that the kernel has handed out has been received, and `await_queue` once
    /// those that it has queued have been.
    pub fn await_writes(
        &self,
        request: &Request,
        call: &Call,
        await_receivers: impl Fn(),
        await_queue: impl Fn(InodeId),
    ) -> Result<()> {
        let InHeader { opcode, node, pid: thread, .. } = request.header;
        let await_all = |may_unlock: bool, is_meant: &dyn Fn(&Write) -> bool| {
            let await_received = || {
                self.writes_in_flight.await_all(thread, call, is_meant)
                    | (may_unlock && self.writes_in_flight.await_orphans())
            };
            // The kernel may have kept some back until those had made room among its background requests.
            if await_received() {
                await_queue(self.nodes.inode(node));
                await_received();
            }
        };
        let write_back_stores = || {
            let caller = Caller { thread, user: request.header.uid };
            call.interrupt.guard(|| self.client.write_back_stores_of(caller, self.nodes.inode(node))).errno()
        };
        match opcode {
            opcode::FLUSH => {
                let FlushIn { handle, lock_owner, .. } = request.arguments.clone().take()?;
                let may_unlock = self.client.may_close_unlock(Handle(handle), lock_owner);
                if may_unlock || self.client.is_writable(Handle(handle)) {
                    await_receivers();
                }
                // If this is unknown, the call does the work of both an exit and a close.
                let is_exiting = std::cell::LazyCell::new(|| processes::try_is_exiting(thread));
                await_all(may_unlock, &|it| {
                    it.lock_owner == lock_owner
                        && (it.handle == handle || may_unlock || *is_exiting != Some(false))
                });
                // An exit has written its mappings back already. A close drops its locks whatever fails.
                if may_unlock && *is_exiting != Some(true) {
                    let _ = write_back_stores();
                }
            }
            opcode::SETLK | opcode::SETLKW => {
                let lock: LockIn = request.arguments.clone().take()?;
                if self.client.may_give_up(Handle(lock.handle), locks::parse(lock)?) {
                    await_receivers();
                    // The owner of an `flock` lock is an open file, and tells nothing of the process.
                    await_all(true, &|it| {
                        it.handle == lock.handle
                            || it.lock_owner == lock.owner
                            || processes::are_siblings(thread, it.thread)
                    });
                    write_back_stores()?;
                }
            }
            // The release itself waits for the orphans, once other calls no longer wait for it to begin.
            opcode::RELEASE if self.client.may_close_unlock(Handle(request.arguments.clone().take()?), 0) => {
                await_receivers()
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuse::own_calls::this_thread;

    #[test]
    fn an_unlock_waits_only_for_the_writes_of_threads_that_have_exited() {
        let writes = WritesInFlight::default();
        let add = |request, thread| {
            writes.writes.lock().insert(request, Write { request, thread, handle: 1, lock_owner: 1 })
        };
        add(2, this_thread());
        assert!(!writes.await_orphans());

        // No thread has so large a number.
        add(4, u32::MAX);
        std::thread::scope(|scope| {
            let unlock = scope.spawn(|| writes.await_orphans());
            std::thread::sleep(5 * POLL_INTERVAL);
            assert!(!unlock.is_finished());
            writes.end(InHeader { opcode: opcode::WRITE, unique: 4, ..InHeader::default() });
        });
    }
}
