//! What is stored. These types are the format of the log: add variants at the end, and change none.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use catena_types::{ChainId, ChunkId, ClientId, Epoch, FormatLevel, InodeId, Layout, Origins};
use catena_wire::meta::{
    Kind, Lock, LostChunk, Name, Omission, Proposal, Quota, Serial, Timestamp, Unsynced,
};
use serde::{Deserialize, Serialize};

use super::{AwaitedMerge, ChainDoubts, LastWrite, MemberPage, WriteHistory};

/// An inode's attributes: everything but its layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub kind: Kind,
    pub permissions: u16,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    pub device: u32,
    pub size: u64,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    pub has_xattrs: bool,
    pub detail: Option<Box<Detail>>,
}

/// What only some kinds of inode have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// A symbolic link's target.
    Target(Bytes),
    /// A directory's one entry. A volume's root has none.
    Position { parent: InodeId, name: Name },
    /// A file that has not been written since it came from a backup. Its chunks may have bytes past its size,
    /// and writers from before the restore have not been fenced. Also a file whose lost writer was fenced on one copy,
    /// or whose tail could not be trimmed because a block is lost.
    Restored,
    /// A file with chunks that a restore found shortened. Reading or writing the `lost` bytes is an error, until a
    /// truncation removes them. Needs `Feature::LostRanges`.
    Damaged { lost: Vec<Range<u64>>, is_restored: bool },
}

impl Record {
    #[cfg(test)]
    pub fn blank(kind: Kind) -> Self {
        let (permissions, uid, gid, links, device, size, has_xattrs, detail) = Default::default();
        let (accessed, modified, changed) = Default::default();
        Self {
            kind,
            permissions,
            uid,
            gid,
            links,
            device,
            size,
            accessed,
            modified,
            changed,
            has_xattrs,
            detail,
        }
    }

    pub fn position(&self) -> Option<(InodeId, &[u8])> {
        match self.detail.as_deref()? {
            Detail::Position { parent, name } => Some((*parent, name)),
            _ => None,
        }
    }

    pub fn target(&self) -> Option<Bytes> {
        match self.detail.as_deref()? {
            Detail::Target(target) => Some(target.clone()),
            _ => None,
        }
    }

    /// See [`Detail::Restored`].
    pub fn is_restored(&self) -> bool {
        matches!(self.detail.as_deref(), Some(Detail::Restored | Detail::Damaged { is_restored: true, .. }))
    }

    /// See [`Detail::Damaged`].
    pub fn lost(&self) -> Vec<Range<u64>> {
        if let Some(Detail::Damaged { lost, .. }) = self.detail.as_deref() {
            lost.clone()
        } else {
            Vec::new()
        }
    }

    /// For a file. It keeps only the lost bytes that are below the size.
    pub fn set_detail(&mut self, is_restored: bool, mut lost: Vec<Range<u64>>) {
        lost.iter_mut().for_each(|bytes| bytes.end = bytes.end.min(self.size));
        lost.retain(|bytes| !bytes.is_empty());
        self.detail = match lost.is_empty() {
            true => is_restored.then(|| Detail::Restored.into()),
            false => Some(Detail::Damaged { lost, is_restored }.into()),
        };
    }
}

/// A directory entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub name: Box<[u8]>,
    pub inode: InodeId,
    pub kind: Kind,
}

/// A time during which a file is written under one epoch. It lasts while anyone may write, and then until its
/// taint has been repaired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteEpoch {
    /// Also the generation of the chunks that are created in it.
    pub epoch: Epoch,
    pub owned: bool,
    /// The leader itself may be writing past the end.
    pub sequenced: bool,
    pub taint: Taint,
}

/// What lost writers, truncations and failed appends may have left in a file's chunks, from least to most
/// harmful.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Taint {
    #[default]
    Clean,
    /// Bytes lie past the size, or may yet land there. The file can be read, but must not grow.
    DirtyTail,
    /// A writer's patch may yet land anywhere. Nobody may rely on the file's bytes until it is fenced.
    Suspect,
}

/// Whether a file's writers may have writes that are not durable, or have lost some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncState {
    /// What the file's owner may have buffered, or expects to. It tells meta before it buffers more. The default if there is no owner.
    pub unsynced: Unsynced,
    /// What `unsynced` was before the owner's proposal, which is dropped if the proposed chunk does not land. The default
    /// if there is no proposal.
    pub proposed: Unsynced,
    /// When writes were last dropped, unless a sync has reported that.
    pub dropped: Option<Serial>,
    /// The latest value of `dropped` that a sync has reported. The descriptors that were open then must report it too.
    pub reported: Serial,
    /// No longer used. Stored states have it in this place.
    pub dropped_besides_appends: Serial,
}

