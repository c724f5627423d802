//! Chooses how much the kernel reads around a page fault in each file: its read-ahead *window*.
//!
//! The default 128 KiB is too much for a loader that takes a few tokens from each place, and too little for one that
//! takes megabytes. FUSE has only one setting for a whole mount, but the kernel copies it into each file as it is
//! opened. So the mount learns from a file's page reads, and changes the setting just before it answers an `open`.
//!
//! Two opens at the same moment can get each other's window. That affects only performance.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::records::{PAGE_FAULTS, READ_AHEAD_SETTING, Records, Saved};
use crate::fuse::ReadAheadSetting;

const MIN_WINDOW_BYTES: u64 = 16 << 10;
const DEFAULT_WINDOW_BYTES: u64 = 128 << 10;
const WIDE_WINDOW_BYTES: u64 = 256 << 10;
/// A run wastes up to two windows at its ends, so only runs of this length get the wide one.
const LONG_RUN_BYTES: u64 = 8 * WIDE_WINDOW_BYTES;
/// A wider one than this is no faster for samples of a few MiB, and wastes half as much as they use.
const WIDEST_WINDOW_BYTES: u64 = 2 * WIDE_WINDOW_BYTES;
const LONGER_RUN_BYTES: u64 = 6 * WIDEST_WINDOW_BYTES;
/// Bounds the weight of one scan of a whole file.
const MAX_MEAN_RUN_BYTES: u64 = 4 * LONG_RUN_BYTES;
/// Beyond this many files, everything is learned again.
const MAX_FILES: usize = 65_536;
const RECENT_RUNS: usize = 32;
const MIN_RUNS_TO_NARROW: u64 = 16;
/// How long the setting is not narrowed after an `open`, whose caller has yet to wake and copy it.
const WAKE_UP_DELAY: Duration = Duration::from_micros(500);

/// The windows of all files.
pub struct ReadAheadWindows {
    /// By node.
    faults: Mutex<HashMap<u64, Faults>>,
    /// `None` if this process may not change it.
    setting: Option<Mutex<Setting>>,
    records: Records,
}

struct Setting {
    file: ReadAheadSetting,
    /// The window that is in force, and the value that the setting had before, unless it has that now.
    changed: Option<(u64, u64)>,
    narrows_from: Instant,
    /// The operator's value, while another is in force. A successor would otherwise take ours for the operator's.
    saved: Saved,
}

/// One file's page reads. A *run* is a series of reads, each of which lies near the one before.
#[derive(Default, Serialize, Deserialize)]
struct Faults {
    /// The last read of each recent run.
    #[serde(skip)]
    recent: VecDeque<Range<u64>>,
    /// The number of runs, and their bytes after the first read. Both are halved from time to time.
    runs: u64,
    further_bytes: u64,
}

impl Faults {
    fn note(&mut self, read: Range<u64>) {
        let is_near = |last: &Range<u64>| {
            last.start.abs_diff(read.start) <= DEFAULT_WINDOW_BYTES + (last.end - last.start)
        };
        if let Some(position) = self.recent.iter().rposition(is_near) {
            self.recent.remove(position);
            self.further_bytes =
                (self.further_bytes + (read.end - read.start)).min(self.runs * MAX_MEAN_RUN_BYTES);
        } else {
            self.runs += 1;
        }
        if self.runs == 4 * MIN_RUNS_TO_NARROW {
            (self.runs, self.further_bytes) = (self.runs / 2, self.further_bytes / 2);
        }
        if self.recent.len() == RECENT_RUNS {
            self.recent.pop_front();
        }
        self.recent.push_back(read);
    }

    /// `None` leaves the choice to the operator's setting.
    fn window(&self) -> Option<u64> {
        match self.further_bytes.checked_div(self.runs)? {
            LONG_RUN_BYTES.. if catena_types::knob(4) => Some(256 << 10),
            LONGER_RUN_BYTES.. => Some(WIDEST_WINDOW_BYTES),
            LONG_RUN_BYTES.. => Some(WIDE_WINDOW_BYTES),
            mean => Some(mean.next_power_of_two().max(MIN_WINDOW_BYTES))
                .filter(|&window| window < DEFAULT_WINDOW_BYTES && self.runs >= MIN_RUNS_TO_NARROW),
        }
    }
}

