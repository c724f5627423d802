//! Many hosts append to one log while others tail it. `journal/tailed-logs.md` has the results.
//!
//! A host is a client of the library. A tailer follows the size as a mount does, and keeps it where a mount has its kernel's.
//! Every record is checked, and so is each tailer's size when an append or a read returns.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::{Client, Config, Creator, Handle, InodeId, OpenOptions, ROOT};
use catena_lab::Lab;
use catena_wire::Role;
use clap::Args;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o644 };
const READ_BYTES: usize = 1 << 20;
/// The appender, its count of records, when the append began, and a check of those.
type Record = [[u8; 8]; 4];

#[derive(Args)]
pub struct Arguments {
    /// The directory of a running lab
    lab: PathBuf,
    #[arg(long, default_value_t = 600)]
    appenders: usize,
    #[arg(long, default_value_t = 100)]
    tailers: usize,
    /// A tailer's pause at the end of the log
    #[arg(long, default_value_t = 100)]
    pause_ms: u64,
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
}

struct Host {
    client: Client,
    log: Handle,
    /// Stands for the kernel's.
    size: Arc<AtomicU64>,
}

struct Job {
    appenders: Vec<Host>,
    tailers: Vec<Host>,
    began: Instant,
    is_written: AtomicBool,
}

pub fn run(arguments: &Arguments, binary: &Path) -> Result<()> {
    let lab = Lab::open(&arguments.lab, binary)?;
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let config = Config::new(lab.credentials(Role::Client), lab.plan().managers());
    let (name, creator) = (format!("log-{}", rand::random::<u32>()), Client::connect(config.clone())?);
    let (made, handle) = creator.create(ROOT, name.as_bytes(), CREATOR, OpenOptions::default())?;
    creator.release(handle)?;
    let hosts = |count, is_tailer| (0..count).map(|_| Host::open(&config, made.inode, is_tailer)).collect();
    let (appenders, tailers): (Result<_>, Result<_>) =
        (hosts(arguments.appenders, false), hosts(arguments.tailers, true));
    let job =
        Job { appenders: appenders?, tailers: tailers?, began: Instant::now(), is_written: false.into() };
    let (appends, lags) = job.run(arguments)?;
    println!("{:.0} appends a second, {}", appends.len() as f64 / arguments.seconds, spread(appends));
    println!("{} reads; their oldest records were seen after {}", lags.len(), spread(lags));
    for host in job.appenders.into_iter().chain(job.tailers) {
        host.client.release(host.log)?;
        host.client.shutdown()?;
    }
    Ok(creator.shutdown()?)
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent| times.get(times.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default();
    format!("typically {:.1?}, slowest 1% {:.1?}, longest {:.1?}", at(50), at(99), at(100))
}

fn record(appender: u64, count: u64, nanoseconds: u64) -> Record {
    let check = (appender << 40 ^ count << 20 ^ nanoseconds).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [appender, count, nanoseconds, !check].map(u64::to_le_bytes)
}

impl Host {
    fn open(config: &Config, inode: InodeId, is_tailer: bool) -> Result<Self> {
        let (client, size) = (Client::connect(config.clone())?, Arc::<AtomicU64>::default());
        let log = client.open(inode, OpenOptions { write: !is_tailer, ..OpenOptions::default() })?;
        if is_tailer {
            let (told, raised) = (client.clone(), size.clone());
            client.on_new_size(move |inode, notice| {
                let fetched = match ((notice.published_size)(), (notice.buffered_size)()) {
                    (Some(size), _) => Ok(size),
                    (None, Some(_)) => told.published_attributes(inode).map(|it| it.size),
                    (None, None) => told.size(inode),
                };
                raised.fetch_max(fetched.unwrap_or(0), SeqCst);
            });
            client.follow_size(log)?;
        }
        Ok(Self { client, log, size })
    }
}

impl Job {
    /// Returns how long each append took, and how old each read's first record was.
    fn run(&self, arguments: &Arguments) -> Result<(Vec<Duration>, Vec<Duration>)> {
        let (span, pause) =
            (Duration::from_secs_f64(arguments.seconds), Duration::from_millis(arguments.pause_ms));
        scope(|scope| {
            let tailers = Vec::from_iter(
                (0..self.tailers.len()).map(|number| scope.spawn(move || self.tail(number, pause))),
            );
            let appenders = Vec::from_iter(
                (0..self.appenders.len()).map(|number| scope.spawn(move || self.append(number, span))),
            );
            let appends: Vec<_> = appenders.into_iter().map(|it| it.join().expect("no panic")).collect();
            self.is_written.store(true, SeqCst);
            let (appends, mut lags) = (appends.into_iter().collect::<Result<Vec<_>>>()?, Vec::new());
            for tailer in tailers {
                let (counts, seen) = tailer.join().expect("no panic")?;
                ensure!(
                    counts.into_iter().eq(appends.iter().map(|it| it.len() as u64)),
                    "records are missing"
                );
                lags.extend(seen);
            }
            Ok((appends.concat(), lags))
        })
    }

    fn append(&self, number: usize, span: Duration) -> Result<Vec<Duration>> {
        let (Host { client, log, .. }, mut times) = (&self.appenders[number], Vec::new());
        while let now = self.began.elapsed()
            && now < span
        {
            let record = record(number as u64, times.len() as u64, now.as_nanos() as u64);
            let end = client.append(*log, record.as_flattened())? + size_of::<Record>() as u64;
            times.push(self.began.elapsed() - now);
            ensure!(
                self.tailers.iter().all(|it| it.size.load(SeqCst) >= end),
                "an append returned too early"
            );
        }
        Ok(times)
    }

    /// Also returns how many records of each appender it has read.
    fn tail(&self, number: usize, pause: Duration) -> Result<(Vec<u64>, Vec<Duration>)> {
        let (Host { client, log, size }, mut buffer) = (&self.tailers[number], vec![0; READ_BYTES]);
        let (mut counts, mut lags, mut offset) = (vec![0; self.appenders.len()], Vec::new(), 0);
        loop {
            let (was_written, least) = (self.is_written.load(SeqCst), self.least_size());
            let length = client.read(*log, offset, &mut buffer)?;
            offset += length as u64;
            size.fetch_max(offset, SeqCst);
            ensure!(length == READ_BYTES || least <= offset, "a read ended at {offset}, before {least}");
            ensure!(offset <= self.least_size(), "a read showed bytes that another tailer's size lacks");
            let (records, rest) = buffer[..length].as_chunks::<8>().0.as_chunks::<4>();
            ensure!(rest.is_empty() && length.is_multiple_of(8), "a read ended inside a record");
            for found in records {
                let [appender, _, nanoseconds, _] = found.map(u64::from_le_bytes);
                let count = counts
                    .get_mut(appender as usize)
                    .filter(|it| *found == record(appender, **it, nanoseconds));
                *count.ok_or_else(|| anyhow::anyhow!("a wrong record before offset {offset}"))? += 1;
            }
            let began = records.first().map(|first| Duration::from_nanos(u64::from_le_bytes(first[2])));
            lags.extend(began.map(|began| self.began.elapsed() - began));
            if length < READ_BYTES && was_written {
                return Ok((counts, lags));
            } else if length < READ_BYTES {
                sleep(pause);
            }
        }
    }

    fn least_size(&self) -> u64 {
        self.tailers.iter().map(|it| it.size.load(SeqCst)).min().unwrap_or(0)
    }
}