/// What a file lacks, beyond what its [`SyncState`] says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// The dropped writes up to this loss were all appends to a log.
    LostTail { dropped: Serial },
    /// Reads fail for as long as the file has dropped writes.
    Unreadable,
    /// Descriptors were closed after their last writes had been refused. These are the starts and ends of what is still missing.
    RefusedWrites(Vec<(u64, u64)>),
    /// As `LostTail`, and none of those appends began before `start`.
    LostTailFrom { dropped: Serial, start: u64 },
}

/// Where a file's dropped writes may be, and which losses have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossExtent {
    /// The next three fields apply only while this is the file's [`SyncState::dropped`].
    pub dropped: Serial,
    /// When bytes last went missing. Only later writes replace them.
    pub since: Serial,
    /// The starts and ends of the bytes that have been neither written again nor cut off.
    pub missing: Vec<(u64, u64)>,
    /// The writes that have replaced the other bytes were all made after this.
    pub rewritten_from: Option<Serial>,
    /// The file has no byte from before this, so no earlier loss counts.
    pub renewed: Serial,
}

/// An advisory lock, and the client that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLock {
    pub client: ClientId,
    pub lock: Lock,
}

/// The state of a file that some client has mapped while it had locks on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MappingState {
    Intact,
    /// A client may have lost stores in the middle of an update.
    Spoiled,
}

/// The durable part of a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    Active,
    /// Its lease has run out, so nobody waits for it. It still keeps these files, linked or not. The volume's root in this
    /// list means that the session may have any other file open too, because it had too many to list, or expired before it
    /// had told a new leader which. Release 0.3.0 also lists the volume's inode 0, which never exists.
    Expired {
        orphans: Vec<InodeId>,
    },
    /// It has a lease again, but may not have heard that its caches are void.
    Returning,
}

/// Enough about a call that took effect to answer its retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Created(InodeId),
    Appended { offset: u64 },
    Reserved { extends: bool },
    Lost(Loss),
    Leased { start: u64, end: u64 },
}

/// Why an append that had its place was never written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    NoSpace,
    Damaged,
    /// The file went on without the append while its writer was silent, for example after a failover.
    Overtaken,
}

/// Chunks that no layout names, or ever will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    pub inode: InodeId,
    pub chunks: Layout,
}

/// A read-only image of a directory's tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The live directory that it was taken of.
    pub directory: InodeId,
    /// That directory's `.snapshots`.
    pub container: InodeId,
    pub name: Name,
    /// The view of `directory`.
    pub root: InodeId,
    /// Its views have the `inodes` numbers from this one on.
    pub first_view: InodeId,
    pub inodes: u64,
    pub created: Timestamp,
    /// Its chunks have lower generations, and its members' later write epochs have higher epochs.
    pub frozen_below: u64,
    /// Clients can no longer see it, and its versions are being dropped.
    pub is_deleted: bool,
}

/// The files whose writes a snapshot does not all hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omissions {
    pub count: u64,
    /// The first of them. Those that were left out come before the others. From format level 8, more follow than are listed.
    pub files: Vec<Omission>,
}

/// A rule for scheduled snapshots, without the directory and the interval that are its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSchedule {
    pub keep: u32,
    /// When the next snapshot is due, in seconds since the Unix epoch.
    pub due: i64,
}

/// An inode as it was before a change, kept for the snapshots that hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub record: Record,
    pub layout: Layout,
    /// In the order of their names.
    pub xattrs: Vec<(Name, Bytes)>,
    pub origins: Origins,
}

/// An amount of chunks that preserved versions name, and no live file does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    pub chunks: u64,
    /// A file's last chunk counts only up to the file's size.
    pub bytes: u64,
}

impl Retained {
    pub fn plus(self, other: Self) -> Self {
        Self {
            chunks: self.chunks.saturating_add(other.chunks),
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }

    /// The bytes of a last chunk may have been counted at another size of the file, so they need not cancel exactly.
    pub fn minus(self, other: Self) -> Self {
        Self {
            chunks: self.chunks.saturating_sub(other.chunks),
            bytes: self.bytes.saturating_sub(other.bytes),
        }
    }
}

/// What a volume knows of its backups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backups {
    /// A backup may name the chunks of lower generations.
    pub below: u64,
    pub completed: u64,
    /// How often an unfinished backup has raised `below`: since the last complete one, and in the two intervals before.
    pub raises: [u32; 3],
}

