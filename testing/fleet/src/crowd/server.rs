//! A stand-in for a storage server. It sends the heartbeats of full drives, and is a witness for meta.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use catena_types::heartbeat::{
    ChainInventory, Grant, HEARTBEAT_INTERVAL, Heartbeat, TargetReport, TermPosition,
};
use catena_types::{ChainId, FormatLevel, Moment, Refusal, Release, TargetId, Version};
use catena_wire::manager::{self, Manager};
use catena_wire::storage::{Positions, Request, Response};
use catena_wire::{
    Endpoint, Handler, HedgedCaller, Lane, LaneHandler, LeaderClient, Listener, Peer, Service,
    check_in_with_metas, runtime,
};
use parking_lot::Mutex;

use super::{Report, STUCK_CALLS};

const HEDGE_AFTER: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_millis(1500);
const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);

pub fn first_heartbeat(address: SocketAddr, rack: usize, drives: u16) -> Heartbeat {
    let drive = |drive_number| TargetReport {
        id: TargetId(rand::random()),
        drive_number,
        capacity_bytes: 60 << 40,
        free_bytes: 28 << 40,
        ..TargetReport::default()
    };
    Heartbeat {
        server: address.ip().to_string(),
        domain: format!("rack-{rack}"),
        address,
        incarnation: rand::random(),
        replaces: None,
        applied: None,
        delay: Duration::ZERO,
        targets: (0..drives).map(drive).collect(),
        unusable: Vec::new(),
        network: Default::default(),
        probes: Vec::new(),
        release: Release::this(),
        format_level: FormatLevel::FIRST,
        is_stopping: false,
        volumes: Default::default(),
    }
}

pub fn start(
    endpoint: &Endpoint,
    managers: &[SocketAddr],
    heartbeat: Heartbeat,
    report: Arc<Mutex<Report>>,
) -> io::Result<()> {
    let witness = Arc::<Witness>::default();
    let listener =
        Listener::bind(endpoint, heartbeat.address)?.with_lanes(witness.clone(), 16)?.serve(witness)?;
    let (caller, managers) = (HedgedCaller::new(endpoint, managers), LeaderClient::new(endpoint, managers));
    let (server, endpoint) = (Server { heartbeat, replicas: BTreeSet::new(), report }, endpoint.clone());
    runtime().spawn(async move {
        let _listener = listener;
        tokio::join!(
            server.beat_for_ever(caller),
            managers.check_in_for_ever(&managers),
            check_in_with_metas(&endpoint, &managers)
        )
    });
    Ok(())
}

struct Server {
    heartbeat: Heartbeat,
    replicas: BTreeSet<(TargetId, ChainId)>,
    report: Arc<Mutex<Report>>,
}

impl Server {
    async fn beat_for_ever(mut self, mut manager: HedgedCaller<Manager>) {
        let (mut inventory_due, mut lease_until) = (Moment::ZERO, None);
        loop {
            let asked = Moment::now();
            let with_inventory = asked >= inventory_due;
            let request = manager::Request::Heartbeat(self.compose(with_inventory));
            let answer = manager.call(&request, HEDGE_AFTER, TIMEOUT).await;
            if let Some(until) = lease_until {
                let longest = &mut self.report.lock().longest_lapse;
                *longest = Duration::max(*longest, Moment::now() - until);
            }
            if let Ok((manager::Response::Grant(grant), sent)) = answer {
                self.apply(&grant);
                lease_until = Some(sent + grant.lease);
                if with_inventory {
                    inventory_due = asked + INVENTORY_INTERVAL;
                }
            }
            tokio::time::sleep(asked + HEARTBEAT_INTERVAL - Moment::now()).await;
        }
    }

    fn compose(&self, with_inventory: bool) -> Heartbeat {
        let mut heartbeat = self.heartbeat.clone();
        for drive in heartbeat.targets.iter_mut().filter(|_| with_inventory) {
            let chains =
                self.replicas.range((drive.id, ChainId(0))..=(drive.id, ChainId(u32::MAX))).map(|it| it.1);
            let highest = Version::default();
            drive.newest_committed = chains.clone().map(|chain| (chain, highest)).collect();
            drive.inventory = Some(
                chains
                    .map(|chain| ChainInventory { chain, chunks: 1 << 18, bytes: 1 << 40, highest })
                    .collect(),
            );
        }
        heartbeat
    }

    fn apply(&mut self, grant: &Grant) {
        (self.heartbeat.applied, self.heartbeat.format_level) = (Some(grant.id), grant.format_level);
        self.heartbeat.volumes.merge(&grant.volumes);
        for chain in &grant.chains {
            let Some(drive) = self.heartbeat.targets.iter().find(|drive| chain.has_member(drive.id)) else {
                continue;
            };
            let chains = &mut self.report.lock().chains;
            if self.replicas.insert((drive.id, chain.id)) && chains.len() < STUCK_CALLS {
                chains.push((chain.id, chain.version));
            }
        }
    }
}

/// Remembers the last position of the one volume, for all its drives.
#[derive(Default)]
struct Witness(Mutex<Option<TermPosition>>);

impl Service for Witness {
    const NAME: &'static str = "storage";

    type Request = ();
    type Response = ();
    type Message = ();
}

impl Handler<Self> for Witness {
    async fn call(self: Arc<Self>, _: Peer, (): ()) {}
}

impl LaneHandler for Witness {
    fn serve(&self, lane: &mut Lane) -> io::Result<()> {
        let positions = || {
            Response::Positions(Positions {
                terms: Vec::from_iter(*self.0.lock()),
                is_complete: true,
                next_group: None,
            })
        };
        let response = match lane.receive()? {
            Request::Ping => Response::Pong,
            Request::RecordPosition { position, target, .. } => {
                *self.0.lock() = Some(position);
                target.map_or(Response::PositionRecorded, |_| positions())
            }
            Request::Positions(_) | Request::DrivePositions { .. } => positions(),
            Request::List { .. } => Response::Listed(Vec::new()),
            Request::ListEach { chains, .. } => Response::EachListed(vec![Ok(Vec::new()); chains.len()]),
            _ => Response::Refused(Refusal::Unavailable),
        };
        lane.send(&response)
    }
}
