//! What a client may cache, and how it gives that up.

use std::time::Duration;

use bytes::Bytes;
pub use catena_types::lease_times::DIRECTORY_LEASE;
use catena_types::{Epoch, InodeId, Layout, Origins};
use serde::{Deserialize, Serialize};

use super::Attributes;

/// A client releases a shared lease that it has not used for this long (for `SharedWrite`, not written under). The file
/// can then be cached or owned again.
pub const SHARED_IDLE: Duration = Duration::from_secs(1);
/// The most chunks that one `LeaseRange` may ask for.
pub const MAX_LEASED_CHUNKS: u64 = 512;
/// The quota grant of an owner in a volume that has no quota.
pub const UNLIMITED: u64 = u64::MAX;

/// Orders a volume's grants and notices, also across leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial(pub u64);

/// A right to an inode's contents, size and times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseMode {
    /// No right to the contents.
    #[default]
    None,
    /// Nobody writes: bytes, size, layout and modification time stay as they are. With names too, all the
    /// attributes do. On a directory it covers the times, the link count, the listing and absent names.
    Cached,
    /// Others write. Bound chunks stay in their places and the size never falls, but nothing else holds:
    /// cache no bytes. A read that touches a hole or ends past the known size first sends `Locate`,
    /// and is cut to the size in that answer.
    SharedRead,
    /// As `SharedRead`; and the client patches bound chunks under this epoch, never with `create`, before
    /// its `write` returns. See `Reserve`, `FinishWrite` and `Append`. `Fenced` means: acquire again and redo.
    /// It may also lease holes, and fill them as an owner would: see `LeaseRange`.
    SharedWrite(Epoch),
    /// Nobody else reads or writes, so the client may buffer, append and grow the file by itself. It
    /// patches bound chunks in place under this epoch. For holes it creates chunks of generation `epoch.0`
    /// on any chains, which nobody sees until a `Commit`. No bound chunk has bytes past the size at the grant.
    Owned(Epoch),
}

impl LeaseMode {
    /// The epoch to write under, if the mode allows writes.
    pub fn epoch(self) -> Option<Epoch> {
        match self {
            Self::SharedWrite(epoch) | Self::Owned(epoch) => Some(epoch),
            Self::None | Self::Cached | Self::SharedRead => None,
        }
    }
}

/// What a lookup needs. Meta adds a names lease and `Cached` whenever that needs no recall, so one lookup usually
/// serves the `stat`, the `open` and the reads that follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// Only the inode behind the name. It never waits, so the size and times of an owned file may be out of date.
    Name,
    /// Exact attributes. Meta asks another owner for the size, and does not recall its lease. If the caller is the
    /// owner, its own values are newer than the reply's.
    Status,
    /// A lease mode that allows reading a regular file: `Cached`, `SharedRead`, or a write mode that the caller has
    /// already.
    Read,
    /// `Owned`, or `SharedWrite` if the file is contended.
    Write,
    /// As `Write`, for what looks like one host's slice of the file. Another owner is then enough to make it contended.
    WriteSlice,
    /// `Owned`, whoever else wants the file. Use it for the call that needed it before answering a recall.
    Own,
    /// `Cached`, whoever is writing, or `Owned` if the caller has that already. The kernel's pages need it. Since
    /// protocol version 8.
    Cache,
    /// As `Own`, but ahead of the calls that are waiting. It is for stores to a mapping, which were made under a lease
    /// that those calls are recalling. The caller reads nothing under that lease once it has asked. Since protocol
    /// version 8.
    WriteBack,
    /// As `Own`, for pages that may never be modified. Since protocol version 8.
    Map,
    /// As `Status`, but it fails with `WriterIsSilent` rather than take a lease from an expired session. It is for
    /// questions that no program has asked. Since protocol version 8.
    StatusIfHeard,
}

/// The two uses of an open file that exclude each other, on all hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The file is a running program.
    Execute,
    /// The file is open for writing.
    Write,
}

/// Which writes may have returned on an owner without being durable. Meta concludes from it what is lost with the owner.
/// Each variant includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unsynced {
    /// None. The owner may still buffer stores to a mapping, and changes that are durable before they return.
    Nothing,
    /// Only appends through descriptors that append.
    Appends,
    /// Any write.
    #[default]
    Writes,
}

