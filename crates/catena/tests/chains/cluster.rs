//! A lab that runs only the chains, and ways to reach one server without a client's help.

use std::io::{self, Write as _};
use std::ops::Deref;
use std::time::{Duration, Instant};

use catena_lab::{Goal, Kind, Node, Options, ScratchLab};
use catena_types::{
    CHUNK_BYTES, Chain, ChainId, CheckKind, ChunkId, ClientId, Epoch, InodeId, Member, Operation, Patch,
    Payload, Refusal, RequestId, Version, Write,
};
use catena_wire::manager::{self, Manager};
use catena_wire::storage::{Read, Request, Response, Route};
use catena_wire::{Lane, LanePool, LeaderClient, Role};

/// For anything that should take seconds. It only keeps a broken test from hanging.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const AUDIT_LANES_PER_MEMBER: usize = 4;

/// The chain that the tests aim at.
pub const CHAIN: ChainId = ChainId(0);

pub struct Cluster {
    lab: ScratchLab,
}

impl Cluster {
    pub fn up() -> Self {
        Self::with_cache(None)
    }

    /// Every read goes to a drive.
    pub fn up_without_cache() -> Self {
        Self::with_cache(Some(0))
    }

    fn with_cache(cache_mib: Option<u32>) -> Self {
        let options = Options { etcd: true, chains_only: true, cache_mib, ..Options::default() };
        Self { lab: ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &options).unwrap() }
    }

    /// None, with a word of warning, on a machine that does not let this user filter packets.
    pub fn up_for_cuts() -> Option<Self> {
        if rustix::process::geteuid().is_root() {
            return Some(Self::up());
        }
        assert!(std::env::var_os("CI").is_none(), "cutting nodes off takes root");
        report("SKIPPED: cutting nodes off takes root".into());
        None
    }

    pub fn ask_manager(&self, role: Role, request: &manager::Request) -> manager::Response {
        let leader = LeaderClient::<Manager>::new(&self.endpoint(role).unwrap(), &self.plan().managers());
        leader.call_blocking(request, Duration::from_secs(1), Instant::now() + TIMEOUT).unwrap()
    }

    /// [`CHAIN`], as the manager has it now.
    pub fn chain(&self) -> Chain {
        let response = self.ask_manager(Role::Admin, &manager::Request::Table { since: 0, known: None });
        let manager::Response::Table(table) = response else { panic!("{response:?}") };
        table
            .chains
            .iter()
            .filter_map(manager::PackedChain::unpack)
            .find(|chain| chain.id == CHAIN)
            .expect("the table fits one page")
    }

    pub fn node_of(&self, member: Member) -> Node {
        self.plan().node_at(member.address).unwrap()
    }

    /// Waits until nothing is left to repair, and checks that no node has died on the way.
    pub fn settle(&self) {
        self.wait(Goal::Settled, TIMEOUT).unwrap();
        self.plan().all_nodes().into_iter().for_each(|node| self.check_alive(node).unwrap());
    }

    pub fn managers(&self) -> Vec<Node> {
        self.plan().nodes(Kind::Manager)
    }

    /// Replaces a chunk of [`CHAIN`], whatever it takes.
    pub fn store(&self, chunk: ChunkId, bytes: &[u8]) -> Version {
        let mut version = None;
        eventually("the chain takes a write", || {
            let chain = self.chain();
            version = write_head(&mut self.lane(Role::Client, chain.members[0]), &chain, chunk, bytes).ok();
            version.is_some()
        });
        version.unwrap()
    }

    /// What each member of [`CHAIN`] has of a chunk, head first.
    pub fn copies(&self, chunk: ChunkId) -> Vec<Option<Vec<u8>>> {
        let mut copies = None;
        eventually("every member answers", || {
            let chain = self.chain();
            let read = |member: &Member| match read_replica(
                &mut self.lane(Role::Client, *member),
                route(&chain, *member),
                chunk,
            ) {
                Err(Refusal::Absent) => Some(None),
                outcome => outcome.ok().map(Some),
            };
            copies = chain.members.iter().map(read).collect();
            copies.is_some()
        });
        copies.unwrap()
    }

    /// For a cluster that has settled. There are thousands of reads, each from a drive that other tests may be keeping
    /// busy, so several are made at once. All must end within one [`TIMEOUT`].
    pub fn assert_every_copy_holds(&self, chunks: impl Iterator<Item = (ChunkId, Vec<u8>)>) {
        let (chain, chunks) = (self.chain(), Vec::from_iter(chunks));
        assert_eq!(chain.members.len(), 3);
        std::thread::scope(|scope| {
            for &member in &chain.members {
                for share in chunks.chunks(chunks.len().div_ceil(AUDIT_LANES_PER_MEMBER).max(1)) {
                    let (lane, route) = (self.lane(Role::Client, member), route(&chain, member));
                    scope.spawn(move || self.assert_copies_hold(lane, route, share));
                }
            }
        });
    }

    fn assert_copies_hold(&self, mut lane: Lane, route: Route, chunks: &[(ChunkId, Vec<u8>)]) {
        for (chunk, bytes) in chunks {
            match read_replica(&mut lane, route, *chunk) {
                Ok(copy) => assert_eq!(&copy, bytes, "chunk {chunk} on {}", route.target),
                Err(_) => assert_eq!(self.copies(*chunk), vec![Some(bytes.clone()); 3], "chunk {chunk}"),
            }
        }
    }

    pub fn lane(&self, role: Role, member: Member) -> Lane {
        let deadline = Instant::now() + TIMEOUT;
        let mut lane = LanePool::new(&self.endpoint(role).unwrap()).get(member.address, deadline).unwrap();
        lane.set_deadline(deadline);
        lane
    }
}

