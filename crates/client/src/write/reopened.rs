//! Recognises a file that is opened, appended to and closed again for each record, as TensorBoard's are.
//!
//! Its host *lingers*: it stays the owner for a moment after each close, which [proposes](super::proposal) the new size.
//! Other hosts would wait a whole lease for an owner that died then, so no other file gets that treatment.

use std::time::Duration;

use catena_types::Moment;

const MAX_PAUSE: Duration = Duration::from_secs(1);
const MIN_CLOSES: u8 = 4;

/// The latest closes that had appends to make durable, each soon after the one before.
#[derive(Default)]
pub(crate) struct Reopened {
    pub last_close: Moment,
    closes: u8,
}

impl Reopened {
    pub fn record_close(&mut self, now: Moment) {
        self.closes = if now - self.last_close < MAX_PAUSE { self.closes.saturating_add(1) } else { 1 };
        self.last_close = now;
    }

    pub fn lingers(&self, now: Moment) -> bool {
        self.closes >= MIN_CLOSES && now - self.last_close < MAX_PAUSE
    }
}
