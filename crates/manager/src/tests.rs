//! The process, over real connections and an embedded store.

use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use catena_store::{Location, Store};
use catena_types::heartbeat::{Heartbeat, TargetReport};
use catena_types::{FormatLevel, Release, TargetId};
use catena_wire::manager::{Admin, Drives, Manager, MetaServer, Request, Response};
use catena_wire::{Credentials, Endpoint, Handler, LeaderClient, Listener, Peer, Role};
use tokio::task::JoinHandle;

use crate::planner::Settings;

const TIMEOUT: Duration = Duration::from_secs(60);

struct Running {
    address: SocketAddr,
    task: JoinHandle<anyhow::Result<()>>,
}

impl Running {
    fn start(credentials: &Credentials, store: &Store) -> Self {
        let endpoint = Endpoint::new(credentials.clone());
        let listener = Listener::bind(&endpoint, ([127, 0, 0, 1], 0).into()).unwrap();
        let settings = Settings { expect_servers: Some(4), ..Settings::default() };
        Self {
            address: listener.address(),
            task: tokio::spawn(crate::serve(listener, store.clone(), settings, endpoint, |_| Ok(()))),
        }
    }

    async fn ask(&self, credentials: &Credentials, request: Request) -> Response {
        let leader = LeaderClient::<Manager>::new(&Endpoint::new(credentials.clone()), &[self.address]);
        leader.call(&request, TIMEOUT, Instant::now() + TIMEOUT).await.unwrap()
    }
}

fn open(directory: &Path) -> Store {
    Store::open(&Location::Embedded(directory.into()), None).unwrap()
}

pub fn heartbeat(index: u8) -> Heartbeat {
    let id = TargetId(index.into());
    Heartbeat {
        server: format!("storage-{index}"),
        domain: format!("rack-{index}"),
        address: ([10, 0, 0, index], 7000).into(),
        incarnation: 1,
        replaces: None,
        applied: None,
        delay: Duration::ZERO,
        unusable: Vec::new(),
        release: Release::this(),
        format_level: FormatLevel::FIRST,
        is_stopping: false,
        volumes: Default::default(),
        network: Default::default(),
        probes: Vec::new(),
        targets: vec![TargetReport {
            id,
            capacity_bytes: 1 << 30,
            free_bytes: 1 << 30,
            ..Default::default()
        }],
    }
}

