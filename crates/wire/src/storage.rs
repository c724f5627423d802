//! The messages on a lane to a storage server: a [`Request`], then its [`Response`].

use std::net::SocketAddr;
use std::time::Duration;

use catena_types::extension::Token;
use catena_types::heartbeat::{BayInfo, NextGroup, TermPosition};
use catena_types::{
    BLOCK_BYTES, ChainId, ChainVersion, CheckKind, Checks, ChunkId, InodeRanges, Payload, Refusal, TargetId,
    Version, Write,
};
use serde::{Deserialize, Serialize};

/// The most identifiers in one [`Response::Listed`].
pub const MAX_LISTED: u32 = 16_384;
/// The most parts in a [`Request::WriteEach`] or a [`Request::ListEach`].
pub const MAX_TOGETHER: usize = 64;
/// The most identifiers for one chain in a [`Response::EachListed`].
pub const MAX_LISTED_FOR_EACH: u32 = 512;

/// One target's copy of a chain, at the version that the sender believes to be current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The chain that stores the chunk.
    pub chain: ChainId,
    /// The chain version that the sender knows. A replica refuses a version that is out of date.
    pub version: ChainVersion,
    /// The member that should serve the request.
    pub target: TargetId,
}

/// The header that starts each exchange on a lane to a storage server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Reads part of a chunk from any member. Answered with `Data`, `Unchanged` or `Refused`.
    Read(Read),
    /// Changes a chunk. It goes to the head, or to another member, which passes it on. A patch's bytes follow, and the
    /// server consumes them even if it refuses. Answered with `Written` or `Refused`.
    Write {
        /// The replica that the request is for.
        route: Route,
        /// The chunk, and the change to make to it.
        write: Write,
        /// Before format level 5, a CRC in place of each of the `checks`.
        checksums: Vec<u32>,
        /// One bound [check](Checks) for each part of the patch's bytes that lies in one block.
        #[serde(default)]
        checks: Vec<u64>,
    },
    /// Lists a chain's live chunks in order, including fences. To any member, from servers and admins only. Answered
    /// with `Listed`, which is empty only at the end, or `Refused`.
    List {
        /// The replica that the request is for.
        route: Route,
        /// Only chunks with a higher identifier are returned. `None` starts at the first.
        after: Option<ChunkId>,
        /// The maximum number of chunks to list: see also [`MAX_LISTED`].
        limit: u32,
    },
    /// From servers only. One message of the chain protocol follows, as a header of its own.
    Peer,
    /// Answered with `Pong`, touching no drive. Shows that a server that went silent is back.
    Ping,
    /// Like `Read`, but a busy server answers `Overloaded`, so that the reader can try another member.
    ReadUnlessOverloaded {
        /// The read to serve.
        read: Read,
        /// The server counts as overloaded if it is sending to more readers than this.
        max_readers: u32,
        /// If the first block is being sent to more readers than this, the answer is [`Response::Crowded`].
        max_fellow_readers: Option<u32>,
    },
    /// Describes a page of one member's own copies. From admins, and from servers without `reads_data`.
    /// Answered with `Inspected` or `Refused`.
    Inspect {
        /// The replica that the request is for.
        route: Route,
        /// Only chunks with a higher identifier are returned. `None` starts at the first.
        after: Option<ChunkId>,
        /// The member also reads each chunk, verifies its checksums, and repairs what it can.
        reads_data: bool,
    },
    /// From admins only: open the drive in this directory of the server. Answered with `Bay`.
    AddDrive(String),
    /// From admins only: close the drive with this number. Answered with `Bay`.
    RemoveDrive(u16),
    /// From servers only, to measure the network. Fixed amounts of filler follow in both directions.
    Probe {
        /// The address at which the sender listens.
        sender: SocketAddr,
    },
    /// The sender has taken all the bytes of the last answer out of its socket: see [`Data::wants_ack`]. Not answered.
    Ack,
    /// From servers only, for a repair. Reads what a drive stores, whatever its part in the chain: it needs no lease,
    /// and never waits for a write. It gets `read.cached_version` if the drive has that, and else the committed
    /// version. With no `cached_version` it gets the staged version. Answered with `Data`, in which a block that is
    /// corrupt there fails its checksum, or with `Refused`.
    ReadStored(Read),
    /// From servers only. Saves the position of a volume's log on one drive. Answered with that drive's `Positions` once
    /// the new one is durable, or with `Refused`.
    RecordPosition {
        /// The volume's number.
        volume: u16,
        /// What its leader has made durable in its store.
        position: TermPosition,
        /// Without it, as in the previous release, any drive will do, and the answer is `PositionRecorded`.
        target: Option<TargetId>,
        /// The witnesses have vouched for the sender's log, so the position covers whatever this drive missed.
        #[serde(default)]
        is_latest: bool,
    },
    /// From servers only. Asks what the drives have recorded for this volume. Answered with `Positions`.
    Positions(u16),
    /// As `Positions`, for one drive. Refused if that drive is not open.
    DrivePositions {
        /// The volume's number.
        volume: u16,
        /// The drive.
        target: TargetId,
    },
    /// As `Peer`, for a write whose bytes come before their message, because they are still arriving at the sender.
    PeerBytes,
    /// From servers only. Up to [`MAX_TOGETHER`] deletions and fences, on chains that one drive heads. Answered with
    /// `EachWritten`.
    WriteEach(Vec<(Route, Write)>),
    /// From servers only. Lists some files' live chunks on up to [`MAX_TOGETHER`] chains of one drive. Answered with
    /// `EachListed`. A chain's page is its last if it is shorter than `limit`.
    ListEach {
        /// Each replica, with the chunk after which its page starts.
        chains: Vec<(Route, Option<ChunkId>)>,
        /// The files whose chunks are wanted.
        inodes: InodeRanges,
        /// For each chain. At most [`MAX_LISTED_FOR_EACH`].
        limit: u32,
    },
    /// Asks a [referee](catena_types::extension) to extend a host's leases. Answered with `Extended` or `Refused`.
    ExtendLeases {
        /// The replica that the request is for.
        route: Route,
        /// The volume's number.
        volume: u16,
        /// From the host's last poll.
        token: Token,
    },
    /// From servers and admins only. Has a referee refuse lower tokens. Answered with `ExtensionsEnded` or `Refused`.
    RevokeTokens {
        /// The replica that the request is for.
        route: Route,
        /// The volume's number.
        volume: u16,
        /// The lowest token that stays valid.
        below: Token,
    },
    /// From servers only. As `RecordPosition`, but the drive also saves the group that follows the position. After a refusal,
    /// the drive may still take a `RecordPosition`.
    RecordNextGroup {
        /// The volume's number.
        volume: u16,
        /// The drive, which must have a position of the same term already.
        target: TargetId,
        /// The group, with the position.
        group: NextGroup,
    },
}

