//! What the manager is asked, and what it answers.
//!
//! Only the leader answers, except for check-ins. A standby says [`Response::NotLeader`], and the caller tries the next
//! address. Every request may be repeated safely.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use catena_types::heartbeat::{Counters, FileTraffic, Grant, Heartbeat, Lineage};
use catena_types::{Chain, ChainId, ChainRollbacks, ChainVersion, Era, FormatLevel, TargetId};
use serde::{Deserialize, Serialize};

use crate::chain_table::{KnownMembers, NumberedChains, NumberedTargets};
use crate::conditions::Condition;
pub use crate::conditions::Health;
use crate::meta::Usage;
use crate::room::{Room, RoomClaim};
use crate::upgrade::{ReleaseReport, Releases};
use crate::{CheckIn, CheckInAck, Elected, Service};

/// How often a meta server announces itself. It also does so at once when it starts to lead.
pub const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);

/// What to do when no manager answers.
pub const CHECK_ADDRESSES: &str =
    "check the `managers` setting, and that they run; `catena doctor` tries each";

/// The most chains that one [`Request::Chains`] may name.
pub const MAX_CHAINS_ASKED: usize = 256;

/// How long the manager holds a [`Request::NewerChains`] while none of the chains changes.
pub const CHAINS_WAIT: Duration = Duration::from_millis(400);

/// Marks the manager's [`Service`].
pub struct Manager;

impl Service for Manager {
    const NAME: &'static str = "manager";
    const MAX_FRAME_BYTES: usize = 32 << 20;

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

/// What a manager is asked over a control connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// A storage server's report, which renews its lease. Servers only. Answered by `Grant`, `NameInUse`, `NotYet` or
    /// `Refused`; or by `FormatLevel` if the server's release is too old for the cluster.
    Heartbeat(Heartbeat),
    /// Asks for the chains that have changed. Answered by `Table`, or by `NotYet` while too many callers are waiting.
    Table {
        /// The [`Table::revision`] that the caller has. Zero asks for all chains.
        since: u64,
        /// Asks for [`Table::numbered`].
        known: Option<KnownMembers>,
    },
    /// A meta server reports its address and whether it leads. Servers only. Answered by `Done` or `Overfull`.
    AnnounceMeta(MetaServer),
    /// Asks for the meta servers of all volumes. Answered by `Metas`.
    Metas,
    /// Asks for the state of the whole cluster. Not for limited credentials. Answered by `Status`.
    Status,
    /// An operator's command. Admins only. Answered by `Done` once the command is durable, by `NotYet` or by `Refused`.
    Admin(Admin),
    /// Asks for the lineage last recorded for this volume's log. Answered by `Volume`, or by `NotYet` until the cluster
    /// has formed and its drives have reported.
    Volume(u32),
    /// Records the lineage of a volume's log. Servers and admins only. Answered by `Done` once it is durable, by
    /// `NotYet`, or by `Refused` if the volume was created in another store, or has been restored into one. Answered by
    /// `Volume` if the manager knows of a later revision.
    RecordVolume(u32, Lineage),
    /// Asks for the current versions of up to [`MAX_CHAINS_ASKED`] chains, for calls that are stalled on them. Unlike
    /// `Table`, it does not queue behind other clients' requests. Answered by `Chains`.
    Chains(Vec<ChainId>),
    /// Asks how many times the cluster has been restored. Answered by `Era`.
    Era,
    /// Asks for a copy of the manager's store. Admins only. Answered by `Backup`.
    Backup,
    /// Asks whether a damaged drive may be reformatted now. One that has lost its identity gives the default. Answered by
    /// `Done` or `NotYet`.
    AskToReformat(TargetId),
    /// Tells the server which managers the sender reaches. Answered by `CheckInAck`, by standbys too.
    CheckIn(CheckIn),
    /// The sender has been unable to reach this manager or meta server for some seconds. Answered by `Done`.
    Unreachable(ServiceKind, SocketAddr),
    /// These storage servers keep failing the sender's probes. Answered by `Done`.
    UnreachableStorage(Vec<SocketAddr>),
    /// Says which release the sender runs. Answered by `FormatLevel`, or by `NotYet` until the cluster has formed.
    ReportRelease(ReleaseReport),
    /// Replaces the sender's earlier report of what is wrong. Not for limited credentials. Answered by `Done`.
    ReportConditions {
        /// How an operator knows the sender, if it is a server.
        node: String,
        /// All that the sender has [raised](crate::conditions::raise).
        conditions: Vec<Condition>,
    },
    /// A meta leader renews its limit on the room that it may promise. Servers only. Answered by `Room` or `NotYet`.
    ClaimRoom(RoomClaim),
    /// Asks what this volume must know of the rollbacks of up to [`MAX_CHAINS_ASKED`] chains. Servers and admins only.
    /// Answered by `Rollbacks`.
    Rollbacks(u32, Vec<ChainId>),
    /// The sender has served under this chain table, so a leader whose store lacks it must stop. Servers only. Answered by
    /// `Done`.
    ShowLineage(Lineage),
    /// As `Chains`, but only later versions than these are sent, and the manager waits up to [`CHAINS_WAIT`] for one.
    NewerChains(Vec<(ChainId, ChainVersion)>),
    /// From a meta server: what these chains may serve of this volume while they are unproven. Answered by `Settled`.
    Settled(u32, Vec<ChainId>),
}

