//! Bounds the work of a search of all processes.
//!
//! A process chooses how many descriptors and mappings it has, and a user how many processes. So each look at a process has a
//! [`Budget`], and a user who has used up her share gets small ones. A look that runs out is *incomplete*. That must cost only the
//! process or its user: whoever searches goes on to the next process, and looks again later without a limit.
//!
//! Work is counted and not timed, so a busy host gets the same answers as an idle one.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

/// Budgets count the bytes of `/proc/PID/maps`. A look at one descriptor takes as long as this many, about 4 µs.
pub const DESCRIPTOR_BYTES: usize = 256;
const PROCESS_BYTES: usize = 2048 * DESCRIPTOR_BYTES;
const USER_BYTES: usize = 16 * PROCESS_BYTES;
/// For each further process of a user who has had her share. It is enough for a shell or a small program.
const MIN_PROCESS_BYTES: usize = 256 * DESCRIPTOR_BYTES;

/// What a look may still read.
pub struct Budget(AtomicUsize);

impl Budget {
    pub const fn unlimited() -> Self {
        Self(AtomicUsize::new(usize::MAX))
    }

    /// Spends nothing if it fails.
    pub fn spend(&self, bytes: usize) -> io::Result<()> {
        let spent = self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
        spent.map(drop).map_err(|_| ErrorKind::QuotaExceeded.into())
    }

    /// Ends the looks that are under way.
    pub fn cancel(&self) {
        self.0.store(0, Relaxed);
    }
}

/// Whether a look has failed because its budget ran out.
pub fn is_over_budget(error: &io::Error) -> bool {
    error.kind() == ErrorKind::QuotaExceeded
}

/// What one search has spent on each user.
#[derive(Default)]
pub struct Budgets(Mutex<HashMap<u32, usize>>);

impl Budgets {
    /// Runs a look at one of the user's processes.
    pub fn grant<T>(&self, user: u32, look: impl FnOnce(&Budget) -> T) -> T {
        let has_had_share = self.0.lock().get(&user).is_some_and(|&spent| spent >= USER_BYTES);
        let granted = if has_had_share { MIN_PROCESS_BYTES } else { PROCESS_BYTES };
        let budget = Budget(granted.into());
        let outcome = look(&budget);
        *self.0.lock().entry(user).or_default() += granted - budget.0.into_inner();
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_with_many_large_processes_gets_small_budgets_and_others_are_unaffected() {
        let budgets = Budgets::default();
        let spend_all = |budget: &Budget| std::iter::from_fn(|| budget.spend(1024).ok()).count() * 1024;
        let spent = Vec::from_iter((0..100).map(|_| budgets.grant(1, spend_all)));
        assert_eq!(spent[..16].iter().sum::<usize>(), USER_BYTES);
        assert_eq!(spent[16..], [MIN_PROCESS_BYTES; 84]);
        assert_eq!(budgets.grant(2, spend_all), PROCESS_BYTES);
    }
}