/// A request for a range of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The replica that the request is for.
    pub route: Route,
    /// The chunk's identifier.
    pub chunk: ChunkId,
    /// The first byte wanted, counted from the start of the chunk.
    pub offset: u32,
    /// The number of bytes wanted. The server sends whole blocks: see [`Read::span`].
    pub length: u32,
    /// The reader holds this version, and wants no bytes if it is still the current one.
    pub cached_version: Option<Version>,
    /// Bytes from this replica failed their checksums at the reader. The replica must check its copy before it sends
    /// any more. If the copy is damaged, it refuses with `Corrupt` and repairs it.
    pub verify: bool,
    /// Others are writing the file, and the reader has asked for this range before.
    pub is_hot: bool,
    /// The reader needs only the acknowledged writes. If the chain withholds reads, meta has said that the members of this
    /// version have every write to the chunk.
    #[serde(default)]
    pub is_settled: bool,
}

/// The header that answers a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The result of a read. [`Data::length`] bytes follow.
    Data(Data),
    /// The reader's [`Read::cached_version`] is still current, so no bytes follow.
    Unchanged,
    /// The write is committed.
    Written {
        /// The chunk's version after the write.
        version: Version,
    },
    /// One page of a chain's chunks, in order.
    Listed(Vec<ChunkId>),
    /// Answers a `Ping`.
    Pong,
    /// The request failed. The refusal says whether and where to retry.
    Refused(Refusal),
    /// The read was not served, because the server is sending to this many readers.
    Overloaded(u32),
    /// Answers `Inspect`.
    Inspected(Inspection),
    /// The drive that was added or removed, if there was one; or why that was refused.
    Bay(Result<Option<BayInfo>, String>),
    /// Answers a `RecordPosition` that names no drive.
    PositionRecorded,
    /// Answers `Positions`, `DrivePositions` and `RecordPosition`.
    Positions(Positions),
    /// The read was not served, because the server is sending the same bytes to many readers.
    Crowded,
    /// Answers `WriteEach`, in its order.
    EachWritten(Vec<Result<Version, Refusal>>),
    /// Answers `ListEach`, in its order.
    EachListed(Vec<Result<Vec<ChunkId>, Refusal>>),
    /// Answers `ExtendLeases`. False if the token is revoked.
    Extended(bool),
    /// Lower tokens are revoked, and their extensions have ended.
    ExtensionsEnded(Token),
}

/// How many servers, at the least, record each position of a volume that has yet to name its witnesses.
pub const WITNESSES: usize = 2;

/// A witness is *absent* once the manager has not heard its server for this long. The server can tell that itself.
pub const ABSENT_AFTER: Duration = Duration::from_secs(5);
/// A meta leader relies on an absence for this long after it asked the manager.
pub const ABSENCE_HOLDS_FOR: Duration = Duration::from_millis(1500);

/// What one server's drives have recorded of one volume's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions {
    /// The last position of each recent term, on each drive.
    pub terms: Vec<TermPosition>,
    /// For a server, false if one of its drives is not open. For one drive, false if it has been [absent](ABSENT_AFTER)
    /// since it last had the latest position, so that a leader may have gone on without it.
    pub is_complete: bool,
    /// The drive's latest group. An answer to `RecordNextGroup`, or for a whole server, has none.
    pub next_group: Option<NextGroup>,
}

