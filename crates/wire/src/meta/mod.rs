//! The messages between a client and the leader of a volume.
//!
//! # Sessions
//!
//! A client has one durable session with each volume that it uses. It sends [`Join`], then keeps one
//! [`Poll`] in flight for ever. Its leases may be relied on until [`SESSION_LEASE`] after it *sent* the
//! last poll or join that succeeded; past that it stalls, and drops nothing. A read from chains checks
//! its lease again *after* the bytes arrive.
//!
//! Any request may be answered with [`Error::Rejoin`]: there is a new leader, or the client was silent for
//! too long. The client stops applying any [`InodeInfo`] with a serial below that floor, drops its `Cached` leases on
//! directories, *then* lists what it holds in a `Join`, and retries its calls. Other clients wait for that
//! `Join`, so a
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
//! An `InodeInfo` with a lower serial answers the call that asked, but grants nothing: ask again if a lease was
//! needed. An `InodeInfo` only adds rights; only a [`Release`] or a [`Commit`] gives them up.
//!
//! # Retries
//!
//! A [`Call`] is retried unchanged (but for `join_serial`, `oldest_in_flight` and `withdraw`) until it gets an answer
//! other than `NotLeader`, `Rejoin` or `Busy`. It takes effect once, and is durable before it is answered. A call may
//! wait for long, behind a dead client's lease: polls, not timeouts, tell whether the leader is alive. A client that
//! stops waiting for a change must [withdraw](Call::withdraw) it, or the change could overtake later calls.
//!
//! The exceptions are [`Operation::OrderAppend`] and `OrderDirectAppend`, which are answered before they are durable.
//! The client keeps the record, and counts the call as in flight, until meta reports the record durable. Meanwhile
//! every `Join` lists the record.
//!
//! Meta sets owners and inherits groups. Checking permissions is the client's job.

mod doubt;
mod error;
mod inode;
mod lease;
mod requester;
mod snapshot;
mod usage;
mod view_page;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use catena_types::heartbeat::Lineage;
pub use catena_types::lease_times::{POLL_WAIT, SESSION_LEASE};
use catena_types::{
    ChainId, ChunkId, ClientId, Epoch, FormatLevel, InodeId, Layout, Place, Run, Stripe, Write,
};
pub use doubt::*;
pub use error::Error;
pub use inode::*;
pub use lease::*;
pub use requester::*;
use serde::{Deserialize, Serialize};
pub use snapshot::*;
pub use usage::*;
pub use view_page::*;

use crate::manager::ServiceKind;
use crate::storage;
use crate::{CheckIn, CheckInAck, Elected, Service};

/// Set in the [`ClientId`] of a mount. Meta limits mounts' sessions separately, so that other clients cannot use them
/// all up.
pub const MOUNT_BIT: u64 = 1 << 62;
/// The longest record that [`Operation::Append`] takes. A longer one needs [`Operation::OrderDirectAppend`].
pub const MAX_APPEND_BYTES: usize = 1 << 20;
/// The longest record that [`Operation::OrderDirectAppend`] takes. In protocol version 9 it is 16 MiB.
pub const MAX_DIRECT_APPEND_BYTES: u64 = 16 << 30;
/// The longest range that one [`Operation::Reserve`] covers.
pub const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// The most claims or releases to put in one request.
pub const MAX_PAGE_ITEMS: usize = 16_384;
/// In one [`Operation::ReportRewrites`].
pub const MAX_REWRITTEN_RANGES: usize = 1024;
/// Every grant carries a whole layout, in one message. The rest of the message is room for the chunks of writes that
/// were admitted below this limit, and are not bound yet.
pub const MAX_LAYOUT_BYTES: usize = <Meta as Service>::MAX_FRAME_BYTES / 4 * 3;
/// The most [`Join::predecessors`] that meta accepts.
pub const MAX_PREDECESSORS: usize = 1024;

/// Marks the meta [`Service`].
pub struct Meta;

