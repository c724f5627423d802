//! The command line, and the defaults that depend on the machine.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum, value_parser};
use indicatif::HumanBytes;
use serde::{Deserialize, Serialize};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;

/// Measure any file system through POSIX calls, verifying every byte.
#[derive(Args, Clone, Debug)]
pub struct Config {
    pub workload: Workload,
    /// Directories that all show the same place in one file system; threads are spread over them
    #[arg(required = true, value_name = "MOUNT")]
    pub mounts: Vec<PathBuf>,
    /// Print the result as one JSON object, with a timeline
    #[arg(long)]
    pub json: bool,
    /// Print a line for each second of the run too
    #[arg(long)]
    pub timeline: bool,
    #[command(flatten)]
    pub options: Options,
    #[command(flatten)]
    pub ranks: Ranks,
}

/// The jobs that the benchmark can run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ValueEnum)]
pub enum Workload {
    /// The highest read rate that keeps lock-step accelerators 90% busy, amid checkpoints and appends
    Train,
    /// Reads of samples, as fast as they go
    Read,
    /// Write, fsync, rename, restore through other mounts, delete
    Checkpoint,
    /// Many readers of pieces that are being rewritten
    Hot,
    /// Appends to one file from every mount
    Append,
    /// Create, stat, read, list, rename and delete small files
    Metadata,
    /// A fixed amount of the training job, phase by phase, with the time at which each host finished each
    Phases,
}

/// A part of [`Workload::Phases`], which all hosts begin together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ValueEnum)]
pub enum Phase {
    /// Write the data set
    Load,
    /// Take --seconds' worth of steps at --gibps, with appends to a shared log that is followed
    Train,
    /// Write, fsync and publish a checkpoint
    Checkpoint,
    /// Train while a checkpoint is written
    Overlap,
    /// Read the latest checkpoint, each part through a host other than its writer
    Restore,
}

/// The system calls with which samples are read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ValueEnum)]
pub enum Access {
    /// Equal parts of direct, buffered with --reopen, calls, and mmap with --reopen; implies --cold
    Mixed,
    /// One call with O_DIRECT, so that a data set smaller than memory still measures the file system
    Direct,
    /// One ordinary call
    Buffered,
    /// Consecutive calls of --call-size; implies --reopen
    Calls,
    /// Through a mapping of the whole shard
    Mmap,
}

/// One way in which a data loader reads a sample.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Method {
    /// Never [`Access::Mixed`].
    pub access: Access,
    /// The shard is opened for each sample. Otherwise all threads on a mount share one descriptor or mapping.
    pub reopens: bool,
}

impl Method {
    fn all_of(access: Access, reopens: bool) -> Vec<Self> {
        let method = |access| Self { access, reopens: reopens || access == Access::Calls };
        match access {
            Access::Mixed => {
                let reopening = [Access::Buffered, Access::Calls, Access::Mmap];
                let reopening = reopening.map(|access| Self { access, reopens: true });
                [method(Access::Direct)].into_iter().chain(reopening).collect()
            }
            _ => vec![method(access)],
        }
    }

