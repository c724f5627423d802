//! What happened in a round: each call with its answer, and each fault.
//!
//! All times are nanoseconds of the machine's monotonic clock. A call's interval encloses the system call, so
//! if one call ended before another started, it really did. A call is logged before it is made, so one that
//! never returns is known too.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::faults::FAILOVER;

/// Nanoseconds of the machine's monotonic clock.
pub type Time = u64;
pub const SECOND: Time = 1_000_000_000;
pub const NEVER: Time = Time::MAX;

/// Well within a session's lease. It includes the time that a hit allows for reconnecting.
const MAX_HARMLESS_SILENCE: Time = 7 * SECOND;

pub const CALLS_FILE: &str = "calls.jsonl";
pub const AUDIT_FILE: &str = "audit.jsonl";
pub const FAULTS_FILE: &str = "faults.json";

pub fn now() -> Time {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as Time * SECOND + time.tv_nsec as Time
}

/// Names the bytes of one write. Zero stands for zeros.
pub type Stamp = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
/// One recorded call: who made it, when, and what the answer was.
pub struct Call {
    pub id: u64,
    /// A mount's number, or that of its Python host.
    pub host: u16,
    /// Begins with the workload's name.
    pub path: String,
    /// The call that opened the descriptor. None for a call by path.
    pub handle: Option<u64>,
    pub request: Request,
    pub start: Time,
    pub end: Time,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
/// What a call asked for.
pub enum Request {
    Open(Mode),
    Close,
    Sync {
        data_only: bool,
    },
    Write {
        offset: u64,
        length: u64,
        stamp: Stamp,
    },
    /// Of whole words; answered with [`Reply::Runs`].
    Read {
        offset: u64,
        length: u64,
    },
    /// A read at any alignment; answered with [`Reply::Matched`].
    Compare {
        offset: u64,
        length: u64,
        stamp: Stamp,
    },
    Append {
        length: u64,
        stamp: Stamp,
    },
    /// A read of appended records; answered with [`Reply::Records`].
    Scan {
        offset: u64,
    },
    Truncate {
        size: u64,
    },
    Punch {
        offset: u64,
        length: u64,
    },
    Stat,
    ChangeMode {
        permissions: u32,
    },
    /// A `stat`, answered with [`Reply::Permissions`].
    Permissions,
    List,
    /// Exclusively.
    Make(Kind),
    Remove(Kind),
    Link {
        to: String,
    },
    Rename {
        to: String,
    },
    Lock {
        shared: bool,
        wait: bool,
    },
    Unlock,
    /// The call's path is where the snapshot appears.
    CreateSnapshot,
    DeleteSnapshot,
    /// Makes a new file from one in a snapshot.
    Restore {
        to: String,
    },
    /// A `catena` command that reports on the whole cluster; answered with [`Reply::Done`] or [`Reply::Unmet`].
    Inspect {
        command: String,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
/// How a file is opened.
pub struct Mode {
    pub access: Access,
    pub direct: bool,
    pub flush: Flush,
    #[serde(default)]
    pub mapped: Mapped,
}

/// Whether a mount's reads and writes go through a mapping, which lasts as long as the descriptor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Mapped {
    #[default]
    No,
    /// Each read first opens the file once more, which must make the mapping current.
    Reopened,
    /// As `Reopened`, within a file whose size never changes.
    ReopenedFixed,
    /// As `Reopened`, in a file that may be truncated during the read.
    ReopenedShrinking,
    Kept,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Access {
    #[default]
    Read,
    Update,
    Create,
    Append,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Flush {
    #[default]
    OnRequest,
    /// `O_SYNC`
    Always,
    /// `O_DSYNC`
    DataAlways,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    Symlink,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
/// What a call returned.
pub enum Reply {
    Done,
    /// An append's offset, which only the Python package tells.
    Landed(u64),
    Runs(Vec<Run>),
    /// How many of the leading bytes were as expected, and how many were read.
    Matched {
        right: u64,
        read: u64,
    },
    Records(Vec<Run>, Rest),
    Found {
        kind: Kind,
        size: u64,
    },
    Permissions(u32),
    Absent,
    Names(Vec<String>),
    /// The name exists, or another holds the lock.
    Taken,
    /// The last report of a command that never reported what was expected.
    Unmet(String),
    ShortWrite(u64),
    Failed(i32),
    /// The call never returned.
    Silent,
}

/// Consecutive bytes from one write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub stamp: Stamp,
    pub length: u64,
}

/// What followed the last whole record of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rest {
    EndOfFile,
    /// The buffer was full.
    More,
    /// This many bytes of a record, and then the end of the file.
    Part(u64),
    Debris,
}

/// A line of a recorder's log.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    Began(Call),
    Ended { id: u64, start: Time, end: Time, reply: Reply },
}

/// What the conductor (the process that runs the round and injects the faults) did, and when.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Each lasts until the next begins, and the last until the crash.
    pub episodes: Vec<Episode>,
    /// The indexes of the episodes whose faults may replace meta's leader.
    #[serde(default)]
    pub meta_episodes: Vec<usize>,
    pub hits: Vec<Hit>,
    #[serde(default)]
    pub process_crashes: Vec<ProcessCrash>,
    /// How many upgrades of a mount ran without a crash. They excuse nothing, so their times do not matter.
    #[serde(default)]
    pub upgrades: usize,
    /// The attempts to upgrade each mount that failed because its calls in flight did not finish.
    #[serde(default)]
    pub refused_upgrades: Vec<(u16, Range<Time>)>,
    /// When everything was killed.
    pub crash: Time,
    /// Every action, for people.
    pub notes: Vec<(Time, String)>,
    /// What the conductor itself saw go wrong.
    pub mishaps: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
/// One fault, or a few that overlap, and the recovery after them.
pub struct Episode {
    pub start: Time,
    /// Episodes are reported by this.
    pub kind: String,
    pub faults: usize,
    /// The longest that a call may take, if that is promised.
    pub stall_limit: Option<Time>,
    /// For a partial failure: how long the status took to name the faulty part.
    pub named_after: Option<Time>,
}

/// A time in which a host was itself the victim.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hit {
    pub host: u16,
    pub from: Time,
    pub until: Time,
    /// While it is being replaced, its paths lead to the empty directory beneath it.
    pub killed: bool,
    /// It was paused or partitioned, and kept its memory.
    #[serde(default)]
    pub is_silence: bool,
}

impl Hit {
    /// Whether the host may have lost its session, and with it its locks and unsynced writes.
    pub fn may_cost_session(&self) -> bool {
        !self.is_silence || self.until.saturating_sub(self.from) > MAX_HARMLESS_SILENCE
    }
}

/// The time from the SIGKILL of a mount's serving process until its exit. This is not a [`Hit`], and excuses much less.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProcessCrash {
    pub host: u16,
    pub from: Time,
    pub until: Time,
}

