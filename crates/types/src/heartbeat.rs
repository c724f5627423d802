//! The messages between a storage server and the manager: the server sends a [`Heartbeat`], and the manager answers
//! with a [`Grant`].
//!
//! A server has one heartbeat in flight. It applies a grant whole, chains first and lease last, and
//! times the lease from the moment at which it sent the heartbeat.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::Sum;
use std::net::SocketAddr;
use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use crate::lease_times::HEARTBEAT_INTERVAL;
use crate::{
    CHUNK_BYTES, Chain, ChainId, ChainVersion, FormatLevel, InodeId, Member, Release, StagedVersions,
    TargetId, Version,
};

/// The longest name of a server, a failure domain or a release.
pub const MAX_NAME_BYTES: usize = 255;
/// Heartbeats that take longer than this are queueing, or being lost and sent again.
pub const QUICK_HEARTBEAT: Duration = Duration::from_millis(30);
/// A large write counts as queued once it has been this long at a server's link.
pub const QUEUED_AFTER: Duration = Duration::from_millis(250);
/// How much data one [`Probe`] moves.
pub const PROBE_BYTES: u32 = CHUNK_BYTES;
/// A drive or a link that cannot finish a probe in this time is stalled. A network probe then ends.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A storage server's report of its drives and its network, which also asks for its lease to be renewed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The operator's name for the server. It outlives restarts and drives.
    pub server: String,
    /// Members of one chain are placed in different failure domains.
    pub domain: String,
    pub address: SocketAddr,
    /// Drawn at random when the process starts.
    pub incarnation: u64,
    /// The incarnation that the manager last named as holding this server's name. Knowing it proves that
    /// this process is the later one, which a delayed heartbeat from a dead process cannot do.
    pub replaces: Option<u64>,
    /// The last grant that this process applied.
    pub applied: Option<GrantId>,
    /// How long its recent heartbeats took to be answered, the slower ones counting most. They share its link and
    /// its processors with everything else, so this is how late any of its messages may be.
    #[serde(with = "crate::as_pair")]
    pub delay: Duration,
    pub targets: Vec<TargetReport>,
    /// The drives that the server should have, and cannot use.
    pub unusable: Vec<BayInfo>,
    pub network: NetworkReport,
    /// The progress of the probes that the last grant ordered.
    pub probes: Vec<Probe>,
    pub release: Release,
    /// The highest format level that any of its drives has been used at.
    pub format_level: FormatLevel,
    /// The server has been told to stop, and asks to be taken out of its chains first.
    pub is_stopping: bool,
    /// The latest lineage of each volume that any of its drives has recorded.
    #[serde(default)]
    pub volumes: VolumeLineages,
}

/// A server's bulk traffic, from which the manager detects slow or lossy links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NetworkReport {
    /// Sent and received since the process started, with clients and with other servers.
    pub moved_bytes: u64,
    /// The servers to which a transfer has been under way for unusually long.
    pub late: Vec<SocketAddr>,
    /// What it has sent in the last two seconds to the servers that it dealt with most recently, probes included.
    pub segments: Vec<(SocketAddr, Segments)>,
    /// The large writes that have waited for its link for [`QUEUED_AFTER`]. Zero unless its heartbeats are slow too.
    #[serde(default)]
    pub queued_writes: u32,
}

/// A count of TCP segments that carry data, from which the packet loss on their way can be told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Segments {
    /// Retransmissions included.
    pub sent: u32,
    pub resent: u32,
}

impl Segments {
    /// The kernel's counts wrap around.
    pub fn since(self, earlier: Self) -> Self {
        Self { sent: self.sent.wrapping_sub(earlier.sent), resent: self.resent.wrapping_sub(earlier.resent) }
    }
}

impl Add for Segments {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sent: self.sent.saturating_add(other.sent), resent: self.resent.saturating_add(other.resent) }
    }
}

impl Sum for Segments {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), Add::add)
    }
}

/// A directory of a storage server that holds a drive, or should.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BayInfo {
    /// See [`TargetReport::drive_number`].
    pub number: u16,
    pub directory: String,
    /// Why no drive is in use there.
    pub problem: Option<String>,
    /// The target that is there, if it is so damaged that it cannot be opened, and is waiting to be reformatted.
    pub damaged: Option<TargetId>,
    /// How far each chain had come on the damaged target, if that can still be read.
    pub newest: Option<Vec<NewestVersions>>,
    /// Not even a part of the damaged target can be opened.
    #[serde(default)]
    pub is_unreadable: bool,
    /// The first attempt to open the drive is still under way. For a full drive that takes minutes.
    #[serde(default)]
    pub is_opening: bool,
}