/// A manager's answer. Each [`Request`] says which variants it can get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// Renews a storage server's lease, and lists its chains that have changed.
    Grant(Box<Grant>),
    /// This other incarnation holds the server's name. Send it as `Heartbeat::replaces` from now on.
    NameInUse(u64),
    /// One page of changes to the chain table.
    Table(Box<Table>),
    /// The known meta servers: leaders first, the latest term first. Empty for a moment after the manager's own
    /// failover.
    Metas(Vec<MetaServer>),
    /// The state of the whole cluster.
    Status(Box<Status>),
    /// The request succeeded, and there is nothing to return.
    Done,
    /// This is the leader, but something must be committed first. Ask it again shortly.
    NotYet,
    /// This manager is a standby. Try another.
    NotLeader,
    /// Asking again will not help. The text is for the operator.
    Refused(String),
    /// The lineage recorded for a volume, or `None` if the volume has not been created.
    Volume(Option<Lineage>),
    /// The cluster's current era.
    Era(Era),
    /// A copy of the manager's store at one instant.
    Backup {
        /// The version of the records' encoding.
        format: u8,
        /// The store's records, encoded.
        records: Vec<Vec<u8>>,
        /// The volumes that the records name.
        volumes: Vec<u32>,
    },
    /// Answers a heartbeat while the chain table is being rebuilt. The next heartbeat should include each drive's
    /// chains and inventory.
    RebuildingTable,
    /// The current versions of the chains that were asked for.
    Chains(Vec<PackedChain>),
    /// Answers [`Request::CheckIn`].
    CheckInAck(CheckInAck),
    /// The cluster's format level. A node whose release does not know it must stop.
    FormatLevel(FormatLevel),
    /// The volume's chunks take more than the [`Usage::max_chunk_bytes`] that its leader has just announced.
    Overfull,
    /// Answers [`Request::ClaimRoom`].
    Room(Room),
    /// Answers [`Request::Rollbacks`].
    Rollbacks(Vec<ChainRollbacks>),
    /// Answers [`Request::Settled`]: each chain's version, and a revision of the volume. The members of that version have
    /// every write of the write epochs that had ended by then.
    Settled(Vec<(ChainId, ChainVersion, u64)>),
}

/// The kinds of server that elect a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceKind {
    /// The cluster's managers.
    Manager,
    /// One volume's meta servers.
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
    /// The host's address.
    pub address: IpAddr,
    /// How many servers it has tried and failed to reach.
    pub servers: u32,
    /// One of those servers.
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
    /// Whether it is a manager or a meta server.
    pub service: ServiceKind,
    /// The address that cannot be reached.
    pub address: SocketAddr,
    /// How many machines have reported it.
    pub machines: u32,
    /// One of those machines.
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

/// A whole chain, in the form in which drives store it. That is two fifths smaller than the [encoding](crate::encoding)
/// of messages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedChain(Bytes);

impl PackedChain {
    /// Encodes `chain`.
    pub fn new(chain: &Chain) -> Self {
        Self(postcard::to_stdvec(chain).expect("a chain can be encoded").into_boxed_slice().into())
    }

    /// Decodes the chain. `None` if the bytes are malformed or empty.
    pub fn unpack(&self) -> Option<Chain> {
        postcard::from_bytes(&self.0).ok()
    }

