//! The conversation between a client and the leader of a volume.
//!
//! # Sessions
//!
//! A client has one durable session with each volume that it uses. It sends [`Join`], then keeps one
//! [`Poll`] in flight for ever. Its leases may be relied on until [`SESSION_LEASE`] after it *sent* the
//! last poll or join that succeeded; past that it stalls, and drops nothing. A read from chains checks
//! its lease again *after* the bytes arrive.
//!
//! Any request may be answered with [`Error::Rejoin`]: there is a new leader, or the client was silent for
//! too long. The client stops adopting nodes with a serial below that floor, drops its `Cached` leases on
//! directories, *then* lists what it holds in a `Join`, and retries its calls. Others wait for that, so a
//! client whose poll is overdue looks for a new leader at once, even when it is idle.
//!
//! # Leases
//!
//! Every [`InodeInfo`] that meta sends makes a *hold*, which keeps the inode alive, as an open file needs.
//! A hold may carry two independent rights: *names* ([`InodeInfo::names`]) and a [`LeaseMode`]. Meta changes nothing
//! that a lease covers until its holder has answered a [`Recall`], **even for the holder's own call**. So
//! a client never needs to patch its caches after a mutation, but it must answer recalls while its
//! calls are waiting. It may save the recall's round trip by sending [`Call::releases`].
//!
//! Replies and recalls overtake each other, so each has a [`Serial`]. A client keeps the highest that it
//! has seen for each inode (after forgetting the inode, for as long as a call sent earlier is in flight).
//! A node with a lower serial answers the call that asked, but grants nothing: ask again if a lease was
//! needed. A node only adds rights; only a [`Release`] or a [`Commit`] gives them up.
//!
//! # Retries
//!
//! A [`Call`] is retried unchanged (but for `join_serial` and `oldest_in_flight`) until it gets an answer other than
//! `NotLeader`, `Rejoin` or `Busy`. It takes effect once, and is durable before it is answered. A call may
//! wait for long, behind a dead client's lease: polls, not timeouts, tell whether the leader is alive.
//!
//! The exceptions are [`Operation::OrderAppend`] and `OrderDirectAppend`, which are answered before they are durable. The client keeps the record,
//! and counts the call as in flight, until it hears that it is; meanwhile every `Join` lists it.
//!
//! Meta sets owners and inherits groups. Checking permissions is the client's job.

mod error;
mod inode;
mod lease;
mod requester;
mod usage;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use catena_types::{ChainId, ChunkId, ClientId, Epoch, InodeId, Layout, Place, Run, Stripe, Write};
pub use error::Error;
pub use inode::*;
pub use lease::*;
pub use requester::*;
use serde::{Deserialize, Serialize};
pub use usage::*;

use crate::manager::ServiceKind;
use crate::storage;
use crate::{CheckIn, CheckInAck, Elected, Service};

pub const SESSION_LEASE: Duration = Duration::from_secs(10);
/// A poll with nothing to report is answered after this long.
pub const POLL_WAIT: Duration = Duration::from_millis(400);
/// Set in the identity of a mount. Meta counts mounts' sessions apart, so that other clients cannot crowd them out.
pub const MOUNT_BIT: u64 = 1 << 62;
/// The most that [`Operation::Append`] takes. A longer append needs [`Operation::OrderDirectAppend`].
pub const MAX_APPEND_BYTES: usize = 1 << 20;
/// The most that [`Operation::OrderDirectAppend`] takes.
pub const MAX_DIRECT_APPEND_BYTES: u64 = 16 << 20;
/// The most that one [`Operation::Reserve`] covers.
pub const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// The most claims or releases to put in one request.
pub const MAX_PAGE_ITEMS: usize = 16_384;

/// Marks the meta [`Service`].
pub struct Meta;

impl Service for Meta {
    const NAME: &'static str = "meta";
    const MAX_FRAME_BYTES: usize = 16 << 20;

    type Request = Request;
    type Response = Response;
    type Message = ();

    fn is_not_leader(response: &Response) -> bool {
        matches!(response, Err(Error::NotLeader))
    }
}