/// What a drive whose index is damaged can still tell of one chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewestVersions {
    pub chain: ChainId,
    /// The newest version that it had staged or committed.
    pub highest: Version,
    pub staged: StagedVersions,
}

/// One drive's part of a [`Heartbeat`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TargetReport {
    pub id: TargetId,
    /// The drive's number in its server. A newly formatted target under an old number replaces what was there.
    pub drive_number: u16,
    /// Rises when the same process opens the drive again. The manager treats that as a restart of this one drive.
    pub open_sequence: u32,
    /// Counts the drive's durable commits. A drive that opens with a lower count than it once reported is an old copy.
    pub commit_sequence: u64,
    pub commit_sequence_at_open: u64,
    /// Stays the same across a restart only if the drive has provably lost no writes. A reboot, a copy or a rollback
    /// changes it.
    pub continuity_token: u64,
    /// The latest chain table that the drive has served under, in any incarnation.
    pub lineage: Option<Lineage>,
    /// The last version that it saw of each of its chains, in any incarnation. Sent only for a table rebuild.
    pub chains: Option<Vec<Chain>>,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Another program has filled the drive's file system, so the drive refuses every write but deletions.
    pub is_file_system_full: bool,
    /// The chains whose writes it has refused for lack of space, since it last had its [`low_space_bytes`] free.
    pub refused_chains: Vec<ChainId>,
    /// It holds a chunk with a block of which no member has a good copy.
    pub has_lost_blocks: bool,
    /// Why the drive has failed, if it has. It serves nothing until it is opened again.
    pub failure: Option<String>,
    /// What the operator should know about a target that still works.
    pub warning: Option<String>,
    pub counters: Counters,
    /// For how long reads, or writes, have been waiting for the drive with none of them finishing.
    pub stalled_us: u64,
    /// Every chain with chunks on the drive. Sent until the first grant, and every few seconds after it.
    /// Also sent while one of the chains has unreconciled replicas, and then no older than the notes.
    pub inventory: Option<Vec<ChainInventory>>,
    /// Sent with the inventory: the newest version of each chain that the drive knows to be committed.
    pub newest_committed: Vec<(ChainId, Version)>,
    /// Sent with the inventory.
    pub hot_files: Option<Vec<FileTraffic>>,
    /// The replicas' requests to the manager. Each is repeated in every heartbeat for as long as it applies.
    pub notes: Vec<ReplicaNote>,
    /// The chains in which it has, or may have, a block that no member can supply. No older than the notes.
    #[serde(default)]
    pub lost_chains: Vec<ChainId>,
    /// The space that each volume's chunks take in the chains of which it is the head. Sent with `hot_files`.
    pub volume_bytes: Option<Vec<(u16, u64)>>,
    /// Sent with the inventory, for comparison with a damaged drive's.
    #[serde(default)]
    pub staged_versions: Vec<(ChainId, StagedVersions)>,
    /// Whether it has had a grant since it was opened, so that a manager has admitted it and renewed its memberships.
    pub was_granted: Option<bool>,
    pub file_system: Option<FileSystem>,
    /// Sent until the first grant, and for a table rebuild.
    pub age: Option<crate::DriveAge>,
    /// It still works, but its index has damage that may concern any chain.
    #[serde(default)]
    pub has_damaged_index: bool,
    /// It has been salvaged, and may lack records of the chains from the first to the last of each pair.
    #[serde(default)]
    pub damaged_chains: Vec<(ChainId, ChainId)>,
    /// The chains that it has begun to [read back](Grant::read_back). Each is in `lost_chains` until it has read intact.
    #[serde(default)]
    pub read_back: Vec<ChainId>,
    /// Whether it was in the last [`Grant::draining`] that it had, for a rebuild of the table.
    pub is_draining: Option<bool>,
    /// Sent with the inventory: the versions that are staged, and not yet committed. The previous release does not say.
    pub uncommitted: Option<Vec<(ChainId, Version)>>,
    /// Sent with `age`: the [settled](crate::Settling) age that the drive had saved when it was opened.
    pub settled_age: Option<crate::DriveAge>,
    /// It was opened with a block that has a CRC and no hash. See [`crate::Feature::ComparedCopies`].
    #[serde(default)]
    pub had_bare_crcs: bool,
}

/// The file system that holds a drive. A lab's drives share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileSystem {
    /// The same for all drives in it, whichever server has them.
    pub id: u64,
    /// What drives may still take from it.
    pub available_bytes: u64,
    /// What this drive would take from it to reach its capacity.
    pub wanted_bytes: u64,
}

/// A drive with less than this free refuses new chunks, which can go to other chains. Writes to the chunks that it has
/// cannot, so the rest is for them.
pub fn reserve_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 64).min(512 << 20)
}

