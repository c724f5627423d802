//! Decides how many large writes a host has in flight while it is also reading. Nothing here does I/O or reads a clock.
//!
//! Writes beyond those that keep the cluster busy only lengthen its queues, in which the host's reads and appends then
//! wait. How many that takes depends on the cluster, so the reads decide. A host that was reading begins a burst of writes
//! with a narrow window. The window doubles while reads are about as quick as before the burst, or have stopped, and
//! halves while they are slower. See journal/reads-beside-a-checkpoint.md.

use std::time::Duration;

use catena_chunk_client::ReadWaits;
use catena_types::{CHUNK_BYTES, Moment};

/// The window of a host whose reads are not suffering.
pub(super) const WIDEST: usize = 32;
/// In whole chunks: one for each member of a chain to work on, and one for the host.
const NARROWEST: usize = 4;
/// Reads count as delayed if they wait this many times as long as before the burst.
const DELAYED: f64 = 1.25;
/// The window changes after this many reads, or after `MAX_INTERVAL`.
const ENOUGH_READS: u64 = 16;
const MAX_INTERVAL: Duration = Duration::from_millis(100);
/// A loader pauses between its batches for less than this.
const STOPPED_READING_AFTER: Duration = Duration::from_secs(2);

/// One host's limit on large writes in flight.
#[derive(Default)]
pub(super) struct Window {
    /// How often the window has been halved from [`WIDEST`].
    halvings: u32,
    /// What reads waited for each unit while the host wrote nothing, and when it last made such reads.
    usual: Option<(f64, Moment)>,
    /// The totals at the start of the present interval.
    earlier: ReadWaits,
    began: Moment,
    /// Whether the present interval has had large writes.
    has_written: bool,
    /// The mean length of the latest large writes.
    write_bytes: usize,
}

impl Window {
    /// Call as each large write is queued. Shorter ones than a chunk mostly wait for syncs, so more may be in flight.
    pub fn note_write(&mut self, bytes: usize) {
        self.write_bytes = (3 * self.write_bytes + bytes) / 4;
    }

    /// Returns the limit. Call it as each large write is queued or ends, and a few times a second in any case.
    pub fn update(&mut self, waits: ReadWaits, is_writing: bool, now: Moment) -> usize {
        let reads = waits.reads - self.earlier.reads;
        if is_writing && !self.has_written {
            (self.earlier, self.began, self.has_written) = (waits, now, true);
        } else if reads >= ENOUGH_READS || now - self.began >= MAX_INTERVAL {
            let wait = waits.for_each_unit_since(self.earlier);
            match self.has_written {
                true => self.judge(wait),
                false => self.learn(wait, now),
            }
            (self.earlier, self.began, self.has_written) = (waits, now, is_writing);
        }
        WIDEST.min((WIDEST >> self.halvings) * CHUNK_BYTES as usize / self.write_bytes.max(1))
    }

    fn judge(&mut self, wait: Option<f64>) {
        let is_delayed = wait.zip(self.usual).is_some_and(|(wait, (usual, _))| wait > DELAYED * usual);
        self.halvings =
            if is_delayed { max_halvings().min(self.halvings + 1) } else { self.halvings.saturating_sub(1) };
    }

    fn learn(&mut self, wait: Option<f64>, now: Moment) {
        self.usual.take_if(|(_, seen)| now - *seen >= STOPPED_READING_AFTER);
        if let Some(wait) = wait {
            self.usual = Some((self.usual.map_or(wait, |(usual, _)| (usual + wait) / 2.0), now));
        }
        self.halvings = if self.usual.is_some() { max_halvings() } else { 0 };
    }
}

fn max_halvings() -> u32 {
    (WIDEST / NARROWEST).ilog2()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A host's window, with the totals of its reads and its clock.
    #[derive(Default)]
    struct Host(Window, ReadWaits, Moment);

    impl Host {
        /// A quarter of a second, in which each of so many reads waits so long. Returns the window afterwards.
        fn pass(&mut self, reads: u64, seconds: f64, is_writing: bool) -> usize {
            let Self(window, waits, now) = self;
            (0..100).for_each(|_| window.note_write(CHUNK_BYTES as usize));
            window.update(*waits, is_writing, *now);
            waits.reads += reads;
            waits.units += reads as f64;
            waits.seconds += reads as f64 * seconds;
            *now = *now + Duration::from_millis(250);
            window.update(*waits, is_writing, *now)
        }

        fn that_was_reading() -> Self {
            let mut host = Self::default();
            assert_eq!(host.pass(100, 0.001, false), NARROWEST);
            host
        }
    }

    #[test]
    fn the_window_is_narrow_only_while_reads_are_delayed() {
        let mut host = Host::that_was_reading();
        let waits = [0.003, 0.003, 0.001, 0.0011, 0.001, 0.001, 0.002, 0.002, 0.002, 0.002];
        assert_eq!(waits.map(|wait| host.pass(100, wait, true)), [4, 4, 8, 16, 32, 32, 16, 8, 4, 4]);
    }

    #[test]
    fn many_small_files_are_not_limited_as_chunks_are() {
        let Host(mut window, waits, now) = Host::that_was_reading();
        (0..16).for_each(|_| window.note_write(200_000));
        assert_eq!(window.update(waits, true, now), WIDEST);
    }

    #[test]
    fn a_job_that_stops_reading_to_write_gets_the_whole_window() {
        let mut host = Host::that_was_reading();
        assert_eq!([(); 3].map(|()| host.pass(0, 0.0, true)), [8, 16, 32]);
    }

    #[test]
    fn a_host_that_was_not_reading_is_never_limited() {
        let mut rested = Host::that_was_reading();
        (0..8).for_each(|_| _ = rested.pass(0, 0.0, false));
        for mut host in [Host::default(), rested] {
            assert_eq!(host.pass(0, 0.0, false), WIDEST);
            assert_eq!([0.001, 0.1, 1.0].map(|wait| host.pass(100, wait, true)), [WIDEST; 3]);
        }
    }

    #[test]
    fn delayed_reads_never_become_the_usual_ones_and_each_burst_begins_narrow() {
        let mut host = Host::that_was_reading();
        assert!((0..1000).all(|_| host.pass(100, 0.002, true) == NARROWEST));
        assert_eq!([(); 3].map(|()| host.pass(100, 0.001, true))[2], WIDEST);
        assert_eq!([(); 2].map(|()| host.pass(100, 0.001, false))[1], NARROWEST);
    }
}