    /// Its name in the report of a mixed run.
    pub fn name(self) -> &'static str {
        match self.access {
            Access::Mixed | Access::Direct => "whole",
            Access::Buffered => "reopened",
            Access::Calls => "small calls",
            Access::Mmap => "mapped",
        }
    }
}

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// Length of the measured run; train searches for about as long again
    #[arg(long, default_value_t = 10.0, value_parser = positive)]
    pub seconds: f64,
    /// Threads that read, on each rank (read, hot) [default: 16 and 64, fewer on few cores]
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000))]
    readers: Option<u32>,
    /// Threads that write, on each rank (checkpoint, hot, append, metadata) [default: 8; 4 for hot]
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000))]
    writers: Option<u32>,
    /// Size of a sample, hot piece, record or small file, such as 64K or 1M-8M
    /// [default: 1M-8M, 64K, 100-4K and 4K]
    #[arg(long)]
    size: Option<Sizes>,
    /// Size of the data set, and the most that append writes [default: 2G, less on a small machine]
    #[arg(long, value_parser = bytes)]
    data: Option<u64>,
    /// Files that the data set is split into
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..))]
    pub shards: u32,
    /// Skew of the choice of what to read; 0 is uniform [default: 0; 0.99 for hot]
    // Shows how caches and replicas cope with popular data; the gain was not measured. No reason for the
    // default is recorded. Set it to measure skewed reads, as in journal/baseline.md.
    #[arg(long)]
    zipf: Option<f64>,
    /// How samples are read [default: mixed for train, otherwise direct]
    #[arg(long)]
    access: Option<Access>,
    /// Open and close the shard for each sample
    // Adds the `open` and `close` that real loaders pay for; the gain was not measured. No reason for the
    // default is recorded, but mixed access, the default of train, reopens by itself. Turn it on to measure
    // one kind of loader alone. See journal/benchmark.md.
    #[arg(long)]
    reopen: bool,
    /// Size of the calls with --access calls; each sample picks one size
    #[arg(long, default_value = "32K-256K")]
    pub call_size: Sizes,
    /// Drop each sample from the host's page cache after use, as a data set larger than memory would
    // Keeps the host's page cache from flattering a small data set; the gain was not measured. No reason for
    // the default is recorded, but mixed access, the default of train, does this by itself. Turn it on with
    // buffered or mapped access. See journal/benchmark.md.
    #[arg(long)]
    cold: bool,
    /// Read each shard from start to end
    // Exercises read-ahead; the gain was not measured. No reason for the default is recorded. Turn it on to
    // measure streaming, as in journal/file-reads.md.
    #[arg(long, conflicts_with = "zipf")]
    pub sequential: bool,
    /// Ask for this many GiB/s in all, in place of the maximum (train, read, phases)
    // Holds the load steady, and skips train's search; the gain was not measured. No reason for the default
    // is recorded. Set it to compare latencies or faults at one load. journal/benchmark.md describes the
    // search.
    #[arg(long, value_parser = positive)]
    pub gibps: Option<f64>,

    /// Simulated hosts on each rank [default: one for every four cores, at least one for each mount]
    #[arg(long, help_heading = "Train", value_parser = value_parser!(u32).range(1..=100_000))]
    hosts: Option<u32>,
    /// Threads in each host's data loader
    #[arg(long, help_heading = "Train", default_value_t = 4, value_parser = value_parser!(u32).range(1..=256))]
    pub loaders: u32,
    /// Samples that each host consumes in a step
    #[arg(long, help_heading = "Train", default_value_t = 4, value_parser = value_parser!(u64).range(1..=1 << 20))]
    pub batch: u64,
    /// Batches that a host may read ahead; PyTorch keeps two for each loader
    #[arg(long, help_heading = "Train", default_value_t = 8, value_parser = value_parser!(u64).range(1..=1 << 20))]
    pub prefetch: u64,
    /// Find the peak, then measure at this percentage of it
    // Leaves headroom, so that a fault's cost shows; the gain was not measured. No reason for the default is
    // recorded. Set it to measure faults: journal/server-cache.md ran them at 70% of the peak.
    #[arg(long, help_heading = "Train", value_parser = positive, conflicts_with = "gibps")]
    pub percent_of_peak: Option<f64>,
    /// Seconds from the start of one checkpoint to the start of the next
    #[arg(long, help_heading = "Train", default_value_t = 10.0, value_parser = positive)]
    pub checkpoint_every: f64,
    /// Seconds between each host's appends to the shared log
    #[arg(long, help_heading = "Train", default_value_t = 0.1, value_parser = positive)]
    pub append_every: f64,

    /// What to do, in order
    #[arg(
        long,
        help_heading = "Phases",
        value_delimiter = ',',
        default_value = "load,train,checkpoint,restore,overlap,restore"
    )]
    pub phases: Vec<Phase>,
    /// Keep the data set in this directory of MOUNT, for later runs with the same --data and --shards
    #[arg(long, help_heading = "Phases", value_name = "NAME")]
    pub keep: Option<String>,
    /// As each phase ends, rank 0 appends what every host did in it to this file, as a line of JSON
    #[arg(long, help_heading = "Phases", value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// Ranks that follow and verify the shared log while it grows
    #[arg(long, help_heading = "Phases", default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pub tailers: u32,

    /// Size of a whole checkpoint; 0 trains without [default: half of the data set; a quarter in train]
    #[arg(long, help_heading = "Checkpoints", value_parser = bytes)]
    checkpoint_size: Option<u64>,
    /// Size of each write
    #[arg(long, help_heading = "Checkpoints", default_value = "4M")]
    pub write_size: Sizes,
    /// All writers fill unaligned slices of one file
    // Measures a shared checkpoint file, and gains no speed: a small one reached 71% of the throughput of a
    // file for each writer (drives in memory). No reason for the default is recorded. Turn it on if your jobs
    // write that way. See journal/range-leases.md.
    #[arg(long, help_heading = "Checkpoints")]
    pub one_file: bool,

    /// Pieces in the hot file, 4 MiB apart
    #[arg(long, help_heading = "Hot", default_value_t = 64, value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub pieces: u32,
    /// Fail on a torn or stale read; otherwise they are counted, as even ext4 tears reads
    // Makes the run a check of atomic reads; the gain was not measured. Off because the benchmark must run on
    // any file system, and tmpfs gave 159 torn reads in 104,804 (one second, four readers). Turn it on for
    // Catena. See journal/benchmark.md.
    #[arg(long, help_heading = "Hot")]
    pub strict: bool,

    /// Follow and verify the file while it grows
    // Also checks what a reader sees during the appends; the gain was not measured. No reason for the default
    // is recorded. Turn it on to test failovers, as in journal/meta-log.md.
    #[arg(long, help_heading = "Append")]
    pub tail: bool,

    /// The most files that each writer creates
    #[arg(long, help_heading = "Metadata", default_value_t = 10_000)]
    pub files: u64,
    /// All writers share one directory
    // Shows what contention for one directory costs; the gain was not measured. No reason for the default is
    // recorded. Turn it on if your jobs create their files that way. No journal entry or document covers it.
    #[arg(long, help_heading = "Metadata")]
    pub one_directory: bool,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Several machines")]