impl ReadAheadWindows {
    /// Puts back the operator's setting if an earlier process changed it, and keeps what that process handed over.
    pub fn restore(file: Option<ReadAheadSetting>, records: &Records) -> anyhow::Result<Self> {
        for found in records.inherit(READ_AHEAD_SETTING) {
            let (configured, _saved) = found?;
            if let Some(Err(error)) = file.as_ref().map(|file| file.set(configured)) {
                tracing::warn!("cannot put back the mount's read_ahead_kb: {error}");
            }
        }
        let faults = records.inherit(PAGE_FAULTS).map(|found| found.map(|(faults, _)| faults));
        let setting =
            |file| Setting { file, changed: None, narrows_from: Instant::now(), saved: Saved::default() };
        Ok(Self {
            faults: Mutex::new(faults.collect::<anyhow::Result<_>>()?),
            setting: file.map(setting).map(Mutex::new),
            records: records.clone(),
        })
    }

    pub fn hand_over(&self) -> anyhow::Result<Vec<Saved>> {
        let faults = self.faults.lock();
        let learned = faults.iter().filter(|(_, faults)| faults.window().is_some());
        learned.map(|faults| self.records.add(PAGE_FAULTS, &faults)).collect()
    }

    pub fn note_page_read(&self, node: u64, read: Range<u64>) {
        let mut faults = self.faults.lock();
        if faults.len() > MAX_FILES {
            faults.clear();
        }
        faults.entry(node).or_default().note(read);
    }

    pub fn forget(&self, node: u64) {
        self.faults.lock().remove(&node);
    }

    /// Call just before answering a request that opens a file. A new file has no node yet.
    pub fn prepare_open(&self, node: Option<u64>) {
        let Some(setting) = &self.setting else { return };
        let window = node.and_then(|node| self.faults.lock().get(&node)?.window());
        if let Err(error) = setting.lock().change(window, &self.records) {
            tracing::debug!("cannot change the kernel's read-ahead: {error}");
        }
    }
}

impl Setting {
    fn change(&mut self, window: Option<u64>, records: &Records) -> std::io::Result<()> {
        let now = Instant::now();
        if window.is_none_or(|window| window > DEFAULT_WINDOW_BYTES) {
            self.narrows_from = now + WAKE_UP_DELAY;
        } else if now < self.narrows_from {
            return Ok(());
        }
        if window == self.changed.map(|(window, _)| window) {
            return Ok(());
        }
        let configured = self.changed.map_or_else(|| self.file.get(), |(_, before)| Ok(before))?;
        // An operator who has chosen a still wider window keeps it for long runs.
        let bytes = window.map_or(configured, |window| {
            if window > DEFAULT_WINDOW_BYTES { window.max(configured) } else { window }
        });
        records.save(&mut self.saved, READ_AHEAD_SETTING, &configured);
        self.file.set(bytes)?;
        if window.is_none() {
            self.saved = Saved::default();
        }
        self.changed = window.map(|window| (window, configured));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads samples at scattered places as the kernel would, with the window that each `open` gets.
    fn window_after(faults: &mut Faults, sample_bytes: u64) -> Option<u64> {
        for sample in 1..1000 {
            let (start, window) = (sample << 30, faults.window().unwrap_or(DEFAULT_WINDOW_BYTES));
            let offsets = (start - window / 2..start + sample_bytes + window / 4).step_by(window as usize);
            offsets.for_each(|offset| faults.note(offset..offset + window));
        }
        faults.window()
    }

    #[test]
    fn the_window_follows_the_size_of_the_samples() {
        let mut faults = Faults::default();
        let windows =
            [2 << 10, 4 << 20, 9 << 18, 512 << 10, 2 << 10].map(|bytes| window_after(&mut faults, bytes));
        assert_eq!(
            windows,
            [
                Some(MIN_WINDOW_BYTES),
                Some(WIDEST_WINDOW_BYTES),
                Some(WIDE_WINDOW_BYTES),
                None,
                Some(MIN_WINDOW_BYTES)
            ]
        );
    }
}
