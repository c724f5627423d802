//! Whatever arrives at a server's port, it answers with an error and carries on.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Message, Stage};
use catena_lab::Kind;
use catena_types::heartbeat::Heartbeat;
use catena_types::{Chain, ChunkId, ChunkState, FormatLevel, Patch, Refusal, Release, Version};
use catena_wire::manager::{self, Admin, Drives, Manager, MetaServer};
use catena_wire::storage::{Request, Response};
use catena_wire::{Caller, Credentials, Endpoint, Error, LanePool, Role, Service};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::cluster::{Cluster, TIMEOUT, chunk, eventually, first_write, route};

const PRECIOUS: &[u8] = b"a week of training";

/// A cluster with something to lose.
struct Victim {
    cluster: Cluster,
    chain: Chain,
    version: Version,
}

impl Victim {
    fn new() -> Self {
        let cluster = Cluster::up();
        let version = cluster.store(chunk(0), PRECIOUS);
        Self { chain: cluster.chain(), cluster, version }
    }

    fn assert_unharmed(&self) {
        self.cluster.settle();
        assert_eq!(self.cluster.chain(), self.chain);
        assert_eq!(self.cluster.copies(chunk(0)), vec![Some(PRECIOUS.to_vec()); 3]);
        self.cluster.store(chunk(9), b"and it still takes writes");
    }
}

fn noise(random: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Says `bytes`, never hangs up, and expects the server to.
fn assert_thrown_out(address: SocketAddr, bytes: &[u8]) {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let _ = socket.write_all(bytes);
    if let Err(error) = socket.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset, "{address} kept listening");
    }
}

#[test]
fn strangers_are_thrown_out() {
    let victim = Victim::new();
    let (cluster, mut random) = (&victim.cluster, StdRng::seed_from_u64(1));
    let manager = cluster.plan().address(cluster.leader(Kind::Manager).unwrap());
    let head = victim.chain.members[0].address;
    let [_, foreign_server, _] = Credentials::ephemeral();
    let foreigner = Endpoint::new(foreign_server);

    for address in [manager, head] {
        // The greeting is no secret: the server says it first.
        let mut greeting = vec![0; 16];
        TcpStream::connect(address).unwrap().read_exact(&mut greeting).unwrap();
        let idlers: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
        assert_thrown_out(address, b"GET / HTTP/1.1\r\nHost: catena\r\n\r\n");
        assert_thrown_out(address, &noise(&mut random, 1 << 20));
        assert_thrown_out(address, &[greeting.clone(), noise(&mut random, 1 << 20)].concat());
        assert_thrown_out(address, &greeting);
        drop(idlers);
    }
    let call = Caller::<Manager>::new(&foreigner, manager).call_blocking(&manager::Request::Status, TIMEOUT);
    assert!(matches!(call, Err(Error::Rejected { .. })), "{call:?}");
    let lane = LanePool::new(&foreigner).get(head, Instant::now() + TIMEOUT);
    assert!(matches!(lane, Err(Error::Rejected { .. })));
    victim.assert_unharmed();
}

/// The manager's name, with other messages and no limit.
struct Babble;

impl Service for Babble {
    const NAME: &'static str = Manager::NAME;
    const MAX_FRAME_BYTES: usize = 256 << 20;
    type Request = (u32, String);
    type Response = ();
    type Message = ();
}

#[test]
fn nonsense_from_a_client_with_credentials_gets_an_error() {
    let victim = Victim::new();
    let (cluster, mut random) = (&victim.cluster, StdRng::seed_from_u64(2));
    let head = victim.chain.members[0];

    let mut lane = cluster.lane(Role::Client, head);
    lane.send_bytes(&u32::MAX.to_le_bytes()).unwrap();
    assert_ne!(lane.receive::<Response>().unwrap_err().kind(), ErrorKind::TimedOut);

    // Each starts like one of the requests, so that the noise gets past the first bytes: an array of two, and a variant.
    for round in 0..200_u8 {
        let length = random.random_range(0..200);
        let header = [vec![0x82, round % 4], noise(&mut random, length)].concat();
        let mut lane = cluster.lane(Role::Client, head);
        lane.send_bytes(&[&(header.len() as u32).to_le_bytes(), &header[..]].concat()).unwrap();
        match lane.receive() {
            Ok(response) => assert!(matches!(response, Response::Refused(_)), "{response:?}"),
            Err(error) => assert_ne!(error.kind(), ErrorKind::TimedOut),
        }
    }

    for (offset, length, checksums, checks, expected) in [
        (u32::MAX, u32::MAX, vec![], vec![], Refusal::Invalid),
        (0, 5, vec![], vec![0], Refusal::Corrupt),
        (0, 5, vec![0], vec![], Refusal::Corrupt),
        (0, 5, vec![], vec![], Refusal::Corrupt),
    ] {
        let write = first_write(chunk(0), Patch::overwrite(offset, length));
        let mut lane = cluster.lane(Role::Client, head);
        lane.queue(&Request::Write { route: route(&victim.chain, head), write, checksums, checks }).unwrap();
        lane.send_bytes(if length == 5 { b"wrong" } else { b"" }).unwrap();
        assert_eq!(lane.receive::<Response>().unwrap(), Response::Refused(expected));
    }

    let manager = cluster.plan().address(cluster.leader(Kind::Manager).unwrap());
    let caller = Caller::<Babble>::new(&cluster.endpoint(Role::Client).unwrap(), manager);
    let call = |length| caller.call_blocking(&(u32::MAX, " ".repeat(length)), TIMEOUT);
    assert_eq!(call(100), Err(Error::Unsupported { address: manager }));
    let oversized = call(Manager::MAX_FRAME_BYTES + 1);
    assert!(matches!(oversized, Err(Error::Lost { .. })), "{oversized:?}");
    victim.assert_unharmed();
}