/// One page of a member's copies, for comparison with the other members'.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    /// The live chunks, in order.
    pub copies: Vec<ChunkCopy>,
    /// The `after` of the next request, or `None` at the end.
    pub continue_after: Option<ChunkId>,
}

/// One member's committed version of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkCopy {
    /// The chunk's identifier.
    pub chunk: ChunkId,
    /// The version that this member has committed.
    pub version: Version,
    /// The chunk's length in bytes.
    pub length: u32,
    /// A checksum of the chunk's checks. Only those of one `check_kind` can be compared.
    pub digest: u32,
    /// What verifying the bytes showed.
    pub condition: CopyCondition,
    /// How this copy is checked.
    #[serde(default)]
    pub check_kind: CheckKind,
    /// For a chunk that holds data.
    pub in_place_change: Option<catena_types::InPlaceChange>,
    /// For a fence. The previous release does not say.
    pub fence: Option<catena_types::Epoch>,
}

/// Whether a copy's bytes match their checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyCondition {
    /// Every block matched, or the bytes were not read.
    Intact,
    /// A block was bad, and has been rewritten from another member.
    Repaired,
    /// It has a bad block that no member can supply.
    Corrupt,
}

/// Describes the bytes that follow in answer to a [`Read`].
#[derive(Clone, Debug, PartialEq, Eq, Default, Serialize, Deserialize)]
pub struct Data {
    /// The version of the chunk that the bytes come from.
    pub version: Version,
    /// The length of the whole chunk at that version.
    pub chunk_length: u32,
    /// Where in the chunk the bytes start. With `length`, exactly the [`Read::span`] of the request.
    pub offset: u32,
    /// The number of bytes that follow.
    pub length: u32,
    /// In place of `checks`, if the copy still has CRCs.
    pub checksums: Vec<u32>,
    /// How many other requests the target had in progress.
    pub queue_depth: u32,
    /// The bytes were in the server's memory.
    pub was_cached: bool,
    /// The socket borrows the bytes from the server's memory, which the server can reuse only once the reader has sent
    /// another request. A reader that has none should send [`Request::Ack`].
    pub wants_ack: bool,
    /// One bound [check](Checks) for each block that is sent.
    #[serde(default)]
    pub checks: Vec<u64>,
    /// The version's history, in answer to [`Request::ReadStored`] only.
    #[serde(default)]
    pub overwrites: Vec<catena_types::Overwrite>,
    /// The most other readers that a reader of the first block has met at this server, since the block was cached.
    #[serde(default)]
    pub fellow_readers: u32,
}

impl Data {
    /// Puts the checks in the field for their kind.
    pub fn with_checks(self, checks: Checks) -> Self {
        let (checksums, checks) = checks.into_fields();
        Self { checksums, checks, ..self }
    }

    /// Removes the checks, of whichever kind.
    pub fn take_checks(&mut self) -> Checks {
        Checks::from_fields(std::mem::take(&mut self.checksums), std::mem::take(&mut self.checks))
    }
}

impl Request {
    /// The header for a write of `payload`.
    pub fn write(route: Route, write: Write, payload: &Payload, kind: CheckKind) -> Self {
        let (checksums, checks) = payload.checks(kind, write.chunk).into_fields();
        Self::Write { route, write, checksums, checks }
    }

    /// The replica that the request is for, or `None` if it is for the server as a whole.
    pub fn route(&self) -> Option<Route> {
        match self {
            Self::Read(Read { route, .. }) | Self::Write { route, .. } | Self::List { route, .. } => {
                Some(*route)
            }
            Self::Inspect { route, .. } => Some(*route),
            Self::ExtendLeases { route, .. } | Self::RevokeTokens { route, .. } => Some(*route),
            Self::ReadUnlessOverloaded { read, .. } | Self::ReadStored(read) => Some(read.route),
            Self::Ack | Self::RecordPosition { .. } | Self::Positions(_) | Self::DrivePositions { .. } => {
                None
            }
            Self::Peer | Self::PeerBytes | Self::RecordNextGroup { .. } => None,
            Self::Ping | Self::Probe { .. } | Self::AddDrive(_) | Self::RemoveDrive(_) => None,
            Self::WriteEach(_) | Self::ListEach { .. } => None,
        }
    }
}

impl Read {
    /// The offset and length of what is sent: the range asked for, widened to whole blocks so that it can
    /// be checked, and clipped to the chunk. Nothing is sent if the chunk holds none of the range.
    pub fn span(&self, chunk_length: u32) -> (u32, u32) {
        let start = self.offset - self.offset % BLOCK_BYTES;
        if self.length == 0 || self.offset >= chunk_length {
            return (start, 0);
        }
        let end = (u64::from(self.offset) + u64::from(self.length)).next_multiple_of(BLOCK_BYTES.into());
        (start, end.min(chunk_length.into()) as u32 - start)
    }
}