impl Service for Meta {
    const NAME: &'static str = "meta";
    const MAX_FRAME_BYTES: usize = 32 << 20;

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

/// What a meta server is asked over a control connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Opens or resumes a session. Answered with [`Reply::Joined`].
    Join(Join),
    /// Renews a session and waits for notices. Answered with [`Reply::Notices`].
    Poll(Poll),
    /// Runs one file system [`Operation`] in a session.
    Call(Call),
    /// Asks how full the volume is. Answered with [`Reply::Usage`]. Needs no session.
    Usage,
    /// Names the files with a chunk on any of these chains. Answered with [`Reply::FilesOnChains`]. Needs no session.
    FilesOnChains {
        /// The chains to search for.
        chains: Vec<ChainId>,
        /// The previous reply's `next`, or `None` to start the search.
        after: Option<SearchCursor>,
    },
    /// For admins. Changes the volume's quota. Answered with [`Reply::Usage`] once the change is durable.
    SetQuota(Vec<QuotaLimit>),
    /// For admins. Reads a page of the volume's log. Answered with [`Reply::Backup`].
    Backup {
        /// The segment to start at, such as the previous page's [`BackupPage::next`].
        from: u64,
    },
    /// For admins. Lets the volume delete the chunks that were written after the backup that it came from.
    FinishRestore,
    /// For admins and servers. Searches for the names of these files. Answered with [`Reply::Paths`].
    Paths {
        /// The files whose paths are wanted.
        inodes: Vec<InodeId>,
        /// The previous reply's `next`, or `None` to start the search.
        after: Option<SearchCursor>,
    },
    /// For admins. Asks where a file's chunks are, without recalling any lease. Answered with [`Reply::Layout`].
    Layout(InodeId),
    /// Tells the server which of the volume's meta servers the sender reaches. Answered with [`Reply::CheckInAck`], by
    /// standbys too. Needs no session.
    CheckIn(CheckIn),
    /// Passes a write on to a chain's head, which the client cannot reach. Without a write, pings the head. Answered
    /// with [`Reply::Relayed`]. Needs no session.
    Relay {
        /// The chain and the member to send to.
        route: storage::Route,
        /// The write to pass on, or `None` for a ping.
        write: Option<RelayedWrite>,
    },
    /// Reads part of a chunk for a writer that cannot reach its chain. Answered with [`Reply::RelayedBytes`], or with
    /// [`Error::Damaged`] if the chunk is missing or corrupt. Needs no session.
    RelayRead {
        /// The chain that stores the chunk.
        chain: ChainId,
        /// The chunk to read.
        chunk: ChunkId,
        /// The bytes wanted, as offsets in the chunk.
        #[serde(with = "catena_types::as_pair")]
        range: Range<u32>,
    },
    /// As `Join`, but answered with [`Reply::Positioned`]. A leader whose store lacks `seen` refuses the join, and
    /// stops for good if `signature` is valid.
    JoinAsWitness {
        /// The join.
        join: Join,
        /// The latest position in any reply that the client has had from this volume.
        seen: Option<LogPosition>,
        /// The signature that came with `seen`.
        signature: Option<crate::Signature>,
    },
    /// As `Call`, but answered with [`Reply::Positioned`].
    CallAsWitness(Call),
    /// Says that a backup may name any of the volume's present chunks, so that those which writes replace are kept.
    /// Admins only. Answered by `Done`.
    KeepForBackup {
        /// The backup has been saved, so the chunks of an older one may go.
        is_complete: bool,
        /// The backup is about to read the log's last page, and only wants that to say which files are open. Since protocol
        /// version 12.
        #[serde(default)]
        is_for_last_page: bool,
    },
    /// Asks whether a chunk is in doubt. Answered with [`Reply::Verdict`], or with [`Error::Busy`] until the volume has
    /// learnt of the chain's rollbacks. Needs no session.
    Judge(DoubtQuery),
    /// For admins. Lets chunks in doubt be used as they are. Answered by `Done`.
    Accept {
        /// The inodes that created the chunks.
        inodes: Vec<InodeId>,
        /// When the volume noticed the last doubt that the operator has seen. Later ones stay.
        noticed: Epoch,
        /// Every other chunk in those doubts is accepted too.
        closes_doubts: bool,
    },
    /// Asks which witnesses this server waits for. Admins only. Answered by `Witnesses`, by standbys too.
    AwaitedWitnesses {
        /// The server then goes on without them.
        dismiss: bool,
    },
    /// Asks which volumes are grafted in this one. Admins only. Answered by `Grafts`.
    Grafts,
    /// Adds or removes records of lost chunks, each named by its first chunk. Admins only. Answered by `Done`. Sent only
    /// from format level 6.
    RecordLosses(Vec<(ChunkId, Option<LostChunk>)>),
    /// Lists the sessions that have expired. Admins only. Answered by `SilentSessions`. Since protocol version 11.
    SilentSessions,
    /// Ends an expired session, which frees what was kept for it. Admins only. Fails with [`Error::Invalid`] if the client
    /// has returned, and with [`Error::Busy`] while its late writes may still land. Since protocol version 11.
    EndSilentSession(ClientId),
    /// The last request of a [`Lifeline`](crate::Lifeline): the session's process has ended, and will have no successor. The
    /// session then ends when its lease does. Since protocol version 12.
    ProcessEnded(ClientId),
}

/// How far a leader had made its volume's log durable. A client that has seen a position is a witness against any copy
/// of the store that lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The store's identity, and the log's revision.
    pub lineage: Lineage,
    /// Drawn at random for each term. A store that has gone back in time uses the terms' numbers again.
    pub term_id: u64,
}

/// What a client would have sent to a storage server as [`storage::Request::Write`]. It must be a patch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedWrite {
    /// The chunk, and the change to make to it.
    pub write: Write,
    /// Before format level 5, a CRC in place of each of the `checks`.
    pub checksums: Vec<u32>,
    /// The patch's data.
    pub bytes: Bytes,
    /// One bound check for each part of `bytes` that lies in one block.
    #[serde(default)]
    pub checks: Vec<u64>,
}

/// A meta server's answer to any [`Request`].
pub type Response = Result<Reply, Error>;

/// Opens or resumes a session. Safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The session's identity.
    pub client: ClientId,
    /// The floor from [`Error::Rejoin`], or `None` for a session that has never been joined.
    pub floor: Option<Serial>,
    /// Every inode that the client has open, locked, or holds a right on.
    pub claims: Vec<Claim>,
    /// All of the client's pending appends, each file's in the order of their serials.
    pub appends: Vec<PendingAppend>,
    /// False if another page follows. Polls and calls are refused until the last.
    pub is_last_page: bool,
    /// The sessions of earlier processes of the same mount, which must have exited. Meta ends them,
    /// moves their holds and locks to this session, and answers [`Error::Rejoin`] to ask for its claims.
    pub predecessors: Vec<ClientId>,
    /// The highest format level that the client knows. Once the cluster allows snapshots, meta refuses the calls of a
    /// client that does not know them: it would overwrite their chunks.
    #[serde(default)]
    pub newest_level: FormatLevel,
}

/// An appended record that meta has [`Ordered`], and that the client does not yet know to be durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingAppend {
    /// The file that the record was appended to.
    pub inode: InodeId,
    /// The [`Call::sequence`] of the call that sent the record.
    pub sequence: u64,
    /// The record's [`Ordered::serial`].
    pub serial: Serial,
    /// The record's data. Empty for a direct append.
    pub bytes: Bytes,
    /// The record's length, if it was sent by [`Operation::OrderDirectAppend`].
    pub direct_length: Option<u64>,
}

/// The answer to a [`Join`]: what the session has kept, and what it has lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    /// Identifies this join. The client repeats it in every poll and call.
    pub join_serial: Serial,
    /// The session was silent past its lease. Every right to names and every `Cached` or `SharedRead`
    /// lease is void, with all that was cached under it. Holds, write leases and locks stand unless `lost`.
    pub expired: bool,
    /// Claimed inodes that are gone, or whose claimed write lease or locks the session no longer has. Every
    /// right on them is void. Buffered writes are lost and descriptors give `EIO`, unless a `Commit` in flight
    /// gave the lease up: its retry then succeeds.
    pub lost: Vec<InodeId>,
    /// The inodes in `lost` whose locks are gone. The locks on the other inodes remain.
    pub unlocked: Vec<InodeId>,
    /// The files claimed with [`Claim::may_have_stores`] that another client may have written since those stores. The
    /// stores must be dropped. On the other files, writers wait until the client has answered a recall.
    #[serde(default)]
    pub overtaken: Vec<InodeId>,
    /// As in [`Reply::Notices`].
    #[serde(default)]
    pub may_have_lost_files: bool,
    /// The sessions that this one took over had all expired, so names that they had leased may have changed unknown to them.
    #[serde(default)]
    pub follows_expiry: bool,
    /// The files in `lost` that nobody has truncated, renamed or removed since their write leases were taken. Descriptors that
    /// had no write at risk may be able to go on. Since protocol version 12.
    #[serde(default)]
    pub lapses: Vec<Lapse>,
}

