//! Serves a large write that has come over io_uring on another thread. Such a write is answered early, and its ring thread and
//! its core must then be free for the writer's next call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};

use catena_wire::ThreadPool;
use rustix::io::{Errno, Result};

use super::{MAX_THREADS, Noted, Transport, Workers};
use crate::fuse::abi::InHeader;
use crate::memory::HeldRequest;

pub(super) struct LargeWrites {
    threads: Arc<ThreadPool>,
    in_progress: AtomicUsize,
}

struct Relay(SyncSender<Result<Vec<u8>>>);

impl Transport for Relay {
    fn reply(&self, _: InHeader, answer: Result<&[&[u8]]>) {
        let _ = self.0.try_send(answer.map(<[_]>::concat));
    }
}

impl LargeWrites {
    pub fn new() -> Self {
        Self { threads: ThreadPool::new("fuse-write", 2 * MAX_THREADS), in_progress: 0.into() }
    }

    /// Returns the reply as soon as there is one.
    pub fn serve(
        &'static self,
        workers: &'static Workers,
        noted: Arc<Noted<'static>>,
        held: HeldRequest,
    ) -> Result<Vec<u8>> {
        let (sender, reply) = sync_channel(1);
        self.in_progress.fetch_add(1, SeqCst);
        self.threads.run(move || {
            workers.serve(noted.header, noted.part, noted.ticket.is_some(), held, &Relay(sender));
            self.in_progress.fetch_sub(1, SeqCst);
        });
        reply.recv().unwrap_or(Err(Errno::IO))
    }

    pub fn have_ended(&self) -> bool {
        self.in_progress.load(SeqCst) == 0
    }
}
