//! The data set that `train` and `read` draw samples from.

use std::fs::{File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use catena_types::Buffer;
use indicatif::HumanBytes;
use memmap2::Mmap;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use rustix::fs::OFlags;

use crate::config::{Access, MIB};
use crate::job::{Job, On};
use crate::pattern::Pattern;
use crate::tally::Meter;

/// Popularity belongs to stretches of this size, and a sample starts anywhere in its stretch.
const STRETCH_BYTES: u64 = 4 * MIB;
const WRITE_BYTES: usize = 4 << 20;
const WRITERS: usize = 8;
const PAGE_BYTES: u64 = 4096;

pub struct Corpus<'job> {
    job: &'job Job,
    shard_bytes: u64,
    pub direct: Direct,
    /// Every shard through every mount, unless each sample opens its own.
    opened: Vec<Vec<Shard>>,
    stretches: Popularity,
}

enum Shard {
    File(File),
    Mapped(Mmap),
}

impl<'job> Corpus<'job> {
    pub fn write(job: &'job Job) -> Result<Self> {
        let plan = &job.plan;
        let shards = plan.options.shards as usize;
        let shard_bytes = (plan.data_bytes / shards as u64).max(plan.sizes.most).next_multiple_of(PAGE_BYTES);
        job.progress.phase(format!("writing {shards} shards of {}", HumanBytes(shard_bytes)));
        job.spread(WRITERS, |worker| {
            let mut mine = (worker.number..shards).step_by(worker.of);
            mine.try_for_each(|shard| write_shard(job, worker.directory, shard, shard_bytes))
        })?;
        job.group.barrier()?;

        let direct = Direct::probe(job, &shard_path(&job.directories[0], 0));
        let stretches = Popularity::new(shards as u64 * shard_bytes.div_ceil(STRETCH_BYTES), plan.zipf)?;
        let mut corpus = Self { job, shard_bytes, direct, opened: Vec::new(), stretches };
        if !plan.options.reopen {
            let open_all = |mount| (0..shards).map(|shard| corpus.open(mount, shard)).collect();
            corpus.opened = job.threads(job.directories.len(), open_all)?;
        }
        Ok(corpus)
    }

    pub fn describe(&self) -> String {
        let plan = &self.job.plan;
        let access = match (plan.options.access, self.direct) {
            (Access::Mmap, _) => "mapped",
            (_, Direct::Off) => "buffered",
            (_, Direct::Aligned) => "aligned direct",
            (_, Direct::Unaligned) => "direct",
        };
        let total = HumanBytes(self.shard_bytes * u64::from(plan.options.shards));
        format!("{access} reads of {} from {total}", plan.sizes)
    }

    fn open(&self, mount: usize, shard: usize) -> Result<Shard> {
        let path = shard_path(&self.job.directories[mount], shard);
        let file = self.direct.options().read(true).open(&path).on("open", &path)?;
        if self.job.plan.options.access != Access::Mmap {
            return Ok(Shard::File(file));
        }
        // SAFETY: the shard is in this run's own directory, and the run never changes it.
        Ok(Shard::Mapped(unsafe { Mmap::map(&file) }.on("map", &path)?))
    }

    pub fn sampler(&self, mount: usize) -> Sampler<'_> {
        let buffer = Buffer::new(self.job.plan.sizes.most.next_multiple_of(PAGE_BYTES) as usize);
        Sampler { corpus: self, mount, random: rand::make_rng(), buffer, previous: None }
    }
}

fn shard_path(directory: &Path, shard: usize) -> PathBuf {
    directory.join(format!("shard-{shard}"))
}

fn shard_pattern(job: &Job, shard: usize) -> Pattern {
    job.pattern("shard").child(shard as u64)
}

fn write_shard(job: &Job, directory: &Path, shard: usize, length: u64) -> Result<()> {
    let path = shard_path(directory, shard);
    let file = File::create_new(&path).on("create", &path)?;
    let mut buffer = Buffer::new(WRITE_BYTES);
    for offset in (0..length).step_by(WRITE_BYTES) {
        job.check()?;
        buffer.truncate((length - offset) as usize);
        shard_pattern(job, shard).fill(offset, &mut buffer);
        file.write_all_at(&buffer, offset).on("write", &path)?;
        job.progress.moved(buffer.len());
    }
    file.sync_all().on("fsync", &path)
}