/// What has happened to a file since its write lease was taken from an expired session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapse {
    /// The file concerned.
    pub inode: InodeId,
    /// Another client has changed the file, or may be writing it.
    pub is_written: bool,
}

/// Renews the session, and waits for notices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// The session's identity.
    pub client: ClientId,
    /// The [`Joined::join_serial`] of the session's latest join.
    pub join_serial: Serial,
    /// The serial of the last notice received, or zero. Meta sends all later notices, even if it has sent them before.
    pub received: Serial,
    /// Answers to the recalls among those notices. They take effect when the poll arrives, and a client repeats them in a
    /// call if the poll fails. Empty unless the notices came with `takes_releases`.
    #[serde(default)]
    pub releases: Vec<Release>,
}

/// An [`Operation`], with what meta needs to apply it exactly once however often it is retried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The session's identity.
    pub client: ClientId,
    /// The [`Joined::join_serial`] of the session's latest join.
    pub join_serial: Serial,
    /// Counts the session's calls, from 1.
    pub sequence: u64,
    /// The lowest sequence number that is still in flight. Meta forgets the results of earlier calls, and refuses to
    /// repeat them.
    pub oldest_in_flight: u64,
    /// Leases that the client gives up. Meta applies these at once, before the operation.
    pub releases: Vec<Release>,
    /// What the client wants done.
    pub operation: Operation,
    /// The client no longer wants the call, of which earlier copies may be waiting at meta or in the network. If the
    /// call has taken effect, it is answered as usual. A direct append has not until it is published. Otherwise it fails
    /// with [`Error::Withdrawn`] or [`Error::Unfinished`]. A leader of protocol version 7 carries the call out.
    #[serde(default)]
    pub withdraw: bool,
}