/// Consecutive chunks of one generation that a file has replaced, and that a backup may name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    /// The index after the last chunk.
    pub end: u64,
    /// How many backups had been completed by then.
    pub after_backups: u64,
}

/// The name that a file lost to another by a rename. Its chunks are kept for backups while that name exists.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Displaced {
    /// The inode that created the chunks.
    pub origin: InodeId,
    /// The directory that has the name.
    pub directory: InodeId,
    /// The name in that directory.
    pub name: Name,
}

/// One entry of the log. It sets part of the tree to a value or removes it, whatever was there before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The counter from which inodes, cookies and garbage records take their numbers.
    NextNumber(u64),
    /// An inode's attributes. `None` removes the inode, with its layout.
    Inode { inode: InodeId, record: Option<Record> },
    /// Makes a hole of `unbound`, then overlays `bound`.
    Layout { inode: InodeId, unbound: Range<u64>, bound: Layout },
    /// The directory entry with this cookie.
    Entry { directory: InodeId, cookie: u64, link: Option<Link> },
    /// One extended attribute.
    Xattr { inode: InodeId, name: Name, value: Option<Bytes> },
    /// A file's write epoch. Ending it also clears `Overwritable`.
    WriteEpoch { inode: InodeId, write_epoch: Option<WriteEpoch> },
    /// Whether a client has a write lease on a file.
    Writer { inode: InodeId, client: ClientId, present: bool },
    /// The end of the reservation at `start`, and who has it.
    Reservation { inode: InodeId, start: u64, reservation: Option<(u64, ClientId)> },
    /// All of an inode's advisory locks.
    Locks { inode: InodeId, locks: Vec<HeldLock> },
    /// A session's state. Ending a session also forgets its outcomes.
    Session { client: ClientId, state: Option<SessionState> },
    /// A call's outcome. Also forgets the session's outcomes below `oldest_in_flight`.
    Outcome { client: ClientId, sequence: u64, oldest_in_flight: u64, outcome: Outcome },
    /// A numbered record of chunks that wait to be deleted.
    Garbage { number: u64, garbage: Option<Garbage> },
    /// The volume's quota.
    Quota(Quota),
    /// Marks a file whose writers may have pending appends. Those with serials of `from` or more may yet be
    /// written.
    Appending { inode: InodeId, from: Option<Serial> },
    /// Sets `Tree::spared_below`. Zero finishes a restore.
    SparedBelow(u64),
    /// Until the file's write epoch ends, its shared writers may overwrite anything below this offset.
    Overwritable { inode: InodeId, below: u64 },
    /// A small file's commit, recorded ahead of its data.
    Proposal { inode: InodeId, proposal: Option<Proposal> },
    /// The end of the range lease that begins at the chunk index `start`, and who has it.
    RangeLease { inode: InodeId, start: u64, lease: Option<(u64, ClientId)> },
    /// The cluster's format level. The first level is never recorded. Each variant below this one needs a level.
    FormatLevel(FormatLevel),
    /// Where a file's last gap ends, or 0 if it has none. Needs `Feature::StoredGaps`.
    GapsEnd { inode: InodeId, end: u64 },
    /// The snapshot with this ID. It needs `Feature::Snapshots`, as do the variants below.
    Snapshot { id: u64, snapshot: Option<Snapshot> },
    /// One page of a snapshot's members.
    Members { id: u64, page: u64, members: Option<MemberPage> },
    /// The version of an inode that snapshots up to `last` see.
    Version { inode: InodeId, last: u64, version: Option<Box<Version>> },
    /// The version of a directory entry that snapshots up to `last` see.
    PreservedEntry { directory: InodeId, cookie: u64, last: u64, link: Option<Link> },
    /// The generation below which deleted snapshots have left a file's chunks frozen.
    FrozenBelow { inode: InodeId, below: Option<u64> },
    /// The origins of a file that was restored from a snapshot.
    Origins { inode: InodeId, origins: Option<Origins> },
    /// How much of the chunks that `origin` created is kept only for snapshots.
    Retained { origin: InodeId, retained: Option<Retained> },
    /// A directory's schedule for this interval.
    Schedule { directory: InodeId, interval_seconds: u32, schedule: Option<StoredSchedule> },
    /// What a sync must know of a file's writers. Needs `Feature::StoredSyncStates`.
    SyncState { inode: InodeId, state: SyncState },
    /// Also forgets the replaced chunks that no recent backup names. Needs `Feature::ChunksKeptForBackups`.
    Backups(Backups),
    /// The replaced chunks that begin with `first`. Needs `Feature::ChunksKeptForBackups`.
    Replaced { first: ChunkId, replaced: Option<Replaced> },
    /// For how long no leader has renewed a live session's lease, at least. Needs `Feature::StoredSilences`.
    Silence { client: ClientId, seconds: u32 },
    /// No append of the client with a higher serial has returned before it was durable. [`Change::Appending`] removes this
    /// once the file has been written past it. Needs `Feature::StoredSyncStates`.
    EarlyAppend { inode: InodeId, client: ClientId, serial: Serial },
    /// Sets `Tree::bytes_when_limited`. Needs `Feature::ChunkLimits`.
    BytesWhenLimited(Option<u64>),
    /// Needs `Feature::Preallocations`.
    Preallocation { inode: InodeId, preallocation: Option<Preallocation> },
    /// Sets `Tree::writes_recorded_from`. It needs `Feature::Doubts`, as do the next three variants.
    WritesRecordedFrom(u64),
    /// Where a file's last write epoch ended.
    LastWrite { inode: InodeId, last_write: LastWrite },
    /// What else is known of the writes to the chunks that an inode created.
    WriteHistory { inode: InodeId, history: Option<WriteHistory> },
    /// What the volume knows of a chain's rollbacks.
    Doubts { chain: ChainId, doubts: ChainDoubts },
    /// Needs `Feature::LockedMappings`.
    LockedMapping { inode: InodeId, state: Option<MappingState> },
    /// How many backups had been completed when a file lost a name. Needs `Feature::RestoreRecords`.
    Displaced { file: Displaced, after_backups: Option<u64> },
    /// Needs `Feature::RestoreRecords`.
    LostChunk { chunk: ChunkId, lost: Option<LostChunk> },
    /// Where a session's client last joined from. It goes with the session. Needs `Feature::SessionAddresses`.
    Address { client: ClientId, address: IpAddr },
    /// What the snapshot with this ID lacks. Needs `Feature::SnapshotOmissions`.
    Omissions { id: u64, omissions: Option<Omissions> },
    /// Needs `Feature::StoredFlaws`.
    Flaw { inode: InodeId, flaw: Option<Flaw> },
    /// This can outlive the client's session. Needs `Feature::StoredFlaws`.
    Mapper { inode: InodeId, client: ClientId, mapper: Option<Mapper> },
    /// All of one client's advisory locks on an inode. Needs `Feature::LocksOfOneClient`.
    LocksOfClient { inode: InodeId, client: ClientId, locks: Vec<Lock> },
    /// How a file was being written when a backup reached the log's end. Needs `Feature::WritersAtBackup`.
    OpenAtBackup { inode: InodeId, purpose: Option<Purpose> },
    /// Needs `Feature::DatedLosses`.
    LatestLoss(LatestLoss),
    /// Those of a snapshot's omissions that lack dropped or refused writes, in order. Needs `Feature::StoredFlaws`.
    ShortMembers { id: u64, files: Option<Vec<InodeId>> },
    /// Needs `Feature::StoredFlaws`.
    LossExtent { inode: InodeId, extent: Option<LossExtent> },
    /// Needs `Feature::AwaitedMerges`.
    AwaitedMerge { chain: ChainId, merge: Option<AwaitedMerge> },
}

/// When a volume last learned that files lack bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestLoss {
    pub noticed: Epoch,
    /// The abandoned chains that it knew of by then.
    pub abandoned: BTreeSet<ChainId>,
}

/// What a file is open for, as far as meta can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Some descriptor appends to it. It is of use without its end.
    Log,
    Save,
}

/// A client that may have a file mapped for writing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mapper {
    /// It has stored to the file, or has mapped a blank part. Otherwise it probably only loads.
    pub expects_stores: bool,
    /// It has returned from an expiry, and has yet to say whether that has cost it stores.
    pub is_unsettled: bool,
    /// It has written pages back, so `expects_stores` is no guess.
    pub has_stored: bool,
}

/// The space that `fallocate` has set aside for a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preallocation {
    /// The start and end of each range of chunk indexes, in order. No two touch.
    pub chunks: Vec<(u64, u64)>,
    /// The end of the last range, in bytes.
    pub end: u64,
    /// The allocated size that the file may reach, whatever its volume holds.
    pub allocated_bytes: u64,
}
