//! Many writers append to one file, which must end up with each record once, whole, in its writer's order.
//!
//! A record is its writer's number and its own, then a pattern whose length and bytes follow from the two.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::config::Sizes;
use crate::job::{Job, On, POLL, VISIBILITY_TIMEOUT};
use crate::pattern::Pattern;
use crate::report::Report;
use crate::stats::Stats;

const HEADER_BYTES: usize = 8;
const READ_BYTES: usize = 1 << 20;

pub fn run(job: &Job) -> Result<Report> {
    let plan = &job.plan;
    let log = Log::create(job, "log".into(), plan.writers, plan.sizes)?;
    job.progress.phase("measuring");
    let append = || log.append(plan.duration, Duration::ZERO);
    let appends = if plan.options.tail {
        job.both(|| append().and_then(|appended| log.seal(appended)), || log.verify())?.0
    } else {
        let appends = log.seal(append()?)?;
        job.progress.phase("verifying");
        log.verify().map(|()| appends)?
    };

    let mut report =
        Report::new(job, format!("{} writers, records of {}", job.ranks * plan.writers, plan.sizes));
    report.line("rate", format!("{:.0} appends/s", appends.per_second())).operation("append", appends);
    Ok(report)
}

pub struct Log<'job> {
    job: &'job Job,
    name: String,
    writers: usize,
    sizes: Sizes,
    pattern: Pattern,
    /// How many records each writer of every rank appended, once they all have stopped.
    totals: OnceLock<Vec<u32>>,
}

/// What each writer of this rank did.
pub type Appended = Vec<(u32, Stats)>;

impl<'job> Log<'job> {
    pub fn create(job: &'job Job, name: String, writers: usize, sizes: Sizes) -> Result<Self> {
        ensure!(sizes.min >= HEADER_BYTES as u64, "a record needs --size {HEADER_BYTES} or more");
        job.once(&job.group, |directory| {
            File::create_new(directory.join(&name)).map(drop).on("create in", directory)
        })?;
        Ok(Self { job, pattern: job.pattern(&name), name, writers, sizes, totals: OnceLock::new() })
    }

    /// Each writer appends a record every `interval`, until the time or its share of the space is used up.
    pub fn append(&self, duration: Duration, interval: Duration) -> Result<Appended> {
        self.append_while(|next| next < duration, interval)
    }

    /// Likewise, for as long as `goes_on` accepts the time of the next record, counted from now.
    pub fn append_while(
        &self,
        goes_on: impl Fn(Duration) -> bool + Sync,
        interval: Duration,
    ) -> Result<Appended> {
        let start = Instant::now();
        self.job.spread(self.writers, |worker| {
            let path = worker.directory.join(&self.name);
            let mut file = OpenOptions::new().append(true).open(&path).on("open", &path)?;
            let mut meter = self.job.meter(start);
            let (mut record, mut count, mut written) = (Vec::new(), 0, 0);
            // Writers that wait between records are staggered, so that their appends do not arrive in bursts.
            let mut due = start + interval.mul_f64(worker.number as f64 / worker.of as f64);
            while goes_on(due.max(Instant::now()) - start)
                && written < self.job.plan.data_bytes / worker.of as u64
            {
                if self.job.before(due)? {
                    self.job.sleep_until(due.min(Instant::now() + POLL))?;
                    continue;
                }
                self.compose(worker.number as u32, count, &mut record);
                let taken = meter.time(record.len(), || file.write(&record).on("append to", &path))?;
                ensure!(taken == record.len(), "{} took only part of a record", path.display());
                (count, written, due) = (count + 1, written + taken as u64, due + interval);
            }
            file.sync_all().on("fsync", &path)?;
            Ok((count, meter.finish()))
        })
    }

    /// Waits for the writers of every rank, and records what the file must hold.
    pub fn seal(&self, appended: Appended) -> Result<Stats> {
        let (counts, all_stats): (Vec<_>, Vec<_>) = appended.into_iter().unzip();
        let totals = self.job.group.concatenate(counts)?;
        self.totals.get_or_init(|| totals);
        self.job.group.combine(Stats::sum(all_stats), Stats::merge)
    }

    /// Follows the file on rank 0 alone.
    pub fn verify(&self) -> Result<()> {
        if self.job.leads() { self.follow() } else { Ok(()) }
    }

    /// Reads and checks the file until it is sealed and every record has been seen.
    pub fn follow(&self) -> Result<()> {
        let path = self.path();
        let file = File::open(&path).on("open", &path)?;
        let mut seen = vec![0; self.job.ranks * self.writers];
        let (mut pending, mut offset, mut deadline) = (Vec::new(), 0, None);
        let mut buffer = vec![0; READ_BYTES];
        loop {
            self.job.check()?;
            let totals = self.totals.get();
            let read = file.read_at(&mut buffer, offset + pending.len() as u64).on("read", &path)?;
            pending.extend_from_slice(&buffer[..read]);
            let used = self.parse(offset, &pending, &mut seen).with_context(|| path.display().to_string())?;
            pending.drain(..used);
            offset += used as u64;
            match totals {
                _ if read > 0 => continue,
                Some(totals) if *totals == seen && pending.is_empty() => return Ok(()),
                Some(totals)
                    if *deadline.get_or_insert(Instant::now() + VISIBILITY_TIMEOUT) < Instant::now() =>
                {
                    let [written, found] = [totals, &seen].map(|counts| counts.iter().sum::<u32>());
                    let extra = pending.len();
                    bail!("{} has {found} of {written} records, then {extra} more bytes", path.display());
                }
                _ => std::thread::sleep(POLL),
            }
        }
    }

    fn path(&self) -> PathBuf {
        self.job.directories[self.job.directories.len() - 1].join(&self.name)
    }

    fn record(&self, writer: u32, number: u32) -> (Pattern, usize) {
        let pattern = self.pattern.child(writer.into()).child(number.into());
        (pattern, self.sizes.pick(pattern.number()))
    }

    fn compose(&self, writer: u32, number: u32, record: &mut Vec<u8>) {
        let (pattern, length) = self.record(writer, number);
        record.resize(length, 0);
        record[..HEADER_BYTES].copy_from_slice([writer, number].map(u32::to_le_bytes).as_flattened());
        pattern.fill(0, &mut record[HEADER_BYTES..]);
    }

    /// Checks the whole records at the start of `bytes`, and returns their length.
    fn parse(&self, offset: u64, bytes: &[u8], seen: &mut [u32]) -> Result<usize> {
        let mut used = 0;
        while let [writer, number, ..] = bytes[used..].as_chunks().0 {
            let (writer, number) = (u32::from_le_bytes(*writer), u32::from_le_bytes(*number));
            let place = || format!("record {number} of writer {writer}, at offset {}", offset + used as u64);
            let Some(next) = seen.get_mut(writer as usize).filter(|next| **next == number) else {
                bail!("wrong byte: {} is repeated, out of order or not a record", place());
            };
            let (pattern, length) = self.record(writer, number);
            let Some(body) = bytes.get(used + HEADER_BYTES..used + length) else { break };
            pattern.check(0, body).with_context(place)?;
            (*next, used) = (number + 1, used + length);
        }
        Ok(used)
    }
}