impl Elected for Meta {
    const KIND: ServiceKind = ServiceKind::Meta;

    fn check_in(check_in: CheckIn) -> Request {
        Request::CheckIn(check_in)
    }

    fn check_in_ack(response: Response) -> Option<CheckInAck> {
        if let Ok(Reply::CheckInAck(check_in_ack)) = response { Some(check_in_ack) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Reply::Joined`].
    Join(Join),
    /// Answered with [`Reply::Notices`].
    Poll(Poll),
    Call(Call),
    /// Answered with [`Reply::Usage`]. Needs no session.
    Usage,
    /// Names the files with a chunk on any of these chains. Answered with [`Reply::FilesOnChains`]. Needs no session.
    FilesOnChains {
        chains: Vec<ChainId>,
        after: Option<SearchCursor>,
    },
    /// For admins. Answered with [`Reply::Usage`] once it is durable.
    SetQuota(Vec<QuotaLimit>),
    /// For admins. Reads the volume's log from this segment. Answered with [`Reply::Backup`].
    Backup {
        from: u64,
    },
    /// For admins. Lets the volume delete the chunks that were written after the backup that it came from.
    FinishRestore,
    /// For admins and servers. Searches for the names of these files. Answered with [`Reply::Paths`].
    Paths {
        inodes: Vec<InodeId>,
        after: Option<SearchCursor>,
    },
    /// For admins. Answered with [`Reply::Layout`], and recalls nothing.
    Layout(InodeId),
    /// Answered with [`Reply::CheckInAck`], by standbys too. Needs no session.
    CheckIn(CheckIn),
    /// Passes a write on to a chain's head, which the client cannot reach. Without a write, pings the head. Answered
    /// with [`Reply::Relayed`]. Needs no session.
    Relay {
        route: storage::Route,
        write: Option<RelayedWrite>,
    },
    /// Reads part of a chunk for a writer that cannot reach its chain. Answered with [`Reply::RelayedBytes`], or with
    /// [`Error::Damaged`] if the chunk is missing or corrupt. Needs no session.
    RelayRead {
        chain: ChainId,
        chunk: ChunkId,
        range: Range<u32>,
    },
}

/// What a client would have sent to a storage server as [`storage::Request::Write`]. It must be a patch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedWrite {
    pub write: Write,
    pub checksums: Vec<u32>,
    pub bytes: Bytes,
}

pub type Response = Result<Reply, Error>;

/// Opens or resumes a session. Safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub client: ClientId,
    /// The floor from [`Error::Rejoin`], or `None` for a session that has never been joined.
    pub floor: Option<Serial>,
    /// Every inode that the client has open, locked, or holds a right on.
    pub claims: Vec<Claim>,
    /// Every record that the client keeps, each file's in the order of their serials.
    pub appends: Vec<PendingAppend>,
    /// False if another page follows. Polls and calls are refused until the last.
    pub is_last_page: bool,
}

/// A record that was [`Ordered`], and is not known to be durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingAppend {
    pub inode: InodeId,
    /// Of the call that brought it.
    pub sequence: u64,
    pub serial: Serial,
    pub bytes: Bytes,
    /// Set, and `bytes` empty, for a record of [`Operation::OrderDirectAppend`].
    pub direct_length: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    /// Goes into every poll and call.
    pub join_serial: Serial,
    /// The session was silent past its lease. Every right to names and every `Cached` or `SharedRead`
    /// lease is void, with all that was cached under it. Holds, write leases and locks stand unless `lost`.
    pub expired: bool,
    /// Claimed inodes that are gone, or whose claimed write lease or locks the session no longer has. Every
    /// right on them is void. Buffered writes are lost and descriptors give `EIO`, unless a `Commit` in flight
    /// gave the lease up: its retry then succeeds.
    pub lost: Vec<InodeId>,
    /// Those of `lost` whose locks are gone. The locks on the others stand.
    pub unlocked: Vec<InodeId>,
}

/// Renews the session, and waits for notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    pub client: ClientId,
    pub join_serial: Serial,
    /// The serial of the last notice received, or zero. Later ones are sent, again if need be.
    pub received: Serial,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub client: ClientId,
    pub join_serial: Serial,
    /// Counts the session's calls, from 1.
    pub sequence: u64,
    /// The lowest sequence number that is still in flight. Meta forgets and refuses those below it.
    pub oldest_in_flight: u64,
    /// Applied at once, before the operation.
    pub releases: Vec<Release>,
    pub operation: Operation,
}

/// Unless it says otherwise, an operation is answered with [`Reply::Done`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Only carries [`Call::releases`].
    Release,
    /// Answers a [`Notice::QuerySize`] with the size and time that the owner's own `stat` would give now, or
    /// with `None` if the client has nothing newer than meta has.
    ReportSize {
        inode: InodeId,
        query: Serial,
        size_and_time: Option<(u64, Timestamp)>,
    },
    /// Ends the session, giving up everything. Write leases that are still held count as abandoned.
    Leave,

    /// Answered with [`Reply::InodeInfo`], or [`Reply::Volume`] where another volume is grafted. `..` is allowed.
    Lookup {
        parent: InodeId,
        name: Name,
        want: Want,
    },
    /// As `Lookup` for [`Want::Name`], but a node is answered with [`Reply::Found`]. If its entry has the cookie
    /// `expected_cookie`, the client is going through the directory in order, and gets up to `ahead` of the next entries.
    /// Otherwise it may get as many from the cookie `scan_cursor` on.
    LookupWithPrefetch {
        parent: InodeId,
        name: Name,
        expected_cookie: u64,
        ahead: u32,
        scan_cursor: Option<u64>,
    },
    /// Answered with [`Reply::InodeInfo`]. An unlinked inode is found while anyone holds it and for a moment
    /// after; then it is [`Error::Stale`], and an `open` should resolve its path again.
    Acquire {
        inode: InodeId,
        want: Want,
    },
    /// As `Acquire` for [`Want::Read`], before a read of a shared file that touches a hole or ends past the known size.
    /// It waits until the writes that others have buffered there are published, which `Acquire` does not.
    Locate {
        inode: InodeId,
        bytes: Range<u64>,
    },
    /// Fails with [`Error::NotFound`] unless each name, in its directory, leads to the inode.
    CheckNames {
        inode: InodeId,
        names: Vec<(InodeId, Name)>,
    },
    /// Answered with [`Reply::Listing`], from the first cookie above `after`.
    List {
        directory: InodeId,
        after: u64,
        limit: u32,
    },
    /// Answered with [`Reply::InodeInfo`], or for [`NewInode::renew_parent`] with [`Reply::Created`].
    Create {
        parent: InodeId,
        name: Name,
        inode: NewInode,
    },
    /// Answered with [`Reply::InodeInfo`].
    Link {
        inode: InodeId,
        parent: InodeId,
        name: Name,
    },
    /// `rmdir` if `directory`, else `unlink`. With `renew_parent` the answer is the parent's [`Reply::InodeInfo`], unless the
    /// parent has gone by the time of a retry.
    Remove {
        parent: InodeId,
        name: Name,
        directory: bool,
        renew_parent: bool,
        requester: Requester,
    },
    Rename {
        parent: InodeId,
        name: Name,
        new_parent: InodeId,
        new_name: Name,
        mode: RenameMode,
        requester: Requester,
    },
    /// Makes the root of another volume appear under this name, for good.
    Graft {
        parent: InodeId,
        name: Name,
        volume: VolumeId,
    },
    /// Answered with [`Reply::InodeInfo`], as for [`Want::Status`]. A change of size or of modification time
    /// recalls every mode; any other recalls names.
    SetAttributes {
        inode: InodeId,
        changes: AttributeChanges,
    },
    /// Answered with [`Reply::Bytes`].
    GetXattr {
        inode: InodeId,
        name: Name,
    },
    /// Answered with [`Reply::Names`].
    ListXattrs {
        inode: InodeId,
    },
    SetXattr {
        inode: InodeId,
        name: Name,
        value: Bytes,
        mode: XattrMode,
    },
    RemoveXattr {
        inode: InodeId,
        name: Name,
    },

    /// An owner publishes its writes. If it keeps the file and the volume limits its growth, the answer is a new
    /// [`Reply::QuotaGrant`].
    Commit(Commit),
    /// An owner makes the size of a file's only chunk durable while that chunk is still on its way.
    Propose {
        inode: InodeId,
        proposal: Proposal,
    },
    /// Comes before an owner's write that would take the file's allocated size past its [`InodeInfo::quota_grant`].
    /// Answered with [`Reply::QuotaGrant`], or [`Error::Recalled`] if the ownership has ended.
    RequestQuota {
        inode: InodeId,
        epoch: Epoch,
        allocated_bytes: u64,
    },
    /// Under [`LeaseMode::SharedWrite`], comes before a write that touches a hole or ends past the known size, and before
    /// the first overwrite of the chunk in which the file may end, which must not overtake an [`Self::OrderAppend`].
    /// Meta creates and binds the missing chunks. Answered with [`Reply::Reserved`], or promptly with
    /// [`Error::Recalled`] if the lease is recalled, so the client may keep its lease pinned meanwhile.
    /// A write that starts inside the file and ends past it gets [`Error::NeedsOwnership`].
    Reserve {
        inode: InodeId,
        epoch: Epoch,
        bytes: Range<u64>,
    },
    /// Under [`LeaseMode::SharedWrite`], sets the modification time. With `reserved`, the range of a reservation
    /// whose bytes are now all on their chains, it also grows the file over them; the `write` returns only
    /// after that. Without, it is sent after overwrites, by `fsync`, `close`, or the lease's release.
    FinishWrite {
        inode: InodeId,
        reserved: Option<Range<u64>>,
    },
    /// Under [`LeaseMode::SharedWrite`], asks for a *range lease*: the exclusive right to create the first hole among the
    /// chunks at `needed`, and the holes that follow it, up to `ahead` chunks further. The client may buffer its writes to
    /// them, and must `Publish` them before it gives up its mode. Answered with [`Reply::Leased`], or as `Reserve` is.
    LeaseRange {
        inode: InodeId,
        epoch: Epoch,
        needed: Range<u64>,
        ahead: u64,
    },
    Publish(Publication),
    /// Appends durably through meta's sequencer. Meant for a client that was granted `SharedWrite`, but it
    /// needs no lease, and the client must not pin one while it waits. Answered with [`Reply::Appended`].
    Append {
        inode: InodeId,
        bytes: Bytes,
    },
    /// As `Append`, but usually answered with [`Reply::Ordered`], as soon as the record has its place. Whoever
    /// asks for the file's size from then on waits until it is written. `oldest_pending` is the first record of this file
    /// that the client keeps: if one from there on has been lost, this call fails as that one did.
    OrderAppend {
        inode: InodeId,
        bytes: Bytes,
        oldest_pending: Option<Serial>,
    },
    /// As `OrderAppend`, for a record whose bytes the client writes to the chains itself. Answered with
    /// [`Reply::OrderedDirect`]. Later appends wait for the record, so the client must not give up on this call.
    OrderDirectAppend {
        inode: InodeId,
        length: u64,
        oldest_pending: Option<Serial>,
    },
    /// Follows the `OrderDirectAppend` with the sequence number `ordered_by`, and is repeated for as long as it is answered
    /// with [`Reply::Placed`]: the client writes the record there, and gives the placement's id and the result as
    /// its next `last_outcome`. The last answer is [`Reply::Appended`], or the reason why the record is lost. `stripe`
    /// offers healthy chains for new chunks. The client must not pin a lease meanwhile.
    PlaceDirectAppend {
        inode: InodeId,
        ordered_by: u64,
        stripe: Stripe,
        last_outcome: Option<(Serial, PlacementOutcome)>,
    },
    /// Waits until every record that has its place is durable. Fails if one of the client's, from `oldest_pending` on,
    /// has been lost.
    AwaitAppends {
        inode: InodeId,
        oldest_pending: Serial,
    },

    /// Takes, changes or drops a lock. A conflict is [`Error::WouldBlock`]: at once, or with `wait` after
    /// about a second, when the client checks for signals and calls again.
    Lock {
        inode: InodeId,
        lock: Lock,
        wait: bool,
    },
    /// Answered with [`Reply::Conflict`].
    TestLock {
        inode: InodeId,
        lock: Lock,
    },
}

impl Operation {
    /// The bytes of an append.
    pub fn record(&self) -> Option<&Bytes> {
        match self {
            Self::Append { bytes, .. } | Self::OrderAppend { bytes, .. } => Some(bytes),
            _ => None,
        }
    }
}

/// Publishes an owner's work in one durable step. An owner has one commit in flight for each file.
///
/// Every chunk in `bound` must have been acknowledged by its chain, and so must every byte below `size`
/// that the owner wants kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub inode: InodeId,
    /// [`Error::Revoked`] if this is not the current grant's.
    pub epoch: Epoch,
    /// Never lowers the size: only `SetAttributes` does.
    pub size: u64,
    /// See [`Attributes::gaps_end`].
    pub gaps_end: u64,
    /// The time of the last write, if there was one since the last commit.
    pub modified: Option<Timestamp>,
    /// The chunks created since the last commit, all of generation `epoch`. One may replace a chunk of an
    /// older generation, which meta then collects; but an index is bound only once in an epoch.
    pub bound: Layout,
    /// Index and chain of copies that lost a hedge or failed, and will never be bound. Meta collects them.
    pub discarded: Vec<(u64, ChainId)>,
    pub after: AfterCommit,
}

/// Returns leased chunks, and binds those that were written, in one durable step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub inode: InodeId,
    /// [`Error::Revoked`] if this is not the current grant's.
    pub epoch: Epoch,
    /// Chunk indexes, in order. No two ranges touch.
    pub returned: Vec<Range<u64>>,
    /// Those of the returned chunks that were written, all of generation `epoch` and acknowledged by their chains.
    pub bound: Layout,
    /// As in a [`Commit`].
    pub discarded: Vec<(u64, ChainId)>,
    /// The end of the last byte written to `bound`, or 0. The file grows to at least this size.
    pub size: u64,
    /// Where the highest write began that lay past the end of the file as the client knew it, or 0.
    pub gaps_end: u64,
}

/// The answer to [`Operation::LeaseRange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leased {
    /// Empty if there is no hole, or if meta declines: near a quota, or past the end of a file that has appends queued.
    pub indexes: Range<u64>,
    /// The needed chunks that are no holes. Overlay it on the leased layout.
    pub bound: Layout,
    pub size: u64,
}

/// The commit that an owner will make if its one write to `chain`, which creates a file's first chunk, lands. Once
/// both are acknowledged the file is durable: should the ownership end in any way but a commit that publishes, meta
/// looks for the chunk and publishes it by itself. Also a stored format.
///
/// The file must have no chunk, and be shorter than one. The owner sends no commit until it has the answer, and
/// its next one either abandons the file or binds the first chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub epoch: Epoch,
    pub chain: ChainId,
    pub size: u64,
    pub modified: Timestamp,
}

impl Proposal {
    pub fn place(&self) -> Place {
        Place { generation: self.epoch.0, chain: self.chain }
    }

    pub fn layout(&self) -> Layout {
        Layout::from_iter([Run::single(0, self.place())])
    }
}

/// What becomes of ownership after a commit. Once it has sent any but `Keep`, a client never adopts that
/// epoch again. Giving ownership up this way also answers a recall of the mode alone, unless `Cache` is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AfterCommit {
    Keep,
    /// Steps down to [`LeaseMode::Cached`], as the last `close` should. Times stay exactly as committed:
    /// `modified` is also the change time, unless that is already later.
    Cache,
    Release,
    /// Releases, when a chunk write may still land or has left bytes past `size`. Meta fences and tidies.
    Abandon,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Joined(Joined),
    Notices {
        /// In the order of their serials.
        notices: Vec<Notice>,
        /// The client should forget idle inodes beyond this many. A new leader must hear of every hold again.
        max_holds: u32,
    },
    InodeInfo(Box<InodeInfo>),
    /// Continue at this volume's root. A graft never changes, so this may be cached without a lease.
    Volume(VolumeId),
    Found(Box<Found>),
    Created(Box<Created>),
    Listing(Listing),
    Bytes(Bytes),
    Names(Vec<Name>),
    Reserved(Reserved),
    Leased(Leased),
    /// Where the record starts.
    Appended {
        offset: u64,
    },
    Ordered(Ordered),
    OrderedDirect {
        ordered: Ordered,
        /// It is this, and not the record's serial, that must not be below the client's floor.
        as_of: Serial,
        /// Otherwise the append returns only once it is durable, because an overwrite could overtake it.
        may_return: bool,
    },
    Placed(Placement),
    Conflict(Option<Lock>),
    Usage(Usage),
    CheckInAck(CheckInAck),
    /// The storage server's answer. If there is none, the write may yet take effect.
    Relayed(Option<storage::Response>),
    /// Fewer than were asked for, if the chunk ends sooner.
    RelayedBytes(Bytes),
    /// Paths from the volume's root. Ask again from `next`, if there is one.
    FilesOnChains {
        paths: Vec<Name>,
        next: Option<SearchCursor>,
    },
    /// Replaces [`InodeInfo::quota_grant`].
    QuotaGrant(u64),
    Backup(BackupPage),
    /// As `FilesOnChains`.
    Paths {
        paths: Vec<(InodeId, Name)>,
        next: Option<SearchCursor>,
    },
    /// As last published.
    Layout {
        size: u64,
        layout: Layout,
        is_being_written: bool,
    },
}

/// Also a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPage {
    pub lineage_id: u64,
    /// Whatever was done under this epoch or an earlier one was durable before the page was read.
    pub epoch: Epoch,
    pub segments: Vec<Bytes>,
    /// Where to go on, unless the log ended here.
    pub next: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ordered {
    /// The record's place. If it is below the client's floor it counts for nothing, and the call is retried.
    pub serial: Serial,
    /// The client's records from `oldest_pending` up to this one are durable.
    pub durable_below: Serial,
}

/// Where a client is to write a record that it appends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Tells it from the record's earlier and later placements.
    pub id: Serial,
    /// To write under.
    pub epoch: Epoch,
    pub offset: u64,
    /// Every chunk that the record touches.
    pub chunks: Layout,
    /// Those that exist for certain. The others are created by whichever writer comes first.
    pub bound: Layout,
}

/// What came of writing a record to its [`Placement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementOutcome {
    /// Every byte is on its chain. With `has_unhealthy_chain`, one of those looks unhealthy, and later chunks should avoid it.
    Written { has_unhealthy_chain: bool },
    /// Some bytes may be missing, or may yet land. The client wants another placement.
    Retry,
    /// The same, but the client will not try again. The record is lost, with its writer's later ones.
    Refused { is_full: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Created {
    pub info: InodeInfo,
    pub parent: InodeInfo,
    /// The highest cookie in the parent, and the highest of an entry with another name.
    pub newest_cookie: u64,
    pub newest_other_cookie: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub info: InodeInfo,
    pub following: Vec<(Name, InodeInfo)>,
    /// The cookie that a walk in order would come to next, or zero.
    pub next: u64,
    /// Where the sweep goes on, if the entries are from it.
    pub scan_cursor: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserved {
    /// Covers at least the write. Overlay it on the leased layout.
    pub bound: Layout,
    pub size: u64,
    /// The write lies past the end, and its range is reserved: `FinishWrite` must follow, or if the write fails,
    /// a release of the mode.
    pub extends: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchCursor {
    pub directory: InodeId,
    pub cookie: u64,
}
