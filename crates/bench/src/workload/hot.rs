//! Many readers of a few pieces that are being rewritten, compared with the readers and the writers alone.
//!
//! Each piece has one writer, so its versions only rise, and each of its words tells which version wrote
//! it. A word that no version wrote is a wrong byte. A read of mixed versions is torn, and one that is
//! older than this rank has already written or read is stale.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use anyhow::{Result, bail, ensure};
use catena_types::Buffer;

use crate::config::MIB;
use crate::corpus::{Direct, Popularity, read_whole};
use crate::job::{Job, On, Worker};
use crate::pattern::Pattern;
use crate::report::Report;
use crate::stats::{Meter, Stats};

const NAME: &str = "hot";
/// Gives each piece a chunk of its own, in file systems with chunks up to this size.
const SPACING_BYTES: u64 = 4 * MIB;

pub fn run(job: &Job) -> Result<Report> {
    let plan = &job.plan;
    let hot = Hot::create(job)?;
    let read = || job.measure(&job.group, plan.readers, |worker, meter| hot.read(worker, meter));
    let write = || job.measure(&job.background_group, plan.writers, |worker, meter| hot.write(worker, meter));
    job.progress.phase("measuring the readers alone");
    let reads_alone = read()?;
    job.progress.phase("measuring the writers alone");
    let writes_alone = write()?;
    job.progress.phase("measuring both");
    let (reads, writes) = job.both(read, write)?;
    // A file system may be quicker with what was written a moment ago, so the readers alone are measured a second time.
    job.progress.phase("measuring the readers again");
    let reads_again = read()?;
    let torn = job.group.combine(hot.torn.load(SeqCst), u64::saturating_add)?;
    let stale = job.group.combine(hot.stale.load(SeqCst), u64::saturating_add)?;

    let (readers, writers) = (job.ranks * plan.readers, job.ranks * plan.writers);
    let shape =
        format!("{readers} readers and {writers} writers of {} pieces of {}", hot.newest.len(), plan.sizes);
    let mut report = Report::new(job, shape);
    let best_alone =
        std::cmp::max_by(&reads_alone, &reads_again, |a, b| a.per_second().total_cmp(&b.per_second()));
    for (label, both, alone) in [("reads", &reads, best_alone), ("writes", &writes, &writes_alone)] {
        let kept = percent_kept(both, alone);
        report.line(label, format!("{:.0} a second, {kept:.0}% of their rate alone", both.per_second()));
        report.field(&format!("{label}_kept_percent"), kept);
    }
    report.line("anomalies", format!("{torn} torn reads, {stale} stale reads"));
    report.field("torn_reads", torn).field("stale_reads", stale);
    report.operation("read", reads).operation("write", writes);
    report.operation("read alone", reads_alone).operation("write alone", writes_alone);
    report.operation("read again", reads_again);
    Ok(report)
}

fn percent_kept(both: &Stats, alone: &Stats) -> f64 {
    100.0 * both.per_second() / alone.per_second()
}

struct Hot<'job> {
    job: &'job Job,
    direct: Direct,
    piece_bytes: usize,
    /// The newest version of each piece that this rank has written or read.
    newest: Vec<AtomicU32>,
    torn: AtomicU64,
    stale: AtomicU64,
}

impl<'job> Hot<'job> {
    fn create(job: &'job Job) -> Result<Self> {
        let sizes = job.plan.sizes;
        ensure!(
            sizes.min == sizes.max && sizes.max.is_multiple_of(4096),
            "hot needs one --size, a multiple of 4K"
        );
        let pieces = (job.plan.options.pieces as usize).max(job.ranks * job.plan.writers);
        let newest = (0..pieces).map(|_| AtomicU32::new(0)).collect();
        let piece_bytes = sizes.max as usize;
        let hot = Self { job, direct: Direct::Off, piece_bytes, newest, torn: 0.into(), stale: 0.into() };
        job.progress.phase("writing the pieces");
        job.once(&job.group, |directory| {
            let path = directory.join(NAME);
            let file = File::create_new(&path).on("create", &path)?;
            let mut buffer = Buffer::new(piece_bytes);
            for offset in (0..pieces).map(|piece| hot.offset(piece)) {
                hot.pattern().fill(offset, &mut buffer);
                file.write_all_at(&buffer, offset).on("write", &path)?;
            }
            file.sync_all().on("fsync", &path)
        })?;
        Ok(Self { direct: Direct::probe(job, &job.directories[0].join(NAME)), ..hot })
    }