fn drain() -> Request {
    Request::Admin(Admin::Drain(Drives { server: "storage-0".into(), drive_number: None }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_forms_and_the_next_leader_finds_it() {
    let ([admin, server, client], directory) = (Credentials::ephemeral(), tempfile::tempdir().unwrap());
    let store = open(directory.path());
    let first = Running::start(&server, &store);
    let mut heartbeats: Vec<Heartbeat> = (0..4).map(heartbeat).collect();
    let deadline = Instant::now() + TIMEOUT;
    let chain_count = loop {
        for heartbeat in &mut heartbeats {
            if let Response::Grant(grant) = first.ask(&server, Request::Heartbeat(heartbeat.clone())).await {
                heartbeat.applied = Some(grant.id);
            }
        }
        match first.ask(&client, Request::Table { since: 0, known: None }).await {
            Response::Table(table) if table.chain_count > 0 => break table.chain_count,
            _ => assert!(Instant::now() < deadline, "the cluster never formed"),
        }
    };
    while first.ask(&admin, drain()).await != Response::Done {
        assert!(Instant::now() < deadline, "the order was never committed");
    }
    first.task.abort();
    first.task.await.unwrap_err();

    let second = Running::start(&server, &store);
    let Response::Status(status) = second.ask(&client, Request::Status).await else { panic!("no status") };
    assert_eq!((status.term, status.chains.total, status.servers.len()), (2, chain_count, 4));
    assert_eq!(second.ask(&admin, drain()).await, Response::Done);
    assert!(matches!(
        second.ask(&server, Request::Heartbeat(heartbeats[1].clone())).await,
        Response::Grant(_)
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_role_may_do_only_its_own_part() {
    let ([admin, server, client], directory) = (Credentials::ephemeral(), tempfile::tempdir().unwrap());
    let manager = Running::start(&server, &open(directory.path()));
    let standby = MetaServer {
        volume: 0,
        address: ([10, 0, 1, 1], 7000).into(),
        term: None,
        usage: None,
        calls_per_second: 0,
    };
    let leader = MetaServer {
        volume: 0,
        address: ([10, 0, 1, 2], 7000).into(),
        term: Some(3),
        usage: None,
        calls_per_second: 0,
    };

    for (credentials, request) in [
        (&client, Request::Heartbeat(heartbeat(0))),
        (&admin, Request::Heartbeat(heartbeat(0))),
        (&client, Request::AnnounceMeta(leader)),
        (&client, drain()),
        (&server, drain()),
    ] {
        let answer = manager.ask(credentials, request).await;
        assert!(matches!(&answer, Response::Refused(reason) if reason.contains("credentials")), "{answer:?}");
    }
    for meta in [standby, leader] {
        assert_eq!(manager.ask(&server, Request::AnnounceMeta(meta)).await, Response::Done);
    }
    assert_eq!(manager.ask(&client, Request::Metas).await, Response::Metas(vec![leader, standby]));
}

/// When a rack dies, every host reports it each second, whether or not its last report was answered. If each report had to
/// wait for the scheduler to run the one before it, a busy manager would fall behind for good. But one host's flood
/// must wait, or it would fill the scheduler and hold up heartbeats.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_finds_the_planner_at_work_queues_only_behind_its_own_hosts() {
    let ([_, server, client], directory) = (Credentials::ephemeral(), tempfile::tempdir().unwrap());
    let (endpoint, store) = (Endpoint::new(server), open(directory.path()));
    let listener = Listener::bind(&endpoint, ([127, 0, 0, 1], 0).into()).unwrap();
    let host = Peer {
        role: Role::Client,
        address: listener.address(),
        expiry: client.claims().expiry,
        id: client.claims().id,
        scope: client.claims().scope,
        protocol_version: catena_wire::PROTOCOL_VERSION,
    };
    let (tell, told) = tokio::sync::oneshot::channel();
    tokio::spawn(crate::serve(listener, store, Settings::default(), endpoint, |service| {
        _ = tell.send(service);
        Ok(())
    }));
    let service = told.await.unwrap();
    let is_answered = |call: &mut Pin<Box<dyn Future<Output = Response>>>| {
        call.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
    };
    // On the thread that holds the planner's lock, so a request that made its thread wait for the lock would hang.
    let report_from = |number: u8, port: u16| {
        let host = Peer { address: ([10, 0, 0, number], port).into(), ..host };
        let mut call = Box::pin(service.clone().call(host, Request::UnreachableStorage(Vec::new()))) as _;
        assert!(!is_answered(&mut call));
        call
    };
    let report = |number| report_from(number, 7000);
    let report_while_planning = || {
        let (flood, others) = ([9; 8].map(report), [1, 2, 3, 4, 5, 6, 7, 8].map(report));
        (others, flood, [7000, 7002, 7004, 7006].map(|port| report_from(10, port)))
    };
    let (others, flood, behind_a_gateway) = loop {
        match service.leadership.while_leading(|_, _| report_while_planning()) {
            Some(reports) => break reports,
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    service.clone().call(host, Request::Era).await;
    assert_eq!(others.map(|mut call| is_answered(&mut call)), [true; 8]);
    assert_eq!(behind_a_gateway.map(|mut call| is_answered(&mut call)), [true; 4]);
    assert_eq!(flood.into_iter().rev().map(|mut call| usize::from(is_answered(&mut call))).sum::<usize>(), 1);
}
