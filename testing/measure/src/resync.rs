//! Measures repair on throwaway labs whose drives are throttled, so that they and not the machine set the
//! pace.
//!
//! `testing/measure/measure-resync` builds and runs it. With `TMPDIR=/dev/shm` no real disk takes part.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_client::{Client, Config, Creator, Handle, OpenOptions, ROOT};
use catena_lab::{Goal, Kind, Lab, Node, Options, ScratchLab, poll};
use catena_types::CHUNK_BYTES;
use catena_wire::Role;
use catena_wire::manager::{Status, TargetStatus};
use clap::{Args, Subcommand};
use serde_json::Value;

const MIB: u64 = 1 << 20;
const WRITERS: u64 = 16;
/// Until the loaders have filled their queues, they read faster than they were asked to.
const WARM_UP_SECONDS: u64 = 15;
const LIMIT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    measurement: Measurement,
    #[arg(long, global = true, default_value_t = 6)]
    servers: u16,
    #[arg(long, global = true, default_value_t = 20)]
    drive_mibps: u32,
    /// What each server holds, counting every copy
    #[arg(long, global = true, default_value_t = 512)]
    server_mib: u64,
    /// The files that the data is cut into; those under 4 MiB make chunks of their own size
    #[arg(long, global = true, default_value_t = 16)]
    files: u64,
}

#[derive(Subcommand)]
enum Measurement {
    /// Refill a wiped server on an idle cluster
    Idle,
    /// Refill a wiped server under the main job at 70% of its peak
    Loaded {
        #[arg(long, default_value_t = 90)]
        seconds: u32,
    },
    /// Count the bytes that a server copies after missing some writes
    Outage,
    /// Rebuild a dead server's chains on the others
    Rebuild,
}

pub fn run(arguments: Arguments, binary: &Path) -> Result<()> {
    let lab = ScratchLab::up(
        binary,
        &Options {
            servers: Some(arguments.servers),
            mounts: Some(if matches!(arguments.measurement, Measurement::Loaded { .. }) { 2 } else { 0 }),
            drive_mibps: Some(arguments.drive_mibps),
            cache_mib: Some(0),
            ..Options::default()
        },
    )?;
    let rig = Rig { lab: &lab, binary, victim: Kind::Storage.node(1), arguments };
    match rig.arguments.measurement {
        Measurement::Idle => rig.idle(),
        Measurement::Loaded { seconds } => rig.loaded(seconds),
        Measurement::Outage => rig.outage(),
        Measurement::Rebuild => rig.rebuild(),
    }
}

struct Rig<'a> {
    lab: &'a Lab,
    binary: &'a Path,
    victim: Node,
    arguments: Arguments,
}