    fn pattern(&self) -> Pattern {
        self.job.pattern(NAME)
    }

    fn offset(&self, piece: usize) -> u64 {
        piece as u64 * (self.piece_bytes as u64).next_multiple_of(SPACING_BYTES)
    }

    fn running(&self, meter: &Meter) -> Result<bool> {
        self.job.before(meter.start + self.job.plan.duration / 4)
    }

    fn write(&self, worker: Worker, meter: &mut Meter) -> Result<()> {
        let path = worker.directory.join(NAME);
        let file = self.direct.options().write(true).open(&path).on("open", &path)?;
        let mine: Vec<usize> = (worker.number..self.newest.len()).step_by(worker.of).collect();
        let popularity = Popularity::new(mine.len() as u64, self.job.plan.zipf)?;
        let (mut random, mut buffer) = (rand::make_rng(), Buffer::new(self.piece_bytes));
        while self.running(meter)? {
            let piece = mine[popularity.pick(&mut random) as usize];
            let (offset, version) = (self.offset(piece), self.newest[piece].load(SeqCst) + 1);
            self.pattern().version(version).fill(offset, &mut buffer);
            meter.time(buffer.len(), || file.write_all_at(&buffer, offset).on("write", &path))?;
            self.newest[piece].fetch_max(version, SeqCst);
        }
        file.sync_all().on("fsync", &path)
    }

    fn read(&self, worker: Worker, meter: &mut Meter) -> Result<()> {
        let path = worker.directory.join(NAME);
        let file = self.direct.options().read(true).open(&path).on("open", &path)?;
        let popularity = Popularity::new(self.newest.len() as u64, self.job.plan.zipf)?;
        let (mut random, mut buffer) = (rand::make_rng(), Buffer::new(self.piece_bytes));
        while self.running(meter)? {
            let piece = popularity.pick(&mut random) as usize;
            let min_version = self.newest[piece].load(SeqCst);
            meter.time(buffer.len(), || {
                read_whole(&file, &mut buffer, self.offset(piece)).on("read", &path)
            })?;
            self.check_read(piece, min_version, &buffer).on("verify", &path)?;
        }
        Ok(())
    }

    /// Checks a read that began when version `min_version` was known, and counts it if it is torn or stale.
    fn check_read(&self, piece: usize, min_version: u32, bytes: &[u8]) -> Result<()> {
        let (pattern, offset, strict) = (self.pattern(), self.offset(piece), self.job.plan.options.strict);
        let first = pattern.versions(offset, bytes).next().flatten();
        match first.filter(|&version| pattern.version(version).check(offset, bytes).is_ok()) {
            Some(version) if version >= min_version => drop(self.newest[piece].fetch_max(version, SeqCst)),
            Some(version) => {
                ensure!(!strict, "stale read at offset {offset}: version {version}, after {min_version}");
                self.stale.fetch_add(1, SeqCst);
            }
            None => {
                if let Some(word) = pattern.versions(offset, bytes).position(|version| version.is_none()) {
                    bail!("wrong byte in the 8 at offset {}: nobody wrote them", offset + 8 * word as u64);
                }
                ensure!(!strict, "torn read at offset {offset}: it mixes versions");
                self.torn.fetch_add(1, SeqCst);
            }
        }
        Ok(())
    }
}