/// What a client asks of meta within a session. The answer is [`Reply::Done`] unless the variant names another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Only carries [`Call::releases`].
    Release,
    /// Answers a [`Notice::QuerySize`].
    ReportSize {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The serial of the notice.
        query: Serial,
        /// The size and modification time that the owner's own `stat` would give now, or `None` if the client has
        /// nothing newer than meta has. A holder of range leases gives a size of 0, and the time of its last write.
        size_and_time: Option<(u64, Timestamp)>,
    },
    /// Ends the session, giving up everything. Write leases that are still held count as abandoned.
    Leave,

    /// Resolves a name. Answered with [`Reply::InodeInfo`], or [`Reply::Volume`] where another volume is grafted. `..`
    /// is allowed.
    Lookup {
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
        /// The rights that the client needs on the inode.
        want: Want,
    },
    /// As `Lookup` for [`Want::Name`], but an inode is answered with [`Reply::Found`], which may include further
    /// entries of the directory.
    LookupWithPrefetch {
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
        /// If the entry has this cookie, the client is going through the directory in order, and gets the entries that
        /// follow.
        expected_cookie: u64,
        /// The maximum number of further entries.
        ahead: u32,
        /// If the entry is not the expected one, meta may instead send entries from this cookie on.
        scan_cursor: Option<u64>,
    },
    /// Asks for an inode's attributes and for leases on it. Answered with [`Reply::InodeInfo`]. An unlinked inode is
    /// found while anyone holds it and for a moment after; then it is [`Error::Stale`], and an `open` should resolve
    /// its path again.
    Acquire {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The rights that the client needs on the inode.
        want: Want,
        /// What the client expects to buffer, if this call makes it the owner. Its `ResumeWriting` then needs no commit.
        #[serde(default)]
        unsynced: Unsynced,
    },
    /// As `Acquire` for [`Want::Read`], before a read of a shared file that touches a hole or ends past the known size.
    /// It waits until the writes that others have buffered there are published, which `Acquire` does not.
    Locate {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The range of the file that the client is about to read.
        #[serde(with = "catena_types::as_pair")]
        bytes: Range<u64>,
    },
    /// Fails with [`Error::NotFound`] unless each name, in its directory, leads to the inode.
    CheckNames {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// Pairs of a directory and a name in it.
        names: Vec<(InodeId, Name)>,
    },
    /// Reads a page of a directory. Answered with [`Reply::Listing`].
    List {
        /// The directory to read.
        directory: InodeId,
        /// Only entries with a higher cookie are listed.
        after: u64,
        /// The maximum number of entries.
        limit: u32,
    },
    /// Makes an inode of any kind under a new name. Answered with [`Reply::InodeInfo`], or for
    /// [`NewInode::renew_parent`] with [`Reply::Created`].
    Create {
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
        /// The new inode's kind, owner and permissions.
        inode: NewInode,
    },
    /// Adds a hard link, after the wait of [`Self::Sync`]. It may fail with [`Error::DroppedWrites`]. Answered with [`Reply::InodeInfo`].
    Link {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
    },
    /// Removes a name.
    Remove {
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
        /// True for `rmdir`, false for `unlink`.
        directory: bool,
        /// Asks for the parent's lease back. The answer is then the parent's [`Reply::InodeInfo`], unless the parent
        /// has gone by the time of a retry.
        renew_parent: bool,
        /// The user whose permissions meta checks.
        requester: Requester,
    },
    /// Moves an entry atomically, within the volume. It first syncs what it moves, as [`Self::Link`] does.
    Rename {
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
        /// The directory to move the entry to.
        new_parent: InodeId,
        /// The entry's name in `new_parent`.
        new_name: Name,
        /// What to do if the new name exists.
        mode: RenameMode,
        /// The user whose permissions meta checks.
        requester: Requester,
    },
    /// Makes the root of another volume appear under this name. This cannot be undone.
    Graft {
        /// The directory that holds the entry.
        parent: InodeId,
        /// The entry's name in `parent`.
        name: Name,
        /// The volume to attach.
        volume: VolumeId,
        /// Fail with [`Error::Revoked`] unless the caller still has a lock on the root of the parent's volume. Since protocol
        /// version 10.
        #[serde(default)]
        needs_lock: bool,
    },
    /// Changes an inode's attributes. Answered with [`Reply::InodeInfo`], as for [`Want::Status`]. A change of size or
    /// of modification time recalls every lease mode; any other change recalls names leases.
    SetAttributes {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The attributes to change, and their new values.
        changes: AttributeChanges,
    },
    /// Reads an extended attribute. Answered with [`Reply::Bytes`].
    GetXattr {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The attribute's name, with its namespace prefix.
        name: Name,
    },
    /// Lists an inode's extended attributes. Answered with [`Reply::Names`].
    ListXattrs {
        /// The inode that the operation applies to.
        inode: InodeId,
    },
    /// Creates or replaces an extended attribute.
    SetXattr {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The attribute's name, with its namespace prefix.
        name: Name,
        /// The attribute's new value.
        value: Bytes,
        /// Whether the attribute must, or must not, exist already.
        mode: XattrMode,
    },
    /// Deletes an extended attribute.
    RemoveXattr {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The attribute's name, with its namespace prefix.
        name: Name,
    },

    /// An owner publishes its writes. If it keeps the file and the volume limits its growth, the answer is a new
    /// [`Reply::QuotaGrant`].
    Commit(Commit),
    /// An owner makes the size of a file's only chunk durable while that chunk is still on its way.
    Propose {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The commit that counts if the chunk arrives.
        proposal: Proposal,
    },
    /// Comes before an owner's write that would take the file's allocated size past its [`InodeInfo::quota_grant`].
    /// Answered with [`Reply::QuotaGrant`], or [`Error::Recalled`] if the ownership has ended.
    RequestQuota {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The epoch of the client's write lease.
        epoch: Epoch,
        /// The allocated size that the file would have after the write, plus `copied_bytes`.
        allocated_bytes: u64,
        /// The size of the owner's uncommitted copies of frozen chunks, with the write's. They take no quota unless
        /// something keeps the originals.
        #[serde(default)]
        copied_bytes: u64,
        /// The room that the owner needs on the drives. The previous release does not say.
        room: Option<RoomRequest>,
    },
    /// Under [`LeaseMode::SharedWrite`], comes before a write that touches a hole or ends past the known size, and
    /// before the first overwrite of the chunk in which the file may end, which must not overtake an
    /// [`Self::OrderAppend`]. Meta creates and binds the missing chunks. Answered with [`Reply::Reserved`], or promptly
    /// with [`Error::Recalled`] if the lease is recalled, so the client may keep its lease pinned meanwhile. A write
    /// that starts inside the file and ends past it gets [`Error::NeedsOwnership`].
    Reserve {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The epoch of the client's write lease.
        epoch: Epoch,
        /// The range of the file that the client is about to write.
        #[serde(with = "catena_types::as_pair")]
        bytes: Range<u64>,
    },
    /// Under [`LeaseMode::SharedWrite`], tells meta that the file has been written, which sets the modification time.
    /// The `write` returns only after that.
    FinishWrite {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The range of a reservation whose bytes are now all on their chains. Meta grows the file over them.
        #[serde(with = "catena_types::as_pair")]
        reserved: Option<Range<u64>>,
    },
    /// Under [`LeaseMode::SharedWrite`], asks for a *range lease*: the exclusive right to create the first hole among
    /// the chunks at `needed`, and the holes that follow it, up to `ahead` chunks further. The client may buffer its
    /// writes to them, and must `Publish` them before it gives up its mode. Answered with [`Reply::Leased`], or as
    /// `Reserve` is.
    LeaseRange {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The epoch of the client's write lease.
        epoch: Epoch,
        /// The indexes of the chunks that the write touches.
        #[serde(with = "catena_types::as_pair")]
        needed: Range<u64>,
        /// How many chunks beyond `needed` the lease may cover.
        ahead: u64,
    },
    /// Gives range leases back, and makes the chunks that were written under them visible.
    Publish(Publication),
    /// Appends durably through meta's sequencer. Meant for a client that was granted `SharedWrite`, but it
    /// needs no lease, and the client must not pin one while it waits. Answered with [`Reply::Appended`].
    Append {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The record to append.
        bytes: Bytes,
    },
    /// As `Append`, but usually answered with [`Reply::Ordered`], as soon as the record's position among the file's
    /// appends is fixed. From then on, a request for the file's size waits until the record is written. If any of the
    /// client's records from `oldest_pending` on has been lost, this call fails with the same error.
    OrderAppend {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The record to append.
        bytes: Bytes,
        /// The serial of the client's oldest pending append to this file, if there is one.
        oldest_pending: Option<Serial>,
    },
    /// As `OrderAppend`, for a record whose bytes the client writes to the chains itself. Answered with
    /// [`Reply::OrderedDirect`]. Later appends wait for the record, so the client may give up on this call only by
    /// [withdrawing](Call::withdraw) it.
    OrderDirectAppend {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The record's length in bytes.
        length: u64,
        /// The serial of the client's oldest pending append to this file, if there is one.
        oldest_pending: Option<Serial>,
        /// The append returns only once it is durable, so its loss is no dropped write.
        #[serde(default)]
        caller_waits: bool,
    },
    /// Asks where to write a direct append. While the answer is [`Reply::Placed`], the client writes the record there
    /// and calls again with the outcome. The last answer is [`Reply::Appended`], or the reason why the record is lost.
    /// The client must not pin a lease meanwhile.
    PlaceDirectAppend {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The [`Call::sequence`] of the record's `OrderDirectAppend`.
        ordered_by: u64,
        /// Healthy chains that meta may use for new chunks.
        stripe: Stripe,
        /// The previous [`Placement::id`], and the result of writing there. `None` on the first call.
        last_outcome: Option<(Serial, PlacementOutcome)>,
    },
    /// Waits until every record that has been ordered is durable. Fails if any of the client's records from
    /// `oldest_pending` on has been lost.
    AwaitAppends {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The serial of the client's oldest pending append to this file.
        oldest_pending: Serial,
    },

    /// Takes, changes or drops a lock. A conflict is [`Error::WouldBlock`]. A lock is granted only after the wait of
    /// [`Self::AwaitFence`].
    Lock {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The lock that the owner should have afterwards.
        lock: Lock,
        /// Lets meta wait for about a second before it reports a conflict. The client then checks for signals and calls
        /// again.
        wait: bool,
        /// The owner is a process, and can release nothing while it waits. A cycle of such waits ends with
        /// [`Error::Deadlock`].
        #[serde(default)]
        detect_deadlock: bool,
    },
    /// Finds a lock that would conflict, as `F_GETLK` does. Answered with [`Reply::Conflict`].
    TestLock {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The lock that the caller would like to take.
        lock: Lock,
    },

    /// Takes a snapshot of a directory's tree, once every write to the tree that has returned is published.
    CreateSnapshot {
        /// The top of the tree.
        directory: InodeId,
        /// The snapshot's name in the directory's [`SNAPSHOTS_DIRECTORY`].
        name: Name,
        /// The user, who must own the directory or be root.
        requester: Requester,
    },
    /// Deletes a snapshot. Its inodes are [`Error::Stale`] from then on.
    DeleteSnapshot {
        /// The directory that the snapshot was taken of.
        directory: InodeId,
        /// The snapshot's name.
        name: Name,
        /// The user, who must own the directory or be root.
        requester: Requester,
    },
    /// Lists a directory's snapshots. Answered with [`Reply::Snapshots`].
    ListSnapshots {
        /// The directory that the snapshots were taken of.
        directory: InodeId,
    },
    /// Creates a file with the contents of a file in a snapshot, and copies no data. Answered as [`Self::Create`] is.
    RestoreFile {
        /// The file in the snapshot.
        view: InodeId,
        /// The directory that gets the new entry.
        parent: InodeId,
        /// The new entry's name.
        name: Name,
        /// The new file's owner and permissions.
        inode: NewInode,
    },
    /// Describes many entries of a directory in a snapshot at once. Answered with [`Reply::ViewPage`].
    ListViews {
        /// The directory's view.
        directory: InodeId,
        /// 0, or the [`ViewPage::next`] of the page before.
        from: u64,
    },
    /// Adds or changes one of a directory's schedules, or removes it if it keeps no snapshots.
    SetSchedule {
        /// The top of the tree.
        directory: InodeId,
        /// The new rule for its interval.
        schedule: Schedule,
        /// The user, who must own the directory or be root.
        requester: Requester,
    },
    /// Lists a directory's schedules. Answered with [`Reply::Schedules`].
    ListSchedules {
        /// The top of the tree.
        directory: InodeId,
    },

    /// Waits until nobody can use the file before it has been fenced, if a lost or failed write may still land in it.
    /// Every later call then comes after that write, or the write never lands. The caller must have stopped using its own mode.
    AwaitFence {
        /// The file that was written.
        inode: InodeId,
    },
    /// Waits until every write to the file that had returned on another client is durable, or has been dropped.
    /// Answered with [`Reply::DroppedWrites`] if any client has dropped writes that no sync has reported.
    Sync {
        /// The file to sync.
        inode: InodeId,
        /// The [`InodeInfo::reported_loss`] when the descriptor was opened, or the last loss that it has reported. A
        /// later loss counts even if another descriptor has reported it.
        known_loss: Serial,
        /// No longer used, and always false.
        is_appender: bool,
        /// The loss of a log's tail does not count. Since protocol version 12.
        #[serde(default)]
        is_for_close: bool,
        /// The client has changed the file as its owner, or through a mapping that is still open. Since protocol version 12.
        #[serde(default)]
        is_writing: bool,
        /// It has made writes, and no stores. Since protocol version 12.
        #[serde(default)]
        has_written: bool,
    },
    /// Says that a sync has reported a file's dropped writes to its caller. Renames then succeed, and so do syncs
    /// through descriptors that are opened later.
    ClearDroppedWrites {
        /// The file that was synced.
        inode: InodeId,
        /// From [`Reply::DroppedWrites`]. Writes that have been dropped since still count.
        serial: Serial,
    },
    /// Comes before an owner buffers more than meta knows of, so that meta can tell which writes are dropped if the owner
    /// is lost. After a grant, a [`Commit`] or a [`Proposal`], meta knows of nothing. Answered with [`Reply::WriteThrough`]
    /// if the owner may not buffer. Fails with [`Error::Recalled`] if the ownership has ended.
    ResumeWriting {
        /// The file that the client is about to write.
        inode: InodeId,
        /// The epoch of the client's write lease.
        epoch: Epoch,
        /// What the owner may buffer from now on.
        unsynced: Unsynced,
        /// It will ask again before it buffers a byte past the size of its last commit. Since protocol version 12.
        #[serde(default)]
        is_overwrite: bool,
    },
    /// Answers a [`Notice::QueryLocks`].
    ConfirmLocks {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The serial of the notice.
        query: Serial,
    },
    /// Asks whether every read of the file now waits for the caller's request for [`Want::WriteBack`]. It never waits
    /// itself: the answer is [`Reply::StillRead`] if some client can still read under its lease, and
    /// [`Reply::StillMapped`] if only the pages of a client that has stores too are left.
    CheckReadersWait {
        /// The file that has been stored to.
        inode: InodeId,
        /// The caller has dropped all its pages but those of one write-back.
        #[serde(default)]
        has_dropped_pages: bool,
    },
    /// Says whether the client has a descriptor that appends to the file. While it has, no other client may buffer
    /// writes to the file. Waits for those that have returned already.
    SetAppender {
        /// The file that is open.
        inode: InodeId,
        /// False once the last such descriptor has been closed.
        is_appender: bool,
    },
    /// Has the caller told of every later change to the file's size, with a [`Notice::SizeChanged`]. Answered with
    /// [`Reply::InodeInfo`].
    FollowSize {
        /// The file that the caller has open.
        inode: InodeId,
    },
    /// Waits until the other clients that follow the file have raised their kernels' sizes. Answered with
    /// [`Reply::InodeInfo`].
    AnnounceSize {
        /// The file whose size the caller has changed.
        inode: InodeId,
        /// A size that is enough for the caller. Nobody is told if every follower has it already.
        end: Option<u64>,
    },
    /// Answers a [`Notice::SizeChanged`].
    ConfirmSize {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The serial of the notice.
        query: Serial,
        /// The client still follows the file.
        follows: bool,
    },
    /// Sets space aside for the holes in a range, as `fallocate` does. The size does not change.
    Preallocate {
        /// The file that will be written.
        inode: InodeId,
        /// The range, which may lie past the end.
        #[serde(with = "catena_types::as_pair")]
        bytes: Range<u64>,
        /// The cluster's free space. The answer is [`Error::NoSpace`] if the volume would set aside more.
        cluster_free_bytes: u64,
    },
    /// Gives back what [`Self::Preallocate`] has set aside in a range that is about to be punched.
    Deallocate {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The range, which may lie past the end.
        #[serde(with = "catena_types::as_pair")]
        bytes: Range<u64>,
    },
    /// Says whether the client has the file open for writing. While it has, other clients may buffer writes to the file
    /// only under range leases. Waits for any others that have returned already.
    SetWriter {
        /// The file that is open.
        inode: InodeId,
        /// False once the last such descriptor has been closed.
        is_writer: bool,
        /// Rises with each of a client's reports, which can overtake each other.
        report: u64,
    },
    /// Fails with [`Error::TextBusy`] if any client has the file open for the other purpose, and is otherwise answered with
    /// [`Reply::InodeInfo`]. A client may go on executing the file without asking until it reports that it does not.
    /// Since protocol version 9.
    Open {
        /// The file that is being opened.
        inode: InodeId,
        /// What for.
        purpose: Purpose,
    },
    /// Answers a [`Notice::QueryOpens`].
    ReportOpens {
        /// The inode that the operation applies to.
        inode: InodeId,
        /// The serial of the notice.
        query: Serial,
        /// The client has the file open for the purpose in the notice, or is opening it.
        is_open: bool,
    },
    /// Reports on a file that programs may use as shared memory. Needs `Feature::LockedMappings`.
    ReportMapping {
        /// The file that is mapped.
        inode: InodeId,
        /// What the client has seen.
        report: MappingReport,
        /// For a report of dropped stores: the file's latest serial that the client had seen when they were made. The report is
        /// ignored if the file has been [renewed](InodeInfo::renewed) since. Since protocol version 12.
        lost_after: Option<Serial>,
    },
    /// Syncs and fails as a rename would, and also reports these files if they are below the directory. Since protocol version 10.
    CheckLosses {
        /// The directory or the file that is about to be renamed.
        directory: InodeId,
        /// Files anywhere in the volume of which the client has dropped writes.
        files: Vec<InodeId>,
    },
    /// Answered with [`Reply::Names`]: the paths of some files for which a rename of the directory has failed. Since protocol
    /// version 10.
    ListLosses {
        /// The directory whose rename has failed.
        directory: InodeId,
    },
    /// Fails with [`Error::Damaged`] if a published chunk of the file is missing or in doubt. Otherwise it is answered with
    /// [`Reply::NotInDoubt`]. Since protocol version 10.
    CheckDoubts {
        /// The file that has been synced.
        inode: InodeId,
        /// The versions of chains that have been rolled back, unless the volume is known to have heard of that.
        rollbacks: Vec<(ChainId, catena_types::ChainVersion)>,
        /// The caller vouches only for its own writes, as a write with `O_SYNC` does, so chunks that are known to be lost do not count.
        #[serde(default)]
        is_for_own_writes: bool,
    },
    /// Waits until the other clients that follow the file have a size that the caller is about to show. Since protocol version 10.
    AwaitFollowers {
        /// The file that has grown.
        inode: InodeId,
        /// If the published size is smaller, that is enough.
        size: u64,
    },
    /// Names a snapshot's [incomplete files](SnapshotInfo::incomplete_files). Answered with [`Reply::Omissions`]. Since protocol
    /// version 11.
    ListOmissions {
        /// The directory that the snapshot was taken of.
        directory: InodeId,
        /// The snapshot's name.
        name: Name,
        /// The user, who must own the directory or be root.
        requester: Requester,
    },
    /// Cuts off a [dirty tail](InodeInfo::has_dirty_tail), for a writer that is about to grow the file. Fails with
    /// [`Error::Damaged`] if the last chunk has lost bytes or is in doubt. Since protocol version 12.
    TrimTail {
        /// The file, which the caller no longer owns.
        inode: InodeId,
    },
    /// A descriptor is being closed whose last write was refused for lack of room. The file cannot be renamed or linked until it
    /// has those bytes, or they are cut off. Needs `Feature::StoredFlaws`.
    ReportRefusedWrite {
        /// The file that is being closed.
        inode: InodeId,
        /// Where the write would have ended.
        end: u64,
        /// Where it would have begun.
        start: u64,
        /// On the contrary, these bytes have just been written.
        is_made_good: bool,
        /// The handle, if a [`Operation::WatchRefusedWrite`] has been answered for its latest refusal.
        watched: Option<u64>,
    },
    /// Bytes of a file with dropped writes have been written again, and are durable. Needs `Feature::StoredFlaws`.
    ReportRewrites {
        /// The file that was written.
        inode: InodeId,
        /// The writes were made after the client had seen this serial. They do not replace any that were lost later.
        began: Serial,
        /// Their starts and ends, at most [`MAX_REWRITTEN_RANGES`].
        ranges: Vec<(u64, u64)>,
    },
    /// A write has just been refused for lack of room. Whatever is written there from now on is left out of the descriptor's
    /// [`Operation::ReportRefusedWrite`]. Needs `Feature::StoredFlaws`.
    WatchRefusedWrite {
        /// The file that was to be written.
        inode: InodeId,
        /// Any number that tells the client's descriptors apart.
        handle: u64,
        /// Where its refused writes would have begun.
        start: u64,
        /// Where they would have ended. An empty range ends the watch.
        end: u64,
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
    /// The file that was written.
    pub inode: InodeId,
    /// The epoch of the writer's lease. If the lease is no longer current, the answer is [`Error::Revoked`].
    pub epoch: Epoch,
    /// The file's new size. A commit never lowers the size: only `SetAttributes` does.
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
    /// Whether the client stays the owner.
    pub after: AfterCommit,
    /// The first index and the end of each run of chunks that a punch has emptied. Meta may unbind them, but only if the
    /// ownership ends: the same owner would create them again under the identifiers that are being deleted.
    #[serde(default)]
    pub emptied: Vec<(u64, u64)>,
    /// With [`AfterCommit::Cache`]: the client's kernel may still have stores from this ownership, so readers must wait for
    /// the cached lease too.
    #[serde(default)]
    pub owes_stores: bool,
    /// No write of this ownership has changed a byte that the file had already.
    #[serde(default)]
    pub has_only_appended: bool,
}

