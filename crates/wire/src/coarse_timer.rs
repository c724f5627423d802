//! Sleeps for routine checks. They all end at the same few moments, so that an idle process wakes four times a second
//! however many connections it has.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// The time between two of those moments.
pub(crate) const TICK: Duration = Duration::from_millis(250);

/// Sleeps for `duration`, give or take half a [`TICK`].
pub(crate) async fn sleep_roughly(duration: Duration) {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let ticks = (ORIGIN.elapsed() + duration).div_duration_f64(TICK).round();
    sleep_until(*ORIGIN + TICK.mul_f64(ticks)).await;
}
