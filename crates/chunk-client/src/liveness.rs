//! Tells a server that has stopped from one that is merely busy.
//!
//! A late answer does not distinguish them, and treating it as a failure would double the load on an overloaded
//! cluster. So a quiet server is pinged on another lane, in the background. A busy server answers at once, because a
//! ping touches no drive. Nothing here affects correctness, only where requests go.
//!
//! The manager is told of servers that keep failing their probes, so that its status can name a partitioned host.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_wire::manager::{self, Manager};
use catena_wire::storage::{Request, Response};
use catena_wire::{LanePool, LeaderClient, REPORT_INTERVAL, runtime};
use parking_lot::Mutex;

/// A server with a request outstanding is probed once no thread has received anything from it for this long.
pub const QUIET: Duration = Duration::from_millis(50);
pub const SILENT_AFTER: Duration = Duration::from_millis(100);
/// On a host that is short of processor time, a first handshake alone can outlast `SILENT_AFTER`.
const STOPPED_AFTER: Duration = Duration::from_millis(400);
/// Probes that take longer than this are queueing on full links. Such links also drop packets, which TCP takes many
/// round trips to recover from, so every timeout here grows by `TOLERANCE_FACTOR` times the excess.
const QUICK_PROBE: Duration = Duration::from_millis(10);
const TOLERANCE_FACTOR: u32 = 16;
/// By then the manager has evicted a server that really stopped.
const MAX_TOLERANCE: Duration = Duration::from_secs(2);
/// Handshakes that share a busy host's cores end up to this many times later than the first of them.
const HANDSHAKE_SPREAD: u32 = 4;
const PROBES_REMEMBERED: usize = 8;
const PROBES_REMEMBERED_FOR: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A server is reported to the manager for this long after it failed a probe.
const REPORTED_FOR: Duration = Duration::from_secs(3);

/// What this client knows of whether a server is up, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LivenessState {
    Answering,
    /// A probe is out.
    Probing,
    /// The probe's answer is late.
    Silent,
    /// A probe failed, and nothing has been heard since.
    Down,
}

#[derive(Default)]
struct Server {
    last_heard: Option<Instant>,
    probing_since: Option<Instant>,
    failed: Option<Instant>,
}

impl Server {
    fn state(&self, now: Instant, silent_after: impl Fn() -> Duration) -> LivenessState {
        match self.probing_since {
            _ if self.failed > self.last_heard => LivenessState::Down,
            Some(since) if Some(since) > self.last_heard && now - since >= silent_after() => {
                LivenessState::Silent
            }
            Some(since) if Some(since) > self.last_heard => LivenessState::Probing,
            _ => LivenessState::Answering,
        }
    }
}

/// When the latest probes were answered, and how long each took.
#[derive(Default)]
struct Answers(VecDeque<(Instant, Duration)>);

impl Answers {
    fn record(&mut self, took: Duration, now: Instant) {
        self.0.truncate(PROBES_REMEMBERED - 1);
        self.0.push_front((now, took));
    }

    /// The time to add to timeouts. It uses the second slowest recent probe, so that one slow answer does not count.
    fn tolerance(&self, now: Instant) -> Duration {
        let recent = self.0.iter().filter(|&&(at, _)| now - at < PROBES_REMEMBERED_FOR);
        let two_slowest =
            |[first, second]: [Duration; 2], &(_, took)| [first.max(took), second.max(first.min(took))];
        let [_, second_slowest] = recent.fold([Duration::ZERO; 2], two_slowest);
        (second_slowest.saturating_sub(QUICK_PROBE) * TOLERANCE_FACTOR).min(MAX_TOLERANCE)
    }
}

/// When the slowest of the latest handshakes ended, and how long others may therefore take.
#[derive(Default)]
struct Handshakes(Option<(Instant, Duration)>);

impl Handshakes {
    fn record(&mut self, took: Duration, now: Instant) {
        let allowance = (took.saturating_sub(QUICK_PROBE) * HANDSHAKE_SPREAD).min(MAX_TOLERANCE);
        if allowance > self.allowance(now) {
            self.0 = Some((now, allowance));
        }
    }

    fn allowance(&self, now: Instant) -> Duration {
        self.0.filter(|&(at, allowance)| now < at + allowance).map_or(Duration::ZERO, |it| it.1)
    }
}

/// The state of every server that this client has used, and the probes that keep it current.
#[derive(Clone)]
pub struct Liveness {
    lanes: LanePool,
    servers: Arc<Mutex<HashMap<SocketAddr, Server>>>,
    answers: Arc<Mutex<Answers>>,
    handshakes: Arc<Mutex<Handshakes>>,
    manager: LeaderClient<Manager>,
    next_report: Arc<Mutex<Instant>>,
}

impl Liveness {
    pub fn new(lanes: LanePool, manager: LeaderClient<Manager>) -> Self {
        let next_report = Arc::new(Mutex::new(Instant::now()));
        let (servers, answers, handshakes) = Default::default();
        Self { lanes, servers, answers, handshakes, manager, next_report }
    }

    pub fn record_handshake(&self, began: Instant, now: Instant) {
        self.handshakes.lock().record(now - began, now);
    }

    /// The time to add to a limit on a handshake, or on a probe, which may need one. It is zero unless another handshake
    /// has just been slow, as they all are on a host that is short of processor time.
    pub fn handshake_allowance(&self, now: Instant) -> Duration {
        self.handshakes.lock().allowance(now)
    }

