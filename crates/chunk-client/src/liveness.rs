//! Tells a server that has stopped from one that is merely busy.
//!
//! A late answer cannot tell them apart, and treating it as death would double the load on an overloaded
//! cluster. So a quiet server is pinged on another lane, in the background. A busy one answers at once,
//! because a ping touches no drive. Nothing here affects correctness, only where requests go.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_wire::LanePool;
use catena_wire::storage::{Request, Response};
use parking_lot::Mutex;

/// A server that owes an answer is probed once it has said nothing, to any thread, for this long.
pub const QUIET: Duration = Duration::from_millis(50);
const SILENT_AFTER: Duration = Duration::from_millis(100);
/// On a host that is short of processor time, a first handshake alone can outlast `SILENT_AFTER`.
const STOPPED_AFTER: Duration = Duration::from_millis(400);
/// On full links every probe is slow. Both limits grow by this many times what probes have lately taken.
const USUAL_PROBES_FORGIVEN: u32 = 4;
const PROBES_REMEMBERED_FOR: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Answering,
    /// A probe is out.
    Questioned,
    /// The probe's answer is late.
    Silent,
    /// A probe failed, and nothing has been heard since.
    Down,
}

#[derive(Default)]
struct Server {
    heard: Option<Instant>,
    probing_since: Option<Instant>,
    failed: Option<Instant>,
}

impl Server {
    fn standing(&self, now: Instant, silent_after: Duration) -> Standing {
        match self.probing_since {
            _ if self.failed > self.heard => Standing::Down,
            Some(since) if Some(since) > self.heard && now - since >= silent_after => Standing::Silent,
            Some(since) if Some(since) > self.heard => Standing::Questioned,
            _ => Standing::Answering,
        }
    }
}

/// When the last two probes were answered, and how long each took.
#[derive(Default)]
struct Answers([Option<(Instant, Duration)>; 2]);

impl Answers {
    /// The quicker, so that one server's hiccup does not count.
    fn usual(&self, now: Instant) -> Duration {
        let recent = self.0.map(|answer| answer.filter(|&(at, _)| now - at < PROBES_REMEMBERED_FOR));
        recent.iter().map(|answer| answer.map_or(Duration::ZERO, |(_, took)| took)).min().unwrap_or_default()
    }
}

#[derive(Clone)]
pub struct Liveness {
    lanes: LanePool,
    servers: Arc<Mutex<HashMap<SocketAddr, Server>>>,
    answers: Arc<Mutex<Answers>>,
}

impl Liveness {
    pub fn new(lanes: LanePool) -> Self {
        Self { lanes, servers: Arc::default(), answers: Arc::default() }
    }

    pub fn heard(&self, address: SocketAddr, now: Instant) {
        self.servers.lock().entry(address).or_default().heard = Some(now);
    }

    /// Taking an interest in a server that is down is what keeps it probed.
    pub fn standing(&self, address: SocketAddr, now: Instant) -> Standing {
        let standing = self.standing_within(address, now, SILENT_AFTER);
        if standing == Standing::Down {
            self.question(address, now, now);
        }
        standing
    }

    /// A surer verdict than `Silent`, for decisions that are costly when wrong. It keeps the server probed.
    pub fn has_stopped(&self, address: SocketAddr, now: Instant) -> bool {
        self.question(address, now - 2 * PROBE_INTERVAL, now);
        self.standing_within(address, now, STOPPED_AFTER) >= Standing::Silent
    }

    fn standing_within(&self, address: SocketAddr, now: Instant, limit: Duration) -> Standing {
        let limit = limit + self.answers.lock().usual(now) * USUAL_PROBES_FORGIVEN;
        self.servers.lock().get(&address).map_or(Standing::Answering, |server| server.standing(now, limit))
    }

    /// Probes a server unless it has been heard after `since`.
    pub fn question(&self, address: SocketAddr, since: Instant, now: Instant) {
        let mut servers = self.servers.lock();
        let server = servers.entry(address).or_default();
        let just_failed = server.failed.is_some_and(|failed| now - failed < PROBE_INTERVAL);
        if server.heard > Some(since) || server.probing_since.is_some() || just_failed {
            return;
        }
        server.probing_since = Some(now);
        drop(servers);
        let liveness = self.clone();
        if std::thread::Builder::new().name("probe".into()).spawn(move || liveness.probe(address)).is_err() {
            self.servers.lock().entry(address).or_default().probing_since = None;
        }
    }

    fn probe(&self, address: SocketAddr) {
        let began = Instant::now();
        let outcome = self.ping(address);
        if outcome.is_err() {
            self.lanes.close_idle(address);
        }
        let now = Instant::now();
        let mut servers = self.servers.lock();
        let server = servers.entry(address).or_default();
        let was_down = server.failed > server.heard;
        server.probing_since = None;
        *if outcome.is_ok() { &mut server.heard } else { &mut server.failed } = Some(now);
        drop(servers);
        if outcome.is_ok() && !was_down {
            let mut answers = self.answers.lock();
            answers.0 = [answers.0[1], Some((now, now - began))];
        }
        match outcome {
            Ok(()) if was_down => tracing::info!(%address, "a storage server answers again"),
            Err(error) if !was_down => tracing::warn!(%error, %address, "a storage server does not answer"),
            _ => {}
        }
    }

    fn ping(&self, address: SocketAddr) -> io::Result<()> {
        let mut lane = self.lanes.get(address, Instant::now() + PROBE_TIMEOUT)?;
        lane.send(&Request::Ping)?;
        if lane.receive::<Response>()? == Response::Pong {
            self.lanes.put(lane);
        }
        Ok(())
    }
}
