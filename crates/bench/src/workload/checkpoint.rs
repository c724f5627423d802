//! Checkpoints as PyTorch makes them: every writer fills and fsyncs its part, and one renames the directory.
//!
//! Each checkpoint is then restored, with every part read by a host other than its writer. Only then is the previous
//! checkpoint deleted.

use std::fs::{self, File, OpenOptions};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_types::Buffer;
use indicatif::HumanBytes;

use crate::corpus::read_whole;
use crate::group::Group;
use crate::job::{Job, On, Worker};
use crate::pattern::{Pattern, hash};
use crate::report::{Cost, Report};
use crate::stats::{Meter, Stats, gibps};

const RESTORE_READ_BYTES: usize = 4 << 20;

pub fn run(job: &Job) -> Result<Report> {
    let bytes = job.plan.checkpoint_bytes;
    ensure!(bytes > 0, "--checkpoint-size must be above 0");
    let mut series = Series::new(job, &job.group, job.plan.writers);
    let (mut times, mut total_cost) = (Times::default(), None::<Cost>);
    let deadline = Instant::now() + job.plan.duration;
    loop {
        job.progress.phase(format!("measuring checkpoint {}", times.durable.len() + 1));
        let (_, cost) = Cost::of(job, || series.save(bytes, &mut times))?;
        total_cost.get_or_insert(Cost { cpu_seconds: 0.0, ..cost }).cpu_seconds += cost.cpu_seconds;
        series.restore_and_prune(&mut times)?;
        if job.group.any(!job.before(deadline)?)? {
            break;
        }
    }

    let shape =
        format!("{} writers, writes of {}", job.ranks * job.plan.writers, job.plan.options.write_size);
    let mut report = Report::new(job, shape);
    times.summarise(bytes, &mut report);
    report.line("restore", format!("{:.2} GiB/s", times.reads.gibps()));
    report.cost(&total_cost.unwrap_or_default(), times.writes.totals().bytes);
    report.operation("write", times.writes).operation("restore", times.reads);
    if times.deletes.totals().operations > 0 {
        report.operation("delete", times.deletes);
    }
    Ok(report)
}

#[derive(Default)]
pub struct Times {
    /// From the first mkdir until the rename returned, for each checkpoint.
    durable: Vec<Duration>,
    writes: Stats,
    reads: Stats,
    deletes: Stats,
}

impl Times {
    pub fn summarise(&self, bytes: u64, report: &mut Report) {
        let mut sorted = self.durable.clone();
        sorted.sort();
        let (Some(&median), Some(longest)) = (sorted.get(sorted.len() / 2), sorted.last()) else { return };
        let (seconds, rate) = (median.as_secs_f64(), gibps(bytes, median));
        let mut line = format!("{} durable in {seconds:.2} s, {rate:.2} GiB/s", HumanBytes(bytes));
        if sorted.len() > 1 {
            line += &format!(" (median of {}; longest {:.2} s)", sorted.len(), longest.as_secs_f64());
        }
        report.line("checkpoint", line).field("checkpoint_bytes", bytes);
        report.field("checkpoint_seconds", seconds).field("checkpoint_gib_per_second", rate);
        report.field(
            "each_checkpoint_seconds",
            self.durable.iter().map(Duration::as_secs_f64).collect::<Vec<_>>(),
        );
    }
}

/// Checkpoints that follow one another.
pub struct Series<'job> {
    job: &'job Job,
    group: &'job Group,
    writers: usize,
    saved: u64,
    latest_bytes: u64,
}

/// One writer's share of a checkpoint.
struct Part {
    path: PathBuf,
    range: Range<u64>,
    pattern: Pattern,
}

impl<'job> Series<'job> {
    pub fn new(job: &'job Job, group: &'job Group, writers: usize) -> Self {
        Self { job, group, writers, saved: 0, latest_bytes: 0 }
    }