    /// The encoded length.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// A page of changes to the chain table, and the latest advice on where to put new data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// What to send as `since` next. Revisions stay valid when another manager takes over.
    pub revision: u64,
    /// Further pages are waiting.
    pub has_more: bool,
    /// Chains are numbered from zero up to this, and never go away. Zero until the cluster has formed.
    pub chain_count: u32,
    /// The chains that changed after `since`, except for those in `numbered`.
    pub chains: Vec<PackedChain>,
    /// Targets that are silent, nearly full or slow. New data should prefer chains that have none of them.
    /// Always the whole list, except for those in `numbered_advice`.
    pub avoid: Vec<TargetId>,
    /// The targets in `avoid` whose drive or link is slow. Reads should prefer other members too.
    pub slow: Vec<TargetId>,
    /// The cluster's capacity and free space.
    pub space: Space,
    /// The chains that have too few members to take writes because their other drives are full. Always the whole list.
    #[serde(default)]
    pub full_chains: Box<[ChainId]>,
    /// The ordinary chains that changed, for a caller that has asked for this form, unless the page is shorter without it.
    pub numbered: Option<Box<NumberedChains>>,
    /// Only with `numbered`, and only for a caller of protocol version 11 or later.
    pub numbered_advice: Option<Box<NumberedAdvice>>,
    /// Where large writes queue.
    #[serde(default)]
    pub link_queues: LinkQueues,
}

/// How the queues of large writes compare among the storage servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkQueues {
    /// Most servers have a queue, so a second copy of a late write would only lengthen it.
    pub is_saturated: bool,
    /// The servers whose queues are much longer than the median.
    pub overloaded: Vec<SocketAddr>,
}

/// The part of a [`Table`]'s advice that is in the compact form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedAdvice {
    /// More of [`Table::avoid`].
    pub avoid: NumberedTargets,
    /// More of [`Table::slow`].
    pub slow: NumberedTargets,
}

impl Table {
    /// About how many bytes the page's chains and advice take in a message.
    pub fn bytes(&self) -> usize {
        let numbered = self.numbered.iter().map(|chains| chains.bytes());
        let numbered =
            numbered.chain(self.numbered_advice.iter().map(|it| it.avoid.bytes() + it.slow.bytes()));
        let advice = size_of_val(&*self.avoid) + size_of_val(&*self.slow) + size_of_val(&*self.full_chains);
        let advice = advice + size_of_val(&*self.link_queues.overloaded);
        self.chains.iter().map(PackedChain::bytes).chain(numbered).sum::<usize>() + advice
    }
}

/// Room for files, counting one copy: what the chains can take before each has a full drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// How much file data the cluster can hold in all.
    pub capacity_bytes: u64,
    /// How much more it can hold.
    pub free_bytes: u64,
}

/// A meta server, as it announces itself to the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetaServer {
    /// The volume that it serves.
    pub volume: u32,
    /// The address at which it listens.
    pub address: SocketAddr,
    /// The term in which it leads its volume; none for a standby.
    pub term: Option<u64>,
    /// How full the volume is. `None` for a standby.
    pub usage: Option<Usage>,
    /// The clients' calls that it answers, averaged over about a second. Lease renewals and locks are not counted.
    pub calls_per_second: u64,
}

/// An operator's command to the manager.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Admin {
    /// Moves every copy elsewhere, without ever going below the full number of copies.
    Drain(Drives),
    /// Cancels a drain, so that the drives take copies again.
    Undrain(Drives),
    /// Declares drives that are down gone for good: their chains are rebuilt at once, and they leave the status.
    /// Refused while some chain can be recovered only from these drives.
    Forget(Drives),
    /// Declares the data of these chains lost. Every holder must be down or gone. This cannot be undone, and reads of
    /// the data fail from then on.
    Abandon(Vec<ChainId>),
    /// Takes the cluster to this era, unless it is there or further. Comes before a volume is restored.
    AdvanceEra(Era),
    /// Lets unproven chains serve from the replicas that are up. If those have all lost their last writes,
    /// acknowledged data is lost.
    Trust(Vec<ChainId>),
    /// Decides what becomes of chains that have lost writes, and ends their alert.
    Resolve(Vec<ChainId>, Resolution),
    /// Raises the format level to this one, for good. Refused unless every node is known to work at it.
    Finalise(FormatLevel),
    /// Brings chains back from whatever copies are up, even [`UnavailableChain::older_copies`]. The files that were written
    /// after those were provably current are in doubt.
    TrustOlderCopies(Vec<ChainId>),
    /// Makes clients ask meta before they use a chunk that one of these chains had at this version. A restore sends it for
    /// the chains on which it has found chunks in doubt.
    AnnounceDoubts(Vec<(ChainId, ChainVersion)>),
    /// Leaves a volume out of the status and of backups, until a meta leader next records its lineage.
    ForgetVolume(u32),
    /// Says that these silent servers are switched off, so that their chains cannot be serving without the manager.
    ConfirmOff(Vec<String>),
    /// Changes nothing, and is refused while some chain may be serving with no member that hears the manager. A restore
    /// sends it.
    ReachEveryChain,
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

