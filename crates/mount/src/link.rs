//! A serving process's connection to its supervisor, which is its standard input.
//!
//! Until the process serves, it dies with the supervisor. From then on it
//! [replaces a supervisor that dies](crate::supervisor::succession).

use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::{Condvar, Mutex};
use rustix::process::{Signal, set_parent_process_death_signal};
use signal_hook::iterator::Signals;

use crate::fuse::followed_nodes::FollowedNodes;
use crate::serving::Event;
use crate::supervisor::protocol::{Channel, Order, Report};
use crate::supervisor::succession::{Descriptors, Succession};
use crate::supervisor::{OOM_SCORE_FILE, STOP_SIGNALS, exit_at_once};

/// Between two attempts to start a supervisor.
const RESTART_PAUSE: Duration = Duration::from_millis(500);

pub struct Link {
    supervisor: Arc<Supervisor>,
    pub events: Receiver<Event>,
    pub sender: SyncSender<Event>,
}

/// What the threads share.
struct Supervisor {
    channel: Channel,
    on_death: Mutex<OnDeath>,
    was_replaced: Condvar,
    /// A supervisor may die before it has acted on that, so each new one is told again.
    was_asked_to_stop: AtomicBool,
}

/// What this process does if the supervisor dies.
enum OnDeath {
    Exit,
    Replace(Box<(Succession, Descriptors)>),
    GoOn,
}

impl Link {
    /// Call on the main thread.
    pub fn open() -> Result<Self> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The kernel has named this process after the descriptor from which it was started.
        rustix::thread::set_name(c"catena")?;
        let (channel, on_death) = (Channel::on_standard_input()?, Mutex::new(OnDeath::Exit));
        let supervisor = Arc::new(Supervisor {
            channel,
            on_death,
            was_replaced: Condvar::new(),
            was_asked_to_stop: false.into(),
        });
        let (sender, events) = sync_channel(1);
        forward_orders(supervisor.clone(), sender.clone())?;
        forward_signals(supervisor.clone())?;
        Ok(Self { supervisor, events, sender })
    }

    /// Call on the main thread.
    pub fn outlive_supervisor(&self, succession: Succession, descriptors: Descriptors) -> Result<()> {
        *self.supervisor.on_death.lock() = OnDeath::Replace(Box::new((succession, descriptors)));
        Ok(set_parent_process_death_signal(None)?)
    }

    /// The file system is unmounted, and this process has only its last writes to finish.
    pub fn do_without_supervisor(&self) {
        *self.supervisor.on_death.lock() = OnDeath::GoOn;
    }

    pub fn report(&self, report: Report) -> Result<()> {
        self.report_with(report, None)
    }

    pub fn report_with(&self, report: Report, descriptor: Option<BorrowedFd>) -> Result<()> {
        self.supervisor.send(&report, descriptor).context("cannot reach the supervisor")
    }

    /// Returns the recovery table's file, and the list of followed nodes.
    pub fn await_table(&self) -> Result<(OwnedFd, FollowedNodes)> {
        let Event::Ordered(Order::Resume { oom_score_adjustment }, descriptors) = self.events.recv()? else {
            bail!("the supervisor has not sent the recovery table");
        };
        if let Some(adjustment) = oom_score_adjustment {
            let _ = std::fs::write(OOM_SCORE_FILE, adjustment.to_string());
        }
        let mut descriptors = descriptors.into_iter();
        let table = descriptors.next().context("the recovery table is missing")?;
        // A supervisor of the previous release has no list, but one that this process starts will use this one.
        Ok((table, descriptors.next().map_or_else(FollowedNodes::create, FollowedNodes::open)?))
    }
}

impl Supervisor {
    /// If the supervisor has died, its replacement gets the report.
    fn send(&self, report: &Report, descriptor: Option<BorrowedFd>) -> std::io::Result<()> {
        let mut on_death = self.on_death.lock();
        loop {
            match self.channel.send(report, descriptor.as_slice()) {
                Err(_) if matches!(*on_death, OnDeath::Replace(_)) => {
                    self.was_replaced.wait_for(&mut on_death, RESTART_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns whether there may be a supervisor again.
    fn replace(&self) -> bool {
        let on_death = self.on_death.lock();
        let (succession, descriptors) = match &*on_death {
            // It may have died before the parent-death signal was set.
            OnDeath::Exit => std::process::exit(1),
            OnDeath::GoOn => return false,
            OnDeath::Replace(kept) => &**kept,
        };
        tracing::error!("the mount's supervisor has died; starting another");
        if let Err(error) = succession.start_supervisor(descriptors, &self.channel) {
            tracing::error!("cannot start a supervisor: {error:#}");
        }
        if self.was_asked_to_stop.load(SeqCst) {
            let _ = self.channel.send(&Report::StopRequested {}, &[]);
        }
        self.was_replaced.notify_all();
        true
    }
}

fn forward_orders(supervisor: Arc<Supervisor>, events: SyncSender<Event>) -> std::io::Result<()> {
    let forward = move || {
        let mut next_start = Instant::now();
        loop {
            while let Ok((order, descriptors)) = supervisor.channel.receive() {
                let _ = events.send(Event::Ordered(order, descriptors));
            }
            std::thread::sleep(next_start.saturating_duration_since(Instant::now()));
            next_start = Instant::now() + RESTART_PAUSE;
            if !supervisor.replace() {
                return;
            }
        }
    };
    std::thread::Builder::new().name("orders".into()).spawn(forward).map(drop)
}

/// A signal means the same to both processes, and one that reaches both, as from a terminal, counts once.
fn forward_signals(supervisor: Arc<Supervisor>) -> std::io::Result<()> {
    let mut signals = Signals::new(STOP_SIGNALS)?;
    let forward = move || {
        let mut signals = signals.forever();
        signals.next();
        supervisor.was_asked_to_stop.store(true, SeqCst);
        let _ = supervisor.send(&Report::StopRequested {}, None);
        if let Some(signal) = signals.next() {
            exit_at_once(signal);
        }
    };
    std::thread::Builder::new().name("signals".into()).spawn(forward).map(drop)
}
