//! Whether the mount buffers writes. It does only where `syncfs` and `sync` would save them, unless an operator says otherwise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::Config;
use crate::calls::Calls;

#[derive(Clone)]
pub struct Buffering {
    /// The adapter reads it.
    pub is_on: Arc<AtomicBool>,
    calls: Arc<Calls>,
    needs_no_syncfs: bool,
    wants_syncfs: bool,
}

impl Buffering {
    /// Until [`Self::decide`], it is taken that `syncfs` saves nothing.
    pub fn new(config: &Config, calls: Arc<Calls>) -> Self {
        let needs_no_syncfs = config.buffer_without_syncfs;
        let wants_syncfs = config.syncfs != Some(false);
        Self { is_on: Arc::new(needs_no_syncfs.into()), calls, needs_no_syncfs, wants_syncfs }
    }

    /// `is_covered` says that `syncfs` would save a buffered write, or report its loss.
    pub fn decide(&self, is_covered: bool) {
        let is_on = is_covered || self.needs_no_syncfs;
        self.is_on.store(is_on, SeqCst);
        self.calls.metrics.lacks_syncfs.store(!is_on && self.wants_syncfs, SeqCst);
        if !is_on {
            tracing::warn!(
                "syncfs cannot be relied on to save this mount's writes, so each waits until it is durable; to buffer \
                 writes, set buffer-without-syncfs, after which only fsync and close are sure to save them"
            );
        } else if !is_covered {
            tracing::warn!(
                "syncfs and sync save nothing for certain on this mount, because buffer-without-syncfs is set"
            );
        }
    }
}
