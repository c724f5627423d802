//! Tells when a successor has answered the size notices that its predecessor had left unanswered.
//!
//! Meta sends those again, ahead of any other. It [stops waiting](crate::following) for them a lease later if successors keep dying,
//! however often these have joined. So until they are answered, a successor's lease does not show that writers wait for its host.
//!
//! A notice that is sent again has no published size. Those that have one do not count: a takeover causes one for each file that was
//! being written, and a later successor would get a whole lease to answer it.

use std::sync::{Arc, Weak};

use catena_os::Mutex;

/// The size notices that a session gets before meta has none left from the time of its join.
pub(crate) struct FirstNotices {
    /// `None` once all have arrived.
    more: Mutex<Option<Arc<()>>>,
    unanswered: Weak<()>,
}

impl Default for FirstNotices {
    fn default() -> Self {
        let more = Arc::new(());
        Self { unanswered: Arc::downgrade(&more), more: Mutex::new(Some(more)) }
    }
}

impl FirstNotices {
    /// Call when a size notice with no published size arrives, and keep the result until it has been answered.
    pub fn begin_answer(&self) -> Option<Arc<()>> {
        self.more.lock().clone()
    }

    pub fn record_all_arrived(&self) {
        *self.more.lock() = None;
    }

    pub fn are_answered(&self) -> bool {
        self.unanswered.strong_count() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_notices_are_awaited() {
        let notices = FirstNotices::default();
        assert!(!notices.are_answered());
        let first = notices.begin_answer();
        notices.record_all_arrived();
        let _later = notices.begin_answer();
        assert!(!notices.are_answered());
        drop(first);
        assert!(notices.are_answered());
    }
}
