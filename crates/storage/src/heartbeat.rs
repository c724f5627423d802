//! Asks the manager for the server's lease, ten times a second.
//!
//! This thread has connections of its own, and takes no lock that is ever held across disk I/O.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catena_types::heartbeat::{
    Grant, HEARTBEAT_INTERVAL, Heartbeat, Lineage, NetworkReport, TargetReport, VolumeLineages,
};
use catena_types::{Era, FormatLevel, Moment, Release, ReleaseTooOld};
use catena_wire::manager::{CHECK_ADDRESSES, Manager, Request, Response};
use catena_wire::{HedgedCaller, LeaderClient, check_in_with_metas, lane_bytes_moved, runtime};
use parking_lot::{Condvar, Mutex};

use crate::bays::Bays;
use crate::server::Server;
use crate::target::Target;
use crate::target::probe::Probes;

/// After this long a heartbeat is sent on every other connection too.
const HEDGE_AFTER: Duration = Duration::from_millis(300);
/// An answer this late still leaves a quarter of the lease, and a second request would only join the same queue.
const TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_INTERVAL: Duration = Duration::from_millis(15);
const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);
const LINEAGE_INTERVAL: Duration = Duration::from_secs(1);
const FIRST_WARNING_AFTER: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// After SIGTERM the server waits this long at most to be taken out of its chains. A chain that cannot spare it keeps it.
const LEAVE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Brings the next heartbeat forward.
#[derive(Default)]
pub struct HeartbeatTrigger {
    sent: Mutex<bool>,
    wake: Condvar,
}

impl HeartbeatTrigger {
    pub fn send(&self) {
        *self.sent.lock() = true;
        self.wake.notify_one();
    }

    fn wait(&self, limit: Duration) {
        let mut sent = self.sent.lock();
        self.wake.wait_while_for(&mut sent, |sent| !*sent, limit);
        *sent = false;
    }
}

/// Returns `Ok` after SIGTERM, once the server has left its chains or has given up on that.
pub fn run(server: &Server) -> anyhow::Result<()> {
    let is_terminated = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(signal_hook::consts::SIGTERM, is_terminated.clone())?;
    let mut stop_at = None;
    let mut manager = HedgedCaller::<Manager>::new(&server.endpoint, &server.config.managers);
    start_check_ins(server);
    let mut state = HeartbeatState::new(server);
    let mut warning_due = Moment::now() + FIRST_WARNING_AFTER;
    loop {
        let asked = Moment::now();
        state.heartbeat.is_stopping = is_terminated.load(Relaxed);
        if state.heartbeat.is_stopping {
            let (stop_at, has_left) =
                (*stop_at.get_or_insert(asked + LEAVE_TIMEOUT), !server.is_in_a_chain());
            if has_left || asked >= stop_at || server.lease_left().is_zero() {
                tracing::info!(has_left_chains = has_left, "stopping on SIGTERM");
                return Ok(());
            }
            server.heartbeat_trigger.send();
        }
        let problem = state.beat(&mut manager, asked)?;
        if let Some(reason) = problem.filter(|_| asked >= warning_due) {
            tracing::warn!(%reason, "the manager has not renewed this server's lease");
            warning_due = asked + WARNING_INTERVAL;
        }
        std::thread::sleep(MIN_INTERVAL);
        server.heartbeat_trigger.wait(asked + HEARTBEAT_INTERVAL - Moment::now());
    }
}

/// Tells the managers and the meta servers which of them this server reaches, for their elections. Also reports
/// this server's conditions.
fn start_check_ins(server: &Server) {
    let (endpoint, managers) =
        (server.endpoint.clone(), LeaderClient::new(&server.endpoint, &server.config.managers));
    let node = format!("storage server {}", server.config.name);
    let bays = server.bays.clone();
    runtime().spawn(async move {
        tokio::join!(
            catena_wire::conditions::report_for_ever(node, &managers),
            managers.check_in_for_ever(&managers),
            check_in_with_metas(&endpoint, &managers),
            show_lineage(&bays, &managers)
        )
    });
}

/// After a restore, a manager can lead on the old store beside the true leader, and would get no heartbeat to stop it.
async fn show_lineage(bays: &Bays, managers: &LeaderClient<Manager>) -> Infallible {
    loop {
        tokio::time::sleep(LINEAGE_INTERVAL).await;
        let is_restored = |lineage: &Lineage| Era::of_revision(lineage.revision) > Era::default();
        let Some(lineage) = bays.granted_lineage().filter(is_restored) else { continue };
        for address in managers.addresses() {
            let _ = managers.caller(address).call(&Request::ShowLineage(lineage), TIMEOUT).await;
        }
    }
}

/// The state that is carried from one heartbeat to the next.
struct HeartbeatState<'a> {
    server: &'a Server,
    heartbeat: Heartbeat,
    inventory_due: Moment,
    is_rebuilding_table: bool,
    probes: Probes,
}

