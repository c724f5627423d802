//! The recorder: the process that makes the calls and logs them. It checks nothing.
//!
//! Its threads are *actors*. One whose call fails drops its descriptors and starts again, as a program that
//! is restarted would. The conductor kills the process when the round is over.

mod calls;
mod commands;
mod host;
mod mounted;
mod package;
mod reader;

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use catena_harness::mapping::Mapper;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

pub use self::calls::{File, LockStyle};
pub use self::commands::Operator;
use self::commands::Shells;
use self::host::Host;
use self::mounted::Mounted;
use self::package::Package;
pub use self::reader::Reader;
use crate::Random;
use crate::history::{self, Call, Entry, NEVER, Reply, Request, Stamp, now};
use crate::pattern::Pattern;
use crate::python::{self, FIRST_PYTHON_HOST};
use crate::round::Load;
use crate::workloads::{self, Workload, locks, snapshots};

pub const SCRIPT_FILE: &str = "script.json";
/// A recorder prints this once its workloads run.
pub const READY: &str = "recording";
/// Above the other workloads' calls, and below the readers'.
const FIRST_LOCK_ID: u64 = history::FIRST_AUDIT_ID / 8;

/// What the conductor tells the recorder.
#[derive(Serialize, Deserialize)]
pub struct Script {
    /// The round's directory, as each mount shows it.
    pub roots: Vec<PathBuf>,
    /// The mounts below this number, and their Python hosts, are never hit before the crash.
    pub spared: u16,
    pub seed: u64,
    pub workloads: Vec<String>,
    pub has_twins: bool,
    /// None where the recorder may not manage the cluster, or the cluster may be too old for snapshots.
    pub operator: Option<Operator>,
}

impl Script {
    pub fn new(roots: Vec<PathBuf>, spared: u16, seed: u64, load: &Load) -> Self {
        let (workloads, has_twins) = (load.workloads.clone(), load.python.is_some());
        Self { roots, spared, seed, workloads, has_twins, operator: None }
    }

    pub fn chosen(&self) -> Vec<&'static Workload> {
        let can_run =
            |workload: &&Workload| self.operator.is_some() || workload.name != snapshots::WORKLOAD.name;
        workloads::named(&self.workloads).filter(can_run).collect()
    }

    /// The Python hosts do not outlive the crash.
    fn hosts(&self, round: &Path, audit: bool) -> Result<BTreeMap<u16, Box<dyn Host>>> {
        let mut hosts: BTreeMap<u16, Box<dyn Host>> = BTreeMap::new();
        for (mount, root) in (0..).zip(&self.roots) {
            let mapper = Mapper::start()?;
            hosts.insert(mount, Box::new(Mounted { root: root.clone(), mapper }));
            if self.has_twins && !audit {
                let root = format!("/{}", root.file_name().unwrap_or_default().display());
                hosts.insert(
                    FIRST_PYTHON_HOST + mount,
                    Box::new(Package { socket: python::socket(round, mount), root }),
                );
            }
        }
        Ok(hosts)
    }

    pub fn load(round: &Path) -> Result<Self> {
        let path = round.join(SCRIPT_FILE);
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }
}

/// A call failed. The log says how.
pub struct Failed;
/// The result of a recorded call.
pub type Outcome<T = ()> = Result<T, Failed>;

/// Makes the workloads' calls on the hosts, and logs each.
pub struct Recorder {
    script: Script,
    hosts: BTreeMap<u16, Box<dyn Host>>,
    shells: Shells,
    log: fs::File,
    next_id: AtomicU64,
    /// For a reader, the call that entered its directory. Calls by path go through that directory, as through a descriptor.
    working_directory: Option<u64>,
}

/// What one of a round's recorders does.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Part {
    /// Every workload that takes no locks.
    Files,
    /// These need a process of their own. One that loses a lock can change no file, and one that loses stores hears so at its next unlock.
    Locks,
    Audit,
}

impl Part {
    fn includes(self, workload: &Workload) -> bool {
        self == Self::Audit || (self == Self::Locks) == (workload.name == locks::WORKLOAD.name)
    }
}

