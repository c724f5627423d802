//! Scripted servers behind real sockets. They share one set of chunks, so replication is not tested here. The tests
//! check how the client handles each way in which a server can misbehave.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chunk_client::{ChunkClient, Deadline};
use catena_types::*;
use catena_wire::manager::{self, Manager};
use catena_wire::storage::{Data, Read, Request, Response, Route};
use catena_wire::{Credentials, Endpoint, Handler, Lane, LaneHandler, Listener, Peer, Server};
use parking_lot::{Mutex, MutexGuard};

pub const CHAIN: ChainId = ChainId(0);

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Mood {
    #[default]
    Well,
    /// Answers nothing, not even pings.
    Frozen,
    /// Answers pings, but its drive returns nothing.
    Stalled,
    /// Sends half of a different version, then freezes.
    FreezesMidStream,
    Slow(Duration),
    /// Turns away every read that allows it.
    Crowded,
    /// Sends a flipped bit, and admits it when asked to verify.
    Rotten,
    /// Sends a flipped bit unless asked to verify.
    Garbles,
    /// Carries out one write, hangs up without answering, and is unavailable from then on.
    HangsUpOnce,
    Refuses(Refusal),
}

#[derive(Default)]
pub struct Drive {
    pub mood: Mood,
    pub reads: usize,
    pub verifying_reads: usize,
    /// Where the last read came from.
    pub last_lane: Option<SocketAddr>,
    pub other_readers: u32,
    pub writes: Vec<Write>,
}

#[derive(Default)]
pub struct World {
    pub drives: Vec<Drive>,
    /// A drive that has no space then refuses even a write without bytes.
    pub are_logs_full: bool,
    pub chunks: BTreeMap<ChunkId, (Version, Payload)>,
    pub chains: Vec<Chain>,
    pub published: Vec<(u64, Chain)>,
    pub avoid: Vec<TargetId>,
    pub link_queues: manager::LinkQueues,
    pub chains_sent: usize,
    /// The manager has so many pages to send that it never answers this client.
    pub pages_are_late: bool,
    pub forgotten: Version,
    pub format_level: catena_types::FormatLevel,
    sequence: u64,
}

pub struct Cluster {
    world: Arc<Mutex<World>>,
    pub members: Vec<Member>,
    pub servers: Vec<Server>,
    pub manager: Option<Server>,
    pub client: ChunkClient,
}

impl Cluster {
    /// One chain of three.
    pub fn new() -> Self {
        Self::with_chains(3, &[[0, 1, 2]])
    }

    pub fn with_chains(servers: usize, chains: &[[usize; 3]]) -> Self {
        Self::at_level(Default::default(), servers, chains)
    }

    pub fn at_level(format_level: catena_types::FormatLevel, servers: usize, chains: &[[usize; 3]]) -> Self {
        let [_, server, client] = Credentials::ephemeral().map(Endpoint::new);
        let world = Arc::new(Mutex::new(World { format_level, ..World::default() }));
        let node = |index| Arc::new(Node { world: world.clone(), index });
        let bind = || Listener::bind(&server, SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let start = |index| bind().with_lanes(node(index), 256).unwrap().serve(node(index)).unwrap();
        let servers: Vec<_> = (0..servers).map(start).collect();
        let member =
            |(index, it): (usize, &Server)| Member { target: TargetId(index as u64), address: it.address() };
        let members = servers.iter().enumerate().map(member).collect();
        let manager = bind().serve(node(0)).unwrap();
        world.lock().drives.resize_with(servers.len(), Drive::default);
        world.lock().chains.resize_with(chains.len(), Chain::default);

        let client = ChunkClient::new(&client, &[manager.address()]);
        let cluster = Self { world, members, servers, manager: Some(manager), client };
        for (id, members) in chains.iter().enumerate() {
            cluster.change(ChainId(id as u32), members);
        }
        cluster.client.wait_for_table(deadline()).unwrap();
        eventually(|| cluster.client.chain(ChainId(chains.len() as u32 - 1)).is_some());
        cluster
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock()
    }

    pub fn change(&self, id: ChainId, members: &[usize]) {
        self.change_to(id, members.iter().map(|&index| self.members[index]).collect());
    }

    pub fn change_to(&self, id: ChainId, members: Vec<Member>) {
        let mut world = self.world();
        let version = ChainVersion(world.chains[id.0 as usize].version.0 + 1);
        let chain = Chain { id, version, members, min_copies: 2, ..Chain::default() };
        world.chains[id.0 as usize] = chain.clone();
        let revision = world.published.len() as u64 + 1;
        world.published.push((revision, chain));
    }

    pub fn set(&self, servers: &[usize], mood: Mood) {
        servers.iter().for_each(|&index| self.world().drives[index].mood = mood.clone());
    }

    pub fn reads(&self) -> Vec<usize> {
        self.world().drives.iter().map(|drive| drive.reads).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.world().drives.iter_mut().for_each(|drive| drive.mood = Mood::Well);
    }
}

pub fn deadline() -> Deadline<'static> {
    Deadline::within(Duration::from_secs(45))
}

