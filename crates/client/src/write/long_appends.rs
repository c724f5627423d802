//! Appends that the kernel splits into several requests.
//!
//! The parts stay together if this client owns the file from the first to the last. So they ask for ownership, and a
//! recall waits for the last part. It does not wait for ever, since the caller may have been stopped or killed.

use std::time::{Duration, Instant};

use crate::inode::{Guard, Inode, State};
use crate::{Client, Handle, Result};

/// How long a recall waits for the remaining parts.
const MAX_RECALL_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LongAppends {
    /// The call in progress, and how many of its bytes have yet to be written. The kernel makes one at a time.
    current: Option<(Handle, u64)>,
    /// The recalls that are being answered. No call begins meanwhile.
    pub recalls: usize,
}

impl LongAppends {
    pub fn is_in_progress(&self) -> bool {
        self.current.is_some()
    }

    pub fn is_through(&self, handle: Handle) -> bool {
        self.current.is_some_and(|(current, _)| current == handle)
    }

    /// Counts off bytes that have been written through `handle`, or never will be.
    pub fn advance(&mut self, handle: Handle, bytes: u64) {
        if let Some((_, remaining)) = self.current.filter(|_| self.is_through(handle)) {
            self.current = (remaining > bytes).then(|| (handle, remaining - bytes));
        }
    }
}

impl Client {
    /// Call before a [`Client::write_for_kernel`] that may be a part of a longer append. Unless that call is known
    /// already, `call_bytes` is asked for its length.
    pub fn keep_append_whole(&self, handle: Handle, call_bytes: impl FnOnce() -> Option<u64>) -> Result<()> {
        let inode = &self.core.handles.writable(handle)?.inode;
        if inode.state.lock().long_appends.is_through(handle) {
            return Ok(());
        }
        let Some(bytes) = call_bytes() else { return Ok(()) };
        let state = &mut inode.state.lock();
        inode.wait_while(state, |state| state.long_appends.recalls > 0)?;
        state.long_appends.current = Some((handle, bytes));
        Ok(())
    }
}

/// For a recall of the file's mode.
pub(crate) fn await_last_part(inode: &Inode, state: &mut Guard<'_>) {
    let is_unfinished = |state: &mut State| state.owner.is_some() && state.long_appends.is_in_progress();
    if inode.changed.wait_while_until(state, is_unfinished, Instant::now() + MAX_RECALL_DELAY).timed_out() {
        state.long_appends.current = None;
    }
}