impl Call {
    pub fn answered(&self) -> bool {
        !matches!(self.reply, Reply::Failed(_) | Reply::ShortWrite(_) | Reply::Silent)
    }

    /// By when it has taken effect. One that failed may do so at any later time, or never.
    pub fn settled(&self) -> Time {
        if self.answered() { self.end } else { NEVER }
    }

    pub fn writes(&self) -> bool {
        matches!(self.request, Request::Write { .. } | Request::Append { .. })
    }
}

/// All the calls and faults of one round, which is the input of every check.
pub struct History {
    /// In the order of their ids, which is each thread's own order.
    pub calls: Vec<Call>,
    pub timeline: Timeline,
    durable: HashSet<u64>,
}

impl History {
    pub fn new(mut calls: Vec<Call>, timeline: Timeline) -> Self {
        for call in &mut calls {
            let found_nothing = matches!(call.reply, Reply::Absent | Reply::Failed(libc::ENOENT));
            if found_nothing && timeline.hits_during(call.host, call.start, call.end).any(|hit| hit.killed) {
                call.reply = Reply::Failed(libc::ENOTCONN);
            }
        }
        Self { durable: durable_writes(&calls), calls, timeline }
    }

    pub fn load(round: &Path) -> Result<Self> {
        let path = round.join(FAULTS_FILE);
        let timeline = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut calls = load_calls(&round.join(CALLS_FILE))?;
        calls.extend(load_calls(&round.join(AUDIT_FILE))?);
        Ok(Self::new(calls, serde_json::from_slice(&timeline)?))
    }

    pub fn call(&self, id: u64) -> Option<&Call> {
        self.calls.binary_search_by_key(&id, |call| call.id).ok().map(|index| &self.calls[index])
    }

