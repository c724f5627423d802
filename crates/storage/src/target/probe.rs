//! Probes: transfers that the manager orders, to compare a drive or a network link with its peers.
//!
//! The manager repeats an order in every grant until it has no more use for the result, and every heartbeat says how
//! far the probe has come. A probe runs on threads of its own, since a faulty drive or link may hold all the others.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use catena_chunks::Error;
use catena_types::heartbeat::{PROBE_BYTES, PROBE_TIMEOUT, Probe, ProbeSubject};
use catena_types::{Buffer, TargetId};
use catena_wire::storage::Request;
use catena_wire::{Endpoint, Lane, LanePool, runtime, spawn_at_default_priority};

use crate::server::Server;
use crate::target::Target;

/// A network probe is spread over this many new connections, so that one lost packet does not decide it.
const CONNECTIONS: usize = 8;
/// What each connection carries in each direction.
const EXCHANGE_BYTES: usize = PROBE_BYTES as usize / CONNECTIONS / 2;
const CONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// The probes that the manager has ordered.
#[derive(Default)]
pub struct Probes {
    by_number: BTreeMap<u64, Arc<Run>>,
    /// Each drive's unfinished probe. A hung drive never finishes it, and must not use up a thread for every later
    /// order.
    by_drive: BTreeMap<TargetId, Arc<Run>>,
}

/// One probe in progress, or its result.
struct Run {
    began: Instant,
    source: Source,
    /// Holds `None` if the probe could not be made.
    result: OnceLock<Option<Probe>>,
}

/// Where a probe's progress can be read.
enum Source {
    Drive { target: Weak<Target>, moved_before: u64, schedule: OnceLock<SchedulerStats> },
    Network(Arc<NetworkProgress>),
}

#[derive(Default)]
struct NetworkProgress {
    has_connected: AtomicBool,
    moved_bytes: AtomicU64,
}

impl Probes {
    /// Starts the probes that are new, and forgets those that are no longer ordered.
    pub fn follow(&mut self, server: &Server, orders: &[(u64, ProbeSubject)]) {
        let Self { by_number, by_drive } = self;
        by_number.retain(|number, _| orders.iter().any(|order| order.0 == *number));
        by_drive.retain(|_, run| run.result.get().is_none());
        for &(number, subject) in orders {
            if by_number.contains_key(&number) {
                continue;
            }
            let run = match subject {
                ProbeSubject::Neighbour(address) => Some(probe_neighbour(server, address, CONNECTIONS)),
                ProbeSubject::Connection(address) => Some(probe_neighbour(server, address, 0)),
                ProbeSubject::Drive(id) => server
                    .target(id)
                    .map(|target| by_drive.entry(id).or_insert_with(|| probe_drive(target)).clone()),
            };
            by_number.extend(run.map(|run| (number, run)));
        }
    }

    pub fn report(&self) -> Vec<Probe> {
        let report = |(&number, run): (&u64, &Arc<Run>)| {
            let probe = run.result.get().copied().unwrap_or_else(|| Some(run.so_far()))?;
            Some(Probe { number, ..probe })
        };
        self.by_number.iter().filter_map(report).collect()
    }
}

impl Run {
    /// `work` returns whether the probe could be made.
    fn start(source: Source, work: impl FnOnce(&Self) -> bool + Send + 'static) -> Arc<Self> {
        let run = Arc::new(Self { began: Instant::now(), source, result: OnceLock::new() });
        let shared = run.clone();
        spawn_at_default_priority("probe", move || {
            let result = work(&shared).then(|| Probe { is_finished: true, ..shared.so_far() });
            tracing::debug!(?result, "a probe has ended");
            let _ = shared.result.set(result);
        });
        run
    }

    fn so_far(&self) -> Probe {
        let elapsed_us = self.began.elapsed().as_micros() as u64;
        let (moved_bytes, run_queue_us) = match &self.source {
            Source::Network(progress) => (progress.moved_bytes.load(Relaxed), 0),
            Source::Drive { target, moved_before, schedule } => (
                target.upgrade().map_or(0, |target| target.drive.moved_bytes() - moved_before),
                // A thread that has yet to run has done nothing but wait for a processor.
                schedule.get().map_or(elapsed_us, |schedule| schedule.waited_us().unwrap_or(0)),
            ),
        };
        let has_connected = matches!(&self.source, Source::Network(it) if it.has_connected.load(Relaxed));
        Probe { number: 0, is_finished: false, has_connected, elapsed_us, run_queue_us, moved_bytes }
    }
}

