//! A process of clients. It takes one [`Order`] from each line of its input, and answers with a
//! [`Stats`].
//!
//! Linux allows 32,768 threads by default, too few to give each client one more. So calls run on a pool that
//! has a thread for each call in progress.

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use catena_client::Config;
use catena_wire::runtime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::host::Host;

/// How many of a process's clients are at work at once, when all have the same thing to do.
const AT_ONCE: usize = 2;
const SCHEDULE_STEP: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize, Deserialize)]
/// What the run tells a process of clients to do.
pub enum Order {
    /// All connect at the same moment.
    Connect {
        credentials: PathBuf,
        managers: Vec<SocketAddr>,
        numbers: Range<u32>,
    },
    /// Each writes its own file for the first time, and the shards whose numbers fall to it.
    Write {
        shards: u32,
        clients: u32,
    },
    /// Each opens every shard, and makes this many reads as fast as it can.
    Meet {
        shards: u32,
        reads: u32,
    },
    /// Each reads and overwrites at these intervals, from now until the audit.
    Work {
        read_every: Duration,
        write_every: Duration,
    },
    /// Only answer.
    Report,
    Audit,
}

/// What happened since the last answer.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stats {
    pub reads: u64,
    pub writes: u64,
    pub longest_read: Duration,
    pub longest_write: Duration,
    /// The most chains that the manager sent to any one client.
    pub most_chains: u64,
}

impl Stats {
    pub fn merge(self, other: Self) -> Self {
        Self {
            reads: self.reads + other.reads,
            writes: self.writes + other.writes,
            longest_read: self.longest_read.max(other.longest_read),
            longest_write: self.longest_write.max(other.longest_write),
            most_chains: self.most_chains.max(other.most_chains),
        }
    }
}

/// Returns at the end of its input. Any error or wrong byte ends the process.
pub fn serve() -> Result<()> {
    // Linux shares busy processors equally between sessions, and each server has its own. In their parent's session, all
    // the clients together would get as much as one server.
    rustix::process::setsid()?;
    let mut hosts = Hosts::default();
    for line in std::io::stdin().lock().lines() {
        hosts.obey(serde_json::from_str(&line?)?)?;
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&hosts.take_stats())?)?;
    }
    Ok(())
}

#[derive(Default)]
struct Hosts {
    first: u32,
    all: Vec<Arc<Member>>,
    stats: Arc<Mutex<Stats>>,
    /// Calls are started for as long as this lives.
    working: Option<Arc<()>>,
}

struct Member {
    host: Mutex<Host>,
    client: catena_client::Client,
    chains_reported: Mutex<u64>,
}

#[derive(Clone, Copy)]
enum Call {
    Read,
    Write,
}

impl Hosts {
    fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Connect { credentials, managers, numbers } => {
                self.connect(&Config::new(credentials, managers), numbers)
            }
            Order::Write { shards, clients } => self.each(|index, member| {
                let mut mine = (self.first + index as u32..shards).step_by(clients as usize);
                mine.try_for_each(|shard| member.host.lock().write_shard(shard))?;
                member.make(Call::Write, &self.stats)
            }),
            Order::Meet { shards, reads } => self.each(|_, member| {
                member.host.lock().open_shards(shards)?;
                (0..reads).try_for_each(|_| member.make(Call::Read, &self.stats))
            }),
            Order::Work { read_every, write_every } => {
                self.work(read_every, write_every);
                Ok(())
            }
            Order::Report => Ok(()),
            Order::Audit => self.audit(),
        }
    }

    fn connect(&mut self, config: &Config, numbers: Range<u32>) -> Result<()> {
        self.first = numbers.start;
        let connect = |number| {
            let host = Host::connect(config.clone(), number)?;
            Ok(Arc::new(Member { client: host.client.clone(), host: host.into(), chains_reported: 0.into() }))
        };
        self.all = in_parallel(numbers, connect)?;
        Ok(())
    }

    fn each(&self, act: impl Fn(usize, &Member) -> Result<()> + Sync) -> Result<()> {
        let share = |first| {
            let mut members = self.all.iter().enumerate().skip(first).step_by(AT_ONCE);
            members.try_for_each(|(index, member)| act(index, member))
        };
        in_parallel(0..AT_ONCE, share).map(drop)
    }

    fn work(&mut self, read_every: Duration, write_every: Duration) {
        let working = Arc::downgrade(self.working.insert(Arc::new(())));
        let (members, stats) = (self.all.clone(), self.stats.clone());
        std::thread::spawn(move || {
            while let Some(working) = working.upgrade() {
                for (call, every) in [(Call::Read, read_every), (Call::Write, write_every)] {
                    // A client makes one call at a time, so that a stall does not pile up threads.
                    let is_due = |member: &&Arc<Member>| {
                        !member.host.is_locked()
                            && rand::random::<f64>() < SCHEDULE_STEP.div_duration_f64(every)
                    };
                    for member in members.iter().filter(is_due) {
                        let (member, stats, working) = (member.clone(), stats.clone(), working.clone());
                        runtime().spawn_blocking(move || {
                            member.make(call, &stats).unwrap_or_else(|error| give_up(&error));
                            drop(working);
                        });
                    }
                }
                drop(working);
                std::thread::sleep(SCHEDULE_STEP);
            }
        });
    }

    fn audit(&mut self) -> Result<()> {
        let working = self.working.take().map(|working| Arc::downgrade(&working)).unwrap_or_default();
        while working.strong_count() > 0 {
            std::thread::sleep(SCHEDULE_STEP);
        }
        let neighbours = self.all.iter().zip(self.all.iter().cycle().skip(1));
        neighbours.into_iter().try_for_each(|(one, next)| one.host.lock().audit(&next.host.lock()))
    }

    fn take_stats(&self) -> Stats {
        let chains = self.all.iter().map(|member| {
            let received = member.client.counters().chains_received;
            received - std::mem::replace(&mut *member.chains_reported.lock(), received)
        });
        Stats { most_chains: chains.max().unwrap_or(0), ..std::mem::take(&mut *self.stats.lock()) }
    }
}

impl Member {
    fn make(&self, call: Call, stats: &Mutex<Stats>) -> Result<()> {
        let (mut host, began) = (self.host.lock(), Instant::now());
        let made = match call {
            Call::Read => host.read_sample().map(|()| Stats {
                reads: 1,
                longest_read: began.elapsed(),
                ..Stats::default()
            }),
            Call::Write => host.overwrite().map(|()| Stats {
                writes: 1,
                longest_write: began.elapsed(),
                ..Stats::default()
            }),
        }?;
        let mut stats = stats.lock();
        *stats = stats.merge(made);
        Ok(())
    }
}

fn give_up(error: &anyhow::Error) -> ! {
    eprintln!("catena: {error:#}");
    std::process::exit(1)
}

fn in_parallel<I: Send, T: Send>(
    items: impl Iterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = &work;
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(move || work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a client does not panic")).collect()
    })
}
