//! Counts the steps that a volume takes, so that tests can bound its work without a clock. Other builds count nothing.
//!
//! A step is an attempt at a call, a notice, or a look at one session, hold, writer or range.

#[cfg(test)]
thread_local!(static STEPS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

#[inline]
pub fn count_step() {
    #[cfg(test)]
    STEPS.set(STEPS.get() + 1);
}

/// The steps that this thread has taken.
#[cfg(test)]
pub fn steps() -> u64 {
    STEPS.get()
}
