//! What the manager is asked, and what it answers.
//!
//! Only the leader answers, check-ins apart. A standby says [`Response::NotLeader`], and the caller tries the next address.
//! Every request may be repeated safely.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use catena_types::heartbeat::{Counters, FileTraffic, Grant, Heartbeat, Lineage};
use catena_types::{Chain, ChainId, ChainVersion, Era, TargetId};
use serde::{Deserialize, Serialize};

use crate::meta::Usage;
use crate::{CheckIn, CheckInAck, Elected, Service};

/// How often a meta server announces itself. It also does so at once when it starts to lead.
pub const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);

/// What to do when no manager answers.
pub const CHECK_ADDRESSES: &str =
    "check the `managers` setting, and that they run; `catena doctor` tries each";

pub const MAX_CHAINS_ASKED: usize = 256;

pub struct Manager;

impl Service for Manager {
    const NAME: &'static str = "manager";
    const MAX_FRAME_BYTES: usize = 16 << 20;

    type Request = Request;
    type Response = Response;
    type Message = ();

    fn is_not_leader(response: &Response) -> bool {
        matches!(response, Response::NotLeader)
    }
}

impl Elected for Manager {
    const KIND: ServiceKind = ServiceKind::Manager;

    fn check_in(check_in: CheckIn) -> Request {
        Request::CheckIn(check_in)
    }

    fn check_in_ack(response: Response) -> Option<CheckInAck> {
        if let Response::CheckInAck(check_in_ack) = response { Some(check_in_ack) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Servers only. Answered by `Grant`, `NameInUse`, `NotYet` or `Refused`.
    Heartbeat(Heartbeat),
    /// The chains that changed after this revision of the table; zero asks for all. Answered by `Table`.
    Table { since: u64 },
    /// Servers only. Answered by `Done`.
    AnnounceMeta(MetaServer),
    /// Answered by `Metas`.
    Metas,
    /// Not for limited credentials. Answered by `Status`.
    Status,
    /// Admins only. Answered by `Done` once the order is durable, by `NotYet` or by `Refused`.
    Admin(Admin),
    /// How far a volume's log is known to have come. Answered by `Volume`, or by `NotYet` until the cluster has formed.
    Volume(u32),
    /// Servers and admins. Answered by `Done` once it is durable, by `NotYet`, or by `Refused` if the volume was
    /// founded in another store, or has been restored into one.
    RecordVolume(u32, Lineage),
    /// The current versions of up to [`MAX_CHAINS_ASKED`] chains, for calls that are stuck on them. Unlike
    /// `Table`, it does not wait its turn. Answered by `Chains`.
    Chains(Vec<ChainId>),
    /// Answered by `Era`.
    Era,
    /// Admins only. Answered by `Backup`.
    Backup,
    /// May this drive, whose index is damaged but still works, give up its copies now? `Done` or `NotYet`.
    AskToReformat(TargetId),
    /// Answered by `CheckInAck`, by standbys too.
    CheckIn(CheckIn),
    /// The sender has been unable to reach this manager or meta server for some seconds. Answered by `Done`.
    Unreachable(ServiceKind, SocketAddr),
    /// These storage servers keep failing the sender's probes. Answered by `Done`.
    UnreachableStorage(Vec<SocketAddr>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Grant(Box<Grant>),
    /// Another incarnation holds the server's name. Send this one as `Heartbeat::replaces` from now on.
    NameInUse(u64),
    Table(Table),
    /// Leaders first, the latest term first. Empty for a moment after the manager's own failover.
    Metas(Vec<MetaServer>),
    Status(Box<Status>),
    Done,
    /// This is the leader, but something must be committed first. Ask it again shortly.
    NotYet,
    NotLeader,
    /// Asking again will not help. The text is for the operator.
    Refused(String),
    /// Nothing, for a volume that has not been founded.
    Volume(Option<Lineage>),
    Era(Era),
    /// The store's records at one instant, and the volumes that they name.
    Backup {
        format: u8,
        records: Vec<Vec<u8>>,
        volumes: Vec<u32>,
    },
    /// To a heartbeat: the table is being restored, so send the drives' chains and holdings with the next.
    RebuildingTable,
    Chains(Vec<PackedChain>),
    CheckInAck(CheckInAck),
}

/// The kinds of server that elect a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceKind {
    Manager,
    Meta,
}

impl fmt::Display for ServiceKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Manager => "manager",
            Self::Meta => "meta",
        })
    }
}

/// A host that cannot reach storage servers which are up. As text, it is a warning for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionedHost {
    pub address: IpAddr,
    /// How many servers it has tried and failed to reach.
    pub servers: u32,
    /// One of them.
    pub example: SocketAddr,
}

impl fmt::Display for PartitionedHost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, servers, example } = self;
        write!(formatter, "The host at {address} cannot reach the storage server at {example}")?;
        if *servers > 1 {
            write!(formatter, " and {} more", servers - 1)?;
        }
        formatter.write_str(", so its reads may stall: check the network between them.")
    }
}

/// A manager or a meta server that other nodes cannot reach. As text, it is a warning for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreachable {
    pub service: ServiceKind,
    pub address: SocketAddr,
    /// How many machines say so.
    pub machines: u32,
    /// One of them.
    pub example: IpAddr,
}