/// An inode as it was at `serial`, with the rights that are granted now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeInfo {
    /// The inode that is described.
    pub inode: InodeId,
    /// Orders this reply among the inode's other grants and recalls.
    pub serial: Serial,
    /// What `stat` reports.
    pub attributes: Attributes,
    /// A symbolic link's target. It never changes.
    pub target: Option<Bytes>,
    /// Grants a names lease. The client may cache the entry by which this call found or made the inode, other entries
    /// for it that it learns under the lease, and its permissions, owner, extended attributes and (except for a
    /// directory) link count. False leaves the client's lease as it was.
    pub names: bool,
    /// The lease mode that is granted, with the file's layout. `None` leaves the mode as it was. A client that is
    /// already `Owned` at this epoch keeps its own size, times and layout, which are newer.
    pub grant: Option<(LeaseMode, Layout)>,
    /// With a grant of `Owned`: the allocated size up to which the client may grow the file without asking.
    pub quota_grant: u64,
    /// The inode is in a snapshot. Nothing about it ever changes, and its number is never used again. Only the names
    /// lease on a snapshot's root is ever recalled.
    #[serde(default)]
    pub is_immutable: bool,
    /// With a write mode: chunks of a lower generation are *frozen*. A snapshot may share them, so nobody patches them.
    #[serde(default)]
    pub frozen_below: u64,
    /// Says which of the layout's chunks are stored under another inode's number.
    #[serde(default)]
    pub origins: Origins,
    /// The start and the end of each range of bytes that a restore found lost, inside chunks that still exist. A call
    /// that reads or writes any of them must fail.
    #[serde(default)]
    pub lost: Vec<(u64, u64)>,
    /// A [`Sync`](super::Operation::Sync) would report dropped writes. Under `Cached` or `Owned`, no other client's
    /// writes can make this true.
    #[serde(default)]
    pub has_dropped_writes: bool,
    /// Always `Nothing`: a new owner buffers only after a [`ResumeWriting`](super::Operation::ResumeWriting).
    #[serde(default)]
    pub unsynced: Unsynced,
    /// Identifies the latest dropped writes that a sync has reported. The names lease covers it.
    #[serde(default)]
    pub reported_loss: Serial,
    /// Another client may follow the file's size, so a change to it needs an [`AnnounceSize`](super::Operation::AnnounceSize).
    /// False holds until a [`Notice::QuerySize`] with a higher serial, or until the session expires.
    #[serde(default)]
    pub is_followed: bool,
    /// With a grant of `Owned`: the last chunk has bytes past the size, which a lost block keeps meta from trimming. The
    /// owner must not grow the file.
    #[serde(default)]
    pub has_dirty_tail: bool,
    /// In the reply to a truncate that asked for [ownership](super::AttributeChanges::then_own): it went ahead of no other
    /// client's stores, so the owner's bytes are current.
    #[serde(default)]
    pub has_passed_no_stores: bool,
    /// Some client may be executing the file, so opening it for writing needs an [`Open`](super::Operation::Open). False
    /// holds until a [`Notice::QueryOpens`] with a higher serial, or until the session expires.
    #[serde(default)]
    pub is_executed: bool,
    /// With a grant: the file has no gaps, so a chunk that ends before the file does has lost bytes.
    #[serde(default)]
    pub is_dense: bool,
    /// One write may have both extended the file and replaced bytes, so that a smaller size than this lies inside that write.
    /// Since protocol version 10.
    #[serde(default)]
    pub rewritten_size: u64,
    /// Another follower's kernel may lack the published size. Bytes past this offset may be shown to a program only after an
    /// [`AwaitFollowers`](super::Operation::AwaitFollowers). Since protocol version 10.
    pub unconfirmed_from: Option<u64>,
    /// Differs whenever the file has been written in between, whatever its times say. It is `u64::MAX` while the file has
    /// a write epoch. Since protocol version 11.
    pub last_write: Option<u64>,
    /// Reads must fail, because the file lacks bytes. False holds for as long as a mode that is granted. Since protocol version 12.
    #[serde(default)]
    pub is_unreadable: bool,
    /// The start and the end of the bytes among which a write must be [reported](super::Operation::ReportRefusedWrite), since it
    /// may make a refused one good. Since protocol version 12.
    pub refused_span: Option<(u64, u64)>,
    /// Since this serial, the file's bytes have been changed only by appends. Since protocol version 12.
    pub only_appended_since: Option<Serial>,
    /// The file was emptied or wholly rewritten after this serial, so writes that a client dropped before it saw this one no
    /// longer count. Since protocol version 12.
    #[serde(default)]
    pub renewed: Serial,
    /// As `refused_span`, for descriptors that are [still open](super::Operation::WatchRefusedWrite). Those need not report
    /// their own writes. Since protocol version 12.
    pub watched_span: Option<(u64, u64)>,
}

