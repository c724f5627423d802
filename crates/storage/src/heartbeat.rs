//! Asks the manager for the server's lease, ten times a second.
//!
//! This thread has a connection of its own, and takes no lock that is ever held across disk I/O.

use std::time::{Duration, Instant};

use catena_types::Moment;
use catena_types::heartbeat::{Grant, HEARTBEAT_INTERVAL, Heartbeat};
use catena_wire::Leader;
use catena_wire::manager::{CHECK_ADDRESSES, Manager, Request, Response};
use parking_lot::{Condvar, Mutex};

use crate::server::Server;

const ATTEMPT: Duration = Duration::from_millis(400);
const LEAST_INTERVAL: Duration = Duration::from_millis(15);
const HOLDINGS_INTERVAL: Duration = Duration::from_secs(1);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Brings the next heartbeat forward.
#[derive(Default)]
pub struct Nudge {
    sent: Mutex<bool>,
    wake: Condvar,
}

impl Nudge {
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

pub fn run(server: &Server) -> anyhow::Result<()> {
    let config = &server.config;
    let manager = Leader::<Manager>::new(&server.endpoint, &config.managers);
    let mut heartbeat = Heartbeat {
        server: config.name.clone(),
        domain: config.domain.clone().unwrap_or_else(|| config.name.clone()),
        address: config.listen,
        incarnation: rand::random(),
        replaces: None,
        applied: None,
        targets: Vec::new(),
    };
    let (mut holdings_due, mut complaint_due) = (Moment::ZERO, Moment::now() + Duration::from_secs(2));
    let mut is_recounting = false;
    loop {
        let asked = Moment::now();
        let with_chains = std::mem::take(&mut is_recounting);
        let with_holdings = with_chains || heartbeat.applied.is_none() || asked >= holdings_due;
        heartbeat.targets =
            server.targets().map(|(slot, target)| target.report(slot, with_holdings, with_chains)).collect();
        server.peers.losses.lock().hold_back_complaints(&mut heartbeat.targets, asked);
        let request = Request::Heartbeat(heartbeat.clone());
        let complaint =
            match manager.call_blocking(&request, ATTEMPT, Instant::now() + ATTEMPT + HEARTBEAT_INTERVAL) {
                Ok(Response::Grant(grant)) => {
                    apply(server, &grant, asked);
                    heartbeat.applied = Some(grant.id);
                    holdings_due = if with_holdings { asked + HOLDINGS_INTERVAL } else { holdings_due };
                    None
                }
                // Only a process that has never served may claim the name: two must not take turns.
                Ok(Response::Incumbent(incarnation)) if heartbeat.applied.is_none() => {
                    heartbeat.replaces = Some(incarnation);
                    server.nudge.send();
                    None
                }
                Ok(Response::Incumbent(_)) => {
                    anyhow::bail!(
                        "another process has taken the name {}; give each server its own --name",
                        config.name
                    )
                }
                Ok(Response::Recount) => {
                    is_recounting = true;
                    Some("the chain table is being restored".into())
                }
                Ok(Response::Refused(reason)) => Some(reason),
                Ok(_) => {
                    server.nudge.send();
                    None
                }
                Err(error) if error.is_permanent() && heartbeat.applied.is_none() => return Err(error.into()),
                Err(error) => {
                    server.nudge.send();
                    Some(format!("{error}; {CHECK_ADDRESSES}"))
                }
            };
        if let Some(reason) = complaint.filter(|_| asked >= complaint_due) {
            tracing::warn!(%reason, "the manager has not renewed this server's lease");
            complaint_due = asked + COMPLAINT_INTERVAL;
        }
        std::thread::sleep(LEAST_INTERVAL);
        server.nudge.wait(asked + HEARTBEAT_INTERVAL - Moment::now());
    }
}

fn apply(server: &Server, grant: &Grant, asked: Moment) {
    for (_, target) in server.targets() {
        target.apply(grant, asked + grant.lease);
    }
    *server.lease_until.lock() = asked + grant.lease;
    server.metrics.heartbeats.record(Moment::now() - asked);
    // The manager may be waiting to hear that this was applied.
    if !grant.chains.is_empty() {
        server.nudge.send();
    }
}