/// One thread's scheduler statistics, which any other thread may read. They distinguish a server that is short of
/// processor time from a slow drive.
struct SchedulerStats(Option<File>);

impl SchedulerStats {
    fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// How long the thread has waited for a processor since it started, if the kernel keeps these statistics.
    fn waited_us(&self) -> Option<u64> {
        let mut text = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut text, 0).ok()?;
        let waited_ns: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(waited_ns / 1000)
    }
}

fn probe_drive(target: Arc<Target>) -> Arc<Run> {
    let moved_before = target.drive.moved_bytes();
    let source = Source::Drive { target: Arc::downgrade(&target), moved_before, schedule: OnceLock::new() };
    Run::start(source, move |run| {
        if let Source::Drive { schedule, .. } = &run.source {
            schedule.get_or_init(SchedulerStats::of_this_thread);
        }
        match target.meter.time_busy(&target.drive, || target.drive.probe(PROBE_BYTES)) {
            Err(Error::NoSpace) => false,
            outcome => target.check(outcome).is_some(),
        }
    })
}

/// It ends after [`PROBE_TIMEOUT`] at the latest, with what it has moved by then.
fn probe_neighbour(server: &Server, address: SocketAddr, connections: usize) -> Arc<Run> {
    let (endpoint, progress) = (server.endpoint.clone(), Arc::new(NetworkProgress::default()));
    let (peers, asker) = (server.peers.clone(), server.config.listen);
    Run::start(Source::Network(progress.clone()), move |run| {
        // A pool of its own, so that every probe starts from new connections, whatever else the two servers are doing.
        let (lanes, deadline) = (LanePool::new(&endpoint), run.began + PROBE_TIMEOUT);
        std::thread::scope(|scope| {
            for _ in 0..connections {
                // Without a thread, the probe has one connection fewer.
                let _ = std::thread::Builder::new().spawn_scoped(scope, || {
                    let mut lane = open(&lanes, address, deadline)?;
                    let outcome = exchange(&mut lane, asker, &progress.moved_bytes);
                    peers.retransmissions.count(address, &mut lane);
                    outcome.ok()
                });
            }
            try_connecting(&endpoint, address, &progress, deadline);
        });
        true
    })
}

fn open(lanes: &LanePool, address: SocketAddr, deadline: Instant) -> Option<Lane> {
    while Instant::now() < deadline {
        match lanes.get(address, deadline) {
            Ok(lane) => return Some(lane),
            Err(_) => std::thread::sleep(CONNECT_INTERVAL),
        }
    }
    None
}

/// Starts a new connection attempt at every interval, until one succeeds. A full link can drop every packet for most of
/// a second, but only a partition drops forty attempts that are spread over two seconds.
fn try_connecting(endpoint: &Endpoint, address: SocketAddr, progress: &NetworkProgress, deadline: Instant) {
    let (succeeded, success) = sync_channel(1);
    while Instant::now() < deadline {
        let (endpoint, succeeded) = (endpoint.clone(), succeeded.clone());
        runtime().spawn(async move { endpoint.reaches(address).await && succeeded.try_send(()).is_ok() });
        if success.recv_timeout(CONNECT_INTERVAL).is_ok() {
            return progress.has_connected.store(true, Relaxed);
        }
    }
}

/// Receives first, since only the receiver knows how much of a transfer has arrived.
fn exchange(lane: &mut Lane, asker: SocketAddr, moved_bytes: &AtomicU64) -> io::Result<()> {
    let mut buffer = Buffer::new(EXCHANGE_BYTES);
    lane.send(&Request::Probe { sender: asker })?;
    let mut received = 0;
    while received < EXCHANGE_BYTES {
        let more = lane.receive_some(&mut buffer[received..])?;
        moved_bytes.fetch_add(more as u64, Relaxed);
        received += more;
    }
    lane.send_bytes(&buffer)?;
    lane.receive::<bool>()?;
    moved_bytes.fetch_add(EXCHANGE_BYTES as u64, Relaxed);
    Ok(())
}

/// The neighbour's side of [`exchange`].
pub fn answer(server: &Server, lane: &mut Lane, asker: SocketAddr) -> io::Result<()> {
    let mut bytes = vec![0; EXCHANGE_BYTES];
    lane.set_deadline(Instant::now() + PROBE_TIMEOUT);
    let outcome = lane.send_bytes(&bytes).and_then(|()| lane.receive_bytes(&mut bytes));
    server.peers.retransmissions.count(asker, lane);
    outcome?;
    lane.send(&true)
}
