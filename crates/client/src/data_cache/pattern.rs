//! Learns how a file is read, and decides how far to read ahead. Nothing here does I/O or reads a clock.
//!
//! A *run* is a series of reads, each of which starts at or near the end of the one before. A data loader that reads a
//! 3 MiB sample in small calls makes a run of 3 MiB, and whatever is fetched beyond that is wasted. So the lengths of
//! finished runs are recorded, and **a byte is fetched ahead only if four in five similar runs went on to read it**.
//! This one rule reads far ahead of programs that stream whole files, stops near the end of a sample, and fetches
//! nothing extra for random reads. A file with too few recorded runs uses those of the whole host.
//!
//! Reads that go backwards, or forwards with wide gaps, make no run. If they keep a constant *stride*, one more is
//! fetched ahead for every five that have kept it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use catena_os::collections::HashMap;
use catena_types::{BLOCK_BYTES, Moment};

use super::{CachedRead, ReadKind};
use crate::Handle;

const BLOCK: u64 = BLOCK_BYTES as u64;
const MAX_RUNS_OF_A_FILE: usize = 32;
const MAX_RECORDED_RUNS: usize = 64;
/// One run in this many may end before the bytes that were fetched for it.
const ODDS: usize = 5;
/// A file's own history is used once it has this many similar runs.
const MIN_RUNS_OF_A_FILE: usize = 12;
/// A run with no reads for this long is recorded as finished.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Runs of this length over the same bytes, and no further apart than this, are taken for the ranks of one job.
const LOAD_BYTES: u64 = 64 << 20;
const LOAD_INTERVAL: Duration = Duration::from_secs(10);

/// One read, already limited to the end of the file.
pub(super) struct Read {
    pub range: Range<u64>,
    pub file_size: u64,
    /// `None` for the kernel's page cache, which reads on behalf of every process through any of their handles.
    pub handle: Option<Handle>,
    pub now: Moment,
    pub has_spare_cores: bool,
    /// See [`ChunkClient::is_in_a_crowd`](catena_chunk_client::ChunkClient::is_in_a_crowd).
    pub is_in_a_crowd: bool,
}

impl Read {
    pub fn new(wanted: &CachedRead, file_size: u64, now: Moment, has_spare_cores: bool) -> Self {
        let handle = (wanted.read_kind != ReadKind::PageCache).then_some(wanted.handle);
        Self { range: wanted.range.clone(), file_size, handle, now, has_spare_cores, is_in_a_crowd: false }
    }
}

/// What a read's run suggests.
#[derive(Debug, Default)]
pub(super) struct Prediction {
    /// How many bytes after the read are likely to be read too.
    pub ahead: u64,
    /// If present, `ahead` is zero.
    pub stride: Option<Stride>,
    /// How long the run has lasted so far.
    pub age: Duration,
    /// Another run is reading what this one has read, and so will probably want these bytes as well.
    pub is_followed: bool,
    /// A long run has read these bytes lately, so several processes are probably loading the file.
    pub repeats_a_load: bool,
    /// Many hosts seem to be loading the file in step, so only a long read-ahead would use all the servers.
    pub loads_with_a_crowd: bool,
}

/// Reads that start at equal distances, and do not make a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stride {
    /// Never zero.
    pub bytes: i64,
    pub likely_reads: u64,
}

/// A handle's latest read, how far it started from the one before, and how often that distance has recurred.
#[derive(Clone, Copy, Default)]
struct Steps {
    start: u64,
    length: u64,
    distance: i64,
    repeats: u64,
}

impl Steps {
    fn next(self, read: &Range<u64>) -> Self {
        let distance = read.start.wrapping_sub(self.start) as i64;
        let repeats = if distance == self.distance { self.repeats + 1 } else { 0 };
        Self { start: read.start, length: read.end - read.start, distance, repeats }
    }

    fn stride(self) -> Option<Stride> {
        let likely_reads = self.repeats / ODDS as u64;
        (likely_reads > 0 && self.distance != 0).then_some(Stride { bytes: self.distance, likely_reads })
    }
}

/// Runs are similar if they began alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Class {
    /// The logarithm, to base 16, of the first read's length in 2 KiB: under 32 KiB, under 512 KiB, and so on.
    read_size: u8,
    starts_the_file: bool,
    is_for_pages: bool,
}