pub fn eventually(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(45);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition never held");
        std::thread::sleep(Duration::from_millis(1));
    }
}

struct Node {
    world: Arc<Mutex<World>>,
    index: usize,
}

impl Handler<Manager> for Node {
    async fn call(self: Arc<Self>, _peer: Peer, request: manager::Request) -> manager::Response {
        let mut world = self.world.lock();
        let since = match request {
            manager::Request::Table { since, .. } if !world.pages_are_late => since,
            manager::Request::NewerChains(ids) => {
                let pack = |(id, _): &(ChainId, _)| manager::PackedChain::new(&world.chains[id.0 as usize]);
                return manager::Response::Chains(ids.iter().map(pack).collect());
            }
            manager::Request::ReportRelease(_) => return manager::Response::FormatLevel(world.format_level),
            _ => return manager::Response::NotYet,
        };
        let page: Vec<_> = world.published.iter().skip(since as usize).take(8).cloned().collect();
        let revision = page.last().map_or(since, |(revision, _)| *revision);
        world.chains_sent += page.len();
        manager::Response::Table(Box::new(manager::Table {
            revision,
            has_more: revision < world.published.len() as u64,
            chain_count: world.chains.len() as u32,
            chains: page.into_iter().map(|(_, chain)| manager::PackedChain::new(&chain)).collect(),
            avoid: world.avoid.clone(),
            link_queues: world.link_queues.clone(),
            ..Default::default()
        }))
    }
}

impl LaneHandler for Node {
    fn serve(&self, lane: &mut Lane) -> io::Result<()> {
        let request = lane.receive()?;
        self.hang_while(Mood::Frozen);
        match request {
            Request::Ping => lane.send(&Response::Pong),
            Request::Read(read) => self.read(lane, read),
            Request::ReadUnlessOverloaded { max_fellow_readers: Some(_), .. }
                if self.mood() == Mood::Crowded =>
            {
                lane.send(&Response::Crowded)
            }
            Request::ReadUnlessOverloaded { read, max_readers, .. } => {
                let readers = self.world.lock().drives[self.index].other_readers;
                if readers > max_readers {
                    lane.send(&Response::Overloaded(readers))
                } else {
                    self.read(lane, read)
                }
            }
            Request::Write { route, write, checksums, checks } => {
                self.write(lane, route, write, &Checks::from_fields(checksums, checks))
            }
            Request::List { route, after, limit } => {
                let refusal = self.refusal(route);
                let chunks: Vec<_> = self.world.lock().chunks.keys().copied().collect();
                let page = chunks.into_iter().filter(|&id| Some(id) > after).take(limit as usize).collect();
                lane.send(&refusal.map_or(Response::Listed(page), Response::Refused))
            }
            // As the previous release does.
            Request::RecordPosition { .. } => lane.send(&Response::PositionRecorded),
            Request::Peer
            | Request::PeerBytes
            | Request::WriteEach(_)
            | Request::ListEach { .. }
            | Request::Probe { .. }
            | Request::Ack
            | Request::ReadStored(_)
            | Request::RecordNextGroup { .. }
            | Request::Positions(_)
            | Request::DrivePositions { .. }
            | Request::Inspect { .. }
            | Request::ExtendLeases { .. }
            | Request::RevokeTokens { .. }
            | Request::AddDrive(_)
            | Request::RemoveDrive(_) => {
                unreachable!("clients do not ask that")
            }
        }
    }
}

impl Node {
    fn mood(&self) -> Mood {
        self.world.lock().drives[self.index].mood.clone()
    }

