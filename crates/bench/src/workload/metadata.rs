//! Small files: each writer creates its own, then stats, reads and lists a neighbour's, which no cache of
//! its mount has seen, and at last renames and deletes its own.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::job::{Job, On, Worker};
use crate::pattern::Pattern;
use crate::report::Report;
use crate::stats::{Meter, Stats};

pub fn run(job: &Job) -> Result<Report> {
    let mut files = Files { job, counts: Vec::new() };
    job.spread(job.plan.writers, |worker| {
        let directory = files.directory(worker, worker.number);
        fs::create_dir_all(&directory).on("create", &directory)
    })?;
    let creates = files.create()?;
    let stats = files.each("stat", |worker| worker.neighbour, stat)?;
    let reads = files.each("read", |worker| worker.neighbour, read)?;
    let lists = files.list()?;
    let renames = files.each("rename", |worker| worker.number, rename)?;
    let deletes = files.each("delete", |worker| worker.number, delete)?;

    let mut report = Report::new(job, format!("{} writers, files of {}", files.counts.len(), job.plan.sizes));
    report.line("rate", format!("{:.0} creates/s, {:.0} stats/s", creates.per_second(), stats.per_second()));
    report.operation("create", creates).operation("stat", stats).operation("read", reads);
    report.operation("list", lists).operation("rename", renames).operation("delete", deletes);
    Ok(report)
}

struct Files<'job> {
    job: &'job Job,
    /// How many each writer of every rank created.
    counts: Vec<u64>,
}

struct SmallFile {
    path: PathBuf,
    pattern: Pattern,
    length: usize,
}

impl Files<'_> {
    fn directory(&self, worker: Worker, writer: usize) -> PathBuf {
        worker
            .directory
            .join(format!("files-{}", if self.job.plan.options.one_directory { 0 } else { writer }))
    }

    fn file(&self, worker: Worker, writer: usize, number: u64) -> SmallFile {
        let pattern = self.job.pattern("file").child(writer as u64).child(number);
        let path = self.directory(worker, writer).join(format!("{writer}-{number}"));
        SmallFile { path, pattern, length: self.job.plan.sizes.pick(pattern.number()) }
    }

    /// Takes a third of the time; the other phases take what these files need.
    fn create(&mut self) -> Result<Stats> {
        let job = self.job;
        job.progress.phase("measuring create");
        let counts = Mutex::new(vec![0; job.plan.writers]);
        let stats = job.measure(&job.group, job.plan.writers, |worker, meter| {
            let mut count = 0;
            while count < job.plan.options.files && job.before(meter.start + job.plan.duration / 3)? {
                create(&self.file(worker, worker.number, count), meter)?;
                count += 1;
            }
            counts.lock()[worker.number % job.plan.writers] = count;
            Ok(())
        })?;
        self.counts = job.group.concatenate(counts.into_inner())?;
        Ok(stats)
    }

    /// Every worker acts once on each file of the writer that `whose` names.
    fn each(
        &self,
        name: &str,
        whose: fn(&Worker) -> usize,
        act: fn(&SmallFile, &mut Meter) -> Result<()>,
    ) -> Result<Stats> {
        self.job.progress.phase(format!("measuring {name}"));
        self.job.measure(&self.job.group, self.job.plan.writers, |worker, meter| {
            let writer = whose(&worker);
            (0..self.counts[writer]).try_for_each(|number| {
                self.job.check()?;
                act(&self.file(worker, writer, number), meter)
            })
        })
    }

    fn list(&self) -> Result<Stats> {
        let shared = self.job.plan.options.one_directory;
        self.job.progress.phase("measuring list");
        self.job.measure(&self.job.group, self.job.plan.writers, |worker, meter| {
            if shared && worker.neighbour != 0 {
                return Ok(());
            }
            let directory = self.directory(worker, worker.neighbour);
            let count = || fs::read_dir(&directory)?.try_fold(0, |count, entry| entry.map(|_| count + 1));
            let listed: u64 = meter.time(0, || count().on("list", &directory))?;
            let created = if shared { self.counts.iter().sum() } else { self.counts[worker.neighbour] };
            ensure!(listed == created, "{} lists {listed} of its {created} files", directory.display());
            Ok(())
        })
    }
}

fn create(SmallFile { path, pattern, length }: &SmallFile, meter: &mut Meter) -> Result<()> {
    let mut bytes = vec![0; *length];
    pattern.fill(0, &mut bytes);
    meter.time(*length, || {
        File::create_new(path).and_then(|mut file| file.write_all(&bytes)).on("create", path)
    })
}

fn stat(SmallFile { path, length, .. }: &SmallFile, meter: &mut Meter) -> Result<()> {
    let size = meter.time(0, || fs::metadata(path).on("stat", path))?.len();
    ensure!(size == *length as u64, "{} has the size {size}, not {length}", path.display());
    Ok(())
}

fn read(SmallFile { path, pattern, length }: &SmallFile, meter: &mut Meter) -> Result<()> {
    let bytes = meter.time(*length, || fs::read(path).on("read", path))?;
    ensure!(bytes.len() == *length, "{} holds {} bytes, not {length}", path.display(), bytes.len());
    pattern.check(0, &bytes).with_context(|| path.display().to_string())
}

fn rename(SmallFile { path, .. }: &SmallFile, meter: &mut Meter) -> Result<()> {
    meter.time(0, || fs::rename(path, path.with_extension("renamed")).on("rename", path))
}

fn delete(SmallFile { path, .. }: &SmallFile, meter: &mut Meter) -> Result<()> {
    let path = path.with_extension("renamed");
    meter.time(0, || fs::remove_file(&path).on("delete", &path))
}