struct Run {
    class: Class,
    handle: Option<Handle>,
    span: Range<u64>,
    /// Bytes read after the first read. A sample that is read in one call therefore counts as a run of length zero.
    length: u64,
    /// The part of the span that was jumped over.
    skipped: u64,
    /// Where read-ahead has got to.
    prefetched_to: u64,
    steps: Steps,
    began: Moment,
    last_read: Moment,
    is_recorded: bool,
}

/// The classes and lengths of the latest finished runs.
#[derive(Default)]
struct History(VecDeque<(Class, u32)>);

/// The finished runs of all files.
#[derive(Default)]
pub(super) struct HostPattern(HashMap<Class, History>);

/// The runs of one file. They outlast handles and leases.
#[derive(Default)]
pub(super) struct FilePattern {
    /// The most recently used is last.
    runs: Vec<Run>,
    record: History,
}

impl History {
    fn add(&mut self, class: Class, length: u64) {
        if self.0.len() == MAX_RECORDED_RUNS {
            self.0.pop_front();
        }
        self.0.push_back((class, u32::try_from(length).unwrap_or(u32::MAX)));
    }

    /// Of the runs that reached `length`, how much further four in five went. `None` if they are too few.
    fn likely_rest(&self, class: Class, length: u64, min_runs: usize) -> Option<u64> {
        let (mut longer, mut count) = ([0; MAX_RECORDED_RUNS], 0);
        for &(_, other) in self.0.iter().filter(|run| run.0 == class && u64::from(run.1) >= length) {
            longer[count] = other;
            count += 1;
        }
        let rank = ((count + 1) / ODDS).checked_sub(1).filter(|_| count >= min_runs)?;
        Some(u64::from(*longer[..count].select_nth_unstable(rank).1) - length)
    }
}

impl Run {
    fn new(read: &Read) -> Self {
        let class = Class {
            read_size: (((read.range.end - read.range.start) >> 11).max(1).ilog2() / 4) as u8,
            starts_the_file: read.range.start == 0,
            is_for_pages: read.handle.is_none(),
        };
        Self {
            class,
            handle: read.handle,
            span: read.range.clone(),
            length: 0,
            skipped: 0,
            prefetched_to: 0,
            steps: Steps::default(),
            began: read.now,
            last_read: read.now,
            is_recorded: false,
        }
    }

    /// Reads arrive out of order from several threads or from the kernel's own read-ahead, and some programs skip.
    fn is_near(&self, read: &Read) -> bool {
        let Range { start, end } = read.range;
        let slack = (4 * (end - start)).clamp(2 * BLOCK, 16 * BLOCK) + (self.length / 8).min(128 * BLOCK);
        self.handle == read.handle
            && read.now - self.last_read < IDLE_TIMEOUT
            && start >= self.span.start.max(self.span.end.saturating_sub(slack))
            && start < self.prefetched_to.max(self.span.end + slack)
    }

    fn extend(&mut self, read: &Read) {
        let Range { start, end } = read.range;
        // Servers send whole blocks, so skipping less than one saves nothing.
        match start.saturating_sub(self.span.end) {
            gap @ ..BLOCK => self.length += gap,
            gap => self.skipped += gap,
        }
        let late = end.min(self.span.end).saturating_sub(start).min(self.skipped);
        self.skipped -= late;
        self.length += late + end.saturating_sub(start.max(self.span.end));
        (self.span.end, self.handle, self.last_read) = (self.span.end.max(end), read.handle, read.now);
    }

    fn is_dense(&self) -> bool {
        self.skipped <= (self.span.end - self.span.start) / 4
    }

    /// A run that has been recorded may still go on, for instance in a program that opens the file for each read.
    fn record(&mut self, length: u64, file: &mut History, host: &mut HostPattern) {
        if !std::mem::replace(&mut self.is_recorded, true) {
            file.add(self.class, length);
            host.0.entry(self.class).or_default().add(self.class, length);
        }
    }
}

