//! How long to wait before restarting a serving process, and when to give up.
//!
//! Calls wait during the pause, on other hosts too. So it only keeps two starts apart, and the time for which the last
//! process lived counts towards it. Giving up ends every job on the host, so it is reserved for a process that fails by
//! itself again and again. One that is killed, as by the OOM killer, is always restarted.

use std::time::{Duration, Instant};

/// A process that has served for this long was healthy, and its successor starts at once.
const HEALTHY_AFTER: Duration = Duration::from_secs(2);
const MIN_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// About half a minute of pauses.
const MAX_FAILURES: u32 = 60;

/// The history of the serving processes since the last healthy one.
#[derive(Default)]
pub struct Backoff {
    serving_since: Option<Instant>,
    started: Option<Instant>,
    was_killed: bool,
    failures: u32,
    pause: Duration,
}

impl Backoff {
    pub fn note_serving(&mut self, now: Instant) {
        self.serving_since = Some(now);
    }

    pub fn note_ending(&mut self, was_killed: bool) {
        self.was_killed = was_killed;
    }

    /// The pause before the next start, or `None` to give up.
    pub fn next_pause(&mut self, now: Instant) -> Option<Duration> {
        if self.serving_since.take().is_some_and(|since| now - since >= HEALTHY_AFTER) {
            *self = Self::default();
        }
        self.failures += u32::from(!std::mem::take(&mut self.was_killed));
        let pause = self.pause.saturating_sub(self.started.map_or(Duration::ZERO, |started| now - started));
        (self.pause, self.started) = ((self.pause * 2).clamp(MIN_PAUSE, MAX_PAUSE), Some(now + pause));
        (self.failures <= MAX_FAILURES).then_some(pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_keeps_failing_by_itself_is_given_up() {
        let (mut backoff, now) = (Backoff::default(), Instant::now());
        for _ in 0..1000 {
            backoff.note_ending(true);
            assert!(backoff.next_pause(now).is_some_and(|pause| pause <= MAX_PAUSE));
        }
        assert!((0..MAX_FAILURES).all(|_| backoff.next_pause(now) == Some(MAX_PAUSE)));
        assert_eq!(backoff.next_pause(now), None);
        backoff.note_serving(now);
        assert_eq!(backoff.next_pause(now + HEALTHY_AFTER), Some(Duration::ZERO));
    }

    #[test]
    fn a_process_that_is_killed_now_and_then_is_restarted_at_once() {
        let (mut backoff, began) = (Backoff::default(), Instant::now());
        for death in 0..20 {
            let now = began + (MAX_PAUSE + MIN_PAUSE) * death;
            backoff.note_ending(true);
            assert_eq!(backoff.next_pause(now), Some(Duration::ZERO));
            backoff.note_serving(now);
        }
    }
}