/// A chain that, after an outage, served without writes that it had committed. A drive that returned later revealed the
/// loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolledBackChain {
    /// The chain's identifier.
    pub chain: ChainId,
    /// The drives that hold writes which the chain still lacks.
    pub preserved_on: Vec<Drives>,
}

/// A chain that serves nothing, because no drive that is up can prove that it has the last writes before an outage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenChain {
    /// The chain's identifier.
    pub chain: ChainId,
    /// The drive that the chain would serve from.
    pub survivor: Drives,
    /// The drives that may have later writes, and are down, hung or unable to join.
    #[serde(default)]
    pub waiting_for: Vec<Drives>,
    /// The survivor is known to have lost writes, or the chain committed some without it.
    #[serde(default)]
    pub is_behind: bool,
}

/// One drive of a server, or all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Drives {
    /// The server's name.
    pub server: String,
    /// The drive's number on the server, or `None` for all of its drives.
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

/// The leading manager's view of the cluster, which `catena status` shows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The address at which the leading manager listens.
    pub leader: String,
    /// The leading manager's term.
    pub term: u64,
    /// The bytes that the leading manager has sent since it started: leases, chain tables and the rest.
    pub sent_bytes: u64,
    /// The chain table's revision.
    pub revision: u64,
    /// The number of replicas that each chain should have.
    pub copies: u8,
    /// The fewest members with which a chain takes writes.
    pub min_copies: u8,
    /// The cluster's capacity and free space.
    pub space: Space,
    /// How many chains are in each state.
    pub chains: ChainHealth,
    /// Chains that serve nothing until one of their last holders returns.
    pub unavailable: Vec<UnavailableChain>,
    /// Chains that wait for their other holders, or for `catena trust`.
    pub unproven: Vec<UnprovenChain>,
    /// Chains that have lost acknowledged writes.
    pub rolled_back: Vec<RolledBackChain>,
    /// Chains that lack writes which only one drive had after an outage, and which may have been acknowledged.
    pub possibly_rolled_back: Vec<ChainId>,
    /// Chains that an operator has declared lost. No other count includes them.
    pub abandoned: Vec<ChainId>,
    /// The repairs, drains and rebalancing that are under way.
    pub activities: Vec<Activity>,
    /// The storage servers and their drives.
    pub servers: Vec<ServerStatus>,
    /// The meta servers of all volumes.
    pub metas: Vec<MetaServer>,
    /// Managers and meta servers that some nodes cannot reach. Each of these is in `warnings` too.
    pub unreachable: Vec<Unreachable>,
    /// Hosts that cannot reach some storage servers. The first few of these are in `warnings` too.
    pub partitioned_hosts: Vec<PartitionedHost>,
    /// The files with the most traffic, the busiest first.
    pub file_traffic: Vec<FileTraffic>,
    /// Drives and links that are up, but delay calls.
    pub faulty_parts: Vec<FaultyPart>,
    /// Sentences for the operator: why the cluster has not formed, why evictions are on hold, and the like.
    pub warnings: Vec<String>,
    /// The format level, and the release of each node.
    pub releases: Releases,
    /// The numbers of all volumes, whether or not a meta server runs for them.
    #[serde(default)]
    pub recorded_volumes: Vec<u32>,
    /// The names of the servers that have not returned from what may have been a power cut, and that no chain can yet do
    /// without. A new meta server waits for them, since they may be the only witnesses of its volume's last change.
    #[serde(default)]
    pub awaited_servers: Vec<String>,
    /// What the nodes report as wrong. Each text is in `warnings` too. [`Self::conditions`] has the whole list.
    #[serde(default)]
    pub node_conditions: Vec<Condition>,
    /// Those of `possibly_rolled_back` whose drive with such writes is left untouched until the operator decides.
    #[serde(default)]
    pub possibly_diverged: Vec<RolledBackChain>,
}

impl Status {
    /// The chains with a copy that waits for the operator to merge or discard it.
    pub fn diverged(&self) -> impl Iterator<Item = &RolledBackChain> {
        self.rolled_back.iter().chain(&self.possibly_diverged).filter(|chain| !chain.preserved_on.is_empty())
    }

    /// The cluster has formed, and every chain has all its copies on servers that answer.
    pub fn is_fully_replicated(&self) -> bool {
        self.chains.total > 0 && self.chains.healthy == self.chains.total
    }

    /// The addresses of a volume's meta servers.
    pub fn metas_of(&self, volume: u32) -> Vec<SocketAddr> {
        self.metas.iter().filter(|meta| meta.volume == volume).map(|meta| meta.address).collect()
    }