/// One thread's source of samples.
pub struct Sampler<'corpus> {
    corpus: &'corpus Corpus<'corpus>,
    mount: usize,
    random: SmallRng,
    buffer: Buffer,
    /// The last sample's shard and end.
    previous: Option<(usize, u64)>,
}

impl Sampler<'_> {
    /// Reads and verifies a sample, and returns its length.
    pub fn read(&mut self, meter: &mut Meter) -> Result<usize> {
        let (corpus, mount) = (self.corpus, self.mount);
        let (shard, offset, length) = self.choose();
        let pattern = shard_pattern(corpus.job, shard);
        let path = || shard_path(&corpus.job.directories[mount], shard);
        let buffer = &mut self.buffer[..length];
        // A mapping is read by touching it, so there the wait includes the check.
        let mut fetch = |shard: &Shard| match shard {
            Shard::File(file) => read_whole(file, buffer, offset).map(|()| None),
            Shard::Mapped(map) => {
                let bytes =
                    map.get(offset as usize..offset as usize + length).context("the file is short")?;
                Ok(Some(pattern.check(offset, bytes)))
            }
        };
        let checked = meter.time(length, || match corpus.opened.get(mount) {
            Some(shards) => fetch(&shards[shard]),
            None => fetch(&corpus.open(mount, shard)?),
        });
        let checked = checked.with_context(|| format!("cannot read {}", path().display()))?;
        checked
            .unwrap_or_else(|| pattern.check(offset, buffer))
            .with_context(|| path().display().to_string())?;
        Ok(length)
    }

    fn choose(&mut self) -> (usize, u64, usize) {
        let Corpus { job, shard_bytes, direct, ref stretches, .. } = *self.corpus;
        let shards = u64::from(job.plan.options.shards);
        let length = (job.plan.sizes.pick(self.random.random()) as u64).next_multiple_of(direct.alignment());
        let (shard, offset) = match self.previous.filter(|_| job.plan.options.sequential) {
            Some((shard, end)) if end + length <= shard_bytes => (shard, end),
            Some((shard, _)) => ((shard + 1) % shards as usize, 0),
            None => {
                let stretch = stretches.pick(&mut self.random);
                let offset = stretch / shards * STRETCH_BYTES + self.random.random_range(0..STRETCH_BYTES);
                ((stretch % shards) as usize, offset % (shard_bytes - length + 1))
            }
        };
        let offset = offset - offset % direct.alignment();
        self.previous = Some((shard, offset + length));
        (shard, offset, length as usize)
    }
}

/// Reads with one call: within a regular file, a short read is a wrong answer.
pub fn read_whole(file: &File, buffer: &mut [u8], offset: u64) -> Result<()> {
    let (read, wanted) = (file.read_at(buffer, offset)?, buffer.len());
    ensure!(read == wanted, "short read at offset {offset}: {read} bytes of {wanted}");
    Ok(())
}

/// How far the file system goes along with O_DIRECT.
#[derive(Clone, Copy, PartialEq)]
pub enum Direct {
    Off,
    /// Local file systems take only whole blocks.
    Aligned,
    Unaligned,
}

impl Direct {
    pub fn probe(job: &Job, path: &Path) -> Self {
        if job.plan.options.access != Access::Direct {
            return Self::Off;
        }
        match Self::Aligned.options().read(true).open(path).map(|file| file.read_at(&mut [0], 1)) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => Self::Off,
            Ok(Err(error)) if error.kind() == ErrorKind::InvalidInput => Self::Aligned,
            _ => Self::Unaligned,
        }
    }

    pub fn options(self) -> OpenOptions {
        let mut options = OpenOptions::new();
        if self != Self::Off {
            options.custom_flags(OFlags::DIRECT.bits() as i32);
        }
        options
    }

    pub fn alignment(self) -> u64 {
        if self == Self::Aligned { PAGE_BYTES } else { 1 }
    }
}

/// A Zipf distribution over `0..count`, of which 0 is the most popular.
pub struct Popularity(Zipf<f64>);

impl Popularity {
    pub fn new(count: u64, exponent: f64) -> Result<Self> {
        Zipf::new(count as f64, exponent).map(Self).context("--zipf must be 0 or more")
    }

    pub fn pick(&self, random: &mut SmallRng) -> u64 {
        random.sample(self.0) as u64 - 1
    }
}