/// What storage servers say to each other.
struct Neighbour;

impl Service for Neighbour {
    const NAME: &'static str = "storage";
    type Request = ();
    type Response = ();
    type Message = Envelope;
}

/// Poses as the middle of the chain, and has the tail delete a chunk that is at version `base`.
fn forge_delete(victim: &Victim, role: Role, chunk: ChunkId, base: Version) {
    let [_, middle, tail] = victim.chain.members[..] else { panic!("the chain is not whole") };
    let version = Version { sequence: base.sequence + 1000, ..base };
    let state = ChunkState { version, deleted: true, ..ChunkState::default() };
    let stage =
        Stage { chunk, state, base: Some(base), patch: Patch::EMPTY, settled_below: base, deleted_at: None };
    let caller = Caller::<Neighbour>::new(&victim.cluster.endpoint(role).unwrap(), tail.address);
    caller.call_blocking(&(), TIMEOUT).unwrap();
    for message in [Message::Stage(stage), Message::Commit { chunk, version }] {
        let (chain, version) = (victim.chain.id, victim.chain.version);
        assert!(caller.send(&Envelope { chain, version, from: middle.target, to: tail.target, message }));
    }
    caller.call_blocking(&(), TIMEOUT).unwrap();
}

#[test]
fn fsck_finds_the_copy_that_a_rogue_server_has_deleted() {
    let victim = Victim::new();
    forge_delete(&victim, Role::Server, chunk(0), victim.version);
    eventually("the tail alone lacks it", || victim.cluster.copies(chunk(0))[2].is_none());
    let mut fsck = std::process::Command::new(env!("CARGO_BIN_EXE_catena"));
    let output = fsck.args(["fsck", "--json"]).arg(victim.cluster.directory().root()).output().unwrap();
    let finding = serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["findings"][0].take();
    assert_eq!(finding["flaw"], "divergent");
    assert_eq!(finding["example"]["targets"], serde_json::json!([victim.chain.members[2].target]));
}

#[test]
fn a_client_can_neither_forward_down_a_chain_nor_change_one() {
    let victim = Victim::new();
    let (cluster, tail) = (&victim.cluster, victim.chain.members[2]);

    for role in [Role::Client, Role::Admin] {
        let mut lane = cluster.lane(role, tail);
        lane.send(&Request::Peer).unwrap();
        assert_eq!(lane.receive::<Response>().unwrap(), Response::Refused(Refusal::Forbidden));
        forge_delete(&victim, role, chunk(0), victim.version);
    }
    let mut lane = cluster.lane(Role::Client, tail);
    lane.send(&Request::Inspect { route: route(&victim.chain, tail), after: None, reads_data: true })
        .unwrap();
    assert_eq!(lane.receive::<Response>().unwrap(), Response::Refused(Refusal::Forbidden));

    // A restart, if the manager believed it, would take the server out of its chains.
    let server = cluster.node_of(tail).to_string();
    let restart = Heartbeat {
        server: server.clone(),
        domain: "rack".into(),
        address: tail.address,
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
        targets: Vec::new(),
    };
    let drives = Drives { server, drive_number: None };
    let requests = [
        manager::Request::Heartbeat(restart),
        manager::Request::Admin(Admin::Drain(drives.clone())),
        manager::Request::Admin(Admin::Forget(drives)),
        manager::Request::AnnounceMeta(MetaServer {
            volume: 0,
            address: tail.address,
            term: Some(99),
            usage: None,
            calls_per_second: 0,
        }),
    ];
    for request in requests {
        let response = cluster.ask_manager(Role::Client, &request);
        assert!(
            matches!(&response, manager::Response::Refused(why) if why.contains("credentials")),
            "{response:?}"
        );
    }
    victim.assert_unharmed();

    // It was only the credentials that were wrong with the forgery.
    forge_delete(&victim, Role::Server, chunk(0), victim.version);
    eventually("the tail obeys a server", || cluster.copies(chunk(0))[2].is_none());
}
