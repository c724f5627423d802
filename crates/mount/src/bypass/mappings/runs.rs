//! Decides how much to fetch for a fault, and whether serving a process pays. Nothing here does I/O.
//!
//! A *run* is a series of faults, each just beyond what was fetched for the one before. Only the faults are seen, not how much
//! of a fetch was used. A run of `L` bytes in windows of `w` costs `L / w` faults and wastes `w / 2` at its end. If a fault costs
//! as much as fetching `F` bytes, the best window is the square root of `2 F L`.

use std::ops::Range;

/// Windows are made of these. It is a multiple of the block, and of every kernel's page.
pub const UNIT: u64 = 64 << 10;
/// `F`.
const FAULT_COST_BYTES: u64 = 96 << 10;
const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MAX_RUNS_OF_A_MAPPING: usize = 128;
const REMEMBERED_RUNS: u64 = 64;
/// A run or a mapping begins by clearing a huge page or by changing an address space. FUSE could give this much for that.
const START_COST_BYTES: i64 = 256 << 10;
/// A mapping that has many runs lives long, and so loses more by not using the page cache.
const MIN_MEAN_RUN_BYTES: i64 = 2 * START_COST_BYTES;
const FIRST_CREDIT_OF_A_MAPPING: i64 = 6 * MIN_MEAN_RUN_BYTES;
const FIRST_CREDIT_OF_A_PROCESS: i64 = 64 * START_COST_BYTES;
const MAX_CREDIT: i64 = 256 * START_COST_BYTES;
/// A process for which serving has not paid tries again after this many mappings.
const SKIPPED_MAPPINGS: u64 = 256;

/// What one process's recent runs were like.
#[derive(Default)]
pub struct Habits {
    runs: u64,
    /// The runs that had a second fault.
    continued: u64,
    bytes: u64,
    /// The bytes that it has probably used, less the costs of its starts.
    gain: i64,
}

/// One mapping's runs, the latest last.
#[derive(Default)]
pub struct Runs {
    runs: Vec<Run>,
    gain: i64,
    /// The most other runs that have had a fault between two of one run's, as with several threads.
    pub most_interleaved: usize,
}

struct Run {
    span: Range<u64>,
    last_window_bytes: u64,
}

impl Habits {
    /// Counts a new mapping. Fails with the number of mappings to leave to FUSE.
    pub fn admit(&mut self) -> Result<(), u64> {
        self.gain -= START_COST_BYTES;
        if self.gain >= -FIRST_CREDIT_OF_A_PROCESS {
            return Ok(());
        }
        self.gain = 16 * START_COST_BYTES - FIRST_CREDIT_OF_A_PROCESS;
        Err(SKIPPED_MAPPINGS)
    }

    /// For a run that has `length` bytes so far.
    fn window_bytes(&self, length: u64) -> u64 {
        let best = |length: u64| (2 * FAULT_COST_BYTES).saturating_mul(length).isqrt();
        // As for reads, more than was asked for is fetched only if four runs in five went on.
        let usual =
            if self.runs >= 4 && 5 * self.continued >= 4 * self.runs { self.bytes / self.runs } else { 0 };
        // Few runs end this early.
        let safe = (usual * 2 / 5).saturating_sub(length);
        let bytes = best(usual).min(usual / 4).max(safe).max(best(length).min(2 * length));
        bytes.clamp(UNIT, MAX_WINDOW_BYTES) / UNIT * UNIT
    }

    fn count_run(&mut self) {
        if self.runs == 2 * REMEMBERED_RUNS {
            (self.runs, self.continued, self.bytes) = (self.runs / 2, self.continued / 2, self.bytes / 2);
        }
        self.runs += 1;
    }
}

impl Runs {
    /// The bytes to fetch for a fault in the unit at `offset`, as `fit` has shortened them. `None` if the mapping is touched in
    /// small pieces, which the kernel's page cache serves better.
    pub fn window(
        &mut self,
        offset: u64,
        habits: &mut Habits,
        fit: impl FnOnce(Range<u64>) -> Range<u64>,
    ) -> Option<Range<u64>> {
        let forwards = self.runs.iter().rposition(|run| run.span.end == offset);
        let found = forwards.or_else(|| self.runs.iter().rposition(|run| run.span.start == offset + UNIT));
        self.most_interleaved =
            self.most_interleaved.max(found.map_or(0, |index| self.runs.len() - 1 - index));
        let new = Run { span: offset..offset, last_window_bytes: 0 };
        let Run { span, last_window_bytes } = found.map_or(new, |index| self.runs.remove(index));
        let bytes = habits.window_bytes(span.end - span.start);
        let window = fit(match span.end == offset {
            true => offset..offset + bytes,
            false => span.start.saturating_sub(bytes)..span.start,
        });
        if found.is_none() {
            habits.count_run();
        } else if span.end - span.start == last_window_bytes {
            habits.continued += 1;
        }
        let gain = |cost: i64| if found.is_some() { last_window_bytes as i64 } else { -cost };
        self.gain = MAX_CREDIT.min(self.gain + gain(MIN_MEAN_RUN_BYTES));
        habits.gain = MAX_CREDIT.min(habits.gain + gain(START_COST_BYTES));
        habits.bytes += window.end - window.start;
        if self.runs.len() == MAX_RUNS_OF_A_MAPPING {
            self.runs.remove(0);
        }
        let span = span.start.min(window.start)..span.end.max(window.end);
        self.runs.push(Run { span, last_window_bytes: window.end - window.start });
        (self.gain >= -FIRST_CREDIT_OF_A_MAPPING).then_some(window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Touches each of the units of a new mapping in turn. Returns the windows, unless the mapping is given up.
    fn touch(habits: &mut Habits, units: impl Iterator<Item = u64>) -> Option<Vec<Range<u64>>> {
        let (mut runs, mut windows) = (Runs::default(), Vec::<Range<u64>>::new());
        habits.admit().ok()?;
        for offset in units.map(|unit| unit * UNIT) {
            if !windows.iter().any(|it| it.contains(&offset)) {
                windows.push(runs.window(offset, habits, |it| it)?);
            }
        }
        Some(windows)
    }

    #[test]
    fn samples_take_few_faults_and_waste_little() {
        let (mut habits, mut used, mut windows) = (Habits::default(), 0, Vec::new());
        for units in (0..500).map(|sample| 16 + sample * 37 % 113) {
            windows.extend(touch(&mut habits, 1000..1000 + units).unwrap());
            used += units * UNIT;
        }
        let fetched: u64 = windows.iter().map(|it| it.end - it.start).sum();
        assert!(fetched < used + used / 6, "{fetched} bytes were fetched for {used}");
        assert!(windows.len() as u64 <= 3 * used / MIB / 2, "{} faults", windows.len());
    }

    #[test]
    fn a_scan_gets_large_windows_in_either_direction() {
        assert!(touch(&mut Habits::default(), 0..4096).unwrap().len() < 100);
        assert!(touch(&mut Habits::default(), (0..4096).rev()).unwrap().len() < 100);
    }

    #[test]
    fn small_pieces_are_left_to_the_kernel() {
        assert_eq!(touch(&mut Habits::default(), (0..20).map(|it| 10 * it)), None);
        let habits = &mut Habits::default();
        let served = Vec::from_iter((0..1000).map_while(|_| touch(habits, 7..8)).flatten());
        assert!(served.len() <= 32 && served.iter().all(|it| it.end - it.start == UNIT));
    }
}
