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

#[cfg(test)]
mod tests {
    use super::super::window::Window;
    use super::*;
    use crate::Borrower;

    /// The proxy's window, the process's, and a loan of bytes 100 to 200.
    fn lent_for(lasts: Duration) -> (Window, Window, Borrowed) {
        let (proxys, memory) = Window::create().unwrap();
        let (own, mut borrowed) = (Window::map(&memory).unwrap(), Borrowed::default());
        let terms =
            Terms { asked_at: Moment::now(), lasts, revocations: own.revocations().clone(), count: 0 };
        borrowed.keep(100, &Vec::from_iter(100..200), terms);
        (proxys, own, borrowed)
    }

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_loan_serves_only_reads_that_lie_wholly_inside_it() {
        let ((_proxys, _own, mut borrowed), mut into) = (lent_for(HOUR), [0; 2]);
        assert_eq!(
            [99, 199, 100, 198].map(|at| borrowed.read(at, &mut into).is_ok()),
            [false, false, true, true]
        );
        assert_eq!(into, [198, 199]);
    }

    #[test]
    fn a_loan_ends_with_its_time_its_revocation_or_the_proxys_window() {
        let (_proxys, _own, mut expired) = lent_for(Duration::ZERO);
        let (proxys, _own, mut revoked) = lent_for(HOUR);
        proxys.revocations().revoke();
        let (proxys, _own, mut abandoned) = lent_for(HOUR);
        drop(proxys);
        assert_eq!(
            [&mut expired, &mut revoked, &mut abandoned].map(|it| it.read(100, &mut [0]).is_ok()),
            [false; 3]
        );
    }
}
