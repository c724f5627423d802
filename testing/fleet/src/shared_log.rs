//! `catena-test fleet-log`: thousands of clients append to one log, while some of them tail it and check every record.

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use catena_client::{Client, Creator, Handle, KernelOffset, OpenOptions, ROOT, WriteKind, WriteOptions};
use catena_harness::workers::Workers;
use catena_lab::{Lab, Options};
use catena_types::Moment;
use catena_wire::Role;
use clap::value_parser;
use serde::{Deserialize, Serialize};

const CLIENTS_IN_A_PROCESS: u64 = 50;
/// In each process. An append returns so soon that its clients can share them.
const APPENDING_THREADS: usize = 10;
/// A record repeats three words: its writer, its number among that writer's, and when its append began.
const RECORD_BYTES: usize = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Config {
    /// A new directory for the lab
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// Clients, all of which append
    #[arg(long, value_name = "N", default_value_t = 3000, value_parser = value_parser!(u64).range(1..))]
    pub clients: u64,
    /// How many of them also tail the log
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = value_parser!(u64).range(1..))]
    pub tailers: u64,
    /// Records a second, from all clients together
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = value_parser!(u64).range(1..))]
    pub rate: u64,
    /// How long to append
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
}

impl Config {
    fn records_each(&self) -> u64 {
        (self.rate * self.seconds).div_ceil(self.clients)
    }
}

#[derive(Serialize, Deserialize)]
enum Order {
    Open { credentials: PathBuf, managers: Vec<SocketAddr>, numbers: Vec<u64> },
    Run { config: Config, start: Duration },
}

/// The greatest of each time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Times {
    append: Duration,
    /// From the start of the run to the return of an append.
    appending: Duration,
    /// From the start of an append until a tailer has read its record.
    delay: Duration,
}

impl Times {
    fn merge(self, other: Self) -> Self {
        let Self { append, appending, delay } = other;
        Self {
            append: append.max(self.append),
            appending: appending.max(self.appending),
            delay: delay.max(self.delay),
        }
    }
}

/// Fails on any error or wrong record, if the appends fall a second behind, or if a record is seen over a second late.
pub fn run(config: &Config, binary: &Path) -> Result<()> {
    let directory = &config.directory;
    ensure!(!Lab::exists(directory), "{} holds a lab already; choose a new directory", directory.display());
    let lab = Lab::create(directory, binary, &Options { mounts: Some(0), etcd: true, ..Options::default() })?;
    lab.up()?;
    let outcome = play(config, &lab);
    let Times { append, appending, delay } = lab.down().and(outcome)?;
    let records = (config.records_each() * config.clients) as f64;
    let rate = records / appending.as_secs_f64();
    writeln!(
        std::io::stdout(),
        "{rate:.0} records a second, all right; the longest append took {append:.0?}, and each was seen within {delay:.0?}"
    )?;
    let lag = appending.saturating_sub(Duration::from_secs_f64(records / config.rate as f64));
    ensure!(delay.max(lag) <= MAX_DELAY, "the log fell more than {MAX_DELAY:?} behind");
    Ok(())
}

fn play(config: &Config, lab: &Lab) -> Result<Times> {
    let (processes, program) = (config.clients.div_ceil(CLIENTS_IN_A_PROCESS), std::env::current_exe()?);
    let mut workers = Workers::start((0..processes).map(|process| {
        let mut command = Command::new(&program);
        command.arg("log-hosts");
        (command, lab.directory().logs().join(format!("hosts-{process}.log")))
    }))?;
    workers.order::<_, Times>(|process| Order::Open {
        credentials: lab.credentials(Role::Client),
        managers: lab.plan().managers(),
        numbers: (process as u64..config.clients).step_by(processes as usize).collect(),
    })?;
    let start = Moment::now().0 + POLL_INTERVAL;
    let times = workers.order(|_| Order::Run { config: config.clone(), start })?;
    Ok(times.into_iter().fold(Times::default(), Times::merge))
}

/// A process of clients. It returns at the end of its input.
pub fn serve() -> Result<()> {
    // Linux shares busy processors equally between sessions.
    rustix::process::setsid()?;
    let mut hosts = Vec::new();
    for line in std::io::stdin().lock().lines() {
        let times = match serde_json::from_str(&line?)? {
            Order::Open { credentials, managers, numbers } => {
                let config = catena_client::Config::new(credentials, managers);
                hosts = numbers
                    .into_iter()
                    .map(|number| Host::open(config.clone(), number))
                    .collect::<Result<_>>()?;
                Times::default()
            }
            Order::Run { config, start } => append_and_tail(&hosts, &config, Moment(start)),
        };
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&times)?)?;
    }
    Ok(())
}