impl Deref for Cluster {
    type Target = ScratchLab;

    fn deref(&self) -> &ScratchLab {
        &self.lab
    }
}

pub fn chunk(index: u64) -> ChunkId {
    ChunkId { inode: InodeId(7), generation: 1, index }
}

pub fn route(chain: &Chain, member: Member) -> Route {
    Route { chain: chain.id, version: chain.version, target: member.target }
}

pub fn whole_chunk(route: Route, chunk: ChunkId) -> Request {
    Request::Read(Read {
        route,
        chunk,
        offset: 0,
        length: CHUNK_BYTES,
        cached_version: None,
        verify: false,
        is_hot: false,
        is_settled: false,
    })
}

/// Reads a whole chunk from one replica, once.
pub fn read_replica(lane: &mut Lane, route: Route, chunk: ChunkId) -> Result<Vec<u8>, Refusal> {
    lane.send(&whole_chunk(route, chunk)).unwrap();
    match lane.receive().unwrap() {
        Response::Data(mut data) => {
            let mut bytes = vec![0; data.length as usize];
            lane.receive_bytes(&mut bytes).unwrap();
            Ok(Payload::verify(chunk, 0, bytes.into(), &data.take_checks()).unwrap().bytes().to_vec())
        }
        Response::Refused(refusal) => Err(refusal),
        other => panic!("a read was answered with {other:?}"),
    }
}

/// As from a client that has never written before.
pub fn first_write(chunk: ChunkId, patch: Patch) -> Write {
    let request = RequestId { client: ClientId(rand::random()), sequence: 1 };
    let operation = Operation::Patch { patch, create: true };
    Write { request, chunk, epoch: Epoch(1), floor: Version::default(), operation, part: Default::default() }
}

/// Replaces a chunk through the head of `chain`, with one attempt.
pub fn write_head(lane: &mut Lane, chain: &Chain, chunk: ChunkId, bytes: &[u8]) -> Result<Version, Refusal> {
    let write = first_write(chunk, Patch::replace(bytes.len() as u32));
    let payload = Payload::checksummed(0, bytes.to_vec().into());
    lane.queue(&Request::write(route(chain, chain.members[0]), write, &payload, CheckKind::Xxh3)).unwrap();
    lane.send_bytes(bytes).unwrap();
    match lane.receive().unwrap() {
        Response::Written { version } => Ok(version),
        Response::Refused(refusal) => Err(refusal),
        other => panic!("a write was answered with {other:?}"),
    }
}

pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    assert!(catena_lab::poll(TIMEOUT, || Ok(done())).unwrap(), "gave up waiting until {what}");
}

/// Prints a finding even if the test passes.
pub fn report(line: String) {
    io::stderr().write_all((line + "\n").as_bytes()).unwrap();
}