/// Returns leased chunks, and binds those that were written, in one durable step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The file that was written.
    pub inode: InodeId,
    /// The epoch of the writer's lease. If the lease is no longer current, the answer is [`Error::Revoked`].
    pub epoch: Epoch,
    /// The indexes of the chunks whose leases are returned, in order. No two ranges touch.
    #[serde(with = "catena_types::as_pair")]
    pub returned: Vec<Range<u64>>,
    /// Those of the returned chunks that were written, all of generation `epoch` and acknowledged by their chains.
    pub bound: Layout,
    /// As in a [`Commit`].
    pub discarded: Vec<(u64, ChainId)>,
    /// The end of the last byte written to `bound`, or 0. The file grows to at least this size.
    pub size: u64,
    /// Where the highest write began that lay past the end of the file as the client knew it, or 0.
    pub gaps_end: u64,
    /// When the client last wrote under any of its range leases on the file. Release 0.2.0 does not say.
    pub last_write: Option<Timestamp>,
}

/// The answer to [`Operation::LeaseRange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leased {
    /// The chunks that are leased. Empty if there is no hole, or if meta declines: near a quota, or past the end of a
    /// file that has appends queued.
    #[serde(with = "catena_types::as_pair")]
    pub indexes: Range<u64>,
    /// The needed chunks that are not holes. The client overlays them on its copy of the layout.
    pub bound: Layout,
    /// The file's size at meta.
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
    /// The epoch of the owner's lease, which is also the chunk's generation.
    pub epoch: Epoch,
    /// The chain to which the chunk is being written.
    pub chain: ChainId,
    /// The file's size once the chunk is there.
    pub size: u64,
    /// The time of the last write.
    pub modified: Timestamp,
}

