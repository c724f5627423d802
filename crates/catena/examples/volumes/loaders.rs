//! Hosts as the Python package makes them: a first process with a client of its own, a read proxy, and its loaders.
//!
//! A loader here is a real [`ProxyClient`] on a real socket, but not a process. Dropping one with a file open is all that
//! its proxy would see of a SIGKILL. One thread for each host makes its loaders' calls in turn.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_client::{Client, Config, Handle, ProxyClient, Reader, serve_proxy};
use catena_fleet::{Census, processor_time};
use catena_lab::Kind;
use catena_wire::Role;

use crate::clients::each;
use crate::crowd::rename_until;
use crate::{Rig, file_name};

const LOADERS_ON_A_HOST: usize = 64;
/// Both ends of every loader's socket count against one limit on open files.
const HOSTS_IN_A_PROCESS: usize = 100;
const EPOCHS: usize = 4;

impl Rig {
    /// The leader is killed in the middle of the last epoch but one.
    pub fn loaders(&self, rate: u32) -> Result<()> {
        let (corpus, client) = (self.directory("corpus")?, self.client()?);
        let start = |first| self.start_hosts(HOSTS_IN_A_PROCESS.min(self.clients - first), rate);
        let mut processes: Vec<_> =
            (0..self.clients).step_by(HOSTS_IN_A_PROCESS).map(start).collect::<Result<_>>()?;
        let mut run_epoch = || {
            processes
                .iter_mut()
                .try_for_each(|process| writeln!(process.stdin.as_mut().expect("it is piped")))?;
            processes.iter_mut().map(read_figures).try_fold((0, 0), |(opens, longest), figures| {
                figures.map(|figures| (opens + figures.0, longest.max(figures.1)))
            })
        };
        for epoch in 1..=EPOCHS {
            let (leader, over) = (self.leader()?, AtomicBool::new(false));
            let kills = epoch == EPOCHS - 1;
            let process = |node| self.lab.process_id(node);
            let metas = Vec::from_iter(
                self.nodes(Kind::Meta)
                    .into_iter()
                    .filter(|&node| (node == leader) != kills)
                    .filter_map(process),
            );
            let (began, spent) = (Instant::now(), processor_time(&metas));
            let (figures, rename, mount) = std::thread::scope(|scope| {
                let rename = scope.spawn(|| rename_until(&client, corpus, &over));
                let mount = scope.spawn(|| {
                    sleep(self.span / 2);
                    kills.then(|| self.lab.kill(leader)).transpose()?;
                    self.time_new_mount()
                });
                let figures = run_epoch();
                over.store(true, Relaxed);
                (figures, rename.join().expect("it does not panic"), mount.join().expect("it does not panic"))
            });
            let ((opens, longest), took, usage) = (figures?, began.elapsed().as_secs_f64(), self.usage()?);
            println!(
                "epoch {epoch}{}: {} loaders, {:.0} opens/s, longest open {:.2?}, rename {:.2?}, new mount {:.2?}; \
                 meta: {} sessions, {} holds, {:.2} cores, {} MiB",
                if kills { " (leader killed)" } else { "" },
                self.clients * LOADERS_ON_A_HOST,
                opens as f64 / took,
                Duration::from_micros(longest),
                rename?,
                mount?,
                usage.sessions,
                usage.holds,
                (processor_time(&metas) - spent).as_secs_f64() / took,
                Census::of(&metas).memory_bytes >> 20,
            );
        }
        processes.iter_mut().for_each(|process| process.stdin = None);
        processes.iter_mut().try_for_each(|process| process.wait().map(drop))?;
        Ok(client.shutdown()?)
    }

    fn time_new_mount(&self) -> Result<Duration> {
        let (began, config) =
            (Instant::now(), Config::new(self.lab.credentials(Role::Client), self.lab.plan().managers()));
        let mount = Client::connect(Config { is_mount: true, ..config })?;
        let took = began.elapsed();
        mount.shutdown().map(|()| took).map_err(Into::into)
    }

    /// Returns once their clients have joined.
    fn start_hosts(&self, hosts: usize, rate: u32) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(self.lab.directory().root()).arg("loader-hosts").arg("--binary").arg(&self.binary).args(
            [
                format!("--files={}", self.files),
                format!("--clients={hosts}"),
                format!("--seconds={}", self.span.as_secs()),
                format!("--pause-us={}", 1_000_000 * self.clients as u64 / u64::from(rate)),
            ],
        );
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        read_figures(&mut process).map(|_| process)
    }

    /// Runs an epoch for each line of input, and answers with its number of opens and the longest.
    pub fn serve_epochs(&self, pause: Duration) -> Result<()> {
        let (sockets, _first_processes, proxies) =
            (tempfile::tempdir()?, self.connect_all()?, self.connect_all()?);
        println!("0 0");
        for _ in std::io::stdin().lines() {
            let run = |(host, proxy): (usize, _)| {
                self.run_epoch(&sockets.path().join(host.to_string()), proxy, pause)
            };
            let figures = each(proxies.iter().enumerate(), run)?;
            let longest = figures.iter().map(|figures| figures.1).max().unwrap_or_default();
            println!("{} {}", figures.iter().map(|figures| figures.0).sum::<u64>(), longest.as_micros());
        }
        Ok(())
    }

    /// Each loader keeps its latest file open, and is killed at the end.
    fn run_epoch(&self, socket: &Path, proxy: &Client, pause: Duration) -> Result<(u64, Duration)> {
        let connect = |_| {
            let proxy = proxy.clone();
            let start = move |listener| {
                let proxy = proxy.clone();
                std::thread::Builder::new()
                    .spawn(|| serve_proxy(listener, Ok(proxy), Duration::from_secs(60)))
                    .map(drop)
            };
            Ok((ProxyClient::connect(socket.into(), start)?, None))
        };
        let (began, mut opens, mut longest) = (Instant::now(), 0, Duration::ZERO);
        let mut loaders: Vec<(_, Option<Handle>)> =
            (0..LOADERS_ON_A_HOST).map(connect).collect::<Result<_>>()?;
        while opens < LOADERS_ON_A_HOST || began.elapsed() < self.span {
            sleep(pause.mul_f64(2.0 * rand::random::<f64>()));
            let ((loader, open), asked) = (&mut loaders[opens % LOADERS_ON_A_HOST], Instant::now());
            let earlier = open.replace(self.open_by_path(loader)?);
            earlier.map(|handle| loader.release(handle)).transpose()?;
            (opens, longest) = (opens + 1, longest.max(asked.elapsed()));
        }
        Ok((opens as u64, longest))
    }

    fn open_by_path(&self, loader: &ProxyClient) -> Result<Handle> {
        let corpus = loader.lookup(loader.getattr(self.volume.root())?.inode, b"corpus")?.inode;
        let file = loader.lookup(corpus, &file_name(rand::random_range(0..self.files)))?;
        ensure!(file.size == 100_000, "inode {} has the wrong size", file.inode);
        Ok(loader.open_to_read(file.inode)?)
    }
}

fn read_figures(process: &mut Child) -> Result<(u64, u64)> {
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().context("no output")?).read_line(&mut line)?;
    let (opens, longest) = line.trim().split_once(' ').context("a process has failed")?;
    Ok((opens.parse()?, longest.parse()?))
}