    /// Whether it is a write that returned, but that was never synced, and whose host was then lost.
    pub fn may_be_lost(&self, call: &Call) -> bool {
        let opened = self.opened(call);
        call.writes()
            && call.answered()
            && !self.durable.contains(&call.id)
            && self.timeline.losses_during(call.host, opened, NEVER).next().is_some()
    }

    /// When the call's descriptor was opened; for a call by path, its own start.
    pub fn opened(&self, call: &Call) -> Time {
        call.handle.and_then(|handle| self.call(handle)).unwrap_or(call).start
    }

    /// How the call's descriptor was opened.
    pub fn mode(&self, call: &Call) -> Option<Mode> {
        if let Request::Open(mode) = self.call(call.handle?)?.request { Some(mode) } else { None }
    }

    pub fn is_audit(&self, call: &Call) -> bool {
        call.id >= FIRST_AUDIT_ID
    }
}

pub const FIRST_AUDIT_ID: u64 = 1_000_000_000;

impl Timeline {
    pub fn begin(&mut self, kind: String, faults: usize, stall_limit: Option<Time>) {
        self.episodes.push(Episode { start: now(), kind, faults, stall_limit, named_after: None });
    }

    /// Begins a time without faults.
    pub fn calm(&mut self) {
        self.begin("none".into(), 0, Some(FAILOVER));
    }

    pub fn begin_hit(&mut self, host: u16, killed: bool) {
        self.hits.push(Hit { host, from: now(), until: NEVER, killed, is_silence: false });
    }

    pub fn begin_silence(&mut self, host: u16) {
        self.hits.push(Hit { host, from: now(), until: NEVER, killed: false, is_silence: true });
    }

    pub fn end_hit(&mut self, host: u16, until: Time) {
        let open = self.hits.iter_mut().filter(|hit| hit.host == host && hit.until == NEVER);
        open.for_each(|hit| hit.until = until);
    }

    pub fn hits_during(&self, host: u16, from: Time, until: Time) -> impl Iterator<Item = &Hit> {
        self.hits.iter().filter(move |hit| hit.host == host && hit.from <= until && from <= hit.until)
    }

    /// The hits that excuse an error, a lost lock or a lost write. A short silence excuses only waiting.
    pub fn losses_during(&self, host: u16, from: Time, until: Time) -> impl Iterator<Item = &Hit> {
        self.hits_during(host, from, until).filter(|hit| hit.may_cost_session())
    }

    pub fn crashes_of(&self, host: u16) -> impl Iterator<Item = &ProcessCrash> {
        self.process_crashes.iter().filter(move |crash| crash.host == host)
    }

    /// Whether the serving process of the call's host crashed while the call was in progress.
    pub fn crashed_during(&self, call: &Call) -> bool {
        self.crashes_of(call.host).any(|crash| crash.from <= call.end && call.start <= crash.until)
    }

    pub fn origin(&self) -> Time {
        self.episodes.first().map_or(0, |episode| episode.start)
    }
}

fn durable_writes(calls: &[Call]) -> HashSet<u64> {
    let (mut durable, mut synchronous) = (HashSet::new(), HashSet::new());
    let mut unsynced: HashMap<u64, Vec<u64>> = HashMap::new();
    for call in calls {
        match (&call.request, call.handle) {
            (Request::Open(mode), _) if mode.flush != Flush::OnRequest => _ = synchronous.insert(call.id),
            // A descriptor that has lost a write keeps failing, so a success covers the writes before a failure too.
            (Request::Sync { .. } | Request::Close, Some(handle)) if call.answered() => {
                durable.extend(unsynced.remove(&handle).into_iter().flatten());
            }
            (_, Some(handle)) if call.writes() && synchronous.contains(&handle) => {
                _ = durable.insert(call.id)
            }
            (_, Some(handle)) if call.writes() => unsynced.entry(handle).or_default().push(call.id),
            _ => {}
        }
    }
    durable
}

pub fn load_calls(path: &Path) -> Result<Vec<Call>> {
    let log = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut calls = BTreeMap::new();
    // A recorder that was killed may have left half a line.
    for line in log.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        match serde_json::from_str(line).with_context(|| format!("{} holds {line}", path.display()))? {
            Entry::Began(call) => _ = calls.insert(call.id, call),
            Entry::Ended { id, start, end, reply } => {
                let call = calls.get_mut(&id).with_context(|| format!("call {id} ends but never began"))?;
                (call.start, call.end, call.reply) = (start, end, reply);
            }
        }
    }
    Ok(calls.into_values().collect())
}