/// A request from meta to a client. It is delivered in the answer to a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// Meta wants leases back.
    Recall(Recall),
    /// Another client wants the size of a file that this one owns. Commit the file if it has grown, and
    /// then answer with `ReportSize`.
    QuerySize {
        /// The inode concerned.
        inode: InodeId,
        /// Orders this notice among the volume's grants and notices.
        serial: Serial,
    },
    /// Another client needs some chunks. Answer with a `Publish` of those that are leased. If none is, ignore the
    /// notice: meta repeats a recall that overtook its grant.
    RecallRange {
        /// The inode concerned.
        inode: InodeId,
        /// Orders this notice among the volume's grants and notices.
        serial: Serial,
        /// The index of the first chunk.
        first: u64,
        /// The index after the last chunk.
        end: u64,
    },
    /// A lock that this mount holds is in another call's way. Send the unlocks for the files that have been closed, and
    /// then answer with `ConfirmLocks`.
    QueryLocks {
        /// The inode concerned.
        inode: InodeId,
        /// Orders this notice among the volume's grants and notices.
        serial: Serial,
    },
    /// Another client has changed the size of a file that this one follows. Raise the kernel's size, and then answer
    /// with `ConfirmSize`.
    SizeChanged {
        /// The inode concerned.
        inode: InodeId,
        /// Orders this notice among the volume's grants and notices.
        serial: Serial,
        /// The size that writes under range leases have reached. Fetching it instead would have them published.
        buffered_size: Option<u64>,
        /// The file has been shortened, so lower the kernel's size too. Since protocol version 11.
        #[serde(default)]
        was_cut: bool,
        /// A durable size that is enough, so that none need be fetched. Later information about the file overrules it. Since
        /// protocol version 12.
        published_size: Option<u64>,
    },
    /// Another call conflicts with this use of the file. Answer with `ReportOpens`, and send an `Open` before the file is
    /// next opened for writing. Since protocol version 9.
    QueryOpens {
        /// The inode concerned.
        inode: InodeId,
        /// Orders this notice among the volume's grants and notices.
        serial: Serial,
        /// The use that is in question.
        purpose: Purpose,
    },
}

impl Notice {
    /// The notice's position among the volume's grants and notices.
    pub fn serial(&self) -> Serial {
        match self {
            Self::Recall(recall) => recall.serial,
            Self::QuerySize { serial, .. }
            | Self::QueryLocks { serial, .. }
            | Self::QueryOpens { serial, .. }
            | Self::SizeChanged { serial, .. }
            | Self::RecallRange { serial, .. } => *serial,
        }
    }
}

/// Meta's request that a client give leases back. Always answered with a [`Release`], even for an inode that the client
/// does not know. Before it gives up a mode, a client lets writes in flight finish (with their `FinishWrite`), and an
/// owner flushes and commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// The inode concerned.
    pub inode: InodeId,
    /// Orders this notice among the volume's grants and notices.
    pub serial: Serial,
    /// The names lease is recalled.
    pub names: bool,
    /// The lease mode is recalled.
    pub mode: bool,
    /// The last link is gone. The client should forget the inode as soon as it is not in use, so that its space is
    /// freed. It should do the same when an [`InodeInfo`] shows a link count of zero.
    pub unlinked: bool,
    /// Only readers want the file. The owner may answer with a `Commit` that keeps `Cached`, and no release.
    #[serde(default)]
    pub may_stay_cached: bool,
}

/// Gives up rights, which the client has stopped using *before* it sends this. Safe to repeat.
///
/// Ownership is given up this way only in answer to a recall; otherwise by a `Commit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The inode concerned.
    pub inode: InodeId,
    /// The highest serial that the client has seen for the inode. Rights granted later are not released.
    pub serial: Serial,
    /// Gives up the names lease.
    pub names: bool,
    /// Gives up the lease mode.
    pub mode: bool,
    /// Gives up both rights and the hold itself.
    pub forget: bool,
    /// A write under the mode failed, and may still land. Meta fences the file.
    pub abandon: bool,
    /// The client follows the file's size. False changes nothing.
    #[serde(default)]
    pub follows: bool,
    /// Unless zero, the client has the file open for writing: see [`SetWriter`](super::Operation::SetWriter).
    #[serde(default)]
    pub writer_report: u64,
    /// Odd while the client extends the file by a write of several steps, which other clients' appends must wait for.
    /// Each change gives a higher number.
    #[serde(default)]
    pub long_write_report: u64,
}

/// One hold, as a client presents it in a `Join` in order to keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The inode concerned.
    pub inode: InodeId,
    /// The highest serial that the client has seen for the inode, so that an older release that is still
    /// being retried does not end what was granted after it.
    pub serial: Serial,
    /// The client has the names lease.
    pub names: bool,
    /// The client's lease mode.
    pub mode: LeaseMode,
    /// The client has a lock on the inode, and no call in flight that would drop it.
    pub locked: bool,
    /// As in [`SetAppender`](super::Operation::SetAppender).
    #[serde(default)]
    pub is_appender: bool,
    /// The client follows the file's size.
    #[serde(default)]
    pub follows: bool,
    /// As in a [`Release`].
    #[serde(default)]
    pub writer_report: u64,
    /// The client's kernel may have stores to the file that it made under an earlier lease. See
    /// [`Joined::overtaken`](super::Joined::overtaken).
    #[serde(default)]
    pub may_have_stores: bool,
    /// The client may execute the file without asking: see [`Open`](super::Operation::Open).
    #[serde(default)]
    pub executes: bool,
    /// As in a [`Release`].
    #[serde(default)]
    pub long_write_report: u64,
    /// The client's predecessor may have died with stores that it had accepted. Since protocol version 12.
    #[serde(default)]
    pub has_dropped_stores: bool,
}