impl<'a> HeartbeatState<'a> {
    fn new(server: &'a Server) -> Self {
        let config = &server.config;
        let heartbeat = Heartbeat {
            server: config.name.clone(),
            domain: config.domain.clone().unwrap_or_else(|| config.name.clone()),
            address: config.listen,
            incarnation: rand::random(),
            replaces: None,
            applied: None,
            delay: Duration::ZERO,
            targets: Vec::new(),
            unusable: Vec::new(),
            release: Release::this(),
            format_level: FormatLevel::FIRST,
            is_stopping: false,
            volumes: VolumeLineages::default(),
            network: NetworkReport::default(),
            probes: Vec::new(),
        };
        Self {
            server,
            heartbeat,
            inventory_due: Moment::ZERO,
            is_rebuilding_table: false,
            probes: Probes::default(),
        }
    }

    /// Sends one heartbeat and applies the answer. Returns a reason to log if no lease came. An error ends the server.
    fn beat(&mut self, manager: &mut HedgedCaller<Manager>, asked: Moment) -> anyhow::Result<Option<String>> {
        let Self { server, heartbeat, inventory_due, is_rebuilding_table, probes } = self;
        let has_served = heartbeat.applied.is_some();
        let with_chains = std::mem::take(is_rebuilding_table);
        let with_inventory = with_chains || !has_served || asked >= *inventory_due;
        let (targets, closed) = server.bays.reports();
        let reports =
            targets.iter().map(|(number, target)| target.report(*number, with_inventory, with_chains));
        let closed =
            closed.into_iter().map(|it| TargetReport { chains: it.chains.filter(|_| with_chains), ..it });
        heartbeat.targets = reports.chain(closed).collect();
        heartbeat.unusable = server.bays.unusable();
        crate::target::orphans::report_waiting(targets.iter().map(|(_, target)| &**target));
        let levels = targets.iter().map(|(_, target)| target.lineage_guard.format_level());
        heartbeat.format_level = levels.max().unwrap_or_default();
        heartbeat.volumes = VolumeLineages::default();
        targets.iter().for_each(|(_, target)| target.lineage_guard.report_volumes(&mut heartbeat.volumes));
        heartbeat.network = NetworkReport {
            moved_bytes: lane_bytes_moved(),
            late: server.peers.late(),
            segments: server.peers.retransmissions.report(asked),
            queued_writes: server.congestion.queued_writes(),
        };
        heartbeat.probes = probes.report();
        let request = Request::Heartbeat(heartbeat.clone());
        let answer = runtime().block_on(manager.call(&request, HEDGE_AFTER, TIMEOUT));
        let sent = answer.as_ref().map_or(asked, |&(_, sent)| sent);
        match answer.map(|(response, _)| response) {
            Ok(Response::Grant(grant)) => {
                apply(server, &targets, &grant, sent);
                probes.follow(server, &grant.probes);
                // The wait for a new leader says nothing about this server.
                if heartbeat.applied.is_some_and(|applied| applied.term == grant.id.term) {
                    server.congestion.record_heartbeat(Moment::now() - asked);
                    heartbeat.delay = server.congestion.delay();
                }
                heartbeat.applied = Some(grant.id);
                if with_inventory {
                    *inventory_due = asked + INVENTORY_INTERVAL;
                }
            }
            // Only a process that has never served may take the name over. Otherwise two could keep replacing each
            // other.
            Ok(Response::NameInUse(incarnation)) if !has_served => {
                heartbeat.replaces = Some(incarnation);
                server.heartbeat_trigger.send();
            }
            Ok(Response::NameInUse(_)) => anyhow::bail!(
                "another process has taken the name {}; give each server its own --name",
                heartbeat.server
            ),
            Ok(Response::RebuildingTable) => {
                *is_rebuilding_table = true;
                return Ok(Some("the chain table is being restored".into()));
            }
            Ok(Response::FormatLevel(level)) => return Err(ReleaseTooOld(level).into()),
            Ok(Response::Refused(reason)) => return Ok(Some(reason)),
            Ok(_) => server.heartbeat_trigger.send(),
            Err(error) if error.is_permanent() && !has_served => return Err(error.into()),
            Err(error) => {
                server.heartbeat_trigger.send();
                return Ok(Some(format!("{error}; {CHECK_ADDRESSES}")));
            }
        }
        Ok(None)
    }
}

/// Applies a grant, but only to the targets that the heartbeat reported. A target that was opened since then must not
/// serve until the manager has admitted it.
fn apply(server: &Server, targets: &[(u16, Arc<Target>)], grant: &Grant, asked: Moment) {
    server.overfull_volumes.lock().clone_from(&grant.overfull_volumes);
    server.bays.note_grant(grant);
    for (_, target) in targets {
        target.apply(grant, asked);
        target.positions.note_grant(asked);
    }
    *server.lease_until.lock() = asked + grant.lease;
    server.metrics.heartbeats.record(Moment::now() - asked);
    // The manager may be waiting to hear that this was applied.
    if !grant.chains.is_empty() {
        server.heartbeat_trigger.send();
    }
}