pub struct Ranks {
    /// How many processes run this job; all follow the workload and options of rank 0
    // Spreads the load over processes or machines: 32 readers of mappings got 4.8 GiB/s in eight processes,
    // against 3.3 to 3.5 in one (one run against three, of 2 s each, on a quiet 32-core VM;
    // journal/loader-bottlenecks.md). No reason for the default is recorded. Set it when one process cannot
    // load the cluster, as in journal/scale.md.
    #[arg(long = "ranks", default_value_t = 1, requires_all = ["rank", "rendezvous"],
          value_parser = value_parser!(u32).range(1..=100_000))]
    pub count: u32,
    /// Which of them this is, from 0
    #[arg(long, default_value_t = 0)]
    pub rank: u32,
    /// Where rank 0 listens for the others
    #[arg(long, value_name = "HOST:PORT")]
    pub rendezvous: Option<String>,
}

/// What every rank does: the options of rank 0, with the defaults that suit its machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    pub options: Options,
    /// New for each run, so that no cache or leftover holds the right bytes.
    pub seed: u64,
    pub duration: Duration,
    pub readers: usize,
    pub writers: usize,
    pub hosts: usize,
    pub sizes: Sizes,
    /// Each reader uses these in turn.
    pub methods: Vec<Method>,
    pub is_cold: bool,
    pub zipf: f64,
    pub data_bytes: u64,
    pub checkpoint_bytes: u64,
}

impl Plan {
    pub fn new(config: &Config) -> Self {
        let (workload, options) = (config.workload, config.options.clone());
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = |given: Option<u32>, default: usize| given.map_or(default, |count| count as usize);
        let hot = workload == Workload::Hot;
        let mounts = config.mounts.len();
        let data_bytes = options.data.unwrap_or_else(|| default_data_bytes(&config.mounts[0], cores));
        let trains = matches!(workload, Workload::Train | Workload::Phases);
        let checkpoint_share = if trains { 4 } else { 2 };
        let default_access = if trains { Access::Mixed } else { Access::Direct };
        let access = options.access.unwrap_or(default_access);
        Self {
            workload,
            methods: Method::all_of(access, options.reopen),
            is_cold: options.cold || access == Access::Mixed,
            seed: rand::random(),
            duration: Duration::from_secs_f64(options.seconds),
            readers: threads(options.readers, (2 * cores).min(16).max(mounts) * if hot { 4 } else { 1 }),
            writers: threads(options.writers, if hot { 4 } else { mounts.max(8) }),
            hosts: threads(options.hosts, (cores / 4).min(8).max(mounts)),
            sizes: options.size.unwrap_or(match workload {
                Workload::Train | Workload::Read | Workload::Checkpoint | Workload::Phases => {
                    Sizes { min: MIB, max: 8 * MIB }
                }
                Workload::Hot => Sizes { min: 64 * KIB, max: 64 * KIB },
                Workload::Append => Sizes::RECORDS,
                Workload::Metadata => Sizes { min: 4 * KIB, max: 4 * KIB },
            }),
            zipf: options.zipf.unwrap_or(if hot { 0.99 } else { 0.0 }),
            data_bytes,
            checkpoint_bytes: options.checkpoint_size.unwrap_or(data_bytes / checkpoint_share),
            options,
        }
    }