impl fmt::Display for Unreachable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { service, address, machines, example } = self;
        write!(formatter, "The {service} server at {address} cannot be reached from {example}")?;
        if *machines > 1 {
            write!(formatter, " and {} more", machines - 1)?;
        }
        formatter.write_str(": check that it runs, and the network between them.")
    }
}

/// A chain, encoded once. The manager sends each to thousands of clients, who keep it as it comes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedChain(Bytes);

impl PackedChain {
    pub fn new(chain: &Chain) -> Self {
        Self(postcard::to_stdvec(chain).expect("a chain can be encoded").into_boxed_slice().into())
    }

    /// Nothing, if it is malformed or the default.
    pub fn unpack(&self) -> Option<Chain> {
        postcard::from_bytes(&self.0).ok()
    }

    /// Its id, its version and the number of its members, which is how a [`Chain`] begins.
    pub fn peek(&self) -> Option<(ChainId, ChainVersion, usize)> {
        postcard::from_bytes(&self.0).ok()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// A page of changes to the chain table, and the latest advice on where to put new data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// What to send as `since` next. Revisions hold across managers.
    pub revision: u64,
    /// Further pages are waiting.
    pub has_more: bool,
    /// Chains are numbered from zero up to this, and never go away. Zero until the cluster has formed.
    pub chain_count: u32,
    pub chains: Vec<PackedChain>,
    /// Targets that are silent, nearly full or slow. New data should prefer chains that have none of them.
    /// Always the whole list.
    pub avoid: Vec<TargetId>,
    /// Those of them whose drive or link is slow. Reads should prefer other members too.
    pub slow: Vec<TargetId>,
    pub space: Space,
}

/// Room for files: the drives' bytes divided by the number of copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetaServer {
    pub volume: u32,
    pub address: SocketAddr,
    /// The term in which it leads its volume; none for a standby.
    pub term: Option<u64>,
    /// None for a standby.
    pub usage: Option<Usage>,
    /// The clients' calls that it answers, averaged over about a second. Lease renewals and locks are not counted.
    pub calls_per_second: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Admin {
    /// Moves every copy elsewhere, without ever going below the full number of copies.
    Drain(Drives),
    Undrain(Drives),
    /// Declares drives that are down gone for good: their chains are rebuilt at once, and they leave the
    /// status. Refused while one of them is the last hope of a chain.
    Forget(Drives),
    /// Gives up on chains whose every holder is down or gone, for good. Their data is an error from then on.
    Abandon(Vec<ChainId>),
    /// Takes the cluster to this era, unless it is there or further. Comes before a volume is restored.
    AdvanceEra(Era),
    /// Lets chains serve from a lone holder for which nothing vouches.
    Trust(Vec<ChainId>),
    /// Decides what becomes of chains that have lost writes, and ends their alert.
    Resolve(Vec<ChainId>, Resolution),
}

/// What the operator wants of a chain that has lost writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Resolution {
    /// Each chunk gets its newest version, from the chain or from the copy that was kept.
    Merge,
    /// The chain stays as it is, and the copy that was kept is overwritten.
    Discard,
    /// No copy waits for a decision, and the operator knows that the chain lost writes for a time, or may have.
    Acknowledge,
}

/// After an outage it served without writes that it had committed, as a drive that returned later has shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolledBackChain {
    pub chain: ChainId,
    /// The drives that hold writes which the chain still lacks.
    pub preserved_on: Vec<Drives>,
}

/// It serves nothing: its only holder that is up may have lost the last writes before an outage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenChain {
    pub chain: ChainId,
    pub survivor: Drives,
}

/// One drive of a server, or all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Drives {
    pub server: String,
    pub drive_number: Option<u16>,
}

impl fmt::Display for Drives {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.drive_number {
            Some(drive_number) => write!(formatter, "drive {drive_number} of {}", self.server),
            None => formatter.write_str(&self.server),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The address at which the leading manager listens.
    pub leader: String,
    pub term: u64,
    /// All that it has sent since it started: leases, chain tables and the rest.
    pub sent_bytes: u64,
    pub revision: u64,
    pub copies: u8,
    pub min_copies: u8,
    pub space: Space,
    pub chains: ChainHealth,
    /// Chains that serve nothing until one of their last holders returns.
    pub unavailable: Vec<UnavailableChain>,
    pub unproven: Vec<UnprovenChain>,
    pub rolled_back: Vec<RolledBackChain>,
    /// Chains that dropped writes which only one drive had after an outage, and which may have been acknowledged.
    pub possibly_rolled_back: Vec<ChainId>,
    /// Chains that have been given up for lost. They count nowhere else.
    pub abandoned: Vec<ChainId>,
    pub activities: Vec<Activity>,
    pub servers: Vec<ServerStatus>,
    pub metas: Vec<MetaServer>,
    /// Each of these is in `warnings` too.
    pub unreachable: Vec<Unreachable>,
    /// The first few of these are in `warnings` too.
    pub partitioned_hosts: Vec<PartitionedHost>,
    /// The busiest first.
    pub file_traffic: Vec<FileTraffic>,
    pub faulty_parts: Vec<FaultyPart>,
    /// Sentences for the operator: why the cluster has not formed, why evictions are on hold, and the like.
    pub warnings: Vec<String>,
}

impl Status {
    /// The cluster has formed, and every chain has all its copies on servers that answer.
    pub fn is_fully_replicated(&self) -> bool {
        self.chains.total > 0 && self.chains.healthy == self.chains.total
    }

