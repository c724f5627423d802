//! Lets a signal or a cancellation end a call that is waiting.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use catena_os::{Condvar, MutexGuard, clock};
use rustix::io::Errno;

use crate::Result;

/// How long an interrupt may go unnoticed.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

catena_os::per_thread! {
    static CURRENT: RefCell<Option<Interrupt>> = const { RefCell::new(None) };
}

/// Makes a call that waits for a lock, a lease, a server or memory return `EINTR`, or `EIO` if some of it may have taken
/// effect. Once a change has been sent, the call returns only when meta has made sure that it cannot overtake a later
/// call.
#[derive(Clone, Debug, Default)]
pub struct Interrupt {
    is_raised: Arc<AtomicBool>,
    /// When it counts as raised in any case.
    deadline: Option<Instant>,
}

impl Interrupt {
    /// Runs `call`. Its waits on this thread end with `EINTR` once [`Interrupt::raise`] has been called.
    pub fn guard<T>(&self, call: impl FnOnce() -> T) -> T {
        with_current(Some(self.clone()), call)
    }

    /// Interrupts the guarded calls, within about 50 ms. It cannot be undone.
    pub fn raise(&self) {
        self.is_raised.store(true, Ordering::Relaxed);
    }

    /// The one that guards this thread.
    pub fn current() -> Self {
        current()
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised.load(Ordering::Relaxed) || self.deadline.is_some_and(|it| clock::now() >= it)
    }
}

fn with_current<T>(interrupt: Option<Interrupt>, call: impl FnOnce() -> T) -> T {
    let outer = CURRENT.replace(interrupt);
    let outcome = call();
    CURRENT.set(outer);
    outcome
}

/// Runs a step that must not be left half done.
pub(crate) fn shielded<T>(call: impl FnOnce() -> T) -> T {
    with_current(None, call)
}

/// Runs a call that changes nothing. Returns `None` if it is still waiting after `limit`.
pub(crate) fn within<T>(limit: Duration, call: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    let limited = Interrupt { deadline: Some(clock::now() + limit), ..current() };
    match limited.guard(call) {
        Err(error) if error.is_errno(Errno::INTR) => check().map(|()| None),
        outcome => outcome.map(Some),
    }
}

/// This thread's interrupt, to pass to a thread that works on its behalf.
pub(crate) fn current() -> Interrupt {
    CURRENT.with_borrow(Clone::clone).unwrap_or_default()
}

pub(crate) fn is_guarded() -> bool {
    CURRENT.with_borrow(Option::is_some)
}

pub(crate) fn check() -> Result<()> {
    let is_raised = CURRENT.with_borrow(|current| current.as_ref().is_some_and(Interrupt::is_raised));
    if is_raised { Err(Errno::INTR.into()) } else { Ok(()) }
}

/// One round of an interruptible wait. The caller tests its condition again.
pub(crate) fn wait<T>(changed: &Condvar, guard: &mut MutexGuard<'_, T>) -> Result<()> {
    check()?;
    changed.wait_for(guard, POLL_INTERVAL);
    Ok(())
}
