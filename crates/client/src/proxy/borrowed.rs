//! Serves a series of small reads from one [loan](crate::read::loans) by the proxy.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_types::Moment;

use super::window::Revocations;

/// A longer read gains little.
const MAX_SMALL_BYTES: usize = 128 << 10;
const MAX_AHEAD_BYTES: u64 = 512 << 10;

/// One open file's copy of the bytes that it is likely to read next.
#[derive(Default)]
pub struct Borrowed {
    /// What the latest reads have covered, each near the end of the one before.
    run: Range<u64>,
    start: u64,
    bytes: Vec<u8>,
    terms: Option<Terms>,
}

/// A loan lasts until its time is up, or until the count of revocations changes.
pub struct Terms {
    pub asked_at: Moment,
    pub lasts: Duration,
    pub revocations: Arc<Revocations>,
    pub count: u64,
}

impl Borrowed {
    /// Fills all of `into`, or says how many further bytes to ask for.
    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<(), u32> {
        let (end, is_near) =
            (offset.saturating_add(into.len() as u64), offset.abs_diff(self.run.end) <= into.len() as u64);
        self.run = if is_near { self.run.start.min(offset) } else { offset }..end;
        let is_current = |terms: &Terms| {
            Moment::now() < terms.asked_at + terms.lasts && terms.revocations.count() == terms.count
        };
        let lent = offset
            .checked_sub(self.start)
            .and_then(|start| self.bytes.get(start as usize..)?.get(..into.len()));
        match lent.filter(|_| self.terms.as_ref().is_some_and(is_current)) {
            Some(bytes) => {
                into.copy_from_slice(bytes);
                Ok(())
            }
            None if into.len() > MAX_SMALL_BYTES => Err(0),
            None => Err((offset - self.run.start).min(MAX_AHEAD_BYTES) as u32),
        }
    }

    pub fn keep(&mut self, start: u64, bytes: &[u8], terms: Terms) {
        bytes.clone_into(&mut self.bytes);
        (self.start, self.terms) = (start, Some(terms));
    }
}