/// A drive with less than this free is nearly full: new chunks avoid it, and it hands chains to other drives.
pub fn low_space_bytes(capacity_bytes: u64) -> u64 {
    capacity_bytes / 50
}

/// A store's identity and revision. A node that depends on the store saves this elsewhere, to detect a store that is
/// empty, another cluster's or an old copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// Drawn at random when the store was first written.
    pub lineage_id: u64,
    /// Counts durable changes.
    pub revision: u64,
}

/// How far one term of a meta leader has made its volume's log durable. Drives store this type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermPosition {
    /// Drawn at random for each term.
    pub term_id: u64,
    pub lineage: Lineage,
}

/// A group of changes that a meta leader has begun to commit. Drives store this type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextGroup {
    /// What was durable before it.
    pub after: TermPosition,
    /// The leader's term, which is above that of every earlier leader.
    pub term: u64,
    /// Only meta decodes it.
    pub batch: bytes::Bytes,
}

impl NextGroup {
    /// The longest batch.
    pub const MAX_BYTES: usize = 31 << 10;
}

/// The latest known lineage of each volume, in the order of their numbers. Drives store this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeLineages(pub Vec<(u32, Lineage)>);

impl VolumeLineages {
    /// The era that the volume is known to have reached.
    pub fn era(&self, volume: u32) -> crate::Era {
        let position = self.0.binary_search_by_key(&volume, |&(volume, _)| volume);
        crate::Era::of_revision(position.map_or(0, |position| self.0[position].1.revision))
    }

    /// A number that rises whenever a volume is restored from a backup.
    pub fn restores(&self) -> u32 {
        self.0.iter().map(|(_, lineage)| u32::from(crate::Era::of_revision(lineage.revision).number())).sum()
    }

    /// Keeps the later of the two lineages of each volume. Returns whether anything has changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for &(volume, lineage) in &other.0 {
            match self.0.binary_search_by_key(&volume, |&(volume, _)| volume) {
                Ok(position) if self.0[position].1.revision >= lineage.revision => continue,
                Ok(position) => self.0[position].1 = lineage,
                Err(position) => self.0.insert(position, (volume, lineage)),
            }
            has_changed = true;
        }
        has_changed
    }
}

/// What a probe moves its [`PROBE_BYTES`] through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProbeSubject {
    /// They are written to free space on one of the server's drives, and synced.
    Drive(TargetId),
    /// Half of them go to the storage server at this address, and half come from it.
    Neighbour(SocketAddr),
    /// None move. The probe only finds out whether the storage server at this address accepts a connection.
    Connection(SocketAddr),
}

/// How far a probe has come. The manager orders probes to compare a drive or a link with its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    /// The number under which the manager ordered it.
    pub number: u64,
    pub is_finished: bool,
    /// Of a network probe: one of its many attempts to connect has succeeded.
    pub has_connected: bool,
    pub elapsed_us: u64,
    /// How long its thread has waited for a processor.
    pub run_queue_us: u64,
    /// On a drive, all that the drive moved meanwhile, and so the probe's own bytes too once it has finished.
    pub moved_bytes: u64,
}

/// One drive's totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counters {
    pub reads: u64,
    pub read_bytes: u64,
    pub read_bytes_as_tail: u64,
    pub dirty_reads: u64,
    pub version_queries: u64,
    pub writes: u64,
    pub written_bytes: u64,
    /// Time that the drive took to make those writes durable, summed over them.
    pub write_us: u64,
    /// Time during which it had a write or a probe in progress, and all that the drive moved in that time.
    pub busy_us: u64,
    pub busy_bytes: u64,
    /// Received as a joiner.
    pub copied_bytes: u64,
    pub scrubbed_bytes: u64,
    pub repaired_chunks: u64,
}

impl Counters {
    /// Applies `combine` to each pair of counters.
    pub fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            reads: combine(self.reads, other.reads),
            read_bytes: combine(self.read_bytes, other.read_bytes),
            read_bytes_as_tail: combine(self.read_bytes_as_tail, other.read_bytes_as_tail),
            dirty_reads: combine(self.dirty_reads, other.dirty_reads),
            version_queries: combine(self.version_queries, other.version_queries),
            writes: combine(self.writes, other.writes),
            written_bytes: combine(self.written_bytes, other.written_bytes),
            write_us: combine(self.write_us, other.write_us),
            busy_us: combine(self.busy_us, other.busy_us),
            busy_bytes: combine(self.busy_bytes, other.busy_bytes),
            copied_bytes: combine(self.copied_bytes, other.copied_bytes),
            scrubbed_bytes: combine(self.scrubbed_bytes, other.scrubbed_bytes),
            repaired_chunks: combine(self.repaired_chunks, other.repaired_chunks),
        }
    }
}