impl Proposal {
    /// Where the proposed chunk is stored.
    pub fn place(&self) -> Place {
        Place { generation: self.epoch.0, chain: self.chain }
    }

    /// The file's layout if the proposal takes effect.
    pub fn layout(&self) -> Layout {
        Layout::from_iter([Run::single(0, self.place())])
    }
}

/// What becomes of ownership after a commit. Once a client has sent anything but `Keep`, it ignores any later grant of
/// that epoch. `Release` and `Abandon` also answer a recall of the lease mode alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AfterCommit {
    /// The client stays the owner.
    Keep,
    /// Steps down to [`LeaseMode::Cached`], as the last `close` should. Times stay exactly as committed:
    /// `modified` is also the change time, unless that is already later.
    Cache,
    /// The client gives up its lease mode.
    Release,
    /// As `Release`, when a chunk write may still land or has left bytes past `size`. Meta fences the file and removes
    /// those bytes.
    Abandon,
}

/// A successful answer. Each [`Request`] and [`Operation`] says which variant it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The request succeeded, and there is nothing to return.
    Done,
    /// Answers a [`Join`].
    Joined(Joined),
    /// Answers a [`Poll`].
    Notices {
        /// The recalls and queries for this client, in the order of their serials.
        notices: Vec<Notice>,
        /// The client should forget idle inodes beyond this many, because it must claim every hold again from a new
        /// leader.
        max_holds: u32,
        /// The volume may have a file that lacks bytes, so each sync must send [`Operation::CheckDoubts`].
        #[serde(default)]
        may_have_lost_files: bool,
        /// This leader reads [`Poll::releases`].
        #[serde(default)]
        takes_releases: bool,
    },
    /// An inode's attributes, and the leases granted on it.
    InodeInfo(Box<InodeInfo>),
    /// Continue at this volume's root. A graft never changes, so this may be cached without a lease.
    Volume(VolumeId),
    /// Answers [`Operation::LookupWithPrefetch`].
    Found(Box<Found>),
    /// Answers an [`Operation::Create`] that set [`NewInode::renew_parent`].
    Created(Box<Created>),
    /// Answers [`Operation::List`].
    Listing(Arc<Listing>),
    /// The value of an extended attribute.
    Bytes(Bytes),
    /// The names of an inode's extended attributes.
    Names(Vec<Name>),
    /// Answers [`Operation::Reserve`].
    Reserved(Reserved),
    /// Answers [`Operation::LeaseRange`].
    Leased(Leased),
    /// The record is durable.
    Appended {
        /// Where in the file the record starts.
        offset: u64,
        /// Every other follower has the record's end, so no [`Operation::AnnounceSize`] is needed. Since protocol version 12.
        #[serde(default)]
        is_announced: bool,
    },
    /// The record's position among the file's appends is fixed, but the record is not yet durable.
    Ordered(Ordered),
    /// Answers [`Operation::OrderDirectAppend`].
    OrderedDirect {
        /// The record's position among the file's appends.
        ordered: Ordered,
        /// The serial that the client compares with its floor, in place of the record's own. If it is lower, the reply
        /// does not count.
        as_of: Serial,
        /// Whether the application's `write` may return before the record is durable. False if an overwrite could
        /// overtake the record, or if another client is an appender.
        may_return: bool,
    },
    /// Tells the client where to write a direct append.
    Placed(Placement),
    /// Answers [`Operation::TestLock`] with a conflicting lock, if there is one.
    Conflict(Option<Lock>),
    /// How full the volume is, and its limits.
    Usage(Usage),
    /// Answers [`Request::CheckIn`].
    CheckInAck(CheckInAck),
    /// The storage server's answer. If there is none, the write may yet take effect.
    Relayed(Option<storage::Response>),
    /// Answers [`Request::RelayRead`]. It has fewer bytes than were asked for if the chunk ends sooner.
    RelayedBytes(Bytes),
    /// One page of the answer to [`Request::FilesOnChains`].
    FilesOnChains {
        /// Paths from the volume's root.
        paths: Vec<Name>,
        /// Where to continue the search, or `None` if it is complete.
        next: Option<SearchCursor>,
    },
    /// The allocated size up to which the owner may now grow the file. Replaces [`InodeInfo::quota_grant`].
    QuotaGrant(u64),
    /// Answers [`Request::Backup`].
    Backup(BackupPage),
    /// One page of the answer to [`Request::Paths`].
    Paths {
        /// The files that were found, each with a path from the volume's root.
        paths: Vec<(InodeId, Name)>,
        /// Where to continue the search, or `None` if it is complete.
        next: Option<SearchCursor>,
    },
    /// Answers [`Request::Layout`] with the file's last published state.
    Layout {
        /// The file's size in bytes.
        size: u64,
        /// The chain of each chunk.
        layout: Layout,
        /// The file is being written, so the size and the layout may be out of date.
        is_being_written: bool,
    },
    /// A directory's snapshots, oldest first.
    Snapshots(Vec<SnapshotInfo>),
    /// Answers [`Operation::ListViews`].
    ViewPage(ViewPage),
    /// A directory's schedules, shortest interval first.
    Schedules(Vec<ScheduleInfo>),
    /// Answers [`Operation::Sync`] if writes have been dropped. The serial identifies the latest such loss.
    DroppedWrites(Serial),
    /// Answers [`Request::JoinAsWitness`] and [`Request::CallAsWitness`].
    Positioned {
        /// Includes all that `reply` depends on.
        position: LogPosition,
        /// The encoded [`Reply`] to the join or the call. No message contains its own type.
        reply: Bytes,
        /// Lets a later leader check that a server, and not the client, has stated `position`.
        signature: Option<crate::Signature>,
    },
    /// Answers [`Operation::CheckReadersWait`] if they do not wait yet.
    StillRead,
    /// Answers [`Operation::ResumeWriting`] if the write must be committed before it returns.
    WriteThrough,
    /// Answers [`Operation::CheckReadersWait`] if reads wait, but another client's mappings may still show older bytes.
    StillMapped,
    /// Answers [`Request::Judge`].
    Verdict(Verdict),
    /// Answers [`Request::AwaitedWitnesses`], with the drives' names.
    Witnesses(Vec<String>),
    /// Answers [`Request::Grafts`], with each graft's path from this volume's root.
    Grafts(Vec<(VolumeId, Name)>),
    /// The answer to [`Operation::CheckDoubts`].
    NotInDoubt {
        /// The volume has heard of all the rollbacks in the call.
        knows_rollbacks: bool,
        /// Other files may be in doubt, and so may this one once more of it is published.
        has_doubts: bool,
    },
    /// Answers [`Request::SilentSessions`]. Those that keep the most come first.
    SilentSessions(Vec<SilentSession>),
    /// Answers [`Operation::ListOmissions`]. The files that were left out come first.
    Omissions(Vec<Omission>),
}