    pub fn record_answer(&self, address: SocketAddr, now: Instant) {
        self.servers.lock().entry(address).or_default().last_heard = Some(now);
    }

    /// The server's state. If it is down, this also starts another probe, which is how its return is noticed.
    pub fn state(&self, address: SocketAddr, now: Instant) -> LivenessState {
        let state = self.state_within(address, now, SILENT_AFTER);
        if state == LivenessState::Down {
            self.probe_if_quiet(address, now, now);
        }
        state
    }

    /// Like testing for `Silent`, with a longer timeout, for decisions that are costly when wrong. It also starts a
    /// probe if the server has been quiet.
    pub fn has_stopped(&self, address: SocketAddr, now: Instant) -> bool {
        self.probe_if_quiet(address, now - 2 * PROBE_INTERVAL, now);
        self.state_within(address, now, STOPPED_AFTER) >= LivenessState::Silent
    }

    fn state_within(&self, address: SocketAddr, now: Instant, limit: Duration) -> LivenessState {
        let limit = || limit + self.answers.lock().tolerance(now);
        self.servers.lock().get(&address).map_or(LivenessState::Answering, |server| server.state(now, limit))
    }

    pub fn probes_are_slow(&self, now: Instant) -> bool {
        !self.answers.lock().tolerance(now).is_zero()
    }

    /// Probes a server unless it has been heard after `since`, or on full links a while before that.
    pub fn probe_if_quiet(&self, address: SocketAddr, since: Instant, now: Instant) {
        let since = since - self.answers.lock().tolerance(now) / 2;
        let mut servers = self.servers.lock();
        let server = servers.entry(address).or_default();
        let just_failed = server.failed.is_some_and(|failed| now - failed < PROBE_INTERVAL);
        if server.last_heard > Some(since).max(server.failed) || server.probing_since.is_some() || just_failed
        {
            return;
        }
        server.probing_since = Some(now);
        drop(servers);
        let liveness = self.clone();
        if catena_wire::without_signals(|| {
            std::thread::Builder::new().name("probe".into()).spawn(move || liveness.probe(address))
        })
        .is_err()
        {
            self.servers.lock().entry(address).or_default().probing_since = None;
        }
    }

    fn probe(&self, address: SocketAddr) {
        let began = Instant::now();
        let outcome = self.ping(address, began);
        if outcome.is_err() {
            self.lanes.close_idle(address);
        }
        let now = Instant::now();
        let mut servers = self.servers.lock();
        let server = servers.entry(address).or_default();
        let was_down = server.failed > server.last_heard;
        server.probing_since = None;
        *if outcome.is_ok() { &mut server.last_heard } else { &mut server.failed } = Some(now);
        drop(servers);
        if outcome.is_ok() && !was_down {
            self.answers.lock().record(now - began, now);
        }
        match outcome {
            Ok(()) if was_down => tracing::info!(%address, "a storage server answers again"),
            Err(error) if !was_down => tracing::warn!(%error, %address, "a storage server does not answer"),
            Err(_) => self.report(now),
            Ok(()) => {}
        }
    }

    fn report(&self, now: Instant) {
        let mut next_report = self.next_report.lock();
        if now < *next_report {
            return;
        }
        *next_report = now + REPORT_INTERVAL;
        let is_failing =
            |server: &Server| server.failed > server.last_heard.max(now.checked_sub(REPORTED_FOR));
        let servers = self.servers.lock();
        let failing = servers.iter().filter(|(_, server)| is_failing(server)).map(|(address, _)| *address);
        let (report, manager) =
            (manager::Request::UnreachableStorage(failing.collect()), self.manager.clone());
        runtime().spawn(async move { manager.round(&report, REPORT_INTERVAL, now + REPORTED_FOR).await });
    }

    fn ping(&self, address: SocketAddr, began: Instant) -> io::Result<()> {
        let deadline = began + PROBE_TIMEOUT + self.answers.lock().tolerance(began);
        let mut lane = match self.lanes.get(address, deadline) {
            // A refusal comes at once. Silence may be one packet that a full link has dropped.
            Err(_) if began.elapsed() >= STOPPED_AFTER => self.lanes.get(address, deadline),
            outcome => outcome,
        }?;
        self.record_handshake(began, Instant::now());
        lane.send(&Request::Ping)?;
        if lane.receive::<Response>()? == Response::Pong {
            self.lanes.put(lane);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_handshake_gives_the_others_more_time_but_only_briefly() {
        let (mut handshakes, now, millis) = (Handshakes::default(), Instant::now(), Duration::from_millis);
        handshakes.record(millis(5), now);
        assert_eq!(handshakes.allowance(now), Duration::ZERO);
        [110, 20].into_iter().for_each(|took| handshakes.record(millis(took), now));
        assert_eq!(handshakes.allowance(now + millis(399)), millis(400));
        assert_eq!(handshakes.allowance(now + millis(400)), Duration::ZERO);
    }

    #[test]
    fn slow_probes_earn_a_longer_timeout_only_if_several_are_and_not_for_ever() {
        let (mut answers, now) = (Answers::default(), Instant::now());
        [2, 900, 3].into_iter().for_each(|took| answers.record(Duration::from_millis(took), now));
        assert_eq!(answers.tolerance(now), Duration::ZERO);
        answers.record(Duration::from_millis(100), now);
        assert!(answers.tolerance(now) > Duration::from_secs(1));
        assert_eq!(answers.tolerance(now + PROBES_REMEMBERED_FOR), Duration::ZERO);
    }
}