/// How much of one chain a drive stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainInventory {
    pub chain: ChainId,
    pub chunks: u64,
    pub bytes: u64,
    /// The newest version that the drive ever held of this chain, staged or committed.
    pub highest: Version,
}

/// One file's read and write rates, in bytes a second. A write counts once, not once for each replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileTraffic {
    pub inode: InodeId,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl FileTraffic {
    const LISTED: usize = 12;

    /// Adds up the parts of each file's traffic, and returns the few files with the most, busiest first.
    pub fn busiest(parts: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut files = BTreeMap::new();
        for part in parts.filter(|part| part.read_bytes > 0 || part.written_bytes > 0) {
            let file = files.entry(part.inode).or_insert(Self { inode: part.inode, ..Self::default() });
            file.read_bytes = file.read_bytes.saturating_add(part.read_bytes);
            file.written_bytes = file.written_bytes.saturating_add(part.written_bytes);
        }
        let mut files = Vec::from_iter(files.into_values());
        files.sort_by_key(|file| Reverse(file.read_bytes.saturating_add(file.written_bytes)));
        files.truncate(Self::LISTED);
        files
    }
}

/// Something that a replica needs from the manager. It counts only at the chain version that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaNote {
    pub chain: ChainId,
    pub version: ChainVersion,
    pub note: Note,
}

/// The event or request that a [`ReplicaNote`] reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Note {
    /// The joiner has finished its pass: a copying one may go live, and a live one may become the tail.
    CaughtUp,
    /// An unreconciled replica has finished its live pass, and has versions that the members lack. It should take over.
    /// A member notes it beside `Broken` if the members before it have built a write on an older version than its own.
    Ahead,
    /// The only member must commit something to make progress, and asks that the chain's heirs be dropped. For a fence, it
    /// also asks that of the unreconciled replicas.
    BlockedByHeirs,
    /// This replica cannot follow the chain: its copy does not match, or it is a joiner with no room.
    /// It must leave, and may join again. An unreconciled replica that has no room also notes `CaughtUp` if it has
    /// compared all its chunks, and has none that is newer.
    Broken,
    /// A request to this neighbour has been unanswered for over a second, and nothing else has arrived from it.
    Silent(TargetId),
    /// The chain is reordering or has unreconciled replicas, and this member has nothing pending.
    Quiesced,
    /// A [prevailing](crate::JoinStage::Prevailing) joiner notes it beside `Ahead` if the members have a write that was fenced.
    FencedWriteRefused,
}

/// Orders grants, also across managers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GrantId {
    /// The term of the leader that made it.
    pub term: u64,
    pub serial: u64,
    /// The revision of the chain table that it brought the server up to.
    pub table: u64,
}

/// The manager's answer to a [`Heartbeat`]: a renewed lease, the chains that have changed, and work to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub id: GrantId,
    /// The identity of the chain table. See [`Lineage`].
    pub lineage_id: u64,
    #[serde(with = "crate::as_pair")]
    pub lease: Duration,
    /// Every chain that changed since `Heartbeat::applied` and that names, or used to name, one of the
    /// server's targets. A restarted server gets no grant until each chain that it was a member or the
    /// joiner of has a new version.
    pub chains: Vec<Chain>,
    /// Replicas that this lease does not cover. Applying the grant also ends their earlier leases.
    pub withheld: Vec<(TargetId, ChainId)>,
    /// Copies that their chains no longer need.
    pub discard: Vec<(TargetId, ChainId)>,
    /// The probes to make, each once, by their numbers.
    pub probes: Vec<(u64, ProbeSubject)>,
    /// The cluster's format level.
    pub format_level: FormatLevel,
    /// For each of the server's [`TargetReport::lost_chains`], the drives besides its members that have a copy of it.
    #[serde(default)]
    pub other_copies: Vec<(ChainId, Member)>,
    /// The lineage of each volume, for the drives to record.
    #[serde(default)]
    pub volumes: VolumeLineages,
    /// The volumes whose chunks take far more than their quota. Limited credentials may not write to their chunks.
    #[serde(default)]
    pub overfull_volumes: Vec<u16>,
    /// For each of the server's [`TargetReport::lost_chains`], the drives to ask about a damaged orphan.
    #[serde(default)]
    pub holders: Vec<crate::Holders>,
    /// Copies whose chunks must all be read once, because another copy is to be destroyed.
    #[serde(default)]
    pub read_back: Vec<(TargetId, ChainId)>,
    /// The server's targets that an operator has ordered drained. The previous release does not say.
    pub draining: Option<Vec<TargetId>>,
}