/// Consecutive segments of a volume's log. Backup files store this type, so its encoding must not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPage {
    /// The identity of the store that the log was read from.
    pub lineage_id: u64,
    /// Whatever was done under this epoch or an earlier one was durable before the page was read.
    pub epoch: Epoch,
    /// The log's segments as they are stored, in order.
    pub segments: Vec<Bytes>,
    /// The segment at which the next page starts, or `None` if the log ended here.
    pub next: Option<u64>,
}

/// Confirms that an appended record has its position in the file's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ordered {
    /// The record's position. If it is below the client's floor, the reply does not count, and the call is retried.
    pub serial: Serial,
    /// The client's records from `oldest_pending` up to, but not including, this serial are durable.
    pub durable_below: Serial,
}

/// Where a client is to write a record that it appends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Distinguishes this placement from the record's earlier and later ones.
    pub id: Serial,
    /// The epoch that the chunk writes must carry.
    pub epoch: Epoch,
    /// Where in the file the record starts.
    pub offset: u64,
    /// Every chunk that the record touches.
    pub chunks: Layout,
    /// Those of `chunks` that exist for certain. The others are created by whichever writer comes first.
    pub bound: Layout,
    /// The file's size if it has no gaps, or else zero. Its chunks must hold every byte below this.
    #[serde(default)]
    pub dense_size: u64,
}

