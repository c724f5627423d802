//! The command: a lab behind a relay, and lanes that play one round after another.

use std::collections::HashSet;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_client::Client;
use catena_harness::mapping::Mapper;
use catena_lab::{Kind, Lab, Options};
use catena_wire::Role;
use clap::value_parser;
use rand::SeedableRng;

use crate::check::{Verdict, check};
use crate::deadline::Deadline;
use crate::faults::{Fault, Injector};
use crate::host::{Access, Host, Interpreter};
use crate::relay::Relay;
use crate::round::Cast;
use crate::script::Focus;
use crate::{Random, pauses, round};

/// To be caught using a lease that has run out, a host must still be making calls by then. Such rounds mostly
/// stand still, so each ordinary lane gets this many slow ones.
const SLOW_LANES: u16 = 7;
const PYTHON_HOSTS: usize = 3;
/// A round whose calls take longer than this has hung.
const HANG: Duration = Duration::from_secs(180);

#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// Where to start a lab, best in memory. It is stopped afterwards, and keeps its logs
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// How long to begin new rounds
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u64).range(1..=1 << 30))]
    seconds: u64,
    /// Gives the same kinds of call, delays and faults; the threads' timing still differs [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u32>,
    /// What else goes wrong, besides the delays
    // Reaches the code for recovery: runs with a fault found five planted bugs, after 5.8 to 80 s (seed 1, a
    // crowded machine). No reason for the default is recorded, but each lease's expiry takes ten real
    // seconds. Turn them on after a change to retries, leases or failover. See journal/races.md.
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',')]
    faults: Vec<Fault>,
    #[command(flatten)]
    focus: Focus,
    /// Rounds at a time
    #[arg(long, value_name = "N", default_value_t = 24, value_parser = value_parser!(u16).range(1..=128))]
    lanes: u16,
    /// Hosts that are mounts
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(0..=16))]
    mounts: u16,
    /// Hosts that use the library
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(0..=16))]
    libraries: u16,
    /// Add hosts that use the Python package, which this interpreter must have installed
    // Checks the package, which walks paths by itself: with its old shortcut put back, a run of only renames
    // and Python hosts found a wrong answer in 0.4 s. No reason for the default is recorded, but it needs the
    // package installed. Give it after a change to the package. See journal/races.md.
    #[arg(long, value_name = "INTERPRETER")]
    python: Option<PathBuf>,
    /// Carry on after a wrong answer
    // Lets one run find several failures; the gain was not measured. No reason for the default is recorded.
    // Turn it on for long runs, as in journal/last-check.md.
    #[arg(long)]
    keep_going: bool,
}