    fn hang_while(&self, mood: Mood) {
        while self.mood() == mood {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn refusal(&self, route: Route) -> Option<Refusal> {
        let chain = self.world.lock().chains[route.chain.0 as usize].clone();
        match self.mood() {
            Mood::Refuses(refusal) => Some(refusal),
            _ => (route.version < chain.version).then(|| Refusal::NewerChain(chain.into())),
        }
    }

    fn read(&self, lane: &mut Lane, read: Read) -> io::Result<()> {
        if !read.is_settled && self.world.lock().chains[read.route.chain.0 as usize].withholds_reads {
            return lane.send(&Response::Refused(Refusal::Unavailable));
        }
        let mut world = self.world.lock();
        world.drives[self.index].reads += 1;
        world.drives[self.index].last_lane = Some(lane.peer().address);
        world.drives[self.index].verifying_reads += usize::from(read.verify);
        let found = world.chunks.get(&read.chunk).cloned();
        drop(world);
        self.hang_while(Mood::Stalled);
        let mood = self.mood();
        if let Mood::Slow(delay) = mood {
            std::thread::sleep(delay);
        }
        let refusal =
            self.refusal(read.route).or((read.verify && mood == Mood::Rotten).then_some(Refusal::Corrupt));
        match (refusal, found) {
            (Some(refusal), _) => lane.send(&Response::Refused(refusal)),
            (None, None) => lane.send(&Response::Refused(Refusal::Absent)),
            (None, Some((version, _))) if read.cached_version == Some(version) => {
                lane.send(&Response::Unchanged)
            }
            (None, Some((version, chunk))) => self.send_data(lane, read, version, chunk.bytes(), mood),
        }
    }

    fn send_data(
        &self,
        lane: &mut Lane,
        read: Read,
        version: Version,
        chunk: &[u8],
        mood: Mood,
    ) -> io::Result<()> {
        let chunk_length = chunk.len() as u32;
        let (offset, length) = read.span(chunk_length);
        let mut bytes = chunk.get(offset as usize..(offset + length) as usize).unwrap_or_default().to_vec();
        if mood == Mood::FreezesMidStream {
            bytes.fill(0xff);
        }
        let checks = Payload::checksummed(offset, bytes.clone().into()).checks(CheckKind::Xxh3, read.chunk);
        let data = Data { version, chunk_length, offset, length, ..Data::default() };
        lane.queue(&Response::Data(data.with_checks(checks)))?;
        if mood == Mood::FreezesMidStream {
            lane.send_bytes(&bytes[..bytes.len() / 2])?;
            self.world.lock().drives[self.index].mood = Mood::Frozen;
            self.hang_while(Mood::Frozen);
            return Err(io::ErrorKind::Other.into());
        }
        if mood == Mood::Rotten || (mood == Mood::Garbles && !read.verify) {
            bytes[length as usize / 2] ^= 1;
        }
        lane.send_bytes(&bytes)
    }

    /// Takes only patches that replace a chunk, and deletes.
    fn write(&self, lane: &mut Lane, route: Route, write: Write, checks: &Checks) -> io::Result<()> {
        let length = if let Operation::Patch { patch, .. } = write.operation { patch.length } else { 0 };
        let mut bytes = vec![0; length as usize];
        lane.receive_bytes(&mut bytes)?;
        let payload = Payload::verify(write.chunk, 0, bytes.into(), checks).unwrap();
        let refusal = self.refusal(route);
        let mut world = self.world.lock();
        let refusal = refusal.filter(|it| *it != Refusal::NoSpace || length > 0 || world.are_logs_full);
        world.drives[self.index].writes.push(write);
        let forgotten = Some(world.forgotten).filter(|&forgotten| forgotten > write.floor);
        if let Some(refusal) = refusal.or(forgotten.map(|floor| Refusal::Forgotten { floor })) {
            return lane.send(&Response::Refused(refusal));
        }
        world.sequence += 1;
        let version = Version { chain: route.version, sequence: world.sequence };
        match write.operation {
            Operation::Delete => world.chunks.remove(&write.chunk),
            _ => world.chunks.insert(write.chunk, (version, payload)),
        };
        if world.drives[self.index].mood == Mood::HangsUpOnce {
            world.drives[self.index].mood = Mood::Refuses(Refusal::Unavailable);
            return Err(io::ErrorKind::Other.into());
        }
        drop(world);
        lane.send(&Response::Written { version })
    }
}