/// What came of writing a record to its [`Placement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementOutcome {
    /// Every byte is on its chain.
    Written {
        /// One of the chains looks unhealthy, so later chunks should avoid it.
        has_unhealthy_chain: bool,
    },
    /// Some bytes may be missing, or may yet land. The client wants another placement.
    Retry,
    /// As `Retry`, but the client will not try again. The record is lost, and so are the same writer's later records.
    Refused {
        /// The write failed for lack of space.
        is_full: bool,
    },
}

/// A new inode together with its parent, so that the client can go on caching the parent's entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Created {
    /// The new inode.
    pub info: InodeInfo,
    /// The parent directory after the change.
    pub parent: InodeInfo,
    /// The highest cookie in the parent.
    pub newest_cookie: u64,
    /// The highest cookie among the parent's other entries, if it has any.
    pub newest_other_cookie: Option<u64>,
}

/// The result of a lookup, with entries that the client is likely to look up next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The inode that the name leads to.
    pub info: InodeInfo,
    /// The prefetched entries.
    pub following: Vec<(Name, InodeInfo)>,
    /// The cookie that a client going through the directory in order would come to next, or zero.
    pub next: u64,
    /// Where the scan continues, if `following` came from the request's `scan_cursor`.
    pub scan_cursor: Option<u64>,
}

/// Allows a write to a shared file: see [`Operation::Reserve`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserved {
    /// Chunks that cover at least the write. The client overlays them on its copy of the layout.
    pub bound: Layout,
    /// The file's size at meta.
    pub size: u64,
    /// The write lies past the end, and its range is reserved: `FinishWrite` must follow, or if the write fails,
    /// a release of the mode.
    pub extends: bool,
}

/// Where a search through all of a volume's directories continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchCursor {
    /// The directory that the search has reached.
    pub directory: InodeId,
    /// The position in that directory.
    pub cookie: u64,
}
