//! Keeps stores from the pages that the kernel is [about to discard](crate::kernel::discards).
//!
//! The pages are dropped before the punch or the copy is answered, so a store needs a page read first. That read cannot wait,
//! because the discard would wait for its page. So the processes that could store are paused until the discard is over.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use catena_wire::ThreadPool;
use rustix::io::Result;

use super::Adapter;
use crate::fuse::abi::InHeader;
use crate::fuse::caller::AnsweredCall;
use crate::fuse::own_mount;
use crate::fuse::paused::{Pause, Users};
use crate::fuse::settle::{Means, Settles};
use crate::kernel::discards::{Discard, Discards};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A page read waits this long for a settle that has neither got the inode lock nor found it taken. It then pauses the mappers.
const MAX_WAIT_FOR_SETTLE: Duration = Duration::from_secs(2);
/// The caller needs only a core to end a discard, and calls wait during a handover.
const MAX_WAIT_AT_HANDOVER: Duration = Duration::from_secs(5);

/// Each job stands for a page read.
static THREADS: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("discards", usize::MAX));

impl Adapter {
    /// Call inside [`Files::change_bytes`](crate::kernel::files::Files::change_bytes), for a request that will succeed.
    pub(super) fn expect_discard(&self, node: u64, handle: u64, header: InHeader, bytes: Range<u64>) {
        let (request, thread) = (header.unique, header.pid);
        self.discards.add(Discard {
            node,
            handle,
            request,
            thread,
            bytes,
            needs_pause: false,
            is_unanswered: true,
        });
    }

    /// Call before the kernel gets the pages of `bytes`. Even a read by the discard's own thread proves nothing, since it
    /// may be that thread's earlier read-ahead.
    pub(super) fn keep_stores_from_discard(&self, node: u64, bytes: &Range<u64>) -> Result<()> {
        let inode = self.nodes.inode(node);
        let overlaps = |it: &Discard| it.bytes.start < bytes.end && bytes.start < it.bytes.end;
        // A store needs a descriptor with `O_RDWR`. If one is opened later, its `mmap` drops these pages.
        let Some(discard) =
            self.discards.of(node).filter(|it| overlaps(it) && self.client.has_writable_follower(inode))
        else {
            return Ok(());
        };
        let (discards, settles) = (self.discards.clone(), self.sizes.settles.clone());
        let began = Instant::now();
        let may_wait = |has_settle| {
            has_settle
                && !settles.is_blocked(node)
                && !self.sizes.is_quiescing.load(Relaxed)
                && began.elapsed() < MAX_WAIT_FOR_SETTLE
        };
        if !await_discard(&discards, &settles, &discard, may_wait) {
            let reason = "it could store to pages that a punch or a copy is about to discard";
            let pause = Pause::begin(own_mount::number()?, Users::Writers(inode.0), reason);
            discards.set_needs_pause(node, discard.request, true);
            THREADS.run(move || {
                await_discard(&discards, &settles, &discard, |_| true);
                drop(pause);
            });
        }
        Ok(())
    }

    /// A pause ends with this process, so a handover waits for these.
    pub(super) fn await_paused_discards(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        while !self.discards.needing_pauses().is_empty() {
            anyhow::ensure!(
                began.elapsed() < MAX_WAIT_AT_HANDOVER,
                "a punch or a copy has not returned; try again"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// A crash has ended these pauses early, so each file's next sync must fail.
    pub(super) fn report_unpaused_discards(&self) {
        for discard in self.discards.needing_pauses().into_iter().filter_map(|node| self.discards.of(node)) {
            let cause = "the mount crashed while a punch or a copy could discard stores to a mapping";
            self.client.record_lost_stores(self.nodes.inode(discard.node), cause);
            self.discards.set_needs_pause(discard.node, discard.request, false);
        }
    }
}

/// Returns whether the discard is over: its caller is seen to have returned, or the inode lock has changed hands. `may_wait` is told
/// whether a settle is asking for that lock.
fn await_discard(
    discards: &Discards,
    settles: &Arc<Settles>,
    &Discard { node, request, thread, .. }: &Discard,
    may_wait: impl Fn(bool) -> bool,
) -> bool {
    let (call, mut settle) = (AnsweredCall::of(thread), None);
    while let Some(discard) = discards.of(node).filter(|it| it.request == request) {
        if !discard.is_unanswered && thread != 0 && call.has_returned() {
            break;
        }
        settle = settle.or_else(|| settles.begin(node, Means::Chown).ok());
        match settle.as_ref().map(|it| it.await_request(POLL_INTERVAL)) {
            Some(Ok(true)) => break,
            Some(Ok(false)) => {}
            Some(Err(_)) | None => {
                settle = None;
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        if !may_wait(settle.is_some()) {
            return false;
        }
    }
    discards.remove_if(node, |it| it.request == request);
    true
}
