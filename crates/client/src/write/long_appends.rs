//! Appends that are longer than one write of the client.
//!
//! Their steps stay together if this client owns the file from the first to the last. So they ask for ownership, and a recall
//! waits for the last step. If ownership has ended all the same, and the file has changed, the next step fails.

use std::ops::Range;
use std::sync::Arc;

use crate::inode::{Guard, Inode};
use crate::{Client, Error, Handle, Result};

#[derive(Default)]
pub(crate) struct LongAppends {
    current: Option<Current>,
    /// The recalls that are being answered. No append begins meanwhile.
    pub recalls: usize,
}

struct Current {
    handle: Handle,
    /// The file's size after the latest step.
    size: Option<u64>,
    /// The length of the steps that have yet to be written.
    remaining_bytes: u64,
}

/// Keeps the writes through one handle together, until it is dropped.
pub struct LongAppend(Arc<Inode>);

impl LongAppends {
    pub fn is_in_progress(&self) -> bool {
        self.current.is_some()
    }

    pub fn is_through(&self, handle: Handle) -> bool {
        self.current.as_ref().is_some_and(|current| current.handle == handle)
    }

    /// Call as the owner, before a write.
    pub fn check_unbroken(&self, handle: Handle, size: u64) -> Result<()> {
        match self.current {
            Some(Current { size: Some(expected), .. }) if self.is_through(handle) && expected != size => {
                Err(Error::io("another write came between two parts of a long append"))
            }
            _ => Ok(()),
        }
    }

    /// The bytes of a `step` and of all later ones. The first step asks for the quota of them all, so that a refusal leaves nothing.
    pub fn with_later_steps(&self, handle: Handle, step: &Range<u64>) -> Range<u64> {
        let remaining =
            self.current.as_ref().filter(|it| it.handle == handle).map_or(0, |it| it.remaining_bytes);
        step.start..step.end.max(step.start + remaining)
    }

    pub fn record_step(&mut self, size: u64, length: u64) {
        if let Some(current) = &mut self.current {
            (current.size, current.remaining_bytes) =
                (Some(size), current.remaining_bytes.saturating_sub(length));
        }
    }
}

impl Client {
    /// Other hosts wait until the result is dropped, so the caller must not wait without limit between the steps.
    pub fn begin_long_append(&self, handle: Handle, length: u64) -> Result<LongAppend> {
        let inode = self.core.handles.writable(handle)?.inode.clone();
        let mut state = inode.state.lock();
        inode.wait_while(&mut state, |state| {
            state.long_appends.recalls > 0 || state.long_appends.is_in_progress()
        })?;
        state.long_appends.current = Some(Current { handle, size: None, remaining_bytes: length });
        drop(state);
        Ok(LongAppend(inode))
    }
}

impl Drop for LongAppend {
    fn drop(&mut self) {
        self.0.state.lock().long_appends.current = None;
        self.0.changed.notify_all();
    }
}

/// For a recall of the file's mode.
pub(crate) fn await_last_part(inode: &Inode, state: &mut Guard<'_>) {
    inode.changed.wait_while(state, |state| state.owner.is_some() && state.long_appends.is_in_progress());
}
