//! What is said on a lane to a storage server: a [`Request`], then its [`Response`].

use std::net::SocketAddr;

use catena_types::heartbeat::BayInfo;
use catena_types::{BLOCK_BYTES, ChainId, ChainVersion, ChunkId, Refusal, TargetId, Version, Write};
use serde::{Deserialize, Serialize};

/// The most identifiers in one [`Response::Listed`].
pub const MAX_LISTED: u32 = 16_384;

/// One target's copy of a chain, at the version that the sender believes to be current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub chain: ChainId,
    pub version: ChainVersion,
    pub target: TargetId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To any member. Answered with `Data`, `Unchanged` or `Refused`.
    Read(Read),
    /// To the head, or to another member, which passes it on; and followed by a patch's bytes, with one checksum for each of their block pieces.
    /// The server consumes the bytes even if it refuses. Answered with `Written` or `Refused`.
    Write { route: Route, write: Write, checksums: Vec<u32> },
    /// To any member, from servers and admins only: the live chunks above `after`, in order, fences among
    /// them. Answered with `Listed`, which is empty only at the end, or `Refused`.
    List { route: Route, after: Option<ChunkId>, limit: u32 },
    /// From servers only. One message of the chain protocol follows, as a header of its own.
    Peer,
    /// Answered with `Pong`, touching no drive. Shows that a server that went silent is back.
    Ping,
    /// Like `Read`, but answered with `Overloaded` if the server is sending to more than `max_readers` readers.
    ReadUnlessOverloaded { read: Read, max_readers: u32 },
    /// To any member, from admins only: a page of its own copies above `after`. Answered with `Inspected` or `Refused`.
    Inspect { route: Route, after: Option<ChunkId>, reads_data: bool },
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub route: Route,
    pub chunk: ChunkId,
    pub offset: u32,
    pub length: u32,
    /// The reader holds this version, and wants no bytes if it is still the current one.
    pub cached_version: Option<Version>,
    /// Bytes from this replica failed their checksums. It must check its copy before it sends any, and if
    /// that is damaged, refuse with `Corrupt` and repair it.
    pub verify: bool,
    /// Others are writing the file, and the reader has asked for this range before.
    pub is_hot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// Followed by `length` bytes.
    Data(Data),
    Unchanged,
    Written {
        version: Version,
    },
    Listed(Vec<ChunkId>),
    Pong,
    Refused(Refusal),
    /// With the number of readers that it is sending to.
    Overloaded(u32),
    Inspected(Inspection),
    /// The drive that was added or removed, if there was one; or why that was refused.
    Bay(Result<Option<BayInfo>, String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    pub copies: Vec<ChunkCopy>,
    /// Where to go on. Nothing at the end.
    pub continue_after: Option<ChunkId>,
}

/// One member's committed version of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkCopy {
    pub chunk: ChunkId,
    pub version: Version,
    pub length: u32,
    /// Of its blocks' checksums.
    pub digest: u32,
    pub condition: CopyCondition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyCondition {
    /// Or its bytes were not read.
    Intact,
    Repaired,
    /// It has a bad block that no member can supply.
    Corrupt,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Data {
    pub version: Version,
    pub chunk_length: u32,
    /// With `length`, exactly the [`Read::span`] of the request.
    pub offset: u32,
    pub length: u32,
    /// One for each block that is sent.
    pub checksums: Vec<u32>,
    /// How many other requests the target had in progress.
    pub queue_depth: u32,
    /// The bytes were in the server's memory.
    pub was_cached: bool,
    /// The socket borrows the bytes from the server's memory, which the server can reuse only once the reader has sent
    /// another request. A reader that has none should send [`Request::Ack`].
    pub wants_ack: bool,
}

impl Request {
    pub fn route(&self) -> Option<Route> {
        match self {
            Self::Read(Read { route, .. }) | Self::Write { route, .. } | Self::List { route, .. } => {
                Some(*route)
            }
            Self::Inspect { route, .. } => Some(*route),
            Self::ReadUnlessOverloaded { read, .. } => Some(read.route),
            Self::Ack => None,
            Self::Peer | Self::Ping | Self::Probe { .. } | Self::AddDrive(_) | Self::RemoveDrive(_) => None,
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