    /// Refuses a run that would fail halfway, or that would ignore what it was asked to keep.
    pub fn check(&self) -> Result<()> {
        let Options { phases, keep, record, gibps, .. } = &self.options;
        if self.workload != Workload::Phases {
            ensure!(
                keep.is_none() && record.is_none(),
                "--keep and --record are only for the workload phases"
            );
            return Ok(());
        }
        let first = |wanted: &[Phase]| phases.iter().position(|phase| wanted.contains(phase));
        let (trains, saves) =
            (first(&[Phase::Train, Phase::Overlap]), first(&[Phase::Checkpoint, Phase::Overlap]));
        ensure!(!phases[1..].contains(&Phase::Load), "load can only be the first of --phases");
        ensure!(
            trains.is_none() || gibps.is_some(),
            "give --gibps, the rate at which the accelerators consume data"
        );
        ensure!(
            trains.is_none() || phases[0] == Phase::Load || keep.is_some(),
            "training needs a data set; begin --phases with load, or name an earlier run's with --keep"
        );
        ensure!(saves.is_none() || self.checkpoint_bytes > 0, "--checkpoint-size must be above 0");
        ensure!(
            first(&[Phase::Restore]).is_none_or(|restore| saves.is_some_and(|save| save < restore)),
            "restore must come after checkpoint or overlap in --phases"
        );
        Ok(())
    }
}

/// Leaves room for three copies of the data set and two checkpoints, on a disk that all copies may share.
fn default_data_bytes(mount: &Path, cores: usize) -> u64 {
    let machine = rustix::system::sysinfo();
    let memory = machine.totalram.saturating_mul(machine.mem_unit.into());
    let free =
        rustix::fs::statvfs(mount).map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize));
    (2 * GIB).min(memory / 16).min(free / 8).min(cores as u64 * 256 * MIB).max(128 * MIB) / MIB * MIB
}

/// An inclusive range of sizes in bytes, never empty and never from zero.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sizes {
    pub min: u64,
    pub max: u64,
}

impl Sizes {
    pub const RECORDS: Self = Self { min: 100, max: 4 * KIB };

    /// Maps a random number to a size.
    pub fn pick(self, random: u64) -> usize {
        (self.min + random % (self.max - self.min + 1)) as usize
    }

    pub fn mean(self) -> f64 {
        (self.min + self.max) as f64 / 2.0
    }
}

impl std::fmt::Display for Sizes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [min, max] = [self.min, self.max].map(|size| HumanBytes(size).to_string().replace(".00", ""));
        if min == max { formatter.write_str(&min) } else { write!(formatter, "{min} to {max}") }
    }
}

impl FromStr for Sizes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        let (min, max) = (bytes(min)?, bytes(max)?);
        if min == 0 || min > max || max > GIB {
            return Err("give a size from 1 byte to 1G, or a rising range such as 1M-8M".into());
        }
        Ok(Self { min, max })
    }
}

/// Reads a size such as `64k` or `2TiB`.
pub fn bytes(text: &str) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit = match unit.to_ascii_lowercase().as_str() {
        "" | "b" => Some(1),
        "k" | "kib" => Some(KIB),
        "m" | "mib" => Some(MIB),
        "g" | "gib" => Some(GIB),
        "t" | "tib" => Some(KIB * GIB),
        _ => None,
    };
    unit.zip(number.trim().parse::<u64>().ok())
        .and_then(|(unit, number)| number.checked_mul(unit))
        .ok_or_else(|| format!("'{text}' is not a size; write it as 100000, 64K, 4M or 2G"))
}

fn positive(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.001..=1e7).contains(number));
    number.ok_or_else(|| "give a number from 0.001 to 10000000".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse_or_are_refused() {
        assert_eq!("100-8MiB".parse(), Ok(Sizes { min: 100, max: 8 * MIB }));
        assert_eq!("64k".parse(), Ok(Sizes { min: 64 * KIB, max: 64 * KIB }));
        for wrong in ["", "0", "2M-1M", "1X", "-1", "99999999999999T"] {
            assert!(wrong.parse::<Sizes>().is_err(), "{wrong}");
        }
    }
}
