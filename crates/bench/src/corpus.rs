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
use crate::job::{Job, On, Worker};
use crate::pattern::Pattern;
use crate::stats::Meter;

/// The Zipf distribution picks a region of this size, and a sample starts anywhere in that region.
pub const REGION_BYTES: u64 = 4 * MIB;
const WRITE_BYTES: usize = 4 << 20;
const WRITERS: usize = 8;
pub const PAGE_BYTES: u64 = 4096;

/// The shards that this run has written, and how to open them.
pub struct Corpus<'job> {
    pub job: &'job Job,
    pub shard_bytes: u64,
    direct: Direct,
    /// By mount and then by shard, for the method that does not reopen. Empty if there is no such method.
    pub opened: Vec<Vec<Shard>>,
    pub regions: Popularity,
}

/// An open shard.
pub struct Shard {
    pub file: File,
    /// Present if it was opened for [`Access::Mmap`].
    pub mapping: Option<Mmap>,
}

impl<'job> Corpus<'job> {
    pub fn write(job: &'job Job) -> Result<Self> {
        let (shards, size) = (job.plan.options.shards, HumanBytes(shard_bytes(job)));
        job.progress.phase(format!("writing {shards} shards of {size}"));
        job.measure(&job.group, WRITERS, |worker, meter| write_shards(job, worker, meter))?;
        Self::find(job)
    }

    /// Opens shards that have been written.
    pub fn find(job: &'job Job) -> Result<Self> {
        let plan = &job.plan;
        let (shards, shard_bytes) = (plan.options.shards as usize, shard_bytes(job));
        let direct = Direct::probe(job, &shard_path(&job.data_directories[0], 0));
        let regions = Popularity::new(shards as u64 * shard_bytes.div_ceil(REGION_BYTES), plan.zipf)?;
        let mut corpus = Self { job, shard_bytes, direct, opened: Vec::new(), regions };
        if let Some(method) = plan.methods.iter().find(|method| !method.reopens) {
            let open_all =
                |mount| (0..shards).map(|shard| corpus.open(mount, shard, method.access)).collect();
            corpus.opened = job.threads(job.directories.len(), open_all)?;
        }
        Ok(corpus)
    }

    pub fn describe(&self) -> String {
        let plan = &self.job.plan;
        let access = match (plan.methods[0].access, self.direct) {
            _ if plan.methods.len() > 1 => "mixed",
            (Access::Mmap, _) => "mapped",
            (Access::Calls, _) => "piecewise",
            (_, Direct::Off) => "buffered",
            (_, Direct::Aligned) => "aligned direct",
            (_, Direct::Unaligned) => "direct",
        };
        let total = HumanBytes(self.shard_bytes * u64::from(plan.options.shards));
        format!("{access} reads of {} from {total}", plan.sizes)
    }

    /// Whether, and with what alignment, this kind of access uses O_DIRECT.
    pub fn direct(&self, access: Access) -> Direct {
        if access == Access::Direct { self.direct } else { Direct::Off }
    }

    pub fn open(&self, mount: usize, shard: usize, access: Access) -> Result<Shard> {
        let path = shard_path(&self.job.data_directories[mount], shard);
        let file = self.direct(access).options().read(true).open(&path).on("open", &path)?;
        // SAFETY: the shard is in the benchmark's own directory, and no run changes it.
        let mapping = (access == Access::Mmap).then(|| unsafe { Mmap::map(&file) });
        Ok(Shard { mapping: mapping.transpose().on("map", &path)?, file })
    }
}

pub fn shard_path(directory: &Path, shard: usize) -> PathBuf {
    directory.join(format!("shard-{shard}"))
}

pub fn shard_pattern(job: &Job, shard: usize) -> Pattern {
    let kept = job.plan.options.keep.as_ref().map(|name| Pattern::new(0).named(name));
    kept.unwrap_or_else(|| job.pattern("shard")).child(shard as u64)
}

fn shard_bytes(job: &Job) -> u64 {
    let plan = &job.plan;
    (plan.data_bytes / u64::from(plan.options.shards)).max(plan.sizes.max).next_multiple_of(PAGE_BYTES)
}

/// Writes this worker's share of the shards.
pub fn write_shards(job: &Job, worker: Worker, meter: &mut Meter) -> Result<()> {
    let mut mine = (worker.number..job.plan.options.shards as usize).step_by(worker.of);
    mine.try_for_each(|shard| write_shard(job, &job.data_directories[worker.mount], shard, meter))
}

fn write_shard(job: &Job, directory: &Path, shard: usize, meter: &mut Meter) -> Result<()> {
    let (path, length) = (shard_path(directory, shard), shard_bytes(job));
    let file = File::create_new(&path).on("create", &path)?;
    let mut buffer = Buffer::new(WRITE_BYTES);
    for offset in (0..length).step_by(WRITE_BYTES) {
        job.check()?;
        buffer.truncate((length - offset) as usize);
        shard_pattern(job, shard).fill(offset, &mut buffer);
        meter.time(buffer.len(), || file.write_all_at(&buffer, offset).on("write", &path))?;
    }
    file.sync_all().on("fsync", &path)
}

/// Reads with one call: within a regular file, a short read is a wrong answer.
pub fn read_whole(file: &File, buffer: &mut [u8], offset: u64) -> Result<()> {
    let (read, wanted) = (file.read_at(buffer, offset)?, buffer.len());
    ensure!(read == wanted, "short read at offset {offset}: {read} bytes of {wanted}");
    Ok(())
}

/// Whether the file system supports O_DIRECT, and whether it needs aligned requests.
#[derive(Clone, Copy, PartialEq)]
pub enum Direct {
    Off,
    /// Local file systems take only whole blocks.
    Aligned,
    Unaligned,
}

impl Direct {
    pub fn probe(job: &Job, path: &Path) -> Self {
        if job.plan.methods.iter().all(|method| method.access != Access::Direct) {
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