impl Rig<'_> {
    fn idle(&self) -> Result<()> {
        self.fill()?;
        let (mib, seconds) = self.refill()?;
        let bandwidth = f64::from(self.arguments.drive_mibps) * f64::from(self.lab.plan().drives);
        let percent = 100.0 * mib / seconds / bandwidth;
        println!("idle: {mib:.0} MiB in {seconds:.1} s, {percent:.0}% of the new drives' bandwidth");
        Ok(())
    }

    fn loaded(&self, seconds: u32) -> Result<()> {
        let peak = self.train(&["--seconds=20".into()], || Ok(()))?.0["gib_per_second"].as_f64();
        let asked = 0.7 * peak.context("the benchmark found no peak")?;
        let flags = [format!("--gibps={asked}"), format!("--seconds={seconds}")];
        let (report, (mib, took)) = self.train(&flags, || {
            std::thread::sleep(Duration::from_secs(WARM_UP_SECONDS));
            self.refill()
        })?;
        let timeline = report["operations"]["read"]["timeline"].as_array().context("no timeline")?;
        let rates = timeline.iter().filter_map(|second| second["bytes"].as_f64());
        let rates: Vec<f64> =
            rates.take(seconds as usize).skip(WARM_UP_SECONDS as usize).take(took as usize + 3).collect();
        let kept = 100.0 * rates.iter().sum::<f64>() / rates.len() as f64 / (asked * f64::from(1 << 30));
        println!(
            "loaded: {mib:.0} MiB in {took:.1} s of a {seconds} s run at {:.0} MiB/s; reads kept {kept:.0}% \
             of that rate meanwhile, accelerators were {:.0}% busy, and the longest read took {:.0} ms",
            asked * 1024.0,
            report["accelerator_use_percent"].as_f64().unwrap_or_default(),
            report["longest_ms"].as_f64().unwrap_or_default()
        );
        Ok(())
    }

    fn outage(&self) -> Result<()> {
        let client = self.fill()?;
        let chunks = self.data_mib() * MIB / u64::from(CHUNK_BYTES) / self.arguments.files;
        for (what, first_chunk, bytes, writes) in [
            ("new chunks", chunks, 4 * MIB, 1),
            ("one 1 MiB overwrite a chunk", 0, MIB, 1),
            ("one 4 KiB overwrite a chunk", 0, 4096, 1),
            ("twelve 4 KiB overwrites a chunk", 0, 4096, 12),
        ] {
            self.lab.kill(self.victim)?;
            self.await_eviction()?;
            let before = self.written_by_others()?;
            self.in_each_file(&client, |handle| {
                for (chunk, write) in (0..3).flat_map(|chunk| (0..writes).map(move |write| (chunk, write))) {
                    let offset = (first_chunk + chunk) * u64::from(CHUNK_BYTES) + write * 300_000;
                    client.write(handle, offset, &vec![write as u8; bytes as usize])?;
                    client.fsync(handle)?;
                }
                Ok(())
            })?;
            let missed = (3 * self.arguments.files * 3 * writes * bytes)
                .saturating_sub(self.written_by_others()? - before);
            self.lab.start(self.victim)?;
            self.lab.wait(Goal::FullyReplicated, LIMIT)?;
            let copied = self.total(true, |target| target.counters.copied_bytes)?;
            let ratio = copied as f64 / missed as f64;
            println!("outage, {what}: missed {} KiB, copied {} KiB, {ratio:.2}x", missed >> 10, copied >> 10);
        }
        Ok(())
    }

    /// Timed from the first join, so the wait before rebuilding is left out.
    fn rebuild(&self) -> Result<()> {
        self.fill()?;
        self.lab.kill(self.victim)?;
        poll(LIMIT, || Ok(self.total(false, |target| target.joining.into())? > 0))?;
        let seconds = self.time_until_replicated(Instant::now())?;
        let mib = self.total(false, |target| target.counters.copied_bytes)? / MIB;
        let (servers, rate) = (self.arguments.servers, mib as f64 / seconds);
        println!("rebuild on {servers} servers: {mib} MiB in {seconds:.1} s, {rate:.0} MiB/s");
        Ok(())
    }

    /// Wipes the victim, and starts it once its lease has run out. Returns the MiB that it then copied, and
    /// the seconds from its start until it was in sync.
    fn refill(&self) -> Result<(f64, f64)> {
        self.lab.wipe(self.victim)?;
        self.await_eviction()?;
        let began = Instant::now();
        self.lab.start(self.victim)?;
        let seconds = self.time_until_replicated(began)?;
        Ok((self.total(true, |target| target.counters.copied_bytes)? as f64 / MIB as f64, seconds))
    }

    fn await_eviction(&self) -> Result<()> {
        poll(LIMIT, || Ok(self.total(true, |target| target.chains.into())? == 0)).map(drop)
    }

    fn time_until_replicated(&self, began: Instant) -> Result<f64> {
        let mut last_short = Duration::ZERO;
        self.lab.watch(Goal::FullyReplicated, LIMIT, |status| {
            last_short = if status.is_fully_replicated() { last_short } else { began.elapsed() };
        })?;
        Ok(last_short.as_secs_f64())
    }

    /// Runs the main job, and `meanwhile` once its measured part has begun.
    fn train<T>(&self, flags: &[String], meanwhile: impl FnOnce() -> Result<T>) -> Result<(Value, T)> {
        let mut bench = Command::new(self.binary);
        bench.args(["bench", "train", "--access=direct", "--json"]).args(self.lab.mounts()).args(flags);
        bench.arg(format!("--data={}M", self.data_mib()));
        bench.arg(format!("--checkpoint-size={}M", self.data_mib() / 16));
        let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let mut phases =
            BufReader::new(bench.stderr.take().expect("it is piped")).lines().map_while(Result::ok);
        let mut said: Vec<_> = phases.by_ref().take_while(|phase| !phase.contains("measuring")).collect();
        let outcome = meanwhile();
        let output = bench.wait_with_output()?;
        said.extend(phases);
        ensure!(output.status.success(), "the benchmark failed: {}", said.join("\n"));
        Ok((serde_json::from_slice(&output.stdout)?, outcome?))
    }

    /// Writes the data set with the throttles open.
    fn fill(&self) -> Result<Client> {
        let plan = self.lab.plan();
        for server in plan.nodes(Kind::Storage) {
            (0..plan.drives).try_for_each(|drive| self.lab.slow(server, drive, Some(200)))?;
        }
        let client = Client::connect(Config::new(self.lab.credentials(Role::Client), plan.managers()))?;
        let mib = vec![7; MIB as usize];
        self.in_each_file(&client, |handle| {
            (0..self.data_mib() / self.arguments.files)
                .try_for_each(|at| client.write(handle, at * MIB, &mib).map(drop))
        })?;
        self.lab.end_faults()?;
        // Until the manager has heard what every drive holds.
        std::thread::sleep(Duration::from_millis(1500));
        Ok(client)
    }

    fn in_each_file(
        &self,
        client: &Client,
        work: impl Fn(Handle) -> catena_client::Result<()> + Sync,
    ) -> Result<()> {
        let in_file = |number: u64| {
            let creator = Creator { uid: 0, gid: 0, permissions: 0o644 };
            let options = OpenOptions { write: true, ..OpenOptions::default() };
            let (_, handle) = client.create(ROOT, number.to_string().as_bytes(), creator, options)?;
            work(handle)?;
            client.flush(handle, 0)?;
            client.release(handle)
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..WRITERS)
                .map(|first| {
                    scope.spawn(move || {
                        (first..self.arguments.files).step_by(WRITERS as usize).try_for_each(in_file)
                    })
                })
                .collect();
            threads.into_iter().try_for_each(|thread| Ok(thread.join().expect("it does not panic")?))
        })
    }

    fn data_mib(&self) -> u64 {
        self.arguments.server_mib * u64::from(self.arguments.servers) / 3
    }

    fn written_by_others(&self) -> Result<u64> {
        // Until every server's next heartbeat.
        std::thread::sleep(Duration::from_millis(300));
        self.total(false, |target| target.counters.written_bytes)
    }

    /// Sums a figure over the victim's drives, or over all the others.
    fn total(&self, of_victim: bool, figure: impl Fn(&TargetStatus) -> u64) -> Result<u64> {
        let Status { servers, .. } = self.lab.status()?;
        let chosen = servers.iter().filter(|server| (server.name == self.victim.to_string()) == of_victim);
        Ok(chosen.flat_map(|server| &server.targets).map(figure).sum())
    }
}