impl FilePattern {
    /// Adds a read to the run that it continues, or begins a run with it.
    pub fn observe(&mut self, read: &Read, host: &mut HostPattern) -> Prediction {
        let steps = self.runs.iter().rfind(|run| run.handle == read.handle).map(|run| run.steps);
        let mut run = self.take_run(read, host);
        let length_before = run.steps.length;
        run.steps = steps.unwrap_or_default().next(&read.range);
        // A sample that is split into equal calls, by its program or by the kernel, ends with a shorter one.
        let looks_last = run.steps.length < length_before && read.handle.is_some();
        let is_at_front = read.range.end == run.span.end && run.is_dense();
        let stride = run.steps.stride().filter(|stride| stride.bytes < 0 || !is_at_front || run.length == 0);
        let ahead =
            if is_at_front && stride.is_none() && !looks_last { self.likely_rest(&run, host) / if catena_types::knob(5) { 2 } else { 1 } } else { 0 };
        // A run that was over before this one began is not following it, however close by it ended.
        let is_behind = |other: &Run| {
            (run.span.start + 1..=read.range.start).contains(&other.span.end)
                && other.length > 0
                && other.last_read >= run.began
                && read.now - other.last_read < IDLE_TIMEOUT
        };
        let is_followed = self.runs.iter().any(is_behind);
        let repeats_a_load = self.runs.iter().any(|other| {
            other.length >= LOAD_BYTES
                && other.span.contains(&read.range.start)
                && read.now - other.last_read < LOAD_INTERVAL
        });
        if run.span.end == read.file_size && (run.length > 0 || run.class.starts_the_file) {
            // The run reached the end of the file, and would probably have gone on in a longer file.
            run.record((2 * run.length).max(32 * BLOCK), &mut self.record, host);
        }
        let is_open_ended =
            run.class.starts_the_file && run.span.end >= LOAD_BYTES / 8 && ahead >= run.length;
        let loads_with_a_crowd =
            read.is_in_a_crowd && ahead > 0 && (is_open_ended || run.length >= LOAD_BYTES / 2);
        let age = read.now - run.began;
        self.runs.push(run);
        Prediction { ahead, stride, age, is_followed, repeats_a_load, loads_with_a_crowd }
    }

    /// Notes that the latest read's run is being read ahead up to `offset`. Returns whether that is further than
    /// before.
    pub fn advance_read_ahead(&mut self, offset: u64) -> bool {
        self.runs
            .last_mut()
            .filter(|run| run.prefetched_to < offset)
            .map(|run| run.prefetched_to = offset)
            .is_some()
    }

    /// Records the runs that have gone quiet, and those of a handle that is being `closed`.
    pub fn record_finished(&mut self, closed: Option<Handle>, now: Moment, host: &mut HostPattern) {
        for run in &mut self.runs {
            let is_closed = closed.is_some() && run.handle.is_none_or(|handle| Some(handle) == closed);
            if is_closed || now - run.last_read >= IDLE_TIMEOUT {
                run.record(run.length, &mut self.record, host);
            }
        }
    }

    fn take_run(&mut self, read: &Read, host: &mut HostPattern) -> Run {
        let is_continued =
            |run: &Run| run.span.end == read.range.start && run.handle.is_some() == read.handle.is_some();
        let is_candidate = |run: &Run| run.is_near(read) || (is_continued(run) && run.handle == read.handle);
        // Reads that are out of order begin several runs side by side. Preferring the longest lets one of them grow.
        let found = (0..self.runs.len())
            .filter(|&index| is_candidate(&self.runs[index]))
            .max_by_key(|&index| self.runs[index].length)
            .or_else(|| self.runs.iter().rposition(is_continued));
        if let Some(index) = found {
            let mut run = self.runs.remove(index);
            run.extend(read);
            return run;
        }
        if self.runs.len() == MAX_RUNS_OF_A_FILE {
            let mut oldest = self.runs.remove(0);
            oldest.record(oldest.length, &mut self.record, host);
        }
        Run::new(read)
    }

    fn likely_rest(&self, run: &Run, host: &HostPattern) -> u64 {
        let of_host = host.0.get(&run.class);
        (self.record.likely_rest(run.class, run.length, MIN_RUNS_OF_A_FILE))
            .or_else(|| of_host?.likely_rest(run.class, run.length, 0))
            .unwrap_or_else(|| match of_host {
                // The run has outlasted nearly all similar ones, so it may well end soon.
                Some(record) if record.0.len() >= ODDS => {
                    (run.length / ODDS as u64).max(run.length.min(8 * BLOCK))
                }
                _ => run.length,
            })
    }
}