    /// Finds a target and its server.
    pub fn drive(&self, id: TargetId) -> Option<(&ServerStatus, &TargetStatus)> {
        self.servers
            .iter()
            .find_map(|server| Some((server, server.targets.iter().find(|target| target.id == id)?)))
    }

    /// The drives of all servers.
    pub fn targets(&self) -> impl Iterator<Item = &TargetStatus> + Clone {
        self.servers.iter().flat_map(|server| &server.targets)
    }

    /// The usage of each volume that has a leader, as its latest leader reported it.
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

/// Chains by the number of members that answer. The last four add up to the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainHealth {
    /// All chains, except abandoned ones.
    pub total: u32,
    /// Fully replicated.
    pub healthy: u32,
    /// Short of copies, but taking writes.
    pub degraded: u32,
    /// Serving reads, but with too few copies to take writes.
    pub read_only: u32,
    /// Serving nothing.
    pub unavailable: u32,
}

/// A chain that has no member to serve it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnavailableChain {
    /// The chain's identifier.
    pub chain: ChainId,
    /// Any one of these targets would bring the chain back. If there are none, its data is lost.
    pub waiting_for: Vec<TargetId>,
    /// The drives that are up and have chunks of the chain, but may lack its later writes.
    #[serde(default)]
    pub older_copies: Vec<TargetId>,
}

/// Background work that is under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// Why copies are being made.
    pub kind: ActivityKind,
    /// The chains that are finished.
    pub chains_done: u32,
    /// The chains that still need a copy.
    pub chains_left: u32,
    /// At most this much remains to copy; a returning target needs only what it missed.
    pub bytes_left: u64,
    /// The recent rate of copying.
    pub bytes_per_second: u64,
    /// An estimate of the time to finish. `None` while nothing is being copied.
    pub seconds_left: Option<u64>,
}

/// The reasons for which the manager copies chains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActivityKind {
    /// To restore copies that were lost.
    Repair,
    /// To empty drives that are to be removed.
    Drain,
    /// To even out the drives' shares of the chains.
    Rebalance,
}

impl ActivityKind {
    /// Every variant, in order.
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

/// One storage server in the [`Status`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// The name under which the server registered.
    pub name: String,
    /// Its failure domain.
    pub domain: String,
    /// The address at which it listens.
    pub address: SocketAddr,
    /// Whether its heartbeats are arriving.
    pub up: bool,
    /// The time since its last heartbeat, or since this manager began to lead.
    pub silent_ms: u64,
    /// Its drives.
    pub targets: Vec<TargetStatus>,
}

/// One drive in the [`Status`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetStatus {
    /// The identity that the drive got when it was formatted.
    pub id: TargetId,
    /// The drive's number on its server.
    pub drive_number: u16,
    /// Whether the drive is in service, and if not, why.
    pub state: TargetState,
    /// Why it is failed, slow or partitioned; or what is wrong with a drive that is up.
    pub reason: Option<String>,
    /// It holds a chunk with a block of which no member has a good copy.
    pub has_lost_blocks: bool,
    /// The number of chains that it is a member of.
    pub chains: u32,
    /// The number of chains that it is the head of.
    pub heads: u32,
    /// The number of chains that it is joining.
    pub joining: u32,
    /// The bytes of its chunks, as of a few seconds ago.
    pub stored_bytes: u64,
    /// The drive's size.
    pub capacity_bytes: u64,
    /// The drive's unused space.
    pub free_bytes: u64,
    /// The running totals from its latest heartbeat.
    pub counters: Counters,
    /// How much each counter grew in a recent second.
    pub rates: Counters,
    /// It has been forgotten or replaced, and is not expected back. The previous release does not say.
    pub is_given_up: Option<bool>,
}

/// Adds up the [`TargetStatus::rates`] of some drives.
pub fn rates_of<'a>(targets: impl IntoIterator<Item = &'a TargetStatus>) -> Counters {
    targets.into_iter().fold(Counters::default(), |sum, target| sum.zip(target.rates, u64::saturating_add))
}

/// A drive's state, as the operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetState {
    /// In service.
    Up,
    /// The manager is getting no reports of it.
    Down,
    /// It has been taken out of service for a fault: see [`TargetStatus::reason`].
    Failed,
    /// A straggler: the drive, or its server's link, is persistently slower than its peers. It is being replaced.
    Slow,
    /// It reaches the manager, but not some of its neighbours.
    Partitioned,
    /// Its copies are being moved to other drives.
    Draining,
    /// In no chain any more, and safe to remove.
    Drained,
}

impl TargetState {
    /// Every variant, in order.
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