    /// Writes and publishes the next checkpoint, and returns when that began and ended.
    pub fn save(&mut self, bytes: u64, times: &mut Times) -> Result<Range<Instant>> {
        let (span, each) = self.save_each(bytes)?;
        let mut writes = self.group.combine(Stats::sum(each), Stats::merge)?;
        writes.elapsed = span.end - span.start;
        times.durable.push(writes.elapsed);
        times.writes.extend(writes);
        Ok(span)
    }

    /// Likewise, and also returns what each writer of this rank measured.
    pub fn save_each(&mut self, bytes: u64) -> Result<(Range<Instant>, Vec<Stats>)> {
        (self.saved, self.latest_bytes) = (self.saved + 1, bytes);
        let (job, published) = (self.job, name(self.saved));
        let partial = format!("{published}.partial");
        self.group.barrier()?;
        let start = Instant::now();
        job.once(self.group, |directory| {
            fs::create_dir(directory.join(&partial)).on("create in", directory)
        })?;
        let writes = job.measure_each(self.group, self.writers, |worker, meter| {
            self.write(&self.part(worker, &partial, worker.number), meter)
        })?;
        self.group.barrier()?;
        job.once(self.group, |directory| {
            fs::rename(directory.join(&partial), directory.join(&published)).on("rename in", directory)
        })?;
        Ok((start..Instant::now(), writes))
    }

    /// Reads the latest checkpoint, and returns what each reader of this rank measured.
    pub fn restore_each(&self) -> Result<Vec<Stats>> {
        self.job.measure_each(self.group, self.writers, |worker, meter| {
            self.read(&self.part(worker, &name(self.saved), worker.neighbour), meter)
        })
    }

    pub fn restore_and_prune(&self, times: &mut Times) -> Result<()> {
        times.reads.extend(self.group.combine(Stats::sum(self.restore_each()?), Stats::merge)?);
        if self.saved > 1 {
            let previous = name(self.saved - 1);
            times.deletes.extend(self.job.measure(self.group, 1, |worker, meter| {
                let path = worker.directory.join(&previous);
                if worker.number == 0 {
                    meter.time(0, || fs::remove_dir_all(&path).on("delete", &path))?;
                }
                Ok(())
            })?);
        }
        Ok(())
    }

    /// The part of the latest checkpoint that belongs to `writer`, as `worker` finds it.
    fn part(&self, worker: Worker, directory: &str, writer: usize) -> Part {
        let pattern = self.job.pattern("checkpoint").child(self.saved).child(writer as u64);
        let directory = worker.directory.join(directory);
        let (writer, length) = (writer as u64, self.latest_bytes.div_ceil(worker.of as u64));
        if self.job.plan.options.one_file {
            let odd = length | 1;
            Part { path: directory.join("all"), range: writer * odd..(writer + 1) * odd, pattern }
        } else {
            Part { path: directory.join(format!("part-{writer}")), range: 0..length, pattern }
        }
    }

    fn write(&self, Part { path, range, pattern }: &Part, meter: &mut Meter) -> Result<()> {
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).open(path).on("create", path)?;
        let sizes = self.job.plan.options.write_size;
        let mut buffer = Buffer::new(sizes.max as usize);
        let mut offset = range.start;
        while offset < range.end {
            self.job.check()?;
            let bytes = &mut buffer[..sizes.pick(hash(0, offset)).min((range.end - offset) as usize)];
            pattern.fill(offset, bytes);
            meter.time(bytes.len(), || file.write_all_at(bytes, offset).on("write", path))?;
            offset += bytes.len() as u64;
        }
        file.sync_all().on("fsync", path)
    }

    fn read(&self, Part { path, range, pattern }: &Part, meter: &mut Meter) -> Result<()> {
        let file = File::open(path).on("open", path)?;
        let mut buffer = Buffer::new(RESTORE_READ_BYTES);
        for offset in range.clone().step_by(RESTORE_READ_BYTES) {
            self.job.check()?;
            buffer.truncate((range.end - offset) as usize);
            meter.time(buffer.len(), || read_whole(&file, &mut buffer, offset).on("read", path))?;
            pattern.check(offset, &buffer).with_context(|| path.display().to_string())?;
        }
        Ok(())
    }
}

fn name(number: u64) -> String {
    format!("checkpoint-{number}")
}