/// Records a round's workloads until killed, or else its audit. Ends with its standard input.
pub fn record(round: &Path, part: Part) -> Result<()> {
    end_with_conductor();
    let (script, audit) = (Script::load(round)?, part == Part::Audit);
    let (name, first_id) = match part {
        Part::Files => (history::CALLS_FILE, 1),
        Part::Locks => (history::CALLS_FILE, FIRST_LOCK_ID),
        Part::Audit => (history::AUDIT_FILE, history::FIRST_AUDIT_ID),
    };
    let log = fs::File::options().create(true).append(true).open(round.join(name))?;
    let hosts = script.hosts(round, audit)?;
    let shells =
        script.operator.as_ref().map(|it| Shells::start(&it.binary)).transpose()?.unwrap_or_default();
    let recorder = Recorder { script, hosts, shells, log, next_id: first_id.into(), working_directory: None };
    let recorder: &Recorder = Box::leak(Box::new(recorder));
    let chosen = recorder.script.chosen().into_iter().filter(|workload| part.includes(workload));
    if audit {
        let calls = history::load_calls(&round.join(history::CALLS_FILE))?;
        // A call that fails is in the log, where the check finds it.
        chosen.for_each(|workload| _ = (workload.audit)(recorder, &workload.calls_among(&calls)));
        return Ok(());
    }
    for workload in chosen {
        let directory = recorder.script.roots[0].join(workload.name);
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        ensure!((workload.start)(recorder).is_ok(), "cannot start {}; see {name}", workload.name);
    }
    println!("{READY}");
    loop {
        std::thread::park();
    }
}

fn end_with_conductor() {
    // An actor's panic must end the process, or its workload would silently go unchecked.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    std::thread::spawn(|| {
        let _ = std::io::stdin().read(&mut [0]);
        std::process::exit(1);
    });
}

impl Recorder {
    pub fn script(&self) -> &Script {
        &self.script
    }

    pub fn hosts(&self) -> Vec<u16> {
        self.hosts.keys().copied().collect()
    }

    /// The hosts that have locks and hard links.
    pub fn mounts(&self) -> Range<u16> {
        0..self.script.roots.len() as u16
    }

    pub fn spared(&self) -> Vec<u16> {
        self.hosts.keys().copied().filter(|host| mount_beside(*host) < self.script.spared).collect()
    }

    pub fn any_spared(&self, random: &mut Random) -> u16 {
        *self.spared().choose(random).expect("some hosts are spared")
    }

    pub fn stamp(&self) -> Stamp {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Gives every thread that asks with the same key the same numbers.
    pub fn random_for(&self, key: u64) -> Random {
        Random::seed_from_u64(self.script.seed ^ key.rotate_left(32))
    }

    /// Runs `act` on a thread of its own, again and again.
    pub fn spawn(&self, mut act: impl FnMut(&mut Random) -> Outcome + Send + 'static) {
        let mut random = self.random_for(self.stamp());
        std::thread::spawn(move || {
            loop {
                if act(&mut random).is_err() {
                    rest(&mut random, 100..300);
                }
            }
        });
    }

    /// For an actor that cannot go on once it is unsure what the file system holds.
    pub fn spawn_once(&self, act: impl FnOnce(&mut Random) -> Outcome + Send + 'static) {
        let mut random = self.random_for(self.stamp());
        std::thread::spawn(move || act(&mut random));
    }

    fn pattern(&self) -> Pattern {
        Pattern(self.script.seed)
    }

    fn host(&self, host: u16) -> &dyn Host {
        &*self.hosts[&host]
    }

    fn begin(&self, host: u16, path: &str, handle: Option<u64>, request: Request) -> Begun<'_> {
        let (id, path, handle) = (self.stamp(), path.into(), handle.or(self.working_directory));
        let call = Call { id, host, path, handle, request, start: now(), end: NEVER, reply: Reply::Silent };
        self.write(&Entry::Began(call));
        Begun { recorder: self, id }
    }

    fn write(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("an entry is plain data");
        line.push(b'\n');
        (&self.log).write_all(&line).expect("the history must be kept");
    }
}

/// A call that is in the log, and has yet to be made.
struct Begun<'a> {
    recorder: &'a Recorder,
    id: u64,
}

impl Begun<'_> {
    /// Times `call` alone: the narrower the intervals, the fewer wrong answers they can excuse.
    fn make<T>(
        self,
        call: impl FnOnce() -> rustix::io::Result<T>,
        describe: impl FnOnce(T) -> Reply,
    ) -> Outcome<Reply> {
        let start = now();
        let result = call();
        let end = now();
        let reply = result.map_or_else(|errno| Reply::Failed(errno.raw_os_error()), describe);
        self.recorder.write(&Entry::Ended { id: self.id, start, end, reply: reply.clone() });
        if matches!(reply, Reply::Failed(_) | Reply::ShortWrite(_)) { Err(Failed) } else { Ok(reply) }
    }

    fn perform(self, call: impl FnOnce() -> rustix::io::Result<()>) -> Outcome {
        self.make(call, |()| Reply::Done).map(drop)
    }
}

/// The mount that a host is, or that a Python host is paired with.
pub fn mount_beside(host: u16) -> u16 {
    host % FIRST_PYTHON_HOST
}

pub fn rest(random: &mut Random, milliseconds: Range<u64>) {
    std::thread::sleep(Duration::from_micros(
        random.random_range(milliseconds.start * 1000..milliseconds.end * 1000),
    ));
}
