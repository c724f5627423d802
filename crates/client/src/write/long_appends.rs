//! Appends that the kernel splits into several requests.
//!
//! The parts stay together if this client owns the file from the first to the last. So they ask for ownership, and a
//! recall waits for the last part. It does not wait for ever, since the caller may have been stopped or killed.
//!
//! If the call's length is unknown, a request that is full is taken to have a next part.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::inode::{Guard, Inode};
use crate::{Client, Handle, Result};

/// How long a recall waits for the remaining parts.
const MAX_RECALL_DELAY: Duration = Duration::from_secs(5);
/// How long it waits for each next part of a call whose length is unknown.
const MAX_PAUSE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A request that may be a part of a longer append.
#[derive(Clone, Copy)]
pub struct AppendPart {
    /// The caller.
    pub thread: u32,
    /// The request's length.
    pub bytes: u64,
    /// The kernel could have put no more into the request.
    pub is_full: bool,
}

#[derive(Default)]
pub(crate) struct LongAppends {
    /// The kernel makes one at a time.
    current: Option<LongAppend>,
    /// The recalls that are being answered. No call begins meanwhile.
    pub recalls: usize,
}

struct LongAppend {
    handle: Handle,
    thread: u32,
    /// Nothing else tells the last part from the others. A count that began in the middle of a call would be wrong for the
    /// following calls too.
    remaining_bytes: u64,
    /// The length is unknown, so `remaining_bytes` is one more than has arrived.
    is_guess: bool,
    advanced_at: Instant,
    /// Each request that is being served has a clone.
    requests: Arc<()>,
}

impl LongAppends {
    pub fn is_in_progress(&self) -> bool {
        self.current.is_some()
    }

    pub fn is_through(&self, handle: Handle) -> bool {
        self.current.as_ref().is_some_and(|call| call.handle == handle)
    }

    /// Counts off bytes that have been written through `handle`, or never will be.
    pub fn advance(&mut self, handle: Handle, bytes: u64) {
        if let Some(call) = self.current.as_mut().filter(|call| call.handle == handle) {
            (call.remaining_bytes, call.advanced_at) =
                (call.remaining_bytes.saturating_sub(bytes), Instant::now());
            self.current.take_if(|call| call.remaining_bytes == 0);
        }
    }
}

impl Client {
    /// Call before a [`Client::write_for_kernel`] that may be a part of a longer append, and keep the result until the
    /// request has been served. Unless that call is known already, `call_bytes` is asked for its length.
    pub fn keep_append_whole(
        &self,
        handle: Handle,
        AppendPart { thread, bytes, is_full }: AppendPart,
        call_bytes: impl FnOnce() -> Option<u64>,
    ) -> Result<Option<Arc<()>>> {
        let inode = &self.core.handles.writable(handle)?.inode;
        let mut state = inode.state.lock();
        // Another thread's call through this handle is over: its caller was killed.
        state.long_appends.current.take_if(|call| call.handle == handle && call.thread != thread);
        if let Some(call) = state.long_appends.current.as_mut().filter(|call| call.handle == handle) {
            if call.is_guess && is_full {
                call.remaining_bytes += bytes;
            }
            return Ok(Some(call.requests.clone()));
        }
        let (remaining_bytes, is_guess) = match Guard::unlocked(&mut state, call_bytes) {
            Some(length) if length > bytes => (length, false),
            None if is_full => (bytes + 1, true),
            _ => return Ok(None),
        };
        inode.wait_while(&mut state, |state| state.long_appends.recalls > 0)?;
        let (requests, advanced_at) = (Arc::new(()), Instant::now());
        state.long_appends.current = Some(LongAppend {
            handle,
            thread,
            remaining_bytes,
            is_guess,
            advanced_at,
            requests: requests.clone(),
        });
        Ok(Some(requests))
    }
}

/// For a recall of the file's mode.
pub(crate) fn await_last_part(inode: &Inode, state: &mut Guard<'_>) {
    let deadline = Instant::now() + MAX_RECALL_DELAY;
    while state.owner.is_some() && state.long_appends.is_in_progress() {
        let is_late = Instant::now() >= deadline;
        // A call that is only slow may be split, but its parts must still be counted.
        let is_over = |call: &mut LongAppend| {
            Arc::strong_count(&call.requests) == 1
                && (is_late || call.is_guess && call.advanced_at.elapsed() > MAX_PAUSE)
        };
        if state.long_appends.current.take_if(is_over).is_some() || is_late {
            return;
        }
        inode.changed.wait_for(state, POLL_INTERVAL);
    }
}