impl Config {
    fn has(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    fn has_frail_mount(&self) -> bool {
        self.has(Fault::Pause) || self.has(Fault::Crash)
    }
}

/// What the threads of a run share.
struct Stage {
    lab: Arc<Lab>,
    relay: Arc<Relay>,
    sturdy: Vec<Host>,
    frail: Option<Host>,
    focus: Focus,
    next_seed: AtomicU64,
    until: Instant,
    deadline: Deadline,
}

enum News {
    Round { calls: usize, had_failures: bool, is_undecided: bool, counterexample: Option<String> },
    Fault,
}

#[derive(Default)]
struct Stats {
    rounds: u64,
    calls: usize,
    faults: u64,
    with_failures: u64,
    undecided: u64,
    wrong: u64,
}

/// `binary` is the `catena` under test. Fails if any answer was wrong. The process must not have started a thread yet.
pub fn run(config: &Config, binary: &Path) -> Result<()> {
    let has_host = config.mounts + config.libraries > 0 || config.python.is_some();
    ensure!(has_host, "there must be a host; raise --mounts or --libraries, or give --python");
    let needs_sturdy_mount = config.has_frail_mount() || config.has(Fault::Upgrade);
    let min_mounts = u16::from(config.has_frail_mount()) + u16::from(needs_sturdy_mount);
    ensure!(config.mounts >= min_mounts, "these faults need {min_mounts} mounts; raise --mounts");
    ensure!(!(config.has(Fault::Pause) && config.has(Fault::Crash)), "pause and crash need a run each");
    ensure!(
        !(config.has(Fault::Kill) && config.has_frail_mount()),
        "kill cannot be combined with pause or crash"
    );
    catena_lab::isolate()?;
    let (servers, drives, mounts) = (Some(4), Some(1), Some(config.mounts));
    let options = Options { servers, drives, mounts, etcd: true, ..Options::default() };
    let lab = Arc::new(Lab::create(&config.directory, binary, &options)?);
    let outcome = conduct(config, &lab, binary);
    outcome.and(lab.down())
}

/// Makes no call to the file system once the rounds have begun, so nothing can hang it.
fn conduct(config: &Config, lab: &Arc<Lab>, binary: &Path) -> Result<()> {
    let seed = u64::from(config.seed.unwrap_or_else(|| rand::random_range(0..1_000_000)));
    let stage = Arc::new(Stage::set(config, lab, seed)?);
    pauses::begin().context("cannot start the profiling timer")?;
    eprintln!("Racing for {} s with seed {seed}", config.seconds);
    let (reporter, news) = sync_channel(64);
    let kinds_of_lane = match &stage.frail {
        Some(_) if !config.has(Fault::Expiry) && !config.has(Fault::Pause) => 2,
        Some(_) => 2 + SLOW_LANES,
        None => 1,
    };
    for kind in (0..kinds_of_lane).flat_map(|kind| std::iter::repeat_n(kind, config.lanes.into())) {
        let meta_may_fail = config.has(Fault::Meta);
        repeat(&stage, &reporter, move |stage| {
            let frail = stage.frail.as_ref().filter(|_| kind > 0);
            stage.play(Cast { sturdy: &stage.sturdy, frail, is_slow: kind > 1, meta_may_fail })
        });
    }
    let frail = Kind::Mount.node(if config.has_frail_mount() {
        config.mounts - 1
    } else {
        config.mounts + config.libraries
    });
    for &fault in config.faults.iter().filter(|&&fault| fault != Fault::Reset) {
        let mut seeds = seed << 32 | (fault as u64) << 24..;
        let binary = binary.to_owned();
        repeat(&stage, &reporter, move |Stage { lab, relay, frail: frail_host, deadline, .. }| {
            let random = Random::seed_from_u64(seeds.next().expect("seeds do not run out"));
            let frail_host = frail_host.as_ref();
            let inject = || Injector { lab, relay, frail, frail_host, binary: &binary, random }.inject(fault);
            deadline.apply_to(inject).map(|()| News::Fault)
        });
    }
    drop(reporter);
    let Stats { rounds, calls, faults, with_failures, undecided, wrong } = listen(config, &stage, &news)?;
    println!(
        "{rounds} rounds, {calls} calls, {faults} faults. {with_failures} rounds in which a frail host got \
         errors, {undecided} with too many orders to search, {wrong} with a wrong answer"
    );
    ensure!(wrong == 0, "promises were broken");
    ensure!(undecided <= 5 + rounds / 50, "too many rounds could not be checked; use fewer hosts or faults");
    Ok(())
}

fn repeat(
    stage: &Arc<Stage>,
    reporter: &SyncSender<Result<News>>,
    mut work: impl FnMut(&Stage) -> Result<News> + Send + 'static,
) {
    let (stage, reporter) = (stage.clone(), reporter.clone());
    std::thread::spawn(move || while Instant::now() < stage.until && reporter.send(work(&stage)).is_ok() {});
}

fn listen(config: &Config, stage: &Stage, news: &Receiver<Result<News>>) -> Result<Stats> {
    let (mut stats, began) = (Stats::default(), Instant::now());
    while stats.wrong == 0 || config.keep_going {
        match stage.deadline.receive(news) {
            Err(RecvTimeoutError::Disconnected) => break,
            Err(RecvTimeoutError::Timeout) => {
                bail!("a call hangs; see {}", stage.lab.directory().logs().display())
            }
            Ok(Err(error)) => return Err(error),
            Ok(Ok(News::Fault)) => stats.faults += 1,
            Ok(Ok(News::Round { calls, had_failures, is_undecided, counterexample })) => {
                stats.rounds += 1;
                stats.calls += calls;
                stats.with_failures += u64::from(had_failures);
                stats.undecided += u64::from(is_undecided);
                stats.wrong += u64::from(counterexample.is_some());
                counterexample
                    .inspect(|text| println!("After {:.1} s: {text}", began.elapsed().as_secs_f64()));
            }
        }
    }
    Ok(stats)
}

impl Stage {
    fn set(config: &Config, lab: &Arc<Lab>, seed: u64) -> Result<Self> {
        let plan = lab.plan();
        let address = |host| plan.address(Kind::Mount.node(host)).ip();
        let frail_address = address(config.mounts + config.libraries);
        let servers = [Kind::Storage, Kind::Meta].map(|kind| plan.nodes(kind)).concat();
        let servers = servers.into_iter().map(|node| plan.address(node).ip());
        let nodes = servers.chain((0..=config.mounts + config.libraries).map(address));
        let brittle = if config.faults.contains(&Fault::Reset) { nodes.collect() } else { HashSet::new() };
        let relay = Relay::start(lab, seed, brittle)?;
        lab.up()?;

        let library = |name: String, source_ip, is_frail| {
            let config = catena_client::Config::new(lab.credentials(Role::Client), plan.managers());
            let config = catena_client::Config { source_ip: Some(source_ip), cache_mib: Some(16), ..config };
            let client = Client::connect(config)?;
            anyhow::Ok(Host {
                name,
                access: Access::Library(client),
                is_frail,
                may_crash: false,
                is_also_silenced: false,
                killer: Default::default(),
            })
        };
        let mount = |(root, index)| {
            let mapper = Arc::new(Mapper::start()?);
            let access = Access::Mount { root, mapper };
            Ok(Host {
                name: format!("mount-{index}"),
                access,
                is_frail: false,
                may_crash: false,
                is_also_silenced: false,
                killer: Default::default(),
            })
        };
        let mut sturdy: Vec<_> = lab.mounts().into_iter().zip(0..).map(mount).collect::<Result<_>>()?;
        let (may_crash, is_also_silenced) = (config.has(Fault::Crash), config.has(Fault::Expiry));
        let make_frail = |mount| Ok(Host { is_frail: true, may_crash, is_also_silenced, ..mount });
        let frail_mount = sturdy.pop_if(|_| config.has_frail_mount()).map(make_frail);
        for index in 0..config.libraries {
            sturdy.push(library(format!("library-{index}"), address(config.mounts + index), false)?);
        }
        if let Some(python) = &config.python {
            for name in (0..PYTHON_HOSTS).map(|index| format!("python-{index}")) {
                let access = Access::Package(Interpreter::start(python, lab, &name)?);
                sturdy.push(Host {
                    name,
                    access,
                    is_frail: false,
                    may_crash: false,
                    is_also_silenced: false,
                    killer: Default::default(),
                });
            }
        }
        let expiries = config.has(Fault::Expiry) || config.has(Fault::Kill);
        let frail = frail_mount.or_else(|| expiries.then(|| library("frail".into(), frail_address, true)));
        let (next_seed, until) =
            (AtomicU64::new(seed << 32), Instant::now() + Duration::from_secs(config.seconds));
        Ok(Self {
            lab: lab.clone(),
            relay,
            sturdy,
            focus: config.focus.clone(),
            frail: frail.transpose()?,
            next_seed,
            until,
            deadline: Deadline::new(until + HANG),
        })
    }

    fn play(&self, cast: Cast) -> Result<News> {
        let seed = self.next_seed.fetch_add(1, Relaxed);
        let played = self.deadline.apply_to(|| round::play(seed, &self.focus, cast));
        let (geometry, calls) = played.with_context(|| format!("in round {seed}"))?;
        let verdict = check(geometry, &calls);
        let mut counterexample = None;
        if let Verdict::Wrong(culprits) = &verdict {
            let text = counterexample
                .insert(format!("no order explains the calls marked * in round {seed}, {geometry:?}\n"));
            for (index, call) in calls.iter().enumerate() {
                writeln!(text, "{} {call}", if culprits.contains(&index) { '*' } else { ' ' })?;
            }
        }
        let had_failures = calls.iter().any(|call| call.errno() == Some(libc::EIO));
        Ok(News::Round {
            calls: calls.len(),
            had_failures,
            is_undecided: verdict == Verdict::Undecided,
            counterexample,
        })
    }
}
