//! Loads meta with hosts as the Python package makes them: a read proxy, and 64 loaders that are killed after
//! every epoch. `journal/read-proxy.md` has the recipe.
//!
//! A loader here is a real [`ProxyClient`] on a real socket, but not a process. Dropping one with a file open
//! is all that its proxy would see of a SIGKILL. One thread for each host makes its loaders' calls in turn.
//!
//! A hundred hosts take 13,000 descriptors and up to 1,500 threads, so spread thousands over several
//! machines.

use std::path::Path;
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use catena_client::{
    Client, Config, Creator, Handle, Kind, ProxyClient, ROOT, Reader, RenameMode, serve_proxy,
};
use clap::{Args, Subcommand};

const LOADERS_ON_A_HOST: usize = 64;
const FILES: u32 = 200_000;
const FILLING_THREADS: u32 = 250;
const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o755 };

#[derive(Args)]
pub struct Rig {
    #[command(flatten)]
    client: Config,
    /// When the first epoch begins, in seconds since 1970
    #[arg(long, default_value_t = 0)]
    start: u64,
    #[arg(long, default_value_t = 7)]
    epochs: u32,
    /// The length of an epoch
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[command(subcommand)]
    part: Part,
}

#[derive(Subcommand)]
enum Part {
    /// Make the corpus, of empty files
    Fill,
    /// Open files of the corpus at random, and print each epoch's opens and longest call
    Hosts {
        count: usize,
        /// The mean time between two opens on one host
        #[arg(long, default_value_t = 150)]
        pause_ms: u64,
        /// Give each host a first process with an idle client of its own, too
        // Doubles the sessions, as real first processes would; the gain was not measured. No reason for the
        // default is recorded, but the run with it on a saturated network failed. Turn it on to test a
        // failover with 6,000 sessions, which has not been shown. See journal/read-proxy.md.
        #[arg(long)]
        first_process: bool,
    },
    /// Rename a file and join as a new mount, over and over, and print each epoch's longest times
    Probe,
}

pub fn run(rig: Rig) -> Result<()> {
    match rig.part {
        Part::Fill => rig.fill(),
        Part::Hosts { count, pause_ms, first_process } => {
            rig.run_hosts(count, first_process, Duration::from_millis(pause_ms))
        }
        Part::Probe => rig.probe(),
    }
}

/// Each on a thread of its own.
fn each<I: Send, T: Send>(
    items: impl Iterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|thread| thread.join().expect("a client does not panic")).collect()
    })
}

/// Makes the call after every `pause` until `end`, and returns how often, and the longest that it took.
fn repeat(
    end: SystemTime,
    pause: Duration,
    mut call: impl FnMut(usize) -> Result<()>,
) -> Result<(usize, Duration)> {
    let (mut count, mut longest) = (0, Duration::ZERO);
    while SystemTime::now() < end {
        sleep(pause.mul_f64(2.0 * rand::random::<f64>()));
        let began = Instant::now();
        call(count)?;
        (count, longest) = (count + 1, longest.max(began.elapsed()));
    }
    Ok((count, longest))
}

impl Rig {
    fn connect(&self) -> Result<Client> {
        Ok(Client::connect(self.client.clone())?)
    }

    /// Waits for the start. Yields each epoch's number and end.
    fn epochs(&self) -> Result<impl Iterator<Item = (u32, SystemTime)>> {
        let (start, span) = (UNIX_EPOCH + Duration::from_secs(self.start), Duration::from_secs(self.seconds));
        sleep(start.duration_since(SystemTime::now())?);
        Ok((1..=self.epochs).map(move |epoch| (epoch, start + span * epoch)))
    }

    fn fill(&self) -> Result<()> {
        let client = self.connect()?;
        let corpus = client.mkdir(ROOT, b"corpus", CREATOR)?.inode;
        let make = |number: u32| {
            client.mknod(corpus, number.to_string().as_bytes(), Kind::File, 0, CREATOR).map(drop)
        };
        each(0..FILLING_THREADS, |first| {
            Ok((first..FILES).step_by(FILLING_THREADS as usize).try_for_each(make)?)
        })?;
        Ok(client.shutdown()?)
    }

    /// A rename of a file from before a failover waits until every session has reclaimed its leases.
    fn probe(&self) -> Result<()> {
        let client = self.connect()?;
        let mut names = [(); 2].map(|()| rand::random::<u64>().to_string().into_bytes());
        let corpus = client.lookup(ROOT, b"corpus")?.inode;
        client.mknod(corpus, &names[0], Kind::File, 0, CREATOR)?;
        let mut rename = |_| {
            names.reverse();
            Ok(client.rename(corpus, &names[1], corpus, &names[0], RenameMode::NoReplace)?)
        };
        let mount = |_| Ok(Client::connect(Config { is_mount: true, ..self.client.clone() })?.shutdown()?);
        for (epoch, end) in self.epochs()? {
            let (renames, mounts) = std::thread::scope(|scope| {
                let mounts = scope.spawn(|| repeat(end, Duration::from_millis(300), mount));
                (
                    repeat(end, Duration::from_millis(10), &mut rename),
                    mounts.join().expect("it does not panic"),
                )
            });
            println!("epoch {epoch}: longest rename {:.2?}, longest new mount {:.2?}", renames?.1, mounts?.1);
        }
        Ok(client.shutdown()?)
    }

    fn run_hosts(&self, count: usize, first_process: bool, pause: Duration) -> Result<()> {
        let sockets = tempfile::tempdir()?;
        let clients: Vec<_> =
            (0..count * (1 + usize::from(first_process))).map(|_| self.connect()).collect::<Result<_>>()?;
        let proxies = &clients[..count];
        for (epoch, end) in self.epochs()? {
            let run = |(host, proxy): (usize, _)| {
                run_epoch(&sockets.path().join(host.to_string()), proxy, pause, end)
            };
            let figures = each(proxies.iter().enumerate(), run)?;
            let opens: usize = figures.iter().map(|figures| figures.0).sum();
            let longest = figures.iter().map(|figures| figures.1).max().unwrap_or_default();
            println!("epoch {epoch}: {opens} opens, the longest in {} ms", longest.as_millis());
        }
        Ok(clients.iter().try_for_each(Client::shutdown)?)
    }
}

/// Each loader keeps its latest file open, and is killed at the end.
fn run_epoch(socket: &Path, proxy: &Client, pause: Duration, end: SystemTime) -> Result<(usize, Duration)> {
    let connect = |_| {
        let proxy = proxy.clone();
        let start = move |listener| {
            let proxy = proxy.clone();
            Builder::new().spawn(|| serve_proxy(listener, Ok(proxy), Duration::from_secs(10))).map(drop)
        };
        Ok((ProxyClient::connect(socket.into(), start)?, None))
    };
    let mut loaders: Vec<(_, Option<Handle>)> = (0..LOADERS_ON_A_HOST).map(connect).collect::<Result<_>>()?;
    repeat(end, pause, |turn| {
        let (loader, open) = &mut loaders[turn % LOADERS_ON_A_HOST];
        let corpus = loader.lookup(loader.getattr(ROOT)?.inode, b"corpus")?.inode;
        let file = loader.lookup(corpus, rand::random_range(0..FILES).to_string().as_bytes())?;
        ensure!(file.kind == Kind::File, "inode {} is not a file", file.inode);
        Ok(open
            .replace(loader.open_to_read(file.inode)?)
            .map_or(Ok(()), |earlier| loader.release(earlier))?)
    })
}