fn append_and_tail(hosts: &[Host], config: &Config, start: Moment) -> Times {
    // The tailers would wait for a failed writer's records.
    let or_exit = |outcome: Result<Times>| {
        outcome.unwrap_or_else(|error| {
            eprintln!("catena: {error:#}");
            std::process::exit(1)
        })
    };
    std::thread::scope(|scope| {
        let groups = hosts.chunks(hosts.len().div_ceil(APPENDING_THREADS));
        let writers = groups.map(|group| scope.spawn(move || or_exit(append(group, config, start))));
        let tailers = hosts.iter().filter(|host| host.number < config.tailers);
        let threads = Vec::from_iter(
            writers.chain(tailers.map(|host| scope.spawn(move || or_exit(host.tail(config))))),
        );
        threads
            .into_iter()
            .map(|it| it.join().expect("a client does not panic"))
            .fold(Times::default(), Times::merge)
    })
}

/// All clients take turns at an even pace.
fn append(hosts: &[Host], config: &Config, start: Moment) -> Result<Times> {
    let mut times = Times::default();
    for (index, host) in
        (0..config.records_each()).flat_map(|index| hosts.iter().map(move |host| (index, host)))
    {
        let turn = index * config.clients + host.number;
        std::thread::sleep(start + Duration::from_secs_f64(turn as f64 / config.rate as f64) - Moment::now());
        let began = Moment::now();
        let at_end = KernelOffset { offset: 0, expected_size: Some(0), write_kind: &|| WriteKind::Append };
        let bytes = record([host.number, index, began.0.as_micros() as u64]);
        host.client.write_for_kernel(
            host.log,
            at_end,
            &bytes,
            WriteOptions { has_o_append: true, ..Default::default() },
        )?;
        (times.append, times.appending) = (times.append.max(Moment::now() - began), Moment::now() - start);
    }
    hosts.iter().try_for_each(|host| host.client.fsync(host.log))?;
    Ok(times)
}

fn record(words: [u64; 3]) -> [u8; RECORD_BYTES] {
    let mut bytes = [0; RECORD_BYTES];
    for (place, word) in bytes.as_chunks_mut().0.iter_mut().zip(words.into_iter().cycle()) {
        *place = word.to_le_bytes();
    }
    bytes
}

struct Host {
    client: Client,
    number: u64,
    log: Handle,
}

impl Host {
    fn open(config: catena_client::Config, number: u64) -> Result<Self> {
        let client = Client::connect(config)?;
        let options = OpenOptions { write: true, append: true, ..OpenOptions::default() };
        let (_, log) =
            client.create(ROOT, b"log", Creator { uid: 0, gid: 0, permissions: 0o644 }, options)?;
        Ok(Self { client, number, log })
    }

    /// Returns once it has seen each writer's records whole, once and in order.
    fn tail(&self, config: &Config) -> Result<Times> {
        let (mut next, mut buffer) = (vec![0; config.clients as usize], vec![0; 10_000 * RECORD_BYTES]);
        let (mut offset, mut delay, mut grew_at) = (0, Duration::ZERO, Moment::now());
        while offset < config.records_each() * config.clients * RECORD_BYTES as u64 {
            let (length, now) = (self.client.read(self.log, offset, &mut buffer)?, Moment::now());
            ensure!(length.is_multiple_of(RECORD_BYTES), "the log ends inside a record");
            for bytes in buffer[..length].as_chunks::<RECORD_BYTES>().0 {
                let [writer, index, began] =
                    [0, 1, 2].map(|word| u64::from_le_bytes(bytes.as_chunks().0[word]));
                let is_next =
                    next.get(writer as usize) == Some(&index) && *bytes == record([writer, index, began]);
                ensure!(is_next, "the record at {offset} is torn or out of order");
                next[writer as usize] += 1;
                delay = delay.max(now - Moment(Duration::from_micros(began)));
                (offset, grew_at) = (offset + RECORD_BYTES as u64, now);
            }
            ensure!(now - grew_at < 60 * MAX_DELAY, "the log has stopped at {offset} bytes");
            if length < buffer.len() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(Times { delay, ..Times::default() })
    }
}