    pub fn health(&self) -> Health {
        match self.chains {
            chains if chains.total == 0 => Health::Forming,
            chains if chains.unavailable > 0 => Health::Unavailable,
            _ if self.targets().any(|target| target.has_lost_blocks) => Health::DataLost,
            _ if !self.rolled_back.is_empty() => Health::DataLost,
            _ if self.is_fully_replicated() => Health::Healthy,
            _ => Health::Degraded,
        }
    }

    pub fn metas_of(&self, volume: u32) -> Vec<SocketAddr> {
        self.metas.iter().filter(|meta| meta.volume == volume).map(|meta| meta.address).collect()
    }

    pub fn drive(&self, id: TargetId) -> Option<(&ServerStatus, &TargetStatus)> {
        self.servers
            .iter()
            .find_map(|server| Some((server, server.targets.iter().find(|target| target.id == id)?)))
    }

    pub fn targets(&self) -> impl Iterator<Item = &TargetStatus> + Clone {
        self.servers.iter().flat_map(|server| &server.targets)
    }

    /// Each volume that has a leader, as its latest one described it.
    pub fn volumes(&self) -> BTreeMap<u32, Usage> {
        self.metas.iter().rev().filter_map(|meta| Some((meta.volume, meta.usage?))).collect()
    }
}

/// A drive, a server's link or the network between two servers that is up, but holds calls up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultyPart {
    /// Such as "drive 3 of storage-7".
    pub name: String,
    /// How it compares with its peers, and what has been done about it.
    pub reason: String,
}

/// The verdict on the chains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Forming,
    Healthy,
    Degraded,
    /// A block is corrupt in every copy, or a chain has served without writes that it had committed.
    DataLost,
    Unavailable,
}

/// Chains by the number of members that answer. The last four add up to the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainHealth {
    pub total: u32,
    pub healthy: u32,
    /// Short of copies, but taking writes.
    pub degraded: u32,
    pub read_only: u32,
    pub unavailable: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnavailableChain {
    pub chain: ChainId,
    /// Any one of these would bring it back. If there are none, its data is lost.
    pub waiting_for: Vec<TargetId>,
}

/// Background work that is under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    pub kind: ActivityKind,
    pub chains_done: u32,
    pub chains_left: u32,
    /// At most this much remains to copy; a returning target needs only what it missed.
    pub bytes_left: u64,
    pub bytes_per_second: u64,
    /// Unknown while nothing moves.
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActivityKind {
    Repair,
    Drain,
    Rebalance,
}

impl ActivityKind {
    pub const ALL: [Self; 3] = [Self::Repair, Self::Drain, Self::Rebalance];
}

impl fmt::Display for ActivityKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Repair => "repair",
            Self::Drain => "drain",
            Self::Rebalance => "rebalance",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub name: String,
    pub domain: String,
    pub address: SocketAddr,
    pub up: bool,
    /// Since its last heartbeat, or since this manager began to lead.
    pub silent_ms: u64,
    pub targets: Vec<TargetStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetStatus {
    pub id: TargetId,
    pub drive_number: u16,
    pub state: TargetState,
    /// Why it is failed, slow or cut off; or what is wrong with a drive that is up.
    pub reason: Option<String>,
    /// It holds a chunk with a block of which no member has a good copy.
    pub has_lost_blocks: bool,
    /// The number of chains that it is a member of.
    pub chains: u32,
    /// The number of those that it is the head of.
    pub heads: u32,
    pub joining: u32,
    /// The bytes of its chunks, as of a few seconds ago.
    pub stored_bytes: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub counters: Counters,
    /// How much each counter grew in a recent second.
    pub rates: Counters,
}

pub fn rates_of<'a>(targets: impl IntoIterator<Item = &'a TargetStatus>) -> Counters {
    targets.into_iter().fold(Counters::default(), |sum, target| sum.zip(target.rates, u64::saturating_add))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetState {
    Up,
    Down,
    Failed,
    /// A straggler: the drive, or its server's link, is persistently slower than its peers. It is being replaced.
    Slow,
    /// It reaches the manager, but not some of its neighbours.
    Partitioned,
    Draining,
    /// In no chain any more, and safe to remove.
    Drained,
}

impl TargetState {
    pub const ALL: [Self; 7] =
        [Self::Up, Self::Down, Self::Failed, Self::Slow, Self::Partitioned, Self::Draining, Self::Drained];
}

impl fmt::Display for TargetState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Up => "up",
            Self::Down => "down",
            Self::Failed => "failed",
            Self::Slow => "slow",
            Self::Partitioned => "partitioned",
            Self::Draining => "draining",
            Self::Drained => "drained",
        })
    }
}
